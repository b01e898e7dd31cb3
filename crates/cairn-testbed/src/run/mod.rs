//! The result of running a scenario. `docs/scenarios.md` defines its files and figures.
//!
//! A driver records facts in a [`History`], which reduces them to a [`Run`], from which a `Report` is computed.
#![allow(dead_code)]

mod history;

use cairn_core::fleet::NodeId;
use serde::{Deserialize, Serialize};

pub use history::{Arrival, Departure, History, NodeRecorder};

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
    /// Returns the size of the payload that the client puts for an observation of `size_bytes`.
    pub fn scale_size(&self, size_bytes: u32) -> u32 {
        ((f64::from(size_bytes) * self.payload_scale).round() as u32).max(1)
    }

    /// Returns the error allowed between times that different processes measured.
    pub fn get_tolerance_s(&self) -> f64 {
        (0.25 * self.speed).max(1.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PutStatus {
    Accepted,
    Refused,
    /// The robot was not running.
    Down,
    /// The client got no reply.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub visit: u32,
    /// Real time. `None` if it was not measured.
    pub latency_ms: Option<f64>,
    pub observations: Vec<u32>,
}

/// A difference between what `node` returned to the client and what was put.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Mismatch {
    pub time_s: f64,
    pub node: NodeId,
    /// `None` for an id that no client put.
    pub observation: Option<u32>,
    pub kind: MismatchKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MismatchKind {
    /// The payload was altered or incomplete.
    Payload,
    CaptureTime,
    Source,
    /// The answer listed an id that no client put.
    UnknownId,
    /// The answer listed an observation whose whole payload the node had not stored.
    NotStored,
}

/// A transfer of a lower rank left `duration_s` after `observation` had entered the same queue, and before it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Overtaking {
    pub observation: u32,
    pub duration_s: f64,
}
