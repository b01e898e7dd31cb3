//! The score of a copy: `(expected gain + archive term) / size_bytes`.
//!
//! A *target* is ground that a robot may enter. Its **weight** is the expected number of entries that only this copy
//! would serve, so it is lower for a distant entry. Because recall is a share, it is also lower in an area that has
//! much value. These adjustments apply:
//!
//! - The gain of a **hazard** counts five times, so that a large hazard does not lose to small notes. A hazard is an
//!   observation of a distinct kind whose weight times importance is at least 0.6 of the largest weight.
//! - An unsaved observation gets an **archive term** that grows with its age, so that observations without gain leave
//!   oldest first.
//! - A scan that a correction supersedes has no value, and makes no other redundant. A node notices that within about a
//!   second.
//! - A **redundant** payload, such as a second thaw hole in one cell, keeps a small score in an area that a robot has
//!   declared or is in.
//! - So does a scan that others beat in every cell, if it is the best on some declared ground.
//! - In a robot's own pass, a compact scan of declared ground that it has no scan of, such as a terrain tile, counts
//!   like a hazard.
//!
//! A **price** is the lowest score for which a node spends a scarce resource. On a station's uplink, it is the lowest
//! score that fits in the contact. On a full robot without an intent, it is the score of what the robot evicts.

use cairn_model::Timestamp;
use cairn_model::item::Item;
use cairn_model::value::{Kind, MAX_WEIGHT, ValueModel};

use crate::config::NodeConfig;
use crate::contacts::get_link_bytes;

/// An observation is a hazard from this share of the largest weight, and its gain then counts this many times.
const HAZARD_SEVERITY: f32 = 0.6;
const HAZARD_PRIORITY: f32 = 5.0;

/// Returns the factor by which the gain of an observation counts. Value per byte alone would rank a large hazard below
/// small trivia, although a robot that misses it risks more than a share of its recall.
pub fn compute_priority(model: &ValueModel, kind: &Kind, importance: f32) -> f32 {
    if !kind.is_distinct {
        return 1.0;
    }
    let max_weight = model.kinds.iter().map(|kind| kind.weight).fold(f64::MIN_POSITIVE, f64::max);
    let severity = (kind.weight / max_weight) as f32 * importance;
    1.0 + (HAZARD_PRIORITY - 1.0) * (severity / HAZARD_SEVERITY).min(1.0).powi(8)
}

/// Returns the factor that gives the heaviest kind of scan the gain of a hazard. A robot cannot drive on ground of which it has
/// no scan, whereas it can avoid a hazard by its header alone. See journal/map-before-hazard-payloads.md.
pub fn compute_unmapped_factor(model: &ValueModel) -> f32 {
    let find_max_weight = |is_counted: fn(&&Kind) -> bool| {
        model.kinds.iter().filter(is_counted).map(|kind| kind.weight).fold(f64::MIN_POSITIVE, f64::max)
    };
    HAZARD_PRIORITY * (find_max_weight(|_| true) / find_max_weight(|kind| !kind.is_distinct)).min(MAX_WEIGHT) as f32
}

/// Returns whether `item` has the full priority of a hazard.
pub fn is_hazard(model: &ValueModel, item: &Item) -> bool {
    let kind = item.kind.and_then(|kind| model.kinds.get(usize::from(kind.0)));
    kind.is_some_and(|kind| compute_priority(model, kind, item.importance) >= HAZARD_PRIORITY)
}

/// Returns the unit of all prices: the score of a payload of typical size whose gain is the smallest kind weight.
pub fn get_reference_score(config: &NodeConfig) -> f32 {
    get_value_unit(config) / config.tuning.typical_size_bytes as f32
}

/// Returns the value of `item` summed over its cells, whatever else exists.
pub fn compute_own_value(config: &NodeConfig, item: &Item, now: Timestamp) -> f32 {
    if config.fleet.retractions.contains(item) {
        return 0.0;
    }
    config.fleet.model.compute_value(item, now) as f32 * item.cells.len() as f32
}

/// Returns the smallest kind weight. Tuning parameters are multiples of it, so scaling all weights changes nothing.
pub fn get_value_unit(config: &NodeConfig) -> f32 {
    config
        .fleet
        .model
        .kinds
        .iter()
        .map(|kind| kind.weight as f32)
        .filter(|weight| *weight > 0.0)
        .reduce(f32::min)
        .unwrap_or(1.0)
}

/// Returns what archiving `item` is worth. The constant part favours small items. The part that is proportional to
/// size grows with age without bound, so items that add no value leave oldest first and none starves.
pub fn compute_archive_term(config: &NodeConfig, item: &Item, now: Timestamp) -> f32 {
    let age_hours = now.saturating_sub(item.captured_at).max(0) as f32 / 3.6e6;
    let relative_size = get_link_bytes(item.size_bytes) as f32 / config.tuning.typical_size_bytes as f32;
    get_value_unit(config) * config.tuning.archive_weight * (0.5 + relative_size * (1.0 + age_hours).log2())
}

pub fn to_score(gain: f32, size_bytes: u32) -> f32 {
    gain / get_link_bytes(size_bytes) as f32
}

/// Returns a positive number that falls with the age of `item`.
pub fn compute_recency(item: &Item, now: Timestamp) -> f32 {
    1.0 / (1.0 + now.saturating_sub(item.captured_at).max(0) as f32 / 1000.0)
}
