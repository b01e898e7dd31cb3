//! The core's data structures, against simple models.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::sync::Arc;

use cairn_model::alias::{Alias, AliasSet, AliasSetError, EncodedStream, SEQUENCE_LIMIT, StreamId};
use cairn_model::fleet::{Area, Areas, NodeId};
use cairn_model::grid::{Position, Resolution};
use cairn_model::item::{CHUNK_BYTES, Item};
use cairn_model::message::{OfferStatus, Reply};
use cairn_model::plan::{Contact, ContactPlan};
use cairn_model::priority_queue::PriorityQueue;
use cairn_model::storage::{StorageClass, get_allocated_bytes};
use cairn_model::transfer::{Priority, TransferClass};
use geo::Rect;
use proptest::collection::{btree_set, vec};
use proptest::prelude::*;
use prost::Message as _;

use super::harness::*;
use crate::context::Context;
use crate::driver::Transfer;
use crate::durability::ledger::ReceiptLedger;
use crate::inventory::{Inventory, StoredRange};
use crate::link::budget::LinkBudget;
use crate::link::queue::{LinkLimits, SendQueue};
use crate::planner::track::LocalFrame;
use crate::records::table::RecordTable;

const LIMITS: LinkLimits = LinkLimits {
    window_bytes: 300_000,
    remaining_bytes: u64::MAX,
    max_transfer_bytes: 400_000,
    max_spare_bytes: 200_000,
};

fn generate_aliases() -> impl Strategy<Value = BTreeSet<Alias>> {
    let sequences = prop_oneof![0..40_u32, 65_530..65_540_u32, SEQUENCE_LIMIT - 3..SEQUENCE_LIMIT];
    btree_set((0..3_u64, sequences).prop_map(|(id, sequence)| Alias { stream: StreamId(id), sequence }), 0..120)
}

pub fn create_contact(start_at: i64, end_at: i64, node_a: NodeId, node_b: NodeId) -> Contact {
    let (rate_ab_bps, rate_ba_bps) = (800_000, 800_000);
    Contact {
        start_at,
        end_at,
        node_a,
        node_b,
        rate_ab_bps,
        rate_ba_bps,
        is_half_duplex: false,
        delay_ms: 0.0,
        loss: 0.0,
    }
}

fn create_transfer(template: &Item, sequence: u32, size_bytes: u32, class: TransferClass, score: f32) -> Transfer {
    let item = Arc::new(Item { alias: create_alias(sequence), size_bytes, ..template.clone() });
    Transfer { item, range: 0..size_bytes, priority: Priority::new(class, score), ranked_at: 0, eligible_at: None }
}

fn create_inventory() -> Inventory {
    Inventory::restore(&Context::new(create_config(SATELLITE, create_fleet()), START), 1 << 30, Default::default())
}

/// Stores the first `end` bytes of `item` in the cache class.
fn store_prefix(inventory: &mut Inventory, item: &Arc<Item>, end: u32) {
    let is_complete = end == item.size_bytes;
    let stored =
        StoredRange { item: item.clone(), range: 0..end, is_complete, class: StorageClass::Cache, sender: None };
    inventory.commit_range(&stored, &create_fleet(), START);
}

/// Answers one offer and sends one transfer per round trip. Returns what was sent and the number of offers.
fn drain_queue(queue: &mut SendQueue, is_held: impl Fn(Alias) -> bool) -> (Vec<Transfer>, usize) {
    let (mut sent, mut offer_count) = (Vec::new(), 0);
    while queue.count_waiting() > 0 || queue.has_grants() {
        if let Some(offer) = queue.build_offer(0, LIMITS, |_| true) {
            let to_status = |alias| if is_held(alias) { OfferStatus::Held } else { OfferStatus::Granted };
            let statuses = offer.entries.iter().map(|entry| to_status(entry.alias()).into()).collect();
            queue.apply_reply(&Reply { statuses, ..Reply::default() }).unwrap();
            offer_count += 1;
        }
        sent.extend(queue.pop_granted(10_000, u64::MAX, |_| true));
    }
    (sent, offer_count)
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn alias_set_agrees_with_an_ordered_set(left in generate_aliases(), right in generate_aliases()) {
        let [mut set, other] = [&left, &right].map(|aliases| aliases.iter().copied().collect::<AliasSet>());
        prop_assert!(set.iter().eq(left.iter().copied()));
        prop_assert_eq!(set.to_encoded().to_set(), Ok(set.clone()));
        prop_assert_eq!(set.intersection(&other), left.intersection(&right).copied().collect());
        prop_assert_eq!(set.difference(&other), left.difference(&right).copied().collect());
        prop_assert!((set.len().min(10)..=13).contains(&set.select_first(10).intersection(&set).len()));
        set.insert_all(&other);
        prop_assert_eq!(set.len() as usize, left.union(&right).count());
        set.remove_all(&other);
        prop_assert_eq!(set, left.difference(&right).copied().collect());
    }

    #[test]
    fn encoding_preserves_many_runs(start in 60_000..66_000_u32, runs in vec((0..40_u32, 1..150_u32), 0..600), gap_factor in 1..9_u32) {
        let (mut sequences, mut end) = (BTreeSet::new(), start);
        for (gap, length) in runs {
            end += gap * gap_factor + length;
            sequences.extend(end - length..end);
        }
        prop_assert!(EncodedStream::new(StreamId(1), &sequences.iter().collect()).to_bitmap().unwrap().iter().eq(sequences));
    }

    #[test]
    fn encoding_of_scattered_sequences_has_maximal_runs(sequences in btree_set(65_000..66_000_u32, 0..700)) {
        let encoded = EncodedStream::new(StreamId(1), &sequences.iter().collect());
        let starts = sequences.iter().filter(|sequence| !sequences.contains(&(*sequence - 1)));
        let word_count: usize = starts.map(|start| 1 + usize::from(sequences.contains(&(start + 1)))).sum();
        let packed = PackedStream::decode(&encoded.encode_to_vec()[..]).unwrap();
        prop_assert_eq!(packed.runs.len(), word_count);
        prop_assert_eq!(packed.encode_to_vec(), encoded.encode_to_vec());
        prop_assert!(encoded.to_bitmap().unwrap().iter().eq(sequences));
    }

    #[test]
    fn priority_queue_agrees_with_a_heap(rounds in vec((vec(any::<u8>(), 0..90), 0..80), 0..8)) {
        let (mut queue, mut heap) = (PriorityQueue::default(), BinaryHeap::new());
        for (values, pop_count) in rounds {
            values.iter().for_each(|value| queue.push(*value));
            heap.extend(values);
            for _ in 0..pop_count {
                prop_assert_eq!(queue.pop(), heap.pop());
            }
            prop_assert_eq!(queue.peek(), heap.peek());
            let is_high = |value: &&u8| **value > 99;
            prop_assert_eq!(queue.iter_highest(is_high).count(), heap.iter().filter(is_high).count());
        }
    }

    #[test]
    fn ledger_counts_the_latest_receipts(receipts in vec((0..6_u16, btree_set(0..4_u32, 0..=4), any::<bool>()), 0..40)) {
        let (mut fleet, mut ledger, mut latest) = (create_fleet(), ReceiptLedger::default(), BTreeMap::new());
        Arc::make_mut(&mut fleet).nodes = vec![fleet.nodes[STATION.index()].clone(); 6];
        ledger.set_stations(&fleet);
        let (context, mut records) = (crate::context::Context::new(create_config(STATION, fleet), START), RecordTable::default());
        for record in (0..6).map(|station| sign_incarnations(NodeId(station), 1, &[1], &[])) {
            records.insert_record(&context, record.clone(), None);
            ledger.insert_record(&record, &records);
        }
        for (station, sequences, is_read) in receipts {
            ledger.insert_record(&sign_receipt(NodeId(station), 1, &Vec::from_iter(sequences.clone())), &records);
            latest.insert(station, sequences);
            if is_read {
                let summary = ledger.get_summary(create_alias(0).stream);
                for (min_count, actual) in (1..).zip([&summary.receipted, &summary.saved, &summary.redundant]) {
                    let count_receipts = |sequence: &u32| latest.values().filter(|set| set.contains(sequence)).count();
                    prop_assert!(actual.iter().eq((0..4).filter(|sequence| count_receipts(sequence) >= min_count)));
                }
            }
        }
    }

    #[test]
    fn backlog_totals_follow_custody(operations in vec((0..4_u32, 0..4), 0..40)) {
        let (mut inventory, template) = (create_inventory(), create_item(0));
        for (sequence, operation) in operations {
            let item = create_transfer(&template, sequence, 1000 << sequence, TransferClass::Archive, 0.0).item;
            match operation {
                0 => store_prefix(&mut inventory, &item, item.size_bytes),
                1 => _ = inventory.set_class(item.alias, StorageClass::Custody),
                2 => _ = inventory.set_class(item.alias, StorageClass::Cache),
                _ => _ = inventory.remove_corrupt(item.alias, item.size_bytes),
            }
            let sizes: Vec<_> = inventory.iter_items(inventory.custody()).map(|item| u64::from(item.size_bytes)).collect();
            let backlog = inventory.backlog();
            prop_assert_eq!((backlog.item_count, backlog.payload_bytes), (sizes.len() as u64, sizes.iter().sum()));
        }
    }

    #[test]
    fn nearest_areas_agree_with_a_full_scan(corners in vec((-180.0..179.0, 60.0..80.0, 0.01..1.0), 1..60), count in 0..9_usize) {
        let to_area = |(lon, lat, size): (f64, f64, f64)| {
            Area::new(String::new(), Rect::new((lon, lat), (lon + size, lat + size)).to_polygon().into(), Resolution::Ten)
        };
        let areas: Areas = corners.into_iter().map(to_area).collect();
        let frame = LocalFrame::new(Position::from_degrees(70.0, 179.0).unwrap());
        let by_distance: BTreeSet<_> = frame.iter_areas_within(&areas, 1e9).collect();
        prop_assert_eq!(by_distance.len(), areas.len());
        let expected: BTreeSet<_> = by_distance.into_iter().take(count).map(|(_, index)| index).collect();
        prop_assert!(frame.find_nearest_areas(&areas, count).into_iter().eq(expected));
    }

    #[test]
    fn plan_agrees_with_exhaustive_search(rows in vec((0..100_i64, 1..40_i64, 0..5_u16, 1..5_u16), 1..30), from in 0..100_i64) {
        let to_contact = |(start, length, node, step)| create_contact(start, start + length, NodeId(node), NodeId((node + step) % 5));
        let plan = ContactPlan::new(rows.into_iter().map(to_contact).collect());
        let is_expected = |contact: &&Contact| {
            [contact.node_a, contact.node_b].contains(&ROBOT) && contact.end_at > from && contact.start_at <= from + 20
        };
        prop_assert!(plan.iter_contacts(ROBOT, from, from + 20).eq(plan.contacts().iter().filter(is_expected)));

        let mut expected = vec![Some(from), None, None, None, None];
        for contact in plan.contacts().repeat(5) {
            for sender in [contact.node_a, contact.node_b] {
                let departure = expected[sender.index()].filter(|time| *time < contact.end_at);
                let arrival = &mut expected[contact.get_peer(sender).index()];
                *arrival = departure.map(|time| time.max(contact.start_at)).into_iter().chain(*arrival).min();
            }
        }
        let mut arrivals = plan.compute_earliest_arrivals(&[(ROBOT, from)], i64::MAX);
        arrivals.resize(5, None);
        prop_assert_eq!(arrivals, expected);
    }

    #[test]
    fn queue_sends_each_needed_byte_once_in_order_of_rank(rows in vec((1..1_000_000_u32, any::<bool>(), 0.0..1.0_f32), 0..40)) {
        let (mut queue, template) = (SendQueue::default(), create_item(0));
        for (sequence, (size_bytes, is_spare, score)) in (0..).zip(&rows) {
            let class = if *is_spare { TransferClass::Spare } else { TransferClass::Archive };
            queue.push(create_transfer(&template, sequence, *size_bytes, class, *score));
        }
        let (sent, _) = drain_queue(&mut queue, |alias| alias.sequence % 3 == 0);
        prop_assert!(sent.is_sorted_by_key(|transfer| (transfer.priority.class, -transfer.priority.score)));
        let mut offsets = vec![0; rows.len()];
        for Transfer { item, range, .. } in sent {
            prop_assert_eq!(std::mem::replace(&mut offsets[item.alias.sequence as usize], range.end), range.start);
        }
        let expected = (0..).zip(rows).map(|(sequence, row)| if sequence % 3 == 0 { 0 } else { row.0 });
        prop_assert!(expected.eq(offsets));
    }

    #[test]
    fn inventory_counts_each_payload_once(operations in vec((0..5_u8, 0..4_u32), 0..60)) {
        let (mut inventory, items) = (create_inventory(), [0, 1, 2, 3].map(create_item));
        for (operation, sequence) in operations {
            let (item, alias) = (&items[sequence as usize], create_alias(sequence));
            match operation {
                0 if !inventory.held().contains(alias) => inventory.reserve_space(alias, SIZE_BYTES, Some(ROBOT), 0),
                1 if !inventory.held().contains(alias) => store_prefix(&mut inventory, item, CHUNK_BYTES),
                2 => store_prefix(&mut inventory, item, SIZE_BYTES),
                3 if inventory.contains(alias) && inventory.get_reservation(alias).is_none() => {
                    let used_bytes = inventory.get_used_bytes();
                    inventory.begin_deletions([alias].into_iter());
                    prop_assert_eq!(inventory.get_used_bytes(), used_bytes);
                    inventory.finish_deletion(alias);
                }
                _ => inventory.cancel_reservation(alias),
            }
            let counted = (0..4).map(create_alias).filter(|alias| inventory.contains(*alias) || inventory.get_reservation(*alias).is_some());
            prop_assert_eq!(inventory.get_used_bytes(), counted.count() as u64 * get_allocated_bytes(SIZE_BYTES));
        }
    }
}

/// An [`EncodedStream`] as earlier releases declare it.
#[derive(prost::Message)]
struct PackedStream {
    #[prost(fixed64, tag = "1")]
    stream: u64,
    #[prost(uint32, repeated, tag = "2")]
    runs: Vec<u32>,
}

#[test]
fn truncated_runs_are_refused() {
    for (runs, remaining_bytes) in [(vec![2, 0x80], 1), (vec![2, 3], 0)] {
        assert_eq!(
            EncodedStream { stream: 0, runs: runs.into() }.to_bitmap(),
            Err(AliasSetError::InvalidVarint(remaining_bytes))
        );
    }
}

#[test]
fn sequence_beyond_the_limit_is_refused() {
    let stream = EncodedStream::from_runs(StreamId(0), &[0..1, 2..SEQUENCE_LIMIT + 1]);
    assert_eq!(stream.to_bitmap(), Err(AliasSetError::SequenceTooLarge(SEQUENCE_LIMIT.into())));
}

#[test]
fn a_thousand_declined_ranges_give_way_within_a_few_round_trips() {
    let (mut queue, template) = (SendQueue::default(), create_item(0));
    queue.push(create_transfer(&template, 0, 1000 << 16, TransferClass::Delivery, 1.0));
    queue.push(create_transfer(&template, 1, 1000, TransferClass::Delivery, 0.5));
    let (sent, offer_count) = drain_queue(&mut queue, |alias| alias.sequence == 0);
    assert!(sent.len() == 1 && offer_count <= 10, "offer_count {offer_count}");
}

#[test]
fn offers_of_small_items_double_in_length_once_per_reply() {
    let (mut queue, template) = (SendQueue::default(), create_item(0));
    (0..500).for_each(|sequence| queue.push(create_transfer(&template, sequence, 200, TransferClass::Delivery, 1.0)));
    for entry_count in [32, 64, 128] {
        assert_eq!(queue.build_offer(0, LIMITS, |_| true).unwrap().entries.len(), entry_count);
        assert!(queue.build_offer(0, LIMITS, |_| true).is_none());
        let statuses = vec![OfferStatus::Granted.into(); entry_count];
        queue.apply_reply(&Reply { statuses, ..Reply::default() }).unwrap();
    }
}

fn create_granted_queue() -> SendQueue {
    let mut queue = SendQueue::default();
    queue.push(create_transfer(&create_item(0), 0, 1000, TransferClass::Delivery, 1.0));
    queue.build_offer(0, LIMITS, |_| true).unwrap();
    queue.apply_reply(&Reply { statuses: vec![OfferStatus::Granted.into()], ..Reply::default() }).unwrap();
    queue
}

#[test]
fn granted_transfer_waits_for_a_higher_one_whose_offer_is_overdue() {
    let mut queue = create_granted_queue();
    queue.push(create_transfer(&create_item(0), 1, 1000, TransferClass::Archive, 0.0));
    queue.build_offer(0, LIMITS, |_| true).unwrap();
    assert_eq!([100, 2000].map(|now| queue.can_send(now)), [true, false]);
}

#[test]
fn unused_grant_is_cancelled_and_offered_again() {
    let mut queue = create_granted_queue();
    queue.return_stale_grants();
    assert!(queue.has_grants() && queue.take_cancelled().is_none());
    queue.return_stale_grants();
    assert!(!queue.has_grants() && queue.take_cancelled().unwrap().contains(create_alias(0)));
    assert_eq!(drain_queue(&mut queue, |_| false).0.len(), 1);
}

#[test]
fn budget_follows_the_plan_and_then_the_measured_rate() {
    let mut config = create_config(ROBOT, create_fleet());
    config.plan = Arc::new(ContactPlan::new(vec![create_contact(0, 100_300, ROBOT, SATELLITE)]));
    let mut budget = LinkBudget::new(&config, SATELLITE, 0);
    assert_eq!([0, 100_200].map(|now| budget.get_remaining_bytes(now)), [9_519_999, 0]);
    (0..=20).for_each(|second| budget.record_poll(second * 1000, 0, 10_000, true));
    assert_eq!(budget.get_remaining_bytes(20_000), 800_000);
    assert_eq!([101_000, 110_000].map(|now| budget.is_outdated(&config, SATELLITE, now)), [false, true]);
}
