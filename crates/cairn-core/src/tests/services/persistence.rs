use cairn_model::alias::AliasSet;
use cairn_model::fix::Fix;
use cairn_model::grid::Position;
use cairn_model::record::{RecordKey, RecordKind};

use super::{create_context, create_inventory};
use crate::location::Location;
use crate::persistence::{EntryKey, Persistence};
use crate::tests::harness::*;

#[test]
fn keys_parse_to_what_was_encoded() {
    let record_key = RecordKey { kind: RecordKind::RECEIPT, subject: 7, author: STATION };
    let keys = [
        EntryKey::Record(record_key),
        EntryKey::Intent("dal é".into()),
        EntryKey::Lease(9),
        EntryKey::LostId(create_alias(3)),
    ];
    for key in keys.into_iter().chain([EntryKey::Position, EntryKey::Lost, EntryKey::Delivered]) {
        assert_eq!(EntryKey::parse(&key.to_bytes()), Some(key));
    }
    assert_eq!([&b""[..], b"?", b"l123"].map(EntryKey::parse), [None, None, None]);
}

#[test]
fn failed_transaction_is_repeated_after_a_delay_and_frees_nothing() {
    let mut persistence = Persistence::default();
    persistence.write_for_request(5, [EntryKey::Position]);
    persistence.delete_payload(create_alias(0));
    assert_eq!([0, 0].map(|now| persistence.poll_commit(now)), [true, false]);
    let outcome = persistence.finish_commit(false, 0).unwrap();
    assert_eq!((outcome.requests, outcome.deleted, persistence.is_failing()), (vec![5], AliasSet::new(), true));
    assert_eq!([1999, 2000].map(|now| persistence.poll_commit(now)), [false, true]);
    assert!(persistence.get_commit().unwrap().keys.contains(&EntryKey::Position));
    assert!(persistence.finish_commit(true, 2000).unwrap().deleted.contains(create_alias(0)));
}

#[test]
fn deferred_or_repeated_deletion_is_not_reported_as_done() {
    let mut persistence = Persistence::default();
    (0..3).for_each(|sequence| persistence.delete_payload(create_alias(sequence)));
    assert!(persistence.poll_commit(0));
    persistence.defer_deletions(&AliasSet::from_iter([create_alias(0)]));
    persistence.delete_again(create_alias(1));
    assert_eq!(persistence.finish_commit(true, 0).unwrap().deleted, AliasSet::from_iter([create_alias(2)]));
}

#[test]
fn reported_position_survives_a_restart_and_an_older_capture() {
    let context = create_context(ROBOT);
    let create_fix = |time, lat| Fix { time, position: Position::from_degrees(lat, -150.0).unwrap() };
    let mut location = Location::default();
    location.record_report(&context, create_fix(START, 68.0));
    let stored = Location::decode_entry(&location.encode_entry().unwrap());
    let mut restored = Location::restore(&context, &create_inventory(&context, 1, &[]), stored);
    assert!(!restored.record_capture(&context, create_fix(START - 86_400_000, 68.001)));
    assert_eq!(restored.get_position(), location.get_position());
}
