//! The cursors of listings and watches: a position in one store's order of arrival.

use axum::http::StatusCode;
use cairn_store::Store;

use super::problem::{ApiError, ApiResult};

/// Returns the text of the cursor for the store's `arrival` number.
pub fn format_cursor(store: &Store, arrival: u64) -> ApiResult<String> {
    Ok(format!("{:x}-{arrival:x}", store.read_epoch()?))
}

/// Returns the arrival number of a result of [`format_cursor`]. Status 410 means that it could skip an arrival.
pub fn resolve_cursor(store: &Store, text: &str) -> ApiResult<u64> {
    let parse_number = |text| u64::from_str_radix(text, 16).ok();
    let numbers = text.split_once('-').and_then(|(epoch, arrival)| parse_number(epoch).zip(parse_number(arrival)));
    let Some((epoch, arrival)) = numbers else {
        return Err(ApiError::for_field("cursor", text, "expected a cursor from an earlier response of this node"));
    };
    if !store.is_cursor_valid(epoch, arrival)? {
        let detail = "cursor is from another node, or from before this node's data was replaced or its index rebuilt; \
                      start again without it";
        return Err(ApiError::new(StatusCode::GONE, detail).with_field("cursor", Some(text.into())));
    }
    Ok(arrival)
}
