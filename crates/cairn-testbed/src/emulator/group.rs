//! A datagram to a satellite's multicast group. It costs the beam once, and then reaches each robot in contact independently: with
//! the loss of that contact and, on a slow link, only with the probability of its rate factor.

use bytes::Bytes;
use cairn_model::fleet::NodeId;

use super::{HEADER_BYTES, MTU_BYTES, ScenarioClock, Shared};

/// What one robot's network does to the group's datagrams, and to no others.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct GroupOverride {
    /// Applies before the link's own loss.
    pub loss: f64,
    pub repeat_probability: f64,
    /// That of one flipped bit.
    pub alter_probability: f64,
}

/// Offers `datagram` to the beam of `satellite` at `now_s`. Passes each receiver, arrival time and content to `deliver`.
pub(super) fn transmit_to_group(
    shared: &Shared,
    clock: &ScenarioClock,
    now_s: f64,
    satellite: NodeId,
    datagram: &Bytes,
    mut deliver: impl FnMut(NodeId, f64, Bytes),
) {
    let iter_links = || {
        let robots = shared.group_receivers[&satellite].iter();
        robots.filter_map(|robot| Some((*robot, shared.lock_link(satellite, *robot)?)))
    };
    let close_s = iter_links().filter_map(|(_, link)| link.find_close_s(clock, now_s)).max_by(f64::total_cmp);
    let wire_bytes = datagram.len() + HEADER_BYTES;
    let transmit = |close_s| shared.beams[&satellite].lock().transmit_packet(clock, now_s, close_s, wire_bytes);
    let Some(sent_s) = close_s.filter(|_| wire_bytes <= MTU_BYTES).and_then(transmit) else { return };
    for (robot, mut link) in iter_links() {
        link.receive_from_group(clock, sent_s, satellite, datagram, |time_s, bytes| deliver(robot, time_s, bytes));
    }
}
