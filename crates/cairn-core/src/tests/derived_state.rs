//! A change of the position, the clock, the plan or the manifest reaches the links that are already open.

use std::sync::Arc;

use cairn_model::fleet::{Member, NodeId, Role};
use cairn_model::grid::Position;
use cairn_model::message::Message;
use cairn_model::record::{Record, RecordKind};

use super::harness::*;
use crate::driver::Event;
use crate::planner::index::{TileIndex, iter_tiles};

/// Returns whether `robot` sends a demand within two seconds of `change`.
fn sends_demand_after(robot: &mut Harness, change: impl FnOnce(&mut Harness)) -> bool {
    robot.sent.clear();
    change(robot);
    robot.advance_clock(2000);
    robot.sent.iter().any(|message| {
        matches!(message, Message::Record(bytes) if Record::parse(bytes.clone()).unwrap().key.kind == RecordKind::DEMAND)
    })
}

#[test]
fn robot_sends_its_demand_again_after_a_first_position_a_move_a_clock_step_or_a_new_plan() {
    let mut robot = Harness::new(ROBOT);
    assert!(sends_demand_after(&mut robot, |robot| robot.open_link(SATELLITE)));
    (0..60).for_each(|_| robot.advance_clock(1000));
    for (lat, expected) in [(68.0, true), (68.001, false), (68.1, true)] {
        let event = Event::PositionReported { request: 0, position: Position::from_degrees(lat, -150.0).unwrap() };
        assert_eq!(sends_demand_after(&mut robot, |robot| robot.pass_event(event)), expected, "lat {lat}");
    }
    // A move counts from the last demand, which here follows a new link.
    for (lat, expected) in [(68.11, false), (68.12, false), (68.14, true)] {
        let event = Event::PositionReported { request: 0, position: Position::from_degrees(lat, -150.0).unwrap() };
        assert_eq!(sends_demand_after(&mut robot, |robot| robot.pass_event(event)), expected, "lat {lat}");
        robot.reopen_link(SATELLITE, 1000);
    }
    assert!(sends_demand_after(&mut robot, |robot| robot.now -= 30_000));
    let plan = robot.config.plan.clone();
    assert!(sends_demand_after(&mut robot, |robot| robot.pass_event(Event::PlanChanged { plan })));
}

#[test]
fn record_of_a_node_that_the_manifest_lacked_is_requested_again_once_it_is_added() {
    let record = sign_incarnations(NodeId(5), 1, &[1], &[]);
    let mut satellite = Harness::new(SATELLITE);
    satellite.open_link(STATION);
    satellite.pass_record(STATION, &record);
    let mut fleet = satellite.config.fleet.clone();
    Arc::make_mut(&mut fleet).nodes.push(Member { name: "station-2".into(), role: Role::Station, is_revoked: false });
    satellite.pass_event(Event::FleetChanged { fleet });
    let is_request =
        |message: &Message| matches!(message, Message::Request(list) if list.entries[0].key() == record.key);
    assert!(satellite.sent.iter().any(is_request));
}

#[test]
fn future_capture_ranks_below_a_present_one_until_its_time_has_come() {
    let (fleet, present) = (create_fleet(), create_item(0));
    let mut future = create_item(1);
    Arc::make_mut(&mut future).captured_at = START + 10 * CYCLE_MS;
    Arc::make_mut(&mut future).cells = present.cells.clone();
    let mut index = TileIndex::new(START);
    [&future, &present].into_iter().for_each(|item| index.insert(item, &fleet));
    for (now, expected) in [(START + CYCLE_MS, &present), (future.captured_at, &future)] {
        index.set_time(now, &fleet);
        let candidates = index.get_candidates(iter_tiles(&present).next().unwrap());
        assert_eq!(candidates.len(), 2);
        assert_eq!(candidates.iter().max_by_key(|candidate| candidate.key).unwrap().alias(), expected.alias);
    }
}
