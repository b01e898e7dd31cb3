//! Keeps the payloads that a query has listed on disk until its client has had time to fetch them.
//!
//! The state machine evicts a listed payload last, but it does so rather than refuse a put, and it may hear of the query
//! too late. The driver therefore delays such a deletion. A query pins and then reads
//! [`crate::Snapshot::pending_deletions`]; the driver publishes those and then reads the pins. So either the query omits
//! the payload, or the deletion waits.

use std::time::{Duration, Instant};

use cairn_core::pins::PinSet;
use cairn_model::alias::AliasSet;
use parking_lot::Mutex;

/// A pin lasts at least this long in real time. It also bounds how long a pin delays a deletion, and with it a put.
const PIN_MS: i64 = 3000;
const MERGE_MS: i64 = 200;

pub struct Pins {
    /// The zero of the times in `set`.
    created_at: Instant,
    set: Mutex<PinSet<{ PIN_MS + MERGE_MS }, MERGE_MS>>,
}

impl Default for Pins {
    fn default() -> Self {
        Self { created_at: Instant::now(), set: Mutex::default() }
    }
}

impl Pins {
    fn get_now_ms(&self) -> i64 {
        self.created_at.elapsed().as_millis() as i64
    }

    pub fn insert_all(&self, aliases: &AliasSet) {
        self.set.lock().insert_all(aliases, self.get_now_ms());
    }

    /// Returns the pinned members of `aliases` and when their last pin expires, or `None` if there are none.
    pub fn find_pinned(&self, aliases: &AliasSet) -> Option<(AliasSet, Instant)> {
        let mut all_pinned = AliasSet::new();
        let mut last_expiry_ms = None;
        for (expiry_ms, group) in self.set.lock().iter_groups(self.get_now_ms()) {
            let pinned = aliases.intersection(group);
            if !pinned.is_empty() {
                all_pinned.insert_all(&pinned);
                last_expiry_ms = Some(expiry_ms);
            }
        }
        Some((all_pinned, self.created_at + Duration::from_millis(last_expiry_ms? as u64)))
    }
}
