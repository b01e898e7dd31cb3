//! Selects the few entries of runs from which the ordinary ranking gives the answer that all of them would give.
//!
//! The caller ranks the [essential](super::essentials) entries, together with the observations that are in no run. It then
//! adds the entries that could change that ranking, and ranks again, until there are none. The other matches count only in
//! totals. Every test errs towards selecting an entry, and only the ranking decides what an answer lists.

use std::cell::OnceCell;

use rustc_hash::FxHashSet;

use super::buckets::{BucketReader, NearBucket, RunReader};
use super::contenders::ContenderSearch;
use super::depth_map::DepthMap;
use super::essentials::{EntryKey, Essentials, compute_uncovering_value};
use super::{EntryExtent, EntryGrade, EntryIdentity, RunHeader};
use crate::Timestamp;
use crate::fleet::Fleet;
use crate::footprint::{Footprint, Outline};
use crate::grid::Region;
use crate::item::Item;
use crate::query_area::QueryArea;
use crate::ranking::{Omissions, OmittedAmount, Query, Steps};
use crate::shape::cover::list_sample_positions;

/// The first round adds at most this many contenders, and twice the limit more. Each further one adds twice as many.
const MIN_CONTENDER_COUNT: usize = 2048;

pub struct SelectedItem {
    pub item: Item,
    pub arrival: i64,
    radius_m: f64,
    outline: Option<Outline>,
}

impl SelectedItem {
    pub fn get_footprint(&self) -> Footprint<'_> {
        Footprint { position: self.item.position, radius_m: self.radius_m, outline: self.outline.as_ref() }
    }
}

pub struct Pruner<'a, R> {
    reader: BucketReader<'a, R>,
    now: Timestamp,
    /// Those with a match.
    buckets: Vec<NearBucket>,
    selected_keys: FxHashSet<EntryKey>,
    omissions: Omissions,
    max_contender_count: usize,
}

impl<'a, R: RunReader> Pruner<'a, R> {
    /// `ground` is the queried area with the cells within [`super::get_entry_reach_m`] of it. The runs have each id once, and
    /// nothing that is retracted.
    pub fn new(
        ground: (&'a QueryArea, &'a Region),
        fleet: &'a Fleet,
        query: &'a Query,
        now: Timestamp,
        headers: Vec<RunHeader>,
        reader: R,
    ) -> Self {
        Self {
            reader: BucketReader::new(ground, fleet, query, headers, reader),
            now,
            buckets: Vec::new(),
            selected_keys: FxHashSet::default(),
            omissions: Omissions::default(),
            max_contender_count: query
                .limit
                .unwrap_or(usize::MAX)
                .saturating_mul(2)
                .saturating_add(MIN_CONTENDER_COUNT),
        }
    }

    /// The matches that are not selected.
    pub fn omissions(&self) -> &Omissions {
        &self.omissions
    }

    /// Call it once, first.
    pub fn select_essentials(
        &mut self,
        accept_item: impl FnMut(SelectedItem) -> Result<(), R::Error>,
    ) -> Result<(), R::Error> {
        let (area, kinds, now) = (self.reader.area, &self.reader.fleet.model.kinds, self.now);
        let sample_positions = OnceCell::new();
        let list_positions = || {
            let mut positions = list_sample_positions(area.shape());
            positions.sort_unstable_by_key(|position| position.lat_e7);
            positions
        };
        let mut by_kind: Vec<Option<Essentials>> = kinds.iter().map(|_| None).collect();
        let (mut near_buckets, mut matches) = (Vec::new(), Vec::new());
        for run_index in self.reader.list_runs() {
            self.reader.load_buckets(run_index, now, &mut near_buckets)?;
            for near in &near_buckets {
                let has_match = if let Some(kind_index) = near.kind.map(|kind| usize::from(kind.0)) {
                    let essentials = by_kind[kind_index].get_or_insert_with(|| match &kinds[kind_index] {
                        kind if kind.is_distinct => {
                            Essentials::for_distinct_kind(kind, now, sample_positions.get_or_init(list_positions))
                        }
                        kind => {
                            let origin = self.reader.sites.get_site(near.site_index).centre;
                            Essentials::for_scans(
                                kind,
                                now,
                                DepthMap::new(Some(area.shape()), origin, area.resolution()),
                            )
                        }
                    });
                    essentials.add_bucket(&mut self.reader, near, self.buckets.len() as u32)?
                } else {
                    self.reader.load_matches(near, &mut matches)?;
                    self.omissions.unknown_kind_count += matches.len();
                    !matches.is_empty()
                };
                self.buckets.extend(has_match.then_some(near));
            }
        }
        let get_amount = |essentials: &Option<Essentials>| essentials.as_ref().map(|essentials| essentials.amount);
        self.omissions.by_kind = by_kind.iter().map(|essentials| get_amount(essentials).unwrap_or_default()).collect();
        let keys = by_kind.into_iter().flatten().flat_map(|essentials| essentials.into_keys(&self.reader.sites));
        self.select_entries(keys.collect(), accept_item)
    }

    /// `steps` are those of a ranking of all that is selected so far. Returns false if that ranking is final.
    pub fn select_contenders(
        &mut self,
        steps: &Steps,
        accept_item: impl FnMut(SelectedItem) -> Result<(), R::Error>,
    ) -> Result<bool, R::Error> {
        let max_count = self.max_contender_count;
        let search = ContenderSearch { steps, selected_keys: &self.selected_keys, now: self.now, max_count };
        let keys = search.find_keys(&mut self.reader, &self.buckets)?;
        if keys.len() == max_count {
            self.max_contender_count = max_count.saturating_mul(2);
        }
        let has_contenders = !keys.is_empty();
        self.select_entries(keys, accept_item)?;
        Ok(has_contenders)
    }

    fn select_entries(
        &mut self,
        mut keys: Vec<EntryKey>,
        mut accept_item: impl FnMut(SelectedItem) -> Result<(), R::Error>,
    ) -> Result<(), R::Error> {
        // In this order, each page is read once.
        keys.sort_unstable();
        keys.dedup();
        self.selected_keys.extend(&keys);
        let (fleet, reader) = (self.reader.fleet, &mut self.reader);
        for (bucket_index, index) in keys {
            let near = &self.buckets[bucket_index as usize];
            let extent: EntryExtent = reader.read_record(near, index)?;
            let grade: EntryGrade = reader.read_record(near, index)?;
            let EntryIdentity { alias, id_prefix, arrival } = reader.read_record(near, index)?;
            let (outline, site) = (reader.read_outline(near, index)?, reader.sites.get_site(near.site_index));
            match near.kind.map(|kind| usize::from(kind.0)) {
                Some(kind_index) => {
                    let OmittedAmount { item_count, size_bytes, uncovering_value } =
                        &mut self.omissions.by_kind[kind_index];
                    *item_count -= 1;
                    *size_bytes -= u64::from(extent.size_bytes);
                    if !fleet.retractions.is_unconfirmed(id_prefix, alias.stream) {
                        let value = compute_uncovering_value(&fleet.model.kinds[kind_index], site, grade, self.now);
                        *uncovering_value = (*uncovering_value - value).max(0.0);
                    }
                }
                None => self.omissions.unknown_kind_count -= 1,
            }
            let item = Item {
                alias,
                id_prefix,
                captured_at: grade.captured_at,
                kind: near.kind,
                is_correction: false,
                importance: grade.importance,
                size_bytes: extent.size_bytes,
                position: extent.position,
                cells: site.rings.decode_cells(grade.cell_bits),
                radius_m: extent.get_radius_m() as f32,
                outline: None,
            };
            accept_item(SelectedItem { item, arrival, radius_m: extent.get_radius_m(), outline })?;
        }
        Ok(())
    }
}
