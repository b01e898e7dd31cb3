//! Observations: putting, reading, listing and explaining them.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use jiff::Timestamp;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::properties::{Properties, deserialize_with_header};

/// Describes the payload of a put. The same parameters, media type and payload on the same node give the same id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PutParameters {
    pub kind: String,
    /// Degrees north, WGS 84.
    pub lat: f64,
    /// Degrees east, WGS 84.
    pub lon: f64,
    /// RFC 3339, with an offset. Stored in milliseconds.
    pub captured_at: Timestamp,
    /// The radius of the observed ground. Default 0: only the cell that contains the position.
    pub radius_m: Option<f64>,
    /// In (0, 1]. Default 1.
    pub importance: Option<f64>,
    /// A JSON object of at most 1,024 bytes and 112 levels.
    pub properties: Option<String>,
    /// In place of `radius_m`: the observed ground as a GeoJSON LineString or Polygon of at most 64 vertices.
    pub footprint: Option<String>,
    /// The full width of a LineString `footprint`. Default 0.
    pub width_m: Option<f64>,
    /// The ids of at most 16 observations that this one corrects, separated by commas.
    pub supersedes: Option<String>,
}

impl PutParameters {
    pub fn new(kind: impl Into<String>, lat: f64, lon: f64, captured_at: Timestamp) -> Self {
        Self {
            kind: kind.into(),
            lat,
            lon,
            captured_at,
            radius_m: None,
            importance: None,
            properties: None,
            footprint: None,
            width_m: None,
            supersedes: None,
        }
    }

    /// Sets `footprint` to the ground within half of `width_m` of a line through the `[longitude, latitude]` pairs.
    #[must_use]
    pub fn with_line(self, positions: impl Into<Vec<[f64; 2]>>, width_m: f64) -> Self {
        Self { footprint: Some(Footprint::LineString(positions.into()).to_string()), width_m: Some(width_m), ..self }
    }

    /// Sets `footprint` to the polygon with a closed ring of `[longitude, latitude]` pairs.
    #[must_use]
    pub fn with_polygon(self, ring: impl Into<Vec<[f64; 2]>>) -> Self {
        Self { footprint: Some(Footprint::Polygon(vec![ring.into()]).to_string()), ..self }
    }

    #[must_use]
    pub fn with_supersedes(self, ids: &[impl Borrow<str>]) -> Self {
        Self { supersedes: Some(ids.join(",")), ..self }
    }
}

/// A footprint that is not a disc, as a GeoJSON geometry. Positions are longitude, then latitude.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", content = "coordinates")]
pub enum Footprint {
    LineString(Vec<[f64; 2]>),
    /// The exterior ring, then any holes.
    Polygon(Vec<Vec<[f64; 2]>>),
}

/// Writes the GeoJSON text.
impl fmt::Display for Footprint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&serde_json::to_string(self).map_err(|_| fmt::Error)?)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PutResponse {
    pub id: String,
    /// False if the node already held the observation. HTTP carries it as status 201 or 200.
    #[serde(skip)]
    pub is_new: bool,
    /// Likely mistakes that did not prevent the put, such as a kind that the manifest lacks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

/// The immutable description of an observation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Header {
    /// The BLAKE3 hash of the encoded header, in hexadecimal.
    pub id: String,
    /// The name of the node that captured it.
    pub source: String,
    pub captured_at: Timestamp,
    pub kind: String,
    pub lat: f64,
    pub lon: f64,
    /// The radius of the observed disc or, with a `footprint`, of a disc that contains it.
    pub radius_m: f64,
    pub importance: f64,
    pub media_type: String,
    #[schema(value_type = Object)]
    pub properties: Properties,
    pub size_bytes: u64,
    /// The BLAKE3 hash of the payload, in hexadecimal.
    pub payload_hash: String,
    /// Absent if the observed ground is the disc of `radius_m`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub footprint: Option<Footprint>,
    /// The full width of a LineString `footprint`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub width_m: Option<f64>,
    /// The ids of the observations that this one corrects.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub supersedes: Vec<String>,
}

/// How far an observation has come, as far as the answering node knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// Only its origin is known to hold it.
    Local,
    InTransit,
    /// Two stations have synced it.
    Saved,
}

#[derive(Clone, Debug, PartialEq, Serialize, ToSchema)]
pub struct Observation {
    #[serde(flatten)]
    pub header: Header,
    pub state: State,
    /// The operator has retracted it as bad data.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_retracted: bool,
    /// Its robot is revoked, and the operator has not confirmed it. It may be false, and supersedes nothing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unconfirmed: bool,
    /// The ids of the unretracted observations, known to this node, that correct this one and are not dated in the future.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub superseded_by: Vec<String>,
    /// The node has forgotten some corrections of this observation, so it may be superseded although `superseded_by` is empty.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_unknown_corrections: bool,
}

impl<'de> Deserialize<'de> for Observation {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Members {
            state: State,
            #[serde(default)]
            is_retracted: bool,
            #[serde(default)]
            is_unconfirmed: bool,
            #[serde(default)]
            superseded_by: Vec<String>,
            #[serde(default)]
            has_unknown_corrections: bool,
        }
        let (header, Members { state, is_retracted, is_unconfirmed, superseded_by, has_unknown_corrections }) =
            deserialize_with_header(deserializer)?;
        Ok(Self { header, state, is_retracted, is_unconfirmed, superseded_by, has_unknown_corrections })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", content = "coordinates")]
pub enum PointGeometry {
    /// Longitude, then latitude.
    Point([f64; 2]),
}

/// The `type` member of a GeoJSON object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub enum GeoJsonType {
    Feature,
    FeatureCollection,
}

/// An observation as a GeoJSON Feature.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Feature<P> {
    pub r#type: GeoJsonType,
    pub id: String,
    pub geometry: PointGeometry,
    pub properties: P,
}

/// Filters of the archive listing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListParameters {
    /// A named area. It selects the observations that a query of that area matches.
    pub area: Option<String>,
    /// `west,south,east,north` in degrees. A west above east crosses the antimeridian.
    pub bbox: Option<String>,
    /// A capture time, or an inclusive interval `start/end` with `..` for an open end, in RFC 3339.
    pub datetime: Option<String>,
    pub kind: Option<String>,
    pub source: Option<String>,
    /// The `next_cursor` or `resume_cursor` of an earlier page from the same node.
    pub cursor: Option<String>,
    /// The page size, from 1 to 10,000. Default 1,000.
    pub limit: Option<usize>,
    /// Whether a node that is catching up, or cannot read a header, lists what it can, in place of answering with status 503.
    pub partial: Option<bool>,
}

/// One page of the archive listing: a GeoJSON FeatureCollection in order of arrival at the node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Page {
    pub r#type: GeoJsonType,
    pub features: Vec<Feature<Header>>,
    /// The features that the operator has retracted as bad data.
    #[serde(default)]
    pub retracted_ids: BTreeSet<String>,
    /// The features of revoked robots that the operator has not confirmed. They may be false, and supersede nothing.
    #[serde(default)]
    pub unconfirmed_ids: BTreeSet<String>,
    /// By the id of a feature: the unretracted observations, known to this node, that correct it.
    #[serde(default)]
    pub superseded_by: BTreeMap<String, Vec<String>>,
    /// The features of which the node has forgotten some corrections.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub ids_with_unknown_corrections: BTreeSet<String>,
    /// Null on the last page. A page that is not the last may be short or empty.
    pub next_cursor: Option<String>,
    /// Lists what arrives after this page, also when it is the last.
    pub resume_cursor: String,
    /// The station is catching up, or the node cannot read a header, so observations may be missing. Only a request with `partial` gets such a page.
    #[serde(default)]
    pub partial: bool,
    /// The observations that the station knows to exist and lacks, whatever the filters. `resume_cursor` lists them once
    /// they have arrived.
    #[serde(default)]
    pub missing_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StorageClass {
    Cache,
    /// Eviction cannot delete it.
    Custody,
}

/// Where an observation is known to be, and how the answering node scores it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    pub id: String,
    pub state: State,
    pub storage_class: Option<StorageClass>,
    /// Stations with an unrevoked receipt.
    pub receipted_by: Vec<String>,
    /// Nodes that acknowledged it, or on which it is booked.
    pub carried_by: Vec<String>,
    /// Its value summed over its cells, whatever else exists.
    pub own_value: f64,
    /// The value that it adds, weighted by known demand.
    pub expected_gain: f64,
    pub archive_term: f64,
    /// `(expected_gain + archive_term) / size_bytes`.
    pub score: f64,
    /// Why it is or is not being sent.
    pub reason: String,
}
