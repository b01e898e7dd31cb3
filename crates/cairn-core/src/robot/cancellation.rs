//! Cancelling the downloads whose space a full robot needs.

use std::cmp::Reverse;

use cairn_model::Timestamp;
use cairn_model::alias::Alias;
use cairn_model::fleet::NodeId;
use cairn_model::message::Offer;
use cairn_model::storage::get_allocated_bytes;
use cairn_model::transfer::TransferClass;

use crate::admission::offers::OfferLimits;
use crate::services::Services;
use crate::timer::has_elapsed;

/// Twice the time by which offers run ahead of sending.
pub const STALLED_GRANT_MS: i64 = 6000;

/// Cancels the fewest downloads, latest grant first, after which eviction can free `needed_bytes`. Returns false, and
/// cancels none, if custody and other puts leave less than that.
pub fn cancel_downloads(services: &mut Services, needed_bytes: u64) -> bool {
    let inventory = &services.inventory;
    let put_bytes = inventory.sum_put_reservations();
    let required_bytes = inventory.get_custody_bytes() + put_bytes + needed_bytes;
    if required_bytes > inventory.capacity_bytes() || services.persistence.is_failing() {
        return false;
    }
    let mut downloads = inventory.list_downloads();
    downloads.sort_unstable_by_key(|download| Reverse(*download));
    for (_, alias) in downloads {
        let inventory = &services.inventory;
        let download_bytes = inventory.get_incomplete_bytes() - put_bytes;
        if required_bytes + download_bytes > inventory.capacity_bytes() && !inventory.custody().contains(alias) {
            services.cancel_download(alias);
        }
    }
    // The last ranking also omitted the partial payloads of links that have closed since.
    services.eviction.invalidate_exhaustion();
    true
}

/// Cancels one stalled download of another link, if nothing else can make space for the first delivery of `offer`, which
/// `peer` has sent, or if downloads have used up the `reservable_bytes` of `limits`. A slow link would otherwise keep a full
/// robot's last space, and this one idle, for minutes.
pub fn cancel_stalled_download(services: &mut Services, peer: NodeId, offer: &Offer, limits: OfferLimits) {
    let Services { context, inventory, eviction, links, .. } = &*services;
    if links[peer].receiver().last_payload_at().is_some() || inventory.has_reservations(peer) {
        return;
    }
    let is_new =
        |alias| !inventory.contains(alias) && !limits.declined.is_some_and(|declined| declined.contains(alias));
    let deliveries = offer.entries.iter().filter(|entry| entry.get_class() == TransferClass::Delivery);
    let sizes = deliveries.filter(|entry| is_new(entry.alias())).map(|entry| entry.size_bytes);
    let Some(size_bytes) = sizes.min() else { return };
    let shortfall_bytes = inventory.get_shortfall_bytes(get_allocated_bytes(size_bytes));
    let evictable_bytes = eviction.get_evictable_bytes(TransferClass::Delivery, context.now);
    let downloads = inventory.list_downloads().into_iter().filter(|(_, alias)| !inventory.custody().contains(*alias));
    let is_stalled = |(granted_at, _): &(Timestamp, Alias)| has_elapsed(context.now, *granted_at, STALLED_GRANT_MS);
    let cancelled = if limits.reservable_bytes == Some(0) {
        // The last grant may have exceeded the limit by its whole size, so cancelling a smaller one may gain nothing.
        let get_size_bytes = |alias| match inventory.get_item(alias) {
            Some(item) => get_allocated_bytes(item.size_bytes),
            None => inventory.get_reservation(alias).map_or(0, |reservation| reservation.allocated_bytes),
        };
        downloads.max_by_key(|download| (get_size_bytes(download.1), *download)).filter(is_stalled)
    } else if evictable_bytes.is_some_and(|bytes| shortfall_bytes > bytes) {
        downloads.filter(is_stalled).max()
    } else {
        None
    };
    if let Some((_, alias)) = cancelled {
        services.cancel_download(alias);
    }
}
