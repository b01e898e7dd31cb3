//! Choosing what to load onto a satellite for the robots on its coming passes. Stations do this, and so do satellites on
//! links to each other.

use std::cell::LazyCell;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::plan::Contact;
use cairn_model::record_body::{BookedDelivery, Demand};
use cairn_model::transfer::{Priority, TransferClass};
use rustc_hash::FxHashSet;

use crate::contacts::{compute_staging_horizon_ms, get_payload_rate, iter_coming_contacts};
use crate::context::Context;
use crate::link::candidate::TransferCandidate;
use crate::link::connection::Link;
use crate::planner::bookings::{Bookings, encode_delivery};
use crate::planner::demand::RobotDemand;
use crate::planner::index::TileIndex;
use crate::planner::selection::{HeldItems, SelectionBuilder};
use crate::records::table::RecordTable;

/// Consecutive passes are over neighbours, so one job reads each of their common tiles once.
const JOB_PASS_COUNT: usize = 24;
/// The share of a half-duplex pass that downloads are expected to get.
const HALF_DUPLEX_SHARE: f64 = 0.5;

/// What one link can load onto its satellite.
pub struct Load {
    pub satellite: NodeId,
    /// What the satellite holds, or gets ahead of this load.
    pub carried: AliasSet,
    pub budget_bytes: u64,
    pub eligible_at: Option<Timestamp>,
}

impl Load {
    pub fn new(link: &Link, now: Timestamp, eligible_at: Option<Timestamp>) -> Self {
        let ahead_bytes = link.queue().compute_bytes_ahead(TransferClass::Delivery);
        Self {
            satellite: link.peer(),
            carried: link.collect_expected_holdings(),
            budget_bytes: link.budget().get_planning_bytes(now).saturating_sub(ahead_bytes),
            eligible_at,
        }
    }
}

#[derive(Default)]
pub struct StagingPlan {
    pub transfers: Vec<TransferCandidate>,
    /// What the satellite will then deliver in each pass.
    pub deliveries: Vec<BookedDelivery>,
}

/// One coming pass of the satellite over a robot.
struct Pass<'a> {
    contact: &'a Contact,
    robot: NodeId,
    demand: &'a Demand,
}

/// The state that staging reads.
pub struct StagingView<'a> {
    pub context: &'a Context,
    pub index: &'a TileIndex,
    pub records: &'a RecordTable,
    pub bookings: &'a Bookings,
}

impl StagingView<'_> {
    pub fn plan_load(&self, load: &Load) -> StagingPlan {
        let context = self.context;
        let satellite = load.satellite;
        let mut robots = FxHashSet::default();
        let passes: Vec<_> =
            iter_coming_contacts(context, satellite, Role::Robot, compute_staging_horizon_ms(context, satellite))
                .map(|contact| (contact, contact.get_peer(satellite)))
                .filter(|(_, robot)| robots.insert(*robot))
                .filter_map(|(contact, robot)| Some(Pass { contact, robot, demand: self.records.get_demand(robot)? }))
                .collect();
        let builders = context.map_chunks(&passes, JOB_PASS_COUNT, |passes| {
            let mut builder = SelectionBuilder::for_carrier(
                &context.config,
                context.now,
                self.index,
                &load.carried,
                load.budget_bytes,
            );
            passes.iter().for_each(|pass| self.add_pass(&mut builder, satellite, pass));
            builder
        });
        let mut transfers = Vec::new();
        let mut aliases_by_pass = vec![Vec::new(); passes.len()];
        for selected in SelectionBuilder::merge(builders).into_iter().flat_map(SelectionBuilder::build) {
            selected.receivers.iter().for_each(|receiver| aliases_by_pass[*receiver as usize].push(selected.alias));
            if selected.needs_transfer {
                let priority = Priority::new(TransferClass::Delivery, selected.score);
                transfers.push(TransferCandidate::new(selected.item, priority));
            }
        }
        tracing::debug!(satellite = satellite.0, pass_count = passes.len(), transfer_count = transfers.len(), "staged");
        let to_delivery = |(pass, aliases): (&Pass, _)| {
            encode_delivery(pass.robot, pass.contact.end_at, &AliasSet::from_iter(aliases))
        };
        StagingPlan { transfers, deliveries: passes.iter().zip(aliases_by_pass).map(to_delivery).collect() }
    }

    /// Adds the robot of `pass` as the next receiver.
    fn add_pass(&self, builder: &mut SelectionBuilder, satellite: NodeId, &Pass { contact, robot, demand }: &Pass) {
        let context = self.context;

        let start_at = contact.start_at.max(context.now);
        let share = if contact.is_half_duplex { HALF_DUPLEX_SHARE } else { 1.0 };
        builder
            .add_receiver(((contact.end_at - start_at) as f64 * get_payload_rate(contact, satellite) * share) as u64);
        // What other passes bring the robot after its demand.
        let period = demand.issued_at.saturating_add(1)..=contact.end_at;
        let booked = LazyCell::new(|| self.bookings.collect_booked(robot, period, satellite, context.now));
        let contains = &|alias: Alias| alias.stream.source() == robot || booked.contains(alias);
        let elapsed_s = start_at.saturating_sub(demand.issued_at).clamp(0, 4 * context.cycle_ms()) as f32 / 1000.0;
        let forecast = RobotDemand::new(demand, context.fleet());
        for tile in forecast.iter_tiles() {
            builder.add_tile(tile, &HeldItems { index: None, contains }, |need| {
                forecast.describe_need(need, tile, forecast.iter_weights(tile, elapsed_s))
            });
        }
    }
}
