//! The exchange of records on one link: which versions both ends know of, and when to announce more.

use std::collections::{BTreeMap, BTreeSet};

use cairn_model::Timestamp;
use cairn_model::fleet::Fleet;
use cairn_model::message::{ProtocolError, RecordVersion};
use cairn_model::record::{RecordKey, RecordKind};
use rustc_hash::FxHashMap;

use crate::timer::{Timer, has_elapsed};

/// Bounds the memory that a peer's announcements take. A fleet of 4,000 robots has about 100,000 live records.
const MAX_ANNOUNCED_COUNT: usize = 1 << 22;
/// A scan for records to announce costs time in proportion to their number, so its period does too.
const PERIOD_PER_RECORD_MS: i64 = 250;
/// One tick.
const MIN_PERIOD_MS: i64 = 1000;
/// Below the shortest pass, so that every pass has a second announcement.
const MAX_PERIOD_MS: i64 = 120_000;

/// A comparison is repeated if no awaited record has arrived for this long.
const STALL_TIMEOUT_MS: i64 = 30_000;

/// Why an announcement is due.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum AnnouncementCause {
    /// It is sent even if it is empty, because a station that has just started waits for a complete one.
    Requested,
    RecordsChanged,
}

#[derive(Default)]
pub struct RecordExchange {
    /// The highest version of each record that either end has announced or sent. Not kept between stations.
    known_versions: FxHashMap<RecordKey, u64>,
    /// The same for every version of the incarnations records, whose versions do not show which is the later one.
    known_incarnations: BTreeSet<(RecordKey, u64)>,
    /// When the known versions were last forgotten.
    reset_at: Option<Timestamp>,
    /// The generation of the record table at the last announcement. `None` while one is requested.
    announced_generation: Option<u64>,
    timer: Timer,
    /// The receipts and incarnations that this station has requested in order to compare state.
    awaited: BTreeSet<RecordKey>,
    /// The requested records that can void receipts, and have not arrived, with their announced versions, or 0.
    prerequisites: BTreeMap<RecordKey, u64>,
    /// When a member of `prerequisites` was last requested.
    prerequisite_requested_at: Timestamp,
    /// The incarnations records of unrevoked stations that the peer has sent, and whose keys the manifest lacks.
    unverified_incarnations: BTreeSet<RecordKey>,
    /// The claims that were dropped because of [`Self::blocks_claims`].
    postponed: BTreeSet<RecordKey>,
    /// The records that the peer has sent, and that the manifest did not verify.
    rejected: BTreeSet<RecordKey>,
    has_complete_announcement: bool,
    /// When the number of `awaited` was last sampled, and that number.
    stall_timer: Timer,
    sampled_awaited_count: usize,
}

impl RecordExchange {
    /// Makes the next tick announce records, whether or not any has changed.
    pub fn request_announcement(&mut self) {
        self.announced_generation = None;
        self.skip_announcement_delay();
    }

    /// Returns whether an announcement of [`Self::request_announcement`] is still to be sent.
    pub fn is_announcement_requested(&self) -> bool {
        self.announced_generation.is_none()
    }

    /// Makes the next tick announce any changed records.
    pub fn skip_announcement_delay(&mut self) {
        self.timer = Timer::default();
    }

    /// Makes the next announcement scan the records again, because the peer's needs have changed.
    pub fn invalidate_announcement(&mut self) {
        self.announced_generation = Some(0);
    }

    /// Forgets the known versions once per `period_ms`, because on a lasting link the peer's records expire.
    pub fn expire_known_versions(&mut self, now: Timestamp, period_ms: i64) {
        if has_elapsed(now, *self.reset_at.get_or_insert(now), period_ms) {
            (self.known_versions, self.known_incarnations, self.reset_at) = Default::default();
            self.announced_generation = self.announced_generation.and(Some(0));
        }
    }

    /// Returns why an announcement is due, if one is, for a record table at `generation`.
    pub fn poll_announcement(&mut self, now: Timestamp, generation: u64) -> Option<AnnouncementCause> {
        let period_ms = (self.known_versions.len() as i64 * PERIOD_PER_RECORD_MS).clamp(MIN_PERIOD_MS, MAX_PERIOD_MS);
        if self.announced_generation == Some(generation) || !self.timer.poll(now, period_ms) {
            return None;
        }
        Some(match self.announced_generation.replace(generation) {
            None => AnnouncementCause::Requested,
            Some(_) => AnnouncementCause::RecordsChanged,
        })
    }

    /// Notes a version that either end has announced, and returns whether the other end may lack it.
    pub fn record_announced(&mut self, entry: &RecordVersion) -> bool {
        let key = entry.key();
        let is_new = match key.kind {
            RecordKind::INCARNATIONS => !self.known_incarnations.contains(&(key, entry.version)),
            _ => self.known_versions.get(&key).is_none_or(|version| *version < entry.version),
        };
        if is_new {
            self.record_sent(key, entry.version);
        }
        is_new
    }

    /// Notes the version of a record that either end has sent.
    pub fn record_sent(&mut self, key: RecordKey, version: u64) {
        self.known_versions.insert(key, version);
        self.known_incarnations.extend((key.kind == RecordKind::INCARNATIONS).then_some((key, version)));
    }

    /// Lets the record of `key` be announced again, because this node no longer had it when the peer requested it.
    pub fn forget_announced(&mut self, key: RecordKey) {
        self.known_versions.remove(&key);
    }

    pub fn await_record(&mut self, key: RecordKey) {
        self.awaited.insert(key);
    }

    pub fn await_prerequisite(&mut self, key: RecordKey) {
        self.prerequisites.entry(key).or_default();
    }

    /// Notes the announcement `entry` that has caused a request at `now`, if that is of a prerequisite.
    pub fn record_prerequisite_version(&mut self, entry: &RecordVersion, now: Timestamp) {
        if let Some(version) = self.prerequisites.get_mut(&entry.key()) {
            (*version, self.prerequisite_requested_at) = (entry.version.max(*version), now);
        }
    }

    pub fn iter_prerequisites(&self) -> impl Iterator<Item = (RecordKey, u64)> {
        self.prerequisites.iter().map(|(key, version)| (*key, *version))
    }

    /// Returns the time of the last request of a prerequisite, or `None` unless [`Self::blocks_claims`].
    pub fn get_prerequisite_request_time(&self) -> Option<Timestamp> {
        self.blocks_claims().then_some(self.prerequisite_requested_at)
    }

    /// Returns whether the peer knows of something that may void its receipts, and that this node has not applied.
    pub fn blocks_claims(&self) -> bool {
        !self.prerequisites.is_empty() || !self.unverified_incarnations.is_empty()
    }

    pub fn postpone_claim(&mut self, key: RecordKey) {
        self.postponed.insert(key);
    }

    /// Returns the keys of [`Self::postpone_claim`] once nothing blocks them. The caller requests them again.
    pub fn take_unblocked_claims(&mut self) -> Vec<RecordKey> {
        if self.blocks_claims() { Vec::new() } else { std::mem::take(&mut self.postponed).into_iter().collect() }
    }

    /// `is_station`: the manifest lists the author as an unrevoked station.
    pub fn record_rejected(&mut self, key: RecordKey, is_station: bool) {
        self.rejected.insert(key);
        self.unverified_incarnations.extend((is_station && key.kind == RecordKind::INCARNATIONS).then_some(key));
    }

    /// Returns the keys of [`Self::record_rejected`] whose authors a new manifest lists, and those of the operator, whose
    /// signing key it may name. The caller requests them again.
    pub fn take_rejected(&mut self, fleet: &Fleet) -> Vec<RecordKey> {
        self.unverified_incarnations.clear();
        self.rejected
            .extract_if(.., |key| key.kind == RecordKind::OPERATOR || fleet.get_role(key.author).is_some())
            .collect()
    }

    pub fn stop_awaiting(&mut self, key: RecordKey) {
        self.awaited.remove(&key);
        self.prerequisites.remove(&key);
    }

    /// Returns whether records are awaited, and their number has not changed for [`STALL_TIMEOUT_MS`]. A peer sends nothing
    /// for a receipt that it has retired since announcing it.
    pub fn poll_stall(&mut self, now: Timestamp) -> bool {
        let count = self.awaited.len();
        self.stall_timer.poll(now, STALL_TIMEOUT_MS)
            && std::mem::replace(&mut self.sampled_awaited_count, count) == count
            && count > 0
    }

    /// Notes a part of an announcement between stations. Each of those lists all that differs, so it replaces the last.
    pub fn start_backbone_announcement(&mut self) {
        if std::mem::take(&mut self.has_complete_announcement) {
            self.awaited.clear();
        }
    }

    pub fn record_complete_announcement(&mut self) {
        self.has_complete_announcement = true;
    }

    /// Returns whether the peer has announced its records, and sent each awaited one, and none must be sent again.
    pub fn is_complete(&self) -> bool {
        self.has_complete_announcement && self.awaited.is_empty() && self.postponed.is_empty() && !self.blocks_claims()
    }

    pub fn check_limits(&self) -> Result<(), ProtocolError> {
        let record_count = self
            .known_versions
            .len()
            .max(self.known_incarnations.len())
            .max(self.awaited.len())
            .max(self.prerequisites.len())
            .max(self.postponed.len())
            .max(self.rejected.len());
        ProtocolError::check_limit("announced_record_count", record_count, MAX_ANNOUNCED_COUNT)
    }
}
