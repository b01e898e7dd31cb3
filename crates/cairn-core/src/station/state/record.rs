//! The body of [`RecordKind::STATION_STATE`](cairn_model::record::RecordKind::STATION_STATE).

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::alias::EncodedAliasSet;
use cairn_model::claim::PeerSummary;
use cairn_model::fleet::NodeId;

use crate::durability::archive::{ClaimProgress, HeaderLoss};
use crate::station::horizons::PerStation;

/// Tag 17 is reserved.
#[derive(Clone, PartialEq, prost::Message)]
pub struct StationState {
    /// By the author's clock.
    #[prost(int64, tag = "1")]
    pub signed_at: Timestamp,
    /// How far the author's clock is ahead of most of its peers'. `None` if none has stated its clock.
    #[prost(uint64, optional, tag = "13")]
    pub clock_lead_ms: Option<u64>,
    /// The state covers every payload that the author held this long before `signed_at`.
    #[prost(uint64, tag = "2")]
    pub lag_ms: u64,
    /// By station: `signed_at` of the newest state that the author has of it. This state is later, whatever the clocks say.
    #[prost(btree_map = "uint32, int64", tag = "3")]
    pub echoes: BTreeMap<u32, Timestamp>,
    /// See [`crate::headers::HeaderExchange::compute_rules_digest`].
    #[prost(fixed64, tag = "4")]
    pub rules_digest: u64,
    /// Release 0.5.0 reads this and `confirmed_loss` in place of `progress`.
    #[prost(enumeration = "HeaderLoss", tag = "5")]
    pub loss: i32,
    #[prost(enumeration = "HeaderLoss", tag = "10")]
    pub confirmed_loss: i32,
    #[prost(bool, tag = "11")]
    pub has_unindexed_packs: bool,
    /// The stations to which open terrestrial links lead from the author, which is one of them.
    #[prost(uint32, repeated, tag = "12")]
    pub connected_stations: Vec<u32>,
    /// The headers and summaries within the retention, which the ordinary exchange supplies.
    #[prost(message, required, tag = "6")]
    pub recent: EncodedAliasSet,
    /// The other payloads and headers of streams that are not retired.
    #[prost(message, required, tag = "7")]
    pub old: EncodedAliasSet,
    /// No payload outside `recent` was captured later. `None` if there is none, in retired streams either.
    #[prost(int64, optional, tag = "8")]
    pub old_until: Option<Timestamp>,
    /// See [`crate::durability::archive::Archive::list_retired_rounds`]. Unless some station has no round, `recent` leaves out the retired streams.
    #[prost(message, repeated, tag = "9")]
    pub retired_rounds: Vec<PeerSummary>,
    #[prost(uint64, tag = "14")]
    pub retired_item_count: u64,
    /// The state counts only under this manifest or a later one, which lists every station that the author knows of.
    #[prost(uint64, tag = "15")]
    pub manifest_number: u64,
    /// Every other station. Release 0.5.0 takes one that is missing for proof that the two have saved nothing together.
    #[prost(uint32, repeated, tag = "16")]
    pub heard_stations: Vec<u32>,
    /// The author, and the stations whose incarnations it knew of before the time that the state covers.
    #[prost(uint32, repeated, tag = "18")]
    pub named_stations: Vec<u32>,
    /// The low half of the incarnation of each of `named_stations`.
    #[prost(fixed32, repeated, tag = "20")]
    pub incarnations: Vec<u32>,
    /// `None` from release 0.5.0.
    #[prost(message, optional, tag = "19")]
    pub progress: Option<ClaimProgress>,
}

impl StationState {
    pub fn collect_incarnations(&self) -> PerStation<(NodeId, u32)> {
        self.named_stations.iter().map(|index| NodeId(*index as u16)).zip(self.incarnations.iter().copied()).collect()
    }
}
