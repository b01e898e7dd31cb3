//! A group's *template*: the sequence of passes that all its members take. It is chosen for one of them, the leader.

use std::ops::Range;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::beams::BeamPrices;
use super::groups::Group;
use super::limits::Limits;
use super::satellites::{MIN_SATELLITE_COUNT, select_satellites};
use super::sequence::{Candidate, Pacing, choose_sequence};
use super::windows::{Window, WindowTable, find_same_pass, sum_durations};

/// The template's gaps stay within this share of the limit, because the members' windows differ from the leader's.
const TEMPLATE_GAP_SHARE: f64 = 0.95;
/// The same for its bursts of air time.
const TEMPLATE_BURST_SHARE: f64 = 0.6;
/// The template has up to this many times a robot's air time, for the member that sees satellites least.
const MAX_TEMPLATE_SURPLUS: f64 = 1.12;
/// The windows of a group's satellites are cut until they offer only this many times its air time. More and shorter passes
/// shorten the gaps.
const CHOICE_FACTOR: f64 = 1.15;
/// Until the windows are cut, a beam's cost is that of a contact of this many times the shortest.
const TYPICAL_CONTACT_FACTOR: f64 = 1.45;
/// The steps of the search for a group's satellites.
const STEP_COUNT: u32 = 12_000;

// Costs per second of a contact.
const TEMPLATE_COST: f64 = -0.5;
const UNSELECTED_SATELLITE_COST: Range<f64> = 0.5..0.8;
/// For a satellite of the group's previous plan, which already holds its observations.
const PREVIOUS_SATELLITE_COST: f64 = -0.5;
/// For a satellite that already serves a group of [`FULL_LOAD_ROBOT_COUNT`]. Groups on different satellites get more of
/// the stations' uplink, and fewer of them suffer when one fails.
const LOAD_COST: f64 = 0.2;
const MAX_LOAD_COST: f64 = 0.5;
const FULL_LOAD_ROBOT_COUNT: f64 = 75.0;

/// Which part of a window a shorter contact takes.
#[derive(Clone, Copy)]
pub(super) enum Alignment {
    /// The part that all members see, even after they have moved.
    Middle,
    /// Leaves the rest of the window in one piece, for other robots on the same channel.
    Start,
}

impl Alignment {
    fn cut_window(self, window: &Window, duration_s: i32) -> Window {
        let time_s = match self {
            Self::Middle => window.get_middle_s(),
            Self::Start => window.start_s,
        };
        window.cut_around(time_s, duration_s)
    }
}

pub(super) struct Template {
    alignment: Alignment,
    passes: Vec<Window>,
    /// By satellite: the cost per second of a contact outside `passes`.
    satellite_costs: Vec<f64>,
}

/// Returns, by satellite, the cost per second of selecting it.
fn compute_selection_costs(
    pacing: &Pacing,
    booked_air_times_s: &[f64],
    candidates: &[Candidate],
    kept: &[Window],
) -> Vec<f64> {
    let full_load_s = pacing.get_budget_s() * FULL_LOAD_ROBOT_COUNT / MIN_SATELLITE_COUNT as f64;
    let least_load_s =
        candidates.iter().map(|candidate| booked_air_times_s[candidate.contact.satellite]).fold(f64::MAX, f64::min);
    let compute_cost = |load_s: &f64| (LOAD_COST * (load_s - least_load_s) / full_load_s).min(MAX_LOAD_COST);
    let mut costs: Vec<_> = booked_air_times_s.iter().map(compute_cost).collect();
    for contact in kept {
        costs[contact.satellite] += PREVIOUS_SATELLITE_COST * MIN_SATELLITE_COUNT as f64 / kept.len() as f64;
    }
    costs
}

impl Template {
    /// `candidates` are the leader's, with channels for the whole group. `booked_air_times_s` is what other groups have
    /// booked of each satellite.
    pub fn choose_passes(
        table: &WindowTable,
        group: &Group,
        limits: Limits,
        alignment: Alignment,
        mut candidates: Vec<Candidate>,
        booked_air_times_s: &[f64],
        prices: Option<BeamPrices<'_>>,
    ) -> Self {
        let leader = group.get_leader();
        let kept = if group.incumbents.is_empty() { &[][..] } else { &table.robots[leader].kept };
        let sum_visible_s = |robot: &usize| sum_durations(&table.robots[*robot].windows).max(1.0);
        let surplus = sum_visible_s(&leader) / group.members.iter().map(sum_visible_s).fold(f64::MAX, f64::min);
        let template_limits = Limits {
            robot_duty_cycle: (limits.robot_duty_cycle * surplus.min(MAX_TEMPLATE_SURPLUS)).min(1.0),
            max_gap_s: limits.max_gap_s * TEMPLATE_GAP_SHARE,
            ..limits
        };
        let pacing = Pacing::new(template_limits, table.duration_s, TEMPLATE_BURST_SHARE);
        let selection_costs = compute_selection_costs(&pacing, booked_air_times_s, &candidates, kept);
        let mut priced = candidates.clone();
        let choose_part = |window: &Window, duration_s| {
            let preferred = alignment.cut_window(window, duration_s);
            prices.as_ref().map_or((preferred, 0.0), |prices| prices.choose_part(window, preferred))
        };
        let typical_s = (TYPICAL_CONTACT_FACTOR * limits.min_contact_s) as i32;
        for Candidate { contact, cost_per_s, .. } in &mut priced {
            *cost_per_s += selection_costs[contact.satellite] + choose_part(contact, typical_s).1;
        }
        let step_count = match alignment {
            // Beams make for many groups, and two rounds.
            Alignment::Middle if prices.is_some() => STEP_COUNT / 3,
            Alignment::Middle => STEP_COUNT,
            // Scarce channels leave little to choose, and take several rounds.
            Alignment::Start => STEP_COUNT / 10,
        };
        let is_selected = select_satellites(&pacing, &priced, table.satellites.len(), step_count);
        // All members rank the other satellites alike, so those that need an extra pass tend to take the same one.
        let mut random = ChaCha8Rng::seed_from_u64(leader as u64);
        let draw_cost =
            |is_selected: &bool| if *is_selected { 0.0 } else { random.random_range(UNSELECTED_SATELLITE_COST) };
        let satellite_costs: Vec<_> = is_selected.iter().map(draw_cost).collect();

        let selected =
            candidates.iter().map(|candidate| &candidate.contact).filter(|window| is_selected[window.satellite]);
        let cutoff_s = pacing.find_cutoff_s(selected, CHOICE_FACTOR * pacing.get_budget_s());
        // Members must be able to trim the passes.
        let cutoff_s = cutoff_s.max(limits.get_min_contact_s() * 6 / 5);
        for Candidate { contact, cost_per_s, .. } in &mut candidates {
            let (part, beam_cost) = choose_part(contact, cutoff_s);
            *contact = part;
            *cost_per_s += satellite_costs[contact.satellite] + beam_cost;
        }
        candidates.extend(kept.iter().map(Candidate::from_previous));
        Self { alignment, passes: choose_sequence(&pacing, candidates), satellite_costs }
    }

    /// Returns a member's window in each pass that it can take. Its `candidates` are sorted by start time.
    pub fn list_shared_windows(&self, candidates: &[Candidate]) -> Vec<Window> {
        let find_window = |pass: &Window| {
            let started = &candidates[..candidates.partition_point(|candidate| candidate.contact.start_s < pass.end_s)];
            let own = started.iter().rfind(|candidate| candidate.contact.satellite == pass.satellite)?;
            own.contact.overlaps(pass).then_some(own.contact)
        };
        self.passes.iter().filter_map(find_window).collect()
    }

    /// Cuts a member's `candidate` to `duration_s` around the template's pass, if it is in one, and adds the group's cost.
    pub fn align_candidate(&self, candidate: &Candidate, duration_s: i32) -> Candidate {
        let window = &candidate.contact;
        let pass =
            find_same_pass(&self.passes, &window.cut_around(window.get_middle_s(), window.get_duration_s() / 2 + 1));
        Candidate {
            contact: pass.map_or(self.alignment.cut_window(window, duration_s), |pass| {
                window.cut_around(pass.get_middle_s(), duration_s)
            }),
            cost_per_s: candidate.cost_per_s + pass.map_or(self.satellite_costs[window.satellite], |_| TEMPLATE_COST),
            ..*candidate
        }
    }
}
