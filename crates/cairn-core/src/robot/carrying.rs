//! Saving the observations of a *stranded* robot, one that has reached no satellite or station for a cycle, through the
//! robots that it meets. A link counts only until the robot has waited [`MAX_LEASE_CYCLES`] without any new receipt.
//!
//! A robot that is not stranded says so with a `Hello`. A stranded peer then sends it unsaved observations in the archive
//! class. This *carrier* caches them, uploads them with its own, most valuable first, and asks for their receipts,
//! which it announces at the next encounter. The origin keeps custody throughout. See journal/stranded-robots.md.
//!
//! The origin sends a part to each carrier in range. The larger its backlog, the less it downloads from them. A robot
//! that is not stranded hands over its copies at risk in the same way.
//!
//! - The peer keeps them as cache, and evicts them for its own captures. Once they fill a quarter of its store, it
//!   takes only what it has already granted.
//! - It uploads them with its own, by value. Once custody fills a sixteenth of its store, they get only the air time
//!   that its own leave.
//! - It fetches their receipts, and hands those over at the next encounter.
//! - The origin keeps custody until it has two receipts. After 3 cycles it offers an observation again to the same
//!   peer, and to others once it has nothing else; 16 cycles after that peer first took it, to any. It uploads it at
//!   once if its own link returns.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, EncodedAliasSet, EncodedStream, StreamId};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::message::{Hello, MAX_LEASE_CYCLES, Offer};
use cairn_model::transfer::TransferClass;
use prost::Message as _;

use super::leases::Leases;
use crate::admission::offers::OfferDecision;
use crate::context::Context;
use crate::inventory::Inventory;
use crate::link::candidate::TransferCandidate;
use crate::link::connection::{LONG_LINK_PERIOD_MS, Link};
use crate::link::table::LinkTable;

/// A carrier asks for the receipts of a stream for this long after it last took one of its observations.
const RECEIPT_CYCLES: i64 = 4 * MAX_LEASE_CYCLES;
/// A carrier has normally uploaded what it took, and has the receipts, within this many cycles.
const OVERDUE_CYCLES: i64 = 3;
/// A carrier takes no more once it carries this fraction of its capacity, which leaves it a cache of its own.
const CAPACITY_DIVISOR: u64 = 4;
/// Carried observations overtake a carrier's own only while its custody is below this fraction of its capacity.
const CUSTODY_DIVISOR: u64 = 16;

/// A short-range radio is usually half duplex, and unlikely prefetch would take half of a stranded robot's only uplink.
/// So downloads from a carrier must exceed a score that rises with the backlog, up to this many reference scores.
const MAX_DOWNLOAD_PRICE: f32 = 0.1;
/// The backlog, in air time, that has the full price. A smaller one is likely to leave in this encounter in any case.
const MAX_PRICE_BACKLOG_MS: f64 = 2_400_000.0;

/// What one carrier was sent in one encounter.
struct Handover {
    carrier: NodeId,
    link_opened_at: Timestamp,
    aliases: AliasSet,
    /// Whether that carrier had confirmed these before. That is no progress, so it keeps them from no other carrier.
    is_repeated: bool,
}

/// Its first field is that of an [`EncodedAliasSet`], which is all that releases up to 0.3.0 stored.
#[derive(Clone, PartialEq, prost::Message)]
struct StoredCarrying {
    /// A stream of which everything has been uploaded has no runs.
    #[prost(message, repeated, tag = "1")]
    carried: Vec<EncodedStream>,
    #[prost(int64, optional, tag = "2")]
    connected_at: Option<Timestamp>,
    #[prost(int64, optional, tag = "3")]
    first_started_at: Option<Timestamp>,
    #[prost(message, repeated, tag = "4")]
    handovers: Vec<StoredHandover>,
    #[prost(int64, optional, tag = "5")]
    waiting_since: Option<Timestamp>,
    #[prost(uint64, tag = "6")]
    receipted_count: u64,
}

#[derive(Clone, PartialEq, prost::Message)]
struct StoredHandover {
    #[prost(uint32, tag = "1")]
    carrier: u32,
    #[prost(int64, tag = "2")]
    link_opened_at: Timestamp,
    #[prost(message, required, tag = "3")]
    aliases: EncodedAliasSet,
    #[prost(bool, tag = "4")]
    is_repeated: bool,
}

#[derive(Default)]
pub struct Carrying {
    /// When a link to a satellite or station was last open.
    connected_at: Option<Timestamp>,
    first_started_at: Option<Timestamp>,
    /// Since when the robot has had custody without a receipt on such links, and no new receipt.
    waiting_since: Option<Timestamp>,
    /// The custody with a receipt at that time.
    receipted_count: u64,
    /// At the last tick. Such copies cannot wait for a pass, which may fail.
    has_copies_at_risk: bool,
    /// As an origin. They only keep other carriers from getting the same observations, and delay no direct upload.
    handovers: Vec<Handover>,
    /// As a carrier: what no satellite or station has acknowledged yet.
    carried: AliasSet,
    /// As a carrier: when each stream last had an observation added to `carried`.
    carried_streams: BTreeMap<StreamId, Timestamp>,
}

impl Carrying {
    /// Notes an open link to a satellite or station. One that delivers nothing may still take every upload.
    pub fn record_connection(&mut self, context: &Context, inventory: &Inventory, leases: &Leases) {
        let receipted_count = leases.count_receipted();
        let has_progress = std::mem::replace(&mut self.receipted_count, receipted_count) != receipted_count;
        let is_waiting = !has_progress && inventory.custody().len() > receipted_count;
        self.waiting_since = is_waiting.then(|| self.waiting_since.unwrap_or(context.now));
        if self.waiting_since.is_none_or(|time| context.is_within_cycles(time, MAX_LEASE_CYCLES)) {
            self.connected_at = Some(context.now);
        }
    }

    /// Called once, after the entry has been restored. Returns whether the entry has changed.
    pub fn finish_start(&mut self, now: Timestamp) -> bool {
        let is_first_start = self.first_started_at.is_none();
        self.first_started_at.get_or_insert(now);
        is_first_start
    }

    /// Returns the greeting for another robot. A `lease_s` above zero offers to carry.
    pub fn build_hello(&self, context: &Context, inventory: &Inventory) -> Hello {
        let is_connected = self.connected_at.is_some_and(|time| context.is_within_cycles(time, 1));
        let carried_bytes: u64 = inventory.iter_items(&self.carried).map(|item| u64::from(item.size_bytes)).sum();
        let has_space = carried_bytes < inventory.capacity_bytes() / CAPACITY_DIVISOR;
        let lease_s = if is_connected && has_space { MAX_LEASE_CYCLES * context.cycle_ms() / 1000 } else { 0 };
        Hello { lease_s: lease_s as u32, ..Hello::default() }
    }

    pub fn is_stranded(&self, context: &Context) -> bool {
        self.connected_at.or(self.first_started_at).is_some_and(|time| !context.is_within_cycles(time, 1))
    }

    /// Notes whether this robot holds copies at risk. Returns whether that is new.
    pub fn update_risk(&mut self, has_copies_at_risk: bool) -> bool {
        !std::mem::replace(&mut self.has_copies_at_risk, has_copies_at_risk) && has_copies_at_risk
    }

    /// Returns whether this robot is stranded or holds copies at risk, and the peer of `link` is a carrier.
    pub fn uses_carrier(&self, context: &Context, link: &Link) -> bool {
        let is_carrier = link.peer_role() == Role::Robot && link.peer_state().hello.lease_s > 0;
        is_carrier && (self.has_copies_at_risk || self.is_stranded(context))
    }

    /// Returns the carriers that this robot uses now, by id.
    pub fn list_carriers(&self, context: &Context, links: &LinkTable) -> Vec<NodeId> {
        links.iter().filter(|link| self.uses_carrier(context, link)).map(Link::peer).collect()
    }

    /// Returns the score, in reference scores, that a download on `link` must exceed. It follows the bytes that no
    /// satellite or carrier has taken.
    pub fn compute_download_price(
        &self,
        context: &Context,
        inventory: &Inventory,
        leases: &Leases,
        link: &Link,
    ) -> f32 {
        if !self.uses_carrier(context, link) {
            return 0.0;
        }
        let mut backlog = inventory.custody().difference(&leases.collect_leased(link.peer()));
        self.handovers.iter().for_each(|handover| backlog.remove_all(&handover.aliases));
        let backlog_bytes: u64 = inventory.iter_items(&backlog).map(|item| u64::from(item.size_bytes)).sum();
        let backlog_ms = backlog_bytes as f64 / link.budget().get_published_rate();
        MAX_DOWNLOAD_PRICE * (backlog_ms / MAX_PRICE_BACKLOG_MS).min(1.0) as f32
    }

    /// Notes that the carrier of `link` has confirmed that it holds `alias`.
    pub fn record_handover(&mut self, link: &Link, alias: Alias) {
        let (carrier, link_opened_at) = (link.peer(), link.opened_at());
        let is_repeated = self.handovers.iter().any(|it| it.carrier == carrier && it.aliases.contains(alias));
        let key = (carrier, link_opened_at, is_repeated);
        match self.handovers.iter_mut().rfind(|it| (it.carrier, it.link_opened_at, it.is_repeated) == key) {
            Some(handover) => _ = handover.aliases.insert(alias),
            None => {
                let aliases = AliasSet::from_iter([alias]);
                self.handovers.push(Handover { carrier, link_opened_at, aliases, is_repeated })
            }
        }
    }

    /// Returns the members of `custody` that no carrier has taken recently. Once there are none, it returns those whose
    /// carriers have brought no receipts for [`OVERDUE_CYCLES`], and may have lost them.
    pub fn filter_unsent(&mut self, context: &Context, link: &Link, custody: &AliasSet) -> AliasSet {
        let (mut unsent, mut overdue) = (custody.clone(), custody.clone());
        self.handovers.retain_mut(|handover| {
            let is_within_cycles = |cycle_count| context.is_within_cycles(handover.link_opened_at, cycle_count);
            let (is_overdue, is_same_carrier) = (!is_within_cycles(OVERDUE_CYCLES), handover.carrier == link.peer());
            // This carrier declines what it still holds, so the offer costs no payload unless it has lost some.
            if !is_overdue && (is_same_carrier || !handover.is_repeated) {
                unsent.remove_all(&handover.aliases);
                overdue.remove_all(&handover.aliases);
            } else if !is_same_carrier && !handover.is_repeated && is_within_cycles(MAX_LEASE_CYCLES) {
                unsent.remove_all(&handover.aliases);
            }
            !(handover.is_repeated && is_overdue)
        });
        if unsent.is_empty() { overdue } else { unsent }
    }

    /// Takes on what a robot has offered on `link` in the archive class, if this one holds it or will.
    pub fn record_offer(&mut self, link: &Link, offer: &Offer, decisions: &[OfferDecision], now: Timestamp) {
        for (entry, decision) in offer.entries.iter().zip(decisions) {
            let is_taken = decision.is_grant() || *decision == OfferDecision::Held;
            if link.peer_role() == Role::Robot && entry.get_class() == TransferClass::Archive && is_taken {
                self.carried.insert(entry.alias());
                self.carried_streams.insert(entry.alias().stream, now);
            }
        }
    }

    /// Forgets the handovers of what has been saved, which also ends the wait for a receipt.
    pub fn remove_handovers(&mut self, released: &AliasSet) {
        self.waiting_since.take_if(|_| !released.is_empty());
        self.handovers.retain_mut(|handover| {
            handover.aliases.remove_all(released);
            !handover.aliases.is_empty()
        });
    }

    pub fn remove_carried(&mut self, alias: Alias) {
        self.carried.remove(alias);
    }

    pub fn carried(&self) -> &AliasSet {
        &self.carried
    }

    pub fn encode_entry(&self) -> Vec<u8> {
        let encode_stream =
            |stream| EncodedStream::new(stream, &self.carried.get_stream(stream).cloned().unwrap_or_default());
        let encode_handover = |&Handover { carrier, link_opened_at, ref aliases, is_repeated }| StoredHandover {
            carrier: carrier.0.into(),
            link_opened_at,
            aliases: aliases.to_encoded(),
            is_repeated,
        };
        let stored = StoredCarrying {
            carried: self.iter_streams().map(encode_stream).collect(),
            connected_at: self.connected_at,
            first_started_at: self.first_started_at,
            handovers: self.handovers.iter().map(encode_handover).collect(),
            waiting_since: self.waiting_since,
            receipted_count: self.receipted_count,
        };
        stored.encode_to_vec()
    }

    /// Forgets the streams of which nothing is `held` any more.
    pub fn restore_entry(&mut self, value: &[u8], held: &AliasSet, now: Timestamp) {
        let stored = StoredCarrying::decode(value).unwrap_or_default();
        let decode_handover = |StoredHandover { carrier, link_opened_at, aliases, is_repeated }| Handover {
            carrier: NodeId(carrier as u16),
            link_opened_at,
            aliases: aliases.to_set().unwrap_or_default().intersection(held),
            is_repeated,
        };
        (self.connected_at, self.first_started_at) = (stored.connected_at, stored.first_started_at);
        (self.waiting_since, self.receipted_count) = (stored.waiting_since, stored.receipted_count);
        self.handovers =
            stored.handovers.into_iter().map(decode_handover).filter(|it| !it.aliases.is_empty()).collect();
        let encoded = EncodedAliasSet { streams: stored.carried };
        let streams = encoded.streams.iter().map(|stream| StreamId(stream.stream));
        self.carried_streams =
            streams.filter(|stream| held.get_stream(*stream).is_some()).map(|stream| (stream, now)).collect();
        self.carried = encoded.to_set().unwrap_or_default().intersection(held);
    }

    pub fn remove_expired(&mut self, context: &Context) {
        for (stream, _) in
            self.carried_streams.extract_if(.., |_, time| !context.is_within_cycles(*time, RECEIPT_CYCLES))
        {
            self.carried.remove_stream(stream);
        }
    }

    /// Returns the streams whose receipts this robot fetches for their origins.
    pub fn iter_streams(&self) -> impl Iterator<Item = StreamId> {
        self.carried_streams.keys().copied()
    }
}

/// Returns how much carried data may join the uploads that `link` has queued. Unless the carrier is far from refusing a
/// capture, that is only the air time that they leave.
pub fn compute_carried_bytes(context: &Context, inventory: &Inventory, link: &Link) -> u64 {
    let pass_bytes = link.budget().get_planning_bytes(context.now);
    let deferrable_bytes = (inventory.capacity_bytes() / CUSTODY_DIVISOR).saturating_sub(inventory.get_custody_bytes());
    pass_bytes
        .saturating_sub(link.queue().compute_bytes_ahead(TransferClass::Delivery).saturating_sub(deferrable_bytes))
}

/// Returns the best of `candidates`, until they reach `budget_bytes`. The last one may take several passes.
pub fn select_best(mut candidates: Vec<TransferCandidate>, mut budget_bytes: u64) -> Vec<TransferCandidate> {
    candidates.sort_by_key(|candidate| std::cmp::Reverse(candidate.priority));
    candidates.retain(|candidate| {
        let has_budget = budget_bytes > 0;
        budget_bytes = budget_bytes.saturating_sub(candidate.range.len() as u64);
        has_budget
    });
    candidates
}

/// Returns which of `carriers` gets `alias`. The assignment rotates, so a slow or full carrier only delays its part.
pub fn select_carrier(carriers: &[NodeId], alias: Alias, now: Timestamp) -> Option<NodeId> {
    let rotation = now.div_euclid(LONG_LINK_PERIOD_MS);
    Some(carriers[(i64::from(alias.sequence) + rotation).checked_rem_euclid(carriers.len() as i64)? as usize])
}
