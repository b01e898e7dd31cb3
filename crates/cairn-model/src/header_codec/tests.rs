use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use prost::Message as _;

use super::*;
use crate::fleet::{Member, NodeId, Role};
use crate::grid::{Position, Resolution};
use crate::observation::{DEFAULT_MEDIA_TYPE, Header, Metadata, ObservationId};
use crate::value::{Kind, ValueModel};
use crate::zone::{Zone, list_zones_of_tiles};

const KEY: BlockKey = BlockKey { stream: StreamId(7), index: 300 };
const KINDS: [&str; 2] = ["thaw_hole", "passability_note"];

struct HashSigner;

impl Signer for HashSigner {
    fn sign(&self, message: &[u8]) -> [u8; SIGNATURE_BYTES] {
        blake3::hash(message).as_bytes().repeat(2).try_into().unwrap()
    }

    fn verify(&self, _: NodeId, message: &[u8], signature: &[u8; SIGNATURE_BYTES]) -> bool {
        self.sign(message) == *signature
    }
}

pub fn create_fleet() -> Fleet {
    Fleet {
        created_at: 0,
        cycle_ms: 1,
        nodes: vec![Member { name: "robot".into(), role: Role::Robot, is_revoked: false }],
        model: ValueModel { resolution: Resolution::Ten, kinds: KINDS.map(|name| Kind::new(name, 1.0, 1.0)).into() },
        areas: Default::default(),
        retractions: Default::default(),
        header_format: GROUPED_HEADER_FORMAT,
        max_unheard_stations: 1,
        later_stations: Default::default(),
        manifest_number: 0,
        claim_blocker: None,
    }
}

/// Captures are 45 s and about 50 m apart.
fn create_metadata(offset: u8) -> Metadata {
    Metadata {
        source: "robot".into(),
        captured_at: 1_814_400_000_000 + 45_123 * i64::from(offset),
        kind: KINDS[usize::from(offset % 2)].into(),
        position: Position { lat_e7: 680_000_000 + 1501 * i32::from(offset), lon_e7: -1_500_000_000 },
        radius_mm: 25_000,
        importance_e9: 731_000_000,
        media_type: DEFAULT_MEDIA_TYPE.into(),
        ..Metadata::default()
    }
}

fn sign_envelope(offset: u8, metadata: Metadata) -> Envelope {
    let header = Header { metadata, size_bytes: 150_000, payload_hash: blake3::hash(&[offset]).into() };
    Envelope::sign(&header, KEY.to_alias(offset), &HashSigner).unwrap()
}

fn sign_group(count: u8) -> (Group, Vec<Envelope>) {
    let envelopes: Vec<_> = (0..count).map(|offset| sign_envelope(offset, create_metadata(offset))).collect();
    (Group::sign(KEY, &Vec::from_iter(&envelopes), &create_fleet(), &HashSigner), envelopes)
}

fn list_ids<'a>(envelopes: impl IntoIterator<Item = &'a Envelope>) -> BTreeMap<u32, ObservationId> {
    envelopes.into_iter().map(|envelope| (envelope.alias().sequence, envelope.id())).collect()
}

#[test]
fn a_relay_sends_one_kind_of_a_group_and_it_stays_verifiable() {
    let (fleet, (mut group, envelopes)) = (create_fleet(), sign_group(32));
    assert!(group.encoded_len() < 32 * 52, "{} bytes", group.encoded_len());
    assert_eq!(group.retain_parts(KEY.to_word(1), &fleet), Ok(0x5555_5555));
    let received = group.verify_headers(KEY, &fleet, &HashSigner).unwrap();
    assert_eq!(list_ids(&received), list_ids(envelopes.iter().step_by(2)));

    let row_bytes = group.parts[0].rows.len();
    let batch = CompactBatch { blocks: vec![CompactBlock { groups: vec![group], ..CompactBlock::new(KEY) }] };
    let estimate = BLOCK_FRAME_BYTES + GROUP_FRAME_BYTES + PART_FRAME_BYTES + OMITTED_PART_BYTES + row_bytes;
    assert!(batch.encoded_len().abs_diff(estimate) <= 2, "{} bytes, estimated as {estimate}", batch.encoded_len());
}

#[test]
fn a_group_from_before_the_kinds_were_renumbered_verifies_with_the_kinds_of_its_block() {
    let (mut fleet, (mut group, envelopes)) = (create_fleet(), sign_group(4));
    fleet.model.kinds.reverse();
    assert!(group.verify_headers(KEY, &fleet, &HashSigner).is_err());
    let mut block = HeaderBlock::default();
    envelopes
        .iter()
        .for_each(|envelope| _ = block.insert_entry(&HeaderEntry::from_envelope(envelope, &fleet).unwrap()));
    group.set_kinds(&block).unwrap();
    group.retain_parts(KEY.to_word(1), &fleet).unwrap();
    let received = group.verify_headers(KEY, &fleet, &HashSigner).unwrap();
    assert_eq!(list_ids(&received), list_ids(envelopes.iter().step_by(2)));
}

#[test]
fn a_group_with_any_changed_bit_block_or_kind_yields_no_other_header() {
    let (mut fleet, (group, envelopes)) = (create_fleet(), sign_group(4));
    let encoded = group.encode_to_vec();
    for bit_index in 0..8 * encoded.len() {
        let mut changed = encoded.clone();
        changed[bit_index / 8] ^= 1 << (bit_index % 8);
        let received =
            Group::decode(&changed[..]).ok().and_then(|group| group.verify_headers(KEY, &fleet, &HashSigner).ok());
        assert!(received.is_none_or(|received| list_ids(&received) == list_ids(&envelopes)), "bit {bit_index}");
    }
    assert!(group.verify_headers(BlockKey { index: 1, ..KEY }, &fleet, &HashSigner).is_err());
    fleet.model.kinds.reverse();
    assert!(group.verify_headers(KEY, &fleet, &HashSigner).is_err());
}

#[test]
fn rows_without_signatures_are_rejected_outside_a_group() {
    assert!(sign_group(4).0.parts[0].verify_headers(KEY, &create_fleet(), &HashSigner).is_err());
}

#[test]
fn a_summary_without_its_footprint_or_the_suffix_of_its_id_is_refused() {
    let fleet = create_fleet();
    let summary = Summary::from_envelope(&sign_envelope(0, create_metadata(0)), &fleet).unwrap();
    let whole = Part::from_summaries([&summary]).remove(0);
    assert!(!whole.lacks_footprints());
    for part in [Part { id_suffixes: Bytes::new(), ..whole.clone() }, Part { footprints: Bytes::new(), ..whole }] {
        assert!(part.lacks_footprints() && part.decode_summaries(KEY, &fleet).unwrap().next().unwrap().is_err());
    }
}

#[test]
fn a_summary_restores_its_outline_and_refuses_one_beyond_its_radius() {
    let (fleet, disc) = (create_fleet(), create_metadata(0));
    let end = Position { lat_e7: disc.position.lat_e7 + 500_000, ..disc.position };
    let outline = Some(crate::footprint::Outline::Line { vertices: vec![disc.position, end], width_mm: 0 });
    let line = Metadata { outline, radius_mm: 6_000_000, ..disc.clone() };
    let summaries = [(0, line.clone()), (1, disc)]
        .map(|(offset, metadata)| Summary::from_envelope(&sign_envelope(offset, metadata), &fleet).unwrap());
    let decode_part = |part: &Part| part.decode_summaries(KEY, &fleet).unwrap().collect::<Result<Vec<_>, _>>();
    let part = Part::from_summaries(&summaries).remove(0);
    assert_eq!(decode_part(&part).unwrap(), summaries);
    let (mut footprints, row) =
        (Vec::new(), footprint_rows::FootprintRow::from_metadata(&Metadata { radius_mm: 1000, ..line }));
    footprint_rows::FootprintCodec::default().append_row(&mut footprints, &row);
    assert_eq!(decode_part(&Part { footprints: footprints.into(), ..part }).unwrap_err().field, "radius_m");
}

fn generate_metadata() -> impl Strategy<Value = Metadata> {
    let numbers = (0..4_000_000_000_000_i64, -89.0..89.0, -180.0..180.0, 0.0..21.5_f64, 1..=1_000_000_000_u32);
    let texts = (prop_oneof![Just(DEFAULT_MEDIA_TYPE), Just("image/png")], r#"(\{"depth":[1-9]{1,3}\})?"#, 0..2_usize);
    (numbers, texts).prop_map(
        |((captured_at, lat, lon, radius_bits, importance_e9), (media_type, properties, count))| Metadata {
            captured_at,
            position: Position::from_degrees(lat, lon).unwrap(),
            radius_mm: radius_bits.exp2() as u32 - 1,
            importance_e9,
            media_type: media_type.into(),
            properties,
            supersedes: vec![ObservationId([3; 32]); count],
            ..create_metadata(0)
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 200, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn rows_restore_every_header_and_summary(all_metadata in prop::collection::vec(generate_metadata(), 1..6)) {
        let fleet = create_fleet();
        let envelopes: Vec<_> = (0..).zip(all_metadata).map(|(offset, metadata)| sign_envelope(offset, metadata)).collect();
        let mut encoder = HeaderEncoder::default();
        for envelope in &envelopes {
            encoder.append_header(envelope.alias(), envelope.get_header_bytes(), envelope.get_signature());
        }
        let part = Part::new(KindId(0), encoder.into_rows());
        prop_assert_eq!(&part.verify_headers(KEY, &fleet, &HashSigner).unwrap(), &envelopes);

        let summaries: Vec<_> = envelopes.iter().filter_map(|it| Summary::from_envelope(it, &fleet)).collect();
        let parts = Part::from_summaries(&summaries);
        let decoded: Result<Vec<_>, _> = parts[0].decode_summaries(KEY, &fleet).unwrap().collect();
        prop_assert_eq!(&decoded.unwrap(), &summaries);
        for summary in summaries {
            let zone = Zone::for_cells(&summary.cells, Resolution::Ten);
            for (tile, _) in summary.cells.iter_tiles() {
                prop_assert!(list_zones_of_tiles(&[tile], Resolution::Ten).contains(&zone));
            }
        }
    }

    #[test]
    fn arbitrary_rows_cause_no_panic(rows in prop::collection::vec(any::<u8>(), 0..300)) {
        let (fleet, part) = (create_fleet(), Part::new(KindId(0), rows));
        prop_assert!(part.verify_headers(KEY, &fleet, &HashSigner).unwrap_or_default().is_empty());
        prop_assert!(part.decode_summaries(KEY, &fleet).unwrap().count() <= 65);
    }
}
