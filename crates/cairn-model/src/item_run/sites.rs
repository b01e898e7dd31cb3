//! What a query computes once for each cell that has buckets.

use rustc_hash::FxHashMap;

use super::ring::CellRings;
use super::{OUTLINE_MARGIN_M, get_entry_reach_m, get_max_entry_radius_m};
use crate::grid::{Cell, CellMask, Position, Region, TILE_CELL_COUNT, Tile, iter_bits};
use crate::query_area::QueryArea;
use crate::shape::get_max_cell_radius_m;
use crate::shape::local::{FlatMap, LocalShape};

pub struct Site {
    pub centre: Position,
    pub map: FlatMap,
    /// That of `map` for the footprints of the cell's entries.
    pub tolerance_m: f64,
    /// `None` if the cell's centre lies in the ground, so that all its entries match.
    pub ground: Option<LocalShape>,
    pub rings: CellRings,
    /// For each of `rings`, a number that is unique among the cells of all sites, and below [`Sites::count_cell_numbers`].
    cell_numbers: Vec<u32>,
    /// Of `rings`: the cell itself, those of the area's region, and those whose centres lie in the ground.
    pub own_bit: u64,
    pub region_bits: u64,
    pub inner_bits: u64,
}

impl Site {
    /// Returns the slots of an entry that covers `cell_bits`, as [`crate::ranking::Candidates::add_item`] assigns them.
    pub fn get_slot_bits(&self, cell_bits: u64) -> u64 {
        if cell_bits & self.region_bits == 0 { self.own_bit } else { cell_bits & self.region_bits }
    }

    pub fn iter_cell_numbers(&self, bits: u64) -> impl Iterator<Item = usize> {
        iter_bits(bits).filter_map(|index| self.cell_numbers.get(index)).map(|number| *number as usize)
    }
}

#[derive(Clone, Copy)]
struct TileCells {
    first_number: u32,
    region_mask: CellMask,
    inner_mask: CellMask,
}

pub struct Sites<'a> {
    area: &'a QueryArea,
    reached_region: &'a Region,
    /// `None` for a cell whose entries cannot match.
    indexes: FxHashMap<Cell, Option<u32>>,
    sites: Vec<Site>,
    tiles: FxHashMap<Tile, TileCells>,
}

impl<'a> Sites<'a> {
    /// `reached_region` has the cells within [`get_entry_reach_m`] of the ground.
    pub fn new(area: &'a QueryArea, reached_region: &'a Region) -> Self {
        Self { area, reached_region, indexes: FxHashMap::default(), sites: Vec::new(), tiles: FxHashMap::default() }
    }

    pub fn get_site(&self, index: u32) -> &Site {
        &self.sites[index as usize]
    }

    pub fn count_cell_numbers(&self) -> usize {
        self.tiles.len() * TILE_CELL_COUNT
    }

    /// Returns the index of the site of `cell`, or `None` if its entries cannot match.
    pub fn find_index(&mut self, cell: Cell) -> Option<u32> {
        if let Some(index) = self.indexes.get(&cell) {
            return *index;
        }
        let site = self.reached_region.contains(cell).then(|| self.build_site(cell)).flatten();
        let index = site.is_some().then_some(self.sites.len() as u32);
        self.sites.extend(site);
        self.indexes.insert(cell, index);
        index
    }

    fn build_site(&mut self, cell: Cell) -> Option<Site> {
        let (area, resolution) = (self.area, self.area.resolution());
        let (centre, rings) = (Position::from_coord(cell.get_centre()?), CellRings::new(cell));
        let (mut cell_numbers, mut region_bits, mut inner_bits) = (Vec::with_capacity(rings.cells().len()), 0, 0);
        for members in rings.cells().chunk_by(|left, right| left.split().0 == right.split().0) {
            let (tile, first_number) = (members[0].split().0, self.count_cell_numbers() as u32);
            let get_mask = |region: &Region| region.tiles.get(&tile).copied().unwrap_or_default();
            let tile_cells = self.tiles.entry(tile).or_insert_with(|| TileCells {
                first_number,
                region_mask: get_mask(area.region()),
                inner_mask: get_mask(area.inner_region()),
            });
            for (_, offset) in members.iter().map(|member| member.split()) {
                region_bits |= u64::from(tile_cells.region_mask.contains(offset)) << cell_numbers.len();
                inner_bits |= u64::from(tile_cells.inner_mask.contains(offset)) << cell_numbers.len();
                cell_numbers.push(tile_cells.first_number + u32::from(offset));
            }
        }
        let (map, own_bit) = (FlatMap::new(centre), rings.find_bit(cell)?);
        let max_radius_m = get_max_entry_radius_m(resolution) + OUTLINE_MARGIN_M;
        let build_ground = || LocalShape::new(area.shape(), &map, get_max_cell_radius_m(resolution), max_radius_m);
        Some(Site {
            centre,
            map,
            tolerance_m: map.compute_tolerance_m(get_entry_reach_m(resolution)),
            ground: (inner_bits & own_bit == 0).then(build_ground),
            rings,
            cell_numbers,
            own_bit,
            region_bits,
            inner_bits,
        })
    }
}
