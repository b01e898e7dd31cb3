//! The items that match a query, with the slots that they cover, and which of them belong in the answer.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::corrections::{Correction, CorrectionGraph, CorrectionStatus};
use super::repeats::{Extent, find_repeats};
use super::slots::SlotWord;
use super::steps::Contender;
use super::{KindCoverage, Omissions, PREFETCHED_COUNT, Query, Selection};
use crate::Timestamp;
use crate::clock::is_in_future;
use crate::executor::{Executor, SerialExecutor};
use crate::fleet::{Fleet, NodeId};
use crate::footprint::Footprint;
use crate::grid::{Cell, CellMask, Position, Region, Tile};
use crate::item::Item;
use crate::query_area::{QueryArea, RESERVED_ITEM_COUNT};
use crate::shape::cover::{GroundSample, StackedFootprint, mark_visible};
use crate::shape::disc_filter::DiscFilter;
use crate::shape::{Figures, Shape};
use crate::value::{GainRule, Kind, KindId, ValueModel};

/// The only observation of a cell adds value however old it is, so decay must not underflow to zero.
pub fn prevent_underflow(kind: &Kind, cell_value: f64) -> f64 {
    if kind.weight > 0.0 { cell_value.max(f64::MIN_POSITIVE) } else { 0.0 }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Membership {
    /// Every answer lists it unless a limit excludes it: it is of a distinct kind, corrects another observation, is
    /// dated in the future, has a correction that the answer lacks, or is the most valuable item in a slot or on some of
    /// the queried ground.
    Required,
    /// More valuable items cover all its slots and all its ground.
    Redundant,
    /// Another candidate, whose payload is held, corrects it.
    Superseded,
}

/// It copies what the ranking needs of its item, because reading items in rank order would miss the cache.
#[derive(Clone)]
pub struct Candidate {
    /// As [`super::RankedItem::index`].
    pub index: u32,
    pub id_prefix: u64,
    pub captured_at: Timestamp,
    /// Its age is unknown, so it makes no other item redundant or superseded.
    pub is_in_future: bool,
    /// See [`crate::fleet::Retractions::is_unconfirmed`]. It adds no value, follows the other items and covers nothing.
    pub is_unconfirmed: bool,
    /// It is of a kind that is not distinct, and has a correction, listed or not. It then hides and covers nothing.
    is_corrected_scan: bool,
    pub kind: Option<KindId>,
    pub source: NodeId,
    pub size_bytes: u32,
    pub cell_value: f64,
    /// See [`crate::value::Kind::compute_precedence`].
    precedence: f64,
    slot_count: u32,
    pub gain_rule: GainRule,
    /// Final after [`Candidates::assign_memberships`].
    pub membership: Membership,
    /// False if the item only intersects the queried ground. Its one slot is then outside the region.
    covers_region: bool,
    /// What it adds to the empty set.
    own_value: f64,
    /// Its part of [`Candidates::words`].
    word_range: Range<u32>,
    /// Its footprint in [`Ground::figures`].
    figure_index: u32,
}

impl Candidate {
    pub fn with_own_value(&self) -> Valued<'_> {
        Valued(self.own_value, self)
    }

    /// Orders by value per cell. Of equally valuable candidates, the wider one is greater.
    pub fn compare_per_cell(&self, other: &Self) -> Ordering {
        self.cell_value.total_cmp(&other.cell_value).then_with(|| self.with_own_value().cmp(&other.with_own_value()))
    }

    /// Orders the candidates of one kind by value per cell, whatever the time is. Of equal ones, the wider is greater.
    fn compare_precedence(&self, other: &Self) -> Ordering {
        let by_width = || Valued(self.slot_count.into(), self).cmp(&Valued(other.slot_count.into(), other));
        self.precedence.total_cmp(&other.precedence).then_with(by_width)
    }

    pub fn to_contender(&self) -> Contender {
        let &Self { kind, membership, gain_rule, cell_value, slot_count, captured_at, size_bytes, .. } = self;
        let (source, is_unconfirmed) = (Some(self.source), self.is_unconfirmed);
        Contender {
            kind,
            membership,
            gain_rule,
            cell_value,
            slot_count,
            captured_at,
            size_bytes,
            source,
            is_unconfirmed,
        }
    }

    /// `is_held` is false for a pending item.
    fn apply_status(&mut self, status: CorrectionStatus, is_held: bool, model: &ValueModel) {
        let is_scan = self.kind.is_some() && !model.is_distinct(self.kind);
        self.is_corrected_scan = is_held && is_scan && status != CorrectionStatus::Uncorrected;
        if status == CorrectionStatus::Superseded {
            self.membership = Membership::Superseded;
        } else if self.is_corrected_scan {
            self.membership = Membership::Required;
            self.scale_value(0.0);
        }
    }

    fn scale_value(&mut self, factor: f64) {
        self.cell_value *= factor;
        self.own_value *= factor;
    }
}

/// A candidate with a value, by which it is ordered. Ties are decided independently of the input order.
#[derive(Clone, Copy)]
pub struct Valued<'a>(pub f64, pub &'a Candidate);

impl Ord for Valued<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        let get_tie_key = |Self(_, candidate): &Self| (candidate.captured_at, candidate.id_prefix, candidate.index);
        self.0.total_cmp(&other.0).then_with(|| get_tie_key(self).cmp(&get_tie_key(other)))
    }
}

impl PartialOrd for Valued<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Valued<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Valued<'_> {}

/// The slots of one kind in one tile.
#[derive(Clone)]
struct TileSlots {
    region_mask: CellMask,
    /// The index of the first of its consecutive words, once an item covers one.
    first_word_index: Option<u32>,
}

/// The queried ground, with the footprints of [`Candidates::entries`].
#[derive(Clone)]
struct Ground<'a> {
    shape: &'a Shape,
    figures: Figures,
}

/// The indexes in [`Candidates::entries`] of the maxima.
#[derive(Clone, Default)]
pub struct Maxima(Vec<usize>);

/// The result of [`find_repeats`] for [`Candidates::entries`].
#[derive(Default)]
pub struct Repeats(Vec<(usize, f64)>);

/// Takes items one at a time, so that a caller need not keep them. Each addition takes the next index, from 0.
#[derive(Clone)]
pub struct Candidates<'a> {
    region: &'a Region,
    /// `None` if only cells are known.
    ground: Option<Ground<'a>>,
    pub(super) fleet: &'a Fleet,
    pub(super) query: &'a Query,
    now: Timestamp,
    /// By [`Candidate::index`].
    extents: Vec<Extent>,
    /// The items whose payloads are held.
    pub(super) entries: Vec<Candidate>,
    /// The items of which only the header is held. They have no words.
    pub(super) pending: Vec<Candidate>,
    words: Vec<SlotWord>,
    /// The number of different [`SlotWord::index`] values in use.
    word_count: u32,
    slots_by_tile: FxHashMap<(Tile, Option<KindId>), TileSlots>,
    pub(super) corrections: Arc<CorrectionGraph>,
    omissions: Omissions,
    /// Each with its index in [`Ground::figures`].
    covered_points: Vec<(KindId, u32)>,
}

impl<'a> Candidates<'a> {
    pub fn for_area(area: &'a QueryArea, fleet: &'a Fleet, query: &'a Query, now: Timestamp) -> Self {
        let ground = Ground { shape: area.shape(), figures: Figures::new(area.shape()) };
        Self { ground: Some(ground), ..Self::for_region(area.region(), fleet, query, now) }
    }

    /// Reserves memory for [`RESERVED_ITEM_COUNT`] items, unless it has one.
    pub fn reserve_items(&mut self) {
        let count = if self.extents.is_empty() { RESERVED_ITEM_COUNT } else { 0 };
        self.extents.reserve(count);
        self.entries.reserve(count);
        self.words.reserve(count);
        self.ground.iter_mut().for_each(|ground| ground.figures.reserve_discs(count));
    }

    /// Cells alone then decide which items are redundant, and every `covered_share` is 0.
    pub(super) fn for_region(region: &'a Region, fleet: &'a Fleet, query: &'a Query, now: Timestamp) -> Self {
        Self {
            region,
            fleet,
            query,
            now,
            ground: None,
            extents: Vec::new(),
            entries: Vec::new(),
            pending: Vec::new(),
            words: Vec::new(),
            word_count: 0,
            slots_by_tile: FxHashMap::default(),
            corrections: Arc::default(),
            omissions: Omissions::default(),
            covered_points: Vec::new(),
        }
    }

    /// For a caller that knows the corrections of all matches before it adds the first. It need not add every successor.
    #[must_use]
    pub fn with_corrections(self, corrections: Arc<CorrectionGraph>) -> Self {
        Self { corrections, ..self }
    }

    /// Adds an item whose payload is held and whose footprint matches the queried ground, once per id. If it covers no
    /// cell of the region, it is ranked by the cell of its position. A filtered or retracted item only takes an index.
    pub fn add_item(&mut self, item: &Item, footprint: Footprint) {
        let Some(mut candidate) = self.build_candidate(item, footprint) else { return };
        candidate.apply_status(self.corrections.get_status(item.id_prefix), true, &self.fleet.model);
        if let Some(Ground { figures, .. }) = &mut self.ground {
            candidate.figure_index = match footprint.outline {
                Some(outline) => figures.add_shape(&outline.to_shape()),
                None => figures.add_disc(footprint.position.to_coord(), footprint.radius_m),
            };
        }
        // Wide footprints that contain the whole region share one copy of its words.
        if let Some(previous) = self.entries.last()
            && self.get_words(previous) == self.get_words(&candidate)
        {
            self.words.truncate(candidate.word_range.start as usize);
            candidate.word_range = previous.word_range.clone();
        }
        self.entries.push(candidate);
    }

    /// As [`Self::add_item`], for an item of which the header is held. It is ignored if its payload is added too.
    pub fn add_header(&mut self, item: &Item, footprint: Footprint) {
        let word_length = self.words.len();
        let candidate = self.build_candidate(item, footprint);
        self.words.truncate(word_length);
        let Some(mut candidate) = candidate else { return };
        candidate.apply_status(self.corrections.get_status(item.id_prefix), false, &self.fleet.model);
        self.pending.push(Candidate { word_range: 0..0, ..candidate });
    }

    /// Sets the totals of the matches that are not added. The ranking is right only if [`super::Steps`] rules all of them out.
    pub fn set_omissions(&mut self, omissions: Omissions) {
        self.omissions = omissions;
    }

    /// Counts `positions` in the `covered_share` of `kind`. They are sample points that omitted items cover.
    pub fn add_covered_positions(&mut self, kind: KindId, positions: &[Position]) {
        /// More than the rounding of a position, and less than its distance from the boundary of a footprint that marks it.
        const RADIUS_M: f64 = 0.04;
        if let Some(Ground { figures, .. }) = &mut self.ground {
            let indexes = positions.iter().map(|position| figures.add_disc(position.to_coord(), RADIUS_M));
            self.covered_points.extend(indexes.map(|index| (kind, index)));
        }
    }

    /// Returns by kind how many omitted items an answer without limits would list.
    fn iter_listable_omissions(&self) -> impl Iterator<Item = usize> {
        let lists_all = self.query.selection == Selection::All;
        self.omissions
            .by_kind
            .iter()
            .map(move |amount| if lists_all { amount.item_count } else { amount.required_count })
    }

    /// Returns the number and the size of the required candidates, omitted ones included.
    pub(super) fn sum_required(&self) -> (usize, u64) {
        let omitted = self.omissions.by_kind.iter().map(|amount| (amount.required_count, amount.required_bytes));
        let amounts = self.iter_required().map(|entry| (1, entry.size_bytes.into())).chain(omitted);
        amounts.fold((0, 0), |(count, bytes), amount| (count + amount.0, bytes + amount.1))
    }

    /// Returns whether an answer without limits would list an omitted item.
    pub(super) fn omits_listable_items(&self) -> bool {
        let lists_all = self.query.selection == Selection::All;
        (lists_all && self.omissions.unknown_kind_count > 0) || self.iter_listable_omissions().any(|count| count > 0)
    }

    pub fn skip_index(&mut self) {
        self.extents.push(Extent::default());
    }

    fn build_candidate(&mut self, item: &Item, footprint: Footprint) -> Option<Candidate> {
        let index = self.extents.len() as u32;
        self.extents.push(Extent::new(footprint));
        if !self.query.matches_item(item) || self.fleet.retractions.contains(item) {
            return None;
        }
        let model = &self.fleet.model;
        let start = self.words.len();
        for (tile, mask) in item.cells.iter_tiles() {
            self.append_words(tile, item.kind, |region_mask| mask & region_mask);
        }
        let covers_region = self.words.len() > start;
        if !covers_region {
            let (tile, offset) = Cell::from_position(item.position, model.resolution).split();
            self.append_words(tile, item.kind, |_| CellMask::from_iter([offset]));
        }
        let slot_count: u32 = self.words[start..].iter().map(|word| word.bits.count_ones()).sum();
        let kind = model.get_kind(item.kind);
        let cell_value = kind.map_or(0.0, |kind| prevent_underflow(kind, model.compute_value(item, self.now)));
        let gain_rule = model.get_gain_rule(item).unwrap_or(GainRule::REDUNDANT);
        let is_in_future = is_in_future(item.captured_at, self.now);
        let is_required = gain_rule == GainRule::DISTINCT || (is_in_future && kind.is_some());
        Some(Candidate {
            index,
            id_prefix: item.id_prefix,
            captured_at: item.captured_at,
            is_in_future,
            is_unconfirmed: self.fleet.retractions.is_unconfirmed(item.id_prefix, item.alias.stream),
            is_corrected_scan: false,
            kind: item.kind,
            source: item.alias.stream.source(),
            size_bytes: item.size_bytes,
            cell_value,
            precedence: kind.map_or(0.0, |kind| kind.compute_precedence(item.importance.into(), item.captured_at)),
            slot_count,
            gain_rule,
            membership: if is_required { Membership::Required } else { Membership::Redundant },
            covers_region,
            own_value: f64::from(slot_count) * cell_value,
            word_range: start as u32..self.words.len() as u32,
            figure_index: 0,
        })
    }

    /// `select_cells` receives the region's cells in `tile`, and returns the cells whose slots to append.
    fn append_words(&mut self, tile: Tile, kind: Option<KindId>, select_cells: impl FnOnce(CellMask) -> CellMask) {
        let slots = self.slots_by_tile.entry((tile, kind)).or_insert_with(|| TileSlots {
            region_mask: self.region.tiles.get(&tile).copied().unwrap_or_default(),
            first_word_index: None,
        });
        let mask = select_cells(slots.region_mask);
        if mask.is_empty() {
            return;
        }
        let first_index = *slots.first_word_index.get_or_insert(self.word_count);
        self.word_count = self.word_count.max(first_index + mask.0.len() as u32);
        let words = (first_index..).zip(mask.0).map(|(index, bits)| SlotWord { index, bits });
        self.words.extend(words.filter(|word| word.bits != 0));
    }

    pub(super) fn iter_required(&self) -> impl Iterator<Item = &Candidate> {
        self.entries.iter().filter(|entry| entry.membership == Membership::Required)
    }

    /// See [`Extent::get_bucket_key`].
    pub(super) fn get_repeat_bucket(&self, candidate: &Candidate) -> u64 {
        self.extents[candidate.index as usize].get_bucket_key(candidate.kind, candidate.is_in_future)
    }

    /// Returns the index of the first word of each kind in each tile.
    pub(super) fn iter_first_words(&self) -> impl Iterator<Item = ((Tile, Option<KindId>), u32)> {
        self.slots_by_tile.iter().filter_map(|(key, slots)| Some((*key, slots.first_word_index?)))
    }

    pub(super) fn count_indexes(&self) -> usize {
        self.extents.len()
    }

    pub(super) fn count_words(&self) -> usize {
        self.word_count as usize
    }

    pub(super) fn get_words(&self, candidate: &Candidate) -> &[SlotWord] {
        &self.words[candidate.word_range.start as usize..candidate.word_range.end as usize]
    }

    /// Loads `candidates` and their words into the processor's cache together, so that their misses overlap.
    pub(super) fn prefetch_candidates<'b>(&self, candidates: impl Iterator<Item = &'b Candidate>) {
        let read_sample = |candidate: &Candidate| {
            self.words[candidate.word_range.start as usize].bits
                ^ candidate.cell_value.to_bits()
                ^ candidate.membership as u64
        };
        std::hint::black_box(candidates.fold(0, |checksum, candidate| checksum ^ read_sample(candidate)));
    }

    fn apply_corrections(&mut self, corrections: &[Correction]) {
        let held = self.entries.iter().filter(|entry| !entry.is_in_future && entry.kind.is_some());
        self.corrections = Arc::new(CorrectionGraph::new(corrections, held.map(|entry| entry.id_prefix)));
        for (candidates, is_held) in [(&mut self.entries, true), (&mut self.pending, false)] {
            for candidate in candidates {
                candidate.apply_status(self.corrections.get_status(candidate.id_prefix), is_held, &self.fleet.model);
            }
        }
    }

    /// It depends only on the calls of [`Self::add_item`].
    pub fn find_repeats(&self, executor: &impl Executor) -> Repeats {
        Repeats(find_repeats(&self.entries, &self.extents, |_| true, executor))
    }

    /// As [`find_repeats`]. The values of the pending items never include the result.
    pub(super) fn find_pending_repeats(&self, is_selected: impl Fn(&Candidate) -> bool) -> Vec<(usize, f64)> {
        find_repeats(&self.pending, &self.extents, is_selected, &SerialExecutor::UNDIVIDED)
    }

    /// Sets each candidate's `membership` and final value. `maxima` and `repeats` precede the corrections, so each is found
    /// again if one of its candidates is corrected.
    pub(super) fn assign_memberships(&mut self, corrections: &[Correction], mut maxima: Maxima, mut repeats: Repeats) {
        if !self.pending.is_empty() {
            let held: FxHashSet<_> = self.entries.iter().map(|entry| entry.id_prefix).collect();
            self.pending.retain(|entry| !held.contains(&entry.id_prefix));
        }
        if !corrections.is_empty() {
            self.apply_corrections(corrections);
            if self.entries.iter().any(|entry| entry.is_corrected_scan) {
                maxima = self.find_maxima(&SerialExecutor::UNDIVIDED);
            }
            let is_changed = |entry: &Candidate| entry.is_corrected_scan || entry.membership == Membership::Superseded;
            if self.entries.iter().any(|entry| entry.gain_rule == GainRule::DISTINCT && is_changed(entry)) {
                repeats = self.find_repeats(&SerialExecutor::UNDIVIDED);
            }
        }
        maxima.0.into_iter().for_each(|index| self.entries[index].membership = Membership::Required);
        repeats.0.into_iter().for_each(|(index, share)| self.entries[index].scale_value(share));
    }

    /// Returns the large allocations, which take a system call each to free.
    pub(super) fn into_buffers(self) -> impl Send + 'static {
        (self.extents, self.entries, self.pending, self.words, self.ground.map(|ground| ground.figures))
    }

    /// Finds the items of kinds that are not distinct which are the most valuable in a slot or on some ground. An
    /// unconfirmed item competes only for its own membership. It depends only on the calls of [`Self::add_item`].
    pub fn find_maxima(&self, executor: &impl Executor) -> Maxima {
        let can_be_maximum = |entry: &Candidate| {
            entry.kind.is_some()
                && !entry.is_in_future
                && !entry.is_corrected_scan
                && !self.fleet.model.is_distinct(entry.kind)
        };
        let (mut confirmed, mut unconfirmed) = (Vec::with_capacity(self.entries.len()), BTreeMap::<_, Vec<_>>::new());
        for (index, entry) in self.entries.iter().enumerate().filter(|(_, entry)| can_be_maximum(entry)) {
            let indexes =
                if entry.is_unconfirmed { unconfirmed.entry(entry.source).or_default() } else { &mut confirmed };
            indexes.push(index);
        }
        let mut maxima = self.select_maxima(&confirmed, executor);
        let confirmed_count = maxima.len();
        for mut indexes in unconfirmed.into_values() {
            indexes.extend(&maxima[..confirmed_count]);
            maxima.extend(
                self.select_maxima(&indexes, executor).into_iter().filter(|index| self.entries[*index].is_unconfirmed),
            );
        }
        Maxima(maxima)
    }

    /// Visits the entries `indexes` of each kind, from the most valuable. Returns those that cover a new slot or new ground.
    fn select_maxima(&self, indexes: &[usize], executor: &impl Executor) -> Vec<usize> {
        let build_key = |&index: &usize| (self.entries[index].kind, self.entries[index].precedence, index);
        let mut order: Vec<_> = indexes.iter().map(build_key).collect();
        order.sort_unstable_by(|left, right| {
            let compare_entries = || self.entries[right.2].compare_precedence(&self.entries[left.2]);
            left.0.cmp(&right.0).then(right.1.total_cmp(&left.1)).then_with(compare_entries)
        });
        let (mut covered_bits, mut maxima) = (vec![0; self.count_words()], Vec::new());
        for members in order.chunk_by(|left, right| left.0 == right.0) {
            let (mut disc_filter, mut indexes, mut footprints) =
                (self.create_disc_filter(members.len()), Vec::new(), Vec::new());
            for chunk in members.chunks(PREFETCHED_COUNT) {
                let entries = chunk.iter().map(|(.., index)| &self.entries[*index]);
                self.prefetch_candidates(entries.clone());
                // Their cache misses overlap too.
                let discs: SmallVec<[_; PREFETCHED_COUNT]> =
                    entries.map(|entry| disc_filter.as_ref().and_then(|_| self.find_disc(entry))).collect();
                for (&(.., index), disc) in chunk.iter().zip(discs) {
                    let entry = &self.entries[index];
                    let is_slot_maximum = cover_slots(&mut covered_bits, self.get_words(entry)) > 0;
                    let is_visible = is_slot_maximum || entry.membership == Membership::Required;
                    if disc_filter.as_mut().zip(disc).is_none_or(|(filter, disc)| filter.add_disc(disc)) || is_visible {
                        indexes.push(index);
                        footprints.push(StackedFootprint { figure_index: entry.figure_index, is_visible });
                    }
                }
            }
            self.ground.iter().for_each(|ground| mark_visible(&ground.figures, &mut footprints, executor));
            maxima.extend(indexes.into_iter().zip(footprints).filter(|(_, it)| it.is_visible).map(|(index, _)| index));
        }
        maxima
    }

    /// Returns `None` unless `entry_count` footprints are dense on the ground.
    fn create_disc_filter(&self, entry_count: usize) -> Option<DiscFilter<'a>> {
        let (ground, resolution) = (self.ground.as_ref()?.shape, self.fleet.model.resolution);
        DiscFilter::for_dense_stack(ground, resolution, entry_count, self.region.count_cells())
    }

    /// Returns the centre and the radius of the footprint of `entry`, if that is a disc.
    fn find_disc(&self, entry: &Candidate) -> Option<(Position, f64)> {
        let is_disc = self.ground.as_ref()?.figures.is_disc(entry.figure_index);
        is_disc.then(|| self.extents[entry.index as usize].get_disc())
    }

    /// Call it after [`Self::assign_memberships`].
    pub(super) fn compute_coverage(&self) -> Vec<KindCoverage> {
        let create_coverage = |kind| KindCoverage {
            kind,
            item_count: 0,
            pending_count: 0,
            covered_cell_count: 0,
            covered_share: 0.0,
            newest_at: None,
            oldest_at: None,
        };
        let mut by_kind: Vec<_> = (0..self.fleet.model.kinds.len() as u8).map(KindId).map(create_coverage).collect();
        let mut figures_by_kind = vec![Vec::new(); by_kind.len()];
        self.covered_points.iter().for_each(|(kind, index)| figures_by_kind[usize::from(kind.0)].push(*index));
        let lists_all = self.query.selection == Selection::All;
        let mut covered_bits = vec![0; self.count_words()];
        let listed = self.entries.iter().filter(|entry| lists_all || entry.membership == Membership::Required);
        let listed = listed.filter_map(|entry| Some((entry, usize::from(entry.kind?.0))));
        listed.clone().for_each(|(_, kind_index)| by_kind[kind_index].item_count += 1);
        let mut disc_filters = Vec::from_iter(by_kind.iter().map(|it| self.create_disc_filter(it.item_count)));
        for (entry, kind_index) in listed.filter(|(entry, _)| !entry.is_corrected_scan && !entry.is_unconfirmed) {
            let (coverage, disc_filter) = (&mut by_kind[kind_index], disc_filters[kind_index].as_mut());
            if disc_filter.is_none_or(|filter| self.find_disc(entry).is_none_or(|disc| filter.add_disc(disc))) {
                figures_by_kind[kind_index].push(entry.figure_index);
            }
            if entry.covers_region {
                coverage.covered_cell_count += cover_slots(&mut covered_bits, self.get_words(entry));
            }
            if !entry.is_in_future {
                coverage.newest_at = coverage.newest_at.max(Some(entry.captured_at));
                coverage.oldest_at = Some(coverage.oldest_at.unwrap_or(Timestamp::MAX).min(entry.captured_at));
            }
        }
        by_kind
            .iter_mut()
            .zip(self.iter_listable_omissions())
            .for_each(|(coverage, count)| coverage.item_count += count);
        let pending = self.pending.iter().filter(|entry| lists_all || entry.membership != Membership::Superseded);
        pending.filter_map(|entry| entry.kind).for_each(|kind| by_kind[usize::from(kind.0)].pending_count += 1);
        if let Some(Ground { shape, figures }) = self.ground.as_ref().filter(|_| !self.entries.is_empty()) {
            let sample = GroundSample::new(shape, figures);
            for (coverage, indexes) in by_kind.iter_mut().zip(figures_by_kind) {
                coverage.covered_share = sample.measure_share(figures, &indexes);
            }
        }
        by_kind.retain(|coverage| self.query.includes_kind(Some(coverage.kind)));
        by_kind
    }
}

/// Adds `words` to `covered_bits`, and returns how many slots were not yet covered.
fn cover_slots(covered_bits: &mut [u64], words: &[SlotWord]) -> usize {
    let mut new_count = 0;
    for &SlotWord { index, bits } in words {
        new_count += (bits & !covered_bits[index as usize]).count_ones() as usize;
        covered_bits[index as usize] |= bits;
    }
    new_count
}
