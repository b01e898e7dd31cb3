//! The difference between the answer at a cursor and the answer now.

use std::collections::BTreeSet;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::clock::is_in_future;
use cairn_model::fleet::Fleet;
use cairn_model::item::Item;
use cairn_model::observation::ObservationId;
use cairn_model::ranking::{Candidates, Members, Query, Ranking};
use cairn_store::{ChangeCandidate, ChangeRequest, ChangeScan, Holding, StoredCorrection, WatchedArea};

use crate::NodeHandle;
use crate::api::answer_cursor::AnswerCursor;
use crate::api::concurrency::WorkMeter;
use crate::api::convert::iter_successors;
use crate::api::matches::{Matches, convert_corrections, find_matches, load_matches};
use crate::api::problem::ApiResult;

pub struct Changes {
    /// The new and the changed entries.
    pub matches: Matches,
    pub removed_ids: Vec<ObservationId>,
    /// `matches` is the whole answer.
    pub is_reset: bool,
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.matches.keys.is_empty() && self.removed_ids.is_empty() && !self.is_reset
    }
}

pub struct ChangeFinder<'a> {
    pub node: &'a NodeHandle,
    pub watched: &'a WatchedArea,
    pub query: &'a Query,
    /// That of the present rules.
    pub fleet: &'a Fleet,
    pub now: Timestamp,
}

impl ChangeFinder<'_> {
    /// Returns a reset without `cursor`, and if the changes since it are unknown.
    pub fn find_changes(&self, cursor: Option<&AnswerCursor>) -> ApiResult<Changes> {
        if let Some(cursor) = cursor.filter(|cursor| cursor.rules.fleet.model == self.fleet.model)
            && let Some(changes) = if cursor.since == self.query.since {
                self.compare_answers(cursor)?
            } else {
                self.compare_periods(cursor)?
            }
        {
            return Ok(changes);
        }
        let (matches, _) =
            find_matches(self.node, self.fleet, &self.watched.area, self.query, self.now, &WorkMeter::default())?;
        Ok(Changes { matches, removed_ids: Vec::new(), is_reset: true })
    }

    /// For a `cursor` with another `since`. Returns empty changes if the answer has the same entries as at `cursor`, so that
    /// a client whose `since` follows its clock still waits, and otherwise `None`.
    fn compare_periods(&self, cursor: &AnswerCursor) -> ApiResult<Option<Changes>> {
        let earlier_query = Query { since: cursor.since, ..self.query.clone() };
        let find_answer =
            |query| find_matches(self.node, self.fleet, &self.watched.area, query, self.now, &WorkMeter::default());
        let ((mut matches, _), (earlier, _)) = (find_answer(self.query)?, find_answer(&earlier_query)?);
        if list_entries(&matches) != list_entries(&earlier) {
            return Ok(None);
        }
        // The next cursor is that of `matches`, so this check of the time since `cursor` must follow it.
        let changes = ChangeFinder { query: &earlier_query, ..*self }.compare_answers(cursor)?;
        matches.keys.clear();
        matches.ranking = Ranking::default();
        Ok(changes.filter(Changes::is_empty).map(|changes| Changes { matches, ..changes }))
    }

    /// Returns `None` also in the rare case that a changed payload is deleted during the call.
    fn compare_answers(&self, cursor: &AnswerCursor) -> ApiResult<Option<Changes>> {
        let earlier_fleet = &cursor.rules.fleet;
        let mut deletions = self.node.get_snapshot().pending_deletions.clone();
        // Otherwise each check would take these for new, fail to read them, and reset the answer.
        let unreadable = self.node.store().list_unreadable_sole_copies().intersection(&cursor.excluded_payloads);
        if !unreadable.is_empty() {
            Arc::make_mut(&mut deletions).insert_all(&unreadable);
        }
        let request = ChangeRequest {
            watched: self.watched,
            query: self.query,
            fleet: self.fleet,
            cursor: cursor.last_arrival,
            earlier_retractions: (!std::ptr::eq(earlier_fleet, self.fleet)).then_some(&earlier_fleet.retractions),
            deleted_payloads: &deletions,
            earlier_deleted_payloads: &cursor.excluded_payloads,
            times: [cursor.ranked_at, self.now],
            includes_unchanged: cursor.has_other_times,
        };
        let Some(ChangeScan { mut scan, candidates, earlier_corrections }) = self.node.store().scan_changes(request)?
        else {
            return Ok(None);
        };
        let earlier = self.rank_state(
            &candidates,
            |candidate| candidate.earlier_holding,
            earlier_fleet,
            cursor.ranked_at,
            &earlier_corrections,
        );
        let mut ranking =
            self.rank_state(&candidates, |candidate| candidate.holding, self.fleet, self.now, &scan.corrections);
        let [earlier_lists, lists] = [&earlier, &ranking].map(|ranking| find_lists(ranking, candidates.len()));
        let is_changed = |index: usize| {
            let Item { id_prefix, alias, captured_at, .. } = candidates[index].item;
            let is_unconfirmed = |fleet: &Fleet| fleet.retractions.is_unconfirmed(id_prefix, alias.stream);
            cursor.has_other_times
                || earlier_lists[index] != lists[index]
                || is_unconfirmed(earlier_fleet) != is_unconfirmed(self.fleet)
                || is_in_future(captured_at, cursor.ranked_at) != is_in_future(captured_at, self.now)
                || iter_successors(&earlier_corrections, id_prefix).ne(iter_successors(&scan.corrections, id_prefix))
        };
        ranking.items.retain(|ranked| is_changed(ranked.index));
        ranking.pending.retain(|ranked| is_changed(ranked.index));

        let removed_indexes: Vec<_> =
            (0..candidates.len()).filter(|index| earlier_lists[*index].is_some() && lists[*index].is_none()).collect();
        let removed_keys = self.node.store().load_headers(&mut scan, &removed_indexes)?;
        let removed_ids: Option<_> =
            removed_keys.into_iter().map(|key| Some(scan.headers.get_header(key?).0)).collect();
        let matches = load_matches(self.node, ranking, scan, &deletions, self.now)?.ok();
        Ok(matches.zip(removed_ids).map(|(matches, removed_ids)| Changes { matches, removed_ids, is_reset: false }))
    }

    fn rank_state(
        &self,
        candidates: &[ChangeCandidate],
        get_holding: impl Fn(&ChangeCandidate) -> Option<Holding>,
        fleet: &Fleet,
        now: Timestamp,
        corrections: &[StoredCorrection],
    ) -> Ranking {
        if candidates.is_empty() {
            return Ranking::default();
        }
        let mut ranked = Candidates::for_area(&self.watched.area, fleet, self.query, now);
        for candidate in candidates {
            match get_holding(candidate) {
                Some(Holding::Payload) => ranked.add_item(&candidate.item, candidate.get_footprint()),
                Some(Holding::Header) => ranked.add_header(&candidate.item, candidate.get_footprint()),
                None => ranked.skip_index(),
            }
        }
        Members::new(ranked, &convert_corrections(corrections)).rank_items()
    }
}

/// Returns each entry's id, and whether it is in `features`.
fn list_entries(matches: &Matches) -> BTreeSet<(ObservationId, bool)> {
    let ids = matches.keys.iter().map(|key| matches.scan.headers.get_header(*key).0);
    ids.enumerate().map(|(index, id)| (id, index < matches.ranking.items.len())).collect()
}

/// Returns for each candidate whether `ranking` has it in `features`, in `pending`, or in neither.
fn find_lists(ranking: &Ranking, candidate_count: usize) -> Vec<Option<Holding>> {
    let mut lists = vec![None; candidate_count];
    ranking.items.iter().for_each(|ranked| lists[ranked.index] = Some(Holding::Payload));
    ranking.pending.iter().for_each(|ranked| lists[ranked.index] = Some(Holding::Header));
    lists
}
