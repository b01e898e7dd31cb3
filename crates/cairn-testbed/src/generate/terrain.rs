//! Areas, and the trail in each along which robots survey it. Shared trails are what makes observations overlap.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, ensure};
use cairn_model::fleet::Area;
use cairn_model::geometry::DuplicateNames;
use cairn_model::grid::{Cell, Position, Resolution};
use cairn_operator::areas::read_areas;
use geo::{Bearing, Contains, CoordsIter, Destination, Haversine, InteriorPoint, Point, Polygon};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::{GenerateOptions, Purpose, create_rng, round_to_decimals};

const REGION_CENTRE: (f64, f64) = (-100.0, 65.5);
/// 900,000 km² for 400 robots.
const REGION_M2_PER_ROBOT: f64 = 2.25e9;
/// Keeps the region clear of the pole and the antimeridian.
const MAX_REGION_RADIUS_M: f64 = 2e6;
const VALLEYS_PER_ROBOT: usize = 3;
const VALLEYS_PER_RIVER: usize = 24;
const TRAIL_STEP_M: f64 = 500.0;

pub struct Terrain {
    pub areas: Vec<Area>,
    /// By area index.
    pub trails: Vec<Trail>,
}

pub struct Trail {
    /// At least two. The first is on the area's boundary.
    pub points: Vec<Point>,
    /// The last point is on the boundary too, so robots enter from either end.
    pub is_reversible: bool,
    /// How far robots deviate from the trail.
    pub half_width_m: f64,
}

impl Terrain {
    pub fn new(options: &GenerateOptions, resolution: Resolution) -> Result<Self> {
        let mut rng = create_rng(options.seed, Purpose::Terrain, [0, 0]);
        let Some(path) = &options.areas else { return Ok(generate_valleys(options.robots, resolution, &mut rng)) };
        let areas = read_areas(path, resolution, DuplicateNames::AppendId)?;
        ensure!(!areas.is_empty(), "{} has no features", path.display());
        let trailheads = choose_trailheads(&areas, options.seed)?;
        let trails = areas.iter().zip(trailheads).map(|(area, start)| generate_trail(area, start, &mut rng)).collect();
        Ok(Self { areas, trails })
    }
}

/// Scatters meandering rivers over the region, with side valleys on alternate banks.
fn generate_valleys(robot_count: usize, resolution: Resolution, rng: &mut ChaCha8Rng) -> Terrain {
    let radius_m = (robot_count as f64 * REGION_M2_PER_ROBOT / std::f64::consts::PI).sqrt().min(MAX_REGION_RADIUS_M);
    let (mut river, mut heading_deg) = (Point::from(REGION_CENTRE), 0.0);
    let valleys = (0..robot_count * VALLEYS_PER_ROBOT).map(|index| {
        if index % VALLEYS_PER_RIVER == 0 {
            let distance_m = radius_m * rng.random::<f64>().sqrt();
            river = Haversine.destination(REGION_CENTRE.into(), rng.random_range(0.0..360.0), distance_m);
            heading_deg = rng.random_range(0.0..360.0);
        }
        heading_deg += rng.random_range(-15.0..15.0);
        river = Haversine.destination(river, heading_deg, rng.random_range(1500.0..4000.0));
        let bearing_deg = heading_deg + [90.0, -90.0][index % 2] + rng.random_range(-15.0..15.0);
        let mouth = Haversine.destination(river, bearing_deg, rng.random_range(500.0..4000.0));
        let (outline, trail) = generate_valley(mouth, bearing_deg, rng);
        (Area::new(format!("valley-{index}"), outline.into(), resolution), trail)
    });
    let (areas, trails) = valleys.unzip();
    Terrain { areas, trails }
}

/// The valley narrows towards its head. Its bends are wider than the valley, so the outline never crosses itself.
fn generate_valley(mut point: Point, mut heading_deg: f64, rng: &mut ChaCha8Rng) -> (Polygon, Trail) {
    let (step_count, half_width_m) = (rng.random_range(8..=22), rng.random_range(350.0..900.0));
    let (mut points, mut sides) = (Vec::new(), [Vec::new(), Vec::new()]);
    for step_index in 0..=step_count {
        let offset_m = half_width_m * (1.5 - 0.5 * f64::from(step_index) / f64::from(step_count));
        for (side, turn_deg) in sides.iter_mut().zip([90.0, -90.0]) {
            let (lon, lat) = Haversine.destination(point, heading_deg + turn_deg, offset_m).x_y();
            side.push((round_to_decimals(lon, 6), round_to_decimals(lat, 6)));
        }
        points.push(point);
        heading_deg += rng.random_range(-12.0..12.0);
        point = Haversine.destination(point, heading_deg, TRAIL_STEP_M);
    }
    let [right, left] = sides;
    let outline = Polygon::new(right.into_iter().chain(left.into_iter().rev()).collect(), Vec::new());
    (outline, Trail { points, is_reversible: true, half_width_m })
}

/// Returns for each area a vertex near which the most areas meet. Neighbours break ties alike and so tend to share a
/// junction; otherwise a robot would drive for most of a day between the trails of two large watersheds.
fn choose_trailheads(areas: &[Area], seed: u64) -> Result<Vec<Point>> {
    let (mut vertices_by_area, mut area_counts) = (Vec::new(), HashMap::<Cell, usize>::new());
    for area in areas {
        let mut vertices = BTreeMap::new();
        for vertex in area.geometry.exterior_coords_iter() {
            vertices.insert(Cell::from_position(Position::from_degrees(vertex.y, vertex.x)?, Resolution::Six), vertex);
        }
        vertices.keys().for_each(|cell| *area_counts.entry(*cell).or_default() += 1);
        vertices_by_area.push(vertices);
    }
    let rank_cell = |cell: &Cell| (area_counts[cell], create_rng(seed, Purpose::Junction, [cell.0, 0]).random::<u32>());
    let trailheads = vertices_by_area.into_iter().zip(areas).map(|(vertices, area)| {
        let best = vertices.into_iter().max_by_key(|(cell, _)| rank_cell(cell));
        Ok(best.with_context(|| format!("area {:?} has no vertices", area.name))?.1.into())
    });
    trailheads.collect()
}

/// Walks 3 to 7 km from `start` towards the interior, turning where a step would leave the area.
fn generate_trail(area: &Area, start: Point, rng: &mut ChaCha8Rng) -> Trail {
    let interior = area.geometry.interior_point().unwrap_or(start);
    let (mut points, mut heading_deg) = (vec![start], Haversine.bearing(start, interior));
    for index in 0..rng.random_range(6..=14) {
        let headings = [0.0, 30.0, -30.0, 60.0, -60.0, 100.0, -100.0, 140.0, -140.0].map(|turn| heading_deg + turn);
        let steps =
            headings.map(|heading_deg| (heading_deg, Haversine.destination(points[index], heading_deg, TRAIL_STEP_M)));
        let Some(step) = steps.into_iter().find(|(_, point)| area.geometry.contains(point)) else { break };
        heading_deg = step.0 + rng.random_range(-20.0..20.0);
        points.push(step.1);
    }
    if points.len() == 1 {
        // The area is smaller than one step.
        return Trail { points: vec![start, interior], is_reversible: false, half_width_m: 0.0 };
    }
    Trail { points, is_reversible: false, half_width_m: 400.0 }
}
