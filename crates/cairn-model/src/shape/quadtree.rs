//! The recursive subdivision of a query's ground into squares, each with the figures that overlap it.
//!
//! This is Warnock's algorithm for visible surfaces. A square keeps the figures in their given order, up to the first
//! that covers all of it, and of each figure only the edges near it. Nothing is stored beyond the current path.

use std::ops::Range;

use geo::{Coord, Line};

use super::distance::{METRES_PER_DEGREE, find_nearest_point};
use super::{Shape, compute_inverse_slope, is_crossed_by_ray, shift_longitude};

/// Coordinates are in 1e-7 degrees, as in headers, and distances in 1e-7 degrees of latitude.
const UNITS_PER_DEGREE: f64 = 1e7;
const UNITS_PER_METRE: f64 = UNITS_PER_DEGREE / METRES_PER_DEGREE;
/// Separates the rings of a figure.
const PATH_END: [i32; 2] = [i32::MIN; 2];
/// Allows for the change of the map's scale within one square.
const SCALE_MARGIN: f64 = 1.05;
/// The root square starts this many leaves south-west of the ground, so that no centre lies exactly on an edge.
const ROOT_OFFSET: Coord = Coord { x: std::f64::consts::FRAC_1_PI, y: std::f64::consts::LN_2 };

/// Returns the length of a unit of longitude at latitude `y`, in units of latitude.
fn compute_x_scale(y: f64) -> f64 {
    (y / UNITS_PER_DEGREE).to_radians().cos().max(1e-6)
}

/// A disc, a line with a width, or one polygon.
#[derive(Clone, Debug)]
struct Figure {
    /// In [`Figures::vertices`]. A disc has one.
    vertex_range: Range<u32>,
    reach: f32,
    /// At the first vertex.
    x_scale: f32,
    is_filled: bool,
}

/// A compact list of figures: first the parts of the ground, then any footprints.
#[derive(Clone, Debug)]
pub struct Figures {
    /// Longitudes count from here, so that the ground never crosses their discontinuity.
    origin_longitude: f64,
    ground_count: u32,
    figures: Vec<Figure>,
    vertices: Vec<[i32; 2]>,
}

impl Figures {
    pub fn new(ground: &Shape) -> Self {
        let origin_longitude = ground.parts.first().map_or(0.0, |part| part.bounds.center().x);
        let mut figures = Self { origin_longitude, ground_count: 0, figures: Vec::new(), vertices: Vec::new() };
        figures.add_shape(ground);
        Self { ground_count: figures.figures.len() as u32, ..figures }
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

    fn get_vertex(&self, index: u32) -> Coord {
        self.vertices[index as usize].map(f64::from).into()
    }

    /// An edge has the index of its first vertex.
    fn get_edge(&self, index: u32) -> Line {
        Line::new(self.get_vertex(index), self.get_vertex(index + 1))
    }

    fn iter_edge_indexes(&self, figure: &Figure) -> impl Iterator<Item = u32> {
        let is_edge = |index: &u32| !self.vertices[*index as usize..][..2].contains(&PATH_END);
        (figure.vertex_range.start..figure.vertex_range.end - 1).filter(is_edge)
    }

    /// Returns the south-west and north-east corners of the ground, widened by `margin`.
    fn compute_ground_bounds(&self, margin: f64) -> [Coord; 2] {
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

/// The part of a figure in one square.
#[derive(Clone, Copy)]
struct Clip {
    figure_index: u32,
    /// The range of [`Quadtree::edge_indexes`] with the edges near the square.
    edge_start: u32,
    edge_end: u32,
    /// The figure's rings enclose the centre of the square.
    encloses_centre: bool,
    covers_square: bool,
}

/// The figures that overlap one square: a range of [`Quadtree::clips`].
#[derive(Clone, Copy)]
struct Layer {
    start: usize,
    end: usize,
    /// Widens each figure.
    margin: f64,
    /// The last figure covers the whole square.
    is_covered: bool,
}

/// A square that overlaps the ground.
pub struct Square {
    pub centre: Coord,
    /// The square is `2^level` leaves wide.
    pub level: u32,
    /// Half of its width and height.
    pub half_size: Coord,
    x_scale: f64,
    ground: Layer,
    footprints: Layer,
}

impl Square {
    pub fn is_inside_ground(&self) -> bool {
        self.ground.is_covered
    }

    /// Returns whether one footprint covers the whole square.
    pub fn is_covered(&self) -> bool {
        self.footprints.is_covered
    }

    pub fn has_footprints(&self) -> bool {
        self.footprints.end > self.footprints.start
    }

    pub fn get_area_m2(&self) -> f64 {
        4.0 * self.half_size.x * self.x_scale * self.half_size.y / UNITS_PER_METRE.powi(2)
    }
}

#[derive(Clone, Copy)]
pub struct Settings {
    /// The width of the smallest squares.
    pub leaf_size_m: f64,
    /// Widens the ground.
    pub ground_margin_m: f64,
    /// Widens each footprint.
    pub footprint_margin_m: f64,
}

pub struct Quadtree<'a> {
    figures: &'a Figures,
    /// The next two are stacks, with the entries of each square on the path from the root.
    clips: Vec<Clip>,
    edge_indexes: Vec<u32>,
}

impl<'a> Quadtree<'a> {
    /// Calls `visit` for a square around the ground and, while it returns true, for each quarter that overlaps the ground.
    /// The squares depend only on the ground and `settings`. `footprints` are indexes of `figures`.
    pub fn visit_squares(
        figures: &'a Figures,
        footprints: impl IntoIterator<Item = u32>,
        settings: Settings,
        mut visit: impl FnMut(&Self, &Square) -> bool,
    ) {
        if figures.ground_count == 0 {
            return;
        }
        let ground_margin = settings.ground_margin_m * UNITS_PER_METRE;
        let [min, max] = figures.compute_ground_bounds(ground_margin);
        let max_x_scale = compute_x_scale(0f64.clamp(min.y, max.y));
        let leaf = Coord { x: 1.0 / max_x_scale, y: 1.0 } * (settings.leaf_size_m * UNITS_PER_METRE);
        let leaf_count = ((max.x - min.x) / leaf.x).max((max.y - min.y) / leaf.y) + 1.0;
        let level = leaf_count.log2().ceil() as u32;
        let half_size = leaf * (f64::from(level) - 1.0).exp2();
        let centre = min - Coord { x: leaf.x * ROOT_OFFSET.x, y: leaf.y * ROOT_OFFSET.y } + half_size;

        let mut tree = Self { figures, clips: Vec::new(), edge_indexes: Vec::new() };
        let ground = tree.add_root_layer(0..figures.ground_count, centre, ground_margin);
        let footprints = tree.add_root_layer(footprints, centre, settings.footprint_margin_m * UNITS_PER_METRE);
        let root = Square { centre, level, half_size, x_scale: compute_x_scale(centre.y), ground, footprints };
        tree.visit_subtree(&root, &mut visit);
    }

    fn add_root_layer(&mut self, indexes: impl IntoIterator<Item = u32>, centre: Coord, margin: f64) -> Layer {
        let start = self.clips.len();
        for figure_index in indexes {
            let figure = &self.figures.figures[figure_index as usize];
            let edge_start = self.edge_indexes.len();
            self.edge_indexes.extend(self.figures.iter_edge_indexes(figure));
            let edges = self.edge_indexes[edge_start..].iter().map(|index| self.figures.get_edge(*index));
            let crossings = edges.filter(|edge| is_crossed_by_ray(*edge, compute_inverse_slope(*edge), centre));
            self.clips.push(Clip {
                figure_index,
                edge_start: edge_start as u32,
                edge_end: self.edge_indexes.len() as u32,
                encloses_centre: figure.is_filled && crossings.count() % 2 == 1,
                covers_square: false,
            });
        }
        Layer { start, end: self.clips.len(), margin, is_covered: false }
    }

    fn visit_subtree(&mut self, parent: &Square, visit: &mut impl FnMut(&Self, &Square) -> bool) {
        if !visit(self, parent) || parent.level == 0 {
            return;
        }
        let (clip_count, edge_count) = (self.clips.len(), self.edge_indexes.len());
        let half_size = parent.half_size / 2.0;
        for y in [parent.centre.y - half_size.y, parent.centre.y + half_size.y] {
            let x_scale = compute_x_scale(y);
            for x in [parent.centre.x - half_size.x, parent.centre.x + half_size.x] {
                let mut square =
                    Square { centre: Coord { x, y }, level: parent.level - 1, half_size, x_scale, ..*parent };
                if !parent.ground.is_covered {
                    square.ground = self.clip_layer(parent.ground, parent.centre, &square);
                }
                if square.ground.end > square.ground.start {
                    square.footprints = self.clip_layer(parent.footprints, parent.centre, &square);
                    self.visit_subtree(&square, visit);
                }
                self.clips.truncate(clip_count);
                self.edge_indexes.truncate(edge_count);
            }
        }
    }

    /// Returns those figures of the parent's `layer` that may overlap `square`, up to the first that covers it.
    #[inline]
    fn clip_layer(&mut self, layer: Layer, parent_centre: Coord, square: &Square) -> Layer {
        let start = self.clips.len();
        let half_size = square.half_size * SCALE_MARGIN;
        for index in layer.start..layer.end {
            let parent_clip = self.clips[index];
            let figure = &self.figures.figures[parent_clip.figure_index as usize];
            let reach = f64::from(figure.reach) + layer.margin;
            let clip = if parent_clip.covers_square {
                parent_clip
            } else if figure.vertex_range.len() == 1 {
                let offset = self.figures.get_vertex(figure.vertex_range.start) - square.centre;
                let offset = Coord { x: offset.x.abs(), y: offset.y.abs() };
                let nearest = Coord { x: (offset.x - half_size.x).max(0.0), y: (offset.y - half_size.y).max(0.0) };
                if !is_in_disc(figure, reach, nearest, square.x_scale) {
                    continue;
                }
                Clip { covers_square: is_in_disc(figure, reach, offset + half_size, square.x_scale), ..parent_clip }
            } else {
                let clip = self.clip_edges(parent_clip, reach, parent_centre, square);
                if clip.edge_start == clip.edge_end && !clip.covers_square {
                    continue;
                }
                clip
            };
            self.clips.push(clip);
            if clip.covers_square {
                return Layer { start, end: self.clips.len(), is_covered: true, ..layer };
            }
        }
        Layer { start, end: self.clips.len(), is_covered: false, ..layer }
    }

    fn clip_edges(&mut self, parent: Clip, reach: f64, parent_centre: Coord, square: &Square) -> Clip {
        let Coord { x: half_width, y: half_height } = square.half_size * SCALE_MARGIN;
        let radius = ((half_width * square.x_scale).powi(2) + half_height.powi(2)).sqrt();
        let is_filled = self.figures.figures[parent.figure_index as usize].is_filled;
        let edge_start = self.edge_indexes.len() as u32;
        let mut clip = Clip { edge_start, edge_end: edge_start, ..parent };
        for index in parent.edge_start..parent.edge_end {
            let edge_index = self.edge_indexes[index as usize];
            let edge = self.figures.get_edge(edge_index);
            let squared_distance = find_nearest_point(edge, square.centre, square.x_scale).squared_degrees;
            if squared_distance > (reach + radius).powi(2) {
                continue;
            }
            if reach > radius && squared_distance <= (reach - radius).powi(2) {
                return Clip { covers_square: true, ..clip };
            }
            // The parent's centre is a corner of the square, so only a near edge can lie between the two centres.
            clip.encloses_centre ^= is_filled && is_crossed(edge, Line::new(parent_centre, square.centre));
            clip.edge_end += 1;
            self.edge_indexes.push(edge_index);
        }
        Clip { covers_square: clip.encloses_centre && clip.edge_end == edge_start, ..clip }
    }

    /// Returns the first figure of `layer` that contains `point`, which lies in `square`.
    fn find_figure(&self, layer: Layer, square: &Square, point: Coord) -> Option<u32> {
        let contains_point = |clip: &&Clip| {
            let figure = &self.figures.figures[clip.figure_index as usize];
            let reach = f64::from(figure.reach) + layer.margin;
            if figure.vertex_range.len() == 1 {
                let offset = self.figures.get_vertex(figure.vertex_range.start) - point;
                return is_in_disc(figure, reach, offset, square.x_scale);
            }
            let indexes = &self.edge_indexes[clip.edge_start as usize..clip.edge_end as usize];
            let mut edges = indexes.iter().map(|index| self.figures.get_edge(*index));
            let crossings = edges.clone().filter(|edge| is_crossed(*edge, Line::new(square.centre, point)));
            let is_near = |edge| find_nearest_point(edge, point, square.x_scale).squared_degrees <= reach * reach;
            (figure.is_filled && clip.encloses_centre != (crossings.count() % 2 == 1))
                || (reach > 0.0 && edges.any(is_near))
        };
        let mut clips = self.clips[layer.start..layer.end].iter();
        clips.find(|clip| clip.covers_square || contains_point(clip)).map(|clip| clip.figure_index)
    }

    /// `point` must lie in `square`.
    pub fn is_on_ground(&self, square: &Square, point: Coord) -> bool {
        square.ground.is_covered || self.find_figure(square.ground, square, point).is_some()
    }

    /// Returns the first footprint that contains `point`, which must lie in `square`.
    pub fn find_footprint(&self, square: &Square, point: Coord) -> Option<u32> {
        self.find_figure(square.footprints, square, point)
    }

    /// Returns the footprints that may overlap `square`, up to the first that covers it.
    pub fn iter_footprints(&self, square: &Square) -> impl Iterator<Item = u32> {
        self.clips[square.footprints.start..square.footprints.end].iter().map(|clip| clip.figure_index)
    }
}

/// Returns whether the point at `offset` from the centre of `disc` is within `reach`, by the haversine formula for small
/// angles. `x_scale` is that at the point.
#[inline]
fn is_in_disc(disc: &Figure, reach: f64, offset: Coord, x_scale: f64) -> bool {
    offset.x * offset.x * f64::from(disc.x_scale) * x_scale + offset.y * offset.y <= reach * reach
}

/// Returns whether `segment` crosses `edge`. A vertex on the segment counts for exactly one of its edges if they cross it.
fn is_crossed(edge: Line, segment: Line) -> bool {
    let is_left =
        |line: Line, point: Coord| line.dx() * (point.y - line.start.y) > line.dy() * (point.x - line.start.x);
    is_left(segment, edge.start) != is_left(segment, edge.end)
        && is_left(edge, segment.start) != is_left(edge, segment.end)
}
