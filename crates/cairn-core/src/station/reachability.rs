//! Which of the stations that terrestrial links do not supply are probably running.

use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::plan::Contact;
use cairn_model::record::RecordKind;

use super::topology::Topology;
use crate::contacts::{get_payload_rate, iter_coming_contacts};
use crate::context::Context;
use crate::records::spec::RECENT_CYCLES;
use crate::services::Services;

/// A station is presumed alive for this long after its health record has arrived.
const LIVENESS_CYCLES: i64 = 8;
/// Stations that a new link joins have exchanged their old records within this time.
const RECORD_EXCHANGE_MS: i64 = 60_000;

/// Returns `false` for a *silent* station: one whose planned link to a connected station is closed, and whose health has not
/// arrived by another route since.
pub fn is_presumed_alive(services: &Services, topology: &Topology, station: NodeId) -> bool {
    let context = &services.context;
    if topology.is_connected(station) {
        return true;
    }
    let health = services.records.get_singleton(RecordKind::HEALTH, station);
    let health = health.filter(|health| context.is_within_cycles(health.received_at, LIVENESS_CYCLES));
    let sender_role = health.and_then(|health| health.sender_role);
    // A connected station has then received it from a satellite or robot.
    let is_news = health
        .zip(topology.changed_at())
        .is_some_and(|(health, changed_at)| health.received_at > changed_at.saturating_add(RECORD_EXCHANGE_MS));
    let has_planned_link = iter_coming_contacts(context, station, Role::Station, 0)
        .map(|contact| contact.get_peer(station))
        .any(|peer| peer == context.id() || topology.is_connected(peer));
    match sender_role {
        Some(Role::Satellite | Role::Robot) => true,
        Some(Role::Station) => is_news || !has_planned_link,
        None => !has_planned_link && context.is_within_cycles(context.started_at, LIVENESS_CYCLES),
    }
}

pub fn has_live_remote_station(services: &Services, topology: &Topology) -> bool {
    let remote_stations = topology.list_remote_stations(&services.context);
    remote_stations.into_iter().any(|station| is_presumed_alive(services, topology, station))
}

/// Returns whether `satellite` meets a remote station while the records that it takes now are recent.
pub fn reaches_remote_station(context: &Context, topology: &Topology, satellite: NodeId) -> bool {
    let remote_stations = topology.list_remote_stations(context);
    iter_coming_contacts(context, satellite, Role::Station, RECENT_CYCLES * context.cycle_ms())
        .any(|contact| remote_stations.contains(&contact.get_peer(satellite)))
}

/// Returns an upper bound of what the links of `station` can bring it before its receipts are overdue here, or 0 unless it
/// is remote and presumed alive.
pub fn compute_relay_window_bytes(services: &Services, topology: &Topology, station: NodeId) -> u64 {
    let context = &services.context;
    if !topology.list_remote_stations(context).contains(&station) || !is_presumed_alive(services, topology, station) {
        return 0;
    }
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
