//! Writing of a scenario directory.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use cairn_operator::beams::write_beams;
use cairn_operator::contacts::write_contacts;
use cairn_operator::nodes::write_nodes;
use cairn_operator::table::{self, format_decimal, write_table};
use serde_json::json;

use super::*;

impl Scenario {
    /// Writes the scenario's files into `directory`, replacing those of any scenario that is there.
    pub fn write(&self, directory: &Path) -> Result<()> {
        self.write_files(directory).with_context(|| format!("cannot write scenario {}", directory.display()))
    }

    fn write_files(&self, directory: &Path) -> Result<()> {
        fs::create_dir_all(directory)?;
        for name in ["nodes", "contacts", "beams", "observations", "visits", "faults"] {
            table::remove_table(directory, name)?;
        }
        fs::write(directory.join("scenario.toml"), self.settings.to_toml()?)?;
        let to_feature = |area: &Area| {
            let geometry = cairn_model::geometry::format_geometry(&area.geometry);
            json!({"type": "Feature", "properties": {"name": area.name}, "geometry": geometry})
        };
        let features: Vec<_> = self.areas.iter().map(to_feature).collect();
        let collection = json!({"type": "FeatureCollection", "features": features});
        fs::write(directory.join("areas.geojson"), collection.to_string())?;
        write_nodes(&directory.join("nodes.csv"), &self.nodes)?;
        write_contacts(&directory.join("contacts.csv"), &self.contacts, |node| self.get_name(node))?;
        if !self.beams.is_empty() {
            write_beams(&directory.join("beams.csv"), &self.beams, |node| self.get_name(node))?;
        }
        self.write_observations(&directory.join("observations.csv"))?;
        self.write_visits(&directory.join("visits.csv"))?;
        if !self.faults.is_empty() {
            self.write_faults(&directory.join("faults.csv"))?;
        }
        Ok(())
    }

    fn write_observations(&self, path: &Path) -> table::Result<()> {
        write_table(path, &OBSERVATION_COLUMNS, &self.observations, |row, _, observation| {
            row.add_number(format_decimal(observation.time_s)).add_text(self.get_name(observation.robot));
            row.add_text(&self.settings.model.kinds[usize::from(observation.kind.0)].name);
            row.add_number(observation.position.lat()).add_number(observation.position.lon());
            row.add_number(format_decimal(observation.radius_m))
                .add_number(observation.importance)
                .add_number(observation.size_bytes);
        })
    }

    fn write_visits(&self, path: &Path) -> table::Result<()> {
        write_table(path, &VISIT_COLUMNS, &self.visits, |row, _, visit| {
            row.add_text(self.get_name(visit.robot)).add_text(&self.areas[visit.area].name);
            row.add_optional(visit.notice.map(|notice| format_decimal(notice.declared_s)));
            row.add_optional(visit.notice.map(|notice| format_decimal(notice.expected_s)))
                .add_optional(visit.entry_s.map(format_decimal));
            row.add_optional(visit.notice.and_then(|notice| notice.probability));
        })
    }

    fn write_faults(&self, path: &Path) -> table::Result<()> {
        write_table(path, &FAULT_COLUMNS, &self.faults, |row, _, fault| {
            let (name, peer, value) = match fault.kind {
                FaultKind::Kill => ("kill", None, None),
                FaultKind::Pause => ("pause", None, None),
                FaultKind::Wipe => ("wipe", None, None),
                FaultKind::Rollback { age_s } => ("rollback", None, Some(age_s)),
                FaultKind::LinkDown { peer } => ("link_down", peer, None),
                FaultKind::LinkSlow { peer, rate_factor } => ("link_slow", peer, Some(rate_factor)),
                FaultKind::ClockSkew { offset_s } => ("clock_skew", None, Some(offset_s)),
                FaultKind::Corrupt { payload_count } => ("corrupt", None, Some(f64::from(payload_count))),
                FaultKind::LostFiles { payload_count } => ("lost_files", None, Some(f64::from(payload_count))),
                FaultKind::ReadError => ("read_error", None, None),
                FaultKind::DiskFull { free_bytes } => ("disk_full", None, Some(free_bytes as f64)),
                FaultKind::PlanShift { offset_s } => ("plan_shift", None, Some(offset_s)),
                FaultKind::OldManifest => ("old_manifest", None, None),
                FaultKind::Retract { age_s } => ("retract", None, Some(age_s)),
                FaultKind::Revoke => ("revoke", None, None),
                FaultKind::Unenrolled => ("unenrolled", None, None),
                FaultKind::LateManifest => ("late_manifest", None, None),
            };
            row.add_number(format_decimal(fault.start_s))
                .add_optional(fault.end_s.map(format_decimal))
                .add_text(name)
                .add_text(self.get_name(fault.node));
            row.add_text(peer.map_or("", |peer| self.get_name(peer))).add_optional(value.map(format_decimal));
        })
    }
}
