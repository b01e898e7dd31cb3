//! A wrong clock changes neither which losses count, nor what they include.

use cairn_model::message::ClockReading;

use super::*;

const ERROR_MS: i64 = 40 * CYCLE_MS;

/// Returns the custody of a node that hears of two revocations, `gap_cycles` apart. Each of `errors_ms` has the errors of its
/// clock and of its peer's at one of them. The peer states its clock before the news only if `is_clock_first`.
fn list_custody_after_revocations(
    (id, peer): (NodeId, NodeId),
    errors_ms: [(i64, i64); 2],
    gap_cycles: i64,
    is_restarted: bool,
    is_clock_first: bool,
) -> Vec<u32> {
    let mut node = create_node(id, peer);
    cache_items(&mut node, peer, 0..1);
    let mut true_time = node.now;
    for (station, (own_error_ms, peer_error_ms)) in [STATION, SECOND_STATION].into_iter().zip(errors_ms) {
        node.pass_event(Event::LinkClosed { peer });
        true_time += gap_cycles * CYCLE_MS;
        node.now = true_time + own_error_ms;
        if is_restarted {
            node.restart_node();
        }
        node.open_link(peer);
        Arc::make_mut(&mut node.config.fleet).nodes[station.index()].is_revoked = true;
        let reading = Message::Clock(ClockReading { time: true_time + peer_error_ms, needs_reply: false });
        let mut events = [
            Event::FleetChanged { fleet: node.config.fleet.clone() },
            Event::Message { peer, bytes: reading.into_bytes() },
        ];
        events.rotate_left(is_clock_first.into());
        events.into_iter().for_each(|event| node.pass_event(event));
    }
    node.list_custody()
}

fn check_revocations(all_errors_ms: &[[(i64, i64); 2]], gap_cycles: i64, expected: &[u32]) {
    for nodes in [(SECOND_ROBOT, SATELLITE), (SATELLITE, THIRD_STATION)] {
        for &errors_ms in all_errors_ms {
            for (is_restarted, is_clock_first) in [(false, false), (false, true), (true, false), (true, true)] {
                let custody =
                    list_custody_after_revocations(nodes, errors_ms, gap_cycles, is_restarted, is_clock_first);
                assert_eq!(custody, expected, "{nodes:?} {errors_ms:?} {is_restarted} {is_clock_first}");
            }
        }
    }
}

#[test]
fn step_of_one_clock_between_two_revocations_leaves_a_cached_copy_in_custody() {
    for error_ms in [-START, -ERROR_MS, -5 * CYCLE_MS, ERROR_MS] {
        let right = (0, 0);
        let cases = [(error_ms, 0), (0, error_ms)].map(|wrong| [[wrong, right], [right, wrong], [wrong, wrong]]);
        check_revocations(cases.as_flattened(), 1, &[0]);
    }
}

#[test]
fn constant_error_of_a_clock_does_not_renew_an_old_revocation() {
    check_revocations(&[[(0, 0); 2], [(ERROR_MS, 0); 2], [(0, ERROR_MS); 2]], 17, &[]);
}

#[test]
fn revocation_from_a_pass_without_a_clock_reading_is_dated_once_by_the_next_reading() {
    for (is_restarted, gap_cycles, expected) in [(false, 1, &[0][..]), (true, 1, &[0]), (true, 17, &[])] {
        let mut robot = create_node(SECOND_ROBOT, SATELLITE);
        cache_items(&mut robot, SATELLITE, 0..1);
        robot.advance_clock(-ERROR_MS);
        for (station, step_ms) in [(STATION, ERROR_MS), (SECOND_STATION, 0)] {
            Arc::make_mut(&mut robot.config.fleet).nodes[station.index()].is_revoked = true;
            robot.pass_event(Event::FleetChanged { fleet: robot.config.fleet.clone() });
            for duration_ms in [step_ms, gap_cycles * CYCLE_MS] {
                robot.reopen_link(SATELLITE, duration_ms);
                if is_restarted {
                    restart_and_link(&mut robot, SATELLITE);
                }
                robot.pass_message(SATELLITE, Message::Clock(ClockReading { time: robot.now, needs_reply: false }));
            }
        }
        assert_eq!(robot.list_custody(), expected, "{is_restarted} {gap_cycles}");
    }
}
