//! The retired streams of a simulated store. See [`RetiredStream`] for the contract.

use std::collections::{BTreeMap, BTreeSet};

use cairn_model::alias::StreamId;
use cairn_model::sequence_set::SequenceSet;
use cairn_model::storage::{RetiredSelection, RetiredStream};
use rustc_hash::FxHashMap;

#[derive(Clone, Default)]
pub struct RetiredStreams {
    by_number: BTreeMap<u64, RetiredStream>,
    numbers: FxHashMap<StreamId, u64>,
    /// The retired streams whose payloads have changed since.
    changed: BTreeSet<StreamId>,
    last_number: u64,
}

impl RetiredStreams {
    /// `stored_sequences` are the whole and partial payloads that the store has of the stream.
    pub fn retire_stream(&mut self, retired: RetiredStream, stored_sequences: &SequenceSet) {
        self.revive_stream(retired.stream);
        if retired.sequences != *stored_sequences {
            self.changed.insert(retired.stream);
        }
        self.last_number += 1;
        self.numbers.insert(retired.stream, self.last_number);
        self.by_number.insert(self.last_number, RetiredStream { number: self.last_number, ..retired });
    }

    pub fn revive_stream(&mut self, stream: StreamId) {
        if let Some(number) = self.numbers.remove(&stream) {
            self.by_number.remove(&number);
            self.changed.remove(&stream);
        }
    }

    /// Notes that a payload of `stream` was added or removed.
    pub fn mark_changed(&mut self, stream: StreamId) {
        if self.numbers.contains_key(&stream) {
            self.changed.insert(stream);
        }
    }

    /// Returns whether a start reports the payloads of `stream`.
    pub fn is_live(&self, stream: StreamId) -> bool {
        !self.numbers.contains_key(&stream) || self.changed.contains(&stream)
    }

    pub fn count_items(&self) -> u64 {
        self.by_number.values().map(|retired| retired.sequences.len()).sum()
    }

    pub fn list_changed(&self) -> Vec<RetiredStream> {
        self.changed.iter().filter_map(|stream| self.find_stream(*stream)).collect()
    }

    pub fn select_streams(&self, selection: &RetiredSelection) -> Vec<RetiredStream> {
        match selection {
            RetiredSelection::Streams(streams) => {
                streams.iter().filter_map(|stream| self.find_stream(*stream)).collect()
            }
            RetiredSelection::Before { number, limit } => {
                self.by_number.range(..number).rev().take(*limit as usize).map(|(_, retired)| retired.clone()).collect()
            }
        }
    }

    fn find_stream(&self, stream: StreamId) -> Option<RetiredStream> {
        self.by_number.get(self.numbers.get(&stream)?).cloned()
    }
}
