//! Uploads to a full satellite whose driver defers the deletion of listed payloads, in real time, on an accelerated clock.

use super::*;

/// A query has listed the payloads 0 to 9, which all stations hold, and a relayed copy has evicted some of those. The
/// satellite's other ten payloads are of `class`, and the query has listed them too if `are_all_listed`.
fn create_satellite(class: StorageClass, are_all_listed: bool) -> Harness {
    let mut satellite = configure_small_node(Harness::new(SATELLITE).config, STATION);
    save_items(&mut satellite, STATION, &Vec::from_iter(0..10));
    (0..10).for_each(|sequence| satellite.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION)));
    for sequence in 10..20 {
        assert_eq!(offer_item(&mut satellite, STATION, sequence, TransferClass::Delivery), OfferStatus::Granted);
        satellite.store_range(sequence, 0..SIZE_BYTES, class, Some(STATION));
    }
    satellite.pinned = (0..if are_all_listed { 20 } else { 10 }).map(create_alias).collect();
    satellite.pass_event(Event::Pinned { aliases: satellite.pinned.clone() });
    let entry = OfferEntry::new(create_alias(20), SIZE_BYTES, &(0..SIZE_BYTES), TransferClass::Replication);
    satellite.pass_message(STATION, Message::Offer(Offer { entries: vec![entry], ..Offer::default() }));
    assert!(!satellite.node.list_pending_deletions().is_empty() && satellite.deleted.is_empty());
    satellite.open_link(ROBOT);
    satellite.pass_message(ROBOT, Message::Offer(create_offer(30)));
    satellite
}

/// Returns the second and the status of the reply to the robot, if it comes within 20 s.
fn wait_for_reply(satellite: &mut Harness) -> Option<(u32, OfferStatus)> {
    (1..=20).find_map(|elapsed_s| {
        satellite.advance_clock(1000);
        let get_status = |sent: &Message| if let Message::Reply(reply) = sent { reply.statuses().next() } else { None };
        satellite.take_sent(ROBOT).iter().find_map(get_status).map(|status| (elapsed_s, status))
    })
}

#[test]
fn first_upload_displaces_unlisted_cache_once_a_deferral_exceeds_that_of_real_time() {
    let mut satellite = create_satellite(StorageClass::Cache, false);
    assert_eq!(wait_for_reply(&mut satellite), Some((5, OfferStatus::Granted)));
    assert_eq!(satellite.deleted.len(), 3, "the space of one upload, and a batch of a sixteenth of the capacity");
}

#[test]
fn first_upload_waits_for_the_deferral_if_only_custody_or_listed_payloads_remain() {
    for (class, are_all_listed) in [(StorageClass::Custody, false), (StorageClass::Cache, true)] {
        let mut satellite = create_satellite(class, are_all_listed);
        let aliases = satellite.node.list_pending_deletions();
        assert_eq!(wait_for_reply(&mut satellite), None, "{class:?}");
        assert_eq!(satellite.node.list_pending_deletions(), aliases, "{class:?}");
        satellite.pinned = Default::default();
        satellite.pass_event(Event::DeletionsDue { aliases });
        assert_eq!(wait_for_reply(&mut satellite), Some((1, OfferStatus::Granted)), "{class:?}");
    }
}
