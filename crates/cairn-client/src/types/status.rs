//! The state of one node, and of the fleet as that node has heard it.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Position;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Robot,
    Satellite,
    Station,
}

/// What a station can tell robots about the completeness of their hazards.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct StationClaims {
    /// The latest `complete_through` that it can give. Null while it makes no claim.
    pub complete_through: Option<Timestamp>,
    /// The stations of which it has no current state. One that has lost its disk or is revoked, this one included, is among them
    /// until every other station has been heard since.
    pub unheard_stations: Vec<String>,
    /// With more unheard stations than this, `complete_through` stops advancing.
    pub max_unheard_stations: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub node: String,
    pub role: Role,
    pub version: String,
    /// The node's clock.
    pub time: Timestamp,
    /// A station that has not yet compared state with a peer, or lacks data that it lost or had no space for.
    pub catching_up: bool,
    /// On a station: the observations that it knows to exist and lacks, ordinary replication lag included.
    #[serde(default)]
    pub missing_count: u64,
    /// While a station catches up and `missing_count` falls: how long that takes at the rate of the last half hour.
    #[serde(default)]
    pub catch_up_remaining_s: Option<f64>,
    /// The streams in memory. Each start of a robot begins one, and a station retires those that every station has.
    #[serde(default)]
    pub live_stream_count: u64,
    /// The latest put or custody offer was refused for lack of space.
    pub full: bool,
    pub observation_count: u64,
    pub position: Option<Position>,
    pub backlog: Backlog,
    pub storage: Storage,
    /// Present on a station that keeps packs in an object store.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<Archive>,
    /// Present on a station.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claims: Option<StationClaims>,
    pub removals: Removals,
    pub counters: Counters,
    /// The first 16 digits of the ids of this node's unsaved observations whose only known copy was corrupt.
    pub lost: Vec<String>,
    /// The peers that are connected now.
    pub open_links: Vec<String>,
    pub last_contact_at: Option<Timestamp>,
    /// The newest manifest of which the node has a page.
    pub manifest_number: u64,
    /// The newest plan of which the node has a page, less 1 while it lacks another.
    pub plan_number: u64,
    /// The end of this node's last scheduled pass before a gap of more than a day.
    pub plan_expires_at: Option<Timestamp>,
    /// Passes that took place, latest first.
    pub recent_passes: Vec<Pass>,
    /// Scheduled passes that have not ended, earliest first.
    pub coming_passes: Vec<Pass>,
    /// Conditions that need an operator's attention.
    pub warnings: Vec<String>,
}

/// The unsaved observations in this node's custody.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Backlog {
    pub count: u64,
    pub bytes: u64,
    pub oldest_unsaved_age_s: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Storage {
    pub capacity_bytes: u64,
    pub custody_bytes: u64,
    pub cache_bytes: u64,
    /// Partial payloads, and space granted to puts and transfers in progress.
    pub partial_bytes: u64,
}

/// A station's two storage tiers. `Storage` counts both together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Archive {
    /// The bucket or directory.
    pub location: String,
    /// Why connecting, uploading or reading a pack fails; null if nothing does.
    pub error: Option<String>,
    /// The payloads that are only in packs.
    pub packed_count: u64,
    pub packed_bytes: u64,
    pub local_bytes: u64,
    pub local_capacity_bytes: u64,
    /// The time since the least recently verified pack was read; null without a verified pack.
    pub oldest_check_age_s: Option<f64>,
    /// The scrub keeps `oldest_check_age_s` below this.
    #[serde(default)]
    pub scrub_period_s: u64,
    /// The packs to be verified ahead of the scrub: after a rebuild, a failed read or an operator's request.
    #[serde(default)]
    pub pending_check_count: u64,
    /// How often a check has found a pack that had lost payloads, or a damaged index, since the station's index was built.
    #[serde(default)]
    pub damaged_object_count: u64,
    /// The part of `missing_count` that the station has lost or refused. After a new or restored disk, that is all it lacked.
    #[serde(default)]
    pub unrecovered_count: u64,
    /// The location is a directory that the operator has not confirmed, so the station frees no local copy.
    #[serde(default)]
    pub needs_confirmation: bool,
}

/// Payloads removed since the start, by reason.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Removals {
    pub evicted: u64,
    pub evicted_partial: u64,
    pub quarantined: u64,
}

/// Totals since the start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Counters {
    pub refused_put_count: u64,
    pub refused_offer_count: u64,
    pub released_count: u64,
    pub lapsed_lease_count: u64,
    pub rejected_record_count: u64,
    pub control_bytes_sent: u64,
    /// The part of `control_bytes_sent` with which stations compare their holdings.
    #[serde(default)]
    pub summary_bytes_sent: u64,
    pub payload_bytes_sent: u64,
    pub payload_bytes_received: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Pass {
    pub peer: String,
    pub start_at: Timestamp,
    pub end_at: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Fleet {
    /// The H3 resolution of the cells.
    pub cell_resolution: u8,
    pub kinds: Vec<Kind>,
    pub nodes: Vec<FleetNode>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Kind {
    pub name: String,
    pub weight: f64,
    pub half_life_s: f64,
    /// An observation of a distinct kind is never hidden by another, and its header travels ahead of its payload.
    #[serde(default)]
    pub distinct: bool,
    /// Older headers are sent only for a declared or occupied area.
    #[serde(default)]
    pub max_age_s: Option<f64>,
    /// An answer counts as complete without older observations. Null if it is unlimited.
    #[serde(default)]
    pub max_history_s: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FleetNode {
    pub name: String,
    pub role: Role,
    pub revoked: bool,
    /// Null if no health record of that node has reached the answering node.
    pub health: Option<Health>,
}

/// What a node last reported about itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Health {
    /// Corrected for that node's clock error, and never later than the report's arrival.
    pub reported_at: Timestamp,
    pub observation_count: u64,
    pub backlog_count: u64,
    pub backlog_bytes: u64,
    pub used_bytes: u64,
    pub capacity_bytes: u64,
    pub position: Option<Position>,
    pub lost_count: u64,
    pub plan_expires_at: Option<Timestamp>,
    /// The newest header format that the node reads; null for the first release, which reads only 1.
    pub header_format: Option<u32>,
    /// Null from a node of the first release.
    pub details: Option<HealthDetails>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HealthDetails {
    /// Space that is empty, or that eviction can free.
    pub free_bytes: u64,
    /// What `capacity_bytes` would be if no other file took space; null from release 0.3.0 and earlier.
    #[serde(default)]
    pub nominal_capacity_bytes: Option<u64>,
    pub manifest_number: u64,
    /// The sum of the versions of the manifest's pages, which is lower on a node that lacks one; null from release 0.3.0 and earlier.
    #[serde(default)]
    pub manifest_version_sum: Option<u64>,
    pub plan_number: u64,
    /// Random, and new at every start of the node; null from release 0.4.0 and earlier.
    #[serde(default)]
    pub run_id: Option<u32>,
    /// Planned contacts that ended without a link, since the node's start.
    pub missed_pass_count: u64,
    /// Observations that a robot has released from custody since its start, because they are saved; null from other
    /// roles, and from release 0.4.0 and earlier.
    #[serde(default)]
    pub released_count: Option<u64>,
    /// When `released_count` last rose, corrected like `reported_at`; null if that is unknown.
    #[serde(default)]
    pub released_at: Option<Timestamp>,
    /// The node's clock less the median of its recent peers' clocks; null without peers, or if its only peer disagrees
    /// and that peer's own error is unknown.
    pub clock_error_s: Option<f64>,
}

/// Manifests, plans and retractions that the operator has signed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OperatorRecords {
    /// The signed bytes of each record, in hexadecimal.
    pub records: Vec<String>,
}
