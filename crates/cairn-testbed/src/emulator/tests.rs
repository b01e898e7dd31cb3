//! Tests through real sockets. They assert only lower bounds on delays, which a busy machine cannot break.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use super::*;

pub const A: NodeId = NodeId(0);
pub const B: NodeId = NodeId(1);
const C: NodeId = NodeId(2);
pub const CONTACT: Contact = Contact {
    start_at: 0,
    end_at: 600_000,
    node_a: A,
    node_b: B,
    rate_ab_bps: 8_000_000,
    rate_ba_bps: 4_000_000,
    is_half_duplex: false,
    delay_ms: 10.0,
    loss: 0.0,
};

struct Network {
    emulator: Emulator,
    sockets: [UdpSocket; 3],
}

impl Network {
    fn start(contacts: &[Contact]) -> Self {
        let emulator = Emulator::bind(3, contacts, 1.0, 1).unwrap();
        let sockets = [A, B, C].map(|node| UdpSocket::bind(emulator.get_private_address(node)).unwrap());
        emulator.start_clock(ScenarioClock::start_now(0, 1.0));
        Self { emulator, sockets }
    }

    fn send_datagram(&self, sender: NodeId, receiver: NodeId, bytes: &[u8]) {
        self.sockets[sender.index()].send_to(bytes, self.emulator.get_public_address(receiver)).unwrap();
    }

    fn receive_datagram(&self, receiver: NodeId, timeout_ms: u64) -> io::Result<(Vec<u8>, SocketAddr)> {
        let (socket, mut buffer) = (&self.sockets[receiver.index()], [0; 2000]);
        socket.set_read_timeout(Some(Duration::from_millis(timeout_ms)))?;
        socket.recv_from(&mut buffer).map(|(length, source)| (buffer[..length].to_vec(), source))
    }
}

#[test]
fn datagrams_arrive_intact_in_order_and_no_faster_than_the_link() {
    let network = Network::start(&[CONTACT]);
    let datagrams: Vec<_> = (0..60).map(|index| vec![index; if index % 3 == 0 { 472 } else { 1222 }]).collect();
    let start = Instant::now();
    datagrams.iter().for_each(|datagram| network.send_datagram(A, B, datagram));
    for expected in datagrams {
        assert_eq!(network.receive_datagram(B, 10_000).unwrap(), (expected, network.emulator.get_public_address(A)));
    }
    assert!(start.elapsed() >= Duration::from_millis(70), "elapsed {:?}", start.elapsed());
    let wire_bytes: Vec<_> = network.emulator.list_traffic().iter().map(|row| (row.1, row.2.wire_bytes)).collect();
    assert_eq!(wire_bytes, [(A, 60_000), (B, 0)]);
    let fidelity = network.emulator.measure_fidelity().unwrap();
    assert!(fidelity.packet_count <= 60 && fidelity.unplanned_drop_count == 0, "{fidelity:?}");
}

#[test]
fn closed_links_and_unknown_senders_get_silence() {
    let network = Network::start(&[CONTACT, Contact { start_at: 300_000, node_b: C, ..CONTACT }]);
    network.emulator.override_link(B, A, |link| link.rate_factor = 0.0);
    let unknown_sender = UdpSocket::bind("127.0.0.1:0").unwrap();
    unknown_sender.send_to(b"unknown sender", network.emulator.get_public_address(B)).unwrap();
    for (sender, receiver) in [(A, C), (C, B), (B, A), (A, B)] {
        network.send_datagram(sender, receiver, &[sender.0 as u8]);
    }
    assert_eq!(network.receive_datagram(B, 10_000).unwrap().0, [0]);
    for node in [A, B, C] {
        assert_eq!(network.receive_datagram(node, 50).unwrap_err().kind(), io::ErrorKind::WouldBlock);
    }
}

/// Even node indexes are on the satellite's host, and odd ones on another.
#[test]
fn datagram_to_a_group_costs_the_beam_once_and_reaches_each_robot_by_itself() {
    let robots = [1, 2, 3, 4, 5].map(NodeId);
    let mut contacts = robots.map(|node_b| Contact { node_b, ..CONTACT });
    (contacts[2].loss, contacts[4].start_at) = (0.5, 300_000);
    let find_beam = |sender, _| (sender == A).then_some(Beam { down_bps: 8_000_000, is_multicast: true });
    // Each reserves its port number, as in `Port::private_address`.
    let reservations = [0, 1].map(|_| Port::bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap());
    let addresses = Vec::from_iter(reservations.iter().map(|port| port.private_address));
    let clock = ScenarioClock::start_now(0, 1.0);
    let emulators = [0, 1].map(|own_index| {
        let hosts = HostList { addresses: addresses.clone(), own_index };
        let emulator = Emulator::bind_host(hosts, 6, &contacts, find_beam, 1.0, 1).unwrap();
        emulator.start_clock(clock);
        emulator
    });
    emulators[0].override_link(A, robots[3], |link| link.rate_factor = 0.25);
    let bind_group_socket = |node: NodeId| {
        UdpSocket::bind(to_group_address(emulators[node.index() % 2].get_private_address(node))).unwrap()
    };
    let (satellite, sockets) = (bind_group_socket(A), robots.map(bind_group_socket));
    for _ in 0..100 {
        satellite.send_to(&[7; 72], emulators[0].get_public_address(A)).unwrap();
    }
    let counts = std::iter::zip(&sockets, [100, 100, 0, 0, 0]).map(|(socket, expected_count)| {
        let is_received = |index: &usize| {
            socket
                .set_read_timeout(Some(Duration::from_millis(if *index < expected_count { 10_000 } else { 300 })))
                .unwrap();
            socket.recv(&mut [0; 100]).is_ok_and(|length| length == 72)
        };
        (0..).take_while(is_received).count()
    });
    let counts = Vec::from_iter(counts);
    assert!(matches!(counts[..], [100, 100, 35..=65, 12..=38, 0]), "{counts:?}");
    assert_eq!(emulators[0].list_beam_traffic()[0].1.wire_bytes, 10_000);
}

#[test]
fn a_full_receive_buffer_is_counted() {
    let port = Port::bind(([127, 0, 0, 1], 0).into()).unwrap();
    port.state.set_recv_buffer_size((&port.socket).into(), 4096).unwrap();
    let sender = UdpSocket::bind(port.private_address).unwrap();
    assert_eq!(port.read_drop_count().unwrap(), 0);
    for _ in 0..100 {
        sender.send_to(&[0; 1000], port.public_address).unwrap();
    }
    assert!((50..100).contains(&port.read_drop_count().unwrap()));
}

#[test]
fn lag_and_unplanned_drops_beyond_their_bounds_invalidate_a_run() {
    let mut fidelity = Fidelity::default();
    (0..1000).for_each(|index| fidelity.record_packet(if index < 10 { 101.0 } else { 1.0 }));
    assert!((fidelity.mean_lag_ms - 2.0).abs() < 1e-9);
    assert_eq!(Fidelity { unplanned_drop_count: 5, ..fidelity }.find_violation(), None);
    assert!(Fidelity { unplanned_drop_count: 6, ..fidelity }.find_violation().unwrap().contains("drop_count 6"));
    fidelity.record_packet(101.0);
    assert!(fidelity.find_violation().unwrap().contains("late_packet_count 11"));
}
