//! An unprivileged UDP link emulator.
//!
//! Each node listens on a private loopback address, and its peers know it only by a public one, which the emulator
//! owns. A datagram from A's private address to B's public address crosses the model of their link, and reaches B's
//! private address from A's public one. Nodes see an ordinary network that is silent outside contacts.
//! A satellite's datagram to its own public address goes to its multicast group: see [`group`].
//!
//! On several hosts, each has an emulator, and a datagram for another host's node goes through that host's emulator.
//! The sender's host applies the link model, except that one host does so for both directions of a half-duplex link.
//!
//! Private addresses are on `127.0.0.2`, and public ones on `127.0.0.1`. The MTU is 1,500 bytes, of which 28 are
//! headers. Packets in flight when a contact ends are lost, and nothing tells the sender. A beam has one queue for all
//! its robots, and also carries the packets that a failed link then drops.
//!
//! A run is invalid if over 1% of packets arrive more than 100 real ms after their modelled time, or if socket buffers
//! and failed sends drop over 0.5%. `report.json` has these counts under `emulator`.

mod beam;
mod clock;
mod fidelity;
mod group;
mod link;
mod port;
mod queue;
mod relay;
#[cfg(test)]
mod tests;
mod tunnel;

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::{self, JoinHandle};

use cairn_model::fleet::NodeId;
use cairn_model::plan::{Beam, Contact};
use cairn_node::emulation::to_group_address;
use parking_lot::{Mutex, MutexGuard, RwLock};
use rustc_hash::FxHashMap;

use beam::BeamChannel;
pub use clock::ScenarioClock;
pub use fidelity::{Fidelity, MAX_LAG_MS, MAX_LATE_SHARE, MAX_UNPLANNED_DROP_SHARE};
pub use group::GroupOverride;
use link::Link;
pub use link::{HEADER_BYTES, LinkOverride, MTU_BYTES, Traffic};
use port::Port;
pub use tunnel::{HostList, get_host_index};

const MAX_SHARD_COUNT: usize = 8;

struct Shared {
    /// By node index, followed by the tunnel's if there are several hosts.
    ports: Vec<RwLock<Port>>,
    node_count: usize,
    hosts: HostList,
    senders: FxHashMap<SocketAddr, NodeId>,
    /// The local satellites whose beams can multicast, by the address of their multicast socket.
    group_senders: FxHashMap<SocketAddr, NodeId>,
    /// By satellite: the robots with which it has contacts on such a beam.
    group_receivers: FxHashMap<NodeId, Vec<NodeId>>,
    links: FxHashMap<(NodeId, NodeId), Mutex<Link>>,
    /// By satellite. A thread that locks both a link and a beam locks the link first.
    beams: BTreeMap<NodeId, Arc<Mutex<BeamChannel>>>,
    clock: OnceLock<ScenarioClock>,
    fidelity: Mutex<Fidelity>,
    is_stopping: AtomicBool,
}

fn get_pair_key(node: NodeId, peer: NodeId) -> (NodeId, NodeId) {
    (node.min(peer), node.max(peer))
}

impl Shared {
    fn lock_link(&self, node: NodeId, peer: NodeId) -> Option<MutexGuard<'_, Link>> {
        self.links.get(&get_pair_key(node, peer)).map(Mutex::lock)
    }
}

/// Forwards datagrams on its own threads until it is dropped.
pub struct Emulator {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
    /// By ingress thread.
    registries: Vec<mio::Registry>,
    /// Kept open after [`Self::rebind_node`], because each reserves a private address.
    replaced_ports: Mutex<Vec<Port>>,
}

impl Emulator {
    /// Binds one socket per node. Every link is closed until [`Self::start_clock`]. `contacts` have their published
    /// rates, which the emulator multiplies by `payload_scale` and the clock's speed; `seed` decides random loss.
    pub fn bind(node_count: usize, contacts: &[Contact], payload_scale: f64, seed: u64) -> io::Result<Self> {
        Self::bind_host(HostList::default(), node_count, contacts, |_, _| None, payload_scale, seed)
    }

    /// As [`Self::bind`], for one of `hosts`. `find_beam` returns the beam from a sender to a receiver, if one carries that.
    pub fn bind_host(
        hosts: HostList,
        node_count: usize,
        contacts: &[Contact],
        find_beam: impl Fn(NodeId, NodeId) -> Option<Beam>,
        payload_scale: f64,
        seed: u64,
    ) -> io::Result<Self> {
        let addresses = std::iter::repeat_n((Ipv4Addr::LOCALHOST, 0).into(), node_count);
        let ports = addresses.chain(hosts.get_listen_address()).map(Port::bind).collect::<io::Result<Vec<_>>>()?;
        let mut schedules = FxHashMap::<_, Vec<_>>::default();
        for (index, contact) in contacts.iter().enumerate() {
            schedules.entry(get_pair_key(contact.node_a, contact.node_b)).or_default().push((index, *contact));
        }
        let (mut beams, mut group_receivers) = (BTreeMap::new(), FxHashMap::<_, Vec<_>>::default());
        let create_link = |((low, high), schedule)| {
            let mut link = Link::new(schedule, payload_scale, seed);
            link.beam = [(low, high), (high, low)].into_iter().find_map(|(sender, receiver)| {
                let beam = find_beam(sender, receiver)?;
                if beam.is_multicast && hosts.is_local(sender) {
                    group_receivers.entry(sender).or_default().push(receiver);
                }
                let channel = BeamChannel::new(beam, payload_scale);
                Some((sender, beams.entry(sender).or_insert(Arc::new(Mutex::new(channel))).clone()))
            });
            ((low, high), Mutex::new(link))
        };
        let links = schedules.into_iter().map(create_link).collect();
        let local_nodes = (0..node_count as u16).map(NodeId).filter(|node| hosts.is_local(*node));
        let get_group_address = |node: NodeId| to_group_address(ports[node.index()].private_address);
        let shared = Arc::new(Shared {
            group_senders: group_receivers.keys().map(|node| (get_group_address(*node), *node)).collect(),
            group_receivers,
            senders: local_nodes.map(|node| (ports[node.index()].private_address, node)).collect(),
            ports: ports.into_iter().map(RwLock::new).collect(),
            node_count,
            hosts,
            links,
            beams,
            clock: OnceLock::new(),
            fidelity: Mutex::default(),
            is_stopping: AtomicBool::new(false),
        });
        let mut emulator =
            Self { shared, threads: Vec::new(), registries: Vec::new(), replaced_ports: Mutex::default() };

        let shard_count = (thread::available_parallelism()?.get() / 4).min(node_count).clamp(1, MAX_SHARD_COUNT);
        let (egress_queues, receivers): (Vec<_>, Vec<_>) = (0..shard_count).map(|_| mpsc::channel()).unzip();
        for (shard_index, receiver) in receivers.into_iter().enumerate() {
            let poll = mio::Poll::new()?;
            for (index, port) in emulator.shared.ports.iter().enumerate().skip(shard_index).step_by(shard_count) {
                port.read().register(poll.registry(), index)?;
            }
            emulator.registries.push(poll.registry().try_clone()?);
            let queues = egress_queues.clone();
            emulator.spawn_thread("link-ingress", move |shared| relay::run_ingress(shared, poll, &queues))?;
            emulator.spawn_thread("link-egress", move |shared| relay::run_egress(shared, &receiver))?;
        }
        Ok(emulator)
    }

    fn spawn_thread(&mut self, name: &str, run: impl FnOnce(&Shared) + Send + 'static) -> io::Result<()> {
        let shared = self.shared.clone();
        self.threads.push(thread::Builder::new().name(name.into()).spawn(move || run(&shared))?);
        Ok(())
    }

    /// Starts opening and closing links by `clock`. Only the first call has an effect.
    pub fn start_clock(&self, clock: ScenarioClock) {
        self.shared.clock.get_or_init(|| clock);
    }

    /// Returns whether `node` runs on this emulator's host.
    pub fn is_local(&self, node: NodeId) -> bool {
        self.shared.hosts.is_local(node)
    }

    /// Returns the address by which the peers of `node` know it.
    pub fn get_public_address(&self, node: NodeId) -> SocketAddr {
        self.shared.ports[node.index()].read().public_address
    }

    /// Returns the address that `node` must bind, and send everything from.
    pub fn get_private_address(&self, node: NodeId) -> SocketAddr {
        self.shared.ports[node.index()].read().private_address
    }

    /// Gives `node` a new public address, as a NAT does. Datagrams to the old one vanish.
    pub fn rebind_node(&self, node: NodeId) -> io::Result<()> {
        let mut new_port = Port::bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let mut port = self.shared.ports[node.index()].write();
        new_port.private_address = port.private_address;
        new_port.register(&self.registries[node.index() % self.registries.len()], node.index())?;
        self.replaced_ports.lock().push(std::mem::replace(&mut port, new_port));
        Ok(())
    }

    /// Changes the direction from `sender` to `receiver` for later packets. A pair without contacts is ignored.
    pub fn override_link(&self, sender: NodeId, receiver: NodeId, update: impl FnOnce(&mut LinkOverride)) {
        if let Some(mut link) = self.shared.lock_link(sender, receiver) {
            update(link.get_override_mut(sender, receiver));
        }
    }

    /// Silences every link, in both directions.
    pub fn close_links(&self) {
        for &(node, peer) in self.shared.links.keys() {
            self.override_link(node, peer, |link| link.rate_factor = 0.0);
            self.override_link(peer, node, |link| link.rate_factor = 0.0);
        }
    }

    /// Returns the contact index, sender and traffic so far of every direction, by contact index, `node_a` first.
    pub fn list_traffic(&self) -> Vec<(usize, NodeId, Traffic)> {
        let mut rows = Vec::new();
        self.shared.links.values().for_each(|link| rows.extend(link.lock().iter_traffic()));
        rows.sort_by_key(|(contact_index, ..)| *contact_index);
        rows
    }

    /// Returns the satellite and the traffic so far of every beam. Its links count the lost packets.
    pub fn list_beam_traffic(&self) -> Vec<(NodeId, Traffic)> {
        self.shared.beams.iter().map(|(satellite, beam)| (*satellite, beam.lock().traffic)).collect()
    }

    /// Returns a satellite, the index of a [`crate::run::BEAM_PERIOD_S`], and its wire bytes since the previous call.
    pub(crate) fn take_beam_usage(&self) -> Vec<(NodeId, u32, u64)> {
        let rows = self.shared.beams.iter().flat_map(|(satellite, beam)| {
            let period_bytes = std::mem::take(&mut beam.lock().period_bytes);
            period_bytes.into_iter().map(|(period, wire_bytes)| (*satellite, period, wire_bytes))
        });
        rows.collect()
    }

    pub fn measure_fidelity(&self) -> io::Result<Fidelity> {
        let mut fidelity = *self.shared.fidelity.lock();
        fidelity.unplanned_drop_count +=
            self.shared.ports.iter().map(|port| port.read().read_drop_count()).sum::<io::Result<u64>>()?;
        let traffic = self
            .list_traffic()
            .into_iter()
            .map(|row| row.2)
            .chain(self.list_beam_traffic().into_iter().map(|row| row.1));
        fidelity.overflow_packet_count = traffic.map(|traffic| traffic.overflow_packet_count).sum();
        Ok(fidelity)
    }
}

impl Drop for Emulator {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, Ordering::Relaxed);
        for thread in self.threads.drain(..) {
            // The panic hook has already reported a thread's panic.
            let _ = thread.join();
        }
    }
}
