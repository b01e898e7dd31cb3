//! Limits on requests in progress. Queries, scans and watches are counted apart, so that none can starve another.
//!
//! A query starts among the cheap ones, and moves to the costly ones once it has done more work than a cheap one does. If
//! those have no room, it stops, waits there and starts again. So a cheap query waits only for others that are cheap so far.
//!
//! No request is counted while it waits for its client, so puts have no limit here; `connections` bounds them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::http::StatusCode;
use cairn_store::StoreError;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::connections::Connection;
use super::problem::{ApiError, ApiResult};
use super::query_threads::QueryThreads;

/// The work of a cheap query, in rows of the index. This much takes about 0.1 s.
pub const MAX_CHEAP_ROW_COUNT: usize = 100_000;

pub struct Limit {
    description: &'static str,
    max_admitted_count: usize,
    /// Running or waiting.
    admitted: Arc<Semaphore>,
    running: Arc<Semaphore>,
}

impl Limit {
    fn new(description: &'static str, max_admitted_count: usize, max_running_count: usize) -> Self {
        let [admitted, running] = [max_admitted_count, max_running_count].map(Semaphore::new).map(Arc::new);
        Self { description, max_admitted_count, admitted, running }
    }

    /// Refuses at once, or waits until the request may run. It counts until the result is dropped.
    pub async fn admit_request(&self) -> ApiResult<[OwnedSemaphorePermit; 2]> {
        Ok([self.try_admit()?, self.acquire_running_permit().await])
    }

    /// Counts a request as in progress until the result is dropped. Its work needs [`Self::wait_until_running`] too.
    pub fn try_admit(&self) -> ApiResult<OwnedSemaphorePermit> {
        let Self { description, max_admitted_count, admitted, .. } = self;
        admitted.clone().try_acquire_owned().map_err(|_| {
            let detail = format!("the limit of {max_admitted_count} {description} in progress is reached; retry later");
            ApiError::new(StatusCode::TOO_MANY_REQUESTS, detail)
        })
    }

    /// Fails if the request has to wait and its client has probably gone away, so that it delays no other.
    pub async fn wait_until_running(&self, connection: &Connection) -> ApiResult<OwnedSemaphorePermit> {
        tokio::select! {
            biased;
            permit = self.acquire_running_permit() => Ok(permit),
            () = connection.wait_for_end_of_input() => {
                let detail = format!("the client closed its connection while waiting for other {}", self.description);
                Err(ApiError::new(StatusCode::TOO_MANY_REQUESTS, detail))
            }
        }
    }

    async fn acquire_running_permit(&self) -> OwnedSemaphorePermit {
        self.running.clone().acquire_owned().await.expect("the semaphore is never closed")
    }
}

/// Counts the work of one query.
#[derive(Default)]
pub struct WorkMeter {
    row_count: AtomicUsize,
    lane: Mutex<Lane>,
}

#[derive(Default)]
enum Lane {
    /// The caller bounds how many such operations run.
    #[default]
    Unlimited,
    Cheap {
        _permit: OwnedSemaphorePermit,
        costly_permits: Arc<Semaphore>,
    },
    Costly {
        _permit: OwnedSemaphorePermit,
    },
    Stopped,
}

impl WorkMeter {
    fn new(lane: Lane) -> Self {
        Self { row_count: AtomicUsize::new(0), lane: Mutex::new(lane) }
    }

    /// Returns false if the query must fail, so that [`Limits::run_query`] starts it again.
    pub fn add_work(&self, row_count: usize) -> bool {
        if self.row_count.fetch_add(row_count, Ordering::Relaxed) + row_count <= MAX_CHEAP_ROW_COUNT {
            return true;
        }
        let mut lane = self.lane.lock();
        if let Lane::Cheap { costly_permits, .. } = &*lane {
            *lane =
                costly_permits.clone().try_acquire_owned().map_or(Lane::Stopped, |_permit| Lane::Costly { _permit });
        }
        !matches!(*lane, Lane::Stopped)
    }

    /// For a query that is known to be costly before it has done the work.
    pub fn mark_as_costly(&self) -> ApiResult<()> {
        if self.add_work(MAX_CHEAP_ROW_COUNT + 1) { Ok(()) } else { Err(StoreError::ScanStopped.into()) }
    }

    #[cfg(test)]
    pub fn get_row_count(&self) -> usize {
        self.row_count.load(Ordering::Relaxed)
    }

    pub fn is_stopped(&self) -> bool {
        matches!(*self.lane.lock(), Lane::Stopped)
    }
}

pub struct Limits {
    /// All queries are admitted here, and the cheap ones run here.
    pub queries: Limit,
    costly_queries: Limit,
    pub scans: Limit,
    /// A watch runs only while it checks for changes. All watches together take at most one core.
    pub watches: Limit,
}

impl Limits {
    /// Runs `query` once, or twice if its meter stops it.
    pub async fn run_query<T: Send + 'static>(
        &self,
        connection: &Connection,
        threads: &QueryThreads,
        query: impl Fn(&WorkMeter) -> ApiResult<T> + Send + 'static,
    ) -> ApiResult<T> {
        let _admission = self.queries.try_admit()?;
        let (_permit, costly_permits) =
            (self.queries.wait_until_running(connection).await?, self.costly_queries.running.clone());
        let meter = WorkMeter::new(Lane::Cheap { _permit, costly_permits });
        let run_as_cheap = move || match query(&meter) {
            Err(_) if meter.is_stopped() => Ok(Err(query)),
            result => result.map(Ok),
        };
        let query = match threads.run_operation(run_as_cheap).await? {
            Ok(output) => return Ok(output),
            Err(query) => query,
        };
        let _costly_admission = self.costly_queries.try_admit()?;
        let meter = WorkMeter::new(Lane::Costly { _permit: self.costly_queries.wait_until_running(connection).await? });
        threads.run_operation(move || query(&meter)).await
    }
}

impl Default for Limits {
    /// Waiting costly queries leave a quarter of the admissions to cheap ones.
    fn default() -> Self {
        Self {
            queries: Limit::new("queries", 64, 4),
            costly_queries: Limit::new("costly queries", 48, 2),
            scans: Limit::new("listings and searches", 32, 2),
            watches: Limit::new("watches", 64, 1),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::api::connections::ConnectionTable;

    #[tokio::test]
    async fn cheap_queries_run_while_costly_ones_fill_their_slots_and_every_costly_one_finishes() {
        const COSTLY_COUNT: usize = 20;
        let (limits, threads) = (Limits::default(), QueryThreads::default());
        let connection = ConnectionTable::new(1 << 20, 1 << 20).add_connection();
        let (gate, counts) = (Arc::new(parking_lot::RwLock::new(())), Arc::new([(); 2].map(|()| AtomicUsize::new(0))));
        let [attempt_count, running_count] = &*counts;
        let (opening_sender, opening_receiver) = std::sync::mpsc::channel::<()>();
        let (closed_gate, (closed_sender, closed_receiver)) = (gate.clone(), std::sync::mpsc::channel());
        std::thread::spawn(move || (closed_gate.write(), closed_sender.send(()), opening_receiver.recv()).2);
        closed_receiver.recv().unwrap();
        let run_costly_query = |_| {
            let (gate, counts) = (gate.clone(), counts.clone());
            limits.run_query(&connection, &threads, move |meter| {
                let marked = meter.mark_as_costly();
                counts[1].fetch_add(marked.is_ok().into(), Ordering::SeqCst);
                counts[0].fetch_add(1, Ordering::SeqCst);
                marked.map(|()| drop(gate.read()))
            })
        };
        let run_cheap_query = async {
            while attempt_count.load(Ordering::SeqCst) < COSTLY_COUNT {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            let result = limits.run_query(&connection, &threads, |meter| Ok(meter.add_work(MAX_CHEAP_ROW_COUNT))).await;
            assert_eq!((result.ok(), running_count.load(Ordering::SeqCst)), (Some(true), 2));
            drop(opening_sender);
        };
        let queries = async {
            tokio::join!(futures_util::future::join_all((0..COSTLY_COUNT).map(run_costly_query)), run_cheap_query)
        };
        let (results, ()) = tokio::time::timeout(Duration::from_secs(60), queries).await.expect("a query has waited");
        assert!(results.iter().all(Result::is_ok));
    }
}
