//! No clock ends the protection of a copy that the node held at the news of a loss.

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
fn step_of_every_clock_between_two_revocations_leaves_a_cached_copy_in_custody() {
    for error_ms in [-ERROR_MS, ERROR_MS] {
        check_revocations(&[[(0, 0), (error_ms, error_ms)], [(error_ms, error_ms), (0, 0)]], 1, &[0]);
    }
}

#[test]
fn revocations_pair_however_far_apart_they_are() {
    for gap_cycles in [17, 1000] {
        check_revocations(&[[(0, 0); 2], [(ERROR_MS, 0); 2], [(0, ERROR_MS); 2]], gap_cycles, &[0]);
    }
}

/// Copy 0 is held at the first news, and so is copy 1, which is then saved. Copy 2 arrives a cycle later, and copy 3
/// after the station's recovery.
#[test]
fn old_wipe_includes_only_unsaved_copies_that_were_held_during_its_recovery() {
    for (id, peer) in [(SECOND_ROBOT, SATELLITE), (SATELLITE, THIRD_STATION)] {
        for is_restarted in [false, true] {
            let mut node = create_node(id, peer);
            cache_items(&mut node, peer, 0..2);
            report_wipes(&mut node, peer, &[STATION]);
            node.pass_record(peer, &sign_receipt(STATION, 2, &[1]));
            node.pass_record(peer, &sign_receipt(THIRD_STATION, 1, &[1]));
            for (gap_cycles, sequence) in [(1, 2), (16, 3)] {
                node.reopen_link(peer, gap_cycles * CYCLE_MS);
                cache_items(&mut node, peer, sequence..sequence + 1);
            }
            if is_restarted {
                restart_and_link(&mut node, peer);
            }
            assert_eq!(node.list_custody(), [0; 0]);
            report_wipes(&mut node, peer, &[SECOND_STATION]);
            assert_eq!(node.list_custody(), [0, 2], "{id:?} {is_restarted}");
        }
    }
}
