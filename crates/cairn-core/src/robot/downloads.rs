//! Charging what arrives on a robot's links to its download budget.
//!
//! The state machine sees messages and payloads, not packets, so each charge is an upper estimate of the wire bytes.

use std::collections::BTreeMap;

use cairn_model::fleet::NodeId;
use cairn_model::message::Offer;

use super::download_budget::{DownloadBudget, Traffic};
use crate::admission::offers::OfferDecision;
use crate::contacts::{FRAME_BYTES, compute_wire_factor};
use crate::context::Context;
use crate::link::connection::Link;

/// The peer's half of the TLS handshake.
const HANDSHAKE_BYTES: u64 = 6000;
/// A message may have a packet of its own, and its reply causes an acknowledgement.
const MESSAGE_OVERHEAD_BYTES: u64 = 120;
/// The transport's acknowledgements, as a share of the payload bytes that the robot sends.
const ACKNOWLEDGEMENT_SHARE: f64 = 0.006;
/// Keep-alive packets and their acknowledgements, in one second.
const IDLE_BYTES: u64 = 120;
/// The price is fixed for a pass, which can carry more than a small budget. So grants end at this fraction of
/// it, or with the surplus if that is larger.
const PASS_DIVISOR: u64 = 6;

/// One thing that arrives on a link.
pub enum Reception<'a> {
    /// One second of an open link.
    Idle,
    Message {
        size_bytes: usize,
    },
    /// The acknowledgements of a payload that the robot sends.
    Acknowledgements {
        sent_bytes: usize,
    },
    /// The payloads that the robot has granted.
    Grants {
        offer: &'a Offer,
        decisions: &'a [OfferDecision],
    },
}

struct MeteredLink {
    /// The wire bytes per byte of content.
    wire_factor: f64,
    /// The wire bytes that the present pass has been granted.
    granted_bytes: u64,
}

/// By peer, for each open link.
#[derive(Default)]
pub struct DownloadMeter(BTreeMap<NodeId, MeteredLink>);

impl DownloadMeter {
    pub fn add_link(&mut self, context: &Context, link: &Link, budget: &mut DownloadBudget) {
        let contact = context.config.plan.find_nearest_contact(context.id(), link.peer(), context.now);
        self.0.insert(link.peer(), MeteredLink { wire_factor: compute_wire_factor(contact), granted_bytes: 0 });
        budget.record_traffic(Traffic::Control, HANDSHAKE_BYTES, link.opened_at(), context.now);
    }

    pub fn remove_link(&mut self, peer: NodeId) {
        self.0.remove(&peer);
    }

    /// Notes that the long link to `peer` counts as a new pass.
    pub fn start_pass(&mut self, peer: NodeId) {
        self.0.entry(peer).and_modify(|metered| metered.granted_bytes = 0);
    }

    pub fn charge_reception(
        &mut self,
        context: &Context,
        link: &Link,
        reception: Reception<'_>,
        budget: &mut DownloadBudget,
    ) {
        let (traffic, content_bytes) = match reception {
            Reception::Idle => (Traffic::Control, IDLE_BYTES),
            Reception::Message { size_bytes } => (Traffic::Control, size_bytes as u64 + MESSAGE_OVERHEAD_BYTES),
            Reception::Acknowledgements { sent_bytes } => {
                (Traffic::Control, (sent_bytes as f64 * ACKNOWLEDGEMENT_SHARE) as u64)
            }
            Reception::Grants { offer, decisions } => {
                let granted = offer.entries.iter().zip(decisions).filter(|(_, decision)| decision.is_grant());
                (Traffic::Payload, granted.map(|(entry, _)| entry.range().len() as u64 + FRAME_BYTES).sum())
            }
        };
        let Some(metered) = self.0.get_mut(&link.peer()) else { return };
        let wire_bytes = (content_bytes as f64 * metered.wire_factor) as u64;
        if traffic == Traffic::Payload {
            metered.granted_bytes += wire_bytes;
        }
        budget.record_traffic(traffic, wire_bytes, link.opened_at(), context.now);
    }

    /// Returns the bytes of payloads and their frames that may still be granted on `link`, or `None` without a limit.
    pub fn compute_grantable_bytes(&self, context: &Context, link: &Link, budget: &DownloadBudget) -> Option<u64> {
        let limit_bytes = budget.get_limit()?;
        let metered = self.0.get(&link.peer())?;
        // An offer that starts with a named payload is immediate, and such a payload has no price.
        let has_price = !link.receiver().is_offer_immediate() && !budget.has_surplus(context.now);
        if metered.granted_bytes > limit_bytes / PASS_DIVISOR && has_price {
            return Some(0);
        }
        Some((budget.compute_available_bytes(link.opened_at(), context.now) as f64 / metered.wire_factor) as u64)
    }
}
