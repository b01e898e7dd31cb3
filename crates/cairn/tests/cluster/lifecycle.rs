//! Starting, stopping and killing the launcher through the command line.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use cairn_client::{Client, PutParameters};
use cairn_testbed::cluster::{ENDPOINTS_FILE, Endpoint, build_demo_scenario};
use cairn_testbed::scenario::Scenario;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::cores::reserve_cores;
use crate::{CORES_PER_FLEET, EXECUTABLE};

type Endpoints = BTreeMap<String, Endpoint>;

const UP: &[&str] = &["up"];
const RUN: &[&str] = &["run", "--output", "run"];
/// At full scale, the launcher requires 6.9 GB of free disk.
const SCALED_RUN: &[&str] = &["run", "--output", "run", "--payload-scale", "0.1"];

/// A working directory with `scenario` in it, and `state` as the state directory.
struct Workspace(TempDir);

impl Workspace {
    fn new(scenario: &Scenario) -> Self {
        let workspace = Self(TempDir::new().unwrap());
        scenario.write(&workspace.get_path("scenario")).unwrap();
        workspace
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.current_dir(&self.0).arg("cluster").args(arguments).args(["scenario", "--state-directory", "state"]);
        command.kill_on_drop(true).stdout(Stdio::null());
        command
    }

    /// Returns the launcher once it has written a new endpoints file, in `state` or in a subdirectory of it.
    async fn start_launcher(&self, arguments: &[&str]) -> (Child, Endpoints) {
        let old_entries = self.list_state();
        let launcher = self.build_command(arguments).spawn().unwrap();
        let read_endpoints = |directory: PathBuf| std::fs::read(directory.join(ENDPOINTS_FILE)).ok();
        let json = wait_for_value("the endpoints file", || {
            let new_entries = self.list_state().into_iter().filter(|path| !old_entries.contains(path));
            new_entries.chain([self.get_path("state")]).find_map(read_endpoints)
        });
        (launcher, serde_json::from_slice(&json.await).unwrap())
    }

    async fn assert_refused(&self, arguments: &[&str], expected_message: &str) {
        let output = self.build_command(arguments).output().await.unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected_message), "{message}");
    }

    fn list_state(&self) -> Vec<PathBuf> {
        std::fs::read_dir(self.get_path("state")).into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
    }
}

async fn wait_for_value<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(Instant::now() < deadline, "timeout while waiting for {description}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

fn send_signal(pid: Option<u32>, signal: Signal) {
    kill_process(Pid::from_raw(pid.unwrap() as i32).unwrap(), signal).unwrap();
}

/// A zombie has no executable, and only waits for init to reap it.
fn count_live_processes(endpoints: &Endpoints) -> usize {
    endpoints.values().filter(|endpoint| Path::new(&format!("/proc/{}/exe", endpoint.pid.unwrap())).exists()).count()
}

#[tokio::test]
async fn sigkill_leaves_no_process_and_the_next_run_removes_the_data() {
    reserve_cores(CORES_PER_FLEET);
    let workspace = Workspace::new(&build_demo_scenario());
    let (mut launcher, endpoints) = workspace.start_launcher(SCALED_RUN).await;
    assert_eq!(count_live_processes(&endpoints), 12);
    send_signal(endpoints["satellite-0"].pid, Signal::STOP);
    launcher.kill().await.unwrap();
    wait_for_value("the nodes to exit", || (count_live_processes(&endpoints) == 0).then_some(())).await;
    assert_eq!(workspace.list_state().len(), 1);

    let (mut launcher, endpoints) = workspace.start_launcher(SCALED_RUN).await;
    send_signal(launcher.id(), Signal::INT);
    assert_eq!(launcher.wait().await.unwrap().code(), Some(1));
    assert_eq!((count_live_processes(&endpoints), workspace.list_state()), (0, Vec::new()));
}

#[tokio::test]
async fn a_node_that_exits_by_itself_fails_the_run() {
    reserve_cores(CORES_PER_FLEET);
    let workspace = Workspace::new(&build_demo_scenario());
    let (mut launcher, endpoints) = workspace.start_launcher(SCALED_RUN).await;
    send_signal(endpoints["station-1"].pid, Signal::KILL);
    assert_eq!(wait_for_value("the launcher to exit", || launcher.try_wait().unwrap()).await.code(), Some(1));
    assert_eq!((count_live_processes(&endpoints), workspace.list_state()), (0, Vec::new()));
}

#[tokio::test]
async fn up_stops_on_sigterm_and_reuses_its_directory() {
    reserve_cores(CORES_PER_FLEET);
    let mut scenario = build_demo_scenario();
    let workspace = Workspace::new(&scenario);
    let (mut launcher, endpoints) = workspace.start_launcher(UP).await;
    let Endpoint { url, token, .. } = &endpoints["robot-0"];
    let parameters = PutParameters::new("thaw_hole", 68.51, -149.99, "2027-07-01T00:00:00Z".parse().unwrap());
    let id = Client::new(url, token).unwrap().put_observation(&parameters, "text/plain", "2 m deep").await.unwrap().id;
    workspace.assert_refused(UP, "another cluster is running").await;
    assert!(workspace.get_path("state").join(ENDPOINTS_FILE).exists());
    send_signal(launcher.id(), Signal::TERM);
    assert!(launcher.wait().await.unwrap().success());
    assert_eq!(count_live_processes(&endpoints), 0);

    let (mut launcher, endpoints) = workspace.start_launcher(UP).await;
    let client = Client::new(&endpoints["robot-0"].url, token).unwrap();
    assert_eq!(client.get_payload(&client.get_observation(&id).await.unwrap().header).await.unwrap(), "2 m deep");
    launcher.kill().await.unwrap();
    wait_for_value("the nodes to exit", || (count_live_processes(&endpoints) == 0).then_some(())).await;

    scenario.nodes[0].name = "renamed".into();
    std::fs::remove_dir_all(workspace.get_path("scenario")).unwrap();
    scenario.write(&workspace.get_path("scenario")).unwrap();
    workspace.assert_refused(UP, "nodes.csv differs").await;
}

#[tokio::test]
async fn bad_options_and_a_small_disk_are_refused_before_anything_is_created() {
    let mut scenario = build_demo_scenario();
    scenario.nodes.iter_mut().for_each(|node| node.storage_bytes = 1 << 50);
    scenario.observations[0].size_bytes = 1 << 30;
    scenario.observations = vec![scenario.observations[0]; 200_000];
    let workspace = Workspace::new(&scenario);
    workspace.assert_refused(RUN, "may store up to 214").await;
    workspace.assert_refused(&[RUN, &["--speed", "0"]].concat(), "speed 0 is not").await;
    workspace.assert_refused(&[RUN, &["--payload-scale", "NaN"]].concat(), "payload_scale NaN is not").await;
    assert!(!workspace.get_path("state").exists() && !workspace.get_path("run").exists());
}
