//! Repeated reports of the same ground, such as thirty reports of one thaw hole.
//!
//! All of them are listed, but each further one is worth less, so that they never crowd other hazards out of a `limit`.
//! Footprints decide what the same ground is: two holes in one cell do not repeat each other.

use geo::{Area, BoundingRect, Coord, Euclidean, Length, LineString, Polygon};

use super::candidates::{Candidate, Membership};
use crate::Timestamp;
use crate::executor::Executor;
use crate::footprint::{Footprint, Outline};
use crate::grid::Position;
use crate::shape::METRES_PER_DEGREE;
use crate::value::{GainRule, KindId};

/// Reports of one place differ by about this much through the errors of satellite positioning.
const MIN_TOLERANCE_M: f64 = 5.0;
const METRES_PER_UNIT: f32 = (METRES_PER_DEGREE / 1e7) as f32;
/// The smallest buckets are `2^14` units of latitude high, which is 182 m.
const MIN_BUCKET_SHIFT: u32 = 14;
/// The search for repeats has at most one task for this many candidates.
const MIN_TASK_CANDIDATE_COUNT: usize = 4096;

/// The bounding box of a footprint.
#[derive(Clone, Copy, Default)]
pub struct Extent {
    centre: Position,
    /// The length of a degree of longitude, in degrees of latitude.
    x_scale: f32,
    half_size_m: [f32; 2],
    /// About half of the footprint's width, so that two footprints within it of each other overlap well.
    tolerance_m: f32,
}

impl Extent {
    pub fn new(footprint: Footprint) -> Self {
        let x_scale = (footprint.position.lat() as f32).to_radians().cos();
        let build_extent = |centre, half_size_m: [f64; 2], half_width_m: f64| Self {
            centre,
            x_scale,
            half_size_m: half_size_m.map(|size_m| size_m as f32),
            tolerance_m: half_width_m.max(MIN_TOLERANCE_M) as f32,
        };
        let path = footprint.outline.and_then(|outline| outline.iter_unwrapped_paths().next());
        let Some((bounds, path)) = path.and_then(|path| Some((path.bounding_rect()?, path))) else {
            return build_extent(footprint.position, [footprint.radius_m; 2], footprint.radius_m);
        };
        let to_metres = |point: Coord| {
            let offset = (point - bounds.center()) * METRES_PER_DEGREE;
            Coord { x: offset.x * f64::from(x_scale), y: offset.y }
        };
        let half_width_m = if let Some(Outline::Line { width_mm, .. }) = footprint.outline {
            f64::from(*width_mm) / 2000.0
        } else {
            let polygon = Polygon::new(LineString::from_iter(path.into_iter().map(to_metres)), Vec::new());
            2.0 * polygon.unsigned_area() / Euclidean.length(polygon.exterior())
        };
        build_extent(Position::from_coord(bounds.center()), to_metres(bounds.max()).into(), half_width_m)
    }

    /// Returns the centre and the radius of the footprint, which is a disc.
    pub fn get_disc(&self) -> (Position, f64) {
        (self.centre, self.half_size_m[1].into())
    }

    /// Only extents of one bucket are compared. Buckets are over eight tolerances wide, so they split few groups.
    fn get_bucket(&self) -> (u8, i32, i32) {
        let size_class = (self.tolerance_m as u32 / 4).ilog2() / 2;
        let shift = (MIN_BUCKET_SHIFT + 2 * size_class).min(30);
        (size_class as u8, self.centre.lat_e7 >> shift, self.centre.lon_e7 >> (shift + 1))
    }

    /// Only reports with one key can repeat each other.
    pub fn get_bucket_key(&self, kind: Option<KindId>, is_in_future: bool) -> u64 {
        let (size_class, row, column) = self.get_bucket();
        let class = u32::from_le_bytes([size_class, kind.map_or(0, |kind| kind.0), is_in_future.into(), 0]);
        u64::from(class) << 40 | (row as u64 & 0xf_ffff) << 20 | column as u64 & 0xf_ffff
    }

    fn is_same_ground(&self, other: &Self) -> bool {
        // Unlike `f32::min`, this is one instruction.
        let tolerance_m = if self.tolerance_m < other.tolerance_m { self.tolerance_m } else { other.tolerance_m };
        // The extents are of one bucket, so the differences do not overflow.
        let north_m = self.centre.lat_e7.wrapping_sub(other.centre.lat_e7) as f32 * METRES_PER_UNIT;
        let east_m = self.centre.lon_e7.wrapping_sub(other.centre.lon_e7) as f32 * METRES_PER_UNIT * self.x_scale;
        east_m * east_m + north_m * north_m <= tolerance_m * tolerance_m
            && (0..2).all(|axis| (self.half_size_m[axis] - other.half_size_m[axis]).abs() <= tolerance_m)
    }
}

/// The least value and the earliest time of some distinct candidates. Their repeats depend only on the items of their bucket
/// that reach one of the two.
#[derive(Clone, Copy)]
pub struct RepeatBounds {
    cell_value: f64,
    captured_at: Timestamp,
}

impl RepeatBounds {
    pub const NONE: Self = Self { cell_value: f64::INFINITY, captured_at: Timestamp::MAX };

    pub fn add_candidate(&mut self, candidate: &Candidate) {
        self.cell_value = self.cell_value.min(candidate.cell_value);
        self.captured_at = self.captured_at.min(candidate.captured_at);
    }

    pub fn contains(&self, cell_value: f64, captured_at: Timestamp) -> bool {
        cell_value >= self.cell_value || captured_at >= self.captured_at
    }
}

/// Returns the share of its value that a report keeps after `better_count` more valuable ones: 1, 1/4, 1/256 and so on.
/// A constant ratio would not do, because a hole that was last seen two months ago has a billionth of a new one's value.
fn compute_repeat_share(better_count: usize) -> f64 {
    (-2.0 * (better_count as f64).powi(2)).exp2()
}

/// Returns the index of each distinct candidate that repeats more valuable ones, with the share of its value that it
/// keeps. The newest report of each ground keeps all, because it may contradict them. `extents` is by [`Candidate::index`].
/// It leaves out the candidates that fail `is_selected`.
pub fn find_repeats(
    candidates: &[Candidate],
    extents: &[Extent],
    is_selected: impl Fn(&Candidate) -> bool,
    executor: &impl Executor,
) -> Vec<(usize, f64)> {
    let task_count = executor.count_tasks(candidates.len(), MIN_TASK_CANDIDATE_COUNT);
    let mut tasks = Vec::from_iter((0..task_count).map(|_| Vec::with_capacity(candidates.len() / task_count)));
    let reports = (candidates.iter().zip(0_u32..))
        .filter(|(entry, _)| entry.gain_rule == GainRule::DISTINCT && entry.membership != Membership::Superseded)
        .filter(|(entry, _)| !entry.is_unconfirmed && is_selected(entry));
    for (entry, index) in reports {
        let bucket = extents[entry.index as usize].get_bucket_key(entry.kind, entry.is_in_future);
        tasks[(bucket as u32 % task_count as u32) as usize].push(Report {
            bucket,
            cell_value: entry.cell_value,
            index,
        });
    }
    executor.map_tasks(tasks, |reports| group_reports(candidates, extents, reports)).concat()
}

/// A candidate that can repeat another. It has what sorting needs, because reading candidates would miss the cache.
struct Report {
    bucket: u64,
    cell_value: f64,
    index: u32,
}

/// As [`find_repeats`]. `keys` has whole buckets.
fn group_reports(candidates: &[Candidate], extents: &[Extent], mut keys: Vec<Report>) -> Vec<(usize, f64)> {
    let get_extent = |candidate: &Candidate| &extents[candidate.index as usize];
    keys.sort_unstable_by_key(|report| report.bucket);
    // Of one bucket: the extent of the most valuable report of each ground, and each report with the index of its ground.
    let mut grounds: Vec<Extent> = Vec::new();
    let mut reports: Vec<(usize, usize)> = Vec::new();
    let (mut members, mut repeats) = (Vec::new(), Vec::new());
    for bucket in keys.chunk_by_mut(|left, right| left.bucket == right.bucket).filter(|bucket| bucket.len() > 1) {
        bucket.sort_unstable_by(|left, right| {
            let compare_entries =
                || candidates[right.index as usize].compare_per_cell(&candidates[left.index as usize]);
            right.cell_value.total_cmp(&left.cell_value).then_with(compare_entries)
        });
        grounds.clear();
        reports.clear();
        // The cache misses of this loop overlap.
        members.clear();
        members.extend(bucket.iter().map(|it| (it.index as usize, *get_extent(&candidates[it.index as usize]))));
        for &(index, ref extent) in &members {
            let ground_index = grounds.iter().position(|ground| ground.is_same_ground(extent));
            reports.push((ground_index.unwrap_or(grounds.len()), index));
            grounds.extend(ground_index.is_none().then_some(extent));
        }
        reports.sort_by_key(|(ground_index, _)| *ground_index);
        for group in reports.chunk_by(|left, right| left.0 == right.0).filter(|group| group.len() > 1) {
            let indexes = group.iter().map(|(_, index)| *index);
            let newest_index = indexes.clone().rev().max_by_key(|index| candidates[*index].captured_at);
            for (better_count, index) in indexes.enumerate().filter(|(_, index)| Some(*index) != newest_index) {
                repeats.push((index, compute_repeat_share(better_count)));
            }
        }
    }
    repeats
}
