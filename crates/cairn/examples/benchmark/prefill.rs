//! The fleet after a week of captures: a state directory for a cluster, with its scenario in `scenario`.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::transfer::TransferClass::{Archive, Delivery};
use cairn_testbed::cluster::{CaptureHistory, PrefillTarget};
use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use cairn_testbed::scenario::Scenario;
use serde::{Deserialize, Serialize};

pub const ARGUMENTS_FILE: &str = "prefill.json";
/// Slightly below the generator's rate, so that a history is never too short.
const CAPTURES_PER_GIGABYTE: f64 = 900.0;

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Arguments {
    state_directory: PathBuf,
    /// Observations on station-0, from all robots but robot-0. Each takes about 1 KB of disk
    #[arg(long, default_value_t = 10_000_000)]
    station_items: usize,
    /// Give station-1 the same observations
    #[arg(long)]
    pub second_station: bool,
    /// Observations on the first satellite: the station's newest as cache, and a twentieth in custody that it lacks
    #[arg(long, default_value_t = 190_000)]
    satellite_items: usize,
    /// Unsaved observations on robot-0; at most its captures, which are a 400th of the history
    #[arg(long, default_value_t = 26_000)]
    robot_items: usize,
    /// The period over which the observations were captured
    #[arg(long, default_value_t = 168.0)]
    hours: f64,
    /// The payload size of what the station holds
    #[arg(long, default_value_t = 200)]
    archived_bytes: u32,
    /// The payload size of what is in the custody of the satellite and the robot
    #[arg(long, default_value_t = 20_000)]
    unsaved_bytes: u32,
}

/// Which nodes hold one row of the history.
#[derive(Clone, Copy, Default)]
pub struct Holders {
    pub is_archived: bool,
    is_on_satellite: bool,
    is_on_robot: bool,
}

/// The same arguments always give the same result.
pub fn generate_history(arguments: &Arguments) -> Result<(Scenario, CaptureHistory, Vec<Holders>)> {
    let &Arguments { station_items, satellite_items, hours, .. } = arguments;
    let uploaded_count = station_items + satellite_items / 20;
    let mut options = GenerateOptions { hours, ..Default::default() };
    options.gb_per_day = uploaded_count as f64 / CAPTURES_PER_GIGABYTE / options.robots as f64 / (hours / 24.0);
    let mut scenario = generate_scenario(&options)?;
    let mut history = CaptureHistory::split_from(&mut scenario);
    scenario.settings.duration_s = scenario.settings.duration_s.min(3.0 * scenario.settings.cycle_s);
    scenario.settings.warmup_s = 0.0;
    scenario.contacts.retain(|contact| contact.start_s < scenario.settings.duration_s);

    let rows = &mut history.scenario.observations;
    let (own, uploaded): (Vec<_>, Vec<_>) = (0..rows.len()).partition(|row| rows[*row].robot == NodeId(0));
    anyhow::ensure!(uploaded.len() >= uploaded_count, "--station-items {station_items} is too small for the generator");
    let mut holders = vec![Holders::default(); rows.len()];
    own.iter().rev().take(arguments.robot_items).for_each(|row| holders[*row].is_on_robot = true);
    let uploaded = &uploaded[uploaded.len() - uploaded_count..];
    uploaded.iter().rev().take(satellite_items).for_each(|row| holders[*row].is_on_satellite = true);
    uploaded[..station_items].iter().for_each(|row| holders[*row].is_archived = true);
    for (row, holders) in rows.iter_mut().zip(&holders) {
        row.size_bytes = if holders.is_archived { arguments.archived_bytes } else { arguments.unsaved_bytes };
    }
    Ok((scenario, history, holders))
}

pub fn prefill_fleet(arguments: &Arguments) -> Result<()> {
    let (started_at, directory) = (Instant::now(), &arguments.state_directory);
    let (scenario, history, holders) = generate_history(arguments)?;
    scenario.write(&directory.join("scenario"))?;
    let satellite = scenario.iter_role(Role::Satellite).next().expect("the fleet has satellites");
    let get_class = |row: usize| if holders[row].is_archived { Delivery } else { Archive };
    let targets: [PrefillTarget; 4] = [
        ("robot-0", &|row| holders[row].is_on_robot.then_some(Archive)),
        (scenario.get_name(satellite), &|row| holders[row].is_on_satellite.then(|| get_class(row))),
        ("station-0", &|row| holders[row].is_archived.then_some(Archive)),
        ("station-1", &|row| (holders[row].is_archived && arguments.second_station).then_some(Archive)),
    ];
    history.prefill_stores(directory, &scenario, &targets)?;
    std::fs::write(directory.join(ARGUMENTS_FILE), serde_json::to_vec(arguments)?)?;
    for (name, select) in targets {
        println!("{name}: {} observations", (0..holders.len()).filter_map(select).count());
    }
    println!("prefilled in {:.0?}", started_at.elapsed());
    Ok(())
}
