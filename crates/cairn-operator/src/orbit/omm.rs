//! CCSDS Orbit Mean-Elements Messages. Their JSON, XML, KVN and CSV forms have the same keys.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use jiff::civil::DateTime;
use jiff::tz::Offset;
use serde_json::{Map, Value};
use sgp4::Elements;

use crate::table::read_table;

/// The values that SGP4 assumes. A message may omit these keys, as CelesTrak's do.
const CONVENTIONS: [(&str, &[&str]); 4] = [
    ("TIME_SYSTEM", &["UTC"]),
    ("REF_FRAME", &["TEME"]),
    ("CENTER_NAME", &["EARTH"]),
    ("MEAN_ELEMENT_THEORY", &["SGP4", "SGP/SGP4", "SDP4", "SGP4/SDP4"]),
];
/// The required numbers, in degrees, orbits per day, and inverse Earth radii.
const NUMBERS: [(&str, RangeInclusive<f64>); 7] = [
    ("MEAN_MOTION", 0.001..=18.0),
    ("ECCENTRICITY", 0.0..=1.0),
    ("INCLINATION", 0.0..=180.0),
    ("RA_OF_ASC_NODE", -360.0..=360.0),
    ("ARG_OF_PERICENTER", -360.0..=360.0),
    ("MEAN_ANOMALY", -360.0..=360.0),
    ("BSTAR", -100.0..=100.0),
];
const CSV_COLUMNS: [&str; 15] = [
    "MEAN_MOTION",
    "ECCENTRICITY",
    "INCLINATION",
    "RA_OF_ASC_NODE",
    "ARG_OF_PERICENTER",
    "MEAN_ANOMALY",
    "BSTAR",
    "NORAD_CAT_ID",
    "EPHEMERIS_TYPE?",
    "EPOCH",
    "OBJECT_NAME?",
    "TIME_SYSTEM?",
    "REF_FRAME?",
    "CENTER_NAME?",
    "MEAN_ELEMENT_THEORY?",
];

/// The values of one message, by upper-case key. Empty values are left out.
#[derive(Default)]
struct Message(HashMap<String, String>);

impl Message {
    fn insert_value(&mut self, key: &str, value: &str) {
        if !value.trim().is_empty() {
            self.0.insert(key.trim().to_uppercase(), value.trim().to_owned());
        }
    }

    fn get_text(&self, key: &str) -> Result<&str> {
        self.0.get(key).map(String::as_str).with_context(|| format!("{key} is missing"))
    }

    fn parse_number<T: FromStr>(&self, key: &str) -> Result<T> {
        let text = self.get_text(key)?;
        // KVN may give the unit in brackets.
        let number = text.split('[').next().unwrap_or_default().trim().parse();
        number.ok().with_context(|| format!("{key} {text:?} is not a valid number"))
    }

    fn parse_epoch(&self) -> Result<sgp4::chrono::NaiveDateTime> {
        let text = self.get_text("EPOCH")?;
        ensure!(text.contains(':'), "EPOCH {text:?} has no time of day");
        let civil = || text.parse().or_else(|_| DateTime::strptime("%Y-%jT%H:%M:%S%.f", text.trim_end_matches('Z')));
        let time = text.parse().or_else(|_| civil().and_then(|time| Offset::UTC.to_timestamp(time)));
        let time = time.ok().and_then(|time| sgp4::chrono::DateTime::from_timestamp_micros(time.as_microsecond()));
        Ok(time.with_context(|| format!("EPOCH {text:?} is not an ISO 8601 time"))?.naive_utc())
    }

    fn to_elements(&self) -> Result<Elements> {
        for (key, accepted) in CONVENTIONS {
            if let Some(value) = self.0.get(key) {
                let is_accepted = accepted.iter().any(|name| name.eq_ignore_ascii_case(value));
                ensure!(is_accepted, "{key} is {value:?}; only elements with {key} {} can be predicted", accepted[0]);
            }
        }
        let mut numbers = [0.0; NUMBERS.len()];
        for (number, (key, range)) in numbers.iter_mut().zip(NUMBERS) {
            *number = self.parse_number(key)?;
            ensure!(range.contains(number), "{key} {number} is outside {} to {}", range.start(), range.end());
        }
        let [mean_motion, eccentricity, inclination, right_ascension, argument_of_perigee, mean_anomaly, drag_term] =
            numbers;
        let has_type = self.0.contains_key("EPHEMERIS_TYPE");
        Ok(Elements {
            object_name: self.0.get("OBJECT_NAME").cloned(),
            norad_id: self.parse_number("NORAD_CAT_ID")?,
            datetime: self.parse_epoch()?,
            ephemeris_type: if has_type { self.parse_number("EPHEMERIS_TYPE")? } else { 0 },
            mean_motion,
            eccentricity,
            inclination,
            right_ascension,
            argument_of_perigee,
            mean_anomaly,
            drag_term,
            // SGP4 uses none of these.
            international_designator: None,
            classification: sgp4::Classification::Unclassified,
            mean_motion_dot: 0.0,
            mean_motion_ddot: 0.0,
            element_set_number: 0,
            revolution_number: 0,
        })
    }
}

fn convert_messages(messages: impl IntoIterator<Item = Message>) -> Result<Vec<Elements>> {
    let convert_message = |(index, message): (usize, Message)| {
        let name = message.get_text("OBJECT_NAME").unwrap_or_default();
        message.to_elements().with_context(|| format!("OMM object {index} {name:?}"))
    };
    messages.into_iter().enumerate().map(convert_message).collect()
}

/// Takes one object or an array of them. Numbers may be quoted, as Space-Track's are.
pub fn parse_json(text: &str) -> Result<Vec<Elements>> {
    let objects: Vec<Map<String, Value>> = if text.trim_start().starts_with('[') {
        serde_json::from_str(text)?
    } else {
        vec![serde_json::from_str(text)?]
    };
    convert_messages(objects.into_iter().map(|object| {
        let mut message = Message::default();
        for (key, value) in object.iter().filter(|(_, value)| !value.is_null()) {
            message.insert_value(key, &value.as_str().map_or_else(|| value.to_string(), str::to_owned));
        }
        message
    }))
}

/// Takes one `omm` element, or an `ndm` element with several.
pub fn parse_xml(text: &str) -> Result<Vec<Elements>> {
    let document = roxmltree::Document::parse(text.trim_start())?;
    let segments = document.descendants().filter(|node| node.tag_name().name() == "segment");
    convert_messages(segments.map(|segment| {
        let mut message = Message::default();
        for element in segment.descendants().filter(roxmltree::Node::is_element) {
            message.insert_value(element.tag_name().name(), element.text().unwrap_or_default());
        }
        message
    }))
}

pub fn is_kvn(text: &str) -> bool {
    text.contains("CCSDS_OMM_VERS")
}

/// Takes `KEY = VALUE` lines. Each message starts with the key `CCSDS_OMM_VERS`.
pub fn parse_kvn(text: &str) -> Result<Vec<Elements>> {
    convert_messages(text.split("CCSDS_OMM_VERS").skip(1).map(|lines| {
        let mut message = Message::default();
        for (key, value) in lines.split(['\r', '\n']).filter_map(|line| line.split_once('=')) {
            message.insert_value(key, value);
        }
        message
    }))
}

/// Returns whether one line names two of the columns, which no other form's line does.
pub fn is_csv(text: &str) -> bool {
    let is_header = |line: String| line.contains("eccentricity") && line.contains("inclination");
    !text.trim_start().starts_with(['[', '{', '<']) && text.split(['\r', '\n']).map(str::to_lowercase).any(is_header)
}

pub fn read_csv(path: &Path) -> Result<Vec<Elements>> {
    let messages = read_table(path, CSV_COLUMNS, |fields| {
        let mut message = Message::default();
        for (field, column) in fields.into_iter().zip(CSV_COLUMNS).filter(|(field, _)| !field.is_empty()) {
            let key = column.trim_end_matches('?');
            // The table's own parser reads numbers as spreadsheets write them.
            let text = match NUMBERS.into_iter().find(|(name, _)| *name == key) {
                Some((_, range)) => field.parse_number_in(range)?.to_string(),
                None if ["NORAD_CAT_ID", "EPHEMERIS_TYPE"].contains(&key) => field.parse_integer::<u64>()?.to_string(),
                None => field.text().to_owned(),
            };
            message.insert_value(key, &text);
        }
        Ok(message)
    })?;
    convert_messages(messages).with_context(|| path.display().to_string())
}
