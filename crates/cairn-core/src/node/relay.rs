//! Replication through satellites, to stations that no terrestrial link reaches.
//!
//! The plan chooses one carrier per item and station. Plans, clocks and carriers can fail, so the oldest items that
//! still lack a receipt also spread to every satellite, in spare air time.

use prost::Message as _;

use super::Node;
use crate::Timestamp;
use crate::alias::AliasSet;
use crate::driver::TransferClass;
use crate::fleet::{NodeId, Role};
use crate::planner::bookings::encode_delivery;
use crate::planner::score::compute_archive_score;
use crate::record::RecordKind;
use crate::record_body::{BookedDelivery, Booking};
use crate::session::Session;
use crate::timer::has_elapsed;

const RELAY_HORIZON_CYCLES: i64 = 16;
/// A station is presumed alive for this long after news of it.
const LIVENESS_CYCLES: i64 = 4;
/// Bounds the spare copies that one plan of a link adds. See journal/relay.md.
const MAX_SPARE_COUNT: u64 = 1024;

/// Evictable copies are not booked: an item that is evicted each time would otherwise never travel in a protected class.
fn book_delivery(session: &Session, station: NodeId, delivered_at: Timestamp, missing: &AliasSet) -> BookedDelivery {
    encode_delivery(
        station,
        delivered_at,
        &missing.intersection(&session.peer_holdings).difference(&session.peer_spares),
    )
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

    /// Returns when `satellite`, loaded at `from`, has next met `station`.
    fn find_delivery_time(&self, satellite: NodeId, station: NodeId, from: Timestamp) -> Option<Timestamp> {
        let mut contacts =
            self.config.plan.iter_contacts(satellite, from, from + RELAY_HORIZON_CYCLES * self.get_cycle_ms());
        let contact = contacts.find(|contact| contact.get_peer(satellite) == station)?;
        Some(contact.end_at.min(contact.start_at.max(from) + self.get_cycle_ms() / 4))
    }

    /// Loads the satellite with what the remote stations on its way lack and no earlier satellite brings them.
    /// Returns what it already carries for them.
    pub(super) fn plan_relay(&self, session: &mut Session, eligible_at: Option<Timestamp>) -> Vec<BookedDelivery> {
        let (now, cycle_ms, satellite) = (self.now, self.get_cycle_ms(), session.peer);
        let stations = self.list_remote_stations();
        let (mut required, mut unreceipted, mut deliveries) = (AliasSet::new(), AliasSet::new(), Vec::new());
        for &station in &stations {
            let missing = self.collect_unreceipted(station);
            let mut unbooked = missing.difference(&session.peer_holdings);
            unreceipted.insert_all(&unbooked);
            let Some(delivered_at) = self.find_delivery_time(satellite, station, now) else { continue };
            deliveries.push(book_delivery(session, station, delivered_at, &missing));
            if self.is_presumed_alive(station) && !self.has_carrier_before(station, delivered_at - cycle_ms / 2) {
                let period = now - cycle_ms..=delivered_at + cycle_ms / 10;
                unbooked.remove_all(&self.bookings.collect_booked(station, period, satellite, now));
                required.insert_all(&unbooked);
            }
        }
        let spare = unreceipted.difference(&required).select_first(MAX_SPARE_COUNT);
        session.queue.remove_unoffered(|transfer| {
            !if transfer.class == TransferClass::Spare { &spare } else { &required }.contains(transfer.item.alias)
        });
        required.insert_all(&spare);
        (session.unloaded, session.unloaded_spare) = (required, spare);
        session.is_relaying = stations.iter().any(|station| self.is_presumed_alive(*station));
        if !stations.is_empty() {
            self.enqueue_partials(session, TransferClass::Replication, eligible_at);
        }
        deliveries
    }

    fn collect_unreceipted(&self, station: NodeId) -> AliasSet {
        self.holdings.held.difference(&self.records.collect_receipted(|author| author == station))
    }

    /// Books all that a departing satellite carries for remote stations, so that the next one takes other items.
    pub(super) fn publish_relay_booking(&mut self, session: &Session) {
        let deliveries = self.list_remote_stations().into_iter().filter_map(|station| {
            let delivered_at = self.find_delivery_time(session.peer, station, self.now)?;
            Some(book_delivery(session, station, delivered_at, &self.collect_unreceipted(station)))
        });
        let booking = Booking { carrier: session.peer.0.into(), deliveries: deliveries.collect() };
        if !booking.deliveries.is_empty() {
            // Bit 48 keeps it from replacing the booking of the same pass for robots.
            let subject = 1 << 48 | u64::from(session.peer.0) << 32 | u64::from((session.opened_at / 1000) as u32);
            self.publish_record(RecordKind::BOOKING, subject, &booking.encode_to_vec());
        }
    }

    /// Returns whether a satellite that this station meets can bring data to `station` before `deadline`.
    fn has_carrier_before(&self, station: NodeId, deadline: Timestamp) -> bool {
        self.iter_coming_contacts(self.config.id, Role::Satellite, deadline - self.now).any(|contact| {
            let time =
                self.find_delivery_time(contact.get_peer(self.config.id), station, contact.start_at.max(self.now));
            time.is_some_and(|time| time < deadline)
        })
    }

    /// Offers another satellite spare copies of what some station may lack.
    pub(super) fn plan_crosslink_relay(&self, session: &mut Session, eligible_at: Option<Timestamp>) {
        let unsent = self.holdings.held.difference(&session.peer_holdings).difference(&session.queue.collect_aliases());
        let spare = self.records.filter_unreplicated(&unsent, &self.config.fleet).select_first(MAX_SPARE_COUNT);
        for item in self.holdings.iter_items(&spare) {
            let score = compute_archive_score(&self.config, item, None, self.now);
            session.queue.push(self.create_transfer(item, TransferClass::Spare, score, eligible_at));
        }
    }
}
