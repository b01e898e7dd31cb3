//! A robot's side of a pass: which observations go up, and in which order.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::Node;
use crate::Timestamp;
use crate::alias::{Alias, AliasSet};
use crate::config::Policy;
use crate::driver::{Transfer, TransferClass};
use crate::fleet::Role;
use crate::grid::{CellMask, Position, Tile};
use crate::holdings::list_missing_ranges;
use crate::item::Item;
use crate::message::Message;
use crate::planner::index::{Candidate, iter_tiles};
use crate::planner::prediction::compute_bounds_distance_m;
use crate::planner::score::compute_archive_score;
use crate::planner::selection::Selection;
use crate::session::Session;

/// On a link that outlasts a pass, the robot repeats its demand and reviews its leases this often.
const LONG_LINK_PERIOD_MS: i64 = 600_000;

impl Node {
    pub(super) fn start_robot_pass(&mut self, session: &mut Session) {
        self.plan_uploads(session, None);
        self.divide_air_time(session);
        self.send_demand(session);
    }

    pub(super) fn refresh_robot_pass(&mut self, session: &mut Session) {
        if session.reconciliation_timer.poll(self.now, LONG_LINK_PERIOD_MS) {
            session.lease_id = None;
            session.peer_holdings = AliasSet::new();
            self.plan_uploads(session, Some(self.now));
            self.send_demand(session);
        }
        self.divide_air_time(session);
    }

    /// Gives uploads the share of a half-duplex link that the backlog needs, within the configured bounds.
    fn divide_air_time(&mut self, session: &mut Session) {
        if !session.budget.is_half_duplex || session.peer_role == Role::Robot {
            return;
        }
        let tuning = &self.config.tuning;
        let has_backlog = session.queue.compute_bytes_ahead(TransferClass::Delivery) > 0 || !session.is_driver_waiting;
        let share = match self.config.policy {
            Policy::ArchiveOnly => 0.98,
            _ if has_backlog => tuning.max_upload_share,
            _ => tuning.min_upload_share,
        };
        if (share - session.budget.air_time_share).abs() > 0.02 {
            self.set_air_time_share(session, share);
            session.send_urgent(Message::AirTime(1.0 - share as f32));
        }
    }

    fn plan_uploads(&mut self, session: &mut Session, eligible_at: Option<Timestamp>) {
        if session.peer_role == Role::Robot {
            return;
        }
        let mut unsent = self.holdings.custody.difference(&session.queue.collect_aliases());
        unsent.remove_all(&session.peer_holdings);
        let first_copies = unsent.difference(&self.leases.collect_aliases(|_| true));
        self.enqueue_uploads(session, &first_copies, TransferClass::Archive, eligible_at);

        // Without later uploads, nothing proves that a lease has lapsed, so overdue items go again in spare air time.
        // A station in direct contact gets every unsaved item that way.
        let (now, cycle_ms) = (self.now, self.get_cycle_ms());
        unsent.remove_all(&first_copies);
        if session.peer_role != Role::Station {
            unsent.remove_all(&self.leases.collect_aliases(|lease| !lease.is_overdue(now, cycle_ms)));
        }
        unsent.insert_all(&self.collect_orphans());
        let mut budget_bytes = session.budget.get_planning_bytes(now) as i64;
        let overdue = self.holdings.iter_items(&unsent).take_while(|item| {
            budget_bytes -= i64::from(item.size_bytes);
            budget_bytes + i64::from(item.size_bytes) > 0
        });
        let overdue = overdue.map(|item| item.alias).collect();
        self.enqueue_uploads(session, &overdue, TransferClass::Spare, eligible_at);
    }

    fn enqueue_uploads(
        &self,
        session: &mut Session,
        aliases: &AliasSet,
        class: TransferClass,
        eligible_at: Option<Timestamp>,
    ) {
        let gains = if self.config.policy == Policy::Utility {
            self.compute_upload_gains(aliases)
        } else {
            FxHashMap::default()
        };
        let range_bytes = session.budget.get_limits(self.now).max_transfer_bytes / 16;
        for item in self.holdings.iter_items(aliases) {
            let score = compute_archive_score(
                &self.config,
                item,
                Some(gains.get(&item.alias).copied().unwrap_or(0.0)),
                self.now,
            );
            let transfer = self.create_transfer(item, class, score, eligible_at);
            if let Some(chunks) = self.leases.handed_chunks.get(&item.alias) {
                for range in list_missing_ranges(&transfer.range, chunks) {
                    session.queue.push_split(&Transfer { range, ..transfer.clone() }, range_bytes);
                }
            } else if self.leases.interrupted.contains(item.alias) {
                session.queue.push_split(&transfer, range_bytes);
            } else {
                session.queue.push(transfer);
            }
        }
    }

    /// Returns what each of `aliases` adds to the fleet's knowledge, for which the rest of this robot's store stands.
    pub(super) fn compute_upload_gains(&self, aliases: &AliasSet) -> FxHashMap<Alias, f32> {
        let candidates: Vec<_> =
            self.holdings.iter_items(aliases).filter_map(|item| Candidate::new(item, &self.config.fleet)).collect();
        let mut tiles = BTreeMap::new();
        for candidate in &candidates {
            tiles.extend(iter_tiles(&candidate.item).map(|tile| (tile, candidate.item.position)));
        }
        let mut selection = Selection::new(&self.config, self.now);
        let receiver = selection.add_receiver(u64::MAX);
        for (tile, position) in tiles {
            self.add_prior_demand(&mut selection, receiver, tile, position, 1.0);
        }
        selection.add_held_items(&self.index, |_, alias| !aliases.contains(alias));
        candidates.iter().for_each(|candidate| selection.add_candidate(candidate));
        selection.map(|selected| (selected.item.alias, selected.gain)).collect()
    }

    /// Adds the demand for `tile`, which is near `position`, that needs no forecast: `weight` inside named areas, and
    /// the background share of it elsewhere.
    pub(super) fn add_prior_demand(
        &self,
        selection: &mut Selection,
        receiver: u32,
        tile: Tile,
        position: Position,
        weight: f32,
    ) {
        let fleet = &self.config.fleet;
        let background = if fleet.areas.is_empty() { 1.0 } else { self.config.tuning.background_demand };
        selection.add_demand(receiver, tile, &CellMask::FULL, weight * background);
        let tile_width_m = 50.0 * fleet.model.resolution.edge_length_m();
        for area in fleet.areas.iter().filter(|area| compute_bounds_distance_m(area, position) <= tile_width_m) {
            if let Some(mask) = area.get_region().tiles.get(&tile) {
                selection.add_demand(receiver, tile, mask, weight);
            }
        }
    }

    pub(super) fn add_capture(&mut self, item: &Arc<Item>) {
        self.intents.record_position(item.effective_at.min(self.now), item.position);
        let aliases = AliasSet::from_iter([item.alias]);
        self.for_each_session(|node, session| {
            if session.peer_role != Role::Robot {
                node.enqueue_uploads(session, &aliases, TransferClass::Archive, Some(node.now));
            }
        });
    }

    pub(super) fn finish_uploads(&mut self, session: &Session) {
        let mut unacknowledged = session.peer_holdings.clone();
        unacknowledged.insert_all(&self.leases.interrupted);
        unacknowledged.remove_all(&self.leases.collect_aliases(|lease| lease.holder == session.peer));
        self.leases.interrupted = unacknowledged.intersection(&self.holdings.custody);
        self.persistence.flush_entries();
    }

    /// Returns whether another open link has taken this upload. Simultaneous links draw on one backlog.
    pub(super) fn is_uploaded_elsewhere(&self, transfer: &Transfer) -> bool {
        self.role == Role::Robot
            && transfer.class == TransferClass::Archive
            && self
                .sessions
                .values()
                .any(|other| other.peer_role != Role::Robot && other.peer_holdings.contains(transfer.item.alias))
    }
}
