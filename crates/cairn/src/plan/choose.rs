//! `cairn plan choose`.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use cairn_operator::choice::{Limits, Problem, choose_plan, read_windows};
use cairn_operator::contacts::TimeBase;
use cairn_operator::options::{parse_time, parse_within};
use cairn_operator::sites::list_backbone_links;
use jiff::Timestamp;

use super::choice::{ChoiceArguments, list_shortfalls};
use super::print_start;

#[derive(clap::Args)]
pub struct ChooseArguments {
    /// CSV file of the periods in which sites see satellites, with the columns of contacts.csv
    #[arg(long, value_name = "FILE")]
    windows: PathBuf,
    /// Time of second 0 of --windows. Needed to keep the contacts of the signed plan, unless the file has ISO times
    #[arg(long, value_parser = parse_time)]
    start: Option<Timestamp>,
    /// Read ISO times that have no offset as UTC
    #[arg(long)]
    utc: bool,
    /// Keep the contacts of this contacts.csv, in place of the signed plan's. Its second 0 is that of --windows
    #[arg(long, value_name = "FILE", conflicts_with = "fresh")]
    previous: Option<PathBuf>,
    /// Add a terrestrial link of this rate between each pair of stations, if --windows has no such link
    #[arg(long, value_parser = parse_within(0.0..=1e6))]
    backbone_mbps: Option<f64>,
    /// Write the plan even if a site gets no contact, a gap is too long, or channels run out
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    choice: ChoiceArguments,
    #[command(flatten)]
    limits: Limits,
}

pub fn choose_from_windows(arguments: ChooseArguments) -> Result<()> {
    arguments.limits.check_consistency()?;
    let mut fleet = arguments.choice.read_fleet(&[])?;
    let time_base = TimeBase { start_at: arguments.start.map(Timestamp::as_millisecond), assumes_utc: arguments.utc };
    let mut windows = read_windows(&arguments.windows, &mut fleet.sites, time_base, true)?;
    let mut period_s = windows.compute_period_s(&fleet.sites, &arguments.limits)?;
    fleet.remove_unused(&mut windows.rows)?;
    if !windows.links_stations(&fleet.sites) {
        match arguments.backbone_mbps {
            Some(rate_mbps) => {
                windows.rows.extend(list_backbone_links(&fleet.sites.stations, period_s.clone(), rate_mbps))
            }
            None => eprintln!("note: the plan has no terrestrial links between stations; --backbone-mbps adds them"),
        }
    }
    let mut previous = Vec::new();
    if let Some(path) = &arguments.previous {
        let file = read_windows(path, &mut fleet.sites, time_base, false)?;
        ensure!(
            file.has_unix_times == windows.has_unix_times,
            "only one of --windows and --previous has ISO times; pass --start"
        );
        previous = file.rows;
    } else if windows.has_unix_times {
        previous = fleet.list_signed_contacts(0)?;
    } else {
        ensure!(
            fleet.list_signed_contacts(0)?.is_empty(),
            "--windows is in seconds; pass --start to keep the contacts of the signed plan, or --fresh to keep none"
        );
    }

    // The plan is written in seconds from --start, or else from the first window with an ISO time.
    let first_time = windows.has_unix_times.then(|| Timestamp::from_second(period_s.start as i64)).transpose()?;
    let start = arguments.start.or(first_time);
    if let Some(origin_s) = start.map(|start| start.as_millisecond() as f64 / 1000.0) {
        let times_s = windows.rows.iter_mut().chain(&mut previous).flat_map(|row| [&mut row.start_s, &mut row.end_s]);
        times_s.chain([&mut period_s.start, &mut period_s.end]).for_each(|time_s| *time_s -= origin_s);
    }
    let problem = Problem {
        beams: fleet.read_beams()?,
        previous: &previous,
        ..Problem::new(fleet.get_sites(), &windows.rows, period_s, arguments.limits)
    };
    let choice = choose_plan(&problem)?;
    let shortfalls = list_shortfalls(&problem, &choice, &fleet.sites.names);
    ensure!(
        shortfalls.is_empty() || arguments.force,
        "nothing was written; change the limits or the files, or pass --force:\n  {}",
        shortfalls.join("\n  ")
    );
    shortfalls.iter().for_each(|shortfall| eprintln!("warning: {shortfall}"));
    arguments.choice.write_results(&problem, &choice, &fleet.sites.names)?;
    start.into_iter().try_for_each(print_start)
}
