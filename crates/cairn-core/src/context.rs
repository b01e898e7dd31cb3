//! The facts that every decision may read: who this node is, its configuration, and the time.

use cairn_model::Timestamp;
use cairn_model::fleet::{Fleet, NodeId, Role};

use crate::config::{NodeConfig, Tuning};
use crate::driver::{Job, JobRunner};
use crate::timer::has_elapsed;

/// Only [`crate::Node`] changes these fields. Roles and services read them.
pub struct Context {
    pub config: NodeConfig,
    pub role: Role,
    /// The time of the call in progress.
    pub now: Timestamp,
    pub started_at: Timestamp,
    pub job_runner: JobRunner,
}

impl Context {
    pub fn new(config: NodeConfig, now: Timestamp) -> Self {
        Self {
            role: config.fleet.nodes[config.id.index()].role,
            now,
            started_at: now,
            job_runner: |jobs| jobs.into_iter().for_each(|job| job()),
            config,
        }
    }

    pub fn id(&self) -> NodeId {
        self.config.id
    }

    pub fn fleet(&self) -> &Fleet {
        &self.config.fleet
    }

    pub fn tuning(&self) -> &Tuning {
        &self.config.tuning
    }

    pub fn cycle_ms(&self) -> i64 {
        self.config.fleet.cycle_ms
    }

    /// Returns whether `time` is less than `cycle_count` contact cycles from now, in either direction.
    pub fn is_within_cycles(&self, time: Timestamp, cycle_count: i64) -> bool {
        !has_elapsed(self.now, time, cycle_count * self.cycle_ms())
    }

    /// Returns `operation` of each chunk of `inputs`, computed in one job each.
    pub fn map_chunks<T: Sync, R: Send>(
        &self,
        inputs: &[T],
        chunk_length: usize,
        operation: impl Fn(&[T]) -> R + Sync,
    ) -> Vec<R> {
        let chunks = inputs.chunks(chunk_length);
        let operation = &operation;
        let mut results: Vec<_> = chunks.clone().map(|_| None).collect();
        let jobs = results.iter_mut().zip(chunks);
        (self.job_runner)(
            jobs.map(|(result, chunk)| -> Job { Box::new(move || *result = Some(operation(chunk))) }).collect(),
        );
        results.into_iter().flatten().collect()
    }
}
