//! A robot that has declared a narrow route, in a fleet without named areas, on real processes.

use std::collections::BTreeSet;

use jiff::Timestamp;
use serde_json::json;

use crate::workspace::{Workspace, allocate_addresses};

const ROUTE: &str = "--route route.geojson --buffer-m 5";

#[track_caller]
fn wait_until_listed(workspace: &Workspace, expected: &BTreeSet<String>) {
    workspace.wait_until("rover", &format!("query {ROUTE}"), |answer| {
        let features = answer["features"].as_array().into_iter().flatten();
        features.map(|feature| feature["id"].as_str().unwrap().to_owned()).collect::<BTreeSet<_>>() == *expected
    });
}

#[test]
fn whatever_touches_a_declared_route_reaches_the_robot_and_so_do_its_corrections() {
    let workspace = Workspace::new();
    let members = ["north,station", "south,station", "relay,satellite", "rover,robot", "scout,robot"];
    let rows = members.iter().zip(allocate_addresses::<5>());
    let rows: String = rows.map(|(member, [link, api])| format!("{member},100000000,{link},{api}\n")).collect();
    workspace.write_file("nodes.csv", format!("node,role,storage_bytes,address,api_listen\n{rows}"));
    workspace.run_command("fleet init");
    workspace.run_command("fleet add --from nodes.csv");
    workspace.write_plan(&["north,south", "relay,north", "rover,relay", "scout,relay"], 3600);
    workspace.run_command(&format!("plan publish contacts.csv --start {} --offline", Timestamp::now()));
    let _processes = ["north", "south", "relay", "rover", "scout"].map(|node| workspace.install_bundle(node));

    let write_line = |name, coordinates| {
        workspace.write_file(name, json!({"type": "LineString", "coordinates": coordinates}).to_string())
    };
    write_line("route.geojson", [[20.0, 68.0], [20.0, 68.05]]);
    write_line("crack.geojson", [[19.99, 68.02], [20.1, 68.021]]);
    workspace.run_command(&format!("intent set next {ROUTE} --times 10m,130m --expected-at 10m --config rover"));
    let cursor = workspace.request_json("rover", &format!("query {ROUTE}"))["cursor"].as_str().unwrap().to_owned();

    let put = |arguments: &str| {
        workspace.run_command(&format!("put route.geojson --config scout {arguments}")).trim().to_owned()
    };
    let hole_latitudes = [68.001, 68.0011, 68.0012, 68.013, 68.027, 68.049];
    let mut expected: BTreeSet<_> = hole_latitudes
        .iter()
        .map(|lat| put(&format!("--kind thaw_hole --lat {lat} --lon 20.0001 --radius-m 1")))
        .collect();
    // Its position is 4 km from the route.
    expected.insert(put("--kind thaw_hole --lat 68.021 --lon 20.1 --footprint crack.geojson"));
    let scan = "--kind terrain_scan --lat 68.03 --lon 20 --radius-m 100";
    let wrong_scan = put(scan);
    expected.insert(wrong_scan.clone());
    wait_until_listed(&workspace, &expected);
    let arrivals = workspace.request_json("rover", &format!("watch {ROUTE} --once --cursor {cursor}"));
    assert_eq!(arrivals["features"].as_array().unwrap().len(), expected.len());

    // By value alone, the scan that it corrects would make it redundant.
    expected.insert(put(&format!("{scan} --importance 0.5 --supersedes {wrong_scan}")));
    expected.remove(&wrong_scan);
    wait_until_listed(&workspace, &expected);
}
