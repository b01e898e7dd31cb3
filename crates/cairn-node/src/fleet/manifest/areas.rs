//! The pages of the named areas. Every change signs all of them, and each states the set that it belongs to, so a node can tell
//! a mixture of two sets whichever copy of the operator's directory has signed them.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, ensure};
use cairn_model::fleet::{Area, Areas};
use cairn_model::geometry::{find_excess_areas, is_within_limits};
use cairn_model::grid::{Position, Resolution};
use cairn_model::record::{Audience, MAX_RECORD_BYTES, Record};
use geo::{LineString, Polygon};
use prost::Message;

use super::{Manifest, encode_list};
use crate::fleet::pages::{PageSet, Section, split_by_size};

/// A page of areas is closed at this size: a quarter of a second on a robot's link.
const AREA_PAGE_BYTES: usize = 64 << 10;
const MAX_AREA_BYTES: usize = MAX_RECORD_BYTES - 2 * AREA_PAGE_BYTES;

#[derive(Message)]
pub(super) struct AreaPage {
    #[prost(message, repeated, tag = "1")]
    entries: Vec<AreaEntry>,
    /// Releases up to 0.4.0 leave it out, and sign only the pages that differ.
    #[prost(message, optional, tag = "2")]
    set: Option<AreaSet>,
}

/// An [`AreaPage`] without its entries.
#[derive(Message)]
struct AreaPageTrailer {
    #[prost(message, optional, tag = "2")]
    set: Option<AreaSet>,
}

#[derive(Clone, Copy, PartialEq, Message)]
struct AreaSet {
    /// Pages beyond it are left over from another set.
    #[prost(uint32, tag = "1")]
    page_count: u32,
    /// The start of the BLAKE3 hash of the entries of all pages.
    #[prost(fixed64, tag = "2")]
    hash: u64,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct AreaEntry {
    #[prost(string, tag = "1")]
    pub name: String,
    #[prost(message, repeated, tag = "2")]
    rings: Vec<RingEntry>,
}

#[derive(Clone, PartialEq, Message)]
struct RingEntry {
    /// Longitude and latitude pairs in 1e-7 degrees, each the wrapping difference from the previous vertex.
    #[prost(sint32, repeated, tag = "1")]
    deltas: Vec<i32>,
    /// A hole belongs to the latest ring that is not one.
    #[prost(bool, tag = "2")]
    is_hole: bool,
}

impl RingEntry {
    fn from_ring(ring: &LineString, is_hole: bool) -> Result<Self> {
        let (mut previous, mut deltas) = (Position::default(), Vec::new());
        for vertex in ring {
            let position = Position::from_degrees(vertex.y, vertex.x)?;
            deltas
                .extend([position.lon_e7.wrapping_sub(previous.lon_e7), position.lat_e7.wrapping_sub(previous.lat_e7)]);
            previous = position;
        }
        Ok(Self { deltas, is_hole })
    }

    fn to_ring(&self) -> LineString {
        let mut position = Position::default();
        let vertices = self.deltas.as_chunks().0.iter().map(|[lon_delta, lat_delta]| {
            position.lon_e7 = position.lon_e7.wrapping_add(*lon_delta);
            position.lat_e7 = position.lat_e7.wrapping_add(*lat_delta);
            (position.lon(), position.lat())
        });
        vertices.collect()
    }
}

impl AreaEntry {
    fn from_area(area: &Area) -> Result<Self> {
        let rings = area.geometry.iter().flat_map(|polygon| {
            let holes = polygon.interiors().iter().map(|hole| RingEntry::from_ring(hole, true));
            std::iter::once(RingEntry::from_ring(polygon.exterior(), false)).chain(holes)
        });
        let entry = Self { name: area.name.clone(), rings: rings.collect::<Result<_>>()? };
        let size_bytes = entry.encoded_len();
        ensure!(size_bytes <= MAX_AREA_BYTES, "its {size_bytes} encoded bytes exceed {MAX_AREA_BYTES}; simplify it");
        Ok(entry)
    }

    /// Returns `None` for an area that the operator's commands refuse to sign, and whose cells could fill any node's memory.
    fn to_area(&self, resolution: Resolution) -> Option<Area> {
        let mut polygons: Vec<Polygon> = Vec::with_capacity(1);
        for ring in &self.rings {
            match polygons.last_mut() {
                Some(polygon) if ring.is_hole => polygon.interiors_push(ring.to_ring()),
                _ => polygons.push(Polygon::new(ring.to_ring(), Vec::new())),
            }
        }
        let geometry = geo::MultiPolygon(polygons);
        is_within_limits(&geometry, resolution).then(|| Area::new(self.name.clone(), geometry, resolution))
    }
}

fn decode_set(page: &Record) -> Option<AreaSet> {
    AreaPageTrailer::decode(page.body()).ok()?.set
}

/// Returns whether `pages` has all the pages of one set of areas. Of pages that state no set, only a root can tell that.
pub fn has_whole_areas(pages: &PageSet) -> bool {
    let mut sets = pages.iter_section(Section::Areas, Audience::All).map(decode_set).peekable();
    match sets.peek().copied().flatten() {
        Some(first) => sets.take_while(|set| *set == Some(first)).count() >= first.page_count as usize,
        None => sets.all(|set| set.is_none()),
    }
}

/// Returns whether every release decodes the areas of `manifest` from `pages`.
pub fn has_exact_areas(pages: &PageSet, manifest: &Manifest) -> bool {
    let sets: Vec<_> = pages.iter_section(Section::Areas, Audience::All).map(decode_set).collect();
    sets.iter().all(|set| *set == sets[0])
        && decode_areas(pages).is_ok_and(|areas| manifest.has_same_areas(&Manifest { areas, ..Manifest::default() }))
}

pub(super) fn decode_areas(pages: &PageSet) -> Result<Vec<AreaEntry>> {
    let mut pages = pages.decode_section::<AreaPage>(Section::Areas, Audience::All)?;
    if let Some(set) = pages.first().and_then(|(_, page)| page.set) {
        pages.truncate(set.page_count as usize);
    }
    // Without a set, an area that moved between pages appears twice until both have arrived. The newer page wins.
    pages.sort_by_key(|(version, _)| Reverse(*version));
    let mut names = HashSet::new();
    let areas = pages.into_iter().flat_map(|(_, page)| page.entries);
    Ok(areas.filter(|area| names.insert(area.name.clone())).collect())
}

impl Manifest {
    pub fn set_areas(&mut self, areas: &[Area]) -> Result<()> {
        let encode_area = |area| AreaEntry::from_area(area).with_context(|| format!("area {:?}", area.name));
        self.areas = areas.iter().map(encode_area).collect::<Result<_>>()?;
        Ok(())
    }

    /// Leaves out the areas that the operator's commands refuse to sign, for their size or for their overlap.
    pub(super) fn build_areas(&self, resolution: Resolution) -> Areas {
        let areas = Vec::from_iter(self.areas.iter().filter_map(|area| area.to_area(resolution)));
        let excess = find_excess_areas(areas.iter().map(|area| &area.geometry), resolution);
        if !excess.is_empty() {
            tracing::warn!(area_count = excess.len(), "ignoring areas that too many large ones overlap");
        }
        areas.into_iter().enumerate().filter(|(index, _)| !excess.contains(index)).map(|(_, area)| area).collect()
    }

    pub fn count_areas(&self) -> usize {
        self.areas.len()
    }

    pub fn copy_areas(&mut self, source: &Self) {
        self.areas.clone_from(&source.areas);
    }

    /// Ignores the order of the areas, which [`Self::decode`] does not preserve.
    fn has_same_areas(&self, other: &Self) -> bool {
        self.includes_areas(other) && other.includes_areas(self)
    }

    /// Returns whether this manifest has each area of `other`, with the same polygon.
    pub(super) fn includes_areas(&self, other: &Self) -> bool {
        let own = HashMap::<_, _>::from_iter(self.areas.iter().map(|area| (&area.name, area)));
        other.areas.iter().all(|area| own.get(&area.name) == Some(&area))
    }

    /// Returns at least `min_page_count` page bodies, because records are never deleted.
    pub fn encode_areas(&self, min_page_count: usize) -> Vec<Vec<u8>> {
        let pages = split_by_size(&self.areas, AREA_PAGE_BYTES, Message::encoded_len);
        let mut bodies: Vec<_> = pages.map(encode_list).collect();
        bodies.resize(bodies.len().max(min_page_count), Vec::new());
        let hash = *blake3::hash(&bodies.concat()).as_bytes().first_chunk().expect("a hash has 32 bytes");
        let set = AreaSet { page_count: bodies.len() as u32, hash: u64::from_be_bytes(hash) };
        // Concatenated protobuf messages decode as one message with the fields of both.
        let trailer = AreaPageTrailer { set: Some(set) }.encode_to_vec();
        bodies.iter_mut().for_each(|body| body.extend(&trailer));
        bodies
    }
}
