//! What a plan asks of its beams, and the mistakes in their rates.

use cairn_model::Timestamp;
use cairn_model::fleet::{Fleet, NodeId, Role};
use cairn_model::plan::{Beam, Beams, Contact, ContactPlan, count_peak_contacts};
use cairn_node::fleet::abbreviate_list;

use super::Findings;
use super::mistakes::{MIN_RATE_BPS, UNIT_FACTOR};

/// A robot receives the whole carrier, so a beam that is this many times slower than its contact is in a wrong unit.
const MAX_CONTACT_FACTOR: u64 = 100;
/// A handshake and the first part of a payload take about 20 s at this rate.
const MIN_SHARE_BPS: u64 = 4000;

#[derive(Debug)]
pub struct BeamAssessment {
    pub satellite: NodeId,
    pub beam: Beam,
    /// The most robots that have a contact with the satellite at once.
    pub peak_robot_count: u32,
    /// What the rates of those contacts would allow the robots to download.
    pub contact_bytes: f64,
    /// The part of that which the beam can carry without multicast.
    pub carried_bytes: f64,
    max_contact_rate_bps: u64,
}

impl BeamAssessment {
    /// Returns each robot's equal share of the beam at its busiest.
    pub fn get_min_share_bps(&self) -> u64 {
        self.beam.down_bps / u64::from(self.peak_robot_count.max(1))
    }
}

/// Leaves out the beams of revoked satellites.
pub fn assess_beams(fleet: &Fleet, contacts: &[Contact], beams: &Beams) -> Vec<BeamAssessment> {
    let has_robot = |contact: &Contact| {
        [contact.node_a, contact.node_b].into_iter().any(|node| fleet.get_role(node) == Some(Role::Robot))
    };
    let plan = ContactPlan::new(contacts.iter().copied().filter(has_robot).collect());
    let assess_beam = |(&satellite, &beam): (&NodeId, &Beam)| {
        let iter_passes = || plan.iter_contacts(satellite, Timestamp::MIN, Timestamp::MAX);
        let mut changes = Vec::from_iter(iter_passes().flat_map(|pass| {
            let rate_bps = i128::from(pass.get_rate_bps(satellite));
            [(pass.start_at, rate_bps), (pass.end_at, -rate_bps)]
        }));
        changes.sort_unstable();
        let (mut total_bps, mut contact_bytes, mut carried_bytes) = (0, 0.0, 0.0);
        for [(start_at, change_bps), (end_at, _)] in changes.array_windows() {
            total_bps += change_bps;
            let bytes_per_bps = (end_at - start_at) as f64 / 8000.0;
            contact_bytes += total_bps as f64 * bytes_per_bps;
            carried_bytes += total_bps.min(beam.down_bps.into()) as f64 * bytes_per_bps;
        }
        BeamAssessment {
            satellite,
            beam,
            peak_robot_count: count_peak_contacts(iter_passes()),
            contact_bytes,
            carried_bytes,
            max_contact_rate_bps: iter_passes().map(|pass| pass.get_rate_bps(satellite)).fold(0, u64::max),
        }
    };
    beams.iter().filter(|(satellite, _)| fleet.get_role(**satellite).is_some()).map(assess_beam).collect()
}

impl Findings {
    /// `previous` are the beams of the plan that is replaced. A rate that it already has was accepted then.
    pub fn check_beams(&mut self, fleet: &Fleet, assessments: &[BeamAssessment], previous: &Beams) {
        let get_name = |node: NodeId| format!("{:?}", fleet.nodes[node.index()].name);
        let mut problems = assessments.iter().filter_map(|assessment| {
            let (down_bps, contact_bps) = (assessment.beam.down_bps, assessment.max_contact_rate_bps);
            let problem = match previous.get(&assessment.satellite).map(|beam| beam.down_bps) {
                Some(previous_bps) if previous_bps == down_bps => return None,
                _ if down_bps < MIN_RATE_BPS => format!("below {MIN_RATE_BPS}"),
                _ if down_bps <= contact_bps / MAX_CONTACT_FACTOR => {
                    format!("against {contact_bps} for one of its robots")
                }
                Some(previous_bps) if down_bps <= previous_bps / UNIT_FACTOR => {
                    format!("against {previous_bps} in the previous plan")
                }
                _ => return None,
            };
            let name = get_name(assessment.satellite);
            Some(format!("the beam of {name} has down_bps {down_bps}, {problem}; the unit is bit/s"))
        });
        if let Some(problem) = problems.next() {
            return self.add_refusal(problem, problems.count());
        }
        let busiest = assessments.iter().min_by_key(|assessment| assessment.get_min_share_bps());
        if let Some(busiest) = busiest.filter(|busiest| busiest.get_min_share_bps() < MIN_SHARE_BPS) {
            self.warnings.push(format!(
                "{} robots share the beam of {} at {} bit/s each, which is too little for a first payload within 20 s",
                busiest.peak_robot_count,
                get_name(busiest.satellite),
                busiest.get_min_share_bps()
            ));
        }
        let has_beam =
            |node: &NodeId| assessments.binary_search_by_key(node, |assessment| assessment.satellite).is_ok();
        let names = Vec::from_iter(fleet.iter_role(Role::Satellite).filter(|node| !has_beam(node)).map(get_name));
        if !(assessments.is_empty() || names.is_empty()) {
            let names = abbreviate_list(&names);
            self.warnings
                .push(format!("these satellites have no beam, so each robot gets its contact's rate: {names}"));
        }
    }
}
