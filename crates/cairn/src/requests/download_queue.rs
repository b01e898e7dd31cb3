//! Concurrent downloads of payloads that fall back to one at a time.
//!
//! A station answers once it has read and verified a packed payload. Concurrent reads share its link to the object
//! store, so on a slow one all of them can exceed the client's timeout.

use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use cairn_client::{Client, Error, Header};
use tokio::sync::RwLock;

/// The station finishes the reads of abandoned requests, which can make the first repeats time out too.
const MAX_REPEAT_COUNT: usize = 8;

#[derive(Default)]
pub struct DownloadQueue {
    /// Concurrent downloads share it.
    lock: RwLock<()>,
    has_timed_out: AtomicBool,
}

fn is_timeout(error: &Error) -> bool {
    matches!(error, Error::Timeout(_)) || matches!(error, Error::Transport(error) if error.is_timeout())
}

impl DownloadQueue {
    pub async fn get_payload(&self, client: &Client, header: &Header) -> Result<Bytes, Error> {
        self.run_download(async || client.get_payload(header).await, async || client.get_status().await.map(drop)).await
    }

    /// Repeats a `download` that times out, unless `check_node` fails.
    async fn run_download(
        &self,
        download: impl AsyncFn() -> Result<Bytes, Error>,
        check_node: impl AsyncFn() -> Result<(), Error>,
    ) -> Result<Bytes, Error> {
        if !self.has_timed_out.load(Ordering::Relaxed) {
            let _guard = self.lock.read().await;
            match download().await {
                Err(error) if is_timeout(&error) => self.has_timed_out.store(true, Ordering::Relaxed),
                result => return result,
            }
            check_node().await?;
        }
        let _guard = self.lock.write().await;
        for _ in 1..MAX_REPEAT_COUNT {
            match download().await {
                Err(error) if is_timeout(&error) => check_node().await?,
                result => return result,
            }
        }
        download().await
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(60);

    #[tokio::test]
    async fn downloads_that_time_out_together_are_repeated_one_at_a_time() {
        let (queue, active_count, attempt_count) = (DownloadQueue::default(), Cell::new(0), Cell::new(0));
        let download = async || {
            active_count.set(active_count.get() + 1);
            attempt_count.set(attempt_count.get() + 1);
            tokio::task::yield_now().await;
            // The first two repeats still share the link with abandoned requests.
            let is_slow = active_count.replace(active_count.get() - 1) > 1 || attempt_count.get() <= 10;
            if is_slow { Err(Error::Timeout(TIMEOUT)) } else { Ok(Bytes::new()) }
        };
        for expected_count in [18, 26] {
            let downloads = (0..8).map(|_| queue.run_download(&download, async || Ok(())));
            futures_util::future::try_join_all(downloads).await.unwrap();
            assert_eq!(attempt_count.get(), expected_count);
        }
    }

    #[tokio::test]
    async fn repeats_end_at_their_limit_or_with_a_silent_node() {
        for (is_silent, expected_count) in [(true, 1), (false, 1 + MAX_REPEAT_COUNT)] {
            let attempt_count = Cell::new(0);
            let download = async || {
                attempt_count.set(attempt_count.get() + 1);
                Err(Error::Timeout(TIMEOUT))
            };
            let check_node = async || if is_silent { Err(Error::Timeout(TIMEOUT)) } else { Ok(()) };
            DownloadQueue::default().run_download(download, check_node).await.unwrap_err();
            assert_eq!(attempt_count.get(), expected_count);
        }
    }
}
