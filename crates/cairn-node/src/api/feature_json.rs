//! The JSON of one `Feature<RankedHeader>`, straight from its encoded header.
//!
//! The members that every feature has are written into a fixed template, because serde takes twice as long for them,
//! which adds a quarter to the time of a large answer (journal/footprints.md). A test checks that the two agree.

use cairn_model::Timestamp;
use cairn_model::clock::is_in_future;
use cairn_model::footprint::{Footprint, Outline};
use cairn_model::grid::Position;
use cairn_model::observation::{HeaderFields, ObservationId};
use cairn_model::ranking::RankedItem;
use cairn_model::route::Route;
use cairn_store::StoredCorrection;
use jiff::fmt::temporal::DateTimePrinter;
use serde::Serialize;

use super::convert::{convert_time, get_width_m, has_unknown_corrections, list_successor_ids};

/// The text of a number. Copying all of `bytes` is faster than a call that copies `length` of them.
struct Decimal {
    bytes: [u8; 24],
    length: usize,
}

impl Decimal {
    /// Returns `scaled / 10^DIGIT_COUNT` exactly, which is faster than formatting a float.
    #[inline]
    fn new<const DIGIT_COUNT: usize>(scaled: i64) -> Self {
        let (magnitude, scale) = (scaled.unsigned_abs(), 10_u64.pow(DIGIT_COUNT as u32));
        let (whole, fraction, sign_length) = (magnitude / scale, magnitude % scale, usize::from(scaled < 0));
        let point_index = sign_length + whole.checked_ilog10().unwrap_or(0) as usize + 1;
        let mut bytes = [b'-'; 24];
        write_digits(&mut bytes[sign_length..point_index], whole);
        bytes[point_index] = b'.';
        let digits = &mut bytes[point_index + 1..][..DIGIT_COUNT];
        write_digits(digits, fraction);
        let last_index = digits.iter().rposition(|digit| *digit != b'0').unwrap_or(0);
        Self { bytes, length: point_index + 2 + last_index }
    }

    fn append_to(&self, buffer: &mut Vec<u8>) {
        let end = buffer.len() + self.length;
        buffer.extend_from_slice(&self.bytes);
        buffer.truncate(end);
    }
}

/// Fills `digits` with `value` and its leading zeros.
#[inline]
fn write_digits(digits: &mut [u8], mut value: u64) {
    for digit in digits.iter_mut().rev() {
        *digit = b'0' + (value % 10) as u8;
        value /= 10;
    }
}

fn append_integer(buffer: &mut Vec<u8>, value: u64) {
    buffer.extend(itoa::Buffer::new().format(value).as_bytes());
}

/// Appends the content of a JSON string. A valid header's names are UTF-8 without control characters.
fn append_name(buffer: &mut Vec<u8>, mut name: &[u8]) {
    while let Some(index) = name.iter().position(|byte| matches!(byte, b'"' | b'\\')) {
        buffer.extend(&name[..index]);
        buffer.extend([b'\\', name[index]]);
        name = &name[index + 1..];
    }
    buffer.extend(name);
}

fn append_hash(buffer: &mut Vec<u8>, hash: &[u8; 32]) {
    buffer.extend(hex::Buffer::<32>::new().format(hash).as_bytes());
}

/// Appends a comma and one member of an object, unless `value` is `None`. `name` needs no escapes.
fn append_member(buffer: &mut Vec<u8>, name: &str, value: Option<impl Serialize>) {
    let Some(value) = value else { return };
    for part in [",\"", name, "\":"] {
        buffer.extend(part.as_bytes());
    }
    serde_json::to_writer(buffer, &value).expect("a vector takes any bytes");
}

/// Appends a JSON array with one element for each of `values`.
fn append_array<T>(buffer: &mut Vec<u8>, values: impl IntoIterator<Item = T>, append_value: impl Fn(&mut Vec<u8>, T)) {
    buffer.push(b'[');
    for (index, value) in values.into_iter().enumerate() {
        buffer.extend((index > 0).then_some(b','));
        append_value(buffer, value);
    }
    buffer.push(b']');
}

/// Appends a comma and the member `footprint`.
fn append_footprint(buffer: &mut Vec<u8>, outline: &Outline) {
    let append_vertex = |buffer: &mut Vec<u8>, vertex: &Position| {
        append_array(buffer, [vertex.lon_e7, vertex.lat_e7], |buffer, e7| {
            Decimal::new::<7>(e7.into()).append_to(buffer)
        });
    };
    match outline {
        Outline::Line { vertices, .. } => {
            buffer.extend(br#","footprint":{"type":"LineString","coordinates":"#);
            append_array(buffer, vertices, append_vertex);
        }
        Outline::Polygon { rings } => {
            buffer.extend(br#","footprint":{"type":"Polygon","coordinates":"#);
            append_array(buffer, rings, |buffer, ring| {
                append_array(buffer, ring.iter().chain(ring.first()), append_vertex);
            });
        }
    }
    buffer.push(b'}');
}

/// `header_bytes` must be a valid encoded header, and `corrections` sorted.
pub fn append_feature(
    buffer: &mut Vec<u8>,
    id: ObservationId,
    header_bytes: &[u8],
    ranked: RankedItem,
    now: Timestamp,
    corrections: &[StoredCorrection],
    route: Option<&Route>,
) {
    let header = HeaderFields::parse(header_bytes).expect("header_bytes have the hash of a valid header");
    let [lon, lat] = [header.position.lon_e7, header.position.lat_e7].map(|e7| Decimal::new::<7>(e7.into()));
    let (radius_m, importance) =
        (Decimal::new::<3>(header.radius_mm.into()), Decimal::new::<9>(header.importance_e9.into()));
    buffer.extend(br#"{"type":"Feature","id":""#);
    append_hash(buffer, &id.0);
    buffer.extend(br#"","geometry":{"type":"Point","coordinates":["#);
    lon.append_to(buffer);
    buffer.push(b',');
    lat.append_to(buffer);
    buffer.extend(br#"]},"properties":{"id":""#);
    append_hash(buffer, &id.0);
    buffer.extend(br#"","source":""#);
    append_name(buffer, header.source);
    buffer.extend(br#"","captured_at":""#);
    let captured_at = convert_time(header.captured_at);
    DateTimePrinter::new().print_timestamp(&captured_at, &mut *buffer).expect("a vector takes any bytes");
    buffer.extend(br#"","kind":""#);
    append_name(buffer, header.kind);
    buffer.extend(br#"","lat":"#);
    lat.append_to(buffer);
    buffer.extend(br#","lon":"#);
    lon.append_to(buffer);
    buffer.extend(br#","radius_m":"#);
    radius_m.append_to(buffer);
    buffer.extend(br#","importance":"#);
    importance.append_to(buffer);
    buffer.extend(br#","media_type":""#);
    append_name(buffer, header.media_type);
    buffer.extend(br#"","properties":"#);
    // A valid header holds a JSON object or the empty string.
    // Only such a text can have the key that would make the whole answer unreadable for the Rust client.
    if header.properties.iter().any(|byte| matches!(byte, b'$' | b'\\')) {
        let properties: cairn_client::Properties =
            String::from_utf8_lossy(header.properties).parse().unwrap_or_default();
        buffer.extend(properties.to_string().as_bytes());
    } else {
        buffer.extend(if header.properties.is_empty() { b"{}" } else { header.properties });
    }
    buffer.extend(br#","size_bytes":"#);
    append_integer(buffer, header.size_bytes.into());
    buffer.extend(br#","payload_hash":""#);
    append_hash(buffer, &header.payload_hash);
    buffer.push(b'"');

    let omit_empty = |ids: Vec<String>| Some(ids).filter(|ids| !ids.is_empty());
    let radius_m = f64::from(header.radius_mm) / 1000.0;
    let footprint = Footprint { position: header.position, radius_m, outline: header.outline.as_ref() };
    let route_point = route.and_then(|route| route.locate_observation(footprint));
    header.outline.iter().for_each(|outline| append_footprint(buffer, outline));
    append_member(buffer, "width_m", header.outline.as_ref().and_then(get_width_m));
    append_member(buffer, "supersedes", omit_empty(header.supersedes.iter().map(ObservationId::to_string).collect()));
    append_member(buffer, "value", Some(ranked.value));
    append_member(buffer, "is_unconfirmed", ranked.is_unconfirmed.then_some(true));
    append_member(buffer, "captured_in_future", is_in_future(header.captured_at, now).then_some(true));
    append_member(buffer, "superseded_by", omit_empty(list_successor_ids(corrections, id)));
    append_member(buffer, "has_unknown_corrections", has_unknown_corrections(corrections, id).then_some(true));
    append_member(buffer, "route_offset_m", route_point.map(|point| point.offset_m));
    append_member(buffer, "passed_at", route_point.and_then(|point| point.passed_at).map(convert_time));
    buffer.extend(b"}}");
}

#[cfg(test)]
mod tests {
    use cairn_client::RankedHeader;
    use cairn_model::alias::{Alias, StreamId};
    use cairn_model::envelope::Envelope;
    use cairn_model::fleet::NodeId;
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
        let build_ring = |step| {
            [(0, 0), (step, 0), (0, step)]
                .map(|(north, east)| Position { lat_e7: north, lon_e7: position.lon_e7 + east })
        };
        let rings = vec![build_ring(90).into(), build_ring(7).into()];
        let polygon = Metadata { outline: Some(Outline::Polygon { rings }), ..basic.clone() };
        for (metadata, route) in [(basic, None), (extended, Some(&route)), (polygon, None)] {
            let header = Header::for_payload(metadata, b"payload");
            let envelope = Envelope::sign(&header, Alias { stream: StreamId(0), sequence: 0 }, &ZeroSigner).unwrap();
            let successor = ObservationId([9; 32]);
            let build_correction = |successor| StoredCorrection {
                predecessor_prefix: envelope.id().to_prefix(),
                successor,
                captured_at: 0,
            };
            let corrections = route.map(|_| [None, Some(successor)].map(build_correction));
            let now = if route.is_some() { -1_000_000 } else { 0 };
            let mut actual = Vec::new();
            append_feature(
                &mut actual,
                envelope.id(),
                &header.encode().unwrap(),
                RankedItem { index: 0, value: 1e-300, is_unconfirmed: route.is_some() },
                now,
                corrections.as_slice().as_flattened(),
                route,
            );
            let route_point = route.map(|route| route.locate_observation(header.metadata.get_footprint()).unwrap());
            let expected = build_feature(&envelope, |header| RankedHeader {
                header,
                value: 1e-300,
                is_unconfirmed: route.is_some(),
                captured_in_future: route.is_some(),
                superseded_by: corrections.iter().map(|_| successor.to_string()).collect(),
                has_unknown_corrections: corrections.is_some(),
                route_offset_m: route_point.map(|point| point.offset_m),
                passed_at: route.map(|_| convert_time(989)),
            });
            assert_eq!(serde_json::from_slice::<Value>(&actual).unwrap(), serde_json::to_value(expected).unwrap());
        }
    }

    #[test]
    fn a_decimal_keeps_its_sign_and_leading_zeros_and_one_trailing_digit() {
        for (scaled, expected) in [(0, "0.0"), (-5, "-0.005"), (120_000, "120.0"), (-10_010, "-10.01"), (999, "0.999")]
        {
            let mut buffer = b"10".to_vec();
            Decimal::new::<3>(scaled).append_to(&mut buffer);
            assert_eq!(str::from_utf8(&buffer[2..]), Ok(expected));
        }
    }
}
