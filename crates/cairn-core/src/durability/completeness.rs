//! Whether a station may present its archive as whole (invariant I7).
//!
//! A station *catches up* while any of these holds:
//!
//! - It has not compared state with a peer since its start, so it may have been rolled back.
//! - It is *recovering*: it has a new disk, has lost data, or has refused data for lack of space. That state survives
//!   restarts. It ends when the station has compared state with another station, and holds what was missing then.
//! - Another station is restoring retired streams to it.
//!
//! Ordinary replication lag is none of these.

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
    /// Whether the plan has a contact with another station now.
    pub has_planned_station_link: bool,
    /// Whether the station should still wait for that contact before it signs.
    pub is_awaiting_station: bool,
}

/// What this station has heard from another that has run at some time.
pub struct StationReport {
    pub station: NodeId,
    /// Whether it runs the first release, which publishes no summary.
    pub is_first_release: bool,
    pub summary: Option<ArchiveSummary>,
}

#[derive(Default)]
pub struct Completeness {
    has_compared_with_peer: bool,
    is_recovering: bool,
    needs_station_comparison: bool,
    /// The stations whose receipts this one has fetched since `needs_station_comparison` was set.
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
    /// `is_recovering` is the value on the disk, and true if the disk has none.
    pub fn new(is_recovering: bool) -> Self {
        Self { is_recovering, needs_station_comparison: is_recovering, ..Self::default() }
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
        !self.has_compared_with_peer
            || self.needs_station_comparison
            || lacks_data
            || self.restoring_item_count.is_some()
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
    }

    pub fn record_stored(&mut self, alias: Alias) {
        self.unrecovered.remove(alias);
    }

    pub fn record_peer_comparison(&mut self) {
        self.has_compared_with_peer = true;
    }

    /// Notes that a peer has sent every receipt that it announced.
    ///
    /// Returns whether that completes the comparison with a station. The caller then passes what the other stations'
    /// receipts list, and this one lacks, to [`Self::record_missing`].
    pub fn record_exchange(
        &mut self,
        exchange: Exchange,
        reports: &[StationReport],
        own: OwnDisk,
        is_only_station: bool,
    ) -> bool {
        // A satellite gets a summary only behind all of its author's receipts. One that names this disk is also recent.
        let relayed = reports.iter().filter(|report| own.is_named_by(report)).map(|report| report.station);
        self.compared_stations.extend(relayed.chain(exchange.linked_station));
        let is_compared = |report: &StationReport| self.compared_stations.contains(&report.station);
        let is_informed = |report: &StationReport| {
            report.is_first_release || report.summary.as_ref().is_some_and(|summary| !summary.is_uncompared)
        };
        // In a new fleet, or after several wipes, no station is informed. Together they still know all that remains.
        let is_complete = is_only_station
            || reports.iter().any(|report| is_compared(report) && is_informed(report))
            || (!reports.is_empty() && reports.iter().all(is_compared))
            || (!reports.is_empty()
                && !exchange.has_planned_station_link
                && reports.iter().all(|it| it.is_first_release));
        let has_completed = is_complete && self.needs_station_comparison;
        self.needs_station_comparison &= !is_complete;
        has_completed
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
