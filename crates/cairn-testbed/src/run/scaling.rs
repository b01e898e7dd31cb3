//! What `payload_scale` shrinks: payloads, rates, quotas and budgets, but neither packets nor control messages.

use anyhow::{Result, ensure};
use cairn_model::plan::{Beam, Beams};

use super::RunSettings;
use crate::scenario::{ContactRow, FaultKind, Scenario};

impl RunSettings {
    pub fn check_payload_scale(&self) -> Result<()> {
        let payload_scale = self.payload_scale;
        ensure!(payload_scale > 0.0 && payload_scale <= 1.0, "payload_scale {payload_scale} is not in (0, 1]");
        Ok(())
    }

    /// Returns the size of the payload that the client puts for an observation of `size_bytes`.
    pub fn scale_size(&self, size_bytes: u32) -> u32 {
        ((f64::from(size_bytes) * self.payload_scale).round() as u32).max(1)
    }

    /// Returns the rate, quota or budget that nodes get in place of the scenario's `value`.
    pub fn scale_value(&self, value: u64) -> u64 {
        (value as f64 * self.payload_scale).ceil() as u64
    }

    pub fn scale_contact(&self, row: &ContactRow) -> ContactRow {
        ContactRow {
            rate_ab_bps: self.scale_value(row.rate_ab_bps),
            rate_ba_bps: self.scale_value(row.rate_ba_bps),
            ..*row
        }
    }

    pub fn scale_beams(&self, beams: &Beams) -> Beams {
        beams.iter().map(|(node, beam)| (*node, Beam { down_bps: self.scale_value(beam.down_bps), ..*beam })).collect()
    }

    /// Returns the scenario as the nodes of a run with these settings meet it.
    pub fn scale_scenario(&self, scenario: &Scenario) -> Scenario {
        let mut scaled = Scenario { beams: self.scale_beams(&scenario.beams), ..scenario.clone() };
        scaled.contacts.iter_mut().for_each(|row| *row = self.scale_contact(row));
        scaled.observations.iter_mut().for_each(|row| row.size_bytes = self.scale_size(row.size_bytes));
        for node in &mut scaled.nodes {
            node.storage_bytes = self.scale_value(node.storage_bytes);
            node.download_bytes_per_day = node.download_bytes_per_day.map(|bytes| self.scale_value(bytes));
        }
        for fault in &mut scaled.faults {
            if let FaultKind::DiskFull { free_bytes } = &mut fault.kind {
                *free_bytes = self.scale_value(*free_bytes);
            }
        }
        scaled
    }
}
