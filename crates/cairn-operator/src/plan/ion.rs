//! The contact and range commands of ION's ionrc files, and of the combined files that `ionstart -I` takes.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::Offset;

use super::import::{EMPTY_CONTACT_NOTE, Notes, OneWayContact, SourcePlan, ZERO_RATE_NOTE};
use crate::contacts::{MAX_DELAY_S, MAX_TIME_S};

/// The start times that register a node in a region, as typed and as exported.
const REGISTRATION_STARTS: [&str; 2] = ["-1", "2038/01/19-03:14:07"];

/// ION's last second, in January 2038.
const LAST_TIME_S: i64 = i32::MAX as i64;
/// What the administration programs other than `ionadmin` add, for combined files without `## begin` lines.
const OTHER_PROGRAMS_NOUNS: [&str; 16] = [
    "span", "seat", "scheme", "endpoint", "protocol", "induct", "outduct", "plan", "planduct", "group", "exit", "rule",
    "service", "key", "entity", "pubkey",
];

/// A contact with its rate in bytes per second, or a range with its light time in seconds.
#[derive(Clone, Copy)]
struct Entry {
    start_s: i64,
    end_s: i64,
    value: u64,
}

/// By sender and receiver. Contacts are sorted by start time, and do not overlap.
type EntryTable = BTreeMap<(u64, u64), Vec<Entry>>;

#[derive(Default)]
struct Interpreter {
    clock: Clock,
    contacts: EntryTable,
    ranges: EntryTable,
    notes: Notes,
}

#[derive(Default)]
struct Clock {
    /// The time at which ionadmin would have started, as a Unix time.
    start_s: Option<i64>,
    reference_s: i64,
    is_reference_absolute: bool,
    /// Whether the entries so far have absolute times.
    is_plan_absolute: Option<bool>,
}

/// `start` is the time at which ionadmin would have started.
pub fn parse_plan(text: &str, start: Option<Timestamp>) -> Result<SourcePlan> {
    let mut interpreter = Interpreter::default();
    interpreter.clock.start_s = start.map(Timestamp::as_second);
    interpreter.clock.reset_reference();
    let mut is_other_section = false;
    for (line, line_number) in text.lines().flat_map(|line| line.split('\r')).zip(1..) {
        match line.split_whitespace().collect::<Vec<_>>()[..] {
            ["##", "begin", program, ..] => is_other_section = program != "ionadmin",
            ["##", "end", _, ..] => is_other_section = false,
            _ => {}
        }
        if is_other_section {
            continue;
        }
        let command = line.split('#').next().unwrap_or_default().to_lowercase();
        let words: Vec<_> = command.split_whitespace().collect();
        interpreter.execute_command(&words).with_context(|| format!("line {line_number}"))?;
    }
    let Interpreter { clock, contacts: table, ranges, mut notes } = interpreter;
    let mut contacts = Vec::new();
    for ((sender, receiver), entries) in table {
        for Entry { start_s, end_s, value } in entries {
            let find_delay = |pair| {
                let overlapping =
                    ranges.get(&pair)?.iter().filter(|range| range.start_s < end_s && range.end_s > start_s);
                overlapping.map(|range| range.value).max()
            };
            // Only a range from the lower to the higher node number also applies in reverse.
            let delay_s =
                find_delay((sender, receiver)).or_else(|| find_delay((sender.min(receiver), sender.max(receiver))));
            notes.count_if(delay_s.is_none() && sender != receiver, "assumed: delay 0 for contacts without a range");
            let delay_s = delay_s.unwrap_or(0) as f64;
            contacts.push(OneWayContact { start_s, end_s, sender, receiver, rate_bps: value * 8, delay_s });
        }
    }
    Ok(SourcePlan { contacts, is_absolute: clock.is_plan_absolute == Some(true), notes })
}

impl Interpreter {
    fn execute_command(&mut self, words: &[&str]) -> Result<()> {
        let Self { clock, notes, .. } = self;
        let (table, value_name, limit) = match *words {
            ["@", "0"] => {
                clock.reset_reference();
                return Ok(());
            }
            ["@", time] => {
                (clock.reference_s, clock.is_reference_absolute) = clock.resolve_time(time)?;
                return Ok(());
            }
            [verb, ..] if verb.starts_with('@') => bail!("expected \"@ TIME\""),
            ["a" | "c" | "d", "contact", start, ..]
                if notes.count_if(REGISTRATION_STARTS.contains(&start), "dropped: node registrations")
                    || notes.count_if(start == "0", "dropped: hypothetical contacts (start 0, not +0)") =>
            {
                return Ok(());
            }
            ["a" | "c" | "d", "contact", ..] => (&mut self.contacts, "rate in bytes per second", u32::MAX.into()),
            ["a" | "d", "range", ..] => (&mut self.ranges, "range in seconds", MAX_DELAY_S),
            ["a" | "c" | "d", noun, ..] if !OTHER_PROGRAMS_NOUNS.contains(&noun) => {
                bail!("{noun:?} is not \"contact\" or \"range\"")
            }
            _ => {
                notes.count_if(!words.is_empty(), "ignored: lines with other commands");
                return Ok(());
            }
        };
        let parse_value = |text: &str| {
            let value = parse_c_integer(text).filter(|value| *value <= limit);
            value.with_context(|| format!("{value_name} {text:?} is not a whole number from 0 to {limit}"))
        };
        let mut check_confidence = |words: &[&str]| {
            let text = if words.is_empty() { "1".into() } else { words.join(" ") };
            let confidence = text.parse().ok().filter(|confidence: &f64| (0.0..=1.0).contains(confidence));
            let confidence = confidence.with_context(|| format!("confidence {text:?} is not a number from 0 to 1"))?;
            notes.count_if(confidence < 1.0, "assumed: that contacts with a confidence below 1 will happen");
            anyhow::Ok(())
        };
        let parse_pair = |sender, receiver| anyhow::Ok((parse_node(sender)?, parse_node(receiver)?));
        match words {
            ["a", noun, start, end, sender, receiver, value, confidence @ ..] => {
                check_confidence(confidence)?;
                let entry = Entry {
                    start_s: clock.parse_time(start)?,
                    end_s: if notes.count_if(*end == "-1", "assumed: that a stop time of -1 means no end") {
                        LAST_TIME_S
                    } else {
                        clock.parse_time(end)?
                    },
                    value: parse_value(value)?,
                };
                let entries = table.entry(parse_pair(sender, receiver)?).or_default();
                if *noun == "contact" { insert_contact(entries, entry, notes) } else { entries.push(entry) }
            }
            ["c", _, start, sender, receiver, value, confidence @ ..] => {
                check_confidence(confidence)?;
                let (start_s, entries) =
                    (clock.parse_time(start)?, table.entry(parse_pair(sender, receiver)?).or_default());
                let entry = entries.iter_mut().find(|entry| entry.start_s == start_s);
                entry
                    .with_context(|| format!("no earlier contact from {sender} to {receiver} starts at {start}"))?
                    .value = parse_value(value)?;
            }
            ["d", _, start, sender, receiver] => {
                let start_s = (*start != "*").then(|| clock.parse_time(start)).transpose()?;
                table.entry(parse_pair(sender, receiver)?).or_default().retain(|entry| {
                    let is_match = start_s.is_none_or(|start_s| start_s == entry.start_s);
                    !notes.count_if(is_match, "dropped: contacts and ranges that a later line deletes")
                });
            }
            ["a", noun, ..] => bail!("expected \"a {noun} START STOP FROM TO\" and the {value_name}"),
            _ => bail!("expected \"c contact START FROM TO RATE\" or \"d contact|range START FROM TO\""),
        }
        Ok(())
    }
}

/// Adds `contact` unless ION would refuse it. A refused contact does not keep a later one out.
fn insert_contact(contacts: &mut Vec<Entry>, contact: Entry, notes: &mut Notes) {
    let index = contacts.partition_point(|other| other.end_s <= contact.start_s);
    let overlaps = contacts.get(index).is_some_and(|other| other.start_s < contact.end_s);
    let is_refused = notes.count_if(contact.end_s <= contact.start_s, EMPTY_CONTACT_NOTE)
        || notes.count_if(contact.value == 0, ZERO_RATE_NOTE)
        || notes.count_if(overlaps, "dropped: contacts that overlap one on an earlier line, which ION ignores");
    if !is_refused {
        contacts.insert(index, contact);
    }
}

impl Clock {
    /// `@ 0` sets the reference to the present, which for a file is the time at which ionadmin starts.
    fn reset_reference(&mut self) {
        self.reference_s = self.start_s.unwrap_or(0);
        self.is_reference_absolute = self.start_s.is_some();
    }

    /// Returns seconds, and whether they are a Unix time.
    fn resolve_time(&self, text: &str) -> Result<(i64, bool)> {
        let time = match text.strip_prefix('+') {
            Some(offset) => parse_c_integer(offset)
                .and_then(|offset_s| self.reference_s.checked_add_unsigned(offset_s))
                .map(|time_s| (time_s, self.is_reference_absolute)),
            None => DateTime::strptime("%Y/%m/%d-%H:%M:%S", text)
                .and_then(|time| Offset::UTC.to_timestamp(time))
                .ok()
                .map(|time| (time.as_second(), true)),
        };
        time.filter(|(time_s, _)| (0..=MAX_TIME_S as i64).contains(time_s)).with_context(|| {
            format!("time {text:?} is not +SECONDS (octal after a leading 0) or yyyy/mm/dd-hh:mm:ss, from 1970 to 2286")
        })
    }

    fn parse_time(&mut self, text: &str) -> Result<i64> {
        let (time_s, is_absolute) = self.resolve_time(text)?;
        ensure!(
            *self.is_plan_absolute.get_or_insert(is_absolute) == is_absolute,
            "time {text:?}: the file mixes relative and absolute times; pass --start with the time of +0"
        );
        Ok(time_s)
    }
}

/// ION reads integers as C literals: `010` is 8.
fn parse_c_integer(text: &str) -> Option<u64> {
    match text.strip_prefix("0x") {
        Some(digits) => u64::from_str_radix(digits, 16).ok(),
        None => u64::from_str_radix(text, if text.starts_with('0') { 8 } else { 10 }).ok(),
    }
}

/// A dotted number is an allocator in the upper 32 bits and a node in the lower 32.
pub fn parse_node(text: &str) -> Result<u64> {
    let parse_half = |half: &str| half.parse::<u32>().ok().map(u64::from);
    let number = match text.split_once('.') {
        Some((allocator, node)) => {
            parse_half(allocator).zip(parse_half(node)).map(|(upper, lower)| upper << 32 | lower)
        }
        None => parse_c_integer(text),
    };
    number.with_context(|| format!("node {text:?} is not a node number"))
}

pub fn format_node(number: u64) -> String {
    if number >> 32 == 0 { number.to_string() } else { format!("{}.{}", number >> 32, number as u32) }
}
