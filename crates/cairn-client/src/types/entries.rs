//! How well the fleet's robots were supplied when they entered their ground, and what their passes carried.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::Position;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EntryParameters {
    /// The earliest `entered_at`. Default 24 hours before `until` or now. A station keeps 7 days, and 256 entries of each robot.
    pub since: Option<Timestamp>,
    /// The latest `entered_at`.
    pub until: Option<Timestamp>,
    pub robot: Option<String>,
    pub area: Option<String>,
    /// Lists only the entries with this value. It does not change `summary`.
    pub poorly_supplied: Option<bool>,
    /// The most entries to list, from 0 to 10,000. Default 1,000. It does not change `summary`.
    pub limit: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EntryList {
    pub answered_at: Timestamp,
    pub since: Timestamp,
    pub summary: EntrySummary,
    /// Newest first.
    pub entries: Vec<AreaEntry>,
    /// `limit` excluded some entries.
    pub truncated: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EntrySummary {
    pub entry_count: usize,
    /// The mean `recall` of the entries that have one; null without any.
    pub entry_recall: Option<f64>,
    /// Its 10th percentile.
    pub tail_recall: Option<f64>,
    /// The entries whose `state` is `final`. The figures here are final once that is `entry_count`.
    pub final_count: usize,
    pub blind_count: usize,
    pub old_claim_count: usize,
    /// The poorly supplied entries, by `cause`.
    pub causes: BTreeMap<SupplyCause, usize>,
}

/// How final the station's figures for an entry are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EntryState {
    /// The station has not evaluated it yet, for example because it is refilling its archive.
    Pending,
    /// Captures from before the entry may still arrive, which usually lowers `recall`.
    Provisional,
    /// The station has those captures, or has waited 24 hours for those of `awaited_robots`.
    Final,
    /// The robot's manifest had other kinds, or another outline of the area, so there is no `recall`.
    Incomparable,
}

/// The main reason for what a robot lacked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SupplyCause {
    /// The robot missed the passes that could have brought it, or has never had one.
    MissedPasses,
    /// Most of it was captured after the robot's last pass.
    CapturedAfterPass,
    /// The robot had declared no intent for the ground by its last pass.
    NoNotice,
    /// The robot knew of most of it, and its passes did not bring the payloads.
    NotDelivered,
    /// The robot had not heard of most of it: it was not uploaded yet, or no satellite had it from a station.
    NotKnown,
}

/// A robot's query of ground that it was about to enter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AreaEntry {
    pub robot: String,
    /// Null for ground outside the named areas.
    pub area: Option<String>,
    /// The centre of the ground; null if the station's manifest lacked the area.
    pub position: Option<Position>,
    pub entered_at: Timestamp,
    pub state: EntryState,
    /// The robots that may still have captures of this ground from before the entry, and the names of up to five.
    pub awaited_robot_count: usize,
    pub awaited_robots: Vec<String>,
    /// The share on board of the value that other robots had added. Null if they had added none, or if it is not evaluated.
    pub recall: Option<f64>,
    /// The robot's own estimate at that time.
    pub estimated_recall: Option<f64>,
    /// The ground's hazards from other robots that were at least an hour or a cycle old; null if it is not evaluated.
    pub hazard_count: Option<u32>,
    /// How many of them the robot had, with or without their payloads.
    pub listed_hazard_count: u32,
    /// The robot had fewer than half of those hazards.
    pub blind: bool,
    /// The age of its oldest `complete_through`; null if it had no claim.
    pub claim_age_s: Option<u32>,
    /// It had no claim, or one that was over two contact cycles old.
    pub old_claim: bool,
    /// The age of its intent for the ground; null without one.
    pub notice_s: Option<u32>,
    /// The time since its last link to a satellite or station; null if it had never had one.
    pub contact_age_s: Option<u32>,
    /// The planned passes that it had missed since then.
    pub missed_pass_count: u32,
    /// Present if the entry was poorly supplied: it was blind, or its `recall` is below 0.5.
    pub cause: Option<SupplyCause>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PassParameters {
    /// Lists only this robot, and each of its passes.
    pub robot: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PassList {
    /// The unrevoked robots.
    pub robots: Vec<RobotPasses>,
}

/// The passes in a robot's last report, which covers up to 24 hours. A longer contact counts from its start, and an open
/// one until the report.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RobotPasses {
    pub robot: String,
    /// Null without a report of passes, as from release 0.4.0.
    pub reported_at: Option<Timestamp>,
    pub pass_count: usize,
    pub missed_count: usize,
    /// The planned passes since its last report of health whose satellite or station has reported since, without news of it.
    pub unreported_count: usize,
    #[serde(flatten)]
    pub bytes: PassBytes,
    /// Newest first. Only for the parameter `robot`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub passes: Vec<ReportedPass>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PassBytes {
    /// The wire bytes at the published rates.
    pub planned_up_bytes: u64,
    pub planned_down_bytes: u64,
    /// The payload bytes that the peer acknowledged, and that the robot stored.
    pub uploaded_bytes: u64,
    pub downloaded_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReportedPass {
    pub peer: String,
    pub start_at: Timestamp,
    pub end_at: Timestamp,
    /// False for a link outside the plan.
    pub planned: bool,
    /// No link opened.
    pub missed: bool,
    #[serde(flatten)]
    pub bytes: PassBytes,
}
