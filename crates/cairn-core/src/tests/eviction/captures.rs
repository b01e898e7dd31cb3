//! When a full robot downloads again the payloads of an intent that its own captures have evicted.

use std::ops::Range;
use std::sync::Arc;

use cairn_model::alias::{Alias, EncodedStream, StreamId};
use cairn_model::claim::Receipt;
use cairn_model::item::Item;
use cairn_model::observation::Metadata;

use super::*;

const DOWNLOAD_COUNT: u32 = 20;

/// Returns another robot's observation. Each has cells of its own, far from this robot's captures.
fn create_download(sequence: u32) -> Arc<Item> {
    let position = Position::from_degrees(60.0 + 0.01 * f64::from(sequence), -150.0).unwrap();
    let sample = Sample::with_metadata(sequence, SIZE_BYTES, Metadata { position, ..create_metadata(sequence) });
    let alias = Alias { stream: StreamId::new(SECOND_ROBOT, 1), sequence };
    Arc::new(Item { alias, ..sample.envelope.to_item(&create_fleet()) })
}

/// Returns an intent for the ground of all downloads, which the robot enters after `cycle_count` cycles.
fn create_download_intent(cycle_count: i64) -> Intent {
    let cells = (0..DOWNLOAD_COUNT).flat_map(|sequence| Vec::from_iter(create_download(sequence).cells.iter()));
    Intent { region: Arc::new(cells.collect()), expected_at: START + cycle_count * CYCLE_MS, ..create_intent("next") }
}

/// Offers every download, and returns how many the robot takes.
fn count_downloads(robot: &mut Harness) -> usize {
    let offer_download = |item: &Arc<Item>| {
        let entry = OfferEntry::new(item.alias, SIZE_BYTES, &(0..SIZE_BYTES), TransferClass::Delivery);
        let is_granted = pass_offer(robot, SATELLITE, entry).statuses().eq([OfferStatus::Granted]);
        if is_granted {
            let (item, range, class) = (item.clone(), 0..SIZE_BYTES, StorageClass::Cache);
            robot.pass_event(Event::Stored { item, range, is_complete: true, class, sender: Some(SATELLITE) });
        }
        is_granted
    };
    (0..DOWNLOAD_COUNT).map(create_download).filter(offer_download).count()
}

/// Returns a robot that is full of the payloads of `intent`.
fn create_full_robot(intent: Intent) -> Harness {
    let mut robot = configure_small_node(Harness::new(ROBOT).config, SATELLITE);
    robot.pass_event(Event::PositionReported { request: 0, position: create_item(0).position });
    robot.pass_event(Event::IntentDeclared { request: 0, intent });
    assert_eq!(count_downloads(&mut robot), DOWNLOAD_COUNT as usize);
    robot
}

/// Puts `sequences` in the middle of a cycle without a link, and saves them at its end. With `is_queried`, a query has
/// listed one payload just before.
fn run_cycle(robot: &mut Harness, sequences: Range<u32>, is_queried: bool) {
    robot.pass_event(Event::LinkClosed { peer: SATELLITE });
    robot.advance_clock(CYCLE_MS / 2);
    if is_queried {
        robot.pass_event(Event::Pinned { aliases: [create_download(0).alias].into_iter().collect() });
    }
    for sequence in sequences.clone() {
        let mut actions = Vec::new();
        robot.node.handle_event(robot.now, Event::PutRequested { request: 1, size_bytes: SIZE_BYTES });
        let alias = (0..10).find_map(|_| {
            robot.node.poll_actions(robot.now, &mut actions);
            let mut admitted = None;
            for action in actions.drain(..) {
                match action {
                    Action::Commit(_) => robot.node.handle_event(robot.now, Event::Committed { is_durable: true }),
                    Action::PutAdmitted { alias, .. } => admitted = Some(alias),
                    _ => {}
                }
            }
            admitted
        });
        // The harness has receipts only for its own aliases, so one of those takes the admitted space.
        robot.pass_event(Event::StoreFailed { alias: alias.expect("an admitted put"), sender: None });
        robot.store_in_custody(sequence);
    }
    robot.advance_clock(CYCLE_MS / 2);
    robot.open_link(SATELLITE);
    for station in [STATION, SECOND_STATION] {
        let receipt = Receipt {
            incarnation: 1,
            round: 0,
            sequences: EncodedStream::new(create_alias(0).stream, &(0..sequences.end).collect()),
        };
        robot.pass_record(SATELLITE, &sign_incarnations(station, 1, &[1], &[]));
        let record = sign_record(RecordKind::RECEIPT, create_alias(0).stream.0, station, robot.now as u64, &receipt);
        robot.pass_record(SATELLITE, &record);
    }
    robot.advance_clock(1000);
    assert!(robot.list_custody().is_empty());
}

/// Returns the downloads in each of 6 cycles, in which a robot's captures evict the payloads of a distant intent.
fn count_repeats(is_queried: bool) -> Vec<usize> {
    let mut robot = create_full_robot(create_download_intent(20));
    let count_cycle = |cycle: u32| {
        run_cycle(&mut robot, 6 * cycle..6 * cycle + 6, is_queried);
        count_downloads(&mut robot)
    };
    (0..6).map(count_cycle).collect()
}

/// After a query, a put frees a quarter of this store for the next ones.
#[test]
fn robot_downloads_nothing_that_its_next_captures_would_evict_again() {
    assert_eq!([false, true].map(count_repeats), [[0; 6]; 2]);
}

#[test]
fn robot_downloads_again_what_a_backlog_has_evicted_once_captures_leave_the_space() {
    let mut robot = create_full_robot(create_download_intent(20));
    run_cycle(&mut robot, 0..20, false);
    run_cycle(&mut robot, 20..22, false);
    assert_eq!(count_downloads(&mut robot), DOWNLOAD_COUNT as usize);
    run_cycle(&mut robot, 22..24, false);
    assert_eq!(count_downloads(&mut robot), 0);
}

#[test]
fn robot_downloads_again_what_captures_have_evicted_within_a_cycle_of_its_entry() {
    // The captures precede that time or lie in it, or the robot is late.
    for expected_at in [START + 2 * CYCLE_MS, START + CYCLE_MS * 5 / 4, START + CYCLE_MS * 3 / 4] {
        let mut robot = create_full_robot(Intent { expected_at, ..create_download_intent(0) });
        run_cycle(&mut robot, 0..20, false);
        assert_eq!(count_downloads(&mut robot), DOWNLOAD_COUNT as usize);
    }
}

#[test]
fn robot_downloads_a_named_payload_again_as_soon_as_the_captures_that_evicted_it_are_saved() {
    let intent = create_download_intent(20);
    let named = Intent { named: [create_download(3).alias].into_iter().collect(), ..intent.clone() };
    for first_intent in [&intent, &named] {
        let mut robot = create_full_robot(first_intent.clone());
        run_cycle(&mut robot, 0..20, false);
        robot.pass_event(Event::IntentDeclared { request: 0, intent: named.clone() });
        let entry = OfferEntry::new(create_download(3).alias, SIZE_BYTES, &(0..SIZE_BYTES), TransferClass::Requested);
        assert!(pass_offer(&mut robot, SATELLITE, entry).statuses().eq([OfferStatus::Granted]));
    }
}
