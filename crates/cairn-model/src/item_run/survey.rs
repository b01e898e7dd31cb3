//! The first pass of a query, which several threads can share: the buckets of each run that have matches, and their totals.

use geo::Coord;

use super::buckets::{BucketReader, Match, NearBucket, RunReader};
use super::contenders::BucketBounds;
use super::links::Link;
use super::query::RunQuery;
use super::{Bucket, EntryGrade, EntryIdentity, EntryLink};
use crate::Timestamp;
use crate::clock::is_in_future;
use crate::shape::local::Contact;
use crate::value::KindId;

#[derive(Clone, Copy, Default)]
pub struct MatchAmount {
    pub item_count: usize,
    pub size_bytes: u64,
}

/// The matches of one kind in one run.
#[derive(Default)]
pub struct KindSurvey<'a> {
    /// `None` stands for a kind that the manifest lacks.
    pub kind: Option<KindId>,
    pub buckets: Vec<NearBucket<'a>>,
    /// These two are of `buckets`, the first by class.
    pub bounds: [BucketBounds; BucketBounds::CLASS_COUNT],
    pub newest_at: Timestamp,
    /// Of those that no correction names: the plain ones, and the corrections.
    pub amounts: [MatchAmount; 2],
    /// The id prefix and the size of each other one, and whether it is a correction.
    pub predecessors: Vec<(u64, u32, bool)>,
}

#[derive(Default)]
pub struct RunSurvey<'a> {
    pub(super) kinds: Vec<KindSurvey<'a>>,
    /// Those of the matches that are not dated in the future.
    pub(super) links: Vec<Link>,
}

impl<'a, R: RunReader + ?Sized> BucketReader<'a, R> {
    pub fn survey_run(&mut self, run_index: u32) -> Result<RunSurvey<'a>, R::Error> {
        let RunQuery { fleet, query, now, headers, .. } = self.run_query;
        let (header, mut first_bucket, mut first_index) = (&headers[run_index as usize], 0, 0);
        let (mut survey, mut matches, mut entry_links) = (RunSurvey::default(), Vec::new(), Vec::new());
        for run_kind in &header.kinds {
            let (indexes, mut end_index) = (first_bucket..first_bucket + run_kind.bucket_count, first_index);
            (first_bucket, first_index) = (indexes.end, first_index + run_kind.entry_count);
            let kind = fleet.model.find_kind(&run_kind.name);
            if !query.includes_kind(kind) {
                continue;
            }
            let has_valid_occlusions = header.has_valid_occlusions(run_kind, fleet, *now);
            let buckets: Vec<Bucket> = self.iter_records(run_index, indexes)?.collect();
            let (near_buckets, newest_at) = (Vec::with_capacity(buckets.len()), Timestamp::MIN);
            let mut of_kind = KindSurvey { kind, buckets: near_buckets, newest_at, ..KindSurvey::default() };
            for mut bucket in buckets {
                end_index += bucket.entry_count;
                bucket.is_occluded &= has_valid_occlusions;
                let first_index = end_index - bucket.entry_count;
                let Some(mut near) = self.locate_bucket(bucket, run_index, first_index, kind) else { continue };
                if self.count_matches(&mut near, &mut of_kind, &mut matches)? {
                    if bucket.has_corrections && entry_links.is_empty() {
                        entry_links.extend(self.iter_records::<EntryLink>(run_index, 0..header.link_count)?);
                    }
                    for entry in matches.iter().take_while(|_| bucket.has_corrections) {
                        self.append_links(&near, entry.index, &entry_links, &mut survey.links)?;
                    }
                    of_kind.bounds[BucketBounds::get_class(&near)].add_bucket(&near);
                    of_kind.newest_at = of_kind.newest_at.max(bucket.newest_at);
                    of_kind.buckets.push(near);
                }
            }
            of_kind.buckets.shrink_to_fit();
            survey.kinds.push(of_kind);
        }
        Ok(survey)
    }

    /// Returns `None` if no entry can match.
    fn locate_bucket(
        &self,
        bucket: Bucket,
        run_index: u32,
        first_index: u32,
        kind: Option<KindId>,
    ) -> Option<NearBucket<'a>> {
        let RunQuery { query, sites, .. } = self.run_query;
        let site = (Some(bucket.newest_at) >= query.since).then(|| sites.find_site(bucket.cell))??;
        let near = NearBucket { bucket, run_index, first_index, site, kind };
        let contact = site.ground.as_ref().map(|ground| ground.test_disc(Coord::zero(), near.get_reach_m()));
        (contact != Some(Contact::Disjoint)).then_some(near)
    }

    /// Cuts `near` off at `since`, adds its matches to `survey`, and returns whether there are any. It loads `matches` at
    /// least for a bucket of corrections.
    fn count_matches(
        &mut self,
        near: &mut NearBucket,
        survey: &mut KindSurvey,
        matches: &mut Vec<Match>,
    ) -> Result<bool, R::Error> {
        let (since, Bucket { has_corrections, has_predecessors, .. }) = (self.run_query.query.since, near.bucket);
        let is_cut = Some(near.bucket.oldest_at) < since;
        if is_cut {
            *near = self.load_recent_grades(near, |captured_at| Some(captured_at) >= since, &mut Vec::new())?;
        }
        let amount = &mut survey.amounts[usize::from(has_corrections)];
        if !is_cut && near.site.ground.is_none() && !has_corrections && !has_predecessors {
            amount.item_count += near.bucket.entry_count as usize;
            amount.size_bytes += near.bucket.size_bytes;
            return Ok(true);
        }
        self.load_matches(near, matches)?;
        if has_predecessors {
            for Match { index, extent } in &*matches {
                let id_prefix = self.read_record::<EntryIdentity>(near, *index)?.id_prefix;
                survey.predecessors.push((id_prefix, extent.size_bytes, has_corrections));
            }
        } else {
            amount.item_count += matches.len();
            amount.size_bytes += matches.iter().map(|entry| u64::from(entry.extent.size_bytes)).sum::<u64>();
        }
        Ok(!matches.is_empty())
    }

    /// Appends the links of one entry. `entry_links` are those of its run.
    fn append_links(
        &mut self,
        near: &NearBucket,
        index: u32,
        entry_links: &[EntryLink],
        links: &mut Vec<Link>,
    ) -> Result<(), R::Error> {
        let RunQuery { fleet, now, .. } = self.run_query;
        if near.bucket.newest_at > *now && is_in_future(self.read_record::<EntryGrade>(near, index)?.captured_at, *now)
        {
            return Ok(());
        }
        let EntryIdentity { alias, id_prefix, .. } = self.read_record(near, index)?;
        let is_unconfirmed = fleet.retractions.is_unconfirmed(id_prefix, alias.stream);
        let own_links = entry_links[entry_links.partition_point(|link| link.index < index)..].iter();
        links.extend(own_links.take_while(|link| link.index == index).map(|link| Link {
            successor: id_prefix,
            predecessor: link.predecessor,
            is_unconfirmed,
            has_known_kind: near.kind.is_some(),
        }));
        Ok(())
    }
}
