//! Waiting for new arrivals in an area: a request that stays open until something arrives or its timeout ends.
//!
//! The store's commits wake a watch. It then reads only the arrivals since its cursor, and scans the area only if one of
//! them is near it. The node keeps no state between requests, so a lost response or a restart loses no arrival.

use std::sync::Arc;
use std::time::Duration;

use axum::response::Response;
use cairn_client::{Arrivals, GeoJsonType, MAX_WATCH_TIMEOUT_S, WatchRequest};
use cairn_model::query_area::QueryArea;
use cairn_model::ranking::{Query, Selection};
use cairn_model::route::Route;
use tokio::time::{Instant, sleep, timeout_at};

use super::Api;
use super::cursor::{format_cursor, resolve_cursor};
use super::extract::JsonBody;
use super::features::stream_features;
use super::matches::{MAX_FEATURE_COUNT, Matches, find_matches};
use super::problem::{ApiError, ApiResult};
use super::target::{Target, parse_kinds};
use crate::NodeHandle;

const DEFAULT_TIMEOUT_S: f64 = 25.0;
/// Bounds the rate at which one watch reads the index on a station, which commits hundreds of times a second.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(20);

struct Watch {
    area: QueryArea,
    route: Option<Route>,
    query: Query,
}

/// Wait for observations of an area or a route to arrive
///
/// Answers as soon as a payload or header that matches has arrived after `cursor`, and with empty lists after
/// `timeout_s`. Status 410: `cursor` is no longer valid, so query again.
#[utoipa::path(post, path = "/v1/watch", request_body = WatchRequest,
    responses((status = 200, description = "The arrivals, if any", body = Arrivals)))]
pub async fn watch_area(api: Api, JsonBody(request): JsonBody<WatchRequest>) -> ApiResult<Response> {
    let timeout_s = request.timeout_s.unwrap_or(DEFAULT_TIMEOUT_S);
    if !(0.0..=MAX_WATCH_TIMEOUT_S).contains(&timeout_s) {
        return Err(ApiError::for_field("timeout_s", timeout_s, format!("expected 0 to {MAX_WATCH_TIMEOUT_S}")));
    }
    let deadline = Instant::now() + Duration::from_secs_f64(timeout_s);
    let _permits = api.limits.watches.admit_request().await?;
    // It subscribes before the first read, so that no commit after that read goes unnoticed.
    let mut commits = api.node.subscribe_to_commits();
    let (watch, mut cursor) = run_as_query(&api, move |node| start_watch(node, &request)).await?;
    let watch = Arc::new(watch);
    loop {
        let checked_watch = watch.clone();
        let matches = run_as_query(&api, move |node| find_arrivals(node, &checked_watch, cursor)).await?;
        cursor = matches.scan.last_arrival;
        if matches.keys.is_empty() && Instant::now() < deadline {
            sleep(MIN_CHECK_INTERVAL).await;
            if let Ok(Ok(())) = timeout_at(deadline, commits.changed()).await {
                continue;
            }
        }
        let summary = Arrivals {
            r#type: GeoJsonType::FeatureCollection,
            truncated: matches.ranking.is_truncated,
            cursor: api.node.run_on_store(move |store| format_cursor(store, cursor)).await??,
            features: Vec::new(),
            pending: Vec::new(),
        };
        return Ok(stream_features(&summary, matches, watch.route.clone()));
    }
}

/// Runs `operation` within the limit on running queries.
async fn run_as_query<T: Send + 'static>(
    api: &Api,
    operation: impl FnOnce(&NodeHandle) -> ApiResult<T> + Send + 'static,
) -> ApiResult<T> {
    let _permit = api.limits.queries.wait_until_running().await;
    let node = api.node.clone();
    api.query_threads.run_operation(move || operation(&node)).await
}

/// Returns the watch and the arrival number after which it starts.
fn start_watch(node: &NodeHandle, request: &WatchRequest) -> ApiResult<(Watch, u64)> {
    let cursor = match &request.cursor {
        Some(text) => resolve_cursor(node.store(), text)?,
        None => node.store().read_last_arrival()?,
    };
    let fleet = node.get_snapshot().fleet.clone();
    let query = Query {
        kinds: parse_kinds(&fleet, request.kinds.as_deref())?,
        since: request.since.map(jiff::Timestamp::as_millisecond),
        limit: Some(MAX_FEATURE_COUNT),
        max_bytes: None,
        selection: Selection::All,
    };
    let target = Target::parse(&fleet, request.area.as_deref(), request.geometry.as_ref(), request.route.as_ref())?;
    Ok((Watch { area: target.to_query_area(&fleet), route: target.into_route(), query }, cursor))
}

fn find_arrivals(node: &NodeHandle, watch: &Watch, cursor: u64) -> ApiResult<Matches> {
    if let Some(last_arrival) = node.store().skip_distant_arrivals(&watch.area, cursor)? {
        let mut matches = Matches::default();
        matches.scan.last_arrival = last_arrival;
        return Ok(matches);
    }
    find_matches(node, &node.get_snapshot().fleet, &watch.area, &watch.query, Some(cursor), node.now())
}
