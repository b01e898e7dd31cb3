//! The headers of the time before a run, for [`crate::scenario::Settings::history_s`].
//!
//! The history repeats the scenario's own captures once for each duration, in streams of their own. Every station's
//! archive has it, whatever its faults, but offers none of its payloads. The tables of stations and satellites start
//! with the part that is within the retention, and those of robots are empty.

use anyhow::Result;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::fleet::NodeId;
use cairn_model::grid::{Region, Tile};
use cairn_model::item::Item;
use cairn_model::sequence_set::SequenceSet;
use rustc_hash::FxHashMap;

use super::catalog::create_item;
use super::header_table::HeaderCatalog;
use crate::run::Run;
use crate::scenario::Scenario;

/// That of the manual's examples.
const CHECK_MAX_AGE_S: f64 = 10_800.0;
/// The stream of repetition `n` has this nonce plus `n`. Repetition 0 is the scenario itself, and only a template.
const FIRST_NONCE: u64 = 0xFFFF_0000_0000;

/// Returns the template of `stream` and the number of durations by which it precedes that, if it is of the history.
pub fn split_stream(stream: StreamId) -> Option<(StreamId, u32)> {
    let template = StreamId::new(stream.source(), FIRST_NONCE);
    let repetition = stream.0.checked_sub(template.0).and_then(|number| u16::try_from(number).ok())?;
    Some((template, repetition.into()))
}

#[derive(Default)]
pub struct PreloadedHistory {
    duration_ms: i64,
    repetition_count: u32,
    /// The items of repetition 0, by node index and sequence number.
    templates: Vec<Vec<Item>>,
    tiles: FxHashMap<Tile, Vec<Alias>>,
}

impl PreloadedHistory {
    pub fn new(scenario: &Scenario, header_catalog: &HeaderCatalog) -> Result<Self> {
        let settings = &scenario.settings;
        let repetition_count = (settings.history_s / settings.duration_s).ceil() as u32;
        anyhow::ensure!(
            repetition_count <= u16::MAX.into(),
            "history_s {} exceeds {} times duration_s",
            settings.history_s,
            u16::MAX
        );
        let (duration_ms, templates) = (settings.get_duration_ms(), vec![Vec::new(); scenario.nodes.len()]);
        let mut history = Self { duration_ms, repetition_count, templates, tiles: FxHashMap::default() };
        for (index, row) in (0..).zip(&scenario.observations).filter(|_| repetition_count > 0) {
            let templates = &mut history.templates[row.robot.index()];
            let alias = Alias { stream: StreamId::new(row.robot, FIRST_NONCE), sequence: templates.len() as u32 };
            let item = create_item(index, row, alias, settings.to_timestamp(row.time_s), settings.model.resolution);
            header_catalog.register_item(scenario, &item)?;
            item.cells.iter_tiles().for_each(|(tile, _)| history.tiles.entry(tile).or_default().push(alias));
            templates.push(item);
        }
        Ok(history)
    }

    pub fn is_empty(&self) -> bool {
        self.repetition_count == 0
    }

    fn repeat_item(&self, template: &Item, repetition: u32) -> Item {
        let alias = Alias { stream: StreamId(template.alias.stream.0 + u64::from(repetition)), ..template.alias };
        Item { alias, captured_at: template.captured_at - i64::from(repetition) * self.duration_ms, ..template.clone() }
    }

    fn get_templates(&self, source: NodeId) -> &[Item] {
        self.templates.get(source.index()).map_or(&[], Vec::as_slice)
    }

    /// Returns the items that cover a cell of `region`, in the order of their aliases.
    pub fn iter_region(&self, region: &Region) -> impl Iterator<Item = Item> {
        let mut aliases = Vec::from_iter(region.tiles.keys().filter_map(|tile| self.tiles.get(tile)).flatten());
        aliases.sort_unstable();
        aliases.dedup();
        let templates =
            aliases.into_iter().map(|alias| &self.get_templates(alias.stream.source())[alias.sequence as usize]);
        let templates = Vec::from_iter(templates.filter(|item| item.cells.overlaps(region)));
        let sources = Vec::from_iter(
            templates.chunk_by(|left, right| left.alias.stream == right.alias.stream).map(<[_]>::to_vec),
        );
        sources.into_iter().flat_map(move |templates| {
            let indexes = (1..=self.repetition_count).flat_map({
                let count = templates.len();
                move |repetition| (0..count).map(move |index| (repetition, index))
            });
            indexes.map(move |(repetition, index)| self.repeat_item(templates[index], repetition))
        })
    }

    /// Returns the items of those `aliases` that are of the history.
    pub fn iter_aliases(&self, aliases: &AliasSet) -> impl Iterator<Item = Item> {
        let streams = aliases.iter_streams().filter_map(|(stream, sequences)| Some((split_stream(stream)?, sequences)));
        streams.flat_map(move |((template, repetition), sequences)| {
            let templates = sequences
                .iter()
                .map_while(move |sequence| self.get_templates(template.source()).get(sequence as usize));
            templates.map(move |template| self.repeat_item(template, repetition))
        })
    }

    /// Returns the aliases that were captured from `min_captured_at` on, and the latest capture time among the others.
    pub fn split_aliases(&self, min_captured_at: Timestamp) -> (AliasSet, Option<Timestamp>) {
        let (mut recent, mut omitted_until) = (AliasSet::new(), None);
        for templates in self.templates.iter().filter(|templates| !templates.is_empty()) {
            for repetition in 1..=self.repetition_count {
                let shift_ms = i64::from(repetition) * self.duration_ms;
                let old_count = templates.partition_point(|item| item.captured_at - shift_ms < min_captured_at);
                omitted_until =
                    omitted_until.max(templates[..old_count].last().map(|item| item.captured_at - shift_ms));
                let sequences = SequenceSet::from_runs(std::iter::once(old_count as u32..templates.len() as u32));
                recent.insert_stream(StreamId(templates[0].alias.stream.0 + u64::from(repetition)), sequences);
            }
        }
        (recent, omitted_until)
    }
}

/// Returns the `history` object of `report.json`: the share of the scored entries that pass the default check with
/// [`CHECK_MAX_AGE_S`], of all and of those with notice.
pub fn summarize_checks(scenario: &Scenario, run: &Run) -> serde_json::Value {
    let settings = &scenario.settings;
    let passes_check = |visit_index: usize, entry_s: f64| {
        let statements = run.find_answer(visit_index).map_or(&[][..], |answer| &answer.completeness);
        settings.model.kinds.iter().filter(|kind| kind.is_distinct).all(|kind| {
            let needed_since_s = entry_s
                - kind.max_history_s.unwrap_or(f64::INFINITY).min(entry_s + settings.history_s + settings.duration_s);
            statements.iter().any(|it| {
                it.kind == kind.name && it.since_s < needed_since_s && it.through_s >= entry_s - CHECK_MAX_AGE_S
            })
        })
    };
    let compute_share = |needs_notice: bool| {
        let visits = scenario.visits.iter().enumerate().filter(|(_, visit)| visit.notice.is_some() || !needs_notice);
        let entries = visits
            .filter_map(|(index, visit)| Some((index, visit.entry_s.filter(|time_s| *time_s >= settings.warmup_s)?)));
        let results = Vec::from_iter(entries.map(|(index, entry_s)| passes_check(index, entry_s)));
        results.iter().filter(|is_passed| **is_passed).count() as f64 / results.len() as f64
    };
    serde_json::json!({"passed_share": compute_share(false), "passed_share_with_notice": compute_share(true)})
}
