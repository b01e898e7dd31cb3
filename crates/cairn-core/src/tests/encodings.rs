//! Frozen encodings. Disks and mixed releases depend on them, so a vector may be added but never changed.

use cairn_model::alias::AliasSet;
use cairn_model::grid::Position;
use cairn_model::message::Message;
use cairn_model::record::{Audience, Record, RecordKey, RecordKind};
use cairn_model::record_body::LeaseRenewal;
use cairn_model::transfer::TransferClass;
use prost::Message as _;

use super::harness::*;
use crate::persistence::EntryKey;
use crate::status::CustodyState;

// Spaces separate the fields. A record's signature follows its vector.
const RECEIPT_HEX: &str =
    "c1 1e 0002 0000000000abcdef 0000000000000007  09 0700000000000000 120e 09 efcdab0000000000 1203 01 03 04";
const INCARNATIONS_HEX: &str =
    "c1 0a 0002 0000000000000000 0000000000000009  0a08 0700000000000000 1208 0600000000000000";

fn decode_hex(text: &str) -> Vec<u8> {
    hex::decode(text.replace(' ', "")).unwrap()
}

#[test]
fn records_and_messages_match_the_test_vectors() {
    let records = [sign_receipt(STATION, 7, &[0, 1, 2, 5]), sign_incarnations(STATION, 9, &[7], &[6])];
    for (record, expected_hex) in records.into_iter().zip([RECEIPT_HEX, INCARNATIONS_HEX]) {
        assert_eq!(record.as_bytes().split_last_chunk::<64>().unwrap().0, decode_hex(expected_hex));
        assert_eq!(Record::parse(record.as_bytes().clone()), Ok(record));
    }
    let aliases = AliasSet::from_iter([create_alias(3)]).to_encoded();
    let renewal = LeaseRenewal { aliases, lease_s: 600, custody_id: 0 }.encode_to_vec();
    assert_eq!(renewal, decode_hex("0a0e 0a0c 09 efcdab0000000000 1201 06  10 d804"));
    assert_eq!(
        Message::Offer(create_offer(3)).into_bytes(),
        decode_hex("1211 0a0f 09 efcdab0000000000 1003 18 f09309")
    );
}

#[test]
fn persisted_entries_of_the_first_release_restore() {
    let mut robot = Harness::new(ROBOT);
    (0..5).for_each(|sequence| robot.store_in_custody(sequence));
    robot.held.remove(create_alias(4));
    let entries = [
        ("72 0a 0000000000000000 0002", sign_incarnations(STATION, 9, &[7], &[6]).as_bytes().to_vec()),
        ("72 1e 0000000000abcdef 0002", sign_receipt(STATION, 7, &[0]).as_bytes().to_vec()),
        // Intent "a", a lease on observation 1, the position, lost observation 4, and an entry of a later release.
        ("69 61", decode_hex("10 05 2202 7b7d")),
        ("6c 0000000000000001", decode_hex("08 01 10 05 18 06 220e 0a0c 09 efcdab0000000000 1201 02")),
        ("70", [decode_hex("08 80808080808001 120a"), decode_hex("0d 01000000 15 02000000")].concat()),
        ("78", decode_hex("0a0c 09 efcdab0000000000 1201 08")),
        ("ff", decode_hex("01")),
    ];
    robot.entries = entries.map(|(key_hex, value)| (decode_hex(key_hex).into(), value.into())).into();
    let original = robot.entries.clone();
    robot.restart_node();
    let states = [0, 1, 2].map(|sequence| robot.node.get_custody_state(create_alias(sequence)));
    assert_eq!(states, [CustodyState::InTransit, CustodyState::InTransit, CustodyState::Local]);
    let (status, intent) = (robot.node.get_status(), robot.node.list_intents().remove(0));
    assert_eq!(
        (status.lost, status.position),
        (vec![(create_alias(4), None)], Some(Position { lat_e7: 1, lon_e7: 2 }))
    );
    assert_eq!((&intent.name[..], intent.expected_at, &intent.document[..]), ("a", 5, &b"{}"[..]));

    // A newer record replaces the entry under the same key, and the others stay.
    robot.open_link(SATELLITE);
    robot.pass_record(SATELLITE, &sign_incarnations(STATION, 10, &[7, 8], &[6]));
    robot.entries.remove(&EntryKey::IssuedDemands.to_bytes()).expect("the link's demand had the intent");
    robot.entries.remove(&EntryKey::Carried.to_bytes()).expect("the start has stored its time");
    robot.entries.remove(&EntryKey::FieldLog.to_bytes()).expect("the report has stored the pass");
    assert!(robot.entries.keys().eq(original.keys()) && robot.entries != original);
    assert!(robot.list_offered().contains(&(1, TransferClass::Spare)));
}

#[test]
fn changing_any_byte_of_a_record_invalidates_it() {
    let (record, signer) = (sign_receipt(STATION, 7, &[0, 5]), HashSigner(ROBOT));
    assert!(record.verify(&signer));
    for index in 0..record.as_bytes().len() {
        let mut bytes = record.as_bytes().to_vec();
        bytes[index] ^= 1;
        assert!(!Record::parse(bytes.into()).is_ok_and(|altered| altered.verify(&signer)), "byte {index}");
    }
}

#[test]
fn operator_keys_keep_their_audience_and_part() {
    for audience in [Audience::All, Audience::Stations, Audience::Node(SATELLITE)] {
        let key = RecordKey::for_operator(audience, u32::MAX);
        assert_eq!((key.kind, key.split_operator_subject()), (RecordKind::OPERATOR, (audience, u32::MAX)));
    }
}
