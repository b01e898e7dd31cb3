//! Pass starts between robot-0, the first satellite and station-0 of a prefilled fleet.
//!
//! Nodes plan for published passes of full length. The emulator cuts each one short, and the clocks then step forward
//! to the next. A node remembers nothing of a peer between passes, so each is a first meeting.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use cairn_client::{Intent, QueryRequest};
use cairn_model::fleet::Role;
use cairn_node::event_log::NodeEvent;
use cairn_testbed::cluster::{Cluster, ClusterNode, ClusterOptions, StateLocation};
use cairn_testbed::scenario::{ContactRow, Scenario};

use crate::measurement::{
    build_contact, compute_volume_bytes, find_event_s, format_quantiles, read_peak_megabytes, read_timed_events,
    verify_run,
};

const PUBLISHED_PASS_S: f64 = 180.0;
const CLOCK_STEP_S: f64 = 600.0;
const OPEN_S: f64 = 6.0;
/// Includes the idle timeout of the last links.
const PERIOD_S: f64 = OPEN_S + 6.0;
/// Nobody restarts, or one of the three nodes does; each with a fast and a slow station link.
const CASE_COUNT: usize = 8;

#[derive(clap::Args)]
pub struct Arguments {
    state_directory: PathBuf,
    /// How often each case runs; a round takes 96 s
    #[arg(long, default_value_t = 2)]
    rounds: usize,
    /// Omit the final whole pass of the robot, which measures control bytes
    #[arg(long)]
    skip_whole_pass: bool,
}

pub async fn measure_starts(arguments: &Arguments, mut options: ClusterOptions) -> Result<()> {
    let mut scenario = Scenario::load(&arguments.state_directory.join("scenario"))?;
    let find_first = |role| scenario.iter_role(role).next().with_context(|| format!("the fleet has no {role:?}"));
    let ids @ [robot, satellite, station] =
        [find_first(Role::Robot)?, find_first(Role::Satellite)?, find_first(Role::Station)?];
    let (pass_count, mut published) = (arguments.rounds * CASE_COUNT, Vec::new());
    scenario.contacts.clear();
    for index in 0..=pass_count {
        let start_s = PERIOD_S * (index + 1) as f64;
        let period_s = start_s..start_s + if index < pass_count { OPEN_S } else { PUBLISHED_PASS_S };
        let mut feeder = build_contact(satellite, station, period_s.clone());
        if index % 2 == 1 {
            (feeder.rate_ab_bps, feeder.rate_ba_bps) = (150_000_000, 10_000_000);
        }
        let contacts = [build_contact(robot, satellite, period_s), feeder];
        let start_s = start_s + CLOCK_STEP_S * index as f64;
        published.extend(contacts.map(|contact| ContactRow { start_s, end_s: start_s + PUBLISHED_PASS_S, ..contact }));
        scenario.contacts.extend(contacts);
    }
    options.published_contacts = Some(published);
    options.state_location = StateLocation::Persistent(arguments.state_directory.clone());
    options.started_nodes = Some(ids.map(|node| scenario.get_name(node).into()).into());
    let cluster = Cluster::start(scenario, options).await?;
    let nodes = ids.map(|node| &cluster.get_nodes()[node.index()]);
    let passes = cluster.get_scenario().contacts.as_chunks::<2>().0;

    println!("restarted, station Mbit/s: first payload s robot up, down; satellite to station, back");
    let mut delays_s = Vec::new();
    for (index, contacts) in passes[..pass_count].iter().enumerate() {
        let restarted = (index % CASE_COUNT / 2).checked_sub(1).map(|node| nodes[node]);
        prepare_pass(&cluster, nodes, index).await?;
        let pass_delays_s = measure_start(&cluster, contacts, restarted).await?;
        let name = restarted.map_or("none", ClusterNode::get_name);
        println!("{name}, {}: {pass_delays_s:.2?}", contacts[1].rate_ab_bps / 1_000_000);
        delays_s.extend(pass_delays_s);
    }
    println!("first payload s: {}", format_quantiles(delays_s));
    if !arguments.skip_whole_pass {
        prepare_pass(&cluster, nodes, pass_count).await?;
        measure_control_bytes(&cluster, &passes[pass_count][0], nodes).await?;
    }
    println!("peak MB: robot {:.0}, satellite {:.0}", read_peak_megabytes(nodes[0])?, read_peak_megabytes(nodes[1])?);
    cluster.stop().await?;
    verify_run(&cluster, [robot, satellite])
}

/// Steps the clocks. Gives the robot an intent for an area of which only the satellite has observations, so that every
/// direction has something to carry.
async fn prepare_pass(cluster: &Cluster, nodes: [&ClusterNode; 3], index: usize) -> Result<()> {
    let (scenario, offset_s) = (cluster.get_scenario(), CLOCK_STEP_S * index as f64);
    nodes.iter().try_for_each(|node| node.set_clock_offset(offset_s))?;
    let expected_at = jiff::Timestamp::from_millisecond(scenario.settings.to_timestamp(offset_s + 1800.0))?;
    let (robot, satellite) = (nodes[0].get_client(), nodes[1].get_client());
    for area in scenario.areas.iter().skip(index) {
        let query = QueryRequest { limit: Some(1), ..QueryRequest::for_area(&area.name) };
        if !satellite.query_area(&query).await?.features.is_empty()
            && robot.query_area(&query).await?.features.is_empty()
        {
            robot.put_intent("next", &Intent::for_area(&area.name, expected_at)).await?;
            return Ok(());
        }
    }
    bail!("before pass {index}, the satellite has no area that the robot lacks")
}

/// Returns the delay of each direction of `contacts`, from when the link was open and both its nodes ran. `restarted`
/// is killed, and starts again when the contacts do.
async fn measure_start(
    cluster: &Cluster,
    contacts: &[ContactRow; 2],
    restarted: Option<&ClusterNode>,
) -> Result<Vec<f64>> {
    let mut answered_s = 0.0;
    if let Some(node) = restarted {
        node.kill();
        cluster.sleep_until(contacts[0].start_s).await;
        node.start().await?;
        answered_s = cluster.get_time_s();
    }
    cluster.sleep_until(contacts[0].end_s).await;
    let mut delays_s = Vec::new();
    for contact in contacts {
        let has_restart = restarted.is_some_and(|node| contact.has_node(node.get_id()));
        for peer in [contact.node_a, contact.node_b] {
            let events = read_timed_events(cluster, contact.get_peer(peer))?;
            // Planning for an open link delays the node's first answer, and must count.
            let running_s = answered_s.min(find_event_s(&events, contact, NodeEvent::LinkOpened { peer }));
            let ready_s = if has_restart { running_s } else { contact.start_s };
            delays_s.push(find_event_s(&events, contact, NodeEvent::FirstPayloadReceived { peer }) - ready_s);
        }
    }
    Ok(delays_s)
}

async fn measure_control_bytes(cluster: &Cluster, pass: &ContactRow, nodes: [&ClusterNode; 3]) -> Result<()> {
    // The satellite's counter covers all its links.
    nodes[2].kill();
    let read_counter = async |node: &ClusterNode| {
        node.get_client().get_status().await.map(|status| status.counters.control_bytes_sent)
    };
    cluster.sleep_until(pass.start_s - 0.5).await;
    let before = [read_counter(nodes[0]).await?, read_counter(nodes[1]).await?];
    cluster.sleep_until(pass.end_s).await;
    for (node, before) in nodes.into_iter().zip(before) {
        let control_bytes = read_counter(node).await? - before;
        let percentage = 100.0 * control_bytes as f64 / compute_volume_bytes(pass);
        println!("control from {}: {control_bytes} bytes, {percentage:.3}% of the pass", node.get_name());
    }
    Ok(())
}
