//! Divides the reads of a query of runs between its threads.

use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::clock::is_in_future;
use cairn_model::fleet::Retractions;
use cairn_model::item_run::{BucketReader, DirectCorrections, RunQuery, RunSurvey};
use cairn_model::ranking::CorrectionGraph;
use cairn_store::{Holding, RunPages, RunScan, RunSource, SharedSnapshot, StoreError, StoredCorrection};
use parking_lot::Mutex;

use super::convert_corrections;
use crate::api::problem::ApiResult;
use crate::api::query_threads::{THREAD_COUNT, map_in_parallel};

pub struct RunThreads<'a, 'b> {
    pub run_query: &'a RunQuery<'a>,
    pub source: &'a RunSource<'a, SharedSnapshot<'b>>,
    pub retractions: &'a Retractions,
    pub now: Timestamp,
}

impl<'a, 'b> RunThreads<'a, 'b> {
    /// Returns the output of `operation` for each of `tasks`, in order.
    pub fn run_tasks<I: Send, O: Send>(
        &self,
        tasks: impl IntoIterator<Item = I>,
        operation: impl Fn(&mut BucketReader<'a, RunPages<SharedSnapshot<'b>>>, I) -> Result<O, StoreError> + Sync,
    ) -> ApiResult<Vec<O>> {
        let tasks = Vec::from_iter(tasks);
        let (thread_count, queue) = (tasks.len().min(THREAD_COUNT), Mutex::new(tasks.into_iter().enumerate()));
        let run_worker = |(): &mut ()| {
            self.source.read_pages(|pages| {
                let mut reader = BucketReader::new(self.run_query, pages);
                let tasks = std::iter::from_fn(|| queue.lock().next());
                tasks.map(|(index, task)| Ok((index, operation(&mut reader, task)?))).collect::<Result<Vec<_>, _>>()
            })
        };
        let mut outputs = Vec::new();
        for worker_outputs in map_in_parallel(&mut vec![(); thread_count], run_worker)? {
            outputs.extend(worker_outputs?);
        }
        outputs.sort_by_key(|(index, _)| *index);
        Ok(outputs.into_iter().map(|(_, output)| output).collect())
    }

    /// Returns the effective corrections of `id_prefixes`, sorted.
    pub fn find_corrections(&self, id_prefixes: Vec<u64>) -> Result<Vec<StoredCorrection>, StoreError> {
        let mut corrections = self.source.find_corrections(id_prefixes, self.retractions)?;
        corrections.retain(|correction| correction.is_effective(self.now));
        Ok(corrections)
    }

    /// Returns the survey of each run, and the corrections of all matches.
    pub fn survey_runs(&self, run_scan: &RunScan) -> ApiResult<(Vec<RunSurvey<'a>>, Arc<CorrectionGraph>)> {
        let surveys = self.run_tasks(self.run_query.list_runs(), |reader, index| reader.survey_run(index))?;
        let effective = run_scan.scan.corrections.iter().filter(|correction| correction.is_effective(self.now));
        let held = run_scan.items.iter().filter(|scanned| scanned.holding == Holding::Payload).map(|it| &it.item);
        let held = held.filter(|item| item.kind.is_some() && !is_in_future(item.captured_at, self.now));
        let direct = DirectCorrections {
            corrections: convert_corrections(&Vec::from_iter(effective.copied())),
            predecessors: run_scan.predecessors.clone(),
            held_ids: held.map(|item| item.id_prefix).collect(),
        };
        let find_corrections = |ids| self.find_corrections(ids).map(|corrections| convert_corrections(&corrections));
        let corrections = self.run_query.resolve_corrections(&surveys, direct, find_corrections)?;
        Ok((surveys, corrections))
    }
}
