//! One link's incoming headers: this node's latest request, and which of its batches are stored.

use std::collections::BTreeSet;

use cairn_model::Timestamp;
use cairn_model::header_message::HeaderClaim;

use crate::timer::has_elapsed;

/// After a batch was lost in part, the node repeats its request this much later.
const RETRY_MS: i64 = 30_000;
/// A request that has become outdated is repeated no sooner than this after the last one.
const MIN_REQUEST_INTERVAL_MS: i64 = 1000;
/// A sender's window keeps far fewer batches ahead of an unfinished one.
const MAX_OUT_OF_ORDER_COUNT: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
enum RequestState {
    /// No request has been made, or the scope or the table has changed since.
    Outdated,
    Current,
    /// A batch is missing headers, so no claim of this request counts.
    Failed,
}

pub struct HeaderReceiver {
    request_id: u32,
    requested_at: Option<Timestamp>,
    state: RequestState,
    /// Every batch below this index is stored whole.
    stored_count: u32,
    stored_out_of_order: BTreeSet<u32>,
    /// A claim that waits for its batches.
    pending_claim: Option<HeaderClaim>,
}

impl HeaderReceiver {
    pub fn new() -> Self {
        Self {
            request_id: 0,
            requested_at: None,
            state: RequestState::Outdated,
            stored_count: 0,
            stored_out_of_order: BTreeSet::new(),
            pending_claim: None,
        }
    }

    /// Returns whether the node should send a request now. It repeats a current one every `period_ms`.
    pub fn is_request_due(&self, now: Timestamp, period_ms: i64) -> bool {
        let delay_ms = match self.state {
            RequestState::Outdated => MIN_REQUEST_INTERVAL_MS,
            RequestState::Failed => RETRY_MS,
            RequestState::Current => period_ms,
        };
        self.requested_at.is_none_or(|requested_at| has_elapsed(now, requested_at, delay_ms))
    }

    /// `request_id` differs from that of every earlier request of this process.
    pub fn start_request(&mut self, request_id: u32, now: Timestamp) {
        *self = Self { request_id, requested_at: Some(now), state: RequestState::Current, ..Self::new() };
    }

    pub fn request_id(&self) -> u32 {
        self.request_id
    }

    /// Ignores all claims until the next request.
    pub fn invalidate_request(&mut self) {
        self.state = RequestState::Outdated;
    }

    /// Returns whether `request_id` is the latest request, and nothing has been lost or deleted since.
    pub fn is_current(&self, request_id: u32) -> bool {
        self.state == RequestState::Current && self.request_id == request_id
    }

    pub fn record_stored_batch(&mut self, request_id: u32, index: u32) {
        if !self.is_current(request_id) {
            return;
        }
        self.stored_out_of_order.insert(index);
        while self.stored_out_of_order.remove(&self.stored_count) {
            self.stored_count += 1;
        }
        if self.stored_out_of_order.len() > MAX_OUT_OF_ORDER_COUNT {
            self.state = RequestState::Failed;
        }
    }

    pub fn record_failed_batch(&mut self, request_id: u32) {
        if self.is_current(request_id) {
            self.state = RequestState::Failed;
        }
    }

    pub fn add_claim(&mut self, request_id: u32, claim: HeaderClaim) {
        if self.is_current(request_id) {
            self.pending_claim = Some(claim);
        }
    }

    /// Returns the pending claim, once all the batches that it counts are stored.
    pub fn take_claim(&mut self) -> Option<HeaderClaim> {
        self.pending_claim
            .take_if(|claim| self.state == RequestState::Current && claim.batch_count <= self.stored_count)
    }
}
