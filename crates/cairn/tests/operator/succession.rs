//! The import of a fleet into its successor, whose manifest is that of an earlier backup.

use std::fs;

use jiff::Timestamp;

use crate::restarts::{enrol_node, sign_plan};
use crate::rollouts::{assert_claims_blocked, declare_valley, is_current, put_withdrawal, wait_for_new_claim};
use crate::workspace::{NodeProcess, Workspace};

const NODES: [&str; 3] = ["north", "south", "rover"];

/// Returns the processes of [`NODES`], and that of the robot `scout`. The operator's directory is copied to `backup`.
fn start_fleet(workspace: &Workspace) -> ([NodeProcess; 3], NodeProcess) {
    workspace.run_command("fleet init --cycle-s 60");
    for (name, role) in [("north", "station"), ("south", "station"), ("rover", "robot"), ("scout", "robot")] {
        enrol_node(workspace, name, role);
    }
    sign_plan(workspace, &["north,south", "rover,south", "scout,north"]);
    let processes = (NODES.map(|name| workspace.install_bundle(name)), workspace.install_bundle("scout"));
    workspace.copy_directory("fleet", "backup");
    processes
}

/// Moves the stopped [`NODES`] into `old`, and starts their successors.
fn start_successor(workspace: &Workspace) -> [NodeProcess; 3] {
    let root = workspace.0.path();
    fs::create_dir(root.join("old")).unwrap();
    for name in NODES.iter().chain(&["fleet"]) {
        fs::rename(root.join(name), root.join("old").join(name)).unwrap();
    }
    workspace.run_command("fleet init --previous backup");
    let processes = NODES.map(|name| {
        workspace.copy_directory(&format!("old/{name}/node.toml"), &format!("fleet/bundles/{name}/node.toml"));
        workspace.run_command(&format!("fleet init-disk fleet/bundles/{name}"));
        workspace.install_bundle(name)
    });
    declare_valley(workspace, "rover");
    processes
}

fn save_hazard(workspace: &Workspace, robot: &str) -> String {
    let id = workspace.put_observation(robot, Timestamp::now());
    workspace.wait_until_saved(robot, &id);
    id
}

#[test]
fn successor_saves_but_fails_checks_until_the_operator_finishes_the_import() {
    let workspace = Workspace::new();
    let processes = start_fleet(&workspace);
    let old_id = save_hazard(&workspace, "scout");
    drop(processes);
    let [_north, south, _rover] = start_successor(&workspace);
    let new_id = save_hazard(&workspace, "rover");
    NODES.into_iter().for_each(|node| assert_claims_blocked(&workspace, node));

    drop(south);
    assert!(workspace.read_warnings("import old/north --config north").contains("lack the disks of south"));
    std::thread::scope(|scope| {
        // The command waits until `south` has what `north` has imported.
        let command = scope.spawn(|| workspace.run_command("fleet finish-import --config north"));
        assert_claims_blocked(&workspace, "north");
        let _south = workspace.start_node("south");
        command.join().unwrap();
        workspace.wait_until_saved("north", &old_id);
        let answer = wait_for_new_claim(&workspace, "rover");
        assert!(is_current(&answer, &old_id) && is_current(&answer, &new_id), "{answer}");
    });
}

#[test]
fn import_needs_each_later_revocation_and_retraction_and_then_resumes_the_checks() {
    let workspace = Workspace::new();
    let processes = start_fleet(&workspace);
    let hazard_ids = ["rover", "scout"].map(|robot| save_hazard(&workspace, robot));
    for id in &hazard_ids {
        workspace.wait_until_saved("scout", &put_withdrawal(&workspace, "scout", id));
    }
    // The thief has dated both withdrawals before the cutoff.
    let revocation = format!("fleet revoke scout --cutoff {}", Timestamp::now());
    let retracted_ids = Vec::from_iter((0..7).map(|index| format!("{index:064x}")));
    workspace.run_command(&revocation);
    workspace.run_command(&format!("fleet retract {}", retracted_ids.join(" ")));
    workspace.run_command("fleet publish --config north");
    drop(processes);
    // Only the index then has the later manifest.
    for station in ["north", "south"] {
        let _ = fs::remove_file(workspace.0.path().join(station).join("received.records"));
    }
    let _processes = start_successor(&workspace);

    let import = "import old/north old/south --config north";
    let message = workspace.try_command(import).unwrap_err();
    assert!(message.contains(r#"revoke "scout""#) && retracted_ids.iter().all(|id| message.contains(id)), "{message}");
    assert_eq!(workspace.request_json("north", "status")["observation_count"], 0);
    workspace.run_command(&revocation);
    workspace.run_command("fleet publish --config north");
    workspace.assert_refused(import, &retracted_ids[6]);
    assert_claims_blocked(&workspace, "rover");

    workspace.run_command(&format!("{import} --discard"));
    let answer = wait_for_new_claim(&workspace, "rover");
    assert!(hazard_ids.iter().all(|id| is_current(&answer, id)), "{answer}");
}

#[test]
fn import_adopts_the_robots_and_keys_that_the_backup_lacks() {
    let workspace = Workspace::new();
    let (processes, scout) = start_fleet(&workspace);
    drop(scout);
    ["first", "thief", "second"].into_iter().for_each(|name| enrol_node(&workspace, name, "robot"));
    workspace.run_command("fleet replace-key scout");
    sign_plan(&workspace, &["north,south", "scout,north", "first,north", "second,north"]);
    workspace.run_command("fleet publish --config north");
    let robots = ["first", "second", "scout"];
    let robot_processes = robots.map(|name| workspace.install_bundle(name));
    let ids = robots.map(|name| save_hazard(&workspace, name));
    drop((processes, robot_processes));
    let _processes = start_successor(&workspace);
    // This takes the index of `first`.
    enrol_node(&workspace, "new", "robot");

    let import = "import old/north old/south --config north";
    workspace.assert_refused(import, "--adopt");
    let import = format!("{import} --adopt first --adopt second --adopt scout");
    workspace.assert_refused(&import, "`cairn fleet publish` first");
    workspace.run_command("fleet publish --config north");
    workspace.run_command(&import);
    let answer = wait_for_new_claim(&workspace, "rover");
    assert!(ids.iter().all(|id| is_current(&answer, id)), "{answer}");
    assert!(!workspace.run_command("fleet show").contains("thief"));

    workspace.write_plan(&["north,south", "second,north"], 3600);
    workspace.run_command(&format!("plan publish contacts.csv --force --start {} --config north", Timestamp::now()));
    workspace.copy_directory("second/node.toml", "fleet/bundles/second/node.toml");
    workspace.run_command("fleet init-disk fleet/bundles/second");
    fs::remove_dir_all(workspace.0.path().join("second")).unwrap();
    let _second = workspace.install_bundle("second");
    save_hazard(&workspace, "second");
}
