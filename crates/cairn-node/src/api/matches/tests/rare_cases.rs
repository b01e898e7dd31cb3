//! Arrangements that the seeded histories almost never draw.

use cairn_model::Timestamp;
use cairn_model::footprint::Outline;
use cairn_model::grid::Position;

use super::*;

/// Adds a thaw hole that lies `north_m` from `centre`, and returns its index in `history.stored`.
fn add_hole(
    history: &mut History,
    (centre, north_m, radius_m): (Coord, f64, f64),
    (captured_at, size_bytes): (Timestamp, usize),
    predecessors: &[usize],
) -> usize {
    let metadata = Metadata {
        source: history.fleet.nodes[0].name.clone(),
        captured_at,
        kind: "thaw_hole".into(),
        position: Position::from_coord(centre + Coord { x: 0.0, y: north_m / METRES_PER_DEGREE }),
        radius_mm: (radius_m * 1000.0) as u32,
        importance_e9: 500_000_000,
        media_type: cairn_model::observation::DEFAULT_MEDIA_TYPE.into(),
        supersedes: predecessors.iter().map(|index| history.stored[*index].envelope.id()).collect(),
        ..Metadata::default()
    };
    history.add_payload(metadata, size_bytes)
}

/// Returns a history, the centre of one of its tiles, and a bare line 45 m south of that, which stays in the central cell.
fn create_history() -> (History, Coord, QueryArea) {
    let history = History::new(1);
    let resolution = history.fleet.model.resolution;
    let centre = Cell::from_position(Position::from_degrees(10.0, 10.0).unwrap(), resolution).split().0.get_centre();
    let line = [-10.0, 10.0].map(|x_m| centre + Coord { x: x_m, y: -45.0 } / METRES_PER_DEGREE);
    let route = Route::new(line.into_iter().collect(), 0.0, None, resolution).unwrap();
    (history, centre, QueryArea::from_route(&route, resolution))
}

/// Returns the answer from runs, after comparing it with the exhaustive one.
fn rank_sealed_history(history: &History, area: &QueryArea, query: &Query) -> RankedArea {
    let limits = RunLimits { max_direct_row_count: 1, ..RunLimits::default() };
    seal_all_runs(&mut RunSealer::new(history.store.clone(), limits));
    let (excluded, meter) = (AliasSet::new(), WorkMeter::default());
    let input = create_input(history, area, query, (&excluded, &meter));
    let actual = pruned::rank_area(&input).ok().unwrap();
    assert_equal_answers(&actual, &exhaustive::rank_area(&input, None).ok().unwrap().unwrap(), "a rare case");
    actual
}

#[test]
fn an_occluded_entry_covers_a_cell_in_which_its_occluder_misses_the_route() {
    let (mut history, centre, area) = create_history();
    // The first two hide the third. The first covers the cell's centre, and only the second touches the route.
    for (age_ms, (north_m, radius_m)) in (1..).zip([(257.0, 300.0), (-302.0, 300.0), (-20.0, 30.0), (-302.0, 299.0)]) {
        add_hole(&mut history, (centre, north_m, radius_m), (NOW - 1000 * age_ms, 8), &[]);
    }
    let ranked = rank_sealed_history(&history, &area, &Query { limit: Some(0), ..Query::default() });
    let coverage = &ranked.ranking.coverage[2];
    assert_eq!((coverage.item_count, coverage.covered_cell_count), (3, 1));
}

#[test]
fn a_listed_correction_replaces_an_entry_through_a_pending_one() {
    let (mut history, centre, area) = create_history();
    let mut add_report = |age_ms, size_bytes, predecessors: &[usize]| {
        add_hole(&mut history, (centre, -45.0, 10.0), (NOW - age_ms, size_bytes), predecessors)
    };
    let first = add_report(4000, 8, &[]);
    // This correction exceeds `max_bytes`.
    add_report(3000, 100, &[first]);
    let pending = add_report(2000, 8, &[first]);
    let last = add_report(1000, 8, &[pending]);
    let [pending, last] = [pending, last].map(|index| AliasSet::from_iter([history.stored[index].envelope.alias()]));
    history.copy_and_delete_aliases(pending.clone(), pending);
    let query = Query { limit: Some(20), max_bytes: Some(50), ..Query::default() };
    assert_eq!(rank_sealed_history(&history, &area, &query).listed, last);
}

#[test]
fn a_repeated_put_under_keys_of_another_level_is_one_observation() {
    for is_sealed_before_repeat in [false, true] {
        let (mut history, centre, area) = create_history();
        // The line touches several tiles, so the length of its envelope decides the level of its keys.
        let vertices = [-1250.0, 1250.0].map(|x_m| centre + Coord { x: x_m, y: -45.0 } / METRES_PER_DEGREE);
        let outline = Outline::Line { vertices: vertices.map(Position::from_coord).into(), width_mm: 2000 };
        let position = Position::from_coord(centre + Coord { x: 0.0, y: -45.0 / METRES_PER_DEGREE });
        let create_crack = |length| Metadata {
            source: "robot-0".into(),
            captured_at: NOW - 1000,
            kind: "thaw_hole".into(),
            position,
            radius_mm: (outline.compute_radius_m(position) * 1000.0) as u32,
            importance_e9: 500_000_000,
            media_type: cairn_model::observation::DEFAULT_MEDIA_TYPE.into(),
            properties: format!("{{{:length$}}}", ""),
            outline: Some(outline.clone()),
            ..Metadata::default()
        };
        let query = Query { limit: Some(0), ..Query::default() };
        let count_hazards = |history: &History| {
            let coverage = rank_sealed_history(history, &area, &query).ranking.coverage.remove(2);
            (coverage.item_count, coverage.pending_count)
        };
        history.add_payload_batch((0..400).map(create_crack), 8);
        assert!(!is_sealed_before_repeat || count_hazards(&history) == (400, 0));
        // From this sequence on, an alias takes one more byte.
        history.draw_observations((1 << 14) - 400);
        let repeats = history.add_payload_batch((0..400).map(create_crack), 8);
        assert_eq!(count_hazards(&history), (400, 0));
        history.copy_and_delete_aliases(repeats.clone(), repeats);
        assert_eq!(count_hazards(&history), (400, 0));
    }
}

#[test]
fn an_unlisted_entry_that_lowers_the_bytes_that_its_source_claims_makes_room_for_another_source() {
    let (mut history, centre, area) = create_history();
    let create_hole = |robot_index: u32, age_ms: i64| Metadata {
        source: format!("robot-{robot_index}"),
        captured_at: NOW - age_ms,
        kind: "thaw_hole".into(),
        position: Position::from_coord(centre + Coord { x: 0.0, y: -45.0 / METRES_PER_DEGREE }),
        radius_mm: 30_000,
        importance_e9: 500_000_000,
        media_type: cairn_model::observation::DEFAULT_MEDIA_TYPE.into(),
        ..Metadata::default()
    };
    // Robot 1 claims 30 + 15 bytes. Without its second hole, which no answer lists, it would claim 30 + 20.
    let day_ms = 86_400_000;
    for (robot_index, age_ms, size_bytes) in
        [(1, 1000, 30), (0, 2000, 50), (0, 3000, 5), (2, 4000, 1), (1, 60 * day_ms, 15), (1, 70 * day_ms, 20)]
    {
        history.add_payload(create_hole(robot_index, age_ms), size_bytes);
    }
    history.add_payload_batch((0..5000).map(|index| create_hole(2, 50 * day_ms + index)), 60);
    let query = Query { limit: Some(3), max_bytes: Some(101), ..Query::default() };
    let listed = rank_sealed_history(&history, &area, &query).listed;
    assert_eq!(listed, AliasSet::from_iter(history.stored[..3].iter().map(|stored| stored.envelope.alias())));
}

#[test]
fn a_held_scan_from_just_before_since_is_not_known_by_the_rounded_time_of_its_summary() {
    let (mut history, centre, area) = create_history();
    let metadata = Metadata {
        source: "robot-0".into(),
        captured_at: NOW - 5500,
        kind: "terrain_scan".into(),
        position: Position::from_coord(centre),
        radius_mm: 100_000,
        importance_e9: 500_000_000,
        media_type: cairn_model::observation::DEFAULT_MEDIA_TYPE.into(),
        ..Metadata::default()
    };
    let aliases = history.add_payload_batch([metadata], 8);
    history.copy_and_delete_aliases(aliases, AliasSet::new());
    for (since, expected_count) in [(NOW - 5500, 1), (NOW - 5499, 0)] {
        let query = Query { since: Some(since), limit: Some(20), ..Query::default() };
        assert_eq!(count_matches(&rank_sealed_history(&history, &area, &query)), expected_count);
    }
}
