//! Finds the observations that cover the cells of an area.
//!
//! It searches cell centres and does not call the nodes' own coverage code, so that the measure can expose its bugs.

use std::ops::Range;

use cairn_model::fleet::Area;
use cairn_model::grid::{Cell, EARTH_RADIUS_M};
use h3o::LatLng;
use h3o::geom::TilerBuilder;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Outcome, PutStatus};
use crate::scenario::{Observation, Scenario};

/// A spherical cap on the unit sphere, which stands for the observation or cell `index`.
#[derive(Clone, Copy)]
struct Disc {
    centre: [f64; 3],
    chord: f64,
    index: u32,
}

fn to_unit_vector(lat: f64, lon: f64) -> [f64; 3] {
    let ((lat_sin, lat_cos), (lon_sin, lon_cos)) = (lat.to_radians().sin_cos(), lon.to_radians().sin_cos());
    [lat_cos * lon_cos, lat_cos * lon_sin, lat_sin]
}

fn compute_squared_chord(left: [f64; 3], right: [f64; 3]) -> f64 {
    (left[0] - right[0]).powi(2) + (left[1] - right[1]).powi(2) + (left[2] - right[2]).powi(2)
}

/// Discs sorted by latitude.
struct DiscIndex {
    discs: Vec<Disc>,
    max_chord: f64,
}

impl DiscIndex {
    fn new(mut discs: Vec<Disc>) -> Self {
        discs.par_sort_unstable_by(|left, right| left.centre[2].total_cmp(&right.centre[2]));
        Self { max_chord: discs.iter().map(|disc| disc.chord).fold(0.0, f64::max), discs }
    }

    /// Returns discs of radius `chord` that together contain the centres of all these.
    fn build_cover(&self, chord: f64) -> Self {
        let mut cover = Self { discs: Vec::new(), max_chord: chord };
        for disc in &self.discs {
            if cover.iter_overlapping(disc.centre, 0.0).next().is_none() {
                cover.discs.push(Disc { chord, ..*disc });
            }
        }
        cover
    }

    fn iter_overlapping(&self, centre: [f64; 3], chord: f64) -> impl Iterator<Item = &Disc> {
        // A step on the sphere changes z by at most its length times the largest cosine of the latitudes crossed.
        let reach = (chord + self.max_chord) * (centre[0].hypot(centre[1]) + chord + self.max_chord);
        self.discs[self.discs.partition_point(|disc| disc.centre[2] < centre[2] - reach)..]
            .iter()
            .take_while(move |disc| disc.centre[2] <= centre[2] + reach)
            .filter(move |disc| compute_squared_chord(disc.centre, centre) <= (chord + disc.chord).powi(2))
    }
}

/// The observations that cover cells of one area.
#[derive(Default)]
pub(super) struct AreaCoverage {
    pub cell_count: usize,
    /// By capture time: an observation's index, its row, and its range of `cells`. An area's rows are scattered over the
    /// scenario and read hundreds of times, so they are copied.
    observations: Vec<(u32, Observation, Range<u32>)>,
    /// Indexes below `cell_count`.
    cells: Vec<u32>,
}

impl AreaCoverage {
    /// Returns each observation with the indexes of its cells, by capture time.
    pub fn iter_observations(&self) -> impl Iterator<Item = (u32, &Observation, &[u32])> + Clone {
        self.observations
            .iter()
            .map(|(index, row, range)| (*index, row, &self.cells[range.start as usize..range.end as usize]))
    }
}

/// A spatial index of the observations that were captured.
pub(super) struct CoverageIndex<'a> {
    scenario: &'a Scenario,
    observations: DiscIndex,
}

impl<'a> CoverageIndex<'a> {
    pub fn new(scenario: &'a Scenario, outcomes: &[Outcome]) -> Self {
        let to_disc = |(index, observation): (usize, &Observation)| Disc {
            centre: to_unit_vector(observation.position.lat(), observation.position.lon()),
            chord: 2.0 * (f64::from(observation.radius_m) / EARTH_RADIUS_M / 2.0).sin(),
            index: index as u32,
        };
        let mut discs: Vec<_> = scenario.observations.par_iter().enumerate().map(to_disc).collect();
        discs.retain(|disc| outcomes[disc.index as usize].status != PutStatus::Down);
        Self { scenario, observations: DiscIndex::new(discs) }
    }

    /// Returns the coverage by area index, which is empty for an area without a visit.
    pub fn compute_visited_coverages(&self) -> Vec<AreaCoverage> {
        let visited: FxHashSet<_> = self.scenario.visits.iter().map(|visit| visit.area).collect();
        let compute_if_visited = |(index, area)| {
            if visited.contains(&index) { self.compute_coverage(area) } else { AreaCoverage::default() }
        };
        self.scenario.areas.par_iter().enumerate().with_max_len(1).map(compute_if_visited).collect()
    }

    pub fn compute_coverage(&self, area: &Area) -> AreaCoverage {
        let Self { scenario, observations } = self;
        let resolution = scenario.settings.model.resolution;
        let mut tiler = TilerBuilder::new(resolution).build();
        let is_valid = tiler.add_batch(area.geometry.iter().cloned()).is_ok();
        let mut cells: Vec<_> = tiler.into_coverage().collect();
        if !is_valid || cells.is_empty() {
            return AreaCoverage::default();
        }
        cells.sort_unstable();
        cells.dedup();
        let cell_indexes: FxHashMap<_, u32> = cells.iter().map(|cell| Cell(u64::from(*cell))).zip(0..).collect();
        let centres =
            cells.iter().map(|cell| LatLng::from(*cell)).map(|point| to_unit_vector(point.lat(), point.lng()));
        let centres =
            DiscIndex::new(centres.zip(0..).map(|(centre, index)| Disc { centre, chord: 0.0, index }).collect());

        let middle = centres.discs[cells.len() / 2].centre;
        let area_chord =
            centres.discs.iter().map(|disc| compute_squared_chord(disc.centre, middle)).fold(0.0, f64::max).sqrt();
        let cell_chord = 2.0 * resolution.edge_length_rads();
        // A valley fills little of its bounding disc, and a few smaller discs exclude most of the rest cheaply.
        let outline = centres.build_cover(area_chord / 8.0);
        let candidates = observations.iter_overlapping(middle, area_chord + cell_chord).copied();
        let is_near = |disc: &Disc| outline.iter_overlapping(disc.centre, disc.chord + cell_chord).next().is_some();
        let mut candidates: Vec<_> = candidates.filter(is_near).collect();
        candidates.sort_unstable_by_key(|disc| disc.index);
        let mut coverage = AreaCoverage { cell_count: cells.len(), ..AreaCoverage::default() };
        let rows: Vec<_> = candidates.iter().map(|disc| scenario.observations[disc.index as usize]).collect();
        for (disc, row) in candidates.into_iter().zip(rows) {
            let start = coverage.cells.len() as u32;
            let centre_cell = cell_indexes.get(&Cell::from_position(row.position, resolution)).copied();
            let cells = centres.iter_overlapping(disc.centre, disc.chord).map(|cell| cell.index);
            coverage.cells.extend(cells.filter(|cell| Some(*cell) != centre_cell).chain(centre_cell));
            let range = start..coverage.cells.len() as u32;
            coverage.observations.extend((!range.is_empty()).then_some((disc.index, row, range)));
        }
        coverage
    }
}
