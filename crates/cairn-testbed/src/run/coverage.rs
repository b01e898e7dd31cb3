//! Finds the observations that cover the cells of an area.
//!
//! It searches cell centres and does not call the nodes' own coverage code, so that the measure can expose its bugs.

use cairn_core::fleet::Area;
use cairn_core::grid::{Cell, EARTH_RADIUS_M};
use h3o::LatLng;
use h3o::geom::TilerBuilder;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::{Outcome, PutStatus};
use crate::scenario::{Observation, Scenario};

/// A spherical cap on the unit sphere, which stands for the observation or cell `index`.
struct Disc {
    centre: [f64; 3],
    chord: f64,
    index: u32,
}

fn to_unit_vector(lat: f64, lon: f64) -> [f64; 3] {
    let ((lat_sin, lat_cos), (lon_sin, lon_cos)) = (lat.to_radians().sin_cos(), lon.to_radians().sin_cos());
    [lat_cos * lon_cos, lat_cos * lon_sin, lat_sin]
}

fn compute_chord(left: [f64; 3], right: [f64; 3]) -> f64 {
    left.iter().zip(right).map(|(left, right)| (left - right).powi(2)).sum::<f64>().sqrt()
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

    fn iter_overlapping(&self, centre: [f64; 3], chord: f64) -> impl Iterator<Item = &Disc> {
        // A step on the sphere changes z by at most its length times the largest cosine of the latitudes crossed.
        let reach = (chord + self.max_chord) * (centre[0].hypot(centre[1]) + chord + self.max_chord);
        self.discs[self.discs.partition_point(|disc| disc.centre[2] < centre[2] - reach)..]
            .iter()
            .take_while(move |disc| disc.centre[2] <= centre[2] + reach)
            .filter(move |disc| compute_chord(disc.centre, centre) <= chord + disc.chord)
    }
}

/// The observations that cover cells of one area.
#[derive(Default)]
pub(super) struct AreaCoverage {
    pub cell_count: usize,
    /// By capture time: an observation, and its range of `cells`.
    observations: Vec<(u32, std::ops::Range<usize>)>,
    /// Indexes below `cell_count`.
    cells: Vec<u32>,
}

impl AreaCoverage {
    /// Returns each observation with the indexes of its cells, by capture time.
    pub fn iter_observations(&self) -> impl Iterator<Item = (u32, &[u32])> + Clone {
        self.observations.iter().map(|(index, range)| (*index, &self.cells[range.clone()]))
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
        let area_chord = centres.discs.iter().map(|disc| compute_chord(disc.centre, middle)).fold(0.0, f64::max);
        let cell_chord = 2.0 * resolution.edge_length_rads();
        let mut candidates: Vec<_> = observations.iter_overlapping(middle, area_chord + cell_chord).collect();
        candidates.sort_unstable_by_key(|disc| disc.index);
        let mut coverage = AreaCoverage { cell_count: cells.len(), ..AreaCoverage::default() };
        for disc in candidates {
            let start = coverage.cells.len();
            let position = scenario.observations[disc.index as usize].position;
            let centre_cell = cell_indexes.get(&Cell::from_position(position, resolution)).copied();
            let cells = centres.iter_overlapping(disc.centre, disc.chord).map(|cell| cell.index);
            coverage.cells.extend(cells.filter(|cell| Some(*cell) != centre_cell).chain(centre_cell));
            if coverage.cells.len() > start {
                coverage.observations.push((disc.index, start..coverage.cells.len()));
            }
        }
        coverage
    }
}
