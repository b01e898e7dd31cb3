//! A robot's daily limit on what it receives.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A new limit, which replaces that of the robot's configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DownloadLimit {
    /// Wire bytes, or null for no limit. The member is required, so that an empty object lifts no limit by mistake.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required = true)]
    pub bytes_per_day: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DownloadBudget {
    /// The limit in force, in wire bytes. Null for none.
    pub bytes_per_day: Option<u64>,
    /// Whether a client has set the limit, and not the configuration.
    pub is_overridden: bool,
    /// An upper estimate of the wire bytes that the robot has received since the day began.
    pub received_bytes: u64,
    pub day_ends_at: Timestamp,
}
