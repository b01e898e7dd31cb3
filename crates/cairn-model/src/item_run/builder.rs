//! Builds a run from the observations of one tile and period.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;

use super::occlusion::mark_occluded;
use super::ring::CellRings;
use super::{Bucket, Column, EntryExtent, EntryGrade, EntryIdentity, Record, Run, RunHeader, RunKind};
use super::{get_max_entry_radius_m, hash_footprint};
use crate::Timestamp;
use crate::alias::Alias;
use crate::fleet::{Fleet, NodeId};
use crate::footprint::Outline;
use crate::grid::{Cell, Coverage, Position, Resolution};

/// Nearer to a pole, flat maps would leave most tests undecided.
const MAX_LATITUDE: f64 = 85.0;
/// This many entries with one footprint get their own bucket, which one test decides.
const MIN_UNIFORM_ENTRY_COUNT: usize = 4;

/// An observation that neither corrects another nor is corrected.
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
}

/// The cells of an observation that a run can hold.
#[derive(Clone, Copy)]
pub struct EntryCells {
    /// That of its position.
    pub cell: Cell,
    cell_bits: u64,
}

pub(super) struct BuiltEntry {
    cell: Cell,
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
        let kinds = &mut self.header.kinds;
        let kind_index = kinds.iter().position(|kind| kind.name == entry.kind_name).unwrap_or_else(|| {
            kinds.push(RunKind { name: entry.kind_name.into(), ..RunKind::default() });
            kinds.len() - 1
        });
        self.add_source(alias.stream.source());
        let extent = EntryExtent { position, radius_mm, size_bytes };
        self.entries.push(BuiltEntry {
            cell,
            kind_index: kind_index as u32,
            outline: entry.outline.cloned().map(Box::new),
            is_occluded: false,
            footprint_hash: hash_footprint(extent, entry.outline),
            extent,
            grade: EntryGrade { captured_at, importance, cell_bits },
            identity: EntryIdentity { alias, id_prefix, arrival },
        });
    }

    /// Finds the occlusions among the entries so far. Call it at most once for a run, after its last entry.
    pub fn find_occlusions(&mut self, fleet: &Fleet, now: Timestamp) {
        let revoked = &fleet.retractions.unconfirmed_sources;
        self.header.revoked_sources = revoked.iter().map(|source| source.node.0.into()).collect();
        self.entries.sort_by_key(|entry| (entry.kind_index, Reverse(entry.grade.captured_at)));
        for entries in self.entries.chunk_by_mut(|left, right| left.kind_index == right.kind_index) {
            let run_kind = &mut self.header.kinds[entries[0].kind_index as usize];
            let kind = fleet.model.get_kind(fleet.model.find_kind(&run_kind.name));
            let Some(kind) = kind.filter(|kind| !kind.is_distinct) else { continue };
            let may_occlude = |entry: &BuiltEntry| {
                let source = entry.identity.alias.stream.source();
                entry.grade.captured_at <= now && revoked.iter().all(|revoked| revoked.node != source)
            };
            let newest_at = entries.iter().find(|entry| may_occlude(entry)).map(|entry| entry.grade.captured_at);
            self.header.newest_occluder_at = self.header.newest_occluder_at.max(newest_at.unwrap_or_default());
            run_kind.half_life_s = kind.half_life_s;
            mark_occluded(entries, kind, self.resolution, may_occlude);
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
            (entry.kind_index, entry.is_occluded, entry.cell, entry.outline.is_some(), uniform_hash)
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

fn build_bucket(entries: &[&BuiltEntry]) -> Bucket {
    let (first, last) = (&entries[0], &entries[entries.len() - 1]);
    let source = first.identity.alias.stream.source();
    let has_one_source = entries.iter().all(|entry| entry.identity.alias.stream.source() == source);
    let has_one_footprint = entries.iter().all(|entry| entry.footprint_hash == first.footprint_hash);
    Bucket {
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
        source: if has_one_source { source } else { NodeId::OPERATOR },
        max_cell_count: entries.iter().fold(0, |count, entry| count.max(entry.grade.cell_bits.count_ones() as u8)),
        has_outlines: first.outline.is_some(),
        is_occluded: first.is_occluded,
    }
}
