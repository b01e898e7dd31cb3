//! The parameters of a put as the fields of a header.

use axum::http::StatusCode;
use cairn_client::PutParameters;
use cairn_model::fleet::Fleet;
use cairn_model::footprint::Outline;
use cairn_model::geometry::{GeometryError, parse_outline};
use cairn_model::grid::{Position, get_max_radius_m};
use cairn_model::observation::{FieldError, Metadata, ObservationId, convert_importance, convert_radius};

use super::extract::check_depth;
use super::problem::{ApiError, ApiResult};
use super::target::refuse_geometry;

/// Several times the text of the largest footprint. It bounds the time of the validation, which runs on the API's thread.
const MAX_FOOTPRINT_TEXT_BYTES: usize = 32 << 10;

/// The caller then calls [`Metadata::validate`].
pub fn build_metadata(
    fleet: &Fleet,
    source: String,
    media_type: String,
    parameters: PutParameters,
) -> ApiResult<Metadata> {
    let position = Position::from_degrees(parameters.lat, parameters.lon).map_err(FieldError::from)?;
    let outline = build_outline(fleet, &parameters)?;
    let radius_m = match &outline {
        Some(outline) => compute_outline_radius_m(fleet, outline, position)?,
        None => parameters.radius_m.unwrap_or(0.0),
    };
    let metadata = Metadata {
        source,
        captured_at: parameters.captured_at.as_millisecond(),
        kind: parameters.kind,
        position,
        radius_mm: convert_radius(radius_m, fleet.model.resolution)?,
        importance_e9: convert_importance(parameters.importance.unwrap_or(1.0))?,
        media_type,
        properties: parameters.properties.unwrap_or_default(),
        outline,
        supersedes: parameters.supersedes.as_deref().map_or(Ok(Vec::new()), parse_ids)?,
    };
    if let Ok(properties) = serde_json::from_str(&metadata.properties) {
        check_depth("properties", &serde_json::Value::Object(properties))?;
        if serde_json::value::RawValue::from_string(metadata.properties.trim().into()).is_err() {
            let reason =
                "an object starts with the key $serde_json::private::RawValue, which the Rust client cannot read";
            return Err(ApiError::for_field("properties", &metadata.properties, reason));
        }
    }
    if metadata.get_header_format() > fleet.header_format {
        let field = if metadata.outline.is_some() { "footprint" } else { "supersedes" };
        let detail = format!(
            "{field} needs header format {}, and this node's manifest allows only {}; the operator enables it with \
             `cairn fleet enable-footprints` once every node is upgraded",
            metadata.get_header_format(),
            fleet.header_format
        );
        return Err(ApiError::new(StatusCode::CONFLICT, detail).with_field(field, None));
    }
    Ok(metadata)
}

fn build_outline(fleet: &Fleet, parameters: &PutParameters) -> ApiResult<Option<Outline>> {
    let resolution = fleet.model.resolution;
    let width_m = parameters.width_m.unwrap_or(0.0);
    let refuse_width = |reason: &str| Err(ApiError::for_field("width_m", width_m, reason));
    let Some(text) = &parameters.footprint else {
        return if width_m == 0.0 { Ok(None) } else { refuse_width("it needs a LineString as footprint") };
    };
    if let Some(radius_m) = parameters.radius_m.filter(|radius_m| *radius_m != 0.0) {
        return Err(ApiError::for_field("radius_m", radius_m, "footprint is also set"));
    }
    let max_width_m = get_max_radius_m(resolution).min(f64::from(u32::MAX / 1000));
    if !(0.0..=max_width_m).contains(&width_m) {
        return refuse_width(&format!("expected 0 to {max_width_m}"));
    }
    if text.len() > MAX_FOOTPRINT_TEXT_BYTES {
        let reason = format!("it has {} bytes, above the limit of {MAX_FOOTPRINT_TEXT_BYTES}; simplify it", text.len());
        return Err(ApiError::for_field("footprint", text, reason));
    }
    let outline = serde_json::from_str(text)
        .map_err(|error| GeometryError::Malformed(error.to_string()))
        .and_then(|object| parse_outline(&object, (width_m * 1000.0).round() as u32, resolution))
        .map_err(|error| refuse_geometry("footprint", error))?;
    if width_m != 0.0 && matches!(outline, Outline::Polygon { .. }) {
        return refuse_width("footprint is a Polygon, and only a LineString has a width");
    }
    Ok(Some(outline))
}

/// Rounds up to whole metres, so that a repeated put has the same id on a machine whose trigonometry rounds differently.
fn compute_outline_radius_m(fleet: &Fleet, outline: &Outline, position: Position) -> ApiResult<f64> {
    let radius_m = outline.compute_radius_m(position).ceil();
    let max_radius_m = get_max_radius_m(fleet.model.resolution);
    if radius_m > max_radius_m {
        let detail = format!(
            "footprint reaches {radius_m} m from lat and lon, above the limit of {max_radius_m} m; its positions are \
             [longitude, latitude]"
        );
        return Err(ApiError::new(StatusCode::BAD_REQUEST, detail).with_field("footprint", None));
    }
    Ok(radius_m)
}

/// Sorts the ids and drops repeats, so that their order does not change the id of the put.
fn parse_ids(text: &str) -> ApiResult<Vec<ObservationId>> {
    let parse_id = |text: &str| text.trim().parse().map_err(|error| FieldError { field: "supersedes", ..error });
    let mut ids = text.split(',').map(parse_id).collect::<Result<Vec<_>, _>>()?;
    ids.sort_unstable();
    ids.dedup();
    Ok(ids)
}
