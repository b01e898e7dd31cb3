//! Which peers a node admits that its manifest does not list.

use std::fs;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use jiff::Timestamp;
use serde_json::Value;

use crate::restarts::{count_nodes, enrol_node, replace_disk, reset_node, sign_plan, start_fleet};
use crate::workspace::{NodeProcess, Workspace, allocate_addresses};

fn has_link(status: &Value, peer: &str) -> bool {
    status["open_links"].to_string().contains(peer)
}

fn is_refused(status: &Value) -> bool {
    status["warnings"].to_string().contains("is not in the manifest")
}

/// Returns `north`, at `north_address`, and `south`, once both list their archives. Their bundles list no other node.
pub fn start_stations(workspace: &Workspace) -> ([NodeProcess; 2], SocketAddr) {
    let [[north_address, api]] = allocate_addresses();
    workspace.run_command("fleet init");
    workspace.run_command(&format!(
        "fleet add north --role station --storage-gb 0.1 --address {north_address} --api-listen {api}"
    ));
    enrol_node(workspace, "south", "station");
    sign_plan(workspace, &["north,south"]);
    let stations = ["north", "south"].map(|name| workspace.install_bundle(name));
    workspace.wait_until("north", "status", |status| status["catching_up"] == false);
    (stations, north_address.parse().unwrap())
}

#[test]
fn stations_with_new_disks_that_have_linked_admit_a_later_robot() {
    let workspace = Workspace::new();
    let (stations, _) = start_stations(&workspace);
    enrol_node(&workspace, "rover", "robot");
    sign_plan(&workspace, &["north,south", "rover,north"]);
    workspace.run_command("fleet publish --config north");
    drop(stations);
    let _stations = ["north", "south"].map(|name| {
        let _ = fs::remove_file(workspace.0.path().join(name).join("received.records"));
        replace_disk(&workspace, name);
        workspace.start_node(name)
    });
    workspace.wait_until("north", "status", |status| has_link(status, "south"));
    let _rover = workspace.install_bundle("rover");
    workspace.wait_until_saved("rover", &workspace.put_observation("rover", Timestamp::now()));
}

#[test]
fn unpublished_node_does_not_enrol_itself_at_a_station_without_links() {
    for role in ["robot", "satellite"] {
        let workspace = Workspace::new();
        workspace.run_command("fleet init");
        enrol_node(&workspace, "north", "station");
        let _north = workspace.install_bundle("north");
        enrol_node(&workspace, "spare", role);
        let _spare = workspace.install_bundle("spare");
        workspace.wait_until("spare", "status", is_refused);
        assert_eq!(count_nodes(&workspace.request_json("north", "status --fleet")), Some(1), "role {role}");
    }
}

/// As a robot whose enrolment release 0.3.0 has published, `rover` has no entry that is marked as published.
#[test]
fn station_with_a_new_disk_admits_a_robot_that_has_been_in_service_without_a_publication() {
    let workspace = Workspace::new();
    workspace.run_command("fleet init");
    enrol_node(&workspace, "north", "station");
    enrol_node(&workspace, "south", "station");
    let north = workspace.install_bundle("north");
    enrol_node(&workspace, "rover", "robot");
    sign_plan(&workspace, &["north,south", "rover,south"]);
    let [south, _rover] = ["south", "rover"].map(|name| workspace.install_bundle(name));
    let id = workspace.put_observation("rover", Timestamp::now());
    workspace.wait_until_saved("rover", &id);
    drop(south);
    reset_node(&workspace, "north", north);
    let _north = workspace.start_node("north");
    workspace.wait_until("north", "status", |status| has_link(status, "rover"));
}

#[test]
fn station_with_the_manifest_of_an_old_backup_admits_a_published_robot_with_older_pages() {
    let workspace = Workspace::new();
    workspace.run_command("fleet init");
    enrol_node(&workspace, "north", "station");
    let [manifest_path, bundle_path] =
        ["fleet", "north"].map(|name| workspace.0.path().join(name).join("manifest.records"));
    let backup = fs::read(&manifest_path).unwrap();
    let north = workspace.install_bundle("north");
    enrol_node(&workspace, "rover", "robot");
    workspace.run_command("fleet publish --config north");
    fs::rename(workspace.0.path().join("fleet/bundles/rover"), workspace.0.path().join("rover")).unwrap();
    reset_node(&workspace, "north", north);
    fs::remove_file(&manifest_path).unwrap();
    fs::write(&manifest_path, backup).unwrap();
    (1..5).for_each(|port| _ = workspace.run_command(&format!("fleet set-address north 127.0.0.1:{port}")));
    fs::rename(&manifest_path, bundle_path).unwrap();
    let _nodes = ["north", "rover"].map(|name| workspace.start_node(name));
    workspace.wait_until("north", "status --fleet", |status| count_nodes(status) == Some(2));
}

/// Forwards datagrams between `target` and one other node. While `is_blocking`, only the beacons and the handshakes of that
/// node pass. It ends once the caller has dropped `is_blocking`.
fn start_proxy(target: SocketAddr, is_blocking: &Arc<AtomicBool>) -> SocketAddr {
    const MAX_BEACON_BYTES: usize = 16;
    const LONG_HEADER_BIT: u8 = 0x80;
    let (socket, is_blocking) = (UdpSocket::bind((target.ip(), 0)).unwrap(), Arc::downgrade(is_blocking));
    socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let address = socket.local_addr().unwrap();
    std::thread::spawn(move || {
        let (mut datagram, mut client) = ([0; 1500], None);
        while let Some(is_blocking) = is_blocking.upgrade() {
            let Ok((length, source)) = socket.recv_from(&mut datagram) else { continue };
            let destination = if source == target {
                client
            } else {
                client = Some(source);
                let is_link_packet = length > MAX_BEACON_BYTES && datagram[0] & LONG_HEADER_BIT == 0;
                (!is_link_packet || !is_blocking.load(Ordering::Relaxed)).then_some(target)
            };
            destination.map(|destination| socket.send_to(&datagram[..length], destination));
        }
    });
    address
}

/// Enrols `east` with `role`, and stops it once the request that `north` has sent it has failed.
fn fail_request(workspace: &Workspace, north_address: SocketAddr, role: &str) {
    let is_blocking = Arc::new(AtomicBool::new(true));
    workspace.run_command(&format!("fleet set-address north {}", start_proxy(north_address, &is_blocking)));
    enrol_node(workspace, "east", role);
    sign_plan(workspace, &["east,north"]);
    let _east = workspace.install_bundle("east");
    workspace.wait_until("north", "status", |status| status["catching_up"] == true);
}

/// Returns a function that restores the present manifest and plan of the operator's directory.
fn back_up_directory(workspace: &Workspace) -> impl FnOnce() {
    let paths = ["manifest.records", "plan.records"].map(|name| workspace.0.path().join("fleet").join(name));
    let files = paths.map(|path| (fs::read(&path).unwrap(), path));
    move || {
        for (content, path) in files {
            // Bundles have hard links to the manifest.
            fs::remove_file(&path).unwrap();
            fs::write(path, content).unwrap();
        }
    }
}

#[test]
fn publication_ends_the_wait_for_a_peer_of_a_lost_directory() {
    let workspace = Workspace::new();
    let ([_north, south], north_address) = start_stations(&workspace);
    drop(south);
    let restore_directory = back_up_directory(&workspace);
    fail_request(&workspace, north_address, "robot");
    restore_directory();
    workspace.run_command("fleet publish --config north");
    workspace.wait_until("north", "status", |status| status["catching_up"] == false);
}

#[test]
fn wait_for_a_station_that_was_unlisted_ends_with_a_comparison_through_another() {
    let workspace = Workspace::new();
    let ([_north, south], north_address) = start_stations(&workspace);
    drop(south);
    fail_request(&workspace, north_address, "station");
    // This leaves `north` and `east` no address of each other.
    for (name, port) in ["north", "east"].into_iter().cycle().zip(1..7) {
        workspace.run_command(&format!("fleet set-address {name} 127.0.0.1:{port}"));
    }
    sign_plan(&workspace, &["north,south", "east,south"]);
    workspace.run_command("fleet publish --config north");
    let [source, target] = ["fleet", "east"].map(|name| workspace.0.path().join(name).join("manifest.records"));
    fs::remove_file(&target).unwrap();
    fs::copy(source, target).unwrap();
    let _south = workspace.start_node("south");
    workspace.wait_until("north", "status", |status| has_link(status, "south"));
    assert_eq!(workspace.request_json("north", "status")["catching_up"], true);
    let _east = workspace.start_node("east");
    workspace.wait_until("north", "status", |status| status["catching_up"] == false);
}

#[test]
fn publication_of_an_old_backup_at_a_new_station_displaces_no_robot() {
    let workspace = Workspace::new();
    workspace.run_command("fleet init");
    enrol_node(&workspace, "north", "station");
    let restore_directory = back_up_directory(&workspace);
    enrol_node(&workspace, "rover", "robot");
    let _north = workspace.install_bundle("north");
    let number = workspace.request_json("north", "status")["manifest_number"].as_i64().unwrap();
    restore_directory();
    // The backup's next manifest is numbered by the clock, and must be the higher version.
    workspace.wait_until("north", "status", |_| Timestamp::now().as_second() > number);
    enrol_node(&workspace, "spare", "robot");
    enrol_node(&workspace, "east", "station");
    sign_plan(&workspace, &["east,north"]);
    let _east = workspace.install_bundle("east");
    workspace.run_command("fleet publish --config east");
    workspace.wait_until("north", "status --fleet", |status| count_nodes(status) == Some(3));
    let nodes = workspace.request_json("north", "status --fleet")["nodes"].to_string();
    assert!(nodes.contains("rover"), "{nodes}");
}

#[test]
fn read_only_directory_is_published() {
    let workspace = Workspace::new();
    workspace.run_command("fleet init");
    enrol_node(&workspace, "north", "station");
    let _north = workspace.install_bundle("north");
    enrol_node(&workspace, "rover", "robot");
    let run_unshared = |script: &str| {
        let mut command = std::process::Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", script, env!("CARGO_BIN_EXE_cairn")]);
        command.current_dir(workspace.0.path()).status().is_ok_and(|status| status.success())
    };
    if !run_unshared("true") {
        return assert!(std::env::var_os("CI").is_none(), "CI must allow `unshare --map-root-user --mount`");
    }
    assert!(run_unshared(
        "mount --bind -o ro fleet fleet && ! touch fleet/probe 2>&- && $0 fleet publish --config north"
    ));
    assert_eq!(count_nodes(&workspace.request_json("north", "status --fleet")), Some(2));
}

#[test]
fn station_lists_no_archive_while_an_unlisted_peer_may_be_in_service() {
    let workspace = Workspace::new();
    let ([_north, south], north_address) = start_stations(&workspace);
    drop(south);
    let is_blocking = Arc::new(AtomicBool::new(true));
    workspace.run_command(&format!("fleet set-address north {}", start_proxy(north_address, &is_blocking)));
    enrol_node(&workspace, "rover", "robot");
    sign_plan(&workspace, &["rover,north"]);
    let _rover = workspace.install_bundle("rover");
    workspace.wait_until("north", "status", |status| status["catching_up"] == true);
    assert!(workspace.request_json("north", "status")["warnings"].to_string().contains("node index 2"));
    workspace.assert_refused("export --config north", "catching up");
    // The answer shows that the robot has never been in service.
    is_blocking.store(false, Ordering::Relaxed);
    workspace.wait_until("north", "status", |status| status["catching_up"] == false);
    assert_eq!(count_nodes(&workspace.request_json("north", "status --fleet")), Some(2));
}

/// Returns `north`, which has a new disk and the bundle of its enrolment, and `rover`, whose revocation only `south` has. That is
/// stopped. The second result is the id of a capture after the cutoff.
fn start_revoked_robot(workspace: &Workspace) -> ([NodeProcess; 2], String) {
    let [north, south, rover] = start_fleet(workspace);
    workspace.wait_until_saved("rover", &workspace.put_observation("rover", Timestamp::now()));
    drop(rover);
    reset_node(workspace, "north", north);
    workspace.run_command(&format!("fleet revoke rover --cutoff {}", Timestamp::now()));
    workspace.run_command("fleet publish --config south");
    drop(south);
    let nodes = ["north", "rover"].map(|name| workspace.start_node(name));
    let id = workspace.put_observation("rover", Timestamp::now());
    let is_held = || workspace.request_json("north", &format!("get {id}"))["state"].is_string();
    workspace.wait_until("rover", "status", |status| is_held() || status["warnings"].to_string().contains("revoked"));
    (nodes, id)
}

pub fn query_valley(workspace: &Workspace, node: &str) -> Value {
    workspace.write_file(
        "area.geojson",
        r#"{"type":"Polygon","coordinates":[[[20,68],[20.02,68],[20.02,68.02],[20,68.02],[20,68]]]}"#,
    );
    let answer = workspace.run_command(&format!("query --geometry area.geojson --all --json --config {node}"));
    serde_json::from_str(&answer).unwrap()
}

fn is_listed(workspace: &Workspace, station: &str, id: &str) -> bool {
    query_valley(workspace, station).to_string().contains(id)
}

/// Neither node has any trace of the revocation, so no design lets the station refuse the robot.
#[test]
fn station_that_has_lost_a_revocation_states_its_old_manifest_and_makes_no_claim() {
    let workspace = Workspace::new();
    let (_nodes, _) = start_revoked_robot(&workspace);
    let manifest: Value = serde_json::from_str(&workspace.run_command("fleet show --json")).unwrap();
    let get_claim = |answer: &Value| answer["coverage"]["thaw_hole"]["complete_through"].clone();
    // A station that has started claims within 5 s.
    std::thread::sleep(Duration::from_secs(6));
    let answer = query_valley(&workspace, "north");
    assert!(answer["manifest_number"].as_u64().unwrap() < manifest["number"].as_u64().unwrap(), "{answer}");
    assert_eq!(get_claim(&answer), Value::Null);

    let _south = workspace.start_node("south");
    workspace.wait_until("north", "query --geometry area.geojson", |answer| {
        let has_claim = get_claim(answer).is_string();
        assert!(!has_claim || answer["manifest_number"] == manifest["number"], "{answer}");
        has_claim
    });
}

#[test]
fn lost_revocation_ends_the_link_and_hides_the_captures_once_it_arrives() {
    let workspace = Workspace::new();
    let (_nodes, id) = start_revoked_robot(&workspace);
    assert_eq!(workspace.request_json("north", "status")["catching_up"], true);
    let _south = workspace.start_node("south");
    workspace.wait_until("north", "status", |status| status["catching_up"] == false);
    assert!(!is_listed(&workspace, "north", &id) && !is_listed(&workspace, "south", &id));
    workspace.wait_until("north", "status", |status| !has_link(status, "rover"));
    workspace.wait_until("rover", "status", |status| status["warnings"].to_string().contains("is revoked"));
    // The capture stays archived.
    workspace.run_command("fleet revoke rover --undo");
    workspace.run_command("fleet publish --config south");
    workspace.wait_until("south", "status", |_| is_listed(&workspace, "south", &id));
}

/// A known issue: neither node has an address of the other.
#[test]
#[should_panic(expected = "rover has no link")]
fn robot_without_an_address_whose_bundle_lists_no_present_peer_links_after_a_disk_replacement() {
    let workspace = Workspace::new();
    let [[_, api]] = allocate_addresses();
    workspace.run_command("fleet init");
    enrol_node(&workspace, "north", "station");
    workspace.run_command(&format!("fleet add rover --role robot --storage-gb 0.1 --api-listen {api}"));
    let config = workspace.read_file("fleet/bundles/rover/node.toml");
    assert!(config.contains(":0\""), "link.listen has a fixed port: {config}");
    let [north, rover] = ["north", "rover"].map(|name| workspace.install_bundle(name));
    enrol_node(&workspace, "south", "station");
    sign_plan(&workspace, &["north,south", "rover,north", "rover,south"]);
    workspace.run_command("fleet publish --config north");
    let _south = workspace.install_bundle("south");
    workspace.wait_until("rover", "status", |status| has_link(status, "south"));
    drop(north);
    reset_node(&workspace, "rover", rover);
    let _rover = workspace.start_node("rover");
    // Longer than the interval of sweeps.
    std::thread::sleep(Duration::from_secs(12));
    assert!(has_link(&workspace.request_json("rover", "status"), "south"), "rover has no link");
}

#[test]
fn node_whose_key_the_manifest_lacks_does_not_replace_the_link_of_its_index() {
    let workspace = Workspace::new();
    let [[link, api], [_, stray_api], [_, rover_api]] = allocate_addresses();
    workspace.run_command("fleet init");
    workspace
        .run_command(&format!("fleet add north --role station --storage-gb 0.1 --address {link} --api-listen {api}"));
    let manifest_path = workspace.0.path().join("fleet/manifest.records");
    let backup = fs::read(&manifest_path).unwrap();
    workspace.run_command(&format!("fleet add stray --role robot --storage-gb 0.1 --api-listen {stray_api}"));
    sign_plan(&workspace, &["stray,north"]);
    fs::rename(workspace.0.path().join("fleet/bundles/stray"), workspace.0.path().join("stray")).unwrap();
    // Bundles have hard links to the manifest.
    fs::remove_file(&manifest_path).unwrap();
    fs::write(&manifest_path, backup).unwrap();
    // The second change gives the page of members a higher version than the one in the bundle of `stray`.
    workspace.run_command(&format!("fleet add rover --role robot --storage-gb 0.1 --api-listen {rover_api}"));
    enrol_node(&workspace, "south", "station");
    let _nodes = ["north", "rover"].map(|name| workspace.install_bundle(name));
    workspace.wait_until("rover", "status", |status| has_link(status, "north"));
    let _stray = workspace.start_node("stray");
    workspace.wait_until("stray", "status", |status| status["warnings"].to_string().contains("already has a link"));
    assert!(has_link(&workspace.request_json("rover", "status"), "north"));
}
