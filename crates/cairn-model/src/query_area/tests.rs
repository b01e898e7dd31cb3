//! Compares matching, cover and route offsets with a brute-force computation, which uses only `geo` and `h3o`.

mod ground;

use std::collections::BTreeSet;

use geo::{
    Contains, Densify, Destination, Distance, Euclidean, HaversineMeasure, Line, LineString, MapCoords, Point, Polygon,
};
use h3o::{CellIndex, LatLng};
use proptest::prelude::*;

use super::*;
use crate::footprint::Outline;
use crate::grid::EARTH_RADIUS_M;
use crate::shape::{get_max_cell_radius_m, unwrap_longitudes};

const RESOLUTION: Resolution = Resolution::Ten;
const SPHERE: HaversineMeasure = HaversineMeasure::new(EARTH_RADIUS_M);
/// The brute-force distances are this accurate. Closer cases are not judged.
const ORACLE_ERROR_M: f64 = 0.1;
/// Longitude and latitude: tundra, the antimeridian, the far north, the south, the equator and an H3 pentagon.
const ORIGINS: [(f64, f64); 6] =
    [(-150.0, 68.0), (180.0, 71.0), (-40.0, 85.0), (166.0, -78.0), (0.0, 0.0), (10.536_199, 64.700_000)];

/// A shape as the test draws it: longitudes continue across the antimeridian.
#[derive(Clone, Debug)]
struct Ground {
    paths: Vec<LineString>,
    is_filled: bool,
    reach_m: f64,
}

impl Ground {
    fn to_route(&self) -> Route {
        Route::new(self.paths[0].clone(), self.reach_m, None, RESOLUTION).unwrap()
    }

    fn to_query_area(&self) -> QueryArea {
        if !self.is_filled {
            return QueryArea::from_route(&self.to_route(), RESOLUTION);
        }
        QueryArea::from_geometry(&Polygon::new(self.paths[0].clone(), self.paths[1..].to_vec()).into(), RESOLUTION)
    }
}

#[derive(Clone, Debug)]
enum Drawing {
    Disc {
        radius_m: f64,
    },
    /// Each vertex is a bearing and a distance from the centre.
    Line {
        vertices: Vec<(f64, f64)>,
        width_m: f64,
    },
    /// The distances of vertices at equal angles around the centre. A hole is the same ring at a third of the size.
    Polygon {
        radii_m: Vec<f64>,
        has_hole: bool,
    },
}

/// Sizes are log-uniform, so that small shapes fall between the centres of cells and large ones span tiles.
fn draw_shape() -> impl Strategy<Value = Drawing> {
    let draw_size = || (0.0..7.9f64).prop_map(f64::exp);
    let disc = draw_size().prop_map(|size_m| Drawing::Disc { radius_m: size_m - 1.0 });
    let line = (prop::collection::vec((0.0..360.0, 0.0..1500.0), 2..6), draw_size())
        .prop_map(|(vertices, size_m)| Drawing::Line { vertices, width_m: ((size_m - 1.0) / 4.0).floor() });
    let polygon =
        (prop::collection::vec(0.05..1.0, 3..20), draw_size(), any::<bool>()).prop_map(|(shares, size_m, has_hole)| {
            Drawing::Polygon { radii_m: shares.iter().map(|share| share * (size_m + 20.0)).collect(), has_hole }
        });
    prop_oneof![disc, line, polygon]
}

fn move_position(position: Position, bearing: f64, distance_m: f64) -> Position {
    Position::from_coord(SPHERE.destination(position.to_coord().into(), bearing, distance_m).into())
}

impl Drawing {
    fn to_outline(&self, centre: Position) -> Option<Outline> {
        match self {
            Self::Disc { .. } => None,
            Self::Line { vertices, width_m } => Some(Outline::Line {
                vertices: vertices
                    .iter()
                    .map(|(bearing, distance_m)| move_position(centre, *bearing, *distance_m))
                    .collect(),
                width_mm: (width_m * 1000.0) as u32,
            }),
            Self::Polygon { radii_m, has_hole } => {
                let build_ring = |scale: &f64| {
                    let get_bearing = |index| 360.0 * index as f64 / radii_m.len() as f64;
                    let vertices = radii_m.iter().enumerate();
                    vertices
                        .map(|(index, radius_m)| move_position(centre, get_bearing(index), radius_m * scale))
                        .collect()
                };
                let scales = if *has_hole { &[1.0, 0.33][..] } else { &[1.0] };
                Some(Outline::Polygon { rings: scales.iter().map(build_ring).collect() })
            }
        }
    }

    fn to_ground(&self, centre: Position, origin: Coord) -> Ground {
        let unwrap_path =
            |path: &Vec<Position>| unwrap_longitudes(path.iter().map(|vertex| vertex.to_coord()), origin.x);
        match (self, self.to_outline(centre)) {
            (Self::Disc { radius_m }, _) => {
                Ground { paths: vec![unwrap_path(&vec![centre; 2])], is_filled: false, reach_m: *radius_m }
            }
            (Self::Line { width_m, .. }, Some(Outline::Line { vertices, .. })) => {
                Ground { paths: vec![unwrap_path(&vertices)], is_filled: false, reach_m: width_m / 2.0 }
            }
            (_, Some(Outline::Polygon { rings })) => {
                let close_ring = |ring: &Vec<Position>| unwrap_path(&[ring, &ring[..1]].concat());
                Ground { paths: rings.iter().map(close_ring).collect(), is_filled: true, reach_m: 0.0 }
            }
            _ => unreachable!("a line or a polygon has an outline of its type"),
        }
    }
}

/// A [`Ground`] in metres, on an azimuthal equidistant map, whose scale is true to 1e-6 within 10 km of its origin.
struct MappedGround {
    edges: Vec<Line>,
    polygon: Option<Polygon>,
    reach_m: f64,
}

fn project_point(point: Coord, origin: Coord) -> Coord {
    let bearing = geo::Bearing::bearing(&SPHERE, Point(origin), Point(point)).to_radians();
    Coord { x: bearing.sin(), y: bearing.cos() } * SPHERE.distance(Point(origin), Point(point))
}

impl MappedGround {
    fn new(ground: &Ground, origin: Coord) -> Self {
        // Short pieces follow the curve that an edge, straight in degrees, has on the map.
        let project_path =
            |path: &LineString| Euclidean.densify(path, 0.003).map_coords(|point| project_point(point, origin));
        let paths: Vec<_> = ground.paths.iter().map(project_path).collect();
        let polygon = ground.is_filled.then(|| Polygon::new(paths[0].clone(), paths[1..].to_vec()));
        Self { edges: paths.iter().flat_map(LineString::lines).collect(), polygon, reach_m: ground.reach_m }
    }

    fn encloses_point(&self, point: Coord) -> bool {
        self.polygon.as_ref().is_some_and(|polygon| polygon.contains(&point))
    }

    /// Returns `None` if `point` is too close to the boundary to tell.
    fn contains_point(&self, point: Coord) -> Option<bool> {
        let distance_m = self.edges.iter().map(|edge| Euclidean.distance(point, edge)).fold(f64::INFINITY, f64::min);
        ((distance_m - self.reach_m).abs() > ORACLE_ERROR_M)
            .then(|| distance_m < self.reach_m || self.encloses_point(point))
    }

    /// Returns `None` if the two almost touch.
    fn intersects(&self, other: &Self) -> Option<bool> {
        let distances_m =
            self.edges.iter().flat_map(|edge| other.edges.iter().map(move |other| Euclidean.distance(edge, other)));
        let distance_m = distances_m.fold(f64::INFINITY, f64::min);
        let gap_m = distance_m - self.reach_m - other.reach_m;
        if distance_m == 0.0 || self.encloses_point(other.edges[0].start) || other.encloses_point(self.edges[0].start) {
            return Some(true);
        }
        (gap_m.abs() > ORACLE_ERROR_M).then_some(gap_m < 0.0)
    }
}

/// Checks that `actual` has exactly those of `centres` that lie in `ground`, and `own_cell`.
fn check_cells(actual: &BTreeSet<Cell>, ground: &MappedGround, centres: &[(Cell, Coord)], own_cell: Option<Cell>) {
    let mut expected = BTreeSet::from_iter(own_cell);
    for (cell, centre) in centres {
        if ground.contains_point(*centre).unwrap_or(actual.contains(cell)) {
            expected.insert(*cell);
        }
    }
    assert_eq!(actual.symmetric_difference(&expected).collect::<Vec<_>>(), Vec::<&Cell>::new());
}

fn list_cells(region: &Region) -> BTreeSet<Cell> {
    Coverage::from_tiles(region.tiles.clone()).iter().collect()
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        cases: 60,
        ..Default::default()
    })]

    #[test]
    fn matches_and_cells_equal_those_of_brute_force(
        origin in prop::sample::select(&ORIGINS[..]),
        area_drawing in draw_shape(),
        observations in prop::collection::vec((draw_shape(), 0.0..360.0, 0.0..1.0f64), 8),
    ) {
        let origin = Coord::from(origin);
        let area_centre = Position::from_coord(origin);
        let area_ground = area_drawing.to_ground(area_centre, origin);
        let area = area_ground.to_query_area();
        let origin_cell = LatLng::new(origin.y, origin.x).unwrap().to_cell(RESOLUTION);
        let centres: Vec<_> = (origin_cell.grid_disk::<Vec<_>>(55).into_iter().map(|cell| Cell(cell.into())))
            .map(|cell| (cell, project_point(cell.get_centre().unwrap(), origin)))
            .collect();
        let area_ground = MappedGround::new(&area_ground, origin);
        let area_cells = list_cells(&area.inner_region);
        check_cells(&area_cells, &area_ground, &centres, None);
        prop_assert!(list_cells(area.region()).is_subset(&list_cells(area.search_region())));

        let mut matcher = Matcher::new(&area);
        let mut rasterizer = Rasterizer::new(RESOLUTION);
        for (drawing, bearing, distance_share) in observations {
            let position = move_position(area_centre, bearing, 1500.0 * distance_share * distance_share);
            let outline = drawing.to_outline(position);
            let ground = drawing.to_ground(position, origin);
            let radius_m = outline.as_ref().map_or(ground.reach_m, |outline| outline.compute_radius_m(position));
            let footprint = Footprint { position, radius_m, outline: outline.as_ref() };
            let ground = MappedGround::new(&ground, origin);
            let covered = footprint.compute_covered_cells(&mut rasterizer);
            let covered_cells: BTreeSet<_> = covered.iter().collect();
            check_cells(&covered_cells, &ground, &centres, Some(Cell::from_position(position, RESOLUTION)));

            let Some(intersects) = ground.intersects(&area_ground) else { continue };
            let is_match = intersects || !covered_cells.is_disjoint(&area_cells);
            let select_in_region =
                |cells: &Coverage| cells.iter().filter(|cell| area.region().contains(*cell)).collect::<Vec<_>>();
            let expected = is_match.then(|| select_in_region(&covered));
            for known_cells in [None, Some(covered.clone())] {
                let actual = matcher.match_footprint(footprint, known_cells);
                prop_assert_eq!(&actual.as_ref().map(select_in_region), &expected, "{:?}", footprint);
            }
            let touched = footprint.compute_touched_cells(&mut rasterizer);
            prop_assert!(!is_match || touched.overlaps(area.search_region()), "{:?}", footprint);
        }
    }

    #[test]
    fn a_disc_has_the_same_cells_by_tiles_as_by_rings(
        lat in prop_oneof![-90.0..90.0, Just(89.99), Just(-90.0)],
        lon in -180.0..180.0,
        resolution in 0..=15u8,
        radius_in_edges in 0.0..25.0,
    ) {
        let resolution = Resolution::try_from(resolution).unwrap();
        let position = Position::from_degrees(lat, lon).unwrap();
        let radius_m = f64::min(radius_in_edges * resolution.edge_length_m(), 4e6);
        let mut region = Rasterizer::new(resolution).compute_region(&Shape::from_disc(position.to_coord(), radius_m));
        region.insert(Cell::from_position(position, resolution));
        prop_assert_eq!(Coverage::from_tiles(region.tiles), crate::grid::compute_coverage(position, radius_m, resolution));
    }
}

#[test]
fn cells_and_their_descendants_stay_within_the_max_radius() {
    for base_descendant in CellIndex::base_cells().flat_map(|cell| cell.children(Resolution::One)) {
        let point = LatLng::from(base_descendant);
        for resolution in Resolution::range(Resolution::Zero, Resolution::Twelve) {
            let cell = point.to_cell(resolution);
            let mut furthest: Vec<_> = cell.boundary().to_vec();
            let mut outermost = cell;
            let get_distance_m = |point: LatLng| point.distance_m(cell.into());
            for level in Resolution::range(resolution, Resolution::Fifteen).skip(1).take(6) {
                let compare = |left: &CellIndex, right: &CellIndex| {
                    get_distance_m((*left).into()).total_cmp(&get_distance_m((*right).into()))
                };
                outermost = outermost.children(level).max_by(compare).unwrap();
            }
            furthest.push(outermost.into());
            let radius_m = furthest.into_iter().map(get_distance_m).fold(0.0, f64::max);
            assert!(radius_m < get_max_cell_radius_m(resolution), "cell {cell} reaches {radius_m} m");
        }
    }
}

#[test]
fn an_intent_for_a_named_area_without_a_cell_centre_has_the_cells_around_it() {
    let ford = geo::Rect::new((-150.0004, 68.0149), (-149.9996, 68.0151)).to_polygon();
    let named = Area::new("ford".into(), ford.into(), Resolution::Ten);
    let area = QueryArea::from_area(&named, Resolution::Ten);
    assert!(named.get_region().tiles.is_empty() && !area.region().tiles.is_empty());
    for lat in [68.014, 68.015, 68.016] {
        let cell = Cell::from_position(Position::from_degrees(lat, -150.0).unwrap(), Resolution::Ten);
        assert!(area.search_region().contains(cell), "lat {lat}");
    }
}

#[test]
fn a_named_area_of_any_width_is_found_from_the_cells_of_its_intent() {
    let polygons = [(-150.0003, -149.99977), (-150.0003, -149.95), (179.99, 180.0), (-180.0, -179.99)]
        .map(|(west, east)| geo::Rect::new((west, 68.005), (east, 68.025)).to_polygon());
    let areas = polygons.map(|polygon| Area::new("road".into(), polygon.into(), Resolution::Ten)).into_iter().collect();
    let fleet = crate::fleet::Fleet { areas, ..crate::header_codec::tests::create_fleet() };
    for (index, named) in (0..).zip(fleet.areas.iter()) {
        assert_eq!(fleet.find_area(QueryArea::from_area(named, Resolution::Ten).search_region()), Some(index));
    }
}
