//! Validated loading of a scenario directory.

use std::path::Path;

use anyhow::{Result, ensure};
use cairn_model::fleet::{Area, NodeId, Role};
use cairn_model::geometry::DuplicateNames;
use cairn_model::grid::{Position, get_max_radius_m};
use cairn_model::value::KindId;
use cairn_operator::areas::read_areas;
use cairn_operator::beams::read_beams;
use cairn_operator::contacts::{parse_time, read_contacts, require_sorted};
use cairn_operator::nodes::{NameIndex, read_nodes};
use cairn_operator::table::{self, Field, check_digit_groups, check_title, find_table, read_large_table, read_table};

use super::*;

impl Scenario {
    pub fn load(directory: &Path) -> Result<Self> {
        ensure!(directory.is_dir(), "scenario {} is not a directory", directory.display());
        let settings = Settings::read(&directory.join("scenario.toml"))?;
        let nodes = read_nodes(&find_table(directory, "nodes"))?;
        let node_names = NameIndex::new("nodes.csv", nodes.iter().map(|node| node.name.as_str()));
        let contacts = read_contacts(&find_table(directory, "contacts"), &node_names)?;
        let beams_path = find_table(directory, "beams");
        let get_role = |node: NodeId| nodes[node.index()].role;
        let beams = if beams_path.exists() { read_beams(&beams_path, &node_names, get_role)? } else { Beams::new() };
        let areas = read_areas(&directory.join("areas.geojson"), settings.model.resolution, DuplicateNames::Refuse)?;
        let reader = WorkloadReader { settings: &settings, nodes: &nodes, node_names };
        let visits = reader.read_visits(&find_table(directory, "visits"), &areas)?;
        let faults_path = find_table(directory, "faults");
        let faults = if faults_path.exists() { reader.read_faults(&faults_path)? } else { Vec::new() };
        let observations = reader.read_observations(&find_table(directory, "observations"))?;
        Ok(Self { settings, nodes, contacts, beams, observations, areas, visits, faults })
    }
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
        check_digit_groups(path, OBSERVATION_COLUMNS, &["time_s", "radius_m"])?;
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
        check_digit_groups(path, VISIT_COLUMNS, &["declared_s", "expected_s", "entry_s"])?;
        check_title(path, ["robot", "area", "declared_s"])?;
        check_title(path, ["robot", "area", "entry_s"])?;
        read_table(path, VISIT_COLUMNS, |[robot, area, declared, expected, entry, chance]| {
            let (robot, area) = (self.parse_robot(robot)?, area_names.parse_index(area)?);
            let entry_s = entry.parse_optional(parse_time)?;
            let probability = chance.parse_optional(|field| field.parse_number_in(0.0..=1.0))?;
            chance.require(probability != Some(0.0), "is not positive")?;
            let notice = match (declared.parse_optional(parse_time)?, expected.parse_optional(parse_time)?) {
                (Some(declared_s), Some(expected_s)) => {
                    let withdrawal_s = entry_s.unwrap_or(expected_s);
                    let reason = format_args!("is after the intent's withdrawal at {withdrawal_s}");
                    declared.require(declared_s <= withdrawal_s, reason)?;
                    Some(Notice { declared_s, expected_s, probability })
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
        let kind_parsers: [(&str, ParseKind); 17] = [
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
            ("lost_files", |_, value| Ok(FaultKind::LostFiles { payload_count: value.parse_integer()? })),
            ("read_error", |_, _| Ok(FaultKind::ReadError)),
            ("disk_full", |_, value| Ok(FaultKind::DiskFull { free_bytes: value.parse_integer()? })),
            ("plan_shift", |_, value| Ok(FaultKind::PlanShift { offset_s: value.parse_number_in(-1e10..=1e10)? })),
            ("old_manifest", |_, _| Ok(FaultKind::OldManifest)),
            ("retract", |_, value| Ok(FaultKind::Retract { age_s: parse_time(value)? })),
            ("revoke", |_, _| Ok(FaultKind::Revoke)),
            ("unenrolled", |_, _| Ok(FaultKind::Unenrolled)),
            ("late_manifest", |_, _| Ok(FaultKind::LateManifest)),
        ];
        check_digit_groups(path, FAULT_COLUMNS, &["start_s", "end_s", "value"])?;
        check_title(path, ["start_s", "fault", "node"])?;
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
