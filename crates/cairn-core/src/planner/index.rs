//! The planner's candidates, by tile.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::clock::{is_in_future, is_plausible_time};
use cairn_model::fleet::Fleet;
use cairn_model::grid::{TILE_CELL_COUNT, Tile};
use cairn_model::item::Item;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::level::{LevelScale, compute_key};
use super::score::compute_priority;

const INLINE_CELL_COUNT: usize = 9;
const SPANS_TILES: u8 = 0x80;
const IS_CORRECTION: u8 = 0x80;
const COUNT_MASK: u8 = 0x7F;
const MIN_PRUNED_LENGTH: usize = 128;
/// An item that is dated in the future ranks as this many half-lives old, so that it displaces no recent item.
const FUTURE_AGE_HALF_LIVES: f64 = 4.0;

/// An item in one tile, with what scoring needs inline, so that a scan of a tile reads contiguous memory.
#[derive(Clone)]
pub struct Candidate {
    pub item: Arc<Item>,
    stream: StreamId,
    sequence: u32,
    pub key: i32,
    pub size_bytes: u32,
    /// The factor by which the item's gain counts: see [`compute_priority`].
    pub priority: f32,
    /// The kind's index, plus [`IS_CORRECTION`] if the item supersedes others.
    kind: u8,
    /// The item's cells in this tile, up to [`COUNT_MASK`], plus [`SPANS_TILES`] if it has cells in others too.
    offset_count: u8,
    offsets: [u16; INLINE_CELL_COUNT],
}

impl Candidate {
    /// Returns `None` for an item without value: retracted, or of an unknown kind. `future_as_of` is the present time
    /// if the item is dated in the future.
    fn new(item: &Arc<Item>, tile: Tile, fleet: &Fleet, future_as_of: Option<Timestamp>) -> Option<Self> {
        let kind = fleet.model.get_kind(item.kind).filter(|_| !fleet.retractions.contains(item))?;
        let (all_offsets, mut offsets) = (compute_offsets(item, tile), [0; INLINE_CELL_COUNT]);
        offsets.iter_mut().zip(&all_offsets).for_each(|(target, offset)| *target = *offset);
        let span_flag = if all_offsets.len() < item.cells.len() { SPANS_TILES } else { 0 };
        let future_age_ms = (FUTURE_AGE_HALF_LIVES * kind.half_life_s * 1000.0) as i64;
        let ranked_at = future_as_of.map_or(item.captured_at, |now| now.saturating_sub(future_age_ms));
        Some(Self {
            item: item.clone(),
            stream: item.alias.stream,
            sequence: item.alias.sequence,
            key: compute_key(fleet, kind, item.importance, ranked_at),
            size_bytes: item.size_bytes,
            priority: compute_priority(&fleet.model, kind, item.importance),
            kind: item.kind?.0 | if item.is_correction { IS_CORRECTION } else { 0 },
            offset_count: all_offsets.len().min(COUNT_MASK.into()) as u8 | span_flag,
            offsets,
        })
    }

    pub fn alias(&self) -> Alias {
        Alias { stream: self.stream, sequence: self.sequence }
    }

    pub fn kind_index(&self) -> usize {
        usize::from(self.kind & !IS_CORRECTION)
    }

    /// As [`cairn_model::value::ValueModel::get_gain_rule`], without reading the item.
    pub fn is_distinct(&self, fleet: &Fleet) -> bool {
        self.kind & IS_CORRECTION != 0 || fleet.model.kinds[self.kind_index()].is_distinct
    }

    pub fn spans_tiles(&self) -> bool {
        self.offset_count & SPANS_TILES != 0
    }

    /// Returns the offsets of the item's cells in `tile`, which is the candidate's tile.
    pub fn get_offsets(&self, tile: Tile) -> Cow<'_, [u16]> {
        let inline = self.offsets.get(..usize::from(self.offset_count & COUNT_MASK));
        inline.map_or_else(|| compute_offsets(&self.item, tile).into_vec().into(), Cow::Borrowed)
    }
}

fn compute_offsets(item: &Item, tile: Tile) -> SmallVec<[u16; 16]> {
    item.cells.get_mask(tile).iter().collect()
}

/// Returns the distinct tiles that `item` covers.
pub fn iter_tiles(item: &Item) -> impl Iterator<Item = Tile> {
    item.cells.iter_tiles().map(|(tile, _)| tile)
}

#[derive(Default)]
struct TileCandidates {
    /// Not empty.
    candidates: Vec<Candidate>,
    /// The candidates of distinct kinds that others beat in every cell. Only a request by area selects them.
    /// Each pruning adds one batch: a wide item is in 80 tiles, and regrowing their vectors would double its memory.
    dominated: Vec<Vec<Candidate>>,
    pruned_length: usize,
}

impl TileCandidates {
    fn count_all(&self) -> usize {
        self.candidates.len() + self.dominated.iter().map(Vec::len).sum::<usize>()
    }

    /// Returns how many candidates it has removed.
    fn retain(&mut self, is_retained: impl Fn(&Candidate) -> bool) -> usize {
        let previous_count = self.count_all();
        self.candidates.retain(&is_retained);
        self.dominated.iter_mut().for_each(|batch| batch.retain(&is_retained));
        self.dominated.retain(|batch| !batch.is_empty());
        if self.candidates.is_empty() {
            self.candidates.extend(self.dominated.drain(..).flatten());
        }
        previous_count - self.count_all()
    }
}

/// The result of [`TileIndex::set_time`].
pub enum TimeChange {
    None,
    /// Items that were dated in the future now rank by their capture times.
    CandidatesRaised,
    /// Items that are now in the future may have displaced others, so the caller must rebuild the index.
    SteppedBack,
}

#[derive(Default)]
pub struct TileIndex {
    tiles: FxHashMap<Tile, TileCandidates>,
    candidate_count: usize,
    /// The node's clock. `None` if it is unknown or certainly wrong; no item then counts as dated in the future.
    now: Option<Timestamp>,
    /// The items that are dated in the future, by capture time.
    future_items: BTreeMap<(Timestamp, Alias), Arc<Item>>,
}

impl TileIndex {
    pub fn new(now: Timestamp) -> Self {
        Self { now: is_plausible_time(now).then_some(now), ..Self::default() }
    }

    /// Removes all candidates, and keeps the time.
    pub fn clear(&mut self) {
        *self = Self { now: self.now, ..Self::default() };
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
        if due.is_empty() {
            return TimeChange::None;
        }
        self.remove(&due);
        due.iter().for_each(|item| self.insert(item, fleet));
        TimeChange::CandidatesRaised
    }

    pub fn from_items<'a>(items: impl IntoIterator<Item = &'a Arc<Item>>, fleet: &Fleet) -> Self {
        let mut index = Self::default();
        items.into_iter().for_each(|item| index.insert(item, fleet));
        index
    }

    pub fn get_candidates(&self, tile: Tile) -> &[Candidate] {
        self.tiles.get(&tile).map_or(&[], |entry| &entry.candidates)
    }

    /// Returns [`Self::get_candidates`], and the dominated candidates of distinct kinds.
    pub fn iter_all_candidates(&self, tile: Tile) -> impl Iterator<Item = &Candidate> {
        self.tiles
            .get(&tile)
            .into_iter()
            .flat_map(|entry| entry.candidates.iter().chain(entry.dominated.iter().flatten()))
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
        let future_as_of = self.now.filter(|now| is_in_future(item.captured_at, *now));
        if future_as_of.is_some() {
            self.future_items.insert((item.captured_at, item.alias), item.clone());
        }
        for tile in iter_tiles(item) {
            let Some(candidate) = Candidate::new(item, tile, fleet, future_as_of) else { return };
            let entry = self.tiles.entry(tile).or_default();
            let length = entry.candidates.len();
            if length == entry.candidates.capacity() {
                entry.candidates.reserve_exact(4 + length / 2);
            }
            entry.candidates.push(candidate);
            self.candidate_count += 1;
            if length >= MIN_PRUNED_LENGTH.max(entry.pruned_length * 5 / 4) {
                let mut dominated = remove_dominated(tile, &mut entry.candidates);
                self.candidate_count -= dominated.len();
                dominated.retain(|candidate| candidate.is_distinct(fleet));
                self.candidate_count += dominated.len();
                if !dominated.is_empty() {
                    dominated.shrink_to_fit();
                    entry.dominated.push(dominated);
                }
                entry.pruned_length = entry.candidates.len();
            }
        }
    }

    pub fn remove(&mut self, items: &[Arc<Item>]) {
        let aliases: AliasSet = items.iter().map(|item| item.alias).collect();
        for item in items {
            self.future_items.remove(&(item.captured_at, item.alias));
        }
        for tile in items.iter().flat_map(|item| iter_tiles(item)).collect::<BTreeSet<_>>() {
            let Some(entry) = self.tiles.get_mut(&tile) else { continue };
            self.candidate_count -= entry.retain(|candidate| !aliases.contains(candidate.alias()));
            if entry.candidates.is_empty() {
                self.tiles.remove(&tile);
            }
        }
    }

    pub fn retain(&mut self, is_retained: impl Fn(&Candidate) -> bool) {
        self.tiles.retain(|_, entry| {
            self.candidate_count -= entry.retain(&is_retained);
            entry.candidates.shrink_to(entry.candidates.len() * 3 / 2);
            !entry.candidates.is_empty()
        });
    }

    /// Drops the candidates of the lowest level, and of further levels until at most `max_count` remain.
    pub fn remove_lowest(&mut self, scale: &LevelScale, max_count: usize) {
        let get_level = |candidate: &Candidate| usize::from(scale.to_level(candidate.kind_index(), candidate.key));
        let mut counts = [0; 256];
        let candidates =
            self.tiles.values().flat_map(|entry| entry.candidates.iter().chain(entry.dominated.iter().flatten()));
        candidates.for_each(|candidate| counts[get_level(candidate)] += 1);
        let min_level = (2..255).find(|level| counts[*level..].iter().sum::<usize>() <= max_count).unwrap_or(255);
        if counts[..min_level].iter().any(|count| *count > 0) {
            self.retain(|candidate| get_level(candidate) >= min_level);
        }
    }
}

/// Keeps the candidates that, in some cell, no other beats in both value and bytes per cell. Returns the rest.
fn remove_dominated(tile: Tile, candidates: &mut Vec<Candidate>) -> Vec<Candidate> {
    candidates.sort_by_key(|candidate| (candidate.kind, std::cmp::Reverse(candidate.key), candidate.size_bytes));
    let (mut kind, mut lowest_costs) = (0, [u32::MAX; TILE_CELL_COUNT]);
    let dominated = candidates.extract_if(.., |candidate| {
        if candidate.kind != kind {
            (kind, lowest_costs) = (candidate.kind, [u32::MAX; TILE_CELL_COUNT]);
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
