//! The state machine's view of the store's table of headers: its index, its writes, and its bounds.
//!
//! Received batches are written as they arrive. All other writes run one at a time, in this order of urgency: a lookup
//! of lost payloads, a check of pending headers, deletions with the marks and state that match them, copies of held payloads' headers, copies of a tile's history, and a write
//! of the state that only dates a station's claims. The last two take turns. Copies for other stations follow them.

mod losses;
mod removal;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, EncodedAliasSet};
use cairn_model::clock::{CLOCK_TOLERANCE_MS, has_stepped, is_plausible_time};
use cairn_model::completeness::{
    ClaimBounds, CompletenessMarks, KindSince, PendingHeaders, STORED_MARKS_VERSION, find_renumbered_kinds,
    has_undone_retraction,
};
use cairn_model::fleet::{Fleet, NodeId, Role};
use cairn_model::gap::insert_gap;
use cairn_model::grid::Tile;
use cairn_model::header_block::{BlockKey, HeaderBlock};
use cairn_model::header_message::{HeaderBatch, HeaderClaim};
use cairn_model::header_storage::{HeaderWrite, RestoredHeaders, WrittenHeaders};
use cairn_model::item::Item;
use cairn_model::value::KindSet;
use cairn_model::zone::Zone;
use prost::Message as _;

use super::claims::{Claims, Omissions, RobotMarks, StationClaims, remove_summary_kinds, should_replace_claim};
use super::comparison::Comparison;
use super::copies::{PayloadCopies, PayloadCopy, PayloadSource};
use super::deleted::{DeletedHeaders, StoredDeletions};
use super::eviction::{EvictionView, SourceLimits};
use super::history::ListedHoldings;
use super::index::{HeaderIndex, IndexedBlock};
use super::obsolete::{Pruning, iter_obsolete_gaps};
use super::pending::{PendingCheck, PendingList};
use super::queue::Arrival;
use super::retracted::{RetractedHeaders, StoredExemptions};
use super::rules::HeaderRules;
use super::scope::Scope;
use super::trimmed::TrimmedAliases;
use crate::timer::{Timer, has_elapsed};

const COPY_TILE_COUNT: usize = 16;
/// The blocks that one write deletes. That takes the store about 0.1 s, during which it commits no payload.
const DELETION_BLOCK_COUNT: usize = 64;
const RETRY_MS: i64 = 10_000;
/// A station with gaps looks for their payloads this often.
const GAP_CHECK_PERIOD_MS: i64 = 30_000;

/// The opaque state that the store keeps with the table. Tags 4 and 5 are reserved.
#[derive(Clone, PartialEq, prost::Message)]
struct StoredState {
    /// `known`, `copied` and `copied_kinds` apply only under these kinds and `all_kinds`.
    #[prost(uint64, tag = "1")]
    distinct_kinds: u64,
    /// [`HeaderIndex::known`].
    #[prost(message, required, tag = "2")]
    known: EncodedAliasSet,
    /// [`PayloadCopies::copied`].
    #[prost(bytes = "bytes", tag = "3")]
    copied: Bytes,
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
    /// [`HeaderTable::clock_read_at`].
    #[prost(sfixed64, optional, tag = "11")]
    clock_read_at: Option<Timestamp>,
    /// Makes each state differ from the last, because a store may skip the disk for a value that it has.
    #[prost(sfixed64, tag = "12")]
    written_at: Timestamp,
    /// [`PendingList::to_encoded`]. It applies under any manifest.
    #[prost(message, repeated, tag = "13")]
    pending: Vec<PendingHeaders>,
    /// [`RetractedHeaders::to_stored`]. It applies under any manifest.
    #[prost(message, optional, tag = "20")]
    exemptions: Option<StoredExemptions>,
    /// See [`Claims::Satellite`].
    #[prost(message, optional, tag = "14")]
    repeated_claim: Option<HeaderClaim>,
    #[prost(uint64, tag = "15")]
    repeated_summary_kinds: u64,
    /// [`Comparison::deleted_summaries`].
    #[prost(message, optional, tag = "16")]
    deleted_summaries: Option<EncodedAliasSet>,
    /// [`HeaderIndex::collect_settled`], if there is an `obsolete_until`. `known` then has the obsolete aliases too.
    #[prost(message, optional, tag = "30")]
    settled: Option<EncodedAliasSet>,
    #[prost(message, repeated, tag = "31")]
    obsolete_until: Vec<KindSince>,
    /// [`DeletedHeaders::to_stored`]. It applies under any manifest.
    #[prost(message, optional, tag = "32")]
    deletions: Option<StoredDeletions>,
}

enum LocalWrite {
    Update { deletions: Vec<BlockKey>, pruning: Pruning, copied: Bytes },
    CopyPayloads { copy: PayloadCopy },
    CopyTiles { tiles: Vec<Tile>, omission_count: u64 },
    CopyRequested { aliases: AliasSet },
    ListPayloads,
    ListHeld { retention_start: Timestamp },
    CheckPending { check: PendingCheck },
    LocateLosses { aliases: AliasSet },
}

/// What the links must react to.
#[derive(Default)]
pub struct TableChange {
    pub arrivals: Vec<Arrival>,
    /// What this node's requests have said no longer holds.
    pub invalidates_requests: bool,
    /// The arrivals are copies that another station has requested.
    pub is_requested: bool,
}

impl TableChange {
    fn from_invalidation(invalidates_requests: bool) -> Self {
        Self { invalidates_requests, ..Self::default() }
    }
}

pub struct HeaderTable {
    index: HeaderIndex,
    retracted: RetractedHeaders,
    claims: Claims,
    scope: Scope,
    /// Empty, except on a robot.
    listed_holdings: ListedHoldings,
    capacity_bytes: u64,
    /// A station's requests do not have them.
    source_limits: SourceLimits,
    /// Empty, except on a station.
    trimmed: TrimmedAliases,
    /// The size of the table when [`Self::trim_if_full`] last raised `source_limits` without a deletion.
    limited_bytes: u64,
    /// Covers every alias in [`super::index::IndexedBlock::skipped_bits`].
    skipped_until: Omissions,
    copies: PayloadCopies,
    uncopied_tiles: BTreeSet<Tile>,
    comparison: Comparison,
    /// Empty, except on a station.
    pending: PendingList,
    /// On a station: the [lost payloads](losses) whose ground the store has yet to name.
    unlocated_losses: AliasSet,
    /// On a station: a satellite has reported deletions that may be archived. Their gaps would outlast their check in a claim.
    has_unchecked_report: bool,
    /// Whether `pending` has kept payloads that are held, because their headers wait for a copy.
    has_uncopied_entries: bool,
    /// Empty, except on a satellite.
    deleted: DeletedHeaders,
    /// Whether `pending` or `index` has changed since [`Self::update_gaps`].
    has_outdated_gaps: bool,
    /// Removed from the index, and not yet part of a write.
    pending_deletions: Vec<BlockKey>,
    /// On a robot: blocks with obsolete headers, which stay in the index until a write has deleted them.
    unpruned_keys: Vec<BlockKey>,
    /// On a station: the time before which blocks have expired, until the store is asked which of their payloads it has.
    unchecked_retention_start: Option<Timestamp>,
    /// What the indexes of kinds mean on the disk. See [`Self::adopt_kind_indexes`].
    kind_hashes: Vec<u32>,
    /// The indexes that mean other kinds in the manifest. No block with one of them is kept, and no claim is made or taken.
    renumbered_kinds: KindSet,
    needs_update: bool,
    write_in_progress: Option<LocalWrite>,
    write_started_at: Timestamp,
    /// Whether the latest write was a copy of tiles.
    was_tile_copy: bool,
    /// Whether it was a check of `pending`.
    was_pending_check: bool,
    /// Whether the copies have been restarted since that write was issued.
    is_write_outdated: bool,
    /// The latest reading of the clock that can have been right.
    clock_read_at: Option<Timestamp>,
    /// Whether `clock_read_at` is from before the start.
    is_clock_restored: bool,
    failed_at: Option<Timestamp>,
    expiry_timer: Timer,
    pruning_timer: Timer,
    pending_timer: Timer,
    gap_timer: Timer,
    clock_timer: Timer,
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
        let (mut pending, exemptions) = (PendingList::new(&state.pending, rules), state.exemptions.take());
        pending.add_entries(&restored.lacking, archived);
        // Only an update copies the list out of the index, and release 0.5.0 has copied none.
        let has_stored_list = !state.pending.is_empty();
        let deleted = DeletedHeaders::new(state.deletions.take());
        let (is_current_version, clock_read_at) = (restored.marks.has_valid_version(), state.clock_read_at);
        if !is_current_version {
            // Its omissions may be missing or postdated, so a listing derives them again. Skipped aliases lack zones.
            state = StoredState {
                distinct_kinds: state.distinct_kinds,
                all_kinds: state.all_kinds,
                copied: state.copied,
                ..StoredState::default()
            };
        }
        let omissions = Omissions::from_encoded(&state.omissions);
        let mut claims = match role {
            Role::Station => Claims::Station(StationClaims::new(node, omissions)),
            Role::Satellite => {
                Claims::Satellite(state.repeated_claim.take().map(|it| (it, KindSet(state.repeated_summary_kinds))))
            }
            Role::Robot => Claims::Robot(RobotMarks::new(restored.marks.marks)),
        };
        let is_undone = has_undone_retraction(&state.retraction_hashes, rules.retraction_hashes());
        if is_undone || !is_current_version || restored.marks.manifest_number > rules.manifest_number() {
            claims.clear();
        }
        let is_renumbered = find_renumbered_kinds(&restored.marks.kind_hashes, rules.kind_hashes()).0 != 0;
        let mut comparison = Comparison::default();
        comparison.deleted_summaries = state.deleted_summaries.take().unwrap_or_default().to_set().unwrap_or_default();
        comparison.restart(KindSet(state.all_kinds & !state.distinct_kinds), is_renumbered, rules);
        if is_undone || is_renumbered || state.distinct_kinds != rules.distinct_kinds().0 {
            state = StoredState::default();
        } else if state.all_kinds != rules.get_all_kinds().0 {
            state = StoredState { copied_kinds: state.copied_kinds, ..StoredState::default() };
        }
        let known = state.known.to_set().unwrap_or_default();
        let settled = state.settled.take().unwrap_or_default().to_set().unwrap_or_default();
        let (mut index, mut obsolete_words) = (HeaderIndex::new(rules.distinct_kinds()), Vec::new());
        for (key, block) in restored.blocks {
            let [known_bits, obsolete_bits] =
                [&known, &settled].map(|aliases| aliases.get_word(key.stream, key.index) & !block.get_member_bits());
            let retained_from = block.latest_at;
            index.insert_block(key, Arc::new(block), retained_from);
            if known_bits & !obsolete_bits != 0 {
                index.insert_skipped(key.to_word(known_bits & !obsolete_bits));
            }
            obsolete_words.extend((obsolete_bits != 0).then(|| key.to_word(obsolete_bits)));
        }
        index.insert_obsolete(obsolete_words, &Omissions::from_encoded(&state.obsolete_until));
        let mut table = Self {
            index,
            retracted: RetractedHeaders::new(exemptions, is_undone),
            claims,
            // Until a robot's interest is set, no zone counts as unrequested, so that nothing expires.
            scope: Scope::default(),
            listed_holdings: ListedHoldings::default(),
            capacity_bytes,
            source_limits: SourceLimits::new(),
            trimmed: TrimmedAliases::default(),
            limited_bytes: 0,
            skipped_until: Omissions::from_encoded(&state.skipped_until),
            copies: PayloadCopies::new(archived, state.copied, KindSet(state.copied_kinds)),
            uncopied_tiles: BTreeSet::new(),
            comparison,
            pending,
            unlocated_losses: AliasSet::new(),
            has_unchecked_report: false,
            has_uncopied_entries: false,
            deleted,
            has_outdated_gaps: true,
            pending_deletions: Vec::new(),
            unpruned_keys: Vec::new(),
            unchecked_retention_start: None,
            kind_hashes: restored.marks.kind_hashes,
            renumbered_kinds: KindSet(0),
            needs_update: is_undone || has_stored_list,
            write_in_progress: None,
            write_started_at: 0,
            was_tile_copy: false,
            was_pending_check: false,
            is_write_outdated: false,
            clock_read_at,
            is_clock_restored: true,
            failed_at: None,
            expiry_timer: Timer::default(),
            pruning_timer: Timer::default(),
            pending_timer: Timer::default(),
            gap_timer: Timer::default(),
            clock_timer: Timer::default(),
        };
        table.delete_renumbered(rules);
        table.delete_retracted(rules);
        if role == Role::Station {
            table.record_unlisted_payloads(rules);
        }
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

    pub fn trimmed(&self) -> &TrimmedAliases {
        &self.trimmed
    }

    pub fn retracted(&self) -> &RetractedHeaders {
        &self.retracted
    }

    pub fn copies(&self) -> &PayloadCopies {
        &self.copies
    }

    pub fn pending(&self) -> &PendingList {
        &self.pending
    }

    pub fn deleted(&self) -> &DeletedHeaders {
        &self.deleted
    }

    pub fn comparison(&self) -> &Comparison {
        &self.comparison
    }

    pub fn split_comparison(&mut self) -> (&HeaderIndex, &mut Comparison) {
        (&self.index, &mut self.comparison)
    }

    /// Returns the payloads that wait for a copy, or whose copy is being written.
    pub fn collect_uncopied(&self) -> AliasSet {
        let mut uncopied = self.copies.collect_outstanding();
        if let Some(LocalWrite::CopyPayloads { copy }) = &self.write_in_progress {
            uncopied.insert_all(&copy.aliases);
        }
        uncopied
    }

    /// Returns whether old headers of any ground may be added. In a fuller table, they could displace recent ones.
    pub fn has_space_for_history(&self) -> bool {
        self.get_allocated_bytes() < self.capacity_bytes / 2
    }

    pub fn get_allocated_bytes(&self) -> u64 {
        self.index.allocated_bytes() + self.retracted.allocated_bytes()
    }

    pub fn get_free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.get_allocated_bytes())
    }

    /// Returns how much one request may add. It ends soon enough after the table is full that its limits prevent a deletion.
    pub fn get_requestable_bytes(&self) -> u64 {
        self.get_full_bytes().saturating_sub(self.index.allocated_bytes()) + self.capacity_bytes / 32
    }

    fn get_full_bytes(&self) -> u64 {
        self.capacity_bytes / 8 * 7
    }

    /// Returns whether the table's requests are outdated.
    pub fn set_scope(&mut self, scope: Scope, rules: &HeaderRules) -> bool {
        if scope == self.scope {
            return false;
        }
        let previous = std::mem::replace(&mut self.scope, scope);
        let mut limits = std::mem::take(&mut self.source_limits);
        self.get_eviction_view(&AliasSet::new(), rules).lift_declared_limits(&previous, &mut limits);
        self.source_limits = limits;
        // Without limits, the next ground decides only the order of history.
        !self.scope.has_same_zones(&previous) || !self.source_limits.is_empty()
    }

    /// Returns this robot's holdings for a demand of `tiles`.
    pub fn list_holdings(&mut self, tiles: &[Tile], rules: &HeaderRules, now: Timestamp) -> Bytes {
        // Every satellite has the newer headers, also by the time at which a station reads the demand.
        let until = rules.get_retention_start(now).midpoint(now);
        self.listed_holdings.list_holdings(&self.index, tiles, until, rules.resolution())
    }

    fn get_eviction_view<'a>(&'a self, pending: &'a AliasSet, rules: &HeaderRules) -> EvictionView<'a> {
        let Self { index, scope, capacity_bytes, .. } = self;
        EvictionView { index, scope, pending, capacity_bytes: *capacity_bytes, resolution: rules.resolution() }
    }

    pub fn set_claims_suspended(&mut self, is_suspended: bool, now: Timestamp) {
        if let Claims::Station(claims) = &mut self.claims {
            claims.set_suspended(is_suspended, now);
        }
    }

    pub fn set_claim_bounds(&mut self, bounds: Option<ClaimBounds>) {
        if let Claims::Station(claims) = &mut self.claims {
            claims.set_bounds(bounds);
        }
    }

    /// Takes a reading of the clock. If it has stepped back, even across a restart, all the clocks that dated the claims
    /// may have been ahead together, so the claims are withdrawn. A pause or a reset can hide such a step, so a satellite
    /// withdraws its claim after those too, though not for the time that it was switched off.
    pub fn apply_clock_reading(&mut self, now: Timestamp) -> TableChange {
        let is_start = std::mem::take(&mut self.is_clock_restored);
        if let Claims::Satellite(claim) = &mut self.claims
            && self.clock_read_at.is_some_and(|previous| has_stepped(previous, now) && !(is_start && now > previous))
        {
            self.needs_update |= claim.take().is_some();
        }
        if !is_plausible_time(now) {
            return TableChange::default();
        }
        let previous = self.clock_read_at.replace(now).unwrap_or(now);
        let is_step = has_stepped(previous, now);
        if is_step && now < previous {
            self.claims.apply_step_back(previous - now);
            self.write_started_at -= previous - now;
            self.needs_update = true;
        }
        // A start can detect only a step that exceeds the time since the stored reading.
        self.needs_update |= self.claims.has_received() && self.clock_timer.poll(now, CLOCK_TOLERANCE_MS);
        // A claim that has waited through a pause is older than it seems, which would hide its sender's lead.
        TableChange::from_invalidation(is_step)
    }

    /// Follows a new manifest, whose `rules` replace `previous`. `held` is the node's payloads, whose headers are
    /// copied again if the kinds have changed or a retraction is undone.
    pub fn apply_rules(&mut self, previous: &HeaderRules, rules: &HeaderRules, held: &AliasSet) {
        let is_undone = has_undone_retraction(previous.retraction_hashes(), rules.retraction_hashes());
        if is_undone {
            self.claims.clear();
        }
        let has_new_kinds =
            (previous.distinct_kinds(), previous.kind_hashes()) != (rules.distinct_kinds(), rules.kind_hashes());
        self.renumbered_kinds.0 |= find_renumbered_kinds(previous.kind_hashes(), rules.kind_hashes()).0;
        if is_undone || self.renumbered_kinds.0 != 0 {
            // Those that are still retracted leave the index again below.
            self.retracted.restore_blocks(&mut self.index);
        }
        self.delete_renumbered(rules);
        if is_undone || has_new_kinds {
            self.clear_skipped(rules);
            self.index.clear_obsolete();
            self.trimmed.clear();
            self.copies.restart_copies(held);
            self.comparison.restart(previous.get_summary_kinds(), self.renumbered_kinds.0 != 0, rules);
            (self.is_write_outdated, self.needs_update) = (true, true);
            if let Claims::Station(claims) = &mut self.claims {
                claims.clear_history();
                self.record_unlisted_payloads(rules);
            }
        }
        self.delete_retracted(rules);
        self.pending.apply_rules(rules);
        if let Claims::Station(claims) = &mut self.claims {
            claims.set_pending_gaps(self.pending.gaps(), rules);
        }
        (self.has_outdated_gaps, self.pruning_timer) = (true, Timer::default());
    }

    /// Withdraws the claims, and deletes the blocks that have a renumbered kind, if there is such a kind.
    fn delete_renumbered(&mut self, rules: &HeaderRules) {
        self.renumbered_kinds.0 |= find_renumbered_kinds(&self.kind_hashes, rules.kind_hashes()).0;
        if self.renumbered_kinds.0 != 0 {
            self.claims.clear();
            self.pending.set_renumbered(true);
            let blocks = self
                .index
                .iter_blocks()
                .filter(|(_, block)| block.content.select_kind_bits(self.renumbered_kinds) != 0);
            self.delete_blocks(blocks.map(|(key, _)| key).collect(), rules);
        }
    }

    /// Records the manifest's indexes of kinds on the disk, once that has no block with other ones. No batch may be in
    /// the course of being written.
    pub fn adopt_kind_indexes(&mut self, rules: &HeaderRules) {
        if self.renumbered_kinds.0 != 0 {
            if !self.is_idle() || !self.pending_deletions.is_empty() {
                return;
            }
            let kinds = std::mem::replace(&mut self.renumbered_kinds, KindSet(0));
            self.pending.set_renumbered(false);
            if let Claims::Station(claims) = &self.claims {
                self.record_omission(KindSet(kinds.0 & rules.get_all_kinds().0), claims.omissions().find_latest(kinds));
            }
        } else if self.kind_hashes == rules.kind_hashes() {
            return;
        }
        (self.kind_hashes, self.needs_update) = (rules.kind_hashes().to_vec(), true);
    }

    /// Deletes the blocks that lie in a retracted period, and asks again for what they have displaced.
    fn delete_retracted(&mut self, rules: &HeaderRules) {
        let retracted = self.index.iter_blocks().filter(|(key, block)| is_retracted(*key, &block.content, rules));
        let keys: Vec<_> = retracted.map(|(key, _)| key).collect();
        if !keys.is_empty() {
            self.source_limits.clear();
            self.trimmed.clear();
            self.remove_retracted(keys, rules);
            self.close_table_gaps();
        }
    }

    /// Removes the retracted blocks `keys` from the index, and keeps those with headers within their share.
    fn remove_retracted(&mut self, keys: Vec<BlockKey>, rules: &HeaderRules) {
        for key in keys {
            let block = self.index.get_block(key).map(|block| block.content.clone());
            if let Some(block) = block.filter(|block| block.get_header_bits() != 0) {
                self.remove_from_index(&[key], rules);
                self.retracted.insert_block(key, block);
                self.needs_update = true;
            } else {
                self.delete_blocks(vec![key], rules);
            }
        }
    }

    /// Takes the `blocks` that a robot has sent to this satellite, or that it has copied from uploads. No station may have
    /// had them, so the expired ones go to stations at any age.
    pub fn exempt_expired(&mut self, blocks: &[(BlockKey, Arc<HeaderBlock>)], rules: &HeaderRules, now: Timestamp) {
        let expired = blocks.iter().filter(|(_, block)| block.latest_at < rules.get_retention_start(now));
        expired.for_each(|(key, block)| self.retracted.exempt_block(*key, block));
    }

    /// Leaves the skipped aliases of the stored `batch` out of later requests, unless this node would still take some of
    /// them by its own clock.
    pub fn insert_skipped(&mut self, batch: &HeaderBatch, rules: &HeaderRules, now: Timestamp) {
        let until = Omissions::from_encoded(&batch.skipped_until);
        if batch.skipped.is_empty() || until.exceeds_limits(rules.distinct_kinds(), &rules.list_speculation_starts(now))
        {
            return;
        }
        for (word, zone) in batch.skipped.iter().zip(&batch.skipped_zones) {
            // A robot requests skipped aliases again when it declares a zone of their block's stored members.
            if self.index.has_zone(BlockKey::from_word(*word), Zone(*zone)) {
                self.index.insert_skipped(*word);
            }
        }
        self.skipped_until.insert_all(&until);
    }

    /// As [`Self::insert_skipped`], for the obsolete aliases of `batch`.
    pub fn insert_obsolete(&mut self, batch: &HeaderBatch, rules: &HeaderRules, now: Timestamp) {
        let until = Omissions::from_encoded(&batch.obsolete_until);
        if !until.is_empty() && !until.exceeds_limits(KindSet::ALL, &rules.list_history_starts(now)) {
            self.index.insert_obsolete(batch.obsolete.iter().copied(), &until);
        }
    }

    /// Makes a station copy the demanded history again, if its table has left some of that out.
    fn close_table_gaps(&mut self) {
        if let Claims::Station(claims) = &mut self.claims
            && claims.has_table_gaps()
        {
            claims.clear_history();
        }
    }

    fn clear_skipped(&mut self, rules: &HeaderRules) {
        self.index.reset_known(rules.distinct_kinds());
        self.skipped_until = Omissions::default();
    }

    /// Schedules a copy of the header or the summary of a whole payload.
    pub fn add_payload(&mut self, item: &Item, source: PayloadSource, rules: &HeaderRules, now: Timestamp) {
        let origin = item.alias.stream.source();
        // A copy for another station has not found the payload while it was lost.
        self.comparison.unneeded.remove(item.alias);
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

    fn record_omission(&mut self, kinds: KindSet, omitted_until: Option<Timestamp>) {
        if let Claims::Station(claims) = &mut self.claims
            && let Some(captured_at) = omitted_until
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

    /// See [`PendingList::set_station_list`].
    pub fn set_station_list(&mut self, station: NodeId, list: Vec<PendingHeaders>, held: &AliasSet) {
        self.has_outdated_gaps |= self.pending.set_station_list(station, list, held);
    }

    /// Takes the headers that a satellite has [deleted](super::deleted). This station lists those that it lacks.
    pub fn add_reported_deletions(&mut self, list: &[PendingHeaders]) {
        if !list.is_empty() {
            self.pending.add_entries(list, &self.trimmed.collect_unneeded(&self.index));
            (self.has_outdated_gaps, self.has_unchecked_report) = (true, self.pending.has_unchecked_entries());
        }
    }

    pub fn remove_revoked_lists(&mut self, fleet: &Fleet) {
        self.pending.remove_revoked_lists(fleet);
        self.has_outdated_gaps = true;
    }

    /// Lists, on a station, the pending headers that are past half of their retention. The other stations then hear of
    /// each before the exchange stops carrying it. `held` has some of the station's payloads.
    pub fn review_pending(&mut self, held: &AliasSet, rules: &HeaderRules, now: Timestamp) {
        self.trimmed.expire_aliases(rules, now);
        let retention_ms = now - rules.get_retention_start(now);
        if self.pending_timer.poll(now, retention_ms / 8) {
            for (key, IndexedBlock { content, .. }) in self.index.iter_blocks() {
                let unlisted_bits = content.get_header_bits()
                    & !(held.get_word(key.stream, key.index) | self.pending.listed().get_word(key.stream, key.index));
                if content.latest_at < now - retention_ms / 2 && unlisted_bits != 0 {
                    self.pending.add_block(key, content.clone());
                }
            }
            self.pending.request_check();
        } else if (self.has_uncopied_entries || !self.pending.missing().is_empty())
            && self.gap_timer.poll(now, GAP_CHECK_PERIOD_MS)
        {
            self.pending.request_check();
        }
    }

    /// Makes a station's claims exclude its gaps. Its requests are outdated if it lacks further headers.
    pub fn update_gaps(&mut self, rules: &HeaderRules) -> TableChange {
        let Claims::Station(claims) = &mut self.claims else { return TableChange::default() };
        if !std::mem::take(&mut self.has_outdated_gaps) {
            return TableChange::default();
        }
        let previous = self.pending.missing().clone();
        if self.pending.update_gaps(&self.index, rules) {
            claims.set_pending_gaps(self.pending.gaps(), rules);
        }
        let added = self.pending.missing().difference(&previous);
        TableChange::from_invalidation(!added.difference(self.trimmed.aliases()).is_empty())
    }

    /// Notes that the store has the payloads in `held`, before `pending` drops them. If one ends a gap, the table may
    /// still lack its header, so the history is copied again once there is space.
    fn record_held_payloads(&mut self, held: &AliasSet, rules: &HeaderRules) {
        if let Claims::Station(claims) = &mut self.claims {
            self.pending.list_arrived_gaps(held, rules).into_iter().for_each(|gap| claims.record_gap(gap, rules));
        }
        self.has_outdated_gaps = true;
    }

    /// Returns whether the disk of a full station still has blocks that have left its index.
    pub fn has_deletion_backlog(&self) -> bool {
        !self.pending_deletions.is_empty() && !self.trimmed.aliases().is_empty()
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
        self.needs_update |= !self.skipped_until.is_empty() || !self.index.obsolete().until().is_empty();
    }

    /// Notes that the archive also has payloads that no set passed to this table has listed. Unless they were copied
    /// while they were listed, the store lists the recent ones, and they are copied too.
    fn record_unlisted_payloads(&mut self, rules: &HeaderRules) {
        self.copies.request_listing(rules.get_all_kinds());
    }

    /// Applies a claim whose batches are all stored. `scope` is that of the request, and `sender_role` that of the peer
    /// which made or repeated the claim.
    pub fn accept_claim(
        &mut self,
        mut claim: HeaderClaim,
        scope: &Scope,
        sender_role: Role,
        cycle_ms: i64,
        rules: &HeaderRules,
        now: Timestamp,
    ) {
        // The sender took the skipped aliases for held. A request lists none of them in a declared zone.
        self.skipped_until.raise_since(&mut claim.kinds);
        iter_obsolete_gaps(self.index.obsolete().until()).for_each(|gap| insert_gap(&mut claim.gaps, gap));
        for kinds in [&mut claim.kinds, &mut claim.declared_kinds] {
            kinds.retain(|entry| rules.get_all_kinds().contains_index(entry.kind as usize));
        }
        match &mut self.claims {
            _ if self.renumbered_kinds.0 != 0 => {}
            Claims::Satellite(own) if sender_role != Role::Robot => {
                self.deleted.remove_known(self.index.known());
                if sender_role == Role::Station {
                    self.deleted.record_report(cycle_ms, now);
                }
                if !(sender_role == Role::Station && claim.covers_deletions && self.deleted.is_report_whole(rules)) {
                    self.deleted.insert_gaps(&mut claim.gaps, &self.index, rules);
                }
                if own.as_ref().is_none_or(|(own, _)| should_replace_claim(own, &claim, sender_role, cycle_ms, now)) {
                    *own = Some((claim, rules.get_summary_kinds()));
                    self.needs_update = true;
                }
            }
            Claims::Robot(marks) => {
                self.listed_holdings.resolve_conditions(&mut claim, &self.index);
                marks.remove_postdated(now);
                marks.add_claim(claim, scope, rules.get_summary_kinds());
                self.needs_update = true;
            }
            Claims::Satellite(_) | Claims::Station(_) => {}
        }
    }

    /// Returns the claim that this node makes or repeats to a peer whose distinct kinds are `peer_kinds`. A station's
    /// covers those of `history_tiles` that it has copied.
    pub fn build_claim(
        &self,
        rules: &HeaderRules,
        peer_kinds: KindSet,
        history_tiles: &[Tile],
        now: Timestamp,
    ) -> Option<HeaderClaim> {
        let (claim, summary_kinds) = match &self.claims {
            _ if self.renumbered_kinds.0 != 0 || !self.unlocated_losses.is_empty() || self.has_unchecked_report => {
                return None;
            }
            Claims::Station(claims) => {
                assert!(!self.has_outdated_gaps, "a station's claim must follow update_gaps");
                let copied_at = self.copies.get_completed_at(now)?;
                let mut claim = claims.build_claim(rules.get_all_kinds(), history_tiles, copied_at)?;
                iter_obsolete_gaps(self.index.obsolete().until()).for_each(|gap| insert_gap(&mut claim.gaps, gap));
                (claim, rules.get_summary_kinds())
            }
            Claims::Satellite(claim) => claim.clone()?,
            Claims::Robot(marks) => marks.build_claim()?,
        };
        Some(remove_summary_kinds(claim, summary_kinds, peer_kinds))
    }

    /// Takes blocks that the store has written, and trims the table if it is then nearly full.
    pub fn insert_blocks(
        &mut self,
        blocks: Vec<(BlockKey, Arc<HeaderBlock>)>,
        rules: &HeaderRules,
        now: Timestamp,
    ) -> TableChange {
        let (mut arrivals, mut retracted, mut renumbered) = (Vec::new(), Vec::new(), Vec::new());
        self.has_outdated_gaps |= !blocks.is_empty();
        for (key, block) in blocks {
            self.retracted.remove_block(key);
            let is_renumbered = block.select_kind_bits(self.renumbered_kinds) != 0;
            if is_renumbered || is_retracted(key, &block, rules) {
                // It was sent or written under another manifest. Passing through the index records its removal.
                self.index.insert_block(key, block, now);
                if is_renumbered { &mut renumbered } else { &mut retracted }.push(key);
                continue;
            }
            // A block that is already past its retention was requested as history, and is kept as if it were new.
            let retained_from = if block.latest_at < rules.get_retention_start(now) { now } else { block.latest_at };
            let new_bits = self.index.insert_block(key, block, retained_from);
            if let Some(block) = self.index.get_block(key).filter(|_| new_bits != 0) {
                arrivals.push(Arrival::new(key.to_word(new_bits), &block.content));
            }
        }
        self.remove_retracted(retracted, rules);
        let has_deletions = self.delete_blocks(renumbered, rules);
        TableChange { arrivals, ..TableChange::from_invalidation(self.trim_if_full(rules) || has_deletions) }
    }

    /// Returns the next write, unless one is in progress. Copies of payloads' headers wait for `may_copy`.
    /// `sends_claims` says whether any peer takes this node's claims.
    pub fn start_write(
        &mut self,
        rules: &HeaderRules,
        may_copy: bool,
        sends_claims: bool,
        now: Timestamp,
    ) -> Option<(HeaderWrite, TableChange)> {
        if self.write_in_progress.is_some() || self.failed_at.is_some_and(|time| !has_elapsed(now, time, RETRY_MS)) {
            return None;
        }
        (self.write_started_at, self.is_write_outdated) = (now, false);
        let mut change = TableChange::default();
        let needs_dating = sends_claims && matches!(&self.claims, Claims::Station(claims) if claims.needs_write(now));
        // Checks that fail or keep falling due leave every other write to the rest.
        let may_check = !std::mem::take(&mut self.was_pending_check);
        let (local, write) = if may_check && !self.unlocated_losses.is_empty() {
            self.was_pending_check = true;
            let aliases = self.unlocated_losses.clone();
            (LocalWrite::LocateLosses { aliases: aliases.clone() }, HeaderWrite::LocateLosses { aliases })
        } else if may_check && let Some((check, aliases)) = self.pending.start_check() {
            self.was_pending_check = true;
            (LocalWrite::CheckPending { check }, HeaderWrite::ListHeld { aliases })
        } else if std::mem::take(&mut self.needs_update) {
            let pruning = self.start_pruning(rules, now);
            // A peer may have sent some of them again since they left the index.
            let deletions =
                self.pending_deletions.split_off(self.pending_deletions.len().saturating_sub(DELETION_BLOCK_COUNT));
            self.needs_update = !self.pending_deletions.is_empty() || !self.unpruned_keys.is_empty();
            change.invalidates_requests = self.remove_from_index(&deletions, rules);
            self.has_outdated_gaps |= self.pending.list_deleted_blocks(&self.index, rules);
            assert!(!self.pending.has_unchecked_block(&deletions), "a header leaves the disk before its gap is stored");
            self.build_update(deletions, pruning, rules, now)
        } else if self.copies.needs_listing() {
            let min_captured_at = rules.get_retention_start(now);
            (LocalWrite::ListPayloads, HeaderWrite::ListPayloads { min_captured_at })
        } else if may_copy && self.copies.has_waiting() {
            let copy = self.copies.start_copy(now);
            let is_upload = copy.source == PayloadSource::Upload;
            let min_captured_at = if is_upload { Timestamp::MIN } else { rules.get_retention_start(now) };
            let write = HeaderWrite::CopyPayloads { aliases: copy.aliases.clone(), min_captured_at };
            (LocalWrite::CopyPayloads { copy }, write)
        } else if let Claims::Station(claims) = &self.claims
            && !self.uncopied_tiles.is_empty()
            && !(needs_dating && self.was_tile_copy)
        {
            let tiles: Vec<_> = std::iter::from_fn(|| self.uncopied_tiles.pop_first()).take(COPY_TILE_COUNT).collect();
            let local = LocalWrite::CopyTiles { tiles: tiles.clone(), omission_count: claims.omission_count() };
            (local, HeaderWrite::CopyTiles { tiles, obsolete_until: rules.list_obsolete_until(now) })
        } else if needs_dating {
            self.build_update(Vec::new(), Pruning::default(), rules, now)
        } else if let Some(aliases) = self.comparison.start_copy(self.has_space_for_history()) {
            let write = HeaderWrite::CopyPayloads { aliases: aliases.clone(), min_captured_at: Timestamp::MIN };
            (LocalWrite::CopyRequested { aliases }, write)
        } else if let Some(retention_start) = self.unchecked_retention_start.take() {
            // Whole blocks make long runs, which the store reads faster.
            let mut aliases = AliasSet::new();
            self.iter_expired(retention_start).for_each(|(key, _)| aliases.set_word(key.stream, key.index, u64::MAX));
            (LocalWrite::ListHeld { retention_start }, HeaderWrite::ListHeld { aliases })
        } else if !may_check {
            return self.start_write(rules, may_copy, sends_claims, now);
        } else {
            return None;
        };
        self.was_tile_copy = matches!(local, LocalWrite::CopyTiles { .. });
        self.write_in_progress = Some(local);
        Some((write, change))
    }

    fn build_update(
        &self,
        deletions: Vec<BlockKey>,
        pruning: Pruning,
        rules: &HeaderRules,
        now: Timestamp,
    ) -> (LocalWrite, HeaderWrite) {
        let retraction_hashes = rules.retraction_hashes().to_vec();
        let mut marks = CompletenessMarks {
            marks: Vec::new(),
            version: STORED_MARKS_VERSION,
            retraction_hashes,
            kind_hashes: self.kind_hashes.clone(),
            manifest_number: rules.manifest_number(),
        };
        let mut state = StoredState {
            distinct_kinds: rules.distinct_kinds().0,
            all_kinds: rules.get_all_kinds().0,
            copied: self.copies.copied().clone(),
            copied_kinds: self.copies.copied_kinds().0,
            retraction_hashes: marks.retraction_hashes.clone(),
            clock_read_at: self.clock_read_at,
            written_at: now,
            pending: self.pending.to_encoded(),
            exemptions: self.retracted.to_stored(),
            deletions: self.deleted.to_stored(),
            deleted_summaries: Some(&self.comparison.deleted_summaries)
                .filter(|it| !it.is_empty())
                .map(AliasSet::to_encoded),
            ..StoredState::default()
        };
        if !self.skipped_until.is_empty() {
            state.known = self.index.add_obsolete(Cow::Borrowed(self.index.known())).to_encoded();
            state.skipped_until = self.skipped_until.to_encoded();
        }
        // A station finds its own again when it copies the history.
        if !self.index.obsolete().until().is_empty() && !matches!(self.claims, Claims::Station(_)) {
            state.settled = Some(self.index.collect_settled().to_encoded());
            state.obsolete_until = self.index.obsolete().until().to_encoded();
        }
        match &self.claims {
            Claims::Station(claims) => state.omissions = claims.omissions().to_encoded(),
            Claims::Robot(robot) => marks.marks = robot.marks().to_vec(),
            Claims::Satellite(Some((claim, summary_kinds))) => {
                (state.repeated_claim, state.repeated_summary_kinds) = (Some(claim.clone()), summary_kinds.0)
            }
            Claims::Satellite(None) => {}
        }
        let pruned = pruning.words.clone();
        let local = LocalWrite::Update { deletions: deletions.clone(), pruning, copied: state.copied.clone() };
        let encoded = state.encode_to_vec().into();
        (local, HeaderWrite::Update { deletions, pruned, marks, state: encoded, pending: state.pending })
    }

    /// Takes the result of the write in progress: `None` if it failed.
    pub fn finish_write(&mut self, result: Option<WrittenHeaders>, rules: &HeaderRules, now: Timestamp) -> TableChange {
        let Some(local) = self.write_in_progress.take() else { return TableChange::default() };
        self.failed_at = result.is_none().then_some(now);
        let Some(written) = result else {
            match local {
                LocalWrite::Update { deletions, .. } => {
                    self.pending_deletions.extend(deletions);
                    self.needs_update = true;
                }
                LocalWrite::CopyPayloads { copy } => self.copies.finish_copy(copy, false),
                LocalWrite::CopyTiles { tiles, .. } => self.uncopied_tiles.extend(tiles),
                LocalWrite::CheckPending { .. } => {
                    self.pending.record_failed_check();
                    self.has_unchecked_report = false;
                    // The update lists the deleted blocks unchecked.
                    self.needs_update = true;
                }
                LocalWrite::CopyRequested { .. }
                | LocalWrite::ListPayloads
                | LocalWrite::ListHeld { .. }
                | LocalWrite::LocateLosses { .. } => {}
            }
            return TableChange::default();
        };
        if let Claims::Station(claims) = &mut self.claims
            && (matches!(local, LocalWrite::Update { .. }) || !written.blocks.is_empty())
        {
            claims.record_write(self.write_started_at);
        }
        match local {
            LocalWrite::Update { deletions, pruning, copied } => {
                self.copies.set_stored_copied(copied);
                // A batch that was written before this update may have brought deleted blocks back into the index.
                let has_deletions = self.remove_from_index(&deletions, rules) || !pruning.words.is_empty();
                // The obsolete aliases may have been cleared meanwhile, and a claim taken without their gaps.
                self.record_pruning(&pruning.until);
                let change = self.insert_blocks(written.blocks, rules, now);
                if !self.is_write_outdated {
                    self.index.insert_obsolete(pruning.words, &pruning.until);
                }
                return TableChange { invalidates_requests: change.invalidates_requests || has_deletions, ..change };
            }
            LocalWrite::CopyPayloads { copy } => {
                self.record_omission(KindSet(written.omitted_kinds), written.omitted_until);
                written.unread.iter().for_each(|alias| self.copies.postpone_payload(alias, copy.source, now));
                if copy.source == PayloadSource::Upload && matches!(self.claims, Claims::Satellite(_)) {
                    self.exempt_expired(&written.blocks, rules, now);
                }
                self.copies.finish_copy(copy, !self.is_write_outdated);
            }
            LocalWrite::CopyRequested { mut aliases } => {
                let kept = written.blocks.iter().filter(|(key, block)| !is_retracted(*key, block, rules));
                aliases
                    .remove_all(&kept.flat_map(|(key, block)| key.to_word(block.get_member_bits()).iter()).collect());
                if !self.is_write_outdated {
                    self.comparison
                        .record_unneeded(&aliases.difference(&written.unread).difference(self.index.known()));
                }
                return TableChange { is_requested: true, ..self.insert_blocks(written.blocks, rules, now) };
            }
            LocalWrite::ListPayloads => {
                let uncopied_kinds = KindSet(rules.get_all_kinds().0 & !self.copies.copied_kinds().0);
                self.record_omission(uncopied_kinds, written.omitted_until);
                let uncopied = written.listed.difference(&self.index.collect_sufficient());
                self.copies.finish_listing(&uncopied, !self.is_write_outdated);
            }
            LocalWrite::CheckPending { check } => {
                let covered = self.select_covered(&written.listed);
                self.has_uncopied_entries = covered.len() < written.listed.len();
                self.record_held_payloads(&covered, rules);
                self.needs_update |= self.pending.finish_check(check, &covered, rules);
                self.has_unchecked_report &= self.pending.has_unchecked_entries();
                self.delete_blocks(self.retracted.select_archived(&written.listed), rules);
            }
            LocalWrite::LocateLosses { aliases } => self.list_losses(&aliases, &written.located, rules),
            LocalWrite::ListHeld { retention_start } => {
                let covered = self.select_covered(&written.listed);
                self.record_held_payloads(&covered, rules);
                self.needs_update |= self.pending.remove_held(&covered, rules);
                let is_archived = |(key, block): &(BlockKey, &HeaderBlock)| {
                    block.get_header_bits() & !written.listed.get_word(key.stream, key.index) == 0
                };
                let keys = self.iter_expired(retention_start).filter(is_archived).map(|(key, _)| key).collect();
                let has_deletions = self.delete_blocks(keys, rules);
                self.close_table_gaps();
                let change = self.insert_blocks(written.blocks, rules, now);
                return TableChange { invalidates_requests: change.invalidates_requests || has_deletions, ..change };
            }
            LocalWrite::CopyTiles { tiles, omission_count } => {
                let change = self.insert_blocks(written.blocks, rules, now);
                let obsolete_words = written.obsolete.iter_streams().flat_map(|(stream, sequences)| {
                    sequences.iter_words().map(move |(index, bits)| BlockKey { stream, index }.to_word(bits))
                });
                let needs_more = !written.uncopied.is_empty() && self.has_space_for_history();
                if let Claims::Station(claims) = &mut self.claims
                    && omission_count == claims.omission_count()
                {
                    self.index.insert_obsolete(obsolete_words, &Omissions::from_encoded(&written.obsolete_until));
                    if needs_more {
                        self.uncopied_tiles.extend(tiles);
                    } else {
                        written.uncopied.into_iter().for_each(|gap| claims.record_gap(gap, rules));
                        claims.add_history(tiles, now);
                    }
                }
                return change;
            }
        }
        self.insert_blocks(written.blocks, rules, now)
    }
}
