//! What stations load on a satellite for robots.

use cairn_model::alias::AliasSet;
use cairn_model::record_body::PayloadRequest;

use super::*;

fn offer_delivery(satellite: &mut Harness, peer: NodeId, sequence: u32, top_score: f32) {
    let entry = OfferEntry::new(create_alias(sequence), SIZE_BYTES, &(0..SIZE_BYTES), TransferClass::Delivery);
    satellite.pass_message(peer, Message::Offer(Offer { entries: vec![entry], top_score, ..Offer::default() }));
}

/// [`STATION`] fills a satellite with deliveries of `staged_score`, and `sender` offers one more at each of `scores`.
/// Returns how many the satellite evicts.
fn count_displaced_deliveries(staged_score: f32, sender: NodeId, scores: &[f32]) -> u64 {
    let mut satellite = configure_small_node(Harness::new(SATELLITE).config, STATION);
    save_items(&mut satellite, STATION, &Vec::from_iter(0..21));
    for sequence in 0..20 {
        offer_delivery(&mut satellite, STATION, sequence, staged_score);
        satellite.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION));
    }
    if sender != STATION {
        satellite.pass_event(Event::LinkClosed { peer: STATION });
        satellite.open_link(sender);
    }
    assert_eq!(satellite.node.get_status().counters.evicted_count, 0);
    scores.iter().for_each(|score| offer_delivery(&mut satellite, sender, 20, *score));
    satellite.node.get_status().counters.evicted_count
}

#[test]
fn first_offer_of_a_station_displaces_no_delivery_of_a_higher_score() {
    assert_eq!(count_displaced_deliveries(1e-7, STATION, &[1e-11]), 0);
    let displaced_count = count_displaced_deliveries(1e-7, SECOND_STATION, &[1e-11]);
    assert_eq!(displaced_count, 0, "the lower score has displaced a higher one");
}

#[test]
fn first_offer_of_a_station_gets_space_unless_it_is_negligible_beside_a_useful_load() {
    for (staged_score, scores) in [(1e-11, &[1e-11][..]), (1e-7, &[1e-9]), (1e-7, &[1e-11, 1e-7])] {
        assert!(count_displaced_deliveries(staged_score, SECOND_STATION, scores) > 0, "{staged_score} {scores:?}");
    }
}

#[test]
fn named_payload_displaces_the_deliveries_of_the_same_load() {
    let mut satellite = configure_small_node(Harness::new(SATELLITE).config, STATION);
    save_items(&mut satellite, STATION, &Vec::from_iter(0..22));
    for sequence in 0..20 {
        offer_item(&mut satellite, STATION, sequence, TransferClass::Delivery);
        satellite.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION));
    }
    assert_eq!(offer_item(&mut satellite, STATION, 20, TransferClass::Delivery), OfferStatus::NoSpace);
    let entry = OfferEntry::new(create_alias(21), SIZE_BYTES, &(0..SIZE_BYTES), TransferClass::Delivery);
    let offer = Offer { entries: vec![entry], is_immediate: true, ..Offer::default() };
    satellite.pass_message(STATION, Message::Offer(offer));
    assert!(satellite.node.get_status().counters.evicted_count > 0);
}

#[test]
fn satellite_evicts_a_payload_that_a_demand_names_after_the_others() {
    let collect_victims = |named: &AliasSet| {
        let mut satellite = create_small_node(SATELLITE, STATION);
        save_items(&mut satellite, STATION, &Vec::from_iter(0..21));
        (0..20).for_each(|sequence| satellite.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION)));
        let request = PayloadRequest { named: named.to_encoded(), ..PayloadRequest::default() };
        let demand = Demand { issued_at: START, payload_request: request.encode_to_vec().into(), ..Demand::default() };
        satellite.pass_record(STATION, &sign_record(RecordKind::DEMAND, 0, ROBOT, START as u64, &demand));
        satellite.open_link(STATION);
        let entry = OfferEntry::new(create_alias(20), SIZE_BYTES, &(0..SIZE_BYTES), TransferClass::Delivery);
        let bytes = Message::Offer(Offer { entries: vec![entry], ..Offer::default() }).into_bytes();
        satellite.node.handle_event(START, Event::Message { peer: STATION, bytes });
        satellite.node.list_pending_deletions()
    };
    let victims = collect_victims(&AliasSet::new());
    assert!(!victims.is_empty());
    assert!(collect_victims(&victims).intersection(&victims).is_empty());
}

#[test]
fn backup_copy_displaces_only_unreserved_cache() {
    for is_staged in [false, true] {
        let mut satellite = configure_small_node(Harness::new(SATELLITE).config, STATION);
        save_items(&mut satellite, STATION, &Vec::from_iter(0..21));
        for sequence in 0..20 {
            if is_staged {
                offer_delivery(&mut satellite, STATION, sequence, 1e-7);
            }
            satellite.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION));
        }
        offer_item(&mut satellite, STATION, 20, TransferClass::Spare);
        assert_eq!(satellite.node.get_status().counters.evicted_count == 0, is_staged);
    }
}
