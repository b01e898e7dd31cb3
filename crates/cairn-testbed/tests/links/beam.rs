//! A satellite whose robots share one beam.

use std::time::{Duration, Instant};

use cairn_model::fleet::{NodeId, Role};
use cairn_model::plan::{Beam, Contact};
use cairn_node::Daemon;
use cairn_node::event_log::NodeEvent;
use cairn_testbed::emulator::Traffic;

use crate::network::{Network, build_contact, declare_intent, put_observation};
use crate::transport::{DAY_S, get_traffic, wait_for_payload};
use crate::{STORAGE_BYTES, wait_until};

pub const SATELLITE: NodeId = NodeId(0);
const STATION: NodeId = NodeId(1);
/// That of [`build_contact`], in bytes per second.
const CONTACT_RATE: f64 = 250_000.0;

pub fn iter_robots(robot_count: u16) -> impl Iterator<Item = NodeId> {
    (2..2 + robot_count).map(NodeId)
}

/// Returns a network in real time, in which all robots see the satellite all day.
fn create_network(robot_count: u16, down_bps: u64, loss: f32) -> Network {
    create_network_with_beam(robot_count, Beam { down_bps, is_multicast: false }, loss)
}

pub fn create_network_with_beam(robot_count: u16, beam: Beam, loss: f32) -> Network {
    let roles = [Role::Satellite, Role::Station].into_iter().chain(iter_robots(robot_count).map(|_| Role::Robot));
    let build_pass = |robot| Contact { loss, ..build_contact(robot, SATELLITE, 0..DAY_S) };
    let mut contacts = Vec::from_iter(iter_robots(robot_count).map(build_pass));
    contacts.push(build_contact(SATELLITE, STATION, 2 * DAY_S..3 * DAY_S));
    let beams = [(SATELLITE, beam)].into();
    Network::create_with_beams(&Vec::from_iter(roles.map(|role| (role, STORAGE_BYTES))), &contacts, beams, 1.0)
}

pub fn get_beam_traffic(network: &Network) -> Traffic {
    network.emulator.list_beam_traffic()[0].1
}

/// The last robot uploads observations to the satellite, and stops. Returns the satellite and the other robots.
async fn fill_satellite(network: &mut Network, sizes_bytes: &[u32]) -> (Daemon, Vec<Daemon>) {
    let mut robots = Vec::from_iter(network.iter_nodes().skip(2));
    let (satellite, source) = (network.start_node(SATELLITE), network.start_node(robots.pop().unwrap()));
    network.start_clock(&[]);
    let mut ids = Vec::new();
    for (size_bytes, seed) in sizes_bytes.iter().zip(1..) {
        ids.push(put_observation(source.handle(), seed, *size_bytes).await.unwrap().id);
    }
    for id in ids {
        wait_for_payload(&satellite, id).await;
    }
    drop(source);
    let mut daemons = Vec::new();
    for robot in robots {
        daemons.push(network.start_node(robot));
        declare_intent(daemons.last().unwrap().handle()).await;
    }
    (satellite, daemons)
}

fn count_downloads(network: &Network, robot: NodeId) -> usize {
    let is_download = |(_, event): &(f64, NodeEvent)| matches!(event, NodeEvent::RangeStored { is_complete: true, .. });
    network.read_events(robot).into_iter().filter(is_download).count()
}

/// Each robot has as much of the beam as one of 180 has of 8.2 Mbit/s.
#[tokio::test]
async fn acknowledgements_of_uploads_take_under_a_twentieth_of_the_beam() {
    let (robot_count, down_bps) = (16, 729_000);
    let mut network = create_network(robot_count, down_bps, 0.005);
    let mut daemons = vec![network.start_node(SATELLITE)];
    for robot in iter_robots(robot_count) {
        network.edit_config(robot, |config| config.download_bytes_per_day = Some(0));
        daemons.push(network.start_node(robot));
        put_observation(daemons.last().unwrap().handle(), 1, 5_000_000).await.unwrap();
    }
    network.start_clock(&[]);
    let count_uploaded_bytes = || iter_robots(robot_count).map(|it| get_traffic(&network, it).wire_bytes).sum::<u64>();
    let mut samples = Vec::new();
    for robot_bytes in [1_500_000, 4_000_000] {
        let expected_bytes = robot_bytes * u64::from(robot_count);
        wait_until("the uploads advance", async || count_uploaded_bytes() >= expected_bytes).await;
        samples.push((Instant::now(), count_uploaded_bytes(), get_beam_traffic(&network).wire_bytes));
    }
    let duration_s = (samples[1].0 - samples[0].0).as_secs_f64();
    let upload_share = (samples[1].1 - samples[0].1) as f64 / duration_s / CONTACT_RATE / f64::from(robot_count);
    let beam_share = (samples[1].2 - samples[0].2) as f64 * 8.0 / duration_s / down_bps as f64;
    println!("beam_share {beam_share:.4}, upload_share {upload_share:.4}");
    assert!(beam_share < 0.05 && upload_share > 0.8);
}

/// The contacts add up to eight times the beam, and 5% of the packets need to be sent again.
#[tokio::test]
async fn downloads_never_overflow_the_beam_and_a_silent_robot_stops_no_other() {
    let mut network = create_network(9, 2_000_000, 0.05);
    let _daemons = fill_satellite(&mut network, &[60_000; 4]).await;
    let mut robots = Vec::from_iter(iter_robots(8));
    let find_started = || robots.iter().position(|robot| count_downloads(&network, *robot) > 0);
    wait_until("a download has finished", async || find_started().is_some()).await;
    let silent_robot = robots.remove(find_started().unwrap());
    network.emulator.override_link(silent_robot, SATELLITE, |link| link.rate_factor = 0.0);
    wait_until("the others have all", async || robots.iter().all(|it| count_downloads(&network, *it) == 4)).await;
    let traffic = get_beam_traffic(&network);
    assert_eq!(traffic.overflow_packet_count, 0);
    assert!(traffic.wire_bytes < 8 * 240_000 * 5 / 4, "wire_bytes {}", traffic.wire_bytes);
}

#[tokio::test]
async fn robot_takes_more_than_its_contact_rate_for_a_moment_but_not_on_average() {
    let mut network = create_network(2, 8_000_000, 0.0);
    let [satellite, robot, source] = [SATELLITE, NodeId(2), NodeId(3)].map(|node| network.start_node(node));
    declare_intent(robot.handle()).await;
    let id = put_observation(source.handle(), 1, 1_500_000).await.unwrap().id;
    network.start_clock(&[]);
    wait_for_payload(&satellite, id).await;
    let mut samples = Vec::new();
    let is_downloaded = async || {
        samples.push((Instant::now(), get_beam_traffic(&network).wire_bytes));
        count_downloads(&network, NodeId(2)) == 1
    };
    wait_until("the robot has the payload", is_downloaded).await;
    let compute_peak_rate = |period| {
        let rates = samples.iter().filter_map(|(start, start_bytes)| {
            let (end, end_bytes) = samples.iter().find(|(end, _)| *end >= *start + period)?;
            Some((end_bytes - start_bytes) as f64 / (*end - *start).as_secs_f64())
        });
        rates.fold(0.0, f64::max)
    };
    let [short_rate, long_rate] = [300, 3000].map(|period_ms| compute_peak_rate(Duration::from_millis(period_ms)));
    assert!(short_rate > 1.8 * CONTACT_RATE, "short_rate {short_rate}");
    // The link had saved 2 s of its rate.
    assert!((CONTACT_RATE..1.8 * CONTACT_RATE).contains(&long_rate), "long_rate {long_rate}");
}
