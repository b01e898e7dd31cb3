//! Runs the store operations of slow links in batches.
//!
//! A tick of the packet loop ends with dozens of chunks to read or write. With a blocking thread for each, the switches
//! between threads would cost half as much as the operations. So one thread runs them in turn, and their tasks resume together.
//! An operation may block for long, on a stalled disk or an object store. While operations wait, each [`MAX_WAIT`] therefore
//! adds a thread.
//!
//! Reads go first: a link's read-ahead lasts a tenth of a second, and its receive window about one.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cairn_store::Store;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::handle::{NodeError, NodeHandle};

const MAX_WAIT: Duration = Duration::from_millis(8);
/// A link with more bytes per real second has operations that are too large, or too many, to wait for others.
pub const MAX_BATCHED_RATE: f64 = 1.25e6;

/// A write that has waited this long goes before the reads.
const MAX_WRITE_WAIT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub enum Access {
    Read,
    Write,
}

/// Passes the result of an operation to its task.
type Completion = Box<dyn FnOnce() + Send>;
type Operation = Box<dyn FnOnce(&Store) -> Completion + Send>;

#[derive(Default)]
struct State {
    /// By [`Access`], each with the time of its submission.
    operations: [VecDeque<(Instant, Operation)>; 2],
    completions: Vec<Completion>,
    /// Whether a batch waits for a thread. A second one would not start sooner.
    is_batch_pending: bool,
}

impl State {
    fn pop_operation(&mut self, now: Instant) -> Option<Operation> {
        let [reads, writes] = &mut self.operations;
        let overdue_write = writes.pop_front_if(|(submitted_at, _)| now >= *submitted_at + MAX_WRITE_WAIT);
        overdue_write.or_else(|| reads.pop_front()).or_else(|| writes.pop_front()).map(|(_, operation)| operation)
    }
}

#[derive(Default)]
pub struct StoreQueue {
    state: Mutex<State>,
    submission: Notify,
}

impl StoreQueue {
    /// As [`NodeHandle::run_on_store`], for a link with `rate`. Needs [`Self::dispatch_batches`].
    pub async fn run_operation<T: Send + 'static>(
        &self,
        handle: &NodeHandle,
        access: Access,
        rate: f64,
        operation: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> Result<T, NodeError> {
        if rate > MAX_BATCHED_RATE {
            return handle.run_on_store(operation).await;
        }
        let (sender, receiver) = oneshot::channel();
        let operation: Operation = Box::new(move |store| {
            let result = operation(store);
            // The result of a cancelled task may access the disk when it is dropped, which only this thread may.
            if sender.is_closed() { Box::new(|| ()) } else { Box::new(move || drop(sender.send(result))) }
        });
        self.state.lock().operations[access as usize].push_back((Instant::now(), operation));
        self.submission.notify_one();
        receiver.await.map_err(|_| NodeError::Stopping)
    }

    /// Never returns.
    pub async fn dispatch_batches(self: Arc<Self>, store: Store) {
        loop {
            if self.state.lock().operations.iter().all(VecDeque::is_empty) {
                self.submission.notified().await;
                continue;
            }
            if std::mem::replace(&mut self.state.lock().is_batch_pending, true) {
                tokio::time::sleep(MAX_WAIT).await;
                continue;
            }
            let (queue, store, deadline) = (self.clone(), store.clone(), Instant::now() + MAX_WAIT);
            let batch = tokio::task::spawn_blocking(move || queue.run_batch(&store, deadline));
            let _ = tokio::time::timeout_at(deadline.into(), batch).await;
            let completions = std::mem::take(&mut self.state.lock().completions);
            completions.into_iter().for_each(|complete| complete());
        }
    }

    /// Runs operations until none waits. The dispatcher collects the completions by `deadline`, and later ones run here.
    fn run_batch(&self, store: &Store, deadline: Instant) {
        self.state.lock().is_batch_pending = false;
        loop {
            let Some(operation) = self.state.lock().pop_operation(Instant::now()) else { return };
            let complete = operation(store);
            let mut state = self.state.lock();
            if Instant::now() < deadline {
                state.completions.push(complete);
            } else {
                drop(state);
                complete();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_precede_writes_that_are_not_overdue() {
        for (wait, expected_counts) in [(Duration::ZERO, [0, 1]), (MAX_WRITE_WAIT, [1, 0])] {
            let (mut state, now) = (State::default(), Instant::now());
            state.operations.iter_mut().for_each(|queue| queue.push_back((now, Box::new(|_| Box::new(|| ())))));
            assert!(state.pop_operation(now + wait).is_some());
            assert_eq!(state.operations.each_ref().map(VecDeque::len), expected_counts);
        }
    }
}
