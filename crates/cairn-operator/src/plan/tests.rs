use super::import::convert_plan;
use super::*;

const ION: ImportOptions =
    ImportOptions { format: PlanFormat::Ion, start: None, unix_times: false, return_rate_bps: 0, names: None };

/// Each expected row is `start end node_a node_b rate_ab_bps rate_ba_bps delay_ms`.
fn check_import(text: &str, options: &ImportOptions, expected: &[&str]) -> ImportedPlan {
    let plan = convert_plan(text, options).unwrap();
    let rows = plan.contacts.iter().map(|row| {
        let [name_a, name_b] = [row.node_a, row.node_b].map(|node| &plan.node_names[node.index()]);
        format!(
            "{} {} {name_a} {name_b} {} {} {}",
            row.start_s, row.end_s, row.rate_ab_bps, row.rate_ba_bps, row.delay_ms
        )
    });
    assert_eq!(rows.collect::<Vec<_>>(), expected);
    plan
}

fn check_refusal(text: &str, options: &ImportOptions, expected: &str) {
    let message = format!("{:#}", convert_plan(text, options).unwrap_err());
    assert!(message.contains(expected), "{message}");
}

fn count_notes(plan: &ImportedPlan, prefix: &str) -> usize {
    plan.notes.iter().filter(|(note, _)| note.starts_with(prefix)).map(|(_, count)| count).sum()
}

#[test]
fn ion_rates_are_bytes_and_references_accumulate() {
    let text = "m horizon +0\r\n@ +100\r\n@ +100\r\nA Contact\t+010 +30 1.1 2 1000 # octal\r\na contact +20 +40 2 4294967297 10 0.5";
    check_import(text, &ION, &["208 220 2 1.1 0 8000 0", "220 230 2 1.1 80 8000 0", "230 240 2 1.1 80 0 0"]);
}

#[test]
fn ion_range_applies_in_reverse_only_from_the_lower_node() {
    let text = "a range +0 +99 1 2 5\na range +0 +99 4 3 7\na contact +0 +9 2 1 1\na contact +1 +9 3 4 1\na contact +99 +109 1 2 1";
    let options = ImportOptions { return_rate_bps: 3, ..ION };
    check_import(text, &options, &["0 9 1 2 3 8 5000", "1 9 3 4 8 3 0", "99 109 1 2 8 3 0"]);
}

#[test]
fn ion_edits_apply_and_entries_that_are_not_passes_are_reported() {
    let text = "^ 1\na contact -1 -1 1 1 0\na contact 2038/01/19-03:14:07 2038/01/19-03:14:07 2 2 0 1.0\na contact 0 0 1 2 9
        a contact +0 +9 1 1 9\na contact +5 +5 1 2 9\na contact +0 +9 1 2 9\na contact +20 +29 1 2 9\na contact +0 +9 1 3 9
        c contact +0 1 2 2\nd contact +20 1 2\nd contact * 1 3";
    assert_eq!(count_notes(&check_import(text, &ION, &["0 9 1 2 16 0 0"]), "dropped"), 7);
}

#[test]
fn ion_absolute_times_set_the_start() {
    let absolute = "a contact 2027/07/01-00:01:00 2027/07/01-00:02:00 1 2 1";
    assert_eq!(check_import(absolute, &ION, &["0 60 1 2 8 0 0"]).start, "2027-07-01T00:01:00Z".parse().ok());
    let (mixed, expected) = (format!("{absolute}\na contact +0 +9 1 2 1"), ["0 9 1 2 8 0 0", "60 120 1 2 8 0 0"]);
    check_refusal(&mixed, &ION, "line 2: time \"+0\": the file mixes");
    check_import(&format!("@ 2027/07/01-00:00:00\n{mixed}"), &ION, &expected);
    check_import(&mixed, &ImportOptions { start: "2027-07-01T00:00:00Z".parse().ok(), ..ION }, &expected);
}

#[test]
fn ion_combined_files_reset_references_and_open_ends() {
    let contacts = "@ +500\n@ 0\na contact +1 +9 1 2 1\na contact +20 -1 1 2 1\n";
    let expected = ["1 9 1 2 8 0 0", "20 2147483647 1 2 8 0 0"];
    let sections = format!(
        "## begin ltpadmin\na widget 7\n## end ltpadmin\n## begin ionadmin \n1 1 ''\n{contacts}## end ionadmin"
    );
    check_import(&sections, &ION, &expected);
    let options = ImportOptions { start: "2038-01-19T03:00:00Z".parse().ok(), ..ION };
    check_import(contacts, &options, &["1 9 1 2 8 0 0", "20 847 1 2 8 0 0"]);
    check_import(&format!("{contacts}a span 1 32 'udplso x'\na scheme ipn 'ipnfw' 'ipnadminep'"), &ION, &expected);
}

#[test]
fn ion_ignores_a_contact_that_overlaps_an_earlier_line() {
    let text = "a contact +10 +20 1 2 1\na contact +0 +15 1 2 9\na contact +20 +30 1 2 2\na contact +0 +5 1 2 0\na contact +0 +5 1 2 3";
    let plan = check_import(text, &ION, &["0 5 1 2 24 0 0", "10 20 1 2 8 0 0", "20 30 1 2 16 0 0"]);
    assert_eq!(count_notes(&plan, "dropped: contacts that overlap"), 1);
}

#[test]
fn ion_errors_name_the_line_and_value() {
    check_refusal("\na contact +08 +9 1 2 1", &ION, "line 2: time \"+08\"");
    check_refusal("a contact +0 +9 1 2 4294967296", &ION, "rate in bytes per second \"4294967296\"");
    check_refusal("a contact +0 +9 1 2", &ION, "line 1: expected");
    check_refusal("a contcat +0 +9 1 2 1", &ION, "\"contcat\"");
    check_refusal("{\"contacts\": []}", &ION, "--format");
}

#[test]
fn hdtn_units_and_overlaps() {
    let options = ImportOptions { format: PlanFormat::Hdtn, ..ION };
    let text = r#"{"contacts": [
        {"source": 1, "dest": "2", "endTime": 20, "rateBitsPerSec": "500", "owlt": 1},
        {"source": 1, "dest": 2, "startTime": 10, "endTime": 30, "rateBitsPerSec": 500, "owlt": 1},
        {"source": 2, "dest": 1, "startTime": 0, "endTime": 30, "rate": 3},
        {"source": 1, "dest": 3, "startTime": 5, "endTime": 6, "rateBitsPerSec": 0, "rate": 7},
        {"source": 1, "dest": 3, "startTime": 9, "endTime": 8}]}"#;
    let plan = check_import(text, &options, &["0 30 1 2 500 3000000 1000", "5 6 1 3 1000000000 0 0"]);
    assert_eq!(["merged", "dropped", "warning"].map(|prefix| count_notes(&plan, prefix)), [1, 1, 1]);
    check_refusal(&text.replace("\"500\"", "-5"), &options, "contacts[0]: rateBitsPerSec \"-5\"");

    let unix = r#"{"contacts": [{"source": 1, "dest": 2, "startTime": 1814400000, "endTime": 1814400060, "rate": 1}]}"#;
    check_refusal(unix, &options, "--unix-times");
    let plan = check_import(unix, &ImportOptions { unix_times: true, ..options }, &["0 60 1 2 1000000 0 0"]);
    assert_eq!(plan.start, "2027-07-01T00:00:00Z".parse().ok());
}

#[test]
fn names_take_numbers_as_spreadsheets_write_them() {
    let directory = tempfile::tempdir().unwrap();
    let [plan_path, names_path] = ["plan.ionrc", "names.csv"].map(|name| directory.path().join(name));
    std::fs::write(&plan_path, "a contact +0 +9 1 2 1000\na contact +0 +9 2 3.0 1000").unwrap();
    std::fs::write(&names_path, "number,node\n1.0,north\n2E+00,relay\n3.0,south").unwrap();
    let plan = import_plan(&plan_path, &ImportOptions { names: Some(names_path), ..ION }).unwrap();
    assert_eq!(plan.node_names, ["north", "relay", "south"]);
}
