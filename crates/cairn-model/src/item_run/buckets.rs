//! Reads the buckets of runs, and finds which of their entries match a query's ground and `since`.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::OnceLock;

use geo::Coord;
use rustc_hash::{FxHashMap, FxHashSet};

use super::sites::Sites;
use super::{Bucket, Column, EntryExtent, EntryGrade, EntryIdentity, Record, RunHeader};
use crate::Timestamp;
use crate::fleet::Fleet;
use crate::footprint::Outline;
use crate::grid::{Cell, Position, Region};
use crate::query_area::QueryArea;
use crate::ranking::Query;
use crate::shape::Shape;
use crate::shape::cover::list_sample_positions;
use crate::shape::local::Contact;
use crate::value::KindId;

/// The storage of the runs of one query. `run_index` is an index into the headers of the [`RunQuery`].
pub trait RunReader {
    type Error;

    /// Appends exactly the `range` of [`super::Run::bytes`] to `bytes`. The reads of one `column` are mostly sequential.
    fn read_column(
        &mut self,
        run_index: usize,
        column: Column,
        range: Range<usize>,
        bytes: &mut Vec<u8>,
    ) -> Result<(), Self::Error>;

    /// Returns the outline of an entry that has one.
    fn read_outline(&mut self, run_index: usize, captured_at: Timestamp, arrival: i64) -> Result<Outline, Self::Error>;
}

/// A bucket of a queried kind whose entries may match.
#[derive(Clone, Copy)]
pub struct NearBucket {
    pub bucket: Bucket,
    pub run_index: u32,
    /// The index in the run of its first entry.
    pub first_index: u32,
    pub site_index: u32,
    pub kind: Option<KindId>,
}

/// An entry that matches.
#[derive(Clone, Copy)]
pub struct Match {
    /// In its run.
    pub index: u32,
    pub extent: EntryExtent,
}

/// What the [`super::Pruner`]s of one query share.
pub struct RunQuery<'a> {
    pub(super) area: &'a QueryArea,
    reached_region: Region,
    pub(super) fleet: &'a Fleet,
    pub(super) query: &'a Query,
    pub(super) now: Timestamp,
    headers: Vec<RunHeader>,
    /// The entries with these ids make no other dispensable.
    uncertain_ids: Option<&'a FxHashSet<u64>>,
    sample_positions: OnceLock<Vec<Position>>,
}

impl<'a> RunQuery<'a> {
    /// `reached_region` has the cells within [`super::get_entry_reach_m`] of `area`. The runs have each id once, and nothing
    /// that is retracted.
    pub fn new(
        (area, reached_region): (&'a QueryArea, Region),
        fleet: &'a Fleet,
        query: &'a Query,
        now: Timestamp,
        headers: Vec<RunHeader>,
    ) -> Self {
        let sample_positions = OnceLock::new();
        Self { area, reached_region, fleet, query, now, headers, uncertain_ids: None, sample_positions }
    }

    /// The essential scans are then those of the ground with or without any of `ids`. A run that has one of those must have
    /// [discarded](RunHeader::discard_occlusions) its occlusions.
    #[must_use]
    pub fn with_uncertain_ids(self, ids: &'a FxHashSet<u64>) -> Self {
        Self { uncertain_ids: Some(ids), ..self }
    }

    /// Returns the queried kinds that have entries.
    pub fn list_kinds(&self) -> BTreeSet<Option<KindId>> {
        let kinds = self.headers.iter().flat_map(|header| &header.kinds);
        kinds
            .map(|kind| self.fleet.model.find_kind(&kind.name))
            .filter(|kind| self.query.includes_kind(*kind))
            .collect()
    }

    /// Returns the indexes of the runs, that with the newest entry first.
    pub(super) fn list_runs(&self) -> Vec<u32> {
        let mut indexes = Vec::from_iter(0..self.headers.len() as u32);
        indexes.sort_by_key(|index| std::cmp::Reverse(self.headers[*index as usize].newest_at));
        indexes
    }

    /// By ascending latitude.
    pub(super) fn get_sample_positions(&self) -> &[Position] {
        self.sample_positions.get_or_init(|| {
            let mut positions = list_sample_positions(self.area.shape());
            positions.sort_unstable_by_key(|position| position.lat_e7);
            positions
        })
    }
}

pub struct BucketReader<'a, R> {
    pub area: &'a QueryArea,
    pub fleet: &'a Fleet,
    pub sites: Sites<'a>,
    run_query: &'a RunQuery<'a>,
    /// By run: whether [`Self::is_unconfirmed`] has to read.
    may_be_unconfirmed: Vec<bool>,
    reader: R,
    bytes: Vec<u8>,
    /// By [`Bucket::footprint_hash`] and cell.
    uniform_matches: FxHashMap<(u64, Cell), bool>,
}

impl<'a, R: RunReader> BucketReader<'a, R> {
    pub fn new(run_query: &'a RunQuery<'a>, reader: R) -> Self {
        let RunQuery { area, fleet, reached_region, headers, uncertain_ids, .. } = run_query;
        let revoked = &fleet.retractions.unconfirmed_sources;
        let may_be_unconfirmed =
            |header: &RunHeader| uncertain_ids.is_some() || revoked.iter().any(|source| header.has_source(source.node));
        Self {
            area,
            fleet,
            sites: Sites::new(area, reached_region),
            run_query,
            may_be_unconfirmed: headers.iter().map(may_be_unconfirmed).collect(),
            reader,
            bytes: Vec::new(),
            uniform_matches: FxHashMap::default(),
        }
    }

    fn iter_records<T: Record>(
        &mut self,
        run_index: u32,
        indexes: Range<u32>,
    ) -> Result<impl Iterator<Item = T>, R::Error> {
        self.bytes.clear();
        let offset = self.run_query.headers[run_index as usize].get_offset(T::COLUMN);
        let range = offset + indexes.start as usize * T::SIZE_BYTES..offset + indexes.end as usize * T::SIZE_BYTES;
        self.reader.read_column(run_index as usize, T::COLUMN, range, &mut self.bytes)?;
        Ok(self.bytes.chunks_exact(T::SIZE_BYTES).map(T::decode))
    }

    pub fn read_record<T: Record>(&mut self, near: &NearBucket, index: u32) -> Result<T, R::Error> {
        Ok(self.iter_records(near.run_index, index..index + 1)?.next().expect("the reader returns the whole range"))
    }

    /// Replaces `near_buckets` with those of `kind` in one run.
    pub fn load_buckets(
        &mut self,
        run_index: u32,
        kind: Option<KindId>,
        near_buckets: &mut Vec<NearBucket>,
    ) -> Result<(), R::Error> {
        let RunQuery { fleet, query, now, headers, .. } = self.run_query;
        let (header, mut first_bucket, mut first_entry) = (&headers[run_index as usize], 0, 0);
        near_buckets.clear();
        for run_kind in &header.kinds {
            let (indexes, mut end_index) = (first_bucket..first_bucket + run_kind.bucket_count, first_entry);
            (first_bucket, first_entry) = (indexes.end, first_entry + run_kind.entry_count);
            if fleet.model.find_kind(&run_kind.name) == kind {
                let has_valid_occlusions = header.has_valid_occlusions(run_kind, fleet, *now);
                near_buckets.extend(self.iter_records(run_index, indexes)?.map(|mut bucket: Bucket| {
                    let first_index = end_index;
                    end_index += bucket.entry_count;
                    bucket.is_occluded &= has_valid_occlusions;
                    NearBucket { bucket, run_index, first_index, site_index: 0, kind }
                }));
            }
        }
        let (sites, resolution) = (&mut self.sites, self.area.resolution());
        near_buckets.retain_mut(|near| {
            let is_queried = Some(near.bucket.newest_at) >= query.since;
            let Some(site_index) = is_queried.then(|| sites.find_index(near.bucket.cell)).flatten() else {
                return false;
            };
            near.site_index = site_index;
            let (ground, reach_m) = (&sites.get_site(site_index).ground, near.bucket.get_reach_m(resolution));
            ground.as_ref().is_none_or(|ground| ground.test_disc(Coord::zero(), reach_m) != Contact::Disjoint)
        });
        Ok(())
    }

    /// Returns whether it is known without reading them that all entries match.
    pub fn matches_all(&self, near: &NearBucket) -> bool {
        Some(near.bucket.oldest_at) >= self.run_query.query.since
            && self.sites.get_site(near.site_index).ground.is_none()
    }

    /// Replaces `grades` with those of all the bucket's entries.
    pub fn load_grades(&mut self, near: &NearBucket, grades: &mut Vec<EntryGrade>) -> Result<(), R::Error> {
        grades.clear();
        let indexes = near.first_index..near.first_index + near.bucket.entry_count;
        grades.extend(self.iter_records::<EntryGrade>(near.run_index, indexes)?);
        Ok(())
    }

    /// Replaces `matches` with those of the bucket.
    pub fn load_matches(&mut self, near: &NearBucket, matches: &mut Vec<Match>) -> Result<(), R::Error> {
        matches.clear();
        let (bucket, since) = (&near.bucket, self.run_query.query.since);
        let mut indexes = near.first_index..near.first_index + bucket.entry_count;
        if Some(bucket.oldest_at) < since {
            let grades = self.iter_records::<EntryGrade>(near.run_index, indexes.clone())?;
            indexes.end = indexes.start + grades.take_while(|grade| Some(grade.captured_at) >= since).count() as u32;
        }
        let is_inner = self.sites.get_site(near.site_index).ground.is_none();
        let is_uniform = bucket.has_outlines && bucket.footprint_hash != 0;
        if !is_inner && is_uniform && !self.test_uniform_bucket(near)? {
            return Ok(());
        }
        let extents = self.iter_records(near.run_index, indexes.clone())?;
        matches.extend(indexes.zip(extents).map(|(index, extent)| Match { index, extent }));
        if is_inner || is_uniform {
            return Ok(());
        }
        if bucket.has_outlines {
            for entry in std::mem::take(matches) {
                matches.extend(self.test_outline(near, entry)?.then_some(entry));
            }
            return Ok(());
        }
        let (site, shape) = (self.sites.get_site(near.site_index), self.area.shape());
        let ground = site.ground.as_ref().expect("the cell is not an inner one");
        // A disc that covers the centre of another cell of the ground also intersects the ground.
        matches.retain(|Match { extent, .. }| {
            match ground.test_disc(site.map.project_position(extent.position), extent.get_radius_m()) {
                Contact::Undecided => {
                    shape.intersects(&Shape::from_disc(extent.position.to_coord(), extent.get_radius_m()))
                }
                contact => contact == Contact::Intersecting,
            }
        });
        Ok(())
    }

    fn test_uniform_bucket(&mut self, near: &NearBucket) -> Result<bool, R::Error> {
        let key = (near.bucket.footprint_hash, near.bucket.cell);
        if let Some(is_match) = self.uniform_matches.get(&key) {
            return Ok(*is_match);
        }
        let first = Match { index: near.first_index, extent: self.read_record(near, near.first_index)? };
        let is_match = self.test_outline(near, first)?;
        self.uniform_matches.insert(key, is_match);
        Ok(is_match)
    }

    fn test_outline(&mut self, near: &NearBucket, Match { index, extent }: Match) -> Result<bool, R::Error> {
        let site = self.sites.get_site(near.site_index);
        let (point, inner_bits) = (site.map.project_position(extent.position), site.inner_bits);
        let radius_m = extent.get_radius_m() + near.bucket.get_margin_m();
        if site.ground.as_ref().is_some_and(|ground| ground.test_disc(point, radius_m) == Contact::Disjoint) {
            return Ok(false);
        }
        Ok(self.read_record::<EntryGrade>(near, index)?.cell_bits & inner_bits != 0
            || self.read_outline(near, index)?.is_some_and(|outline| self.area.shape().intersects(&outline.to_shape())))
    }

    pub fn read_outline(&mut self, near: &NearBucket, index: u32) -> Result<Option<Outline>, R::Error> {
        if !near.bucket.has_outlines {
            return Ok(None);
        }
        let captured_at = self.read_record::<EntryGrade>(near, index)?.captured_at;
        let arrival = self.read_record::<EntryIdentity>(near, index)?.arrival;
        self.reader.read_outline(near.run_index as usize, captured_at, arrival).map(Some)
    }

    /// See [`crate::fleet::Retractions::is_unconfirmed`]. An uncertain id counts too.
    pub fn is_unconfirmed(&mut self, near: &NearBucket, index: u32) -> Result<bool, R::Error> {
        if !self.may_be_unconfirmed[near.run_index as usize] {
            return Ok(false);
        }
        let EntryIdentity { alias, id_prefix, .. } = self.read_record(near, index)?;
        Ok(self.fleet.retractions.is_unconfirmed(id_prefix, alias.stream)
            || self.run_query.uncertain_ids.is_some_and(|ids| ids.contains(&id_prefix)))
    }
}
