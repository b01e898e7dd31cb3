//! The members of an answer that say how complete it is: `coverage` and `estimated_recall`.

use std::collections::BTreeMap;

use cairn_client::{KindCoverage, KnownAmount};
use cairn_model::Timestamp;
use cairn_model::completeness::{AreaMarks, ClaimBounds, Completeness, HeaderExtent, UNLIMITED_SINCE, find_latest_gap};
use cairn_model::fleet::{Fleet, NodeId, Role};
use cairn_model::header_codec::Summary;
use cairn_model::known_coverage::{KindAmounts, KnownCoverage, estimate_recall};
use cairn_model::query_area::{Matcher, QueryArea};
use cairn_store::{AreaScan, Holding, ScanFilter, Store, StoreError, StoredCorrection};

use super::convert::{compute_age_s, convert_time, get_node_name};
use super::matches::Matches;

pub struct AnswerCoverage {
    pub by_kind: BTreeMap<String, KindCoverage>,
    pub estimated_recall: Option<f64>,
}

/// Adds to `known` the payloads and headers that match `area`.
pub fn add_known_items(
    known: &mut KnownCoverage,
    store: &Store,
    area: &QueryArea,
    filter: ScanFilter,
) -> Result<AreaScan, StoreError> {
    store.scan_area(area, filter, |scanned| {
        known.add_match(&scanned.item, scanned.get_footprint(), scanned.holding == Holding::Payload);
        true
    })
}

/// Returns whether a summary is of the kinds of `filter`, and matches `area`.
pub fn build_summary_filter(area: &QueryArea, filter: ScanFilter) -> impl FnMut(&Summary) -> bool {
    let mut matcher = Matcher::new(area);
    move |summary| {
        filter.kinds.is_none_or(|kinds| kinds.contains(&summary.kind))
            && matcher.match_footprint(summary.get_footprint(), Some(summary.cells.clone())).is_some()
    }
}

/// Returns the summaries of the kinds of `filter` that match `area` and pass `is_accepted`.
pub fn list_matching_summaries(
    store: &Store,
    area: &QueryArea,
    filter: ScanFilter,
    mut is_accepted: impl FnMut(&Summary) -> bool,
) -> Result<Vec<Summary>, StoreError> {
    let (mut summaries, mut is_match) = (Vec::new(), build_summary_filter(area, filter));
    store.visit_summaries(area.search_region(), |summary| {
        if is_accepted(&summary) && is_match(&summary) {
            summaries.push(summary);
        }
    })?;
    let mut matches = Vec::with_capacity(summaries.len());
    for summary in summaries {
        matches.extend((!store.has_payload_near_since(&summary, filter)?).then_some(summary));
    }
    Ok(matches)
}

/// Returns the id prefixes that those of `corrections` supersede which are effective at `now`.
pub fn list_predecessors(corrections: &[StoredCorrection], now: Timestamp) -> impl Iterator<Item = u64> {
    let effective = corrections.iter().filter(move |correction| correction.is_effective(now));
    effective.map(|correction| correction.predecessor_prefix)
}

/// Adds the summaries to `known`, which has the items of a scan with `filter`. `corrections` are those of the items,
/// and `unheld_summaries` is [`AreaScan::unheld_summaries`].
pub fn complete_known(
    known: &mut KnownCoverage,
    store: &Store,
    area: &QueryArea,
    filter: ScanFilter,
    (corrections, unheld_summaries): (Vec<StoredCorrection>, Option<Vec<Summary>>),
    now: Timestamp,
) -> Result<(), StoreError> {
    if known.supersede_ids(list_predecessors(&corrections, now)) {
        add_known_items(known, store, area, filter)?;
    }
    let summaries = match unheld_summaries {
        Some(summaries) => select_summaries(known, summaries, area, filter),
        None => list_matching_summaries(store, area, filter, |it| known.accepts_summary(it, filter.captured_since))?,
    };
    add_summaries(known, store, &summaries, filter, now)
}

/// Returns those of `summaries` that match `area` and `filter`, and that `known` accepts.
pub fn select_summaries(
    known: &mut KnownCoverage,
    mut summaries: Vec<Summary>,
    area: &QueryArea,
    filter: ScanFilter,
) -> Vec<Summary> {
    let mut is_match = build_summary_filter(area, filter);
    summaries.retain(|summary| known.accepts_summary(summary, filter.captured_since) && is_match(summary));
    summaries
}

/// `summaries` match the area, and `known` [accepts](KnownCoverage::accepts_summary) them.
pub fn add_summaries(
    known: &mut KnownCoverage,
    store: &Store,
    summaries: &[Summary],
    filter: ScanFilter,
    now: Timestamp,
) -> Result<(), StoreError> {
    let corrections = store.find_corrections_by_prefix(summaries.iter().map(|summary| summary.id_prefix))?;
    // These ids differ from all that `known` has, so it keeps its items.
    known.supersede_ids(list_predecessors(&corrections, now));
    summaries.iter().for_each(|summary| known.add_summary(summary, filter.captured_since));
    Ok(())
}

/// `station_claim` has a station's bounds from before the scan of `matches`, and its gaps during it. It is `None` if the
/// node was catching up. `amounts` is indexed by kind.
pub fn build_coverage(
    node: NodeId,
    fleet: &Fleet,
    station_claim: Option<(&ClaimBounds, &[HeaderExtent])>,
    area: &QueryArea,
    query_since: Option<Timestamp>,
    matches: &Matches,
    amounts: &[KindAmounts],
) -> AnswerCoverage {
    let now = matches.ranked_at;
    let marks = AreaMarks::new(&matches.scan.completeness, area.search_region(), fleet);
    let (mut by_kind, mut queried_amounts, mut has_claims) = (BTreeMap::new(), Vec::new(), true);
    for coverage in &matches.ranking.coverage {
        let kind_index = usize::from(coverage.kind.0);
        let (kind, KindAmounts { known, on_board, .. }) = (&fleet.model.kinds[kind_index], amounts[kind_index]);
        let needed_since = kind.find_needed_since(query_since, now);
        let claim = match fleet.get_role(node) {
            _ if kind.is_distinct && matches.unreadable_kinds.contains(Some(coverage.kind)) => None,
            Some(Role::Station) => station_claim.map(|(bounds, gaps)| Completeness {
                station: node,
                since: find_latest_gap(gaps, area.search_region(), coverage.kind, fleet)
                    .unwrap_or(UNLIMITED_SINCE)
                    .max(bounds.since),
                through: bounds.through.min(now),
                basis: Some(&bounds.basis),
            }),
            _ => marks.find_completeness(coverage.kind, needed_since),
        };
        queried_amounts.push(amounts[kind_index]);
        has_claims &= claim.is_some();
        let header_claim = claim.filter(|_| kind.is_distinct);
        let basis = header_claim.and_then(|claim| claim.basis);
        let get_name = |station: &u32| get_node_name(fleet, NodeId(*station as u16));
        let converted = KindCoverage {
            distinct: kind.is_distinct,
            observation_count: coverage.item_count,
            pending_count: coverage.pending_count,
            covered_cell_count: coverage.covered_cell_count,
            covered_share: coverage.covered_share,
            newest_age_s: compute_age_s(coverage.newest_at, now),
            oldest_age_s: compute_age_s(coverage.oldest_at, now),
            complete_since: header_claim.map(|claim| convert_time(claim.since)),
            complete_through: header_claim.map(|claim| convert_time(claim.through)),
            complete_station: header_claim.map(|claim| get_node_name(fleet, claim.station)),
            unheard_stations: basis.map(|basis| basis.unheard_stations.iter().map(get_name).collect()),
            complete_delay_s: basis.map(|basis| basis.delay_ms as f64 / 1000.0),
            lacks_history: kind.is_distinct && claim.is_none_or(|claim| claim.lacks_history(needed_since)),
            max_history_s: kind.max_history_s,
            known: KnownAmount {
                observation_count: known.observation_count,
                size_bytes: known.size_bytes,
                covered_cell_count: known.cell_count,
                value: known.value,
                on_board_bytes: on_board.size_bytes,
                on_board_value: on_board.value,
                since: claim.map(|claim| convert_time(claim.since)),
                as_of: claim.map(|claim| convert_time(claim.through)),
            },
        };
        by_kind.insert(kind.name.clone(), converted);
    }
    AnswerCoverage { by_kind, estimated_recall: estimate_recall(&queried_amounts, has_claims) }
}
