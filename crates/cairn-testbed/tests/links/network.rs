//! A fleet of daemons in this process, behind the link emulator.

use std::convert::Infallible;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use cairn_core::driver::Intent;
use cairn_model::Timestamp;
use cairn_model::fleet::{Area, NodeId, Role};
use cairn_model::grid::{Position, Resolution};
use cairn_model::observation::{DEFAULT_MEDIA_TYPE, Metadata};
use cairn_model::plan::{Beams, Contact};
use cairn_model::value::{Kind, ValueModel};
use cairn_node::config::Config;
use cairn_node::emulation::{ClockSetting, EmulationConfig, get_real_time_us};
use cairn_node::event_log::{NodeEvent, read_events};
use cairn_node::fleet::{Bundle, CONFIG_FILE, FleetSettings};
use cairn_node::{Daemon, NodeError, NodeHandle, PutOutcome};
use cairn_operator::{Enrolment, Operator};
use cairn_testbed::emulator::{Emulator, HostList, ScenarioClock};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

/// 2027-07-01.
pub const START: Timestamp = 1_814_400_000_000;
const KIND: &str = "scan";

/// Returns a lossless 2 Mbit/s contact during `period_s` of the scenario.
pub fn build_contact(node_a: NodeId, node_b: NodeId, period_s: Range<i64>) -> Contact {
    Contact {
        start_at: START + period_s.start * 1000,
        end_at: START + period_s.end * 1000,
        node_a,
        node_b,
        rate_ab_bps: 2_000_000,
        rate_ba_bps: 2_000_000,
        is_half_duplex: false,
        delay_ms: 8.0,
        loss: 0.0,
    }
}

pub fn get_name(node: NodeId) -> String {
    format!("node-{}", node.0)
}

pub struct Network {
    pub operator: Operator,
    pub emulator: Emulator,
    speed: f64,
    setting: ClockSetting,
    node_count: u16,
    directory: TempDir,
}

impl Network {
    /// Enrols one node per role and storage size, and publishes `contacts`, which the emulator follows.
    pub fn create(nodes: &[(Role, u64)], contacts: &[Contact], speed: f64) -> Self {
        Self::create_with_beams(nodes, contacts, Beams::new(), speed)
    }

    pub fn create_with_beams(nodes: &[(Role, u64)], contacts: &[Contact], beams: Beams, speed: f64) -> Self {
        let find_beam =
            |sender, receiver: NodeId| beams.get(&sender).copied().filter(|_| nodes[receiver.index()].0 == Role::Robot);
        let directory = tempfile::tempdir().unwrap();
        let kinds = vec![Kind::new(KIND, 1.0, 86_400.0)];
        let valley = geo::Rect::new((-150.3, 68.0), (-150.0, 68.1)).to_polygon().into();
        let settings = FleetSettings {
            created_at: START,
            cycle_ms: 6_000_000,
            model: ValueModel { resolution: Resolution::Ten, kinds },
            areas: vec![Area::new("valley".into(), valley, Resolution::Ten)],
        };
        let mut network = Self {
            operator: Operator::create(&directory.path().join("fleet"), settings).unwrap(),
            emulator: Emulator::bind_host(HostList::default(), nodes.len(), contacts, find_beam, 1.0, 1).unwrap(),
            speed,
            setting: ClockSetting { scenario_start: START, real_start_us: None, offset_ms: 0 },
            node_count: nodes.len() as u16,
            directory,
        };
        let enrolments = network.iter_nodes().zip(nodes).map(|(node, &(role, storage_bytes))| {
            let mut config = Config::new(get_name(node), storage_bytes);
            let peers = network.iter_nodes().map(|peer| (get_name(peer), network.emulator.get_public_address(peer)));
            let clock_file = network.get_path(node, "clock");
            config.emulation = Some(EmulationConfig { speed, payload_scale: 1.0, clock_file, peers: peers.collect() });
            config.event_log = Some(network.get_path(node, "events"));
            config.link.listen = network.emulator.get_private_address(node);
            config.api.listen.set_port(0);
            network.set_clock_offset(node, 0);
            Enrolment { role, address: Some(network.emulator.get_public_address(node).into()), config }
        });
        let enrolments = enrolments.collect();
        network.operator.add_nodes(enrolments).unwrap();
        network.operator.set_plan_with_beams(contacts, beams).unwrap();
        network
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.node_count).map(NodeId)
    }

    fn get_path(&self, node: NodeId, extension: &str) -> PathBuf {
        self.directory.path().join(get_name(node)).with_extension(extension)
    }

    pub fn get_bundle_directory(&self, node: NodeId) -> PathBuf {
        self.operator.get_bundle_directory(&get_name(node))
    }

    /// Takes effect at the node's next start.
    pub fn edit_config(&self, node: NodeId, edit: impl FnOnce(&mut Config)) {
        let path = self.get_bundle_directory(node).join(CONFIG_FILE);
        let mut config = Config::load(&path).unwrap();
        edit(&mut config);
        config.save(&path).unwrap();
    }

    /// Makes every node see `unlisted_node` as enrolled without an address.
    pub fn remove_address(&self, unlisted_node: NodeId) {
        for node in self.iter_nodes() {
            self.edit_config(node, |config| {
                config.emulation.as_mut().unwrap().peers.remove(&get_name(unlisted_node));
            });
        }
    }

    pub fn start_node(&self, node: NodeId) -> Daemon {
        Daemon::start(Bundle::load(&self.get_bundle_directory(node)).unwrap()).unwrap()
    }

    /// Starts the scenario. `offsets_ms` are the clock errors of the first nodes.
    pub fn start_clock(&mut self, offsets_ms: &[i64]) {
        let real_start_us = get_real_time_us() + 300_000;
        self.setting.real_start_us = Some(real_start_us);
        let anchor = SystemTime::UNIX_EPOCH + Duration::from_micros(real_start_us as u64);
        self.emulator.start_clock(ScenarioClock { start_at: START, anchor, speed: self.speed });
        for node in self.iter_nodes() {
            self.set_clock_offset(node, offsets_ms.get(node.index()).copied().unwrap_or(0));
        }
    }

    fn set_clock_offset(&self, node: NodeId, offset_ms: i64) {
        ClockSetting { offset_ms, ..self.setting }.write(&self.get_path(node, "clock")).unwrap();
    }

    /// Returns the events of `node`, each with its true scenario second.
    pub fn read_events(&self, node: NodeId) -> Vec<(f64, NodeEvent)> {
        let lines = read_events(&self.get_path(node, "events")).unwrap();
        lines.into_iter().map(|line| (self.setting.get_elapsed_s(line.real_us, self.speed), line.event)).collect()
    }
}

/// Returns an observation of `node` somewhere in the valley. `seed` decides the position and the payload.
pub fn build_observation(node: NodeId, seed: u64, size_bytes: u32) -> (Metadata, Bytes) {
    let mut generator = ChaCha8Rng::seed_from_u64(seed << 16 | u64::from(node.0));
    let position =
        Position::from_degrees(generator.random_range(68.01..68.09), generator.random_range(-150.29..-150.01));
    let metadata = Metadata {
        source: get_name(node),
        captured_at: START,
        kind: KIND.into(),
        position: position.unwrap(),
        radius_mm: 0,
        importance_e9: 500_000_000,
        media_type: DEFAULT_MEDIA_TYPE.into(),
        ..Metadata::default()
    };
    let mut payload = vec![0; size_bytes as usize];
    generator.fill_bytes(&mut payload);
    (metadata, payload.into())
}

pub async fn put_observation(handle: &NodeHandle, seed: u64, size_bytes: u32) -> Result<PutOutcome, NodeError> {
    let (metadata, payload) = build_observation(handle.id(), seed, size_bytes);
    handle.put_observation(metadata, size_bytes, futures_util::stream::iter([Ok::<_, Infallible>(payload)])).await
}

/// Declares that the robot will enter the valley an hour after the start.
pub async fn declare_intent(handle: &NodeHandle) {
    let region = handle.get_snapshot().fleet.areas[0].get_region().clone();
    let intent = Intent {
        kinds: cairn_model::value::KindSet::ALL,
        named: Default::default(),
        name: "next".into(),
        region,
        expected_at: START + 3_600_000,
        probability: None,
        declared_at: START,
        legs: Vec::new(),
        expires_at: None,
        document: Bytes::new(),
    };
    handle.declare_intent(intent).await.unwrap();
}
