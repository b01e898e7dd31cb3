//! The one order in which a full node keeps the copies that stations need, whether it stores them or is offered them.
//!
//! Old copies rank higher, because promise 5 lets none wait for much newer ones. So do small copies: a store always has
//! some space in partial payloads and grants, and only a copy larger than that had no room. See journal/relay-eviction.md.

use std::cmp::Reverse;

use cairn_model::Timestamp;
use cairn_model::fleet::Role;
use cairn_model::message::OfferEntry;

use crate::context::Context;
use crate::inventory::Inventory;
use crate::relay_order::DEADLINE_CYCLES;

/// A copy of twice the size ranks as if it were this much newer.
const SIZE_DOUBLING_CYCLES: f64 = 0.5;
/// Sizes below this fraction of the capacity rank alike, so size has no effect in a store of thousands of payloads.
const MIN_SIZE_DIVISOR: u64 = 1024;
/// A copy ranks as if it were newer by this multiple of the time until its next delivery, counted up to a cycle.
const DELAY_WEIGHT: f64 = 2.0;
/// One that this node cannot deliver itself ranks as if it were this much newer.
const INDIRECT_CYCLES: f64 = 4.0;
/// On a satellite, an offered copy displaces only those that rank this much lower, which limits the transfers that eviction wastes.
const DISPLACEMENT_CYCLES: f64 = 0.5;

/// Sorts `copies`, whose capture time and size `describe` returns, so that the first is the one whose eviction is least
/// likely to break promise 5.
///
/// A store had room for an evicted copy unless that is larger than its unused space plus the copies that are over
/// [`DEADLINE_CYCLES`] newer. Grants always leave some space unused, so this orders by size less those newer bytes.
pub fn sort_by_excess<T>(context: &Context, copies: &mut [T], describe: impl Fn(&T) -> (Timestamp, u32)) {
    let mut by_time: Vec<_> = copies.iter().map(&describe).map(|(time, size)| (time, i64::from(size))).collect();
    by_time.sort_unstable_by_key(|(captured_at, _)| Reverse(*captured_at));
    for index in 1..by_time.len() {
        by_time[index].1 += by_time[index - 1].1;
    }
    let deadline_ms = DEADLINE_CYCLES as i64 * context.cycle_ms();
    copies.sort_by_cached_key(|copy| {
        let (captured_at, size_bytes) = describe(copy);
        let newer = &by_time[..by_time.partition_point(|(time, _)| *time > captured_at.saturating_add(deadline_ms))];
        newer.last().map_or(0, |(_, total_bytes)| *total_bytes) - i64::from(size_bytes)
    });
}

/// The lowest is evicted first. The unit is a millisecond of age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RelayRank(i64);

#[derive(Clone, Copy)]
pub struct RankScale {
    now: Timestamp,
    cycle_ms: f64,
    min_size_bytes: u64,
    displacement_cycles: f64,
}

impl RankScale {
    pub fn new(context: &Context, inventory: &Inventory) -> Self {
        let min_size_bytes = (inventory.capacity_bytes() / MIN_SIZE_DIVISOR).max(1);
        // On a robot's slow link, the space of a displaced copy stays unused for long, so only the deadline justifies that.
        let displacement_cycles =
            if context.role == Role::Robot { DEADLINE_CYCLES.into() } else { DISPLACEMENT_CYCLES };
        Self { now: context.now, cycle_ms: context.cycle_ms() as f64, min_size_bytes, displacement_cycles }
    }

    /// `delay_ms` is the time until this node meets a station that lacks the copy, if it will.
    pub fn rank_stored(self, delay_ms: Option<i64>, captured_at: Timestamp, size_bytes: u32) -> RelayRank {
        let to_cycles = |delay_ms| DELAY_WEIGHT * (delay_ms as f64 / self.cycle_ms).min(1.0);
        let size_cycles = SIZE_DOUBLING_CYCLES * (self.min_size_bytes.max(size_bytes.into()) as f64).log2();
        let penalty_ms = (delay_ms.map_or(INDIRECT_CYCLES, to_cycles) + size_cycles) * self.cycle_ms;
        RelayRank((-penalty_ms as i64).saturating_sub(captured_at.min(self.now)))
    }

    /// Returns the rank below which `entry` displaces stored copies, or `None` if it states no capture time.
    pub fn rank_offered(self, delay_ms: Option<i64>, entry: &OfferEntry) -> Option<RelayRank> {
        let RelayRank(rank) = self.rank_stored(delay_ms, entry.get_capture_time()?, entry.size_bytes);
        Some(RelayRank(rank.saturating_sub((self.displacement_cycles * self.cycle_ms) as i64)))
    }
}
