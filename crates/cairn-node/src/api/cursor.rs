//! The cursors of listings and watches: a position in one store's order of arrival.

use axum::http::StatusCode;
use cairn_store::Store;

use super::problem::{ApiError, ApiResult};

/// Returns the text of the cursor for the store's `arrival` number.
pub fn format_cursor(store: &Store, arrival: u64) -> ApiResult<String> {
    Ok(format!("{:x}-{arrival:x}", store.read_epoch()?))
}

/// As [`format_cursor`], for a cursor that must stay valid through a power loss.
pub fn format_listing_cursor(store: &Store, arrival: u64) -> ApiResult<String> {
    // After a failure, the worst outcome is status 410 for this cursor, so a failing disk still gets listed.
    if let Err(error) = store.sync_arrivals() {
        tracing::debug!(%error, "cannot sync the index for a listing cursor");
    }
    format_cursor(store, arrival)
}

/// Returns the arrival number of a result of [`format_cursor`]. Status 410 means that it could skip or repeat an arrival.
pub fn resolve_cursor(store: &Store, text: &str) -> ApiResult<u64> {
    let (epoch, arrival) = parse_cursor(text)?;
    check_cursor(store, text, epoch, arrival).map(|()| arrival)
}

/// As [`resolve_cursor`], but accepts any cursor that this disk has issued, even for arrivals that it has since lost.
pub fn resolve_cursor_of_disk(store: &Store, text: &str) -> ApiResult<u64> {
    let (epoch, arrival) = parse_cursor(text)?;
    check_cursor(store, text, epoch, 0).map(|()| arrival)
}

/// Returns the epoch and the arrival number.
fn parse_cursor(text: &str) -> ApiResult<(u64, u64)> {
    let parse_number = |text| u64::from_str_radix(text, 16).ok();
    let numbers = text.split_once('-').and_then(|(epoch, arrival)| parse_number(epoch).zip(parse_number(arrival)));
    numbers
        .ok_or_else(|| ApiError::for_field("cursor", text, "expected a cursor from an earlier response of this node"))
}

fn check_cursor(store: &Store, text: &str, epoch: u64, arrival: u64) -> ApiResult<()> {
    if !store.is_cursor_valid(epoch, arrival)? {
        let detail = "cursor is from another node, or from before this node's data was replaced or its index rebuilt; \
                      start again without it";
        return Err(ApiError::new(StatusCode::GONE, detail).with_field("cursor", Some(text.into())));
    }
    Ok(())
}
