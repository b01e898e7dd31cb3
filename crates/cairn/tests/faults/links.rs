//! Links, clocks and plans that differ from what was published.

use std::time::{Duration, Instant};

use cairn_node::event_log::NodeEvent;

use crate::cores::reserve_cores;
use crate::fleet::{CORES_PER_FLEET, CYCLE_S, Capture, Fleet, PASS_BYTES, START_AT, build_scenario, wait_until};

/// Checks that the first robot's new observations are saved, released, and delivered to the second robot.
async fn check_main_job(fleet: &Fleet) {
    let [robot, other_robot] = fleet.get_nodes();
    other_robot.declare_intent().await;
    let ids = robot.put_captures(0..12).await;
    fleet.wait_until_saved(robot, &ids).await;
    other_robot.wait_until_stored(&ids).await;
    assert_eq!(other_robot.query_ids().await, ids.into_iter().collect());
}

async fn check_one_way_loss(is_towards_stations: bool) {
    let fleet = Fleet::start(build_scenario(2, 1, 2)).await;
    let emulator = fleet.0.get_emulator();
    for contact in &fleet.0.get_scenario().contacts {
        let sender = if is_towards_stations { contact.node_a } else { contact.node_b };
        emulator.override_link(sender, contact.get_peer(sender), |link| link.loss = Some(0.2));
    }
    check_main_job(&fleet).await;
    assert!(emulator.list_traffic().iter().map(|row| row.2.lost_packet_count).sum::<u64>() > 20);
}

#[tokio::test]
async fn fleet_works_with_20_percent_loss_towards_stations() {
    check_one_way_loss(true).await;
}

#[tokio::test]
async fn fleet_works_with_20_percent_loss_towards_robots() {
    check_one_way_loss(false).await;
}

#[tokio::test]
async fn fleet_works_at_a_tenth_of_the_published_rates() {
    let fleet = Fleet::start(build_scenario(2, 1, 2)).await;
    let [robot] = fleet.get_nodes();
    fleet.iter_nodes().for_each(|node| fleet.set_rate_factor(node, fleet.iter_nodes(), 0.1));
    // By the plan, this needs no splitting. In fact no pass can carry it.
    let ids = [robot.put_capture(Capture::new(0, PASS_BYTES / 9, 0.01)).await.unwrap().id];
    fleet.wait_until_saved(robot, &[&ids[..], &robot.put_captures(1..6).await].concat()).await;
}

/// Runs three fleets, in which a robot's, the satellite's and a station's clock is wrong.
async fn check_clock_offset(offset_s: f64) {
    let check_node = async |name| {
        let fleet = Fleet::start(build_scenario(2, 1, 2)).await;
        let node = fleet.iter_nodes().find(|node| node.get_name() == name).unwrap();
        node.set_clock_offset(offset_s).unwrap();
        let get_error_s = |time: jiff::Timestamp| (time.as_second() - fleet.get_time().as_second()) as f64;
        node.wait_for_status("has the wrong time", |status| (get_error_s(status.time) - offset_s).abs() < 100.0).await;
        check_main_job(&fleet).await;
    };
    reserve_cores(3 * CORES_PER_FLEET);
    tokio::join!(check_node("robot-0"), check_node("satellite-0"), check_node("station-0"));
}

/// Ten minutes are a whole number of cycles. With half a cycle more, no pass takes place when the node expects it.
#[tokio::test]
async fn fleet_works_with_a_clock_over_ten_minutes_ahead() {
    check_clock_offset(600.0 + CYCLE_S / 2.0).await;
}

#[tokio::test]
async fn fleet_works_with_a_clock_over_ten_minutes_behind() {
    check_clock_offset(-600.0 - CYCLE_S / 2.0).await;
}

#[tokio::test]
async fn fleet_works_with_a_clock_in_1970() {
    check_clock_offset(-(START_AT as f64) / 1e3).await;
}

#[tokio::test]
async fn fleet_works_after_its_plan_has_expired() {
    let scenario = build_scenario(2, 1, 2);
    let mut plan: Vec<_> = scenario.contacts.iter().copied().filter(|contact| contact.start_s < CYCLE_S).collect();
    plan.iter_mut().for_each(|contact| contact.end_s = contact.end_s.min(CYCLE_S));
    let fleet = Fleet::start_with_plan(scenario, Some(plan)).await;
    for node in fleet.iter_nodes() {
        node.wait_for_status("has an expired plan", |status| status.plan_expires_at.unwrap() < status.time).await;
        // No connection from the time of the plan may remain.
        node.kill();
        node.start().await.unwrap();
    }
    check_main_job(&fleet).await;
}

#[tokio::test]
async fn queries_and_puts_continue_while_a_peer_is_frozen_in_mid_pass() {
    let fleet = Fleet::start(build_scenario(1, 1, 2)).await;
    let [robot, satellite] = fleet.get_nodes();
    let mut ids = vec![robot.put_capture(Capture::new(0, 2 * PASS_BYTES, 0.5)).await.unwrap().id];
    let is_receiving =
        || matches!(satellite.list_events().last(), Some(NodeEvent::RangeStored { is_complete: false, .. }));
    wait_until("the upload is in progress", async || is_receiving()).await;
    satellite.pause().unwrap();

    // The satellite stays frozen throughout, so a request that waited for it would never return.
    for seed in 1..40 {
        ids.extend(robot.put_captures(seed..seed + 1).await);
        let start = Instant::now();
        assert_eq!(robot.query_ids().await.len(), ids.len());
        assert!(start.elapsed() < Duration::from_secs(2), "a query took {:?}", start.elapsed());
        tokio::time::sleep(Duration::from_millis(30)).await;
    }
    robot.wait_for_status("closes the link", |status| status.open_links.is_empty()).await;
    satellite.resume().unwrap();
    fleet.wait_until_saved(robot, &ids).await;
}
