//! The stored form of what a robot knows of its uploads, apart from the leases themselves.

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, EncodedAliasSet, StreamId};
use cairn_model::fleet::NodeId;
use roaring::RoaringBitmap;

#[derive(Clone, PartialEq, prost::Message)]
pub struct StoredProgress {
    #[prost(message, repeated, tag = "1")]
    pub acknowledged_chunks: Vec<StoredChunks>,
    #[prost(message, required, tag = "2")]
    pub interrupted: EncodedAliasSet,
    #[prost(int64, optional, tag = "3")]
    pub last_saved_at: Option<Timestamp>,
    #[prost(message, required, tag = "4")]
    pub probe: EncodedAliasSet,
    #[prost(message, repeated, tag = "5")]
    pub undelivered: Vec<StoredHolding>,
    #[prost(message, repeated, tag = "6")]
    pub voided: Vec<StoredHolding>,
    #[prost(message, required, tag = "10")]
    pub extended: EncodedAliasSet,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct StoredChunks {
    #[prost(fixed64, tag = "1")]
    stream: u64,
    #[prost(uint32, tag = "2")]
    sequence: u32,
    #[prost(uint32, repeated, tag = "3")]
    chunk_indexes: Vec<u32>,
}

impl StoredChunks {
    pub fn new((alias, chunks): (&Alias, &RoaringBitmap)) -> Self {
        Self { stream: alias.stream.0, sequence: alias.sequence, chunk_indexes: chunks.iter().collect() }
    }

    pub fn to_entry(&self) -> (Alias, RoaringBitmap) {
        (Alias { stream: StreamId(self.stream), sequence: self.sequence }, self.chunk_indexes.iter().collect())
    }
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct StoredHolding {
    #[prost(uint32, tag = "1")]
    holder: u32,
    #[prost(message, required, tag = "2")]
    aliases: EncodedAliasSet,
}

impl StoredHolding {
    pub fn new((holder, aliases): (&NodeId, &AliasSet)) -> Self {
        Self { holder: holder.0.into(), aliases: aliases.to_encoded() }
    }

    pub fn to_entry(&self) -> (NodeId, AliasSet) {
        (NodeId(self.holder as u16), self.aliases.to_set().unwrap_or_default())
    }
}
