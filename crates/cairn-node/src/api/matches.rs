//! Reads, ranks and pins the observations that match a query or a watch. It never waits for the state machine.

use std::sync::{Arc, mpsc};

use axum::http::StatusCode;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::Fleet;
use cairn_model::known_coverage::{KindAmounts, KnownCoverage, UploadGap};
use cairn_model::query_area::QueryArea;
use cairn_model::ranking::{Candidates, Correction, Members, Query, Ranking};
use cairn_store::{AreaScan, HeaderKey, Holding, ScanFilter, ScannedItem, Store, StoredCorrection};

use super::problem::{ApiError, ApiResult};
use super::query_threads::run_in_parallel;
use crate::NodeHandle;

/// These two bound the memory of one query on a station.
const MAX_CANDIDATE_COUNT: usize = 2_000_000;
pub const MAX_FEATURE_COUNT: usize = 200_000;
/// Items pass from the thread that reads them to the one that ranks them in batches.
const BATCH_ITEM_COUNT: usize = 256;
const MAX_QUEUED_BATCH_COUNT: usize = 4;

pub struct Matches {
    pub ranking: Ranking,
    pub scan: AreaScan,
    /// The verified header in `scan.headers` of each of `ranking.items`, and then of each of `ranking.pending`.
    pub keys: Vec<HeaderKey>,
    /// The time of the ranking.
    pub ranked_at: Timestamp,
    /// The payloads that counted as deleted, although the index may still have had them.
    pub excluded_payloads: Arc<AliasSet>,
}

/// Pins the listed payloads. Also returns, by kind, what the fleet is known to have of the area.
pub fn find_matches(
    node: &NodeHandle,
    fleet: &Fleet,
    area: &QueryArea,
    query: &Query,
    now: Timestamp,
) -> ApiResult<(Matches, Vec<KindAmounts>)> {
    let earlier_deletions = node.get_snapshot().pending_deletions.clone();
    let mut excluded = AliasSet::clone(&earlier_deletions);
    let upload_gap = UploadGap::from_plan(&node.get_snapshot().plan, fleet, node.id(), now);
    loop {
        let filter = ScanFilter {
            captured_since: query.since,
            kinds: query.kinds.as_deref(),
            retractions: Some(&fleet.retractions),
            deleted_payloads: Some(&excluded),
        };
        let mut candidates = Candidates::for_area(area, fleet, query, now);
        let mut known = KnownCoverage::new(area.region(), fleet, node.id(), now, upload_gap);
        let mut scan = scan_area(node.store(), area, filter, |scanned| {
            match scanned.holding {
                Holding::Payload => candidates.add_item(&scanned.item, scanned.get_footprint()),
                Holding::Header => candidates.add_header(&scanned.item, scanned.get_footprint()),
            }
            known.add_item(&scanned.item, scanned.holding == Holding::Payload);
        })?;
        let corrections = convert_corrections(&scan.corrections);
        let compute_amounts = || {
            let added = node.store().visit_summaries(area.region(), |summary| known.add_summary(&summary, query.since));
            added.map(|()| known.compute_amounts())
        };
        let (members, amounts) = run_in_parallel(|| Members::new(candidates, &corrections), compute_amounts)?;
        let ranking = rank_members(node.store(), members, &mut scan)?;
        match load_matches(node, ranking, scan, &earlier_deletions, now)? {
            Ok(matches) => return Ok((Matches { excluded_payloads: excluded.into(), ..matches }, amounts?)),
            // The items that these made redundant now add value.
            Err(missing) => excluded.insert_all(&missing),
        }
    }
}

/// Reads the index on this thread, while `add_item` takes each item that matches on another.
fn scan_area(
    store: &Store,
    area: &QueryArea,
    filter: ScanFilter,
    mut add_item: impl FnMut(&ScannedItem) + Send,
) -> ApiResult<AreaScan> {
    let (sender, receiver) = mpsc::sync_channel::<Vec<_>>(MAX_QUEUED_BATCH_COUNT);
    let read_items = move || {
        let (mut batch, mut item_count) = (Vec::with_capacity(BATCH_ITEM_COUNT), 0);
        // Sending fails only after a panic of `add_item`, which `run_in_parallel` passes on.
        let scan = store.scan_area(area, filter, |scanned| {
            item_count += 1;
            batch.extend((item_count <= MAX_CANDIDATE_COUNT).then_some(scanned));
            if batch.len() == BATCH_ITEM_COUNT {
                _ = sender.send(std::mem::replace(&mut batch, Vec::with_capacity(BATCH_ITEM_COUNT)));
            }
            item_count <= MAX_CANDIDATE_COUNT
        })?;
        _ = sender.send(batch);
        if item_count > MAX_CANDIDATE_COUNT {
            let detail = format!("more observations match than the limit {MAX_CANDIDATE_COUNT}; set since");
            return Err(ApiError::new(StatusCode::BAD_REQUEST, detail).with_field("since", None));
        }
        Ok(scan)
    };
    let add_items = move || receiver.into_iter().for_each(|batch| batch.iter().for_each(&mut add_item));
    run_in_parallel(read_items, add_items)?.0
}

/// Orders `members`, measures their coverage and verifies their headers in `scan`, each on its own thread.
fn rank_members(store: &Store, members: Members, scan: &mut AreaScan) -> ApiResult<Ranking> {
    let compute_ranking = || run_in_parallel(|| members.rank_items(), || members.compute_coverage());
    let (ranked, keys) =
        run_in_parallel(compute_ranking, || store.load_headers(scan, &members.list_certain_indexes()))?;
    let (ranking, coverage) = keys.map(|_| ranked)??;
    Ok(Ranking { coverage, ..ranking })
}

pub fn convert_corrections(corrections: &[StoredCorrection]) -> Vec<Correction> {
    let convert_correction = |correction: &StoredCorrection| Correction {
        predecessor: correction.predecessor_prefix,
        successor: correction.successor.to_prefix(),
    };
    corrections.iter().map(convert_correction).collect()
}

/// Pins the payloads of `ranking`, and verifies its headers. The inner error has the payloads that were evicted or
/// quarantined after `scan`, which was read after `earlier_deletions`.
pub fn load_matches(
    node: &NodeHandle,
    ranking: Ranking,
    mut scan: AreaScan,
    earlier_deletions: &Arc<AliasSet>,
    ranked_at: Timestamp,
) -> ApiResult<Result<Matches, AliasSet>> {
    let indexes: Vec<_> = ranking.items.iter().chain(&ranking.pending).map(|ranked| ranked.index).collect();
    let listed: Vec<_> = ranking.items.iter().map(|ranked| scan.rows[ranked.index].alias).collect();
    let mut missing =
        if listed.is_empty() { AliasSet::new() } else { pin_listed_items(node, listed, earlier_deletions)? };
    let keys = node.store().load_headers(&mut scan, &indexes)?;
    for row in indexes.iter().zip(&keys).filter(|(_, key)| key.is_none()).map(|(index, _)| &scan.rows[*index]) {
        if row.holding == Holding::Header {
            let detail = format!("the stored header of alias {} does not match its id", row.alias);
            return Err(ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, detail));
        }
        missing.insert(row.alias);
    }
    let keys = keys.into_iter().flatten().collect();
    let matches = Matches { ranking, scan, keys, ranked_at, excluded_payloads: earlier_deletions.clone() };
    Ok(if missing.is_empty() { Ok(matches) } else { Err(missing) })
}

/// Returns those of `listed` whose eviction preceded the pin. They were read from the index after `earlier_deletions`.
fn pin_listed_items(
    node: &NodeHandle,
    mut listed: Vec<Alias>,
    earlier_deletions: &Arc<AliasSet>,
) -> ApiResult<AliasSet> {
    // A bitmap takes ascending members several times faster.
    listed.sort_unstable();
    let listed = AliasSet::from_iter(listed);
    node.pin_items(listed.clone());
    let deletions = node.get_snapshot().pending_deletions.clone();
    if Arc::ptr_eq(&deletions, earlier_deletions) {
        return Ok(AliasSet::new());
    }
    // An alias leaves the pending deletions only after the store has deleted it.
    let held = node.store().load_items(&listed.difference(&deletions))?;
    Ok(listed.difference(&held.iter().map(|item| item.alias).collect()))
}
