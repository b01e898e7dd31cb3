//! Whether a plan has room for the fleet's traffic. Loads are totals over the plan, so they are necessary conditions.
//!
//! | Figure | Meaning |
//! | --- | --- |
//! | Uplink load | A robot's captures (`--gb-per-day 4`) over its uplink capacity. Above 0.94, its backlog grows. |
//! | Station downlink load | What robots can upload, over what all stations can take in. |
//! | Replication load | What enters the archive at other stations, over the capacity from them to this one, by ground or by satellite. |
//! | Longest path | How long data at another station at the plan's start needs to get here. |
//! | Replication in two cycles | Yes if every station has a path from every other and a replication load of at most 0.94. |
//! | Lowest beam share | A beam's rate per robot, at its busiest |
//! | Beam coverage | The part of the contacts' download rates that the beams carry without multicast |

use std::ops::Range;

use cairn_model::Timestamp;
use cairn_model::fleet::{Fleet, NodeId, Role};
use cairn_model::plan::{Contact, ContactPlan};

/// Headers and retransmissions use the rest of a link.
pub const MAX_LOAD: f64 = 0.94;

#[derive(Debug)]
pub struct Assessment {
    /// From the first start to the last end of the passes. Links between stations, which may last years, count only if
    /// there is nothing else.
    pub period: Range<Timestamp>,
    pub robots: Vec<RobotAssessment>,
    pub stations: Vec<StationAssessment>,
    /// What robots can upload, over what stations together can take in.
    pub ingest_load: f64,
    /// Contacts with a revoked node or without a return path. They count for nothing.
    pub unusable_contact_count: usize,
}

#[derive(Debug)]
pub struct RobotAssessment {
    pub node: NodeId,
    pub contact_count: usize,
    /// Captured bytes over uplink capacity; infinite without contacts.
    pub uplink_load: f64,
    pub longest_gap_s: f64,
}

#[derive(Debug)]
pub struct StationAssessment {
    pub node: NodeId,
    /// The bytes that enter the archive at other stations, over the capacity from them to this one.
    pub replication_load: f64,
    /// How long data that another station holds at the start takes to get here, at worst. `None` if it never does.
    pub longest_path_s: Option<f64>,
}

impl StationAssessment {
    pub fn can_replicate(&self) -> bool {
        self.replication_load <= MAX_LOAD && self.longest_path_s.is_some()
    }
}

/// `capture_bytes_per_day` is per robot.
pub fn assess_plan(fleet: &Fleet, contacts: &[Contact], capture_bytes_per_day: f64) -> Assessment {
    let get_roles = |contact: &Contact| [contact.node_a, contact.node_b].map(|node| fleet.get_role(node));
    let is_usable =
        |contact: &Contact| contact.rate_ab_bps.min(contact.rate_ba_bps) > 0 && !get_roles(contact).contains(&None);
    let plan = ContactPlan::new(contacts.iter().copied().filter(is_usable).collect());
    let period = compute_span(list_passes(fleet, contacts).iter()).unwrap_or(0..0);
    let iter_contacts = |node| plan.iter_contacts(node, period.start, period.end);
    // Bytes that `node` can send to, and receive from, the peers that are stations, or those that are not.
    let sum_capacity = |node, is_station: bool| {
        let selected = iter_contacts(node)
            .filter(|contact| (fleet.get_role(contact.get_peer(node)) == Some(Role::Station)) == is_station);
        selected.fold((0.0, 0.0), |(sent, received), contact| {
            let bytes_per_bps = (contact.end_at.min(period.end) - contact.start_at.max(period.start)) as f64 / 8000.0;
            let [outbound, inbound] =
                [node, contact.get_peer(node)].map(|sender| contact.get_rate_bps(sender) as f64 * bytes_per_bps);
            (sent + outbound, received + inbound)
        })
    };

    let captured_bytes = capture_bytes_per_day * (period.end - period.start) as f64 / 86_400_000.0;
    let mut uploaded_bytes = 0.0;
    let assess_robot = |node| {
        let capacity_bytes = sum_capacity(node, false).0 + sum_capacity(node, true).0;
        uploaded_bytes += captured_bytes.min(capacity_bytes);
        let (gap_ms, last_end_at) = iter_contacts(node).fold((0, period.start), |(gap_ms, end_at), contact| {
            (gap_ms.max(contact.start_at - end_at), end_at.max(contact.end_at))
        });
        let longest_gap_s = gap_ms.max(period.end - last_end_at) as f64 / 1000.0;
        let uplink_load = compute_load(captured_bytes, capacity_bytes);
        RobotAssessment { node, contact_count: iter_contacts(node).count(), uplink_load, longest_gap_s }
    };
    let robots = fleet.iter_role(Role::Robot).map(assess_robot).collect();

    let feeders = fleet.iter_role(Role::Station).map(|node| sum_capacity(node, false));
    let (total_up_bytes, total_down_bytes) = feeders.fold((0.0, 0.0), |total, own| (total.0 + own.0, total.1 + own.1));
    let ingest_load = compute_load(uploaded_bytes, total_down_bytes);
    let compute_arrivals = |source| plan.compute_earliest_arrivals(&[(source, period.start)], period.end);
    let arrivals_by_source: Vec<_> = fleet.iter_role(Role::Station).map(compute_arrivals).collect();
    let assess_station = |node: NodeId| {
        // Stations share the ingest in proportion to their downlinks. Relayed copies get the downlink that remains.
        let ((up_bytes, down_bytes), used_share) = (sum_capacity(node, false), ingest_load.min(1.0));
        let relayed_bytes = f64::min(total_up_bytes - up_bytes, down_bytes * (1.0 - used_share));
        let replication_load =
            compute_load((total_down_bytes - down_bytes) * used_share, sum_capacity(node, true).1 + relayed_bytes);
        let latest_at = arrivals_by_source
            .iter()
            .try_fold(period.start, |latest, arrivals| Some(latest.max((*arrivals.get(node.index())?)?)));
        StationAssessment {
            node,
            replication_load,
            longest_path_s: latest_at.map(|time| (time - period.start) as f64 / 1000.0),
        }
    };
    let stations = fleet.iter_role(Role::Station).map(assess_station).collect();
    Assessment { period, robots, stations, ingest_load, unusable_contact_count: contacts.len() - plan.contacts().len() }
}

/// Returns the contacts that show which period a plan covers. Links between stations may last years, so they count only
/// if there is nothing else.
pub fn list_passes(fleet: &Fleet, contacts: &[Contact]) -> Vec<Contact> {
    let passes: Vec<_> = contacts.iter().copied().filter(|contact| !contact.joins_stations(fleet)).collect();
    if passes.is_empty() { contacts.to_vec() } else { passes }
}

fn compute_span<'a>(contacts: impl Iterator<Item = &'a Contact>) -> Option<Range<Timestamp>> {
    let periods = contacts.map(|contact| contact.start_at..contact.end_at);
    periods.reduce(|span, period| span.start.min(period.start)..span.end.max(period.end))
}

fn compute_load(offered_bytes: f64, capacity_bytes: f64) -> f64 {
    if offered_bytes > 0.0 { offered_bytes / capacity_bytes } else { 0.0 }
}
