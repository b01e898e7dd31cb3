//! An area that the operator redraws while a robot has declared it, on real processes.

use jiff::Timestamp;
use serde_json::json;

use crate::workspace::{Workspace, allocate_addresses};

#[test]
fn intent_follows_its_area_to_a_corrected_polygon() {
    let workspace = Workspace::new();
    let write_valley = |west: f64| {
        let ring = [[west, 68.0], [west + 0.1, 68.0], [west + 0.1, 68.03], [west, 68.03], [west, 68.0]];
        let geometry = json!({"type": "Polygon", "coordinates": [ring]});
        let feature = json!({"type": "Feature", "properties": {"name": "valley"}, "geometry": geometry});
        workspace.write_file("areas.geojson", json!({"type": "FeatureCollection", "features": [feature]}).to_string());
    };
    let rows = ["north,station", "rover,robot", "scout,robot"].into_iter().zip(allocate_addresses::<3>());
    let rows: String = rows.map(|(member, [link, api])| format!("{member},100000000,{link},{api}\n")).collect();
    workspace.write_file("nodes.csv", format!("node,role,storage_bytes,address,api_listen\n{rows}"));
    write_valley(-20.0);
    workspace.run_command("fleet init --areas areas.geojson");
    workspace.run_command("fleet add --from nodes.csv");
    workspace.write_plan(&["rover,north", "scout,north"], 3600);
    workspace.run_command(&format!("plan publish contacts.csv --start {} --offline --force", Timestamp::now()));
    let _processes = ["north", "rover", "scout"].map(|node| workspace.install_bundle(node));
    workspace.run_command("intent set next --area valley --expected-at 10m --config rover");
    let id = workspace
        .run_command("put nodes.csv --config scout --kind terrain_scan --lat 68.01 --lon 20.05 --radius-m 100");

    write_valley(20.0);
    workspace.run_command("fleet update --areas areas.geojson");
    workspace.run_command("fleet publish --config north");
    workspace.wait_until_ranked("rover", &[id.trim()]);
}
