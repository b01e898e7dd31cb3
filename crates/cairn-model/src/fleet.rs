//! The fleet as the state machine sees it: the decoded content of the operator's manifest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, Range};
use std::sync::{Arc, OnceLock};

use geo::{BoundingRect, ConvexHull, Coord, Intersects, MultiPoint, MultiPolygon, Rect};
use rstar::primitives::{GeomWithData, Rectangle};
use rstar::{AABB, RTree};
use serde::{Deserialize, Serialize};

use crate::Timestamp;
use crate::alias::{Alias, StreamId};
use crate::footprint::get_search_margin_m;
use crate::grid::{Cell, Region, Resolution};
use crate::item::Item;
use crate::query_area::compute_search_region;
use crate::shape::{METRES_PER_DEGREE, Rasterizer, Shape};
use crate::value::ValueModel;

pub const MAX_NODE_COUNT: usize = 65_000;
/// A saved observation is on two stations, so the state of all stations but one includes it.
pub const DEFAULT_MAX_UNHEARD_STATIONS: usize = 1;

/// An index into [`Fleet::nodes`]. Later manifests only append, so it is as stable as the node's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u16);

impl NodeId {
    /// The author of manifests and plans.
    pub const OPERATOR: Self = Self(u16::MAX);

    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Robot,
    Satellite,
    Station,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Member {
    pub name: String,
    pub role: Role,
    /// A revoked node gets no links, and a revoked station's receipts do not count.
    pub is_revoked: bool,
}

/// A named polygon. Its cells are computed on first use, because a node needs few of a fleet's areas.
#[derive(Clone, Debug)]
pub struct Area {
    pub name: String,
    /// Longitude and latitude in degrees.
    pub geometry: MultiPolygon,
    pub bounds: Rect,
    resolution: Resolution,
    region: OnceLock<Arc<Region>>,
    search_region: OnceLock<Arc<Region>>,
}

impl Area {
    /// The caller has validated `geometry`.
    pub fn new(name: String, geometry: MultiPolygon, resolution: Resolution) -> Self {
        let bounds = geometry.bounding_rect().unwrap_or(Rect::new((0.0, 0.0), (0.0, 0.0)));
        Self { name, geometry, bounds, resolution, region: OnceLock::new(), search_region: OnceLock::new() }
    }

    /// Returns an unnamed area of exactly the cells of `region`, whose geometry is their convex hull. Returns `None` if
    /// the region has no valid cell, or crosses the antimeridian.
    pub fn from_region(region: Arc<Region>, resolution: Resolution) -> Option<Self> {
        let cells = region.tiles.iter().flat_map(|(tile, mask)| mask.iter().map(|offset| tile.join(offset)));
        let centres: MultiPoint = cells.filter_map(Cell::get_centre).collect();
        centres.bounding_rect().filter(|bounds| bounds.width() < 180.0)?;
        Some(Self { region: region.into(), ..Self::new(String::new(), centres.convex_hull().into(), resolution) })
    }

    pub fn has_region(&self) -> bool {
        self.region.get().is_some()
    }

    /// Returns the cells whose centres lie in the area.
    pub fn get_region(&self) -> &Arc<Region> {
        self.region.get_or_init(|| Arc::new(Rasterizer::new(self.resolution).compute_region(&self.to_shape())))
    }

    /// Returns the area's cells with a margin, in which every footprint that intersects the area touches a cell.
    pub fn get_search_region(&self) -> &Arc<Region> {
        let compute_region = || compute_search_region(&self.to_shape(), &mut Rasterizer::new(self.resolution));
        self.search_region.get_or_init(|| Arc::new(compute_region()))
    }

    pub fn to_shape(&self) -> Shape {
        Shape::from_polygons(&self.geometry.0)
    }
}

/// A fleet's named areas, with a spatial index.
#[derive(Clone, Debug, Default)]
pub struct Areas {
    areas: Vec<Area>,
    /// Each area's bounds and index.
    tree: RTree<GeomWithData<Rectangle<Coord>, u32>>,
}

impl Areas {
    /// Returns the areas whose bounds intersect `bounds`, with their indexes and in that order. The longitudes of `bounds`
    /// may continue across the antimeridian.
    pub fn iter_intersecting(&self, bounds: Rect) -> impl Iterator<Item = (u32, &Area)> {
        let mut indexes = Vec::new();
        for shift in [-360.0, 0.0, 360.0].map(|x| Coord { x, y: 0.0 }) {
            let envelope = AABB::from_corners(bounds.min() + shift, bounds.max() + shift);
            indexes.extend(self.tree.locate_in_envelope_intersecting(envelope).map(|entry| entry.data));
        }
        indexes.sort_unstable();
        indexes.dedup();
        indexes.into_iter().map(|index| (index, &self[index as usize]))
    }

    /// Returns the areas, with their indexes, that contain `point` or have it on their boundary.
    pub fn iter_containing(&self, point: Coord) -> impl Iterator<Item = (u32, &Area)> {
        self.iter_intersecting(Rect::new(point, point)).filter(move |(_, area)| area.geometry.intersects(&point))
    }
}

impl Deref for Areas {
    type Target = [Area];

    fn deref(&self) -> &[Area] {
        &self.areas
    }
}

impl FromIterator<Area> for Areas {
    fn from_iter<I: IntoIterator<Item = Area>>(areas: I) -> Self {
        let areas: Vec<_> = areas.into_iter().collect();
        let entries = (0..).zip(&areas).map(|(index, area)| {
            GeomWithData::new(Rectangle::from_corners(area.bounds.min(), area.bounds.max()), index)
        });
        Self { tree: RTree::bulk_load(entries.collect()), areas }
    }
}

/// A revoked robot whose observations the operator has not confirmed as a whole.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct UnconfirmedSource {
    pub node: NodeId,
    /// The `source` of its headers, if it shares its index with another node.
    pub contested_name: Option<String>,
    pub confirmed_id_prefixes: BTreeSet<u64>,
}

/// Observations that the operator has removed from rankings, or that hide no others. They are still archived.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Retractions {
    pub id_prefixes: BTreeSet<u64>,
    pub periods: Vec<(NodeId, Range<Timestamp>)>,
    /// The periods of nodes that share their index with another, each with the `source` of its node's headers. A table of
    /// headers leaves out only `periods`, because it must get a header to learn its source.
    pub contested_periods: Vec<(NodeId, String, Range<Timestamp>)>,
    /// The periods that may belong to any of several nodes with one index. They retract nothing until the operator names one.
    pub ambiguous_periods: Vec<(NodeId, Range<Timestamp>)>,
    /// The `source` of each stream that has the index of a contested period, and of which the node has stored a header.
    pub stream_sources: BTreeMap<StreamId, String>,
    /// By station whose revocation is undone: the number of the manifest that undid it.
    pub readmission_numbers: BTreeMap<NodeId, u64>,
    /// By revoked station: the number of the manifest that last changed its revocation. A missing entry means 0.
    pub revocation_numbers: BTreeMap<NodeId, u64>,
    pub unconfirmed_sources: Vec<UnconfirmedSource>,
}

impl Retractions {
    pub fn contains(&self, item: &Item) -> bool {
        self.matches_capture(item.id_prefix, item.alias, item.captured_at)
    }

    pub fn matches_capture(&self, id_prefix: u64, alias: Alias, captured_at: Timestamp) -> bool {
        self.id_prefixes.contains(&id_prefix)
            || self.iter_periods(alias.stream).any(|period| period.contains(&captured_at))
    }

    /// Returns the retracted periods of `stream`. Until its source is known, those are the periods of all nodes with its index.
    pub fn iter_periods(&self, stream: StreamId) -> impl Iterator<Item = &Range<Timestamp>> {
        let periods = self.periods.iter().filter(move |(node, _)| *node == stream.source());
        let contested = self.contested_periods.iter().filter(move |(node, name, _)| {
            *node == stream.source() && self.stream_sources.get(&stream).is_none_or(|source| source == name)
        });
        periods.map(|(_, period)| period).chain(contested.map(|(_, _, period)| period))
    }

    /// Returns whether the observation is a revoked robot's, and lacks the operator's confirmation. Its capture time may be
    /// false, so it stays listed, but supersedes nothing, and hides only scans of the same robot.
    pub fn is_unconfirmed(&self, id_prefix: u64, stream: StreamId) -> bool {
        self.unconfirmed_sources.iter().any(|source| {
            let own_name = || source.contested_name.as_ref().zip(self.stream_sources.get(&stream));
            source.node == stream.source()
                && own_name().is_none_or(|(name, stream_name)| name == stream_name)
                && !source.confirmed_id_prefixes.contains(&id_prefix)
        })
    }

    /// Returns whether the periods of `stream` depend on an entry that `stream_sources` lacks.
    pub fn lacks_source(&self, stream: StreamId) -> bool {
        self.contested_periods.iter().any(|(node, ..)| *node == stream.source())
            && !self.stream_sources.contains_key(&stream)
    }
}

/// What a node knows to be missing, and could add a hazard to its answers. Meanwhile it makes no claim, and its answers state none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClaimBlocker {
    /// The fleet succeeds another, and the operator has not signed that the stations have that one's observations.
    UnfinishedImport,
    /// The node lacks pages of a later manifest.
    MissingPages,
}

#[derive(Clone, Debug)]
pub struct Fleet {
    /// A clock that reads earlier than this is wrong.
    pub created_at: Timestamp,
    /// One contact cycle: an orbital period.
    pub cycle_ms: i64,
    pub nodes: Vec<Member>,
    pub model: ValueModel,
    pub areas: Areas,
    pub retractions: Retractions,
    /// The newest header format that every node reads: 2 adds footprints and corrections, and 3 signed groups.
    pub header_format: u8,
    /// A station claims completeness only through a time at which at most this many stations are unheard. At least 1.
    pub max_unheard_stations: usize,
    /// The stations that were enrolled after the first deployment. Each signs receipts only once the others have admitted it.
    /// The value is the least that `max_unheard_stations` can have been at its admission.
    pub later_stations: BTreeMap<NodeId, usize>,
    /// The number of the manifest that a node has decoded this from, or 0.
    pub manifest_number: u64,
    pub claim_blocker: Option<ClaimBlocker>,
}

impl Fleet {
    /// Returns `None` for an unknown or revoked node.
    pub fn get_role(&self, node: NodeId) -> Option<Role> {
        self.nodes.get(node.index()).filter(|member| !member.is_revoked).map(|member| member.role)
    }

    pub fn iter_role(&self, role: Role) -> impl Iterator<Item = NodeId> + '_ {
        (0..self.nodes.len() as u16).map(NodeId).filter(move |node| self.get_role(*node) == Some(role))
    }

    /// Returns each revoked station with its entry in [`Retractions::revocation_numbers`].
    pub fn iter_revoked_stations(&self) -> impl Iterator<Item = (NodeId, u64)> + '_ {
        let revoked =
            self.nodes.iter().zip(0..).filter(|(member, _)| member.is_revoked && member.role == Role::Station);
        let get_number = |station| self.retractions.revocation_numbers.get(&station).copied().unwrap_or(0);
        revoked.map(move |(_, index)| (NodeId(index), get_number(NodeId(index))))
    }

    /// Returns the index of the named area that consists of exactly the cells of `region`, with or without its margin.
    pub fn find_area(&self, region: &Region) -> Option<u32> {
        let (tile, mask) = region.tiles.first_key_value()?;
        let centre = tile.join(mask.iter().next()?).get_centre()?;
        // The factor covers the curvature of the margin.
        let lat_margin = 2.0 * get_search_margin_m(self.model.resolution) / METRES_PER_DEGREE;
        let margin = Coord { x: (lat_margin / centre.y.to_radians().cos()).min(180.0), y: lat_margin };
        let near = self.areas.iter_intersecting(Rect::new(centre - margin, centre + margin));
        let matches = near.filter(|(_, area)| **area.get_region() == *region || **area.get_search_region() == *region);
        matches.map(|(index, _)| index).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn areas_are_found_once_and_across_the_antimeridian() {
        let build_area = |(west, east)| {
            Area::new(String::new(), Rect::new((west, 70.0), (east, 71.0)).to_polygon().into(), Resolution::Ten)
        };
        let areas: Areas = [(179.0, 179.5), (-179.5, -179.0), (10.0, 11.0)].into_iter().map(build_area).collect();
        let list_indexes = |west, east, south| {
            let bounds = Rect::new((west, south), (east, 80.0));
            areas.iter_intersecting(bounds).map(|(index, _)| index).collect::<Vec<_>>()
        };
        assert_eq!(list_indexes(179.2, 180.6, 70.5), [0, 1]);
        assert_eq!(list_indexes(-1000.0, 1000.0, 70.5), [0, 1, 2]);
        assert_eq!(list_indexes(-1000.0, 1000.0, 71.5), Vec::<u32>::new());
        assert!(areas.iter_containing(Coord { x: 10.0, y: 70.5 }).map(|(index, _)| index).eq([2]));
    }
}
