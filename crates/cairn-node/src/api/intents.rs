//! Intents, and a robot's position.
//!
//! A route with `times` is split into up to 16 legs of at least 30 minutes, whatever `expected_at` is.

use std::sync::Arc;

use axum::http::StatusCode;
use axum::{Extension, Json};
use cairn_client::{Intent, IntentList, Position};
use cairn_core::driver::{self, RequestError};
use cairn_model::alias::AliasSet;
use cairn_model::fix::check_position;
use cairn_model::fleet::Fleet;
use cairn_model::grid::Region;
use cairn_model::observation::{CAPTURE_TIMES, FieldError, ObservationId, validate_name};
use cairn_model::query_area::compute_search_region;
use cairn_model::shape::Rasterizer;
use cairn_model::value::KindSet;
use cairn_store::Store;

use super::Api;
use super::convert::convert_time;
use super::extract::{JsonBody, Segment, check_depth};
use super::missing::parse_id_prefix;
use super::problem::{ApiError, ApiResult};
use super::target::{Target, parse_kinds};
use super::write_order::{Setting, Writer};
use crate::NodeError;

const MAX_NAME_BYTES: usize = 128;
const MAX_ID_COUNT: usize = 256;

/// Declare or replace an intent
///
/// On a robot, the fleet delivers the payloads of the area and of `ids`. On a station, robots upload them first.
#[utoipa::path(put, path = "/v1/intents/{name}", params(("name" = String, Path)), request_body = Intent,
    responses((status = 200, description = "Durable", body = Intent)))]
pub async fn put_intent(
    api: Api,
    Extension(writer): Extension<Writer>,
    Segment(name): Segment,
    JsonBody(mut intent): JsonBody<Intent>,
) -> ApiResult<Json<Intent>> {
    validate_name("name", &name, MAX_NAME_BYTES)?;
    if let Some(other_name) = intent.name.replace(name.clone()).filter(|other_name| *other_name != name) {
        return Err(ApiError::for_field("name", other_name, format!("the name in the path is {name:?}")));
    }
    if let Some(expires_at) = intent.expires_at.filter(|expires_at| *expires_at < intent.expected_at) {
        let reason = format!("it is before expected_at {}", intent.expected_at);
        return Err(ApiError::for_field("expires_at", expires_at, reason));
    }
    if let Some(probability) = intent.probability.filter(|probability| !(*probability > 0.0 && *probability <= 1.0)) {
        return Err(ApiError::for_field("probability", probability, "expected a number above 0 and at most 1"));
    }
    check_readable(&intent)?;
    let lock = writer.lock_setting(Setting::Intent(name.clone())).await?;
    let fleet = api.node.get_snapshot().fleet.clone();
    let kinds = parse_kinds(&fleet, intent.kinds.as_deref())?.map_or(KindSet::ALL, KindSet::from_iter);
    let (request, ids) = (intent.clone(), intent.ids.clone());
    let ground = api.node.run_on_store(move |_| resolve_ground(&fleet, &request)).await??;
    let declared = driver::Intent {
        name,
        region: ground.region,
        legs: ground.legs,
        kinds,
        named: api.node.run_on_store(move |store| resolve_ids(store, ids.as_deref())).await??,
        probability: intent.probability.map(|probability| probability as f32),
        declared_at: api.node.now(),
        expected_at: intent.expected_at.as_millisecond(),
        expires_at: intent.expires_at.map(jiff::Timestamp::as_millisecond),
        document: serde_json::to_vec(&intent).expect("an intent is valid JSON").into(),
    };
    lock.commit_write(api.node.declare_intent(declared)).await?;
    Ok(Json(intent))
}

/// Refuses an intent that would make the list of intents unreadable for some client.
fn check_readable(intent: &Intent) -> ApiResult<()> {
    intent.geometry.iter().try_for_each(|geometry| check_depth("geometry", geometry))?;
    intent.route.iter().try_for_each(|route| check_depth("route.geometry", &route.geometry))?;
    let route_times = intent.route.iter().flat_map(|route| route.times.iter().flatten());
    let mut times = [("expected_at", intent.expected_at)]
        .into_iter()
        .chain(intent.expires_at.map(|time| ("expires_at", time)))
        .chain(route_times.map(|time| ("route.times", *time)));
    match times.find(|(_, time)| *time < convert_time(*CAPTURE_TIMES.start())) {
        Some((field, time)) => Err(ApiError::for_field(field, time, "it is before the year 1")),
        None => Ok(()),
    }
}

#[derive(Default)]
struct Ground {
    region: Arc<Region>,
    legs: Vec<driver::Leg>,
}

/// Returns the cells whose observations the fleet should deliver. They have a margin, because an observation can
/// intersect the ground without covering one of its cells.
fn resolve_ground(fleet: &Fleet, intent: &Intent) -> ApiResult<Ground> {
    if intent.ids.is_some() && intent.area.is_none() && intent.geometry.is_none() && intent.route.is_none() {
        return match &intent.kinds {
            Some(kinds) => Err(ApiError::for_field("kinds", kinds.join(","), "it needs an area, geometry or route")),
            None => Ok(Ground::default()),
        };
    }
    let target = Target::parse(fleet, intent.area.as_deref(), intent.geometry.as_ref(), intent.route.as_ref())?;
    let region = target.to_query_area(fleet).search_region().clone();
    let mut rasterizer = Rasterizer::new(fleet.model.resolution);
    let legs = target.into_route().into_iter().flat_map(|route| route.split_into_legs()).map(|leg| driver::Leg {
        region: Arc::new(compute_search_region(&leg.shape, &mut rasterizer)),
        expected_at: leg.start_at,
    });
    Ok(Ground { region, legs: legs.collect() })
}

/// Returns the aliases by which the fleet knows `ids`, which are whole or those of `missing`. Only a header or a summary
/// tells them, so each id needs one on this node.
fn resolve_ids(store: &Store, ids: Option<&[String]>) -> ApiResult<AliasSet> {
    let mut named = AliasSet::new();
    let Some(ids) = ids else { return Ok(named) };
    if !(1..=MAX_ID_COUNT).contains(&ids.len()) {
        return Err(ApiError::for_field("ids", ids.len(), format!("expected 1 to {MAX_ID_COUNT} ids")));
    }
    let mut unresolved = Vec::new();
    for text in ids {
        let (id_prefix, aliases) = if let Some(id_prefix) = parse_id_prefix(text) {
            (id_prefix, store.find_aliases_by_prefix(id_prefix)?)
        } else {
            let id: ObservationId = text.parse().map_err(|error: FieldError| FieldError {
                field: "ids",
                reason: format!("{}, or the first 16 of them", error.reason),
                ..error
            })?;
            (id.to_prefix(), store.find_aliases(id)?)
        };
        unresolved.extend(aliases.is_empty().then_some((id_prefix, text)));
        named.insert_all(&aliases);
    }
    if !unresolved.is_empty() {
        let summaries =
            store.find_summary_aliases(&Vec::from_iter(unresolved.iter().map(|(id_prefix, _)| *id_prefix)))?;
        for (id_prefix, text) in unresolved {
            let refuse = || ApiError::for_field("ids", text, "this node has no header with this id, and no summary");
            named.insert_all(summaries.get(&id_prefix).ok_or_else(refuse)?);
        }
    }
    Ok(named)
}

/// Get an intent
#[utoipa::path(get, path = "/v1/intents/{name}", params(("name" = String, Path)),
    responses((status = 200, description = "As declared", body = Intent)))]
pub async fn get_intent(api: Api, Segment(name): Segment) -> ApiResult<Json<Intent>> {
    parse_document(&find_intent(&api, name).await?).map(Json)
}

pub(super) async fn find_intent(api: &Api, name: String) -> ApiResult<driver::Intent> {
    let intent = api.node.list_intents().await?.into_iter().find(|intent| intent.name == name);
    Ok(intent.ok_or(NodeError::Refused(RequestError::UnknownIntent(name)))?)
}

/// List the node's intents
#[utoipa::path(get, path = "/v1/intents", responses((status = 200, description = "By name", body = IntentList)))]
pub async fn list_intents(api: Api) -> ApiResult<Json<IntentList>> {
    let intents = api.node.list_intents().await?.iter().map(parse_document).collect::<ApiResult<_>>()?;
    Ok(Json(IntentList { intents }))
}

/// Withdraw an intent
#[utoipa::path(delete, path = "/v1/intents/{name}", params(("name" = String, Path)),
    responses((status = 204, description = "Durably withdrawn")))]
pub async fn delete_intent(
    api: Api,
    Extension(writer): Extension<Writer>,
    Segment(name): Segment,
) -> ApiResult<StatusCode> {
    let lock = writer.lock_setting(Setting::Intent(name.clone())).await?;
    lock.commit_write(api.node.withdraw_intent(name)).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Report the robot's position
///
/// The newest plausible position counts, whether from here or from a capture.
#[utoipa::path(put, path = "/v1/position", request_body = Position, responses((status = 204, description = "Durable")))]
pub async fn put_position(
    api: Api,
    Extension(writer): Extension<Writer>,
    JsonBody(position): JsonBody<Position>,
) -> ApiResult<StatusCode> {
    let position = cairn_model::grid::Position::from_degrees(position.lat, position.lon).map_err(FieldError::from)?;
    check_position(position).map_err(|error| ApiError::for_field("lat", 0, error))?;
    writer.lock_setting(Setting::Position).await?.commit_write(api.node.report_position(position)).await?;
    Ok(StatusCode::NO_CONTENT)
}

pub(super) fn parse_document(intent: &driver::Intent) -> ApiResult<Intent> {
    serde_json::from_slice(&intent.document).map_err(|error| {
        ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, format!("stored intent {:?} is invalid: {error}", intent.name))
    })
}
