//! Divides the reads of a query of runs between its threads.

use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::clock::is_in_future;
use cairn_model::executor::Executor;
use cairn_model::fleet::Retractions;
use cairn_model::item_run::{DirectCorrections, PoolReader, Pruner, ReaderPool, RunQuery, RunSurvey};
use cairn_model::ranking::CorrectionGraph;
use cairn_store::{Holding, RunScan, RunSource, SharedSnapshot, StoreError, StoredCorrection};
use parking_lot::Mutex;

use super::convert_corrections;
use crate::api::query_threads::Helpers;

pub struct RunThreads<'a, 'b> {
    pub run_query: &'a RunQuery<'a>,
    pub source: &'a RunSource<'a, SharedSnapshot<'b>>,
    pub retractions: &'a Retractions,
    pub now: Timestamp,
    pub helpers: Helpers,
}

impl<'a> ReaderPool<'a> for RunThreads<'a, '_> {
    type Error = StoreError;

    fn get_executor(&self) -> &impl Executor {
        &self.helpers
    }

    fn read_runs<I: Send, O: Send>(
        &self,
        tasks: Vec<I>,
        operation: impl Fn(&mut PoolReader<'a, '_, StoreError>, I) -> Result<O, StoreError> + Send + Sync,
    ) -> Result<Vec<O>, StoreError> {
        let workers = vec![(); tasks.len().min(self.helpers.count_threads())];
        let queue = Mutex::new(tasks.into_iter().enumerate());
        let run_worker = |()| {
            let Some(first_task) = queue.lock().next() else { return Ok(Vec::new()) };
            self.source.read_buckets(self.run_query, |reader| {
                let tasks = std::iter::once(first_task).chain(std::iter::from_fn(|| queue.lock().next()));
                tasks.map(|(index, task)| Ok((index, operation(reader, task)?))).collect::<Result<Vec<_>, _>>()
            })
        };
        let mut outputs = Vec::new();
        for worker_outputs in self.helpers.map_tasks(workers, run_worker) {
            outputs.extend(worker_outputs?);
        }
        outputs.sort_by_key(|(index, _)| *index);
        Ok(outputs.into_iter().map(|(_, output)| output).collect())
    }
}

impl<'a> RunThreads<'a, '_> {
    /// Returns the output of `operation` for each of `pruners`, in order. Each may use all threads.
    pub fn map_pruners<'p, O: Send>(
        &self,
        pruners: impl IntoIterator<Item = &'p mut Pruner<'a>>,
        operation: impl Fn(&mut Pruner<'a>) -> Result<O, StoreError> + Send + Sync,
    ) -> Result<Vec<O>, StoreError>
    where
        'a: 'p,
    {
        self.helpers.map_tasks(pruners.into_iter().collect(), operation).into_iter().collect()
    }

    /// Returns the effective corrections of `id_prefixes`, sorted.
    pub fn find_corrections(&self, id_prefixes: Vec<u64>) -> Result<Vec<StoredCorrection>, StoreError> {
        let mut corrections = self.source.find_corrections(id_prefixes, self.retractions)?;
        corrections.retain(|correction| correction.is_effective(self.now));
        Ok(corrections)
    }

    /// Returns the survey of each run, and the corrections of all matches.
    pub fn survey_runs(&self, run_scan: &RunScan) -> Result<(Vec<RunSurvey<'a>>, Arc<CorrectionGraph>), StoreError> {
        let surveys = self.read_runs(self.run_query.list_runs(), |reader, index| reader.survey_run(index))?;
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
