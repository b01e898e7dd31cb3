//! The same crowd under a beam that can multicast.

use std::ops::Range;

use cairn_testbed::scenario::Observation;

use super::*;

fn create_multicast_beam(down_bps: u64) -> Beam {
    Beam { down_bps, is_multicast: true }
}

fn slow_down(scenario: Scenario, rover_index: usize, rate_factor: f64) -> Scenario {
    add_fault(
        scenario,
        get_rover(rover_index),
        600.0..700.0,
        FaultKind::LinkSlow { peer: Some(SATELLITE), rate_factor },
    )
}

fn simulate_with_repair(scenario: &Scenario, use_coded_repair: bool) -> Simulation {
    let tuning = Tuning { use_coded_repair, ..Tuning::default() };
    let options = SimulationOptions { tuning, is_traced: true, ..Default::default() };
    let simulation = simulate_scenario(scenario, &options).unwrap();
    assert!(simulation.report.is_valid(), "{}", simulation.report);
    simulation
}

fn count_multicasts(simulation: &Simulation, rover_index: usize) -> usize {
    let arrivals = list_arrivals(simulation, DOWNLOAD + rover_index, SATELLITE);
    arrivals.iter().filter(|arrival| arrival.transmission.is_some()).count()
}

#[test]
fn payload_that_twenty_rovers_need_is_sent_once_except_under_a_baseline() {
    let scenario = build_crowd(&[0.9; 20], 500_000, create_multicast_beam(1_500_000));
    // At 0.5% loss, twenty unicast repairs add a tenth.
    for (use_coded_repair, repair_factor) in [(true, 1.0), (false, 1.1)] {
        let simulation = simulate_with_repair(&scenario, use_coded_repair);
        assert_within(repair_factor * compute_payload_share(&scenario, &simulation, 20), 15.5..19.2);
        assert!(list_downlinks(&simulation, 20).iter().all(|link| link.duplicate_payload_bytes == 0));
    }
    let options = SimulationOptions { policy: Policy::Prefetch, ..Default::default() };
    assert_within(compute_payload_share(&scenario, &simulate_scenario(&scenario, &options).unwrap(), 20), 0.8..0.96);
}

#[test]
fn six_unlikely_entries_together_outrank_one_likely_entry() {
    let mut scenario = build_crowd(&[0.9, 0.3, 0.3, 0.3, 0.3, 0.3, 0.3], 500_000, create_multicast_beam(1_000_000));
    split_area(&mut scenario);
    scenario.visits[0].area = 1;
    let links = list_downlinks(&simulate_valid(&scenario), 7);
    assert_within(links[0].new_payload_bytes as f64, 1.0..1_100_000.0);
    assert!(links[1..].iter().all(|link| link.new_payload_bytes >= 9_000_000));
}

#[test]
fn coded_repair_serves_lossy_receivers_with_fewer_bytes_than_unicast() {
    let scenario = build_crowd(&[0.9; 12], 500_000, create_multicast_beam(1_500_000));
    let scenario = (0..8).fold(scenario, |scenario, index| slow_down(scenario, index, 0.7));
    let [coded_share, unicast_share] =
        [true, false].map(|is_coded| compute_payload_share(&scenario, &simulate_with_repair(&scenario, is_coded), 12));
    // Without any overhead, one transmission for all takes 1 / 0.7 of its size, or 1 + 8 * 0.3 with unicast repairs.
    assert_within(coded_share, 6.5..12.0 * 0.7);
    assert_within(unicast_share, 2.8..4.0);
}

#[test]
fn receiver_that_hears_little_and_gains_little_does_not_slow_the_group() {
    let scenario = build_crowd(&[0.001, 0.9, 0.9, 0.9], 1_000_000, create_multicast_beam(1_500_000));
    let simulation = simulate_valid(&slow_down(scenario, 0, 0.2));
    let links = list_downlinks(&simulation, 4);
    assert!(links[0].first_payload_s.is_some());
    assert!(links[1..].iter().all(|link| link.new_payload_bytes >= 15_000_000), "{links:?}");
}

#[test]
fn receivers_that_fail_or_join_in_mid_transfer_cost_the_others_nothing() {
    let mut scenario = build_crowd(&[0.9; 5], 1_000_000, create_multicast_beam(1_500_000));
    scenario.contacts[DOWNLOAD + 1].start_s = 642.0;
    let scenario = add_fault(scenario, get_rover(0), 623.0..700.0, FaultKind::LinkDown { peer: Some(SATELLITE) });
    let simulation = simulate_valid(&scenario);
    assert!(count_multicasts(&simulation, 0) >= 2 && count_multicasts(&simulation, 1) >= 7);
    assert!(list_downlinks(&simulation, 5)[2..].iter().all(|link| link.new_payload_bytes >= 15_000_000));
}

#[test]
fn rover_with_a_download_budget_is_served_by_unicast_within_it() {
    let mut scenario = build_crowd(&[0.9; 3], 500_000, create_multicast_beam(20_000_000));
    scenario.nodes[get_rover(0).index()].download_bytes_per_day = Some(12_000_000);
    let simulation = simulate_valid(&scenario);
    assert_eq!(count_multicasts(&simulation, 0), 0);
    assert!(count_multicasts(&simulation, 1) > 20);
    let link = list_downlinks(&simulation, 1)[0];
    assert!(link.new_payload_bytes >= 1_000_000 && link.wire_bytes <= 12_000_000, "{link:?}");
}

#[test]
fn contact_rate_bounds_what_a_rover_takes_of_a_faster_beam() {
    let simulation = simulate_valid(&build_crowd(&[0.9; 3], 1_000_000, create_multicast_beam(50_000_000)));
    for link in list_downlinks(&simulation, 3) {
        assert_within(link.wire_bytes as f64 / (250_000.0 * PASS_S), 0.8..1.0);
    }
}

#[test]
fn half_duplex_rover_is_served_by_unicast() {
    let mut scenario = build_crowd(&[0.9; 3], 500_000, create_multicast_beam(8_200_000));
    scenario.contacts[DOWNLOAD].is_half_duplex = true;
    let simulation = simulate_valid(&scenario);
    assert_eq!(count_multicasts(&simulation, 0), 0);
    assert!(count_multicasts(&simulation, 1) > 20 && list_downlinks(&simulation, 1)[0].new_payload_bytes > 10_000_000);
}

#[test]
fn popular_payloads_do_not_take_the_volume_that_a_rover_needs_for_its_own() {
    // The pass carries about 22 of these payloads.
    let mut scenario = build_crowd(&[0.1, 0.9, 0.9, 0.9], 1_000_000, create_multicast_beam(20_000_000));
    split_area(&mut scenario);
    let visit = scenario.visits[0];
    let notice = visit.notice.map(|notice| Notice { probability: Some(0.9), ..notice });
    scenario.visits.push(Visit { area: 1, notice, entry_s: None, ..visit });
    let arrivals = list_arrivals(&simulate_valid(&scenario), DOWNLOAD, SATELLITE);
    let eastern = arrivals.iter().filter(|arrival| arrival.observation % 10 >= 5);
    assert_within(eastern.map(|arrival| arrival.range.len() as f64).sum(), 15e6..25e6);
}

#[test]
fn queued_scans_give_way_once_better_ones_of_their_cells_have_arrived() {
    let mut scenario = build_crowd(&[0.9; 2], 1_000_000, create_multicast_beam(1_500_000));
    for (index, observation) in scenario.observations.iter_mut().enumerate() {
        observation.importance = if index < 30 { 0.6 } else { 0.5 };
    }
    scenario
        .observations
        .extend((0..30).map(|index| Observation { time_s: 400.0, ..build_observation(index, 50_000) }));
    scenario.contacts.push(build_contact(605.0..700.0, SCOUT, SATELLITE, 20_000_000));
    let arrivals = list_arrivals(&simulate_valid(&scenario), DOWNLOAD, SATELLITE);
    let later = arrivals.iter().filter(|arrival| arrival.start_s > 625.0 && arrival.observation < 60);
    let observations = Vec::from_iter(later.map(|arrival| arrival.observation));
    assert!(observations.len() >= 8 && observations.iter().all(|observation| *observation >= 30), "{observations:?}");
}

#[test]
fn slow_rover_spends_its_link_on_the_repairs_of_its_own_best_payloads() {
    // Its link carries 7 MB, and a popular payload takes 0.7 MB of them.
    let mut scenario = build_crowd(&[0.1, 0.9, 0.9, 0.9], 1_000_000, create_multicast_beam(20_000_000));
    split_area(&mut scenario);
    let visit = scenario.visits[0];
    let notice = visit.notice.map(|notice| Notice { probability: Some(0.9), ..notice });
    scenario.visits.push(Visit { area: 1, notice, entry_s: None, ..visit });
    // The contact then has the volume for both areas.
    scenario.observations.retain(|observation| observation.time_s < 16.0);
    let arrivals = list_arrivals(&simulate_valid(&slow_down(scenario, 0, 0.3)), DOWNLOAD, SATELLITE);
    let eastern = arrivals.iter().filter(|arrival| arrival.observation % 10 >= 5);
    assert_within(eastern.map(|arrival| arrival.range.len() as f64).sum(), 5e6..6.1e6);
}

/// Asserts that three rovers use their contacts' volume, and no more, under a faster beam whose satellite has a fault in `period`.
fn assert_volume_bound(period: Range<f64>, kind: FaultKind) {
    let scenario = build_crowd(&[0.9; 3], 1_000_000, create_multicast_beam(50_000_000));
    for link in list_downlinks(&simulate_valid(&add_fault(scenario, SATELLITE, period.clone(), kind)), 3) {
        let share = link.wire_bytes as f64 / (250_000.0 * PASS_S);
        assert!((0.7..1.001).contains(&share), "{kind:?} in {period:?}: {share} of the contact's volume");
    }
}

#[test]
fn contact_rate_bounds_what_a_rover_takes_whatever_the_clock_of_the_satellite() {
    // The clock steps before the pass, or once in it, or twice.
    for period in [500.0..800.0, 630.0..800.0, 630.0..633.0] {
        for offset_s in [-30_000.0, -590.0, -60.0, 15.0, 60.0, 590.0] {
            assert_volume_bound(period.clone(), FaultKind::ClockSkew { offset_s });
        }
    }
}

#[test]
fn later_connection_of_a_pass_gets_only_the_volume_that_is_left() {
    assert_volume_bound(615.0..616.0, FaultKind::Kill);
    assert_volume_bound(660.0..667.0, FaultKind::LinkDown { peer: None });
}

/// Asserts that a rover uploads until the end of a pass whose volume multicasts have spent before the satellite's fault.
fn assert_uploads_continue(kind: FaultKind) {
    let mut scenario = build_crowd(&[0.9; 3], 1_000_000, create_multicast_beam(50_000_000));
    let own_observations =
        (60..90).map(|index| Observation { robot: get_rover(0), ..build_observation(index, 1_000_000) });
    scenario.observations.extend(own_observations);
    let simulation = simulate_valid(&add_fault(scenario, SATELLITE, 630.0..637.0, kind));
    let arrivals = list_arrivals(&simulation, DOWNLOAD, get_rover(0));
    let end_s = arrivals.iter().map(|arrival| arrival.end_s).fold(0.0, f64::max);
    assert!(end_s > 690.0, "uploads stop before the end of the pass, at {end_s} s");
}

#[test]
fn uploads_continue_after_an_outage_in_a_pass_with_multicasts() {
    assert_uploads_continue(FaultKind::LinkDown { peer: None });
}

#[test]
#[should_panic(expected = "uploads stop before the end of the pass")]
fn uploads_continue_after_a_restart_in_a_pass_with_multicasts() {
    assert_uploads_continue(FaultKind::Kill);
}
