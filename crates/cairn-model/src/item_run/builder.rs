//! Builds a run from the observations of one tile and period.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;

use super::occlusion::mark_occluded;
use super::ring::CellRings;
use super::{Bucket, Column, EntryExtent, EntryGrade, EntryIdentity, EntryLink, Record, Run, RunHeader, RunKind};
use super::{get_entry_reach_m, get_max_entry_radius_m, hash_footprint};
use crate::Timestamp;
use crate::alias::Alias;
use crate::fleet::{Fleet, NodeId};
use crate::footprint::Outline;
use crate::grid::{Cell, Coverage, Position, Resolution};
use crate::shape::local::FlatMap;

/// Nearer to a pole, flat maps would leave most tests undecided.
const MAX_LATITUDE: f64 = 85.0;
/// This many entries with one footprint get their own bucket, which one test decides.
const MIN_UNIFORM_ENTRY_COUNT: usize = 4;

pub struct RunEntry<'a> {
    pub alias: Alias,
    pub id_prefix: u64,
    /// The reader's key, with `captured_at`, for [`super::RunReader::read_outline`].
    pub arrival: i64,
    pub captured_at: Timestamp,
    pub kind_name: &'a str,
    pub importance: f32,
    pub size_bytes: u32,
    pub position: Position,
    pub radius_mm: u32,
    pub outline: Option<&'a Outline>,
    /// The id prefixes that it supersedes.
    pub predecessors: &'a [u64],
    /// A correction names it, in force or not.
    pub is_predecessor: bool,
}

/// The cells of an observation that a run can hold.
#[derive(Clone, Copy)]
pub struct EntryCells {
    /// That of its position.
    pub cell: Cell,
    /// These two are those of its bucket.
    bucket_cell: Cell,
    resolution: Resolution,
    cell_bits: u64,
}

impl EntryCells {
    pub fn is_wide(&self) -> bool {
        self.bucket_cell != self.cell
    }
}

pub(super) struct BuiltEntry {
    pub cells: EntryCells,
    predecessors: Box<[u64]>,
    is_predecessor: bool,
    kind_index: u32,
    pub outline: Option<Box<Outline>>,
    pub is_occluded: bool,
    pub footprint_hash: u64,
    pub extent: EntryExtent,
    pub grade: EntryGrade,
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

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.header.owner_keys.is_empty()
    }

    pub fn is_wide(&self, radius_m: f64) -> bool {
        radius_m > get_max_entry_radius_m(self.resolution)
    }

    /// Returns `None` if no run can hold an observation with this footprint. `covered` is `None` for a wide one.
    pub fn encode_cells(
        &mut self,
        position: Position,
        radius_m: f64,
        covered: Option<&Coverage>,
    ) -> Option<EntryCells> {
        let mut resolutions = Resolution::range(Resolution::Zero, self.resolution).rev();
        let resolution = resolutions.find(|resolution| radius_m <= get_max_entry_radius_m(*resolution))?;
        let tolerance_m = FlatMap::new(position).compute_tolerance_m(1.5 * get_entry_reach_m(resolution));
        if position.lat().abs() > MAX_LATITUDE || tolerance_m.is_infinite() {
            return None;
        }
        let cell = Cell::from_position(position, self.resolution);
        let Some(covered) = covered else {
            return Some(EntryCells {
                cell,
                bucket_cell: Cell::from_position(position, resolution),
                resolution,
                cell_bits: 0,
            });
        };
        let cell_bits = self.rings.entry(cell).or_insert_with(|| CellRings::new(cell)).encode_cells(covered)?;
        Some(EntryCells { cell, bucket_cell: cell, resolution, cell_bits })
    }

    /// Adds one of [`RunHeader::owner_keys`].
    pub fn add_owner_key(&mut self, key: u64) {
        insert_sorted(&mut self.header.owner_keys, key);
    }

    /// Notes the source of an observation that is left out, because it is retracted.
    pub fn add_source(&mut self, source: NodeId) {
        insert_sorted(&mut self.header.sources, source.0.into());
    }

    /// The caller adds each id once.
    pub fn add_entry(&mut self, entry: &RunEntry, cells: EntryCells) {
        let &RunEntry { alias, id_prefix, arrival, captured_at, importance, size_bytes, position, radius_mm, .. } =
            entry;
        let kinds = &mut self.header.kinds;
        let kind_index = kinds.iter().position(|kind| kind.name == entry.kind_name).unwrap_or_else(|| {
            kinds.push(RunKind { name: entry.kind_name.into(), ..RunKind::default() });
            kinds.len() - 1
        });
        self.add_source(alias.stream.source());
        let extent = EntryExtent { position, radius_mm, size_bytes };
        if cells.is_wide() {
            insert_sorted(&mut self.header.wide_cells, cells.bucket_cell.0);
        }
        self.entries.push(BuiltEntry {
            cells,
            predecessors: entry.predecessors.into(),
            is_predecessor: entry.is_predecessor,
            kind_index: kind_index as u32,
            outline: entry.outline.cloned().map(Box::new),
            is_occluded: false,
            footprint_hash: hash_footprint(extent, entry.outline),
            extent,
            grade: EntryGrade { captured_at, importance, cell_bits: cells.cell_bits },
            identity: EntryIdentity { alias, id_prefix, arrival },
        });
    }

    /// Finds the occlusions among the entries so far. Call it at most once for a run, after its last entry.
    pub fn find_occlusions(&mut self, fleet: &Fleet, now: Timestamp) {
        let revoked = &fleet.retractions.unconfirmed_sources;
        self.header.revoked_sources = revoked.iter().map(|source| source.node.0.into()).collect();
        let get_group = |entry: &BuiltEntry| (entry.kind_index, entry.cells.resolution);
        self.entries.sort_by_cached_key(|entry| (get_group(entry), Reverse(entry.grade.captured_at)));
        for entries in self.entries.chunk_by_mut(|left, right| get_group(left) == get_group(right)) {
            let run_kind = &mut self.header.kinds[entries[0].kind_index as usize];
            let Some(kind) = fleet.model.get_kind(fleet.model.find_kind(&run_kind.name)) else { continue };
            let may_occlude = |entry: &BuiltEntry| {
                let source = entry.identity.alias.stream.source();
                !entry.is_predecessor
                    && entry.grade.captured_at <= now
                    && revoked.iter().all(|revoked| revoked.node != source)
            };
            let newest_at = entries.iter().find(|entry| may_occlude(entry)).map(|entry| entry.grade.captured_at);
            self.header.newest_occluder_at = self.header.newest_occluder_at.max(newest_at.unwrap_or_default());
            run_kind.half_life_s = kind.half_life_s;
            let resolution = entries[0].cells.resolution;
            mark_occluded(entries, kind, resolution, may_occlude);
        }
    }

    /// Returns the run of the entries so far, and starts an empty one.
    pub fn take_run(&mut self) -> Run {
        let (mut header, entries) = (std::mem::take(&mut self.header), std::mem::take(&mut self.entries));
        let mut counts = FxHashMap::<_, usize>::default();
        entries.iter().for_each(|entry| *counts.entry(entry.footprint_hash).or_default() += 1);
        counts.retain(|_, count| *count >= MIN_UNIFORM_ENTRY_COUNT);
        let get_bucket_key = |entry: &BuiltEntry| {
            let uniform_hash = if counts.contains_key(&entry.footprint_hash) { entry.footprint_hash } else { 0 };
            // The entries that most queries read come first, and share few pages.
            let class = (entry.is_predecessor, !entry.predecessors.is_empty(), entry.is_occluded);
            (entry.kind_index, class, entry.cells.bucket_cell, entry.outline.is_some(), uniform_hash)
        };
        let mut entries: Vec<_> = entries.iter().collect();
        entries.sort_by_cached_key(|entry| (get_bucket_key(entry), Reverse(entry.grade.captured_at)));
        let mut bytes = Vec::new();
        for members in entries.chunk_by(|left, right| get_bucket_key(left) == get_bucket_key(right)) {
            build_bucket(members).encode(&mut bytes);
            let run_kind = &mut header.kinds[members[0].kind_index as usize];
            run_kind.bucket_count += 1;
            run_kind.entry_count += members.len() as u32;
            header.bucket_count += 1;
        }
        header.entry_count = entries.len() as u32;
        header.link_count = entries.iter().map(|entry| entry.predecessors.len() as u32).sum();
        let link_bytes = header.link_count as usize * EntryLink::SIZE_BYTES;
        bytes.reserve_exact(header.get_offset(Column::Links) + link_bytes - bytes.len());
        entries.iter().for_each(|entry| entry.extent.encode(&mut bytes));
        entries.iter().for_each(|entry| entry.grade.encode(&mut bytes));
        entries.iter().for_each(|entry| entry.identity.encode(&mut bytes));
        for (entry, index) in entries.iter().zip(0..) {
            entry.predecessors.iter().for_each(|&predecessor| EntryLink { index, predecessor }.encode(&mut bytes));
        }
        header.newest_at = entries.iter().map(|entry| entry.grade.captured_at).max().unwrap_or_default();
        Run { header, bytes }
    }
}

fn insert_sorted<T: Ord>(values: &mut Vec<T>, value: T) {
    if let Err(index) = values.binary_search(&value) {
        values.insert(index, value);
    }
}

fn build_bucket(entries: &[&BuiltEntry]) -> Bucket {
    let (first, last) = (&entries[0], &entries[entries.len() - 1]);
    let source = first.identity.alias.stream.source();
    let has_one_source = entries.iter().all(|entry| entry.identity.alias.stream.source() == source);
    let has_one_footprint = entries.iter().all(|entry| entry.footprint_hash == first.footprint_hash);
    Bucket {
        cell: first.cells.bucket_cell,
        footprint_hash: if has_one_footprint { first.footprint_hash } else { 0 },
        cell_bits: entries.iter().fold(0, |bits, entry| bits | entry.grade.cell_bits),
        oldest_at: last.grade.captured_at,
        newest_at: first.grade.captured_at,
        size_bytes: entries.iter().map(|entry| u64::from(entry.extent.size_bytes)).sum(),
        entry_count: entries.len() as u32,
        min_size_bytes: entries.iter().fold(u32::MAX, |size, entry| size.min(entry.extent.size_bytes)),
        max_radius_mm: entries.iter().fold(0, |radius, entry| radius.max(entry.extent.radius_mm)),
        max_importance: entries.iter().fold(0.0, |importance, entry| entry.grade.importance.max(importance)),
        source: if has_one_source { source } else { NodeId::OPERATOR },
        max_cell_count: entries.iter().fold(0, |count, entry| count.max(entry.grade.cell_bits.count_ones() as u8)),
        has_outlines: first.outline.is_some(),
        is_occluded: first.is_occluded,
        has_corrections: !first.predecessors.is_empty(),
        has_predecessors: first.is_predecessor,
    }
}
