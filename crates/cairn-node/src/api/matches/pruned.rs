//! Ranks a station's long history from its runs. The result equals that of [`super::exhaustive`], at the cost of the items
//! that decide the answer. Each kind is pruned on a thread of its own.

use cairn_model::item_run::{EssentialItems, Pruner, RunQuery, SelectedItem};
use cairn_model::ranking::{Candidates, Correction, Maxima, Members, Omissions, Ranking, Steps};
use cairn_store::{AreaScan, RunPages, RunScan, RunSource, SharedSnapshot, StoreError};

use super::{MAX_CANDIDATE_COUNT, RankedArea, RankingInput};
use super::{add_scanned_item, collect_payload_aliases, convert_corrections, refuse_candidates};
use crate::api::coverage::{add_summaries, build_summary_filter, list_predecessors};
use crate::api::problem::ApiResult;
use crate::api::query_threads::{map_in_parallel, run_in_parallel};

/// A selected item takes about as long to read and rank as this many rows.
const ROWS_PER_ITEM: usize = 2;

pub fn rank_area(input: &RankingInput) -> ApiResult<RankedArea> {
    let add_work = |row_count| input.meter.add_work(row_count);
    input.store.scan_runs(input.area, input.filter, &add_work, |run_scan, source| rank_runs(input, run_scan, source))?
}

/// The candidates so far, with their rows.
struct Selection<'a, 'b> {
    input: &'a RankingInput<'a>,
    pruners: Vec<Pruner<'a, RunPages<'a, SharedSnapshot<'b>>>>,
    candidates: Candidates<'a>,
    scan: AreaScan,
}

impl Selection<'_, '_> {
    fn add_items(&mut self, items: &[SelectedItem]) -> ApiResult<()> {
        if self.scan.rows.len() + items.len() > MAX_CANDIDATE_COUNT {
            return Err(refuse_candidates());
        }
        if !self.input.meter.add_work(ROWS_PER_ITEM * items.len()) {
            return Err(StoreError::ScanStopped.into());
        }
        for selected in items {
            self.scan.add_entry(selected);
            self.candidates.add_item(&selected.item, selected.get_footprint());
        }
        Ok(())
    }

    fn collect_omissions(&self) -> Omissions {
        let mut omissions = Omissions::default();
        omissions.by_kind.resize(self.input.fleet.model.kinds.len(), Default::default());
        for pruner in &self.pruners {
            match pruner.kind {
                Some(kind) => omissions.by_kind[usize::from(kind.0)] = pruner.omitted,
                None => omissions.unknown_kind_count = pruner.omitted.item_count,
            }
        }
        omissions
    }

    /// Ranks `first_members`, and then again with more candidates, until no omitted item could change the ranking. The added
    /// scans are redundant, so `maxima` stay the same.
    fn complete_ranking(
        &mut self,
        first_members: &Members,
        corrections: &[Correction],
        maxima: &Maxima,
    ) -> ApiResult<Ranking> {
        let (mut later_members, mut previous_items) = (None, None);
        loop {
            let members = later_members.as_ref().unwrap_or(first_members);
            let ranking = members.rank_items();
            let (steps, previous_count) = (Steps::new(&self.candidates, members, &ranking), self.scan.rows.len());
            let is_unchanged = previous_items.as_ref() == Some(&ranking.items);
            for contenders in
                map_in_parallel(&mut self.pruners, |pruner| pruner.select_contenders(&steps, is_unchanged))?
            {
                self.add_items(&contenders?)?;
            }
            if self.scan.rows.len() == previous_count {
                return Ok(ranking);
            }
            previous_items = Some(ranking.items);
            self.candidates.set_omissions(self.collect_omissions());
            let repeats = self.candidates.find_repeats();
            later_members = Some(Members::from_findings(self.candidates.clone(), corrections, maxima.clone(), repeats));
        }
    }
}

fn rank_runs(input: &RankingInput, run_scan: RunScan, source: &RunSource<SharedSnapshot>) -> ApiResult<RankedArea> {
    let &RankingInput { store, fleet, area, query, now, filter, .. } = input;
    let RunScan { items, mut scan, reached_region, headers } = run_scan;
    scan.corrections.retain(|correction| correction.is_effective(now));
    let (corrections, mut known) = (convert_corrections(&scan.corrections), input.create_known());
    known.supersede_ids(list_predecessors(&scan.corrections, now));
    let mut candidates = Candidates::for_area(area, fleet, query, now);
    items.into_iter().for_each(|scanned| add_scanned_item(&mut candidates, &mut known, &scanned));

    let run_query = RunQuery::new((area, reached_region), fleet, query, now, headers);
    let kinds = run_query.list_kinds();
    let has_summaries =
        query.kinds.as_ref().is_none_or(|kinds| kinds.iter().any(|kind| !fleet.model.is_distinct(Some(*kind))));
    let pruners = kinds.into_iter().map(|kind| Pruner::new(&run_query, kind, source.open_pages())).collect();
    let mut selection = Selection { input, pruners, candidates, scan };
    let select_essentials = || map_in_parallel(&mut selection.pruners, Pruner::select_essentials);
    let list_summaries = || if has_summaries { source.list_unheld_summaries(area, filter) } else { Ok(Vec::new()) };
    let (essentials, summaries) = run_in_parallel(select_essentials, list_summaries)?;
    let (essentials, mut summaries) = (essentials?.into_iter().collect::<Result<Vec<_>, _>>()?, summaries?);
    for (index, EssentialItems { items, covered_positions }) in essentials.iter().enumerate() {
        selection.add_items(items)?;
        if let Some(kind) = selection.pruners[index].kind {
            selection.candidates.add_covered_positions(kind, covered_positions);
        }
    }
    let omissions = selection.collect_omissions();
    known.add_omissions(&omissions);
    selection.candidates.set_omissions(omissions);

    let compute_amounts = move || {
        for selected in essentials.iter().flat_map(|essentials| &essentials.items) {
            known.add_match(&selected.item, selected.get_footprint(), true);
        }
        let mut is_match = build_summary_filter(area, filter);
        summaries.retain(|summary| known.accepts_summary(summary, filter.captured_since) && is_match(summary));
        add_summaries(&mut known, store, &summaries, filter, now).map(|()| known.compute_amounts())
    };
    let compute_ranking = || -> ApiResult<_> {
        let candidates = &selection.candidates;
        let (maxima, repeats) = run_in_parallel(|| candidates.find_maxima(), || candidates.find_repeats())?;
        let members = Members::from_findings(candidates.clone(), &corrections, maxima.clone(), repeats);
        // Further candidates change only the ranking.
        let complete_ranking = || selection.complete_ranking(&members, &corrections, &maxima);
        let (ranking, coverage) = run_in_parallel(complete_ranking, || members.compute_coverage())?;
        Ok(Ranking { coverage, ..ranking? })
    };
    let (ranking, amounts) = run_in_parallel(compute_ranking, compute_amounts)?;
    let (ranking, scan) = (ranking?, selection.scan);
    let listed = collect_payload_aliases(&scan, ranking.items.iter().map(|ranked| ranked.index));
    Ok(RankedArea { ranking, listed, scan, amounts: amounts? })
}
