//! The recall gate: simulates a small variant of each named workload, and compares its figures with the floors of
//! `workloads.toml`. `cargo test --test recall_gate -- NAME` runs some, and prints their figures.

use std::collections::BTreeMap;

use cairn_testbed::check::Promise;
use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use cairn_testbed::run::{Answer, HORIZON_HALF_LIVES};
use cairn_testbed::scenario::Scenario;
use cairn_testbed::simulator::{SimulationOptions, simulate_scenario};
use clap::{CommandFactory, FromArgMatches};
use indexmap::IndexMap;
use libtest_mimic::{Arguments, Failed, Trial};
use serde::Deserialize;

const ROBOT_COUNT: usize = 32;
const HOURS: f64 = 14.0;
const CLAIM_AGE_HOURS: f64 = 3.0;
const WARMUP_SHARE: f64 = 0.3;
const FIGURE_KEYS: [&str; 3] = ["entry_recall", "cleared_share", "saved_share"];

#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
struct Workload {
    /// The workload whose options precede this one's.
    base: Option<String>,
    /// Options of `cairn scenario generate`, at full size.
    options: String,
    /// In the order of [`FIGURE_KEYS`].
    floors: [f64; 3],
    /// The workload shows a known issue of the README, which breaks promise 5.
    #[serde(default)]
    may_be_late: bool,
    /// For a workload whose claims are too old to clear any entry: nine entries in ten of the last
    /// [`CLAIM_AGE_HOURS`] have, for each distinct kind, a claim that is at most this old and has the history
    /// that the cleared share requires.
    max_claim_age_s: Option<f64>,
}

fn list_options(workloads: &IndexMap<String, Workload>, name: &str) -> Vec<String> {
    let workload = &workloads[name];
    let mut options = workload.base.as_ref().map_or(vec![name.to_owned()], |base| list_options(workloads, base));
    options.extend(workload.options.split_whitespace().map(str::to_owned));
    options
}

/// Keeps each shared link's rate per robot, and each store's share of the bytes that pass through it.
fn scale_options(mut options: GenerateOptions) -> GenerateOptions {
    let (fleet_factor, time_factor) = (ROBOT_COUNT as f64 / options.robots as f64, HOURS / options.hours);
    (options.robots, options.hours, options.warmup_share) = (ROBOT_COUNT, HOURS, WARMUP_SHARE);
    options.links.feeder_down_mbps *= fleet_factor;
    options.links.feeder_up_mbps *= fleet_factor;
    options.links.backbone_mbps *= fleet_factor;
    options.crosslink_mbps *= fleet_factor;
    options.beam_mbps *= fleet_factor;
    options.satellite_gb *= fleet_factor;
    options.robot_gb *= time_factor.min(1.0);
    options.station_outage_hours *= time_factor;
    options.station_restart_hours = options.station_restart_hours.map(|hours| hours * time_factor);
    options
}

/// See [`Workload::max_claim_age_s`].
fn compute_claim_age_s(scenario: &Scenario, answers: &[Answer]) -> f64 {
    let find_age_s = |answer: &Answer| {
        let entry_s = scenario.visits[answer.visit as usize].entry_s?;
        let distinct_kinds = scenario.settings.model.kinds.iter().filter(|kind| kind.is_distinct);
        let through_times_s = distinct_kinds.map(|kind| {
            let since_s = entry_s - HORIZON_HALF_LIVES * kind.half_life_s;
            let claim = answer.completeness.iter().find(|claim| claim.kind == kind.name && claim.since_s <= since_s);
            claim.map_or(f64::NEG_INFINITY, |claim| claim.through_s)
        });
        let through_s = through_times_s.reduce(f64::min).expect("the model has a distinct kind");
        (entry_s >= (HOURS - CLAIM_AGE_HOURS) * 3600.0).then_some(entry_s - through_s)
    };
    let mut ages_s = Vec::from_iter(answers.iter().filter_map(find_age_s));
    ages_s.sort_by(f64::total_cmp);
    ages_s[(ages_s.len() * 9).div_ceil(10) - 1]
}

fn check_workload(name: &str, arguments: &[String], workload: &Workload) -> Result<(), Failed> {
    let matches = GenerateOptions::command().args_override_self(true).try_get_matches_from(arguments)?;
    let scenario = generate_scenario(&scale_options(GenerateOptions::from_arg_matches(&matches)?))?;
    // The workloads run side by side, and one thread uses the least CPU time.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
    let simulation = pool.install(|| simulate_scenario(&scenario, &SimulationOptions::default()))?;
    let report = simulation.report;
    let figures = FIGURE_KEYS.map(|key| report.get_figure(key).unwrap_or_default());
    println!("{name}: {:.3?}", BTreeMap::from_iter(FIGURE_KEYS.into_iter().zip(figures)));
    let shortfalls =
        FIGURE_KEYS.into_iter().zip(figures).zip(workload.floors).filter(|((_, figure), floor)| figure < floor);
    let mut problems: Vec<_> =
        shortfalls.map(|((key, figure), floor)| format!("{key} {figure:.4} is below its floor {floor}")).collect();
    if let Some(max_age_s) = workload.max_claim_age_s {
        let age_s = compute_claim_age_s(&scenario, &simulation.run.answers);
        println!("{name}: claim age {age_s:.0} s");
        problems.extend((age_s > max_age_s).then(|| format!("the claim age {age_s:.0} s exceeds {max_age_s} s")));
    }
    let mut verdicts = report.verdicts;
    verdicts.promises.retain(|promise, _| !(workload.may_be_late && *promise == Promise::TwoCycles));
    if !verdicts.is_valid() {
        problems.push(verdicts.to_string());
    }
    if problems.is_empty() { Ok(()) } else { Err(problems.join("\n").into()) }
}

fn main() {
    let workloads: IndexMap<String, Workload> = toml::from_str(include_str!("workloads.toml")).unwrap();
    let trials = workloads.iter().map(|(name, workload)| {
        let (name, arguments, workload) = (name.clone(), list_options(&workloads, name), workload.clone());
        Trial::test(name.clone(), move || check_workload(&name, &arguments, &workload))
    });
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit();
}
