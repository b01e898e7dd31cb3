//! Reduces a failing trial to the few rows that its failure needs.

use super::Trial;
use crate::scenario::Scenario;

impl Trial {
    /// Removes faults, visits and observations for as long as the trial still violates `rule`.
    pub fn shrink(&mut self, rule: &str) {
        let count_rows =
            |scenario: &Scenario| scenario.faults.len() + scenario.visits.len() + scenario.observations.len();
        loop {
            let row_count = count_rows(&self.scenario);
            self.shrink_table(rule, |scenario| &mut scenario.faults);
            self.shrink_table(rule, |scenario| &mut scenario.visits);
            self.shrink_table(rule, |scenario| &mut scenario.observations);
            if count_rows(&self.scenario) == row_count {
                return;
            }
        }
    }

    /// Tries to remove blocks of rows, from the whole table down to single rows.
    fn shrink_table<T>(&mut self, rule: &str, get_rows: fn(&mut Scenario) -> &mut Vec<T>) {
        let mut block_length = get_rows(&mut self.scenario).len();
        while block_length > 0 {
            let mut start = 0;
            while start < get_rows(&mut self.scenario).len() {
                let mut smaller = Self { seed: self.seed, scenario: self.scenario.clone() };
                let rows = get_rows(&mut smaller.scenario);
                rows.drain(start..rows.len().min(start + block_length));
                if smaller.find_violations(None).iter().any(|violation| violation.rule == rule) {
                    *self = smaller;
                } else {
                    start += block_length;
                }
            }
            block_length /= 2;
        }
    }
}
