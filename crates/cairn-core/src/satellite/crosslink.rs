//! What a satellite sends another for the robots of that one's coming passes.
//!
//! A satellite's plan has only its own contacts, so each states its coming passes on its crosslinks. Its neighbours rank
//! their caches for those robots as a station does. The satellites of one plane follow each other over the same robots, so
//! what these need moves back along the plane and stays above them. See journal/crosslinks.md.
//!
//! A copy crosses for one of three purposes:
//!
//! | Purpose | What crosses |
//! | --- | --- |
//! | A save | Custody, while the peer reaches a station no later |
//! | A robot's pass in the next half cycle | What adds most for those robots, up to the volume of their passes |
//! | A deadline | Needed copies, in spare air time |

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::message::{ComingPass, ComingPasses, Message};
use cairn_model::plan::Contact;
use cairn_model::transfer::{Priority, TransferClass};

use crate::contacts::{get_payload_rate, iter_coming_contacts};
use crate::context::Context;
use crate::driver::Transfer;
use crate::forwarding::MAX_SPARE_COUNT;
use crate::link::candidate::TransferCandidate;
use crate::link::connection::Link;
use crate::planner::placement::{Holders, LoadPlanner, LoadRequest, Pass};
use crate::relay_order::create_relay_candidate;
use crate::robot_relay::collect_targets;
use crate::services::Services;
use crate::staging::Load;
use crate::timer::Timer;

/// A satellite states its passes and its next station this many times per cycle.
const STATEMENTS_PER_CYCLE: i64 = 10;
/// It states the passes that start within this fraction of a cycle.
const HORIZON_DIVISOR: i64 = 2;
/// A crosslink that has sent a payload ranks the cache at most this many times per cycle.
const RANKINGS_PER_CYCLE: i64 = 50;
/// One ranking spends at most this fraction of the credit. The rest is for what arrives later.
const CREDIT_DIVISOR: u64 = 4;
/// Bounds the size of a statement, and the work that one causes.
const MAX_PASS_COUNT: usize = 4096;

#[derive(Default)]
struct Crosslink {
    statement_timer: Timer,
    /// The end of the horizon of this satellite's last statement.
    stated_until: Option<Timestamp>,
    /// The peer's, each with its end.
    passes: Vec<(Pass, Timestamp)>,
    /// What those passes can deliver, less what the peer has been sent for them.
    credit_bytes: u64,
    ranking_timer: Timer,
    /// The result of the last ranking.
    load: Vec<TransferCandidate>,
}

#[derive(Default)]
pub struct Crosslinks {
    links: BTreeMap<NodeId, Crosslink>,
    planner: LoadPlanner,
    /// Only this satellite, which serves some of the same robots.
    holders: Holders,
}

/// Returns spare copies for the satellite `peer` of what some relay target has not receipted.
pub fn list_spare_copies(services: &Services, peer: NodeId) -> Vec<TransferCandidate> {
    let Services { context, inventory, records, ledger, links, .. } = services;
    let targets = collect_targets(context, records).stations;
    let receipts = targets.iter().map(|target| ledger.collect_receipted(|author| author == *target));
    let Some(replicated) = receipts.reduce(|left, right| left.intersection(&right)) else { return Vec::new() };
    let unsent = inventory.held().difference(links[peer].holdings()).difference(&links[peer].queue().collect_aliases());
    let spare = unsent.difference(&replicated).select_first(MAX_SPARE_COUNT);
    inventory.iter_items(&spare).map(|item| create_relay_candidate(context, item, TransferClass::Spare)).collect()
}

impl Crosslinks {
    /// States this satellite's coming passes on `link`, if that is due. Returns whether it was.
    pub fn state_passes(&mut self, context: &Context, link: &mut Link) -> bool {
        let (id, now) = (context.id(), context.now);
        let state = self.links.entry(link.peer()).or_default();
        if !state.statement_timer.poll(now, context.cycle_ms() / STATEMENTS_PER_CYCLE) {
            return false;
        }
        let horizon_ms = context.cycle_ms() / HORIZON_DIVISOR;
        // After a step back of the clock, all passes count as new.
        let stated_until = state.stated_until.replace(now + horizon_ms).filter(|time| *time <= now + horizon_ms);
        let to_pass = |contact: &Contact| ComingPass {
            robot: contact.get_peer(id).0.into(),
            start_s: ((contact.start_at - now).max(0) / 1000) as u32,
            end_s: ((contact.end_at - now).min(horizon_ms + context.cycle_ms()) / 1000) as u32,
            volume_bytes: (get_payload_rate(contact, id)
                * (contact.end_at - contact.start_at.max(now)).min(horizon_ms) as f64) as u64,
            // A contact that outlasts the horizon has new volume at each statement.
            is_new: stated_until
                .is_none_or(|time| contact.start_at > time || contact.end_at - contact.start_at > horizon_ms),
        };
        let passes = iter_coming_contacts(context, id, Role::Robot, horizon_ms).take(MAX_PASS_COUNT).map(to_pass);
        link.send_bulk(Message::ComingPasses(ComingPasses { passes: passes.collect() }).into_bytes());
        true
    }

    pub fn receive_passes(&mut self, context: &Context, link: &mut Link, statement: &ComingPasses) {
        let state = self.links.entry(link.peer()).or_default();
        let passes = &statement.passes[..statement.passes.len().min(MAX_PASS_COUNT)];
        let sum_volumes = |is_counted: fn(&&ComingPass) -> bool| {
            passes.iter().filter(is_counted).map(|pass| pass.volume_bytes).fold(0, u64::saturating_add)
        };
        state.credit_bytes =
            state.credit_bytes.saturating_add(sum_volumes(|pass| pass.is_new)).min(sum_volumes(|_| true));
        let to_time = |delay_s: u32| context.now + i64::from(delay_s) * 1000;
        let to_pass = |pass: &ComingPass| {
            let robot = NodeId(pass.robot.try_into().ok()?);
            Some((Pass { robot, start_at: to_time(pass.start_s) }, to_time(pass.end_s)))
        };
        state.passes = passes.iter().filter_map(to_pass).collect();
        // Placement expects one pass per robot.
        state.passes.sort_by_key(|(pass, _)| (pass.robot, pass.start_at));
        state.passes.dedup_by_key(|(pass, _)| pass.robot);
        state.ranking_timer = Timer::default();
        link.scheduler_mut().expire_plan(context.now);
    }

    /// Returns the copies that add most for the robots on the coming passes of the satellite `peer`.
    pub fn list_deliveries(&mut self, services: &mut Services, peer: NodeId) -> Vec<TransferCandidate> {
        let Services { context, inventory, records, links, .. } = services;
        let (link, now) = (&mut links[peer], context.now);
        let Some(state) = self.links.get_mut(&peer) else { return Vec::new() };
        let Load { carried, budget_bytes, .. } = Load::new(link, now, None);
        let period_ms = context.cycle_ms() / RANKINGS_PER_CYCLE;
        link.scheduler_mut().set_plan_period(period_ms);
        if !state.ranking_timer.poll(now, period_ms) && link.scheduler().has_sent_payload() {
            // The change that has caused this plan counts at the next ranking.
            link.invalidate_plan(now);
            state.load.retain(|candidate| !carried.contains(candidate.item.alias));
            return state.load.clone();
        }
        state.load.clear();
        state.passes.retain(|(_, end_at)| *end_at > now);
        let to_receiver = |(pass, _): &(Pass, _)| {
            Some((Pass { start_at: pass.start_at.max(now), ..*pass }, records.get_demand(pass.robot)?))
        };
        let passes: Vec<_> = state.passes.iter().filter_map(to_receiver).collect();
        let period_bytes = (link.budget().get_rate() * 2.0 * period_ms as f64) as u64;
        let budget_bytes = budget_bytes.min(period_bytes).min(state.credit_bytes / CREDIT_DIVISOR);
        if passes.is_empty() || budget_bytes == 0 {
            return Vec::new();
        }
        self.holders.record_holdings(context.id(), inventory.held().clone(), now);
        let request = LoadRequest { satellite: peer, passes: &passes, carried: &carried, budget_bytes };
        let selected = self.planner.select_load(context, inventory.index(), &self.holders, &request).into_iter();
        state.load.extend(
            selected.map(|scored| {
                TransferCandidate::new(&scored.item, Priority::new(TransferClass::Delivery, scored.score))
            }),
        );
        state.load.clone()
    }

    /// Charges a polled `transfer` to the credit of `peer`.
    pub fn record_transfer(&mut self, peer: NodeId, transfer: &Transfer) {
        if let Some(state) = self.links.get_mut(&peer).filter(|_| transfer.priority.class == TransferClass::Delivery) {
            state.credit_bytes = state.credit_bytes.saturating_sub(transfer.range.len() as u64);
        }
    }

    pub fn remove_link(&mut self, peer: NodeId) {
        self.links.remove(&peer);
        self.planner.start_contact(peer);
    }

    /// Forgets the tiles that have not been demanded since `time`.
    pub fn remove_before(&mut self, time: Timestamp) {
        self.planner.remove_before(time);
    }

    /// Drops what was derived from the candidates, whose values a new manifest may have changed.
    pub fn clear_layers(&mut self) {
        self.planner = LoadPlanner::default();
    }
}
