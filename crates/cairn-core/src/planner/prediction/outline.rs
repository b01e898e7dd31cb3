//! The shape of an area in metres around the robot, and where a robot enters it.

use cairn_model::fleet::Area;
use geo::{Coord, CoordsIter, Vector2DOps};
use smallvec::SmallVec;

use crate::planner::track::LocalFrame;

const MAX_VERTEX_COUNT: usize = 32;
/// An area is compact up to the first ratio of length to width, and elongated from the second.
const ASPECT_RATIOS: [f64; 2] = [1.25, 2.0];

pub struct Outline {
    vertices: SmallVec<[Coord; 8]>,
    /// Where its principal axis leaves it.
    ends: [Coord; 2],
    /// From 0 for a compact area to 1 for an elongated one, such as a valley.
    elongation: f64,
}

impl Outline {
    pub fn new(frame: &LocalFrame, area: &Area) -> Self {
        let step = area.geometry.coords_count().div_ceil(MAX_VERTEX_COUNT).max(1);
        let vertices = area.geometry.exterior_coords_iter().step_by(step).map(|vertex| frame.project(vertex)).collect();
        let centre = frame.project(area.bounds.center());
        let mut outline = Self { vertices, ends: [centre; 2], elongation: 0.0 };
        // The second moments of the edges about the centre.
        let [mut east, mut north, mut mixed] = [0.0; 3];
        for (start, edge) in outline.iter_edges() {
            let middle = start + edge / 2.0 - centre;
            let length_m = edge.magnitude_squared().sqrt();
            east += length_m * (middle.x * middle.x + edge.x * edge.x / 12.0);
            north += length_m * (middle.y * middle.y + edge.y * edge.y / 12.0);
            mixed += length_m * (middle.x * middle.y + edge.x * edge.y / 12.0);
        }
        let (y, x) = ((2.0 * mixed).atan2(east - north) / 2.0).sin_cos();
        let axis = Coord { x, y };
        let [along, across] = [axis, axis.left()].map(|direction| {
            let offsets = outline.vertices.iter().map(|vertex| (*vertex - centre).dot_product(direction));
            offsets.fold([0.0_f64; 2], |[lowest, highest], offset| [lowest.min(offset), highest.max(offset)])
        });
        let aspect_ratio = (along[1] - along[0]) / (across[1] - across[0]).max(1.0);
        outline.ends = along.map(|offset| centre + axis * offset);
        outline.elongation =
            ((aspect_ratio - ASPECT_RATIOS[0]) / (ASPECT_RATIOS[1] - ASPECT_RATIOS[0])).clamp(0.0, 1.0);
        outline
    }

    /// Returns the start and the vector of each edge.
    fn iter_edges(&self) -> impl Iterator<Item = (Coord, Coord)> {
        let edges = self.vertices.iter().zip(self.vertices.iter().cycle().skip(1));
        edges.map(|(start, end)| (*start, *end - *start))
    }

    pub fn get_elongation(&self) -> f64 {
        self.elongation
    }

    pub fn compute_length_m(&self) -> f64 {
        (self.ends[1] - self.ends[0]).magnitude()
    }

    fn find_nearest_point(&self, point: Coord) -> Coord {
        let find_on_edge = |(start, edge): (Coord, Coord)| {
            start + edge * ((point - start).dot_product(edge) / edge.magnitude_squared().max(1.0)).clamp(0.0, 1.0)
        };
        find_nearest(self.iter_edges().map(find_on_edge), point).unwrap_or(self.ends[0])
    }

    pub fn compute_distance_m(&self, point: Coord) -> f64 {
        (self.find_nearest_point(point) - point).magnitude()
    }

    /// Returns where a robot from `origin` is expected to enter: at the nearer end of an elongated area, and at the
    /// nearest point of a compact one.
    pub fn find_entrance(&self, origin: Coord) -> Coord {
        let end = find_nearest(self.ends.into_iter(), origin).unwrap_or(origin);
        if self.elongation >= 1.0 {
            return end;
        }
        end * self.elongation + self.find_nearest_point(origin) * (1.0 - self.elongation)
    }
}

fn find_nearest(points: impl Iterator<Item = Coord>, origin: Coord) -> Option<Coord> {
    points.min_by_key(|point| (*point - origin).magnitude_squared().to_bits())
}
