//! The *states* by which stations tell each other what they hold, and from which each derives its [horizons](super::horizons).
//!
//! A state is a signed record, so it reaches distant stations through others and through satellites. It lists aliases,
//! whether their kind is distinct or not, because those form long runs. A reader learns that one is not distinct from its
//! summary, which travels with the headers.

mod receipts;
mod record;

use std::cell::LazyCell;
use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::claim::PeerSummary;
use cairn_model::clock::{has_stepped, is_in_future};
use cairn_model::completeness::ClaimBounds;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::plan::Contact;
use cairn_model::record::{Record, RecordKind};
use cairn_model::sequence_set::SequenceSet;
use prost::Message as _;

use self::receipts::ReceiptStates;
pub use self::receipts::iter_stateless_stations;
use self::record::StationState;
use super::horizons::{Horizon, HorizonLimits, Horizons, PerStation, WaitingState};
use super::topology::Topology;
use crate::context::Context;
use crate::durability::archive::{Archive, HeaderLoss, HeardSet, StateScope};
use crate::services::{RecordChange, Services};
use crate::status::HEALTH_PERIOD_MS;
use crate::timer::Timer;

/// The period of a station's states adds to the age of every claim. It is this fraction of a cycle, between the first two
/// limits, and grows with their size up to the third.
const PERIOD_DIVISOR: i64 = 50;
const MIN_PERIOD_MS: i64 = 10_000;
const SMALL_STATE_PERIOD_MS: i64 = 30_000;
const MAX_PERIOD_MS: i64 = 60_000;
const PERIOD_PER_BYTE_MS: i64 = 20;
/// After a new link or a loss, the interval doubles from this up to the period, so that claims resume soon.
const FIRST_INTERVAL_MS: i64 = 5000;
/// A station requests the headers that it lacks once none has arrived for this long.
const REQUEST_TIMEOUT_MS: i64 = 5000;
/// A route that takes longer than this explains no delay.
const MAX_DELAY_CYCLES: i64 = 8;
/// A satellite's state of a station can be older than the end of their pass by this fraction of a cycle.
const PASS_MARGIN_DIVISOR: i64 = 16;
/// [`HorizonLimits::max_history_wait_ms`] is this fraction of a cycle.
const HISTORY_WAIT_DIVISOR: i64 = 4;

pub struct StateExchange {
    horizons: Horizons,
    /// The rules under which `horizons` and `excused` hold.
    rules_digest: u64,
    clock_read_at: Timestamp,
    /// See [`StationState::echoes`].
    echoes: BTreeMap<u32, Timestamp>,
    /// See [`StationState::connected_stations`].
    connected_stations: Vec<u32>,
    /// Aliases that need no header though they are neither in the table nor in the inventory: the payloads of retired
    /// streams, and what the table has deleted, which the claims already exclude.
    excused: AliasSet,
    published_losses: Option<(HeaderLoss, HeaderLoss)>,
    /// See [`StationState::heard_stations`] and [`StationState::relayed_sets`].
    published_heard: PerStation<NodeId>,
    published_relayed: PerStation<NodeId>,
    receipt_states: ReceiptStates,
    receipt_timer: Timer,
    period_ms: i64,
    interval_ms: i64,
    publication_timer: Timer,
    request_timer: Timer,
    request_count: usize,
    pruning_timer: Timer,
}

fn lists_retired(retired_rounds: &[PeerSummary]) -> bool {
    retired_rounds.iter().any(|peer| peer.complete_round.is_none())
}

/// Returns whether `station` has an incarnations record of which its present disk does not yet know.
fn is_rolled_back(services: &Services, station: NodeId) -> bool {
    services.records.iter_conflicts().any(|record| record.key.author == station)
}

/// Returns what the other stations' latest states list, or `None` if this station waits for the first of them.
fn collect_listed(services: &Services) -> Option<AliasSet> {
    let Services { context, records, .. } = services;
    let mut listed = (context.fleet().iter_role(Role::Station).count() == 1).then(AliasSet::new);
    for record in records.iter_kind(RecordKind::STATION_STATE).filter(|record| record.key.author != context.id()) {
        let StationState { recent, old, .. } = StationState::decode(record.body()).unwrap_or_default();
        for aliases in [recent, old] {
            listed.get_or_insert_default().insert_all(&aliases.to_set().unwrap_or_default());
        }
    }
    listed
}

/// Returns whether this station waits for a payload whose header it lacks, and that only `stations` have receipted.
fn awaits_sole_copy(archive: &Archive, services: &Services, stations: &[NodeId]) -> bool {
    let mut awaited = archive.awaited_payloads().clone();
    services.headers.remove_known(&mut awaited);
    awaited.iter_streams().any(|(stream, sequences)| {
        let [receipted, receipted_elsewhere] = [true, false].map(|is_listed| {
            let receipts = services.ledger.iter_receipts(stream, |station| stations.contains(&station) == is_listed);
            receipts.fold(SequenceSet::new(), |all, (_, sequences)| all | sequences)
        });
        !sequences.is_disjoint(&(receipted - receipted_elsewhere))
    })
}

/// Returns the time until which the plan explains that no later state of `station` than that of `state_at` has arrived. The
/// next is signed within `interval_ms`. The terrestrial links that leave one of the `sides` are known to be cut.
fn find_horizon(
    context: &Context,
    station: NodeId,
    state_at: Timestamp,
    interval_ms: i64,
    sides: &[&[u32]],
) -> Timestamp {
    let departure = state_at + (context.cycle_ms() / PASS_MARGIN_DIVISOR).max(interval_ms);
    let until = state_at + MAX_DELAY_CYCLES * context.cycle_ms();
    let is_cut = |contact: &Contact| {
        let ends = [contact.node_a, contact.node_b].map(|node| u32::from(node.0));
        contact.start_at <= state_at
            && contact.joins_stations(context.fleet())
            && sides.iter().any(|side| side.contains(&ends[0]) != side.contains(&ends[1]))
    };
    let find_arrival = |is_relay: fn(Role) -> bool| {
        let is_relay = |node| context.fleet().get_role(node).is_some_and(is_relay);
        let is_usable = |contact: &Contact| is_relay(contact.node_a) && is_relay(contact.node_b) && !is_cut(contact);
        *context
            .config
            .plan
            .compute_arrivals_through(&[(station, departure)], until, is_usable)
            .get(context.id().index())?
    };
    // Robots carry states only between stations that satellites do not serve.
    let arrival = find_arrival(|role| role != Role::Robot).or_else(|| find_arrival(|_| true));
    arrival.filter(|arrival| *arrival > departure).unwrap_or(state_at)
}

impl StateExchange {
    pub fn new(services: &Services) -> Self {
        let now = services.context.now;
        Self {
            horizons: Horizons::new(now),
            rules_digest: services.headers.compute_rules_digest(),
            clock_read_at: now,
            echoes: BTreeMap::new(),
            connected_stations: Vec::new(),
            excused: AliasSet::new(),
            published_losses: None,
            published_heard: PerStation::new(),
            published_relayed: PerStation::new(),
            receipt_states: ReceiptStates::default(),
            receipt_timer: Timer::default(),
            period_ms: MIN_PERIOD_MS,
            interval_ms: 0,
            publication_timer: Timer::default(),
            request_timer: Timer::default(),
            request_count: 0,
            pruning_timer: Timer::started_at(now),
        }
    }

    /// Makes the next tick publish a state, for a station that has just linked.
    pub fn expedite_publication(&mut self) {
        self.interval_ms = 0;
    }

    /// Forgets the horizons if the clock has stepped back, or if the manifest has changed which headers a table keeps.
    pub fn check_validity(&mut self, archive: &Archive, services: &mut Services) {
        let (now, rules_digest) = (services.context.now, services.headers.compute_rules_digest());
        let previous = std::mem::replace(&mut self.clock_read_at, now);
        if rules_digest != self.rules_digest || (now < previous && has_stepped(previous, now)) {
            // A recovering station may have been repaired without the headers that the new rules need.
            let horizons = if archive.is_recovering() { Horizons::new(now) } else { self.horizons.restart(now) };
            *self = Self { horizons, echoes: std::mem::take(&mut self.echoes), ..Self::new(services) };
            services.headers.set_claim_bounds(None, Vec::new());
        }
    }

    /// Withdraws the claims until the next tick if `change` may reveal a loss. A station's incarnations record precedes
    /// the state that admits its loss, so only a later state of it can repair this station.
    pub fn check_record(&mut self, services: &mut Services, change: &RecordChange) {
        let may_reveal_loss = match change {
            RecordChange::Accepted { record } if record.key.kind == RecordKind::INCARNATIONS => {
                self.horizons.record_loss(record.key.author, HeaderLoss::All);
                true
            }
            RecordChange::Accepted { .. } => false,
            RecordChange::OwnClaimReceived { record, is_newer } => *is_newer && record.key.kind != RecordKind::ARCHIVE,
        };
        if may_reveal_loss {
            services.headers.set_claim_bounds(None, services.headers.unheard_stations().to_vec());
        }
    }

    /// Takes a [`RecordKind::STATION_STATE`] that has just entered the records.
    pub fn receive_state(&mut self, archive: &Archive, services: &mut Services, record: &Record) {
        self.check_validity(archive, services);
        let (context, station) = (&services.context, record.key.author);
        let Some(state) = StationState::decode(record.body()).ok().filter(|_| station != context.id()) else { return };
        self.echoes.insert(station.0.into(), state.signed_at);
        // A time in the future is from a wrong clock. A delay on the way can hide that, so the author states its lead.
        let corrected_at = state.clock_lead_ms.map(|lead_ms| state.signed_at.saturating_sub_unsigned(lead_ms));
        let times = [corrected_at, state.echoes.get(&context.id().0.into()).copied()].into_iter().flatten();
        let signed_at = times.filter(|time| !is_in_future(*time, context.now)).max();
        let (Some(signed_at), Ok(recent), Ok(old)) = (signed_at, state.recent.to_set(), state.old.to_set()) else {
            return;
        };
        let may_lack_retired = archive.may_lack_retired(context, &state.retired_rounds);
        if state.rules_digest != self.rules_digest || (may_lack_retired && !lists_retired(&state.retired_rounds)) {
            return;
        }
        let state_at = signed_at.min(context.now).saturating_sub_unsigned(state.lag_ms).max(0);
        let least_loss = if is_rolled_back(services, station) { HeaderLoss::All } else { HeaderLoss::None };
        let decode_loss = |loss| HeaderLoss::try_from(loss).unwrap_or(HeaderLoss::All).max(least_loss);
        let sides = [&self.connected_stations[..], &state.connected_stations];
        let is_connected = sides[0].contains(&station.0.into()) || sides[1].contains(&context.id().0.into());
        let until =
            if is_connected { state_at } else { find_horizon(context, station, state_at, 2 * self.period_ms, &sides) };
        let waiting = WaitingState {
            horizon: Horizon { state_at, until },
            is_connected,
            manifest_number: state.manifest_number,
            heard_set: HeardSet {
                station: station.0.into(),
                version: record.version,
                heard_stations: state.heard_stations,
            },
            relayed_sets: state.relayed_sets,
            scope: StateScope {
                signed_at: state.signed_at,
                covered_at: state.signed_at.saturating_sub_unsigned(state.lag_ms),
                retired_item_count: state.retired_item_count,
                rules_digest: state.rules_digest,
            },
            loss: decode_loss(state.loss),
            confirmed_loss: decode_loss(state.confirmed_loss),
            has_unindexed_packs: state.has_unindexed_packs,
            recent,
            old,
            has_unlisted_streams: may_lack_retired && state.old_until.is_some(),
            old_until: state.old_until.unwrap_or(state_at),
        };
        self.horizons.add_state(station, waiting, context.now);
    }

    /// Adds the states that the [`receipts`] of stations of 0.4.0 stand for.
    fn read_receipts(&mut self, archive: &Archive, services: &mut Services) {
        if !self.receipt_timer.poll(services.context.now, self.period_ms) {
            return;
        }
        for (station, state_at) in self.receipt_states.poll_times(services) {
            let until = find_horizon(&services.context, station, state_at, HEALTH_PERIOD_MS, &[]);
            if let Some(state) = receipts::build_state(archive, services, station, Horizon { state_at, until })
                && !is_rolled_back(services, station)
            {
                self.horizons.add_state(station, state, services.context.now);
            }
        }
    }

    pub fn handle_tick(&mut self, archive: &mut Archive, services: &mut Services, topology: &Topology) {
        self.check_validity(archive, services);
        self.read_receipts(archive, services);
        let (id, fleet) = (services.context.id(), services.context.fleet());
        self.horizons
            .set_stations(&PerStation::from_iter(fleet.iter_role(Role::Station).filter(|station| *station != id)));
        let connected = fleet.iter_role(Role::Station).filter(|it| *it == id || topology.is_connected(*it));
        self.connected_stations.clear();
        self.connected_stations.extend(connected.map(|station| u32::from(station.0)));
        let slowest_period_ms = if self.receipt_states.has_unlinked_station() { HEALTH_PERIOD_MS } else { 0 };
        let limits = HorizonLimits {
            now: services.context.now,
            max_unheard_count: fleet.max_unheard_stations,
            grace_ms: 2 * self.period_ms + MIN_PERIOD_MS + slowest_period_ms,
            max_history_wait_ms: services.context.cycle_ms() / HISTORY_WAIT_DIVISOR,
        };
        if archive.poll_rollback() {
            self.horizons.reopen_repairs(limits.now);
        }
        self.update_excused(services);
        self.count_states(archive, services);
        let heard = self.horizons.list_heard(|station| topology.is_connected(station), limits);
        archive.record_heard_stations(&heard);
        let hold_sole_copy = |stations: &[NodeId]| {
            archive.get_header_loss() == HeaderLoss::All && awaits_sole_copy(archive, services, stations)
        };
        let has_unindexed_packs = archive.has_unindexed_packs();
        self.horizons.check_partners(id, has_unindexed_packs, archive.counted_states(), hold_sole_copy, limits.now);
        let mut lost = archive.collect_lost();
        services.headers.remove_known(&mut lost);
        // Peers reveal a rollback, and the stations that an old manifest lacks.
        let has_compared = archive.has_compared_with_peer() && !services.headers.has_suspended_claims();
        let least_loss = if lost.is_empty() { HeaderLoss::None } else { HeaderLoss::History };
        if has_compared {
            let confirmed = self.horizons.confirm_repairs(limits.now, services.context.cycle_ms());
            let uncompared = if has_unindexed_packs { HeaderLoss::All } else { self.horizons.get_uncompared() };
            archive.limit_header_loss(confirmed.min(uncompared).max(least_loss));
        }
        let loss = archive.get_header_loss().min(self.horizons.get_provisional_loss()).max(least_loss);
        let bounds = self.horizons.compute_bounds(id, loss, limits).filter(|_| has_compared).map(|bounds| {
            let own_since = (loss != HeaderLoss::None).then(|| services.headers.find_old_until(limits.now));
            ClaimBounds { since: own_since.map_or(bounds.since, |since| since.max(bounds.since)), ..bounds }
        });
        services.headers.set_claim_bounds(bounds, self.horizons.list_unheard(id, loss, limits));
        self.request_lacking(services, lost, limits);
        if has_compared && !services.links.is_empty() {
            self.publish_state(archive, services, loss, heard);
        }
    }

    fn update_excused(&mut self, services: &mut Services) {
        let deleted = services.headers.take_deleted();
        self.excused.insert_all(&deleted);
        let is_due = self.pruning_timer.poll(services.context.now, services.context.cycle_ms());
        if (is_due || !deleted.is_empty())
            && let Some(listed) = collect_listed(services)
        {
            services.headers.retain_deleted_summaries(&listed.difference(services.inventory.held()));
            if is_due {
                self.excused = self.excused.intersection(&listed);
            }
        }
    }

    fn count_states(&mut self, archive: &mut Archive, services: &Services) {
        if !self.horizons.has_waiting_states() {
            return;
        }
        self.horizons.excuse_retired(archive.counted_states(), services.context.cycle_ms());
        // A payload counts once the table has its header, or the claims exclude it.
        let uncopied = LazyCell::new(|| services.headers.collect_uncopied());
        let remove_known = |aliases: &mut AliasSet| {
            services.headers.remove_known(aliases);
            if aliases.is_empty() {
                return true;
            }
            let postponed = aliases.intersection(&uncopied);
            *aliases = aliases.difference(services.inventory.held()).difference(&self.excused);
            let (retired, is_resolved) = archive.find_retired(aliases);
            aliases.remove_all(&retired);
            aliases.insert_all(&postponed);
            self.excused.insert_all(&retired);
            is_resolved
        };
        let manifest_number = services.context.fleet().manifest_number;
        for state in self.horizons.count_states(remove_known, manifest_number, services.context.now) {
            archive.record_counted_state(&state.heard_set, state.scope, &state.relayed_sets);
        }
    }

    /// Asks one linked station at a time for the headers that do not arrive by themselves: old ones, and those that would
    /// have come with payloads for which this station has no space.
    fn request_lacking(&mut self, services: &mut Services, lost: AliasSet, limits: HorizonLimits) {
        if !self.request_timer.poll(limits.now, REQUEST_TIMEOUT_MS) {
            return;
        }
        let (mut stations, mut lacking) = self.horizons.find_stalled(limits, REQUEST_TIMEOUT_MS);
        lacking.insert_all(&lost);
        stations.retain(|station| services.links.get(*station).is_some());
        if stations.is_empty() {
            stations.extend(services.links.iter_peers(Role::Station));
        }
        if !lacking.is_empty() && !stations.is_empty() {
            self.request_count += 1;
            services.headers.request_lacking(stations[self.request_count % stations.len()], &lacking);
        }
    }

    fn publish_state(
        &mut self,
        archive: &Archive,
        services: &mut Services,
        loss: HeaderLoss,
        heard: PerStation<NodeId>,
    ) {
        let (now, confirmed_loss) = (services.context.now, archive.get_header_loss().max(loss));
        let relayed = self.horizons.list_relayed(&heard);
        if self.published_losses.replace((loss, confirmed_loss)) != Some((loss, confirmed_loss))
            || (&self.published_heard, &self.published_relayed) != (&heard, &relayed)
        {
            (self.published_heard, self.published_relayed) = (heard, relayed);
            self.expedite_publication();
        }
        if !self.publication_timer.poll(now, self.interval_ms) {
            return;
        }
        let retired_rounds = archive.list_retired_rounds(&services.context);
        let Some(holdings) =
            services.headers.describe_holdings(services.inventory.held(), lists_retired(&retired_rounds), now)
        else {
            return self.expedite_publication();
        };
        self.echoes.retain(|station, _| services.context.fleet().get_role(NodeId(*station as u16)).is_some());
        let find_heard_set = |station: &NodeId| archive.counted_states().find_heard_set(*station).cloned();
        let state = StationState {
            signed_at: now,
            clock_lead_ms: services.clock.get_comparison().map(|comparison| comparison.difference_ms.max(0) as u64),
            lag_ms: now.abs_diff(holdings.copied_at),
            echoes: self.echoes.clone(),
            rules_digest: self.rules_digest,
            loss: loss.into(),
            confirmed_loss: confirmed_loss.into(),
            has_unindexed_packs: archive.has_unindexed_packs(),
            connected_stations: self.connected_stations.clone(),
            recent: holdings.recent.to_encoded(),
            old: holdings.old.to_encoded(),
            old_until: holdings.old_until,
            retired_rounds,
            retired_item_count: archive.count_retired_items(),
            manifest_number: services.context.fleet().manifest_number,
            heard_stations: self.published_heard.iter().map(|station| station.0.into()).collect(),
            relayed_sets: self.published_relayed.iter().filter_map(find_heard_set).collect(),
        };
        let body = state.encode_to_vec();
        let min_period_ms = (services.context.cycle_ms() / PERIOD_DIVISOR).clamp(MIN_PERIOD_MS, SMALL_STATE_PERIOD_MS);
        self.period_ms = (body.len() as i64 * PERIOD_PER_BYTE_MS).clamp(min_period_ms, MAX_PERIOD_MS);
        self.interval_ms = (2 * self.interval_ms).clamp(FIRST_INTERVAL_MS, self.period_ms);
        services.publish_record(RecordKind::STATION_STATE, 0, &body);
    }
}
