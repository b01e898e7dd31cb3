//! How much a station's loss still matters to its claims.

/// Which headers a station may lack because of a loss, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, prost::Enumeration)]
#[repr(i32)]
pub enum HeaderLoss {
    None = 0,
    /// Only those that are older than the retention.
    History = 1,
    All = 2,
}

/// How far the station has replaced the headers of one loss. Recovering the payloads can take months longer.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct HeaderRepair {
    /// See [`cairn_model::claim::DiskHistory::loss_id`].
    #[prost(fixed64, tag = "1")]
    pub loss_id: u64,
    #[prost(enumeration = "HeaderLoss", tag = "2")]
    pub remaining: i32,
}
