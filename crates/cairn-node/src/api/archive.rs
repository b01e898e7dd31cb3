//! What the archive listing and the STAC API share: page sizes, filter parameters and the checks of a result.

use std::ops::RangeInclusive;

use axum::http::StatusCode;
use cairn_model::Timestamp;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::{Fleet, Role};
use cairn_model::grid::Position;
use cairn_store::ListingPage;

use super::problem::{ApiError, ApiResult};
use crate::{NodeHandle, Snapshot};

pub const DEFAULT_PAGE_SIZE: usize = 1000;
pub const MAX_PAGE_SIZE: usize = 10_000;

/// Fails while a station is catching up.
pub fn check_caught_up(snapshot: &Snapshot) -> ApiResult<()> {
    refuse_partial_listing(snapshot.is_catching_up)
}

/// Tells whether a read of a station's index may have missed payloads. A snapshot shows a quarantine only later, whichever
/// reader has caused it, and ceases to show it once the payload is back.
pub struct CatchUpCheck {
    acknowledged_quarantine_count: u64,
    was_catching_up: bool,
}

impl CatchUpCheck {
    /// Call it before the read.
    pub fn start(node: &NodeHandle) -> Self {
        // The snapshot that is taken afterwards shows these.
        let acknowledged_quarantine_count = node.store().count_acknowledged_quarantines();
        Self { acknowledged_quarantine_count, was_catching_up: node.get_snapshot().is_catching_up }
    }

    /// Call it after the read. It does not wait for the state machine.
    pub fn is_read_partial(&self, node: &NodeHandle) -> bool {
        let is_station = node.get_snapshot().fleet.get_role(node.id()) == Some(Role::Station);
        self.was_catching_up || is_station && node.store().count_quarantines() > self.acknowledged_quarantine_count
    }
}

/// Returns whether a page that has just been read may lack payloads.
pub async fn is_page_partial(node: &NodeHandle, check: &CatchUpCheck) -> ApiResult<bool> {
    Ok(check.is_read_partial(node) || node.inspect_node(|node| node.is_catching_up()).await?)
}

pub fn refuse_partial_listing(is_partial: bool) -> ApiResult<()> {
    if is_partial {
        let detail = "this station is catching up, so its listing could be incomplete; ask another station, or list \
                      what it holds with GET /v1/observations?partial=true or cairn export --partial";
        return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, detail));
    }
    Ok(())
}

/// Refuses a page that leaves out an observation whose header the disk cannot read.
pub fn check_page_readable(page: &ListingPage) -> ApiResult<()> {
    if page.is_partial {
        let detail = "the disk cannot read the header of an unsaved observation, so this listing could be incomplete; \
                      list the others with GET /v1/observations?partial=true or cairn export --partial";
        return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, detail));
    }
    Ok(())
}

pub fn is_retracted(fleet: &Fleet, envelope: &Envelope) -> bool {
    fleet.retractions.matches_capture(
        envelope.id().to_prefix(),
        envelope.alias(),
        envelope.header().metadata.captured_at,
    )
}

pub fn is_unconfirmed(fleet: &Fleet, envelope: &Envelope) -> bool {
    fleet.retractions.is_unconfirmed(envelope.id().to_prefix(), envelope.alias().stream)
}

pub fn parse_parameter<T>(
    field: &str,
    text: Option<String>,
    parse: impl FnOnce(&str) -> anyhow::Result<T>,
) -> ApiResult<Option<T>> {
    text.map(|text| parse(&text).map_err(|reason| ApiError::for_field(field, &text, reason))).transpose()
}

pub fn parse_numbers(text: &str) -> anyhow::Result<Vec<f64>> {
    let numbers: Result<_, _> = text.split(',').map(|number| number.trim().parse()).collect();
    numbers.map_err(|_| anyhow::anyhow!("expected numbers, separated by commas"))
}

/// Ignores the altitudes of a box of six numbers. Longitudes 180 and -180 are one meridian, so a box that ends there
/// becomes one that crosses it, and contains both.
pub fn convert_bbox(numbers: &[f64]) -> anyhow::Result<(Position, Position)> {
    let (&[west, south, east, north] | &[west, south, _, east, north, _]) = numbers else {
        anyhow::bail!("expected four numbers: west,south,east,north");
    };
    let (mut south_west, mut north_east) = (Position::from_degrees(south, west)?, Position::from_degrees(north, east)?);
    anyhow::ensure!(south <= north, "south {south} exceeds north {north}");
    match (south_west.lon() == -180.0, north_east.lon() == 180.0) {
        (true, false) => south_west.lon_e7 *= -1,
        (false, true) => north_east.lon_e7 *= -1,
        _ => {}
    }
    Ok((south_west, north_east))
}

pub fn parse_interval(text: &str) -> anyhow::Result<RangeInclusive<Timestamp>> {
    let parse_bound = |text: &str, open_bound| match text {
        "" | ".." => Ok(open_bound),
        // No capture lies in the year 9999, so a clamped start matches nothing either.
        text => cairn_client::parse_end_time(text).map(jiff::Timestamp::as_millisecond),
    };
    let (start, end) = text.split_once('/').unwrap_or((text, text));
    let interval = parse_bound(start, Timestamp::MIN)?..=parse_bound(end, Timestamp::MAX)?;
    anyhow::ensure!(!interval.is_empty(), "the interval ends before it starts");
    Ok(interval)
}
