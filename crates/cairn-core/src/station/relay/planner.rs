//! What a station loads onto each passing satellite for remote stations, and the bookings that tell the others.

use std::collections::{BTreeMap, BTreeSet};

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::Item;
use cairn_model::record::Record;
use cairn_model::record_body::Booking;
use cairn_model::transfer::TransferClass;
use prost::Message as _;

use super::link::RelayLink;
use super::schedule::{Backlog, HORIZON_CYCLES, Holding, Pass, Schedule, Urgency};
use crate::context::Context;
use crate::forwarding::MAX_SPARE_COUNT;
use crate::link::connection::Link;
use crate::planner::bookings::{decode_aliases, encode_delivery};
use crate::services::Services;
use crate::station::reachability::is_presumed_alive;

/// Bounds the items without a booking that one plan ranks per remote station. They differ only in being saved or not.
const MAX_UNBOOKED_COUNT: u64 = 1 << 15;

/// What one plan of a link loads.
pub struct RelayLoad {
    pub required: AliasSet,
    pub spare: AliasSet,
}

#[derive(Default)]
pub struct Relay {
    /// `None` while terrestrial links reach every running station.
    schedule: Option<Schedule>,
    /// What came from a cache and not from custody. Another station probably has it, although no receipt says so yet.
    relayed: AliasSet,
    links: BTreeMap<NodeId, RelayLink>,
}

impl Relay {
    pub fn remove_link(&mut self, peer: NodeId) {
        self.links.remove(&peer);
    }

    /// Returns the satellites whose last plan found a running station that only satellites reach.
    pub fn iter_relaying_peers(&self) -> impl Iterator<Item = NodeId> {
        self.links.iter().filter(|(_, link)| link.is_relaying).map(|(peer, _)| *peer)
    }

    pub fn is_relaying(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|link| link.is_relaying)
    }

    /// Returns whether the last plan for `peer` left items unranked, and enough has been sent since for another.
    pub fn needs_plan(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(RelayLink::needs_plan)
    }

    /// Notes that a peer has been granted `alias` in a class other than the archive class.
    pub fn add_relayed(&mut self, alias: Alias) {
        if self.schedule.is_some() {
            self.relayed.insert(alias);
        }
    }

    /// Notes that `peer`, which is not a station, has brought the whole of `alias`.
    pub fn add_received(&mut self, peer: NodeId, alias: Alias) {
        if self.schedule.is_some() {
            self.links.entry(peer).or_default().received.insert(alias);
        }
    }

    /// Notes that `peer` has taken `alias` in the replication class.
    pub fn add_carried(&mut self, peer: NodeId, alias: Alias) {
        self.links.entry(peer).or_default().carried.insert(alias);
    }

    /// Notes that a transfer of `alias` may have failed, because its payload was corrupt.
    pub fn remove_carried(&mut self, alias: Alias) {
        self.links.values_mut().for_each(|link| _ = link.carried.remove(alias));
    }

    /// Returns the members of `aliases` with the highest urgency, if the last plan for `peer` selected any.
    pub fn select_most_urgent(&mut self, peer: NodeId, aliases: &AliasSet) -> Option<AliasSet> {
        self.links.get_mut(&peer)?.select_most_urgent(aliases)
    }

    /// Returns `None` unless the last plan for `peer` selected `item`.
    pub fn compute_score(&self, peer: NodeId, item: &Item) -> Option<f32> {
        self.links.get(&peer)?.compute_score(item, peer)
    }

    /// Selects what the satellite `peer` brings to the remote `stations` sooner than the booked carriers, and drops the
    /// link's unoffered transfers that no longer agree with that.
    pub fn plan_link(&mut self, services: &mut Services, peer: NodeId, stations: &[NodeId]) -> RelayLoad {
        let mut state = self.links.remove(&peer).unwrap_or_default();
        state.replan_count = None;
        let mut unreplicated = AliasSet::new();
        let mut receipted = AliasSet::new();
        let mut backlogs = Vec::new();
        for &station in stations {
            let aliases = services.ledger.collect_receipted(|author| author == station);
            let missing = services.inventory.held().difference(&aliases);
            receipted.insert_all(&aliases);
            unreplicated.insert_all(&missing);
            if is_presumed_alive(services, station) {
                let mut missing = missing.difference(&state.carried);
                let booked = self.schedule.get_or_insert_default().get_booked();
                let unbooked = missing.difference(booked);
                if unbooked.len() > MAX_UNBOOKED_COUNT {
                    missing = missing.intersection(booked);
                    missing.insert_all(&unbooked.select_first(MAX_UNBOOKED_COUNT));
                    state.replan_count = Some(state.carried.len() + MAX_UNBOOKED_COUNT / 2);
                }
                backlogs.push(Backlog { station, missing });
            }
        }
        state.is_relaying = !backlogs.is_empty();
        state.urgencies.clear();
        if state.is_relaying {
            self.rank_backlogs(services, peer, &mut state, &backlogs, &unreplicated, receipted);
        } else {
            self.schedule = None;
            self.relayed = AliasSet::new();
        }
        let link = &mut services.links[peer];
        let required = state.restart_loading();
        let spare = unreplicated.difference(link.holdings()).difference(&required).select_first(MAX_SPARE_COUNT);
        link.scheduler_mut().withdraw(services.context.now, |transfer| match transfer.priority.class {
            TransferClass::Spare => !spare.contains(transfer.item.alias),
            _ => state.find_rank(&transfer.item) != Some(transfer.priority.score as Urgency),
        });
        self.links.insert(peer, state);
        RelayLoad { required, spare }
    }

    /// Sets the urgencies of `state`. Some remote station lacks each of `unreplicated`, and some holds each of `receipted`.
    fn rank_backlogs(
        &mut self,
        services: &Services,
        satellite: NodeId,
        state: &mut RelayLink,
        backlogs: &[Backlog],
        unreplicated: &AliasSet,
        mut receipted: AliasSet,
    ) {
        let Services { context, inventory, links, .. } = services;
        let held = inventory.held();
        let now = context.now;
        self.relayed = self.relayed.difference(&receipted);
        receipted.insert_all(&self.relayed);
        state.small_item_bytes = inventory.held_bytes() / (2 * held.len() + 1);
        state.station_index =
            context.fleet().iter_role(Role::Station).filter(|station| *station < context.id()).count() as u64;
        state.station_count = context.fleet().iter_role(Role::Station).count() as u64;
        // A terrestrial link saves every item at once.
        let saved = if links.iter_peers(Role::Station).next().is_some() { held } else { &receipted };
        let end_at = links[satellite].budget().end_at().unwrap_or(now).clamp(now, now + context.cycle_ms() / 4);
        let schedule = self.schedule.get_or_insert_default();
        schedule.remove_finished(&held.difference(unreplicated), now, context.cycle_ms());
        state.urgencies = schedule.rank_items(&context.config, &Pass { satellite, now, end_at }, backlogs, saved);
        if unreplicated.len() <= MAX_SPARE_COUNT {
            // Every satellite can take so few items, which covers faults that no plan shows.
            let aliases: BTreeSet<_> = backlogs.iter().flat_map(|backlog| backlog.missing.iter()).collect();
            state.urgencies =
                aliases.into_iter().map(|alias| (alias, state.find_urgency(alias).unwrap_or(0))).collect();
        }
    }

    /// Returns the booking of what the satellite of `link` has brought and taken, so that other passes take other items.
    pub fn build_booking(&self, link: &Link) -> Option<Booking> {
        let state = self.links.get(&link.peer()).filter(|state| state.is_relaying)?;
        let mut aliases = state.carried.clone();
        aliases.insert_all(&state.received);
        Some(Booking {
            carrier: link.peer().0.into(),
            deliveries: vec![encode_delivery(link.peer(), link.opened_at(), &aliases)],
            ..Booking::default()
        })
    }

    pub fn apply_booking(&mut self, context: &Context, record: &Record) {
        let Some(schedule) = &mut self.schedule else { return };
        for delivery in Booking::decode(record.body()).unwrap_or_default().deliveries {
            let holding = Holding {
                author: record.key.author,
                holder: NodeId(delivery.receiver as u16),
                time: delivery.delivered_at,
            };
            if context.fleet().get_role(holding.holder).is_some_and(|role| role != Role::Robot)
                && context.is_within_cycles(holding.time, HORIZON_CYCLES)
            {
                schedule.add_booking(holding, record.version as Timestamp, &decode_aliases(&delivery.aliases));
            }
        }
    }
}
