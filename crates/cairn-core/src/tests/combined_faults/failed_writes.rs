//! A station whose writes fail or block.

use super::*;
use crate::driver::Action;

/// As [`Harness::advance_clock`], but every write of headers fails. Returns whether a transaction retires a stream.
fn advance_without_header_writes(station: &mut Harness, duration_ms: i64) -> bool {
    station.now += duration_ms;
    let (mut events, mut has_retired) = (vec![Event::Tick], false);
    while let Some(event) = events.pop() {
        let mut actions = Vec::new();
        station.node.handle_event(station.now, event);
        station.node.poll_actions(station.now, &mut actions);
        for action in actions {
            match action {
                Action::WriteHeaders { id, .. } => events.push(Event::HeadersWritten { id, result: None }),
                Action::Commit(transaction) => {
                    has_retired |= !transaction.retired.is_empty();
                    events.push(Event::Committed { is_durable: true });
                }
                _ => {}
            }
        }
    }
    has_retired
}

#[test]
fn stream_retires_only_after_its_header_checkpoint_is_written() {
    let [mut station, mut other] = [STATION, SECOND_STATION].map(Harness::new);
    run_contact(&mut station, &mut other);
    [&mut station, &mut other].into_iter().for_each(|station| station.store_in_custody(0));
    (0..2).for_each(|_| run_contact(&mut station, &mut other));
    assert!(!(0..16).any(|_| advance_without_header_writes(&mut station, CYCLE_MS / 8)));
    (0..16).for_each(|_| station.advance_clock(CYCLE_MS / 8));
    assert_eq!(station.retired.len(), 1);
}

#[test]
fn station_that_cannot_write_catches_up_until_it_holds_what_it_lacks() {
    for is_blocked in [false, true] {
        let [mut station, mut other] = [STATION, SECOND_STATION].map(Harness::new);
        run_contact(&mut station, &mut other);
        other.store_in_custody(0);
        other.advance_clock(400_000);
        run_contact(&mut station, &mut other);
        assert_eq!((station.node.is_catching_up(), station.node.count_missing()), (false, 1));
        for _ in 0..10 {
            let mut actions = Vec::new();
            station.now += 60_000;
            station.node.handle_event(station.now, Event::Tick);
            station.node.poll_actions(station.now, &mut actions);
            if !is_blocked && actions.iter().any(|action| matches!(action, Action::Commit(_))) {
                station.node.handle_event(station.now, Event::Committed { is_durable: false });
            }
        }
        assert!(station.node.is_catching_up(), "is_blocked {is_blocked}");

        station.pass_event(Event::Committed { is_durable: true });
        station.advance_clock(10_000);
        assert!(station.node.is_catching_up(), "is_blocked {is_blocked}");
        station.store_in_custody(0);
        assert!(!station.node.is_catching_up(), "is_blocked {is_blocked}");
    }
}
