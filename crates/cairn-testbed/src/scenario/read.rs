//! Validated loading of a scenario directory.

use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use cairn_model::fleet::{Area, MAX_NODE_COUNT, NodeId, Role};
use cairn_model::geometry::{DuplicateNames, parse_areas};
use cairn_model::grid::{Position, Resolution, get_max_radius_m};
use cairn_model::value::KindId;
use rustc_hash::FxHashMap;

use super::*;
use crate::table::{self, Field, find_table, read_large_table, read_table, read_text};

/// Rows may lie beyond `duration_s`, where they have no effect.
const TIME_RANGE_S: RangeInclusive<f64> = 0.0..=MAX_TIME_S as f64;

impl Scenario {
    pub fn load(directory: &Path) -> Result<Self> {
        ensure!(directory.is_dir(), "scenario {} is not a directory", directory.display());
        let settings = Settings::read(&directory.join("scenario.toml"))?;
        let nodes = read_nodes(&find_table(directory, "nodes"))?;
        let node_names = NameIndex::new("nodes.csv", nodes.iter().map(|node| node.name.as_str()));
        let contacts = read_contacts(&find_table(directory, "contacts"), &node_names, true)?;
        let areas = read_areas(&directory.join("areas.geojson"), settings.model.resolution, DuplicateNames::Refuse)?;
        let reader = WorkloadReader { settings: &settings, nodes: &nodes, node_names };
        let visits = reader.read_visits(&find_table(directory, "visits"), &areas)?;
        let faults_path = find_table(directory, "faults");
        let faults = if faults_path.exists() { reader.read_faults(&faults_path)? } else { Vec::new() };
        let observations = reader.read_observations(&find_table(directory, "observations"))?;
        Ok(Self { settings, nodes, contacts, observations, areas, visits, faults })
    }
}

/// Resolves the names that one file defines and others refer to.
pub struct NameIndex<'a> {
    source: &'a str,
    indexes: FxHashMap<&'a str, usize>,
}

impl<'a> NameIndex<'a> {
    /// `source` says in error messages where `names` are defined.
    pub fn new(source: &'a str, names: impl IntoIterator<Item = &'a str>) -> Self {
        Self { source, indexes: names.into_iter().map(str::trim).zip(0..).collect() }
    }

    pub fn parse_index(&self, field: Field<'_>) -> table::Result<usize> {
        self.indexes.get(field.text()).copied().ok_or_else(|| field.reject(format_args!("is not in {}", self.source)))
    }

    pub fn parse_node(&self, field: Field<'_>) -> table::Result<NodeId> {
        Ok(NodeId(self.parse_index(field)? as u16))
    }
}

pub fn read_nodes(path: &Path) -> Result<Vec<NodeRow>> {
    let mut lines = FxHashMap::default();
    let nodes = read_table(path, NODE_COLUMNS, |[name, role, storage]| {
        name.require(!name.is_empty(), "is empty")?;
        name.require(!name.text().contains(char::is_control), "contains a control character")?;
        if let Some(line) = lines.insert(name.text().to_owned(), name.line()) {
            return Err(name.reject(format_args!("is already defined on line {line}")));
        }
        name.require(lines.len() <= MAX_NODE_COUNT, format_args!("exceeds the limit of {MAX_NODE_COUNT} nodes"))?;
        let (role, storage_bytes) = (role.parse_keyword(&ROLES)?, storage.parse_integer()?);
        storage.require(storage_bytes > 0, "is not positive")?;
        Ok(NodeRow { name: name.text().to_owned(), role, storage_bytes })
    })?;
    ensure!(!nodes.is_empty(), "{} has no data rows", path.display());
    Ok(nodes)
}

/// Returns the contacts in file order. A scenario sets `must_be_sorted`, because it identifies contacts by row index.
pub fn read_contacts(path: &Path, node_names: &NameIndex<'_>, must_be_sorted: bool) -> Result<Vec<ContactRow>> {
    let mut previous_start_s = f64::NEG_INFINITY;
    // Per pair of nodes, sorted by start: the start, end and line of each contact.
    let mut periods_by_pair: FxHashMap<_, Vec<(f64, f64, u64)>> = FxHashMap::default();
    Ok(read_table(path, CONTACT_COLUMNS, |fields| {
        let [start, end, name_a, name_b, rate_ab, rate_ba, duplex, delay, loss, published] = fields;
        let (start_s, end_s) = (start.parse_number_in(-TIME_RANGE_S.end()..=*TIME_RANGE_S.end())?, parse_time(end)?);
        end.require(end_s > start_s, format_args!("is not after start_s {start_s}"))?;
        if must_be_sorted {
            require_sorted(start, &mut previous_start_s)?;
        }
        let (node_a, node_b) = (node_names.parse_node(name_a)?, node_names.parse_node(name_b)?);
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
            is_half_duplex: duplex.parse_keyword(&DUPLEX_MODES)?,
            delay_ms: delay.parse_number_in(0.0..=MAX_DELAY_S as f64 * 1000.0)? as f32,
            loss: loss.parse_number_in(0.0..=1.0)? as f32,
            is_published: published.parse_optional(|field| field.parse_keyword(&BOOLEANS))?.unwrap_or(true),
        })
    })?)
}

pub fn read_areas(path: &Path, resolution: Resolution, duplicate_names: DuplicateNames) -> Result<Vec<Area>> {
    let areas =
        parse_areas(&read_text(path)?, resolution, duplicate_names).with_context(|| path.display().to_string())?;
    Ok(areas.into_iter().map(|(name, geometry)| Area::new(name, geometry, resolution)).collect())
}

fn parse_time(field: Field<'_>) -> table::Result<f64> {
    field.parse_number_in(TIME_RANGE_S)
}

/// A rate may have a fraction, which is rounded.
fn parse_rate(field: Field<'_>) -> table::Result<u64> {
    let rate_bps = field.parse_number_in(0.0..=MAX_RATE_BPS as f64)?;
    if rate_bps < 1000.0 { field.parse_integer() } else { Ok(rate_bps.round() as u64) }
}

fn require_sorted(field: Field<'_>, previous_s: &mut f64) -> table::Result<()> {
    let time_s = field.parse_number()?;
    let reason = format_args!("is before the previous row's {previous_s}; sort the rows by this column");
    field.require(time_s >= *previous_s, reason)?;
    *previous_s = time_s;
    Ok(())
}

struct WorkloadReader<'a> {
    settings: &'a Settings,
    nodes: &'a [NodeRow],
    node_names: NameIndex<'a>,
}

impl WorkloadReader<'_> {
    fn parse_robot(&self, field: Field<'_>) -> table::Result<NodeId> {
        let node = self.node_names.parse_node(field)?;
        field.require(self.nodes[node.index()].role == Role::Robot, "does not have the role robot")?;
        Ok(node)
    }

    fn read_observations(&self, path: &Path) -> Result<Vec<Observation>> {
        let model = &self.settings.model;
        let kind_names = NameIndex::new("scenario.toml", model.kinds.iter().map(|kind| kind.name.as_str()));
        let max_radius_m = get_max_radius_m(model.resolution);
        let observations =
            read_large_table(path, OBSERVATION_COLUMNS, |[time, robot, kind, lat, lon, radius, importance, size]| {
                let position =
                    Position::from_degrees(lat.parse_number_in(-90.0..=90.0)?, lon.parse_number_in(-180.0..=180.0)?);
                let observation = Observation {
                    time_s: parse_time(time)?,
                    robot: self.parse_robot(robot)?,
                    kind: KindId(kind_names.parse_index(kind)? as u8),
                    position: position.map_err(|error| lat.reject(error))?,
                    radius_m: radius.parse_number_in(0.0..=max_radius_m)? as f32,
                    importance: importance.parse_number_in(0.0..=1.0)? as f32,
                    size_bytes: size.parse_integer()?,
                };
                importance.require(observation.importance > 0.0, "is not positive")?;
                size.require(observation.size_bytes > 0, "is not positive")?;
                Ok(observation)
            })?;
        if !observations.is_sorted_by_key(|observation| observation.time_s) {
            // Only a sequential pass knows the previous row, and so the line to report.
            let mut previous_s = 0.0;
            read_table(path, OBSERVATION_COLUMNS, |[time, ..]| require_sorted(time, &mut previous_s))?;
        }
        let (row_count, path) = (observations.len(), path.display());
        ensure!(
            row_count <= MAX_OBSERVATION_COUNT,
            "{path} has {row_count} rows; the limit is {MAX_OBSERVATION_COUNT}"
        );
        Ok(observations)
    }

    fn read_visits(&self, path: &Path, areas: &[Area]) -> table::Result<Vec<Visit>> {
        let area_names = NameIndex::new("areas.geojson", areas.iter().map(|area| area.name.as_str()));
        read_table(path, VISIT_COLUMNS, |[robot, area, declared, expected, entry]| {
            let (robot, area) = (self.parse_robot(robot)?, area_names.parse_index(area)?);
            let entry_s = entry.parse_optional(parse_time)?;
            let notice = match (declared.parse_optional(parse_time)?, expected.parse_optional(parse_time)?) {
                (Some(declared_s), Some(expected_s)) => {
                    let withdrawal_s = entry_s.unwrap_or(expected_s);
                    let reason = format_args!("is after the intent's withdrawal at {withdrawal_s}");
                    declared.require(declared_s <= withdrawal_s, reason)?;
                    Some(Notice { declared_s, expected_s })
                }
                (Some(_), None) => return Err(expected.reject("is empty, but declared_s is not")),
                (None, Some(_)) => return Err(declared.reject("is empty, but expected_s is not")),
                (None, None) => None,
            };
            entry.require(notice.is_some() || entry_s.is_some(), "is empty, and so is declared_s")?;
            Ok(Visit { robot, area, notice, entry_s })
        })
    }

    fn read_faults(&self, path: &Path) -> table::Result<Vec<Fault>> {
        type ParseKind = fn(Option<NodeId>, Field<'_>) -> table::Result<FaultKind>;
        let kind_parsers: [(&str, ParseKind); 8] = [
            ("kill", |_, _| Ok(FaultKind::Kill)),
            ("pause", |_, _| Ok(FaultKind::Pause)),
            ("wipe", |_, _| Ok(FaultKind::Wipe)),
            ("rollback", |_, value| Ok(FaultKind::Rollback { age_s: parse_time(value)? })),
            ("link_down", |peer, _| Ok(FaultKind::LinkDown { peer })),
            ("link_slow", |peer, value| {
                Ok(FaultKind::LinkSlow { peer, rate_factor: value.parse_number_in(0.0..=1.0)? })
            }),
            ("clock_skew", |_, value| Ok(FaultKind::ClockSkew { offset_s: value.parse_number_in(-1e10..=1e10)? })),
            ("corrupt", |_, value| Ok(FaultKind::Corrupt { payload_count: value.parse_integer()? })),
        ];
        read_table(path, FAULT_COLUMNS, |[start, end, fault, node_name, peer_name, value]| {
            let (start_s, end_s) = (parse_time(start)?, end.parse_optional(parse_time)?);
            end.require(end_s.is_none_or(|end_s| end_s >= start_s), format_args!("is before start_s {start_s}"))?;
            let node = self.node_names.parse_node(node_name)?;
            let peer = peer_name.parse_optional(|name| self.node_names.parse_node(name))?;
            peer_name.require(peer != Some(node), "equals node")?;
            let kind = fault.parse_keyword(&kind_parsers)?(peer, value)?;
            let is_link_fault = matches!(kind, FaultKind::LinkDown { .. } | FaultKind::LinkSlow { .. });
            peer_name.require(peer.is_none() || is_link_fault, "applies only to link_down and link_slow")?;
            Ok(Fault { start_s, end_s, node, kind })
        })
    }
}
