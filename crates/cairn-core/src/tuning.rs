//! Planner parameters and switches. None of them affects custody.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// How many of its nearest areas a robot considers.
    pub predicted_area_count: usize,
    /// The chance that a declared intent ends in an entry.
    pub intent_probability: f32,
    /// The demand for ground outside every named area, relative to ground inside one.
    pub background_demand: f32,
    /// The size of the archive term, in units of the smallest kind weight.
    pub archive_weight: f32,
    /// A delivery this long before the entry counts half, because later passes could make it too.
    pub urgency_s: f32,
    /// The error of an expected entry time, as a share of the time until then.
    pub arrival_spread: f32,
    /// How many cycles ahead a station stages for a satellite's passes.
    pub staging_horizon_cycles: f32,
    /// Staging ignores targets of lower weight.
    pub min_staging_weight: f32,
    /// The cost of a byte that a satellite already holds, relative to one that a station must send it.
    pub carried_cost: f32,
    /// Whether a robot ends a pass with the first chunks of an upload that no longer fits. That gains about 0.5% of a
    /// backlogged uplink. It is off because neither satellite can then deliver that item, and its ranges may reach
    /// different stations. Turn it on for saturated uplinks and connected stations: see journal/transport.md.
    pub use_tail_ranges: bool,
    /// Whether staging counts what other satellites are booked to deliver.
    pub use_bookings: bool,
    /// The least time between two plans of a busy link to a satellite.
    pub staging_replan_s: u32,
    /// The least time between two plans of a busy link to a robot.
    pub delivery_replan_s: u32,
    /// Bounds of the uploads' share of a half-duplex link.
    pub min_upload_share: f64,
    pub max_upload_share: f64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            predicted_area_count: 16,
            intent_probability: 0.9,
            background_demand: 0.01,
            archive_weight: 0.02,
            urgency_s: 3600.0,
            arrival_spread: 0.25,
            staging_horizon_cycles: 1.0,
            min_staging_weight: 0.005,
            carried_cost: 0.3,
            use_tail_ranges: false,
            use_bookings: true,
            staging_replan_s: 150,
            delivery_replan_s: 20,
            min_upload_share: 0.1,
            max_upload_share: 0.85,
        }
    }
}
