//! What links charge. The first pass of the fixture carries 12,500,000 wire bytes in each direction.

mod first_payload;

use cairn_testbed::run::Time;
use cairn_testbed::scenario::{ContactRow, FaultKind, Observation, Scenario};
use cairn_testbed::simulator::{Simulation, SimulationOptions, simulate_scenario};

use crate::fixture::*;

const PASS_BYTES: f64 = 12_500_000.0;

/// The scout has more data than one pass carries.
fn simulate_backlog(edit_contact: impl FnOnce(&mut ContactRow)) -> Simulation {
    let mut scenario = build_scenario(100, 150_000);
    edit_contact(&mut scenario.contacts[UPLOAD]);
    simulate_valid(&scenario)
}

#[test]
fn backlog_fills_a_pass_less_packet_overhead() {
    let simulation = simulate_backlog(|_| {});
    let upload = get_link(&simulation, UPLOAD, SCOUT);
    assert_within(upload.wire_bytes as f64 / PASS_BYTES, 0.97..1.0);
    assert_within(upload.new_payload_bytes as f64 / upload.wire_bytes as f64, 0.95..0.962);
    let acknowledgements = get_link(&simulation, UPLOAD, SATELLITE);
    assert_eq!(acknowledgements.new_payload_bytes, 0);
    assert_within(acknowledgements.wire_bytes as f64 / PASS_BYTES, 0.005..0.03);
}

#[test]
fn lost_packets_are_sent_again() {
    let upload = get_link(&simulate_backlog(|contact| contact.loss = 0.2), UPLOAD, SCOUT);
    assert_within(upload.wire_bytes as f64 / PASS_BYTES, 0.96..1.0);
    assert_within(upload.new_payload_bytes as f64 / upload.wire_bytes as f64, 0.75..0.77);
}

#[test]
fn first_payload_waits_for_the_handshake_and_a_grant() {
    let upload = get_link(&simulate_backlog(|contact| contact.delay_ms = 500.0), UPLOAD, SCOUT);
    assert_within(upload.first_payload_s.unwrap(), 202.5..203.8);
}

#[test]
fn clock_that_steps_forward_and_back_between_two_ticks_costs_no_pass() {
    for tenths in 2000..2030 {
        let start_s = f64::from(tenths) / 10.0;
        let skew = FaultKind::ClockSkew { offset_s: 3600.0 };
        let mut scenario = add_fault(build_scenario(100, 150_000), SCOUT, start_s..start_s + 0.6, skew);
        scenario.settings.duration_s = 1000.0;
        scenario.contacts.retain(|contact| contact.start_s < 1000.0);
        let simulation = simulate_scenario(&scenario, &SimulationOptions::default()).unwrap();
        let sent_share = get_link(&simulation, UPLOAD, SCOUT).wire_bytes as f64 / PASS_BYTES;
        assert!(sent_share > 0.9, "a step at {start_s} s leaves {sent_share} of the pass");
    }
}

#[test]
fn transfers_take_their_air_time_one_after_another() {
    let arrivals = list_arrivals(&simulate_backlog(|_| {}), UPLOAD, SCOUT);
    assert!(arrivals.len() > 70);
    // The first transfer shares the link with the backlog's headers.
    for (index, pair) in arrivals.windows(2).enumerate() {
        assert_within(pair[0].end_s - pair[0].start_s, 1.25..if index == 0 { 1.35 } else { 1.3 });
        assert!(pair[1].start_s >= pair[0].end_s - 0.0111, "{pair:?} overlap by more than the delay");
    }
}

#[test]
fn half_duplex_directions_share_the_air_time() {
    // In the scout's second pass, each end has a backlog for the other.
    const SECOND_UPLOAD: usize = UPLOAD + 3;
    let measure_shares = |is_half_duplex| {
        let mut scenario = build_scenario(100, 500_000);
        for observation in scenario.observations.iter_mut().step_by(3) {
            *observation = Observation { robot: ROVER, ..*observation };
        }
        scenario.contacts[SECOND_UPLOAD].is_half_duplex = is_half_duplex;
        let simulation = simulate_valid(&scenario);
        [SCOUT, SATELLITE].map(|sender| get_link(&simulation, SECOND_UPLOAD, sender).wire_bytes as f64 / PASS_BYTES)
    };
    assert_within(measure_shares(false).iter().sum(), 1.8..2.0);
    let [upload_share, download_share] = measure_shares(true);
    assert_within(upload_share + download_share, 0.85..1.0);
    assert_within(upload_share, 0.6..0.95);
}

#[test]
fn idle_link_carries_keep_alives() {
    let backbone = get_link(&simulate_valid(&build_scenario(0, 1)), BACKBONE, SOUTH);
    assert_eq!(backbone.first_payload_s, None);
    assert_within(backbone.wire_bytes as f64 / 8000.0, 25.0..40.0);
}

#[test]
fn tail_range_fills_the_end_of_a_pass_and_its_item_is_saved() {
    for (use_tail_ranges, expected_share) in [(false, 0.86..0.87), (true, 0.94..0.962)] {
        let mut options = SimulationOptions { is_traced: true, ..Default::default() };
        options.tuning.use_tail_ranges = use_tail_ranges;
        let simulation = simulate_scenario(&build_scenario(20, 1_350_000), &options).unwrap();
        assert!(simulation.report.is_valid(), "{}", simulation.report);
        assert_within(get_link(&simulation, UPLOAD, SCOUT).new_payload_bytes as f64 / PASS_BYTES, expected_share);
        assert!(simulation.run.outcomes.iter().all(|outcome| outcome.released != Time::NEVER));
    }
}

#[test]
fn unpublished_contact_is_absent_from_the_plan_and_opens_after_discovery() {
    let mut scenario = build_scenario(100, 150_000);
    scenario.contacts[UPLOAD].is_published = false;
    let directory = tempfile::tempdir().unwrap();
    scenario.write(directory.path()).unwrap();
    let scenario = Scenario::load(directory.path()).unwrap();
    assert_eq!(scenario.to_published_plan().contacts().len(), scenario.contacts.len() - 1);

    let [published, unpublished] =
        [simulate_backlog(|_| {}), simulate_valid(&scenario)].map(|simulation| get_link(&simulation, UPLOAD, SCOUT));
    assert_within(unpublished.first_payload_s.unwrap() - published.first_payload_s.unwrap(), 0.001..4.1);
    assert_within(unpublished.new_payload_bytes as f64 / published.new_payload_bytes as f64, 0.9..1.01);
}

#[test]
fn acknowledgements_of_a_fast_downlink_leave_room_on_a_thin_uplink() {
    const DOWNLINK: usize = 2;
    let mut scenario = build_scenario(100, 5_000_000);
    scenario.contacts[UPLOAD].rate_ab_bps = 100_000_000;
    (scenario.contacts[DOWNLINK].rate_ab_bps, scenario.contacts[DOWNLINK].rate_ba_bps) = (250_000, 150_000_000);
    let simulation = simulate_valid(&scenario);
    assert_eq!(get_link(&simulation, DOWNLINK, SATELLITE).new_payload_bytes, 500_000_000);
    // The download takes 28 s, in which the uplink carries 875,000 bytes.
    assert_within(get_link(&simulation, DOWNLINK, NORTH).wire_bytes as f64, 40_000.0..150_000.0);
}

#[test]
fn unpublished_dock_is_filled_at_its_real_rate_in_both_directions() {
    let mut scenario = build_scenario(100, 5_000_000);
    let dock = ContactRow {
        rate_ab_bps: 100_000_000,
        rate_ba_bps: 100_000_000,
        delay_ms: 100.0,
        is_published: false,
        ..scenario.contacts[BACKBONE]
    };
    scenario.contacts.truncate(1);
    scenario.contacts.push(ContactRow { start_s: 200.0, end_s: 240.0, node_a: SCOUT, ..dock });
    scenario.contacts.push(ContactRow { start_s: 600.0, end_s: 630.0, node_a: ROVER, ..dock });
    let simulation = simulate_valid(&scenario);
    // Discovery takes up to 4 s of each contact.
    for (contact, sender, volume_bytes) in [(1, SCOUT, 450e6), (2, SOUTH, 325e6)] {
        assert_within(get_link(&simulation, contact, sender).new_payload_bytes as f64 / volume_bytes, 0.8..1.12);
    }
}
