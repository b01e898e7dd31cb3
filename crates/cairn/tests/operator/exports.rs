//! What an export selects and marks, and a corrupt payload among its rows.

use std::fs;
use std::os::unix::fs::FileExt;

use cairn_client::{Client, PutParameters};
use cairn_node::config::{Config, Scope};
use futures_util::StreamExt;
use jiff::Timestamp;

use crate::restarts::start_fleet;
use crate::workspace::Workspace;

#[test]
fn export_includes_the_day_of_its_last_date_and_marks_unconfirmed_observations() {
    let workspace = Workspace::new();
    let _processes = start_fleet(&workspace);
    let times =
        ["2025-07-30T23:59:59.999Z", "2025-07-31T00:00:00Z", "2025-07-31T23:59:59.999Z", "2025-08-01T00:00:00Z"];
    let ids = times.map(|time| workspace.put_observation("rover", time.parse().unwrap()));
    ids.iter().for_each(|id| workspace.wait_until_saved("north", id));
    workspace.run_command(&format!("fleet revoke rover --cutoff {}", Timestamp::now()));
    workspace.run_command(&format!("fleet confirm rover {}", ids[1]));
    workspace.run_command("fleet publish --config north");

    let export = "export --partial --since 2025-07-31 --until 2025-07-31 --config north";
    let text = workspace.run_command(&format!("{export} --format geojsonseq"));
    let rows = text.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    let marks = rows.map(|row| (row["id"].as_str().unwrap().to_owned(), row["properties"]["is_unconfirmed"].as_bool()));
    let expected = [(ids[1].clone(), Some(false)), (ids[2].clone(), Some(true))];
    assert_eq!(std::collections::BTreeMap::from_iter(marks), expected.into());
    let text = workspace.run_command(export);
    assert!(text.contains(",is_unconfirmed\n") && text.matches(",true\n").count() == 1, "{text}");
    assert_eq!(workspace.request_json("north", &format!("get {}", ids[2]))["is_unconfirmed"], true);
    for time in ["25-07-31", "14:30:00"] {
        workspace.assert_refused(&format!("export --until {time} --config north"), "expected a time");
    }
}

#[test]
fn export_finishes_although_its_download_of_a_corrupt_payload_makes_the_station_catch_up() {
    const ROW_COUNT: usize = 2100;
    let workspace = Workspace::new();
    let [_north, south, rover] = start_fleet(&workspace);
    let captured_at: Timestamp = "2025-07-31T01:02:03Z".parse().unwrap();
    let corrupt_id = workspace.put_observation("rover", captured_at);
    workspace.wait_until_saved("north", &corrupt_id);
    let config = Config::load(&workspace.0.path().join("rover/node.toml")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let token = config.api.find_token(Scope::Write).unwrap();
        let client = Client::new(&format!("http://{}", config.api.listen), token).unwrap();
        let parameters = PutParameters::new("terrain_scan", 60.0, 20.0, captured_at);
        let puts = futures_util::stream::iter(1..ROW_COUNT)
            .map(|index| client.put_observation(&parameters, "text/plain", index.to_string()));
        puts.buffer_unordered(32).for_each(async |result| drop(result.unwrap())).await;
    });
    workspace.wait_until("rover", "status", |status| status["backlog"]["count"] == 0);
    workspace.wait_until("north", "status", |status| status["catching_up"] == false);
    drop((south, rover));
    let path = workspace.0.path().join("north/data/segments/00000000");
    let pattern = captured_at.to_string().repeat(10);
    let offset = fs::read(&path).unwrap().windows(pattern.len()).position(|bytes| bytes == pattern.as_bytes()).unwrap();
    fs::File::options().write(true).open(path).unwrap().write_all_at(b"x", offset as u64).unwrap();

    workspace.assert_refused("export -o all.csv --payloads payloads --config north", &corrupt_id);
    assert_eq!(workspace.read_file("all.csv").lines().count(), 1 + ROW_COUNT);
}
