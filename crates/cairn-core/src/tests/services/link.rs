use cairn_model::Timestamp;
use cairn_model::fleet::Role;
use cairn_model::item::{ByteRange, CHUNK_BYTES};
use cairn_model::message::{Message, OfferStatus, Reply};
use cairn_model::transfer::{Priority, TransferClass};

use super::create_context;
use crate::driver::{Action, Transfer};
use crate::link::candidate::TransferCandidate;
use crate::link::connection::Link;
use crate::link::exchange::{AnnouncementCause, RecordExchange};
use crate::link::queue::{LinkLimits, SendQueue};
use crate::link::receiver::Receiver;
use crate::tests::harness::*;

const EVICTED_SEQUENCE: u32 = 99;

pub fn flush_messages(link: &mut Link, now: Timestamp) -> Vec<Message> {
    let mut actions = Vec::new();
    link.flush(now, |alias| alias != create_alias(EVICTED_SEQUENCE), |_| false, &mut actions);
    let parse_action =
        |action| if let Action::Send { bytes, .. } = action { Message::parse(bytes).unwrap() } else { None };
    actions.into_iter().filter_map(parse_action).collect()
}

fn create_candidate(sequence: u32, class: TransferClass) -> TransferCandidate {
    TransferCandidate::new(&create_item(sequence), Priority::new(class, 0.0))
}

#[test]
fn transfer_leaves_only_after_its_offer_is_granted() {
    let mut link = Link::new(&create_context(ROBOT), SATELLITE, Role::Satellite);
    link.scheduler_mut().submit([create_candidate(0, TransferClass::Archive)], START, None);
    assert!(flush_messages(&mut link, START) == [Message::Offer(create_offer(0))]);
    let mut transfers = Vec::new();
    link.scheduler_mut().poll_transfers(START, u64::MAX, 0, |_| true, &mut transfers);
    assert!(transfers.is_empty());
    link.scheduler_mut()
        .apply_reply(&Reply { statuses: vec![OfferStatus::Granted.into()], ..Reply::default() })
        .unwrap();
    link.scheduler_mut().poll_transfers(START, u64::MAX, 0, |_| true, &mut transfers);
    assert_eq!(transfers.len(), 1);
}

#[test]
fn payload_that_the_peer_holds_is_offered_only_in_a_class_that_protects_it() {
    let mut link = Link::new(&create_context(ROBOT), SATELLITE, Role::Satellite);
    let classes = [TransferClass::Requested, TransferClass::Archive, TransferClass::Delivery, TransferClass::Spare];
    link.scheduler_mut().submit(classes.map(|class| create_candidate(0, class)), START, None);
    link.scheduler_mut().record_held(create_alias(0));
    assert!(flush_messages(&mut link, START) == [Message::Offer(create_offer(0))]);
}

#[test]
fn refused_copy_for_a_neighbor_does_not_hold_back_uploads() {
    let mut link = Link::new(&create_context(ROBOT), SATELLITE, Role::Satellite);
    link.scheduler_mut().submit([create_candidate(1, TransferClass::Requested)], START, None);
    flush_messages(&mut link, START);
    link.scheduler_mut()
        .apply_reply(&Reply { statuses: vec![OfferStatus::NoSpace.into()], ..Reply::default() })
        .unwrap();
    let candidates = [create_candidate(0, TransferClass::Archive), create_candidate(2, TransferClass::Delivery)];
    link.scheduler_mut().submit(candidates, START, None);
    assert!(flush_messages(&mut link, START) == [Message::Offer(create_offer(0))]);
}

#[test]
fn evicted_payload_is_not_offered() {
    let mut link = Link::new(&create_context(SATELLITE), ROBOT, Role::Robot);
    link.scheduler_mut().submit([create_candidate(EVICTED_SEQUENCE, TransferClass::Delivery)], START, None);
    assert!(flush_messages(&mut link, START).is_empty() && link.queue().count_waiting() == 0);
}

#[test]
fn reranking_changes_or_withdraws_unoffered_transfers() {
    let mut link = Link::new(&create_context(ROBOT), SATELLITE, Role::Satellite);
    link.scheduler_mut().submit([0, 1].map(|sequence| create_candidate(sequence, TransferClass::Spare)), START, None);
    let priority = Priority::new(TransferClass::Archive, 0.0);
    link.scheduler_mut().rerank(START, |transfer| (transfer.item.alias == create_alias(1)).then_some(priority));
    assert_eq!(link.queue().get_waiting_class_bytes(TransferClass::Spare), 0);
    assert!(flush_messages(&mut link, START) == [Message::Offer(create_offer(1))]);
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

fn create_limits(remaining_bytes: u64) -> LinkLimits {
    let size_bytes = u64::from(SIZE_BYTES);
    LinkLimits {
        window_bytes: size_bytes,
        remaining_bytes,
        max_transfer_bytes: 2 * size_bytes,
        max_spare_bytes: u64::MAX,
    }
}

fn push_range(queue: &mut SendQueue, sequence: u32, range: ByteRange, class: TransferClass) {
    let (item, priority) = (create_item(sequence), Priority::new(class, 0.0));
    queue.push(Transfer { item, range, priority, ranked_at: START, eligible_at: None });
}

fn count_offer_entries(queue: &mut SendQueue, limits: LinkLimits) -> usize {
    queue.build_offer(START, limits, |_| true).map_or(0, |offer| offer.entries.len())
}

/// Returns an empty queue whose receiver has refused a relayed payload, if `has_refused_relay`.
fn create_queue(has_refused_relay: bool) -> SendQueue {
    let mut queue = SendQueue::default();
    if has_refused_relay {
        push_range(&mut queue, 100, 0..SIZE_BYTES, TransferClass::Replication);
        count_offer_entries(&mut queue, create_limits(u64::MAX));
        queue.apply_reply(&Reply { statuses: vec![OfferStatus::NoSpace.into()], ..Reply::default() }).unwrap();
        queue.rerank(START, |_| None);
        queue.retry_deferred(START);
    }
    queue
}

#[test]
fn short_last_range_is_not_offered_once_the_range_before_it_no_longer_fits() {
    let mut queue = SendQueue::default();
    push_range(&mut queue, 0, 0..2 * CHUNK_BYTES, TransferClass::Archive);
    push_range(&mut queue, 0, 2 * CHUNK_BYTES..SIZE_BYTES, TransferClass::Archive);
    assert_eq!(count_offer_entries(&mut queue, create_limits(CHUNK_BYTES.into())), 0);
}

#[test]
fn full_receiver_is_offered_one_window_of_relayed_bytes() {
    let entry_counts = [false, true].map(|has_refused_relay| {
        let mut queue = create_queue(has_refused_relay);
        (0..10).for_each(|sequence| push_range(&mut queue, sequence, 0..SIZE_BYTES, TransferClass::Replication));
        count_offer_entries(&mut queue, create_limits(u64::MAX))
    });
    assert_eq!(entry_counts, [4, 1]);
}

#[test]
fn range_of_a_relayed_payload_states_a_capture_time_only_if_the_rest_fits_in_the_pass() {
    let has_capture_time = [4 * CHUNK_BYTES, 2 * CHUNK_BYTES].map(|remaining_bytes| {
        let mut queue = SendQueue::default();
        push_range(&mut queue, 0, 0..CHUNK_BYTES, TransferClass::Spare);
        let offer = queue.build_offer(START, create_limits(remaining_bytes.into()), |_| true).unwrap();
        offer.entries[0].get_capture_time().is_some()
    });
    assert_eq!(has_capture_time, [true, false]);
}

fn grant_range(queue: &mut SendQueue, range: ByteRange) {
    push_range(queue, 0, range, TransferClass::Replication);
    assert_eq!(count_offer_entries(queue, create_limits(u64::MAX)), 1);
    queue.apply_reply(&Reply { statuses: vec![OfferStatus::Granted.into()], ..Reply::default() }).unwrap();
}

#[test]
fn stale_grant_is_returned_with_the_other_ranges_of_its_payload_unless_one_is_in_flight() {
    for is_in_flight in [false, true] {
        let mut queue = SendQueue::default();
        grant_range(&mut queue, CHUNK_BYTES..SIZE_BYTES);
        queue.return_stale_grants();
        grant_range(&mut queue, 0..CHUNK_BYTES);
        if is_in_flight {
            assert_eq!(queue.pop_granted(START, u64::MAX, |_| true).unwrap().range, 0..CHUNK_BYTES);
        }
        queue.return_stale_grants();
        assert_eq!((queue.has_grants(), queue.take_cancelled().is_none()), (is_in_flight, is_in_flight));
    }
}

fn create_slow_link() -> Link {
    let mut link = Link::new(&create_context(STATION), SECOND_STATION, Role::Station);
    link.scheduler_mut().set_slow(true);
    link
}

#[test]
fn slow_link_does_not_offer_what_its_peer_has_reported() {
    let mut link = create_slow_link();
    link.scheduler_mut().submit([0, 1].map(|sequence| create_candidate(sequence, TransferClass::Archive)), START, None);
    link.scheduler_mut().archived_mut().unwrap().insert(create_alias(1));
    assert!(flush_messages(&mut link, START) == [Message::Offer(create_offer(0))]);
}

#[test]
fn link_without_a_first_payload_withdraws_every_unneeded_transfer_once_it_has_dropped_its_grants() {
    let mut link = Link::new(&create_context(ROBOT), SATELLITE, Role::Satellite);
    let uploads = (100..400).map(|sequence| create_candidate(sequence, TransferClass::Archive));
    link.scheduler_mut().submit(uploads.chain([create_candidate(0, TransferClass::Spare)]), START, None);
    for message in flush_messages(&mut link, START) {
        let Message::Offer(offer) = message else { continue };
        let statuses = vec![OfferStatus::Granted.into(); offer.entries.len()];
        link.scheduler_mut().apply_reply(&Reply { statuses, ..Reply::default() }).unwrap();
    }
    let is_needed = |transfer: &Transfer| transfer.priority.class == TransferClass::Spare;
    link.scheduler_mut().poll_transfers(START, u64::MAX, 0, is_needed, &mut Vec::new());
    assert_eq!(Vec::from_iter(link.queue().collect_aliases().iter()), [create_alias(0)]);
}
