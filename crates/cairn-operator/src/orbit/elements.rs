//! Orbital elements from TLE or OMM files, or of a Walker constellation. SGP4 propagates all of them.

use std::collections::HashMap;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use cairn_model::Timestamp;
use sgp4::{Constants, Elements, MinutesSinceEpoch};

use super::omm;
use crate::table::read_text;

pub const MAX_SATELLITE_COUNT: usize = 2000;
/// No orbit lasts below this altitude.
const REENTRY_ALTITUDE_KM: f64 = 100.0;
/// SGP4's drag terms are polynomials in time. After a re-entry they raise the orbit again, without bound.
const MAX_APOGEE_GROWTH: f64 = 1.5;
/// The search for a re-entry takes steps of this length, or longer ones if there would be more than the maximum.
const REENTRY_STEP_MS: i64 = 600_000;
const MAX_REENTRY_STEP_COUNT: i64 = 20_000;
const EARTH_GRAVITY_KM3_PER_S2: f64 = 398_600.44;
const LIGHT_SPEED_KM_PER_MS: f64 = 299.792;
/// The ephemeris types that mean SGP4 or its deep-space form. Type 4 is SGP4-XP, whose fields have other meanings.
const SGP4_EPHEMERIS_TYPES: [u8; 3] = [0, 2, 3];
const JULIAN_YEAR_MINUTES: f64 = 365.25 * 1440.0;
/// An altitude of about 780 km.
const WALKER_ORBITS_PER_DAY: f64 = 14.34;
const WALKER_INCLINATION_DEG: f64 = 86.4;

pub struct Orbit {
    /// Unique within its file, and valid as a node name.
    pub name: String,
    elements: Elements,
    constants: Constants,
}

impl Orbit {
    fn new(name: String, elements: Elements) -> Result<Self> {
        let ephemeris_type = elements.ephemeris_type;
        ensure!(
            SGP4_EPHEMERIS_TYPES.contains(&ephemeris_type),
            "satellite {name:?} has ephemeris type {ephemeris_type}{}; only SGP4 elements (type 0) can be predicted",
            if ephemeris_type == 4 { " (SGP4-XP)" } else { "" }
        );
        let constants = Constants::from_elements(&elements).with_context(|| format!("satellite {name:?}"))?;
        Ok(Self { name, elements, constants })
    }

    pub fn get_epoch(&self) -> Timestamp {
        self.elements.datetime.and_utc().timestamp_millis()
    }

    pub fn get_period_s(&self) -> f64 {
        86_400.0 / self.elements.mean_motion
    }

    /// Returns the greatest distance from the Earth's centre at the epoch.
    fn compute_apogee_km(&self) -> f64 {
        let seconds_per_radian = self.get_period_s() / std::f64::consts::TAU;
        (EARTH_GRAVITY_KM3_PER_S2 * seconds_per_radian.powi(2)).cbrt() * (1.0 + self.elements.eccentricity)
    }

    /// Returns the longest light time to a site that sees the satellite above `mask_deg`: from the apogee, at the mask.
    pub fn compute_max_delay_ms(&self, mask_deg: f64) -> f64 {
        let (sin, cos) = mask_deg.to_radians().sin_cos();
        let earth_km = sgp4::WGS84.ae;
        ((self.compute_apogee_km().powi(2) - (earth_km * cos).powi(2)).sqrt() - earth_km * sin) / LIGHT_SPEED_KM_PER_MS
    }

    /// Returns the first time, from the epoch or the start of `period` to its end, at which the elements give no orbit.
    /// Positions in `period` are meaningless then, even where SGP4 reports no error.
    pub fn find_reentry(&self, period: Range<Timestamp>) -> Option<Timestamp> {
        let start_at = period.start.min(self.get_epoch());
        let step_ms = REENTRY_STEP_MS.max((period.end - start_at) / MAX_REENTRY_STEP_COUNT);
        let valid_radii_km = sgp4::WGS84.ae + REENTRY_ALTITUDE_KM..self.compute_apogee_km() * MAX_APOGEE_GROWTH;
        let is_in_orbit = |time| {
            self.compute_position(time).is_ok_and(|[x, y, z]| valid_radii_km.contains(&(x * x + y * y + z * z).sqrt()))
        };
        (start_at..period.end + step_ms).step_by(step_ms as usize).find(|time| !is_in_orbit(*time))
    }

    /// Returns Earth-fixed coordinates in kilometres.
    pub fn compute_position(&self, time: Timestamp) -> Result<[f64; 3]> {
        let minutes = (time - self.get_epoch()) as f64 / 60_000.0;
        let prediction = self.constants.propagate(MinutesSinceEpoch(minutes)).with_context(|| {
            format!("cannot propagate satellite {:?} to {:.0} days from its epoch", self.name, minutes / 1440.0)
        })?;
        let [x, y, z] = prediction.position;
        let sidereal_angle = sgp4::iau_epoch_to_sidereal_time(self.elements.epoch() + minutes / JULIAN_YEAR_MINUTES);
        let (sin, cos) = sidereal_angle.sin_cos();
        Ok([x * cos + y * sin, y * cos - x * sin, z])
    }
}

/// Returns near-polar circular orbits whose planes span 180 degrees: six planes of ten for 60 satellites.
pub fn build_walker_star(satellite_count: usize, epoch: Timestamp) -> Result<Vec<Orbit>> {
    let datetime = sgp4::chrono::DateTime::from_timestamp_millis(epoch).context("epoch is out of range")?.naive_utc();
    let plane_count = count_walker_planes(satellite_count);
    let build_orbit = |index: usize| {
        let elements = Elements {
            object_name: None,
            international_designator: None,
            norad_id: index as u64,
            classification: sgp4::Classification::Unclassified,
            datetime,
            mean_motion_dot: 0.0,
            mean_motion_ddot: 0.0,
            drag_term: 0.0,
            element_set_number: 0,
            inclination: WALKER_INCLINATION_DEG,
            right_ascension: 180.0 * (index % plane_count) as f64 / plane_count as f64,
            eccentricity: 0.0,
            argument_of_perigee: 0.0,
            mean_anomaly: 360.0 * index as f64 / satellite_count as f64,
            mean_motion: WALKER_ORBITS_PER_DAY,
            revolution_number: 0,
            ephemeris_type: 0,
        };
        Orbit::new(format!("satellite-{index}"), elements)
    };
    (0..satellite_count).map(build_orbit).collect()
}

/// In [`build_walker_star`], a satellite's plane is its index modulo this count, and its index gives its order there.
pub fn count_walker_planes(satellite_count: usize) -> usize {
    (satellite_count as f64 * 0.6).sqrt().round() as usize
}

/// Reads two-line elements, with or without name lines, or OMM as JSON, XML, KVN or CSV.
pub fn read_orbits(path: &Path) -> Result<Vec<Orbit>> {
    let text = read_text(path)?;
    let orbits = if omm::is_csv(&text) { build_orbits(omm::read_csv(path)?) } else { parse_orbits(&text) };
    orbits.with_context(|| path.display().to_string())
}

fn parse_orbits(text: &str) -> Result<Vec<Orbit>> {
    build_orbits(match text.trim_start().chars().next() {
        Some('[' | '{') => omm::parse_json(text)?,
        Some('<') => omm::parse_xml(text)?,
        _ if omm::is_kvn(text) => omm::parse_kvn(text)?,
        _ => parse_tle(text)?,
    })
}

fn build_orbits(element_sets: Vec<Elements>) -> Result<Vec<Orbit>> {
    let count = element_sets.len();
    ensure!(
        (1..=MAX_SATELLITE_COUNT).contains(&count),
        "found {count} satellites, expected 1 to {MAX_SATELLITE_COUNT}"
    );
    let get_name = |elements: &Elements| match elements.object_name.as_deref().map(str::trim) {
        None | Some("") => elements.norad_id.to_string(),
        Some(name) => name.replace(|character: char| character.is_control() || "/\\".contains(character), "-"),
    };
    let names: Vec<String> = element_sets.iter().map(get_name).collect();
    let mut names_by_id = HashMap::new();
    let build_orbit = |(elements, name): (Elements, _)| {
        let id = elements.norad_id;
        if let Some(other) = names_by_id.insert(id, name) {
            bail!("catalogue number {id} ({other:?}) has several element sets; keep only the newest");
        }
        let is_shared = names.iter().filter(|other| *other == name).count() > 1;
        Orbit::new(if is_shared { format!("{name} ({id})") } else { String::clone(name) }, elements)
    };
    element_sets.into_iter().zip(&names).map(build_orbit).collect()
}

/// The sgp4 crate's own file parsers report no line numbers, and refuse blank lines and trailing spaces.
fn parse_tle(text: &str) -> Result<Vec<Elements>> {
    let lines = text.lines().flat_map(|line| line.split('\r')).map(str::trim).zip(1..);
    let mut lines = lines.filter(|(line, _)| !line.is_empty() && !line.starts_with('#')).peekable();
    let mut element_sets = Vec::new();
    while let Some(&(_, start_number)) = lines.peek() {
        let name = lines.next_if(|(line, _)| !line.starts_with("1 ") && !line.starts_with("2 "));
        let name = name.map(|(line, _)| line.strip_prefix("0 ").unwrap_or(line).to_owned());
        let [Some((first, first_number)), Some((second, second_number))] =
            ["1 ", "2 "].map(|prefix| lines.next_if(|(line, _)| line.starts_with(prefix)))
        else {
            bail!("line {start_number}: expected an optional name, then TLE lines that start with \"1 \" and \"2 \"");
        };
        let elements = Elements::from_tle(name, first.as_bytes(), second.as_bytes());
        element_sets.push(elements.map_err(|error| anyhow!("lines {first_number} and {second_number}: {error}"))?);
    }
    Ok(element_sets)
}
