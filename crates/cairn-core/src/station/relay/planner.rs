//! What a station loads onto each passing satellite for remote stations, and the bookings that tell the others.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::Item;
use cairn_model::record::Record;
use cairn_model::record_body::Booking;
use cairn_model::transfer::{Priority, TransferClass};
use prost::Message as _;

use super::backup::BackupSelector;
use super::link::RelayLink;
use super::outage::{are_cut_off, filter_late};
use super::schedule::{Backlog, HORIZON_CYCLES, Holding, Pass, Schedule};
use crate::contacts::iter_coming_contacts;
use crate::context::Context;
use crate::durability::exposed_copies::ExposedCopies;
use crate::forwarding::MAX_SPARE_COUNT;
use crate::link::connection::Link;
use crate::link::table::LinkTable;
use crate::planner::bookings::{decode_aliases, encode_delivery};
use crate::planner::placement::Holders;
use crate::relay_order::{RelayWindow, select_sample};
use crate::robot_relay::collect_targets;
use crate::services::Services;
use crate::station::backlog::ReplicationBacklog;
use crate::station::reachability::is_presumed_alive;
use crate::station::topology::Topology;
use crate::timer::Timer;

/// A backlog that would fill more passes like the present one is an overload, and is sampled in place of ranked.
const MAX_RANKED_PASS_COUNT: u64 = 16;
/// A sample would fill this many at the mean size. Its items can be far smaller, because small ones arrive first.
const SAMPLE_PASS_COUNT: u64 = 4;
/// It is drawn from the items that would fill this many.
const POOL_PASS_COUNT: u64 = 64;
/// A sample beside a slow link allows for the lag to grow by this much before the satellite delivers it.
const LAG_GROWTH_CYCLES: f32 = 0.75;
/// This many of the oldest items go ahead of the ranking. Most old items lack only a receipt, and all of them would fill
/// the passes that others depend on.
const OLDEST_COUNT: u64 = 64;
/// How often a sample beside slow links is compared with what the other stations have reported.
const WITHDRAWAL_PERIOD_MS: i64 = 10_000;

/// What one plan of a link loads.
pub struct RelayLoad {
    pub required: AliasSet,
    pub spare: AliasSet,
    /// The class of the ranges of partial payloads, if they go too.
    pub partial_class: Option<TransferClass>,
}

/// Returns the members of `held` that some of `receipts` lacks.
fn filter_missing<'a>(held: &AliasSet, mut receipts: impl Iterator<Item = &'a AliasSet>) -> AliasSet {
    let Some(first) = receipts.next() else { return AliasSet::new() };
    held.difference(&receipts.fold(first.clone(), |common, other| common.intersection(other)))
}

/// What the choice of one satellite's load reads.
struct LoadPlan<'a> {
    services: &'a Services,
    groups: &'a ReplicationBacklog,
    satellite: NodeId,
    /// What each running remote station has receipted.
    receipts: &'a BTreeMap<NodeId, AliasSet>,
}

impl LoadPlan<'_> {
    /// Returns the oldest exposed members of `aliases` that the satellite lacks. Bookings do not count for these, because a
    /// booked carrier may have delivered them to the disk that was lost.
    fn select_exposed_copies(&self, aliases: &AliasSet) -> ExposedCopies {
        let Services { context, records, ledger, links, .. } = self.services;
        ExposedCopies::select(context, records, ledger, aliases, |exposed| {
            let unsent = exposed.difference(links[self.satellite].holdings());
            self.groups.select_for_relay(RelayWindow::OLDEST_FIRST, &unsent, MAX_SPARE_COUNT)
        })
    }

    /// Selects from `aliases` by what this pass adds to the chance that they arrive in time.
    fn rank_backlog(&self, state: &mut RelayLink, schedule: &mut Schedule, aliases: &AliasSet, unsaved: &AliasSet) {
        let Services { context, links, .. } = self.services;
        let to_backlog = |(&station, receipted)| Backlog { station, missing: aliases.difference(receipted) };
        let backlogs: Vec<_> = self.receipts.iter().map(to_backlog).collect();
        // A terrestrial link saves every item at once.
        let is_linked = links.iter_peers(Role::Station).next().is_some();
        let saved = if is_linked { aliases } else { &aliases.difference(unsaved) };
        let (now, satellite) = (context.now, self.satellite);
        let end_at = links[satellite].budget().end_at().unwrap_or(now).clamp(now, now + context.cycle_ms() / 4);
        state.urgencies = schedule.rank_items(&context.config, &Pass { satellite, now, end_at }, &backlogs, saved);
        // The ranking counts on booked carriers, which can fail, and on later passes, which under overload have no room.
        let redundant_count = if state.window.is_overloaded() { u64::MAX } else { MAX_SPARE_COUNT };
        state.oldest = self.groups.select_for_relay(RelayWindow::OLDEST_FIRST, aliases, OLDEST_COUNT);
        let mut redundant = self.groups.select_for_relay(state.window, aliases, redundant_count);
        redundant.insert_all(&state.oldest);
        state.add_redundant(&redundant);
    }

    /// Selects a part of `aliases`, when the passes cannot carry them all.
    ///
    /// Of those near the best age, it prefers the ones that the satellite's next stations lack, and as many others as
    /// possible. The choice among them is pseudo-random, so that other passes take other items without any booking.
    fn sample_backlog(&self, state: &mut RelayLink, mut aliases: AliasSet) {
        let (context, link) = (&self.services.context, &self.services.links[self.satellite]);
        let count = SAMPLE_PASS_COUNT * state.count_pass_items();
        if aliases.len() > count {
            aliases.remove_all(link.holdings());
        }
        // With such a backlog, the oldest items lack more than their receipts.
        let growth_cycles = if state.has_slow_link { LAG_GROWTH_CYCLES } else { 0.0 };
        let window = RelayWindow { lag_cycles: state.window.max_lag_cycles + growth_cycles, ..state.window };
        state.sample_window = (window.has_excess_backlog || state.has_slow_link).then_some(window);
        if state.sample_window.is_some() {
            // The next stations mostly lack younger items, which would then pass the old ones.
            let old = self.groups.filter_old_enough(window, &aliases);
            aliases = if old.len() >= count {
                old
            } else {
                self.groups.select_for_relay(RelayWindow::OLDEST_FIRST, &aliases, count)
            };
        }
        let mut pool = self.groups.select_for_relay(window, &aliases, POOL_PASS_COUNT * state.count_pass_items());
        let passes = iter_coming_contacts(context, self.satellite, Role::Station, 2 * context.cycle_ms());
        let stations = passes.map(|contact| contact.get_peer(self.satellite)).chain(self.receipts.keys().copied());
        for receipted in stations.filter_map(|station| self.receipts.get(&station)) {
            let missing = pool.difference(receipted);
            if missing.len() >= count {
                pool = missing;
            }
        }
        state.oldest = AliasSet::new();
        state.add_redundant(&select_sample(&pool, count, (context.id(), link.opened_at())));
    }
}

#[derive(Default)]
pub struct Relay {
    /// `None` while terrestrial links reach every running station.
    schedule: Option<Schedule>,
    /// What came from a cache and not from custody. Another station probably has it, although no receipt says so yet.
    relayed: AliasSet,
    links: BTreeMap<NodeId, RelayLink>,
    /// Whether a receipt has arrived since the last [`Self::withdraw_replicated`].
    has_new_receipt: bool,
    withdrawal_timer: Timer,
    /// Whether the backlog of the last plan would fill [`POOL_PASS_COUNT`] passes like its own.
    has_excess_backlog: bool,
    /// Whether the last plan was for stations that are cut off, and lack more than can be ranked. See [`super::outage`].
    is_outage: bool,
    backup: BackupSelector,
}

impl Relay {
    pub fn remove_link(&mut self, peer: NodeId) {
        self.links.remove(&peer);
    }

    /// Returns the satellites whose last plan found a running station that only satellites reach.
    pub fn iter_relaying_peers(&self) -> impl Iterator<Item = NodeId> {
        self.links.iter().filter(|(_, link)| link.is_relaying).map(|(peer, _)| *peer)
    }

    pub fn has_excess_backlog(&self) -> bool {
        self.has_excess_backlog
    }

    pub fn is_outage(&self) -> bool {
        self.is_outage
    }

    pub fn is_relaying(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|link| link.is_relaying)
    }

    /// Returns whether the last plan for `link` chose from an overload, and still fills the pass, so that another gains little.
    pub fn is_saturated(&self, context: &Context, link: &Link) -> bool {
        let Some(state) = self.links.get(&link.peer()).filter(|state| state.is_limited) else { return false };
        link.queue().get_waiting_class_bytes(state.get_class()) > link.budget().get_planning_bytes(context.now)
    }

    /// Notes that a peer has been granted `alias` in a class other than the archive class.
    pub fn add_relayed(&mut self, alias: Alias) {
        if self.schedule.is_some() {
            self.relayed.insert(alias);
        }
    }

    pub fn is_relayed(&self, alias: Alias) -> bool {
        self.relayed.contains(alias)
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

    /// Notes that the satellite `peer` has evicted `aliases`, or could not store them.
    pub fn remove_unstored(&mut self, peer: NodeId, aliases: &AliasSet) {
        self.links.entry(peer).or_default().carried.remove_all(aliases);
    }

    pub fn record_receipt(&mut self) {
        self.has_new_receipt = true;
    }

    pub fn handle_tick(&mut self, services: &mut Services) {
        self.backup.record_losses(services);
        self.withdraw_replicated(services);
    }

    /// See [`BackupSelector::poll_revival`].
    pub fn poll_backup_revival(&mut self, services: &Services, topology: &Topology) -> bool {
        self.backup.poll_revival(services, topology)
    }

    /// Withdraws the relayed copies that every station has now receipted. The first plan of a pass precedes the receipts
    /// that its satellite brings.
    fn withdraw_replicated(&mut self, Services { context, ledger, links, .. }: &mut Services) {
        if self.withdrawal_timer.poll(context.now, WITHDRAWAL_PERIOD_MS) {
            self.withdraw_archived(context.now, links);
        }
        if !std::mem::take(&mut self.has_new_receipt) {
            return;
        }
        for (peer, _) in self.links.iter().filter(|(_, state)| state.is_relaying && !state.has_slow_link) {
            let Some(link) = links.get_mut(*peer) else { continue };
            let needed =
                ledger.filter_unreplicated(&link.queue().collect_aliases_except(Some(TransferClass::Delivery)));
            link.scheduler_mut().withdraw(context.now, |transfer| {
                transfer.priority.class == TransferClass::Replication && !needed.contains(transfer.item.alias)
            });
        }
    }

    /// Withdraws the relayed copies that every target has reported over its slow link since the last plan.
    fn withdraw_archived(&self, now: Timestamp, links: &mut LinkTable) {
        for (peer, state) in self.links.iter().filter(|(_, state)| state.has_slow_link) {
            let Some(link) = links.get(*peer) else { continue };
            let mut archives = state.targets.iter().map(|station| links.get(*station)?.scheduler().archived());
            let queued = link.queue().collect_aliases();
            let Some(replicated) = archives.try_fold(queued, |common, archived| Some(common.intersection(archived?)))
            else {
                continue;
            };
            links[*peer].scheduler_mut().withdraw(now, |transfer| {
                transfer.priority.class == TransferClass::Replication && replicated.contains(transfer.item.alias)
            });
        }
    }

    /// Returns the members of `aliases` with the highest urgency, if the last plan for `peer` selected any.
    pub fn select_most_urgent(&mut self, peer: NodeId, aliases: &AliasSet) -> Option<AliasSet> {
        self.links.get_mut(&peer)?.select_most_urgent(aliases)
    }

    /// Returns `None` unless the last plan for `peer` selected `item`.
    pub fn compute_priority(&self, context: &Context, peer: NodeId, item: &Item) -> Option<Priority> {
        self.links.get(&peer)?.compute_priority(context, item, peer)
    }

    /// Selects what the satellite `peer` brings to the remote stations sooner than the booked carriers, and drops the
    /// link's unoffered transfers that no longer agree with that.
    pub fn plan_link(
        &mut self,
        services: &mut Services,
        groups: &ReplicationBacklog,
        peer: NodeId,
        topology: &Topology,
        holders: &Holders,
    ) -> RelayLoad {
        let stations = topology.list_remote_stations(&services.context);
        let mut state = self.links.remove(&peer).unwrap_or_default();
        let held = services.inventory.held();
        let collect_receipts = |station: &NodeId| {
            let mut stored = services.ledger.collect_receipted(|author| author == *station);
            // A linked station signs most streams many minutes after it has reported their payloads.
            if let Some(archived) = services.links.get(*station).and_then(|link| link.scheduler().archived()) {
                stored.insert_all(archived);
            }
            (*station, stored)
        };
        let (running, silent): (BTreeMap<_, _>, BTreeMap<_, _>) = stations
            .iter()
            .map(collect_receipts)
            .partition(|(station, _)| is_presumed_alive(services, topology, *station));
        let missing = filter_missing(held, running.values());
        let mut missing_at_silent = filter_missing(held, silent.values());
        let mut unreplicated = missing_at_silent.clone();
        unreplicated.insert_all(&missing);
        state.has_slow_link = running.keys().any(|station| services.links.get(*station).is_some());
        state.targets = running.keys().copied().collect();
        state.is_relaying = !running.is_empty();
        state.is_spare = false;
        state.urgencies.clear();
        state.sample_window = None;
        state.exposed = ExposedCopies::default();
        if state.is_relaying {
            let context = &services.context;
            state.update_sizes(context, &services.inventory, &services.links[peer]);
            state.window = collect_targets(context, &services.records).window;
            let aliases = missing.difference(&state.carried);
            let mut unsaved = aliases.difference(&self.relayed);
            for receipted in running.values().chain(silent.values()) {
                unsaved.remove_all(receipted);
                self.relayed.remove_all(receipted);
            }
            let schedule = self.schedule.get_or_insert_default();
            schedule.remove_finished(&held.difference(&unreplicated), context.now, context.cycle_ms());
            let pass_count = aliases.len() / state.count_pass_items();
            // Terrestrial links bring prompt receipts, and send the oldest items themselves.
            self.has_excess_backlog = !state.has_slow_link && pass_count >= POOL_PASS_COUNT;
            state.is_limited =
                state.has_slow_link || state.window.has_excess_backlog || pass_count >= MAX_RANKED_PASS_COUNT;
            self.is_outage = pass_count >= MAX_RANKED_PASS_COUNT
                && aliases.len() > MAX_SPARE_COUNT
                && are_cut_off(context, topology, &state.targets);
            let plan = LoadPlan { services, groups, satellite: peer, receipts: &running };
            let exposed = plan.select_exposed_copies(&aliases);
            if self.is_outage {
                let late = filter_late(context, holders, peer, &running, &aliases);
                state.is_spare = late.is_empty();
                let sampled = if state.is_spare { aliases } else { late };
                plan.sample_backlog(&mut state, sampled);
            } else if state.is_limited {
                plan.sample_backlog(&mut state, aliases);
            } else {
                plan.rank_backlog(&mut state, schedule, &aliases, &unsaved);
            }
            state.add_redundant(exposed.aliases());
            state.exposed = exposed;
        } else {
            self.schedule = None;
            self.has_excess_backlog = false;
            self.is_outage = false;
            self.relayed = AliasSet::new();
        }
        let link = &mut services.links[peer];
        let required = state.restart_loading();
        // A silent station may only have lost its links. A small backlog is cheap to keep near it until it is heard.
        let has_silent_target = !silent.is_empty() && missing_at_silent.len() <= MAX_SPARE_COUNT;
        if !has_silent_target {
            missing_at_silent = AliasSet::new();
        }
        let partial_class =
            state.is_relaying.then_some(state.get_class()).or(has_silent_target.then_some(TransferClass::Spare));
        let unsent = missing_at_silent.difference(link.holdings()).difference(&required);
        let mut spare = groups.select_for_relay(state.window, &unsent, MAX_SPARE_COUNT);
        spare.insert_all(&self.backup.select_copies(&services.context, held, link, silent.len()).difference(&required));
        link.scheduler_mut().rerank(services.context.now, |transfer| match transfer.priority.class {
            TransferClass::Replication => state.compute_priority(&services.context, &transfer.item, peer),
            TransferClass::Spare if !spare.contains(transfer.item.alias) => {
                state.compute_priority(&services.context, &transfer.item, peer).filter(|_| state.is_spare)
            }
            _ => Some(transfer.priority),
        });
        self.links.insert(peer, state);
        RelayLoad { required, spare, partial_class }
    }

    /// Returns the booking of what the satellite of `link` has brought and taken, so that other passes take other items.
    pub fn build_booking(&self, link: &Link) -> Option<Booking> {
        let state = self.links.get(&link.peer()).filter(|state| state.is_relaying && !state.has_slow_link)?;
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
