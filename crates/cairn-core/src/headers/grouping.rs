//! When a robot signs its new headers. A signature is longer than a header's row, so one should cover several.
//!
//! Between links, a robot collects its headers until the next one. During a pass it collects them for up to
//! [`GROUP_PERIOD_MS`], and sends the last ones before the pass ends. On any other link they leave at once.
//!
//! Those of hazards and corrections always leave at once.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;

use crate::link::connection::LONG_LINK_PERIOD_MS;
use crate::timer::Timer;

const GROUP_PERIOD_MS: i64 = 120_000;
/// Nothing is collected in this last part of a pass, which leaves time to send a group on a slow link.
const END_MARGIN_MS: i64 = 15_000;
/// A group leaves at most this long after its first capture, and a payload may overtake it until then.
pub const MAX_GROUP_DELAY_MS: i64 = GROUP_PERIOD_MS + END_MARGIN_MS;

#[derive(Default)]
pub struct Grouping {
    /// By linked satellite: the planned end of the pass.
    pass_ends: BTreeMap<NodeId, Timestamp>,
    group_timer: Timer,
}

impl Grouping {
    pub fn start_pass(&mut self, peer: NodeId, end_at: Timestamp, now: Timestamp) {
        if end_at - now <= LONG_LINK_PERIOD_MS {
            self.pass_ends.insert(peer, end_at);
            self.group_timer = Timer::started_at(now);
        }
    }

    pub fn remove_link(&mut self, peer: NodeId) {
        self.pass_ends.remove(&peer);
    }

    /// Makes the next [`Self::poll_group`] with a link return true.
    pub fn close_group(&mut self) {
        self.group_timer = Timer::default();
    }

    /// Returns whether a robot that is linked to `peers` should sign its new headers now.
    pub fn poll_group(&mut self, mut peers: impl Iterator<Item = NodeId>, now: Timestamp) -> bool {
        peers.any(|peer| {
            self.pass_ends.get(&peer).is_none_or(|end_at| now >= end_at - END_MARGIN_MS)
                || self.group_timer.poll(now, GROUP_PERIOD_MS)
        })
    }
}
