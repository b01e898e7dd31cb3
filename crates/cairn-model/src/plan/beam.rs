//! The downlink that all robots below one satellite share.

use std::collections::BTreeMap;

use super::{Contact, MIN_PLAUSIBLE_RATE_BPS};
use crate::fleet::NodeId;

/// All beams are in one page of each slice, where they take at most 300 KB.
pub const MAX_BEAM_COUNT: usize = 10_000;

/// One carrier for everything that a satellite sends to robots. A robot can receive all of it at a moment, so the rate of its
/// contact bounds only what it takes over the pass. Uplinks, and links to stations and satellites, stay independent channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Beam {
    /// Wire bits per second, IP and UDP headers included.
    pub down_bps: u64,
    /// Whether one packet to a group reaches every linked robot.
    pub is_multicast: bool,
}

/// By satellite. A satellite without an entry has an independent channel to each robot.
pub type Beams = BTreeMap<NodeId, Beam>;

impl Beam {
    /// Returns `None` for a rate at which nothing could pass, not even a corrected plan. `payload_scale` is 1, except on a
    /// test cluster.
    pub fn replace_implausible_values(self, payload_scale: f64) -> Option<Self> {
        (self.down_bps as f64 >= MIN_PLAUSIBLE_RATE_BPS * payload_scale).then_some(self)
    }
}

/// Returns the most of `contacts` that are open at once.
pub fn count_peak_contacts<'a>(contacts: impl Iterator<Item = &'a Contact>) -> u32 {
    let mut changes: Vec<_> = contacts.flat_map(|contact| [(contact.start_at, 1), (contact.end_at, -1)]).collect();
    changes.sort_unstable();
    let counts = changes.into_iter().scan(0_i32, |count, (_, change)| {
        *count += change;
        Some(*count)
    });
    counts.fold(0, i32::max) as u32
}
