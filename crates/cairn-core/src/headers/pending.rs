//! A station's durable list of the pending headers that the ordinary exchange may not supply: old ones, retracted ones,
//! and those that a station's or [satellite's](super::deleted) table has deleted or lost. No archive can restore them,
//! because their payloads have not arrived, or were corrupt.
//!
//! Stations publish their lists to each other, so a list outlasts the disk of any one. An unretracted, listed header that
//! the table lacks is a *gap*: the station requests it at any age, and claims no history for its ground. An alias leaves
//! the list only when the station holds its payload, and no copy of its header is outstanding.
//!
//! *Old* means past half of the retention. A gap ends when the header arrives from any
//! peer, within 30 s of the copy from its payload, or when `cairn fleet retract --source` covers the whole period. A
//! summary names up to 512 KiB of a list. The ground of the unretracted rest is a gap on every other station.

use std::collections::BTreeMap;
use std::sync::Arc;

use cairn_model::alias::AliasSet;
use cairn_model::completeness::{HeaderExtent, PendingHeaders};
use cairn_model::fleet::{Fleet, NodeId};
use cairn_model::gap::Gap;
use cairn_model::header_block::{BlockKey, HeaderBlock};
use cairn_model::record::MAX_RECORD_BYTES;
use prost::Message as _;

use super::index::HeaderIndex;
use super::rules::HeaderRules;

/// The sources share this many entries equally, and each has at least one. Beyond its share, a source's neighbouring
/// entries are merged, so a gap covers more zones and capture times than it must.
pub const MAX_ENTRY_COUNT: usize = 256;
/// Keeps a station's summary below the size limit of a record.
const MAX_PUBLISHED_BYTES: usize = MAX_RECORD_BYTES / 2;

#[derive(Clone)]
pub struct Entry {
    pub extent: HeaderExtent,
    pub aliases: AliasSet,
}

fn is_retracted(extent: &HeaderExtent, rules: &HeaderRules) -> bool {
    rules.is_retracted(extent.get_source(), extent.earliest_at, extent.latest_at)
}

impl Entry {
    /// Returns the headers of `block` that are not in `held`, if there are any. `is_renumbered` says that its indexes of
    /// kinds may not be those of `rules`.
    pub fn from_block(
        key: BlockKey,
        block: &HeaderBlock,
        held: &AliasSet,
        is_renumbered: bool,
        rules: &HeaderRules,
    ) -> Option<Self> {
        let bits = block.get_header_bits() & !held.get_word(key.stream, key.index);
        let kind_hashes = if is_renumbered { &[] } else { rules.kind_hashes() };
        (bits != 0).then(|| Self {
            extent: HeaderExtent::from_block(key, block, bits, kind_hashes, rules.resolution()),
            aliases: key.to_word(bits).iter().collect(),
        })
    }

    /// Returns whether `index` lacks one of the headers, and answers need it.
    pub fn is_gap(&self, index: &HeaderIndex, rules: &HeaderRules) -> bool {
        !self.aliases.difference(index.known()).is_empty() && !is_retracted(&self.extent, rules)
    }

    pub fn from_encoded(encoded: &PendingHeaders) -> Option<Self> {
        let aliases = encoded.aliases.to_set().ok().filter(|aliases| !aliases.is_empty())?;
        Some(Self { extent: encoded.extent.clone(), aliases })
    }

    pub fn to_encoded(&self) -> PendingHeaders {
        PendingHeaders { extent: self.extent.clone(), aliases: self.aliases.to_encoded() }
    }
}

/// Returns `entries` in order of source and time, merged to fit [`MAX_ENTRY_COUNT`]. Retracted headers are merged only
/// within one period.
pub fn merge_entries(mut entries: Vec<Entry>, rules: &HeaderRules) -> Vec<Entry> {
    entries.sort_by_key(|entry| (entry.extent.source, entry.extent.earliest_at));
    let mut merged: Vec<Entry> = Vec::new();
    let sources = Vec::from_iter(entries.chunk_by(|left, right| left.extent.source == right.extent.source));
    for entries in &sources {
        let chunk_length = entries.len().div_ceil(MAX_ENTRY_COUNT.div_ceil(sources.len()));
        for chunk in entries.chunks(chunk_length) {
            let start_index = merged.len();
            for entry in chunk {
                let target = merged[start_index..].iter_mut().find_map(|other| {
                    let extent = other.extent.union(&entry.extent);
                    let has_retracted = is_retracted(&other.extent, rules) || is_retracted(&entry.extent, rules);
                    (is_retracted(&extent, rules) == has_retracted).then_some((other, extent))
                });
                match target {
                    Some((other, extent)) => {
                        other.extent = extent;
                        other.aliases.insert_all(&entry.aliases);
                    }
                    None => merged.push(entry.clone()),
                }
            }
        }
    }
    merged
}

/// Returns the smallest of `entries` that fit in [`MAX_PUBLISHED_BYTES`], the retracted ones last. One entry without
/// aliases replaces the other unretracted ones.
pub fn build_published(entries: &[Entry], rules: &HeaderRules) -> Vec<PendingHeaders> {
    let mut entries = Vec::from_iter(entries.iter().map(Entry::to_encoded));
    entries.sort_by_cached_key(|entry| (is_retracted(&entry.extent, rules), entry.encoded_len()));
    let mut total_bytes = 0;
    let excess_index = entries.iter().position(|entry| {
        total_bytes += entry.encoded_len();
        total_bytes > MAX_PUBLISHED_BYTES
    });
    let excess = entries.split_off(excess_index.unwrap_or(entries.len())).into_iter().map(|entry| entry.extent);
    let extent = excess.filter(|extent| !is_retracted(extent, rules)).reduce(|left, right| left.union(&right));
    entries.extend(extent.map(|extent| PendingHeaders { extent, ..PendingHeaders::default() }));
    entries
}

/// How many of [`PendingList::candidate_blocks`] and [`PendingList::candidate_entries`] a read of the store covers.
pub struct PendingCheck {
    block_count: usize,
    entry_count: usize,
}

#[derive(Default)]
pub struct PendingList {
    /// In order of source and time, and disjoint. Retracted ones stay, because a retraction can be undone.
    entries: Vec<Entry>,
    /// Of this table, and from other stations' lists. They wait for the store to say which payloads it holds.
    candidate_blocks: Vec<(BlockKey, Arc<HeaderBlock>)>,
    candidate_entries: Vec<Entry>,
    needs_check: bool,
    /// Whether the indexes of kinds in `candidate_blocks` may be those of another manifest.
    is_renumbered: bool,
    /// What each other station has published.
    station_lists: BTreeMap<NodeId, Vec<PendingHeaders>>,
    /// The aliases of all `entries`.
    aliases: AliasSet,
    /// The aliases of the unretracted `entries`.
    listed: AliasSet,
    published: Vec<PendingHeaders>,
    /// Those of `listed` that the table lacks.
    missing: AliasSet,
    gaps: Arc<[HeaderExtent]>,
}

impl PendingList {
    pub fn new(stored: &[PendingHeaders], rules: &HeaderRules) -> Self {
        let mut list = Self { entries: stored.iter().filter_map(Entry::from_encoded).collect(), ..Self::default() };
        list.apply_rules(rules);
        list
    }

    pub fn to_encoded(&self) -> Vec<PendingHeaders> {
        self.entries.iter().map(Entry::to_encoded).collect()
    }

    /// As [`Self::listed`], with the retracted ones.
    pub fn aliases(&self) -> &AliasSet {
        &self.aliases
    }

    pub fn listed(&self) -> &AliasSet {
        &self.listed
    }

    pub fn published(&self) -> &[PendingHeaders] {
        &self.published
    }

    /// Returns whether [`Self::published`] has had no space to name some unretracted headers.
    pub fn is_oversized(&self) -> bool {
        self.published.last().is_some_and(|entry| entry.aliases.streams.is_empty())
    }

    /// As [`Self::published`], without the aliases of `excluded`.
    pub fn build_reduced(&self, excluded: &AliasSet, rules: &HeaderRules) -> Vec<PendingHeaders> {
        let reduce_entry =
            |entry: &Entry| Entry { extent: entry.extent.clone(), aliases: entry.aliases.difference(excluded) };
        let entries = self.entries.iter().map(reduce_entry).filter(|entry| !entry.aliases.is_empty());
        build_published(&Vec::from_iter(entries), rules)
    }

    /// As of the last [`Self::update_gaps`].
    pub fn missing(&self) -> &AliasSet {
        &self.missing
    }

    /// As of the last [`Self::update_gaps`].
    pub fn gaps(&self) -> &Arc<[HeaderExtent]> {
        &self.gaps
    }

    /// Derives `aliases`, `listed` and `published` from the entries.
    pub fn apply_rules(&mut self, rules: &HeaderRules) {
        (self.aliases, self.listed) = Default::default();
        self.entries.iter().for_each(|entry| self.aliases.insert_all(&entry.aliases));
        let unretracted = self.entries.iter().filter(|entry| !is_retracted(&entry.extent, rules));
        unretracted.for_each(|entry| self.listed.insert_all(&entry.aliases));
        self.published = build_published(&self.entries, rules);
    }

    /// Lists the headers of `block` whose payloads the next check does not find.
    pub fn add_block(&mut self, key: BlockKey, block: Arc<HeaderBlock>) {
        if block.get_header_bits() != 0 {
            self.candidate_blocks.push((key, block));
            self.needs_check = true;
        }
    }

    /// Takes what `station` has published, and returns whether that has changed. `held` has some of this station's payloads.
    pub fn set_station_list(&mut self, station: NodeId, list: Vec<PendingHeaders>, held: &AliasSet) -> bool {
        if *self.station_lists.entry(station).or_default() == list {
            return false;
        }
        self.add_entries(&list, held);
        self.station_lists.insert(station, list);
        true
    }

    /// Lists the headers of `list` that are not in `excluded`, unless the next check finds their payloads. They count for
    /// the next [`Self::update_gaps`].
    pub fn add_entries(&mut self, list: &[PendingHeaders], excluded: &AliasSet) {
        for mut entry in list.iter().filter_map(Entry::from_encoded) {
            entry.aliases = entry.aliases.difference(excluded).difference(&self.aliases);
            if !entry.aliases.is_empty() {
                self.candidate_entries.push(entry);
                self.needs_check = true;
            }
        }
    }

    /// Lists, without a check, those of `list` that are in `lost`. No check may be in progress.
    pub fn list_lost_payloads(&mut self, list: &[PendingHeaders], lost: &AliasSet, rules: &HeaderRules) {
        let entries = list.iter().filter_map(Entry::from_encoded);
        let own = entries.map(|entry| Entry { aliases: entry.aliases.intersection(lost), ..entry }).collect();
        self.update_entries(own, Vec::new(), &AliasSet::new(), rules);
    }

    /// Returns [`Self::missing`], and the entries that wait for a check.
    pub fn collect_lacking(&self) -> AliasSet {
        let mut aliases = self.missing.clone();
        self.candidate_entries.iter().for_each(|entry| aliases.insert_all(&entry.aliases));
        aliases
    }

    pub fn has_unchecked_entries(&self) -> bool {
        !self.candidate_entries.is_empty()
    }

    pub fn set_renumbered(&mut self, is_renumbered: bool) {
        self.is_renumbered = is_renumbered;
    }

    /// Returns whether a block of `keys` has headers that are neither listed nor known to be archived.
    pub fn has_unchecked_block(&self, keys: &[BlockKey]) -> bool {
        self.candidate_blocks.iter().any(|(key, _)| keys.contains(key))
    }

    /// What was taken from those lists stays.
    pub fn remove_revoked_lists(&mut self, fleet: &Fleet) {
        self.station_lists
            .retain(|station, _| fleet.nodes.get(station.index()).is_none_or(|member| !member.is_revoked));
    }

    pub fn request_check(&mut self) {
        self.needs_check |= !self.entries.is_empty();
    }

    /// Returns the aliases to look up among the store's payloads, if a check is due.
    pub fn start_check(&mut self) -> Option<(PendingCheck, AliasSet)> {
        std::mem::take(&mut self.needs_check).then(|| {
            let mut aliases = self.aliases.clone();
            self.candidate_entries.iter().for_each(|entry| aliases.insert_all(&entry.aliases));
            // Whole blocks make long runs, which the store reads faster.
            self.candidate_blocks.iter().for_each(|(key, _)| aliases.set_word(key.stream, key.index, u64::MAX));
            let (block_count, entry_count) = (self.candidate_blocks.len(), self.candidate_entries.len());
            (PendingCheck { block_count, entry_count }, aliases)
        })
    }

    pub fn record_failed_check(&mut self) {
        self.needs_check = true;
    }

    /// Takes the payloads that the store has found for `check`. Returns whether the list has changed.
    pub fn finish_check(&mut self, check: PendingCheck, held: &AliasSet, rules: &HeaderRules) -> bool {
        let blocks = self.candidate_blocks.drain(..check.block_count);
        let own =
            blocks.filter_map(|(key, block)| Entry::from_block(key, &block, held, self.is_renumbered, rules)).collect();
        let others = self.candidate_entries.drain(..check.entry_count).collect();
        self.update_entries(own, others, held, rules)
    }

    /// Removes the payloads in `held`. Returns whether the list has changed.
    pub fn remove_held(&mut self, held: &AliasSet, rules: &HeaderRules) -> bool {
        self.update_entries(Vec::new(), Vec::new(), held, rules)
    }

    /// Lists, without a check, the candidates that have left `index`. Their deletion from the disk may then begin. No
    /// check may be in progress. Returns whether the list has changed.
    pub fn list_deleted_blocks(&mut self, index: &HeaderIndex, rules: &HeaderRules) -> bool {
        let deleted = self.candidate_blocks.extract_if(.., |(key, _)| index.get_block(*key).is_none());
        let own =
            Vec::from_iter(deleted.filter_map(|(key, block)| {
                Entry::from_block(key, &block, &AliasSet::new(), self.is_renumbered, rules)
            }));
        !own.is_empty() && self.update_entries(own, Vec::new(), &AliasSet::new(), rules)
    }

    /// An alias keeps its most exact extent: that of `own`, which are single blocks, or else the one that it has.
    fn update_entries(&mut self, own: Vec<Entry>, others: Vec<Entry>, held: &AliasSet, rules: &HeaderRules) -> bool {
        let (previous, mut excluded, mut entries) = (self.to_encoded(), held.clone(), Vec::new());
        for mut entry in own.into_iter().chain(std::mem::take(&mut self.entries)).chain(others) {
            entry.aliases = entry.aliases.difference(&excluded);
            excluded.insert_all(&entry.aliases);
            entries.extend((!entry.aliases.is_empty()).then_some(entry));
        }
        self.entries = merge_entries(entries, rules);
        self.apply_rules(rules);
        self.to_encoded() != previous
    }

    /// Compares the list with `index`. Returns whether the gaps have changed.
    pub fn update_gaps(&mut self, index: &HeaderIndex, rules: &HeaderRules) -> bool {
        self.missing = self.listed.difference(index.known());
        let entries = self.entries.iter().chain(&self.candidate_entries);
        // Nothing shows that this station has the headers that another has had no space to name.
        let unnamed = self.station_lists.values().flatten().filter(|entry| entry.aliases.streams.is_empty());
        let extents = entries.filter(|entry| entry.is_gap(index, rules)).map(|entry| &entry.extent);
        let gaps: Arc<[_]> = extents.chain(unnamed.map(|entry| &entry.extent)).cloned().collect();
        let has_changed = gaps != self.gaps;
        if has_changed {
            self.gaps = gaps;
        }
        has_changed
    }

    /// Returns the gaps of the entries of which `held` has a payload whose header the table lacks.
    pub fn list_arrived_gaps(&self, held: &AliasSet, rules: &HeaderRules) -> Vec<Gap> {
        let arrived = self.missing.intersection(held);
        let entries = self.entries.iter().filter(|entry| !entry.aliases.intersection(&arrived).is_empty());
        entries.map(|entry| entry.extent.to_gap(rules.kind_hashes())).collect()
    }
}
