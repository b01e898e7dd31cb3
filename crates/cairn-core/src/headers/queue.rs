//! The headers that one request of a peer still lacks.
//!
//! Invariant: each header in the index and in the request's scope is known to the peer, queued, already sent, or no
//! newer than the [`Omissions`] say. An empty queue therefore justifies a claim of completeness.

use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::fleet::NodeId;
use cairn_model::header_message::{AliasWord, ENVELOPE_PREFIX_BYTES};
use cairn_model::value::KindId;
use cairn_model::zone::Zone;

use super::index::{Block, BlockKey, HeaderIndex, Segment, get_span};
use super::scope::{ByPriority, Priority, Scope};

/// The encoded size of an entry in `HeaderBatch::redundant`.
const WORD_BYTES: usize = 24;

/// By kind: the latest `captured_at` of a header that the peer lacks and that was too old to send.
pub type Omissions = BTreeMap<Option<KindId>, Timestamp>;

/// What a request says of the peer's aliases.
pub enum PeerAliases {
    Known(AliasSet),
    /// Of the headers held when the request arrived, the peer needs only these.
    Needed(AliasSet),
}

/// Headers that are dated at or before these times are not sent.
pub struct AgeLimits {
    /// What the peer would keep.
    pub by_priority: ByPriority<Timestamp>,
    /// By [`KindId`], for speculative zones. Empty if no such limit applies.
    pub by_kind: Vec<Timestamp>,
}

impl AgeLimits {
    fn get_limit(&self, priority: Priority, kind: Option<KindId>) -> Timestamp {
        if priority == Priority::Declared {
            return self.by_priority.declared;
        }
        let kind_limit = kind.and_then(|kind| self.by_kind.get(usize::from(kind.0)));
        self.by_priority.speculative.max(kind_limit.copied().unwrap_or(Timestamp::MIN))
    }
}

#[derive(Clone, Copy)]
struct QueuedWord {
    priority: Priority,
    captured_at: Timestamp,
    key: BlockKey,
    header_bits: u64,
    redundant_bits: u64,
}

/// The content of the next batch.
#[derive(Default)]
pub struct BatchContent {
    pub headers: Vec<AliasWord>,
    pub redundant: Vec<AliasWord>,
    pub estimated_bytes: usize,
}

pub struct HeaderQueue {
    peer_aliases: PeerAliases,
    scope: Scope,
    limits: AgeLimits,
    omissions: ByPriority<Omissions>,
    /// The last leaves first.
    words: Vec<QueuedWord>,
}

/// Returns the bits of `redundant_bits` that connect to `header_bits` through consecutive aliases.
fn select_adjacent_bits(header_bits: u64, redundant_bits: u64) -> u64 {
    let mut connected = header_bits;
    loop {
        let grown = connected | (connected << 1 | connected >> 1) & redundant_bits;
        if grown == connected {
            return connected & redundant_bits;
        }
        connected = grown;
    }
}

impl HeaderQueue {
    /// Queues what the peer lacks: declared zones first, and newest first.
    pub fn new(index: &HeaderIndex, peer_aliases: PeerAliases, scope: Scope, limits: AgeLimits) -> Self {
        let blocks: Vec<_> = match (&peer_aliases, scope.zones()) {
            (PeerAliases::Needed(needed), _) => {
                needed.iter_streams().flat_map(|(stream, set)| index.iter_stream(stream, get_span(set))).collect()
            }
            (PeerAliases::Known(_), None) => index.iter_blocks().collect(),
            (PeerAliases::Known(_), Some(zones)) => {
                let mut blocks: Vec<_> = zones.iter().flat_map(|zone| index.iter_zone(*zone)).collect();
                blocks.sort_unstable_by_key(|(key, _)| *key);
                blocks.dedup_by_key(|(key, _)| *key);
                blocks
            }
        };
        let mut queue = Self { peer_aliases, scope, limits, omissions: ByPriority::default(), words: Vec::new() };
        for (key, block) in blocks {
            let lacking_bits = match &queue.peer_aliases {
                PeerAliases::Known(known) => !key.select_bits(known),
                PeerAliases::Needed(needed) => key.select_bits(needed),
            };
            queue.add_segments(key, block, block.segments(), lacking_bits);
        }
        queue.words.sort_by_key(|word| (word.priority, word.captured_at));
        queue
    }

    pub fn is_empty(&self) -> bool {
        self.words.is_empty()
    }

    pub fn scope(&self) -> &Scope {
        &self.scope
    }

    pub fn omissions(&self) -> &ByPriority<Omissions> {
        &self.omissions
    }

    /// Keeps the headers of `origin`, and of the others the first `max_bytes`. No claim may follow.
    pub fn limit_relayed_bytes(&mut self, index: &HeaderIndex, origin: NodeId, max_bytes: u64) {
        let mut total_bytes = 0;
        self.words.reverse();
        self.words.retain(|word| {
            if word.key.stream.source() == origin {
                return true;
            }
            let mean_bytes = index.get_block(word.key).map_or(0, Block::get_mean_envelope_bytes);
            total_bytes += u64::from(mean_bytes * word.header_bits.count_ones());
            total_bytes <= max_bytes
        });
        self.words.reverse();
    }

    /// Queues headers that have entered the index since the request, ahead of the others.
    pub fn add_arrivals(&mut self, index: &HeaderIndex, arrivals: &[(BlockKey, Segment)]) {
        for (key, segment) in arrivals {
            if self.scope.get_priority(segment.zone) != Priority::Unrequested
                && let Some(block) = index.get_block(*key)
            {
                self.add_segments(*key, block, &[*segment], self.select_lacking_bits(*key));
            }
        }
    }

    /// Queues the headers in `zones` that the peer's age limit has excluded, behind the others.
    pub fn declare_zones(&mut self, index: &HeaderIndex, zones: Vec<Zone>) {
        let earlier_words = std::mem::take(&mut self.words);
        for zone in self.scope.declare_zones(zones) {
            for (key, block) in index.iter_zone(zone) {
                let is_excluded = |segment: &&Segment| {
                    segment.zone == zone
                        && segment.captured_at <= self.limits.get_limit(Priority::Speculative, segment.kind)
                };
                let excluded: Vec<_> = block.segments().iter().filter(is_excluded).copied().collect();
                self.add_segments(key, block, &excluded, self.select_lacking_bits(key));
            }
        }
        self.words.sort_by_key(|word| word.captured_at);
        self.words.extend(earlier_words);
    }

    pub fn forget_redundant(&mut self) {
        self.words.iter_mut().for_each(|word| word.redundant_bits = 0);
    }

    fn select_lacking_bits(&self, key: BlockKey) -> u64 {
        match &self.peer_aliases {
            PeerAliases::Known(known) => !key.select_bits(known),
            PeerAliases::Needed(_) => u64::MAX,
        }
    }

    fn add_segments(&mut self, key: BlockKey, block: &Block, segments: &[Segment], lacking_bits: u64) {
        if lacking_bits & (block.held_bits() | block.redundant_bits()) == 0 {
            return;
        }
        let mut word = QueuedWord {
            priority: Priority::Unrequested,
            captured_at: Timestamp::MIN,
            key,
            header_bits: 0,
            redundant_bits: 0,
        };
        // The headers that the peer will have once `word` is sent.
        let mut requested_bits = 0;
        for segment in segments {
            let priority = self.scope.get_priority(segment.zone);
            let Some(omissions) = self.omissions.get_mut(priority) else { continue };
            if segment.captured_at > self.limits.get_limit(priority, segment.kind) {
                requested_bits |= segment.bits;
                word.priority = word.priority.max(priority);
                word.captured_at = word.captured_at.max(segment.captured_at);
            } else if segment.bits & lacking_bits != 0 {
                let omitted_until = omissions.entry(segment.kind).or_insert(segment.captured_at);
                *omitted_until = segment.captured_at.max(*omitted_until);
            }
        }
        word.header_bits = requested_bits & lacking_bits;
        word.redundant_bits = select_adjacent_bits(requested_bits, block.redundant_bits()) & lacking_bits;
        if word.header_bits | word.redundant_bits != 0 {
            self.words.push(word);
        }
    }

    /// Removes the next headers, until their size reaches `max_bytes`. Those that have left the index are skipped.
    pub fn pop_batch(&mut self, index: &HeaderIndex, max_bytes: usize) -> BatchContent {
        let mut content = BatchContent::default();
        while content.estimated_bytes < max_bytes
            && let Some(word) = self.words.pop()
        {
            let Some(block) = index.get_block(word.key) else { continue };
            if word.redundant_bits != 0 {
                content.redundant.push(word.key.to_word(word.redundant_bits));
                content.estimated_bytes += WORD_BYTES;
            }
            let header_bytes = block.get_mean_envelope_bytes() as usize + ENVELOPE_PREFIX_BYTES;
            let max_count = max_bytes.saturating_sub(content.estimated_bytes).div_ceil(header_bytes).max(1);
            let held_bits = word.header_bits & block.held_bits();
            // The highest sequences are the newest.
            let mut sent_bits = held_bits;
            while sent_bits.count_ones() as usize > max_count {
                sent_bits &= sent_bits - 1;
            }
            if sent_bits != 0 {
                content.headers.push(word.key.to_word(sent_bits));
                content.estimated_bytes += header_bytes * sent_bits.count_ones() as usize;
            }
            if sent_bits != held_bits {
                self.words.push(QueuedWord { header_bits: held_bits & !sent_bits, redundant_bits: 0, ..word });
            }
        }
        content
    }
}
