//! What a chosen plan gives each group, for the operator.
//!
//! For example:
//!
//! | GROUP | CENTRE | ROBOTS | RADIUS | SATELLITES | SHARED | AIR TIME / MIN | WITHOUT 4 | GAP / MAX | CHANNELS | SAVE P50 |
//! | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
//! | 1 | robot-173 | 112 | 310 km | 12 | 99% | 0.222 / 0.222 | 64% / 3.7 h | 16 min / 40 min | 180 | 10 min |
//!
//! Here, 12 satellites carry nine tenths of the group's air time, of which 99% is shared with the central robot. If any
//! four fail, at least 64% remains, with gaps of up to 3.7 hours. Up to 180 robots use one satellite at a time. Without
//! a backlog, half of the captures reach a station within 10 minutes.

use std::collections::BTreeSet;

use cairn_model::fleet::NodeId;

use super::Problem;
use super::channels::ChannelLoads;
use super::groups::Group;
use super::traffic::{Batch, Feeder, MAX_WAIT_S};
use super::trimming::iter_gaps;
use super::windows::{Window, WindowTable, find_same_pass, sum_durations};

/// A summary shows the effect of the loss of this many satellites.
pub const LOST_SATELLITE_COUNT: usize = 4;
/// The save latency is estimated from this many captures in each gap, of up to this many robots of a group.
const SAMPLE_COUNT: usize = 8;

#[derive(Debug)]
pub struct GroupSummary {
    /// The most central first.
    pub robots: Vec<NodeId>,
    pub radius_km: f64,
    /// The fewest satellites that carry nine tenths of the air time.
    pub main_satellite_count: usize,
    /// The share of the air time that is in passes of the most central robot.
    pub shared_share: f64,
    /// The share of the air time that remains without the [`LOST_SATELLITE_COUNT`] busiest satellites.
    pub surviving_share: f64,
    /// The longest gap that the loss of any [`LOST_SATELLITE_COUNT`] satellites can leave a member.
    pub worst_outage_s: f64,
    pub mean_duty_cycle: f64,
    pub min_duty_cycle: f64,
    pub mean_gap_s: f64,
    pub longest_gap_s: f64,
    /// The most robots, of any group, on a satellite while it serves this one.
    pub peak_channel_count: usize,
    /// The estimated median time from a capture to a station, if robots have no backlog. `None` if most uploads wait on
    /// their satellite for over three hours.
    pub save_latency_s: Option<f64>,
}

pub(super) struct Schedule<'a> {
    pub problem: &'a Problem<'a>,
    pub table: &'a WindowTable,
    /// By robot.
    pub contacts: &'a [Vec<Window>],
    /// By satellite.
    pub batches: &'a [Vec<Batch>],
    pub feeders: &'a [Vec<Feeder>],
}

impl Schedule<'_> {
    pub fn summarize_groups(&self, groups: &[Group]) -> Vec<GroupSummary> {
        let loads = ChannelLoads::new(self.table, self.problem.limits.robot_channels, self.contacts);
        groups.iter().map(|group| self.summarize_group(group, &loads)).collect()
    }

    fn summarize_group(&self, group: &Group, loads: &ChannelLoads) -> GroupSummary {
        let duration_s = self.table.duration_s;
        let by_robot = || group.members.iter().map(|robot| &self.contacts[*robot]);
        let total_s = sum_durations(by_robot().flatten());
        let mut by_satellite_s = vec![0.0; self.table.satellites.len()];
        by_robot()
            .flatten()
            .for_each(|contact| by_satellite_s[contact.satellite] += f64::from(contact.get_duration_s()));
        by_satellite_s.sort_by(|left, right| right.total_cmp(left));
        let sum_without_busiest_s =
            |count: usize| by_satellite_s.iter().skip(count).fold(0.0, |sum, time_s| sum + time_s);
        let shared =
            by_robot().flatten().filter(|contact| find_same_pass(&self.contacts[group.members[0]], contact).is_some());
        let gaps_s = || by_robot().flat_map(|contacts| iter_gaps(contacts, duration_s)).map(|gap_s| gap_s.len() as f64);
        GroupSummary {
            robots: group.members.iter().map(|robot| self.problem.robots[*robot].node).collect(),
            radius_km: group.radius_km,
            main_satellite_count: (0..).take_while(|count| sum_without_busiest_s(*count) > 0.1 * total_s).count(),
            shared_share: sum_durations(shared) / total_s.max(1.0),
            surviving_share: sum_without_busiest_s(LOST_SATELLITE_COUNT) / total_s.max(1.0),
            worst_outage_s: by_robot().map(|contacts| compute_worst_outage_s(contacts, duration_s)).fold(0.0, f64::max),
            mean_duty_cycle: total_s / group.members.len() as f64 / f64::from(duration_s),
            min_duty_cycle: by_robot().map(sum_durations).fold(f64::MAX, f64::min) / f64::from(duration_s),
            mean_gap_s: gaps_s().sum::<f64>() / gaps_s().count() as f64,
            longest_gap_s: gaps_s().fold(0.0, f64::max),
            peak_channel_count: by_robot().flatten().map(|contact| loads.count_peak(contact)).max().unwrap_or(0),
            save_latency_s: self.estimate_save_latency_s(group),
        }
    }

    fn estimate_save_latency_s(&self, group: &Group) -> Option<f64> {
        let (mut samples, mut total_weight) = (Vec::new(), 0.0);
        for contacts in
            group.members.iter().step_by(group.members.len().div_ceil(SAMPLE_COUNT)).map(|robot| &self.contacts[*robot])
        {
            let passes = contacts.iter().zip(iter_gaps(contacts, self.table.duration_s));
            // The plan's last uploads reach a station in the next plan.
            let last_start_s = (self.table.duration_s - MAX_WAIT_S).max(self.table.duration_s / 2);
            for (contact, gap_s) in passes.take_while(|(contact, _)| contact.start_s <= last_start_s) {
                let (batches, weight) = (&self.batches[contact.satellite], f64::from(contact.end_s - gap_s.start));
                for fraction in (0..SAMPLE_COUNT).map(|index| (index as f64 + 0.5) / SAMPLE_COUNT as f64) {
                    let upload_s = contact.start_s + (fraction * f64::from(contact.get_duration_s())) as i32;
                    let age_s = f64::from(upload_s - gap_s.start) - fraction * weight;
                    let batch =
                        batches[batches.partition_point(|batch| batch.time_s < upload_s).min(batches.len() - 1)];
                    let waits = batch.iter_waits(self.feeders[contact.satellite].iter());
                    samples.extend(waits.map(|(wait_s, share)| (age_s + wait_s, share * weight)));
                    total_weight += weight;
                }
            }
        }
        samples.sort_by(|left, right| left.0.total_cmp(&right.0));
        let mut remaining_weight = total_weight / 2.0;
        samples.into_iter().find_map(|(latency_s, weight)| {
            remaining_weight -= weight;
            (remaining_weight <= 0.0).then_some(latency_s)
        })
    }
}

fn compute_worst_outage_s(contacts: &[Window], duration_s: i32) -> f64 {
    let outages_s = iter_gaps(contacts, duration_s).enumerate().map(|(first_index, gap_s)| {
        let mut lost = BTreeSet::new();
        let next = contacts[first_index..]
            .iter()
            .find(|contact| lost.insert(contact.satellite) && lost.len() > LOST_SATELLITE_COUNT);
        next.map_or(duration_s, |contact| contact.start_s) - gap_s.start
    });
    outages_s.max().map_or(0.0, f64::from)
}
