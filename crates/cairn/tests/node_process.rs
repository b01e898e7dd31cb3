//! `cairn node` as a supervisor sees it.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use cairn_client::{Client, ClientOptions, PutParameters, Timestamp};
use cairn_model::fleet::Role;
use cairn_model::grid::Resolution;
use cairn_model::value::{Kind, ValueModel};
use cairn_node::ReadyMessage;
use cairn_node::config::{Config, LogFormat, Scope};
use cairn_node::fleet::{CONFIG_FILE, FleetSettings};
use cairn_operator::{Enrolment, Operator};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const BINARY: &str = env!("CARGO_BIN_EXE_cairn");
const TIMEOUT: Duration = Duration::from_secs(60);

/// The process ends when the returned value drops, because that closes its standard input.
fn spawn_node(bundle_directory: &Path) -> Child {
    build_command(Path::new(BINARY), bundle_directory).spawn().unwrap()
}

fn build_command(executable: &Path, bundle_directory: &Path) -> Command {
    let mut command = Command::new(executable);
    command.args(["node", "--exit-on-stdin-close"]).arg(bundle_directory).env_clear();
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

fn wait_until_ready(child: &mut Child) -> ReadyMessage {
    serde_json::from_str(&BufReader::new(child.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap()).unwrap()
}

fn create_bundle(directory: &Path) -> PathBuf {
    let kinds = vec![Kind::new("scan", 1.0, 3600.0)];
    let model = ValueModel { resolution: Resolution::Ten, kinds };
    let settings = FleetSettings { created_at: 0, cycle_ms: 6_000_000, model, areas: Vec::new() };
    let mut operator = Operator::create(directory, settings).unwrap();
    let mut config = Config { log_format: LogFormat::Json, ..Config::new("robot", 1 << 26) };
    config.api.listen.set_port(0);
    config.link.listen = config.api.listen;
    operator.add_nodes(vec![Enrolment { role: Role::Robot, address: None, config }]).unwrap();
    operator.get_bundle_directory("robot")
}

#[test]
fn node_excludes_a_second_process_and_stops_cleanly() {
    let directory = tempfile::tempdir().unwrap();
    let bundle_directory = create_bundle(directory.path());
    let mut first = spawn_node(&bundle_directory);
    assert_ne!(wait_until_ready(&mut first).link_address.port(), 0);
    let second = spawn_node(&bundle_directory).wait_with_output().unwrap();
    assert!(!second.status.success());
    assert!(String::from_utf8_lossy(&second.stderr).contains("is in use by another process"), "{second:?}");

    let _open_stdin = first.stdin.take();
    kill_process(Pid::from_child(&first), Signal::TERM).unwrap();
    let output = first.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let logs: Vec<Value> = output.stderr.lines().map(|line| serde_json::from_str(&line.unwrap()).unwrap()).collect();
    assert!(logs.iter().any(|log| log["message"] == "stopping" && log["cause"] == "Signal"), "{logs:?}");

    let mut third = spawn_node(&bundle_directory);
    wait_until_ready(&mut third);
    assert!(third.wait().unwrap().success());
}

fn build_client(bundle_directory: &Path, ready: &ReadyMessage) -> Client {
    let config = Config::load(&bundle_directory.join(CONFIG_FILE)).unwrap();
    let options = ClientOptions { retry_count: 0, ..ClientOptions::default() };
    Client::with_options(&ready.api_url, config.api.find_token(Scope::Admin).unwrap(), options).unwrap()
}

#[test]
fn node_starts_and_stops_while_nothing_reads_its_log() {
    let directory = tempfile::tempdir().unwrap();
    let (_unread_end, mut log) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(b"full\n").is_ok() {}
    log.set_nonblocking(false).unwrap();
    let mut command = build_command(Path::new(BINARY), &create_bundle(directory.path()));
    let mut node = command.stderr(OwnedFd::from(log)).spawn().unwrap();
    // The node logs that it has started, and then that it stops.
    drop(node.stdin.take());
    let deadline = Instant::now() + TIMEOUT;
    while node.try_wait().unwrap().is_none() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(20));
    }
    node.kill().unwrap();
    assert!(node.wait().unwrap().success());
    wait_until_ready(&mut node);
}

#[tokio::test]
async fn node_whose_executable_was_removed_restarts_to_rebuild_its_index() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (bundle_directory, executable) = (create_bundle(directory.path()), directory.path().join("cairn"));
    let mut node = spawn_node(&bundle_directory);
    let client = build_client(&bundle_directory, &wait_until_ready(&mut node));
    let mut ids = Vec::new();
    for index in 0..300_u32 {
        let parameters = PutParameters::new("scan", 68.05, -150.0, Timestamp::now());
        let put = client.put_observation(&parameters, "application/octet-stream", index.to_be_bytes().to_vec());
        ids.push(put.await.unwrap().id);
    }
    assert!(node.wait().unwrap().success());

    fs::hard_link(BINARY, &executable).unwrap();
    let mut node = build_command(&executable, &bundle_directory).spawn().unwrap();
    let client = build_client(&bundle_directory, &wait_until_ready(&mut node));
    fs::remove_file(&executable).unwrap();
    let index = fs::File::options().write(true).open(bundle_directory.join("data/index.sqlite")).unwrap();
    index.write_all_at(&vec![0xA5; index.metadata().unwrap().len() as usize - 8192], 8192).unwrap();
    let mut failed_count = 0;
    for id in &ids {
        failed_count += usize::from(client.get_observation(id).await.is_err());
    }
    assert!(failed_count > 0, "no request reached a damaged page");

    let client = build_client(&bundle_directory, &wait_until_ready(&mut node));
    for id in &ids {
        client.get_observation(id).await.unwrap();
    }
    assert!(node.wait().unwrap().success());
}
