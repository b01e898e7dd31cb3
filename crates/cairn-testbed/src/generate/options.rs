//! The generator's parameters. The defaults describe the full fleet for two days.
//!
//! The named workloads:
//!
//! | Workload | Options |
//! | --- | --- |
//! | `reference` | none |
//! | `small` | `--robots 40 --hours 24 --feeder-up-mbps 2` |
//! | `week` | `--hours 168 --robot-gb 16` |
//! | `thin-uplink` | `--feeder-up-mbps 2` |
//! | `overload` | `--gb-per-day 8` |
//! | `half-duplex` | `--duplex half` |
//! | `no-backbone` | `--robots 100 --stations 6 --backbone-mbps 0 --feeder-down-mbps 600 --feeder-up-mbps 300` |
//! | `slow-backbone` | `--backbone-mbps 5 --hours 24 --overloaded` |
//! | `backlog` | `--hours 192 --station-outage-hours 168` |
//! | `field` | `--feeder-up-mbps 2 --failed-pass-share 0.1 --slow-pass-share 0.2 --weather-outage-share 0.15 --lost-satellites 4 --speed-m-per-s 2 --choice-scale-m 12000 --unannounced-share 0.3` |
//! | `encounters` | Those of `field`, and `--peer-range-m 2000` |
//! | `field-half-duplex` | Those of `field`, and `--duplex half` |
//! | `slow-feeders` | Those of `field`, and `--hours 24 --slow-feeder-share 0.3` |
//! | `ring` | Those of `field`, and `--backbone ring --backbone-mbps 1000` |
//! | `cut-station` | Those of `field`, and `--cut-stations 1 --overloaded` |
//! | `degraded-mesh` | Those of `field`, and `--dead-stations 1 --wiped-stations 1 --station-restart-hours 8 --overloaded` |
//! | `degraded` | The same, with the terrestrial links of `ring` |
//! | `crosslinks` | Those of `field`, and `--crosslink-mbps 10` |
//! | `bent-pipe` | `--bent-pipe` |
//! | `stranded` | `--robots 100 --gb-per-day 3 --feeder-up-mbps 2.5 --peer-range-m 2000 --failed-radio-share 0.05` |
//! | `trickle` | `--feeder-up-mbps 0.25` |
//! | `outage` | `--station-outage-hours 48` |
//! | `large-hazards` | `--size-follows-value` |
//! | `budget` | `--download-gb-per-day 1` |
//! | `small-robots` | `--robot-gb 2` |
//! | `small-satellites` | `--satellite-gb 3` |
//! | `cluster-472` | `--hours 3` |
//! | `cluster-1000` | `--robots 928 --hours 2 --feeder-down-mbps 300` |
//! | `tenfold` | `--robots 4000 --hours 12 --feeder-down-mbps 1500 --feeder-up-mbps 100 --backbone-mbps 1000` |
//! | `beam`, `beam-wide` | Those of `field`, and `--beam-mbps 8.2 --multicast`; or `21.6` |
//! | `beam-unicast` | Those of `field`, and `--beam-mbps 8.2` |

use std::path::PathBuf;

use cairn_operator::options::parse_within;
use cairn_operator::orbit::{LinkOptions, MAX_HOURS, MAX_SATELLITE_COUNT};
use clap::Parser;

use crate::scenario::MAX_DURATION_S;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Backbone {
    /// Each pair
    Mesh,
    /// Each station and its two neighbours
    Ring,
}

/// The parser checks each range; code that sets a field directly must stay within it.
#[derive(Clone, Debug, Parser)]
#[command(about = None, long_about = None)]
pub struct GenerateOptions {
    /// Seed of the areas, routes and captures
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Duration
    #[arg(long, default_value_t = 48.0, value_parser = parse_within(0.01..=MAX_HOURS))]
    pub hours: f64,
    /// Share of the duration in which entries do not count towards recall
    #[arg(long, default_value_t = 0.5, value_parser = parse_within(0.0..=1.0))]
    pub warmup_share: f64,
    /// RFC 3339 start time [default: the hour after the newest epoch in --orbits, or 2027-07-01T00:00:00Z]
    #[arg(long)]
    pub start: Option<jiff::Timestamp>,
    /// Take all station links down, unannounced, for this long from the start
    #[arg(long, default_value_t = 0.0, value_parser = parse_within(0.0..=MAX_HOURS))]
    pub station_outage_hours: f64,
    /// State that the links cannot carry all data to every station, which waives rule A of promise 5
    #[arg(long)]
    pub overloaded: bool,
    /// The manifest's limit on the stations that a claim may name as unheard
    #[arg(long, default_value_t = 1, value_parser = parse_within(1..=1000_usize))]
    pub max_unheard_stations: usize,

    /// Robot count; the generated region grows with it
    #[arg(long, help_heading = "Fleet", default_value_t = 400, value_parser = parse_within(1..=60_000_usize))]
    pub robots: usize,
    /// Satellite count [default: 60, or all of --orbits]
    #[arg(long, help_heading = "Fleet", value_parser = parse_within(1..=MAX_SATELLITE_COUNT))]
    pub satellites: Option<usize>,
    /// Station count
    #[arg(long, help_heading = "Fleet", default_value_t = 12, value_parser = parse_within(2..=200_usize))]
    pub stations: usize,
    /// TLE file, or OMM as JSON, XML, KVN or CSV [default: a Walker star at 780 km]
    #[arg(long, help_heading = "Fleet", value_name = "FILE")]
    pub orbits: Option<PathBuf>,
    /// Storage of each robot
    #[arg(long, help_heading = "Fleet", default_value_t = 64.0, value_parser = parse_within(0.001..=1e6))]
    pub robot_gb: f64,
    /// Storage of each satellite
    #[arg(long, help_heading = "Fleet", default_value_t = 200.0, value_parser = parse_within(0.001..=1e6))]
    pub satellite_gb: f64,
    /// Storage of each station
    #[arg(long, help_heading = "Fleet", default_value_t = 1e6, value_parser = parse_within(0.001..=1e6))]
    pub station_gb: f64,
    /// Download budget of each robot [default: none]
    #[arg(long, help_heading = "Fleet", value_parser = parse_within(0.0..=1e6))]
    pub download_gb_per_day: Option<f64>,
    /// Range of a second radio, for unpublished contacts between robots; 0 for none
    #[arg(long, help_heading = "Fleet", default_value_t = 0.0, value_parser = parse_within(0.0..=100_000.0))]
    pub peer_range_m: f64,

    /// GeoJSON file of named polygons [default: three generated valleys per robot]
    #[arg(long, help_heading = "Workload", value_name = "FILE")]
    pub areas: Option<PathBuf>,
    /// H3 resolution of the value model
    #[arg(long, help_heading = "Workload", default_value_t = 10, value_parser = parse_within(0..=12_u8))]
    pub cell_resolution: u8,
    /// TOML file of [kinds.NAME] tables [default: terrain_scan, thaw_hole and passability_note]
    #[arg(long, help_heading = "Workload", value_name = "FILE")]
    pub kinds: Option<PathBuf>,
    /// Capture rate of each robot
    #[arg(long, help_heading = "Workload", default_value_t = 4.0, value_parser = parse_within(1e-6..=1e4))]
    pub gb_per_day: f64,
    /// Give every kind the sizes of all kinds together, and its most valuable captures the largest
    #[arg(long, help_heading = "Workload")]
    pub size_follows_value: bool,
    /// Distance at which an area attracts a robot half as much as an adjacent one
    #[arg(long, help_heading = "Workload", default_value_t = 6000.0, value_parser = parse_within(1.0..=1e7))]
    pub choice_scale_m: f64,
    /// Share of the robots that repeat their first four areas in order
    #[arg(long, help_heading = "Workload", default_value_t = 0.0, value_parser = parse_within(0.0..=1.0))]
    pub patrol_share: f64,
    /// Share of the other robots that return to their first area after every other area
    #[arg(long, help_heading = "Workload", default_value_t = 0.0, value_parser = parse_within(0.0..=1.0))]
    pub base_share: f64,
    /// Driving speed of robots
    #[arg(long, help_heading = "Workload", default_value_t = 1.0, value_parser = parse_within(0.01..=50.0))]
    pub speed_m_per_s: f64,
    /// Largest sideways deviation of an approach route as a share of its length; 0 for straight routes
    #[arg(long, help_heading = "Workload", default_value_t = 0.3, value_parser = parse_within(0.0..=0.5))]
    pub winding: f64,
    /// Standard deviation of the logarithm of areas' popularity; 0 for even demand
    #[arg(long, help_heading = "Workload", default_value_t = 1.5, value_parser = parse_within(0.0..=10.0))]
    pub demand_skew: f64,
    /// Draw every area's popularity again at this interval [default: never]
    #[arg(long, help_heading = "Workload", value_parser = parse_within(0.01..=MAX_HOURS))]
    pub demand_shift_hours: Option<f64>,
    /// Median time from an intent to its entry
    #[arg(long, help_heading = "Workload", default_value_t = 3600.0, value_parser = parse_within(0.0..=MAX_DURATION_S))]
    pub notice_s: f64,
    /// Largest error of an intent's arrival time, as a share of its notice
    #[arg(long, help_heading = "Workload", default_value_t = 0.2, value_parser = parse_within(0.0..=1.0))]
    pub arrival_error: f64,
    /// Share of entries without an intent
    #[arg(long, help_heading = "Workload", default_value_t = 0.15, value_parser = parse_within(0.0..=1.0))]
    pub unannounced_share: f64,
    /// Abandoned intents per entry
    #[arg(long, help_heading = "Workload", default_value_t = 0.1, value_parser = parse_within(0.0..=1.0))]
    pub abandoned_share: f64,

    /// Share of robots' passes that silently carry nothing
    #[arg(long, help_heading = "Disruptions", default_value_t = 0.0, value_parser = parse_within(0.0..=1.0))]
    pub failed_pass_share: f64,
    /// Share of robots' passes that run at 0.3 to 0.9 of their published rate
    #[arg(long, help_heading = "Disruptions", default_value_t = 0.0, value_parser = parse_within(0.0..=1.0))]
    pub slow_pass_share: f64,
    /// Share of the time in which a station's passes fail, in outages of two hours on average
    #[arg(long, help_heading = "Disruptions", default_value_t = 0.0, value_parser = parse_within(0.0..=1.0))]
    pub weather_outage_share: f64,
    /// Satellites that stop for good during the middle half of the scenario, and stay in the schedule
    #[arg(long, help_heading = "Disruptions", default_value_t = 0)]
    pub lost_satellites: usize,
    /// Share of stations' passes that run at 0.15 to 0.7 of their published rate
    #[arg(long, help_heading = "Disruptions", default_value_t = 0.0, value_parser = parse_within(0.0..=1.0))]
    pub slow_feeder_share: f64,
    /// Share of the robots whose passes all fail after a quarter of the scenario
    #[arg(long, help_heading = "Disruptions", default_value_t = 0.0, value_parser = parse_within(0.0..=1.0))]
    pub failed_radio_share: f64,
    /// Stations that stop for good after an eighth of the scenario, and stay in the manifest and the schedule
    #[arg(long, help_heading = "Disruptions", default_value_t = 0)]
    pub dead_stations: u8,
    /// Stations that lose their disk after five eighths of the scenario
    #[arg(long, help_heading = "Disruptions", default_value_t = 0)]
    pub wiped_stations: u8,
    /// Stations that have only their passes during the middle half of the scenario
    #[arg(long, help_heading = "Disruptions", default_value_t = 0)]
    pub cut_stations: u8,
    /// Restart each station that is not dead, wiped or cut at this interval [default: never]
    #[arg(long, help_heading = "Disruptions", value_parser = parse_within(0.25..=MAX_HOURS))]
    pub station_restart_hours: Option<f64>,

    /// Choose the passes as `cairn plan choose` does. Otherwise a provider grants them, without regard to recall
    #[arg(long, help_heading = "Links")]
    pub choose_passes: bool,
    /// Which stations have terrestrial links
    #[arg(long, help_heading = "Links", value_enum, default_value_t = Backbone::Mesh)]
    pub backbone: Backbone,
    /// Rate of the permanent links between neighbours in an orbital plane; 0 for none
    #[arg(long, help_heading = "Links", default_value_t = 0.0, value_parser = parse_within(0.0..=1e6))]
    #[arg(conflicts_with = "orbits")]
    pub crosslink_mbps: f64,
    /// Rate that all robots below one satellite share for their downloads; 0 for independent channels
    #[arg(long, help_heading = "Links", default_value_t = 0.0, value_parser = parse_within(0.0..=1e6))]
    pub beam_mbps: f64,
    /// Every linked robot can receive what a beam carries
    #[arg(long, help_heading = "Links", requires = "beam_mbps")]
    pub multicast: bool,
    /// Satellites store nothing: each pass connects its robot to a station
    #[arg(long, help_heading = "Links")]
    #[arg(conflicts_with_all = ["lost_satellites", "weather_outage_share", "slow_feeder_share", "crosslink_mbps", "beam_mbps"])]
    pub bent_pipe: bool,
    #[command(flatten)]
    pub links: LinkOptions,
}

impl Default for GenerateOptions {
    fn default() -> Self {
        Self::parse_from(["generate"])
    }
}

impl GenerateOptions {
    pub fn get_duration_s(&self) -> f64 {
        (self.hours * 3600.0).round()
    }
}
