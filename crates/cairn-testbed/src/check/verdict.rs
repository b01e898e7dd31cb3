//! The result of the validators, as JSON and as text.

use std::collections::BTreeMap;
use std::fmt;

use rayon::prelude::*;
use serde::Serialize;
use serde_json::{Map, Value, json};

const MAX_EXAMPLE_COUNT: usize = 3;
/// A check that computes routes for each violation stops once it has found this many.
pub(crate) const MAX_ROUTED_VIOLATION_COUNT: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Saved = 1,
    NeverLost,
    NeverBlocked,
    TwentySeconds,
    TwoCycles,
}

impl Promise {
    pub const ALL: [Self; 5] = [Self::Saved, Self::NeverLost, Self::NeverBlocked, Self::TwentySeconds, Self::TwoCycles];

    /// For example, `Promise 2, never lost`.
    pub fn format_title(self) -> String {
        format!("Promise {}, {}", self as u8, self.to_string().replace('_', " "))
    }
}

impl fmt::Display for Promise {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// The violations of one rule.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Violations {
    pub count: u64,
    pub examples: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Verdict {
    /// The number of observations, entries or links to which the validator's rules applied.
    pub checked_count: usize,
    /// By rule.
    pub violations: BTreeMap<&'static str, Violations>,
    /// What the run's files, or its length, did not allow to check.
    pub unchecked: Vec<String>,
}

impl Verdict {
    pub fn is_kept(&self) -> bool {
        self.violations.is_empty()
    }

    /// Adds a violation of `rule` if `is_violated`. `describe` is called only for the first few.
    pub(crate) fn reject_if(&mut self, is_violated: bool, rule: &'static str, describe: impl FnOnce() -> String) {
        if is_violated {
            let violations = self.violations.entry(rule).or_default();
            violations.count += 1;
            violations.examples.extend((violations.examples.len() < MAX_EXAMPLE_COUNT).then(describe));
        }
    }

    /// Adds a violation of `rule` for each of `candidates` for which the expensive `find_violation` describes one.
    pub(super) fn search_violations<T: Sync>(
        &mut self,
        rule: &'static str,
        candidates: &[T],
        find_violation: impl Fn(&T) -> Option<String> + Sync,
    ) {
        let mut violation_count = 0;
        for batch in candidates.chunks(4 * MAX_ROUTED_VIOLATION_COUNT) {
            if violation_count >= MAX_ROUTED_VIOLATION_COUNT {
                self.unchecked.push(format!("the observations after the first {violation_count} violations"));
                return;
            }
            for description in batch.par_iter().with_min_len(64).filter_map(&find_violation).collect::<Vec<_>>() {
                violation_count += 1;
                self.reject_if(true, rule, || description);
            }
        }
    }

    pub fn get_label(&self) -> &'static str {
        match self.is_kept() {
            false => "broken",
            true if self.checked_count == 0 && !self.unchecked.is_empty() => "unchecked",
            true => "kept",
        }
    }

    fn to_json(&self) -> Value {
        let mut value = json!(self);
        value["verdict"] = self.get_label().into();
        value
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{} ({} checked)", self.get_label(), self.checked_count)?;
        for (rule, violations) in &self.violations {
            writeln!(formatter, "    {rule}: {}", violations.count)?;
            violations.examples.iter().try_for_each(|example| writeln!(formatter, "        {example}"))?;
        }
        self.unchecked.iter().try_for_each(|subject| writeln!(formatter, "    not checked: {subject}"))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Verdicts {
    pub promises: BTreeMap<Promise, Verdict>,
    /// Whether the schedule allows what the run reports.
    pub consistency: Verdict,
}

impl Verdicts {
    pub fn is_valid(&self) -> bool {
        self.count_violations().is_empty()
    }

    pub fn list_broken(&self) -> Vec<Promise> {
        self.promises.iter().filter(|(_, verdict)| !verdict.is_kept()).map(|(promise, _)| *promise).collect()
    }

    /// Returns the number of violations of each violated rule.
    pub fn count_violations(&self) -> BTreeMap<&'static str, u64> {
        let rules = self.promises.values().chain([&self.consistency]).flat_map(|verdict| &verdict.violations);
        rules.map(|(rule, violations)| (*rule, violations.count)).collect()
    }

    pub fn to_json(&self) -> Map<String, Value> {
        let promises = self.promises.iter().map(|(promise, verdict)| (promise.to_string(), verdict.to_json()));
        Map::from_iter([
            ("promises".to_owned(), promises.collect()),
            ("consistency".to_owned(), self.consistency.to_json()),
            ("violations".to_owned(), json!(self.count_violations())),
        ])
    }
}

impl fmt::Display for Verdicts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (promise, verdict) in &self.promises {
            write!(formatter, "{:<27}{verdict}", promise.format_title())?;
        }
        write!(formatter, "{:<27}{}", "Consistency", self.consistency)
    }
}
