//! Selects the few entries of runs from which the ordinary ranking gives the answer that all of them would give.
//!
//! The caller ranks the [essential](super::essentials) entries, together with the observations that are in no run. It then
//! adds the entries that could change that ranking, and ranks again, until there are none. The other matches count only in
//! totals. Every test errs towards selecting an entry, and only the ranking decides what an answer lists.

use rustc_hash::FxHashSet;

use super::buckets::{BucketReader, NearBucket, RunQuery, RunReader};
use super::contenders::ContenderSearch;
use super::depth_map::DepthMap;
use super::essentials::{EntryKey, Essentials, compute_uncovering_value};
use super::{EntryExtent, EntryGrade, EntryIdentity};
use crate::footprint::{Footprint, Outline};
use crate::grid::Position;
use crate::item::Item;
use crate::ranking::{OmittedAmount, Steps};
use crate::value::KindId;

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

#[derive(Default)]
pub struct EssentialItems {
    pub items: Vec<SelectedItem>,
    /// The sample points of `covered_share` that confirmed entries cover, selected or not. Empty for a kind of scans.
    pub covered_positions: Vec<Position>,
}

/// Takes the entries of one kind, so that several can work at the same time.
pub struct Pruner<'a, R> {
    run_query: &'a RunQuery<'a>,
    reader: BucketReader<'a, R>,
    /// `None` stands for all kinds that the manifest lacks.
    pub kind: Option<KindId>,
    /// Those with a match.
    buckets: Vec<NearBucket>,
    selected_keys: FxHashSet<EntryKey>,
    /// The matches that are not selected.
    pub omitted: OmittedAmount,
    max_contender_count: usize,
    /// The last call of [`Self::select_contenders`] has selected all that there were.
    has_all_contenders: bool,
}

impl<'a, R: RunReader> Pruner<'a, R> {
    pub fn new(run_query: &'a RunQuery<'a>, kind: Option<KindId>, reader: R) -> Self {
        let limit = run_query.query.limit.unwrap_or(usize::MAX);
        Self {
            run_query,
            reader: BucketReader::new(run_query, reader),
            kind,
            buckets: Vec::new(),
            selected_keys: FxHashSet::default(),
            omitted: OmittedAmount::default(),
            max_contender_count: limit.saturating_mul(2).saturating_add(MIN_CONTENDER_COUNT),
            has_all_contenders: false,
        }
    }

    /// Call it once, first.
    pub fn select_essentials(&mut self) -> Result<EssentialItems, R::Error> {
        let run_query @ &RunQuery { area, fleet, now, .. } = self.run_query;
        let (mut essentials, mut near_buckets, mut matches) = (None, Vec::new(), Vec::new());
        for run_index in run_query.list_runs() {
            self.reader.load_buckets(run_index, self.kind, &mut near_buckets)?;
            for near in &near_buckets {
                let has_match = if let Some(kind) = fleet.model.get_kind(self.kind) {
                    let create_essentials = || {
                        if kind.is_distinct {
                            return Essentials::for_distinct_kind(kind, now, run_query.get_sample_positions());
                        }
                        let origin = self.reader.sites.get_site(near.site_index).centre;
                        Essentials::for_scans(kind, now, DepthMap::new(Some(area.shape()), origin, area.resolution()))
                    };
                    let essentials = essentials.get_or_insert_with(create_essentials);
                    essentials.add_bucket(&mut self.reader, near, self.buckets.len() as u32)?
                } else {
                    self.reader.load_matches(near, &mut matches)?;
                    self.omitted.item_count += matches.len();
                    self.omitted.size_bytes += matches.iter().map(|it| u64::from(it.extent.size_bytes)).sum::<u64>();
                    !matches.is_empty()
                };
                self.buckets.extend(has_match.then_some(near));
            }
        }
        let Some(essentials) = essentials else { return Ok(EssentialItems::default()) };
        self.omitted = essentials.amount;
        let covered_positions = essentials.list_covered_positions();
        Ok(EssentialItems { items: self.select_entries(essentials.into_keys(&self.reader.sites))?, covered_positions })
    }

    /// `steps` are those of a ranking of all that is selected so far. It is final if no kind has a contender.
    /// `is_unchanged` says that it has the items and values of the previous call's.
    pub fn select_contenders(&mut self, steps: &Steps, is_unchanged: bool) -> Result<Vec<SelectedItem>, R::Error> {
        // The new candidates of a distinct kind have repeats of their own.
        if is_unchanged && self.has_all_contenders && !self.run_query.fleet.model.is_distinct(self.kind) {
            return Ok(Vec::new());
        }
        let max_count = self.max_contender_count;
        let search = ContenderSearch { steps, selected_keys: &self.selected_keys, now: self.run_query.now, max_count };
        let keys = search.find_keys(&mut self.reader, &self.buckets)?;
        self.has_all_contenders = keys.len() < max_count;
        if !self.has_all_contenders {
            self.max_contender_count = max_count.saturating_mul(2);
        }
        self.select_entries(keys)
    }

    fn select_entries(&mut self, mut keys: Vec<EntryKey>) -> Result<Vec<SelectedItem>, R::Error> {
        // In this order, each page is read once.
        keys.sort_unstable();
        keys.dedup();
        self.selected_keys.extend(&keys);
        keys.into_iter().map(|key| self.select_entry(key)).collect()
    }

    fn select_entry(&mut self, (bucket_index, index): EntryKey) -> Result<SelectedItem, R::Error> {
        let (&RunQuery { fleet, now, .. }, reader) = (self.run_query, &mut self.reader);
        let near = &self.buckets[bucket_index as usize];
        let extent: EntryExtent = reader.read_record(near, index)?;
        let grade: EntryGrade = reader.read_record(near, index)?;
        let EntryIdentity { alias, id_prefix, arrival } = reader.read_record(near, index)?;
        let (outline, site) = (reader.read_outline(near, index)?, reader.sites.get_site(near.site_index));
        let OmittedAmount { item_count, size_bytes, uncovering_value } = &mut self.omitted;
        *item_count -= 1;
        *size_bytes -= u64::from(extent.size_bytes);
        if let Some(kind) = fleet.model.get_kind(self.kind)
            && !fleet.retractions.is_unconfirmed(id_prefix, alias.stream)
        {
            *uncovering_value = (*uncovering_value - compute_uncovering_value(kind, site, grade, now)).max(0.0);
        }
        let item = Item {
            alias,
            id_prefix,
            captured_at: grade.captured_at,
            kind: self.kind,
            is_correction: false,
            importance: grade.importance,
            size_bytes: extent.size_bytes,
            position: extent.position,
            cells: site.rings.decode_cells(grade.cell_bits),
            radius_m: extent.get_radius_m() as f32,
            outline: None,
        };
        Ok(SelectedItem { item, arrival, radius_m: extent.get_radius_m(), outline })
    }
}
