//! Filling a station's candidate index from its store, after a start or a change of values or readability, and keeping it small.
//!
//! It reads the live streams and then the retired ones, most recently retired first. Each stream is read from its newest
//! item, and ends at a batch without value. The retired streams end at a page without value.

use std::collections::VecDeque;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::item::Item;
use cairn_model::sequence_set::SequenceSet;
use cairn_model::storage::{RetiredSelection, RetiredStream};
use rustc_hash::FxHashSet;

use crate::context::Context;
use crate::inventory::Inventory;
use crate::planner::flood::FloodOrder;
use crate::planner::level::{LevelScale, compute_key};
use crate::timer::has_elapsed;

/// A failed read of the index is repeated this soon, which leaves a link time to start within the 20 s of promise 4.
pub const READ_RETRY_MS: i64 = 5000;
const BATCH_ITEM_COUNT: u64 = 4096;
const PAGE_STREAM_COUNT: u32 = 4096;
/// Bounds a station's planner index, at about 170 bytes a candidate.
const MAX_CANDIDATE_COUNT: usize = 5_000_000;
/// A smaller index keeps items without value too, because a clock that runs ahead makes all of them seem so.
const MIN_CANDIDATE_COUNT: usize = MAX_CANDIDATE_COUNT / 100;
const TRIM_PERIOD_MS: i64 = 12 * 3_600_000;

/// The progress through the retired streams.
struct RetiredCursor {
    /// The rows below this number remain.
    number: u64,
    /// The streams that were live when the loading began, and so are not read again if they have retired since.
    live_streams: FxHashSet<StreamId>,
    /// Whether any item since the last page has had value.
    has_value: bool,
}

#[derive(Default)]
pub struct CandidateLoader {
    /// The sequences that remain of each stream.
    unread: VecDeque<(StreamId, SequenceSet)>,
    /// The older sequences of the streams in the batch in progress. `None` if there is no such batch, or it is from
    /// before the last [`Self::start_loading`].
    batch_remainder: Option<Vec<(StreamId, SequenceSet)>>,
    cursor: Option<RetiredCursor>,
    /// The cursor's number at the read of retired streams in progress.
    page_number: Option<u64>,
    page_failed_at: Option<Timestamp>,
    trimmed_at: Option<Timestamp>,
}

impl CandidateLoader {
    /// Schedules everything that the station holds. The index must be empty.
    pub fn start_loading(&mut self, inventory: &Inventory) {
        self.unread = inventory.held().iter_streams().map(|(stream, sequences)| (stream, sequences.clone())).collect();
        self.batch_remainder = None;
        let live_streams = self.unread.iter().map(|(stream, _)| *stream).collect();
        self.cursor = Some(RetiredCursor { number: u64::MAX, live_streams, has_value: true });
    }

    /// Schedules a stream whose row, of `number`, is deleted before the cursor has reached it.
    pub fn add_revived(&mut self, stream: StreamId, number: u64, sequences: &SequenceSet) {
        if self.cursor.as_mut().is_some_and(|cursor| number < cursor.number && cursor.live_streams.insert(stream)) {
            self.unread.push_back((stream, sequences.clone()));
        }
    }

    /// Returns the aliases to read for the next [`Self::finish_batch`].
    pub fn start_batch(&mut self) -> Option<AliasSet> {
        let mut aliases = AliasSet::new();
        let mut remainder = Vec::new();
        let mut item_count = 0;
        while item_count < BATCH_ITEM_COUNT
            && let Some((stream, unread)) = self.unread.pop_front()
        {
            let older = unread.select_lowest(unread.len().saturating_sub(BATCH_ITEM_COUNT));
            let newest = unread - &older;
            item_count += newest.len();
            aliases.insert_stream(stream, newest);
            if !older.is_empty() {
                remainder.push((stream, older));
            }
        }
        self.batch_remainder = (item_count > 0).then_some(remainder);
        (item_count > 0).then_some(aliases)
    }

    /// Schedules `aliases`, whose read has failed, for a later batch.
    pub fn add_unread(&mut self, aliases: &AliasSet) {
        self.unread.extend(aliases.iter_streams().map(|(stream, sequences)| (stream, sequences.clone())));
    }

    /// A payload that an outage makes unreadable is no candidate, or it would take the place of readable ones in each plan.
    pub fn finish_batch(
        &mut self,
        context: &Context,
        inventory: &mut Inventory,
        flood_order: &mut FloodOrder,
        items: &[Arc<Item>],
        is_readable: impl Fn(Alias) -> bool,
    ) {
        let Some(remainder) = self.batch_remainder.take() else { return };
        let fleet = context.fleet();
        let scale = LevelScale::new(fleet, context.now);
        let is_index_small = inventory.index().count_candidates() < MIN_CANDIDATE_COUNT;
        let may_have_value = |item: &Item| {
            let mut kinds = fleet.model.kinds.iter().enumerate();
            kinds.any(|(kind_index, kind)| {
                scale.to_level(kind_index, compute_key(fleet.created_at, kind, 1.0, item.captured_at)) > 1
            })
        };
        let mut valuable_streams = FxHashSet::default();
        for item in items {
            if inventory.may_contain(item.alias) && (is_index_small || may_have_value(item)) {
                valuable_streams.insert(item.alias.stream);
                if is_readable(item.alias) {
                    inventory.index_mut().insert(item, fleet);
                    flood_order.insert(&context.config, item);
                }
            }
        }
        self.unread.extend(remainder.into_iter().filter(|(stream, _)| valuable_streams.contains(stream)));
        if let Some(cursor) = &mut self.cursor {
            // A failed read does not show that older streams have no value.
            cursor.has_value |= items.is_empty() || !valuable_streams.is_empty();
        }
        if inventory.index().count_candidates() >= MAX_CANDIDATE_COUNT {
            self.unread = VecDeque::new();
            self.cursor = None;
        }
    }

    /// Returns the retired streams to read for the next [`Self::finish_page`], once all earlier ones are indexed.
    pub fn poll_page(&mut self, now: Timestamp) -> Option<RetiredSelection> {
        let awaits_retry = self.page_failed_at.is_some_and(|time| !has_elapsed(now, time, READ_RETRY_MS));
        if awaits_retry || self.page_number.is_some() || self.batch_remainder.is_some() || !self.unread.is_empty() {
            return None;
        }
        self.cursor.take_if(|cursor| !cursor.has_value);
        let number = self.cursor.as_ref()?.number;
        self.page_number = Some(number);
        Some(RetiredSelection::Before { number, limit: PAGE_STREAM_COUNT })
    }

    /// `rows` is `None` if the read failed.
    pub fn finish_page(&mut self, rows: Option<Vec<RetiredStream>>, now: Timestamp) {
        let page_number = self.page_number.take();
        self.page_failed_at = rows.is_none().then_some(now);
        let Some(rows) = rows else { return };
        let Some(cursor) = self.cursor.as_mut().filter(|cursor| Some(cursor.number) == page_number) else { return };
        cursor.number = rows.last().map_or(0, |row| row.number);
        let is_last = rows.len() < PAGE_STREAM_COUNT as usize;
        let unread = rows.into_iter().filter(|row| !cursor.live_streams.contains(&row.stream));
        self.unread.extend(unread.map(|row| (row.stream, row.sequences)));
        cursor.has_value = self.unread.is_empty();
        if is_last {
            self.cursor = None;
        }
    }

    /// Keeps a station's memory proportional to its recent items.
    pub fn trim_index(&mut self, context: &Context, inventory: &mut Inventory) {
        if self.trimmed_at.take_if(|time| *time > context.now + TRIM_PERIOD_MS).is_some() {
            // The clock was far ahead at the last trim, which therefore dropped items that still have value.
            inventory.rebuild_index(context.fleet());
            self.start_loading(inventory);
        }
        let is_due = self.trimmed_at.is_none_or(|time| has_elapsed(context.now, time, TRIM_PERIOD_MS));
        let limit = if is_due { MIN_CANDIDATE_COUNT } else { MAX_CANDIDATE_COUNT };
        if inventory.index().count_candidates() > limit {
            self.trimmed_at = Some(context.now);
            inventory
                .index_mut()
                .remove_lowest(&LevelScale::new(context.fleet(), context.now), MAX_CANDIDATE_COUNT * 9 / 10);
        }
    }
}
