//! One item as a candidate in one tile, and lists of candidates that shrink while nothing reads them.

use std::borrow::Cow;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, SEQUENCE_LIMIT, StreamId};
use cairn_model::fleet::{Fleet, Retractions};
use cairn_model::grid::Tile;
use cairn_model::item::Item;
use cairn_model::prefetch::{prefetch_shared, prefetch_value};
use cairn_model::value::ValueModel;
use smallvec::SmallVec;

use crate::planner::level::compute_key;
use crate::planner::score::compute_priority;

/// A cell and its six neighbours.
const INLINE_CELL_COUNT: usize = 7;
const OFFSET_BITS: u32 = 9;
const SPANS_TILES: u64 = 1 << 63;
const SEQUENCE_BITS: u32 = SEQUENCE_LIMIT.ilog2();
const IS_CORRECTION: u8 = 0x80;
/// The key of a revoked robot's unconfirmed item. It has the lowest level, so the item is sent last, makes no other
/// redundant, and is evicted first.
const UNCONFIRMED_KEY: i32 = i32::MIN;

/// The members of a [`Fleet`] from which a candidate is derived.
#[derive(Clone, Copy)]
pub(super) struct Scoring<'a> {
    pub created_at: Timestamp,
    pub model: &'a ValueModel,
    pub retractions: &'a Retractions,
}

/// A loop that only reads the items overlaps their cache misses. An atomic increment would wait for each.
fn prefetch_items(items: &[Arc<Item>]) {
    items.iter().for_each(prefetch_shared);
    // The cells of an item that spans tiles are in an allocation of their own.
    std::hint::black_box(items.iter().filter_map(|item| item.cells.get_first_tile()).max());
}

impl Scoring<'_> {
    fn create_candidate(self, item: &Arc<Item>, tile: Tile) -> Candidate {
        Candidate::new(item.clone(), tile, self, item.captured_at)
    }

    fn create_candidates(self, items: &[Arc<Item>], tile: Tile) -> Vec<Candidate> {
        prefetch_items(items);
        items.iter().map(|item| self.create_candidate(item, tile)).collect()
    }
}

/// An item in one tile, with what scoring needs inline, so that a scan of a tile reads contiguous memory.
#[derive(Clone)]
pub struct Candidate {
    pub item: Arc<Item>,
    stream: StreamId,
    /// The sequence number, and above it the result of [`Self::get_flagged_kind`].
    sequence_and_kind: u32,
    pub key: i32,
    pub size_bytes: u32,
    /// The factor by which the item's gain counts: see [`compute_priority`].
    pub priority: f32,
    /// For each of the item's cells in this tile, its offset plus one in [`OFFSET_BITS`], or zero if there are more than
    /// [`INLINE_CELL_COUNT`]. [`SPANS_TILES`] is set if it has cells in other tiles too.
    cells: u64,
}

impl Candidate {
    /// The kind of `item` is one of `scoring`. It ranks as if it had been captured at `ranked_at`.
    pub(super) fn new(item: Arc<Item>, tile: Tile, scoring: Scoring<'_>, ranked_at: Timestamp) -> Self {
        let kind_index = item.kind.expect("only items of known kinds are candidates").0;
        let kind = &scoring.model.kinds[usize::from(kind_index)];
        let offsets = item.cells.list_offsets(tile);
        let inline_offsets = if offsets.len() <= INLINE_CELL_COUNT { &offsets[..] } else { &[] };
        let cells = inline_offsets.iter().rfold(0, |cells, offset| cells << OFFSET_BITS | u64::from(offset + 1));
        let flags = if item.is_correction { IS_CORRECTION } else { 0 };
        let is_unconfirmed = scoring.retractions.is_unconfirmed(item.id_prefix, item.alias.stream);
        debug_assert!(item.alias.sequence < SEQUENCE_LIMIT, "alias {} exceeds {SEQUENCE_LIMIT}", item.alias);
        Self {
            stream: item.alias.stream,
            sequence_and_kind: item.alias.sequence | u32::from(kind_index | flags) << SEQUENCE_BITS,
            key: if is_unconfirmed {
                UNCONFIRMED_KEY
            } else {
                compute_key(scoring.created_at, kind, item.importance, ranked_at)
            },
            size_bytes: item.size_bytes,
            priority: compute_priority(scoring.model, kind, item.importance),
            cells: cells | if offsets.len() < item.cells.len() { SPANS_TILES } else { 0 },
            item,
        }
    }

    pub fn alias(&self) -> Alias {
        Alias { stream: self.stream, sequence: self.sequence_and_kind % SEQUENCE_LIMIT }
    }

    /// Returns the kind's index, plus [`IS_CORRECTION`] if the item supersedes others.
    fn get_flagged_kind(&self) -> u8 {
        (self.sequence_and_kind >> SEQUENCE_BITS) as u8
    }

    pub fn kind_index(&self) -> usize {
        usize::from(self.get_flagged_kind() & !IS_CORRECTION)
    }

    /// As [`cairn_model::value::ValueModel::get_gain_rule`], without reading the item.
    pub fn is_distinct(&self, fleet: &Fleet) -> bool {
        self.get_flagged_kind() & IS_CORRECTION != 0 || fleet.model.kinds[self.kind_index()].is_distinct
    }

    /// Candidates make each other redundant only if this is equal.
    pub(super) fn get_dominance_group(&self) -> u8 {
        self.get_flagged_kind()
    }

    pub fn spans_tiles(&self) -> bool {
        self.cells & SPANS_TILES != 0
    }

    /// Starts loading the item, if some of its cells are not inline.
    pub fn prefetch_cells(&self) {
        if self.cells == 0 || self.spans_tiles() {
            prefetch_value(&self.item.cells);
        }
    }

    /// Returns the offsets of the item's cells in `tile`, which is the candidate's tile.
    #[inline]
    pub fn get_offsets(&self, tile: Tile) -> SmallVec<[u16; 16]> {
        let Some(top_bit) = (self.cells & !SPANS_TILES).checked_ilog2() else {
            return self.item.cells.list_offsets(tile);
        };
        let mut offsets = [0; 16];
        for (index, offset) in (0..).zip(&mut offsets[..INLINE_CELL_COUNT]) {
            *offset = ((self.cells >> (index * OFFSET_BITS)) as u16 % (1 << OFFSET_BITS)).wrapping_sub(1);
        }
        SmallVec::from_buf_and_len(offsets, (top_bit / OFFSET_BITS + 1) as usize)
    }
}

/// Grows `list` to the allocator's next size class, of which there are four per doubling. A node has thousands of these
/// lists, so doubling would waste much memory.
pub(super) fn append_values<T>(list: &mut Vec<T>, values: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>) {
    let values = values.into_iter();
    if list.capacity() - list.len() < values.len() {
        let min_bytes = (list.len() + values.len() + 3) * size_of::<T>();
        let class_bytes = min_bytes.next_multiple_of(min_bytes.next_power_of_two() / 8);
        list.reserve_exact(class_bytes / size_of::<T>() - list.len());
    }
    list.extend(values);
}

/// Candidates of one tile. Most ground is not in any forecast, so a list can be *collapsed* to its items, which take a
/// fifth of the memory. A read expands it again, to the same candidates. An insertion does not.
#[derive(Default)]
pub(super) struct CandidateList {
    /// Valid while `expanded` is unset.
    items: Vec<Arc<Item>>,
    expanded: OnceLock<Vec<Candidate>>,
    /// Whether it was read since the last [`Self::collapse_if_unused`].
    is_used: AtomicBool,
}

impl CandidateList {
    pub fn len(&self) -> usize {
        self.expanded.get().map_or(self.items.len(), Vec::len)
    }

    pub fn get_last_alias(&self) -> Option<Alias> {
        self.expanded.get().map_or_else(|| Some(self.items.last()?.alias), |expanded| Some(expanded.last()?.alias()))
    }

    pub fn expand(&self, tile: Tile, scoring: Scoring<'_>) -> &[Candidate] {
        self.is_used.store(true, Ordering::Relaxed);
        self.expanded.get_or_init(|| scoring.create_candidates(&self.items, tile))
    }

    pub fn read(&self, tile: Tile, scoring: Scoring<'_>) -> Cow<'_, [Candidate]> {
        self.expanded.get().map_or_else(|| scoring.create_candidates(&self.items, tile).into(), Cow::from)
    }

    pub fn expand_mut(&mut self, tile: Tile, scoring: Scoring<'_>) -> &mut Vec<Candidate> {
        let items = std::mem::take(&mut self.items);
        self.expanded.get_or_init(|| scoring.create_candidates(&items, tile));
        self.expanded.get_mut().expect("the list has just been expanded")
    }

    /// Appends `item`, which ranks as if it had been captured at `ranked_at`.
    pub fn push(&mut self, item: Arc<Item>, tile: Tile, scoring: Scoring<'_>, ranked_at: Timestamp) {
        if self.is_collapsed() && ranked_at == item.captured_at {
            append_values(&mut self.items, [item]);
        } else {
            append_values(self.expand_mut(tile, scoring), [Candidate::new(item, tile, scoring, ranked_at)]);
        }
    }

    /// If the list is collapsed, each of `candidates` must rank by its capture time.
    pub fn append(&mut self, candidates: Vec<Candidate>) {
        match self.expanded.get_mut() {
            Some(expanded) => append_values(expanded, candidates),
            None => append_values(&mut self.items, candidates.into_iter().map(|candidate| candidate.item)),
        }
    }

    /// Every candidate must rank by its capture time.
    pub fn collapse_if_unused(&mut self) {
        if std::mem::take(self.is_used.get_mut()) {
            self.items = Vec::new();
        } else {
            self.collapse();
        }
    }

    /// Every candidate must rank by its capture time.
    pub fn collapse(&mut self) {
        if let Some(mut candidates) = self.expanded.take() {
            self.items = candidates.drain(..).map(|candidate| candidate.item).collect();
        }
    }

    pub fn is_collapsed(&self) -> bool {
        self.expanded.get().is_none()
    }

    /// It leaves a collapsed list collapsed, and returns how many candidates it has removed.
    pub fn retain(
        &mut self,
        tile: Tile,
        scoring: Scoring<'_>,
        mut is_retained: impl FnMut(&Candidate) -> bool,
    ) -> usize {
        let previous_length = self.len();
        if let Some(candidates) = self.expanded.get_mut() {
            self.items = Vec::new();
            candidates.retain(is_retained);
            candidates.shrink_to(2 * candidates.len());
        } else {
            prefetch_items(&self.items);
            self.items.retain(|item| is_retained(&scoring.create_candidate(item, tile)));
            self.items.shrink_to(2 * self.items.len());
        }
        previous_length - self.len()
    }
}
