//! An operator's season, through the command line and on real processes.

use std::fs;

use jiff::{Timestamp, ToSpan};
use serde_json::{Value, json};

use crate::workspace::{Workspace, allocate_addresses};

#[test]
fn operator_changes_reach_running_nodes_over_the_links() {
    let (workspace, addresses) = (Workspace::new(), allocate_addresses::<5>());
    let start = Timestamp::from_second(Timestamp::now().as_second()).unwrap();
    let geometry = json!({"type": "Polygon", "coordinates": [[[20, 68], [20.1, 68], [20, 68.1], [20, 68]]]});
    let feature = json!({"type": "Feature", "properties": {"name": "valley"}, "geometry": geometry});
    workspace.write_file("areas.geojson", json!({"type": "FeatureCollection", "features": [feature]}).to_string());
    let rows = ["north,station", "south,station", "relay,satellite", "rover,robot"].iter().zip(&addresses);
    let rows: String = rows.map(|(node, [link, api])| format!("{node},100000000,{link},{api}\n")).collect();
    workspace.write_file("nodes.csv", format!("node,role,storage_bytes,address,api_listen\n{rows}"));
    let pairs = ["north,south", "relay,north", "rover,relay", "newcomer,relay"];

    workspace.run_command("fleet init --areas areas.geojson");
    workspace.run_command("fleet add --from nodes.csv");
    workspace.write_plan(&pairs[..3], 3600);
    workspace.run_command(&format!("plan publish contacts.csv --start {start} --offline"));
    let [north, south, relay, _rover] = ["north", "south", "relay", "rover"].map(|node| workspace.install_bundle(node));
    let history = workspace.put_observation("rover", start - 50.minutes());
    let suspect = workspace.put_observation("rover", start - 40.minutes());
    workspace.wait_until_saved("rover", &history);
    workspace.wait_until_ranked("south", &[&suspect, &history]);

    // A new robot, without an address.
    workspace
        .run_command(&format!("fleet add newcomer --role robot --storage-gb 0.1 --api-listen {}", addresses[4][1]));
    workspace.run_command("fleet publish --config south");
    workspace.wait_until("rover", "status --fleet", |fleet| fleet["nodes"][4]["name"] == "newcomer");
    let newcomer = workspace.install_bundle("newcomer");

    // A new plan.
    workspace.write_plan(&pairs, 7200);
    workspace.run_command(&format!("plan publish contacts.csv --start {start} --config south"));
    let has_new_plan = |status: &Value| status["plan_expires_at"] == json!(start + 2.hours());
    for node in ["north", "south", "relay", "rover", "newcomer"] {
        workspace.wait_until(node, "status", has_new_plan);
    }
    let old_key = workspace.put_observation("newcomer", start - 30.minutes());
    workspace.wait_until_saved("newcomer", &old_key);

    // A revocation ends the links, and removes from rankings only what follows the cutoff.
    workspace.run_command(&format!("fleet revoke rover --cutoff {}", start - 45.minutes()));
    workspace.run_command("fleet publish --config south");
    workspace.wait_until_ranked("north", &[&old_key, &history]);
    workspace.wait_until("relay", "status --fleet", |fleet| fleet["nodes"][3]["revoked"] == true);
    workspace.wait_until("rover", "status", |status| status["open_links"] == json!([]));
    let stranded = workspace.put_observation("rover", start - 55.minutes());

    // A replaced key, and a retraction.
    drop(newcomer);
    workspace.run_command("fleet replace-key newcomer");
    workspace.run_command("fleet publish --config south");
    let newcomer = workspace.install_bundle("newcomer");
    let new_key = workspace.put_observation("newcomer", start - 20.minutes());
    let mistaken = workspace.put_observation("newcomer", start - 10.minutes());
    workspace.wait_until_ranked("north", &[&mistaken, &new_key, &old_key, &history]);
    workspace.run_command(&format!("fleet retract {mistaken}"));
    workspace.run_command("fleet publish --config south");
    workspace.wait_until_ranked("north", &[&new_key, &old_key, &history]);

    // A replaced disk. From its first bundle, the station recovers every change, and what old and revoked keys signed.
    drop(south);
    fs::remove_dir_all(workspace.0.path().join("south/data")).unwrap();
    assert!(workspace.try_command("node south --exit-on-stdin-close").is_err());
    workspace.run_command("fleet init-disk south");
    let south = workspace.start_node("south");
    for id in [&history, &suspect, &old_key, &new_key, &mistaken] {
        workspace.wait_until_saved("south", id);
    }
    assert_eq!(workspace.request_json("rover", &format!("get {stranded}"))["state"], "local");

    // The changes survive a restart without peers.
    drop([north, relay, newcomer, south]);
    let _south = workspace.start_node("south");
    workspace.wait_until("south", "status", has_new_plan);
    workspace.wait_until_ranked("south", &[&new_key, &old_key, &history]);
}

#[test]
fn predicted_and_imported_plans_are_assessed_without_changes() {
    let workspace = Workspace::new();
    let tle = "RELAY 1\n1 00007U 26001A   27001.00000000  .00000000  00000+0  00000+0 0  9994\n\
        2 00007  86.0000  10.0000 0001000   0.0000  20.0000 14.30000000    16\n";
    workspace.write_file("orbits.tle", tle);
    let nodes = "\u{feff}Node;Role;storage_bytes;Lat;Lon\r\nrover;Robot;1e9;69,5;-150,5\r\nRELAY 1;satellite;1e9;;\r\n\
        north;station;1e9;78,2;15,6\r\nsouth;station;1e9;-77,8;166,7\r\n";
    workspace.write_file("nodes.csv", nodes);
    workspace.run_command("fleet init");
    workspace.run_command("fleet add --from nodes.csv");
    let read_state =
        || ["manifest", "plan"].map(|name| fs::read(workspace.0.path().join(format!("fleet/{name}.records"))).unwrap());
    let expected_state = read_state();

    let assess_plan = || workspace.run_command("plan publish contacts.csv --start 2027-01-01T00:00:00Z --dry-run");
    workspace.run_command(
        "plan predict --orbits orbits.tle --sites nodes.csv --start 2027-01-01T00:00:00Z --output contacts.csv",
    );
    let report = assess_plan();
    assert!(report.lines().any(|line| line.starts_with("overloaded robots") && line.ends_with("rover")), "{report}");
    assert!(report.contains("yes: every station"), "{report}");

    workspace.write_file("plan.ionrc", "a contact +0 +600 1 2 1000000\na contact +0 +600 2 1 1000\n");
    workspace.write_file("names.csv", "number,node\n1,rover\n2,north\n");
    workspace.run_command("plan import plan.ionrc --format ion --names names.csv --output contacts.csv");
    assert!(assess_plan().contains("NO: no path or too little capacity to north, south"));

    for (arguments, expected) in [
        ("fleet init", "already holds a fleet"),
        ("fleet add --from nodes.csv", "\"rover\" is already in use"),
        ("fleet add other --role robot --storage-gb 1 --address 127.0.0.1:0", "cannot be dialed"),
        ("fleet revoke nobody --cutoff 2027-01-01T00:00:00Z", "\"nobody\" is not in the manifest"),
        ("fleet init-disk fleet/bundles/rover", "already holds a store"),
        ("plan publish contacts.csv --start 2001-01-01T00:00:00Z --offline", "already ended"),
    ] {
        let message = workspace.try_command(arguments).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
    assert!(read_state() == expected_state);
}
