//! Which stations this one reaches over terrestrial links, and which of the others are probably running.

use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::plan::Contact;
use cairn_model::record::RecordKind;

use super::backbone::Backbone;
use crate::contacts::{get_payload_rate, iter_coming_contacts};
use crate::services::Services;

/// A station is presumed alive for this long after its health record has arrived.
const LIVENESS_CYCLES: i64 = 8;

/// Returns the *remote* stations: those that are more than two open terrestrial links away. Slow links do not count,
/// and neither do those of a station that is full or whose writes fail, which forwards only what it stores.
pub fn list_remote_stations(services: &Services, backbone: &Backbone) -> Vec<NodeId> {
    let is_near = |station: &NodeId| {
        services.links.iter().filter(|link| !backbone.is_slow(link.peer())).any(|link| {
            let is_forwarding = !link.scheduler().is_peer_full() && !link.scheduler().has_recent_resend();
            link.peer() == *station || (is_forwarding && link.peer_state().neighbors.contains(station))
        })
    };
    let stations = services.context.fleet().iter_role(Role::Station);
    stations.filter(|station| *station != services.context.id() && !is_near(station)).collect()
}

/// A station whose planned terrestrial links are silent is probably down, unless a satellite or robot has brought its health.
pub fn is_presumed_alive(services: &Services, station: NodeId) -> bool {
    let context = &services.context;
    let health = services.records.get_singleton(RecordKind::HEALTH, station);
    let sender_role = health
        .filter(|health| context.is_within_cycles(health.received_at, LIVENESS_CYCLES))
        .and_then(|health| health.sender_role);
    let has_planned_link = iter_coming_contacts(context, station, Role::Station, 0)
        .any(|contact| contact.get_peer(station) == context.id());
    services.links.get(station).is_some()
        || matches!(sender_role, Some(Role::Satellite | Role::Robot))
        || (!has_planned_link
            && (context.is_within_cycles(context.started_at, LIVENESS_CYCLES) || sender_role == Some(Role::Station)))
}

pub fn has_live_remote_station(services: &Services, backbone: &Backbone) -> bool {
    list_remote_stations(services, backbone).into_iter().any(|station| is_presumed_alive(services, station))
}

/// Returns an upper bound of what the links of `station` can bring it before its receipts are overdue here, or 0 unless it
/// is remote and presumed alive.
pub fn compute_relay_window_bytes(services: &Services, backbone: &Backbone, station: NodeId) -> u64 {
    if !is_presumed_alive(services, station) || !list_remote_stations(services, backbone).contains(&station) {
        return 0;
    }
    let context = &services.context;
    let round_trip_ms = LIVENESS_CYCLES * context.cycle_ms();
    let sum_bytes_from = |start_at: Timestamp| {
        let end_at = start_at + round_trip_ms;
        let compute_bytes = |contact: &Contact| {
            let duration_ms = contact.end_at.min(end_at) - contact.start_at.max(start_at);
            (get_payload_rate(contact, contact.get_peer(station)) * duration_ms as f64) as u64
        };
        context.config.plan.iter_contacts(station, start_at, end_at).map(compute_bytes).reduce(u64::saturating_add)
    };
    // A payload stays unreceipted both before and after its contact. Without any planned contact, the capacity is unknown.
    sum_bytes_from(context.now - round_trip_ms).max(sum_bytes_from(context.now)).unwrap_or(u64::MAX)
}
