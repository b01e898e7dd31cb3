//! What links and stores had left after the run's [`Load`]s, and after the routes that the checker has reserved.
//!
//! Times are milliseconds from the scenario's start. A `capture_limit` selects the loads that count: those of observations
//! captured up to that time, and custody.
//!
//! After its first 20 s, a contact offers 0.85 of its rate, less packet headers and loss. The two directions of a
//! half-duplex contact share that. A beam offers the same share of its rate, less the loads of all its links. A node offers its quota, less the reserve for its index.
//!
//! Loads are summed per hundredth of a cycle. A transfer's real start decides whether it counts, and its bytes fill
//! what the contact offers back from its end. A hop must fit in one contact, unless the payload exceeds an eighth of
//! that contact's volume: it then continues, in whole chunks, on the pair's next contacts. Observations are judged in
//! order of deadline. A route that shows a violation keeps its bytes reserved, so that no capacity counts twice. The
//! report names that route.

use std::ops::{Range, RangeInclusive};

use cairn_model::fleet::NodeId;
use cairn_model::item::CHUNK_BYTES;
use cairn_model::storage::get_capacity_bytes;

use crate::check::FIRST_PAYLOAD_LIMIT_S;
use crate::check::deadline::Schedule;
use crate::run::{Load, OFFERED_SHARE, PAYLOAD_SHARE, Time, get_load_interval_ms};
use crate::scenario::{Availability, ContactRow, Fault, Scenario};

/// Nodes send a payload in ranges if it exceeds this share of a contact's volume.
const MIN_RANGED_SHARE: f64 = 1.0 / 8.0;

/// A part of a contact with one rate, within one interval.
struct Piece {
    period: Range<i64>,
    /// The share of the published rate that it offers.
    share: f64,
}

/// Air time in milliseconds at the published rate.
#[derive(Clone, Default)]
struct Usage {
    /// By ascending capture time: the total of the loads up to that time.
    totals: Vec<(Time, f32)>,
    reserved_ms: f64,
}

impl Usage {
    fn accumulate_totals(&mut self) {
        self.totals.sort_by_key(|(captured, _)| *captured);
        let mut total_ms = 0.0;
        for (_, air_time_ms) in &mut self.totals {
            total_ms += f64::from(*air_time_ms);
            *air_time_ms = total_ms as f32;
        }
    }

    fn get_used_ms(&self, capture_limit: Time) -> f64 {
        let counted = &self.totals[..self.totals.partition_point(|(captured, _)| *captured <= capture_limit)];
        self.reserved_ms + counted.last().map_or(0.0, |(_, total_ms)| f64::from(*total_ms))
    }
}

/// One direction of a full-duplex contact, both of a half-duplex one, or a beam.
struct Channel {
    first_interval: usize,
    by_interval: Vec<Usage>,
    overall: Usage,
}

impl Channel {
    fn new(intervals: RangeInclusive<usize>) -> Self {
        let first_interval = *intervals.start();
        Self { first_interval, by_interval: intervals.map(|_| Usage::default()).collect(), overall: Usage::default() }
    }

    fn get_used_ms(&self, interval: usize, capture_limit: Time) -> f64 {
        self.by_interval[interval - self.first_interval].get_used_ms(capture_limit)
    }

    /// `pieces` are those of one offer in `interval`.
    fn compute_free_share(&self, interval: usize, pieces: &[Piece], capture_limit: Time) -> f64 {
        1.0 - self.get_used_ms(interval, capture_limit) / sum_air_time_ms(pieces)
    }
}

/// What one direction of a contact offers under one [`Schedule`].
struct Offer {
    /// By time.
    pieces: Vec<Piece>,
    air_time_ms: f64,
}

/// One direction of a contact.
pub struct Link {
    pub receiver: NodeId,
    pub period: Range<i64>,
    channel_index: usize,
    /// The index of the channel of its beam, and the air time that it takes there per millisecond of its own.
    beam: Option<(usize, f64)>,
    bytes_per_ms: f64,
    /// By `Schedule as usize`.
    offers: [Offer; 2],
    /// The index of the first link in the same direction between the same nodes that starts after this one has ended.
    next_index: Option<usize>,
}

impl Link {
    /// Returns the index of each channel that the link uses, with the factor on its air time.
    fn iter_channels(&self) -> impl Iterator<Item = (usize, f64)> + use<> {
        [(self.channel_index, 1.0)].into_iter().chain(self.beam)
    }
}

struct Store {
    capacity_bytes: i64,
    /// The loads without a contact, by time.
    changes: Vec<Load>,
    /// With every load.
    peak_bytes: i64,
    /// By interval. Empty until the first reservation.
    reserved_bytes: Vec<i64>,
    /// Its node's wipes and rollbacks.
    erasures: Vec<Fault>,
}

pub struct ResidualCapacity {
    interval_ms: i64,
    interval_count: usize,
    cycle_ms: i64,
    /// Those of contact `index` are at `2 * index`, from `node_a`, and at `2 * index + 1`.
    links: Vec<Link>,
    /// Those of the beams come first, in the order of [`Scenario::beams`].
    channels: Vec<Channel>,
    /// By sender and then by start: the indexes of the links that last up to a cycle, and of the longer ones.
    short_links: Vec<Vec<usize>>,
    long_links: Vec<Vec<usize>>,
    stores: Vec<Store>,
}

fn to_ms(time_s: f64) -> i64 {
    (time_s * 1000.0).round() as i64
}

impl ResidualCapacity {
    pub fn new(scenario: &Scenario, availability: &Availability<'_>, loads: &[Load]) -> Self {
        let interval_ms = i64::from(get_load_interval_ms(&scenario.settings));
        let stores = scenario.iter_nodes().zip(&scenario.nodes).map(|(id, node)| Store {
            capacity_bytes: get_capacity_bytes(node.storage_bytes).min(i64::MAX as u64 / 2) as i64,
            changes: Vec::new(),
            peak_bytes: 0,
            reserved_bytes: Vec::new(),
            erasures: availability.get_faults(id).iter().filter(|fault| fault.erases_writes()).map(|it| **it).collect(),
        });
        let mut capacity = Self {
            interval_ms,
            interval_count: (to_ms(scenario.settings.duration_s) / interval_ms) as usize + 1,
            cycle_ms: to_ms(scenario.settings.cycle_s),
            links: Vec::new(),
            channels: Vec::new(),
            short_links: vec![Vec::new(); scenario.nodes.len()],
            long_links: vec![Vec::new(); scenario.nodes.len()],
            stores: stores.collect(),
        };
        capacity.channels = scenario.beams.iter().map(|_| Channel::new(0..=capacity.interval_count - 1)).collect();
        for contact in &scenario.contacts {
            capacity.add_contact(scenario, availability, contact);
        }
        capacity.chain_links();
        loads.iter().for_each(|load| capacity.add_load(scenario, load));
        for channel in &mut capacity.channels {
            channel.by_interval.iter_mut().chain([&mut channel.overall]).for_each(Usage::accumulate_totals);
        }
        for node in scenario.iter_nodes() {
            let peak_bytes = capacity.compute_stored_bytes(node, Time::NEVER).into_iter().max();
            capacity.stores[node.index()].peak_bytes = peak_bytes.unwrap_or(0);
        }
        capacity
    }

    fn add_contact(&mut self, scenario: &Scenario, availability: &Availability<'_>, contact: &ContactRow) {
        let duration_s = scenario.settings.duration_s;
        let period_s = contact.start_s.clamp(0.0, duration_s)..contact.end_s.clamp(0.0, duration_s);
        let period = to_ms(period_s.start)..to_ms(period_s.end);
        for sender in [contact.node_a, contact.node_b] {
            if sender == contact.node_a || !contact.is_half_duplex {
                self.channels.push(Channel::new(self.to_interval(period.start)..=self.to_interval(period.end)));
            }
            let rate_bps = contact.get_rate_bps(sender) as f64;
            let beam = scenario.find_beam(sender, contact.get_peer(sender));
            let slowdowns: Vec<_> = availability.iter_link_faults(contact).collect();
            let published = self.build_offer(std::slice::from_ref(&period_s), &[]);
            let working = self.build_offer(&availability.list_usable_periods(contact, sender), &slowdowns);
            let is_long = period.end - period.start > self.cycle_ms;
            let by_sender = if is_long { &mut self.long_links } else { &mut self.short_links };
            by_sender[sender.index()].push(self.links.len());
            self.links.push(Link {
                receiver: contact.get_peer(sender),
                period: period.clone(),
                channel_index: self.channels.len() - 1,
                beam: beam.map(|beam| (scenario.beams.range(..sender).count(), rate_bps / beam.down_bps as f64)),
                bytes_per_ms: rate_bps / 8000.0 * PAYLOAD_SHARE * f64::from(1.0 - contact.loss),
                offers: [published, working],
                next_index: None,
            });
        }
    }

    /// Sets each link's `next_index`.
    fn chain_links(&mut self) {
        for (short, long) in self.short_links.iter().zip(&self.long_links) {
            let get_key = |index: &usize| (self.links[*index].receiver, self.links[*index].period.start);
            let mut indexes = [short.as_slice(), long].concat();
            indexes.sort_by_key(get_key);
            let find_next = |(position, index): (usize, &usize)| {
                let (link, later) = (&self.links[*index], &indexes[position + 1..]);
                let next = later.get(later.partition_point(|other| get_key(other) < (link.receiver, link.period.end)));
                next.copied().filter(|next| self.links[*next].receiver == link.receiver)
            };
            let next_indexes = Vec::from_iter(indexes.iter().enumerate().map(find_next));
            for (index, next_index) in indexes.into_iter().zip(next_indexes) {
                self.links[index].next_index = next_index;
            }
        }
    }

    /// `slowdowns` has the period and the rate factor of each link fault.
    fn build_offer(&self, periods_s: &[Range<f64>], slowdowns: &[(Range<f64>, f64)]) -> Offer {
        let mut pieces = Vec::new();
        for period_s in periods_s {
            let mut start_ms = to_ms(period_s.start + FIRST_PAYLOAD_LIMIT_S);
            while start_ms < to_ms(period_s.end) {
                let mut end_ms = to_ms(period_s.end).min((start_ms / self.interval_ms + 1) * self.interval_ms);
                let mut share = OFFERED_SHARE;
                for (slow_s, factor) in slowdowns {
                    let slow = to_ms(slow_s.start)..to_ms(slow_s.end);
                    if slow.contains(&start_ms) {
                        share *= factor;
                        end_ms = end_ms.min(slow.end);
                    } else if start_ms < slow.start {
                        end_ms = end_ms.min(slow.start);
                    }
                }
                assert!(
                    start_ms < end_ms && share > 0.0,
                    "the piece {start_ms}..{end_ms} of share {share} has no air time"
                );
                pieces.push(Piece { period: start_ms..end_ms, share });
                start_ms = end_ms;
            }
        }
        Offer { air_time_ms: sum_air_time_ms(&pieces), pieces }
    }

    fn add_load(&mut self, scenario: &Scenario, load: &Load) {
        let Some(contact) = load.key.contact else { return self.stores[load.key.node.index()].changes.push(*load) };
        let is_backward = load.key.node == scenario.contacts[contact as usize].node_b;
        let link = &self.links[2 * contact as usize + usize::from(is_backward)];
        let interval = self.to_interval(load.key.time.0.into());
        for (channel_index, factor) in link.iter_channels() {
            let entry = (load.key.captured, (factor * load.size_bytes as f64 / link.bytes_per_ms) as f32);
            let channel = &mut self.channels[channel_index];
            // The last bytes of a contact can arrive just after its end.
            let index = interval.saturating_sub(channel.first_interval).min(channel.by_interval.len() - 1);
            channel.by_interval[index].totals.push(entry);
            channel.overall.totals.push(entry);
        }
    }

    pub fn to_interval(&self, time_ms: i64) -> usize {
        ((time_ms / self.interval_ms) as usize).min(self.interval_count - 1)
    }

    pub fn get_interval_start(&self, interval: usize) -> i64 {
        interval as i64 * self.interval_ms
    }

    pub fn get_link(&self, link_index: usize) -> &Link {
        &self.links[link_index]
    }

    /// Returns the index and the link of each direction in which `sender` sends during `period`.
    pub fn iter_links(&self, sender: NodeId, period: Range<i64>) -> impl Iterator<Item = (usize, &Link)> {
        let short = &self.short_links[sender.index()];
        let count_started = |time_ms| short.partition_point(|index| self.links[*index].period.start < time_ms);
        let short = &short[count_started(period.start - self.cycle_ms)..count_started(period.end.max(period.start))];
        let links = self.long_links[sender.index()].iter().chain(short).map(|index| (*index, &self.links[*index]));
        links.filter(move |(_, link)| link.period.start < period.end && period.start < link.period.end)
    }

    /// Returns when a hop that may start at `period.start` on the link at `link_index` ends, if that is within `period`.
    /// A payload that nodes send in ranges continues on the pair's next contacts. It calls `use_link(link, request,
    /// period)` for each transfer.
    pub fn find_hop_end(
        &self,
        link_index: usize,
        request: &Request,
        period: Range<i64>,
        mut use_link: impl FnMut(&Link, &Request, Range<i64>),
    ) -> Option<i64> {
        let (mut link, mut rest) = (&self.links[link_index], *request);
        loop {
            let window = period.start.max(link.period.start)..period.end.min(link.period.end);
            let find_end = |part: &Request| self.find_transfer_end(link, part, window.clone(), |_, _| {});
            if let Some(end_ms) = find_end(&rest) {
                use_link(link, &rest, window);
                return Some(end_ms);
            }
            let volume_bytes = link.bytes_per_ms / PAYLOAD_SHARE * (link.period.end - link.period.start) as f64;
            if request.link_bytes <= volume_bytes * MIN_RANGED_SHARE {
                return None;
            }
            let build_range = |chunk_count: u32| Request { link_bytes: f64::from(chunk_count * CHUNK_BYTES), ..rest };
            let chunk_counts = Vec::from_iter(1..=rest.link_bytes as u32 / CHUNK_BYTES);
            let chunk_count = chunk_counts.partition_point(|count| find_end(&build_range(*count)).is_some()) as u32;
            let next = &self.links[link.next_index?];
            if chunk_count == 0 || next.period.start >= period.end {
                return None;
            }
            let range = build_range(chunk_count);
            use_link(link, &range, window);
            (link, rest.link_bytes) = (next, rest.link_bytes - range.link_bytes);
        }
    }

    /// Returns when a transfer that may start at `period.start` ends, if that is within `period`. It calls
    /// `use_air_time(interval, milliseconds)` for each interval that the transfer uses.
    fn find_transfer_end(
        &self,
        link: &Link,
        request: &Request,
        period: Range<i64>,
        mut use_air_time: impl FnMut(usize, f64),
    ) -> Option<i64> {
        let (offer, channel) = (&link.offers[request.schedule as usize], &self.channels[link.channel_index]);
        let mut needed_ms = request.link_bytes / link.bytes_per_ms;
        if needed_ms > offer.air_time_ms - channel.overall.get_used_ms(request.capture_limit)
            || needed_ms > self.compute_beam_air_time_ms(link, &offer.pieces, request.capture_limit)
        {
            return None;
        }
        let get_interval = |piece: &Piece| self.to_interval(piece.period.start);
        let first_index = offer.pieces.partition_point(|piece| get_interval(piece) < self.to_interval(period.start));
        for pieces in offer.pieces[first_index..].chunk_by(|left, right| get_interval(left) == get_interval(right)) {
            if pieces[0].period.start >= period.end {
                break;
            }
            let interval = get_interval(&pieces[0]);
            let beam_share =
                self.compute_beam_air_time_ms(link, pieces, request.capture_limit) / sum_air_time_ms(pieces);
            let free_share = channel.compute_free_share(interval, pieces, request.capture_limit).min(beam_share);
            for piece in pieces.iter().filter(|piece| free_share > 0.0 && piece.period.end > period.start) {
                let (start_ms, share) = (piece.period.start.max(period.start), piece.share * free_share);
                let available_ms = (piece.period.end - start_ms) as f64 * share;
                use_air_time(interval, needed_ms.min(available_ms));
                if needed_ms <= available_ms {
                    return Some(start_ms + (needed_ms / share).ceil() as i64).filter(|end_ms| *end_ms <= period.end);
                }
                needed_ms -= available_ms;
            }
        }
        None
    }

    /// Returns the air time of `link` for which its beam has room in `pieces`. That is infinite without a beam.
    fn compute_beam_air_time_ms(&self, link: &Link, pieces: &[Piece], capture_limit: Time) -> f64 {
        let Some((channel_index, factor)) = link.beam else { return f64::INFINITY };
        let get_interval = |piece: &Piece| self.to_interval(piece.period.start);
        let compute_free_ms = |pieces: &[Piece]| {
            let duration_ms: i64 = pieces.iter().map(|piece| piece.period.end - piece.period.start).sum();
            let used_ms = self.channels[channel_index].get_used_ms(get_interval(&pieces[0]), capture_limit);
            OFFERED_SHARE * duration_ms as f64 - used_ms
        };
        pieces.chunk_by(|left, right| get_interval(left) == get_interval(right)).map(compute_free_ms).sum::<f64>()
            / factor
    }

    /// Returns the periods in which `link` works and custody leaves it any air time, by time. No request can use others.
    pub fn list_free_periods(&self, link: &Link) -> Vec<Range<i64>> {
        let (offer, channel) = (&link.offers[Schedule::Working as usize], &self.channels[link.channel_index]);
        if offer.air_time_ms < channel.overall.get_used_ms(Time(0)) {
            return Vec::new();
        }
        let get_interval = |piece: &Piece| self.to_interval(piece.period.start);
        let intervals = offer.pieces.chunk_by(|left, right| get_interval(left) == get_interval(right));
        let free =
            intervals.filter(|pieces| channel.compute_free_share(get_interval(&pieces[0]), pieces, Time(0)) > 0.0);
        free.flatten().map(|piece| piece.period.clone()).collect()
    }

    /// Reserves the air time of a hop on the link at `link_index` that may start at `start_ms`.
    pub fn reserve_transfer(&mut self, link_index: usize, request: &Request, start_ms: i64) {
        let mut uses = Vec::new();
        self.find_hop_end(link_index, request, start_ms..i64::MAX, |link, part, period| {
            self.find_transfer_end(link, part, period, |interval, air_time_ms| {
                uses.extend(link.iter_channels().map(|(index, factor)| (index, interval, factor * air_time_ms)))
            });
        });
        for (channel_index, interval, air_time_ms) in uses {
            let channel = &mut self.channels[channel_index];
            channel.by_interval[interval - channel.first_interval].reserved_ms += air_time_ms;
            channel.overall.reserved_ms += air_time_ms;
        }
    }

    pub fn reserve_space(&mut self, node: NodeId, request: &Request, period: Range<i64>) {
        let intervals = self.to_interval(period.start)..=self.to_interval(period.end);
        let store = &mut self.stores[node.index()];
        store.reserved_bytes.resize(self.interval_count, 0);
        store.reserved_bytes[intervals].iter_mut().for_each(|bytes| *bytes += request.footprint_bytes);
        store.peak_bytes += request.footprint_bytes;
    }

    /// Returns when a wipe or rollback erases what `node` stores at `stored_ms`: never under the published schedule.
    pub fn find_erasure_ms(&self, node: NodeId, request: &Request, stored_ms: i64) -> i64 {
        let erasures =
            self.stores[node.index()].erasures.iter().filter(|_| matches!(request.schedule, Schedule::Working));
        let erasures = erasures.filter(|fault| fault.can_destroy(stored_ms as f64 / 1000.0, 0.0));
        erasures.map(|fault| to_ms(fault.start_s)).min().unwrap_or(i64::MAX)
    }

    /// Returns whether `node` has room for `request` at all times, whichever loads count.
    pub fn is_ample(&self, node: NodeId, request: &Request) -> bool {
        let store = &self.stores[node.index()];
        store.peak_bytes + request.footprint_bytes <= store.capacity_bytes
    }

    /// Returns, by interval, the footprint of the loads that `node` stored.
    pub fn compute_stored_bytes(&self, node: NodeId, capture_limit: Time) -> Vec<i64> {
        let mut totals = vec![0; self.interval_count + 1];
        for load in self.stores[node.index()].changes.iter().filter(|load| load.key.captured <= capture_limit) {
            totals[((i64::from(load.key.time.0) / self.interval_ms) as usize).min(self.interval_count)] +=
                load.size_bytes;
        }
        totals.pop();
        for interval in 1..totals.len() {
            totals[interval] += totals[interval - 1];
        }
        totals
    }

    /// Returns the footprint that `node` has for loads and a further route in `interval`.
    pub fn get_unreserved_bytes(&self, node: NodeId, interval: usize) -> i64 {
        let store = &self.stores[node.index()];
        store.capacity_bytes - store.reserved_bytes.get(interval).unwrap_or(&0)
    }
}

fn sum_air_time_ms(pieces: &[Piece]) -> f64 {
    pieces.iter().map(|piece| (piece.period.end - piece.period.start) as f64 * piece.share).sum()
}

/// The observation for which capacity is sought.
#[derive(Clone, Copy)]
pub struct Request {
    pub schedule: Schedule,
    pub capture_limit: Time,
    /// The payload with its frame.
    pub link_bytes: f64,
    pub footprint_bytes: i64,
}
