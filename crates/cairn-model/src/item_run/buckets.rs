//! Reads the entries of buckets, and finds which of them match a query's ground.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::query::RunQuery;
use super::sites::Site;
use super::{Bucket, Column, EntryExtent, EntryGrade, EntryIdentity, Record, RunHeader};
use crate::Timestamp;
use crate::executor::Executor;
use crate::footprint::{Footprint, Outline};
use crate::grid::{Cell, Coverage};
use crate::query_area::Clipper;
use crate::ranking::CorrectionStatus;
use crate::shape::Shape;
use crate::shape::local::Contact;
use crate::value::KindId;

/// The first read of a bucket's newest grades has this many, and each further one twice as many.
const MIN_READ_GRADE_COUNT: u32 = 8;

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

/// The reader of one task of a [`ReaderPool`].
pub type PoolReader<'a, 'b, E> = BucketReader<'a, dyn RunReader<Error = E> + 'b>;

/// Threads that can each read the runs of one query.
pub trait ReaderPool<'a> {
    type Error: Send;

    fn get_executor(&self) -> &impl Executor;

    /// As [`Executor::map_tasks`]. A task must not use the pool.
    fn read_runs<I: Send, O: Send>(
        &self,
        tasks: Vec<I>,
        operation: impl Fn(&mut PoolReader<'a, '_, Self::Error>, I) -> Result<O, Self::Error> + Send + Sync,
    ) -> Result<Vec<O>, Self::Error>;
}

/// A bucket of a queried kind, cut off at the query's `since`.
#[derive(Clone, Copy)]
pub struct NearBucket<'a> {
    pub bucket: Bucket,
    pub run_index: u32,
    /// The index in the run of its first entry.
    pub first_index: u32,
    pub site: &'a Site,
    pub kind: Option<KindId>,
}

impl NearBucket<'_> {
    pub fn get_indexes(&self) -> Range<u32> {
        self.first_index..self.first_index + self.bucket.entry_count
    }

    pub fn get_reach_m(&self) -> f64 {
        self.bucket.get_reach_m(self.site.resolution)
    }
}

/// An entry that matches.
#[derive(Clone, Copy)]
pub struct Match {
    /// In its run.
    pub index: u32,
    pub extent: EntryExtent,
}

/// The reads of one thread.
pub struct BucketReader<'a, R: ?Sized> {
    pub(super) run_query: &'a RunQuery<'a>,
    /// By run: whether it has a revoked source.
    has_revoked_source: Vec<bool>,
    bytes: Vec<u8>,
    /// By [`Bucket::footprint_hash`] and cell.
    uniform_matches: FxHashMap<(u64, Cell), bool>,
    clipper: Clipper<'a>,
    reader: R,
}

impl<'a, R: RunReader> BucketReader<'a, R> {
    pub fn new(run_query: &'a RunQuery<'a>, reader: R) -> Self {
        let RunQuery { area, fleet, headers, .. } = run_query;
        let revoked = &fleet.retractions.unconfirmed_sources;
        let has_revoked_source = |header: &RunHeader| revoked.iter().any(|source| header.has_source(source.node));
        Self {
            run_query,
            has_revoked_source: headers.iter().map(has_revoked_source).collect(),
            reader,
            bytes: Vec::new(),
            uniform_matches: FxHashMap::default(),
            clipper: Clipper::new(area.region(), area.resolution()),
        }
    }
}

impl<R: RunReader + ?Sized> BucketReader<'_, R> {
    pub(super) fn iter_records<T: Record>(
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

    pub(super) fn read_record<T: Record>(&mut self, near: &NearBucket, index: u32) -> Result<T, R::Error> {
        Ok(self.iter_records(near.run_index, index..index + 1)?.next().expect("the reader returns the whole range"))
    }

    /// Replaces `grades` with those of all the bucket's entries.
    pub(super) fn load_grades(&mut self, near: &NearBucket, grades: &mut Vec<EntryGrade>) -> Result<(), R::Error> {
        grades.clear();
        grades.extend(self.iter_records::<EntryGrade>(near.run_index, near.get_indexes())?);
        Ok(())
    }

    /// Returns `near` without the entries whose capture times fail `is_recent`, which must hold for every time after one that
    /// passes. Replaces `grades` with those of the remaining entries. The totals of the result are still those of all.
    pub(super) fn load_recent_grades<'b>(
        &mut self,
        near: &NearBucket<'b>,
        is_recent: impl Fn(Timestamp) -> bool,
        grades: &mut Vec<EntryGrade>,
    ) -> Result<NearBucket<'b>, R::Error> {
        grades.clear();
        let Range { mut start, end } = near.get_indexes();
        let mut count = if is_recent(near.bucket.oldest_at) { near.bucket.entry_count } else { MIN_READ_GRADE_COUNT };
        while start < end && start - near.first_index == grades.len() as u32 {
            let read = self.iter_records::<EntryGrade>(near.run_index, start..end.min(start + count))?;
            grades.extend(read.take_while(|grade| is_recent(grade.captured_at)));
            (start, count) = (start + count, 2 * count);
        }
        let oldest_at = grades.last().map_or(near.bucket.oldest_at, |grade| grade.captured_at);
        Ok(NearBucket { bucket: Bucket { entry_count: grades.len() as u32, oldest_at, ..near.bucket }, ..*near })
    }

    /// Replaces `matches` with those of the bucket.
    pub(super) fn load_matches(&mut self, near: &NearBucket, matches: &mut Vec<Match>) -> Result<(), R::Error> {
        matches.clear();
        let (bucket, site, shape) = (&near.bucket, near.site, self.run_query.area.shape());
        let is_uniform = bucket.has_outlines && bucket.footprint_hash != 0 && !site.is_wide;
        if site.ground.is_some() && is_uniform && !self.test_uniform_bucket(near)? {
            return Ok(());
        }
        let extents = self.iter_records(near.run_index, near.get_indexes())?;
        matches.extend(near.get_indexes().zip(extents).map(|(index, extent)| Match { index, extent }));
        let Some(ground) = site.ground.as_ref().filter(|_| !is_uniform) else { return Ok(()) };
        if bucket.has_outlines {
            for entry in std::mem::take(matches) {
                matches.extend(self.test_outline(near, entry)?.then_some(entry));
            }
            return Ok(());
        }
        // A disc that covers the centre of a cell of the ground also intersects the ground. A wide one has that of its own.
        // A branch on each result would be mispredicted for every other entry near the boundary.
        let mut match_count = 0;
        for index in 0..matches.len() {
            let entry @ Match { extent, .. } = matches[index];
            let (point, radius_m) = (site.map.project_position(extent.position), extent.get_radius_m());
            let (mut is_match, is_undecided) = ground.classify_disc(point, radius_m);
            if is_undecided {
                is_match = shape.intersects(&Shape::from_disc(extent.position.to_coord(), radius_m));
            }
            matches[match_count] = entry;
            match_count += usize::from(is_match);
        }
        matches.truncate(match_count);
        Ok(())
    }

    /// As [`Self::load_matches`], for those whose status passes `is_accepted`.
    pub(super) fn load_matches_by_status(
        &mut self,
        near: &NearBucket,
        is_accepted: impl Fn(CorrectionStatus) -> bool,
        matches: &mut Vec<Match>,
    ) -> Result<(), R::Error> {
        self.load_matches(near, matches)?;
        if near.bucket.has_predecessors {
            for entry in std::mem::take(matches) {
                matches.extend(is_accepted(self.find_status(near, entry.index)?).then_some(entry));
            }
        } else if !is_accepted(CorrectionStatus::Uncorrected) {
            matches.clear();
        }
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
        let (site, area) = (near.site, self.run_query.area);
        let point = site.map.project_position(extent.position);
        let radius_m = extent.get_radius_m() + near.bucket.get_margin_m();
        if site.ground.as_ref().is_some_and(|ground| ground.test_disc(point, radius_m) == Contact::Disjoint) {
            return Ok(false);
        }
        let covers_inner_cell = if site.is_wide {
            area.inner_region().contains(Cell::from_position(extent.position, area.resolution()))
        } else {
            self.read_record::<EntryGrade>(near, index)?.cell_bits & site.inner_bits != 0
        };
        Ok(covers_inner_cell
            || self.read_outline(near, index)?.is_some_and(|outline| area.shape().intersects(&outline.to_shape())))
    }

    pub(super) fn read_outline(&mut self, near: &NearBucket, index: u32) -> Result<Option<Outline>, R::Error> {
        if !near.bucket.has_outlines {
            return Ok(None);
        }
        let captured_at = self.read_record::<EntryGrade>(near, index)?.captured_at;
        let arrival = self.read_record::<EntryIdentity>(near, index)?.arrival;
        self.reader.read_outline(near.run_index as usize, captured_at, arrival).map(Some)
    }

    /// Returns the covered cells of a wide entry, where they are in the tiles of the area's region.
    pub(super) fn compute_wide_cells(&mut self, extent: EntryExtent, outline: Option<&Outline>) -> Coverage {
        let footprint = Footprint { position: extent.position, radius_m: extent.get_radius_m(), outline };
        self.clipper.compute_cells(&footprint.to_shape(), extent.position)
    }

    pub(super) fn find_status(&mut self, near: &NearBucket, index: u32) -> Result<CorrectionStatus, R::Error> {
        match self.run_query.corrections.get().filter(|_| near.bucket.has_predecessors) {
            Some(corrections) => Ok(corrections.get_status(self.read_record::<EntryIdentity>(near, index)?.id_prefix)),
            None => Ok(CorrectionStatus::Uncorrected),
        }
    }

    /// See [`crate::fleet::Retractions::is_unconfirmed`]. An uncertain entry counts too.
    pub(super) fn is_unconfirmed(&mut self, near: &NearBucket, index: u32) -> Result<bool, R::Error> {
        let RunQuery { fleet, uncertain_ids, corrections, .. } = self.run_query;
        if near.bucket.has_predecessors && corrections.get().is_none() {
            return Ok(true);
        }
        if !self.has_revoked_source[near.run_index as usize] && uncertain_ids.is_none() {
            return Ok(false);
        }
        let EntryIdentity { alias, id_prefix, .. } = self.read_record(near, index)?;
        Ok(fleet.retractions.is_unconfirmed(id_prefix, alias.stream)
            || uncertain_ids.is_some_and(|ids| ids.contains(&id_prefix)))
    }
}
