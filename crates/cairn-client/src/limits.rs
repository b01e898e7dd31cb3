//! Whether an answer is fresh and complete enough to drive on.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;

use crate::Answer;

/// A claim that is dated further in the future shows that a clock is wrong, so its age is unknown.
const MAX_CLOCK_ERROR_S: f64 = 120.0;

/// What the caller needs of an answer.
#[derive(Clone, Debug, PartialEq)]
pub struct AnswerLimits {
    /// The greatest age of each kind's `complete_through`.
    pub max_age: Duration,
    /// The kinds whose headers must be complete. If it is empty, those are all distinct kinds of the answer.
    pub kinds: Vec<String>,
    /// Accepts `lacks_history` if the headers are complete at least this far back. If it exceeds a kind's `max_history_s`,
    /// they must be.
    pub min_history: Option<Duration>,
    /// By kind, such as `terrain_scan`.
    pub min_covered_share: BTreeMap<String, f64>,
    /// An answer without an estimate does not meet it.
    pub min_estimated_recall: Option<f64>,
}

impl AnswerLimits {
    /// Requires every header of every distinct kind that a station held `max_age` ago.
    pub fn new(max_age: Duration) -> Self {
        Self {
            max_age,
            kinds: Vec::new(),
            min_history: None,
            min_covered_share: BTreeMap::new(),
            min_estimated_recall: None,
        }
    }
}

/// docs/answers.md says what to do about each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ShortfallReason {
    Truncated,
    CatchingUp,
    Unverified,
    WrongClock,
    Stale,
    LacksHistory,
    UnknownCorrections,
    LowCoverage,
    LowRecall,
}

/// One limit that an answer does not meet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Shortfall {
    pub reason: ShortfallReason,
    /// `None` if it concerns the whole answer.
    pub kind: Option<String>,
    pub detail: String,
}

/// Every limit that an answer does not meet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shortfalls(pub Vec<Shortfall>);

impl Shortfalls {
    fn add(&mut self, reason: ShortfallReason, kind: Option<&str>, detail: impl Into<String>) {
        self.0.push(Shortfall { reason, kind: kind.map(Into::into), detail: detail.into() });
    }
}

impl fmt::Display for Shortfalls {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let details: Vec<_> = self.0.iter().map(|shortfall| shortfall.detail.as_str()).collect();
        formatter.write_str(&details.join("; "))
    }
}

impl std::error::Error for Shortfalls {}

/// Returns false if `minimum` is NaN.
fn is_at_least(value: f64, minimum: f64) -> bool {
    value >= minimum
}

impl Answer {
    /// Succeeds if this answer was fresh and complete enough for `limits` at `answered_at`. That does not mean that the
    /// ground is free of hazards: see [`Self::iter_current`].
    pub fn check_limits(&self, limits: &AnswerLimits) -> Result<(), Shortfalls> {
        let mut shortfalls = Shortfalls(Vec::new());
        if self.truncated {
            shortfalls.add(ShortfallReason::Truncated, None, "limit or max_bytes left observations out");
        }
        if self.catching_up {
            shortfalls.add(ShortfallReason::CatchingUp, None, "the station is catching up");
        }
        let mut kinds: Vec<_> = limits.kinds.iter().collect();
        if kinds.is_empty() {
            kinds.extend(self.coverage.iter().filter(|(_, coverage)| coverage.distinct).map(|(kind, _)| kind));
        }
        if kinds.is_empty() {
            let detail = "the query has no distinct kind, so it says nothing about hazards";
            shortfalls.add(ShortfallReason::Unverified, None, detail);
        }
        kinds.iter().for_each(|kind| self.check_headers(kind, limits, &mut shortfalls));
        let uncertain: Vec<_> = self.iter_current().filter(|entry| entry.has_unknown_corrections).collect();
        for kind in kinds {
            if let Some(entry) = uncertain.iter().find(|entry| entry.header.kind == *kind) {
                let detail = format!("{kind} {} may have a correction that the node has forgotten", entry.header.id);
                shortfalls.add(ShortfallReason::UnknownCorrections, Some(kind), detail);
            }
        }
        for (kind, min_share) in &limits.min_covered_share {
            let share = self.coverage.get(kind).map_or(0.0, |coverage| coverage.covered_share);
            if !is_at_least(share, *min_share) {
                let detail = format!("{kind} covers {share:.2} of the ground, below {min_share}");
                shortfalls.add(ShortfallReason::LowCoverage, Some(kind), detail);
            }
        }
        if let Some(min_recall) = limits.min_estimated_recall
            && !self.estimated_recall.is_some_and(|recall| is_at_least(recall, min_recall))
        {
            let text = self.estimated_recall.map_or("unknown".into(), |recall| format!("{recall:.2}"));
            let detail = format!("estimated_recall is {text}, expected at least {min_recall}");
            shortfalls.add(ShortfallReason::LowRecall, None, detail);
        }
        if shortfalls.0.is_empty() { Ok(()) } else { Err(shortfalls) }
    }

    fn check_headers(&self, kind: &str, limits: &AnswerLimits, shortfalls: &mut Shortfalls) {
        let mut add_shortfall = |reason, detail: String| shortfalls.add(reason, Some(kind), detail);
        let Some(coverage) = self.coverage.get(kind) else {
            return add_shortfall(ShortfallReason::Unverified, format!("the answer has no kind {kind}"));
        };
        let Some((since, through)) = coverage.complete_since.zip(coverage.complete_through) else {
            let detail = format!("no station has confirmed the {kind} headers of this ground");
            return add_shortfall(ShortfallReason::Unverified, detail);
        };
        let [history_s, age_s] = [since, through].map(|time| self.answered_at.duration_since(time).as_secs_f64());
        let max_age_s = limits.max_age.as_secs_f64();
        if age_s < -MAX_CLOCK_ERROR_S {
            let detail = format!("the {kind} headers were confirmed {:.0} s in the future", -age_s);
            add_shortfall(ShortfallReason::WrongClock, detail);
        } else if age_s > max_age_s {
            let detail = format!("the {kind} headers are {age_s:.0} s old, above max_age_s {max_age_s}");
            add_shortfall(ShortfallReason::Stale, detail);
        }
        let min_history_s = limits.min_history.map(|min_history| min_history.as_secs_f64());
        let exceeds_kind = min_history_s.zip(coverage.max_history_s).is_some_and(|(min_s, max_s)| min_s > max_s);
        if (coverage.lacks_history || exceeds_kind)
            && min_history_s.is_none_or(|min_history_s| history_s < min_history_s)
        {
            let detail = format!("{kind} captures from over {history_s:.0} s ago may be missing");
            add_shortfall(ShortfallReason::LacksHistory, detail);
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, from_value, json};

    use super::*;

    fn replace_members(object: &mut Value, changes: &Value) {
        object.as_object_mut().unwrap().extend(changes.as_object().cloned().unwrap_or_default());
    }

    #[test]
    fn a_reset_or_catching_up_in_a_watch_fails_the_check_until_the_next_query() {
        let document: Value = serde_json::from_str(include_str!("../../../clients/limit_cases.json")).unwrap();
        for (reset, catching_up) in [(false, false), (true, false), (false, true)] {
            let mut answer: Answer = from_value(document["answer"].clone()).unwrap();
            let mut changes = document["answer"].clone();
            for (reset, catching_up) in [(reset, catching_up), (false, false)] {
                let members =
                    json!({"cursor": "", "removed": [], "pending": [], "reset": reset, "catching_up": catching_up});
                replace_members(&mut changes, &members);
                answer.apply_changes(from_value(changes.clone()).unwrap());
                assert_eq!(answer.catching_up, catching_up);
            }
            let result = answer.check_limits(&AnswerLimits::new(Duration::from_secs(10_800)));
            assert_eq!(result.is_err(), reset || catching_up);
        }
    }

    #[test]
    fn each_shared_case_has_its_expected_reasons() {
        let document: Value = serde_json::from_str(include_str!("../../../clients/limit_cases.json")).unwrap();
        for case in document["cases"].as_array().unwrap() {
            let mut answer = document["answer"].clone();
            replace_members(&mut answer, &case["answer"]);
            replace_members(&mut answer["coverage"]["thaw_hole"], &case["thaw_hole"]);
            if case["pending"].is_object() {
                let mut feature = document["feature"].clone();
                replace_members(&mut feature["properties"], &case["pending"]);
                answer["pending"] = json!([feature]);
            }
            let limits = &case["limits"];
            let limits = AnswerLimits {
                max_age: Duration::from_secs(10_800),
                kinds: from_value(limits["kinds"].clone()).unwrap_or_default(),
                min_history: limits["min_history_s"].as_u64().map(Duration::from_secs),
                min_covered_share: from_value(limits["min_covered_share"].clone()).unwrap_or_default(),
                min_estimated_recall: limits["min_estimated_recall"].as_f64(),
            };
            let shortfalls = from_value::<Answer>(answer).unwrap().check_limits(&limits).err();
            let reasons: Vec<_> = shortfalls.iter().flat_map(|all| &all.0).map(|shortfall| shortfall.reason).collect();
            assert_eq!(json!(reasons), case["expected"], "{case}");
        }
    }
}
