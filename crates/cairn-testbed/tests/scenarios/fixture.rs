//! A small scenario, and a notation for histories of it.

use std::fs;

use cairn_model::fleet::NodeId;
use cairn_model::storage::StorageClass;
use cairn_model::transfer::{Priority, TransferClass};
use cairn_testbed::run::{Answer, Arrival, Departure, History, NodeRecorder, PutStatus, Report, Run, RunSettings};
use cairn_testbed::scenario::Scenario;
use tempfile::TempDir;

pub const SCOUT: NodeId = NodeId(0);
pub const ROVER: NodeId = NodeId(1);
pub const RELAY: NodeId = NodeId(2);
pub const NORTH: NodeId = NodeId(3);
pub const SOUTH: NodeId = NodeId(4);
pub const ISLAND: NodeId = NodeId(5);

pub const NORTH_SOUTH: u32 = 0;
pub const SCOUT_RELAY: u32 = 1;
pub const RELAY_NORTH: u32 = 2;
pub const RELAY_ROVER: u32 = 3;
pub const RELAY_ISLAND: u32 = 4;
pub const SOUTH_ISLAND: u32 = 5;

/// Two cycles are 1,000 s. `island` can have an observation at 900 s through `relay`, and from 1,500 s from `south`.
const FILES: [(&str, &str); 7] = [
    (
        "scenario.toml",
        "name = 'fixture'
start = '2030-06-01T12:00:00Z'
duration_s = 5000
warmup_s = 0
cell_resolution = 9
cycle_s = 500
[kinds.scan]
weight = 2
half_life_s = 1000
[kinds.hole]
weight = 10
half_life_s = 500
",
    ),
    (
        "nodes.csv",
        "node,role,storage_bytes
scout,robot,50000000
rover,robot,60000000
relay,satellite,70000000
north,station,80000000
south,station,90000000
island,station,100000000
",
    ),
    (
        "contacts.csv",
        "start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps,duplex,delay_ms,loss
0,5000,north,south,9000000,9000000,full,20,0
100,200,scout,relay,1000000,1000000,full,5,0.01
300,400,relay,north,8000000,4000000,full,5,0
600,700,relay,rover,1000000,1000000,full,5,0
900,950.5,relay,island,8000000,4000000,half,5,0
1500,5000,south,island,7000000,7000000,full,20,0
",
    ),
    (
        "observations.csv",
        "time_s,robot,kind,lat,lon,radius_m,importance,size_bytes
0,scout,hole,70.01,20.05,0,1,200000
0,scout,scan,70.01,20.05,0,0.5,300001
",
    ),
    ("visits.csv", "robot,area,declared_s,expected_s,entry_s\nrover,basin,500,990,1000\n"),
    ("faults.csv", "start_s,end_s,fault,node,peer,value\n"),
    (
        "areas.geojson",
        r#"{"type": "FeatureCollection", "features": [{"type": "Feature", "properties": {"name": "basin"}, "geometry":
{"type": "Polygon", "coordinates": [[[20, 70], [20.1, 70], [20.1, 70.02], [20, 70.02], [20, 70]]]}}]}"#,
    ),
];

/// A file name, the text to replace once, and its replacement. Empty text to replace appends a line.
pub type Edit<'a> = (&'a str, &'a str, &'a str);

pub fn add_fault(row: &str) -> Edit<'_> {
    ("faults.csv", "", row)
}

pub fn write_scenario(edits: &[Edit<'_>]) -> TempDir {
    let directory = TempDir::new().unwrap();
    for (name, text) in FILES {
        let text = edits.iter().filter(|edit| edit.0 == name).fold(text.to_owned(), |text, (_, old, new)| {
            assert!(text.contains(old), "{name} lacks {old:?}");
            if old.is_empty() { format!("{text}{new}\n") } else { text.replacen(old, new, 1) }
        });
        fs::write(directory.path().join(name), text).unwrap();
    }
    directory
}

pub fn load_scenario(edits: &[Edit<'_>]) -> anyhow::Result<Scenario> {
    Scenario::load(write_scenario(edits).path())
}

pub fn assert_error<T>(result: Result<T, impl std::fmt::Display>, expected: &str) {
    let Err(error) = result else { panic!("expected an error that contains {expected:?}") };
    assert!(format!("{error:#}").contains(expected), "expected {expected:?} in: {error:#}");
}

/// Records facts, and tracks the stores' contents to record them at the end.
pub struct HistoryBuilder {
    pub scenario: Scenario,
    pub history: History,
    /// By node index.
    pub contents: Vec<Vec<u32>>,
}

impl HistoryBuilder {
    /// Returns a traced history in which nothing has happened.
    pub fn new(edits: &[Edit<'_>]) -> Self {
        let scenario = load_scenario(edits).unwrap();
        let history = History::new(&scenario, RunSettings { is_traced: true, ..RunSettings::default() });
        Self { contents: vec![Vec::new(); scenario.nodes.len()], scenario, history }
    }

    /// Observation 0 is saved at 305 s, and `rover` has it at 603 s. `island` lacks it.
    pub fn with_saved_observation(edits: &[Edit<'_>]) -> Self {
        let mut builder = Self::new(edits);
        builder.put_observation(0);
        builder.send_observation(101.0, SCOUT_RELAY, SCOUT, 0);
        builder.send_observation(301.0, RELAY_NORTH, RELAY, 0);
        builder.send_observation(303.0, NORTH_SOUTH, NORTH, 0);
        builder.send_observation(601.0, RELAY_ROVER, RELAY, 0);
        builder
    }

    /// Observation 0 is also at `island` at 903 s.
    pub fn with_replicated_observation(edits: &[Edit<'_>]) -> Self {
        let mut builder = Self::with_saved_observation(edits);
        builder.send_observation(901.0, RELAY_ISLAND, RELAY, 0);
        builder
    }

    pub fn get_recorder(&mut self, node: NodeId) -> &mut NodeRecorder {
        self.history.get_recorder(node)
    }

    pub fn put_observation(&mut self, observation: u32) {
        let capture = self.scenario.observations[observation as usize];
        self.get_recorder(capture.robot).record_put(observation, PutStatus::Accepted);
        self.store_observation(capture.time_s, capture.robot, observation);
    }

    pub fn store_observation(&mut self, time_s: f64, node: NodeId, observation: u32) {
        self.get_recorder(node).record_stored(time_s, observation, true, StorageClass::Custody);
        self.contents[node.index()].push(observation);
    }

    /// The transfer takes 2 s. Its sender claims that it became eligible only at `start_s`.
    pub fn send_observation(&mut self, start_s: f64, contact: u32, sender: NodeId, observation: u32) {
        let size_bytes = self.history.settings.scale_size(self.scenario.observations[observation as usize].size_bytes);
        let recorder = self.get_recorder(sender);
        recorder.record_departure(create_departure(start_s, contact, observation));
        recorder.record_wire_bytes(contact, sender, u64::from(size_bytes) * 5 / 4);
        recorder.record_arrival(create_arrival(start_s, contact, sender, observation, 0..size_bytes));
        self.store_observation(start_s + 2.0, self.scenario.contacts[contact as usize].get_peer(sender), observation);
    }

    pub fn delete_observation(&mut self, time_s: f64, node: NodeId, observation: u32) {
        self.get_recorder(node).record_deleted(time_s, observation);
        self.contents[node.index()].retain(|other| *other != observation);
    }

    pub fn finish_without_answer(mut self) -> (Scenario, Run) {
        for (recorder, contents) in self.history.nodes.iter_mut().zip(self.contents) {
            recorder.record_final_contents(contents);
        }
        let run = self.history.finish(&self.scenario);
        (self.scenario, run)
    }

    /// `observations` answers visit 0.
    pub fn finish_with_answer(mut self, observations: &[u32]) -> (Scenario, Run) {
        self.get_recorder(ROVER).record_answer(Answer {
            visit: 0,
            latency_ms: Some(1.5),
            observations: observations.to_vec(),
            ..Answer::default()
        });
        self.finish_without_answer()
    }

    #[track_caller]
    pub fn assert_violations(self, expected_rules: &[&str]) {
        assert_violations(&self.finish_with_answer(&[]), expected_rules);
    }
}

pub fn create_departure(time_s: f64, contact: u32, observation: u32) -> Departure {
    Departure {
        contact,
        observation,
        time_s,
        priority: Priority::new(TransferClass::Archive, 1e-6),
        ranked_s: time_s,
        eligible_s: Some(time_s),
        size_bytes: 1000,
        is_multicast: false,
    }
}

pub fn create_arrival(
    start_s: f64,
    contact: u32,
    sender: NodeId,
    observation: u32,
    range: std::ops::Range<u32>,
) -> Arrival {
    Arrival {
        contact,
        sender,
        observation,
        start_s,
        end_s: start_s + 2.0,
        range,
        duplicate_bytes: 0,
        class: TransferClass::Archive,
        score: 1e-6,
        transmission: None,
    }
}

pub fn write_run(scenario: &Scenario, run: &Run) -> TempDir {
    let directory = TempDir::new().unwrap();
    run.write(scenario, &Report::compute(scenario, run), directory.path()).unwrap();
    directory
}

/// Asserts that exactly `expected_rules`, in alphabetical order, are violated, in memory and in the run directory.
#[track_caller]
pub fn assert_violations((scenario, run): &(Scenario, Run), expected_rules: &[&str]) {
    let report = Report::compute(scenario, run);
    assert_eq!(report.verdicts.count_violations().into_keys().collect::<Vec<_>>(), expected_rules, "{report}");
    assert_eq!(report.is_valid(), expected_rules.is_empty());
    let loaded = Run::load(scenario, write_run(scenario, run).path()).unwrap();
    assert_eq!(Report::compute(scenario, &loaded).to_json(), report.to_json());
}
