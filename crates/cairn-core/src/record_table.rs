//! The newest version of each record that a node has heard, and what its receipts prove.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use cairn_model::Timestamp;
use cairn_model::alias::{AliasSet, StreamId};
use cairn_model::fleet::{Fleet, NodeId, Role};
use cairn_model::record::{Record, RecordKey, RecordKind};
use cairn_model::record_body::{Incarnations, Receipt};
use prost::Message;
use roaring::{MultiOps, RoaringBitmap};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

pub struct HeardRecord {
    pub record: Record,
    pub heard_at: Timestamp,
    /// `None` for a record written here or restored from disk.
    pub sender_role: Option<Role>,
}

/// What the unrevoked receipts of one stream prove.
#[derive(Default)]
pub struct Evidence {
    /// Sequences with at least one receipt.
    pub receipted: RoaringBitmap,
    /// Sequences with receipts from at least two stations.
    pub saved: RoaringBitmap,
    /// Sequences with receipts from at least three stations.
    pub redundant: RoaringBitmap,
    /// A few stations whose receipts together prove `receipted` and `saved`.
    pub witnesses: SmallVec<[NodeId; 8]>,
    /// The decoded receipts that prove all three sets. The others add nothing.
    contributions: Vec<(NodeId, RoaringBitmap)>,
    /// The stations whose receipts have changed since.
    changed_stations: SmallVec<[NodeId; 8]>,
}

impl Evidence {
    fn from_receipts(mut receipts: Vec<(NodeId, RoaringBitmap)>) -> Self {
        receipts.sort_by_cached_key(|(_, sequences)| std::cmp::Reverse(sequences.len()));
        let (mut evidence, mut counts) = (Self::default(), (0, 0));
        for (station, sequences) in receipts {
            if sequences.len() <= counts.1 && sequences.is_subset(&evidence.redundant) {
                continue;
            }
            evidence.redundant |= &evidence.saved & &sequences;
            evidence.saved |= &evidence.receipted & &sequences;
            evidence.receipted |= &sequences;
            let previous = std::mem::replace(
                &mut counts,
                (evidence.receipted.len() + evidence.saved.len(), evidence.redundant.len()),
            );
            evidence.witnesses.extend((counts.0 != previous.0).then_some(station));
            evidence.contributions.extend((counts != previous).then_some((station, sequences)));
        }
        evidence
    }
}

#[derive(Default)]
pub struct RecordTable {
    records: FxHashMap<RecordKey, HeardRecord>,
    /// The keys of `records`, for scans in order.
    keys: BTreeSet<RecordKey>,
    /// The incarnations that the newest record of each station lists, less those that any record has revoked.
    valid: BTreeMap<NodeId, BTreeSet<u64>>,
    revoked: BTreeSet<(NodeId, u64)>,
    /// Computed on demand: a station hears far more receipts than it reads.
    evidence: FxHashMap<StreamId, Evidence>,
}

/// Returns the subjects of the receipts and leases that concern `robot`.
pub fn get_robot_subjects(robot: NodeId) -> RangeInclusive<u64> {
    StreamId::new(robot, 0).0..=StreamId::new(robot, u64::MAX).0
}

impl RecordTable {
    pub fn get(&self, key: RecordKey) -> Option<&HeardRecord> {
        self.records.get(&key)
    }

    pub fn get_version(&self, key: RecordKey) -> Option<u64> {
        self.get(key).map(|heard| heard.record.version)
    }

    /// Returns the record of a kind that each author has one of.
    pub fn get_singleton(&self, kind: RecordKind, author: NodeId) -> Option<&HeardRecord> {
        self.get(RecordKey { kind, subject: 0, author })
    }

    pub fn decode_singleton<Body: Message + Default>(&self, kind: RecordKind, author: NodeId) -> Option<Body> {
        Body::decode(self.get_singleton(kind, author)?.record.body()).ok()
    }

    /// Returns the records in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = &HeardRecord> {
        self.records.values()
    }

    pub fn iter_subjects(&self, kind: RecordKind, subjects: RangeInclusive<u64>) -> impl Iterator<Item = &Record> {
        let first = RecordKey { kind, subject: *subjects.start(), author: NodeId(0) };
        let last = RecordKey { kind, subject: *subjects.end(), author: NodeId::OPERATOR };
        self.keys.range(first..=last).map(|key| &self.records[key].record)
    }

    pub fn iter_kind(&self, kind: RecordKind) -> impl Iterator<Item = &Record> {
        self.iter_subjects(kind, 0..=u64::MAX)
    }

    pub fn find_activity(&self, robot: NodeId) -> Option<&Record> {
        self.iter_subjects(RecordKind::ACTIVITY, get_robot_subjects(robot)).max_by_key(|record| record.version)
    }

    pub fn insert(&mut self, heard: HeardRecord) {
        let key = heard.record.key;
        if key.kind == RecordKind::RECEIPT {
            if let Some(Evidence { changed_stations, .. }) = self.evidence.get_mut(&StreamId(key.subject)) {
                changed_stations.extend((!changed_stations.contains(&key.author)).then_some(key.author));
            }
        } else if key.kind == RecordKind::INCARNATIONS {
            let Incarnations { valid, revoked } = Incarnations::decode(heard.record.body()).unwrap_or_default();
            self.revoked.extend(revoked.into_iter().map(|incarnation| (key.author, incarnation)));
            let valid = valid.into_iter().filter(|incarnation| !self.revoked.contains(&(key.author, *incarnation)));
            self.valid.insert(key.author, valid.collect());
            self.invalidate_evidence();
        }
        if self.records.insert(key, heard).is_none() {
            self.keys.insert(key);
        }
    }

    /// Notes that a peer still spreads the record.
    pub fn refresh_record(&mut self, key: RecordKey, now: Timestamp) {
        self.records.entry(key).and_modify(|heard| heard.heard_at = now);
    }

    pub fn remove(&mut self, key: RecordKey) {
        self.records.remove(&key);
        self.keys.remove(&key);
        self.evidence.remove(&StreamId(key.subject));
    }

    pub fn invalidate_evidence(&mut self) {
        self.evidence.clear();
    }

    /// Returns the sequences of a receipt, unless it is malformed or its incarnation is not known to be valid.
    pub fn decode_receipt(&self, record: &Record) -> Option<RoaringBitmap> {
        let receipt = Receipt::decode(record.body()).ok()?;
        if !self.valid.get(&record.key.author)?.contains(&receipt.incarnation) {
            return None;
        }
        receipt.sequences.to_bitmap().ok()
    }

    /// Returns the valid receipts of `stream`, at most one per station.
    pub fn list_receipts(&self, stream: StreamId, fleet: &Fleet) -> Vec<(NodeId, RoaringBitmap)> {
        self.decode_receipts(self.iter_subjects(RecordKind::RECEIPT, stream.0..=stream.0), fleet)
    }

    fn decode_receipts<'a>(
        &self,
        records: impl Iterator<Item = &'a Record>,
        fleet: &Fleet,
    ) -> Vec<(NodeId, RoaringBitmap)> {
        records
            .filter(|record| fleet.get_role(record.key.author) == Some(Role::Station))
            .filter_map(|record| Some((record.key.author, self.decode_receipt(record)?)))
            .collect()
    }

    /// Returns everything that the stations selected by `is_selected` have valid receipts for.
    pub fn collect_receipted(&self, is_selected: impl Fn(NodeId) -> bool) -> AliasSet {
        let mut aliases = AliasSet::new();
        for record in self.iter_kind(RecordKind::RECEIPT).filter(|record| is_selected(record.key.author)) {
            aliases.insert_stream(StreamId(record.key.subject), self.decode_receipt(record).unwrap_or_default());
        }
        aliases
    }

    pub fn get_evidence(&mut self, stream: StreamId, fleet: &Fleet) -> &Evidence {
        if self.evidence.get(&stream).is_none_or(|previous| !previous.changed_stations.is_empty()) {
            let updated = self.evidence.remove(&stream).and_then(|previous| {
                let to_key = |&author| RecordKey { kind: RecordKind::RECEIPT, subject: stream.0, author };
                let changed = previous.changed_stations.iter().map(|station| &self.records[&to_key(station)].record);
                let mut receipts = previous.contributions;
                receipts.retain(|(station, _)| !previous.changed_stations.contains(station));
                receipts.extend(self.decode_receipts(changed, fleet));
                let evidence = Evidence::from_receipts(receipts);
                // The other receipts are subsets of `previous.redundant`, so they matter only if a receipt has shrunk.
                previous.redundant.is_subset(&evidence.redundant).then_some(evidence)
            });
            let evidence = updated.unwrap_or_else(|| Evidence::from_receipts(self.list_receipts(stream, fleet)));
            self.evidence.insert(stream, evidence);
        }
        &self.evidence[&stream]
    }

    /// Returns the members of `aliases` that lack a receipt from some station.
    pub fn filter_unreplicated(&self, aliases: &AliasSet, fleet: &Fleet) -> AliasSet {
        let (station_count, mut unreplicated) = (fleet.iter_role(Role::Station).count(), AliasSet::new());
        for (stream, sequences) in aliases.iter_streams() {
            let receipts = Some(self.list_receipts(stream, fleet)).filter(|receipts| receipts.len() == station_count);
            let replicated = receipts.into_iter().flatten().map(|(_, sequences)| sequences).intersection();
            unreplicated.insert_stream(stream, sequences - replicated);
        }
        unreplicated
    }

    /// Returns the members of `aliases` that lack receipts from two stations.
    pub fn filter_unsaved(&mut self, aliases: &AliasSet, fleet: &Fleet) -> AliasSet {
        let mut unsaved = AliasSet::new();
        for (stream, sequences) in aliases.iter_streams() {
            unsaved.insert_stream(stream, sequences - &self.get_evidence(stream, fleet).saved);
        }
        unsaved
    }
}
