//! The threads on which queries and watches read the index.
//!
//! The allocator keeps memory for each thread that has used it, and the runtime's blocking threads take turns, which cost
//! a robot 4 to 8 MB after large answers. Here the thread that became idle last runs the next operation, so successive
//! queries share one. Callers bound how many operations run at once.

use std::cell::OnceCell;
use std::fmt::Display;
use std::sync::{Arc, mpsc};
use std::thread;

use axum::http::StatusCode;
use cairn_model::executor::Executor;
use parking_lot::Mutex;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::oneshot;

use super::problem::{ApiError, ApiResult};
use crate::process::API_THREAD_NAME;

/// Of one query: its own, and its helpers.
const THREAD_COUNT: usize = 4;

type Job = Box<dyn FnOnce() + Send>;

/// A thread ends when its sender is dropped: with this value, or by a job that panics.
#[derive(Default)]
pub struct QueryThreads {
    idle_senders: Arc<Mutex<Vec<mpsc::Sender<Job>>>>,
}

impl QueryThreads {
    /// Runs `operation`, which may block, on an idle thread or on a new one.
    pub async fn run_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce() -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let idle_sender = self.idle_senders.lock().pop();
        let job_sender = match idle_sender {
            Some(job_sender) => job_sender,
            None => spawn_thread().map_err(convert_spawn_error)?,
        };
        let (result_sender, result_receiver) = oneshot::channel();
        let idle_senders = self.idle_senders.clone();
        let own_sender = job_sender.clone();
        let job = move || {
            let result = operation();
            // The thread is idle before the client can send its next request.
            idle_senders.lock().push(own_sender);
            let _ = result_sender.send(result);
        };
        job_sender.send(Box::new(job)).expect("a thread runs while it has a sender");
        result_receiver
            .await
            .map_err(|_| ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, "the query panicked; see the node's log"))?
    }
}

/// Runs `main_operation` on this thread, and meanwhile `helper_operation` on one of this thread's helpers.
/// `main_operation` may call this function again. Neither may wait for the other, because they may run in turn.
pub fn run_in_parallel<M, H: Send>(
    main_operation: impl FnOnce() -> M,
    helper_operation: impl FnOnce() -> H + Send,
) -> ApiResult<(M, H)> {
    run_with_helpers(|pool| {
        let mut helper_result = None;
        let main_result = pool.in_place_scope(|scope| {
            scope.spawn(|_| helper_result = Some(helper_operation()));
            main_operation()
        });
        (main_result, helper_result.expect("the scope has waited for the helper"))
    })
}

/// Runs three operations that wait for each other: `first` on this thread, and the others on a helper each.
pub fn run_pipeline<T>(
    first: impl FnOnce() -> T,
    second: impl FnOnce() + Send,
    third: impl FnOnce() + Send,
) -> ApiResult<T> {
    run_with_helpers(|pool| {
        pool.in_place_scope(|scope| {
            scope.spawn(|_| second());
            scope.spawn(|_| third());
            first()
        })
    })
}

/// A query's thread and its helpers. Unlike the functions of this module, its methods also work on a helper.
#[derive(Clone, Copy)]
pub struct Helpers(());

impl Helpers {
    /// Only this thread and its helpers may use the result.
    pub fn start() -> ApiResult<Self> {
        run_with_helpers(|_| Self(()))
    }

    /// As [`run_in_parallel`].
    pub fn join<M: Send, H: Send>(self, main: impl FnOnce() -> M + Send, helper: impl FnOnce() -> H + Send) -> (M, H) {
        rayon::join(main, helper)
    }
}

impl Executor for Helpers {
    fn count_threads(&self) -> usize {
        THREAD_COUNT
    }

    fn map_tasks<I: Send, O: Send>(&self, tasks: Vec<I>, operation: impl Fn(I) -> O + Send + Sync) -> Vec<O> {
        tasks.into_par_iter().with_max_len(1).map(operation).collect()
    }
}

/// Drops `value` on one of this thread's helpers, without waiting. A robot unmaps each large allocation that it frees.
pub fn drop_on_helper(value: impl Send + 'static) -> ApiResult<()> {
    run_with_helpers(|pool| pool.spawn(move || drop(value)))
}

fn run_with_helpers<T>(operation: impl FnOnce(&ThreadPool) -> T) -> ApiResult<T> {
    thread_local! {
        /// Each query thread has its own, so that no query waits for another.
        static HELPERS: OnceCell<ThreadPool> = const { OnceCell::new() };
    }
    HELPERS.with(|helpers| {
        let pool = match helpers.get() {
            Some(pool) => pool,
            None => {
                // As a member of the pool, this thread runs an operation itself rather than wait for a helper to start it.
                let builder = ThreadPoolBuilder::new()
                    .use_current_thread()
                    .num_threads(THREAD_COUNT)
                    .thread_name(|_| API_THREAD_NAME.into());
                let pool = builder.build().map_err(convert_spawn_error)?;
                helpers.get_or_init(|| pool)
            }
        };
        Ok(operation(pool))
    })
}

fn convert_spawn_error(error: impl Display) -> ApiError {
    ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, format!("cannot start a thread for the query: {error}"))
}

fn spawn_thread() -> std::io::Result<mpsc::Sender<Job>> {
    let (sender, receiver) = mpsc::channel::<Job>();
    thread::Builder::new().name(API_THREAD_NAME.into()).spawn(move || receiver.into_iter().for_each(|job| job()))?;
    Ok(sender)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn successive_operations_share_a_thread_and_a_panic_fails_only_its_own() {
        let threads = QueryThreads::default();
        let get_thread_id = async || threads.run_operation(|| Ok(thread::current().id())).await.ok().unwrap();
        let first_id = get_thread_id().await;
        assert_eq!(get_thread_id().await, first_id);
        assert!(threads.run_operation::<()>(|| panic!("a planted panic")).await.is_err());
        assert_ne!(get_thread_id().await, first_id);
    }

    #[tokio::test]
    async fn parallel_operations_overlap_and_a_panic_of_the_helper_fails_the_query() {
        let (sender, receiver) = mpsc::sync_channel(0);
        assert_eq!(run_in_parallel(|| receiver.recv(), || sender.send(1)).ok(), Some((Ok(1), Ok(()))));
        let operation = || run_in_parallel::<(), ()>(|| (), || panic!("a planted panic"));
        assert!(QueryThreads::default().run_operation(operation).await.is_err());
    }
}
