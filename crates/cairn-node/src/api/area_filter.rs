//! The listing's filter by named area. An observation passes exactly if a query of that area would match it.

use cairn_model::fleet::{Area, Fleet};
use cairn_model::footprint::get_search_margin_m;
use cairn_model::geometry::crosses_antimeridian;
use cairn_model::grid::{Position, Resolution, get_max_radius_m};
use cairn_model::query_area::{Matcher, QueryArea};
use cairn_store::{ListingFilter, ListingPage, Store};

use super::problem::{ApiError, ApiResult};

/// A degree of latitude is nowhere shorter.
const MIN_METRES_PER_DEGREE: f64 = 110_000.0;

/// Returns the corners of a box that contains the position of every footprint that can reach `area`.
fn compute_search_bounds(area: &Area, resolution: Resolution) -> (Position, Position) {
    let lat_margin = (get_max_radius_m(resolution) + get_search_margin_m(resolution)) / MIN_METRES_PER_DEGREE;
    let south = (area.bounds.min().y - lat_margin).max(-90.0);
    let north = (area.bounds.max().y + lat_margin).min(90.0);
    let lon_margin = lat_margin / south.abs().max(north.abs()).to_radians().cos();
    let (mut west, mut east) = (area.bounds.min().x - lon_margin, area.bounds.max().x + lon_margin);
    if west < -180.0 || east > 180.0 || area.geometry.iter().any(|polygon| crosses_antimeridian(polygon.exterior())) {
        (west, east) = (-180.0, 180.0);
    }
    let build_corner = |lat, lon| Position::from_degrees(lat, lon).expect("the coordinates are within their limits");
    (build_corner(south, west), build_corner(north, east))
}

/// As [`Store::list_observations`], for those that also match the area `name`. Only the last page can be empty.
pub fn list_area(
    store: &Store,
    fleet: &Fleet,
    name: &str,
    mut filter: ListingFilter,
    mut cursor: u64,
    limit: usize,
) -> ApiResult<ListingPage> {
    let area = fleet.areas.iter().find(|area| area.name == name);
    let area =
        area.ok_or_else(|| ApiError::for_field("area", name, "the manifest has no such area; see GET /v1/areas"))?;
    filter.bounds.get_or_insert_with(|| compute_search_bounds(area, fleet.model.resolution));
    let query_area = QueryArea::from_area(area, fleet.model.resolution);
    let mut matcher = Matcher::new(&query_area);
    let mut is_partial = false;
    loop {
        let mut page = store.list_observations(&filter, cursor, limit)?;
        is_partial |= page.is_partial;
        page.envelopes
            .retain(|envelope| matcher.match_footprint(envelope.header().metadata.get_footprint(), None).is_some());
        if !page.envelopes.is_empty() || !page.has_more {
            return Ok(ListingPage { is_partial, ..page });
        }
        cursor = page.next_cursor;
    }
}
