//! The first start on what an earlier release has stored of the stations' losses.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::alias::EncodedAliasSet;

use super::captures::{count_admitted_puts, create_robot_in_old_fleet, revoke_stations};
use super::*;

/// The entry [`EntryKey::StationLosses`] of release 0.4.0.
#[derive(prost::Message)]
struct EntryOfRelease4 {
    #[prost(btree_map = "uint32, int64", tag = "1")]
    heard_at: BTreeMap<u32, Timestamp>,
    #[prost(uint32, repeated, tag = "2")]
    revoked: Vec<u32>,
    #[prost(message, required, tag = "3")]
    at_risk: EncodedAliasSet,
    #[prost(message, required, tag = "4")]
    arrivals: EncodedAliasSet,
    #[prost(uint32, repeated, tag = "5")]
    dated_by_records: Vec<u32>,
    #[prost(bool, tag = "6")]
    has_checked_manifest: bool,
    #[prost(btree_map = "uint32, sint64", tag = "15")]
    heard_differences_ms: BTreeMap<u32, i64>,
    #[prost(uint32, repeated, tag = "16")]
    undated: Vec<u32>,
}

fn restart_with_entry(node: &mut Harness, entry: EntryOfRelease4) {
    let entry = EntryOfRelease4 { has_checked_manifest: true, ..entry };
    node.entries.insert(EntryKey::StationLosses.to_bytes(), entry.encode_to_vec().into());
    node.restart_node();
}

#[test]
fn copies_at_risk_that_release_0_4_0_left_in_the_cache_enter_custody() {
    for (id, peer) in [(SECOND_ROBOT, SATELLITE), (SATELLITE, THIRD_STATION)] {
        let mut node = create_node(id, peer);
        cache_items(&mut node, peer, 0..19);
        let at_risk = AliasSet::from_iter((0..15).map(create_alias)).to_encoded();
        restart_with_entry(&mut node, EntryOfRelease4 { arrivals: at_risk.clone(), at_risk, ..Default::default() });
        assert_eq!(node.list_custody(), Vec::from_iter(0..15), "{id:?}");
    }
}

/// Each case has the age of the first revocation's news by the robot's clock and by its peers', if they have dated it.
#[test]
fn revocation_that_release_0_4_0_still_counted_pairs_with_any_later_one() {
    for (age_cycles, peer_age_cycles, expected) in
        [(1, Some(1), &[0][..]), (1, Some(40), &[0]), (40, Some(1), &[0]), (40, None, &[0]), (40, Some(40), &[])]
    {
        let mut robot = create_node(SECOND_ROBOT, SATELLITE);
        cache_items(&mut robot, SATELLITE, 0..1);
        robot.advance_clock(50 * CYCLE_MS);
        Arc::make_mut(&mut robot.config.fleet).nodes[STATION.index()].is_revoked = true;
        let station = u32::from(STATION.0);
        let entry = EntryOfRelease4 {
            heard_at: [(station, robot.now - age_cycles * CYCLE_MS)].into(),
            revoked: vec![station],
            heard_differences_ms: peer_age_cycles
                .map(|age| (station, (age - age_cycles) * CYCLE_MS))
                .into_iter()
                .collect(),
            undated: Vec::from_iter(peer_age_cycles.is_none().then_some(station)),
            ..Default::default()
        };
        restart_with_entry(&mut robot, entry);
        robot.advance_clock(100 * CYCLE_MS);
        Arc::make_mut(&mut robot.config.fleet).nodes[SECOND_STATION.index()].is_revoked = true;
        robot.restart_node();
        assert_eq!(robot.list_custody(), expected, "{age_cycles} {peer_age_cycles:?}");
    }
}

/// The stations may have saved until long after their revocations' cutoffs and signatures.
#[test]
fn revocations_are_news_to_a_robot_of_release_0_3_0_however_old_they_are() {
    let mut robot = create_robot_in_old_fleet();
    cache_items(&mut robot, SATELLITE, 0..20);
    revoke_stations(&mut robot);
    robot.entries.remove(&EntryKey::StationLosses.to_bytes());
    robot.restart_node();
    assert_eq!((count_admitted_puts(&mut robot), robot.list_custody().len()), (0, 20));
}
