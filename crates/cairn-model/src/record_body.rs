//! The bodies of the records that nodes write, and of the entries that they persist.

use bytes::Bytes;

use crate::Timestamp;
use crate::alias::EncodedAliasSet;
use crate::grid::{CellMask, Position, Region, Tile};
use crate::header_message::GridIndexList;

/// A satellite's renewal of its lease on one robot's undelivered uploads. The subject is the robot's lowest stream id.
#[derive(Clone, PartialEq, prost::Message)]
pub struct LeaseRenewal {
    #[prost(message, required, tag = "1")]
    pub aliases: EncodedAliasSet,
    #[prost(uint32, tag = "2")]
    pub lease_s: u32,
    /// See [`crate::message::Hello::custody_id`].
    #[prost(fixed32, tag = "3")]
    pub custody_id: u32,
}

/// What a satellite is expected to deliver, or has delivered. Tags 3 and 4 are reserved.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Booking {
    #[prost(uint32, tag = "1")]
    pub carrier: u32,
    #[prost(message, repeated, tag = "2")]
    pub deliveries: Vec<BookedDelivery>,
    /// An [`EncodedAliasSet`] of what the carrier holds, or is about to, beyond what the author knew.
    #[prost(bytes = "bytes", tag = "5")]
    pub added: Bytes,
    /// The same for what it no longer holds.
    #[prost(bytes = "bytes", tag = "6")]
    pub removed: Bytes,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct BookedDelivery {
    #[prost(uint32, tag = "1")]
    pub receiver: u32,
    /// The end of the contact between carrier and receiver.
    #[prost(int64, tag = "2")]
    pub delivered_at: Timestamp,
    /// An [`EncodedAliasSet`], decoded only when a plan needs it.
    #[prost(bytes = "bytes", tag = "3")]
    pub aliases: Bytes,
}

/// A station's request that robots relay to the stations that its terrestrial links do not reach. An empty one withdraws
/// it. Tag 1 is reserved.
#[derive(Clone, PartialEq, prost::Message)]
pub struct RelayRequest {
    #[prost(uint32, repeated, tag = "2")]
    pub stations: Vec<u32>,
    /// Those of `stations` that are probably running.
    #[prost(uint32, repeated, tag = "3")]
    pub running_stations: Vec<u32>,
    /// The age, in quarters of a cycle, of the oldest observation that entered at the author and that one of `running_stations` is
    /// known to lack.
    #[prost(uint32, tag = "4")]
    pub lag_epochs: u32,
    /// The same for the oldest that only lacks a receipt.
    #[prost(uint32, tag = "5")]
    pub max_lag_epochs: u32,
    /// Whether what they lack would fill dozens of the author's passes.
    #[prost(bool, tag = "6")]
    pub has_excess_backlog: bool,
    /// Whether the author is catching up, and awaits one of `stations`. Robots then carry receipts at a higher cost.
    #[prost(bool, tag = "7")]
    pub needs_receipts: bool,
}

/// What a robot needs.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Demand {
    #[prost(int64, tag = "1")]
    pub issued_at: Timestamp,
    /// Streams with unsaved observations, whose receipts the robot needs.
    #[prost(fixed64, repeated, tag = "2")]
    pub open_streams: Vec<u64>,
    /// A [`Forecast`], decoded only when a plan needs it.
    #[prost(bytes = "bytes", tag = "3")]
    pub forecast: Bytes,
    #[prost(message, optional, tag = "4")]
    pub position: Option<Position>,
    /// The indexes of the areas that it last worked in, oldest first.
    #[prost(uint32, repeated, tag = "5")]
    pub visited_areas: Vec<u32>,
    /// Deliveries must score more: than what a full robot evicts, and than the price that its download budget sets.
    #[prost(float, tag = "6")]
    pub min_score: f32,
    /// A [`PayloadRequest`], decoded only when a plan needs it.
    #[prost(bytes = "bytes", tag = "7")]
    pub payload_request: Bytes,
    /// The tiles for which the robot needs the headers of every age, most urgent first.
    #[prost(fixed64, repeated, tag = "8")]
    pub history_tiles: Vec<u64>,
    /// An [`EncodedAliasSet`]: old headers around `history_tiles` that the robot has or does not need.
    #[prost(bytes = "bytes", tag = "24")]
    pub history_holdings: Bytes,
    /// The same for deliveries that only predicted targets ask for.
    #[prost(float, tag = "12")]
    pub min_predicted_score: f32,
    /// The keys of the areas that the robot has learned, in a fleet without named areas.
    #[prost(fixed32, repeated, tag = "13")]
    pub learned_areas: Vec<u32>,
    /// The weights of the model of its choices. Empty before its first visit.
    #[prost(float, repeated, tag = "14")]
    pub choice_weights: Vec<f32>,
}

/// Payloads that a node asks for whatever they add. In a [`Demand`], it asks for deliveries. As the body of a station's
/// record, it asks robots to upload them first.
#[derive(Clone, PartialEq, prost::Message)]
pub struct PayloadRequest {
    /// What the node's intents name.
    #[prost(message, required, tag = "1")]
    pub named: EncodedAliasSet,
    #[prost(message, repeated, tag = "2")]
    pub areas: Vec<RequestedArea>,
    /// The payloads in `areas` that a robot holds. Release 0.4.0 lists no scan of over 1.5 cells, and declines its offer.
    #[prost(message, required, tag = "3")]
    pub held: EncodedAliasSet,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct RequestedArea {
    #[prost(message, repeated, tag = "1")]
    pub tiles: Vec<EncodedTile>,
    /// A [`crate::value::KindSet`].
    #[prost(uint64, tag = "2")]
    pub kinds: u64,
}

/// What the fleet does in the areas near one robot. The subject is the robot's lowest stream id.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Activity {
    #[prost(message, repeated, tag = "1")]
    pub areas: Vec<AreaActivity>,
    /// The mean of the fleet's [`Demand::choice_weights`].
    #[prost(float, repeated, tag = "2")]
    pub choice_weights: Vec<f32>,
    /// The [`Demand::issued_at`] of the robot's newest demand at the station.
    #[prost(int64, optional, tag = "3")]
    pub demand_issued_at: Option<Timestamp>,
    /// The typical lowest score, in reference scores, of what the station has recently loaded onto satellites.
    #[prost(float, optional, tag = "4")]
    pub uplink_price: Option<f32>,
}

impl Activity {
    pub fn find_area(&self, index: u32) -> Option<&AreaActivity> {
        self.areas.iter().find(|area| area.index == index)
    }
}

/// Tags 3 and 4 are reserved.
#[derive(Clone, PartialEq, prost::Message)]
pub struct AreaActivity {
    /// As [`EncodedTarget::area`].
    #[prost(uint32, tag = "1")]
    pub index: u32,
    /// Recent visits by any robot.
    #[prost(uint32, tag = "2")]
    pub visit_count: u32,

    /// The value of everything that the station holds of the area.
    #[prost(float, optional, tag = "5")]
    pub value: Option<f32>,
    /// The cells of a learned area that the robot does not know yet.
    #[prost(message, repeated, tag = "6")]
    pub tiles: Vec<EncodedTile>,
}

/// The regions that a robot may enter, and what it holds of them. Tag 2 is reserved.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Forecast {
    #[prost(message, repeated, tag = "1")]
    pub targets: Vec<EncodedTarget>,
    #[prost(message, required, tag = "3")]
    pub holdings: EncodedHoldings,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct EncodedTarget {
    /// The chance of the entry, scaled down for a region of much value: recall counts the share of it on board.
    #[prost(float, tag = "1")]
    pub probability: f32,
    /// Expected time from [`Demand::issued_at`] to the entry.
    #[prost(uint32, tag = "2")]
    pub delay_s: u32,
    /// If this is empty, the target is the named area with the index `area`.
    #[prost(message, repeated, tag = "3")]
    pub tiles: Vec<EncodedTile>,
    /// The index of a named area, or the key of a learned one, which has the highest bit set.
    #[prost(uint32, optional, tag = "4")]
    pub area: Option<u32>,
    /// Expected entries per hour after the robot's next one, scaled like `probability`.
    #[prost(float, tag = "8")]
    pub later_rate_per_hour: f32,
    /// Time from [`Demand::issued_at`] until those entries begin.
    #[prost(uint32, tag = "9")]
    pub later_delay_s: u32,
    /// Whether only the robot's prediction names the target.
    #[prost(bool, tag = "10")]
    pub is_predicted: bool,
}

/// The best level that a robot holds in each cell, by tile and kind. The planner's `holdings` module has the layout.
#[derive(Clone, PartialEq, prost::Message)]
pub struct EncodedHoldings {
    #[prost(message, optional, tag = "1")]
    pub tiles: Option<GridIndexList>,
    /// By tile: the length of its block in `blocks`.
    #[prost(uint32, repeated, tag = "2")]
    pub block_lengths: Vec<u32>,
    #[prost(bytes = "bytes", tag = "3")]
    pub blocks: Bytes,
    /// If a target excludes the kinds that the robot's manifest lacks: how many kinds that has. Release 0.3.0 ignores it.
    #[prost(uint32, optional, tag = "4")]
    pub kind_count: Option<u32>,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct EncodedTile {
    #[prost(fixed64, tag = "1")]
    tile: u64,
    /// Little-endian bits without trailing zero bytes. Empty means every cell.
    #[prost(bytes = "bytes", tag = "2")]
    mask: Bytes,
}

impl EncodedTile {
    /// `mask` is not empty.
    pub fn new(tile: Tile, mask: &CellMask) -> Self {
        let words = mask.0.map(u64::to_le_bytes);
        let bytes = if *mask == CellMask::FULL { &[] } else { words.as_flattened() };
        let length = bytes.iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1);
        Self { tile: tile.0, mask: Bytes::copy_from_slice(&bytes[..length]) }
    }

    #[inline]
    pub fn get_tile(&self) -> Tile {
        Tile(self.tile)
    }

    pub fn to_mask(&self) -> (Tile, CellMask) {
        let mut mask = CellMask::FULL;
        if !self.mask.is_empty() {
            let mut words = [[0; 8]; 6];
            words.as_flattened_mut().iter_mut().zip(&self.mask).for_each(|(target, byte)| *target = *byte);
            mask.0.iter_mut().zip(words).for_each(|(word, bytes)| *word &= u64::from_le_bytes(bytes));
        }
        (Tile(self.tile), mask)
    }
}

pub fn decode_region(tiles: &[EncodedTile]) -> Region {
    Region { tiles: tiles.iter().map(EncodedTile::to_mask).collect() }
}

pub fn encode_region(region: &Region) -> Vec<EncodedTile> {
    region.tiles.iter().map(|(tile, mask)| EncodedTile::new(*tile, mask)).collect()
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct StoredIntent {
    #[prost(message, repeated, tag = "1")]
    pub tiles: Vec<EncodedTile>,
    #[prost(int64, tag = "2")]
    pub expected_at: Timestamp,
    #[prost(int64, optional, tag = "3")]
    pub expires_at: Option<Timestamp>,
    #[prost(bytes = "bytes", tag = "4")]
    pub document: Bytes,
    /// A [`crate::value::KindSet`]. `None` means all kinds.
    #[prost(uint64, optional, tag = "5")]
    pub kinds: Option<u64>,
    #[prost(message, optional, tag = "6")]
    pub named: Option<EncodedAliasSet>,
    #[prost(message, repeated, tag = "10")]
    pub legs: Vec<StoredLeg>,
    #[prost(float, optional, tag = "11")]
    pub probability: Option<f32>,
    /// Releases before 0.3.0 did not store it.
    #[prost(int64, optional, tag = "12")]
    pub declared_at: Option<Timestamp>,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct StoredLeg {
    #[prost(message, repeated, tag = "1")]
    pub tiles: Vec<EncodedTile>,
    #[prost(int64, tag = "2")]
    pub expected_at: Timestamp,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct StoredLease {
    #[prost(uint32, tag = "1")]
    pub holder: u32,
    #[prost(int64, tag = "2")]
    pub granted_at: Timestamp,
    #[prost(int64, tag = "3")]
    pub expires_at: Timestamp,
    #[prost(message, required, tag = "4")]
    pub aliases: EncodedAliasSet,
    #[prost(fixed32, tag = "5")]
    pub custody_id: u32,
    /// When `expires_at` was last set. It is 0 from a release up to 0.3.0.
    #[prost(int64, tag = "6")]
    pub renewed_at: Timestamp,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct StoredPosition {
    #[prost(int64, tag = "1")]
    pub reported_at: Timestamp,
    #[prost(message, required, tag = "2")]
    pub position: Position,
}

/// What a robot has received, in wire bytes, and the limit that a client has set.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct StoredDownloads {
    #[prost(int64, tag = "1")]
    pub updated_at: Timestamp,
    /// On the day of `updated_at`: everything, and the part that is not payload.
    #[prost(uint64, tag = "2")]
    pub received_bytes: u64,
    #[prost(uint64, tag = "3")]
    pub control_bytes: u64,
    /// The same for the day before.
    #[prost(uint64, tag = "4")]
    pub previous_bytes: u64,
    #[prost(uint64, tag = "5")]
    pub previous_control_bytes: u64,
    /// What the limit has allowed so far, less what has arrived.
    #[prost(double, tag = "6")]
    pub credit_bytes: f64,
    /// Whether `bytes_per_day` replaces the configured limit.
    #[prost(bool, tag = "7")]
    pub is_overridden: bool,
    #[prost(uint64, optional, tag = "8")]
    pub bytes_per_day: Option<u64>,
    /// When `received_bytes` began to count. It is on another day than `updated_at` while the clock is set back.
    #[prost(int64, optional, tag = "9")]
    pub started_at: Option<Timestamp>,
}
