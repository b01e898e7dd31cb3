//! The windows in which ground sites see satellites, as rows with the parameters of their links.

use anyhow::{Result, ensure};
use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;
use clap::{Args, FromArgMatches};

use super::Orbit;
use super::visibility::{Observer, Window, compute_windows};
use crate::choice::{Limits, MAX_DURATION_S};
use crate::contacts::ContactRow;
use crate::options::parse_within;
use crate::sites::{Site, list_backbone_links};

pub const MAX_HOURS: f64 = (MAX_DURATION_S / 3600.0).floor();
/// The modems and the light time of a low orbit. Higher orbits get their own light time.
const MIN_SATELLITE_DELAY_MS: f32 = 8.0;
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
    /// Rate from a satellite to a station
    #[arg(long, default_value_t = 150.0, value_parser = parse_within(0.001..=1e6))]
    pub feeder_down_mbps: f64,
    /// Rate from a station to a satellite
    #[arg(long, default_value_t = 10.0, value_parser = parse_within(0.001..=1e6))]
    pub feeder_up_mbps: f64,
    /// Elevation mask of stations
    #[arg(long, default_value_t = 10.0, value_parser = parse_within(0.0..=89.0))]
    pub station_mask_deg: f64,
    /// Rate of the terrestrial link between each pair of stations; 0 for none
    #[arg(long, default_value_t = 100.0, value_parser = parse_within(0.0..=1e6))]
    pub backbone_mbps: f64,
    #[command(flatten)]
    pub limits: Limits,
}

impl Default for LinkOptions {
    fn default() -> Self {
        let matches = Self::augment_args(clap::Command::new("links")).get_matches_from(["links"]);
        Self::from_arg_matches(&matches).expect("every option has a default")
    }
}

/// Returns the windows of the robots, those of the stations, and then the terrestrial links. Each site is the `node_a` of
/// its windows, which are sorted by start time. `orbits[index]` is the node `first_satellite + index`.
pub fn predict_windows(
    orbits: &[Orbit],
    first_satellite: NodeId,
    [robots, stations]: [&[Site]; 2],
    start_at: Timestamp,
    duration_s: f64,
    options: &LinkOptions,
) -> Result<Vec<ContactRow>> {
    let pair_days = ((robots.len() + stations.len()) * orbits.len()) as f64 * duration_s / 86_400.0;
    ensure!(pair_days <= MAX_PAIR_DAYS, "sites x satellites x days is {pair_days:.0}, above the limit {MAX_PAIR_DAYS}");
    let robot_link = ContactRow {
        is_half_duplex: options.duplex == Duplex::Half,
        loss: options.loss,
        ..ContactRow::from_rates(options.robot_mbps, options.robot_mbps)
    };
    let feeder_link = ContactRow::from_rates(options.feeder_up_mbps, options.feeder_down_mbps);
    let mut rows = Vec::new();
    for (sites, mask_deg, link) in
        [(robots, options.robot_mask_deg, robot_link), (stations, options.station_mask_deg, feeder_link)]
    {
        let observers: Vec<_> = sites.iter().map(|site| Observer::new(site.location, mask_deg)).collect();
        let compute_delay_ms =
            |orbit: &Orbit| MIN_SATELLITE_DELAY_MS.max(orbit.compute_max_delay_ms(mask_deg).ceil() as f32);
        let delays_ms: Vec<_> = orbits.iter().map(compute_delay_ms).collect();
        for (site, windows) in sites.iter().zip(compute_windows(orbits, &observers, start_at, duration_s)?) {
            rows.extend(windows.into_iter().map(|Window { start_s, end_s, satellite_index }| {
                let node_b = NodeId(first_satellite.0 + satellite_index as u16);
                ContactRow { start_s, end_s, node_a: site.node, node_b, delay_ms: delays_ms[satellite_index], ..link }
            }));
        }
    }
    rows.extend(list_backbone_links(stations, 0.0..duration_s, options.backbone_mbps));
    Ok(rows)
}
