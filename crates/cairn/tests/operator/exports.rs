//! What an export selects, and how it marks the observations of a revoked robot.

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
