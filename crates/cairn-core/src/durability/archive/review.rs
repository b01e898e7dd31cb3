//! The archive's reviews of the records: which streams can retire, and how much the station still lacks.

use std::collections::BTreeSet;

use cairn_model::Timestamp;
use cairn_model::alias::{AliasSet, StreamId};
use cairn_model::claim::{ArchiveSummary, PeerSummary};
use cairn_model::completeness::PendingHeaders;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::record::RecordKind;
use cairn_model::sequence_set::SequenceSet;
use cairn_model::storage::RetiredStream;
use prost::Message as _;

use super::{Archive, ArchiveChange, ArchiveView, Lookup};
use crate::durability::completeness::{Exchange, OwnDisk, StationReport};
use crate::durability::retirement::RetiredReceipts;

const PROGRESS_REVIEW_PERIOD_MS: i64 = 30_000;
const RETIREMENT_REVIEWS_PER_CYCLE: i64 = 8;
/// Bounds the size of one transaction.
const MAX_RETIRED_STREAM_COUNT: usize = 16_384;

impl ArchiveView<'_> {
    /// Returns what the valid receipts of the active stations list of `stream`, and this station lacks.
    fn find_missing(&self, stream: StreamId) -> SequenceSet {
        self.ledger
            .iter_receipts(stream, |_| true)
            .map(|(_, sequences)| sequences)
            .fold(SequenceSet::new(), |all, sequences| all | sequences)
            - self.get_held(stream)
    }

    fn collect_missing(&self) -> AliasSet {
        self.ledger.collect_receipted(|_| true).difference(self.held)
    }

    /// Returns the number of observations of live streams that this station holds, or that valid receipts list.
    fn count_known_items(&self) -> u64 {
        self.held.len() + self.collect_missing().len()
    }

    /// Returns whether every active station has a valid receipt for exactly what this one holds of `stream`.
    pub fn is_settled(&self, stream: StreamId) -> bool {
        self.context.fleet().iter_role(Role::Station).all(|station| self.has_exact_receipt(stream, station))
    }

    /// Returns whether this station and another have a valid receipt for exactly what it holds, and none lists more.
    fn is_saved(&self, stream: StreamId) -> bool {
        self.has_exact_receipt(stream, self.context.id())
            && self.iter_other_stations().any(|station| self.has_exact_receipt(stream, station))
            && self.find_missing(stream).is_empty()
    }

    fn has_exact_receipt(&self, stream: StreamId, station: NodeId) -> bool {
        self.held.get_stream(stream).is_some_and(|held| self.count_receipt(stream, station).as_ref() == Some(held))
    }

    fn list_reports(&self) -> Vec<StationReport<'_>> {
        let to_report = |station| StationReport { station, summary: self.records.get_archive_summary(station) };
        self.iter_other_stations().map(to_report).collect()
    }

    /// Returns the other unrevoked stations of the manifest, whether or not they are known to have run.
    pub(super) fn iter_other_stations(&self) -> impl Iterator<Item = NodeId> {
        self.context.fleet().iter_role(Role::Station).filter(|station| *station != self.context.id())
    }
}

impl Archive {
    /// Returns whether [`Self::finish_exchange`] can change anything.
    pub fn needs_comparison(&self) -> bool {
        self.completeness.needs_comparison()
    }

    /// See [`crate::Node::await_station`].
    pub fn await_station(&mut self, station: NodeId) {
        self.completeness.record_readmissions(std::iter::once(station));
        self.needs_summary_review = true;
    }

    /// Notes that a peer has announced its records, and has sent the stations' claims that this station requested.
    pub fn finish_exchange(&mut self, view: &ArchiveView, exchange: Exchange) {
        if exchange.linked_station.is_some() || !exchange.is_awaiting_station {
            self.completeness.record_peer_comparison();
        }
        let own = OwnDisk { station: view.context.id(), record: self.incarnations.get_record() };
        let count_known = || view.count_known_items() + self.streams.count_retired_items();
        if self.completeness.record_exchange(exchange, &view.list_reports(), own, count_known) {
            // A new or restored disk cannot tell what the station had held.
            if own.record.history.as_ref().is_some_and(|history| history.is_recovering) {
                self.missing.insert_aliases(&view.collect_missing());
            } else {
                self.missing.insert_missed(&view.collect_missing());
            }
            self.needs_summary_review = true;
        }
    }

    /// Returns the stations with which this one has yet to compare state, or whose retired streams or awaited payloads
    /// it cannot get now.
    pub fn list_awaited_stations(&self, view: &ArchiveView, is_linked: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let count_known = || view.count_known_items() + self.streams.count_retired_items();
        let own = OwnDisk { station: view.context.id(), record: self.incarnations.get_record() };
        let awaited = self.completeness.list_awaited_stations(&view.list_reports(), own, &is_linked, count_known);
        let mut stations = BTreeSet::from_iter(awaited);
        for (stream, awaited) in self.missing.get_awaited().iter_streams() {
            let linked_receipts = view.ledger.iter_receipts(stream, &is_linked);
            let unreachable = linked_receipts.fold(awaited.clone(), |rest, (_, sequences)| rest - sequences);
            let receipts = view.ledger.iter_receipts(stream, |station| station != view.context.id());
            stations
                .extend(receipts.filter(|(_, listed)| !listed.is_disjoint(&unreachable)).map(|(station, _)| station));
        }
        stations.into_iter().collect()
    }

    /// Returns the number of observations that this station knows to exist, and lacks.
    pub fn count_missing(&self, view: &ArchiveView) -> u64 {
        let missing_count = self.missing.count_union(&view.collect_missing());
        let held_count = view.held.len() + self.streams.count_retired_items();
        missing_count.max(self.completeness.get_restoring_item_count().saturating_sub(held_count))
    }

    /// Returns the number of observations that this station has lost or refused, and lacks.
    pub fn count_unrecovered(&self) -> u64 {
        self.missing.count_union(&self.unannounced_losses) - self.missing.count_missed()
    }

    /// Notes that the disk accepts no writes. What the station lacks is then refused, and not merely on its way.
    pub fn record_stalled_disk(&mut self, view: &ArchiveView) {
        self.missing.insert_aliases(&view.collect_missing());
    }

    pub(super) fn review_progress(&mut self, view: &ArchiveView) {
        if !self.progress_timer.poll(view.context.now, PROGRESS_REVIEW_PERIOD_MS) {
            return;
        }
        self.missing.review_receipts(|stream| view.find_missing(stream), view.context.now, view.context.cycle_ms());
        self.restoration.update_progress(|station, stream| {
            view.get_held(stream) - view.count_receipt(stream, station).unwrap_or_default()
        });
        self.needs_summary_review = true;
    }

    /// Returns whether it is time to compare an oversized list of pending headers with the receipts, which reads them all.
    pub fn poll_pending_review(&mut self, now: Timestamp) -> bool {
        self.pending_timer.poll(now, PROGRESS_REVIEW_PERIOD_MS)
    }

    pub fn set_pending_headers(&mut self, pending_headers: &[PendingHeaders]) {
        if self.pending_headers != pending_headers {
            (self.pending_headers, self.needs_summary_review) = (pending_headers.to_vec(), true);
        }
    }

    /// Reads the other stations' summaries, and publishes this station's if they need the change.
    pub(super) fn review_summaries(&mut self, view: &ArchiveView) {
        let (reports, unsigned_holders) = (view.list_reports(), self.review_unsigned(view));
        let own = OwnDisk { station: view.context.id(), record: self.incarnations.get_record() };
        self.completeness.review_summaries(&reports, own);
        let is_failing = |report: &&StationReport| report.summary.as_ref().is_some_and(|it| it.has_unnamed_outage);
        self.failing_stations = reports.iter().filter(is_failing).map(|report| report.station).collect();
        let summary = ArchiveSummary {
            retired_item_count: self.streams.count_retired_items() + self.restoration.count_unreceipted(),
            peers: self.summarize_peers(view),
            is_uncompared: self.completeness.needs_station_comparison(),
            min_item_count: view.held.len() + self.streams.count_retired_items(),
            is_signing_anew: self.is_signing_anew || self.has_unindexed_packs,
            has_unsigned_items: !self.unsigned.is_empty(),
            unsigned_holders,
            has_unnamed_outage: self.has_unnamed_outage(),
            pending_headers: self.pending_headers.clone(),
        };
        // The rounds advance with every receipt, but matter only as of the latest retirement.
        let is_same_peer = |(left, right): (&PeerSummary, &PeerSummary)| {
            (left.station, left.incarnation, left.complete_round.is_some())
                == (right.station, right.incarnation, right.complete_round.is_some())
        };
        let is_published = self.published_summary.as_ref().is_some_and(|published| {
            (published.retired_item_count, published.is_uncompared, published.peers.len())
                == (summary.retired_item_count, summary.is_uncompared, summary.peers.len())
                && published.is_signing_anew == summary.is_signing_anew
                && published.has_unsigned_items == summary.has_unsigned_items
                && published.unsigned_holders == summary.unsigned_holders
                && published.has_unnamed_outage == summary.has_unnamed_outage
                && published.pending_headers == summary.pending_headers
                && published.min_item_count <= summary.min_item_count
                && published.peers.iter().zip(&summary.peers).all(is_same_peer)
        });
        if !is_published {
            self.changes.push(ArchiveChange::Publish { kind: RecordKind::ARCHIVE, body: summary.encode_to_vec() });
            self.published_summary = Some(summary);
        }
    }

    fn summarize_peers(&self, view: &ArchiveView) -> Vec<PeerSummary> {
        let incarnations =
            view.iter_peer_stations().filter_map(|(station, record)| Some((station, record.get_current()?)));
        self.restoration.summarize_peers(incarnations)
    }

    /// Chooses the streams to retire, probes those that cannot, and forgets those of which nothing remains.
    pub(super) fn review_idle_streams(
        &mut self,
        view: &ArchiveView,
        collect_busy: impl FnOnce() -> BTreeSet<StreamId>,
    ) {
        let cycle_ms = view.context.cycle_ms();
        if !self.retirement_timer.poll(view.context.now, cycle_ms / RETIREMENT_REVIEWS_PER_CYCLE) {
            return;
        }
        let busy_streams = collect_busy();
        self.retirement_candidates.clear();
        let mut overdue_streams = Vec::new();
        for stream in self.streams.list_idle_streams(view.context.now, cycle_ms) {
            if busy_streams.contains(&stream) || self.issuer.is_outdated(stream) {
                continue;
            }
            if view.held.get_stream(stream).is_none() {
                // After a loss, only this station's empty receipt makes a holder revive the stream.
                let is_needed = self.missing.contains_stream(stream) || !view.find_missing(stream).is_empty();
                if !is_needed && self.streams.remove_stream(stream) {
                    self.changes.push(ArchiveChange::Removed(stream));
                }
            } else if view.is_settled(stream) {
                self.retirement_candidates.push(stream);
            } else if self.streams.poll_probe(stream, view.context.now, cycle_ms) {
                self.issuer.mark_outdated(stream);
            } else if self.is_overdue(view, stream) {
                overdue_streams.push(stream);
            }
        }
        // The oldest page stays live, so that satellites carry it to the station's first passes after its return.
        overdue_streams.sort_by_cached_key(|stream| self.streams.get_stats(*stream).first_captured_at);
        self.retirement_candidates.extend(overdue_streams.into_iter().skip(self.restoration.get_page_stream_count()));
        if !self.retirement_candidates.is_empty() {
            self.changes.push(ArchiveChange::CommitNeeded);
        }
    }

    /// Returns whether `stream` may retire without the receipts of some stations, which a probe has not brought.
    fn is_overdue(&self, view: &ArchiveView, stream: StreamId) -> bool {
        // A page that is being read would miss the new row.
        !matches!(self.lookup, Some(Lookup::Restoration { .. }))
            && self.streams.is_probed(stream)
            && !self.restoration.is_restoring(stream)
            && !self.missing.contains_stream(stream)
            && view.is_saved(stream)
    }

    /// Returns the rows of the candidates that can still retire.
    pub(super) fn build_retired_rows(&mut self, view: &ArchiveView) -> Vec<RetiredStream> {
        if self.retirement_candidates.is_empty() {
            return Vec::new();
        }
        let batch_start = self.retirement_candidates.len().saturating_sub(MAX_RETIRED_STREAM_COUNT);
        let mut streams = self.retirement_candidates.split_off(batch_start);
        if batch_start > 0 {
            self.changes.push(ArchiveChange::CommitNeeded);
        }
        streams.retain(|stream| {
            self.streams.is_idle(*stream, view.context.now, view.context.cycle_ms())
                && !self.issuer.is_outdated(*stream)
                && !self.issuer.is_unpublished(*stream)
                && (view.is_settled(*stream) || self.is_overdue(view, *stream))
        });
        for station in view.iter_other_stations() {
            if !streams.iter().all(|stream| view.has_exact_receipt(*stream, station)) {
                self.restoration.restart_pages(station);
            }
        }
        for (station, record) in view.iter_peer_stations() {
            for receipt in streams.iter().filter_map(|stream| view.find_receipt(*stream, station)) {
                self.restoration.record_round(station, receipt.get_signing_round(), record);
            }
        }
        let peers = self.summarize_peers(view);
        let build_row = |stream: StreamId| {
            let records = view.records.iter_subjects(RecordKind::RECEIPT, stream.0..=stream.0);
            let records = records.map(|record| record.as_bytes().clone()).collect();
            let stats = self.streams.get_stats(stream);
            let is_overdue = !view.is_settled(stream);
            let receipts = RetiredReceipts { records, peers: peers.clone(), stats, is_overdue }.encode_to_vec().into();
            RetiredStream { number: 0, stream, sequences: view.get_held(stream), receipts }
        };
        streams.into_iter().map(build_row).collect()
    }
}
