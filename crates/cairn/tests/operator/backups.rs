//! Manifests of two copies of the operator's directory, which enter the fleet through bundles.

use std::fs;

use crate::restarts::{enrol_node, sign_plan};
use crate::workspace::Workspace;

#[test]
fn changes_beside_unpublished_additions_with_one_index_reach_every_node() {
    let workspace = Workspace::new();
    workspace.run_command("fleet init");
    for (name, role) in [("north", "station"), ("south", "station"), ("rover", "robot")] {
        enrol_node(&workspace, name, role);
    }
    sign_plan(&workspace, &["north,south", "rover,south"]);
    let root = workspace.0.path();
    let manifest_path = root.join("fleet/manifest.records");
    let backup = fs::read(&manifest_path).unwrap();
    let add_node_and_kind = |name: &str| {
        enrol_node(&workspace, name, "robot");
        workspace.write_file("kinds.toml", format!("[kinds.{name}]\nweight = 1.0\nhalf_life_s = 3600\n"));
        workspace.run_command("fleet update --kinds kinds.toml");
    };
    let get_number = || {
        let manifest: serde_json::Value = serde_json::from_str(&workspace.run_command("fleet show --json")).unwrap();
        manifest["number"].as_u64().unwrap()
    };
    add_node_and_kind("first");
    workspace.run_command("fleet set-address rover 127.0.0.1:9");
    let first_number = get_number();
    fs::rename(root.join("fleet/bundles/north"), root.join("north")).unwrap();
    fs::remove_file(&manifest_path).unwrap();
    fs::write(&manifest_path, backup).unwrap();
    // The backup's pages must be the higher versions.
    for index in 0.. {
        if get_number() > first_number {
            break;
        }
        workspace.run_command(&format!("fleet retract {index:064x}"));
    }
    add_node_and_kind("second");

    let _north = workspace.start_node("north");
    let _nodes = ["south", "rover"].map(|name| workspace.install_bundle(name));
    let has_both_copies = |manifest: &serde_json::Value| {
        let kinds = manifest["kinds"].to_string();
        manifest["nodes"][2]["address"] == "127.0.0.1:9" && kinds.contains("first") && kinds.contains("second")
    };
    workspace.wait_until("north", "fleet show --in-force", has_both_copies);
    let expected = workspace.request_json("north", "fleet show --in-force");
    for node in ["south", "rover"] {
        workspace.wait_until(node, "fleet show --in-force", |manifest| {
            ["nodes", "kinds"].iter().all(|member| manifest[member] == expected[member])
        });
    }
}
