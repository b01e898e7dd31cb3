//! Loading a satellite with what the robots on its coming passes will lack.

use std::cell::LazyCell;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::message::{Inventory, Message, ProtocolError};
use cairn_model::plan::Contact;
use cairn_model::record::RecordKind;
use cairn_model::record_body::{BookedDelivery, Booking, Demand};
use cairn_model::transfer::TransferClass;
use prost::Message as _;
use rustc_hash::FxHashSet;

use super::Node;
use crate::config::Policy;
use crate::link_budget::get_payload_rate;
use crate::planner::bookings::encode_delivery;
use crate::planner::demand::RobotDemand;
use crate::planner::score::compute_baseline_score;
use crate::planner::selection::{HeldItems, SelectionBuilder};
use crate::send_queue::get_link_bytes;
use crate::session::Session;

/// Consecutive passes are over neighbours, so one job reads each of their common tiles once.
const JOB_PASS_COUNT: usize = 24;

/// One coming pass of the satellite over a robot.
struct Pass<'a> {
    contact: &'a Contact,
    robot: NodeId,
    demand: Demand,
}

impl Node {
    pub(super) fn receive_satellite_inventory(
        &mut self,
        session: &mut Session,
        inventory: &Inventory,
    ) -> Result<(), ProtocolError> {
        let aliases = inventory.aliases.to_set()?;
        if self.role == Role::Station {
            let missing = aliases.difference(&self.holdings.held);
            if !missing.is_empty() {
                session.send_urgent(Message::Missing(missing.to_encoded()));
            }
        }
        session.peer_holdings.insert_all(&aliases);
        session.peer_free_bytes = inventory.free_bytes;
        session.peer_custody_streams.extend(inventory.custody_streams.iter().copied().map(StreamId));
        if inventory.is_last && self.role != Role::Robot {
            self.plan_link(session);
            session.request_announcement();
        }
        Ok(())
    }

    pub(super) fn plan_staging(&mut self, session: &mut Session, eligible_at: Option<Timestamp>) {
        if self.role == Role::Station {
            self.plan_relay(session, eligible_at);
        }
        let (satellite, planning_bytes) = (session.peer, session.budget.get_planning_bytes(self.now));
        let budget_bytes = planning_bytes.saturating_sub(session.queue.compute_bytes_ahead(TransferClass::Delivery));
        // Stock is worth less than what it would evict.
        let stock_bytes = if self.is_stocking() { planning_bytes.min(session.peer_free_bytes) } else { 0 };
        let carried = session.collect_expected_holdings();
        let (mut deliveries, mut stock) = (Vec::new(), Vec::new());
        match self.config.policy {
            Policy::Utility | Policy::Cgr => (self.job_runner)(vec![
                Box::new(|| deliveries = self.stage_for_passes(session, &carried, budget_bytes, eligible_at)),
                Box::new(|| stock = self.select_stock(satellite, &carried, stock_bytes, eligible_at)),
            ]),
            Policy::Epidemic | Policy::Rapid => {
                for item in self.flood_order.iter_best(&carried, budget_bytes) {
                    let score = compute_baseline_score(&self.config, item, self.now);
                    session.queue.push(self.create_transfer(item, TransferClass::Delivery, score, eligible_at));
                }
            }
            Policy::ArchiveOnly => {}
        }
        if !stock.is_empty() {
            let mut idle_bytes = stock_bytes.saturating_sub(session.queue.compute_bytes_ahead(TransferClass::Spare));
            let queued = session.queue.collect_aliases();
            for transfer in stock.into_iter().filter(|transfer| !queued.contains(transfer.item.alias)) {
                if idle_bytes == 0 {
                    break;
                }
                idle_bytes = idle_bytes.saturating_sub(get_link_bytes(transfer.range.end));
                session.queue.push(transfer);
            }
        }
        if self.role == Role::Station && !deliveries.is_empty() {
            let subject = u64::from(session.peer.0) << 32 | u64::from((session.opened_at / 1000) as u32);
            self.publish_record(
                RecordKind::BOOKING,
                subject,
                &Booking { carrier: session.peer.0.into(), deliveries }.encode_to_vec(),
            );
        }
    }

    fn stage_for_passes(
        &self,
        session: &mut Session,
        carried: &AliasSet,
        budget_bytes: u64,
        eligible_at: Option<Timestamp>,
    ) -> Vec<BookedDelivery> {
        let (satellite, mut robots) = (session.peer, FxHashSet::default());
        let passes: Vec<_> =
            (self.iter_coming_contacts(satellite, Role::Robot, self.compute_staging_horizon_ms(satellite)))
                .map(|contact| (contact, contact.get_peer(satellite)))
                .filter(|(_, robot)| robots.insert(*robot))
                .filter_map(|(contact, robot)| {
                    Some(Pass { contact, robot, demand: self.records.decode_singleton(RecordKind::DEMAND, robot)? })
                })
                .collect();
        let builders = self.map_chunks(&passes, JOB_PASS_COUNT, |passes| {
            let mut builder = SelectionBuilder::for_carrier(&self.config, self.now, &self.index, carried, budget_bytes);
            passes.iter().for_each(|pass| self.add_pass(&mut builder, satellite, pass));
            builder
        });
        let mut aliases_by_pass = vec![Vec::new(); passes.len()];
        for selected in SelectionBuilder::merge(builders).into_iter().flat_map(SelectionBuilder::build) {
            selected.receivers.iter().for_each(|receiver| aliases_by_pass[*receiver as usize].push(selected.alias));
            if selected.needs_transfer {
                session.queue.push(self.create_transfer(
                    selected.item,
                    TransferClass::Delivery,
                    selected.score,
                    eligible_at,
                ));
            }
        }
        let to_delivery = |(pass, aliases): (&Pass, _)| {
            encode_delivery(pass.robot, pass.contact.end_at, &AliasSet::from_iter(aliases))
        };
        passes.iter().zip(aliases_by_pass).map(to_delivery).collect()
    }

    /// Adds the robot of `pass` as the next receiver.
    fn add_pass(&self, builder: &mut SelectionBuilder, satellite: NodeId, &Pass { contact, robot, ref demand }: &Pass) {
        let (tuning, start_at) = (&self.config.tuning, contact.start_at.max(self.now));
        let share = if contact.is_half_duplex { tuning.half_duplex_staging_share } else { 1.0 };
        builder
            .add_receiver(((contact.end_at - start_at) as f64 * get_payload_rate(contact, satellite) * share) as u64);
        // What other passes bring the robot after its demand.
        let period = demand.issued_at.saturating_add(1)..=contact.end_at;
        let booked = LazyCell::new(|| self.bookings.collect_booked(robot, period, satellite, self.now));
        let contains =
            &|alias: Alias| alias.stream.source() == robot || (tuning.use_bookings && booked.contains(alias));
        let elapsed_s = start_at.saturating_sub(demand.issued_at).clamp(0, 4 * self.get_cycle_ms()) as f32 / 1000.0;
        // Without named areas, the demand is spread thinly over much ground.
        let min_weight =
            if self.stock.is_empty() || self.config.fleet.areas.is_empty() { 0.0 } else { tuning.min_staging_weight };
        let forecast = RobotDemand::new(demand, &self.config.fleet);
        for tile in forecast.iter_tiles() {
            builder.add_tile(tile, &HeldItems { index: None, contains }, |need| {
                let weights = forecast.iter_weights(tile, tuning, elapsed_s);
                forecast.describe_need(need, tile, weights.filter(|(_, weight)| *weight >= min_weight))
            });
        }
    }

    /// Returns how far ahead to provide for the passes of `satellite`: at least until its next contact with a station.
    pub(super) fn compute_staging_horizon_ms(&self, satellite: NodeId) -> i64 {
        let (cycle_ms, now) = (self.get_cycle_ms(), self.now);
        let next_contact =
            self.iter_coming_contacts(satellite, Role::Station, 16 * cycle_ms).find(|contact| contact.start_at > now);
        let horizon_ms = (self.config.tuning.staging_horizon_cycles * cycle_ms as f32) as i64;
        next_contact.map_or(16 * cycle_ms, |contact| contact.start_at - now).max(horizon_ms)
    }
}
