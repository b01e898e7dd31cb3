//! A station's [`ClaimProgress`], and how much of it is on the disk.

use cairn_model::claim::Incarnations;

use super::header_loss::ClaimProgress;

#[derive(Clone, PartialEq, prost::Message)]
pub struct StoredProgress {
    #[prost(message, required, tag = "1")]
    pub current: ClaimProgress,
    /// The station's only loss is its index, which had this many observations and is being rebuilt.
    #[prost(uint64, optional, tag = "2")]
    pub rebuilt_item_count: Option<u64>,
    /// The station has yet to recover the payloads of a loss. Its table replaces their headers only under the rules with
    /// this low half of a digest.
    #[prost(fixed32, optional, tag = "3")]
    pub repair_digest: Option<u32>,
}

#[derive(Default)]
pub struct ProgressLog {
    pub stored: StoredProgress,
    committing: ClaimProgress,
    pub durable: ClaimProgress,
    /// The disk was last written by a release that settled no revocations.
    pub is_migrated: bool,
    /// A repair rests on states from after the start, so it covers every rollback of which this start learns.
    pub has_recorded_rollback: bool,
}

impl ProgressLog {
    /// `record` is the station's own, from its disk. Without `stored`, only a finished recovery shows that it has no loss.
    pub fn new(stored: Option<StoredProgress>, record: Option<&Incarnations>) -> Self {
        let is_migrated = stored.is_none();
        let mut stored = stored.filter(|_| record.is_some()).unwrap_or_default();
        let durable = stored.current.clone();
        if record.is_none_or(|record| is_migrated && record.is_recovering()) {
            stored.current.record_loss();
        }
        Self { stored, durable, is_migrated, ..Self::default() }
    }

    pub fn start_commit(&mut self) -> StoredProgress {
        self.committing.clone_from(&self.stored.current);
        self.stored.clone()
    }

    pub fn finish_commit(&mut self) {
        self.durable.clone_from(&self.committing);
    }
}
