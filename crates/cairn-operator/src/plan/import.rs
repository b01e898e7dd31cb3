//! Converts the one-way contacts of other tools into two-way contacts that do not overlap.
//!
//! | | `--format ion` | `--format hdtn` |
//! | --- | --- | --- |
//! | File | An ionrc file, or the `ionadmin` section of a combined `.rc` file | A JSON contact plan |
//! | Rate | Bytes per second | `rateBitsPerSec` or, if that is absent, `rate` in Mbit/s. 0 means unlimited, and becomes 1 Gbit/s. |
//! | Time | `+N` from a reference that `@` lines move, cumulatively, and `@ 0` resets; or absolute UTC. A stop time of `-1` means no end: January 2038, or 68 years after `+0` if no `--start` or absolute time dates the file. A leading zero means octal. Mixing both forms needs `--start`. | Offsets, or Unix times with `--unix-times` |
//! | Delay | The largest `range` that overlaps the contact, or 0 | `owlt` |
//! | Edits | `c` and `d` lines are applied | |
//! | Overlaps in one direction | The later line is dropped, as in ION | Merged at the higher rate |
//! | Dropped | Registrations, hypothetical contacts, rate 0, self-contacts, empty contacts | Self-contacts, empty contacts |

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cairn_model::fleet::{MAX_NODE_COUNT, NodeId};
use jiff::Timestamp;

use super::{hdtn, ion};
use crate::contacts::{ContactRow, MAX_RATE_BPS};
use crate::options::{parse_time, parse_within};
use crate::table::{read_table, read_text};

pub(super) const EMPTY_CONTACT_NOTE: &str = "dropped: contacts that do not end after they start";
pub(super) const ZERO_RATE_NOTE: &str = "dropped: contacts with rate 0";

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum PlanFormat {
    /// An ionrc file, or a combined .rc file
    Ion,
    /// An HDTN contact plan in JSON
    Hdtn,
}

#[derive(Clone, Debug, clap::Args)]
pub struct ImportOptions {
    #[arg(long, value_enum)]
    pub format: PlanFormat,
    /// RFC 3339 time of second 0, for a file with absolute times [default: its earliest contact]
    #[arg(long, value_parser = parse_time)]
    pub start: Option<Timestamp>,
    /// Read HDTN times as Unix times, as its --use-unix-timestamp does
    #[arg(long)]
    pub unix_times: bool,
    /// Rate for the missing direction of a one-way contact
    #[arg(long, default_value_t = 0, value_parser = parse_within(0..=MAX_RATE_BPS))]
    pub return_rate_bps: u64,
    /// CSV file with the columns number,node that names the file's node numbers [default: the numbers are the names]
    #[arg(long, value_name = "FILE")]
    pub names: Option<PathBuf>,
}

#[derive(Debug)]
pub struct ImportedPlan {
    /// By [`NodeId`].
    pub node_names: Vec<String>,
    /// By start time.
    pub contacts: Vec<ContactRow>,
    /// The time of second 0, if it is known.
    pub start: Option<Timestamp>,
    /// What was dropped, merged or assumed, and how often.
    pub notes: BTreeMap<&'static str, usize>,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct OneWayContact {
    pub start_s: i64,
    pub end_s: i64,
    pub sender: u64,
    pub receiver: u64,
    pub rate_bps: u64,
    pub delay_s: f64,
}

#[derive(Default)]
pub(super) struct SourcePlan {
    pub contacts: Vec<OneWayContact>,
    /// Times are Unix times, not offsets.
    pub is_absolute: bool,
    pub notes: Notes,
}

#[derive(Default)]
pub(super) struct Notes(BTreeMap<&'static str, usize>);

impl Notes {
    /// Counts `note` if `condition` holds, and returns `condition`.
    pub fn count_if(&mut self, condition: bool, note: &'static str) -> bool {
        if condition {
            *self.0.entry(note).or_default() += 1;
        }
        condition
    }
}

pub fn import_plan(path: &Path, options: &ImportOptions) -> Result<ImportedPlan> {
    let mut plan = convert_plan(&read_text(path)?, options).with_context(|| path.display().to_string())?;
    if let Some(path) = &options.names {
        rename_nodes(&mut plan.node_names, path)?;
    }
    Ok(plan)
}

pub(super) fn convert_plan(text: &str, options: &ImportOptions) -> Result<ImportedPlan> {
    let SourcePlan { mut contacts, is_absolute, mut notes } = match options.format {
        PlanFormat::Ion => ion::parse_plan(text, options.start)?,
        PlanFormat::Hdtn => hdtn::parse_plan(text, options.unix_times)?,
    };
    contacts.retain(|contact| {
        !(notes.count_if(contact.sender == contact.receiver, "dropped: contacts of a node with itself")
            || notes.count_if(contact.end_s <= contact.start_s, EMPTY_CONTACT_NOTE)
            || notes.count_if(contact.rate_bps == 0, ZERO_RATE_NOTE))
    });
    let earliest_s = contacts.iter().map(|contact| contact.start_s).min().filter(|_| is_absolute);
    let start = options.start.or(earliest_s.map(Timestamp::from_second).transpose()?);
    let origin_s = start.filter(|_| is_absolute).map_or(0, |start| start.as_second());
    contacts.retain(|contact| !notes.count_if(contact.end_s <= origin_s, "dropped: contacts that end before --start"));
    ensure!(!contacts.is_empty(), "the file has no usable contact between two different nodes; is --format right?");

    let numbers =
        Vec::from_iter(BTreeSet::from_iter(contacts.iter().flat_map(|contact| [contact.sender, contact.receiver])));
    ensure!(numbers.len() <= MAX_NODE_COUNT, "{} nodes exceed the limit of {MAX_NODE_COUNT}", numbers.len());
    let get_pair =
        |contact: &OneWayContact| [contact.sender.min(contact.receiver), contact.sender.max(contact.receiver)];
    contacts.sort_by_key(get_pair);
    let mut rows = Vec::new();
    for pair_contacts in contacts.chunk_by(|left, right| get_pair(left) == get_pair(right)) {
        let nodes =
            get_pair(&pair_contacts[0]).map(|number| NodeId(numbers.partition_point(|other| *other < number) as u16));
        rows.extend(merge_pair(pair_contacts, nodes, origin_s, &mut notes));
    }
    for rate_bps in rows.iter_mut().flat_map(|row| [&mut row.rate_ab_bps, &mut row.rate_ba_bps]) {
        let note = match options.return_rate_bps {
            0 => "warning: one-way contacts, which carry nothing without a return path (see --return-rate-bps)",
            _ => "assumed: --return-rate-bps for one-way contacts",
        };
        if notes.count_if(*rate_bps == 0, note) {
            *rate_bps = options.return_rate_bps;
        }
    }
    rows.sort_by(|left, right| left.start_s.total_cmp(&right.start_s));
    Ok(ImportedPlan {
        node_names: numbers.into_iter().map(ion::format_node).collect(),
        contacts: rows,
        start,
        notes: notes.0,
    })
}

/// Returns one row for each period in which the pair's rates and delay are constant.
fn merge_pair(
    contacts: &[OneWayContact],
    [node_a, node_b]: [NodeId; 2],
    origin_s: i64,
    notes: &mut Notes,
) -> Vec<ContactRow> {
    // At equal times, ends sort before starts.
    let list_events =
        |(index, contact): (usize, &OneWayContact)| [(contact.start_s, true, index), (contact.end_s, false, index)];
    let mut events: Vec<_> = contacts.iter().enumerate().flat_map(list_events).collect();
    events.sort_unstable();
    // Per direction, the rate and index of each open contact.
    let mut open = [BTreeSet::new(), BTreeSet::new()];
    let mut rows: Vec<ContactRow> = Vec::new();
    for &[(time_s, is_start, index), (next_s, ..)] in events.array_windows() {
        let contact = contacts[index];
        let direction = &mut open[usize::from(contact.sender > contact.receiver)];
        if is_start {
            notes.count_if(
                !direction.is_empty(),
                "merged: contacts that overlap another in the same direction, at the higher rate",
            );
            direction.insert((contact.rate_bps, index));
        } else {
            direction.remove(&(contact.rate_bps, index));
        }
        let fastest = open.each_ref().map(|direction| direction.last().map(|(_, index)| contacts[*index]));
        let delay_s = fastest.iter().flatten().map(|contact| contact.delay_s).reduce(f64::max);
        let Some(delay_s) = delay_s.filter(|_| next_s > time_s) else { continue };
        let [rate_ab_bps, rate_ba_bps] = fastest.map(|contact| contact.map_or(0, |contact| contact.rate_bps));
        let ([start_s, end_s], delay_ms) =
            ([time_s, next_s].map(|time_s| (time_s - origin_s).max(0) as f64), (delay_s * 1000.0) as f32);
        let row = ContactRow {
            start_s,
            end_s,
            node_a,
            node_b,
            rate_ab_bps,
            rate_ba_bps,
            is_half_duplex: false,
            delay_ms,
            loss: 0.0,
            is_published: true,
        };
        match rows.last_mut() {
            Some(last) if (ContactRow { start_s: last.end_s, end_s, ..*last }) == row => last.end_s = end_s,
            _ if end_s > start_s => rows.push(row),
            _ => {}
        }
    }
    rows
}

fn rename_nodes(node_names: &mut [String], path: &Path) -> Result<()> {
    let (mut names_by_number, mut names) = (BTreeMap::new(), BTreeSet::new());
    read_table(path, ["number", "node"], |[number, name]| {
        let key = match ion::parse_node(number.text()).map(ion::format_node) {
            Ok(key) if !key.ends_with(".0") || node_names.contains(&key) => key,
            // A spreadsheet may write 1 as `1E+00`, or as `1.0`, which in ION's notation is node 0 of allocator 1.
            _ => ion::format_node(number.parse_integer()?),
        };
        name.require(!name.is_empty() && names.insert(name.text().to_owned()), "is empty or repeated")?;
        number.require(names_by_number.insert(key, name.text().to_owned()).is_none(), "is repeated")
    })?;
    for name in node_names {
        *name =
            names_by_number.remove(name).with_context(|| format!("{} has no row for number {name}", path.display()))?;
    }
    Ok(())
}
