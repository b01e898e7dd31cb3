//! `cairn plan predict`.

use std::path::PathBuf;

use anyhow::Result;
use cairn_model::fleet::NodeId;
use cairn_operator::choice::{Problem, choose_plan};
use cairn_operator::options::{parse_time, parse_within};
use cairn_operator::orbit::{LinkOptions, MAX_HOURS, Orbit, predict_windows, read_orbits};
use jiff::Timestamp;

use super::choice::{ChoiceArguments, list_shortfalls};
use super::print_start;
use crate::output::format_time;

/// A signed contact may exceed its new window by this much, which is within the error of a prediction.
const WINDOW_TOLERANCE_S: i32 = 5;
/// Beyond this age of the elements, a low orbit's predicted pass times can be wrong by many seconds.
const MAX_ELEMENT_AGE_DAYS: u64 = 14;

#[derive(clap::Args)]
pub struct PredictArguments {
    /// TLE file, or OMM as JSON, XML, KVN or CSV. Its satellite names are the node names
    #[arg(long, value_name = "FILE")]
    orbits: PathBuf,
    /// Start time [default: now]
    #[arg(long, value_parser = parse_time)]
    start: Option<Timestamp>,
    /// Duration; the default is a week and a day of margin
    #[arg(long, default_value_t = 192.0, value_parser = parse_within(0.01..=MAX_HOURS))]
    hours: f64,
    #[command(flatten)]
    choice: ChoiceArguments,
    #[command(flatten)]
    links: Box<LinkOptions>,
}

pub fn predict_plan(arguments: PredictArguments) -> Result<()> {
    let mut orbits = read_orbits(&arguments.orbits)?;
    let mut fleet = arguments.choice.read_fleet(&orbits)?;
    orbits.retain(|orbit| fleet.sites.allows_satellite(&orbit.name));
    let start = arguments.start.unwrap_or(Timestamp::now().round(jiff::Unit::Second)?);
    let start_at = start.as_millisecond();
    let duration_s = (arguments.hours * 3600.0).round();
    check_orbits(&mut orbits, start_at..start_at + duration_s as i64 * 1000);
    let first_satellite = NodeId(fleet.sites.names.len() as u16);
    fleet.sites.names.extend(orbits.iter().map(|orbit| orbit.name.clone()));

    let mut windows =
        predict_windows(&orbits, first_satellite, fleet.get_sites(), start_at, duration_s, &arguments.links)?;
    fleet.remove_unused(&mut windows)?;
    let problem = Problem {
        beams: fleet.read_beams()?,
        previous: &fleet.list_signed_contacts(start_at)?,
        window_tolerance_s: WINDOW_TOLERANCE_S,
        ..Problem::new(fleet.get_sites(), &windows, 0.0..duration_s, arguments.links.limits)
    };
    let choice = choose_plan(&problem)?;
    list_shortfalls(&problem, &choice, &fleet.sites.names)
        .iter()
        .for_each(|shortfall| eprintln!("warning: {shortfall}"));
    arguments.choice.write_results(&problem, &choice, &fleet.sites.names)?;
    print_start(start)
}

/// Removes the satellites that re-enter before the end of `period`, and warns of them and of old elements.
fn check_orbits(orbits: &mut Vec<Orbit>, period: std::ops::Range<i64>) {
    orbits.retain(|orbit| {
        let Some(reentry_at) = orbit.find_reentry(period.clone()) else { return true };
        let time = format_time(Timestamp::from_millisecond(reentry_at).ok());
        eprintln!(
            "warning: satellite {:?} is left out, because by its elements it has re-entered by {time}",
            orbit.name
        );
        false
    });
    let age_days = orbits.iter().map(|orbit| orbit.get_epoch().abs_diff(period.start) / 86_400_000).fold(0, u64::max);
    if age_days > MAX_ELEMENT_AGE_DAYS {
        eprintln!(
            "warning: the start is up to {age_days} days from the elements' epochs, so pass times are unreliable"
        );
    }
}
