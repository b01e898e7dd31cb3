//! The decision on each payload that a peer offers. Nothing here changes any state.

use std::cmp::Reverse;

use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::Role;
use cairn_model::item::ByteRange;
use cairn_model::message::{OfferEntry, OfferStatus};
use cairn_model::storage::{StorageClass, get_allocated_bytes};
use cairn_model::transfer::TransferClass;

use super::eviction::{Eviction, SpaceRequest, Victim, get_surplus_bytes};
use super::relay_rank::RelayRank;
use crate::contacts::get_link_bytes;
use crate::context::Context;
use crate::inventory::{Inventory, Reservation, list_missing_ranges};
use crate::link::connection::Link;
use crate::link::scheduler::GRANT_EXCLUSION_MS;
use crate::timer::has_elapsed;

/// What a role adds to the rules that all nodes apply to offers.
#[derive(Clone, Copy, Default)]
pub struct OfferLimits<'a> {
    /// The free space that the peer's payloads must leave.
    pub reserved_bytes: u64,
    /// Payloads that the node does not want, although its inventory lacks them. On a station, those of retired streams.
    pub declined: Option<&'a AliasSet>,
    /// The bytes of payloads and their frames that a download budget still allows.
    pub grantable_bytes: Option<u64>,
    /// The space that further payloads may take. The last one may exceed it, so that no size is excluded.
    pub reservable_bytes: Option<u64>,
    /// The space that the payloads of an idle link may take although `reservable_bytes` is 0. None may exceed it.
    pub idle_link_bytes: u64,
}

#[derive(Clone, Debug, PartialEq)]
pub enum OfferDecision {
    Granted,
    /// The node lacks only these parts of the offered range.
    GrantedInPart(Vec<ByteRange>),
    Held,
    /// The node lacks the payload and does not want it.
    Declined,
    /// Another transfer is bringing the payload.
    InProgress,
    /// The node may take the payload later.
    Postponed,
    NoSpace,
    /// The download budget does not allow the payload.
    Throttled,
}

impl OfferDecision {
    pub fn is_grant(&self) -> bool {
        matches!(self, Self::Granted | Self::GrantedInPart(_))
    }

    pub fn to_status(&self) -> OfferStatus {
        match self {
            Self::Granted => OfferStatus::Granted,
            Self::GrantedInPart(_) => OfferStatus::GrantedInPart,
            // Only this status ends the sender's retries. From a robot it starts no lease.
            Self::Held | Self::Declined => OfferStatus::Held,
            Self::InProgress | Self::Postponed => OfferStatus::Busy,
            Self::NoSpace | Self::Throttled => OfferStatus::NoSpace,
        }
    }
}

/// Returns whether a node of `role` stores the payload of `entry` in custody.
pub fn is_custody(entry: &OfferEntry, role: Role) -> bool {
    entry.get_class().get_storage_class(role) == StorageClass::Custody
}

/// Returns the class that decides what `entry` may displace on a node of `role`, or `None` if it displaces nothing.
pub fn get_eviction_class(entry: &OfferEntry, role: Role) -> Option<TransferClass> {
    match entry.get_class() {
        _ if is_custody(entry, role) => Some(TransferClass::Archive),
        TransferClass::Spare => (role != Role::Robot).then_some(TransferClass::Spare),
        TransferClass::Replication if entry.is_whole() => Some(TransferClass::Replication),
        _ => Some(TransferClass::Delivery),
    }
}

/// The state that decides an offer on `link`.
pub struct OfferView<'a> {
    pub context: &'a Context,
    pub inventory: &'a Inventory,
    pub link: &'a Link,
    pub limits: OfferLimits<'a>,
}

impl OfferView<'_> {
    fn is_declined(&self, entry: &OfferEntry) -> bool {
        let alias = entry.alias();
        // A robot declines what is of no use to itself, but it still relays or carries that.
        let is_relayed = self.context.role == Role::Robot
            && matches!(entry.get_class(), TransferClass::Archive | TransferClass::Replication);
        (!is_relayed && self.limits.declined.is_some_and(|declined| declined.contains(alias)))
            || self.link.receiver().is_discarded(alias)
    }

    /// Returns the grant with which another transfer brings `alias`.
    fn find_grant(&self, alias: Alias) -> Option<&Reservation> {
        let is_download = (self.context.role, self.link.peer_role()) == (Role::Robot, Role::Satellite);
        let is_excluding = |grant: &&Reservation| is_download && grant.sender != Some(self.link.peer());
        self.inventory.get_reservation(alias).or_else(|| self.inventory.get_split_grant(alias).filter(is_excluding))
    }

    /// Returns whether the earlier grant in `reservation` keeps this link from bringing `entry` too.
    fn is_excluded_by(&self, reservation: &Reservation, entry: &OfferEntry) -> bool {
        let Self { context, inventory, link, .. } = self;
        let other_sender = reservation.sender.filter(|sender| *sender != link.peer());
        let is_robot = |node| context.fleet().get_role(node) == Some(Role::Robot);
        // Robots share one radio channel, on which a second sender would only slow the first.
        if other_sender.is_some_and(|sender| [sender, link.peer(), context.id()].into_iter().all(is_robot)) {
            return true;
        }
        // A link with nothing else to bring races the other transfer, whose link may be far slower.
        // A terrestrial link does not end with a pass, so only a first payload is worth a duplicate on it.
        let is_terrestrial = context.role == Role::Station
            && reservation.sender.is_some_and(|sender| context.fleet().get_role(sender) == Some(Role::Station));
        let may_race = || {
            link.receiver().is_blocked(context.now)
                && !(is_terrestrial && link.receiver().last_payload_at().is_some())
                && !inventory.has_reservations(link.peer())
        };
        (reservation.sender != Some(link.peer()) || entry.is_whole())
            && !(reservation.is_returned && other_sender.is_some())
            && !has_elapsed(context.now, reservation.granted_at, GRANT_EXCLUSION_MS)
            && !may_race()
    }
}

/// Returns the space to make before deciding `entries`: that of the new payloads in their most important class.
pub fn compute_space_request<'a>(view: &OfferView, entries: &'a [OfferEntry]) -> Option<SpaceRequest<'a>> {
    let OfferView { context, inventory, .. } = view;
    let reserved_bytes = view.limits.reserved_bytes;
    let offered_bytes: u64 = entries.iter().map(|entry| get_allocated_bytes(entry.size_bytes)).sum();
    if offered_bytes + reserved_bytes <= inventory.get_free_bytes() {
        return None;
    }
    let is_new = |entry: &&OfferEntry| !inventory.held().contains(entry.alias()) && !view.is_declined(entry);
    let mut new_entries: Vec<_> = entries.iter().filter(is_new).collect();
    new_entries.dedup_by_key(|entry| entry.alias());
    let class = new_entries.iter().filter_map(|entry| get_eviction_class(entry, context.role)).min()?;
    new_entries.retain(|entry| get_eviction_class(entry, context.role) == Some(class));
    let sizes = new_entries.iter().map(|entry| inventory.get_needed_bytes(entry.alias(), entry.size_bytes));
    let max_bytes = view.limits.reservable_bytes.unwrap_or(u64::MAX);
    let add_size = |total_bytes, size_bytes| total_bytes + if total_bytes < max_bytes { size_bytes } else { 0 };
    let idle_link_size = sizes.clone().find(|size_bytes| (1..=view.limits.idle_link_bytes).contains(size_bytes));
    let needed_bytes = idle_link_size.unwrap_or_else(|| sizes.clone().fold(0, add_size)) + reserved_bytes;
    let min_bytes = sizes.min()? + reserved_bytes;
    (needed_bytes > inventory.get_free_bytes() && (max_bytes > 0 || idle_link_size.is_some())).then_some(SpaceRequest {
        needed_bytes,
        min_bytes,
        class,
        entries,
        reserved_bytes,
    })
}

/// Returns the indexes of `entries` in the order in which a full node decides them: as offered, but by rank within a
/// class. Otherwise a low rank would take the space that was freed for a high one, which would displace it at its next offer.
pub fn order_entries(entries: &[OfferEntry], rank_entry: impl Fn(&OfferEntry) -> Option<RelayRank>) -> Vec<usize> {
    let mut order = Vec::from_iter(0..entries.len());
    for indexes in order.chunk_by_mut(|left, right| entries[*left].get_class() == entries[*right].get_class()) {
        indexes.sort_by_cached_key(|index| Reverse(rank_entry(&entries[*index])));
    }
    order
}

/// Returns the bytes of `ranked` to evict for those entries of `request` that then fit, so that nothing is evicted for
/// a payload that is refused anyway.
pub fn fit_offer(
    context: &Context,
    inventory: &Inventory,
    request: SpaceRequest,
    ranked: &[Victim],
    rank_entry: impl Fn(&OfferEntry) -> Option<RelayRank>,
) -> u64 {
    let mut totals = vec![0];
    ranked.iter().for_each(|victim| totals.push(totals[totals.len() - 1] + get_allocated_bytes(victim.size_bytes)));
    let (mut needed_bytes, mut shortfall_bytes) = (request.reserved_bytes, 0);
    let order = order_entries(request.entries, &rank_entry);
    for ranges in order.chunk_by(|left, right| request.entries[*left].alias() == request.entries[*right].alias()) {
        let entry = &request.entries[ranges[0]];
        if inventory.held().contains(entry.alias()) || get_eviction_class(entry, context.role) != Some(request.class) {
            continue;
        }
        let rank = rank_entry(entry);
        let victim_count = ranked.partition_point(|victim| !victim.is_contested || victim.relay_rank < rank);
        let total_bytes = needed_bytes + inventory.get_needed_bytes(entry.alias(), entry.size_bytes);
        if inventory.get_shortfall_bytes(total_bytes) <= totals[victim_count] {
            (needed_bytes, shortfall_bytes) = (total_bytes, inventory.get_shortfall_bytes(total_bytes));
        }
    }
    shortfall_bytes
}

pub fn decide_offer(view: &OfferView, entry: &OfferEntry) -> OfferDecision {
    let OfferView { context, inventory, .. } = view;
    let alias = entry.alias();
    let missing = inventory.partials().get(&alias).map(|partial| list_missing_ranges(&entry.range(), &partial.chunks));
    if inventory.held().contains(alias) || missing.as_ref().is_some_and(Vec::is_empty) {
        return OfferDecision::Held;
    }
    // A satellite's `Held` would start a lease.
    if context.role == Role::Satellite && view.link.receiver().is_discarded(alias) {
        return OfferDecision::Postponed;
    }
    if view.is_declined(entry) {
        return OfferDecision::Declined;
    }
    if view.find_grant(alias).is_some_and(|reservation| view.is_excluded_by(reservation, entry)) {
        return OfferDecision::InProgress;
    }
    let needed_bytes = inventory.get_needed_bytes(alias, entry.size_bytes);
    let needs_surplus = get_eviction_class(entry, context.role).is_none();
    // At the end of a pass only the short last ranges fit, and each would take the space of its whole item.
    let is_stray_range = entry.range().start > 0 && needs_surplus && needed_bytes > 0;
    if is_stray_range || inventory.is_deleting(alias) {
        return OfferDecision::Postponed;
    }
    if needed_bytes > inventory.get_free_bytes().saturating_sub(view.limits.reserved_bytes)
        || (needs_surplus && needed_bytes > get_surplus_bytes(inventory))
        || (needed_bytes > view.limits.idle_link_bytes && view.limits.reservable_bytes == Some(0))
    {
        return OfferDecision::NoSpace;
    }
    if view.limits.grantable_bytes.is_some_and(|bytes| get_link_bytes(entry.range().len() as u32) > bytes) {
        return OfferDecision::Throttled;
    }
    missing.map_or(OfferDecision::Granted, OfferDecision::GrantedInPart)
}

/// Returns the size below which a payload may still be granted after the refusal of `entry`, evictions included.
pub fn compute_size_limit(view: &OfferView, eviction: &Eviction, entry: &OfferEntry) -> u64 {
    let limit_bytes = match get_eviction_class(entry, view.context.role) {
        Some(class) => {
            view.inventory.get_free_bytes() + eviction.get_evictable_bytes(class, view.context.now).unwrap_or(0)
        }
        None => get_surplus_bytes(view.inventory),
    };
    let max_bytes = if view.limits.reservable_bytes == Some(0) { view.limits.idle_link_bytes } else { u64::MAX };
    limit_bytes
        .saturating_sub(view.limits.reserved_bytes)
        .min(max_bytes)
        .min(entry.size_bytes.into())
        .min(view.limits.grantable_bytes.unwrap_or(u64::MAX))
}
