//! The HTTP API. docs/api.md is its manual, and `cairn_client` has its request and response types.

mod answer_cursor;
mod archive;
mod area_coverage;
mod area_filter;
mod auth;
mod body;
mod budget;
mod concurrency;
mod connections;
mod convert;
mod coverage;
mod cursor;
mod dashboard;
mod download;
mod encoding;
mod entries;
mod extract;
mod feature_json;
mod features;
mod fleet;
mod fleet_metrics;
mod header_warnings;
mod health;
mod import;
mod intent_progress;
mod intents;
mod listing;
mod matches;
mod metadata;
mod metering;
mod metrics;
mod missing;
mod observations;
mod openapi;
mod operator_warnings;
mod packs;
mod preconditions;
mod problem;
mod put_warnings;
mod query;
mod query_threads;
mod reports;
mod server;
mod stac;
mod status;
mod target;
mod tls;
mod tokens;
mod watch;
mod write_order;

use std::sync::Arc;

use axum::Router;
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::{from_fn_with_state, map_request};
use futures_util::future::BoxFuture;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::problem::ApiError;
pub(crate) use self::server::MAX_CONNECTION_COUNT;
pub use self::server::Server;
pub use self::tls::{ApiCertificate, describe_expiry};
use crate::NodeHandle;
use crate::config::Config;

struct Context {
    node: NodeHandle,
    max_payload_bytes: u32,
    uses_tls: bool,
    certificate_expires_at: Option<jiff::Timestamp>,
    config_warnings: Vec<String>,
    limits: concurrency::Limits,
    query_threads: query_threads::QueryThreads,
    cursor_history: answer_cursor::CursorHistory,
    watched_grounds: watch::GroundCache,
    tokens: tokens::Tokens,
    download_buffers: download::DownloadBuffers,
    request_durations: metrics::RequestDurations,
    replication_lag: parking_lot::Mutex<fleet_metrics::ReplicationLag>,
    report_ages: parking_lot::Mutex<reports::ReportAges>,
    /// Only a robot receives them.
    answered_queries: tokio::sync::mpsc::Sender<entries::AnsweredQuery>,
    /// Empty except on a station.
    fleet_log: parking_lot::Mutex<entries::FleetLog>,
    unreported_passes: arc_swap::ArcSwap<entries::UnreportedPasses>,
}

type Api = axum::extract::State<Arc<Context>>;

/// Each handler's attribute gives both its route and its part of the OpenAPI document.
fn collect_routes() -> OpenApiRouter<Arc<Context>> {
    OpenApiRouter::new()
        .routes(routes!(observations::put_observation, listing::list_observations))
        .routes(routes!(observations::get_observation))
        .routes(routes!(download::get_payload))
        .routes(routes!(observations::get_explanation))
        .routes(routes!(query::query_area))
        .routes(routes!(watch::watch_area))
        .routes(routes!(intents::list_intents))
        .routes(routes!(intents::put_intent, intents::get_intent, intents::delete_intent))
        .routes(routes!(intent_progress::get_intent_progress))
        .routes(routes!(intents::put_position))
        .routes(routes!(budget::get_download_budget, budget::put_download_budget, budget::delete_download_budget))
        .routes(routes!(status::get_status))
        .routes(routes!(fleet::get_fleet))
        .routes(routes!(fleet::list_areas))
        .routes(routes!(entries::list_entries))
        .routes(routes!(entries::list_passes))
        .routes(routes!(fleet::list_records, fleet::publish_records))
        .routes(routes!(import::import_observation))
        .routes(routes!(packs::confirm_archive))
        .routes(routes!(packs::verify_archive))
        .routes(routes!(packs::declare_archive_lost))
        .routes(routes!(dashboard::get_schedule))
        .routes(routes!(dashboard::get_coverage))
        .routes(routes!(area_coverage::list_area_coverage))
        .routes(routes!(stac::catalog::get_catalog))
        .route("/stac/", axum::routing::get(stac::catalog::get_catalog))
        .routes(routes!(stac::catalog::get_conformance))
        .routes(routes!(stac::catalog::list_collections))
        .routes(routes!(stac::catalog::get_collection))
        .routes(routes!(stac::search::list_items))
        .routes(routes!(stac::search::get_item))
        .routes(routes!(stac::search::search_by_get, stac::search::search_by_post))
        .routes(routes!(metrics::get_metrics))
        .routes(routes!(openapi::get_document))
}

/// Also returns the task that must run while the router serves.
fn build_router(
    node: NodeHandle,
    config: &Config,
    certificate_expires_at: Option<jiff::Timestamp>,
) -> (Router, BoxFuture<'static, ()>) {
    let (answered_queries, query_receiver) = tokio::sync::mpsc::channel(entries::MAX_QUEUED_QUERY_COUNT);
    let context = Arc::new(Context {
        node,
        max_payload_bytes: config.max_payload_bytes,
        uses_tls: config.api.tls.is_some(),
        certificate_expires_at,
        config_warnings: config.warnings.clone(),
        limits: concurrency::Limits::default(),
        query_threads: query_threads::QueryThreads::default(),
        cursor_history: Default::default(),
        watched_grounds: Default::default(),
        tokens: tokens::Tokens::new(config),
        download_buffers: download::DownloadBuffers::default(),
        request_durations: metrics::create_request_durations(),
        replication_lag: fleet_metrics::ReplicationLag::load(&config.data_directory).into(),
        report_ages: Default::default(),
        answered_queries,
        unreported_passes: Default::default(),
        fleet_log: entries::load_log(&config.data_directory).into(),
    });
    let task = Box::pin(entries::run_task(context.clone(), query_receiver, config.data_directory.clone()));
    let router = Router::from(collect_routes())
        .fallback(async |uri: Uri| {
            ApiError::new(StatusCode::NOT_FOUND, format!("path {:.200} is not in /openapi.json", uri.path()))
        })
        .method_not_allowed_fallback(async |method: Method| {
            ApiError::new(StatusCode::METHOD_NOT_ALLOWED, format!("method {method} is not allowed on this path"))
        })
        .layer(map_request(encoding::decode_body))
        .layer(map_request(preconditions::refuse_conditional_write))
        .layer(from_fn_with_state(context.clone(), auth::authorize_request))
        .layer(from_fn_with_state(context.clone(), metrics::record_request))
        .layer(map_request(body::guard_body))
        .merge(health::build_health_router())
        .with_state(context)
        .merge(dashboard::build_file_router());
    (router, task)
}
