//! The greedy order for receivers that can share one transmission.
//!
//! Overlapping scans are substitutes. Robots that each select for themselves choose different ones as soon as their holdings
//! differ, and count on payloads that the beam will never send. Selecting by the sum of their gains makes them agree.

use std::sync::Arc;

use cairn_model::item::Item;
use smallvec::SmallVec;

use super::greedy::GreedyOrder;
use super::score::to_score;

/// How one receiver of a selection takes part in transmissions.
#[derive(Clone, Copy)]
pub struct JointReceiver {
    /// See [`crate::beam::GroupMember::reception_share`].
    pub reception_share: f32,
    /// With a lower score of its own, it neither adds to a transmission nor joins one.
    pub min_score: f32,
}

/// The expected gain per byte of one transmission.
#[derive(Clone, Copy, Default)]
pub struct JointScore {
    /// What unicast to the best receiver gains.
    max_score: f32,
    /// A receiver that hears only a share of the symbols needs more of them, and counts by that share.
    weighted_sum: f32,
}

impl JointScore {
    pub fn add_receiver(&mut self, score: f32, reception_share: f32) {
        self.max_score = self.max_score.max(score);
        self.weighted_sum += score * reception_share;
    }

    pub fn to_score(self) -> f32 {
        self.max_score.max(self.weighted_sum)
    }
}

/// Returns the items of `order` for each of `receivers`, with that receiver's own score, in the order of their joint scores.
pub fn select_jointly<'a>(mut order: GreedyOrder<'a>, receivers: &[JointReceiver]) -> Vec<Vec<(&'a Arc<Item>, f32)>> {
    let mut plans = vec![Vec::new(); receivers.len()];
    let evaluate = |size_bytes: u32, gains: &[(u32, f32)]| {
        let mut joint = JointScore::default();
        for (index, gain) in gains {
            let (receiver, score) = (receivers[*index as usize], to_score(*gain, size_bytes));
            joint.add_receiver(score, if score < receiver.min_score { 0.0 } else { receiver.reception_share });
        }
        joint.to_score()
    };
    while let Some(step) = order.pop_choice(|_, choice, gains| evaluate(choice.size_bytes, gains)) {
        let candidate = order.choices[step.index].candidate;
        let scores = step.gains.iter().map(|(index, gain)| (*index, to_score(*gain, candidate.size_bytes)));
        let max_score = scores.clone().map(|(_, score)| score).fold(0.0, f32::max);
        let mut assigned: SmallVec<[u32; 8]> = SmallVec::new();
        for (index, score) in
            scores.filter(|(index, score)| *score >= receivers[*index as usize].min_score.min(max_score))
        {
            plans[index as usize].push((&candidate.item, score));
            assigned.push(index);
        }
        order.assign_choice(&step, &assigned);
    }
    plans
}
