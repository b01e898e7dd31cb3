//! Runs: the observations of one tile and period, in columns, for queries of a long history.
//!
//! A run groups its *entries* into *buckets* by kind and by the cell of their position. A bucket has the totals and the bounds
//! of its entries, so that a query reads the columns of few buckets. A run stays right whatever the time and the manifest's
//! kinds become. Only its [occlusions](occlusion), which save time, depend on those.
//!
//! A *wide* entry exceeds [`get_max_entry_radius_m`] at the fleet's resolution. Its bucket has a cell of the first coarser
//! resolution at which it does not, and the run lacks its covered cells.
//!
//! A query [surveys](survey) each run, [resolves](links) the corrections, and then runs one [`Pruner`] per kind.

mod buckets;
mod builder;
mod contenders;
mod essentials;
mod links;
mod occlusion;
mod period;
mod pruner;
mod query;
mod ring;
mod sample_points;
mod sites;
mod slot_map;
mod survey;
mod visibility;

use bytes::{Buf, BufMut};

pub use self::buckets::{BucketReader, PoolReader, ReaderPool, RunReader};
pub use self::builder::{EntryCells, RunBuilder, RunEntry};
pub use self::links::DirectCorrections;
pub use self::pruner::{EssentialItems, Pruner, SelectedItem};
pub use self::query::{PruningLimits, RunQuery};
pub use self::survey::RunSurvey;
use crate::Timestamp;
use crate::alias::{Alias, StreamId};
use crate::fleet::{Fleet, NodeId};
use crate::footprint::Outline;
use crate::grid::{Cell, Position, Resolution};
use crate::ranking::prevent_underflow;
use crate::shape::get_max_cell_radius_m;
use crate::value::Kind;

/// An outline may exceed its observation's radius by less than this.
const OUTLINE_MARGIN_M: f64 = 1.0;

/// Changes with the meaning of a run's bytes, so that stored runs are built again.
pub const RUN_FORMAT: i64 = 3;

/// Returns the largest radius in a bucket whose cell has `resolution`: 303 m at resolution 10.
pub fn get_max_entry_radius_m(resolution: Resolution) -> f64 {
    4.0 * resolution.edge_length_m()
}

/// Returns a distance from some ground beyond which no cell's centre is that of an entry which intersects the ground.
pub fn get_entry_reach_m(resolution: Resolution) -> f64 {
    get_max_entry_radius_m(resolution) + get_max_cell_radius_m(resolution) + 2.0 * OUTLINE_MARGIN_M
}

/// Returns the value per cell of an entry, as a ranking has it. A time after `now` counts as `now`.
fn compute_cell_value(kind: &Kind, importance: f32, captured_at: Timestamp, now: Timestamp) -> f64 {
    prevent_underflow(kind, kind.compute_value(importance.into(), now.saturating_sub(captured_at) as f64 / 1000.0))
}

/// The bytes of a run are these arrays, in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    Buckets,
    Extents,
    Grades,
    Identities,
    Links,
}

impl Column {
    pub const COUNT: usize = 5;
}

/// A little-endian element of a column.
trait Record: Copy {
    const COLUMN: Column;
    const SIZE_BYTES: usize;

    fn encode(&self, bytes: &mut Vec<u8>);

    /// `bytes` has [`Self::SIZE_BYTES`].
    fn decode(bytes: &[u8]) -> Self;
}

/// What counting an entry needs.
#[derive(Clone, Copy)]
struct EntryExtent {
    position: Position,
    radius_mm: u32,
    size_bytes: u32,
}

impl EntryExtent {
    #[inline]
    fn get_radius_m(&self) -> f64 {
        f64::from(self.radius_mm) / 1000.0
    }
}

impl Record for EntryExtent {
    const COLUMN: Column = Column::Extents;
    const SIZE_BYTES: usize = 16;

    fn encode(&self, bytes: &mut Vec<u8>) {
        bytes.put_i32_le(self.position.lat_e7);
        bytes.put_i32_le(self.position.lon_e7);
        bytes.put_u32_le(self.radius_mm);
        bytes.put_u32_le(self.size_bytes);
    }

    #[inline]
    fn decode(bytes: &[u8]) -> Self {
        let &[lat, lon, radius, size] = bytes.as_chunks().0 else { unreachable!("a record has its size") };
        let position = Position { lat_e7: i32::from_le_bytes(lat), lon_e7: i32::from_le_bytes(lon) };
        Self { position, radius_mm: u32::from_le_bytes(radius), size_bytes: u32::from_le_bytes(size) }
    }
}

/// What an entry's value needs.
#[derive(Clone, Copy)]
struct EntryGrade {
    captured_at: Timestamp,
    importance: f32,
    /// Its covered cells, among the [`ring::CellRings`] of its bucket's cell. A wide entry has 0.
    cell_bits: u64,
}

impl Record for EntryGrade {
    const COLUMN: Column = Column::Grades;
    const SIZE_BYTES: usize = 20;

    fn encode(&self, bytes: &mut Vec<u8>) {
        bytes.put_i64_le(self.captured_at);
        bytes.put_f32_le(self.importance);
        bytes.put_u64_le(self.cell_bits);
    }

    #[inline]
    fn decode(mut bytes: &[u8]) -> Self {
        Self { captured_at: bytes.get_i64_le(), importance: bytes.get_f32_le(), cell_bits: bytes.get_u64_le() }
    }
}

#[derive(Clone, Copy)]
struct EntryIdentity {
    alias: Alias,
    id_prefix: u64,
    arrival: i64,
}

impl Record for EntryIdentity {
    const COLUMN: Column = Column::Identities;
    const SIZE_BYTES: usize = 28;

    fn encode(&self, bytes: &mut Vec<u8>) {
        bytes.put_u64_le(self.alias.stream.0);
        bytes.put_u32_le(self.alias.sequence);
        bytes.put_u64_le(self.id_prefix);
        bytes.put_i64_le(self.arrival);
    }

    fn decode(mut bytes: &[u8]) -> Self {
        let alias = Alias { stream: StreamId(bytes.get_u64_le()), sequence: bytes.get_u32_le() };
        Self { alias, id_prefix: bytes.get_u64_le(), arrival: bytes.get_i64_le() }
    }
}

/// The entry `index` names `predecessor` in its `supersedes`. The column is ascending by `index`.
#[derive(Clone, Copy)]
struct EntryLink {
    index: u32,
    predecessor: u64,
}

impl Record for EntryLink {
    const COLUMN: Column = Column::Links;
    const SIZE_BYTES: usize = 12;

    fn encode(&self, bytes: &mut Vec<u8>) {
        bytes.put_u32_le(self.index);
        bytes.put_u64_le(self.predecessor);
    }

    fn decode(mut bytes: &[u8]) -> Self {
        Self { index: bytes.get_u32_le(), predecessor: bytes.get_u64_le() }
    }
}

/// Consecutive entries, newest first.
#[derive(Clone, Copy)]
struct Bucket {
    cell: Cell,
    /// That of every entry, or 0 if they may differ.
    footprint_hash: u64,
    /// The union over the entries.
    cell_bits: u64,
    oldest_at: Timestamp,
    newest_at: Timestamp,
    size_bytes: u64,
    entry_count: u32,
    min_size_bytes: u32,
    max_radius_mm: u32,
    max_importance: f32,
    /// That of every entry, or [`NodeId::OPERATOR`] if they differ.
    source: NodeId,
    max_cell_count: u8,
    has_outlines: bool,
    /// Newer and more valuable entries of the run cover all the ground and all the cells of each entry.
    is_occluded: bool,
    /// Each entry has [`EntryLink`]s.
    has_corrections: bool,
    /// Each entry was named by a correction, which need not be in force.
    has_predecessors: bool,
}

impl Bucket {
    /// Returns what to add to an entry's radius for a disc that contains its footprint.
    fn get_margin_m(&self) -> f64 {
        if self.has_outlines { OUTLINE_MARGIN_M } else { 0.0 }
    }

    /// Returns the radius of a disc around the centre of `cell` that contains every footprint.
    fn get_reach_m(&self, resolution: Resolution) -> f64 {
        get_max_cell_radius_m(resolution) + f64::from(self.max_radius_mm) / 1000.0 + self.get_margin_m()
    }

    fn get_sole_source(&self) -> Option<NodeId> {
        (self.source != NodeId::OPERATOR).then_some(self.source)
    }
}

impl Record for Bucket {
    const COLUMN: Column = Column::Buckets;
    const SIZE_BYTES: usize = 68;

    fn encode(&self, bytes: &mut Vec<u8>) {
        let times = [self.oldest_at, self.newest_at].map(i64::cast_unsigned);
        for number in [self.cell.0, self.footprint_hash, self.cell_bits, times[0], times[1], self.size_bytes] {
            bytes.put_u64_le(number);
        }
        let importance_bits = self.max_importance.to_bits();
        for number in [self.entry_count, self.min_size_bytes, self.max_radius_mm, importance_bits] {
            bytes.put_u32_le(number);
        }
        bytes.put_u16_le(self.source.0);
        let flags = [self.has_outlines, self.is_occluded, self.has_corrections, self.has_predecessors];
        bytes.put_slice(&[self.max_cell_count, flags.into_iter().rfold(0, |bits, flag| bits << 1 | u8::from(flag))]);
    }

    #[inline]
    fn decode(mut bytes: &[u8]) -> Self {
        Self {
            cell: Cell(bytes.get_u64_le()),
            footprint_hash: bytes.get_u64_le(),
            cell_bits: bytes.get_u64_le(),
            oldest_at: bytes.get_i64_le(),
            newest_at: bytes.get_i64_le(),
            size_bytes: bytes.get_u64_le(),
            entry_count: bytes.get_u32_le(),
            min_size_bytes: bytes.get_u32_le(),
            max_radius_mm: bytes.get_u32_le(),
            max_importance: bytes.get_f32_le(),
            source: NodeId(bytes.get_u16_le()),
            max_cell_count: bytes.get_u8(),
            has_outlines: bytes[0] & 1 != 0,
            is_occluded: bytes[0] & 2 != 0,
            has_corrections: bytes[0] & 4 != 0,
            has_predecessors: bytes[0] & 8 != 0,
        }
    }
}

/// The buckets of one kind, which are consecutive in their run.
#[derive(Clone, prost::Message)]
struct RunKind {
    /// Not an index, because a later manifest may add a kind that is unknown now.
    #[prost(string, tag = "1")]
    name: String,
    #[prost(uint32, tag = "2")]
    bucket_count: u32,
    #[prost(uint32, tag = "3")]
    entry_count: u32,
    /// That under which [`Bucket::is_occluded`] was found, or 0 for a kind that was unknown.
    #[prost(double, tag = "4")]
    half_life_s: f64,
}

/// What a query needs of a run before its columns.
#[derive(Clone, prost::Message)]
pub struct RunHeader {
    #[prost(message, repeated, tag = "1")]
    kinds: Vec<RunKind>,
    #[prost(uint32, tag = "2")]
    bucket_count: u32,
    /// Ascending. It includes those that [`RunBuilder::add_source`] has added.
    #[prost(uint32, repeated, tag = "3")]
    sources: Vec<u32>,
    #[prost(int64, tag = "4")]
    newest_at: Timestamp,
    #[prost(uint32, tag = "5")]
    entry_count: u32,
    /// No entry of these sources, and none that was captured later than that time, occludes another.
    #[prost(uint32, repeated, tag = "6")]
    revoked_sources: Vec<u32>,
    #[prost(int64, tag = "7")]
    newest_occluder_at: Timestamp,
    #[prost(uint32, tag = "8")]
    link_count: u32,
    /// The cells of the buckets of wide entries.
    #[prost(fixed64, repeated, tag = "9")]
    wide_cells: Vec<u64>,
    /// For the store: its keys whose runs have the wide observations that reach into this run's key.
    #[prost(fixed64, repeated, tag = "10")]
    pub owner_keys: Vec<u64>,
    /// For the store: differs between any two runs that it has built.
    #[prost(fixed64, tag = "11")]
    pub build_id: u64,
}

impl RunHeader {
    /// Returns the offset of `column` in [`Run::bytes`].
    fn get_offset(&self, column: Column) -> usize {
        let (bucket_count, entry_count) = (self.bucket_count as usize, self.entry_count as usize);
        let lengths = [
            bucket_count * Bucket::SIZE_BYTES,
            entry_count * EntryExtent::SIZE_BYTES,
            entry_count * EntryGrade::SIZE_BYTES,
            entry_count * EntryIdentity::SIZE_BYTES,
        ];
        lengths[..column as usize].iter().sum()
    }

    /// Returns whether the occlusions of `run_kind` hold for a query of `fleet` at `now`.
    fn has_valid_occlusions(&self, run_kind: &RunKind, fleet: &Fleet, now: Timestamp) -> bool {
        let is_accounted_for = |node: NodeId| !self.has_source(node) || self.revoked_sources.contains(&node.0.into());
        fleet
            .model
            .get_kind(fleet.model.find_kind(&run_kind.name))
            .is_some_and(|kind| kind.half_life_s == run_kind.half_life_s)
            && self.newest_occluder_at <= now
            && fleet.retractions.unconfirmed_sources.iter().all(|source| is_accounted_for(source.node))
    }

    /// Returns whether queries would be faster with a run that is built again, because the manifest has changed.
    pub fn has_outdated_occlusions(&self, fleet: &Fleet) -> bool {
        let is_known = |kind: &&RunKind| fleet.model.find_kind(&kind.name).is_some();
        self.kinds.iter().filter(is_known).any(|kind| !self.has_valid_occlusions(kind, fleet, Timestamp::MAX))
    }

    pub fn discard_occlusions(&mut self) {
        self.kinds.iter_mut().for_each(|kind| kind.half_life_s = 0.0);
    }

    pub fn has_source(&self, node: NodeId) -> bool {
        self.sources.binary_search(&node.0.into()).is_ok()
    }
}

pub struct Run {
    pub header: RunHeader,
    pub bytes: Vec<u8>,
}

/// Returns a number other than 0. A robot chooses its footprints, so the hash is cryptographic.
fn hash_footprint(extent: EntryExtent, outline: Option<&Outline>) -> u64 {
    let mut bytes = Vec::with_capacity(16);
    Outline::encode(outline, &mut bytes);
    if outline.is_none() {
        EntryExtent { size_bytes: 0, ..extent }.encode(&mut bytes);
    }
    blake3::hash(&bytes).as_slice().get_u64_le().max(1)
}
