//! The table of ground sites for which contacts are predicted or chosen.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use cairn_model::fleet::{MAX_NODE_COUNT, NodeId, Role};
use geo::Point;

use crate::contacts::ContactRow;
use crate::nodes::ROLES;
use crate::orbit::Orbit;
use crate::table::read_table;

const BACKBONE_DELAY_MS: f32 = 60.0;

/// A robot or a station. A robot's own movement is negligible beside a satellite's footprint.
#[derive(Clone, Copy, Debug)]
pub struct Site {
    pub node: NodeId,
    /// Longitude and latitude in degrees.
    pub location: Point,
}

/// A robot as a station knows it.
pub struct ReportedRobot {
    pub name: String,
    pub is_revoked: bool,
    /// Longitude and latitude in degrees, if it has reported them.
    pub location: Option<Point>,
}

#[derive(Default)]
pub struct Sites {
    /// By [`NodeId`].
    pub names: Vec<String>,
    pub robots: Vec<Site>,
    pub stations: Vec<Site>,
    /// The names in the file's satellite rows.
    listed_satellites: HashSet<String>,
}

impl Sites {
    /// Returns whether the file has a row for the satellite `name`, or no satellite row at all.
    pub fn allows_satellite(&self, name: &str) -> bool {
        self.listed_satellites.is_empty() || self.listed_satellites.contains(name)
    }

    /// Removes the nodes `removed_names`, the satellites that the file does not allow, and their `windows`. The ids of the
    /// other nodes stay the same.
    pub fn remove_nodes(&mut self, removed_names: &HashSet<String>, windows: &mut Vec<ContactRow>) {
        let site_count = self.robots.len() + self.stations.len();
        let is_kept = |(index, name): (usize, &String)| {
            !removed_names.contains(name) && (index < site_count || self.allows_satellite(name))
        };
        let is_kept: Vec<bool> = self.names.iter().enumerate().map(is_kept).collect();
        windows.retain(|row| is_kept[row.node_a.index()] && is_kept[row.node_b.index()]);
        self.robots.retain(|robot| is_kept[robot.node.index()]);
        self.stations.retain(|station| is_kept[station.node.index()]);
    }

    fn add_site(&mut self, name: &str, role: Role, location: Point) {
        let site = Site { node: NodeId(self.names.len() as u16), location };
        self.names.push(name.to_owned());
        if role == Role::Robot { self.robots.push(site) } else { self.stations.push(site) }
    }
}

/// Reads the columns `node,role,lat,lon`. Satellite rows must be in `orbits`, unless that is empty.
///
/// A reported position replaces the file's, and adds a robot that the file lacks, unless it is revoked.
pub fn read_sites(path: &Path, orbits: &[Orbit], reports: &[ReportedRobot]) -> Result<Sites> {
    let reports_by_name: HashMap<_, _> = reports.iter().map(|robot| (robot.name.as_str(), robot)).collect();
    let mut sites = Sites::default();
    let mut listed_names = HashSet::new();
    read_table(path, ["node", "role", "lat|latitude", "lon|longitude|lng|long"], |[name, role, lat, lon]| {
        name.require(!name.is_empty() && listed_names.insert(name.text().to_owned()), "is empty or repeated")?;
        let is_orbit = orbits.iter().any(|orbit| orbit.name == name.text());
        let role = role.parse_keyword(&ROLES)?;
        if role == Role::Satellite {
            sites.listed_satellites.insert(name.text().to_owned());
            let Some(first) = orbits.first() else { return Ok(()) };
            return name.require(is_orbit, format_args!("is not in --orbits, whose first name is {:?}", first.name));
        }
        name.require(!is_orbit, "is also the name of a satellite")?;
        let location = match reports_by_name.get(name.text()) {
            Some(ReportedRobot { location: Some(location), .. }) => *location,
            _ => Point::new(lon.parse_number_in(-180.0..=180.0)?, lat.parse_number_in(-90.0..=90.0)?),
        };
        sites.add_site(name.text(), role, location);
        Ok(())
    })?;
    for robot in reports.iter().filter(|robot| !robot.is_revoked && !listed_names.contains(&robot.name)) {
        let Some(location) = robot.location else {
            bail!("robot {:?} has reported no position, and is not in {}", robot.name, path.display());
        };
        sites.add_site(&robot.name, Role::Robot, location);
    }
    ensure!(!sites.names.is_empty(), "{} has no robot or station", path.display());
    let node_count = sites.names.len() + orbits.len();
    ensure!(
        node_count <= MAX_NODE_COUNT,
        "{node_count} sites and satellites exceed the limit of {MAX_NODE_COUNT} nodes"
    );
    Ok(sites)
}

/// Returns a terrestrial link between each pair of `stations`, or none if `rate_mbps` is zero.
pub fn list_backbone_links(stations: &[Site], period_s: Range<f64>, rate_mbps: f64) -> Vec<ContactRow> {
    let link = ContactRow {
        start_s: period_s.start,
        end_s: period_s.end,
        delay_ms: BACKBONE_DELAY_MS,
        ..ContactRow::from_rates(rate_mbps, rate_mbps)
    };
    let links = stations.iter().enumerate().flat_map(|(index, station)| {
        stations[index + 1..].iter().map(|peer| ContactRow { node_a: station.node, node_b: peer.node, ..link })
    });
    links.filter(|link| link.rate_ab_bps > 0).collect()
}
