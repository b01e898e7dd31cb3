//! What a robot's coming passes are expected to add to the recall of an intent's ground.
//!
//! A robot knows what it lacks, from headers and summaries, but not which satellite holds it. So each pass is taken to bring
//! a fixed share of what is missing. journal/day-plans.md has the measurements behind the shares, and their accuracy.

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;
use cairn_model::plan::{Contact, ContactPlan};

use crate::contacts::get_payload_rate;

const MAX_PASS_COUNT: usize = 8;
/// The mean share of the missing value that the first pass after a declaration brings, and that each later one does.
const FIRST_PASS_SHARE: f64 = 0.42;
const LATER_PASS_SHARE: f64 = 0.27;
/// The shares were measured on passes of at least this capacity. A smaller one brings less, but the best per byte first.
const MEASURED_PASS_BYTES: f64 = 40e6;

/// What a robot lacks of some ground.
#[derive(Clone, Copy)]
pub struct Shortfall {
    pub recall: f64,
    pub missing_bytes: u64,
}

/// Returns the next contacts of `robot` that have not ended, each with its expected gain of recall if `shortfall` is known.
pub fn list_pass_gains(
    plan: &ContactPlan,
    robot: NodeId,
    declared_at: Timestamp,
    mut shortfall: Option<Shortfall>,
    now: Timestamp,
) -> Vec<(&Contact, Option<f64>)> {
    let has_had_pass = plan.iter_contacts(robot, declared_at.min(now), now).any(|contact| contact.end_at <= now);
    let mut next_share = if has_had_pass { LATER_PASS_SHARE } else { FIRST_PASS_SHARE };
    let mut compute_gain = |contact: &Contact| {
        let shortfall = shortfall.as_mut()?;
        let duration_ms = (contact.end_at - contact.start_at.max(now)) as f64;
        let capacity_bytes = duration_ms * get_payload_rate(contact, contact.get_peer(robot));
        let needed_bytes = (shortfall.missing_bytes as f64).clamp(1.0, MEASURED_PASS_BYTES);
        let share =
            std::mem::replace(&mut next_share, LATER_PASS_SHARE) * (capacity_bytes / needed_bytes).min(1.0).sqrt();
        let gain = share * (1.0 - shortfall.recall);
        shortfall.recall += gain;
        Some(gain)
    };
    let contacts = plan.iter_contacts(robot, now, Timestamp::MAX).take(MAX_PASS_COUNT);
    contacts.map(|contact| (contact, compute_gain(contact))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The robot has a pass of 5 minutes at the start of each hour, and it is 01:30.
    fn list_gains(declared_at: Timestamp, rate_bps: u64, shortfall: Option<Shortfall>) -> Vec<Option<f64>> {
        let contacts = (0..20).map(|hour| Contact {
            start_at: hour * 3_600_000,
            end_at: hour * 3_600_000 + 300_000,
            node_a: NodeId(0),
            node_b: NodeId(1),
            rate_ab_bps: 2_000_000,
            rate_ba_bps: rate_bps,
            is_half_duplex: false,
            delay_ms: 0.0,
            loss: 0.0,
        });
        let plan = ContactPlan::new(contacts.collect());
        list_pass_gains(&plan, NodeId(0), declared_at, shortfall, 5_400_000).iter().map(|(_, gain)| *gain).collect()
    }

    #[test]
    fn gains_fall_with_each_pass_and_with_capacity_and_never_exceed_what_is_missing() {
        let shortfall = Some(Shortfall { recall: 0.5, missing_bytes: 500_000_000 });
        let gains = list_gains(5_000_000, 2_000_000, shortfall);
        assert_eq!(gains[0], Some(0.21));
        assert!(gains.is_sorted_by(|left, right| left > right) && gains.iter().flatten().sum::<f64>() < 0.5);
        assert_eq!(list_gains(0, 2_000_000, shortfall)[0], Some(0.135));
        assert!(list_gains(5_000_000, 10_000, shortfall)[0] < Some(0.03));
        assert_eq!(list_gains(0, 2_000_000, None), [None; MAX_PASS_COUNT]);
    }
}
