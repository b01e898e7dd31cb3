//! Answering the peers' offers: make space, decide each entry, and reserve what is granted.

use cairn_model::fleet::{NodeId, Role};
use cairn_model::message::{GrantedRange, Message, Offer, OfferEntry, OfferStatus, Reply};
use cairn_model::transfer::TransferClass;

use crate::admission::eviction::{SpaceRequest, SpaceStatus};
use crate::admission::news::awaits_news;
use crate::admission::offers::{
    OfferDecision, OfferLimits, OfferView, compute_size_limit, compute_space_request, decide_offer, is_custody,
    order_entries,
};
use crate::contacts::get_link_bytes;
use crate::persistence::EntryKey;
use crate::robot_relay::collect_targets;
use crate::role::{LinkEvent, RoleHandler};
use crate::services::Services;

fn create_view<'a>(services: &'a Services, peer: NodeId, limits: OfferLimits<'a>) -> OfferView<'a> {
    OfferView { context: &services.context, inventory: &services.inventory, link: &services.links[peer], limits }
}

/// Answers the offers that waited for space or were postponed, those of custody first.
pub fn resume_offers(services: &mut Services, role: &mut dyn RoleHandler) {
    for peer in services.admission.list_peers(&services.links, services.context.role) {
        answer_offers(services, role, peer);
    }
}

/// Answers the offers of `peer` in order, until one must wait for an eviction or the role postpones it.
pub fn answer_offers(services: &mut Services, role: &mut dyn RoleHandler, peer: NodeId) {
    let own_role = services.context.role;
    services.admission.insert_peer(peer);
    if !services.links[peer].receiver().has_custody_offer(own_role)
        && services.admission.is_custody_waiting(&services.links, own_role)
    {
        return;
    }
    while let Some(offer) = services.links[peer].receiver_mut().pop_offer() {
        if role.postpones_offers(services, peer) {
            return services.links[peer].receiver_mut().restore_offer(offer);
        }
        role.handle_link_event(services, peer, LinkEvent::OfferPending(&offer));
        let view = create_view(services, peer, role.get_offer_limits(services, peer));
        let request = compute_space_request(&view, &offer.entries);
        if let Some(request) = request
            && (awaits_news(services, Some(peer))
                || make_space(services, role, request) == SpaceStatus::DeletionsPending)
        {
            return services.links[peer].receiver_mut().restore_offer(offer);
        }
        let order = order_entries(&offer.entries, |entry| request.and_then(|_| role.rank_offer_entry(services, entry)));
        let decisions = answer_offer(services, peer, &offer, &order, role.get_offer_limits(services, peer));
        role.handle_link_event(services, peer, LinkEvent::OfferAnswered { offer: &offer, decisions: &decisions });
    }
    services.admission.remove_peer(peer);
}

/// Evicts for `request`. A relaying satellite tells each linked station which needed copies that takes. The station would
/// otherwise book them as carried, and not offer them again when space becomes free in the same pass.
fn make_space(services: &mut Services, role: &mut dyn RoleHandler, request: SpaceRequest) -> SpaceStatus {
    let must_report = services.context.role == Role::Satellite
        && services.links.iter_peers(Role::Station).next().is_some()
        && !collect_targets(&services.context, &services.records).stations.is_empty();
    let previous = must_report.then(|| services.inventory.held().clone());
    let status = role.make_space(services, request);
    if let Some(previous) = previous {
        let Services { context, inventory, ledger, links, .. } = services;
        let evicted = ledger.filter_unreplicated(&previous.difference(inventory.held()));
        for link in links.select_mut(|_, role| role == Role::Station) {
            evicted.iter().for_each(|alias| link.receiver_mut().record_store_failure(alias, context.now));
        }
    }
    status
}

/// Returns whether `entry` shows that some station still needs a copy that this node will hold.
fn is_relay_offer(services: &Services, peer: NodeId, entry: &OfferEntry, decision: &OfferDecision) -> bool {
    let (role, peer_role) = (services.context.role, services.links[peer].peer_role());
    let is_relayed = match entry.get_class() {
        TransferClass::Replication => role != Role::Station,
        TransferClass::Spare => role == Role::Robot,
        _ => false,
    };
    // Robots have no receipts, and would otherwise renew each other's offers for ever.
    is_relayed && (decision.is_grant() || (*decision == OfferDecision::Held && peer_role != Role::Robot))
}

/// Decides and applies the entries in `order`, since each grant leaves less space for the next. Sends the reply.
fn answer_offer(
    services: &mut Services,
    peer: NodeId,
    offer: &Offer,
    order: &[usize],
    mut limits: OfferLimits,
) -> Vec<OfferDecision> {
    let now = services.context.now;
    let mut reply = Reply::default();
    let mut decisions = vec![OfferDecision::Postponed; offer.entries.len()];
    for &index in order {
        let entry = &offer.entries[index];
        let mut decision = decide_offer(&create_view(services, peer, limits), entry);
        if decision.is_grant() && !services.links[peer].receiver_mut().admit_retry(entry.alias(), now) {
            decision = OfferDecision::Postponed;
        }
        let status = decision.to_status();
        if status == OfferStatus::NoSpace {
            reply.free_bytes = compute_size_limit(&create_view(services, peer, limits), &services.eviction, entry);
            services.counters.refused_offer_count += 1;
        }
        if is_custody(entry, services.context.role) && (decision.is_grant() || status == OfferStatus::NoSpace) {
            services.admission.set_full(decision == OfferDecision::NoSpace);
        }
        let needed_bytes = services.inventory.get_needed_bytes(entry.alias(), entry.size_bytes);
        match &decision {
            OfferDecision::Granted => {
                services.inventory.reserve_range(entry.alias(), entry.size_bytes, &entry.range(), Some(peer), now)
            }
            OfferDecision::GrantedInPart(ranges) => {
                for range in ranges {
                    services.inventory.reserve_range(entry.alias(), entry.size_bytes, range, Some(peer), now);
                    reply.ranges.push(GrantedRange { index: index as u32, start: range.start, end: range.end });
                }
            }
            OfferDecision::InProgress => {
                // A link that has brought no payload has waited since it opened (promise 4).
                let link = &mut services.links[peer];
                let blocked_at = if link.receiver().last_payload_at().is_some() { now } else { link.opened_at() };
                link.receiver_mut().record_conflict(blocked_at)
            }
            _ => {}
        }
        if decision.is_grant() {
            services.links[peer].receiver_mut().record_grant();
            let link_bytes = get_link_bytes(entry.range().len() as u32);
            limits.grantable_bytes = limits.grantable_bytes.map(|bytes| bytes - link_bytes);
            limits.reservable_bytes = limits.reservable_bytes.map(|bytes| bytes.saturating_sub(needed_bytes));
            limits.idle_link_bytes = limits.idle_link_bytes.saturating_sub(needed_bytes);
        }
        if is_relay_offer(services, peer, entry, &decision)
            && services.robot_relay.offers.record_offer(&services.context, entry.alias())
        {
            services.persistence.write_entry_later(EntryKey::RelayOffers);
        }
        decisions[index] = decision;
    }
    reply.statuses = decisions.iter().map(|decision| decision.to_status().into()).collect();
    reply.ranges.sort_by_key(|range| range.index);
    tracing::trace!(peer = peer.0, ?decisions, "answered an offer");
    services.links[peer].send_urgent(Message::Reply(reply));
    decisions
}
