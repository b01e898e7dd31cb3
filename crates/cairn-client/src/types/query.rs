//! Queries of an area, and their answers.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::{Feature, GeoJsonType, Header};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Select {
    /// Every observation of a distinct kind, and the others that are the most valuable of their kind in a cell.
    #[default]
    Best,
    /// Those, followed by the redundant and the superseded observations.
    All,
}

/// Exactly one of `area` and `geometry` is required.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QueryRequest {
    /// The name of one of the fleet's areas.
    pub area: Option<String>,
    /// A GeoJSON Polygon or MultiPolygon.
    #[schema(value_type = Option<Object>)]
    pub geometry: Option<Value>,
    pub kinds: Option<Vec<String>>,
    /// Ignores observations from before this time.
    pub since: Option<Timestamp>,
    /// The most observations to list.
    pub limit: Option<usize>,
    /// Bounds the sum of the listed payload sizes.
    pub max_bytes: Option<u64>,
    pub select: Option<Select>,
}

impl QueryRequest {
    pub fn for_area(name: impl Into<String>) -> Self {
        Self { area: Some(name.into()), ..Self::default() }
    }

    pub fn for_geometry(geometry: Value) -> Self {
        Self { geometry: Some(geometry), ..Self::default() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RankedHeader {
    #[serde(flatten)]
    pub header: Header,
    /// What the observation adds to those listed before it.
    pub value: f64,
}

/// What the node holds of one kind, whatever `limit` and `max_bytes` are. Ground that is not covered is unknown, not safe.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct KindCoverage {
    pub observation_count: usize,
    pub covered_cell_count: usize,
    /// The share of the area's cells, from 0 to 1.
    pub covered_share: f64,
    pub newest_age_s: Option<f64>,
    pub oldest_age_s: Option<f64>,
}

/// A GeoJSON FeatureCollection of what the node holds of an area, most useful first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Answer {
    pub r#type: GeoJsonType,
    /// The node's clock, from which ages and values were computed.
    pub answered_at: Timestamp,
    /// The number of cells in the area.
    pub cell_count: usize,
    /// By kind, including kinds without any observation.
    pub coverage: BTreeMap<String, KindCoverage>,
    /// `limit` or `max_bytes` excluded something.
    pub truncated: bool,
    /// The node is a station that may not yet hold all that it should.
    pub catching_up: bool,
    pub last_contact_at: Option<Timestamp>,
    /// The start of the next scheduled contact.
    pub next_contact_at: Option<Timestamp>,
    pub features: Vec<Feature<RankedHeader>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AreaProperties {
    pub name: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AreaFeature {
    pub r#type: GeoJsonType,
    pub properties: AreaProperties,
    /// A GeoJSON MultiPolygon.
    #[schema(value_type = Object)]
    pub geometry: Value,
}

/// The fleet's named areas as a GeoJSON FeatureCollection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AreaCollection {
    pub r#type: GeoJsonType,
    pub features: Vec<AreaFeature>,
}
