//! Endpoints for supervisors and load balancers. They need no token, so they reveal nothing but their verdict.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use tokio::time::timeout;

use super::{Api, Context};

/// Longer than the slowest step of a busy station's state machine.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

type Verdict = (StatusCode, &'static str);

pub fn build_health_router() -> Router<Arc<Context>> {
    Router::new().route("/healthz", get(check_liveness)).route("/readyz", get(check_readiness))
}

async fn check_liveness(api: Api) -> Verdict {
    match timeout(RESPONSE_TIMEOUT, api.node.inspect_node(|_| ())).await {
        Ok(Ok(())) => (StatusCode::OK, "ok\n"),
        _ => (StatusCode::SERVICE_UNAVAILABLE, "the state machine does not respond\n"),
    }
}

async fn check_readiness(api: Api) -> Verdict {
    if api.node.get_snapshot().is_catching_up {
        return (StatusCode::SERVICE_UNAVAILABLE, "catching up\n");
    }
    check_liveness(api).await
}
