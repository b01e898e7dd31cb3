//! The highest precedence so far in each slot of one kind.

use std::hash::Hash;

use rustc_hash::FxHashMap;

use super::EntryExtent;
use super::buckets::NearBucket;
use super::sites::{NearCell, Site, Sites};
use crate::grid::{Cell, Coverage};

/// The slots of one entry.
pub enum Slots {
    /// Its covered cells among the rings of its site.
    Ring(u64),
    /// A wide entry covers these, of which some are in the region.
    Region(Coverage),
    /// A wide entry in this cell covers none of the region.
    Outside(Cell),
}

impl Slots {
    pub fn covers_region(&self, site: &Site) -> bool {
        match self {
            Self::Ring(cell_bits) => cell_bits & site.region_bits != 0,
            Self::Region(_) => true,
            Self::Outside(_) => false,
        }
    }
}

#[derive(Clone)]
pub struct SlotMap<'a> {
    sites: &'a Sites<'a>,
    /// Outside the region, only a scan's slot matters, because it decides the scan's membership.
    has_outside_slots: bool,
    by_number: Vec<f64>,
    by_outside_cell: FxHashMap<Cell, f64>,
    /// The cells of the last wide bucket in which one of its entries may be the most valuable.
    open_cells: Vec<&'a NearCell>,
}

/// Raises each precedence of `own` to that in `other`.
pub fn merge_maxima<K: Eq + Hash>(own: &mut FxHashMap<K, f64>, other: FxHashMap<K, f64>) {
    for (key, precedence) in other {
        own.entry(key).and_modify(|own| *own = own.max(precedence)).or_insert(precedence);
    }
}

fn find_min(precedences: impl Iterator<Item = f64>) -> f64 {
    precedences.fold(f64::INFINITY, |min, precedence| if precedence < min { precedence } else { min })
}

impl<'a> SlotMap<'a> {
    pub fn new(sites: &'a Sites<'a>, has_outside_slots: bool) -> Self {
        let by_number = vec![f64::NEG_INFINITY; sites.count_cell_numbers()];
        Self { sites, has_outside_slots, by_number, by_outside_cell: FxHashMap::default(), open_cells: Vec::new() }
    }

    /// Adds the entries of `other`.
    pub fn merge(&mut self, other: Self) {
        self.by_number.iter_mut().zip(other.by_number).for_each(|(own, other)| *own = own.max(other));
        merge_maxima(&mut self.by_outside_cell, other.by_outside_cell);
    }

    fn get_slot_bits(&self, site: &Site, cell_bits: u64) -> u64 {
        if self.has_outside_slots { site.get_slot_bits(cell_bits) } else { cell_bits & site.region_bits }
    }

    /// Returns a precedence below which no entry of `near` is the most valuable in a slot. `max_precedence` is at least theirs.
    ///
    /// An occluded entry has a better one in each cell, and that one matches if the cell's centre lies in the ground.
    pub fn find_threshold(&mut self, near: &NearBucket<'a>, max_precedence: f64) -> f64 {
        let (site, is_occluded) = (near.site, near.bucket.is_occluded);
        let may_be_outside = self.has_outside_slots && !site.is_in_region();
        if !site.is_wide {
            let region_bits = site.region_bits & if is_occluded { !site.inner_bits } else { u64::MAX };
            let bits = near.bucket.cell_bits & region_bits | if may_be_outside { site.own_bit } else { 0 };
            return find_min(site.iter_cell_numbers(bits).map(|number| self.by_number[number]));
        }
        let get_precedence = |cell: &NearCell| self.by_number[cell.number as usize];
        let cells = site.get_near_cells(near.get_reach_m()).iter();
        self.open_cells.clear();
        self.open_cells
            .extend(cells.filter(|cell| !(is_occluded && cell.is_inner) && get_precedence(cell) <= max_precedence));
        if may_be_outside { f64::NEG_INFINITY } else { find_min(self.open_cells.iter().copied().map(get_precedence)) }
    }

    /// Returns false only if a wide entry is the most valuable in no slot. It follows [`Self::find_threshold`] for `near`.
    pub fn may_be_maximum(&self, near: &NearBucket, extent: EntryExtent, precedence: f64) -> bool {
        // The margin also keeps the entry's own cell, whose centre is nearer than its radius.
        let may_cover = near.site.build_disc_test(extent, near.bucket.get_margin_m() + near.site.tolerance_m);
        self.open_cells.iter().any(|cell| self.by_number[cell.number as usize] <= precedence && may_cover(cell))
            || (self.has_outside_slots && !near.site.covers_region(extent, near.bucket.has_outlines))
    }

    /// Returns whether `precedence` is at least that of one of `slots`.
    pub fn is_maximum(&self, site: &Site, slots: &Slots, precedence: f64) -> bool {
        let is_reached = |number: usize| self.by_number[number] <= precedence;
        match slots {
            Slots::Ring(cell_bits) => site.iter_cell_numbers(self.get_slot_bits(site, *cell_bits)).any(is_reached),
            Slots::Region(cells) => self.sites.iter_cell_numbers(cells).any(is_reached),
            Slots::Outside(cell) => {
                self.has_outside_slots && self.by_outside_cell.get(cell).is_none_or(|other| *other <= precedence)
            }
        }
    }

    pub fn raise_slots(&mut self, site: &Site, slots: &Slots, precedence: f64) {
        let raise = |other: &mut f64| *other = other.max(precedence);
        match slots {
            Slots::Ring(cell_bits) => {
                let numbers = site.iter_cell_numbers(self.get_slot_bits(site, *cell_bits));
                numbers.for_each(|number| raise(&mut self.by_number[number]));
            }
            Slots::Region(cells) => {
                self.sites.iter_cell_numbers(cells).for_each(|number| raise(&mut self.by_number[number]));
            }
            Slots::Outside(cell) => raise(self.by_outside_cell.entry(*cell).or_insert(precedence)),
        }
    }
}
