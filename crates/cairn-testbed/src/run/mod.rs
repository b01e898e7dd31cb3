//! The result of running a scenario. `docs/scenarios.md` defines its files and figures.
//!
//! A driver records facts in a [`History`], which reduces them to a [`Run`], from which a [`Report`] is computed.

mod analysis;
mod beam_order;
mod beam_usage;
mod clearance;
mod completeness;
mod coverage;
pub(crate) mod downloads;
mod entry;
mod facts;
mod figures;
mod files;
mod gauge;
mod header_log;
mod header_recall;
mod history;
mod loads;
mod packed_log;
mod pending;
mod ready;
mod recall;
mod receipt_routes;
mod reduce;
mod report;
mod saved_hazards;
mod scaling;
mod send_order;
mod time_log;
mod timeline;
mod waits;

use std::ops::Range;

use cairn_model::fleet::NodeId;
use serde::{Deserialize, Serialize};

pub use analysis::{Analysis, Cause, HeaderAnalysis, NoticeGroup, RecallAnalysis, StoreFill};
pub use beam_order::LinkLoad;
pub use beam_usage::{BEAM_PERIOD_S, BeamUsage};
pub use files::check_output_directory;
pub(crate) use files::read_report;
pub use header_log::HeaderArrival;
pub use header_recall::HORIZON_HALF_LIVES;
pub use history::{Arrival, History, NodeRecorder};
pub use loads::{Load, LoadKey};
pub(crate) use loads::{OFFERED_SHARE, PAYLOAD_SHARE, get_load_interval_ms};
pub use report::Report;
pub(crate) use report::{format_hours, format_share};
pub use send_order::Departure;
pub(crate) use send_order::convert_node_time;
pub use waits::Wait;
pub(crate) use waits::summarize_waits;

use crate::scenario::{Scenario, Settings};

/// The content of a run directory. Bytes are those of the unscaled scenario.
#[derive(Clone, Debug, PartialEq)]
pub struct Run {
    pub settings: RunSettings,
    /// Sorted by visit.
    pub answers: Vec<Answer>,
    /// By observation index.
    pub outcomes: Vec<Outcome>,
    pub links: Vec<LinkRow>,
    /// By satellite and time. `None` for a scenario without beams, or a run directory without `beam_usage.csv`.
    pub beam_usage: Option<Vec<BeamUsage>>,
    /// `None` unless the run is traced.
    pub transfers: Option<Vec<Arrival>>,
    /// Sorted by time. Empty unless the run is traced.
    pub header_arrivals: Vec<HeaderArrival>,
    /// `None` for a run directory that has only the required files.
    pub evidence: Option<Evidence>,
    /// `None` for a run directory whose report has none.
    pub analysis: Option<Analysis>,
}

impl Run {
    /// Returns whether `observation` was saved, and no node has a copy at the end. It is false without [`Evidence`].
    pub fn is_lost(&self, observation: u32) -> bool {
        let all_copies = self.evidence.as_ref().map_or(&[][..], |evidence| &evidence.copies);
        let copies = find_rows(all_copies, observation, |copy| copy.observation);
        self.outcomes[observation as usize].saved != Time::NEVER
            && !copies.is_empty()
            && copies.iter().all(|copy| copy.removed != Time::NEVER)
    }

    /// Returns the number of observations for which [`Self::is_lost`] holds, or `None` without [`Evidence`].
    pub fn count_lost(&self) -> Option<usize> {
        let groups = self.evidence.as_ref()?.copies.chunk_by(|left, right| left.observation == right.observation);
        Some(groups.filter(|copies| self.is_lost(copies[0].observation)).count())
    }

    pub fn find_answer(&self, visit: usize) -> Option<&Answer> {
        self.answers.binary_search_by_key(&visit, |answer| answer.visit as usize).ok().map(|index| &self.answers[index])
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Outcome {
    pub status: PutStatus,
    /// Durable at a second station.
    pub saved: Time,
    pub released: Time,
    /// Durable at every station.
    pub replicated: Time,
}

impl Outcome {
    /// The outcome of an observation about which nothing was recorded.
    const UNKNOWN: Self =
        Self { status: PutStatus::Unknown, saved: Time::NEVER, released: Time::NEVER, replicated: Time::NEVER };

    /// Returns whether some station lacked the observation for over two cycles after it was saved, whatever the reason.
    pub fn is_slow_to_replicate(&self, settings: &Settings) -> bool {
        self.replicated.to_seconds().min(settings.duration_s) - self.saved.to_seconds()
            > settings.get_replication_limit_s()
    }
}

/// Milliseconds from the scenario's start: the compact form of a time, for tables of millions of rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(pub u32);

impl Time {
    pub const NEVER: Self = Self(u32::MAX);

    pub fn from_seconds(time_s: f64) -> Self {
        Self((time_s * 1000.0 + 0.5) as u32)
    }

    /// Returns infinity for [`Self::NEVER`].
    pub fn to_seconds(self) -> f64 {
        self.to_finite_seconds().unwrap_or(f64::INFINITY)
    }

    pub fn to_finite_seconds(self) -> Option<f64> {
        (self != Self::NEVER).then(|| f64::from(self.0) / 1000.0)
    }
}

/// One direction of one contact.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkRow {
    pub contact: u32,
    pub sender: NodeId,
    pub ready_s: Option<f64>,
    pub first_payload_s: Option<f64>,
    pub wire_bytes: u64,
    pub new_payload_bytes: u64,
    pub duplicate_payload_bytes: u64,
    /// The observation that was worth sending at `ready_s`.
    pub ready_observation: Option<u32>,
    /// The longest one on this link.
    pub overtaking: Option<Overtaking>,
    /// The longest one by the transfers of the other links on the same beam.
    pub beam_overtaking: Option<Overtaking>,
}

impl LinkRow {
    /// Returns the time from `ready_s` to the first payload or, if there was none, to the end of the contact or run.
    pub fn get_first_payload_delay_s(&self, scenario: &Scenario) -> Option<f64> {
        let end_s = scenario.contacts[self.contact as usize].end_s.min(scenario.settings.duration_s);
        Some(self.first_payload_s.unwrap_or(end_s) - self.ready_s?)
    }
}

/// What the promise validators need beyond the required files.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Evidence {
    /// Sorted by observation: every copy of each observation that was late to a station, left a station, or was lost
    /// at its origin.
    pub copies: Vec<StoredCopy>,
    /// Sorted. Empty if no observation was late to a station, and `None` for a run directory without `loads.csv`.
    pub loads: Option<Vec<Load>>,
    pub mismatches: Vec<Mismatch>,
    /// Periods in which a node did not run, beyond those of the scenario's faults.
    pub downtime: Vec<(NodeId, Range<f64>)>,
}

/// The period in which one node held one whole payload durably.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredCopy {
    pub observation: u32,
    pub node: NodeId,
    pub stored: Time,
    pub removed: Time,
    pub state: CopyState,
}

impl StoredCopy {
    pub fn is_held_at(&self, time: Time) -> bool {
        (self.stored..self.removed).contains(&time)
    }
}

/// The state of a copy after the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyState {
    Intact,
    Deleted,
    /// Destroyed, corrupt, or absent from the store without a deletion.
    Lost,
    /// The node's store was not read after the run.
    Unread,
}

/// Returns those of `rows`, which are sorted by `get_key`, whose key is `key`.
pub(crate) fn find_rows<T>(rows: &[T], key: u32, get_key: impl Fn(&T) -> u32) -> &[T] {
    let rest = &rows[rows.partition_point(|row| get_key(row) < key)..];
    &rest[..rest.iter().take_while(|row| get_key(row) == key).count()]
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RunSettings {
    pub policy: String,
    /// Scenario seconds per real second on a cluster; 1 in the simulator.
    pub speed: f64,
    pub payload_scale: f64,
    /// Whether every arrival is kept, for `transfers.csv`.
    #[serde(skip)]
    pub is_traced: bool,
}

impl Default for RunSettings {
    fn default() -> Self {
        Self { policy: "utility".to_owned(), speed: 1.0, payload_scale: 1.0, is_traced: false }
    }
}

impl RunSettings {
    /// Returns the error allowed between times that different processes measured.
    pub fn get_tolerance_s(&self) -> f64 {
        (0.25 * self.speed).max(1.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PutStatus {
    Accepted,
    Refused,
    /// The robot was not running.
    Down,
    /// The client got no reply.
    Unknown,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub visit: u32,
    /// Real time. `None` if it was not measured.
    pub latency_ms: Option<f64>,
    /// When a real client sent the query, which follows the replies to its earlier requests. `None` stands for `entry_s`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sent_s: Option<f64>,
    pub observations: Vec<u32>,
    /// The observations that the answer lists without a payload.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub headers: Vec<u32>,
    /// One for each kind that has a `complete_through`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub completeness: Vec<StatedCompleteness>,
    /// The answer's own estimate of its entry recall.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub estimated_recall: Option<f64>,
}

/// An answer's statement that it lists every header of `kind`, captured after `since_s`, that `station` held at
/// `through_s`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatedCompleteness {
    pub kind: String,
    pub station: String,
    pub since_s: f64,
    pub through_s: f64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unheard_stations: Vec<String>,
}

/// A difference between what `node` returned to the client and what was put.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mismatch {
    pub time_s: f64,
    pub node: NodeId,
    /// `None` for an id that no client put.
    pub observation: Option<u32>,
    pub kind: MismatchKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MismatchKind {
    /// The payload was altered or incomplete.
    Payload,
    CaptureTime,
    Source,
    /// The answer listed an id that no client put.
    UnknownId,
    /// The answer listed an observation whose whole payload the node had not stored.
    NotStored,
    /// The answer did not list an observation that its `complete_since` and `complete_through` cover.
    FalseCompleteness,
    /// The answer did not list a hazard that was saved before its `complete_through`.
    OmittedHazard,
}

/// A transfer of a lower rank left `duration_s` after `observation` had entered the same queue, and before it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Overtaking {
    pub observation: u32,
    pub duration_s: f64,
}
