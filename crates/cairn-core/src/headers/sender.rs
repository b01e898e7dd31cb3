//! One link's outgoing headers: the answer to the peer's latest request.

use cairn_model::Timestamp;
use cairn_model::grid::Tile;
use cairn_model::header_message::{COMPACT_ENCODING, GridIndexList, HeaderBatch, HeaderClaim, HeaderRequest};
use prost::Message as _;

use super::index::HeaderIndex;
use super::queue::{BatchContent, HeaderQueue};
use super::rules::HeaderRules;
use crate::timer::{Timer, has_elapsed};

/// A claim is repeated on an open link once its `through` has moved by this much.
const CLAIM_PERIOD_MS: i64 = 30_000;
/// At most this many sources' recent headers are gaps of a claim. With more, an older claim without gaps is of more use.
const MAX_UNSENT_SOURCE_COUNT: usize = 4;
/// An empty backlog is derived again at most this often between claims.
const BACKLOG_PERIOD_MS: i64 = 3000;
/// The sender asks for an acknowledgement after this many bytes, so that a fast link cannot outrun the peer's store.
const WINDOW_BYTES: usize = 256 << 10;

pub struct HeaderSender {
    request_id: u32,
    retraction_digest: u64,
    filtering_digest: u64,
    manifest_number: u64,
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
    /// The `through` and the encoded size of the history tiles of the last claim.
    last_claim: Option<(Timestamp, usize)>,
    /// Whether the queue had anything left then.
    was_claim_partial: bool,
    /// The time of that claim, or else of the request.
    waiting_since: Timestamp,
    backlog_timer: Timer,
}

impl HeaderSender {
    pub fn new(request_id: u32, request: &HeaderRequest, queue: HeaderQueue, now: Timestamp) -> Self {
        Self {
            request_id,
            retraction_digest: request.retraction_digest,
            filtering_digest: request.filtering_digest,
            manifest_number: request.manifest_number.unwrap_or_default(),
            queue,
            batch_count: 0,
            remaining_bytes: request.max_bytes.and_then(|bytes| bytes.try_into().ok()).unwrap_or(usize::MAX),
            awaited_index: None,
            window_used_bytes: 0,
            history_tiles: Vec::new(),
            last_claim: None,
            was_claim_partial: false,
            waiting_since: now,
            backlog_timer: Timer::default(),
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

    /// Returns the next batch without its content, and whether that is history. About twice [`WINDOW_BYTES`] are
    /// unacknowledged at most.
    pub fn poll_batch(
        &mut self,
        index: &HeaderIndex,
        max_bytes: usize,
        may_send_history: bool,
        now: Timestamp,
    ) -> Option<(HeaderBatch, BatchContent, bool)> {
        let is_window_full = self.window_used_bytes >= WINDOW_BYTES;
        if self.remaining_bytes == 0 || (is_window_full && self.awaited_index.is_some()) {
            return None;
        }
        if self.queue.needs_comparison() && self.backlog_timer.poll(now, BACKLOG_PERIOD_MS) {
            self.queue.compare_index(index);
            self.was_claim_partial = true;
        }
        let (max_bytes, mut content) =
            (max_bytes.min(self.remaining_bytes).clamp(1, WINDOW_BYTES / 4), BatchContent::default());
        // After a claim, history takes turns with recent headers, because a flood of those may never end.
        if may_send_history
            && (!self.queue.has_recent() || (self.last_claim.is_some() && self.batch_count.is_multiple_of(2)))
        {
            content = self.queue.pop_history(index, max_bytes);
        }
        let is_history = content.estimated_bytes != 0;
        if !is_history {
            content = self.queue.pop_batch(index, max_bytes);
        }
        if content.estimated_bytes == 0 {
            return None;
        }
        if is_window_full {
            self.awaited_index = Some(self.batch_count);
            self.window_used_bytes = 0;
        }
        self.remaining_bytes = self.remaining_bytes.saturating_sub(content.estimated_bytes);
        self.window_used_bytes += content.estimated_bytes;
        let batch = HeaderBatch {
            index: self.batch_count,
            header_count: content.header_count,
            skipped_until: if content.skipped.is_empty() {
                Vec::new()
            } else {
                self.queue.skipped_until().to_encoded()
            },
            skipped: std::mem::take(&mut content.skipped),
            skipped_zones: std::mem::take(&mut content.skipped_zones),
            obsolete: std::mem::take(&mut content.obsolete),
            obsolete_until: content.obsolete_until.to_encoded(),
            encoding: COMPACT_ENCODING,
            needs_acknowledgement: is_window_full,
            reaches_max_bytes: self.remaining_bytes == 0,
            ..HeaderBatch::default()
        };
        self.batch_count += 1;
        Some((batch, content, is_history))
    }

    /// Returns whether the recent headers are sent, apart from those of a few sources that would keep the claim waiting
    /// for long, or until the request ends (invariant I11).
    fn has_sent_enough(&self, now: Timestamp) -> bool {
        let (source_count, queued_bytes) = self.queue.measure_recent();
        let exceeds_request = self.last_claim.is_none() && queued_bytes > self.remaining_bytes;
        let is_overdue = exceeds_request || has_elapsed(now, self.waiting_since, CLAIM_PERIOD_MS);
        source_count == 0 || (source_count <= MAX_UNSENT_SOURCE_COUNT && is_overdue)
    }

    /// Returns whether the queue permits a claim, and the peer means the same by a claim as this node. A peer with other
    /// retractions may need a header that this node has deleted, or hide from its answers a hazard that this node lists.
    /// So may one with other areas, or without a distinct kind.
    pub fn may_claim(&self, rules: &HeaderRules, now: Timestamp) -> bool {
        self.has_sent_enough(now)
            && rules.distinct_kinds().0 & !self.queue.request().distinct_kinds.0 == 0
            && self.retraction_digest == rules.compute_retraction_digest()
            && self.filtering_digest == rules.filtering_digest()
            && self.manifest_number >= rules.manifest_number()
    }

    /// Returns what the peer may conclude from this node's claim `own`. Returns `None` if that says no more than the last
    /// claim, or if `index` has more to send first, which is then queued.
    pub fn poll_claim(&mut self, mut own: HeaderClaim, index: &HeaderIndex, now: Timestamp) -> Option<HeaderClaim> {
        let history_bytes = own.history_tiles.as_ref().map_or(0, GridIndexList::encoded_len);
        let is_due = self.last_claim.is_none_or(|(last_through, last_history_bytes)| {
            has_elapsed(own.through, last_through, CLAIM_PERIOD_MS) || history_bytes > last_history_bytes
        });
        let is_completed = self.was_claim_partial && self.queue.is_empty();
        if !(is_due || is_completed) || !self.queue.compare_index(index) || !self.has_sent_enough(now) {
            return None;
        }
        self.last_claim = Some((own.through, history_bytes));
        (self.was_claim_partial, self.waiting_since) = (!self.queue.is_empty(), now);
        self.queue.restrict_claim(&mut own, index);
        Some(HeaderClaim { batch_count: self.batch_count, sent_at: now, ..own })
    }
}
