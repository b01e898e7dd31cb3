//! Zones: the units of ground by which nodes request headers and state what they have received.
//!
//! Each header has one zone of its own, which depends on its position and its extent (the distance from the position
//! to the farthest point of the footprint). At cell resolution 10:
//!
//! | Extent | Zone |
//! | --- | --- |
//! | Up to 930 m | The H3 cell of resolution 6 (36 km²) that contains the position |
//! | Up to 17 km | The H3 cell of resolution 3 (12,000 km²) that contains the position |
//! | Larger | [`Zone::GLOBAL`], which every node requests |
//!
//! The extent is at most a quarter of the zone's edge. A footprint that touches a tile therefore belongs to the zone of
//! that tile or to a neighbour of it. [`list_zones_of_tiles`] returns those, less the fine ones that are too far away.
//!
//! A table also lists a correction in the zone of each predecessor that its own zone does not [contain](Zone::contains).
//! If the predecessor has no header and is not [near](is_correction_near), that is [`Zone::GLOBAL`].

use std::cell::LazyCell;

use h3o::{CellIndex, LatLng};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use crate::gap::Bounds;
use crate::grid::{Coverage, EARTH_RADIUS_M, Position, Resolution, Tile, get_max_radius_m};

const MAX_FINE_RESOLUTION: u8 = 6;
/// A tile is three resolutions above its cells, and a fine zone is at least one above a tile.
const MIN_FINE_STEP: u8 = 4;
const TILE_STEP: u8 = 3;
/// No point of a tile is farther from its centre than this many average edges of its resolution. Cells are up to 11%
/// larger than the average, and the descendants of one reach up to 15% beyond it.
const MAX_TILE_RADIUS_IN_EDGES: f64 = 1.3;
const COARSE_STEP: u8 = 3;
const MAX_EXTENT_IN_EDGES: f64 = 0.25;
/// The centres of the cells in ring `k` around a cell are at least this many edges, times `k`, from its centre.
const RING_SPACING_IN_EDGES: f64 = 1.5;

/// The tiles within this many average edges of a position are in its zone or a neighbour, also where zones are smallest.
const NEIGHBOUR_REACH_IN_EDGES: f64 = 0.4;

/// No tile that has a zone among its own reaches farther from that zone's centre than this many average edges.
const MAX_REACH_IN_EDGES: f64 = 3.5;

/// An H3 cell index, or [`Self::GLOBAL`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Zone(pub u64);

impl Zone {
    pub const GLOBAL: Self = Self(0);

    /// Returns the zone of a header, in a fleet whose cells have `resolution`.
    pub fn for_header(position: Position, extent_m: f64, resolution: Resolution) -> Self {
        Self::find_smallest(position, extent_m, &list_levels(resolution))
    }

    /// Returns the zone of a header that supersedes others. It is never a fine one, so the header also reaches the
    /// robots near a corrected observation that is some tens of kilometres away.
    pub fn for_correction(position: Position, extent_m: f64, resolution: Resolution) -> Self {
        Self::find_smallest(position, extent_m, &list_levels(resolution)[1..])
    }

    /// Returns whether this can be a result of [`Self::for_correction`].
    pub fn can_have_corrections(self, resolution: Resolution) -> bool {
        CellIndex::try_from(self.0).map_or(true, |cell| cell.resolution() == list_levels(resolution)[1])
    }

    fn find_smallest(position: Position, extent_m: f64, levels: &[Resolution]) -> Self {
        let level = levels.iter().find(|level| extent_m <= MAX_EXTENT_IN_EDGES * level.edge_length_m());
        level.map_or(Self::GLOBAL, |level| Self(position.to_lat_lng().to_cell(*level).into()))
    }

    /// Returns the zone of a summary: the smallest one that has its first tile, and is among the zones of all its others.
    pub fn for_cells(cells: &Coverage, resolution: Resolution) -> Self {
        let [fine, coarse] = list_levels(resolution);
        let find_zone = |level| {
            let mut members = cells.iter_tiles().filter_map(|(tile, _)| Some((tile, find_ancestor(tile, level)?)));
            let (_, first) = members.next()?;
            let is_near = |(tile, own): (Tile, CellIndex)| {
                own == first
                    || Border::new(own, first, resolution)
                        .is_some_and(|border| level == coarse || border.is_near(locate_tile(tile)))
            };
            members.all(is_near).then(|| Self(first.into()))
        };
        [fine, coarse].into_iter().find_map(find_zone).unwrap_or(Self::GLOBAL)
    }

    /// Returns whether `other` is this zone or a part of it.
    pub fn contains(self, other: Self) -> bool {
        let find_parent = || CellIndex::try_from(other.0).ok()?.parent(CellIndex::try_from(self.0).ok()?.resolution());
        self == Self::GLOBAL || find_parent().is_some_and(|parent| u64::from(parent) == self.0)
    }

    /// Returns a box that contains each tile for which [`list_zones_of_tiles`] lists this zone.
    pub fn compute_bounds(self) -> Bounds {
        CellIndex::try_from(self.0).map_or(Bounds::WORLD, |cell| {
            let centre = LatLng::from(cell);
            Bounds::from_disc(
                (centre.lng(), centre.lat()).into(),
                MAX_REACH_IN_EDGES * cell.resolution().edge_length_m(),
            )
        })
    }

    /// Returns the fine zone that contains `tile`, or `None` for an invalid tile.
    pub fn for_tile(tile: Tile, resolution: Resolution) -> Option<Self> {
        find_ancestor(tile, list_levels(resolution)[0]).map(|cell| Self(cell.into()))
    }
}

/// Returns whether the zone of a correction at `position` is among those of each tile that any footprint around
/// `predecessor` touches. That holds for about 17 km at resolution 10.
pub fn is_correction_near(position: Position, predecessor: Position, resolution: Resolution) -> bool {
    position.to_lat_lng().distance_m(predecessor.to_lat_lng()) + get_max_radius_m(resolution)
        <= NEIGHBOUR_REACH_IN_EDGES * list_levels(resolution)[1].edge_length_m()
}

/// Returns the resolutions of the fine and the coarse zones.
fn list_levels(resolution: Resolution) -> [Resolution; 2] {
    let fine = u8::from(resolution).saturating_sub(MIN_FINE_STEP).min(MAX_FINE_RESOLUTION);
    [fine, fine.saturating_sub(COARSE_STEP)].map(|level| Resolution::try_from(level).expect("it is at most 6"))
}

fn find_ancestor(tile: Tile, level: Resolution) -> Option<CellIndex> {
    CellIndex::try_from(tile.join(0).0).ok()?.parent(level)
}

fn sort_unique<T: Ord>(mut values: Vec<T>) -> Vec<T> {
    values.sort_unstable();
    values.dedup();
    values
}

fn append_disk(zones: &mut Vec<Zone>, centre: CellIndex, ring_count: u32) {
    zones.extend(centre.grid_disk::<Vec<_>>(ring_count).into_iter().map(|cell| Zone(cell.into())));
}

/// Returns, sorted, the zone of every possible header whose footprint touches one of `tiles`.
pub fn list_zones_of_tiles(tiles: &[Tile], resolution: Resolution) -> Vec<Zone> {
    let ([fine, coarse], mut zones) = (list_levels(resolution), vec![Zone::GLOBAL]);
    for centre in sort_unique(tiles.iter().filter_map(|tile| find_ancestor(*tile, coarse)).collect()) {
        append_disk(&mut zones, centre, 1);
    }
    let members = sort_unique(tiles.iter().filter_map(|tile| Some((find_ancestor(*tile, fine)?, *tile))).collect());
    let mut fine_zones: FxHashSet<_> = members.iter().map(|(zone, _)| *zone).collect();
    for members in members.chunk_by(|left, right| left.0 == right.0) {
        let own = members[0].0;
        let centres =
            LazyCell::new(|| SmallVec::<[_; 7]>::from_iter(members.iter().map(|(_, tile)| locate_tile(*tile))));
        let is_near = |other| {
            let border = Border::new(own, other, resolution);
            border.is_none_or(|border| centres.iter().any(|centre| border.is_near(*centre)))
        };
        for other in own.grid_disk::<SmallVec<[_; 7]>>(1) {
            if !fine_zones.contains(&other) && is_near(other) {
                fine_zones.insert(other);
            }
        }
    }
    zones.extend(fine_zones.into_iter().map(|cell| Zone(cell.into())));
    sort_unique(zones)
}

/// The edge between two adjacent zones.
struct Border {
    /// Two, or three where it crosses an edge of the icosahedron. Each is a unit vector.
    vertices: SmallVec<[[f64; 3]; 3]>,
    /// In radians: how far from a tile's centre the position of a fine zone's footprint can be if it touches the tile.
    reach: f64,
}

impl Border {
    /// Returns `None` if the zones are not adjacent.
    fn new(own: CellIndex, other: CellIndex, resolution: Resolution) -> Option<Self> {
        let tile_level = Resolution::try_from(u8::from(resolution).saturating_sub(TILE_STEP)).ok()?;
        let reach_m = MAX_EXTENT_IN_EDGES * own.resolution().edge_length_m()
            + MAX_TILE_RADIUS_IN_EDGES * tile_level.edge_length_m();
        let vertices = own.edge(other)?.boundary().iter().copied().map(to_vector).collect();
        Some(Self { vertices, reach: reach_m / EARTH_RADIUS_M })
    }

    /// Returns whether a footprint from across the border can touch the tile around `centre`.
    fn is_near(&self, centre: [f64; 3]) -> bool {
        let multiply = |left: [f64; 3], right: [f64; 3]| (0..3).map(|axis| left[axis] * right[axis]).sum::<f64>();
        self.vertices.windows(2).any(|ends| {
            let [along, offset] = [ends[1], centre].map(|end| std::array::from_fn(|axis| end[axis] - ends[0][axis]));
            let share = (multiply(offset, along) / multiply(along, along)).clamp(0.0, 1.0);
            let gap = std::array::from_fn(|axis| offset[axis] - share * along[axis]);
            multiply(gap, gap) <= self.reach * self.reach
        })
    }
}

fn to_vector(point: LatLng) -> [f64; 3] {
    let ((lat_sin, lat_cos), (lon_sin, lon_cos)) = (point.lat_radians().sin_cos(), point.lng_radians().sin_cos());
    [lat_cos * lon_cos, lat_cos * lon_sin, lat_sin]
}

/// `tile` is valid.
fn locate_tile(tile: Tile) -> [f64; 3] {
    to_vector(CellIndex::try_from(tile.join(0).0).map(LatLng::from).unwrap_or_default())
}

/// Returns, sorted, the zones of the ground within about `radius_m` of `position`. The cost grows with their number.
pub fn list_zones_near(position: Position, radius_m: f64, resolution: Resolution) -> Vec<Zone> {
    let (mut zones, point): (_, LatLng) = (vec![Zone::GLOBAL], position.to_lat_lng());
    for level in list_levels(resolution) {
        let ring_count = (radius_m / (RING_SPACING_IN_EDGES * level.edge_length_m())).round() as u32;
        append_disk(&mut zones, point.to_cell(level), ring_count + 1);
    }
    sort_unique(zones)
}

#[cfg(test)]
mod tests {
    use geo::{Destination, Haversine, Point};
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::grid::Cell;

    proptest! {
        #![proptest_config(ProptestConfig { cases: 20_000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn the_zones_of_a_tile_include_that_of_each_footprint_that_touches_it(
            lat in -89.0..89.0,
            lon in -180.0..180.0,
            bearing in 0.0..360.0,
            resolution in 0..=15_u8,
            level_index in 0..2_usize,
            extent_share in 0.9..1.01,
        ) {
            let resolution = Resolution::try_from(resolution).unwrap();
            let extent_m = extent_share * MAX_EXTENT_IN_EDGES * list_levels(resolution)[level_index].edge_length_m();
            let touched = Haversine.destination(Point::new(lon, lat), bearing, extent_m);
            let touched = Position::from_degrees(touched.y(), touched.x()).unwrap();
            let tile = Cell::from_position(touched, resolution).split().0;
            let zone = Zone::for_header(Position::from_degrees(lat, lon).unwrap(), extent_m, resolution);
            prop_assert!(list_zones_of_tiles(&[tile], resolution).contains(&zone));
        }

        #[test]
        fn the_zones_of_a_scan_include_that_of_a_correction_that_is_near(
            lat in -89.0..89.0,
            lon in -180.0..180.0,
            bearing in 0.0..360.0,
            resolution in 0..=15_u8,
            distance_share in 0.0..0.5,
        ) {
            let resolution = Resolution::try_from(resolution).unwrap();
            let distance_m = distance_share * list_levels(resolution)[1].edge_length_m();
            let [position, predecessor, touched] = [0.0, distance_m, distance_m + get_max_radius_m(resolution)].map(|distance_m| {
                let point = Haversine.destination(Point::new(lon, lat), bearing, distance_m);
                Position::from_coord(point.0)
            });
            let zones = list_zones_of_tiles(&[Cell::from_position(touched, resolution).split().0], resolution);
            let is_requested = zones.contains(&Zone::for_correction(position, 0.0, resolution));
            prop_assert!(is_requested || !is_correction_near(position, predecessor, resolution));
        }
    }
}
