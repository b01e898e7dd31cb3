//! A station's rebuild in the background gives what the one at a start gives, whatever interrupts it.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::{fs, io};

use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::envelope::Envelope;
use cairn_model::grid::Position;
use cairn_model::item::CHUNK_BYTES;
use cairn_model::observation::{Header, Metadata};
use cairn_model::storage::{RESTORED_KEY, RestoredState, RetiredStream, Transaction, get_allocated_bytes};
use cairn_model::transfer::TransferClass::Archive;
use cairn_store::{
    ArchiveBinding, BuiltPack, DurableStep, Extraction, IndexBuilder, ListingFilter, RebuildLimits, Store, StoreError,
    StoredPack, check_directory, repair_directory,
};
use rand::prelude::*;
use rusqlite::Connection;
use rusqlite::types::Value;

use crate::header_table::receive_envelopes;
use crate::recovery::{SEGMENT, SIZE_BYTES, check_samples, create_sample, delete_index};
use crate::support::*;

/// Most records span several slices.
const LIMITS: RebuildLimits = RebuildLimits { min_background_bytes: 1, slice_bytes: 4096 };

fn create_disk() -> Disk {
    let mut disk = Disk::new(STATION);
    disk.config.rebuild_limits = LIMITS;
    disk
}

fn copy_disk(disk: &Disk, rebuild_limits: RebuildLimits) -> Disk {
    let mut copy = Disk::new(STATION);
    copy_directory(disk.path(), copy.path());
    copy.config.rebuild_limits = rebuild_limits;
    copy
}

/// Keeps the other bounds in the file, as a read that meets a damaged page does.
fn mark_index_damaged(disk: &Disk) {
    let file = fs::File::options().write(true).open(disk.path().join("generation")).unwrap();
    file.write_all_at(&i64::MAX.to_be_bytes(), 0).unwrap();
}

fn zero_first_record(disk: &Disk) {
    let mut bytes = fs::read(disk.path().join(SEGMENT)).unwrap();
    bytes[..(SIZE_BYTES + 400).next_multiple_of(512) as usize].fill(0);
    write_sparse_file(&disk.path().join(SEGMENT), &bytes);
}

/// Opens the store until it has a complete index.
fn finish_rebuild(disk: &Disk) -> (Store, RestoredState) {
    let (store, state) = disk.restore_store();
    if !state.is_rebuilding {
        return (store, state);
    }
    store.rebuild_index(|_| Ok(false)).unwrap();
    drop(store);
    let (store, state) = disk.restore_store();
    assert!(!state.is_rebuilding && !disk.path().join("rebuilt").exists() && !disk.path().join("damaged").exists());
    (store, state)
}

fn set_entry(store: &Store, value: &'static str) -> Result<()> {
    commit_transaction(store, Transaction { entries: vec![("key".into(), Some(value.into()))], ..Default::default() })
}

/// Returns a closed station with the whole samples 0 to 2, a part of sample 3 at the end of its file, and an entry.
fn fill_disk() -> Disk {
    let disk = create_disk();
    let store = disk.open_store();
    (0..3).for_each(|sequence| drop(receive_sample(&store, &create_sample(sequence)).unwrap()));
    receive_range(&store, &create_sample(3), 0..CHUNK_BYTES, Archive).unwrap();
    set_entry(&store, "old").unwrap();
    disk
}

/// Returns observations of three streams, with discs of any size, long headers, corrections and repeated ids.
pub fn generate_samples(random: &mut StdRng, count: u32) -> Vec<Sample> {
    let mut samples = Vec::<Sample>::new();
    for sequence in 0..count {
        let mut metadata = Metadata {
            position: Position::from_degrees(68.6 + random.random_range(0.0..0.05), -149.6).unwrap(),
            radius_mm: *[0, 20_000, 400_000, 5_000_000].choose(random).unwrap(),
            media_type: format!("application/{}", "x".repeat(random.random_range(1..80))),
            ..create_metadata(random.random_range(0..1_000_000))
        };
        let mut size_bytes = if random.random_ratio(1, 20) { SIZE_BYTES } else { random.random_range(1..9000) };
        let predecessor_count = if random.random_ratio(1, 5) { random.random_range(1..9) } else { 0 };
        metadata.supersedes = samples.sample(random, predecessor_count).map(|sample| sample.envelope.id()).collect();
        metadata.supersedes.sort();
        metadata.supersedes.dedup();
        if let Some(header) =
            samples.choose(random).filter(|_| random.random_ratio(1, 15)).map(|it| it.envelope.header())
        {
            (metadata, size_bytes) = (header.metadata.clone(), header.size_bytes);
        }
        let payload = Sample::with_metadata(0, size_bytes, metadata.clone()).payload;
        let alias = Alias { stream: StreamId::new(ROBOT, random.random_range(0..3)), sequence };
        let envelope = Envelope::sign(&Header::for_payload(metadata, &payload), alias, &HashSigner(ROBOT)).unwrap();
        samples.push(Sample { envelope, payload });
    }
    samples
}

/// Returns the sorted rows of each table that follows from the records, with aliases in place of arrival numbers.
fn dump_tables(disk: &Disk) -> BTreeMap<&'static str, Vec<String>> {
    let connection = Connection::open(disk.path().join("index.sqlite")).unwrap();
    let selections = [
        "stream, sequence, address >> 32, envelope_bytes, size_bytes, id_prefix, captured_at, lat_e7, lon_e7, kind, tile,
         all_tiles, chunks, envelope FROM payloads",
        "tiles.tile, tiles.captured_at, stream, sequence, item FROM tiles LEFT JOIN payloads USING (arrival)",
        "id, stream, sequence, effective_at, predecessors, arrival IN (SELECT arrival FROM payloads) FROM successors",
        "predecessor, stream, sequence FROM corrections LEFT JOIN successors USING (arrival)",
        "packed_copies.address, stream, sequence FROM packed_copies LEFT JOIN payloads USING (arrival)",
        "number, stream, sequence FROM spare_copies LEFT JOIN payloads USING (arrival)",
        "* FROM alias_words",
        "* FROM live_streams",
        "* FROM unverified_words WHERE bits",
        "* FROM packs",
        "* FROM entries",
        "* FROM damaged_ranges",
        "packed_count, packed_footprint_bytes FROM archive_state",
        "footprint_bytes, repeat_count FROM state",
        "stream, sequence, envelope FROM headers",
        "type, name, tbl_name, sql FROM sqlite_schema",
    ];
    let dump_table = |selection| {
        let mut statement = connection.prepare(&format!("SELECT {selection}")).unwrap();
        let column_count = statement.column_count();
        let read_row = |row: &rusqlite::Row| (0..column_count).map(|index| row.get(index)).collect();
        let rows = statement.query_map([], read_row).unwrap();
        let mut rows: Vec<_> = rows.map(|row: rusqlite::Result<Vec<Value>>| format!("{:?}", row.unwrap())).collect();
        rows.sort();
        (selection, rows)
    };
    selections.into_iter().map(dump_table).collect()
}

fn build_pack<'a>(samples: impl IntoIterator<Item = &'a Sample>) -> (StoredPack, BuiltPack) {
    let built = BuiltPack::from_observations(samples.into_iter().map(|it| (it.envelope.clone(), it.payload.clone())));
    let hash = blake3::hash(&built.bytes);
    (StoredPack { hash, index_hash: hash, size_bytes: built.bytes.len() as u64 }, built)
}

/// Returns the number of packs whose rows the damaged index did not provide.
fn rebuild_with_packs(store: &Store, packs: &[(StoredPack, BuiltPack)]) -> usize {
    let mut read_count = 0;
    let add_packs = |builder: &mut IndexBuilder| {
        let preparer = builder.begin_packs()?;
        for (stored, built) in packs {
            let reused = preparer.reuse_rows(&stored.hash, |listed| listed == stored);
            read_count += usize::from(reused.is_none());
            builder.add_pack(reused.unwrap_or_else(|| preparer.prepare_rows(*stored, built.entries.clone())))?;
        }
        Ok(true)
    };
    store.rebuild_index(add_packs).unwrap();
    read_count
}

/// Stores a random part of each sample that has several chunks, and the others whole.
fn receive_samples<'a>(store: &Store, samples: impl IntoIterator<Item = &'a Sample>, seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    for sample in samples {
        let is_partial = sample.payload.len() > CHUNK_BYTES as usize && random.random();
        receive_range(store, sample, if is_partial { 0..CHUNK_BYTES } else { sample.get_range() }, Archive).unwrap();
    }
}

#[test]
fn seeded_histories_give_the_tables_of_a_rebuild_at_the_start() {
    for seed in 0..6 {
        let (mut random, disk) = (StdRng::seed_from_u64(seed), create_disk());
        let samples = generate_samples(&mut random, 160);
        let (local, later) = (&samples[..90], &samples[130..]);
        // Packs overlap each other and the local records.
        let packs = [70..100, 100..130, 80..110].map(|range| build_pack(&samples[range]));
        let store = disk.open_store();
        receive_samples(&store, local, seed);
        let deletions: AliasSet = local.sample(&mut random, 10).map(Sample::alias).collect();
        commit_transaction(&store, Transaction { to_cache: deletions.clone(), deletions, ..Default::default() })
            .unwrap();
        set_entry(&store, "old").unwrap();
        drop(store);
        // A payload that the damaged index lists is left to the scrub.
        if seed % 4 == 0 {
            disk.corrupt_byte(
                local[..10].iter().rfind(|sample| check_sample(&disk.open_store(), sample).is_ok()).unwrap(),
                0,
            );
        }
        [delete_index, mark_index_damaged][seed as usize % 2](&disk);
        let repeated: Vec<_> =
            local[10..70].iter().filter(|it| it.payload.len() < 9000 && random.random_ratio(1, 5)).collect();
        let run_station = |store: &Store| {
            receive_samples(store, later.iter().chain(repeated.iter().copied()), seed);
            receive_envelopes(store, [&create_sample(200).envelope.as_bytes()[..]]);
            set_entry(store, "new").unwrap();
        };

        let reference = copy_disk(&disk, RebuildLimits::FOREGROUND);
        let store = reference.open_store();
        store
            .adopt_packs(
                packs.iter().map(|(stored, built)| store.prepare_pack(*stored, built.entries.clone())).collect(),
            )
            .unwrap();
        run_station(&store);
        drop(store);

        let (store, state) = disk.restore_store();
        assert!(state.is_rebuilding && state.held.is_empty(), "seed {seed}");
        run_station(&store);
        rebuild_with_packs(&store, &packs);
        drop(store);

        let [(store, state), (expected_store, expected_state)] = [&disk, &reference].map(|disk| {
            let (store, mut state) = disk.restore_store();
            state.partials.sort_by_key(|partial| partial.item.alias);
            (store, state)
        });
        assert_eq!(state, expected_state, "seed {seed}");
        assert_eq!(store.read_damage_report().unwrap(), expected_store.read_damage_report().unwrap(), "seed {seed}");
        assert_eq!(store.get_used_bytes(), expected_store.get_used_bytes(), "seed {seed}");
        assert!(store.read_archive_state().unwrap().is_synchronized);
        drop((store, expected_store));
        assert_eq!(check_directory(&disk.config).unwrap(), check_directory(&reference.config).unwrap(), "seed {seed}");
        for ((selection, rows), expected) in dump_tables(&disk).into_iter().zip(dump_tables(&reference).into_values()) {
            assert_eq!(rows, expected, "seed {seed}: {selection}");
        }
        let [bytes, expected_bytes] = [&disk, &reference].map(|disk| {
            fs::read(disk.path().join(SEGMENT)).unwrap().into_iter().filter(|byte| *byte != 0).count() as f64
        });
        assert!((bytes / expected_bytes - 1.0).abs() < 0.001, "seed {seed}: {bytes} bytes, not {expected_bytes}");
    }
}

/// The steps of a rebuild in the background, during which sample 4 arrives and sample 1 does so again. It calls
/// `acknowledge` after those, and ends at the first error.
fn run_rebuild(disk: &Disk, acknowledge: impl FnOnce()) -> Result<()> {
    let (store, _) = Store::open(&disk.config)?;
    [4, 1].into_iter().try_for_each(|sequence| receive_sample(&store, &create_sample(sequence)).map(drop))?;
    set_entry(&store, "new")?;
    acknowledge();
    store.rebuild_index(|_| Ok(false))?;
    drop(store);
    Store::open(&disk.config).map(drop)
}

fn check_recovery(disk: &Disk, has_acknowledged: bool, context: &str) {
    let (store, mut state) = finish_rebuild(disk);
    state.entries.retain(|(key, _)| key != RESTORED_KEY);
    let (has_new_sample, has_new_entry) = (state.held.remove(create_alias(4)), state.entries[0].1 == "new");
    assert!(!has_acknowledged || has_new_sample && has_new_entry, "{context}");
    assert_eq!(state.held, create_set(0..3), "{context}");
    assert_eq!(state.partials[0].chunks.len(), 1, "{context}");
    check_samples(&store, (0..3).chain(has_new_sample.then_some(4)));
    assert_eq!(store.read_damage_report().unwrap().list_warnings(), [""; 0], "{context}");
    receive_range(&store, &create_sample(3), CHUNK_BYTES..SIZE_BYTES, Archive).unwrap();
    let payload_count = 4 + u64::from(has_new_sample);
    assert_eq!(store.scrub_payloads(u64::MAX).unwrap().verified_count, payload_count, "{context}");
    let max_bytes = payload_count * get_allocated_bytes(SIZE_BYTES) + 16_384;
    assert!(measure_disk_bytes(&disk.path().join("segments")) <= max_bytes, "{context}");
    drop(store);
    assert_eq!(check_directory(&disk.config).unwrap().problems, [""; 0], "{context}");
}

#[test]
fn a_kill_before_any_step_loses_nothing() {
    let (mut disk, (sender, images)) = (fill_disk(), mpsc::channel());
    mark_index_damaged(&disk);
    let path = disk.path().to_owned();
    disk.config.fault_injector = Arc::new(move |step| {
        let image = create_disk();
        copy_directory(&path, image.path());
        sender.send((step, image)).unwrap();
        Ok(())
    });
    let check_images = |has_acknowledged| {
        let check_image = |(step, image)| {
            check_recovery(&image, has_acknowledged, &format!("{step:?}"));
            step
        };
        images.try_iter().map(check_image).collect::<Vec<_>>()
    };
    run_rebuild(&disk, || assert!(check_images(false).len() > 10)).unwrap();
    assert!(check_images(true).contains(&DurableStep::ReplaceIndex));
}

#[test]
fn an_error_at_any_step_loses_nothing() {
    let original = fill_disk();
    mark_index_damaged(&original);
    for failing_index in 0.. {
        let (mut disk, step_count) = (copy_disk(&original, LIMITS), Arc::new(AtomicUsize::new(0)));
        let counter = step_count.clone();
        let kind = [io::ErrorKind::Other, io::ErrorKind::StorageFull][failing_index % 2];
        disk.config.fault_injector =
            Arc::new(
                move |_| {
                    if counter.fetch_add(1, Ordering::SeqCst) == failing_index { Err(kind.into()) } else { Ok(()) }
                },
            );
        let mut has_acknowledged = false;
        let result = run_rebuild(&disk, || has_acknowledged = true);
        if step_count.load(Ordering::SeqCst) <= failing_index {
            assert!(result.is_ok() && failing_index > 25);
            break;
        }
        check_recovery(&disk, has_acknowledged, &format!("step {failing_index}"));
    }
}

#[test]
fn damage_to_either_index_during_a_rebuild_loses_nothing() {
    let damages: [fn(&Disk); 5] = [
        mark_index_damaged,
        |disk| fs::remove_dir_all(disk.path().join("rebuilt")).unwrap(),
        |disk| fs::write(disk.path().join("rebuilt/index.sqlite"), [7; 9000]).unwrap(),
        |disk| repair_directory(&disk.config, false).map(drop).unwrap(),
        |disk| {
            drop(Store::open(&cairn_store::StoreConfig {
                rebuild_limits: RebuildLimits::FOREGROUND,
                ..disk.config.clone()
            }))
        },
    ];
    for (index, damage) in damages.into_iter().enumerate() {
        let disk = fill_disk();
        delete_index(&disk);
        let store = disk.open_store();
        receive_sample(&store, &create_sample(4)).unwrap();
        set_entry(&store, "new").unwrap();
        store.rebuild_index(|_| Ok(false)).unwrap();
        drop(store);
        damage(&disk);
        fs::remove_file(disk.path().join("quarantine/control-records-lost")).unwrap();
        check_recovery(&disk, true, &format!("damage {index}"));
    }
}

#[test]
fn a_repair_in_mid_rebuild_reports_only_records_that_are_missing() {
    for (is_interim_lost, is_zeroed) in [(false, false), (true, false), (true, true)] {
        let disk = fill_disk();
        delete_index(&disk);
        // The interim index lacks sample 1, so it gets a second record.
        receive_sample(&disk.open_store(), &create_sample(1)).unwrap();
        if is_interim_lost {
            delete_index(&disk);
        }
        if is_zeroed {
            zero_first_record(&disk);
        }
        let report = repair_directory(&disk.config, false).unwrap();
        let has_problem = report.problems.iter().any(|problem| problem.contains("had no intact record"));
        let actual = (has_problem, report.damage.quarantine.may_lack_records);
        assert_eq!(actual, (is_zeroed, is_zeroed), "is_interim_lost {is_interim_lost}");
    }
}

#[test]
fn the_opening_after_three_failed_merges_rebuilds_the_index_itself() {
    let disk = fill_disk();
    mark_index_damaged(&disk);
    for _ in 0..3 {
        let (store, state) = disk.restore_store();
        assert!(state.is_rebuilding);
        store.rebuild_index(|_| Ok(false)).unwrap();
        fs::remove_dir_all(disk.path().join("rebuilt")).unwrap();
    }
    assert_eq!(disk.restore_store().1.held, create_set(0..3));
}

#[test]
fn an_interim_index_never_passes_as_whole() {
    let disk = fill_disk();
    let (store, held_bytes) = (disk.open_store(), 3 * get_allocated_bytes(SIZE_BYTES));
    let capacity_bytes = store.measure_capacity().capacity_bytes;
    drop(store);
    mark_index_damaged(&disk);
    let store = disk.open_store();
    store.set_archive_synchronized(true).unwrap();
    receive_sample(&store, &create_sample(4)).unwrap();
    assert!(store.read_damage_report().unwrap().list_warnings()[0].contains("rebuilding its index"));
    let (epoch, page) =
        (store.read_epoch().unwrap(), store.list_observations(&ListingFilter::default(), 0, 9).unwrap());
    store.cancel_rebuild();
    assert!(matches!(store.rebuild_index(|_| Ok(false)), Err(StoreError::RebuildCancelled)));
    drop(store);
    assert!(check_directory(&disk.config).unwrap().problems[0].contains("rebuild"));
    assert!(!Extraction::new(disk.path()).lists_packed_payloads().unwrap());
    let store = finish_rebuild(&disk).0;
    assert!(!store.is_cursor_valid(epoch, page.next_cursor).unwrap());
    assert_eq!(store.list_observations(&ListingFilter::default(), 0, 9).unwrap().envelopes.len(), 4);
    drop(store);

    // The records that it does not list count against the quota, and a second loss of the index still misses them.
    for _ in 0..2 {
        delete_index(&disk);
        let expected_bytes = capacity_bytes - held_bytes - get_allocated_bytes(SIZE_BYTES);
        assert_eq!(disk.open_store().measure_capacity().capacity_bytes, expected_bytes);
    }
    zero_first_record(&disk);
    let (store, state) = finish_rebuild(&disk);
    assert_eq!((state.held, store.get_missing_record_count()), (create_set([1, 2, 4]), 1));
    assert!(store.read_damage_report().unwrap().quarantine.may_lack_records);
}

#[test]
fn a_new_copy_of_a_packed_payload_stays_and_a_retired_stream_shows_its_older_payloads() {
    let disk = fill_disk();
    mark_index_damaged(&disk);
    let (store, (stored, built)) = (disk.open_store(), build_pack(&[create_sample(5), create_sample(6)]));
    receive_sample(&store, &create_sample(5)).unwrap();
    let (stream, sequences) = (create_alias(5).stream, [5].iter().collect());
    let retired = vec![RetiredStream { number: 1, stream, sequences, receipts: "receipts".into() }];
    commit_transaction(&store, Transaction { retired: retired.clone(), ..Default::default() }).unwrap();
    rebuild_with_packs(&store, &[(stored, built)]);
    drop(store);
    let (store, state) = disk.restore_store();
    assert_eq!((state.held, state.changed_retired_streams), (create_set([0, 1, 2, 5, 6]), retired));
    assert_eq!((state.retired_item_count, store.read_unverified_aliases().unwrap()), (1, create_set([6])));
    assert_eq!(store.read_archive_state().unwrap().packed_count, 1);
    check_samples(&store, [5]);
    drop(store);
    assert_eq!(check_directory(&disk.config).unwrap().problems, [""; 0]);
}

#[test]
fn a_record_inside_a_payload_is_not_adopted_and_hides_no_other() {
    let disk = create_disk();
    let store = disk.open_store();
    let inner = Sample::new(9, 100);
    let carrier_header = |payload: &[u8]| Header::for_payload(create_metadata(0), payload);
    // Another store with this one's nonce provides the record that belongs at the start of the second slice.
    let filler = Sample::new(8, 3700);
    receive_samples(&store, [&filler, &inner], 0);
    drop(store);
    let mut payload = fs::read(disk.path().join(SEGMENT)).unwrap();
    assert_eq!(payload[..8], payload[4096..4104], "the second record starts the second slice");
    payload.resize(6000, 1);
    let sign_carrier =
        |payload: &[u8]| Envelope::sign(&carrier_header(payload), create_alias(0), &HashSigner(ROBOT)).unwrap();
    payload.drain(..19 + sign_carrier(&payload).as_bytes().len());
    let carrier = Sample { envelope: sign_carrier(&payload), payload };
    for name in [SEGMENT, "generation"] {
        fs::remove_file(disk.path().join(name)).unwrap();
    }
    delete_index(&disk);
    receive_samples(&disk.open_store(), [&carrier, &Sample::new(1, 100)], 0);
    let bytes = fs::read(disk.path().join(SEGMENT)).unwrap();
    assert_eq!(bytes[..8], bytes[4096..4104], "the carrier's payload has that record");
    delete_index(&disk);
    assert_eq!(finish_rebuild(&disk).1.held, create_set([0, 1]));
}

fn bind_archive(store: &Store, claim_id: &str) {
    store.bind_archive(ArchiveBinding { location: "archive".into(), claim_id: Some(claim_id.into()) }).unwrap();
}

/// Returns a closed station with 200 local payloads, and 10 verified packs of 20 each, of which the first is also local.
fn fill_tiered_disk() -> (Disk, Vec<(StoredPack, BuiltPack)>) {
    let (mut disk, samples) = (create_disk(), Vec::from_iter((0..380).map(|sequence| Sample::new(sequence, 40_000))));
    disk.config.rebuild_limits.slice_bytes = 200 << 10;
    let (store, packs) = (disk.open_store(), Vec::from_iter(samples[180..].chunks(20).map(build_pack)));
    let (sender, results) = mpsc::channel();
    for sample in &samples[..200] {
        let (mut writer, sender) =
            (store.begin_reception(sample.to_frame(sample.get_range(), Archive)).unwrap(), sender.clone());
        writer.write_bytes(&sample.payload).unwrap();
        writer.finish(move |result| sender.send(result).unwrap());
    }
    results.iter().take(200).for_each(|result| drop(result.unwrap()));
    bind_archive(&store, "first");
    store
        .adopt_packs(packs.iter().map(|(stored, built)| store.prepare_pack(*stored, built.entries.clone())).collect())
        .unwrap();
    (1..=10).for_each(|number| store.record_verification(number, 1000, None).unwrap());
    (disk, packs)
}

#[test]
fn a_damaged_page_costs_the_reading_of_only_its_payloads_and_packs() {
    let (original, packs) = fill_tiered_disk();
    let page_count = original.path().join("index.sqlite").metadata().unwrap().len() / 4096;
    let mut costs = Vec::new();
    for page in (0..page_count).step_by(5) {
        let (mut disk, read_bytes) =
            (copy_disk(&original, original.config.rebuild_limits), Arc::new(AtomicU64::new(0)));
        let file = fs::File::options().write(true).open(disk.path().join("index.sqlite")).unwrap();
        file.write_all_at(&[0x5a; 512], page * 4096).unwrap();
        mark_index_damaged(&disk);
        let counter = read_bytes.clone();
        disk.config.read_fault_injector = Some(Arc::new(move |addresses| {
            counter.fetch_add(addresses.end - addresses.start, Ordering::SeqCst);
            Ok(())
        }));
        let store = disk.open_store();
        bind_archive(&store, "first");
        read_bytes.store(0, Ordering::SeqCst);
        let read_pack_count = rebuild_with_packs(&store, &packs);
        costs.push((read_bytes.load(Ordering::SeqCst) / 40_000, read_pack_count));
        drop(store);
        let (store, state) = disk.restore_store();
        assert_eq!(state.held, create_set(0..380), "page {page}");
        assert_eq!(store.summarize_checks().unwrap().due_count as usize, read_pack_count, "page {page}");
        assert!(store.read_unverified_aliases().unwrap().len() <= 20 * read_pack_count as u64, "page {page}");
    }
    // The schema and the roots of a few tables are needed for all rows.
    let small_count =
        costs.iter().filter(|(payload_count, pack_count)| *payload_count < 50 && *pack_count <= 2).count();
    assert!(small_count + 4 >= costs.len() && costs.len() > 15, "{costs:?}");
    assert!(costs.iter().any(|(_, pack_count)| (1..=2).contains(pack_count)), "{costs:?}");
}

#[test]
fn the_damaged_index_vouches_for_no_freed_record_and_for_no_pack_in_doubt() {
    let (disk, packs) = fill_tiered_disk();
    let store = disk.open_store();
    let remove_payload = |store: &Store, sequence| {
        let deletions = create_set([sequence]);
        commit_transaction(store, Transaction { to_cache: deletions.clone(), deletions, ..Default::default() })
            .unwrap();
    };
    // The second pack lacks a row although it counts as verified, and the third is due.
    remove_payload(&store, 205);
    store.record_verification(2, 1000, None).unwrap();
    store.request_check(packs[2].0.hash, 1).unwrap();
    drop(store);
    let outdated_index = fs::read(disk.path().join("index.sqlite")).unwrap();
    remove_payload(&disk.open_store(), 7);
    fs::write(disk.path().join("index.sqlite"), outdated_index).unwrap();
    mark_index_damaged(&disk);
    for (claim_id, unverified) in [("first", 200..240), ("second", 200..380)] {
        let disk = copy_disk(&disk, disk.config.rebuild_limits);
        let store = disk.open_store();
        bind_archive(&store, claim_id);
        assert_eq!(rebuild_with_packs(&store, &packs), 1);
        drop(store);
        let (store, state) = disk.restore_store();
        assert_eq!(state.held, create_set((0..380).filter(|sequence| *sequence != 7)));
        assert_eq!(store.read_unverified_aliases().unwrap(), create_set(unverified));
    }
}

/// Only so many rows have summaries.
#[test]
fn a_large_index_has_the_summaries_of_its_rows() {
    let disk = fill_disk();
    delete_index(&disk);
    let (store, mut random) = (disk.open_store(), StdRng::seed_from_u64(1));
    let create_observation = |sequence| {
        let position =
            Position::from_degrees(random.random_range(68.0..69.0), random.random_range(-150.0..-149.0)).unwrap();
        let kind = ["thaw_hole", "note"].choose(&mut random).unwrap().to_string();
        let header =
            Header::for_payload(Metadata { position, kind, radius_mm: 0, ..create_metadata(random.random()) }, &[1]);
        let alias = Alias { stream: StreamId::new(ROBOT, random.random_range(0..3)), sequence };
        (Envelope::sign(&header, alias, &HashSigner(ROBOT)).unwrap(), vec![1])
    };
    let built = BuiltPack::from_observations((0..200_100).map(create_observation));
    rebuild_with_packs(&store, &[(build_pack([]).0, built)]);
    drop(store);
    assert_eq!(disk.restore_store().1.held.len(), 200_103);
    let connection = Connection::open(disk.path().join("index.sqlite")).unwrap();
    let expected = "SELECT (arrival + 100000) / 100001 * 100001, stream, kind, (arrival - 1) / 100001 * 100001 + 1, min(captured_at),
                           max(captured_at), min(lat_e7), max(lat_e7), min(lon_e7), max(lon_e7), min(sequence), max(sequence)
                    FROM payloads WHERE arrival <= 200002 GROUP BY 1, 2, 3";
    let sql = format!(
        "SELECT count(*), (SELECT count(*) FROM ({expected} INTERSECT SELECT * FROM summaries)) FROM summaries"
    );
    assert_eq!(connection.query_row(&sql, [], |row| row.try_into()), Ok((13, 13)));
}

#[test]
fn a_new_copy_replaces_a_corrupt_one_that_the_damaged_index_lists() {
    for is_damaged_again in [false, true] {
        let disk = fill_disk();
        disk.corrupt_byte(&create_sample(1), 5);
        mark_index_damaged(&disk);
        receive_sample(&disk.open_store(), &create_sample(1)).unwrap();
        if is_damaged_again {
            mark_index_damaged(&disk);
        }
        check_recovery(&disk, false, &format!("is_damaged_again {is_damaged_again}"));
    }
}
