//! Checks an answer against the definition of value, without the node's index or ranking.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use cairn_client::Answer;
use cairn_model::fleet::Area;
use cairn_model::grid::{Cell, compute_coverage};
use cairn_model::observation::Metadata;
use cairn_model::value::{KindId, ValueModel};
use cairn_testbed::cluster::CaptureHistory;
use rayon::prelude::*;

/// A degree of longitude is longer than this below 80 degrees of latitude.
const MIN_DEGREE_M: f64 = 19_000.0;

/// The observations that a node holds in or near one area, by id, with their cells in the area.
pub struct AreaHoldings {
    model: ValueModel,
    pub observations: HashMap<String, (Metadata, KindId, Vec<Cell>)>,
}

impl AreaHoldings {
    pub fn new(history: &CaptureHistory, area: &Area, is_held: impl Fn(usize) -> bool + Sync) -> Result<Self> {
        let (min, max) = (area.bounds.min(), area.bounds.max());
        let rows = history.scenario.observations.par_iter().enumerate().filter(|(index, row)| {
            let margin = (f64::from(row.radius_m) + 100.0) / MIN_DEGREE_M;
            (min.x - margin..max.x + margin).contains(&row.position.lon())
                && (min.y - margin..max.y + margin).contains(&row.position.lat())
                && is_held(*index)
        });
        let model = history.scenario.settings.model.clone();
        let observations = rows.map(|(index, row)| {
            let coverage = compute_coverage(row.position, row.radius_m.into(), model.resolution);
            let cells: Vec<_> = coverage.iter().filter(|cell| area.get_region().contains(*cell)).collect();
            let header = history.build_observation(index)?.0;
            Ok((header.compute_id()?.to_string(), (header.metadata, row.kind, cells)))
        });
        let observations = observations.collect::<Result<_>>()?;
        Ok(Self { model, observations })
    }

    fn compute_value<'a>(&self, ids: impl Iterator<Item = &'a String>, now: i64) -> f64 {
        let mut maxima = HashMap::<_, f64>::new();
        for (metadata, kind, cells) in ids.map(|id| &self.observations[id]) {
            let age_s = (now - metadata.captured_at) as f64 / 1e3;
            let value = self.model.kinds[usize::from(kind.0)].compute_value(metadata.importance(), age_s);
            for cell in cells {
                maxima.entry((*kind, *cell)).and_modify(|maximum| *maximum = maximum.max(value)).or_insert(value);
            }
        }
        maxima.values().sum()
    }

    /// Fails unless `answer` lists only held observations, with their true headers, has the value of all of them,
    /// and lists each distinct one that covers a cell.
    pub fn check_answer(&self, answer: &Answer) -> Result<()> {
        for header in answer.features.iter().map(|feature| &feature.properties.header) {
            let (expected, ..) =
                self.observations.get(&header.id).with_context(|| format!("{header:?} is not held"))?;
            ensure!((&header.source, header.captured_at.as_millisecond()) == (&expected.source, expected.captured_at));
        }
        let now = answer.answered_at.as_millisecond();
        let expected = self.compute_value(self.observations.keys(), now);
        let listed = self.compute_value(answer.features.iter().map(|feature| &feature.id), now);
        ensure!((listed / expected - 1.0).abs() < 1e-6, "the answer has value {listed}, expected {expected}");
        let listed_ids: HashSet<_> = answer.features.iter().map(|feature| &feature.id).collect();
        for (id, (_, kind, cells)) in &self.observations {
            let is_required = self.model.is_distinct(Some(*kind)) && !cells.is_empty();
            ensure!(!is_required || listed_ids.contains(id), "the answer lacks the distinct observation {id}");
        }
        Ok(())
    }
}
