//! Which state is durable: building transactions from what has changed, and restoring it at a start.

use std::sync::Arc;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, EncodedAliasSet, StreamId};
use cairn_model::fleet::Role;
use cairn_model::grid::Region;
use cairn_model::record::{Record, RecordKey};
use cairn_model::record_body::{EncodedTile, StoredIntent, StoredLease, StoredPosition, encode_region};
use cairn_model::storage::{RestoredState, Transaction};
use prost::Message as _;
use rustc_hash::FxHashSet;

use super::Node;
use super::leases::Lease;
use crate::driver::{Action, Intent, RequestError, RequestId};
use crate::record_table::HeardRecord;
use crate::timer::{Timer, has_elapsed};

/// Entries that can be recomputed or heard again wait this long for a transaction.
const DEFERRED_WRITE_MS: i64 = 300_000;
const RETRY_MS: i64 = 2000;

/// The key of a store entry. On disk it is a letter, then big-endian fields.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum EntryKey {
    Record(RecordKey),
    Intent(String),
    Lease(u64),
    Position,
    Lost,
    LostId(Alias),
    /// What a satellite has handed to a station and still has in custody.
    Delivered,
}

impl EntryKey {
    fn to_bytes(&self) -> Bytes {
        match self {
            Self::Record(key) => {
                [&[b'r', key.kind.0][..], &key.subject.to_be_bytes(), &key.author.0.to_be_bytes()].concat()
            }
            Self::Intent(name) => [b"i", name.as_bytes()].concat(),
            Self::Lease(lease_id) => [&b"l"[..], &lease_id.to_be_bytes()].concat(),
            Self::Position => b"p".to_vec(),
            Self::Delivered => b"d".to_vec(),
            Self::Lost => b"x".to_vec(),
            Self::LostId(alias) => [&b"y"[..], &alias.stream.0.to_be_bytes(), &alias.sequence.to_be_bytes()].concat(),
        }
        .into()
    }
}

/// What differs from the disk. A transaction takes its values from the node's state when it starts.
#[derive(Default)]
struct Changes {
    keys: FxHashSet<EntryKey>,
    reclassified: AliasSet,
    deletions: AliasSet,
    requests: Vec<RequestId>,
}

#[derive(Default)]
pub struct Persistence {
    pending: Changes,
    in_progress: Option<Changes>,
    is_urgent: bool,
    failed_at: Option<Timestamp>,
    deferred_timer: Timer,
}

impl Persistence {
    pub fn write_entry(&mut self, key: EntryKey) {
        self.write_entry_later(key);
        self.is_urgent = true;
    }

    /// Writes the entry with the next transaction, without starting one soon.
    pub fn write_entry_later(&mut self, key: EntryKey) {
        self.pending.keys.insert(key);
    }

    pub fn flush_entries(&mut self) {
        self.is_urgent |= !self.pending.keys.is_empty();
    }

    pub fn write_for_request(&mut self, request: RequestId, keys: impl IntoIterator<Item = EntryKey>) {
        self.pending.keys.extend(keys);
        self.pending.requests.push(request);
        self.is_urgent = true;
    }

    pub fn write_classes(&mut self, aliases: &AliasSet) {
        self.pending.reclassified.insert_all(aliases);
        self.is_urgent |= !aliases.is_empty();
    }

    pub fn delete_payload(&mut self, alias: Alias) {
        self.pending.deletions.insert(alias);
        self.is_urgent = true;
    }

    /// Deletes a payload that a late write may have recreated, in either class.
    pub fn delete_again(&mut self, alias: Alias) {
        self.pending.reclassified.insert(alias);
        self.delete_payload(alias);
    }

    pub fn defer_deletions(&mut self, aliases: &AliasSet) {
        if let Some(changes) = &mut self.in_progress {
            changes.deletions.remove_all(aliases);
        }
    }

    pub fn is_failing(&self) -> bool {
        self.failed_at.is_some()
    }
}

impl Node {
    pub(super) fn start_commit(&mut self) {
        let state = &mut self.persistence;
        let is_backing_off = state.pending.requests.is_empty()
            && state.failed_at.is_some_and(|time| !has_elapsed(self.now, time, RETRY_MS));
        if state.in_progress.is_some() || is_backing_off {
            return;
        }
        if !state.is_urgent
            && (state.pending.keys.is_empty() || !state.deferred_timer.poll(self.now, DEFERRED_WRITE_MS))
        {
            return;
        }
        state.is_urgent = false;
        let changes = std::mem::take(&mut state.pending);
        self.actions.push(Action::Commit(Transaction {
            entries: changes.keys.iter().map(|key| (key.to_bytes(), self.encode_entry(key))).collect(),
            to_cache: if self.role == Role::Station {
                changes.reclassified.intersection(&changes.deletions)
            } else {
                changes.reclassified.difference(&self.holdings.custody)
            },
            to_custody: changes.reclassified.intersection(&self.holdings.custody),
            deletions: changes.deletions.clone(),
            ..Transaction::default()
        }));
        self.persistence.in_progress = Some(changes);
    }

    pub(super) fn finish_commit(&mut self, is_durable: bool) {
        let state = &mut self.persistence;
        let Some(changes) = state.in_progress.take() else { return };
        let result = if is_durable { Ok(()) } else { Err(RequestError::SyncFailed) };
        self.actions
            .extend(changes.requests.into_iter().map(|request| Action::Completed { request, result: result.clone() }));
        state.failed_at = (!is_durable).then_some(self.now);
        if is_durable {
            changes
                .deletions
                .difference(&state.pending.deletions)
                .iter()
                .for_each(|alias| self.holdings.finish_deletion(alias));
        } else {
            state.pending.keys.extend(changes.keys);
            state.pending.reclassified.insert_all(&changes.reclassified);
            state.pending.deletions.insert_all(&changes.deletions);
            state.is_urgent = true;
        }
        self.resume_admissions();
    }

    pub(super) fn resume_deletions(&mut self, aliases: &AliasSet) {
        for alias in aliases.iter().filter(|alias| self.holdings.deleting.contains_key(alias)) {
            self.persistence.delete_payload(alias);
        }
    }

    fn encode_entry(&self, key: &EntryKey) -> Option<Bytes> {
        let bytes = match key {
            EntryKey::Record(key) => return Some(self.records.get(*key)?.record.as_bytes().clone()),
            EntryKey::Intent(name) => {
                let Intent { region, expected_at, expires_at, document, .. } = self.intents.by_name.get(name)?.clone();
                StoredIntent { tiles: encode_region(&region), expected_at, expires_at, document }.encode_to_vec()
            }
            EntryKey::Lease(lease_id) => self.leases.by_id.get(lease_id)?.to_stored().encode_to_vec(),
            EntryKey::Position => {
                let (reported_at, position) = self.intents.predictor.track.latest?;
                StoredPosition { reported_at, position }.encode_to_vec()
            }
            EntryKey::LostId(alias) => self.custody.lost_id_prefixes.get(alias)?.to_be_bytes().to_vec(),
            EntryKey::Delivered => {
                let whole = self.holdings.custody.intersection(&self.holdings.held);
                whole.difference(&self.carrier.undelivered).to_encoded().encode_to_vec()
            }
            EntryKey::Lost => self.custody.lost.to_encoded().encode_to_vec(),
        };
        Some(bytes.into())
    }

    /// Returns `None` for an entry of a later release, which stays on disk untouched.
    fn restore_entry(&mut self, key: &[u8], value: Bytes) -> Option<()> {
        match key.split_first()? {
            (b'r', _) => self.apply_record(HeardRecord {
                record: Record::parse(value).ok()?,
                heard_at: self.now,
                sender_role: None,
            }),
            (b'i', name) => {
                let name = String::from_utf8(name.to_vec()).ok()?;
                let StoredIntent { tiles, expected_at, expires_at, document } = StoredIntent::decode(value).ok()?;
                let region = Arc::new(Region { tiles: tiles.iter().map(EncodedTile::to_mask).collect() });
                self.intents.by_name.insert(name.clone(), Intent { name, region, expected_at, expires_at, document });
            }
            (b'l', lease_id) => {
                let mut lease = Lease::from_stored(&StoredLease::decode(value).ok()?);
                lease.aliases = lease.aliases.intersection(&self.holdings.custody);
                self.leases.by_id.insert(u64::from_be_bytes(lease_id.try_into().ok()?), lease);
            }
            (b'p', _) => {
                let stored = StoredPosition::decode(value).ok()?;
                if self.intents.predictor.track.latest.is_none_or(|(time, _)| time <= stored.reported_at) {
                    self.intents.predictor.record_position(&self.config.fleet, stored.reported_at, stored.position);
                }
            }
            (b'y', alias) => {
                let (stream, sequence) = alias.split_first_chunk()?;
                let (stream, sequence) =
                    (StreamId(u64::from_be_bytes(*stream)), u32::from_be_bytes(sequence.try_into().ok()?));
                self.custody
                    .lost_id_prefixes
                    .insert(Alias { stream, sequence }, u64::from_be_bytes(*value.first_chunk()?));
            }
            (b'd', _) => self.carrier.undelivered.remove_all(&EncodedAliasSet::decode(value).ok()?.to_set().ok()?),
            (b'x', _) => self.custody.lost = EncodedAliasSet::decode(value).ok()?.to_set().ok()?,
            _ => return None,
        }
        Some(())
    }

    pub(super) fn restore_state(&mut self, restored: RestoredState) {
        (self.holdings.held, self.holdings.custody) = (restored.held, restored.custody);
        self.holdings.held_bytes = restored.held_footprint_bytes;
        for partial in restored.partials {
            self.holdings.insert_chunks(&partial.item, partial.chunks, self.now);
        }
        let mut captures: Vec<_> =
            restored.items.iter().filter(|item| item.alias.stream.source() == self.config.id).collect();
        captures.sort_by_key(|item| item.effective_at);
        captures.into_iter().for_each(|item| {
            self.intents.predictor.record_position(&self.config.fleet, item.effective_at, item.position)
        });
        for item in restored.items {
            self.index.insert(&item, &self.config.fleet);
            self.holdings.insert_item(item);
        }
        if self.role == Role::Satellite {
            self.carrier.undelivered = self.holdings.custody.intersection(&self.holdings.held);
        }
        for (key, value) in restored.entries {
            self.restore_entry(&key, value);
        }
        match self.role {
            Role::Robot => {
                let unsent = self.holdings.custody.difference(&self.leases.collect_aliases(|_| true));
                self.holdings.iter_items(&unsent).for_each(|item| self.air_time.add_capture(item.size_bytes));
            }
            Role::Satellite => {}
            Role::Station => {
                self.holdings.unlist_archived();
                self.loader.unindexed = self.holdings.held.clone();
                self.start_incarnation();
            }
        }
        self.review_all_custody();
        self.update_custody();
    }
}
