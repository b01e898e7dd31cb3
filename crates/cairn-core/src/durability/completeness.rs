//! Whether a station may present its archive as whole (invariant I7).
//!
//! A station *catches up* while any of these holds:
//!
//! - It has not compared state with a peer since its start, so it may have been rolled back.
//! - Its disk is *outdated*: it was last written a cycle or more before the start, as an old backup was. A robot or
//!   satellite may know nothing of the time since, so that ends only at a comparison with a station that has lost
//!   nothing, or with all stations.
//! - It is *recovering*: it has a new disk, has lost data, or has refused data for lack of space. That state survives
//!   restarts. It ends when the station has compared state with the other stations, and holds what was missing
//!   then. After a wipe or a rollback it needs every unrevoked station of the manifest, because any one of them may be
//!   the only other holder of what it had signed for. Otherwise one station that has lost nothing is enough.
//! - Another station is restoring retired streams to it.
//!
//! Ordinary replication lag is none of these.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::claim::{ArchiveSummary, Incarnations};
use cairn_model::fleet::NodeId;

use crate::timer::has_elapsed;

/// How a station came to have every receipt that a peer announced.
#[derive(Clone, Copy)]
pub struct Exchange {
    /// The peer, if it is a station.
    pub linked_station: Option<NodeId>,
    /// Whether the station should still wait for a planned link to another station before it signs.
    pub is_awaiting_station: bool,
}

/// What this station has heard from another unrevoked station of the manifest.
pub struct StationReport {
    pub station: NodeId,
    pub summary: Option<ArchiveSummary>,
}

#[derive(Default)]
pub struct Completeness {
    has_compared_with_peer: bool,
    /// While the disk is outdated: when it was last written before that.
    outdated_since: Option<Timestamp>,
    is_recovering: bool,
    needs_station_comparison: bool,
    has_unknown_loss: bool,
    /// The stations whose receipts this one has fetched since its start.
    compared_stations: BTreeSet<NodeId>,
    /// What the station must hold for its recovery to end.
    unrecovered: AliasSet,
    /// Since when no valid receipt lists any of `unrecovered`, and no more has been added to it.
    unreceipted_since: Option<Timestamp>,
    is_remainder_lost: bool,
    /// The size of the largest retired archive that another station has not finished restoring to this one.
    restoring_item_count: Option<u64>,
}

impl Completeness {
    /// The arguments are the values on the disk, and true if the disk has none.
    pub fn new(is_recovering: bool, has_unknown_loss: bool) -> Self {
        Self { is_recovering, needs_station_comparison: is_recovering, has_unknown_loss, ..Self::default() }
    }

    /// Takes the last result of [`Self::get_current_at`] that the disk has, at a start.
    pub fn check_disk_age(&mut self, current_at: Option<Timestamp>, now: Timestamp, cycle_ms: i64) {
        self.outdated_since = current_at.filter(|time| has_elapsed(now, *time, cycle_ms));
    }

    /// Returns the latest time at which the disk was not outdated.
    pub fn get_current_at(&self, now: Timestamp) -> Timestamp {
        self.outdated_since.unwrap_or(now)
    }

    /// Returns whether [`Self::record_peer_comparison`] or [`Self::record_exchange`] can change anything.
    pub fn needs_comparison(&self) -> bool {
        !self.has_compared_with_peer || self.outdated_since.is_some() || self.needs_station_comparison
    }

    /// Returns whether the station may have lost payloads that it cannot list, and has not asked every station since.
    pub fn has_unknown_loss(&self) -> bool {
        self.has_unknown_loss
    }

    /// Returns whether a comparison with `station` would advance the recovery.
    pub fn awaits_station(&self, station: NodeId) -> bool {
        (self.needs_station_comparison || self.outdated_since.is_some()) && !self.compared_stations.contains(&station)
    }

    pub fn has_compared_with_peer(&self) -> bool {
        self.has_compared_with_peer
    }

    pub fn needs_station_comparison(&self) -> bool {
        self.needs_station_comparison
    }

    /// Returns the state to persist.
    pub fn is_recovering(&self) -> bool {
        self.is_recovering && (self.needs_station_comparison || !self.unrecovered.is_empty())
    }

    pub fn is_catching_up(&self) -> bool {
        let lacks_data = !self.unrecovered.is_empty() && !self.is_remainder_lost;
        self.needs_comparison() || lacks_data || self.restoring_item_count.is_some()
    }

    pub fn get_unrecovered(&self) -> &AliasSet {
        &self.unrecovered
    }

    pub fn get_restoring_item_count(&self) -> u64 {
        self.restoring_item_count.unwrap_or(0)
    }

    /// Notes payloads that the station has lost, or has refused for lack of space.
    pub fn record_missing(&mut self, aliases: &AliasSet) {
        self.is_recovering = true;
        self.unrecovered.insert_all(aliases);
        self.unreceipted_since = None;
        self.is_remainder_lost = false;
    }

    /// Notes a sign that the disk has lost payloads which the station cannot list, as after a rollback.
    pub fn record_unknown_loss(&mut self) {
        self.is_recovering = true;
        self.needs_station_comparison = true;
        self.has_unknown_loss = true;
    }

    pub fn record_stored(&mut self, alias: Alias) {
        self.unrecovered.remove(alias);
    }

    pub fn record_peer_comparison(&mut self) {
        self.has_compared_with_peer = true;
    }

    /// Notes that a peer has sent every receipt that it announced. `count_known` returns the number of observations that
    /// this station holds or knows to be missing.
    ///
    /// Returns whether that completes the comparison with the stations. The caller then passes what their receipts
    /// list, and this one lacks, to [`Self::record_missing`].
    pub fn record_exchange(
        &mut self,
        exchange: Exchange,
        reports: &[StationReport],
        own: OwnDisk,
        count_known: impl FnOnce() -> u64,
    ) -> bool {
        self.compared_stations.extend(exchange.linked_station);
        let known_count = LazyCell::new(count_known);
        // A summary that names this start is recent, and normally travels behind its author's receipts.
        self.compared_stations.extend(reports.iter().filter(|report| own.is_named_by(report)).map(|it| it.station));
        // A relay that has just started can forward it before those, and retired streams have none until their revival.
        let is_known = |report: &StationReport| {
            report.summary.as_ref().is_none_or(|summary| summary.min_item_count <= *known_count)
        };
        let is_compared = |report: &StationReport| self.compared_stations.contains(&report.station);
        let is_informed = |report: &StationReport| report.summary.as_ref().is_some_and(|it| !it.is_uncompared);
        // A station that has lost its own disk knows nothing of the time since the backup either.
        let is_received = |report: &StationReport| is_compared(report) && is_known(report);
        if reports.iter().all(is_received) || reports.iter().any(|report| is_received(report) && is_informed(report)) {
            self.outdated_since = None;
        }
        let has_enough_stations = reports.iter().all(is_compared)
            || (!self.has_unknown_loss && reports.iter().any(|report| is_compared(report) && is_informed(report)));
        let is_complete = self.needs_station_comparison
            && has_enough_stations
            && self.restoring_item_count.is_none()
            && reports.iter().filter(|report| is_compared(report)).all(is_known);
        self.needs_station_comparison &= !is_complete;
        self.has_unknown_loss &= !is_complete;
        is_complete
    }

    /// Takes the other stations' reports whenever one of them, or this station's own record, has changed.
    pub fn review_summaries(&mut self, reports: &[StationReport], own: OwnDisk) {
        let is_restoring = |summary: &&ArchiveSummary| {
            let peer = summary.peers.iter().find(|peer| peer.station == u32::from(own.station.0));
            summary.retired_item_count > 0
                && peer.and_then(|peer| own.record.locate_round(peer.complete_round?)).is_none()
        };
        let summaries = reports.iter().filter_map(|report| report.summary.as_ref());
        self.restoring_item_count = summaries.filter(is_restoring).map(|summary| summary.retired_item_count).max();
    }

    /// Takes whether any valid receipt lists a member of [`Self::get_unrecovered`].
    ///
    /// No timeout can tell a lost holder from an unreachable one, so the station waits until the holder revokes its
    /// receipt or the operator revokes the holder. A holder that revokes has a cycle to sign again what it still has.
    pub fn review_recovery(&mut self, is_receipted: bool, now: Timestamp, cycle_ms: i64) {
        self.unreceipted_since = if is_receipted { None } else { self.unreceipted_since.or(Some(now)) };
        self.is_remainder_lost = self.unreceipted_since.is_some_and(|time| has_elapsed(now, time, cycle_ms));
    }
}

/// This station, as the others' summaries name it.
#[derive(Clone, Copy)]
pub struct OwnDisk<'a> {
    pub station: NodeId,
    pub record: &'a Incarnations,
}

impl OwnDisk<'_> {
    fn is_named_by(&self, report: &StationReport) -> bool {
        let mut peers = report.summary.iter().flat_map(|summary| &summary.peers);
        peers.any(|peer| {
            peer.station == u32::from(self.station.0) && Some(peer.incarnation) == self.record.get_current()
        })
    }
}

#[cfg(test)]
mod tests {
    use cairn_model::claim::PeerSummary;

    use super::*;

    #[test]
    fn comparison_ends_only_once_the_receipts_of_revived_streams_have_arrived() {
        let record = Incarnations { valid: vec![7], ..Incarnations::default() };
        let own = OwnDisk { station: NodeId(0), record: &record };
        let exchange = Exchange { linked_station: None, is_awaiting_station: false };
        let mut completeness = Completeness::new(true, true);
        for (retired_item_count, known_count, expected) in [(40, 0, false), (0, 0, false), (0, 40, true)] {
            let peers = vec![PeerSummary { station: 0, incarnation: 7, complete_round: None }];
            let summary = ArchiveSummary { retired_item_count, peers, is_uncompared: false, min_item_count: 40 };
            let reports = [StationReport { station: NodeId(1), summary: Some(summary) }];
            completeness.review_summaries(&reports, own);
            assert_eq!(completeness.record_exchange(exchange, &reports, own, || known_count), expected);
        }
    }
}
