use std::path::Path;

use clap::Parser;
use geo::Contains;
use serde_json::json;

use super::*;
use crate::scenario::FaultKind;

/// 2027-01-01T00:00:00Z.
const EPOCH: i64 = 1_798_761_600_000;

fn parse_options(arguments: &str) -> Result<GenerateOptions> {
    Ok(GenerateOptions::try_parse_from(["generate"].into_iter().chain(arguments.split_whitespace()))?)
}

fn generate_with(arguments: &str) -> Scenario {
    generate_scenario(&parse_options(arguments).unwrap()).unwrap()
}

/// Counts the entries after warm-up into an area that another robot has observed.
fn count_scored_entries(scenario: &Scenario) -> usize {
    let entries = scenario.visits.iter().filter(|visit| visit.entry_s >= Some(scenario.settings.warmup_s));
    let scored = entries.filter(|visit| {
        let earlier = scenario.observations.iter().take_while(|observation| Some(observation.time_s) < visit.entry_s);
        let mut positions = earlier.filter(|observation| observation.robot != visit.robot).map(|other| other.position);
        positions
            .any(|position| scenario.areas[visit.area].geometry.contains(&Point::new(position.lon(), position.lat())))
    });
    scored.count()
}

/// Writes 24 polar orbits, and a grid of 800 km² areas that share one name and straddle the antimeridian.
fn write_input_files(directory: &Path) -> String {
    let build_orbit = |index: u32| {
        json!({"NORAD_CAT_ID": index + 1, "EPOCH": "2027-01-01T00:00:00", "MEAN_MOTION": 14.2, "ECCENTRICITY": 0.0001,
            "INCLINATION": 87, "RA_OF_ASC_NODE": index % 4 * 45, "ARG_OF_PERICENTER": 0, "MEAN_ANOMALY": index * 15,
            "EPHEMERIS_TYPE": 0, "CLASSIFICATION_TYPE": "U", "ELEMENT_SET_NO": 999, "REV_AT_EPOCH": 1, "BSTAR": 0,
            "MEAN_MOTION_DOT": 0, "MEAN_MOTION_DDOT": 0})
    };
    let orbits: serde_json::Value = (0..24).map(build_orbit).collect();
    std::fs::write(directory.join("orbits.json"), orbits.to_string()).unwrap();
    let build_feature = |index: u32| {
        let [west, east] = [0, 1].map(|side| (f64::from(index % 6 + side) * 0.75 + 358.0) % 360.0 - 180.0);
        let [south, north] = [0, 1].map(|side| 68.0 + f64::from(index / 6 + side) * 0.25);
        let ring = [[west, south], [west, north], [east, north], [east, south], [west, south]];
        json!({"type": "Feature", "properties": {"name": "Creek"}, "geometry": {"type": "Polygon", "coordinates": [ring]}})
    };
    let collection = json!({"type": "FeatureCollection", "features": (0..36).map(build_feature).collect::<Vec<_>>()});
    std::fs::write(directory.join("input.geojson"), collection.to_string()).unwrap();
    format!("--orbits {0}/orbits.json --areas {0}/input.geojson", directory.display())
}

#[test]
fn scenario_is_reproducible_and_loads_unchanged() {
    let (directory, arguments) = (tempfile::tempdir().unwrap(), "--robots 30 --hours 3 --station-outage-hours 1");
    generate_with(arguments).write(directory.path()).unwrap();
    let (loaded, expected) = (Scenario::load(directory.path()).unwrap(), generate_with(arguments));
    assert_eq!((&loaded.settings, &loaded.nodes, loaded.faults.len()), (&expected.settings, &expected.nodes, 12));
    assert!(loaded.contacts == expected.contacts && loaded.visits == expected.visits);
    assert!(loaded.observations == expected.observations);
    assert!(generate_with(&format!("{arguments} --seed 2")).observations != expected.observations);
    assert!(
        generate_with(&format!("{arguments} --duplex half --unannounced-share 1")).observations
            == expected.observations
    );
}

#[test]
fn default_passes_last_three_to_eight_minutes_at_an_uplink_load_near_084() {
    let scenario = generate_with("--robots 12 --hours 24");
    let mut capacity_bytes = 0.0;
    for robot in scenario.iter_role(Role::Robot) {
        let mut previous_end_s = 0.0;
        for contact in scenario.contacts.iter().filter(|contact| contact.has_node(robot)) {
            assert!((180.0..=480.0).contains(&(contact.end_s - contact.start_s)), "{contact:?}");
            assert!((0.0..=2400.0).contains(&(contact.start_s - previous_end_s)), "{contact:?}");
            capacity_bytes += (contact.end_s - contact.start_s) * contact.get_rate_bps(robot) as f64 / 8.0;
            previous_end_s = contact.end_s;
        }
    }
    let offered_bytes: f64 = scenario.observations.iter().map(|observation| f64::from(observation.size_bytes)).sum();
    assert!((offered_bytes / 48e9 - 1.0).abs() < 0.03, "{offered_bytes}");
    assert!((offered_bytes / capacity_bytes - 0.84).abs() < 0.03, "{capacity_bytes}");
}

#[test]
fn short_scenarios_have_scored_entries_in_valleys_and_large_areas() {
    let directory = tempfile::tempdir().unwrap();
    let files = write_input_files(directory.path());
    for seed in 1..=5 {
        let arguments = format!("--robots 8 --stations 3 --hours 4 --seed {seed}");
        assert!(count_scored_entries(&generate_with(&arguments)) >= 4);
        let scenario = generate_with(&format!("{arguments} --satellites 18 {files}"));
        assert!(count_scored_entries(&scenario) >= 4);
        assert_eq!((scenario.settings.start_at, scenario.iter_role(Role::Satellite).count()), (EPOCH + HOUR_MS, 18));
        scenario.write(directory.path()).unwrap();
        assert_eq!(Scenario::load(directory.path()).unwrap().areas[35].name, "Creek (35)");
    }
}

#[test]
fn demand_is_uneven_until_it_shifts() {
    let compute_top_share = |arguments: &str| {
        let scenario =
            generate_with(&format!("--robots 8 --satellites 1 --gb-per-day 0.01 --speed-m-per-s 10 {arguments}"));
        let mut counts = vec![0; scenario.areas.len()];
        scenario.visits.iter().for_each(|visit| counts[visit.area] += 1);
        counts.sort_unstable();
        counts.iter().rev().take(6).sum::<usize>() as f64 / scenario.visits.len() as f64
    };
    let shares =
        ["--demand-skew 0", "--demand-skew 3", "--demand-skew 3 --demand-shift-hours 2"].map(compute_top_share);
    assert!(shares[1] > shares[0] + 0.2 && shares[1] > shares[2] + 0.2, "{shares:?}");
}

#[test]
fn kinds_come_from_a_file_and_bad_input_is_named() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let generate_kinds = |keys: &str, arguments: &str| {
        std::fs::write(&file, format!("[kinds.lidar]\nweight = 9\nhalf_life_s = 60\n{keys}")).unwrap();
        generate_scenario(&parse_options(&format!("--robots 1 --kinds {} {arguments}", file.path().display()))?)
    };
    let scenario = generate_kinds("size_bytes = [7000000, 7000000]", "").unwrap();
    assert_eq!(scenario.settings.model.kinds[0].name, "lidar");
    assert!(scenario.observations.len() > 1000 && scenario.observations.iter().all(|row| row.size_bytes == 7_000_000));
    for (keys, arguments, expected) in [
        ("size_bytes = [9, 1]", "", "kind \"lidar\": size_bytes [9, 1]"),
        ("radius_m = [1, nan]", "", "radius_m [1.0, NaN]"),
        ("share = 0", "", "positive share"),
        ("size_bytes = [1, 1]", "", "the limit is"),
        ("", "--hours nan", "--hours"),
        ("", "--stations 1", "from 2 to"),
    ] {
        let message = format!("{:#}", generate_kinds(keys, arguments).unwrap_err());
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn disruptions_affect_the_requested_shares_of_passes() {
    let scenario = generate_with(
        "--robots 40 --gb-per-day 0.001 --failed-pass-share 0.1 --slow-pass-share 0.2 --weather-outage-share 0.3 \
         --lost-satellites 4",
    );
    let compute_share = |role: Role, is_selected: fn(&FaultKind) -> bool| {
        let has_role = |nodes: [NodeId; 2], role| nodes.iter().any(|node| scenario.get_role(*node) == role);
        let is_pass = |nodes| has_role(nodes, role) && has_role(nodes, Role::Satellite);
        let passes = scenario.contacts.iter().filter(|contact| is_pass([contact.node_a, contact.node_b]));
        let faults = scenario.faults.iter().filter(|fault| match fault.kind {
            FaultKind::LinkDown { peer } | FaultKind::LinkSlow { peer, .. } => {
                is_selected(&fault.kind) && is_pass([fault.node, peer.unwrap()])
            }
            _ => false,
        });
        faults.count() as f64 / passes.count() as f64
    };
    let is_down = |kind: &FaultKind| matches!(kind, FaultKind::LinkDown { .. });
    assert!((compute_share(Role::Robot, is_down) - 0.1).abs() < 0.02);
    assert!((compute_share(Role::Robot, |kind| matches!(kind, FaultKind::LinkSlow { .. })) - 0.2).abs() < 0.02);
    assert!((compute_share(Role::Station, is_down) - 0.3).abs() < 0.1);
    assert_eq!(scenario.faults.iter().filter(|fault| fault.kind == FaultKind::Kill).count(), 4);
    for (arguments, expected) in [
        ("--failed-pass-share 0.6 --slow-pass-share 0.6", "sum to more than 1"),
        ("--satellites 3 --lost-satellites 4", "--lost-satellites 4 exceeds"),
    ] {
        let message = generate_scenario(&parse_options(arguments).unwrap()).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn encounters_are_unpublished_and_join_robots_in_range() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = generate_with("--robots 16 --hours 8 --peer-range-m 2000 --download-gb-per-day 0.5");
    let encounters: Vec<_> = scenario.contacts.iter().filter(|contact| !contact.is_published).collect();
    assert!(encounters.len() >= 4, "{}", encounters.len());
    for contact in encounters {
        let [first, second] = [contact.node_a, contact.node_b].map(|robot| {
            let mut captures = scenario.observations.iter().filter(|row| row.robot == robot);
            let position = captures.find(|row| row.time_s >= contact.start_s).unwrap().position;
            Point::new(position.lon(), position.lat())
        });
        assert!(geo::Distance::distance(&geo::Haversine, first, second) < 2500.0, "{contact:?}");
    }
    scenario.write(directory.path()).unwrap();
    let loaded = Scenario::load(directory.path()).unwrap();
    assert!(loaded.contacts == scenario.contacts);
    assert_eq!(loaded.nodes[0].download_bytes_per_day, Some(500_000_000));
    assert_eq!(loaded.nodes[16].download_bytes_per_day, None);
}

#[test]
fn patrols_and_bases_repeat_their_areas() {
    let list_entries = |arguments: &str| -> Vec<usize> {
        let options = format!("--robots 8 --satellites 1 --gb-per-day 0.01 --speed-m-per-s 4 {arguments}");
        let visits = generate_with(&options).visits.into_iter();
        visits.filter(|visit| visit.robot == NodeId(1) && visit.entry_s.is_some()).map(|visit| visit.area).collect()
    };
    let patrol = list_entries("--patrol-share 1");
    assert!(patrol.len() > 8 && patrol.iter().zip(&patrol[4..]).all(|(earlier, later)| earlier == later), "{patrol:?}");
    let based = list_entries("--base-share 1");
    assert!(based.len() > 8 && based.iter().step_by(2).all(|area| *area == based[0]), "{based:?}");
}

#[test]
fn size_can_follow_value() {
    let scenario = generate_with("--robots 2 --hours 24 --size-follows-value");
    let mut holes: Vec<_> = scenario.observations.iter().filter(|row| row.kind.0 == 1).collect();
    holes.sort_by_key(|row| row.size_bytes);
    let compute_importance =
        |rows: &[&crate::scenario::Observation]| rows.iter().map(|row| row.importance).sum::<f32>();
    assert!(compute_importance(&holes[holes.len() - 100..]) > 4.0 * compute_importance(&holes[..100]));
    assert!(holes[holes.len() - 1].size_bytes > 4_000_000);
    let offered_bytes: f64 = scenario.observations.iter().map(|row| f64::from(row.size_bytes)).sum();
    assert!((offered_bytes / 8e9 - 1.0).abs() < 0.1, "{offered_bytes}");
}

fn count_contacts(scenario: &Scenario, roles: [Role; 2]) -> usize {
    scenario.contacts.iter().filter(|row| [row.node_a, row.node_b].map(|node| scenario.get_role(node)) == roles).count()
}

#[test]
fn ring_and_crosslinks_give_each_node_two_neighbours() {
    let scenario = generate_with("--robots 2 --hours 1 --backbone ring --crosslink-mbps 10");
    for role in [Role::Station, Role::Satellite] {
        for node in scenario.iter_role(role) {
            let rows = scenario.contacts.iter().filter(|row| row.has_node(node));
            assert_eq!(rows.filter(|row| scenario.get_role(row.get_peer(node)) == role).count(), 2);
        }
    }
    let pair = generate_with("--robots 2 --hours 1 --backbone ring --stations 2");
    assert_eq!(count_contacts(&pair, [Role::Station; 2]), 1);
}

#[test]
fn bent_pipe_leads_each_pass_to_a_station() {
    let arguments = "--robots 4 --hours 3 --failed-pass-share 1";
    let (plain, directory) = (generate_with(arguments), tempfile::tempdir().unwrap());
    generate_with(&format!("{arguments} --bent-pipe")).write(directory.path()).unwrap();
    let scenario = Scenario::load(directory.path()).unwrap();
    let pass_count = count_contacts(&plain, [Role::Robot, Role::Satellite]);
    assert_eq!((scenario.nodes.len(), scenario.faults.len()), (16, pass_count));
    assert_eq!(count_contacts(&scenario, [Role::Robot, Role::Station]), pass_count);
    assert_eq!(count_contacts(&scenario, [Role::Station; 2]), 66);
    assert!(parse_options("--bent-pipe --lost-satellites 1").is_err());
}

#[test]
fn each_station_has_one_kind_of_fault() {
    let arguments =
        "--robots 2 --hours 8 --dead-stations 1 --wiped-stations 1 --cut-stations 1 --station-restart-hours 4";
    let scenario = generate_with(&format!("{arguments} --stations 4"));
    let summarize_faults = |node| {
        let faults = scenario.faults.iter().filter(|fault| fault.node == node);
        faults.map(|fault| fault.end_s.map(|end_s| (end_s - fault.start_s) as u32)).collect::<Vec<_>>()
    };
    let mut durations_s: Vec<_> = scenario.iter_role(Role::Station).map(summarize_faults).collect();
    durations_s.sort();
    assert_eq!(durations_s, [vec![None], vec![Some(60); 2], vec![Some(1200)], vec![Some(14_400); 3]]);
    let error = generate_scenario(&parse_options(&format!("{arguments} --stations 2")).unwrap()).err().unwrap();
    assert!(error.to_string().ends_with("sum to 3, above --stations 2"), "{error}");
}

#[test]
fn failed_radios_and_slow_feeders_strike_their_own_passes() {
    let scenario = generate_with("--robots 4 --hours 8 --failed-radio-share 0.25 --slow-feeder-share 1");
    let count_faults = |node| scenario.faults.iter().filter(|fault| fault.node == node).count();
    let late_pass_count =
        scenario.contacts.iter().filter(|row| row.node_a == NodeId(0) && row.start_s >= 7200.0).count();
    assert_eq!([NodeId(0), NodeId(1)].map(count_faults), [late_pass_count, 0]);
    let slow_count = scenario.faults.iter().filter(|fault| matches!(fault.kind, FaultKind::LinkSlow { .. })).count();
    assert_eq!(slow_count, count_contacts(&scenario, [Role::Station, Role::Satellite]));
}

#[test]
fn beam_options_give_every_satellite_a_beam() {
    let scenario = generate_with("--robots 2 --hours 1 --beam-mbps 8.2 --multicast");
    let expected =
        scenario.iter_role(Role::Satellite).map(|node| (node, Beam { down_bps: 8_200_000, is_multicast: true }));
    assert_eq!(scenario.beams, expected.collect());
    assert!(generate_with("--robots 2 --hours 1").beams.is_empty());
    assert!(parse_options("--multicast").is_err() && parse_options("--bent-pipe --beam-mbps 1").is_err());
    assert!(generate_scenario(&parse_options("--beam-mbps 0 --multicast").unwrap()).is_err());
}
