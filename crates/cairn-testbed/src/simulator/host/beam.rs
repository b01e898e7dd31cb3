//! A satellite's beam: the driver of [`cairn_core::beam`]. Its links send only what each tick allows them.

use std::collections::BTreeSet;

use anyhow::Result;
use cairn_core::beam::{BeamBacklog, BeamDivider, BeamRequest, BeamTransfer, LinkBacklog, Turn};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::plan::Beam;

use super::Host;
use super::multicast::GroupLane;
use crate::run::LinkLoad;

/// A power of two, so that ticks end exactly with the periods of `beam_usage.csv`.
const TICK_S: f64 = 0.0625;
const POLL_PERIOD_S: f64 = 2.0 * TICK_S;
/// That of the daemon.
const HORIZON_MS: f64 = 300.0;

pub struct BeamDriver<'a> {
    /// Wire bytes per second.
    rate: f64,
    divider: BeamDivider,
    /// The peers whose links may have unsent bytes, or are cut and not yet closed.
    active_peers: BTreeSet<NodeId>,
    /// The end of the last tick. The beam's bytes are divided in advance.
    divided_until_s: f64,
    /// What the last tick has sent beyond its bytes, as a negative number.
    overdraft_bytes: f64,
    /// From `TransfersReady` until `poll_beam` returns false.
    has_grants: bool,
    next_poll_s: f64,
    /// Whether any of `active_peers` can still send.
    has_requests: bool,
    requests: Vec<BeamRequest>,
    /// Present if the beam can multicast.
    group: Option<GroupLane<'a>>,
}

impl BeamDriver<'_> {
    pub fn new(beam: &Beam) -> Self {
        Self {
            rate: beam.down_bps as f64 / 8.0,
            divider: BeamDivider::default(),
            active_peers: BTreeSet::new(),
            divided_until_s: 0.0,
            overdraft_bytes: 0.0,
            has_grants: false,
            next_poll_s: 0.0,
            has_requests: false,
            requests: Vec::new(),
            group: beam.is_multicast.then(GroupLane::default),
        }
    }

    pub fn rate(&self) -> f64 {
        self.rate
    }

    /// Notes that the link to `peer` may have new bytes to send.
    pub fn activate_link(&mut self, peer: NodeId) {
        self.active_peers.insert(peer);
        self.has_requests = true;
    }

    pub fn add_probes(&mut self) {
        self.group.iter_mut().for_each(|group| group.add_probes(self.rate));
        self.has_requests |= self.group.is_some();
    }

    pub fn resume_polling(&mut self) {
        self.has_grants = true;
    }

    /// Returns when [`Host::service_beam`] is due.
    pub fn get_next_s(&self) -> f64 {
        match (self.has_requests, self.has_grants) {
            (true, _) => self.divided_until_s,
            (false, true) => self.divided_until_s.max(self.next_poll_s),
            (false, false) => f64::INFINITY,
        }
    }
}

impl<'a> Host<'a> {
    pub(super) fn set_reception_share(&mut self, peer: NodeId, share: f32) {
        if let Some(group) = self.beam.as_mut().and_then(|beam| beam.group.as_mut()) {
            group.set_reception_share(peer, share);
        }
    }

    /// Starts transfers and runs one tick, if that is due.
    pub(super) fn service_beam(&mut self) -> Result<()> {
        let now_s = self.now_s;
        let Some(mut beam) = self.beam.take_if(|beam| beam.get_next_s() <= now_s) else { return Ok(()) };
        if beam.has_grants && beam.next_poll_s <= now_s {
            self.poll_beam(&mut beam)?;
        }
        self.run_beam_tick(&mut beam);
        self.beam = Some(beam);
        Ok(())
    }

    fn poll_beam(&mut self, beam: &mut BeamDriver<'a>) -> Result<()> {
        let now_s = self.now_s;
        let horizon_s = now_s..now_s + HORIZON_MS / 1000.0;
        let links = beam.active_peers.iter().filter_map(|&peer| {
            let transmitter = &self.links.get(&peer)?.transmitter;
            let rate = transmitter.compute_capacity_bytes(horizon_s.clone()) / HORIZON_MS;
            let unsent_bytes = transmitter.get_unsent_payload_bytes();
            (unsent_bytes > 0 || rate == 0.0).then(|| LinkBacklog {
                peer,
                unsent_bytes,
                rate,
                turn: transmitter.get_turn(),
            })
        });
        let (links, group) = (&Vec::from_iter(links), beam.group.as_ref().map(GroupLane::to_backlog));
        let backlog = BeamBacklog { rate: beam.rate / 1000.0, horizon_ms: HORIZON_MS, links, group };
        let mut transfers = Vec::new();
        beam.has_grants = self.node.as_mut().is_some_and(|node| node.poll_beam(self.clock, &backlog, &mut transfers));
        beam.next_poll_s = (now_s / TICK_S).floor() * TICK_S + POLL_PERIOD_S;
        self.needs_poll = true;
        if self.has_defect(crate::simulator::Defect::ReverseSendOrder) {
            transfers.reverse();
        }
        transfers.iter().for_each(|started| beam.activate_link(started.peer));
        for transmission in transfers.chunk_by(|left, right| left.turn == right.turn && left.turn != Turn::FIRST) {
            let BeamTransfer { peer, ref transfer, turn } = transmission[0];
            let Some(group) = beam.group.as_mut().filter(|_| transmission.len() > 1) else {
                self.start_transfer(peer, transfer.clone(), turn)?;
                continue;
            };
            let mut readable = Vec::new();
            for BeamTransfer { peer, transfer, .. } in transmission {
                readable.extend(self.read_transfer(*peer, transfer, true)?.then(|| (*peer, transfer.clone())));
            }
            self.start_multicast(group, turn, readable);
        }
        Ok(())
    }

    fn run_beam_tick(&mut self, beam: &mut BeamDriver<'a>) {
        let period = self.now_s..((self.now_s / TICK_S).floor() + 1.0) * TICK_S;
        beam.divided_until_s = period.end;
        beam.requests.clear();
        if let Some(group) = &mut beam.group {
            beam.active_peers.extend(self.start_unicast_repairs(group));
        }
        beam.active_peers.retain(|&peer| {
            let Some(transmitter) = self.links.get(&peer).map(|link| &link.transmitter) else { return false };
            let request = transmitter.build_request(peer, period.clone());
            beam.requests.extend(request);
            request.is_some() || transmitter.connection.cut_s <= period.start
        });
        if let Some(group) = beam.group.as_ref().filter(|group| !group.is_empty()) {
            let index = beam.requests.partition_point(|request| request.peer < self.id);
            beam.requests.insert(index, group.build_request(self.id, period.start));
        }
        beam.has_requests = !beam.requests.is_empty();
        let beam_bytes = beam.rate * (period.end - period.start) + beam.overdraft_bytes;
        let unused_bytes = beam.divider.divide_bytes(beam_bytes, &mut beam.requests);
        beam.overdraft_bytes = unused_bytes.min(0.0);
        // The group goes on sending until the last link has timed out, and the emulator counts nothing without a contact.
        let has_open_link = self.links.iter().any(|(peer, link)| {
            link.transmitter.connection.cut_s > period.start && self.environment.scenario.get_role(*peer) == Role::Robot
        });
        if unused_bytes < beam_bytes && has_open_link {
            self.recorder.record_beam_bytes(period.start, beam_bytes - unused_bytes);
        }
        let loads = beam.requests.iter().filter_map(|request| {
            Some((self.links.get(&request.peer)?.get_connection().contact_index, find_link_load(request)?))
        });
        self.recorder.record_beam_tick(period.clone(), loads);
        for request in beam.requests.iter().filter(|request| request.allowed.sum_bytes() > 0.0) {
            match beam.group.as_mut().filter(|_| request.peer == self.id) {
                Some(group) => self.send_to_group(group, period.clone(), request.allowed),
                None => self.send_on_beam(request.peer, period.clone(), request.allowed),
            }
        }
    }
}

fn find_link_load(request: &BeamRequest) -> Option<LinkLoad> {
    let is_full = request.allowed.sum_bytes() + 1.0 > request.capacity_bytes;
    if is_full { Some(LinkLoad::Full) } else { (request.waiting.payload > 0.0).then_some(LinkLoad::Waiting) }
}
