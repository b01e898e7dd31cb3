//! The headers and summaries that one request of a peer still lacks.
//!
//! The queue records each alias that the peer has listed, has sent or is being sent. [`HeaderQueue::compare_index`]
//! queues every other member of the index in the request's scope, or counts it among the [`Omissions`]. A claim is made
//! only straight after a comparison that has queued nothing, so it never depends on how arrivals and changes of scope
//! were tracked in between.

use std::collections::BTreeMap;
use std::ops::Range;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, SEQUENCE_LIMIT, StreamId};
use cairn_model::fleet::NodeId;
use cairn_model::grid::Resolution;
use cairn_model::header_block::{BlockKey, HeaderBlock};
use cairn_model::header_message::AliasWord;
use cairn_model::sequence_set::SequenceSet;
use cairn_model::value::{KindId, KindSet};
use cairn_model::zone::Zone;

use super::claims::Omissions;
use super::fair_queue::{FairQueue, Weighted};
use super::index::{HeaderIndex, IndexedBlock};
use super::scope::{ByPriority, Priority, Scope};

/// Estimates of encoded sizes: an entry of `HeaderBatch::skipped`, a block's framing with one signature, and what delta
/// coding saves of a summary and of an envelope.
const WORD_BYTES: usize = 32;
const BLOCK_BYTES: usize = 100;
const SUMMARY_SAVING_BYTES: usize = 12;
const ENVELOPE_SAVING_BYTES: usize = 125;
/// A speculative header uses this many times as much of its source's share as a declared one. So declared zones go
/// first, unless one source floods them.
const SPECULATIVE_COST: u64 = 64;

/// What a request says of the peer's aliases.
pub enum PeerAliases {
    /// What the peer does not need. The queue adds what it queues, and what the peer sends.
    Known(AliasSet),
    /// Of the headers held when the request arrived, the peer needs only these.
    Needed(AliasSet),
}

/// Blocks whose latest capture is at or before one of these times are not sent.
pub struct AgeLimits {
    /// For speculative zones: the start of the peer's retention.
    pub speculative_until: Option<Timestamp>,
    /// For the sources that the peer's full table has trimmed.
    pub by_source: BTreeMap<NodeId, ByPriority<Option<Timestamp>>>,
    /// By [`KindId`], for speculative zones. Empty if no such limit applies.
    pub by_kind: Vec<Timestamp>,
}

impl AgeLimits {
    fn is_declined(&self, priority: Priority, source: NodeId, latest_at: Timestamp) -> bool {
        self.lacks_space(priority, source, latest_at)
            || (priority == Priority::Speculative && Some(latest_at) <= self.speculative_until)
    }

    fn lacks_space(&self, priority: Priority, source: NodeId, latest_at: Timestamp) -> bool {
        Some(latest_at) <= self.by_source.get(&source).and_then(|limits| *limits.get(priority)?)
    }

    /// Returns the members of a block that are too old, if they have `kind`. A correction can mark an observation of any
    /// kind, so `correction_bits` have the longest limit.
    fn select_old_bits(&self, priority: Priority, kind: KindId, latest_at: Timestamp, correction_bits: u64) -> u64 {
        if priority != Priority::Speculative || Some(&latest_at) > self.by_kind.get(usize::from(kind.0)) {
            0
        } else if self.by_kind.iter().all(|start_at| latest_at <= *start_at) {
            u64::MAX
        } else {
            !correction_bits
        }
    }
}

/// A decoded request.
pub struct PeerRequest {
    pub aliases: PeerAliases,
    /// See [`cairn_model::header_message::HeaderRequest::global_aliases`]. The queue adds what it takes for lacking.
    pub global_aliases: Option<AliasSet>,
    pub scope: Scope,
    pub limits: AgeLimits,
    /// [Pending headers](super::pending) to which only [`AgeLimits::by_source`] applies.
    pub pending: AliasSet,
    /// The kinds that are distinct in the peer's manifest. It has no use for their summaries.
    pub distinct_kinds: KindSet,
    /// Those of this node's manifest.
    pub all_kinds: KindSet,
    pub resolution: Resolution,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct QueuedWord {
    priority: Priority,
    latest_at: Timestamp,
    key: BlockKey,
    sent_bits: u64,
    skipped_bits: u64,
}

impl Weighted for QueuedWord {
    fn get_cost(&self) -> u64 {
        let unit_cost = if self.priority == Priority::Declared { 1 } else { SPECULATIVE_COST };
        unit_cost * u64::from(1 + self.sent_bits.count_ones())
    }
}

/// The content of the next batch.
#[derive(Default)]
pub struct BatchContent {
    /// The headers and the summaries.
    pub aliases: Vec<AliasWord>,
    pub header_count: u32,
    pub skipped: Vec<AliasWord>,
    /// See [`cairn_model::header_message::HeaderBatch::skipped_zones`].
    pub skipped_zones: Vec<u64>,
    pub estimated_bytes: usize,
}

/// What is left for the headers of other sources than `origin`.
struct RelayLimit {
    origin: NodeId,
    remaining_bytes: u64,
}

pub struct HeaderQueue {
    request: PeerRequest,
    omissions: ByPriority<Omissions>,
    /// Whether the peer's limits exclude a member in a declared zone.
    has_declined_history: bool,
    /// Covers every alias that a batch lists as skipped for its age.
    skipped_until: Omissions,
    relay_limit: Option<RelayLimit>,
    words: FairQueue<QueuedWord>,
}

impl HeaderQueue {
    /// Queues what the peer lacks. Sources take turns, and each sends its declared zones first, and newest first.
    pub fn new(index: &HeaderIndex, request: PeerRequest) -> Self {
        let (omissions, has_declined_history, skipped_until, relay_limit) = Default::default();
        let words = FairQueue::new();
        let mut queue = Self { request, omissions, has_declined_history, skipped_until, relay_limit, words };
        queue.add_lacking(index, true);
        queue
    }

    /// Derives the queue's next entries and its omissions anew, from `index` and from what the peer is known to have.
    /// Returns whether nothing is left to send. A request that lists only needed aliases permits no such conclusion.
    pub fn compare_index(&mut self, index: &HeaderIndex) -> bool {
        if matches!(self.request.aliases, PeerAliases::Needed(_)) {
            return false;
        }
        (self.omissions, self.has_declined_history) = Default::default();
        self.add_lacking(index, false);
        self.is_empty()
    }

    fn add_lacking(&mut self, index: &HeaderIndex, lists_skipped: bool) {
        if self.request.global_aliases.is_some() {
            index.collect_global_aliases().iter().for_each(|alias| self.require_global_alias(alias));
        }
        let lacking = match &self.request.aliases {
            PeerAliases::Needed(needed) => needed.clone(),
            PeerAliases::Known(known) => {
                let spans = match self.request.scope.zones() {
                    Some(zones) => index.list_spans(zones),
                    None => index.iter_streams().map(|stream| (stream, 0..SEQUENCE_LIMIT)).collect(),
                };
                let mut requested = AliasSet::new();
                for spans in spans.chunk_by(|left, right| left.0 == right.0) {
                    requested
                        .insert_stream(spans[0].0, SequenceSet::from_runs(spans.iter().map(|span| span.1.clone())));
                }
                requested.difference(known)
            }
        };
        let ranges =
            lacking.iter_streams().flat_map(|(stream, set)| set.list_runs().into_iter().map(move |run| (stream, run)));
        for (key, block) in list_blocks(index, ranges.collect()) {
            self.add_block(key, &block.content, lacking.get_word(key.stream, key.index), lists_skipped);
        }
    }

    /// Takes `alias`, which this node lists in the global zone, for lacking if the peer does not list it there.
    fn require_global_alias(&mut self, alias: Alias) {
        if self.request.global_aliases.as_mut().is_some_and(|aliases| aliases.insert(alias)) {
            self.set_known_bits(BlockKey::from_alias(alias), AliasWord::from_alias(alias).bits, false);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    pub fn request(&self) -> &PeerRequest {
        &self.request
    }

    pub fn omissions(&self) -> &ByPriority<Omissions> {
        &self.omissions
    }

    pub fn has_declined_history(&self) -> bool {
        self.has_declined_history
    }

    pub fn skipped_until(&self) -> &Omissions {
        &self.skipped_until
    }

    /// Sends all headers of `origin`, and of the others about `max_bytes`. No claim may follow.
    pub fn limit_relayed_bytes(&mut self, origin: NodeId, max_bytes: u64) {
        self.relay_limit = Some(RelayLimit { origin, remaining_bytes: max_bytes });
    }

    /// Queues what has entered the index since the request.
    pub fn add_arrivals(&mut self, index: &HeaderIndex, arrivals: &[Arrival]) {
        for Arrival { word, zone } in arrivals {
            let key = BlockKey::from_word(*word);
            if zone.is_none_or(|zone| self.request.scope.get_priority(zone) != Priority::Unrequested)
                && let Some(block) = index.get_block(key)
            {
                let global_word = key.to_word(word.bits & block.content.select_global_bits());
                global_word.iter().for_each(|alias| self.require_global_alias(alias));
                self.add_block(key, &block.content, word.bits & self.select_unknown_bits(key), true);
            }
        }
    }

    /// Notes what the peer has sent since its request: `headers`, and the summaries among `arrivals`.
    pub fn record_received(&mut self, index: &HeaderIndex, headers: &[AliasWord], arrivals: &[Arrival]) {
        headers.iter().for_each(|word| self.set_known_bits(BlockKey::from_word(*word), word.bits, true));
        for Arrival { word, .. } in arrivals {
            let key = BlockKey::from_word(*word);
            let Some(IndexedBlock { content, .. }) = index.get_block(key) else { continue };
            let summary_bits = content.summary_bits & content.get_sufficient_bits(self.request.distinct_kinds);
            self.set_known_bits(key, word.bits & summary_bits, true);
        }
    }

    /// Queues the members of `zones` that the limits on speculation have excluded.
    pub fn declare_zones(&mut self, index: &HeaderIndex, zones: Vec<Zone>) {
        if !self.request.scope.declare_zones(zones).is_empty() {
            self.compare_index(index);
        }
    }

    fn set_known_bits(&mut self, key: BlockKey, bits: u64, is_known: bool) {
        if let PeerAliases::Known(known) = &mut self.request.aliases
            && bits != 0
        {
            let other_bits = known.get_word(key.stream, key.index) & !bits;
            known.set_word(key.stream, key.index, if is_known { other_bits | bits } else { other_bits });
        }
    }

    fn select_unknown_bits(&self, key: BlockKey) -> u64 {
        match &self.request.aliases {
            PeerAliases::Known(known) => !known.get_word(key.stream, key.index),
            PeerAliases::Needed(_) => u64::MAX,
        }
    }

    fn add_block(&mut self, key: BlockKey, block: &HeaderBlock, lacking_bits: u64, lists_skipped: bool) {
        let PeerRequest { scope, limits, pending, distinct_kinds, all_kinds, resolution, .. } = &self.request;
        let correction_bits = block.select_possible_corrections(*resolution);
        let (latest_at, distinct_bits) = (block.latest_at, block.select_kind_bits(*distinct_kinds));
        let (unusable_bits, mut skipped_bits) = (block.summary_bits & distinct_bits, 0);
        let mut word = QueuedWord { priority: Priority::Speculative, latest_at, key, sent_bits: 0, skipped_bits: 0 };
        let mut is_requested = false;
        for (zone, zone_bits) in &block.zone_bits {
            let priority = scope.get_priority(*zone);
            let Some(omissions) = self.omissions.get_mut(priority) else { continue };
            let is_declined = limits.is_declined(priority, key.stream.source(), latest_at);
            let lacks_space = limits.lacks_space(priority, key.stream.source(), latest_at);
            let pending_bits = if lacks_space { 0 } else { pending.get_word(key.stream, key.index) };
            let (mut is_zone_requested, mut old_bits) = (false, 0);
            for (kind, kind_bits) in block.iter_kinds() {
                let (bits, too_old_bits) =
                    (zone_bits & kind_bits, limits.select_old_bits(priority, kind, latest_at, correction_bits));
                let requested_bits =
                    bits & !unusable_bits & (pending_bits | if is_declined { 0 } else { !too_old_bits });
                is_zone_requested |= requested_bits != 0;
                old_bits |= bits & too_old_bits & lacking_bits & !unusable_bits & !correction_bits;
                if requested_bits & lacking_bits != 0 {
                    word.sent_bits |= requested_bits & lacking_bits;
                    word.priority = word.priority.max(priority);
                }
                let omitted_bits = bits & !requested_bits & lacking_bits;
                if omitted_bits != 0 {
                    let other_kinds = if omitted_bits & correction_bits != 0 { all_kinds.0 } else { 0 };
                    omissions.record_omission(KindSet(other_kinds | 1 << kind.0), latest_at);
                    // A claim of history has a header for each payload in its tiles, so no unusable summary limits it.
                    self.has_declined_history |= is_declined && priority == Priority::Declared;
                }
            }
            // A robot records skipped aliases only in the zones of which it has other members.
            if is_zone_requested && scope.zones().is_some() {
                // The robot could declare another zone of such a member, and would not ask for it again.
                old_bits &= !block.select_shared_bits();
                self.skipped_until.record_omission(block.collect_kinds(old_bits), latest_at);
                skipped_bits |= old_bits;
            }
            is_requested |= is_zone_requested;
        }
        // The peer records skipped aliases only in the blocks that it has.
        word.skipped_bits = if is_requested && lists_skipped { skipped_bits & lacking_bits } else { 0 };
        if word.sent_bits | word.skipped_bits != 0 {
            self.words.push(key.stream.source(), word);
            self.set_known_bits(key, word.sent_bits, true);
        }
    }

    /// Removes the next blocks, until their size reaches `max_bytes`. Those that have left the index are dropped.
    pub fn pop_batch(&mut self, index: &HeaderIndex, max_bytes: usize) -> BatchContent {
        let mut content = BatchContent::default();
        while content.estimated_bytes < max_bytes
            && let Some(word) = self.words.pop()
        {
            let block = index.get_block(word.key).map(|block| &block.content);
            let sent_bits = word.sent_bits & block.map_or(0, |block| block.get_member_bits());
            self.set_known_bits(word.key, word.sent_bits & !sent_bits, false);
            let Some(block) = block else { continue };
            let block_bytes = estimate_wire_bytes(block, sent_bits);
            if let Some(limit) = self.relay_limit.as_mut().filter(|limit| limit.origin != word.key.stream.source()) {
                let Some(remaining_bytes) = limit.remaining_bytes.checked_sub(block_bytes as u64) else { continue };
                limit.remaining_bytes = remaining_bytes;
            }
            for (zone, bits) in block.zone_bits.iter().filter(|(_, bits)| bits & word.skipped_bits != 0) {
                content.skipped.push(word.key.to_word(bits & word.skipped_bits));
                content.skipped_zones.push(zone.0);
                content.estimated_bytes += WORD_BYTES;
            }
            if sent_bits != 0 {
                content.aliases.push(word.key.to_word(sent_bits));
                content.header_count += (sent_bits & !block.summary_bits).count_ones();
                content.estimated_bytes += block_bytes;
            }
        }
        content
    }
}

/// New members of one block.
#[derive(Clone, Copy)]
pub struct Arrival {
    word: AliasWord,
    /// Their zone, if they have only one. It spares most of a satellite's links a search of the index.
    zone: Option<Zone>,
}

impl Arrival {
    pub fn new(word: AliasWord, block: &HeaderBlock) -> Self {
        let zone = block.zone_bits.iter().find(|(_, bits)| word.bits & !bits == 0).map(|(zone, _)| *zone);
        Self { word, zone: zone.filter(|_| word.bits & block.select_shared_bits() == 0) }
    }

    pub fn get_source(&self) -> NodeId {
        StreamId(self.word.stream).source()
    }
}

/// Returns, once each, the blocks that overlap the ascending `ranges`.
fn list_blocks(index: &HeaderIndex, ranges: Vec<(StreamId, Range<u32>)>) -> Vec<(BlockKey, &IndexedBlock)> {
    let mut blocks: Vec<_> = ranges.into_iter().flat_map(|(stream, range)| index.iter_range(stream, range)).collect();
    blocks.dedup_by_key(|(key, _)| *key);
    blocks
}

fn estimate_wire_bytes(block: &HeaderBlock, bits: u64) -> usize {
    let [summary_count, header_count] =
        [block.summary_bits, block.get_header_bits()].map(|all| all.count_ones() as usize);
    let saving_bytes = SUMMARY_SAVING_BYTES * summary_count + ENVELOPE_SAVING_BYTES * header_count;
    let block_bytes = (block.encoded_bytes as usize).saturating_sub(saving_bytes);
    BLOCK_BYTES + block_bytes * bits.count_ones() as usize / (header_count + summary_count).max(1)
}
