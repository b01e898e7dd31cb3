//! When nodes ran and links worked.

use std::ops::Range;

use cairn_model::fleet::NodeId;
use cairn_model::plan::{Contact, ContactPlan, count_peak_contacts};

use super::{ContactRow, Fault, FaultKind, Scenario};

/// The scenario's schedule less its faults.
pub struct Availability<'a> {
    scenario: &'a Scenario,
    /// By node index.
    downtime: Vec<Vec<Range<f64>>>,
    faults: Vec<Vec<&'a Fault>>,
    /// The contacts that beams carry, in milliseconds from the scenario's start.
    beam_contacts: ContactPlan,
}

impl<'a> Availability<'a> {
    /// `measured_downtime` adds to the periods of the faults that stop a node.
    pub fn new(scenario: &'a Scenario, measured_downtime: &[(NodeId, Range<f64>)]) -> Self {
        let (mut downtime, mut faults) = (vec![vec![]; scenario.nodes.len()], vec![vec![]; scenario.nodes.len()]);
        for fault in &scenario.faults {
            faults[fault.node.index()].push(fault);
            downtime[fault.node.index()].extend(fault.stops_node().then(|| fault.get_period()));
        }
        for (node, period) in measured_downtime {
            downtime[node.index()].push(period.clone());
        }
        let is_on_beam = |row: &&ContactRow| {
            scenario.find_beam(row.node_a, row.node_b).or_else(|| scenario.find_beam(row.node_b, row.node_a)).is_some()
        };
        let beam_contacts = scenario.contacts.iter().filter(is_on_beam).map(|row| row.to_contact(0));
        Self { scenario, downtime, faults, beam_contacts: ContactPlan::new(beam_contacts.collect()) }
    }

    pub fn get_faults(&self, node: NodeId) -> &[&'a Fault] {
        &self.faults[node.index()]
    }

    /// Returns whether `node` ran from `tolerance_s` before `time_s` until `tolerance_s` after it.
    pub fn is_running(&self, node: NodeId, time_s: f64, tolerance_s: f64) -> bool {
        let mut periods = self.downtime[node.index()].iter();
        periods.all(|period| time_s + tolerance_s < period.start || period.end <= time_s - tolerance_s)
    }

    /// Returns the period and rate factor of each link fault that applies to `contact`.
    pub fn iter_link_faults(&self, contact: &ContactRow) -> impl Iterator<Item = (Range<f64>, f64)> {
        let faults = self.get_faults(contact.node_a).iter().chain(self.get_faults(contact.node_b));
        faults.filter_map(|fault| match fault.kind {
            FaultKind::Unenrolled => Some((self.find_unlisted_period(fault, contact.get_peer(fault.node)), 0.0)),
            _ => Some((fault.get_period(), fault.get_rate_factor(contact)?)),
        })
    }

    /// Returns the period in which the manifest of `node` lacks the station of the `unenrolled` fault.
    fn find_unlisted_period(&self, unenrolled: &Fault, node: NodeId) -> Range<f64> {
        let Range { start, end: enrolled_s } = unenrolled.get_period();
        let delays =
            self.get_faults(node).iter().filter(|it| it.kind == FaultKind::LateManifest && it.start_s < enrolled_s);
        start..delays.map(|fault| fault.get_period().end).fold(enrolled_s, f64::max)
    }

    /// Returns the product of the factors of the link faults that apply to `contact` at any time in `period`.
    pub fn get_rate_factor(&self, contact: &ContactRow, period: Range<f64>) -> f64 {
        let faults = self.iter_link_faults(contact);
        faults.filter(|(other, _)| other.start < period.end && period.start < other.end).map(|fault| fault.1).product()
    }

    /// Returns the published rate on which `sender` can count throughout `contact`. On a beam, that is at most an equal share
    /// among the most robots that have a contact with the satellite at once during this one.
    pub fn get_assured_rate_bps(&self, contact: &ContactRow, sender: NodeId) -> u64 {
        let rate_bps = contact.get_rate_bps(sender);
        let Some(beam) = self.scenario.find_beam(sender, contact.get_peer(sender)) else { return rate_bps };
        let Contact { start_at, end_at, .. } = contact.to_contact(0);
        let robot_count = count_peak_contacts(self.beam_contacts.iter_contacts(sender, start_at, end_at - 1));
        rate_bps.min(beam.down_bps / u64::from(robot_count.max(1)))
    }

    /// Returns the parts of `period` in which the rate factor of `contact` is constant, each with that factor.
    pub fn split_by_rate(&self, contact: &ContactRow, period: &Range<f64>) -> Vec<(Range<f64>, f64)> {
        let changes_s = self.iter_link_faults(contact).flat_map(|(fault, _)| [fault.start, fault.end]);
        let mut bounds_s: Vec<_> =
            changes_s.filter(|time_s| period.contains(time_s)).chain([period.start, period.end]).collect();
        bounds_s.sort_by(f64::total_cmp);
        bounds_s.dedup();
        bounds_s.windows(2).map(|pair| (pair[0]..pair[1], self.get_rate_factor(contact, pair[0]..pair[1]))).collect()
    }

    /// Returns the periods of the run, in order, in which `contact` was open, carried packets, and both nodes ran.
    pub fn list_working_periods(&self, contact: &ContactRow) -> Vec<Range<f64>> {
        self.subtract_outages(contact, Vec::new())
    }

    /// Returns the parts of the working periods in which `sender` could read payloads and its peer had its whole quota.
    pub fn list_usable_periods(&self, contact: &ContactRow, sender: NodeId) -> Vec<Range<f64>> {
        let read_errors = self.get_faults(sender).iter().filter(|fault| fault.kind == FaultKind::ReadError);
        let peer_faults = self.get_faults(contact.get_peer(sender)).iter();
        let full_disks = peer_faults.filter(|fault| matches!(fault.kind, FaultKind::DiskFull { .. }));
        self.subtract_outages(contact, read_errors.chain(full_disks).map(|fault| fault.get_period()).collect())
    }

    /// Returns the periods of `contact` outside its link outages, its nodes' downtime and the further `outages`.
    fn subtract_outages(&self, contact: &ContactRow, mut outages: Vec<Range<f64>>) -> Vec<Range<f64>> {
        let link_outages = self.iter_link_faults(contact).filter(|(_, factor)| *factor == 0.0).map(|fault| fault.0);
        let node_outages = self.downtime[contact.node_a.index()].iter().chain(&self.downtime[contact.node_b.index()]);
        outages.extend(link_outages.chain(node_outages.cloned()));
        let end_s = if contact.loss < 1.0 { contact.end_s.min(self.scenario.settings.duration_s) } else { 0.0 };
        outages.push(end_s..f64::INFINITY);
        outages.sort_by(|left, right| left.start.total_cmp(&right.start));
        let (mut periods, mut start_s) = (Vec::new(), contact.start_s.max(0.0));
        for outage in outages {
            periods.extend((start_s < outage.start).then_some(start_s..outage.start));
            start_s = start_s.max(outage.end);
        }
        periods
    }

    /// Returns the usable periods as a plan whose times are milliseconds from the scenario's start. A period that is
    /// usable in one direction only has a rate of zero in the other.
    pub fn to_working_plan(&self) -> ContactPlan {
        let mut contacts = Vec::new();
        for contact in &self.scenario.contacts {
            let mut add_periods = |row: ContactRow, periods: Vec<Range<f64>>| {
                let rows =
                    periods.into_iter().map(|period| ContactRow { start_s: period.start, end_s: period.end, ..row });
                contacts.extend(rows.map(|row| row.to_contact(0)));
            };
            let forward = self.list_usable_periods(contact, contact.node_a);
            let backward = self.list_usable_periods(contact, contact.node_b);
            if forward == backward {
                add_periods(*contact, forward);
            } else {
                add_periods(ContactRow { rate_ba_bps: 0, ..*contact }, forward);
                add_periods(ContactRow { rate_ab_bps: 0, ..*contact }, backward);
            }
        }
        ContactPlan::new(contacts)
    }
}
