//! What limited the recall of a run: ceilings, missed value by cause, and the use of stores and links.
//! `report.json` has these figures under `analysis`. `cairn check` repeats them, but cannot recompute them.
//!
//! | Key | Meaning |
//! | --- | --- |
//! | `overall.schedule_ceiling` | The entry recall if every entry were known in advance, and the contacts that worked had unlimited bandwidth and storage |
//! | `overall.volume_ceiling` | The same, but with published rates on the robot's last four downlinks or on each origin's uplink, whichever gives less. Each entry has those links to itself. |
//! | `overall.missed` | Missed value by cause. It sums to 1 minus the entry recall. |
//! | `by_notice` | The same figures by the time from intent to entry |
//! | `unused_downlink_share`, `unused_station_uplink_share` | The share of the payload bytes sent to robots, or loaded onto satellites for them, that served no later answer |
//! | `store_fill` | The mean share of each role's capacity in use over time, and when satellites first exceed 90% |
//! | `headers.schedule_ceiling` | The header recall if each header took the fastest route |
//! | `headers.delay_p50_s`, `delay_p99_s` | The time from a header's earliest possible arrival to its actual one, over up to 5,000 captures in areas that a robot was approaching or in |
//! | `headers.fresh_completeness_share` | The share of announced entries in which every distinct kind has a `complete_through` under two cycles old |

mod bound;
mod causes;
mod headers;
mod routes;
mod usage;

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

pub use self::causes::Cause;
use self::causes::CauseIndex;
pub use self::headers::HeaderAnalysis;
use self::routes::Routes;
pub use self::usage::StoreFill;
use super::entry::{Entry, evaluate_entries};
use super::facts::Facts;
use super::figures::compute_mean;
use super::history::NodeRecorder;
use super::recall::Gain;
use super::report::{format_hours, format_share};
use super::{Run, Time};

/// The lower limits of the groups of entries by length of notice. `None` is an entry without notice.
const NOTICE_LIMITS_S: [Option<f64>; 6] = [None, Some(0.0), Some(1800.0), Some(3600.0), Some(7200.0), Some(14_400.0)];

/// The `analysis` object of `report.json`. It needs the whole history, which a run directory does not keep.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Analysis {
    /// `None` if no entry is scored.
    pub overall: Option<RecallAnalysis>,
    /// The groups that have entries, shortest notice first.
    pub by_notice: Vec<NoticeGroup>,
    pub unused_downlink_share: Option<f64>,
    pub unused_station_uplink_share: Option<f64>,
    pub store_fill: StoreFill,
    #[serde(default)]
    pub headers: HeaderAnalysis,
}

/// Means over a set of entries. All are shares of an entry's ideal gain.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecallAnalysis {
    pub entry_count: usize,
    pub recall: f64,
    pub schedule_ceiling: f64,
    pub volume_ceiling: f64,
    /// Sums to `1 - recall`.
    pub missed: BTreeMap<Cause, f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NoticeGroup {
    /// `None` for the entries without notice.
    pub min_notice_s: Option<f64>,
    /// Exclusive. `None` for the last group.
    pub max_notice_s: Option<f64>,
    #[serde(flatten)]
    pub figures: RecallAnalysis,
}

impl Analysis {
    pub(super) fn compute(facts: Facts<'_>, run: &Run, recorders: &[NodeRecorder]) -> Self {
        let Facts { scenario, availability, timelines, coverages, .. } = facts;
        let routes = Routes::new(scenario, availability);
        let causes = CauseIndex::new(scenario, run, &routes, recorders, timelines);
        let get_coverage = |area: usize| &coverages[area];
        let entries = evaluate_entries(scenario, run, get_coverage, |entry| {
            let notice_s = entry.visit.notice.map(|notice| (entry.time_s - notice.declared_s).max(0.0));
            let group = NOTICE_LIMITS_S.iter().rposition(|limit_s| *limit_s <= notice_s)?;
            Some((group, analyze_entry(&routes, &causes, entry)?))
        });
        let by_notice = NOTICE_LIMITS_S.iter().enumerate().filter_map(|(index, min_notice_s)| {
            let members = entries.iter().filter(|(group, _)| *group == index).map(|(_, figures)| figures);
            let max_notice_s = NOTICE_LIMITS_S.get(index + 1).copied().flatten();
            Some(NoticeGroup { min_notice_s: *min_notice_s, max_notice_s, figures: average_entries(members)? })
        });
        let [unused_downlink_share, unused_station_uplink_share] =
            usage::measure_unused_shares(scenario, run, recorders);
        Self {
            overall: average_entries(entries.iter().map(|(_, figures)| figures)),
            by_notice: by_notice.collect(),
            unused_downlink_share,
            unused_station_uplink_share,
            headers: HeaderAnalysis::compute(facts, run, &routes, recorders),
            store_fill: usage::measure_store_fill(scenario, timelines),
        }
    }
}

/// Returns `None` if the entry had nothing to gain.
fn analyze_entry(routes: &Routes<'_>, causes: &CauseIndex<'_>, entry: &Entry<'_>) -> Option<RecallAnalysis> {
    let own_value: f64 = entry.compute_best_values(|candidate| candidate.is_own).iter().sum();
    let ideal = entry.compute_best_values(|_| true).iter().sum::<f64>() - own_value;
    let to_recall = |value: f64| Gain { actual: value - own_value, ideal }.get_recall();
    let mut values = entry.compute_best_values(|candidate| candidate.is_answered);
    let recall = to_recall(values.iter().sum())?;

    let departures = routes.compute_latest_departures(&[(entry.visit.robot, Time::from_seconds(entry.time_s))]);
    let causes = causes.prepare_entry(entry, &departures);
    let mut missing = Cause::ALL.map(|_| Vec::new());
    for candidate in &entry.candidates {
        if candidate.iter_slots().any(|slot| candidate.value > values[slot]) {
            missing[causes.find_cause(candidate) as usize].push(candidate);
        }
    }
    // A cause is charged with what its observations add to the answer and to those that came further.
    let (mut missed, mut previous_recall) = (BTreeMap::new(), recall);
    for cause in Cause::ALL.into_iter().rev() {
        missing[cause as usize].iter().for_each(|candidate| candidate.raise_values(&mut values));
        let raised_recall = to_recall(values.iter().sum())?;
        missed.insert(cause, raised_recall - previous_recall);
        previous_recall = raised_recall;
    }
    let deliverable_values = entry.compute_best_values(|candidate| departures.can_deliver(candidate.observation));
    let schedule_ceiling = to_recall(deliverable_values.iter().sum())?;
    let volume_ceiling = to_recall(bound::compute_value_bound(routes, entry, &departures))?;
    Some(RecallAnalysis { entry_count: 1, recall, schedule_ceiling, volume_ceiling, missed })
}

fn average_entries<'a>(entries: impl Iterator<Item = &'a RecallAnalysis> + Clone) -> Option<RecallAnalysis> {
    let average = |get_share: &dyn Fn(&RecallAnalysis) -> f64| compute_mean(entries.clone().map(get_share));
    let entry_count = entries.clone().count();
    (entry_count > 0).then(|| RecallAnalysis {
        entry_count,
        recall: average(&|entry| entry.recall),
        schedule_ceiling: average(&|entry| entry.schedule_ceiling),
        volume_ceiling: average(&|entry| entry.volume_ceiling),
        missed: Cause::ALL.map(|cause| (cause, average(&|entry| entry.missed[&cause]))).into(),
    })
}

impl fmt::Display for Analysis {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(RecallAnalysis { schedule_ceiling, volume_ceiling, missed, .. }) = &self.overall {
            writeln!(formatter, "Ceilings       schedule {schedule_ceiling:.4}, link volumes {volume_ceiling:.4}")?;
            let mut causes: Vec<_> = missed.iter().filter(|(_, share)| **share >= 0.00005).collect();
            causes.sort_by(|left, right| right.1.total_cmp(left.1));
            for (index, (cause, share)) in causes.into_iter().enumerate() {
                writeln!(formatter, "{:<15}{share:.4} {cause}", if index == 0 { "Missed value" } else { "" })?;
            }
        }
        self.headers.fmt(formatter)?;
        let [downlink, uplink] = [self.unused_downlink_share, self.unused_station_uplink_share].map(format_share);
        writeln!(formatter, "Unused bytes   downlink {downlink}, station uplink {uplink}")?;
        let fill = &self.store_fill;
        let [first, median, last] =
            [fill.first_satellite_full_hours, fill.median_satellite_full_hours, fill.last_satellite_full_hours]
                .map(format_hours);
        writeln!(formatter, "Satellite full first {first}, median {median}, last {last}")
    }
}
