//! Writing and loading of run directories.

use std::fs;

use cairn_testbed::run::{Report, Run, check_output_directory};

use crate::fixture::*;

#[test]
fn run_survives_a_round_trip() {
    let mut builder = HistoryBuilder::with_saved_observation(&[]);
    builder.get_recorder(ISLAND).record_downtime(4000.0..f64::INFINITY);
    let (scenario, run) = builder.finish_with_answer(&[0, 1]);
    assert_eq!(run.evidence.as_ref().unwrap().copies.len(), 5);
    assert_eq!(Run::load(&scenario, write_run(&scenario, &run).path()).unwrap(), run);
}

#[test]
fn scaled_ranges_stay_adjacent_and_end_at_the_unscaled_size() {
    let mut builder = HistoryBuilder::new(&[]);
    builder.history.settings.payload_scale = 0.01;
    for (start_s, range) in [(101.0, 0..1999), (103.0, 1999..3000)] {
        builder.get_recorder(RELAY).record_arrival(create_arrival(start_s, SCOUT_RELAY, SCOUT, 1, range));
    }
    builder.get_recorder(SCOUT).record_wire_bytes(SCOUT_RELAY, SCOUT, 4000);
    let (_, run) = builder.finish_with_answer(&[]);
    let ranges: Vec<_> = run.transfers.unwrap().into_iter().map(|transfer| transfer.range).collect();
    assert_eq!(ranges, [0..199_900, 199_900..300_001]);
    assert_eq!((run.links[2].wire_bytes, run.links[2].new_payload_bytes), (400_000, 300_000));
}

#[test]
fn output_replaces_only_a_previous_run() {
    let (scenario, mut run) = HistoryBuilder::new(&[]).finish_with_answer(&[]);
    let previous = write_run(&scenario, &run);
    fs::write(previous.path().join("notes.txt"), "text").unwrap();
    run.transfers = None;
    let report = Report::compute(&scenario, &run);
    run.write(&scenario, &report, previous.path()).unwrap();
    assert!(previous.path().join("notes.txt").exists() && !previous.path().join("transfers.csv").exists());

    let unrelated = write_scenario(&[]);
    assert_error(run.write(&scenario, &report, unrelated.path()), "does not hold a previous run");
    assert!(!unrelated.path().join("report.json").exists());
    assert_error(check_output_directory(&unrelated.path().join("nodes.csv")), "cannot use output directory");
    check_output_directory(&unrelated.path().join("new")).unwrap();
}

#[test]
fn malformed_run_files_are_named() {
    let cases = [
        ("outcomes.csv", "1,unknown,,,\n", "", "outcomes.csv has no row for observation 1"),
        ("outcomes.csv", "1,unknown", "2,unknown", "outcomes.csv, line 3: observation \"2\" is not below"),
        ("links.csv", "1,scout", "1,rover", "links.csv, line 4: sender \"rover\" is not a node of contact 1"),
        ("answers.jsonl", "[]", "[7]", "answers.jsonl, line 1: observation 7 is not below"),
        ("answers.jsonl", "\"visit\":0", "\"visit\":3", "visit 3 is not an entry"),
    ];
    let (scenario, run) = HistoryBuilder::new(&[]).finish_with_answer(&[]);
    for (name, old, new, expected) in cases {
        let directory = write_run(&scenario, &run);
        let path = directory.path().join(name);
        fs::write(&path, fs::read_to_string(&path).unwrap().replace(old, new)).unwrap();
        assert_error(Run::load(&scenario, directory.path()), expected);
    }
}
