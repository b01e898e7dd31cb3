//! Prometheus metrics: the node's status, a station's view of the fleet, and the duration of API requests.

use std::time::Instant;

use axum::extract::{MatchedPath, Request};
use axum::http::header::CONTENT_TYPE;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use cairn_client::{Role, Status};
use cairn_core::Node;
use cairn_store::Store;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;

use super::Api;
use super::entries::register_entries;
use super::fleet_metrics::{register_archive, register_fleet};
use super::problem::ApiResult;
use super::reports::list_fleet_nodes;
use super::status::get_status;
use crate::driver::Driver;

const MEDIA_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub type RequestDurations = Family<[(&'static str, String); 3], Histogram>;

pub fn create_request_durations() -> RequestDurations {
    Family::new_with_constructor(|| Histogram::new([0.001, 0.005, 0.025, 0.1, 0.5, 2.5]))
}

pub async fn record_request(api: Api, request: Request, next: Next) -> Response {
    // Labels come from fixed sets, so that no client can grow the family.
    let route = request.extensions().get().map_or("other", MatchedPath::as_str).to_owned();
    let method = ["GET", "POST", "PUT", "DELETE"].into_iter().find(|name| request.method() == name).unwrap_or("other");
    let started_at = Instant::now();
    let response = next.run(request).await;
    let (status, duration_s) = (response.status().as_u16(), started_at.elapsed().as_secs_f64());
    tracing::debug!(method, route, status, duration_s, "answered an API request");
    let labels = [("method", method.into()), ("route", route), ("status", status.to_string())];
    api.request_durations.get_or_create(&labels).observe(duration_s);
    response
}

/// Get Prometheus metrics
#[utoipa::path(get, path = "/metrics",
    responses((status = 200, description = "Current", body = String, content_type = "application/openmetrics-text")))]
pub async fn get_metrics(api: Api) -> ApiResult<impl IntoResponse> {
    let status = get_status(api.clone()).await?;
    let mut registry = Registry::with_prefix("cairn");
    register_status(&mut registry, &status);
    let quarantine = api.node.run_on_store(Store::read_damage_report).await??.quarantine;
    let file_count = quarantine.record_count + quarantine.unidentified_files.len() as u64;
    registry.register("quarantine_files", "Damaged records in quarantine/", ConstGauge::new(file_count as f64));
    let snapshot = api.node.get_snapshot();
    let cycle_s = snapshot.fleet.cycle_ms as f64 / 1000.0;
    registry.register("cycle_seconds", "One contact cycle", ConstGauge::new(cycle_s));
    if let Some(expires_at) = api.certificate_expires_at {
        let gauge = ConstGauge::new(expires_at.duration_since(jiff::Timestamp::now()).as_secs());
        registry.register("certificate_remaining_seconds", "Time until api.tls.certificate expires", gauge);
    }
    if status.role == Role::Station {
        let progress = api.node.inspect_node(Node::compute_archive_progress).await?;
        let (context, unreplicated, unsaved_count) =
            (api.0.clone(), progress.unreplicated.clone(), progress.unsaved_count);
        let update_lag =
            move |_: &_| context.replication_lag.lock().update_lag_ms(context.node.now(), unreplicated, unsaved_count);
        register_archive(&mut registry, progress, api.node.run_on_store(update_lag).await?);
        let nodes = list_fleet_nodes(&api).await?;
        let first_contacts = api.node.reporter.call_driver(Driver::update_first_contacts).await?;
        let concurrent_nodes = api.node.get_status().await?.concurrent_nodes;
        register_fleet(&mut registry, &nodes, &first_contacts, &concurrent_nodes, &snapshot, api.node.now());
        let context = api.0.clone();
        let add_entries = move |_: &_| {
            register_entries(&mut registry, &context);
            registry
        };
        registry = api.node.run_on_store(add_entries).await?;
    }
    registry.register("http_request_duration_seconds", "Time until the response starts", api.request_durations.clone());
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a string cannot fail");
    Ok(([(CONTENT_TYPE, MEDIA_TYPE)], text))
}

fn register_status(registry: &mut Registry, status: &Status) {
    let Status { backlog, storage, removals, counters, .. } = status;
    let get_unix_s = |time: Option<jiff::Timestamp>| time.map_or(0, |time| time.as_second().max(0) as u64);
    let oldest_unsaved_age_s = backlog.oldest_unsaved_age_s.unwrap_or(0.0) as u64;
    let is_archive_failing = status.archive.as_ref().is_some_and(|archive| archive.error.is_some());
    let gauges = [
        ("observations", "Observations held", status.observation_count),
        ("backlog_observations", "Unsaved observations in custody", backlog.count),
        ("backlog_bytes", "Unsaved payload bytes in custody", backlog.bytes),
        ("oldest_unsaved_age_seconds", "Age of the oldest unsaved observation, or 0", oldest_unsaved_age_s),
        ("lost_observations", "Unsaved observations whose only known copy was corrupt", status.lost.len() as u64),
        ("storage_capacity_bytes", "Space for payloads", storage.capacity_bytes),
        ("storage_custody_bytes", "Space that eviction cannot free", storage.custody_bytes),
        ("storage_cache_bytes", "Space that eviction can free", storage.cache_bytes),
        ("storage_partial_bytes", "Space of incomplete payloads", storage.partial_bytes),
        (
            "full",
            "1 if the latest put or custody offer was refused, or the disk has no room for one",
            status.full.into(),
        ),
        ("catching_up", "1 while a station catches up with its peers", status.catching_up.into()),
        ("missing_observations", "Observations that a station knows to exist, and lacks", status.missing_count),
        ("live_streams", "Streams in memory", status.live_stream_count),
        ("archive_failing", "1 while the object store of a station's packs fails", is_archive_failing.into()),
        ("open_links", "Peers connected now", status.open_links.len() as u64),
        ("warnings", "Conditions that /v1/status lists for an operator", status.warnings.len() as u64),
        ("manifest_number", "The manifest in force", status.manifest_number),
        ("plan_number", "The plan in force, or 0", status.plan_number),
        ("time_seconds", "The node's clock", get_unix_s(Some(status.time))),
        ("last_contact_timestamp_seconds", "Time of the last contact, or 0", get_unix_s(status.last_contact_at)),
        (
            "plan_expiry_timestamp_seconds",
            "End of the last scheduled contact, or 0",
            get_unix_s(status.plan_expires_at),
        ),
    ];
    let totals = [
        ("evicted", "Whole payloads evicted", removals.evicted),
        ("evicted_partial", "Partial payloads evicted", removals.evicted_partial),
        ("quarantined", "Payloads that failed verification, or were missing at the start", removals.quarantined),
        ("released", "Own observations released after two receipts", counters.released_count),
        ("refused_puts", "Puts refused for lack of space", counters.refused_put_count),
        ("refused_offers", "Offers declined for lack of space", counters.refused_offer_count),
        ("lapsed_leases", "Leases that lapsed before a receipt", counters.lapsed_lease_count),
        ("rejected_records", "Records with a bad signature or author", counters.rejected_record_count),
        ("control_sent_bytes", "Control bytes sent", counters.control_bytes_sent),
        ("payload_sent_bytes", "Payload bytes sent", counters.payload_bytes_sent),
        ("payload_received_bytes", "Payload bytes received", counters.payload_bytes_received),
    ];
    let archive_gauges = status.archive.iter().flat_map(|archive| {
        [
            (
                "archive_check_age_seconds",
                "Age of the oldest verification of a pack",
                archive.oldest_check_age_s.unwrap_or(0.0) as u64,
            ),
            ("archive_scrub_period_seconds", "The period within which every pack is verified", archive.scrub_period_s),
            (
                "archive_pending_checks",
                "Packs that wait for a verification ahead of the scrub",
                archive.pending_check_count,
            ),
        ]
    });
    let claim_gauges = status.claims.iter().flat_map(|claims| {
        [
            (
                "unheard_stations",
                "Stations of which this one has no current state",
                claims.unheard_stations.len() as u64,
            ),
            ("max_unheard_stations", "More unheard stations stop the claims", claims.max_unheard_stations as u64),
            ("claim_timestamp_seconds", "The latest complete_through, or 0", get_unix_s(claims.complete_through)),
        ]
    });
    for (name, help, value) in gauges.into_iter().chain(archive_gauges).chain(claim_gauges) {
        registry.register(name, help, ConstGauge::new(value as f64));
    }
    if let Some(claims) = &status.claims {
        let unheard = Family::<[(&str, String); 1], Gauge>::default();
        claims.unheard_stations.iter().for_each(|name| _ = unheard.get_or_create(&[("station", name.clone())]).set(1));
        registry.register("station_unheard", "1 for each station that unheard_stations counts", unheard);
    }
    let archive_totals = status.archive.iter().map(|archive| {
        ("archive_damaged_objects", "Packs and indexes that were missing or damaged", archive.damaged_object_count)
    });
    for (name, help, value) in totals.into_iter().chain(archive_totals) {
        registry.register(name, help, ConstCounter::new(value));
    }
}
