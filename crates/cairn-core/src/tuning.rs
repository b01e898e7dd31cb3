//! Planner parameters and switches. None of them affects custody. docs/planner.md names the journal entries on each.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// How many areas a robot's forecast names besides its intents.
    pub predicted_area_count: usize,
    /// The chance that a declared intent ends in an entry.
    pub intent_probability: f32,
    /// Value counts about half in an area that has as much of it as this many cells can hold.
    pub typical_cell_count: f32,
    /// The payload size that `archive_weight` and all prices refer to.
    pub typical_size_bytes: f64,
    /// The score, in smallest kind weights per `typical_size_bytes`, below which a robot is sent nothing for an area that
    /// only its prediction names. Ten times the default halves the downloads, and costs about 0.01 of recall.
    pub min_predicted_score: f32,

    /// The demand for ground outside every named area, relative to ground inside one.
    pub background_demand: f32,
    /// The size of the archive term, in units of the smallest kind weight.
    pub archive_weight: f32,
    /// The share of its uploads that a robot may postpone for downloads, on half-duplex links.
    pub download_allowance_share: f64,
    /// The share of its uploads that a robot may postpone for copies that its neighbours need, on full-duplex links.
    pub neighbor_allowance_share: f64,
    /// Whether a robot ends a pass with the first chunks of an upload that no longer fits. That gains about 0.5% of a
    /// backlogged uplink. It is off because neither satellite can then deliver that item, and its ranges may reach
    /// different stations. Turn it on for saturated uplinks and connected stations: see journal/transport.md.
    pub use_tail_ranges: bool,
    /// Whether the losses of a multicast are repaired by further symbols of an erasure code, before any unicast. That halves
    /// the bytes where most receivers hear poorly. It is off because those symbols use up every receiver's contact, which
    /// costs 0.005 of recall on a wide beam. Only the simulator has it: turn it on there to judge a thin beam that all
    /// robots hear poorly. See journal/multicast.md.
    pub use_coded_repair: bool,

    /// The least time between two plans of a station's link to a satellite that is passing robots.
    pub staging_replan_s: u32,

    /// The weight, in place of a chance of entry, of a redundant payload of a distinct kind in a declared or occupied area.
    pub redundant_demand: f32,
    /// The same for a scan's part of a declared area that no better scan covers, if others beat it in all of its cells.
    pub ground_demand: f32,
    /// The weight, in place of a chance of entry, of the distinct kinds in the area that a robot is in.
    pub occupied_demand: f32,
    /// Whether headers of distinct kinds travel ahead of their payloads.
    pub use_headers: bool,
    /// A robot requests the headers within this distance of its position, besides those of its forecast.
    pub header_radius_m: f64,
    /// It also requests the headers of this many of its likeliest areas.
    pub header_area_count: usize,
    /// The largest share of a pass's uplink in which a robot relays other robots' headers.
    pub header_relay_share: f64,
    /// The share of a station's uplink that headers from before the retention may take while payloads wait for it.
    pub header_history_share: f64,

    /// The retired streams that a station loads at once to restore them to another.
    pub restoration_page_stream_count: u32,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            predicted_area_count: 48,
            intent_probability: 0.9,
            typical_cell_count: 4.0,
            typical_size_bytes: 1e6,
            min_predicted_score: 0.0001,
            background_demand: 0.01,
            archive_weight: 0.02,
            download_allowance_share: 0.11,
            neighbor_allowance_share: 0.02,
            use_tail_ranges: false,
            use_coded_repair: false,
            staging_replan_s: 45,
            redundant_demand: 0.005,
            ground_demand: 0.005,
            occupied_demand: 0.04,
            use_headers: true,
            header_radius_m: 5000.0,
            header_area_count: 4,
            header_relay_share: 0.008,
            header_history_share: 0.1,
            restoration_page_stream_count: 4096,
        }
    }
}
