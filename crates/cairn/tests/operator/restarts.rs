//! Nodes that start, or get a new disk, after the manifest of their enrolment has been replaced.

use std::fs;

use jiff::Timestamp;

use crate::workspace::{NodeProcess, Workspace, allocate_addresses};

pub fn enrol_node(workspace: &Workspace, name: &str, role: &str) {
    let [[link, api]] = allocate_addresses();
    workspace
        .run_command(&format!("fleet add {name} --role {role} --storage-gb 0.1 --address {link} --api-listen {api}"));
}

pub fn sign_plan(workspace: &Workspace, pairs: &[&str]) {
    workspace.write_plan(pairs, 7 * 86_400);
    workspace.run_command(&format!("plan publish contacts.csv --start {} --offline", Timestamp::now()));
}

/// Returns `north`, whose bundle lists no other node, and `south` and `rover`, which it has learned of since.
pub fn start_fleet(workspace: &Workspace) -> [NodeProcess; 3] {
    workspace.run_command("fleet init");
    enrol_node(workspace, "north", "station");
    let north = workspace.install_bundle("north");
    enrol_node(workspace, "south", "station");
    enrol_node(workspace, "rover", "robot");
    sign_plan(workspace, &["north,south", "rover,north"]);
    workspace.run_command("fleet publish --config north");
    [north, workspace.install_bundle("south"), workspace.install_bundle("rover")]
}

pub fn replace_disk(workspace: &Workspace, node: &str) {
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
    // The status precedes the commit. An intent is acknowledged after a later one.
    workspace.run_command(&format!("intent set next --ids {id} --expected-at 10m --config rover"));
    drop(rover);
    // Only the store has the revocation, as after an upgrade from release 0.3.0.
    fs::remove_file(workspace.0.path().join("rover/received.records")).unwrap();
    let _rover = workspace.start_node("rover");
    let status = workspace.request_json("rover", "status");
    assert_eq!((&status["counters"]["released_count"], &status["backlog"]["count"]), (&0.into(), &1.into()));
}

/// Stops `process`, and gives its `node` a new disk and the bundle of its enrolment.
pub fn reset_node(workspace: &Workspace, node: &str, process: NodeProcess) {
    let received_path = workspace.0.path().join(node).join("received.records");
    workspace.wait_until(node, "status", |_| received_path.exists());
    drop(process);
    fs::remove_file(received_path).unwrap();
    replace_disk(workspace, node);
}

pub fn count_nodes(fleet_status: &serde_json::Value) -> Option<usize> {
    fleet_status["nodes"].as_array().map(Vec::len)
}

#[test]
fn station_with_a_new_disk_and_the_bundle_of_its_enrolment_learns_of_later_peers() {
    let workspace = Workspace::new();
    let [north, south, _rover] = start_fleet(&workspace);
    reset_node(&workspace, "north", north);
    drop(south);
    let _north = workspace.start_node("north");
    // The robot dials it during their permanent contact.
    workspace.wait_until("north", "status --fleet", |status| count_nodes(status) == Some(3));
    let _south = workspace.start_node("south");
    let id = workspace.put_observation("rover", Timestamp::now());
    workspace.wait_until_saved("rover", &id);
}

/// `south` has the higher index, so it dials only after `north` has answered its beacons.
#[test]
fn station_with_a_new_disk_and_the_bundle_of_its_enrolment_recovers_from_a_later_station() {
    let workspace = Workspace::new();
    let [north, _south, rover] = start_fleet(&workspace);
    let id = workspace.put_observation("rover", Timestamp::now());
    workspace.wait_until_saved("rover", &id);
    drop(rover);
    reset_node(&workspace, "north", north);
    let _north = workspace.start_node("north");
    workspace.wait_until_saved("north", &id);
}

#[test]
fn unlisted_peer_whose_pages_are_older_than_those_in_force_gets_no_link() {
    let workspace = Workspace::new();
    workspace.run_command("fleet init");
    enrol_node(&workspace, "north", "station");
    let manifest_path = workspace.0.path().join("fleet/manifest.records");
    let backup = fs::read(&manifest_path).unwrap();
    let _north = workspace.install_bundle("north");
    enrol_node(&workspace, "spare", "robot");
    enrol_node(&workspace, "rover", "robot");
    fs::rename(workspace.0.path().join("fleet/bundles"), workspace.0.path().join("abandoned")).unwrap();
    fs::remove_file(&manifest_path).unwrap();
    fs::write(&manifest_path, backup).unwrap();
    // The restored directory gives the index of `spare` to `scout`, in a page with a higher number.
    enrol_node(&workspace, "scout", "robot");
    (1..4).for_each(|port| _ = workspace.run_command(&format!("fleet set-address scout 127.0.0.1:{port}")));
    workspace.run_command("fleet publish --config north");

    fs::rename(workspace.0.path().join("abandoned/rover"), workspace.0.path().join("rover")).unwrap();
    let _rover = workspace.start_node("rover");
    workspace
        .wait_until("rover", "status", |status| status["warnings"].to_string().contains("2 is not in the manifest"));
    let fleet_status = workspace.request_json("north", "status --fleet");
    assert_eq!((count_nodes(&fleet_status), &fleet_status["nodes"][1]["name"]), (Some(2), &"scout".into()));
    assert_eq!(workspace.request_json("north", "status")["recent_passes"], serde_json::json!([]));
}

#[test]
fn robot_hears_from_its_only_peer_that_the_replacement_of_that_peers_key_is_undone() {
    let workspace = Workspace::new();
    let [_north, south, _rover] = start_fleet(&workspace);
    workspace.wait_until("rover", "status", |status| status["open_links"].to_string().contains("north"));
    drop(south);
    workspace.run_command("fleet replace-key north");
    workspace.run_command("fleet publish --config north");
    workspace.wait_until("north", "status", |status| status["warnings"].to_string().contains("\\\"rover\\\" refused"));
    workspace.run_command("fleet replace-key north --undo");
    workspace.run_command("fleet publish --config north");
    let id = workspace.put_observation("rover", Timestamp::now());
    workspace.wait_until("north", &format!("get {id}"), |observation| observation["state"].is_string());
}

#[test]
fn robot_hears_from_its_only_peer_that_the_revocation_of_that_peer_is_undone() {
    let workspace = Workspace::new();
    let [_north, south, _rover] = start_fleet(&workspace);
    drop(south);
    workspace.wait_until("rover", "status", |status| status["open_links"].to_string().contains("north"));
    workspace.run_command("fleet revoke north --cutoff 2020-01-01 --force");
    workspace.run_command("fleet publish --config north");
    workspace.wait_until("rover", "status --fleet", |status| status["nodes"][0]["revoked"] == true);
    workspace.run_command("fleet revoke north --undo");
    let publish_plan = format!("plan publish contacts.csv --start {} --config north", Timestamp::now());
    workspace.assert_refused(&publish_plan, "is revoked, so nothing would spread");
    workspace.run_command("fleet publish --config north");
    let id = workspace.put_observation("rover", Timestamp::now());
    workspace.wait_until("north", &format!("get {id}"), |observation| observation["state"].is_string());
}

#[test]
fn unpublished_robot_does_not_enrol_itself_at_a_station_that_has_other_peers() {
    let workspace = Workspace::new();
    let _nodes = start_fleet(&workspace);
    for (station, peer) in [("north", "south"), ("south", "north")] {
        workspace.wait_until(station, "status", |status| status["open_links"].to_string().contains(peer));
    }
    enrol_node(&workspace, "spare", "robot");
    let _spare = workspace.install_bundle("spare");
    let is_refused = |status: &serde_json::Value| status["warnings"].to_string().contains("3 is not in the manifest");
    workspace.wait_until("spare", "status", |status| is_refused(status) || status["open_links"][0].is_string());
    for station in ["north", "south"] {
        assert_eq!(count_nodes(&workspace.request_json(station, "status --fleet")), Some(3), "{station} lists spare");
    }
    workspace.run_command("fleet publish --config north");
    let id = workspace.put_observation("spare", Timestamp::now());
    workspace.wait_until_saved("spare", &id);
}
