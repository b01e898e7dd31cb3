//! Parsers of command-line values.

use std::fmt::Display;
use std::ops::RangeInclusive;
use std::str::FromStr;

use jiff::civil::Date;
use jiff::tz::Offset;

/// Returns a clap value parser for a number in `range`. Clap's own range check covers only integers.
pub fn parse_within<T>(range: RangeInclusive<T>) -> impl Fn(&str) -> Result<T, String> + Clone
where
    T: FromStr + PartialOrd + Display + Clone,
{
    move |text| {
        let number = text.parse().ok().filter(|number| range.contains(number));
        number.ok_or_else(|| format!("expected a number from {} to {}", range.start(), range.end()))
    }
}

/// Parses an RFC 3339 time, or a date such as `2027-07-01`, which means the start of that day in UTC.
pub fn parse_time(text: &str) -> Result<jiff::Timestamp, String> {
    let parse_date = || Date::strptime("%Y-%m-%d", text).and_then(|date| Offset::UTC.to_timestamp(date.into()));
    // `%Y` also takes two digits, as a year of the first century.
    let time = text.parse().ok().or_else(|| parse_date().ok().filter(|_| text.find('-') == Some(4)));
    time.ok_or_else(|| {
        "expected a time with an offset, such as 2027-07-01T12:00:00Z, or a date, such as 2027-07-01".into()
    })
}
