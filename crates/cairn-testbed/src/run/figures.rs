//! The figures of `report.json` that follow from a run's files.
//!
//! docs/scenarios.md defines the main keys of `report.json`. The others are:
//!
//! | Key | Definition |
//! | --- | --- |
//! | `refused_count` | Puts that a full robot refused |
//! | `peak_unsaved_count` | The most observations that were accepted and not yet saved at one time |
//! | `replication_latency_max_s`, `replicated_after_two_cycles_count` | From the second station to the last, for what was saved at least two cycles before the end |
//! | `first_payload_p99_s`, `first_payload_max_s` | From `ready_s` to the first payload byte, or to the contact's end if none came |
//! | `duplicate_share`, `duplicate_share_by_day` | Payload bytes that the receiver already held, over all payload bytes: in the run, and on the contacts that end in each day |
//! | `goodput_share` | New payload bytes over wire bytes |
//! | `beam_used_share`, `beam_payload_per_byte` | The beams' wire bytes over their capacity while a robot has a contact; the new payload bytes that robots got, over those wire bytes |
//! | `weighted_recall` | Total gain over total ideal gain |
//! | `announced_recall`, `unannounced_recall`, `recall_kind:NAME` | Entry recall with notice, without notice, and for one kind |
//! | `estimate_error`, `constant_estimate_error` | The mean absolute error of `estimated_recall` (taken as 1 if null), and of the best constant estimate |
//! | `overestimated_share` | The share of entries whose estimate is over 0.2 too high |

use rayon::prelude::*;
use serde_json::{Map, Value, json};

use super::beam_usage::summarize_beams;
use super::clearance::Clearance;
use super::recall::{EntryScore, score_entries};
use super::{LinkRow, PutStatus, Run, Time};
use crate::scenario::{Scenario, get_tail_count};

pub(super) const KIND_RECALL_PREFIX: &str = "recall_kind:";
const DAY_S: f64 = 86_400.0;

pub(super) fn compute_figures(scenario: &Scenario, run: &Run) -> Map<String, Value> {
    let (recall, archive) = rayon::join(|| summarize_recall(scenario, run), || summarize_archive(scenario, run));
    let mut latencies_ms: Vec<_> = run.answers.iter().filter_map(|answer| answer.latency_ms).collect();
    let general = json!({
        "scenario": scenario.settings.name,
        "query_latency_p99_ms": compute_quantile(&mut latencies_ms, 0.99, f64::ceil),
        "transfers_audited": run.transfers.is_some(),
    });
    let mut figures = Map::new();
    let (links, beams) = (summarize_links(scenario, run), summarize_beams(scenario, run));
    for mut part in [json!(run.settings), general, recall, archive, links, beams] {
        figures.append(part.as_object_mut().expect("each part is a JSON object"));
    }
    figures
}

/// Returns NaN if `values` is empty. `round_index` chooses between the two values that are nearest to `quantile`.
pub(super) fn compute_quantile(values: &mut [f64], quantile: f64, round_index: fn(f64) -> f64) -> f64 {
    let Some(last_index) = values.len().checked_sub(1) else { return f64::NAN };
    let (_, value, _) =
        values.select_nth_unstable_by(round_index(last_index as f64 * quantile) as usize, f64::total_cmp);
    (*value * 1e6).round() / 1e6
}

pub(super) fn compute_mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / count
}

/// An `estimated_recall` that exceeds the entry's recall by more than this counts in `overestimated_share`.
const MAX_OVERESTIMATE: f64 = 0.2;

fn summarize_recall(scenario: &Scenario, run: &Run) -> Value {
    let mut scores = score_entries(scenario, run);
    let header_recall = compute_mean(scores.iter().filter_map(|score| score.header_recall));
    let clearances: Vec<_> = scores.iter().map(|score| score.clearance).collect();
    let passed = clearances.iter().filter(|clearance| **clearance != Clearance::Refused);
    scores.retain(|score| score.total.get_recall().is_some());
    let sum_scores = |get_term: fn(&EntryScore) -> f64| scores.iter().map(get_term).sum::<f64>();
    let compute_recall_by_notice = |is_announced| {
        let scores = scores.iter().filter(|score| score.is_announced == is_announced);
        compute_mean(scores.filter_map(|score| score.total.get_recall()))
    };
    let mut recalls: Vec<_> = scores.iter().filter_map(|score| score.total.get_recall()).collect();
    let known_hazard_count = sum_scores(|score| score.known_hazard_count.into());
    // An answer without an estimate counts as one of 1.
    let estimate_errors: Vec<_> =
        scores.iter().zip(&recalls).map(|(score, recall)| score.estimated_recall.unwrap_or(1.0) - recall).collect();
    let median_recall = compute_quantile(&mut recalls, 0.5, f64::floor);
    let mut figures = json!({
        "entry_count": scores.len(),
        "entry_recall": compute_mean(recalls.iter().copied()),
        "tail_recall": compute_quantile(&mut recalls, 0.1, f64::floor),
        "weighted_recall": sum_scores(|score| score.total.actual.max(0.0)) / sum_scores(|score| score.total.ideal),
        "announced_recall": compute_recall_by_notice(true),
        "unannounced_recall": compute_recall_by_notice(false),
        "header_recall": header_recall,
        "cleared_share": compute_mean(clearances.iter().map(|clearance| f64::from(*clearance == Clearance::Cleared))),
        "false_clearance_share": compute_mean(passed.map(|clearance| f64::from(*clearance == Clearance::False))),
        "estimate_error": compute_mean(estimate_errors.iter().map(|error| error.abs())),
        "constant_estimate_error": compute_mean(recalls.iter().map(|recall| (recall - median_recall).abs())),
        "overestimated_share": compute_mean(estimate_errors.iter().map(|error| f64::from(*error > MAX_OVERESTIMATE))),
        "hazard_recall": known_hazard_count / sum_scores(|score| score.hazard_count.into()),
    });
    for (index, kind) in scenario.settings.model.kinds.iter().enumerate() {
        let recall = compute_mean(scores.iter().filter_map(|score| score.by_kind[index].get_recall()));
        figures[format!("{KIND_RECALL_PREFIX}{}", kind.name)] = recall.into();
    }
    figures
}

fn summarize_archive(scenario: &Scenario, run: &Run) -> Value {
    let (duration_s, limit_s) = (scenario.settings.duration_s, scenario.settings.get_replication_limit_s());
    let (mut offered_bytes, mut saved_bytes) = (vec![0.0; scenario.nodes.len()], vec![0.0; scenario.nodes.len()]);
    let (mut save_latencies_s, mut replication_latencies_s) = (Vec::new(), Vec::new());
    let rows = scenario.observations.iter().zip(&run.outcomes);
    for (observation, outcome) in rows.filter(|(_, outcome)| outcome.status != PutStatus::Down) {
        let saved_s = outcome.saved.to_seconds();
        offered_bytes[observation.robot.index()] += f64::from(observation.size_bytes);
        if saved_s.is_finite() {
            saved_bytes[observation.robot.index()] += f64::from(observation.size_bytes);
        }
        if observation.time_s < duration_s / 2.0 {
            save_latencies_s.push(saved_s - observation.time_s);
        }
        if saved_s + limit_s < duration_s {
            replication_latencies_s.push(outcome.replicated.to_seconds() - saved_s);
        }
    }
    save_latencies_s.par_sort_unstable_by(f64::total_cmp);
    let get_percentile =
        |percent: usize| save_latencies_s.get((save_latencies_s.len().checked_sub(1)? * percent).div_ceil(100));
    let percentiles_s: Vec<f64> = (0..100_usize).filter_map(get_percentile).copied().collect();
    json!({
        "save_latency_percentiles_s": percentiles_s,
        "observation_count": run.outcomes.len(),
        "refused_count": run.outcomes.iter().filter(|outcome| outcome.status == PutStatus::Refused).count(),
        "saved_count": run.outcomes.iter().filter(|outcome| outcome.saved != Time::NEVER).count(),
        "released_count": run.outcomes.iter().filter(|outcome| outcome.released != Time::NEVER).count(),
        "lost_count": run.count_lost(),
        "peak_unsaved_count": count_peak_unsaved(scenario, run),
        "saved_share": saved_bytes.iter().sum::<f64>() / offered_bytes.iter().sum::<f64>(),
        "tail_saved_share": compute_tail_share(&saved_bytes, &offered_bytes),
        "save_latency_p50_s": compute_quantile(&mut save_latencies_s, 0.5, f64::ceil),
        "save_latency_p99_s": compute_quantile(&mut save_latencies_s, 0.99, f64::ceil),
        "replication_latency_max_s": compute_quantile(&mut replication_latencies_s, 1.0, f64::ceil),
        "replicated_after_two_cycles_count": replication_latencies_s.iter().filter(|time_s| **time_s > limit_s).count(),
    })
}

/// Returns the mean saved share of the worst twentieth of the robots that offered anything. The slices are by node index.
fn compute_tail_share(saved_bytes: &[f64], offered_bytes: &[f64]) -> f64 {
    let totals = saved_bytes.iter().zip(offered_bytes).filter(|(_, offered)| **offered > 0.0);
    let mut shares: Vec<_> = totals.map(|(saved, offered)| saved / offered).collect();
    shares.sort_by(f64::total_cmp);
    compute_mean(shares.iter().take(get_tail_count(shares.len())).copied())
}

/// Returns the largest number of observations that were accepted and not yet saved at one time.
fn count_peak_unsaved(scenario: &Scenario, run: &Run) -> usize {
    let rows = scenario.observations.iter().zip(&run.outcomes);
    let accepted = rows.filter(|(_, outcome)| outcome.status == PutStatus::Accepted);
    let mut save_times: Vec<_> = accepted.clone().map(|(_, outcome)| outcome.saved).collect();
    save_times.par_sort_unstable();
    let mut saved_count = 0;
    let unsaved_counts = (1_usize..).zip(accepted).map(|(accepted_count, (observation, _))| {
        let captured = Time::from_seconds(observation.time_s);
        saved_count += save_times[saved_count..].iter().take_while(|saved| **saved < captured).count();
        accepted_count.saturating_sub(saved_count)
    });
    unsaved_counts.max().unwrap_or(0)
}

/// Returns the duplicate share of the contacts that end in each day of the run.
fn compute_daily_duplicate_shares(scenario: &Scenario, run: &Run) -> Vec<f64> {
    let day_count = (scenario.settings.duration_s / DAY_S).ceil() as usize;
    let mut totals = vec![(0.0, 0.0); day_count];
    for link in &run.links {
        let day = (scenario.contacts[link.contact as usize].end_s / DAY_S).ceil() as usize;
        let (new_bytes, duplicate_bytes) = &mut totals[day.clamp(1, day_count) - 1];
        *new_bytes += link.new_payload_bytes as f64;
        *duplicate_bytes += link.duplicate_payload_bytes as f64;
    }
    totals.into_iter().map(|(new_bytes, duplicate_bytes)| duplicate_bytes / (new_bytes + duplicate_bytes)).collect()
}

fn summarize_links(scenario: &Scenario, run: &Run) -> Value {
    let sum_bytes = |get_bytes: fn(&LinkRow) -> u64| run.links.iter().map(get_bytes).fold(0, u64::saturating_add);
    let wire_bytes = sum_bytes(|link| link.wire_bytes);
    let new_bytes = sum_bytes(|link| link.new_payload_bytes);
    let duplicate_bytes = sum_bytes(|link| link.duplicate_payload_bytes);
    let mut delays_s: Vec<_> = run.links.iter().filter_map(|link| link.get_first_payload_delay_s(scenario)).collect();
    json!({
        "first_payload_p99_s": compute_quantile(&mut delays_s, 0.99, f64::ceil),
        "first_payload_max_s": compute_quantile(&mut delays_s, 1.0, f64::ceil),
        "duplicate_share": duplicate_bytes as f64 / (new_bytes as f64 + duplicate_bytes as f64),
        "duplicate_share_by_day": compute_daily_duplicate_shares(scenario, run),
        "goodput_share": new_bytes as f64 / wire_bytes as f64,
        "download_gb_per_robot_day": super::downloads::compute_mean_download_gb(scenario, run),
        "wire_bytes": wire_bytes,
        "new_payload_bytes": new_bytes,
    })
}
