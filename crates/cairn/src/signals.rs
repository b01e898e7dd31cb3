//! Interrupting a long command, so that its destructors stop its processes and remove its temporary files.

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

/// Returns `None` if SIGINT or SIGTERM arrives first.
pub async fn run_until_signal<T>(work: impl Future<Output = Result<T>>) -> Result<Option<T>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        result = work => result.map(Some),
        _ = interrupt.recv() => Ok(None),
        _ = terminate.recv() => Ok(None),
    }
}
