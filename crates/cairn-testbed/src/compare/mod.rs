//! Several runs of one scenario side by side, as one self-contained HTML page. `docs/compare.md` describes it.

mod charts;
mod page;

use std::fs::File;
use std::io::{ErrorKind, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use cairn_core::config::Policy;
use cairn_model::fleet::Role;
use serde_json::Value;

pub use self::page::render_page;
use crate::run::{RecallAnalysis, Report, Run, read_report};
use crate::scenario::Scenario;

pub struct ComparedRun {
    pub label: String,
    pub report: Report,
}

impl ComparedRun {
    /// Scores and checks the run in `directory` again. Figures that only its driver has come from its `report.json`.
    pub fn load(scenario: &Scenario, directory: &Path) -> Result<Self> {
        let run = Run::load(scenario, directory)?;
        let mut report = Report::compute(scenario, &run);
        let computed = std::mem::replace(&mut report.figures, read_report(directory)?);
        let stored_recall = report.get_figure("entry_recall");
        report.figures.extend(computed);
        if let Some((stored, computed)) = stored_recall.zip(report.get_figure("entry_recall")) {
            ensure!(
                (stored - computed).abs() < 1e-4,
                "run {} reports entry_recall {stored:.4} but scores {computed:.4}; is it a run of another scenario?",
                directory.display()
            );
        }
        let (name, policy) = (directory.file_name().unwrap_or(directory.as_os_str()), run.settings.policy);
        Ok(Self { label: if *name == *policy { policy } else { format!("{policy} ({})", name.display()) }, report })
    }

    fn get_overall(&self) -> Option<&RecallAnalysis> {
        self.report.analysis.as_ref()?.overall.as_ref()
    }
}

pub struct Comparison<'a> {
    pub scenario: &'a Scenario,
    pub runs: Vec<ComparedRun>,
}

impl Comparison<'_> {
    /// Returns the lowest ratio of saved shares that the guard accepts.
    pub fn get_min_saved_ratio(&self) -> f64 {
        if self.scenario.contacts.iter().any(|contact| contact.is_half_duplex) { 0.90 } else { 0.97 }
    }

    /// Returns the saved share of `run` over that of the first `archive-only` run, or `None` if there is none.
    pub fn compute_saved_ratio(&self, run: &ComparedRun) -> Option<f64> {
        let reference = self.runs.iter().find(|run| run.report.figures["policy"] == Policy::ArchiveOnly.to_string())?;
        let [share, reference_share] = [run, reference].map(|run| run.report.get_figure("saved_share"));
        Some(if reference_share? > 0.0 { share? / reference_share? } else { 1.0 })
    }

    /// Returns the reasons for which the recall of `run` does not count.
    pub fn list_failed_guards(&self, run: &ComparedRun) -> Vec<String> {
        let Report { verdicts, figures, .. } = &run.report;
        let is_below_guard = self.compute_saved_ratio(run).is_some_and(|ratio| ratio < self.get_min_saved_ratio());
        let guards = [
            (is_below_guard, "saved share too low"),
            (!verdicts.consistency.is_kept(), "inconsistent record"),
            (figures.get("emulator_violation").is_some_and(Value::is_string), "emulator overloaded"),
        ];
        let promises = verdicts.list_broken().into_iter().map(|promise| format!("promise {} broken", promise as u8));
        promises.chain(guards.into_iter().filter(|guard| guard.0).map(|guard| guard.1.to_owned())).collect()
    }

    pub fn describe_guards(&self, run: &ComparedRun) -> String {
        match self.list_failed_guards(run) {
            failed if !failed.is_empty() => failed.join(", "),
            _ if self.compute_saved_ratio(run).is_none() => "saved share not checked: no archive-only run".to_owned(),
            _ => "all hold".to_owned(),
        }
    }
}

/// Returns how many simulations of `scenario` fit in the memory that is available now, and at least 1.
pub fn estimate_job_count(scenario: &Scenario) -> usize {
    // About twice the peak measured in journal/recall-analysis.md.
    let item_bytes = 1500 + 100 * scenario.iter_role(Role::Station).count();
    let simulation_bytes = (1 << 30) + scenario.observations.len() * item_bytes;
    let Ok(mut system) = sysinfo::System::new() else { return 1 };
    system.refresh_memory();
    let cgroup_bytes = system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory.saturating_sub(limits.rss));
    (system.available_memory().min(cgroup_bytes) as usize / simulation_bytes).max(1)
}

/// Fails unless `path` can be written and is new, empty, or a previous comparison. Call it before simulating.
pub fn check_output_file(path: &Path) -> Result<()> {
    let mut prefix = Vec::new();
    match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            tempfile::tempfile_in(std::path::absolute(path)?.with_file_name("")).map(drop)
        }
        file => file.and_then(|file| file.take(256).read_to_end(&mut prefix)).map(drop),
    }
    .with_context(|| format!("cannot use output file {}", path.display()))?;
    ensure!(
        prefix.is_empty() || String::from_utf8_lossy(&prefix).contains(page::GENERATOR_TAG),
        "output file {} exists and is not a previous comparison; choose another name",
        path.display()
    );
    Ok(())
}
