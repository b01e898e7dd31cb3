//! Enabling footprints and corrections in a fleet that the first release created.

use std::process::Command;

use crate::workspace::{Workspace, allocate_addresses};

const PUT: &str = "put line.geojson --config robot --kind thaw_hole --lat 68.01 --lon 20.01";

/// Copies the released operator's directory, and gives each of `nodes` addresses of its own and an empty disk.
fn copy_released_fleet(workspace: &Workspace, nodes: &[&str]) {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released/75d6e7e/fleet");
    assert!(Command::new("cp").args(["-r", source]).arg(workspace.0.path()).status().unwrap().success());
    for node in nodes {
        let [[link_address, api_address]] = allocate_addresses();
        let path = format!("fleet/bundles/{node}/node.toml");
        let mut config: toml::Table = workspace.read_file(&path).parse().unwrap();
        config["link"]["listen"] = link_address.clone().into();
        config["api"]["listen"] = api_address.into();
        workspace.write_file(&path, config.to_string());
        let _ = std::fs::remove_dir_all(workspace.0.path().join(format!("fleet/bundles/{node}/data")));
        workspace.run_command(&format!("fleet init-disk fleet/bundles/{node}"));
        workspace.run_command(&format!("fleet set-address {node} {link_address}"));
    }
}

#[test]
fn footprints_are_refused_until_every_node_has_reported_the_new_release() {
    let workspace = Workspace::new();
    let nodes = ["north", "south", "robot"];
    copy_released_fleet(&workspace, &nodes);
    workspace.write_plan(&["robot,north", "north,south"], 3600);
    workspace.run_command(&format!("plan publish contacts.csv --offline --force --start {}", jiff::Timestamp::now()));
    let _processes = nodes.map(|node| workspace.install_bundle(node));
    workspace.write_file("line.geojson", r#"{"type": "LineString", "coordinates": [[20.0, 68.01], [20.02, 68.01]]}"#);
    let disc_id = workspace.run_command(PUT);
    let correction = format!("{PUT} --footprint line.geojson --supersedes {disc_id}");
    workspace.assert_refused(&correction, "cairn fleet enable-footprints");
    workspace.assert_refused(&format!("{PUT} --supersedes {disc_id}"), "supersedes needs header format 2");

    workspace.wait_until("north", "status --fleet", |fleet| {
        let reports = fleet["nodes"].as_array().into_iter().flatten();
        reports.filter(|report| report["health"]["header_format"] == 3).count() == nodes.len()
    });
    let output = workspace.build_command("fleet enable-footprints --config north").output().unwrap();
    let table = String::from_utf8(output.stdout).unwrap();
    let listed: Vec<_> = table.lines().skip(1).filter_map(|line| line.split_whitespace().next()).collect();
    assert_eq!((output.status.success(), listed), (false, vec!["other", "satellite"]));

    workspace
        .assert_refused("fleet enable-header-groups --config north", "2 nodes are not known to read header format 3");

    for node in ["other", "satellite"] {
        workspace.run_command(&format!("fleet revoke {node} --cutoff {}", jiff::Timestamp::now()));
    }
    assert!(workspace.run_command("fleet enable-footprints --config north").contains("from 1 to 2"));
    assert!(workspace.run_command("fleet enable-header-groups --config north").contains("from 2 to 3"));
    workspace.run_command("fleet publish --config north");
    let manifest_number = workspace.request_json("north", "status")["manifest_number"].clone();
    workspace.wait_until("robot", "status", |status| status["manifest_number"] == manifest_number);
    let line_id = workspace.run_command(&correction);
    workspace.wait_until_saved("robot", line_id.trim());
    workspace
        .wait_until("south", &format!("get {}", disc_id.trim()), |disc| disc["superseded_by"][0] == line_id.trim());
}

#[test]
fn enabling_an_allowed_header_format_needs_no_reports() {
    let workspace = Workspace::new();
    workspace.run_command("fleet init");
    workspace.run_command("fleet add robot --role robot --storage-gb 1");
    for (command, header_format) in [("enable-footprints", 2), ("enable-header-groups", 3)] {
        let output = workspace.run_command(&format!("fleet {command} --config absent"));
        assert!(output.contains(&format!("already allows header format {header_format}")), "{output}");
    }
}
