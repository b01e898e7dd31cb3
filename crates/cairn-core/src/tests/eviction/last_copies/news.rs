//! The news of a loss precedes every offer, and every eviction waits for it.

use cairn_model::message::RecordList;

use super::*;
use crate::gossip::to_version;

fn sign_wipe() -> Record {
    sign_incarnations(STATION, 2, &[2], &[1])
}

fn announce_record(node: &mut Harness, peer: NodeId, record: &Record) {
    node.pass_message(peer, Message::Announce(RecordList { entries: vec![to_version(record)], is_last: false }));
}

/// Returns a node whose store is full of copies that [`sign_wipe`] puts at risk. No tick has yet restored its headroom.
fn create_full_node(id: NodeId, peer: NodeId) -> Harness {
    let mut node = create_node(id, peer);
    save_items(&mut node, peer, &Vec::from_iter(0..20));
    (0..20).for_each(|sequence| node.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(peer)));
    node
}

fn send_offer(node: &mut Harness, peer: NodeId, class: TransferClass) {
    let entry = OfferEntry::new(create_alias(20), SIZE_BYTES, &(0..SIZE_BYTES), class);
    node.pass_message(peer, Message::Offer(Offer { entries: vec![entry], ..Offer::default() }));
}

fn find_reply_status(node: &Harness) -> Option<OfferStatus> {
    node.sent.iter().find_map(|message| match message {
        Message::Reply(reply) => reply.statuses().next(),
        _ => None,
    })
}

fn advance_seconds(node: &mut Harness, duration_s: u32) {
    (0..duration_s).for_each(|_| node.advance_clock(1000));
}

/// Returns the urgent messages to `peer` that `event` causes.
fn list_urgent_messages(node: &mut Harness, peer: NodeId, event: Event) -> Vec<Message> {
    let mut actions = Vec::new();
    node.node.handle_event(node.now, event);
    node.node.poll_actions(node.now, &mut actions);
    let parse_urgent = |action| match action {
        Action::Send { peer: receiver, bytes, is_bulk: false } if receiver == peer => Message::parse(bytes).unwrap(),
        _ => None,
    };
    actions.into_iter().filter_map(parse_urgent).collect()
}

fn announces_wipe(messages: &[Message]) -> bool {
    let wipe = to_version(&sign_wipe());
    messages.iter().any(|message| matches!(message, Message::Announce(list) if list.entries.contains(&wipe)))
}

#[test]
fn every_role_announces_a_loss_in_the_urgent_lane_ahead_of_its_first_offer_however_old() {
    for (id, peer) in
        [(ROBOT, SATELLITE), (ROBOT, SECOND_ROBOT), (SATELLITE, SECOND_ROBOT), (SECOND_STATION, SATELLITE)]
    {
        for age_cycles in [0, 17] {
            let mut node = create_node(id, THIRD_STATION);
            report_wipes(&mut node, THIRD_STATION, &[STATION]);
            node.advance_clock(age_cycles * CYCLE_MS);
            if id == ROBOT {
                node.store_in_custody(0);
            }
            let urgent = list_urgent_messages(&mut node, peer, Event::LinkOpened { peer });
            let offer_index = urgent.iter().position(|message| matches!(message, Message::Offer(_)));
            assert_eq!(offer_index.is_some(), (id, peer) == (ROBOT, SATELLITE));
            assert!(announces_wipe(&urgent[..offer_index.unwrap_or(urgent.len())]), "{id:?} {peer:?} {age_cycles}");
        }
    }
}

#[test]
fn news_in_mid_link_is_announced_at_once_and_sent_in_the_urgent_lane() {
    let mut satellite = create_node(SATELLITE, THIRD_STATION);
    satellite.open_link(ROBOT);
    let bytes = Message::Record(sign_wipe().as_bytes().clone()).into_bytes();
    assert!(announces_wipe(&list_urgent_messages(
        &mut satellite,
        ROBOT,
        Event::Message { peer: THIRD_STATION, bytes }
    )));
    let bytes = Message::Request(RecordList { entries: vec![to_version(&sign_wipe())], is_last: false }).into_bytes();
    let urgent = list_urgent_messages(&mut satellite, ROBOT, Event::Message { peer: ROBOT, bytes });
    assert!(urgent.iter().any(|message| matches!(message, Message::Record(bytes) if bytes == sign_wipe().as_bytes())));
}

#[test]
fn offer_waits_for_the_news_of_its_own_link_through_a_fade_and_in_mid_link() {
    for (link_age_ms, fade_s) in [(0, 0), (0, 30), (100_000, 1), (100_000, 30)] {
        let mut robot = create_full_node(SECOND_ROBOT, SATELLITE);
        robot.reopen_link(SATELLITE, 1000);
        robot.advance_clock(link_age_ms);
        announce_record(&mut robot, SATELLITE, &sign_wipe());
        send_offer(&mut robot, SATELLITE, Delivery);
        advance_seconds(&mut robot, fade_s);
        robot.pass_record(SATELLITE, &sign_wipe());
        assert_eq!(find_reply_status(&robot), Some(OfferStatus::NoSpace), "{link_age_ms} {fade_s}");
        assert!(robot.deleted.is_empty());
    }
}

#[test]
fn offer_is_granted_after_the_timeout_of_a_record_that_never_arrives() {
    let older = sign_incarnations(STATION, 0, &[1], &[]);
    for (announcer, record, timeout_s) in [
        (SATELLITE, sign_wipe(), 60),
        (THIRD_STATION, sign_wipe(), 10),
        (SATELLITE, older.clone(), 5),
        (THIRD_STATION, older, 0),
    ] {
        let mut robot = create_full_node(SECOND_ROBOT, SATELLITE);
        robot.open_link(THIRD_STATION);
        announce_record(&mut robot, announcer, &record);
        send_offer(&mut robot, SATELLITE, Delivery);
        for _ in 0..timeout_s {
            assert_eq!(find_reply_status(&robot), None, "timeout_s {timeout_s}");
            robot.advance_clock(1000);
        }
        assert_eq!(find_reply_status(&robot), Some(OfferStatus::Granted), "timeout_s {timeout_s}");
    }
}

#[test]
fn upload_waits_for_the_news_of_another_link() {
    let mut satellite = create_full_node(SATELLITE, THIRD_STATION);
    satellite.open_link(ROBOT);
    announce_record(&mut satellite, THIRD_STATION, &sign_wipe());
    send_offer(&mut satellite, ROBOT, Archive);
    advance_seconds(&mut satellite, 9);
    satellite.pass_record(THIRD_STATION, &sign_wipe());
    assert_eq!(find_reply_status(&satellite), Some(OfferStatus::NoSpace));
    assert!(satellite.deleted.is_empty());
}

#[test]
fn put_that_needs_an_eviction_waits_up_to_ten_seconds_for_announced_news() {
    for is_news_sent in [true, false] {
        let mut robot = create_full_node(SECOND_ROBOT, SATELLITE);
        announce_record(&mut robot, SATELLITE, &sign_wipe());
        robot.pass_event(Event::PutRequested { request: 1, size_bytes: SIZE_BYTES });
        advance_seconds(&mut robot, 9);
        assert!(robot.deleted.is_empty());
        if is_news_sent {
            robot.pass_record(SATELLITE, &sign_wipe());
        }
        robot.advance_clock(1000);
        let refused_count = robot.node.get_status().counters.refused_put_count;
        assert_eq!((refused_count, robot.deleted.is_empty()), (is_news_sent.into(), is_news_sent));
    }
}

#[test]
fn eviction_for_headroom_or_a_smaller_capacity_waits_for_announced_news() {
    for id in [SATELLITE, SECOND_ROBOT] {
        let mut node = create_full_node(id, THIRD_STATION);
        announce_record(&mut node, THIRD_STATION, &sign_wipe());
        node.pass_event(Event::CapacityChanged { capacity_bytes: 18 * get_allocated_bytes(SIZE_BYTES) });
        advance_seconds(&mut node, 9);
        assert!(node.deleted.is_empty(), "{id:?}");
        node.advance_clock(1000);
        assert!(!node.deleted.is_empty(), "{id:?}");
    }
}
