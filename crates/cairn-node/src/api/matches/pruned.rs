//! Ranks a station's long history from its runs. The result equals that of [`super::exhaustive`], at the cost of the items
//! that decide the answer.

use cairn_model::item_run::{Pruner, SelectedItem};
use cairn_model::ranking::{Candidates, Correction, Maxima, Members, Ranking, Steps};
use cairn_store::{AreaScan, RunPages, RunScan, StoreError};

use super::{MAX_CANDIDATE_COUNT, RankedArea, RankingInput, collect_payload_aliases, convert_corrections};
use super::{add_scanned_item, refuse_candidates};
use crate::api::coverage::{add_summaries, build_summary_filter, list_predecessors};
use crate::api::problem::ApiResult;
use crate::api::query_threads::run_in_parallel;

/// A selected item takes about as long to read and rank as this many rows.
const ROWS_PER_ITEM: usize = 2;

pub fn rank_area(input: &RankingInput) -> ApiResult<RankedArea> {
    let add_work = |row_count| input.meter.add_work(row_count);
    input.store.scan_runs(input.area, input.filter, &add_work, |run_scan| rank_runs(input, run_scan))?
}

/// The candidates so far, with their rows.
struct Selection<'a> {
    input: &'a RankingInput<'a>,
    candidates: Candidates<'a>,
    scan: AreaScan,
}

impl Selection<'_> {
    fn add_item(&mut self, selected: &SelectedItem) -> Result<(), StoreError> {
        if self.scan.rows.len() >= MAX_CANDIDATE_COUNT || !self.input.meter.add_work(ROWS_PER_ITEM) {
            return Err(StoreError::ScanStopped);
        }
        self.scan.add_entry(selected);
        self.candidates.add_item(&selected.item, selected.get_footprint());
        Ok(())
    }

    fn check_result<T>(&self, result: Result<T, StoreError>) -> ApiResult<T> {
        if self.scan.rows.len() >= MAX_CANDIDATE_COUNT { Err(refuse_candidates()) } else { Ok(result?) }
    }

    /// Ranks `first_members`, and then again with more candidates, until no omitted item could change the ranking. The added
    /// scans are redundant, so `maxima` stay the same.
    fn complete_ranking(
        &mut self,
        pruner: &mut Pruner<RunPages>,
        first_members: &Members,
        (corrections, maxima): (&[Correction], &Maxima),
    ) -> ApiResult<Ranking> {
        let mut later_members = None;
        loop {
            let members = later_members.as_ref().unwrap_or(first_members);
            let ranking = members.rank_items();
            let steps = Steps::new(&self.candidates, members, &ranking);
            let has_contenders = pruner.select_contenders(&steps, |selected| self.add_item(&selected));
            if !self.check_result(has_contenders)? {
                return Ok(ranking);
            }
            self.candidates.set_omissions(pruner.omissions().clone());
            let repeats = self.candidates.find_repeats();
            later_members = Some(Members::from_findings(self.candidates.clone(), corrections, maxima.clone(), repeats));
        }
    }
}

fn rank_runs(input: &RankingInput, run_scan: RunScan) -> ApiResult<RankedArea> {
    let &RankingInput { store, fleet, area, query, now, filter, .. } = input;
    let RunScan { items, mut scan, reached_region, headers, pages, mut summaries } = run_scan;
    scan.corrections.retain(|correction| correction.is_effective(now));
    let (corrections, mut known) = (convert_corrections(&scan.corrections), input.create_known());
    known.supersede_ids(list_predecessors(&scan.corrections, now));
    let mut selection = Selection { input, candidates: Candidates::for_area(area, fleet, query, now), scan };
    items.into_iter().for_each(|scanned| add_scanned_item(&mut selection.candidates, &mut known, &scanned));

    let mut pruner = Pruner::new((area, &reached_region), fleet, query, now, headers, pages);
    let selected = pruner.select_essentials(|selected| {
        known.add_match(&selected.item, selected.get_footprint(), true);
        selection.add_item(&selected)
    });
    selection.check_result(selected)?;
    known.add_omissions(pruner.omissions());
    selection.candidates.set_omissions(pruner.omissions().clone());

    let compute_amounts = move || {
        let mut is_match = build_summary_filter(area, filter);
        summaries.retain(|summary| known.accepts_summary(summary, filter.captured_since) && is_match(summary));
        add_summaries(&mut known, store, &summaries, filter, now).map(|()| known.compute_amounts())
    };
    let compute_ranking = || -> ApiResult<_> {
        let candidates = &selection.candidates;
        let (maxima, repeats) = run_in_parallel(|| candidates.find_maxima(), || candidates.find_repeats())?;
        let members = Members::from_findings(candidates.clone(), &corrections, maxima.clone(), repeats);
        // Further candidates change only the ranking.
        let complete_ranking = || selection.complete_ranking(&mut pruner, &members, (&corrections, &maxima));
        let (ranking, coverage) = run_in_parallel(complete_ranking, || members.compute_coverage())?;
        Ok(Ranking { coverage, ..ranking? })
    };
    let (ranking, amounts) = run_in_parallel(compute_ranking, compute_amounts)?;
    let (ranking, scan) = (ranking?, selection.scan);
    let listed = collect_payload_aliases(&scan, ranking.items.iter().map(|ranked| ranked.index));
    Ok(RankedArea { ranking, listed, scan, amounts: amounts? })
}
