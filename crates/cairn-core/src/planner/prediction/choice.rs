//! How one robot chooses its next area: a conditional logit that is fitted to the robot's own past choices.
//!
//! The probability of a candidate is proportional to `exp(weights · features)`. The weights are the maximum of a
//! posterior: a robot that patrols learns that recent areas are likely, and one that drives straight learns to trust its
//! heading. A robot makes only a few visits a day, so the stations average the weights of the whole fleet, and each
//! robot takes that mean as its prior. journal/demand-prediction.md has the fit of the prior that a new fleet starts with.

use std::collections::VecDeque;

use super::outline::compute_ramp;

/// What is known about one candidate area. Each variant is an index into [`Features`].
#[derive(Clone, Copy)]
pub enum Feature {
    /// From the robot's next departure to the area's centre, in units of 10 km.
    Distance,
    /// `ln(1 + km)` from that departure to the area's entrance.
    LogDistance,
    /// The logarithm of the other robots' recent visits.
    Popularity,
    /// `ln(1 + n)` for the robot's own `n` visits.
    OwnVisits,
    /// `ln(1 + n)` for the `n` times that the area followed the robot's last one.
    OwnTransitions,
    /// The log-likelihood of the robot's heading, if it drives straight to the entrance.
    ExactHeading,
    /// The cosine of the angle between the heading and the bearing of the entrance.
    RoughHeading,
    /// The extra length of the path to the entrance since the last visit, over the distance covered.
    Detour,
    /// The square root of that extra length over the whole path, which separates small detours.
    SmallDetour,
    /// The same for the nearest point of the area, for fleets that enter anywhere.
    OutlineDetour,
    /// 1 at the end of an elongated area, and about 0 beyond a few kilometres.
    Arrival,
    /// 1 if the robot is inside the area.
    Inside,
    /// 1 for the area that the robot is working in, or last worked in.
    Current,
    /// 1 if the robot's last visit to the area was this many visits before the current one.
    OneVisitAgo,
    TwoVisitsAgo,
    ThreeVisitsAgo,
    FourVisitsAgo,
}

const FEATURE_COUNT: usize = Feature::FourVisitsAgo as usize + 1;
/// Newest first.
pub const RECENT_FEATURES: [Feature; 5] =
    [Feature::Current, Feature::OneVisitAgo, Feature::TwoVisitsAgo, Feature::ThreeVisitsAgo, Feature::FourVisitsAgo];
/// The features that depend on the robot's course.
pub const COURSE_FEATURES: [Feature; 5] =
    [Feature::ExactHeading, Feature::RoughHeading, Feature::Detour, Feature::SmallDetour, Feature::OutlineDetour];
/// The mean and the variance of each weight before any visit, in the order of [`Feature`]. Robots differ more in
/// their habits than in how they drive.
const PRIOR_WEIGHTS: [f32; FEATURE_COUNT] =
    [-0.85, -0.2, 1.45, 0.8, 1.2, 0.25, 0.85, -0.95, -4.5, 0.3, 0.9, -1.0, -3.8, -3.3, -3.3, -1.1, -0.3];
const PRIOR_VARIANCES: [f32; FEATURE_COUNT] =
    [0.03, 0.02, 0.02, 0.5, 1.0, 0.04, 0.08, 0.12, 0.5, 0.25, 0.12, 0.12, 1.0, 2.0, 2.0, 2.0, 2.0];
/// The share of the entries into elongated areas that are at an end, before any visit. The prior counts as this many visits.
const PRIOR_END_SHARE: f32 = 0.8;
const PRIOR_ENTRANCE_COUNT: f32 = 8.0;
const MAX_ENTRANCE_COUNT: usize = 24;
/// Ends are ignored up to the first of these shares, and trusted from the second.
const END_SHARES: [f64; 2] = [0.35, 0.6];
/// Older examples are dropped, so the model follows a change of habit within about 300 km.
pub const MAX_EXAMPLE_COUNT: usize = 96;
/// Below 1, because the examples of one approach are not independent. It is the same for all: equal weights per visit would
/// favour short paths, and so near areas.
const EXAMPLE_WEIGHT: f32 = 0.3;
/// The Newton steps after a visit, and after a change of the prior.
const ITERATION_COUNT: usize = 12;
const PRIOR_ITERATION_COUNT: usize = 2;
/// Enough to converge from the prior, after a replay of many visits.
const MAX_ITERATION_COUNT: usize = 4 * ITERATION_COUNT;
/// A reported weight counts only within this distance of its initial value.
const MAX_WEIGHT_CHANGE: f32 = 8.0;
/// Newton steps use only the diagonal of the Hessian, so they are damped and bounded.
const STEP_SHARE: f32 = 0.4;
const MAX_STEP: f32 = 0.5;

#[derive(Clone, Copy, Default)]
pub struct Features([f32; FEATURE_COUNT]);

impl std::ops::Index<Feature> for Features {
    type Output = f32;

    fn index(&self, feature: Feature) -> &f32 {
        &self.0[feature as usize]
    }
}

impl std::ops::IndexMut<Feature> for Features {
    fn index_mut(&mut self, feature: Feature) -> &mut f32 {
        &mut self.0[feature as usize]
    }
}

/// The candidates at one moment, and the one that the robot went on to enter.
pub struct Example {
    pub candidates: Vec<Features>,
    pub chosen_index: usize,
}

/// A robot's report: its weights, and then its share of entries at an end.
type Report = [f32; FEATURE_COUNT + 1];

fn create_report(weights: &[f32; FEATURE_COUNT], end_share: f32) -> Report {
    std::array::from_fn(|index| weights.get(index).copied().unwrap_or(end_share))
}

fn parse_report(weights: &[f32]) -> Option<Report> {
    let report: Report = weights.try_into().ok()?;
    let is_plausible = |(weight, initial): (&f32, f32)| (weight - initial).abs() <= MAX_WEIGHT_CHANGE;
    let is_valid = report.iter().zip(PRIOR_WEIGHTS).all(is_plausible) && (0.0..=1.0).contains(&report[FEATURE_COUNT]);
    is_valid.then_some(report)
}

/// Returns the mean of the robots' valid reports. The initial weights count as one more robot, which keeps the mean of
/// a small fleet from drifting without bound.
pub fn average_weights<'a>(reports: impl Iterator<Item = &'a [f32]>) -> Vec<f32> {
    let mut sums = create_report(&PRIOR_WEIGHTS, PRIOR_END_SHARE);
    let mut count = 1.0;
    for report in reports.filter_map(parse_report) {
        sums.iter_mut().zip(report).for_each(|(sum, weight)| *sum += weight);
        count += 1.0;
    }
    sums.map(|sum| sum / count).to_vec()
}

pub struct ChoiceModel {
    prior: Features,
    weights: Features,
    examples: VecDeque<Example>,
    prior_end_share: f32,
    /// Of the latest visits to elongated areas: whether each began at an end.
    entrances: VecDeque<bool>,
}

impl Default for ChoiceModel {
    fn default() -> Self {
        Self {
            prior: Features(PRIOR_WEIGHTS),
            weights: Features(PRIOR_WEIGHTS),
            examples: VecDeque::new(),
            prior_end_share: PRIOR_END_SHARE,
            entrances: VecDeque::new(),
        }
    }
}

impl ChoiceModel {
    pub fn get_weight(&self, feature: Feature) -> f32 {
        self.weights[feature]
    }

    fn compute_end_share(&self) -> f32 {
        let end_count = self.entrances.iter().filter(|is_from_end| **is_from_end).count() as f32;
        (end_count + PRIOR_ENTRANCE_COUNT * self.prior_end_share) / (self.entrances.len() as f32 + PRIOR_ENTRANCE_COUNT)
    }

    /// Returns 1 if the robot is taken to enter elongated areas at their ends, and 0 if anywhere.
    pub fn compute_end_trust(&self) -> f64 {
        compute_ramp(self.compute_end_share().into(), END_SHARES)
    }

    pub fn learn_entrance(&mut self, is_from_end: bool) {
        self.entrances.push_back(is_from_end);
        self.entrances.drain(..self.entrances.len().saturating_sub(MAX_ENTRANCE_COUNT));
    }

    /// Returns the report for [`average_weights`]. There is none before the first visit.
    pub fn list_fitted_weights(&self) -> Vec<f32> {
        if self.examples.is_empty() {
            Vec::new()
        } else {
            create_report(&self.weights.0, self.compute_end_share()).to_vec()
        }
    }

    /// Takes the result of [`average_weights`] as the prior. Invalid `weights` are ignored.
    pub fn set_prior(&mut self, weights: &[f32]) {
        let previous = create_report(&self.prior.0, self.prior_end_share);
        let Some([prior @ .., end_share]) = parse_report(weights).filter(|report| *report != previous) else { return };
        (self.prior, self.prior_end_share) = (Features(prior), end_share);
        if self.examples.is_empty() {
            self.weights = self.prior;
        }
        for _ in 0..PRIOR_ITERATION_COUNT {
            self.improve_weights();
        }
    }

    /// Returns the probability of each candidate. They sum to one.
    pub fn compute_probabilities(&self, candidates: &[Features]) -> Vec<f32> {
        let compute_logit = |features: &Features| -> f32 {
            features.0.iter().zip(self.weights.0).map(|(feature, weight)| feature * weight).sum()
        };
        let mut values: Vec<f32> = candidates.iter().map(compute_logit).collect();
        let highest = values.iter().copied().fold(f32::MIN, f32::max);
        values.iter_mut().for_each(|value| *value = (*value - highest).exp());
        let total: f32 = values.iter().sum();
        values.iter_mut().for_each(|value| *value /= total);
        values
    }

    /// Adds the examples of one visit. The weights change only with [`Self::fit_weights`].
    pub fn add_examples(&mut self, examples: impl IntoIterator<Item = Example>) {
        self.examples.extend(examples);
        self.examples.drain(..self.examples.len().saturating_sub(MAX_EXAMPLE_COUNT));
    }

    /// Fits the weights to the examples, of which `visit_count` visits are new.
    pub fn fit_weights(&mut self, visit_count: usize) {
        for _ in 0..(visit_count * ITERATION_COUNT).min(MAX_ITERATION_COUNT) {
            self.improve_weights();
        }
    }

    fn improve_weights(&mut self) {
        let mut curvatures = PRIOR_VARIANCES.map(f32::recip);
        let mut gradients: [f32; FEATURE_COUNT] =
            std::array::from_fn(|index| (self.prior.0[index] - self.weights.0[index]) * curvatures[index]);
        for example in &self.examples {
            let mut means = [0.0; FEATURE_COUNT];
            let mut mean_squares = [0.0; FEATURE_COUNT];
            for (features, probability) in
                example.candidates.iter().zip(self.compute_probabilities(&example.candidates))
            {
                for (index, feature) in features.0.iter().enumerate() {
                    means[index] += probability * feature;
                    mean_squares[index] += probability * feature * feature;
                }
            }
            for (index, chosen) in example.candidates[example.chosen_index].0.iter().enumerate() {
                gradients[index] += EXAMPLE_WEIGHT * (chosen - means[index]);
                curvatures[index] += EXAMPLE_WEIGHT * (mean_squares[index] - means[index] * means[index]).max(0.0);
            }
        }
        for (index, weight) in self.weights.0.iter_mut().enumerate() {
            *weight += (STEP_SHARE * gradients[index] / curvatures[index]).clamp(-MAX_STEP, MAX_STEP);
        }
    }
}
