//! The known payloads that would add value to those on board, in the order in which a pass would bring them.

use super::{Capture, GroundGap, KnownCoverage};
use crate::grid::{Coverage, TILE_CELL_COUNT};
use crate::priority_queue::PriorityQueue;
use crate::value::KindId;

/// A known observation whose payload is not on board.
#[derive(Clone, Debug)]
pub struct MissingPayload {
    pub kind: KindId,
    pub importance: f32,
    pub size_bytes: u32,
    /// The value that it adds to what is on board and to the missing payloads before it.
    pub gain: f32,
    cell_value: f32,
    cells: Coverage,
}

impl MissingPayload {
    pub(super) fn new(capture: &Capture, cell_value: f32) -> Self {
        let &Capture { kind, importance, size_bytes, cells, .. } = capture;
        Self { kind, importance: importance as f32, size_bytes, gain: 0.0, cell_value, cells: cells.clone() }
    }
}

impl KnownCoverage<'_> {
    /// Keeps what [`Self::into_missing`] needs of each later addition.
    #[must_use]
    pub fn with_missing(self) -> Self {
        Self { missing: Some(Vec::new()), ..self }
    }

    /// Returns the missing payloads that add value, each with its score, best first. `compute_score` must be positive and
    /// proportional to a payload's `gain`.
    pub fn into_missing(mut self, compute_score: impl Fn(&MissingPayload) -> f32) -> Vec<(f32, MissingPayload)> {
        let (mut missing, mut ranked) = (self.missing.take().unwrap_or_default(), Vec::new());
        // The scans that close a gap count as one payload.
        for GroundGap { kind, value, size_bytes } in self.list_gaps(&self.compute_cell_amounts()) {
            let (gain, cells) = (value as f32, Coverage::from_tiles([]));
            let payload = MissingPayload { kind, importance: 1.0, size_bytes, gain, cell_value: 0.0, cells };
            ranked.push((compute_score(&payload), payload));
        }
        // The bits of positive floats have their order.
        let mut upper_bounds: PriorityQueue<_> = (0..missing.len()).map(|index| (u32::MAX, index)).collect();
        loop {
            let evaluate = |(_, index): (u32, usize)| {
                let (payload, mut gain) = (&mut missing[index], 0.0);
                self.visit_held_values(payload, |held_value| gain += (payload.cell_value - *held_value).max(0.0));
                payload.gain = gain;
                (gain > 0.0).then(|| ((compute_score(payload).to_bits(), index), ()))
            };
            let Some(((score_bits, index), ())) = upper_bounds.pop_evaluated(evaluate, |left, right| left < right)
            else {
                ranked.sort_by(|left, right| right.0.total_cmp(&left.0));
                return ranked;
            };
            let payload = &missing[index];
            self.visit_held_values(payload, |held_value| *held_value = held_value.max(payload.cell_value));
            ranked.push((f32::from_bits(score_bits), payload.clone()));
        }
    }

    /// Visits the largest value that is on board or the robot's own, in each of the region's cells that `payload` covers.
    fn visit_held_values(&mut self, payload: &MissingPayload, mut visit: impl FnMut(&mut f32)) {
        for (tile, mask) in payload.cells.iter_tiles() {
            let values = self.tiles.get_mut(&(payload.kind, tile)).expect("the payload was added");
            values.cells.resize(TILE_CELL_COUNT, values.floor);
            for offset in (mask & values.region_mask).iter() {
                let cell = &mut values.cells[usize::from(offset)];
                cell.on_board = cell.on_board.max(cell.own).max(values.floor.on_board).max(values.floor.own);
                visit(&mut cell.on_board);
            }
        }
    }
}
