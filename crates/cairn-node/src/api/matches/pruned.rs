//! Ranks a station's long history from its runs. The result equals that of [`super::exhaustive`], at the cost of the items
//! that decide the answer.

use std::mem;

use cairn_model::item_run::{EssentialItems, Pruner, RunQuery, SelectedItem};
use cairn_model::ranking::{Candidates, CorrectionStatus, Maxima, Members, Omissions, Ranking, Repeats, Steps};
use cairn_store::{AreaScan, RunScan, RunSource, SharedSnapshot, StoreError};

use super::run_threads::RunThreads;
use super::{MAX_CANDIDATE_COUNT, RankedArea, RankingInput};
use super::{add_scanned_item, collect_payload_aliases, refuse_candidates};
use crate::api::coverage::{add_summaries, select_summaries};
use crate::api::missing::IncludedMembers;
use crate::api::problem::ApiResult;
use crate::api::query_threads::Helpers;

/// A selected item takes about as long to read and rank as this many rows.
const ROWS_PER_ITEM: usize = 2;

pub fn rank_area(input: &RankingInput) -> ApiResult<RankedArea> {
    let (add_work, helpers) = (|row_count| input.meter.add_work(row_count), Helpers::start()?);
    let use_scan = |run_scan, source: &RunSource<SharedSnapshot>| rank_runs(input, helpers, run_scan, source);
    input.store.scan_runs(input.area, input.filter, &add_work, &helpers, use_scan)?
}

/// The candidates so far, with their rows.
struct Selection<'a, 'b> {
    input: &'a RankingInput<'a>,
    threads: &'a RunThreads<'a, 'b>,
    pruners: Vec<Pruner<'a>>,
    candidates: Candidates<'a>,
    scan: AreaScan,
    previous_steps: Option<Steps>,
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

    /// Returns whether there were any.
    fn add_contenders(&mut self, steps: Steps) -> ApiResult<bool> {
        let is_unchanged = self.previous_steps.as_ref().is_some_and(|previous| previous.has_same_thresholds(&steps));
        let pruners = self.pruners.iter_mut().filter(|pruner| pruner.may_have_contenders(is_unchanged));
        let selected = self.threads.map_pruners(pruners, |pruner| pruner.select_contenders(self.threads, &steps))?;
        selected.iter().try_for_each(|items| self.add_items(items))?;
        self.candidates.set_omissions(self.collect_omissions());
        self.previous_steps = Some(steps);
        Ok(selected.iter().any(|items| !items.is_empty()))
    }

    /// Ranks the candidates, and adds those that could change the result. Returns that if there is none.
    fn run_round(&mut self, maxima: &Maxima) -> ApiResult<Option<Ranking>> {
        let repeats = self.candidates.find_repeats(&self.threads.helpers);
        let members = Members::from_findings(self.candidates.clone(), &[], maxima.clone(), repeats);
        let ranking = members.rank_items();
        Ok((!self.add_contenders(Steps::new(&self.candidates, &members, &ranking))?).then_some(ranking))
    }

    /// Call it with the essential candidates. Further ones are hidden, so they change neither the maxima nor the coverage.
    fn complete_ranking(&mut self) -> ApiResult<Ranking> {
        let (essentials, helpers) = (self.candidates.clone(), self.threads.helpers);
        // Under a limit the maxima seldom change the contenders, and finding them takes as long as a round.
        let is_limited = self.input.query.limit.is_some_and(|limit| limit < self.scan.rows.len());
        let run_early_round = || is_limited.then(|| self.run_round(&Maxima::default())).transpose();
        let (early_ranking, maxima) = helpers.join(run_early_round, || essentials.find_maxima(&helpers));
        early_ranking?;
        let run_rounds = || loop {
            if let Some(ranking) = self.run_round(&maxima)? {
                return ApiResult::Ok(ranking);
            }
        };
        let compute_coverage =
            || Members::from_findings(essentials, &[], maxima.clone(), Repeats::default()).compute_coverage();
        let (ranking, coverage) = helpers.join(run_rounds, compute_coverage);
        Ok(Ranking { coverage, ..ranking? })
    }
}

pub(super) fn rank_runs(
    input: &RankingInput,
    helpers: Helpers,
    mut run_scan: RunScan,
    source: &RunSource<SharedSnapshot>,
) -> ApiResult<RankedArea> {
    let &RankingInput { store, fleet, area, query, now, filter, pruning_limits, .. } = input;
    let run_query =
        RunQuery::new((area, &run_scan.reached_region), fleet, query, now, mem::take(&mut run_scan.headers))
            .with_limits(pruning_limits);
    let threads = RunThreads { run_query: &run_query, source, retractions: &fleet.retractions, now, helpers };
    let has_distinct_kind =
        query.kinds.as_ref().is_none_or(|kinds| kinds.iter().any(|kind| fleet.model.is_distinct(Some(*kind))));
    let prepare_points = || has_distinct_kind.then(|| run_query.get_sample_positions());
    let (surveys, corrections) = helpers.join(|| threads.survey_runs(&run_scan), prepare_points).0?;
    let is_corrected = |id_prefix: &u64| corrections.get_status(*id_prefix) != CorrectionStatus::Uncorrected;
    let (RunScan { items, scan, .. }, mut known) = (run_scan, input.create_known());
    known.supersede_ids(items.iter().map(|scanned| scanned.item.id_prefix).filter(is_corrected));
    let mut candidates = Candidates::for_area(area, fleet, query, now).with_corrections(corrections.clone());
    items.iter().for_each(|scanned| add_scanned_item(&mut candidates, &mut known, scanned));
    let request = input.get_known_request();
    let items = (!input.include.is_empty()).then_some(items);

    let has_summaries =
        query.kinds.as_ref().is_none_or(|kinds| kinds.iter().any(|kind| !fleet.model.is_distinct(Some(*kind))));
    let pruners = Pruner::create_all(&run_query, &surveys);
    let mut selection = Selection { input, threads: &threads, pruners, candidates, scan, previous_steps: None };
    let select_essentials = || threads.map_pruners(&mut selection.pruners, |pruner| pruner.select_essentials(&threads));
    let list_summaries = || if has_summaries { source.list_unheld_summaries(area, filter) } else { Ok(Vec::new()) };
    let select_newest = || request.select_newest(&threads, &surveys);
    let (essentials, (summaries, newest)) =
        helpers.join(select_essentials, || helpers.join(list_summaries, select_newest));
    let (essentials, summaries, newest) = (essentials?, summaries?, newest?);
    for (index, EssentialItems { items, covered_positions }) in essentials.iter().enumerate() {
        selection.add_items(items)?;
        if let Some(kind) = selection.pruners[index].kind {
            selection.candidates.add_covered_positions(kind, covered_positions);
        }
    }
    let omissions = selection.collect_omissions();
    known.add_omissions(&omissions);
    selection.candidates.set_omissions(omissions);

    let corrections = &*corrections;
    let compute_amounts = move || {
        let selected = essentials.iter().flat_map(|essentials| &essentials.items);
        known.supersede_ids(selected.clone().map(|selected| selected.item.id_prefix).filter(is_corrected));
        selected.for_each(|selected| known.add_match(&selected.item, selected.get_footprint(), true));
        let summaries = select_summaries(&mut known, summaries, area, filter);
        add_summaries(&mut known, store, &summaries, filter, now)?;
        let entries = essentials.into_iter().flat_map(|essentials| essentials.items).chain(newest);
        let observations =
            items.map(|items| request.collect_selection(items, entries.collect(), summaries, corrections));
        let included =
            observations.transpose()?.map(|observations| IncludedMembers::from_known(request, &observations));
        ApiResult::Ok((known.compute_amounts(), included))
    };
    let (ranking, amounts) = helpers.join(|| selection.complete_ranking(), compute_amounts);
    let (ranking, mut scan) = (ranking?, selection.scan);
    let listed_ids = ranking.items.iter().chain(&ranking.pending).map(|ranked| scan.rows[ranked.index].id_prefix);
    scan.corrections = threads.find_corrections(listed_ids.filter(is_corrected).collect())?;
    let listed = collect_payload_aliases(&scan, ranking.items.iter().map(|ranked| ranked.index));
    let (amounts, included) = amounts?;
    Ok(RankedArea { ranking, listed, scan, amounts, included })
}
