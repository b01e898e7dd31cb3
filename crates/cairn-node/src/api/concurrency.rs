//! Limits on requests in progress. Queries, scans and watches are counted apart, so that none can starve another.
//!
//! No request is counted while it waits for its client, so puts have no limit here; `connections` bounds them.

use axum::http::StatusCode;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::connections::Connection;
use super::problem::{ApiError, ApiResult};

pub struct Limit {
    description: &'static str,
    max_admitted_count: usize,
    /// Running or waiting.
    admitted: Semaphore,
    running: Semaphore,
}

impl Limit {
    fn new(description: &'static str, max_admitted_count: usize, max_running_count: usize) -> Self {
        let [admitted, running] = [max_admitted_count, max_running_count].map(Semaphore::new);
        Self { description, max_admitted_count, admitted, running }
    }

    /// Refuses at once, or waits until the request may run. It counts until the result is dropped.
    pub async fn admit_request(&self) -> ApiResult<[SemaphorePermit<'_>; 2]> {
        Ok([self.try_admit()?, self.acquire_running_permit().await])
    }

    /// Counts a request as in progress until the result is dropped. Its work needs [`Self::wait_until_running`] too.
    pub fn try_admit(&self) -> ApiResult<SemaphorePermit<'_>> {
        let Self { description, max_admitted_count, admitted, .. } = self;
        admitted.try_acquire().map_err(|_| {
            let detail = format!("the limit of {max_admitted_count} {description} in progress is reached; retry later");
            ApiError::new(StatusCode::TOO_MANY_REQUESTS, detail)
        })
    }

    /// Fails if the request has to wait and its client has probably gone away, so that it delays no other.
    pub async fn wait_until_running(&self, connection: &Connection) -> ApiResult<SemaphorePermit<'_>> {
        tokio::select! {
            biased;
            permit = self.acquire_running_permit() => Ok(permit),
            () = connection.wait_for_end_of_input() => {
                let detail = format!("the client closed its connection while waiting for other {}", self.description);
                Err(ApiError::new(StatusCode::TOO_MANY_REQUESTS, detail))
            }
        }
    }

    async fn acquire_running_permit(&self) -> SemaphorePermit<'_> {
        self.running.acquire().await.expect("the semaphore is never closed")
    }
}

pub struct Limits {
    pub queries: Limit,
    pub scans: Limit,
    /// A watch runs only while it checks for changes. All watches together take at most one core.
    pub watches: Limit,
}

impl Default for Limits {
    /// Running queries and scans leave three of the API's eight blocking threads to puts and reads.
    fn default() -> Self {
        Self {
            queries: Limit::new("queries", 64, 3),
            scans: Limit::new("listings and searches", 32, 2),
            watches: Limit::new("watches", 64, 1),
        }
    }
}
