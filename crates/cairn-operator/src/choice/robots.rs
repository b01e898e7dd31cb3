//! The robots' contacts. Each group gets a *template*: a sequence of passes, chosen for its most central robot. Each
//! member then takes those passes within its own windows.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Problem;
use super::channels::ChannelLoads;
use super::groups::Group;
use super::limits::Limits;
use super::satellites::{MIN_SATELLITE_COUNT, select_satellites};
use super::sequence::{Candidate, LOST_AIR_TIME_COST, Pacing, choose_sequence};
use super::trimming::trim_air_time;
use super::windows::{SiteWindows, Window, WindowTable, find_same_pass, sum_durations};

/// A robot that changes groups keeps all its contacts for this long, while the revision travels to it. Afterwards it
/// keeps one in each such period, so that it still links if it has missed the revision.
const NOTICE_S: i32 = 21_600;
/// The template's gaps stay this far below the limit, because the members' windows differ from its own.
const TEMPLATE_GAP_SHARE: f64 = 0.95;
/// The same for its bursts of air time.
const TEMPLATE_BURST_SHARE: f64 = 0.6;
/// The template has up to this many times a robot's air time, for the member that sees satellites least.
const MAX_TEMPLATE_SURPLUS: f64 = 1.12;
/// The windows of a group's satellites are cut until they offer only this many times its air time. More and shorter passes
/// shorten the gaps.
const CHOICE_FACTOR: f64 = 1.15;

// Costs per second of a contact.
const KEPT_COST: f64 = -6.0;
const TEMPLATE_COST: f64 = -0.5;
const UNSELECTED_SATELLITE_COST: std::ops::Range<f64> = 0.5..0.8;
/// For a satellite that already serves a group of [`FULL_LOAD_ROBOT_COUNT`].
const LOAD_COST: f64 = 0.2;
const FULL_LOAD_ROBOT_COUNT: f64 = 75.0;
/// For each hour until the satellite next sees a station, up to [`MAX_STATION_DELAY_S`].
const STATION_DELAY_COST: f64 = 0.1;
const MAX_STATION_DELAY_S: i32 = 43_200;

struct Template {
    passes: Vec<Window>,
    /// By satellite: the cost per second of a contact outside `passes`.
    satellite_costs: Vec<f64>,
}

struct Scheduler<'a> {
    problem: &'a Problem<'a>,
    table: &'a WindowTable,
    pacing: Pacing,
    loads: ChannelLoads,
    /// By satellite: its windows with stations, by end time.
    station_windows: Vec<Vec<Window>>,
}

/// Returns each robot's contacts by start time, within `limits`, which replace those of `problem`.
pub(super) fn schedule_robots(
    problem: &Problem<'_>,
    table: &WindowTable,
    groups: &[Group],
    limits: Limits,
) -> Vec<Vec<Window>> {
    let mut station_windows = vec![Vec::new(); table.satellites.len()];
    table
        .stations
        .iter()
        .flat_map(|station| &station.windows)
        .for_each(|window| station_windows[window.satellite].push(*window));
    station_windows.iter_mut().for_each(|windows| windows.sort_by_key(|window| window.end_s));
    let mut loads = ChannelLoads::new(table.satellites.len(), table.duration_s, limits.robot_channels);
    // Until its robot's turn, a previous contact reserves its channel.
    table.robots.iter().flat_map(|robot| &robot.kept).for_each(|contact| loads.add_contact(contact));
    let mut scheduler =
        Scheduler { problem, table, pacing: Pacing::new(limits, table.duration_s, 1.0), loads, station_windows };
    let mut contacts = vec![Vec::new(); table.robots.len()];
    for group in groups {
        let template = scheduler.choose_template(group);
        for &robot in &group.members {
            contacts[robot] = scheduler.schedule_robot(robot, &template, group.incumbents.contains(&robot));
        }
    }
    contacts
}

fn build_kept_candidate(contact: &Window) -> Candidate {
    Candidate { contact: *contact, earliest_start_s: contact.start_s, cost_per_s: KEPT_COST }
}

impl Scheduler<'_> {
    /// Returns the parts of `robot`'s windows that have `channel_count` free channels. Each costs what its rate lacks of
    /// the best, and the time that its uploads would wait for a station.
    fn list_candidates(&self, robot: usize, channel_count: usize) -> Vec<Candidate> {
        let windows = &self.table.robots[robot].windows;
        let get_rate_bps = |window: &Window| self.problem.get_rate_bps(window, self.problem.robots[robot].node);
        let best_rate_bps = windows.iter().map(get_rate_bps).fold(1.0, f64::max);
        let (min_contact_s, max_contact_s) = (self.pacing.limits.get_min_contact_s(), self.pacing.get_max_contact_s());
        let free = windows.iter().flat_map(|window| window.iter_parts(max_contact_s));
        let free = free.filter_map(|part| self.loads.find_free_part(&part, channel_count, min_contact_s));
        let build_candidate = |contact: Window| {
            let station_windows = &self.station_windows[contact.satellite];
            let next = station_windows.get(station_windows.partition_point(|window| window.end_s < contact.end_s));
            let delay_s = next.map_or(self.table.duration_s, |window| window.start_s) - contact.end_s;
            let cost_per_s = LOST_AIR_TIME_COST * 0.9 * (1.0 - get_rate_bps(&contact) / best_rate_bps)
                + STATION_DELAY_COST * f64::from(delay_s.clamp(0, MAX_STATION_DELAY_S)) / 3600.0;
            Candidate { contact, earliest_start_s: contact.start_s, cost_per_s }
        };
        let mut candidates: Vec<_> = free.map(build_candidate).collect();
        candidates.sort_by_key(|candidate| candidate.earliest_start_s);
        candidates
    }

    fn choose_template(&mut self, group: &Group) -> Template {
        let (table, limits) = (self.table, self.pacing.limits);
        let leader = *group.incumbents.first().unwrap_or(&group.members[0]);
        let kept = if group.incumbents.is_empty() { &[][..] } else { &table.robots[leader].kept };
        let iter_reserved = || group.members.iter().flat_map(|robot| &table.robots[*robot].kept);
        iter_reserved().for_each(|contact| self.loads.remove_contact(contact));
        let mut candidates = self.list_candidates(leader, group.members.len());
        // Stations have time for every satellite, so groups that use different ones get more of the stations' uplink.
        let full_load_s = self.pacing.get_budget_s() * FULL_LOAD_ROBOT_COUNT / MIN_SATELLITE_COUNT as f64;
        let mut selection_costs: Vec<_> =
            self.loads.get_air_times_s().iter().map(|load_s| LOAD_COST * load_s / full_load_s).collect();
        iter_reserved().for_each(|contact| self.loads.add_contact(contact));
        let least_cost =
            candidates.iter().map(|candidate| selection_costs[candidate.contact.satellite]).fold(f64::MAX, f64::min);
        selection_costs.iter_mut().for_each(|cost| *cost = (*cost - least_cost).min(0.5));
        // The satellites of the previous plan already hold the group's observations.
        kept.iter().for_each(|contact| {
            selection_costs[contact.satellite] -= 0.5 * MIN_SATELLITE_COUNT as f64 / kept.len() as f64
        });

        let sum_visible_s = |robot: &usize| sum_durations(&table.robots[*robot].windows).max(1.0);
        let surplus = sum_visible_s(&leader) / group.members.iter().map(sum_visible_s).fold(f64::MAX, f64::min);
        let template_limits = Limits {
            robot_duty_cycle: (limits.robot_duty_cycle * surplus.min(MAX_TEMPLATE_SURPLUS)).min(1.0),
            max_gap_s: limits.max_gap_s * TEMPLATE_GAP_SHARE,
            ..limits
        };
        let pacing = Pacing::new(template_limits, table.duration_s, TEMPLATE_BURST_SHARE);
        let mut priced = candidates.clone();
        priced.iter_mut().for_each(|candidate| candidate.cost_per_s += selection_costs[candidate.contact.satellite]);
        let is_selected = select_satellites(&pacing, &priced, table.satellites.len());
        // All members rank the other satellites alike, so those that need an extra pass tend to take the same one.
        let mut random = ChaCha8Rng::seed_from_u64(leader as u64);
        let draw_cost =
            |is_selected: &bool| if *is_selected { 0.0 } else { random.random_range(UNSELECTED_SATELLITE_COST) };
        let satellite_costs: Vec<_> = is_selected.iter().map(draw_cost).collect();

        let selected =
            candidates.iter().map(|candidate| &candidate.contact).filter(|window| is_selected[window.satellite]);
        let cutoff_s = pacing.find_cutoff_s(selected, CHOICE_FACTOR * pacing.get_budget_s());
        // Members must be able to trim the passes.
        let cutoff_s = cutoff_s.max(limits.get_min_contact_s() * 4 / 3);
        for Candidate { contact, cost_per_s, .. } in &mut candidates {
            *contact = contact.cut_around(contact.get_middle_s(), cutoff_s);
            *cost_per_s += satellite_costs[contact.satellite];
        }
        candidates.extend(kept.iter().map(build_kept_candidate));
        Template { passes: choose_sequence(&pacing, candidates), satellite_costs }
    }

    fn schedule_robot(&mut self, robot: usize, template: &Template, is_incumbent: bool) -> Vec<Window> {
        let SiteWindows { kept, has_changed, .. } = &self.table.robots[robot];
        kept.iter().for_each(|contact| self.loads.remove_contact(contact));
        let mut kept = kept.clone();
        kept.retain(|contact| self.loads.count_peak(contact) < self.pacing.limits.robot_channels);
        let is_intact = is_incumbent && !has_changed && kept.len() == self.table.robots[robot].kept.len();
        if !is_incumbent {
            kept.dedup_by(|next, first| {
                next.start_s >= NOTICE_S && next.start_s / NOTICE_S == first.start_s / NOTICE_S
            });
        }

        let mut candidates = self.list_candidates(robot, 1);
        let list_shared = |pass: &Window| {
            let nearby = &candidates[..candidates.partition_point(|candidate| candidate.contact.start_s < pass.end_s)];
            let own = nearby.iter().rfind(|candidate| candidate.contact.satellite == pass.satellite)?;
            own.contact.overlaps(pass).then_some(own.contact)
        };
        let shared: Vec<_> = template.passes.iter().filter_map(list_shared).collect();
        if is_intact {
            // Nothing is added between two previous contacts, unless the gap between them is too long.
            candidates.retain(|candidate| {
                let index = kept.partition_point(|contact| contact.start_s < candidate.contact.start_s);
                let gap_start_s = index.checked_sub(1).map_or(0, |previous| kept[previous].end_s);
                kept.get(index).is_none_or(|next| next.start_s - gap_start_s > self.pacing.limits.get_max_gap_s())
            });
        }
        let mut contacts = Vec::new();
        // Where trimming would have to remove a contact, and so leave a gap, a sequence with less air time is tried.
        for air_time_share in [1.0, 0.98, 0.9, 0.8, 0.6, 0.4] {
            let limits = self.pacing.limits;
            let limits = Limits { robot_duty_cycle: air_time_share * limits.robot_duty_cycle, ..limits };
            let pacing = Pacing::new(limits, self.table.duration_s, air_time_share);
            let cutoff_s = pacing.find_cutoff_s(shared.iter(), pacing.get_budget_s());
            let aligned = candidates.iter().map(|candidate| {
                let Candidate { contact, cost_per_s, .. } = candidate;
                let pass = find_same_pass(
                    &template.passes,
                    &contact.cut_around(contact.get_middle_s(), contact.get_duration_s() / 2 + 1),
                );
                Candidate {
                    contact: contact.cut_around(pass.unwrap_or(contact).get_middle_s(), cutoff_s),
                    cost_per_s: cost_per_s
                        + pass.map_or(template.satellite_costs[contact.satellite], |_| TEMPLATE_COST),
                    ..*candidate
                }
            });
            contacts = choose_sequence(&pacing, aligned.chain(kept.iter().map(build_kept_candidate)).collect());
            let chosen_count = contacts.len();
            trim_air_time(&self.pacing, &mut contacts, &kept);
            if contacts.len() == chosen_count {
                break;
            }
            kept.retain(|_| air_time_share > 0.8);
        }
        contacts.iter().for_each(|contact| self.loads.add_contact(contact));
        contacts
    }
}
