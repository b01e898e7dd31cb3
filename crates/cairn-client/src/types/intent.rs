//! What a robot tells the fleet about where it is and where it is going.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::Route;

/// A robot's plan to enter an area, or its need of particular payloads. On a station, a request that robots upload those
/// first. It has one of `area`, `geometry` and `route`, or `ids`, or both.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Intent {
    /// Set in responses. In a request it is optional, and must equal the name in the path.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub area: Option<String>,
    /// A GeoJSON Polygon or MultiPolygon.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub geometry: Option<Value>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub route: Option<Route>,
    /// Only payloads of these kinds are fetched for the area. Headers of all distinct kinds still arrive.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kinds: Option<Vec<String>>,
    /// Up to 256 ids from an answer's `pending`, `missing` or `cells`, whose payloads are fetched before any other.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ids: Option<Vec<String>>,
    /// The chance that the robot enters the ground: above 0, and at most 1. The default is 0.9. Alternatives are separate
    /// intents, each with its own probability.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(exclusive_minimum = 0, maximum = 1)]
    pub probability: Option<f64>,
    pub expected_at: Timestamp,
    #[serde(default, deserialize_with = "crate::time::deserialize_end_time", skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<Timestamp>,
}

impl Intent {
    pub fn for_area(area: impl Into<String>, expected_at: Timestamp) -> Self {
        Self { area: Some(area.into()), expected_at, ..Self::default() }
    }

    pub fn for_geometry(geometry: Value, expected_at: Timestamp) -> Self {
        Self { geometry: Some(geometry), expected_at, ..Self::default() }
    }

    pub fn for_ids(ids: Vec<String>, expected_at: Timestamp) -> Self {
        Self { ids: Some(ids), expected_at, ..Self::default() }
    }

    pub fn for_route(route: Route, expected_at: Timestamp) -> Self {
        Self { route: Some(route), expected_at, ..Self::default() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IntentList {
    pub intents: Vec<Intent>,
}

/// How far the fleet has served one of a robot's intents, and what waiting would add.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IntentProgress {
    pub declared_at: Timestamp,
    /// Whether a station has confirmed that it knows of the intent. The confirmation can take an orbit longer than the intent.
    pub is_known_to_station: bool,
    /// As in an answer for the intent's ground and kinds. Null if the node cannot tell, or the intent has only `ids`.
    pub estimated_recall: Option<f64>,
    /// The robot's next planned passes, at most 8.
    pub passes: Vec<ExpectedPass>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ExpectedPass {
    pub peer: String,
    pub start_at: Timestamp,
    pub end_at: Timestamp,
    /// The expected rise of the recall in this pass, if it and the earlier ones work. Null if `estimated_recall` is null.
    pub expected_gain: Option<f64>,
}

/// Degrees, WGS 84.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Position {
    pub lat: f64,
    pub lon: f64,
}
