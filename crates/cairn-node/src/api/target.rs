//! The members that queries, watches and intents share: the ground that they name, and their kinds.

use std::sync::Arc;

use axum::http::StatusCode;
use cairn_client::Select;
use cairn_model::fleet::{Area, Fleet};
use cairn_model::geometry::{GeometryError, parse_geometry, parse_line};
use cairn_model::query_area::QueryArea;
use cairn_model::ranking::Selection;
use cairn_model::route::Route;
use cairn_model::value::KindId;
use geo::MultiPolygon;
use serde_json::Value;

use super::problem::{ApiError, ApiResult};

/// The validated `area`, `geometry` or `route` of a request.
pub enum Target<'a> {
    Area(&'a Area),
    Geometry(MultiPolygon),
    Route(Route),
}

impl<'a> Target<'a> {
    /// It may take long enough to need a blocking thread.
    pub fn parse(
        fleet: &'a Fleet,
        area: Option<&str>,
        geometry: Option<&Value>,
        route: Option<&cairn_client::Route>,
    ) -> ApiResult<Self> {
        let resolution = fleet.model.resolution;
        match (area, geometry, route) {
            (Some(name), None, None) => (fleet.areas.iter().find(|area| area.name == name))
                .map(Self::Area)
                .ok_or_else(|| ApiError::for_field("area", name, "the manifest has no such area; see GET /v1/areas")),
            (None, Some(geometry), None) => parse_geometry(geometry, resolution)
                .map(Self::Geometry)
                .map_err(|error| refuse_geometry("geometry", error)),
            (None, None, Some(route)) => {
                let line = parse_line(&route.geometry).map_err(|error| refuse_geometry("route.geometry", error))?;
                let times = route.times.as_ref().map(|times| times.iter().map(|time| time.as_millisecond()).collect());
                Ok(Self::Route(Route::new(line, route.buffer_m, times, resolution)?))
            }
            _ => {
                let detail = "exactly one of area, geometry and route is required";
                Err(ApiError::new(StatusCode::BAD_REQUEST, detail).with_field("area", None))
            }
        }
    }

    pub fn to_query_area(&self, fleet: &Fleet) -> QueryArea {
        let resolution = fleet.model.resolution;
        match self {
            Self::Area(area) => QueryArea::from_area(area, resolution),
            Self::Geometry(geometry) => QueryArea::from_geometry(geometry, resolution),
            Self::Route(route) => QueryArea::from_route(route, resolution),
        }
    }

    pub fn into_route(self) -> Option<Arc<Route>> {
        match self {
            Self::Route(route) => Some(route.into()),
            Self::Area(_) | Self::Geometry(_) => None,
        }
    }
}

pub fn refuse_geometry(field: &str, error: GeometryError) -> ApiError {
    ApiError::new(StatusCode::BAD_REQUEST, format!("{field}: {error}")).with_field(field, None)
}

/// Refuses a misspelled or empty list, which would otherwise give an empty answer.
pub fn parse_kinds(fleet: &Fleet, names: Option<&[String]>) -> ApiResult<Option<Vec<KindId>>> {
    let refuse_kind = |name: &str| {
        let names: Vec<_> = fleet.model.kinds.iter().map(|kind| &kind.name).collect();
        ApiError::for_field("kinds", name, format!("expected one or more of {names:?}"))
    };
    let find_kinds = |names: &[String]| match names {
        [] => Err(refuse_kind("[]")),
        names => names.iter().map(|name| fleet.model.find_kind(name).ok_or_else(|| refuse_kind(name))).collect(),
    };
    names.map(find_kinds).transpose()
}

pub fn convert_selection(select: Option<Select>) -> Selection {
    if select == Some(Select::All) { Selection::All } else { Selection::Best }
}
