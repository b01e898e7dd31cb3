//! The stations' contacts, by coordinate descent: one antenna after another gets its best sequence of contacts, given
//! those of all the others.
//!
//! A contact has two values, both in seconds of antenna time. It shortens the wait of the uploads on the satellite, and
//! it loads the satellite for its coming robots.

use rayon::prelude::*;

use super::Problem;
use super::traffic::{Batch, Feeder, MAX_WAIT_S};
use super::windows::{Window, WindowTable};

const ROUND_COUNT: usize = 3;
/// The interval between the start times, and the end times, that are tried within a window.
const TIME_STEP_S: usize = 40;
/// A longer window is searched in parts of this length, or twice the shortest contact. Adjacent contacts are joined.
const MAX_PART_S: i32 = 900;
/// Shortening the mean wait of all uploads by this much is worth as much as all antenna time.
const WAIT_SCALE_S: f64 = 1000.0;
/// The extra value of a load just before a satellite's robots, when the station knows their latest demands. It falls by a
/// factor of e for each [`FRESHNESS_SCALE_S`] until the robots' pass.
const FRESH_LOAD_VALUE: f64 = 2.0;
const FRESHNESS_SCALE_S: f64 = 1200.0;
/// A satellite without robots counts as having this share of the mean traffic, so that an idle antenna serves it.
const MIN_TRAFFIC_SHARE: f64 = 0.05;
/// Every satellite should report its health, and get new plans, once in this period. That is modelled as one more batch.
const REPORT_PERIOD_S: f64 = 43_200.0;
/// The value of one report, and the share of all antenna time that reports may take.
const REPORT_VALUE: f64 = 3000.0;
const MAX_REPORT_SHARE: f64 = 0.1;

struct Scheduler<'a> {
    problem: &'a Problem<'a>,
    table: &'a WindowTable,
    batches: Vec<Vec<Batch>>,
    /// By satellite, sorted by start time.
    feeders: Vec<Vec<Feeder>>,
    longest_feeder_s: i32,
    /// By satellite: the finishing contacts of the previous plan, each with its station.
    finishing_feeders: Vec<Vec<(usize, Window)>>,
    /// By satellite: its share of the robots' traffic, times the number of satellites.
    traffic_weights: Vec<f64>,
    /// The value of one bit that waits one second less.
    wait_value: f64,
}

/// Returns each satellite's contacts with stations, by start time.
pub(super) fn schedule_stations(
    problem: &Problem<'_>,
    table: &WindowTable,
    batches: &[Vec<Batch>],
) -> Vec<Vec<Feeder>> {
    let sizes_bits: Vec<f64> =
        batches.iter().map(|batches| batches.iter().map(|batch| batch.size_bits).sum()).collect();
    let total_bits = sizes_bits.iter().sum::<f64>().max(1.0);
    let antenna_count = problem.limits.station_antennas;
    let antenna_time_s = (table.stations.len() * antenna_count) as f64 * f64::from(table.duration_s);
    let mut finishing_feeders = vec![Vec::new(); table.satellites.len()];
    for (station, site) in table.stations.iter().enumerate() {
        for contact in &site.finishing {
            if let Some(feeders) = finishing_feeders.get_mut(contact.satellite) {
                feeders.push((station, *contact));
            }
        }
    }
    let mut scheduler = Scheduler {
        problem,
        table,
        batches: batches.to_vec(),
        feeders: vec![Vec::new(); table.satellites.len()],
        longest_feeder_s: 0,
        finishing_feeders,
        traffic_weights: sizes_bits
            .iter()
            .map(|size| MIN_TRAFFIC_SHARE + size / total_bits * batches.len() as f64)
            .collect(),
        wait_value: antenna_time_s / total_bits / WAIT_SCALE_S,
    };
    scheduler.add_reports();
    let antennas =
        || (0..table.stations.len()).flat_map(|station| (0..antenna_count).map(move |antenna| (station, antenna)));
    let kept: Vec<_> = (0..table.stations.len()).flat_map(|station| scheduler.book_previous(station)).collect();
    let mut added = vec![Vec::new(); kept.len()];
    for round in 1..=ROUND_COUNT {
        for (((station, antenna), kept), added) in antennas().zip(&kept).zip(&mut added) {
            added.iter().for_each(|feeder| scheduler.remove_feeder(feeder));
            *added = scheduler.choose_feeders(station, antenna, kept);
            if round == ROUND_COUNT {
                scheduler.extend_feeders(added, kept);
            }
            added.iter().for_each(|feeder| scheduler.add_feeder(*feeder));
        }
    }
    scheduler.feeders
}

impl Scheduler<'_> {
    fn add_reports(&mut self) {
        let (limits, satellite_count) = (&self.problem.limits, self.batches.len());
        let antenna_count = (self.table.stations.len() * limits.station_antennas).max(1);
        let round_s = satellite_count as f64 * (limits.min_contact_s + limits.slew_s) / antenna_count as f64;
        let period_s = REPORT_PERIOD_S.max(round_s / MAX_REPORT_SHARE);
        let size_bits = REPORT_VALUE / self.wait_value / f64::from(MAX_WAIT_S);
        for (satellite, batches) in self.batches.iter_mut().enumerate() {
            let first_s = (period_s * satellite as f64 / satellite_count as f64) as i32;
            let lacks_batch = |time_s: &i32| {
                batches
                    .iter()
                    .all(|batch| f64::from(batch.time_s - time_s).abs() > period_s / 2.0 || batch.size_bits < size_bits)
            };
            let times_s: Vec<_> =
                (first_s..self.table.duration_s).step_by(period_s as usize).filter(lacks_batch).collect();
            batches.extend(times_s.into_iter().map(|time_s| Batch::new(time_s, size_bits)));
            batches.sort_by_key(|batch| batch.time_s);
        }
    }

    fn build_feeder(&self, contact: Window, station: usize, antenna: usize) -> Feeder {
        let senders = [self.table.satellites[contact.satellite], self.problem.stations[station].node];
        let [down_bps, up_bps] = senders.map(|sender| self.problem.get_rate_bps(&contact, sender));
        Feeder { contact, station, antenna, down_bps, up_bps }
    }

    fn add_feeder(&mut self, feeder: Feeder) {
        self.longest_feeder_s = self.longest_feeder_s.max(feeder.contact.get_duration_s());
        let feeders = &mut self.feeders[feeder.contact.satellite];
        feeders.insert(feeders.partition_point(|other| other.contact.start_s < feeder.contact.start_s), feeder);
    }

    fn remove_feeder(&mut self, feeder: &Feeder) {
        self.feeders[feeder.contact.satellite].retain(|other| other.contact != feeder.contact);
    }

    /// Returns the feeders of `satellite` from the first that may still be open at `time_s`.
    fn get_feeders_from(&self, satellite: usize, time_s: i32) -> &[Feeder] {
        let feeders = &self.feeders[satellite];
        &feeders[feeders.partition_point(|other| other.contact.start_s + self.longest_feeder_s <= time_s)..]
    }

    /// Returns whether the satellite has a channel for `feeder`, and its antenna has time between the contacts `booked`.
    fn is_free(&self, Feeder { contact, station, antenna, .. }: &Feeder, booked: &[Window]) -> bool {
        let slew_s = self.problem.limits.get_slew_s();
        let next = booked.get(booked.partition_point(|other| other.end_s + slew_s <= contact.start_s));
        let started = self.get_feeders_from(contact.satellite, contact.start_s).iter();
        let started = started.take_while(|other| other.contact.start_s < contact.end_s);
        let concurrent = started.map(|other| (other.station, other.contact));
        let finishing = self.finishing_feeders[contact.satellite].iter().copied();
        let mut concurrent = concurrent.chain(finishing).filter(|(_, other)| other.overlaps(contact)).zip(1..);
        // Each finishing contact has an antenna of its own.
        let previous = self.table.stations[*station].finishing.get(*antenna);
        previous.is_none_or(|previous| contact.start_s >= previous.end_s + slew_s)
            && next.is_none_or(|next| next.start_s >= contact.end_s + slew_s)
            && concurrent.all(|((other, _), count)| other != *station && count < self.problem.limits.feeder_channels)
    }

    /// Books the contacts that `station` keeps from the previous plan, and returns them by antenna.
    fn book_previous(&mut self, station: usize) -> Vec<Vec<Window>> {
        let mut by_antenna = vec![Vec::new(); self.problem.limits.station_antennas];
        for contact in &self.table.stations[station].kept {
            let mut feeders = (0..by_antenna.len()).map(|antenna| self.build_feeder(*contact, station, antenna));
            if let Some(feeder) = feeders.find(|feeder| self.is_free(feeder, &by_antenna[feeder.antenna])) {
                by_antenna[feeder.antenna].push(*contact);
                self.add_feeder(feeder);
            }
        }
        by_antenna
    }

    /// Returns, by satellite, the value of a bit sent up to it. That falls as its share of the uplink exceeds its share
    /// of the robots' traffic.
    fn compute_uplink_values(&self, up_bps: f64) -> Vec<f64> {
        let get_bits = |feeder: &Feeder| feeder.up_bps * f64::from(feeder.contact.get_duration_s());
        let sizes_bits: Vec<f64> = self.feeders.iter().map(|feeders| feeders.iter().map(get_bits).sum()).collect();
        // The antenna that is being scheduled will add about this much to each satellite.
        let added_bits = 0.5 * up_bps * f64::from(self.table.duration_s) / sizes_bits.len() as f64;
        let mean_bits = sizes_bits.iter().sum::<f64>() / sizes_bits.len() as f64 + added_bits;
        let values = sizes_bits.iter().zip(&self.traffic_weights);
        values.map(|(size_bits, weight)| weight * mean_bits / (size_bits + added_bits) / up_bps).collect()
    }

    /// Returns the free periods within `whole`, each with its value.
    fn list_options(&self, whole: Feeder, kept: &[Window], uplink_value: f64) -> Vec<(Feeder, f64)> {
        let Window { start_s, end_s, satellite, .. } = whole.contact;
        let batches = &self.batches[satellite];
        let count_before = |time_s: i32| batches.partition_point(|batch| batch.time_s < time_s);
        let compute_gain = |(batch, feeders, wait_s): &(&Batch, &[Feeder], f64), feeder: &Feeder| {
            let is_earlier = |other: &&Feeder| other.contact.start_s < feeder.contact.start_s;
            let feeders =
                feeders.iter().take_while(is_earlier).chain([feeder]).chain(feeders.iter().skip_while(is_earlier));
            self.wait_value * batch.size_bits * (wait_s - batch.compute_mean_wait_s(feeders))
        };
        let waiting = batches[count_before(start_s - MAX_WAIT_S)..count_before(end_s)].iter().map(|batch| {
            let feeders = self.get_feeders_from(satellite, batch.time_s);
            (batch, feeders, batch.compute_mean_wait_s(feeders.iter()))
        });
        let waiting: Vec<_> = waiting.filter(|waiting| compute_gain(waiting, &whole) > 0.5).collect();
        let compute_value = |feeder: &Feeder| {
            let middle_s = feeder.contact.get_middle_s();
            let lead_s =
                batches.get(count_before(middle_s)).map_or(f64::INFINITY, |batch| f64::from(batch.time_s - middle_s));
            let freshness = 1.0 + FRESH_LOAD_VALUE * (-lead_s / FRESHNESS_SCALE_S).exp();
            uplink_value * freshness * feeder.up_bps * f64::from(feeder.contact.get_duration_s())
                + waiting.iter().map(|waiting| compute_gain(waiting, feeder)).sum::<f64>()
        };
        let min_contact_s = self.problem.limits.get_min_contact_s();
        let periods = (start_s..=end_s - min_contact_s).step_by(TIME_STEP_S).flat_map(|start_s| {
            let ends_s = (start_s + min_contact_s..=end_s).rev().step_by(TIME_STEP_S);
            ends_s.map(move |end_s| Feeder { contact: Window { start_s, end_s, ..whole.contact }, ..whole })
        });
        periods.filter(|feeder| self.is_free(feeder, kept)).map(|feeder| (feeder, compute_value(&feeder))).collect()
    }

    /// Returns the most valuable contacts that fit between those that the antenna has `kept`.
    fn choose_feeders(&self, station: usize, antenna: usize, kept: &[Window]) -> Vec<Feeder> {
        let part_s = MAX_PART_S.max(self.problem.limits.get_min_contact_s() + MAX_PART_S / 2);
        let parts = self.table.stations[station].windows.iter().flat_map(|window| window.iter_parts(part_s));
        let parts: Vec<_> = parts.map(|part| self.build_feeder(part, station, antenna)).collect();
        let uplink_values = self.compute_uplink_values(parts.iter().map(|part| part.up_bps).fold(1.0, f64::max));
        let list_options = |part: Feeder| self.list_options(part, kept, uplink_values[part.contact.satellite]);
        select_options(
            parts.into_par_iter().flat_map_iter(list_options).collect(),
            self.problem.limits.get_slew_s(),
            part_s,
        )
    }

    /// Joins the consecutive `feeders` of one window, and extends each over the idle time that the search's steps left.
    fn extend_feeders(&self, feeders: &mut Vec<Feeder>, kept: &[Window]) {
        feeders.dedup_by(|next, first| {
            let joined = Feeder { contact: Window { end_s: next.contact.end_s, ..first.contact }, ..*first };
            let can_join = next.contact.row_index == first.contact.row_index && self.is_free(&joined, kept);
            *first = if can_join { joined } else { *first };
            can_join
        });
        let slew_s = self.problem.limits.get_slew_s();
        for index in 0..feeders.len() {
            let Feeder { contact, station, .. } = feeders[index];
            // The table's window opens later than its row if a contact of the previous plan is finishing.
            let windows = &self.table.stations[station].windows;
            let started = &windows[..windows.partition_point(|window| window.start_s <= contact.start_s)];
            let window = started.iter().rfind(|window| window.row_index == contact.row_index).unwrap_or(&contact);
            let earliest_s = index.checked_sub(1).map_or(0, |previous| feeders[previous].contact.end_s + slew_s);
            let latest_s = feeders.get(index + 1).map_or(self.table.duration_s, |next| next.contact.start_s - slew_s);
            let (earliest_s, latest_s) = (earliest_s.max(window.start_s), latest_s.min(window.end_s));
            let feeder = &mut feeders[index];
            for [start_step_s, end_step_s] in [[-1, 0], [0, 1]] {
                let steps = std::iter::successors(Some(feeder.contact), |last| {
                    let contact =
                        Window { start_s: last.start_s + start_step_s, end_s: last.end_s + end_step_s, ..*last };
                    let is_inside = contact.start_s >= earliest_s && contact.end_s <= latest_s;
                    (is_inside && self.is_free(&Feeder { contact, ..*feeder }, kept)).then_some(contact)
                });
                feeder.contact = steps.last().unwrap_or(feeder.contact);
            }
        }
    }
}

/// Weighted interval scheduling: returns the `options` of the largest total value that are `slew_s` apart.
///
/// Two options of one window would each count the same waiting uploads. So if they span at most `part_s`, and could
/// be one option, they do not follow each other.
fn select_options(mut options: Vec<(Feeder, f64)>, slew_s: i32, part_s: i32) -> Vec<Feeder> {
    #[derive(Clone, Copy, Default)]
    struct Chain {
        value: f64,
        last_index: Option<usize>,
    }
    options.par_sort_by_key(|(feeder, _)| feeder.contact.end_s);
    let get_last = |chain: &Chain| chain.last_index.map(|index| options[index].0.contact);
    // For each prefix of `options`: its best chain, and the best one that ends in another window.
    let mut best = vec![[Chain::default(); 2]];
    let mut previous_indexes = Vec::new();
    for (index, (Feeder { contact, .. }, value)) in options.iter().enumerate() {
        let chains =
            best[options[..index].partition_point(|(other, _)| other.contact.end_s + slew_s <= contact.start_s)];
        let is_split = get_last(&chains[0])
            .is_some_and(|last| last.row_index == contact.row_index && contact.end_s - last.start_s <= part_s);
        let previous = chains[usize::from(is_split)];
        previous_indexes.push(previous.last_index);
        let (chain, [first, second]) = (Chain { value: previous.value + value, last_index: Some(index) }, best[index]);
        let is_same_window = get_last(&first).is_some_and(|last| last.row_index == contact.row_index);
        best.push(match (chain.value > first.value, is_same_window) {
            (true, true) => [chain, second],
            (true, false) => [chain, first],
            (false, false) if chain.value > second.value => [first, chain],
            (false, _) => [first, second],
        });
    }
    let path = std::iter::successors(best[options.len()][0].last_index, |index| previous_indexes[*index]);
    let mut feeders: Vec<_> = path.map(|index| options[index].0).collect();
    feeders.reverse();
    feeders
}
