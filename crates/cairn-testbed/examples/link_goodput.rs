//! Measures passes of backlogged robots under one satellite, on real `cairn node` processes behind the link emulator.
//! docs/transport.md gives the commands and results.

#[path = "../tests/links/network.rs"]
mod network;

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use cairn_core::fleet::{NodeId, Role};
use cairn_core::plan::Contact;
use cairn_node::event_log::NodeEvent;
use clap::Parser;
use network::{Network, build_contact, declare_intent, put_observation};
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

const SATELLITE: NodeId = NodeId(0);
const PASS_START_S: i64 = 2;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value = "target/release/cairn")]
    binary: PathBuf,
    /// Every robot asks for the others' observations, so three or more also fill the downlinks
    #[arg(long, default_value_t = 1)]
    robots: u16,
    #[arg(long, default_value_t = 180)]
    pass_s: i64,
    #[arg(long, default_value_t = 1.0)]
    speed: f64,
    #[arg(long, default_value_t = 2_000_000)]
    rate_bps: u64,
    /// The real rate over the published one
    #[arg(long, default_value_t = 1.0)]
    rate_factor: f64,
    #[arg(long, default_value_t = 0.0)]
    loss: f32,
    #[arg(long)]
    half_duplex: bool,
    /// Payload sizes are log-uniform from this to --max-size-bytes
    #[arg(long, default_value_t = 5e4)]
    min_size_bytes: f64,
    #[arg(long, default_value_t = 5e6)]
    max_size_bytes: f64,
    /// Restricts the satellite to these CPUs, in the notation of taskset
    #[arg(long)]
    satellite_cpus: Option<String>,
}

impl Arguments {
    fn get_pass_bytes(&self) -> f64 {
        self.rate_bps as f64 / 8.0 * self.pass_s as f64 * self.rate_factor
    }

    fn iter_robots(&self) -> impl Iterator<Item = NodeId> {
        (1..=self.robots).map(NodeId)
    }
}

fn main() {
    let arguments = Arguments::parse();
    let build_pass = |robot| Contact {
        rate_ab_bps: arguments.rate_bps,
        rate_ba_bps: arguments.rate_bps,
        is_half_duplex: arguments.half_duplex,
        loss: arguments.loss,
        ..build_contact(robot, SATELLITE, PASS_START_S..PASS_START_S + arguments.pass_s)
    };
    let contacts: Vec<_> = arguments.iter_robots().map(build_pass).collect();
    let mut nodes = vec![(Role::Satellite, 200_000_000_000)];
    nodes.resize(contacts.len() + 1, (Role::Robot, 16_000_000_000));
    let mut network = Network::create(&nodes, &contacts, arguments.speed);
    arguments.iter_robots().par_bridge().for_each(|robot| {
        fill_backlog(&network, robot, &arguments);
        for (sender, receiver) in [(robot, SATELLITE), (SATELLITE, robot)] {
            network.emulator.override_link(sender, receiver, |link| link.rate_factor = arguments.rate_factor);
        }
    });

    let mut children: Vec<_> = network.iter_nodes().map(|node| spawn_node(&network, node, &arguments)).collect();
    for child in &mut children {
        BufReader::new(child.stdout.take().unwrap()).lines().next().expect("the node did not start").unwrap();
    }
    network.start_clock(&[]);
    let real_pass_s = arguments.pass_s as f64 / arguments.speed;
    // Includes the idle timeout, after which interrupted transfers are stored.
    std::thread::sleep(Duration::from_secs_f64(real_pass_s + 3.0 + 7.0 / arguments.speed));
    report_process("satellite", &children[0], real_pass_s);
    report_process("robot", &children[1], real_pass_s);
    children.iter_mut().for_each(|child| drop(child.stdin.take()));
    children.iter_mut().for_each(|child| assert!(child.wait().unwrap().success()));
    report_direction("up", &network, &[SATELLITE], &arguments);
    report_direction("down", &network, &arguments.iter_robots().collect::<Vec<_>>(), &arguments);
    println!("emulator: {:?}", network.emulator.measure_fidelity().unwrap());
}

#[tokio::main(flavor = "current_thread")]
async fn fill_backlog(network: &Network, robot: NodeId, arguments: &Arguments) {
    let (daemon, mut generator) = (network.start_node(robot), rand_chacha::ChaCha8Rng::seed_from_u64(robot.0.into()));
    declare_intent(daemon.handle()).await;
    let mut backlog_bytes = 0.0;
    while backlog_bytes < 1.2 * arguments.get_pass_bytes() {
        let size_bytes = generator.random_range(arguments.min_size_bytes.ln()..=arguments.max_size_bytes.ln()).exp();
        put_observation(daemon.handle(), backlog_bytes as u64, size_bytes as u32).await.unwrap();
        backlog_bytes += size_bytes;
    }
}

fn spawn_node(network: &Network, node: NodeId, arguments: &Arguments) -> Child {
    let mut command = Command::new(&arguments.binary);
    if let (SATELLITE, Some(cpus)) = (node, &arguments.satellite_cpus) {
        command = Command::new("taskset");
        command.args(["--cpu-list", cpus]).arg(&arguments.binary);
    }
    command.args(["node", "--exit-on-stdin-close"]).arg(network.get_bundle_directory(node));
    command.env("CAIRN_LOG", std::env::var("CAIRN_LOG").unwrap_or("warn".into()));
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().expect("cannot run --binary")
}

fn report_process(name: &str, child: &Child, real_pass_s: f64) {
    let read_file = |file| std::fs::read_to_string(format!("/proc/{}/{file}", child.id())).unwrap();
    let tick_count: f64 =
        read_file("stat").split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap()).sum();
    let status = read_file("status");
    let get_field = |field| status.lines().find_map(|line| line.strip_prefix(field)).unwrap().trim();
    let (core_count, memory, threads) = (tick_count / 100.0 / real_pass_s, get_field("VmHWM:"), get_field("Threads:"));
    println!("{name}: {core_count:.3} cores, peak memory {memory}, {threads} threads");
}

fn report_direction(name: &str, network: &Network, receivers: &[NodeId], arguments: &Arguments) {
    let (mut complete_bytes, mut stored_bytes, mut delays_s) = (0, 0, Vec::new());
    for (time_s, event) in receivers.iter().flat_map(|receiver| network.read_events(*receiver)) {
        match event {
            NodeEvent::FirstPayloadReceived { .. } => delays_s.push(time_s - PASS_START_S as f64),
            NodeEvent::RangeStored { range, is_complete, is_duplicate: false, .. } => {
                stored_bytes += range.len() as u64;
                complete_bytes += if is_complete { u64::from(range.end) } else { 0 };
            }
            _ => {}
        }
    }
    let mut traffic = network.emulator.list_traffic();
    traffic.retain(|(_, sender, _)| !receivers.contains(sender));
    let to_percent = |bytes: u64| 100.0 * bytes as f64 / arguments.get_pass_bytes() / f64::from(arguments.robots);
    delays_s.sort_by(f64::total_cmp);
    let get_quantile = |share: f64| delays_s.get(((delays_s.len() as f64 * share).ceil() - 1.0) as usize).copied();
    println!(
        "{name}: complete {:.2}%, stored {:.2}%, wire {:.2}% of the link; {} packets overflowed; \
         first payload p50, p99, max {:.3?} s",
        to_percent(complete_bytes),
        to_percent(stored_bytes),
        to_percent(traffic.iter().map(|row| row.2.wire_bytes).sum()),
        traffic.iter().map(|row| row.2.overflow_packet_count).sum::<u64>(),
        [0.5, 0.99, 1.0].into_iter().filter_map(get_quantile).collect::<Vec<_>>(),
    );
}
