//! What a robot or satellite has heard of the stations' losses, and which of its cached copies they endanger (I8).
//!
//! A node has no receipts for most of its cache, so it cannot tell from them that a copy has become the last one. A
//! saved observation is at two stations or more, so it can be gone only after two stations have lost data.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::claim::Incarnations;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::Item;
use cairn_model::record::{Record, RecordKind};
use prost::Message as _;

use crate::context::Context;
use crate::records::table::RecordTable;

/// A station is presumed to have recovered this many cycles after the news of its loss, unless its record says otherwise.
pub const RECOVERY_CYCLES: i64 = 16;
/// An observation of this age has reached every station, so it survives while any station has lost nothing.
const REPLICATION_CYCLES: i64 = 8;

#[derive(Clone, PartialEq, prost::Message)]
struct StoredLosses {
    #[prost(btree_map = "uint32, int64", tag = "1")]
    heard_at: BTreeMap<u32, Timestamp>,
}

#[derive(Default)]
pub struct LossWatch {
    /// The newest incarnations record of each station.
    records: BTreeMap<NodeId, Incarnations>,
    /// When this node last heard that a station had lost payloads which its record does not name.
    heard_at: BTreeMap<NodeId, Timestamp>,
}

/// The known losses of the active stations at one time.
pub struct Exposure {
    station_count: usize,
    unnamed_count: usize,
    /// The named losses of each other station.
    named: Vec<AliasSet>,
    /// Observations from before this time have reached every station.
    replicated_before: Timestamp,
}

impl LossWatch {
    pub fn encode_entry(&self) -> Vec<u8> {
        let heard_at = self.heard_at.iter().map(|(station, time)| (station.0.into(), *time)).collect();
        StoredLosses { heard_at }.encode_to_vec()
    }

    pub fn restore_entry(&mut self, value: &[u8]) {
        let stored = StoredLosses::decode(value).unwrap_or_default();
        self.heard_at.extend(stored.heard_at.into_iter().map(|(station, time)| (NodeId(station as u16), time)));
    }

    /// Takes the incarnations records that were on the disk, whose losses the node has already acted on.
    pub fn restore_records(&mut self, records: &RecordTable) {
        let decode_record =
            |record: &Record| (record.key.author, Incarnations::decode(record.body()).unwrap_or_default());
        self.records.extend(records.iter_kind(RecordKind::INCARNATIONS).map(decode_record));
    }

    /// Takes a station's newest incarnations `record`. Returns whether it reports a further loss, after which the caller
    /// persists [`Self::encode_entry`].
    pub fn insert_record(&mut self, record: &Record, now: Timestamp) -> bool {
        let station = record.key.author;
        let new = Incarnations::decode(record.body()).unwrap_or_default();
        let Some(previous) = self.records.insert(station, new.clone()) else {
            // The time of an earlier loss is unknown, so it may be recent.
            let has_earlier_loss = !new.revoked.is_empty();
            self.heard_at.extend(has_earlier_loss.then_some((station, now)));
            return has_earlier_loss;
        };
        let has_unnamed_loss = match (&previous.history, &new.history) {
            (Some(previous), Some(new)) => previous.loss_id != new.loss_id,
            _ => previous.get_current().is_some_and(|incarnation| !new.valid.contains(&incarnation)),
        };
        if has_unnamed_loss {
            self.heard_at.insert(station, now);
        }
        has_unnamed_loss || !decode_lost(&new).difference(&decode_lost(&previous)).is_empty()
    }

    /// Returns whether news of an unnamed loss has arrived within `cycle_count` cycles.
    pub fn has_loss_within(&self, context: &Context, cycle_count: i64) -> bool {
        self.heard_at.values().any(|time| context.is_within_cycles(*time, cycle_count))
    }

    pub fn compute_exposure(&self, context: &Context) -> Exposure {
        let replicated_before = context.now - REPLICATION_CYCLES * context.cycle_ms();
        let mut exposure = Exposure { station_count: 0, unnamed_count: 0, named: Vec::new(), replicated_before };
        for station in context.fleet().iter_role(Role::Station) {
            exposure.station_count += 1;
            let history = self.records.get(&station).and_then(|record| record.history.as_ref());
            let is_recovering = history.is_some_and(|history| history.is_recovering);
            if self
                .heard_at
                .get(&station)
                .is_some_and(|time| is_recovering || context.is_within_cycles(*time, RECOVERY_CYCLES))
            {
                exposure.unnamed_count += 1;
            } else {
                exposure.named.extend(self.records.get(&station).map(decode_lost).filter(|lost| !lost.is_empty()));
            }
        }
        exposure
    }
}

impl Exposure {
    pub fn has_loss(&self) -> bool {
        self.unnamed_count > 0 || !self.named.is_empty()
    }

    /// Returns the aliases of those `items` that some station may have lost.
    pub fn collect_suspect<'a>(&self, items: impl Iterator<Item = &'a Arc<Item>>) -> AliasSet {
        items.filter(|item| self.count_losses(item) > 0).map(|item| item.alias).collect()
    }

    /// Returns the aliases of those `items` that every station which held them may have lost.
    pub fn collect_endangered<'a>(&self, items: impl Iterator<Item = &'a Arc<Item>>) -> AliasSet {
        let is_endangered = |item: &&Arc<Item>| {
            let loss_count = self.count_losses(item);
            loss_count >= self.station_count.max(1) || (loss_count >= 2 && item.captured_at >= self.replicated_before)
        };
        items.filter(is_endangered).map(|item| item.alias).collect()
    }

    fn count_losses(&self, item: &Item) -> usize {
        self.unnamed_count + self.named.iter().filter(|lost| lost.contains(item.alias)).count()
    }
}

fn decode_lost(record: &Incarnations) -> AliasSet {
    record.history.as_ref().and_then(|history| history.lost.to_set().ok()).unwrap_or_default()
}
