//! What a robot tells the fleet about where it is and where it is going.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

/// A plan to enter an area. Exactly one of `area` and `geometry` is required.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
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
    pub expected_at: Timestamp,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<Timestamp>,
}

impl Intent {
    pub fn for_area(area: impl Into<String>, expected_at: Timestamp) -> Self {
        Self { name: None, area: Some(area.into()), geometry: None, expected_at, expires_at: None }
    }

    pub fn for_geometry(geometry: Value, expected_at: Timestamp) -> Self {
        Self { name: None, area: None, geometry: Some(geometry), expected_at, expires_at: None }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct IntentList {
    pub intents: Vec<Intent>,
}

/// Degrees, WGS 84.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Position {
    pub lat: f64,
    pub lon: f64,
}
