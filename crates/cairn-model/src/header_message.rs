//! The messages by which headers travel without their payloads.

use bytes::Bytes;

use crate::Timestamp;
use crate::alias::{Alias, EncodedAliasSet, StreamId};
use crate::completeness::{ClaimBasis, KindSince, PendingHeaders};
use crate::gap::{Bounds, Gap};
use crate::message::Message;

/// The sequence numbers in one [`AliasWord`].
pub const WORD_BITS: u32 = u64::BITS;
/// Identifies [`crate::header_codec::CompactBatch`], the only format of [`HeaderBatch::content`].
pub const COMPACT_ENCODING: u32 = 1;

#[derive(Clone, PartialEq, prost::Message)]
pub struct HeaderMessage {
    /// Chosen by the node that requests. Batches and claims repeat it.
    #[prost(uint32, tag = "1")]
    pub request_id: u32,
    /// Bit `i` is set if kind `i` is distinct in the sender's manifest.
    #[prost(uint64, tag = "2")]
    pub distinct_kinds: u64,
    /// Always [`COMPACT_ENCODING`].
    #[prost(uint32, tag = "7")]
    pub newest_encoding: u32,
    #[prost(oneof = "HeaderBody", tags = "3, 4, 5, 6")]
    pub body: Option<HeaderBody>,
}

#[derive(Clone, PartialEq, prost::Oneof)]
pub enum HeaderBody {
    #[prost(message, tag = "3")]
    Request(HeaderRequest),
    #[prost(message, tag = "4")]
    Batch(HeaderBatch),
    #[prost(message, tag = "5")]
    Claim(HeaderClaim),
    /// The batch with this index, which asked for an acknowledgement, has been processed.
    #[prost(uint32, tag = "6")]
    Acknowledge(u32),
}

impl HeaderMessage {
    pub fn into_bytes(self) -> Bytes {
        Message::Headers(self).into_bytes()
    }

    /// Returns a batch with its content filled in, and any other message unchanged.
    #[must_use]
    pub fn with_content(mut self, content: EncodedHeaders) -> Self {
        if let Some(HeaderBody::Batch(batch)) = &mut self.body {
            (batch.content, batch.is_partial) = (content.bytes, !content.is_whole);
        }
        self
    }
}

/// What a driver has read for one batch. The default is the result of a failed read.
#[derive(Default)]
pub struct EncodedHeaders {
    pub bytes: Bytes,
    /// Whether `bytes` has every header and summary that the state machine asked for.
    pub is_whole: bool,
}

/// One part of a request. The fields after `is_last` count only in the last part. Tags 4 and 7 are reserved.
#[derive(Clone, PartialEq, prost::Message)]
pub struct HeaderRequest {
    /// What the requester does not need, or with `lists_needed` the only aliases that it needs.
    #[prost(message, required, tag = "1")]
    pub aliases: EncodedAliasSet,
    #[prost(bool, tag = "2")]
    pub is_last: bool,
    #[prost(bool, tag = "3")]
    pub lists_needed: bool,
    /// The zones of a robot's declared, occupied and likeliest areas. They go first, and `max_age_s` does not apply.
    #[prost(fixed64, repeated, tag = "5")]
    pub declared_zones: Vec<u64>,
    /// The age beyond which the requester would not keep a header outside `declared_zones`.
    #[prost(uint64, optional, tag = "6")]
    pub max_age_ms: Option<u64>,
    /// The most that the requester's table and download budget accept in answer to this request.
    #[prost(uint64, optional, tag = "8")]
    pub max_bytes: Option<u64>,
    /// A robot's zones of interest, `declared_zones` included. Other nodes list none, and take all zones.
    #[prost(message, optional, tag = "9")]
    pub zone_list: Option<GridIndexList>,
    #[prost(message, repeated, tag = "10")]
    pub source_limits: Vec<SourceLimit>,
    /// Identifies the retracted periods in the requester's manifest.
    #[prost(fixed64, tag = "11")]
    pub retraction_digest: u64,
    /// See [`crate::completeness::hash_kind_names`].
    #[prost(fixed32, repeated, tag = "20")]
    pub kind_hashes: Vec<u32>,
    /// Only from a satellite: its members with [`crate::header_block::HeaderBlock::select_global_bits`]. It needs the
    /// other such members again, even if `aliases` has them.
    #[prost(message, optional, tag = "21")]
    pub global_aliases: Option<EncodedAliasSet>,
    /// See [`crate::completeness::hash_filtering_retractions`].
    #[prost(fixed64, required, tag = "22")]
    pub filtering_digest: u64,
    /// The requester gets no claim from a node with a later manifest, so no claim reaches a node that lacks the manifest under
    /// which it was made.
    #[prost(uint64, optional, tag = "30")]
    pub manifest_number: Option<u64>,
    /// From a station: pending headers that it knows of and lacks. It needs them at any age.
    #[prost(message, optional, tag = "23")]
    pub missing_aliases: Option<EncodedAliasSet>,
    /// Always true: release 0.5.0 states gaps only then. Earlier releases leave it out, and are refused for that.
    #[prost(bool, tag = "15")]
    pub reads_gaps: bool,
    /// From a robot: the ground that it is on or enters next. Its history goes first, and has its own limits.
    #[prost(message, repeated, tag = "14")]
    pub next_ground: Vec<Bounds>,
    /// From a satellite to a station: recent headers that its table has deleted, and that perhaps no station has had.
    #[prost(message, repeated, tag = "24")]
    pub deleted_headers: Vec<PendingHeaders>,
}

/// The requester's table is full, and has no space for the blocks of `source` whose latest capture is at or before these
/// times: outside the declared zones, inside them, and there on [`HeaderRequest::next_ground`].
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct SourceLimit {
    #[prost(uint32, tag = "1")]
    pub source: u32,
    #[prost(int64, optional, tag = "2")]
    pub speculative_until: Option<Timestamp>,
    #[prost(int64, optional, tag = "3")]
    pub declared_until: Option<Timestamp>,
    #[prost(int64, optional, tag = "4")]
    pub next_until: Option<Timestamp>,
}

/// Ascending zones or tiles, at about one byte each where they are adjacent.
#[derive(Clone, PartialEq, prost::Message)]
pub struct GridIndexList {
    /// This many of the lowest bits are set in every index, and are left out.
    #[prost(uint32, tag = "1")]
    shift: u32,
    #[prost(uint64, repeated, tag = "2")]
    deltas: Vec<u64>,
}

impl GridIndexList {
    /// Returns `None` if there are no `indexes`.
    pub fn new(indexes: impl Iterator<Item = u64>) -> Option<Self> {
        let mut deltas: Vec<_> = indexes.collect();
        deltas.sort_unstable();
        let (shift, mut previous) = (deltas.iter().map(|index| index.trailing_ones()).min()?, 0);
        for delta in &mut deltas {
            let code = delta.unbounded_shr(shift);
            *delta = code - std::mem::replace(&mut previous, code);
        }
        Some(Self { shift, deltas })
    }

    pub fn iter(&self) -> impl Iterator<Item = u64> {
        self.deltas.iter().scan(0_u64, |code, delta| {
            *code = code.saturating_add(*delta);
            Some(!(!*code).unbounded_shl(self.shift))
        })
    }
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct HeaderBatch {
    /// Counts from 0 for each request.
    #[prost(uint32, tag = "1")]
    pub index: u32,
    /// How many headers the sender meant to include. One that it could not read is left out.
    #[prost(uint32, tag = "2")]
    pub header_count: u32,
    /// Aliases that the receiver does not need, and lists in its requests to keep the runs there long. They are older
    /// than `max_age_s`.
    #[prost(message, repeated, tag = "3")]
    pub skipped: Vec<AliasWord>,
    #[prost(bytes = "bytes", tag = "4")]
    pub content: Bytes,
    #[prost(bool, tag = "5")]
    pub needs_acknowledgement: bool,
    /// The id of the sender's own latest request. That request no longer needs these headers, but a later one may.
    #[prost(uint32, tag = "6")]
    pub sender_request_id: u32,
    /// Always [`COMPACT_ENCODING`].
    #[prost(uint32, tag = "7")]
    pub encoding: u32,
    /// The sender could not read all that it meant to include.
    #[prost(bool, tag = "8")]
    pub is_partial: bool,
    /// By kind: the latest capture time among `skipped`.
    #[prost(message, repeated, tag = "9")]
    pub skipped_until: Vec<KindSince>,
    /// No batch follows until the next request, because of [`HeaderRequest::max_bytes`].
    #[prost(bool, tag = "10")]
    pub reaches_max_bytes: bool,
    /// The zone of each entry of `skipped`.
    #[prost(fixed64, repeated, tag = "11")]
    pub skipped_zones: Vec<u64>,
    /// As `skipped`, for aliases that are older than `max_history_s`, and so are not needed in any zone.
    #[prost(message, repeated, tag = "12")]
    pub obsolete: Vec<AliasWord>,
    /// By kind: the latest capture time among `obsolete`.
    #[prost(message, repeated, tag = "13")]
    pub obsolete_until: Vec<KindSince>,
}

/// With the first `batch_count` batches, the requester has every requested header that `station` held at `through`.
/// Tag 8 is reserved.
#[derive(Clone, PartialEq, prost::Message)]
pub struct HeaderClaim {
    #[prost(uint32, tag = "1")]
    pub batch_count: u32,
    #[prost(uint32, tag = "2")]
    pub station: u32,
    #[prost(int64, tag = "3")]
    pub through: Timestamp,
    /// When the station started, or last withdrew its claims. The claim also holds for any `through` from then on.
    #[prost(int64, tag = "4")]
    pub valid_from: Timestamp,
    /// The sender's clock, which the receiver compares with its own.
    #[prost(int64, tag = "5")]
    pub sent_at: Timestamp,
    /// The kinds that the claim covers, and from when. It covers whole headers of those that are distinct for the requester.
    #[prost(message, repeated, tag = "6")]
    pub kinds: Vec<KindSince>,
    /// The same within [`HeaderRequest::declared_zones`].
    #[prost(message, repeated, tag = "7")]
    pub declared_kinds: Vec<KindSince>,
    /// The claim covers headers of any age that touch these tiles.
    #[prost(message, optional, tag = "10")]
    pub history_tiles: Option<GridIndexList>,
    /// As `valid_from`, for `history_tiles`.
    #[prost(int64, tag = "9")]
    pub history_valid_from: Timestamp,
    /// From a robot: the claim covers only these zones.
    #[prost(message, optional, tag = "11")]
    pub zones: Option<GridIndexList>,
    /// Always [`crate::completeness::COMPLETENESS_VERSION`].
    #[prost(uint32, tag = "12")]
    pub version: u32,
    #[prost(message, optional, tag = "13")]
    pub basis: Option<ClaimBasis>,
    /// What the claim does not cover, whatever `kinds` and the history say.
    #[prost(message, repeated, tag = "14")]
    pub gaps: Vec<Gap>,
    #[prost(message, repeated, tag = "15")]
    pub conditional_history: Vec<ConditionalHistory>,
    /// Straight from a station: the claim covers or excludes [`HeaderRequest::deleted_headers`]. Release 0.5.0 leaves it out.
    #[prost(bool, tag = "16")]
    pub covers_deletions: bool,
}

/// More [`HeaderClaim::history_tiles`], for `robot` alone, if it still has what one of its demands has listed.
#[derive(Clone, PartialEq, prost::Message)]
pub struct ConditionalHistory {
    #[prost(uint32, tag = "1")]
    pub robot: u32,
    /// The [`hash_history_holdings`] of that demand.
    #[prost(fixed64, tag = "2")]
    pub holdings_hash: u64,
    #[prost(message, optional, tag = "3")]
    pub tiles: Option<GridIndexList>,
}

/// Identifies a value of [`crate::record_body::Demand::history_holdings`].
pub fn hash_history_holdings(holdings: &[u8]) -> u64 {
    u64::from_be_bytes(*blake3::hash(holdings).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// A set of aliases among 64 consecutive ones: bit `i` of `bits` stands for sequence `64 * index + i`.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct AliasWord {
    #[prost(fixed64, tag = "1")]
    pub stream: u64,
    #[prost(uint32, tag = "2")]
    pub index: u32,
    #[prost(fixed64, tag = "3")]
    pub bits: u64,
}

impl AliasWord {
    pub fn from_alias(alias: Alias) -> Self {
        Self { stream: alias.stream.0, index: alias.sequence / WORD_BITS, bits: 1 << (alias.sequence % WORD_BITS) }
    }

    pub fn iter(self) -> impl Iterator<Item = Alias> {
        let mut bits = self.bits;
        std::iter::from_fn(move || {
            let offset = (bits != 0).then(|| bits.trailing_zeros())?;
            bits &= bits - 1;
            Some(Alias { stream: StreamId(self.stream), sequence: self.index * WORD_BITS + offset })
        })
    }
}
