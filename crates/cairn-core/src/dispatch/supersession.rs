//! A superseded scan has no value, so the planner neither sends it nor counts it among a robot's holdings.

use std::sync::Arc;

use cairn_model::alias::AliasSet;
use cairn_model::fleet::Role;
use cairn_model::item::Item;

use super::fleet::revalue_items;
use super::links::plan_links;
use crate::role::RoleHandler;
use crate::services::Services;

/// See [`crate::driver::Event::SupersessionChanged`].
pub fn apply_supersession(
    services: &mut Services,
    role: &mut dyn RoleHandler,
    superseded: AliasSet,
    items: Option<Vec<Arc<Item>>>,
) {
    let Services { context, inventory, .. } = services;
    inventory.index_mut().set_superseded(superseded);
    let Some(items) = items else {
        inventory.rebuild_index(context.fleet());
        return revalue_items(services, role);
    };
    let find_held = |item: Arc<Item>| match context.role {
        Role::Station => inventory.may_contain(item.alias).then_some(item),
        Role::Robot | Role::Satellite => inventory.get_item(item.alias).cloned(),
    };
    let items = Vec::from_iter(items.into_iter().filter_map(find_held));
    if items.is_empty() {
        return;
    }
    // The index may have dropped the candidates that a superseded scan had made redundant.
    inventory.index_mut().remove(&items);
    items.iter().for_each(|item| inventory.index_mut().insert(item, context.fleet()));
    services.eviction.invalidate_exhaustion();
    role.handle_candidate_change(services);
    plan_links(services, role);
}
