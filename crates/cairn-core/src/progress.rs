//! What a robot's coming passes are expected to add to the recall of an intent's ground.
//!
//! A robot knows what it lacks, from headers and summaries, and so what it will ask a pass for: the payloads in the order
//! of their scores, down to its own price and up to the capacity of the pass. It does not know whether the satellite can
//! supply one. That chance rises with the score, because stations and neighbours have prices too.
//! journal/intent-progress.md has the measurements behind the constants, and their accuracy.
//!
//! `expected_gain` follows from what the robot lacks, the capacity of the pass, its download budget and the stations'
//! load, and falls during a pass. The robot does not know what each satellite holds, so one pass can bring much more or
//! less, and later passes are less certain.

use cairn_model::Timestamp;
use cairn_model::known_coverage::{KnownCoverage, MissingPayload, estimate_ideal_gain};
use cairn_model::plan::Contact;
use cairn_model::value::ValueModel;

use crate::contacts::get_link_bytes;
use crate::planner::score::{compute_priority, to_score};

pub(crate) const MAX_PASS_COUNT: usize = 8;
pub(crate) const PRICE_STEP_COUNT: usize = 16;

/// A chance that rises from 0 to `max_chance` with the logarithm of a score.
struct Curve {
    max_chance: f32,
    /// The score that gets half of `max_chance`, as a multiple of the price.
    midpoint: f32,
    steepness: f32,
}

impl Curve {
    fn compute_chance(&self, score: f32, price: f32) -> f32 {
        self.max_chance / (1.0 + (self.midpoint * price / score).powf(self.steepness))
    }
}

/// The robot takes a payload. Its price and the weight of its intent may change until the pass.
const ACCEPTED: Curve = Curve { max_chance: 1.0, midpoint: 1.2, steepness: 4.5 };
/// A station has loaded the payload onto the satellite, at [`Outlook::uplink_price`]. A station counts a copy for much less
/// than the robot does, because the pass may fail or another satellite may bring it first.
const LOADED: Curve = Curve { max_chance: 0.95, midpoint: 800.0, steepness: 2.5 };
/// The discount grows with the price, so [`LOADED`] applies to this power of it.
const UPLINK_PRICE_EXPONENT: f32 = 2.0;
/// Even an idle uplink leaves out the lowest scores.
const MIN_UPLINK_PRICE: f32 = 0.01;
/// A neighbour uploads it during the pass, at [`NEIGHBOR_PRICE`]. That needs full-duplex links.
const RELAYED: Curve = Curve { max_chance: 0.95, midpoint: 1.0, steepness: 1.1 };
const NEIGHBOR_PRICE: f32 = 0.58;
/// A capture that the robot does not know of yet arrives in a whole pass, if it has [`UNKNOWN_SCORE`].
const UNKNOWN: Curve = Curve { max_chance: 0.55, ..ACCEPTED };
const UNKNOWN_SCORE: f32 = 0.4;
/// Until a station has reported its price, the uplink is taken to be thin.
const DEFAULT_UPLINK_PRICE: f32 = 0.05;
/// The factors on the two chances of a payload that the present pass would have brought by now.
const OVERDUE_LOADED_FACTOR: f32 = 0.4;
const OVERDUE_RELAYED_FACTOR: f32 = 0.1;

/// What a robot will ask of one pass. Prices are in reference scores.
#[derive(Clone, Debug)]
pub struct PassTerms {
    pub contact: Contact,
    pub(crate) bytes_per_ms: f64,
    /// What the rest of the pass can bring, within the download budget.
    pub(crate) capacity_bytes: f64,
    /// The lowest score that the robot takes in each equal part of `capacity_bytes`.
    pub(crate) prices: [f32; PRICE_STEP_COUNT],
}

/// A robot's state at `now`, as far as it decides the gains of one intent.
#[derive(Clone, Debug)]
pub struct Outlook {
    pub(crate) now: Timestamp,
    pub(crate) declared_at: Timestamp,
    /// Converts a gain per byte in the intent's ground to reference scores.
    pub(crate) weight: f32,
    /// See [`cairn_model::record_body::Activity::uplink_price`].
    pub(crate) uplink_price: Option<f32>,
    /// The next contacts that have not ended.
    pub passes: Vec<PassTerms>,
    /// The `issued_at` of the recent demands that had the intent. Compare [`crate::Node::get_acknowledged_demand_time`].
    pub demand_times: Vec<Timestamp>,
}

/// A missing payload, with the chance that no earlier pass has brought it.
struct Prospect {
    score: f32,
    gain: f32,
    size_bytes: u32,
    missing_chance: f32,
}

impl Outlook {
    /// Returns the expected gain of recall of each of `passes`. `known` is of the intent's ground and kinds, and must have
    /// kept its missing payloads.
    pub fn compute_gains(&self, model: &ValueModel, known: KnownCoverage) -> Vec<f64> {
        let amounts = known.compute_amounts();
        let to_recall = |value: f64| (value / estimate_ideal_gain(&amounts).max(f64::MIN_POSITIVE)) as f32;
        let compute_score = |payload: &MissingPayload| {
            let priority = compute_priority(model, &model.kinds[usize::from(payload.kind.0)], payload.importance);
            to_score(priority * payload.gain, payload.size_bytes)
        };
        let to_prospect = |(score, payload): (f32, MissingPayload)| Prospect {
            score: (self.weight * score).max(f32::MIN_POSITIVE),
            gain: to_recall(payload.gain.into()),
            size_bytes: payload.size_bytes,
            missing_chance: 1.0,
        };
        let prospects = known.into_missing(compute_score).into_iter().map(to_prospect).collect();
        self.compute_prospect_gains(prospects, to_recall(amounts.iter().map(|kind| kind.unknown_value).sum()))
    }

    /// `prospects` are in the order of their scores. `unknown_gain` is the recall that unknown captures stand for.
    fn compute_prospect_gains(&self, mut prospects: Vec<Prospect>, mut unknown_gain: f32) -> Vec<f64> {
        let compute_gain = |pass: &PassTerms| {
            let Contact { start_at, end_at, .. } = pass.contact;
            let remaining_share = (end_at - start_at.max(self.now)) as f32 / (end_at - start_at).max(1) as f32;
            let gain = unknown_gain * remaining_share * UNKNOWN.compute_chance(UNKNOWN_SCORE, pass.prices[0]);
            unknown_gain -= gain;
            f64::from(gain + self.apply_pass(pass, &mut prospects))
        };
        self.passes.iter().map(compute_gain).collect()
    }

    /// Lowers the `missing_chance` of each of `prospects` by what `pass` brings, and returns the gain.
    fn apply_pass(&self, pass: &PassTerms, prospects: &mut [Prospect]) -> f32 {
        let asked_ms = (self.now - pass.contact.start_at.max(self.declared_at)).max(0);
        // Other targets, and the start of the pass, have taken about half of that time.
        let overdue_bytes = 0.5 * asked_ms as f64 * pass.bytes_per_ms;
        let uplink_price = self.uplink_price.unwrap_or(DEFAULT_UPLINK_PRICE).max(MIN_UPLINK_PRICE);
        let load_price = uplink_price.powf(UPLINK_PRICE_EXPONENT);
        let (mut asked_bytes, mut gain) = (0.0, 0.0);
        for prospect in prospects {
            let step_index = (asked_bytes / pass.capacity_bytes.max(1.0) * PRICE_STEP_COUNT as f64) as usize;
            let Some(price) = pass.prices.get(step_index) else { break };
            let mut loaded = LOADED.compute_chance(prospect.score, load_price);
            let mut relayed =
                if pass.contact.is_half_duplex { 0.0 } else { RELAYED.compute_chance(prospect.score, NEIGHBOR_PRICE) };
            if asked_bytes < overdue_bytes {
                (loaded, relayed) = (OVERDUE_LOADED_FACTOR * loaded, OVERDUE_RELAYED_FACTOR * relayed);
            }
            let supplied = 1.0 - (1.0 - loaded) * (1.0 - relayed);
            let link_bytes = get_link_bytes(prospect.size_bytes) as f64;
            // A payload that is larger than the pass arrives in ranges.
            let carried_share = (pass.capacity_bytes / link_bytes).min(1.0) as f32;
            let chance = supplied * ACCEPTED.compute_chance(prospect.score, *price) * carried_share;
            asked_bytes += f64::from(prospect.missing_chance) * link_bytes;
            gain += prospect.missing_chance * chance * prospect.gain;
            prospect.missing_chance *= 1.0 - chance;
        }
        gain
    }
}

#[cfg(test)]
mod tests {
    use cairn_model::fleet::NodeId;

    use super::*;

    /// Three passes of 100 MB without a price. The first starts at `now`, and the stations' uplink is ample.
    fn create_outlook() -> Outlook {
        let create_terms = |index: i64| PassTerms {
            contact: Contact {
                start_at: index * 3_600_000,
                end_at: index * 3_600_000 + 400_000,
                node_a: NodeId(0),
                node_b: NodeId(1),
                rate_ab_bps: 2_000_000,
                rate_ba_bps: 2_000_000,
                is_half_duplex: false,
                delay_ms: 0.0,
                loss: 0.0,
            },
            bytes_per_ms: 250.0,
            capacity_bytes: 1e8,
            prices: [0.0; _],
        };
        Outlook {
            demand_times: Vec::new(),
            now: 0,
            declared_at: 0,
            weight: 1.0,
            uplink_price: Some(0.0001),
            passes: (0..3).map(create_terms).collect(),
        }
    }

    /// Half of the recall is missing, in 200 payloads of 1 MB and of score 1.
    fn compute_gains(change_outlook: impl FnOnce(&mut Outlook)) -> Vec<f64> {
        let mut outlook = create_outlook();
        change_outlook(&mut outlook);
        let prospects =
            (0..200).map(|_| Prospect { score: 1.0, gain: 0.0025, size_bytes: 1_000_000, missing_chance: 1.0 });
        outlook.compute_prospect_gains(prospects.collect(), 0.0)
    }

    #[test]
    fn each_pass_brings_at_most_its_capacity_of_what_the_earlier_ones_left() {
        let gains = compute_gains(|_| {});
        assert!((0.22..0.25).contains(&gains[0]) && (0.2..0.25).contains(&gains[1]) && gains[2] < 0.06, "{gains:?}");
        assert!(gains.iter().sum::<f64>() <= 0.5);
    }

    #[test]
    fn a_price_a_thin_uplink_and_a_pass_that_has_brought_nothing_each_lower_the_gain() {
        assert!(compute_gains(|outlook| outlook.passes[0].prices = [5.0; _])[0] < 0.001);
        assert_eq!(compute_gains(|outlook| outlook.passes[0].prices = [f32::INFINITY; _])[0], 0.0);
        assert!((0.14..0.17).contains(&compute_gains(|outlook| outlook.uplink_price = Some(0.3))[0]));
        assert!(compute_gains(|outlook| outlook.now = 300_000)[0] < 0.21);
    }

    #[test]
    fn unknown_captures_arrive_over_several_passes_unless_the_budget_is_used_up() {
        let mut outlook = create_outlook();
        outlook.passes[1].prices = [f32::INFINITY; _];
        let gains = outlook.compute_prospect_gains(Vec::new(), 0.5);
        assert_eq!(gains.iter().map(|gain| (gain * 1000.0).round()).collect::<Vec<_>>(), [275.0, 0.0, 124.0]);
        outlook.now = 300_000;
        assert_eq!((outlook.compute_prospect_gains(Vec::new(), 0.5)[0] * 1000.0).round(), 69.0);
    }
}
