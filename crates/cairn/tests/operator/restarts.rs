//! Nodes that start, or get a new disk, after the manifest of their enrolment has been replaced.

use std::fs;

use jiff::Timestamp;

use crate::workspace::{NodeProcess, Workspace, allocate_addresses};

fn enrol_node(workspace: &Workspace, name: &str, role: &str) {
    let [[link, api]] = allocate_addresses();
    workspace
        .run_command(&format!("fleet add {name} --role {role} --storage-gb 0.1 --address {link} --api-listen {api}"));
}

fn sign_plan(workspace: &Workspace, pairs: &[&str]) {
    workspace.write_plan(pairs, 7 * 86_400);
    workspace.run_command(&format!("plan publish contacts.csv --start {} --offline", Timestamp::now()));
}

/// Returns `north`, whose bundle lists no other node, and `south` and `rover`, which it has learned of since.
fn start_fleet(workspace: &Workspace) -> [NodeProcess; 3] {
    workspace.run_command("fleet init");
    enrol_node(workspace, "north", "station");
    let north = workspace.install_bundle("north");
    enrol_node(workspace, "south", "station");
    enrol_node(workspace, "rover", "robot");
    sign_plan(workspace, &["north,south", "rover,north"]);
    workspace.run_command("fleet publish --config north");
    [north, workspace.install_bundle("south"), workspace.install_bundle("rover")]
}

fn replace_disk(workspace: &Workspace, node: &str) {
    fs::remove_dir_all(workspace.0.path().join(node).join("data")).unwrap();
    workspace.run_command(&format!("fleet init-disk {node}"));
}

#[test]
fn station_with_a_new_disk_recovers_from_peers_that_were_enrolled_after_it() {
    let workspace = Workspace::new();
    let [north, _south, rover] = start_fleet(&workspace);
    let id = workspace.put_observation("rover", Timestamp::now());
    workspace.wait_until_saved("rover", &id);
    drop((north, rover));
    replace_disk(&workspace, "north");
    let _north = workspace.start_node("north");
    assert_eq!(workspace.request_json("north", "status --fleet")["nodes"][1]["name"], "south");
    workspace.wait_until_saved("north", &id);
}

#[test]
fn start_releases_nothing_on_the_receipt_of_a_station_that_was_revoked_since_the_enrolment() {
    let workspace = Workspace::new();
    let [north, south, rover] = start_fleet(&workspace);
    let id = workspace.put_observation("rover", Timestamp::now());
    workspace.wait_until_saved("rover", &id);
    drop(south);
    workspace.run_command("fleet revoke south --cutoff 2020-01-01 --force");
    workspace.run_command("fleet publish --config north");
    workspace.wait_until("rover", "status", |status| status["backlog"]["count"] == 1);
    drop(north);
    workspace.wait_until("rover", "status", |_| workspace.0.path().join("rover/received.records").exists());
    drop(rover);
    // Only the store has the revocation, as after an upgrade from release 0.3.0.
    fs::remove_file(workspace.0.path().join("rover/received.records")).unwrap();
    let _rover = workspace.start_node("rover");
    let status = workspace.request_json("rover", "status");
    assert_eq!((&status["counters"]["released_count"], &status["backlog"]["count"]), (&0.into(), &1.into()));
}

#[test]
#[should_panic(expected = "north has not learned of its peers")]
fn station_with_a_new_disk_and_the_bundle_of_its_enrolment_learns_of_later_peers() {
    let workspace = Workspace::new();
    let [north, _south, _rover] = start_fleet(&workspace);
    workspace.wait_until("north", "status", |_| workspace.0.path().join("north/received.records").exists());
    drop(north);
    fs::remove_file(workspace.0.path().join("north/received.records")).unwrap();
    replace_disk(&workspace, "north");
    let _north = workspace.start_node("north");
    // The robot dials it during their permanent contact.
    std::thread::sleep(std::time::Duration::from_secs(5));
    let node_count = workspace.request_json("north", "status --fleet")["nodes"].as_array().unwrap().len();
    assert_eq!(node_count, 3, "north has not learned of its peers");
}
