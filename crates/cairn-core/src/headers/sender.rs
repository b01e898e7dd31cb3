//! One link's outgoing headers: the answer to the peer's latest request.

use cairn_model::Timestamp;
use cairn_model::completeness::KindSince;
use cairn_model::grid::Tile;
use cairn_model::header_message::{HeaderBatch, HeaderClaim};

use super::claims::raise_since;
use super::index::HeaderIndex;
use super::queue::{BatchContent, HeaderQueue, Omissions};
use crate::timer::has_elapsed;

/// A claim is repeated on an open link once its `through` has moved by this much.
const CLAIM_PERIOD_MS: i64 = 30_000;

pub struct HeaderSender {
    request_id: u32,
    /// The kinds that are distinct in the peer's manifest.
    peer_kinds: u64,
    queue: HeaderQueue,
    batch_count: u32,
    /// What is left of the request's `max_bytes`.
    remaining_bytes: usize,
    /// The batch whose acknowledgement is awaited.
    awaited_index: Option<u32>,
    /// Sent since the last batch that asked for an acknowledgement.
    window_used_bytes: usize,
    /// The tiles whose whole history the peer, or a robot that it will pass, has asked for.
    history_tiles: Vec<Tile>,
    /// The `through` and the number of history tiles of the last claim sent.
    last_claim: Option<(Timestamp, usize)>,
}

impl HeaderSender {
    pub fn new(request_id: u32, peer_kinds: u64, queue: HeaderQueue, max_bytes: Option<u64>) -> Self {
        Self {
            request_id,
            peer_kinds,
            queue,
            batch_count: 0,
            remaining_bytes: max_bytes.and_then(|bytes| bytes.try_into().ok()).unwrap_or(usize::MAX),
            awaited_index: None,
            window_used_bytes: 0,
            history_tiles: Vec::new(),
            last_claim: None,
        }
    }

    pub fn request_id(&self) -> u32 {
        self.request_id
    }

    pub fn queue(&self) -> &HeaderQueue {
        &self.queue
    }

    pub fn queue_mut(&mut self) -> &mut HeaderQueue {
        &mut self.queue
    }

    pub fn history_tiles(&self) -> &[Tile] {
        &self.history_tiles
    }

    pub fn set_history_tiles(&mut self, tiles: Vec<Tile>) {
        self.history_tiles = tiles;
    }

    pub fn record_acknowledgement(&mut self, request_id: u32, index: u32) {
        self.awaited_index.take_if(|awaited| request_id == self.request_id && *awaited == index);
    }

    /// Returns the next batch, without its envelopes. At most twice `window_bytes` are ever unacknowledged.
    pub fn poll_batch(
        &mut self,
        index: &HeaderIndex,
        max_bytes: usize,
        window_bytes: usize,
    ) -> Option<(HeaderBatch, BatchContent)> {
        let is_window_full = self.window_used_bytes >= window_bytes;
        if self.remaining_bytes == 0 || (is_window_full && self.awaited_index.is_some()) {
            return None;
        }
        let mut content = self.queue.pop_batch(index, max_bytes.min(self.remaining_bytes));
        if content.estimated_bytes == 0 {
            return None;
        }
        if is_window_full {
            self.awaited_index = Some(self.batch_count);
            self.window_used_bytes = 0;
        }
        let batch = HeaderBatch {
            index: self.batch_count,
            header_count: content.headers.iter().map(|word| word.bits.count_ones()).sum(),
            redundant: std::mem::take(&mut content.redundant),
            needs_acknowledgement: is_window_full,
            ..HeaderBatch::default()
        };
        self.batch_count += 1;
        self.remaining_bytes = self.remaining_bytes.saturating_sub(content.estimated_bytes);
        self.window_used_bytes += content.estimated_bytes;
        Some((batch, content))
    }

    /// Returns what the peer may conclude from this node's claim `own`, if it has been sent everything and that is new.
    pub fn poll_claim(&mut self, own: HeaderClaim, now: Timestamp) -> Option<HeaderClaim> {
        let omissions = self.queue.omissions();
        let history_tiles = if omissions.declared.is_empty() { own.history_tiles } else { Vec::new() };
        let is_new = self.last_claim.is_none_or(|(through, history_count)| {
            has_elapsed(own.through, through, CLAIM_PERIOD_MS) || history_tiles.len() > history_count
        });
        if !self.queue.is_empty() || !is_new {
            return None;
        }
        self.last_claim = Some((own.through, history_tiles.len()));
        // The peer may list as redundant an alias of a kind that its manifest does not call distinct.
        let is_shared = |entry: &KindSince| self.peer_kinds.unbounded_shr(entry.kind) & 1 == 1;
        let mut declared_kinds: Vec<_> = own.kinds.into_iter().filter(is_shared).collect();
        apply_omissions(&mut declared_kinds, &omissions.declared);
        let mut kinds = declared_kinds.clone();
        apply_omissions(&mut kinds, &omissions.speculative);
        Some(HeaderClaim { batch_count: self.batch_count, sent_at: now, kinds, declared_kinds, history_tiles, ..own })
    }
}

fn apply_omissions(kinds: &mut [KindSince], omissions: &Omissions) {
    for (kind, captured_at) in omissions {
        raise_since(kinds, *kind, *captured_at);
    }
}
