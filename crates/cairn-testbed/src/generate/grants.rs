//! The schedule that a satellite provider grants: it spreads the sites evenly over the satellites, without regard to
//! recall. It is the baseline for [`cairn_operator::choice`].

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};

use cairn_operator::choice::{Limits, Problem};
use cairn_operator::contacts::ContactRow;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// An antenna may stay idle this long for a better window than the first that opens.
const LOOKAHEAD_S: f64 = 30.0;

/// The limits of one class of sites. Each class has its own channels on a satellite.
struct Service {
    antenna_count: usize,
    channel_count: usize,
    duty_cycle: f64,
}

/// The windows of `problem` must be those of [`cairn_operator::orbit::predict_windows`].
pub fn grant_contacts(problem: &Problem<'_>) -> Vec<ContactRow> {
    let limits = &problem.limits;
    let stations: BTreeSet<_> = problem.stations.iter().map(|station| station.node).collect();
    let is_terrestrial = |row: &&ContactRow| stations.contains(&row.node_b);
    let mut by_site: BTreeMap<_, VecDeque<_>> = BTreeMap::new();
    for row in
        problem.windows.iter().filter(|row| !is_terrestrial(row) && row.end_s - row.start_s >= limits.min_contact_s)
    {
        by_site.entry(row.node_a).or_default().push_back(row);
    }
    let services = [
        Service { antenna_count: 1, channel_count: limits.robot_channels, duty_cycle: limits.robot_duty_cycle },
        Service { antenna_count: limits.station_antennas, channel_count: limits.feeder_channels, duty_cycle: 1.0 },
    ];
    let grants = services.iter().zip([problem.robots, problem.stations]).flat_map(|(service, sites)| {
        service
            .allocate_windows(sites.iter().map(|site| by_site.remove(&site.node).unwrap_or_default()).collect(), limits)
    });
    grants.chain(problem.windows.iter().filter(is_terrestrial).copied()).collect()
}

impl Service {
    /// Antennas choose in the order in which they become ready. Each takes the open window with the largest product of
    /// its length and the time for which the satellite's channel has been idle, so that no satellite starves.
    fn allocate_windows(&self, mut windows: Vec<VecDeque<&ContactRow>>, limits: &Limits) -> Vec<ContactRow> {
        let mut random = ChaCha8Rng::seed_from_u64(0);
        let jitter_s = (2.0 * limits.min_contact_s * (1.0 / self.duty_cycle - 1.0)).min(limits.max_gap_s);
        // Per site, the time at which its air time so far equals its duty cycle.
        let mut due_s: Vec<f64> = windows.iter().map(|_| random.random::<f64>() * jitter_s).collect();
        let mut antennas: BinaryHeap<_> = (0..windows.len())
            .flat_map(|site_index| {
                std::iter::repeat_n(Reverse((due_s[site_index] as i64, site_index)), self.antenna_count)
            })
            .collect();
        let satellites: BTreeSet<_> = windows.iter().flatten().map(|window| window.node_b).collect();
        let idle_channels = BinaryHeap::from(vec![Reverse(-1_i64); self.channel_count]);
        let mut channels: BTreeMap<_, _> = satellites.into_iter().map(|node| (node, idle_channels.clone())).collect();

        let mut grants = Vec::new();
        while let Some(Reverse((ready_s, site_index))) = antennas.pop() {
            let (ready_s, windows) = (ready_s as f64, &mut windows[site_index]);
            windows.drain(..windows.iter().take_while(|window| window.end_s <= ready_s).count());
            let get_free_s =
                |window: &ContactRow| channels[&window.node_b].peek().map_or(f64::MAX, |free| free.0 as f64);
            let (mut candidates, mut horizon_s) = (Vec::new(), f64::MAX);
            for (window_index, window) in windows.iter().enumerate() {
                if window.start_s > horizon_s {
                    break;
                }
                let usable = ContactRow { start_s: window.start_s.max(ready_s).max(get_free_s(window)), ..**window };
                if usable.end_s - usable.start_s >= limits.min_contact_s {
                    horizon_s = horizon_s.min(usable.start_s + LOOKAHEAD_S);
                    candidates.push((window_index, usable));
                }
            }
            let compute_priority = |(_, window): &(usize, ContactRow)| {
                ((window.end_s - window.start_s) * (window.start_s - get_free_s(window) + 1.0)) as u64
            };
            let candidates = candidates.into_iter().filter(|(_, window)| window.start_s <= horizon_s);
            let Some((window_index, grant)) = candidates.max_by_key(compute_priority) else { continue };

            windows.remove(window_index);
            channels.entry(grant.node_b).and_modify(|free_times| {
                free_times.pop();
                free_times.push(Reverse(grant.end_s as i64));
            });
            grants.push(grant);
            due_s[site_index] += (grant.end_s - grant.start_s) / self.duty_cycle / self.antenna_count as f64;
            let deadline_s = grant.end_s + limits.max_gap_s - LOOKAHEAD_S;
            let latest_start_s = windows.iter().take_while(|window| window.start_s <= deadline_s);
            let latest_start_s = latest_start_s.map(|window| window.end_s - limits.min_contact_s).fold(0.0, f64::max);
            let next_s = due_s[site_index] + (random.random::<f64>() - 0.5) * jitter_s;
            let next_s = next_s.min(latest_start_s).min(deadline_s).floor().max(grant.end_s + limits.slew_s.ceil());
            antennas.push(Reverse((next_s as i64, site_index)));
        }
        grants
    }
}
