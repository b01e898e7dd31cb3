//! The archive listing.

use std::ops::RangeInclusive;

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use cairn_client::{GeoJsonType, ListParameters, Page};
use cairn_core::Timestamp;
use cairn_core::envelope::Envelope;
use cairn_core::fleet::{Fleet, NodeId};
use cairn_core::grid::Position;
use cairn_store::{ListingFilter, Store};

use super::Api;
use super::convert::build_feature;
use super::extract::Parameters;
use super::problem::{ApiError, ApiResult};
use crate::Snapshot;

const DEFAULT_PAGE_SIZE: usize = 1000;
pub const MAX_PAGE_SIZE: usize = 10_000;

/// List the node's observations in order of arrival
///
/// Status 503 while a station is catching up. Status 410: `cursor` is no longer valid.
#[utoipa::path(get, path = "/v1/observations", params(ListParameters),
    responses((status = 200, description = "One page", body = Page)))]
pub async fn list_observations(api: Api, Parameters(parameters): Parameters<ListParameters>) -> ApiResult<Response> {
    let snapshot = api.node.get_snapshot();
    let filter = ListingFilter {
        bounds: parse_parameter("bbox", parameters.bbox, |text| convert_bbox(&parse_numbers(text)?))?,
        captured_at: parse_parameter("datetime", parameters.datetime, parse_interval)?,
        kinds: Vec::from_iter(parameters.kind),
        source: parse_parameter("source", parameters.source, |name| find_node(&snapshot.fleet, name))?,
    };
    let cursor = parse_parameter("cursor", parameters.cursor.clone(), parse_cursor)?;
    let limit = parameters.limit.unwrap_or(DEFAULT_PAGE_SIZE);
    if !(1..=MAX_PAGE_SIZE).contains(&limit) {
        return Err(ApiError::for_field("limit", limit, format!("expected 1 to {MAX_PAGE_SIZE}")));
    }
    check_caught_up(&snapshot)?;
    let read_page = move |store: &Store| {
        if let Some((epoch, arrival)) = cursor
            && !store.is_cursor_valid(epoch, arrival)?
        {
            let detail = "cursor is from another node, or from before this node's data was replaced or its index \
                          rebuilt; list again without it";
            return Err(ApiError::new(StatusCode::GONE, detail).with_field("cursor", parameters.cursor));
        }
        let page = store.list_observations(&filter, cursor.map_or(0, |(_, arrival)| arrival), limit)?;
        let resume_cursor = format!("{:x}-{:x}", store.read_epoch()?, page.next_cursor);
        let retracted = page.envelopes.iter().filter(|envelope| is_retracted(&snapshot.fleet, envelope));
        let response = Json(Page {
            r#type: GeoJsonType::FeatureCollection,
            features: page.envelopes.iter().map(|envelope| build_feature(envelope, |header| header)).collect(),
            retracted_ids: retracted.map(|envelope| envelope.id().to_string()).collect(),
            next_cursor: page.has_more.then(|| resume_cursor.clone()),
            resume_cursor,
        });
        Ok(response.into_response())
    };
    let _permits = api.limits.scans.admit_request().await?;
    api.node.run_on_store(read_page).await?
}

pub fn check_caught_up(snapshot: &Snapshot) -> ApiResult<()> {
    if snapshot.is_catching_up {
        let detail = "this station is catching up with its peers, so its listing could be incomplete";
        return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, detail));
    }
    Ok(())
}

pub fn is_retracted(fleet: &Fleet, envelope: &Envelope) -> bool {
    fleet.retractions.matches_capture(envelope.id().to_prefix(), envelope.alias(), envelope.get_effective_time(fleet))
}

pub fn parse_parameter<T>(
    field: &str,
    text: Option<String>,
    parse: impl FnOnce(&str) -> anyhow::Result<T>,
) -> ApiResult<Option<T>> {
    text.map(|text| parse(&text).map_err(|reason| ApiError::for_field(field, &text, reason))).transpose()
}

/// Returns the store's epoch and an arrival number.
fn parse_cursor(text: &str) -> anyhow::Result<(u64, u64)> {
    let parse_number = |text| u64::from_str_radix(text, 16).ok();
    let numbers = text.split_once('-').and_then(|(epoch, arrival)| parse_number(epoch).zip(parse_number(arrival)));
    numbers.ok_or(anyhow::anyhow!("expected the next_cursor or resume_cursor of an earlier page"))
}

fn find_node(fleet: &Fleet, name: &str) -> anyhow::Result<NodeId> {
    let index = fleet.nodes.iter().position(|member| member.name == name);
    index.map(|index| NodeId(index as u16)).ok_or(anyhow::anyhow!("the manifest has no such node"))
}

pub fn parse_numbers(text: &str) -> anyhow::Result<Vec<f64>> {
    let numbers: Result<_, _> = text.split(',').map(|number| number.trim().parse()).collect();
    numbers.map_err(|_| anyhow::anyhow!("expected numbers, separated by commas"))
}

/// Ignores the altitudes of a box of six numbers.
pub fn convert_bbox(numbers: &[f64]) -> anyhow::Result<(Position, Position)> {
    let (&[west, south, east, north] | &[west, south, _, east, north, _]) = numbers else {
        anyhow::bail!("expected four numbers: west,south,east,north");
    };
    let corners = (Position::from_degrees(south, west)?, Position::from_degrees(north, east)?);
    anyhow::ensure!(south <= north, "south {south} exceeds north {north}");
    Ok(corners)
}

pub fn parse_interval(text: &str) -> anyhow::Result<RangeInclusive<Timestamp>> {
    let parse_bound = |text: &str, open_bound| match text {
        "" | ".." => Ok(open_bound),
        text => text.parse().map(jiff::Timestamp::as_millisecond),
    };
    let (start, end) = text.split_once('/').unwrap_or((text, text));
    let interval = parse_bound(start, Timestamp::MIN)?..=parse_bound(end, Timestamp::MAX)?;
    anyhow::ensure!(!interval.is_empty(), "the interval ends before it starts");
    Ok(interval)
}
