//! What a station holds and some other station may lack, grouped by age, so that links can send it in order without
//! reading any item from the index.
//!
//! Time is counted in *epochs* of a quarter of a cycle. Their index never decreases, whatever the clock does.

use std::cell::{Ref, RefCell};
use std::collections::BTreeMap;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::item::Item;
use cairn_model::transfer::Deadline;

use crate::context::Context;
use crate::durability::ledger::ReceiptLedger;
use crate::durability::retirement::Revival;
use crate::relay_order::{EPOCHS_PER_CYCLE, RelayWindow, get_epoch_ms};
use crate::timer::Timer;

/// The station at which an item entered sends it to the others. A station with a replica helps this much later, which
/// keeps a dozen links from offering the same item, and is within the two cycles promised.
const REPLICA_DELAY_EPOCHS: i64 = 3 * EPOCHS_PER_CYCLE / 4;
/// Older groups are merged, so that a station that never returns costs a bounded number of sets.
const MAX_AGE_EPOCHS: i64 = 128 * EPOCHS_PER_CYCLE;
/// Bounds the work of one call, and the memory of [`Sets::arrivals`] at 130 KB.
const MAX_ARRIVAL_COUNT: usize = 4096;

/// How an item reached this station.
#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// From the custody of a robot or satellite, so probably no other station has it.
    Upload,
    Replica,
}

/// The key of a group. Groups are sent in its order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct GroupKey {
    send_epoch: i64,
    /// A lower bound of the epoch in which its items were saved.
    saved_epoch: i64,
}

impl GroupKey {
    /// The group of the items that were here before the last start, or for over [`MAX_AGE_EPOCHS`].
    pub const OLDEST: Self = Self { send_epoch: i32::MIN as i64, saved_epoch: i32::MIN as i64 };
}

#[derive(Default)]
struct Sets {
    groups: BTreeMap<GroupKey, AliasSet>,
    /// The union of `groups`.
    members: AliasSet,
    /// Not yet in the sets. While every link keeps up, those are read about once an hour, and one insertion after the
    /// other then finds them in the processor's cache.
    arrivals: Vec<(GroupKey, Alias)>,
}

impl Sets {
    fn insert_arrivals(&mut self) {
        for (key, alias) in self.arrivals.drain(..) {
            self.groups.entry(key).or_default().insert(alias);
            self.members.insert(alias);
        }
    }
}

#[derive(Default)]
pub struct ReplicationBacklog {
    /// Read it with [`Self::read_sets`].
    sets: RefCell<Sets>,
    epoch: i64,
    epoch_timer: Timer,
}

impl ReplicationBacklog {
    /// Adds what was `unreplicated` at the start of the node.
    pub fn insert_restored(&mut self, unreplicated: AliasSet) {
        let sets = self.sets.get_mut();
        sets.members = unreplicated.clone();
        sets.groups.insert(GroupKey::OLDEST, unreplicated);
    }

    /// Adds a stream that had retired without some station, in the group of its first capture.
    pub fn insert_revived(&mut self, context: &Context, revival: &Revival) {
        let key = revival.first_captured_at.map_or(GroupKey::OLDEST, |captured_at| {
            let saved_epoch = self.compute_saved_epoch(context, captured_at);
            GroupKey { send_epoch: saved_epoch, saved_epoch }
        });
        let sets = self.sets.get_mut();
        let added = &revival.sequences - sets.members.get_stream(revival.stream).cloned().unwrap_or_default();
        sets.groups.entry(key).or_default().insert_stream(revival.stream, added.clone());
        sets.members.insert_stream(revival.stream, added);
    }

    pub fn insert_item(&mut self, context: &Context, item: &Item, source: Source) -> GroupKey {
        let key = match source {
            Source::Upload => self.get_current_key(),
            Source::Replica => self.compute_replica_key(context, item),
        };
        let sets = self.sets.get_mut();
        sets.arrivals.push((key, item.alias));
        if sets.arrivals.len() >= MAX_ARRIVAL_COUNT {
            sets.insert_arrivals();
        }
        key
    }

    fn read_sets(&self) -> Ref<'_, Sets> {
        // Arrivals need `&mut self`, so no earlier result of this method is alive while there are any.
        if !self.sets.borrow().arrivals.is_empty() {
            self.sets.borrow_mut().insert_arrivals();
        }
        self.sets.borrow()
    }

    pub fn members(&self) -> Ref<'_, AliasSet> {
        Ref::map(self.read_sets(), |sets| &sets.members)
    }

    pub fn get_current_key(&self) -> GroupKey {
        GroupKey { send_epoch: self.epoch, saved_epoch: self.epoch }
    }

    fn compute_saved_epoch(&self, context: &Context, captured_at: Timestamp) -> i64 {
        let age_epochs = context.now.saturating_sub(captured_at) / get_epoch_ms(context);
        self.epoch - age_epochs.clamp(0, MAX_AGE_EPOCHS)
    }

    fn compute_replica_key(&self, context: &Context, item: &Item) -> GroupKey {
        let saved_epoch = self.compute_saved_epoch(context, item.captured_at);
        GroupKey { send_epoch: saved_epoch + REPLICA_DELAY_EPOCHS, saved_epoch }
    }

    /// Returns the deadline on a terrestrial link of `item`, which is in the group of `key`.
    pub fn compute_deadline(&self, context: &Context, key: GroupKey, item: &Item) -> Deadline {
        let key = if key == GroupKey::OLDEST { self.compute_replica_key(context, item) } else { key };
        Deadline::At(context.started_at + (key.send_epoch + 1) * get_epoch_ms(context))
    }

    /// Returns whether the group of `key` may have been saved over a cycle ago.
    pub fn is_old(&self, key: GroupKey) -> bool {
        key.saved_epoch < self.epoch - EPOCHS_PER_CYCLE
    }

    /// Advances the epoch. Once per cycle, it drops what every station has receipted or this one no longer has `held`.
    pub fn handle_tick(&mut self, context: &Context, ledger: &ReceiptLedger, held: &AliasSet) {
        if !self.epoch_timer.poll(context.now, get_epoch_ms(context)) {
            return;
        }
        self.epoch += 1;
        if self.epoch % EPOCHS_PER_CYCLE != 0 {
            return;
        }
        let sets = self.sets.get_mut();
        sets.insert_arrivals();
        sets.members = ledger.filter_unreplicated(&sets.members.intersection(held));
        for (key, group) in std::mem::take(&mut sets.groups) {
            let remaining = group.intersection(&sets.members);
            if !remaining.is_empty() {
                let key = if key.saved_epoch < self.epoch - MAX_AGE_EPOCHS { GroupKey::OLDEST } else { key };
                sets.groups.entry(key).or_default().insert_all(&remaining);
            }
        }
    }

    /// Returns the first group from `first_key` on that has members of `aliases`, and those members.
    pub fn find_first_group(&self, first_key: GroupKey, aliases: &AliasSet) -> Option<(GroupKey, AliasSet)> {
        let sets = self.read_sets();
        let mut groups = sets.groups.range(first_key..).map(|(key, group)| (*key, group.intersection(aliases)));
        groups.find(|(_, members)| !members.is_empty())
    }

    fn get_age_epochs(&self, key: GroupKey) -> i64 {
        self.epoch - if key == GroupKey::OLDEST { 0 } else { key.saved_epoch }
    }

    fn get_age_cycles(&self, key: GroupKey) -> f32 {
        self.get_age_epochs(key) as f32 / EPOCHS_PER_CYCLE as f32
    }

    /// Returns for how many epochs the oldest upload that is not among `receipted` has been here.
    pub fn find_lag_epochs(&self, receipted: &AliasSet) -> i64 {
        let sets = self.read_sets();
        let mut uploads = sets.groups.iter().filter(|(key, _)| key.send_epoch == key.saved_epoch);
        let oldest = uploads.find(|(_, group)| !group.difference(receipted).is_empty());
        oldest.map_or(0, |(key, _)| self.get_age_epochs(*key).min(MAX_AGE_EPOCHS))
    }

    /// Returns the members of `aliases` that have reached the best age of `window`.
    pub fn filter_old_enough(&self, window: RelayWindow, aliases: &AliasSet) -> AliasSet {
        let mut old = aliases.clone();
        for (key, group) in &self.read_sets().groups {
            if !window.has_reached_best_age(self.get_age_cycles(*key)) {
                old.remove_all(group);
            }
        }
        old
    }

    /// Returns about `max_count` members of `aliases`, those nearest to the best age of `window`.
    pub fn select_for_relay(&self, window: RelayWindow, aliases: &AliasSet, max_count: u64) -> AliasSet {
        if aliases.len() <= max_count {
            return aliases.clone();
        }
        let sets = self.read_sets();
        let mut groups = Vec::from_iter(&sets.groups);
        let compute_weight = |key: &GroupKey| window.compute_weight(self.get_age_cycles(*key));
        groups.sort_by(|left, right| compute_weight(right.0).total_cmp(&compute_weight(left.0)));
        let mut selected = AliasSet::new();
        // What is in no group was replicated once, and another station has lost it since.
        for group in groups.into_iter().map(|(_, group)| group).chain([aliases]) {
            let Some(free_count @ 1..) = max_count.checked_sub(selected.len()) else { break };
            selected.insert_all(&group.intersection(aliases).difference(&selected).select_first(free_count));
        }
        selected
    }
}
