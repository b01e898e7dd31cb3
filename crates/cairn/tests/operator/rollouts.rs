//! Stations that have only some pages of a manifest.

use std::fs;

use cairn_model::record::Record;
use cairn_node::fleet::pages::{FileVersion, encode_record_file, split_record_file};
use jiff::Timestamp;
use serde_json::Value;

use crate::admission::query_valley;
use crate::restarts::{enrol_node, sign_plan};
use crate::workspace::{NodeProcess, Workspace};

const QUERY: &str = "query --geometry area.geojson --all";

fn read_claim(answer: &Value) -> Option<Timestamp> {
    let coverage = &answer["coverage"]["thaw_hole"];
    coverage["complete_through"].as_str().filter(|_| coverage["lacks_history"] == false)?.parse().ok()
}

pub fn is_current(answer: &Value, id: &str) -> bool {
    let mut entries = ["features", "pending"].into_iter().flat_map(|member| answer[member].as_array().unwrap());
    entries.any(|entry| entry["id"] == id && entry["properties"]["superseded_by"].as_array().is_none_or(Vec::is_empty))
}

pub fn declare_valley(workspace: &Workspace, robot: &str) {
    query_valley(workspace, robot);
    workspace.run_command(&format!("intent set next --geometry area.geojson --expected-at 10m --config {robot}"));
}

/// Waits until `node` has a claim of the present time, and returns its answer.
#[track_caller]
pub fn wait_for_new_claim(workspace: &Workspace, node: &str) -> Value {
    let started_at = Timestamp::now();
    workspace.wait_until(node, QUERY, |answer| read_claim(answer) > Some(started_at));
    query_valley(workspace, node)
}

/// Waits until `node` warns that checks fail, and asserts that they do.
#[track_caller]
pub fn assert_claims_blocked(workspace: &Workspace, node: &str) {
    workspace.wait_until(node, "status", |status| {
        status["warnings"].to_string().contains("checks fail until") && status["claims"]["complete_through"].is_null()
    });
    assert_eq!(read_claim(&query_valley(workspace, node)), None, "{node}");
}

pub fn put_withdrawal(workspace: &Workspace, robot: &str, id: &str) -> String {
    let arguments = format!("put payload.bin --kind passability_note --lat 68.01 --lon 20.01 --supersedes {id}");
    workspace.request_json(robot, &arguments)["id"].as_str().unwrap().to_owned()
}

/// Restarts `courier` as a robot whose bundle has the directory's unpublished manifest, and whose pass ends after the root.
fn spread_root(workspace: &Workspace, courier: NodeProcess) -> NodeProcess {
    drop(courier);
    let manifest = fs::read(workspace.0.path().join("fleet/manifest.records")).unwrap();
    let root = Record::parse(split_record_file(manifest.into()).unwrap().remove(0)).unwrap();
    workspace.write_file("courier/received.records", encode_record_file(FileVersion::One, [&root].into_iter()));
    let (courier, warning) = (workspace.start_node("courier"), format!("only some pages of manifest {}", root.version));
    for node in ["north", "south", "rover"] {
        workspace.wait_until(node, "status", |status| status["warnings"].to_string().contains(&warning));
    }
    courier
}

/// Returns the processes of the stations `north`, `south` and `east`, and of the robots `rover` and `courier`.
fn start_fleet(workspace: &Workspace) -> [NodeProcess; 5] {
    workspace.run_command("fleet init --cycle-s 60");
    ["north", "south", "east"].iter().for_each(|name| enrol_node(workspace, name, "station"));
    ["rover", "courier"].iter().for_each(|name| enrol_node(workspace, name, "robot"));
    sign_plan(workspace, &["north,south", "north,east", "south,east", "rover,north", "courier,south"]);
    let processes = ["north", "south", "east", "rover", "courier"].map(|name| workspace.install_bundle(name));
    declare_valley(workspace, "rover");
    processes
}

#[test]
fn root_of_a_harmless_retraction_stops_no_robot_even_after_a_restart_beside_a_dead_station() {
    let workspace = Workspace::new();
    let [north, _south, east, _rover, courier] = start_fleet(&workspace);
    let id = workspace.put_observation("courier", Timestamp::now());
    workspace.wait_until_saved("courier", &id);
    let previous_number = wait_for_new_claim(&workspace, "rover")["manifest_number"].clone();
    wait_for_new_claim(&workspace, "south");
    workspace.run_command(&format!("fleet retract {id}"));
    let _courier = spread_root(&workspace, courier);
    drop((north, east));
    let _north = workspace.start_node("north");
    let answer = wait_for_new_claim(&workspace, "rover");
    assert!(answer["manifest_number"] == previous_number && is_current(&answer, &id), "{answer}");
}

/// `arguments` of `cairn fleet` restore the hazard `id`.
#[track_caller]
fn assert_checks_wait_for_pages(workspace: &Workspace, courier: NodeProcess, arguments: &str, id: &str) {
    workspace.wait_until("rover", QUERY, |answer| read_claim(answer).is_some() && !is_current(answer, id));
    workspace.run_command(&format!("fleet {arguments}"));
    let _courier = spread_root(workspace, courier);
    ["north", "south", "rover"].into_iter().for_each(|node| assert_claims_blocked(workspace, node));
    workspace.run_command("fleet publish --config north");
    assert!(is_current(&wait_for_new_claim(workspace, "rover"), id));
}

#[test]
fn root_of_an_undone_retraction_fails_checks_until_its_pages_arrive() {
    let workspace = Workspace::new();
    let [_north, _south, _east, _rover, courier] = start_fleet(&workspace);
    let id = workspace.put_observation("courier", Timestamp::now());
    workspace.wait_until_saved("courier", &id);
    workspace.run_command(&format!("fleet retract {id}"));
    workspace.run_command("fleet publish --config north");
    let number = workspace.request_json("north", "status")["manifest_number"].clone();
    for node in ["south", "east", "rover", "courier"] {
        workspace.wait_until(node, "status", |status| status["manifest_number"] == number);
    }
    assert_checks_wait_for_pages(&workspace, courier, &format!("retract --undo {id}"), &id);
}

#[test]
fn root_of_a_retracted_withdrawal_fails_checks_until_its_pages_arrive() {
    let workspace = Workspace::new();
    let [_north, _south, _east, _rover, courier] = start_fleet(&workspace);
    let id = workspace.put_observation("rover", Timestamp::now());
    let withdrawal_id = put_withdrawal(&workspace, "rover", &id);
    workspace.wait_until_saved("rover", &withdrawal_id);
    assert_checks_wait_for_pages(&workspace, courier, &format!("retract {withdrawal_id}"), &id);
}
