//! The limits of antennas, channels and air time within which contacts are chosen.

use anyhow::{Result, ensure};

use crate::options::parse_within;

/// The longest plan: about 46 days.
pub const MAX_DURATION_S: f64 = 4_000_000.0;
/// In any period of this length, a robot's air time is at most [`BURST_FACTOR`] times its duty cycle.
pub(super) const BURST_PERIOD_S: i32 = 21_600;
pub(super) const BURST_FACTOR: f64 = 1.35;
/// In the second half of the plan, a robot's air time is at most this many times its duty cycle.
pub(super) const HALF_FACTOR: f64 = 1.08;

#[derive(Clone, Copy, Debug, clap::Args)]
#[command(next_help_heading = "Limits")]
pub struct Limits {
    /// Share of the time for which each robot may have a link
    #[arg(long, default_value_t = 0.22, value_parser = parse_within(0.001..=1.0))]
    pub robot_duty_cycle: f64,
    /// Longest gap between a robot's contacts, where visibility allows it
    #[arg(long, default_value_t = 2400.0, value_parser = parse_within(0.0..=MAX_DURATION_S))]
    pub max_gap_s: f64,
    /// Robots that one satellite can serve at once
    #[arg(long, default_value_t = 1000, value_parser = parse_within(1..=10_000_usize))]
    pub robot_channels: usize,
    /// Stations that one satellite can serve at once
    #[arg(long, default_value_t = 1, value_parser = parse_within(1..=100_usize))]
    pub feeder_channels: usize,
    /// Satellites that one station can track at once
    #[arg(long, default_value_t = 1, value_parser = parse_within(1..=100_usize))]
    pub station_antennas: usize,
    /// Time that an antenna needs between two contacts
    #[arg(long, default_value_t = 45.0, value_parser = parse_within(0.0..=3600.0))]
    pub slew_s: f64,
    /// Shortest contact worth scheduling
    #[arg(long, default_value_t = 180.0, value_parser = parse_within(1.0..=86_400.0))]
    pub min_contact_s: f64,
}

impl Limits {
    /// Fails if the shortest contacts at the longest gaps would already exceed the duty cycle.
    pub fn check_consistency(&self) -> Result<()> {
        let Self { robot_duty_cycle, min_contact_s, max_gap_s, slew_s, .. } = *self;
        let min_duty_cycle = self.get_min_duty_cycle();
        ensure!(
            robot_duty_cycle >= min_duty_cycle,
            "--robot-duty-cycle {robot_duty_cycle} is below the {min_duty_cycle:.3} that contacts of --min-contact-s \
             {min_contact_s} need at --max-gap-s {max_gap_s}"
        );
        ensure!(slew_s <= max_gap_s, "--slew-s {slew_s} exceeds --max-gap-s {max_gap_s}");
        Ok(())
    }

    pub(super) fn get_min_duty_cycle(&self) -> f64 {
        self.min_contact_s / (self.min_contact_s + self.max_gap_s)
    }

    pub(super) fn get_min_contact_s(&self) -> i32 {
        self.min_contact_s.ceil() as i32
    }

    pub(super) fn get_slew_s(&self) -> i32 {
        self.slew_s.ceil() as i32
    }

    pub(super) fn get_max_gap_s(&self) -> i32 {
        (self.max_gap_s as i32).max(self.get_slew_s())
    }
}
