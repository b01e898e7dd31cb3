//! One running node of a fleet whose other members never start.

use std::net::{Ipv4Addr, SocketAddr};
use std::thread::JoinHandle;

use cairn_client::{Client, ClientOptions, Problem, PutParameters, Timestamp};
use cairn_model::fleet::{Area, Role};
use cairn_model::geometry::parse_geometry;
use cairn_model::grid::Resolution;
use cairn_model::value::{Kind, ValueModel};
use cairn_node::Daemon;
use cairn_node::api::Server;
use cairn_node::config::{Config, Scope};
use cairn_node::fleet::{Bundle, FleetSettings};
use cairn_operator::{Enrolment, Operator};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;

/// West, south, east, north: about 1,200 and 50,000 cells.
pub const AREAS: [(&str, [f64; 4]); 2] =
    [("valley", [-150.0, 68.0, -149.9, 68.04]), ("watershed", [-152.0, 68.0, -151.4, 68.275])];
pub const VALID_PUT: &str = "/v1/observations?kind=scan&lat=68.02&lon=-149.95&captured_at=2026-07-01T00:00:00Z";

pub fn build_polygon([west, south, east, north]: [f64; 4]) -> Value {
    let ring = [[west, south], [east, south], [east, north], [west, north], [west, south]];
    json!({"type": "Polygon", "coordinates": [ring]})
}

/// Returns the parameters of a capture in the middle of the valley.
pub fn build_parameters(kind: &str, age_hours: i64) -> PutParameters {
    let captured_at = Timestamp::from_second(Timestamp::now().as_second() - 3600 * age_hours).unwrap();
    PutParameters::new(kind, 68.02, -149.95, captured_at)
}

pub struct TestNode {
    pub operator: Operator,
    pub config: Config,
    pub address: SocketAddr,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
    pub directory: TempDir,
}

impl TestNode {
    pub fn start_robot() -> Self {
        Self::start_with(Role::Robot, |_| {})
    }

    /// The node is named `local`, and the fleet also has a station named `remote`.
    pub fn start_with(role: Role, configure: impl FnOnce(&mut Config)) -> Self {
        let (directory, resolution) = (tempfile::tempdir().unwrap(), Resolution::Ten);
        let kinds = [("scan", 1.0), ("hole", 8.0), ("note", 3.0)]
            .map(|(name, weight)| Kind::new(name, weight, 86_400.0).with_overrides(Some(name != "scan"), None));
        let areas = AREAS.map(|(name, bounds)| {
            Area::new(name.into(), parse_geometry(&build_polygon(bounds), resolution).unwrap(), resolution)
        });
        let model = ValueModel { resolution, kinds: kinds.into() };
        let settings = FleetSettings { created_at: 0, cycle_ms: 6_000_000, model, areas: areas.into() };
        let mut operator = Operator::create(&directory.path().join("fleet"), settings).unwrap();
        let mut config = Config::new("local", 1 << 30);
        config.link.listen = (Ipv4Addr::LOCALHOST, 0).into();
        configure(&mut config);
        let members = [(role, config.clone()), (Role::Station, Config::new("remote", 1 << 30))];
        operator.add_nodes(members.map(|(role, config)| Enrolment { role, address: None, config }).into()).unwrap();
        let mut node = Self { operator, address: config.link.listen, config, running: None, directory };
        node.restart_daemon();
        node
    }

    /// The API gets a new port.
    pub fn restart_daemon(&mut self) {
        self.stop_daemon();
        let daemon = Daemon::start(Bundle::load(&self.operator.get_bundle_directory("local")).unwrap()).unwrap();
        let server = Server::new(daemon.handle().clone(), &self.config).unwrap();
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        listener.set_nonblocking(true).unwrap();
        self.address = listener.local_addr().unwrap();
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = std::thread::spawn(move || {
            tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
                server.serve(TcpListener::from_std(listener).unwrap(), async { drop(stop_receiver.await) }).await;
            });
            drop(daemon);
        });
        self.running = Some((stop_sender, thread));
    }

    fn stop_daemon(&mut self) {
        if let Some((stop_sender, thread)) = self.running.take() {
            drop(stop_sender);
            thread.join().unwrap();
            // A thread that measures an entry keeps the store open until it ends. In a real node, the process's exit ends it.
            if let Ok(directory) = std::fs::File::open(self.operator.get_bundle_directory("local").join("data")) {
                directory.lock().and_then(|()| directory.unlock()).unwrap();
            }
        }
    }

    /// Returns once the node applies the retraction.
    pub async fn retract_observation(&mut self, id: &str) {
        self.operator.retract_ids(&[id.parse::<cairn_model::observation::ObservationId>().unwrap().0]).unwrap();
        self.publish_manifest().await;
    }

    /// Returns once the node applies the operator's current manifest.
    pub async fn publish_manifest(&self) {
        let client = self.build_client(Scope::Admin);
        client.publish_records(self.operator.list_records().iter().map(|record| record.as_bytes())).await.unwrap();
        let wait_until_applied = async {
            while client.get_status().await.unwrap().manifest_number != self.operator.get_manifest_number() {
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(std::time::Duration::from_secs(30), wait_until_applied).await.unwrap();
    }

    pub fn get_url(&self) -> String {
        format!("http://{}", self.address)
    }

    pub fn get_token(&self, scope: Scope) -> &str {
        self.config.api.find_token(scope).unwrap()
    }

    pub fn build_client(&self, scope: Scope) -> Client {
        let options = ClientOptions { retry_count: 0, ..ClientOptions::default() };
        Client::with_options(&self.get_url(), self.get_token(scope), options).unwrap()
    }

    /// Returns a request without a token.
    pub fn build_anonymous_request(&self, method: &str, path: &str) -> reqwest::RequestBuilder {
        // The first client installs the TLS provider that reqwest requires.
        self.build_client(Scope::Read);
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        client.request(method.parse().unwrap(), self.get_url() + path)
    }

    pub fn build_request(&self, method: &str, path: &str) -> reqwest::RequestBuilder {
        self.build_anonymous_request(method, path).bearer_auth(self.get_token(Scope::Admin))
    }

    /// Writes a whole [`VALID_PUT`] request, closes the sending direction, and only then reads the response.
    pub async fn send_raw_put(&self, framing_header: &str, body: &[u8]) -> String {
        let token = self.get_token(Scope::Write);
        let head = format!("POST {VALID_PUT} HTTP/1.1\r\nAuthorization: Bearer {token}\r\n{framing_header}\r\n\r\n");
        let (mut stream, mut response) = (TcpStream::connect(self.address).await.unwrap(), String::new());
        stream.write_all(&[head.as_bytes(), body].concat()).await.unwrap();
        stream.shutdown().await.unwrap();
        stream.read_to_string(&mut response).await.unwrap();
        response
    }
}

/// Sends `request`, and checks that the response is a problem document with `expected_status`.
pub async fn expect_problem(request: reqwest::RequestBuilder, expected_status: u16) -> Problem {
    let response = request.send().await.unwrap();
    assert_eq!(response.status(), expected_status, "{response:?}");
    assert_eq!(response.headers()["content-type"], "application/problem+json");
    let problem: Problem = response.json().await.unwrap();
    assert_eq!(problem.status, expected_status);
    problem
}
