//! Planner parameters and switches. None of them affects custody. journal/planner.md has what each gains.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// How many areas a robot's forecast names besides its intents.
    pub predicted_area_count: usize,
    /// The chance that a declared intent ends in an entry.
    pub intent_probability: f32,
    /// The least share of their probability that predicted areas keep while an intent is declared.
    pub undeclared_share: f32,
    /// An area's prior falls by a factor of e over this multiple of the distance to the eighth nearest area.
    pub distance_scale: f64,
    /// The share of the prediction that follows the heading of a robot that travels straight.
    pub heading_confidence: f64,
    /// How much each recent visit by any robot adds to an area's prior.
    pub popularity_weight: f64,
    /// Value counts half in an area that has as much of it as this many cells can hold.
    pub typical_cell_count: f32,
    /// A delivery this long before the entry counts half, because later passes could make it too.
    pub urgency_s: f32,
    /// The error of an expected entry time, as a share of the time until then.
    pub arrival_spread: f32,

    /// The payload size that `archive_weight` and `download_threshold` refer to.
    pub typical_size_bytes: f64,
    /// The demand for ground outside every named area, relative to ground inside one.
    pub background_demand: f32,
    /// How much the other robots' demand for an area raises the score of uploads from it.
    pub upload_demand_weight: f32,
    /// The size of the archive term, in units of the smallest kind weight.
    pub archive_weight: f32,
    /// Whether spare air time hands a satellite what the robot's neighbours may need.
    pub use_reseeding: bool,

    /// How many cycles ahead a station stages for a satellite's passes.
    pub staging_horizon_cycles: f32,
    /// Staging leaves named areas of lower weight to the stock.
    pub min_staging_weight: f32,
    /// The cost of a byte that a satellite already holds, relative to one that a station must send it.
    pub carried_cost: f32,
    /// Whether a robot ends a pass with the first chunks of an upload that no longer fits. That gains about 0.5% of a
    /// backlogged uplink. It is off because neither satellite can then deliver that item, and its ranges may reach
    /// different stations. Turn it on for saturated uplinks and connected stations: see journal/transport.md.
    pub use_tail_ranges: bool,
    /// The least time between two plans of a busy link to a satellite.
    pub staging_replan_s: u32,
    /// Whether the station uplink that staging leaves idle carries stock for later passes.
    pub use_stocking: bool,
    /// Stock treats all targets above this weight alike.
    pub max_stock_weight: f32,
    /// About how many satellites a robot meets while it approaches an area. Higher values spread the stock wider.
    pub stock_diversity: f32,
    /// How often a station ranks its stock.
    pub stock_period_s: u32,

    /// Bounds of the uploads' share of a half-duplex link at any moment.
    pub min_upload_share: f64,
    pub max_upload_share: f64,
    /// On half-duplex links, the share of its uploads that a robot may postpone for downloads.
    pub download_allowance: f64,
    /// The score, in smallest kind weights per `typical_size_bytes`, that a download needs once the allowance is used up.
    pub download_threshold: f64,
    /// That threshold falls by a factor of e for each this much air time that is left of the allowance.
    pub download_credit_s: f64,
    /// The share of a half-duplex pass that staging expects downloads to get.
    pub half_duplex_staging_share: f64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            predicted_area_count: 16,
            intent_probability: 0.9,
            undeclared_share: 0.1,
            distance_scale: 0.5,
            heading_confidence: 0.9,
            popularity_weight: 1.0,
            typical_cell_count: 20.0,
            urgency_s: 3600.0,
            arrival_spread: 0.25,
            typical_size_bytes: 1e6,
            background_demand: 0.01,
            upload_demand_weight: 20.0,
            archive_weight: 0.02,
            use_reseeding: true,
            staging_horizon_cycles: 1.0,
            min_staging_weight: 0.01,
            carried_cost: 0.3,
            use_tail_ranges: false,
            staging_replan_s: 240,
            use_stocking: true,
            max_stock_weight: 0.01,
            stock_diversity: 16.0,
            stock_period_s: 7200,
            min_upload_share: 0.05,
            max_upload_share: 0.98,
            download_allowance: 0.09,
            download_threshold: 0.3,
            download_credit_s: 400.0,
            half_duplex_staging_share: 0.5,
        }
    }
}
