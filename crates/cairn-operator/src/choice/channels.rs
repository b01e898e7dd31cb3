//! How many robots each satellite serves over time.

use super::windows::{Window, WindowTable};

/// A contact occupies a channel for every slot that it touches.
const SLOT_S: i32 = 10;

pub(super) struct ChannelLoads {
    /// By satellite and slot.
    counts: Vec<Vec<u16>>,
    /// By satellite: the sum of its contacts' durations.
    air_time_s: Vec<f64>,
    channel_count: usize,
}

fn get_slots(window: &Window) -> std::ops::Range<usize> {
    (window.start_s / SLOT_S) as usize..((window.end_s - 1) / SLOT_S + 1) as usize
}

impl ChannelLoads {
    /// `booked` has each robot's contacts. The finishing ones of the previous plan take channels too.
    pub fn new(table: &WindowTable, channel_count: usize, booked: &[Vec<Window>]) -> Self {
        let counts = table.satellites.iter().map(|_| vec![0; (table.duration_s / SLOT_S + 1) as usize]).collect();
        let mut loads = Self { counts, air_time_s: vec![0.0; table.satellites.len()], channel_count };
        for contact in table.robots.iter().flat_map(|robot| &robot.finishing) {
            let end_s = contact.end_s.min(table.duration_s);
            if end_s > 0 && contact.satellite < table.satellites.len() {
                loads.add_contacts(&[Window { end_s, ..*contact }]);
            }
        }
        booked.iter().for_each(|contacts| loads.add_contacts(contacts));
        loads
    }

    pub fn add_contacts(&mut self, contacts: &[Window]) {
        self.change_loads(contacts, 1);
    }

    pub fn remove_contacts(&mut self, contacts: &[Window]) {
        self.change_loads(contacts, -1);
    }

    pub fn has_channel(&self, contact: &Window) -> bool {
        self.count_peak(contact) < self.channel_count
    }

    pub fn try_add_contact(&mut self, contact: &Window) -> bool {
        self.has_channel(contact).then(|| self.add_contacts(&[*contact])).is_some()
    }

    /// Returns `compute` of the loads without the contacts of some robots.
    pub fn ignore_contacts<'a, T>(
        &mut self,
        robots: impl Iterator<Item = &'a Vec<Window>> + Clone,
        compute: impl FnOnce(&Self) -> T,
    ) -> T {
        robots.clone().for_each(|contacts| self.remove_contacts(contacts));
        let result = compute(self);
        robots.for_each(|contacts| self.add_contacts(contacts));
        result
    }

    fn change_loads(&mut self, contacts: &[Window], change: i16) {
        for contact in contacts {
            for count in &mut self.counts[contact.satellite][get_slots(contact)] {
                *count = count.wrapping_add_signed(change);
            }
            self.air_time_s[contact.satellite] += f64::from(i32::from(change) * contact.get_duration_s());
        }
    }

    pub fn get_air_times_s(&self) -> &[f64] {
        &self.air_time_s
    }

    /// Returns the robots on the satellite of `window` in each slot that it touches.
    pub fn get_counts(&self, window: &Window) -> &[u16] {
        &self.counts[window.satellite][get_slots(window)]
    }

    pub fn count_satellite_peak(&self, satellite: usize) -> usize {
        self.counts[satellite].iter().copied().max().map_or(0, usize::from)
    }

    /// Returns the most robots that the satellite of `window` serves at once during it.
    pub fn count_peak(&self, window: &Window) -> usize {
        self.get_counts(window).iter().copied().max().map_or(0, usize::from)
    }

    /// Returns the longest part of `window` with `robot_count` free channels, if it lasts `min_duration_s`.
    pub fn find_free_part(&self, window: &Window, robot_count: usize, min_duration_s: i32) -> Option<Window> {
        let max_count = self.channel_count.checked_sub(robot_count)?;
        if self.count_peak(window) <= max_count {
            return Some(*window);
        }
        let slots = get_slots(window);
        let mut next_s = slots.start as i32 * SLOT_S;
        let runs = self.counts[window.satellite][slots].split(|count| usize::from(*count) > max_count).map(|run| {
            let (start_s, end_s) = (next_s, next_s + run.len() as i32 * SLOT_S);
            next_s = end_s + SLOT_S;
            Window { start_s: start_s.max(window.start_s), end_s: end_s.min(window.end_s), ..*window }
        });
        runs.max_by_key(Window::get_duration_s).filter(|part| part.get_duration_s() >= min_duration_s)
    }
}
