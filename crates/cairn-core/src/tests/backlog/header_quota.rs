//! Headers and payloads share a robot's quota.

use std::sync::Arc;

use cairn_model::alias::AliasSet;
use cairn_model::header_block::{BlockKey, HeaderBlock, HeaderEntry};
use cairn_model::header_storage::WrittenHeaders;
use cairn_model::storage::{RestoredState, StorageClass, get_allocated_bytes, get_capacity_bytes};

use crate::Node;
use crate::config::NodeConfig;
use crate::driver::{Action, Event};
use crate::tests::harness::*;

/// Returns a robot whose cache is full and which has just stored many headers, and the aliases of that cache.
/// With `is_listed`, a query has listed the whole cache before the headers arrive.
fn fill_robot(is_listed: bool) -> (Harness, AliasSet) {
    let mut robot = Harness::new(SECOND_ROBOT);
    robot.config = NodeConfig { storage_bytes: 20_000_000, ..robot.config };
    robot.node = Node::new(robot.config.clone(), RestoredState::default(), START);
    let full_count = (get_capacity_bytes(robot.config.storage_bytes) / get_allocated_bytes(SIZE_BYTES)) as u32;
    (1..full_count).for_each(|sequence| robot.store_range(sequence, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION)));
    // The last payload's header starts a write, whose result also has the headers that a peer has sent meanwhile.
    let (item, class, mut actions) = (create_item(0), StorageClass::Cache, Vec::new());
    let stored = Event::Stored { item, range: 0..SIZE_BYTES, is_complete: true, class, sender: Some(STATION) };
    robot.node.handle_event(robot.now, stored);
    robot.now += 10_000;
    robot.node.handle_event(robot.now, Event::Tick);
    robot.node.poll_actions(robot.now, &mut actions);
    let id =
        actions.iter().find_map(|action| if let Action::WriteHeaders { id, .. } = action { Some(*id) } else { None });
    let create_block = |index: u32| {
        let (sample, mut block) = (Sample::new(1024 + 64 * index, 1), HeaderBlock::default());
        block.insert_entry(&HeaderEntry::from_envelope(&sample.envelope, &robot.config.fleet).expect("a known kind"));
        (BlockKey::from_alias(sample.alias()), Arc::new(HeaderBlock { encoded_bytes: 64_000, ..block }))
    };
    let result = Some(WrittenHeaders { blocks: (0..12).map(create_block).collect(), ..WrittenHeaders::default() });
    let cache: AliasSet = (0..full_count).map(|sequence| create_item(sequence).alias).collect();
    if is_listed {
        robot.pass_event(Event::Pinned { aliases: cache.clone() });
    }
    robot.pass_event(Event::HeadersWritten { id: id.expect("a write of headers"), result });
    (robot, cache)
}

#[test]
fn headers_displace_the_cache_of_a_full_robot() {
    let (mut robot, _) = fill_robot(false);
    (0..60).for_each(|_| robot.advance_clock(1000));
    let evicted_count = robot.node.get_status().counters.evicted_count;
    // The next payload shows that the headers exceed the quota.
    robot.store_range(0, 0..SIZE_BYTES, StorageClass::Cache, Some(STATION));
    assert!(robot.node.get_status().counters.evicted_count > 0, "the headers fit in the quota");
    assert!(evicted_count > 0, "headers displaced no payload");
}

#[test]
fn headers_displace_listed_payloads_only_after_two_minutes() {
    let (mut robot, _) = fill_robot(true);
    (0..120).for_each(|_| robot.advance_clock(1000));
    assert_eq!(robot.node.get_status().counters.evicted_count, 0, "headers displaced listed payloads");
    (0..20).for_each(|_| robot.advance_clock(1000));
    assert!(robot.node.get_status().counters.evicted_count > 0, "headers displaced no payload");
}

#[test]
fn headers_fit_in_the_quota_of_a_robot_whose_whole_cache_stays_listed() {
    let (mut robot, cache) = fill_robot(true);
    for _ in 0..600 {
        robot.pass_event(Event::Pinned { aliases: cache.clone() });
        robot.advance_clock(1000);
    }
    assert!(robot.node.get_status().counters.evicted_count > 0, "the robot stays over its quota");
}

#[test]
fn headers_displace_only_payloads_that_repeated_queries_have_omitted_for_two_minutes() {
    let (mut robot, cache) = fill_robot(true);
    let mut listings = Vec::new();
    while robot.node.get_status().counters.evicted_count == 0 {
        assert!(listings.len() < 140, "headers displaced no payload");
        listings.push(cache.difference(&robot.node.list_pending_deletions()));
        robot.pass_event(Event::Pinned { aliases: listings[listings.len() - 1].clone() });
        robot.advance_clock(1000);
    }
    let evicted_count = robot.node.get_status().counters.evicted_count;
    assert!(listings.len() >= 120 && evicted_count < cache.len() / 5);
    assert!(listings.iter().all(|listed| *listed == listings[0] && listed.len() + evicted_count == cache.len()));
    assert!(robot.node.list_pending_deletions().is_empty());
}

#[test]
#[should_panic(expected = "the robot is over its quota")]
fn headers_fit_in_the_quota_at_once_after_a_query_has_listed_the_whole_cache() {
    let (mut robot, _) = fill_robot(true);
    (0..10).for_each(|_| robot.advance_clock(1000));
    let health = robot.node.build_health();
    assert!(health.used_bytes <= health.capacity_bytes, "the robot is over its quota");
}

#[test]
fn queries_list_withheld_payloads_again_once_the_headers_fit() {
    let (mut robot, cache) = fill_robot(true);
    robot.advance_clock(10_000);
    assert!(!robot.node.list_pending_deletions().is_empty());
    let capacity_bytes = get_capacity_bytes(robot.config.storage_bytes);
    robot.pass_event(Event::CapacityChanged { capacity_bytes: 2 * capacity_bytes });
    robot.advance_clock(1000);
    assert!(robot.node.list_pending_deletions().is_empty());

    // Their new pins count.
    robot.advance_clock(60_000);
    robot.pass_event(Event::Pinned { aliases: cache });
    robot.pass_event(Event::CapacityChanged { capacity_bytes });
    (0..120).for_each(|_| robot.advance_clock(1000));
    assert_eq!(robot.node.get_status().counters.evicted_count, 0);
}
