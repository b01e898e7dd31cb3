//! Cancelling the grants for cached copies whose space a link's first upload needs (promise 4).

use std::cmp::Reverse;

use cairn_model::fleet::{NodeId, Role};
use cairn_model::message::Offer;
use cairn_model::storage::get_allocated_bytes;

use super::custody::SatelliteCustody;
use crate::admission::offers::is_custody;
use crate::link::scheduler::OFFER_RETRY_MS;
use crate::services::Services;
use crate::timer::has_elapsed;

/// Cancels grants, the latest first, until eviction can make space for the smallest custody payload of `offer`. `peer`
/// has sent nothing on this link, and has been refused before. It cancels none if all of them would not be enough.
pub fn cancel_cache_grants(services: &mut Services, custody: &SatelliteCustody, peer: NodeId, offer: &Offer) {
    let Services { context, inventory, links, .. } = &*services;
    if !has_elapsed(context.now, links[peer].opened_at(), OFFER_RETRY_MS) {
        return;
    }
    let uploads = offer.entries.iter().filter(|entry| is_custody(entry, Role::Satellite));
    let sizes = uploads.map(|entry| inventory.get_needed_bytes(entry.alias(), entry.size_bytes));
    let Some(needed_bytes) = sizes.min() else { return };
    let is_idle = |alias| !inventory.custody().contains(alias) && inventory.get_reservation(alias).is_none();
    let idle_partials = inventory.partials().iter().filter(|(alias, _)| is_idle(**alias));
    let evictable_bytes = inventory.get_cache_bytes()
        + idle_partials.map(|(_, partial)| get_allocated_bytes(partial.item.size_bytes)).sum::<u64>();
    let mut shortfall_bytes = inventory.get_shortfall_bytes(needed_bytes).saturating_sub(evictable_bytes);
    let mut grants = inventory.list_downloads();
    grants.retain(|(_, alias)| {
        !inventory.custody().contains(*alias)
            && !custody.expects_custody(*alias, context.now)
            && offer.entries.iter().all(|entry| entry.alias() != *alias)
    });
    grants.sort_unstable_by_key(|grant| Reverse(*grant));
    grants.retain(|(_, alias)| {
        let freed_bytes = match inventory.partials().get(alias) {
            Some(partial) => get_allocated_bytes(partial.item.size_bytes),
            None => inventory.get_reservation(*alias).map_or(0, |reservation| reservation.allocated_bytes),
        };
        let is_needed = shortfall_bytes > 0;
        shortfall_bytes = shortfall_bytes.saturating_sub(freed_bytes);
        is_needed
    });
    if shortfall_bytes == 0 && !grants.is_empty() {
        grants.into_iter().for_each(|(_, alias)| services.cancel_download(alias));
        services.eviction.invalidate_exhaustion();
    }
}
