//! Conversions from the core's types to the API's.

use cairn_client::{Feature, Footprint, GeoJsonType, Header, PointGeometry};
use cairn_model::Timestamp;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::{Fleet, NodeId, Role};
use cairn_model::footprint::Outline;
use cairn_model::grid::Position;
use cairn_model::observation::ObservationId;
use cairn_store::StoredCorrection;

/// Saturates, because a peer's clock can report any time.
pub fn convert_time(time: Timestamp) -> jiff::Timestamp {
    jiff::Timestamp::from_millisecond(time).unwrap_or(if time < 0 {
        jiff::Timestamp::MIN
    } else {
        jiff::Timestamp::MAX
    })
}

pub fn compute_age_s(time: Option<Timestamp>, now: Timestamp) -> Option<f64> {
    time.map(|time| now.saturating_sub(time).max(0) as f64 / 1000.0)
}

pub fn get_node_name(fleet: &Fleet, node: NodeId) -> String {
    fleet.nodes.get(node.index()).map_or_else(|| format!("#{}", node.0), |member| member.name.clone())
}

pub fn list_node_names(fleet: &Fleet, nodes: &[NodeId]) -> Vec<String> {
    nodes.iter().map(|node| get_node_name(fleet, *node)).collect()
}

pub fn convert_role(role: Role) -> cairn_client::Role {
    match role {
        Role::Robot => cairn_client::Role::Robot,
        Role::Satellite => cairn_client::Role::Satellite,
        Role::Station => cairn_client::Role::Station,
    }
}

pub fn convert_position(position: Position) -> cairn_client::Position {
    cairn_client::Position { lat: position.lat(), lon: position.lon() }
}

pub fn convert_outline(outline: &Outline) -> Footprint {
    let convert_vertex = |vertex: &Position| [vertex.lon(), vertex.lat()];
    let close_ring = |ring: &Vec<Position>| ring.iter().chain(ring.first()).map(convert_vertex).collect();
    match outline {
        Outline::Line { vertices, .. } => Footprint::LineString(vertices.iter().map(convert_vertex).collect()),
        Outline::Polygon { rings } => Footprint::Polygon(rings.iter().map(close_ring).collect()),
    }
}

pub fn get_width_m(outline: &Outline) -> Option<f64> {
    match outline {
        Outline::Line { width_mm, .. } => Some(f64::from(*width_mm) / 1000.0),
        Outline::Polygon { .. } => None,
    }
}

/// Returns each [`StoredCorrection::successor`] of the observation with `id_prefix`, among the sorted `corrections`.
pub fn iter_successors(
    corrections: &[StoredCorrection],
    id_prefix: u64,
) -> impl Iterator<Item = Option<ObservationId>> {
    let rest = &corrections[corrections.partition_point(|correction| correction.predecessor_prefix < id_prefix)..];
    let own = rest.iter().take_while(move |correction| correction.predecessor_prefix == id_prefix);
    own.map(|correction| correction.successor)
}

pub fn list_successor_ids(corrections: &[StoredCorrection], id: ObservationId) -> Vec<String> {
    iter_successors(corrections, id.to_prefix()).flatten().map(|successor| successor.to_string()).collect()
}

pub fn has_unknown_corrections(corrections: &[StoredCorrection], id: ObservationId) -> bool {
    iter_successors(corrections, id.to_prefix()).any(|successor| successor.is_none())
}

pub fn convert_header(envelope: &Envelope) -> Header {
    let (header, metadata) = (envelope.header(), &envelope.header().metadata);
    Header {
        id: envelope.id().to_string(),
        source: metadata.source.clone(),
        captured_at: convert_time(metadata.captured_at),
        kind: metadata.kind.clone(),
        lat: metadata.position.lat(),
        lon: metadata.position.lon(),
        radius_m: metadata.radius_m(),
        importance: metadata.importance(),
        media_type: metadata.media_type.clone(),
        // A valid header holds a JSON object or the empty string.
        properties: metadata.properties.parse().unwrap_or_default(),
        size_bytes: header.size_bytes.into(),
        payload_hash: blake3::Hash::from(header.payload_hash).to_string(),
        footprint: metadata.outline.as_ref().map(convert_outline),
        width_m: metadata.outline.as_ref().and_then(get_width_m),
        supersedes: metadata.supersedes.iter().map(ObservationId::to_string).collect(),
    }
}

pub fn build_feature<P>(envelope: &Envelope, build_properties: impl FnOnce(Header) -> P) -> Feature<P> {
    let header = convert_header(envelope);
    let (id, geometry) = (header.id.clone(), PointGeometry::Point([header.lon, header.lat]));
    Feature { r#type: GeoJsonType::Feature, id, geometry, properties: build_properties(header) }
}
