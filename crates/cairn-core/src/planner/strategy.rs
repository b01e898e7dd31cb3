//! What differs between the policies. Each [`Policy`] has one [`Strategy`]; custody and transport are the same under all.

use cairn_model::Timestamp;
use cairn_model::item::Item;

use super::score::{compute_archive_term, compute_own_value, compute_recency, to_score};
use crate::config::{NodeConfig, Policy};

/// Which regions a robot asks for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DemandScope {
    Nothing,
    Intents,
    /// Its intents, and the nearest named areas.
    Nearest,
    /// Its intents, and the regions that it may enter without one.
    Predicted,
}

/// How a station chooses what to load onto a satellite.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Staging {
    Nothing,
    /// The best items by [`Strategy::compute_flood_key`], whatever the demand and the schedule.
    Flood,
    /// What the robots on the satellite's coming passes ask for, less what other satellites are booked to bring.
    Booked,
    /// What adds most for the robots on the satellite's next passes, given what all other satellites hold.
    Placed,
}

pub trait Strategy: Sync {
    fn get_demand_scope(&self) -> DemandScope {
        DemandScope::Intents
    }

    fn get_staging(&self) -> Staging;

    /// Returns whether items rank by what they add to the receiver's others. If not, they rank by
    /// [`Self::compute_standalone_score`], and no item makes another redundant.
    fn ranks_by_marginal_gain(&self) -> bool {
        false
    }

    /// Returns whether robots supply their neighbours, and stations publish the activity that guides predictions.
    fn is_speculative(&self) -> bool {
        false
    }

    /// Returns whether a beam goes to the highest priority on any link. If not, the links get equal shares of it.
    fn ranks_beam(&self) -> bool {
        false
    }

    /// Returns a score that depends on `item` alone.
    fn compute_standalone_score(&self, config: &NodeConfig, item: &Item, now: Timestamp) -> f32 {
        to_score(compute_own_value(config, item, now), item.size_bytes)
    }

    /// Returns the score of `item` on its way to the archive. `expected_gain` is its marginal gain, if that is known.
    fn compute_archive_score(
        &self,
        config: &NodeConfig,
        item: &Item,
        _expected_gain: Option<f32>,
        now: Timestamp,
    ) -> f32 {
        to_score(compute_own_value(config, item, now) + compute_archive_term(config, item, now), item.size_bytes)
    }

    /// Under [`Staging::Flood`], returns a key that orders the items of one kind as their standalone scores do at any time.
    fn compute_flood_key(&self, _config: &NodeConfig, _item: &Item) -> Option<Timestamp> {
        None
    }
}

pub fn get_strategy(policy: Policy) -> &'static dyn Strategy {
    match policy {
        Policy::Utility => &Utility,
        Policy::ArchiveOnly => &ArchiveOnly,
        Policy::Epidemic => &Epidemic,
        Policy::Cgr => &Cgr,
        Policy::Rapid => &Rapid,
        Policy::Prefetch => &Prefetch,
    }
}

/// Returns [`Strategy::compute_archive_score`] under the policy of `config`.
pub fn compute_archive_score(config: &NodeConfig, item: &Item, expected_gain: Option<f32>, now: Timestamp) -> f32 {
    get_strategy(config.policy).compute_archive_score(config, item, expected_gain, now)
}

/// Cairn's own policy: docs/planner.md.
struct Utility;

impl Strategy for Utility {
    fn get_demand_scope(&self) -> DemandScope {
        DemandScope::Predicted
    }

    fn get_staging(&self) -> Staging {
        Staging::Placed
    }

    fn ranks_by_marginal_gain(&self) -> bool {
        true
    }

    fn is_speculative(&self) -> bool {
        true
    }

    fn ranks_beam(&self) -> bool {
        true
    }

    fn compute_archive_score(
        &self,
        config: &NodeConfig,
        item: &Item,
        expected_gain: Option<f32>,
        now: Timestamp,
    ) -> f32 {
        let gain =
            expected_gain.unwrap_or_else(|| config.tuning.background_demand * compute_own_value(config, item, now));
        to_score(gain + compute_archive_term(config, item, now), item.size_bytes)
    }
}

/// Uploads oldest first, and delivers nothing.
struct ArchiveOnly;

impl Strategy for ArchiveOnly {
    fn get_demand_scope(&self) -> DemandScope {
        DemandScope::Nothing
    }

    fn get_staging(&self) -> Staging {
        Staging::Nothing
    }

    fn compute_standalone_score(&self, _: &NodeConfig, item: &Item, now: Timestamp) -> f32 {
        compute_recency(item, now)
    }

    fn compute_archive_score(&self, _: &NodeConfig, item: &Item, _: Option<f32>, now: Timestamp) -> f32 {
        1.0 / compute_recency(item, now)
    }
}

/// Sends everything, newest first.
struct Epidemic;

impl Strategy for Epidemic {
    fn get_staging(&self) -> Staging {
        Staging::Flood
    }

    fn compute_standalone_score(&self, _: &NodeConfig, item: &Item, now: Timestamp) -> f32 {
        compute_recency(item, now)
    }

    fn compute_archive_score(&self, _: &NodeConfig, item: &Item, _: Option<f32>, now: Timestamp) -> f32 {
        compute_recency(item, now)
    }

    fn compute_flood_key(&self, _: &NodeConfig, item: &Item) -> Option<Timestamp> {
        Some(item.captured_at)
    }
}

/// Contact graph routing of the replies to intents.
struct Cgr;

impl Strategy for Cgr {
    fn get_staging(&self) -> Staging {
        Staging::Booked
    }
}

/// The strongest simple rival: [`Cgr`] that also asks for the nearest areas, and ranks by marginal gain.
struct Prefetch;

impl Strategy for Prefetch {
    fn get_demand_scope(&self) -> DemandScope {
        DemandScope::Nearest
    }

    fn get_staging(&self) -> Staging {
        Staging::Booked
    }

    fn ranks_by_marginal_gain(&self) -> bool {
        true
    }
}

/// Sends everything, by its own value per byte.
struct Rapid;

impl Strategy for Rapid {
    fn get_staging(&self) -> Staging {
        Staging::Flood
    }

    /// The key is the time at which the item's value per byte would be 1.
    fn compute_flood_key(&self, config: &NodeConfig, item: &Item) -> Option<Timestamp> {
        let kind = config.fleet.model.get_kind(item.kind)?;
        let half_lives = f64::from(self.compute_standalone_score(config, item, item.captured_at).log2());
        Some(item.captured_at.saturating_add((half_lives * kind.half_life_s * 1000.0) as i64))
    }
}
