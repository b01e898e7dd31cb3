//! The control messages that wait for one link.
//!
//! *Urgent* messages, on which payload transfers wait, leave at the next flush. *Bulk* messages (summaries and records)
//! leave in order, within a share of the link's rate, so that payloads flow beside them.

use std::collections::VecDeque;

use bytes::Bytes;
use cairn_model::Timestamp;

const BULK_SHARE: f64 = 0.5;
/// A new link starts with the credit of this much time.
const INITIAL_CREDIT_MS: i64 = 200;

#[derive(Default)]
pub struct Outbox {
    urgent: Vec<Bytes>,
    bulk: VecDeque<Bytes>,
    bulk_bytes: usize,
    credit_bytes: f64,
    credited_at: Timestamp,
}

impl Outbox {
    pub fn new(now: Timestamp) -> Self {
        Self { credited_at: now - INITIAL_CREDIT_MS, ..Self::default() }
    }

    pub fn push_urgent(&mut self, message: Bytes) {
        self.urgent.push(message);
    }

    pub fn push_bulk(&mut self, message: Bytes) {
        self.bulk_bytes += message.len();
        self.bulk.push_back(message);
    }

    /// Returns the total length of the waiting bulk messages.
    pub fn bulk_bytes(&self) -> usize {
        self.bulk_bytes
    }

    pub fn drain_urgent(&mut self) -> impl Iterator<Item = Bytes> {
        self.urgent.drain(..)
    }

    /// Returns the bulk messages that may leave at `now` on a link of `rate` bytes per millisecond. Unused credit
    /// accumulates up to the bulk share of `window_bytes`.
    pub fn drain_bulk(&mut self, now: Timestamp, rate: f64, window_bytes: u64) -> impl Iterator<Item = Bytes> {
        let earned_bytes = (now - self.credited_at).max(0) as f64 * (rate * BULK_SHARE);
        let max_credit_bytes = window_bytes as f64 * BULK_SHARE;
        self.credit_bytes = (self.credit_bytes + earned_bytes).min(max_credit_bytes);
        self.credited_at = now;
        std::iter::from_fn(move || {
            // A message longer than the credit limit waits for a full credit, and so does not delay the first payload.
            let message =
                self.bulk.pop_front_if(|message| self.credit_bytes >= max_credit_bytes.min(message.len() as f64))?;
            self.bulk_bytes -= message.len();
            self.credit_bytes -= message.len() as f64;
            Some(message)
        })
    }
}
