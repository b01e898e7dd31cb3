//! Robots that have no address, and that no plan pairs. tests/test_discovery.py covers multicast.

use std::net::SocketAddr;
use std::time::Duration;

use cairn_model::fleet::NodeId;
use tokio::net::UdpSocket;

use crate::network::{Network, START, build_contact, declare_intent, put_observation};
use crate::transport::{DAY_S, wait_for_payload};
use crate::{NODES, OTHER_ROBOT, ROBOT, SATELLITE, TIMEOUT};

const PRESENCE: u8 = 1;
const PROBE: u8 = 2;
const ECHO: u8 = 3;

fn create_network() -> Network {
    let mut network = Network::create(&NODES, &[build_contact(ROBOT, OTHER_ROBOT, 5..DAY_S)], 10.0);
    network.operator.set_plan(&[build_contact(ROBOT, SATELLITE, 3000..3300)]).unwrap();
    network.remove_address(ROBOT);
    network.remove_address(OTHER_ROBOT);
    network
}

fn enable_discovery(network: &Network, node: NodeId, address: SocketAddr) {
    network.edit_config(node, |config| config.link.discovery.addresses = vec![address.into()]);
}

fn encode_beacon(code: u8, sender: NodeId, body: &[u8]) -> Vec<u8> {
    [&[0x0C, code], &sender.0.to_be_bytes(), body].concat()
}

async fn receive_datagram(socket: &UdpSocket) -> Vec<u8> {
    let mut datagram = Vec::with_capacity(1500);
    tokio::time::timeout(TIMEOUT, socket.recv_buf(&mut datagram)).await.unwrap().unwrap();
    datagram
}

#[tokio::test]
async fn robots_find_each_other_whichever_of_them_probes() {
    for (prober, other) in [(ROBOT, OTHER_ROBOT), (OTHER_ROBOT, ROBOT)] {
        let mut network = create_network();
        enable_discovery(&network, prober, network.emulator.get_public_address(other));
        enable_discovery(&network, other, network.emulator.get_public_address(SATELLITE));
        let [scout, rover] = [ROBOT, OTHER_ROBOT].map(|node| network.start_node(node));
        let id = put_observation(scout.handle(), 1, 100_000).await.unwrap().id;
        declare_intent(rover.handle()).await;
        network.start_clock(&[]);
        wait_for_payload(&rover, id).await;
    }
}

#[tokio::test]
async fn address_is_dialed_only_after_it_echoes_its_own_cookie() {
    let network = create_network();
    enable_discovery(&network, ROBOT, network.emulator.get_public_address(SATELLITE));
    let robot = network.start_node(ROBOT);
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    socket.connect(robot.link_address()).await.unwrap();

    let guessed_challenge = [&(START as u32).to_be_bytes()[..], &[0; 8]].concat();
    socket.send(&encode_beacon(ECHO, OTHER_ROBOT, &guessed_challenge)).await.unwrap();
    let probe = receive_datagram(&socket).await;
    assert_eq!(probe, encode_beacon(PROBE, ROBOT, &probe[4..16]));

    socket.send(&encode_beacon(ECHO, OTHER_ROBOT, &probe[4..])).await.unwrap();
    assert!(receive_datagram(&socket).await.len() >= 1200);
}

#[tokio::test]
async fn dialer_ignores_probes_of_another_fleet_and_all_probes_without_discovery() {
    for (is_enabled, fleet_tag) in [(true, START as u32 + 1), (false, START as u32)] {
        let network = create_network();
        if is_enabled {
            enable_discovery(&network, ROBOT, network.emulator.get_public_address(SATELLITE));
        }
        let robot = network.start_node(ROBOT);
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let challenge = [&fleet_tag.to_be_bytes()[..], &[0; 8]].concat();
        for datagram in [encode_beacon(PROBE, OTHER_ROBOT, &challenge), encode_beacon(PRESENCE, OTHER_ROBOT, &[])] {
            socket.send_to(&datagram, robot.link_address()).await.unwrap();
        }
        assert!(tokio::time::timeout(Duration::from_millis(500), socket.recv(&mut [0; 1500])).await.is_err());
    }
}
