use super::harness::*;
use crate::Node;
use crate::config::NodeConfig;
use crate::storage::{RestoredState, StorageClass, get_capacity_bytes, get_footprint_bytes};

#[test]
fn nearly_full_satellite_evicts_cache_ahead_of_any_offer() {
    let config = NodeConfig { storage_bytes: 20_000_000, ..create_config(SATELLITE, create_fleet()) };
    let full_count = (get_capacity_bytes(config.storage_bytes) / get_footprint_bytes(SIZE_BYTES)) as u32;
    for (class, item_count, is_eviction_expected) in [
        (StorageClass::Cache, full_count - 5, false),
        (StorageClass::Cache, full_count - 1, true),
        (StorageClass::Custody, full_count, false),
    ] {
        let mut satellite = Harness::new(SATELLITE);
        satellite.node = Node::new(config.clone(), RestoredState::default(), START);
        (0..item_count).for_each(|sequence| satellite.store_range(sequence, 0..SIZE_BYTES, class, Some(STATION)));
        satellite.advance_clock(1000);
        let evicted_count = satellite.node.get_status().counters.evicted_count;
        assert_eq!(evicted_count > 0, is_eviction_expected, "{item_count} items in {class:?}");
    }
}
