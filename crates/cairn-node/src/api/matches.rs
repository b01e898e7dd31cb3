//! Reads, ranks and pins the observations that match a query or a watch. It never waits for the state machine.

use std::sync::Arc;

use axum::http::StatusCode;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::Fleet;
use cairn_model::known_coverage::{KindAmounts, KnownCoverage};
use cairn_model::query_area::QueryArea;
use cairn_model::ranking::{Candidates, Correction, Query, Ranking, rank_candidates};
use cairn_store::{AreaScan, HeaderKey, Holding, ScanFilter, StoredCorrection};

use super::problem::{ApiError, ApiResult};
use crate::NodeHandle;

/// These two bound the memory of one query on a station.
const MAX_CANDIDATE_COUNT: usize = 2_000_000;
pub const MAX_FEATURE_COUNT: usize = 200_000;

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
    loop {
        let filter = ScanFilter {
            captured_since: query.since,
            kinds: query.kinds.as_deref(),
            retractions: Some(&fleet.retractions),
            deleted_payloads: Some(&excluded),
        };
        let mut candidates = Candidates::for_area(area, fleet, query, now);
        let mut known = KnownCoverage::new(area.region(), fleet, node.id(), now);
        let mut candidate_count = 0;
        let scan = node.store().scan_area(area, filter, |item, footprint, holding| {
            if !query.matches_item(item) {
                return false;
            }
            candidate_count += 1;
            match holding {
                _ if candidate_count > MAX_CANDIDATE_COUNT => return false,
                Holding::Payload => candidates.add_item(item, footprint),
                Holding::Header => candidates.add_header(item, footprint),
            }
            known.add_item(item, holding == Holding::Payload);
            true
        })?;
        if candidate_count > MAX_CANDIDATE_COUNT {
            let detail = format!("more observations match than the limit {MAX_CANDIDATE_COUNT}; set since");
            return Err(ApiError::new(StatusCode::BAD_REQUEST, detail).with_field("since", None));
        }
        let ranking = rank_candidates(candidates, &convert_corrections(&scan.corrections));
        match load_matches(node, ranking, scan, &earlier_deletions, now)? {
            Ok(matches) => {
                node.store().visit_summaries(area.region(), |summary| known.add_summary(&summary, query.since))?;
                return Ok((Matches { excluded_payloads: excluded.into(), ..matches }, known.into_amounts()));
            }
            // The items that these made redundant now add value.
            Err(missing) => excluded.insert_all(&missing),
        }
    }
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
