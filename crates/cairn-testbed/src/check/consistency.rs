//! Checks that the schedule allows what a run reports, and that a trace accounts for every answer and save.
//!
//! Each contact has two link rows; payload bytes do not exceed wire bytes, nor wire bytes the contact's capacity by
//! more than 1%; a robot is `down` only during a fault. With a trace, each transfer lies within its contact, and every
//! range sent, observation answered and save follows the transfers that delivered it. A beam's usage stays within its
//! rate and its contacts, and covers its links and transfers, each multicast once. A simulation also reports here each
//! receipt, release or deletion that contradicts the simulated disks.

use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::ByteRange;
use rayon::prelude::*;

use super::beams::audit_beams;
use super::header_trace::audit_headers;
use super::{Input, Verdict};
use crate::run::downloads::sum_daily_downloads;
use crate::run::{Arrival, PutStatus, Time, find_rows};

const MAX_AIR_TIME_SHARE: f64 = 1.01;
const MAX_BUDGET_SHARE: f64 = 1.02;

pub(super) fn validate_run(input: &Input<'_>) -> Verdict {
    let (scenario, run) = (input.scenario, input.run);
    let mut verdict = Verdict { checked_count: run.links.len(), ..Verdict::default() };
    for (index, (observation, outcome)) in scenario.observations.iter().zip(&run.outcomes).enumerate() {
        let is_unexplained = outcome.status == PutStatus::Down
            && input.availability.is_running(observation.robot, observation.time_s, input.tolerance_s);
        verdict.reject_if(is_unexplained, "robot down without a fault", || format!("observation {index}"));
    }
    let mut row_counts = vec![[0; 2]; scenario.contacts.len()];
    for link in &run.links {
        let index = link.contact as usize;
        row_counts[index][usize::from(link.sender == scenario.contacts[index].node_b)] += 1;
        let is_excess = link.new_payload_bytes.saturating_add(link.duplicate_payload_bytes) > link.wire_bytes;
        verdict
            .reject_if(is_excess, "payload bytes above wire bytes", || input.describe_link(link.contact, link.sender));
    }
    for (index, (contact, counts)) in scenario.contacts.iter().zip(row_counts).enumerate() {
        let is_incomplete = contact.start_s < scenario.settings.duration_s && counts != [1, 1];
        verdict.reject_if(is_incomplete, "contact without two link rows", || format!("contact {index}"));
    }
    let volumes = run.links.iter().map(|link| (link.contact, link.sender, link.wire_bytes));
    check_air_time(input, &mut verdict, "wire bytes above contact capacity", volumes);
    for ((robot, day), bytes) in sum_daily_downloads(scenario, run) {
        let Some(budget_bytes) = scenario.nodes[robot.index()].download_bytes_per_day else { continue };
        verdict.reject_if(bytes as f64 > MAX_BUDGET_SHARE * budget_bytes as f64, "download above budget", || {
            format!("{}: {bytes} bytes on day {day}, download_bytes_per_day {budget_bytes}", scenario.get_name(robot))
        });
    }
    audit_beams(input, &mut verdict);
    match &run.transfers {
        Some(transfers) => {
            audit_transfers(input, &mut verdict, transfers);
            audit_headers(input, &mut verdict, transfers);
        }
        None => verdict.unchecked.push("individual transfers (run with --trace)".to_owned()),
    }
    verdict
}

/// `volumes` yields a contact, a sender and a number of bytes.
fn check_air_time(
    input: &Input<'_>,
    verdict: &mut Verdict,
    rule: &'static str,
    volumes: impl Iterator<Item = (u32, NodeId, u64)>,
) {
    let mut air_times_s = vec![[0.0_f64; 2]; input.scenario.contacts.len()];
    for (index, sender, bytes) in volumes.filter(|(_, _, bytes)| *bytes > 0) {
        let contact = &input.scenario.contacts[index as usize];
        let channel = usize::from(sender == contact.node_b && !contact.is_half_duplex);
        air_times_s[index as usize][channel] += 8.0 * bytes as f64 / contact.get_rate_bps(sender) as f64;
    }
    for (index, (contact, [forward_s, backward_s])) in input.scenario.contacts.iter().zip(air_times_s).enumerate() {
        let share = forward_s.max(backward_s) / (contact.end_s - contact.start_s);
        verdict.reject_if(share > MAX_AIR_TIME_SHARE, rule, || format!("contact {index}: {share:.3} of its capacity"));
    }
}

fn audit_transfers(input: &Input<'_>, verdict: &mut Verdict, transfers: &[Arrival]) {
    let scenario = input.scenario;
    verdict.checked_count += transfers.len();
    let volumes = transfers.iter().map(|transfer| (transfer.contact, transfer.sender, transfer.range.len() as u64));
    check_air_time(input, verdict, "transfers above contact capacity", volumes);
    let receptions = Receptions::new(input, transfers);
    let describe_transfer = |transfer: &Arrival| {
        let (link, Arrival { observation, start_s, end_s, .. }) =
            (input.describe_link(transfer.contact, transfer.sender), transfer);
        format!("{link}: observation {observation}, start_s {start_s}, end_s {end_s}")
    };
    for transfer in transfers {
        let contact = &scenario.contacts[transfer.contact as usize];
        let excess_s = (contact.start_s - transfer.start_s).max(transfer.end_s - contact.end_s);
        verdict.reject_if(excess_s > input.tolerance_s, "transfer outside its contact", || describe_transfer(transfer));
    }
    let unexplained = transfers.par_iter().filter(|transfer| {
        !receptions.has_range(transfer.sender, transfer.observation, transfer.range.clone(), transfer.start_s)
    });
    for transfer in unexplained.collect::<Vec<_>>() {
        verdict.reject_if(true, "sent before received", || describe_transfer(transfer));
    }
    for answer in &input.run.answers {
        let visit = &scenario.visits[answer.visit as usize];
        for index in &answer.observations {
            let is_early = !receptions.has_payload(visit.robot, *index, visit.entry_s.unwrap_or_default());
            verdict.reject_if(is_early, "answered before received", || {
                format!("visit {}: observation {index}", answer.visit)
            });
        }
    }
    let stations: Vec<_> = scenario.iter_role(Role::Station).collect();
    let unexplained = input.run.outcomes.par_iter().enumerate().filter(|(index, outcome)| {
        let has_payload =
            |station: &&NodeId| receptions.has_payload(**station, *index as u32, outcome.saved.to_seconds());
        outcome.saved != Time::NEVER && stations.iter().filter(has_payload).nth(1).is_none()
    });
    for (index, _) in unexplained.collect::<Vec<_>>() {
        verdict.reject_if(true, "saved before two stations received it", || format!("observation {index}"));
    }
}

struct Reception {
    observation: u32,
    receiver: NodeId,
    range: ByteRange,
    time: Time,
}

/// The ranges that each node received, sorted by observation and offset.
struct Receptions<'a> {
    input: &'a Input<'a>,
    rows: Vec<Reception>,
}

impl<'a> Receptions<'a> {
    fn new(input: &'a Input<'a>, transfers: &[Arrival]) -> Self {
        let to_reception = |transfer: &Arrival| Reception {
            observation: transfer.observation,
            receiver: input.scenario.contacts[transfer.contact as usize].get_peer(transfer.sender),
            range: transfer.range.clone(),
            time: Time::from_seconds(transfer.end_s),
        };
        let mut rows: Vec<_> = transfers.par_iter().map(to_reception).collect();
        rows.par_sort_unstable_by_key(|row| (row.observation, row.range.start));
        Self { input, rows }
    }

    fn has_payload(&self, node: NodeId, observation: u32, time_s: f64) -> bool {
        self.has_range(node, observation, 0..self.input.scenario.observations[observation as usize].size_bytes, time_s)
    }

    /// Returns whether `node` had captured or received all of `range` by `time_s`.
    fn has_range(&self, node: NodeId, observation: u32, range: ByteRange, time_s: f64) -> bool {
        let (capture, limit_s) =
            (&self.input.scenario.observations[observation as usize], time_s + self.input.tolerance_s);
        if capture.robot == node {
            return capture.time_s <= limit_s && range.end <= capture.size_bytes;
        }
        let rows = find_rows(&self.rows, observation, |row| row.observation).iter();
        let received = rows.filter(|row| row.receiver == node && row.time.to_seconds() <= limit_s);
        received.fold(range.start, |end, row| if row.range.start <= end { end.max(row.range.end) } else { end })
            >= range.end
    }
}
