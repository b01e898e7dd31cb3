//! The JSON of the members `features` and `pending`.
//!
//! Features are encoded in batches while the client reads, so the JSON is never in memory as a whole.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use cairn_model::route::Route;
use serde::Serialize;

use super::feature_json::append_feature;
use super::matches::Matches;
use super::metering::HeldMemory;
use cairn_model::ranking::RankedItem;
use cairn_store::HeaderKey;

const BATCH_FEATURE_COUNT: usize = 128;
const TYPICAL_FEATURE_BYTES: usize = 640;
/// How the JSON of a response without features ends.
const EMPTY_LISTS: &str = r#""features":[],"pending":[]}"#;

/// Returns the JSON of `summary`, whose last members are the empty `features` and `pending`, with `matches` in them.
pub fn stream_features(summary: &impl Serialize, matches: Matches, route: Option<Arc<Route>>) -> Response {
    let summary = serde_json::to_string(summary).expect("a response is valid JSON");
    let prefix = summary.strip_suffix(EMPTY_LISTS).expect("features and pending are the last members");
    let held_count = matches.ranking.items.len();
    let total_count = matches.keys.len();
    let held_bytes =
        matches.scan.headers.get_allocated_bytes() + total_count * (size_of::<RankedItem>() + size_of::<HeaderKey>());
    let encoder = Arc::new(FeatureEncoder { matches, route });
    let parts = [format!(r#"{prefix}"features":["#).into_bytes()]
        .into_iter()
        .chain(encoder.clone().iter_batches(0..held_count))
        .chain([br#"],"pending":["#.into()])
        .chain(encoder.iter_batches(held_count..total_count))
        .chain([b"]}".into()]);
    let body = Body::from_stream(futures_util::stream::iter(parts.map(Ok::<_, Infallible>)));
    ([(CONTENT_TYPE, "application/json")], Extension(HeldMemory { size_bytes: held_bytes }), body).into_response()
}

struct FeatureEncoder {
    matches: Matches,
    route: Option<Arc<Route>>,
}

impl FeatureEncoder {
    /// Returns the elements of one JSON array. `indexes` are into [`Matches::keys`].
    fn iter_batches(self: Arc<Self>, indexes: Range<usize>) -> impl Iterator<Item = Vec<u8>> {
        indexes.clone().step_by(BATCH_FEATURE_COUNT).map(move |start| {
            let Matches { ranking, scan, keys, ranked_at, .. } = &self.matches;
            let batch = start..indexes.end.min(start + BATCH_FEATURE_COUNT);
            let mut buffer = Vec::with_capacity(batch.len() * TYPICAL_FEATURE_BYTES);
            scan.headers.prefetch_headers(&keys[batch.clone()]);
            for index in batch {
                if index > indexes.start {
                    buffer.push(b',');
                }
                let ranked = ranking.items.get(index).unwrap_or_else(|| &ranking.pending[index - ranking.items.len()]);
                let (id, header_bytes) = scan.headers.get_header(keys[index]);
                append_feature(
                    &mut buffer,
                    id,
                    header_bytes,
                    *ranked,
                    *ranked_at,
                    &scan.corrections,
                    self.route.as_deref(),
                );
            }
            buffer
        })
    }
}
