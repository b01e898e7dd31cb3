//! Reduces a [`History`] to a [`Run`].

use cairn_model::fleet::{NodeId, Role};
use rayon::prelude::*;
use roaring::{MultiOps, RoaringBitmap};
use rustc_hash::FxHashSet;

use super::completeness::list_false_statements;
use super::coverage::{AreaCoverage, CoverageIndex};
use super::facts::Facts;
use super::history::{NodeRecorder, Traffic};
use super::loads::compute_loads;
use super::ready::ReadyTimes;
use super::timeline::Timeline;
use super::*;
use crate::scenario::{Availability, Scenario};

impl History {
    pub fn finish(self, scenario: &Scenario) -> Run {
        let Self { settings, nodes: mut recorders } = self;
        let timelines: Vec<_> = recorders
            .par_iter_mut()
            .with_max_len(1)
            .map(|recorder| Timeline::replay(scenario, &settings, recorder))
            .collect();
        let mut header_arrivals: Vec<_> =
            recorders.iter_mut().flat_map(|recorder| recorder.headers.take_arrivals()).collect();
        header_arrivals.par_sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
        let (mut answers, mut mismatches, mut downtime) = (Vec::new(), Vec::new(), Vec::new());
        for recorder in &mut recorders {
            answers.append(&mut recorder.answers);
            mismatches.append(&mut recorder.mismatches);
            downtime.extend(recorder.downtime.drain(..).map(|period| (recorder.node, period)));
        }
        answers.sort_by_key(|answer| answer.visit);
        let unstored = answers.par_iter().flat_map(|answer| list_unstored(scenario, &settings, &timelines, answer));
        mismatches.par_extend(unstored);

        let availability = Availability::new(scenario, &downtime);
        let (outcomes, first_archived) = compute_outcomes(scenario, &recorders, &timelines);
        let coverages = CoverageIndex::new(scenario, &outcomes).compute_visited_coverages();
        recorders.par_iter_mut().with_max_len(1).for_each(|recorder| select_headers(scenario, &coverages, recorder));
        let beam_usage = (!scenario.beams.is_empty()).then(|| list_beam_usage(&settings, &recorders));
        let mut run = Run {
            settings,
            answers,
            outcomes,
            links: Vec::new(),
            beam_usage,
            transfers: None,
            header_arrivals,
            evidence: None,
            analysis: None,
        };
        let facts = Facts {
            scenario,
            settings: &run.settings,
            availability: &availability,
            timelines: &timelines,
            outcomes: &run.outcomes,
            first_archived: &first_archived,
            coverages: &coverages,
        };
        mismatches
            .par_extend(run.answers.par_iter().flat_map(|answer| list_false_statements(facts, &recorders, answer)));
        run.links = compute_links(facts, &recorders);
        run.analysis = Some(Analysis::compute(facts, &run, &recorders));
        let needs_loads = run.outcomes.iter().any(|outcome| outcome.is_slow_to_replicate(&scenario.settings));
        let loads = Some(if needs_loads { compute_loads(facts, &recorders) } else { Vec::new() });
        drop(coverages);
        let copies = select_copies(scenario, &availability, &run.outcomes, timelines);
        run.evidence = Some(Evidence { copies, loads, mismatches, downtime });
        run.transfers = run.settings.is_traced.then(|| merge_arrivals(scenario, &run.settings, recorders));
        run
    }
}

/// Unpacks the header arrivals about which a figure asks: all of a station's, and a robot's in the areas that it visits.
/// It unpacks a station's receipts too.
fn select_headers(scenario: &Scenario, coverages: &[AreaCoverage], recorder: &mut NodeRecorder) {
    let visits = scenario.visits.iter().filter(|visit| visit.robot == recorder.node);
    let covering = visits.flat_map(|visit| coverages[visit.area].iter_observations());
    let visited: FxHashSet<_> = covering.map(|(observation, ..)| observation).collect();
    let is_station = scenario.get_role(recorder.node) == Role::Station;
    recorder.headers.select_times(|observation| is_station || visited.contains(&observation));
    recorder.receipts.iter_mut().for_each(|log| log.select_times(|_| true));
}

/// Returns a mismatch for each observation in `answer` that the robot had not stored by the time of the reply.
fn list_unstored(
    scenario: &Scenario,
    settings: &RunSettings,
    timelines: &[Timeline],
    answer: &Answer,
) -> Vec<Mismatch> {
    let visit = &scenario.visits[answer.visit as usize];
    let (node, time_s) = (visit.robot, visit.entry_s.unwrap_or_default());
    let sent_s = answer.sent_s.unwrap_or(time_s);
    let reply_s = sent_s + settings.get_tolerance_s() + answer.latency_ms.unwrap_or(0.0) / 1000.0 * settings.speed;
    let is_unstored =
        |observation: &u32| timelines[node.index()].find_first_stored(*observation).to_seconds() > reply_s;
    let unstored = answer.observations.iter().copied().filter(is_unstored).map(Some);
    unstored.map(|observation| Mismatch { time_s, node, observation, kind: MismatchKind::NotStored }).collect()
}

/// Returns, by observation, its outcome and the time at which a station first stored it.
fn compute_outcomes(
    scenario: &Scenario,
    recorders: &[NodeRecorder],
    timelines: &[Timeline],
) -> (Vec<Outcome>, Vec<Time>) {
    let (row_count, end) = (scenario.observations.len(), Time::from_seconds(scenario.settings.duration_s));
    let mut outcomes = vec![Outcome::UNKNOWN; row_count];
    for (observation, status) in recorders.iter().flat_map(|recorder| &recorder.puts) {
        outcomes[*observation as usize].status = *status;
    }
    for (observation, time) in timelines.iter().flat_map(|timeline| &timeline.releases).filter(|(_, time)| *time <= end)
    {
        let released = &mut outcomes[*observation as usize].released;
        *released = (*released).min(*time);
    }
    let (mut first_archived, mut station_counts) = (vec![Time::NEVER; row_count], vec![0_u16; row_count]);
    for station in scenario.iter_role(Role::Station) {
        let groups = timelines[station.index()].copies.chunk_by(|left, right| left.observation == right.observation);
        for copy in groups.map(|copies| copies[0]).filter(|copy| copy.stored <= end) {
            let index = copy.observation as usize;
            let (outcome, first) = (&mut outcomes[index], &mut first_archived[index]);
            outcome.saved = outcome.saved.min(copy.stored.max(*first));
            outcome.replicated = if *first == Time::NEVER { copy.stored } else { copy.stored.max(outcome.replicated) };
            *first = copy.stored.min(*first);
            station_counts[index] += 1;
        }
    }
    let station_count = scenario.iter_role(Role::Station).count();
    for (outcome, _) in outcomes.iter_mut().zip(station_counts).filter(|(_, count)| usize::from(*count) < station_count)
    {
        outcome.replicated = Time::NEVER;
    }
    (outcomes, first_archived)
}

fn compute_links(facts: Facts<'_>, recorders: &[NodeRecorder]) -> Vec<LinkRow> {
    let Facts { scenario, settings, .. } = facts;
    let sum_sender_traffic = |recorder: &NodeRecorder| sum_traffic(scenario, settings, recorders, recorder.node);
    let mut links_by_sender: Vec<_> = recorders.par_iter().map(sum_sender_traffic).collect();
    let ready_times = ReadyTimes::new(facts, links_by_sender.iter().flatten());
    let senders = recorders.par_iter().zip(&mut links_by_sender).with_max_len(1);
    senders.for_each(|(recorder, links)| ready_times.assign_times(recorder, links));
    let mut links = links_by_sender.concat();
    links.sort_by_key(|link| (link.contact, link.sender != scenario.contacts[link.contact as usize].node_a));
    links
}

/// Returns the rows of `sender`'s links, without ready times.
fn sum_traffic(
    scenario: &Scenario,
    settings: &RunSettings,
    recorders: &[NodeRecorder],
    sender: NodeId,
) -> Vec<LinkRow> {
    let unscale = |bytes: u64| (bytes as f64 / settings.payload_scale).round() as u64;
    let recorder = &recorders[sender.index()];
    let round_duration =
        |worst: Overtaking| Overtaking { duration_s: round_to_milliseconds(worst.duration_s), ..worst };
    let contacts = (0..).zip(&scenario.contacts).take_while(|(_, row)| row.start_s < scenario.settings.duration_s);
    let rows = contacts.filter(|(_, row)| row.has_node(sender)).map(|(contact, row)| {
        let mut traffic = Traffic::default();
        for node in [row.node_a, row.node_b] {
            traffic.add(recorders[node.index()].traffic.get(&(contact, sender)).copied().unwrap_or_default());
        }
        LinkRow {
            contact,
            sender,
            ready_s: None,
            first_payload_s: traffic.first_payload_s.map(round_to_milliseconds),
            wire_bytes: unscale(traffic.wire_bytes),
            new_payload_bytes: unscale(traffic.new_payload_bytes),
            duplicate_payload_bytes: unscale(traffic.duplicate_payload_bytes),
            ready_observation: None,
            overtaking: recorder.send_orders[&contact].worst_overtaking.map(round_duration),
            beam_overtaking: recorder
                .beam_order
                .as_ref()
                .and_then(|order| order.get_worst_overtaking(contact))
                .map(round_duration),
        }
    });
    rows.collect()
}

fn list_beam_usage(settings: &RunSettings, recorders: &[NodeRecorder]) -> Vec<BeamUsage> {
    let rows = recorders.iter().flat_map(|recorder| {
        recorder.beam_bytes.iter().map(|(period, bytes)| BeamUsage {
            satellite: recorder.node,
            start_s: f64::from(*period) * BEAM_PERIOD_S,
            wire_bytes: (bytes / settings.payload_scale).round() as u64,
        })
    });
    rows.filter(|row| row.wire_bytes > 0).collect()
}

fn round_to_milliseconds(time_s: f64) -> f64 {
    Time::from_seconds(time_s).to_seconds()
}

/// Returns all arrivals by end time. Offsets are unscaled, not lengths, so that adjacent ranges stay adjacent.
fn merge_arrivals(scenario: &Scenario, settings: &RunSettings, recorders: Vec<NodeRecorder>) -> Vec<Arrival> {
    let mut arrivals: Vec<_> = recorders.into_iter().filter_map(|recorder| recorder.arrivals).flatten().collect();
    arrivals.par_iter_mut().for_each(|arrival| {
        let size_bytes = scenario.observations[arrival.observation as usize].size_bytes;
        let scaled_bytes = u64::from(settings.scale_size(size_bytes));
        let unscale = |offset: u32| (u64::from(offset) * u64::from(size_bytes) / scaled_bytes) as u32;
        arrival.range = unscale(arrival.range.start)..unscale(arrival.range.end);
        arrival.duplicate_bytes = unscale(arrival.duplicate_bytes);
        [arrival.start_s, arrival.end_s] = [arrival.start_s, arrival.end_s].map(round_to_milliseconds);
    });
    arrivals.par_sort_by(|left, right| left.end_s.total_cmp(&right.end_s));
    arrivals
}

/// Returns [`Evidence::copies`]. For any other observation, the outcome alone shows that the promises hold.
fn select_copies(
    scenario: &Scenario,
    availability: &Availability<'_>,
    outcomes: &[Outcome],
    timelines: Vec<Timeline>,
) -> Vec<StoredCopy> {
    let plan = availability.to_working_plan();
    let select_at_node = |(index, timeline): (usize, &Timeline)| -> RoaringBitmap {
        let node = NodeId(index as u16);
        if scenario.get_role(node) != Role::Station {
            let is_unconfirmed_original = |copy: &&StoredCopy| {
                matches!(copy.state, CopyState::Lost | CopyState::Unread)
                    && scenario.observations[copy.observation as usize].robot == node
            };
            return timeline.copies.iter().filter(is_unconfirmed_original).map(|copy| copy.observation).collect();
        }
        // Nothing is due at a station after its last working contact.
        let last_contact = Time(plan.get_expiry(node).unwrap_or(0) as u32);
        let mut remaining = &timeline.copies[..];
        let is_selected = |(observation, outcome): &(u32, &Outcome)| {
            let copies;
            (copies, remaining) =
                remaining.split_at(remaining.iter().take_while(|copy| copy.observation == *observation).count());
            let stored_s = copies.first().map_or(scenario.settings.duration_s, |copy| copy.stored.to_seconds());
            let is_late = stored_s - outcome.saved.to_seconds() > scenario.settings.get_replication_limit_s();
            (is_late && outcome.saved < last_contact) || copies.iter().any(|copy| copy.state != CopyState::Intact)
        };
        (0..).zip(outcomes).filter(is_selected).map(|(observation, _)| observation).collect()
    };
    let selected = timelines.par_iter().enumerate().with_max_len(1).map(select_at_node).collect::<Vec<_>>().union();
    let copies = timelines.into_par_iter().flat_map_iter(|timeline| timeline.copies);
    let mut copies: Vec<_> = copies.filter(|copy| selected.contains(copy.observation)).collect();
    copies.par_sort_unstable_by_key(|copy| (copy.observation, copy.node, copy.stored, copy.removed));
    copies
}
