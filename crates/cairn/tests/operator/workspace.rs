//! A directory in which the tests run the executable, or another release of it that `CAIRN_EXECUTABLE` names.

use std::fs;
use std::net::Ipv4Addr;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use cairn_node::emulation::{ClockSetting, get_real_time_us};
use jiff::Timestamp;
use serde_json::Value;

use crate::cores::reserve_cores;

const CORES_PER_WORKSPACE: usize = 2;
const TIMEOUT: Duration = Duration::from_secs(60);
pub const CONTACT_HEADER: &str = "start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps,duplex,delay_ms,loss\n";

/// The working directory of all commands.
pub struct Workspace(pub tempfile::TempDir);

/// Dropping it kills the process.
pub struct NodeProcess(pub Child);

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Workspace {
    pub fn new() -> Self {
        reserve_cores(CORES_PER_WORKSPACE);
        Self(tempfile::tempdir().unwrap())
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.0.path().join(name), content).unwrap();
    }

    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.0.path().join(name)).unwrap()
    }

    /// `cp -a`, within the workspace.
    pub fn copy_directory(&self, source: &str, target: &str) {
        assert!(Command::new("cp").args(["-aT", source, target]).current_dir(&self.0).status().unwrap().success());
    }

    pub fn edit_config(&self, bundle: &str, edit: impl FnOnce(&mut toml::Table)) {
        let path = format!("{bundle}/node.toml");
        let mut config: toml::Table = self.read_file(&path).parse().unwrap();
        edit(&mut config);
        self.write_file(&path, config.to_string());
    }

    /// Runs the node of `bundle` on the clock of `setting`, at `speed`. It dials only `peers`, at their bundles' addresses.
    pub fn emulate_clock(&self, bundle: &str, setting: ClockSetting, speed: f64, peers: &[&str]) {
        let clock_file = self.0.path().join(bundle).join("clock.json");
        setting.write(&clock_file).unwrap();
        let read_address = |peer: &&str| {
            let config: toml::Table = self.read_file(&format!("{peer}/node.toml")).parse().unwrap();
            (config["name"].as_str().unwrap().to_owned(), config["link"]["listen"].clone())
        };
        let (clock_file, peers) =
            (clock_file.to_str().unwrap(), toml::Table::from_iter(peers.iter().map(read_address)));
        let emulation = toml::toml! { speed = speed payload_scale = 1.0 clock_file = clock_file peers = peers };
        self.edit_config(bundle, |config| _ = config.insert("emulation".into(), emulation.into()));
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(std::env::var("CAIRN_EXECUTABLE").unwrap_or(env!("CARGO_BIN_EXE_cairn").into()));
        command.args(arguments.split_whitespace()).current_dir(&self.0).env_clear();
        command
    }

    /// Returns standard output, or standard error after a failure.
    pub fn try_command(&self, arguments: &str) -> Result<String, String> {
        let output = self.build_command(arguments).output().unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        if output.status.success() { Ok(stdout) } else { Err(stderr) }
    }

    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> String {
        match self.try_command(arguments) {
            Ok(output) => output,
            Err(error) => panic!("cairn {arguments}: {error}"),
        }
    }

    /// Returns standard error of a command that succeeds.
    #[track_caller]
    pub fn read_warnings(&self, arguments: &str) -> String {
        let output = self.build_command(arguments).output().unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "cairn {arguments}: {stderr}");
        stderr
    }

    #[track_caller]
    pub fn assert_refused(&self, arguments: &str, expected: &str) {
        let message = self.try_command(arguments).expect_err(arguments);
        assert!(message.contains(expected), "cairn {arguments}: {message}");
    }

    /// Returns null after a failure.
    pub fn request_json(&self, node: &str, arguments: &str) -> Value {
        let output = self.try_command(&format!("{arguments} --json --config {node}"));
        output.map_or(Value::Null, |text| serde_json::from_str(&text).unwrap())
    }

    /// Moves the bundle's files out of the operator's directory, so that later changes arrive only over links.
    pub fn install_bundle(&self, node: &str) -> NodeProcess {
        let (source, target) = (self.0.path().join("fleet/bundles").join(node), self.0.path().join(node));
        fs::create_dir_all(&target).unwrap();
        for entry in source.read_dir().unwrap().map(Result::unwrap) {
            fs::rename(entry.path(), target.join(entry.file_name())).unwrap();
        }
        fs::remove_dir_all(source).unwrap();
        self.start_node(node)
    }

    pub fn start_node(&self, node: &str) -> NodeProcess {
        let mut command = self.build_command(&format!("node {node} --exit-on-stdin-close"));
        let process =
            NodeProcess(command.stdin(Stdio::piped()).stdout(Stdio::null()).env("CAIRN_LOG", "error").spawn().unwrap());
        self.wait_until(node, "status", |status| status["node"].is_string());
        process
    }

    #[track_caller]
    pub fn wait_until(&self, node: &str, arguments: &str, is_expected: impl Fn(&Value) -> bool) {
        let deadline = Instant::now() + TIMEOUT;
        while let response = self.request_json(node, arguments)
            && !is_expected(&response)
        {
            assert!(Instant::now() < deadline, "timeout on `{arguments}` at {node}; last response: {response}");
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    pub fn put_observation(&self, robot: &str, captured_at: Timestamp) -> String {
        self.write_file("payload.bin", captured_at.to_string().repeat(1000));
        let arguments = format!("put payload.bin --kind thaw_hole --lat 68.01 --lon 20.01 --captured-at {captured_at}");
        self.request_json(robot, &arguments)["id"].as_str().unwrap().to_owned()
    }

    #[track_caller]
    pub fn wait_until_saved(&self, node: &str, id: &str) {
        self.wait_until(node, &format!("get {id}"), |observation| observation["state"] == "saved");
    }

    /// `ids` are newest first.
    #[track_caller]
    pub fn wait_until_ranked(&self, node: &str, ids: &[&str]) {
        self.wait_until(node, "query --area valley --all", |answer| {
            answer["features"].as_array().is_some_and(|features| features.iter().map(|feature| &feature["id"]).eq(ids))
        });
    }

    pub fn write_plan(&self, pairs: &[&str], end_s: u32) {
        let rows = pairs.iter().map(|pair| format!("0,{end_s},{pair},2000000,2000000,full,1,0\n"));
        self.write_file("contacts.csv", CONTACT_HEADER.to_owned() + &rows.collect::<String>());
    }
}

/// Returns the setting of an emulated clock that starts now, at the machine's time.
pub fn start_clock() -> ClockSetting {
    let real_start_us = get_real_time_us();
    ClockSetting { scenario_start: real_start_us / 1000, real_start_us: Some(real_start_us), offset_ms: 0 }
}

/// Returns link and API addresses that nothing else takes, even while their node is stopped: they are on a loopback
/// address that only this process uses, and below the range of ephemeral ports.
pub fn allocate_addresses<const N: usize>() -> [[String; 2]; N] {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(21_000);
    let ip = Ipv4Addr::from(127 << 24 | 1 << 22 | std::process::id());
    std::array::from_fn(|_| std::array::from_fn(|_| format!("{ip}:{}", NEXT_PORT.fetch_add(1, Ordering::Relaxed))))
}
