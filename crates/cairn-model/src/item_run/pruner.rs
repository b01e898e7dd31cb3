//! Selects the few entries of runs from which the ordinary ranking gives the answer that all of them would give.
//!
//! The caller ranks the [essential](super::essentials) entries, together with the observations that are in no run. It then
//! adds the entries that could change that ranking, and ranks again, until there are none. The other matches count only in
//! totals. Every test errs towards selecting an entry, and only the ranking decides what an answer lists.

use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::FxHashSet;

use super::buckets::{BucketReader, NearBucket, ReaderPool, RunReader};
use super::contenders::{BucketBounds, ContenderSearch, get_membership};
use super::essentials::{EntryKey, EssentialKeys, Layer, find_essential_keys};
use super::period::{find_period_ends, list_future_entries};
use super::query::RunQuery;
use super::survey::{KindSurvey, MatchAmount, RunSurvey};
use super::{EntryExtent, EntryGrade, EntryIdentity, compute_cell_value};
use crate::Timestamp;
use crate::executor::Executor;
use crate::footprint::{Footprint, Outline};
use crate::grid::Position;
use crate::item::Item;
use crate::ranking::{CorrectionStatus, Membership, OmittedAmount, Steps};
use crate::value::{Kind, KindId};

/// The first round adds at most this many contenders, and twice the limit more. Each further one adds twice as many.
const MIN_CONTENDER_COUNT: usize = 2048;
/// The shards of a search for contenders take turns at this many buckets, because the newest cost most.
const SHARD_STRIDE: usize = 64;
/// A task reads at least this many selected entries.
const MIN_TASK_ENTRY_COUNT: usize = 128;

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
    /// Sample points of `covered_share`. With the footprints of `items`, they are all that count.
    pub covered_positions: Vec<Position>,
}

/// Takes the entries of one kind, so that several can work at the same time.
pub struct Pruner<'a> {
    run_query: &'a RunQuery<'a>,
    /// `None` stands for all kinds that the manifest lacks.
    pub kind: Option<KindId>,
    definition: Option<&'a Kind>,
    /// Those with a match.
    buckets: Vec<&'a NearBucket<'a>>,
    /// By class.
    bounds: [BucketBounds; BucketBounds::CLASS_COUNT],
    /// The indexes of the buckets of each run, with their latest capture.
    segments: Vec<(Range<usize>, Timestamp)>,
    selected_keys: FxHashSet<EntryKey>,
    /// The matches that are not selected.
    pub omitted: OmittedAmount,
    max_contender_count: usize,
    /// The last round has selected all contenders that there were, and none that has repeats of its own.
    is_settled: bool,
}

impl<'a> Pruner<'a> {
    /// Returns one for each kind of `surveys`, which are in the order of [`RunQuery::list_runs`].
    pub fn create_all(run_query: &'a RunQuery<'a>, surveys: &'a [RunSurvey<'a>]) -> Vec<Self> {
        let mut pruners = BTreeMap::new();
        for survey in surveys.iter().flat_map(|survey| &survey.kinds).filter(|survey| !survey.buckets.is_empty()) {
            pruners.entry(survey.kind).or_insert_with(|| Self::new(run_query, survey.kind)).add_survey(survey);
        }
        pruners.into_values().collect()
    }

    fn new(run_query: &'a RunQuery<'a>, kind: Option<KindId>) -> Self {
        let limit = run_query.query.limit.unwrap_or(usize::MAX);
        Self {
            run_query,
            kind,
            definition: run_query.fleet.model.get_kind(kind),
            buckets: Vec::new(),
            bounds: Default::default(),
            segments: Vec::new(),
            selected_keys: FxHashSet::default(),
            omitted: OmittedAmount::default(),
            max_contender_count: limit.saturating_mul(2).saturating_add(MIN_CONTENDER_COUNT),
            is_settled: false,
        }
    }

    fn add_survey(&mut self, survey: &'a KindSurvey<'a>) {
        self.buckets.extend(&survey.buckets);
        self.segments.push((self.buckets.len() - survey.buckets.len()..self.buckets.len(), survey.newest_at));
        self.bounds.iter_mut().zip(survey.bounds).for_each(|(bounds, other)| bounds.merge(other));
        for (amount, is_correction) in survey.amounts.into_iter().zip([false, true]) {
            self.count_matches(amount, is_correction, CorrectionStatus::Uncorrected);
        }
        let corrections = self.run_query.corrections.get();
        for &(id_prefix, size_bytes, is_correction) in &survey.predecessors {
            let status = corrections.map_or(CorrectionStatus::Uncorrected, |graph| graph.get_status(id_prefix));
            self.count_matches(MatchAmount { item_count: 1, size_bytes: size_bytes.into() }, is_correction, status);
        }
    }

    fn count_matches(&mut self, amount: MatchAmount, is_correction: bool, status: CorrectionStatus) {
        self.omitted.item_count += amount.item_count;
        self.omitted.size_bytes += amount.size_bytes;
        if get_membership(self.definition, is_correction, status) == Membership::Required {
            self.count_as_required(amount);
        }
    }

    fn has_links(&self) -> bool {
        self.bounds.iter().enumerate().any(|(class, bounds)| BucketBounds::has_links(class) && !bounds.is_empty())
    }

    fn list_future_entries<R: RunReader + ?Sized>(
        &self,
        reader: &mut BucketReader<R>,
    ) -> Result<Vec<EntryKey>, R::Error> {
        let segments = self.segments.iter().filter(|(_, newest_at)| *newest_at > self.run_query.now);
        list_future_entries(
            reader,
            segments.flat_map(|(indexes, _)| indexes.clone()).map(|index| (index, self.buckets[index])),
        )
    }

    fn count_as_required(&mut self, amount: MatchAmount) {
        self.omitted.required_count += amount.item_count;
        self.omitted.required_bytes += amount.size_bytes;
    }

    fn find_essential_keys<P: ReaderPool<'a>>(
        &self,
        pool: &P,
        kind: &'a Kind,
        layer: Layer,
    ) -> Result<EssentialKeys, P::Error> {
        let runs = Vec::from_iter(self.segments.iter().map(|(indexes, _)| indexes.clone()));
        find_essential_keys(pool, (self.run_query, kind, layer), &self.buckets, &runs)
    }

    /// Returns the entries that are dated in the future, and the oldest and the newest of each of `layers`.
    fn find_dated_keys<R: RunReader + ?Sized>(
        &self,
        reader: &mut BucketReader<R>,
        kind: &Kind,
        layers: &[Layer],
    ) -> Result<Vec<EntryKey>, R::Error> {
        let mut keys = self.list_future_entries(reader)?;
        for layer in layers {
            let buckets = self.buckets.iter().copied().enumerate().filter(|(_, near)| layer.may_have_entries(near));
            let is_in_layer = |status| layer.contains(kind, status);
            keys.extend(find_period_ends(reader, buckets.clone(), is_in_layer)?);
            if !kind.is_distinct && self.has_links() {
                // A default answer lists these although they are hidden.
                let corrections = buckets.filter(|(_, near)| near.bucket.has_corrections);
                keys.extend(find_period_ends(reader, corrections, is_in_layer)?);
            }
        }
        Ok(keys)
    }

    /// Call it at most once, first.
    pub fn select_essentials<P: ReaderPool<'a>>(&mut self, pool: &P) -> Result<EssentialItems, P::Error> {
        let Some(kind) = self.definition else { return Ok(EssentialItems::default()) };
        let has_superseded = kind.is_distinct && self.has_links();
        let layers = if has_superseded { &[Layer::Current, Layer::Superseded][..] } else { &[Layer::Current] };
        let mut keys = pool.read_runs(vec![()], |reader, ()| self.find_dated_keys(reader, kind, layers))?.concat();
        let mut covered_positions = Vec::new();
        for layer in layers {
            let essential = self.find_essential_keys(pool, kind, *layer)?;
            keys.extend(essential.keys);
            covered_positions.extend(essential.covered_positions);
            self.omitted.uncovering_value += essential.uncovering_value;
            self.count_as_required(essential.overflow);
        }
        Ok(EssentialItems { items: self.select_entries(pool, keys)?, covered_positions })
    }

    /// Selects the entries that may be the newest valid one of a cell of the region, among those without a correction.
    pub fn select_newest<P: ReaderPool<'a>>(&mut self, pool: &P) -> Result<Vec<SelectedItem>, P::Error> {
        let Some(kind) = self.definition else { return Ok(Vec::new()) };
        let mut keys = pool.read_runs(vec![()], |reader, ()| self.list_future_entries(reader))?.concat();
        keys.extend(self.find_essential_keys(pool, kind, Layer::Newest)?.keys);
        self.select_entries(pool, keys)
    }

    /// `is_unchanged` says that the steps have [the thresholds](Steps::has_same_thresholds) of the previous round's.
    pub fn may_have_contenders(&self, is_unchanged: bool) -> bool {
        !(is_unchanged && self.is_settled)
    }

    /// Selects the most valuable contenders. `steps` are those of a ranking of all that is selected so far. It is final if no
    /// kind has a contender.
    pub fn select_contenders<P: ReaderPool<'a>>(
        &mut self,
        pool: &P,
        steps: &Steps,
    ) -> Result<Vec<SelectedItem>, P::Error> {
        let &mut Self { run_query: &RunQuery { now, .. }, kind, definition, max_contender_count: max_count, .. } = self;
        let search = ContenderSearch { steps, selected_keys: &self.selected_keys, kind, definition, now, max_count };
        let earliest_times = std::array::from_fn(|class| search.find_earliest_time(class, self.bounds[class]));
        let earliest_at = earliest_times.into_iter().min();
        let segments = self.segments.iter().filter(|(_, newest_at)| Some(*newest_at) >= earliest_at);
        let indexes = segments.flat_map(|(indexes, _)| indexes.clone());
        let shard_count = pool.get_executor().count_tasks(indexes.clone().count(), SHARD_STRIDE);
        let shards = pool.read_runs((0..shard_count).collect(), |reader, shard_index| {
            let indexes = indexes.clone().filter(|index| index / SHARD_STRIDE % shard_count == shard_index);
            search.find_keys(reader, indexes.map(|index| (index, self.buckets[index])), earliest_times)
        })?;
        let mut contenders = Vec::from_iter(shards.into_iter().flat_map(|shard| shard.0));
        let has_all = contenders.len() < self.max_contender_count;
        if !has_all {
            contenders.sort_unstable();
            contenders.truncate(self.max_contender_count);
            self.max_contender_count = self.max_contender_count.saturating_mul(2);
        }
        let items = self.select_entries(pool, contenders.into_iter().map(|contender| contender.0.1).collect())?;
        let is_distinct = self.definition.is_some_and(|kind| kind.is_distinct);
        self.is_settled = has_all && items.iter().all(|selected| !is_distinct && !selected.item.is_correction);
        Ok(items)
    }

    /// It skips those that are selected already.
    fn select_entries<P: ReaderPool<'a>>(
        &mut self,
        pool: &P,
        mut keys: Vec<EntryKey>,
    ) -> Result<Vec<SelectedItem>, P::Error> {
        // In this order, each page is read once.
        keys.sort_unstable();
        keys.retain(|key| self.selected_keys.insert(*key));
        let tasks =
            keys.chunks(keys.len().div_ceil(pool.get_executor().count_tasks(keys.len(), MIN_TASK_ENTRY_COUNT)).max(1));
        let entries = pool.read_runs(tasks.collect(), |reader, keys| {
            keys.iter().map(|key| self.read_entry(reader, *key)).collect::<Result<Vec<_>, _>>()
        })?;
        let mut items = Vec::with_capacity(keys.len());
        for (selected, status) in entries.into_iter().flatten() {
            self.subtract_omitted(&selected.item, status);
            items.push(selected);
        }
        Ok(items)
    }

    fn subtract_omitted(&mut self, item: &Item, status: CorrectionStatus) {
        let &RunQuery { area, fleet, now, .. } = self.run_query;
        let (omitted, size_bytes) = (&mut self.omitted, u64::from(item.size_bytes));
        omitted.item_count -= 1;
        omitted.size_bytes -= size_bytes;
        if get_membership(self.definition, item.is_correction, status) == Membership::Required {
            omitted.required_count -= 1;
            omitted.required_bytes -= size_bytes;
        }
        if let Some(kind) = self.definition.filter(|kind| kind.is_distinct && item.captured_at <= now)
            && !item.cells.overlaps(area.region())
            && !fleet.retractions.is_unconfirmed(item.id_prefix, item.alias.stream)
        {
            let value = compute_cell_value(kind, item.importance, item.captured_at, now);
            omitted.uncovering_value = (omitted.uncovering_value - value).max(0.0);
        }
    }

    fn read_entry<R: RunReader + ?Sized>(
        &self,
        reader: &mut BucketReader<R>,
        (bucket_index, index): EntryKey,
    ) -> Result<(SelectedItem, CorrectionStatus), R::Error> {
        let near = self.buckets[bucket_index as usize];
        let extent: EntryExtent = reader.read_record(near, index)?;
        let EntryGrade { captured_at, importance, cell_bits } = reader.read_record(near, index)?;
        let EntryIdentity { alias, id_prefix, arrival } = reader.read_record(near, index)?;
        let (outline, is_correction) = (reader.read_outline(near, index)?, near.bucket.has_corrections);
        let cells = if near.site.is_wide {
            reader.compute_wide_cells(extent, outline.as_ref())
        } else {
            near.site.rings.decode_cells(cell_bits)
        };
        let item = Item {
            alias,
            id_prefix,
            captured_at,
            kind: self.kind,
            is_correction,
            importance,
            size_bytes: extent.size_bytes,
            position: extent.position,
            cells,
            radius_m: extent.get_radius_m() as f32,
            outline: None,
        };
        Ok((SelectedItem { item, arrival, radius_m: extent.get_radius_m(), outline }, reader.find_status(near, index)?))
    }
}
