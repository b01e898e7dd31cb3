//! Reading a robot's forecast from its outgoing messages, for the analysis of a run. No decision depends on it.

use bytes::Bytes;
use cairn_model::fleet::NodeId;
use cairn_model::message::Message;
use cairn_model::record::{Record, RecordKind, SIGNATURE_BYTES};
use cairn_model::record_body::{Demand, EncodedTarget, Forecast};
use prost::Message as _;

/// Returns the targets of the forecast if `message` is a demand record of `robot`.
pub fn decode_forecast(robot: NodeId, message: &Bytes) -> Option<Vec<EncodedTarget>> {
    // Most messages are too short for a record, and need not be parsed.
    if message.len() <= SIGNATURE_BYTES {
        return None;
    }
    let Message::Record(bytes) = Message::parse(message.clone()).ok()?? else { return None };
    let record = Record::parse(bytes)
        .ok()
        .filter(|record| record.key.kind == RecordKind::DEMAND && record.key.author == robot)?;
    Some(Forecast::decode(Demand::decode(record.body()).ok()?.forecast).ok()?.targets)
}
