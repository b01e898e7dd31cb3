//! Keeps the payloads that a query has listed on disk until its client has had time to fetch them.
//!
//! The state machine evicts a listed payload last, but it does so rather than refuse a put, and it may hear of the query
//! too late. The driver therefore delays such a deletion. A query pins and then reads
//! [`crate::Snapshot::pending_deletions`]; the driver publishes those and then reads the pins. So either the query omits
//! the payload, or the deletion waits.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use cairn_model::alias::AliasSet;
use parking_lot::Mutex;

/// In real time. It also bounds how long a pin delays a deletion, and with it a put.
const PIN_DURATION: Duration = Duration::from_secs(3);
/// The queries of one such interval share an entry, which bounds memory at any request rate.
const MERGE_INTERVAL: Duration = Duration::from_millis(200);

/// Sets of aliases with their expiry times, in ascending order.
#[derive(Default)]
pub struct Pins(Mutex<VecDeque<(Instant, AliasSet)>>);

impl Pins {
    pub fn insert_all(&self, aliases: &AliasSet) {
        let (mut entries, now) = (self.0.lock(), Instant::now());
        entries.retain(|(expires_at, _)| *expires_at > now);
        match entries.back_mut().filter(|(expires_at, _)| *expires_at >= now + PIN_DURATION) {
            Some((_, pinned)) => pinned.insert_all(aliases),
            None => entries.push_back((now + PIN_DURATION + MERGE_INTERVAL, aliases.clone())),
        }
    }

    /// Returns the pinned members of `aliases` and when their last pin expires, or `None` if there are none.
    pub fn find_pinned(&self, aliases: &AliasSet) -> Option<(AliasSet, Instant)> {
        let (entries, now) = (self.0.lock(), Instant::now());
        let unexpired = entries.iter().filter(|(expires_at, _)| *expires_at > now);
        let matches = unexpired.map(|(expires_at, pinned)| (aliases.intersection(pinned), *expires_at));
        matches.filter(|(pinned, _)| !pinned.is_empty()).reduce(|(mut all_pinned, _), (pinned, expires_at)| {
            all_pinned.insert_all(&pinned);
            (all_pinned, expires_at)
        })
    }
}
