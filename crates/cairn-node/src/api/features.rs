//! The features of an answer as JSON. This is written without serde, which took most of the time of a large answer; the
//! test checks that the two agree.

use std::io::Write;
use std::ops::Range;

use cairn_core::observation::{Header, ObservationId};
use serde::Serialize;

use super::convert::convert_time;

/// Returns the range of `value` in `buffer`.
fn append_value(buffer: &mut Vec<u8>, prefix: &str, value: impl Serialize) -> Range<usize> {
    buffer.extend(prefix.as_bytes());
    let start = buffer.len();
    serde_json::to_writer(&mut *buffer, &value).expect("numbers and strings are valid JSON");
    start..buffer.len()
}

fn append_copy(buffer: &mut Vec<u8>, prefix: &str, range: Range<usize>) {
    buffer.extend(prefix.as_bytes());
    buffer.extend_from_within(range);
}

fn append_hash(buffer: &mut Vec<u8>, prefix: &str, hash: &[u8; 32]) {
    let mut digits = [0; 64];
    hex::encode_to_slice(hash, &mut digits).expect("a byte has two digits");
    buffer.extend(prefix.as_bytes());
    buffer.extend(&digits);
}

/// Appends a `Feature<RankedHeader>`.
pub fn append_feature(buffer: &mut Vec<u8>, id: ObservationId, header: &Header, value: f64) {
    let (metadata, position) = (&header.metadata, header.metadata.position);
    append_hash(buffer, r#"{"type":"Feature","id":""#, &id.0);
    let id_range = buffer.len() - 2 * id.0.len()..buffer.len();
    let lon_range = append_value(buffer, r#"","geometry":{"type":"Point","coordinates":["#, position.lon());
    let lat_range = append_value(buffer, ",", position.lat());
    append_copy(buffer, r#"]},"properties":{"id":""#, id_range);
    append_value(buffer, r#"","source":"#, &metadata.source);
    write!(buffer, r#","captured_at":"{}"#, convert_time(metadata.captured_at)).expect("a vector takes any bytes");
    append_value(buffer, r#"","kind":"#, &metadata.kind);
    append_copy(buffer, r#","lat":"#, lat_range);
    append_copy(buffer, r#","lon":"#, lon_range);
    append_value(buffer, r#","radius_m":"#, metadata.radius_m());
    append_value(buffer, r#","importance":"#, metadata.importance());
    append_value(buffer, r#","media_type":"#, &metadata.media_type);
    buffer.extend(br#","properties":"#);
    // A valid header holds a JSON object or the empty string.
    buffer.extend(if metadata.properties.is_empty() { "{}" } else { &metadata.properties }.as_bytes());
    append_value(buffer, r#","size_bytes":"#, header.size_bytes);
    append_hash(buffer, r#","payload_hash":""#, &header.payload_hash);
    append_value(buffer, r#"","value":"#, value);
    buffer.extend(b"}}");
}

#[cfg(test)]
mod tests {
    use cairn_client::RankedHeader;
    use cairn_core::alias::{Alias, StreamId};
    use cairn_core::envelope::Envelope;
    use cairn_core::fleet::NodeId;
    use cairn_core::grid::Position;
    use cairn_core::observation::Metadata;
    use cairn_core::record::{SIGNATURE_BYTES, Signer};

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
    fn a_feature_equals_that_of_serde() {
        for (name, properties, value) in [("scan", "", 0.0), (r#"a"b\c"#, r#"{"note":["é\n",1.5]}"#, 1e-300)] {
            let metadata = Metadata {
                source: format!("{name} é"),
                captured_at: -1001,
                kind: name.into(),
                position: Position { lat_e7: 1, lon_e7: -1_499_512_345 },
                radius_mm: 1500,
                importance_e9: 123_456_789,
                media_type: format!("text/{name}"),
                properties: properties.into(),
            };
            let (header, alias) =
                (Header::for_payload(metadata, b"payload"), Alias { stream: StreamId(0), sequence: 0 });
            let (envelope, mut actual) = (Envelope::sign(&header, alias, &ZeroSigner).unwrap(), Vec::new());
            append_feature(&mut actual, envelope.id(), &header, value);
            let expected = build_feature(&envelope, |header| RankedHeader { header, value });
            assert_eq!(String::from_utf8(actual).unwrap(), serde_json::to_string(&expected).unwrap());
        }
    }
}
