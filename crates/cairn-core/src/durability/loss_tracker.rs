//! What a robot or satellite has heard of the stations' losses, and which of its copies they can include (I8).
//!
//! A node has no receipts for most of its cache, so it cannot tell from them that a copy has become the last one. A
//! saved observation is at two stations or more, so it can be gone only after two stations have lost data. A revoked
//! station has lost everything.
//!
//! A loss that names no payloads includes everything that the node holds at its news. That set is durable, and a copy
//! leaves it only once it is saved or absent, so no clock ends its protection. Clocks decide only whether a later arrival
//! joins the set: while the station recovers, or for [`RECOVERY_CYCLES`]. Its sender had a copy after the loss.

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

#[derive(Default)]
pub struct LossTracker {
    /// The newest incarnations record of each station, and the time of its signature on that station's clock.
    records: BTreeMap<NodeId, (Incarnations, Timestamp)>,
    /// When this node last heard that a station had lost payloads which its record does not name, or had been revoked.
    heard_at: BTreeMap<NodeId, Timestamp>,
    /// The revoked stations whose revocations `heard_at` includes.
    revoked: BTreeSet<NodeId>,
    /// By member of `heard_at`: the held copies that its loss can include, and that have not been saved since.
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
}

impl LossTracker {
    pub fn to_stored(&self, at_risk: &AliasSet) -> StoredLosses {
        let mut named = AliasSet::new();
        self.records.values().for_each(|(record, _)| named.insert_all(&decode_lost(record)));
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

    /// Takes the incarnations records that were on the disk, whose losses the node has already acted on.
    pub fn restore_records(&mut self, records: &RecordTable) {
        let restored = records.iter_kind(RecordKind::INCARNATIONS);
        self.records.extend(restored.map(|record| (record.key.author, decode_record(record))));
    }

    /// Takes a station's newest incarnations `record`, while the node has `held`. Returns whether it reports a further loss.
    pub fn insert_record(&mut self, record: &Record, held: &AliasSet, now: Timestamp) -> bool {
        let station = record.key.author;
        let (new, signed_at) = decode_record(record);
        let Some((previous, _)) = self.records.insert(station, (new.clone(), signed_at)) else {
            // The time of an earlier loss is unknown, so it may be recent.
            let has_earlier_loss = !new.revoked.is_empty() || new.is_recovering_from_loss();
            if has_earlier_loss {
                self.record_loss(station, held, now);
            }
            return has_earlier_loss;
        };
        // A wiped station names its earlier disk only once it has heard of that, and keeps its `loss_id`.
        let has_unheard_loss = new.is_recovering_from_loss() && !self.heard_at.contains_key(&station);
        let has_unnamed_loss = match (&previous.history, &new.history) {
            (Some(previous), Some(new)) => previous.loss_id != new.loss_id || has_unheard_loss,
            _ => previous.get_current().is_some_and(|incarnation| !new.valid.contains(&incarnation)),
        };
        if has_unnamed_loss {
            self.record_loss(station, held, now);
        }
        has_unnamed_loss || !decode_lost(&new).difference(&decode_lost(&previous)).is_empty()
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
        let mut exposure = Exposure { now: context.now, losses: Vec::new(), heard_at: None };
        for (station, member) in iter_stations(context) {
            let record = self.records.get(&station).filter(|_| !member.is_revoked);
            let history = record.and_then(|(record, _)| record.history.as_ref());
            let is_recovering = history.is_some_and(|history| history.is_recovering);
            let heard_at = (self.heard_at.get(&station).copied())
                .filter(|time| is_recovering || context.is_within_cycles(*time, RECOVERY_CYCLES));
            // The later of two clocks, and a margin for the origin's, so that one slow clock excludes nothing.
            let signed_at = record.map_or(Timestamp::MIN, |(_, signed_at)| *signed_at);
            let captured_before = heard_at.map(|time| time.max(signed_at).saturating_add(context.cycle_ms()));
            let named = record.map(|(record, _)| decode_lost(record)).unwrap_or_default();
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

fn decode_record(record: &Record) -> (Incarnations, Timestamp) {
    (Incarnations::decode(record.body()).unwrap_or_default(), get_version_time(record.key.kind, record.version))
}

fn decode_lost(record: &Incarnations) -> AliasSet {
    record.history.as_ref().and_then(|history| history.lost.to_set().ok()).unwrap_or_default()
}
