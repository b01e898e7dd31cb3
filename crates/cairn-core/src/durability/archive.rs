//! A station's claims about its archive: what it signs, what it has retired, and whether it is whole.
//!
//! [`Archive`] coordinates six parts, each of which documents its own rule:
//!
//! | Part | Decides |
//! | --- | --- |
//! | [`IncarnationLog`] | Which earlier receipts count after a start or a loss |
//! | [`ReceiptIssuer`] | When to sign which streams |
//! | [`StreamTable`] | Which streams are in memory |
//! | [`Restoration`] | Which retired streams another station needs again |
//! | [`Completeness`] | Whether the station is catching up |
//! | [`MissingPayloads`] | Which payloads it lacks, and waits for |
//!
//! It reads the inventory and the records through an [`ArchiveView`], and changes neither. The caller applies each
//! [`ArchiveChange`] from [`Archive::poll_changes`] before it starts a transaction.

mod counted_states;
mod header_loss;
mod lookup;
mod losses;
mod outage;
mod progress_log;
mod review;

use std::collections::BTreeSet;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::claim::{ArchiveSummary, Incarnations, Receipt, SigningRound};
use cairn_model::completeness::PendingHeaders;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::Item;
use cairn_model::record::{Record, RecordKey, RecordKind};
use cairn_model::sequence_set::SequenceSet;
use cairn_model::storage::{RetiredSelection, RetiredStream, Transaction, Unreadable};
use prost::Message as _;

pub use self::counted_states::{CountedStates, StateScope};
pub use self::header_loss::{ClaimProgress, HeaderLoss};
use self::progress_log::{ProgressLog, StoredProgress};
use super::completeness::Completeness;
use super::incarnations::IncarnationLog;
use super::issuer::{ReceiptIssuer, SignerRank, encode_sequences};
use super::ledger::ReceiptLedger;
use super::missing::MissingPayloads;
use super::restoration::Restoration;
use super::retirement::{Revival, StreamTable};
use crate::context::Context;
use crate::entropy::Entropy;
use crate::persistence::EntryKey;
use crate::records::table::RecordTable;
use crate::timer::Timer;

/// The purpose of a read of retired streams in progress.
enum Lookup {
    Streams(Vec<StreamId>),
    Restoration { station: NodeId, selection: RetiredSelection },
    NewestPage,
}

/// The rest of the station, as the archive reads it.
pub struct ArchiveView<'a> {
    pub context: &'a Context,
    /// The whole payloads of the live streams.
    pub held: &'a AliasSet,
    pub records: &'a RecordTable,
    pub ledger: &'a ReceiptLedger,
}

impl ArchiveView<'_> {
    fn get_held(&self, stream: StreamId) -> SequenceSet {
        self.held.get_stream(stream).cloned().unwrap_or_default()
    }

    fn find_receipt(&self, stream: StreamId, station: NodeId) -> Option<Receipt> {
        let key = RecordKey { kind: RecordKind::RECEIPT, subject: stream.0, author: station };
        Receipt::decode(self.records.get(key)?.record.body()).ok()
    }

    /// Returns the sequences of `stream` for which a receipt of `station` counts.
    fn count_receipt(&self, stream: StreamId, station: NodeId) -> Option<SequenceSet> {
        Some(self.ledger.iter_receipts(stream, |author| author == station).next()?.1)
    }

    /// Returns the other active stations that are known to have run, each with its newest incarnations record.
    fn iter_peer_stations(&self) -> impl Iterator<Item = (NodeId, &Incarnations)> {
        let stations = self.context.fleet().iter_role(Role::Station).filter(|station| *station != self.context.id());
        stations.filter_map(|station| Some((station, self.ledger.get_incarnations(station)?)))
    }
}

/// Returns whether a station's `record` names `alias` as lost, or reports an unrepaired loss that was too large to name.
fn may_have_lost(record: &Incarnations, alias: Alias) -> bool {
    record.history.as_ref().is_some_and(|history| {
        (history.is_recovering && history.earlier.iter().any(|earlier| earlier.is_revoked))
            || history.lost.to_set().is_ok_and(|lost| lost.contains(alias))
    })
}

pub enum ArchiveChange {
    /// Sign, persist and spread a record of this station with subject 0.
    Publish { kind: RecordKind, body: Vec<u8> },
    /// Spread a receipt of this station, which is already durable.
    ReceiptSynced(Record),
    /// Add the stream's sequences to the inventory and its receipts to the records, and persist those.
    Revived(Revival),
    /// Drop the stream from the inventory and its receipts from the records and the disk.
    Removed(StreamId),
    /// Persist the stream's receipts again.
    RetirementCancelled(StreamId),
    /// Write [`Archive::encode_missing`] of the stream with the next transaction.
    MissingChanged(StreamId),
    /// Start a transaction soon.
    CommitNeeded,
}

/// Written with every transaction of a station. Tags 2, 5, 6 and 9 are reserved.
#[derive(Clone, PartialEq, prost::Message)]
struct StoredArchive {
    #[prost(message, optional, tag = "1")]
    round: Option<SigningRound>,
    /// Differs from the store's count if a rebuild of the index has dropped the retired streams.
    #[prost(uint64, tag = "3")]
    retired_item_count: u64,
    #[prost(bytes = "bytes", tag = "4")]
    restoration: Bytes,
    /// See [`MissingPayloads::get_unreceipted_since`].
    #[prost(int64, optional, tag = "7")]
    unreceipted_since: Option<Timestamp>,
    /// The station has had no link since its start, so no other node has its incarnations record.
    #[prost(bool, tag = "8")]
    is_record_unshared: bool,
    #[prost(message, optional, tag = "10")]
    counted_states: Option<CountedStates>,
    /// Releases up to 0.5.0 leave out this field and the next.
    #[prost(message, optional, tag = "11")]
    progress: Option<StoredProgress>,
    /// The observations that the station holds, in live and retired streams.
    #[prost(uint64, tag = "12")]
    item_count: u64,
}

/// What a station's store has of the archive at a start, apart from the inventory and the records.
pub struct RestoredArchive {
    /// The value of [`EntryKey::Archive`]. A new disk and one of the first release have none.
    pub entry: Option<Bytes>,
    pub retired_item_count: u64,
    pub changed_retired_streams: Vec<RetiredStream>,
    /// The table of headers has never been written, as after a rebuild of the index.
    pub has_new_header_table: bool,
    /// See [`cairn_model::storage::RestoredState::is_rebuilding`].
    pub is_rebuilding: bool,
    /// See [`cairn_model::storage::RestoredState::has_damage`].
    pub has_damage: bool,
    /// The store has [`EntryKey::Restored`].
    pub may_be_backup: bool,
}

pub struct Archive {
    incarnations: IncarnationLog,
    issuer: ReceiptIssuer,
    streams: StreamTable,
    restoration: Restoration,
    completeness: Completeness,
    missing: MissingPayloads,
    entropy: Entropy,
    changes: Vec<ArchiveChange>,
    /// Payloads found corrupt since the last [`Self::poll_changes`], which announces them together.
    unannounced_losses: AliasSet,
    /// The announced losses since the start, and some that have been repaired.
    lost: AliasSet,
    progress: ProgressLog,
    counted_states: CountedStates,
    /// Held payloads that the store has indexed from packs, and not yet read back.
    unverified: AliasSet,
    unreadable: Unreadable,
    /// Held payloads that were unverified or unreadable, and have had no receipt of this station since.
    unsigned: AliasSet,
    /// Also true while the store [rebuilds](crate::inventory::Inventory::is_rebuilding) its index.
    has_unindexed_packs: bool,
    /// The stations with [`ArchiveSummary::has_unnamed_outage`].
    failing_stations: BTreeSet<NodeId>,
    /// Streams whose receipts are compared with the inventory as soon as they are live.
    unchecked_streams: Vec<StreamId>,
    /// [`RestoredArchive::has_new_header_table`], until the first check of `unchecked_streams`.
    has_new_header_table: bool,
    /// See [`Self::has_uncommitted_header_loss`].
    has_uncommitted_header_loss: bool,
    /// The read of retired streams in progress.
    lookup: Option<Lookup>,
    is_lookup_failing: bool,
    /// See [`Self::revive_newest_page`].
    needs_newest_page: bool,
    has_opened_link: bool,
    /// See [`Self::set_silent_station`].
    has_silent_station: bool,
    /// Whether another node may have the station's latest incarnations record. A crash can lose the change to true,
    /// which at worst causes a conflict of records.
    is_record_shared: bool,
    /// The streams that the next transaction tries to retire.
    retirement_candidates: Vec<StreamId>,
    /// Whether `missing` had awaited payloads, and since when those had no receipt, at the last request of a transaction.
    stored_missing_state: (bool, Option<Timestamp>),
    /// See [`ArchiveSummary::is_signing_anew`].
    is_signing_anew: bool,
    /// See [`ArchiveSummary::pending_headers`].
    pending_headers: Vec<PendingHeaders>,
    published_summary: Option<ArchiveSummary>,
    needs_summary_review: bool,
    progress_timer: Timer,
    pending_timer: Timer,
    retirement_timer: Timer,
}

impl Archive {
    /// Starts a new incarnation. The first [`Self::poll_changes`] calls compare the restored receipts with the
    /// restored payloads.
    pub fn new(view: &ArchiveView, restored: RestoredArchive) -> Self {
        let is_rebuilding = restored.is_rebuilding;
        let mut entropy = Entropy::new(blake3::keyed_hash(&view.context.config.seed, b"archive").as_bytes());
        let stored = restored.entry.clone().and_then(|bytes| StoredArchive::decode(bytes).ok()).unwrap_or_default();
        let stored_record = view.ledger.get_incarnations(view.context.id()).cloned();
        let progress = ProgressLog::new(stored.progress, stored_record.as_ref());
        let mut live_streams: Vec<_> = view.held.iter_streams().map(|(stream, _)| stream).collect();
        live_streams.extend(view.records.iter_kind(RecordKind::RECEIPT).map(|record| StreamId(record.key.subject)));
        live_streams.sort_unstable();
        live_streams.dedup();
        let mut archive = Self {
            incarnations: IncarnationLog::start(stored_record, stored.round, entropy.generate_nonce()),
            issuer: ReceiptIssuer::default(),
            streams: StreamTable::new(live_streams.iter().copied(), restored.retired_item_count, view.context.now),
            restoration: Restoration::decode(stored.restoration, view.context.tuning().restoration_page_stream_count),
            completeness: Completeness::default(),
            missing: MissingPayloads::new(stored.unreceipted_since),
            entropy,
            changes: Vec::new(),
            unannounced_losses: AliasSet::new(),
            lost: AliasSet::new(),
            progress,
            counted_states: stored.counted_states.unwrap_or_default(),
            unverified: AliasSet::new(),
            unreadable: Unreadable::default(),
            unsigned: AliasSet::new(),
            has_unindexed_packs: is_rebuilding,
            failing_stations: BTreeSet::new(),
            unchecked_streams: live_streams,
            has_new_header_table: restored.has_new_header_table,
            has_uncommitted_header_loss: false,
            lookup: None,
            is_lookup_failing: false,
            needs_newest_page: false,
            has_opened_link: false,
            has_silent_station: false,
            is_record_shared: !stored.is_record_unshared,
            retirement_candidates: Vec::new(),
            stored_missing_state: (false, None),
            is_signing_anew: false,
            pending_headers: Vec::new(),
            published_summary: None,
            needs_summary_review: true,
            progress_timer: Timer::default(),
            pending_timer: Timer::default(),
            retirement_timer: Timer::started_at(view.context.now),
        };
        let has_dropped_streams = stored.retired_item_count > restored.retired_item_count || is_rebuilding;
        if has_dropped_streams {
            // Nothing here records what the station had signed for in those streams.
            archive.incarnations.forget_history(archive.entropy.generate_nonce());
        }
        archive.check_restored_headers(view, &restored, has_dropped_streams.then_some(stored.item_count));
        archive.is_signing_anew = archive.incarnations.get_record().is_recovering();
        for row in restored.changed_retired_streams {
            let revival = archive.streams.revive_stream(row, view.context.now);
            archive.add_revival(Revival { sequences: view.get_held(revival.stream), ..revival });
        }
        // Release 0.3.0 could forget such a stream, or retire it with a repair that its record did not show.
        for (stream, _) in archive.incarnations.get_lost().iter_streams() {
            archive.streams.activate_stream(stream, view.context.now);
            archive.unchecked_streams.push(stream);
        }
        archive.check_peer_stations(view);
        archive
    }

    /// Takes the value of [`EntryKey::Missing`], before the first [`Self::poll_changes`].
    pub fn restore_missing(&mut self, view: &ArchiveView, stream: StreamId, value: &[u8]) {
        self.missing.restore_entry(stream, value, &view.get_held(stream));
        // The record does not name the payloads of a large loss.
        if self.incarnations().is_recovering() && !self.incarnations().revoked.is_empty() {
            self.lost.insert_stream(stream, self.missing.get_awaited().get_stream(stream).cloned().unwrap_or_default());
        }
    }

    /// Returns the value of [`EntryKey::Missing`].
    pub fn encode_missing(&self, stream: StreamId) -> Option<Vec<u8>> {
        self.missing.encode_entry(stream)
    }

    pub fn is_catching_up(&self) -> bool {
        self.completeness.is_catching_up()
            || self.missing.has_awaited()
            || !self.unannounced_losses.is_empty()
            || self.has_unindexed_packs
    }

    pub fn has_compared_with_peer(&self) -> bool {
        self.completeness.has_compared_with_peer()
    }

    /// Returns the number of observations in retired streams, which the inventory does not list.
    pub fn count_retired_items(&self) -> u64 {
        self.streams.count_retired_items()
    }

    /// Returns the other stations that hold every retired stream, and report no outage that could affect any.
    fn iter_retired_holders(&self) -> impl Iterator<Item = NodeId> {
        self.restoration.iter_complete_stations().filter(|station| !self.failing_stations.contains(station))
    }

    /// Returns the number of observations in retired streams that fewer than two stations can read.
    pub fn count_unsaved_retired_items(&self, view: &ArchiveView) -> u64 {
        match self.iter_retired_holders().collect::<Vec<_>>()[..] {
            [] => self.count_retired_items(),
            [holder] => self.count_unreadable_retired_items(view, holder),
            _ => 0,
        }
    }

    /// Returns the stations that hold `alias`, which the row of a retired stream lists. `None`: the stream is live again.
    pub fn list_retired_holders(&self, view: &ArchiveView, alias: Alias) -> Option<Vec<NodeId>> {
        if self.streams.is_live(alias.stream) {
            return None;
        }
        // A station's record announces a loss before its new receipt revives the stream.
        let is_holder =
            |station: &NodeId| !view.ledger.get_incarnations(*station).is_some_and(|it| may_have_lost(it, alias));
        let mut stations: Vec<_> = self.iter_retired_holders().filter(is_holder).collect();
        stations.extend(self.is_readable(alias).then_some(view.context.id()));
        stations.sort_unstable();
        Some(stations)
    }

    /// Notes that a link has opened, on which the station announces its records.
    pub fn record_opened_link(&mut self) {
        self.has_opened_link = true;
        if !std::mem::replace(&mut self.is_record_shared, true) {
            self.changes.push(ArchiveChange::CommitNeeded);
        }
    }

    /// Notes a payload that has become whole, and so is verified and synced.
    pub fn record_stored(&mut self, item: &Item, now: Timestamp) {
        let alias = item.alias;
        self.streams.record_stored(alias, item.size_bytes, item.captured_at, now);
        self.issuer.mark_outdated(alias.stream);
        self.missing.remove_alias(alias);
        self.mark_readable(alias);
        self.unannounced_losses.remove(alias);
    }

    /// Notes a whole payload that the store has quarantined.
    pub fn record_lost(&mut self, alias: Alias, now: Timestamp) {
        self.streams.record_lost(alias, now);
        self.issuer.mark_outdated(alias.stream);
        self.unannounced_losses.insert(alias);
        self.unverified.remove(alias);
    }

    /// See [`crate::driver::Event::VerificationChanged`].
    pub fn set_verified(&mut self, aliases: &AliasSet, is_verified: bool) {
        if is_verified {
            self.unverified.remove_all(aliases);
            let streams = aliases.iter_streams().map(|(stream, _)| stream);
            streams.filter(|stream| self.streams.is_live(*stream)).for_each(|stream| self.issuer.mark_outdated(stream));
        } else {
            self.unverified.insert_all(aliases);
            self.needs_summary_review = true;
        }
    }

    /// Notes a payload that the station has refused for lack of space, or could not write.
    pub fn record_refused(&mut self, alias: Alias) {
        self.missing.insert_aliases(&AliasSet::from_iter([alias]));
    }

    /// Notes that a robot or satellite needs the receipts of `stream`.
    pub fn request_receipts(&mut self, view: &ArchiveView, stream: StreamId) {
        // The asker may know of a revocation that a rollback has removed from this disk.
        let current = self.incarnations.get_round().incarnation;
        if !self.streams.activate_stream(stream, view.context.now) {
            return;
        }
        let Some(receipt) = view.find_receipt(stream, view.context.id()) else { return };
        // Repeated requests keep the stream from becoming idle, so the review of idle streams never probes it.
        if receipt.incarnation != current
            || !view.is_settled(stream) && self.streams.poll_probe(stream, view.context.now, view.context.cycle_ms())
        {
            self.issuer.mark_outdated(stream);
        }
    }

    pub fn is_recovering(&self) -> bool {
        self.incarnations.get_record().is_recovering()
    }

    /// Notes whether a silent station sets [`cairn_model::claim::DiskHistory::has_unheard_station`].
    pub fn set_silent_station(&mut self, has_silent_station: bool) {
        self.has_silent_station = has_silent_station;
    }

    /// Signs the changes of `streams` at the next tick, without waiting for the next round.
    pub fn expedite_receipts(&mut self, streams: BTreeSet<StreamId>) {
        self.issuer.expedite_streams(streams);
    }

    /// Notes a record of another station that has just entered the records.
    pub fn handle_peer_record(&mut self, view: &ArchiveView, record: &Record) {
        let RecordKey { kind, subject, author } = record.key;
        if kind == RecordKind::RECEIPT {
            self.streams.activate_stream(StreamId(subject), view.context.now);
            if let (Ok(receipt), Some(incarnations)) =
                (Receipt::decode(record.body()), view.ledger.get_incarnations(author))
            {
                self.restoration.record_round(author, receipt.get_signing_round(), incarnations);
            }
        } else if matches!(kind, RecordKind::INCARNATIONS | RecordKind::ARCHIVE) {
            self.check_peer_stations(view);
        }
    }

    /// Compares a receipt, incarnations record or summary in this station's name with its present disk. `is_newer`:
    /// the station's own record does not replace it, so it has entered the records.
    pub fn handle_own_record(&mut self, view: &ArchiveView, record: &Record, is_newer: bool) {
        let nonce = self.entropy.generate_nonce();
        let mut has_new_incarnation = false;
        if record.key.kind == RecordKind::INCARNATIONS {
            let claimed = Incarnations::decode(record.body()).unwrap_or_default();
            has_new_incarnation = self.incarnations.check_record(&claimed, nonce);
            if claimed.is_admitted(view.context.id(), view.context.fleet()) && !self.is_admitted(view.context) {
                self.record_admission(view.context);
            }
            if is_newer {
                self.progress.stored.rebuilt_item_count = None;
                // This disk does not know the record, so it may lack what was signed under it.
                self.incarnations.record_unknown_ancestor(nonce);
                self.completeness.record_unknown_loss();
            }
        } else if record.key.kind == RecordKind::ARCHIVE && is_newer {
            self.published_summary = None;
            self.needs_summary_review = true;
        } else if record.key.kind == RecordKind::RECEIPT
            && let Ok(receipt) = Receipt::decode(record.body())
        {
            let stream = StreamId(record.key.subject);
            if self.streams.is_known_retired(stream) {
                return;
            }
            let held = view.get_held(stream);
            has_new_incarnation = self.incarnations.check_receipt(stream, &receipt, &held, nonce);
            let mut missing = AliasSet::new();
            missing.insert_stream(stream, receipt.sequences.to_bitmap().unwrap_or_default() - held);
            self.missing.clear_missed(&missing);
            if !self.missing.filter_unknown(&missing).is_empty() {
                self.missing.insert_aliases(&missing);
                self.completeness.record_unknown_loss();
            }
            if is_newer {
                self.streams.activate_stream(stream, view.context.now);
                self.issuer.mark_outdated(stream);
            }
        }
        if has_new_incarnation {
            self.completeness.record_unknown_loss();
            self.restart_signing(view);
        }
        self.check_rollback();
    }

    /// Notes a manifest that may add or revoke stations.
    pub fn handle_fleet_change(&mut self, view: &ArchiveView) {
        let readmissions = &view.context.fleet().retractions.readmission_numbers;
        self.completeness.record_readmissions(view.iter_other_stations().filter(|it| readmissions.contains_key(it)));
        self.check_peer_stations(view);
    }

    /// See [`Restoration::update_windows`].
    pub fn update_restoration_windows(&mut self, compute_window_bytes: impl Fn(NodeId) -> u64) {
        self.restoration.update_windows(compute_window_bytes);
    }

    /// Does the periodic work. `collect_busy` returns the streams with a partial payload or a transfer in progress.
    pub fn handle_tick(
        &mut self,
        view: &ArchiveView,
        rank: SignerRank,
        collect_busy: impl FnOnce() -> BTreeSet<StreamId>,
    ) {
        self.is_lookup_failing = false;
        self.review_progress(view);
        self.review_idle_streams(view, collect_busy);
        if self.has_compared_with_peer() && self.is_admitted(view.context) && self.unannounced_losses.is_empty() {
            self.sign_round(view, rank);
        }
    }

    /// Returns the changes since the last call. Applying them can cause more, so call it until it returns none.
    pub fn poll_changes(&mut self, view: &ArchiveView) -> Vec<ArchiveChange> {
        if !self.changes.is_empty() {
            return std::mem::take(&mut self.changes);
        }
        for stream in std::mem::take(&mut self.unchecked_streams) {
            if self.streams.is_live(stream) {
                self.check_stream(view, stream);
            } else {
                self.unchecked_streams.push(stream);
            }
        }
        let losses = std::mem::take(&mut self.unannounced_losses);
        if std::mem::take(&mut self.has_new_header_table) && !losses.is_empty() {
            // Other losses leave the recent headers in the table. For its claims, this station now counts as wiped.
            self.incarnations.announce_rollback(self.entropy.generate_nonce());
            self.check_rollback();
            self.has_uncommitted_header_loss = true;
        }
        if !losses.is_empty() {
            self.missing.insert_aliases(&losses);
            self.lost.insert_all(&losses);
            if self.incarnations.record_loss(&losses, self.entropy.generate_nonce()) {
                self.restart_signing(view);
            }
        }
        if self.is_signing_anew && !self.issuer.has_outstanding(|stream| self.streams.is_live(stream)) {
            (self.is_signing_anew, self.needs_summary_review) = (false, true);
        }
        // Other nodes protect possible last copies of what the record cannot name for as long as it says this.
        if !self.is_catching_up() && !self.has_unnamed_outage() {
            self.incarnations.finish_recovery();
        }
        let is_uncompared =
            self.is_recovering() && view.iter_other_stations().any(|it| !self.completeness.has_compared_with(it));
        self.incarnations.set_unheard_station(is_uncompared || self.has_silent_station);
        let own_key = RecordKey { kind: RecordKind::INCARNATIONS, subject: 0, author: view.context.id() };
        self.incarnations.add_ancestors(view.records.iter_versions(own_key), self.is_record_shared);
        if let Some(record) = self.incarnations.take_changed_record() {
            self.changes.push(ArchiveChange::Publish { kind: RecordKind::INCARNATIONS, body: record.encode_to_vec() });
            self.is_record_shared = self.has_opened_link;
            self.needs_summary_review = true;
        }
        if std::mem::take(&mut self.needs_summary_review) {
            self.review_summaries(view);
        }
        self.changes.extend(self.missing.take_changed_streams().into_iter().map(ArchiveChange::MissingChanged));
        let missing_state = (self.missing.has_awaited(), self.missing.get_unreceipted_since());
        if std::mem::replace(&mut self.stored_missing_state, missing_state) != missing_state {
            self.changes.push(ArchiveChange::CommitNeeded);
        }
        std::mem::take(&mut self.changes)
    }

    /// Adds this service's changes to `transaction`, after the caller's own entries.
    pub fn start_commit(&mut self, view: &ArchiveView, transaction: &mut Transaction) {
        let to_entry_key = |key| EntryKey::Record(key).to_bytes();
        let rows = self.build_retired_rows(view);
        for row in &rows {
            let receipts = view.records.iter_subjects(RecordKind::RECEIPT, row.stream.0..=row.stream.0);
            transaction.entries.extend(receipts.map(|record| (to_entry_key(record.key), None)));
        }
        let retired_item_count = self.streams.start_commit(rows, transaction);
        let receipts = self.issuer.start_commit().iter();
        transaction.entries.extend(receipts.map(|record| (to_entry_key(record.key), Some(record.as_bytes().clone()))));
        let stored = StoredArchive {
            round: Some(self.incarnations.get_round()),
            retired_item_count,
            restoration: self.restoration.encode(),
            unreceipted_since: self.missing.get_unreceipted_since(),
            is_record_unshared: !self.is_record_shared,
            progress: Some(self.progress.start_commit()),
            item_count: view.held.len() + self.streams.count_retired_items(),
            counted_states: Some(self.counted_states.clone()).filter(|it| *it != CountedStates::default()),
        };
        transaction.entries.push((EntryKey::Archive.to_bytes(), Some(stored.encode_to_vec().into())));
    }

    /// Returns whether the transaction has made new receipts durable.
    pub fn finish_commit(&mut self, is_durable: bool, now: Timestamp) -> bool {
        self.has_uncommitted_header_loss &= !is_durable;
        if is_durable {
            self.progress.finish_commit();
        }
        let receipts = self.issuer.finish_commit(is_durable);
        let has_receipts = !receipts.is_empty();
        // The first round after a start or a loss has every outdated live stream.
        self.needs_summary_review |=
            has_receipts && (std::mem::take(&mut self.is_signing_anew) || !self.unsigned.is_empty());
        self.changes.extend(receipts.into_iter().map(ArchiveChange::ReceiptSynced));
        let outcome = self.streams.finish_commit(is_durable, now);
        self.needs_summary_review |= !outcome.retired.is_empty();
        self.changes.extend(outcome.retired.into_iter().map(ArchiveChange::Removed));
        self.changes.extend(outcome.cancelled.into_iter().map(ArchiveChange::RetirementCancelled));
        has_receipts
    }

    /// Compares this station's stored receipt of a stream with the inventory, after a start or a revival.
    fn check_stream(&mut self, view: &ArchiveView, stream: StreamId) {
        let held = view.get_held(stream);
        let record = self.incarnations.get_record();
        let receipt = view.find_receipt(stream, view.context.id());
        let counted = receipt.as_ref().and_then(|receipt| record.count_receipt(stream, receipt));
        let listed = receipt.as_ref().and_then(|receipt| receipt.sequences.to_bitmap().ok()).unwrap_or_default();
        // A named loss makes the receipt count correctly, but only a new one revives the stream at the other stations.
        let is_exact = listed == held && counted.is_some_and(|counted| counted == held);
        let mut named_losses = AliasSet::new();
        named_losses.insert_stream(
            stream,
            self.incarnations.get_lost().get_stream(stream).cloned().unwrap_or_default() - &held,
        );
        if !is_exact && (receipt.is_some() || !held.is_empty() || !named_losses.is_empty()) {
            self.issuer.mark_outdated(stream);
        }
        self.missing.insert_aliases(&self.missing.filter_unknown(&named_losses));
        self.unannounced_losses.insert_stream(stream, listed - held);
    }

    fn add_revival(&mut self, revival: Revival) {
        self.unchecked_streams.push(revival.stream);
        self.changes.push(ArchiveChange::Revived(revival));
    }

    fn restart_signing(&mut self, view: &ArchiveView) {
        let streams = view.held.iter_streams().map(|(stream, _)| stream);
        self.issuer.restart_signing(streams, view.context.now, view.context.cycle_ms());
        (self.is_signing_anew, self.needs_summary_review) = (true, true);
    }

    /// Returns the readable sequences of `stream`, less the unverified ones that no earlier receipt of this station counts.
    fn collect_signable(&self, view: &ArchiveView, stream: StreamId) -> SequenceSet {
        let readable = self.collect_readable(view, stream);
        let Some(unverified) = self.unverified.get_stream(stream) else { return readable };
        readable - (unverified - view.count_receipt(stream, view.context.id()).unwrap_or_default())
    }

    /// Signs each changed stream. The inventory has only payloads that are synced.
    fn sign_round(&mut self, view: &ArchiveView, rank: SignerRank) {
        let streams = self.issuer.take_due_streams(view.context.now, rank, |stream| self.streams.is_live(stream));
        if streams.is_empty() {
            return;
        }
        let SigningRound { incarnation, round } = self.incarnations.start_round();
        let mut receipts = Vec::with_capacity(streams.len());
        for stream in streams {
            let sequences = self.collect_signable(view, stream);
            self.incarnations.record_signed(stream, &sequences);
            let receipt = Receipt { incarnation, round, sequences: encode_sequences(stream, &sequences) };
            let key = RecordKey { kind: RecordKind::RECEIPT, subject: stream.0, author: view.context.id() };
            let signed = view.records.sign_next_version(view.context, &mut self.entropy, key, &receipt.encode_to_vec());
            receipts.push(signed.expect("encode_sequences keeps a receipt within the size limit"));
        }
        let fleet = view.context.fleet();
        self.issuer.finish_signing(receipts, fleet.iter_role(Role::Station).count(), fleet.cycle_ms);
        self.changes.push(ArchiveChange::CommitNeeded);
    }

    fn check_peer_stations(&mut self, view: &ArchiveView) {
        if self.restoration.retain_stations(|station| view.context.fleet().get_role(station).is_some()) {
            // Robots cache the observations of these streams, and need other receipts in place of the revoked ones.
            view.held.iter_streams().for_each(|(stream, _)| _ = self.streams.activate_stream(stream, view.context.now));
            self.revive_newest_page();
        }
        for (station, record) in view.iter_peer_stations() {
            let has_retired_streams = self.streams.count_retired_items() > 0 || self.streams.is_retiring();
            self.restoration.check_station(station, record, has_retired_streams);
        }
        self.needs_summary_review = true;
    }
}
