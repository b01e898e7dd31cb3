//! How much a robot can relay. Its downlink can bring many times what its uplink has to spare.

use std::sync::Arc;

use cairn_model::alias::AliasSet;
use cairn_model::item::Item;
use cairn_model::transfer::TransferClass;

use crate::contacts::get_payload_rate;
use crate::context::Context;
use crate::inventory::Inventory;
use crate::link::connection::Link;

/// A relay that leaves later than this cannot keep the deadline of the earliest route.
const HORIZON_CYCLES: i64 = 2;

/// Returns what this robot's planned contacts can carry beyond the backlog that `link` has queued, the captures that it
/// expects, and the relays that are `unsent`. Returns `None` if the plan has no further contact.
pub fn compute_relay_capacity(context: &Context, inventory: &Inventory, link: &Link, unsent: &AliasSet) -> Option<u64> {
    let (plan, id, now) = (&context.config.plan, context.id(), context.now);
    let next_contact = plan.iter_contacts(id, now, i64::MAX).find(|contact| contact.start_at > now)?;
    let until = next_contact.end_at.max(now + HORIZON_CYCLES * context.cycle_ms());
    let planned_bytes: f64 = plan
        .iter_contacts(id, now, until)
        .map(|contact| get_payload_rate(contact, id) * (contact.end_at.min(until) - contact.start_at.max(now)) as f64)
        .sum();
    // The captures of the past period stand for those of the next.
    let is_counted = |item: &&Arc<Item>| {
        unsent.contains(item.alias) || (item.alias.stream.source() == id && item.captured_at > now - (until - now))
    };
    let load_bytes: u64 = inventory.iter_all_items().filter(is_counted).map(|item| u64::from(item.size_bytes)).sum();
    let backlog_bytes = link.queue().get_waiting_class_bytes(TransferClass::Archive);
    Some((planned_bytes as u64).saturating_sub(load_bytes + backlog_bytes))
}
