//! Finds the typing and unit mistakes in a plan that would cut nodes off, or hide that their plan has run out.
//!
//! These need `--force`:
//!
//! - A rate below 8,000 bit/s, or a thousand times below the previous one; a beam a hundred times slower than one of
//!   its contacts
//! - A node whose every contact has a rate of 0 in one direction
//! - `delay_ms` above 10,000, or `loss` of 0.5 or more
//! - More than a day without any pass, within the file or after the running plan. A first plan may start up to a year
//!   ahead.
//! - More than a week between a robot's passes, or one pass that outlasts the others by over a year

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use cairn_model::Timestamp;
use cairn_model::fleet::{Fleet, NodeId, Role};
use cairn_model::plan::{Contact, ContactPlan, MAX_PLAN_GAP_MS};
use cairn_node::fleet::abbreviate_list;
use cairn_node::fleet::manifest::format_time;

use super::{clip_contacts, find_file_start, list_passes};

/// A handshake and a robot's slice of a plan take about ten seconds at this rate.
pub(super) const MIN_RATE_BPS: u64 = 8000;
/// A rate that is written in the next larger unit is lower by this factor.
pub(super) const UNIT_FACTOR: u64 = 1000;
/// Eight times the delay to the Moon.
const MAX_DELAY_MS: f32 = 10_000.0;
/// A loss of 0.5%, written as a percentage, reaches this.
const MIN_REFUSED_LOSS: f32 = 0.5;
const WEEK_MS: i64 = 7 * 86_400_000;
const YEAR_MS: i64 = 366 * 86_400_000;
/// A pass this many times as long as the median is an outlier.
const OUTLIER_FACTOR: i64 = 100;

#[derive(Debug, Default)]
pub struct Findings {
    /// Reasons not to publish the plan.
    pub refusals: Vec<String>,
    pub warnings: Vec<String>,
}

impl Findings {
    /// `other_count` is the number of further problems of the same kind.
    pub(super) fn add_refusal(&mut self, problem: String, other_count: usize) {
        self.refusals.push(if other_count == 0 {
            problem
        } else {
            format!("{problem} (and {other_count} more like it)")
        });
    }
}

/// `contacts` are those of the new file, and `previous` those of the plan that it is spliced into at `start_at`.
pub fn find_mistakes(
    fleet: &Fleet,
    contacts: &[Contact],
    previous: &[Contact],
    start_at: Option<Timestamp>,
    now: Timestamp,
) -> Findings {
    let mut review = Review { fleet, findings: Findings::default() };
    review.check_links(contacts, previous);
    review.check_nodes(contacts);
    let passes = list_passes(fleet, contacts);
    review.check_gaps(&passes, &list_passes(fleet, previous), find_file_start(fleet, contacts, start_at), now);
    review.check_robot_gaps(&passes);
    review.check_durations(&passes);
    review.findings
}

struct Review<'a> {
    fleet: &'a Fleet,
    findings: Findings,
}

impl Review<'_> {
    fn get_name(&self, node: NodeId) -> &str {
        &self.fleet.nodes[node.index()].name
    }

    fn describe_contact(&self, contact: &Contact) -> String {
        let [name_a, name_b] = [contact.node_a, contact.node_b].map(|node| self.get_name(node));
        format!("the contact of {name_a:?} and {name_b:?} at {}", format_time(contact.start_at))
    }

    /// Adds one refusal for all contacts for which `find_problem` returns a problem.
    fn refuse_contacts(&mut self, contacts: &[Contact], find_problem: impl Fn(&Contact) -> Option<String>) {
        let mut problems = contacts.iter().filter_map(|contact| Some((contact, find_problem(contact)?)));
        let Some((contact, problem)) = problems.next() else { return };
        self.findings.add_refusal(format!("{} has {problem}", self.describe_contact(contact)), problems.count());
    }

    fn check_links(&mut self, contacts: &[Contact], previous: &[Contact]) {
        // By sender and receiver, the lowest rate above 0.
        let mut previous_rates_bps: HashMap<_, u64> = HashMap::new();
        for (direction, _, rate_bps) in previous.iter().flat_map(iter_directions) {
            previous_rates_bps
                .entry(direction)
                .and_modify(|lowest| *lowest = rate_bps.min(*lowest))
                .or_insert(rate_bps);
        }
        self.refuse_contacts(contacts, |contact| {
            iter_directions(contact).find_map(|(direction, column, rate_bps)| {
                if rate_bps < MIN_RATE_BPS {
                    return Some(format!("{column} {rate_bps}, below {MIN_RATE_BPS}; the unit is bit/s"));
                }
                let previous_bps =
                    previous_rates_bps.get(&direction).filter(|other| **other / UNIT_FACTOR >= rate_bps)?;
                Some(format!("{column} {rate_bps}, against {previous_bps} in the previous plan; the unit is bit/s"))
            })
        });
        self.refuse_contacts(contacts, |Contact { delay_ms, .. }| {
            (*delay_ms > MAX_DELAY_MS).then(|| format!("delay_ms {delay_ms}, above {MAX_DELAY_MS}"))
        });
        self.refuse_contacts(contacts, |Contact { loss, .. }| {
            (*loss >= MIN_REFUSED_LOSS).then(|| format!("loss {loss}, which is a probability, not a percentage"))
        });
    }

    fn check_nodes(&mut self, contacts: &[Contact]) {
        let list_nodes = |is_selected: fn(&&Contact) -> bool| -> BTreeSet<_> {
            contacts.iter().filter(is_selected).flat_map(|contact| [contact.node_a, contact.node_b]).collect()
        };
        let listed = list_nodes(|_| true);
        let reachable = list_nodes(|contact| contact.rate_ab_bps > 0 && contact.rate_ba_bps > 0);
        let (mut one_way_names, mut absent_names) = (Vec::new(), Vec::new());
        for node in (0..self.fleet.nodes.len() as u16).map(NodeId) {
            if self.fleet.get_role(node).is_some() && !reachable.contains(&node) {
                let names = if listed.contains(&node) { &mut one_way_names } else { &mut absent_names };
                names.push(format!("{:?}", self.get_name(node)));
            }
        }
        if !one_way_names.is_empty() {
            let names = abbreviate_list(&one_way_names);
            self.findings
                .refusals
                .push(format!("every contact of these nodes has a rate of 0 in one direction: {names}"));
        }
        if !absent_names.is_empty() {
            self.findings.warnings.push(format!("these nodes have no contact: {}", abbreviate_list(&absent_names)));
        }
    }

    /// Looks for periods without any pass in the fleet, from `now` to the end of the file.
    fn check_gaps(
        &mut self,
        passes: &[Contact],
        previous_passes: &[Contact],
        file_start_at: Timestamp,
        now: Timestamp,
    ) {
        let mut passes: Vec<_> = clip_contacts(passes, file_start_at..Timestamp::MAX).collect();
        passes.sort_by_key(|pass| pass.start_at);
        let has_running_plan = previous_passes.iter().any(|pass| pass.end_at > now);
        let earlier = clip_contacts(previous_passes, Timestamp::MIN..file_start_at);
        let mut covered_until = earlier.map(|pass| pass.end_at).fold(now, Timestamp::max);
        for (index, pass) in passes.iter().enumerate() {
            let gap_ms = pass.start_at - covered_until;
            let description = || {
                let [start, end] = [covered_until - covered_until % 1000, pass.start_at].map(format_time);
                format!("the fleet has no pass from {start} to {end}; check --start, and that start_s counts from it")
            };
            // A fleet without a running plan may get its first one long before the season.
            let max_gap_ms = if has_running_plan || covered_until > now { MAX_PLAN_GAP_MS } else { YEAR_MS };
            if gap_ms > max_gap_ms {
                return self.findings.refusals.push(description());
            }
            if index == 0 && gap_ms > self.fleet.cycle_ms {
                self.findings.warnings.push(description());
            }
            covered_until = if index == 0 { pass.end_at.max(now) } else { covered_until.max(pass.end_at) };
        }
    }

    /// Times in milliseconds stretch a plan so that the fleet always has some pass, while each robot waits for weeks.
    fn check_robot_gaps(&mut self, passes: &[Contact]) {
        let plan = ContactPlan::new(passes.to_vec());
        let mut longest: Option<(NodeId, Range<Timestamp>)> = None;
        for robot in self.fleet.iter_role(Role::Robot) {
            let mut covered_until = None;
            for pass in plan.iter_contacts(robot, Timestamp::MIN, Timestamp::MAX) {
                let gap = covered_until.unwrap_or(pass.start_at)..pass.start_at;
                if gap.end - gap.start > longest.as_ref().map_or(MAX_PLAN_GAP_MS, |(_, other)| other.end - other.start)
                {
                    longest = Some((robot, gap));
                }
                covered_until = covered_until.max(Some(pass.end_at));
            }
        }
        let Some((robot, gap)) = longest else { return };
        let [start, end] = [gap.start, gap.end].map(format_time);
        let description =
            format!("{:?} has no pass from {start} to {end}; the unit of times is seconds", self.get_name(robot));
        let findings =
            if gap.end - gap.start > WEEK_MS { &mut self.findings.refusals } else { &mut self.findings.warnings };
        findings.push(description);
    }

    /// One pass with a far too late `end_s` would keep its two nodes from ever reporting the end of the plan.
    fn check_durations(&mut self, passes: &[Contact]) {
        let mut durations_ms: Vec<_> = passes.iter().map(|pass| pass.end_at - pass.start_at).collect();
        durations_ms.sort_unstable();
        let Some(median_ms) = durations_ms.get(durations_ms.len().saturating_sub(1) / 2) else { return };
        let last_start_at = passes.iter().map(|pass| pass.start_at).fold(Timestamp::MIN, Timestamp::max);
        let outliers = passes.iter().filter(|pass| (pass.end_at - pass.start_at) / OUTLIER_FACTOR > *median_ms);
        let Some(outlier) = outliers.max_by_key(|pass| pass.end_at) else { return };
        let (contact, end) = (self.describe_contact(outlier), format_time(outlier.end_at));
        let description = format!("{contact} lasts until {end}, long after the other passes; check its end_s");
        if outlier.end_at - last_start_at > YEAR_MS {
            self.findings.refusals.push(description);
        } else if outlier.end_at - last_start_at > MAX_PLAN_GAP_MS {
            self.findings.warnings.push(description);
        }
    }
}

/// Returns the sender and receiver, the column and the rate of each direction whose rate is above 0.
fn iter_directions(contact: &Contact) -> impl Iterator<Item = ([NodeId; 2], &'static str, u64)> + use<> {
    let Contact { node_a, node_b, rate_ab_bps, rate_ba_bps, .. } = *contact;
    let directions = [([node_a, node_b], "rate_ab_bps", rate_ab_bps), ([node_b, node_a], "rate_ba_bps", rate_ba_bps)];
    directions.into_iter().filter(|(_, _, rate_bps)| *rate_bps > 0)
}
