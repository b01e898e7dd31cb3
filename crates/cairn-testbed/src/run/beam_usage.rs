//! What the beams carried.

use cairn_model::fleet::NodeId;
use serde_json::{Value, json};

use super::{LinkRow, Run};
use crate::scenario::Scenario;

/// The length of the period of a [`BeamUsage`].
pub const BEAM_PERIOD_S: f64 = 60.0;

/// A row of `beam_usage.csv`: all that one satellite sent to robots in one period, with each multicast once.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BeamUsage {
    pub satellite: NodeId,
    pub start_s: f64,
    pub wire_bytes: u64,
}

impl LinkRow {
    /// Returns whether a beam carried this direction.
    pub fn is_on_beam(&self, scenario: &Scenario) -> bool {
        scenario.find_beam(self.sender, scenario.contacts[self.contact as usize].get_peer(self.sender)).is_some()
    }
}

/// Returns no figures for a run without beams.
pub(super) fn summarize_beams(scenario: &Scenario, run: &Run) -> Value {
    let Some(usage) = &run.beam_usage else { return json!({}) };
    let wire_bytes = usage.iter().map(|row| row.wire_bytes).fold(0, u64::saturating_add);
    let mut links = Vec::from_iter(run.links.iter().filter(|link| link.is_on_beam(scenario)));
    let payload_bytes: f64 = links.iter().map(|link| link.new_payload_bytes as f64).sum();
    links.sort_by_key(|link| (link.sender, link.contact));
    let mut capacity_bytes = 0.0;
    for own_links in links.chunk_by(|left, right| left.sender == right.sender) {
        let (bytes_per_s, mut covered_until_s) = (scenario.beams[&own_links[0].sender].down_bps as f64 / 8.0, 0.0_f64);
        for contact in own_links.iter().map(|link| &scenario.contacts[link.contact as usize]) {
            let end_s = contact.end_s.min(scenario.settings.duration_s).max(covered_until_s);
            capacity_bytes += bytes_per_s * (end_s - contact.start_s.max(covered_until_s)).max(0.0);
            covered_until_s = end_s;
        }
    }
    json!({
        "beam_wire_bytes": wire_bytes,
        "beam_used_share": wire_bytes as f64 / capacity_bytes,
        "beam_payload_per_byte": payload_bytes / wire_bytes as f64,
    })
}
