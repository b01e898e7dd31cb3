//! The copies that a known loss may have left at two stations or fewer. A station loads satellites with them first, both
//! send them first to robots, and a satellite delivers them ahead of cached copies that more stations hold.

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::claim::Incarnations;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::item::Item;
use cairn_model::record::RecordKind;
use cairn_model::sequence_set::SequenceSet;
use cairn_model::transfer::{Deadline, Priority, TransferClass};

use super::last_copies::collect_listed;
use super::ledger::ReceiptLedger;
use crate::context::Context;
use crate::planner::score::to_score;
use crate::records::table::RecordTable;

/// The gain of loading a copy that two stations hold, relative to one that fewer hold. Losses are
/// correlated, and a station that is down cannot void its receipts.
const RECEIPTED_GAIN: f32 = 0.25;

/// A fleet with at most this many stations is *small*: after one loss, the loss of all their disks is a real risk.
pub const MAX_SMALL_FLEET_STATION_COUNT: usize = 4;

#[derive(Default)]
pub struct ExposedCopies {
    aliases: AliasSet,
    /// The members of `aliases` that two stations hold.
    receipted: AliasSet,
    /// No known loss includes a later capture.
    captured_before: Timestamp,
}

/// Returns when this node received the latest record of a loss that is not yet repaired.
pub fn find_loss_time(context: &Context, records: &RecordTable, ledger: &ReceiptLedger) -> Option<Timestamp> {
    let has_loss = |record: &Incarnations| {
        record.is_recovering_from_loss() || record.history.as_ref().is_some_and(|it| !it.lost.streams.is_empty())
    };
    let find_time = |station: NodeId| {
        ledger.get_incarnations(station).filter(|record| has_loss(record))?;
        Some(records.get_singleton(RecordKind::INCARNATIONS, station)?.received_at)
    };
    context.fleet().iter_role(Role::Station).filter_map(find_time).max()
}

impl ExposedCopies {
    /// Selects from `aliases`. `limit_set` bounds those that two stations hold, and the others, separately.
    pub fn select(
        context: &Context,
        records: &RecordTable,
        ledger: &ReceiptLedger,
        aliases: &AliasSet,
        limit_set: impl Fn(AliasSet) -> AliasSet,
    ) -> Self {
        let fleet = context.fleet();
        let has_revoked_station = fleet.nodes.iter().any(|member| member.role == Role::Station && member.is_revoked);
        let loss_time = find_loss_time(context, records, ledger);
        let mut sole = AliasSet::new();
        if loss_time.is_some() {
            sole = aliases.clone();
        } else if has_revoked_station {
            for (stream, sequences) in aliases.iter_streams() {
                let listed = collect_listed(records, stream, |author| fleet.get_role(author).is_none());
                sole.insert_stream(stream, listed & sequences);
            }
        }
        if sole.is_empty() {
            return Self::default();
        }
        // By the number of stations that hold them, which includes this node if it is one.
        let mut by_count = [AliasSet::new(), AliasSet::new(), AliasSet::new()];
        by_count[usize::from(context.role == Role::Station)] = sole;
        for station in fleet.iter_role(Role::Station).filter(|station| *station != context.id()) {
            let stored = ledger.collect_receipted(|author| author == station);
            for count in (0..by_count.len()).rev() {
                let moved = by_count[count].intersection(&stored);
                by_count[count].remove_all(&moved);
                if let Some(next) = by_count.get_mut(count + 1) {
                    next.insert_all(&moved);
                }
            }
        }
        let [unreceipted, mut sole, receipted] = by_count;
        sole.insert_all(&unreceipted);
        let [mut aliases, receipted] = [sole, receipted].map(limit_set);
        aliases.insert_all(&receipted);
        // A revocation has no time.
        let captured_before = loss_time.filter(|_| !has_revoked_station).unwrap_or(Timestamp::MAX);
        Self { aliases, receipted, captured_before }
    }

    pub fn aliases(&self) -> &AliasSet {
        &self.aliases
    }

    /// Returns `None` unless `item` is exposed. Every saved observation counts equally, so small ones go first.
    pub fn compute_priority(&self, item: &Item, class: TransferClass) -> Option<Priority> {
        let is_exposed = self.aliases.contains(item.alias) && item.captured_at <= self.captured_before;
        let gain = if self.receipted.contains(item.alias) { RECEIPTED_GAIN } else { 1.0 };
        let (deadline, score) = (Deadline::At(Timestamp::MIN), to_score(gain, item.size_bytes));
        is_exposed.then_some(Priority { class, deadline, score })
    }
}

/// Returns the members of `aliases` for which at most two stations other than `receiver` have a valid receipt.
pub fn filter_exposed(ledger: &ReceiptLedger, aliases: &AliasSet, receiver: NodeId) -> AliasSet {
    let mut exposed = AliasSet::new();
    for (stream, sequences) in aliases.iter_streams() {
        let [mut once, mut twice, mut thrice] = [(); 3].map(|()| SequenceSet::new());
        for (_, receipted) in ledger.iter_receipts(stream, |station| station != receiver) {
            thrice |= &twice & &receipted;
            twice |= &once & &receipted;
            once |= receipted & sequences;
        }
        exposed.insert_stream(stream, sequences - &thrice);
    }
    exposed
}

/// Moves the capture `deadline` of an exposed copy forward by one cycle, which leaves the copies that it overtakes the
/// other cycle of promise 5. Exposed copies keep their order.
pub fn advance_deadline(context: &Context, deadline: Deadline) -> Deadline {
    let Deadline::At(time) = deadline else { return deadline };
    Deadline::At(time.saturating_sub(context.cycle_ms()))
}
