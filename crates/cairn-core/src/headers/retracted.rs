//! The headers that a table keeps while their period is retracted. The retraction can be undone, and no node can copy a
//! pending header from a payload again.
//!
//! Every role keeps them on its disk, within a share of its table, and in no request, batch or claim. A station deletes
//! those whose payloads it holds, and [lists](super::pending) the others, so one that exceeds the share becomes a gap.
//!
//! The retraction may have kept a header from the stations until it is too old for the exchange. After an undo, such
//! headers therefore do not expire for one retention, and go to satellites and stations at any age.
//!
//! The share is 1/32 of the table. A header that did not fit is a gap after an undo, unless only robots have had it.

use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{AliasSet, EncodedAliasSet};
use cairn_model::header_block::{BlockKey, HeaderBlock};
use cairn_model::value::KindSet;

use super::eviction::{EvictionView, SourceLimits};
use super::index::HeaderIndex;
use super::rules::HeaderRules;
use super::scope::Scope;
use crate::timer::has_elapsed;

/// Retracted blocks may take this fraction of a table: half of what the others leave at least.
const SHARE_DIVISOR: u64 = 32;

#[derive(Clone, PartialEq, prost::Message)]
pub struct StoredExemptions {
    #[prost(message, required, tag = "1")]
    aliases: EncodedAliasSet,
    #[prost(sfixed64, optional, tag = "2")]
    started_at: Option<Timestamp>,
}

pub struct RetractedHeaders {
    index: HeaderIndex,
    /// The headers to which no age limit applies: those of `index`, and until a retention after `exemption_started_at`
    /// those that an undo has restored.
    exempt: AliasSet,
    /// `None` until the next [`Self::expire_exemptions`].
    exemption_started_at: Option<Timestamp>,
}

impl RetractedHeaders {
    /// `is_undone` says whether a retraction has been undone since `stored` was written.
    pub fn new(stored: Option<StoredExemptions>, is_undone: bool) -> Self {
        let StoredExemptions { aliases, started_at } = stored.unwrap_or_default();
        Self {
            index: HeaderIndex::new(KindSet(0)),
            exempt: aliases.to_set().unwrap_or_default(),
            exemption_started_at: started_at.filter(|_| !is_undone),
        }
    }

    pub fn to_stored(&self) -> Option<StoredExemptions> {
        let started_at = self.exemption_started_at;
        (!self.exempt.is_empty()).then(|| StoredExemptions { aliases: self.exempt.to_encoded(), started_at })
    }

    pub fn allocated_bytes(&self) -> u64 {
        self.index.allocated_bytes()
    }

    pub fn exempt(&self) -> &AliasSet {
        &self.exempt
    }

    pub fn insert_block(&mut self, key: BlockKey, block: Arc<HeaderBlock>) {
        self.exempt.set_word(key.stream, key.index, block.get_header_bits());
        let retained_from = block.latest_at;
        self.index.insert_block(key, block, retained_from);
    }

    pub fn remove_block(&mut self, key: BlockKey) {
        if self.index.remove_block(key).is_some() {
            self.exempt.set_word(key.stream, key.index, 0);
        }
    }

    /// Moves every block to `index`.
    pub fn restore_blocks(&mut self, index: &mut HeaderIndex) {
        for (key, block) in std::mem::replace(&mut self.index, HeaderIndex::new(KindSet(0))).iter_blocks() {
            index.insert_block(key, block.content.clone(), block.retained_from);
        }
        self.exemption_started_at = None;
    }

    /// Exempts the headers of `block`, which a robot has restored and this satellite carries to the stations.
    pub fn exempt_block(&mut self, key: BlockKey, block: &HeaderBlock) {
        self.exempt.set_word(key.stream, key.index, block.get_header_bits());
        self.exemption_started_at = None;
    }

    /// Returns whether [`Self::to_stored`] has changed.
    pub fn expire_exemptions(&mut self, rules: &HeaderRules, now: Timestamp) -> bool {
        let has_exemptions = !self.exempt.is_empty();
        match self.exemption_started_at {
            Some(started_at) if !has_elapsed(now, started_at, now - rules.get_retention_start(now)) => return false,
            Some(_) => self.exempt = self.exempt.intersection(self.index.known()),
            None => {}
        }
        self.exemption_started_at = Some(now);
        has_exemptions
    }

    /// Returns the blocks that exceed the share of a table of `capacity_bytes`.
    pub fn select_excess(&self, capacity_bytes: u64, scope: &Scope, rules: &HeaderRules) -> Vec<BlockKey> {
        match self.allocated_bytes().saturating_sub(capacity_bytes / SHARE_DIVISOR) {
            0 => Vec::new(),
            excess_bytes => {
                // Without a capacity, the selection allows no margin.
                let (pending, resolution) = (&AliasSet::new(), rules.resolution());
                let view = EvictionView { index: &self.index, scope, pending, capacity_bytes: 0, resolution };
                view.select_victims(excess_bytes, &mut SourceLimits::new())
            }
        }
    }

    /// Returns the blocks whose headers all have their payloads in `held`.
    pub fn select_archived(&self, held: &AliasSet) -> Vec<BlockKey> {
        let blocks = self.index.iter_blocks();
        let archived =
            blocks.filter(|(key, block)| block.content.get_header_bits() & !held.get_word(key.stream, key.index) == 0);
        archived.map(|(key, _)| key).collect()
    }
}
