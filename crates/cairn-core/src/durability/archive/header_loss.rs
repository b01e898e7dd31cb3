//! What a station keeps on its disk about losses and changes of membership. `station/horizons.rs` has the rules.

use std::collections::BTreeSet;

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;

/// Which headers a station may lack, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, prost::Enumeration)]
#[repr(i32)]
pub enum HeaderLoss {
    None = 0,
    /// Only those that are older than the retention.
    History = 1,
    All = 2,
}

impl HeaderLoss {
    /// A value of a later release reads as [`Self::All`].
    pub fn decode_value(value: i32) -> Self {
        Self::try_from(value).unwrap_or(Self::All)
    }
}

/// Of the headers that a revoked station had saved and another still has, the holder of this entry lacks at most `remaining`.
#[derive(Clone, Copy, PartialEq, Eq, Hash, prost::Message)]
pub struct SettledRevocation {
    #[prost(uint32, tag = "1")]
    pub station: u32,
    /// See [`cairn_model::fleet::Retractions::revocation_numbers`].
    #[prost(uint64, tag = "2")]
    pub number: u64,
    #[prost(enumeration = "HeaderLoss", tag = "3")]
    pub remaining: i32,
}

/// A station's states pass on all of this.
#[derive(Clone, PartialEq, Eq, Hash, prost::Message)]
pub struct ClaimProgress {
    /// What the station may lack of the headers that it has ever receipted. Recovering their payloads can take months longer.
    #[prost(enumeration = "HeaderLoss", tag = "1")]
    remaining_loss: i32,
    /// No header that a [`HeaderLoss::History`] here stands for was captured later.
    #[prost(int64, optional, tag = "2")]
    pub old_until: Option<Timestamp>,
    /// Ascending by station.
    #[prost(message, repeated, tag = "3")]
    revocations: Vec<SettledRevocation>,
    /// Those of [`cairn_model::fleet::Fleet::later_stations`] that are known to have run, ascending.
    #[prost(uint32, repeated, tag = "4")]
    started_stations: Vec<u32>,
}

impl ClaimProgress {
    pub fn get_loss(&self) -> HeaderLoss {
        HeaderLoss::decode_value(self.remaining_loss)
    }

    pub fn set_loss(&mut self, loss: HeaderLoss) {
        self.remaining_loss = loss.into();
    }

    /// Notes that any header may be gone, including those by which revocations were settled.
    pub fn record_loss(&mut self) {
        self.set_loss(HeaderLoss::All);
        self.reopen_revocations();
    }

    pub fn reopen_revocations(&mut self) {
        self.revocations.clear();
    }

    /// Returns what this station may lack of the headers of `station`, which the manifest `number` has revoked.
    pub fn find_unsettled(&self, station: NodeId, number: u64) -> HeaderLoss {
        let entry = self.revocations.iter().find(|it| (it.station, it.number) == (station.0.into(), number));
        entry.map_or(HeaderLoss::All, |entry| HeaderLoss::decode_value(entry.remaining))
    }

    /// Lowers the result of [`Self::find_unsettled`] to `remaining`. Returns whether that is a change.
    pub fn settle_revocation(&mut self, station: NodeId, number: u64, remaining: HeaderLoss) -> bool {
        let is_change = remaining < self.find_unsettled(station, number);
        if is_change {
            self.revocations.retain(|entry| entry.station != u32::from(station.0));
            self.revocations.push(SettledRevocation { station: station.0.into(), number, remaining: remaining.into() });
            self.revocations.sort_unstable_by_key(|entry| entry.station);
        }
        is_change
    }

    /// Returns whether the loss, or some revocation, is covered only for the recent headers.
    pub fn lacks_history(&self) -> bool {
        self.get_loss() == HeaderLoss::History
            || self.revocations.iter().any(|entry| entry.remaining == i32::from(HeaderLoss::History))
    }

    pub fn has_started(&self, station: NodeId) -> bool {
        self.started_stations.contains(&station.0.into())
    }

    pub fn iter_started(&self) -> impl Iterator<Item = NodeId> {
        self.started_stations.iter().map(|station| NodeId(*station as u16))
    }

    pub fn insert_started(&mut self, stations: impl IntoIterator<Item = NodeId>) {
        let added = BTreeSet::from_iter(stations.into_iter().filter(|station| !self.has_started(*station)));
        self.started_stations.extend(added.into_iter().map(|station| u32::from(station.0)));
        self.started_stations.sort_unstable();
    }
}
