//! What stations load on a satellite for robots.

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
