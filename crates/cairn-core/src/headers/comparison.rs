//! The table's part in the comparison of [states](crate::station) between stations: what it lists, and the copies of old
//! headers that it makes for a station that has neither them nor their payloads.

use cairn_model::alias::AliasSet;
use cairn_model::header_block::{BlockKey, HeaderBlock};
use cairn_model::value::KindSet;

use super::copies::COPY_ALIAS_COUNT;
use super::index::HeaderIndex;
use super::rules::HeaderRules;
use crate::timer::Timer;

#[derive(Default)]
pub struct Comparison {
    /// The members of the blocks that were past the retention at the last review.
    pub old_members: AliasSet,
    pub age_timer: Timer,
    /// The members of the blocks that have left the index since the station last took them.
    pub deleted: AliasSet,
    /// The deleted summaries that other stations still list, and whose payloads this one lacks. They are stored, because
    /// a full station has no space to fetch them again and learn that none is of a distinct kind.
    pub deleted_summaries: AliasSet,
    /// What other stations have requested and the table lacks, before and after the comparison with the payloads.
    requested: AliasSet,
    uncopied: AliasSet,
    /// Payloads whose copies the table did not keep, because they are retracted or their kind is unknown.
    pub unneeded: AliasSet,
}

impl Comparison {
    /// Forgets what depends on the manifest. `previous_summary_kinds` are the kinds that were not distinct before `rules`.
    pub fn restart(&mut self, previous_summary_kinds: KindSet, is_renumbered: bool, rules: &HeaderRules) {
        let previous = std::mem::take(self);
        if !is_renumbered && previous_summary_kinds.0 & rules.distinct_kinds().0 == 0 {
            self.deleted_summaries = previous.deleted_summaries;
        }
    }

    /// A summary whose kind has become distinct does not count, because its deletion leaves no [gap](super::pending).
    pub fn record_deletion(&mut self, key: BlockKey, block: &HeaderBlock, rules: &HeaderRules) {
        let bits = block.get_sufficient_bits(rules.distinct_kinds());
        let is_retracted = rules.is_retracted(key.stream.source(), block.earliest_at, block.latest_at);
        let summary_bits = if is_retracted { 0 } else { bits & block.summary_bits };
        for (aliases, bits) in [(&mut self.deleted, bits), (&mut self.deleted_summaries, summary_bits)] {
            aliases.set_word(key.stream, key.index, aliases.get_word(key.stream, key.index) | bits);
        }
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
