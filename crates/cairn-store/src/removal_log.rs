//! The payloads and headers that were recently deleted from the index, from which watches report removals.
//!
//! The log is in memory and bounded. A watch whose cursor it does not reach back to gets the whole answer again.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::index::corrections::Successor;
use crate::index::row::PayloadRow;
use crate::index::tiles::Holding;
use crate::index::write::IndexChange;
use crate::volume::Volume;

/// About 3,000 removals.
const MAX_LOG_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub enum Removal {
    /// `arrival` is the number of the deleted row.
    Observation { holding: Holding, arrival: i64, envelope: Bytes },
    /// The rows that a deleted successor had left behind.
    Successor { arrival: i64, successor: Successor },
}

impl Removal {
    fn get_size_bytes(&self) -> usize {
        let heap_bytes = match self {
            Self::Observation { envelope, .. } => envelope.len(),
            Self::Successor { successor, .. } => successor.get_size_bytes(),
        };
        size_of::<(i64, Self)>() + heap_bytes
    }
}

#[derive(Default)]
struct State {
    /// A node that has never answered a query, such as a satellite, keeps no entries.
    is_enabled: bool,
    /// `entries` has every removal of a later generation.
    complete_after: i64,
    /// With ascending generations.
    entries: VecDeque<(i64, Removal)>,
    size_bytes: usize,
}

#[derive(Default)]
pub struct RemovalLog(Mutex<State>);

impl RemovalLog {
    pub fn enable(&self) {
        self.0.lock().is_enabled = true;
    }

    /// Call it before the commit, with the index's generation so far. If the commit fails, the entry is harmless.
    /// `read_removal` returns `None` for an unreadable envelope.
    pub fn record_removal(&self, generation: i64, read_removal: impl FnOnce() -> Option<Removal>) {
        let is_enabled = self.0.lock().is_enabled;
        let removal = is_enabled.then(read_removal).flatten();
        let mut state = self.0.lock();
        // The commit raises the generation by at least 1.
        let generation = generation + 1;
        let Some(removal) = removal else {
            state.complete_after = state.complete_after.max(generation);
            return;
        };
        // Entries of a later generation are those of a commit that failed.
        while let Some((_, failed)) = state.entries.pop_back_if(|(other, _)| *other > generation) {
            state.size_bytes -= failed.get_size_bytes();
        }
        state.size_bytes += removal.get_size_bytes();
        state.entries.push_back((generation, removal));
        while state.size_bytes > MAX_LOG_BYTES
            && let Some((generation, oldest)) = state.entries.pop_front()
        {
            state.size_bytes -= oldest.get_size_bytes();
            state.complete_after = state.complete_after.max(generation);
        }
    }

    /// Returns the removals between two snapshots of the index, or `None` if the log may lack one of them.
    pub fn list_removals(&self, earlier_generation: i64, later_generation: i64) -> Option<Vec<Removal>> {
        let state = self.0.lock();
        let start = state.entries.partition_point(|(generation, _)| *generation <= earlier_generation);
        let entries = state.entries.range(start..).take_while(|(generation, _)| *generation <= later_generation);
        (state.complete_after.min(later_generation) <= earlier_generation)
            .then(|| entries.map(|(_, removal)| removal.clone()).collect())
    }
}

impl Volume {
    /// Call it before `index` deletes `row`.
    pub fn record_payload_removal(&self, index: &IndexChange, row: &PayloadRow) {
        if row.is_whole() {
            self.removals.record_removal(index.state.generation, || {
                // A copy, because the envelope may share the buffer of a longer read.
                let envelope = Bytes::copy_from_slice(row.read_envelope(&self.records).ok()?.as_bytes());
                Some(Removal::Observation { holding: Holding::Payload, arrival: row.arrival, envelope })
            });
        }
    }
}
