//! The figures and verdicts of a run: `report.json`, and its summary for the terminal.

use std::fmt;

use serde_json::{Map, Value, json};

use super::figures::{KIND_RECALL_PREFIX, compute_figures};
use super::{Analysis, Run};
use crate::check::{Verdicts, check_run};
use crate::scenario::Scenario;

pub struct Report {
    /// An undefined or infinite figure is null. A driver may add figures of its own.
    pub figures: Map<String, Value>,
    pub verdicts: Verdicts,
    pub analysis: Option<Analysis>,
}

impl Report {
    pub fn compute(scenario: &Scenario, run: &Run) -> Self {
        let (figures, verdicts) = rayon::join(|| compute_figures(scenario, run), || check_run(scenario, run));
        Self { figures, verdicts, analysis: run.analysis.clone() }
    }

    pub fn get_figure(&self, key: &str) -> Option<f64> {
        self.figures.get(key)?.as_f64()
    }

    /// Returns the figure with the unit that ends its `key`.
    pub fn format_figure(&self, key: &str) -> String {
        match (self.get_figure(key), key.rsplit('_').next().filter(|_| !key.contains(':'))) {
            (Some(seconds), Some("s")) if seconds >= 120.0 => format!("{:.1} min", seconds / 60.0),
            (Some(time), Some(unit @ ("s" | "ms"))) => format!("{time:.2} {unit}"),
            (Some(count), Some("count")) => count.to_string(),
            (share, _) => format_share(share),
        }
    }

    /// Returns the name of each kind, and the key of its recall.
    pub fn iter_kind_keys(&self) -> impl Iterator<Item = (&str, &str)> {
        self.figures.keys().filter_map(|key| Some((key.strip_prefix(KIND_RECALL_PREFIX)?, key.as_str())))
    }

    /// Returns false if a promise is broken or the run reports something impossible.
    pub fn is_valid(&self) -> bool {
        self.verdicts.is_valid()
    }

    pub fn to_json(&self) -> Value {
        let analysis = ("analysis".to_owned(), json!(self.analysis));
        Value::Object(self.figures.clone().into_iter().chain(self.verdicts.to_json()).chain([analysis]).collect())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_figure =
            |(label, key): &(&str, &str)| format!("{} {}", label.escape_debug(), self.format_figure(key));
        let lines: [(&str, &[(&str, &str)]); _] = [
            (
                "Entry recall",
                &[
                    ("mean", "entry_recall"),
                    ("tail", "tail_recall"),
                    ("weighted", "weighted_recall"),
                    ("hazards", "hazard_recall"),
                    ("headers", "header_recall"),
                    ("entries", "entry_count"),
                ],
            ),
            ("  by notice", &[("with", "announced_recall"), ("without", "unannounced_recall")]),
            (
                "  estimate",
                &[
                    ("error", "estimate_error"),
                    ("of a constant", "constant_estimate_error"),
                    ("too high", "overestimated_share"),
                ],
            ),
            ("  by kind", &self.iter_kind_keys().collect::<Vec<_>>()),
            ("Check", &[("cleared share", "cleared_share"), ("false clearances", "false_clearance_share")]),
            (
                "Archive",
                &[
                    ("saved share", "saved_share"),
                    ("tail", "tail_saved_share"),
                    ("saved", "saved_count"),
                    ("released", "released_count"),
                    ("lost", "lost_count"),
                    ("refused", "refused_count"),
                    ("peak unsaved", "peak_unsaved_count"),
                ],
            ),
            (
                "Save latency",
                &[
                    ("p50", "save_latency_p50_s"),
                    ("p99", "save_latency_p99_s"),
                    ("replication max", "replication_latency_max_s"),
                ],
            ),
            ("First payload", &[("p99", "first_payload_p99_s"), ("max", "first_payload_max_s")]),
            (
                "Links",
                &[
                    ("goodput share", "goodput_share"),
                    ("duplicate share", "duplicate_share"),
                    ("download GB per robot and day", "download_gb_per_robot_day"),
                ],
            ),
            ("Beams", &[("used share", "beam_used_share"), ("payload per byte", "beam_payload_per_byte")]),
            ("Query latency", &[("p99", "query_latency_p99_ms")]),
        ];
        let [scenario, policy, speed, scale] =
            ["scenario", "policy", "speed", "payload_scale"].map(|key| &self.figures[key]);
        writeln!(formatter, "Scenario {scenario}, policy {policy}, speed {speed}, payload scale {scale}")?;
        let has_beams = self.figures.contains_key("beam_wire_bytes");
        for (title, figures) in lines.into_iter().filter(|(title, _)| has_beams || *title != "Beams") {
            writeln!(formatter, "{title:<15}{}", figures.iter().map(format_figure).collect::<Vec<_>>().join(", "))?;
        }
        self.analysis.iter().try_for_each(|analysis| analysis.fmt(formatter))?;
        self.verdicts.fmt(formatter)
    }
}

pub(crate) fn format_share(share: Option<f64>) -> String {
    share.map_or("n/a".to_owned(), |share| format!("{share:.4}"))
}

pub(crate) fn format_hours(hours: Option<f64>) -> String {
    hours.map_or("never".to_owned(), |hours| format!("after {hours:.1} h"))
}
