//! The table of headers that are stored independently of payloads.

use std::fs;
use std::sync::Arc;

use bytes::Bytes;
use cairn_model::completeness::{CompletenessMark, CompletenessMarks, HeaderExtent, PendingHeaders, find_latest_gap};
use cairn_model::fleet::Fleet;
use cairn_model::gap::Bounds;
use cairn_model::grid::{Cell, Position, Region};
use cairn_model::header_block::BlockKey;
use cairn_model::header_codec::{CompactBatch, CompactBlock, GROUPED_HEADER_FORMAT};
use cairn_model::header_message::AliasWord;
use cairn_model::header_storage::{HeaderWrite, WrittenHeaders};
use cairn_model::item::CHUNK_BYTES;
use cairn_model::observation::Metadata;
use cairn_model::transfer::TransferClass;
use cairn_model::value::{Kind, KindId};
use cairn_store::{Store, repair_directory};
use prost::Message as _;

use crate::support::*;

pub fn write_headers(store: &Store, write: HeaderWrite) -> WrittenHeaders {
    wait_for_callback(|callback| store.write_headers(write, SATELLITE, &HashSigner(SATELLITE), callback)).unwrap()
}

pub fn receive_envelopes<'a>(store: &Store, encoded: impl IntoIterator<Item = &'a [u8]>) -> WrittenHeaders {
    let mut block = CompactBlock::new(get_key(0));
    block.envelopes = encoded.into_iter().map(Bytes::copy_from_slice).collect();
    let content = CompactBatch { blocks: vec![block] }.encode_to_vec().into();
    write_headers(store, HeaderWrite::Receive { sender: ROBOT, content })
}

/// Deletes the block of 64 aliases that has `sequence`.
pub fn delete_header_block(store: &Store, sequence: u32) {
    let (deletions, (marks, state)) = (vec![get_key(sequence)], Default::default());
    write_headers(store, HeaderWrite::Update { deletions, pending: Vec::new(), pruned: Vec::new(), marks, state });
}

/// Returns a store whose fleet signs groups, and has a kind that is not distinct.
fn open_store(disk: &Disk) -> Store {
    let mut fleet = Fleet { header_format: GROUPED_HEADER_FORMAT, ..Fleet::clone(&create_fleet()) };
    fleet.model.kinds.push(Kind::new("terrain_scan", 1.0, 3600.0));
    let store = disk.open_store();
    store.set_fleet(Arc::new(fleet));
    store
}

fn get_key(sequence: u32) -> BlockKey {
    BlockKey::from_alias(create_alias(sequence))
}

fn get_cell() -> Cell {
    Cell::from_position(create_metadata(0).position, create_fleet().model.resolution)
}

/// Returns the headers below sequence 128 that a peer can get.
fn list_stored_sequences(store: &Store) -> Vec<u32> {
    let words = [0, 64].map(|sequence| get_key(sequence).to_word(u64::MAX));
    let (content, peer_disk) = (store.read_header_batch(&words).unwrap().bytes, Disk::new(SATELLITE));
    let written = write_headers(&open_store(&peer_disk), HeaderWrite::Receive { sender: ROBOT, content });
    written.headers.iter().flat_map(|word| word.iter()).map(|alias| alias.sequence).collect()
}

fn count_summaries(store: &Store) -> usize {
    let mut summary_count = 0;
    store.visit_summaries(&Region::from_iter([get_cell()]), |_| summary_count += 1).unwrap();
    summary_count
}

fn create_scan(sequence: u32) -> Sample {
    Sample::with_metadata(sequence, 100, Metadata { kind: "terrain_scan".into(), ..create_metadata(sequence) })
}

/// Stores `samples`, and signs their headers as their origin does.
fn sign_group(store: &Store, samples: &[Sample]) {
    samples.iter().for_each(|sample| _ = receive_sample(store, sample).unwrap());
    let aliases = samples.iter().map(|sample| sample.envelope.alias()).collect();
    let write = HeaderWrite::CopyPayloads { aliases, min_captured_at: 0 };
    wait_for_callback(|callback| store.write_headers(write, ROBOT, &HashSigner(ROBOT), callback)).unwrap();
}

/// Returns the result, and the size of the batch.
fn relay_block(sender: &Store, receiver: &Store, word: AliasWord) -> (WrittenHeaders, usize) {
    let batch = sender.read_header_batch(&[word]).unwrap();
    assert!(batch.is_whole);
    let write = HeaderWrite::Receive { sender: ROBOT, content: batch.bytes.clone() };
    (write_headers(receiver, write), batch.bytes.len())
}

#[test]
fn headers_and_marks_survive_a_restart_and_never_count_as_held() {
    let disk = Disk::new(SATELLITE);
    let store = open_store(&disk);
    let samples = [0, 2, 64].map(|sequence| Sample::new(sequence, 100));
    let mut forged = Sample::new(3, 100).envelope.as_bytes().to_vec();
    forged[20] ^= 1;
    let encoded = samples.iter().map(|sample| &sample.envelope.as_bytes()[..]);
    let written = receive_envelopes(&store, encoded.chain([&forged[..], b"malformed"]));
    assert_eq!(
        (written.headers, written.has_rejections),
        (vec![get_key(0).to_word(0b101), get_key(64).to_word(1)], true)
    );

    let marks = vec![CompletenessMark { through: START, ..Default::default() }];
    let marks = CompletenessMarks { marks, ..Default::default() };
    let deletions = vec![get_key(64)];
    write_headers(
        &store,
        HeaderWrite::Update {
            deletions,
            pending: Vec::new(),
            pruned: Vec::new(),
            marks: marks.clone(),
            state: Bytes::from("state"),
        },
    );
    drop(store);

    let (store, restored) = disk.restore_store();
    assert_eq!(restored.headers.blocks, [(written.blocks[0].0, (*written.blocks[0].1).clone())]);
    assert_eq!((restored.headers.marks, restored.headers.state), (marks, Bytes::from("state")));
    assert_eq!(list_stored_sequences(&store), [0, 2]);
    assert!(restored.held.is_empty());
}

#[test]
fn the_correction_of_a_distant_scan_enters_the_global_zone_in_any_order_and_travels_with_it() {
    for (distance_e7, is_scan_first) in [(30_000_000, true), (30_000_000, false), (1_000_000, true)] {
        let disks = [STATION, SATELLITE].map(Disk::new);
        let ([station, satellite], scan) = (disks.each_ref().map(open_store), create_scan(64));
        let mut metadata = Metadata { supersedes: vec![scan.envelope.id()], ..create_metadata(0) };
        metadata.position.lat_e7 -= distance_e7;
        let correction = Sample::with_metadata(0, 100, metadata);
        let select_global_bits = |written: WrittenHeaders| written.blocks[0].1.select_global_bits();
        let receive_correction = |store| receive_envelopes(store, [&correction.envelope.as_bytes()[..]]);
        assert_eq!(select_global_bits(receive_correction(&satellite)), 0);
        let written = if is_scan_first {
            receive_sample(&station, &scan).unwrap();
            receive_correction(&station)
        } else {
            receive_correction(&station);
            receive_sample(&station, &scan).unwrap();
            let (deletions, marks, state) = Default::default();
            write_headers(
                &station,
                HeaderWrite::Update { deletions, pending: Vec::new(), pruned: Vec::new(), marks, state },
            )
        };
        let expected_bits = u64::from(distance_e7 > 1_000_000);
        assert_eq!(select_global_bits(written), expected_bits);
        assert_eq!(select_global_bits(relay_block(&station, &satellite, get_key(0).to_word(1)).0), expected_bits);
    }
}

#[test]
fn a_correction_of_an_unknown_kind_travels_and_gets_its_kind_from_a_later_manifest() {
    let disks = [(); 2].map(|()| Disk::new(SATELLITE));
    let ([origin, relay], hazard) = (disks.each_ref().map(open_store), Sample::new(0, 100));
    let metadata = Metadata { kind: "withdrawal".into(), supersedes: vec![hazard.envelope.id()], ..create_metadata(1) };
    let hazard_id = hazard.envelope.id();
    sign_group(&origin, &[hazard, Sample::with_metadata(1, 100, metadata), Sample::new(2, 100)]);
    let word = get_key(0).to_word(0b111);
    assert_eq!(relay_block(&origin, &relay, word).0.headers, [word]);
    assert_eq!(relay.find_corrections([hazard_id]).unwrap().len(), 1);
    assert_eq!(list_stored_sequences(&relay), [0, 1, 2]);

    let mut fleet = Fleet::clone(&create_fleet());
    fleet.model.kinds.extend(["terrain_scan", "withdrawal"].map(|name| Kind::new(name, 1.0, 3600.0)));
    relay.set_fleet(Arc::new(fleet));
    let (deletions, marks, state) = Default::default();
    let written =
        write_headers(&relay, HeaderWrite::Update { deletions, pending: Vec::new(), pruned: Vec::new(), marks, state });
    assert_eq!(written.blocks[0].1.kind_bits.last(), Some(&0b10));
}

#[test]
fn a_copy_of_history_has_a_correction_whose_id_is_retracted() {
    let (disk, hazard) = (Disk::new(STATION), Sample::new(0, 100));
    let mut metadata = Metadata { supersedes: vec![hazard.envelope.id()], ..create_metadata(1) };
    metadata.position.lat_e7 += 2_000_000;
    let (store, correction, mut fleet) =
        (disk.open_store(), Sample::with_metadata(1, 100, metadata), Fleet::clone(&create_fleet()));
    fleet.retractions.id_prefixes.insert(correction.envelope.id().to_prefix());
    store.set_fleet(Arc::new(fleet));
    [hazard, correction].iter().for_each(|sample| _ = receive_sample(&store, sample).unwrap());
    let written =
        write_headers(&store, HeaderWrite::CopyTiles { tiles: vec![get_cell().split().0], obsolete_until: Vec::new() });
    assert_eq!(written.headers, [get_key(0).to_word(0b11)]);
}

#[test]
fn a_copy_of_history_has_the_correction_of_a_header_without_a_payload() {
    let (disk, hazard) = (Disk::new(STATION), Sample::new(0, 100));
    let mut metadata = Metadata { supersedes: vec![hazard.envelope.id()], ..create_metadata(1) };
    metadata.position.lat_e7 += 2_000_000;
    let store = disk.open_store();
    receive_envelopes(&store, [&hazard.envelope.as_bytes()[..]]);
    receive_sample(&store, &Sample::with_metadata(64, 100, metadata)).unwrap();
    let written =
        write_headers(&store, HeaderWrite::CopyTiles { tiles: vec![get_cell().split().0], obsolete_until: Vec::new() });
    assert_eq!(written.headers, [get_key(64).to_word(1)]);
}

/// Returns a store as [`open_store`] does, whose fleet also has notes, with the number of its kinds.
fn open_store_with_notes(disk: &Disk) -> (Store, usize) {
    let mut fleet = Fleet { header_format: GROUPED_HEADER_FORMAT, ..Fleet::clone(&create_fleet()) };
    fleet.model.kinds.push(Kind::new("note", 1.0, 3600.0));
    let (store, kind_count) = (disk.open_store(), fleet.model.kinds.len());
    store.set_fleet(Arc::new(fleet));
    (store, kind_count)
}

fn create_note(sequence: u32, supersedes: &[&Sample]) -> Sample {
    let supersedes = supersedes.iter().map(|sample| sample.envelope.id()).collect();
    Sample::with_metadata(sequence, 100, Metadata { kind: "note".into(), supersedes, ..create_metadata(sequence) })
}

#[test]
fn a_copy_of_history_leaves_out_obsolete_notes_but_no_correction() {
    let (disk, hazard) = (Disk::new(STATION), Sample::new(0, 100));
    let (store, kind_count) = open_store_with_notes(&disk);
    let notes = [create_note(1, &[]), create_note(2, &[&hazard]), create_note(3, &[]), create_note(4, &[])];
    notes.iter().chain([&hazard]).for_each(|sample| _ = receive_sample(&store, sample).unwrap());
    let mut obsolete_until = vec![i64::MIN; kind_count];
    obsolete_until[kind_count - 1] = START + 3;
    let written = write_headers(&store, HeaderWrite::CopyTiles { tiles: vec![get_cell().split().0], obsolete_until });
    assert_eq!((written.headers, written.obsolete), (vec![get_key(0).to_word(0b10101)], create_set([1, 3])));
    assert_eq!(Vec::from_iter(written.obsolete_until.iter().map(|entry| entry.since)), [START + 3]);
    let (_, block) = &written.blocks[0];
    assert_eq!(block.correction_bits, 0b100);
    assert_eq!(
        block.bounds,
        Bounds::from_footprint(
            create_metadata(0).position,
            create_metadata(0).radius_m(),
            create_fleet().model.resolution
        )
    );
}

#[test]
fn pruned_headers_leave_their_group_whose_other_members_still_travel() {
    let disks = [(); 3].map(|()| Disk::new(SATELLITE));
    let [origin, relay, receiver] = disks.each_ref().map(|disk| open_store_with_notes(disk).0);
    sign_group(&origin, &[Sample::new(0, 100), create_note(1, &[]), Sample::new(2, 100), create_note(3, &[])]);
    let (all, notes, holes) = [0b1111, 0b1010, 0b101].map(|bits| get_key(0).to_word(bits)).into();
    let whole_block = relay_block(&origin, &relay, all).0.blocks[0].1.clone();
    let (deletions, marks, state) = Default::default();
    let written = write_headers(
        &relay,
        HeaderWrite::Update { deletions, pending: Vec::new(), pruned: vec![notes], marks, state },
    );
    assert!(!relay.read_header_batch(&[notes]).unwrap().is_whole);
    assert_eq!(relay.find_aliases(create_note(1, &[]).envelope.id()).unwrap(), create_set([]));
    let received = relay_block(&relay, &receiver, holes).0;
    assert_eq!(received.headers, [holes]);
    assert_eq!(written.blocks[0].1.get_allocated_bytes(), received.blocks[0].1.get_allocated_bytes());

    // They can return, as after a manifest that raises `max_history_s`.
    assert_eq!(relay_block(&origin, &relay, notes).0.blocks[0].1, whole_block);
    assert_eq!(relay_block(&relay, &receiver, all).0.headers, [all]);
}

#[test]
fn a_copied_header_outlives_its_payload() {
    let disk = Disk::new(SATELLITE);
    let store = open_store(&disk);
    for sample in [Sample::new(0, 100), create_scan(1), Sample::new(2, 100)] {
        receive_sample(&store, &sample).unwrap();
    }
    let written =
        write_headers(&store, HeaderWrite::CopyPayloads { aliases: create_set(0..4), min_captured_at: START + 1 });
    assert_eq!((written.blocks[0].1.summary_bits, written.omitted_kinds.count_ones()), (0b10, 1));
    assert_eq!((written.headers, written.omitted_until), (vec![get_key(0).to_word(0b100)], Some(START)));

    write_headers(&store, HeaderWrite::CopyTiles { tiles: vec![get_cell().split().0], obsolete_until: Vec::new() });
    delete_aliases(&store, create_set(0..3)).unwrap();
    assert_eq!(list_stored_sequences(&store), [0, 2]);
}

#[test]
fn recent_payloads_are_listed_with_and_without_a_summary() {
    let disk = Disk::new(STATION);
    // Each opening starts a window of arrivals, so all but the last payload get a summary.
    for sequence in 0..4 {
        receive_sample(&open_store(&disk), &Sample::new(sequence, 100)).unwrap();
    }
    let store = open_store(&disk);
    for first in 0..=4 {
        let write = HeaderWrite::ListPayloads { min_captured_at: START + i64::from(first) };
        let written = write_headers(&store, write);
        assert_eq!(written.listed, create_set(first..4));
        assert_eq!(written.omitted_until, (first > 0).then(|| START + i64::from(first) - 1));
    }
}

#[test]
fn only_the_whole_payloads_among_the_aliases_are_listed_as_held() {
    let disk = Disk::new(STATION);
    let store = open_store(&disk);
    for sequence in [0, 1, 63, 64] {
        receive_sample(&store, &Sample::new(sequence, 100)).unwrap();
    }
    receive_range(&store, &Sample::new(2, 2 * CHUNK_BYTES), 0..CHUNK_BYTES, TransferClass::Archive).unwrap();
    let written = write_headers(&store, HeaderWrite::ListHeld { aliases: create_set(1..64) });
    assert_eq!(written.listed, create_set([1, 63]));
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
        check_disk_charge(measure_disk_bytes(disk.path()) - initial_bytes, &[written]);
    }
}

fn check_disk_charge(used_bytes: u64, results: &[WrittenHeaders]) {
    let blocks = results.iter().flat_map(|written| &written.blocks);
    let charged_bytes = blocks.map(|(_, block)| block.get_allocated_bytes()).sum();
    assert!(used_bytes <= charged_bytes, "{used_bytes} bytes are charged as {charged_bytes}");
}

#[test]
fn groups_and_summaries_take_no_more_disk_than_they_are_charged() {
    for (properties_bytes, group_length) in [(0, 4), (0, 64), (1000, 8)] {
        let (origin_disk, disk) = (Disk::new(SATELLITE), Disk::new(SATELLITE));
        drop(disk.open_store());
        let initial_bytes = measure_disk_bytes(disk.path());
        let (origin, store) = (open_store(&origin_disk), open_store(&disk));
        let create_sample = |sequence: u32| {
            let properties = format!("{{\"note\":\"{sequence}{}\"}}", "x".repeat(properties_bytes));
            let hole = Sample::with_metadata(sequence, 1, Metadata { properties, ..create_metadata(sequence) });
            if sequence.is_multiple_of(2) { hole } else { create_scan(sequence) }
        };
        Vec::from_iter((0..320).map(create_sample))
            .chunks(group_length)
            .for_each(|samples| sign_group(&origin, samples));
        let results =
            [0, 64, 128, 192, 256].map(|first| relay_block(&origin, &store, get_key(first).to_word(u64::MAX)).0);
        drop(store);
        check_disk_charge(measure_disk_bytes(disk.path()) - initial_bytes, &results);
    }
}

#[test]
fn a_group_and_its_summaries_cross_two_relays_without_their_payloads() {
    let disks = [(); 3].map(|()| Disk::new(SATELLITE));
    let [origin, relay, receiver] = disks.each_ref().map(open_store);
    let samples = Vec::from_iter(
        (0..20).map(|sequence| if sequence < 10 { Sample::new(sequence, 100) } else { create_scan(sequence) }),
    );
    sign_group(&origin, &samples);
    let word = get_key(0).to_word((1 << 20) - 1);
    relay_block(&origin, &relay, word);
    let (written, batch_bytes) = relay_block(&relay, &receiver, word);
    assert_eq!((written.headers, written.has_rejections), (vec![get_key(0).to_word((1 << 10) - 1)], false));
    assert!(batch_bytes < 800, "{batch_bytes} bytes");
    assert_eq!(receiver.find_aliases(samples[9].envelope.id()).unwrap(), create_set(9..10));
    assert_eq!(count_summaries(&receiver), 10);

    delete_header_block(&receiver, 0);
    assert_eq!(count_summaries(&receiver), 0);
}

#[test]
fn a_rebuild_keeps_the_pending_headers_of_a_station_with_their_signatures() {
    let (origin_disk, peer_disk, mut disk) = (Disk::new(SATELLITE), Disk::new(SATELLITE), Disk::new(STATION));
    let (origin, station) = (open_store(&origin_disk), open_store(&disk));
    // The first block has a group, a summary and an archived header. The third has only an archived header.
    let samples =
        [Sample::new(0, 100), Sample::new(1, 100), create_scan(2), Sample::new(64, 100), Sample::new(128, 100)];
    sign_group(&origin, &samples);
    for (sequence, bits) in [(0, 0b111), (64, 1), (128, 1)] {
        relay_block(&origin, &station, get_key(sequence).to_word(bits));
    }
    [0, 4].iter().for_each(|index| _ = receive_sample(&station, &samples[*index]).unwrap());
    drop(station);

    // The manifest of a bundle can lack a kind that the node has received later.
    let fleet = disk.config.fleet.clone();
    Arc::make_mut(&mut disk.config.fleet).model.kinds.clear();
    repair_directory(&disk.config, true).unwrap();
    disk.config.fleet = fleet;
    let (station, restored) = disk.restore_store();
    let words = Vec::from_iter(restored.headers.blocks.iter().map(|(key, block)| key.to_word(block.get_member_bits())));
    assert_eq!(words, [get_key(0).to_word(0b11), get_key(64).to_word(1)]);
    assert_eq!(station.find_aliases(samples[1].envelope.id()).unwrap(), create_set([1]));
    let peer = open_store(&peer_disk);
    for word in words {
        let (written, _) = relay_block(&station, &peer, word);
        assert_eq!((written.headers, written.has_rejections), (vec![word], false));
    }
}

fn list_sequences(list: &[PendingHeaders]) -> Vec<u32> {
    let sets = list.iter().map(|pending| pending.aliases.to_set().unwrap());
    sets.flat_map(|aliases| Vec::from_iter(aliases.iter())).map(|alias| alias.sequence).collect()
}

fn delete_index(disk: &Disk) {
    ["", "-wal", "-shm"]
        .iter()
        .for_each(|suffix| _ = fs::remove_file(disk.path().join(format!("index.sqlite{suffix}"))));
}

#[test]
fn a_station_that_loses_its_index_knows_the_pending_headers_until_it_has_them_or_their_payloads() {
    // A directory of release 0.5.0 has no log until its next start.
    for is_upgraded in [false, true] {
        let (disk, samples) = (Disk::new(STATION), [0, 1, 2].map(|sequence| Sample::new(sequence, 100)));
        let station = disk.open_store();
        receive_envelopes(&station, samples.iter().map(|sample| &sample.envelope.as_bytes()[..]));
        receive_sample(&station, &samples[0]).unwrap();
        drop(station);
        if is_upgraded {
            fs::remove_file(disk.path().join("pending-headers")).unwrap();
        }
        assert_eq!(disk.restore_store().1.headers.lacking, []);
        delete_index(&disk);
        let (station, restored) = disk.restore_store();
        assert_eq!(list_sequences(&restored.headers.lacking), [1, 2]);
        let gaps = [restored.headers.lacking[0].extent.clone()];
        assert!(find_latest_gap(&gaps, &Region::from_iter([get_cell()]), KindId(0), &create_fleet()).is_some());

        receive_envelopes(&station, [&samples[1].envelope.as_bytes()[..]]);
        receive_sample(&station, &samples[2]).unwrap();
        drop(station);
        assert_eq!(disk.restore_store().1.headers.lacking, []);
    }
}

#[test]
fn a_station_that_loses_its_index_knows_each_block_of_its_list() {
    let (disk, sample) = (Disk::new(STATION), Sample::new(0, 100));
    let (station, path) = (disk.open_store(), disk.path().join("pending-headers"));
    let extent = HeaderExtent { latest_at: 7, ..HeaderExtent::default() };
    let list = PendingHeaders { extent: extent.clone(), aliases: create_set([0, 1, 64, 700]).to_encoded() };
    let log_sizes = [(); 2].map(|()| {
        let (deletions, pruned, marks, state) = Default::default();
        write_headers(&station, HeaderWrite::Update { deletions, pruned, marks, state, pending: vec![list.clone()] });
        fs::metadata(&path).unwrap().len()
    });
    assert_eq!(log_sizes[0], log_sizes[1]);
    receive_sample(&station, &sample).unwrap();
    drop(station);
    delete_index(&disk);
    let lacking = disk.restore_store().1.headers.lacking;
    assert_eq!(list_sequences(&lacking), [1, 64, 700]);
    assert!(lacking.iter().all(|pending| pending.extent == extent));
}

#[test]
fn the_log_of_pending_headers_stays_small_and_loses_only_a_damaged_frame() {
    let (disk, samples) = (Disk::new(STATION), [0, 64].map(|sequence| Sample::new(sequence, 100)));
    let (station, path) = (disk.open_store(), disk.path().join("pending-headers"));
    for sample in samples.iter().cycle().take(2000) {
        receive_envelopes(&station, [&sample.envelope.as_bytes()[..]]);
    }
    assert!(fs::metadata(&path).unwrap().len() < 70_000);
    drop(station);
    drop(disk.open_store());
    invert_byte(&path, 20);
    delete_index(&disk);
    assert_eq!(list_sequences(&disk.restore_store().1.headers.lacking), [64]);
}

#[test]
fn a_station_locates_a_payload_that_it_has_removed_as_corrupt() {
    let (disk, sample) = (Disk::new(STATION), Sample::new(5, 100));
    let station = disk.open_store();
    receive_sample(&station, &sample).unwrap();
    disk.corrupt_byte(&sample, 0);
    assert!(station.open_verified_payload(sample.envelope.id()).is_err());
    let located = write_headers(&station, HeaderWrite::LocateLosses { aliases: create_set([4, 5]) }).located;
    assert_eq!(list_sequences(&located), [5]);
    let (gaps, fleet) = ([located[0].extent.clone()], create_fleet());
    let distant_cell = Cell::from_position(Position::from_degrees(10.0, 10.0).unwrap(), fleet.model.resolution);
    let find_gap = |cell, kind| find_latest_gap(&gaps, &Region::from_iter([cell]), KindId(kind), &fleet);
    assert_eq!(find_gap(get_cell(), 0), Some(create_metadata(5).captured_at));
    assert_eq!([find_gap(distant_cell, 0), find_gap(get_cell(), 1)], [None; 2]);
    drop(station);
    assert_eq!(disk.restore_store().1.headers.lacking, located);
}

#[test]
fn each_summary_of_a_region_is_visited_once_between_those_of_other_regions() {
    let disk = Disk::new(SATELLITE);
    let store = open_store(&disk);
    let near_blocks = [0, 1, 3, 7, 15, 16, 29];
    for block in 0..32 {
        let mut metadata = Metadata { kind: "terrain_scan".into(), ..create_metadata(64 * block) };
        metadata.position.lat_e7 -= if near_blocks.contains(&block) { 0 } else { 100_000_000 };
        sign_group(&store, &[Sample::with_metadata(64 * block, 1, metadata)]);
    }
    assert_eq!(count_summaries(&store), near_blocks.len());
}

#[test]
fn a_correction_of_any_kind_has_a_header_and_marks_its_predecessor_for_as_long_as_that_is_held() {
    let disk = Disk::new(SATELLITE);
    let store = open_store(&disk);
    let original = Sample::new(0, 100);
    let supersedes = vec![original.envelope.id()];
    let position = Position::from_degrees(10.0, 10.0).unwrap();
    let correction = Sample::with_metadata(
        64,
        100,
        Metadata { kind: "terrain_scan".into(), supersedes, position, ..create_metadata(1) },
    );
    let count_corrections = || store.find_corrections([original.envelope.id()]).unwrap().len();
    [&original, &correction].into_iter().for_each(|sample| _ = receive_sample(&store, sample).unwrap());
    write_headers(&store, HeaderWrite::CopyTiles { tiles: vec![get_cell().split().0], obsolete_until: Vec::new() });
    assert_eq!(list_stored_sequences(&store), [0, 64]);

    delete_aliases(&store, create_set(64..65)).unwrap();
    delete_header_block(&store, 64);
    assert_eq!(count_corrections(), 1);
    delete_aliases(&store, create_set(0..1)).unwrap();
    delete_header_block(&store, 128);
    assert_eq!(count_corrections(), 1);
    delete_header_block(&store, 0);
    assert_eq!(count_corrections(), 0);
}
