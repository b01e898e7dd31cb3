//! The ground whose headers a node requests.

use cairn_model::grid::{Position, Resolution, Tile};
use cairn_model::header_block::HeaderBlock;
use cairn_model::header_message::GridIndexList;
use cairn_model::zone::{Zone, list_zones_near, list_zones_of_tiles};

/// Where a robot is and may go.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct HeaderInterest {
    pub position: Option<Position>,
    /// The robot requests the headers within this distance of `position`.
    pub radius_m: f64,
    /// The tiles of the areas that it is in, and then of its intents in order of entry.
    pub declared_tiles: Vec<Tile>,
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
}

/// One value for each requested [`Priority`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ByPriority<T> {
    pub speculative: T,
    pub declared: T,
}

impl<T> ByPriority<T> {
    pub fn get(&self, priority: Priority) -> Option<&T> {
        match priority {
            Priority::Unrequested => None,
            Priority::Speculative => Some(&self.speculative),
            Priority::Declared => Some(&self.declared),
        }
    }

    pub fn get_mut(&mut self, priority: Priority) -> Option<&mut T> {
        match priority {
            Priority::Unrequested => None,
            Priority::Speculative => Some(&mut self.speculative),
            Priority::Declared => Some(&mut self.declared),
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
        Self { required_zones, ..Self::from_zones(zones, declared_zones) }
    }

    /// Returns the scope of the declared and occupied ground alone.
    pub fn to_required(&self) -> Self {
        Self::from_zones(Vec::new(), self.required_zones.clone())
    }

    pub fn from_zones(mut zones: Vec<Zone>, mut declared_zones: Vec<Zone>) -> Self {
        zones.extend(&declared_zones);
        sort_zones(&mut zones);
        sort_zones(&mut declared_zones);
        Self { zones: Some(zones), declared_zones, required_zones: Vec::new() }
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

    pub fn get_block_priority(&self, block: &HeaderBlock) -> Priority {
        block.zone_bits.iter().map(|(zone, _)| self.get_priority(*zone)).max().unwrap_or(Priority::Unrequested)
    }

    /// Declares those of `zones` that are speculative, and returns them.
    pub fn declare_zones(&mut self, mut zones: Vec<Zone>) -> Vec<Zone> {
        zones.retain(|zone| self.get_priority(*zone) == Priority::Speculative);
        self.declared_zones.extend(&zones);
        sort_zones(&mut self.declared_zones);
        zones
    }
}

/// Every list of zones has [`Zone::GLOBAL`], so it is left out.
pub fn encode_zones(zones: impl Iterator<Item = Zone>) -> Option<GridIndexList> {
    GridIndexList::new(zones.filter(|zone| *zone != Zone::GLOBAL).map(|zone| zone.0))
}

pub fn decode_zones(encoded: &Option<GridIndexList>) -> Vec<Zone> {
    std::iter::once(Zone::GLOBAL).chain(encoded.iter().flat_map(GridIndexList::iter).map(Zone)).collect()
}
