//! A station's policy for its terrestrial links: which are slow, which save new items, and when their backlog paces
//! the satellites.
//!
//! A link is *ample* if its rate is at least twice a station's share of what all robots can upload, for each station whose
//! uploads it carries. Only an ample link paces satellites, because pacing then drains the fleet's backlog faster than
//! robots can add to it. Another link becomes *slow* once it has a backlog.
//! The station treats a slow link as a dead one that happens to carry some data:
//! satellites and neighbours relay around it. See journal/backpressure.md.
//!
//! Either takes effect once over a quarter of a cycle of data waits.
//!
//! | Link | The station | Why |
//! | --- | --- | --- |
//! | Ample | *Paces* satellites: it leaves their offers unanswered for up to 12 s, unless some robot is nearly full of custody. | After a long outage, it would otherwise save more than it can replicate in two cycles. |
//! | Any other | Treats it as *slow* until it has nearly drained. It accepts everything, and relays as if the link were down. If all its links are slow, each first carries different unsaved observations. | A slow link is then never worse than none. |
//!
//! Other routes deliver most of a slow link's backlog, so its receiver lists its new payloads in `Stored`.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::fleet::{Fleet, NodeId, Role};
use cairn_model::item::Item;
use cairn_model::plan::ContactPlan;
use cairn_model::transfer::Deadline;

use crate::contacts::{get_payload_rate, iter_coming_contacts};
use crate::context::Context;
use crate::timer::has_elapsed;

/// A paced link's offers are answered once it has brought no payload for this long, which is within the 20 s promised.
const MAX_PACING_DELAY_MS: i64 = 12_000;
/// A link stays ample for this fraction of a cycle after its rate was. A measured rate dips while offers are declined.
const AMPLE_HOLD_DIVISOR: i64 = 16;
/// An ample link paces, and another becomes slow, with a backlog of this many cycles.
pub const MAX_BACKLOG_CYCLES: f64 = 0.25;
/// A slow link compares holdings early once its backlog falls below this many cycles.
const DRAINING_BACKLOG_CYCLES: f64 = 0.2;
/// A slow link recovers with a backlog below this many cycles.
const RECOVERED_BACKLOG_CYCLES: f64 = 0.0625;
/// A link *lags* once it needs this much longer than the station's quickest link to send what it has, and until it is level.
/// The neighbours then start within the 20 s of promise 4.
const MAX_LAG_MS: f64 = 6000.0;
/// Only a link below this share of the station's highest rate can lag. Among equal links, a longer queue holds what a
/// comparison of holdings has found, and each change of the lag causes further comparisons.
const MAX_LAGGING_RATE_SHARE: f64 = 0.75;
/// Exceeds the longest interval at which a link retries a payload that could not be read.
const READ_FAILURE_HOLD_MS: i64 = 300_000;
/// A first copy may leave this much later than estimated, behind the transfers that are under way.
const FIRST_COPY_MARGIN_MS: f64 = 60_000.0;
/// The rate of an ample link, as a multiple of one station's share of the robots' upload capacity.
const AMPLE_RATE_FACTOR: f64 = 2.0;
/// The upload capacity is the plan's mean over this many cycles.
const CAPACITY_CYCLES: i64 = 4;
/// No satellite is paced while custody takes more than this share of any robot's capacity.
const MAX_ROBOT_CUSTODY_SHARE: f64 = 0.75;

/// What one open link to a station has to send.
#[derive(Clone, Copy)]
pub struct LinkLoad {
    pub peer: NodeId,
    /// In payload bytes per millisecond.
    pub rate: f64,
    pub waiting_bytes: u64,
    /// The part of `waiting_bytes` that is in the archive class. The rest repairs a peer, and paces nothing.
    pub archive_bytes: u64,
    /// The time that it needs for all that it has, the transfers under way included.
    pub backlog_ms: f64,
    /// Whether it has further payloads that are not yet in its queue.
    pub has_unloaded: bool,
    /// Whether the index could not be read for some of those.
    pub has_failed_read: bool,
    /// The number of stations whose uploads it carries.
    pub source_count: usize,
}

#[derive(Default)]
struct Link {
    rate: f64,
    /// When its rate was last ample.
    ample_at: Option<Timestamp>,
    is_ample: bool,
    is_slow: bool,
    /// Whether its queue has been full since [`Backbone::poll_draining`] last returned it.
    was_full: bool,
    backlog_cycles: f64,
    is_lagging: bool,
    /// When a payload for it last could not be read, for [`READ_FAILURE_HOLD_MS`].
    read_failed_at: Option<Timestamp>,
    is_failing: bool,
    /// Whether it still sends what its peer missed before it opened.
    is_repairing: bool,
    /// When the first copies that were assigned to it will have left.
    first_copies_sent_at: f64,
    /// The first copies that may still be in its queue.
    first_copies: AliasSet,
}

/// What an open link to a satellite shows about the second copies of its uploads.
struct SatellitePass {
    /// When the satellite next meets another station, if it does within a cycle.
    next_station_at: Option<Timestamp>,
    /// What it has already sent to some station.
    delivered: AliasSet,
}

#[derive(Default)]
pub struct Backbone {
    links: BTreeMap<NodeId, Link>,
    /// `None` if the plan has no upload, so that no link is known to be ample.
    ample_rate: Option<f64>,
    passes: BTreeMap<NodeId, SatellitePass>,
    has_full_robot: bool,
    is_pacing: bool,
}

impl Backbone {
    /// Reviews what robots can upload. `custody_shares` has, for each robot that has reported it, the share of its
    /// capacity that custody takes.
    pub fn update_fleet(
        &mut self,
        fleet: &Fleet,
        plan: &ContactPlan,
        mut custody_shares: impl Iterator<Item = f64>,
        now: Timestamp,
    ) {
        let until = now.saturating_add(CAPACITY_CYCLES * fleet.cycle_ms);
        let mut upload_bytes = 0.0;
        // The plan may end before `until`.
        let mut last_end_at = now + 1;
        for robot in fleet.iter_role(Role::Robot) {
            for contact in plan.iter_contacts(robot, now, until) {
                let duration_ms = contact.end_at.min(until) - contact.start_at.max(now);
                last_end_at = last_end_at.max(contact.end_at.min(until));
                upload_bytes += duration_ms as f64 * get_payload_rate(contact, robot);
            }
        }
        let station_rate = upload_bytes / (last_end_at - now) as f64 / fleet.iter_role(Role::Station).count() as f64;
        self.ample_rate = (upload_bytes > 0.0).then_some(AMPLE_RATE_FACTOR * station_rate);
        self.has_full_robot = custody_shares.any(|share| share > MAX_ROBOT_CUSTODY_SHARE);
    }

    /// Takes the load of every open link to a station. Returns whether any has become slow, lagging or failing, or has recovered.
    pub fn update_links(&mut self, loads: &[LinkLoad], now: Timestamp, cycle_ms: i64) -> bool {
        self.links.retain(|peer, _| loads.iter().any(|load| load.peer == *peer));
        self.is_pacing = false;
        let mut has_changed = false;
        let min_backlog_ms = loads.iter().map(|load| load.backlog_ms).fold(f64::INFINITY, f64::min);
        let max_lagging_rate = MAX_LAGGING_RATE_SHARE * loads.iter().map(|load| load.rate).fold(0.0, f64::max);
        for load in loads {
            let link = self.links.entry(load.peer).or_default();
            let to_cycles = |size_bytes: u64| size_bytes as f64 / load.rate / cycle_ms as f64;
            if self.ample_rate.is_some_and(|rate| load.rate >= rate * load.source_count as f64) {
                link.ample_at = Some(now);
            }
            let is_ample = link.ample_at.is_some_and(|time| !has_elapsed(now, time, cycle_ms / AMPLE_HOLD_DIVISOR));
            let limit_cycles = if link.is_slow { RECOVERED_BACKLOG_CYCLES } else { MAX_BACKLOG_CYCLES };
            let has_backlog = to_cycles(load.waiting_bytes) > limit_cycles || (link.is_slow && load.has_unloaded);
            let is_slow = !is_ample && has_backlog;
            let max_lag_ms = if link.is_lagging { MAX_LAG_MS / 6.0 } else { MAX_LAG_MS };
            let is_lagging = load.rate < max_lagging_rate && load.backlog_ms - min_backlog_ms > max_lag_ms;
            link.read_failed_at = load.has_failed_read.then_some(now).or(link.read_failed_at);
            link.read_failed_at.take_if(|time| has_elapsed(now, *time, READ_FAILURE_HOLD_MS));
            let is_failing = link.read_failed_at.is_some();
            has_changed |= (is_slow, is_lagging, is_failing) != (link.is_slow, link.is_lagging, link.is_failing);
            link.is_failing = is_failing;
            link.is_lagging = is_lagging;
            link.is_ample = is_ample;
            link.is_slow = is_slow;
            link.backlog_cycles = to_cycles(load.waiting_bytes);
            link.was_full |= link.backlog_cycles > MAX_BACKLOG_CYCLES;
            link.rate = load.rate;
            self.is_pacing |= is_ample && !self.has_full_robot && to_cycles(load.archive_bytes) > MAX_BACKLOG_CYCLES;
            link.is_repairing &= load.waiting_bytes > load.archive_bytes;
            if load.archive_bytes == 0 {
                link.first_copies = AliasSet::new();
            }
        }
        has_changed
    }

    pub fn record_failed_read(&mut self, peer: NodeId, now: Timestamp) {
        self.links.entry(peer).and_modify(|link| link.read_failed_at = Some(now));
    }

    /// Returns whether other stations can count on this one to forward payloads to `peer`.
    pub fn is_forwarding(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_none_or(|link| !link.is_slow && !link.is_failing)
    }

    pub fn is_slow(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|link| link.is_slow)
    }

    /// Returns whether the link to `peer` has a long backlog, of which other routes deliver much too.
    pub fn is_contended(&self, peer: NodeId) -> bool {
        let is_refilling = |link: &Link| link.is_repairing && link.backlog_cycles > RECOVERED_BACKLOG_CYCLES;
        self.links.get(&peer).is_some_and(|link| link.is_slow || is_refilling(link))
    }

    pub fn is_ample(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|link| link.is_ample)
    }

    /// Returns, once for each time, the links that are behind and whose queue is running out. They have not queued the
    /// replicas that arrived since their last comparison, and would idle or seem to recover before the next.
    pub fn poll_draining(&mut self) -> impl Iterator<Item = NodeId> {
        self.links.iter_mut().filter_map(|(peer, link)| {
            let is_draining = (link.is_slow || link.is_repairing) && link.backlog_cycles < DRAINING_BACKLOG_CYCLES;
            (is_draining && std::mem::take(&mut link.was_full)).then_some(*peer)
        })
    }

    /// Returns whether `peer` gets a new item clearly later than another station does.
    pub fn is_lagging(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|link| link.is_lagging)
    }

    /// Notes that the link to `peer` has queued old items in the replication class.
    pub fn start_repair(&mut self, peer: NodeId) {
        self.links.entry(peer).or_default().is_repairing = true;
    }

    /// Returns whether the link to `peer` has older items to send, behind which a new one must queue.
    pub fn is_behind(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|link| link.is_slow || link.is_repairing)
    }

    /// Returns whether the offers of a satellite, whose link has been idle since `idle_since`, wait for the backlog to drain.
    pub fn must_wait(&self, idle_since: Timestamp, now: Timestamp) -> bool {
        self.is_pacing && !has_elapsed(now, idle_since, MAX_PACING_DELAY_MS)
    }

    pub fn start_pass(&mut self, context: &Context, satellite: NodeId) {
        let mut contacts = iter_coming_contacts(context, satellite, Role::Station, context.cycle_ms());
        let next_station_at =
            contacts.find(|contact| contact.get_peer(satellite) != context.id()).map(|contact| contact.start_at);
        self.passes.insert(satellite, SatellitePass { next_station_at, delivered: AliasSet::new() });
    }

    /// Notes that `satellite` has sent `aliases` to some station, so that they are saved once they arrive here.
    pub fn record_delivered(&mut self, satellite: NodeId, aliases: &AliasSet) {
        self.passes.entry(satellite).and_modify(|pass| pass.delivered = aliases.clone());
    }

    /// Forgets the closed link to `peer`, which is a satellite or a station.
    pub fn remove_link(&mut self, peer: NodeId) {
        self.links.remove(&peer);
        self.passes.remove(&peer);
    }

    /// Returns the link that saves a new `item` soonest, if every link is behind. Each link then carries different
    /// unsaved items, so that their rates add up. Otherwise a link that is not behind saves it.
    ///
    /// A new item may pass the backlog only to be saved. So no link takes one that the satellite `sender` has brought to
    /// another station, or will bring there sooner. On a slow link, the returned deadline is the time of that pass, so
    /// that first copies which are assigned later cannot delay the item beyond it.
    pub fn assign_first_copy(
        &mut self,
        item: &Item,
        sender: Option<NodeId>,
        now: Timestamp,
    ) -> Option<(NodeId, Deadline)> {
        if !self.links.keys().all(|peer| self.is_behind(*peer)) {
            return None;
        }
        let unsaved_until = match sender.and_then(|sender| self.passes.get(&sender)) {
            Some(pass) if pass.delivered.contains(item.alias) => return None,
            pass => pass.and_then(|pass| pass.next_station_at).unwrap_or(Timestamp::MAX),
        };
        let compute_sent_at =
            |link: &Link| link.first_copies_sent_at.max(now as f64) + f64::from(item.size_bytes) / link.rate.max(1.0);
        let is_useful = |link: &Link| compute_sent_at(link) + FIRST_COPY_MARGIN_MS < unsaved_until as f64;
        let links = self.links.iter_mut().filter(|(_, link)| is_useful(link));
        let (peer, link) = links.min_by(|left, right| compute_sent_at(left.1).total_cmp(&compute_sent_at(right.1)))?;
        link.first_copies_sent_at = compute_sent_at(link);
        link.first_copies.insert(item.alias);
        Some((*peer, if link.is_slow { Deadline::At(unsaved_until) } else { Deadline::Immediate }))
    }

    /// Notes that the station `holder` has stored `aliases`. Returns the other peers that had first copies of some.
    pub fn remove_first_copies(&mut self, holder: NodeId, aliases: &AliasSet) -> Vec<NodeId> {
        let mut peers = Vec::new();
        for (peer, link) in self.links.iter_mut().filter(|(_, link)| !link.first_copies.is_empty()) {
            let stored = link.first_copies.intersection(aliases);
            link.first_copies.remove_all(&stored);
            if !stored.is_empty() && *peer != holder {
                peers.push(*peer);
            }
        }
        peers
    }
}

#[cfg(test)]
mod tests {
    use cairn_model::plan::Contact;

    use super::*;
    use crate::tests::harness::{CYCLE_MS, ROBOT, SATELLITE, START, create_fleet, create_item};

    const PEER: NodeId = NodeId(7);
    const OTHER_PEER: NodeId = NodeId(8);
    /// The robot can upload 238 bytes per millisecond and there is one station, so 476 is ample.
    const AMPLE_RATE: f64 = 480.0;
    const THIN_RATE: f64 = 470.0;

    fn create_backbone(custody_share: f64) -> Backbone {
        let upload = Contact {
            start_at: START,
            end_at: START + CYCLE_MS,
            node_a: ROBOT,
            node_b: SATELLITE,
            rate_ab_bps: 2_000_000,
            rate_ba_bps: 2_000_000,
            is_half_duplex: false,
            delay_ms: 8.0,
            loss: 0.0,
        };
        let mut backbone = Backbone::default();
        backbone.update_fleet(&create_fleet(), &ContactPlan::new(vec![upload]), [custody_share].into_iter(), START);
        backbone
    }

    fn create_load(peer: NodeId, rate: f64, backlog_cycles: f64) -> LinkLoad {
        let waiting_bytes = (rate * backlog_cycles * CYCLE_MS as f64) as u64;
        LinkLoad {
            peer,
            rate,
            waiting_bytes,
            archive_bytes: waiting_bytes,
            backlog_ms: backlog_cycles * CYCLE_MS as f64,
            has_unloaded: false,
            has_failed_read: false,
            source_count: 1,
        }
    }

    #[test]
    fn only_an_ample_link_paces_and_only_while_robots_have_room() {
        let cases = [
            (AMPLE_RATE, 0.3, 0.5, (true, false)),
            (AMPLE_RATE, 0.2, 0.5, (false, false)),
            (AMPLE_RATE, 0.3, 0.8, (false, false)),
            (THIN_RATE, 0.3, 0.5, (false, true)),
            (THIN_RATE, 0.2, 0.5, (false, false)),
        ];
        for (rate, backlog_cycles, custody_share, expected) in cases {
            let mut backbone = create_backbone(custody_share);
            backbone.update_links(&[create_load(PEER, rate, backlog_cycles)], START, CYCLE_MS);
            assert_eq!(
                (backbone.must_wait(START, START + 11_000), backbone.is_slow(PEER)),
                expected,
                "{rate} {backlog_cycles}"
            );
            assert!(!backbone.must_wait(START, START + 12_000));
        }
    }

    #[test]
    fn slow_link_recovers_once_it_has_nearly_drained() {
        let mut backbone = create_backbone(0.0);
        let changes = [0.3, 0.1, 0.05].map(|backlog_cycles| {
            backbone.update_links(&[create_load(PEER, THIN_RATE, backlog_cycles)], START, CYCLE_MS)
        });
        assert_eq!(changes, [true, false, true]);
    }

    #[test]
    fn longer_queue_on_an_equally_fast_link_changes_nothing() {
        let loads = [create_load(PEER, AMPLE_RATE, 0.2), create_load(OTHER_PEER, 1.2 * AMPLE_RATE, 0.0)];
        assert!(loads[0].backlog_ms > 2.0 * MAX_LAG_MS);
        assert!(!create_backbone(0.0).update_links(&loads, START, CYCLE_MS));
    }

    #[test]
    fn link_that_lags_behind_the_others_is_not_prompt_until_it_is_level() {
        let mut backbone = create_backbone(0.0);
        for (backlogs_s, expected) in
            [([60.0, 55.0], true), ([60.0, 50.0], false), ([5.0, 0.0], false), ([0.5, 0.0], true)]
        {
            let loads = [(PEER, AMPLE_RATE, backlogs_s[0]), (OTHER_PEER, 2.0 * AMPLE_RATE, backlogs_s[1])]
                .map(|(peer, rate, backlog_s)| create_load(peer, rate, backlog_s * 1000.0 / CYCLE_MS as f64));
            backbone.update_links(&loads, START, CYCLE_MS);
            assert_eq!([PEER, OTHER_PEER].map(|peer| !backbone.is_lagging(peer)), [expected, true], "{backlogs_s:?}");
        }
    }

    #[test]
    fn slow_link_is_reported_once_each_time_that_it_drains() {
        let mut backbone = create_backbone(0.0);
        let counts = [0.1, 0.3, 0.19, 0.22, 0.1, 0.3, 0.1].map(|backlog_cycles| {
            backbone.update_links(&[create_load(PEER, THIN_RATE, backlog_cycles)], START, CYCLE_MS);
            backbone.poll_draining().count()
        });
        assert_eq!(counts, [0, 0, 1, 0, 0, 0, 1]);
    }

    #[test]
    fn slow_links_share_first_copies_by_rate() {
        let mut backbone = create_backbone(0.0);
        backbone.update_links(&[create_load(PEER, 300.0, 1.0), create_load(OTHER_PEER, 100.0, 1.0)], START, CYCLE_MS);
        assert_eq!(
            (0..100).filter(|_| backbone.assign_first_copy(&create_item(0), None, START).unwrap().0 == PEER).count(),
            75
        );
        backbone.update_links(&[create_load(PEER, 300.0, 1.0), create_load(OTHER_PEER, 100.0, 0.0)], START, CYCLE_MS);
        assert_eq!(backbone.assign_first_copy(&create_item(0), None, START), None);
    }

    #[test]
    fn slow_link_takes_a_first_copy_only_if_the_satellite_cannot_save_it_sooner() {
        let item = create_item(0);
        for (next_station_at, is_delivered, expected) in [
            (Some(START + CYCLE_MS / 2), false, Some(PEER)),
            (Some(START + 1000), false, None),
            (Some(START + CYCLE_MS / 2), true, None),
            (None, false, Some(PEER)),
            (None, true, None),
        ] {
            let mut backbone = create_backbone(0.0);
            backbone.update_links(&[create_load(PEER, THIN_RATE, 1.0)], START, CYCLE_MS);
            backbone.passes.insert(SATELLITE, SatellitePass { next_station_at, delivered: AliasSet::new() });
            backbone.record_delivered(SATELLITE, &is_delivered.then_some(item.alias).into_iter().collect());
            let first_copy = backbone.assign_first_copy(&item, Some(SATELLITE), START);
            let expected = expected.map(|peer| (peer, Deadline::At(next_station_at.unwrap_or(Timestamp::MAX))));
            assert_eq!(first_copy, expected, "next_station_at {next_station_at:?}, is_delivered {is_delivered}");
        }
    }

    #[test]
    fn first_copy_is_reported_once_if_a_third_station_stores_its_item() {
        for (holder, expected) in [(PEER, vec![]), (OTHER_PEER, vec![PEER])] {
            let (mut backbone, item) = (create_backbone(0.0), create_item(0));
            backbone.update_links(&[create_load(PEER, THIN_RATE, 1.0)], START, CYCLE_MS);
            backbone.assign_first_copy(&item, None, START);
            let aliases = AliasSet::from_iter([item.alias]);
            assert_eq!([(); 2].map(|()| backbone.remove_first_copies(holder, &aliases)), [expected, vec![]]);
        }
    }

    #[test]
    fn slow_link_does_not_recover_between_two_reads_of_its_backlog() {
        let mut backbone = create_backbone(0.0);
        for (backlog_cycles, expected) in [(0.0, false), (0.3, true), (0.0, true)] {
            let load = LinkLoad { has_unloaded: true, ..create_load(PEER, THIN_RATE, backlog_cycles) };
            backbone.update_links(&[load], START, CYCLE_MS);
            assert_eq!(backbone.is_slow(PEER), expected);
        }
    }

    #[test]
    fn link_is_behind_until_its_repair_has_drained() {
        let mut backbone = create_backbone(0.0);
        backbone.start_repair(PEER);
        let pushes = create_load(PEER, AMPLE_RATE, 0.1);
        for (load, expected) in [(LinkLoad { archive_bytes: 0, ..pushes }, true), (pushes, false)] {
            backbone.update_links(&[load], START, CYCLE_MS);
            assert_eq!(backbone.is_behind(PEER), expected);
        }
    }
}
