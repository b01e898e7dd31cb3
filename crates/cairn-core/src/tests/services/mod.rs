//! Tests of single services. None of them builds a `Node`.

mod admission;
mod beam;
mod delivery;
mod intents;
mod link;
mod persistence;
mod records;

use cairn_model::fleet::NodeId;
use cairn_model::storage::{StorageClass, get_allocated_bytes};

use super::harness::*;
use crate::context::Context;
use crate::inventory::{Inventory, StoredRange};

fn create_context(id: NodeId) -> Context {
    Context::new(create_config(id, create_fleet()), START)
}

/// Returns an inventory with space for `capacity_count` items, which holds item `index` up to the given offset and in the
/// given class for each `index` of `contents`.
fn create_inventory(context: &Context, capacity_count: u64, contents: &[(u32, StorageClass)]) -> Inventory {
    let mut inventory =
        Inventory::restore(context, capacity_count * get_allocated_bytes(SIZE_BYTES), Default::default());
    for (sequence, &(end, class)) in (0..).zip(contents) {
        let stored = StoredRange {
            item: create_item(sequence),
            range: 0..end,
            is_complete: end == SIZE_BYTES,
            class,
            sender: None,
        };
        inventory.commit_range(&stored, context.fleet(), context.now);
    }
    inventory
}
