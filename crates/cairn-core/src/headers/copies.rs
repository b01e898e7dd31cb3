//! The held payloads whose headers the table has yet to copy. A copy lets a header travel, and outlive its payload.

use std::collections::VecDeque;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, EncodedAliasSet};
use cairn_model::value::KindSet;
use prost::Message as _;

use super::grouping::MAX_GROUP_DELAY_MS;
use crate::timer::has_elapsed;

/// The payloads whose headers one write copies. The store holds all their rows in memory, which a robot has little of.
pub const COPY_ALIAS_COUNT: usize = 512;

/// How a whole payload reached this node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PayloadSource {
    /// A put, or an upload on its way to the archive. Its header is new to the fleet, whatever its capture time says.
    Upload,
    Other,
}

/// A copy that the store is writing.
pub struct PayloadCopy {
    pub aliases: AliasSet,
    pub source: PayloadSource,
}

pub struct PayloadCopies {
    uploads: AliasSet,
    others: AliasSet,
    /// Whether the store has yet to list a station's retired payloads, which are not in memory.
    needs_listing: bool,
    /// The payloads that wait for their groups or for another read, each with its time of arrival, oldest first.
    postponed: VecDeque<(Timestamp, Alias, PayloadSource)>,
    /// The latest reading of the clock to which the times in `postponed`, `completes_at` and `completed_at` refer.
    clock_read_at: Timestamp,
    is_writing: bool,
    /// When the write in progress started, if no other copy was then outstanding.
    completes_at: Option<Timestamp>,
    /// The last time at which no copy was outstanding.
    completed_at: Option<Timestamp>,
    /// On a station, as of the last checkpoint: the held payloads that need no copy after a restart.
    /// It is an encoded [`EncodedAliasSet`], because every write of the state repeats it.
    copied: Bytes,
    /// The value of `copied` on the disk.
    stored_copied: Bytes,
    /// The kinds for which a checkpoint has found no copy outstanding.
    copied_kinds: KindSet,
}

fn decode_aliases(encoded: &Bytes) -> AliasSet {
    EncodedAliasSet::decode(encoded.clone()).ok().and_then(|aliases| aliases.to_set().ok()).unwrap_or_default()
}

impl PayloadCopies {
    pub fn new(held: &AliasSet, copied: Bytes, copied_kinds: KindSet) -> Self {
        let others = held.difference(&decode_aliases(&copied));
        let (uploads, postponed) = Default::default();
        Self {
            uploads,
            others,
            needs_listing: false,
            postponed,
            clock_read_at: Timestamp::MIN,
            is_writing: false,
            completes_at: None,
            completed_at: None,
            stored_copied: copied.clone(),
            copied,
            copied_kinds,
        }
    }

    pub fn copied(&self) -> &Bytes {
        &self.copied
    }

    /// Takes the value of [`Self::copied`] that a write has stored.
    pub fn set_stored_copied(&mut self, copied: Bytes) {
        self.stored_copied = copied;
    }

    /// Returns those of `held` that a start would copy again.
    pub fn collect_unrecorded(&self, held: &AliasSet) -> AliasSet {
        held.difference(&decode_aliases(&self.stored_copied))
    }

    pub fn copied_kinds(&self) -> KindSet {
        self.copied_kinds
    }

    pub fn add_payload(&mut self, alias: Alias, source: PayloadSource) {
        self.get_waiting_mut(source).insert(alias);
    }

    pub fn postpone_payload(&mut self, alias: Alias, source: PayloadSource, now: Timestamp) {
        self.apply_clock_step(now);
        self.postponed.push_back((now, alias, source));
    }

    /// Returns how far the clock has stepped back since the last [`Self::apply_clock_step`].
    fn get_step_back_ms(&self, now: Timestamp) -> i64 {
        self.clock_read_at.saturating_sub(now).max(0)
    }

    /// Moves the stored times back with the clock. A claim would otherwise cover payloads whose headers are not copied.
    fn apply_clock_step(&mut self, now: Timestamp) {
        let step_back_ms = self.get_step_back_ms(now);
        if step_back_ms > 0 {
            let arrival_times = self.postponed.iter_mut().map(|(arrived_at, ..)| arrived_at);
            arrival_times
                .chain(&mut self.completes_at)
                .chain(&mut self.completed_at)
                .for_each(|time| *time -= step_back_ms);
        }
        self.clock_read_at = now;
    }

    /// Forgets the oldest postponed payloads whose headers have arrived, and schedules those that are overdue.
    pub fn review_postponed(&mut self, has_header: impl Fn(Alias) -> bool, now: Timestamp) {
        self.apply_clock_step(now);
        self.completed_at = self.get_completed_at(now);
        while let Some(&(arrived_at, alias, source)) = self.postponed.front() {
            if !has_header(alias) {
                if !has_elapsed(now, arrived_at, MAX_GROUP_DELAY_MS) {
                    return;
                }
                self.add_payload(alias, source);
            }
            self.postponed.pop_front();
        }
    }

    /// Returns the latest time up to `now` at which no postponed payload had arrived.
    fn limit_to_postponed(&self, now: Timestamp) -> Timestamp {
        self.postponed.front().map_or(now, |(arrived_at, ..)| now.min(arrived_at - self.get_step_back_ms(now) - 1))
    }

    fn get_waiting_mut(&mut self, source: PayloadSource) -> &mut AliasSet {
        if source == PayloadSource::Upload { &mut self.uploads } else { &mut self.others }
    }

    /// Schedules a new copy of every payload in `held`.
    pub fn restart_copies(&mut self, held: &AliasSet) {
        self.others.insert_all(held);
        (self.completed_at, self.copied, self.copied_kinds) = (None, Bytes::new(), KindSet(0));
    }

    pub fn needs_listing(&self) -> bool {
        self.needs_listing
    }

    /// Schedules a listing, unless a checkpoint has found the payloads of `all_kinds` copied.
    pub fn request_listing(&mut self, all_kinds: KindSet) {
        self.needs_listing |= all_kinds.0 & !self.copied_kinds.0 != 0;
    }

    /// A listing that is not `is_valid` is made again.
    pub fn finish_listing(&mut self, listed: &AliasSet, is_valid: bool) {
        self.others.insert_all(listed);
        self.needs_listing = !is_valid;
    }

    pub fn has_waiting(&self) -> bool {
        self.needs_listing || !self.uploads.is_empty() || !self.others.is_empty()
    }

    /// Returns whether a payload waits that is not an upload.
    pub fn has_others(&self) -> bool {
        !self.others.is_empty()
    }

    /// Returns whether the waiting uploads fill one write.
    pub fn has_full_write(&self) -> bool {
        self.uploads.len() >= COPY_ALIAS_COUNT as u64
    }

    /// Returns the latest time at which the table reflected every held payload.
    pub fn get_completed_at(&self, now: Timestamp) -> Option<Timestamp> {
        let has_outstanding = self.is_writing || self.has_waiting();
        let copied_at = if has_outstanding { self.completed_at? - self.get_step_back_ms(now) } else { now };
        Some(copied_at.min(self.limit_to_postponed(now)))
    }

    /// Returns the payloads that wait for a copy, apart from those of the copy in progress.
    pub fn collect_outstanding(&self) -> AliasSet {
        let mut outstanding: AliasSet = self.postponed.iter().map(|(_, alias, _)| *alias).collect();
        outstanding.insert_all(&self.uploads);
        outstanding.insert_all(&self.others);
        outstanding
    }

    /// Notes which of `held` are copied. No copy may be in progress.
    pub fn record_checkpoint(&mut self, held: &AliasSet, all_kinds: KindSet) {
        self.copied = held.difference(&self.collect_outstanding()).to_encoded().encode_to_vec().into();
        if !self.has_waiting() {
            self.copied_kinds = all_kinds;
        }
    }

    pub fn start_copy(&mut self, now: Timestamp) -> PayloadCopy {
        let source = if self.uploads.is_empty() { PayloadSource::Other } else { PayloadSource::Upload };
        let waiting = self.get_waiting_mut(source);
        let aliases: AliasSet = waiting.iter().take(COPY_ALIAS_COUNT).collect();
        waiting.remove_all(&aliases);
        self.is_writing = true;
        self.apply_clock_step(now);
        self.completes_at = (!self.has_waiting()).then(|| self.limit_to_postponed(now));
        PayloadCopy { aliases, source }
    }

    /// A copy that is not `is_valid` is made again.
    pub fn finish_copy(&mut self, copy: PayloadCopy, is_valid: bool) {
        self.is_writing = false;
        if is_valid {
            self.completed_at = self.completes_at.or(self.completed_at);
        } else {
            self.get_waiting_mut(copy.source).insert_all(&copy.aliases);
        }
    }
}
