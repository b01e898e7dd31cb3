//! The request subcommands.

use std::fs::File;
use std::io::Write;
use std::process::Command;
use std::thread;
use std::time::{Duration, SystemTime};

use cairn_model::fleet::Role;
use cairn_node::config::Scope;
use serde_json::{Value, json};

use crate::fixture::{AREAS, TestNode, build_polygon};

/// Runs `cairn` in the node's temporary directory, and returns its standard output, or on failure its standard error.
fn run_cairn(node: &TestNode, arguments: &str) -> Result<String, String> {
    let output = Command::new(env!("CARGO_BIN_EXE_cairn"))
        .args(arguments.split(' '))
        .envs([("CAIRN_URL", node.get_url().as_str()), ("CAIRN_TOKEN", node.get_token(Scope::Write))])
        .current_dir(&node.directory)
        .output()
        .unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(stdout.trim_end().into()) } else { Err(stderr) }
}

fn run_for_json(node: &TestNode, arguments: &str) -> Value {
    serde_json::from_str(&run_cairn(node, &format!("{arguments} --json")).unwrap()).unwrap()
}

#[test]
fn put_refuses_a_file_until_its_writer_has_finished() {
    let node = TestNode::start_robot();
    let (path, put) = (node.directory.path().join("scan.laz"), "put scan.laz --kind note --lat 68.02 --lon -149.95");
    let mut paused_writer = File::create(&path).unwrap();
    paused_writer.write_all(b"start").unwrap();
    assert!(run_cairn(&node, put).unwrap_err().contains("open for writing"));
    drop(paused_writer);

    // A writer may set the modification time to that of the capture.
    for modified_at in [None, Some(SystemTime::now() - Duration::from_secs(60))] {
        let append_byte = || {
            let mut file = File::options().append(true).open(&path).unwrap();
            file.write_all(b".").unwrap();
            modified_at.into_iter().for_each(|time| file.set_modified(time).unwrap());
        };
        append_byte();
        thread::scope(|scope| {
            let put_thread = scope.spawn(|| run_cairn(&node, put));
            while !put_thread.is_finished() {
                append_byte();
                thread::sleep(Duration::from_millis(20));
            }
            assert!(put_thread.join().unwrap().unwrap_err().contains("repeat the put"));
        });
    }
    assert_eq!(run_for_json(&node, "status")["backlog"]["count"], 0);

    let id = run_cairn(&node, put).unwrap();
    assert_eq!(run_cairn(&node, &format!("get {id} -o -")).unwrap(), std::fs::read_to_string(&path).unwrap());
}

#[test]
fn put_is_visible_to_the_other_commands() {
    let node = TestNode::start_robot();
    let get_path = |name| node.directory.path().join(name);
    std::fs::write(get_path("note.txt"), "soft ground").unwrap();
    let put = "put note.txt --kind note --lat 68.02 --lon -149.95";
    let id = run_cairn(&node, put).unwrap();
    assert_eq!(run_for_json(&node, put), json!({"id": id}));

    assert_eq!(run_cairn(&node, &format!("get {id} -o -")).unwrap(), "soft ground");
    assert_eq!(run_for_json(&node, &format!("get {id} -o copy.txt"))["state"], "local");
    assert_eq!(std::fs::read(get_path("copy.txt")).unwrap(), b"soft ground");
    assert!(run_cairn(&node, &format!("get {id} -o copy.txt")).unwrap_err().contains("cannot write copy.txt"));
    assert!(run_cairn(&node, &format!("explain {id}")).unwrap().contains("custody"));
    assert_eq!(run_for_json(&node, "status")["backlog"]["count"], 1);
    assert!(run_cairn(&node, "status --fleet").unwrap().contains("remote"));

    let table = run_cairn(&node, "query --area valley --since 1d").unwrap();
    assert!(table.lines().any(|line| line.contains("local") && line.ends_with(&id)), "{table}");
    assert!(run_cairn(&node, "query --area watershed").unwrap().contains("does not mean that it is safe"));
    let features = [json!({"type": "Feature", "geometry": build_polygon(AREAS[0].1)})];
    let collection = json!({"type": "FeatureCollection", "features": features});
    std::fs::write(get_path("area.geojson"), format!("\u{feff}{collection}\r\n")).unwrap();
    assert_eq!(run_for_json(&node, "query --geometry area.geojson")["features"][0]["id"], id);
    let utf16: Vec<_> = format!("\u{feff}{collection}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    std::fs::write(get_path("utf16.geojson"), utf16).unwrap();
    assert_eq!(run_for_json(&node, "query --geometry utf16.geojson")["features"][0]["id"], id);
    assert!(run_cairn(&node, &put.replace("68.02", "91")).unwrap_err().contains("lat 91"));

    // U+009B starts a terminal command, and JSON does not escape it.
    let id = run_cairn(&node, &format!("{put} --properties {{\"a\":\"\u{9b}2J\"}}")).unwrap();
    assert!(run_cairn(&node, &format!("get {id}")).unwrap().contains("\\u{9b}2J"));
}

#[test]
fn intents_are_set_listed_and_deleted() {
    let node = TestNode::start_robot();
    let intent = run_for_json(&node, "intent set next --area valley --expected-at 90m");
    let expected_at: jiff::Timestamp = intent["expected_at"].as_str().unwrap().parse().unwrap();
    assert!((85..=90).contains(&expected_at.duration_since(jiff::Timestamp::now()).as_mins()));
    assert!(run_cairn(&node, "intent list").unwrap().contains("next  valley"));
    let id = "0".repeat(64);
    let unknown = run_cairn(&node, &format!("intent set look --ids {id} --expected-at 0s")).unwrap_err();
    assert!(unknown.contains("no header with this id"), "{unknown}");
    assert!(run_cairn(&node, "intent set next --expected-at 90m").unwrap_err().contains("--ids"));
    let filtered = run_for_json(&node, "intent set next --area valley --kinds scan --expected-at 90m");
    assert_eq!(filtered["kinds"], serde_json::json!(["scan"]));
    run_cairn(&node, "intent set next --area valley --probability 0.35 --expected-at 9h").unwrap();
    assert_eq!(run_for_json(&node, "intent list")["intents"][0]["probability"], 0.35);
    assert!(run_cairn(&node, "intent progress next").unwrap().contains("not confirmed"));
    assert!(run_for_json(&node, "intent progress next")["estimated_recall"].is_null());
    assert!(run_cairn(&node, "intent progress other").unwrap_err().contains("does not exist"));
    let invalid = run_cairn(&node, "intent set next --area valley --probability nan --expected-at 9h").unwrap_err();
    assert!(invalid.contains("above 0 and at most 1"), "{invalid}");
    run_cairn(&node, "intent delete next").unwrap();
    assert!(run_cairn(&node, "intent delete next").unwrap_err().contains("does not exist"));
}

#[test]
fn config_overrides_the_environment() {
    let (robot, mut station) =
        (TestNode::start_robot(), TestNode::start_with(cairn_model::fleet::Role::Station, |_| {}));
    station.config.api.listen = station.address;
    station.config.save(&robot.directory.path().join("node.toml")).unwrap();
    assert_eq!(run_for_json(&robot, "status --config .")["role"], "station");
}

#[test]
fn footprints_routes_and_corrections_pass_through_the_commands() {
    let node = TestNode::start_robot();
    let write_line = |name, coordinates: Value| {
        let feature = json!({"type": "Feature", "geometry": {"type": "MultiLineString", "coordinates": [coordinates]}});
        std::fs::write(node.directory.path().join(name), format!("\u{feff}{feature}\r\n")).unwrap();
    };
    write_line("crack.geojson", json!([[-149.96, 68.02, 310.5], [-149.94, 68.02, 311.0]]));
    write_line("route.geojson", json!([[-149.941, 68.01], [-149.941, 68.03]]));
    let route = "--route route.geojson --buffer-m 5 --times 10m,70m";
    let cursor = run_for_json(&node, &format!("query {route}"))["cursor"].as_str().unwrap().to_owned();
    let put = "put crack.geojson --kind hole --lat 68.02 --lon -149.95 --footprint crack.geojson";
    let first_id = run_cairn(&node, put).unwrap();
    let later_cursor = run_for_json(&node, &format!("query {route}"))["cursor"].as_str().unwrap().to_owned();
    let second_id = run_cairn(&node, &format!("{put} --width-m 2 --supersedes {first_id}")).unwrap();

    let table = run_cairn(&node, &format!("query {route}")).unwrap();
    assert!(
        table.contains("1106 m along the route") && table.contains(&second_id) && !table.contains(&first_id),
        "{table}"
    );
    let changes = run_cairn(&node, &format!("watch {route} --once --cursor {later_cursor}")).unwrap();
    assert!(changes.contains(&format!("Removed from the answer:\n{first_id}")), "{changes}");
    let arrivals = run_cairn(&node, &format!("watch {route} --all --once --cursor {cursor}")).unwrap();
    assert!(arrivals.contains(&first_id) && arrivals.contains(&format!("superseded by {second_id}")), "{arrivals}");
    assert!(run_cairn(&node, &format!("get {first_id}")).unwrap().contains(&second_id));
    let intent = run_for_json(&node, &format!("intent set next {route} --expected-at 10m"));
    assert_eq!(intent["route"]["times"].as_array().unwrap().len(), 2);
    assert!(run_cairn(&node, "query --route route.geojson").unwrap_err().contains("--buffer-m"));

    let export = run_cairn(&node, "export").unwrap();
    let mut reader = csv::Reader::from_reader(export.as_bytes());
    let rows: Vec<std::collections::BTreeMap<String, String>> = reader.deserialize().map(Result::unwrap).collect();
    assert_eq!((&rows[0]["superseded_by"], &rows[1]["supersedes"]), (&second_id, &first_id));
    assert_eq!(rows[1]["footprint"], r#"{"type":"LineString","coordinates":[[-149.96,68.02],[-149.94,68.02]]}"#);
    assert_eq!(rows[1]["width_m"], "2.0");
}

#[test]
fn a_watch_says_that_a_station_is_catching_up() {
    for (role, is_catching_up) in [(Role::Station, true), (Role::Robot, false)] {
        let mut node = TestNode::start_with(role, |_| {});
        let answer = run_for_json(&node, "query --area valley");
        node.restart_daemon();
        let watch = format!("watch --area valley --once --cursor {}", answer["cursor"].as_str().unwrap());
        assert_eq!(run_for_json(&node, &watch)["catching_up"], is_catching_up);
        assert_eq!(run_cairn(&node, &watch).unwrap().contains("is catching up"), is_catching_up);
    }
}
