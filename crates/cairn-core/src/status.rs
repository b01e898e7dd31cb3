//! Read-only views of a node, for the API and for checks.

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::NodeId;
use cairn_model::grid::Position;
use cairn_model::storage::StorageClass;

/// The longest interval between the [`Health`] records of a node with an open link.
pub const HEALTH_PERIOD_MS: i64 = 600_000;

/// How far an observation has come, as far as one node knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CustodyState {
    /// Only its origin is known to hold it.
    Local,
    InTransit,
    /// Two distinct stations have unrevoked receipts for it.
    Saved,
}

/// Totals since the start.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Counters {
    pub evicted_count: u64,
    pub evicted_partial_count: u64,
    pub quarantined_count: u64,
    pub refused_put_count: u64,
    /// Offers declined for lack of space.
    pub refused_offer_count: u64,
    pub released_count: u64,
    pub lapsed_lease_count: u64,
    /// Records with a bad signature, or from an author who may not write them.
    pub rejected_record_count: u64,
    pub control_bytes_sent: u64,
    /// The digests and inventories between stations, which are part of `control_bytes_sent`.
    pub summary_bytes_sent: u64,
    pub payload_bytes_sent: u64,
    pub payload_bytes_received: u64,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Status {
    /// A station that has not yet compared state with a peer, or lacks data that it lost or had no space for.
    pub is_catching_up: bool,
    /// The stations with which a station has yet to compare state, or from which it awaits payloads without a link.
    pub awaited_stations: Vec<NodeId>,
    /// The stations of which a station has no current state, and those whose loss or revocation is not yet covered.
    pub unheard_stations: Vec<NodeId>,
    /// A station signs no receipt, because too few of the others know of its enrolment.
    pub awaits_admission: bool,
    pub started_at: Timestamp,
    /// The latest `complete_through` that a station can give.
    pub complete_through: Option<Timestamp>,
    /// The observations that a station knows to exist, and lacks.
    pub missing_count: u64,
    /// The part of `missing_count` that the station has lost or refused, or lacked on a new or restored disk.
    pub unrecovered_count: u64,
    /// The streams of which the node holds a payload, apart from those that a station has retired.
    pub live_stream_count: u64,
    /// The latest put or custody offer was refused for lack of space.
    pub is_full: bool,
    /// The possible last copies that a robot or satellite keeps in custody after a station's loss.
    pub at_risk_count: u64,
    pub item_count: u64,
    /// Unsaved observations in custody.
    pub backlog_count: u64,
    pub backlog_bytes: u64,
    pub oldest_unsaved_at: Option<Timestamp>,
    pub capacity_bytes: u64,
    pub custody_bytes: u64,
    pub cache_bytes: u64,
    /// Partial payloads, and space granted to puts and transfers in progress.
    pub partial_bytes: u64,
    pub position: Option<Position>,
    pub open_links: Vec<NodeId>,
    /// The unrevoked nodes whose key a station has seen two processes use at once.
    pub concurrent_nodes: Vec<NodeId>,
    /// This node's own unsaved observations whose copy here was corrupt, and of which no other copy is known.
    /// Each has its id prefix, unless an earlier release recorded the loss.
    pub lost: Vec<(Alias, Option<u64>)>,
    pub counters: Counters,
}

/// The small record that every node publishes about itself.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Health {
    #[prost(int64, tag = "1")]
    pub reported_at: Timestamp,
    #[prost(uint64, tag = "2")]
    pub item_count: u64,
    #[prost(uint64, tag = "3")]
    pub backlog_count: u64,
    #[prost(uint64, tag = "4")]
    pub backlog_bytes: u64,
    #[prost(uint64, tag = "5")]
    pub used_bytes: u64,
    #[prost(uint64, tag = "6")]
    pub capacity_bytes: u64,
    #[prost(message, optional, tag = "7")]
    pub position: Option<Position>,
    #[prost(uint64, tag = "8")]
    pub lost_count: u64,
    #[prost(int64, optional, tag = "9")]
    pub plan_expires_at: Option<Timestamp>,
    /// The newest header format that the node reads. A stored record of release 0.1.0, which reads only 1, lacks it.
    #[prost(uint32, optional, tag = "20")]
    pub header_format: Option<u32>,
    /// The index of the source that uses most of the node's full table of headers.
    #[prost(uint32, optional, tag = "65")]
    pub crowding_source: Option<u32>,
    /// The indexes of the peers whose links the node refuses for their release.
    #[prost(uint32, repeated, tag = "66")]
    pub outdated_peers: Vec<u32>,
    #[prost(uint64, required, tag = "10")]
    pub cache_bytes: u64,
    /// `None` if the driver has set none, as in a simulation.
    #[prost(message, optional, tag = "11")]
    pub driver_report: Option<DriverReport>,
    /// True for a station from release 0.5.0.
    #[prost(bool, tag = "12")]
    pub publishes_states: bool,
}

/// The part of a node's health that only its driver knows.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct DriverReport {
    #[prost(uint64, tag = "1")]
    pub manifest_number: u64,
    #[prost(uint64, tag = "2")]
    pub plan_number: u64,
    /// The planned contacts that ended without a link, since the start.
    #[prost(uint64, tag = "3")]
    pub missed_pass_count: u64,
    /// See [`ClockComparison::get_error_ms`].
    #[prost(sint64, optional, tag = "4")]
    pub clock_error_ms: Option<i64>,
    /// The bytes that the inventory counts as used and as capacity, and that are only in the station's object store.
    #[prost(uint64, tag = "5")]
    pub remote_bytes: u64,
    /// The local bytes that the station can free, because it also has them there.
    #[prost(uint64, tag = "6")]
    pub releasable_bytes: u64,
    /// The lost sole copies that only the store knows of. [`Health::lost_count`] includes them.
    #[prost(uint64, tag = "7")]
    pub unidentified_loss_count: u64,
    /// The capacity if no other file took space. `None` in a stored record of release 0.3.0 or earlier.
    #[prost(uint64, optional, tag = "8")]
    pub nominal_capacity_bytes: Option<u64>,
    /// Set instead of `clock_error_ms` if the node disagrees with its only peer.
    #[prost(message, optional, tag = "9")]
    pub clock_disagreement: Option<ClockDisagreement>,
    /// The sum of the versions of the manifest's pages. `None` in a stored record of release 0.3.0 or earlier.
    #[prost(uint64, optional, tag = "10")]
    pub manifest_version_sum: Option<u64>,
    /// How many of [`Health::item_count`] are further aliases of an id.
    #[prost(uint64, tag = "15")]
    pub repeat_count: u64,
    /// Only a robot has it, from release 0.5.0.
    #[prost(message, optional, tag = "30")]
    pub releases: Option<Releases>,
    /// Random, and new at every start. From release 0.5.0.
    #[prost(fixed32, optional, tag = "13")]
    pub run_id: Option<u32>,
}

/// The observations that a robot has released from custody since its start, because they are saved.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Releases {
    #[prost(uint64, tag = "1")]
    pub count: u64,
    /// By the robot's clock.
    #[prost(int64, optional, tag = "2")]
    pub last_at: Option<Timestamp>,
}

/// A difference between two clocks, of which either may be wrong. A station can tell from the peer's own report.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct ClockDisagreement {
    #[prost(uint32, tag = "1")]
    pub peer_index: u32,
    /// The node's clock less the peer's.
    #[prost(sint64, tag = "2")]
    pub difference_ms: i64,
}

/// The last health record of another node.
#[derive(Clone, Debug, PartialEq)]
pub struct ReceivedHealth {
    pub node: NodeId,
    pub health: Health,
    /// By this node's clock.
    pub received_at: Timestamp,
}

/// What the receipts say about the observations that a station holds.
#[derive(Clone, Debug, PartialEq)]
pub struct ArchiveProgress {
    pub saved_count: u64,
    pub unsaved_count: u64,
    /// Saved, and without a receipt from some station.
    pub unreplicated: AliasSet,
}

/// What one node knows about one observation, and how it ranks it.
#[derive(Clone, Debug, PartialEq)]
pub struct Explanation {
    pub state: CustodyState,
    /// `None` if this node does not hold it.
    pub storage_class: Option<StorageClass>,
    /// Stations with an unrevoked receipt.
    pub receipted_by: Vec<NodeId>,
    /// Nodes that acknowledged it, or on which it is booked.
    pub carried_by: Vec<NodeId>,
    /// Its value summed over its cells, whatever else exists.
    pub own_value: f64,
    /// The value that it adds, weighted by the demand that this node knows of.
    pub expected_gain: f64,
    pub archive_term: f64,
    /// `(expected_gain + archive_term) / size_bytes`.
    pub score: f64,
    /// Why it is or is not being sent.
    pub reason: String,
}

/// How a node's clock differs from those of its recent peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockComparison {
    /// The node's clock less the median of its peers' clocks; 0 if that is within the tolerance.
    pub difference_ms: i64,
    pub peer_count: usize,
}

impl ClockComparison {
    /// Returns `clock_time` less the clock's error, if that is known.
    pub fn correct_time(comparison: Option<Self>, clock_time: Timestamp) -> Timestamp {
        clock_time.saturating_sub(comparison.and_then(Self::get_error_ms).unwrap_or(0))
    }

    /// Returns `difference_ms`, or `None` if the node disagrees with its only peer, so that either may be wrong.
    pub fn get_error_ms(self) -> Option<i64> {
        (self.difference_ms == 0 || self.peer_count > 1).then_some(self.difference_ms)
    }
}
