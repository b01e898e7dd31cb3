//! The robots' contacts. One group after another gets a template, and its members book those passes within their own windows.

use rayon::prelude::*;

use super::Problem;
use super::availability::Availability;
use super::beams::BeamModel;
use super::carryover::AirTimeLimit;
use super::channels::ChannelLoads;
use super::groups::Group;
use super::limits::Limits;
use super::sequence::{Candidate, Pacing, choose_sequence};
use super::template::{Alignment, Template};
use super::trimming::trim_air_time;
use super::windows::{Window, WindowTable};

/// A robot that changes groups keeps all its contacts for this long, while the revision travels to it. Afterwards it
/// keeps one in each such period, so that it still links if it has missed the revision.
const NOTICE_S: i32 = 21_600;
/// This many robots are planned in parallel, against the same bookings. It is fixed, so that threads do not change the plan.
const BATCH_SIZE: usize = 16;
/// Where trimming would have to remove a contact, and so leave a gap, the next of these shares of the air time is tried.
const AIR_TIME_SHARES: [f64; 6] = [1.0, 0.98, 0.9, 0.8, 0.6, 0.4];
/// Below this share, the previous contacts are no longer kept.
const MIN_KEEPING_SHARE: f64 = 0.7;

/// Returns each robot's contacts by start time. Until a robot's turn, its contacts in `booked` reserve their channels.
///
/// A `duty_cycle` below that of `problem` is for a round of reservations, and applies only after a robot's previous contacts.
pub(super) fn schedule_robots(
    problem: &Problem<'_>,
    table: &WindowTable,
    beams: Option<&BeamModel>,
    groups: &[Group],
    duty_cycle: f64,
    alignment: Alignment,
    mut booked: Vec<Vec<Window>>,
) -> Vec<Vec<Window>> {
    let limits = Limits { robot_duty_cycle: duty_cycle, ..problem.limits };
    let pacing = Pacing::new(limits, table.duration_s, 1.0);
    let availability = Availability::new(problem, table, pacing);
    let mut loads = ChannelLoads::new(table, limits.robot_channels, &[]);
    booked.iter_mut().for_each(|contacts| contacts.retain(|contact| loads.try_add_contact(contact)));
    for group in groups {
        let template = loads.ignore_contacts(group.members.iter().map(|robot| &booked[*robot]), |loads| {
            let candidates = availability.list_candidates(group.get_leader(), loads, group.members.len());
            let prices = beams.map(|beams| beams.price_group(loads, group.members.len()));
            Template::choose_passes(table, group, limits, alignment, candidates, loads.get_air_times_s(), prices)
        });
        let plan_member = |robot: usize, loads: &ChannelLoads| {
            let (site, mut candidates) = (&table.robots[robot], availability.list_candidates(robot, loads, 1));
            let mut kept = site.kept.clone();
            kept.retain(|contact| loads.has_channel(contact));
            let shared = template.list_shared_windows(&candidates);
            if duty_cycle < problem.limits.robot_duty_cycle {
                let ready_s = kept.last().map_or(0, |last| last.end_s + limits.get_slew_s());
                let contacts = choose_contacts(&pacing, &template, &candidates, &shared, &[], &[]);
                kept.extend(contacts.into_iter().filter(|contact| contact.start_s >= ready_s));
                return kept;
            }
            if !group.incumbents.contains(&robot) {
                kept.dedup_by(|next, first| {
                    next.start_s >= NOTICE_S && next.start_s / NOTICE_S == first.start_s / NOTICE_S
                });
            } else if !site.has_changed && kept == site.kept {
                candidates.retain(|candidate| needs_contact(&limits, &kept, candidate.contact.start_s));
            }
            choose_contacts(&pacing, &template, &candidates, &shared, &kept, &site.carried_limits)
        };
        for batch in group.members.chunks(BATCH_SIZE) {
            let drafts: Vec<_> = loads.ignore_contacts(batch.iter().map(|robot| &booked[*robot]), |loads| {
                batch.par_iter().map(|robot| plan_member(*robot, loads)).collect()
            });
            for (&robot, mut contacts) in batch.iter().zip(drafts) {
                loads.remove_contacts(&booked[robot]);
                if !contacts.iter().all(|contact| loads.has_channel(contact)) {
                    contacts = plan_member(robot, &loads);
                }
                loads.add_contacts(&contacts);
                booked[robot] = contacts;
            }
        }
    }
    booked
}

/// Returns whether `time_s` is after the last of `kept`, or in a gap that is too long.
fn needs_contact(limits: &Limits, kept: &[Window], time_s: i32) -> bool {
    let index = kept.partition_point(|contact| contact.start_s < time_s);
    let gap_start_s = index.checked_sub(1).map_or(0, |previous| kept[previous].end_s);
    kept.get(index).is_none_or(|next| next.start_s - gap_start_s > limits.get_max_gap_s())
}

/// Chooses one robot's contacts from `candidates` and `kept`. `shared` are its windows in the passes of `template`.
fn choose_contacts(
    pacing: &Pacing,
    template: &Template,
    candidates: &[Candidate],
    shared: &[Window],
    kept: &[Window],
    carried: &[AirTimeLimit],
) -> Vec<Window> {
    let mut contacts = Vec::new();
    for share in AIR_TIME_SHARES {
        let limits = Limits { robot_duty_cycle: share * pacing.limits.robot_duty_cycle, ..pacing.limits };
        let reduced = Pacing::new(limits, pacing.duration_s, share);
        let kept = if share < MIN_KEEPING_SHARE { &[] } else { kept };
        let cutoff_s = reduced.find_cutoff_s(shared.iter(), reduced.get_budget_s());
        let aligned = candidates.iter().map(|candidate| template.align_candidate(candidate, cutoff_s));
        contacts = choose_sequence(&reduced, aligned.chain(kept.iter().map(Candidate::from_previous)).collect());
        let chosen_count = contacts.len();
        trim_air_time(pacing, &mut contacts, kept, carried);
        if contacts.len() == chosen_count {
            break;
        }
    }
    contacts
}
