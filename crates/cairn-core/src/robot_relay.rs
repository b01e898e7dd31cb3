//! Replication through robots, whose routes can be many cycles faster than those of satellites alone.
//!
//! A station that terrestrial links do not join to all others publishes a [`RelayRequest`], which names the *targets*:
//! the stations that need relays. A *hub*, which is a satellite or a station, has their receipts, and a robot does not.
//! So on each link between a hub and a robot:
//!
//! 1. The hub sends an empty [`RelayNeed`] as an invitation, if it has a use for the robot.
//! 2. The robot lists its recent observations in `Relaying`, and later the ones that it gains.
//! 3. The hub requests those that a distant target on its way lacks, and the robot sends the ones that are saved.
//!
//! A *small backlog*, of at most [`MAX_SPARE_COUNT`] observations without a target's receipt, spreads further, since that
//! costs little and needs no plan. The hub then requests all of it and sends the robot the rest, and two robots exchange it.
//! All of this uses spare air time only, and no message grows with the fleet or the archive. See journal/relay.md.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::Item;
use cairn_model::message::{Message, ProtocolError, RelayNeed};
use cairn_model::record::RecordKind;
use cairn_model::record_body::RelayRequest;
use prost::Message as _;
use rustc_hash::FxHashMap;

use crate::contacts::iter_coming_contacts;
use crate::context::Context;
use crate::durability::ledger::ReceiptLedger;
use crate::forwarding::MAX_SPARE_COUNT;
use crate::inventory::Inventory;
use crate::link::connection::Link;
use crate::planner::score::compute_recency;
use crate::records::table::RecordTable;
use crate::timer::Timer;

const REQUEST_LIFETIME_CYCLES: i64 = 8;
/// How often a link looks for observations that its node has gained, and a hub with a small backlog reads the receipts.
const REVIEW_PERIOD_MS: i64 = 5000;
/// The same where the sets to compare are large.
const LARGE_BACKLOG_REVIEW_PERIOD_MS: i64 = 120_000;
/// A robot lists observations up to this age. Hubs forget the receipts of older ones, and would request them for ever.
const MAX_AGE_CYCLES: i64 = 24;
/// A robot lists at most this many observations at once, the newest.
const MAX_LISTED_COUNT: usize = 16_384;
/// Without terrestrial links, saving an observation takes up to this long.
const SAVE_CYCLES: i64 = 3;
const MAX_PEER_STREAM_COUNT: usize = 1 << 18;

/// The stations that the current requests name.
#[derive(Default)]
pub struct Targets {
    pub stations: BTreeSet<NodeId>,
    /// Those that satellites alone take over two cycles to reach.
    distant_stations: BTreeSet<NodeId>,
}

pub fn collect_targets(context: &Context, records: &RecordTable) -> Targets {
    let decode_ids = |ids: Vec<u32>| {
        let nodes = ids.into_iter().filter_map(|id| u16::try_from(id).ok()).map(NodeId);
        nodes.filter(|node| context.fleet().get_role(*node) == Some(Role::Station))
    };
    let mut targets = Targets::default();
    for received in records.iter_kind(RecordKind::RELAY_REQUEST).filter_map(|record| records.get(record.key)) {
        if context.is_within_cycles(received.received_at, REQUEST_LIFETIME_CYCLES) {
            let request = RelayRequest::decode(received.record.body()).unwrap_or_default();
            targets.stations.extend(decode_ids(request.stations));
            targets.distant_stations.extend(decode_ids(request.distant_stations));
        }
    }
    targets
}

/// What a hub knows from the targets' receipts.
struct HubView {
    /// What every target has.
    replicated: AliasSet,
    /// What every distant target that the hub meets within a cycle has. `None` if it meets none.
    at_distant_targets: Option<AliasSet>,
    /// What the hub holds beyond `replicated`. `None` unless that is a small backlog.
    small_backlog: Option<AliasSet>,
}

impl HubView {
    /// Returns `None` without a target.
    fn build(context: &Context, targets: &Targets, ledger: &ReceiptLedger, held: &AliasSet) -> Option<Self> {
        let contacts = iter_coming_contacts(context, context.id(), Role::Station, context.cycle_ms());
        let coming: BTreeSet<_> = match context.role {
            Role::Station => [context.id()].into(),
            _ => contacts.map(|contact| contact.get_peer(context.id())).collect(),
        };
        let intersect =
            |set: Option<AliasSet>, other: &AliasSet| set.map_or_else(|| other.clone(), |set| set.intersection(other));
        let mut replicated = None;
        let mut at_distant_targets = None;
        for station in &targets.stations {
            let stored =
                if *station == context.id() { held } else { &ledger.collect_receipted(|author| author == *station) };
            replicated = Some(intersect(replicated, stored));
            if targets.distant_stations.contains(station) && coming.contains(station) {
                at_distant_targets = Some(intersect(at_distant_targets, stored));
            }
        }
        let replicated = replicated?;
        let small_backlog = Some(held.difference(&replicated)).filter(is_small);
        Some(Self { replicated, at_distant_targets, small_backlog })
    }

    fn needs_robots(&self) -> bool {
        self.small_backlog.is_some() || self.at_distant_targets.is_some()
    }

    fn answer_list(&self, listed: &AliasSet, held: &AliasSet) -> RelayNeed {
        let unreplicated = listed.difference(&self.replicated);
        let replicated = listed.difference(&unreplicated).to_encoded();
        let includes_unsaved = self.small_backlog.is_some() && is_small(&unreplicated);
        let useful = match &self.at_distant_targets {
            _ if includes_unsaved => unreplicated,
            Some(stored) => listed.difference(stored),
            None => AliasSet::new(),
        };
        RelayNeed { requested: useful.difference(held).to_encoded(), replicated, includes_unsaved }
    }
}

fn is_small(backlog: &AliasSet) -> bool {
    backlog.len() <= MAX_SPARE_COUNT
}

/// A relayed copy of an unsaved observation can save it ahead of the stations' bookings. That starts a deadline which the
/// first station does not know of, and which only a small backlog, on every satellite, still meets.
fn is_probably_saved(context: &Context, inventory: &Inventory, item: &Item) -> bool {
    let is_own = item.alias.stream.source() == context.id();
    !inventory.custody().contains(item.alias) && (is_own || !context.is_within_cycles(item.captured_at, SAVE_CYCLES))
}

/// Returns the members of `aliases` that a robot lists.
fn select_recent(context: &Context, inventory: &Inventory, aliases: &AliasSet) -> AliasSet {
    let mut items: Vec<_> = inventory.iter_items(aliases).collect();
    items.sort_unstable_by_key(|item| (Reverse(item.captured_at), item.alias));
    // A clock that runs ahead would make every observation seem old.
    let newest_at = items.first().map_or(context.now, |item| item.captured_at.min(context.now));
    let since = newest_at.saturating_sub(MAX_AGE_CYCLES * context.cycle_ms());
    items.iter().take_while(|item| item.captured_at >= since).take(MAX_LISTED_COUNT).map(|item| item.alias).collect()
}

#[derive(Default)]
struct LinkState {
    timer: Timer,
    /// Whether this hub has invited its peer, or this robot has been invited.
    has_invitation: bool,
    /// What this robot held at its last list. `None` before the first.
    reviewed: Option<AliasSet>,
    list_timer: Timer,
    /// What this robot has listed.
    listed: AliasSet,
    /// What a robot peer has listed. `None` before its first list.
    peer_copies: Option<AliasSet>,
    /// On a hub: the part of `peer_copies` without an answer. On a robot: what the hub has requested since the last poll.
    pending: AliasSet,
}

#[derive(Default)]
pub struct RobotRelay {
    links: FxHashMap<NodeId, LinkState>,
    /// On a hub. `None` without a target.
    view: Option<HubView>,
    view_timer: Timer,
    /// On a robot: what hubs have reported as replicated, and what it has sent in spare air time. Both stay within the store.
    replicated: AliasSet,
    sent: AliasSet,
}

impl RobotRelay {
    /// Handles a robot's `Relaying`. Fails if its lists together exceed the limit on streams.
    pub fn receive_list(&mut self, peer: NodeId, aliases: &AliasSet) -> Result<(), ProtocolError> {
        let state = self.links.entry(peer).or_default();
        state.timer = Timer::default();
        state.pending.insert_all(aliases);
        let peer_copies = state.peer_copies.get_or_insert_default();
        peer_copies.insert_all(aliases);
        ProtocolError::check_limit("relayed_stream_count", peer_copies.count_streams(), MAX_PEER_STREAM_COUNT)
    }

    /// Handles a hub's invitation or answer.
    pub fn receive_need(
        &mut self,
        context: &Context,
        inventory: &Inventory,
        peer: NodeId,
        need: &RelayNeed,
    ) -> Result<(), ProtocolError> {
        let held = inventory.held();
        let mut requested = need.requested.to_set()?.intersection(held);
        self.replicated.insert_all(&need.replicated.to_set()?);
        self.replicated.remove_all(&requested);
        let state = self.links.entry(peer).or_default();
        if !state.has_invitation {
            self.replicated = self.replicated.intersection(held);
            self.sent = self.sent.intersection(held);
        }
        state.timer = Timer::default();
        state.has_invitation = true;
        if !need.includes_unsaved {
            let items = inventory.iter_items(&requested).filter(|item| is_probably_saved(context, inventory, item));
            requested = items.map(|item| item.alias).collect();
        }
        state.pending.insert_all(&requested);
        Ok(())
    }

    /// Notes that this robot has sent `alias` in the spare class on the link to `peer`.
    pub fn record_sent(&mut self, peer: NodeId, alias: Alias) {
        if self.links.get(&peer).is_some_and(|state| state.has_invitation) {
            self.sent.insert(alias);
        }
    }

    pub fn remove_link(&mut self, peer: NodeId) {
        self.links.remove(&peer);
    }

    /// Returns the score with which a robot relays `item`, which is above that of other spare copies. The copies least
    /// likely to arrive another way go first: those not relayed before, then the robot's own, then the newest.
    pub fn compute_score(&self, context: &Context, item: &Item) -> f32 {
        let unsent_score = if self.sent.contains(item.alias) { 0.0 } else { 2.0 };
        let own_score = if item.alias.stream.source() == context.id() { 1.0 } else { 0.0 };
        // The fourth root keeps ages of days apart in an `f32` of this size.
        1.0 + unsent_score + own_score + compute_recency(item, context.now).powf(0.25)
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
        if context.role != Role::Robot && link.peer_role() != Role::Robot {
            return None;
        }
        if !self.links.entry(link.peer()).or_default().timer.poll(context.now, REVIEW_PERIOD_MS) {
            return None;
        }
        let unsent = match context.role {
            Role::Robot => self.poll_robot(context, records, inventory, link)?,
            _ => self.poll_hub(context, records, ledger, inventory.held(), link)?,
        };
        let unsent = Some(unsent.difference(link.holdings())).filter(|unsent| !unsent.is_empty())?;
        Some(unsent.difference(&link.queue().collect_aliases()))
    }

    fn poll_hub(
        &mut self,
        context: &Context,
        records: &RecordTable,
        ledger: &ReceiptLedger,
        held: &AliasSet,
        link: &mut Link,
    ) -> Option<AliasSet> {
        let has_large_backlog = self.view.as_ref().is_some_and(|view| view.small_backlog.is_none());
        let period_ms = if has_large_backlog { LARGE_BACKLOG_REVIEW_PERIOD_MS } else { REVIEW_PERIOD_MS };
        if self.view_timer.poll(context.now, period_ms) {
            self.view = HubView::build(context, &collect_targets(context, records), ledger, held);
        }
        let view = self.view.as_ref()?;
        let state = self.links.get_mut(&link.peer())?;
        if view.needs_robots() && !state.has_invitation {
            state.has_invitation = true;
            link.send_urgent(Message::RelayNeed(RelayNeed::default()));
        }
        let listed = std::mem::take(&mut state.pending);
        if !listed.is_empty() {
            link.send_bulk(Message::RelayNeed(view.answer_list(&listed, held)).into_bytes());
        }
        Some(view.small_backlog.as_ref()?.difference(state.peer_copies.as_ref()?))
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
        let is_needed =
            if is_peer_robot { !collect_targets(context, records).stations.is_empty() } else { state.has_invitation };
        if !is_needed {
            return None;
        }
        let period_ms = if is_small(&state.listed) { REVIEW_PERIOD_MS } else { LARGE_BACKLOG_REVIEW_PERIOD_MS };
        if state.list_timer.poll(context.now, period_ms) {
            let previous = state.reviewed.replace(inventory.held().clone());
            let gained = inventory.held().difference(previous.as_ref().unwrap_or(&AliasSet::new()));
            let unlisted = select_recent(context, inventory, &gained);
            if previous.is_none() || !unlisted.is_empty() {
                link.send_bulk(Message::Relaying(unlisted.to_encoded()).into_bytes());
                state.listed.insert_all(&unlisted);
            }
        }
        let requested = std::mem::take(&mut state.pending);
        if !is_peer_robot {
            return Some(requested);
        }
        let backlog = Some(state.listed.difference(&self.replicated)).filter(is_small)?;
        Some(backlog.difference(state.peer_copies.as_ref()?))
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

    /// Every target has observations 0 to 9, and the hub holds 10 to 11.
    fn request_from(listed: Range<u32>, at_distant_targets: Option<Range<u32>>, has_small_backlog: bool) -> AliasSet {
        let held = create_set(10..12);
        let view = HubView {
            replicated: create_set(0..10),
            at_distant_targets: at_distant_targets.map(create_set),
            small_backlog: has_small_backlog.then(|| held.clone()),
        };
        let need = view.answer_list(&create_set(listed), &held);
        assert_eq!(need.replicated.to_set().unwrap(), create_set(0..10));
        need.requested.to_set().unwrap()
    }

    #[test]
    fn hub_requests_all_of_a_small_backlog() {
        assert_eq!(request_from(0..20, None, true), create_set(12..20));
        assert_eq!(request_from(0..20, Some(0..15), true), create_set(12..20));
    }

    #[test]
    fn hub_requests_of_a_large_backlog_only_what_a_distant_target_on_its_way_lacks() {
        assert_eq!(request_from(0..20, Some(0..15), false), create_set(15..20));
        assert_eq!(request_from(0..20, None, false), AliasSet::new());
        assert_eq!(request_from(0..5000, None, true), AliasSet::new());
    }
}
