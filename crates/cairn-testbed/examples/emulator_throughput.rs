//! Measures the link emulator alone: many robots and one satellite fill their links in both directions.
//!
//! `cargo run --release -p cairn-testbed --example emulator_throughput -- LINK_COUNT SPEED BURST_PACKET_COUNT`

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use cairn_model::fleet::NodeId;
use cairn_model::plan::Contact;
use cairn_testbed::emulator::{Emulator, HEADER_BYTES, MTU_BYTES, ScenarioClock};
use quinn_udp::{Transmit, UdpSocketState};

const RATE_BPS: u64 = 2_000_000;
const DURATION: Duration = Duration::from_secs(5);
const SENDER_THREAD_COUNT: usize = 8;

fn main() -> Result<()> {
    let [link_count, speed, burst_packet_count] = &std::env::args().skip(1).collect::<Vec<_>>()[..] else {
        bail!("expected the arguments LINK_COUNT SPEED BURST_PACKET_COUNT")
    };
    let (link_count, speed, burst_packet_count): (u16, f64, usize) =
        (link_count.parse()?, speed.parse()?, burst_packet_count.parse()?);
    let contacts: Vec<_> = (1..=link_count)
        .map(|robot| Contact {
            start_at: 0,
            end_at: i64::MAX,
            node_a: NodeId(0),
            node_b: NodeId(robot),
            rate_ab_bps: RATE_BPS,
            rate_ba_bps: RATE_BPS,
            is_half_duplex: false,
            delay_ms: 8.0,
            loss: 0.0,
        })
        .collect();
    let emulator = Emulator::bind(contacts.len() + 1, &contacts, 1.0, 1)?;
    let bind_socket = |node| UdpSocket::bind(emulator.get_private_address(NodeId(node)));
    let sockets = (0..=link_count).map(bind_socket).collect::<Result<Vec<_>, _>>()?;
    let socket_state = UdpSocketState::new((&sockets[0]).into())?;
    let directions: Vec<_> = contacts.iter().flat_map(|c| [(c.node_a, c.node_b), (c.node_b, c.node_a)]).collect();
    let segment_bytes = MTU_BYTES - HEADER_BYTES;
    let contents = &vec![0; segment_bytes * burst_packet_count];
    let period = Duration::from_secs_f64((8 * MTU_BYTES * burst_packet_count) as f64 / RATE_BPS as f64 / speed);

    emulator.start_clock(ScenarioClock::start_now(0, speed));
    let start = Instant::now();
    let fill_directions = |directions: &[(NodeId, NodeId)]| {
        for burst_index in (1..).take_while(|_| start.elapsed() < DURATION) {
            for (sender, receiver) in directions {
                let (destination, segment_size) = (emulator.get_public_address(*receiver), Some(segment_bytes));
                let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
                socket_state.try_send((&sockets[sender.index()]).into(), &transmit).expect("loopback send failed");
            }
            std::thread::sleep((period * burst_index).saturating_sub(start.elapsed()));
        }
    };
    std::thread::scope(|scope| {
        for shard in directions.chunks(directions.len().div_ceil(SENDER_THREAD_COUNT)) {
            scope.spawn(|| fill_directions(shard));
        }
    });
    let fidelity = emulator.measure_fidelity()?;
    let packets_per_s = fidelity.packet_count as f64 / start.elapsed().as_secs_f64();
    let forwarded_mbps = packets_per_s * 8.0 * MTU_BYTES as f64 / 2e6;
    let capacity_mbps = f64::from(link_count) * speed * RATE_BPS as f64 / 1e6;
    println!("{forwarded_mbps:.0} of {capacity_mbps:.0} Mbit/s each way, {packets_per_s:.0} packets/s, {fidelity:.2?}");
    Ok(())
}
