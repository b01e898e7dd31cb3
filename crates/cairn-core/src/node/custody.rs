//! Moving payloads between custody and cache as receipts arrive and are revoked (invariants I3, I4, I6 and I8).

use std::collections::{BTreeMap, BTreeSet};

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::fleet::Role;
use cairn_model::record::Record;
use cairn_model::record_body::Incarnations;
use cairn_model::storage::StorageClass;
use prost::Message as _;

use super::Node;
use super::persistence::EntryKey;
use super::receipts::AUDIT_CYCLES;
use crate::config::Defect;
use crate::timer::has_elapsed;

/// A robot's request for receipts is normally answered within this many cycles.
const RECEIPT_TRIP_CYCLES: i64 = 3;

#[derive(Default)]
pub struct CustodyTracker {
    /// Streams whose receipts or holdings have changed.
    outdated_streams: BTreeSet<StreamId>,
    /// On a satellite: what was saved at the last review.
    saved: AliasSet,
    /// On a robot: own observations whose copy here was corrupt before any station had receipted them.
    pub lost: AliasSet,
    /// Clients know ids and no aliases, so the status names `lost` by these.
    pub lost_id_prefixes: BTreeMap<Alias, u64>,
    /// On a robot: others' observations in its cache, for which it has seen no valid receipt since a station restarted.
    unreceipted: AliasSet,
    station_restarted_at: Option<Timestamp>,
}

impl Node {
    /// A station that has restarted may have lost data, of which this node may hold the last copy.
    pub(super) fn handle_new_incarnation(&mut self, record: &Record) {
        let Incarnations { valid, revoked } = Incarnations::decode(record.body()).unwrap_or_default();
        let is_first_start = valid.len() + revoked.len() == 1 && self.records.get(record.key).is_none();
        self.review_all_custody();
        if self.role == Role::Robot && !is_first_start {
            self.custody.station_restarted_at = Some(self.now);
            for (stream, sequences) in self.holdings.held.iter_streams() {
                if stream.source() != self.config.id {
                    self.custody.unreceipted.insert_stream(stream, sequences.clone());
                    self.custody.outdated_streams.insert(stream);
                }
            }
        }
    }

    /// Notes that a peer has sent this robot an observation.
    pub(super) fn review_delivery(&mut self, alias: Alias) {
        if alias.stream.source() != self.config.id && self.has_station_restarted_within(AUDIT_CYCLES) {
            self.custody.unreceipted.insert(alias);
        }
        self.review_custody(alias.stream);
    }

    pub(super) fn has_station_restarted_within(&self, cycle_count: i64) -> bool {
        let duration_ms = cycle_count * self.get_cycle_ms();
        self.custody.station_restarted_at.is_some_and(|time| !has_elapsed(self.now, time, duration_ms))
    }

    /// Returns others' observations in this robot's cache that no station seems to hold any more.
    pub(super) fn collect_orphans(&self) -> AliasSet {
        if self.has_station_restarted_within(RECEIPT_TRIP_CYCLES) {
            return AliasSet::new();
        }
        self.custody.unreceipted.intersection(&self.holdings.held)
    }

    /// Returns the streams whose receipts this robot needs, its own first.
    pub(super) fn list_open_streams(&self) -> Vec<u64> {
        let sets = [&self.holdings.custody, &self.custody.lost, &self.custody.unreceipted];
        sets.into_iter().flat_map(AliasSet::iter_streams).map(|(stream, _)| stream.0).collect()
    }

    /// Schedules a comparison of the storage classes of `stream` with its receipts.
    pub(super) fn review_custody(&mut self, stream: StreamId) {
        let is_tracked = stream.source() == self.config.id || self.custody.unreceipted.get_stream(stream).is_some();
        if self.role == Role::Satellite || (self.role == Role::Robot && is_tracked) {
            self.custody.outdated_streams.insert(stream);
        }
    }

    pub(super) fn review_all_custody(&mut self) {
        let streams = self.holdings.held.iter_streams().chain(self.holdings.custody.iter_streams());
        for stream in streams.map(|(stream, _)| stream).collect::<Vec<_>>() {
            self.review_custody(stream);
        }
    }

    /// Performs the scheduled reviews. The receipts that justify a release are in the same transaction as the release.
    pub(super) fn update_custody(&mut self) {
        if self.custody.outdated_streams.is_empty() {
            return;
        }
        let (mut released, mut returned, mut found) = (AliasSet::new(), AliasSet::new(), AliasSet::new());
        for stream in std::mem::take(&mut self.custody.outdated_streams) {
            let get_sequences = |set: &AliasSet| set.get_stream(stream).cloned().unwrap_or_default();
            let (held, custody) = (get_sequences(&self.holdings.held), get_sequences(&self.holdings.custody));
            let evidence = self.records.get_evidence(stream, &self.config.fleet);
            if self.role == Role::Robot && stream.source() != self.config.id {
                let unreceipted = (self.custody.unreceipted.remove_stream(stream) & held) - &evidence.receipted;
                self.custody.unreceipted.insert_stream(stream, unreceipted);
                continue;
            }
            let saved = if self.config.defect == Some(Defect::ReleaseAfterOneReceipt) {
                &evidence.receipted
            } else {
                &evidence.saved
            };
            released.insert_stream(stream, &custody & saved);
            found.insert_stream(stream, get_sequences(&self.custody.lost) & &evidence.receipted);
            let mut unsaved_cache = &held - saved - custody;
            if self.role == Role::Satellite {
                // A satellite hears no receipts for most of its cache, so it takes back only what it knew to be saved.
                unsaved_cache &= self.custody.saved.remove_stream(stream);
                self.custody.saved.insert_stream(stream, held & saved);
            }
            returned.insert_stream(stream, unsaved_cache);
        }
        if !found.is_empty() {
            self.custody.lost.remove_all(&found);
            for alias in found.iter() {
                self.custody.lost_id_prefixes.remove(&alias);
                self.persistence.write_entry(EntryKey::LostId(alias));
            }
            self.persistence.write_entry(EntryKey::Lost);
        }
        self.counters.released_count += released.len();
        self.release_custody(&released);
        self.holdings.set_classes(&returned, StorageClass::Custody);
        self.persistence.write_classes(&returned);
        if self.role == Role::Robot {
            self.update_leases(&returned);
        } else if !returned.is_empty() {
            self.sessions.values_mut().for_each(|session| session.needs_reconciliation = true);
        }
    }

    pub(super) fn release_custody(&mut self, aliases: &AliasSet) {
        if !aliases.is_empty() {
            self.holdings.set_classes(aliases, StorageClass::Cache);
            self.carrier.undelivered.remove_all(aliases);
            self.leases.handed_chunks.retain(|alias, _| !aliases.contains(*alias));
            self.persistence.write_classes(aliases);
            self.eviction.invalidate_exhaustion(StorageClass::Cache);
        }
    }

    /// Takes custody of a payload that is already here, because a peer offers it for custody.
    pub(super) fn take_custody(&mut self, alias: Alias) {
        let is_archived = self.role == Role::Station && self.holdings.held.contains(alias);
        if !is_archived && self.holdings.set_class(alias, StorageClass::Custody) {
            self.persistence.write_classes(&AliasSet::from_iter([alias]));
            self.review_custody(alias.stream);
            if let Some(item) = self.holdings.items.get(&alias).cloned() {
                self.forward_to_ground(&item);
            }
        }
    }

    pub(super) fn handle_corruption(&mut self, alias: Alias, size_bytes: u32) {
        if !self.holdings.contains(alias) {
            return;
        }
        self.counters.quarantined_count += 1;
        let (was_whole, was_custody) = (self.holdings.held.contains(alias), self.holdings.custody.contains(alias));
        let id_prefix = self.holdings.items.get(&alias).map(|item| item.id_prefix);
        match self.holdings.items.get(&alias) {
            Some(item) => self.index.remove(std::slice::from_ref(item)),
            None => self.index.retain(|candidate| candidate.alias() != alias),
        }
        self.holdings.remove(alias, size_bytes);
        self.carrier.undelivered.remove(alias);
        self.leases.handed_chunks.remove(&alias);
        for session in self.sessions.values_mut() {
            session.queue.cancelled.insert(alias);
            // A transfer counts as sent before its read fails.
            session.peer_holdings.remove(alias);
            session.has_sent_payload = false;
            session.relay.carried.remove(alias);
            (session.needs_flush, session.needs_reconciliation) = (true, true);
        }
        match self.role {
            Role::Robot if was_custody => {
                self.custody.lost.insert(alias);
                self.custody.lost_id_prefixes.extend(id_prefix.map(|id_prefix| (alias, id_prefix)));
                self.persistence.write_entry(EntryKey::LostId(alias));
                self.persistence.write_entry(EntryKey::Lost);
                self.review_custody(alias.stream);
            }
            Role::Station if was_whole => self.revoke_incarnations(),
            _ => {}
        }
    }
}
