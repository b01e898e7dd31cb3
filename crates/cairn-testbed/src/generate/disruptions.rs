//! The ways in which a season departs from the published schedule, as rows of `faults.csv`.

use cairn_model::fleet::Role;
use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_distr::Exp1;

use super::station_faults::generate_station_faults;
use super::{GenerateOptions, Purpose, create_rng, round_to_decimals};
use crate::scenario::{ContactRow, Fault, FaultKind, Scenario};

/// The mean duration of one period of bad weather at a station.
const MEAN_WEATHER_OUTAGE_S: f64 = 7200.0;
/// The bounds of a slow pass's rate, as shares of its published rate.
const SLOW_RATE_FACTORS: std::ops::Range<f64> = 0.3..0.9;
/// The same for a station's pass.
const SLOW_FEEDER_RATE_FACTORS: std::ops::Range<f64> = 0.15..0.7;
/// The time at which a robot's satellite radio fails, as a share of the scenario's duration.
const RADIO_FAILURE_TIME_SHARE: f64 = 0.25;
/// The bounds of the time at which a lost satellite stops, as shares of the scenario's duration.
const LOSS_TIME_SHARES: std::ops::Range<f64> = 0.25..0.75;

/// Returns the faults that `options` ask for, ordered by start.
pub fn generate_faults(scenario: &Scenario, options: &GenerateOptions) -> Vec<Fault> {
    let mut faults = generate_station_outage(scenario, options);
    faults.extend(generate_pass_faults(scenario, options));
    faults.extend(generate_weather_outages(scenario, options));
    faults.extend(generate_satellite_losses(scenario, options));
    faults.extend(generate_slow_feeders(scenario, options));
    faults.extend(generate_station_faults(scenario, options));
    faults.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
    faults
}

fn generate_station_outage(scenario: &Scenario, options: &GenerateOptions) -> Vec<Fault> {
    let outage_s = (options.station_outage_hours * 3600.0).round();
    let stations = scenario.iter_role(Role::Station).filter(|_| outage_s > 0.0);
    let kind = FaultKind::LinkDown { peer: None };
    stations.map(|node| Fault { start_s: 0.0, end_s: Some(outage_s), node, kind }).collect()
}

/// Each pass of a robot fails or slows down independently of the others. The first robots have the radios that fail.
fn generate_pass_faults(scenario: &Scenario, options: &GenerateOptions) -> Vec<Fault> {
    let mut rng = create_rng(options.seed, Purpose::PassFaults, [0, 0]);
    let failed_radio_count = (options.failed_radio_share * options.robots as f64).round() as usize;
    let radio_failure_s = RADIO_FAILURE_TIME_SHARE * scenario.settings.duration_s;
    let is_robot_pass =
        |contact: &&ContactRow| contact.is_published && scenario.get_role(contact.node_a) == Role::Robot;
    let mut faults = Vec::new();
    for contact in scenario.contacts.iter().filter(is_robot_pass) {
        let sample: f64 = rng.random();
        let rate_factor = round_to_decimals(rng.random_range(SLOW_RATE_FACTORS), 2);
        let peer = Some(contact.node_b);
        let has_failed_radio = contact.node_a.index() < failed_radio_count && contact.start_s >= radio_failure_s;
        let kind = if has_failed_radio || sample < options.failed_pass_share {
            FaultKind::LinkDown { peer }
        } else if sample < options.failed_pass_share + options.slow_pass_share {
            FaultKind::LinkSlow { peer, rate_factor }
        } else {
            continue;
        };
        faults.push(build_contact_fault(contact, kind));
    }
    faults
}

/// Each pass of a station slows down independently of the others.
fn generate_slow_feeders(scenario: &Scenario, options: &GenerateOptions) -> Vec<Fault> {
    let mut rng = create_rng(options.seed, Purpose::FeederFaults, [0, 0]);
    let is_feeder = |contact: &&ContactRow| {
        [contact.node_a, contact.node_b].map(|node| scenario.get_role(node)) == [Role::Station, Role::Satellite]
    };
    let draw_fault = |contact: &ContactRow| {
        let rate_factor = round_to_decimals(rng.random_range(SLOW_FEEDER_RATE_FACTORS), 2);
        let kind = FaultKind::LinkSlow { peer: Some(contact.node_b), rate_factor };
        rng.random_bool(options.slow_feeder_share).then(|| build_contact_fault(contact, kind))
    };
    scenario.contacts.iter().filter(is_feeder).filter_map(draw_fault).collect()
}

fn build_contact_fault(contact: &ContactRow, kind: FaultKind) -> Fault {
    Fault { start_s: contact.start_s, end_s: Some(contact.end_s), node: contact.node_a, kind }
}

/// Each station's weather alternates between clear and bad periods of exponential length. A pass that starts in a
/// bad period fails, and terrestrial links keep working.
fn generate_weather_outages(scenario: &Scenario, options: &GenerateOptions) -> Vec<Fault> {
    let share = options.weather_outage_share;
    let mut faults = Vec::new();
    for station in scenario.iter_role(Role::Station).filter(|_| share > 0.0) {
        let mut rng = create_rng(options.seed, Purpose::Weather, [station.0.into(), 0]);
        let mut outage_s = 0.0..0.0;
        for contact in scenario.contacts.iter().filter(|contact| contact.has_node(station)) {
            while outage_s.end <= contact.start_s {
                let clear_s = MEAN_WEATHER_OUTAGE_S * (1.0 - share) / share * rng.sample::<f64, _>(Exp1);
                let start_s = outage_s.end + clear_s;
                outage_s = start_s..start_s + MEAN_WEATHER_OUTAGE_S * rng.sample::<f64, _>(Exp1);
            }
            let peer = contact.get_peer(station);
            if outage_s.contains(&contact.start_s) && scenario.get_role(peer) == Role::Satellite {
                let kind = FaultKind::LinkDown { peer: Some(peer) };
                faults.push(Fault { start_s: contact.start_s, end_s: Some(contact.end_s), node: station, kind });
            }
        }
    }
    faults
}

/// A lost satellite stops for good, and stays in the schedule.
fn generate_satellite_losses(scenario: &Scenario, options: &GenerateOptions) -> Vec<Fault> {
    let mut rng = create_rng(options.seed, Purpose::SatelliteLosses, [0, 0]);
    let lost = scenario.iter_role(Role::Satellite).sample(&mut rng, options.lost_satellites);
    let to_fault = |node| {
        let start_s = (scenario.settings.duration_s * rng.random_range(LOSS_TIME_SHARES)).round();
        Fault { start_s, end_s: None, node, kind: FaultKind::Kill }
    };
    lost.into_iter().map(to_fault).collect()
}
