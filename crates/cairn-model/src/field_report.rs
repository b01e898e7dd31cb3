//! What a robot reports of its entries and passes, from which a station computes the entry recall of a real fleet.
//!
//! A robot states the value that it had on board, not the observations, so an entry takes about 80 bytes however much its
//! area has. The station computes the other terms of the recall from its archive with the same [`EntryMeter`].
//! See journal/entry-recall-in-the-field.md.

use geo::{Coord, Rect};

use crate::Timestamp;
use crate::fleet::{Fleet, NodeId};
use crate::grid::{Position, Region};
use crate::header_codec::Summary;
use crate::item::Item;
use crate::known_coverage::{KnownCoverage, UploadGap};
use crate::record_body::EncodedTile;
use crate::value::ValueModel;

/// Bounds the body of a report: about 35 entries and 30 passes.
pub const MAX_REPORT_BYTES: usize = 4096;
/// Observations that are older than this many of the longest half-life are not read. They keep under 0.1% of their value.
const MAX_AGE_HALF_LIVES: f64 = 10.0;
const MIN_HAZARD_AGE_MS: i64 = 3_600_000;

/// The body of a [`crate::record::RecordKind::FIELD_REPORT`]. Each repeats the recent entries and passes, so a station needs
/// only the newest. Times are corrected by the robot's clock error, if it knows that.
#[derive(Clone, PartialEq, prost::Message)]
pub struct FieldReport {
    #[prost(int64, tag = "1")]
    pub reported_at: Timestamp,
    /// Oldest first.
    #[prost(message, repeated, tag = "2")]
    pub entries: Vec<EntryReport>,
    /// Oldest first.
    #[prost(message, repeated, tag = "3")]
    pub passes: Vec<PassReport>,
    /// `None` if all the robot's captures are saved.
    #[prost(message, optional, tag = "4")]
    pub unsaved: Option<UnsavedCaptures>,
}

/// A rectangle of longitudes and latitudes that does not cross the antimeridian.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Bounds {
    #[prost(message, required, tag = "1")]
    min: Position,
    #[prost(message, required, tag = "2")]
    max: Position,
}

impl Bounds {
    /// Clips `rect` to valid coordinates.
    pub fn from_rect(rect: Rect) -> Self {
        let to_position = |Coord { x, y }: Coord| {
            Position::from_degrees(y.clamp(-90.0, 90.0), x.clamp(-180.0, 180.0)).unwrap_or_default()
        };
        Self { min: to_position(rect.min()), max: to_position(rect.max()) }
    }

    pub fn to_rect(self) -> Rect {
        Rect::new(self.min.to_coord(), self.max.to_coord())
    }
}

/// The extent of a robot's own captures that it does not know to be saved.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct UnsavedCaptures {
    #[prost(int64, tag = "1")]
    pub oldest_at: Timestamp,
    /// Of their positions.
    #[prost(message, required, tag = "2")]
    pub bounds: Bounds,
    #[prost(float, tag = "3")]
    pub max_radius_m: f32,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct EntryReport {
    /// Identifies the entry among its robot's. A robot that repeats its query before it enters replaces the entry.
    #[prost(fixed32, tag = "1")]
    pub id: u32,
    #[prost(int64, tag = "2")]
    pub entered_at: Timestamp,
    /// The name of the area. It is empty if `tiles` has the ground.
    #[prost(string, tag = "3")]
    pub area: String,
    #[prost(message, repeated, tag = "4")]
    pub tiles: Vec<EncodedTile>,
    /// See [`compute_fingerprint`].
    #[prost(fixed32, tag = "5")]
    pub fingerprint: u32,
    /// What the robot had, with [`EntryValues::selected_value`] for the payloads on board.
    #[prost(message, required, tag = "6")]
    pub values: EntryValues,
    #[prost(float, optional, tag = "7")]
    pub estimated_recall: Option<f32>,
    /// The age of the oldest `complete_through` of a distinct kind. `None` if some such kind had no claim.
    #[prost(uint32, optional, tag = "8")]
    pub claim_age_s: Option<u32>,
    /// The age of the robot's oldest intent for some of the ground.
    #[prost(uint32, optional, tag = "9")]
    pub notice_s: Option<u32>,
    /// The time since its last link to a satellite or station. `None` if it has never had one.
    #[prost(uint32, optional, tag = "10")]
    pub contact_age_s: Option<u32>,
    /// The planned passes that it has missed since then.
    #[prost(uint32, tag = "11")]
    pub missed_pass_count: u32,
}

/// A planned contact with a satellite or station, or a link to one outside the plan.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct PassReport {
    #[prost(uint32, tag = "1")]
    pub peer: u32,
    #[prost(int64, tag = "2")]
    pub start_at: Timestamp,
    #[prost(uint32, tag = "3")]
    pub duration_s: u32,
    /// The wire bytes at the published rates. Both are `None` outside the plan.
    #[prost(uint64, optional, tag = "4")]
    pub planned_up_bytes: Option<u64>,
    #[prost(uint64, optional, tag = "5")]
    pub planned_down_bytes: Option<u64>,
    /// The payload bytes that the peer has acknowledged.
    #[prost(uint64, tag = "6")]
    pub uploaded_bytes: u64,
    /// The payload bytes that the robot has stored.
    #[prost(uint64, tag = "7")]
    pub downloaded_bytes: u64,
    /// No link opened.
    #[prost(bool, tag = "8")]
    pub is_missed: bool,
}

impl PassReport {
    pub fn get_end(&self) -> Timestamp {
        self.start_at.saturating_add(1000 * i64::from(self.duration_s))
    }
}

/// The values, as [`crate::known_coverage`] defines them, of what one node has of an entry's ground.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct EntryValues {
    /// Of all observations, with or without their payloads.
    #[prost(double, tag = "1")]
    pub known_value: f64,
    /// Of those that the caller of [`EntryMeter::add_item`] has selected.
    #[prost(double, tag = "2")]
    pub selected_value: f64,
    /// Of the entering robot's own observations.
    #[prost(double, tag = "3")]
    pub own_value: f64,
    /// The other robots' observations of distinct kinds that are within their kind's `max_age_s`, and old enough to have
    /// arrived: an hour, or one contact cycle if that is shorter.
    #[prost(uint32, tag = "4")]
    pub hazard_count: u32,
}

/// Rounds down, and returns 0 for a negative `duration_ms`.
pub fn to_seconds(duration_ms: i64) -> u32 {
    (duration_ms / 1000).clamp(0, u32::MAX.into()) as u32
}

/// Returns a hash of what an [`EntryMeter`] depends on besides the observations. Values with different hashes are not
/// comparable: the manifest has changed a kind or redrawn the area.
pub fn compute_fingerprint(model: &ValueModel, region: &Region) -> u32 {
    let mut hasher = blake3::Hasher::new();
    for kind in &model.kinds {
        hasher.update(&kind.weight.to_le_bytes()).update(&kind.half_life_s.to_le_bytes());
    }
    for (tile, mask) in &region.tiles {
        hasher.update(&tile.0.to_le_bytes()).update(mask.0.map(u64::to_le_bytes).as_flattened());
    }
    u32::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Accumulates the observations that were captured by the time of an entry, and cover a cell of its ground.
pub struct EntryMeter<'a> {
    known: KnownCoverage<'a>,
    region: &'a Region,
    fleet: &'a Fleet,
    robot: NodeId,
    captured_since: Timestamp,
    entered_at: Timestamp,
    hazard_count: u32,
}

impl<'a> EntryMeter<'a> {
    pub fn new(region: &'a Region, fleet: &'a Fleet, robot: NodeId, entered_at: Timestamp) -> Self {
        let half_life_s = fleet.model.kinds.iter().map(|kind| kind.half_life_s).fold(0.0, f64::max);
        Self {
            known: KnownCoverage::new(region, fleet, robot, entered_at, UploadGap::default()),
            region,
            fleet,
            robot,
            captured_since: entered_at.saturating_sub((1000.0 * MAX_AGE_HALF_LIVES * half_life_s) as i64),
            entered_at,
            hazard_count: 0,
        }
    }

    /// The meter ignores earlier captures.
    pub fn captured_since(&self) -> Timestamp {
        self.captured_since
    }

    /// The caller adds the items, one per id, and then the summaries.
    pub fn add_item(&mut self, item: &Item, is_selected: bool) {
        if (self.captured_since..=self.entered_at).contains(&item.captured_at) && item.cells.overlaps(self.region) {
            self.known.add_item(item, is_selected);
            let age_ms = self.entered_at.saturating_sub(item.captured_at);
            let kind = self.fleet.model.get_kind(item.kind);
            let is_hazard = kind.is_some_and(|kind| kind.is_distinct && age_ms as f64 <= 1000.0 * kind.max_age_s)
                && age_ms >= MIN_HAZARD_AGE_MS.min(self.fleet.cycle_ms);
            self.hazard_count += u32::from(is_hazard && item.alias.stream.source() != self.robot);
        }
    }

    pub fn add_summary(&mut self, summary: &Summary) {
        if summary.captured_at <= self.entered_at && summary.cells.overlaps(self.region) {
            self.known.add_summary(summary, Some(self.captured_since));
        }
    }

    pub fn compute_values(&self) -> EntryValues {
        let amounts = self.known.compute_amounts();
        EntryValues {
            known_value: amounts.iter().map(|kind| kind.known.value).sum(),
            selected_value: amounts.iter().map(|kind| kind.on_board.value).sum(),
            own_value: amounts.iter().map(|kind| kind.own_value).sum(),
            hazard_count: self.hazard_count,
        }
    }
}
