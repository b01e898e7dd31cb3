//! Checks that a trace accounts for every header that an answer lists or a node sends.

use cairn_model::fleet::NodeId;
use rayon::prelude::*;

use super::{Input, Verdict};
use crate::run::{Arrival, HeaderArrival, Time, find_rows};

/// When `node` got the header of `observation`, alone or at the start of a part of its payload.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Reception {
    observation: u32,
    node: NodeId,
    time: Time,
}

pub(super) fn audit_headers(input: &Input<'_>, verdict: &mut Verdict, transfers: &[Arrival]) {
    let (scenario, headers) = (input.scenario, &input.run.header_arrivals);
    verdict.checked_count += headers.len();
    let to_reception = |contact: u32, sender: NodeId, observation: u32, time_s: f64| Reception {
        observation,
        node: scenario.contacts[contact as usize].get_peer(sender),
        time: Time::from_seconds(time_s),
    };
    let with_payloads =
        transfers.par_iter().map(|row| to_reception(row.contact, row.sender, row.observation, row.start_s));
    let alone = headers.par_iter().map(|row| to_reception(row.contact, row.sender, row.observation, row.time_s));
    let mut receptions: Vec<_> = with_payloads.chain(alone).collect();
    receptions.par_sort_unstable();
    let has_header = |node: NodeId, observation: u32, time_s: f64| {
        let capture = &scenario.observations[observation as usize];
        let limit_s = time_s + input.tolerance_s;
        let mut rows = find_rows(&receptions, observation, |row| row.observation).iter();
        (capture.robot == node && capture.time_s <= limit_s)
            || rows.any(|row| row.node == node && row.time.to_seconds() <= limit_s)
    };

    let describe_row = |row: &HeaderArrival| {
        format!(
            "{}: observation {}, time_s {}",
            input.describe_link(row.contact, row.sender),
            row.observation,
            row.time_s
        )
    };
    for row in headers {
        let contact = &scenario.contacts[row.contact as usize];
        let excess_s = (contact.start_s - row.time_s).max(row.time_s - contact.end_s);
        verdict.reject_if(excess_s > input.tolerance_s, "header outside its contact", || describe_row(row));
    }
    let unexplained = headers.par_iter().filter(|row| !has_header(row.sender, row.observation, row.time_s));
    for row in unexplained.collect::<Vec<_>>() {
        verdict.reject_if(true, "header sent before received", || describe_row(row));
    }
    for answer in &input.run.answers {
        let visit = &scenario.visits[answer.visit as usize];
        for index in &answer.headers {
            let is_early = !has_header(visit.robot, *index, visit.entry_s.unwrap_or_default());
            verdict.reject_if(is_early, "header listed before received", || {
                format!("visit {}: observation {index}", answer.visit)
            });
        }
    }
}
