//! The *states* by which stations tell each other what they hold, and from which each derives its [horizons](super::horizons).
//!
//! A state is a signed record, so it reaches distant stations through others and through satellites. It lists aliases,
//! whether their kind is distinct or not, because those form long runs. A reader learns that one is not distinct from its
//! summary, which travels with the headers.

mod causality;
mod record;
mod waiting;

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::claim::{Incarnations, PeerSummary};
use cairn_model::clock::{has_stepped, is_in_future};
use cairn_model::completeness::ClaimBounds;
use cairn_model::fleet::{Fleet, NodeId, Retractions, Role};
use cairn_model::plan::Contact;
use cairn_model::record::{Record, RecordKind};
use prost::Message as _;

use self::causality::Causality;
use self::record::StationState;
use self::waiting::{WaitingState, WaitingStates};
use super::horizons::{Horizon, HorizonLimits, Horizons, OtherStation, PerStation, StateFacts, StationView};
use super::topology::Topology;
use crate::context::Context;
use crate::durability::archive::{Archive, ClaimProgress, HeaderLoss, StateScope};
use crate::durability::ledger::ReceiptLedger;
use crate::services::{RecordChange, Services};
use crate::timer::Timer;

/// The period of a station's states adds to the age of every claim. It is this fraction of a cycle, between the first two
/// limits, and grows with their size up to the third.
const PERIOD_DIVISOR: i64 = 43;
const MIN_PERIOD_MS: i64 = 10_000;
const SMALL_STATE_PERIOD_MS: i64 = 35_000;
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
    waiting: WaitingStates,
    /// By station: its newest state with its time, if that is under a manifest which this station has yet to get.
    deferred: BTreeMap<NodeId, (StationState, Option<Timestamp>)>,
    causality: Causality,
    /// The rules under which the states and `excused` hold.
    rules_digest: u64,
    /// See [`find_membership_number`].
    membership_number: u64,
    clock_read_at: Timestamp,
    /// See [`StationState::echoes`].
    echoes: BTreeMap<u32, Timestamp>,
    /// See [`StationState::connected_stations`].
    connected_stations: Vec<u32>,
    /// Aliases that need no header though they are neither in the table nor in the inventory: the payloads of retired
    /// streams, and what the table has deleted, which the claims already exclude.
    excused: AliasSet,
    /// The members of the table that retired streams are known to hold.
    retired: AliasSet,
    /// The last result of [`Self::update_unlocated`].
    unlocated: AliasSet,
    published_progress: Option<ClaimProgress>,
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

/// A state has the low half of each incarnation, which is random.
fn get_short_incarnation(record: &Incarnations) -> Option<u32> {
    record.get_current().map(|incarnation| incarnation as u32)
}

fn list_other_stations(Services { context, ledger, .. }: &Services) -> PerStation<OtherStation> {
    let fleet = context.fleet();
    let unrevoked = fleet.iter_role(Role::Station).map(|station| (station, None));
    let stations = unrevoked.chain(fleet.iter_revoked_stations().map(|(station, number)| (station, Some(number))));
    let describe_station = |(id, revocation_number)| {
        let (admission_limit, record) = (fleet.later_stations.get(&id).copied(), ledger.get_incarnations(id));
        let is_admitted = record.is_some_and(|record| record.is_admitted(id, fleet));
        let is_first_disk = admission_limit.is_some() && record.is_some_and(Incarnations::is_first_disk);
        OtherStation { id, admission_limit, is_admitted, is_first_disk, revocation_number }
    };
    stations.filter(|(station, _)| *station != context.id()).map(describe_station).collect()
}

/// Returns the number of the first manifest with every revocation and readmission of a station. No earlier state counts.
fn find_membership_number(fleet: &Fleet) -> u64 {
    let Retractions { revocation_numbers, readmission_numbers, .. } = &fleet.retractions;
    let numbers = revocation_numbers.values().chain(readmission_numbers.values());
    // The page of a revocation can come from a manifest that never was in force.
    numbers.max().map_or(0, |number| fleet.manifest_number.min(*number))
}

/// Returns whether the author of `state` may know of a station or a revocation that this station's manifest lacks.
fn has_unknown_manifest(context: &Context, state: &StationState) -> bool {
    let fleet = context.fleet();
    let is_station = |index: &u32| fleet.nodes.get(*index as usize).is_some_and(|member| member.role == Role::Station);
    state.manifest_number > fleet.manifest_number || !state.named_stations.iter().all(is_station)
}

/// Withdraws the claims until the next tick if `change` may reveal a loss.
pub fn check_record(services: &mut Services, change: &RecordChange) {
    let may_reveal_loss = match change {
        RecordChange::Accepted { record } => record.key.kind == RecordKind::INCARNATIONS,
        RecordChange::OwnClaimReceived { record, is_newer } => *is_newer && record.key.kind != RecordKind::ARCHIVE,
    };
    if may_reveal_loss {
        services.headers.set_claim_bounds(None, services.headers.unheard_stations().to_vec());
    }
}

/// Returns the time until which the plan explains that no later state of `station` than that of `state_at` has arrived. The
/// next is signed within `interval_ms`. The terrestrial links that leave one of the `sides` are known to be cut.
fn find_due_time(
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
            horizons: Horizons::default(),
            waiting: WaitingStates::default(),
            deferred: BTreeMap::new(),
            causality: Causality::default(),
            rules_digest: services.headers.compute_rules_digest(),
            membership_number: find_membership_number(services.context.fleet()),
            clock_read_at: now,
            echoes: BTreeMap::new(),
            connected_stations: Vec::new(),
            excused: AliasSet::new(),
            retired: AliasSet::new(),
            unlocated: AliasSet::new(),
            published_progress: None,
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

    /// Forgets the states if the clock has stepped back, or if the manifest has changed the revoked stations or which headers
    /// a table keeps.
    pub fn check_validity(&mut self, services: &mut Services) {
        let (now, rules_digest) = (services.context.now, services.headers.compute_rules_digest());
        let previous = std::mem::replace(&mut self.clock_read_at, now);
        let has_stepped_back = now < previous && has_stepped(previous, now);
        let membership_number = find_membership_number(services.context.fleet());
        if (rules_digest, membership_number) == (self.rules_digest, self.membership_number) && !has_stepped_back {
            return;
        }
        let Self { mut horizons, deferred, causality, echoes, .. } = std::mem::replace(self, Self::new(services));
        horizons.clear_states();
        (self.horizons, self.echoes) = (horizons, echoes);
        if !has_stepped_back {
            (self.deferred, self.causality) = (deferred, causality);
        }
        services.headers.set_claim_bounds(None, Vec::new());
    }

    /// Takes a [`RecordKind::STATION_STATE`] that has just entered the records.
    pub fn receive_state(&mut self, archive: &mut Archive, services: &mut Services, record: &Record) {
        self.check_validity(services);
        let (context, station) = (&services.context, record.key.author);
        let Some(mut state) = StationState::decode(record.body()).ok().filter(|_| station != context.id()) else {
            return;
        };
        self.echoes.insert(station.0.into(), state.signed_at);
        self.deferred.remove(&station);
        state.echoes.retain(|index, echo| *index == u32::from(context.id().0) && self.causality.has_signed(*echo));
        // A time in the future is from a wrong clock. A delay on the way can hide that, so the author states its lead.
        let corrected_at = state.clock_lead_ms.map(|lead_ms| state.signed_at.saturating_sub_unsigned(lead_ms));
        let times = corrected_at.into_iter().chain(state.echoes.values().copied());
        let signed_at = times.filter(|time| !is_in_future(*time, context.now)).max();
        let state_at = signed_at.map(|time| time.min(context.now).saturating_sub_unsigned(state.lag_ms).max(0));
        if has_unknown_manifest(context, &state) {
            self.deferred.insert(station, (state, state_at));
        } else {
            self.add_state(archive, services, station, state, state_at);
        }
    }

    /// Returns the incarnations and the progress that a state of release 0.5.0 stands for. Its author
    /// may have taken itself for repaired without proof.
    fn convert_previous_state(
        &self,
        ledger: &ReceiptLedger,
        station: NodeId,
        state: &StationState,
    ) -> (PerStation<(NodeId, u32)>, ClaimProgress) {
        let mut progress = ClaimProgress::default();
        let is_recovering = ledger.get_incarnations(station).is_none_or(Incarnations::is_recovering);
        progress.set_loss(if is_recovering { HeaderLoss::All } else { HeaderLoss::decode_value(state.confirmed_loss) });
        // The state is later than all that this station knew when it signed the echoed one.
        let covered_at = state.echoes.values().next().map(|echo| echo.saturating_sub_unsigned(state.lag_ms));
        (covered_at.map(|time| self.causality.collect_known(time)).unwrap_or_default(), progress)
    }

    /// `state_at` is `None` if no clock can date the state. It then gives no horizon.
    fn add_state(
        &mut self,
        archive: &mut Archive,
        services: &Services,
        station: NodeId,
        state: StationState,
        state_at: Option<Timestamp>,
    ) {
        let context = &services.context;
        let (Some(state_at), Ok(recent), Ok(old)) = (state_at, state.recent.to_set(), state.old.to_set()) else {
            return;
        };
        let may_lack_retired = archive.may_lack_retired(context, &state.retired_rounds);
        if state.rules_digest != self.rules_digest
            || state.manifest_number < self.membership_number
            || (may_lack_retired && !lists_retired(&state.retired_rounds))
        {
            return;
        }
        let (incarnations, mut progress) = match state.progress.clone() {
            Some(progress) => (state.collect_incarnations(), progress),
            None => self.convert_previous_state(&services.ledger, station, &state),
        };
        if is_rolled_back(services, station) {
            progress.record_loss();
        }
        let sides = [&self.connected_stations[..], &state.connected_stations];
        let is_connected = sides[0].contains(&station.0.into()) || sides[1].contains(&context.id().0.into());
        let due_at =
            if is_connected { state_at } else { find_due_time(context, station, state_at, 2 * self.period_ms, &sides) };
        let facts = Arc::new(StateFacts {
            horizon: Horizon { state_at, due_at },
            incarnations,
            old_until: state.old_until.unwrap_or(state_at),
            progress,
            lists_starts: state.progress.is_some(),
            has_unindexed_packs: state.has_unindexed_packs,
        });
        archive.update_progress(|progress| self.horizons.add_state(station, &facts, progress));
        let scope = StateScope {
            signed_at: state.signed_at,
            covered_at: state.signed_at.saturating_sub_unsigned(state.lag_ms),
            retired_item_count: state.retired_item_count,
            rules_digest: state.rules_digest,
        };
        let has_unlisted_streams = may_lack_retired && state.old_until.is_some();
        self.waiting.add_state(station, WaitingState { facts, scope, recent, old, has_unlisted_streams }, context.now);
    }

    /// Notes which stations have run, and under which incarnations. A state names a later station only once the disk has its start.
    fn update_incarnations(&mut self, archive: &mut Archive, services: &Services, others: &[OtherStation]) {
        let Services { context, ledger, .. } = services;
        let started = others.iter().filter(|it| it.is_later() && ledger.get_incarnations(it.id).is_some());
        archive.update_progress(|progress| progress.insert_started(started.map(|station| station.id)));
        let mut is_change =
            self.causality.set_incarnation(context.id(), get_short_incarnation(archive.incarnations()), context.now);
        for station in others {
            let is_rolled_back = is_rolled_back(services, station.id);
            if is_rolled_back {
                self.horizons.withdraw_horizons(station.id);
            }
            let is_named = !is_rolled_back
                && station.revocation_number.is_none()
                && (!station.is_later() || archive.has_stored_start(station.id));
            let incarnation = ledger.get_incarnations(station.id).and_then(get_short_incarnation);
            is_change |= self.causality.set_incarnation(station.id, incarnation.filter(|_| is_named), context.now);
        }
        if is_change {
            self.expedite_publication();
        }
    }

    pub fn handle_tick(&mut self, archive: &mut Archive, services: &mut Services, topology: &Topology) {
        self.check_validity(services);
        let (id, fleet, now) = (services.context.id(), services.context.fleet(), services.context.now);
        let connected = fleet.iter_role(Role::Station).filter(|it| *it == id || topology.is_connected(*it));
        self.connected_stations.clear();
        self.connected_stations.extend(connected.map(|station| u32::from(station.0)));
        let (others, max_unheard_count) = (list_other_stations(services), fleet.max_unheard_stations);
        let admission_limit = fleet.later_stations.get(&id).copied();
        archive.check_repair(self.rules_digest);
        self.update_incarnations(archive, services, &others);
        let is_known = |_: &NodeId, (state, _): &mut (StationState, _)| !has_unknown_manifest(&services.context, state);
        for (station, (state, state_at)) in Vec::from_iter(self.deferred.extract_if(.., is_known)) {
            self.add_state(archive, services, station, state, state_at);
        }
        self.update_excused(services);
        self.count_states(archive, services);

        let view = StationView {
            id,
            incarnation: get_short_incarnation(archive.incarnations()).expect("a station has an incarnation"),
            first_disk_limit: admission_limit.filter(|_| archive.incarnations().is_first_disk()),
            has_unindexed_packs: archive.has_unindexed_packs(),
            max_unheard_count,
            others: &others,
        };
        // Peers reveal a rollback, and the stations that an old manifest lacks.
        let has_compared = archive.has_compared_with_peer() && !services.headers.has_suspended_claims();
        if has_compared {
            archive.update_progress(|progress| self.horizons.review_progress(view, progress));
            if !archive.is_admitted(&services.context) && self.horizons.may_admit(view, archive.claim_progress()) {
                archive.record_admission(&services.context);
            }
        }
        let limits = HorizonLimits {
            now,
            grace_ms: 2 * self.period_ms + MIN_PERIOD_MS,
            max_history_wait_ms: services.context.cycle_ms() / HISTORY_WAIT_DIVISOR,
            old_until: services.headers.find_old_until(now),
        };
        let lost = self.update_unlocated(archive, services);
        let mut progress = archive.claim_progress().clone();
        let bounds =
            self.horizons.compute_bounds(view, &progress, limits).filter(|_| has_compared).map(|bounds| ClaimBounds {
                since: if lost.is_empty() { bounds.since } else { bounds.since.max(limits.old_until) },
                ..bounds
            });
        services.headers.set_claim_bounds(bounds, self.horizons.list_unheard(view, &progress, limits));
        if !lost.is_empty() {
            progress.set_loss(progress.get_loss().max(HeaderLoss::History));
        }
        self.request_lacking(services, lost, limits);
        if has_compared && !services.links.is_empty() {
            self.publish_state(archive, services, view, progress);
        }
    }

    /// Returns the lost payloads that are no gaps of their own ground. A state may have counted by one of them.
    fn update_unlocated(&mut self, archive: &mut Archive, services: &Services) -> AliasSet {
        let mut lost = archive.collect_lost();
        if !self.unlocated.is_empty() {
            // A repaired payload is covered only once its header is copied.
            lost.insert_all(&self.unlocated.intersection(&services.headers.collect_uncopied()));
        }
        self.unlocated = services.headers.select_unlocated(&lost);
        self.unlocated.clone()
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
        if self.waiting.is_empty() {
            return;
        }
        self.waiting.excuse_retired(archive.counted_states(), services.context.cycle_ms());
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
        let mut whole_scopes = PerStation::new();
        let count_state = |station, state: &WaitingState, lacking| {
            self.horizons.count_state(station, &state.facts, lacking);
            whole_scopes.extend((lacking == HeaderLoss::None).then_some((station, state.scope)));
        };
        self.waiting.review_states(remove_known, count_state, services.context.now);
        whole_scopes.into_iter().for_each(|(station, scope)| archive.record_counted_state(station, scope));
    }

    /// Asks one linked station at a time for the headers that do not arrive by themselves: old ones, and those that would
    /// have come with payloads for which this station has no space.
    fn request_lacking(&mut self, services: &mut Services, lost: AliasSet, limits: HorizonLimits) {
        if !self.request_timer.poll(limits.now, REQUEST_TIMEOUT_MS) {
            return;
        }
        let (mut stations, mut lacking) = self.waiting.find_stalled(limits, REQUEST_TIMEOUT_MS);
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

    /// A stream of which the station holds no payload is listed, unless a lookup has shown that it is retired.
    fn update_retired(&mut self, archive: &mut Archive, services: &Services) {
        let unheld = services.headers.collect_unheld_streams(services.inventory.held());
        self.retired = self.retired.intersection(&unheld);
        self.retired.insert_all(&archive.find_retired(&unheld.difference(&self.retired)).0);
    }

    fn publish_state(
        &mut self,
        archive: &mut Archive,
        services: &mut Services,
        view: StationView,
        progress: ClaimProgress,
    ) {
        let now = services.context.now;
        if self.published_progress.as_ref() != Some(&progress) {
            self.published_progress = Some(progress.clone());
            self.expedite_publication();
        }
        if !self.publication_timer.poll(now, self.interval_ms) {
            return;
        }
        self.update_retired(archive, services);
        let retired_rounds = archive.list_retired_rounds(&services.context);
        let Services { context, headers, inventory, .. } = services;
        let Some(holdings) =
            headers.describe_holdings(inventory.held(), &self.retired, lists_retired(&retired_rounds), now)
        else {
            return self.expedite_publication();
        };
        self.echoes.retain(|station, _| context.fleet().get_role(NodeId(*station as u16)).is_some());
        self.causality.record_signed(now);
        let mut incarnations = self.causality.collect_known(holdings.copied_at);
        incarnations.retain(|(station, _)| *station != view.id);
        incarnations.push((view.id, view.incarnation));
        let lacking_until = progress.lacks_history().then(|| headers.find_old_until(now)).max(progress.old_until);
        let state = StationState {
            signed_at: now,
            clock_lead_ms: services.clock.get_comparison().map(|comparison| comparison.difference_ms.max(0) as u64),
            lag_ms: now.abs_diff(holdings.copied_at),
            echoes: self.echoes.clone(),
            rules_digest: self.rules_digest,
            loss: progress.get_loss().into(),
            confirmed_loss: progress.get_loss().into(),
            has_unindexed_packs: view.has_unindexed_packs,
            connected_stations: self.connected_stations.clone(),
            recent: holdings.recent.to_encoded(),
            old: holdings.old.to_encoded(),
            old_until: holdings.old_until.max(lacking_until),
            retired_rounds,
            retired_item_count: archive.count_retired_items(),
            manifest_number: services.context.fleet().manifest_number,
            heard_stations: view.others.iter().map(|station| station.id.0.into()).collect(),
            named_stations: incarnations.iter().map(|(station, _)| station.0.into()).collect(),
            incarnations: incarnations.iter().map(|(_, incarnation)| *incarnation).collect(),
            progress: Some(progress),
        };
        let body = state.encode_to_vec();
        let min_period_ms = (services.context.cycle_ms() / PERIOD_DIVISOR).clamp(MIN_PERIOD_MS, SMALL_STATE_PERIOD_MS);
        self.period_ms = (body.len() as i64 * PERIOD_PER_BYTE_MS).clamp(min_period_ms, MAX_PERIOD_MS);
        self.interval_ms = (2 * self.interval_ms).clamp(FIRST_INTERVAL_MS, self.period_ms);
        services.publish_record(RecordKind::STATION_STATE, 0, &body);
    }
}
