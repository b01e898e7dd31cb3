//! The state machine's view of the store's table of headers: its index, its writes, and its bounds.
//!
//! Received batches are written as they arrive. All other writes run one at a time, in this order of urgency: deletions
//! with the marks and state that match them, copies of held payloads' headers, and copies of a tile's history.

use std::collections::BTreeSet;

use cairn_model::Timestamp;
use cairn_model::alias::{AliasSet, EncodedAliasSet};
use cairn_model::completeness::CompletenessMarks;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::grid::Tile;
use cairn_model::header_message::{AliasWord, HeaderClaim};
use cairn_model::header_storage::{HeaderEntry, HeaderWrite, RestoredHeaders, WrittenHeaders};
use cairn_model::item::Item;
use prost::Message as _;

use super::claims::{Claims, RobotMarks, StationClaims};
use super::index::{Block, BlockKey, HeaderIndex, Segment};
use super::rules::HeaderRules;
use super::scope::{ByPriority, Priority, Scope};
use crate::timer::{Timer, has_elapsed};

/// The payloads whose headers one write copies. The store holds all their rows in memory, which a robot has little of.
const COPY_ALIAS_COUNT: usize = 512;
const COPY_TILE_COUNT: usize = 16;
const EXPIRY_PERIOD_MS: i64 = 12 * 3_600_000;
const RETRY_MS: i64 = 10_000;

/// The opaque state that the store keeps with the table.
#[derive(Clone, PartialEq, prost::Message)]
struct StoredState {
    /// `known` and `copied` apply only under these distinct kinds.
    #[prost(uint64, tag = "1")]
    distinct_kinds: u64,
    /// [`HeaderIndex::collect_known`].
    #[prost(message, required, tag = "2")]
    known: EncodedAliasSet,
    /// On a station: held payloads that need no copy of their header.
    #[prost(message, required, tag = "3")]
    copied: EncodedAliasSet,
    #[prost(int64, optional, tag = "4")]
    omitted_until: Option<Timestamp>,
    /// Whether a checkpoint has found no copy outstanding.
    #[prost(bool, tag = "5")]
    has_copied_archive: bool,
}

/// How a whole payload reached this node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PayloadSource {
    /// A put, or an upload on its way to the archive. Its header is new to the fleet, whatever its capture time says.
    Upload,
    Other,
}

enum LocalWrite {
    Update { deletions: Vec<AliasWord> },
    CopyPayloads { aliases: AliasSet, min_captured_at: Timestamp, completes_at: Option<Timestamp> },
    CopyTiles { tiles: Vec<Tile>, omission_count: u64 },
}

/// What the links must react to.
#[derive(Default)]
pub struct TableChange {
    pub arrivals: Vec<(BlockKey, Segment)>,
    pub has_deletions: bool,
}

pub struct HeaderTable {
    index: HeaderIndex,
    claims: Claims,
    scope: Scope,
    capacity_bytes: u64,
    /// The latest date that the last trim deleted for lack of space. Requests exclude older headers.
    evicted_until: ByPriority<Option<Timestamp>>,
    /// Held payloads whose headers the table may lack.
    uncopied: AliasSet,
    uncopied_uploads: AliasSet,
    uncopied_tiles: BTreeSet<Tile>,
    /// The last time at which no copy of a payload's header was outstanding.
    copied_at: Option<Timestamp>,
    copied: EncodedAliasSet,
    has_copied_archive: bool,
    /// Counts a station's deletions and omissions, each of which voids the copies of tiles in progress.
    omission_count: u64,
    /// Removed from the index, and not yet part of a write.
    pending_deletions: Vec<AliasWord>,
    needs_update: bool,
    write_in_progress: Option<LocalWrite>,
    /// Whether the distinct kinds have changed since that write was issued.
    is_write_outdated: bool,
    failed_at: Option<Timestamp>,
    expiry_timer: Timer,
}

impl HeaderTable {
    /// `archived` is what a station holds. Other roles pass an empty set, and call [`Self::add_payload`] for each item.
    pub fn new(
        node: NodeId,
        role: Role,
        capacity_bytes: u64,
        rules: &HeaderRules,
        restored: RestoredHeaders,
        archived: &AliasSet,
    ) -> Self {
        let mut state = StoredState::decode(restored.state).unwrap_or_default();
        if state.distinct_kinds != rules.distinct_kinds() {
            state = StoredState { omitted_until: state.omitted_until, ..StoredState::default() };
        }
        let mut index = HeaderIndex::default();
        index.insert_entries(&restored.entries, |captured_at| captured_at);
        index.restore_redundant(&state.known.to_set().unwrap_or_default());
        let claims = match role {
            Role::Station => Claims::Station(StationClaims::new(node, state.omitted_until)),
            Role::Satellite => Claims::Satellite(None),
            Role::Robot => Claims::Robot(RobotMarks::new(restored.marks.marks)),
        };
        Self {
            index,
            claims,
            // Until a robot's interest is set, no zone counts as unrequested, so that nothing expires.
            scope: Scope::default(),
            capacity_bytes,
            evicted_until: ByPriority::default(),
            uncopied: archived.difference(&state.copied.to_set().unwrap_or_default()),
            uncopied_uploads: AliasSet::new(),
            uncopied_tiles: BTreeSet::new(),
            copied_at: None,
            copied: state.copied,
            has_copied_archive: state.has_copied_archive,
            omission_count: 0,
            pending_deletions: Vec::new(),
            needs_update: false,
            write_in_progress: None,
            is_write_outdated: false,
            failed_at: None,
            expiry_timer: Timer::default(),
        }
    }

    pub fn index(&self) -> &HeaderIndex {
        &self.index
    }

    pub fn claims(&self) -> &Claims {
        &self.claims
    }

    pub fn scope(&self) -> &Scope {
        &self.scope
    }

    pub fn evicted_until(&self) -> &ByPriority<Option<Timestamp>> {
        &self.evicted_until
    }

    pub fn get_free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.index.allocated_bytes())
    }

    pub fn set_scope(&mut self, scope: Scope) {
        if scope.declared_zones() != self.scope.declared_zones() {
            self.evicted_until.declared = None;
        }
        self.scope = scope;
    }

    pub fn set_catching_up(&mut self, is_catching_up: bool, now: Timestamp) {
        if let Claims::Station(claims) = &mut self.claims {
            claims.set_catching_up(is_catching_up, now);
        }
    }

    /// Forgets which aliases are redundant, after the distinct kinds have changed. `held` is the node's payloads.
    pub fn reset_kinds(&mut self, held: &AliasSet) {
        self.index.restore_redundant(&AliasSet::new());
        self.uncopied.insert_all(held);
        self.copied = EncodedAliasSet::default();
        self.copied_at = None;
        self.has_copied_archive = false;
        self.is_write_outdated = true;
        if let Claims::Station(claims) = &mut self.claims {
            claims.clear_history();
        }
    }

    pub fn insert_redundant(&mut self, word: AliasWord) {
        self.index.insert_redundant(word);
    }

    /// As [`Self::insert_redundant`], but only beside a header, so that the index stays within its capacity.
    pub fn extend_redundant(&mut self, word: AliasWord) {
        if self.index.get_block(BlockKey::from_word(word)).is_some() {
            self.index.insert_redundant(word);
        }
    }

    /// Schedules a copy of the header of a whole payload of a distinct kind, so that it outlives the payload.
    pub fn add_payload(&mut self, item: &Item, source: PayloadSource, rules: &HeaderRules, now: Timestamp) {
        if self.index.contains(item.alias) {
            return;
        }
        if source == PayloadSource::Upload {
            self.uncopied_uploads.insert(item.alias);
        } else if item.captured_at >= rules.get_retention_start(now) {
            self.uncopied.insert(item.alias);
        } else {
            self.record_omission(item.captured_at);
        }
    }

    fn record_omission(&mut self, captured_at: Timestamp) {
        if let Claims::Station(claims) = &mut self.claims {
            claims.record_omission(captured_at);
            self.omission_count += 1;
        }
    }

    /// Schedules copies of all archived headers that touch `tiles`, on a station whose table lacks some.
    pub fn request_history(&mut self, tiles: &[Tile]) {
        if let Claims::Station(claims) = &self.claims {
            self.uncopied_tiles.extend(tiles.iter().filter(|tile| !claims.has_history(**tile)));
        }
    }

    pub fn is_idle(&self) -> bool {
        self.write_in_progress.is_none()
    }

    /// Schedules a write of the state: the redundant aliases, and on a station which of `held` need no copy after a
    /// restart. The table must be idle.
    pub fn write_checkpoint(&mut self, held: &AliasSet) {
        if matches!(self.claims, Claims::Station(_)) {
            self.copied = held.difference(&self.uncopied).difference(&self.uncopied_uploads).to_encoded();
            self.has_copied_archive |= !self.has_uncopied_payloads();
            self.needs_update |= !held.is_empty();
        }
        self.needs_update |= self.index.allocated_bytes() > 0;
    }

    /// Notes that the archive also has payloads that no set passed to this table has listed. Unless they were copied
    /// while they were listed, claims cover only what is captured from `now` on.
    pub fn record_unlisted_payloads(&mut self, now: Timestamp) {
        if !self.has_copied_archive {
            self.record_omission(now);
        }
    }

    /// Applies a claim whose batches are all stored. `sender_role` is that of the peer that made or repeated it.
    pub fn accept_claim(&mut self, claim: HeaderClaim, sender_role: Role) {
        match &mut self.claims {
            Claims::Satellite(own) => {
                if sender_role == Role::Station || own.as_ref().is_none_or(|own| own.through < claim.through) {
                    *own = Some(claim);
                }
            }
            Claims::Robot(marks) => {
                marks.add_claim(claim, &self.scope);
                self.needs_update = true;
            }
            Claims::Station(_) => {}
        }
    }

    /// Returns the claim that this node makes or repeats. A station's covers those of `history_tiles` that it has copied.
    pub fn build_claim(&self, rules: &HeaderRules, history_tiles: &[Tile], now: Timestamp) -> Option<HeaderClaim> {
        match &self.claims {
            Claims::Station(claims) => {
                let copied_at = if self.has_uncopied_payloads() { self.copied_at?.min(now) } else { now };
                claims.build_claim(rules.distinct_kinds(), history_tiles, copied_at)
            }
            Claims::Satellite(claim) => claim.clone(),
            Claims::Robot(_) => None,
        }
    }

    fn has_uncopied_payloads(&self) -> bool {
        !self.uncopied.is_empty()
            || !self.uncopied_uploads.is_empty()
            || matches!(self.write_in_progress, Some(LocalWrite::CopyPayloads { .. }))
    }

    /// Adds headers that the store has written, and trims the table if it is then nearly full.
    pub fn insert_entries(&mut self, entries: &[HeaderEntry], rules: &HeaderRules, now: Timestamp) -> TableChange {
        // A header that is already past its retention was requested as history, and is kept as if it were new.
        let retention_start = rules.get_retention_start(now);
        let get_retained_from = |captured_at| if captured_at < retention_start { now } else { captured_at };
        let arrivals = self.index.insert_entries(entries, get_retained_from);
        TableChange { arrivals, has_deletions: self.trim_if_full() }
    }

    pub fn set_capacity(&mut self, capacity_bytes: u64) -> TableChange {
        self.capacity_bytes = capacity_bytes;
        TableChange { arrivals: Vec::new(), has_deletions: self.trim_if_full() }
    }

    /// Returns whether it has deleted headers. The last eighth of the capacity is for the batches being written.
    fn trim_if_full(&mut self) -> bool {
        let is_full = self.index.allocated_bytes() > self.capacity_bytes / 8 * 7;
        if is_full {
            self.trim_to_capacity();
        } else if self.index.allocated_bytes() < self.capacity_bytes / 2 {
            self.evicted_until = ByPriority::default();
        }
        is_full
    }

    fn get_block_priority(&self, block: &Block) -> Priority {
        let priorities = block.segments().iter().map(|segment| self.scope.get_priority(segment.zone));
        priorities.max().unwrap_or(Priority::Unrequested)
    }

    /// Deletes the blocks of the lowest priority, oldest first, until a quarter of the capacity is free.
    fn trim_to_capacity(&mut self) {
        let mut blocks: Vec<_> = self.index.iter_blocks().collect();
        blocks.sort_by_cached_key(|(_, block)| (self.get_block_priority(block), block.retained_from()));
        let mut excess_bytes = self.index.allocated_bytes().saturating_sub(self.capacity_bytes / 4 * 3);
        let mut evicted_until = ByPriority::<Option<Timestamp>>::default();
        let mut words = Vec::new();
        for (key, block) in blocks {
            if excess_bytes == 0 {
                break;
            }
            excess_bytes = excess_bytes.saturating_sub(block.get_allocated_bytes());
            words.push(key.to_word(block.held_bits()));
            for segment in block.segments() {
                if let Some(until) = evicted_until.get_mut(self.scope.get_priority(segment.zone)) {
                    *until = Some(segment.captured_at).max(*until);
                }
            }
        }
        evicted_until.speculative = evicted_until.speculative.max(evicted_until.declared);
        self.evicted_until = evicted_until;
        self.delete_words(words);
    }

    /// Every 12 hours, deletes the blocks that are past their retention. A robot keeps those in its scope.
    pub fn remove_expired(&mut self, rules: &HeaderRules, now: Timestamp) -> TableChange {
        if !self.expiry_timer.poll(now, EXPIRY_PERIOD_MS) {
            return TableChange::default();
        }
        // A clock that runs ahead expires nothing, because age is counted up to the newest header at most.
        let newest = self.index.iter_blocks().map(|(_, block)| block.retained_from()).max();
        let retention_start = rules.get_retention_start(newest.unwrap_or(now).min(now));
        let is_robot = matches!(self.claims, Claims::Robot(_));
        let is_expired = |block: &Block| {
            (block.retained_from() < retention_start || block.held_bits() == 0)
                && !(is_robot && self.get_block_priority(block) != Priority::Unrequested)
        };
        let expired = self.index.iter_blocks().filter(|(_, block)| is_expired(block));
        let words = expired.map(|(key, block)| key.to_word(block.held_bits())).collect();
        TableChange { arrivals: Vec::new(), has_deletions: self.delete_words(words) }
    }

    /// Returns whether `words` had any header.
    fn delete_words(&mut self, mut words: Vec<AliasWord>) -> bool {
        let has_deletions = self.remove_from_index(&words);
        words.retain(|word| word.bits != 0);
        self.pending_deletions.append(&mut words);
        self.needs_update |= has_deletions;
        has_deletions
    }

    /// Returns whether the index had any header in `words`.
    fn remove_from_index(&mut self, words: &[AliasWord]) -> bool {
        let removed = self.index.remove_words(words);
        for segment in &removed {
            self.claims.record_deletion(segment, &self.scope);
        }
        self.omission_count += removed.len() as u64;
        !removed.is_empty()
    }

    /// Returns the next write, unless one is in progress. Copies of payloads' headers wait for `may_copy`, so that a
    /// robot without a link does not commit twice for each put.
    pub fn start_write(
        &mut self,
        rules: &HeaderRules,
        may_copy: bool,
        now: Timestamp,
    ) -> Option<(HeaderWrite, TableChange)> {
        if self.write_in_progress.is_some() || self.failed_at.is_some_and(|time| !has_elapsed(now, time, RETRY_MS)) {
            return None;
        }
        self.is_write_outdated = false;
        let mut change = TableChange::default();
        let (local, write) = if std::mem::take(&mut self.needs_update) {
            // A peer may have sent some of them again since they left the index.
            let deletions = std::mem::take(&mut self.pending_deletions);
            change.has_deletions = self.remove_from_index(&deletions);
            (LocalWrite::Update { deletions: deletions.clone() }, self.build_update(deletions, rules))
        } else if may_copy && self.has_uncopied_payloads() {
            self.start_payload_copy(rules, now)
        } else if !self.uncopied_tiles.is_empty() {
            let tiles: Vec<_> = std::iter::from_fn(|| self.uncopied_tiles.pop_first()).take(COPY_TILE_COUNT).collect();
            let local = LocalWrite::CopyTiles { tiles: tiles.clone(), omission_count: self.omission_count };
            (local, HeaderWrite::CopyTiles { tiles })
        } else {
            return None;
        };
        self.write_in_progress = Some(local);
        Some((write, change))
    }

    fn build_update(&self, deletions: Vec<AliasWord>, rules: &HeaderRules) -> HeaderWrite {
        let mut marks = CompletenessMarks::default();
        let mut state = StoredState {
            distinct_kinds: rules.distinct_kinds(),
            known: self.index.collect_known().to_encoded(),
            copied: self.copied.clone(),
            omitted_until: None,
            has_copied_archive: self.has_copied_archive,
        };
        match &self.claims {
            Claims::Station(claims) => state.omitted_until = claims.omitted_until(),
            Claims::Robot(robot) => marks.marks = robot.marks().to_vec(),
            Claims::Satellite(_) => {}
        }
        HeaderWrite::Update { deletions, marks, state: state.encode_to_vec().into() }
    }

    fn start_payload_copy(&mut self, rules: &HeaderRules, now: Timestamp) -> (LocalWrite, HeaderWrite) {
        let (source, min_captured_at) = if self.uncopied_uploads.is_empty() {
            (&mut self.uncopied, rules.get_retention_start(now))
        } else {
            (&mut self.uncopied_uploads, Timestamp::MIN)
        };
        let aliases: AliasSet = source.iter().take(COPY_ALIAS_COUNT).collect();
        source.remove_all(&aliases);
        let completes_at = (!self.has_uncopied_payloads()).then_some(now);
        let write = HeaderWrite::CopyPayloads { aliases: aliases.clone(), min_captured_at };
        (LocalWrite::CopyPayloads { aliases, min_captured_at, completes_at }, write)
    }

    /// Takes the result of the write in progress: `None` if it failed.
    pub fn finish_write(&mut self, result: Option<WrittenHeaders>, rules: &HeaderRules, now: Timestamp) -> TableChange {
        let Some(local) = self.write_in_progress.take() else { return TableChange::default() };
        self.failed_at = result.is_none().then_some(now);
        let Some(written) = result else {
            match local {
                LocalWrite::Update { deletions } => {
                    self.pending_deletions.extend(deletions);
                    self.needs_update = true;
                }
                LocalWrite::CopyPayloads { aliases, .. } => self.uncopied.insert_all(&aliases),
                LocalWrite::CopyTiles { tiles, .. } => self.uncopied_tiles.extend(tiles),
            }
            return TableChange::default();
        };
        match local {
            // A batch that was written before this update may have brought deleted headers back into the index.
            LocalWrite::Update { deletions } => {
                return TableChange { arrivals: Vec::new(), has_deletions: self.remove_from_index(&deletions) };
            }
            _ if self.is_write_outdated => {}
            LocalWrite::CopyPayloads { min_captured_at, completes_at, .. } => {
                if written.omitted_count > 0 {
                    self.record_omission(min_captured_at);
                }
                self.copied_at = completes_at.or(self.copied_at);
                let change = self.insert_entries(&written.entries, rules, now);
                written.redundant.into_iter().for_each(|alias| self.extend_redundant(AliasWord::from_alias(alias)));
                return change;
            }
            LocalWrite::CopyTiles { tiles, omission_count } => {
                if let Claims::Station(claims) = &mut self.claims
                    && written.omitted_count == 0
                    && omission_count == self.omission_count
                {
                    claims.add_history(tiles, now);
                }
            }
        }
        self.insert_entries(&written.entries, rules, now)
    }
}
