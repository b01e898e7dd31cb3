//! The table's part in the comparison of [states](crate::station) between stations: what it lists, and the copies of old
//! headers that it makes for a station that has neither them nor their payloads.

use cairn_model::alias::AliasSet;
use cairn_model::header_block::{BlockKey, HeaderBlock};

use super::copies::COPY_ALIAS_COUNT;
use super::index::HeaderIndex;
use crate::timer::Timer;

#[derive(Default)]
pub struct Comparison {
    /// The members of the blocks that were past the retention at the last review.
    pub old_members: AliasSet,
    pub age_timer: Timer,
    /// The members of the blocks that have left the index since the station last took them.
    pub deleted: AliasSet,
    /// What other stations have requested and the table lacks, before and after the comparison with the payloads.
    requested: AliasSet,
    uncopied: AliasSet,
    /// Payloads whose copies the table did not keep, because they are retracted or their kind is unknown.
    pub unneeded: AliasSet,
}

impl Comparison {
    pub fn record_deletion(&mut self, key: BlockKey, block: &HeaderBlock) {
        let bits = self.deleted.get_word(key.stream, key.index) | block.get_member_bits();
        self.deleted.set_word(key.stream, key.index, bits);
    }

    pub fn add_requested(&mut self, aliases: &AliasSet, index: &HeaderIndex) {
        self.requested.insert_all(&aliases.difference(index.known()));
    }

    /// Schedules the copies of the requested headers whose payloads are in `held`.
    pub fn review_requested(&mut self, held: &AliasSet) {
        self.uncopied.insert_all(&std::mem::take(&mut self.requested).intersection(held).difference(&self.unneeded));
    }

    /// Returns the payloads of the next copy. Without `has_space`, the requests are dropped.
    pub fn start_copy(&mut self, has_space: bool) -> Option<AliasSet> {
        if !has_space {
            self.uncopied = AliasSet::new();
        }
        let aliases: AliasSet = self.uncopied.iter().take(COPY_ALIAS_COUNT).collect();
        self.uncopied.remove_all(&aliases);
        (!aliases.is_empty()).then_some(aliases)
    }

    pub fn record_unneeded(&mut self, aliases: &AliasSet) {
        self.unneeded.insert_all(aliases);
    }
}
