//! What satellites are expected to deliver to each receiver.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{AliasSet, EncodedAliasSet};
use cairn_model::fleet::NodeId;
use cairn_model::record::Record;
use cairn_model::record_body::{BookedDelivery, Booking};
use prost::Message;

pub fn encode_delivery(receiver: NodeId, delivered_at: Timestamp, aliases: &AliasSet) -> BookedDelivery {
    BookedDelivery { receiver: receiver.0.into(), delivered_at, aliases: aliases.to_encoded().encode_to_vec().into() }
}

/// By receiver, delivery time and carrier: the latest booking's version and aliases. Versions are times, so a
/// satellite's account of a pass replaces the stations' plans for it.
#[derive(Default)]
pub struct Bookings(BTreeMap<(NodeId, Timestamp, NodeId), (u64, Bytes)>);

impl Bookings {
    pub fn insert(&mut self, record: &Record) {
        let booking = Booking::decode(record.body()).unwrap_or_default();
        for delivery in booking.deliveries {
            let key = (NodeId(delivery.receiver as u16), delivery.delivered_at, NodeId(booking.carrier as u16));
            let entry = self.0.entry(key).or_default();
            if record.version >= entry.0 {
                *entry = (record.version, delivery.aliases);
            }
        }
    }

    pub fn remove_before(&mut self, time: Timestamp) {
        self.0.retain(|(_, delivered_at, _), _| *delivered_at >= time);
    }

    /// Returns what carriers other than `excluded_carrier` deliver to `receiver` during `period`, and what that
    /// carrier has delivered before `now`.
    pub fn collect_booked(
        &self,
        receiver: NodeId,
        period: RangeInclusive<Timestamp>,
        excluded_carrier: NodeId,
        now: Timestamp,
    ) -> AliasSet {
        let mut booked = AliasSet::new();
        let entries = self.0.range((receiver, *period.start(), NodeId(0))..);
        for ((_, delivered_at, carrier), (_, bytes)) in
            entries.take_while(|(key, _)| key.0 == receiver && key.1 <= *period.end())
        {
            if *carrier != excluded_carrier || *delivered_at <= now {
                booked.insert_all(&decode_aliases(bytes));
            }
        }
        booked
    }

    pub fn iter_carriers(&self) -> impl Iterator<Item = (NodeId, AliasSet)> {
        self.0.iter().map(|((_, _, carrier), (_, bytes))| (*carrier, decode_aliases(bytes)))
    }
}

pub fn decode_aliases(bytes: &[u8]) -> AliasSet {
    EncodedAliasSet::decode(bytes).unwrap_or_default().to_set().unwrap_or_default()
}
