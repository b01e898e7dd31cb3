//! The rules that follow footprints and not cells: redundancy, `covered_share` and route offsets.

use geo::{BoundingRect, Length};

use super::*;
use crate::alias::{Alias, StreamId};
use crate::item::Item;
use crate::ranking::{Candidates, Query, Ranking, rank_candidates};
use crate::value::KindId;

/// A footprint as the node has it, and as the brute force has it.
struct Capture {
    position: Position,
    radius_m: f64,
    outline: Option<Outline>,
    ground: MappedGround,
}

impl Capture {
    fn new(drawing: &Drawing, position: Position, origin: Coord) -> Self {
        let outline = drawing.to_outline(position);
        let ground = drawing.to_ground(position, origin);
        let radius_m = outline.as_ref().map_or(ground.reach_m, |outline| outline.compute_radius_m(position));
        Self { position, radius_m, outline, ground: MappedGround::new(&ground, origin) }
    }

    fn get_footprint(&self) -> Footprint<'_> {
        Footprint { position: self.position, radius_m: self.radius_m, outline: self.outline.as_ref() }
    }
}

impl MappedGround {
    /// Returns at most 0 for a point of the ground.
    fn compute_gap_m(&self, point: Coord) -> f64 {
        let distance_m = self.edges.iter().map(|edge| Euclidean.distance(point, edge)).fold(f64::INFINITY, f64::min);
        if self.encloses_point(point) { -distance_m } else { distance_m - self.reach_m }
    }

    /// Returns up to `count` evenly spread points of the ground; fewer if it fills little of its bounds.
    fn list_points(&self, count: usize) -> Vec<Coord> {
        let vertices: LineString = self.edges.iter().flat_map(|edge| [edge.start, edge.end]).collect();
        let bounds = vertices.bounding_rect().unwrap();
        let points = (0..10 * count).map(|index| {
            let [x, y] = [0.754_877_666_247, 0.569_840_290_998].map(|step| (step * index as f64).fract());
            let get_offset = |share: f64, size_m: f64| share * (size_m + 2.0 * self.reach_m) - self.reach_m;
            bounds.min() + Coord { x: get_offset(x, bounds.width()), y: get_offset(y, bounds.height()) }
        });
        points.filter(|point| self.compute_gap_m(*point) <= 0.0).take(count).collect()
    }
}

/// Ranks `captures` as scans, each older than the one before it.
fn rank_scans(area: &QueryArea, captures: &[Capture]) -> Ranking {
    let fleet = crate::ranking::tests::make_fleet();
    let query = Query::default();
    let mut candidates = Candidates::for_area(area, &fleet, &query, 0);
    let mut matcher = Matcher::new(area);
    for (capture, sequence) in captures.iter().zip(0..) {
        let Some(cells) = matcher.match_footprint(capture.get_footprint(), None) else {
            candidates.skip_index();
            continue;
        };
        let item = Item {
            alias: Alias { stream: StreamId(0), sequence },
            id_prefix: sequence.into(),
            captured_at: -1000 * i64::from(sequence),
            kind: Some(KindId(0)),
            is_correction: false,
            radius_m: 0.0,
            outline: None,
            importance: 1.0,
            size_bytes: 1,
            position: capture.position,
            cells,
        };
        candidates.add_item(&item, capture.get_footprint());
    }
    rank_candidates(candidates, &[])
}

#[test]
fn adjacent_strips_are_all_listed_and_a_second_pass_over_them_is_not() {
    let origin = Coord::from(ORIGINS[0]);
    let start = Position::from_coord(origin);
    let draw_line = |length_m, width_m| Drawing::Line { vertices: vec![(0.0, 0.0), (0.0, length_m)], width_m };
    let build_strips = |offset_m: f64, count| {
        let positions = (0..count).map(move |index| move_position(start, 0.0, offset_m + 30.0 * f64::from(index)));
        positions.map(|position| Capture::new(&draw_line(30.0, 20.0), position, origin))
    };
    let captures: Vec<_> = build_strips(0.0, 40).chain(build_strips(0.0, 40)).collect();
    for width_m in [0.0, 10.0] {
        let area = draw_line(1200.0, width_m).to_ground(start, origin).to_query_area();
        let ranking = rank_scans(&area, &captures);
        assert_eq!(BTreeSet::from_iter(ranking.items.iter().map(|ranked| ranked.index)), (0..40).collect());
        assert_eq!(ranking.coverage[0].covered_share, 1.0);
        let share = rank_scans(&area, &captures[..10]).coverage[0].covered_share;
        assert!((share - 0.26).abs() < 0.01, "covered_share {share}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        cases: 60,
        max_shrink_iters: 50,
        ..Default::default()
    })]

    #[test]
    fn listed_scans_and_their_share_equal_those_of_brute_force(
        origin in prop::sample::select(&ORIGINS[..]),
        area_drawing in draw_shape(),
        scans in prop::collection::vec((draw_shape(), 0.0..360.0, 0.0..1.0f64), 1..12),
    ) {
        let origin = Coord::from(origin);
        let centre = Position::from_coord(origin);
        let area_ground = area_drawing.to_ground(centre, origin);
        let build_capture = |(drawing, bearing, distance_share): &(Drawing, f64, f64)| {
            Capture::new(drawing, move_position(centre, *bearing, 500.0 * distance_share.powi(3)), origin)
        };
        let captures: Vec<_> = scans.iter().map(build_capture).collect();
        let area = area_ground.to_query_area();
        let ranking = rank_scans(&area, &captures);
        let listed: BTreeSet<_> = ranking.items.iter().map(|ranked| ranked.index).collect();

        let area_ground = MappedGround::new(&area_ground, origin);
        let area_points = area_ground.list_points(3000);
        for (index, capture) in captures.iter().enumerate() {
            let better = &captures[..index];
            if listed.contains(&index) {
                let centre = project_point(capture.position.to_coord(), origin);
                let margin_m = capture.radius_m + 2.0 * get_max_cell_radius_m(RESOLUTION);
                let is_enclosed = better.iter().any(|better| better.ground.compute_gap_m(centre) < -margin_m);
                // A scan that covers no cell of the region competes only with others like it.
                let has_cell = area.region().contains(Cell::from_position(capture.position, RESOLUTION));
                prop_assert!(!(is_enclosed && has_cell), "scan {} is listed, but a better one contains it", index);
                continue;
            }
            for point in capture.ground.list_points(300).iter().chain(&area_points) {
                let is_needed = capture.ground.compute_gap_m(*point) <= 0.0 && area_ground.compute_gap_m(*point) <= 0.0;
                let is_covered = || listed.range(..index).any(|better| captures[*better].ground.compute_gap_m(*point) < 1.0);
                prop_assert!(!is_needed || is_covered(), "scan {} is left out, but only it covers {:?}", index, point);
            }
        }
        if area_points.len() >= 1000 && (area_ground.polygon.is_some() || area_ground.reach_m >= 0.5) {
            let is_covered = |point: &&Coord| captures.iter().any(|capture| capture.ground.compute_gap_m(**point) <= 0.0);
            let expected = area_points.iter().filter(is_covered).count() as f64 / area_points.len() as f64;
            let actual = ranking.coverage[0].covered_share;
            prop_assert!((actual - expected).abs() < 0.02, "covered_share {}, expected {}", actual, expected);
        }
    }

    #[test]
    fn a_route_offset_is_the_first_contact_of_a_walk_along_the_route(
        origin in prop::sample::select(&ORIGINS[..]),
        vertices in prop::collection::vec((0.0..360.0, 0.0..600.0), 2..4),
        width_m in prop::sample::select(&[0.0, 10.0, 200.0][..]),
        hazards in prop::collection::vec((draw_shape(), 0.0..360.0, 0.0..400.0), 4),
    ) {
        let origin = Coord::from(origin);
        let centre = Position::from_coord(origin);
        let out_and_back = vertices.iter().chain(vertices.iter().rev()).copied().collect();
        let route_ground = Drawing::Line { vertices: out_and_back, width_m }.to_ground(centre, origin);
        let route = route_ground.to_route();
        // Each point with its offset, at most 1 m apart.
        let mut walk = Vec::new();
        let mut edge_offset_m = 0.0;
        for edge in MappedGround::new(&route_ground, origin).edges {
            let length_m = Euclidean.length(&edge);
            let distances_m = (0..length_m.ceil() as u32).map(f64::from);
            walk.extend(distances_m.map(|distance_m| (edge.start + edge.delta() * (distance_m / length_m), edge_offset_m + distance_m)));
            edge_offset_m += length_m;
        }
        for (drawing, bearing, distance_m) in hazards {
            let hazard = Capture::new(&drawing, move_position(centre, bearing, distance_m), origin);
            let find_offset_m = |max_gap_m: f64| {
                let is_near = |point: Coord| hazard.ground.compute_gap_m(point) < width_m / 2.0 + max_gap_m;
                walk.iter().find(|(point, _)| is_near(*point)).map(|(_, offset_m)| *offset_m)
            };
            let Some(latest_m) = find_offset_m(-ORACLE_ERROR_M) else { continue };
            let expected = find_offset_m(1.1).unwrap() - 0.5..=latest_m + 0.5;
            let actual = route.locate_observation(hazard.get_footprint()).unwrap().offset_m;
            prop_assert!(expected.contains(&actual), "offset_m {}, expected {:?}", actual, expected);
        }
    }
}
