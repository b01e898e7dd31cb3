//! `cairn demo`.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cairn_client::{Answer, RankedHeader};
use cairn_model::fleet::Role;
use cairn_node::config::{Config, Scope};
use cairn_node::fleet::CONFIG_FILE;
use cairn_testbed::cluster::{Cluster, ClusterOptions, ClusterOutcome, build_demo_scenario};
use cairn_testbed::scenario::Scenario;
use console::style;
use indicatif::{MultiProgress, ProgressBar, ProgressDrawTarget, ProgressStyle};

use crate::output::{format_age, format_bytes, format_fields, format_table, format_time, print_line};
use crate::signals::run_until_signal;

const PAYLOAD_SCALE: f64 = 0.1;
const FRAME_PERIOD: Duration = Duration::from_millis(100);
const SHOWN_OBSERVATION_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// Scenario seconds per real second
    #[arg(long, value_name = "K", default_value_t = 30.0)]
    speed: f64,
    /// Only write the demo's scenario, for `cairn cluster` or `cairn simulate`
    #[arg(long, value_name = "DIR")]
    write_scenario: Option<PathBuf>,
}

#[tokio::main]
pub async fn run_command(arguments: Arguments) -> Result<()> {
    if let Some(directory) = arguments.write_scenario {
        return build_demo_scenario().write(&directory);
    }
    run_until_signal(run_demo(arguments.speed)).await?.context("interrupted")
}

async fn run_demo(speed: f64) -> Result<()> {
    let options =
        ClusterOptions { speed, payload_scale: PAYLOAD_SCALE, ..ClusterOptions::new(std::env::current_exe()?) };
    let cluster = Cluster::start(build_demo_scenario(), options).await?;
    let scenario = cluster.get_scenario();
    let [robot_count, satellite_count, station_count] =
        [Role::Robot, Role::Satellite, Role::Station].map(|role| scenario.iter_role(role).count());
    print_line(format!(
        "{}\n{robot_count} robots, {satellite_count} satellites and {station_count} ground stations are running, one \
         process each.\nThe robots survey {} valleys, and have a link only while a satellite passes.\n\
         The scenario of {} runs in {}, with payloads and link rates at {}%.\n",
        style("Cairn demo").bold(),
        scenario.areas.len(),
        format_age(Some(scenario.settings.duration_s)),
        format_age(Some(scenario.settings.duration_s / speed)),
        PAYLOAD_SCALE * 100.0,
    ))?;
    print_line(format!("Dashboard (--speed 5 gives more time to look): {}\n", format_dashboard_url(&cluster)?))?;
    let mut last_answer = None;
    let (outcome, ()) = tokio::try_join!(cluster.run_scenario(), show_passes(&cluster, &mut last_answer))?;
    let (visit, answer) = last_answer.context("no robot answered a query")?;
    print_line(format_answer(scenario, visit, &answer))?;
    print_line(format_summary(&outcome))?;
    ensure!(
        outcome.is_valid(),
        "the run failed a check; on a busy machine, lower --speed\n{}",
        outcome.format_diagnostics()
    );
    Ok(())
}

/// The token is in the fragment, which a browser sends to no server.
fn format_dashboard_url(cluster: &Cluster) -> Result<String> {
    let station = cluster.get_node("station-0");
    let api = Config::load(&station.get_bundle_directory().join(CONFIG_FILE))?.api;
    let token = api.find_token(Scope::Read).context("station-0 has no read token")?;
    Ok(format!("{}/#token={token}", station.get_url()))
}

fn format_clock(time_s: f64) -> String {
    format!("{:02}:{:02}", time_s as u64 / 60, time_s as u64 % 60)
}

/// Shows a bar for each open pass on a terminal, and prints a line for each finished pass and each entry.
async fn show_passes(cluster: &Cluster, last_answer: &mut Option<(u32, Arc<Answer>)>) -> Result<()> {
    let (scenario, mut answers) = (cluster.get_scenario(), cluster.subscribe_to_answers());
    let display = MultiProgress::with_draw_target(ProgressDrawTarget::stdout());
    let add_bar = |template, length_s: f64| -> Result<ProgressBar> {
        let style = ProgressStyle::with_template(template)?.progress_chars("━╸ ");
        Ok(display.add(ProgressBar::new(length_s as u64).with_style(style)))
    };
    let print_event =
        |time_s, text| display.suspend(|| print_line(format!("{}  {text}", style(format_clock(time_s)).dim())));
    let clock_bar = add_bar("\n{msg:.bold}  {bar:72.dim}", scenario.settings.duration_s)?;
    let (mut pass_bars, mut previous_s) = (BTreeMap::new(), -1.0);
    while previous_s < scenario.settings.duration_s {
        tokio::time::sleep(FRAME_PERIOD).await;
        let (time_s, traffic) = (cluster.get_time_s(), cluster.get_emulator().list_traffic());
        let is_new = |event_s| previous_s < event_s && event_s <= time_s;
        let passes = scenario.contacts.iter().zip(traffic.chunks(2)).enumerate();
        for (index, (pass, traffic)) in passes.filter(|(_, (row, _))| scenario.get_role(row.node_a) == Role::Satellite)
        {
            let [down, up] = [0, 1].map(|direction| format_bytes(traffic[direction].2.wire_bytes));
            let [satellite, peer] = [pass.node_a, pass.node_b].map(|node| scenario.get_name(node));
            let peer =
                if scenario.get_role(pass.node_b) == Role::Robot { style(peer).cyan() } else { style(peer).yellow() };
            let text = format!("{satellite} over {peer:<9}  up {up:>9}  down {down:>9}");
            if is_new(pass.start_s) {
                pass_bars.insert(index, add_bar("       {msg}  {bar:14.green}", pass.end_s - pass.start_s)?);
            }
            if let Some(bar) = pass_bars.get(&index) {
                bar.set_position((time_s - pass.start_s) as u64);
                bar.set_message(text.clone());
            }
            if is_new(pass.end_s) {
                pass_bars.remove(&index).inspect(|bar| display.remove(bar));
                print_event(pass.end_s, text)?;
            }
        }
        while let Ok((visit, answer)) = answers.try_recv() {
            let entry_s = scenario.visits[visit as usize].entry_s.unwrap_or(time_s);
            print_event(entry_s, style(describe_entry(scenario, visit, &answer)).green().to_string())?;
            *last_answer = Some((visit, answer));
        }
        clock_bar.set_position(time_s as u64);
        clock_bar.set_message(format_clock(time_s));
        previous_s = time_s;
    }
    clock_bar.finish_and_clear();
    Ok(())
}

fn describe_entry(scenario: &Scenario, visit: u32, answer: &Answer) -> String {
    let visit = &scenario.visits[visit as usize];
    let (robot, area) = (scenario.get_name(visit.robot), &scenario.areas[visit.area].name);
    let count = answer.features.iter().filter(|feature| feature.properties.header.source != robot).count();
    format!("{robot} enters {area} with {count} observations of it by other robots")
}

fn format_answer(scenario: &Scenario, visit: u32, answer: &Answer) -> String {
    let rows = answer.features.iter().take(SHOWN_OBSERVATION_COUNT).map(|feature| {
        let RankedHeader { header, value, .. } = feature.properties.clone();
        [format_time(header.captured_at), header.source, header.kind, format!("{value:6.2}")]
    });
    let (visit, shown_count, count) = (&scenario.visits[visit as usize], rows.len(), answer.features.len());
    let title = format!("What {} knew on entering {}", scenario.get_name(visit.robot), scenario.areas[visit.area].name);
    let table = format_table(["CAPTURED", "SOURCE", "KIND", " VALUE"], rows);
    format!("\n{} (the {shown_count} most useful of {count}, with no link)\n{table}", style(title).bold())
}

fn format_summary(outcome: &ClusterOutcome) -> String {
    let get_figure = |key| outcome.report.get_figure(key).unwrap_or(f64::NAN);
    let [saved, captured, released, entries, recall] =
        ["saved_count", "observation_count", "released_count", "entry_count", "entry_recall"].map(get_figure);
    let figures = format_fields([
        ("Saved", format!("{saved} of {captured} observations are on disk at two stations")),
        ("Released", format!("{released}; robots keep the others until two receipts reach them")),
        ("Entry recall", format!("{recall:.2} of the value that other robots had, over the last {entries} entries")),
    ]);
    format!("\n{}\n{figures}\n\n{}", style("Result").bold(), outcome.report.verdicts.to_string().trim_end())
}
