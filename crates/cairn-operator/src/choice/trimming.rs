//! Enforcement of the limits on one robot's air time and gaps.

use std::ops::Range;

use super::carryover::AirTimeLimit;
use super::limits::{BURST_FACTOR, BURST_PERIOD_S, HALF_FACTOR, Limits};
use super::sequence::Pacing;
use super::windows::{Window, find_same_pass};

/// Shortens `contacts` until they keep the duty cycle over the plan, its second half, and any burst period, and
/// the `carried` limits. New contacts are shortened evenly, and then as few of `kept` as possible. Where that is
/// not enough, contacts are removed.
pub(super) fn trim_air_time(pacing: &Pacing, contacts: &mut Vec<Window>, kept: &[Window], carried: &[AirTimeLimit]) {
    let Pacing { limits, duration_s, .. } = *pacing;
    let second_half = (duration_s / 2..duration_s, HALF_FACTOR);
    // A period's air time peaks where it starts with a contact.
    let bursts: Vec<_> =
        contacts.iter().map(|first| (first.start_s..first.start_s + BURST_PERIOD_S, BURST_FACTOR)).collect();
    let to_limit = |(period_s, factor): (Range<i32>, f64)| {
        let max_air_time_s = (factor * limits.robot_duty_cycle * period_s.len() as f64 - 1e-6) as i32;
        // A duty cycle too small for one contact in a part of the plan applies only to the whole.
        (period_s, if factor > 1.0 { max_air_time_s.max(limits.get_min_contact_s()) } else { max_air_time_s })
    };
    let periods = bursts.into_iter().chain([second_half, (0..duration_s, 1.0)]).map(to_limit);
    for (period_s, max_air_time_s) in periods.chain(carried.iter().map(|limit| (0..limit.end_s, limit.max_air_time_s)))
    {
        while let Some(index) = trim_period(pacing, contacts, kept, &period_s, max_air_time_s) {
            contacts.remove(index);
        }
    }
}

/// Takes one second after another from the contacts in `period_s`. If they cannot get down to `max_air_time_s`, leaves
/// them as they were, and returns the index of the one whose removal leaves the shortest gap.
fn trim_period(
    pacing: &Pacing,
    contacts: &mut [Window],
    kept: &[Window],
    period_s: &Range<i32>,
    max_air_time_s: i32,
) -> Option<usize> {
    let (min_contact_s, max_gap_s) = (pacing.limits.get_min_contact_s(), pacing.limits.get_max_gap_s());
    let indexes = contacts.partition_point(|contact| contact.end_s <= period_s.start)
        ..contacts.partition_point(|contact| contact.start_s < period_s.end);
    let get_overlap_s =
        |contact: &Window| (contact.end_s.min(period_s.end) - contact.start_s.max(period_s.start)).max(0);
    let original = contacts[indexes.clone()].to_vec();
    let mut excess_s = original.iter().map(get_overlap_s).sum::<i32>() - max_air_time_s;
    // Returns the air time saved: one second, or none.
    let trim_contact = |contacts: &mut [Window], index: usize| {
        let (contact, free_s) = (contacts[index], get_free_period_s(contacts, index, pacing.duration_s));
        if contact.get_duration_s() <= min_contact_s {
            return 0;
        }
        // A gap that already exceeds the limit has no window in it, and may grow.
        if free_s.end - contact.end_s != max_gap_s && contact.end_s <= period_s.end {
            contacts[index].end_s -= 1;
        } else if contact.start_s - free_s.start < max_gap_s && contact.start_s >= period_s.start {
            contacts[index].start_s += 1;
        }
        get_overlap_s(&contact) - get_overlap_s(&contacts[index])
    };
    let is_kept = |index: &usize| find_same_pass(kept, &contacts[*index]) == Some(&contacts[*index]);
    let (kept_indexes, new_indexes): (Vec<_>, Vec<_>) = indexes.clone().partition(is_kept);
    for trimmed_indexes in std::iter::once(&new_indexes[..]).chain(kept_indexes.rchunks(1)) {
        let mut previous_excess_s = i32::MAX;
        while std::mem::replace(&mut previous_excess_s, excess_s) != excess_s {
            for &index in trimmed_indexes {
                excess_s -= if excess_s > 0 { trim_contact(contacts, index) } else { return None };
            }
        }
    }
    contacts[indexes.clone()].copy_from_slice(&original);
    indexes.min_by_key(|index| get_free_period_s(contacts, *index, pacing.duration_s).len())
}

/// Returns the gap that removing `contacts[index]` would leave.
pub(super) fn get_free_period_s(contacts: &[Window], index: usize, duration_s: i32) -> Range<i32> {
    let start_s = index.checked_sub(1).map_or(0, |previous| contacts[previous].end_s);
    start_s..contacts.get(index + 1).map_or(duration_s, |next| next.start_s)
}

/// Returns the first gap between `contacts` that exceeds the limit although one of `windows` opens in it.
pub(super) fn find_long_gap(
    limits: &Limits,
    duration_s: i32,
    windows: &[Window],
    contacts: &[Window],
) -> Option<Range<i32>> {
    iter_gaps(contacts, duration_s).find(|gap_s| {
        let next = windows.get(windows.partition_point(|window| window.start_s < gap_s.start));
        gap_s.end - gap_s.start > limits.get_max_gap_s() && next.is_some_and(|window| window.start_s < gap_s.end)
    })
}

/// Returns the periods before, between and after `contacts`.
pub(super) fn iter_gaps(contacts: &[Window], duration_s: i32) -> impl Iterator<Item = Range<i32>> {
    let starts_s = std::iter::once(0).chain(contacts.iter().map(|contact| contact.end_s));
    starts_s
        .zip(contacts.iter().map(|contact| contact.start_s).chain([duration_s]))
        .map(|(start_s, end_s)| start_s..end_s)
}
