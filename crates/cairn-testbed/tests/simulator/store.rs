//! The simulated store against the contract in `cairn_model::storage`.

use std::sync::Arc;

use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::item::{CHUNK_BYTES, Item};
use cairn_model::storage::StorageClass::{Cache, Custody};
use cairn_model::storage::{RestoredState, Transaction};
use cairn_testbed::simulator::catalog::Catalog;
use cairn_testbed::simulator::store::{SimulatedStore, WriteOutcome};

use crate::fixture::*;

const SIZE_BYTES: u32 = 3 * CHUNK_BYTES + 10;
/// Has room for one payload.
const STORAGE_BYTES: u64 = 400_000;

fn build_catalog() -> (Catalog, [Arc<Item>; 2]) {
    let catalog = Catalog::new(1, 2, RESOLUTION);
    let items = [0, 1].map(|index| {
        let alias = Alias { stream: StreamId::new(SCOUT, 7), sequence: index };
        catalog.register_item(index, &build_observation(index, SIZE_BYTES), alias, 0).unwrap()
    });
    (catalog, items)
}

#[test]
fn ranges_assemble_in_custody_if_any_of_them_was() {
    let (catalog, [item, _]) = build_catalog();
    let (mut store, aliases) = (SimulatedStore::new(&catalog, STORAGE_BYTES), AliasSet::from_iter([item.alias]));
    let outcome = store.write_range(&item, &(CHUNK_BYTES..SIZE_BYTES), Custody);
    assert_eq!(outcome, Some(WriteOutcome { is_complete: false, duplicate_bytes: 0 }));
    assert_eq!(store.load_items(&aliases), []);
    assert_eq!(store.restore_state(true).partials[0].chunks, (1..4).collect());

    let outcome = store.write_range(&item, &(0..2 * CHUNK_BYTES), Cache);
    assert_eq!(outcome, Some(WriteOutcome { is_complete: true, duplicate_bytes: CHUNK_BYTES }));
    let state = store.restore_state(true);
    assert_eq!((state.custody, state.items, state.partials), (aliases, vec![item], vec![]));
}

#[test]
fn quota_is_freed_only_by_deleting_cache() {
    let (catalog, [first, second]) = build_catalog();
    let (mut store, aliases) = (SimulatedStore::new(&catalog, STORAGE_BYTES), AliasSet::from_iter([first.alias]));
    store.write_range(&first, &(0..SIZE_BYTES), Custody).unwrap();
    let before = store.restore_state(true);
    let deletion = Transaction {
        entries: vec![("key".into(), Some("value".into()))],
        deletions: aliases.clone(),
        ..Default::default()
    };
    assert_eq!(store.write_range(&second, &(0..CHUNK_BYTES), Cache), None);
    assert_eq!(store.commit_transaction(deletion.clone()), None);
    assert_eq!(store.restore_state(true), before);

    assert_eq!(store.commit_transaction(Transaction { to_cache: aliases, ..deletion }).unwrap().deleted, [0]);
    let entries = vec![("key".into(), "value".into())];
    assert_eq!(store.restore_state(true), RestoredState { entries, ..Default::default() });
    assert!(store.write_range(&second, &(0..SIZE_BYTES), Cache).is_some());
}
