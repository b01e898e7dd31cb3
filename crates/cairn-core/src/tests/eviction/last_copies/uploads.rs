//! What an upload may take of the space and air time that scarce copies need after a loss.

use cairn_model::record_body::RelayRequest;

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
    for _ in 0..20 {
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

#[test]
#[should_panic(expected = "second copies precede other last copies")]
fn overlapping_pass_sends_second_copies_after_the_other_last_copies_and_before_first_uploads() {
    for [first_peer, second_peer] in [[SATELLITE, THIRD_STATION], [THIRD_STATION, SATELLITE]] {
        let mut robot = create_node(ROBOT, SATELLITE);
        (0..5).for_each(|sequence| robot.store_in_custody(sequence));
        save_items(&mut robot, SATELLITE, &[0, 1, 2, 3]);
        report_wipes(&mut robot, SATELLITE, &[STATION, SECOND_STATION]);
        robot.pass_event(Event::LinkClosed { peer: SATELLITE });
        let [mut first_offers, mut second_offers] = [first_peer, second_peer].map(|peer| {
            robot.node.handle_event(robot.now, Event::LinkOpened { peer });
            poll_offers(&mut robot, peer)
        });
        let first = send_uploads(&mut robot, first_peer, &mut first_offers, 2);
        let second = send_uploads(&mut robot, second_peer, &mut second_offers, 5);
        assert_eq!((first.len(), second.len(), second[4]), (2, 5, 4), "{first:?}, then {second:?}");
        let has_second_copy = second[..2].iter().any(|sequence| first.contains(sequence));
        assert!(!has_second_copy, "second copies precede other last copies: {first:?}, then {second:?}");
    }
}
