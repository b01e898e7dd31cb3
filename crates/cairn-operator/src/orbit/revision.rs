//! Allocation of contacts for a fleet that already follows a plan. A robot hears of a new plan hours after it is signed,
//! so each contact that the two plans share is one that works whichever of them a node has.
//!
//! 1. A previous contact is kept, or trimmed, if its satellite is still visible.
//! 2. A lost contact, and the air time that trimming has cost, is replaced with the nearest free period.
//! 3. Each site's schedule is continued after its last previous contact.
//!
//! A site that would lose most of its air time, such as a robot that was moved far, is scheduled anew.

use cairn_model::fleet::NodeId;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::schedule::{Randomness, Service};
use super::visibility::Window;
use crate::contacts::ContactRow;

/// A contact may exceed its window by this much, which is within the error of a prediction.
const TOLERANCE_S: f64 = 5.0;
/// The least share of a contact, and of a site's air time, that is worth keeping.
const MIN_KEPT_SHARE: f64 = 0.5;
/// The interval between the start times that are tried for a replacement.
const REPLACEMENT_STEP_S: usize = 30;

/// What a prediction carries over from earlier ones.
pub struct Continuity<'a> {
    /// By [`NodeId`]. A site's jitter depends only on its name, not on the other sites or their order.
    pub node_names: &'a [String],
    /// The previous plan, with the node ids and the start time of the new one. It may be empty.
    pub previous: &'a [ContactRow],
}

impl Continuity<'_> {
    /// Returns the index of the site and the period of each contact.
    pub(super) fn allocate_windows(
        &self,
        service: &Service<'_>,
        mut windows: Vec<Vec<Window>>,
        first_satellite: NodeId,
        duration_s: f64,
    ) -> Vec<(usize, Window)> {
        let options = service.options;
        let mut previous = self.list_previous(service, first_satellite, duration_s);
        let previous_end_s = previous.iter().flatten().map(|contact| contact.end_s).fold(0.0, f64::max);
        let mut working = Vec::new();
        for (site_index, contacts) in previous.iter_mut().enumerate() {
            let trimmed: Vec<_> = contacts.iter().map(|contact| trim_contact(contact, &windows[site_index])).collect();
            if sum_durations(trimmed.iter().flatten()) < MIN_KEPT_SHARE * sum_durations(contacts.iter()) {
                contacts.clear();
            }
            working.extend(contacts.iter().zip(trimmed).map(|(contact, trimmed)| (site_index, *contact, trimmed)));
        }

        let mut bookings = Bookings::new(service);
        for (site_index, _, trimmed) in &mut working {
            *trimmed = trimmed.filter(|contact| bookings.try_book(*site_index, *contact));
        }
        let mut lost_air_time_s = vec![0.0; previous.len()];
        for (site_index, contact, kept) in working {
            let lost_s = &mut lost_air_time_s[site_index];
            *lost_s += sum_durations([&contact]) - sum_durations(&kept);
            if kept.is_none() || *lost_s >= options.min_contact_s {
                let lost = Window { end_s: contact.start_s + *lost_s, ..contact };
                let mut replacements = list_replacements(&lost, &windows[site_index], service).into_iter();
                *lost_s -= sum_durations(&replacements.find(|replacement| bookings.try_book(site_index, *replacement)));
            }
        }

        let mut earliest_s = vec![0.0; previous.len()];
        for (site_index, last) in previous.iter().enumerate().filter_map(|(index, own)| Some((index, own.last()?))) {
            let pause_s = (last.end_s - last.start_s) * (1.0 / service.duty_cycle - 1.0) / 2.0;
            earliest_s[site_index] = last.end_s + pause_s.min(options.max_gap_s / 4.0).max(options.slew_s).ceil();
            if previous_end_s + options.min_contact_s > duration_s {
                windows[site_index].clear();
            }
        }
        let seeds = service.sites.iter().map(|site| blake3::hash(self.node_names[site.node.index()].as_bytes()));
        let random = Randomness::PerSite(seeds.map(|seed| ChaCha8Rng::from_seed(seed.into())).collect());
        for (site_index, contact) in service.allocate_windows(windows, earliest_s, random) {
            // The allocation does not know the kept contacts, and one of those may hold the satellite's last channel.
            bookings.try_book(site_index, contact);
        }
        bookings.contacts
    }

    /// Returns each site's previous contacts with satellites, by start time, within the new plan's duration.
    fn list_previous(&self, service: &Service<'_>, first_satellite: NodeId, duration_s: f64) -> Vec<Vec<Window>> {
        let mut site_indexes = vec![None; self.node_names.len()];
        for (site_index, site) in service.sites.iter().enumerate() {
            site_indexes[site.node.index()] = Some(site_index);
        }
        let mut previous = vec![Vec::new(); service.sites.len()];
        for row in self.previous.iter().filter(|row| row.end_s > 0.0 && row.start_s < duration_s) {
            // Sites have lower ids than satellites.
            let site_index = site_indexes[row.node_a.min(row.node_b).index()];
            let satellite_index = row.node_a.max(row.node_b).index().checked_sub(first_satellite.index());
            if let Some((site_index, satellite_index)) = site_index.zip(satellite_index) {
                let contact =
                    Window { start_s: row.start_s.max(0.0), end_s: row.end_s.min(duration_s), satellite_index };
                previous[site_index].push(contact);
            }
        }
        // A plan that starts later leaves a period before it, which step 3 would not fill.
        let first_start_s = previous.iter().flatten().map(|contact| contact.start_s).fold(f64::MAX, f64::min);
        for contacts in &mut previous {
            contacts.retain(|_| first_start_s <= service.options.max_gap_s);
            contacts.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
        }
        previous
    }
}

fn sum_durations<'a>(contacts: impl IntoIterator<Item = &'a Window>) -> f64 {
    contacts.into_iter().map(|contact| contact.end_s - contact.start_s).sum()
}

/// Returns the part of `contact` in which its satellite is visible, if that is worth keeping.
fn trim_contact(contact: &Window, windows: &[Window]) -> Option<Window> {
    let started = &windows[..windows.partition_point(|window| window.start_s < contact.end_s)];
    let window = started.iter().rfind(|window| window.satellite_index == contact.satellite_index)?;
    let start_s = if contact.start_s < window.start_s - TOLERANCE_S { window.start_s } else { contact.start_s };
    let end_s = if contact.end_s > window.end_s + TOLERANCE_S { window.end_s } else { contact.end_s };
    (end_s - start_s >= MIN_KEPT_SHARE * (contact.end_s - contact.start_s)).then_some(Window {
        start_s,
        end_s,
        ..*contact
    })
}

/// Returns the periods that could stand in for `lost`, the longest first and then the nearest in time.
fn list_replacements(lost: &Window, windows: &[Window], service: &Service<'_>) -> Vec<Window> {
    let options = service.options;
    let period_s = lost.start_s - options.max_gap_s / 2.0..lost.start_s + options.max_gap_s / 2.0;
    let mut replacements = Vec::new();
    for window in windows.iter().filter(|window| window.end_s > period_s.start && window.start_s < period_s.end) {
        let starts_s = window.start_s.max(period_s.start) as i64..window.end_s.min(period_s.end) as i64;
        for start_s in starts_s.step_by(REPLACEMENT_STEP_S).map(|start_s| start_s as f64) {
            let end_s = window.end_s.min(start_s + options.min_contact_s.max(lost.end_s - lost.start_s));
            if end_s - start_s >= options.min_contact_s {
                replacements.push(Window { start_s, end_s, ..*window });
            }
        }
    }
    replacements.sort_by_key(|contact| {
        ((contact.start_s - contact.end_s) as i64, (contact.start_s - lost.start_s).abs() as i64)
    });
    replacements
}

/// The contacts granted so far, and the antennas and channels that they occupy.
struct Bookings<'a> {
    service: &'a Service<'a>,
    contacts: Vec<(usize, Window)>,
    by_site: Vec<Timeline>,
    by_satellite: Vec<Timeline>,
}

impl<'a> Bookings<'a> {
    fn new(service: &'a Service<'a>) -> Self {
        let by_site = vec![Timeline::default(); service.sites.len()];
        Self {
            service,
            contacts: Vec::new(),
            by_site,
            by_satellite: vec![Timeline::default(); service.satellite_count],
        }
    }

    /// Grants `contact` if the site has an antenna and the satellite a channel for all of it.
    fn try_book(&mut self, site_index: usize, contact: Window) -> bool {
        let Service { antenna_count, channel_count, options, .. } = *self.service;
        // An antenna is also busy while it slews to the next satellite.
        let antenna_use = Window { end_s: contact.end_s + options.slew_s, ..contact };
        let (site, satellite) = (&mut self.by_site[site_index], &mut self.by_satellite[contact.satellite_index]);
        let is_repeated = site.iter_overlapping(&contact).any(|other| {
            other.satellite_index == contact.satellite_index && other.end_s - options.slew_s > contact.start_s
        });
        let lacks_channel = self.service.can_exhaust_channels() && satellite.count_peak(&contact) >= channel_count;
        if is_repeated || lacks_channel || site.count_peak(&antenna_use) >= antenna_count {
            return false;
        }
        site.insert_period(antenna_use);
        satellite.insert_period(contact);
        self.contacts.push((site_index, contact));
        true
    }
}

/// Periods that may overlap, by start time.
#[derive(Clone, Default)]
struct Timeline {
    periods: Vec<Window>,
    longest_s: f64,
}

impl Timeline {
    fn insert_period(&mut self, period: Window) {
        self.longest_s = self.longest_s.max(period.end_s - period.start_s);
        self.periods.insert(self.periods.partition_point(|other| other.start_s <= period.start_s), period);
    }

    fn iter_overlapping(&self, period: &Window) -> impl Iterator<Item = &Window> {
        let Window { start_s, end_s, .. } = *period;
        let first_index = self.periods.partition_point(|other| other.start_s < start_s - self.longest_s);
        let started = self.periods[first_index..].iter().take_while(move |other| other.start_s < end_s);
        started.filter(move |other| other.end_s > start_s)
    }

    /// Returns the largest number of periods that are open at one time within `period`.
    fn count_peak(&self, period: &Window) -> usize {
        let overlapping: Vec<_> = self.iter_overlapping(period).collect();
        let count_open =
            |time_s: f64| overlapping.iter().filter(|other| (other.start_s..other.end_s).contains(&time_s)).count();
        overlapping.iter().map(|other| count_open(other.start_s.max(period.start_s))).max().unwrap_or(0)
    }
}
