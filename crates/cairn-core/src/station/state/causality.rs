//! What shows that one station's state is later than another's start, without comparing two clocks.

use std::collections::{BTreeMap, VecDeque};

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;

use crate::station::horizons::PerStation;

/// Over a day of states. An echo of an earlier one dates nothing.
const MAX_SIGNED_TIME_COUNT: usize = 4096;

/// Its times are by this station's clock, so a step back replaces it.
#[derive(Default)]
pub struct Causality {
    /// By station, this one included: its current incarnation, and when this station learned of it.
    incarnations: BTreeMap<NodeId, (u32, Timestamp)>,
    /// Of this station's latest states, ascending.
    signed_times: VecDeque<Timestamp>,
}

impl Causality {
    /// `incarnation` is `None` while it is unknown or in doubt. Returns whether that is a change.
    pub fn set_incarnation(&mut self, station: NodeId, incarnation: Option<u32>, now: Timestamp) -> bool {
        let is_change = self.incarnations.get(&station).map(|(known, _)| *known) != incarnation;
        match incarnation {
            Some(incarnation) if is_change => _ = self.incarnations.insert(station, (incarnation, now)),
            Some(_) => {}
            None => _ = self.incarnations.remove(&station),
        }
        is_change
    }

    /// Returns the incarnations that this station knew of before `time`.
    pub fn collect_known(&self, time: Timestamp) -> PerStation<(NodeId, u32)> {
        let known = self.incarnations.iter().filter(|(_, (_, learned_at))| *learned_at <= time);
        known.map(|(station, (incarnation, _))| (*station, *incarnation)).collect()
    }

    pub fn record_signed(&mut self, signed_at: Timestamp) {
        if self.signed_times.len() == MAX_SIGNED_TIME_COUNT {
            self.signed_times.pop_front();
        }
        self.signed_times.insert(self.signed_times.partition_point(|time| *time < signed_at), signed_at);
    }

    /// Returns whether `echo` is the time of a state that this station has signed since its start, under its present clock.
    pub fn has_signed(&self, echo: Timestamp) -> bool {
        self.signed_times.binary_search(&echo).is_ok()
    }
}
