//! Ranks every match of a query, while the index is still being read.

use std::mem;
use std::sync::mpsc;

use cairn_model::alias::AliasSet;
use cairn_model::ranking::{Candidates, Members, Ranking};
use cairn_store::{AreaScan, ItemSink, ScanFilter, ScannedItem, Store, StoreError};

use super::{MAX_CANDIDATE_COUNT, RankedArea, RankingInput};
use super::{add_scanned_item, collect_payload_aliases, convert_corrections};
use crate::api::concurrency::WorkMeter;
use crate::api::coverage::complete_known;
use crate::api::problem::ApiResult;
use crate::api::query_threads::{Helpers, drop_on_helper, run_in_parallel, run_pipeline};

/// Items pass from the thread that matches them to the one that makes them candidates in batches.
const BATCH_ITEM_COUNT: usize = 256;
const MAX_QUEUED_BATCH_COUNT: usize = 4;
/// Reading a listed header later costs about as much as copying this many during the scan.
const COPIED_HEADERS_PER_FEATURE: usize = 16;

/// Returns `None` if the area's runs have more than `max_row_count` rows, if the scan reads over twice as many, headers included,
/// or if there are more than [`MAX_CANDIDATE_COUNT`] matches. Only an archive may have a `max_row_count`.
pub fn rank_area(input: &RankingInput, max_row_count: Option<usize>) -> ApiResult<Option<RankedArea>> {
    let &RankingInput { store, fleet, area, query, now, filter, .. } = input;
    let (mut candidates, mut known) = (Candidates::for_area(area, fleet, query, now), input.create_known());
    let (mut findings, helpers) = (None, Helpers::start()?);
    let scan = scan_area(input, max_row_count, |progress| match progress {
        ScanProgress::Items(batch) => {
            candidates.reserve_items();
            batch.iter().for_each(|scanned| add_scanned_item(&mut candidates, &mut known, scanned));
        }
        // The headers are read meanwhile.
        ScanProgress::EndOfPayloads => {
            findings = Some(helpers.join(|| candidates.find_maxima(&helpers), || candidates.find_repeats(&helpers)));
        }
    })?;
    let Some(mut scan) = scan else { return Ok(None) };
    let (maxima, repeats) = findings.expect("a scan that succeeds reports the end of its payloads");
    scan.corrections.retain(|correction| correction.is_effective(now));
    let (corrections, stored_corrections) = (convert_corrections(&scan.corrections), scan.corrections.clone());
    let unheld_summaries = scan.unheld_summaries.take();
    let compute_amounts = move || {
        complete_known(&mut known, store, area, filter, (stored_corrections, unheld_summaries), now)
            .map(|()| known.compute_amounts())
    };
    let compute_ranking =
        || rank_members(store, Members::from_findings(candidates, &corrections, maxima, repeats), &mut scan);
    let (ranked, amounts) = run_in_parallel(compute_ranking, compute_amounts)?;
    let (ranking, listed) = ranked?;
    Ok(Some(RankedArea { ranking, listed, scan, amounts: amounts?, included: None }))
}

enum ScanProgress {
    Items(Vec<ScannedItem>),
    EndOfPayloads,
}

/// Reads the index on this thread, while a helper matches its rows, and `handle_progress` takes the matches on another.
fn scan_area(
    &RankingInput { store, area, query, filter, meter, .. }: &RankingInput,
    max_row_count: Option<usize>,
    handle_progress: impl FnMut(ScanProgress) + Send,
) -> ApiResult<Option<AreaScan>> {
    let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_BATCH_COUNT);
    let max_count = max_row_count.map_or(usize::MAX, |count| 2 * count);
    let max_header_count = query.limit.map_or(usize::MAX, |limit| limit.saturating_mul(COPIED_HEADERS_PER_FEATURE));
    let batcher = ItemBatcher {
        sender,
        batch: Vec::new(),
        item_count: 0,
        row_count: 0,
        max_row_count: max_count,
        max_header_count,
        meter,
    };
    let filter = ScanFilter { max_sealed_row_count: max_row_count, ..filter };
    let (read_index, match_rows) = store.split_area_scan(area, filter, max_row_count.is_some(), batcher);
    match run_pipeline(read_index, match_rows, move || receiver.into_iter().for_each(handle_progress))? {
        Err(StoreError::ScanStopped) if !meter.is_stopped() => Ok(None),
        result => Ok(Some(result?)),
    }
}

/// Sends its last batch when it is dropped. Sending fails only after a panic of the receiver, which fails the query.
struct ItemBatcher<'a> {
    sender: mpsc::SyncSender<ScanProgress>,
    batch: Vec<ScannedItem>,
    item_count: usize,
    row_count: usize,
    max_row_count: usize,
    max_header_count: usize,
    meter: &'a WorkMeter,
}

impl ItemBatcher<'_> {
    fn send_batch(&mut self) {
        if !self.batch.is_empty() {
            _ = self.sender.send(ScanProgress::Items(mem::take(&mut self.batch)));
        }
    }
}

impl ItemSink for ItemBatcher<'_> {
    fn accept_rows(&mut self, row_count: usize) -> bool {
        self.row_count += row_count;
        self.row_count <= self.max_row_count && self.item_count <= MAX_CANDIDATE_COUNT && self.meter.add_work(row_count)
    }

    fn accept_item(&mut self, item: ScannedItem) -> bool {
        self.item_count += 1;
        self.batch.reserve_exact(BATCH_ITEM_COUNT - self.batch.len());
        self.batch.push(item);
        if self.batch.len() == BATCH_ITEM_COUNT {
            self.send_batch();
        }
        true
    }

    fn get_max_header_count(&self) -> usize {
        self.max_header_count
    }

    fn end_payloads(&mut self) {
        self.send_batch();
        _ = self.sender.send(ScanProgress::EndOfPayloads);
    }
}

impl Drop for ItemBatcher<'_> {
    fn drop(&mut self) {
        self.send_batch();
    }
}

/// Orders `members`, measures their coverage and verifies their headers in `scan`, each on its own thread. Also returns
/// the aliases of the listed payloads.
fn rank_members(store: &Store, members: Members, scan: &mut AreaScan) -> ApiResult<(Ranking, AliasSet)> {
    let compute_ranking = || run_in_parallel(|| members.rank_items(), || members.compute_coverage());
    let verify_headers = || {
        let indexes = members.list_certain_indexes();
        store.load_headers(scan, &indexes).map(|_| collect_payload_aliases(scan, indexes))
    };
    let (ranked, certain) = run_in_parallel(compute_ranking, verify_headers)?;
    let ((ranking, coverage), mut listed) = (ranked?, certain?);
    drop_on_helper(members.into_buffers())?;
    if listed.len() != ranking.items.len() as u64 {
        listed = collect_payload_aliases(scan, ranking.items.iter().map(|ranked| ranked.index));
    }
    Ok((Ranking { coverage, ..ranking }, listed))
}
