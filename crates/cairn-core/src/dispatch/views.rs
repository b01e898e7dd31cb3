//! Status, health and explanations, assembled from the services and the role.

use std::collections::BTreeSet;

use cairn_model::alias::Alias;
use cairn_model::fleet::NodeId;
use cairn_model::header_codec::GROUPED_HEADER_FORMAT;
use cairn_model::item::Item;
use cairn_model::record::RecordKind;
use cairn_model::storage::StorageClass;
use prost::Message as _;

use crate::durability::archive::Archive;
use crate::planner::score::{compute_archive_term, compute_own_value, to_score};
use crate::role::RoleHandler;
use crate::services::Services;
use crate::status::{
    ArchiveProgress, ClockComparison, CustodyState, DriverReport, Explanation, Health, ReceivedHealth, Status,
};

pub fn build_status(services: &Services, role: &dyn RoleHandler) -> Status {
    let inventory = &services.inventory;
    Status {
        is_catching_up: role.get_archive().is_some_and(Archive::is_catching_up),
        awaited_stations: role.get_archive().map_or_else(Vec::new, |archive| {
            archive.list_awaited_stations(&services.create_archive_view(), |peer| services.links.get(peer).is_some())
        }),
        unheard_stations: services.headers.unheard_stations().to_vec(),
        awaits_admission: role.get_archive().is_some_and(|archive| !archive.is_admitted(&services.context)),
        started_at: services.context.started_at,
        complete_through: services.headers.claim_bounds().map(|bounds| bounds.through.min(services.context.now)),
        missing_count: count_missing(services, role),
        unrecovered_count: role.get_archive().map_or(0, |archive| archive.count_unrecovered()),
        live_stream_count: inventory.held().count_streams() as u64,
        is_full: services.admission.is_full(),
        at_risk_count: role.count_copies_at_risk(),
        item_count: count_items(services, role),
        capacity_bytes: inventory.capacity_bytes(),
        custody_bytes: inventory.get_custody_bytes(),
        cache_bytes: inventory.get_cache_bytes(),
        partial_bytes: inventory.get_incomplete_bytes(),
        position: services.location.get_position(),
        open_links: services.links.list_peers(),
        concurrent_nodes: (services.runs.iter_concurrent_nodes(services.context.now))
            .filter(|node| services.context.fleet().get_role(*node).is_some())
            .collect(),
        lost: role.list_lost(services),
        counters: services.counters.clone(),
        backlog_count: inventory.backlog().item_count,
        backlog_bytes: inventory.backlog().payload_bytes,
        oldest_unsaved_at: inventory.iter_items(inventory.custody()).map(|item| item.captured_at).min(),
    }
}

pub fn build_health(services: &Services, role: &dyn RoleHandler, driver_report: Option<DriverReport>) -> Health {
    let Services { context, inventory, .. } = services;
    // A report describes the node's own disk.
    let DriverReport { remote_bytes, releasable_bytes, unidentified_loss_count, .. } =
        driver_report.unwrap_or_default();
    // Readers correct `reported_at` by this error, so both must come from the same side of a step of the clock.
    let clock_error_ms = services.clock.get_comparison().and_then(ClockComparison::get_error_ms);
    let clock_disagreement = services.clock.find_disagreement();
    Health {
        reported_at: context.now,
        item_count: count_items(services, role),
        backlog_count: inventory.backlog().item_count,
        backlog_bytes: inventory.backlog().payload_bytes,
        used_bytes: inventory.get_used_bytes().saturating_sub(remote_bytes),
        capacity_bytes: inventory.capacity_bytes().saturating_sub(remote_bytes),
        position: services.location.get_position(),
        header_format: Some(GROUPED_HEADER_FORMAT.into()),
        crowding_source: services.headers.find_crowding_source().map(|source| source.0.into()),
        outdated_peers: services.headers.outdated_peers().iter().map(|peer| peer.0.into()).collect(),
        lost_count: role.list_lost(services).len() as u64 + unidentified_loss_count,
        plan_expires_at: context.config.plan.find_coverage_end(context.fleet(), context.id(), context.now),
        cache_bytes: inventory.get_cache_bytes() + releasable_bytes,
        publishes_states: role.get_archive().is_some(),
        driver_report: driver_report.map(|report| DriverReport { clock_error_ms, clock_disagreement, ..report }),
    }
}

pub fn list_received_health(services: &Services) -> Vec<ReceivedHealth> {
    let nodes = (0..services.context.fleet().nodes.len() as u16).map(NodeId);
    let decode_health = |node| {
        let received = services.records.get_singleton(RecordKind::HEALTH, node)?;
        Some(ReceivedHealth {
            node,
            health: Health::decode(received.record.body()).ok()?,
            received_at: received.received_at,
        })
    };
    nodes.filter_map(decode_health).collect()
}

/// `item_count` is the number of observations held.
pub fn compute_archive_progress(services: &mut Services, role: &dyn RoleHandler, item_count: u64) -> ArchiveProgress {
    let unreplicated = services.ledger.filter_unreplicated(services.inventory.held());
    let unsaved = services.ledger.filter_unsaved(services.inventory.held());
    let count_retired = |archive: &Archive| archive.count_unsaved_retired_items(&services.create_archive_view());
    let unsaved_count = unsaved.len() + role.get_archive().map_or(0, count_retired);
    ArchiveProgress {
        saved_count: item_count - unsaved_count,
        unsaved_count,
        unreplicated: unreplicated.difference(&unsaved),
    }
}

fn count_items(services: &Services, role: &dyn RoleHandler) -> u64 {
    services.inventory.held().len() + role.get_archive().map_or(0, Archive::count_retired_items)
}

pub fn count_missing(services: &Services, role: &dyn RoleHandler) -> u64 {
    role.get_archive().map_or(0, |archive| archive.count_missing(&services.create_archive_view()))
}

/// See [`crate::Node::get_held_state`] for `is_retired`.
fn list_retired_holders(
    services: &Services,
    role: &dyn RoleHandler,
    alias: Alias,
    is_retired: bool,
) -> Option<Vec<NodeId>> {
    role.get_archive().filter(|_| is_retired)?.list_retired_holders(&services.create_archive_view(), alias)
}

pub fn get_custody_state(
    services: &mut Services,
    role: &dyn RoleHandler,
    alias: Alias,
    is_retired: bool,
) -> CustodyState {
    if let Some(stations) = list_retired_holders(services, role, alias, is_retired) {
        if stations.len() >= 2 { CustodyState::Saved } else { CustodyState::InTransit }
    } else if services.ledger.is_saved(alias) {
        CustodyState::Saved
    } else if alias.stream.source() != services.context.id()
        || services.ledger.is_receipted(alias)
        || !role.list_carriers(services, alias).is_empty()
    {
        CustodyState::InTransit
    } else {
        CustodyState::Local
    }
}

pub fn explain_item(services: &mut Services, role: &dyn RoleHandler, item: &Item, is_retired: bool) -> Explanation {
    let state = get_custody_state(services, role, item.alias, is_retired);
    let context = &services.context;
    let expected_gain = role.compute_expected_gain(services, item);
    let archive_term =
        if state == CustodyState::Saved { 0.0 } else { compute_archive_term(&context.config, item, context.now) };
    let retired_holders = list_retired_holders(services, role, item.alias, is_retired);
    Explanation {
        state,
        storage_class: retired_holders
            .as_ref()
            .map(|_| StorageClass::Custody)
            .or(services.inventory.get_class(item.alias)),
        receipted_by: retired_holders.unwrap_or_else(|| services.ledger.list_receipting_stations(item.alias)),
        carried_by: BTreeSet::from_iter(role.list_carriers(services, item.alias)).into_iter().collect(),
        own_value: compute_own_value(&context.config, item, context.now).into(),
        expected_gain: expected_gain.into(),
        archive_term: archive_term.into(),
        score: to_score(expected_gain + archive_term, item.size_bytes).into(),
        reason: describe_progress(services, role, item, state, expected_gain),
    }
}

fn describe_progress(
    services: &Services,
    role: &dyn RoleHandler,
    item: &Item,
    state: CustodyState,
    expected_gain: f32,
) -> String {
    let alias = item.alias;
    let fleet = services.context.fleet();
    if let Some(link) = services.links.iter().find(|link| link.queue().collect_aliases().contains(alias)) {
        return format!("queued by class and score on the open link to {}", fleet.nodes[link.peer().index()].name);
    }
    match state {
        _ if !services.inventory.may_contain(alias) => "not sent: this node does not hold it",
        CustodyState::Local => "waits for a pass with air time left after the observations of higher score",
        _ if role.is_undelivered(alias) => "waits for the next contact with a station",
        CustodyState::InTransit if services.inventory.custody().contains(alias) => {
            "sent; kept in custody until two stations' receipts arrive"
        }
        _ if fleet.retractions.contains(item) => "not sent to robots: the operator has retracted it",
        _ if expected_gain > 0.0 => "sent to a robot when its demand covers it and the pass has space at this score",
        _ => "not sent to robots: it adds no value to the other observations held here",
    }
    .into()
}
