//! A cluster in which satellites see all robots in the first half of each cycle, and all stations in the second.

use std::collections::BTreeSet;
use std::ops::{Deref, Range};
use std::sync::Arc;
use std::time::{Duration, Instant};

use cairn_client::{
    Error, Explanation, Intent, ListParameters, Pass, PutParameters, PutResponse, QueryRequest, Select, State, Status,
};
use cairn_model::alias::Alias;
use cairn_model::fleet::{Area, NodeId, Role};
use cairn_model::grid::Resolution;
use cairn_model::observation::{DEFAULT_MEDIA_TYPE, ObservationId};
use cairn_model::value::{Kind, ValueModel};
use cairn_node::event_log::NodeEvent;
use cairn_operator::nodes::ROLES;
use cairn_testbed::cluster::{Cluster, ClusterNode, ClusterOptions, generate_payload};
use cairn_testbed::scenario::{ContactRow, NodeRow, Scenario, Settings};

use crate::cores::reserve_cores;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_cairn");
/// 2027-07-01T00:00:00Z.
pub const START_AT: i64 = 1_814_400_000_000;
pub const CYCLE_S: f64 = 120.0;
pub const AREA: &str = "valley";
pub const KIND: &str = "scan";
pub const PAYLOAD_BYTES: u32 = 20_000;
pub const FILLER_BYTES: u32 = 50_000;
/// What a robot's link carries in one pass.
pub const PASS_BYTES: u32 = 1_500_000;
pub const CORES_PER_FLEET: usize = 3;
const CYCLE_COUNT: u32 = 300;
const SPEED: f64 = 100.0;
const WAIT_TIMEOUT: Duration = Duration::from_secs(90);

pub fn build_scenario(robot_count: usize, satellite_count: usize, station_count: usize) -> Scenario {
    let roles = ROLES.into_iter().zip([robot_count, satellite_count, station_count]);
    let nodes = roles.flat_map(|((prefix, role), count)| {
        (0..count).map(move |index| NodeRow {
            name: format!("{prefix}-{index}"),
            role,
            storage_bytes: 1 << 30,
            download_bytes_per_day: None,
        })
    });
    let kinds = vec![Kind::new(KIND, 1.0, 86_400.0)];
    let model = ValueModel { resolution: Resolution::Ten, kinds };
    let area =
        Area::new(AREA.into(), geo::Rect::new((-150.2, 68.0), (-150.0, 68.1)).to_polygon().into(), model.resolution);
    let duration_s = f64::from(CYCLE_COUNT) * CYCLE_S;
    let mut scenario = Scenario {
        settings: Settings {
            name: "faults".into(),
            start_at: START_AT,
            duration_s,
            warmup_s: 0.0,
            cycle_s: CYCLE_S,
            is_overloaded: false,
            history_s: 0.0,
            max_unheard_stations: 1,
            model,
        },
        nodes: nodes.collect(),
        contacts: Vec::new(),
        observations: Vec::new(),
        areas: vec![area],
        visits: Vec::new(),
        faults: Vec::new(),
        beams: Default::default(),
    };
    for node_b in scenario.iter_nodes() {
        for node_a in (0..node_b.0).map(NodeId) {
            let (contact_count, offset_s, length_s, rate_bps) =
                match [node_a, node_b].map(|node| scenario.get_role(node)) {
                    [Role::Robot, Role::Satellite] => (CYCLE_COUNT, 0.0, CYCLE_S / 2.0, 200_000),
                    [Role::Satellite, Role::Station] => (CYCLE_COUNT, CYCLE_S / 2.0, CYCLE_S / 2.0, 1_000_000),
                    [Role::Station, Role::Station] => (1, 0.0, duration_s, 2_000_000),
                    _ => continue,
                };
            let starts_s = (0..contact_count).map(|cycle| f64::from(cycle) * CYCLE_S + offset_s);
            scenario.contacts.extend(starts_s.map(|start_s| ContactRow {
                start_s,
                end_s: start_s + length_s,
                node_a,
                node_b,
                rate_ab_bps: rate_bps,
                rate_ba_bps: rate_bps,
                is_half_duplex: false,
                delay_ms: 8.0,
                loss: 0.0,
                is_published: true,
            }));
        }
    }
    scenario.contacts.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
    scenario
}

/// The content of a put.
#[derive(Clone)]
pub struct Capture {
    pub parameters: PutParameters,
    pub payload: Vec<u8>,
}

impl Capture {
    /// `seed` decides the payload and the position. The first 2,000 seeds are in different cells of the area.
    pub fn new(seed: u32, size_bytes: u32, importance: f64) -> Self {
        let (lat, lon) = (68.005 + 0.002 * f64::from(seed % 45), -150.19 + 0.004 * f64::from(seed / 45 % 45));
        let required = PutParameters::new(KIND, lat, lon, jiff::Timestamp::from_millisecond(START_AT).unwrap());
        Self {
            parameters: PutParameters { importance: Some(importance), ..required },
            payload: generate_payload(seed, size_bytes),
        }
    }

    pub fn from_seed(seed: u32) -> Self {
        Self::new(seed, PAYLOAD_BYTES, 0.5)
    }
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition().await {
        assert!(Instant::now() < deadline, "timed out after {WAIT_TIMEOUT:?} waiting until {description}");
        tokio::time::sleep(Duration::from_millis(30)).await;
    }
}

pub fn get_id_prefix(id: &str) -> u64 {
    id.parse::<ObservationId>().unwrap().to_prefix()
}

pub struct Fleet(pub Arc<Cluster>);

impl Fleet {
    pub async fn start(scenario: Scenario) -> Self {
        Self::start_with_plan(scenario, None).await
    }

    pub async fn start_with_plan(scenario: Scenario, published_contacts: Option<Vec<ContactRow>>) -> Self {
        Self::start_with_options(scenario, ClusterOptions { published_contacts, ..ClusterOptions::new(EXECUTABLE) })
            .await
    }

    /// Starts the nodes `isolated_names` after their isolation. [`Self::isolate_node`] alone races with the first pass.
    pub async fn start_with_isolated(scenario: Scenario, isolated_names: &[&str]) -> Self {
        let names = scenario.nodes.iter().map(|node| node.name.clone());
        let started_nodes = Some(names.filter(|name| !isolated_names.contains(&name.as_str())).collect());
        let options = ClusterOptions { started_nodes, ..ClusterOptions::new(EXECUTABLE) };
        let fleet = Self::start_with_options(scenario, options).await;
        for node in isolated_names.iter().map(|name| Node(fleet.0.get_node(name))) {
            fleet.isolate_node(node);
            node.start().await.unwrap();
        }
        fleet
    }

    pub async fn start_with_options(scenario: Scenario, options: ClusterOptions) -> Self {
        reserve_cores(CORES_PER_FLEET);
        Self(Cluster::start(scenario, ClusterOptions { speed: SPEED, ..options }).await.unwrap())
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = Node<'_>> {
        self.0.get_nodes().iter().map(Node)
    }

    /// Returns the first nodes: robots, then satellites, then stations.
    pub fn get_nodes<const COUNT: usize>(&self) -> [Node<'_>; COUNT] {
        std::array::from_fn(|index| Node(&self.0.get_nodes()[index]))
    }

    pub fn iter_role(&self, role: Role) -> impl Iterator<Item = Node<'_>> {
        self.iter_nodes().filter(move |node| self.0.get_scenario().get_role(node.get_id()) == role)
    }

    /// Multiplies the published rates between `node` and each of `peers`, in both directions.
    pub fn set_rate_factor<'a>(&self, node: Node, peers: impl IntoIterator<Item = Node<'a>>, rate_factor: f64) {
        for pair in peers.into_iter().flat_map(|peer| [[node.get_id(), peer.get_id()], [peer.get_id(), node.get_id()]])
        {
            self.0.get_emulator().override_link(pair[0], pair[1], |link| link.rate_factor = rate_factor);
        }
    }

    pub fn disconnect_peers<'a>(&self, node: Node, peers: impl IntoIterator<Item = Node<'a>>) {
        self.set_rate_factor(node, peers, 0.0);
    }

    pub fn connect_peers<'a>(&self, node: Node, peers: impl IntoIterator<Item = Node<'a>>) {
        self.set_rate_factor(node, peers, 1.0);
    }

    pub fn isolate_node(&self, node: Node) {
        self.disconnect_peers(node, self.iter_nodes());
    }

    pub fn connect_all(&self) {
        self.iter_nodes().for_each(|node| self.connect_peers(node, self.iter_nodes()));
    }

    pub fn get_time(&self) -> jiff::Timestamp {
        jiff::Timestamp::from_millisecond(self.0.get_clock().get_time()).unwrap()
    }

    /// Waits until `ids` are intact on the disk of every station, and `robot` has none of them in custody.
    pub async fn wait_until_saved(&self, robot: Node<'_>, ids: &[String]) {
        for station in self.iter_role(Role::Station) {
            station.wait_until_stored(ids).await;
        }
        for id in ids {
            wait_until(&format!("{} releases {id}", robot.get_name()), async || !robot.is_in_custody(id).await).await;
        }
    }

    /// Waits until no robot or satellite has anything in custody.
    pub async fn wait_until_drained(&self) {
        for node in self.iter_role(Role::Robot).chain(self.iter_role(Role::Satellite)) {
            node.wait_for_status("has nothing in custody", |status| status.storage.custody_bytes == 0).await;
        }
    }
}

impl Drop for Fleet {
    fn drop(&mut self) {
        for node in self.iter_nodes() {
            if std::thread::panicking() {
                let log = node.read_log().unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                println!("Log of {}:\n{}", node.get_name(), lines[lines.len().saturating_sub(10)..].join("\n"));
            } else {
                node.check_process().unwrap();
            }
        }
    }
}

#[derive(Clone, Copy)]
pub struct Node<'a>(&'a ClusterNode);

impl Deref for Node<'_> {
    type Target = ClusterNode;

    fn deref(&self) -> &ClusterNode {
        self.0
    }
}

impl Node<'_> {
    pub async fn put_capture(self, capture: Capture) -> Result<PutResponse, Error> {
        self.get_client().put_observation(&capture.parameters, DEFAULT_MEDIA_TYPE, capture.payload).await
    }

    /// Returns the ids.
    pub async fn put_captures(self, seeds: Range<u32>) -> Vec<String> {
        let mut ids = Vec::new();
        for seed in seeds {
            ids.push(self.put_capture(Capture::from_seed(seed)).await.unwrap().id);
        }
        ids
    }

    /// Returns the id, or `None` if the node is full.
    pub async fn put_unless_full(self, capture: Capture) -> Option<String> {
        match self.put_capture(capture).await {
            Err(error) if error.get_status() == Some(507) => None,
            result => Some(result.unwrap().id),
        }
    }

    /// Puts up to 200 captures, until the robot refuses one. Returns the ids of the others.
    pub async fn fill_store(self, first_seed: u32) -> Vec<String> {
        let mut ids = Vec::new();
        for seed in first_seed..first_seed + 200 {
            let Some(id) = self.put_unless_full(Capture::new(seed, FILLER_BYTES, 0.5)).await else { return ids };
            ids.push(id);
        }
        panic!("{} accepted {} puts without becoming full", self.get_name(), ids.len());
    }

    pub async fn declare_intent(self) {
        let intent = Intent::for_area(AREA, jiff::Timestamp::from_millisecond(START_AT + 7_200_000).unwrap());
        self.get_client().put_intent("next", &intent).await.unwrap();
    }

    pub async fn get_status(self) -> Status {
        self.get_client().get_status().await.unwrap()
    }

    /// Returns `None` if the node does not hold `id`.
    pub async fn get_explanation(self, id: &str) -> Option<Explanation> {
        match self.get_client().get_explanation(id).await {
            Err(error) if error.get_status() == Some(404) => None,
            result => Some(result.unwrap()),
        }
    }

    pub async fn is_in_custody(self, id: &str) -> bool {
        self.get_explanation(id)
            .await
            .is_some_and(|item| item.storage_class == Some(cairn_client::StorageClass::Custody))
    }

    pub async fn query_ids(self) -> BTreeSet<String> {
        let query = QueryRequest { select: Some(Select::All), ..QueryRequest::for_area(AREA) };
        self.get_client().query_area(&query).await.unwrap().features.into_iter().map(|feature| feature.id).collect()
    }

    /// Returns the sorted ids of the listing's first page.
    pub async fn list_ids(self) -> Result<Vec<String>, Error> {
        let page = self.get_client().list_observations(&ListParameters::default()).await?;
        Ok(sort_ids(page.features.into_iter().map(|feature| feature.id).collect()))
    }

    /// Returns the first listing that is not refused. A station catches up anew at each record of its loss that arrives.
    pub async fn wait_for_listing(self) -> Vec<String> {
        let mut ids = None;
        let is_listed = async || {
            ids = match self.list_ids().await {
                Err(error) if error.get_status() == Some(503) => None,
                result => Some(result.unwrap()),
            };
            ids.is_some()
        };
        wait_until(&format!("{} lists its observations", self.get_name()), is_listed).await;
        ids.unwrap()
    }

    /// Reads the disk, without the node's help.
    pub fn read_stored_ids(self) -> BTreeSet<String> {
        self.list_intact_ids().unwrap().iter().map(ToString::to_string).collect()
    }

    pub fn list_events(self) -> Vec<NodeEvent> {
        self.read_events().unwrap().into_iter().map(|line| line.event).collect()
    }

    pub fn count_events(self, filter: impl Fn(&NodeEvent) -> bool) -> usize {
        self.list_events().into_iter().filter(filter).count()
    }

    /// Returns the id prefixes of the transfers that the node began, in order.
    pub fn list_sent_prefixes(self) -> Vec<u64> {
        let get_prefix =
            |event| if let NodeEvent::TransferPolled { id_prefix, .. } = event { Some(id_prefix) } else { None };
        self.list_events().into_iter().filter_map(get_prefix).collect()
    }

    /// Returns the alias of this robot's put of `id`.
    pub fn find_alias(self, id: &str) -> Alias {
        let get_alias = |event| match event {
            NodeEvent::PutStored { id_prefix, alias } if id_prefix == get_id_prefix(id) => Some(alias),
            _ => None,
        };
        self.list_events().into_iter().find_map(get_alias).unwrap()
    }

    pub async fn wait_for_status(self, description: &str, condition: impl Fn(&Status) -> bool) {
        wait_until(&format!("{} {description}", self.get_name()), async || condition(&self.get_status().await)).await;
    }

    pub async fn wait_until_stored(self, ids: &[String]) {
        let expected: BTreeSet<_> = ids.iter().cloned().collect();
        self.wait_for_status("holds enough observations", |status| status.observation_count >= expected.len() as u64)
            .await;
        wait_until(&format!("{} stores all ids", self.get_name()), async || {
            self.read_stored_ids().is_superset(&expected)
        })
        .await;
    }

    pub async fn wait_for_state(self, ids: &[String], state: State) {
        for id in ids {
            let has_state = async || self.get_explanation(id).await.is_some_and(|item| item.state == state);
            wait_until(&format!("{id} is {state:?} on {}", self.get_name()), has_state).await;
        }
    }

    /// Waits until this robot has had another whole pass.
    pub async fn wait_for_pass(self) {
        let start_at = self.get_status().await.time;
        let is_new_pass = |pass: &Pass| {
            pass.start_at > start_at && pass.end_at.duration_since(pass.start_at).as_secs_f64() > CYCLE_S / 4.0
        };
        self.wait_for_status("has had a pass", |status| status.recent_passes.iter().any(is_new_pass)).await;
    }
}

pub fn sort_ids(mut ids: Vec<String>) -> Vec<String> {
    ids.sort();
    ids
}
