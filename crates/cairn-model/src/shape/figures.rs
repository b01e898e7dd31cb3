//! The ground of a query and the footprints on it, in the compact form that `quadtree` subdivides.

use std::ops::Range;

use geo::{Coord, Line};

use super::{METRES_PER_DEGREE, Shape, shift_longitude};
use crate::footprint::Footprint;
use crate::grid::Position;

/// Coordinates are in 1e-7 degrees, as in headers, and distances in 1e-7 degrees of latitude.
const UNITS_PER_DEGREE: f64 = 1e7;
pub(super) const UNITS_PER_METRE: f64 = UNITS_PER_DEGREE / METRES_PER_DEGREE;
/// Separates the rings of a figure.
const PATH_END: [i32; 2] = [i32::MIN; 2];

/// Returns the length of a unit of longitude at latitude `y`, in units of latitude.
pub(super) fn compute_x_scale(y: f64) -> f64 {
    (y / UNITS_PER_DEGREE).to_radians().cos().max(1e-6)
}

/// A disc, a line with a width, or one polygon.
#[derive(Clone, Debug)]
pub(super) struct Figure {
    /// In [`Figures::vertices`]. A disc has one.
    pub(super) vertex_range: Range<u32>,
    pub(super) reach: f32,
    /// At the first vertex.
    pub(super) x_scale: f32,
    pub(super) is_filled: bool,
}

/// A compact list of figures: first the parts of the ground, then any footprints.
#[derive(Clone, Debug)]
pub struct Figures {
    /// Longitudes count from here, so that the ground never crosses their discontinuity.
    origin_longitude: f64,
    pub(super) ground_count: u32,
    pub(super) figures: Vec<Figure>,
    pub(super) vertices: Vec<[i32; 2]>,
}

impl Figures {
    pub fn new(ground: &Shape) -> Self {
        Self::with_capacity(ground, 0)
    }

    /// Reserves memory for `disc_count` discs.
    pub fn with_capacity(ground: &Shape, disc_count: usize) -> Self {
        let origin_longitude = ground.parts.first().map_or(0.0, |part| part.bounds.center().x);
        let mut figures = Self { origin_longitude, ground_count: 0, figures: Vec::new(), vertices: Vec::new() };
        figures.add_shape(ground);
        figures.reserve_discs(disc_count);
        Self { ground_count: figures.figures.len() as u32, ..figures }
    }

    pub fn reserve_discs(&mut self, count: usize) {
        self.figures.reserve(count);
        self.vertices.reserve(count);
    }

    /// Returns the index of the footprint's figure.
    pub fn add_footprint(&mut self, footprint: Footprint) -> u32 {
        match footprint.outline {
            Some(outline) => self.add_shape(&outline.to_shape()),
            None => self.add_disc(footprint.position.to_coord(), footprint.radius_m),
        }
    }

    /// Returns the index of the disc's figure.
    pub fn add_disc(&mut self, centre: Coord, radius_m: f64) -> u32 {
        let start = self.vertices.len();
        self.vertices.push(self.convert_point(centre, centre.x));
        self.finish_figure(start, radius_m, false);
        self.figures.len() as u32 - 1
    }

    /// Adds one figure for each part of `shape`, and returns the index of the first.
    pub fn add_shape(&mut self, shape: &Shape) -> u32 {
        let first_index = self.figures.len() as u32;
        for part in &shape.parts {
            let start = self.vertices.len();
            let longitude = part.bounds.center().x;
            let mut previous_end = None;
            for edge in &part.edges {
                if previous_end != Some(edge.start) {
                    self.vertices.extend(previous_end.map(|_| PATH_END));
                    self.vertices.push(self.convert_point(edge.start, longitude));
                }
                self.vertices.push(self.convert_point(edge.end, longitude));
                previous_end = Some(edge.end);
            }
            self.finish_figure(start, shape.reach_m, part.is_filled);
        }
        first_index
    }

    /// All points of the figure at `figure_longitude` are shifted by the same multiple of 360 degrees.
    fn convert_point(&self, point: Coord, figure_longitude: f64) -> [i32; 2] {
        let x = point.x - shift_longitude(self.origin_longitude, figure_longitude);
        [x, point.y].map(|degrees| (degrees * UNITS_PER_DEGREE) as i32)
    }

    /// The inverse of [`Self::convert_point`].
    pub(super) fn to_position(&self, point: Coord) -> Position {
        let Coord { x, y } = point / UNITS_PER_DEGREE;
        Position::from_coord(Coord { x: x + self.origin_longitude, y: y.clamp(-90.0, 90.0) })
    }

    fn finish_figure(&mut self, start: usize, reach_m: f64, is_filled: bool) {
        self.figures.push(Figure {
            vertex_range: start as u32..self.vertices.len() as u32,
            reach: (reach_m * UNITS_PER_METRE) as f32,
            x_scale: compute_x_scale(self.vertices[start][1].into()) as f32,
            is_filled,
        });
    }

    pub(super) fn len(&self) -> usize {
        self.figures.len()
    }

    /// Returns a value that is equal for figures of the same vertices and width.
    pub(super) fn get_identity(&self, index: u32) -> impl Eq + std::hash::Hash + '_ {
        let Figure { vertex_range, reach, is_filled, .. } = &self.figures[index as usize];
        (&self.vertices[vertex_range.start as usize..vertex_range.end as usize], reach.to_bits(), *is_filled)
    }

    /// Returns whether the figure `index` is a disc.
    pub fn is_disc(&self, index: u32) -> bool {
        self.figures[index as usize].vertex_range.len() == 1
    }

    /// Sorts `indexes` along the longer side of the ground's bounding box.
    pub(super) fn sort_by_position(&self, indexes: &mut [u32]) {
        let [min, max] = self.compute_ground_bounds(0.0);
        let axis = usize::from(max.y - min.y > (max.x - min.x) * compute_x_scale(min.y));
        indexes
            .sort_by_cached_key(|index| self.vertices[self.figures[*index as usize].vertex_range.start as usize][axis]);
    }

    /// Returns the shorter side of the figure's bounding box.
    pub(super) fn compute_size_m(&self, index: u32) -> f64 {
        let figure = &self.figures[index as usize];
        let vertices = &self.vertices[figure.vertex_range.start as usize..figure.vertex_range.end as usize];
        let [width, height] = [0, 1].map(|axis| {
            let coordinates = vertices.iter().take_while(|vertex| **vertex != PATH_END).map(|vertex| vertex[axis]);
            f64::from(coordinates.clone().max().unwrap_or(0).abs_diff(coordinates.min().unwrap_or(0)))
        });
        (height.min(width * f64::from(figure.x_scale)) + 2.0 * f64::from(figure.reach)) / UNITS_PER_METRE
    }

    fn get_vertex(&self, index: u32) -> Coord {
        self.vertices[index as usize].map(f64::from).into()
    }

    /// An edge has the index of its first vertex.
    pub(super) fn get_edge(&self, index: u32) -> Line {
        Line::new(self.get_vertex(index), self.get_vertex(index + 1))
    }

    pub(super) fn iter_edge_indexes(&self, figure: &Figure) -> impl Iterator<Item = u32> {
        let is_edge = |index: &u32| !self.vertices[*index as usize..][..2].contains(&PATH_END);
        (figure.vertex_range.start..figure.vertex_range.end - 1).filter(is_edge)
    }

    /// Returns the south-west and north-east corners of the ground, widened by `margin`.
    pub(super) fn compute_ground_bounds(&self, margin: f64) -> [Coord; 2] {
        let mut min = Coord { x: f64::INFINITY, y: f64::INFINITY };
        let mut max = -min;
        for figure in &self.figures[..self.ground_count as usize] {
            let indexes = figure.vertex_range.clone().filter(|index| self.vertices[*index as usize] != PATH_END);
            let vertices = indexes.map(|index| self.get_vertex(index));
            let y_reach = f64::from(figure.reach) + margin;
            let polar_y = vertices.clone().fold(0.0, |polar_y, vertex| vertex.y.abs().max(polar_y));
            let x_reach = y_reach / compute_x_scale(polar_y + y_reach);
            for vertex in vertices {
                min = Coord { x: min.x.min(vertex.x - x_reach), y: min.y.min(vertex.y - y_reach) };
                max = Coord { x: max.x.max(vertex.x + x_reach), y: max.y.max(vertex.y + y_reach) };
            }
        }
        [min, max]
    }
}
