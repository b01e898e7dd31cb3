//! What the dispatcher tells a role, and what it asks of one.
//!
//! The dispatcher first updates the services, and then reports the change to the role. A role may call any service, and
//! nothing calls it back meanwhile. The `peer` of every call has an open link, except with [`LinkEvent::Closed`].

use std::sync::Arc;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::NodeId;
use cairn_model::item::{ByteRange, Item};
use cairn_model::message::{Message, Offer, OfferEntry, ProtocolError, RecordVersion};
use cairn_model::storage::{RetiredStream, Transaction};

use crate::admission::eviction::{SpaceRequest, SpaceStatus};
use crate::admission::offers::{OfferDecision, OfferLimits};
use crate::admission::relay_rank::RelayRank;
use crate::driver::{BudgetChange, BudgetStatus, Intent, RequestError, RequestId, RetiredRequest, Transfer};
use crate::durability::archive::Archive;
use crate::gossip::ClaimAudit;
use crate::inventory::{CorruptPayload, StoredRange};
use crate::link::connection::Link;
use crate::persistence::EntryKey;
use crate::progress::Outlook;
use crate::services::{RecordChange, Services};

pub enum LinkEvent<'a> {
    Opened,
    Closed(&'a Link),
    /// The link's periodic work is due: about once a second, and between stations when they should compare holdings.
    Refresh,
    /// The peer's `hello` is in the link's peer state.
    HelloReceived,
    /// One part of a satellite's inventory has arrived.
    InventoryReceived(&'a AliasSet),
    /// The satellite has already sent these payloads of its custody to some station.
    DeliveriesListed(&'a AliasSet),
    /// A message of this size has arrived, and is about to be handled.
    MessageReceived {
        size_bytes: usize,
    },
    /// The peer, a robot, has sent its demand, and its deliveries are planned.
    DemandReceived,
    /// The driver has taken this transfer to send it.
    TransferPolled(&'a Transfer),
    /// Any message has been handled.
    MessageHandled,
    /// The payloads to load onto the peer, a satellite, must be ranked. See [`Transfer::eligible_at`].
    StagingDue {
        eligible_at: Option<Timestamp>,
    },
    /// These payloads are to be relayed to the peer in spare air time.
    SpareCopiesNeeded(&'a AliasSet),
    /// The peer's offer is about to be decided.
    OfferPending(&'a Offer),
    /// The peer's offer has been answered, with one decision per entry.
    OfferAnswered {
        offer: &'a Offer,
        decisions: &'a [OfferDecision],
    },
    /// The peer had no space for some entry of an offer.
    OfferRefused,
    /// The peer holds, or is being sent, the last range of this transfer's payload. Not reported between stations.
    PayloadSent(&'a Transfer),
    /// The peer could not store these payloads, so they are no longer among its holdings.
    PayloadsUnstored(&'a AliasSet),
    /// The driver could not read this transfer, so an earlier `PayloadSent` of it no longer holds.
    TransferFailed(&'a Transfer),
    /// The peer has stated that it durably holds this range. `was_held` says that it had the range before the offer.
    RangeConfirmed {
        alias: Alias,
        range: ByteRange,
        was_held: bool,
    },
}

pub enum InventoryChange<'a> {
    /// `is_new` says that the range has made its payload held.
    Stored {
        stored: &'a StoredRange,
        is_new: bool,
    },
    Corrupted(&'a CorruptPayload),
    /// A transaction has ended, so puts that waited for its deletions can be answered.
    Committed {
        is_durable: bool,
    },
    CapacityChanged,
    /// See [`crate::driver::Event::VerificationChanged`].
    VerificationChanged {
        aliases: &'a AliasSet,
        is_verified: bool,
    },
    /// The result of [`crate::driver::Action::Load`].
    Loaded(&'a [Arc<Item>]),
    /// The result of [`crate::driver::Action::LoadRetired`].
    RetiredLoaded {
        request: RetiredRequest,
        rows: Option<Vec<RetiredStream>>,
    },
}

/// What the dispatcher does with a message that has arrived.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum MessageStatus {
    Ready,
    /// It waits, with the link's later messages, for the next [`InventoryChange::RetiredLoaded`].
    Deferred,
    Ignored,
}

/// A client's request that depends on the role.
pub enum Request {
    Put { size_bytes: u32 },
    DeclareIntent(Intent),
    WithdrawIntent { name: String },
    ChangeBudget(BudgetChange),
}

/// A method with a default concerns only some roles.
pub trait RoleHandler: Send {
    /// Restores a stored entry that the services do not own.
    fn restore_entry(&mut self, _services: &mut Services, _key: EntryKey, _value: Bytes) {}

    /// Returns the value of an entry that the services do not own, or `None` to delete it.
    fn encode_entry(&self, _services: &Services, _key: &EntryKey) -> Option<Vec<u8>> {
        None
    }

    /// Called once, after every entry has been restored.
    fn finish_start(&mut self, services: &mut Services);

    fn handle_tick(&mut self, services: &mut Services);

    /// Called every ten minutes, before [`Self::handle_tick`].
    fn run_maintenance(&mut self, _services: &mut Services) {}

    fn handle_link_event(&mut self, services: &mut Services, peer: NodeId, event: LinkEvent);

    /// Called before any message is handled, and again for a deferred one. It may remove what the role has no use for.
    fn prepare_message(&mut self, _services: &mut Services, _peer: NodeId, _message: &mut Message) -> MessageStatus {
        MessageStatus::Ready
    }

    /// Handles a message that the services do not. A role ignores messages that its peer should not send it.
    fn handle_message(
        &mut self,
        _services: &mut Services,
        _peer: NodeId,
        _message: Message,
    ) -> Result<(), ProtocolError> {
        Ok(())
    }

    fn handle_inventory_change(&mut self, services: &mut Services, change: InventoryChange);

    /// See [`crate::driver::Event::ReadabilityChanged`].
    fn set_unreadable(&mut self, _: &mut Services, _: &cairn_model::storage::Unreadable) {}

    /// See [`crate::driver::Event::UnindexedPacksChanged`].
    fn set_unindexed_packs(&mut self, _: &mut Services, _has_unindexed_packs: bool) {}

    fn handle_record_change(&mut self, services: &mut Services, change: RecordChange);

    /// Called after a new manifest has taken effect. `has_new_values`: it changes the value of observations, so the
    /// inventory has rebuilt its index, and the role drops what it has derived from the old values.
    fn handle_fleet_change(&mut self, services: &mut Services, has_new_values: bool);

    /// Called after candidates have left or entered the inventory's index, without any change of the held payloads.
    fn handle_candidate_change(&mut self, services: &mut Services) {
        self.handle_fleet_change(services, true);
    }

    fn handle_request(&mut self, services: &mut Services, id: RequestId, request: Request) {
        let error = match request {
            Request::WithdrawIntent { name } => RequestError::UnknownIntent(name),
            Request::Put { .. } | Request::DeclareIntent(_) | Request::ChangeBudget(_) => RequestError::NotRobot,
        };
        services.fail_request(id, error);
    }

    /// Brings the storage classes up to date with the receipts. Called before each transaction can start.
    fn update_custody(&mut self, _services: &mut Services) {}

    /// Called as `transaction` starts, after the marked entries have been added to it.
    fn start_commit(&mut self, _services: &Services, _transaction: &mut Transaction) {}

    /// Returns the items to read from the store's index next, unless a read is in progress.
    fn poll_load(&mut self, _services: &mut Services) -> Option<AliasSet> {
        None
    }

    /// Evicts towards `request`, which exceeds the free space.
    fn make_space(&mut self, services: &mut Services, request: SpaceRequest) -> SpaceStatus;

    /// Returns whether the offers of `peer` stay unanswered for now. The dispatcher asks again at each tick.
    fn postpones_offers(&self, _services: &Services, _peer: NodeId) -> bool {
        false
    }

    /// Returns the rank below which `entry`, of the offer in hand, displaces needed copies.
    fn rank_offer_entry(&self, _services: &Services, _entry: &OfferEntry) -> Option<RelayRank> {
        None
    }

    fn get_offer_limits(&self, _services: &Services, _peer: NodeId) -> OfferLimits<'_> {
        OfferLimits::default()
    }

    /// Returns the records to announce to `peer`, which is not a robot.
    fn list_records(&self, services: &mut Services, peer: NodeId) -> Vec<RecordVersion>;

    fn get_claim_audit(&self, _services: &Services) -> ClaimAudit {
        ClaimAudit::default()
    }

    /// See [`crate::Node::await_station`].
    fn await_station(&mut self, _station: NodeId) {}

    /// Returns a station's archive.
    fn get_archive(&self) -> Option<&Archive> {
        None
    }

    fn list_intents(&self, _now: Timestamp) -> Vec<Intent> {
        Vec::new()
    }

    /// See [`crate::Node::compute_outlook`].
    fn compute_outlook(&self, _services: &Services, _name: &str, _now: Timestamp) -> Option<Outlook> {
        None
    }

    fn get_download_budget(&self, _now: Timestamp) -> Option<BudgetStatus> {
        None
    }

    /// See [`crate::Node::prepare_forecast`].
    fn prepare_forecast(&self, _services: &Services) {}

    /// See [`crate::status::Status::lost`].
    fn list_lost(&self, _services: &Services) -> Vec<(Alias, Option<u64>)> {
        Vec::new()
    }

    /// Returns the other nodes that have acknowledged `alias`, or on which it is booked.
    fn list_carriers(&self, _services: &Services, _alias: Alias) -> Vec<NodeId> {
        Vec::new()
    }

    /// Returns whether this node carries `alias` to a station, and has not yet sent it to one.
    fn is_undelivered(&self, _alias: Alias) -> bool {
        false
    }

    /// Returns whether this robot must hand `alias` to two peers, because it may have the last copy.
    fn is_last_copy(&self, _alias: Alias) -> bool {
        false
    }

    /// See [`OfferEntry::is_at_risk`].
    fn is_at_risk(&self, _alias: Alias) -> bool {
        false
    }

    /// See [`crate::status::Status::at_risk_count`].
    fn count_copies_at_risk(&self) -> u64 {
        0
    }

    /// Called before the link to `peer` sends. See [`crate::durability::second_copies`].
    fn rerank_grants(&self, _services: &mut Services, _peer: NodeId) {}

    /// Returns the value that `item` adds, weighted by the demand that this node knows of.
    fn compute_expected_gain(&self, services: &Services, item: &Item) -> f32 {
        services.collect_fleet_demand().compute_item_gain(&services.context, services.inventory.index(), item)
    }
}
