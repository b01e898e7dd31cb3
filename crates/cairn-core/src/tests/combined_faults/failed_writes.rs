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

/// Returns a whole station that has accepted a robot's offer of observation 0, for which no receipt exists.
fn create_receiving_station() -> Harness {
    let [mut station, mut other] = [STATION, SECOND_STATION].map(Harness::new);
    run_contact(&mut station, &mut other);
    station.open_link(ROBOT);
    station.pass_message(ROBOT, Message::Offer(create_offer(0)));
    assert!(!station.node.is_catching_up());
    station
}

#[test]
fn station_whose_writes_block_catches_up_until_it_holds_what_it_was_receiving() {
    for is_blocked in [false, true] {
        let mut station = create_receiving_station();
        for _ in 0..200 {
            if is_blocked {
                station.now += 1000;
                station.node.handle_event(station.now, Event::Tick);
                station.node.poll_actions(station.now, &mut Vec::new());
            } else {
                station.advance_clock(1000);
            }
        }
        assert_eq!(station.node.is_catching_up(), is_blocked);
        station.store_in_custody(0);
        assert!(!station.node.is_catching_up(), "is_blocked {is_blocked}");
    }
}

#[test]
fn station_catches_up_after_a_failed_write_of_a_payload_but_not_after_an_interrupted_transfer() {
    let (mut station, alias) = (create_receiving_station(), create_alias(0));
    station.pass_event(Event::StoreFailed { alias, sender: Some(ROBOT) });
    station.advance_clock(1000);
    assert!(!station.node.is_catching_up());
    station.pass_event(Event::WriteFailed { alias });
    station.advance_clock(1000);
    assert_eq!((station.node.is_catching_up(), station.node.count_missing()), (true, 1));
    station.store_in_custody(0);
    assert!(!station.node.is_catching_up());
    station.pass_event(Event::WriteFailed { alias });
    station.advance_clock(1000);
    assert!(!station.node.is_catching_up(), "a failed write of a duplicate");
}
