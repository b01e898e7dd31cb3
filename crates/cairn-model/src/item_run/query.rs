//! What the threads of one query of runs share.

use std::sync::{Arc, OnceLock};

use rustc_hash::FxHashSet;

use super::RunHeader;
use super::sites::Sites;
use crate::Timestamp;
use crate::fleet::Fleet;
use crate::grid::{Cell, Position, Region};
use crate::query_area::QueryArea;
use crate::ranking::{CorrectionGraph, Query};
use crate::shape::cover::list_sample_positions;

/// The first two bound the scans of one kind that a thread holds because they may be visible.
#[derive(Clone, Copy, Debug)]
pub struct PruningLimits {
    /// At this many, and after each doubling, it drops those that the exact test proves hidden.
    pub min_compacted_count: usize,
    /// If more remain, the least valuable count as visible without further proof. At least the largest limit of a query.
    pub max_visible_count: usize,
    /// One thread reads the newest runs until it has this many buckets for each cell, before all threads share the others.
    pub serial_buckets_per_site: usize,
}

impl Default for PruningLimits {
    fn default() -> Self {
        Self { min_compacted_count: 1 << 15, max_visible_count: 200_000, serial_buckets_per_site: 2 }
    }
}

pub struct RunQuery<'a> {
    pub(super) area: &'a QueryArea,
    pub(super) fleet: &'a Fleet,
    pub(super) query: &'a Query,
    pub(super) now: Timestamp,
    pub(super) headers: Vec<RunHeader>,
    pub(super) sites: Sites<'a>,
    pub(super) limits: PruningLimits,
    /// The entries with these ids make no other dispensable.
    pub(super) uncertain_ids: Option<&'a FxHashSet<u64>>,
    /// Until it is set, each entry that a correction names is uncertain.
    pub(super) corrections: OnceLock<Arc<CorrectionGraph>>,
    sample_positions: OnceLock<Vec<Position>>,
}

impl<'a> RunQuery<'a> {
    /// `reached_region` has the cells within [`super::get_entry_reach_m`] of `area`. The runs have each id once, and nothing
    /// that is retracted.
    pub fn new(
        (area, reached_region): (&'a QueryArea, &Region),
        fleet: &'a Fleet,
        query: &'a Query,
        now: Timestamp,
        headers: Vec<RunHeader>,
    ) -> Self {
        let wide_cells = headers.iter().flat_map(|header| &header.wide_cells).map(|cell| Cell(*cell));
        Self {
            sites: Sites::new(area, reached_region, wide_cells),
            area,
            fleet,
            query,
            now,
            headers,
            limits: PruningLimits::default(),
            uncertain_ids: None,
            corrections: OnceLock::new(),
            sample_positions: OnceLock::new(),
        }
    }

    #[must_use]
    pub fn with_limits(self, limits: PruningLimits) -> Self {
        Self { limits, ..self }
    }

    /// The essential scans are then all those of the ground with or without any of `ids`. A run that has one of those must
    /// have [discarded](RunHeader::discard_occlusions) its occlusions.
    #[must_use]
    pub fn with_uncertain_ids(self, ids: &'a FxHashSet<u64>) -> Self {
        let limits = PruningLimits { max_visible_count: usize::MAX, ..self.limits };
        Self { uncertain_ids: Some(ids), limits, ..self }
    }

    /// Returns the indexes of the runs, that with the newest entry first.
    pub fn list_runs(&self) -> Vec<u32> {
        let mut indexes = Vec::from_iter(0..self.headers.len() as u32);
        indexes.sort_by_key(|index| std::cmp::Reverse(self.headers[*index as usize].newest_at));
        indexes
    }

    /// By ascending latitude. The first call takes milliseconds.
    pub fn get_sample_positions(&self) -> &[Position] {
        self.sample_positions.get_or_init(|| {
            let mut positions = list_sample_positions(self.area.shape());
            positions.sort_unstable_by_key(|position| position.lat_e7);
            positions
        })
    }
}
