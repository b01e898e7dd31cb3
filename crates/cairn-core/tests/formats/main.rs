//! The header, envelope and frame formats.

mod fixtures;

use cairn_model::alias::{Alias, StreamId};
use cairn_model::chunk::ChunkHashes;
use cairn_model::envelope::{Envelope, MAX_ENVELOPE_BYTES, RetractionChange};
use cairn_model::frame::{FRAME_PREFIX_BYTES, Frame, get_frame_bytes};
use cairn_model::grid::Resolution;
use cairn_model::item::CHUNK_BYTES;
use cairn_model::observation::*;
use cairn_model::transfer::TransferClass;
use fixtures::*;

// Frozen: stored data depends on these. They were computed by a second implementation, in Python.
const HEADER_HEX: &str = "01000001a672aae07b28e7cd40a6d5764000024aea075bca0000000005\
                          ea8f163db38682925e4491c5e58d4bb3506ef8c14eb78a86e908c5624a67200f\
                          07726f626f742d3009746861775f686f6c650a746578742f706c61696e000f7b2264657074685f6d223a312e357d";
const ID_HEX: &str = "7531954f9fc84b680ea359966e1c778b0463fd9069f6f3583393c3aceb5ac8d4";
const SIGNATURE_HEX: &str = "7d98a413db740c8a37d6847d3d9e9c5b4860764f8f77100738744c4e267dc647\
                             3cd84efcfe8d2a2a8c6eabfe590bf82831b591117972234f4c3d5648e23696b4";

#[test]
fn encodings_match_the_test_vectors() {
    let (media_type, properties) = ("text/plain".into(), r#"{"depth_m":1.5}"#.into());
    let header = Header::for_payload(Metadata { media_type, properties, ..create_metadata(123) }, b"hello");
    assert_eq!(hex::encode(header.encode().unwrap()), HEADER_HEX);
    assert_eq!(Header::decode(&hex::decode(HEADER_HEX).unwrap()).unwrap(), header);
    assert_eq!(header.compute_id(), ID_HEX.parse());

    let envelope = Envelope::sign(&header, create_alias(7), &HashSigner(ROBOT)).unwrap();
    let signed_hex = format!("e10000000000abcdef00000007{SIGNATURE_HEX}");
    assert_eq!(hex::encode(envelope.as_bytes()), format!("{signed_hex}00{HEADER_HEX}"));
    assert_eq!(envelope.id().to_string(), ID_HEX);

    let (envelope, hashes) = (add_stamp(&envelope, 0x0102), ChunkHashes::for_payload(b"hello"));
    let frame = Frame { envelope, range: 0..5, class: TransferClass::Delivery, hashes };
    assert_eq!(
        hex::encode(frame.encode()),
        format!("f10000c8020000000100c1{signed_hex}010000000000000102{HEADER_HEX}")
    );
}

#[test]
fn frames_round_trip_with_the_predicted_length() {
    for size_bytes in [1, CHUNK_BYTES, CHUNK_BYTES + 1, 2 * CHUNK_BYTES, 5 * CHUNK_BYTES - 1, 17 * CHUNK_BYTES + 9] {
        let sample = Sample::new(1, size_bytes);
        let last_chunk = (size_bytes - 1) / CHUNK_BYTES * CHUNK_BYTES..size_bytes;
        let plain = sample.to_frame(last_chunk, TransferClass::Replication);
        let stamped = Frame { envelope: add_stamp(&plain.envelope, START), ..plain.clone() };
        for (frame, stamp_bytes) in [(plain, 0), (stamped, 8)] {
            let bytes = frame.encode();
            assert_eq!(bytes.len(), get_frame_bytes(create_metadata(1).get_header_bytes(), size_bytes) + stamp_bytes);
            let (prefix, body) = bytes.split_first_chunk().unwrap();
            assert_eq!(Frame::get_body_bytes(*prefix), Ok(body.len()));
            assert_eq!(Frame::decode(body), Ok(frame));
        }
    }
}

#[test]
fn truncated_or_altered_frames_are_refused() {
    let (fleet, sample) = (create_fleet(), Sample::new(1, 3 * CHUNK_BYTES));
    let body = sample.to_frame(sample.get_range(), TransferClass::Archive).encode().slice(FRAME_PREFIX_BYTES..);
    let receive = |body: &[u8]| Frame::decode(body)?.envelope.verify(&fleet, &HashSigner(STATION));
    assert_eq!(receive(&body), Ok(()));
    // Byte 0 is the class, for which every value is valid.
    for index in 1..body.len() {
        assert!(receive(&body[..index]).is_err(), "length {index}");
        for mask in [0x04, 0x80, 0xFF] {
            let mut altered = body.to_vec();
            altered[index] ^= mask;
            assert!(receive(&altered).is_err(), "byte {index}, mask {mask}");
        }
    }
    assert_eq!(Frame::get_body_bytes([0xF1, 0xFF, 0xFF, 0xFF]).unwrap_err().field, "frame_body_bytes");
    assert_eq!(Frame::get_body_bytes([0xF2, 0, 0, 9]).unwrap_err().field, "frame_format");
}

#[test]
fn a_node_cannot_sign_for_another_source() {
    let (header, signer) = (Sample::new(1, 9).envelope.header().clone(), HashSigner(SATELLITE));
    for (owner, field) in [(SATELLITE, "alias"), (ROBOT, "id")] {
        let envelope =
            Envelope::sign(&header, Alias { stream: StreamId::new(owner, 1), sequence: 0 }, &signer).unwrap();
        assert_eq!(envelope.verify(&create_fleet(), &signer).unwrap_err().field, field);
    }
}

#[test]
fn stamp_of_an_earlier_release_changes_no_time_and_its_former_effect_is_reported() {
    let plain = Sample::new(900, 9).envelope;
    let (stamped, mut fleet) = (add_stamp(&plain, START + 500), (*create_fleet()).clone());
    assert_eq!(stamped.verify(&fleet, &HashSigner(STATION)), Ok(()));
    assert_eq!(stamped.to_item(&fleet), plain.to_item(&fleet));
    for (start_ms, end_ms, expected) in [
        (0, 100, None),
        (0, 600, Some(RetractionChange::NoLongerRetracted)),
        (600, 1000, Some(RetractionChange::NowRetracted)),
        (0, 1000, None),
    ] {
        fleet.retractions.periods = vec![(ROBOT, START + start_ms..START + end_ms)];
        assert_eq!((stamped.find_retraction_change(&fleet), plain.find_retraction_change(&fleet)), (expected, None));
    }
}

#[test]
fn errors_name_the_field_and_value() {
    let check_error = |expected: &str, change: fn(&mut Metadata)| {
        let mut metadata = create_metadata(0);
        change(&mut metadata);
        let message = metadata.validate(Resolution::Ten).unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message}");
    };
    check_error("kind \"\" ", |metadata| metadata.kind.clear());
    check_error("kind \"a\\nb\" ", |metadata| metadata.kind = "a\nb".into());
    check_error("media_type \"é\" ", |metadata| metadata.media_type = "é".into());
    check_error("lat 91 ", |metadata| metadata.position.lat_e7 = 910_000_000);
    check_error("radius_m 10000 ", |metadata| metadata.radius_mm = 10_000_000);
    check_error("importance 0 ", |metadata| metadata.importance_e9 = 0);
    check_error("captured_at 9223372036854775807 ", |metadata| metadata.captured_at = i64::MAX);
    check_error("properties \"[1]\" ", |metadata| metadata.properties = "[1]".into());
    check_error("properties \"{ ", |metadata| metadata.properties = format!("{{{:1023}}}", ""));
    assert_eq!(convert_radius(f64::NAN, Resolution::Ten).unwrap_err().value, "NaN");
    assert_eq!(convert_importance(f64::NAN).unwrap_err().value, "NaN");
    assert_eq!(validate_size(0).unwrap_err().field, "size_bytes");
}

#[test]
fn fields_keep_their_precision_and_maximum_length() {
    let metadata = Metadata {
        source: "s".repeat(MAX_SOURCE_BYTES),
        kind: "k".repeat(MAX_KIND_BYTES),
        media_type: "m".repeat(MAX_MEDIA_TYPE_BYTES),
        properties: format!("{{{:1022}}}", ""),
        radius_mm: convert_radius(1234.567, Resolution::Ten).unwrap(),
        importance_e9: convert_importance(0.654_321).unwrap(),
        ..create_metadata(0)
    };
    let envelope = add_stamp(&Sample::with_metadata(0, 1, metadata).envelope, START);
    assert_eq!(envelope.as_bytes().len(), MAX_ENVELOPE_BYTES);
    let decoded = &envelope.header().metadata;
    assert_eq!((decoded.radius_m(), decoded.importance()), (1234.567, 0.654_321));
}
