//! A fast link recovers quickly from the loss of particular packets, which at a high random loss are lost now and then.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use cairn_node::event_log::NodeEvent;
use tokio::net::UdpSocket;

use crate::dialing::wait_for_event;
use crate::network::{Network, build_contact, get_name, put_observation};
use crate::transport::{DAY_S, start_pair, wait_for_payload};
use crate::{NODES, ROBOT, SATELLITE, TIMEOUT};

const LONG_HEADER_BIT: u8 = 0x80;
const MAX_BEACON_BYTES: usize = 16;

struct Datagram<'a> {
    is_uplink: bool,
    bytes: &'a [u8],
}

impl Datagram<'_> {
    fn is_handshake(&self) -> bool {
        self.bytes[0] & LONG_HEADER_BIT != 0
    }

    /// Returns the first connection id, if this is the first datagram of a dial or its repeat.
    fn find_dial_id(&self) -> Option<Vec<u8>> {
        (self.is_uplink && self.is_handshake() && self.bytes[5] == 12).then(|| self.bytes[6..18].to_vec())
    }
}

/// Carries the robot's traffic with the satellite, in place of the emulator.
struct Proxy {
    socket: UdpSocket,
    robot_address: SocketAddr,
    satellite_address: SocketAddr,
}

impl Proxy {
    async fn create(speed: f64) -> (Network, Self) {
        let network = Network::create(&NODES[..4], &[build_contact(ROBOT, SATELLITE, 1..DAY_S)], speed);
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        for (node, peer) in [(ROBOT, SATELLITE), (SATELLITE, ROBOT)] {
            network.edit_config(node, |config| {
                config.emulation.as_mut().unwrap().peers.insert(get_name(peer), socket.local_addr().unwrap());
            });
        }
        let [robot_address, satellite_address] =
            [ROBOT, SATELLITE].map(|node| network.emulator.get_private_address(node));
        (network, Self { socket, robot_address, satellite_address })
    }

    /// Forwards each datagram for which `decide` returns true, until it returns `None`.
    async fn forward_datagrams(&self, mut decide: impl FnMut(&Datagram) -> Option<bool>) {
        let (mut buffer, deadline) = ([0; 1500], tokio::time::Instant::now() + TIMEOUT);
        loop {
            let reception = tokio::time::timeout_at(deadline, self.socket.recv_from(&mut buffer)).await;
            let (length, source) = reception.expect("the expected datagram was not sent").unwrap();
            let datagram = Datagram { is_uplink: source == self.robot_address, bytes: &buffer[..length] };
            let Some(is_forwarded) = decide(&datagram) else { return };
            if is_forwarded {
                let destination = if datagram.is_uplink { self.satellite_address } else { self.robot_address };
                self.socket.send_to(datagram.bytes, destination).await.unwrap();
            }
        }
    }
}

/// A dial for a full queue has three datagrams, and so has a long one, which is every fourth.
#[tokio::test]
async fn dials_stay_short_while_only_the_downlink_works() {
    let (mut network, proxy) = Proxy::create(4.0).await;
    let _daemons = start_pair(&network);
    network.start_clock(&[]);
    let mut dial_ids = Vec::new();
    let record_dial = |datagram: &Datagram| {
        dial_ids.extend(datagram.find_dial_id());
        (dial_ids.chunk_by(PartialEq::eq).count() <= 10).then_some(!datagram.is_uplink)
    };
    proxy.forward_datagrams(record_dial).await;
    let datagram_counts: Vec<_> = dial_ids.chunk_by(PartialEq::eq).map(<[_]>::len).collect();
    assert!(datagram_counts[6..10].iter().any(|count| *count > 3), "datagram_counts {datagram_counts:?}");
}

/// The satellite acknowledges the repeats of the dial, and would repeat its answer only after the dial's 6.6 s.
#[tokio::test]
async fn dial_whose_answer_is_lost_is_replaced_before_its_timeout() {
    let (mut network, proxy) = Proxy::create(1.0).await;
    let _daemons = start_pair(&network);
    network.start_clock(&[]);
    let mut first_dial = None;
    let drop_answers = |datagram: &Datagram| {
        let is_answer = !datagram.is_uplink && datagram.bytes.len() >= 1200;
        let Some(id) = datagram.find_dial_id() else { return Some(!is_answer) };
        (first_dial.get_or_insert((id.clone(), Instant::now())).0 == id).then_some(true)
    };
    proxy.forward_datagrams(drop_answers).await;
    let duration = first_dial.unwrap().1.elapsed();
    assert!(duration < Duration::from_secs(6), "the first dial lasted {duration:?}");
}

/// Never returns while this thread runs at least every 500 ms.
async fn wait_for_host_stall() {
    loop {
        let started_at = Instant::now();
        tokio::time::sleep(Duration::from_millis(50)).await;
        if started_at.elapsed() > Duration::from_millis(500) {
            return;
        }
    }
}

/// From 2 s into an outage until the idle timeout, a doubling timeout sends one pair of probes, and a fixed one about 20.
#[tokio::test]
async fn unacknowledged_data_is_probed_without_back_off() {
    for _ in 0..10 {
        if let Some(late_count) = count_late_probes().await {
            return assert!(late_count >= 8, "late_count {late_count}");
        }
    }
    panic!("the host stalled during each of 10 outages");
}

/// Returns `None` if the host stalled during the outage, which suppresses probes and makes early ones seem late.
async fn count_late_probes() -> Option<usize> {
    let (mut network, proxy) = Proxy::create(1.0).await;
    let [robot, satellite] = start_pair(&network);
    let id = put_observation(robot.handle(), 1, 1000).await.unwrap().id;
    network.start_clock(&[]);
    tokio::select! {
        () = proxy.forward_datagrams(|_| Some(true)) => {}
        () = wait_for_payload(&satellite, id) => {}
    }
    put_observation(robot.handle(), 2, 1000).await.unwrap();
    let mut send_times: Vec<Instant> = Vec::new();
    let drop_all = |datagram: &Datagram| {
        if datagram.is_uplink && datagram.bytes.len() > MAX_BEACON_BYTES {
            send_times.push(Instant::now());
        }
        datagram.find_dial_id().is_none().then_some(false)
    };
    tokio::select! {
        biased;
        () = wait_for_host_stall() => return None,
        () = proxy.forward_datagrams(drop_all) => {}
    }
    let is_late = |time: &&Instant| **time > send_times[0] + Duration::from_secs(2);
    Some(send_times.iter().filter(is_late).count())
}

/// A known issue. On a link that carries 160 datagrams a second, the robot's dials of the first 20 s have about 25.
#[tokio::test]
#[should_panic(expected = "no payload within 20 s")]
async fn payload_flows_within_20_seconds_although_40_datagrams_of_dials_are_lost() {
    let (mut network, proxy) = Proxy::create(4.0).await;
    let [robot, satellite] = start_pair(&network);
    let id = put_observation(robot.handle(), 1, 1000).await.unwrap().id;
    network.start_clock(&[]);
    let mut dial_count = 0;
    let drop_dials = |datagram: &Datagram| {
        dial_count += u32::from(datagram.find_dial_id().is_some());
        // The satellite dials too, once it has heard the robot for 5 s.
        Some(!datagram.is_handshake() || dial_count > 40)
    };
    tokio::select! {
        () = proxy.forward_datagrams(drop_dials) => {}
        () = wait_for_payload(&satellite, id) => {}
    }
    let payload_s = wait_for_event(&network, SATELLITE, 0.0, NodeEvent::FirstPayloadReceived { peer: ROBOT }).await;
    assert!(payload_s < 21.0, "no payload within 20 s");
}
