//! Backup copies: a station loads passing satellites with what it holds while so few stations run that the loss of
//! their disks is a real risk.
//!
//! A receipt says nothing about a station that has since fallen silent: it may have lost its disk, and cannot void its
//! receipts while it is down. And losses are correlated. So receipts do not limit backup copies, and neither does the
//! backlog. They take only spare air time, and displace only a satellite's unreserved cache. The news of a loss takes
//! them into custody, like any cached copy. Only live streams can be offered, so a station that runs alone revives those that retired last. See journal/backup-copies.md.

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::fleet::Role;

use crate::context::Context;
use crate::durability::exposed_copies::{MAX_SMALL_FLEET_STATION_COUNT, find_loss_time};
use crate::durability::loss_tracker::RECOVERY_CYCLES;
use crate::link::connection::Link;
use crate::relay_order::select_sample;
use crate::services::Services;
use crate::station::reachability::is_presumed_alive;
use crate::station::topology::Topology;
use crate::timer::{Timer, has_elapsed};

/// Bounds the items that one plan of a link reads from the index.
const MAX_BACKUP_COUNT: u64 = 4096;

/// A revived stream retires again after one idle cycle, so one page at a time is in memory.
const REVIVAL_PERIOD_CYCLES: i64 = 2;

#[derive(Default)]
pub struct BackupSelector {
    /// When this station last knew of a loss that was not yet repaired.
    loss_at: Option<Timestamp>,
    /// Since when no other station has been presumed alive.
    alone_since: Option<Timestamp>,
    revival_timer: Timer,
}

impl BackupSelector {
    pub fn record_losses(&mut self, Services { context, records, ledger, .. }: &Services) {
        if find_loss_time(context, records, ledger).is_some() {
            self.loss_at = Some(context.now);
        }
    }

    /// Returns whether to revive a page of retired streams for a linked satellite, because no other station has run for a
    /// cycle. Every restart of the only other station would otherwise do so.
    pub fn poll_revival(&mut self, services: &Services, topology: &Topology) -> bool {
        let Services { context, links, .. } = services;
        let is_running = |station| station != context.id() && is_presumed_alive(services, topology, station);
        let is_alone = !context.fleet().iter_role(Role::Station).any(is_running);
        self.alone_since = is_alone.then(|| self.alone_since.unwrap_or(context.now));
        self.alone_since.is_some_and(|time| has_elapsed(context.now, time, context.cycle_ms()))
            && links.iter_peers(Role::Satellite).next().is_some()
            && self.revival_timer.poll(context.now, REVIVAL_PERIOD_CYCLES * context.cycle_ms())
    }

    /// Returns the members of `held` to offer to the satellite of `link`, while `silent_count` stations are silent. Each
    /// satellite gets a different sample of a large archive.
    pub fn select_copies(&self, context: &Context, held: &AliasSet, link: &Link, silent_count: usize) -> AliasSet {
        let running_count = context.fleet().iter_role(Role::Station).count() - silent_count;
        let has_recent_loss = self.loss_at.is_some_and(|time| context.is_within_cycles(time, RECOVERY_CYCLES));
        let max_running_count = if has_recent_loss { MAX_SMALL_FLEET_STATION_COUNT } else { 1 };
        if running_count > max_running_count {
            return AliasSet::new();
        }
        select_sample(&held.difference(link.holdings()), MAX_BACKUP_COUNT, link.peer())
    }
}
