//! Reading a robot's forecast from its outgoing messages, for the analysis of a run. No decision depends on it.

use bytes::Bytes;
use cairn_model::fleet::NodeId;
use cairn_model::grid::Region;
use cairn_model::message::Message;
use cairn_model::record::{Record, RecordKind, SIGNATURE_BYTES};
use cairn_model::record_body::{Demand, EncodedTile};
use prost::Message as _;

/// Returns each target's region and probability if `message` is a demand record of `robot`.
pub fn decode_forecast(robot: NodeId, message: &Bytes) -> Option<Vec<(Region, f32)>> {
    // Most messages are too short for a record, and need not be parsed.
    if message.len() <= SIGNATURE_BYTES {
        return None;
    }
    let Message::Record(bytes) = Message::parse(message.clone()).ok()?? else { return None };
    let record = Record::parse(bytes)
        .ok()
        .filter(|record| record.key.kind == RecordKind::DEMAND && record.key.author == robot)?;
    let targets = Demand::decode(record.body()).ok()?.decode_targets();
    let to_region = |tiles: &[EncodedTile]| Region { tiles: tiles.iter().map(EncodedTile::to_mask).collect() };
    Some(targets.iter().map(|target| (to_region(&target.tiles), target.probability)).collect())
}
