//! Control messages, in Protocol Buffers encoding. A receiver ignores fields and message types that it does not know.

use bytes::Bytes;
use prost::Message as _;

use crate::Timestamp;
use crate::alias::{Alias, AliasSetError, EncodedAliasSet, SEQUENCE_LIMIT, StreamId};
use crate::fleet::NodeId;
use crate::frame::validate_range;
use crate::header_message::HeaderMessage;
use crate::item::ByteRange;
use crate::observation::FieldError;
use crate::record::{RecordError, RecordKey, RecordKind};
use crate::record_body::Demand;
use crate::transfer::TransferClass;

/// Decoding can take 16 times as much memory, for a list of empty entries.
pub const MAX_MESSAGE_BYTES: usize = 2 << 20;

#[derive(Debug, thiserror::Error)]
pub enum ProtocolError {
    #[error("message length {0} exceeds the limit of {MAX_MESSAGE_BYTES} bytes")]
    TooLarge(usize),
    #[error(transparent)]
    Decode(#[from] prost::DecodeError),
    #[error(transparent)]
    AliasSet(#[from] AliasSetError),
    #[error(transparent)]
    Record(#[from] RecordError),
    #[error(transparent)]
    InvalidRange(#[from] FieldError),
    #[error("a reply with {0} statuses matches no outstanding offer")]
    UnexpectedReply(usize),
    #[error("it runs release 0.4.0 or earlier, with which this release does not link; upgrade it to 0.5.0 or later")]
    OutdatedRelease,
    #[error("{name} {value} exceeds the limit of {limit}")]
    LimitExceeded { name: &'static str, value: usize, limit: usize },
}

impl ProtocolError {
    /// Fails if `value`, the size called `name`, exceeds `limit`.
    pub fn check_limit(name: &'static str, value: usize, limit: usize) -> Result<(), Self> {
        if value > limit { Err(Self::LimitExceeded { name, value, limit }) } else { Ok(()) }
    }
}

#[derive(Clone, PartialEq, prost::Message)]
struct Container {
    #[prost(
        oneof = "Message",
        tags = "1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 21, 30, 31, 32, 33, 34, 40, 50, 75"
    )]
    message: Option<Message>,
}

/// The tags 90 to 99 belong to the daemon's multicast, whose messages never reach the state machine.
#[derive(Clone, PartialEq, prost::Oneof)]
pub enum Message {
    #[prost(message, tag = "1")]
    Hello(Hello),
    #[prost(message, tag = "2")]
    Offer(Offer),
    #[prost(message, tag = "3")]
    Reply(Reply),
    /// The listed ranges of a robot's uploads are durable.
    #[prost(message, tag = "4")]
    Acknowledge(Offer),
    /// The sender will not use its grants for these aliases.
    #[prost(message, tag = "5")]
    Cancel(EncodedAliasSet),
    #[prost(message, tag = "6")]
    Inventory(Inventory),
    /// The part of a satellite's inventory that a station lacks.
    #[prost(message, tag = "7")]
    Missing(EncodedAliasSet),
    #[prost(message, tag = "8")]
    Digest(Digest),
    #[prost(message, tag = "9")]
    Neighbors(Neighbors),
    /// Records that the sender holds and the receiver may need.
    #[prost(message, tag = "10")]
    Announce(RecordList),
    #[prost(message, tag = "11")]
    Request(RecordList),
    #[prost(bytes = "bytes", tag = "12")]
    Record(Bytes),
    /// The share of a half-duplex link's air time that a robot leaves to its peer.
    #[prost(float, tag = "13")]
    AirTime(f32),
    /// A robot that relays between stations holds these recent observations.
    #[prost(message, tag = "14")]
    Relaying(EncodedAliasSet),
    /// From a satellite: what another robot under it lacks, beyond the satellite's cache.
    #[prost(message, tag = "40")]
    NeighborDemand(Demand),
    /// From a robot, as a link opens: the first targets of the demand record that follows as a bulk message.
    #[prost(message, tag = "75")]
    OpeningDemand(Demand),
    #[prost(message, tag = "50")]
    RelayNeed(RelayNeed),
    #[prost(message, tag = "21")]
    Headers(HeaderMessage),
    #[prost(message, tag = "30")]
    Clock(ClockReading),
    /// The sender received these transfers and could not store them. The receiver offers them again.
    #[prost(message, tag = "31")]
    Unstored(EncodedAliasSet),
    /// Between satellites: a station holds these offered ranges, which no receipt covers.
    #[prost(message, tag = "32")]
    Archived(Offer),
    /// To a station whose link to the sender is slow: what the sender has stored since the last such message.
    #[prost(message, tag = "33")]
    Stored(EncodedAliasSet),
    /// Between satellites. 0.4.0 sends none.
    #[prost(message, tag = "34")]
    ComingPasses(ComingPasses),
}

impl Message {
    pub fn into_bytes(self) -> Bytes {
        Container { message: Some(self) }.encode_to_vec().into()
    }

    /// Returns whether `bytes` encode a [`Self::OpeningDemand`], without decoding them.
    pub fn is_opening_demand(mut bytes: &[u8]) -> bool {
        prost::encoding::decode_key(&mut bytes).is_ok_and(|(tag, _)| tag == 75)
    }

    /// Returns `None` for a message type of a later release.
    pub fn parse(bytes: Bytes) -> Result<Option<Self>, ProtocolError> {
        if bytes.len() > MAX_MESSAGE_BYTES {
            return Err(ProtocolError::TooLarge(bytes.len()));
        }
        Ok(Container::decode(bytes)?.message)
    }
}

/// The sender's clock, from which the receiver estimates the fleet's time.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct ClockReading {
    #[prost(int64, tag = "1")]
    pub time: crate::Timestamp,
    /// The sender's clock has stepped, so it asks for the receiver's again.
    #[prost(bool, tag = "2")]
    pub needs_reply: bool,
}

/// A satellite promises no delivery later than this many cycles.
pub const MAX_LEASE_CYCLES: i64 = 16;

#[derive(Clone, PartialEq, prost::Message)]
pub struct ComingPasses {
    #[prost(message, repeated, tag = "1")]
    pub passes: Vec<ComingPass>,
}

/// A planned contact of a satellite with a robot. Its times are relative, like those of [`Hello`].
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct ComingPass {
    #[prost(uint32, tag = "1")]
    pub robot: u32,
    #[prost(uint32, tag = "2")]
    pub start_s: u32,
    #[prost(uint32, tag = "3")]
    pub end_s: u32,
    /// The payload bytes that it can bring the robot.
    #[prost(uint64, tag = "4")]
    pub volume_bytes: u64,
    /// Whether no earlier statement on this link has counted that volume.
    #[prost(bool, tag = "5")]
    pub is_new: bool,
}

/// A satellite's onward contacts. Times are relative, so that they hold whatever the two clocks say. Tag 3 is reserved.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Hello {
    /// Time until its next contact with a station.
    #[prost(uint32, optional, tag = "1")]
    pub station_delay_s: Option<u32>,
    /// Time within which it will deliver what it acknowledges, or else renew the lease.
    #[prost(uint32, tag = "2")]
    pub lease_s: u32,
    /// Random, and new whenever it may have lost custody: at every start, and after corruption. 0.2.0 sends none.
    #[prost(fixed32, tag = "4")]
    pub custody_id: u32,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct Offer {
    #[prost(message, repeated, tag = "1")]
    pub entries: Vec<OfferEntry>,
    /// The score of the first entry, by which a robot divides a half-duplex link.
    #[prost(float, tag = "2")]
    pub top_score: f32,
    /// Whether the first entry has an immediate deadline, for which a robot gives up air time at any score.
    #[prost(bool, tag = "3")]
    pub is_immediate: bool,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct OfferEntry {
    #[prost(fixed64, tag = "1")]
    stream: u64,
    #[prost(uint32, tag = "2")]
    sequence: u32,
    #[prost(uint32, tag = "3")]
    pub size_bytes: u32,
    #[prost(uint32, tag = "4")]
    class: u32,
    #[prost(uint32, tag = "5")]
    start: u32,
    /// Bytes of the payload after the range.
    #[prost(uint32, tag = "6")]
    suffix_bytes: u32,
    /// The minutes from the Unix epoch to its capture, or zero if the sender does not state them. Tag 7 was an age.
    #[prost(uint32, tag = "8")]
    capture_minute: u32,
    /// The sender holds it as a possible last copy of a saved observation. Releases up to 0.5.0 never say so.
    #[prost(bool, tag = "9")]
    pub is_at_risk: bool,
}

impl OfferEntry {
    pub fn new(alias: Alias, size_bytes: u32, range: &ByteRange, class: TransferClass) -> Self {
        let (stream, sequence) = (alias.stream.0, alias.sequence);
        Self {
            stream,
            sequence,
            size_bytes,
            class: class.to_number().into(),
            start: range.start,
            suffix_bytes: size_bytes - range.end,
            capture_minute: 0,
            is_at_risk: false,
        }
    }

    /// States the capture time, by which a full node chooses among copies that stations need.
    pub fn with_capture_time(self, captured_at: Timestamp) -> Self {
        Self { capture_minute: (captured_at / 60_000).clamp(1, u32::MAX.into()) as u32, ..self }
    }

    pub fn get_capture_time(&self) -> Option<Timestamp> {
        (self.capture_minute > 0).then(|| i64::from(self.capture_minute) * 60_000)
    }

    pub fn alias(&self) -> Alias {
        Alias { stream: StreamId(self.stream), sequence: self.sequence }
    }

    pub fn range(&self) -> ByteRange {
        self.start..self.size_bytes.saturating_sub(self.suffix_bytes)
    }

    pub fn is_whole(&self) -> bool {
        self.start == 0 && self.suffix_bytes == 0
    }

    pub fn get_class(&self) -> TransferClass {
        match self.class {
            0 => TransferClass::Archive,
            1 => TransferClass::Replication,
            2 => TransferClass::Delivery,
            _ => TransferClass::Spare,
        }
    }

    pub fn validate(&self) -> Result<(), ProtocolError> {
        if self.sequence >= SEQUENCE_LIMIT {
            return Err(AliasSetError::SequenceTooLarge(self.sequence.into()).into());
        }
        Ok(validate_range(&self.range(), self.size_bytes)?)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
#[repr(i32)]
pub enum OfferStatus {
    /// Another transfer of the item is in progress. Offer it again later.
    Busy = 0,
    Granted = 1,
    /// Only the entry's ranges in [`Reply::ranges`] are needed.
    GrantedInPart = 2,
    Held = 3,
    NoSpace = 4,
}

/// Answers the oldest unanswered offer, with one status per entry.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Reply {
    #[prost(enumeration = "OfferStatus", repeated, tag = "1")]
    pub statuses: Vec<i32>,
    /// Sorted by `index`.
    #[prost(message, repeated, tag = "2")]
    pub ranges: Vec<GrantedRange>,
    /// With `NoSpace`: the largest payload that would have been granted.
    #[prost(uint64, tag = "3")]
    pub free_bytes: u64,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct GrantedRange {
    #[prost(uint32, tag = "1")]
    pub index: u32,
    #[prost(uint32, tag = "2")]
    pub start: u32,
    #[prost(uint32, tag = "3")]
    pub end: u32,
}

/// A part of what the sender holds.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Inventory {
    #[prost(message, required, tag = "1")]
    pub aliases: EncodedAliasSet,
    /// Between stations: the digest bucket that `aliases` describes completely.
    #[prost(uint32, tag = "2")]
    pub bucket: u32,
    /// From a satellite: no more parts follow.
    #[prost(bool, tag = "3")]
    pub is_last: bool,
    /// From a satellite: streams whose receipts it needs.
    #[prost(fixed64, repeated, tag = "4")]
    pub custody_streams: Vec<u64>,
    /// From a satellite: what it can take without evicting.
    #[prost(uint64, tag = "5")]
    pub free_bytes: u64,
    /// From a satellite, in its first part to a station: the custody that it has already sent to some station.
    #[prost(message, optional, tag = "6")]
    pub delivered: Option<EncodedAliasSet>,
}

/// Hashes of a station's aliases and record versions, by bucket.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Digest {
    #[prost(fixed64, repeated, tag = "1")]
    pub item_hashes: Vec<u64>,
    #[prost(fixed64, repeated, tag = "2")]
    pub record_hashes: Vec<u64>,
    /// Asks the receiver to send its own digest too.
    #[prost(bool, tag = "3")]
    pub needs_digest: bool,
}

/// The answer of a satellite or station to a robot's [`Message::Relaying`]. An empty one invites the first list.
/// Tag 3 is reserved.
#[derive(Clone, PartialEq, prost::Message)]
pub struct RelayNeed {
    /// The listed observations that the robot should send.
    #[prost(message, required, tag = "1")]
    pub requested: EncodedAliasSet,
    /// The listed observations that no station needs relayed.
    #[prost(message, required, tag = "2")]
    pub replicated: EncodedAliasSet,
    /// Whether relayed copies go to the sender ahead of prefetch. A hub says so while a target is running.
    #[prost(bool, tag = "4")]
    pub precedes_prefetch: bool,
    /// Asks for all receipts and relay bookings on the rest of this link. A robot with a download budget does not.
    #[prost(bool, tag = "5")]
    pub takes_records: bool,
    /// A robot with a download budget takes this many bytes of receipts on the rest of this link while a relay request
    /// has `needs_receipts`, and otherwise a twenty-fifth of them.
    #[prost(uint64, tag = "6")]
    pub max_receipt_bytes: u64,
    /// What a robot's planned contacts can pass on beyond its uploads. Further relays do not precede prefetch. 0.4.0 states
    /// no limit.
    #[prost(uint64, optional, tag = "7")]
    pub max_relay_bytes: Option<u64>,
}

/// The stations to which the sending station has open links that keep up with its new observations.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Neighbors {
    #[prost(uint32, repeated, tag = "1")]
    pub stations: Vec<u32>,
    /// The stations to which its link lags behind its others.
    #[prost(uint32, repeated, tag = "2")]
    pub lagging: Vec<u32>,
    /// The other stations that open terrestrial links connect to it. 0.4.0 sends none.
    #[prost(message, repeated, tag = "3")]
    pub routes: Vec<StationRoute>,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct StationRoute {
    #[prost(uint32, tag = "1")]
    pub station: u32,
    /// The length of the shortest route over open links.
    #[prost(uint32, tag = "2")]
    pub hop_count: u32,
    /// The same over links that keep up and stations that forward, or 0 if there is no such route.
    #[prost(uint32, tag = "3")]
    pub supply_hop_count: u32,
}

#[derive(Clone, PartialEq, prost::Message)]
pub struct RecordList {
    #[prost(message, repeated, tag = "1")]
    pub entries: Vec<RecordVersion>,
    /// The last part of a complete announcement.
    #[prost(bool, tag = "2")]
    pub is_last: bool,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct RecordVersion {
    /// `author << 8 | kind`.
    #[prost(uint32, tag = "1")]
    author_and_kind: u32,
    #[prost(uint64, tag = "2")]
    subject: u64,
    #[prost(uint64, tag = "3")]
    pub version: u64,
    /// See [`crate::record::Record::get_fingerprint`]. Releases up to 0.3.0 send none.
    #[prost(fixed32, tag = "4")]
    pub fingerprint: u32,
}

impl RecordVersion {
    pub fn new(key: RecordKey, version: u64) -> Self {
        let author_and_kind = u32::from(key.author.0) << 8 | u32::from(key.kind.0);
        Self { author_and_kind, subject: key.subject, version, fingerprint: 0 }
    }

    pub fn key(&self) -> RecordKey {
        let (kind, author) = (RecordKind(self.author_and_kind as u8), NodeId((self.author_and_kind >> 8) as u16));
        RecordKey { kind, subject: self.subject, author }
    }
}
