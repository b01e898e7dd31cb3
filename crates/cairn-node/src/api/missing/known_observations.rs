//! The known observations on which `missing` and `cells` depend. A station selects those of a long history from its runs.

use std::collections::HashSet;
use std::mem;

use axum::http::StatusCode;
use cairn_client::Include;
use cairn_model::Timestamp;
use cairn_model::fleet::Fleet;
use cairn_model::footprint::Footprint;
use cairn_model::header_codec::Summary;
use cairn_model::item::Item;
use cairn_model::item_run::{Pruner, RunQuery, SelectedItem};
use cairn_model::query_area::QueryArea;
use cairn_model::ranking::{CorrectionStatus, Query, Selection};
use cairn_store::{Holding, RunScan, RunSource, ScanFilter, ScannedItem, SharedSnapshot, Store, StoreError};

use crate::api::concurrency::WorkMeter;
use crate::api::coverage::{build_summary_filter, list_matching_summaries, list_predecessors};
use crate::api::matches::{MAX_EXHAUSTIVE_ROW_COUNT, RunThreads};
use crate::api::problem::{ApiError, ApiResult};

/// Bounds the memory of one request, at about 200 MB. The entries of runs do not count.
const MAX_ITEM_COUNT: usize = 1_000_000;

/// An item with its footprint, and whether its payload is on board.
pub type KnownObservation<'a> = (&'a Item, Footprint<'a>, bool);

/// The known observations that match a query, one per id.
#[derive(Default)]
pub struct KnownObservations {
    items: Vec<ScannedItem>,
    /// Of the entries of runs, at least those that decide the requested members.
    entries: Vec<SelectedItem>,
    /// Those of which the node has neither the header nor the payload, each with its [`Summary::to_item`].
    pub summaries: Vec<(Summary, Item)>,
    /// The id prefixes that have an effective correction.
    superseded: HashSet<u64>,
}

#[derive(Clone, Copy)]
pub struct KnownRequest<'a> {
    pub store: &'a Store,
    pub fleet: &'a Fleet,
    pub area: &'a QueryArea,
    pub query: &'a Query,
    pub include: &'a [Include],
    pub filter: ScanFilter<'a>,
    pub now: Timestamp,
    pub meter: &'a WorkMeter,
}

fn refuse_items() -> ApiError {
    let detail = format!("more observations match than the limit {MAX_ITEM_COUNT} for include; set since");
    ApiError::new(StatusCode::BAD_REQUEST, detail).with_field("since", None)
}

impl KnownRequest<'_> {
    pub fn read_observations(self) -> ApiResult<KnownObservations> {
        if !self.store.is_archive() {
            return self.read_exhaustively(None)?.ok_or_else(refuse_items);
        }
        self.read_exhaustively(Some(MAX_EXHAUSTIVE_ROW_COUNT))?.map_or_else(|| self.read_from_runs(), Ok)
    }

    /// Returns `None` if the area's runs have more than `max_row_count` rows, or too many observations match.
    pub fn read_exhaustively(self, max_row_count: Option<usize>) -> ApiResult<Option<KnownObservations>> {
        let Self { store, fleet, area, query, filter, now, meter, .. } = self;
        let (mut items, max_item_count) = (Vec::new(), max_row_count.map_or(MAX_ITEM_COUNT, |count| 2 * count));
        let sink = CappedItems { items: &mut items, max_item_count, meter };
        let scan = match store.scan_area_into(area, ScanFilter { max_sealed_row_count: max_row_count, ..filter }, sink)
        {
            Err(StoreError::ScanStopped) if !meter.is_stopped() => return Ok(None),
            result => result?,
        };
        let mut known = KnownObservations { items, ..KnownObservations::default() };
        known.superseded.extend(list_predecessors(&scan.corrections, now));
        let id_prefixes: HashSet<_> = known.items.iter().map(|scanned| scanned.item.id_prefix).collect();
        let is_accepted =
            |summary: &Summary| summary.is_listable(fleet, query.since) && !id_prefixes.contains(&summary.id_prefix);
        let summaries = list_matching_summaries(store, area, filter, is_accepted)?;
        self.add_summaries(&mut known, summaries, id_prefixes)?;
        Ok(Some(known))
    }

    /// `id_prefixes` are those of `known.items`.
    fn add_summaries(
        self,
        known: &mut KnownObservations,
        mut summaries: Vec<Summary>,
        mut id_prefixes: HashSet<u64>,
    ) -> ApiResult<()> {
        summaries.retain(|summary| id_prefixes.insert(summary.id_prefix));
        let corrections = self.store.find_corrections_by_prefix(summaries.iter().map(|summary| summary.id_prefix))?;
        known.superseded.extend(list_predecessors(&corrections, self.now));
        known.summaries = summaries.into_iter().map(|summary| (summary.clone(), summary.to_item())).collect();
        Ok(())
    }

    pub fn read_from_runs(self) -> ApiResult<KnownObservations> {
        let add_work = |row_count| self.meter.add_work(row_count);
        self.store
            .scan_runs(self.area, self.filter, &add_work, |run_scan, source| self.select_entries(run_scan, source))?
    }

    fn select_entries(self, mut run_scan: RunScan, source: &RunSource<SharedSnapshot>) -> ApiResult<KnownObservations> {
        let Self { fleet, area, query, include, filter, now, .. } = self;
        if run_scan.items.len() > MAX_ITEM_COUNT {
            return Err(refuse_items());
        }
        let (mut summaries, mut is_match) =
            (source.list_unheld_summaries(area, filter)?, build_summary_filter(area, filter));
        summaries.retain(|summary| summary.is_listable(fleet, query.since) && is_match(summary));
        let mut known = KnownObservations::default();
        self.add_summaries(
            &mut known,
            summaries,
            run_scan.items.iter().map(|scanned| scanned.item.id_prefix).collect(),
        )?;
        // Only a held scan of its own kind can hide a missing one.
        let can_hide = include.contains(&Include::Missing) && query.selection == Selection::Best;
        let hiding_kinds =
            HashSet::<_>::from_iter(known.summaries.iter().filter(|_| can_hide).map(|(_, item)| item.kind));
        if hiding_kinds.is_empty() && !include.contains(&Include::Cells) {
            return Ok(known);
        }
        let headers = mem::take(&mut run_scan.headers);
        let run_query = RunQuery::new((area, &run_scan.reached_region), fleet, query, now, headers);
        let threads = RunThreads { run_query: &run_query, source, retractions: &fleet.retractions, now };
        let (surveys, corrections) = threads.survey_runs(&run_scan)?;
        let entries = threads.run_tasks(Pruner::create_all(&run_query, &surveys), |reader, mut pruner| {
            let mut entries = Vec::new();
            if hiding_kinds.contains(&pruner.kind) {
                entries = pruner.select_essentials(reader)?.items;
            }
            if include.contains(&Include::Cells) {
                entries.extend(pruner.select_newest(reader)?);
            }
            Ok(entries)
        })?;
        (known.items, known.entries) = (run_scan.items, entries.into_iter().flatten().collect());
        let ids =
            known.items.iter().map(|it| it.item.id_prefix).chain(known.entries.iter().map(|it| it.item.id_prefix));
        known.superseded.extend(ids.filter(|id| corrections.get_status(*id) != CorrectionStatus::Uncorrected));
        Ok(known)
    }
}

/// Stops a scan once it has more than `max_item_count` items.
struct CappedItems<'a> {
    items: &'a mut Vec<ScannedItem>,
    max_item_count: usize,
    meter: &'a WorkMeter,
}

impl cairn_store::ItemSink for CappedItems<'_> {
    fn accept_item(&mut self, item: ScannedItem) -> bool {
        self.items.push(item);
        true
    }

    fn accept_rows(&mut self, row_count: usize) -> bool {
        self.items.len() <= self.max_item_count && self.meter.add_work(row_count)
    }
}

impl KnownObservations {
    /// Returns each that is not superseded.
    pub fn iter_current(&self) -> impl Iterator<Item = KnownObservation<'_>> {
        let summaries = self.summaries.iter().map(|(summary, item)| (item, summary.get_footprint(), false));
        let items = (self.items.iter())
            .map(|scanned| (&scanned.item, scanned.get_footprint(), scanned.holding == Holding::Payload));
        let entries = self.entries.iter().map(|selected| (&selected.item, selected.get_footprint(), true));
        summaries.chain(items).chain(entries).filter(|(item, ..)| !self.superseded.contains(&item.id_prefix))
    }
}
