//! Reads, ranks and pins the observations that match a query or a watch. It never waits for the state machine.

mod exhaustive;
mod pruned;
mod run_threads;

use std::mem;
use std::sync::Arc;

use axum::http::StatusCode;
use cairn_client::Include;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::{Fleet, NodeId};
use cairn_model::item_run::PruningLimits;
use cairn_model::known_coverage::{KindAmounts, KnownCoverage, UploadGap};
use cairn_model::observation::ObservationId;
use cairn_model::query_area::QueryArea;
use cairn_model::ranking::{Candidates, Correction, Query, Ranking};
use cairn_model::value::KindSet;
use cairn_store::{AreaScan, HeaderKey, Holding, ScanFilter, ScannedItem, Store, StoredCorrection};

pub use self::run_threads::RunThreads;
use super::concurrency::{MAX_CHEAP_ROW_COUNT, WorkMeter};
use super::missing::{IncludedMembers, KnownRequest};
use super::problem::{ApiError, ApiResult};
use super::query_threads::drop_on_helper;
use crate::NodeHandle;

/// These two bound the memory of one query. The first counts only the matches that the ranking has to see.
const MAX_CANDIDATE_COUNT: usize = 2_000_000;
pub const MAX_FEATURE_COUNT: usize = 200_000;
/// A station ranks exhaustively if its runs have up to this many rows of the area, or this many per unit of the limit if
/// that is more. Beyond it, the fixed costs of pruning pay.
pub const MAX_EXHAUSTIVE_ROW_COUNT: usize = 20_000;
const EXHAUSTIVE_ROWS_PER_FEATURE: usize = 4;

pub struct Matches {
    pub ranking: Ranking,
    /// Its `rows` may have been freed.
    pub scan: AreaScan,
    /// The verified header in `scan.headers` of each of `ranking.items`, and then of each of `ranking.pending`.
    pub keys: Vec<HeaderKey>,
    /// The time of the ranking.
    pub ranked_at: Timestamp,
    /// The payloads that counted as deleted, although the index may still have had them.
    pub excluded_payloads: Arc<AliasSet>,
    /// The kinds of the sole copies that are left out because the disk cannot read their headers.
    pub unreadable_kinds: KindSet,
}

/// One query, and what it is evaluated against.
struct RankingInput<'a> {
    store: &'a Store,
    node: NodeId,
    fleet: &'a Fleet,
    area: &'a QueryArea,
    query: &'a Query,
    /// Empty, unless the ranking must be pruned and find these members too.
    include: &'a [Include],
    now: Timestamp,
    upload_gap: UploadGap,
    filter: ScanFilter<'a>,
    meter: &'a WorkMeter,
    pruning_limits: PruningLimits,
}

impl<'a> RankingInput<'a> {
    fn create_known(&self) -> KnownCoverage<'a> {
        KnownCoverage::new(self.area.region(), self.fleet, self.node, self.now, self.upload_gap)
            .with_ground(self.area.shape())
    }

    fn get_known_request(&self) -> KnownRequest<'a> {
        let &Self { store, fleet, area, query, include, filter, now, meter, .. } = self;
        KnownRequest { store, fleet, area, query, include, filter, now, meter }
    }
}

struct RankedArea {
    ranking: Ranking,
    /// The aliases of `ranking.items`.
    listed: AliasSet,
    /// It has only effective corrections, and at least those of the listed items.
    scan: AreaScan,
    amounts: Vec<KindAmounts>,
    included: Option<IncludedMembers>,
}

pub fn build_filter<'a>(fleet: &'a Fleet, query: &'a Query, excluded_payloads: &'a AliasSet) -> ScanFilter<'a> {
    ScanFilter {
        captured_since: query.since,
        model: Some(&fleet.model),
        kinds: query.kinds.as_deref(),
        retractions: Some(&fleet.retractions),
        deleted_payloads: Some(excluded_payloads),
        max_sealed_row_count: None,
    }
}

fn add_scanned_item(candidates: &mut Candidates, known: &mut KnownCoverage, scanned: &ScannedItem) {
    match scanned.holding {
        Holding::Payload => candidates.add_item(&scanned.item, scanned.get_footprint()),
        Holding::Header => candidates.add_header(&scanned.item, scanned.get_footprint()),
    }
    known.add_match(&scanned.item, scanned.get_footprint(), scanned.holding == Holding::Payload);
}

fn refuse_candidates() -> ApiError {
    let detail = format!("the answer depends on more observations than the limit {MAX_CANDIDATE_COUNT}; set since");
    ApiError::new(StatusCode::BAD_REQUEST, detail).with_field("since", None)
}

fn get_max_exhaustive_row_count(query: &Query) -> usize {
    MAX_EXHAUSTIVE_ROW_COUNT.max(EXHAUSTIVE_ROWS_PER_FEATURE * query.limit.unwrap_or(MAX_FEATURE_COUNT))
}

/// Returns whether a station prunes `query` on every history of over [`MAX_EXHAUSTIVE_ROW_COUNT`] rows.
pub fn prunes_long_history(query: &Query) -> bool {
    get_max_exhaustive_row_count(query) == MAX_EXHAUSTIVE_ROW_COUNT
}

/// Chooses between the two ways to the same result. Only an archive has runs.
fn rank_area(input: &RankingInput) -> ApiResult<RankedArea> {
    if !input.store.is_archive() {
        return exhaustive::rank_area(input, None)?.ok_or_else(refuse_candidates);
    }
    if !input.include.is_empty() {
        return pruned::rank_area(input);
    }
    let max_row_count = get_max_exhaustive_row_count(input.query);
    if let Some(ranked) = exhaustive::rank_area(input, Some(max_row_count.min(MAX_CHEAP_ROW_COUNT)))? {
        return Ok(ranked);
    }
    if max_row_count > MAX_CHEAP_ROW_COUNT {
        // The query is certain to be costly, and the runs have usually shown that before it has read a row.
        input.meter.mark_as_costly()?;
        if let Some(ranked) = exhaustive::rank_area(input, Some(max_row_count))? {
            return Ok(ranked);
        }
    }
    pruned::rank_area(input)
}

/// Pins the listed payloads. Also returns, by kind, what the fleet is known to have of the area.
pub fn find_matches(
    node: &NodeHandle,
    fleet: &Fleet,
    area: &QueryArea,
    query: &Query,
    now: Timestamp,
    meter: &WorkMeter,
) -> ApiResult<(Matches, Vec<KindAmounts>)> {
    let (matches, amounts, _) = find_matches_and_members(node, (fleet, area, query), &[], now, meter)?;
    Ok((matches, amounts))
}

/// As [`find_matches`], with the members of `include`. That is empty unless [`IncludedMembers::read_unless_pruned`] has left them.
pub fn find_matches_and_members(
    node: &NodeHandle,
    (fleet, area, query): (&Fleet, &QueryArea, &Query),
    include: &[Include],
    now: Timestamp,
    meter: &WorkMeter,
) -> ApiResult<(Matches, Vec<KindAmounts>, Option<IncludedMembers>)> {
    let earlier_deletions = node.get_snapshot().pending_deletions.clone();
    let mut excluded = AliasSet::clone(&earlier_deletions);
    let upload_gap = UploadGap::from_plan(&node.get_snapshot().plan, fleet, node.id(), now);
    let mut unreadable_kinds = Vec::new();
    loop {
        let (store, filter) = (node.store(), build_filter(fleet, query, &excluded));
        let pruning_limits = PruningLimits::default();
        let input = RankingInput {
            store,
            node: node.id(),
            fleet,
            area,
            query,
            include,
            now,
            upload_gap,
            filter,
            meter,
            pruning_limits,
        };
        let RankedArea { ranking, listed, scan, amounts, included } = rank_area(&input)?;
        match pin_and_verify(node, ranking, listed, scan, &earlier_deletions, now)? {
            Ok(mut matches) => {
                drop_on_helper(mem::take(&mut matches.scan.rows))?;
                let unreadable_kinds = unreadable_kinds.into_iter().collect();
                return Ok((
                    Matches { excluded_payloads: excluded.into(), unreadable_kinds, ..matches },
                    amounts,
                    included,
                ));
            }
            // The items that these made redundant now add value.
            Err(missing) => {
                // An evicted payload is pending or gone, and a quarantined one is gone.
                let unreadable =
                    node.store().load_items(&missing.difference(&node.get_snapshot().pending_deletions))?;
                unreadable_kinds.extend(unreadable.iter().filter_map(|item| item.kind));
                excluded.insert_all(&missing);
            }
        }
    }
}

fn collect_payload_aliases(scan: &AreaScan, indexes: impl IntoIterator<Item = usize>) -> AliasSet {
    let indexes = indexes.into_iter();
    let mut aliases: Vec<Alias> = Vec::with_capacity(indexes.size_hint().0);
    aliases.extend(
        indexes.map(|index| &scan.rows[index]).filter(|row| row.holding == Holding::Payload).map(|row| row.alias),
    );
    // A bitmap takes ascending members several times faster.
    aliases.sort_unstable();
    aliases.into_iter().collect()
}

/// Returns the corrections of `ids` that are effective at `now`, sorted.
pub fn read_corrections(
    store: &Store,
    ids: impl IntoIterator<Item = ObservationId>,
    now: Timestamp,
) -> ApiResult<Vec<StoredCorrection>> {
    let mut corrections = store.find_corrections(ids)?;
    corrections.retain(|correction| correction.is_effective(now));
    Ok(corrections)
}

pub fn convert_corrections(corrections: &[StoredCorrection]) -> Vec<Correction> {
    let convert_correction = |correction: &StoredCorrection| Correction {
        predecessor: correction.predecessor_prefix,
        successor: correction.successor.map(ObservationId::to_prefix),
    };
    corrections.iter().map(convert_correction).collect()
}

/// Pins the payloads of `ranking`, and verifies its headers. The inner error has the payloads that are unreadable, or
/// were evicted or quarantined after `scan`, which was read after `earlier_deletions`.
pub fn load_matches(
    node: &NodeHandle,
    ranking: Ranking,
    scan: AreaScan,
    earlier_deletions: &Arc<AliasSet>,
    ranked_at: Timestamp,
) -> ApiResult<Result<Matches, AliasSet>> {
    let listed = collect_payload_aliases(&scan, ranking.items.iter().map(|ranked| ranked.index));
    pin_and_verify(node, ranking, listed, scan, earlier_deletions, ranked_at)
}

/// As [`load_matches`]. `listed` has the aliases of `ranking.items`.
fn pin_and_verify(
    node: &NodeHandle,
    ranking: Ranking,
    listed: AliasSet,
    mut scan: AreaScan,
    earlier_deletions: &Arc<AliasSet>,
    ranked_at: Timestamp,
) -> ApiResult<Result<Matches, AliasSet>> {
    let indexes: Vec<_> = ranking.items.iter().chain(&ranking.pending).map(|ranked| ranked.index).collect();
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
    let (excluded_payloads, unreadable_kinds) = (earlier_deletions.clone(), KindSet(0));
    let matches = Matches { ranking, scan, keys, ranked_at, excluded_payloads, unreadable_kinds };
    Ok(if missing.is_empty() { Ok(matches) } else { Err(missing) })
}

/// Returns those of `listed` whose eviction preceded the pin. They were read from the index after `earlier_deletions`.
fn pin_listed_items(node: &NodeHandle, listed: AliasSet, earlier_deletions: &Arc<AliasSet>) -> ApiResult<AliasSet> {
    node.pin_items(listed.clone());
    let deletions = node.get_snapshot().pending_deletions.clone();
    if Arc::ptr_eq(&deletions, earlier_deletions) {
        return Ok(AliasSet::new());
    }
    // An alias leaves the pending deletions only after the store has deleted it.
    let held = node.store().load_items(&listed.difference(&deletions))?;
    Ok(listed.difference(&held.iter().map(|item| item.alias).collect()))
}

#[cfg(test)]
mod tests;
