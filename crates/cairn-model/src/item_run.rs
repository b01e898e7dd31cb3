//! Runs: the small observations of one tile and period, in columns, for queries of a long history.
//!
//! A run groups its *entries* into *buckets* by kind and by the cell of their position. A bucket has the totals and the bounds
//! of its entries, so that the [`Pruner`] reads the columns of few buckets. Nothing in a run depends on the time, on a kind's
//! weight or half-life, or on whether it is distinct.

mod buckets;
mod contenders;
mod depth_map;
mod essentials;
mod pruner;
mod ring;
mod sample_points;
mod sites;

use std::cmp::Reverse;

use bytes::{Buf, BufMut};
use rustc_hash::FxHashMap;

pub use self::buckets::RunReader;
pub use self::pruner::{Pruner, SelectedItem};
use self::ring::CellRings;
use crate::Timestamp;
use crate::alias::{Alias, StreamId};
use crate::fleet::NodeId;
use crate::footprint::Outline;
use crate::grid::{Cell, Coverage, Position, Resolution};
use crate::ranking::prevent_underflow;
use crate::shape::get_max_cell_radius_m;
use crate::value::Kind;

/// Nearer to a pole, flat maps would leave most tests undecided.
const MAX_LATITUDE: f64 = 85.0;
/// This many entries with one footprint get their own bucket, which one test decides.
const MIN_UNIFORM_ENTRY_COUNT: usize = 4;
/// An outline may exceed its observation's radius by less than this.
const OUTLINE_MARGIN_M: f64 = 1.0;

/// Returns the largest radius of an entry: 303 m at resolution 10.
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
}

impl Column {
    pub const COUNT: usize = 4;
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
    fn decode(mut bytes: &[u8]) -> Self {
        let position = Position { lat_e7: bytes.get_i32_le(), lon_e7: bytes.get_i32_le() };
        Self { position, radius_mm: bytes.get_u32_le(), size_bytes: bytes.get_u32_le() }
    }
}

/// What an entry's value needs.
#[derive(Clone, Copy)]
struct EntryGrade {
    captured_at: Timestamp,
    importance: f32,
    /// Its covered cells, among the [`CellRings`] of its bucket's cell.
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
    /// An index into [`RunHeader::kind_names`].
    kind_index: u32,
    /// That of every entry, or [`NodeId::OPERATOR`] if they differ.
    source: NodeId,
    max_cell_count: u8,
    has_outlines: bool,
}

impl Bucket {
    fn new(entries: &[BuiltEntry]) -> Self {
        let (first, last) = (&entries[0], &entries[entries.len() - 1]);
        let source = first.identity.alias.stream.source();
        let has_one_source = entries.iter().all(|entry| entry.identity.alias.stream.source() == source);
        let has_one_footprint = entries.iter().all(|entry| entry.footprint_hash == first.footprint_hash);
        Self {
            cell: first.cell,
            footprint_hash: if has_one_footprint { first.footprint_hash } else { 0 },
            cell_bits: entries.iter().fold(0, |bits, entry| bits | entry.grade.cell_bits),
            oldest_at: last.grade.captured_at,
            newest_at: first.grade.captured_at,
            size_bytes: entries.iter().map(|entry| u64::from(entry.extent.size_bytes)).sum(),
            entry_count: entries.len() as u32,
            min_size_bytes: entries.iter().fold(u32::MAX, |size, entry| size.min(entry.extent.size_bytes)),
            max_radius_mm: entries.iter().fold(0, |radius, entry| radius.max(entry.extent.radius_mm)),
            max_importance: entries.iter().fold(0.0, |importance, entry| entry.grade.importance.max(importance)),
            kind_index: first.kind_index,
            source: if has_one_source { source } else { NodeId::OPERATOR },
            max_cell_count: entries.iter().fold(0, |count, entry| count.max(entry.grade.cell_bits.count_ones() as u8)),
            has_outlines: first.has_outline,
        }
    }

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
    const SIZE_BYTES: usize = 72;

    fn encode(&self, bytes: &mut Vec<u8>) {
        let times = [self.oldest_at, self.newest_at].map(i64::cast_unsigned);
        for number in [self.cell.0, self.footprint_hash, self.cell_bits, times[0], times[1], self.size_bytes] {
            bytes.put_u64_le(number);
        }
        let importance_bits = self.max_importance.to_bits();
        for number in [self.entry_count, self.min_size_bytes, self.max_radius_mm, importance_bits, self.kind_index] {
            bytes.put_u32_le(number);
        }
        bytes.put_u16_le(self.source.0);
        bytes.put_slice(&[self.max_cell_count, self.has_outlines.into()]);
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
            kind_index: bytes.get_u32_le(),
            source: NodeId(bytes.get_u16_le()),
            max_cell_count: bytes.get_u8(),
            has_outlines: bytes.get_u8() != 0,
        }
    }
}

/// What a query needs of a run before its columns.
#[derive(Clone, prost::Message)]
pub struct RunHeader {
    /// Names, because a later manifest may add a kind that is unknown now.
    #[prost(string, repeated, tag = "1")]
    kind_names: Vec<String>,
    #[prost(uint32, tag = "2")]
    bucket_count: u32,
    /// Ascending. It includes those that [`RunBuilder::add_source`] has added.
    #[prost(uint32, repeated, tag = "3")]
    sources: Vec<u32>,
    #[prost(int64, tag = "4")]
    newest_at: Timestamp,
    #[prost(uint32, tag = "5")]
    entry_count: u32,
}

impl RunHeader {
    /// Returns the offset of `column` in [`Run::bytes`].
    fn get_offset(&self, column: Column) -> usize {
        let (bucket_count, entry_count) = (self.bucket_count as usize, self.entry_count as usize);
        let lengths = [
            bucket_count * Bucket::SIZE_BYTES,
            entry_count * EntryExtent::SIZE_BYTES,
            entry_count * EntryGrade::SIZE_BYTES,
        ];
        lengths[..column as usize].iter().sum()
    }

    pub fn has_source(&self, node: NodeId) -> bool {
        self.sources.binary_search(&node.0.into()).is_ok()
    }
}

pub struct Run {
    pub header: RunHeader,
    pub bytes: Vec<u8>,
}

/// An observation that neither corrects another nor is corrected.
pub struct RunEntry<'a> {
    pub alias: Alias,
    pub id_prefix: u64,
    /// The reader's key, with `captured_at`, for [`RunReader::read_outline`].
    pub arrival: i64,
    pub captured_at: Timestamp,
    pub kind_name: &'a str,
    pub importance: f32,
    pub size_bytes: u32,
    pub position: Position,
    pub radius_mm: u32,
    pub outline: Option<&'a Outline>,
}

/// The cells of an observation that a run can hold.
#[derive(Clone, Copy)]
pub struct EntryCells {
    /// That of its position.
    pub cell: Cell,
    cell_bits: u64,
}

struct BuiltEntry {
    cell: Cell,
    kind_index: u32,
    has_outline: bool,
    footprint_hash: u64,
    extent: EntryExtent,
    grade: EntryGrade,
    identity: EntryIdentity,
}

pub struct RunBuilder {
    resolution: Resolution,
    header: RunHeader,
    entries: Vec<BuiltEntry>,
    rings: FxHashMap<Cell, CellRings>,
}

impl RunBuilder {
    pub fn new(resolution: Resolution) -> Self {
        Self { resolution, header: RunHeader::default(), entries: Vec::new(), rings: FxHashMap::default() }
    }

    pub fn count_entries(&self) -> usize {
        self.entries.len()
    }

    /// Returns `None` if no run can hold an observation with this footprint and these `covered` cells.
    pub fn encode_cells(&mut self, position: Position, radius_m: f64, covered: &Coverage) -> Option<EntryCells> {
        if radius_m > get_max_entry_radius_m(self.resolution) || position.lat().abs() > MAX_LATITUDE {
            return None;
        }
        let cell = Cell::from_position(position, self.resolution);
        let cell_bits = self.rings.entry(cell).or_insert_with(|| CellRings::new(cell)).encode_cells(covered)?;
        Some(EntryCells { cell, cell_bits })
    }

    /// Notes the source of an observation that is left out, because it is retracted.
    pub fn add_source(&mut self, source: NodeId) {
        if let Err(index) = self.header.sources.binary_search(&source.0.into()) {
            self.header.sources.insert(index, source.0.into());
        }
    }

    /// The caller adds each id once.
    pub fn add_entry(&mut self, entry: &RunEntry, EntryCells { cell, cell_bits }: EntryCells) {
        let &RunEntry { alias, id_prefix, arrival, captured_at, importance, size_bytes, position, radius_mm, .. } =
            entry;
        let names = &mut self.header.kind_names;
        let kind_index = names.iter().position(|name| name == entry.kind_name).unwrap_or_else(|| {
            names.push(entry.kind_name.into());
            names.len() - 1
        });
        self.add_source(alias.stream.source());
        let extent = EntryExtent { position, radius_mm, size_bytes };
        self.entries.push(BuiltEntry {
            cell,
            kind_index: kind_index as u32,
            has_outline: entry.outline.is_some(),
            footprint_hash: hash_footprint(extent, entry.outline),
            extent,
            grade: EntryGrade { captured_at, importance, cell_bits },
            identity: EntryIdentity { alias, id_prefix, arrival },
        });
    }

    /// Returns the run of the entries so far, and starts an empty one.
    pub fn take_run(&mut self) -> Run {
        let (mut header, mut entries) = (std::mem::take(&mut self.header), std::mem::take(&mut self.entries));
        let mut counts = FxHashMap::<_, usize>::default();
        entries.iter().for_each(|entry| *counts.entry(entry.footprint_hash).or_default() += 1);
        counts.retain(|_, count| *count >= MIN_UNIFORM_ENTRY_COUNT);
        let get_bucket_key = |entry: &BuiltEntry| {
            let uniform_hash = counts.contains_key(&entry.footprint_hash).then_some(entry.footprint_hash);
            (entry.cell, entry.kind_index, entry.has_outline, uniform_hash)
        };
        entries.sort_by_cached_key(|entry| (get_bucket_key(entry), Reverse(entry.grade.captured_at)));
        let mut bytes = Vec::new();
        for members in entries.chunk_by(|left, right| get_bucket_key(left) == get_bucket_key(right)) {
            Bucket::new(members).encode(&mut bytes);
            header.bucket_count += 1;
        }
        header.entry_count = entries.len() as u32;
        bytes.reserve_exact(
            header.get_offset(Column::Identities) + entries.len() * EntryIdentity::SIZE_BYTES - bytes.len(),
        );
        entries.iter().for_each(|entry| entry.extent.encode(&mut bytes));
        entries.iter().for_each(|entry| entry.grade.encode(&mut bytes));
        entries.iter().for_each(|entry| entry.identity.encode(&mut bytes));
        header.newest_at = entries.iter().map(|entry| entry.grade.captured_at).max().unwrap_or_default();
        Run { header, bytes }
    }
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
