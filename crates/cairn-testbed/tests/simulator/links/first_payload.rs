//! Promise 4: no summary, backlog of headers or failed read keeps a link from sending payloads.

use cairn_model::fleet::Area;
use cairn_model::plan::Beam;
use cairn_model::value::Kind;
use cairn_testbed::scenario::{FaultKind, Notice, Observation, Scenario, Visit};
use cairn_testbed::simulator::{SimulationOptions, simulate_scenario};
use geo::Rect;

use crate::fixture::*;

const DOWNLOAD_START_S: f64 = 600.0;

fn slow_download(mut scenario: Scenario, rate_factor: f64) -> Scenario {
    scenario.contacts.truncate(DOWNLOAD + 1);
    scenario.settings.duration_s = 1000.0;
    add_fault(scenario, ROVER, 550.0..750.0, FaultKind::LinkSlow { peer: None, rate_factor })
}

#[test]
fn payloads_get_half_of_a_slowed_link_beside_a_backlog_of_headers() {
    let mut scenario = build_scenario(0, 1);
    let build_hazard =
        |index: u32| Observation { time_s: f64::from(index) / 50.0, ..build_observation(index % 100, 5000) };
    scenario.observations = (0..8000).map(build_hazard).collect();
    scenario.contacts[UPLOAD].rate_ab_bps = 20_000_000;
    let download = get_link(&simulate_valid(&slow_download(scenario, 0.05)), DOWNLOAD, SATELLITE);
    assert_within(download.first_payload_s.unwrap() - DOWNLOAD_START_S, 0.0..2.0);
    assert_within(download.new_payload_bytes as f64 / download.wire_bytes as f64, 0.4..0.8);
}

#[test]
fn first_download_does_not_wait_for_a_long_forecast() {
    let mut scenario = build_scenario(100, 5000);
    // Every tile of a narrow strip needs a mask of its cells.
    let strip = Rect::new((21.0, 65.0), (21.03, 75.0)).to_polygon().into();
    scenario.areas.push(Area::new("strip".into(), strip, RESOLUTION));
    let notice = scenario.visits[0].notice.map(|notice| Notice { expected_s: 990.0, ..notice });
    scenario.visits.push(Visit { robot: ROVER, area: 1, notice, entry_s: None });
    scenario.contacts[DOWNLOAD].rate_ab_bps = 100_000;
    let options = SimulationOptions { hides_areas: true, ..Default::default() };
    let simulation = simulate_scenario(&slow_download(scenario, 0.1), &options).unwrap();
    assert_within(get_link(&simulation, DOWNLOAD, SATELLITE).first_payload_s.unwrap() - DOWNLOAD_START_S, 0.0..6.0);
    // The uplink carries 25,000 bytes in 20 s.
    assert!(get_link(&simulation, DOWNLOAD, ROVER).wire_bytes > 30_000);
}

#[test]
fn redundant_scan_replaces_a_better_one_that_proves_corrupt() {
    const SECOND_DOWNLOAD: usize = DOWNLOAD + 2;
    let mut scenario = build_scenario(1, 100_000);
    scenario.settings.model.kinds = vec![Kind::new("terrain_scan", 1.0, 50_000.0)];
    scenario.observations.push(Observation { time_s: 1000.0, importance: 0.3, ..scenario.observations[0] });
    scenario.visits[0].entry_s = Some(1900.0);
    scenario.contacts.remove(DOWNLOAD);
    let scenario = add_fault(scenario, SATELLITE, 1190.0..1191.0, FaultKind::Corrupt { payload_count: 1 });
    let arrivals = list_arrivals(&simulate_valid(&scenario), SECOND_DOWNLOAD, SATELLITE);
    assert_eq!(Vec::from_iter(arrivals.iter().map(|arrival| arrival.observation)), [1]);
    assert_within(arrivals[0].start_s, 1600.5..1603.0);
}

#[test]
fn station_that_started_during_read_errors_loads_retired_streams_later() {
    let mut scenario = add_fault(build_scenario(10, 5000), SCOUT, 1000.0..1001.0, FaultKind::Kill);
    for node in [SCOUT, ROVER, SATELLITE] {
        scenario = add_fault(scenario, node, 5000.0..5001.0, FaultKind::Wipe);
    }
    scenario = add_fault(scenario, NORTH, 5050.0..5200.0, FaultKind::ReadError);
    scenario = add_fault(scenario, NORTH, 5100.0..5110.0, FaultKind::Kill);
    let notice = scenario.visits[0].notice.map(|notice| Notice { declared_s: 5500.0, expected_s: 7900.0, ..notice });
    scenario.visits = vec![Visit { robot: ROVER, area: 0, notice, entry_s: Some(7900.0) }];
    assert_eq!(simulate_valid(&scenario).nodes[ROVER.index()].intact.len(), 10);
}

#[test]
fn both_directions_start_on_a_slowed_half_duplex_link() {
    let mut scenario = build_scenario(100, 100_000);
    scenario.observations.iter_mut().step_by(2).for_each(|observation| observation.robot = ROVER);
    scenario.contacts[DOWNLOAD].is_half_duplex = true;
    let simulation = simulate_valid(&slow_download(scenario, 0.02));
    for sender in [ROVER, SATELLITE] {
        assert_within(get_link(&simulation, DOWNLOAD, sender).first_payload_s.unwrap() - DOWNLOAD_START_S, 0.0..20.0);
    }
}

#[test]
fn first_transfer_takes_only_its_air_time_and_that_of_the_headers() {
    let mut scenario = build_scenario(100, 150_000);
    let with_headers = simulate_valid(&scenario);
    scenario.settings.model.kinds[0].is_distinct = false;
    let without_headers = simulate_valid(&scenario);
    let header_bytes =
        get_link(&with_headers, UPLOAD, SCOUT).wire_bytes - get_link(&without_headers, UPLOAD, SCOUT).wire_bytes;
    let first = list_arrivals(&with_headers, UPLOAD, SCOUT).remove(0);
    assert_within(first.end_s - first.start_s - header_bytes as f64 * 8.0 / 1e6, 1.25..1.3);
    let arrivals = list_arrivals(&without_headers, UPLOAD, SCOUT);
    assert!(arrivals.len() > 70);
    for pair in arrivals.windows(2) {
        assert_within(pair[0].end_s - pair[0].start_s, 1.25..1.3);
        assert!(pair[1].start_s >= pair[0].end_s - 0.0111, "{pair:?} overlap by more than the delay");
    }
}

#[test]
fn acknowledgements_of_slow_uploads_leave_the_downlink_of_a_beam_to_payloads() {
    let mut scenario = build_scenario(60, 10_000);
    scenario.beams.insert(SATELLITE, Beam { down_bps: 8_200_000, is_multicast: false });
    (scenario.contacts[DOWNLOAD].rate_ab_bps, scenario.contacts[DOWNLOAD].rate_ba_bps) = (20_000, 20_000);
    let own_observations = (60..64).map(|index| Observation { robot: ROVER, ..build_observation(index, 60_000) });
    scenario.observations.extend(own_observations);
    let simulation = simulate_valid(&scenario);
    // Each direction of the pass carries 250 KB.
    for sender in [ROVER, SATELLITE] {
        let link = get_link(&simulation, DOWNLOAD, sender);
        assert_within(link.first_payload_s.unwrap(), 600.0..620.0);
        assert_within(link.new_payload_bytes as f64, 150e3..250e3);
    }
}
