//! What the store reports, and the transactions and entries that go to it.

use bytes::Bytes;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::CHUNK_BYTES;
use cairn_model::message::OfferEntry;
use cairn_model::record::Record;
use cairn_model::storage::{LostPayload, StorageClass, Transaction, get_allocated_bytes};
use cairn_model::transfer::TransferClass;

use super::field_reports;
use super::headers;
use super::offers::resume_offers;
use crate::driver::{Action, RequestError};
use crate::field_log::FieldLog;
use crate::inventory::{CorruptPayload, Inventory, StoredRange};
use crate::location::Location;
use crate::persistence::EntryKey;
use crate::records::table::RecordTable;
use crate::relay_offers::RelayOffers;
use crate::role::{InventoryChange, RoleHandler};
use crate::services::Services;

pub fn handle_stored(services: &mut Services, role: &mut dyn RoleHandler, stored: &StoredRange) {
    let StoredRange { item, range, is_complete, class, sender } = stored;
    if let Some(pass) = sender.and_then(|sender| field_reports::record_link(services, sender)) {
        pass.downloaded_bytes += range.len() as u64;
    }
    let Services { context, inventory, links, .. } = services;
    if inventory.is_deleting(item.alias) {
        // The write raced with an eviction. It goes unacknowledged, and a second deletion settles the outcome.
        return services.persistence.delete_again(item.alias);
    }
    if sender.is_some() {
        services.counters.payload_bytes_received += range.len() as u64;
    }
    if let Some(link) = sender.and_then(|sender| links.get_mut(sender)) {
        link.receiver_mut().record_payload(context.now);
        if link.peer_role() == Role::Robot && context.role != Role::Robot {
            let range = if *is_complete { &(0..item.size_bytes) } else { range };
            link.send_acknowledgement(OfferEntry::new(item.alias, item.size_bytes, range, TransferClass::Archive));
        } else if (link.peer_role(), context.role) == (Role::Satellite, Role::Station)
            && stored.get_whole_sender().is_none()
        {
            // No receipt covers a range, so the satellite would keep the space of the whole payload in custody.
            link.send_acknowledgement(OfferEntry::new(item.alias, item.size_bytes, range, TransferClass::Archive));
        }
        // Satellites and stations also pass on ranges of payloads that they hold only in part.
        let has_whole = stored.get_whole_sender().is_some() || [context.role, link.peer_role()].contains(&Role::Robot);
        if *is_complete && has_whole && !link.is_backbone() {
            link.scheduler_mut().record_held(item.alias);
        }
    }
    let is_new = inventory.commit_range(stored, context.fleet(), context.now);
    if *class == StorageClass::Cache {
        services.eviction.invalidate_exhaustion();
    }
    if is_new {
        let holder = if context.role == Role::Station { stored.get_whole_sender() } else { *sender };
        services.named_payloads.submit_item(context, links, item);
        services.deliveries.add_arrival(item, holder, context.now);
        headers::add_payload(services, stored);
    }
    role.handle_inventory_change(services, InventoryChange::Stored { stored, is_new });
}

pub fn handle_store_failure(services: &mut Services, alias: Alias, sender: Option<NodeId>) {
    if services.inventory.get_reservation(alias).is_some_and(|reservation| reservation.sender == sender) {
        services.inventory.cancel_reservation(alias);
    }
    if let Some(link) = sender.and_then(|sender| services.links.get_mut(sender)) {
        link.request_reconciliation();
        // Between stations, the comparison of holdings already brings the payload again.
        if link.is_backbone() {
            link.receiver_mut().record_backbone_failure(alias, services.context.now);
        } else {
            link.receiver_mut().record_store_failure(alias, services.context.now);
        }
    }
}

pub fn handle_write_failure(services: &mut Services, alias: Alias) {
    if services.context.role == Role::Station {
        services.persistence.record_unwritten_payload(alias);
    }
}

pub fn handle_corruption(services: &mut Services, role: &mut dyn RoleHandler, alias: Alias, size_bytes: u32) {
    let Some(corrupt) = services.inventory.remove_corrupt(alias, size_bytes) else { return };
    services.counters.quarantined_count += 1;
    if corrupt.was_whole {
        services.headers.record_lost_payload(alias);
    }
    for link in services.links.iter_mut() {
        link.scheduler_mut().record_lost_payload(alias, services.context.now);
        link.request_reconciliation();
    }
    role.handle_inventory_change(services, InventoryChange::Corrupted(&corrupt));
}

/// Returns whether custody leaves no space for the smallest transfer.
fn is_filled_by_custody(inventory: &Inventory) -> bool {
    inventory.get_custody_bytes() + get_allocated_bytes(CHUNK_BYTES) > inventory.capacity_bytes()
}

pub fn change_capacity(services: &mut Services, role: &mut dyn RoleHandler, capacity_bytes: u64) {
    let has_grown = capacity_bytes > services.inventory.capacity_bytes();
    services.inventory.set_capacity_bytes(capacity_bytes);
    // The status must show a full file system before anything is refused, and an emptied one before the next put.
    let is_full = is_filled_by_custody(&services.inventory);
    if is_full || has_grown {
        services.admission.set_full(is_full);
    }
    tracing::debug!(capacity_bytes, is_full, "the capacity has changed");
    services.eviction.invalidate_exhaustion();
    role.handle_inventory_change(services, InventoryChange::CapacityChanged);
    resume_offers(services, role);
}

/// Issues the next transaction, if one is due.
pub fn start_commit(services: &mut Services, role: &mut dyn RoleHandler) {
    if !services.persistence.poll_commit(services.context.now) {
        return;
    }
    let changes = services.persistence.get_commit().expect("a transaction has just started");
    let custody = services.inventory.custody();
    let mut transaction = Transaction {
        entries: changes.keys.iter().map(|key| (key.to_bytes(), encode_entry(services, role, key))).collect(),
        to_cache: if services.context.role == Role::Station {
            changes.reclassified.intersection(&changes.deletions)
        } else {
            changes.reclassified.difference(custody)
        },
        to_custody: changes.reclassified.intersection(custody),
        deletions: changes.deletions.clone(),
        acknowledged_losses: changes.keys.iter().filter_map(EntryKey::get_lost_alias).collect(),
        ..Transaction::default()
    };
    if services.admission.is_full() && services.context.role != Role::Station && !transaction.to_cache.is_empty() {
        services.admission.set_full(is_filled_by_custody(&services.inventory));
    }
    services.location.start_commit();
    role.start_commit(services, &mut transaction);
    services.actions.push(Action::Commit(transaction));
}

pub fn finish_commit(services: &mut Services, role: &mut dyn RoleHandler, is_durable: bool) {
    let Some(outcome) = services.persistence.finish_commit(is_durable, services.context.now) else { return };
    let result = if is_durable { Ok(()) } else { Err(RequestError::SyncFailed) };
    services
        .actions
        .extend(outcome.requests.into_iter().map(|request| Action::Completed { request, result: result.clone() }));
    services.location.finish_commit(&services.context, is_durable);
    outcome.deleted.iter().for_each(|alias| services.inventory.finish_deletion(alias));
    role.handle_inventory_change(services, InventoryChange::Committed { is_durable });
    resume_offers(services, role);
}

/// Issues again the deletions that the driver deferred.
pub fn resume_deletions(services: &mut Services, aliases: &AliasSet) {
    for alias in aliases.iter().filter(|alias| services.inventory.is_deleting(*alias)) {
        services.persistence.delete_payload(alias);
    }
}

fn encode_entry(services: &Services, role: &dyn RoleHandler, key: &EntryKey) -> Option<Bytes> {
    match key {
        EntryKey::Record(key) => Some(services.records.get(*key)?.record.as_bytes().clone()),
        EntryKey::Conflicts => services.records.encode_conflicts(),
        EntryKey::HealthArrival(node) => services.records.encode_health_arrival(*node),
        EntryKey::RelayOffers => Some(services.robot_relay.offers.encode_entry().into()),
        EntryKey::FieldLog => Some(services.field_log.encode_entry().into()),
        EntryKey::Position => services.location.encode_entry().map(Bytes::from),
        _ => role.encode_entry(services, key).map(Bytes::from),
    }
}

/// Passes on the losses that the store found at this start, or that the last run did not make durable.
pub fn restore_losses(services: &mut Services, role: &mut dyn RoleHandler, losses: Vec<LostPayload>) {
    for LostPayload { alias, id_prefix } in losses {
        services.counters.quarantined_count += 1;
        let corrupt = CorruptPayload { alias, id_prefix, was_whole: true, was_in_custody: true };
        role.handle_inventory_change(services, InventoryChange::Corrupted(&corrupt));
    }
}

/// Restores the entries that the services own, and returns the others, for the role.
pub fn restore_entries(services: &mut Services, entries: Vec<(Bytes, Bytes)>) -> Vec<(EntryKey, Bytes)> {
    let mut role_entries = Vec::new();
    let (mut position, mut arrivals) = (None, Vec::new());
    for (key, value) in entries {
        match EntryKey::parse(&key) {
            Some(EntryKey::Record(_)) => {
                if let Ok(record) = Record::parse(value) {
                    services.insert_record(&record, None);
                }
            }
            Some(EntryKey::Conflicts) => {
                RecordTable::decode_conflicts(value).for_each(|record| services.insert_record(&record, None))
            }
            Some(EntryKey::HealthArrival(node)) => arrivals.push((node, value)),
            Some(EntryKey::FieldLog) => services.field_log = FieldLog::decode_entry(&value),
            Some(EntryKey::Position) => position = Location::decode_entry(&value),
            Some(EntryKey::RelayOffers) => services.robot_relay.offers = RelayOffers::decode_entry(&value),
            Some(key) => role_entries.push((key, value)),
            None => {}
        }
    }
    arrivals.into_iter().for_each(|(node, value)| services.records.restore_health_arrival(node, value));
    services.location = Location::restore(&services.context, &services.inventory, position);
    role_entries
}
