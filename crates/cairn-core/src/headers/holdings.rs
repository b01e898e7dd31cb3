//! What a station's role reads from the exchange to compare states with other stations, and what it sets in return.

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::completeness::{ClaimBounds, PendingHeaders};
use cairn_model::fleet::NodeId;
use cairn_model::value::KindSet;

use super::HeaderExchange;
use super::claims::StationClaims;

/// The blocks are sorted into old and recent ones this often per cycle, because that reads them all.
const AGE_REVIEWS_PER_CYCLE: i64 = 4;
/// Bounds one request for lacking headers.
const MAX_LACKING_COUNT: u64 = 65_536;

/// What a station holds, by age.
pub struct Holdings {
    /// The sets have every payload that the station held at this time, apart from those of retired streams.
    pub copied_at: Timestamp,
    pub recent: AliasSet,
    pub old: AliasSet,
    /// No payload outside `recent` was captured later. `None` if there is none.
    pub old_until: Option<Timestamp>,
}

/// Returns about [`MAX_LACKING_COUNT`] of `aliases` at most: the last of each stream.
fn select_newest(aliases: &AliasSet) -> AliasSet {
    let excess_count = aliases.len().saturating_sub(MAX_LACKING_COUNT + aliases.count_streams() as u64);
    aliases.difference(&aliases.select_first(excess_count))
}

impl HeaderExchange {
    /// Returns what this station may claim at present.
    pub fn claim_bounds(&self) -> Option<&ClaimBounds> {
        self.table.claims().get_station()?.bounds().filter(|_| self.table.unlocated_losses().is_empty())
    }

    /// Returns the stations that are unheard at present, this one included. [`Self::claim_bounds`] may be older.
    pub fn unheard_stations(&self) -> &[NodeId] {
        &self.unheard_stations
    }

    pub fn set_claim_bounds(&mut self, bounds: Option<ClaimBounds>, unheard_stations: Vec<NodeId>) {
        self.table.set_claim_bounds(bounds.filter(|_| self.rules.allows_claims()));
        self.unheard_stations = unheard_stations;
    }

    /// Withholds this station's claims from `peer` while that may be about to reveal a rollback.
    pub fn set_claim_withheld(&mut self, peer: NodeId, is_withheld: bool) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.set_claim_withheld(is_withheld);
        }
    }

    /// See [`Self::set_claims_suspended`].
    pub fn has_suspended_claims(&self) -> bool {
        self.table.claims().get_station().is_some_and(StationClaims::is_suspended)
    }

    /// Returns a hash of what decides which payloads have a header in the table: the kinds and the retracted periods.
    pub fn compute_rules_digest(&self) -> u64 {
        let rules_hash = self.rules.compute_retraction_digest() ^ self.rules.distinct_kinds().0;
        self.rules.kind_hashes().iter().fold(rules_hash, |digest, hash| digest.rotate_left(7) ^ u64::from(*hash))
    }

    fn find_latest_omission(&self) -> Option<Timestamp> {
        self.table.claims().get_station()?.omissions().find_latest(KindSet(u64::MAX))
    }

    /// Returns the latest capture time of a payload whose header the ordinary exchange need not have.
    pub fn find_old_until(&self, now: Timestamp) -> Timestamp {
        self.rules.get_retention_start(now).max(self.find_latest_omission().unwrap_or(Timestamp::MIN))
    }

    /// Returns the table's members in the streams of which `held` has no payload.
    pub fn collect_unheld_streams(&self, held: &AliasSet) -> AliasSet {
        let mut members = AliasSet::new();
        for (stream, known) in self.table.index().known().iter_streams() {
            if held.get_stream(stream).is_none() {
                members.insert_stream(stream, known.clone());
            }
        }
        members
    }

    /// `held` has the payloads of the live streams, and `retired` members of the table that retired streams hold. `recent` has
    /// those only with `lists_retired`. Returns `None` until the table has covered the payloads once.
    pub fn describe_holdings(
        &mut self,
        held: &AliasSet,
        retired: &AliasSet,
        lists_retired: bool,
        now: Timestamp,
    ) -> Option<Holdings> {
        let copied_at =
            self.table.copies().get_completed_at(now).filter(|_| self.table.unlocated_losses().is_empty())?;
        let (has_omissions, uncopied) = (self.find_latest_omission().is_some(), self.collect_uncopied());
        let old_until = self.find_old_until(now);
        let (index, comparison) = self.table.split_comparison();
        if comparison.age_timer.poll(now, self.settings.cycle_ms / AGE_REVIEWS_PER_CYCLE) {
            let retention_start = self.rules.get_retention_start(now);
            comparison.old_members = AliasSet::new();
            for (key, block) in index.iter_blocks().filter(|(_, block)| block.content.latest_at <= retention_start) {
                comparison.old_members.set_word(key.stream, key.index, block.content.get_member_bits());
            }
        }
        let mut listed = index.known().difference(retired);
        let recent = if lists_retired { index.known() } else { &listed }.difference(&comparison.old_members);
        // Without an omission, the table has every payload that needs a header.
        if has_omissions {
            listed.insert_all(held);
        }
        let old = listed.difference(&recent);
        let mut old = old.difference(&uncopied).difference(&comparison.unneeded);
        let mut old_until = (has_omissions || !comparison.old_members.is_empty()).then_some(old_until);
        // The list travels in another record. A reader must not count this state before it has those gaps too.
        let pending = self.table.pending();
        if !pending.is_oversized() && !pending.missing().is_empty() {
            old.insert_all(pending.missing());
            old_until = old_until.max(pending.gaps().iter().map(|extent| extent.latest_at).max());
        }
        Some(Holdings { copied_at, recent, old, old_until })
    }

    /// Removes the aliases that are in the table, that it has [trimmed](super::trimmed), that are [gaps](super::pending)
    /// of their own zones, or whose summaries it has deleted. Retracted gaps count too: another station may list one in
    /// an entry that is only partly retracted.
    pub fn remove_known(&self, aliases: &mut AliasSet) {
        if !aliases.is_empty() {
            *aliases = aliases.difference(self.table.index().known()).difference(self.table.pending().aliases());
            aliases.remove_all(self.table.trimmed().aliases());
            aliases.remove_all(&self.table.comparison().deleted_summaries);
        }
    }

    /// Returns those of the `lost` payloads for which this station has no header, and its state names no gap. It leaves out
    /// those that the store has yet to locate, because no claim or state precedes that.
    pub fn select_unlocated(&self, lost: &AliasSet) -> AliasSet {
        let mut unlocated = lost.difference(self.table.unlocated_losses());
        self.remove_known(&mut unlocated);
        if self.has_oversized_pending() {
            unlocated.insert_all(&lost.intersection(self.table.pending().missing()));
        }
        unlocated
    }

    /// Returns whether [`Self::published_pending`] is too large to name all its headers, which makes it a gap for every reader.
    pub fn has_oversized_pending(&self) -> bool {
        self.table.pending().is_oversized()
    }

    /// Returns what to publish in its place. The other stations' states account for the payloads that they have `receipted`.
    pub fn build_unreceipted_pending(&self, receipted: &AliasSet) -> Vec<PendingHeaders> {
        self.table.pending().build_reduced(receipted, &self.rules)
    }

    /// Returns the held payloads that neither the table nor the claims' omissions cover yet.
    pub fn collect_uncopied(&self) -> AliasSet {
        self.table.collect_uncopied()
    }

    /// Returns the aliases that a station's table has deleted since the last call.
    pub fn take_deleted(&mut self) -> AliasSet {
        std::mem::take(&mut self.table.split_comparison().1.deleted)
    }

    /// Forgets the deleted summaries that are not among `needed`.
    pub fn retain_deleted_summaries(&mut self, needed: &AliasSet) {
        let comparison = self.table.split_comparison().1;
        comparison.deleted_summaries = comparison.deleted_summaries.intersection(needed);
    }

    /// Repeats the request to the linked `station`, and names in it the newest of `lacking` to get them at any age.
    pub fn request_lacking(&mut self, station: NodeId, lacking: &AliasSet) {
        let lacking = if self.table.has_space_for_history() { select_newest(lacking) } else { AliasSet::new() };
        if let Some(link) = self.links.get_mut(&station) {
            link.repeat_request(lacking);
            self.due_peers.insert(station);
        }
    }
}
