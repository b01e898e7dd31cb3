//! Whether a station may present its archive as whole (invariant I7).
//!
//! A station *catches up* while any of these holds:
//!
//! - It has not compared state with every unrevoked station of the manifest since its start, a readmitted one included.
//!   Nothing on a disk, and no clock, tells a restart from a rollback. Any one station may be the only other holder of what this one had signed
//!   for, and the only node that knows of it.
//! - Its object store may have packs that it has not indexed.
//! - Another station is restoring retired streams to it.
//! - It waits for [missing payloads](super::missing), which include all that it lacked at the end of that comparison.
//!
//! Ordinary replication lag is none of these.
//!
//! | Cause | It ends when |
//! | --- | --- |
//! | Any start, on the same disk or on a new or restored one | It has compared state with every other unrevoked station, directly, through satellites or through robots that carry receipts, and holds what it lacked then. A station whose receipts are void counts only once it has indexed its packs, and has signed again for all that this one has not receipted. |
//! | A peer has a certificate of the fleet but is not in the manifest, which may therefore be old. One that shows that it has never been in service does not count. | The manifest lists the peer and, if that is a station, they have compared state. It also ends if you run `fleet publish` at this station with a manifest that lacks the peer. |
//! | A station is readmitted that was revoked during the comparison after the start | It has compared state with that station. |
//! | Any start with an archive, also during an outage | It has listed the archive completely and indexed the packs that it lacked, or an operator declares them lost. |
//! | Another station is restoring retired streams to it | That station has finished. |
//! | Corrupt payloads, payloads refused for lack of space, or payloads that it could not write | It holds them. |
//! | Its writes fail or have blocked for 3 minutes, and receipts list payloads that it lacks, or a peer is sending some. An idle station notices that within 5 more minutes. | It holds them. |

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use cairn_model::claim::{ArchiveSummary, Incarnations};
use cairn_model::fleet::NodeId;

/// How a station came to have every receipt that a peer announced.
#[derive(Clone, Copy)]
pub struct Exchange {
    /// The peer, if it is a station.
    pub linked_station: Option<NodeId>,
    /// Whether the station should still wait for a planned link to another station before it signs.
    pub is_awaiting_station: bool,
}

/// What this station has heard from another unrevoked station of the manifest.
pub struct StationReport<'a> {
    pub station: NodeId,
    pub summary: Option<&'a ArchiveSummary>,
}

impl StationReport<'_> {
    /// Returns whether the station holds more than the `known_count` observations that this one knows of. A relay that
    /// has just started can forward a summary before its receipts, and retired streams have none until their revival.
    /// Observations that only this one holds raise `known_count` too, so a station that has yet to sign says so.
    fn has_unknown_items(&self, own: OwnDisk, known_count: u64) -> bool {
        let Some(summary) = &self.summary else { return false };
        let holds_unsigned = own.is_named_by(self) && summary.unsigned_holders.contains(&own.station.0.into());
        summary.is_signing_anew || summary.has_unsigned_items && !holds_unsigned || summary.min_item_count > known_count
    }
}

#[derive(Default)]
pub struct Completeness {
    has_compared_with_peer: bool,
    has_compared_with_stations: bool,
    /// The stations whose receipts this one has fetched since its start.
    compared_stations: BTreeSet<NodeId>,
    /// The stations that have not finished restoring their retired streams to this one, with the size of those.
    restoring_item_counts: BTreeMap<NodeId, u64>,
}

impl Completeness {
    /// Returns whether [`Self::record_peer_comparison`] or [`Self::record_exchange`] can change anything.
    pub fn needs_comparison(&self) -> bool {
        !self.has_compared_with_peer || !self.has_compared_with_stations
    }

    /// Returns the stations that this one waits for, apart from those that are restoring to it on an open link.
    /// `count_known` is as in [`Self::record_exchange`].
    pub fn list_awaited_stations(
        &self,
        reports: &[StationReport],
        own: OwnDisk,
        is_linked: impl Fn(NodeId) -> bool,
        count_known: impl FnOnce() -> u64,
    ) -> Vec<NodeId> {
        let known_count = LazyCell::new(count_known);
        let is_awaited = |report: &&StationReport| {
            let is_uncompared = || {
                !self.compared_stations.contains(&report.station)
                    || self.restoring_item_counts.is_empty() && report.has_unknown_items(own, *known_count)
            };
            self.needs_station_comparison() && is_uncompared()
                || self.restoring_item_counts.contains_key(&report.station) && !is_linked(report.station)
        };
        reports.iter().filter(is_awaited).map(|report| report.station).collect()
    }

    pub fn has_compared_with_peer(&self) -> bool {
        self.has_compared_with_peer
    }

    /// Returns whether this station has fetched the receipts of `station` since its start.
    pub fn has_compared_with(&self, station: NodeId) -> bool {
        self.compared_stations.contains(&station)
    }

    pub fn needs_station_comparison(&self) -> bool {
        !self.has_compared_with_stations
    }

    /// Returns whether the station may lack payloads that it cannot list.
    pub fn is_catching_up(&self) -> bool {
        self.needs_comparison() || !self.restoring_item_counts.is_empty()
    }

    /// Returns the size of the largest retired archive that another station has not finished restoring to this one.
    pub fn get_restoring_item_count(&self) -> u64 {
        self.restoring_item_counts.values().copied().max().unwrap_or(0)
    }

    /// Notes a sign that the disk has lost payloads which the station cannot list, as after a rollback.
    pub fn record_unknown_loss(&mut self) {
        self.has_compared_with_stations = false;
    }

    /// Takes the unrevoked `stations` that have ever been readmitted. The comparison has left one out that was revoked then.
    pub fn record_readmissions(&mut self, mut stations: impl Iterator<Item = NodeId>) {
        self.has_compared_with_stations &= stations.all(|station| self.compared_stations.contains(&station));
    }

    pub fn record_peer_comparison(&mut self) {
        self.has_compared_with_peer = true;
    }

    /// Notes that a peer has sent every receipt that it announced. `count_known` returns the number of observations that
    /// this station holds or knows to be missing.
    ///
    /// Returns whether that completes the comparison with the stations. The caller then waits for what their receipts
    /// list, and this one lacks.
    pub fn record_exchange(
        &mut self,
        exchange: Exchange,
        reports: &[StationReport],
        own: OwnDisk,
        count_known: impl FnOnce() -> u64,
    ) -> bool {
        self.compared_stations.extend(exchange.linked_station);
        // A summary that names this start is recent, and normally travels behind its author's receipts.
        self.compared_stations.extend(reports.iter().filter(|report| own.is_named_by(report)).map(|it| it.station));
        let known_count = LazyCell::new(count_known);
        let is_complete = self.needs_station_comparison()
            && reports.iter().all(|report| self.compared_stations.contains(&report.station))
            && self.restoring_item_counts.is_empty()
            && !reports.iter().any(|report| report.has_unknown_items(own, *known_count));
        self.has_compared_with_stations |= is_complete;
        is_complete
    }

    /// Takes the other stations' reports whenever one of them, or this station's own record, has changed.
    pub fn review_summaries(&mut self, reports: &[StationReport], own: OwnDisk) {
        let find_restoration = |report: &StationReport| {
            let summary = report.summary.as_ref().filter(|summary| summary.retired_item_count > 0)?;
            let peer = summary.peers.iter().find(|peer| peer.station == u32::from(own.station.0));
            let is_complete = peer.and_then(|peer| own.record.locate_round(peer.complete_round?)).is_some();
            (!is_complete).then_some((report.station, summary.retired_item_count))
        };
        self.restoring_item_counts = reports.iter().filter_map(find_restoration).collect();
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
        let mut completeness = Completeness::default();
        for (retired_item_count, known_count, expected) in [(40, 0, false), (0, 0, false), (0, 40, true)] {
            let peers = vec![PeerSummary { station: 0, incarnation: 7, complete_round: None }];
            let summary = ArchiveSummary { retired_item_count, peers, min_item_count: 40, ..ArchiveSummary::default() };
            let reports = [StationReport { station: NodeId(1), summary: Some(&summary) }];
            completeness.review_summaries(&reports, own);
            assert_eq!(completeness.record_exchange(exchange, &reports, own, || known_count), expected);
        }
    }
}
