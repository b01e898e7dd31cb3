//! `cairn compare` as a user runs it.

use std::fs;
use std::path::Path;
use std::process::Command;

use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use cairn_testbed::run::{Cause, Run};
use cairn_testbed::scenario::Scenario;
use tempfile::TempDir;

const MARKUP: &str = "</title><script>alert(1)</script>";

/// Returns standard output on success, and standard error on failure.
fn run_compare(directory: &Path, arguments: &str) -> Result<String, String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_cairn"));
    command.current_dir(directory).args(["compare", "scenario"]).args(arguments.split_whitespace());
    let output = command.output().unwrap();
    let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    if output.status.success() { Ok(stdout) } else { Err(stderr) }
}

#[track_caller]
fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in: {text}");
}

#[test]
fn simulated_and_saved_runs_are_compared() {
    let directory = TempDir::new().unwrap();
    let directory = directory.path();
    let options = GenerateOptions {
        robots: 12,
        stations: 3,
        hours: 12.0,
        gb_per_day: 0.1,
        speed_m_per_s: 10.0,
        ..Default::default()
    };
    let mut scenario = generate_scenario(&options).unwrap();
    (scenario.settings.name, scenario.settings.model.kinds[0].name) = (MARKUP.into(), MARKUP.into());
    scenario.write(&directory.join("scenario")).unwrap();
    let read_file = |name: &str| fs::read_to_string(directory.join(name)).unwrap();

    assert_eq!(run_compare(directory, "--save-runs . --jobs 2").unwrap().matches("all hold").count(), 6);
    let page = read_file("comparison.html");
    assert_eq!(page.matches("&lt;script&gt;").count(), 3);
    assert_eq!(page.matches("<svg").count(), 4);
    assert!(["<script", "src=", "href=", "NaN"].iter().all(|text| !page.contains(text)));
    run_compare(directory, "--run utility --run archive-only --run epidemic --run cgr --run rapid --run prefetch")
        .unwrap();
    assert!(read_file("comparison.html") == page, "the page of the saved runs differs");

    let scenario = Scenario::load(&directory.join("scenario")).unwrap();
    let [utility, cgr] = ["utility", "cgr"]
        .map(|policy| Run::load(&scenario, &directory.join(policy)).unwrap().analysis.unwrap().overall.unwrap());
    assert!(utility.recall <= utility.volume_ceiling + 1e-9 && utility.volume_ceiling == cgr.volume_ceiling);
    assert!(utility.missed[&Cause::DemandNotPredicted] < cgr.missed[&Cause::DemandNotPredicted]);

    assert_contains(&run_compare(directory, "--run cgr").unwrap(), "saved share not checked");
    let rows = (0..scenario.observations.len()).map(|index| format!("{index},accepted,,1,\n"));
    let outcomes = "observation,status,saved_s,released_s,replicated_s\n".to_owned() + &rows.collect::<String>();
    fs::write(directory.join("cgr/outcomes.csv"), outcomes).unwrap();
    assert_contains(&run_compare(directory, "--run cgr --policy archive-only").unwrap_err(), "have violations");
    assert_contains(&read_file("comparison.html"), "promise 1 broken, saved share too low");
}

#[test]
fn unusable_output_is_refused_before_the_scenario_is_read() {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("notes.html"), "notes").unwrap();
    for (arguments, expected) in [
        ("--output notes.html", "is not a previous comparison"),
        ("--output missing/page.html", "cannot use output file missing/page.html"),
        ("--output .", "cannot use output file ."),
        ("--save-runs notes.html", "cannot use output directory"),
        ("--policy flood", "unknown variant `flood`"),
    ] {
        assert_contains(&run_compare(directory.path(), arguments).unwrap_err(), expected);
    }
    assert_eq!(fs::read_to_string(directory.path().join("notes.html")).unwrap(), "notes");
}
