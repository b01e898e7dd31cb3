//! What leaves a table, and when: for lack of space, past the retention, or past `max_history_s`.

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::header_block::{BlockKey, HeaderBlock};
use cairn_model::value::KindSet;

use super::{DELETION_BLOCK_COUNT, HeaderTable, TableChange, is_retracted};
use crate::headers::claims::{Claims, Omissions};
use crate::headers::index::IndexedBlock;
use crate::headers::obsolete::{Pruning, iter_obsolete_gaps, select_obsolete_bits};
use crate::headers::pending::Entry;
use crate::headers::rules::HeaderRules;
use crate::headers::scope::Priority;

const EXPIRY_PERIOD_MS: i64 = 12 * 3_600_000;
/// A robot prunes 16 times per `max_history_s`, but no more often than this, because that reads every block.
const MIN_PRUNING_PERIOD_MS: i64 = 10_000;

impl HeaderTable {
    pub fn set_capacity(&mut self, capacity_bytes: u64, rules: &HeaderRules) -> TableChange {
        self.capacity_bytes = capacity_bytes;
        TableChange::from_invalidation(self.trim_if_full(rules))
    }

    /// Once less than an eighth of the capacity is free, the table declines what it would delete to free a quarter, unless
    /// it is [a station's](crate::headers::trimmed). It deletes that only when other headers leave less than a sixteenth, because
    /// the oldest have arrived last. Returns whether its requests are outdated.
    pub(super) fn trim_if_full(&mut self, rules: &HeaderRules) -> bool {
        self.delete_blocks(self.retracted.select_excess(self.capacity_bytes, &self.scope, rules), rules);
        let is_station = matches!(self.claims, Claims::Station(_));
        let allocated_bytes = self.index.allocated_bytes();
        if allocated_bytes > self.get_full_bytes() {
            let needs_deletion = allocated_bytes > self.capacity_bytes / 16 * 15;
            // Between its start and its first pass, a robot requests nothing and cannot tell which blocks it needs.
            let lacks_scope = matches!(self.claims, Claims::Robot(_)) && self.scope.zones().is_none();
            // A selection sorts every block.
            if !needs_deletion && (lacks_scope || allocated_bytes < self.limited_bytes + self.capacity_bytes / 64) {
                return false;
            }
            let (excess_bytes, mut limits) =
                (allocated_bytes - self.capacity_bytes / 8 * 6, self.source_limits.clone());
            let pending = if needs_deletion { self.pending.listed() } else { &AliasSet::new() };
            let victims = self.get_eviction_view(pending, rules).select_victims(excess_bytes, &mut limits);
            let previous_limits = std::mem::replace(&mut self.source_limits, limits);
            if needs_deletion {
                self.limited_bytes = 0;
                if is_station {
                    self.trimmed.insert_blocks(&self.index, &victims);
                }
                return self.delete_blocks(victims, rules) && !is_station;
            }
            self.limited_bytes = allocated_bytes;
            // A station's deletion then spares those that have pending headers, which no archive could restore.
            if is_station {
                let blocks = victims.iter().filter_map(|key| Some((*key, self.index.get_block(*key)?.content.clone())));
                blocks.for_each(|(key, block)| self.pending.add_block(key, block));
            }
            if is_station || self.source_limits == previous_limits {
                return false;
            }
            // Otherwise an earlier claim with the whole history would hide from answers that the table declines headers.
            for block in victims.iter().filter_map(|key| self.index.get_block(*key)) {
                self.claims.record_deletion(&block.content, &self.scope, rules);
            }
            self.needs_update = true;
            return true;
        }
        self.limited_bytes = 0;
        if allocated_bytes < self.capacity_bytes / 2 {
            self.source_limits.clear();
            self.trimmed.clear();
            self.close_table_gaps();
        }
        false
    }

    /// Every 12 hours, deletes the blocks that are past their retention. A robot keeps those in its scope. A station
    /// keeps those with a header whose payload it lacks, because it could not copy that header from its archive again.
    pub fn remove_expired(&mut self, rules: &HeaderRules, now: Timestamp) -> TableChange {
        self.needs_update |= self.retracted.expire_exemptions(rules, now);
        // The clock has stepped back, or a manifest has raised a kind's `max_age_s`.
        if !self.skipped_until.is_empty()
            && self.skipped_until.exceeds_limits(rules.distinct_kinds(), &rules.list_speculation_starts(now))
        {
            self.clear_skipped(rules);
            return TableChange::from_invalidation(true);
        }
        // Likewise for `max_history_s`.
        let obsolete_until = self.index.obsolete().until();
        if !obsolete_until.is_empty() && obsolete_until.exceeds_limits(KindSet::ALL, &rules.list_history_starts(now)) {
            self.index.clear_obsolete();
            if let Claims::Station(claims) = &mut self.claims {
                claims.clear_history();
            }
            return TableChange::from_invalidation(true);
        }
        let is_robot = matches!(self.claims, Claims::Robot(_));
        if let Some(history_ms) = rules.find_shortest_history_ms().filter(|_| is_robot)
            && self.pruning_timer.poll(now, (history_ms / 16).clamp(MIN_PRUNING_PERIOD_MS, EXPIRY_PERIOD_MS))
        {
            let obsolete_until = rules.list_obsolete_until(self.limit_to_newest(now));
            let blocks = self.index.iter_blocks().filter(|(_, IndexedBlock { content, .. })| {
                select_obsolete_bits(content, &obsolete_until, rules.resolution()) & content.get_header_bits() != 0
            });
            self.unpruned_keys = blocks.map(|(key, _)| key).collect();
            self.needs_update |= !self.unpruned_keys.is_empty();
        }
        if !self.expiry_timer.poll(now, EXPIRY_PERIOD_MS) {
            return TableChange::default();
        }
        let retention_start = rules.get_retention_start(self.limit_to_newest(now));
        if matches!(self.claims, Claims::Station(_)) {
            let has_expired = self.iter_expired(retention_start).next().is_some();
            self.unchecked_retention_start = has_expired.then_some(retention_start);
            return TableChange::default();
        }
        let is_kept = |block: &HeaderBlock| is_robot && self.scope.get_block_priority(block) != Priority::Unrequested;
        let keys =
            Vec::from_iter(self.iter_expired(retention_start).filter(|(_, block)| !is_kept(block)).map(|(key, _)| key));
        for block in keys.iter().filter_map(|key| self.index.get_block(*key)) {
            self.claims.record_expiry(&block.content, rules);
        }
        TableChange::from_invalidation(self.delete_blocks(keys, rules))
    }

    /// Returns the time up to which ages count. It is that of the newest header at most, so a clock that runs ahead
    /// expires nothing.
    fn limit_to_newest(&self, now: Timestamp) -> Timestamp {
        self.index.iter_blocks().map(|(_, block)| block.retained_from).max().unwrap_or(now).min(now)
    }

    /// Returns the obsolete headers that the next write deletes. It deletes whole the blocks that have nothing else.
    pub(super) fn start_pruning(&mut self, rules: &HeaderRules, now: Timestamp) -> Pruning {
        let keys = self.unpruned_keys.split_off(self.unpruned_keys.len().saturating_sub(DELETION_BLOCK_COUNT));
        let (obsolete_until, mut pruning, mut emptied) =
            (rules.list_obsolete_until(now), Pruning::default(), Vec::new());
        for (key, block) in keys.into_iter().filter_map(|key| Some((key, &self.index.get_block(key)?.content))) {
            let bits = select_obsolete_bits(block, &obsolete_until, rules.resolution()) & block.get_header_bits();
            pruning.until.record_omission(block.collect_kinds(bits), block.latest_at);
            emptied.extend((bits == block.get_member_bits()).then_some(key));
            pruning.words.extend((bits != 0 && bits != block.get_member_bits()).then(|| key.to_word(bits)));
        }
        self.record_pruning(&pruning.until);
        self.delete_blocks(emptied, rules);
        pruning
    }

    pub(super) fn record_pruning(&mut self, until: &Omissions) {
        self.index.insert_obsolete([], until);
        if let Claims::Robot(marks) = &mut self.claims {
            iter_obsolete_gaps(until).for_each(|gap| marks.add_gap(gap));
        }
    }

    pub(super) fn iter_expired(&self, retention_start: Timestamp) -> impl Iterator<Item = (BlockKey, &HeaderBlock)> {
        let expired = self.index.iter_blocks().filter(move |(key, block)| {
            block.retained_from < retention_start && self.retracted.exempt().get_word(key.stream, key.index) == 0
        });
        expired.map(|(key, block)| (key, &*block.content))
    }

    /// Returns the result of [`Self::remove_from_index`].
    pub(super) fn delete_blocks(&mut self, mut keys: Vec<BlockKey>, rules: &HeaderRules) -> bool {
        let has_deletions = self.remove_from_index(&keys, rules);
        self.needs_update |= !keys.is_empty();
        self.pending_deletions.append(&mut keys);
        has_deletions
    }

    /// Returns whether the index had any of the blocks, other than retracted ones, which no claim covers.
    pub(super) fn remove_from_index(&mut self, keys: &[BlockKey], rules: &HeaderRules) -> bool {
        let mut has_deletions = false;
        for key in keys {
            self.retracted.remove_block(*key);
            self.listed_holdings.record_deletion(&self.index, *key, rules.resolution());
            let Some(block) = self.index.remove_block(*key) else { continue };
            if !is_retracted(*key, &block, rules) {
                self.claims.record_deletion(&block, &self.scope, rules);
                has_deletions = true;
            }
            // A satellite's other old headers have come from a station.
            let may_be_new = self.clock_read_at.is_none_or(|now| block.latest_at >= rules.get_retention_start(now))
                || self.retracted.exempt().get_word(key.stream, key.index) != 0;
            if matches!(self.claims, Claims::Satellite(_)) && may_be_new {
                let entry = Entry::from_block(*key, &block, &AliasSet::new(), self.renumbered_kinds.0 != 0, rules);
                entry.into_iter().for_each(|entry| self.deleted.insert_entry(entry, rules));
            }
            if matches!(self.claims, Claims::Station(_)) {
                self.comparison.record_deletion(*key, &block, rules);
                self.pending.add_block(*key, block);
                self.has_outdated_gaps = true;
            }
        }
        has_deletions
    }
}
