//! The transmissions that have been sent, as far as their repair needs them. A receiver that lacks nothing sends no answer, so
//! they are kept by count and age, and a silent robot holds nothing.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cairn_core::beam::Turn;
use cairn_core::driver::Transfer;
use cairn_model::fleet::NodeId;

use crate::link::multicast::Repair;
use crate::link::multicast::message::{Notice, RepairRequest};
use crate::link::outbox::BeamJob;

/// At 25 Mbit/s, transmissions of one full datagram fill this in 8 s, which is longer than a link survives in silence.
const MAX_TRANSMISSION_COUNT: usize = 16_384;
/// A request for an older one closes its link.
const MAX_AGE: Duration = Duration::from_secs(120);
/// The contents of the latest transmissions. The repair of an older one reads the disk.
const MAX_CACHED_BYTES: usize = 6 << 20;

pub struct Transmission {
    transfer: Transfer,
    /// That of its repairs.
    turn: Turn,
    notice: Notice,
    /// Each receiver that may still request an ordinary transfer, and whether it has requested symbols.
    receivers: Vec<(NodeId, bool)>,
    content: Weak<Vec<u8>>,
    sent_at: Instant,
}

impl Transmission {
    pub fn new(transfer: Transfer, turn: Turn, notice: Notice, peers: &[NodeId]) -> Self {
        Self {
            transfer,
            turn,
            notice,
            receivers: peers.iter().map(|peer| (*peer, false)).collect(),
            content: Weak::new(),
            sent_at: Instant::now(),
        }
    }
}

#[derive(Default)]
pub struct History {
    /// By first number.
    transmissions: VecDeque<Transmission>,
    cache: VecDeque<Arc<Vec<u8>>>,
    cached_bytes: usize,
}

impl History {
    pub fn push_transmission(&mut self, transmission: Transmission, content: Arc<Vec<u8>>) {
        while self.transmissions.len() == MAX_TRANSMISSION_COUNT
            || self.transmissions.front().is_some_and(|oldest| transmission.sent_at > oldest.sent_at + MAX_AGE)
        {
            self.transmissions.pop_front();
        }
        self.transmissions.push_back(Transmission { content: Arc::downgrade(&content), ..transmission });
        self.cached_bytes += content.len();
        self.cache.push_back(content);
        while self.cached_bytes > MAX_CACHED_BYTES || self.cache.len() > self.transmissions.len() {
            self.cached_bytes -= self.cache.pop_front().map_or(0, |content| content.len());
        }
    }

    pub fn clear_cache(&mut self) {
        (self.cache, self.cached_bytes) = Default::default();
    }

    /// Returns what the link to `peer` must send. Each receiver gets at most one repair and one transfer.
    pub fn answer_request(&mut self, peer: NodeId, request: &RepairRequest) -> Result<(BeamJob, Turn)> {
        let first_number = request.first_number;
        let describe = || format!("the transmission of first_number {first_number} awaits no such request");
        let index = self.transmissions.binary_search_by_key(&first_number, |sent| sent.notice.first_number);
        let Transmission { transfer, turn, notice, receivers, content, .. } =
            &mut self.transmissions[index.ok().with_context(describe)?];
        let (transfer, missing) = (transfer.clone(), request.list_missing(notice.count_symbols())?);
        let may_request =
            |&(receiver, is_repaired): &(NodeId, bool)| receiver == peer && (missing.is_empty() || !is_repaired);
        let index = receivers.iter().position(may_request).with_context(describe)?;
        if missing.is_empty() {
            receivers.swap_remove(index);
            return Ok((BeamJob::Transfer(transfer), *turn));
        }
        receivers[index].1 = true;
        let byte_ranges = missing.iter().map(|symbols| notice.to_byte_range(symbols)).collect();
        Ok((BeamJob::Repair(Repair { transfer, first_number, content: content.clone(), byte_ranges }), *turn))
    }
}
