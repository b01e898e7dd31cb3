//! A station's metrics of entries and passes.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;

use cairn_client::{AreaEntry, EntrySummary};
use cairn_model::fleet::Role;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use super::DAY_MS;
use super::assessment::{assess_entry, summarize_entries};
use super::passes::{sum_bytes, summarize_passes};
use crate::api::Context;

/// The alerts go by arrival, because a robot without passes reports its entries late.
const ARRIVAL_WINDOW_MS: i64 = 3 * 3_600_000;

pub fn register_entries(registry: &mut Registry, context: &Context) {
    let (snapshot, now) = (context.node.get_snapshot(), context.node.now());
    let (fleet, log, unreported) = (&snapshot.fleet, context.fleet_log.lock(), context.unreported_passes.load());
    let (mut day_entries, mut arrivals) = (Vec::new(), BTreeMap::<_, Vec<AreaEntry>>::new());
    for entry in log.ledger.iter() {
        day_entries.extend((entry.get_time() >= now - DAY_MS).then(|| assess_entry(fleet, entry)));
        if entry.received_at >= now - ARRIVAL_WINDOW_MS {
            arrivals.entry(entry.get_robot()).or_default().push(assess_entry(fleet, entry));
        }
    }
    let robots = fleet.iter_role(Role::Robot).map(|robot| {
        (
            summarize_passes(fleet, &log, &unreported, robot, false),
            summarize_entries(arrivals.get(&robot).into_iter().flatten()),
        )
    });
    let robots = Vec::from_iter(robots);
    let day = summarize_entries(day_entries.iter());
    let bytes = sum_bytes(robots.iter().map(|(passes, _)| passes.bytes));
    let count_passes = |is_missed: bool| {
        robots.iter().map(|(passes, _)| if is_missed { passes.missed_count } else { passes.pass_count }).sum::<usize>()
    };
    let gauges = [
        ("entries", "Entries of the last 24 hours", Some(day.entry_count as f64)),
        ("entry_recall", "Their mean recall, provisional figures included", day.entry_recall),
        ("tail_recall", "Its 10th percentile", day.tail_recall),
        ("final_entries", "Those of them whose figures are final", Some(day.final_count as f64)),
        (
            "poorly_supplied_entries",
            "Blind ones, and those with a recall below 0.5",
            Some(day.causes.values().sum::<usize>() as f64),
        ),
        ("passes", "Passes in the robots' last reports, which cover up to 24 hours", Some(count_passes(false) as f64)),
        ("missed_passes", "Those of them without a link", Some(count_passes(true) as f64)),
        (
            "planned_up_bytes",
            "Their wire bytes from robots at the published rates",
            Some(bytes.planned_up_bytes as f64),
        ),
        ("planned_down_bytes", "The same towards robots", Some(bytes.planned_down_bytes as f64)),
        ("uploaded_bytes", "The payload bytes that they took from robots", Some(bytes.uploaded_bytes as f64)),
        ("downloaded_bytes", "The payload bytes that they brought to robots", Some(bytes.downloaded_bytes as f64)),
    ];
    for (name, help, value) in gauges {
        value.into_iter().for_each(|value| registry.register(format!("day_{name}"), help, ConstGauge::new(value)));
    }

    let mut register_robots = |name: &str, help, get_count: fn(usize, &EntrySummary) -> usize| {
        let family = Family::<[(&str, String); 2], Gauge<f64, AtomicU64>>::default();
        for (passes, arrived) in &robots {
            let labels = [("node", passes.robot.clone()), ("role", "robot".into())];
            family.get_or_create(&labels).set(get_count(passes.unreported_count, arrived) as f64);
        }
        registry.register(format!("fleet_{name}"), help, family);
    };
    register_robots("recent_entries", "Entries whose reports have arrived in the last 3 hours", |_, it| it.entry_count);
    register_robots("blind_entries", "Those of them with under half of the ground's hazards", |_, it| it.blind_count);
    register_robots("old_claim_entries", "Those without a claim from the last two cycles", |_, it| it.old_claim_count);
    let help = "Planned passes since the robot's last report whose peers have reported since";
    register_robots("unreported_passes", help, |unreported_count, _| unreported_count);
}
