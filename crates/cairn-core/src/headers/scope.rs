//! The ground whose headers a node requests.
//!
//! A robot asks for these:
//!
//! | Ground | Ages | Stops when the download budget is used up |
//! | --- | --- | --- |
//! | Its intents, and the areas that it is in | Up to the kind's `max_history_s`; a correction at any age | No |
//! | The two areas that it is likeliest to enter without notice | The same | Yes |
//! | Its 4 likeliest areas (`header_area_count`), and everything within 5 km (`header_radius_m`) | Up to the kind's `max_age_s`; for a correction, the longest of any kind | Yes |
//!
//! If no station has been heard of for three cycles, or satellites keep too few headers, robots relay for each other,
//! and the last row grows to all predicted areas and 80 km. A correction's header goes to every robot within about 100
//! km, and to those that ask for what it corrects.

use cairn_model::gap::{Bounds, cover_tiles};
use cairn_model::grid::{Position, Resolution, Tile};
use cairn_model::header_block::HeaderBlock;
use cairn_model::header_message::GridIndexList;
use cairn_model::zone::{Zone, list_zones_near, list_zones_of_tiles};

/// The boxes that stand for a robot's next ground in each request.
const MAX_NEXT_BOX_COUNT: usize = 8;

/// Where a robot is and may go.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct HeaderInterest {
    pub position: Option<Position>,
    /// The robot requests the headers within this distance of `position`.
    pub radius_m: f64,
    /// The tiles of the areas that it is in, and then of its intents in order of entry.
    pub declared_tiles: Vec<Tile>,
    /// This many of them are of the areas that it is in, and of its first intent.
    pub next_tile_count: usize,
    /// The tiles of the areas that it is likeliest to enter without notice. They get headers of any age too.
    pub likely_tiles: Vec<Tile>,
    /// The tiles of the other areas in its forecast.
    pub predicted_tiles: Vec<Tile>,
}

/// How much a node needs the headers of a zone, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    Unrequested,
    Speculative,
    Declared,
    /// Only of a block: it is in a declared zone, and touches the ground that the robot is on or enters next.
    Next,
}

/// One value for each requested [`Priority`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ByPriority<T> {
    pub speculative: T,
    pub declared: T,
    pub next: T,
}

impl<T> ByPriority<T> {
    pub fn get(&self, priority: Priority) -> Option<&T> {
        match priority {
            Priority::Unrequested => None,
            Priority::Speculative => Some(&self.speculative),
            Priority::Declared => Some(&self.declared),
            Priority::Next => Some(&self.next),
        }
    }
}

/// The default is every zone, none of them declared.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Scope {
    /// Sorted. `None` means every zone.
    zones: Option<Vec<Zone>>,
    /// Sorted, and a subset of `zones`.
    declared_zones: Vec<Zone>,
    /// Those of `declared_zones` that are not only likely.
    required_zones: Vec<Zone>,
    /// See [`Priority::Next`].
    next_ground: Vec<Bounds>,
}

fn sort_zones(zones: &mut Vec<Zone>) {
    zones.sort_unstable();
    zones.dedup();
}

impl Scope {
    pub fn from_interest(interest: &HeaderInterest, resolution: Resolution) -> Self {
        let mut zones = list_zones_of_tiles(&interest.predicted_tiles, resolution);
        if let Some(position) = interest.position {
            zones.extend(list_zones_near(position, interest.radius_m, resolution));
        }
        let required_zones = list_zones_of_tiles(&interest.declared_tiles, resolution);
        let declared_zones = [&required_zones[..], &list_zones_of_tiles(&interest.likely_tiles, resolution)].concat();
        let next_ground =
            cover_tiles(&interest.declared_tiles[..interest.next_tile_count], resolution, MAX_NEXT_BOX_COUNT);
        Self { required_zones, ..Self::from_zones(zones, declared_zones, next_ground) }
    }

    /// Returns the scope of the declared and occupied ground alone.
    pub fn to_required(&self) -> Self {
        Self::from_zones(Vec::new(), self.required_zones.clone(), self.next_ground.clone())
    }

    pub fn from_zones(mut zones: Vec<Zone>, mut declared_zones: Vec<Zone>, next_ground: Vec<Bounds>) -> Self {
        zones.extend(&declared_zones);
        sort_zones(&mut zones);
        sort_zones(&mut declared_zones);
        Self { zones: Some(zones), declared_zones, required_zones: Vec::new(), next_ground }
    }

    pub fn has_same_zones(&self, other: &Self) -> bool {
        (&self.zones, &self.declared_zones, &self.required_zones)
            == (&other.zones, &other.declared_zones, &other.required_zones)
    }

    pub fn next_ground(&self) -> &[Bounds] {
        &self.next_ground
    }

    pub fn zones(&self) -> Option<&[Zone]> {
        self.zones.as_deref()
    }

    pub fn declared_zones(&self) -> &[Zone] {
        &self.declared_zones
    }

    pub fn get_priority(&self, zone: Zone) -> Priority {
        if self.declared_zones.binary_search(&zone).is_ok() {
            Priority::Declared
        } else if self.zones.as_ref().is_none_or(|zones| zones.binary_search(&zone).is_ok()) {
            Priority::Speculative
        } else {
            Priority::Unrequested
        }
    }

    /// Returns the priority of the members `bits` of `block`, which are in `zone`.
    pub fn get_member_priority(&self, block: &HeaderBlock, zone: Zone, bits: u64, resolution: Resolution) -> Priority {
        let priority = self.get_priority(zone);
        let bounds = (priority == Priority::Declared).then(|| block.compute_bounds(bits, resolution));
        let is_next = bounds.is_some_and(|bounds| self.next_ground.iter().any(|ground| ground.intersects(bounds)));
        if is_next { Priority::Next } else { priority }
    }

    /// Returns the highest priority of a zone of `block`.
    pub fn get_block_priority(&self, block: &HeaderBlock) -> Priority {
        block.zone_bits.iter().map(|(zone, _)| self.get_priority(*zone)).max().unwrap_or(Priority::Unrequested)
    }
}

/// Every list of zones has [`Zone::GLOBAL`], so it is left out.
pub fn encode_zones(zones: impl Iterator<Item = Zone>) -> Option<GridIndexList> {
    GridIndexList::new(zones.filter(|zone| *zone != Zone::GLOBAL).map(|zone| zone.0))
}

pub fn decode_zones(encoded: &Option<GridIndexList>) -> Vec<Zone> {
    std::iter::once(Zone::GLOBAL).chain(encoded.iter().flat_map(GridIndexList::iter).map(Zone)).collect()
}
