//! Replication through robots, whose routes can be many cycles faster than those of satellites alone.
//!
//! A station that terrestrial links do not join to all others publishes a [`RelayRequest`], which names the *targets*:
//! the stations that need relays. A copy is *needed* while some target has not receipted it. A *hub*, which is a
//! satellite or a station, has those receipts, and a robot does not. So on each link between a hub and a robot:
//!
//! 1. The hub sends an empty [`RelayNeed`] as an invitation.
//! 2. The robot lists its recent observations in `Relaying`, and later the ones that it gains. On a lasting link it
//!    lists all again twice per cycle, because the hub may have lost some, and the robot evicted others.
//! 3. The hub requests the needed ones that it lacks, and the robot sends them in the air time that its uploads leave.
//! 4. The hub sends the robot needed copies until it has [`STOCK_COUNT`], so that its next uplinks are not idle either.
//!    Those that the robot's planned contacts can pass on precede prefetch, and the others are spare. Neither limit
//!    applies to the [`ExposedCopies`] of a loss.
//! 5. Both withdraw the copies that later receipts cover. The robot often brings those after its first list.
//!
//! Both also exchange all receipts, archive summaries and bookings, if those are few. Two robots only do steps 2 and 4.
//! No message grows with the fleet or the archive. See journal/relay.md.

mod capacity;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::Item;
use cairn_model::message::{Message, ProtocolError, RecordVersion, RelayNeed};
use cairn_model::record::{Record, RecordKind};
use cairn_model::record_body::RelayRequest;
use cairn_model::transfer::{Deadline, Priority, TransferClass};
use prost::Message as _;
use rustc_hash::FxHashMap;

use self::capacity::compute_relay_capacity;
use crate::context::Context;
use crate::durability::exposed_copies::{ExposedCopies, MAX_SMALL_FLEET_STATION_COUNT};
use crate::durability::ledger::ReceiptLedger;
use crate::gossip::to_version;
use crate::inventory::Inventory;
use crate::link::candidate::TransferCandidate;
use crate::link::connection::{LONG_LINK_PERIOD_MS, Link, MAX_STREAM_COUNT};
use crate::planner::score::get_reference_score;
use crate::records::table::RecordTable;
use crate::relay_offers::RelayOffers;
use crate::relay_order::{
    EPOCHS_PER_CYCLE, RelayWindow, compute_age_cycles, compute_capture_deadline, create_relay_candidate,
};
use crate::timer::Timer;

const REQUEST_LIFETIME_CYCLES: i64 = 8;
const MAX_REQUEST_DELAY_CYCLES: f32 = 1.5;
/// The needed copies that fill a robot's uplinks for a cycle, at the mission's rates and sizes.
const STOCK_COUNT: u64 = 1024;
/// On a satellite, the smallest exposed copies lead in this fraction of a pass. The rest goes to the oldest relays, which
/// would otherwise miss their deadlines.
const EXPOSED_PASS_DIVISOR: u64 = 2;
/// A robot keeps a relayed copy for one to two times this long, unless it needs the space for its own captures.
const PROTECTION_CYCLES: i64 = 1;
/// Comparing sets costs time in proportion to their size, so the period between comparisons does too.
const REVIEW_PERIOD_PER_ITEM_MS: u64 = 20;
const MIN_REVIEW_PERIOD_MS: i64 = 5000;
const MAX_REVIEW_PERIOD_MS: i64 = 300_000;
/// New receipts are announced and applied within a shorter period, because reading all of them costs far less than a review.
const NEWS_PERIOD_PER_RECEIPT_MS: i64 = 5;
/// A robot lists its [`RelayOffers`], and observations up to this age. Hubs forget the receipts of older ones, and would request them for ever.
const MAX_AGE_CYCLES: i64 = 24;
/// A robot lists at most this many observations at once, the newest.
const MAX_LISTED_COUNT: usize = 16_384;

/// Unless a station awaits them, robots carry the fleet's receipts only while those take at most this share of a pass.
const MAX_RECEIPT_SHARE: f64 = 0.01;
/// The same for relay bookings, of which a pass brings only the few that are new.
const MAX_BOOKING_SHARE: f64 = 0.25;
/// Awaited receipts may take this fraction of what a download budget has left for payloads, on each link.
const RECEIPT_BUDGET_DIVISOR: u64 = 4;
/// Receipts that no station awaits may take this fraction of that, which is a hundredth of what is left.
const ROUTINE_RECEIPT_DIVISOR: u64 = 25;
/// Set in the subject of a booking for stations, so that it does not replace the booking of the same pass for robots.
pub const RELAY_SUBJECT_BIT: u64 = 1 << 48;

/// The stations that the current requests name.
#[derive(Default)]
pub struct Targets {
    pub stations: BTreeSet<NodeId>,
    has_running_station: bool,
    /// See [`RelayRequest::needs_receipts`].
    needs_receipts: bool,
    pub window: RelayWindow,
}

pub fn collect_targets(context: &Context, records: &RecordTable) -> Targets {
    let mut targets = Targets::default();
    for received in records.iter_kind(RecordKind::RELAY_REQUEST).filter_map(|record| records.get(record.key)) {
        if context.is_within_cycles(received.received_at, REQUEST_LIFETIME_CYCLES) {
            let request = RelayRequest::decode(received.record.body()).unwrap_or_default();
            let nodes = request.stations.into_iter().filter_map(|id| u16::try_from(id).ok()).map(NodeId);
            targets.stations.extend(nodes.filter(|node| context.fleet().get_role(*node) == Some(Role::Station)));
            targets.has_running_station |= !request.running_stations.is_empty();
            targets.needs_receipts |= request.needs_receipts;
            let [lag_cycles, mut max_lag_cycles] =
                [request.lag_epochs, request.max_lag_epochs].map(|epochs| epochs as f32 / EPOCHS_PER_CYCLE as f32);
            if request.has_excess_backlog {
                targets.window.has_excess_backlog = true;
                // The lag may have grown for as long as the request has travelled. The limit allows for a wrong clock.
                let age_ms = context.now.saturating_sub(received.record.version as Timestamp);
                max_lag_cycles += (age_ms as f32 / context.cycle_ms() as f32).clamp(0.0, MAX_REQUEST_DELAY_CYCLES);
            }
            targets.window.lag_cycles = targets.window.lag_cycles.max(lag_cycles);
            targets.window.max_lag_cycles = targets.window.max_lag_cycles.max(max_lag_cycles);
        }
    }
    targets
}

/// Returns the versions of all `records`, or `None` if they exceed `max_bytes`.
fn list_all_within<'a>(records: impl Iterator<Item = &'a Record>, mut max_bytes: f64) -> Option<Vec<RecordVersion>> {
    let to_entry = |record: &Record| {
        max_bytes -= record.as_bytes().len() as f64;
        (max_bytes >= 0.0).then(|| to_version(record))
    };
    records.map(to_entry).collect()
}

/// Returns the versions of the stations' health records to announce on `link`. A station always gets them: one that
/// presumes all its targets down may invite no robot, and must still hear that one is running.
fn list_health(records: &RecordTable, link: &Link, takes_records: bool) -> Vec<RecordVersion> {
    if !takes_records && link.peer_role() != Role::Station {
        return Vec::new();
    }
    let stations = records.iter_kind(RecordKind::INCARNATIONS).map(|record| record.key.author);
    let health = stations.filter_map(|station| records.get_singleton(RecordKind::HEALTH, station));
    health.map(|received| to_version(&received.record)).collect()
}

/// Withdraws the unoffered relays of `aliases` from `link`.
fn withdraw_copies(context: &Context, link: &mut Link, aliases: &AliasSet) {
    if !aliases.is_empty() {
        link.scheduler_mut().withdraw(context.now, |transfer| {
            matches!(transfer.priority.class, TransferClass::Replication | TransferClass::Spare)
                && aliases.contains(transfer.item.alias)
        });
    }
}

fn compute_review_period_ms(item_count: u64) -> i64 {
    ((item_count * REVIEW_PERIOD_PER_ITEM_MS) as i64).clamp(MIN_REVIEW_PERIOD_MS, MAX_REVIEW_PERIOD_MS)
}

/// Detects new receipts. Whoever acts on older ones fills a robot's pass with copies that have arrived.
#[derive(Default)]
struct ReceiptWatch {
    generation: u64,
    timer: Timer,
}

impl ReceiptWatch {
    fn poll_news(&mut self, now: Timestamp, ledger: &ReceiptLedger) -> bool {
        let period_ms =
            (ledger.count_possible_receipts() as i64 * NEWS_PERIOD_PER_RECEIPT_MS).max(MIN_REVIEW_PERIOD_MS);
        let has_news = self.generation != ledger.generation() && self.timer.poll(now, period_ms);
        if has_news {
            self.generation = ledger.generation();
        }
        has_news
    }
}

/// Returns what all `targets` have, or `None` if there is none. This node has `held`.
fn collect_replicated(
    context: &Context,
    ledger: &ReceiptLedger,
    targets: &Targets,
    held: &AliasSet,
) -> Option<AliasSet> {
    let collect_stored = |station: &NodeId| {
        if *station == context.id() { held.clone() } else { ledger.collect_receipted(|author| author == *station) }
    };
    targets.stations.iter().map(collect_stored).reduce(|left, right| left.intersection(&right))
}

/// What a hub knows from the targets' receipts.
struct HubView {
    /// What every target has. New receipts update it, and the other fields only at the next review.
    replicated: AliasSet,
    /// What the hub holds beyond that.
    needed: AliasSet,
    /// The part of `needed` that robots are sent first, whatever they hold and can pass on: each further holder protects it.
    exposed: ExposedCopies,
    /// The part of `needed` that robots are sent.
    stock: OnceLock<AliasSet>,
    has_running_target: bool,
    window: RelayWindow,
    review_period_ms: i64,
}

impl HubView {
    /// Returns `None` without a target.
    fn build(context: &Context, records: &RecordTable, ledger: &ReceiptLedger, held: &AliasSet) -> Option<Self> {
        let targets = collect_targets(context, records);
        let replicated = collect_replicated(context, ledger, &targets, held)?;
        let needed = held.difference(&replicated);
        let select_exposed =
            |count| ExposedCopies::select(context, records, ledger, &needed, |set| set.select_first(count));
        let exposed = match context.role {
            _ if context.fleet().iter_role(Role::Station).count() <= MAX_SMALL_FLEET_STATION_COUNT => {
                select_exposed(STOCK_COUNT)
            }
            Role::Station => select_exposed(STOCK_COUNT / 4),
            // In a large fleet, a copy with few receipts on a satellite mostly lacks only the receipts.
            _ => ExposedCopies::default(),
        };
        Some(Self {
            exposed,
            review_period_ms: compute_review_period_ms(needed.len() + replicated.count_streams() as u64),
            replicated,
            needed,
            stock: OnceLock::new(),
            has_running_target: targets.has_running_station,
            window: targets.window,
        })
    }

    fn answer_list(&self, listed: &AliasSet, held: &AliasSet) -> RelayNeed {
        RelayNeed {
            requested: listed.difference(&self.replicated).difference(held).to_encoded(),
            replicated: listed.intersection(&self.replicated).to_encoded(),
            precedes_prefetch: self.has_running_target,
            ..RelayNeed::default()
        }
    }

    /// Returns the exposed copies for a robot that has `listed`, and further needed ones up to `free_count` in all.
    fn select_stock(
        &self,
        context: &Context,
        inventory: &Inventory,
        offers: &RelayOffers,
        listed: &AliasSet,
        free_count: u64,
    ) -> AliasSet {
        let filter_unlisted = |set: &AliasSet| set.difference(listed).difference(&self.replicated);
        let mut selected = filter_unlisted(self.exposed.aliases());
        let Some(free_count @ 1..) = free_count.checked_sub(selected.len()) else { return selected };
        let stock = self.stock.get_or_init(|| {
            if context.role == Role::Station {
                // Its items are not in memory.
                return self.needed.select_first(STOCK_COUNT);
            }
            let recent = select_recent(context, inventory, offers, &self.needed, usize::MAX);
            let items = inventory.iter_items(&recent);
            let compute_weight = |item: &Item| self.window.compute_weight(compute_age_cycles(context, item));
            let mut ranked: Vec<_> = items.map(|item| (compute_weight(item), item.alias)).collect();
            ranked.sort_by(|left, right| right.0.total_cmp(&left.0));
            ranked.into_iter().take(STOCK_COUNT as usize).map(|(_, alias)| alias).collect()
        });
        selected.insert_all(&filter_unlisted(stock).difference(&selected).select_first(free_count));
        selected
    }
}

/// Returns the newest `max_count` members of `aliases`, of those that are at most [`MAX_AGE_CYCLES`] old. Older
/// members of `offers` count as the newest.
fn select_recent(
    context: &Context,
    inventory: &Inventory,
    offers: &RelayOffers,
    aliases: &AliasSet,
    max_count: usize,
) -> AliasSet {
    let mut items: Vec<_> = inventory.iter_items(aliases).map(|item| (Reverse(item.captured_at), item.alias)).collect();
    // A clock that runs ahead would make every observation seem old.
    let newest_at = items.iter().min().map_or(context.now, |(Reverse(time), _)| context.now.min(*time));
    let since = newest_at.saturating_sub(MAX_AGE_CYCLES * context.cycle_ms());
    items.retain_mut(|(Reverse(time), alias)| {
        if *time < since && offers.contains(*alias) {
            *time = newest_at;
        }
        *time >= since
    });
    if items.len() > max_count {
        items.select_nth_unstable(max_count);
    }
    items.into_iter().take(max_count).map(|(_, alias)| alias).collect()
}

#[derive(Default)]
struct LinkState {
    timer: Timer,
    receipt_watch: ReceiptWatch,
    /// Whether this hub has invited its peer, or this robot has been invited.
    has_invitation: bool,
    /// What the peer has stated in [`RelayNeed::precedes_prefetch`].
    precedes_prefetch: bool,
    /// What remains of the peer's [`RelayNeed::max_relay_bytes`].
    relay_bytes: Option<u64>,
    /// On a satellite: the size of the exposed copies that it has queued ahead of the other relays.
    exposed_bytes: u64,
    /// Whether the peer has stated [`RelayNeed::takes_records`].
    takes_records: bool,
    /// Whether the receipts have exceeded [`MAX_RECEIPT_SHARE`]. They will not become fewer during this pass.
    has_excess_receipts: bool,
    /// At the last review: whether a station awaited receipts, and the peer took some.
    needs_receipts: bool,
    /// What remains of the peer's [`RelayNeed::max_receipt_bytes`].
    max_receipt_bytes: u64,
    /// What remains of the part of it that [`ROUTINE_RECEIPT_DIVISOR`] allows.
    routine_receipt_bytes: u64,
    /// What this robot's download budget allows for payloads on this link. `None` without a limit.
    allowance_bytes: Option<u64>,
    /// What this robot held at its last list. `None` before the first.
    reviewed: Option<AliasSet>,
    list_timer: Timer,
    full_list_timer: Timer,
    /// What this robot has listed since its last full list.
    listed: AliasSet,
    /// The same for a robot peer. `None` until that list has arrived.
    peer_copies: Option<AliasSet>,
    /// On a hub: the part of `peer_copies` without an answer. On a robot: what the hub has requested since the last poll.
    pending: AliasSet,
    /// What the hub has requested, and has not reported as replicated since.
    requested: AliasSet,
}

#[derive(Default)]
pub struct RobotRelay {
    pub offers: RelayOffers,
    links: FxHashMap<NodeId, LinkState>,
    /// On a hub. `None` without a target.
    view: Option<HubView>,
    view_timer: Timer,
    receipt_watch: ReceiptWatch,
    /// At the last review of a link to a robot: whether some target was probably running.
    has_running_target: bool,
    /// On a robot: that of the requests at its last list.
    window: RelayWindow,
    /// On a robot: whether its last full list had at most [`STOCK_COUNT`] observations.
    has_short_list: bool,
    /// On a robot: what hubs have reported as replicated, and what it has relayed to them. Both stay within the store.
    replicated: AliasSet,
    sent: AliasSet,
    /// On a robot: what a hub has requested although another had reported it as replicated. Unless a station has lost it,
    /// the first hub's receipts are outdated.
    disputed: AliasSet,
    /// On a robot: what it has been sent ahead of prefetch, in this period of [`PROTECTION_CYCLES`] and in the last.
    accepted: [AliasSet; 2],
    protection_timer: Timer,
}

impl RobotRelay {
    /// Handles a robot's `Relaying`. Fails if its lists together exceed the limit on streams.
    pub fn receive_list(&mut self, peer: NodeId, aliases: &AliasSet) -> Result<(), ProtocolError> {
        let state = self.links.entry(peer).or_default();
        state.timer = Timer::default();
        state.pending.insert_all(aliases);
        let peer_copies = state.peer_copies.get_or_insert_default();
        peer_copies.insert_all(aliases);
        ProtocolError::check_limit("relayed_stream_count", peer_copies.count_streams(), MAX_STREAM_COUNT)
    }

    /// Handles a hub's invitation or answer, or a robot's statement of what it takes.
    pub fn receive_need(
        &mut self,
        context: &Context,
        inventory: &Inventory,
        peer: NodeId,
        need: &RelayNeed,
    ) -> Result<(), ProtocolError> {
        let state = self.links.entry(peer).or_default();
        state.precedes_prefetch = need.precedes_prefetch;
        state.relay_bytes = need.max_relay_bytes;
        if need.takes_records && !state.takes_records {
            // The link's first announcement has probably preceded this statement.
            (state.takes_records, state.receipt_watch) = (true, ReceiptWatch::default());
        }
        state.max_receipt_bytes = need.max_receipt_bytes;
        state.routine_receipt_bytes = need.max_receipt_bytes / ROUTINE_RECEIPT_DIVISOR;
        if context.fleet().get_role(peer) == Some(Role::Robot) {
            // The statement precedes each full list.
            state.peer_copies = None;
            return Ok(());
        }
        let held = inventory.held();
        let requested = need.requested.to_set()?.intersection(held);
        self.replicated.insert_all(&need.replicated.to_set()?.intersection(held));
        self.disputed.insert_all(&requested.intersection(&self.replicated));
        self.replicated.remove_all(&requested);
        if !state.has_invitation {
            self.replicated = self.replicated.intersection(held);
            self.sent = self.sent.intersection(held);
            self.disputed = self.disputed.intersection(held);
        }
        state.timer = Timer::default();
        state.has_invitation = true;
        state.pending.insert_all(&requested);
        state.requested.insert_all(&requested);
        Ok(())
    }

    /// Notes that this robot has sent `alias` in the spare class on the link to `peer`.
    pub fn record_sent(&mut self, peer: NodeId, alias: Alias) {
        if self.is_invited(peer) {
            self.sent.insert(alias);
        }
    }

    /// Notes that this robot has been offered `alias` in the replication class.
    pub fn record_accepted(&mut self, alias: Alias) {
        self.accepted[0].insert(alias);
        self.replicated.remove(alias);
    }

    /// Returns whether downloads must not displace `alias`, because this robot relays it.
    pub fn is_protected(&self, alias: Alias) -> bool {
        self.accepted.iter().any(|set| set.contains(alias)) && !self.replicated.contains(alias)
    }

    /// What hubs have told this robot that every target has.
    pub fn replicated(&self) -> &AliasSet {
        &self.replicated
    }

    pub fn expire_protection(&mut self, context: &Context) {
        if self.protection_timer.poll(context.now, PROTECTION_CYCLES * context.cycle_ms()) {
            self.accepted[1] = std::mem::take(&mut self.accepted[0]);
        }
    }

    /// See [`LinkState::allowance_bytes`].
    pub fn set_allowance(&mut self, peer: NodeId, allowance_bytes: Option<u64>) {
        self.links.entry(peer).or_default().allowance_bytes = allowance_bytes;
    }

    pub fn remove_link(&mut self, peer: NodeId) {
        self.links.remove(&peer);
    }

    fn is_invited(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|state| state.has_invitation)
    }

    /// Returns whether `peer` has asked that relays to it go ahead of prefetch.
    pub fn precedes_prefetch(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|state| state.precedes_prefetch)
    }

    /// Returns the receipts, relay bookings, and stations' summaries and health to announce on `link`. Robots often bring
    /// them cycles before a satellite does, so that others stop relaying what has arrived or is on its way. They may also
    /// be the only route on which two stations can compare state.
    pub fn list_relayed_records(&mut self, records: &RecordTable, link: &Link) -> Vec<RecordVersion> {
        let Some(state) = self.links.get_mut(&link.peer()) else { return list_health(records, link, false) };
        let pass_bytes = link.budget().get_planning_bytes(link.opened_at()) as f64;
        let iter_receipts = || records.iter_kind(RecordKind::RECEIPT);
        let mut receipts = None;
        if (state.takes_records || state.routine_receipt_bytes > 0) && !state.has_excess_receipts {
            receipts = list_all_within(iter_receipts(), MAX_RECEIPT_SHARE * pass_bytes);
            state.has_excess_receipts = receipts.is_none();
        }
        if receipts.is_some() && !state.takes_records {
            let listed = iter_receipts().chain(records.iter_kind(RecordKind::ARCHIVE));
            let size_bytes: usize = listed.map(|record| record.as_bytes().len()).sum();
            let remaining_bytes = state.routine_receipt_bytes.checked_sub(size_bytes as u64);
            state.routine_receipt_bytes = remaining_bytes.unwrap_or(0);
            receipts = receipts.filter(|_| remaining_bytes.is_some());
        }
        if receipts.is_none() && state.needs_receipts {
            // A short pass brings a part of them, and the next one resumes. The summaries follow the last.
            let size_bytes: usize = iter_receipts().map(|record| record.as_bytes().len()).sum();
            let remaining_bytes = state.max_receipt_bytes.checked_sub(size_bytes as u64);
            state.max_receipt_bytes = remaining_bytes.unwrap_or(0);
            if state.takes_records || remaining_bytes.is_some() {
                receipts = Some(iter_receipts().map(to_version).collect());
            }
        }
        let mut entries = list_health(records, link, state.takes_records || receipts.is_some());
        if let Some(receipts) = receipts {
            // A summary tells its reader that the author's receipts have preceded it.
            entries.extend(receipts.into_iter().chain(records.iter_kind(RecordKind::ARCHIVE).map(to_version)));
        }
        if state.takes_records {
            entries.extend(records.iter_kind(RecordKind::STATION_STATE).map(to_version));
            let bookings = records.iter_subjects(RecordKind::BOOKING, RELAY_SUBJECT_BIT..=2 * RELAY_SUBJECT_BIT - 1);
            entries.extend(list_all_within(bookings, MAX_BOOKING_SHARE * pass_bytes).unwrap_or_default());
        }
        entries
    }

    /// Fits the `copies` that a neighbour has asked for among the relays on `link`. `requested_bytes` is what the pass has
    /// queued in the requested class so far.
    pub fn rank_neighbor_copies(
        &mut self,
        context: &Context,
        records: &RecordTable,
        link: &Link,
        copies: &mut [TransferCandidate],
        requested_bytes: &mut u64,
    ) {
        let targets = collect_targets(context, records);
        self.window = targets.window;
        // An eighth of the pass, which promise 5 does not count on.
        let max_bytes = link.budget().get_limits(context.now).max_transfer_bytes;
        for TransferCandidate { item, priority, .. } in copies.iter_mut().filter(|_| !targets.stations.is_empty()) {
            if priority.class == TransferClass::Requested
                && (!targets.has_running_station || *requested_bytes + u64::from(item.size_bytes) <= max_bytes)
            {
                *requested_bytes += u64::from(item.size_bytes);
            } else {
                *priority = Priority {
                    class: TransferClass::Spare,
                    deadline: self.compute_upload_deadline(context, item),
                    ..*priority
                };
            }
        }
    }

    /// Returns the deadline of a spare copy of `item` from this robot to a hub, whoever has asked for it.
    fn compute_upload_deadline(&self, context: &Context, item: &Item) -> Deadline {
        if self.replicated.contains(item.alias) || self.disputed.contains(item.alias) {
            return Deadline::None;
        }
        let age_cycles = compute_age_cycles(context, item);
        match self.window.compute_deadline(age_cycles) {
            // In a large backlog, the older ones mostly lack only their receipts, and would fill every pass.
            Deadline::None if self.has_short_list && self.window.has_reached_best_age(age_cycles) => {
                compute_capture_deadline(context, item)
            }
            deadline => deadline,
        }
    }

    /// Returns the candidates for the `items` that [`Self::poll_spare_copies`] has selected for `link`.
    pub fn create_candidates<'a>(
        &mut self,
        context: &Context,
        link: &Link,
        items: impl Iterator<Item = &'a Arc<Item>>,
    ) -> Vec<TransferCandidate> {
        if link.peer_role() != Role::Robot {
            return items.map(|item| self.create_upload(context, item)).collect();
        }
        let state = self.links.entry(link.peer()).or_default();
        let is_urgent = self.has_running_target && state.precedes_prefetch;
        let class = if is_urgent { TransferClass::Replication } else { TransferClass::Spare };
        let (mut exposed, mut others) = (Vec::new(), Vec::new());
        for item in items {
            match self.view.as_ref().and_then(|view| view.exposed.compute_priority(item, class)) {
                Some(priority) => exposed.push(TransferCandidate::new(item, priority)),
                None => others.push(create_relay_candidate(context, item, class)),
            }
        }
        if context.role == Role::Satellite {
            exposed.sort_by_key(|candidate| (candidate.item.size_bytes, Reverse(candidate.priority)));
            let max_bytes = link.budget().get_planning_bytes(link.opened_at()) / EXPOSED_PASS_DIVISOR;
            let fits = |candidate: &mut TransferCandidate| {
                let total_bytes = state.exposed_bytes + u64::from(candidate.item.size_bytes);
                (total_bytes <= max_bytes).then(|| state.exposed_bytes = total_bytes).is_some()
            };
            let first: Vec<_> = exposed.extract_if(.., fits).collect();
            others.extend(exposed.iter().map(|candidate| create_relay_candidate(context, &candidate.item, class)));
            exposed = first;
        }
        if let Some(free_bytes) = state.relay_bytes.as_mut().filter(|_| is_urgent) {
            others.sort_by_key(|candidate| Reverse(candidate.priority));
            for candidate in &mut others {
                if *free_bytes == 0 {
                    candidate.priority.class = TransferClass::Spare;
                }
                *free_bytes = free_bytes.saturating_sub(candidate.item.size_bytes.into());
            }
        }
        exposed.append(&mut others);
        exposed
    }

    /// Returns the candidate for an `item` that a hub has requested from this robot.
    fn create_upload(&self, context: &Context, item: &Arc<Item>) -> TransferCandidate {
        // A copy that a neighbour asks for relays the item too, and scores more than this.
        let max_score = context.tuning().min_predicted_score * get_reference_score(&context.config);
        let penalty_count = [&self.sent, &self.disputed].iter().filter(|set| set.contains(item.alias)).count();
        let novelty = 0.5_f32.powi(penalty_count as i32);
        let priority = Priority {
            class: TransferClass::Spare,
            deadline: self.compute_upload_deadline(context, item),
            score: max_score * novelty * self.window.compute_weight(compute_age_cycles(context, item)),
        };
        TransferCandidate::new(item, priority)
    }

    /// Returns the candidates for the held members of `aliases`. Not for a station, which must first load their items.
    pub fn list_candidates(
        &mut self,
        context: &Context,
        inventory: &Inventory,
        link: &Link,
        aliases: &AliasSet,
    ) -> Vec<TransferCandidate> {
        self.create_candidates(context, link, inventory.iter_items(aliases))
    }

    /// While there is a target, announces new receipts on `link`, and makes a hub review its robots' links by them.
    fn apply_new_receipts(
        &mut self,
        context: &Context,
        records: &RecordTable,
        ledger: &ReceiptLedger,
        inventory: &Inventory,
        link: &mut Link,
    ) {
        if records.iter_kind(RecordKind::RELAY_REQUEST).next().is_none() {
            return;
        }
        let state = self.links.entry(link.peer()).or_default();
        let is_between_hubs = context.role != Role::Robot && link.peer_role() != Role::Robot;
        if (is_between_hubs || (state.takes_records && !state.has_excess_receipts))
            && state.receipt_watch.poll_news(context.now, ledger)
            && !collect_targets(context, records).stations.is_empty()
        {
            link.exchange_mut().request_announcement();
        }
        if let Some(view) = self.view.as_mut().filter(|_| !is_between_hubs)
            && self.receipt_watch.poll_news(context.now, ledger)
            && let Some(replicated) =
                collect_replicated(context, ledger, &collect_targets(context, records), inventory.held())
            && replicated != view.replicated
        {
            view.replicated = replicated;
            self.links.values_mut().for_each(|state| state.timer = Timer::default());
        }
    }

    /// Sends the messages that are due on `link`, and returns the payloads to queue on it.
    pub fn poll_spare_copies(
        &mut self,
        context: &Context,
        records: &RecordTable,
        ledger: &ReceiptLedger,
        inventory: &Inventory,
        link: &mut Link,
    ) -> Option<AliasSet> {
        self.apply_new_receipts(context, records, ledger, inventory, link);
        if context.role != Role::Robot && link.peer_role() != Role::Robot {
            return None;
        }
        // A list from the peer or a new receipt restarts the timer, and nothing else changes a hub's answer sooner than its view.
        let period_ms = self.view.as_ref().map_or(MIN_REVIEW_PERIOD_MS, |view| view.review_period_ms);
        let state = self.links.entry(link.peer()).or_default();
        if !state.timer.poll(context.now, period_ms) {
            return None;
        }
        let needs_receipts =
            (state.takes_records || state.max_receipt_bytes > 0) && collect_targets(context, records).needs_receipts;
        if !std::mem::replace(&mut state.needs_receipts, needs_receipts) && needs_receipts {
            link.exchange_mut().request_announcement();
        }
        self.offers.remove_expired(context);
        let unsent = match context.role {
            Role::Robot => self.poll_robot(context, records, inventory, link)?,
            _ => self.poll_hub(context, records, ledger, inventory, link)?,
        };
        let unsent = Some(unsent.difference(link.holdings())).filter(|unsent| !unsent.is_empty())?;
        // A payload that is queued only as prefetch may be withdrawn by the next plan.
        Some(unsent.difference(&link.queue().collect_aliases_except(Some(TransferClass::Delivery))))
    }

    fn poll_hub(
        &mut self,
        context: &Context,
        records: &RecordTable,
        ledger: &ReceiptLedger,
        inventory: &Inventory,
        link: &mut Link,
    ) -> Option<AliasSet> {
        let period_ms = self.view.as_ref().map_or(MIN_REVIEW_PERIOD_MS, |view| view.review_period_ms);
        if self.view_timer.poll(context.now, period_ms) {
            self.view = HubView::build(context, records, ledger, inventory.held());
        }
        let view = self.view.as_ref()?;
        self.has_running_target = view.has_running_target;
        let state = self.links.get_mut(&link.peer())?;
        if !std::mem::replace(&mut state.has_invitation, true) {
            link.send_urgent(Message::RelayNeed(RelayNeed { takes_records: true, ..RelayNeed::default() }));
        }
        withdraw_copies(context, link, &view.replicated);
        let mut listed = std::mem::take(&mut state.pending);
        listed.insert_all(&state.requested.intersection(&view.replicated));
        if !listed.is_empty() {
            state.requested.insert_all(&listed.difference(inventory.held()));
            state.requested.remove_all(&view.replicated);
            link.send_bulk(Message::RelayNeed(view.answer_list(&listed, inventory.held())).into_bytes());
        }
        let peer_copies = state.peer_copies.as_ref()?;
        let free_count = STOCK_COUNT.saturating_sub(peer_copies.difference(&view.replicated).len());
        Some(view.select_stock(context, inventory, &self.offers, peer_copies, free_count))
    }

    fn poll_robot(
        &mut self,
        context: &Context,
        records: &RecordTable,
        inventory: &Inventory,
        link: &mut Link,
    ) -> Option<AliasSet> {
        let state = self.links.get_mut(&link.peer())?;
        let is_peer_robot = link.peer_role() == Role::Robot;
        let has_target = if is_peer_robot {
            let targets = collect_targets(context, records);
            self.has_running_target = targets.has_running_station;
            !targets.stations.is_empty()
        } else {
            state.has_invitation
        };
        if !has_target {
            return None;
        }
        if state.list_timer.poll(context.now, compute_review_period_ms(state.listed.len())) {
            self.window = collect_targets(context, records).window;
            if state.full_list_timer.poll(context.now, (context.cycle_ms() / 2).max(LONG_LINK_PERIOD_MS)) {
                (state.reviewed, state.listed) = Default::default();
            }
            let previous = state.reviewed.replace(inventory.held().clone());
            if previous.is_none() {
                // This robot may be the only route of receipts to an origin, and stations of 0.3.0 know no other request.
                let has_configured_budget = context.config.download_budget.bytes_per_day.is_some();
                let mut unsent = self.accepted[0].clone();
                unsent.insert_all(&self.accepted[1]);
                let unsent = unsent.difference(&self.sent).difference(&self.replicated);
                let need = RelayNeed {
                    precedes_prefetch: true,
                    takes_records: state.allowance_bytes.is_none() || !has_configured_budget,
                    max_receipt_bytes: state.allowance_bytes.unwrap_or(0) / RECEIPT_BUDGET_DIVISOR,
                    max_relay_bytes: compute_relay_capacity(context, inventory, link, &unsent),
                    ..RelayNeed::default()
                };
                link.send_urgent(Message::RelayNeed(need));
            }
            let gained = inventory.held().difference(previous.as_ref().unwrap_or(&AliasSet::new()));
            let unlisted = select_recent(context, inventory, &self.offers, &gained, MAX_LISTED_COUNT);
            if previous.is_none() {
                self.has_short_list = unlisted.len() <= STOCK_COUNT;
            }
            if previous.is_none() || !unlisted.is_empty() {
                link.send_bulk(Message::Relaying(unlisted.to_encoded()).into_bytes());
                state.listed.insert_all(&unlisted);
            }
        }
        if !is_peer_robot {
            let replicated = state.requested.intersection(&self.replicated);
            state.requested.remove_all(&replicated);
            // A spare copy of custody repeats an upload.
            withdraw_copies(context, link, &replicated.difference(inventory.custody()));
            return Some(std::mem::take(&mut state.pending).difference(&replicated));
        }
        // This robot cannot tell which of its peer's copies are needed, and takes them to be as many as its own.
        let needed = state.listed.difference(&self.replicated);
        Some(needed.difference(state.peer_copies.as_ref()?).select_first(STOCK_COUNT.checked_sub(needed.len())?))
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::tests::harness::create_alias;

    fn create_set(sequences: Range<u32>) -> AliasSet {
        sequences.map(create_alias).collect()
    }

    #[test]
    fn hub_requests_every_needed_copy_that_it_lacks_whatever_their_number() {
        let view = HubView {
            replicated: create_set(0..10),
            needed: create_set(10..12),
            exposed: ExposedCopies::default(),
            stock: OnceLock::new(),
            has_running_target: true,
            window: RelayWindow::default(),
            review_period_ms: 0,
        };
        for listed_count in [20, 5000] {
            let need = view.answer_list(&create_set(0..listed_count), &view.needed);
            assert_eq!(need.replicated.to_set().unwrap(), create_set(0..10));
            assert_eq!(need.requested.to_set().unwrap(), create_set(12..listed_count));
        }
    }
}
