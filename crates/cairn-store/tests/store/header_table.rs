//! The table of headers that are stored independently of payloads.

use bytes::Bytes;
use cairn_model::completeness::{CompletenessMark, CompletenessMarks};
use cairn_model::envelope::Envelope;
use cairn_model::header_message::{AliasWord, append_envelope, split_envelopes};
use cairn_model::header_storage::{HeaderWrite, WrittenHeaders, get_header_allocated_bytes};
use cairn_model::observation::Metadata;
use cairn_store::Store;

use crate::support::*;

pub fn write_headers(store: &Store, write: HeaderWrite) -> WrittenHeaders {
    let verify_envelope = |envelope: &Envelope| envelope.verify(&create_fleet(), &HashSigner(SATELLITE));
    wait_for_callback(|callback| store.write_headers(write, &verify_envelope, callback)).unwrap()
}

pub fn receive_envelopes<'a>(store: &Store, encoded: impl IntoIterator<Item = &'a [u8]>) -> WrittenHeaders {
    let mut envelopes = Vec::new();
    encoded.into_iter().for_each(|bytes| append_envelope(&mut envelopes, bytes));
    write_headers(store, HeaderWrite::Receive { sender: ROBOT, envelopes: envelopes.into() })
}

fn list_stored_sequences(store: &Store) -> Vec<u32> {
    let word = AliasWord { bits: u64::MAX, ..AliasWord::from_alias(create_alias(0)) };
    let envelopes = split_envelopes(store.read_header_envelopes(&[word]).unwrap().into());
    envelopes.map(|bytes| Envelope::parse(bytes).unwrap().alias().sequence).collect()
}

#[test]
fn headers_and_marks_survive_a_restart_and_never_count_as_held() {
    let disk = Disk::new(SATELLITE);
    let store = disk.open_store();
    let samples = [0, 1, 2].map(|sequence| Sample::new(sequence, 100));
    let mut forged = Sample::new(3, 100).envelope.as_bytes().to_vec();
    forged[20] ^= 1;
    let encoded = samples.iter().map(|sample| &sample.envelope.as_bytes()[..]);
    let written = receive_envelopes(&store, encoded.chain([&forged[..], b"malformed"]));
    assert_eq!((written.entries.len(), written.omitted_count), (3, 2));

    let marks = CompletenessMarks { marks: vec![CompletenessMark { through: START, ..Default::default() }] };
    let deletions = vec![AliasWord::from_alias(create_alias(1))];
    write_headers(&store, HeaderWrite::Update { deletions, marks: marks.clone(), state: Bytes::from("state") });
    drop(store);

    let (store, restored) = disk.restore_store();
    assert_eq!(restored.headers.entries, [written.entries[0], written.entries[2]]);
    assert_eq!((restored.headers.marks, restored.headers.state), (marks, Bytes::from("state")));
    assert_eq!(list_stored_sequences(&store), [0, 2]);
    assert!(restored.held.is_empty());
}

#[test]
fn a_copied_header_outlives_its_payload() {
    let disk = Disk::new(SATELLITE);
    let store = disk.open_store();
    let scan = Sample::with_metadata(1, 100, Metadata { kind: "terrain_scan".into(), ..create_metadata(1) });
    for sample in [Sample::new(0, 100), scan, Sample::new(2, 100)] {
        receive_sample(&store, &sample).unwrap();
    }
    let written =
        write_headers(&store, HeaderWrite::CopyPayloads { aliases: create_set(0..4), min_captured_at: START + 1 });
    assert_eq!((written.redundant, written.omitted_count), (vec![create_alias(1)], 1));
    assert_eq!(list_stored_sequences(&store), [2]);

    let cell = cairn_model::grid::Cell::from_position(create_metadata(0).position, create_fleet().model.resolution);
    write_headers(&store, HeaderWrite::CopyTiles { tiles: vec![cell.split().0] });
    delete_aliases(&store, create_set(0..3)).unwrap();
    assert_eq!(list_stored_sequences(&store), [0, 2]);
}

#[test]
fn headers_take_no_more_disk_than_they_are_charged() {
    for properties_bytes in [0, 1000] {
        let disk = Disk::new(SATELLITE);
        drop(disk.open_store());
        let initial_bytes = measure_disk_bytes(disk.path());
        let properties = format!("{{\"note\":\"{}\"}}", "x".repeat(properties_bytes));
        let create_sample = |sequence| {
            let metadata = Metadata { properties: properties.clone(), ..create_metadata(sequence) };
            Sample::with_metadata(sequence, 1, metadata)
        };
        let samples: Vec<_> = (0..2000).map(create_sample).collect();
        let written =
            receive_envelopes(&disk.open_store(), samples.iter().map(|sample| &sample.envelope.as_bytes()[..]));
        let envelope_bytes = written.entries.iter().map(|entry| u64::from(entry.envelope_bytes)).sum();
        let used_bytes = measure_disk_bytes(disk.path()) - initial_bytes;
        assert!(used_bytes <= get_header_allocated_bytes(2000, envelope_bytes), "{used_bytes} for {envelope_bytes}");
    }
}
