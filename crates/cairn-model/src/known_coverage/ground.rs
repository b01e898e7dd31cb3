//! The ground that only missing scans cover, which cells overlook if other scans on board share those cells.

use std::collections::BTreeMap;

use super::{Capture, KindAmounts};
use crate::footprint::{Footprint, Outline};
use crate::grid::Position;
use crate::shape::cover::GroundSample;
use crate::shape::{Figures, Shape};
use crate::value::KindId;

/// It becomes a figure only if a scan of its kind is missing.
struct OwnedFootprint {
    position: Position,
    radius_m: f64,
    outline: Option<Box<Outline>>,
}

#[derive(Default)]
struct KindFootprints {
    on_board: Vec<OwnedFootprint>,
    missing: Vec<OwnedFootprint>,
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
    kinds: BTreeMap<KindId, KindFootprints>,
}

impl<'a> ScanGround<'a> {
    pub fn new(shape: &'a Shape) -> Self {
        Self { shape, kinds: BTreeMap::new() }
    }

    /// `value` is that of `capture` in one cell.
    pub fn add_scan(&mut self, capture: &Capture, footprint: Footprint, value: f32, is_on_board: bool) {
        let Footprint { position, radius_m, outline } = footprint;
        let footprint = OwnedFootprint { position, radius_m, outline: outline.cloned().map(Box::new) };
        let scans = self.kinds.entry(capture.kind).or_default();
        if is_on_board {
            return scans.on_board.push(footprint);
        }
        scans.missing.push(footprint);
        scans.missing_value += f64::from(value);
        scans.missing_bytes += u64::from(capture.size_bytes);
        scans.missing_cell_count += capture.cells.len();
    }

    /// `amounts` is by kind, and `cell_count` that of the ground. Without a missing scan it costs nothing.
    pub fn list_gaps(&self, amounts: &[KindAmounts], cell_count: usize) -> Vec<GroundGap> {
        let (mut sample, mut gaps) = (None, Vec::new());
        for (&kind, scans) in self.kinds.iter().filter(|(_, scans)| !scans.missing.is_empty()) {
            let mut figures = Figures::with_capacity(self.shape, scans.on_board.len() + scans.missing.len());
            let sample = sample.get_or_insert_with(|| GroundSample::new(self.shape, &figures));
            let add_figure = |&OwnedFootprint { position, radius_m, ref outline }| {
                figures.add_footprint(Footprint { position, radius_m, outline: outline.as_deref() })
            };
            let indexes = Vec::from_iter(scans.on_board.iter().chain(&scans.missing).map(add_figure));
            let on_board_share = sample.measure_share(&figures, &indexes[..scans.on_board.len()]);
            let known_share = sample.measure_share(&figures, &indexes);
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

#[cfg(test)]
mod tests {
    use crate::alias::{Alias, StreamId};
    use crate::fleet::NodeId;
    use crate::grid::{Position, Resolution, compute_coverage};
    use crate::header_codec::tests::create_fleet;
    use crate::item::Item;
    use crate::known_coverage::{KnownCoverage, UploadGap, estimate_recall};
    use crate::query_area::QueryArea;
    use crate::shape::Shape;
    use crate::value::KindId;

    fn create_scan(source: u16, sequence: u32, position: Position, radius_m: f32, importance: f32) -> Item {
        Item {
            alias: Alias { stream: StreamId::new(NodeId(source), 1), sequence },
            id_prefix: sequence.into(),
            captured_at: 0,
            kind: Some(KindId(0)),
            is_correction: false,
            importance,
            size_bytes: 1024,
            position,
            cells: compute_coverage(position, radius_m.into(), Resolution::Ten),
            radius_m,
            outline: None,
        }
    }

    #[test]
    fn a_missing_wide_scan_lowers_the_recall_although_better_small_scans_are_in_all_of_its_cells() {
        let mut fleet = create_fleet();
        fleet.model.kinds[0].is_distinct = false;
        let centre = Position::from_degrees(68.0, -150.0).unwrap();
        let area = QueryArea::from_shape(Shape::from_disc(centre.to_coord(), 300.0), Resolution::Ten);
        let wide = create_scan(2, 0, centre, 400.0, 0.9);
        // The small scans are of this node for source 0, so that other robots add no cell at all.
        for source in [0, 1] {
            let create_known = |has_wide: bool| {
                let known = KnownCoverage::new(area.region(), &fleet, NodeId(0), 0, UploadGap::default());
                let mut known = known.with_ground(area.shape()).with_missing();
                for (sequence, centre) in (1..).zip(wide.cells.iter().filter_map(|cell| cell.get_centre())) {
                    let position = Position::from_degrees(centre.y, centre.x).unwrap();
                    known.add_item(&create_scan(source, sequence, position, 5.0, 1.0), true);
                }
                known.add_item(&wide, has_wide);
                known
            };
            let [without, with] =
                [false, true].map(|has_wide| estimate_recall(&create_known(has_wide).compute_amounts(), true));
            assert!(
                without.unwrap() < 0.15 && with == Some(1.0),
                "recall {without:?} without the scan, {with:?} with it"
            );
            let missing = create_known(false).into_missing(|payload| payload.gain);
            assert_eq!(Vec::from_iter(missing.iter().map(|(_, payload)| payload.size_bytes)), [1024]);
        }
    }
}
