//! Which of a station's streams are in memory (invariant I10).
//!
//! Every start of a robot begins a stream, so a year of a large fleet has millions. A stream is *live* while its
//! sequences and receipts are in memory. Once every station has receipted all of it and it has been idle for a cycle, it
//! *retires*: both move to one row of the index. It is *revived*, with the same receipts, when its payloads change, when
//! a station signs it again, or when a robot or satellite asks for its receipts. If more than a page of saved streams
//! waits for a station that is down or full, the newer ones retire without it, and are restored to it later.
//!
//! Each station decides alone. A message that names a stream which is not live waits for a lookup of that row, and the
//! result is cached for two cycles.
//!
//! Saved streams wait four cycles for such a station, and the oldest 4,096 keep waiting.

use std::collections::BTreeSet;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::claim::{PeerSummary, Receipt};
use cairn_model::fleet::NodeId;
use cairn_model::record::Record;
use cairn_model::sequence_set::SequenceSet;
use cairn_model::storage::{RetiredStream, Transaction};
use prost::Message as _;
use rustc_hash::FxHashMap;

use crate::timer::has_elapsed;

/// Bounds the rows of one lookup, and the streams that retire in one transaction.
const MAX_BATCH_STREAM_COUNT: usize = 8192;
/// An unchanged stream that cannot retire is signed again after this many cycles, and then at doubling intervals.
const FIRST_PROBE_CYCLES: i64 = 4;

/// Describes the payloads of a stream that have arrived since its last loss, or the last start at which it was live.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct StreamStats {
    #[prost(uint64, tag = "1")]
    pub size_bytes: u64,
    #[prost(int64, optional, tag = "2")]
    pub first_captured_at: Option<Timestamp>,
}

/// The content of [`RetiredStream::receipts`].
#[derive(Clone, PartialEq, prost::Message)]
pub struct RetiredReceipts {
    /// The signed receipt of each station.
    #[prost(bytes = "bytes", repeated, tag = "1")]
    pub records: Vec<Bytes>,
    /// The station's summary of the others at the retirement.
    #[prost(message, repeated, tag = "2")]
    pub peers: Vec<PeerSummary>,
    #[prost(message, required, tag = "3")]
    pub stats: StreamStats,
    /// The stream retired without the receipt of some station, which a probe had not brought.
    #[prost(bool, tag = "4")]
    pub is_overdue: bool,
}

impl RetiredReceipts {
    pub fn from_row(row: &RetiredStream) -> Self {
        Self::decode(row.receipts.clone()).unwrap_or_default()
    }

    pub fn find_receipt(&self, station: NodeId) -> Option<Receipt> {
        Receipt::decode(self.iter_records().find(|record| record.key.author == station)?.body()).ok()
    }

    fn iter_records(&self) -> impl Iterator<Item = Record> {
        self.records.iter().filter_map(|bytes| Record::parse(bytes.clone()).ok())
    }
}

/// A retired stream that has become live. The caller adds both to its tables, and persists the receipts.
pub struct Revival {
    pub stream: StreamId,
    /// See [`RetiredStream::number`].
    pub number: u64,
    /// Those held at the retirement, less those lost since.
    pub sequences: SequenceSet,
    pub receipts: Vec<Record>,
    pub first_captured_at: Option<Timestamp>,
    /// See [`RetiredReceipts::is_overdue`].
    pub is_overdue: bool,
}

struct LiveStream {
    active_at: Timestamp,
    /// When its payloads last changed, or it was last probed.
    probed_at: Timestamp,
    probe_count: u32,
    stats: StreamStats,
}

/// The result of a lookup.
struct CachedStream {
    cached_at: Timestamp,
    /// Empty if the stream is not retired.
    receipt_versions: Vec<(NodeId, u64)>,
}

/// The changes of the transaction in progress.
#[derive(Default)]
struct Commit {
    revived: Vec<StreamId>,
    retired: Vec<RetiredStream>,
    /// The members of `retired` that have had no activity since.
    idle: BTreeSet<StreamId>,
}

/// What the end of a transaction means for the streams that it retired.
#[derive(Default)]
pub struct RetirementOutcome {
    /// The caller drops their sequences and receipts from memory.
    pub retired: Vec<StreamId>,
    /// They stay live, so the caller persists their receipts again.
    pub cancelled: Vec<StreamId>,
}

#[derive(Default)]
pub struct StreamTable {
    live: FxHashMap<StreamId, LiveStream>,
    cache: FxHashMap<StreamId, CachedStream>,
    /// The payloads held of the retired streams in `cache`.
    cached_payloads: AliasSet,
    /// Streams to look up, and those of them to revive.
    lookups: BTreeSet<StreamId>,
    revivals: BTreeSet<StreamId>,
    /// Payloads lost from streams in `revivals`.
    lost: AliasSet,
    /// The observations in the retired streams that are not live.
    retired_item_count: u64,
    /// Live streams whose rows the next transaction deletes.
    revived: Vec<StreamId>,
    commit: Commit,
}

impl StreamTable {
    /// `live_streams` are those that the store and the restored receipts name.
    pub fn new(live_streams: impl Iterator<Item = StreamId>, retired_item_count: u64, now: Timestamp) -> Self {
        let mut table = Self { retired_item_count, ..Self::default() };
        live_streams.for_each(|stream| table.insert_live(stream, now));
        table
    }

    pub fn count_retired_items(&self) -> u64 {
        self.retired_item_count
    }

    pub fn count_live_streams(&self) -> usize {
        self.live.len()
    }

    pub fn is_live(&self, stream: StreamId) -> bool {
        self.live.contains_key(&stream)
    }

    /// Returns whether `stream` is live, or known to be retired or not. If not, schedules a lookup.
    pub fn resolve_stream(&mut self, stream: StreamId) -> bool {
        let is_resolved = self.retired_item_count == 0 || self.is_live(stream) || self.cache.contains_key(&stream);
        if !is_resolved {
            self.lookups.insert(stream);
        }
        is_resolved
    }

    /// Keeps `stream` live for another cycle. Returns false, and schedules its revival, if it may be retired.
    pub fn activate_stream(&mut self, stream: StreamId, now: Timestamp) -> bool {
        if let Some(live) = self.live.get_mut(&stream) {
            live.active_at = now;
            self.commit.idle.remove(&stream);
        } else if self.retired_item_count == 0 || (self.cache.contains_key(&stream) && !self.is_known_retired(stream)) {
            self.insert_live(stream, now);
        } else {
            self.remove_cached(stream);
            self.lookups.insert(stream);
            self.revivals.insert(stream);
            return false;
        }
        true
    }

    pub fn record_stored(&mut self, alias: Alias, size_bytes: u32, captured_at: Timestamp, now: Timestamp) {
        self.lost.remove(alias);
        let mut stats = self.get_stats(alias.stream);
        stats.size_bytes += u64::from(size_bytes);
        stats.first_captured_at.get_or_insert(captured_at);
        self.record_change(alias.stream, stats, now);
    }

    pub fn record_lost(&mut self, alias: Alias, now: Timestamp) {
        if !self.record_change(alias.stream, StreamStats::default(), now) {
            self.lost.insert(alias);
        }
    }

    pub fn get_stats(&self, stream: StreamId) -> StreamStats {
        self.live.get(&stream).map(|live| live.stats).unwrap_or_default()
    }

    fn record_change(&mut self, stream: StreamId, stats: StreamStats, now: Timestamp) -> bool {
        let is_live = self.activate_stream(stream, now);
        if is_live {
            self.live.insert(stream, LiveStream { active_at: now, probed_at: now, probe_count: 0, stats });
        }
        is_live
    }

    /// Returns the payloads held of those resolved streams that are retired.
    pub fn cached_payloads(&self) -> &AliasSet {
        &self.cached_payloads
    }

    pub fn is_known_retired(&self, stream: StreamId) -> bool {
        self.cached_payloads.get_stream(stream).is_some()
    }

    /// Returns whether a resolved stream retired with that receipt of `station`, or with a newer one.
    pub fn has_retired_receipt(&self, stream: StreamId, station: NodeId, version: u64) -> bool {
        let Some(cached) = self.cache.get(&stream) else { return false };
        cached
            .receipt_versions
            .iter()
            .any(|(author, retired_version)| *author == station && version <= *retired_version)
    }

    /// Returns the streams whose rows to read next. They stay scheduled until [`Self::finish_lookup`].
    pub fn list_lookups(&self) -> Vec<StreamId> {
        self.lookups.iter().take(MAX_BATCH_STREAM_COUNT).copied().collect()
    }

    /// Takes `rows`, which are those of `streams` that are retired.
    pub fn finish_lookup(&mut self, streams: &[StreamId], rows: Vec<RetiredStream>, now: Timestamp) -> Vec<Revival> {
        let mut rows: FxHashMap<_, _> = rows.into_iter().map(|row| (row.stream, row)).collect();
        let mut revivals = Vec::new();
        for &stream in streams {
            self.lookups.remove(&stream);
            match (rows.remove(&stream), self.revivals.remove(&stream)) {
                _ if self.is_live(stream) => {}
                (Some(row), true) => revivals.push(self.revive_stream(row, now)),
                (None, true) => self.insert_live(stream, now),
                (row, false) => self.insert_cached(stream, row, now),
            }
        }
        revivals
    }

    /// Makes the stream of `row`, which the index has, live.
    pub fn revive_stream(&mut self, row: RetiredStream, now: Timestamp) -> Revival {
        let RetiredStream { stream, number, .. } = row;
        let retired = RetiredReceipts::from_row(&row);
        let receipts = retired.iter_records().collect();
        let sequences = &row.sequences - self.lost.remove_stream(stream);
        self.retired_item_count = self.retired_item_count.saturating_sub(row.sequences.len());
        self.revived.push(stream);
        self.revivals.remove(&stream);
        self.remove_cached(stream);
        // Another probe would revive the stream at the other stations, and theirs would then revive it here, without end.
        let (probe_count, stats) = (retired.is_overdue.into(), retired.stats);
        self.live.insert(stream, LiveStream { active_at: now, probed_at: now, probe_count, stats });
        Revival {
            stream,
            number,
            sequences,
            receipts,
            first_captured_at: stats.first_captured_at,
            is_overdue: retired.is_overdue,
        }
    }

    /// Returns the streams without activity for a cycle, in ascending order. Call it a few times a cycle.
    pub fn list_idle_streams(&mut self, now: Timestamp, cycle_ms: i64) -> Vec<StreamId> {
        for (stream, _) in self.cache.extract_if(|_, cached| has_elapsed(now, cached.cached_at, 2 * cycle_ms)) {
            self.cached_payloads.remove_stream(stream);
        }
        self.cache.shrink_to(2 * self.cache.len());
        self.live.shrink_to(2 * self.live.len());
        let idle = self.live.iter().filter(|(_, live)| has_elapsed(now, live.active_at, cycle_ms));
        let mut streams: Vec<_> = idle.map(|(stream, _)| *stream).collect();
        streams.sort_unstable();
        streams
    }

    /// Returns whether to sign an unchanged stream again that lacks some station's receipt. That station may have retired the
    /// stream before this one heard its receipt, and a new version makes it revive the stream.
    pub fn poll_probe(&mut self, stream: StreamId, now: Timestamp, cycle_ms: i64) -> bool {
        let Some(live) = self.live.get_mut(&stream) else { return false };
        let is_due = has_elapsed(now, live.probed_at, (FIRST_PROBE_CYCLES * cycle_ms) << live.probe_count.min(8));
        if is_due {
            live.probed_at = now;
            live.probe_count += 1;
        }
        is_due
    }

    /// Returns whether `stream` has been probed since its payloads last changed.
    pub fn is_probed(&self, stream: StreamId) -> bool {
        self.live.get(&stream).is_some_and(|live| live.probe_count > 0)
    }

    /// Returns whether the transaction in progress retires any stream.
    pub fn is_retiring(&self) -> bool {
        !self.commit.retired.is_empty()
    }

    pub fn is_idle(&self, stream: StreamId, now: Timestamp, cycle_ms: i64) -> bool {
        self.live.get(&stream).is_some_and(|live| has_elapsed(now, live.active_at, cycle_ms))
    }

    /// Forgets a live stream of which the station has neither payloads nor valid receipts. Returns false, and keeps it,
    /// while a lookup could still find the row of a revived stream.
    pub fn remove_stream(&mut self, stream: StreamId) -> bool {
        self.revived.is_empty() && self.commit.revived.is_empty() && self.live.remove(&stream).is_some()
    }

    /// Adds the revivals so far and the retirement of `rows` to `transaction`. Returns the number of observations in
    /// the index's retired streams after it. The streams stay live until [`Self::finish_commit`].
    pub fn start_commit(&mut self, rows: Vec<RetiredStream>, transaction: &mut Transaction) -> u64 {
        let added_count: u64 = rows.iter().map(|row| row.sequences.len()).sum();
        let idle = rows.iter().map(|row| row.stream).collect();
        self.commit = Commit { revived: std::mem::take(&mut self.revived), retired: rows, idle };
        transaction.revived.clone_from(&self.commit.revived);
        transaction.retired.clone_from(&self.commit.retired);
        self.retired_item_count + added_count
    }

    pub fn finish_commit(&mut self, is_durable: bool, now: Timestamp) -> RetirementOutcome {
        let Commit { revived, retired, idle } = std::mem::take(&mut self.commit);
        let mut outcome = RetirementOutcome::default();
        if !is_durable {
            self.revived.extend(revived);
        }
        for row in retired {
            if is_durable && idle.contains(&row.stream) {
                self.live.remove(&row.stream);
                self.retired_item_count += row.sequences.len();
                outcome.retired.push(row.stream);
                self.insert_cached(row.stream, Some(row), now);
            } else {
                // A crash can still reveal a failed transaction as committed.
                self.revived.push(row.stream);
                outcome.cancelled.push(row.stream);
            }
        }
        outcome
    }

    fn insert_live(&mut self, stream: StreamId, now: Timestamp) {
        self.remove_cached(stream);
        self.lost.remove_stream(stream);
        self.live.insert(
            stream,
            LiveStream { active_at: now, probed_at: now, probe_count: 0, stats: StreamStats::default() },
        );
    }

    fn insert_cached(&mut self, stream: StreamId, row: Option<RetiredStream>, now: Timestamp) {
        let receipts = row.as_ref().map(RetiredReceipts::from_row).unwrap_or_default();
        let receipt_versions = receipts.iter_records().map(|record| (record.key.author, record.version)).collect();
        self.cache.insert(stream, CachedStream { cached_at: now, receipt_versions });
        self.cached_payloads.insert_stream(stream, row.map(|row| row.sequences).unwrap_or_default());
    }

    fn remove_cached(&mut self, stream: StreamId) {
        self.cache.remove(&stream);
        self.cached_payloads.remove_stream(stream);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STREAM: StreamId = StreamId(7);
    const CYCLE_MS: i64 = 1000;

    fn create_row() -> RetiredStream {
        RetiredStream { number: 1, stream: STREAM, sequences: [0, 1, 2].into(), receipts: Bytes::new() }
    }

    fn start_retirement() -> StreamTable {
        let mut table = StreamTable::new([STREAM].into_iter(), 0, 0);
        assert_eq!(table.list_idle_streams(CYCLE_MS - 1, CYCLE_MS), []);
        assert_eq!(table.list_idle_streams(CYCLE_MS, CYCLE_MS), [STREAM]);
        assert_eq!(table.start_commit(vec![create_row()], &mut Transaction::default()), 3);
        table
    }

    #[test]
    fn activity_or_a_failure_during_the_commit_cancels_a_retirement() {
        for is_durable in [true, false] {
            let mut table = start_retirement();
            if is_durable {
                table.record_stored(Alias { stream: STREAM, sequence: 3 }, 1000, 0, CYCLE_MS);
            }
            assert_eq!(table.finish_commit(is_durable, 0).cancelled, [STREAM]);
            let mut transaction = Transaction::default();
            assert_eq!(table.start_commit(Vec::new(), &mut transaction), 0);
            assert_eq!(transaction.revived, [STREAM]);
            assert!(table.is_live(STREAM));
        }
    }

    #[test]
    fn lookup_answers_for_a_retired_stream_without_reviving_it() {
        let mut table = StreamTable::new([].into_iter(), 3, 0);
        let streams = [STREAM, StreamId(8)];
        assert_eq!(streams.map(|stream| table.resolve_stream(stream)), [false; 2]);
        assert!(table.finish_lookup(&table.list_lookups(), vec![create_row()], 0).is_empty());
        assert_eq!(streams.map(|stream| table.resolve_stream(stream)), [true; 2]);
        assert_eq!(
            streams.map(|stream| table.cached_payloads().get_stream(stream).cloned()),
            [Some([0, 1, 2].into()), None]
        );
        assert_eq!(streams.map(|stream| table.activate_stream(stream, 0)), [false, true]);
    }

    #[test]
    fn revival_omits_what_was_lost_while_the_stream_was_retired() {
        let mut table = start_retirement();
        assert_eq!(table.finish_commit(true, 0).retired, [STREAM]);
        table.record_lost(Alias { stream: STREAM, sequence: 1 }, 0);
        assert!(!table.resolve_stream(STREAM));
        let revivals = table.finish_lookup(&table.list_lookups(), vec![create_row()], 0);
        assert_eq!(revivals[0].sequences, [0, 2].into());
        assert_eq!(table.count_retired_items(), 0);
    }
}
