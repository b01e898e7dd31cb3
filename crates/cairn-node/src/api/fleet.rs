//! The fleet as this node knows it, and the operator's changes to it.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use cairn_client::{AreaCollection, AreaFeature, AreaProperties, Fleet, GeoJsonType, Kind, OperatorRecords};
use cairn_model::geometry::format_geometry;
use cairn_model::record::Record;
use cairn_store::Store;
use geo::orient::{Direction, Orient};

use super::Api;
use super::extract::JsonBody;
use super::problem::{ApiError, ApiResult};
use super::reports::list_fleet_nodes;

/// Holds 8 MiB of records in hexadecimal, with room for one more record.
type RecordsBody = JsonBody<OperatorRecords, { 20 << 20 }>;

/// Get the fleet's kinds, and each node's last report
///
/// The answering node's own entry is current.
#[utoipa::path(get, path = "/v1/fleet", responses((status = 200, description = "As heard here", body = Fleet)))]
pub async fn get_fleet(api: Api) -> ApiResult<Json<Fleet>> {
    let nodes = list_fleet_nodes(&api).await?;
    let fleet = &api.node.get_snapshot().fleet;
    let kinds = (fleet.model.kinds.iter()).map(|kind| Kind {
        name: kind.name.clone(),
        weight: kind.weight,
        half_life_s: kind.half_life_s,
        distinct: kind.is_distinct,
        max_age_s: Some(kind.max_age_s),
        max_history_s: kind.max_history_s,
    });
    Ok(Json(Fleet { cell_resolution: fleet.model.resolution.into(), kinds: kinds.collect(), nodes }))
}

/// List the fleet's named areas
#[utoipa::path(get, path = "/v1/areas", responses((status = 200, description = "GeoJSON", body = AreaCollection)))]
pub async fn list_areas(api: Api) -> ApiResult<Response> {
    let fleet = api.node.get_snapshot().fleet.clone();
    let encode_areas = move |_: &Store| {
        let features = fleet.areas.iter().map(|area| AreaFeature {
            r#type: GeoJsonType::Feature,
            properties: AreaProperties { name: area.name.clone() },
            // RFC 7946 has outer rings run counterclockwise, and holes clockwise.
            geometry: format_geometry(&area.geometry.orient(Direction::Default)),
        });
        Json(AreaCollection { r#type: GeoJsonType::FeatureCollection, features: features.collect() }).into_response()
    };
    Ok(api.node.run_on_store(encode_areas).await?)
}

/// List the signed operator records that the node applies
///
/// These are its manifest and its slice of the plan. A page is listed in several versions if the newest was signed from
/// an old backup, and the node applies their merge. Needs the `admin` scope.
#[utoipa::path(get, path = "/v1/admin/records",
    responses((status = 200, description = "As held here", body = OperatorRecords)))]
pub async fn list_records(api: Api) -> ApiResult<Response> {
    let pages = api.node.get_snapshot().operator_pages.clone();
    let encode_records = move |_: &Store| {
        let records = pages.iter().map(|record| hex::encode(record.as_bytes())).collect();
        Json(OperatorRecords { records }).into_response()
    };
    Ok(api.node.run_on_store(encode_records).await?)
}

/// Publish signed operator records
///
/// The node applies those that address it, and spreads all of them over its links. Needs the `admin` scope.
/// Status 409: the records do not descend from the manifest or plan in force, or are from before the replacement of the signing
/// key. None was applied.
#[utoipa::path(post, path = "/v1/admin/records", request_body = OperatorRecords,
    responses((status = 204, description = "Verified and durable")))]
pub async fn publish_records(api: Api, JsonBody(body): RecordsBody) -> ApiResult<StatusCode> {
    let keyring = api.node.keyring.clone();
    let pages = api.node.get_snapshot().operator_pages.clone();
    let check_records = move |_: &Store| {
        let reject =
            |index: usize, reason| ApiError::for_field(&format!("records[{index}]"), &body.records[index], reason);
        let parse_record = |text: &str| anyhow::Ok(Record::parse(hex::decode(text)?.into())?);
        let records = body
            .records
            .iter()
            .enumerate()
            .map(|(index, text)| parse_record(text).map_err(|reason| reject(index, reason)));
        let records: Vec<_> = records.collect::<ApiResult<_>>()?;
        if let Some(index) = keyring.get_operator_keys().find_unsigned(&records) {
            return Err(reject(index, anyhow::anyhow!("the record is not signed by this fleet's operator")));
        }
        pages.check_descent(&records).map_err(|reason| {
            ApiError::new(
                StatusCode::CONFLICT,
                format!("{reason:#}; `cairn fleet pull` updates the operator's directory"),
            )
        })?;
        ApiResult::Ok(records)
    };
    let records = api.node.run_on_store(check_records).await??;
    let has_members = records.iter().any(|record| record.key.is_membership_page());
    api.node.publish_operator_records(records).await?;
    if has_members {
        api.node.reporter.submit_command(|driver| driver.prune_unlisted_peers(true));
    }
    Ok(StatusCode::NO_CONTENT)
}
