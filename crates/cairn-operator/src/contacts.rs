//! `contacts.csv`: a contact plan as a table, with times in seconds from a start that is given separately.

use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Result, ensure};
use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;
use cairn_model::plan::Contact;
pub use cairn_model::plan::{MAX_DELAY_S, MAX_RATE_BPS};
use jiff::tz::Offset;
use rustc_hash::FxHashMap;

use crate::nodes::NameIndex;
use crate::table::{self, Field, check_column_names, check_digit_groups, format_decimal, read_table, write_table};

/// The limit of a time in `contacts.csv`.
pub const MAX_TIME_S: u64 = 10_000_000_000;
const MAX_DELAY_MS: f64 = MAX_DELAY_S as f64 * 1000.0;
/// No link opens in less. Passes of minutes are this short if their digit groups are read as decimals, or their unit is days.
const MIN_USUAL_DURATION_S: f64 = 1.0;
const TIME_RANGE_S: RangeInclusive<f64> = 0.0..=MAX_TIME_S as f64;

const DUPLEX_MODES: [(&str, bool); 2] = [("full", false), ("half", true)];
pub(crate) const BOOLEANS: [(&str, bool); 4] = [("true", true), ("false", false), ("1", true), ("0", false)];
const CONTACT_COLUMNS: [&str; 10] = [
    "start_s",
    "end_s",
    "node_a",
    "node_b",
    "rate_ab_bps",
    "rate_ba_bps",
    "duplex",
    "delay_ms",
    "loss",
    "is_published?",
];
/// What the reader accepts in place of [`CONTACT_COLUMNS`].
const ACCEPTED_COLUMNS: [&str; 10] = [
    "start_s|start_at|start_time|start_utc|start",
    "end_s|end_at|end_time|end_utc|end|stop_time|stop",
    "node_a",
    "node_b",
    "rate_ab_bps",
    "rate_ba_bps",
    "duplex?",
    "delay_ms?",
    "loss?",
    "is_published?",
];
const COLUMN_SYNONYMS: [(&str, &[&str]); 4] = [
    ("duplex", &["duplex"]),
    ("delay_ms", &["delay", "latency", "owlt", "rtt"]),
    ("loss", &["loss"]),
    ("is_published", &["published"]),
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ContactRow {
    pub start_s: f64,
    pub end_s: f64,
    pub node_a: NodeId,
    pub node_b: NodeId,
    pub rate_ab_bps: u64,
    pub rate_ba_bps: u64,
    pub is_half_duplex: bool,
    pub delay_ms: f32,
    pub loss: f32,
    /// `false` for a contact that no node is told of, such as two robots that come into radio range.
    pub is_published: bool,
}

impl ContactRow {
    /// Returns a full-duplex link without delay or loss. The caller sets its nodes and its period.
    pub fn from_rates(rate_ab_mbps: f64, rate_ba_mbps: f64) -> Self {
        Self {
            start_s: 0.0,
            end_s: 0.0,
            node_a: NodeId(0),
            node_b: NodeId(0),
            rate_ab_bps: (rate_ab_mbps * 1e6).round() as u64,
            rate_ba_bps: (rate_ba_mbps * 1e6).round() as u64,
            is_half_duplex: false,
            delay_ms: 0.0,
            loss: 0.0,
            is_published: true,
        }
    }

    pub fn get_peer(&self, node: NodeId) -> NodeId {
        self.to_contact(0).get_peer(node)
    }

    pub fn get_rate_bps(&self, sender: NodeId) -> u64 {
        self.to_contact(0).get_rate_bps(sender)
    }

    pub fn has_node(&self, node: NodeId) -> bool {
        self.node_a == node || self.node_b == node
    }

    /// The inverse of [`Self::to_contact`].
    pub fn from_contact(contact: &Contact, origin: Timestamp) -> Self {
        let Contact { node_a, node_b, rate_ab_bps, rate_ba_bps, is_half_duplex, delay_ms, loss, .. } = *contact;
        let [start_s, end_s] =
            [contact.start_at, contact.end_at].map(|time| time.saturating_sub(origin) as f64 / 1000.0);
        Self {
            start_s,
            end_s,
            node_a,
            node_b,
            rate_ab_bps,
            rate_ba_bps,
            is_half_duplex,
            delay_ms,
            loss,
            is_published: true,
        }
    }

    /// `origin` is the time at which `start_s` would be zero.
    pub fn to_contact(&self, origin: Timestamp) -> Contact {
        let Self { node_a, node_b, rate_ab_bps, rate_ba_bps, is_half_duplex, delay_ms, loss, .. } = *self;
        let [start_at, end_at] = [self.start_s, self.end_s].map(|time_s| add_seconds(origin, time_s));
        Contact { start_at, end_at, node_a, node_b, rate_ab_bps, rate_ba_bps, is_half_duplex, delay_ms, loss }
    }
}

pub fn add_seconds(origin: Timestamp, time_s: f64) -> Timestamp {
    origin.saturating_add((time_s * 1000.0).round() as i64)
}

/// Returns a scenario's contacts. They must be sorted, because a scenario identifies contacts by row index.
pub fn read_contacts(path: &Path, node_names: &NameIndex<'_>) -> Result<Vec<ContactRow>> {
    let mut previous_start_s = f64::NEG_INFINITY;
    read_rows(
        path,
        |names| parse_known_nodes(node_names, names),
        |start, end| {
            require_sorted(start, &mut previous_start_s)?;
            Ok([parse_offset(start)?, parse_time(end)?])
        },
    )
}

/// How to read the times of a plan.
#[derive(Clone, Copy, Debug, Default)]
pub struct TimeBase {
    /// The time from which seconds count. A file whose times are all ISO 8601 needs none.
    pub start_at: Option<Timestamp>,
    /// Whether ISO 8601 times without an offset are UTC. Otherwise they are refused.
    pub assumes_utc: bool,
}

impl TimeBase {
    /// Returns Unix time in seconds.
    pub(crate) fn parse_field(self, field: Field<'_>) -> table::Result<f64> {
        let text = field.text();
        if is_offset(field) {
            let offset_s = parse_offset(field)?;
            let start_at = self.start_at.ok_or_else(|| field.reject("is in seconds, so the plan needs --start"))?;
            return Ok(start_at as f64 / 1000.0 + offset_s);
        }
        let text = text.strip_suffix(" UTC").map_or_else(|| text.to_owned(), |rest| format!("{rest}Z"));
        let time = match (text.parse::<jiff::Timestamp>(), text.parse::<jiff::civil::DateTime>()) {
            (Ok(time), _) => time,
            (_, Ok(time)) if self.assumes_utc => Offset::UTC.to_timestamp(time).map_err(|error| field.reject(error))?,
            (_, Ok(_)) => return Err(field.reject("has no UTC offset; add one, such as Z, or pass --utc")),
            _ => return Err(field.reject("is neither seconds nor an ISO 8601 time, such as 2027-07-01T12:00:00Z")),
        };
        Ok(time.as_millisecond() as f64 / 1000.0)
    }
}

/// Returns whether a time is written in seconds, and not as a date.
pub(crate) fn is_offset(field: Field<'_>) -> bool {
    !field.text().contains(':') && field.text().trim_start_matches('-').matches(['-', '/']).count() != 2
}

/// Returns the published contacts of an operator's plan, in file order.
pub fn read_plan(path: &Path, node_names: &NameIndex<'_>, time_base: TimeBase) -> Result<Vec<Contact>> {
    let rows = read_rows(
        path,
        |names| parse_known_nodes(node_names, names),
        |start, end| Ok([time_base.parse_field(start)?, time_base.parse_field(end)?]),
    )?;
    Ok(rows.iter().filter(|row| row.is_published).map(|row| row.to_contact(0)).collect())
}

fn parse_known_nodes(node_names: &NameIndex<'_>, [name_a, name_b]: [Field<'_>; 2]) -> table::Result<[NodeId; 2]> {
    Ok([node_names.parse_node(name_a)?, node_names.parse_node(name_b)?])
}

/// `parse_period` returns a row's start and end in seconds.
pub(crate) fn read_rows(
    path: &Path,
    mut parse_nodes: impl FnMut([Field<'_>; 2]) -> table::Result<[NodeId; 2]>,
    mut parse_period: impl FnMut(Field<'_>, Field<'_>) -> table::Result<[f64; 2]>,
) -> Result<Vec<ContactRow>> {
    check_column_names(path, ACCEPTED_COLUMNS, &COLUMN_SYNONYMS)?;
    check_digit_groups(path, ACCEPTED_COLUMNS, &["start_s", "end_s", "delay_ms"])?;
    // Per pair of nodes, sorted by start: the start, end and line of each contact.
    let mut periods_by_pair: FxHashMap<_, Vec<(f64, f64, u64)>> = FxHashMap::default();
    let mut short_lines = Vec::new();
    let rows = read_table(path, ACCEPTED_COLUMNS, |fields| {
        let [start, end, name_a, name_b, rate_ab, rate_ba, duplex, delay, loss, published] = fields;
        let [start_s, end_s] = parse_period(start, end)?;
        end.require(end_s > start_s, format_args!("is not after start_s {}", start.text()))?;
        short_lines.extend((end_s - start_s < MIN_USUAL_DURATION_S).then_some(start.line()));
        let [node_a, node_b] = parse_nodes([name_a, name_b])?;
        name_b.require(node_a != node_b, "equals node_a")?;
        let periods = periods_by_pair.entry((node_a.min(node_b), node_a.max(node_b))).or_default();
        let index = periods.partition_point(|(_, other_end_s, _)| *other_end_s <= start_s);
        if let Some((_, _, line)) = periods.get(index).filter(|(other_start_s, _, _)| *other_start_s < end_s) {
            return Err(start.reject(format_args!("starts a contact that overlaps the same pair's on line {line}")));
        }
        periods.insert(index, (start_s, end_s, start.line()));
        Ok(ContactRow {
            start_s,
            end_s,
            node_a,
            node_b,
            rate_ab_bps: parse_rate(rate_ab)?,
            rate_ba_bps: parse_rate(rate_ba)?,
            is_half_duplex: duplex.parse_or(false, |field| field.parse_keyword(&DUPLEX_MODES))?,
            delay_ms: delay.parse_or(0.0, |field| field.parse_number_in(0.0..=MAX_DELAY_MS))? as f32,
            loss: loss.parse_or(0.0, |field| field.parse_number_in(0.0..=1.0))? as f32,
            is_published: published.parse_optional(|field| field.parse_keyword(&BOOLEANS))?.unwrap_or(true),
        })
    })?;
    ensure!(
        2 * short_lines.len() <= rows.len(),
        "{}, line {}: {} of {} contacts, such as this one, last under {MIN_USUAL_DURATION_S} s; write times as seconds without \
         digit groups, or in ISO 8601",
        path.display(),
        short_lines[0],
        short_lines.len(),
        rows.len()
    );
    Ok(rows)
}

/// A contact may start before second 0.
fn parse_offset(field: Field<'_>) -> table::Result<f64> {
    field.parse_number_in(-TIME_RANGE_S.end()..=*TIME_RANGE_S.end())
}

pub fn parse_time(field: Field<'_>) -> table::Result<f64> {
    field.parse_number_in(TIME_RANGE_S)
}

/// A rate may have a fraction, which is rounded.
pub(crate) fn parse_rate(field: Field<'_>) -> table::Result<u64> {
    let rate_bps = field.parse_number_in(0.0..=MAX_RATE_BPS as f64)?;
    if rate_bps < 1000.0 { field.parse_integer() } else { Ok(rate_bps.round() as u64) }
}

pub fn require_sorted(field: Field<'_>, previous_s: &mut f64) -> table::Result<()> {
    let time_s = field.parse_number()?;
    let reason = format_args!("is before the previous row's {previous_s}; sort the rows by this column");
    field.require(time_s >= *previous_s, reason)?;
    *previous_s = time_s;
    Ok(())
}

pub fn write_contacts<'a>(
    path: &Path,
    contacts: &[ContactRow],
    get_name: impl Fn(NodeId) -> &'a str + Sync,
) -> table::Result<()> {
    let has_unpublished = contacts.iter().any(|contact| !contact.is_published);
    let columns = CONTACT_COLUMNS.into_iter().filter(|column| has_unpublished || *column != "is_published?");
    write_table(path, &columns.collect::<Vec<_>>(), contacts, |row, _, contact| {
        row.add_number(format_decimal(contact.start_s)).add_number(format_decimal(contact.end_s));
        row.add_text(get_name(contact.node_a)).add_text(get_name(contact.node_b));
        row.add_number(contact.rate_ab_bps).add_number(contact.rate_ba_bps);
        row.add_keyword(&DUPLEX_MODES, contact.is_half_duplex);
        row.add_number(format_decimal(contact.delay_ms)).add_number(contact.loss);
        if has_unpublished {
            row.add_keyword(&BOOLEANS, contact.is_published);
        }
    })
}

/// Writes `contacts` with times in seconds from the whole second in which the first starts, and returns that time.
pub fn write_plan<'a>(
    path: &Path,
    contacts: &[Contact],
    get_name: impl Fn(NodeId) -> &'a str + Sync,
) -> Result<jiff::Timestamp> {
    let origin_s = contacts.iter().map(|contact| contact.start_at.div_euclid(1000)).min().unwrap_or(0);
    let rows: Vec<_> = contacts.iter().map(|contact| ContactRow::from_contact(contact, origin_s * 1000)).collect();
    write_contacts(path, &rows, get_name)?;
    Ok(jiff::Timestamp::from_second(origin_s)?)
}
