//! The model of one pair's link: which packets pass, and when they arrive. It does no I/O.
//!
//! Times are real seconds from the clock's anchor.

use std::sync::Arc;

use bytes::Bytes;
use cairn_model::fleet::NodeId;
use cairn_model::plan::Contact;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::ScenarioClock;
use super::beam::BeamChannel;
use super::group::GroupOverride;
use super::queue::{Queue, Rate};

/// The IPv4 and UDP headers, which count against a link's rate and MTU.
pub const HEADER_BYTES: usize = 28;
pub const MTU_BYTES: usize = 1500;

/// How one direction of a link departs from its published contacts.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkOverride {
    /// Multiplies the published rate. At 0, the direction silently carries nothing.
    pub rate_factor: f64,
    /// Replaces the published loss probability.
    pub loss: Option<f64>,
    /// Replaces the published one-way delay.
    pub delay_ms: Option<f64>,
    /// Each packet is delayed by a further random time up to this, which reorders them.
    pub jitter_ms: f64,
    /// Larger packets vanish, without an ICMP message. It counts IP and UDP headers.
    pub mtu_bytes: usize,
    pub group: GroupOverride,
}

impl Default for LinkOverride {
    fn default() -> Self {
        Self {
            rate_factor: 1.0,
            loss: None,
            delay_ms: None,
            jitter_ms: 0.0,
            mtu_bytes: MTU_BYTES,
            group: GroupOverride::default(),
        }
    }
}

/// What one direction of one contact carried.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Bytes that took air time, headers and lost packets included. Not divided by `payload_scale`.
    pub wire_bytes: u64,
    pub lost_packet_count: u64,
    /// Packets that found the queue full or, on a beam, exceeded the volume of their contact.
    pub overflow_packet_count: u64,
    /// Packets above the MTU.
    pub oversized_packet_count: u64,
}

struct Direction {
    link_override: LinkOverride,
    generator: ChaCha8Rng,
    queue: Queue,
}

struct ScheduledContact {
    index: usize,
    contact: Contact,
    traffic: [Traffic; 2],
}

pub(super) struct Link {
    /// By start time; they do not overlap.
    contacts: Vec<ScheduledContact>,
    directions: [Direction; 2],
    payload_scale: f64,
    /// Any of the contacts is half duplex.
    is_air_time_shared: bool,
    /// The satellite and its beam, if the pair is a robot and such a satellite.
    pub beam: Option<(NodeId, Arc<Mutex<BeamChannel>>)>,
}

impl Direction {
    /// Returns when a packet arrives whose air time ends at `sent_s`, or `None` if it is lost.
    fn draw_arrival_s(&mut self, clock: &ScenarioClock, contact: &Contact, sent_s: f64) -> Option<f64> {
        let LinkOverride { loss, delay_ms, jitter_ms, .. } = self.link_override;
        if self.draw_event(loss.unwrap_or(f64::from(contact.loss))) {
            return None;
        }
        let mut delay_ms = delay_ms.unwrap_or(contact.delay_ms.into());
        if jitter_ms > 0.0 {
            delay_ms += self.generator.random_range(0.0..jitter_ms);
        }
        Some(sent_s + delay_ms / 1e3 / clock.speed)
    }

    fn draw_event(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.generator.random::<f64>() < probability
    }
}

fn get_direction_index(sender: NodeId, receiver: NodeId) -> usize {
    usize::from(sender > receiver)
}

impl Link {
    /// `contacts` are those of one pair, each with its index in the whole schedule.
    pub fn new(mut contacts: Vec<(usize, Contact)>, payload_scale: f64, seed: u64) -> Self {
        contacts.sort_by_key(|(_, contact)| contact.start_at);
        let directions = [0, 1].map(|direction_index| {
            let mut generator = ChaCha8Rng::seed_from_u64(seed);
            generator.set_stream(2 * contacts[0].0 as u64 + direction_index);
            let (link_override, queue) = Default::default();
            Direction { link_override, generator, queue }
        });
        let schedule = |(index, contact)| ScheduledContact { index, contact, traffic: Default::default() };
        let is_air_time_shared = contacts.iter().any(|(_, contact)| contact.is_half_duplex);
        Self {
            contacts: contacts.into_iter().map(schedule).collect(),
            directions,
            payload_scale,
            is_air_time_shared,
            beam: None,
        }
    }

    /// Returns the node whose host applies this model to a packet. One host does so for all that share a channel.
    pub fn get_shaping_node(&self, sender: NodeId, receiver: NodeId) -> NodeId {
        match &self.beam {
            _ if !self.is_air_time_shared => sender,
            Some((satellite, _)) => *satellite,
            None => sender.min(receiver),
        }
    }

    pub fn get_override_mut(&mut self, sender: NodeId, receiver: NodeId) -> &mut LinkOverride {
        &mut self.directions[get_direction_index(sender, receiver)].link_override
    }

    /// Returns each contact's index with a sender and its traffic.
    pub fn iter_traffic(&self) -> impl Iterator<Item = (usize, NodeId, Traffic)> {
        self.contacts.iter().flat_map(|ScheduledContact { index, contact, traffic }| {
            [contact.node_a, contact.node_b]
                .map(|sender| (*index, sender, traffic[get_direction_index(sender, contact.get_peer(sender))]))
        })
    }

    /// Returns the index of the latest contact that has started at `now_s`.
    fn find_contact(&self, clock: &ScenarioClock, now_s: f64) -> Option<usize> {
        self.contacts.partition_point(|entry| clock.to_offset_s(entry.contact.start_at) <= now_s).checked_sub(1)
    }

    /// Returns the end of the contact that is open at `now_s`.
    pub fn find_close_s(&self, clock: &ScenarioClock, now_s: f64) -> Option<f64> {
        let contact = &self.contacts[self.find_contact(clock, now_s)?].contact;
        Some(clock.to_offset_s(contact.end_at)).filter(|close_s| now_s < *close_s)
    }

    /// Passes each arrival of a group's `datagram`, which has left the beam of `satellite` at `sent_s`, to `deliver`. Only the
    /// nodes know for whom it is, so it does not count in the link's [`Traffic`].
    pub fn receive_from_group(
        &mut self,
        clock: &ScenarioClock,
        sent_s: f64,
        satellite: NodeId,
        datagram: &Bytes,
        mut deliver: impl FnMut(f64, Bytes),
    ) {
        let Some(index) = self.find_contact(clock, sent_s) else { return };
        let contact = &self.contacts[index].contact;
        let direction = &mut self.directions[get_direction_index(satellite, contact.get_peer(satellite))];
        let LinkOverride { rate_factor, mtu_bytes, group, .. } = direction.link_override;
        if datagram.len() + HEADER_BYTES > mtu_bytes
            || direction.draw_event(1.0 - rate_factor)
            || direction.draw_event(group.loss)
        {
            return;
        }
        for _ in 0..1 + usize::from(direction.draw_event(group.repeat_probability)) {
            let arrival_s = direction.draw_arrival_s(clock, contact, sent_s);
            let Some(arrival_s) = arrival_s.filter(|time_s| *time_s < clock.to_offset_s(contact.end_at)) else {
                continue;
            };
            if direction.draw_event(group.alter_probability) {
                let mut altered = datagram.to_vec();
                altered[direction.generator.random_range(0..datagram.len())] ^= 1;
                deliver(arrival_s, altered.into());
            } else {
                deliver(arrival_s, datagram.clone());
            }
        }
    }

    /// Offers a datagram to the link at `now_s`. Returns the time at which it arrives, or `None` if it never does.
    pub fn transmit_packet(
        &mut self,
        clock: &ScenarioClock,
        now_s: f64,
        sender: NodeId,
        datagram_bytes: usize,
    ) -> Option<f64> {
        let index = self.find_contact(clock, now_s)?;
        let ScheduledContact { contact, traffic, .. } = &mut self.contacts[index];
        let direction_index = get_direction_index(sender, contact.get_peer(sender));
        let reverse_busy_until_s = self.directions[1 - direction_index].queue.busy_until_s;
        let (direction, traffic) = (&mut self.directions[direction_index], &mut traffic[direction_index]);
        let wire_bytes = datagram_bytes + HEADER_BYTES;
        let close_s = clock.to_offset_s(contact.end_at);
        let (published_bytes_per_s, rate_factor) =
            (contact.get_rate_bps(sender) as f64 / 8.0, direction.link_override.rate_factor);
        let rate =
            Rate { bytes_per_s: published_bytes_per_s * rate_factor, real_factor: clock.speed * self.payload_scale };
        let beam = self.beam.as_ref().filter(|(satellite, _)| *satellite == sender).map(|(_, beam)| beam);
        if now_s >= close_s || (rate.bytes_per_s <= 0.0 && beam.is_none()) {
            return None;
        }
        if wire_bytes > direction.link_override.mtu_bytes {
            traffic.oversized_packet_count += 1;
            return None;
        }

        let mut sent_s = now_s;
        if let Some(beam) = beam {
            sent_s = beam.lock().transmit_packet(clock, now_s, close_s, wire_bytes)?;
            if rate.bytes_per_s <= 0.0 {
                return None;
            }
            let duration_s = contact.end_at.saturating_sub(contact.start_at) as f64 / 1e3;
            let volume_bytes = published_bytes_per_s * rate_factor.max(1.0) * duration_s * self.payload_scale;
            if (traffic.wire_bytes + wire_bytes as u64) as f64 > volume_bytes {
                traffic.overflow_packet_count += 1;
                return None;
            }
        }
        // A robot receives at the rate of the whole beam, unless its link is slow or also carries its uploads.
        if beam.is_none() || rate_factor < 1.0 || contact.is_half_duplex {
            if !direction.queue.has_room(sent_s, wire_bytes, rate) {
                traffic.overflow_packet_count += 1;
                return None;
            }
            let idle_s =
                direction.queue.busy_until_s.max(if contact.is_half_duplex { reverse_busy_until_s } else { sent_s });
            sent_s = sent_s.max(idle_s) + rate.get_air_time_s(wire_bytes);
            if sent_s >= close_s {
                return None;
            }
            direction.queue.push_packet(sent_s, wire_bytes);
        }
        traffic.wire_bytes += wire_bytes as u64;

        let arrival_s = direction.draw_arrival_s(clock, contact, sent_s);
        traffic.lost_packet_count += u64::from(arrival_s.is_none());
        arrival_s.filter(|arrival_s| *arrival_s < close_s)
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::{A, B, CONTACT};
    use super::*;

    /// 1,000 bytes on the wire: 1 ms from `A` to `B`, and 2 ms back.
    const DATAGRAM_BYTES: usize = 1000 - HEADER_BYTES;

    struct Fixture(Link, ScenarioClock);

    impl Fixture {
        fn new(contacts: &[Contact], speed: f64, payload_scale: f64, seed: u64) -> Self {
            let link = Link::new(contacts.iter().copied().enumerate().collect(), payload_scale, seed);
            Self(link, ScenarioClock::start_now(0, speed))
        }

        /// Returns the arrival time in microseconds.
        fn send_packet(&mut self, now_s: f64, sender: NodeId) -> Option<i64> {
            self.0.transmit_packet(&self.1, now_s, sender, DATAGRAM_BYTES).map(|time_s| (time_s * 1e6).round() as i64)
        }

        fn count_burst_arrivals(&mut self, now_s: f64) -> usize {
            (0..10_000).filter_map(|_| self.send_packet(now_s, A)).count()
        }

        fn list_wire_bytes(&self) -> Vec<(usize, NodeId, u64)> {
            self.0.iter_traffic().map(|(index, sender, traffic)| (index, sender, traffic.wire_bytes)).collect()
        }
    }

    #[test]
    fn packets_pass_only_within_contacts_and_count_towards_them() {
        let first = Contact { start_at: 1000, end_at: 2000, ..CONTACT };
        let reversed = Contact { start_at: 5000, end_at: 6000, node_a: B, node_b: A, ..CONTACT };
        let mut fixture = Fixture::new(&[first, reversed], 1.0, 1.0, 0);
        let arrivals = [0.999, 1.0, 1.995, 2.0, 4.0, 5.0, 6.0].map(|now_s| fixture.send_packet(now_s, A));
        // The packet sent at 1.995 s takes air time, and is still in flight at the close.
        assert_eq!(arrivals, [None, Some(1_011_000), None, None, None, Some(5_012_000), None]);
        assert_eq!(fixture.list_wire_bytes(), [(0, A, 2000), (0, B, 0), (1, B, 0), (1, A, 1000)]);
    }

    #[test]
    fn directions_share_air_time_only_in_half_duplex() {
        for (is_half_duplex, expected) in [(false, [11_000, 12_000, 12_000]), (true, [11_000, 13_000, 14_000])] {
            let mut fixture = Fixture::new(&[Contact { is_half_duplex, ..CONTACT }], 1.0, 1.0, 0);
            assert_eq!([A, B, A].map(|sender| fixture.send_packet(0.0, sender).unwrap()), expected);
        }
    }

    #[test]
    fn speed_scales_rate_and_delay_and_payload_scale_only_rate() {
        assert_eq!(Fixture::new(&[CONTACT], 10.0, 1.0, 0).send_packet(0.0, A), Some(1100));
        assert_eq!(Fixture::new(&[CONTACT], 10.0, 0.01, 0).send_packet(0.0, A), Some(11_000));
    }

    #[test]
    fn queue_holds_100_ms_with_a_real_time_floor() {
        let mut fixture = Fixture::new(&[CONTACT], 1.0, 1.0, 0);
        assert_eq!((fixture.count_burst_arrivals(0.0), fixture.count_burst_arrivals(0.0305)), (100, 30));
        assert_eq!(Fixture::new(&[CONTACT], 1.0, 0.1, 0).count_burst_arrivals(0.0), 100);
        assert_eq!(Fixture::new(&[CONTACT], 100.0, 1.0, 0).count_burst_arrivals(0.0), 5000);
    }

    #[test]
    fn packets_above_the_mtu_are_dropped() {
        let Fixture(mut link, clock) = Fixture::new(&[CONTACT], 1.0, 1.0, 0);
        assert_eq!([1472, 1473].map(|bytes| link.transmit_packet(&clock, 0.0, A, bytes).is_some()), [true, false]);
        link.get_override_mut(A, B).mtu_bytes = 1280;
        assert_eq!([1252, 1253].map(|bytes| link.transmit_packet(&clock, 0.0, A, bytes).is_some()), [true, false]);
    }

    #[test]
    fn jitter_reorders_packets_within_its_bounds() {
        let mut fixture = Fixture::new(&[CONTACT], 1.0, 1.0, 0);
        let link_override = fixture.0.get_override_mut(A, B);
        link_override.delay_ms = Some(300.0);
        link_override.jitter_ms = 100.0;
        let arrivals_us: Vec<_> = (0..50).map(|_| fixture.send_packet(0.0, A).unwrap()).collect();
        assert!(!arrivals_us.is_sorted());
        assert!(arrivals_us.iter().all(|arrival_us| (301_000..=450_000).contains(arrival_us)), "{arrivals_us:?}");
    }

    #[test]
    fn loss_is_seeded_and_takes_air_time() {
        let list_lost_packets = |seed| {
            let mut fixture = Fixture::new(&[Contact { loss: 0.2, ..CONTACT }], 1.0, 1.0, seed);
            let lost: Vec<_> =
                (0..5000).filter(|index| fixture.send_packet(f64::from(*index) * 0.002, A).is_none()).collect();
            assert_eq!(fixture.list_wire_bytes()[0], (0, A, 5_000_000));
            lost
        };
        assert!((900..1100).contains(&list_lost_packets(1).len()));
        assert_eq!(list_lost_packets(1), list_lost_packets(1));
        assert_ne!(list_lost_packets(1), list_lost_packets(2));
    }

    /// Returns two links of `A` on one beam of 16 Mbit/s, where a packet takes 0.5 ms.
    fn create_beam_links(contact: Contact) -> ([Fixture; 2], Arc<Mutex<BeamChannel>>) {
        let beam = cairn_model::plan::Beam { down_bps: 16_000_000, is_multicast: false };
        let channel = Arc::new(Mutex::new(BeamChannel::new(beam, 1.0)));
        let mut links = [B, NodeId(2)].map(|node_b| Fixture::new(&[Contact { node_b, ..contact }], 1.0, 1.0, 0));
        links.iter_mut().for_each(|link| link.0.beam = Some((A, channel.clone())));
        (links, channel)
    }

    #[test]
    fn links_share_the_rate_and_the_queue_of_a_beam_but_not_their_uplinks() {
        let ([mut first, mut second], channel) = create_beam_links(CONTACT);
        let arrivals = [first.send_packet(0.0, A), second.send_packet(0.0, A), first.send_packet(0.0, A)];
        assert_eq!(arrivals, [10_500, 11_000, 11_500].map(Some));
        assert_eq!([first.send_packet(0.0, B), second.send_packet(0.0, NodeId(2))], [Some(12_000); 2]);
        assert_eq!([first.count_burst_arrivals(59.9502), second.count_burst_arrivals(59.9502)], [200, 0]);
        assert_eq!(Vec::from_iter(channel.lock().period_bytes.clone()), [(0, 102_000), (1, 101_000)]);
    }

    #[test]
    fn contact_on_a_beam_bounds_the_volume_of_its_pass() {
        let ([mut link, _], _) = create_beam_links(Contact { end_at: 1000, ..CONTACT });
        let counts = [0.0, 0.15, 0.3, 0.45, 0.6, 0.75].map(|now_s| link.count_burst_arrivals(now_s));
        assert_eq!(counts, [200, 200, 200, 200, 200, 0]);
    }

    #[test]
    fn slow_and_failed_links_cost_the_beam() {
        let ([mut slow, mut failed], channel) = create_beam_links(CONTACT);
        slow.0.get_override_mut(A, B).rate_factor = 0.1;
        failed.0.get_override_mut(A, NodeId(2)).rate_factor = 0.0;
        assert_eq!([failed.send_packet(0.0, A), slow.send_packet(0.0, A)], [None, Some(21_000)]);
        assert_eq!((channel.lock().traffic.wire_bytes, failed.list_wire_bytes()[0].2), (2000, 0));
    }

    #[test]
    fn overrides_affect_one_direction() {
        for (rate_factor, loss, expected) in [(0.1, None, Some(20_000)), (0.0, None, None), (1.0, Some(1.0), None)] {
            let mut fixture = Fixture::new(&[CONTACT], 1.0, 1.0, 0);
            *fixture.0.get_override_mut(A, B) = LinkOverride { rate_factor, loss, ..LinkOverride::default() };
            assert_eq!([A, B].map(|sender| fixture.send_packet(0.0, sender)), [expected, Some(12_000)]);
        }
    }
}
