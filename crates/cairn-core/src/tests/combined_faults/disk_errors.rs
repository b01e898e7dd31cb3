//! What a robot does after a failed transaction or read.

use cairn_model::alias::AliasSet;
use cairn_model::grid::Position;
use cairn_model::header_storage::{HeaderWrite, WrittenHeaders};

use crate::driver::{Action, BudgetChange, Event, RequestError};
use crate::tests::harness::*;

/// Returns the actions that follow `event`, without performing them.
fn collect_actions(robot: &mut Harness, event: Event) -> Vec<Action> {
    let mut actions = Vec::new();
    robot.node.handle_event(robot.now, event);
    robot.node.poll_actions(robot.now, &mut actions);
    actions
}

/// Fails the transaction of `refused`. `later` arrives during that transaction, and succeeds.
fn refuse_request(robot: &mut Harness, refused: Event, later: Option<Event>) {
    assert!(collect_actions(robot, refused).iter().any(|action| matches!(action, Action::Commit(_))));
    later.into_iter().for_each(|event| robot.pass_event(event));
    robot.node.handle_event(robot.now, Event::Committed { is_durable: false });
    let mut actions = Vec::new();
    robot.node.poll_actions(robot.now, &mut actions);
    let is_refusal =
        |action: &Action| matches!(action, Action::Completed { result: Err(RequestError::SyncFailed), .. });
    assert!(actions.iter().any(is_refusal));
    if actions.iter().any(|action| matches!(action, Action::Commit(_))) {
        robot.pass_event(Event::Committed { is_durable: true });
    }
    robot.advance_clock(3000);
}

/// `create_request` sets the value that `read_value` returns.
fn check_refusal(create_request: impl Fn(u64) -> Event, read_value: impl Fn(&Harness) -> u64) {
    let mut robot = Harness::new(ROBOT);
    robot.pass_event(create_request(61));
    refuse_request(&mut robot, create_request(62), None);
    assert_eq!(read_value(&robot), 61);
    robot.restart_node();
    assert_eq!(read_value(&robot), 61);
    refuse_request(&mut robot, create_request(63), Some(create_request(64)));
    assert_eq!(read_value(&robot), 64);
}

#[test]
fn refused_download_budget_changes_nothing() {
    check_refusal(
        |bytes_per_day| Event::DownloadBudgetChanged { request: 0, change: BudgetChange::Limit { bytes_per_day } },
        |robot| robot.node.get_download_budget(robot.now).unwrap().bytes_per_day.unwrap(),
    );
}

#[test]
fn refused_position_changes_nothing() {
    check_refusal(
        |lat| Event::PositionReported { request: 0, position: Position::from_degrees(lat as f64, -150.0).unwrap() },
        |robot| robot.node.get_latest_fix().unwrap().position.lat_e7 as u64 / 10_000_000,
    );
}

#[test]
fn header_of_an_unreadable_put_is_copied_again_later() {
    let mut robot = Harness::new(ROBOT);
    robot.open_link(STATION);
    let (item, mut copy_times) = (create_item(0), Vec::new());
    let (range, class) = (0..item.size_bytes, cairn_model::storage::StorageClass::Custody);
    let mut events = vec![Event::Stored { item: item.clone(), range, is_complete: true, class, sender: None }];
    for _ in 0..100 {
        while let Some(event) = events.pop() {
            for action in collect_actions(&mut robot, event) {
                let Action::WriteHeaders { id, write } = action else { continue };
                let mut written = WrittenHeaders::default();
                if matches!(write, HeaderWrite::CopyPayloads { aliases, .. } if aliases.contains(item.alias)) {
                    copy_times.push(robot.now);
                    written.unread = AliasSet::from_iter((copy_times.len() == 1).then_some(item.alias));
                }
                events.push(Event::HeadersWritten { id, result: Some(written) });
            }
        }
        robot.now += 10_000;
        events.push(Event::Tick);
    }
    assert!(matches!(copy_times[..], [first, second] if first < second), "{copy_times:?}");
}
