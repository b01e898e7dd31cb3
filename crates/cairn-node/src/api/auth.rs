//! The scope that each request needs, and the log of administrative requests.

use std::sync::Arc;

use axum::extract::Request;
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use super::Api;
use super::problem::{ApiError, ApiResult};
use super::tokens::Holder;
use crate::config::Scope;

fn get_bearer_secret(headers: &HeaderMap) -> Option<&str> {
    let (scheme, secret) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| secret.trim())
}

/// Covers every route, so that a new one cannot be left open.
pub async fn authorize_request(api: Api, request: Request, next: Next) -> ApiResult<Response> {
    let required = match request.uri().path() {
        path if path.starts_with("/v1/admin/") => Scope::Admin,
        "/v1/query" | "/v1/watch" | "/stac/search" => Scope::Read,
        _ if request.method().is_safe() => Scope::Read,
        _ => Scope::Write,
    };
    let holder = match get_bearer_secret(request.headers()) {
        Some(secret) => api.tokens.find_holder(secret).await?,
        None => None,
    };
    let Some(Holder { name, scope }) = holder else {
        let detail = "header Authorization must be \"Bearer TOKEN\", with one of this node's api.tokens";
        return Err(ApiError::new(StatusCode::UNAUTHORIZED, detail));
    };
    let mut entry = (required == Scope::Admin).then(|| LogEntry {
        token_name: name,
        method: request.method().clone(),
        path: format!("{:.200}", request.uri().path()),
        status: None,
    });
    let response = if scope >= required {
        next.run(request).await
    } else {
        let detail = format!("the token has scope {scope:?}, and this request needs {required:?}");
        ApiError::new(StatusCode::FORBIDDEN, detail.to_lowercase()).into_response()
    };
    if let Some(entry) = &mut entry {
        entry.status = Some(response.status());
    }
    Ok(response)
}

/// An administrative request. It is logged when dropped, because a request also takes effect if its client disconnects
/// before the response. Requests without a valid token are not logged, so that they cannot fill the disk.
struct LogEntry {
    token_name: Arc<str>,
    method: Method,
    path: String,
    status: Option<StatusCode>,
}

impl Drop for LogEntry {
    fn drop(&mut self) {
        let Self { token_name, method, path, status } = self;
        let status = status.map(|status| status.as_u16());
        tracing::info!(target: "admin", token = &**token_name, %method, path = path.as_str(), status, "administrative request");
    }
}
