//! The planner's candidates, by tile.

mod candidate;
mod scans;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::clock::{is_in_future, is_plausible_time};
use cairn_model::fleet::{Fleet, Retractions, Role};
use cairn_model::grid::{TILE_CELL_COUNT, Tile};
use cairn_model::item::Item;
use cairn_model::value::ValueModel;
use rustc_hash::FxHashMap;

pub use self::candidate::Candidate;
use self::candidate::{CandidateList, Scoring};
use self::scans::{ScanIndex, ScanOrder};
pub use self::scans::{VisibleScan, iter_touched_tiles};
use super::level::LevelScale;
use crate::timer::Timer;

/// A list of candidates is collapsed after one to two of these periods without a read. One is longer than a pass.
const COLLAPSE_PERIOD_MS: i64 = 600_000;
/// The same on a robot, which reads the same lists at each pass, and has one in each period.
const ROBOT_COLLAPSE_PERIOD_MS: i64 = 2_400_000;
const MIN_PRUNED_LENGTH: usize = 128;
/// An item that is dated in the future ranks as this many half-lives old, so that it displaces no recent item.
const FUTURE_AGE_HALF_LIVES: f64 = 4.0;

/// Returns the distinct tiles that `item` covers.
pub fn iter_tiles(item: &Item) -> impl Iterator<Item = Tile> {
    item.cells.iter_tiles().map(|(tile, _)| tile)
}

/// Returns the capture time by which `item` ranks. `now` is that of [`TileIndex`].
fn get_ranked_time(model: &ValueModel, item: &Item, now: Option<Timestamp>) -> Timestamp {
    match now.filter(|now| is_in_future(item.captured_at, *now)).zip(model.get_kind(item.kind)) {
        Some((now, kind)) => now.saturating_sub((FUTURE_AGE_HALF_LIVES * kind.half_life_s * 1000.0) as i64),
        None => item.captured_at,
    }
}

#[derive(Default)]
struct TileCandidates {
    /// Not empty.
    candidates: CandidateList,
    /// The distinct candidates that others beat in every cell, which a request by area still selects. Most tiles have none.
    dominated: Option<Box<CandidateList>>,
    pruned_length: usize,
}

impl TileCandidates {
    /// Returns how many candidates it has removed.
    fn retain(&mut self, tile: Tile, scoring: Scoring<'_>, mut is_retained: impl FnMut(&Candidate) -> bool) -> usize {
        let mut removed_count = self.candidates.retain(tile, scoring, &mut is_retained);
        removed_count += self.dominated.as_mut().map_or(0, |dominated| dominated.retain(tile, scoring, is_retained));
        if self.candidates.len() == 0 {
            self.candidates = self.dominated.take().map(|dominated| *dominated).unwrap_or_default();
        }
        removed_count
    }
}

/// A copy of what [`Scoring`] borrows. The index is cleared whenever a manifest changes that.
struct StoredScoring {
    created_at: Timestamp,
    model: ValueModel,
    retractions: Retractions,
}

fn get_scoring(stored: &Option<StoredScoring>) -> Scoring<'_> {
    let stored = stored.as_ref().expect("an index with a tile has its scoring");
    Scoring { created_at: stored.created_at, model: &stored.model, retractions: &stored.retractions }
}

/// Changes whenever a candidate is added to a tile or removed from it.
#[derive(Clone, Copy, PartialEq)]
pub struct TileVersion(usize, Alias);

/// The result of [`TileIndex::set_time`].
pub enum TimeChange {
    None,
    /// Items that are now in the future may have displaced others, so the caller must rebuild the index.
    SteppedBack,
}

#[derive(Default)]
pub struct TileIndex {
    tiles: FxHashMap<Tile, TileCandidates>,
    candidate_count: usize,
    scans: ScanIndex,
    /// Counts the insertions and the calls that remove.
    generation: u64,
    /// Set by the first insertion.
    scoring: Option<StoredScoring>,
    collapse_timer: Timer,
    /// The node's clock. `None` if it is unknown or certainly wrong; no item then counts as dated in the future.
    now: Option<Timestamp>,
    /// The items that are dated in the future, by capture time.
    future_items: BTreeMap<(Timestamp, Alias), Arc<Item>>,
    /// See [`crate::driver::Event::SupersessionChanged`].
    superseded: AliasSet,
}

impl TileIndex {
    pub fn new(now: Timestamp) -> Self {
        Self { now: is_plausible_time(now).then_some(now), ..Self::default() }
    }

    /// Returns `None` if `tile` has no candidates. Unlike a read of them, it leaves their list collapsed.
    pub fn get_version(&self, tile: Tile) -> Option<TileVersion> {
        let candidates = &self.tiles.get(&tile)?.candidates;
        Some(TileVersion(candidates.len(), candidates.get_last_alias()?))
    }

    /// Removes all candidates, and keeps the time and the superseded aliases.
    pub fn clear(&mut self) {
        let superseded = std::mem::take(&mut self.superseded);
        *self = Self { now: self.now, superseded, generation: self.generation + 1, ..Self::default() };
    }

    pub fn generation(&self) -> u64 {
        self.generation
    }

    /// Excludes `superseded` from later insertions.
    pub fn set_superseded(&mut self, superseded: AliasSet) {
        self.superseded = superseded;
    }

    pub fn set_time(&mut self, now: Timestamp, fleet: &Fleet) -> TimeChange {
        let previous = std::mem::replace(&mut self.now, is_plausible_time(now).then_some(now));
        if self.now.is_some() && previous.is_none_or(|previous| is_in_future(previous, now)) {
            return TimeChange::SteppedBack;
        }
        let mut due = Vec::new();
        while let Some(entry) = self.future_items.first_entry()
            && !self.now.is_some_and(|now| is_in_future(entry.key().0, now))
        {
            due.push(entry.remove());
        }
        if !due.is_empty() {
            self.remove(&due);
            due.iter().for_each(|item| self.insert(item, fleet));
        }
        TimeChange::None
    }

    /// Frees most of the memory of the lists that a node of `role` has not read for a while.
    pub fn collapse_unused(&mut self, role: Role, now: Timestamp) {
        let period_ms = if role == Role::Robot { ROBOT_COLLAPSE_PERIOD_MS } else { COLLAPSE_PERIOD_MS };
        if !self.collapse_timer.poll(now, period_ms) {
            return;
        }
        self.scans.clear_unused_results();
        let future_tiles: BTreeSet<_> = self.future_items.values().flat_map(|item| iter_tiles(item)).collect();
        for (_, entry) in self.tiles.iter_mut().filter(|(tile, _)| !future_tiles.contains(tile)) {
            entry.candidates.collapse_if_unused();
            entry.dominated.iter_mut().for_each(|dominated| dominated.collapse_if_unused());
        }
    }

    pub fn from_items<'a>(items: impl IntoIterator<Item = &'a Arc<Item>>, fleet: &Fleet) -> Self {
        let mut index = Self::default();
        items.into_iter().for_each(|item| index.insert(item, fleet));
        index
    }

    pub fn get_candidates(&self, tile: Tile) -> &[Candidate] {
        self.tiles.get(&tile).map_or(&[], |entry| entry.candidates.expand(tile, get_scoring(&self.scoring)))
    }

    /// As [`Self::get_candidates`], for a caller that keeps what it needs. It leaves a collapsed list collapsed.
    pub fn read_candidates(&self, tile: Tile) -> Cow<'_, [Candidate]> {
        self.tiles.get(&tile).map(|entry| entry.candidates.read(tile, get_scoring(&self.scoring))).unwrap_or_default()
    }

    /// Returns [`Self::get_candidates`], and the dominated candidates that are distinct.
    pub fn iter_all_candidates(&self, tile: Tile) -> impl Iterator<Item = &Candidate> {
        let dominated = self.tiles.get(&tile).and_then(|entry| entry.dominated.as_ref());
        let dominated = dominated.map(|dominated| dominated.expand(tile, get_scoring(&self.scoring)));
        self.get_candidates(tile).iter().chain(dominated.unwrap_or_default())
    }

    /// Returns the items of kinds that are not distinct which touch `tile`. Some that others hide are left out.
    pub fn get_scans(&self, tile: Tile) -> &[Arc<Item>] {
        self.scans.get_items(tile)
    }

    /// Returns those of [`Self::get_scans`] that have ground of which they are the most valuable.
    pub fn get_visible_scans(&self, tile: Tile) -> &[VisibleScan] {
        if self.scoring.is_none() {
            return &[];
        }
        self.scans.get_visible(tile, ScanOrder { scoring: get_scoring(&self.scoring), now: self.now })
    }

    /// Returns the tiles in ascending order.
    pub fn list_tiles(&self) -> Vec<Tile> {
        let mut tiles: Vec<_> = self.tiles.keys().copied().collect();
        tiles.sort_unstable();
        tiles
    }

    pub fn count_candidates(&self) -> usize {
        self.candidate_count
    }

    pub fn insert(&mut self, item: &Arc<Item>, fleet: &Fleet) {
        self.generation += 1;
        if self.now.is_some_and(|now| is_in_future(item.captured_at, now)) {
            self.future_items.insert((item.captured_at, item.alias), item.clone());
        }
        // An item that is retracted, superseded, or of an unknown kind, has no value.
        let has_value = !fleet.retractions.contains(item) && !self.superseded.contains(item.alias);
        let Some(kind) = fleet.model.get_kind(item.kind).filter(|_| has_value) else { return };
        let ranked_at = get_ranked_time(&fleet.model, item, self.now);
        if self.scoring.as_ref().is_none_or(|stored| stored.model.kinds.len() < fleet.model.kinds.len()) {
            // Temporary indexes are frequent, so the retracted ids, which may be thousands, are not copied.
            let Retractions { unconfirmed_sources, stream_sources, .. } = &fleet.retractions;
            let retractions = Retractions {
                unconfirmed_sources: unconfirmed_sources.clone(),
                stream_sources: stream_sources.clone(),
                ..Retractions::default()
            };
            self.scoring =
                Some(StoredScoring { created_at: fleet.created_at, model: fleet.model.clone(), retractions });
        }
        let scoring = get_scoring(&self.scoring);
        if !kind.is_distinct {
            self.scans.insert(item, ScanOrder { scoring, now: self.now });
        }
        for tile in iter_tiles(item) {
            let entry = self.tiles.entry(tile).or_default();
            let length = entry.candidates.len();
            entry.candidates.push(item.clone(), tile, scoring, ranked_at);
            self.candidate_count += 1;
            if length >= MIN_PRUNED_LENGTH.max(entry.pruned_length * 5 / 4) {
                let was_collapsed = entry.candidates.is_collapsed();
                let candidates = entry.candidates.expand_mut(tile, scoring);
                let mut dominated = remove_dominated(tile, candidates);
                entry.pruned_length = candidates.len();
                self.candidate_count -= dominated.len();
                dominated.retain(|candidate| candidate.is_distinct(fleet));
                self.candidate_count += dominated.len();
                let dominated_list = entry.dominated.get_or_insert_default();
                if !self.future_items.is_empty() {
                    dominated_list.expand_mut(tile, scoring);
                }
                dominated_list.append(dominated);
                if was_collapsed {
                    entry.candidates.collapse();
                }
            }
        }
    }

    pub fn remove(&mut self, items: &[Arc<Item>]) {
        self.generation += u64::from(!items.is_empty());
        let aliases: AliasSet = items.iter().map(|item| item.alias).collect();
        for item in items {
            self.future_items.remove(&(item.captured_at, item.alias));
        }
        self.scans.remove(items, &aliases);
        for tile in items.iter().flat_map(|item| iter_tiles(item)).collect::<BTreeSet<_>>() {
            let Some(entry) = self.tiles.get_mut(&tile) else { continue };
            self.candidate_count -=
                entry.retain(tile, get_scoring(&self.scoring), |candidate| !aliases.contains(candidate.alias()));
            if entry.candidates.len() == 0 {
                self.tiles.remove(&tile);
            }
        }
    }

    pub fn retain(&mut self, mut is_retained: impl FnMut(&Candidate) -> bool) {
        self.scans.retain(|item, tile| {
            is_retained(&ScanOrder { scoring: get_scoring(&self.scoring), now: self.now }.create_candidate(item, tile))
        });
        self.retain_candidates(is_retained);
    }

    fn retain_candidates(&mut self, mut is_retained: impl FnMut(&Candidate) -> bool) {
        self.generation += 1;
        self.tiles.retain(|tile, entry| {
            self.candidate_count -= entry.retain(*tile, get_scoring(&self.scoring), &mut is_retained);
            entry.candidates.len() > 0
        });
    }

    /// Drops the candidates of the lowest level, and of further levels until at most `max_count` remain.
    pub fn remove_lowest(&mut self, scale: &LevelScale, max_count: usize) {
        let get_level = |candidate: &Candidate| usize::from(scale.to_level(candidate.kind_index(), candidate.key));
        let mut counts = [0; 256];
        if self.candidate_count > max_count {
            self.retain_candidates(|candidate| {
                counts[get_level(candidate)] += 1;
                true
            });
        }
        let min_level = (2..255).find(|level| counts[*level..].iter().sum::<usize>() <= max_count).unwrap_or(255);
        self.retain(|candidate| get_level(candidate) >= min_level);
    }
}

/// Keeps the candidates that, in some cell, no other beats in both value and bytes per cell. Returns the rest.
fn remove_dominated(tile: Tile, candidates: &mut Vec<Candidate>) -> Vec<Candidate> {
    candidates.sort_by_key(|candidate| {
        (candidate.get_dominance_group(), std::cmp::Reverse(candidate.key), candidate.size_bytes)
    });
    let (mut kind, mut lowest_costs) = (0, [u32::MAX; TILE_CELL_COUNT]);
    let dominated = candidates.extract_if(.., |candidate| {
        if candidate.get_dominance_group() != kind {
            (kind, lowest_costs) = (candidate.get_dominance_group(), [u32::MAX; TILE_CELL_COUNT]);
        }
        let offsets = candidate.get_offsets(tile);
        let cost = candidate.size_bytes / offsets.len() as u32;
        let mut is_retained = false;
        for &offset in offsets.iter() {
            let lowest_cost = &mut lowest_costs[usize::from(offset)];
            is_retained |= cost < *lowest_cost;
            *lowest_cost = cost.min(*lowest_cost);
        }
        !is_retained
    });
    dominated.collect()
}
