//! The members of an answer that say how complete it is: `coverage` and `estimated_recall`.

use std::collections::BTreeMap;

use cairn_client::{KindCoverage, KnownAmount};
use cairn_model::Timestamp;
use cairn_model::completeness::{AreaMarks, Completeness, UNLIMITED_SINCE};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::known_coverage::{KindAmounts, estimate_recall};
use cairn_model::query_area::QueryArea;

use super::convert::{compute_age_s, convert_time, get_node_name};
use super::matches::Matches;
use crate::Snapshot;

pub struct AnswerCoverage {
    pub by_kind: BTreeMap<String, KindCoverage>,
    pub estimated_recall: Option<f64>,
}

/// `snapshot` is from before the scan of `matches`, and `amounts` is indexed by kind.
pub fn build_coverage(
    node: NodeId,
    snapshot: &Snapshot,
    area: &QueryArea,
    query_since: Option<Timestamp>,
    matches: &Matches,
    amounts: &[KindAmounts],
) -> AnswerCoverage {
    let (fleet, now) = (&snapshot.fleet, matches.ranked_at);
    let tiles: Vec<_> = area.search_region().tiles.keys().copied().collect();
    let marks = AreaMarks::new(&matches.scan.completeness, &tiles, fleet);
    let (mut by_kind, mut queried_amounts, mut has_claims) = (BTreeMap::new(), Vec::new(), true);
    for coverage in &matches.ranking.coverage {
        let kind_index = usize::from(coverage.kind.0);
        let (kind, KindAmounts { known, on_board, .. }) = (&fleet.model.kinds[kind_index], amounts[kind_index]);
        let claim = match fleet.get_role(node) {
            Some(Role::Station) if snapshot.is_catching_up => None,
            Some(Role::Station) => Some(Completeness { station: node, since: UNLIMITED_SINCE, through: now }),
            _ => marks.find_completeness(coverage.kind, query_since),
        };
        queried_amounts.push(amounts[kind_index]);
        has_claims &= claim.is_some();
        let header_claim = claim.filter(|_| kind.is_distinct);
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
            lacks_history: kind.is_distinct && claim.is_none_or(|claim| claim.lacks_history(query_since)),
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
