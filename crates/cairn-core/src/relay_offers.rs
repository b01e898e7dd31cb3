//! The copies that a robot or satellite has lately been offered for relaying. Robots relay these at any age of the capture,
//! which may be long before its save.

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, EncodedAliasSet};
use prost::Message as _;

use crate::context::Context;
use crate::timer::has_elapsed;

/// An offer counts for one to two times this long, which is no longer than hubs keep the receipts that end the relaying.
const PERIOD_CYCLES: i64 = 12;

#[derive(Clone, PartialEq, prost::Message)]
struct StoredOffers {
    #[prost(int64, tag = "1")]
    period_started_at: Timestamp,
    #[prost(message, required, tag = "2")]
    current: EncodedAliasSet,
    #[prost(message, required, tag = "3")]
    previous: EncodedAliasSet,
}

#[derive(Default)]
pub struct RelayOffers {
    period_started_at: Timestamp,
    current: AliasSet,
    previous: AliasSet,
}

impl RelayOffers {
    pub fn contains(&self, alias: Alias) -> bool {
        self.current.contains(alias) || self.previous.contains(alias)
    }

    /// Returns whether the entry has changed.
    pub fn record_offer(&mut self, context: &Context, alias: Alias) -> bool {
        self.remove_expired(context);
        self.current.insert(alias)
    }

    pub fn remove_expired(&mut self, context: &Context) {
        let period_ms = PERIOD_CYCLES * context.cycle_ms();
        if has_elapsed(context.now, self.period_started_at, period_ms) {
            let current = std::mem::take(&mut self.current);
            let is_recent = !has_elapsed(context.now, self.period_started_at, 2 * period_ms);
            (self.previous, self.period_started_at) = (if is_recent { current } else { AliasSet::new() }, context.now);
        }
    }

    pub fn encode_entry(&self) -> Vec<u8> {
        let [current, previous] = [&self.current, &self.previous].map(AliasSet::to_encoded);
        StoredOffers { period_started_at: self.period_started_at, current, previous }.encode_to_vec()
    }

    pub fn decode_entry(value: &[u8]) -> Self {
        let stored = StoredOffers::decode(value).unwrap_or_default();
        let [current, previous] = [stored.current, stored.previous].map(|aliases| aliases.to_set().unwrap_or_default());
        Self { period_started_at: stored.period_started_at, current, previous }
    }
}
