//! Links that differ from the plan. `passes goodput` measures their rates; these tests check the causes of low ones.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use cairn_model::fleet::NodeId;
use cairn_model::plan::Contact;
use cairn_node::event_log::NodeEvent;
use cairn_testbed::emulator::LinkOverride;

use crate::network::{Network, build_contact, get_name, put_observation};
use crate::transport::{DAY_S, count_opened_links, get_traffic, start_pair, wait_for_payload};
use crate::{NODES, ROBOT, SATELLITE, STATIONS, wait_until};

/// Returns a network in which the robot has no address, and sees the satellite all day.
fn create_network(edit_contact: impl FnOnce(&mut Contact), speed: f64) -> Network {
    let mut contact = build_contact(ROBOT, SATELLITE, 0..DAY_S);
    edit_contact(&mut contact);
    let network = Network::create(&NODES[..4], &[contact], speed);
    network.remove_address(ROBOT);
    network
}

fn override_pair(network: &Network, update: impl Fn(&mut LinkOverride)) {
    network.emulator.override_link(ROBOT, SATELLITE, &update);
    network.emulator.override_link(SATELLITE, ROBOT, &update);
}

async fn upload_observation(network: &mut Network, size_bytes: u32) {
    let [robot, satellite] = start_pair(network);
    let id = put_observation(robot.handle(), 1, size_bytes).await.unwrap().id;
    network.start_clock(&[]);
    wait_for_payload(&satellite, id).await;
}

async fn wait_for_sent_bytes(network: &Network, wire_bytes: u64) {
    let description = format!("the robot has sent {wire_bytes} bytes");
    wait_until(&description, async || get_traffic(network, ROBOT).wire_bytes > wire_bytes).await;
}

/// Returns the scenario second at which the robot's first link opened.
async fn wait_for_link(network: &Network, peer: NodeId) -> f64 {
    wait_until("a link opens", async || count_opened_links(network, ROBOT) > 0).await;
    network.read_events(ROBOT).iter().find(|(_, event)| *event == NodeEvent::LinkOpened { peer }).unwrap().0
}

#[tokio::test]
async fn new_plan_reaches_a_robot_whose_plan_has_absurd_values() {
    let contact = build_contact(ROBOT, SATELLITE, 0..DAY_S);
    for absurd_contact in [
        Contact { rate_ab_bps: 2, rate_ba_bps: 2, ..contact },
        Contact { rate_ab_bps: 0, rate_ba_bps: 10_u64.pow(15), ..contact },
        Contact { delay_ms: 3_600_000.0, loss: 1.0, ..contact },
    ] {
        let mut network = create_network(|_| {}, 10.0);
        network.operator.set_plan(&[absurd_contact]).unwrap();
        let [robot, satellite] = start_pair(&network);
        let absurd_number = robot.handle().get_snapshot().plan_number;
        network.operator.set_plan(&[contact]).unwrap();
        satellite.handle().publish_operator_records(network.operator.list_records()).await.unwrap();
        network.start_clock(&[]);
        let description = format!("the plan with {absurd_contact:?} is replaced");
        wait_until(&description, async || robot.handle().get_snapshot().plan_number > absurd_number).await;
    }
}

/// QUIC uses the shorter of the two idle timeouts, which is the station's, while the satellite's own plan paces it.
#[tokio::test]
async fn link_stays_open_while_only_the_dialer_takes_it_for_very_slow() {
    let contact = Contact { is_half_duplex: true, ..build_contact(SATELLITE, STATIONS[0], 0..DAY_S) };
    let mut network = Network::create(&NODES[..4], &[contact], 1.0);
    network.operator.set_plan(&[Contact { rate_ab_bps: 2400, rate_ba_bps: 2400, ..contact }]).unwrap();
    let [satellite, station] = [SATELLITE, STATIONS[0]].map(|node| network.start_node(node));
    let slow_number = satellite.handle().get_snapshot().plan_number;
    network.operator.set_plan(&[contact]).unwrap();
    station.handle().publish_operator_records(network.operator.list_records()).await.unwrap();
    network.start_clock(&[]);
    wait_until("the plan is replaced", async || satellite.handle().get_snapshot().plan_number > slow_number).await;
    // The new plan closes the first link.
    let link_count = count_opened_links(&network, STATIONS[0]);
    assert!(link_count <= 2, "link_count {link_count}");
}

#[tokio::test]
async fn robot_without_an_address_may_fill_a_long_round_trip() {
    // The round trip of 10 s holds 2.5 MB.
    let mut network = create_network(|contact| contact.delay_ms = 5000.0, 10.0);
    let [robot, _satellite] = start_pair(&network);
    put_observation(robot.handle(), 1, 5_000_000).await.unwrap();
    network.start_clock(&[]);
    wait_for_sent_bytes(&network, 100_000).await;
    network.emulator.override_link(SATELLITE, ROBOT, |link| link.rate_factor = 0.0);
    wait_for_sent_bytes(&network, 2_500_000).await;
}

#[tokio::test]
async fn only_probes_exceed_a_small_mtu() {
    let mut network = create_network(|_| {}, 2.0);
    override_pair(&network, |link| link.mtu_bytes = 1280);
    upload_observation(&mut network, 300_000).await;
    // A search takes three probes, and the next follows after 30 real seconds.
    let oversized_count = get_traffic(&network, ROBOT).oversized_packet_count;
    assert!((1..=9).contains(&oversized_count), "oversized_count {oversized_count}");
}

#[tokio::test]
async fn reordered_packets_are_not_sent_again() {
    let mut network = create_network(|_| {}, 1.0);
    override_pair(&network, |link| link.jitter_ms = 100.0);
    upload_observation(&mut network, 600_000).await;
    let wire_bytes = get_traffic(&network, ROBOT).wire_bytes;
    assert!(wire_bytes < 780_000, "wire_bytes {wire_bytes}");
}

#[tokio::test]
async fn link_survives_a_nat_rebinding() {
    let mut network = create_network(|_| {}, 1.0);
    let [robot, satellite] = start_pair(&network);
    let id = put_observation(robot.handle(), 1, 500_000).await.unwrap().id;
    network.start_clock(&[]);
    wait_for_sent_bytes(&network, 100_000).await;
    network.emulator.rebind_node(ROBOT).unwrap();
    wait_for_payload(&satellite, id).await;
    assert_eq!(count_opened_links(&network, ROBOT), 1);
}

#[tokio::test]
async fn link_survives_thousands_of_gaps_in_its_stream() {
    let edit_contact = |contact: &mut Contact| {
        contact.rate_ab_bps = 200_000_000;
        contact.delay_ms = 200.0;
    };
    let mut network = create_network(edit_contact, 1.0);
    let [robot, satellite] = start_pair(&network);
    let id = put_observation(robot.handle(), 1, 16_000_000).await.unwrap().id;
    network.start_clock(&[]);
    wait_for_sent_bytes(&network, 100_000).await;
    network.emulator.override_link(ROBOT, SATELLITE, |link| link.loss = Some(0.3));
    wait_until("many packets are lost", async || get_traffic(&network, ROBOT).lost_packet_count > 2500).await;
    network.emulator.override_link(ROBOT, SATELLITE, |link| link.loss = None);
    wait_for_payload(&satellite, id).await;
    assert_eq!(count_opened_links(&network, ROBOT), 1);
}

#[tokio::test]
async fn early_pass_is_used_within_20_seconds() {
    let mut network = Network::create(&NODES[..4], &[build_contact(ROBOT, SATELLITE, 3..DAY_S)], 2.0);
    network.operator.set_plan(&[build_contact(ROBOT, SATELLITE, 63..DAY_S)]).unwrap();
    network.remove_address(ROBOT);
    let _daemons = start_pair(&network);
    network.start_clock(&[]);
    let opened_s = wait_for_link(&network, SATELLITE).await;
    assert!(opened_s < 23.0, "opened_s {opened_s}");
}

#[tokio::test]
async fn unplanned_station_is_dialed_and_used_above_the_default_rate() {
    let dock = Contact { rate_ab_bps: 100_000_000, delay_ms: 1.0, ..build_contact(ROBOT, STATIONS[0], 0..DAY_S) };
    let mut network = Network::create(&NODES[..4], &[dock], 1.0);
    network.operator.set_plan(&[build_contact(ROBOT, SATELLITE, 3000..3300)]).unwrap();
    network.remove_address(ROBOT);
    network.start_clock(&[]);
    let station = network.start_node(STATIONS[0]);
    wait_until("the contact starts", async || station.handle().now() > dock.start_at).await;
    let robot = network.start_node(ROBOT);
    // At 2 Mbit/s, this would take longer than the test waits.
    wait_for_payload(&station, put_observation(robot.handle(), 1, 20_000_000).await.unwrap().id).await;
}

#[tokio::test]
async fn nodes_that_both_dial_keep_the_same_link() {
    let contact = Contact { delay_ms: 1000.0, ..build_contact(ROBOT, SATELLITE, 10..DAY_S) };
    let mut network = Network::create(&NODES[..4], &[contact], 10.0);
    // As if each had a manifest in which only the other has an address.
    for node in [ROBOT, SATELLITE] {
        network.edit_config(node, |config| {
            config.emulation.as_mut().unwrap().peers.remove(&get_name(node));
        });
    }
    upload_observation(&mut network, 100_000).await;
    assert!(count_opened_links(&network, ROBOT) <= 2);
}

#[tokio::test]
async fn nodes_link_by_host_name_and_across_address_families() {
    let ipv4 = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
    let ipv6 = SocketAddr::from((Ipv6Addr::LOCALHOST, 0));
    let mut cases = vec![(ipv4, ipv4, "localhost")];
    if UdpSocket::bind(ipv6).is_ok() {
        cases.extend([(ipv4, ipv6, "[::1]"), (ipv6, ipv4, "127.0.0.1")]);
    }
    for (robot_listen, satellite_listen, host) in cases {
        let mut network = create_network(|_| {}, 1.0);
        for (node, listen) in [(ROBOT, robot_listen), (SATELLITE, satellite_listen)] {
            network.edit_config(node, |config| {
                config.emulation = None;
                config.link.listen = listen;
            });
        }
        let satellite = network.start_node(SATELLITE);
        let address = format!("{host}:{}", satellite.link_address().port());
        network.operator.set_address(&get_name(SATELLITE), address.parse().unwrap()).unwrap();
        let robot = network.start_node(ROBOT);
        robot.handle().publish_operator_records(network.operator.list_records()).await.unwrap();
        wait_for_payload(&satellite, put_observation(robot.handle(), 1, 100_000).await.unwrap().id).await;
    }
}

/// Its peer's answers are its only evidence of loss. Sweeps and probes alone send at most three beacons per dial.
#[tokio::test]
async fn robot_without_an_address_sends_a_beacon_a_second_while_it_dials() {
    let mut network = Network::create(&NODES[..4], &[build_contact(ROBOT, SATELLITE, 1..DAY_S)], 2.0);
    let silent = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    network.remove_address(ROBOT);
    network.edit_config(ROBOT, |config| {
        let peers = &mut config.emulation.as_mut().unwrap().peers;
        peers.insert(crate::network::get_name(SATELLITE), silent.local_addr().unwrap());
    });
    let _robot = network.start_node(ROBOT);
    network.start_clock(&[]);
    let (mut dial_id, mut beacon_count, mut datagram) = (None, 0, [0; 1500]);
    let receive_beacons = async {
        while beacon_count < 5 {
            if silent.recv(&mut datagram).await.unwrap() < 1200 {
                beacon_count += u32::from(dial_id.is_some());
            } else if dial_id.replace(datagram[6..18].to_vec()) != dial_id {
                beacon_count = 0;
            }
        }
    };
    tokio::time::timeout(crate::TIMEOUT, receive_beacons).await.expect("no dial had a beacon_count of 5");
}
