//! A new manifest. Afterwards the node must behave as it would after a restart, so everything that was derived from
//! the old one is rebuilt from its source, never patched.

use std::sync::Arc;

use cairn_model::completeness::{find_renumbered_kinds, hash_kind_names};
use cairn_model::fleet::{Fleet, Role};
use cairn_model::item::Item;
use cairn_model::value::KindSet;

use super::links::{plan_links, request_unblocked_claims};
use crate::driver::Action;
use crate::gossip::repeat_requests;
use crate::location::Location;
use crate::role::RoleHandler;
use crate::services::Services;

/// Returns the indexes of kinds whose meaning differs between two manifests.
pub fn collect_renumbered_kinds(previous: &Fleet, current: &Fleet) -> KindSet {
    find_renumbered_kinds(&hash_kind_names(previous), &hash_kind_names(current))
}

/// The manifest in the context has just replaced `previous`, and the links to revoked nodes are closed.
pub fn apply_fleet(services: &mut Services, role: &mut dyn RoleHandler, previous: &Fleet) {
    let fleet = services.context.config.fleet.clone();
    services.ledger.set_stations(&fleet);
    services.deliveries.apply_fleet(&services.context);
    for record in services.take_verified_records() {
        if let Some(change) = services.receive_verified_record(record) {
            role.handle_record_change(services, change);
        }
    }
    let has_same_areas = previous.areas.len() == fleet.areas.len()
        && previous.areas.iter().zip(fleet.areas.iter()).all(|(left, right)| left.geometry == right.geometry);
    if !has_same_areas {
        services.location =
            Location::restore(&services.context, &services.inventory, services.location.get_latest_fix());
        let Services { context, location, .. } = services;
        for intent in role.list_intents(context.now) {
            location.predictor_mut().record_intent(&fleet, &intent.region, context.now);
        }
    }
    services.headers.set_fleet(&fleet, services.inventory.held());
    if previous.model != fleet.model {
        services.inventory.invalidate_kinds(collect_renumbered_kinds(previous, &fleet));
        reload_unknown_kinds(services);
    }
    if previous.model != fleet.model || previous.retractions != fleet.retractions {
        services.inventory.rebuild_index(&fleet);
        revalue_items(services, role);
    } else {
        refresh_open_links(services, role);
    }
    let audit = role.get_claim_audit(services);
    for peer in services.links.list_peers() {
        let link = &mut services.links[peer];
        let keys = link.exchange_mut().take_rejected(&fleet);
        repeat_requests(link, keys, audit);
        request_unblocked_claims(services, role, peer);
    }
}

/// Derives the demands and plans of the open links again, after a change of the manifest, the contact plan, the clock
/// or the robot's position.
pub fn refresh_open_links(services: &mut Services, role: &mut dyn RoleHandler) {
    role.handle_fleet_change(services, false);
    services.links.iter_mut().for_each(|link| link.invalidate_plan(services.context.now));
}

/// Replaces the rankings and plans that were made before the inventory rebuilt its index.
pub fn revalue_items(services: &mut Services, role: &mut dyn RoleHandler) {
    services.eviction.invalidate_exhaustion();
    role.handle_fleet_change(services, true);
    plan_links(services, role);
}

/// Reads again the items of a robot or satellite that have no kind. Only the store has the names of their kinds.
pub fn reload_unknown_kinds(services: &mut Services) {
    let aliases = services.inventory.collect_unknown_kinds();
    if !aliases.is_empty() {
        services.actions.push(Action::Load { aliases });
    }
}

/// Takes the result of [`reload_unknown_kinds`].
pub fn replace_items(services: &mut Services, role: &mut dyn RoleHandler, items: Vec<Arc<Item>>) {
    debug_assert!(services.context.role != Role::Station, "a station keeps no items");
    if services.inventory.replace_items(items, services.context.fleet()) {
        revalue_items(services, role);
    }
}
