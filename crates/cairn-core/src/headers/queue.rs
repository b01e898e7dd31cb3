//! The headers and summaries that one request of a peer still lacks.
//!
//! The queue records each alias that the peer has listed, has sent or is being sent. [`HeaderQueue::compare_index`]
//! queues every other member of the index in the request's scope, or counts it among the [`Exclusions`]. A claim is made
//! only straight after a comparison, and has a gap for all that is then queued. So it never depends on how arrivals and
//! changes of scope were tracked in between.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, SEQUENCE_LIMIT, StreamId};
use cairn_model::fleet::NodeId;
use cairn_model::gap::{Gap, insert_gap, merge_gaps};
use cairn_model::grid::Resolution;
use cairn_model::header_block::{BlockKey, HeaderBlock};
use cairn_model::header_message::{AliasWord, HeaderClaim};
use cairn_model::sequence_set::SequenceSet;
use cairn_model::value::{KindId, KindSet};
use cairn_model::zone::Zone;

use super::backlog::{HistoryBacklog, HistoryDemand, HistoryWord, restrict_history};
use super::claims::Omissions;
use super::fair_queue::{FairQueue, Weighted};
use super::index::{HeaderIndex, IndexedBlock};
use super::obsolete::{iter_obsolete_gaps, select_obsolete_bits};
use super::scope::{ByPriority, Priority, Scope};

/// Estimates of encoded sizes: an entry of `HeaderBatch::skipped`, a block's framing with one signature, and what delta
/// coding saves of a summary and of an envelope.
const WORD_BYTES: usize = 32;
const BLOCK_BYTES: usize = 100;
const SUMMARY_SAVING_BYTES: usize = 12;
const ENVELOPE_SAVING_BYTES: usize = 125;
/// A claim is repeated every 30 s, and each gap adds about 38 bytes to it.
const MAX_CLAIM_GAP_COUNT: usize = 16;
/// The least that a header takes in a batch.
const MIN_HEADER_BYTES: usize = 50;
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
#[derive(Default)]
pub struct AgeLimits {
    /// For speculative zones: the start of the peer's retention.
    pub speculative_until: Option<Timestamp>,
    /// For the sources that the peer's full table has trimmed.
    pub by_source: BTreeMap<NodeId, ByPriority<Option<Timestamp>>>,
    /// By [`KindId`], for speculative zones. Empty if no such limit applies.
    pub by_kind: Vec<Timestamp>,
    /// By [`KindId`], for all other zones.
    pub obsolete_until: Vec<Timestamp>,
    /// In those zones, such blocks are sent from the [backlog](super::backlog).
    pub history_until: Timestamp,
}

impl AgeLimits {
    fn lacks_space(&self, priority: Priority, source: NodeId, latest_at: Timestamp) -> bool {
        Some(latest_at) <= self.by_source.get(&source).and_then(|limits| *limits.get(priority)?)
    }

    /// Returns the members of a block that are too old for a speculative zone, if they have `kind`. A correction can mark an
    /// observation of any kind, so `correction_bits` have the longest limit.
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
    pub peer: NodeId,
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
    /// From a station to a satellite: those of the robots that the satellite will pass.
    pub demands: Vec<HistoryDemand>,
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
        let unit_cost = if self.priority >= Priority::Declared { 1 } else { SPECULATIVE_COST };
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
    pub obsolete: Vec<AliasWord>,
    /// Covers `obsolete`.
    pub obsolete_until: Omissions,
    pub estimated_bytes: usize,
}

/// What is left for the headers of other sources than `origin`.
struct RelayLimit {
    origin: NodeId,
    remaining_bytes: u64,
}

/// What the last comparison has found the peer to lack, and will not send.
#[derive(Default)]
struct Exclusions {
    /// Too old for speculation, or only a summary where the peer needs a header.
    speculative: Omissions,
    /// The latter, in declared zones. A claim of history has a header for each payload in its tiles, so they do not limit it.
    declared: Omissions,
    obsolete: Omissions,
    /// The peer has no space for them.
    declined: Vec<Gap>,
}

pub struct HeaderQueue {
    request: PeerRequest,
    exclusions: Exclusions,
    /// Covers every alias that a batch lists as skipped for its age.
    skipped_until: Omissions,
    relay_limit: Option<RelayLimit>,
    words: FairQueue<QueuedWord>,
    /// The headers and summaries in `words`.
    queued_count: usize,
    /// Unlike `words`, it is not among the request's known aliases, and each comparison replaces it.
    backlog: HistoryBacklog,
    /// Whether a comparison may add to `backlog`.
    has_outdated_backlog: bool,
}

impl HeaderQueue {
    /// Queues what the peer lacks. Sources take turns, and each sends its declared zones first, and newest first.
    pub fn new(index: &HeaderIndex, request: PeerRequest) -> Self {
        let (exclusions, skipped_until, relay_limit, queued_count, backlog, has_outdated_backlog) = Default::default();
        let words = FairQueue::new();
        let mut queue = Self {
            request,
            exclusions,
            skipped_until,
            relay_limit,
            words,
            queued_count,
            backlog,
            has_outdated_backlog,
        };
        queue.add_lacking(index, true);
        queue
    }

    /// Derives the queue's next entries and its exclusions anew, from `index` and from what the peer is known to have.
    /// Returns false for a request that lists only needed aliases, which permits no conclusion about the others.
    pub fn compare_index(&mut self, index: &HeaderIndex) -> bool {
        if matches!(self.request.aliases, PeerAliases::Needed(_)) {
            return false;
        }
        (self.exclusions, self.backlog, self.has_outdated_backlog) = Default::default();
        self.add_lacking(index, false);
        true
    }

    fn add_lacking(&mut self, index: &HeaderIndex, lists_skipped: bool) {
        if self.request.global_aliases.is_some() {
            index.collect_global_aliases().iter().for_each(|alias| self.require_global_alias(alias));
        }
        let lacking = match (&self.request.aliases, self.request.scope.zones()) {
            (PeerAliases::Needed(needed), _) => needed.clone(),
            (PeerAliases::Known(known), Some(zones)) => index.collect_spans(zones).difference(known),
            (PeerAliases::Known(known), None) => {
                let mut requested = AliasSet::new();
                let all_sequences = SequenceSet::from_runs(std::iter::once(0..SEQUENCE_LIMIT));
                index.iter_streams().for_each(|stream| requested.insert_stream(stream, all_sequences.clone()));
                requested.difference(known)
            }
        };
        let mut history = ByPriority::default();
        // Most of a station's table can be history, which is too old for a satellite's request, and adds no later omission.
        let mut omitted = (KindSet(0), Timestamp::MIN);
        for (key, block, lacking_bits) in index.iter_overlapping(&lacking) {
            let PeerRequest { scope, limits, pending, .. } = &self.request;
            let is_expired = scope.zones().is_none() && Some(block.latest_at) <= limits.speculative_until;
            let is_omitted = is_expired
                && block.latest_at <= omitted.1
                && block.correction_bits & lacking_bits == 0
                && block.collect_kinds(lacking_bits).0 & !omitted.0.0 == 0
                && pending.get_word(key.stream, key.index) == 0;
            if !is_omitted {
                self.add_block(index, key, block, lacking_bits, lists_skipped, &mut history);
                omitted = if is_expired { self.exclusions.speculative.find_common() } else { omitted };
            }
        }
        self.add_history(history);
        self.add_demanded_history(index);
    }

    fn add_history(&mut self, history: ByPriority<Vec<HistoryWord>>) {
        self.backlog.push_group(history.next, 0, self.request.peer);
        self.backlog.push_group(history.declared, 1, self.request.peer);
    }

    /// The demand that lacks least goes first, so that few robots wait for any one.
    fn add_demanded_history(&mut self, index: &HeaderIndex) {
        let PeerRequest { peer, aliases, limits, distinct_kinds, resolution, demands, .. } = &mut self.request;
        let PeerAliases::Known(known) = aliases else { return };
        for demand in demands {
            let mut words = Vec::new();
            for (key, block, lacking_bits) in demand.list_lacking(index, known, *resolution) {
                let obsolete_bits = lacking_bits & select_obsolete_bits(block, &limits.obsolete_until, *resolution);
                self.exclusions.obsolete.record_omission(block.collect_kinds(obsolete_bits), block.latest_at);
                let bits = lacking_bits & !obsolete_bits & block.get_sufficient_bits(*distinct_kinds);
                if bits == 0 {
                    continue;
                }
                let gap = block.compute_gap(bits, *resolution);
                if limits.lacks_space(Priority::Declared, key.stream.source(), block.latest_at) {
                    insert_gap(&mut self.exclusions.declined, gap);
                } else {
                    demand.record_unsent(gap);
                    words.push(HistoryWord { key, bits });
                }
            }
            let lacking_count = words.iter().map(|word| u64::from(word.bits.count_ones())).sum();
            self.backlog.push_group(words, lacking_count, *peer);
        }
    }

    /// Takes `alias`, which this node lists in the global zone, for lacking if the peer does not list it there.
    fn require_global_alias(&mut self, alias: Alias) {
        if self.request.global_aliases.as_mut().is_some_and(|aliases| aliases.insert(alias)) {
            self.set_known_bits(BlockKey::from_alias(alias), AliasWord::from_alias(alias).bits, false);
        }
    }

    pub fn has_recent(&self) -> bool {
        !self.words.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty() && self.backlog.is_empty()
    }

    /// Returns the number of the sources whose recent headers are queued, and at least about the size of those.
    pub fn measure_recent(&self) -> (usize, usize) {
        (self.words.count_sources(), self.queued_count * MIN_HEADER_BYTES)
    }

    /// Returns whether the backlog is empty, and a comparison may add to it.
    pub fn needs_comparison(&self) -> bool {
        self.has_outdated_backlog && self.backlog.is_empty()
    }

    pub fn request(&self) -> &PeerRequest {
        &self.request
    }

    /// Returns whether the peer lacks a header that only a demand for history would get it.
    pub fn has_omissions(&self) -> bool {
        !self.exclusions.speculative.is_empty()
    }

    pub fn take_demands(&mut self) -> Vec<HistoryDemand> {
        std::mem::take(&mut self.request.demands)
    }

    /// `has_changed` says whether they differ from the last result of [`Self::take_demands`].
    pub fn set_demands(&mut self, demands: Vec<HistoryDemand>, has_changed: bool) {
        self.request.demands = demands;
        self.has_outdated_backlog |= has_changed;
    }

    /// Takes from `claim`, which is this node's own, all that the peer lacks. It must follow [`Self::compare_index`].
    pub fn restrict_claim(&self, claim: &mut HeaderClaim, index: &HeaderIndex) {
        let (Exclusions { speculative, declared, obsolete, declined }, resolution) =
            (&self.exclusions, self.request.resolution);
        declared.raise_since(&mut claim.kinds);
        claim.declared_kinds = claim.kinds.clone();
        speculative.raise_since(&mut claim.kinds);
        // For a satellite, `speculative` has the backlog, and the demands say whose tiles it concerns.
        let is_robot = self.request.scope.zones().is_some();
        if !is_robot {
            restrict_history(claim, &self.request.demands, resolution);
        }
        let history = self.backlog.iter().filter(|_| is_robot).map(|word| (word.key, word.bits));
        let unsent =
            self.words.iter().map(|word| (word.key, word.sent_bits)).chain(history).filter(|(_, bits)| *bits != 0);
        let unsent = unsent.filter_map(|(key, bits)| Some(index.get_block(key)?.content.compute_gap(bits, resolution)));
        for gap in iter_obsolete_gaps(obsolete).chain(declined.iter().copied()).chain(unsent) {
            insert_gap(&mut claim.gaps, gap);
        }
        merge_gaps(&mut claim.gaps, MAX_CLAIM_GAP_COUNT);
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
        let mut history = ByPriority::default();
        for Arrival { word, zone } in arrivals {
            let key = BlockKey::from_word(*word);
            if zone.is_none_or(|zone| self.request.scope.get_priority(zone) != Priority::Unrequested)
                && let Some(block) = index.get_block(key)
            {
                let global_word = key.to_word(word.bits & block.content.select_global_bits());
                global_word.iter().for_each(|alias| self.require_global_alias(alias));
                self.add_block(
                    index,
                    key,
                    &block.content,
                    word.bits & self.select_unknown_bits(key),
                    true,
                    &mut history,
                );
                self.has_outdated_backlog |=
                    !self.request.demands.is_empty() && block.content.latest_at <= self.request.limits.history_until;
            }
        }
        self.add_history(history);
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

    /// Adds to `history` instead of the queue what belongs in the backlog.
    fn add_block(
        &mut self,
        index: &HeaderIndex,
        key: BlockKey,
        block: &HeaderBlock,
        lacking_bits: u64,
        lists_skipped: bool,
        history: &mut ByPriority<Vec<HistoryWord>>,
    ) {
        let PeerRequest { scope, limits, pending, distinct_kinds, all_kinds, resolution, .. } = &self.request;
        let correction_bits = block.select_possible_corrections(*resolution);
        let (latest_at, distinct_bits) = (block.latest_at, block.select_kind_bits(*distinct_kinds));
        let (unusable_bits, mut skipped_bits) = (block.summary_bits & distinct_bits, 0);
        let mut word = QueuedWord { priority: Priority::Speculative, latest_at, key, sent_bits: 0, skipped_bits: 0 };
        let (mut is_requested, mut has_declared) = (false, false);
        for (zone, zone_bits) in &block.zone_bits {
            let priority = scope.get_member_priority(block, *zone, *zone_bits, *resolution);
            let (omissions, expired_bits) = match priority {
                Priority::Unrequested => continue,
                Priority::Speculative => (
                    &mut self.exclusions.speculative,
                    if Some(latest_at) <= limits.speculative_until { u64::MAX } else { 0 },
                ),
                Priority::Declared | Priority::Next => {
                    (&mut self.exclusions.declared, select_obsolete_bits(block, &limits.obsolete_until, *resolution))
                }
            };
            let lacks_space = limits.lacks_space(priority, key.stream.source(), latest_at);
            let pending_bits = pending.get_word(key.stream, key.index);
            let (mut is_zone_requested, mut old_bits, mut declined_bits) = (false, 0, 0);
            for (kind, kind_bits) in block.iter_kinds() {
                let (bits, too_old_bits) =
                    (zone_bits & kind_bits, limits.select_old_bits(priority, kind, latest_at, correction_bits));
                let needed_bits = bits & !unusable_bits & (pending_bits | !(too_old_bits | expired_bits));
                old_bits |= bits & too_old_bits & lacking_bits & !unusable_bits & !correction_bits;
                if lacks_space {
                    declined_bits |= needed_bits & lacking_bits;
                } else if needed_bits != 0 {
                    is_zone_requested = true;
                    word.sent_bits |= needed_bits & lacking_bits;
                    word.priority =
                        if needed_bits & lacking_bits == 0 { word.priority } else { word.priority.max(priority) };
                }
                let omitted_bits = bits & !needed_bits & lacking_bits;
                let obsolete_bits = if priority >= Priority::Declared { omitted_bits & expired_bits } else { 0 };
                if obsolete_bits != 0 {
                    self.exclusions.obsolete.record_omission(KindSet(1 << kind.0), latest_at);
                }
                if omitted_bits != obsolete_bits {
                    let other_kinds = if omitted_bits & correction_bits != 0 { all_kinds.0 } else { 0 };
                    omissions.record_omission(KindSet(other_kinds | 1 << kind.0), latest_at);
                }
            }
            if declined_bits != 0 {
                insert_gap(&mut self.exclusions.declined, block.compute_gap(declined_bits, *resolution));
            }
            // A robot records skipped aliases only in the zones of which it has other members.
            if is_zone_requested && scope.zones().is_some() {
                // The robot could declare another zone of such a member, and would not ask for it again.
                old_bits &= !block.select_shared_bits();
                self.skipped_until.record_omission(block.collect_kinds(old_bits), latest_at);
                skipped_bits |= old_bits;
            }
            is_requested |= is_zone_requested;
            has_declared |= is_zone_requested && priority >= Priority::Declared;
        }
        let is_history = word.priority >= Priority::Declared && latest_at <= limits.history_until;
        let lacks_obsolete = || has_declared && self.select_obsolete(index, key, block) & lacking_bits != 0;
        if is_history || (word.sent_bits == 0 && lists_skipped && lacks_obsolete()) {
            let words = if word.priority == Priority::Next { &mut history.next } else { &mut history.declared };
            return words.push(HistoryWord { key, bits: word.sent_bits });
        }
        // The peer records skipped aliases only in the blocks that it has.
        word.skipped_bits = if is_requested && lists_skipped { skipped_bits & lacking_bits } else { 0 };
        if word.sent_bits | word.skipped_bits != 0 {
            self.words.push(key.stream.source(), word);
            self.queued_count += word.sent_bits.count_ones() as usize;
            self.set_known_bits(key, word.sent_bits, true);
        }
    }

    /// Returns the obsolete aliases of `block`, whether or not they are members.
    fn select_obsolete(&self, index: &HeaderIndex, key: BlockKey, block: &HeaderBlock) -> u64 {
        index.obsolete().aliases().get_word(key.stream, key.index)
            | select_obsolete_bits(block, &self.request.limits.obsolete_until, self.request.resolution)
    }

    /// Removes the next recent blocks, until their size reaches `max_bytes`. Those that have left the index are dropped.
    pub fn pop_batch(&mut self, index: &HeaderIndex, max_bytes: usize) -> BatchContent {
        let mut content = BatchContent::default();
        while content.estimated_bytes < max_bytes
            && let Some(word) = self.words.pop()
        {
            self.queued_count -= word.sent_bits.count_ones() as usize;
            let block = index.get_block(word.key).map(|block| &block.content);
            let sent_bits = word.sent_bits & block.map_or(0, |block| block.get_member_bits());
            self.set_known_bits(word.key, word.sent_bits & !sent_bits, false);
            let Some(block) = block else { continue };
            if let Some(limit) = self.relay_limit.as_mut().filter(|limit| limit.origin != word.key.stream.source()) {
                let block_bytes = estimate_wire_bytes(block, sent_bits) as u64;
                let Some(remaining_bytes) = limit.remaining_bytes.checked_sub(block_bytes) else { continue };
                limit.remaining_bytes = remaining_bytes;
            }
            for (zone, bits) in block.zone_bits.iter().filter(|(_, bits)| bits & word.skipped_bits != 0) {
                content.skipped.push(word.key.to_word(bits & word.skipped_bits));
                content.skipped_zones.push(zone.0);
                content.estimated_bytes += WORD_BYTES;
            }
            content.add_members(word.key, block, sent_bits);
            if word.priority >= Priority::Declared {
                self.add_obsolete(&mut content, index, word.key, block);
            }
        }
        content
    }

    /// As [`Self::pop_batch`], for the backlog.
    pub fn pop_history(&mut self, index: &HeaderIndex, max_bytes: usize) -> BatchContent {
        let mut content = BatchContent::default();
        while content.estimated_bytes < max_bytes
            && let Some(HistoryWord { key, bits }) = self.backlog.pop()
        {
            let Some(IndexedBlock { content: block, .. }) = index.get_block(key) else { continue };
            let sent_bits = bits & block.get_member_bits() & self.select_unknown_bits(key);
            if sent_bits != 0 || bits == 0 {
                self.set_known_bits(key, sent_bits, true);
                content.add_members(key, block, sent_bits);
                self.add_obsolete(&mut content, index, key, block);
            }
        }
        content
    }

    /// The queue goes on excluding these aliases, because the peer may decline to record them.
    fn add_obsolete(&self, content: &mut BatchContent, index: &HeaderIndex, key: BlockKey, block: &HeaderBlock) {
        let bits = self.select_obsolete(index, key, block) & self.select_unknown_bits(key);
        if bits != 0 {
            content.obsolete.push(key.to_word(bits));
            content.obsolete_until.record_omission(block.collect_kinds(bits), block.latest_at);
            content.obsolete_until.insert_all(index.obsolete().until());
            content.estimated_bytes += WORD_BYTES;
        }
    }
}

impl BatchContent {
    fn add_members(&mut self, key: BlockKey, block: &HeaderBlock, bits: u64) {
        if bits != 0 {
            self.aliases.push(key.to_word(bits));
            self.header_count += (bits & !block.summary_bits).count_ones();
            self.estimated_bytes += estimate_wire_bytes(block, bits);
        }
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

fn estimate_wire_bytes(block: &HeaderBlock, bits: u64) -> usize {
    let [summary_count, header_count] =
        [block.summary_bits, block.get_header_bits()].map(|all| all.count_ones() as usize);
    let saving_bytes = SUMMARY_SAVING_BYTES * summary_count + ENVELOPE_SAVING_BYTES * header_count;
    let block_bytes = (block.encoded_bytes as usize).saturating_sub(saving_bytes);
    BLOCK_BYTES + block_bytes * bits.count_ones() as usize / (header_count + summary_count).max(1)
}
