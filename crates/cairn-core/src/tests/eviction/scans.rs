//! Scans that others beat in every cell without covering their ground: which are requested, sent and kept.

use std::collections::BTreeSet;
use std::sync::Arc;

use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::fleet::Fleet;
use cairn_model::footprint::{Footprint, Outline};
use cairn_model::grid::Region;
use cairn_model::item::Item;
use cairn_model::query_area::QueryArea;
use cairn_model::ranking::{Candidates, Query, rank_candidates};
use cairn_model::record_body::Demand;
use cairn_model::shape::{Rasterizer, Shape};
use cairn_model::value::{Kind, KindId, KindSet};
use prost::Message as _;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::context::Context;
use crate::delivery::ranking::{DecodedDemand, DeliveryView};
use crate::planner::demand::{Target, build_forecast};
use crate::planner::index::TileIndex;
use crate::planner::neighbors::UnmetDemand;
use crate::planner::requests::{RequestedPayloads, ScanRanking};
use crate::planner::timing::EntryTiming;
use crate::tests::planner::create_position;

const HOUR_MS: i64 = 3_600_000;
const HOLE: KindId = KindId(1);

/// Kind 0 and [`HOLE`] have the default weights of a terrain scan and a thaw hole.
fn create_scan_config(id: NodeId) -> NodeConfig {
    let mut config = Harness::new(id).config;
    let kinds = &mut Arc::make_mut(&mut config.fleet).model.kinds;
    *kinds = vec![Kind::new("terrain_scan", 1.0, 259_200.0), Kind::new("thaw_hole", 8.0, 172_800.0)];
    config
}

/// Returns another robot's scan of [`SIZE_BYTES`].
fn create_scan(sequence: u32, footprint: Footprint, age_ms: i64) -> Arc<Item> {
    let mut rasterizer = Rasterizer::new(create_fleet().model.resolution);
    Arc::new(Item {
        alias: Alias { stream: StreamId::new(SECOND_ROBOT, 1), sequence },
        id_prefix: sequence.into(),
        captured_at: START - age_ms,
        kind: Some(KindId(0)),
        is_correction: false,
        importance: 1.0,
        size_bytes: SIZE_BYTES,
        position: footprint.position,
        cells: footprint.compute_covered_cells(&mut rasterizer),
        radius_m: footprint.radius_m as f32,
        outline: footprint.to_scan_outline(false, &mut rasterizer),
    })
}

fn create_disc(sequence: u32, [east_m, north_m]: [f64; 2], radius_m: f64, age_ms: i64) -> Arc<Item> {
    create_scan(sequence, Footprint { position: create_position(east_m, north_m), radius_m, outline: None }, age_ms)
}

/// Returns a wide scan, an older one inside it, and newer small ones in every cell of both.
fn create_blocked_scans() -> Vec<Arc<Item>> {
    let wide = create_disc(0, [0.0; 2], 150.0, 2 * HOUR_MS);
    let centres = wide.cells.iter().map(|cell| cell.get_centre().unwrap());
    let small = (2..).zip(centres).map(|(sequence, centre)| {
        let position = Position::from_degrees(centre.y, centre.x).unwrap();
        create_scan(sequence, Footprint { position, radius_m: 10.0, outline: None }, HOUR_MS)
    });
    [wide.clone(), create_disc(1, [0.0; 2], 120.0, 3 * HOUR_MS)].into_iter().chain(small).collect()
}

fn create_area(radius_m: f64) -> QueryArea {
    QueryArea::from_shape(
        Shape::from_disc(create_position(0.0, 0.0).to_coord(), radius_m),
        create_fleet().model.resolution,
    )
}

fn create_request(region: &Region, held: &TileIndex, fleet: &Fleet) -> RequestedPayloads {
    let mut request = RequestedPayloads::default();
    request.add_region(region, KindSet::ALL);
    request.set_holdings(&AliasSet::new(), held, fleet);
    request
}

/// Returns the demand of a robot that has declared `region` and holds `held`.
fn create_demand(region: &Arc<Region>, held: &[Arc<Item>], fleet: &Fleet) -> DecodedDemand {
    let timing = EntryTiming { probability: 0.3, delay_s: 3600.0, ..EntryTiming::default() };
    let target = Target { area: None, region: Some(region.clone()), kinds: KindSet::ALL, timing, is_predicted: false };
    let held = TileIndex::from_items(held, fleet);
    let demand = Demand {
        issued_at: START,
        forecast: build_forecast(&[target], &held, fleet, usize::MAX, START).encode_to_vec().into(),
        payload_request: create_request(region, &held, fleet).encode().encode_to_vec().into(),
        ..Demand::default()
    };
    DecodedDemand::new(demand, fleet)
}

/// Returns what a holder of `items` sends for `demand`, best first.
fn plan_deliveries(config: &NodeConfig, items: &[Arc<Item>], demand: &DecodedDemand) -> Vec<Arc<Item>> {
    let (context, index) = (&Context::new(config.clone(), START), &TileIndex::from_items(items, &config.fleet));
    let view = DeliveryView { context, index, arrivals: None, is_held: &|_| false, pass_bytes: 1 << 40 };
    let mut plan = view.rank_by_forecast(demand, 0.0);
    view.merge_scans(&mut plan, demand, (config.id == SATELLITE).then_some(0.0));
    plan.sort_by(|left, right| right.priority.score.total_cmp(&left.priority.score));
    plan.into_iter().map(|candidate| candidate.item).collect()
}

fn list_sequences(items: &[Arc<Item>]) -> Vec<u32> {
    items.iter().map(|item| item.alias.sequence).collect()
}

#[test]
fn robot_with_newer_small_scans_gets_the_wide_scan_and_not_the_one_that_it_hides() {
    let (config, scans) = (create_scan_config(SATELLITE), create_blocked_scans());
    let region = create_area(5.0).search_region().clone();
    let demand = create_demand(&region, &scans[2..], &config.fleet);
    assert_eq!(list_sequences(&plan_deliveries(&config, &scans, &demand)), [0]);
    assert_eq!(list_sequences(&plan_deliveries(&config, &scans[..2], &demand)), [0]);
    assert!(plan_deliveries(&config, &scans, &create_demand(&region, &scans, &config.fleet)).is_empty());
}

#[test]
fn neighbor_uploads_the_wide_scan_unless_the_satellite_has_it() {
    let (config, scans) = (create_scan_config(ROBOT), create_blocked_scans());
    let demand = create_demand(create_area(5.0).search_region(), &scans[2..], &config.fleet);
    let list_uploads = |cache: &[Arc<Item>]| {
        let cache = TileIndex::from_items(cache, &config.fleet);
        let unmet = UnmetDemand::new(&demand.encoded, &demand.forecast, &cache, &config.fleet, START).unwrap();
        list_sequences(&plan_deliveries(
            &config,
            &scans,
            &DecodedDemand::new(unmet.get_demand().clone(), &config.fleet),
        ))
    };
    assert_eq!([list_uploads(&[]), list_uploads(&scans[..1])], [vec![0], vec![]]);
}

/// Returns a disc, or a line of up to 3 km that is narrower than a cell.
fn draw_scan(random: &mut ChaCha8Rng, sequence: u32) -> Arc<Item> {
    let (centre, age_ms) =
        ([(); 2].map(|()| random.random_range(-1500.0..1500.0)), random.random_range(0..48 * HOUR_MS));
    if random.random_bool(0.97) {
        return create_disc(sequence, centre, random.random_range(5.0..250.0), age_ms);
    }
    let end = centre.map(|metres| metres + random.random_range(-2000.0..2000.0));
    let vertices = Vec::from([centre, end].map(|[east_m, north_m]| create_position(east_m, north_m)));
    let (position, outline) = (vertices[0], Outline::Line { vertices, width_mm: 8000 });
    let footprint = Footprint { position, radius_m: outline.compute_radius_m(position), outline: Some(&outline) };
    create_scan(sequence, footprint, age_ms)
}

#[test]
fn request_selects_the_best_scan_of_each_point_and_few_that_no_answer_lists() {
    let (config, query) = (create_scan_config(STATION), Query::default());
    let (area, search_area) = (create_area(700.0), create_area(1500.0));
    let request = create_request(area.search_region(), &TileIndex::default(), &config.fleet);
    // With 3,000 scans the index drops hidden ones. With fewer, a removal makes them visible.
    for (seed, scan_count, removed_count) in [(1, 3000, 0), (2, 3000, 0), (3, 250, 100), (4, 250, 100)] {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut scans = Vec::from_iter((0..scan_count).map(|sequence| draw_scan(&mut random, sequence)));
        let mut index = TileIndex::from_items(&scans, &config.fleet);
        let list_requested = |index: &TileIndex| {
            let ranked = ScanRanking::new(&config, index, 0.0, START).rank_scans(&request, |_| false);
            BTreeSet::from_iter(ranked.iter().map(|requested| requested.item.alias.sequence))
        };
        list_requested(&index);
        index.remove(&scans.split_off(scans.len() - removed_count));
        let list_answer = |area: &QueryArea| {
            let matches =
                Vec::from_iter(scans.iter().filter(|scan| area.shape().intersects(&scan.get_footprint().to_shape())));
            let mut candidates = Candidates::for_area(area, &config.fleet, &query, START);
            matches.iter().for_each(|scan| candidates.add_item(scan, scan.get_footprint()));
            BTreeSet::from_iter(
                rank_candidates(candidates, &[]).items.iter().map(|ranked| matches[ranked.index].alias.sequence),
            )
        };
        let requested = list_requested(&index);
        let shapes = Vec::from_iter(scans.iter().map(|scan| scan.get_footprint().to_shape()));
        let mut expected = BTreeSet::new();
        for _ in 0..1500 {
            let point = create_position(random.random_range(-490.0..490.0), random.random_range(-490.0..490.0));
            let [point, disc] = [0.0, 1.0].map(|radius_m| Shape::from_disc(point.to_coord(), radius_m));
            let find_best = |ground: &Shape| {
                let covering = scans.iter().zip(&shapes).filter(|(_, shape)| shape.intersects(ground));
                covering.max_by_key(|(scan, _)| scan.captured_at).map(|(scan, _)| scan.alias.sequence)
            };
            // A scan that adds a strip under 2 m wide may count as hidden.
            expected.extend(find_best(&point).filter(|best| Some(*best) == find_best(&disc)));
        }
        assert!(
            expected.len() > 10 && requested.is_superset(&expected),
            "seed {seed}: {:?} are absent",
            &expected - &requested
        );
        let excess_count = (&requested - &list_answer(&search_area)).len();
        assert!(10 * excess_count <= requested.len(), "seed {seed}: {excess_count} of {} are hidden", requested.len());
    }
}

#[test]
fn small_tiles_map_a_route_before_the_payloads_of_its_hazards_and_newer_tiles_follow_those() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut items = Vec::new();
    for sequence in 0..460 {
        let centre = [random.random_range(-2000.0..2000.0), random.random_range(-500.0..500.0)];
        let (radius_m, kind, size_bytes) =
            if sequence < 160 { (100.0, KindId(0), 26_000) } else { (3.0, HOLE, random.random_range(50_000..500_000)) };
        let disc = create_disc(sequence, centre, radius_m, random.random_range(HOUR_MS..24 * HOUR_MS));
        items.push(Arc::new(Item { kind: Some(kind), size_bytes, ..Item::clone(&disc) }));
    }
    let line = [-1700.0, 1700.0].map(|east_m| create_position(east_m, east_m / 5.0).to_coord());
    let area =
        QueryArea::from_shape(Shape::from_line(&line.into_iter().collect(), 50.0), create_fleet().model.resolution);
    let (config, query) = (create_scan_config(SATELLITE), Query::default());
    let measure_share = |items: &[Arc<Item>]| {
        let mut candidates = Candidates::for_area(&area, &config.fleet, &query, START);
        items.iter().for_each(|item| candidates.add_item(item, item.get_footprint()));
        rank_candidates(candidates, &[]).coverage[0].covered_share
    };
    let list_first_deliveries = |held: &[Arc<Item>]| {
        let demand = create_demand(area.search_region(), held, &config.fleet);
        let (mut plan, mut sent_bytes) = (plan_deliveries(&config, &items, &demand), 0);
        plan.retain(|item| {
            sent_bytes += item.size_bytes;
            sent_bytes < 7_000_000
        });
        plan
    };
    let share = measure_share(&list_first_deliveries(&[])) / measure_share(&items);
    assert!(share > 0.97, "7 MB bring {share} of the mapped ground");
    let enlarge_scan = |item: &Arc<Item>| Arc::new(Item { size_bytes: 300_000, ..Item::clone(item) });
    let with_clouds = Vec::from_iter(items[..160].iter().map(enlarge_scan).chain(items[160..].iter().cloned()));
    let plan = plan_deliveries(&config, &with_clouds, &create_demand(area.search_region(), &[], &config.fleet));
    assert!(plan[..50].iter().all(|item| item.kind == Some(HOLE)), "a point cloud overtakes the hazards");
    let older_scan = create_disc(1000, [0.0; 2], 3000.0, 48 * HOUR_MS);
    assert!(list_first_deliveries(&[older_scan]).iter().all(|item| item.kind == Some(HOLE)));
}

#[test]
fn full_robot_evicts_the_scans_of_other_ground_before_the_wide_scan_of_its_intent() {
    let mut robot = configure_small_node(create_scan_config(ROBOT), SATELLITE);
    let region = create_area(5.0).search_region().clone();
    robot.pass_event(Event::IntentDeclared { request: 0, intent: Intent { region, ..create_intent("next") } });
    let distant = (100..160).map(|sequence| create_disc(sequence, [f64::from(sequence) * 500.0, 0.0], 150.0, 0));
    // The small scans add more per byte, so the wide one has no gain in any cell.
    let mut scans = create_blocked_scans();
    scans[2..].iter_mut().for_each(|scan| Arc::make_mut(scan).size_bytes = 1000);
    for item in scans.into_iter().chain(distant) {
        let entry = OfferEntry::new(item.alias, item.size_bytes, &(0..item.size_bytes), TransferClass::Delivery);
        if pass_offer(&mut robot, SATELLITE, entry).statuses().eq([OfferStatus::Granted]) {
            let (range, class) = (0..item.size_bytes, StorageClass::Cache);
            robot.pass_event(Event::Stored { item, range, is_complete: true, class, sender: Some(SATELLITE) });
        }
        robot.advance_clock(1000);
    }
    assert_eq!(
        Vec::from_iter(create_blocked_scans()[..2].iter().map(|scan| robot.deleted.contains(scan.alias))),
        [false, true]
    );
}

#[test]
#[ignore = "a measurement"]
fn measure_time_to_find_the_visible_scans_of_a_tile() {
    let fleet = create_scan_config(STATION).fleet;
    for (scan_count, vertex_count, spread_m) in
        [(200, 0, 1000.0), (2000, 0, 1000.0), (2000, 64, 1000.0), (2000, 64, 2.0), (20_000, 0, 0.0)]
    {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let draw_footprint = |sequence| {
            // Without a spread, the scans are points, so none hides another.
            let (spread_m, radius_m) =
                if spread_m > 0.0 { (spread_m, random.random_range(100.0..102.0)) } else { (1000.0, 0.0) };
            let [east_m, north_m] = [(); 2].map(|()| random.random_range(-spread_m..spread_m));
            let angles =
                (0..vertex_count).map(|index| f64::from(index) * std::f64::consts::TAU / f64::from(vertex_count));
            let ring =
                angles.map(|angle| create_position(east_m + radius_m * angle.cos(), north_m + radius_m * angle.sin()));
            let outline = (vertex_count > 0).then(|| Outline::Polygon { rings: vec![ring.collect()] });
            let footprint =
                Footprint { position: create_position(east_m, north_m), radius_m, outline: outline.as_ref() };
            create_scan(sequence, footprint, random.random_range(0..48 * HOUR_MS))
        };
        let scans = Vec::from_iter((0..scan_count).map(draw_footprint));
        let started_at = std::time::Instant::now();
        let index = TileIndex::from_items(&scans, &fleet);
        let (insertion_time, tiles) = (started_at.elapsed(), index.list_tiles());
        let visible_count: usize = tiles.iter().map(|tile| index.get_visible_scans(*tile).len()).sum();
        let (search_time, tile_count) = (started_at.elapsed() - insertion_time, tiles.len());
        println!(
            "{scan_count} scans of {vertex_count} vertices within {spread_m} m: {insertion_time:.1?} to insert, and {search_time:.1?} to find {visible_count} in {tile_count} tiles"
        );
    }
}
