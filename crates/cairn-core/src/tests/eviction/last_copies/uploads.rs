//! What an upload may take of the space and air time that scarce copies need after a loss.

use cairn_model::message::Hello;
use cairn_model::record_body::{PayloadRequest, RelayRequest};

use super::*;
use crate::status::Health;

#[test]
fn upload_after_a_loss_evicts_a_needed_copy_with_three_receipts_before_one_with_two() {
    const FOURTH_STATION: NodeId = NodeId(6);
    const FULL_STATION: NodeId = NodeId(7);
    for (scarce, has_full_station) in [(0..10, false), (10..20, false), (0..10, true), (10..20, true)] {
        let mut config = create_node(SATELLITE, ROBOT).config;
        let fourth = Member { name: "station-3".into(), role: Role::Station, is_revoked: false };
        Arc::make_mut(&mut config.fleet).nodes.push(fourth);
        let fifth = Member { name: "station-4".into(), role: Role::Station, is_revoked: false };
        Arc::make_mut(&mut config.fleet).nodes.extend(has_full_station.then_some(fifth));
        let mut satellite = configure_small_node(config, ROBOT);
        if has_full_station {
            let health = Health { used_bytes: 1000, capacity_bytes: 1000, ..Health::default() };
            satellite.pass_record(ROBOT, &sign_record(RecordKind::HEALTH, 0, FULL_STATION, START as u64, &health));
        }
        let stations = vec![FOURTH_STATION.0.into()];
        let request = RelayRequest { running_stations: stations.clone(), stations, ..RelayRequest::default() };
        satellite.pass_record(ROBOT, &sign_record(RecordKind::RELAY_REQUEST, 0, STATION, START as u64, &request));
        cache_items(&mut satellite, STATION, 0..20);
        save_items(&mut satellite, ROBOT, &Vec::from_iter(0..20));
        let replicated = Vec::from_iter((0..20).filter(|sequence| !scarce.contains(sequence)));
        satellite.pass_record(ROBOT, &sign_incarnations(THIRD_STATION, 1, &[1], &[]));
        satellite.pass_record(ROBOT, &sign_receipt(THIRD_STATION, 1, &replicated));
        report_wipes(&mut satellite, ROBOT, &[FOURTH_STATION]);
        let bytes = Message::Offer(create_offer(20)).into_bytes();
        satellite.node.handle_event(satellite.now, Event::Message { peer: ROBOT, bytes });
        let evicted = Vec::from_iter(satellite.node.list_pending_deletions().iter().map(|alias| alias.sequence));
        assert!(!evicted.is_empty() && evicted.iter().all(|it| replicated.contains(it)), "evicted {evicted:?}");
    }
}

/// Grants each offer to `peer` until `count` payloads have left for it, and returns their sequences.
fn send_uploads(robot: &mut Harness, peer: NodeId, offers: &mut Vec<usize>, count: usize) -> Vec<u32> {
    let mut transfers = Vec::new();
    for _ in 0..40 {
        for entry_count in offers.drain(..) {
            let reply = Reply { statuses: vec![OfferStatus::Granted.into(); entry_count], ..Reply::default() };
            robot.node.handle_event(robot.now, Event::Message { peer, bytes: Message::Reply(reply).into_bytes() });
        }
        if transfers.len() < count {
            robot.node.poll_transfers(robot.now, peer, 1, 0, &mut transfers);
        }
        offers.extend(poll_offers(robot, peer));
    }
    transfers.iter().map(|transfer| transfer.item.alias.sequence).collect()
}

/// Returns the number of entries in each new offer to `peer`.
fn poll_offers(robot: &mut Harness, peer: NodeId) -> Vec<usize> {
    let mut actions = Vec::new();
    robot.node.poll_actions(robot.now, &mut actions);
    let messages = actions.into_iter().filter_map(|action| match action {
        Action::Send { peer: receiver, bytes, .. } if receiver == peer => Message::parse(bytes).unwrap(),
        _ => None,
    });
    messages.filter_map(|it| if let Message::Offer(offer) = it { Some(offer.entries.len()) } else { None }).collect()
}

/// Returns a robot without links that has the last copies 0 to 3, and the first upload 4.
fn create_robot_with_last_copies() -> Harness {
    let mut robot = create_node(ROBOT, SATELLITE);
    (0..5).for_each(|sequence| robot.store_in_custody(sequence));
    save_items(&mut robot, SATELLITE, &[0, 1, 2, 3]);
    report_wipes(&mut robot, SATELLITE, &[STATION, SECOND_STATION]);
    robot.pass_event(Event::LinkClosed { peer: SATELLITE });
    robot
}

/// Opens the links to `peers`, and returns the sizes of their first offers.
fn open_links<const N: usize>(node: &mut Harness, peers: [NodeId; N]) -> [Vec<usize>; N] {
    peers.map(|peer| {
        node.node.handle_event(node.now, Event::LinkOpened { peer });
        poll_offers(node, peer)
    })
}

#[test]
fn overlapping_pass_sends_second_copies_after_the_other_last_copies_and_before_first_uploads() {
    for peers @ [first_peer, second_peer] in [[SATELLITE, THIRD_STATION], [THIRD_STATION, SATELLITE]] {
        let mut robot = create_robot_with_last_copies();
        let [mut first_offers, mut second_offers] = open_links(&mut robot, peers);
        let first = send_uploads(&mut robot, first_peer, &mut first_offers, 2);
        let second = send_uploads(&mut robot, second_peer, &mut second_offers, 5);
        assert_eq!((first, second), (vec![0, 1], vec![2, 3, 0, 1, 4]), "{peers:?}");
    }
}

#[test]
fn last_copies_of_a_closed_pass_count_as_carried_only_if_it_has_acknowledged_them() {
    let mut robot = create_robot_with_last_copies();
    let [mut first_offers, mut second_offers] = open_links(&mut robot, [SATELLITE, THIRD_STATION]);
    assert_eq!(send_uploads(&mut robot, SATELLITE, &mut first_offers, 2), [0, 1]);
    let bytes = Message::Acknowledge(create_offer(0)).into_bytes();
    robot.node.handle_event(robot.now, Event::Message { peer: SATELLITE, bytes });
    robot.node.handle_event(robot.now, Event::LinkClosed { peer: SATELLITE });
    assert_eq!(send_uploads(&mut robot, THIRD_STATION, &mut second_offers, 5), [1, 2, 3, 0, 4]);
}

#[test]
fn second_copy_regains_its_rank_when_its_first_carrier_is_gone_without_an_acknowledgement() {
    let mut robot = create_robot_with_last_copies();
    let [mut first_offers, mut second_offers] = open_links(&mut robot, [SATELLITE, THIRD_STATION]);
    assert_eq!(send_uploads(&mut robot, SATELLITE, &mut first_offers, 2), [0, 1]);
    assert_eq!(send_uploads(&mut robot, THIRD_STATION, &mut second_offers, 1), [2]);
    let bytes = Message::Acknowledge(create_offer(0)).into_bytes();
    robot.node.handle_event(robot.now, Event::Message { peer: SATELLITE, bytes });
    robot.node.handle_event(robot.now, Event::LinkClosed { peer: SATELLITE });
    assert_eq!(send_uploads(&mut robot, THIRD_STATION, &mut second_offers, 4), [1, 3, 0, 4]);
}

/// Returns a satellite without links that has the copies at risk 0 to 3, and the upload 4.
fn create_satellite_with_copies_at_risk() -> Harness {
    let mut satellite = create_node(SATELLITE, THIRD_STATION);
    (0..5).for_each(|sequence| satellite.store_in_custody(sequence));
    satellite.pass_record(THIRD_STATION, &sign_receipt(STATION, 1, &[0, 1, 2, 3]));
    report_wipes(&mut satellite, THIRD_STATION, &[STATION]);
    satellite.pass_event(Event::LinkClosed { peer: THIRD_STATION });
    satellite
}

#[test]
fn satellite_sends_first_the_copies_at_risk_that_no_running_station_has_receipted() {
    for (is_running, expected) in [(true, [2, 3, 0, 1, 4]), (false, [0, 1, 2, 3, 4])] {
        let mut satellite = create_satellite_with_copies_at_risk();
        satellite.open_link(THIRD_STATION);
        if is_running {
            let health = sign_record(RecordKind::HEALTH, 0, THIRD_STATION, satellite.now as u64, &());
            satellite.pass_record(THIRD_STATION, &health);
        }
        satellite.pass_record(THIRD_STATION, &sign_receipt(THIRD_STATION, 1, &[0, 1]));
        satellite.pass_event(Event::LinkClosed { peer: THIRD_STATION });
        satellite.advance_clock(1000);
        let [mut offers] = open_links(&mut satellite, [SECOND_STATION]);
        let missing = Message::Missing(satellite.held.to_encoded()).into_bytes();
        satellite.node.handle_event(satellite.now, Event::Message { peer: SECOND_STATION, bytes: missing });
        assert_eq!(send_uploads(&mut satellite, SECOND_STATION, &mut offers, 5), expected);
    }
}

#[test]
fn crosslink_to_an_earlier_satellite_carries_cached_copies_at_risk_before_uploads() {
    let (mut satellite, peer) = (create_node(SATELLITE, THIRD_STATION), NodeId(6));
    let member = Member { name: "satellite-1".into(), role: Role::Satellite, is_revoked: false };
    Arc::make_mut(&mut satellite.config.fleet).nodes.push(member);
    restart_and_link(&mut satellite, THIRD_STATION);
    cache_items(&mut satellite, THIRD_STATION, 2..4);
    report_wipes(&mut satellite, THIRD_STATION, &[STATION, SECOND_STATION]);
    satellite.pass_event(Event::LinkClosed { peer: THIRD_STATION });
    satellite.advance_clock(17 * CYCLE_MS);
    (0..2).for_each(|sequence| satellite.store_in_custody(sequence));
    satellite.open_link(peer);
    satellite.pass_message(peer, Message::Hello(Hello { station_delay_s: Some(0), ..Hello::default() }));
    assert_eq!(satellite.list_offered(), [2, 3, 0, 1].map(|sequence| (sequence, Archive)));
}

#[test]
fn satellite_sends_each_copy_at_risk_to_one_station_before_any_to_a_second() {
    let mut satellite = create_satellite_with_copies_at_risk();
    let [mut first_offers, mut second_offers] = open_links(&mut satellite, [STATION, SECOND_STATION]);
    assert_eq!(send_uploads(&mut satellite, STATION, &mut first_offers, 2), [0, 1]);
    assert_eq!(send_uploads(&mut satellite, SECOND_STATION, &mut second_offers, 5), [2, 3, 0, 1, 4]);
}

#[test]
fn every_copy_that_a_silent_station_has_receipted_precedes_a_capture_even_if_a_station_names_that() {
    for is_named in [false, true] {
        let mut robot = create_node(SECOND_ROBOT, SATELLITE);
        cache_items(&mut robot, SATELLITE, 0..19);
        save_items(&mut robot, SATELLITE, &Vec::from_iter(0..19));
        report_wipes(&mut robot, SATELLITE, &[STATION]);
        let mut item = Item::clone(&create_item(19));
        item.alias.stream = StreamId::new(SECOND_ROBOT, 1);
        let named = AliasSet::from_iter(is_named.then_some(item.alias)).to_encoded();
        let (range, class) = (0..SIZE_BYTES, StorageClass::Custody);
        robot.pass_event(Event::Stored { item: item.into(), range, is_complete: true, class, sender: None });
        let request = PayloadRequest { named, ..PayloadRequest::default() };
        robot.pass_record(SATELLITE, &sign_record(RecordKind::UPLOAD_REQUEST, 0, STATION, robot.now as u64, &request));
        robot.pass_event(Event::LinkClosed { peer: SATELLITE });
        robot.node.handle_event(robot.now, Event::LinkOpened { peer: SATELLITE });
        let mut offers = poll_offers(&mut robot, SATELLITE);
        assert_eq!(send_uploads(&mut robot, SATELLITE, &mut offers, 20), Vec::from_iter(0..20), "is_named {is_named}");
    }
}
