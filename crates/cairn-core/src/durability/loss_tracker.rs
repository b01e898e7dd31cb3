//! What a robot or satellite has heard of the stations' losses, and which of its copies they can include (I8).
//!
//! A node has no receipts for most of its cache, so it cannot tell from them that a copy has become the last one. A
//! saved observation is at two stations or more, so it can be gone only after two stations have lost data. A revoked
//! station has lost everything.
//!
//! A loss that names no payloads includes everything that the node holds at its news. That set is durable, and a copy
//! leaves it only once it is saved or absent, so no clock ends its protection. Clocks decide only whether a later arrival
//! joins the set: while the station recovers, or for [`RECOVERY_CYCLES`]. Its sender had a copy after the loss.
//!
//! A node that has lost its records cannot date the losses of a station's history, and may have missed one that the station
//! does not know of. Each of those includes what the node holds, and no later arrival.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::claim::Incarnations;
use cairn_model::fleet::{Member, NodeId, Role};
use cairn_model::item::Item;
use cairn_model::record::{Record, RecordKind};
use cairn_model::sequence_set::SequenceSet;
use cairn_model::station_losses::StoredLosses;
use prost::Message as _;

use crate::context::Context;
use crate::records::spec::get_version_time;
use crate::records::table::RecordTable;

/// A station is presumed to have recovered this many cycles after the news of its loss, unless its record says otherwise.
pub const RECOVERY_CYCLES: i64 = 16;
/// A health record may be this much older than the news of a loss that arrives in the same pass.
const HEALTH_TOLERANCE_MS: i64 = 60_000;

/// Makes each loss recent that release 0.4.0 counted by the peers' clocks, so that the start includes the held copies.
fn migrate_times(stored: &mut StoredLosses, context: &Context) {
    for (station, time) in &mut stored.heard_at {
        let peer_time = stored.heard_differences_ms.get(station).map(|difference| time.saturating_sub(*difference));
        let is_recent = peer_time.is_some_and(|time| context.is_within_cycles(time, RECOVERY_CYCLES));
        if is_recent || stored.undated.contains(station) {
            *time = context.now;
        }
    }
}

/// What the incarnations records of one station say. Of records that conflict, any may be the later one.
#[derive(Default)]
struct StationRecords {
    /// The record that arrived last.
    latest: Incarnations,
    /// The latest time of a signature, on that station's clock.
    signed_at: Timestamp,
    named: AliasSet,
    is_recovering: bool,
    has_unheard_station: bool,
}

impl StationRecords {
    fn from_table(records: &RecordTable, latest: &Record) -> Self {
        let mut merged = Self { latest: decode_record(latest), ..Self::default() };
        for record in records.iter_versions(latest.key) {
            let body = decode_record(record);
            merged.signed_at = merged.signed_at.max(get_version_time(record.key.kind, record.version));
            let Some(history) = &body.history else { continue };
            merged.named.insert_all(&history.lost.to_set().unwrap_or_default());
            merged.is_recovering |= history.is_recovering;
            merged.has_unheard_station |= history.has_unheard_station.unwrap_or(body.is_recovering_from_loss());
        }
        merged
    }
}

#[derive(Default)]
pub struct LossTracker {
    records: BTreeMap<NodeId, StationRecords>,
    /// When this node last heard that a station had lost payloads which its record does not name, or had been revoked.
    heard_at: BTreeMap<NodeId, Timestamp>,
    /// The revoked stations whose revocations `heard_at` includes.
    revoked: BTreeSet<NodeId>,
    /// By station: the held copies that its loss can include, and that have not been saved since. This node's own id stands
    /// for the losses that it has forgotten together with its records.
    included: BTreeMap<NodeId, AliasSet>,
}

/// What one station may have lost, of the copies that arrive now.
struct StationLoss {
    station: NodeId,
    /// After an unnamed loss: the latest capture time that it can include.
    captured_before: Option<Timestamp>,
    named: AliasSet,
}

/// The losses from which the stations may not have recovered, at one time.
pub struct Exposure {
    now: Timestamp,
    losses: Vec<StationLoss>,
    /// When the news of the latest unnamed loss among `losses` arrived.
    heard_at: Option<Timestamp>,
    /// See [`cairn_model::claim::DiskHistory::has_unheard_station`].
    has_unheard_station: bool,
}

impl LossTracker {
    pub fn to_stored(&self, at_risk: &AliasSet) -> StoredLosses {
        let mut named = AliasSet::new();
        self.records.values().for_each(|records| named.insert_all(&records.named));
        StoredLosses {
            named: named.to_encoded(),
            heard_at: self.heard_at.iter().map(|(station, time)| (station.0.into(), *time)).collect(),
            revoked: self.revoked.iter().map(|station| station.0.into()).collect(),
            at_risk: at_risk.to_encoded(),
            included: self.included.iter().map(|(station, copies)| (station.0.into(), copies.to_encoded())).collect(),
            ..StoredLosses::default()
        }
    }

    pub fn restore_losses(&mut self, context: &Context, mut stored: StoredLosses) {
        migrate_times(&mut stored, context);
        let to_id = |station: u32| NodeId(station as u16);
        self.heard_at.extend(stored.heard_at.into_iter().map(|(station, time)| (to_id(station), time)));
        self.revoked.extend(stored.revoked.into_iter().map(to_id));
        for (station, copies) in stored.included {
            self.included.insert(to_id(station), copies.to_set().unwrap_or_default());
        }
    }

    /// Takes the incarnations records that were on the disk, whose losses the node has already acted on. Returns whether the
    /// node has others' payloads in `held` and no such record, as after the loss of its index.
    pub fn restore_records(&mut self, context: &Context, records: &RecordTable, held: &AliasSet) -> bool {
        let restored = records.iter_kind(RecordKind::INCARNATIONS);
        self.records.extend(restored.map(|record| (record.key.author, StationRecords::from_table(records, record))));
        let is_download = |(stream, _): &(StreamId, &SequenceSet)| stream.source() != context.id();
        let has_lost_records = self.records.is_empty() && held.iter_streams().any(|stream| is_download(&stream));
        for (stream, sequences) in held.iter_streams().filter(|stream| has_lost_records && is_download(stream)) {
            self.included.entry(context.id()).or_default().insert_stream(stream, sequences.clone());
        }
        has_lost_records
    }

    /// Takes the incarnations `record` that has just entered `records`, while the node has `held`. Returns whether it reports
    /// a further loss.
    pub fn insert_record(&mut self, records: &RecordTable, record: &Record, held: &AliasSet, now: Timestamp) -> bool {
        let station = record.key.author;
        let previous = self.records.insert(station, StationRecords::from_table(records, record));
        let StationRecords { latest: new, named, .. } = &self.records[&station];
        let has_named_loss = !named.difference(previous.as_ref().map_or(&AliasSet::new(), |it| &it.named)).is_empty();
        let previous = previous.map(|previous| previous.latest);
        // A wiped station names its earlier disk only once it has heard of that, and keeps its `loss_id`.
        let is_first_news = !self.heard_at.contains_key(&station);
        let has_recent_loss = match previous.as_ref().map(|previous| (previous, &previous.history, &new.history)) {
            // The time of an earlier loss is unknown, so it may be recent.
            None => !new.revoked.is_empty() || new.is_recovering_from_loss(),
            Some((_, Some(previous), Some(history))) => {
                previous.loss_id != history.loss_id || (is_first_news && new.is_recovering_from_loss())
            }
            Some((previous, ..)) => previous.get_current().is_some_and(|incarnation| !new.valid.contains(&incarnation)),
        };
        // A station ends its recovery without a payload whose receipts are gone too.
        let has_past_loss = !held.is_empty()
            && new.history.is_some()
            && !new.is_first_disk()
            && previous.is_none_or(|previous| is_first_news && previous.is_first_disk());
        if has_recent_loss {
            self.record_loss(station, held, now);
        } else if has_past_loss {
            self.included.insert(station, held.clone());
        }
        has_named_loss || has_recent_loss || has_past_loss
    }

    /// Takes the revoked stations from the manifest, while the node has `held`. Returns whether they have changed.
    ///
    /// A revocation's own time is no evidence: the station saves until the revocation reaches the others. So to a node
    /// that is new, or upgraded from release 0.3.0, every revocation of the fleet's history is news.
    pub fn update_revocations(&mut self, context: &Context, held: &AliasSet) -> bool {
        let revoked: BTreeSet<_> =
            iter_stations(context).filter(|(_, member)| member.is_revoked).map(|(station, _)| station).collect();
        for station in &revoked - &self.revoked {
            self.record_loss(station, held, context.now);
        }
        std::mem::replace(&mut self.revoked, revoked) != self.revoked
    }

    fn record_loss(&mut self, station: NodeId, held: &AliasSet, now: Timestamp) {
        self.heard_at.insert(station, now);
        self.included.insert(station, held.clone());
    }

    /// Adds each of `items` to the unnamed losses of `exposure` that can include it. Returns whether any was new to one.
    pub fn include_items<'a>(&mut self, exposure: &Exposure, items: impl Iterator<Item = &'a Arc<Item>>) -> bool {
        let mut has_added = false;
        for item in items {
            for loss in &exposure.losses {
                // A capture time in the future excludes no loss.
                if loss.captured_before.is_some_and(|time| item.captured_at <= time || item.captured_at > exposure.now)
                {
                    has_added |= self.included.entry(loss.station).or_default().insert(item.alias);
                }
            }
        }
        has_added
    }

    /// Forgets the copies that are not in `held`.
    pub fn remove_absent(&mut self, held: &AliasSet) {
        self.included.values_mut().for_each(|copies| *copies = copies.intersection(held));
        self.included.retain(|_, copies| !copies.is_empty());
    }

    /// Forgets the copies of `stream` that are not in `unsaved`. Returns whether there were any.
    pub fn retain_unsaved(&mut self, stream: StreamId, unsaved: &SequenceSet) -> bool {
        let mut has_removed = false;
        for copies in self.included.values_mut() {
            let sequences = copies.remove_stream(stream);
            has_removed |= !sequences.is_subset(unsaved);
            copies.insert_stream(stream, sequences & unsaved);
        }
        has_removed
    }

    /// Returns the members of `held` that some station may have lost.
    pub fn collect_included(&self, exposure: &Exposure, held: &AliasSet) -> AliasSet {
        let mut aliases = AliasSet::new();
        self.iter_sets(exposure).for_each(|(_, copies)| aliases.insert_all(&copies.intersection(held)));
        aliases
    }

    /// Returns the stations that may have lost the held copy of `alias`.
    pub fn collect_losing_stations(&self, exposure: &Exposure, alias: Alias) -> BTreeSet<NodeId> {
        self.iter_sets(exposure).filter(|(_, copies)| copies.contains(alias)).map(|(station, _)| station).collect()
    }

    /// Returns what each loss can include. A station appears twice if it has both a named and an unnamed loss.
    fn iter_sets<'a>(&'a self, exposure: &'a Exposure) -> impl Iterator<Item = (NodeId, &'a AliasSet)> {
        let unnamed = self.included.iter().map(|(station, copies)| (*station, copies));
        unnamed.chain(exposure.losses.iter().map(|loss| (loss.station, &loss.named)))
    }

    /// Returns whether a known loss can include a held copy or an arrival.
    pub fn has_loss(&self, context: &Context) -> bool {
        self.included.values().any(|copies| !copies.is_empty()) || self.compute_exposure(context).count_stations() > 0
    }

    /// Returns whether news of an unnamed loss has arrived within `cycle_count` cycles.
    pub fn has_loss_within(&self, context: &Context, cycle_count: i64) -> bool {
        self.heard_at.values().any(|time| context.is_within_cycles(*time, cycle_count))
    }

    pub fn compute_exposure(&self, context: &Context) -> Exposure {
        let mut exposure =
            Exposure { now: context.now, losses: Vec::new(), heard_at: None, has_unheard_station: false };
        for (station, member) in iter_stations(context) {
            let record = self.records.get(&station).filter(|_| !member.is_revoked);
            let is_recovering = record.is_some_and(|record| record.is_recovering);
            exposure.has_unheard_station |= record.is_some_and(|record| record.has_unheard_station);
            let heard_at = (self.heard_at.get(&station).copied())
                .filter(|time| is_recovering || context.is_within_cycles(*time, RECOVERY_CYCLES));
            // The later of two clocks, and a margin for the origin's, so that one slow clock excludes nothing.
            let signed_at = record.map_or(Timestamp::MIN, |record| record.signed_at);
            let captured_before = heard_at.map(|time| time.max(signed_at).saturating_add(context.cycle_ms()));
            let named = record.map(|record| record.named.clone()).unwrap_or_default();
            exposure.heard_at = exposure.heard_at.max(heard_at);
            if captured_before.is_some() || !named.is_empty() {
                exposure.losses.push(StationLoss { station, captured_before, named });
            }
        }
        exposure
    }
}

impl Exposure {
    pub fn count_stations(&self) -> usize {
        self.losses.len()
    }

    /// Returns how many stations may have lost a payload that the known losses of `station_count` stations can include.
    pub fn count_possible_losses(&self, station_count: usize) -> usize {
        station_count + usize::from(station_count > 0 && self.has_unheard_station)
    }

    /// Returns the sequences of `stream` that a station names as lost.
    pub fn collect_named(&self, stream: StreamId) -> SequenceSet {
        let named = self.losses.iter().filter_map(|loss| loss.named.get_stream(stream));
        named.fold(SequenceSet::new(), |union, sequences| union | sequences)
    }

    pub fn has_unnamed_loss(&self) -> bool {
        self.heard_at.is_some()
    }

    /// Returns whether this node has no health record that `station` signed after the latest unnamed loss. That station
    /// may have lost its data too, and cannot void its receipts while it is down.
    pub fn is_silent(&self, records: &RecordTable, station: NodeId) -> bool {
        self.heard_at.is_some_and(|heard_at| {
            records.get_singleton(RecordKind::HEALTH, station).is_none_or(|health| {
                let alive_at = get_version_time(RecordKind::HEALTH, health.record.version).min(health.received_at);
                alive_at < heard_at.saturating_sub(HEALTH_TOLERANCE_MS)
            })
        })
    }
}

/// Returns every station of the manifest, revoked or not.
fn iter_stations(context: &Context) -> impl Iterator<Item = (NodeId, &Member)> {
    (0..).map(NodeId).zip(&context.fleet().nodes).filter(|(_, member)| member.role == Role::Station)
}

fn decode_record(record: &Record) -> Incarnations {
    Incarnations::decode(record.body()).unwrap_or_default()
}
