//! Putting and reading single observations.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::Request;
use axum::http::{StatusCode, header};
use cairn_client::{Explanation, Observation, PutParameters, PutResponse, State};
use cairn_core::status::CustodyState;
use cairn_model::envelope::Envelope;
use cairn_model::observation::{DEFAULT_MEDIA_TYPE, ObservationId};
use cairn_model::storage::StorageClass;
use cairn_store::{Store, StoreError};

use super::Api;
use super::archive::{is_retracted, is_unconfirmed};
use super::body::BodyLimit;
use super::convert::{convert_header, get_node_name, has_unknown_corrections, list_node_names, list_successor_ids};
use super::extract::{Parameters, Segment};
use super::matches::read_corrections;
use super::metadata::build_metadata;
use super::openapi::Payload;
use super::problem::{ApiError, ApiResult};
use super::put_warnings::list_put_warnings;
use crate::NodeHandle;

/// How long after the removal of a damaged copy a request for it waits for the check of a pack.
const PACK_CHECK_TIMEOUT: Duration = Duration::from_secs(20);
const PACK_CHECK_POLL_PERIOD: Duration = Duration::from_millis(100);

/// Store an observation
///
/// The body is the payload, and `Content-Type` its media type. Status 409: `footprint` and `supersedes`
/// are not enabled in this fleet. Status 413: too large. Status 507: the node is full.
#[utoipa::path(post, path = "/v1/observations", params(PutParameters),
    request_body(content((Payload = "application/octet-stream"), (Payload = "*/*"))),
    responses((status = 201, description = "Durable on this node", body = PutResponse),
              (status = 200, description = "A repeat of an earlier put", body = PutResponse)))]
pub async fn put_observation(
    api: Api,
    Parameters(parameters): Parameters<PutParameters>,
    request: Request,
) -> ApiResult<(StatusCode, Json<PutResponse>)> {
    let fleet = api.node.get_snapshot().fleet.clone();
    let media_type = request.headers().get(header::CONTENT_TYPE).filter(|value| !value.is_empty());
    let media_type =
        media_type.map_or(DEFAULT_MEDIA_TYPE.into(), |value| String::from_utf8_lossy(value.as_bytes()).into());
    let metadata = build_metadata(&fleet, get_node_name(&fleet, api.node.id()), media_type, parameters)?;
    let warnings = list_put_warnings(&api.node.get_snapshot(), &metadata, api.node.now());
    let limit = BodyLimit { name: "max_payload_bytes", max_bytes: api.max_payload_bytes };
    let (size_bytes, body) = limit.open_stream(request).await?;
    let outcome = api.node.put_observation(metadata, size_bytes, body).await?;
    let status = if outcome.is_repeat { StatusCode::OK } else { StatusCode::CREATED };
    Ok((status, Json(PutResponse { id: outcome.id.to_string(), is_new: !outcome.is_repeat, warnings })))
}

/// Get an observation's header and state
#[utoipa::path(get, path = "/v1/observations/{id}", params(("id" = String, Path)),
    responses((status = 200, description = "Held here", body = Observation)))]
pub async fn get_observation(api: Api, Segment(id): Segment) -> ApiResult<Json<Observation>> {
    let (state, envelope) = find_envelope(&api.node, id.parse()?).await?;
    let (id, now) = (envelope.id(), api.node.now());
    let corrections = api.node.run_on_store(move |store| read_corrections(store, [id], now)).await??;
    let fleet = api.node.get_snapshot().fleet.clone();
    Ok(Json(Observation {
        header: convert_header(&envelope),
        state,
        is_retracted: is_retracted(&fleet, &envelope),
        is_unconfirmed: is_unconfirmed(&fleet, &envelope),
        superseded_by: list_successor_ids(&corrections, id),
        has_unknown_corrections: has_unknown_corrections(&corrections, id),
    }))
}

/// Get where an observation is known to be, and its score
#[utoipa::path(get, path = "/v1/observations/{id}/explanation", params(("id" = String, Path)),
    responses((status = 200, description = "Held here", body = Explanation)))]
pub async fn get_explanation(api: Api, Segment(id): Segment) -> ApiResult<Json<Explanation>> {
    let (_, envelope) = find_envelope(&api.node, id.parse()?).await?;
    let fleet = api.node.get_snapshot().fleet.clone();
    let explanation = api.node.explain_item(Arc::new(envelope.to_item(&fleet))).await?;
    Ok(Json(Explanation {
        id: envelope.id().to_string(),
        state: convert_state(explanation.state),
        storage_class: explanation.storage_class.map(|class| match class {
            StorageClass::Cache => cairn_client::StorageClass::Cache,
            StorageClass::Custody => cairn_client::StorageClass::Custody,
        }),
        receipted_by: list_node_names(&fleet, &explanation.receipted_by),
        carried_by: list_node_names(&fleet, &explanation.carried_by),
        own_value: explanation.own_value,
        expected_gain: explanation.expected_gain,
        archive_term: explanation.archive_term,
        score: explanation.score,
        reason: explanation.reason,
    }))
}

/// Returns, of the aliases under which `id` is held, the one that has come furthest.
async fn find_envelope(node: &NodeHandle, id: ObservationId) -> ApiResult<(State, Envelope)> {
    let mut copies = Vec::new();
    for envelope in find_held_envelopes(node, id).await? {
        copies.push((convert_state(node.get_custody_state(envelope.alias()).await?), envelope));
    }
    copies.into_iter().max_by_key(|(state, _)| *state).ok_or_else(|| build_not_held_error(id))
}

/// Returns the envelopes under which `id` is held, also by a packed copy that is replacing a damaged one, or none if it is
/// certainly absent. Fails with status 503 if the node cannot tell.
pub async fn find_held_envelopes(node: &NodeHandle, id: ObservationId) -> ApiResult<Vec<Envelope>> {
    let envelopes = node.run_on_store(move |store| store.find_envelopes(id)).await??;
    if envelopes.is_empty() { repeat_lookup(node, id).await } else { Ok(envelopes) }
}

/// Returns the envelopes of `id` once it is held again, or none if no copy was removed within [`PACK_CHECK_TIMEOUT`].
/// The removal of a damaged copy makes the packs with its other copies due for a check, which indexes one.
async fn wait_for_packed_copy(node: &NodeHandle, id: ObservationId) -> ApiResult<Vec<Envelope>> {
    while node.store().find_quarantine_time(id).is_some_and(|time| time.elapsed() < PACK_CHECK_TIMEOUT) {
        // One commit ends a check and indexes its records, so the checks are read first.
        let read_state = move |store: &Store| {
            let checks = store.summarize_checks()?;
            Ok::<_, StoreError>((checks.due_count > checks.failing_count, store.find_envelopes(id)?))
        };
        let (is_check_due, envelopes) = node.run_on_store(read_state).await?.unwrap_or_default();
        if !envelopes.is_empty() || !is_check_due {
            return Ok(envelopes);
        }
        tokio::time::sleep(PACK_CHECK_POLL_PERIOD).await;
    }
    Ok(Vec::new())
}

fn convert_state(state: CustodyState) -> State {
    match state {
        CustodyState::Local => State::Local,
        CustodyState::InTransit => State::InTransit,
        CustodyState::Saved => State::Saved,
    }
}

/// As [`find_held_envelopes`], for an `id` that a request has just failed to find or read.
pub async fn repeat_lookup(node: &NodeHandle, id: ObservationId) -> ApiResult<Vec<Envelope>> {
    let envelopes = wait_for_packed_copy(node, id).await?;
    if !envelopes.is_empty() || node.run_on_store(move |store| store.is_certainly_absent(id)).await?? {
        return Ok(envelopes);
    }
    // It may have arrived since the first lookup.
    let envelopes = node.run_on_store(move |store| store.find_envelopes(id)).await??;
    if envelopes.is_empty() { Err(build_undecided_error(node, id)) } else { Ok(envelopes) }
}

/// Returns status 503, for an `id` whose row the index may only lack.
pub fn build_undecided_error(node: &NodeHandle, id: ObservationId) -> ApiError {
    let activity = if node.store().is_rebuilding() { "rebuilding its index" } else { "still indexing records" };
    let detail = format!("this node is {activity}, and cannot tell whether it holds id {id}; retry, or ask another");
    ApiError::new(StatusCode::SERVICE_UNAVAILABLE, detail)
}

/// Returns status 404, for an `id` that is certainly absent.
pub fn build_not_held_error(id: ObservationId) -> ApiError {
    ApiError::new(StatusCode::NOT_FOUND, format!("id {id} is not held here; another node may hold it"))
        .with_field("id", Some(id.to_string()))
}
