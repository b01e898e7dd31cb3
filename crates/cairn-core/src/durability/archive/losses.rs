//! What a station's own losses and retired streams mean for its claims about headers.
//!
//! A new disk counts as a loss, because it cannot tell a first start from a wipe whose witnesses are all unreachable.

use cairn_model::alias::AliasSet;
use cairn_model::claim::PeerSummary;
use cairn_model::fleet::{NodeId, Role};

use super::header_loss::{HeaderLoss, HeaderRepair};
use super::{Archive, ArchiveChange, CountedStates, HeardSet, StateScope};
use crate::context::Context;

impl Archive {
    pub(super) fn find_loss_id(&self) -> Option<u64> {
        self.incarnations.get_record().history.as_ref().filter(|it| it.is_recovering).map(|history| history.loss_id)
    }

    /// Returns whether the station has yet to recover payloads after a loss.
    pub fn is_recovering(&self) -> bool {
        self.find_loss_id().is_some()
    }

    pub fn get_header_loss(&self) -> HeaderLoss {
        let Some(loss_id) = self.find_loss_id() else { return HeaderLoss::None };
        self.header_repair.filter(|repair| repair.loss_id == loss_id).map_or(HeaderLoss::All, |it| it.remaining())
    }

    /// Returns whether this start has found payloads lost with the header table, and no transaction is durable yet. The
    /// unwritten table is then the disk's only evidence that the station counts as wiped.
    pub fn has_uncommitted_header_loss(&self) -> bool {
        self.has_uncommitted_header_loss
    }

    /// Returns whether a peer has revealed a wipe or a rollback since the last call.
    pub fn poll_rollback(&mut self) -> bool {
        std::mem::take(&mut self.has_new_rollback)
    }

    pub fn has_unindexed_packs(&self) -> bool {
        self.has_unindexed_packs
    }

    /// Notes that the station lacks at most the headers of `remaining`.
    pub fn limit_header_loss(&mut self, remaining: HeaderLoss) {
        if let Some(loss_id) = self.find_loss_id().filter(|_| remaining < self.get_header_loss()) {
            self.header_repair = Some(HeaderRepair { loss_id, remaining: remaining.into() });
            self.changes.push(ArchiveChange::CommitNeeded);
        }
    }

    pub fn counted_states(&self) -> &CountedStates {
        &self.counted_states
    }

    /// Notes that the station has every header of a state, and therefore of the states whose sets that one relays.
    pub fn record_counted_state(&mut self, heard_set: &HeardSet, scope: StateScope, relayed_sets: &[HeardSet]) {
        let sets = relayed_sets.iter().map(|relayed| (relayed, None)).chain([(heard_set, Some(scope))]);
        if sets.filter(|(set, scope)| self.counted_states.insert_state(set, *scope)).count() > 0 {
            self.changes.push(ArchiveChange::CommitNeeded);
        }
    }

    /// See [`CountedStates::join_stations`].
    pub fn record_heard_stations(&mut self, stations: &[NodeId]) {
        if self.counted_states.join_stations(stations) {
            self.changes.push(ArchiveChange::CommitNeeded);
        }
    }

    /// Returns the payloads that the station is known to have lost, and still waits for.
    pub fn collect_lost(&mut self) -> AliasSet {
        self.lost.insert_all(self.incarnations.get_lost());
        self.lost = self.lost.intersection(self.missing.get_awaited());
        self.lost.clone()
    }

    /// Returns [`Self::collect_lost`], and the other payloads that the station waits for.
    pub fn awaited_payloads(&self) -> &AliasSet {
        self.missing.get_awaited()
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
