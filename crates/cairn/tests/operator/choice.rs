//! `cairn plan choose`, from files to a signed plan.

use crate::workspace::Workspace;

const CHOOSE: &str = "plan choose --windows windows.csv --sites sites.csv --output contacts.csv";
const SITES: &str = "node,role,storage_bytes,lat,lon\nann,robot,1e9,68,20\nbob,robot,1e9,68.1,20\n\
    north,station,1e9,78,15\nsouth,station,1e9,-72,2\n";

/// For 12 hours, one of 20 satellites passes the robots every ten minutes, and then each station.
fn format_windows(format_time: impl Fn(i64) -> String) -> String {
    let rows = (0..72).flat_map(|index| {
        [("ann", 0), ("bob", 10), ("north", 100), ("south", 300)].map(|(site, offset_s)| {
            let [start, end] = [0, 400].map(|time_s| format_time(600 * index + offset_s + time_s));
            format!("{start},{end},{site},relay-{},2000000,2000000\n", index % 20)
        })
    });
    format!("start_s,end_s,node_a,node_b,rate_ab_bps,rate_ba_bps\n{}", rows.collect::<String>())
}

fn create_workspace() -> Workspace {
    let workspace = Workspace::new();
    workspace.write_file("sites.csv", SITES);
    workspace.write_file("windows.csv", format_windows(|time_s| time_s.to_string()));
    workspace
}

#[test]
fn chosen_plan_is_shown_signed_and_revised() {
    let workspace = create_workspace();
    let command = format!("{CHOOSE} --backbone-mbps 100");
    let report = workspace.run_command(&format!("{command} --picture plan.svg"));
    let group: Vec<_> =
        report.lines().nth(1).unwrap().split("  ").map(str::trim).filter(|cell| !cell.is_empty()).collect();
    assert_eq!([group[2], group[5], group[6], group[9]], ["2", "100%", "0.220 / 0.220", "2"], "{report}");
    assert!(["group 1", "north", "<circle"].iter().all(|text| workspace.read_file("plan.svg").contains(text)));
    let expected = workspace.read_file("contacts.csv");

    let satellites: String = (0..20).map(|index| format!("relay-{index},satellite,1e9,,\n")).collect();
    workspace.write_file("sites.csv", format!("{SITES}{satellites}"));
    workspace.run_command("fleet init");
    workspace.run_command("fleet add --from sites.csv");
    let start: jiff::Timestamp = jiff::Timestamp::from_second(jiff::Timestamp::now().as_second() + 3600).unwrap();
    workspace.run_command(&format!("plan publish contacts.csv --start {start} --offline"));
    assert!(workspace.try_command(&command).unwrap_err().contains("pass --start to keep the contacts"));

    workspace.write_file(
        "windows.csv",
        format_windows(|time_s| (start + jiff::SignedDuration::from_secs(time_s)).to_string()),
    );
    assert!(workspace.run_command(&format!("{command} --fresh")).contains(&format!("--start {start}")));
    assert_eq!(workspace.read_file("contacts.csv"), expected);
    let report = workspace.run_command(&command);
    assert!(report.contains(" unchanged, 0 changed, 0 added, 0 removed"), "{report}");

    let used: Vec<_> =
        expected.lines().filter(|line| line.contains(",ann,")).map(|line| line.split(',').nth(3).unwrap()).collect();
    workspace.run_command(&format!("fleet revoke {} --cutoff {}", used[0], jiff::Timestamp::now()));
    let report = workspace.run_command(&format!("{command} --exclude {}", used[1]));
    assert!(report.contains("0.220 / 0.220"), "{report}");
    assert!(used[..2].iter().all(|name| !workspace.read_file("contacts.csv").contains(&format!(",{name},"))));
}

#[test]
fn beams_come_from_a_file_or_from_the_signed_plan() {
    let workspace = create_workspace();
    let command = format!("{CHOOSE} --beams beams.csv");
    for (rows, expected) in
        [("ann,1e6", "is a robot or station of --sites"), ("Relay 1,1e6", "have no window: \"Relay 1\"")]
    {
        workspace.write_file("beams.csv", format!("satellite,down_bps\n{rows}\n"));
        workspace.assert_refused(&command, expected);
    }
    workspace.write_file("beams.csv", "satellite,down_bps\nrelay-3,1e6\nrelay-4,1e6\nrelay-20,1e6\n");
    assert!(workspace.read_warnings(&command).contains("have no window: \"relay-20\""));
    let expected = workspace.read_file("contacts.csv");

    let satellites: String = (0..=20).rev().map(|index| format!("relay-{index},satellite,1e9,,\n")).collect();
    workspace.write_file("nodes.csv", format!("{SITES}{satellites}"));
    workspace.run_command("fleet init");
    workspace.run_command("fleet add --from nodes.csv");
    let start = jiff::Timestamp::now();
    workspace.run_command(&format!("plan publish contacts.csv --beams beams.csv --start {start} --offline"));
    assert!(workspace.run_command(&format!("{CHOOSE} --fresh")).contains("for the 2 beams of the signed plan"));
    assert_eq!(workspace.read_file("contacts.csv"), expected);
}

#[test]
fn bad_or_infeasible_input_names_the_row_or_the_limit() {
    let windows = format_windows(|time_s| time_s.to_string());
    for (extra_window, extra_site, options, expected) in [
        ("0,400,anne,relay-1,2e6,2e6\n", "", "", ["line 290", "\"anne\" is not a robot or station of --sites"]),
        ("100,500,ann,relay-0,2e6,2e6\n", "", "", ["line 290", "overlaps the same pair's on line 2"]),
        ("2027-07-01T00:00Z,2027-07-01T00:05Z,ann,relay-0,2e6,2e6\n", "", "", ["line 290", "needs --start"]),
        ("5e6,6e6,ann,relay-0,2e6,2e6\n", "", "", ["span 6000000 s", "4000000 s"]),
        ("", "cat,robot,1e9,95,20\n", "", ["line 6", "95"]),
        ("", "cat,robot,1e9,68,20\n", "", ["\"cat\" gets no pass", "--min-contact-s 180"]),
        ("", "", "--robot-duty-cycle 0.05", ["--robot-duty-cycle 0.05 is below the 0.070", "--max-gap-s 2400"]),
        (
            "",
            "",
            "--robot-duty-cycle 0.6 --robot-channels 1 --max-gap-s 300 --min-contact-s 300",
            ["exceeds --max-gap-s 300, because --robot-channels 1", "--force"],
        ),
        ("", "", "--exclude relay-20", ["--exclude \"relay-20\"", "neither a site nor a satellite"]),
    ] {
        let workspace = create_workspace();
        workspace.write_file("windows.csv", format!("{windows}{extra_window}"));
        workspace.write_file("sites.csv", format!("{SITES}{extra_site}"));
        let message = workspace.try_command(format!("{CHOOSE} {options}").trim()).unwrap_err();
        assert!(expected.iter().all(|text| message.contains(text)), "{message}");
        assert!(!workspace.0.path().join("contacts.csv").exists());
    }
    let warnings = create_workspace().read_warnings(&format!("{CHOOSE} --robot-duty-cycle 0.5 --robot-channels 1"));
    assert!(warnings.contains("--robot-channels 1 leaves a robot a duty cycle of only"), "{warnings}");
}
