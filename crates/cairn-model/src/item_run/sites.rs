//! What a query computes once for each cell that has buckets. Its threads share the results.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering};

use geo::Coord;
use h3o::CellIndex;
use rustc_hash::FxHashMap;

use super::ring::CellRings;
use super::{EntryExtent, OUTLINE_MARGIN_M, get_entry_reach_m, get_max_entry_radius_m};
use crate::grid::{Cell, CellMask, Coverage, Position, Region, Resolution, TILE_CELL_COUNT, Tile, iter_bits};
use crate::query_area::QueryArea;
use crate::shape::local::{Contact, FlatMap, LocalShape};
use crate::shape::{compute_distance_m, get_max_cell_radius_m, get_max_tile_radius_m};

/// A cell of the area's region that a wide entry of a site may cover.
pub struct NearCell {
    pub cell: Cell,
    pub number: u32,
    /// These two are of its centre, on the site's map.
    pub point: Coord,
    pub distance_m: f64,
    /// Its centre lies in the ground.
    pub is_inner: bool,
}

pub struct Site {
    /// The sites of a query are numbered from 0.
    pub index: u32,
    /// That of its cell.
    pub resolution: Resolution,
    pub is_wide: bool,
    pub centre: Position,
    pub map: FlatMap,
    /// That of `map` for the footprints of the cell's entries.
    pub tolerance_m: f64,
    /// `None` if the centre of each entry's own cell lies in the ground, so that all match.
    pub ground: Option<LocalShape>,
    /// These are empty or 0 for a wide site.
    pub rings: CellRings,
    /// For each of `rings` that can be a slot, a number that is unique in the query, and below [`Sites::count_cell_numbers`].
    cell_numbers: Vec<u32>,
    /// Of `rings`: the cell itself, those of the area's region, and those whose centres lie in the ground.
    pub own_bit: u64,
    pub region_bits: u64,
    pub inner_bits: u64,
    /// Only for a wide site, by ascending distance.
    near_cells: Vec<NearCell>,
}

impl Site {
    /// Returns the slots of an entry that covers `cell_bits`, as [`crate::ranking::Candidates::add_item`] assigns them.
    pub fn get_slot_bits(&self, cell_bits: u64) -> u64 {
        if cell_bits & self.region_bits == 0 { self.own_bit } else { cell_bits & self.region_bits }
    }

    pub fn iter_cell_numbers(&self, bits: u64) -> impl Iterator<Item = usize> {
        iter_bits(bits).filter_map(|index| self.cell_numbers.get(index)).map(|number| *number as usize)
    }

    /// Returns true only if each entry has its own cell in the region.
    pub fn is_in_region(&self) -> bool {
        self.ground.is_none() || self.own_bit & self.region_bits != 0
    }

    /// Returns those that may lie within `reach_m` of the centre.
    pub fn get_near_cells(&self, reach_m: f64) -> &[NearCell] {
        &self.near_cells[..self.near_cells.partition_point(|near| near.distance_m <= reach_m + self.tolerance_m)]
    }

    /// Returns a test of whether a centre lies within the entry's radius and `margin_m` of its position.
    pub fn build_disc_test(&self, extent: EntryExtent, margin_m: f64) -> impl Fn(&NearCell) -> bool + use<> {
        let (point, radius_m) = (self.map.project_position(extent.position), extent.get_radius_m() + margin_m);
        let max_square = if radius_m > 0.0 { radius_m * radius_m } else { -1.0 };
        move |near| (near.point.x - point.x).powi(2) + (near.point.y - point.y).powi(2) <= max_square
    }

    /// Returns true only if the wide entry covers a cell of the region.
    pub fn covers_region(&self, extent: EntryExtent, has_outline: bool) -> bool {
        self.is_in_region()
            || (!has_outline && self.near_cells.iter().any(self.build_disc_test(extent, -self.tolerance_m)))
    }
}

/// `None` is for a cell whose entries cannot match.
type SiteSlot = OnceLock<Option<Box<Site>>>;

struct TileCells {
    first_number: u32,
    reached_mask: CellMask,
    region_mask: CellMask,
    inner_mask: CellMask,
    /// By offset.
    sites: OnceLock<Box<[SiteSlot]>>,
    /// That of the tile, and those of the cells of `region_mask`.
    centre: OnceLock<Coord>,
    region_centres: OnceLock<Vec<(u16, Position)>>,
}

pub struct Sites<'a> {
    area: &'a QueryArea,
    tiles: FxHashMap<Tile, TileCells>,
    wide_sites: FxHashMap<Cell, SiteSlot>,
    site_count: AtomicU32,
}

impl<'a> Sites<'a> {
    /// `reached_region` has the cells within [`get_entry_reach_m`] of the ground, and so those of the area's region.
    pub fn new(area: &'a QueryArea, reached_region: &Region, wide_cells: impl Iterator<Item = Cell>) -> Self {
        let describe_tile = |((tile, reached_mask), index): ((&Tile, &CellMask), u32)| {
            let get_mask = |region: &Region| region.tiles.get(tile).copied().unwrap_or_default();
            let cells = TileCells {
                first_number: index * TILE_CELL_COUNT as u32,
                reached_mask: *reached_mask,
                region_mask: get_mask(area.region()),
                inner_mask: get_mask(area.inner_region()),
                sites: OnceLock::new(),
                centre: OnceLock::new(),
                region_centres: OnceLock::new(),
            };
            (*tile, cells)
        };
        Self {
            area,
            tiles: reached_region.tiles.iter().zip(0..).map(describe_tile).collect(),
            wide_sites: wide_cells.map(|cell| (cell, SiteSlot::new())).collect(),
            site_count: AtomicU32::new(0),
        }
    }

    /// Returns how many sites the query has needed so far.
    pub fn count_sites(&self) -> usize {
        self.site_count.load(Ordering::Relaxed) as usize
    }

    pub fn count_cell_numbers(&self) -> usize {
        self.tiles.len() * TILE_CELL_COUNT
    }

    /// Returns the numbers of those of `cells` that are in the region.
    pub fn iter_cell_numbers(&self, cells: &Coverage) -> impl Iterator<Item = usize> {
        let tiles = cells.iter_tiles().filter_map(|(tile, mask)| Some((self.tiles.get(&tile)?, mask)));
        tiles.flat_map(|(cells, mask)| {
            (mask & cells.region_mask).iter().map(|offset| cells.first_number as usize + usize::from(offset))
        })
    }

    /// Returns `None` if the entries of `cell` cannot match.
    pub fn find_site(&self, cell: Cell) -> Option<&Site> {
        if let Some(slot) = self.wide_sites.get(&cell) {
            return slot.get_or_init(|| self.build_wide_site(cell)).as_deref();
        }
        let (tile, offset) = cell.split();
        let cells = self.tiles.get(&tile).filter(|cells| cells.reached_mask.contains(offset))?;
        let slots = cells.sites.get_or_init(|| (0..TILE_CELL_COUNT).map(|_| SiteSlot::new()).collect());
        slots[usize::from(offset)].get_or_init(|| self.build_narrow_site(cell)).as_deref()
    }

    /// Returns a site without cells.
    fn build_site(&self, cell: Cell, resolution: Resolution, is_inner: bool) -> Option<Box<Site>> {
        let centre = Position::from_coord(cell.get_centre()?);
        let (map, cell_radius_m) = (FlatMap::new(centre), get_max_cell_radius_m(resolution));
        let max_radius_m = get_max_entry_radius_m(resolution) + OUTLINE_MARGIN_M;
        Some(Box::new(Site {
            index: self.site_count.fetch_add(1, Ordering::Relaxed),
            resolution,
            is_wide: resolution != self.area.resolution(),
            centre,
            map,
            tolerance_m: map.compute_tolerance_m(get_entry_reach_m(resolution)),
            ground: (!is_inner).then(|| LocalShape::new(self.area.shape(), &map, cell_radius_m, max_radius_m)),
            rings: CellRings::default(),
            cell_numbers: Vec::new(),
            own_bit: 0,
            region_bits: 0,
            inner_bits: 0,
            near_cells: Vec::new(),
        }))
    }

    fn build_narrow_site(&self, cell: Cell) -> Option<Box<Site>> {
        let mut site = self.build_site(cell, self.area.resolution(), self.area.inner_region().contains(cell))?;
        site.rings = CellRings::new(cell);
        site.own_bit = site.rings.find_bit(cell)?;
        let Site { rings, cell_numbers, region_bits, inner_bits, .. } = &mut *site;
        cell_numbers.reserve_exact(rings.cells().len());
        for members in rings.cells().chunk_by(|left, right| left.split().0 == right.split().0) {
            let Some(cells) = self.tiles.get(&members[0].split().0) else {
                cell_numbers.resize(cell_numbers.len() + members.len(), u32::MAX);
                continue;
            };
            for (_, offset) in members.iter().map(|member| member.split()) {
                *region_bits |= u64::from(cells.region_mask.contains(offset)) << cell_numbers.len();
                *inner_bits |= u64::from(cells.inner_mask.contains(offset)) << cell_numbers.len();
                cell_numbers.push(cells.first_number + u32::from(offset));
            }
        }
        Some(site)
    }

    fn build_wide_site(&self, cell: Cell) -> Option<Box<Site>> {
        let (resolution, fine_resolution) = (CellIndex::try_from(cell.0).ok()?.resolution(), self.area.resolution());
        let (mut site, reach_m) = (self.build_site(cell, resolution, false)?, get_entry_reach_m(resolution));
        let ground = site.ground.as_ref()?;
        if ground.test_disc(Coord::zero(), reach_m - OUTLINE_MARGIN_M) == Contact::Disjoint {
            return None;
        }
        let own_reach_m = get_max_cell_radius_m(resolution) + get_max_cell_radius_m(fine_resolution);
        if ground.contains_disc(Coord::zero(), own_reach_m) {
            site.ground = None;
        }
        for (tile, cells) in self.tiles.iter().filter(|(_, cells)| !cells.region_mask.is_empty()) {
            let distance_m =
                compute_distance_m(*cells.centre.get_or_init(|| tile.get_centre()), site.centre.to_coord());
            if distance_m > reach_m + get_max_tile_radius_m(fine_resolution) {
                continue;
            }
            let find_centre = |offset| Some((offset, Position::from_coord(tile.join(offset).get_centre()?)));
            let list_centres = || cells.region_mask.iter().filter_map(find_centre).collect();
            for &(offset, centre) in cells.region_centres.get_or_init(list_centres) {
                let (point, number) = (site.map.project_position(centre), cells.first_number + u32::from(offset));
                let (distance_m, is_inner) = (point.x.hypot(point.y), cells.inner_mask.contains(offset));
                if distance_m <= reach_m + site.tolerance_m {
                    site.near_cells.push(NearCell { cell: tile.join(offset), number, point, distance_m, is_inner });
                }
            }
        }
        site.near_cells.sort_unstable_by(|left, right| left.distance_m.total_cmp(&right.distance_m));
        Some(site)
    }
}
