//! The contract between [`crate::Node`] and its driver.
//!
//! A driver passes any number of [`Event`]s to `handle_event`, then calls `poll_actions` and performs the [`Action`]s
//! in order. It also calls `poll_actions` after `poll_transfers`. Larger batches give fewer control messages.
//!
//! A link has three reliable, ordered lanes in each direction: urgent messages, bulk messages and payloads. The driver
//! divides the link's bytes between them by [`crate::lanes`].
//! There is at most one link to a peer at a time.

use std::sync::Arc;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::field_report::EntryReport;
use cairn_model::fleet::{Fleet, NodeId};
use cairn_model::grid::{Position, Region};
use cairn_model::header_message::{AliasWord, HeaderMessage};
use cairn_model::header_storage::{HeaderWrite, WrittenHeaders};
use cairn_model::item::{ByteRange, Item};
use cairn_model::plan::ContactPlan;
use cairn_model::record::Record;
use cairn_model::storage::{RetiredSelection, RetiredStream, StorageClass, Transaction};
use cairn_model::transfer::Priority;
use cairn_model::value::KindSet;

pub const MAX_INTENT_COUNT: usize = 256;
/// Each direction of a half-duplex link keeps at least this share, for its control messages.
pub const MIN_AIR_TIME_SHARE: f64 = 0.02;

/// Chosen by the driver, to match a client's request with its result.
pub type RequestId = u64;

/// The purpose of an [`Action::LoadRetired`]. At most one of each is in progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetiredRequest {
    Archive,
    CandidateIndex,
}

/// A pure computation that may run beside others.
pub type Job<'a> = Box<dyn FnOnce() + Send + 'a>;
/// Runs every job, in any order or in parallel, and then returns. See [`crate::Node::set_job_runner`].
pub type JobRunner = fn(Vec<Job>);

/// A robot's plan to enter a region, or its need of particular payloads. On a station, it asks robots to upload those
/// payloads first.
#[derive(Clone, Debug, PartialEq)]
pub struct Intent {
    pub name: String,
    /// May be empty.
    pub region: Arc<Region>,
    /// The kinds whose payloads are needed in `region`. Headers of all kinds still arrive.
    pub kinds: KindSet,
    /// Payloads that are needed before any other, wherever they are.
    pub named: AliasSet,
    /// The chance of the entry, above 0 and at most 1. `None` means [`crate::tuning::Tuning::intent_probability`].
    pub probability: Option<f32>,
    /// The longer before `expected_at` this is, the less exact that time is taken to be.
    pub declared_at: Timestamp,
    pub expected_at: Timestamp,
    /// For a route with times: the parts of `region`, each with its own time in place of `expected_at`. Otherwise empty.
    pub legs: Vec<Leg>,
    pub expires_at: Option<Timestamp>,
    /// The client's own description of the intent, stored and returned unread.
    pub document: Bytes,
}

/// Ground that a robot expects to enter at one time.
#[derive(Clone, Debug, PartialEq)]
pub struct Leg {
    pub region: Arc<Region>,
    pub expected_at: Timestamp,
}

impl Intent {
    /// Returns an intent for all kinds in `region`, declared at `expected_at`, that does not expire.
    pub fn new(name: String, region: Arc<Region>, expected_at: Timestamp) -> Self {
        Self {
            name,
            region,
            kinds: KindSet::ALL,
            named: AliasSet::new(),
            probability: None,
            declared_at: expected_at,
            expected_at,
            legs: Vec::new(),
            expires_at: None,
            document: Bytes::new(),
        }
    }

    /// Returns `legs`, or else the whole region as one leg. An intent that only names payloads has none.
    pub fn list_legs(&self) -> Vec<Leg> {
        if self.legs.is_empty() && !self.region.tiles.is_empty() {
            return vec![Leg { region: self.region.clone(), expected_at: self.expected_at }];
        }
        self.legs.clone()
    }
}

/// A client's change of a robot's download budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BudgetChange {
    Limit {
        bytes_per_day: u64,
    },
    NoLimit,
    /// Returns to the limit of the configuration.
    Reset,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BudgetStatus {
    pub bytes_per_day: Option<u64>,
    /// Whether a client has set `bytes_per_day`, and not the configuration.
    pub is_overridden: bool,
    /// An upper estimate of the wire bytes since the day began.
    pub received_bytes: u64,
    pub day_ends_at: Timestamp,
}

#[derive(Clone, Debug)]
pub enum Event {
    /// Due about once a second of node time while a link is open, and at least once a minute otherwise.
    Tick,
    /// The handshake with an authenticated peer has completed.
    LinkOpened {
        peer: NodeId,
    },
    /// No `Message` of that link follows. `Stored` and `StoreFailed` may.
    LinkClosed {
        peer: NodeId,
    },
    Message {
        peer: NodeId,
        bytes: Bytes,
    },
    /// A client puts an observation whose id the store lacks. The result is `PutAdmitted`, or `Completed` with an error.
    PutRequested {
        request: RequestId,
        size_bytes: u32,
    },
    /// `range` of the payload is verified and synced. `sender` is `None` for a put, an import, and a `Corrupted` payload
    /// that the disk can read again. `is_complete`: the whole payload now is. A put is stored in custody, a transfer in the
    /// storage class of its transfer class, and the verified prefix of an interrupted transfer as cache.
    Stored {
        item: Arc<Item>,
        range: ByteRange,
        is_complete: bool,
        class: StorageClass,
        sender: Option<NodeId>,
    },
    /// An admitted put or an incoming transfer was not stored: verification, a write or a sync failed, or the put
    /// turned out to be a repeat.
    StoreFailed {
        alias: Alias,
        sender: Option<NodeId>,
    },
    /// Precedes the `StoreFailed` of an incoming transfer if this node's disk was the cause.
    WriteFailed {
        alias: Alias,
    },
    /// A stored payload, whole or partial, failed verification and was quarantined. The store no longer holds it.
    Corrupted {
        alias: Alias,
        size_bytes: u32,
    },
    /// A station's store has indexed `aliases` from packs without reading them, or has now read and verified them. The
    /// station signs no first receipt for an unverified payload. After a start, the driver reports the unverified ones
    /// before any link or tick.
    VerificationChanged {
        aliases: AliasSet,
        is_verified: bool,
    },
    /// A station's object store has failed or recovered. Its receipts do not count for the payloads that it cannot read.
    /// After a start, the driver reports an outage before any link or tick.
    ReadabilityChanged(cairn_model::storage::Unreadable),
    /// Whether a station's object store may have payloads that its inventory lacks, as on a new disk during an outage. It
    /// catches up meanwhile. The driver of a station with an object store reports this before any link or tick.
    UnindexedPacksChanged {
        has_unindexed_packs: bool,
    },
    /// `superseded` is now the held payloads of kinds that are not distinct which have an effective correction. `items` has
    /// those that have entered or left it, and the others of their kinds in their cells. It is `None` if they are too many.
    SupersessionChanged {
        superseded: AliasSet,
        items: Option<Vec<Arc<Item>>>,
    },
    /// Payloads may now use this many bytes, because the file system has less room than the quota, or has regained it.
    CapacityChanged {
        capacity_bytes: u64,
    },
    /// The driver could not read `transfer`, which it polled on the open link to `peer`, and has skipped the rest of it.
    /// The node offers it again after a few seconds, unless `Corrupted` has reported its payload.
    TransferFailed {
        peer: NodeId,
        transfer: Transfer,
    },
    /// The result of the one outstanding `Commit`. If `is_durable` is false, the node issues its changes again later.
    Committed {
        is_durable: bool,
    },
    /// The driver has removed these deletions from the outstanding `Commit`, because clients may still fetch them. They
    /// remain pending, and the node issues them again after `DeletionsDue`.
    DeletionsDeferred {
        aliases: AliasSet,
    },
    DeletionsDue {
        aliases: AliasSet,
    },
    /// The result of a `Load`, without the aliases that the store lacks or could not read.
    Loaded {
        items: Vec<Arc<Item>>,
    },
    /// The result of `LoadRetired`. `None`: the read failed.
    RetiredLoaded {
        request: RetiredRequest,
        rows: Option<Vec<RetiredStream>>,
    },
    /// The result of a `WriteHeaders`: `None` if it failed. Results come in the order in which the writes took effect.
    HeadersWritten {
        id: u32,
        result: Option<WrittenHeaders>,
    },
    /// The message of the last [`Action::SendHeaders`] on the open link to `peer` has left.
    HeadersSent {
        peer: NodeId,
    },
    /// This and the next three are answered by `Completed` once durable.
    IntentDeclared {
        request: RequestId,
        intent: Intent,
    },
    IntentWithdrawn {
        request: RequestId,
        name: String,
    },
    PositionReported {
        request: RequestId,
        position: Position,
    },
    DownloadBudgetChanged {
        request: RequestId,
        change: BudgetChange,
    },
    /// The operator hands signed records to this node, to spread over the links.
    OperatorRecordsPublished {
        request: RequestId,
        records: Vec<Record>,
    },
    /// A query listed these items; eviction spares them briefly.
    Pinned {
        aliases: AliasSet,
    },
    /// A robot has entered `region`. The node adds its notice and its last contact to `entry`, and reports it to the stations.
    GroundEntered {
        entry: Box<EntryReport>,
        region: Arc<Region>,
    },
    FleetChanged {
        fleet: Arc<Fleet>,
    },
    PlanChanged {
        plan: Arc<ContactPlan>,
    },
}

#[derive(Clone, Debug)]
pub enum Action {
    /// Send one control message.
    Send {
        peer: NodeId,
        bytes: Bytes,
        /// Whether payloads, and messages without this flag, may overtake it.
        is_bulk: bool,
    },
    /// Read the envelopes of `aliases` from the table of headers, leaving out any that cannot be read, and send
    /// `message` with them as a bulk message, which later ones may overtake. Report `HeadersSent` once it has left.
    SendHeaders {
        peer: NodeId,
        aliases: Vec<AliasWord>,
        message: HeaderMessage,
    },
    /// Apply `write` to the table of headers, then report `HeadersWritten`. Several may be outstanding.
    WriteHeaders {
        id: u32,
        write: HeaderWrite,
    },
    /// `poll_transfers` has something for `peer`. Issued at first, and again after each call that returned nothing.
    TransfersReady {
        peer: NodeId,
    },
    /// Pace this direction of a half-duplex link at `share` of its published rate. The initial share is 0.5.
    SetAirTimeShare {
        peer: NodeId,
        share: f64,
    },
    /// The peer broke the protocol. Close the link and report `LinkClosed`.
    CloseLink {
        peer: NodeId,
        reason: String,
    },
    /// The space of these downloads is needed. Until [`Self::AcceptTransfers`], let each open link store none of its transfers of `aliases`,
    /// and free the space of those in progress at once.
    DiscardTransfers {
        aliases: AliasSet,
    },
    /// Ends every earlier [`Self::DiscardTransfers`] for the link to `peer`.
    AcceptTransfers {
        peer: NodeId,
    },
    /// Space is reserved. Sign and store the observation under `alias`, then report `Stored` or `StoreFailed`.
    PutAdmitted {
        request: RequestId,
        alias: Alias,
    },
    Completed {
        request: RequestId,
        result: Result<(), RequestError>,
    },
    /// Apply and sync the transaction, then report `Committed`.
    Commit(Transaction),
    /// Read these items from the index, then report `Loaded`.
    Load {
        aliases: AliasSet,
    },
    /// Read those of these payloads that the store has, and report `Corrupted` for each that is damaged.
    VerifyPayloads {
        aliases: AliasSet,
    },
    /// Read these retired streams from a station's index, then report `RetiredLoaded`.
    LoadRetired {
        request: RetiredRequest,
        selection: RetiredSelection,
    },
    /// A verified operator record for this node is new, is another version of a known one, or was restored at the start.
    /// The driver decodes it, and reports `FleetChanged` or `PlanChanged`.
    ApplyOperatorRecord(Record),
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum RequestError {
    #[error(
        "size_bytes {size_bytes} does not fit: custody holds {custody_bytes} of capacity_bytes {capacity_bytes}, \
         and puts in progress hold {incomplete_bytes}{}",
        if *has_copies_at_risk { "; after a station's loss, custody includes possible last copies until two stations hold them again" } else { "" }
    )]
    StorageFull {
        size_bytes: u32,
        custody_bytes: u64,
        capacity_bytes: u64,
        incomplete_bytes: u64,
        has_copies_at_risk: bool,
    },
    #[error("the change could not be synced to disk")]
    SyncFailed,
    #[error("intent {0:?} does not exist")]
    UnknownIntent(String),
    #[error("the node already holds the limit of {MAX_INTENT_COUNT} intents")]
    TooManyIntents,
    #[error("record {0} is not signed by this fleet's operator")]
    InvalidOperatorRecord(usize),
    #[error("this node's role does not take this request: only robots take puts, and satellites take no intents")]
    NotRobot,
}

/// A payload, or a range of one, that the receiver has granted. The driver sends transfers in the order polled.
#[derive(Clone, Debug)]
pub struct Transfer {
    pub item: Arc<Item>,
    pub range: ByteRange,
    pub priority: Priority,
    /// When the item entered the link's queue with this priority.
    pub ranked_at: Timestamp,
    /// When the input arrived that made the item worth sending here: the item itself, a changed demand, free space at
    /// the receiver. `None` if it already was when the link opened.
    pub eligible_at: Option<Timestamp>,
}

impl Transfer {
    pub fn is_whole(&self) -> bool {
        self.range == (0..self.item.size_bytes)
    }
}
