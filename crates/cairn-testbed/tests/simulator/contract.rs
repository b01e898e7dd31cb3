//! The same operations on the real and the simulated store, with a crash before each of the real store's durable steps.

#[path = "../../../cairn-store/tests/store/support.rs"]
mod support;

use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::{ByteRange, CHUNK_BYTES};
use cairn_model::storage::{RestoredState, RetiredStream, StorageClass, Transaction};
use cairn_model::transfer::TransferClass;
use cairn_store::Store;
use cairn_testbed::simulator::catalog::Catalog;
use cairn_testbed::simulator::store::{SimulatedStore, WriteOutcome};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::support::*;
use crate::fixture::{RESOLUTION, build_observation};

const SAMPLE_COUNT: u32 = 3;
const SIZE_BYTES: u32 = 2 * CHUNK_BYTES + 700;
const STORAGE_BYTES: u64 = 4 << 20;

#[derive(Debug)]
enum Operation {
    Put(u32),
    Receive(u32, ByteRange, TransferClass),
    Commit(Transaction),
}

#[derive(Debug, PartialEq)]
enum Outcome {
    Written(Option<WriteOutcome>),
    Committed(bool),
}

fn generate_operation(model: &SimulatedStore, role: Role, random: &mut ChaCha8Rng) -> Operation {
    let (sequence, first_chunk) = (random.random_range(0..SAMPLE_COUNT), random.random_range(0..3));
    let end = (random.random_range(first_chunk + 1..=3) * CHUNK_BYTES).min(SIZE_BYTES);
    let is_new = model.count_held_bytes(sequence, &(0..SIZE_BYTES)) == 0;
    match random.random_range(0..5) {
        0 if role == Role::Robot && is_new => Operation::Put(sequence),
        0 | 1 => Operation::Receive(sequence, first_chunk * CHUNK_BYTES..end, TransferClass::Delivery),
        2 => Operation::Receive(sequence, first_chunk * CHUNK_BYTES..end, TransferClass::Archive),
        _ => {
            let value = random.random_bool(0.7).then(|| end.to_string().into());
            // A station's state machine reclassifies and deletes only partial payloads.
            let movable =
                (0..SAMPLE_COUNT).filter(|index| role != Role::Station || !model.list_intact().contains(*index));
            let [to_cache, to_custody, deletions] =
                [0.5, 0.2, 0.3].map(|share| create_set(movable.clone().filter(|_| random.random_bool(share))));
            let stream = create_alias(0).stream;
            let sequences = model.list_intact().iter().collect();
            let retired = RetiredStream { number: 0, stream, sequences, receipts: end.to_string().into() };
            let is_retiring = role == Role::Station && !retired.sequences.is_empty() && random.random_bool(0.5);
            Operation::Commit(Transaction {
                acknowledged_losses: create_set([]),
                revived: if role == Role::Station && first_chunk == 0 { vec![stream] } else { Vec::new() },
                retired: if is_retiring { vec![retired] } else { Vec::new() },
                entries: vec![(sequence.to_string().into(), value)],
                to_cache,
                to_custody,
                deletions,
            })
        }
    }
}

fn apply_to_real(store: &Store, operation: &Operation) -> Outcome {
    let result = match operation {
        Operation::Put(sequence) => put_sample(store, &Sample::new(*sequence, SIZE_BYTES)),
        Operation::Receive(sequence, range, class) => {
            receive_range(store, &Sample::new(*sequence, SIZE_BYTES), range.clone(), *class)
        }
        Operation::Commit(transaction) => {
            return Outcome::Committed(commit_transaction(store, transaction.clone()).is_ok());
        }
    };
    let stored = result.ok();
    Outcome::Written(
        stored.map(|stored| WriteOutcome { is_complete: stored.is_complete, duplicate_bytes: stored.duplicate_bytes }),
    )
}

fn apply_to_simulated(model: &mut SimulatedStore, catalog: &Catalog, role: Role, operation: &Operation) -> Outcome {
    let (sequence, range, class) = match operation {
        Operation::Put(sequence) => (sequence, &(0..SIZE_BYTES), StorageClass::Custody),
        Operation::Receive(sequence, range, class) => (sequence, range, class.get_storage_class(role)),
        Operation::Commit(transaction) => {
            return Outcome::Committed(model.commit_transaction(transaction.clone()).is_some());
        }
    };
    Outcome::Written(model.write_range(catalog.get_item(*sequence), range, class))
}

/// Opens the store on `disk`, verifies its payloads, and returns its state with the items of `catalog`.
fn restore_real(disk: &Disk, catalog: &Catalog) -> RestoredState {
    let (store, mut state) = disk.restore_store();
    state.held.iter().for_each(|alias| check_sample(&store, &Sample::new(alias.sequence, SIZE_BYTES)).unwrap());
    for item in state.items.iter_mut().chain(state.partials.iter_mut().map(|partial| &mut partial.item)) {
        *item = catalog.get_item(item.alias.sequence).clone();
    }
    state.items.sort_by_key(|item| item.alias);
    state.partials.sort_by_key(|partial| partial.item.alias);
    state
}

fn check_contract(node: NodeId, seed: u64, operation_count: usize, injects_crashes: bool) {
    let catalog = Catalog::new(1, SAMPLE_COUNT as usize, RESOLUTION);
    for index in 0..SAMPLE_COUNT {
        catalog.register_item(index, &build_observation(index, SIZE_BYTES), create_alias(index), 0).unwrap();
    }
    let (mut disk, mut model) = (Disk::with_quota(node, STORAGE_BYTES), SimulatedStore::new(&catalog, STORAGE_BYTES));
    let (role, mut random) = (disk.config.fleet.nodes[node.index()].role, ChaCha8Rng::seed_from_u64(seed));
    let images = injects_crashes.then(|| record_crash_images(&mut disk));
    let (store, mut crash_count) = (disk.open_store(), 0);
    for index in 0..operation_count {
        let (operation, before) = (generate_operation(&model, role, &mut random), model.clone());
        let context = format!("{role:?}, seed {seed}, operation {index}: {operation:?}");
        assert_eq!(
            apply_to_real(&store, &operation),
            apply_to_simulated(&mut model, &catalog, role, &operation),
            "{context}"
        );
        let expected = [&before, &model].map(|model| model.restore_state(role != Role::Station));
        for (step, image) in images.iter().flat_map(|images| images.try_iter()) {
            crash_count += 1;
            let state = restore_real(&image, &catalog);
            assert!(
                expected.contains(&state),
                "{context}: a crash before {step:?} left {state:?}, not one of {expected:?}"
            );
        }
    }
    assert_eq!(crash_count >= 6 * operation_count, injects_crashes, "crash_count {crash_count}");
    drop(store);
    assert_eq!(restore_real(&disk, &catalog), model.restore_state(role != Role::Station), "{role:?}, seed {seed}");
}

#[test]
fn both_stores_give_the_same_results_and_state() {
    for (seed, node) in (0..30).zip([ROBOT, SATELLITE, STATION].into_iter().cycle()) {
        check_contract(node, seed, 30, false);
    }
}

#[test]
fn a_crash_of_the_real_store_leaves_a_state_that_the_simulated_one_can_leave() {
    for (seed, node) in (100..).zip([ROBOT, SATELLITE, STATION]) {
        check_contract(node, seed, 16, true);
    }
}
