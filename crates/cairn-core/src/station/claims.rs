//! Connects a station's [`Archive`] with the services: it supplies what the archive must know of the links, and applies
//! the archive's changes to the inventory, the records and the disk.

use cairn_model::alias::{AliasSet, StreamId};
use cairn_model::claim::ArchiveSummary;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::message::Message;
use cairn_model::record::{Record, RecordKey, RecordKind};
use prost::Message as _;

use super::backlog::ReplicationBacklog;
use super::candidates::CandidateLoader;
use crate::contacts::iter_coming_contacts;
use crate::driver::{Action, RetiredRequest};
use crate::durability::archive::{Archive, ArchiveChange};
use crate::durability::completeness::Exchange;
use crate::durability::issuer::SignerRank;
use crate::gossip::{ClaimAudit, MAX_OPEN_STREAM_COUNT};
use crate::link::connection::Link;
use crate::persistence::EntryKey;
use crate::role::MessageStatus;
use crate::services::Services;
use crate::timer::has_elapsed;

/// After a start, a station with a planned terrestrial link waits this long for it before it compares with other peers.
const STATION_PEER_TIMEOUT_MS: i64 = 120_000;
/// For this many cycles after its start, a station fetches other versions of its own receipts, to find a rollback.
const AUDIT_CYCLES: i64 = 16;

pub fn get_claim_audit(archive: &Archive, services: &Services) -> ClaimAudit {
    let context = &services.context;
    ClaimAudit {
        checks_own_receipts: !archive.has_compared_with_peer()
            || context.is_within_cycles(context.started_at, AUDIT_CYCLES),
        awaits_claims: archive.is_catching_up(),
    }
}

/// Continues the comparison of state if `peer` has announced its records and sent the awaited ones.
pub fn check_comparison(archive: &mut Archive, services: &Services, peer: NodeId) {
    let context = &services.context;
    let link = &services.links[peer];
    if !archive.needs_comparison() || !link.exchange().is_complete() || link.receiver().has_deferred_messages() {
        return;
    }
    // A wiped station starts from the manifest of its enrolment. The one that it has just received may add stations.
    if services.actions.iter().any(|action| matches!(action, Action::ApplyOperatorRecord(_))) {
        return;
    }
    let has_planned_station_link = iter_coming_contacts(context, context.id(), Role::Station, 0).next().is_some();
    let exchange = Exchange {
        linked_station: link.is_backbone().then_some(peer),
        is_awaiting_station: has_planned_station_link
            && !has_elapsed(context.now, context.started_at, STATION_PEER_TIMEOUT_MS),
    };
    archive.finish_exchange(&services.create_archive_view(), exchange);
}

/// Passes the pending headers of `record` to the table, if it is a summary. This station's own outlasts its index.
pub fn read_pending_headers(services: &mut Services, record: &Record) {
    if record.key.kind == RecordKind::ARCHIVE
        && services.context.fleet().iter_role(Role::Station).any(|station| station == record.key.author)
        && let Ok(summary) = ArchiveSummary::decode(record.body())
    {
        services.headers.set_station_pending(record.key.author, summary.pending_headers, services.inventory.held());
    }
}

/// Precedes the first summary of this start.
pub fn restore_pending_headers(archive: &mut Archive, services: &mut Services) {
    for record in Vec::from_iter(services.records.iter_kind(RecordKind::ARCHIVE).cloned()) {
        read_pending_headers(services, &record);
    }
    update_pending_headers(archive, services);
}

fn update_pending_headers(archive: &mut Archive, services: &Services) {
    let Services { context, headers, ledger, .. } = services;
    if !headers.has_oversized_pending() {
        archive.set_pending_headers(headers.published_pending());
    } else if archive.poll_pending_review(context.now) {
        let receipted = ledger.collect_receipted(|station| station != context.id());
        archive.set_pending_headers(&headers.build_unreceipted_pending(&receipted));
    }
}

pub fn handle_tick(archive: &mut Archive, services: &mut Services) {
    update_pending_headers(archive, services);
    if archive.needs_comparison() {
        services.links.list_peers().into_iter().for_each(|peer| check_comparison(archive, services, peer));
    }
    // No receipt need list these yet.
    let mut unwritten = services.persistence.take_unwritten_payloads();
    if services.persistence.is_stalled(services.context.now) || services.headers.has_blocked_writes() {
        archive.record_stalled_disk(&services.create_archive_view());
        services.inventory.list_downloads().into_iter().for_each(|(_, alias)| _ = unwritten.insert(alias));
    }
    unwritten.difference(services.inventory.held()).iter().for_each(|alias| archive.record_refused(alias));
    let iter_stations = || services.links.iter_peers(Role::Station);
    let rank = SignerRank {
        index: iter_stations().filter(|station| *station < services.context.id()).count() as u64,
        signer_count: iter_stations().count() as u64 + 1,
    };
    let collect_busy = || {
        let mut streams = services.inventory.collect_incomplete_streams();
        streams.extend(services.headers.list_unrecorded_streams(services.inventory.held()));
        streams
    };
    archive.handle_tick(&services.create_archive_view(), rank, collect_busy);
}

/// Defers a message until the retired streams that it names are known, and drops what it says of their receipts.
pub fn prepare_message(
    archive: &mut Archive,
    services: &mut Services,
    peer: NodeId,
    message: &mut Message,
) -> MessageStatus {
    if archive.count_retired_items() == 0 {
        return MessageStatus::Ready;
    }
    if !archive.prepare_message(message, services.links[peer].is_backbone(), services.context.now) {
        return MessageStatus::Deferred;
    }
    match message {
        Message::Announce(list) => list.entries.retain(|entry| !archive.has_retired_record(entry.key(), entry.version)),
        Message::Record(bytes) => {
            if let Ok(record) = Record::parse(bytes.clone())
                && archive.has_retired_record(record.key, record.version)
            {
                services.links[peer].exchange_mut().stop_awaiting(record.key);
                return MessageStatus::Ignored;
            }
        }
        Message::Inventory(inventory) => {
            let view = services.create_archive_view();
            inventory.custody_streams.iter().for_each(|stream| archive.request_receipts(&view, StreamId(*stream)));
        }
        _ => {}
    }
    MessageStatus::Ready
}

/// Takes a record of another node that has just entered the table.
pub fn handle_record(archive: &mut Archive, services: &mut Services, record: &Record) {
    read_pending_headers(services, record);
    let view = services.create_archive_view();
    archive.handle_peer_record(&view, record);
    if record.key.kind == RecordKind::DEMAND {
        let open_streams =
            services.records.get_demand(record.key.author).into_iter().flat_map(|demand| &demand.open_streams);
        open_streams.take(MAX_OPEN_STREAM_COUNT).for_each(|stream| archive.request_receipts(&view, StreamId(*stream)));
    } else if record.key.kind == RecordKind::INCARNATIONS {
        // The station may now lack streams that the last comparison left out because it had receipted them.
        services.links.select_mut(|peer, _| peer == record.key.author).for_each(Link::request_reconciliation);
    }
}

/// Removes from `missing`, which another station's `listed` inventory lacks, the streams that it has probably retired.
pub fn remove_settled_streams(services: &Services, listed: &AliasSet, missing: &mut AliasSet) {
    let view = services.create_archive_view();
    let unlisted =
        missing.iter_streams().map(|(stream, _)| stream).filter(|stream| listed.get_stream(*stream).is_none());
    let settled: Vec<_> = unlisted.filter(|stream| view.is_settled(*stream)).collect();
    settled.into_iter().for_each(|stream| _ = missing.remove_stream(stream));
}

/// Applies the archive's changes so far, and starts its next read of retired streams.
pub fn apply_changes(
    archive: &mut Archive,
    services: &mut Services,
    candidates: &mut CandidateLoader,
    backlog: &mut ReplicationBacklog,
) {
    loop {
        let changes = archive.poll_changes(&services.create_archive_view());
        if changes.is_empty() {
            break;
        }
        changes.into_iter().for_each(|change| apply_change(services, candidates, backlog, change));
    }
    services.headers.set_table_writes_suspended(archive.has_uncommitted_header_loss());
    if let Some(selection) = archive.poll_lookup() {
        services.actions.push(Action::LoadRetired { request: RetiredRequest::Archive, selection });
    }
}

fn apply_change(
    services: &mut Services,
    candidates: &mut CandidateLoader,
    backlog: &mut ReplicationBacklog,
    change: ArchiveChange,
) {
    let is_newer =
        |services: &Services, record: &Record| services.records.get_version(record.key) < Some(record.version);
    match change {
        ArchiveChange::Publish { kind, body } => {
            services.publish_record(kind, 0, &body).expect("incarnations and summaries are far below the size limit");
        }
        ArchiveChange::ReceiptSynced(record) => {
            if is_newer(services, &record) {
                services.accept_record(&record, None);
            }
        }
        ArchiveChange::Revived(revival) => {
            candidates.add_revived(revival.stream, revival.number, &revival.sequences);
            if revival.is_overdue {
                backlog.insert_revived(&services.context, &revival);
            }
            services.inventory.revive_stream(revival.stream, revival.sequences);
            for record in revival.receipts {
                services.persistence.write_entry(EntryKey::Record(record.key));
                if is_newer(services, &record) {
                    services.insert_record(&record, None);
                }
            }
            // Another station may lack the stream, and a satellite or robot may be waiting for its receipts.
            for link in services.links.iter_mut() {
                if link.is_backbone() {
                    link.request_reconciliation();
                } else {
                    link.exchange_mut().skip_announcement_delay();
                }
            }
        }
        ArchiveChange::Removed(stream) => {
            services.inventory.retire_stream(stream);
            for key in list_receipt_keys(services, stream) {
                services.records.remove_record(key);
                services.ledger.remove_receipt(key);
                services.persistence.write_entry_later(EntryKey::Record(key));
            }
        }
        ArchiveChange::RetirementCancelled(stream) => {
            list_receipt_keys(services, stream)
                .into_iter()
                .for_each(|key| services.persistence.write_entry(EntryKey::Record(key)));
        }
        ArchiveChange::MissingChanged(stream) => services.persistence.write_entry_later(EntryKey::Missing(stream)),
        ArchiveChange::CommitNeeded => services.persistence.request_commit(),
    }
}

fn list_receipt_keys(services: &Services, stream: StreamId) -> Vec<RecordKey> {
    services.records.iter_subjects(RecordKind::RECEIPT, stream.0..=stream.0).map(|record| record.key).collect()
}
