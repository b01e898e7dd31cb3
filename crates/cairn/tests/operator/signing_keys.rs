//! The replacement of a stolen signing key, and the successor of a fleet whose root key has leaked.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cairn_client::Client;
use cairn_model::record::Record;
use cairn_node::config::{Config, Scope};
use cairn_node::fleet::Keyring;
use cairn_node::fleet::certificates::read_key;
use cairn_node::fleet::delegation::{GENERATION_SPAN, is_delegable};
use cairn_node::fleet::pages::{FileVersion, encode_record_file, split_record_file};
use jiff::Timestamp;
use serde_json::Value;

use crate::admission::query_valley;
use crate::restarts::{enrol_node, replace_disk, sign_plan};
use crate::workspace::{Workspace, allocate_addresses, start_clock};

const PAIRS: [&str; 4] = ["north,south", "relay,north", "rover,relay", "scout,relay"];

fn read_records(workspace: &Workspace, path: &str) -> Vec<Record> {
    let content = fs::read(workspace.0.path().join(path)).unwrap();
    split_record_file(content.into()).unwrap().into_iter().map(|bytes| Record::parse(bytes).unwrap()).collect()
}

/// Signs the delegable pages of the directory `thief` again, near the end of generation 1. Its later changes continue from there.
fn raise_versions(workspace: &Workspace) {
    let key = read_key(&workspace.0.path().join("thief/signing.key")).unwrap();
    let signer = Keyring::new(key.clone(), key.verifying_key());
    for path in ["thief/manifest.records", "thief/plan.records"] {
        let mut pages = read_records(workspace, path);
        for page in pages.iter_mut().filter(|page| is_delegable(page.key)) {
            *page = Record::sign(page.key, 2 * GENERATION_SPAN - 100, &page.body(), &signer);
        }
        workspace.write_file(path, encode_record_file(FileVersion::One, pages.iter()));
    }
}

/// Returns the status code of a refusal. It sends the pages without the checks of `fleet publish`.
fn send_thiefs_pages(workspace: &Workspace, node: &str) -> Option<u16> {
    let config = Config::load(&workspace.0.path().join(node).join("node.toml")).unwrap();
    let mut pages =
        [read_records(workspace, "thief/manifest.records"), read_records(workspace, "thief/plan.records")].concat();
    pages.retain(|page| is_delegable(page.key));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client =
            Client::new(&format!("http://{}", config.api.listen), config.api.find_token(Scope::Admin).unwrap());
        client
            .unwrap()
            .publish_records(pages.iter().map(Record::as_bytes))
            .await
            .err()
            .map(|error| error.get_status().unwrap())
    })
}

/// Waits until `nodes` apply exactly the manifest of `directory`, and have the number of its plan.
#[track_caller]
fn wait_until_applied(workspace: &Workspace, directory: &str, nodes: &[&str]) {
    let manifest: Value =
        serde_json::from_str(&workspace.run_command(&format!("fleet show --json --fleet {directory}"))).unwrap();
    let plan_number = read_records(workspace, &format!("{directory}/plan.records"))[0].version;
    for node in nodes {
        workspace.wait_until(node, "fleet show --in-force", |in_force| *in_force == manifest);
        workspace.wait_until(node, "status", |status| status["plan_number"] == plan_number);
    }
}

fn is_listed(workspace: &Workspace, node: &str, id: &str) -> bool {
    query_valley(workspace, node)["features"].as_array().unwrap().iter().any(|feature| feature["id"] == id)
}

/// Sets its flag when it is dropped, so that a failed assertion also stops the load.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Puts observations on `rover` until `is_stopped`, and returns their ids.
fn put_continuously(workspace: &Workspace, is_stopped: &AtomicBool) -> Vec<String> {
    workspace.write_file("load.bin", [7; 20_000]);
    let mut ids = Vec::new();
    while !is_stopped.load(Ordering::Relaxed) {
        let put = format!("put load.bin --kind thaw_hole --lat 60 --lon 20 --captured-at {}", Timestamp::now());
        ids.push(workspace.request_json("rover", &put)["id"].as_str().unwrap().to_owned());
        std::thread::sleep(Duration::from_millis(100));
    }
    ids
}

#[test]
fn stolen_signing_key_is_replaced_under_load_while_a_robot_is_away() {
    let workspace = Workspace::new();
    let move_file =
        |source, target| fs::rename(workspace.0.path().join(source), workspace.0.path().join(target)).unwrap();
    workspace.run_command("fleet init");
    for (name, role) in
        [("north", "station"), ("south", "station"), ("relay", "satellite"), ("rover", "robot"), ("scout", "robot")]
    {
        enrol_node(&workspace, name, role);
    }
    sign_plan(&workspace, &PAIRS);
    let [_north, south, relay, _rover] =
        ["north", "south", "relay", "rover"].map(|name| workspace.install_bundle(name));
    workspace.assert_refused("fleet delegate --config north", "not known to verify a signing key");
    let scout = workspace.install_bundle("scout");
    let [genuine_id, false_id] = [0, 1].map(|_| workspace.put_observation("scout", Timestamp::now()));
    workspace.wait_until_saved("scout", &false_id);
    workspace.wait_until("north", "status --fleet", |fleet| !fleet.to_string().contains(r#""health":null"#));

    let is_stopped = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let (load, stop_guard) = (scope.spawn(|| put_continuously(&workspace, &is_stopped)), StopGuard(&is_stopped));
        workspace.run_command("fleet delegate --config north");
        workspace.assert_refused("fleet publish --manifest-only --config north", "lacks the new signing key");
        workspace.run_command("fleet publish --config north");
        move_file("fleet/operator.key", "offline.key");
        workspace.assert_refused("fleet revoke rover --cutoff 2020-01-01 --force", "needs the root key");
        workspace.run_command(&format!("fleet retract {false_id}"));
        workspace.run_command("fleet publish --config north");
        workspace.run_command(&format!("plan publish contacts.csv --start {} --config north", Timestamp::now()));

        workspace.copy_directory("fleet", "thief");
        workspace.run_command(&format!("fleet retract {genuine_id} --fleet thief"));
        workspace.run_command(&format!("fleet retract {false_id} --undo --fleet thief"));
        workspace.write_plan(&PAIRS[..1], 86_400);
        workspace.run_command(&format!(
            "plan publish contacts.csv --start {} --offline --force --fleet thief",
            Timestamp::now()
        ));
        raise_versions(&workspace);
        assert_eq!(send_thiefs_pages(&workspace, "north"), None);
        wait_until_applied(&workspace, "thief", &["north", "south", "relay", "rover", "scout"]);
        assert!(!is_listed(&workspace, "south", &genuine_id) && is_listed(&workspace, "south", &false_id));

        // The robot knows no peer's address, and listens elsewhere.
        drop(scout);
        let config = workspace.read_file("scout/node.toml");
        workspace.emulate_clock("scout", start_clock(), 1.0, &[]);
        workspace.edit_config("scout", |config| config["link"]["listen"] = "127.0.0.1:0".into());
        let scout = workspace.start_node("scout");
        let unsaved_id = workspace.put_observation("scout", Timestamp::now());

        move_file("offline.key", "fleet/operator.key");
        workspace.run_command("fleet delegate");
        move_file("fleet/operator.key", "offline.key");
        workspace.assert_refused(
            "fleet publish --config south",
            &format!("undo the retraction of observation {genuine_id}"),
        );
        workspace.run_command("fleet publish --discard --config south");
        workspace.run_command(&format!("fleet retract {:064x}", 1));
        workspace.run_command("fleet publish --config south");
        wait_until_applied(&workspace, "fleet", &["north", "south", "relay", "rover"]);

        // The second page of these retractions has no successor that would replace it.
        let ids = Vec::from_iter((2..1100).map(|index| format!("{index:064x}")));
        workspace.run_command(&format!("fleet retract {} {unsaved_id} --fleet thief", ids.join(" ")));
        workspace
            .assert_refused("fleet publish --fleet thief --config north", "before the signing key of generation 2");
        drop((south, relay));
        replace_disk(&workspace, "south");
        let _nodes = ["south", "relay"].map(|name| workspace.start_node(name));
        for node in ["north", "south", "relay", "rover"] {
            assert_eq!(send_thiefs_pages(&workspace, node), Some(409), "{node}");
        }
        assert_eq!(send_thiefs_pages(&workspace, "scout"), None);
        assert!(!is_listed(&workspace, "scout", &unsaved_id));

        drop(scout);
        workspace.write_file("scout/node.toml", config);
        let _scout = workspace.start_node("scout");
        workspace.wait_until_saved("scout", &unsaved_id);
        wait_until_applied(&workspace, "fleet", &["scout", "north", "south", "relay", "rover"]);
        assert_eq!(send_thiefs_pages(&workspace, "scout"), Some(409));

        drop(stop_guard);
        let load_count = load.join().unwrap().len();
        workspace.wait_until("rover", "status", |status| status["backlog"]["count"] == 0);
        for station in ["north", "south"] {
            workspace.wait_until(station, "status", |status| {
                status["observation_count"] == load_count + 3 && status["warnings"] == serde_json::json!([])
            });
        }
        for node in ["scout", "north", "south"] {
            let are_listed = [&genuine_id, &unsaved_id, &false_id].map(|id| is_listed(&workspace, node, id));
            assert_eq!(are_listed, [true, true, false], "{node}");
        }
    });
}

/// The root page precedes the delegation on a link, and is refused at first.
#[test]
fn one_link_brings_a_new_signing_key_and_all_that_it_has_signed() {
    let workspace = Workspace::new();
    workspace.run_command("fleet init");
    enrol_node(&workspace, "north", "station");
    enrol_node(&workspace, "rover", "robot");
    sign_plan(&workspace, &["rover,north"]);
    let _north = workspace.install_bundle("north");
    workspace.copy_directory("fleet/bundles/rover", "rover");
    workspace.run_command("fleet delegate --force");
    workspace.copy_directory("fleet", "outdated");
    fs::remove_file(workspace.0.path().join("fleet/operator.key")).unwrap();
    workspace.run_command(&format!("fleet retract {:064x}", 1));
    workspace.run_command("fleet publish --config north");
    let _rover = workspace.start_node("rover");
    wait_until_applied(&workspace, "fleet", &["rover"]);
    // This directory is behind the station, and has nothing to publish.
    assert!(!workspace.run_command("fleet pull --root-only --fleet outdated --config north").contains("station lacks"));
}

/// A station that has not reported may run release 0.4.0, with which no other links.
#[test]
fn first_delegation_waits_for_each_station_and_for_nodes_that_the_directory_lacks() {
    let workspace = Workspace::new();
    workspace.run_command("fleet init");
    ["north", "south"].into_iter().for_each(|name| enrol_node(&workspace, name, "station"));
    sign_plan(&workspace, &["north,south"]);
    workspace.copy_directory("fleet", "outdated");
    enrol_node(&workspace, "rover", "robot");
    let _north = workspace.install_bundle("north");
    workspace.copy_directory("fleet/bundles/south", "south");
    let refusal = r#"restores: "south"; upgrade or revoke"#;
    let wait_for_report = |index: usize| {
        workspace.wait_until("north", "status --fleet", |fleet| fleet["nodes"][index]["health"].is_object());
    };
    wait_for_report(0);
    workspace.assert_refused("fleet delegate --force --config north", refusal);
    workspace.run_command("fleet delegate --force");
    workspace.assert_refused("fleet publish --config north", refusal);

    let _south = workspace.start_node("south");
    wait_for_report(1);
    workspace.assert_refused("fleet delegate --fleet outdated --config north", "1 nodes are not known");
    workspace.run_command("fleet publish --config north");
    wait_until_applied(&workspace, "fleet", &["north", "south"]);
}

#[test]
fn successor_imports_the_archive_and_the_unsaved_observations_of_the_previous_fleet() {
    let (workspace, release) = (Workspace::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released/6ddc201"));
    workspace.copy_directory(&format!("{release}/fleet"), "previous");
    workspace.run_command("fleet init --previous previous");
    let nodes = ["north", "south", "robot"];
    for node in nodes {
        let (bundle, [[link_address, api_address]]) = (format!("fleet/bundles/{node}"), allocate_addresses());
        workspace.copy_directory(&format!("previous/bundles/{node}/node.toml"), &format!("{bundle}/node.toml"));
        workspace.edit_config(&bundle, |config| {
            (config["link"]["listen"], config["api"]["listen"]) = (link_address.clone().into(), api_address.into());
            config.remove("archive");
        });
        workspace.run_command(&format!("fleet init-disk {bundle}"));
        workspace.run_command(&format!("fleet set-address {node} {link_address}"));
    }
    workspace.write_plan(&["robot,north", "north,south"], 3600);
    workspace.run_command(&format!("plan publish contacts.csv --offline --force --start {}", Timestamp::now()));
    let _processes = nodes.map(|node| workspace.install_bundle(node));
    workspace.assert_refused("fleet publish --fleet previous --config north", "belongs to another fleet");

    let previous: Value = serde_json::from_str(&workspace.run_command("fleet show --json --fleet previous")).unwrap();
    let retractions = &workspace.request_json("south", "fleet show --in-force")["retractions"];
    assert!(*retractions == previous["retractions"] && retractions[0].is_string());

    let sources = ["south", "south/archive", "robot"].map(|name| format!("previous/bundles/{name}")).join(" ");
    let warnings = workspace.read_warnings(&format!("import {sources} --config north"));
    assert!(warnings.lines().count() == 1 && warnings.contains("the sources lack the disks of north"), "{warnings}");
    let expected: Value = serde_json::from_slice(&fs::read(format!("{release}/expected.json")).unwrap()).unwrap();
    assert!(expected["robot"]["backlog_count"].as_u64() > Some(0));
    for observation in ["south", "robot"].iter().flat_map(|node| expected[node]["observations"].as_array().unwrap()) {
        workspace.wait_until("south", &format!("get {}", observation["id"].as_str().unwrap()), |imported| {
            imported["state"] == "saved"
                && ["source", "payload_hash"].iter().all(|key| imported[key] == observation[key])
        });
    }
    workspace.wait_until_saved("robot", &workspace.put_observation("robot", Timestamp::now()));
}
