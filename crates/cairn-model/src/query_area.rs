//! The ground that a query asks about, and which observations match it.
//!
//! An observation matches if its footprint intersects the ground, or if it covers one of the ground's cells: those
//! whose centres lie in it.

use std::sync::Arc;

use geo::{Coord, MultiPolygon};

use crate::fleet::Area;
use crate::footprint::{Footprint, get_search_margin_m};
use crate::grid::{Cell, CellMask, Coverage, Position, Region, Resolution, Tile};
use crate::route::{Route, iter_crossed_cells};
use crate::shape::{Rasterizer, Shape, get_max_tile_radius_m};

/// From its first match, the vectors of a scan of all rows have room for this many items. Unused room is never touched, whereas each size that a
/// vector grows through takes memory that the allocator keeps.
pub const RESERVED_ITEM_COUNT: usize = 1 << 15;
/// Ground is narrow if the cells around it are over this many times its own. A strip is, at a width of under one cell.
const MAX_SEARCH_CELL_RATIO: usize = 4;

#[derive(Clone, Debug)]
pub struct QueryArea {
    shape: Shape,
    resolution: Resolution,
    /// The cells whose centres lie in `shape`.
    inner_region: Arc<Region>,
    region: Arc<Region>,
    search_region: Arc<Region>,
}

/// Returns the cells of which every footprint that intersects `shape` touches at least one.
pub fn compute_search_region(shape: &Shape, rasterizer: &mut Rasterizer) -> Region {
    rasterizer.compute_region(&shape.clone().with_margin(get_search_margin_m(rasterizer.resolution())))
}

impl QueryArea {
    /// Callers bound the size of `shape`.
    pub fn from_shape(shape: Shape, resolution: Resolution) -> Self {
        let mut rasterizer = Rasterizer::new(resolution);
        let region = Arc::new(rasterizer.compute_region(&shape));
        let search_region = Arc::new(compute_search_region(&shape, &mut rasterizer));
        Self { shape, resolution, inner_region: region.clone(), region, search_region }
    }

    pub fn from_geometry(geometry: &MultiPolygon, resolution: Resolution) -> Self {
        Self::from_shape(Shape::from_polygons(&geometry.0), resolution).with_small_polygons(geometry)
    }

    /// Reuses the cells that `area` keeps.
    pub fn from_area(area: &Area, resolution: Resolution) -> Self {
        Self {
            shape: area.to_shape(),
            resolution,
            inner_region: area.get_region().clone(),
            region: area.get_region().clone(),
            search_region: area.get_search_region().clone(),
        }
        .with_small_polygons(&area.geometry)
    }

    /// Adds to `region` the cells that the boundary of each polygon without a cell centre crosses, and those of all
    /// polygons if they are so narrow that few of those cells have their centres in them.
    fn with_small_polygons(mut self, geometry: &MultiPolygon) -> Self {
        let min_cell_count = MAX_SEARCH_CELL_RATIO * self.inner_region.count_cells();
        if self.search_region.count_cells() > min_cell_count {
            let rings = geometry.iter().map(|polygon| polygon.exterior());
            let crossed: Region = rings.flat_map(|ring| iter_crossed_cells(ring, self.resolution)).collect();
            if crossed.count_cells() > min_cell_count {
                Arc::make_mut(&mut self.region).insert_all(&crossed);
                return self;
            }
        }
        for polygon in geometry {
            let iter_cells = || iter_crossed_cells(polygon.exterior(), self.resolution);
            let is_small = geometry.0.len() > 1 && !iter_cells().any(|cell| self.inner_region.contains(cell)) && {
                let shape = Shape::from_polygons(std::slice::from_ref(polygon));
                Rasterizer::new(self.resolution).compute_region(&shape).tiles.is_empty()
            };
            if is_small {
                Arc::make_mut(&mut self.region).insert_all(&iter_cells().collect());
            }
        }
        self
    }

    pub fn from_route(route: &Route, resolution: Resolution) -> Self {
        let area = Self::from_shape(route.shape().clone(), resolution);
        let mut region = route.compute_crossed_cells();
        region.insert_all(&area.inner_region);
        Self { region: Arc::new(region), ..area }
    }

    pub fn resolution(&self) -> Resolution {
        self.resolution
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        let tile_count = self.inner_region.tiles.len() + self.region.tiles.len() + self.search_region.tiles.len();
        self.shape.count_edges() * size_of::<geo::Line>() + tile_count * size_of::<(Tile, CellMask)>()
    }

    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// The cells over which value and coverage are measured. Those of a route include the cells that its line crosses,
    /// because a narrow buffer contains the centres of few of them. The same holds for a small or narrow polygon.
    pub fn region(&self) -> &Arc<Region> {
        &self.region
    }

    /// The cells whose centres lie in the ground.
    pub fn inner_region(&self) -> &Region {
        &self.inner_region
    }

    /// Every matching observation has one of its [`Footprint::compute_touched_cells`] in this superset of `region`.
    pub fn search_region(&self) -> &Arc<Region> {
        &self.search_region
    }
}

/// Tests footprints against one area. The time for each is bounded by the area's tiles, however wide the footprint is.
pub struct Matcher<'a> {
    area: &'a QueryArea,
    clipper: Clipper<'a>,
    /// The last tile that was tested, with its cells of the area's inner region. Footprints mostly come tile by tile.
    last_tile: Option<(Tile, Option<&'a CellMask>)>,
}

impl<'a> Matcher<'a> {
    pub fn new(area: &'a QueryArea) -> Self {
        Self { area, clipper: Clipper::new(&area.region, area.resolution), last_tile: None }
    }

    fn covers_inner_cell(&mut self, cells: &Coverage) -> bool {
        let area = self.area;
        cells.overlaps_masks(|tile| {
            self.last_tile.take_if(|(last_tile, _)| *last_tile != tile);
            self.last_tile.get_or_insert_with(|| (tile, area.inner_region.tiles.get(&tile))).1
        })
    }

    /// Returns `None` if `footprint` does not match, and otherwise at least those of its covered cells that are in the
    /// area's region. `known_cells` are all its covered cells, if the caller has them.
    pub fn match_footprint(&mut self, footprint: Footprint, known_cells: Option<Coverage>) -> Option<Coverage> {
        let area = self.area;
        let Some(cells) = known_cells else {
            let shape = footprint.to_shape();
            let cells = self.clipper.compute_cells(&shape, footprint.position);
            return (self.covers_inner_cell(&cells) || area.shape.intersects(&shape)).then_some(cells);
        };
        if self.covers_inner_cell(&cells) {
            return Some(cells);
        }
        // The covered cells of a disc are its touched cells.
        let is_near = footprint.outline.is_some() || cells.overlaps(&area.search_region);
        (is_near && area.shape.intersects(&footprint.to_shape())).then_some(cells)
    }
}

/// Computes the cells of footprints only in the tiles of one region.
pub struct Clipper<'a> {
    region: &'a Region,
    rasterizer: Rasterizer,
    /// The region's tiles with their centres, computed when the first footprint needs them.
    tile_centres: Option<Vec<(Tile, Coord)>>,
}

impl<'a> Clipper<'a> {
    pub fn new(region: &'a Region, resolution: Resolution) -> Self {
        Self { region, rasterizer: Rasterizer::new(resolution), tile_centres: None }
    }

    /// Returns the cell of `position` and the cells whose centres lie in `shape`, where they are in the region's tiles.
    pub fn compute_cells(&mut self, shape: &Shape, position: Position) -> Coverage {
        let resolution = self.rasterizer.resolution();
        let list_centres = || self.region.tiles.keys().map(|tile| (*tile, tile.get_centre())).collect();
        let (own_tile, own_offset) = Cell::from_position(position, resolution).split();
        let is_near = shape.build_proximity_filter(get_max_tile_radius_m(resolution));
        let tile_centres = self.tile_centres.get_or_insert_with(list_centres).iter();
        let near_tiles = tile_centres.filter(|(tile, centre)| is_near(*centre) || *tile == own_tile);
        Coverage::from_tiles(near_tiles.map(|&(tile, centre)| {
            let mut mask = self.rasterizer.compute_mask(shape, tile, centre);
            if tile == own_tile {
                mask.insert(own_offset);
            }
            (tile, mask)
        }))
    }
}

#[cfg(test)]
mod tests;
