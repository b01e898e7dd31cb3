//! A robot's key that two processes use at once.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use cairn_node::emulation::ClockSetting;
use serde_json::Value;

use crate::restarts::{enrol_node, replace_disk, sign_plan};
use crate::workspace::{NodeProcess, Workspace, allocate_addresses, start_clock};

/// A node reports every 2 s.
const SPEED: f64 = 300.0;
const METRIC: &str = r#"cairn_fleet_key_runs_twice{node="rover",role="robot"}"#;

fn read_metric(workspace: &Workspace, station: &str) -> f64 {
    let config: toml::Table = workspace.read_file(&format!("{station}/node.toml")).parse().unwrap();
    let (mut text, token) = (String::new(), config["api"]["tokens"][0]["secret"].as_str().unwrap());
    let mut stream = TcpStream::connect(config["api"]["listen"].as_str().unwrap()).unwrap();
    write!(stream, "GET /metrics HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").unwrap();
    stream.read_to_string(&mut text).unwrap();
    text.lines().find_map(|line| line.strip_prefix(METRIC)).expect(&text).trim().parse().unwrap()
}

fn has_warning(status: &Value) -> bool {
    status["warnings"].to_string().contains("two processes have used the key of rover")
}

/// Returns once both stations have a report of the new process.
fn start_rover(workspace: &Workspace) -> NodeProcess {
    let process = workspace.start_node("rover");
    let find_run_id = |fleet: &Value| fleet["nodes"][2]["health"]["details"]["run_id"].as_u64();
    let run_id = find_run_id(&workspace.request_json("rover", "status --fleet")).unwrap();
    for station in ["north", "south"] {
        workspace.wait_until(station, "status --fleet", |fleet| find_run_id(fleet) == Some(run_id));
    }
    process
}

#[test]
fn stations_warn_of_a_copied_bundle_and_not_of_restarts_restores_or_wipes() {
    let (workspace, clock, stations) = (Workspace::new(), start_clock(), ["north", "south"]);
    workspace.run_command("fleet init");
    for (name, role) in [("north", "station"), ("south", "station"), ("rover", "robot")] {
        enrol_node(&workspace, name, role);
    }
    sign_plan(&workspace, &["north,south", "rover,north", "rover,south"]);
    workspace.copy_directory("fleet/bundles", ".");
    workspace.copy_directory("rover", "copy");
    let [[link_address, api_address]] = allocate_addresses();
    workspace.edit_config("copy", |config| {
        (config["link"]["listen"], config["api"]["listen"]) = (link_address.into(), api_address.into());
    });
    for (bundle, peers) in [("north", &stations[..]), ("south", &stations), ("rover", &["north"]), ("copy", &["south"])]
    {
        workspace.emulate_clock(bundle, clock, SPEED, peers);
    }
    let _stations = stations.map(|name| workspace.start_node(name));

    drop(start_rover(&workspace));
    workspace.copy_directory("rover/data", "backup");
    drop(start_rover(&workspace));
    fs::remove_dir_all(workspace.0.path().join("rover/data")).unwrap();
    workspace.copy_directory("backup", "rover/data");
    drop(start_rover(&workspace));
    workspace.emulate_clock("rover", ClockSetting { offset_ms: -600_000, ..clock }, SPEED, &["north"]);
    drop(start_rover(&workspace));
    workspace.emulate_clock("rover", clock, SPEED, &["north"]);
    replace_disk(&workspace, "rover");
    let _rover = start_rover(&workspace);
    for station in stations {
        assert!(!has_warning(&workspace.request_json(station, "status")));
        assert_eq!(read_metric(&workspace, station), 0.0);
    }

    let _copy = workspace.start_node("copy");
    for station in stations {
        workspace.wait_until(station, "status", has_warning);
        assert_eq!(read_metric(&workspace, station), 1.0);
    }
}
