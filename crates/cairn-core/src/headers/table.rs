//! The state machine's view of the store's table of headers: its index, its writes, and its bounds.
//!
//! Received batches are written as they arrive. All other writes run one at a time, in this order of urgency: deletions
//! with the marks and state that match them, copies of held payloads' headers, and copies of a tile's history.

use std::collections::BTreeSet;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, EncodedAliasSet};
use cairn_model::completeness::{CompletenessMarks, KindSince};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::grid::Tile;
use cairn_model::header_block::{BlockKey, HeaderBlock};
use cairn_model::header_message::{AliasWord, HeaderClaim};
use cairn_model::header_storage::{HeaderWrite, RestoredHeaders, WrittenHeaders};
use cairn_model::item::Item;
use cairn_model::value::KindSet;
use prost::Message as _;

use super::claims::{Claims, Omissions, RobotMarks, StationClaims};
use super::copies::{PayloadCopies, PayloadCopy, PayloadSource};
use super::eviction::{SourceLimits, select_victims};
use super::index::{HeaderIndex, IndexedBlock};
use super::queue::Arrival;
use super::rules::HeaderRules;
use super::scope::{Priority, Scope};
use crate::timer::{Timer, has_elapsed};

const COPY_TILE_COUNT: usize = 16;
/// The blocks that one write deletes. That takes the store about 0.1 s, during which it commits no payload.
const DELETION_BLOCK_COUNT: usize = 64;
const EXPIRY_PERIOD_MS: i64 = 12 * 3_600_000;
const RETRY_MS: i64 = 10_000;

/// The opaque state that the store keeps with the table.
#[derive(Clone, PartialEq, prost::Message)]
struct StoredState {
    /// `known`, `copied` and `copied_kinds` apply only under these kinds and `all_kinds`.
    #[prost(uint64, tag = "1")]
    distinct_kinds: u64,
    /// [`HeaderIndex::known`].
    #[prost(message, required, tag = "2")]
    known: EncodedAliasSet,
    #[prost(message, required, tag = "3")]
    copied: EncodedAliasSet,
    /// Release 0.2.0 wrote this for all kinds in place of `omissions`, and the next field in place of `copied_kinds`.
    #[prost(int64, optional, tag = "4")]
    omitted_until: Option<Timestamp>,
    #[prost(bool, tag = "5")]
    has_copied_distinct_kinds: bool,
    /// [`StationClaims::omissions`].
    #[prost(message, repeated, tag = "6")]
    omissions: Vec<KindSince>,
    #[prost(message, repeated, tag = "7")]
    skipped_until: Vec<KindSince>,
    #[prost(uint64, tag = "8")]
    all_kinds: u64,
    #[prost(uint64, tag = "9")]
    copied_kinds: u64,
    /// The retractions whose headers the table and the marks leave out.
    #[prost(fixed64, repeated, tag = "10")]
    retraction_hashes: Vec<u64>,
}

enum LocalWrite {
    Update { deletions: Vec<BlockKey> },
    CopyPayloads { copy: PayloadCopy, min_captured_at: Timestamp },
    CopyTiles { tiles: Vec<Tile>, omission_count: u64 },
    ListPayloads { min_captured_at: Timestamp },
}

/// What the links must react to.
#[derive(Default)]
pub struct TableChange {
    pub arrivals: Vec<Arrival>,
    /// What this node's requests have said no longer holds.
    pub invalidates_requests: bool,
}

impl TableChange {
    fn from_invalidation(invalidates_requests: bool) -> Self {
        Self { arrivals: Vec::new(), invalidates_requests }
    }
}

pub struct HeaderTable {
    index: HeaderIndex,
    claims: Claims,
    scope: Scope,
    capacity_bytes: u64,
    source_limits: SourceLimits,
    /// Covers every alias in [`IndexedBlock::skipped_bits`].
    skipped_until: Omissions,
    copies: PayloadCopies,
    uncopied_tiles: BTreeSet<Tile>,
    /// Removed from the index, and not yet part of a write.
    pending_deletions: Vec<BlockKey>,
    needs_update: bool,
    write_in_progress: Option<LocalWrite>,
    /// Whether the copies have been restarted since that write was issued.
    is_write_outdated: bool,
    failed_at: Option<Timestamp>,
    expiry_timer: Timer,
}

fn has_undone_retraction(previous_hashes: &[u64], rules: &HeaderRules) -> bool {
    previous_hashes.iter().any(|hash| rules.retraction_hashes().binary_search(hash).is_err())
}

fn is_retracted(key: BlockKey, block: &HeaderBlock, rules: &HeaderRules) -> bool {
    rules.is_retracted(key.stream.source(), block.earliest_at, block.latest_at)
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
        let mut omissions = Omissions::from_encoded(&state.omissions);
        state.omitted_until.inspect(|time| omissions.record_omission(rules.get_all_kinds(), *time));
        let mut claims = match role {
            Role::Station => Claims::Station(StationClaims::new(node, omissions)),
            Role::Satellite => Claims::Satellite(None),
            Role::Robot => Claims::Robot(RobotMarks::new(restored.marks.marks)),
        };
        let is_undone = has_undone_retraction(&state.retraction_hashes, rules);
        if is_undone {
            claims.clear();
        }
        if is_undone || state.distinct_kinds != rules.distinct_kinds().0 {
            state = StoredState::default();
        } else if state.all_kinds != rules.get_all_kinds().0 {
            let copied_kinds = if state.has_copied_distinct_kinds { state.distinct_kinds } else { state.copied_kinds };
            state = StoredState { copied_kinds, ..StoredState::default() };
        }
        let known = state.known.to_set().unwrap_or_default();
        let mut index = HeaderIndex::new(rules.distinct_kinds());
        for (key, block) in restored.blocks {
            let (skipped_bits, retained_from) =
                (known.get_word(key.stream, key.index) & !block.get_member_bits(), block.latest_at);
            index.insert_block(key, Arc::new(block), retained_from);
            if skipped_bits != 0 {
                index.insert_skipped(key.to_word(skipped_bits));
            }
        }
        let mut table = Self {
            index,
            claims,
            // Until a robot's interest is set, no zone counts as unrequested, so that nothing expires.
            scope: Scope::default(),
            capacity_bytes,
            source_limits: SourceLimits::new(),
            skipped_until: Omissions::from_encoded(&state.skipped_until),
            copies: PayloadCopies::new(archived, state.copied, KindSet(state.copied_kinds)),
            uncopied_tiles: BTreeSet::new(),
            pending_deletions: Vec::new(),
            needs_update: is_undone,
            write_in_progress: None,
            is_write_outdated: false,
            failed_at: None,
            expiry_timer: Timer::default(),
        };
        table.delete_retracted(rules);
        table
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

    pub fn source_limits(&self) -> &SourceLimits {
        &self.source_limits
    }

    pub fn copies(&self) -> &PayloadCopies {
        &self.copies
    }

    pub fn get_free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.index.allocated_bytes())
    }

    pub fn set_scope(&mut self, scope: Scope) {
        if scope.declared_zones() != self.scope.declared_zones() {
            self.source_limits.values_mut().for_each(|limit| limit.declared = None);
        }
        self.scope = scope;
    }

    pub fn set_catching_up(&mut self, is_catching_up: bool, now: Timestamp) {
        if let Claims::Station(claims) = &mut self.claims {
            claims.set_catching_up(is_catching_up, now);
        }
    }

    /// Follows a new manifest, whose `rules` replace `previous`. `held` is the node's payloads. Returns whether their
    /// headers are copied again.
    pub fn apply_rules(&mut self, previous: &HeaderRules, rules: &HeaderRules, held: &AliasSet) -> bool {
        let is_undone = has_undone_retraction(previous.retraction_hashes(), rules);
        if is_undone {
            self.claims.clear();
        }
        let has_new_kinds =
            (previous.distinct_kinds(), previous.get_all_kinds()) != (rules.distinct_kinds(), rules.get_all_kinds());
        if is_undone || has_new_kinds {
            self.clear_skipped(rules);
            self.copies.restart_copies(held);
            (self.is_write_outdated, self.needs_update) = (true, true);
            if let Claims::Station(claims) = &mut self.claims {
                claims.clear_history();
            }
        }
        self.delete_retracted(rules);
        is_undone || has_new_kinds
    }

    /// Deletes the blocks that lie in a retracted period, and asks again for what they have displaced.
    fn delete_retracted(&mut self, rules: &HeaderRules) {
        let retracted = self.index.iter_blocks().filter(|(key, block)| is_retracted(*key, &block.content, rules));
        let keys: Vec<_> = retracted.map(|(key, _)| key).collect();
        if !keys.is_empty() {
            self.source_limits.clear();
            self.delete_blocks(keys, rules);
        }
    }

    /// Leaves `words` out of later requests, unless this node would still take some of them by its own clock.
    pub fn insert_skipped(&mut self, words: &[AliasWord], until: &Omissions, rules: &HeaderRules, now: Timestamp) {
        if !words.is_empty() && !until.exceeds_limits(rules.distinct_kinds(), &rules.list_speculation_starts(now)) {
            words.iter().for_each(|word| self.index.insert_skipped(*word));
            self.skipped_until.insert_all(until);
        }
    }

    fn clear_skipped(&mut self, rules: &HeaderRules) {
        self.index.reset_known(rules.distinct_kinds());
        self.skipped_until = Omissions::default();
    }

    /// Schedules a copy of the header or the summary of a whole payload.
    pub fn add_payload(&mut self, item: &Item, source: PayloadSource, rules: &HeaderRules, now: Timestamp) {
        let origin = item.alias.stream.source();
        if self.index.contains(item.alias) || rules.is_retracted(origin, item.captured_at, item.captured_at) {
            return;
        }
        if source == PayloadSource::Upload || item.captured_at >= rules.get_retention_start(now) {
            self.copies.add_payload(item.alias, source);
        } else if let Claims::Station(claims) = &mut self.claims {
            // An origin with a slow clock sends old captures all the time. They must not void any area's history.
            let is_copied = |tile| {
                claims.has_history(tile)
                    || matches!(&self.write_in_progress, Some(LocalWrite::CopyTiles { tiles, .. }) if tiles.contains(&tile))
            };
            if item.is_correction || item.cells.iter_tiles().any(|(tile, _)| is_copied(tile)) {
                self.copies.add_payload(item.alias, PayloadSource::Upload);
            } else {
                // The item may date from before a manifest that has added its kind.
                let kinds = item.kind.map_or(rules.get_all_kinds(), |kind| KindSet::from_iter([kind]));
                claims.record_distant_omission(kinds, item.captured_at);
            }
        }
    }

    /// Schedules a copy of the header of a payload within the retention, unless its group arrives in time. A copy would
    /// travel on with the signature of its envelope, in place of that of its group.
    pub fn postpone_copy(&mut self, alias: Alias, source: PayloadSource, now: Timestamp) {
        if !self.index.contains(alias) {
            self.copies.postpone_payload(alias, source, now);
        }
    }

    pub fn review_postponed(&mut self, now: Timestamp) {
        self.copies.review_postponed(|alias| self.index.contains(alias), now);
    }

    fn record_omission(&mut self, kinds: KindSet, captured_at: Timestamp) {
        if let Claims::Station(claims) = &mut self.claims
            && kinds.0 != 0
        {
            claims.record_omission(kinds, captured_at);
        }
    }

    /// Schedules copies of all archived headers that touch `tiles`, on a station.
    pub fn request_history(&mut self, tiles: &[Tile]) {
        if let Claims::Station(claims) = &self.claims {
            self.uncopied_tiles.extend(tiles.iter().filter(|tile| !claims.has_history(**tile)));
        }
    }

    pub fn is_idle(&self) -> bool {
        self.write_in_progress.is_none()
    }

    /// Schedules a write of the state: the skipped aliases, and on a station which of `held` need no copy after a
    /// restart. The table must be idle.
    pub fn write_checkpoint(&mut self, held: &AliasSet, rules: &HeaderRules) {
        if matches!(self.claims, Claims::Station(_)) {
            self.copies.record_checkpoint(held, rules.get_all_kinds());
            self.needs_update |= !held.is_empty();
        }
        self.needs_update |= !self.skipped_until.is_empty();
    }

    /// Notes that the archive also has payloads that no set passed to this table has listed. Unless they were copied
    /// while they were listed, the store lists the recent ones, and they are copied too.
    pub fn record_unlisted_payloads(&mut self, rules: &HeaderRules) {
        self.copies.request_listing(rules.get_all_kinds());
    }

    /// Applies a claim whose batches are all stored. `scope` is that of the request, and `sender_role` that of the peer
    /// which made or repeated the claim.
    pub fn accept_claim(
        &mut self,
        mut claim: HeaderClaim,
        scope: &Scope,
        sender_role: Role,
        rules: &HeaderRules,
        now: Timestamp,
    ) {
        // The sender took the skipped aliases for held. A request lists none of them in a declared zone.
        self.skipped_until.raise_since(&mut claim.kinds);
        for kinds in [&mut claim.kinds, &mut claim.declared_kinds] {
            kinds.retain(|entry| rules.get_all_kinds().contains_index(entry.kind as usize));
        }
        match &mut self.claims {
            Claims::Satellite(own) if sender_role != Role::Robot => {
                let is_replaced = |own: &HeaderClaim| own.through < claim.through || own.through > now;
                if sender_role == Role::Station || own.as_ref().is_none_or(is_replaced) {
                    *own = Some(claim);
                }
            }
            Claims::Robot(marks) => {
                marks.remove_postdated(now);
                marks.add_claim(claim, scope, rules.get_summary_kinds());
                self.needs_update = true;
            }
            Claims::Satellite(_) | Claims::Station(_) => {}
        }
    }

    /// Returns the claim that this node makes or repeats. A station's covers those of `history_tiles` that it has copied.
    pub fn build_claim(&self, rules: &HeaderRules, history_tiles: &[Tile], now: Timestamp) -> Option<HeaderClaim> {
        match &self.claims {
            Claims::Station(claims) => {
                claims.build_claim(rules.get_all_kinds(), history_tiles, self.copies.get_completed_at(now)?)
            }
            Claims::Satellite(claim) => claim.clone(),
            Claims::Robot(marks) => marks.build_claim(),
        }
    }

    /// Takes blocks that the store has written, and trims the table if it is then nearly full.
    pub fn insert_blocks(
        &mut self,
        blocks: Vec<(BlockKey, Arc<HeaderBlock>)>,
        rules: &HeaderRules,
        now: Timestamp,
    ) -> TableChange {
        let (mut arrivals, mut retracted) = (Vec::new(), Vec::new());
        for (key, block) in blocks {
            if is_retracted(key, &block, rules) {
                retracted.push(key);
                continue;
            }
            // A block that is already past its retention was requested as history, and is kept as if it were new.
            let retained_from = if block.latest_at < rules.get_retention_start(now) { now } else { block.latest_at };
            let new_bits = self.index.insert_block(key, block, retained_from);
            if let Some(block) = self.index.get_block(key).filter(|_| new_bits != 0) {
                arrivals.push(Arrival::new(key.to_word(new_bits), &block.content));
            }
        }
        self.delete_blocks(retracted, rules);
        TableChange { arrivals, invalidates_requests: self.trim_if_full(rules) }
    }

    pub fn set_capacity(&mut self, capacity_bytes: u64, rules: &HeaderRules) -> TableChange {
        self.capacity_bytes = capacity_bytes;
        TableChange::from_invalidation(self.trim_if_full(rules))
    }

    /// Frees a quarter of the capacity once less than an eighth is left for the batches being written. Returns whether
    /// it has deleted headers.
    fn trim_if_full(&mut self, rules: &HeaderRules) -> bool {
        let allocated_bytes = self.index.allocated_bytes();
        if allocated_bytes > self.capacity_bytes / 8 * 7 {
            let excess_bytes = allocated_bytes - self.capacity_bytes / 8 * 6;
            let victims = select_victims(&self.index, &self.scope, excess_bytes, &mut self.source_limits);
            return self.delete_blocks(victims, rules);
        }
        if allocated_bytes < self.capacity_bytes / 2 {
            self.source_limits.clear();
        }
        false
    }

    /// Every 12 hours, deletes the blocks that are past their retention. A robot keeps those in its scope.
    pub fn remove_expired(&mut self, rules: &HeaderRules, now: Timestamp) -> TableChange {
        // The clock has stepped back, or a manifest has raised a kind's `max_age_s`.
        if !self.skipped_until.is_empty()
            && self.skipped_until.exceeds_limits(rules.distinct_kinds(), &rules.list_speculation_starts(now))
        {
            self.clear_skipped(rules);
            return TableChange::from_invalidation(true);
        }
        if !self.expiry_timer.poll(now, EXPIRY_PERIOD_MS) {
            return TableChange::default();
        }
        // A clock that runs ahead expires nothing, because age is counted up to the newest header at most.
        let newest = self.index.iter_blocks().map(|(_, block)| block.retained_from).max();
        let retention_start = rules.get_retention_start(newest.unwrap_or(now).min(now));
        let is_robot = matches!(self.claims, Claims::Robot(_));
        let is_expired = |block: &IndexedBlock| {
            block.retained_from < retention_start
                && !(is_robot && self.scope.get_block_priority(&block.content) != Priority::Unrequested)
        };
        let keys = self.index.iter_blocks().filter(|(_, block)| is_expired(block)).map(|(key, _)| key).collect();
        TableChange::from_invalidation(self.delete_blocks(keys, rules))
    }

    /// Returns the result of [`Self::remove_from_index`].
    fn delete_blocks(&mut self, mut keys: Vec<BlockKey>, rules: &HeaderRules) -> bool {
        let has_deletions = self.remove_from_index(&keys, rules);
        self.needs_update |= !keys.is_empty();
        self.pending_deletions.append(&mut keys);
        has_deletions
    }

    /// Returns whether the index had any of the blocks, other than retracted ones, which no claim covers.
    fn remove_from_index(&mut self, keys: &[BlockKey], rules: &HeaderRules) -> bool {
        let mut has_deletions = false;
        for key in keys {
            if let Some(block) = self.index.remove_block(*key).filter(|block| !is_retracted(*key, block, rules)) {
                self.claims.record_deletion(&block, &self.scope);
                has_deletions = true;
            }
        }
        has_deletions
    }

    /// Returns the next write, unless one is in progress. Copies of payloads' headers wait for `may_copy`.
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
            let deletions =
                self.pending_deletions.split_off(self.pending_deletions.len().saturating_sub(DELETION_BLOCK_COUNT));
            self.needs_update = !self.pending_deletions.is_empty();
            change.invalidates_requests = self.remove_from_index(&deletions, rules);
            (LocalWrite::Update { deletions: deletions.clone() }, self.build_update(deletions, rules))
        } else if self.copies.needs_listing() {
            let min_captured_at = rules.get_retention_start(now);
            (LocalWrite::ListPayloads { min_captured_at }, HeaderWrite::ListPayloads { min_captured_at })
        } else if may_copy && self.copies.has_waiting() {
            let copy = self.copies.start_copy(now);
            let is_upload = copy.source == PayloadSource::Upload;
            let min_captured_at = if is_upload { Timestamp::MIN } else { rules.get_retention_start(now) };
            let write = HeaderWrite::CopyPayloads { aliases: copy.aliases.clone(), min_captured_at };
            (LocalWrite::CopyPayloads { copy, min_captured_at }, write)
        } else if let Claims::Station(claims) = &self.claims
            && !self.uncopied_tiles.is_empty()
        {
            let tiles: Vec<_> = std::iter::from_fn(|| self.uncopied_tiles.pop_first()).take(COPY_TILE_COUNT).collect();
            let local = LocalWrite::CopyTiles { tiles: tiles.clone(), omission_count: claims.omission_count() };
            (local, HeaderWrite::CopyTiles { tiles })
        } else {
            return None;
        };
        self.write_in_progress = Some(local);
        Some((write, change))
    }

    fn build_update(&self, deletions: Vec<BlockKey>, rules: &HeaderRules) -> HeaderWrite {
        let mut marks = CompletenessMarks::default();
        let mut state = StoredState {
            distinct_kinds: rules.distinct_kinds().0,
            all_kinds: rules.get_all_kinds().0,
            copied: self.copies.copied().clone(),
            copied_kinds: self.copies.copied_kinds().0,
            retraction_hashes: rules.retraction_hashes().to_vec(),
            ..StoredState::default()
        };
        if !self.skipped_until.is_empty() {
            (state.known, state.skipped_until) = (self.index.known().to_encoded(), self.skipped_until.to_encoded());
        }
        match &self.claims {
            Claims::Station(claims) => state.omissions = claims.omissions().to_encoded(),
            Claims::Robot(robot) => marks.marks = robot.marks().to_vec(),
            Claims::Satellite(_) => {}
        }
        HeaderWrite::Update { deletions, marks, state: state.encode_to_vec().into() }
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
                LocalWrite::CopyPayloads { copy, .. } => self.copies.finish_copy(copy, false),
                LocalWrite::CopyTiles { tiles, .. } => self.uncopied_tiles.extend(tiles),
                LocalWrite::ListPayloads { .. } => {}
            }
            return TableChange::default();
        };
        match local {
            // A batch that was written before this update may have brought deleted blocks back into the index.
            LocalWrite::Update { deletions } => {
                return TableChange::from_invalidation(self.remove_from_index(&deletions, rules));
            }
            LocalWrite::CopyPayloads { copy, min_captured_at } => {
                self.record_omission(KindSet(written.omitted_kinds), min_captured_at);
                self.copies.finish_copy(copy, !self.is_write_outdated);
            }
            LocalWrite::ListPayloads { min_captured_at } => {
                self.record_omission(KindSet(rules.get_all_kinds().0 & !self.copies.copied_kinds().0), min_captured_at);
                self.copies.finish_listing(&written.listed, !self.is_write_outdated);
            }
            LocalWrite::CopyTiles { tiles, omission_count } => {
                if let Claims::Station(claims) = &mut self.claims
                    && written.omitted_kinds == 0
                    && omission_count == claims.omission_count()
                {
                    claims.add_history(tiles, now);
                }
            }
        }
        self.insert_blocks(written.blocks, rules, now)
    }
}
