//! The emulator's threads.
//!
//! Ingress threads each own some nodes' sockets, and ask the link model when each packet arrives. Egress threads each
//! own some directions, and send packets when they are due. Sending costs the most, and this split spreads it over
//! all egress threads even when every link ends at one satellite.

use std::collections::BTreeMap;
use std::io::IoSliceMut;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{Receiver, Sender};
use std::time::Duration;

use bytes::Bytes;
use cairn_model::fleet::NodeId;
use cairn_node::emulation::to_group_address;
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit};

use super::group::transmit_to_group;
use super::tunnel::{Flow, decode_datagram, encode_header};
use super::{Fidelity, ScenarioClock, Shared};

/// The egress threads' period while packets are in flight, which bounds the lag on an idle machine.
const EGRESS_PERIOD: Duration = Duration::from_micros(500);
const STOP_POLL_PERIOD: Duration = Duration::from_millis(50);
const MAX_DATAGRAM_BYTES: usize = 65_507;

pub(super) struct Packet {
    arrival_s: f64,
    flow: Flow,
    bytes: Bytes,
}

pub(super) fn run_ingress(shared: &Shared, mut poll: mio::Poll, egress_queues: &[Sender<Vec<Packet>>]) {
    let mut events = mio::Events::with_capacity(1024);
    let mut storage = vec![0; BATCH_SIZE * MAX_DATAGRAM_BYTES];
    let mut buffers: Vec<_> = storage.chunks_mut(MAX_DATAGRAM_BYTES).map(IoSliceMut::new).collect();
    let mut metadata = [RecvMeta::default(); BATCH_SIZE];
    let mut batches: Vec<Vec<Packet>> = egress_queues.iter().map(|_| Vec::new()).collect();
    // Events are edge-triggered, so a socket stays here until it is drained. One read each per round is fair.
    let mut readable: Vec<usize> = Vec::new();
    while !shared.is_stopping.load(Ordering::Relaxed) {
        let timeout = if readable.is_empty() { STOP_POLL_PERIOD } else { Duration::ZERO };
        if poll.poll(&mut events, Some(timeout)).is_ok() {
            readable.extend(events.iter().map(|event| event.token().0));
            readable.sort_unstable();
            readable.dedup();
        }
        readable.retain(|&port_index| {
            let port = shared.ports[port_index].read();
            let message_count = port.state.recv((&port.socket).into(), &mut buffers, &mut metadata).unwrap_or(0);
            for (buffer, message) in buffers.iter().zip(&metadata).take(message_count) {
                shape_message(shared, port_index, message, &buffer[..message.len], &mut batches);
            }
            message_count == BATCH_SIZE
        });
        for (queue, batch) in egress_queues.iter().zip(&mut batches).filter(|(_, batch)| !batch.is_empty()) {
            // This fails only while the emulator stops.
            let _ = queue.send(std::mem::take(batch));
        }
    }
}

/// Passes the datagrams of one coalesced message through the link model, and adds those that arrive to `batches`.
fn shape_message(shared: &Shared, port_index: usize, message: &RecvMeta, bytes: &[u8], batches: &mut [Vec<Packet>]) {
    let Some(clock) = shared.clock.get() else { return };
    // With the kernel's timestamp, a delay of this thread shows as lag and not as a burst that overflows the queue.
    let now_s = message.timestamp.map_or_else(|| clock.get_elapsed_s(), |timestamp| clock.get_arrival_s(timestamp));
    let bytes = Bytes::copy_from_slice(bytes);
    let mut push_packet = |flow @ Flow { sender, receiver, .. }: Flow, arrival_s, bytes| {
        let index = (sender.index() + receiver.index() + usize::from(sender > receiver)) % batches.len();
        batches[index].push(Packet { arrival_s, flow, bytes });
    };
    let satellite = shared.group_senders.get(&message.addr).filter(|satellite| satellite.index() == port_index);
    for datagram in bytes.chunks(message.stride.max(1)) {
        if let Some(&sender) = satellite {
            transmit_to_group(
                shared,
                clock,
                now_s,
                sender,
                &bytes.slice_ref(datagram),
                |receiver, arrival_s, bytes| {
                    push_packet(Flow { sender, receiver, is_to_group: true }, arrival_s, bytes);
                },
            );
            continue;
        }
        let Some((flow, datagram)) = parse_datagram(shared, port_index, message, datagram) else { continue };
        let Flow { sender, receiver, .. } = flow;
        let Some(mut link) = shared.lock_link(sender, receiver) else { continue };
        let is_shaped_here = shared.hosts.is_local(link.get_shaping_node(sender, receiver));
        let arrival_s =
            if is_shaped_here { link.transmit_packet(clock, now_s, sender, datagram.len()) } else { Some(now_s) };
        arrival_s.into_iter().for_each(|arrival_s| push_packet(flow, arrival_s, bytes.slice_ref(datagram)));
    }
}

/// Returns the flow and the content, unless the datagram comes from an address that may not send it.
fn parse_datagram<'a>(
    shared: &Shared,
    port_index: usize,
    message: &RecvMeta,
    datagram: &'a [u8],
) -> Option<(Flow, &'a [u8])> {
    if port_index < shared.node_count {
        let (sender, receiver) = (*shared.senders.get(&message.addr)?, NodeId(port_index as u16));
        return Some((Flow { sender, receiver, is_to_group: false }, datagram));
    }
    decode_datagram(datagram).filter(|(flow, _)| {
        shared.hosts.get_address(flow.sender) == message.addr && shared.hosts.is_local(flow.receiver)
    })
}

pub(super) fn run_egress(shared: &Shared, queue: &Receiver<Vec<Packet>>) {
    // Keyed by arrival time in nanoseconds and then by order of receipt, so that only a change of delay reorders a direction.
    let mut in_flight = BTreeMap::new();
    let mut sequence = 0u64;
    let (mut due, mut contents) = (Vec::<Packet>::new(), Vec::new());
    while !shared.is_stopping.load(Ordering::Relaxed) {
        let first_batch = if in_flight.is_empty() {
            queue.recv().ok()
        } else {
            std::thread::sleep(EGRESS_PERIOD);
            None
        };
        for packet in first_batch.into_iter().chain(queue.try_iter()).flatten() {
            sequence += 1;
            in_flight.insert(((packet.arrival_s * 1e9) as i64, sequence), packet);
        }
        let Some(clock) = shared.clock.get() else { continue };
        let now_s = clock.get_elapsed_s();
        while let Some(entry) = in_flight.first_entry().filter(|entry| entry.get().arrival_s <= now_s) {
            due.push(entry.remove());
        }
        if !due.is_empty() {
            let fidelity = send_packets(shared, clock, &mut due, &mut contents);
            *shared.fidelity.lock() += fidelity;
            due.clear();
        }
    }
}

/// Sends each run of equally long packets of one direction with one system call.
fn send_packets(shared: &Shared, clock: &ScenarioClock, packets: &mut [Packet], contents: &mut Vec<u8>) -> Fidelity {
    let mut fidelity = Fidelity::default();
    packets.sort_by_key(|packet| packet.flow);
    let get_run_key = |packet: &Packet| (packet.flow, packet.bytes.len());
    for run in packets.chunk_by(|left, right| get_run_key(left) == get_run_key(right)) {
        let (flow @ Flow { sender, receiver, is_to_group }, datagram_bytes) = get_run_key(&run[0]);
        let (port_index, destination, header) = if shared.hosts.is_local(receiver) {
            let address = shared.ports[receiver.index()].read().private_address;
            (sender.index(), if is_to_group { to_group_address(address) } else { address }, &[][..])
        } else {
            (shared.node_count, shared.hosts.get_address(receiver), &encode_header(flow)[..])
        };
        let port = shared.ports[port_index].read();
        let segment_bytes = header.len() + datagram_bytes;
        for segments in run.chunks(port.state.max_gso_segments().min(MAX_DATAGRAM_BYTES / segment_bytes)) {
            contents.clear();
            segments
                .iter()
                .flat_map(|packet| [header, &packet.bytes])
                .for_each(|part| contents.extend_from_slice(part));
            let transmit =
                Transmit { destination, ecn: None, contents, segment_size: Some(segment_bytes), src_ip: None };
            if port.state.try_send((&port.socket).into(), &transmit).is_err() {
                fidelity.unplanned_drop_count += segments.len() as u64;
            }
            let now_s = clock.get_elapsed_s();
            segments.iter().for_each(|packet| fidelity.record_packet((now_s - packet.arrival_s) * 1e3));
        }
    }
    fidelity
}
