//! Two nodes with a working path link, whatever their manifests and plans say, and however slow the path is.

use std::net::{Ipv4Addr, SocketAddr};

use cairn_model::fleet::NodeId;
use cairn_model::plan::Contact;
use cairn_node::Daemon;
use cairn_node::event_log::NodeEvent;
use tokio::net::UdpSocket;

use crate::network::{Network, START, build_contact, declare_intent, get_name, put_observation};
use crate::transport::{DAY_S, get_traffic, start_pair, wait_for_payload};
use crate::{NODES, OTHER_ROBOT, ROBOT, SATELLITE, STATIONS, TIMEOUT, wait_until};

/// Returns a network in which the robot has a path to `peer` all day, which the plan has only if `is_planned`.
fn create_network(peer: NodeId, is_planned: bool) -> Network {
    let mut network = Network::create(&NODES[..4], &[build_contact(ROBOT, peer, 0..DAY_S)], 10.0);
    if !is_planned {
        network.operator.set_plan(&[build_contact(ROBOT, peer, -7200..-7000)]).unwrap();
    }
    network
}

/// Gives `node` a manifest in which `peer` has `address`.
fn set_known_address(network: &Network, node: NodeId, peer: NodeId, address: Option<SocketAddr>) {
    network.edit_config(node, |config| {
        let peers = &mut config.emulation.as_mut().unwrap().peers;
        peers.remove(&get_name(peer));
        peers.extend(address.map(|address| (get_name(peer), address)));
    });
}

async fn upload_observation(network: &mut Network, peer: NodeId) {
    let [robot, receiver] = [ROBOT, peer].map(|node| network.start_node(node));
    network.start_clock(&[]);
    wait_for_payload(&receiver, put_observation(robot.handle(), 1, 1000).await.unwrap().id).await;
}

/// Starts `node` without emulation, so that it takes its peers' addresses from the manifest.
fn start_unemulated(network: &Network, node: NodeId, ip: Ipv4Addr) -> Daemon {
    network.edit_config(node, |config| (config.emulation, config.link.listen) = (None, (ip, 0).into()));
    network.start_node(node)
}

#[tokio::test]
async fn nodes_link_if_each_takes_the_other_for_the_dialer() {
    for is_planned in [true, false] {
        let mut network = create_network(SATELLITE, is_planned);
        set_known_address(&network, ROBOT, SATELLITE, None);
        upload_observation(&mut network, SATELLITE).await;
    }
}

#[tokio::test]
async fn nodes_link_if_the_dialer_has_only_a_wrong_address() {
    let silent = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let mut network = create_network(SATELLITE, false);
    set_known_address(&network, ROBOT, SATELLITE, silent.local_addr().ok());
    upload_observation(&mut network, SATELLITE).await;
}

#[tokio::test]
async fn previous_address_is_tried_outside_the_plan() {
    let silent = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let mut network = create_network(SATELLITE, false);
    let satellite = start_unemulated(&network, SATELLITE, Ipv4Addr::LOCALHOST);
    for address in [satellite.link_address(), silent.local_addr().unwrap()] {
        network.operator.set_address(&get_name(SATELLITE), address.into()).unwrap();
    }
    let robot = start_unemulated(&network, ROBOT, Ipv4Addr::LOCALHOST);
    robot.handle().publish_operator_records(network.operator.list_records()).await.unwrap();
    wait_for_payload(&satellite, put_observation(robot.handle(), 1, 1000).await.unwrap().id).await;
}

#[tokio::test]
async fn beacons_are_answered_from_the_address_that_they_were_sent_to() {
    let network = create_network(STATIONS[0], false);
    let station = start_unemulated(&network, STATIONS[0], Ipv4Addr::UNSPECIFIED);
    let address = SocketAddr::from(([127, 0, 0, 2], station.link_address().port()));
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let probe = [&[0x0C, 2, 0, 0][..], &(START as u32).to_be_bytes(), &[0; 8]].concat();
    for beacon in [&[0x0C, 1, 0, 0][..], &probe] {
        socket.send_to(beacon, address).await.unwrap();
        let reply = tokio::time::timeout(TIMEOUT, socket.recv_from(&mut [0; 1500])).await;
        assert_eq!(reply.unwrap().unwrap(), (beacon.len(), address));
    }
}

#[tokio::test]
async fn robot_with_an_address_discovers_a_station_without_one() {
    let mut network = create_network(STATIONS[0], false);
    network.remove_address(STATIONS[0]);
    // The robot's own address is out of the station's reach.
    let silent = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    set_known_address(&network, STATIONS[0], ROBOT, silent.local_addr().ok());
    let dock_address = network.emulator.get_public_address(STATIONS[0]);
    network.edit_config(ROBOT, |config| config.link.discovery.addresses = vec![dock_address.into()]);
    upload_observation(&mut network, STATIONS[0]).await;
}

/// The clock is not accelerated, because the floors of the timers would then hide the published round trip.
#[tokio::test]
async fn handshake_does_not_jam_a_link_at_a_hundredth_of_its_published_rate() {
    let upload = async |is_half_duplex| {
        let contact = Contact { is_half_duplex, ..build_contact(ROBOT, SATELLITE, 0..DAY_S) };
        let mut network = Network::create(&NODES[..4], &[contact], 1.0);
        for (sender, receiver) in [(ROBOT, SATELLITE), (SATELLITE, ROBOT)] {
            network.emulator.override_link(sender, receiver, |link| link.rate_factor = 0.01);
        }
        let [robot, satellite] = start_pair(&network);
        let id = put_observation(robot.handle(), 1, 1000).await.unwrap().id;
        network.start_clock(&[]);
        wait_for_payload(&satellite, id).await;
        // The link carries 50 KB in 20 s.
        let wire_bytes = get_traffic(&network, ROBOT).wire_bytes;
        assert!(wire_bytes < 50_000, "wire_bytes {wire_bytes}, is_half_duplex {is_half_duplex}");
    };
    tokio::join!(upload(false), upload(true));
}

/// The pass starts after the clock. One from second 0 would be dialed earlier, and so open late by the set-up's duration.
async fn check_first_payload(rate_bps: f64) {
    let mut network = Network::create(&NODES[..4], &[build_contact(ROBOT, SATELLITE, 2..DAY_S)], 1.0);
    for (sender, receiver) in [(ROBOT, SATELLITE), (SATELLITE, ROBOT)] {
        network.emulator.override_link(sender, receiver, |link| link.rate_factor = rate_bps / 2e6);
    }
    let [robot, _satellite] = start_pair(&network);
    put_observation(robot.handle(), 1, 1000).await.unwrap();
    network.start_clock(&[]);
    tokio::time::sleep(std::time::Duration::from_secs(23)).await;
    let first_payload = NodeEvent::FirstPayloadReceived { peer: ROBOT };
    let is_timely = |(time_s, event): &(f64, NodeEvent)| *event == first_payload && *time_s < 21.7;
    assert!(network.read_events(SATELLITE).iter().any(is_timely), "no payload within 20 s");
}

/// The link carries 12 KB in 20 s, which the handshake and the first payload byte should fit.
#[tokio::test]
async fn payload_flows_on_a_link_at_4800_bps_that_is_published_at_2_mbps() {
    check_first_payload(4800.0).await;
}

/// A known issue. The link carries 9 KB in 20 s.
#[tokio::test]
#[should_panic(expected = "no payload within 20 s")]
async fn payload_flows_on_a_link_at_3600_bps_that_is_published_at_2_mbps() {
    check_first_payload(3600.0).await;
}

/// With a high published loss, each flight is sent twice, and the confirmation of the handshake waits behind the copies.
#[tokio::test]
async fn dialer_waits_for_the_confirmation_on_a_link_that_its_handshake_has_filled() {
    let contact = Contact { is_half_duplex: true, loss: 0.1, ..build_contact(ROBOT, SATELLITE, 0..DAY_S) };
    let mut network = Network::create(&NODES[..4], &[contact], 1.0);
    for (sender, receiver) in [(ROBOT, SATELLITE), (SATELLITE, ROBOT)] {
        network.emulator.override_link(sender, receiver, |link| (link.rate_factor, link.loss) = (0.015, Some(0.0)));
    }
    let [robot, satellite] = start_pair(&network);
    let id = put_observation(robot.handle(), 1, 1000).await.unwrap().id;
    network.start_clock(&[]);
    wait_for_payload(&satellite, id).await;
    assert_eq!(crate::transport::count_opened_links(&network, ROBOT), 1);
}

/// Returns the scenario second of the first `expected` event of `node` after `since_s`.
pub async fn wait_for_event(network: &Network, node: NodeId, since_s: f64, expected: NodeEvent) -> f64 {
    let find_event =
        || network.read_events(node).into_iter().find(|(time_s, event)| *time_s > since_s && *event == expected);
    wait_until(&format!("{node:?} logs {expected:?}"), async || find_event().is_some()).await;
    find_event().unwrap().0
}

/// Until a sender has measured the link, its uploads would fill the queue that the reply to a download's offer must pass.
#[tokio::test]
async fn upload_does_not_delay_the_first_download_on_a_link_far_below_its_published_rate() {
    let contacts = [build_contact(OTHER_ROBOT, SATELLITE, 0..DAY_S), build_contact(ROBOT, SATELLITE, 5..DAY_S)];
    let mut network = Network::create(&NODES, &contacts, 1.0);
    for (sender, receiver) in [(ROBOT, SATELLITE), (SATELLITE, ROBOT)] {
        network.emulator.override_link(sender, receiver, |link| link.rate_factor = 0.005);
    }
    let [robot, other_robot, _satellite] = [ROBOT, OTHER_ROBOT, SATELLITE].map(|node| network.start_node(node));
    for sender in [&robot, &other_robot] {
        put_observation(sender.handle(), 1, 300_000).await.unwrap();
    }
    declare_intent(robot.handle()).await;
    network.start_clock(&[]);
    for (node, peer) in [(SATELLITE, ROBOT), (ROBOT, SATELLITE)] {
        let delay_s = wait_for_event(&network, node, 0.0, NodeEvent::FirstPayloadReceived { peer }).await - 5.0;
        assert!(delay_s < 20.0, "delay_s {delay_s} at {node:?}");
    }
}

/// The gap is shorter than the idle timeout, so the connection of the first contact is still busy at the second.
#[tokio::test]
async fn link_of_the_previous_contact_does_not_starve_the_next_dial() {
    let build_slow =
        |period_s| Contact { rate_ab_bps: 9600, rate_ba_bps: 9600, ..build_contact(ROBOT, SATELLITE, period_s) };
    let mut network = Network::create(&NODES[..4], &[build_slow(0..20), build_slow(22..DAY_S)], 2.0);
    let [robot, _satellite] = start_pair(&network);
    for seed in 0..50 {
        put_observation(robot.handle(), seed, 3000).await.unwrap();
    }
    network.start_clock(&[]);
    let closed_s = wait_for_event(&network, ROBOT, 20.0, NodeEvent::LinkClosed { peer: SATELLITE }).await;
    let opened_s = wait_for_event(&network, ROBOT, 20.0, NodeEvent::LinkOpened { peer: SATELLITE }).await;
    // The handshake takes 2 s on this link.
    assert!(closed_s + 1.0 < opened_s, "the old link was open until closed_s {closed_s}, opened_s {opened_s}");
    let payload_s =
        wait_for_event(&network, SATELLITE, opened_s, NodeEvent::FirstPayloadReceived { peer: ROBOT }).await;
    assert!(payload_s < 42.0, "payload_s {payload_s}");
}

#[tokio::test]
async fn abandoned_dial_sends_nothing_more() {
    let mut network = Network::create(&NODES[..4], &[build_contact(ROBOT, SATELLITE, 1..DAY_S)], 2.0);
    let silent = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    set_known_address(&network, ROBOT, SATELLITE, silent.local_addr().ok());
    let _robot = network.start_node(ROBOT);
    network.start_clock(&[]);
    let (mut dial_ids, mut datagram) = (Vec::new(), [0; 1500]);
    while dial_ids.first() == dial_ids.last() {
        if tokio::time::timeout(TIMEOUT, silent.recv(&mut datagram)).await.unwrap().unwrap() >= 1200 {
            dial_ids.push(datagram[6..18].to_vec());
        }
    }
    // The dial, the two datagrams of its repetition, and the next dial.
    assert!(dial_ids.len() <= 4, "dial_ids {dial_ids:?}");
}

/// The answers to abandoned dials fill the queue, in which the answer to each further dial then waits.
#[tokio::test]
async fn abandoned_dials_do_not_jam_a_slow_link_for_good() {
    let mut network = Network::create(&NODES[..4], &[build_contact(ROBOT, SATELLITE, 0..DAY_S)], 20.0);
    network.emulator.override_link(SATELLITE, ROBOT, |link| link.rate_factor = 400.0 / 2e6);
    let [robot, satellite] = start_pair(&network);
    let id = put_observation(robot.handle(), 1, 1000).await.unwrap().id;
    network.start_clock(&[]);
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    network.emulator.override_link(SATELLITE, ROBOT, |link| link.rate_factor = 4800.0 / 2e6);
    wait_for_payload(&satellite, id).await;
}

/// An accelerated cluster scales this link down from 2 Mbit/s, and its control messages keep their sizes. The
/// captures of `source` lie outside the part of the valley that the opening demand has, so the satellite needs the whole demand.
#[tokio::test]
async fn download_starts_beside_an_upload_on_a_link_at_a_quarter_of_34_kbps() {
    let (nodes, source) = ([&NODES[..], &NODES[..1]].concat(), NodeId(5));
    let pass =
        Contact { rate_ab_bps: 34_000, rate_ba_bps: 34_000, loss: 0.02, ..build_contact(ROBOT, SATELLITE, 8..DAY_S) };
    let mut network = Network::create(&nodes, &[pass, build_contact(source, SATELLITE, 0..DAY_S)], 1.0);
    for (sender, receiver) in [(ROBOT, SATELLITE), (SATELLITE, ROBOT)] {
        network.emulator.override_link(sender, receiver, |link| (link.rate_factor, link.loss) = (0.25, Some(0.0)));
    }
    let [robot, other_robot, _satellite] = [ROBOT, source, SATELLITE].map(|node| network.start_node(node));
    put_observation(robot.handle(), 1, 30_000).await.unwrap();
    for seed in 0..5 {
        put_observation(other_robot.handle(), seed, 10_000).await.unwrap();
    }
    declare_intent(robot.handle()).await;
    network.start_clock(&[]);
    let delay_s = wait_for_event(&network, ROBOT, 0.0, NodeEvent::FirstPayloadReceived { peer: SATELLITE }).await - 8.0;
    assert!(delay_s < 20.0, "no download within 20 s: delay_s {delay_s}");
    let upload = NodeEvent::FirstPayloadReceived { peer: ROBOT };
    let delay_s = wait_for_event(&network, SATELLITE, 0.0, upload).await - 8.0;
    assert!(delay_s < 20.0, "no upload within 20 s: delay_s {delay_s}");
}
