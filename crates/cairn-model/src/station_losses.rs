//! What a robot or satellite stores of the stations' losses. The core writes it, and a store reads it before it frees
//! cache for a start.

use std::collections::BTreeMap;

use crate::Timestamp;
use crate::alias::{AliasSet, AliasSetError, EncodedAliasSet};

/// The key of the entry whose value is a [`StoredLosses`].
pub const STATION_LOSSES_KEY: &[u8] = b"w";

/// The keys of its maps, and the members of its lists, are stations' indexes. Release 0.4.0 also wrote tags 4 to 6.
#[derive(Clone, PartialEq, prost::Message)]
pub struct StoredLosses {
    /// When the node last heard of a revocation, or of a loss that names no payloads.
    #[prost(btree_map = "uint32, int64", tag = "1")]
    pub heard_at: BTreeMap<u32, Timestamp>,
    /// The revocations that the node has compared with its copies.
    #[prost(uint32, repeated, tag = "2")]
    pub revoked: Vec<u32>,
    /// The possible last copies of saved observations. Release 0.4.0 left some of them in the cache class.
    #[prost(message, required, tag = "3")]
    pub at_risk: EncodedAliasSet,
    /// The held copies that each loss of `heard_at` can include, and that have not been saved since.
    #[prost(btree_map = "uint32, message", tag = "7")]
    pub included: BTreeMap<u32, EncodedAliasSet>,
    /// The payloads that the stations' records name as lost.
    #[prost(message, required, tag = "8")]
    pub named: EncodedAliasSet,
    /// While an arrival can join `included`: the held copies that the node has compared with the losses.
    #[prost(message, optional, tag = "9")]
    pub reviewed: Option<EncodedAliasSet>,
    /// Only from release 0.4.0: `heard_at` less the time of that news on the peers' clocks.
    #[prost(btree_map = "uint32, sint64", tag = "15")]
    pub heard_differences_ms: BTreeMap<u32, i64>,
    /// Only from release 0.4.0: the losses that it would have dated by the next reading of a peer's clock.
    #[prost(uint32, repeated, tag = "16")]
    pub undated: Vec<u32>,
}

impl StoredLosses {
    /// Returns the members of `cache` that cannot be at risk. A download is stored as cache, and enters custody only in a
    /// later transaction, which a crash or a full disk can prevent.
    pub fn filter_evictable(&self, cache: &AliasSet) -> Result<AliasSet, AliasSetError> {
        let evictable = cache.difference(&self.at_risk.to_set()?).difference(&self.named.to_set()?);
        Ok(match &self.reviewed {
            Some(reviewed) => evictable.intersection(&reviewed.to_set()?),
            None => evictable,
        })
    }
}
