//! Typing mistakes and old backups: each is refused, and the fleet recovers if one is forced through.

use std::process::Command;

use jiff::{Timestamp, ToSpan};
use serde_json::{Value, json};

use crate::workspace::{CONTACT_HEADER, NodeProcess, Workspace, allocate_addresses};

const PAIRS: [&str; 3] = ["north,south", "relay,north", "rover,relay"];

/// Two stations, a satellite, and a robot that only dials, with permanent contacts for a week from `start`.
struct Fleet {
    workspace: Workspace,
    start: Timestamp,
}

impl std::ops::Deref for Fleet {
    type Target = Workspace;

    fn deref(&self) -> &Workspace {
        &self.workspace
    }
}

impl Fleet {
    fn create() -> Self {
        let workspace = Workspace::new();
        let [north, south, relay, [_, rover_api]] = allocate_addresses();
        let [north, south, relay] = [north, south, relay].map(|addresses| addresses.join(","));
        let nodes = format!(
            "node,role,storage_bytes,address,api_listen\nnorth,station,1e8,{north}\nsouth,station,1e8,{south}\n\
             relay,satellite,1e8,{relay}\nrover,robot,1e8,,{rover_api}\n"
        );
        workspace.write_file("nodes.csv", nodes);
        workspace.run_command("fleet init");
        workspace.run_command("fleet add --from nodes.csv");
        let start = Timestamp::from_second(Timestamp::now().as_second()).unwrap();
        workspace.write_plan(&PAIRS, 7 * 86_400);
        workspace.run_command(&format!("plan publish contacts.csv --start {start} --offline"));
        Self { workspace, start }
    }

    fn start_all(&self) -> [NodeProcess; 4] {
        ["north", "south", "relay", "rover"].map(|node| self.install_bundle(node))
    }

    fn copy_directory(&self, target: &str) {
        assert!(
            Command::new("cp").args(["-a", "fleet", target]).current_dir(&self.workspace.0).status().unwrap().success()
        );
    }

    fn write_contacts(&self, rows: &str) {
        self.write_file("contacts.csv", format!("{CONTACT_HEADER}{rows}\n"));
    }

    fn is_revoked(&self, node: &str) -> bool {
        self.request_json(node, "status --fleet")["nodes"][3]["revoked"].as_bool().unwrap()
    }

    fn is_retracted(&self, node: &str, id: &str) -> bool {
        let answer = self.request_json(node, "query --geometry valley.geojson --all");
        answer["features"].as_array().unwrap().iter().all(|feature| feature["id"] != id)
    }

    /// Puts an observation on the robot, and waits until it is saved.
    fn save_observation(&self, captured_at: Timestamp) -> String {
        let geometry = json!({"type": "Polygon", "coordinates": [[[20, 68], [20.1, 68], [20, 68.1], [20, 68]]]});
        self.write_file("valley.geojson", geometry.to_string());
        let id = self.put_observation("rover", captured_at);
        self.wait_until_saved("rover", &id);
        id
    }
}

fn has_warning(status: &Value, expected: &str) -> bool {
    status["warnings"]
        .as_array()
        .is_some_and(|warnings| warnings.iter().any(|text| text.as_str().unwrap().contains(expected)))
}

#[test]
fn implausible_links_are_refused() {
    let fleet = Fleet::create();
    let command = format!("plan publish contacts.csv --start {} --offline", fleet.start);
    for (link, expected) in [
        ("2,2,full,1,0", "rate_ab_bps 2, below 8000"),
        ("2000000,2000,full,1,0", "rate_ba_bps 2000, below 8000"),
        ("2000000,0,full,1,0", "a rate of 0 in one direction: \"relay\"; \"rover\""),
        ("2000000,2000000,full,600000,0", "delay_ms 600000"),
        ("2000000,2000000,full,1,0.5", "loss 0.5"),
    ] {
        fleet.write_contacts(&format!("0,3600,rover,relay,{link}"));
        fleet.assert_refused(&command, expected);
    }
    fleet.write_contacts("0,3600,north,relay,1e7,15e7,full,1,0");
    assert!(fleet.read_warnings(&command).contains("no contact: \"south\"; \"rover\""));
    fleet.write_contacts("0,3600,relay,north,150000,10000,full,1,0");
    fleet.assert_refused(&command, "rate_ab_bps 150000, against 150000000 in the previous plan");
    assert!(fleet.read_warnings(&format!("{command} --force")).contains("warning: the contact of \"relay\""));
}

#[test]
fn next_plan_reaches_a_robot_whatever_link_was_forced_on_it() {
    let links = ["2,2,full,1,0", "2,2,half,1,0", "0,0,full,1,0", "1e15,1e15,full,3600000,1"];
    let recover_fleet = |link: &str| {
        let fleet = Fleet::create();
        let publish = format!("plan publish contacts.csv --start {}", fleet.start);
        fleet.write_contacts(&PAIRS.map(|pair| format!("0,3600,{pair},{link}")).join("\n"));
        fleet.run_command(&format!("{publish} --offline --force"));
        // Each node starts before those that dial it. With the largest delay, a lost dial is repeated only after 60 s.
        let _nodes = ["south", "north", "relay", "rover"].map(|node| fleet.install_bundle(node));
        // The plan is only a hint, so the links work even before it is corrected.
        fleet.save_observation(fleet.start - 1.hour());

        fleet.write_plan(&PAIRS, 7200);
        // The repair of an absurdly high rate is a thousandfold fall.
        fleet.run_command(&format!(
            "{publish} --config south {}",
            if link.starts_with("1e15") { "--force" } else { "" }
        ));
        fleet.wait_until("rover", "status", |status| status["plan_expires_at"] == json!(fleet.start + 2.hours()));
        fleet.save_observation(fleet.start);
    };
    std::thread::scope(|scope| {
        for link in links {
            std::thread::Builder::new().name(link.into()).spawn_scoped(scope, move || recover_fleet(link)).unwrap();
        }
    });
}

#[test]
fn robot_still_reaches_a_satellite_whose_address_was_mistyped() {
    let fleet = Fleet::create();
    for [address, _] in allocate_addresses::<2>() {
        fleet.run_command(&format!("fleet set-address relay {address}"));
    }
    let _nodes = ["relay", "rover"].map(|node| fleet.install_bundle(node));
    let id = fleet.put_observation("rover", fleet.start);
    fleet.wait_until("relay", &format!("get {id}"), |observation| observation["id"] == id);
}

#[test]
fn mistaken_revocation_of_a_station_can_be_undone() {
    let fleet = Fleet::create();
    let _nodes = fleet.start_all();
    fleet.assert_refused(&format!("fleet revoke relay --cutoff {}", fleet.start), "only planned peer of these robots");
    fleet.run_command(&format!("fleet revoke south --cutoff {}", fleet.start));
    fleet.run_command("fleet publish --config south");
    fleet.assert_refused("fleet publish --config south", "is revoked, so nothing would spread");
    fleet.run_command("fleet publish --config north");
    fleet.wait_until("rover", "status --fleet", |view| view["nodes"][1]["revoked"] == true);
    let id = fleet.put_observation("rover", fleet.start);
    fleet.wait_until("north", &format!("get {id}"), |observation| observation["id"] == id);

    fleet.run_command("fleet revoke south --undo");
    fleet.run_command("fleet publish --config north");
    fleet.wait_until_saved("rover", &id);
}

#[test]
fn station_refuses_an_old_backup_until_it_is_pulled() {
    let fleet = Fleet::create();
    let _nodes = fleet.start_all();
    let id = fleet.save_observation(fleet.start - 1.hour());
    fleet.copy_directory("backup");
    fleet.run_command(&format!("fleet revoke rover --cutoff {}", fleet.start));
    fleet.run_command(&format!("fleet retract {id}"));
    fleet.run_command(&format!("plan publish contacts.csv --start {} --offline", fleet.start));
    fleet.run_command("fleet publish --config north");

    fleet.assert_refused("fleet publish --fleet backup --config north", "revoke \"rover\"");
    let publish_plan = format!("plan publish contacts.csv --start {} --fleet backup --config north", fleet.start);
    fleet.assert_refused(&publish_plan, "nothing was signed");
    for index in 0..4 {
        fleet.run_command(&format!("fleet add new-{index} --role robot --storage-gb 1 --fleet backup"));
    }
    fleet.assert_refused("fleet publish --fleet backup --config north", "does not descend");
    assert!(fleet.read_warnings("fleet diff --fleet backup --config north").contains("out of date"));
    assert!(fleet.is_revoked("north") && fleet.is_retracted("north", &id));

    let report = fleet.run_command("fleet pull --fleet backup --config north");
    assert!(
        report.contains(&format!("retract observation {id}")) && report.contains("add robot \"new-3\""),
        "{report}"
    );
    fleet.run_command("fleet publish --fleet backup --config north");
    fleet.run_command(&publish_plan);
    fleet.wait_until("south", "status --fleet", |view| view["nodes"][7]["name"] == "new-3");
    assert!(fleet.is_revoked("south") && fleet.is_retracted("north", &id));

    // The original directory is now the one that is behind.
    fleet.assert_refused("fleet publish --config north", "cairn fleet pull");
    // The operator's key alone recovers a directory.
    for name in ["manifest.records", "plan.records", "ca.crt"] {
        std::fs::remove_file(fleet.0.path().join("fleet").join(name)).unwrap();
    }
    fleet.run_command("fleet pull --config north");
    assert!(fleet.run_command("fleet publish --config north").contains("already in force"));
    for document in ["fleet", "plan"] {
        let expected = fleet.run_command(&format!("{document} show --fleet backup"));
        assert_eq!(fleet.run_command(&format!("{document} show")), expected);
        assert_eq!(fleet.run_command(&format!("{document} show --in-force --config north")), expected);
    }
}

#[test]
fn old_backup_that_arrives_over_a_link_readmits_no_robot() {
    let fleet = Fleet::create();
    let [north, south] = ["north", "south"].map(|node| fleet.install_bundle(node));
    fleet.copy_directory("backup");
    drop(south);
    fleet.run_command(&format!("fleet revoke rover --cutoff {}", fleet.start));
    fleet.run_command("fleet add deployed --role robot --storage-gb 1");
    fleet.run_command("fleet publish --config north");
    drop(north);

    // The southern station has missed those changes, so it cannot refuse the backup. Its number becomes the higher one.
    let _south = fleet.start_node("south");
    for index in 0..4 {
        fleet.run_command(&format!("fleet add new-{index} --role robot --storage-gb 1 --fleet backup"));
    }
    fleet.run_command("fleet publish --fleet backup --config south");
    let backup_number = fleet.request_json("south", "status")["manifest_number"].clone();
    let north = fleet.start_node("north");
    fleet.wait_until("north", "status", |status| status["manifest_number"] == backup_number);
    assert!(fleet.is_revoked("north"));
    // The revocation also reaches the station that never had its page of members.
    fleet.wait_until("south", "status", |status| has_warning(status, "old backup"));
    assert!(fleet.is_revoked("south"));

    // The station stores the backup's page, and still remembers the enrolment after a restart.
    fleet.wait_until("north", "status", |_| fleet.0.path().join("north/data/superseded.records").exists());
    drop(north);
    let _north = fleet.start_node("north");
    assert_eq!(fleet.request_json("north", "status --fleet")["nodes"][4]["name"], "deployed");
    fleet.wait_until("north", "status", |status| has_warning(status, "old backup"));

    let warnings = fleet.read_warnings("fleet pull --fleet backup --config north");
    assert!(warnings.contains("node index or a name that was already in use"), "{warnings}");
    fleet.run_command("fleet publish --fleet backup --config north");
    fleet.wait_until("south", "status --fleet", |view| view["nodes"][4]["name"] == "deployed");
    assert!(fleet.is_revoked("south"));
    for node in ["north", "south"] {
        assert!(!has_warning(&fleet.request_json(node, "status"), "old backup"));
    }
}

#[test]
fn retraction_of_future_captures_is_refused_and_any_can_be_undone() {
    let fleet = Fleet::create();
    let _nodes = fleet.start_all();
    let since = fleet.start - 3.hours();
    let retract = format!("fleet retract --source rover --since {since} --until 2072-07-01T00:00:00Z");
    fleet.assert_refused(&retract, "is in the future");
    fleet.assert_refused("fleet revoke rover --cutoff 2072-07-01", "is in the future");
    fleet.assert_refused("fleet retract --source relay --since 2020-01-01 --until 2020-02-01", "is not a robot");

    let [early, late] = [2, 1].map(|age_hours| fleet.save_observation(fleet.start - age_hours.hours()));
    let preview = fleet.run_command(&format!("{retract} --dry-run --config north"));
    assert!(preview.contains("covers 2 observation(s)") && preview.contains("thaw_hole"), "{preview}");
    assert!(fleet.run_command("fleet diff --config north").contains("are in force"));
    fleet.run_command(&format!("{retract} --force"));
    fleet.run_command("fleet publish --config north");
    assert!(fleet.is_retracted("north", &early) && fleet.is_retracted("north", &late));
    fleet.wait_until("rover", "status", |status| has_warning(status, "captures until 2072-07-01T00:00:00Z"));

    let boundary = fleet.start - 90.minutes();
    fleet.run_command(&format!("fleet retract --undo --source rover --since {boundary} --until 2072-07-01"));
    fleet.run_command("fleet publish --config north");
    assert!(fleet.is_retracted("north", &early) && !fleet.is_retracted("north", &late));
    for (option, is_retracted) in [("", true), ("--undo", false), ("", true)] {
        fleet.run_command(&format!("fleet retract {late} {option}"));
        fleet.run_command("fleet publish --config north");
        assert_eq!(fleet.is_retracted("north", &late), is_retracted);
    }
    fleet.assert_refused(&format!("fleet retract {early} --undo"), "is not retracted by its id");
}

#[test]
fn gap_in_the_plan_is_refused_and_the_expiry_follows_it() {
    let fleet = Fleet::create();
    let north = fleet.install_bundle("north");
    let publish = format!("plan publish contacts.csv --start {} --config north", fleet.start);
    fleet.assert_refused("plan publish contacts.csv --start 2072-07-01T00:00:00Z --config north", "to 2072-07-01");
    let unix_s = fleet.start.as_second();
    let passes = "0,600,relay,north,1e7,1e7,full,1,0\n3000,3600,relay,north,1e7,1e7,full,1,0";
    for (row, expected) in [
        (format!("{unix_s},{},relay,north,1e7,1e7,full,1,0", unix_s + 600), "has no pass from"),
        (format!("4000,{unix_s},relay,north,1e7,1e7,full,1,0"), "check its end_s"),
        (
            "0,3e5,rover,relay,1e7,1e7,full,1,0\n3e5,24e5,relay,south,1e7,1e7,full,1,0\n24e5,27e5,rover,relay,1e7,1e7,full,1,0".into(),
            "\"rover\" has no pass from",
        ),
    ] {
        fleet.write_contacts(&format!("{passes}\n{row}"));
        fleet.assert_refused(&publish, expected);
    }

    // Neither a link between stations nor a plan after the gap hides the end of the passes.
    fleet.write_contacts(&format!("{passes}\n0,1e9,north,south,1e7,1e7,full,1,0"));
    fleet.run_command(&publish);
    fleet.run_command("plan publish contacts.csv --start 2072-07-01 --config north --force");
    let status = fleet.request_json("north", "status");
    assert_eq!(status["plan_expires_at"], json!(fleet.start + 1.hour()));
    assert!(has_warning(&status, "ends within 48 hours, and resumes only at 2072-07-01"), "{status}");
    // The health report, on which the fleet's alerts rest, is renewed when a link opens.
    drop(north);
    let _nodes = [fleet.install_bundle("south"), fleet.start_node("north")];
    let expected = json!(fleet.start + 1.hour());
    fleet.wait_until("south", "status --fleet", |view| view["nodes"][0]["health"]["plan_expires_at"] == expected);
}

#[test]
fn refused_link_is_no_contact_and_a_mistaken_refusal_can_be_undone() {
    let fleet = Fleet::create();
    let [_north, _south, _relay, mut rover] = fleet.start_all();
    let revoke = format!("revoke rover --cutoff {}", fleet.start);
    for (mistake, undo, reason) in [
        (revoke.as_str(), "revoke rover --undo", "is revoked"),
        ("replace-key rover", "replace-key rover --undo", "replaced key"),
    ] {
        drop(rover);
        fleet.run_command(&format!("fleet {mistake}"));
        // The robot dials every node that has an address.
        for node in ["relay", "north", "south"] {
            fleet.run_command(&format!("fleet publish --config {node}"));
        }
        let restarted_at = Timestamp::now();
        rover = fleet.start_node("rover");
        fleet.wait_until("rover", "status", |status| {
            has_warning(status, reason) || status["recent_passes"] != json!([])
        });
        let status = fleet.request_json("rover", "status");
        let last_contact_at = status["last_contact_at"].as_str().map(|text| text.parse::<Timestamp>().unwrap());
        assert!(last_contact_at < Some(restarted_at) && has_warning(&status, "\" refused a link"), "{status}");

        fleet.run_command(&format!("fleet {undo}"));
        fleet.run_command("fleet publish --config relay");
        fleet.save_observation(Timestamp::now());
        fleet.wait_until("rover", "status", |status| status["node"] == "rover" && !has_warning(status, "refused"));
    }
}

#[test]
fn plan_publication_leaves_withheld_changes_and_queued_plans_alone() {
    let fleet = Fleet::create();
    let _north = fleet.install_bundle("north");
    let read_status = |key: &str| fleet.request_json("north", "status")[key].clone();
    let manifest_number = read_status("manifest_number");
    fleet.run_command(&format!("fleet retract --source rover --since 2020-01-01T00:00:00Z --until {}", fleet.start));
    let next_week = fleet.start + (7 * 24).hours();
    let warnings = fleet.read_warnings(&format!("plan publish contacts.csv --start {next_week} --config north"));
    assert_eq!(read_status("manifest_number"), manifest_number);
    assert!(warnings.contains("signed but not published"), "{warnings}");

    // A correction of this week.
    let correct = format!("plan publish contacts.csv --start {} --config north", fleet.start);
    let queued_end = json!(next_week + (7 * 24).hours());
    assert!(fleet.run_command(&correct).contains("kept, from"));
    assert_eq!(read_status("plan_expires_at"), queued_end);
    fleet.write_plan(&PAIRS, 8 * 86_400);
    fleet.assert_refused(&correct, &format!("a queued plan starts at {next_week}"));
    fleet.run_command(&format!("{correct} --keep-queued"));
    assert_eq!(read_status("plan_expires_at"), queued_end);
    fleet.run_command(&format!("{correct} --discard-queued"));
    assert_eq!(read_status("plan_expires_at"), json!(next_week + 24.hours()));

    let plan_number = read_status("plan_number");
    fleet.run_command(&format!("plan publish contacts.csv --start {} --offline", fleet.start));
    fleet.run_command("fleet publish --manifest-only --config north");
    assert!(read_status("plan_number") == plan_number && read_status("manifest_number") != manifest_number);

    fleet.run_command("fleet add new --role robot --storage-gb 1");
    fleet.write_plan(&["new,relay"], 3600);
    fleet.assert_refused(&correct, "lacks node \"new\"");
}

#[test]
fn prediction_takes_reported_positions_and_leaves_out_a_reentered_satellite() {
    let fleet = Fleet::create();
    // A robot reports when a link opens, so it has its position before the others start.
    let _rover = fleet.install_bundle("rover");
    fleet.put_observation("rover", fleet.start);
    let _nodes = ["north", "relay"].map(|node| fleet.install_bundle(node));
    fleet.wait_until("north", "status --fleet", |view| view["nodes"][3]["health"]["position"].is_object());
    let format_orbit = |name: &str, id: u32, mean_motion: f64, drag_term: f64| {
        format!("{name},{id},2027-01-01T00:00:00,{mean_motion},0.0005,87,0,0,0,{drag_term}\n")
    };
    let header = "OBJECT_NAME,NORAD_CAT_ID,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,ARG_OF_PERICENTER,MEAN_ANOMALY,BSTAR\n";
    fleet.write_file(
        "orbits.csv",
        [header, &format_orbit("relay", 1, 14.3, 0.0), &format_orbit("decayed", 2, 15.95, 0.04)].concat(),
    );
    let predict_plan = |position: &str, options: &str| {
        fleet.write_file("sites.csv", format!("node,role,lat,lon\nnorth,station,78,15\nrover,robot,{position}\n"));
        let command =
            "plan predict --orbits orbits.csv --sites sites.csv --start 2027-01-12 --output predicted.csv --fresh";
        assert!(fleet.read_warnings(&format!("{command} {options}")).contains("\"decayed\" is left out"));
        fleet.read_file("predicted.csv")
    };
    let expected = predict_plan("68.01,20.01", "");
    assert!(expected.contains("rover,relay") && !expected.contains("decayed"));
    assert_ne!(predict_plan("60,-150", ""), expected);
    assert_eq!(predict_plan("60,-150", "--reported-positions --config north"), expected);
}

#[test]
fn a_missing_operator_key_advises_a_restore() {
    let fleet = Fleet::create();
    let mut command = fleet.build_command("fleet show");
    std::fs::remove_file(command.get_current_dir().unwrap().join("fleet/operator.key")).unwrap();
    assert!(String::from_utf8(command.output().unwrap().stderr).unwrap().contains("restore it from a backup"));
}

#[test]
fn plan_of_next_week_keeps_the_running_one_or_is_refused() {
    let fleet = Fleet::create();
    let write_week = |first_day: i32| {
        let [start, end] = [first_day, first_day + 7].map(|day| fleet.start + (24 * day).hours());
        let link_start = fleet.start - 720.hours();
        let rows = [(link_start, PAIRS[0]), (start, PAIRS[1]), (start, PAIRS[2])]
            .map(|(start, pair)| format!("{start},{end},{pair},2000000,2000000\n"));
        fleet.write_file("contacts.csv", format!("start,end,node_a,node_b,rate_ab_bps,rate_ba_bps\n{}", rows.concat()));
        start
    };
    let start = write_week(6);
    fleet.assert_refused(&format!("plan publish contacts.csv --offline --start {}", fleet.start), "has no pass from");
    for arguments in [format!("--start {start}"), String::new()] {
        let output = fleet.run_command(&format!("plan publish contacts.csv --offline {arguments}"));
        let operator = cairn_operator::Operator::open(&fleet.0.path().join("fleet")).unwrap();
        let contacts = operator.list_contacts().unwrap();
        let tomorrow = (fleet.start + 24.hours()).as_millisecond();
        let open_count =
            contacts.iter().filter(|contact| (contact.start_at..contact.end_at).contains(&tomorrow)).count();
        assert_eq!(open_count, PAIRS.len(), "{output}");
    }
}

#[test]
fn robot_that_has_lost_its_index_can_be_revoked() {
    let fleet = Fleet::create();
    fleet.copy_directory("backup");
    fleet.run_command("fleet add deployed --role robot --storage-gb 0.1");
    fleet.run_command("fleet add spare --role robot --storage-gb 0.1 --fleet backup");
    let _north = fleet.install_bundle("north");
    fleet.run_command("fleet pull --fleet backup --config north");
    let output = fleet.run_command("fleet revoke spare --cutoff 2020-01-01 --fleet backup");
    assert!(output.contains("revoke \"spare\" with cutoff") && !output.contains("deployed"), "{output}");
    fleet.assert_refused("fleet revoke absent --cutoff 2020-01-01 --fleet backup", "is not in the manifest");
}

#[test]
fn ended_or_one_way_contact_does_not_excuse_revoking_the_only_peer() {
    for other_contact in ["0,1,rover,north,2000000,2000000", "0,604800,rover,north,2000000,0"] {
        let fleet = Fleet::create();
        let rows = PAIRS.map(|pair| format!("0,604800,{pair},2000000,2000000,full,1,0\n")).concat();
        fleet.write_contacts(&format!("{rows}{other_contact},full,1,0"));
        fleet.run_command(&format!("plan publish contacts.csv --offline --force --start {}", fleet.start - 1.hour()));
        fleet.assert_refused(&format!("fleet revoke relay --cutoff {}", fleet.start), "only planned peer");
    }
}
