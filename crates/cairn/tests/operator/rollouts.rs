//! Stations that have only some pages of a manifest.

use std::fs;

use cairn_model::record::Record;
use cairn_node::fleet::pages::{FileVersion, encode_record_file, split_record_file};
use serde_json::Value;

use crate::admission::{query_valley, start_stations};
use crate::workspace::Workspace;

#[test]
fn stations_have_no_claim_while_they_lack_the_retractions_that_a_root_lists() {
    let workspace = Workspace::new();
    let ([north, _south], _) = start_stations(&workspace);
    let has_claim = |answer: &Value| answer["coverage"]["thaw_hole"]["complete_through"].is_string();
    let previous_number = query_valley(&workspace, "south")["manifest_number"].as_u64().unwrap();
    workspace.wait_until("south", "query --geometry area.geojson", has_claim);

    drop(north);
    workspace.run_command(&format!("fleet retract {:064x}", 1));
    let manifest = fs::read(workspace.0.path().join("fleet/manifest.records")).unwrap();
    let root = Record::parse(split_record_file(manifest.into()).unwrap().remove(0)).unwrap();
    workspace.write_file("north/received.records", encode_record_file(FileVersion::One, [&root].into_iter()));
    let _north = workspace.start_node("north");
    for station in ["north", "south"] {
        workspace.wait_until(station, "status", |status| {
            status["catching_up"] == false && status["warnings"].to_string().contains("only some pages of manifest")
        });
        let answer = query_valley(&workspace, station);
        assert!(!has_claim(&answer) && answer["manifest_number"] == previous_number, "{answer}");
    }

    workspace.run_command("fleet publish --config north");
    for station in ["north", "south"] {
        workspace.wait_until(station, "query --geometry area.geojson", |answer| {
            has_claim(answer) && answer["manifest_number"].as_u64() >= Some(root.version)
        });
    }
}
