//! What a driver decides about a node before it starts.

use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::fleet::{Fleet, NodeId};
use cairn_model::plan::ContactPlan;
use cairn_model::record::Signer;
use serde::{Deserialize, Serialize};

pub use crate::tuning::Tuning;

#[derive(Clone)]
pub struct NodeConfig {
    pub id: NodeId,
    pub fleet: Arc<Fleet>,
    pub plan: Arc<ContactPlan>,
    pub signer: Arc<dyn Signer>,
    pub policy: Policy,
    pub tuning: Tuning,
    /// Bounds payloads, partial transfers and the index together.
    pub storage_bytes: u64,
    /// Only a robot has one.
    pub download_budget: BudgetConfig,
    /// Fresh at every start. Stream ids and incarnations derive from it.
    pub seed: [u8; 32],
    /// Node milliseconds per real millisecond: above 1 only on an accelerated cluster, where it widens the offer window.
    pub speed: f64,
    /// The factor by which an emulated cluster has multiplied payload sizes, rates and quotas; otherwise 1.
    pub payload_scale: f64,
}

/// The limit on what a robot receives, unless a client sets another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BudgetConfig {
    /// Wire bytes, or `None` for no limit.
    pub bytes_per_day: Option<u64>,
    /// Any time at which a day begins. Zero means midnight UTC.
    pub day_starts_at: Timestamp,
}

/// What a node keeps and sends. Custody and transport are the same under all policies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Policy {
    #[default]
    Utility,
    ArchiveOnly,
    Epidemic,
    Cgr,
    Rapid,
    Prefetch,
}

impl Policy {
    pub const ALL: [Self; 6] =
        [Self::Utility, Self::ArchiveOnly, Self::Epidemic, Self::Cgr, Self::Rapid, Self::Prefetch];
}

impl std::fmt::Display for Policy {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

impl std::str::FromStr for Policy {
    type Err = serde::de::value::Error;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::deserialize(serde::de::value::StrDeserializer::new(name))
    }
}
