//! Checks the reported use of each beam against its rate, its links and, in a traced run, its transfers.

use std::ops::RangeInclusive;

use cairn_model::fleet::NodeId;
use cairn_model::plan::Beam;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Input, Verdict};
use crate::run::{Arrival, BEAM_PERIOD_S, LinkRow};

const MAX_SHARE: f64 = 1.02;
const MIN_SHARE: f64 = 0.98;
/// The transfers that lie wholly in any window of this many periods must fit in its usage.
const WINDOW_LENGTHS: [usize; 3] = [1, 3, 10];

/// What a run reports of one beam.
#[derive(Default)]
struct BeamFacts<'a> {
    /// By index of the period.
    period_bytes: FxHashMap<usize, f64>,
    links: Vec<&'a LinkRow>,
    /// With each multicast once.
    transfers: Vec<&'a Arrival>,
}

fn to_period(time_s: f64) -> usize {
    (time_s / BEAM_PERIOD_S) as usize
}

pub(super) fn audit_beams(input: &Input<'_>, verdict: &mut Verdict) {
    let (scenario, run) = (input.scenario, input.run);
    let Some(usage) = &run.beam_usage else {
        let describe = || format!("the scenario has {} beams", scenario.beams.len());
        return verdict.reject_if(!scenario.beams.is_empty(), "beams without beam_usage.csv", describe);
    };
    let mut facts: FxHashMap<NodeId, BeamFacts<'_>> = FxHashMap::default();
    for row in usage {
        let period_bytes = &mut facts.entry(row.satellite).or_default().period_bytes;
        *period_bytes.entry(to_period(row.start_s)).or_default() += row.wire_bytes as f64;
    }
    for link in run.links.iter().filter(|link| link.is_on_beam(scenario)) {
        facts.entry(link.sender).or_default().links.push(link);
    }
    let mut multicasts = FxHashSet::default();
    for transfer in run.transfers.iter().flatten() {
        let Arrival { contact, sender, observation, start_s, ref range, transmission, .. } = *transfer;
        let Some(beam) = scenario.find_beam(sender, scenario.contacts[contact as usize].get_peer(sender)) else {
            continue;
        };
        let is_multicast = beam.is_multicast && transmission.is_some();
        if !is_multicast || multicasts.insert((transmission, sender, observation, range.clone(), start_s.to_bits())) {
            facts.entry(sender).or_default().transfers.push(transfer);
        }
    }
    for (satellite, beam) in &scenario.beams {
        let (name, facts) = (scenario.get_name(*satellite), facts.remove(satellite).unwrap_or_default());
        check_links(input, verdict, name, *beam, &facts);
        check_transfers(verdict, name, &facts);
    }
}

fn check_links(input: &Input<'_>, verdict: &mut Verdict, name: &str, beam: Beam, facts: &BeamFacts<'_>) {
    let get_contact = |link: &LinkRow| &input.scenario.contacts[link.contact as usize];
    let mut links = facts.links.clone();
    links.sort_by_key(|link| link.contact);
    // Each run of overlapping contacts: its periods, its end, and the least that its links can have cost the beam.
    let mut runs: Vec<(RangeInclusive<usize>, f64, f64)> = Vec::new();
    for (contact, wire_bytes) in links.iter().map(|link| (get_contact(link), link.wire_bytes as f64)) {
        match runs.last_mut().filter(|(_, end_s, _)| contact.start_s < *end_s) {
            Some((periods, end_s, min_bytes)) => {
                *end_s = end_s.max(contact.end_s);
                *periods = *periods.start()..=to_period(*end_s);
                *min_bytes = if beam.is_multicast { min_bytes.max(wire_bytes) } else { *min_bytes + wire_bytes };
            }
            None => runs.push((to_period(contact.start_s)..=to_period(contact.end_s), contact.end_s, wire_bytes)),
        }
    }
    let capacity_bytes = beam.down_bps as f64 / 8.0 * BEAM_PERIOD_S;
    let mut period_bytes = Vec::from_iter(&facts.period_bytes);
    period_bytes.sort_by_key(|(period, _)| **period);
    for (period, &bytes) in period_bytes {
        let describe = || format!("{name}: {bytes} bytes from start_s {}", *period as f64 * BEAM_PERIOD_S);
        verdict.reject_if(bytes > MAX_SHARE * capacity_bytes, "wire bytes above beam capacity", describe);
        let next_run = runs.get(runs.partition_point(|(periods, ..)| periods.end() < period));
        let has_contact = next_run.is_some_and(|(periods, ..)| periods.contains(period));
        verdict.reject_if(bytes > 0.0 && !has_contact, "beam usage without a contact", describe);
    }
    let total_bytes: f64 = facts.period_bytes.values().sum();
    let min_bytes: f64 = runs.iter().map(|(.., min_bytes)| min_bytes).sum();
    verdict.reject_if(total_bytes < MIN_SHARE * min_bytes, "beam usage below its links", || {
        format!("{name}: {total_bytes} bytes, where its links need {min_bytes}")
    });
}

fn check_transfers(verdict: &mut Verdict, name: &str, facts: &BeamFacts<'_>) {
    for length in WINDOW_LENGTHS {
        // By the last period of each window.
        let mut sent_bytes: FxHashMap<usize, f64> = FxHashMap::default();
        for transfer in &facts.transfers {
            let [first, last] = [transfer.start_s, transfer.end_s].map(to_period);
            for window in last.max(first)..first.saturating_add(length) {
                *sent_bytes.entry(window).or_default() += transfer.range.len() as f64;
            }
        }
        let mut sent_bytes = Vec::from_iter(sent_bytes);
        sent_bytes.sort_by_key(|(window, _)| *window);
        for (window, bytes) in sent_bytes {
            let periods = (window + 1).saturating_sub(length)..=window;
            let start_s = *periods.start() as f64 * BEAM_PERIOD_S;
            let used_bytes: f64 = periods.filter_map(|period| facts.period_bytes.get(&period)).sum();
            verdict.reject_if(bytes > MAX_SHARE * used_bytes + 1.0, "transfers above beam usage", || {
                format!("{name}: {bytes} payload bytes in the {length} min from start_s {start_s}, usage {used_bytes}")
            });
        }
    }
}
