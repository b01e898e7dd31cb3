//! A robot's recent entries and passes, and the [`FieldReport`] that takes them to the stations. It changes no decision.
//!
//! No station acknowledges a report, because uplinks and beams are scarce. Each report therefore repeats the day before the
//! newest demand that a station has confirmed, and all since, as far as its size allows.

use cairn_model::Timestamp;
use cairn_model::field_report::{
    Bounds, EntryReport, FieldReport, MAX_REPORT_BYTES, PassReport, UnsavedCaptures, to_seconds,
};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::Item;
use cairn_model::plan::{Contact, SCHEDULE_TOLERANCE_MS};
use geo::{BoundingRect, MultiPoint};
use prost::Message as _;

use crate::context::Context;
use crate::status::HEALTH_PERIOD_MS;
use crate::timer::Timer;

const REPEAT_MS: i64 = 24 * 3_600_000;
/// More than a report holds of either.
const MAX_ENTRY_COUNT: usize = 64;
const MAX_PASS_COUNT: usize = 128;
/// A report takes at most this share of what its link carries in one pass or 15 minutes, or else [`MIN_REPORT_BYTES`].
/// Two reports in ten minutes then stay below 1%.
const MAX_UPLINK_SHARE: f64 = 0.003;
const MIN_REPORT_BYTES: usize = 400;
/// Entries leave this share of a report to the passes.
const MIN_PASS_SHARE: f64 = 0.25;

#[derive(Clone, PartialEq, prost::Message)]
struct StoredLog {
    /// In the order of their recording.
    #[prost(message, repeated, tag = "1")]
    entries: Vec<EntryReport>,
    /// By `start_at`.
    #[prost(message, repeated, tag = "2")]
    passes: Vec<PassReport>,
    /// When a link to a satellite or station was last open.
    #[prost(int64, optional, tag = "3")]
    linked_at: Option<Timestamp>,
}

/// Every `now` is the robot's clock, corrected by its known error.
#[derive(Default)]
pub struct FieldLog {
    stored: StoredLog,
    /// The planned contacts that ended by this time are in `stored.passes`.
    checked_until: Option<Timestamp>,
    report_timer: Timer,
    has_unreported_entry: bool,
    entry_timer: Timer,
}

fn convert_contact(robot: NodeId, contact: &Contact) -> PassReport {
    let (peer, duration_ms) = (contact.get_peer(robot), contact.end_at.saturating_sub(contact.start_at));
    let compute_bytes = |sender| Some((contact.get_rate_bps(sender) as f64 * duration_ms as f64 / 8000.0) as u64);
    PassReport {
        peer: peer.0.into(),
        start_at: contact.start_at,
        duration_s: to_seconds(duration_ms),
        planned_up_bytes: compute_bytes(robot),
        planned_down_bytes: compute_bytes(peer),
        is_missed: true,
        ..PassReport::default()
    }
}

/// Returns the last of `messages`, in order, that fit into `free_bytes`, and subtracts their size from it.
fn select_newest<'a, T: prost::Message + Clone + 'a>(
    messages: impl DoubleEndedIterator<Item = &'a T>,
    free_bytes: &mut usize,
) -> Vec<T> {
    let take_space = |message: &T| {
        *free_bytes = free_bytes.checked_sub(prost::encoding::message::encoded_len(1, message))?;
        Some(message.clone())
    };
    let mut selected: Vec<_> = messages.rev().map_while(take_space).collect();
    selected.reverse();
    selected
}

/// Returns `None` without `items`.
pub fn summarize_unsaved<'a>(items: impl Iterator<Item = &'a Item>) -> Option<UnsavedCaptures> {
    let (mut oldest_at, mut max_radius_m) = (Timestamp::MAX, 0.0_f32);
    let to_coord = |item: &Item| {
        (oldest_at, max_radius_m) = (oldest_at.min(item.captured_at), max_radius_m.max(item.radius_m));
        item.position.to_coord()
    };
    let bounds = Bounds::from_rect(items.map(to_coord).collect::<MultiPoint>().bounding_rect()?);
    Some(UnsavedCaptures { oldest_at, bounds, max_radius_m })
}

impl FieldLog {
    pub fn decode_entry(value: &[u8]) -> Self {
        let stored = StoredLog::decode(value).unwrap_or_default();
        // The passes that ended while the robot was down are missed too.
        Self { checked_until: stored.passes.last().map(|pass| pass.start_at), stored, ..Self::default() }
    }

    pub fn encode_entry(&self) -> Vec<u8> {
        self.stored.encode_to_vec()
    }

    /// Completes `entry` with what the passes show, and replaces any entry with its id.
    pub fn record_entry(&mut self, mut entry: EntryReport) {
        let StoredLog { entries, passes, linked_at } = &mut self.stored;
        entry.contact_age_s = linked_at.map(|linked_at| to_seconds(entry.entered_at.saturating_sub(linked_at)));
        let is_missed_since = |pass: &&PassReport| pass.is_missed && Some(pass.start_at) > *linked_at;
        entry.missed_pass_count = passes.iter().filter(is_missed_since).count() as u32;
        entries.retain(|other| other.id != entry.id);
        entries.drain(..entries.len().saturating_sub(MAX_ENTRY_COUNT - 1));
        entries.push(entry);
        self.has_unreported_entry = true;
    }

    /// Returns the pass with the peer and the start of `pass`, which it adds if there is none.
    fn get_or_insert_pass(&mut self, pass: PassReport) -> &mut PassReport {
        let passes = &mut self.stored.passes;
        let is_same = |other: &PassReport| (other.peer, other.start_at) == (pass.peer, pass.start_at);
        let index = passes.iter().rposition(is_same).unwrap_or_else(|| {
            passes.drain(..passes.len().saturating_sub(MAX_PASS_COUNT - 1));
            let index = passes.partition_point(|other| other.start_at <= pass.start_at);
            passes.insert(index, pass);
            index
        });
        &mut passes[index]
    }

    /// Notes that a link to `peer`, a satellite or station, is open, and returns its pass. The links of one contact share it.
    pub fn record_link(&mut self, context: &Context, now: Timestamp, peer: NodeId) -> &mut PassReport {
        self.stored.linked_at = Some(now);
        let (from, until) = (now.saturating_sub(SCHEDULE_TOLERANCE_MS), now.saturating_add(SCHEDULE_TOLERANCE_MS));
        let contacts = context.config.plan.iter_contacts(context.id(), from, until);
        let contact = contacts
            .filter(|contact| contact.get_peer(context.id()) == peer)
            .min_by_key(|contact| contact.start_at.saturating_sub(now).max(now.saturating_sub(contact.end_at)));
        let pass = if let Some(contact) = contact {
            self.get_or_insert_pass(convert_contact(context.id(), contact))
        } else {
            let is_continued = |pass: &&PassReport| {
                (pass.peer, pass.planned_up_bytes) == (peer.0.into(), None)
                    && (pass.start_at..=pass.get_end() + SCHEDULE_TOLERANCE_MS).contains(&now)
            };
            let start_at = self.stored.passes.iter().rfind(is_continued).map_or(now, |pass| pass.start_at);
            let pass = self.get_or_insert_pass(PassReport { peer: peer.0.into(), start_at, ..PassReport::default() });
            pass.duration_s = to_seconds(now - start_at);
            pass
        };
        pass.is_missed = false;
        pass
    }

    /// Adds the planned passes that have ended without a link. Returns whether there was one.
    pub fn record_missed_passes(&mut self, context: &Context, now: Timestamp) -> bool {
        // After a step back of the clock, the passes that seemed to be over are still to come.
        self.stored.passes.retain(|pass| !pass.is_missed || pass.get_end() <= now);
        let from = self.checked_until.replace(now).unwrap_or(now).max(now.saturating_sub(REPEAT_MS));
        let mut has_missed = false;
        for contact in context.config.plan.iter_contacts(context.id(), from, now) {
            let peer_role = context.fleet().get_role(contact.get_peer(context.id()));
            if contact.end_at <= now && peer_role.is_some_and(|role| role != Role::Robot) {
                has_missed |= self.get_or_insert_pass(convert_contact(context.id(), contact)).is_missed;
            }
        }
        has_missed
    }

    /// Returns whether a report is due: once a period, and once more for a new entry. `clock_time` is not corrected.
    pub fn poll_report(&mut self, clock_time: Timestamp) -> bool {
        let is_due = self.report_timer.poll(clock_time, HEALTH_PERIOD_MS)
            || (self.has_unreported_entry && self.entry_timer.poll(clock_time, HEALTH_PERIOD_MS));
        self.has_unreported_entry &= !is_due;
        is_due
    }

    /// `confirmed_at` is the time of the newest demand that a station has confirmed, and `pass_bytes` the link's volume.
    pub fn build_report(
        &self,
        now: Timestamp,
        confirmed_at: Option<Timestamp>,
        unsaved: Option<UnsavedCaptures>,
        pass_bytes: u64,
    ) -> FieldReport {
        let mut report = FieldReport { reported_at: now, unsaved, ..FieldReport::default() };
        let max_bytes = ((MAX_UPLINK_SHARE * pass_bytes as f64) as usize).clamp(MIN_REPORT_BYTES, MAX_REPORT_BYTES);
        let reserved_bytes = (MIN_PASS_SHARE * max_bytes as f64) as usize;
        let mut free_bytes = max_bytes - reserved_bytes - report.encoded_len();
        let since = confirmed_at.map_or(Timestamp::MIN, |time| time.min(now).saturating_sub(REPEAT_MS));
        let entries = self.stored.entries.iter().filter(|entry| entry.entered_at >= since);
        report.entries = select_newest(entries, &mut free_bytes);
        let passes = self.stored.passes.iter().filter(|pass| pass.get_end() >= now.saturating_sub(REPEAT_MS));
        report.passes = select_newest(passes, &mut (free_bytes + reserved_bytes));
        report
    }
}
