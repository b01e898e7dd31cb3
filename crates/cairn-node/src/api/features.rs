//! The JSON of the members `features` and `pending`.
//!
//! Features are encoded in batches while the client reads, so the JSON is never in memory as a whole. They borrow their
//! text from the encoded headers: building the client's owned types first would double the time of a large answer.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use cairn_client::{Footprint, GeoJsonType, PointGeometry};
use cairn_model::observation::{HeaderFields, ObservationId};
use cairn_model::route::Route;
use cairn_store::StoredCorrection;
use serde::Serialize;
use serde_json::value::RawValue;

use super::convert::{convert_outline, convert_time, get_width_m, list_successor_ids};
use super::matches::Matches;
use super::metering::HeldMemory;
use cairn_model::ranking::RankedItem;
use cairn_store::HeaderKey;

const BATCH_FEATURE_COUNT: usize = 128;
const TYPICAL_FEATURE_BYTES: usize = 640;
/// How the JSON of a response without features ends.
const EMPTY_LISTS: &str = r#""features":[],"pending":[]}"#;

/// Returns the JSON of `summary`, whose last members are the empty `features` and `pending`, with `matches` in them.
pub fn stream_features(summary: &impl Serialize, matches: Matches, route: Option<Route>) -> Response {
    let summary = serde_json::to_string(summary).expect("a response is valid JSON");
    let prefix = summary.strip_suffix(EMPTY_LISTS).expect("features and pending are the last members");
    let held_count = matches.ranking.items.len();
    let total_count = matches.keys.len();
    let held_bytes = size_of_val(&matches.scan.rows[..])
        + matches.scan.headers.get_allocated_bytes()
        + total_count * (size_of::<RankedItem>() + size_of::<HeaderKey>());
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
    route: Option<Route>,
}

impl FeatureEncoder {
    /// Returns the elements of one JSON array. `indexes` are into [`Matches::keys`].
    fn iter_batches(self: Arc<Self>, indexes: Range<usize>) -> impl Iterator<Item = Vec<u8>> {
        indexes.clone().step_by(BATCH_FEATURE_COUNT).map(move |start| {
            let Matches { ranking, scan, keys } = &self.matches;
            let batch = start..indexes.end.min(start + BATCH_FEATURE_COUNT);
            let mut buffer = Vec::with_capacity(batch.len() * TYPICAL_FEATURE_BYTES);
            scan.headers.prefetch_headers(&keys[batch.clone()]);
            for index in batch {
                if index > indexes.start {
                    buffer.push(b',');
                }
                let ranked = ranking.items.get(index).unwrap_or_else(|| &ranking.pending[index - ranking.items.len()]);
                let (id, header_bytes) = scan.headers.get_header(keys[index]);
                append_feature(&mut buffer, id, header_bytes, ranked.value, &scan.corrections, self.route.as_ref());
            }
            buffer
        })
    }
}

/// Serializes as `cairn_client::Feature<RankedHeader>`; a test checks that the two agree.
#[derive(Serialize)]
struct BorrowedFeature<'a> {
    r#type: GeoJsonType,
    id: &'a str,
    geometry: PointGeometry,
    properties: BorrowedHeader<'a>,
}

#[derive(Serialize)]
struct BorrowedHeader<'a> {
    id: &'a str,
    source: &'a str,
    captured_at: jiff::Timestamp,
    kind: &'a str,
    lat: f64,
    lon: f64,
    radius_m: f64,
    importance: f64,
    media_type: &'a str,
    properties: &'a RawValue,
    size_bytes: u32,
    payload_hash: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    footprint: Option<Footprint>,
    #[serde(skip_serializing_if = "Option::is_none")]
    width_m: Option<f64>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    supersedes: Vec<String>,
    value: f64,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    superseded_by: Vec<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    route_offset_m: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    passed_at: Option<jiff::Timestamp>,
}

/// `header_bytes` must be a valid encoded header.
fn append_feature(
    buffer: &mut Vec<u8>,
    id: ObservationId,
    header_bytes: &[u8],
    value: f64,
    corrections: &[StoredCorrection],
    route: Option<&Route>,
) {
    const VALID: &str = "header_bytes have the hash of a valid header";
    let header = HeaderFields::parse(header_bytes).expect(VALID);
    let to_text = |bytes| str::from_utf8(bytes).expect(VALID);
    let id_text = hex::const_encode::<32, false>(&id.0);
    let hash_text = hex::const_encode::<32, false>(&header.payload_hash);
    let properties = if header.properties.is_empty() { "{}" } else { to_text(header.properties) };
    let route_point = route.and_then(|route| route.locate_observation(header.position, header.radius_m()));
    let feature = BorrowedFeature {
        r#type: GeoJsonType::Feature,
        id: id_text.as_str(),
        geometry: PointGeometry::Point([header.position.lon(), header.position.lat()]),
        properties: BorrowedHeader {
            id: id_text.as_str(),
            source: to_text(header.source),
            captured_at: convert_time(header.captured_at),
            kind: to_text(header.kind),
            lat: header.position.lat(),
            lon: header.position.lon(),
            radius_m: header.radius_m(),
            importance: header.importance(),
            media_type: to_text(header.media_type),
            properties: serde_json::from_str(properties).expect(VALID),
            size_bytes: header.size_bytes,
            payload_hash: hash_text.as_str(),
            footprint: header.outline.as_ref().map(convert_outline),
            width_m: header.outline.as_ref().and_then(get_width_m),
            supersedes: header.supersedes.iter().map(ObservationId::to_string).collect(),
            value,
            superseded_by: list_successor_ids(corrections, id),
            route_offset_m: route_point.map(|point| point.offset_m),
            passed_at: route_point.and_then(|point| point.passed_at).map(convert_time),
        },
    };
    serde_json::to_writer(buffer, &feature).expect("a vector takes any bytes");
}

#[cfg(test)]
mod tests {
    use cairn_client::RankedHeader;
    use cairn_model::alias::{Alias, StreamId};
    use cairn_model::envelope::Envelope;
    use cairn_model::fleet::NodeId;
    use cairn_model::footprint::Outline;
    use cairn_model::grid::Position;
    use cairn_model::observation::{Header, Metadata};
    use cairn_model::record::{SIGNATURE_BYTES, Signer};
    use serde_json::Value;

    use super::*;
    use crate::api::convert::build_feature;

    struct ZeroSigner;

    impl Signer for ZeroSigner {
        fn sign(&self, _: &[u8]) -> [u8; SIGNATURE_BYTES] {
            [0; SIGNATURE_BYTES]
        }

        fn verify(&self, _: NodeId, _: &[u8], _: &[u8; SIGNATURE_BYTES]) -> bool {
            false
        }
    }

    #[test]
    fn a_feature_equals_that_of_the_client() {
        let position = Position { lat_e7: 1, lon_e7: -1_499_512_345 };
        let basic = Metadata {
            source: "robot é".into(),
            captured_at: -1001,
            kind: "scan".into(),
            position,
            radius_mm: 1500,
            importance_e9: 123_456_789,
            media_type: "text/plain".into(),
            ..Metadata::default()
        };
        let extended = Metadata {
            kind: r#"a"b\c"#.into(),
            properties: r#" {"note": ["é\n", 1.5]} "#.into(),
            outline: Some(Outline::Line {
                vertices: vec![position, Position { lat_e7: 9, ..position }],
                width_mm: 500,
            }),
            supersedes: vec![ObservationId([7; 32])],
            ..basic.clone()
        };
        let line = vec![(position.lon(), -0.001), (position.lon(), 0.001)].into();
        let route = Route::new(line, 1.0, Some(vec![0, 2000]), cairn_model::grid::Resolution::Ten).unwrap();
        for (metadata, route) in [(basic, None), (extended, Some(&route))] {
            let header = Header::for_payload(metadata, b"payload");
            let envelope = Envelope::sign(&header, Alias { stream: StreamId(0), sequence: 0 }, &ZeroSigner).unwrap();
            let successor = ObservationId([9; 32]);
            let correction =
                route.map(|_| StoredCorrection { predecessor_prefix: envelope.id().to_prefix(), successor });
            let mut actual = Vec::new();
            append_feature(&mut actual, envelope.id(), &header.encode().unwrap(), 1e-300, correction.as_slice(), route);
            let expected = build_feature(&envelope, |header| RankedHeader {
                header,
                value: 1e-300,
                superseded_by: correction.iter().map(|_| successor.to_string()).collect(),
                route_offset_m: route.map(|route| route.locate_observation(position, 0.0).unwrap().offset_m),
                passed_at: route.map(|_| convert_time(1000)),
            });
            assert_eq!(serde_json::from_slice::<Value>(&actual).unwrap(), serde_json::to_value(expected).unwrap());
        }
    }
}
