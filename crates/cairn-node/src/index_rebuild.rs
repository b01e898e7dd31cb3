//! The thread on which a station rebuilds its index while it runs, and the restart that changes to the result.

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use cairn_store::{IndexBuilder, Store, StoreError};
use parking_lot::{Condvar, Mutex};

/// A start waits this long for a rebuild. A station that runs on an interim index voids its receipts, which costs the
/// fleet more than a short absence.
const START_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);

pub(crate) type RestartRequest = Arc<dyn Fn() + Send + Sync>;

#[derive(Default)]
struct State {
    is_built: bool,
    has_failed: bool,
    is_stopping: bool,
    /// Set once the start has ceased to wait.
    request_restart: Option<RestartRequest>,
}

/// Dropping it abandons an unfinished rebuild, which the next start begins again.
pub(crate) struct IndexRebuild {
    store: Store,
    state: Arc<(Mutex<State>, Condvar)>,
    thread: Option<JoinHandle<()>>,
}

pub(crate) enum RebuildOutcome {
    /// The next opening of the store changes to the new index.
    Built,
    /// The node runs on its interim index, or needs no rebuild.
    Running(Option<IndexRebuild>),
}

/// Rebuilds the index of `store`, if that is an interim one. See [`Store::rebuild_index`] for `add_packs`.
pub(crate) fn start_rebuild(
    store: &Store,
    add_packs: impl Fn(&mut IndexBuilder) -> Result<bool, StoreError> + Send + 'static,
    request_restart: &RestartRequest,
) -> std::io::Result<RebuildOutcome> {
    if !store.is_rebuilding() {
        return Ok(RebuildOutcome::Running(None));
    }
    let mut rebuild = IndexRebuild { store: store.clone(), state: Arc::default(), thread: None };
    let (store, shared) = (store.clone(), rebuild.state.clone());
    let run_attempts = move || {
        let ((state, changed), mut retry_delay) = (&*shared, MIN_RETRY_DELAY);
        while let Err(error) = store.rebuild_index(&add_packs) {
            let mut state = state.lock();
            if !state.is_stopping {
                tracing::error!(%error, ?retry_delay, "cannot rebuild the index; retrying");
            }
            state.has_failed = true;
            changed.notify_all();
            if !changed.wait_while_for(&mut state, |state| !state.is_stopping, retry_delay).timed_out() {
                return;
            }
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
        }
        tracing::info!("the new index is built");
        let mut state = state.lock();
        state.is_built = true;
        state.request_restart.iter().for_each(|request_restart| request_restart());
        changed.notify_all();
    };
    rebuild.thread = Some(thread::Builder::new().name("cairn-rebuild".into()).spawn(run_attempts)?);
    let mut state = rebuild.state.0.lock();
    rebuild.state.1.wait_while_for(&mut state, |state| !state.is_built && !state.has_failed, START_TIMEOUT);
    if state.is_built {
        return Ok(RebuildOutcome::Built);
    }
    tracing::warn!("starting with only new payloads, while the index is rebuilt in the background");
    state.request_restart = Some(request_restart.clone());
    drop(state);
    Ok(RebuildOutcome::Running(Some(rebuild)))
}

impl Drop for IndexRebuild {
    fn drop(&mut self) {
        self.state.0.lock().is_stopping = true;
        self.state.1.notify_all();
        self.store.cancel_rebuild();
        // The panic hook has already reported a panic.
        self.thread.take().into_iter().for_each(|thread| drop(thread.join()));
    }
}
