//! A run on several hosts, all on loopback, through the command line.

use std::fs::{self, File};
use std::io::Write;
use std::net::UdpSocket;
use std::path::Path;
use std::time::Duration;

use cairn_node::event_log::{LoggedEvent, read_events};
use cairn_testbed::cluster::build_demo_scenario;
use cairn_testbed::run::{PutStatus, Run, Time};
use cairn_testbed::scenario::{Fault, FaultKind, Scenario};
use tokio::process::Command;

use crate::cores::reserve_cores;
use crate::{CORES_PER_FLEET, EXECUTABLE};

const SPEED: f64 = 20.0;
const HOST_COUNT: usize = 3;

fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command.current_dir(directory).args(arguments.split(' ')).kill_on_drop(true);
    command
}

async fn run_command(directory: &Path, arguments: &str) {
    let output = build_command(directory, arguments).output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
}

async fn check_refusal(directory: &Path, arguments: &str, expected: &str) {
    let output = build_command(directory, arguments).output().await.unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains(expected), "{arguments}: {message}");
}

/// Rewrites an event log as if its host's clock had been 40 ms ahead, which exceeds the time that a transfer takes.
fn advance_event_times(path: &Path) {
    let format_line = |line: LoggedEvent| {
        serde_json::to_string(&LoggedEvent { real_us: line.real_us + 40_000, ..line }).unwrap() + "\n"
    };
    fs::write(path, read_events(path).unwrap().into_iter().map(format_line).collect::<String>()).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn shares_survive_a_crash_and_a_lost_disk_and_merge_into_one_run() {
    reserve_cores(CORES_PER_FLEET);
    let temporary = tempfile::tempdir().unwrap();
    let (directory, mut scenario) = (temporary.path(), build_demo_scenario());
    scenario.write(&directory.join("other")).unwrap();
    scenario.settings.duration_s = 740.0;
    scenario.observations.retain(|observation| observation.time_s < 740.0);
    // This fault is active when its host restarts.
    scenario.faults =
        vec![Fault { start_s: 50.0, end_s: Some(400.0), node: cairn_model::fleet::NodeId(4), kind: FaultKind::Kill }];
    scenario.write(&directory.join("scenario")).unwrap();
    // While these sockets are open, the kernel assigns their port numbers to no other test.
    let sockets = [(); HOST_COUNT].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let hosts = sockets.each_ref().map(|socket| format!("127.0.0.3:{}", socket.local_addr().unwrap().port())).join(",");
    let prepare = format!("cluster prepare scenario --output hosts --speed {SPEED} --payload-scale 0.05 --hosts");
    check_refusal(directory, &format!("{prepare} alpha"), "\"alpha\" is not HOST:PORT").await;
    run_command(directory, &format!("{prepare} {hosts}")).await;
    assert_eq!(fs::read_dir(directory.join("hosts")).unwrap().count(), HOST_COUNT);
    assert_eq!(fs::read_dir(directory.join("hosts/host-2/bundles")).unwrap().count(), 4);
    assert!(
        Command::new("cp")
            .current_dir(directory)
            .args(["-a", "hosts/host-2", "spare"])
            .status()
            .await
            .unwrap()
            .success()
    );

    let start_at = jiff::Timestamp::now() + Duration::from_secs(3);
    let sleep_until = async |time_s: f64| {
        let remaining = jiff::Timestamp::now().duration_until(start_at + Duration::from_secs_f64(time_s / SPEED));
        tokio::time::sleep(remaining.try_into().unwrap_or_default()).await;
    };
    let format_run = |index| {
        format!("cluster run scenario --host-directory hosts/host-{index} --start-at {start_at} --output out-{index}")
    };
    let start_host = |index| build_command(directory, &format_run(index)).spawn().unwrap();
    let mut launchers = [0, 1, 2].map(start_host);
    sleep_until(150.0).await;
    // A busy machine starts late.
    while !fs::read_to_string(directory.join("out-1/host.jsonl")).is_ok_and(|log| log.contains(r#"[1,{"put""#)) {
        assert_eq!(launchers[1].try_wait().unwrap(), None);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    launchers[1].kill().await.unwrap();
    File::options().append(true).open(directory.join("out-1/host.jsonl")).unwrap().write_all(b"{\"real\0\0").unwrap();
    tokio::time::sleep(Duration::from_secs_f64(90.0 / SPEED)).await;
    launchers[1] = start_host(1);
    sleep_until(450.0).await;
    launchers[2].kill().await.unwrap();
    fs::rename(directory.join("hosts/host-2"), directory.join("lost")).unwrap();
    fs::rename(directory.join("spare"), directory.join("hosts/host-2")).unwrap();
    let merge = "cluster merge scenario --output run --trace out-0 out-1";
    check_refusal(directory, &format!("{merge} out-2"), "has not finished").await;
    sleep_until(480.0).await;
    launchers[2] = start_host(2);
    for mut launcher in launchers {
        assert!(launcher.wait().await.unwrap().success());
    }

    check_refusal(directory, &format_run(0).replace("scenario", "other"), "the scenario differs").await;
    check_refusal(directory, &format_run(0).replace("out-0", "out-1"), "another host or start time").await;
    check_refusal(directory, merge, "expected one output of host 2").await;
    advance_event_times(&directory.join("out-0/events/station-0.jsonl"));
    run_command(directory, &format!("{merge} out-2")).await;
    run_command(directory, "check run/scenario run").await;
    check_refusal(directory, "check scenario run", "lost at a station without a disk fault").await;

    let faults = Scenario::load(&directory.join("run/scenario")).unwrap().faults.into_iter();
    assert!(faults.filter(|fault| fault.kind == FaultKind::Wipe).map(|fault| fault.node.0).eq([2, 5, 8, 11]));
    let report: serde_json::Value =
        serde_json::from_slice(&fs::read(directory.join("run/report.json")).unwrap()).unwrap();
    assert_eq!(report["host_restart_count"], 2);
    assert!(report["emulator"]["packet_count"].as_u64() > Some(10_000));
    let run = Run::load(&scenario, &directory.join("run")).unwrap();
    let list_statuses = |robot, period_s: std::ops::Range<f64>| {
        let rows = scenario.observations.iter().zip(&run.outcomes);
        let rows = rows.filter(|(row, _)| row.robot.0 == robot && period_s.contains(&row.time_s));
        let mut statuses: Vec<_> = rows.map(|(_, outcome)| outcome.status).collect();
        statuses.dedup();
        statuses
    };
    let (actual, expected) =
        (list_statuses(1, 0.0..740.0), [PutStatus::Accepted, PutStatus::Unknown, PutStatus::Down, PutStatus::Accepted]);
    assert!(actual.ends_with(&expected), "{actual:?}");
    let statuses = list_statuses(4, 200.0..390.0);
    assert!(!statuses.contains(&PutStatus::Accepted) && statuses.ends_with(&[PutStatus::Down]), "{statuses:?}");
    assert_eq!(list_statuses(4, 500.0..740.0), [PutStatus::Accepted]);
    assert!(run.outcomes.iter().filter(|outcome| outcome.released != Time::NEVER).count() > 50);
    assert!(run.answers.iter().any(|answer| answer.observations.len() > 10));
}
