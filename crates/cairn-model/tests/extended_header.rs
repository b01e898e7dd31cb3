//! Header format 2: outlines and `supersedes`.

use cairn_model::footprint::Outline;
use cairn_model::grid::Position;
use cairn_model::observation::{Header, Metadata, ObservationId};

// Frozen: stored data depends on these. They were computed by a second implementation, in Python.
const LINE_HEX: &str = "02000001a3185c50002887fa00a697d100000075303b9aca0000000005ababababababababababababababab\
                        ababababababababababababababababab0172016b0000000100004e20022887f618a697d1002887fde8a697\
                        d100020101010101010101010101010101010101010101010101010101010101010101020202020202020202\
                        0202020202020202020202020202020202020202020202";
const POLYGON_HEX: &str = "02000001a3185c50002887fa00a697d100000075303b9aca0000000005ababababababababababababababab\
                           ababababababababababababababababab0172016b0000000201032887fa00a697d1002887fde8a697d10028\
                           87fa00a697d4e800";

fn create_position(north_e7: i32, east_e7: i32) -> Position {
    Position { lat_e7: 680_000_000 + north_e7, lon_e7: -1_500_000_000 + east_e7 }
}

fn create_header(outline: Option<Outline>, supersedes: Vec<ObservationId>) -> Header {
    let metadata = Metadata {
        source: "r".into(),
        captured_at: 1_800_000_000_000,
        kind: "k".into(),
        position: create_position(0, 0),
        radius_mm: 30_000,
        importance_e9: 1_000_000_000,
        media_type: "application/octet-stream".into(),
        properties: String::new(),
        outline,
        supersedes,
    };
    Header { metadata, size_bytes: 5, payload_hash: [0xAB; 32] }
}

fn create_line() -> Outline {
    Outline::Line { vertices: vec![create_position(-1000, 0), create_position(1000, 0)], width_mm: 20_000 }
}

#[test]
fn encodings_match_the_test_vectors() {
    let ring = vec![create_position(0, 0), create_position(1000, 0), create_position(0, 1000)];
    let line = create_header(Some(create_line()), vec![ObservationId([1; 32]), ObservationId([2; 32])]);
    let polygon = create_header(Some(Outline::Polygon { rings: vec![ring] }), Vec::new());
    for (header, expected_hex) in [(line, LINE_HEX), (polygon, POLYGON_HEX)] {
        let bytes = header.encode().unwrap();
        assert_eq!((hex::encode(&bytes), bytes.len()), (expected_hex.into(), header.metadata.get_header_bytes()));
        assert_eq!(Header::decode(&bytes), Ok(header));
    }
}

#[test]
fn a_header_has_one_encoding() {
    let mut basic_bytes = create_header(None, Vec::new()).encode().unwrap();
    assert_eq!(basic_bytes[0], 1);
    basic_bytes[0] = 2;
    basic_bytes.extend([0, 0]);
    assert_eq!(Header::decode(&basic_bytes).unwrap_err().field, "header_format");

    for bytes in [LINE_HEX, POLYGON_HEX].map(|text| hex::decode(text).unwrap()) {
        for index in 0..bytes.len() {
            assert!(Header::decode(&bytes[..index]).is_err(), "length {index}");
            for value in 0..=u8::MAX {
                let mut altered = bytes.clone();
                altered[index] = value;
                if let Ok(header) = Header::decode(&altered) {
                    assert_eq!(header.encode().unwrap(), altered);
                }
            }
        }
    }
}

#[test]
fn unordered_ids_and_a_radius_that_is_too_small_are_refused() {
    for ids in [[2, 1], [1, 1]] {
        let header = create_header(None, ids.map(|byte| ObservationId([byte; 32])).into());
        assert_eq!(header.encode().unwrap_err().field, "supersedes");
    }
    let mut header = create_header(Some(create_line()), Vec::new());
    header.metadata.radius_mm = 20_000;
    assert_eq!(header.encode().unwrap_err().field, "radius_m");
}
