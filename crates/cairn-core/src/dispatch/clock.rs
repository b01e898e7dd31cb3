//! Readings of the clock: this node's own, and those that its peers state.

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;
use cairn_model::message::{ClockReading, Message};

use crate::link::connection::Link;
use crate::persistence::EntryKey;
use crate::role::RoleHandler;
use crate::services::Services;

pub fn send_reading(link: &mut Link, now: Timestamp, needs_reply: bool) {
    link.send_urgent(Message::Clock(ClockReading { time: now, needs_reply }));
}

/// Takes the time of a call.
pub fn set_time(services: &mut Services, now: Timestamp) {
    services.context.now = now;
    if services.clock.advance_to(now) {
        services.links.iter_mut().for_each(|link| send_reading(link, now, true));
    }
}

pub fn receive_reading(services: &mut Services, peer: NodeId, reading: ClockReading) {
    let link = &mut services.links[peer];
    services.clock.record_vote(peer, link.peer_role(), reading.time);
    if reading.needs_reply {
        send_reading(link, services.context.now, false);
    }
}

/// Corrects the held observations that are dated in the future, if the clock or the fleet's time has changed.
pub fn review_items(services: &mut Services, role: &mut dyn RoleHandler) {
    if !services.clock.needs_review() {
        return;
    }
    let Services { context, clock, inventory, .. } = services;
    let corrected = clock.review_items(inventory.iter_all_items(), inventory.held());
    if inventory.replace_items(corrected, context.fleet()) {
        services.persistence.write_entry(EntryKey::TimeLimits);
        super::fleet::revalue_items(services, role);
    }
}
