//! What the state machine knows of one observation.

use std::ops::Range;
use std::sync::Arc;

use crate::Timestamp;
use crate::alias::Alias;
use crate::footprint::{Footprint, ScanOutline};
use crate::grid::{Coverage, Position};
use crate::value::KindId;

/// Payloads are verified, resumed and split in chunks of this size.
pub const CHUNK_BYTES: u32 = 64 * 1024;

/// The part of an observation's header that decisions need. Drivers keep the signed header and the payload.
///
/// Two aliases of one id are two items.
#[derive(Clone, Debug, PartialEq)]
pub struct Item {
    pub alias: Alias,
    /// The first eight bytes of the id, big-endian. Retractions match on it.
    pub id_prefix: u64,
    /// As the origin signed it. It may be in the future: see [`crate::clock::is_in_future`].
    pub captured_at: Timestamp,
    /// `None` for a kind that the manifest lacks. Such an item is archived and has no value.
    pub kind: Option<KindId>,
    /// Its header names other observations in `supersedes`.
    pub is_correction: bool,
    pub importance: f32,
    pub size_bytes: u32,
    pub position: Position,
    /// See [`crate::footprint::Footprint::compute_item_cells`].
    pub cells: Coverage,
    /// See [`Footprint::radius_m`].
    pub radius_m: f32,
    /// See [`Footprint::to_scan_outline`]. Only the planner reads it, so a query's items have `None`.
    pub outline: Option<Arc<ScanOutline>>,
}

impl Item {
    /// Without `outline`, the result is the disc that contains the footprint.
    pub fn get_footprint(&self) -> Footprint<'_> {
        let outline = self.outline.as_ref().map(|scan| &scan.outline);
        Footprint { position: self.position, radius_m: self.radius_m.into(), outline }
    }

    /// Returns [`Footprint::compute_touched_cells`].
    pub fn get_touched_cells(&self) -> &Coverage {
        self.outline.as_ref().map_or(&self.cells, |scan| &scan.touched_cells)
    }
}

/// A range of payload bytes. It starts on a chunk boundary, and ends on one or at the end of the payload.
pub type ByteRange = Range<u32>;
