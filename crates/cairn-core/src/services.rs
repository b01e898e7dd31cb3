//! The services that every role has, and the few operations that must change several of them together.
//!
//! Each field guards its own state. The operations here exist so that no role can do half of one: for example, move a
//! payload to the cache class without writing that to disk. They return what they changed, and never call a role.
//!
//! | Service | Owns |
//! | --- | --- |
//! | `inventory` | The reserved, partial, held and deleting payloads; their classes; the capacity; the planner's candidates |
//! | `admission` | The puts and offers that wait for space; pins. `decide_offer` and `select_victims` only decide. |
//! | `records` | The newest version of each record, and one `RecordSpec` per kind |
//! | `durability` | Which receipts are valid, and so what is saved. On a station, also what it may sign, which streams are retired, and whether it is catching up. |
//! | `clock` | How the node's clock differs from its peers', for a warning |
//! | `link` | Per peer: the scheduler, the peer's unanswered offers, the exchange of records. On a satellite, also the scheduler of its beam. |
//! | `delivery` | The demand of each linked robot, what has arrived for it since its plan, and the payloads that demands name |
//! | `headers` | Which headers of distinct kinds the node has, their exchange on each link, and the claims of completeness |
//! | `robot_relay` | Which copies robots relay between stations. `relay_order` has the order, which all roles share. |
//! | `persistence` | What differs from the disk. Each owner encodes its own entries. |
//! | `location` | The node's position and track |
//! | `field_log` | A robot's recent entries and passes, for its reports to the stations |
//!
//! | Role | Owns |
//! | --- | --- |
//! | `robot` | Aliases of puts, custody of its own observations, leases, the order of its cache, its download budget, the split of half-duplex air time |
//! | `satellite` | What it carries to the stations, its custody, the eviction tier of what it caches for others |
//! | `station` | Replication between stations, their terrestrial routes, their states and horizons, relaying through satellites, what satellites already hold, the loading of items from its index |

use cairn_model::alias::{Alias, AliasSet};
use cairn_model::clock::is_in_future;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::header_storage::HeaderQuota;
use cairn_model::message::Message;
use cairn_model::record::{Record, RecordKey, RecordKind};
use cairn_model::record_body::Demand;
use cairn_model::storage::{RestoredState, StorageClass, get_capacity_bytes};
use prost::Message as _;

use crate::admission::eviction::{Eviction, SpaceStatus, Victim, get_batch_bytes, select_victims};
use crate::admission::waiting::AdmissionQueue;
use crate::clock::PeerClocks;
use crate::concurrent_runs::RunTracker;
use crate::context::Context;
use crate::delivery::Deliveries;
use crate::delivery::named::NamedPayloads;
use crate::driver::{Action, RequestError, RequestId};
use crate::durability::archive::ArchiveView;
use crate::durability::ledger::ReceiptLedger;
use crate::entropy::Entropy;
use crate::field_log::FieldLog;
use crate::gossip::forward_record;
use crate::headers::{HeaderExchange, HeaderSettings, PayloadSource};
use crate::inventory::Inventory;
use crate::link::beam::BeamScheduler;
use crate::link::table::LinkTable;
use crate::location::Location;
use crate::persistence::{EntryKey, Persistence};
use crate::planner::retention::KnownDemand;
use crate::records::spec::{self, RecordSpec, Storage};
use crate::records::table::RecordTable;
use crate::records::unverified::UnverifiedRecords;
use crate::robot_relay::RobotRelay;
use crate::status::{Counters, Health};

pub struct Services {
    pub context: Context,
    pub clock: PeerClocks,
    pub entropy: Entropy,
    pub inventory: Inventory,
    pub admission: AdmissionQueue,
    pub eviction: Eviction,
    pub records: RecordTable,
    pub unverified_records: UnverifiedRecords,
    /// See [`crate::Node::set_superseded_pages`].
    pub superseded_pages: Vec<Record>,
    /// Only a station fills it.
    pub runs: RunTracker,
    pub ledger: ReceiptLedger,
    pub links: LinkTable,
    pub beam: BeamScheduler,
    pub deliveries: Deliveries,
    pub named_payloads: NamedPayloads,
    pub headers: HeaderExchange,
    pub robot_relay: RobotRelay,
    pub location: Location,
    pub field_log: FieldLog,
    pub persistence: Persistence,
    pub counters: Counters,
    /// The actions that the driver has not yet polled, apart from the links' own.
    pub actions: Vec<Action>,
}

pub enum RecordChange {
    /// A newer version is now in the table.
    Accepted { record: Record },
    /// A peer has sent a receipt, incarnations record or archive summary in this station's name. `is_newer` says that its version is
    /// above the one that the station had.
    OwnClaimReceived { record: Record, is_newer: bool },
}

/// Takes the headers out of `restored`.
fn restore_headers(context: &Context, restored: &mut RestoredState) -> HeaderExchange {
    let quota = HeaderQuota::new(context.role, context.config.storage_bytes);
    let settings = HeaderSettings { node: context.id(), role: context.role, cycle_ms: context.cycle_ms(), quota };
    let archived = if context.role == Role::Station { &restored.held } else { &AliasSet::new() };
    let mut headers = HeaderExchange::new(settings, context.fleet(), std::mem::take(&mut restored.headers), archived);
    restored.items.iter().for_each(|item| headers.add_payload(item, PayloadSource::Other, context.now));
    headers
}

impl Services {
    /// Reads everything of `restored` but its `entries`.
    pub fn new(context: Context, mut restored: RestoredState) -> Self {
        let headers = restore_headers(&context, &mut restored);
        let mut ledger = ReceiptLedger::default();
        ledger.set_stations(context.fleet());
        Self {
            clock: PeerClocks::new(context.now),
            entropy: Entropy::new(&context.config.seed),
            inventory: Inventory::restore(&context, get_capacity_bytes(context.config.storage_bytes), restored),
            admission: AdmissionQueue::default(),
            eviction: Eviction::default(),
            records: RecordTable::default(),
            unverified_records: UnverifiedRecords::default(),
            superseded_pages: Vec::new(),
            runs: RunTracker::default(),
            ledger,
            links: LinkTable::default(),
            beam: BeamScheduler::default(),
            deliveries: Deliveries::default(),
            named_payloads: NamedPayloads::default(),
            headers,
            robot_relay: RobotRelay::default(),
            location: Location::default(),
            field_log: FieldLog::default(),
            persistence: Persistence::default(),
            counters: Counters::default(),
            actions: Vec::new(),
            context,
        }
    }

    pub fn create_archive_view(&self) -> ArchiveView<'_> {
        ArchiveView {
            context: &self.context,
            held: self.inventory.held(),
            records: &self.records,
            ledger: &self.ledger,
        }
    }

    pub fn fail_request(&mut self, request: RequestId, error: RequestError) {
        tracing::debug!(request, %error, "refusing a request");
        self.counters.refused_put_count += u64::from(matches!(error, RequestError::StorageFull { .. }));
        self.actions.push(Action::Completed { request, result: Err(error) });
    }

    /// Moves payloads to the cache class. The receipts that justify it must be in the same transaction or an earlier one.
    pub fn release_custody(&mut self, aliases: &AliasSet) {
        if !aliases.is_empty() {
            tracing::debug!(item_count = aliases.len(), "releasing custody");
            self.set_classes(aliases, StorageClass::Cache);
            self.eviction.invalidate_exhaustion();
        }
    }

    /// Moves payloads that are no longer saved back to the custody class (invariant I8).
    pub fn return_to_custody(&mut self, aliases: &AliasSet) {
        if !aliases.is_empty() {
            tracing::debug!(item_count = aliases.len(), "returning payloads to custody");
            self.set_classes(aliases, StorageClass::Custody);
        }
    }

    fn set_classes(&mut self, aliases: &AliasSet, class: StorageClass) {
        aliases.iter().for_each(|alias| _ = self.inventory.set_class(alias, class));
        self.persistence.write_classes(aliases);
    }

    /// Takes custody of a payload that is already here. Returns whether its class has changed.
    pub fn take_custody(&mut self, alias: Alias) -> bool {
        let has_changed = self.inventory.set_class(alias, StorageClass::Custody);
        if has_changed {
            self.persistence.write_classes(&AliasSet::from_iter([alias]));
        }
        has_changed
    }

    /// Returns the prefix of `ranked` that one eviction takes to free `shortfall_bytes`.
    pub fn select_victims<'a>(&self, ranked: &'a [Victim], shortfall_bytes: u64) -> &'a [Victim] {
        select_victims(ranked, shortfall_bytes, get_batch_bytes(&self.inventory))
    }

    pub fn evict_victims(&mut self, victims: &[Victim]) {
        tracing::debug!(
            victim_count = victims.len(),
            top_score = victims.last().map(|victim| victim.score),
            "evicting"
        );
        for victim in victims {
            if self.inventory.held().contains(victim.alias) {
                self.counters.evicted_count += 1;
            } else {
                self.counters.evicted_partial_count += 1;
            }
            self.persistence.delete_payload(victim.alias);
        }
        self.inventory.begin_deletions(victims.iter().map(|victim| victim.alias));
    }

    /// Frees the space that was granted for `alias`, which is not in custody. The open links no longer store it.
    pub fn cancel_download(&mut self, alias: Alias) {
        tracing::debug!(?alias, "cancelling a download");
        self.inventory.cancel_download(alias);
        self.persistence.delete_payload(alias);
        self.counters.evicted_partial_count += 1;
        let aliases = AliasSet::from_iter([alias]);
        self.links.iter_mut().for_each(|link| link.receiver_mut().discard_transfers(&aliases));
        self.actions.push(Action::DiscardTransfers { aliases });
    }

    /// Returns the sum of the demands that this node has received.
    pub fn collect_fleet_demand(&self) -> KnownDemand {
        KnownDemand::for_fleet(self.records.iter_demands().map(|(_, demand)| demand))
    }

    pub fn get_space_status(&self) -> SpaceStatus {
        let is_pending = self.inventory.iter_deleting().next().is_some() && !self.persistence.is_failing();
        if is_pending { SpaceStatus::DeletionsPending } else { SpaceStatus::Settled }
    }

    /// Signs, stores and spreads a new version of one of this node's records. Logs an error and returns `None` if the
    /// record exceeds the size limit.
    pub fn publish_record(&mut self, kind: RecordKind, subject: u64, body: &[u8]) -> Option<Record> {
        let key = RecordKey { kind, subject, author: self.context.id() };
        let signed = self.records.sign_next_version(&self.context, &mut self.entropy, key, body);
        let record = signed.inspect_err(|error| tracing::error!(%error, "cannot publish a record")).ok()?;
        self.accept_record(&record, None);
        Some(record)
    }

    /// Stores and forwards an authentic record that is newer than the one held.
    pub fn accept_record(&mut self, record: &Record, sender: Option<NodeId>) {
        let key = EntryKey::Record(record.key);
        let roles = [Some(self.context.role), self.context.fleet().get_role(record.key.author)];
        match RecordSpec::for_kind(record.key.kind).storage {
            Storage::Urgent => self.persistence.write_entry(key),
            Storage::Deferred => self.persistence.write_entry_later(key),
            Storage::DeferredOn(role) if roles.contains(&Some(role)) => self.persistence.write_entry_later(key),
            Storage::DeferredOnCarriers if self.context.role != Role::Station => {
                self.persistence.write_entry_later(key)
            }
            Storage::DeferredOn(_) | Storage::DeferredOnCarriers | Storage::Volatile => {}
        }
        if (record.key.kind, self.context.role) == (RecordKind::HEALTH, Role::Station) {
            if is_in_future(spec::get_version_time(record.key.kind, record.version), self.context.now) {
                self.persistence.write_entry_later(EntryKey::HealthArrival(record.key.author));
            }
            if let Some(run_id) = Health::decode(record.body()).ok().and_then(|health| health.driver_report?.run_id) {
                self.runs.record_report(record.key.author, run_id, self.context.now);
            }
        }
        forward_record(&self.context, &mut self.links, record, sender);
        self.insert_record(record, sender.map(|sender| self.links[sender].peer_role()));
    }

    /// As [`Self::accept_record`], for a record that is already on disk or on its way there.
    pub fn insert_record(&mut self, record: &Record, sender_role: Option<Role>) {
        let key = record.key;
        if key.kind == RecordKind::OPERATOR && spec::is_addressed_to(key, self.context.id(), self.context.role) {
            self.actions.push(Action::ApplyOperatorRecord(record.clone()));
        }
        let had_conflicts = self.records.iter_conflicts().next().is_some();
        self.records.insert_record(&self.context, record.clone(), sender_role);
        self.ledger.insert_record(record, &self.records);
        if key.kind == RecordKind::INCARNATIONS && (had_conflicts || self.records.iter_conflicts().next().is_some()) {
            self.persistence.write_entry(EntryKey::Conflicts);
        }
    }

    /// Authenticates a record that `peer` has sent on an open link, and accepts it if it is new.
    pub fn receive_record(&mut self, peer: NodeId, record: Record) -> Option<RecordChange> {
        let key = record.key;
        let link = &mut self.links[peer];
        link.exchange_mut().stop_awaiting(key);
        if !link.is_backbone() {
            link.exchange_mut().record_sent(key, record.version);
        }
        let current = self.records.get(key).map(|received| &received.record);
        if let Some(newer) = current.filter(|current| key.author == peer && current.version > record.version) {
            // The author has lost its disk or its clock. It republishes above the version that it gets back.
            link.send_bulk(Message::Record(newer.as_bytes().clone()).into_bytes());
        }
        let is_newer = self.records.is_new(&record);
        if key.kind == RecordKind::OPERATOR && !is_newer {
            // The version in the table may be from an old backup, and lack changes that this one has.
            if current != Some(&record)
                && spec::is_addressed_to(key, self.context.id(), self.context.role)
                && spec::is_authentic(&self.context, &record)
            {
                self.actions.push(Action::ApplyOperatorRecord(record));
            }
            return None;
        }
        let is_own = key.author == self.context.id();
        let is_peer_demand = key.kind == RecordKind::DEMAND && key.author == peer;
        if !(is_newer || is_own || is_peer_demand) || self.records.has_expired(&self.context, key, record.version) {
            return None;
        }
        if RecordSpec::for_kind(key.kind).is_custody_claim
            && !spec::can_void_receipts(key)
            && link.exchange().blocks_claims()
        {
            link.exchange_mut().postpone_claim(key);
            return None;
        }
        if !spec::is_authentic(&self.context, &record) {
            tracing::debug!(?key, peer = peer.0, "rejecting a record with a wrong author or signature");
            self.counters.rejected_record_count += 1;
            let is_station = self.context.fleet().get_role(key.author) == Some(Role::Station);
            link.exchange_mut().record_rejected(key, is_station);
            if key.kind == RecordKind::INCARNATIONS {
                self.unverified_records.insert_record(record);
            }
            return None;
        }
        if is_own {
            return self.receive_own_record(record, is_newer);
        }
        if is_peer_demand {
            self.deliveries.set_demand(&self.context, peer, Demand::decode(record.body()).unwrap_or_default());
            // The demand names the streams whose receipts the robot needs.
            link.exchange_mut().invalidate_announcement();
        }
        if !is_newer {
            return None;
        }
        self.accept_record(&record, Some(peer));
        Some(RecordChange::Accepted { record })
    }

    /// Removes and returns the records in `unverified_records` that the manifest verifies.
    pub fn take_verified_records(&mut self) -> Vec<Record> {
        self.unverified_records.take_verified(|record| spec::is_authentic(&self.context, record))
    }

    /// Accepts a result of [`Self::take_verified_records`] if it is new.
    pub fn receive_verified_record(&mut self, record: Record) -> Option<RecordChange> {
        let is_newer = self.records.is_new(&record);
        if record.key.author == self.context.id() {
            return self.receive_own_record(record, is_newer);
        }
        is_newer.then(|| {
            self.accept_record(&record, None);
            RecordChange::Accepted { record }
        })
    }

    /// Handles a record that this node wrote, perhaps on a disk that it no longer has.
    fn receive_own_record(&mut self, record: Record, is_newer: bool) -> Option<RecordChange> {
        let key = record.key;
        let current_body = self.records.get(key).map(|received| received.record.body());
        if is_newer {
            self.records.insert_unannounced(&self.context, record.clone(), None);
            self.ledger.insert_record(&record, &self.records);
        }
        if RecordSpec::for_kind(key.kind).is_custody_claim {
            return Some(RecordChange::OwnClaimReceived { record, is_newer });
        }
        let record = self.publish_record(key.kind, key.subject, &current_body.filter(|_| is_newer)?)?;
        Some(RecordChange::Accepted { record })
    }

    pub fn remove_expired_records(&mut self) {
        for key in self.records.remove_expired(&self.context, self.inventory.held()) {
            if key.kind == RecordKind::RECEIPT {
                self.ledger.remove_receipt(key);
            }
            if matches!(key.kind, RecordKind::RECEIPT | RecordKind::ARCHIVE) {
                self.persistence.write_entry_later(EntryKey::Record(key));
            }
        }
    }
}
