use cairn_model::alias::AliasSet;
use cairn_model::fleet::Role;
use cairn_model::message::{Message, RecordList, RecordVersion};
use cairn_model::record::{MAX_RECORD_BYTES, RecordKey, RecordKind};
use cairn_model::record_body::Demand;

use super::create_context;
use super::link::flush_messages;
use crate::entropy::Entropy;
use crate::gossip::{ClaimAudit, request_records, to_version};
use crate::link::connection::Link;
use crate::records::spec::is_authentic;
use crate::records::table::RecordTable;
use crate::tests::harness::*;

#[test]
fn only_the_roles_of_a_kind_may_write_it() {
    let context = create_context(SATELLITE);
    let check_author = |kind, author| is_authentic(&context, &sign_record(kind, 0, author, 1, &()));
    let check_kind = |kind| [ROBOT, SATELLITE, STATION].map(|author| check_author(kind, author));
    assert_eq!(check_kind(RecordKind::RECEIPT), [false, false, true]);
    assert_eq!(check_kind(RecordKind::DEMAND), [true, false, false]);
    assert_eq!(check_kind(RecordKind::LEASE), [false, true, true]);
    assert_eq!(check_kind(RecordKind::OPERATOR), [false; 3]);
}

#[test]
fn next_version_is_above_a_postdated_one_and_its_size_is_limited() {
    let context = create_context(ROBOT);
    let mut table = RecordTable::default();
    let postdated = sign_record(RecordKind::HEALTH, 0, ROBOT, START as u64 + 1000, &());
    table.insert_record(&context, postdated.clone(), None);
    let sign_body = |body: &[u8]| table.sign_next_version(&context, &mut Entropy::new(&[0; 32]), postdated.key, body);
    assert_eq!(sign_body(&[]).unwrap().version, postdated.version + 1);
    assert!(sign_body(&vec![0; MAX_RECORD_BYTES]).is_err());
}

#[test]
fn new_version_replaces_the_decoded_body() {
    let context = create_context(SATELLITE);
    let mut table = RecordTable::default();
    for issued_at in [START, START + 1] {
        let demand = Demand { issued_at, ..Demand::default() };
        table.insert_record(&context, sign_record(RecordKind::DEMAND, 0, ROBOT, issued_at as u64, &demand), None);
        assert_eq!(table.get_demand(ROBOT), Some(&demand));
    }
}

#[test]
fn lease_expires_after_three_cycles_and_health_stays() {
    let mut context = create_context(SATELLITE);
    let mut table = RecordTable::default();
    let records =
        [RecordKind::LEASE, RecordKind::HEALTH].map(|kind| sign_record(kind, 0, SATELLITE, START as u64, &()));
    records.iter().for_each(|record| table.insert_record(&context, record.clone(), None));
    for (age_ms, expected) in [(3 * CYCLE_MS - 1, vec![]), (3 * CYCLE_MS, vec![records[0].key])] {
        context.now = START + age_ms;
        assert_eq!(table.remove_expired(&context, &AliasSet::new()), expected);
    }
}

#[test]
fn only_newer_and_unexpired_versions_are_requested() {
    let context = create_context(SATELLITE);
    let mut table = RecordTable::default();
    let held = sign_record(RecordKind::HEALTH, 0, STATION, 5, &());
    table.insert_record(&context, held.clone(), None);
    let missing_key = RecordKey { author: ROBOT, ..held.key };
    let expired_key = RecordKey { kind: RecordKind::BOOKING, ..held.key };
    let entries = vec![to_version(&held), RecordVersion::new(missing_key, 1), RecordVersion::new(expired_key, 1)];
    let mut link = Link::new(&context, STATION, Role::Station);
    request_records(&context, &mut table, &mut link, &RecordList { entries, is_last: true }, ClaimAudit::default());
    let expected = RecordList { entries: vec![RecordVersion::new(missing_key, 0)], is_last: false };
    assert!(flush_messages(&mut link, START) == [Message::Request(expected)]);
}
