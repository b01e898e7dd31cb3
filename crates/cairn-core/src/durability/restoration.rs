//! Restoring retired streams to a station that has lost them, or has joined the fleet (invariant I5).
//!
//! For each other station, this one remembers the latest signing round that it has heard. That station held every
//! retired stream by then. If its incarnations record stops listing that round, its disk was wiped or rolled back. The
//! retired streams are then revived a page at a time, newest first, and replicate like any live stream. Each row has the
//! rounds of its own time, so after a rollback the restoration stops at the first row that the disk still has.
//!
//! A station that is down or full is restored in the same way, once streams have retired without it.
//!
//! The next page normally waits for the receipts of the previous one. Through satellites that takes cycles, so pages
//! are then read ahead, up to a *window* of what the station's links can carry in a round trip. Overdue streams,
//! which the station never had, do not count towards it: relaying must see them all to send the earliest deadlines first.
//!
//! Retired streams return in pages of 4,096. Over a terrestrial link, each page waits for the receipts of the previous
//! one. For a running station that needs relaying, the others load all that it has missed at once, and as much of what
//! it has lost as its planned contacts carry in eight cycles. They stop at 131,072 streams in memory, and load the rest
//! as receipts arrive.

use std::collections::BTreeMap;

use bytes::Bytes;
use cairn_model::alias::{AliasSet, StreamId};
use cairn_model::claim::{Incarnations, PeerSummary, SigningRound};
use cairn_model::fleet::NodeId;
use cairn_model::sequence_set::SequenceSet;
use cairn_model::storage::{RetiredSelection, RetiredStream};
use prost::Message as _;

use super::retirement::RetiredReceipts;

/// No page is read ahead while this many streams are live. A satellite's inventory may list twice as many.
const MAX_LIVE_STREAM_COUNT: usize = 1 << 17;

#[derive(Default)]
struct Peer {
    /// Round 0 of its current incarnation until a receipt from its present disk arrives.
    latest_round: Option<SigningRound>,
    progress: Option<Progress>,
}

/// The state of the restoration to one station.
#[derive(Default)]
struct Progress {
    /// The rows below this number remain; 0 after the last.
    cursor: u64,
    /// What has been revived for the station, and it has not yet receipted.
    unreceipted: AliasSet,
    /// An estimate of the size of `unreceipted`, without the overdue streams.
    unreceipted_bytes: u64,
    /// Pages are read ahead while `unreceipted_bytes` is below this.
    window_bytes: u64,
    /// See [`Restoration::is_rolled_back`].
    is_rolled_back: bool,
}

#[derive(Clone, PartialEq, prost::Message)]
struct StoredPeers {
    #[prost(message, repeated, tag = "1")]
    peers: Vec<StoredPeer>,
}

#[derive(Clone, PartialEq, prost::Message)]
struct StoredPeer {
    #[prost(uint32, tag = "1")]
    station: u32,
    #[prost(message, optional, tag = "2")]
    latest_round: Option<SigningRound>,
    #[prost(uint64, optional, tag = "3")]
    cursor: Option<u64>,
    #[prost(bool, tag = "4")]
    is_rolled_back: bool,
}

pub struct Restoration {
    peers: BTreeMap<NodeId, Peer>,
    /// The next page is read when a station lacks receipts for fewer revived streams than this.
    page_stream_count: u32,
}

impl Restoration {
    /// The inverse of [`Self::encode`]. The streams that were revived before the start are ordinary live streams.
    pub fn decode(bytes: Bytes, page_stream_count: u32) -> Self {
        let from_stored = |stored: StoredPeer| {
            let StoredPeer { station, latest_round, cursor, is_rolled_back } = stored;
            let progress = cursor.map(|cursor| Progress { cursor, is_rolled_back, ..Progress::default() });
            (NodeId(station as u16), Peer { latest_round, progress })
        };
        let peers = StoredPeers::decode(bytes).unwrap_or_default().peers.into_iter().map(from_stored).collect();
        Self { peers, page_stream_count: page_stream_count.max(1) }
    }

    pub fn encode(&self) -> Bytes {
        let to_stored = |(station, peer): (&NodeId, &Peer)| StoredPeer {
            station: station.0.into(),
            latest_round: peer.latest_round,
            cursor: peer.progress.as_ref().map(|progress| progress.cursor),
            is_rolled_back: self.is_rolled_back(*station),
        };
        StoredPeers { peers: self.peers.iter().map(to_stored).collect() }.encode_to_vec().into()
    }

    /// Takes the newest incarnations record of `station`, and starts a restoration if it shows the need.
    pub fn check_station(&mut self, station: NodeId, record: &Incarnations, has_retired_streams: bool) {
        let is_known = self.peers.contains_key(&station);
        let peer = self.peers.entry(station).or_default();
        let has_lost_round = peer.latest_round.take_if(|round| record.locate_round(*round).is_none()).is_some();
        if has_retired_streams && (has_lost_round || !is_known) {
            let is_rolled_back = record.history.as_ref().is_some_and(|history| !history.earlier.is_empty());
            peer.progress = Some(Progress { cursor: u64::MAX, is_rolled_back, ..Progress::default() });
        }
        let first_round = record.get_current().map(|incarnation| SigningRound { incarnation, round: 0 });
        peer.latest_round = peer.latest_round.or(first_round);
    }

    /// Notes that streams which `station` lacks are about to retire. No page may be read until they have.
    pub fn restart_pages(&mut self, station: NodeId) {
        if let Some(peer) = self.peers.get_mut(&station) {
            peer.progress.get_or_insert_default().cursor = u64::MAX;
        }
    }

    pub fn get_page_stream_count(&self) -> usize {
        self.page_stream_count as usize
    }

    /// Returns whether `stream` has been revived for a station that has not yet receipted it. Streams that were read ahead
    /// do not count once the window has closed, so that they retire again if the station is down.
    pub fn is_restoring(&self, stream: StreamId) -> bool {
        let mut restorations = self.peers.values().filter_map(|peer| peer.progress.as_ref());
        restorations.any(|Progress { unreceipted, window_bytes, .. }| {
            unreceipted.get_stream(stream).is_some()
                && (*window_bytes > 0 || unreceipted.count_streams() < 2 * self.get_page_stream_count())
        })
    }

    /// Forgets the stations that the manifest has revoked. Returns whether there were any.
    pub fn retain_stations(&mut self, is_active: impl Fn(NodeId) -> bool) -> bool {
        self.peers.extract_if(.., |station, _| !is_active(*station)).count() > 0
    }

    /// Takes the round of a receipt of `station`, whose newest incarnations record is `record`.
    pub fn record_round(&mut self, station: NodeId, round: SigningRound, record: &Incarnations) {
        let Some(peer) = self.peers.get_mut(&station) else { return };
        if record.locate_round(round) > peer.latest_round.and_then(|latest| record.locate_round(latest)) {
            peer.latest_round = Some(round);
        }
    }

    /// Sets the window of each restoration in progress to `compute_window_bytes` of its station.
    pub fn update_windows(&mut self, compute_window_bytes: impl Fn(NodeId) -> u64) {
        for (station, peer) in &mut self.peers {
            if let Some(progress) = &mut peer.progress {
                progress.window_bytes = compute_window_bytes(*station);
            }
        }
    }

    /// Returns the next page to read, if a station is ready for one.
    pub fn find_due_page(&self, live_stream_count: usize) -> Option<(NodeId, RetiredSelection)> {
        self.peers.iter().find_map(|(station, peer)| {
            let Progress { cursor, unreceipted, unreceipted_bytes, window_bytes, .. } = peer.progress.as_ref()?;
            let can_read_ahead = unreceipted_bytes < window_bytes && live_stream_count < MAX_LIVE_STREAM_COUNT;
            let is_due = *cursor > 0 && (can_read_ahead || unreceipted.count_streams() < self.get_page_stream_count());
            is_due.then_some((*station, RetiredSelection::Before { number: *cursor, limit: self.page_stream_count }))
        })
    }

    /// Takes the `rows` of a page from [`Self::find_due_page`], and returns those to revive.
    pub fn finish_page(
        &mut self,
        station: NodeId,
        selection: &RetiredSelection,
        mut rows: Vec<RetiredStream>,
        record: &Incarnations,
    ) -> Vec<RetiredStream> {
        let progress = self.peers.get_mut(&station).and_then(|peer| peer.progress.as_mut());
        // The restoration may have started again during the read.
        let Some(progress) = progress.filter(
            |progress| matches!(selection, RetiredSelection::Before { number, .. } if *number == progress.cursor),
        ) else {
            return Vec::new();
        };
        let is_on_disk = |row: &RetiredStream| {
            let peers = RetiredReceipts::from_row(row).peers;
            let summary = peers.iter().find(|summary| summary.station == u32::from(station.0));
            summary.and_then(|summary| record.locate_round(summary.complete_round?)).is_some()
        };
        rows.truncate(rows.iter().position(is_on_disk).unwrap_or(rows.len()));
        progress.cursor = rows.get(self.page_stream_count as usize - 1).map_or(0, |row| row.number);
        rows.retain(|row| {
            let receipt = RetiredReceipts::from_row(row).find_receipt(station);
            receipt.and_then(|receipt| record.count_receipt(row.stream, &receipt)).as_ref() != Some(&row.sequences)
        });
        for row in &rows {
            progress.unreceipted.insert_stream(row.stream, row.sequences.clone());
            let RetiredReceipts { stats, is_overdue, .. } = RetiredReceipts::from_row(row);
            progress.unreceipted_bytes += if is_overdue { 0 } else { stats.size_bytes };
        }
        rows
    }

    /// Returns whether `station` is being restored to a disk that had signed receipts before, and so is not new.
    pub fn is_rolled_back(&self, station: NodeId) -> bool {
        self.peers.get(&station).and_then(|peer| peer.progress.as_ref()).is_some_and(|progress| progress.is_rolled_back)
    }

    /// Drops what the stations have receipted, and ends each restoration that is complete. `get_unreceipted` returns
    /// the sequences of a stream that this station holds and the given one has no valid receipt for.
    pub fn update_progress(&mut self, mut get_unreceipted: impl FnMut(NodeId, StreamId) -> SequenceSet) {
        for (station, peer) in &mut self.peers {
            let Some(progress) = &mut peer.progress else { continue };
            let mut unreceipted = AliasSet::new();
            for (stream, sequences) in progress.unreceipted.iter_streams() {
                unreceipted.insert_stream(stream, sequences & get_unreceipted(*station, stream));
            }
            let remaining_share = unreceipted.len() as f64 / progress.unreceipted.len().max(1) as f64;
            progress.unreceipted_bytes = (progress.unreceipted_bytes as f64 * remaining_share) as u64;
            progress.unreceipted = unreceipted;
            peer.progress.take_if(|progress| progress.cursor == 0 && progress.unreceipted.is_empty());
        }
    }

    /// Returns the other stations that hold every retired stream.
    pub fn iter_complete_stations(&self) -> impl Iterator<Item = NodeId> {
        self.peers.iter().filter(|(_, peer)| peer.progress.is_none()).map(|(station, _)| *station)
    }

    /// Returns the round by which `station` held every stream that is still retired, unless pages remain to be revived.
    pub fn find_listed_round(&self, station: NodeId) -> Option<SigningRound> {
        let peer = self.peers.get(&station)?;
        peer.latest_round.filter(|_| peer.progress.as_ref().is_none_or(|progress| progress.cursor == 0))
    }

    /// Returns the largest number of revived observations that one station has yet to receipt.
    pub fn count_unreceipted(&self) -> u64 {
        let counts = self.peers.values().filter_map(|peer| Some(peer.progress.as_ref()?.unreceipted.len()));
        counts.max().unwrap_or(0)
    }

    /// `current_incarnations` has each other station's current incarnation.
    pub fn summarize_peers(&self, current_incarnations: impl Iterator<Item = (NodeId, u64)>) -> Vec<PeerSummary> {
        let summarize_peer = |(station, incarnation): (NodeId, u64)| PeerSummary {
            station: station.0.into(),
            incarnation,
            complete_round: self
                .peers
                .get(&station)
                .filter(|peer| peer.progress.is_none())
                .and_then(|peer| peer.latest_round),
        };
        current_incarnations.map(summarize_peer).collect()
    }
}
