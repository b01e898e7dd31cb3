//! The table of ground sites for a prediction.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use anyhow::{Result, bail, ensure};
use cairn_model::fleet::{MAX_NODE_COUNT, NodeId, Role};
use geo::Point;

use crate::nodes::ROLES;
use crate::orbit::{Orbit, Site};
use crate::table::read_table;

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
}

impl Sites {
    fn add_site(&mut self, name: &str, role: Role, location: Point) {
        let site = Site { node: NodeId(self.names.len() as u16), location };
        self.names.push(name.to_owned());
        if role == Role::Robot { self.robots.push(site) } else { self.stations.push(site) }
    }
}

/// Reads the columns `node,role,lat,lon`. If the file has satellite rows, only those satellites remain in `orbits`.
///
/// A reported position replaces the file's, and adds a robot that the file lacks. A revoked robot is left out.
pub fn read_sites(path: &Path, orbits: &mut Vec<Orbit>, reports: &[ReportedRobot]) -> Result<Sites> {
    let reports_by_name: HashMap<_, _> = reports.iter().map(|robot| (robot.name.as_str(), robot)).collect();
    let mut sites = Sites::default();
    let mut listed_names = HashSet::new();
    read_table(path, ["node", "role", "lat|latitude", "lon|longitude|lng|long"], |[name, role, lat, lon]| {
        name.require(!name.is_empty() && listed_names.insert(name.text().to_owned()), "is empty or repeated")?;
        let is_orbit = orbits.iter().any(|orbit| orbit.name == name.text());
        let role = role.parse_keyword(&ROLES)?;
        if role == Role::Satellite {
            return name
                .require(is_orbit, format_args!("is not in --orbits, whose first name is {:?}", orbits[0].name));
        }
        name.require(!is_orbit, "is also the name of a satellite")?;
        let location = match reports_by_name.get(name.text()) {
            Some(ReportedRobot { is_revoked: true, .. }) => return Ok(()),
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
    if orbits.iter().any(|orbit| listed_names.contains(&orbit.name)) {
        orbits.retain(|orbit| listed_names.contains(&orbit.name));
    }
    ensure!(!sites.names.is_empty(), "{} has no robot or station", path.display());
    let node_count = sites.names.len() + orbits.len();
    ensure!(
        node_count <= MAX_NODE_COUNT,
        "{node_count} sites and satellites exceed the limit of {MAX_NODE_COUNT} nodes"
    );
    Ok(sites)
}
