//! The scans of a long history that a change can make redundant or list again, and those that decide whether it does.

use cairn_model::executor::{Executor, SerialExecutor};
use cairn_model::item::Item;
use cairn_model::item_run::{PoolReader, Pruner, ReaderPool, RunQuery};
use cairn_model::ranking::Query;
use cairn_model::value::KindId;
use rusqlite::Connection;
use rustc_hash::FxHashSet;

use super::ChangeRequest;
use super::neighbourhood::Neighbourhood;
use crate::area_scan::ScanFilter;
use crate::error::{Result, StoreError};
use crate::index::runs::list_payload_rows;
use crate::index::tiles::Holding;
use crate::runs::{RunScan, RunSource};
use crate::store::Store;

/// Returns the id prefix and the neighbourhood of each scan that may be visible at the cursor or now. Every other one is
/// hidden in both states by some of these that are not among `changed_ids`.
pub fn list_essential_scans(
    store: &Store,
    snapshot: &Connection,
    request: ChangeRequest,
    changed_ids: &FxHashSet<u64>,
) -> Result<Vec<(u64, Neighbourhood)>> {
    let ChangeRequest { watched, query, fleet, deleted_payloads, times, .. } = request;
    let filter = ScanFilter {
        captured_since: query.since,
        model: Some(&fleet.model),
        kinds: query.kinds.as_deref(),
        retractions: Some(&fleet.retractions),
        deleted_payloads: Some(deleted_payloads),
        max_sealed_row_count: None,
    };
    let mut changed_rows = Vec::new();
    for id_prefix in changed_ids {
        changed_rows.extend(list_payload_rows(snapshot, *id_prefix)?);
    }
    let (RunScan { items, reached_region, headers, .. }, source) =
        store.open_runs(snapshot, &watched.area, filter, &changed_rows, &|_| true, |reader, keys| {
            keys.into_iter().map(|key| reader.read_key(key)).collect()
        })?;
    let is_scan = |kind| fleet.model.get_kind(kind).is_some_and(|kind| !kind.is_distinct);
    let describe_scan = |item: &Item, radius_m| {
        (item.id_prefix, Neighbourhood::new(item.kind, item.position, radius_m, fleet.model.resolution))
    };
    let payloads = items.iter().filter(|scanned| scanned.holding == Holding::Payload && is_scan(scanned.item.kind));
    let mut scans =
        Vec::from_iter(payloads.map(|scanned| describe_scan(&scanned.item, scanned.get_footprint().radius_m)));
    let kinds = (0..fleet.model.kinds.len() as u8).map(KindId);
    let kinds = Some(kinds.filter(|kind| is_scan(Some(*kind)) && query.includes_kind(Some(*kind))).collect());
    let query = Query { kinds, ..query.clone() };
    let run_query = RunQuery::new((&watched.area, &reached_region), fleet, &query, times[0].min(times[1]), headers)
        .with_uncertain_ids(changed_ids);
    let pool = SerialPool { run_query: &run_query, source: &source };
    let surveys = pool.read_runs(run_query.list_runs(), |reader, index| reader.survey_run(index))?;
    for mut pruner in Pruner::create_all(&run_query, &surveys) {
        let selected = pruner.select_essentials(&pool)?.items;
        scans.extend(selected.iter().map(|it| describe_scan(&it.item, it.get_footprint().radius_m)));
    }
    Ok(scans)
}

/// All watches together take one core.
struct SerialPool<'a> {
    run_query: &'a RunQuery<'a>,
    source: &'a RunSource<'a, Connection>,
}

impl<'a> ReaderPool<'a> for SerialPool<'a> {
    type Error = StoreError;

    fn get_executor(&self) -> &impl Executor {
        &SerialExecutor::UNDIVIDED
    }

    fn read_runs<I: Send, O: Send>(
        &self,
        tasks: Vec<I>,
        operation: impl Fn(&mut PoolReader<'a, '_, StoreError>, I) -> Result<O> + Send + Sync,
    ) -> Result<Vec<O>> {
        self.source
            .read_buckets(self.run_query, |reader| tasks.into_iter().map(|task| operation(reader, task)).collect())
    }
}
