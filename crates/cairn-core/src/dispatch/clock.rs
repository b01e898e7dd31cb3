//! Readings of the clock: this node's own, and those that its peers state.

use cairn_model::Timestamp;
use cairn_model::clock::CLOCK_TOLERANCE_MS;
use cairn_model::fleet::NodeId;
use cairn_model::message::{ClockReading, Message};

use crate::link::connection::Link;
use crate::planner::index::TimeChange;
use crate::role::RoleHandler;
use crate::services::Services;
use crate::timer::has_elapsed;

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
    services.clock.record_reading(peer, reading.time);
    link.peer_state_mut().has_other_time = has_elapsed(services.context.now, reading.time, CLOCK_TOLERANCE_MS);
    link.scheduler_mut().record_clock_lead(&services.context, services.context.now.saturating_sub(reading.time));
    if reading.needs_reply {
        send_reading(link, services.context.now, false);
    }
}

/// Tells the planner's index the time, which decides the observations that it treats as dated in the future.
pub fn update_index_time(services: &mut Services, role: &mut dyn RoleHandler) {
    let Services { context, inventory, .. } = services;
    inventory.index_mut().collapse_unused(context.role, context.now);
    match inventory.index_mut().set_time(context.now, context.fleet()) {
        TimeChange::None => {}
        TimeChange::SteppedBack => {
            inventory.rebuild_index(context.fleet());
            super::fleet::revalue_items(services, role);
        }
    }
}
