//! Conversions between a node's table and the request that describes it.

use cairn_model::Timestamp;
use cairn_model::alias::{AliasSet, EncodedAliasSet, SEQUENCE_LIMIT};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::header_message::{HeaderRequest, SourceLimit};
use cairn_model::sequence_set::SequenceSet;
use cairn_model::zone::Zone;
use prost::Message as _;

use super::claims::Claims;
use super::index::HeaderIndex;
use super::queue::AgeLimits;
use super::rules::HeaderRules;
use super::scope::{ByPriority, Priority, Scope, decode_zones, encode_zones};
use super::table::HeaderTable;
use crate::timer::Timer;

const REQUEST_PART_BYTES: usize = 8192;
/// A header that one robot was asked for and has not sent is requested from another after at most this long.
const RECENT_REQUEST_MS: i64 = 10_000;

/// Returns the aliases that `robot` does not need, among its own and those in `scope`. The list then follows the
/// robot's surroundings, however far it has travelled. In a declared zone, it needs the skipped aliases too.
pub fn collect_scoped_aliases(index: &HeaderIndex, scope: &Scope, robot: NodeId) -> AliasSet {
    let own_streams = index.iter_streams().filter(|stream| stream.source() == robot);
    let mut spans = index.list_spans(scope.zones().unwrap_or_default());
    spans.retain(|(stream, _)| stream.source() != robot);
    spans.extend(own_streams.map(|stream| (stream, 0..SEQUENCE_LIMIT)));
    let mut aliases = AliasSet::new();
    for spans in spans.chunk_by(|left, right| left.0 == right.0) {
        let stream = spans[0].0;
        let Some(known) = index.known().get_stream(stream) else { continue };
        let mut sequences = SequenceSet::from_runs(spans.iter().map(|(_, span)| span.clone())) & known;
        for (key, block) in spans.iter().flat_map(|(_, span)| index.iter_range(stream, span.clone())) {
            if block.skipped_bits != 0 && scope.get_block_priority(&block.content) == Priority::Declared {
                sequences.set_word(key.index, index.get_sufficient_bits(&block.content));
            }
        }
        if let Some(obsolete) = index.obsolete().aliases().get_stream(stream) {
            sequences |= SequenceSet::from_runs(spans.iter().map(|(_, span)| span.clone())) & obsolete;
        }
        aliases.insert_stream(stream, sequences);
    }
    aliases
}

/// What a satellite or station has just asked its robots for. Neighbours open their links together, and have the same
/// headers of each other, so each would otherwise send them.
#[derive(Default)]
pub struct RecentRequests {
    aliases: AliasSet,
    reset_timer: Timer,
}

impl RecentRequests {
    /// Returns the part of `needed` to request from `robot`: its own headers, and those that no other was asked for.
    pub fn assign_aliases(&mut self, robot: NodeId, needed: &AliasSet, now: Timestamp) -> AliasSet {
        if self.reset_timer.poll(now, RECENT_REQUEST_MS) {
            self.aliases = AliasSet::new();
        }
        let mut relayed = needed.intersection(&self.aliases);
        let own_streams = needed.iter_streams().map(|(stream, _)| stream).filter(|stream| stream.source() == robot);
        own_streams.for_each(|stream| _ = relayed.remove_stream(stream));
        self.aliases.insert_all(needed);
        needed.difference(&relayed)
    }
}

/// Returns a request without aliases. Blocks up to `retention_start` are excluded outside the declared zones.
pub fn describe_request(
    table: &HeaderTable,
    scope: &Scope,
    retention_start: Option<Timestamp>,
    now: Timestamp,
) -> HeaderRequest {
    let may_decline = !matches!(table.claims(), Claims::Station(_));
    let source_limits = table.source_limits().iter().filter(|_| may_decline).map(|(source, limit)| SourceLimit {
        source: source.0.into(),
        speculative_until: limit.speculative,
        declared_until: limit.declared,
        next_until: limit.next,
    });
    HeaderRequest {
        declared_zones: scope.declared_zones().iter().map(|zone| zone.0).collect(),
        zone_list: encode_zones(scope.zones().unwrap_or_default().iter().copied()),
        source_limits: source_limits.collect(),
        reads_gaps: true,
        next_ground: scope.next_ground().to_vec(),
        // Ages, unlike times, hold whatever the two clocks say.
        max_age_ms: retention_start.map(|time| now.saturating_sub(time).max(0) as u64),
        ..HeaderRequest::default()
    }
}

/// Returns `request` with `aliases`, in parts that let other messages pass between them.
pub fn split_request(request: HeaderRequest, aliases: &AliasSet) -> Vec<HeaderRequest> {
    let (mut parts, mut part, mut part_bytes) = (Vec::new(), EncodedAliasSet::default(), 0);
    for stream in aliases.to_encoded().streams {
        if part_bytes >= REQUEST_PART_BYTES {
            parts.push(HeaderRequest { aliases: std::mem::take(&mut part), ..HeaderRequest::default() });
            part_bytes = 0;
        }
        part_bytes += stream.encoded_len();
        part.streams.push(stream);
    }
    parts.push(HeaderRequest { aliases: part, is_last: true, ..request });
    parts
}

pub fn decode_scope(request: &HeaderRequest, peer_role: Role) -> Scope {
    if peer_role != Role::Robot {
        return Scope::default();
    }
    let declared_zones = request.declared_zones.iter().copied().map(Zone).collect();
    Scope::from_zones(decode_zones(&request.zone_list), declared_zones, request.next_ground.clone())
}

/// A kind's `max_age_s` applies only on a link that `has_robot`.
pub fn decode_limits(request: &HeaderRequest, has_robot: bool, rules: &HeaderRules, now: Timestamp) -> AgeLimits {
    let decode_limit = |limit: &SourceLimit| {
        (
            NodeId(limit.source as u16),
            ByPriority { speculative: limit.speculative_until, declared: limit.declared_until, next: limit.next_until },
        )
    };
    AgeLimits {
        speculative_until: request.max_age_ms.map(|age_ms| now.saturating_sub_unsigned(age_ms)),
        by_source: request.source_limits.iter().map(decode_limit).collect(),
        by_kind: if has_robot { rules.list_speculation_starts(now) } else { Vec::new() },
        obsolete_until: rules.list_obsolete_until(now),
        history_until: rules.get_retention_start(now),
    }
}
