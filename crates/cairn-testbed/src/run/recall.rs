//! Scores each entry's answer against everything that the fleet had captured.
//!
//! Coverage is computed here from cell centres, not by the nodes' own code, so that the measure can expose its bugs.

use cairn_core::fleet::Area;
use cairn_core::grid::{Cell, EARTH_RADIUS_M};
use h3o::LatLng;
use h3o::geom::TilerBuilder;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::{PutStatus, Run};
use crate::scenario::Scenario;

/// An observation is a hazard if `weight * importance` is at least this share of the largest weight. It is 0.6, less
/// the rounding error of a 32-bit importance.
const HAZARD_WEIGHT_SHARE: f64 = 0.6 * (1.0 - 1e-7);
/// A smaller ideal gain counts as zero.
const MIN_IDEAL_GAIN: f64 = 1e-9;

/// Value beyond that of the robot's own observations: in the answer, and in the whole fleet.
#[derive(Clone, Copy, Default)]
pub(super) struct Gain {
    pub actual: f64,
    pub ideal: f64,
}

impl Gain {
    pub fn get_recall(self) -> Option<f64> {
        (self.ideal > MIN_IDEAL_GAIN).then(|| self.actual.max(0.0) / self.ideal)
    }
}

#[derive(Default)]
pub(super) struct EntryScore {
    pub is_announced: bool,
    pub total: Gain,
    pub by_kind: Vec<Gain>,
    pub hazard_count: u32,
    pub known_hazard_count: u32,
}

/// Returns the scores of the entries at or after the warm-up at which there was anything to gain.
pub(super) fn score_entries(scenario: &Scenario, run: &Run) -> Vec<EntryScore> {
    let mut entries_by_area = vec![Vec::new(); scenario.areas.len()];
    for (index, visit) in scenario.visits.iter().enumerate() {
        let entry_s = visit.entry_s.filter(|entry_s| *entry_s >= scenario.settings.warmup_s);
        entries_by_area[visit.area].extend(entry_s.map(|entry_s| (index, entry_s)));
    }
    let rows = scenario.observations.par_iter().enumerate();
    let captured = rows.filter(|(index, _)| run.outcomes[*index].status != PutStatus::Down);
    let discs = captured.map(|(index, observation)| Disc {
        centre: to_unit_vector(observation.position.lat(), observation.position.lon()),
        chord: 2.0 * (f64::from(observation.radius_m) / EARTH_RADIUS_M / 2.0).sin(),
        index: index as u32,
    });
    let discs = DiscIndex::new(discs.collect());
    let score_area = |(area, entries): (&Area, &Vec<(usize, f64)>)| -> Vec<EntryScore> {
        let coverage = AreaCoverage::compute(scenario, area, &discs);
        entries.par_iter().map(|(visit, entry_s)| coverage.score_entry(scenario, run, *visit, *entry_s)).collect()
    };
    let areas = scenario.areas.par_iter().zip(&entries_by_area).filter(|(_, entries)| !entries.is_empty());
    areas.flat_map(score_area).filter(|score| score.total.get_recall().is_some()).collect()
}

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
struct AreaCoverage {
    cell_count: usize,
    /// By capture time: an observation, and its range of `cells`.
    observations: Vec<(u32, std::ops::Range<usize>)>,
    /// Indexes below `cell_count`.
    cells: Vec<u32>,
}

impl AreaCoverage {
    fn compute(scenario: &Scenario, area: &Area, observations: &DiscIndex) -> Self {
        let resolution = scenario.settings.model.resolution;
        let mut tiler = TilerBuilder::new(resolution).build();
        let is_valid = tiler.add_batch(area.geometry.iter().cloned()).is_ok();
        let mut cells: Vec<_> = tiler.into_coverage().collect();
        if !is_valid || cells.is_empty() {
            return Self::default();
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
        let mut coverage = Self { cell_count: cells.len(), ..Self::default() };
        for disc in candidates {
            let start = coverage.cells.len();
            let position = scenario.observations[disc.index as usize].position;
            coverage.cells.extend(cell_indexes.get(&Cell::from_position(position, resolution)));
            coverage.cells.extend(centres.iter_overlapping(disc.centre, disc.chord).map(|cell| cell.index));
            if coverage.cells.len() > start {
                coverage.observations.push((disc.index, start..coverage.cells.len()));
            }
        }
        coverage
    }

    fn score_entry(&self, scenario: &Scenario, run: &Run, visit_index: usize, entry_s: f64) -> EntryScore {
        let (visit, kinds) = (&scenario.visits[visit_index], &scenario.settings.model.kinds);
        let hazard_weight = kinds.iter().map(|kind| kind.weight).fold(0.0, f64::max) * HAZARD_WEIGHT_SHARE;
        let mut answered = run.find_answer(visit_index).map(|answer| answer.observations.clone()).unwrap_or_default();
        answered.sort_unstable_by(|left, right| right.cmp(left));
        // Per kind and cell, the largest value among: all observations, the robot's own, the answer, and hazards.
        let mut best = vec![[0.0_f64; 4]; kinds.len() * self.cell_count];
        for (index, cells) in &self.observations {
            let observation = &scenario.observations[*index as usize];
            if observation.time_s > entry_s {
                break;
            }
            while answered.pop_if(|other| *other < *index).is_some() {}
            let (kind_index, importance) = (usize::from(observation.kind.0), f64::from(observation.importance));
            let value = kinds[kind_index].compute_value(importance, entry_s - observation.time_s);
            let is_hazard = kinds[kind_index].weight * importance >= hazard_weight;
            let memberships = [true, observation.robot == visit.robot, answered.last() == Some(index), is_hazard];
            let values = memberships.map(|is_member| if is_member { value } else { 0.0 });
            for cell in &self.cells[cells.clone()] {
                let best = &mut best[kind_index * self.cell_count + *cell as usize];
                *best = std::array::from_fn(|set| best[set].max(values[set]));
            }
        }
        let by_kind = vec![Gain::default(); kinds.len()];
        let mut score = EntryScore { is_announced: visit.notice.is_some(), by_kind, ..EntryScore::default() };
        for (index, [all, own, answer, hazard]) in best.into_iter().enumerate() {
            for gain in [&mut score.total, &mut score.by_kind[index / self.cell_count]] {
                gain.actual += answer - own;
                gain.ideal += all - own;
            }
            score.hazard_count += u32::from(hazard > own);
            score.known_hazard_count += u32::from(hazard > own && answer >= hazard);
        }
        score
    }
}
