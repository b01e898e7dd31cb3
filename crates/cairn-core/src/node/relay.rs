//! Replication through satellites, to stations that no terrestrial link reaches.
//!
//! [`schedule`] chooses carriers and the order of loading from the plan. Plans, clocks and carriers can fail, so the
//! oldest items that still lack a receipt also spread to every satellite in spare air time, and by [`flooding`] to robots.

mod flooding;
mod link;
mod routes;
mod schedule;

use std::collections::BTreeSet;

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::record::{Record, RecordKind};
use cairn_model::record_body::Booking;
use cairn_model::transfer::TransferClass;
use prost::Message as _;

pub use self::link::RelayLink;
use self::schedule::{Backlog, Holding, Pass, Schedule, Urgency};
use super::Node;
use crate::planner::bookings::{decode_aliases, encode_delivery};
use crate::planner::score::compute_archive_score;
use crate::session::Session;
use crate::timer::{Timer, has_elapsed};

/// A station is presumed alive for this long after news of it.
const LIVENESS_CYCLES: i64 = 8;
/// Bounds the spare copies that one plan of a link adds. See journal/relay.md.
const MAX_SPARE_COUNT: u64 = 1024;
/// Bounds the items without a booking that one plan ranks per remote station. They differ only in being saved or not.
const MAX_UNBOOKED_COUNT: u64 = 1 << 15;

#[derive(Default)]
pub struct Relay {
    /// `None` while terrestrial links reach every running station.
    schedule: Option<Schedule>,
    /// What came from a cache and not from custody. Another station probably has it, although no receipt says so yet.
    pub relayed: AliasSet,
    request_timer: Timer,
    has_large_backlog: bool,
}

impl Relay {
    pub fn is_active(&self) -> bool {
        self.schedule.is_some()
    }
}

impl Node {
    /// Returns whether the latest health record of `station` came from a peer of `sender_role` within `period_ms`.
    fn has_heard_through(&self, station: NodeId, sender_role: Role, period_ms: i64) -> bool {
        self.records.get_singleton(RecordKind::HEALTH, station).is_some_and(|heard| {
            heard.sender_role == Some(sender_role) && !has_elapsed(self.now, heard.heard_at, period_ms)
        })
    }

    /// Returns the stations that are more than two open terrestrial links away.
    pub(super) fn list_remote_stations(&self) -> Vec<NodeId> {
        let is_near = |station: &NodeId| {
            self.sessions.values().any(|session| session.peer == *station || session.peer_neighbors.contains(station))
        };
        self.config
            .fleet
            .iter_role(Role::Station)
            .filter(|station| *station != self.config.id && !is_near(station))
            .collect()
    }

    /// A station whose planned terrestrial links are silent is probably down, unless a satellite has brought news of it.
    fn is_presumed_alive(&self, station: NodeId) -> bool {
        let period_ms = LIVENESS_CYCLES * self.get_cycle_ms();
        let has_planned_link = self
            .iter_coming_contacts(station, Role::Station, 0)
            .any(|contact| contact.get_peer(station) == self.config.id);
        self.has_heard_through(station, Role::Satellite, period_ms)
            || (!has_planned_link
                && (!has_elapsed(self.now, self.started_at, period_ms)
                    || self.has_heard_through(station, Role::Station, period_ms)))
    }

    pub(super) fn has_live_remote_station(&self) -> bool {
        self.list_remote_stations().into_iter().any(|station| self.is_presumed_alive(station))
    }

    /// Returns whether `satellite` should carry all records: for remote stations, or for other satellites.
    pub(super) fn has_relay_audience(&self, satellite: NodeId) -> bool {
        self.has_live_remote_station()
            || self.iter_coming_contacts(satellite, Role::Satellite, self.get_cycle_ms()).next().is_some()
    }

    /// Loads the satellite with what it brings to remote stations sooner than the booked carriers, most urgent first.
    pub(super) fn plan_relay(&mut self, session: &mut Session, eligible_at: Option<Timestamp>) {
        self.publish_relay_booking(session);
        session.relay.replan_count = None;
        let (stations, held) = (self.list_remote_stations(), &self.holdings.held);
        let (mut unreplicated, mut receipted, mut backlogs) = (AliasSet::new(), AliasSet::new(), Vec::new());
        for &station in &stations {
            let aliases = self.records.collect_receipted(|author| author == station);
            let missing = held.difference(&aliases);
            receipted.insert_all(&aliases);
            unreplicated.insert_all(&missing);
            if self.is_presumed_alive(station) {
                let mut missing = missing.difference(&session.relay.carried);
                let booked = self.relay.schedule.get_or_insert_default().get_booked();
                let unbooked = missing.difference(booked);
                if unbooked.len() > MAX_UNBOOKED_COUNT {
                    missing = missing.intersection(booked);
                    missing.insert_all(&unbooked.select_first(MAX_UNBOOKED_COUNT));
                    session.relay.replan_count = Some(session.relay.carried.len() + MAX_UNBOOKED_COUNT / 2);
                }
                backlogs.push(Backlog { station, missing });
            }
        }
        session.is_relaying = !backlogs.is_empty();
        session.relay.urgencies.clear();
        if session.is_relaying {
            self.rank_backlogs(session, &backlogs, &unreplicated, receipted);
        } else {
            (self.relay.schedule, self.relay.relayed) = Default::default();
        }
        let mut required = session.relay.restart_loading();
        let spare = unreplicated.difference(&session.peer_holdings).difference(&required).select_first(MAX_SPARE_COUNT);
        session.queue.remove_unoffered(|transfer| match transfer.class {
            TransferClass::Spare => !spare.contains(transfer.item.alias),
            _ => session.relay.find_rank(&transfer.item) != Some(transfer.score as Urgency),
        });
        required.insert_all(&spare);
        (session.unloaded, session.unloaded_spare) = (required, spare);
        if !stations.is_empty() {
            self.enqueue_partials(session, TransferClass::Replication, eligible_at);
        }
    }

    /// Sets the link's urgencies. Some remote station lacks each of `unreplicated`, and some holds each of `receipted`.
    fn rank_backlogs(
        &mut self,
        session: &mut Session,
        backlogs: &[Backlog],
        unreplicated: &AliasSet,
        mut receipted: AliasSet,
    ) {
        let held = &self.holdings.held;
        // A terrestrial link saves every item at once.
        let has_neighbor = self.sessions.values().any(|other| other.peer_role == Role::Station);
        self.relay.relayed = self.relay.relayed.difference(&receipted);
        receipted.insert_all(&self.relay.relayed);
        session.relay.small_item_bytes = self.holdings.held_bytes / (2 * held.len() + 1);
        let iter_stations = || self.config.fleet.iter_role(Role::Station);
        session.relay.station_index = iter_stations().filter(|station| *station < self.config.id).count() as u64;
        session.relay.station_count = iter_stations().count() as u64;
        let saved = if has_neighbor { held } else { &receipted };
        let end_at = session.budget.end_at.unwrap_or(self.now).clamp(self.now, self.now + self.get_cycle_ms() / 4);
        let schedule = self.relay.schedule.get_or_insert_default();
        schedule.remove_finished(&held.difference(unreplicated), self.now, self.config.fleet.cycle_ms);
        let pass = Pass { satellite: session.peer, now: self.now, end_at };
        session.relay.urgencies = schedule.rank_items(&self.config, &pass, backlogs, saved);
        if unreplicated.len() <= MAX_SPARE_COUNT {
            // Every satellite can take so few items, which covers faults that no plan shows.
            let aliases: BTreeSet<_> = backlogs.iter().flat_map(|backlog| backlog.missing.iter()).collect();
            session.relay.urgencies =
                aliases.into_iter().map(|alias| (alias, session.relay.find_urgency(alias).unwrap_or(0))).collect();
        }
    }

    /// Books what a satellite has brought and taken, so that other passes take other items.
    pub(super) fn publish_relay_booking(&mut self, session: &Session) {
        if !session.is_relaying {
            return;
        }
        let mut aliases = session.relay.carried.clone();
        aliases.insert_all(&session.relay.received);
        let delivery = encode_delivery(session.peer, session.opened_at, &aliases);
        let booking = Booking { carrier: session.peer.0.into(), deliveries: vec![delivery] };
        // Bit 48 keeps it from replacing the booking of the same pass for robots.
        let subject = 1 << 48 | u64::from(session.peer.0) << 32 | u64::from((session.opened_at / 1000) as u32);
        self.publish_record(RecordKind::BOOKING, subject, &booking.encode_to_vec());
    }

    pub(super) fn apply_relay_booking(&mut self, record: &Record) {
        let Some(schedule) = &mut self.relay.schedule else { return };
        let horizon_ms = schedule::HORIZON_CYCLES * self.config.fleet.cycle_ms;
        for delivery in Booking::decode(record.body()).unwrap_or_default().deliveries {
            let (holder, time) = (NodeId(delivery.receiver as u16), delivery.delivered_at);
            if self.config.fleet.get_role(holder).is_some_and(|role| role != Role::Robot)
                && !has_elapsed(self.now, time, horizon_ms)
            {
                schedule.add_booking(
                    Holding { author: record.key.author, holder, time },
                    record.version as Timestamp,
                    &decode_aliases(&delivery.aliases),
                );
            }
        }
    }

    /// Offers another satellite spare copies of what some station may lack.
    pub(super) fn plan_crosslink_relay(&self, session: &mut Session, eligible_at: Option<Timestamp>) {
        let unsent = self.holdings.held.difference(&session.peer_holdings).difference(&session.queue.collect_aliases());
        let spare = self.records.filter_unreplicated(&unsent, &self.config.fleet).select_first(MAX_SPARE_COUNT);
        self.enqueue_spare_copies(session, &spare, eligible_at);
    }

    fn enqueue_spare_copies(&self, session: &mut Session, aliases: &AliasSet, eligible_at: Option<Timestamp>) {
        if self.role == Role::Station {
            session.unloaded.insert_all(aliases);
            return session.unloaded_spare.insert_all(aliases);
        }
        for item in self.holdings.iter_items(aliases) {
            let score = compute_archive_score(&self.config, item, None, self.now);
            session.queue.push(self.create_transfer(item, TransferClass::Spare, score, eligible_at));
        }
    }
}
