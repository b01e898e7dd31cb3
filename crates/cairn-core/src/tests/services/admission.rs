use cairn_model::alias::AliasSet;
use cairn_model::fleet::Role;
use cairn_model::item::CHUNK_BYTES;
use cairn_model::message::OfferEntry;
use cairn_model::storage::StorageClass::{Cache, Custody};
use cairn_model::storage::get_allocated_bytes;
use cairn_model::transfer::TransferClass;

use super::{create_context, create_inventory};
use crate::admission::eviction::{Eviction, SpaceRequest, Tier, select_victims};
use crate::admission::offers::{OfferDecision, OfferLimits, OfferView, compute_space_request, decide_offer};
use crate::admission::waiting::{AdmissionQueue, PendingPut};
use crate::link::connection::Link;
use crate::link::table::LinkTable;
use crate::tests::harness::*;

fn create_entry(sequence: u32, class: TransferClass) -> OfferEntry {
    OfferEntry::new(create_alias(sequence), SIZE_BYTES, &(0..SIZE_BYTES), class)
}

#[test]
fn decision_follows_what_is_held_reserved_and_free() {
    let context = create_context(SATELLITE);
    let mut inventory = create_inventory(&context, 4, &[(SIZE_BYTES, Cache), (CHUNK_BYTES, Cache)]);
    inventory.reserve_space(create_alias(2), SIZE_BYTES, Some(STATION), START);
    let link = Link::new(&context, ROBOT, Role::Robot);
    let declined = AliasSet::from_iter([create_alias(3)]);
    let limits = OfferLimits { declined: Some(&declined), ..OfferLimits::default() };
    let decide_entry = |inventory: &_, sequence| {
        decide_offer(
            &OfferView { context: &context, inventory, link: &link, limits },
            &create_entry(sequence, TransferClass::Archive),
        )
    };
    let expected = [
        OfferDecision::Held,
        OfferDecision::GrantedInPart(std::iter::once(CHUNK_BYTES..SIZE_BYTES).collect()),
        OfferDecision::InProgress,
        OfferDecision::Declined,
        OfferDecision::Granted,
    ];
    assert_eq!([0, 1, 2, 3, 4].map(|sequence| decide_entry(&inventory, sequence)), expected);
    inventory.reserve_space(create_alias(5), SIZE_BYTES, None, START);
    assert_eq!(decide_entry(&inventory, 4), OfferDecision::NoSpace);
}

#[test]
fn space_is_requested_for_the_new_entries_of_the_most_important_class() {
    let context = create_context(SATELLITE);
    let inventory = create_inventory(&context, 1, &[(SIZE_BYTES, Cache)]);
    let link = Link::new(&context, ROBOT, Role::Robot);
    let view = OfferView { context: &context, inventory: &inventory, link: &link, limits: OfferLimits::default() };
    let mut entries = [0, 1, 2].map(|sequence| create_entry(sequence, TransferClass::Archive)).to_vec();
    entries.push(create_entry(3, TransferClass::Spare));
    let request = compute_space_request(&view, &entries).unwrap();
    let item_bytes = get_allocated_bytes(SIZE_BYTES);
    assert_eq!(
        (request.needed_bytes, request.min_bytes, request.class),
        (2 * item_bytes, item_bytes, TransferClass::Archive)
    );
    assert!(compute_space_request(&view, &entries[..1]).is_none());
}

#[test]
fn ranking_omits_custody_and_puts_pinned_payloads_last() {
    let context = create_context(SATELLITE);
    let inventory = create_inventory(&context, 4, &[Custody, Cache, Cache, Cache].map(|class| (SIZE_BYTES, class)));
    let mut eviction = Eviction::default();
    eviction.pin_payloads(AliasSet::from_iter([create_alias(1)]), START);
    let list_victims = |class, now| {
        let mut context = create_context(SATELLITE);
        context.now = now;
        let ranked = eviction.rank_victims(
            &context,
            &inventory,
            class,
            |item| item.alias.sequence as f32,
            |_| Some(Tier::Unreserved),
            |_| None,
        );
        Vec::from_iter(select_victims(&ranked, u64::MAX / 2, 0).iter().map(|victim| victim.alias.sequence))
    };
    assert_eq!(list_victims(TransferClass::Archive, START), [2, 3, 1]);
    assert_eq!(list_victims(TransferClass::Delivery, START), [2, 3]);
    assert_eq!(list_victims(TransferClass::Delivery, START + 120_000), [2, 3]);
    assert_eq!(list_victims(TransferClass::Delivery, START + 135_000), [1, 2, 3]);
}

#[test]
fn ranking_that_found_too_little_is_not_repeated_until_the_cache_grows() {
    let inventory = create_inventory(&create_context(SATELLITE), 1, &[(SIZE_BYTES, Custody)]);
    let mut eviction = Eviction::default();
    let request = SpaceRequest::for_custody(1000, 1000);
    let shortfall = eviction.find_shortfall(&inventory, request, START).unwrap();
    assert!(!eviction.check_ranking(&[], shortfall, START));
    assert!(eviction.find_shortfall(&inventory, request, START).is_none());
    eviction.invalidate_exhaustion();
    assert!(eviction.find_shortfall(&inventory, request, START).is_some());
}

#[test]
fn waiting_custody_is_answered_before_waiting_cache() {
    let context = create_context(SATELLITE);
    let mut links = LinkTable::default();
    let mut queue = AdmissionQueue::default();
    for (peer, role) in [(ROBOT, Role::Robot), (SECOND_ROBOT, Role::Robot)] {
        links.insert(Link::new(&context, peer, role));
        queue.insert_peer(peer);
    }
    assert!(!queue.is_custody_waiting(&links, Role::Satellite));
    queue.push_put(PendingPut { request: 1, size_bytes: 1 });
    assert!(queue.is_custody_waiting(&links, Role::Satellite));
    links[SECOND_ROBOT].receiver_mut().push_offer(create_offer(0)).unwrap();
    assert_eq!(queue.list_peers(&links, Role::Satellite), [SECOND_ROBOT, ROBOT]);
}

#[test]
#[should_panic(expected = "which is in custody")]
fn inventory_refuses_to_evict_custody() {
    create_inventory(&create_context(SATELLITE), 1, &[(SIZE_BYTES, Custody)])
        .begin_deletions([create_alias(0)].into_iter());
}
