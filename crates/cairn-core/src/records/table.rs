//! The newest version of each record that this node has received or written.
//!
//! The table stores only records that its caller has authenticated. Demand and activity bodies, which plans read many
//! times, are decoded at most once. What receipts prove is the subject of [`crate::durability::ledger`].

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::OnceLock;

use bytes::{Buf as _, Bytes};
use cairn_model::Timestamp;
use cairn_model::alias::{AliasSet, StreamId};
use cairn_model::claim::Ancestry;
use cairn_model::claim::ArchiveSummary;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::record::{MAX_RECORD_BYTES, Record, RecordKey, RecordKind};
use cairn_model::record_body::{Activity, Demand};
use prost::Message;
use rustc_hash::FxHashMap;

use super::spec::{self, CLAIM_NONCE_BITS, Lifetime, RecordSpec, RobotRelevance};
use crate::context::Context;
use crate::entropy::Entropy;

/// A record of limited lifetime is dropped this many cycles after it was last received.
const RETENTION_CYCLES: i64 = 24;
/// A robot keeps the receipts of this many of its streams of which it holds nothing. It may download one of their
/// observations again, and without receipts would take custody of it until it has asked for them.
const MAX_UNHELD_OWN_STREAM_COUNT: usize = 64;
/// Bounds the conflicting incarnations records of one station.
const MAX_CONFLICT_COUNT: usize = 8;

/// New receipts and bookings only shorten a load, and each plan of a relaying link publishes a booking.
const STAGING_KINDS: [RecordKind; 3] = [RecordKind::DEMAND, RecordKind::RELAY_REQUEST, RecordKind::INCARNATIONS];

enum DecodedBody {
    Demand(Demand),
    Activity(Activity),
    Archive(ArchiveSummary),
}

pub struct ReceivedRecord {
    pub record: Record,
    pub received_at: Timestamp,
    /// `None` for a record written here or restored from disk.
    pub sender_role: Option<Role>,
    body: OnceLock<Option<Box<DecodedBody>>>,
}

impl ReceivedRecord {
    fn get_body(&self) -> Option<&DecodedBody> {
        let decode_body = || match self.record.key.kind {
            RecordKind::DEMAND => Demand::decode(self.record.body()).ok().map(DecodedBody::Demand),
            RecordKind::ACTIVITY => Activity::decode(self.record.body()).ok().map(DecodedBody::Activity),
            RecordKind::ARCHIVE => ArchiveSummary::decode(self.record.body()).ok().map(DecodedBody::Archive),
            _ => None,
        };
        self.body.get_or_init(|| decode_body().map(Box::new)).as_deref()
    }
}

#[derive(Debug, thiserror::Error)]
#[error("record {key:?} of {size_bytes} bytes exceeds the limit of {MAX_RECORD_BYTES}")]
pub struct RecordTooLarge {
    key: RecordKey,
    size_bytes: usize,
}

#[derive(Clone, PartialEq, prost::Message)]
struct StoredConflicts {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    records: Vec<Bytes>,
}

#[derive(Default)]
pub struct RecordTable {
    records: FxHashMap<RecordKey, ReceivedRecord>,
    /// The keys of `records`, for scans in order.
    keys: BTreeSet<RecordKey>,
    /// The incarnations records that conflict with a higher version in `records`, in the order of their arrival. See
    /// [`cairn_model::claim::Ancestry`].
    conflicts: Vec<ReceivedRecord>,
    /// The last version of each [`Lifetime::WhileRenewed`] record that has expired: at most one per node.
    expired_versions: FxHashMap<RecordKey, u64>,
    /// Counts the new versions.
    generation: u64,
    /// Counts those of them that can change what a robot is told.
    robot_generation: u64,
    /// Counts those of them that can change what is loaded onto a satellite.
    staging_generation: u64,
}

/// Returns the subjects of the receipts, leases and activity that concern `robot`.
pub fn get_robot_subjects(robot: NodeId) -> RangeInclusive<u64> {
    StreamId::new(robot, 0).0..=StreamId::new(robot, u64::MAX).0
}

/// Returns whether `record` makes `other`, which has the same key, unnecessary.
fn replaces_record(record: &Record, other: &Record) -> bool {
    if record.key.kind != RecordKind::INCARNATIONS || record.version <= other.version {
        return !other.is_newer_than(record);
    }
    Ancestry::from_record(record).replaces_record(other.version, &Ancestry::from_record(other))
}

impl RecordTable {
    /// Returns the highest version of `key`, and then those that conflict with it.
    pub fn iter_versions(&self, key: RecordKey) -> impl Iterator<Item = &Record> {
        let conflicts = self.iter_conflicts().filter(move |record| record.key == key);
        self.get(key).map(|received| &received.record).into_iter().chain(conflicts)
    }

    pub fn iter_conflicts(&self) -> impl Iterator<Item = &Record> {
        self.conflicts.iter().map(|received| &received.record)
    }

    /// Returns whether no record in the table equals or replaces `record`.
    pub fn is_new(&self, record: &Record) -> bool {
        !self.iter_versions(record.key).any(|held| replaces_record(held, record))
    }

    /// Returns the value of [`crate::persistence::EntryKey::Conflicts`].
    pub fn encode_conflicts(&self) -> Option<Bytes> {
        let records: Vec<_> = self.iter_conflicts().map(|record| record.as_bytes().clone()).collect();
        (!records.is_empty()).then(|| StoredConflicts { records }.encode_to_vec().into())
    }

    pub fn decode_conflicts(value: Bytes) -> impl Iterator<Item = Record> {
        StoredConflicts::decode(value)
            .unwrap_or_default()
            .records
            .into_iter()
            .filter_map(|bytes| Record::parse(bytes).ok())
    }

    pub fn get(&self, key: RecordKey) -> Option<&ReceivedRecord> {
        self.records.get(&key)
    }

    pub fn get_version(&self, key: RecordKey) -> Option<u64> {
        self.get(key).map(|received| received.record.version)
    }

    /// Returns the record of a kind that each author has one of.
    pub fn get_singleton(&self, kind: RecordKind, author: NodeId) -> Option<&ReceivedRecord> {
        self.get(RecordKey { kind, subject: 0, author })
    }

    pub fn get_demand(&self, robot: NodeId) -> Option<&Demand> {
        match self.get_singleton(RecordKind::DEMAND, robot)?.get_body()? {
            DecodedBody::Demand(demand) => Some(demand),
            _ => None,
        }
    }

    pub fn get_archive_summary(&self, station: NodeId) -> Option<&ArchiveSummary> {
        match self.get_singleton(RecordKind::ARCHIVE, station)?.get_body()? {
            DecodedBody::Archive(summary) => Some(summary),
            _ => None,
        }
    }

    /// Returns each robot's demand, by ascending robot.
    pub fn iter_demands(&self) -> impl Iterator<Item = (NodeId, &Demand)> {
        let robots = self.iter_kind(RecordKind::DEMAND).map(|record| record.key.author);
        robots.filter_map(|robot| Some((robot, self.get_demand(robot)?)))
    }

    /// Returns the newest activity record that any station has written for `robot`.
    pub fn find_activity_record(&self, robot: NodeId) -> Option<&Record> {
        self.iter_subjects(RecordKind::ACTIVITY, get_robot_subjects(robot)).max_by_key(|record| record.version)
    }

    /// Returns the body of [`Self::find_activity_record`], or an empty one.
    pub fn get_activity(&self, robot: NodeId) -> &Activity {
        static EMPTY: Activity =
            Activity { areas: Vec::new(), choice_weights: Vec::new(), demand_issued_at: None, uplink_price: None };
        match self.find_activity_record(robot).and_then(|record| self.records[&record.key].get_body()) {
            Some(DecodedBody::Activity(activity)) => activity,
            _ => &EMPTY,
        }
    }

    pub fn staging_generation(&self) -> u64 {
        self.staging_generation
    }

    /// Returns the records in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = &ReceivedRecord> {
        self.records.values().chain(&self.conflicts)
    }

    pub fn iter_subjects(&self, kind: RecordKind, subjects: RangeInclusive<u64>) -> impl Iterator<Item = &Record> {
        let first = RecordKey { kind, subject: *subjects.start(), author: NodeId(0) };
        let last = RecordKey { kind, subject: *subjects.end(), author: NodeId::OPERATOR };
        self.keys.range(first..=last).map(|key| &self.records[key].record)
    }

    pub fn iter_kind(&self, kind: RecordKind) -> impl Iterator<Item = &Record> {
        self.iter_subjects(kind, 0..=u64::MAX)
            .chain(self.iter_conflicts().filter(move |record| record.key.kind == kind))
    }

    /// Returns a number that changes whenever there may be something new to announce to a peer of `peer_role`.
    pub fn get_generation(&self, peer_role: Role) -> u64 {
        if peer_role == Role::Robot { self.robot_generation } else { self.generation }
    }

    /// Signs `body` in a version above every version of its key that this node has seen. It does not insert the record.
    pub fn sign_next_version(
        &self,
        context: &Context,
        entropy: &mut Entropy,
        key: RecordKey,
        body: &[u8],
    ) -> Result<Record, RecordTooLarge> {
        let previous_time = self.get_version(key).map_or(0, |version| spec::get_version_time(key.kind, version));
        let mut version = context.now.max(previous_time.saturating_add(1)).max(0) as u64;
        if RecordSpec::for_kind(key.kind).is_custody_claim {
            version = version << CLAIM_NONCE_BITS | entropy.generate_nonce() >> (u64::BITS - CLAIM_NONCE_BITS);
        }
        let record = Record::sign(key, version, body, &*context.config.signer);
        let size_bytes = record.as_bytes().len();
        if size_bytes > MAX_RECORD_BYTES { Err(RecordTooLarge { key, size_bytes }) } else { Ok(record) }
    }

    /// Inserts a version that peers should learn of.
    pub fn insert_record(&mut self, context: &Context, record: Record, sender_role: Option<Role>) {
        self.generation += 1;
        self.staging_generation += u64::from(STAGING_KINDS.contains(&record.key.kind));
        self.robot_generation += u64::from(match RecordSpec::for_kind(record.key.kind).robot_relevance {
            RobotRelevance::Always => true,
            RobotRelevance::IfPostdated => spec::is_postdated(context, &record),
            RobotRelevance::Never => false,
        });
        self.insert_unannounced(context, record, sender_role);
    }

    /// As [`Self::insert_record`], for a version that this node is about to replace with one of its own.
    pub fn insert_unannounced(&mut self, context: &Context, record: Record, sender_role: Option<Role>) {
        let key = record.key;
        let received = ReceivedRecord { record, received_at: context.now, sender_role, body: OnceLock::new() };
        let Some(highest) = self.records.get_mut(&key) else {
            self.records.insert(key, received);
            self.keys.insert(key);
            return;
        };
        let lower = if received.record.version >= highest.record.version {
            std::mem::replace(highest, received)
        } else {
            received
        };
        if key.kind == RecordKind::INCARNATIONS {
            self.update_conflicts(lower);
        }
    }

    /// Keeps `added`, which is not the highest version of its key, and the earlier conflicts, unless they are replaced.
    fn update_conflicts(&mut self, added: ReceivedRecord) {
        let key = added.record.key;
        let is_new = self.is_new(&added.record);
        let mut conflicts: Vec<_> = self.conflicts.extract_if(.., |held| held.record.key == key).collect();
        conflicts.retain(|held| !replaces_record(&self.records[&key].record, &held.record));
        if is_new {
            conflicts.retain(|held| !replaces_record(&added.record, &held.record));
            conflicts.push(added);
        }
        self.conflicts.extend(conflicts.drain(conflicts.len().saturating_sub(MAX_CONFLICT_COUNT)..));
    }

    /// Returns the value of [`crate::persistence::EntryKey::HealthArrival`]: the record's version, and its arrival.
    pub fn encode_health_arrival(&self, node: NodeId) -> Option<Bytes> {
        let received = self.get_singleton(RecordKind::HEALTH, node)?;
        Some([received.record.version.to_be_bytes(), received.received_at.to_be_bytes()].concat().into())
    }

    /// The inverse, once the records are restored. A start would otherwise make such a report look new.
    pub fn restore_health_arrival(&mut self, node: NodeId, mut value: Bytes) {
        if let Some(received) = self.records.get_mut(&RecordKey { kind: RecordKind::HEALTH, subject: 0, author: node })
            && value.try_get_u64() == Ok(received.record.version)
            && let Ok(received_at) = value.try_get_i64()
        {
            received.received_at = received.received_at.min(received_at);
        }
    }

    /// Notes that a peer still spreads the record.
    pub fn refresh_record(&mut self, key: RecordKey, now: Timestamp) {
        self.records.entry(key).and_modify(|received| received.received_at = now);
    }

    /// Returns whether this node refuses the version because of its age.
    pub fn has_expired(&self, context: &Context, key: RecordKey, version: u64) -> bool {
        spec::has_expired(context, key.kind, version) || self.expired_versions.get(&key) == Some(&version)
    }

    pub fn remove_record(&mut self, key: RecordKey) {
        self.records.remove(&key);
        self.keys.remove(&key);
        self.records.shrink_to(4 * self.records.len());
    }

    /// Returns the latest streams of this robot that it has receipts for, and holds nothing of.
    fn collect_unheld_own_streams(&self, context: &Context, held: &AliasSet) -> BTreeSet<u64> {
        let receipts = self.iter_subjects(RecordKind::RECEIPT, get_robot_subjects(context.id()));
        let mut unheld: Vec<_> =
            receipts.filter(|record| held.get_stream(StreamId(record.key.subject)).is_none()).collect();
        unheld.sort_by_key(|record| std::cmp::Reverse(record.version));
        let mut streams = BTreeSet::new();
        for record in unheld {
            if streams.len() < MAX_UNHELD_OWN_STREAM_COUNT {
                streams.insert(record.key.subject);
            }
        }
        streams
    }

    /// Removes the records whose [`Lifetime`] has ended on a node that holds `held`, and returns their keys.
    pub fn remove_expired(&mut self, context: &Context, held: &AliasSet) -> Vec<RecordKey> {
        let kept_streams = self.collect_unheld_own_streams(context, held);
        let has_expired = |received: &&ReceivedRecord| {
            let Record { key, version, .. } = received.record;
            let is_old = !context.is_within_cycles(received.received_at, RETENTION_CYCLES);
            // A restart resets `received_at`, and some nodes restart more often than the retention lasts.
            let has_old_version =
                !context.is_within_cycles(spec::get_version_time(key.kind, version), RETENTION_CYCLES);
            match RecordSpec::for_kind(key.kind).lifetime {
                Lifetime::Permanent => false,
                Lifetime::WhileRecent => !spec::is_recent(context, key.kind, version),
                Lifetime::LimitedOnSatellites => is_old && context.role == Role::Satellite,
                Lifetime::WhileRenewed => {
                    // An old version may come from a slow clock. Its author then keeps sending new ones.
                    let is_silent = !context.is_within_cycles(received.received_at, spec::RECENT_CYCLES);
                    key.author != context.id() && (is_old || (has_old_version && is_silent))
                }
                Lifetime::WhileStreamIsHeld => {
                    (is_old || (has_old_version && received.sender_role.is_none()))
                        && context.role != Role::Station
                        && held.get_stream(StreamId(key.subject)).is_none()
                        && !kept_streams.contains(&key.subject)
                }
                Lifetime::WithReceipts => is_old && context.role != Role::Station,
            }
        };
        let mut keys: BTreeSet<_> = self.iter().filter(has_expired).map(|received| received.record.key).collect();
        // A receipt that expires by its version may still be live at its author, unlike one that nobody announces.
        let is_early = |key: &&RecordKey| {
            key.kind == RecordKind::RECEIPT && context.is_within_cycles(self.records[key].received_at, RETENTION_CYCLES)
        };
        let summaries =
            keys.iter().filter(is_early).filter_map(|key| self.get_singleton(RecordKind::ARCHIVE, key.author));
        keys.extend(Vec::from_iter(summaries.map(|received| received.record.key)));
        for &key in &keys {
            if RecordSpec::for_kind(key.kind).lifetime == Lifetime::WhileRenewed {
                self.expired_versions.insert(key, self.records[&key].record.version);
            }
            self.remove_record(key);
        }
        keys.into_iter().collect()
    }
}
