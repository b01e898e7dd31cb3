//! Compares what an intent's progress said of the next pass with what a robot gained by waiting for that pass.

use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;
use serde_json::{Value, json};

use super::Run;
use super::coverage::CoverageIndex;
use super::entry::{Entry, evaluate_entries};
use super::figures::compute_mean;
use super::recall::Gain;
use crate::scenario::Scenario;

/// A gain of recall for which a robot would wait.
const MIN_USEFUL_GAIN: f64 = 0.1;

/// One entry at which the robot kept its intent until the end of its next pass.
#[derive(Clone, Debug, PartialEq)]
pub struct Wait {
    pub visit: u32,
    /// Of that pass, as stated at the entry.
    pub expected_gain: Option<f64>,
    /// The observations of the area on board. `None` if the pass did not work.
    pub held_after_pass: Option<RoaringBitmap>,
}

/// Returns by how much `held` raises the recall of `entry`. Later captures do not count.
fn compute_gain(entry: &Entry<'_>, held: &RoaringBitmap) -> Option<f64> {
    let sum_values = |values: Vec<f64>| values.into_iter().sum::<f64>();
    let actual = sum_values(entry.compute_best_values(|candidate| held.contains(candidate.index)))
        - sum_values(entry.compute_best_values(|candidate| candidate.is_answered));
    let ideal = sum_values(entry.compute_best_values(|_| true))
        - sum_values(entry.compute_best_values(|candidate| candidate.is_own));
    Gain { actual, ideal }.get_recall()
}

/// Returns the `progress` object of `report.json`, over the scored entries whose next pass worked.
pub fn summarize_waits<'a>(scenario: &Scenario, run: &Run, waits: impl Iterator<Item = &'a Wait>) -> Value {
    let waits: FxHashMap<_, _> = waits.map(|wait| (wait.visit, wait)).collect();
    let index = CoverageIndex::new(scenario, &run.outcomes);
    let compute_coverage = |area: usize| index.compute_coverage(&scenario.areas[area]);
    summarize_gains(&evaluate_entries(scenario, run, compute_coverage, |entry| {
        let wait = waits.get(&entry.visit_index)?;
        let gain = compute_gain(entry, wait.held_after_pass.as_ref()?)?;
        Some((wait.expected_gain.unwrap_or(0.0), gain))
    }))
}

/// Each of `gains` is an expected and an actual gain.
fn summarize_gains(gains: &[(f64, f64)]) -> Value {
    let predicted = gains.iter().filter(|(expected, _)| *expected >= MIN_USEFUL_GAIN);
    let gaining = gains.iter().filter(|(_, actual)| *actual >= MIN_USEFUL_GAIN);
    json!({
        "entry_count": gains.len(),
        "predicted_count": predicted.clone().count(),
        "confirmed_share": compute_mean(predicted.map(|(expected, actual)| f64::from(2.0 * actual >= *expected))),
        "gaining_count": gaining.clone().count(),
        "detected_share": compute_mean(gaining.map(|(expected, _)| f64::from(*expected >= MIN_USEFUL_GAIN))),
        "mean_expected_gain": compute_mean(gains.iter().map(|(expected, _)| *expected)),
        "mean_gain": compute_mean(gains.iter().map(|(_, actual)| *actual)),
        "gain_error": compute_mean(gains.iter().map(|(expected, actual)| (expected - actual).abs())),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prediction_is_confirmed_by_half_of_it_and_a_gain_is_detected_by_a_prediction_of_a_tenth() {
        let figures = summarize_gains(&[(0.1, 0.05), (0.4, 0.19), (0.2, 0.3), (0.09, 0.1), (0.0, 0.5), (0.0, 0.0)]);
        assert_eq!((&figures["predicted_count"], &figures["confirmed_share"]), (&json!(3), &json!(2.0 / 3.0)));
        assert_eq!((&figures["gaining_count"], &figures["detected_share"]), (&json!(4), &json!(0.5)));
    }
}
