//! Parsing of upper bounds in time. Many languages write an open end as the last day of 9999, which [`Timestamp`] lacks.

use jiff::Timestamp;
use jiff::fmt::temporal::Pieces;
use serde::{Deserialize, Deserializer};

/// Parses an RFC 3339 time. One after the last [`Timestamp`] becomes the last whole second of that type.
pub fn parse_end_time(text: &str) -> Result<Timestamp, jiff::Error> {
    text.parse().or_else(|error| match Pieces::parse(text) {
        Ok(pieces) if pieces.date().year() == 9999 && pieces.time().is_some() && pieces.offset().is_some() => {
            Timestamp::from_second(Timestamp::MAX.as_second())
        }
        _ => Err(error),
    })
}

pub(crate) fn deserialize_end_time<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Timestamp>, D::Error> {
    let text = Option::<String>::deserialize(deserializer)?;
    text.map(|text| parse_end_time(&text).map_err(serde::de::Error::custom)).transpose()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_valid_times_after_the_last_timestamp_are_clamped() {
        for text in ["9999-12-31T23:59:59Z", "9999-12-31T23:59:59.999999+00:00", "9999-12-30T20:00:00-09:00"] {
            assert_eq!(parse_end_time(text).unwrap().to_string(), "9999-12-30T22:00:00Z", "{text}");
        }
        assert_eq!(parse_end_time("9999-01-01T00:00:00Z").unwrap().to_string(), "9999-01-01T00:00:00Z");
        for text in ["9999-12-31", "9999-12-31T23:59:59", "9999-12-32T00:00:00Z", "-009999-01-01T00:00:00Z"] {
            assert!(parse_end_time(text).is_err(), "{text}");
        }
    }
}
