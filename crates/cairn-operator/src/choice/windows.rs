//! Windows and contacts in the form that the search uses: whole seconds from the plan's start, listed by site.

use std::ops::Range;

use cairn_model::fleet::{MAX_NODE_COUNT, NodeId};

use super::Problem;
use super::carryover::{AirTimeLimit, ReadyTimes, is_finishing, list_carried_limits};
use crate::contacts::ContactRow;

/// A period in which a site sees a satellite, or the part of it that is chosen as a contact.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Window {
    pub start_s: i32,
    pub end_s: i32,
    /// An index into [`WindowTable::satellites`].
    pub satellite: usize,
    /// The row of [`Problem::windows`] that has the link parameters.
    pub row_index: usize,
}

impl Window {
    pub fn get_duration_s(&self) -> i32 {
        self.end_s - self.start_s
    }

    pub fn get_middle_s(&self) -> i32 {
        self.start_s.midpoint(self.end_s)
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.start_s < other.end_s && other.start_s < self.end_s
    }

    /// Returns the part of at most `duration_s` whose middle is nearest to `middle_s`.
    pub fn cut_around(&self, middle_s: i32, duration_s: i32) -> Self {
        let duration_s = duration_s.min(self.get_duration_s());
        let start_s = (middle_s - duration_s / 2).clamp(self.start_s, self.end_s - duration_s);
        Self { start_s, end_s: start_s + duration_s, ..*self }
    }

    /// Returns the fewest evenly spaced parts of at most `duration_s` that cover the window. They may overlap.
    pub fn iter_parts(self, duration_s: i32) -> impl Iterator<Item = Self> {
        let duration_s = duration_s.min(self.get_duration_s());
        let spare_s = i64::from(self.get_duration_s() - duration_s);
        let step_count = i64::from((self.get_duration_s() - 1) / duration_s);
        (0..=step_count).map(move |index| {
            let start_s = self.start_s + (spare_s * index / step_count.max(1)) as i32;
            Self { start_s, end_s: start_s + duration_s, ..self }
        })
    }
}

pub(super) fn sum_durations<'a>(windows: impl IntoIterator<Item = &'a Window>) -> f64 {
    windows.into_iter().fold(0.0, |total_s, window| total_s + f64::from(window.get_duration_s()))
}

/// Returns the element of `contacts`, which are sorted and disjoint, that overlaps `window` on the same satellite.
pub(super) fn find_same_pass<'a>(contacts: &'a [Window], window: &Window) -> Option<&'a Window> {
    let later = &contacts[contacts.partition_point(|contact| contact.end_s <= window.start_s)..];
    later
        .iter()
        .take_while(|contact| contact.start_s < window.end_s)
        .find(|contact| contact.satellite == window.satellite)
}

/// One robot's or station's part of the problem. Each list is sorted by start time.
#[derive(Clone, Default)]
pub(super) struct SiteWindows {
    pub windows: Vec<Window>,
    /// Its contacts in the previous plan that still work, moved into their windows where those have moved.
    pub kept: Vec<Window>,
    /// The rest of its finishing contacts. One that has ended before the plan is listed while its antenna slews.
    /// `satellite` is out of range if that has no window, and `row_index` refers to [`Problem::previous`].
    pub finishing: Vec<Window>,
    /// Whether any of its contacts in the previous plan was moved or lost.
    pub has_changed: bool,
    /// Empty for a station.
    pub carried_limits: Vec<AirTimeLimit>,
}

pub(super) struct WindowTable {
    /// In the order of [`Problem::robots`].
    pub robots: Vec<SiteWindows>,
    /// In the order of [`Problem::stations`].
    pub stations: Vec<SiteWindows>,
    pub satellites: Vec<NodeId>,
    /// The rows that join two sites, such as terrestrial links. Nothing limits them, so the plan has them all.
    pub ground_links: Vec<ContactRow>,
    pub duration_s: i32,
}

/// The least share of a previous contact, and of a site's previous air time, that is worth keeping.
const MIN_KEPT_SHARE: f64 = 0.5;

impl WindowTable {
    pub fn new(problem: &Problem<'_>) -> Self {
        let Range { start: origin_s, end: end_s } = problem.period_s;
        let mut site_indexes = vec![None; MAX_NODE_COUNT + 1];
        for (site_index, site) in problem.robots.iter().chain(problem.stations).enumerate() {
            site_indexes[site.node.index()] = Some(site_index);
        }
        let find_ends = |row: &ContactRow| match [row.node_a, row.node_b].map(|node| site_indexes[node.index()]) {
            [Some(site_index), None] => Some((site_index, row.node_b)),
            [None, Some(site_index)] => Some((site_index, row.node_a)),
            _ => None,
        };
        let satellites: std::collections::BTreeSet<_> =
            problem.windows.iter().filter_map(|row| Some(find_ends(row)?.1)).collect();
        let satellites = Vec::from_iter(satellites);
        let min_duration_s = problem.limits.get_min_contact_s();
        let sites = Vec::from_iter(problem.robots.iter().chain(problem.stations));
        let list_by_site = |rows: &[ContactRow], ready_times: &ReadyTimes| {
            let mut by_site = vec![Vec::new(); problem.robots.len() + problem.stations.len()];
            for (row_index, row) in rows.iter().enumerate().filter(|(_, row)| row.rate_ab_bps.min(row.rate_ba_bps) > 0)
            {
                let Some((site_index, satellite)) = find_ends(row) else { continue };
                let start_s = row.start_s.max(ready_times.get_ready_s(sites[site_index].node, satellite));
                let window = Window {
                    start_s: (start_s - origin_s).max(0.0).ceil() as i32,
                    end_s: (row.end_s.min(end_s) - origin_s).max(0.0) as i32,
                    satellite: satellites.binary_search(&satellite).unwrap_or(usize::MAX),
                    row_index,
                };
                by_site[site_index].extend((window.get_duration_s() >= min_duration_s).then_some(window));
            }
            by_site.iter_mut().for_each(|windows| windows.sort_by_key(|window| (window.start_s, window.satellite)));
            by_site
        };
        let windows = list_by_site(problem.windows, &ReadyTimes::new(problem));
        let sites = windows.into_iter().zip(list_by_site(problem.previous, &ReadyTimes::default()));
        let mut robots: Vec<_> = sites.map(|(windows, previous)| keep_contacts(problem, windows, &previous)).collect();
        for (row_index, row) in problem.previous.iter().enumerate().filter(|(_, row)| is_finishing(problem, row)) {
            if let Some((site_index, satellite)) = find_ends(row)
                && row.end_s + problem.limits.slew_s > origin_s
            {
                let satellite = satellites.binary_search(&satellite).unwrap_or(usize::MAX);
                let end_s = (row.end_s - origin_s).ceil() as i32;
                robots[site_index].finishing.push(Window { start_s: 0, end_s, satellite, row_index });
            }
        }
        let stations = robots.split_off(problem.robots.len());
        robots.iter_mut().zip(list_carried_limits(problem)).for_each(|(robot, limits)| robot.carried_limits = limits);
        let ground_links = problem.windows.iter().copied().filter(|row| find_ends(row).is_none()).collect();
        Self { robots, stations, satellites, ground_links, duration_s: (end_s - origin_s) as i32 }
    }
}

/// Fits a site's `previous` contacts into its `windows`. A site that would lose most of its air time, such as a robot
/// that was flown to another district, keeps none.
fn keep_contacts(problem: &Problem<'_>, windows: Vec<Window>, previous: &[Window]) -> SiteWindows {
    let (mut kept, mut has_changed) = (Vec::new(), false);
    for contact in previous {
        let started = &windows[..windows.partition_point(|window| window.start_s < contact.end_s)];
        let window = started.iter().rfind(|window| window.satellite == contact.satellite).filter(|window| {
            let overlap_s = window.end_s.min(contact.end_s) - window.start_s.max(contact.start_s);
            f64::from(overlap_s) >= MIN_KEPT_SHARE * f64::from(contact.get_duration_s())
        });
        let is_inside = |window: &Window| {
            (window.start_s - contact.start_s).max(contact.end_s - window.end_s) <= problem.window_tolerance_s
        };
        has_changed |= !window.is_some_and(is_inside);
        kept.extend(window.map(|window| match is_inside(window) {
            true => Window { row_index: window.row_index, ..*contact },
            false => window.cut_around(contact.get_middle_s(), contact.get_duration_s()),
        }));
    }
    kept.retain(|contact| contact.get_duration_s() >= problem.limits.get_min_contact_s());
    if sum_durations(&kept) < MIN_KEPT_SHARE * sum_durations(previous) {
        kept.clear();
    }
    kept.sort_by_key(|contact| contact.start_s);
    SiteWindows { windows, has_changed: has_changed || kept.len() < previous.len(), kept, ..SiteWindows::default() }
}
