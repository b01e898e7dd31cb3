//! Writing zeros ahead of a run of small puts.
//!
//! A sync of new blocks must also write the file's metadata, which takes longer than a small record does. Overwriting
//! blocks needs none of that, so one sync pays it for many puts. Recovery treats the zeros like any other free space.

use std::ops::Range;

use crate::space::Allocator;

/// Above this length, writing the bytes twice costs more than the metadata.
const MAX_RECORD_BYTES: u64 = 128 << 10;
/// In mixed traffic a large record would take the zeros, so they are written only after this many small puts in a row.
const MIN_RUN_LENGTH: u32 = 8;
const MAX_FILL_BYTES: u64 = 1 << 20;

pub struct ZeroFill {
    /// The only free addresses that have blocks. Those count against the reserve.
    zeroed: Range<u64>,
    fill_bytes: u64,
    run_length: u32,
}

impl ZeroFill {
    pub fn new(reserve_bytes: u64) -> Self {
        Self { zeroed: 0..0, fill_bytes: reserve_bytes.min(MAX_FILL_BYTES), run_length: 0 }
    }

    /// Notes that `allocator` has just allocated `record`. Returns the free addresses to zero now.
    pub fn record_allocation(&mut self, record: Range<u64>, is_put: bool, allocator: &Allocator) -> Option<Range<u64>> {
        // A record starts where a free range does, so it can take only a prefix of the zeros.
        if record.contains(&self.zeroed.start) {
            self.zeroed.start = record.end;
        }
        let is_small_put = is_put && record.end - record.start <= MAX_RECORD_BYTES;
        // Concurrent writes already share the cost of their sync.
        let continues_run = is_small_put && allocator.count_unindexed() == 1;
        self.run_length = if continues_run { self.run_length.saturating_add(1) } else { 0 };
        if self.run_length < MIN_RUN_LENGTH || !self.zeroed.is_empty() {
            return None;
        }
        let free_end = allocator.get_free_end(record.end);
        // The margin lets any small record take the last zeros.
        self.zeroed = record.end..(record.end + self.fill_bytes).min(free_end.saturating_sub(MAX_RECORD_BYTES));
        Some(self.zeroed.clone()).filter(|range| !range.is_empty())
    }
}
