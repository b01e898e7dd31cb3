//! What a station's own losses and retired streams mean for its claims about headers.
//!
//! A new disk counts as a loss, because it cannot tell a first start from a wipe whose witnesses are all unreachable.

use cairn_model::alias::AliasSet;
use cairn_model::claim::{Incarnations, PeerSummary};
use cairn_model::fleet::{NodeId, Role};

use super::{
    Archive, ArchiveChange, ArchiveView, ClaimProgress, CountedStates, HeaderLoss, RestoredArchive, StateScope,
};
use crate::context::Context;

impl Archive {
    fn record_header_loss(&mut self) {
        self.progress.stored.current.record_loss();
        self.counted_states = CountedStates::default();
        self.changes.push(ArchiveChange::CommitNeeded);
    }

    /// Decides at a start whether the station has lost headers. `dropped_item_count`: it held this many observations in an
    /// index whose rebuild has dropped the retired streams, or is unfinished.
    pub(super) fn check_restored_headers(
        &mut self,
        view: &ArchiveView,
        restored: &RestoredArchive,
        dropped_item_count: Option<u64>,
    ) {
        // Until it has the payloads again, a station that was repaired has some headers only in its table.
        let had_payloads =
            self.progress.stored.repair_digest.is_none() && self.progress.stored.current.get_loss() == HeaderLoss::None;
        if restored.has_new_header_table {
            self.progress.stored.current.reopen_revocations();
            self.counted_states = CountedStates::default();
        }
        if dropped_item_count.is_some() || (restored.has_new_header_table && !had_payloads) {
            self.record_header_loss();
            let item_count = dropped_item_count.filter(|item_count| had_payloads && *item_count > 0);
            self.progress.stored.rebuilt_item_count = self.progress.stored.rebuilt_item_count.or(item_count);
        }
        if !restored.is_rebuilding
            && let Some(item_count) = self.progress.stored.rebuilt_item_count.take()
            && !restored.has_damage
            && view.held.len() + restored.retired_item_count >= item_count
        {
            self.progress.stored.current.set_loss(HeaderLoss::None);
            self.progress.stored.repair_digest = None;
        }
        if restored.may_be_backup {
            self.record_header_loss();
            self.progress.stored.rebuilt_item_count = None;
        }
    }

    /// Reopens a repair if the rules have changed before the payloads are back: the new ones may need other headers.
    pub fn check_repair(&mut self, rules_digest: u64) {
        let rules_digest = rules_digest as u32;
        if self.progress.stored.repair_digest.is_some_and(|digest| digest != rules_digest) {
            self.record_header_loss();
        }
        let is_pending = self.progress.stored.current.get_loss() != HeaderLoss::None
            || (self.progress.stored.repair_digest.is_some() && self.incarnations().is_recovering_from_loss());
        let repair_digest = is_pending.then_some(rules_digest);
        // A digest that stayed on the disk would make a later rebuild of the index a loss.
        if std::mem::replace(&mut self.progress.stored.repair_digest, repair_digest) != repair_digest {
            self.changes.push(ArchiveChange::CommitNeeded);
        }
    }

    /// Takes the first sign of a wipe or a rollback since the start for a loss of headers.
    pub(super) fn check_rollback(&mut self) {
        if self.incarnations.is_rolled_back() && !std::mem::replace(&mut self.progress.has_recorded_rollback, true) {
            self.record_header_loss();
        }
    }

    pub fn incarnations(&self) -> &Incarnations {
        self.incarnations.get_record()
    }

    /// Returns whether the station may sign receipts.
    pub fn is_admitted(&self, context: &Context) -> bool {
        self.incarnations().is_admitted(context.id(), context.fleet())
    }

    pub fn record_admission(&mut self, context: &Context) {
        let readmission_number = context.fleet().retractions.readmission_numbers.get(&context.id());
        self.incarnations.record_admission(readmission_number.copied().unwrap_or(0));
    }

    pub fn claim_progress(&self) -> &ClaimProgress {
        &self.progress.stored.current
    }

    /// Returns whether the disk says that the later `station` has run.
    pub fn has_stored_start(&self, station: NodeId) -> bool {
        self.progress.durable.has_started(station)
    }

    /// Lets `change` advance [`Self::claim_progress`], and stores the result.
    pub fn update_progress(&mut self, change: impl FnOnce(&mut ClaimProgress)) {
        let previous = self.progress.stored.current.clone();
        change(&mut self.progress.stored.current);
        if self.progress.stored.current != previous {
            self.changes.push(ArchiveChange::CommitNeeded);
        }
    }

    /// Settles the revocations on a disk of release 0.5.0, if that has counted a state of each other station under them.
    pub fn migrate_revocations(&mut self, context: &Context, rules_digest: u64) {
        let fleet = context.fleet();
        let is_counted =
            |station| self.counted_states.find_scope(station).is_some_and(|it| it.rules_digest == rules_digest);
        if self.progress.is_migrated
            && self.progress.stored.current.get_loss() == HeaderLoss::None
            && fleet.iter_role(Role::Station).all(|station| station == context.id() || is_counted(station))
        {
            for (station, number) in fleet.iter_revoked_stations() {
                self.progress.stored.current.settle_revocation(station, number, HeaderLoss::None);
            }
        }
    }

    /// Returns whether this start has found payloads lost with the header table, and no transaction is durable yet. The
    /// unwritten table is then the disk's only evidence that the station counts as wiped.
    pub fn has_uncommitted_header_loss(&self) -> bool {
        self.has_uncommitted_header_loss
    }

    pub fn has_unindexed_packs(&self) -> bool {
        self.has_unindexed_packs
    }

    pub fn counted_states(&self) -> &CountedStates {
        &self.counted_states
    }

    /// Notes that this station has every header of a state of `station`.
    pub fn record_counted_state(&mut self, station: NodeId, scope: StateScope) {
        if self.counted_states.insert_state(station, scope) {
            self.changes.push(ArchiveChange::CommitNeeded);
        }
    }

    /// Returns the payloads that the station is known to have lost, and still waits for.
    pub fn collect_lost(&mut self) -> AliasSet {
        self.lost.insert_all(self.incarnations.get_lost());
        self.lost = self.lost.intersection(self.missing.get_awaited());
        self.lost.clone()
    }

    /// Returns those of `aliases` that retired streams hold, and whether that is all. If not, it schedules lookups.
    pub fn find_retired(&mut self, aliases: &AliasSet) -> (AliasSet, bool) {
        let unresolved_count =
            aliases.iter_streams().filter(|(stream, _)| !self.streams.resolve_stream(*stream)).count();
        (aliases.intersection(self.streams.cached_payloads()), unresolved_count == 0)
    }

    /// Returns an entry for each other station, unless no stream is retired. By its `complete_round`, that station held
    /// every stream that is retired here.
    pub fn list_retired_rounds(&self, context: &Context) -> Vec<PeerSummary> {
        let stations =
            context.fleet().iter_role(Role::Station).filter(|it| *it != context.id() && self.count_retired_items() > 0);
        let summarize_peer = |station| PeerSummary {
            complete_round: self.restoration.find_listed_round(station),
            station: station.0.into(),
            incarnation: 0,
        };
        stations.map(summarize_peer).collect()
    }

    /// Takes another station's [`Self::list_retired_rounds`].
    pub fn may_lack_retired(&self, context: &Context, rounds: &[PeerSummary]) -> bool {
        let round =
            rounds.iter().find(|peer| peer.station == u32::from(context.id().0)).and_then(|it| it.complete_round);
        !rounds.is_empty() && round.and_then(|round| self.incarnations.get_record().locate_round(round)).is_none()
    }
}
