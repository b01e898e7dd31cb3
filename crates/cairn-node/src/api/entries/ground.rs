//! The ground of an entry, and the measurement of what a node's store has of it. Robots and stations share both.

use std::borrow::Cow;
use std::collections::HashSet;
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::field_report::{EntryMeter, EntryReport, EntryValues, compute_fingerprint};
use cairn_model::fleet::{Area, Fleet, NodeId};
use cairn_model::grid::Region;
use cairn_model::item::Item;
use cairn_model::query_area::QueryArea;
use cairn_model::record_body::{decode_region, encode_region};
use cairn_store::{Holding, ScanFilter, StoreError};
use geo::{Coord, Rect};

use crate::NodeHandle;

/// Bounds the size of an entry outside the named areas: 20 km² at resolution 10, in up to 250 bytes.
pub const MAX_TILE_COUNT: usize = 4;
/// About a metre, so that the rectangle around the centres of some cells contains them.
const BOUNDS_MARGIN_DEGREES: Coord = Coord { x: 1e-5, y: 1e-5 };

#[derive(Clone, Debug, PartialEq)]
pub enum Ground {
    Area(String),
    Cells(Arc<Region>),
}

impl Ground {
    pub fn from_report(entry: &EntryReport) -> Self {
        match entry.area.as_str() {
            "" => Self::Cells(decode_region(&entry.tiles[..entry.tiles.len().min(MAX_TILE_COUNT)]).into()),
            name => Self::Area(name.into()),
        }
    }

    /// Returns an entry that has only this ground.
    pub fn to_report(&self) -> EntryReport {
        match self {
            Self::Area(name) => EntryReport { area: name.clone(), ..EntryReport::default() },
            Self::Cells(region) => EntryReport { tiles: encode_region(region), ..EntryReport::default() },
        }
    }

    /// Returns `None` if the manifest has no such area, or the cells lie on both sides of the antimeridian.
    pub fn find_area<'a>(&self, fleet: &'a Fleet) -> Option<Cow<'a, Area>> {
        match self {
            Self::Area(name) => fleet.areas.iter().find(|area| area.name == *name).map(Cow::Borrowed),
            Self::Cells(region) => {
                let area = Area::from_region(region.clone(), fleet.model.resolution)?;
                // The rectangle around tiles that are far apart would take long to read.
                (area.bounds.width() * area.bounds.height() < 1.0).then_some(Cow::Owned(area))
            }
        }
    }
}

/// Returns a query's ground that contains the cells of `area`, which is a result of [`Ground::find_area`].
pub fn build_query_area(fleet: &Fleet, area: &Area) -> QueryArea {
    if !area.name.is_empty() {
        return QueryArea::from_area(area, fleet.model.resolution);
    }
    let bounds = Rect::new(area.bounds.min() - BOUNDS_MARGIN_DEGREES, area.bounds.max() + BOUNDS_MARGIN_DEGREES);
    QueryArea::from_geometry(&bounds.to_polygon().into(), fleet.model.resolution)
}

pub fn compute_area_fingerprint(fleet: &Fleet, area: &Area) -> u32 {
    compute_fingerprint(&fleet.model, area.get_region())
}

/// Measures the payloads, headers and summaries that `node` has of `area` for an entry of `robot`. It may block.
pub fn measure_area(
    node: &NodeHandle,
    fleet: &Fleet,
    area: &Area,
    (robot, entered_at): (NodeId, Timestamp),
    is_selected: impl Fn(&Item, Holding) -> bool,
) -> Result<EntryValues, StoreError> {
    let (ground, deletions) = (build_query_area(fleet, area), node.get_snapshot().pending_deletions.clone());
    let mut meter = EntryMeter::new(area.get_region(), fleet, robot, entered_at);
    let filter = ScanFilter {
        captured_since: Some(meter.captured_since()),
        model: Some(&fleet.model),
        retractions: Some(&fleet.retractions),
        deleted_payloads: Some(&deletions),
        ..ScanFilter::default()
    };
    let mut id_prefixes = HashSet::new();
    node.store().scan_area(&ground, filter, |scanned| {
        if id_prefixes.insert(scanned.item.id_prefix) {
            meter.add_item(&scanned.item, is_selected(&scanned.item, scanned.holding));
        }
        // The scan would keep the header of an accepted item.
        false
    })?;
    node.store().visit_summaries(ground.search_region(), |summary| meter.add_summary(&summary))?;
    Ok(meter.compute_values())
}
