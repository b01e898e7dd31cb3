//! Queries of an area, and their answers.

use std::collections::{BTreeMap, BTreeSet};

use jiff::Timestamp;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use super::properties::deserialize_with_header;
use crate::{CellCaptures, Feature, GeoJsonType, Header, Include, MissingScan};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Select {
    /// Every observation of a distinct kind, and the others that are the most valuable of their kind on some ground.
    #[default]
    Best,
    /// Those, followed by the redundant and the superseded observations.
    All,
}

/// The longest `timeout_s` of a watch. It is below the 60 s for which clients and proxies commonly wait for a response.
pub const MAX_WATCH_TIMEOUT_S: f64 = 50.0;

/// A planned drive, and the ground beside it that matters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Route {
    /// A GeoJSON LineString.
    #[schema(value_type = Object)]
    pub geometry: Value,
    /// The distance from the line, on each side, in metres.
    pub buffer_m: f64,
    /// When the robot expects to pass each position of the line.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub times: Option<Vec<Timestamp>>,
}

impl Route {
    /// `positions` are `[longitude, latitude]` pairs.
    pub fn new(positions: &[[f64; 2]], buffer_m: f64) -> Self {
        Self { geometry: serde_json::json!({"type": "LineString", "coordinates": positions}), buffer_m, times: None }
    }
}

/// Exactly one of `area`, `geometry` and `route` is required.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QueryRequest {
    /// The name of one of the fleet's areas.
    pub area: Option<String>,
    /// A GeoJSON Polygon or MultiPolygon.
    #[schema(value_type = Option<Object>)]
    pub geometry: Option<Value>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub route: Option<Route>,
    pub kinds: Option<Vec<String>>,
    /// Ignores observations from before this time.
    pub since: Option<Timestamp>,
    /// The most observations to list in `features`, and separately in `pending` and in `missing`.
    pub limit: Option<usize>,
    /// Bounds the sum of the listed payload sizes.
    pub max_bytes: Option<u64>,
    pub select: Option<Select>,
    /// The optional members to add to the answer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub include: Option<Vec<Include>>,
}

impl QueryRequest {
    pub fn for_area(name: impl Into<String>) -> Self {
        Self { area: Some(name.into()), ..Self::default() }
    }

    pub fn for_geometry(geometry: Value) -> Self {
        Self { geometry: Some(geometry), ..Self::default() }
    }

    pub fn for_route(route: Route) -> Self {
        Self { route: Some(route), ..Self::default() }
    }
}

/// Exactly one of `area`, `geometry` and `route` is required. They, `kinds`, `since`, `select` and `include` are as in a query.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WatchRequest {
    pub area: Option<String>,
    #[schema(value_type = Option<Object>)]
    pub geometry: Option<Value>,
    pub route: Option<Route>,
    pub kinds: Option<Vec<String>>,
    pub since: Option<Timestamp>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub select: Option<Select>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub include: Option<Vec<Include>>,
    /// The `cursor` of an earlier answer or watch from the same node. By default the watch starts now.
    pub cursor: Option<String>,
    /// How long to wait for a change, from 0 to 50. Default 25.
    pub timeout_s: Option<f64>,
}

impl WatchRequest {
    /// Returns the request for the changes of `answer`, which is the answer to `query`.
    pub fn after_answer(query: &QueryRequest, answer: &Answer) -> Self {
        let QueryRequest { area, geometry, route, kinds, since, select, include, .. } = query.clone();
        Self {
            area,
            geometry,
            route,
            kinds,
            since,
            select,
            include,
            cursor: Some(answer.cursor.clone()),
            timeout_s: None,
        }
    }
}

/// A GeoJSON FeatureCollection of the changes of an answer since a cursor. Its lists are empty after a timeout.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Arrivals {
    pub r#type: GeoJsonType,
    /// The answer of a reset has more than 200,000 entries, and some are not listed.
    pub truncated: bool,
    /// Continues the watch after these changes.
    pub cursor: String,
    /// `features` and `pending` are the whole answer, and every earlier entry is void. It follows a restart, for example.
    pub reset: bool,
    /// The node is a station that may not yet hold all that it should, so the changes may drop entries that exist.
    #[serde(default)]
    pub catching_up: bool,
    /// The ids that have left the answer: retracted, superseded, evicted, or made redundant.
    pub removed: Vec<String>,
    /// The answer's whole `missing`, if the request includes it and it has changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missing: Option<Vec<Feature<MissingScan>>>,
    /// The same for `cells`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cells: Option<Vec<CellCaptures>>,
    /// The new and changed entries of the answer's `features`. Each replaces the entry with its id in either list. Its
    /// `value` takes only nearby changes into account.
    pub features: Vec<Feature<RankedHeader>>,
    /// The same for `pending`.
    pub pending: Vec<Feature<RankedHeader>>,
}

impl Arrivals {
    /// Returns false after a timeout.
    pub fn has_changes(&self) -> bool {
        self.reset
            || self.missing.is_some()
            || self.cells.is_some()
            || !(self.removed.is_empty() && self.features.is_empty() && self.pending.is_empty())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, ToSchema)]
pub struct RankedHeader {
    #[serde(flatten)]
    pub header: Header,
    /// What the observation adds to those listed before it. In `pending`, what it would add to an empty answer.
    pub value: f64,
    /// It is of a revoked robot, and the operator has not confirmed it. It may be false, so it shows no ground to be safe.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unconfirmed: bool,
    /// `captured_at` is more than two minutes ahead of the node's clock, so the observation's age is unknown. It hides no
    /// other observation, and does not count in `newest_age_s`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub captured_in_future: bool,
    /// The ids of the unretracted observations, known to this node, that correct this one and are not dated in the future.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub superseded_by: Vec<String>,
    /// The node has forgotten some corrections of this observation, so it may be superseded although `superseded_by` is empty.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_unknown_corrections: bool,
    /// For a `route`: the distance along it to the first point at which its buffer touches the footprint.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub route_offset_m: Option<f64>,
    /// For a `route` with `times`: when the robot passes that point.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub passed_at: Option<Timestamp>,
}

impl<'de> Deserialize<'de> for RankedHeader {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Members {
            value: f64,
            #[serde(default)]
            is_unconfirmed: bool,
            #[serde(default)]
            captured_in_future: bool,
            #[serde(default)]
            superseded_by: Vec<String>,
            #[serde(default)]
            has_unknown_corrections: bool,
            route_offset_m: Option<f64>,
            passed_at: Option<Timestamp>,
        }
        let (header, members): (_, Members) = deserialize_with_header(deserializer)?;
        Ok(Self {
            header,
            value: members.value,
            is_unconfirmed: members.is_unconfirmed,
            captured_in_future: members.captured_in_future,
            superseded_by: members.superseded_by,
            has_unknown_corrections: members.has_unknown_corrections,
            route_offset_m: members.route_offset_m,
            passed_at: members.passed_at,
        })
    }
}

/// What the node holds of one kind, whatever `limit` and `max_bytes` are. Ground that is not covered is unknown, not safe.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct KindCoverage {
    /// No observation of this kind makes another redundant, and its headers travel ahead of its payloads.
    #[serde(default)]
    pub distinct: bool,
    /// The length that `features` would have without the limits.
    pub observation_count: usize,
    /// The same for `pending`. The cells and ages below count only payloads on board.
    #[serde(default)]
    pub pending_count: usize,
    pub covered_cell_count: usize,
    /// The share of the queried ground that lies in their footprints, from 0 to 1, with a standard error below 0.01.
    pub covered_share: f64,
    pub newest_age_s: Option<f64>,
    pub oldest_age_s: Option<f64>,
    /// The node has every header of this area and kind, captured after this time, that `complete_station` held at
    /// `complete_through`. All three are null if the node cannot say so, and for a kind that is not distinct.
    pub complete_since: Option<Timestamp>,
    pub complete_through: Option<Timestamp>,
    pub complete_station: Option<String>,
    /// The stations whose state `complete_station` lacked at `complete_through`. Only a hazard that no other station holds
    /// can be missing, so with at most one, the answer has every saved hazard. Null without a claim, or for one that has
    /// come from or through release 0.4.0.
    #[serde(default)]
    pub unheard_stations: Option<Vec<String>>,
    /// Always 0, except from a station of release 0.5.0, whose states of the others may be this much older than `complete_through`.
    #[serde(default)]
    pub complete_delay_s: Option<f64>,
    /// The kind is distinct, and older observations may be absent: `complete_since` is null, or does not reach back to
    /// the query's `since`, or without one by `max_history_s`.
    #[serde(default)]
    pub lacks_history: bool,
    /// The operator has declared older observations of this kind obsolete, so they may be absent. Null if it is unlimited.
    #[serde(default)]
    pub max_history_s: Option<f64>,
    #[serde(default)]
    pub known: KnownAmount,
}

impl KindCoverage {
    fn clear_claim(&mut self) {
        (self.complete_since, self.complete_through, self.complete_station) = (None, None, None);
        (self.unheard_stations, self.complete_delay_s) = (None, None);
        self.lacks_history = self.distinct;
    }
}

/// What the fleet is known to have of the queried ground and one kind, the payloads on board included.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct KnownAmount {
    /// Redundant observations count too.
    pub observation_count: usize,
    pub size_bytes: u64,
    pub covered_cell_count: usize,
    /// The sum over the cells of the largest value there.
    pub value: f64,
    pub on_board_bytes: u64,
    pub on_board_value: f64,
    /// These figures count all that was captured after `since`, and that a station held at `as_of`. Both are null if
    /// the node cannot say so: the fleet may then have any amount more.
    pub since: Option<Timestamp>,
    pub as_of: Option<Timestamp>,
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
    /// The estimated share on board, from 0 to 1, of the value that other robots have added to this node's own
    /// observations. `limit` and `max_bytes` do not affect it. Null if the node cannot tell.
    pub estimated_recall: Option<f64>,
    /// `limit` or `max_bytes` excluded something.
    pub truncated: bool,
    /// The node is a station that may not yet hold all that it should.
    pub catching_up: bool,
    /// The last manifest that the node has whole. The answer may lack the revocations and retractions of later ones. Null from
    /// release 0.4.0.
    #[serde(default)]
    pub manifest_number: Option<u64>,
    pub last_contact_at: Option<Timestamp>,
    /// The start of the next scheduled contact.
    pub next_contact_at: Option<Timestamp>,
    /// A watch with this cursor reports the changes of this answer.
    #[serde(default)]
    pub cursor: String,
    /// With `include`: the known scans that are not on board and that no better known one makes redundant.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missing: Option<Vec<Feature<MissingScan>>>,
    /// With `include`: each cell of the ground, with its newest known captures.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cells: Option<Vec<CellCaptures>>,
    /// The observations whose payloads are on board.
    pub features: Vec<Feature<RankedHeader>>,
    /// The observations of which only the header is on board.
    #[serde(default)]
    pub pending: Vec<Feature<RankedHeader>>,
}

impl Answer {
    /// Returns what a map should show: the entries of both lists, except those that a correction has replaced. A
    /// correction that is dated in the future replaces nothing. An entry with `has_unknown_corrections` stays, because it may
    /// be a hazard, and fails [`Self::check_limits`].
    pub fn iter_current(&self) -> impl Iterator<Item = &RankedHeader> {
        let entries = self.features.iter().chain(&self.pending).map(|feature| &feature.properties);
        let future_ids: BTreeSet<_> =
            entries.clone().filter(|entry| entry.captured_in_future).map(|entry| &entry.header.id).collect();
        entries.filter(move |entry| entry.superseded_by.iter().all(|id| future_ids.contains(id)))
    }

    /// Updates the lists, `catching_up` and `cursor` from a watch. The lists lose their order. `coverage` stays, but loses its
    /// claims with `reset` or `catching_up`, so that [`Self::check_limits`] fails until the next query.
    pub fn apply_changes(&mut self, changes: Arrivals) {
        if changes.reset || changes.catching_up {
            self.coverage.values_mut().for_each(KindCoverage::clear_claim);
        }
        self.catching_up = changes.catching_up;
        let changed_ids = changes.features.iter().chain(&changes.pending).map(|feature| &feature.id);
        let void_ids: BTreeSet<_> = changed_ids.chain(&changes.removed).collect();
        for list in [&mut self.features, &mut self.pending] {
            list.retain(|feature| !changes.reset && !void_ids.contains(&feature.id));
        }
        self.features.extend(changes.features);
        self.pending.extend(changes.pending);
        self.missing = changes.missing.or(self.missing.take());
        self.cells = changes.cells.or(self.cells.take());
        self.truncated = changes.truncated || (self.truncated && !changes.reset);
        self.cursor = changes.cursor;
    }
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
