//! The cloneable handle through which the API and the links use a running node.

use std::sync::{Arc, mpsc};

use arc_swap::ArcSwap;
use cairn_core::Node;
use cairn_core::driver::{BudgetChange, BudgetStatus, Event, Intent, RequestError, RequestId};
use cairn_core::status::ClockComparison;
use cairn_core::status::{CustodyState, Explanation, Status};
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::completeness::{ClaimBounds, HeaderExtent};
use cairn_model::fix::Fix;
use cairn_model::fleet::{Fleet, NodeId};
use cairn_model::frame::Frame;
use cairn_model::grid::Position;
use cairn_model::item::Item;
use cairn_model::plan::ContactPlan;
use cairn_model::record::Record;
use cairn_model::storage::RetiredSelection;
use cairn_store::{ReceptionWriter, Store, StoreError};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot, watch};

use crate::archive::ArchiveHandle;
use crate::capacity::ReportedCapacity;
use crate::catch_up::CatchUpHistory;
use crate::clock::Clock;
use crate::driver::{Command, Driver};
use crate::event_log::{EventLog, NodeEvent};
use crate::fleet::{HeldPages, Keyring};
use crate::pins::Pins;
use crate::put::{Admission, Uploads};

const RECENT_CLOSED_PASS_COUNT: usize = 16;

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// The state machine refused the request.
    #[error(transparent)]
    Refused(#[from] RequestError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the payload could not be read from the client: {0}")]
    Body(String),
    #[error("the upload was cancelled, because it was slow and another put needed its space; retry later")]
    Preempted,
    #[error("the node is stopping")]
    Stopping,
}

/// One link that was or is open.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pass {
    pub peer: NodeId,
    pub opened_at: Timestamp,
    pub closed_at: Option<Timestamp>,
    /// Whether the peer has sent a message. A dialer's handshake succeeds before the peer has decided to refuse it.
    pub is_accepted: bool,
}

/// A connection that the peer closed without having sent a message.
#[derive(Clone, Debug, PartialEq)]
pub struct Refusal {
    pub peer: NodeId,
    pub refused_at: Timestamp,
    /// The peer's own words, such as `node "rover-1" is revoked`.
    pub reason: String,
}

/// The part of a node's state that can be read without waiting for the state machine.
#[derive(Clone)]
pub struct Snapshot {
    pub fleet: Arc<Fleet>,
    pub plan: Arc<ContactPlan>,
    pub manifest_number: u64,
    pub plan_number: u64,
    /// The signed pages that `fleet` and `plan` were decoded from.
    pub operator_pages: Arc<HeldPages>,
    pub is_catching_up: bool,
    /// See [`Node::header_gaps`].
    pub header_gaps: Arc<[HeaderExtent]>,
    /// See [`Node::claim_bounds`].
    pub claim_bounds: Option<ClaimBounds>,
    pub clock_comparison: Option<ClockComparison>,
    /// A robot's position, and its time.
    pub latest_fix: Option<Fix>,
    /// Evicted payloads that the store may still list.
    pub pending_deletions: Arc<AliasSet>,
    /// The open links and the latest closed ones, in the order in which they opened.
    pub recent_passes: Vec<Pass>,
    /// The latest refusal, until a link is accepted.
    pub last_refusal: Option<Refusal>,
    /// On a station: the certified peers that it has refused as unlisted, and that may be in service. It is catching up
    /// until the manifest lists each, or the operator publishes one here that does not.
    pub unlisted_peers: Vec<NodeId>,
    pub(crate) last_closed_at: Option<Timestamp>,
}

impl Snapshot {
    /// Returns `now` while a link is open. Only accepted links count.
    pub fn get_last_contact_at(&self, now: Timestamp) -> Option<Timestamp> {
        if self.recent_passes.iter().any(|pass| pass.is_accepted && pass.closed_at.is_none()) {
            Some(now)
        } else {
            self.last_closed_at
        }
    }

    pub(crate) fn accept_pass(&mut self, peer: NodeId) {
        if let Some(pass) = self.recent_passes.iter_mut().rfind(|pass| pass.peer == peer) {
            pass.is_accepted = true;
        }
        self.last_refusal = None;
    }

    /// Removes the open link to `peer`, which was never accepted.
    pub(crate) fn discard_pass(&mut self, peer: NodeId, refusal: Option<Refusal>) {
        self.recent_passes.retain(|pass| pass.peer != peer || pass.is_accepted);
        self.last_refusal = refusal.or(self.last_refusal.take());
    }

    pub(crate) fn close_pass(&mut self, peer: NodeId, now: Timestamp) {
        self.last_closed_at = Some(now);
        let passes = &mut self.recent_passes;
        let mut closed_indexes = (0..passes.len()).filter(|index| passes[*index].closed_at.is_some());
        if let Some(oldest_index) = closed_indexes.nth_back(RECENT_CLOSED_PASS_COUNT - 1) {
            passes.remove(oldest_index);
        }
        if let Some(pass) = passes.iter_mut().rfind(|pass| pass.peer == peer) {
            pass.closed_at = Some(now);
        }
    }
}

/// Reaches the driver's thread and the event log. It holds no [`Store`], so the store's callbacks may own one.
#[derive(Clone)]
pub(crate) struct Reporter {
    pub commands: mpsc::Sender<Command>,
    pub clock: Arc<Clock>,
    pub event_log: Arc<EventLog>,
}

impl Reporter {
    /// Runs `command` on the driver's thread, after all earlier ones. A stopped driver drops it.
    pub fn submit_command(&self, command: impl FnOnce(&mut Driver) + Send + 'static) {
        let _ = self.commands.send(Box::new(command));
    }

    pub async fn call_driver<T: Send + 'static>(
        &self,
        command: impl FnOnce(&mut Driver) -> T + Send + 'static,
    ) -> Result<T, NodeError> {
        let (sender, receiver) = oneshot::channel();
        self.submit_command(|driver| drop(sender.send(command(driver))));
        receiver.await.map_err(|_| NodeError::Stopping)
    }

    pub fn report_event(&self, event: Event) {
        self.submit_command(|driver| driver.handle_event(event));
    }

    pub fn log_events(&self, events: impl IntoIterator<Item = NodeEvent>) {
        self.event_log.append(self.clock.now(), events);
    }
}

/// The synchronous methods never wait. The asynchronous ones wait for the state machine, except [`Self::run_on_store`].
#[derive(Clone)]
pub struct NodeHandle {
    pub(crate) id: NodeId,
    pub(crate) reporter: Reporter,
    pub(crate) snapshot: Arc<ArcSwap<Snapshot>>,
    pub(crate) store: Store,
    pub(crate) keyring: Arc<Keyring>,
    pub(crate) pins: Arc<Pins>,
    pub(crate) commits: watch::Sender<()>,
    pub(crate) archive: Option<Arc<dyn ArchiveHandle>>,
    pub(crate) catch_up_history: Arc<Mutex<CatchUpHistory>>,
    pub(crate) reported_capacity: Arc<ReportedCapacity>,
    pub(crate) uploads: Arc<Uploads>,
    pub(crate) read_ahead_permits: Arc<Semaphore>,
}

impl NodeHandle {
    pub fn id(&self) -> NodeId {
        self.id
    }

    pub fn now(&self) -> Timestamp {
        self.reporter.clock.now()
    }

    pub fn get_snapshot(&self) -> Arc<Snapshot> {
        self.snapshot.load_full()
    }

    /// For reads, which may block. The store itself reports any corruption that they find to the state machine.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Returns a receiver that changes after each later commit of the store.
    pub fn subscribe_to_commits(&self) -> watch::Receiver<()> {
        self.commits.subscribe()
    }

    /// Runs `operation` on the blocking threads of the current runtime.
    pub async fn run_on_store<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> Result<T, NodeError> {
        let store = self.store.clone();
        tokio::task::spawn_blocking(move || operation(&store)).await.map_err(|error| match error.try_into_panic() {
            Ok(panic) => std::panic::resume_unwind(panic),
            Err(_) => NodeError::Stopping,
        })
    }

    /// Verifies the origin's signature, and starts to store the frame's range. It may block.
    pub(crate) fn begin_reception(&self, frame: Frame) -> Result<ReceptionWriter, StoreError> {
        let snapshot = self.get_snapshot();
        frame.envelope.verify(&snapshot.fleet, &*self.keyring)?;
        self.store.begin_reception(frame)
    }

    /// Protects those of `aliases` that are held, and absent from [`Snapshot::pending_deletions`], after this call.
    pub fn pin_items(&self, aliases: AliasSet) {
        self.delay_deletions(&aliases);
        self.reporter.report_event(Event::Pinned { aliases });
    }

    /// The part of [`Self::pin_items`] that does not change which payloads are evicted, only how soon they are deleted.
    pub(crate) fn delay_deletions(&self, aliases: &AliasSet) {
        self.pins.insert_all(&aliases.difference(&self.snapshot.load().pending_deletions));
    }

    pub async fn declare_intent(&self, intent: Intent) -> Result<(), NodeError> {
        self.submit_request(|request| Event::IntentDeclared { request, intent }).await.map(drop)
    }

    pub async fn withdraw_intent(&self, name: String) -> Result<(), NodeError> {
        self.submit_request(|request| Event::IntentWithdrawn { request, name }).await.map(drop)
    }

    pub async fn report_position(&self, position: Position) -> Result<(), NodeError> {
        self.submit_request(move |request| Event::PositionReported { request, position }).await.map(drop)
    }

    pub async fn change_download_budget(&self, change: BudgetChange) -> Result<(), NodeError> {
        self.submit_request(move |request| Event::DownloadBudgetChanged { request, change }).await.map(drop)
    }

    /// Returns `None` unless the node is a robot.
    pub async fn get_download_budget(&self) -> Result<Option<BudgetStatus>, NodeError> {
        let now = self.now();
        self.inspect_node(move |node| node.get_download_budget(now)).await
    }

    pub async fn publish_operator_records(&self, records: Vec<Record>) -> Result<(), NodeError> {
        self.submit_request(|request| Event::OperatorRecordsPublished { request, records }).await.map(drop)
    }

    pub async fn get_status(&self) -> Result<Status, NodeError> {
        self.inspect_node(|node| node.get_status()).await
    }

    /// Returns the number of observations that a station knows to exist, and lacks.
    pub async fn count_missing(&self) -> Result<u64, NodeError> {
        self.inspect_node(|node| node.count_missing()).await
    }

    pub async fn get_custody_state(&self, alias: Alias) -> Result<CustodyState, NodeError> {
        // A stream can retire or be revived during the read of its row, so the state machine is asked before and after.
        let state = self.inspect_node(move |node| node.get_custody_state(alias)).await?;
        if state == CustodyState::Saved {
            return Ok(state);
        }
        let is_retired = self.is_retired(alias).await?;
        self.inspect_node(move |node| node.get_held_state(alias, is_retired)).await
    }

    /// Returns whether the row of a retired stream lists `alias`.
    async fn is_retired(&self, alias: Alias) -> Result<bool, NodeError> {
        let selection = RetiredSelection::Streams(vec![alias.stream]);
        let rows = self.run_on_store(move |store| store.load_retired_streams(&selection)).await??;
        Ok(rows.iter().any(|row| row.sequences.contains(alias.sequence)))
    }

    pub async fn list_intents(&self) -> Result<Vec<Intent>, NodeError> {
        self.inspect_node(|node| node.list_intents()).await
    }

    pub async fn explain_item(&self, item: Arc<Item>) -> Result<Explanation, NodeError> {
        let is_retired = self.is_retired(item.alias).await?;
        let now = self.now();
        self.inspect_node(move |node| node.explain_item(now, &item, is_retired)).await
    }

    pub(crate) async fn inspect_node<T: Send + 'static>(
        &self,
        inspect: impl FnOnce(&mut Node) -> T + Send + 'static,
    ) -> Result<T, NodeError> {
        self.reporter.call_driver(|driver| inspect(&mut driver.node)).await
    }

    /// Returns an [`Admission`] for an admitted put, and `None` for any other request that succeeds.
    pub(crate) async fn submit_request(
        &self,
        build_event: impl FnOnce(RequestId) -> Event + Send + 'static,
    ) -> Result<Option<Admission>, NodeError> {
        let (sender, receiver) = oneshot::channel();
        self.reporter.submit_command(|driver| driver.start_request(build_event, sender));
        Ok(receiver.await.map_err(|_| NodeError::Stopping)??)
    }
}
