//! Answering the peers' offers: make space, decide each entry, and reserve what is granted.

use cairn_model::fleet::NodeId;
use cairn_model::message::{GrantedRange, Message, Offer, OfferStatus, Reply};

use crate::admission::eviction::SpaceStatus;
use crate::admission::offers::{
    OfferDecision, OfferLimits, OfferView, compute_size_limit, compute_space_request, decide_offer, is_custody,
};
use crate::contacts::get_link_bytes;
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
        if let Some(request) = compute_space_request(&view, &offer.entries)
            && role.make_space(services, request) == SpaceStatus::DeletionsPending
        {
            return services.links[peer].receiver_mut().restore_offer(offer);
        }
        let decisions = answer_offer(services, peer, &offer, role.get_offer_limits(services, peer));
        role.handle_link_event(services, peer, LinkEvent::OfferAnswered { offer: &offer, decisions: &decisions });
    }
    services.admission.remove_peer(peer);
}

/// Decides and applies one entry after the other, since each grant leaves less space for the next. Sends the reply.
fn answer_offer(services: &mut Services, peer: NodeId, offer: &Offer, mut limits: OfferLimits) -> Vec<OfferDecision> {
    let now = services.context.now;
    let mut reply = Reply { statuses: Vec::with_capacity(offer.entries.len()), ..Reply::default() };
    let mut decisions = Vec::with_capacity(offer.entries.len());
    for (index, entry) in (0..).zip(&offer.entries) {
        let view = create_view(services, peer, limits);
        let decision = decide_offer(&view, entry);
        let status = decision.to_status();
        if status == OfferStatus::NoSpace {
            reply.free_bytes = compute_size_limit(&view, &services.eviction, entry);
            services.counters.refused_offer_count += 1;
        }
        if is_custody(entry, services.context.role) && (decision.is_grant() || status == OfferStatus::NoSpace) {
            services.admission.set_full(decision == OfferDecision::NoSpace);
        }
        match &decision {
            OfferDecision::Granted => {
                services.inventory.reserve_space(entry.alias(), entry.size_bytes, Some(peer), now)
            }
            OfferDecision::GrantedInPart(ranges) => {
                for range in ranges {
                    services.inventory.reserve_space(entry.alias(), entry.size_bytes, Some(peer), now);
                    reply.ranges.push(GrantedRange { index, start: range.start, end: range.end });
                }
            }
            OfferDecision::InProgress => services.links[peer].receiver_mut().record_conflict(now),
            _ => {}
        }
        if decision.is_grant() {
            services.links[peer].receiver_mut().record_grant();
            let link_bytes = get_link_bytes(entry.range().len() as u32);
            limits.grantable_bytes = limits.grantable_bytes.map(|bytes| bytes - link_bytes);
        }
        reply.statuses.push(status.into());
        decisions.push(decision);
    }
    tracing::trace!(peer = peer.0, ?decisions, "answered an offer");
    services.links[peer].send_urgent(Message::Reply(reply));
    decisions
}
