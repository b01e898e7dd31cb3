//! What differs from the disk, and the one transaction in progress.
//!
//! A module that changes durable state marks the key of its *entry* here. The value is read from that module when the
//! next transaction starts, so many changes of one entry cost one write. A failed transaction is merged into the next.

use bytes::{Buf, Bytes};
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::fleet::NodeId;
use cairn_model::record::{RecordKey, RecordKind};
use cairn_model::station_losses::STATION_LOSSES_KEY;
use cairn_model::storage::RESTORED_KEY;
use rustc_hash::FxHashSet;

use crate::driver::RequestId;
use crate::timer::{Timer, has_elapsed};

/// Entries that can be recomputed or received again wait this long for a transaction.
const DEFERRED_WRITE_MS: i64 = 300_000;
/// The delay before a failed transaction is repeated, unless a client waits for it.
const RETRY_MS: i64 = 2000;
/// A transaction that takes this long is blocked.
const BLOCKED_COMMIT_MS: i64 = 180_000;

/// The key of a store entry. On disk it is a letter, then big-endian fields. Release 0.2.0 also wrote `t`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum EntryKey {
    Record(RecordKey),
    Intent(String),
    Lease(u64),
    Position,
    /// A robot's download budget, and what it has received.
    Downloads,
    /// Which of a robot's recent demands had each of its intents.
    IssuedDemands,
    /// A robot's own observations whose only known copy was corrupt.
    Lost,
    /// The id prefix of one of them.
    LostId(Alias),
    /// What a satellite has sent to a station and still has in custody.
    Delivered,
    /// What a robot carries for stranded robots and has not uploaded, its own handovers, and its last connection.
    Carried,
    /// The regions of a robot's last withdrawn intents.
    WithdrawnRegions,
    /// A station's last signing round, and the state of its recovery and of its restorations.
    Archive,
    /// The payloads of one stream that a station knows to exist, and lacks.
    Missing(StreamId),
    /// See [`cairn_model::station_losses`].
    StationLosses,
    /// The incarnations records that conflict with the highest versions.
    Conflicts,
    /// What a robot or satellite has lately been offered for relaying.
    RelayOffers,
    /// When a station received the node's health record, if that was dated in the future.
    HealthArrival(NodeId),
    /// A robot's recent entries and passes.
    FieldLog,
    /// See [`RESTORED_KEY`].
    Restored,
}

impl EntryKey {
    /// Returns the alias whose loss this entry records, if it is such an entry.
    pub fn get_lost_alias(&self) -> Option<Alias> {
        if let Self::LostId(alias) = self { Some(*alias) } else { None }
    }

    pub fn to_bytes(&self) -> Bytes {
        match self {
            Self::Record(key) => {
                [&[b'r', key.kind.0][..], &key.subject.to_be_bytes(), &key.author.0.to_be_bytes()].concat()
            }
            Self::Intent(name) => [b"i", name.as_bytes()].concat(),
            Self::Lease(lease_id) => [&b"l"[..], &lease_id.to_be_bytes()].concat(),
            Self::Position => b"p".to_vec(),
            Self::Downloads => b"B".to_vec(),
            Self::IssuedDemands => b"D".to_vec(),
            Self::Lost => b"x".to_vec(),
            Self::LostId(alias) => [&b"y"[..], &alias.stream.0.to_be_bytes(), &alias.sequence.to_be_bytes()].concat(),
            Self::Delivered => b"d".to_vec(),
            Self::Carried => b"K".to_vec(),
            Self::WithdrawnRegions => b"W".to_vec(),
            Self::Archive => b"a".to_vec(),
            Self::Missing(stream) => [&b"M"[..], &stream.0.to_be_bytes()].concat(),
            Self::StationLosses => STATION_LOSSES_KEY.to_vec(),
            Self::Conflicts => b"C".to_vec(),
            Self::RelayOffers => b"O".to_vec(),
            Self::FieldLog => b"F".to_vec(),
            Self::Restored => RESTORED_KEY.to_vec(),
            Self::HealthArrival(node) => [&b"h"[..], &node.0.to_be_bytes()].concat(),
        }
        .into()
    }

    /// Returns `None` for a key of a later release, whose entry stays on disk untouched.
    pub fn parse(mut bytes: &[u8]) -> Option<Self> {
        Some(match bytes.try_get_u8().ok()? {
            b'r' => Self::Record(RecordKey {
                kind: RecordKind(bytes.try_get_u8().ok()?),
                subject: bytes.try_get_u64().ok()?,
                author: NodeId(bytes.try_get_u16().ok()?),
            }),
            b'i' => Self::Intent(String::from_utf8(bytes.to_vec()).ok()?),
            b'l' => Self::Lease(bytes.try_get_u64().ok()?),
            b'p' => Self::Position,
            b'B' => Self::Downloads,
            b'D' => Self::IssuedDemands,
            b'x' => Self::Lost,
            b'y' => {
                Self::LostId(Alias { stream: StreamId(bytes.try_get_u64().ok()?), sequence: bytes.try_get_u32().ok()? })
            }
            b'd' => Self::Delivered,
            b'K' => Self::Carried,
            b'W' => Self::WithdrawnRegions,
            b'a' => Self::Archive,
            b'M' => Self::Missing(StreamId(bytes.try_get_u64().ok()?)),
            b'w' => Self::StationLosses,
            b'C' => Self::Conflicts,
            b'h' => Self::HealthArrival(NodeId(bytes.try_get_u16().ok()?)),
            b'O' => Self::RelayOffers,
            b'F' => Self::FieldLog,
            b'R' => Self::Restored,
            _ => return None,
        })
    }
}

/// The content of one transaction, without the values.
#[derive(Default)]
pub struct Changes {
    pub keys: FxHashSet<EntryKey>,
    /// Payloads whose storage class has changed.
    pub reclassified: AliasSet,
    pub deletions: AliasSet,
    /// The clients' requests that are answered when the transaction ends.
    requests: Vec<RequestId>,
}

/// What the end of a transaction has settled.
pub struct CommitOutcome {
    pub requests: Vec<RequestId>,
    /// Payloads that are no longer on disk.
    pub deleted: AliasSet,
}

#[derive(Default)]
pub struct Persistence {
    pending: Changes,
    in_progress: Option<Changes>,
    /// The incoming payloads that a station's disk has not accepted since the last tick.
    unwritten_payloads: AliasSet,
    /// When the latest transaction started.
    started_at: Timestamp,
    /// Whether `pending` has a change that must not wait for `deferred_timer`.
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

    /// Starts a transaction soon, for changes that a role adds to it.
    pub fn request_commit(&mut self) {
        self.is_urgent = true;
    }

    /// Starts a transaction soon if any entry waits for one.
    pub fn flush_entries(&mut self) {
        self.is_urgent |= !self.pending.keys.is_empty();
    }

    /// Writes the entries of `keys`, and then answers `request`.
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

    /// Notes that the driver has left `aliases` out of the transaction in progress.
    pub fn defer_deletions(&mut self, aliases: &AliasSet) {
        if let Some(changes) = &mut self.in_progress {
            changes.deletions.remove_all(aliases);
        }
    }

    /// Returns whether the last transaction failed.
    pub fn is_failing(&self) -> bool {
        self.failed_at.is_some()
    }

    pub fn record_unwritten_payload(&mut self, alias: Alias) {
        self.unwritten_payloads.insert(alias);
    }

    pub fn take_unwritten_payloads(&mut self) -> AliasSet {
        std::mem::take(&mut self.unwritten_payloads)
    }

    /// Returns whether the last transaction failed, or the one in progress is blocked.
    pub fn is_stalled(&self, now: Timestamp) -> bool {
        self.is_failing() || (self.in_progress.is_some() && has_elapsed(now, self.started_at, BLOCKED_COMMIT_MS))
    }

    /// Returns whether a transaction is due, and if so starts it.
    pub fn poll_commit(&mut self, now: Timestamp) -> bool {
        let is_backing_off =
            self.pending.requests.is_empty() && self.failed_at.is_some_and(|time| !has_elapsed(now, time, RETRY_MS));
        if self.in_progress.is_some() || is_backing_off {
            return false;
        }
        let is_due =
            self.is_urgent || (!self.pending.keys.is_empty() && self.deferred_timer.poll(now, DEFERRED_WRITE_MS));
        if is_due {
            (self.is_urgent, self.started_at) = (false, now);
            self.in_progress = Some(std::mem::take(&mut self.pending));
        }
        is_due
    }

    /// Returns the content of the transaction in progress.
    pub fn get_commit(&self) -> Option<&Changes> {
        self.in_progress.as_ref()
    }

    /// Returns `None` if no transaction was in progress.
    pub fn finish_commit(&mut self, is_durable: bool, now: Timestamp) -> Option<CommitOutcome> {
        let changes = self.in_progress.take()?;
        self.failed_at = (!is_durable).then_some(now);
        if is_durable {
            let deleted = changes.deletions.difference(&self.pending.deletions);
            return Some(CommitOutcome { requests: changes.requests, deleted });
        }
        tracing::debug!(entry_count = changes.keys.len(), "a transaction failed and will be repeated");
        self.pending.keys.extend(changes.keys);
        self.pending.reclassified.insert_all(&changes.reclassified);
        self.pending.deletions.insert_all(&changes.deletions);
        self.is_urgent = true;
        Some(CommitOutcome { requests: changes.requests, deleted: AliasSet::new() })
    }
}
