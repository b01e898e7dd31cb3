//! `cairn node` as a supervisor sees it.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use cairn_model::fleet::Role;
use cairn_model::grid::Resolution;
use cairn_model::value::{Kind, ValueModel};
use cairn_node::ReadyMessage;
use cairn_node::config::{Config, LogFormat};
use cairn_node::fleet::FleetSettings;
use cairn_operator::{Enrolment, Operator};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

/// The process ends when the returned value drops, because that closes its standard input.
fn spawn_node(bundle_directory: &Path) -> Child {
    let mut command = Command::new(env!("CARGO_BIN_EXE_cairn"));
    command.args(["node", "--exit-on-stdin-close"]).arg(bundle_directory).env_clear();
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

fn wait_until_ready(child: &mut Child) -> ReadyMessage {
    serde_json::from_str(&BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap()).unwrap()
}

#[test]
fn node_excludes_a_second_process_and_stops_cleanly() {
    let directory = tempfile::tempdir().unwrap();
    let kinds = vec![Kind::new("scan", 1.0, 3600.0)];
    let model = ValueModel { resolution: Resolution::Ten, kinds };
    let settings = FleetSettings { created_at: 0, cycle_ms: 6_000_000, model, areas: Vec::new() };
    let mut operator = Operator::create(directory.path(), settings).unwrap();
    let mut config = Config { log_format: LogFormat::Json, ..Config::new("robot", 1 << 26) };
    config.api.listen.set_port(0);
    config.link.listen = config.api.listen;
    operator.add_nodes(vec![Enrolment { role: Role::Robot, address: None, config }]).unwrap();
    let bundle_directory = operator.get_bundle_directory("robot");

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
