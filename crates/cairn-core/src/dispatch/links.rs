//! The life of a link: its start, its messages, its periodic work, its transfers, and its end.

use bytes::Bytes;
use cairn_model::alias::{AliasSet, StreamId};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::message::{Inventory, Message, OfferStatus, ProtocolError, Reply};
use cairn_model::record::{Record, RecordKind};
use cairn_model::transfer::{Deadline, TransferClass};

use super::clock;
use super::field_reports;
use super::headers;
use super::offers::answer_offers;
use crate::contacts::list_served_robots;
use crate::driver::{Action, Transfer};
use crate::gossip::{self, Announcement};
use crate::link::connection::{LONG_LINK_PERIOD_MS, Link};
use crate::link::exchange::AnnouncementCause;
use crate::planner::requests::RequestedPayloads;
use crate::role::{LinkEvent, MessageStatus, RoleHandler};
use crate::services::Services;

pub fn open_link(services: &mut Services, role: &mut dyn RoleHandler, peer: NodeId, peer_role: Role) {
    services.links.insert(Link::new(&services.context, peer, peer_role));
    services.beam.restore_budget(&mut services.links[peer], services.context.now);
    clock::send_reading(&mut services.links[peer], services.context.now, false);
    gossip::send_records(&mut services.links[peer], &services.superseded_pages);
    let records = [RecordKind::INCARNATIONS, RecordKind::OPERATOR].map(|kind| services.records.iter_kind(kind));
    gossip::announce_losses(&mut services.links[peer], records.into_iter().flatten());
    headers::open_link(services, peer);
    role.handle_link_event(services, peer, LinkEvent::Opened);
    field_reports::update_report(services);
    if !services.links[peer].is_backbone() {
        announce_records(services, role, peer);
    }
}

/// Does nothing if no link to `peer` is open.
pub fn close_link(services: &mut Services, role: &mut dyn RoleHandler, peer: NodeId) {
    let Some(link) = services.links.remove(peer) else { return };
    field_reports::close_link(services, peer);
    services.inventory.cancel_reservations(|_, reservation| reservation.sender == Some(peer));
    services.deliveries.remove_robot(peer);
    services.named_payloads.remove_link(peer);
    services.headers.close_link(peer);
    services.robot_relay.remove_link(peer);
    services.beam.save_budget(&link, services.context.now);
    role.handle_link_event(services, peer, LinkEvent::Closed(&link));
}

/// Runs the timers of every link, and then each link's periodic work.
pub fn refresh_links(services: &mut Services, role: &mut dyn RoleHandler) {
    let mut due_peers = Vec::new();
    for link in services.links.iter_mut() {
        link.scheduler_mut().handle_tick(&services.context);
        if let Some(aliases) = link.receiver_mut().poll_unstored(services.context.now) {
            link.send_urgent(Message::Unstored(aliases.to_encoded()));
        }
        if link.is_backbone() && link.exchange_mut().poll_stall(services.context.now) {
            link.request_reconciliation();
        }
        if let Some(aliases) = link.receiver_mut().poll_discarded(services.context.now) {
            services.actions.push(Action::AcceptTransfers { peer: link.peer() });
            link.send_urgent(Message::Unstored(aliases.to_encoded()));
        }
        if !link.is_backbone() || link.poll_reconciliation(&services.context) {
            due_peers.push((link.peer(), link.is_backbone()));
        }
    }
    for (peer, is_backbone) in due_peers {
        if is_backbone {
            role.handle_link_event(services, peer, LinkEvent::Refresh);
        } else {
            refresh_pass(services, role, peer);
        }
    }
}

fn refresh_pass(services: &mut Services, role: &mut dyn RoleHandler, peer: NodeId) {
    announce_records(services, role, peer);
    role.handle_link_event(services, peer, LinkEvent::Refresh);
    let Services { context, inventory, records, ledger, links, deliveries, robot_relay, beam, .. } = services;
    let link = &mut links[peer];
    deliveries.deliver_arrivals(context, inventory.index(), link, beam.plans_jointly(link));
    if let Some(aliases) = robot_relay.poll_spare_copies(context, records, ledger, inventory, link) {
        role.handle_link_event(services, peer, LinkEvent::SpareCopiesNeeded(&aliases));
    }
    let link = &mut services.links[peer];
    if services.context.role != Role::Robot && link.budget().is_half_duplex() {
        services.actions.extend(link.apply_assigned_share(services.context.now));
    }
    let generation = get_plan_generation(services, peer);
    if services.links[peer].scheduler_mut().poll_plan(services.context.now, generation) {
        plan_link(services, role, peer);
    }
}

/// Returns a number that rises with each change of the state that the plan for `peer` reads.
fn get_plan_generation(Services { inventory, records, links, .. }: &Services, peer: NodeId) -> u64 {
    match links[peer].peer_role() {
        // New payloads join its plan one by one, and its own demand replaces the plan.
        Role::Robot => inventory.count_index_revisions(),
        _ => inventory.index().generation() + inventory.held_generation() + records.staging_generation(),
    }
}

/// Replaces the plan of every link that has one.
pub fn plan_links(services: &mut Services, role: &mut dyn RoleHandler) {
    for peer in services.links.list_peers() {
        if services.links[peer].scheduler().has_plan() {
            plan_link(services, role, peer);
        }
    }
}

/// Ranks what goes to a robot, or onto a satellite for others.
fn plan_link(services: &mut Services, role: &mut dyn RoleHandler, peer: NodeId) {
    let generation = get_plan_generation(services, peer);
    let Services { context, inventory, links, deliveries, .. } = services;
    let link = &mut links[peer];
    let eligible_at = link.scheduler_mut().start_plan(context.now, generation);
    if link.peer_role() == Role::Robot {
        let plan = deliveries.build_plan(context, inventory.index(), link);
        link.scheduler_mut().submit(plan, context.now, eligible_at);
    } else {
        role.handle_link_event(services, peer, LinkEvent::StagingDue { eligible_at });
    }
    plan_named(services, peer);
}

/// Adds to the plan what the robot `peer`, or the robots that the satellite `peer` will pass, have named.
fn plan_named(services: &mut Services, peer: NodeId) {
    let Services { context, inventory, records, links, deliveries, named_payloads, .. } = services;
    let mut named = AliasSet::new();
    for robot in list_served_robots(context, peer) {
        if let Some(demand) = if robot == peer { deliveries.get_demand(robot) } else { records.get_demand(robot) } {
            named.insert_all(&RequestedPayloads::decode_named(demand.payload_request.clone()));
        }
    }
    named.remove_all(links[peer].holdings());
    named_payloads.set_named(peer, &named);
    inventory.iter_items(&named).for_each(|item| named_payloads.submit_item(context, links, item));
}

/// Announces the records that `peer` needs and has not been told of, if an announcement is due.
fn announce_records(services: &mut Services, role: &dyn RoleHandler, peer: NodeId) {
    let link = &mut services.links[peer];
    let peer_role = link.peer_role();
    let generation = services.records.get_generation(peer_role);
    link.exchange_mut()
        .expire_known_versions(services.context.now, services.context.cycle_ms().max(LONG_LINK_PERIOD_MS));
    let Some(cause) = link.exchange_mut().poll_announcement(services.context.now, generation) else { return };
    let mut entries = if peer_role == Role::Robot {
        let mut announcement = Announcement::new(&services.context, &services.records, &mut services.ledger);
        announcement.add_linked_robot(peer, services.deliveries.get_demand(peer));
        announcement.into_entries()
    } else {
        role.list_records(services, peer)
    };
    let link = &mut services.links[peer];
    entries.extend(services.robot_relay.list_relayed_records(&services.records, link));
    entries.retain(|entry| link.exchange_mut().record_announced(entry));
    if cause == AnnouncementCause::Requested || !entries.is_empty() {
        gossip::send_announcement(link, entries);
    }
}

/// Ignores a message on a link that is not open. After an error, the caller closes the link.
pub fn handle_message(
    services: &mut Services,
    role: &mut dyn RoleHandler,
    peer: NodeId,
    bytes: Bytes,
) -> Result<(), ProtocolError> {
    let size_bytes = bytes.len();
    let (Some(mut message), Some(_)) = (Message::parse(bytes)?, services.links.get(peer)) else { return Ok(()) };
    role.handle_link_event(services, peer, LinkEvent::MessageReceived { size_bytes });
    // A message behind deferred ones is prepared too, so that one read of the index serves them all.
    let status = role.prepare_message(services, peer, &mut message);
    let receiver = services.links[peer].receiver_mut();
    match status {
        MessageStatus::Ignored => Ok(()),
        MessageStatus::Ready if !receiver.has_deferred_messages() => apply_message(services, role, peer, message),
        MessageStatus::Ready | MessageStatus::Deferred => receiver.defer_message(message),
    }
}

/// Handles the deferred messages of `peer` in order, until one must wait again.
pub fn resume_messages(services: &mut Services, role: &mut dyn RoleHandler, peer: NodeId) -> Result<(), ProtocolError> {
    while let Some(mut message) = services.links[peer].receiver_mut().pop_deferred_message() {
        match role.prepare_message(services, peer, &mut message) {
            MessageStatus::Ready => apply_message(services, role, peer, message)?,
            MessageStatus::Ignored => {}
            MessageStatus::Deferred => {
                services.links[peer].receiver_mut().restore_deferred_message(message);
                break;
            }
        }
    }
    Ok(())
}

fn apply_message(
    services: &mut Services,
    role: &mut dyn RoleHandler,
    peer: NodeId,
    message: Message,
) -> Result<(), ProtocolError> {
    match message {
        Message::Record(bytes) => {
            let record = Record::parse(bytes)?;
            let is_peer_demand = record.key.kind == RecordKind::DEMAND && record.key.author == peer;
            if let Some(change) = services.receive_record(peer, record) {
                role.handle_record_change(services, change);
            }
            if is_peer_demand {
                if let Some(demand) = services.deliveries.get_demand(peer) {
                    services.links[peer].scheduler_mut().record_demand(demand, services.context.now);
                }
                plan_link(services, role, peer);
                role.handle_link_event(services, peer, LinkEvent::DemandReceived);
            }
            request_unblocked_claims(services, role, peer);
            services.links[peer].exchange().check_limits()?;
        }
        message => {
            route_message(services, role, peer, message)?;
            services.links[peer].check_limits()?;
        }
    }
    role.handle_link_event(services, peer, LinkEvent::MessageHandled);
    Ok(())
}

/// Requests again the claims that `peer` has sent ahead of a record that can void them, once that has arrived.
pub fn request_unblocked_claims(services: &mut Services, role: &dyn RoleHandler, peer: NodeId) {
    let keys = services.links[peer].exchange_mut().take_unblocked_claims();
    if !keys.is_empty() {
        let audit = role.get_claim_audit(services);
        gossip::repeat_requests(&mut services.links[peer], keys, audit);
    }
}

fn route_message(
    services: &mut Services,
    role: &mut dyn RoleHandler,
    peer: NodeId,
    message: Message,
) -> Result<(), ProtocolError> {
    let link = &mut services.links[peer];
    match message {
        Message::Hello(hello) => {
            link.peer_state_mut().hello = hello;
            role.handle_link_event(services, peer, LinkEvent::HelloReceived);
        }
        Message::Clock(reading) => clock::receive_reading(services, peer, reading),
        Message::Unstored(aliases) => {
            let aliases = aliases.to_set()?;
            link.scheduler_mut().record_unstored(&aliases);
            link.request_reconciliation();
            role.handle_link_event(services, peer, LinkEvent::PayloadsUnstored(&aliases));
            if services.links[peer].scheduler().has_plan() {
                plan_link(services, role, peer);
            }
        }
        // This is not yet the link's plan, so the wait for the whole demand never postpones `eligible_at`.
        Message::OpeningDemand(demand) if link.peer_role() == Role::Robot && !link.scheduler().has_plan() => {
            let Services { context, inventory, deliveries, .. } = services;
            deliveries.set_demand(context, peer, demand);
            let candidates = deliveries.build_plan(context, inventory.index(), link);
            link.scheduler_mut().submit(candidates, context.now, None);
        }
        Message::Offer(offer) => {
            link.receiver_mut().push_offer(offer)?;
            answer_offers(services, role, peer);
        }
        Message::Reply(reply) => apply_reply(services, role, peer, &reply)?,
        Message::Acknowledge(acknowledged) => {
            for entry in acknowledged.entries {
                entry.validate()?;
                services.links[peer].record_acknowledgement(entry.alias());
                if let Some(pass) = field_reports::record_link(services, peer) {
                    pass.uploaded_bytes += entry.range().len() as u64;
                }
                let event = LinkEvent::RangeConfirmed { alias: entry.alias(), range: entry.range(), was_held: false };
                role.handle_link_event(services, peer, event);
            }
        }
        Message::Cancel(aliases) => services.inventory.return_grants(peer, &aliases.to_set()?),
        Message::Inventory(inventory) if link.peer_role() == Role::Satellite => {
            receive_satellite_inventory(services, role, peer, &inventory)?;
        }
        Message::Headers(message) => services.headers.handle_message(peer, message, services.context.now)?,
        Message::Relaying(aliases) => services.robot_relay.receive_list(peer, &aliases.to_set()?)?,
        Message::RelayNeed(need) => {
            if need.takes_records || need.max_receipt_bytes > 0 {
                link.exchange_mut().request_announcement();
            }
            services.robot_relay.receive_need(&services.context, &services.inventory, peer, &need)?
        }
        Message::Announce(announced) => {
            let audit = role.get_claim_audit(services);
            gossip::request_records(
                &services.context,
                &mut services.records,
                &mut services.links[peer],
                &announced,
                audit,
            );
        }
        Message::Request(requested) => {
            // The reply has the newest receipts, which must not overtake a record that has voided others meanwhile.
            if !link.is_backbone() && link.exchange().is_announcement_requested() {
                announce_records(services, role, peer);
            }
            let has_superseded_pages = !services.superseded_pages.is_empty();
            gossip::send_requested_records(
                &services.records,
                &mut services.links[peer],
                &requested,
                has_superseded_pages,
            )
        }
        Message::AirTime(share) if (0.0..=1.0).contains(&share) => {
            link.assign_share(share.into());
            services.actions.extend(link.apply_assigned_share(services.context.now));
        }
        message => role.handle_message(services, peer, message)?,
    }
    Ok(())
}

fn apply_reply(
    services: &mut Services,
    role: &mut dyn RoleHandler,
    peer: NodeId,
    reply: &Reply,
) -> Result<(), ProtocolError> {
    if reply.statuses.contains(&OfferStatus::NoSpace.into()) {
        role.handle_link_event(services, peer, LinkEvent::OfferRefused);
    }
    for transfer in services.links[peer].scheduler_mut().apply_reply(reply)? {
        record_peer_copy(services, role, peer, &transfer);
        let event = LinkEvent::RangeConfirmed { alias: transfer.item.alias, range: transfer.range, was_held: true };
        role.handle_link_event(services, peer, event);
    }
    Ok(())
}

fn receive_satellite_inventory(
    services: &mut Services,
    role: &mut dyn RoleHandler,
    peer: NodeId,
    inventory: &Inventory,
) -> Result<(), ProtocolError> {
    let aliases = inventory.aliases.to_set()?;
    if let Some(delivered) = &inventory.delivered {
        role.handle_link_event(services, peer, LinkEvent::DeliveriesListed(&delivered.to_set()?));
    }
    role.handle_link_event(services, peer, LinkEvent::InventoryReceived(&aliases));
    let link = &mut services.links[peer];
    link.scheduler_mut().record_inventory(&aliases, inventory.free_bytes);
    link.peer_state_mut().custody_streams.extend(inventory.custody_streams.iter().copied().map(StreamId));
    if inventory.is_last && services.context.role != Role::Robot {
        let evicted = link.scheduler_mut().finish_inventory();
        if !evicted.is_empty() {
            role.handle_link_event(services, peer, LinkEvent::PayloadsUnstored(&evicted));
        }
        plan_link(services, role, peer);
        services.links[peer].exchange_mut().request_announcement();
    }
    Ok(())
}

/// Notes that `peer` holds, or is being sent, the bytes of `transfer`.
fn record_peer_copy(services: &mut Services, role: &mut dyn RoleHandler, peer: NodeId, transfer: &Transfer) {
    let alias = transfer.item.alias;
    let Services { inventory, links, .. } = services;
    let link = &mut links[peer];
    // `held` lacks the payloads of a station's retired streams.
    let is_whole_here = || inventory.may_contain(alias) && !inventory.partials().contains_key(&alias);
    if !link.is_backbone()
        && transfer.range.end == transfer.item.size_bytes
        && (transfer.range.start == 0 || is_whole_here())
    {
        link.scheduler_mut().record_held(alias);
        role.handle_link_event(services, peer, LinkEvent::PayloadSent(transfer));
    }
}

/// See [`crate::driver::Event::TransferFailed`].
pub fn retry_transfer(services: &mut Services, role: &mut dyn RoleHandler, peer: NodeId, transfer: Transfer) {
    let alias = transfer.item.alias;
    if services.links.get(peer).is_none() || !services.inventory.contains(alias) {
        return;
    }
    role.handle_link_event(services, peer, LinkEvent::TransferFailed(&transfer));
    services.links[peer].scheduler_mut().retry_transfer(transfer, services.context.now);
}

/// See [`crate::Node::poll_transfers`].
pub fn poll_transfers(
    services: &mut Services,
    role: &mut dyn RoleHandler,
    peer: NodeId,
    credit_bytes: u64,
    unsent_bytes: u64,
    transfers: &mut Vec<Transfer>,
) {
    role.rerank_grants(services, peer);
    let Services { context, inventory, links, .. } = services;
    let Some((link, other_links)) = links.split_mut(peer) else { return };
    // The simultaneous links of a robot draw on one backlog, in which a last copy needs two carriers.
    let handler = &*role;
    let opened_at = link.opened_at();
    let is_uploaded_elsewhere = move |transfer: &Transfer| {
        // A repeated upload is due when the link opens. A peer that has it may be unable to forward it.
        let is_repeated = transfer.priority.deadline <= Deadline::At(opened_at);
        let can_forward = |role| role != Role::Robot && !is_repeated;
        let has_copy =
            |other: &Link| can_forward(other.peer_role()) && other.scheduler().is_likely_held(transfer.item.alias);
        transfer.priority.class == TransferClass::Archive
            && other_links.clone().any(has_copy)
            && !handler.is_last_copy(transfer.item.alias)
    };
    let is_robot = context.role == Role::Robot;
    let is_needed = move |transfer: &Transfer| {
        inventory.may_contain(transfer.item.alias) && !(is_robot && is_uploaded_elsewhere(transfer))
    };
    let first_index = transfers.len();
    link.scheduler_mut().poll_transfers(context.now, credit_bytes, unsent_bytes, is_needed, transfers);
    transfers[first_index..].iter().for_each(|transfer| record_departure(services, role, peer, transfer));
}

/// Notes that the driver has polled `transfer` for `peer`.
pub fn record_departure(services: &mut Services, role: &mut dyn RoleHandler, peer: NodeId, transfer: &Transfer) {
    // A robot acknowledges only what it carries.
    if services.links[peer].peer_role() != Role::Robot || transfer.priority.class == TransferClass::Archive {
        services.links[peer].await_acknowledgement(transfer.item.alias);
    }
    if services.links[peer].peer_role() == Role::Robot || services.links[peer].is_backbone() {
        services.links[peer].scheduler_mut().record_polled_transfer(transfer);
    }
    services.counters.payload_bytes_sent += transfer.range.len() as u64;
    role.handle_link_event(services, peer, LinkEvent::TransferPolled(transfer));
    record_peer_copy(services, role, peer, transfer);
}
