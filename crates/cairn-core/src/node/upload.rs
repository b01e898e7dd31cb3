//! A robot's side of a pass: which observations go up, and in which order.

use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::Role;
use cairn_model::grid::{CellMask, Position, Tile};
use cairn_model::item::Item;
use cairn_model::record_body::Activity;
use cairn_model::transfer::TransferClass;
use rustc_hash::FxHashMap;

use super::Node;
use crate::config::Policy;
use crate::driver::Transfer;
use crate::holdings::list_missing_ranges;
use crate::planner::demand::TileWeights;
use crate::planner::index::TileIndex;
use crate::planner::need::TileNeed;
use crate::planner::score::compute_archive_score;
use crate::planner::selection::{HeldItems, SelectionBuilder};
use crate::planner::track::LocalFrame;
use crate::session::Session;

/// On a link that outlasts a pass, the robot repeats its demand and reviews its leases this often.
pub const LONG_LINK_PERIOD_MS: i64 = 600_000;
/// Without terrestrial links, saving takes up to this long. A copy that is reseeded sooner can save its item ahead of
/// the bookings, which starts a replication deadline that no other station knows of. See journal/relay.md.
const RELAYED_SAVE_CYCLES: i64 = 3;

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
        let (candidates, activity) =
            (TileIndex::from_items(self.holdings.iter_items(aliases), &self.config.fleet), self.read_activity());
        let mut builder = SelectionBuilder::for_receiver(&self.config, self.now, &candidates, u64::MAX);
        let held = HeldItems { index: Some(&self.index), contains: &|alias| !aliases.contains(alias) };
        for tile in candidates.list_tiles() {
            let position = candidates.get_candidates(tile)[0].item.position;
            builder.add_tile(tile, &held, |need| self.add_prior_demand(need, tile, position, 1.0, &activity));
        }
        builder.build().map(|selected| (selected.alias, selected.gain)).collect()
    }

    /// Adds the rest of the fleet's demand for `tile`, which is near `position`: `weight` inside named areas, more where
    /// `activity` says that robots are heading, and the background share elsewhere.
    pub(super) fn add_prior_demand(
        &self,
        need: &mut TileNeed,
        tile: Tile,
        position: Position,
        weight: f32,
        activity: &Activity,
    ) {
        let fleet = &self.config.fleet;
        let background = if fleet.areas.is_empty() { 1.0 } else { self.config.tuning.background_demand };
        need.add_demand(&CellMask::FULL, weight * background);
        let tile_width_m = 50.0 * fleet.model.resolution.edge_length_m();
        for (_, index) in LocalFrame::new(position).iter_areas_within(&fleet.areas, tile_width_m) {
            if let Some(mask) = fleet.areas[index as usize].get_region().tiles.get(&tile) {
                let demand = activity.find_area(index).map_or(0.0, |area| area.demand.max(0.0));
                need.add_demand(mask, weight * (1.0 + self.config.tuning.upload_demand_weight * demand));
            }
        }
    }

    /// Fills spare air time to a satellite with the best of what this robot holds of the areas near it: its uploads
    /// that this satellite brings to a station sooner than their holder, and others' observations for its neighbours.
    pub(super) fn plan_spare_copies(&self, session: &mut Session) {
        let tuning = &self.config.tuning;
        let budget_bytes = session
            .budget
            .get_planning_bytes(self.now)
            .saturating_sub(session.queue.compute_bytes_ahead(TransferClass::Spare));
        if self.config.policy != Policy::Utility || session.budget.is_half_duplex || budget_bytes == 0 {
            return;
        }
        if let (true, Some(delay_s)) = (tuning.use_second_copies, session.hello.station_delay_s) {
            let delivered_at = self.now + i64::from(delay_s) * 1000 + 300_000;
            let slower = self.leases.collect_aliases(|lease| lease.delivered_at > delivered_at);
            let slower = slower.difference(&self.leases.collect_aliases(|lease| lease.delivered_at <= delivered_at));
            self.enqueue_uploads(session, &slower, TransferClass::Spare, None);
        }
        if tuning.use_reseeding {
            let (activity, mut weights) = (self.read_activity(), TileWeights::new());
            for target in self.list_targets() {
                let Some(area) = target.area.and_then(|index| activity.find_area(index)) else { continue };
                target.add_weights(&self.config.fleet, area.demand, &mut weights);
            }
            let mut builder = SelectionBuilder::for_receiver(&self.config, self.now, &self.index, budget_bytes);
            let is_recent = |item: &Arc<Item>| self.now - item.effective_at < RELAYED_SAVE_CYCLES * self.get_cycle_ms();
            let is_excluded = |alias| {
                self.holdings.custody.contains(alias)
                    || (session.hello.is_relaying && self.holdings.items.get(&alias).is_some_and(is_recent))
            };
            let held = HeldItems { index: None, contains: &is_excluded };
            for (tile, masks) in weights {
                builder.add_tile(tile, &held, |need| {
                    masks.iter().for_each(|(mask, weight)| need.add_demand(mask, *weight))
                });
            }
            // A range of a reseeded item would only take space on the satellite.
            let max_bytes = session.budget.get_limits(self.now).max_transfer_bytes / 2;
            builder.build().filter(|selected| u64::from(selected.item.size_bytes) < max_bytes).for_each(|selected| {
                session.queue.push(self.create_transfer(selected.item, TransferClass::Spare, selected.score, None))
            });
        }
    }

    pub(super) fn add_capture(&mut self, item: &Arc<Item>) {
        self.air_time.add_capture(item.size_bytes);
        self.intents.predictor.record_position(&self.config.fleet, item.effective_at.min(self.now), item.position);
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
