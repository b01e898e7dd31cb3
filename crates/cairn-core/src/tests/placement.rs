//! What a station loads onto a satellite, and what a satellite asks a robot's neighbours for.

use std::sync::Arc;

use cairn_model::alias::AliasSet;
use cairn_model::fleet::{Member, NodeId, Role};
use cairn_model::item::Item;
use cairn_model::plan::{Contact, ContactPlan};
use cairn_model::record_body::Demand;
use cairn_model::value::KindSet;
use proptest::prelude::*;
use prost::Message as _;

use super::harness::*;
use super::planner::create_scans;
use crate::context::Context;
use crate::planner::demand::{RobotDemand, Target, build_forecast};
use crate::planner::index::TileIndex;
use crate::planner::neighbors::UnmetDemand;
use crate::planner::placement::{Holders, LoadPlanner, LoadRequest, list_passes};
use crate::planner::selection::{HeldItems, SelectionBuilder};
use crate::planner::timing::EntryTiming;

const OTHER_SATELLITE: NodeId = NodeId(3);
const RECEIVER: NodeId = NodeId(4);
const HOUR_MS: i64 = 3_600_000;
/// Three scans of separate ground, by descending value.
const SCANS: [(f64, f64, f32, u32); 3] = [(0.0, 0.0, 0.4, 100), (900.0, 0.0, 0.3, 100), (1800.0, 0.0, 0.2, 100)];

/// Each contact is a satellite, its peer, and its start in hours.
fn create_context(contacts: &[(NodeId, NodeId, f64)]) -> Context {
    let mut fleet = create_fleet();
    for (name, role) in [("satellite-1", Role::Satellite), ("robot-1", Role::Robot)] {
        Arc::make_mut(&mut fleet).nodes.push(Member { name: name.into(), role, is_revoked: false });
    }
    Arc::make_mut(&mut fleet).model.kinds[0].half_life_s = 864_000.0;
    let to_contact = |&(node_a, node_b, hours): &(NodeId, NodeId, f64)| {
        let start_at = START + (hours * HOUR_MS as f64) as i64;
        let rate_bps = 2_000_000;
        let end_at = start_at + 300_000;
        Contact {
            start_at,
            end_at,
            node_a,
            node_b,
            rate_ab_bps: rate_bps,
            rate_ba_bps: rate_bps,
            is_half_duplex: false,
            delay_ms: 0.0,
            loss: 0.0,
        }
    };
    let mut config = create_config(STATION, fleet);
    config.plan = Arc::new(ContactPlan::new(contacts.iter().map(to_contact).collect()));
    Context::new(config, START)
}

/// Returns the demand of a robot that holds `held`, and will enter the ground of `items` in 12 hours.
fn create_demand(context: &Context, items: &[Arc<Item>], held: &[Arc<Item>]) -> Demand {
    let region = Some(Arc::new(items.iter().flat_map(|item| item.cells.iter()).collect()));
    let timing = EntryTiming { probability: 1.0, delay_s: 12.0 * 3600.0, ..EntryTiming::default() };
    let target = Target { kinds: KindSet::ALL, area: None, region, timing, is_predicted: false };
    let index = TileIndex::from_items(held, context.fleet());
    let forecast = build_forecast(&[target], &index, context.fleet(), usize::MAX, START);
    Demand { issued_at: START, forecast: forecast.encode_to_vec().into(), ..Demand::default() }
}

struct Station {
    context: Context,
    holders: Holders,
    /// `None` if each plan is the first of its contact.
    planner: Option<LoadPlanner>,
}

impl Station {
    fn new(contacts: &[(NodeId, NodeId, f64)]) -> Self {
        Self { context: create_context(contacts), holders: Holders::default(), planner: None }
    }

    /// Returns the sequence numbers that it loads onto [`SATELLITE`], whose robots all have `demand`.
    fn select_sequences(
        &mut self,
        items: &[Arc<Item>],
        demand: &Demand,
        carried: &AliasSet,
        budget_bytes: u64,
    ) -> Vec<u32> {
        let passes: Vec<_> =
            list_passes(&self.context.config, SATELLITE, START).into_iter().map(|pass| (pass, demand)).collect();
        let request = LoadRequest { satellite: SATELLITE, passes: &passes, carried, budget_bytes };
        let index = TileIndex::from_items(items, self.context.fleet());
        let load = self.planner.as_mut().unwrap_or(&mut LoadPlanner::default()).select_load(
            &self.context,
            &index,
            &self.holders,
            &request,
        );
        load.iter().map(|scored| scored.item.alias.sequence).collect()
    }
}

#[test]
fn load_for_a_pass_hours_ahead_omits_what_the_robot_or_the_satellite_has() {
    let mut station = Station::new(&[(SATELLITE, RECEIVER, 10.0)]);
    let items = create_scans(&SCANS);
    let demand = create_demand(&station.context, &items, &[]);
    assert_eq!(station.select_sequences(&items[..1], &demand, &AliasSet::new(), 1 << 30), [0]);
    assert_eq!(station.select_sequences(&items, &demand, &AliasSet::new(), 1 << 30), [0, 1, 2]);
    let demand = create_demand(&station.context, &items, &items[..1]);
    assert_eq!(station.select_sequences(&items, &demand, &AliasSet::from_iter([items[2].alias]), 1 << 30), [1]);
}

#[test]
fn later_plans_of_a_contact_follow_new_observations_demands_and_transfers() {
    let mut station = Station { planner: Some(LoadPlanner::default()), ..Station::new(&[(SATELLITE, RECEIVER, 10.0)]) };
    let items = create_scans(&[(0.0, 0.0, 0.4, 100), (150.0, 0.0, 0.3, 100), (9000.0, 0.0, 0.2, 100)]);
    let demand = create_demand(&station.context, &items, &[]);
    assert_eq!(station.select_sequences(&items[..1], &demand, &AliasSet::new(), 1 << 30), [0]);
    assert_eq!(station.select_sequences(&items, &demand, &AliasSet::new(), 1 << 30), [0, 1, 2]);
    let carried = AliasSet::from_iter([items[2].alias]);
    assert_eq!(station.select_sequences(&items, &demand, &carried, 1 << 30), [0, 1]);
    let demand = Demand { issued_at: START + 1, ..create_demand(&station.context, &items, &items[..1]) };
    assert_eq!(station.select_sequences(&items, &demand, &carried, 1 << 30), [1]);
    let withdrawn = Demand { issued_at: START + 2, ..Demand::default() };
    assert_eq!(station.select_sequences(&items, &withdrawn, &carried, 1 << 30), [0_u32; 0]);
}

#[test]
fn robot_gets_back_its_own_lost_captures_but_not_its_newest_ones() {
    let mut station = Station::new(&[(SATELLITE, ROBOT, 1.0)]);
    let items = create_scans(&SCANS);
    let mut demand = create_demand(&station.context, &items, &[]);
    assert_eq!(station.select_sequences(&items, &demand, &AliasSet::new(), 1 << 30), [0_u32; 0]);
    demand.issued_at += HOUR_MS / 2;
    assert_eq!(station.select_sequences(&items, &demand, &AliasSet::new(), 1 << 30), [0, 1, 2]);
}

#[test]
fn idle_uplink_carries_what_an_intent_needs_however_low_it_scores() {
    let mut station = Station::new(&[(SATELLITE, RECEIVER, 1.0)]);
    let items = create_scans(&[(0.0, 0.0, 0.001, 5000)]);
    let demand = create_demand(&station.context, &items, &[]);
    assert_eq!(station.select_sequences(&items, &demand, &AliasSet::new(), 1 << 30), [0]);
}

#[test]
fn another_holder_lowers_a_score_only_if_it_passes_before_the_entry() {
    let items = create_scans(&SCANS);
    for (other_pass_hours, expected) in [(5.0, [1, 2, 0]), (10.2, [1, 2, 0]), (20.0, [0, 1, 2])] {
        let mut station = Station::new(&[(SATELLITE, RECEIVER, 10.0), (OTHER_SATELLITE, RECEIVER, other_pass_hours)]);
        let demand = create_demand(&station.context, &items, &[]);
        station.holders.record_holdings(OTHER_SATELLITE, AliasSet::from_iter([items[0].alias]), START);
        assert_eq!(
            station.select_sequences(&items, &demand, &AliasSet::new(), 1 << 30),
            expected,
            "{other_pass_hours}"
        );
        station.holders.remove_before(START + 1);
        assert_eq!(station.select_sequences(&items, &demand, &AliasSet::new(), 1 << 30), [0, 1, 2]);
    }
}

#[test]
fn price_keeps_the_best_items_that_fill_the_budget() {
    let mut station = Station::new(&[(SATELLITE, RECEIVER, 10.0)]);
    // They span more tiles than the first batch has, so later tiles are scored under a price.
    let scans: Vec<_> =
        (0..200).map(|index| (f64::from(index) * 1500.0, 0.0, (1 + index * 77 % 200) as f32 / 500.0, 100)).collect();
    let items = create_scans(&scans);
    let demand = create_demand(&station.context, &items, &[]);
    let load = station.select_sequences(&items, &demand, &AliasSet::new(), 2_000_000);
    assert!((20..=26).contains(&load.len()), "{load:?}");
    assert!(load.iter().all(|sequence| scans[*sequence as usize].2 > 0.33), "{load:?}");
}

#[test]
fn large_hazard_precedes_small_trivia() {
    let mut station = Station::new(&[(SATELLITE, RECEIVER, 10.0)]);
    let items = create_scans(&[(0.0, 0.0, 0.1, 200), (900.0, 0.0, 0.8, 4000)]);
    let demand = create_demand(&station.context, &items, &[]);
    assert_eq!(station.select_sequences(&items, &demand, &AliasSet::new(), 1 << 30), [1, 0]);
}

#[test]
fn sweep_ends_at_the_next_station() {
    let contacts =
        [(SATELLITE, STATION, 1.0), (SATELLITE, ROBOT, 8.0), (SATELLITE, STATION, 9.0), (SATELLITE, RECEIVER, 9.5)];
    let list_robots = |contacts: &[_]| {
        Vec::from_iter(list_passes(&create_context(contacts).config, SATELLITE, START).iter().map(|pass| pass.robot))
    };
    assert_eq!(list_robots(&contacts), [ROBOT]);
    assert_eq!(list_robots(&[contacts[0], contacts[1], contacts[3]]), [ROBOT, RECEIVER]);
}

#[test]
fn neighbor_is_asked_only_for_what_robot_and_satellite_both_lack() {
    let context = create_context(&[]);
    let fleet = context.fleet();
    let items = create_scans(&SCANS);
    let demand = create_demand(&context, &items, &items[..1]);
    let forecast = RobotDemand::new(&demand, fleet);
    let unmet =
        UnmetDemand::new(&demand, &forecast, &TileIndex::from_items(&items[1..2], fleet), fleet, START).unwrap();
    assert!(unmet.overlaps(&forecast) && !unmet.overlaps(&RobotDemand::default()));

    let shared = RobotDemand::new(unmet.get_demand(), fleet);
    let neighbor_index = TileIndex::from_items(&items, fleet);
    let mut builder = SelectionBuilder::for_receiver(&context.config, START, &neighbor_index, u64::MAX);
    for tile in shared.iter_tiles() {
        builder
            .add_tile(tile, &HeldItems::NONE, |need| shared.describe_need(need, tile, shared.iter_weights(tile, 0.0)));
    }
    assert_eq!(Vec::from_iter(builder.build().map(|selected| selected.alias.sequence)), [2]);

    let exhausted = Demand { min_score: f32::INFINITY, ..demand };
    assert!(UnmetDemand::new(&exhausted, &forecast, &TileIndex::default(), fleet, START).is_none());
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// Each contact is a station, a satellite, and the bits of every third sequence number that the satellite holds.
    /// Station 2 misses all reports, and then meets each satellite itself.
    #[test]
    fn holders_match_the_latest_contacts(contacts in prop::collection::vec((0..2_usize, 62..66_u16, any::<u32>()), 1..30)) {
        let to_aliases = |bits: u32| AliasSet::from_iter((0..32).filter(|bit| bits >> bit & 1 == 1).map(|bit| create_alias(3 * bit)));
        let mut stations: [Holders; 3] = Default::default();
        for satellite in (0..66).map(NodeId) {
            stations.iter_mut().for_each(|holders| _ = holders.record_holdings(satellite, to_aliases(0xFF), 0));
        }
        let mut expected = std::collections::BTreeMap::new();
        for (station, satellite, bits) in contacts {
            let change = stations[station].record_holdings(NodeId(satellite), to_aliases(bits), 1);
            stations[1 - station].apply_change(NodeId(satellite), &change, 1);
            expected.insert(NodeId(satellite), to_aliases(bits));
        }
        expected.iter().for_each(|(satellite, held)| _ = stations[2].record_holdings(*satellite, held.clone(), 1));
        for mut holders in stations {
            holders.remove_before(1);
            for alias in (0..96).map(create_alias) {
                let satellites = expected.iter().filter(|(_, held)| held.contains(alias)).map(|(satellite, _)| *satellite);
                prop_assert_eq!(Vec::from_iter(holders.iter_holders(alias)), Vec::from_iter(satellites));
            }
        }
    }
}
