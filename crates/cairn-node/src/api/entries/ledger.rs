//! The entries that a station has heard of, and how far each one's evaluation has come.
//!
//! An entry *awaits* every robot until that has reported, from a later time, that it has no unsaved capture from before the
//! entry near its ground. It is final once it awaits none and the station has what the others have saved, or
//! [`FINAL_TIMEOUT_MS`] after its arrival. The state is bounded by [`RETENTION_MS`] and [`MAX_ENTRY_COUNT`] (invariant I10).

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::field_report::{Bounds, EntryReport, EntryValues, FieldReport, UnsavedCaptures};
use cairn_model::fleet::NodeId;
use cairn_model::shape::METRES_PER_DEGREE;
use geo::{Coord, Intersects, Rect};
use prost::Message as _;

const RETENTION_MS: i64 = 7 * 24 * 3_600_000;
/// Per robot, so that one robot's flood displaces no other's entries.
const MAX_ENTRY_COUNT: usize = 256;
const FINAL_TIMEOUT_MS: u64 = 24 * 3_600_000;
/// A capture this far from an area's bounds, beyond its radius, covers none of its cells.
const CELL_MARGIN_M: f64 = 500.0;

#[derive(Clone, PartialEq, prost::Message)]
pub struct TrackedEntry {
    #[prost(uint32, tag = "1")]
    robot: u32,
    #[prost(message, required, tag = "2")]
    pub report: EntryReport,
    #[prost(int64, tag = "3")]
    pub received_at: Timestamp,
    /// Node indexes.
    #[prost(uint32, repeated, tag = "4")]
    pub awaited_robots: Vec<u32>,
    /// When `awaited_robots` became empty.
    #[prost(int64, optional, tag = "5")]
    complete_at: Option<Timestamp>,
    #[prost(int64, optional, tag = "6")]
    pub evaluated_at: Option<Timestamp>,
    /// What the station had then, with [`EntryValues::selected_value`] for the robot's own captures and those from before its
    /// last contact. An evaluated entry without it is incomparable.
    #[prost(message, optional, tag = "7")]
    pub archived: Option<EntryValues>,
    #[prost(bool, tag = "8")]
    pub is_final: bool,
    /// Of the ground. `None` if the manifest lacked it.
    #[prost(message, optional, tag = "9")]
    pub bounds: Option<Bounds>,
}

#[derive(prost::Message)]
struct StoredLedger {
    #[prost(message, repeated, tag = "1")]
    entries: Vec<TrackedEntry>,
}

/// What a robot has last reported of its captures.
#[derive(Clone, Copy)]
pub struct CaptureProgress {
    pub reported_at: Timestamp,
    pub unsaved: Option<UnsavedCaptures>,
}

impl CaptureProgress {
    /// Returns whether the robot may have an unsaved capture of `bounds` from `time` or before.
    fn may_have_capture(&self, bounds: Rect, time: Timestamp) -> bool {
        let is_near = |unsaved: UnsavedCaptures| {
            let y = (f64::from(unsaved.max_radius_m) + CELL_MARGIN_M) / METRES_PER_DEGREE;
            let margin = Coord { x: y / bounds.center().y.to_radians().cos(), y };
            unsaved.bounds.to_rect().intersects(&Rect::new(bounds.min() - margin, bounds.max() + margin))
        };
        self.reported_at <= time || self.unsaved.is_some_and(|unsaved| unsaved.oldest_at <= time && is_near(unsaved))
    }
}

/// How complete the station's archive is.
#[derive(Clone, Copy)]
pub struct ArchiveState {
    /// It has the states of the other stations from this time.
    pub claimed_through: Option<Timestamp>,
    /// It knows of observations that it lacks.
    pub has_missing: bool,
    pub cycle_ms: i64,
}

impl TrackedEntry {
    pub fn get_robot(&self) -> NodeId {
        NodeId(self.robot as u16)
    }

    /// A robot's clock may be ahead by an error that it does not know.
    pub fn get_time(&self) -> Timestamp {
        self.report.entered_at.min(self.received_at)
    }

    /// Returns whether an evaluation at `now` is the last.
    pub fn can_finish(&self, now: Timestamp, archive: ArchiveState) -> bool {
        // What is saved reaches every station within two cycles.
        let has_saved = |complete_at| {
            archive.claimed_through >= Some(complete_at)
                && (!archive.has_missing || now - complete_at >= 2 * archive.cycle_ms)
        };
        self.complete_at.is_some_and(has_saved) || now.abs_diff(self.received_at) >= FINAL_TIMEOUT_MS
    }

    /// A provisional entry is evaluated again whenever its age has doubled.
    fn is_due(&self, now: Timestamp, archive: ArchiveState) -> bool {
        let is_outdated = |evaluated_at: Timestamp| {
            now.abs_diff(evaluated_at) >= evaluated_at.abs_diff(self.get_time()).max(archive.cycle_ms as u64 / 4)
        };
        !self.is_final && (self.evaluated_at.is_none_or(is_outdated) || self.can_finish(now, archive))
    }
}

#[derive(Default)]
pub struct EntryLedger {
    /// By robot, in the order of their arrival.
    entries: BTreeMap<NodeId, Vec<TrackedEntry>>,
    is_modified: bool,
}

impl EntryLedger {
    pub fn decode(bytes: &[u8]) -> Self {
        let mut ledger = Self::default();
        for entry in StoredLedger::decode(bytes).unwrap_or_default().entries {
            ledger.entries.entry(entry.get_robot()).or_default().push(entry);
        }
        ledger
    }

    /// Returns the encoded ledger if it has changed since the last call.
    pub fn encode_changes(&mut self) -> Option<Vec<u8>> {
        std::mem::take(&mut self.is_modified)
            .then(|| StoredLedger { entries: self.iter().cloned().collect() }.encode_to_vec())
    }

    pub fn iter(&self) -> impl Iterator<Item = &TrackedEntry> {
        self.entries.values().flatten()
    }

    /// Adds the new and the replaced entries of `report`. Each awaits those of `robots` that have not been ruled out yet.
    pub fn add_report(
        &mut self,
        now: Timestamp,
        robot: NodeId,
        report: &FieldReport,
        robots: &[u32],
        find_bounds: impl Fn(&EntryReport) -> Option<Rect>,
    ) {
        let entries = self.entries.entry(robot).or_default();
        for entry in &report.entries {
            let EntryValues { known_value, selected_value, own_value, .. } = entry.values;
            let is_valid =
                (known_value + selected_value + own_value + f64::from(entry.estimated_recall.unwrap_or(0.0)))
                    .is_finite();
            if !is_valid || entry.entered_at < now - RETENTION_MS || entries.iter().any(|held| held.report == *entry) {
                continue;
            }
            entries.retain(|held| held.report.id != entry.id);
            entries.drain(..entries.len().saturating_sub(MAX_ENTRY_COUNT - 1));
            let (robot, report, awaited_robots) = (robot.0.into(), entry.clone(), robots.to_vec());
            let bounds = find_bounds(entry).map(Bounds::from_rect);
            entries.push(TrackedEntry {
                robot,
                report,
                bounds,
                received_at: now,
                awaited_robots,
                ..TrackedEntry::default()
            });
            self.is_modified = true;
        }
    }

    /// Removes the expired entries, and the robots that the others no longer await. `progress` has the robots that may
    /// capture, by node index.
    pub fn update_entries(&mut self, now: Timestamp, progress: &BTreeMap<u32, CaptureProgress>) {
        for entries in self.entries.values_mut() {
            self.is_modified |=
                entries.extract_if(.., |entry| now.abs_diff(entry.get_time()) > RETENTION_MS as u64).count() > 0;
            for entry in entries.iter_mut().filter(|entry| !entry.is_final && entry.complete_at.is_none()) {
                let (bounds, time) = (entry.bounds.map(Bounds::to_rect), entry.report.entered_at);
                let may_have_capture = |robot: &u32| Some(progress.get(robot)?.may_have_capture(bounds?, time));
                entry.awaited_robots.retain(|robot| may_have_capture(robot) == Some(true));
                entry.awaited_robots.shrink_to_fit();
                entry.complete_at = entry.awaited_robots.is_empty().then_some(now);
            }
        }
        self.entries.retain(|_, entries| !entries.is_empty());
    }

    /// Returns the entries to evaluate, those without any figure first.
    pub fn list_due(&self, now: Timestamp, archive: ArchiveState) -> Vec<TrackedEntry> {
        let mut due = Vec::from_iter(self.iter().filter(|entry| entry.is_due(now, archive)).cloned());
        due.sort_by_key(|entry| entry.evaluated_at);
        due
    }

    /// Stores the evaluation of a result of [`Self::list_due`].
    pub fn replace_entry(&mut self, entry: TrackedEntry) {
        let entries = self.entries.get_mut(&entry.get_robot()).into_iter().flatten();
        entries.filter(|held| held.report == entry.report).for_each(|held| *held = entry.clone());
        self.is_modified = true;
    }
}
