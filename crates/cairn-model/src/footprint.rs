//! The ground that an observation describes, and the cells that it covers. docs/formats.md gives the encoding.
//!
//! An observation *covers* the cell that contains its position, and every cell whose centre lies in its footprint.

use std::sync::Arc;

use bytes::{Buf, BufMut};
use geo::{Area, BoundingRect, Haversine, Length, LineString, Polygon};

use crate::grid::{Cell, Coverage, Position, Region, Resolution, compute_coverage};
use crate::observation::FieldError;
use crate::shape::{
    METRES_PER_DEGREE, Rasterizer, Shape, compute_distance_m, get_max_cell_radius_m, unwrap_longitudes,
};

/// Headers travel to many robots, so an outline is small: this many vertices take 512 bytes.
pub const MAX_OUTLINE_VERTEX_COUNT: usize = 64;

const DISC_CODE: u8 = 0;
const LINE_CODE: u8 = 1;
const POLYGON_CODE: u8 = 2;

/// The footprint of an observation that is not a disc.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outline {
    /// The ground within half of `width_mm` of a line of at least 2 vertices.
    Line { vertices: Vec<Position>, width_mm: u32 },
    /// The exterior ring, then any holes. Each has at least 3 vertices, and does not repeat its first.
    Polygon { rings: Vec<Vec<Position>> },
}

impl Outline {
    fn get_paths(&self) -> &[Vec<Position>] {
        match self {
            Self::Line { vertices, .. } => std::slice::from_ref(vertices),
            Self::Polygon { rings } => rings,
        }
    }

    fn get_reach_m(&self) -> f64 {
        match self {
            Self::Line { width_mm, .. } => f64::from(*width_mm) / 2000.0,
            Self::Polygon { .. } => 0.0,
        }
    }

    /// Returns the line or the rings, with longitudes that continue across the antimeridian.
    pub(crate) fn iter_unwrapped_paths(&self) -> impl Iterator<Item = LineString> {
        let first_longitude = self.get_paths().iter().flatten().next().map_or(0.0, |vertex| vertex.lon());
        (self.get_paths().iter())
            .map(move |path| unwrap_longitudes(path.iter().map(|vertex| vertex.to_coord()), first_longitude))
    }

    pub fn to_shape(&self) -> Shape {
        let mut paths = self.iter_unwrapped_paths();
        let first_path = paths.next().unwrap_or_else(LineString::empty);
        match self {
            Self::Line { .. } => Shape::from_line(&first_path, self.get_reach_m()),
            Self::Polygon { .. } => Shape::from_polygons(&[Polygon::new(first_path, paths.collect())]),
        }
    }

    /// Returns the radius of the smallest disc around `position` that contains the vertices and their width.
    pub fn compute_radius_m(&self, position: Position) -> f64 {
        let vertices = self.get_paths().iter().flatten();
        let distances_m = vertices.map(|vertex| compute_distance_m(position.to_coord(), vertex.to_coord()));
        distances_m.fold(0.0, f64::max) + self.get_reach_m()
    }

    /// Checks the limits of the format. Self-intersection is refused only at a put, because it harms no receiver.
    pub fn validate(&self) -> Result<(), FieldError> {
        let paths = self.get_paths();
        let vertex_count: usize = paths.iter().map(Vec::len).sum();
        let refuse =
            |reason: String| Err(FieldError::new("footprint", format_args!("of {vertex_count} vertices"), reason));
        if vertex_count > MAX_OUTLINE_VERTEX_COUNT {
            return refuse(format!("exceeds the limit of {MAX_OUTLINE_VERTEX_COUNT}; simplify it"));
        }
        let min_count = if matches!(self, Self::Line { .. }) { 2 } else { 3 };
        if paths.is_empty() || paths.iter().any(|path| path.len() < min_count) {
            return refuse(format!("has a line or ring of fewer than {min_count}"));
        }
        for vertex in paths.iter().flatten() {
            Position::from_degrees(vertex.lat(), vertex.lon())?;
        }
        if self.iter_unwrapped_paths().filter_map(|path| path.bounding_rect()).any(|bounds| bounds.width() >= 180.0) {
            return refuse("spans 180 degrees of longitude or more".into());
        }
        Ok(())
    }

    /// Appends the encoding of a valid outline; `None` is a disc.
    pub fn encode(outline: Option<&Self>, bytes: &mut Vec<u8>) {
        match outline {
            None => bytes.put_u8(DISC_CODE),
            Some(Self::Line { width_mm, .. }) => {
                bytes.put_u8(LINE_CODE);
                bytes.put_u32(*width_mm);
            }
            Some(Self::Polygon { rings }) => {
                bytes.put_u8(POLYGON_CODE);
                bytes.put_u8(rings.len() as u8);
            }
        }
        for path in outline.map_or(&[][..], Self::get_paths) {
            bytes.put_u8(path.len() as u8);
            for vertex in path {
                bytes.put_i32(vertex.lat_e7);
                bytes.put_i32(vertex.lon_e7);
            }
        }
    }

    /// Reads a result of [`Self::encode`] from the start of `bytes`, without validating it.
    pub fn decode(bytes: &mut &[u8]) -> Result<Option<Self>, FieldError> {
        match bytes.try_get_u8()? {
            DISC_CODE => Ok(None),
            LINE_CODE => Ok(Some(Self::Line { width_mm: bytes.try_get_u32()?, vertices: decode_path(bytes)? })),
            POLYGON_CODE => {
                let rings = (0..bytes.try_get_u8()?).map(|_| decode_path(bytes));
                Ok(Some(Self::Polygon { rings: rings.collect::<Result<_, _>>()? }))
            }
            code => Err(FieldError::new("footprint_type", code, "is not 0, 1 or 2")),
        }
    }
}

fn decode_path(bytes: &mut &[u8]) -> Result<Vec<Position>, FieldError> {
    let vertex_count = bytes.try_get_u8()?;
    let mut vertices = Vec::with_capacity(vertex_count.into());
    for _ in 0..vertex_count {
        vertices.push(Position { lat_e7: bytes.try_get_i32()?, lon_e7: bytes.try_get_i32()? });
    }
    Ok(vertices)
}

/// What the planner needs of a scan that is not a disc, beside its covered cells.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ScanOutline {
    pub outline: Outline,
    pub touched_cells: Coverage,
}

/// The ground that an observation describes. Callers bound `radius_m` by [`crate::grid::get_max_radius_m`].
#[derive(Clone, Copy, Debug)]
pub struct Footprint<'a> {
    pub position: Position,
    /// Of the disc around `position` that is the footprint, or that contains `outline`.
    pub radius_m: f64,
    pub outline: Option<&'a Outline>,
}

impl Footprint<'_> {
    /// Checks that `outline`, if there is one, is valid and lies within `radius_m`.
    pub fn validate_outline(&self) -> Result<(), FieldError> {
        let Some(outline) = self.outline else { return Ok(()) };
        outline.validate()?;
        // The allowance keeps a receiver's rounding from refusing what the origin's accepted.
        if self.radius_m < outline.compute_radius_m(self.position) - 0.5 {
            return Err(FieldError::new("radius_m", self.radius_m, "does not contain the footprint"));
        }
        Ok(())
    }

    pub fn to_shape(&self) -> Shape {
        self.outline.map_or_else(|| Shape::from_disc(self.position.to_coord(), self.radius_m), Outline::to_shape)
    }

    /// Returns about the area of the footprint. Where a line overlaps itself, the ground counts twice.
    pub fn estimate_area_m2(&self) -> f64 {
        let Some(outline) = self.outline else { return std::f64::consts::PI * self.radius_m * self.radius_m };
        let mut paths = outline.iter_unwrapped_paths();
        let path = paths.next().unwrap_or_else(LineString::empty);
        let reach_m = outline.get_reach_m();
        match outline {
            Outline::Line { .. } => reach_m * (2.0 * Haversine.length(&path) + std::f64::consts::PI * reach_m),
            Outline::Polygon { .. } => {
                let square_degree_m2 = METRES_PER_DEGREE.powi(2) * self.position.lat().to_radians().cos();
                Polygon::new(path, paths.collect()).unsigned_area() * square_degree_m2
            }
        }
    }

    /// Returns the cells that the observation covers. They count in its value and in an answer's coverage.
    pub fn compute_covered_cells(&self, rasterizer: &mut Rasterizer) -> Coverage {
        if self.outline.is_none() && is_small_radius(self.radius_m, rasterizer.resolution()) {
            return compute_coverage(self.position, self.radius_m, rasterizer.resolution());
        }
        self.rasterize_shape(&self.to_shape(), rasterizer)
    }

    /// Returns a superset of the covered cells, such that every point of the footprint is within
    /// [`get_search_margin_m`] of one of their centres. A thin line can pass between the centres of many cells.
    pub fn compute_touched_cells(&self, rasterizer: &mut Rasterizer) -> Coverage {
        match self.outline {
            None => self.compute_covered_cells(rasterizer),
            Some(_) => self.rasterize_shape(&self.to_touched_shape(rasterizer.resolution()), rasterizer),
        }
    }

    /// Returns the shape in which the centres of the touched cells lie.
    pub fn to_touched_shape(&self, resolution: Resolution) -> Shape {
        self.to_shape().with_min_reach(if self.outline.is_some() { get_max_cell_radius_m(resolution) } else { 0.0 })
    }

    /// Returns [`crate::item::Item::cells`]. A distinct observation is needed wherever it touches. Any other counts only
    /// where it covers, because there it makes older ones redundant.
    pub fn compute_item_cells(&self, is_distinct: bool, rasterizer: &mut Rasterizer) -> Coverage {
        if is_distinct { self.compute_touched_cells(rasterizer) } else { self.compute_covered_cells(rasterizer) }
    }

    /// Returns [`crate::item::Item::outline`]: `None` for a disc, and for a distinct observation, which nothing hides.
    pub fn to_scan_outline(&self, is_distinct: bool, rasterizer: &mut Rasterizer) -> Option<Arc<ScanOutline>> {
        let outline = self.outline.filter(|_| !is_distinct)?.clone();
        Some(Arc::new(ScanOutline { outline, touched_cells: self.compute_touched_cells(rasterizer) }))
    }

    fn rasterize_shape(&self, shape: &Shape, rasterizer: &mut Rasterizer) -> Coverage {
        let mut region: Region = rasterizer.compute_region(shape);
        region.insert(Cell::from_position(self.position, rasterizer.resolution()));
        Coverage::from_tiles(region.tiles)
    }
}

/// Up to about 100 cells, walking the rings around a disc's centre is faster than testing whole tiles.
fn is_small_radius(radius_m: f64, resolution: Resolution) -> bool {
    radius_m < 9.0 * resolution.edge_length_m()
}

/// Returns how far a point of a footprint can be from the nearest centre of its touched cells. The point lies in a disc
/// of one cell radius inside the widened footprint, and every such disc contains a centre.
pub fn get_search_margin_m(resolution: Resolution) -> f64 {
    2.0 * get_max_cell_radius_m(resolution)
}
