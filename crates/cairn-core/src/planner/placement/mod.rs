//! Which observations a station loads onto a satellite.
//!
//! A copy is worth what it adds for the robots that the satellite passes next, be that in minutes or in half a day,
//! times the chance that no other satellite brings them the observation in time. The station takes the highest scores
//! that fit in its uplink. The lowest of those is the price of a byte of uplink. It rises as the tiles are scored,
//! weightiest first, and an observation that cannot reach it is never compared with any robot's holdings.

mod auction;
mod holders;
mod layers;
mod receiver;
mod scoring;
mod sweep;

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};
use rustc_hash::FxHashSet;

pub use self::auction::ScoredItem;
pub use self::holders::{Holders, HoldingsChange};
use self::layers::LayerCache;
pub use self::receiver::Pass;
pub use self::sweep::LoadRequest;
use self::sweep::Sweep;
use super::index::TileIndex;
use crate::config::NodeConfig;
use crate::context::Context;

/// A satellite whose next robot is further ahead than this many cycles gets nothing yet.
const HORIZON_CYCLES: i64 = 16;
/// A pass that ends sooner than this would be over before the load arrives.
const MIN_REMAINING_MS: i64 = 10_000;
/// A satellite's scores are discarded this long after its last plan, because other satellites' loads have changed since.
const SWEEP_LIFETIME_MS: u64 = 200_000;

/// Returns the next pass of `satellite` over each robot in one sweep: from its first robot until it has met a station
/// again, and for at least half a cycle.
pub fn list_passes(config: &NodeConfig, satellite: NodeId, now: Timestamp) -> Vec<Pass> {
    let cycle_ms = config.fleet.cycle_ms;
    let mut passes: Vec<Pass> = Vec::new();
    let mut robots = FxHashSet::default();
    let mut end_at = Timestamp::MAX;
    for contact in config.plan.iter_contacts(satellite, now + MIN_REMAINING_MS, now + HORIZON_CYCLES * cycle_ms) {
        if contact.start_at > end_at {
            break;
        }
        let peer = contact.get_peer(satellite);
        match (config.fleet.get_role(peer), passes.first()) {
            (Some(Role::Robot), _) if robots.insert(peer) => {
                passes.push(Pass { robot: peer, start_at: contact.start_at.max(now) });
            }
            (Some(Role::Station), Some(first)) if contact.start_at > now => {
                end_at = end_at.min(contact.start_at.max(first.start_at + cycle_ms / 2));
            }
            _ => {}
        }
    }
    passes
}

/// What one plan leaves for the next.
#[derive(Default)]
pub struct LoadPlanner {
    layers: LayerCache,
    /// By satellite.
    sweeps: BTreeMap<NodeId, Sweep>,
}

impl LoadPlanner {
    /// Forgets the tiles that have not been demanded since `time`.
    pub fn remove_before(&mut self, time: Timestamp) {
        self.layers.remove_before(time);
    }

    /// The scores of an earlier link omit what was being sent on it, which may not have arrived.
    pub fn start_contact(&mut self, satellite: NodeId) {
        self.sweeps.remove(&satellite);
    }

    /// Returns the observations of `index` to load, by descending score. They exceed the budget by about an eighth, so
    /// that the contact can end with items that fit.
    pub fn select_load(
        &mut self,
        context: &Context,
        index: &TileIndex,
        holders: &Holders,
        request: &LoadRequest<'_>,
    ) -> Vec<ScoredItem> {
        self.sweeps.retain(|_, sweep| context.now.abs_diff(sweep.planned_at()) < SWEEP_LIFETIME_MS);
        self.sweeps.entry(request.satellite).or_default().select_load(
            context,
            index,
            holders,
            &mut self.layers,
            request,
        )
    }
}
