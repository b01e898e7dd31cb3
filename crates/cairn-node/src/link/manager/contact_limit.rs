//! `link.planned_contacts_only`: a node that dials, answers and sends beacons only during its published contacts.
//!
//! A wrong clock or a wrong plan would then cut it off for good, because only a link brings the next plan. So a node that has been
//! unlinked for a day searches as any other does, for one short *recovery link*. So does one that starts without a contact in the
//! coming day.

use std::time::Duration;

use cairn_model::fleet::NodeId;
use tokio::time::Instant;

use super::LinkManager;
use crate::handle::NodeHandle;

const RECOVERY_INTERVAL_MS: i64 = 86_400_000;
/// Carries a robot's plan, its retractions and its health record at 64 kbit/s.
const RECOVERY_LINK_MS: i64 = 30_000;
/// A shorter link postpones no recovery, because it may have ended before the plan that it should have brought.
const MIN_LINK_MS: i64 = 10_000;

/// Its times are monotonic, so that a step of the clock causes no recovery link.
pub(super) struct ContactLimit {
    /// From when the node searches for a recovery link.
    recovery_at: Instant,
    /// The peer of the latest recovery link, and the end of that link.
    recovery_link: Option<(NodeId, Instant)>,
}

impl ContactLimit {
    pub(super) fn new(handle: &NodeHandle) -> Self {
        let (plan, now) = (handle.get_snapshot().plan.clone(), handle.now());
        let has_contact = plan.iter_contacts(handle.id, now, now + RECOVERY_INTERVAL_MS).next().is_some();
        let delay = handle.reporter.clock.to_real_duration(if has_contact { RECOVERY_INTERVAL_MS } else { 0 });
        Self { recovery_at: Instant::now() + delay, recovery_link: None }
    }
}

impl LinkManager {
    /// Returns whether this node may send anything to `peer` now.
    pub(super) fn is_within_contact_limit(&self, peer: NodeId) -> bool {
        let is_searching = |limit: &ContactLimit| Instant::now() >= limit.recovery_at;
        self.contact_limit.as_ref().is_none_or(is_searching) || self.find_allowed_duration(peer).is_some()
    }

    /// Returns the real time that remains of the open contacts with `peer`, or of a recovery link to it.
    fn find_allowed_duration(&self, peer: NodeId) -> Option<Duration> {
        let (node, now) = (self.handle.id, self.handle.now());
        let contacts = self.directory.snapshot.plan.iter_contacts(node, now, now);
        let remaining_ms =
            contacts.filter(|contact| contact.get_peer(node) == peer).map(|contact| contact.end_at - now).max();
        let recovery_link =
            self.contact_limit.as_ref()?.recovery_link.filter(|(recovery_peer, _)| *recovery_peer == peer);
        let planned = remaining_ms.map(|node_ms| self.handle.reporter.clock.to_real_duration(node_ms));
        planned.max(recovery_link.and_then(|(_, end_at)| end_at.checked_duration_since(Instant::now())))
    }

    /// Returns whether a link to `peer` may open now. One that ends a search becomes the recovery link.
    pub(super) fn admit_limited_link(&mut self, peer: NodeId) -> bool {
        let (clock, now) = (&self.handle.reporter.clock, Instant::now());
        if let Some(limit) = self.contact_limit.as_mut().filter(|limit| now >= limit.recovery_at) {
            limit.recovery_at = now + clock.to_real_duration(RECOVERY_INTERVAL_MS);
            limit.recovery_link = Some((peer, now + clock.to_real_duration(RECOVERY_LINK_MS)));
        }
        self.is_within_contact_limit(peer)
    }

    /// Closes the links whose time is over. Returns when that of the next one ends, if that is within a second.
    pub(super) fn enforce_contact_limit(&mut self) -> Option<Instant> {
        self.contact_limit.as_ref()?;
        let (clock, now) = (&self.handle.reporter.clock, Instant::now());
        let mut delay = Duration::from_secs(1);
        for link in self.links.values() {
            match self.find_allowed_duration(link.peer) {
                Some(duration) => delay = delay.min(duration),
                None => link.close(""),
            }
        }
        if self.links.values().any(|link| link.opened_at.elapsed() >= clock.to_real_duration(MIN_LINK_MS)) {
            self.contact_limit.as_mut()?.recovery_at = now + clock.to_real_duration(RECOVERY_INTERVAL_MS);
        }
        Some(now + delay)
    }
}
