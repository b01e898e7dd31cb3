//! Orbital elements from TLE or OMM JSON files, or of a Walker constellation. SGP4 propagates all of them.

use std::collections::HashMap;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use cairn_model::Timestamp;
use serde_json::{Map, Value};
use sgp4::{Constants, Elements, MinutesSinceEpoch};

use crate::table::read_text;

pub const MAX_SATELLITE_COUNT: usize = 2000;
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
        let constants = Constants::from_elements(&elements).with_context(|| format!("satellite {name:?}"))?;
        Ok(Self { name, elements, constants })
    }

    pub fn get_epoch(&self) -> Timestamp {
        self.elements.datetime.and_utc().timestamp_millis()
    }

    pub fn get_period_s(&self) -> f64 {
        86_400.0 / self.elements.mean_motion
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
    let plane_count = (satellite_count as f64 * 0.6).sqrt().round() as usize;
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

/// Reads two-line elements, with or without name lines, or OMM JSON.
pub fn read_orbits(path: &Path) -> Result<Vec<Orbit>> {
    parse_orbits(&read_text(path)?).with_context(|| path.display().to_string())
}

pub(super) fn parse_orbits(text: &str) -> Result<Vec<Orbit>> {
    let element_sets = match text.trim_start().chars().next() {
        Some('[') => parse_omm(serde_json::from_str(text)?)?,
        Some('{') => parse_omm(vec![serde_json::from_str(text)?])?,
        _ => parse_tle(text)?,
    };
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

fn parse_omm(objects: Vec<Map<String, Value>>) -> Result<Vec<Elements>> {
    let parse_object = |mut object: Map<String, Value>| {
        // The sgp4 crate accepts only one of the spellings of a time.
        if let Some(Value::String(epoch)) = object.get_mut("EPOCH") {
            let time = epoch.parse().map(|time| jiff::tz::Offset::UTC.to_datetime(time)).or_else(|_| epoch.parse());
            *epoch = time.ok().with_context(|| format!("EPOCH {epoch:?} is not an ISO 8601 time"))?.to_string();
        }
        anyhow::Ok(serde_json::from_value(object.into())?)
    };
    objects
        .into_iter()
        .zip(0..)
        .map(|(object, index)| parse_object(object).with_context(|| format!("OMM object {index}")))
        .collect()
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
