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
use cairn_model::item_run::{Pruner, RunQuery, RunSurvey, SelectedItem};
use cairn_model::query_area::QueryArea;
use cairn_model::ranking::{CorrectionGraph, CorrectionStatus, Query, Selection};
use cairn_store::{Holding, RunScan, RunSource, ScanFilter, ScannedItem, SharedSnapshot, Store, StoreError};

use crate::api::concurrency::WorkMeter;
use crate::api::coverage::{build_summary_filter, list_matching_summaries, list_predecessors};
use crate::api::matches::{MAX_EXHAUSTIVE_ROW_COUNT, RunThreads};
use crate::api::problem::{ApiError, ApiResult};
use crate::api::query_threads::Helpers;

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
        self.read_short_history()?.map_or_else(|| self.read_from_runs(), Ok)
    }

    /// Returns `None` if the history is so long that it must be read from runs.
    pub fn read_short_history(self) -> ApiResult<Option<KnownObservations>> {
        if !self.store.is_archive() {
            return self.read_exhaustively(None)?.ok_or_else(refuse_items).map(Some);
        }
        self.read_exhaustively(Some(MAX_EXHAUSTIVE_ROW_COUNT))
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
        let (add_work, helpers) = (|row_count| self.meter.add_work(row_count), Helpers::start()?);
        let use_scan = |run_scan, source: &RunSource<SharedSnapshot>| self.select_entries(helpers, run_scan, source);
        self.store.scan_runs(self.area, self.filter, &add_work, &helpers, use_scan)?
    }

    fn select_entries(
        self,
        helpers: Helpers,
        mut run_scan: RunScan,
        source: &RunSource<SharedSnapshot>,
    ) -> ApiResult<KnownObservations> {
        let Self { fleet, area, query, include, filter, now, .. } = self;
        let (mut summaries, mut is_match) =
            (source.list_unheld_summaries(area, filter)?, build_summary_filter(area, filter));
        summaries.retain(|summary| summary.is_listable(fleet, query.since) && is_match(summary));
        // Only a held scan of its own kind can hide a missing one.
        let can_hide = include.contains(&Include::Missing) && query.selection == Selection::Best;
        let hiding_kinds = HashSet::<_>::from_iter(summaries.iter().filter(|_| can_hide).map(|it| Some(it.kind)));
        if hiding_kinds.is_empty() && !include.contains(&Include::Cells) {
            return self.collect_selection(run_scan.items, Vec::new(), summaries, &CorrectionGraph::default());
        }
        let headers = mem::take(&mut run_scan.headers);
        let run_query = RunQuery::new((area, &run_scan.reached_region), fleet, query, now, headers);
        let threads = RunThreads { run_query: &run_query, source, retractions: &fleet.retractions, now, helpers };
        let (surveys, corrections) = threads.survey_runs(&run_scan)?;
        let mut pruners = Pruner::create_all(&run_query, &surveys);
        pruners.retain(|pruner| hiding_kinds.contains(&pruner.kind));
        let essentials = threads.map_pruners(&mut pruners, |pruner| pruner.select_essentials(&threads))?;
        let mut entries = self.select_newest(&threads, &surveys)?;
        entries.extend(essentials.into_iter().flat_map(|essentials| essentials.items));
        self.collect_selection(run_scan.items, entries, summaries, &corrections)
    }

    /// Returns the entries that decide `cells`, if the request includes it.
    pub fn select_newest<'a>(
        self,
        threads: &RunThreads<'a, '_>,
        surveys: &'a [RunSurvey<'a>],
    ) -> Result<Vec<SelectedItem>, StoreError> {
        if !self.include.contains(&Include::Cells) {
            return Ok(Vec::new());
        }
        let mut pruners = Pruner::create_all(threads.run_query, surveys);
        Ok(threads.map_pruners(&mut pruners, |pruner| pruner.select_newest(threads))?.into_iter().flatten().collect())
    }

    /// `items` are those of a [`RunScan`], and `summaries` its listable matches that are not held. `entries` include those of
    /// [`Self::select_newest`], and the essential ones of the kinds of `summaries`. They may repeat.
    pub fn collect_selection(
        self,
        items: Vec<ScannedItem>,
        entries: Vec<SelectedItem>,
        summaries: Vec<Summary>,
        corrections: &CorrectionGraph,
    ) -> ApiResult<KnownObservations> {
        if items.len() > MAX_ITEM_COUNT {
            return Err(refuse_items());
        }
        let id_prefixes: HashSet<_> = items.iter().map(|scanned| scanned.item.id_prefix).collect();
        let ids = id_prefixes.iter().copied().chain(entries.iter().map(|selected| selected.item.id_prefix));
        let superseded = ids.filter(|id| corrections.get_status(*id) != CorrectionStatus::Uncorrected).collect();
        let mut known = KnownObservations { items, entries, summaries: Vec::new(), superseded };
        self.add_summaries(&mut known, summaries, id_prefixes)?;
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
