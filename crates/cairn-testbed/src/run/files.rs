//! Writing and loading of a run directory.
//!
//! | File | Content |
//! | --- | --- |
//! | `report.json` | The figures of docs/scenarios.md, with `policy`, `speed` and `payload_scale` |
//! | `answers.jsonl` | Per answered entry: `visit`, `latency_ms`, on a cluster its `sent_s`, the indexes of its `observations` and of the `headers` that it lists without a payload, its `estimated_recall`, and per kind its `completeness` (`kind`, `station`, `since_s`, `through_s`, `unheard_stations`) |
//! | `outcomes.csv` | Per `observation`: the put's `status` (`accepted`, `refused`, `down`, `unknown`); `saved_s` and `replicated_s`, when the second and the last station synced it; `released_s`, when its origin became free to delete it |
//! | `links.csv` | Per `contact` and `sender`: `ready_s`, `first_payload_s`, `wire_bytes`, `new_payload_bytes`, `duplicate_payload_bytes` |
//! | `beam_usage.csv` | With beams, per `satellite` and minute from `start_s`: its `wire_bytes` to robots, control traffic included |
//! | `transfers.csv` | With `--trace`, per range that arrived: `contact`, `sender`, `observation`, `start_s`, `end_s`, `offset_bytes`, `bytes`, `class`, `score` (per byte), `duplicate_bytes`, and a `transmission` that the rows of one multicast share |
//! | `headers.csv` | With `--trace`, per header that arrived without its payload and was new to the receiver: `contact`, `sender`, `observation`, `time_s` |
//! | `copies.csv.gz` | Every copy of each observation that was late to a station, left a station, or was lost at its origin: `observation`, `node`, `stored_s`, `removed_s`, `state` (`intact`, `deleted`, `lost`, `unread`) |
//! | `mismatches.csv` | Replies that differed from what was put: `time_s`, `node`, `observation`, `mismatch` (`payload`, `capture_time`, `source`, `unknown_id`, `not_stored`, `false_completeness`, `omitted_hazard`) |
//! | `loads.csv.gz` | If any observation was late to a station, the loads that the checker subtracts: the `bytes` that `node` sent on `contact` from `time_s` or, without a contact, the change in what it stored, by `captured_s` (0 for custody) |
//! | `downtime.csv` | `node`, `start_s`, `end_s`: time that a restart took beyond its fault's end |
//!
//! In `links.csv`, `ready_observation` made the link ready. `overtaken_observation` and `overtaken_for_s` are the worst
//! departure from the send order, and `beam_overtaken_*` that across a beam.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use cairn_model::transfer::TransferClass;
use cairn_operator::nodes::NameIndex;
use cairn_operator::table::{self, Field, find_table, read_large_table, read_table, read_text, write_table};

use super::*;
use crate::scenario::{MAX_DURATION_S, Scenario};

const REPORT_FILE: &str = "report.json";
const ANSWERS_FILE: &str = "answers.jsonl";
const TABLE_NAMES: [&str; 9] =
    ["outcomes", "links", "beam_usage", "transfers", "headers", "copies", "loads", "mismatches", "downtime"];

const OUTCOME_COLUMNS: [&str; 5] = ["observation", "status", "saved_s", "released_s", "replicated_s"];
const LINK_COLUMNS: [&str; 12] = [
    "contact",
    "sender",
    "ready_s",
    "first_payload_s",
    "wire_bytes",
    "new_payload_bytes",
    "duplicate_payload_bytes",
    "ready_observation?",
    "overtaken_observation?",
    "overtaken_for_s?",
    "beam_overtaken_observation?",
    "beam_overtaken_for_s?",
];
const BEAM_USAGE_COLUMNS: [&str; 3] = ["satellite", "start_s", "wire_bytes"];
const TRANSFER_COLUMNS: [&str; 11] = [
    "contact",
    "sender",
    "observation",
    "start_s",
    "end_s",
    "offset_bytes",
    "bytes",
    "class",
    "score",
    "duplicate_bytes?",
    "transmission?",
];
const HEADER_COLUMNS: [&str; 4] = ["contact", "sender", "observation", "time_s"];
const COPY_COLUMNS: [&str; 5] = ["observation", "node", "stored_s", "removed_s", "state"];
const LOAD_COLUMNS: [&str; 5] = ["contact", "node", "time_s", "captured_s", "bytes"];
const MISMATCH_COLUMNS: [&str; 4] = ["time_s", "node", "observation", "mismatch"];
const DOWNTIME_COLUMNS: [&str; 3] = ["node", "start_s", "end_s"];

const PUT_STATUSES: [(&str, PutStatus); 4] = [
    ("accepted", PutStatus::Accepted),
    ("refused", PutStatus::Refused),
    ("down", PutStatus::Down),
    ("unknown", PutStatus::Unknown),
];
const TRANSFER_CLASSES: [(&str, TransferClass); 5] = [
    ("requested", TransferClass::Requested),
    ("archive", TransferClass::Archive),
    ("replication", TransferClass::Replication),
    ("delivery", TransferClass::Delivery),
    ("spare", TransferClass::Spare),
];
const COPY_STATES: [(&str, CopyState); 4] = [
    ("intact", CopyState::Intact),
    ("deleted", CopyState::Deleted),
    ("lost", CopyState::Lost),
    ("unread", CopyState::Unread),
];
const MISMATCH_KINDS: [(&str, MismatchKind); 7] = [
    ("payload", MismatchKind::Payload),
    ("capture_time", MismatchKind::CaptureTime),
    ("source", MismatchKind::Source),
    ("unknown_id", MismatchKind::UnknownId),
    ("not_stored", MismatchKind::NotStored),
    ("false_completeness", MismatchKind::FalseCompleteness),
    ("omitted_hazard", MismatchKind::OmittedHazard),
];

/// Fails unless `directory` is absent, empty, or holds a previous run. Call it before starting a long run.
pub fn check_output_directory(directory: &Path) -> Result<()> {
    let first_entry = match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        entries => entries.with_context(|| format!("cannot use output directory {}", directory.display()))?.next(),
    };
    // These two are written first, so an interrupted run is recognized too.
    let is_previous_run = [REPORT_FILE, ANSWERS_FILE].iter().all(|name| directory.join(name).is_file());
    ensure!(
        first_entry.is_none() || is_previous_run,
        "output directory {} is not empty and does not hold a previous run; choose a new or empty directory",
        directory.display()
    );
    Ok(())
}

impl Run {
    /// Writes the run into `directory`. It replaces the files of a previous run, and no others.
    pub fn write(&self, scenario: &Scenario, report: &Report, directory: &Path) -> Result<()> {
        check_output_directory(directory)?;
        self.write_files(scenario, report, directory)
            .with_context(|| format!("cannot write run {}", directory.display()))
    }

    fn write_files(&self, scenario: &Scenario, report: &Report, directory: &Path) -> Result<()> {
        fs::create_dir_all(directory)?;
        TABLE_NAMES.iter().try_for_each(|name| table::remove_table(directory, name))?;
        let lines = self.answers.iter().map(|answer| Ok(serde_json::to_string(answer)? + "\n"));
        fs::write(directory.join(ANSWERS_FILE), lines.collect::<Result<String>>()?)?;
        fs::write(directory.join(REPORT_FILE), format!("{:#}\n", report.to_json()))?;
        if let Some(evidence) = &self.evidence {
            write_evidence(scenario, evidence, directory)?;
        }
        if let Some(transfers) = &self.transfers {
            write_table(&directory.join("transfers.csv"), &TRANSFER_COLUMNS, transfers, |row, _, transfer| {
                row.add_number(transfer.contact).add_text(scenario.get_name(transfer.sender));
                row.add_number(transfer.observation).add_number(transfer.start_s).add_number(transfer.end_s);
                row.add_number(transfer.range.start).add_number(transfer.range.len());
                row.add_keyword(&TRANSFER_CLASSES, transfer.class).add_number(format_args!("{:e}", transfer.score));
                row.add_number(transfer.duplicate_bytes).add_optional(transfer.transmission);
            })?;
            write_table(&directory.join("headers.csv"), &HEADER_COLUMNS, &self.header_arrivals, |row, _, header| {
                row.add_number(header.contact).add_text(scenario.get_name(header.sender));
                row.add_number(header.observation).add_number(header.time_s);
            })?;
        }
        if let Some(usage) = &self.beam_usage {
            write_table(&directory.join("beam_usage.csv"), &BEAM_USAGE_COLUMNS, usage, |row, _, usage| {
                row.add_text(scenario.get_name(usage.satellite)).add_number(usage.start_s).add_number(usage.wire_bytes);
            })?;
        }
        write_table(&directory.join("links.csv"), &LINK_COLUMNS, &self.links, |row, _, link| {
            row.add_number(link.contact).add_text(scenario.get_name(link.sender));
            row.add_optional(link.ready_s).add_optional(link.first_payload_s).add_number(link.wire_bytes);
            row.add_number(link.new_payload_bytes).add_number(link.duplicate_payload_bytes);
            row.add_optional(link.ready_observation);
            for worst in [link.overtaking, link.beam_overtaking] {
                row.add_optional(worst.map(|worst| worst.observation))
                    .add_optional(worst.map(|worst| worst.duration_s));
            }
        })?;
        // Last, so that a directory whose writing was interrupted fails to load.
        Ok(write_table(&directory.join("outcomes.csv"), &OUTCOME_COLUMNS, &self.outcomes, |row, index, outcome| {
            row.add_number(index).add_keyword(&PUT_STATUSES, outcome.status);
            for time in [outcome.saved, outcome.released, outcome.replicated] {
                row.add_optional(time.to_finite_seconds());
            }
        })?)
    }

    pub fn load(scenario: &Scenario, directory: &Path) -> Result<Self> {
        ensure!(directory.is_dir(), "run {} is not a directory", directory.display());
        let node_names =
            NameIndex::new("the scenario's nodes.csv", scenario.nodes.iter().map(|node| node.name.as_str()));
        let reader = RunReader { scenario, directory, node_names };
        let has_table = |name| find_table(directory, name).exists();
        let StoredReport { settings, analysis } = read_report(directory)?;
        let settings = RunSettings { is_traced: has_table("transfers"), ..settings };
        Ok(Self {
            answers: reader.read_answers()?,
            outcomes: reader.read_outcomes()?,
            links: reader.read_links()?,
            beam_usage: has_table("beam_usage").then(|| reader.read_beam_usage()).transpose()?,
            transfers: settings.is_traced.then(|| reader.read_transfers()).transpose()?,
            header_arrivals: if has_table("headers") { reader.read_header_arrivals()? } else { Vec::new() },
            evidence: (has_table("copies") || has_table("mismatches")).then(|| reader.read_evidence()).transpose()?,
            settings,
            analysis,
        })
    }
}

fn write_evidence(scenario: &Scenario, evidence: &Evidence, directory: &Path) -> table::Result<()> {
    write_table(&directory.join("copies.csv.gz"), &COPY_COLUMNS, &evidence.copies, |row, _, copy| {
        row.add_number(copy.observation).add_text(scenario.get_name(copy.node)).add_number(copy.stored.to_seconds());
        row.add_optional(copy.removed.to_finite_seconds()).add_keyword(&COPY_STATES, copy.state);
    })?;
    if let Some(loads) = &evidence.loads {
        write_table(&directory.join("loads.csv.gz"), &LOAD_COLUMNS, loads, |row, _, Load { key, size_bytes }| {
            row.add_optional(key.contact).add_text(scenario.get_name(key.node)).add_number(key.time.to_seconds());
            row.add_optional(key.captured.to_finite_seconds()).add_number(size_bytes);
        })?;
    }
    write_table(&directory.join("mismatches.csv"), &MISMATCH_COLUMNS, &evidence.mismatches, |row, _, mismatch| {
        row.add_number(mismatch.time_s).add_text(scenario.get_name(mismatch.node));
        row.add_optional(mismatch.observation).add_keyword(&MISMATCH_KINDS, mismatch.kind);
    })?;
    write_table(&directory.join("downtime.csv"), &DOWNTIME_COLUMNS, &evidence.downtime, |row, _, (node, period)| {
        row.add_text(scenario.get_name(*node)).add_number(period.start);
        row.add_optional(period.end.is_finite().then_some(period.end));
    })
}

/// The parts of `report.json` that cannot be recomputed from the other files.
#[derive(Deserialize)]
struct StoredReport {
    #[serde(flatten)]
    settings: RunSettings,
    analysis: Option<Analysis>,
}

/// Parses the `report.json` of the run in `directory`.
pub fn read_report<T: serde::de::DeserializeOwned>(directory: &Path) -> Result<T> {
    let path = directory.join(REPORT_FILE);
    serde_json::from_str(&read_text(&path)?).with_context(|| path.display().to_string())
}

/// An empty field is [`Time::NEVER`].
fn parse_time(field: Field<'_>) -> table::Result<Time> {
    let time_s = field.parse_optional(|field| field.parse_number_in(0.0..=MAX_DURATION_S))?;
    Ok(time_s.map_or(Time::NEVER, Time::from_seconds))
}

struct RunReader<'a> {
    scenario: &'a Scenario,
    directory: &'a Path,
    node_names: NameIndex<'a>,
}

impl RunReader<'_> {
    fn parse_observation(&self, field: Field<'_>) -> table::Result<u32> {
        field.parse_index(self.scenario.observations.len())
    }

    fn parse_link(&self, contact: Field<'_>, sender: Field<'_>) -> table::Result<(u32, NodeId)> {
        let (index, node) = (contact.parse_index(self.scenario.contacts.len())?, self.node_names.parse_node(sender)?);
        let is_party = self.scenario.contacts[index as usize].has_node(node);
        sender.require(is_party, format_args!("is not a node of contact {index}"))?;
        Ok((index, node))
    }

    fn read_answers(&self) -> Result<Vec<Answer>> {
        let mut answers = vec![None; self.scenario.visits.len()];
        let mut add_answer = |line| {
            let answer: Answer = serde_json::from_str(line)?;
            let (visit, row_count) = (answer.visit as usize, self.scenario.observations.len());
            let is_entry = self.scenario.visits.get(visit).is_some_and(|visit| visit.entry_s.is_some());
            ensure!(is_entry, "visit {visit} is not an entry in the scenario's visits.csv");
            if let Some(index) =
                answer.observations.iter().chain(&answer.headers).find(|index| **index as usize >= row_count)
            {
                bail!("observation {index} is not below the row count {row_count}");
            }
            ensure!(answers[visit].replace(answer).is_none(), "visit {visit} already has an answer");
            Ok(())
        };
        let path = self.directory.join(ANSWERS_FILE);
        for (line, number) in read_text(&path)?.lines().zip(1..).filter(|(line, _)| !line.trim().is_empty()) {
            add_answer(line).with_context(|| format!("{}, line {number}", path.display()))?;
        }
        Ok(answers.into_iter().flatten().collect())
    }

    fn read_outcomes(&self) -> Result<Vec<Outcome>> {
        let (path, end) =
            (find_table(self.directory, "outcomes"), Time::from_seconds(self.scenario.settings.duration_s));
        let rows = read_large_table(&path, OUTCOME_COLUMNS, |[observation, status, times @ ..]| {
            let [saved, released, replicated] =
                times.map(|field| parse_time(field).map(|time| if time <= end { time } else { Time::NEVER }));
            let status = status.parse_keyword(&PUT_STATUSES)?;
            let outcome = Outcome { status, saved: saved?, released: released?, replicated: replicated? };
            Ok((self.parse_observation(observation)?, outcome))
        })?;
        let (mut outcomes, path) = (vec![None; self.scenario.observations.len()], path.display());
        for (index, outcome) in rows {
            ensure!(outcomes[index as usize].replace(outcome).is_none(), "{path} has two rows for observation {index}");
        }
        let outcomes = outcomes.into_iter().enumerate();
        outcomes.map(|(index, row)| row.with_context(|| format!("{path} has no row for observation {index}"))).collect()
    }

    fn read_links(&self) -> table::Result<Vec<LinkRow>> {
        read_table(&find_table(self.directory, "links"), LINK_COLUMNS, |fields| {
            let [contact, sender, ready, first_payload, wire, new, duplicate, pending, overtakings @ ..] = fields;
            let parse_overtaking = |overtaken: Field<'_>, duration: Field<'_>| {
                overtaken.parse_optional(|field| {
                    Ok(Overtaking { observation: self.parse_observation(field)?, duration_s: duration.parse_number()? })
                })
            };
            let (contact, sender) = self.parse_link(contact, sender)?;
            Ok(LinkRow {
                contact,
                sender,
                ready_s: ready.parse_optional(Field::parse_number)?,
                first_payload_s: first_payload.parse_optional(Field::parse_number)?,
                wire_bytes: wire.parse_integer()?,
                new_payload_bytes: new.parse_integer()?,
                duplicate_payload_bytes: duplicate.parse_integer()?,
                ready_observation: pending.parse_optional(|field| self.parse_observation(field))?,
                overtaking: parse_overtaking(overtakings[0], overtakings[1])?,
                beam_overtaking: parse_overtaking(overtakings[2], overtakings[3])?,
            })
        })
    }

    fn read_beam_usage(&self) -> table::Result<Vec<BeamUsage>> {
        read_table(&find_table(self.directory, "beam_usage"), BEAM_USAGE_COLUMNS, |[name, start, wire]| {
            let satellite = self.node_names.parse_node(name)?;
            name.require(self.scenario.beams.contains_key(&satellite), "is not in the scenario's beams.csv")?;
            Ok(BeamUsage {
                satellite,
                start_s: start.parse_number_in(0.0..=MAX_DURATION_S)?,
                wire_bytes: wire.parse_integer()?,
            })
        })
    }

    fn read_transfers(&self) -> table::Result<Vec<Arrival>> {
        read_large_table(&find_table(self.directory, "transfers"), TRANSFER_COLUMNS, |fields| {
            let [contact, sender, observation, start, end, offset, length, class, score, duplicate, transmission] =
                fields;
            let ((contact, sender), offset_bytes) = (self.parse_link(contact, sender)?, offset.parse_integer::<u32>()?);
            Ok(Arrival {
                contact,
                sender,
                observation: self.parse_observation(observation)?,
                start_s: start.parse_number()?,
                end_s: end.parse_number()?,
                range: offset_bytes..offset_bytes.saturating_add(length.parse_integer()?),
                duplicate_bytes: duplicate.parse_optional(Field::parse_integer)?.unwrap_or(0),
                class: class.parse_keyword(&TRANSFER_CLASSES)?,
                score: score.parse_number()? as f32,
                transmission: transmission.parse_optional(Field::parse_integer)?,
            })
        })
    }

    fn read_header_arrivals(&self) -> table::Result<Vec<HeaderArrival>> {
        read_large_table(
            &find_table(self.directory, "headers"),
            HEADER_COLUMNS,
            |[contact, sender, observation, time]| {
                let (contact, sender) = self.parse_link(contact, sender)?;
                let observation = self.parse_observation(observation)?;
                Ok(HeaderArrival { contact, sender, observation, time_s: time.parse_number()? })
            },
        )
    }

    fn read_evidence(&self) -> table::Result<Evidence> {
        let path = find_table(self.directory, "copies");
        let mut copies = read_large_table(&path, COPY_COLUMNS, |[observation, node, stored, removed, state]| {
            Ok(StoredCopy {
                observation: self.parse_observation(observation)?,
                node: self.node_names.parse_node(node)?,
                stored: parse_time(stored)?,
                removed: parse_time(removed)?,
                state: state.parse_keyword(&COPY_STATES)?,
            })
        })?;
        copies.sort_by_key(|copy| (copy.observation, copy.node, copy.stored));
        let path = find_table(self.directory, "mismatches");
        let mismatches = read_table(&path, MISMATCH_COLUMNS, |[time, node, observation, kind]| {
            Ok(Mismatch {
                time_s: time.parse_number()?,
                node: self.node_names.parse_node(node)?,
                observation: observation.parse_optional(|field| self.parse_observation(field))?,
                kind: kind.parse_keyword(&MISMATCH_KINDS)?,
            })
        })?;
        let downtime = read_table(&find_table(self.directory, "downtime"), DOWNTIME_COLUMNS, |[node, start, end]| {
            let end_s = end.parse_optional(Field::parse_number)?.unwrap_or(f64::INFINITY);
            Ok((self.node_names.parse_node(node)?, start.parse_number()?..end_s))
        })?;
        let path = find_table(self.directory, "loads");
        let loads = path.exists().then(|| self.read_loads(&path)).transpose()?;
        Ok(Evidence { copies, loads, mismatches, downtime })
    }

    fn read_loads(&self, path: &Path) -> table::Result<Vec<Load>> {
        let mut loads = read_large_table(path, LOAD_COLUMNS, |[contact, node, time, captured, size]| {
            let key = LoadKey {
                contact: contact.parse_optional(|contact| Ok(self.parse_link(contact, node)?.0))?,
                node: self.node_names.parse_node(node)?,
                time: Time::from_seconds(time.parse_number_in(0.0..=MAX_DURATION_S * 1.01)?),
                captured: parse_time(captured)?,
            };
            Ok(Load { key, size_bytes: size.parse_number_in(-1e15..=1e15)? as i64 })
        })?;
        loads.sort_unstable();
        Ok(loads)
    }
}
