//! The shape of an area in metres around the robot, and where a robot enters it.

use cairn_model::fleet::Area;
use geo::{Coord, CoordsIter, Vector2DOps};
use smallvec::SmallVec;

use crate::planner::track::LocalFrame;

const MAX_VERTEX_COUNT: usize = 32;
/// An area is compact up to the first ratio of length to width, and elongated from the second.
const ASPECT_RATIOS: [f64; 2] = [1.25, 2.0];
/// An area has ends up to the first length. From the second, a robot works only in a part of it, which is near any border.
const LENGTHS_M: [f64; 2] = [15_000.0, 20_000.0];

pub struct Outline {
    vertices: SmallVec<[Coord; 8]>,
    /// Where its principal axis leaves it.
    ends: [Coord; 2],
    /// From 0 for a compact area to 1 for an elongated one, such as a valley. A watershed counts as compact.
    elongation: f64,
}

impl Outline {
    /// At an `end_trust` of 0, every area counts as compact: see [`super::choice::ChoiceModel::compute_end_trust`].
    pub fn new(frame: &LocalFrame, area: &Area, end_trust: f64) -> Self {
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
        let length_m = along[1] - along[0];
        let aspect_ratio = length_m / (across[1] - across[0]).max(1.0);
        outline.ends = along.map(|offset| centre + axis * offset);
        outline.elongation =
            end_trust * compute_ramp(aspect_ratio, ASPECT_RATIOS) * (1.0 - outline.compute_largeness());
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

    /// Returns 0 for an area that a robot works through, and 1 for one in which its path cannot tell work from a crossing.
    pub fn compute_largeness(&self) -> f64 {
        compute_ramp(self.compute_length_m(), LENGTHS_M)
    }

    pub fn compute_length_m(&self) -> f64 {
        (self.ends[1] - self.ends[0]).magnitude()
    }

    pub fn find_nearest_point(&self, point: Coord) -> Coord {
        let find_on_edge = |(start, edge): (Coord, Coord)| {
            start + edge * ((point - start).dot_product(edge) / edge.magnitude_squared().max(1.0)).clamp(0.0, 1.0)
        };
        find_nearest(self.iter_edges().map(find_on_edge), point).unwrap_or(self.ends[0])
    }

    pub fn find_nearest_end(&self, point: Coord) -> Coord {
        find_nearest(self.ends.into_iter(), point).unwrap_or(point)
    }

    /// Returns where a robot is expected to enter: at `end` if the area is elongated, and at `nearest_point` if compact.
    pub fn select_entrance(&self, end: Coord, nearest_point: Coord) -> Coord {
        end * self.elongation + nearest_point * (1.0 - self.elongation)
    }
}

/// Returns 0 up to the first of `limits`, 1 from the second, and a linear interpolation between them.
pub fn compute_ramp(value: f64, limits: [f64; 2]) -> f64 {
    ((value - limits[0]) / (limits[1] - limits[0])).clamp(0.0, 1.0)
}

fn find_nearest(points: impl Iterator<Item = Coord>, origin: Coord) -> Option<Coord> {
    points.min_by_key(|point| (*point - origin).magnitude_squared().to_bits())
}
