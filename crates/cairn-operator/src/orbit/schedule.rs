//! Turns visibility into contacts, within the limits of antennas, satellite channels and each robot's air time.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use anyhow::{Result, ensure};
use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;
use clap::{Args, FromArgMatches};
use geo::Point;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Orbit;
use super::revision::Continuity;
use super::visibility::{Observer, Window, compute_windows};
use crate::contacts::ContactRow;
use crate::options::parse_within;

/// The longest prediction: about 46 days.
pub const MAX_DURATION_S: f64 = 4_000_000.0;
pub const MAX_HOURS: f64 = (MAX_DURATION_S / 3600.0).floor();
/// An antenna may stay idle this long for a better window than the first that opens.
const LOOKAHEAD_S: f64 = 30.0;
/// The modems and the light time of a low orbit. Higher orbits get their own light time.
const MIN_SATELLITE_DELAY_MS: f32 = 8.0;
const BACKBONE_DELAY_MS: f32 = 60.0;
/// Sites times satellites times days. Windows take about 400 bytes of memory for each.
const MAX_PAIR_DAYS: f64 = 2e7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Duplex {
    Full,
    Half,
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Links")]
pub struct LinkOptions {
    /// Rate of a robot's link in each direction
    #[arg(long, default_value_t = 2.0, value_parser = parse_within(0.001..=1e6))]
    pub robot_mbps: f64,
    /// Duplex mode of robots' links
    #[arg(long, value_enum, default_value_t = Duplex::Full)]
    pub duplex: Duplex,
    /// Packet loss probability on robots' links
    #[arg(long, default_value_t = 0.005, value_parser = parse_within(0.0..=1.0_f32))]
    pub loss: f32,
    /// Elevation mask of robots
    #[arg(long, default_value_t = 19.0, value_parser = parse_within(0.0..=89.0))]
    pub robot_mask_deg: f64,
    /// Share of the time for which each robot is granted a link
    #[arg(long, default_value_t = 0.22, value_parser = parse_within(0.001..=1.0))]
    pub robot_duty_cycle: f64,
    /// Longest gap between a robot's contacts, where visibility and channels allow it
    #[arg(long, default_value_t = 2400.0, value_parser = parse_within(0.0..=MAX_DURATION_S))]
    pub max_gap_s: f64,
    /// Robots that one satellite can serve at once
    #[arg(long, default_value_t = 1000, value_parser = parse_within(1..=10_000_usize))]
    pub robot_channels: usize,
    /// Rate from a satellite to a station
    #[arg(long, default_value_t = 150.0, value_parser = parse_within(0.001..=1e6))]
    pub feeder_down_mbps: f64,
    /// Rate from a station to a satellite
    #[arg(long, default_value_t = 10.0, value_parser = parse_within(0.001..=1e6))]
    pub feeder_up_mbps: f64,
    /// Stations that one satellite can serve at once
    #[arg(long, default_value_t = 1, value_parser = parse_within(1..=100_usize))]
    pub feeder_channels: usize,
    /// Elevation mask of stations
    #[arg(long, default_value_t = 10.0, value_parser = parse_within(0.0..=89.0))]
    pub station_mask_deg: f64,
    /// Satellites that one station can track at once
    #[arg(long, default_value_t = 1, value_parser = parse_within(1..=100_usize))]
    pub station_antennas: usize,
    /// Time that an antenna needs between two contacts
    #[arg(long, default_value_t = 45.0, value_parser = parse_within(0.0..=3600.0))]
    pub slew_s: f64,
    /// Shortest contact worth scheduling
    #[arg(long, default_value_t = 180.0, value_parser = parse_within(1.0..=86_400.0))]
    pub min_contact_s: f64,
    /// Rate of the terrestrial link between each pair of stations; 0 for none
    #[arg(long, default_value_t = 100.0, value_parser = parse_within(0.0..=1e6))]
    pub backbone_mbps: f64,
}

impl Default for LinkOptions {
    fn default() -> Self {
        let matches = Self::augment_args(clap::Command::new("links")).get_matches_from(["links"]);
        Self::from_arg_matches(&matches).expect("every option has a default")
    }
}

/// A robot or a station. A robot's own movement is negligible beside a satellite's footprint.
#[derive(Clone, Copy, Debug)]
pub struct Site {
    pub node: NodeId,
    /// Longitude and latitude in degrees.
    pub location: Point,
}

/// Returns contacts by start time. `orbits[index]` is the node `first_satellite + index`.
///
/// The sites' choices depend on each other, which spreads them evenly over the satellites. [`revise_contacts`] is for
/// a fleet that already follows a plan.
pub fn predict_contacts(
    orbits: &[Orbit],
    first_satellite: NodeId,
    sites: [&[Site]; 2],
    start_at: Timestamp,
    duration_s: f64,
    options: &LinkOptions,
) -> Result<Vec<ContactRow>> {
    build_contacts(orbits, first_satellite, sites, start_at, duration_s, options, |service, windows| {
        let random = Randomness::Shared(Box::new(ChaCha8Rng::seed_from_u64(0)));
        service.allocate_windows(windows, vec![0.0; service.sites.len()], random)
    })
}

/// Like [`predict_contacts`], but keeps the contacts of `continuity` that still work, and lets a change of one site affect
/// only the sites that compete with it for a satellite's channels.
pub fn revise_contacts(
    orbits: &[Orbit],
    first_satellite: NodeId,
    sites: [&[Site]; 2],
    start_at: Timestamp,
    duration_s: f64,
    options: &LinkOptions,
    continuity: &Continuity<'_>,
) -> Result<Vec<ContactRow>> {
    build_contacts(orbits, first_satellite, sites, start_at, duration_s, options, |service, windows| {
        continuity.allocate_windows(service, windows, first_satellite, duration_s)
    })
}

/// `allocate` receives each site's windows, and returns the index of the site and the period of each contact.
fn build_contacts(
    orbits: &[Orbit],
    first_satellite: NodeId,
    [robots, stations]: [&[Site]; 2],
    start_at: Timestamp,
    duration_s: f64,
    options: &LinkOptions,
    allocate: impl Fn(&Service<'_>, Vec<Vec<Window>>) -> Vec<(usize, Window)>,
) -> Result<Vec<ContactRow>> {
    let pair_days = ((robots.len() + stations.len()) * orbits.len()) as f64 * duration_s / 86_400.0;
    ensure!(pair_days <= MAX_PAIR_DAYS, "sites x satellites x days is {pair_days:.0}, above the limit {MAX_PAIR_DAYS}");
    let build_link = |rate_ab_mbps: f64, rate_ba_mbps: f64, delay_ms| ContactRow {
        start_s: 0.0,
        end_s: duration_s,
        node_a: first_satellite,
        node_b: first_satellite,
        rate_ab_bps: (rate_ab_mbps * 1e6).round() as u64,
        rate_ba_bps: (rate_ba_mbps * 1e6).round() as u64,
        is_half_duplex: false,
        delay_ms,
        loss: 0.0,
        is_published: true,
    };
    let robot_service = Service {
        link: ContactRow {
            is_half_duplex: options.duplex == Duplex::Half,
            loss: options.loss,
            ..build_link(options.robot_mbps, options.robot_mbps, MIN_SATELLITE_DELAY_MS)
        },
        options,
        satellite_count: orbits.len(),
        sites: robots,
        mask_deg: options.robot_mask_deg,
        antenna_count: 1,
        channel_count: options.robot_channels,
        duty_cycle: options.robot_duty_cycle,
    };
    let feeder_service = Service {
        link: build_link(options.feeder_up_mbps, options.feeder_down_mbps, MIN_SATELLITE_DELAY_MS),
        options,
        satellite_count: orbits.len(),
        sites: stations,
        mask_deg: options.station_mask_deg,
        antenna_count: options.station_antennas,
        channel_count: options.feeder_channels,
        duty_cycle: 1.0,
    };
    let mut contacts = Vec::new();
    for service in [robot_service, feeder_service] {
        let observers: Vec<_> =
            service.sites.iter().map(|site| Observer::new(site.location, service.mask_deg)).collect();
        let windows = compute_windows(orbits, &observers, start_at, duration_s)?;
        for (site_index, Window { start_s, end_s, satellite_index }) in allocate(&service, windows) {
            let node_a = service.sites[site_index].node;
            let node_b = NodeId(first_satellite.0 + satellite_index as u16);
            let light_time_ms = orbits[satellite_index].compute_max_delay_ms(service.mask_deg).ceil() as f32;
            let delay_ms = service.link.delay_ms.max(light_time_ms);
            contacts.push(ContactRow { start_s, end_s, node_a, node_b, delay_ms, ..service.link });
        }
    }
    let backbone = build_link(options.backbone_mbps, options.backbone_mbps, BACKBONE_DELAY_MS);
    if backbone.rate_ab_bps > 0 {
        for (index, station) in stations.iter().enumerate() {
            let build_contact = |peer: &Site| ContactRow { node_a: station.node, node_b: peer.node, ..backbone };
            contacts.extend(stations[index + 1..].iter().map(build_contact));
        }
    }
    contacts.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
    Ok(contacts)
}

/// The links of one class of sites. Each class has its own channels on a satellite.
pub(super) struct Service<'a> {
    /// The site is `node_a`.
    link: ContactRow,
    pub options: &'a LinkOptions,
    pub satellite_count: usize,
    pub sites: &'a [Site],
    mask_deg: f64,
    pub antenna_count: usize,
    pub channel_count: usize,
    pub duty_cycle: f64,
}

/// The source of the jitter of contacts. Without it, neighbouring robots would all take the same satellites.
pub(super) enum Randomness {
    Shared(Box<ChaCha8Rng>),
    /// By site index.
    PerSite(Vec<ChaCha8Rng>),
}

impl Randomness {
    fn draw_fraction(&mut self, site_index: usize) -> f64 {
        match self {
            Self::Shared(random) => random.random(),
            Self::PerSite(sources) => sources[site_index].random(),
        }
    }
}

impl Service<'_> {
    pub fn can_exhaust_channels(&self) -> bool {
        self.channel_count < self.sites.len()
    }

    /// Antennas choose in the order in which they become ready. Each takes the open window with the largest product of
    /// its length and the time for which the satellite's channel has been idle, so that no satellite starves.
    ///
    /// With [`Randomness::PerSite`] and a channel for every antenna, a random factor replaces the idle time, so that no
    /// site depends on another. `earliest_s` is, per site, when its first contact may start.
    pub fn allocate_windows(
        &self,
        windows: Vec<Vec<Window>>,
        earliest_s: Vec<f64>,
        mut random: Randomness,
    ) -> Vec<(usize, Window)> {
        let Self { options, satellite_count, .. } = *self;
        let is_independent = matches!(random, Randomness::PerSite(_)) && !self.can_exhaust_channels();
        let is_long_enough = |window: &Window| window.end_s - window.start_s >= options.min_contact_s;
        let mut windows: Vec<VecDeque<Window>> =
            windows.into_iter().map(|windows| windows.into_iter().filter(is_long_enough).collect()).collect();
        let jitter_s = (2.0 * options.min_contact_s * (1.0 / self.duty_cycle - 1.0)).min(options.max_gap_s);
        // Per site, the time at which its air time so far equals its duty cycle.
        let mut due_s: Vec<f64> = earliest_s
            .iter()
            .enumerate()
            .map(|(index, start_s)| start_s + random.draw_fraction(index) * jitter_s)
            .collect();
        let mut antennas: BinaryHeap<_> = (0..windows.len())
            .flat_map(|site_index| {
                std::iter::repeat_n(Reverse((due_s[site_index] as i64, site_index)), self.antenna_count)
            })
            .collect();
        let mut channels = vec![BinaryHeap::from(vec![Reverse(-1_i64); self.channel_count]); satellite_count];

        let mut grants = Vec::new();
        while let Some(Reverse((ready_s, site_index))) = antennas.pop() {
            let (ready_s, windows) = (ready_s as f64, &mut windows[site_index]);
            windows.drain(..windows.iter().take_while(|window| window.end_s <= ready_s).count());
            let get_free_s = |window: &Window| {
                let free_s = channels[window.satellite_index].peek().map_or(f64::MAX, |free| free.0 as f64);
                if is_independent { -1.0 } else { free_s }
            };
            let (mut candidates, mut horizon_s) = (Vec::new(), f64::MAX);
            for (window_index, window) in windows.iter().enumerate() {
                if window.start_s > horizon_s {
                    break;
                }
                let usable = Window { start_s: window.start_s.max(ready_s).max(get_free_s(window)), ..*window };
                if is_long_enough(&usable) {
                    horizon_s = horizon_s.min(usable.start_s + LOOKAHEAD_S);
                    candidates.push((window_index, usable));
                }
            }
            let compute_priority = |(_, window): &(usize, Window)| {
                let factor = if is_independent {
                    1.0 + random.draw_fraction(site_index)
                } else {
                    window.start_s - get_free_s(window) + 1.0
                };
                ((window.end_s - window.start_s) * factor) as u64
            };
            let candidates = candidates.into_iter().filter(|(_, window)| window.start_s <= horizon_s);
            let Some((window_index, grant)) = candidates.max_by_key(compute_priority) else { continue };

            windows.remove(window_index);
            channels[grant.satellite_index].pop();
            channels[grant.satellite_index].push(Reverse(grant.end_s as i64));
            grants.push((site_index, grant));
            due_s[site_index] += (grant.end_s - grant.start_s) / self.duty_cycle / self.antenna_count as f64;
            let deadline_s = grant.end_s + options.max_gap_s - LOOKAHEAD_S;
            let latest_start_s = windows.iter().take_while(|window| window.start_s <= deadline_s);
            let latest_start_s = latest_start_s.map(|window| window.end_s - options.min_contact_s).fold(0.0, f64::max);
            let next_s = due_s[site_index] + (random.draw_fraction(site_index) - 0.5) * jitter_s;
            let next_s = next_s.min(latest_start_s).min(deadline_s).floor().max(grant.end_s + options.slew_s.ceil());
            antennas.push(Reverse((next_s as i64, site_index)));
        }
        grants
    }
}
