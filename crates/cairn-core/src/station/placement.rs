//! A station's state for [`crate::planner::placement`], and the reports by which stations share what satellites hold.

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::fleet::NodeId;
use cairn_model::record::{RecordKey, RecordKind};
use cairn_model::record_body::Booking;
use cairn_model::transfer::{Priority, TransferClass};
use prost::Message as _;

use crate::contacts::{compute_staging_horizon_ms, get_link_bytes};
use crate::context::Context;
use crate::link::candidate::TransferCandidate;
use crate::link::connection::Link;
use crate::planner::bookings::{Bookings, decode_aliases};
use crate::planner::index::TileIndex;
use crate::planner::placement::{Holders, HoldingsChange, LoadPlanner, LoadRequest, ScoredItem, list_passes};
use crate::records::table::RecordTable;
use crate::staging::{Load, StagingView};

/// Set in the subject of a booking that reports a satellite's holdings.
const REPORT_SUBJECT_BIT: u64 = 1 << 49;
/// Reports take turns among this many subjects, so a station that is cut off for a few contacts still gets all of them.
const REPORT_SUBJECT_COUNT: u64 = 32;

/// A load of more items keeps the uplink busy even if the satellite refuses its largest ones.
const MAX_STALLED_COUNT: usize = 32;
/// The plan for a distant sweep stays until the volume that it covers has been sent.
const DISTANT_PLAN_MS: i64 = 900_000;
/// A satellite this near to its first robot relays fresh demands, so its plan stays only for `staging_replan_s`.
const IMMINENT_MS: i64 = 240_000;

/// Returns whether `key` is that of a [`HolderReport`]. Those are soon outdated, so no satellite carries them.
pub fn is_holder_report(key: RecordKey) -> bool {
    key.kind == RecordKind::BOOKING && key.subject & REPORT_SUBJECT_BIT != 0
}

/// A booking to publish, which tells the other stations how a satellite's holdings have changed.
pub struct HolderReport {
    pub subject: u64,
    pub booking: Booking,
}

/// How far ahead a station loads a satellite.
#[derive(Clone, Copy, PartialEq)]
pub enum Horizon {
    NextSweep,
    /// Until the satellite meets the next station. Relaying between stations takes the rest of the uplink.
    NextStation,
}

/// The result of one plan of a link to a satellite.
#[derive(Default)]
pub struct PlacementPlan {
    pub candidates: Vec<TransferCandidate>,
    /// What the satellite will hold at the end of the contact.
    pub holdings: AliasSet,
    /// How long the plan stays, unless that is the link's default.
    pub period_ms: Option<i64>,
}

/// The state that placement reads.
pub struct PlacementView<'a> {
    pub context: &'a Context,
    pub index: &'a TileIndex,
    pub records: &'a RecordTable,
    pub horizon: Horizon,
}

#[derive(Default)]
pub struct Placement {
    holders: Holders,
    planner: LoadPlanner,
    report_count: u64,
}

fn encode_aliases(aliases: &AliasSet) -> Bytes {
    aliases.to_encoded().encode_to_vec().into()
}

/// Placement never selects an item that a better one supersedes. If the better one may not fit on a small satellite, this
/// adds the best load of half its size, so that the robots get at least the smaller items.
fn add_smaller_substitutes(
    view: &PlacementView<'_>,
    link: &Link,
    request: &LoadRequest<'_>,
    selected: &mut Vec<ScoredItem>,
) {
    let largest_bytes = selected.iter().map(|scored| u64::from(scored.item.size_bytes)).max().unwrap_or(0);
    if selected.len() > MAX_STALLED_COUNT || largest_bytes <= link.scheduler().free_bytes() {
        return;
    }
    let PlacementView { context, index, records, .. } = *view;
    let budget_bytes = request.budget_bytes.min(largest_bytes / 2);
    let load = Load { satellite: request.satellite, carried: request.carried.clone(), budget_bytes, eligible_at: None };
    let aliases: AliasSet = selected.iter().map(|scored| scored.item.alias).collect();
    let staged = StagingView { context, index, records, bookings: &Bookings::default() }.plan_load(&load).transfers;
    let substitutes = staged.into_iter().filter(|candidate| !aliases.contains(candidate.item.alias));
    selected.extend(substitutes.map(|candidate| ScoredItem { score: candidate.priority.score, item: candidate.item }));
}

impl Placement {
    /// Records that `satellite` holds `holdings`, or will at the end of its contact with this station.
    pub fn report_holdings(&mut self, satellite: NodeId, holdings: AliasSet, now: Timestamp) -> Option<HolderReport> {
        let HoldingsChange { added, removed } = self.holders.record_holdings(satellite, holdings, now);
        if added.is_empty() && removed.is_empty() {
            return None;
        }
        self.report_count += 1;
        let (added, removed) = (encode_aliases(&added), encode_aliases(&removed));
        let booking = Booking { carrier: satellite.0.into(), added, removed, ..Booking::default() };
        Some(HolderReport { subject: REPORT_SUBJECT_BIT | (self.report_count % REPORT_SUBJECT_COUNT), booking })
    }

    pub fn apply_report(&mut self, booking: &Booking, now: Timestamp) {
        let change =
            HoldingsChange { added: decode_aliases(&booking.added), removed: decode_aliases(&booking.removed) };
        self.holders.apply_change(NodeId(booking.carrier as u16), &change, now);
    }

    pub fn plan_link(&mut self, view: &PlacementView<'_>, link: &Link, load: Load) -> PlacementPlan {
        let PlacementView { context, index, records, horizon } = *view;
        let Load { satellite, mut carried, mut budget_bytes, eligible_at } = load;
        if eligible_at.is_none() {
            self.planner.start_contact(satellite);
        }
        let passes = list_passes(&context.config, satellite, context.now);
        let horizon_end_at = context.now + compute_staging_horizon_ms(context, satellite);
        let mut plan = PlacementPlan::default();
        if passes.first().is_none_or(|pass| pass.start_at > horizon_end_at) {
            // Such a load is worth less than what it would evict, and another station can correct it in time.
            budget_bytes =
                if horizon == Horizon::NextStation { 0 } else { budget_bytes.min(link.scheduler().free_bytes()) };
            plan.period_ms = Some(DISTANT_PLAN_MS);
        } else if passes[0].start_at < context.now + IMMINENT_MS {
            plan.period_ms = Some(i64::from(context.tuning().staging_replan_s) * 1000);
        }
        if budget_bytes == 0 {
            return PlacementPlan { holdings: carried, ..plan };
        }
        let passes: Vec<_> =
            passes.into_iter().filter_map(|pass| Some((pass, records.get_demand(pass.robot)?))).collect();
        let request = LoadRequest { satellite, passes: &passes, carried: &carried, budget_bytes };
        let mut selected = self.planner.select_load(context, index, &self.holders, &request);
        add_smaller_substitutes(view, link, &request, &mut selected);
        tracing::debug!(
            satellite = satellite.0,
            pass_count = passes.len(),
            item_count = selected.len(),
            price = selected.last().map(|last| last.score),
            "planned a load"
        );
        let mut expected = Vec::new();
        for ScoredItem { score, item } in selected {
            if let Some(remaining_bytes) = budget_bytes.checked_sub(get_link_bytes(item.size_bytes)) {
                budget_bytes = remaining_bytes;
                expected.push(item.alias);
            }
            plan.candidates.push(TransferCandidate::new(&item, Priority::new(TransferClass::Delivery, score)));
        }
        carried.insert_all(&AliasSet::from_iter(expected));
        PlacementPlan { holdings: carried, ..plan }
    }

    pub fn holders(&self) -> &Holders {
        &self.holders
    }

    pub fn iter_holders(&self, alias: Alias) -> impl Iterator<Item = NodeId> {
        self.holders.iter_holders(alias)
    }

    /// Forgets the satellites that have not been reported, and the tiles that have not been demanded, since `time`.
    pub fn remove_before(&mut self, time: Timestamp) {
        self.holders.remove_before(time);
        self.planner.remove_before(time);
    }

    /// Drops what was derived from the candidates, whose values a new manifest may have changed.
    pub fn clear_layers(&mut self) {
        self.planner = LoadPlanner::default();
    }
}
