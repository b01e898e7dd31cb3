//! Loading, validation and writing of scenario directories.

use cairn_model::plan::Beam;
use cairn_testbed::scenario::{Availability, FaultKind, Scenario};

use crate::fixture::*;

#[test]
fn scenario_survives_a_round_trip() {
    let faults = "1,2,kill,north,,\n1,,pause,rover,,\n3,4,wipe,south,,\n5,6,rollback,scout,,4.5\n1,2,link_down,relay,north,\n\
                  1,2,link_slow,relay,,0.125\n0,,clock_skew,scout,,-600\n9,,corrupt,island,,3";
    let scenario = load_scenario(&[
        add_fault(faults),
        ("nodes.csv", "", "\"=1+\"\"a\"\", b\",robot,1000"),
        ("visits.csv", "", "scout,basin,,,7\nscout,basin,1,2,"),
    ])
    .unwrap();
    assert_eq!(scenario.faults[4].kind, FaultKind::LinkDown { peer: Some(NORTH) });
    let directory = tempfile::tempdir().unwrap();
    scenario.write(directory.path()).unwrap();
    assert_eq!(format!("{:?}", Scenario::load(directory.path()).unwrap()), format!("{scenario:?}"));
    assert!(std::fs::read_to_string(directory.path().join("nodes.csv")).unwrap().contains("\"'=1+"));
}

#[test]
fn beams_are_optional_checked_and_published() {
    let directory = tempfile::tempdir().unwrap();
    load_scenario(&[]).unwrap().write(directory.path()).unwrap();
    let load_with = |text: &str| {
        std::fs::write(directory.path().join("beams.csv"), text).unwrap();
        Scenario::load(directory.path())
    };
    let header = "satellite,down_bps,is_multicast";
    for (row, expected) in [
        ("rover,1e6,true", "line 2: satellite \"rover\" does not have the role satellite"),
        ("relai,1e6,true", "line 2: satellite \"relai\" is not in nodes.csv"),
        ("relay,0,true", "line 2: down_bps \"0\" is not positive"),
        ("relay,1e6,", "line 2: is_multicast \"\" is not one of true, false"),
        ("relay,1e6,1\nrelay,2e6,1", "line 3: satellite \"relay\" already has a beam on line 2"),
    ] {
        assert_error(load_with(&format!("{header}\n{row}")), expected);
    }
    assert_error(load_with("satellite,down_bps,Has multicast\nrelay,1e6,1"), "name it is_multicast");
    assert!(!load_with("node;Down bps\nrelay;8 200 000").unwrap().beams[&RELAY].is_multicast);

    load_with(&format!("{header}\nrelay,8200000,TRUE")).unwrap().write(directory.path()).unwrap();
    let scenario = Scenario::load(directory.path()).unwrap();
    let expected = Some(Beam { down_bps: 8_200_000, is_multicast: true });
    assert_eq!(scenario.to_published_plan().get_beam(RELAY), expected);
    assert_eq!([ROVER, NORTH].map(|receiver| scenario.find_beam(RELAY, receiver)), [expected, None]);
    Scenario { beams: Default::default(), ..scenario }.write(directory.path()).unwrap();
    assert!(Scenario::load(directory.path()).unwrap().beams.is_empty());
}

#[test]
fn probability_of_a_visit_is_optional_and_checked() {
    let load_with = |text: &str| {
        load_scenario(&[
            ("visits.csv", "entry_s", "entry_s,probability"),
            ("visits.csv", ",1000", &format!(",1000,{text}")),
        ])
    };
    let directory = tempfile::tempdir().unwrap();
    for (text, expected) in [("0.25", Some(0.25)), ("", None)] {
        load_with(text).unwrap().write(directory.path()).unwrap();
        assert_eq!(Scenario::load(directory.path()).unwrap().visits[0].notice.unwrap().probability, expected);
    }
    assert_error(load_with("0"), "visits.csv, line 2: probability \"0\" is not positive");
    assert_error(load_with("80"), "visits.csv, line 2: probability \"80\" is outside 0 to 1");
}

#[test]
fn scenario_converts_to_core_types() {
    let scenario = load_scenario(&[("scenario.toml", "'2030-06-01T12:00:00Z'", "1970-01-01T02:00:00+01:00")]).unwrap();
    let fleet = scenario.to_fleet();
    assert_eq!((fleet.created_at, fleet.cycle_ms, fleet.model.kinds[0].name.as_str()), (3_600_000, 500_000, "scan"));
    let contact = scenario.to_contact_plan().contacts()[RELAY_ISLAND as usize];
    assert_eq!((contact.end_at, contact.node_b, contact.is_half_duplex), (4_550_500, ISLAND, true));
}

#[test]
fn working_periods_exclude_overlapping_outages() {
    let faults = "10,30,kill,north,,\n20,25,pause,south,,\n40,50,link_down,south,north,\n60,70,link_slow,south,,0.5\n90,,wipe,south,,";
    let scenario = load_scenario(&[add_fault(faults)]).unwrap();
    let availability = Availability::new(&scenario, &[(NORTH, 30.0..32.0)]);
    assert_eq!(availability.list_working_periods(&scenario.contacts[0]), [0.0..10.0, 32.0..40.0, 50.0..90.0]);
    assert_eq!(availability.get_rate_factor(&scenario.contacts[0], 50.0..90.0), 0.5);
}

#[test]
fn errors_name_the_file_line_column_and_value() {
    let cases = [
        (("scenario.toml", "5000", "-1"), ": duration_s -1 is outside"),
        (("scenario.toml", "= 9", "= 16"), ": cell_resolution 16 is outside"),
        (("scenario.toml", "00Z", "00"), ": start \"2030-06-01T12:00:00\" is not a time with a UTC offset"),
        (("scenario.toml", "= 1000", "= nan"), ": half_life_s NaN of kind \"scan\""),
        (("nodes.csv", "rover", "scout"), ", line 3: node \"scout\" is already defined on line 2"),
        (("nodes.csv", "satellite", "balloon"), ", line 4: role \"balloon\" is not one of robot, satellite, station"),
        (("nodes.csv", "role", "type"), ", line 1: the header row lacks role"),
        (("contacts.csv", "100,200", "100,100"), ", line 3: end_s \"100\" is not after start_s 100"),
        (("contacts.csv", "300,400", "50,400"), ", line 4: start_s \"50\" is before the previous row's 100"),
        (("contacts.csv", "south,island", "south,north"), ", line 7: start_s \"1500\" starts a contact that overlaps"),
        (("contacts.csv", "scout,relay", "scout,moon"), ", line 3: node_b \"moon\" is not in nodes.csv"),
        (("contacts.csv", "0.01", "5"), ", line 3: loss \"5\" is outside 0 to 1"),
        (("observations.csv", "70.01", "91"), ", line 2: lat \"91\" is outside -90 to 90"),
        (("observations.csv", "20.05", "NaN"), ", line 2: lon \"NaN\" is not a finite number"),
        (("observations.csv", "0,scout,hole", "9,scout,hole"), ", line 3: time_s \"0\" is before"),
        (("observations.csv", "scout", "relay"), ", line 2: robot \"relay\" does not have the role robot"),
        (("observations.csv", "hole", "crack"), ", line 2: kind \"crack\" is not in scenario.toml"),
        (("observations.csv", "0.5", "0"), ", line 3: importance \"0\" is not positive"),
        (("observations.csv", "200000", "5000000000"), ", line 2: size_bytes \"5000000000\" is too large"),
        (("visits.csv", "basin", "ridge"), ", line 2: area \"ridge\" is not in areas.geojson"),
        (("visits.csv", "990", ""), ", line 2: expected_s \"\" is empty, but declared_s is not"),
        (add_fault("1,2,rollback,north,,"), ", line 2: value \"\" is not a finite number"),
        (add_fault("1,2,kill,north,south,"), ", line 2: peer \"south\" applies only to"),
        (("areas.geojson", "FeatureCollection", "Point"), ": "),
    ];
    for (edit, expected) in cases {
        assert_error(load_scenario(&[edit]), &format!("{}{expected}", edit.0));
    }
}

fn load_with_table(name: &str, text: &str) -> anyhow::Result<Scenario> {
    let directory = tempfile::tempdir().unwrap();
    load_scenario(&[]).unwrap().write(directory.path()).unwrap();
    std::fs::write(directory.path().join(name), text).unwrap();
    Scenario::load(directory.path())
}

#[test]
fn times_that_may_have_digit_groups_are_rejected_in_every_table() {
    for (name, text) in [
        ("faults.csv", "start_s,end_s,fault,node,peer,value\n3.600,,kill,north,,"),
        ("faults.csv", "start_s;end_s;fault;node;peer;value\n0;;clock_skew;north;;3,600"),
        ("visits.csv", "robot,area,declared_s,expected_s,entry_s\nscout,basin,,,3.600"),
        (
            "observations.csv",
            "time_s;robot;kind;lat;lon;radius_m;importance;size_bytes\n3,600;scout;scan;70.01;20.05;9;1;9",
        ),
    ] {
        assert_error(load_with_table(name, text), "write 3.6000 or 3600");
        let scenario = load_with_table(name, &text.replace("600", "1250")).unwrap();
        let directory = tempfile::tempdir().unwrap();
        scenario.write(directory.path()).unwrap();
        assert_eq!(format!("{:?}", Scenario::load(directory.path()).unwrap()), format!("{scenario:?}"));
    }
}

#[test]
fn rows_with_empty_fields_above_the_header_are_rejected() {
    for (name, text) in [
        ("faults.csv", "10,20,kill,north,,\nstart_s,end_s,fault,node,peer,value\n"),
        ("visits.csv", "rover,basin,,,7\nrobot,area,declared_s,expected_s,entry_s\nscout,basin,1,2,\n"),
        ("visits.csv", "rover,basin,1,2,\nrobot,area,declared_s,expected_s,entry_s\nscout,basin,,,7\n"),
    ] {
        assert_error(load_with_table(name, text), "line 1: this data row precedes the header");
    }
}
