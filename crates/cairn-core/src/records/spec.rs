//! The rules of each kind of record: who may write it, how fast it spreads, whether it is stored, and how long it lasts.
//!
//! | Record | Path | Content |
//! | --- | --- | --- |
//! | Incarnations | Station to all, first | Which of the station's receipts count |
//! | Receipt | Station to stations, the origin and its carriers | Everything of one stream that the station has synced |
//! | Demand | Robot to its peer and stations | The ground that the robot may enter, and what it holds there |
//! | Lease | Satellite to robot | The uploads that it still carries after meeting a station |
//! | Booking | Station or satellite to stations | What a satellite holds, and for whom |
//! | Archive summary | Station to stations | How many observations it has retired, whether it has yet to sign again after a loss or an outage, which stations have receipted what it cannot sign, whether it has an outage that is too large to name, and its old or deleted pending headers |
//! | State | Station to stations | What it holds |
//! | Relay request | Station to all | The stations that need relaying |
//! | Upload request | Station to all | The station's intents |
//! | Activity | Station to robot | The visits and value of nearby areas, the fleet's prediction model, and the price of the station's uplink |
//! | Operator | Operator to the nodes concerned | Parts of the manifest and the plan |
//! | Health | Every node to stations | Backlog, storage and position |
//! | Field report | Robot to stations | Its recent entries and passes |
//!
//! A version is the author's time in milliseconds, or the previous version plus one if that is higher. Receipts,
//! incarnations and archive summaries append 16 random bits. A node that receives its own record in a higher version
//! publishes a still higher one. Leases and bookings more than three cycles from the receiver's clock are refused, and
//! a demand is dropped after 24 cycles. A robot or satellite keeps an archive summary no longer than the receipts that
//! came with it.
//!
//! Between two pages of the manifest with one version, except areas, the first four bytes of the signature decide.

use cairn_model::Timestamp;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::record::{Audience, Record, RecordKey, RecordKind};

use crate::context::Context;

/// A record is *recent* while its version is within this many cycles of the clock.
pub const RECENT_CYCLES: i64 = 3;
/// A version is a time. That of a custody claim is followed by this many random bits, because a station that has lost
/// its disk and its clock could otherwise sign two claims with one version, and the second would never replace the first.
pub const CLAIM_NONCE_BITS: u32 = 16;

#[derive(Clone, Copy, PartialEq)]
pub enum Authors {
    Operator,
    Roles(&'static [Role]),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Storage {
    /// Kept in memory only.
    Volatile,
    /// Written with the next transaction.
    Deferred,
    /// As `Deferred` if the node or the author has this role, and otherwise as `Volatile`.
    DeferredOn(Role),
    /// As `Deferred` on a robot or satellite, and as `Volatile` on a station.
    DeferredOnCarriers,
    /// Written at once, and announced at once on every link.
    Urgent,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Lifetime {
    Permanent,
    /// Dropped and refused unless it is recent, so that nodes do not keep sending it to each other.
    WhileRecent,
    /// A satellite drops it some time after receiving it. Other nodes keep it.
    LimitedOnSatellites,
    /// Every node but its author drops it some time after receiving it, and then refuses that version.
    WhileRenewed,
    /// A robot or satellite drops it some time after receiving it, unless it has payloads of the subject stream.
    WhileStreamIsHeld,
    /// A robot or satellite drops it some time after receiving it, or earlier with a receipt of its author. A station would
    /// otherwise take it for the end of receipts that it has not received.
    WithReceipts,
}

/// When a new version can change what a robot is told.
#[derive(Clone, Copy, PartialEq)]
pub enum RobotRelevance {
    Always,
    /// Only if its version is in the future: its author must then receive it, to republish above it.
    IfPostdated,
    Never,
}

pub struct RecordSpec {
    pub authors: Authors,
    pub storage: Storage,
    pub lifetime: Lifetime,
    pub robot_relevance: RobotRelevance,
    /// Whether a station must compare a record of this kind in its own name with what it holds.
    pub is_custody_claim: bool,
}

impl RecordSpec {
    /// A kind of a later release is relayed and kept, whichever node wrote it.
    pub fn for_kind(kind: RecordKind) -> Self {
        const STATIONS: Authors = Authors::Roles(&[Role::Station]);
        const CARRIERS: Authors = Authors::Roles(&[Role::Satellite, Role::Station]);
        let base = Self {
            authors: Authors::Roles(&[Role::Robot, Role::Satellite, Role::Station]),
            storage: Storage::Volatile,
            lifetime: Lifetime::Permanent,
            robot_relevance: RobotRelevance::Always,
            is_custody_claim: false,
        };
        match kind {
            RecordKind::INCARNATIONS => {
                Self { authors: STATIONS, storage: Storage::Urgent, is_custody_claim: true, ..base }
            }
            RecordKind::DEMAND => Self {
                authors: Authors::Roles(&[Role::Robot]),
                lifetime: Lifetime::WhileRenewed,
                robot_relevance: RobotRelevance::IfPostdated,
                ..base
            },
            RecordKind::RECEIPT => Self {
                authors: STATIONS,
                storage: Storage::Deferred,
                lifetime: Lifetime::WhileStreamIsHeld,
                is_custody_claim: true,
                ..base
            },
            RecordKind::ARCHIVE => Self {
                authors: STATIONS,
                storage: Storage::Deferred,
                lifetime: Lifetime::WithReceipts,
                is_custody_claim: true,
                ..base
            },
            RecordKind::STATION_STATE => Self {
                authors: STATIONS,
                storage: Storage::DeferredOnCarriers,
                lifetime: Lifetime::LimitedOnSatellites,
                robot_relevance: RobotRelevance::Never,
                ..base
            },
            RecordKind::LEASE => Self { authors: CARRIERS, lifetime: Lifetime::WhileRecent, ..base },
            RecordKind::BOOKING => Self {
                authors: CARRIERS,
                lifetime: Lifetime::WhileRecent,
                robot_relevance: RobotRelevance::Never,
                ..base
            },
            RecordKind::RELAY_REQUEST => Self { authors: STATIONS, storage: Storage::DeferredOnCarriers, ..base },
            RecordKind::UPLOAD_REQUEST => Self { authors: STATIONS, storage: Storage::Urgent, ..base },
            RecordKind::OPERATOR => Self { authors: Authors::Operator, storage: Storage::Urgent, ..base },
            RecordKind::ACTIVITY => Self { authors: STATIONS, lifetime: Lifetime::LimitedOnSatellites, ..base },
            RecordKind::HEALTH => Self {
                storage: Storage::DeferredOn(Role::Station),
                robot_relevance: RobotRelevance::IfPostdated,
                ..base
            },
            RecordKind::FIELD_REPORT => Self {
                authors: Authors::Roles(&[Role::Robot]),
                storage: Storage::DeferredOn(Role::Station),
                lifetime: Lifetime::LimitedOnSatellites,
                robot_relevance: RobotRelevance::IfPostdated,
                ..base
            },
            _ => base,
        }
    }
}

/// Returns whether the author of `record` may write its kind, and has signed it.
pub fn is_authentic(context: &Context, record: &Record) -> bool {
    let author = record.key.author;
    let is_authorized = match RecordSpec::for_kind(record.key.kind).authors {
        Authors::Operator => author == NodeId::OPERATOR,
        Authors::Roles(roles) => context.fleet().get_role(author).is_some_and(|role| roles.contains(&role)),
    };
    is_authorized && record.verify(&*context.config.signer)
}

/// Returns whether a record of `key` can void receipts. No other claim is accepted ahead of it on a link.
pub fn can_void_receipts(key: RecordKey) -> bool {
    key.kind == RecordKind::INCARNATIONS || key.is_membership_page()
}

/// Returns the sort key of the order in which records travel.
pub fn get_travel_rank(key: RecordKey) -> (bool, RecordKind) {
    (!can_void_receipts(key), key.kind)
}

/// Returns the time on its author's clock at which `version` was signed.
pub fn get_version_time(kind: RecordKind, version: u64) -> Timestamp {
    let nonce_bits = if RecordSpec::for_kind(kind).is_custody_claim { CLAIM_NONCE_BITS } else { 0 };
    (version >> nonce_bits) as Timestamp
}

pub fn is_recent(context: &Context, kind: RecordKind, version: u64) -> bool {
    context.is_within_cycles(get_version_time(kind, version), RECENT_CYCLES)
}

/// Returns whether a node refuses this version because of its age.
pub fn has_expired(context: &Context, kind: RecordKind, version: u64) -> bool {
    RecordSpec::for_kind(kind).lifetime == Lifetime::WhileRecent && !is_recent(context, kind, version)
}

/// Returns whether the clock of the author of `record` ran more than half a cycle ahead of this node's.
pub fn is_postdated(context: &Context, record: &Record) -> bool {
    get_version_time(record.key.kind, record.version) > context.now + context.cycle_ms() / 2
}

/// Returns whether `node`, which has `role`, applies the operator record of `key`.
pub fn is_addressed_to(key: RecordKey, node: NodeId, role: Role) -> bool {
    match key.split_operator_subject().0 {
        Audience::All => true,
        Audience::Stations => role == Role::Station,
        Audience::Node(addressee) => addressee == node,
    }
}
