use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::fleet::Role;
use cairn_model::message::{Message, Reply, Verdict};
use cairn_model::transfer::TransferClass;

use super::create_context;
use crate::driver::{Action, Transfer};
use crate::link::connection::Link;
use crate::link::exchange::{AnnouncementCause, RecordExchange};
use crate::link::outbox::Outbox;
use crate::link::receiver::Receiver;
use crate::tests::harness::*;

pub fn flush_messages(link: &mut Link, now: Timestamp) -> Vec<Message> {
    let mut actions = Vec::new();
    link.flush(now, &mut actions);
    let parse_action =
        |action| if let Action::Send { bytes, .. } = action { Message::parse(bytes).unwrap() } else { None };
    actions.into_iter().filter_map(parse_action).collect()
}

#[test]
fn transfer_leaves_only_after_its_offer_is_granted() {
    let mut link = Link::new(&create_context(ROBOT), SATELLITE, Role::Satellite);
    link.enqueue_transfer(Transfer::new(&create_item(0), TransferClass::Archive, 0.0, START, None));
    assert!(flush_messages(&mut link, START) == [Message::Offer(create_offer(0))]);
    let mut transfers = Vec::new();
    link.poll_transfers(START, u64::MAX, 0, |_| true, &mut transfers);
    assert!(transfers.is_empty());
    link.queue_mut().apply_reply(&Reply { verdicts: vec![Verdict::Granted.into()], ..Reply::default() }).unwrap();
    link.poll_transfers(START, u64::MAX, 0, |_| true, &mut transfers);
    assert!(transfers.len() == 1 && link.awaits_acknowledgement());
}

#[test]
fn bulk_messages_take_half_of_the_rate() {
    let mut outbox = Outbox::new(0);
    (0..100).for_each(|_| outbox.push_bulk(Bytes::from(vec![0; 1000])));
    let counts = [0, 1000, 1000, 2000].map(|now| outbox.drain_bulk(now, 10.0, 30_000).count());
    assert_eq!((counts, outbox.bulk_bytes()), ([1, 5, 0, 5], 89_000));
}

#[test]
fn announcement_is_due_when_requested_or_when_records_have_changed() {
    let mut exchange = RecordExchange::default();
    let causes =
        [(0, 1), (5000, 1), (5000, 2), (5001, 3)].map(|(now, generation)| exchange.poll_announcement(now, generation));
    assert_eq!(causes, [Some(AnnouncementCause::Requested), None, Some(AnnouncementCause::RecordsChanged), None]);
    exchange.request_announcement();
    assert_eq!(exchange.poll_announcement(5002, 2), Some(AnnouncementCause::Requested));
}

#[test]
fn seventeenth_unanswered_offer_is_a_protocol_error() {
    let mut receiver = Receiver::default();
    assert_eq!((0..17).position(|sequence| receiver.push_offer(create_offer(sequence)).is_err()), Some(16));
}
