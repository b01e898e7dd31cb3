//! The bodies of the records that nodes write, and of the entries that they persist.

use bytes::Bytes;

use crate::Timestamp;
use crate::alias::EncodedAliasSet;
use crate::grid::{CellMask, Position, Region, Tile};

/// A satellite's renewal of its lease on one robot's undelivered uploads. The subject is the robot's lowest stream id.
#[derive(Clone, PartialEq, prost::Message)]
pub struct LeaseRenewal {
    #[prost(message, required, tag = "1")]
    pub aliases: EncodedAliasSet,
    #[prost(uint32, tag = "2")]
    pub lease_s: u32,
}

/// What a satellite is expected to deliver, or has delivered.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Booking {
    #[prost(uint32, tag = "1")]
    pub carrier: u32,
    #[prost(message, repeated, tag = "2")]
    pub deliveries: Vec<BookedDelivery>,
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

/// A station's request that robots relay whatever some station may lack.
#[derive(Clone, PartialEq, prost::Message)]
pub struct RelayRequest {
    /// What every station has receipted. `None` withdraws the request.
    #[prost(message, optional, tag = "1")]
    pub replicated: Option<EncodedAliasSet>,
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
    /// A full robot has no use for deliveries that score no higher than what it evicts.
    #[prost(float, tag = "6")]
    pub min_score: f32,
}

impl Demand {
    /// Returns the targets of the forecast, without the cost of decoding its holdings.
    pub fn decode_targets(&self) -> Vec<EncodedTarget> {
        #[derive(prost::Message)]
        struct Targets(#[prost(message, repeated, tag = "1")] Vec<EncodedTarget>);
        <Targets as prost::Message>::decode(self.forecast.clone()).unwrap_or_default().0
    }
}

/// What the fleet does in the areas near one robot. The subject is the robot's lowest stream id.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Activity {
    #[prost(message, repeated, tag = "1")]
    pub areas: Vec<AreaActivity>,
}

impl Activity {
    pub fn find_area(&self, index: u32) -> Option<&AreaActivity> {
        self.areas.iter().find(|area| area.index == index)
    }
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct AreaActivity {
    #[prost(uint32, tag = "1")]
    pub index: u32,
    /// Recent visits by any robot.
    #[prost(uint32, tag = "2")]
    pub visit_count: u32,
    /// Those among them that followed a visit to the area that this robot visited last.
    #[prost(uint32, tag = "3")]
    pub transition_count: u32,
    /// The summed weight of the other robots' forecasts.
    #[prost(float, tag = "4")]
    pub demand: f32,
    /// The value of everything that the station holds of the area.
    #[prost(float, optional, tag = "5")]
    pub value: Option<f32>,
}

/// The regions that a robot may enter, and what it holds of them.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Forecast {
    #[prost(message, repeated, tag = "1")]
    pub targets: Vec<EncodedTarget>,
    #[prost(message, repeated, tag = "2")]
    pub holdings: Vec<HeldLevels>,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct EncodedTarget {
    /// The chance of the entry, scaled down for a region of much value: recall counts the share of it on board.
    #[prost(float, tag = "1")]
    pub probability: f32,
    /// Expected time from [`Demand::issued_at`] to the entry.
    #[prost(uint32, tag = "2")]
    pub delay_s: u32,
    #[prost(message, repeated, tag = "3")]
    pub tiles: Vec<EncodedTile>,
    /// The index of the named area, if the target is one.
    #[prost(uint32, optional, tag = "4")]
    pub area: Option<u32>,
}

/// The best level held of one kind in each cell of `cells`, in order of offset.
#[derive(Clone, PartialEq, prost::Message)]
pub struct HeldLevels {
    #[prost(message, required, tag = "1")]
    pub cells: EncodedTile,
    #[prost(uint32, tag = "2")]
    pub kind: u32,
    #[prost(bytes = "bytes", tag = "3")]
    pub levels: Bytes,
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
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct StoredPosition {
    #[prost(int64, tag = "1")]
    pub reported_at: Timestamp,
    #[prost(message, required, tag = "2")]
    pub position: Position,
}
