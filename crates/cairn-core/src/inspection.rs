//! Reading what a robot has sent or stored, for tools outside the node. No decision of a node depends on it.

use bytes::Bytes;
use cairn_model::alias::{AliasSet, EncodedAliasSet};
use cairn_model::fleet::NodeId;
use cairn_model::message::Message;
use cairn_model::record::{Record, RecordKind, SIGNATURE_BYTES};
use cairn_model::record_body::{Demand, EncodedTarget, Forecast};
use prost::Message as _;

use crate::persistence::EntryKey;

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

/// Returns the aliases that a robot's stored entry with `key` and `value` lists as lost.
pub fn decode_lost_aliases(key: &[u8], value: &[u8]) -> Option<AliasSet> {
    (EntryKey::parse(key)? == EntryKey::Lost).then(|| EncodedAliasSet::decode(value).ok()?.to_set().ok())?
}
