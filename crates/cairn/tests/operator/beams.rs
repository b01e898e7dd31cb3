//! Beams, from an operator's table to the signed plan.

use crate::workspace::{CONTACT_HEADER, Workspace};

const BEAM_HEADER: &str = "satellite,down_bps,is_multicast\n";

/// Returns the command that publishes a pass of `one` over both robots, which overlap for half of it.
fn create_workspace() -> (Workspace, String) {
    let workspace = Workspace::new();
    let nodes =
        "ann,robot\nbob,robot\none,satellite\ntwo,satellite\nnorth,station\nsouth,station\n".replace('\n', ",1e9\n");
    workspace.write_file("nodes.csv", format!("node,role,storage_bytes\n{nodes}"));
    workspace.run_command("fleet init");
    workspace.run_command("fleet add --from nodes.csv");
    let rows = ["0,300,ann,one", "100,400,one,bob", "0,400,one,north", "0,400,two,south"];
    workspace.write_file(
        "contacts.csv",
        CONTACT_HEADER.to_owned() + &rows.map(|row| format!("{row},2e6,2e6,full,1,0\n")).concat(),
    );
    let start = jiff::Timestamp::from_second(jiff::Timestamp::now().as_second() + 600).unwrap();
    (workspace, format!("plan publish contacts.csv --start {start} --offline"))
}

fn read_row(workspace: &Workspace, node: &str) -> String {
    let report = workspace.run_command("plan show");
    report.lines().find(|line| line.starts_with(node)).unwrap().trim_end().to_owned()
}

#[test]
fn beams_are_assessed_shown_kept_and_removed() {
    let (workspace, publish) = create_workspace();
    workspace.write_file("beams.csv", format!("{BEAM_HEADER}one,2500000,true\n"));
    let report = workspace.run_command(&format!("{publish} --beams beams.csv"));
    for expected in ["1, of which 1 with multicast; changed", "1250000 bit/s, for 2 robots on one", "0.75"] {
        assert!(report.contains(expected), "{report}");
    }
    assert!(read_row(&workspace, "one").ends_with("2500000 bit/s, multicast"));

    let warnings = workspace.read_warnings(&publish);
    assert!(warnings.contains("no beam, so each robot gets its contact's rate: \"two\""), "{warnings}");
    workspace.run_command("plan show --beams-output signed.csv");
    assert_eq!(workspace.read_file("signed.csv"), workspace.read_file("beams.csv"));

    workspace.write_file("beams.csv", BEAM_HEADER);
    assert!(workspace.run_command(&format!("{publish} --beams beams.csv")).contains("none; changed"));
    assert!(!workspace.run_command("plan show").contains("BEAM"));
    assert!(!workspace.run_command(&publish).contains("beam"));
}

#[test]
fn wrong_names_and_units_are_refused() {
    let (workspace, publish) = create_workspace();
    for (row, expected) in [
        ("ann,8e6,true", "beams.csv, line 2: satellite \"ann\" does not have the role satellite"),
        ("three,8e6,true", "satellite \"three\" is not in the manifest"),
        ("one,8.2,true", "down_bps \"8.2\" is not a non-negative whole number"),
        ("one,8,true", "the beam of \"one\" has down_bps 8, below 8000; the unit is bit/s"),
        ("one,8200,true", "has down_bps 8200, against 2000000 for one of its robots; the unit is bit/s"),
    ] {
        workspace.write_file("beams.csv", format!("{BEAM_HEADER}{row}\n"));
        workspace.assert_refused(&format!("{publish} --beams beams.csv"), expected);
    }
    workspace.assert_refused("plan show", "there is no plan yet");
    workspace.run_command(&format!("{publish} --beams beams.csv --force"));
    workspace.run_command(&publish);
    assert!(read_row(&workspace, "one").ends_with("8200 bit/s, multicast"));
}
