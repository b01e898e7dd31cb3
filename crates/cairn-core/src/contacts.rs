//! What the published plan says about coming contacts and their capacity.

use cairn_model::fleet::{NodeId, Role};
use cairn_model::plan::Contact;

use crate::context::Context;

/// An upper estimate of the envelope and framing that accompany each transfer.
pub const FRAME_BYTES: u64 = 300;
/// The share of the wire rate that is left after packet headers and acknowledgements.
const PAYLOAD_EFFICIENCY: f64 = 0.952;
/// The packet loss that a link outside the plan is taken to have.
const UNPLANNED_LOSS: f32 = 0.02;
/// A satellite without a station contact in this many cycles is staged for that long.
const MAX_STAGING_HORIZON_CYCLES: i64 = 16;

/// Returns the link capacity that a transfer of `payload_bytes` takes.
pub fn get_link_bytes(payload_bytes: u32) -> u64 {
    u64::from(payload_bytes) + FRAME_BYTES
}

/// Returns the payload bytes per millisecond that `sender` can send with all the air time of `contact`.
pub fn get_payload_rate(contact: &Contact, sender: NodeId) -> f64 {
    contact.get_rate_bps(sender) as f64 / 8000.0 * PAYLOAD_EFFICIENCY * f64::from(1.0 - contact.loss)
}

/// Returns the wire bytes, retransmissions included, that one byte of content takes on `contact` or on an unplanned link.
pub fn compute_wire_factor(contact: Option<&Contact>) -> f64 {
    1.0 / PAYLOAD_EFFICIENCY / f64::from(1.0 - contact.map_or(UNPLANNED_LOSS, |contact| contact.loss)).max(0.01)
}

/// Returns the contacts of `node` with peers of `role` that have not ended and start within `horizon_ms`.
pub fn iter_coming_contacts(
    context: &Context,
    node: NodeId,
    role: Role,
    horizon_ms: i64,
) -> impl Iterator<Item = &Contact> {
    let contacts = context.config.plan.iter_contacts(node, context.now, context.now.saturating_add(horizon_ms));
    contacts.filter(move |contact| context.fleet().get_role(contact.get_peer(node)) == Some(role))
}

/// Returns how far ahead to provide for the passes of `satellite`: at least until its next contact with a station.
pub fn compute_staging_horizon_ms(context: &Context, satellite: NodeId) -> i64 {
    let max_horizon_ms = MAX_STAGING_HORIZON_CYCLES * context.cycle_ms();

    iter_coming_contacts(context, satellite, Role::Station, max_horizon_ms)
        .find(|contact| contact.start_at > context.now)
        .map_or(max_horizon_ms, |contact| contact.start_at - context.now)
        .max(context.cycle_ms())
}

/// Returns `peer` if it is a robot, and else the robots that it passes within the staging horizon, each once.
pub fn list_served_robots(context: &Context, peer: NodeId) -> Vec<NodeId> {
    if context.fleet().get_role(peer) == Some(Role::Robot) {
        return vec![peer];
    }
    let passes = iter_coming_contacts(context, peer, Role::Robot, compute_staging_horizon_ms(context, peer));
    let mut robots: Vec<_> = passes.map(|contact| contact.get_peer(peer)).collect();
    robots.sort_unstable();
    robots.dedup();
    robots
}
