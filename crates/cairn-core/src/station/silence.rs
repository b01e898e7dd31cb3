//! When a station tells robots and satellites that another is silent, so that they count that one as a possible second loss.

use cairn_model::Timestamp;
use cairn_model::fleet::Role;

use super::reachability::is_presumed_alive;
use super::topology::Topology;
use crate::durability::loss_tracker::RECOVERY_CYCLES;
use crate::services::Services;
use crate::timer::has_elapsed;

/// The links of a station that has just started open within this time.
const START_DURATION_MS: i64 = 60_000;

#[derive(Default)]
pub struct SilenceMonitor {
    revoked_count: usize,
    /// When `revoked_count` last rose. A revocation has no reliable time, so the start counts as such.
    revoked_at: Option<Timestamp>,
}

impl SilenceMonitor {
    /// Returns whether another unrevoked station is silent, while this one `is_recovering` or knows of a recent revocation.
    pub fn poll_silence(&mut self, services: &Services, topology: &Topology, is_recovering: bool) -> bool {
        let context = &services.context;
        let fleet = context.fleet();
        let revoked_count = fleet.nodes.iter().filter(|it| it.role == Role::Station && it.is_revoked).count();
        if std::mem::replace(&mut self.revoked_count, revoked_count) < revoked_count {
            self.revoked_at = Some(context.now);
        }
        let has_recent_revocation = self.revoked_at.is_some_and(|time| context.is_within_cycles(time, RECOVERY_CYCLES))
            && has_elapsed(context.now, context.started_at, START_DURATION_MS);
        let is_silent = |station| station != context.id() && !is_presumed_alive(services, topology, station);
        (is_recovering || has_recent_revocation) && fleet.iter_role(Role::Station).any(is_silent)
    }
}
