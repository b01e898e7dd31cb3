//! The metrics that only a station has: each node's last report, and how far the archive is saved and replicated.
//!
//! Times are exported as ages on the station's clock, and the alert rules correct them by `cairn_time_seconds`.

use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;

use cairn_client::{FleetNode, Health, HealthDetails, Role};
use cairn_core::status::ArchiveProgress;
use cairn_model::Timestamp;
use cairn_model::alias::{AliasSet, EncodedAliasSet};
use cairn_model::fleet::NodeId;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use prost::Message as _;

use crate::Snapshot;
use crate::fleet::files::replace_file;

type NodeLabels = [(&'static str, String); 2];

const LAG_FILE: &str = "replication-lag";

/// The content of [`LAG_FILE`].
#[derive(prost::Message)]
struct StoredLag {
    #[prost(message, required, tag = "1")]
    unreplicated: EncodedAliasSet,
    #[prost(int64, tag = "2")]
    observed_at: Timestamp,
}

/// Bounds from below how long a saved observation has been missing at some station.
pub struct ReplicationLag {
    path: PathBuf,
    /// The other fields are still those of the file.
    is_restored: bool,
    /// What was unreplicated at `observed_at`, and has been at each call since.
    unreplicated: AliasSet,
    observed_at: Timestamp,
}

impl ReplicationLag {
    /// Without a readable file, the lag starts at 0.
    pub fn load(data_directory: &Path) -> Self {
        let path = data_directory.join(LAG_FILE);
        let stored = std::fs::read(&path).ok().and_then(|bytes| StoredLag::decode(&bytes[..]).ok()).unwrap_or_default();
        Self {
            path,
            is_restored: true,
            unreplicated: stored.unreplicated.to_set().unwrap_or_default(),
            observed_at: stored.observed_at,
        }
    }

    /// It may wait for the disk.
    pub fn update_lag_ms(&mut self, now: Timestamp, unreplicated: AliasSet, unsaved_count: u64) -> i64 {
        // After a start, an observation counts as unsaved until a peer has sent its latest receipts again.
        self.is_restored &= unreplicated.is_empty() && unsaved_count > 0;
        if self.is_restored {
            return 0;
        }
        let had_lag = !self.unreplicated.is_empty();
        self.unreplicated = self.unreplicated.intersection(&unreplicated);
        if self.unreplicated.is_empty() || now < self.observed_at {
            (self.unreplicated, self.observed_at) = (unreplicated, now);
            let stored = StoredLag { unreplicated: self.unreplicated.to_encoded(), observed_at: now };
            if (had_lag || !self.unreplicated.is_empty())
                && let Err(error) = replace_file(&self.path, &stored.encode_to_vec())
            {
                tracing::warn!("{error:#}");
            }
        }
        now - self.observed_at
    }
}

pub fn register_archive(registry: &mut Registry, progress: ArchiveProgress, lag_ms: i64) {
    let ArchiveProgress { saved_count, unsaved_count, unreplicated } = progress;
    let gauges = [
        ("saved_observations", "Observations held here that two stations have", saved_count),
        ("unsaved_observations", "Observations held here that no second station has", unsaved_count),
        ("unreplicated_observations", "Saved observations that some station lacks", unreplicated.len()),
        (
            "replication_lag_seconds",
            "Some station has lacked a saved observation for at least this long",
            lag_ms as u64 / 1000,
        ),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value as f64));
    }
}

/// `nodes` and `first_contacts` are by node index. A value that a node has not reported has no series.
pub fn register_fleet(
    registry: &mut Registry,
    nodes: &[FleetNode],
    first_contacts: &[Option<Timestamp>],
    concurrent_nodes: &[NodeId],
    snapshot: &Snapshot,
    now: Timestamp,
) {
    let registry = registry.sub_registry_with_prefix("fleet");
    let members: Vec<_> = (0..).map(NodeId).zip(nodes).filter(|(_, node)| !node.revoked).collect();
    let mut register_gauge = |name, help, find_value: &dyn Fn(NodeId, Option<&Health>) -> Option<f64>| {
        let family = Family::<NodeLabels, Gauge<f64, AtomicU64>>::default();
        for (id, node) in &members {
            if let Some(value) = find_value(*id, node.health.as_ref()) {
                family.get_or_create(&build_labels(node)).set(value);
            }
        }
        registry.register(name, help, family);
    };
    let find_first_contact = |id: NodeId| *first_contacts.get(id.index())?;
    register_gauge(
        "report_age_seconds",
        "Age of the node's last report or, without one, of its first planned contact",
        &|id, health| {
            let heard_at = health.map(|health| health.reported_at.as_millisecond());
            let heard_at = heard_at.or_else(|| find_first_contact(id).filter(|start_at| *start_at <= now))?;
            Some((now - heard_at).max(0) as f64 / 1000.0)
        },
    );
    register_gauge(
        "release_age_seconds",
        "Time since cairn_fleet_released_total last rose on the robot",
        &|_, health| {
            Some(now.saturating_sub(get_details(health?)?.released_at?.as_millisecond()).max(0) as f64 / 1000.0)
        },
    );
    register_gauge(
        "plan_remaining_seconds",
        "Time until the node's passes in this station's plan end",
        &|id, health| {
            // A spare that was never deployed needs no passes, nor does a station with only terrestrial links.
            let is_deployed = health.is_some() && nodes[id.index()].role != Role::Station;
            (is_deployed || find_first_contact(id).is_some()).then_some(())?;
            Some(
                (snapshot.plan.find_coverage_end(&snapshot.fleet, id, now).unwrap_or(now) - now).max(0) as f64 / 1000.0,
            )
        },
    );
    register_gauge(
        "key_runs_twice",
        "1 if two processes have used the node's key at once in the last day",
        &|id, health| get_details(health?)?.run_id.map(|_| concurrent_nodes.contains(&id).into()),
    );
    for (name, help, find_value) in REPORTED_GAUGES {
        register_gauge(name, help, &|_, health| find_value(health?));
    }

    for (name, help, find_value) in REPORTED_COUNTERS {
        let family = Family::<NodeLabels, Counter>::default();
        for (_, node) in &members {
            if let Some(value) = node.health.as_ref().and_then(get_details).and_then(find_value) {
                family.get_or_create(&build_labels(node)).inc_by(value);
            }
        }
        registry.register(name, help, family);
    }
}

/// Name, help text and value.
type ReportedCounter = (&'static str, &'static str, fn(&HealthDetails) -> Option<u64>);

const REPORTED_COUNTERS: [ReportedCounter; 2] = [
    ("missed_passes", "Planned contacts without a link since the node's start", |details| {
        Some(details.missed_pass_count)
    }),
    ("released", "Saved observations that the robot has released from custody since its start", |details| {
        details.released_count
    }),
];

/// Name, help text and value.
type ReportedGauge = (&'static str, &'static str, fn(&Health) -> Option<f64>);

const REPORTED_GAUGES: [ReportedGauge; 11] = [
    ("observations", "Observations held", |health| Some(health.observation_count as f64)),
    ("backlog_observations", "Unsaved observations in custody", |health| Some(health.backlog_count as f64)),
    ("backlog_bytes", "Unsaved payload bytes in custody", |health| Some(health.backlog_bytes as f64)),
    ("lost_observations", "Unsaved observations lost to corruption", |health| Some(health.lost_count as f64)),
    ("capacity_bytes", "Space for payloads", |health| Some(health.capacity_bytes as f64)),
    ("nominal_capacity_bytes", "Space for payloads if no other file took any", |health| {
        Some(get_details(health)?.nominal_capacity_bytes? as f64)
    }),
    ("free_bytes", "Space that is empty, or that eviction can free", |health| {
        Some(get_details(health)?.free_bytes as f64)
    }),
    ("clock_error_seconds", "The node's clock less the median of its recent peers' clocks", |health| {
        get_details(health)?.clock_error_s
    }),
    ("manifest_number", "The manifest in force", |health| Some(get_details(health)?.manifest_number as f64)),
    (
        "manifest_version_sum",
        "The sum of the versions of the manifest's pages, which is lower while one is missing",
        |health| Some(get_details(health)?.manifest_version_sum? as f64),
    ),
    ("plan_number", "The plan in force", |health| Some(get_details(health)?.plan_number as f64)),
];

fn get_details(health: &Health) -> Option<&HealthDetails> {
    health.details.as_ref()
}

fn build_labels(node: &FleetNode) -> NodeLabels {
    [("node", node.name.clone()), ("role", format!("{:?}", node.role).to_lowercase())]
}

#[cfg(test)]
mod tests {
    use cairn_model::alias::{Alias, StreamId};

    use super::*;

    #[test]
    fn lag_grows_only_while_the_same_observation_stays_unreplicated() {
        let directory = tempfile::tempdir().unwrap();
        let mut lag = ReplicationLag::load(directory.path());
        let lags_ms = [(10, 0..0), (20, 1..3), (30, 2..5), (40, 3..6), (50, 5..6)].map(|(now, sequences)| {
            lag.update_lag_ms(now, sequences.map(|sequence| Alias { stream: StreamId(1), sequence }).collect(), 0)
        });
        assert_eq!(lags_ms, [0, 0, 10, 0, 10]);
        let unreplicated = AliasSet::from_iter([Alias { stream: StreamId(1), sequence: 5 }]);
        let mut lag = ReplicationLag::load(directory.path());
        assert_eq!([lag.update_lag_ms(55, AliasSet::new(), 1), lag.update_lag_ms(60, unreplicated, 0)], [0, 20]);
    }
}
