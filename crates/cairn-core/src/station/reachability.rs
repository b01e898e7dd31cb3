//! Which stations this one reaches over terrestrial links, and which of the others are probably running.

use cairn_model::fleet::{NodeId, Role};
use cairn_model::record::RecordKind;

use super::backbone::Backbone;
use crate::contacts::iter_coming_contacts;
use crate::services::Services;

/// A station is presumed alive for this long after its health record has arrived.
const LIVENESS_CYCLES: i64 = 8;

/// Returns the *remote* stations: those that are more than two open terrestrial links away. Slow links do not count.
pub fn list_remote_stations(services: &Services, backbone: &Backbone) -> Vec<NodeId> {
    let is_near = |station: &NodeId| {
        services
            .links
            .iter()
            .filter(|link| !backbone.is_slow(link.peer()))
            .any(|link| link.peer() == *station || link.peer_state().neighbors.contains(station))
    };
    let stations = services.context.fleet().iter_role(Role::Station);
    stations.filter(|station| *station != services.context.id() && !is_near(station)).collect()
}

/// A station whose planned terrestrial links are silent is probably down, unless a satellite has brought its health.
pub fn is_presumed_alive(services: &Services, station: NodeId) -> bool {
    let context = &services.context;
    let health = services.records.get_singleton(RecordKind::HEALTH, station);
    let sender_role = health
        .filter(|health| context.is_within_cycles(health.received_at, LIVENESS_CYCLES))
        .and_then(|health| health.sender_role);
    let has_planned_link = iter_coming_contacts(context, station, Role::Station, 0)
        .any(|contact| contact.get_peer(station) == context.id());
    services.links.get(station).is_some()
        || sender_role == Some(Role::Satellite)
        || (!has_planned_link
            && (context.is_within_cycles(context.started_at, LIVENESS_CYCLES) || sender_role == Some(Role::Station)))
}

pub fn has_live_remote_station(services: &Services, backbone: &Backbone) -> bool {
    list_remote_stations(services, backbone).into_iter().any(|station| is_presumed_alive(services, station))
}
