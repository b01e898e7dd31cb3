//! The ground that only missing scans cover, which cells overlook if other scans on board share those cells.

use std::collections::BTreeMap;

use super::{Capture, KindAmounts};
use crate::footprint::Footprint;
use crate::shape::cover::GroundSample;
use crate::shape::{Figures, Shape};
use crate::value::KindId;

#[derive(Default)]
struct KindFootprints {
    /// Indexes of [`ScanGround::figures`].
    on_board: Vec<u32>,
    missing: Vec<u32>,
    /// The sums over `missing`.
    missing_value: f64,
    missing_bytes: u64,
    missing_cell_count: usize,
}

/// The ground of one kind that only missing scans cover, beyond their cells without a scan on board.
pub(super) struct GroundGap {
    pub kind: KindId,
    pub value: f64,
    /// About what the scans that close it take.
    pub size_bytes: u32,
}

/// The queried ground, with the footprints of the known scans.
pub(super) struct ScanGround<'a> {
    pub shape: &'a Shape,
    figures: Figures,
    kinds: BTreeMap<KindId, KindFootprints>,
}

impl<'a> ScanGround<'a> {
    pub fn new(shape: &'a Shape) -> Self {
        Self { shape, figures: Figures::new(shape), kinds: BTreeMap::new() }
    }

    /// `value` is that of `capture` in one cell.
    pub fn add_scan(&mut self, capture: &Capture, footprint: Footprint, value: f32, is_on_board: bool) {
        let (index, scans) = (self.figures.add_footprint(footprint), self.kinds.entry(capture.kind).or_default());
        if is_on_board {
            return scans.on_board.push(index);
        }
        scans.missing.push(index);
        scans.missing_value += f64::from(value);
        scans.missing_bytes += u64::from(capture.size_bytes);
        scans.missing_cell_count += capture.cells.len();
    }

    /// `amounts` is by kind, and `cell_count` that of the ground. Without a missing scan it costs nothing.
    pub fn list_gaps(&self, amounts: &[KindAmounts], cell_count: usize) -> Vec<GroundGap> {
        let (mut sample, mut gaps) = (None, Vec::new());
        for (&kind, scans) in self.kinds.iter().filter(|(_, scans)| !scans.missing.is_empty()) {
            let sample = sample.get_or_insert_with(|| GroundSample::new(self.shape, &self.figures));
            let on_board_share = sample.measure_share(&self.figures, &scans.on_board);
            let known_share = sample.measure_share(&self.figures, &[&scans.on_board[..], &scans.missing].concat());
            let KindAmounts { known, on_board, .. } = amounts[usize::from(kind.0)];
            let gap_cells =
                (known_share - on_board_share) * cell_count as f64 - (known.cell_count - on_board.cell_count) as f64;
            if gap_cells > 0.0 {
                let share = (gap_cells / scans.missing_cell_count as f64).clamp(1.0 / scans.missing.len() as f64, 1.0);
                let value = gap_cells * scans.missing_value / scans.missing.len() as f64;
                gaps.push(GroundGap { kind, value, size_bytes: (share * scans.missing_bytes as f64) as u32 });
            }
        }
        gaps
    }
}
