//! One robot that a satellite will pass, and the chance that a copy on that satellite is the one that counts for it.

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;
use cairn_model::item::Item;
use cairn_model::record_body::Demand;

use super::holders::{CarrierMask, Holders, MAX_CARRIER_COUNT};
use crate::config::NodeConfig;
use crate::planner::demand::RobotDemand;

/// The mean time until a robot gets an observation anyway, by a copy that no station has planned yet.
const RESUPPLY_S: f32 = 8000.0;
/// Passes this long after the satellite's are too late to matter.
const LOOKAHEAD_MS: i64 = 43_200_000;
/// The chance that a satellite which holds an observation delivers it in a planned pass.
const DELIVERY_PROBABILITY: f32 = 0.85;
/// The weight of a forecast falls by a factor of e over this time, because the robot moves on.
const FORECAST_LIFETIME_S: f32 = 86_400.0;

/// A capture may be put this long after its time.
const CAPTURE_DELAY_MS: i64 = 60_000;

/// A coming contact of the satellite with a robot.
#[derive(Clone, Copy)]
pub struct Pass {
    pub robot: NodeId,
    pub start_at: Timestamp,
}

pub struct Receiver {
    pub robot: NodeId,
    /// By the robot's clock.
    pub issued_at: Timestamp,
    pub demand: RobotDemand,
    /// By target: the expected entries that a delivery in this pass serves, if no other satellite holds the item.
    pub target_weights: Vec<f32>,
    /// By kind: its weight, times the share of its value that is left at the pass.
    pub kind_weights: Vec<f32>,
    /// Times are seconds after the demand.
    pass_s: f32,
    /// The other satellites that pass the robot between its demand and this pass, and those that pass it afterwards.
    earlier: CarrierMask,
    later: CarrierMask,
    /// By bit index of `later`: the first pass.
    later_passes_s: [f32; MAX_CARRIER_COUNT],
}

impl Receiver {
    pub fn new(
        config: &NodeConfig,
        holders: &Holders,
        satellite: NodeId,
        pass: Pass,
        demand: &Demand,
        now: Timestamp,
    ) -> Self {
        // The robot's clock may be wrong in either direction.
        let issued_at = demand.issued_at.clamp(now - 4 * config.fleet.cycle_ms, now);
        let to_seconds = |time: Timestamp| (time - issued_at) as f32 / 1000.0;
        let pass_s = to_seconds(pass.start_at);
        let forecast = RobotDemand::new(demand, &config.fleet);
        let validity = (-pass_s / FORECAST_LIFETIME_S).exp();
        let target_weights = forecast
            .targets()
            .iter()
            .map(|(target, _)| validity * target.timing.compute_weight(pass_s, RESUPPLY_S))
            .collect();
        let wait_s = (pass.start_at - now) as f64 / 1000.0;
        let kind_weights = config.fleet.model.kinds.iter().map(|kind| kind.compute_value(1.0, wait_s) as f32).collect();
        let mut receiver = Self {
            robot: pass.robot,
            issued_at: demand.issued_at,
            demand: forecast,
            target_weights,
            kind_weights,
            pass_s,
            earlier: 0,
            later: 0,
            later_passes_s: [0.0; MAX_CARRIER_COUNT],
        };
        for contact in config.plan.iter_contacts(pass.robot, issued_at, pass.start_at + LOOKAHEAD_MS) {
            let carrier = contact.get_peer(pass.robot);
            let Some(bit_index) = holders.get_bit_index(carrier).filter(|_| carrier != satellite) else { continue };
            if contact.start_at < pass.start_at {
                receiver.earlier |= 1 << bit_index;
            } else if receiver.later >> bit_index & 1 == 0 {
                receiver.later |= 1 << bit_index;
                receiver.later_passes_s[usize::from(bit_index)] = to_seconds(contact.start_at);
            }
        }
        receiver
    }

    /// Returns whether the robot holds `item` although its demand does not show it. An earlier capture that the
    /// demand does not show has been evicted or lost, and is needed like any other observation.
    pub fn has_captured_since(&self, item: &Item) -> bool {
        item.alias.stream.source() == self.robot && item.captured_at >= self.issued_at - CAPTURE_DELAY_MS
    }

    /// Returns the share of a target's weight that is left for an observation which the satellites `holders` hold.
    pub fn compute_uncovered_share(&self, target_index: usize, holders: CarrierMask) -> f32 {
        let compute_failure =
            |count: u32| (0..count.min(4)).fold(1.0, |failure, _| failure * (1.0 - DELIVERY_PROBABILITY));
        let share = compute_failure((holders & self.earlier).count_ones());
        let mut later = holders & self.later;
        if later == 0 {
            return share;
        }
        let success = 1.0 - compute_failure(later.count_ones().min(2));
        let mut first_pass_s = f32::MAX;
        while later != 0 {
            first_pass_s = first_pass_s.min(self.later_passes_s[later.trailing_zeros() as usize]);
            later &= later - 1;
        }
        // A later holder serves only the entries after its own pass.
        let timing = &self.demand.targets()[target_index].0.timing;
        let later_share = timing.compute_weight_after(self.pass_s, first_pass_s, RESUPPLY_S)
            / timing.compute_weight(self.pass_s, RESUPPLY_S);
        share * (1.0 - success * later_share.min(1.0))
    }
}
