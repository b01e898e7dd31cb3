//! The beams of a trial.

use cairn_model::fleet::{NodeId, Role};
use cairn_model::plan::Beam;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Stressor;
use crate::scenario::{ContactRow, Scenario};

/// The share of the trials with beams, unless they are the only stressor.
const BEAM_PROBABILITY: f64 = 0.25;
/// Below, just above and far above the rate of one robot's contact.
const BEAM_RATES_BPS: [u64; 3] = [300_000, 600_000, 2_000_000];
/// The robots' passes of a satellite with a beam start within this time, so that they overlap.
const MAX_OFFSET_S: f64 = 40.0;

/// If `stressors` allow it, gives most satellites a beam, and moves the `passes` of their robots together. It has a generator of
/// its own, so that a trial without beams does not depend on [`Stressor::Beams`].
pub fn add_beams(scenario: &mut Scenario, passes: &mut [ContactRow], seed: u64, stressors: &[Stressor]) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(1);
    if !Stressor::Beams.is_drawn(stressors, BEAM_PROBABILITY, &mut random) {
        return;
    }
    let satellites: Vec<NodeId> = scenario.iter_role(Role::Satellite).filter(|_| random.random_bool(0.8)).collect();
    for satellite in satellites {
        let down_bps = *BEAM_RATES_BPS.choose(&mut random).expect("BEAM_RATES_BPS is not empty");
        scenario.beams.insert(satellite, Beam { down_bps, is_multicast: random.random_bool(0.5) });
        let first_s = random.random_range(0.0..scenario.settings.cycle_s - MAX_OFFSET_S);
        for pass in
            passes.iter_mut().filter(|pass| pass.node_b == satellite && scenario.get_role(pass.node_a) == Role::Robot)
        {
            let start_s = (first_s + random.random_range(0.0..MAX_OFFSET_S)).round();
            (pass.start_s, pass.end_s) = (start_s, start_s + pass.end_s - pass.start_s);
        }
    }
}
