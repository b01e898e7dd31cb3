//! The schedule of the scrub, and verification ahead of it.

use cairn_model::alias::AliasSet;
use cairn_store::{PayloadReader, Store, StoreError};

use crate::handle::NodeHandle;

/// A full store is verified once in this period, and an emptier one more often, but at most once per pause.
const SCRUB_PERIOD_MS: i64 = 7 * 86_400_000;
const SCRUB_STEP_INTERVAL_MS: i64 = 60_000;
const SCRUB_CYCLE_PAUSE_MS: i64 = 1_800_000;
/// Bounds a step that is larger than the period requires. A station's quota alone would keep a core busy.
const MAX_EARLY_SCRUB_STEP_BYTES: u64 = 256 << 20;
const RETRY_ROUND_INTERVAL_MS: i64 = 10_000;

/// Reads again what the disk has failed to read.
pub async fn retry_reads_periodically(handle: NodeHandle) {
    loop {
        tokio::time::sleep(handle.reporter.clock.to_real_duration(RETRY_ROUND_INTERVAL_MS)).await;
        match handle.run_on_store(Store::retry_retained_records).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) => tracing::error!(%error, "cannot read the retained records again"),
            Err(_) => return,
        }
    }
}

pub async fn scrub_periodically(handle: NodeHandle, storage_bytes: u64) {
    let step_count = (SCRUB_PERIOD_MS / SCRUB_STEP_INTERVAL_MS) as u64;
    let min_budget_bytes = (storage_bytes / step_count).clamp(1 << 20, MAX_EARLY_SCRUB_STEP_BYTES);
    let mut delay_ms = SCRUB_STEP_INTERVAL_MS;
    loop {
        tokio::time::sleep(handle.reporter.clock.to_real_duration(delay_ms)).await;
        let budget_bytes = min_budget_bytes.max(handle.store.get_used_bytes() / step_count);
        let Ok(report) = handle.run_on_store(move |store| store.scrub_payloads(budget_bytes)).await else { return };
        let report = report.inspect_err(|error| tracing::error!(%error, "cannot scrub the store")).unwrap_or_default();
        delay_ms = if report.is_cycle_complete {
            SCRUB_CYCLE_PAUSE_MS
        } else if report.corrupt_count > 0 {
            // Damage is usually contiguous, and receipts overstate what is held until all of it is found.
            0
        } else {
            SCRUB_STEP_INTERVAL_MS
        };
    }
}

/// Reads those of `aliases` that `store` holds. The store quarantines and reports each that is corrupt.
pub fn verify_payloads(store: &Store, aliases: &AliasSet) -> Result<(), StoreError> {
    for item in store.load_items(aliases)? {
        match store.open_payload(item.alias, 0..item.size_bytes).and_then(PayloadReader::verify_range) {
            Ok(_) | Err(StoreError::NotHeld(_) | StoreError::Corrupt(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
