//! Stations that have only some pages of a manifest.

use std::fs;
use std::time::Duration;

use cairn_model::record::Record;
use cairn_node::fleet::pages::{FileVersion, encode_record_file, split_record_file};
use serde_json::Value;

use crate::admission::query_valley;
use crate::restarts::{enrol_node, sign_plan};
use crate::workspace::Workspace;

fn has_claim(status: &Value) -> bool {
    status["claims"]["complete_through"].is_string()
}

#[track_caller]
fn wait_for_claims(workspace: &Workspace, stations: &[&str], manifest_number: u64) {
    for station in stations {
        workspace
            .wait_until(station, "status", |status| has_claim(status) && status["manifest_number"] == manifest_number);
    }
}

#[test]
fn root_without_its_retractions_delays_only_the_first_claim_of_a_station_that_catches_up() {
    let (workspace, stations) = (Workspace::new(), ["north", "south", "east"]);
    workspace.run_command("fleet init");
    stations.iter().for_each(|name| enrol_node(&workspace, name, "station"));
    enrol_node(&workspace, "rover", "robot");
    sign_plan(&workspace, &["north,south", "north,east", "south,east", "rover,south"]);
    let [north, south, east] = stations.map(|name| workspace.install_bundle(name));
    drop(workspace.install_bundle("rover"));
    let previous_number = query_valley(&workspace, "south")["manifest_number"].as_u64().unwrap();
    wait_for_claims(&workspace, &stations, previous_number);
    // Without `east`, `south` claims and still catches up.
    drop((south, east));
    let _south = workspace.start_node("south");
    wait_for_claims(&workspace, &["south"], previous_number);

    // The robot stands for one whose bundle has an unpublished change, and whose pass ends after the root.
    workspace.run_command(&format!("fleet retract {:064x}", 1));
    let manifest = fs::read(workspace.0.path().join("fleet/manifest.records")).unwrap();
    let root = Record::parse(split_record_file(manifest.into()).unwrap().remove(0)).unwrap();
    workspace.write_file("rover/received.records", encode_record_file(FileVersion::One, [&root].into_iter()));
    let _rover = workspace.start_node("rover");
    workspace
        .wait_until("north", "status", |status| status["warnings"].to_string().contains("only some pages of manifest"));
    // The status has the warning before it would lose the claim.
    std::thread::sleep(Duration::from_secs(2));
    wait_for_claims(&workspace, &["north", "south"], previous_number);

    drop(north);
    let _north = workspace.start_node("north");
    // A station that has compared state with another claims within 5 s.
    std::thread::sleep(Duration::from_secs(6));
    assert!(!has_claim(&workspace.request_json("north", "status")));
    assert_eq!(query_valley(&workspace, "north")["manifest_number"], previous_number);
    let _east = workspace.start_node("east");
    wait_for_claims(&workspace, &["north"], previous_number);

    workspace.run_command("fleet publish --config north");
    let number = query_valley(&workspace, "north")["manifest_number"].as_u64().unwrap();
    assert!(number >= root.version);
    wait_for_claims(&workspace, &stations, number);
}
