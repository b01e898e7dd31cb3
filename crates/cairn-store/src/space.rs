//! Allocation of address ranges.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Robots and satellites reuse free ranges by best fit, which keeps the segments' apparent size near the quota.
/// Stations only append, so that recovery examines only the end of the archive.
#[derive(Default)]
pub struct Allocator {
    is_append_only: bool,
    end_address: u64,
    free_lengths: BTreeMap<u64, u64>,
    /// The entries of `free_lengths` as `(length, address)`.
    free_by_length: BTreeSet<(u64, u64)>,
    /// The allocated addresses that the index does not know yet.
    unindexed: BTreeSet<u64>,
}

impl Allocator {
    /// Returns an allocator in which everything below `end_address` is in use.
    pub fn new(is_append_only: bool, end_address: u64) -> Self {
        Self { is_append_only, end_address, ..Self::default() }
    }

    pub fn allocate_range(&mut self, length: u64) -> u64 {
        let address = match self.free_by_length.range((length, 0)..).next().copied() {
            Some((free_length, address)) => {
                self.remove_free(address);
                self.insert_free(address + length..address + free_length);
                address
            }
            None => {
                self.end_address += length;
                self.end_address - length
            }
        };
        self.unindexed.insert(address);
        address
    }

    /// Returns the end of the free range that starts at `address`, or `address` if there is none.
    pub fn get_free_end(&self, address: u64) -> u64 {
        if address == self.end_address { u64::MAX } else { address + self.free_lengths.get(&address).unwrap_or(&0) }
    }

    pub fn count_unindexed(&self) -> usize {
        self.unindexed.len()
    }

    pub fn mark_indexed(&mut self, address: u64) {
        self.unindexed.remove(&address);
    }

    pub fn free_range(&mut self, mut range: Range<u64>) {
        self.unindexed.remove(&range.start);
        if self.is_append_only {
            return;
        }
        range.end += self.remove_free(range.end);
        if let Some((&address, &length)) = self.free_lengths.range(..range.start).next_back()
            && address + length == range.start
        {
            range.start -= self.remove_free(address);
        }
        if range.end == self.end_address {
            self.end_address = range.start;
        } else {
            self.insert_free(range);
        }
    }

    /// Returns an address below which no record, now or later, is missing from the index.
    pub fn get_recovery_address(&self) -> u64 {
        if self.is_append_only { self.unindexed.first().copied().unwrap_or(self.end_address) } else { 0 }
    }

    fn insert_free(&mut self, range: Range<u64>) {
        if !range.is_empty() {
            self.free_lengths.insert(range.start, range.end - range.start);
            self.free_by_length.insert((range.end - range.start, range.start));
        }
    }

    /// Returns the length of the free range that started at `address`, or 0.
    fn remove_free(&mut self, address: u64) -> u64 {
        let length = self.free_lengths.remove(&address).unwrap_or(0);
        self.free_by_length.remove(&(length, address));
        length
    }
}
