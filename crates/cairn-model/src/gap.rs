//! Where and of what a node lacks headers, so that a shortage on one ground fails no check on another.
//!
//! A claim merges its gaps into at most 16. A missing correction counts for every kind, within about 240 km.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use geo::Coord;

use crate::Timestamp;
use crate::grid::{EARTH_RADIUS_M, Position, Region, Resolution, Tile};
use crate::shape::{get_max_cell_radius_m, get_max_tile_radius_m};
use crate::value::KindSet;

const MAX_LAT_E7: i32 = 900_000_000;
const MAX_LON_E7: i32 = 1_800_000_000;
/// A list of gaps that exceeds this length is merged to half of it.
pub const MAX_GAP_COUNT: usize = 128;
/// The squares of [`merge_gaps`] start at about 180 m, and mix kinds from about 23 km.
const MIN_SQUARE_SHIFT: u32 = 14;
const MIN_MIXED_SQUARE_SHIFT: u32 = 21;
/// Exceeds the rounding of coordinates and radii.
const MARGIN_M: f64 = 2.0;

/// A closed box in units of 1e-7 degrees. One that would cross the antimeridian or contain a pole has all longitudes.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct Bounds {
    #[prost(sfixed32, tag = "1")]
    south_e7: i32,
    #[prost(sfixed32, tag = "2")]
    west_e7: i32,
    #[prost(sfixed32, tag = "3")]
    north_e7: i32,
    #[prost(sfixed32, tag = "4")]
    east_e7: i32,
}

impl Bounds {
    pub const EMPTY: Self = Self { south_e7: i32::MAX, west_e7: i32::MAX, north_e7: i32::MIN, east_e7: i32::MIN };
    pub const WORLD: Self =
        Self { south_e7: -MAX_LAT_E7, west_e7: -MAX_LON_E7, north_e7: MAX_LAT_E7, east_e7: MAX_LON_E7 };

    /// Returns a box that contains the ground within `radius_m` of `centre`, which is a longitude and a latitude.
    pub fn from_disc(centre: Coord, radius_m: f64) -> Self {
        let lat_extent = ((radius_m + MARGIN_M) / EARTH_RADIUS_M).to_degrees();
        let lon_extent = lat_extent / (centre.y.abs() + lat_extent).min(90.0).to_radians().cos();
        let (west, east) = if centre.x.abs() + lon_extent < 180.0 {
            (centre.x - lon_extent, centre.x + lon_extent)
        } else {
            (-180.0, 180.0)
        };
        let (south, north) = ((centre.y - lat_extent).max(-90.0), (centre.y + lat_extent).min(90.0));
        let [south_e7, west_e7, north_e7, east_e7] = [south, west, north, east].map(|it| (it * 1e7).round() as i32);
        Self { south_e7, west_e7, north_e7, east_e7 }
    }

    /// Returns a box that contains the centre of each cell that a footprint within `radius_m` of `position` touches.
    pub fn from_footprint(position: Position, radius_m: f64, resolution: Resolution) -> Self {
        Self::from_disc(position.to_coord(), radius_m + get_max_cell_radius_m(resolution))
    }

    /// Returns a box that contains the centres of the cells of `tile`, or the world for an invalid tile.
    pub fn from_tile(tile: Tile, resolution: Resolution) -> Self {
        let centre = tile.join(0).get_centre();
        centre.map_or(Self::WORLD, |centre| Self::from_disc(centre, get_max_tile_radius_m(resolution)))
    }

    #[must_use]
    pub fn union(self, other: Self) -> Self {
        Self {
            south_e7: self.south_e7.min(other.south_e7),
            west_e7: self.west_e7.min(other.west_e7),
            north_e7: self.north_e7.max(other.north_e7),
            east_e7: self.east_e7.max(other.east_e7),
        }
    }

    pub fn contains(self, other: Self) -> bool {
        self.union(other) == self
    }

    pub fn intersects(self, other: Self) -> bool {
        self.south_e7.max(other.south_e7) <= self.north_e7.min(other.north_e7)
            && self.west_e7.max(other.west_e7) <= self.east_e7.min(other.east_e7)
    }

    /// Returns the coordinates without their lowest `shift` bits. All are 0 from a `shift` of 32.
    fn round_down(self, shift: u32) -> [u32; 4] {
        [self.south_e7, self.west_e7, self.north_e7, self.east_e7].map(|it| it.abs_diff(i32::MIN).unbounded_shr(shift))
    }
}

/// Headers of `kinds` may be missing that touch a cell whose centre is in `bounds`, and were captured at or before `since`.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Gap {
    #[prost(message, required, tag = "1")]
    pub bounds: Bounds,
    /// A [`KindSet`].
    #[prost(uint64, tag = "2")]
    pub kinds: u64,
    #[prost(int64, tag = "3")]
    pub since: Timestamp,
}

impl Gap {
    /// `since` becomes a valid capture time, so that it differs from [`crate::completeness::UNLIMITED_SINCE`].
    pub fn new(bounds: Bounds, kinds: KindSet, since: Timestamp) -> Self {
        Self { bounds, kinds: kinds.0, since: since.max(crate::completeness::UNLIMITED_SINCE + 1) }
    }

    pub fn contains(&self, other: &Self) -> bool {
        self.since >= other.since && other.kinds & !self.kinds == 0 && self.bounds.contains(other.bounds)
    }

    fn merge(&mut self, other: &Self) {
        let (kinds, since) = (self.kinds | other.kinds, self.since.max(other.since));
        *self = Self { bounds: self.bounds.union(other.bounds), kinds, since };
    }
}

/// Makes `gaps` contain `added`, and keeps their number within [`MAX_GAP_COUNT`].
pub fn insert_gap(gaps: &mut Vec<Gap>, added: Gap) {
    if gaps.iter().any(|gap| gap.contains(&added)) {
        return;
    }
    gaps.retain(|gap| !added.contains(gap));
    gaps.push(added);
    if gaps.len() > MAX_GAP_COUNT {
        merge_gaps(gaps, MAX_GAP_COUNT / 2);
    }
}

/// Merges the gaps whose corners lie in the same squares, of the finest grid that leaves `max_count`. A box then grows by
/// less than a square on each side, however often it is merged. Different kinds are merged only in wide squares, and with
/// a gap of all ground only if nothing else is left.
pub fn merge_gaps(gaps: &mut Vec<Gap>, max_count: usize) {
    let located_steps = (MIN_SQUARE_SHIFT..=u32::BITS).flat_map(|shift| {
        let mixes_kinds = (shift >= MIN_MIXED_SQUARE_SHIFT).then_some((shift, Mixing::LocatedKinds));
        [(shift, Mixing::None)].into_iter().chain(mixes_kinds)
    });
    for (shift, mixing) in located_steps.chain([(u32::BITS, Mixing::AllKinds), (u32::BITS, Mixing::All)]) {
        if gaps.len() <= max_count {
            return;
        }
        let mut merged = BTreeMap::new();
        for gap in gaps.drain(..) {
            let is_global = gap.bounds == Bounds::WORLD && mixing != Mixing::All;
            let mixes_kinds = mixing >= if is_global { Mixing::AllKinds } else { Mixing::LocatedKinds };
            let key = (gap.bounds.round_down(shift), is_global, if mixes_kinds { 0 } else { gap.kinds });
            merged.entry(key).or_insert(gap).merge(&gap);
        }
        gaps.extend(merged.into_values());
    }
}

/// What one step of [`merge_gaps`] may merge, apart from the gaps of equal kinds in one square.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Mixing {
    None,
    /// Gaps of different kinds, unless they have [`Bounds::WORLD`].
    LocatedKinds,
    /// Also the latter, with each other.
    AllKinds,
    All,
}

/// Returns at most `max_count` boxes that together contain those of `tiles`.
pub fn cover_tiles(tiles: &[Tile], resolution: Resolution, max_count: usize) -> Vec<Bounds> {
    let to_gap = |tile: &Tile| Gap { bounds: Bounds::from_tile(*tile, resolution), ..Gap::default() };
    let mut gaps = tiles.iter().map(to_gap).collect();
    merge_gaps(&mut gaps, max_count);
    gaps.into_iter().map(|gap| gap.bounds).collect()
}

/// Returns whether a header in one of `gaps` can touch `tile`.
pub fn has_gap_in_tile(gaps: &[Gap], tile: Tile, resolution: Resolution) -> bool {
    let bounds = (!gaps.is_empty()).then(|| Bounds::from_tile(tile, resolution));
    bounds.is_some_and(|bounds| gaps.iter().any(|gap| gap.bounds.intersects(bounds)))
}

/// Finds the gaps that concern one query.
pub struct GapMatcher<'a> {
    /// See [`crate::query_area::QueryArea::search_region`].
    region: &'a Region,
    resolution: Resolution,
    /// In the order of the tiles of `region`.
    tile_bounds: OnceCell<Vec<Bounds>>,
}

impl<'a> GapMatcher<'a> {
    pub fn new(region: &'a Region, resolution: Resolution) -> Self {
        Self { region, resolution, tile_bounds: OnceCell::new() }
    }

    /// Returns whether `bounds` contains the centre of a cell of the region.
    pub fn matches_bounds(&self, bounds: Bounds) -> bool {
        let tiles = &self.region.tiles;
        let compute_bounds = || tiles.keys().map(|tile| Bounds::from_tile(*tile, self.resolution)).collect();
        bounds == Bounds::WORLD
            || tiles.iter().zip(self.tile_bounds.get_or_init(compute_bounds)).any(|((tile, cells), tile_bounds)| {
                let mut centres = cells.iter().filter_map(|offset| tile.join(offset).get_centre());
                bounds.intersects(*tile_bounds)
                    && centres.any(|centre| bounds.intersects(Bounds::from_disc(centre, 0.0)))
            })
    }

    /// Returns the earliest `since` that excludes those of `gaps` that concern the region and `kind_index`, if any do.
    pub fn find_since(&self, gaps: impl IntoIterator<Item = Gap>, kind_index: usize) -> Option<Timestamp> {
        gaps.into_iter().filter(|gap| KindSet(gap.kinds).contains_index(kind_index)).fold(None, |since, gap| {
            if Some(gap.since) > since && self.matches_bounds(gap.bounds) { Some(gap.since) } else { since }
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::footprint::{Footprint, Outline};
    use crate::grid::{Cell, get_max_radius_m};
    use crate::shape::Rasterizer;
    use crate::zone::{Zone, list_zones_of_tiles};

    /// A third each lie near a pole and near the antimeridian.
    fn generate_position() -> impl Strategy<Value = Position> {
        let degrees =
            prop_oneof![(-89.0..89.0, -180.0..180.0), (89.9..89.99, -180.0..180.0), (-80.0..80.0, 179.99..180.0)];
        degrees.prop_map(|(lat, lon)| Position::from_degrees(lat, lon).unwrap())
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 1000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn the_bounds_of_a_header_and_of_its_zones_match_each_cell_that_it_touches(
            position in generate_position(),
            offset in proptest::option::of((-2e-3..2e-3, -2e-3..2e-3)),
            extent_share in 0.0..0.05,
            resolution in 7..=12_u8,
        ) {
            let resolution = Resolution::try_from(resolution).unwrap();
            let extent_m = extent_share * get_max_radius_m(resolution);
            let outline = offset.map(|offset: (f64, f64)| Outline::Line {
                vertices: vec![position, Position::from_coord(position.to_coord() + offset.into())],
                width_mm: (extent_m * 100.0) as u32,
            });
            let radius_m = outline.as_ref().map_or(extent_m, |outline| outline.compute_radius_m(position));
            let footprint = Footprint { position, radius_m, outline: outline.as_ref() };
            let bounds = Bounds::from_footprint(position, radius_m, resolution);
            for cell in footprint.compute_touched_cells(&mut Rasterizer::new(resolution)).iter() {
                let (region, tile) = (Region::from_iter([cell]), cell.split().0);
                let matcher = GapMatcher::new(&region, resolution);
                prop_assert!(matcher.matches_bounds(bounds));
                prop_assert!(has_gap_in_tile(&[Gap::new(bounds, KindSet::ALL, 0)], tile, resolution));
                let zones = list_zones_of_tiles(&[tile], resolution);
                prop_assert!(zones.into_iter().map(Zone::compute_bounds).all(|bounds| matcher.matches_bounds(bounds)));
            }
        }

        #[test]
        fn a_bounded_list_contains_every_inserted_gap(
            inserted in vec((generate_position(), 0.0..5000.0, any::<u8>(), 0..100_i64), 0..400),
        ) {
            let to_gap = |(position, radius_m, kinds, since): &(Position, f64, u8, i64)| {
                Gap::new(Bounds::from_disc(position.to_coord(), *radius_m), KindSet((*kinds).into()), *since)
            };
            let mut gaps = Vec::new();
            inserted.iter().for_each(|values| insert_gap(&mut gaps, to_gap(values)));
            prop_assert!(gaps.len() <= MAX_GAP_COUNT);
            prop_assert!(inserted.iter().all(|values| gaps.iter().any(|gap| gap.contains(&to_gap(values)))));
        }
    }

    #[test]
    fn nearby_gaps_of_many_kinds_do_not_merge_with_a_gap_of_all_ground() {
        let get_bounds = |lat| Bounds::from_disc(Coord { x: -150.0, y: lat }, 100.0);
        let mut gaps = Vec::from_iter((1..32).map(|kinds| Gap::new(get_bounds(68.0), KindSet(kinds), 1000)));
        let obsolete = Gap::new(Bounds::WORLD, KindSet(2), 5);
        gaps.push(obsolete);
        merge_gaps(&mut gaps, 16);
        assert!(gaps.len() <= 16);
        gaps.retain(|gap| gap.bounds.intersects(get_bounds(64.0)));
        assert_eq!(gaps, [obsolete]);
    }

    #[test]
    fn many_gaps_in_two_places_leave_the_ground_between_them_and_other_kinds_complete() {
        let (resolution, mut gaps) = (Resolution::Ten, Vec::new());
        for index in 0..20_000 {
            let (lat, lon) = (68.0 + f64::from(index / 2 % 100) * 2e-4, -150.05 + f64::from(index / 200) * 1e-4);
            let position = Position::from_degrees(lat, lon + f64::from(index % 2) * 0.1).unwrap();
            insert_gap(
                &mut gaps,
                Gap::new(Bounds::from_footprint(position, 5.0, resolution), KindSet(2), index.into()),
            );
        }
        let find_since = |lon, kind_index| {
            let cell = Cell::from_position(Position::from_degrees(68.01, lon).unwrap(), resolution);
            GapMatcher::new(&Region::from_iter([cell]), resolution).find_since(gaps.iter().copied(), kind_index)
        };
        assert!(find_since(-150.045, 1).is_some() && find_since(-149.945, 1).is_some());
        // The second point is 400 m from the nearest header.
        assert_eq!([find_since(-150.0, 1), find_since(-150.0305, 1), find_since(-150.045, 0)], [None; 3]);
    }
}
