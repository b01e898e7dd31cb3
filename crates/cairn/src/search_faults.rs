//! `cairn search-faults`.

use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cairn_testbed::search::{SearchResult, Stressor, generate_trial, search_faults};
use clap::ValueEnum;
use indicatif::ProgressBar;

use crate::output::{Output, format_table};

#[derive(clap::Args)]
pub struct Arguments {
    /// One seed, or the seeds from A up to but not including B
    #[arg(long, value_name = "A..B", default_value = "0..300", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// Write the scenario of a single seed to a new directory; `cairn simulate DIR --seed SEED` repeats its run
    #[arg(long, value_name = "DIR")]
    write_scenario: Option<PathBuf>,
    /// Reduce the written scenario to the rows that its first violation needs
    #[arg(long, requires = "write_scenario")]
    shrink: bool,
    /// Add only these to the ordinary faults, or none if the list is empty [default: all]
    #[arg(long, value_name = "A,B", value_delimiter = ',', num_args = 0..)]
    stressors: Option<Vec<Stressor>>,
    /// Worker threads [default: one per core]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
    #[command(flatten)]
    format: Output,
}

fn parse_seeds(text: &str) -> Result<Range<u64>> {
    let seeds = match text.split_once("..") {
        Some((start, end)) => start.parse()?..end.parse()?,
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1))?,
    };
    Some(seeds).filter(|seeds| !seeds.is_empty()).context("the range contains no seed")
}

pub fn run_command(Arguments { seeds, write_scenario, shrink, stressors, threads, format }: Arguments) -> Result<()> {
    let stressors = stressors.as_deref().unwrap_or(Stressor::value_variants());
    let seed_count = seeds.end - seeds.start;
    if let Some(directory) = write_scenario {
        ensure!(seed_count == 1, "--write-scenario needs one seed, and --seeds {seeds:?} has {seed_count}");
        ensure!(!directory.exists(), "--write-scenario {} already exists", directory.display());
        let mut trial = generate_trial(seeds.start, stressors);
        if shrink && let Some(violation) = trial.find_violations(None).first() {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
            pool.install(|| trial.shrink(violation.rule));
        }
        trial.scenario.write(&directory)?;
    }
    let thread_count = threads.map_or(std::thread::available_parallelism()?.get(), usize::from);
    let progress = ProgressBar::new(seed_count);
    let SearchResult { violations, lost_count } = search_faults(seeds, stressors, thread_count, || progress.inc(1))?;
    progress.finish_and_clear();
    format.print_result(&violations, |violations| {
        let losses = format!("{lost_count} saved observations ended without a copy");
        if violations.is_empty() {
            return format!("{seed_count} of {seed_count} seeds passed\n{losses}");
        }
        let rows = violations.iter().map(|found| [found.seed.to_string(), found.rule.into(), found.example.clone()]);
        format!("{}\n{losses}", format_table(["SEED", "RULE", "EXAMPLE"], rows))
    })?;
    let failed_count = violations.chunk_by(|left, right| left.seed == right.seed).count();
    ensure!(failed_count == 0, "{failed_count} of {seed_count} seeds failed");
    Ok(())
}
