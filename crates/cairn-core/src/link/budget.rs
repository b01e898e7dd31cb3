//! How much one direction of an open link can still carry.

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;
use cairn_model::plan::{Contact, SCHEDULE_TOLERANCE_MS, UNPLANNED_RATE_BPS};

use super::queue::LinkLimits;
use crate::beam::{ACK_BYTES, MIN_ACK_INTERVAL_MS};
use crate::config::NodeConfig;
use crate::contacts::get_payload_rate;
use crate::driver::MIN_AIR_TIME_SHARE;

/// Time kept free at the end of a contact for the last acknowledgement.
const END_MARGIN_MS: i64 = 300;
/// A link that is still open this long after its planned end shows that the clock or the plan is wrong.
const OVERRUN_MS: i64 = 5000;
/// A busy link's rate is measured over this period, which at 2 Mbit/s holds the mission's largest payload.
const MEASUREMENT_MS: i64 = 20_000;
/// A measured rate replaces the expected one below this share of it. Smaller shortfalls are bulk messages or noise.
const SLOW_RATE_SHARE: f64 = 0.75;
/// A link that has stalled is still expected to carry this share, so that it keeps offering.
const MIN_RATE_SHARE: f64 = 0.01;
/// One byte a second, which keeps the duration of a stalled link's backlog finite.
const MIN_BACKLOG_RATE: f64 = 0.001;
/// A link without a published rate may be a dock, so its throughput is measured this often.
const THROUGHPUT_MEASUREMENT_MS: i64 = 2000;
/// A higher throughput replaces the expected rate from this factor on, which bounds the number of new plans.
const MIN_RATE_INCREASE: f64 = 1.5;
/// The MTU of a planned link.
const PACKET_BYTES: f64 = 1500.0;
/// A message waits for the packet that is on the air, and arrives at the end of its own.
const QUEUED_BYTES: f64 = 2.0 * PACKET_BYTES;
/// QUIC acknowledges a packet after this delay, together with those that have followed it.
const ACK_DELAY_MS: f64 = 25.0;
/// What a direction of a half-duplex link may send for each of its ACKs: 58 bytes, and the rest for messages and payload.
const BYTES_PER_ACK: f64 = 145.0;
/// Offers run this far ahead of sending, beyond two round trips: the driver's read-ahead, and a receiver's eviction.
const OFFER_WINDOW_MS: f64 = 3000.0;
/// The same in real time, which an accelerated clock does not shorten.
const MIN_REAL_WINDOW_MS: f64 = 300.0;
/// A link outside the plan is taken to last as long as a typical pass.
const UNPLANNED_DURATION_MS: i64 = 300_000;
/// One plan covers at most this much of a long link, which exceeds any pass.
const MAX_PLANNING_MS: i64 = 900_000;
/// A transfer above this share of a contact goes in ranges, so that the end of the contact wastes no more.
const MAX_TRANSFER_SHARE: f64 = 0.125;
/// The same between stations. A longer transfer would outlast its grant, or never finish between frequent restarts.
const MAX_TERRESTRIAL_TRANSFER_MS: f64 = 30_000.0;

/// A link that takes multicasts leaves the rest of its contact's volume to later messages and unforeseen repairs.
const MULTICAST_VOLUME_SHARE: f64 = 0.97;
/// See [`LinkBudget::compute_spendable_bytes`].
const ARRIVAL_TIME_SHARE: f64 = 0.3;

/// Returns the time from an offer to its reply while both directions are full.
fn estimate_reply_delay_ms(contact: &Contact) -> f64 {
    let rates_bps = [contact.rate_ab_bps, contact.rate_ba_bps].into_iter().filter(|rate_bps| *rate_bps > 0);
    2.0 * f64::from(contact.delay_ms) + rates_bps.map(|rate_bps| 8000.0 * QUEUED_BYTES / rate_bps as f64).sum::<f64>()
}

/// Measures what a link has carried, busy or not. That is a lower bound of its rate.
#[derive(Clone)]
struct ThroughputMeter {
    started_at: Timestamp,
    /// What the driver has had to send since then.
    polled_bytes: u64,
}

impl ThroughputMeter {
    /// Returns bytes per millisecond at the end of each period. The driver still has `unsent_bytes` of earlier polls.
    fn record_poll(&mut self, now: Timestamp, unsent_bytes: u64, polled_bytes: u64) -> Option<f64> {
        let elapsed_ms = now - self.started_at;
        if (0..THROUGHPUT_MEASUREMENT_MS).contains(&elapsed_ms) {
            self.polled_bytes += polled_bytes;
            return None;
        }
        let sent_bytes = self.polled_bytes.saturating_sub(unsent_bytes);
        *self = Self { started_at: now, polled_bytes: unsent_bytes + polled_bytes };
        Some(sent_bytes as f64 / elapsed_ms as f64)
    }
}

#[derive(Clone)]
pub struct LinkBudget {
    /// `None` when the link is open outside the plan.
    end_at: Option<Timestamp>,
    /// How long the contact of `end_at` had lasted when this budget was made.
    start_delay_ms: i64,
    /// When a contact begins to describe the link, other than by following `end_at`.
    next_contact_at: Option<Timestamp>,
    is_half_duplex: bool,
    air_time_share: f64,
    /// In payload bytes per millisecond. With a `throughput_meter` it is an assumption, which rises with the throughput.
    published_rate: f64,
    /// Present if the plan has no contact for this link, so that the driver sends as fast as the link allows.
    throughput_meter: Option<ThroughputMeter>,
    /// Set while the link is clearly slower than published. It may be far below [`MIN_RATE_SHARE`].
    measured_rate: Option<f64>,
    duration_ms: i64,
    is_terrestrial: bool,
    window_ms: f64,
    /// The start of the current period without an empty queue, and the bytes that the driver has had to send in it.
    busy_period: Option<(Timestamp, u64)>,
    /// Whether the driver had payloads after its last poll.
    is_sending: bool,
    /// When the driver will have sent all that it has polled.
    drained_at: Timestamp,
    created_at: Timestamp,
    /// The link bytes that a beam has started for this link since then, and the part of them that was multicast.
    beam_bytes: u64,
    multicast_bytes: u64,
    /// The control messages since then.
    message_bytes: u64,
    /// The rate at which multicasts can use the link's grants, or zero.
    multicast_rate: f64,
}

impl LinkBudget {
    pub fn new(config: &NodeConfig, peer: NodeId, now: Timestamp) -> Self {
        let published = config.plan.find_nearest_contact(config.id, peer, now);
        let plausible = published.map(|contact| contact.replace_implausible_values(config.payload_scale));
        let contact = plausible.as_ref();
        let is_half_duplex = contact.is_some_and(|contact| contact.is_half_duplex);
        let unplanned_rate = UNPLANNED_RATE_BPS as f64 / 8000.0 * config.payload_scale;
        // A link that opens late in its contact suggests a wrong clock, by which little would seem to fit.
        let is_on_time = |contact: &&Contact| now - contact.start_at < (contact.end_at - contact.start_at) / 4;
        let end_at = contact.filter(is_on_time).map(|contact| contact.end_at);
        let find_next_start = || {
            let mut contacts = config.plan.iter_contacts(config.id, now, Timestamp::MAX);
            contacts.find(|next| next.start_at > now && next.get_peer(config.id) == peer).map(|next| next.start_at)
        };
        let next_contact_at = match contact {
            Some(contact) if !contact.is_near(now) => find_next_start().map(|time| time - SCHEDULE_TOLERANCE_MS),
            Some(_) if end_at.is_none() => find_next_start(),
            _ => None,
        };
        Self {
            end_at,
            start_delay_ms: contact.filter(is_on_time).map_or(0, |contact| (now - contact.start_at).max(0)),
            next_contact_at,
            is_half_duplex,
            air_time_share: if is_half_duplex { 0.5 } else { 1.0 },
            published_rate: contact.map_or(unplanned_rate, |contact| get_payload_rate(contact, config.id)),
            throughput_meter: (!is_half_duplex && !contact.is_some_and(|contact| contact.is_near(now)))
                .then_some(ThroughputMeter { started_at: now, polled_bytes: 0 }),
            measured_rate: None,
            duration_ms: contact.map_or(UNPLANNED_DURATION_MS, |contact| contact.end_at - contact.start_at),
            is_terrestrial: contact.is_some_and(|contact| contact.joins_stations(&config.fleet)),
            window_ms: (MIN_REAL_WINDOW_MS * config.speed).max(OFFER_WINDOW_MS)
                + 2.0 * contact.map_or(0.0, estimate_reply_delay_ms),
            busy_period: None,
            is_sending: false,
            drained_at: now,
            created_at: now,
            beam_bytes: 0,
            multicast_bytes: 0,
            message_bytes: 0,
            multicast_rate: 0.0,
        }
    }

    pub fn end_at(&self) -> Option<Timestamp> {
        self.end_at
    }

    pub fn start_delay_ms(&self) -> i64 {
        self.start_delay_ms
    }

    pub fn delay_end(&mut self, delay_ms: i64) {
        self.end_at = self.end_at.map(|end_at| end_at.saturating_add(delay_ms));
    }

    pub fn drained_at(&self) -> Timestamp {
        self.drained_at
    }

    pub fn is_half_duplex(&self) -> bool {
        self.is_half_duplex
    }

    pub fn air_time_share(&self) -> f64 {
        self.air_time_share
    }

    /// Returns the least share of a half-duplex link that leaves a direction room beside its ACKs for the other: 2% at
    /// 2 Mbit/s, and 5% at 0.5 Mbit/s, where an ACK covers fewer packets.
    pub fn compute_min_share(&self) -> f64 {
        (BYTES_PER_ACK / (PACKET_BYTES + ACK_DELAY_MS * self.published_rate)).max(MIN_AIR_TIME_SHARE)
    }

    /// Returns whether the link has outlived its contact, or entered the next one.
    pub fn is_outdated(&self, config: &NodeConfig, peer: NodeId, now: Timestamp) -> bool {
        let is_planned = || config.plan.has_contact(config.id, peer, now);
        self.end_at.is_some_and(|end_at| now >= end_at && (now - end_at > OVERRUN_MS || is_planned()))
            || self.next_contact_at.is_some_and(|time| now >= time)
    }

    /// Returns the expected payload bytes per millisecond.
    pub fn get_rate(&self) -> f64 {
        self.get_floored_rate().unwrap_or(self.published_rate * self.air_time_share)
    }

    fn get_floored_rate(&self) -> Option<f64> {
        self.measured_rate.map(|rate| rate.max(MIN_RATE_SHARE * self.published_rate * self.air_time_share))
    }

    /// Returns the rate by which to judge a backlog. While the driver has payloads, that is without the floor.
    pub fn get_backlog_rate(&self) -> f64 {
        self.measured_rate.filter(|_| self.is_sending).map_or(self.get_rate(), |rate| rate.max(MIN_BACKLOG_RATE))
    }

    /// Returns the payload bytes per millisecond that all the air time would carry.
    pub fn get_published_rate(&self) -> f64 {
        self.published_rate
    }

    pub fn set_air_time_share(&mut self, share: f64) {
        (self.air_time_share, self.measured_rate, self.busy_period) = (share, None, None);
    }

    /// Forgets what was measured by a clock that has since stepped back to `now`.
    pub fn reset_measurements(&mut self, now: Timestamp) {
        (self.measured_rate, self.busy_period, self.drained_at) = (None, None, now);
    }

    pub fn get_remaining_bytes(&self, now: Timestamp) -> u64 {
        // A robot raises the share of a half-duplex direction that has something to send.
        let rate = self.get_rate() / self.air_time_share * self.air_time_share.max(0.95);
        let Some(end_at) = self.end_at else { return u64::MAX };
        let remaining_bytes = ((end_at - now - END_MARGIN_MS) as f64 * rate) as u64;
        if self.multicast_bytes == 0 {
            return remaining_bytes;
        }
        remaining_bytes.min(self.compute_free_volume(end_at))
    }

    /// Returns what the link's rate allows until `until`, less all that it has taken, and the most that acknowledgements can take.
    fn compute_free_volume(&self, until: Timestamp) -> u64 {
        let rate = MULTICAST_VOLUME_SHARE * self.get_rate() - ACK_BYTES / MIN_ACK_INTERVAL_MS;
        // By a clock that is behind, the planned end is further away than the contact is long.
        let max_ms = self.end_at.map_or(i64::MAX, |_| self.duration_ms);
        let volume_bytes = rate * until.saturating_sub(self.created_at).min(max_ms) as f64;
        (volume_bytes as u64).saturating_sub(self.beam_bytes + self.message_bytes)
    }

    /// Returns whether the link may take a multicast, which is faster than its own rate. A half-duplex robot hears nothing
    /// while it sends, and the volume of a link outside the plan is unknown.
    pub fn can_exceed_rate(&self) -> bool {
        !self.is_half_duplex && self.throughput_meter.is_none()
    }

    /// Returns what a link that has taken multicasts may spend on its present deliveries. Its rate bounds what it takes over the
    /// whole contact, and a part of the remaining time stays free for payloads that have yet to arrive.
    pub fn compute_spendable_bytes(&self, now: Timestamp) -> Option<u64> {
        (self.multicast_bytes > 0).then(|| self.compute_free_volume(now.saturating_add(self.compute_spendable_ms(now))))
    }

    /// The same for its unicasts and repairs, if the link runs at `rate_factor` times its rate.
    pub fn compute_unicast_bytes(&self, now: Timestamp, rate_factor: f32) -> u64 {
        let rate = f64::from(rate_factor) * self.get_rate();
        self.end_at.map_or(u64::MAX, |_| (rate * self.compute_spendable_ms(now) as f64) as u64)
    }

    fn compute_spendable_ms(&self, now: Timestamp) -> i64 {
        let remaining_ms = self.end_at.map_or(0, |end_at| end_at.saturating_sub(now).min(MAX_PLANNING_MS));
        (remaining_ms as f64 * (1.0 - ARRIVAL_TIME_SHARE)) as i64
    }

    /// Returns whether the rest of the contact has the time for a multicast of `size_bytes`, and the volume for
    /// `redundancy_factor` times that. A link without a known end has only the volume that it has left unused so far.
    pub fn fits_multicast(&self, now: Timestamp, size_bytes: u32, redundancy_factor: f32) -> bool {
        let max_bytes = (redundancy_factor * size_bytes as f32) as u64;
        u64::from(size_bytes) < self.get_remaining_bytes(now)
            && max_bytes < self.compute_free_volume(self.end_at.unwrap_or(now))
    }

    /// Returns whether this is a pass in which multicasts can exceed the link's rate. A new budget would spend its volume again.
    pub fn is_multicast_pass(&self, now: Timestamp) -> bool {
        let is_in_pass = |end_at: Timestamp| (1..=MAX_PLANNING_MS).contains(&end_at.saturating_sub(now));
        (self.multicast_bytes > 0 || self.takes_multicast()) && self.end_at.is_some_and(is_in_pass)
    }

    /// Keeps the remaining time and volume, after the clock has stepped by `step_ms`.
    pub fn shift_times(&mut self, step_ms: i64) {
        self.delay_end(step_ms);
        self.created_at = self.created_at.saturating_add(step_ms);
    }

    pub fn record_messages(&mut self, size_bytes: u64) {
        self.message_bytes += size_bytes;
    }

    pub fn takes_multicast(&self) -> bool {
        self.multicast_rate > 0.0
    }

    pub fn is_on_beam(&self) -> bool {
        self.beam_bytes > 0
    }

    pub fn set_multicast_rate(&mut self, rate: f64) {
        self.multicast_rate = rate;
    }

    /// Notes a transfer that a beam has started. The wait for a beam says nothing of the link's own rate, so that is not measured.
    pub fn record_beam_transfer(&mut self, now: Timestamp, unsent_bytes: u64, link_bytes: u64, is_multicast: bool) {
        self.record_poll(now, unsent_bytes, link_bytes, false);
        self.beam_bytes += link_bytes;
        self.multicast_bytes += if is_multicast { link_bytes } else { 0 };
    }

    /// Returns what the contact can carry after the transfers that the driver has polled.
    pub fn get_unused_bytes(&self, now: Timestamp) -> u64 {
        self.get_remaining_bytes(self.drained_at.max(now + END_MARGIN_MS))
    }

    /// Returns the volume worth planning for: what all the air time carries until the contact ends, or for 15 minutes.
    pub fn get_planning_bytes(&self, now: Timestamp) -> u64 {
        let remaining_ms = self.end_at.map_or(self.duration_ms, |end_at| end_at - now).min(MAX_PLANNING_MS);
        (remaining_ms as f64 * self.published_rate) as u64
    }

    /// Returns what all the air time carries in the whole contact, or in 15 minutes.
    pub fn get_contact_bytes(&self) -> u64 {
        (self.duration_ms.min(MAX_PLANNING_MS) as f64 * self.published_rate) as u64
    }

    pub fn get_limits(&self, now: Timestamp) -> LinkLimits {
        let max_transfer_bytes = if self.is_terrestrial {
            // The measured rate dips while offers are declined, and short ranges would keep it low.
            MAX_TERRESTRIAL_TRANSFER_MS * self.published_rate
        } else {
            self.duration_ms as f64 * self.get_floored_rate().unwrap_or(self.published_rate) * MAX_TRANSFER_SHARE
        };
        LinkLimits {
            window_bytes: (self.window_ms * self.get_rate().max(self.multicast_rate)).max(3.0) as u64,
            remaining_bytes: self.get_remaining_bytes(now),
            max_transfer_bytes: max_transfer_bytes as u64,
            max_spare_bytes: (self.duration_ms as f64 * self.get_rate() / 2.0) as u64,
        }
    }

    /// Follows a link that is faster than assumed. Returns whether the rate has risen, which makes its plan too small.
    pub fn raise_rate(&mut self, now: Timestamp, unsent_bytes: u64, polled_bytes: u64) -> bool {
        let throughput =
            self.throughput_meter.as_mut().and_then(|meter| meter.record_poll(now, unsent_bytes, polled_bytes));
        let Some(rate) = throughput.filter(|rate| *rate >= MIN_RATE_INCREASE * self.published_rate) else {
            return false;
        };
        self.published_rate = rate;
        self.measured_rate = None;
        self.busy_period = None;
        true
    }

    /// Measures the link's rate from the pace at which the driver takes transfers.
    pub fn record_poll(&mut self, now: Timestamp, unsent_bytes: u64, polled_bytes: u64, is_backlogged: bool) {
        let (mut started_at, mut total_bytes) = self.busy_period.unwrap_or((now, unsent_bytes));
        if now - started_at >= MEASUREMENT_MS {
            let rate = total_bytes.saturating_sub(unsent_bytes) as f64 / (now - started_at) as f64;
            let expected_rate = self.published_rate * self.air_time_share;
            self.measured_rate = (rate < SLOW_RATE_SHARE * expected_rate).then_some(rate);
            (started_at, total_bytes) = (now, unsent_bytes);
        }
        self.drained_at = now.saturating_add(((unsent_bytes + polled_bytes) as f64 / self.get_rate()) as i64);
        self.is_sending = unsent_bytes + polled_bytes > 0;
        self.busy_period = is_backlogged.then_some((started_at, total_bytes + polled_bytes));
    }
}
