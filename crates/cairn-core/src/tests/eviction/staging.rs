//! What stations load on a satellite for robots.

use super::*;

/// [`STATION`] fills a satellite with deliveries, and `sender` offers one more, of a far lower score. Returns how many
/// the satellite evicts.
fn count_displaced_deliveries(sender: NodeId) -> u64 {
    let offer_delivery = |satellite: &mut Harness, peer, sequence, top_score| {
        let entry = OfferEntry::new(create_alias(sequence), SIZE_BYTES, &(0..SIZE_BYTES), TransferClass::Delivery);
        satellite.pass_message(peer, Message::Offer(Offer { entries: vec![entry], top_score, ..Offer::default() }));
    };
    let mut satellite = configure_small_node(Harness::new(SATELLITE).config, STATION);
    save_items(&mut satellite, STATION, &Vec::from_iter(0..21));
    for sequence in 0..20 {
        offer_delivery(&mut satellite, STATION, sequence, 1e-7);
        satellite.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION));
    }
    if sender != STATION {
        satellite.pass_event(Event::LinkClosed { peer: STATION });
        satellite.open_link(sender);
    }
    assert_eq!(satellite.node.get_status().counters.evicted_count, 0);
    offer_delivery(&mut satellite, sender, 20, 1e-11);
    satellite.node.get_status().counters.evicted_count
}

#[test]
#[should_panic(expected = "the lower score has displaced a higher one")]
fn first_offer_of_a_station_displaces_no_delivery_of_a_higher_score() {
    assert_eq!(count_displaced_deliveries(STATION), 0);
    assert_eq!(count_displaced_deliveries(SECOND_STATION), 0, "the lower score has displaced a higher one");
}
