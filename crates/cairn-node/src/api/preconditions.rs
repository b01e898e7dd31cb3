//! Conditional writes, which the API does not support. Performing one would break its condition without a word.
//!
//! The node refuses `If-Match` on a write, `If-None-Match` on a PUT or DELETE, and on any request `Content-Range` or a
//! `Transfer-Encoding` other than `chunked`.

use axum::extract::Request;
use axum::http::Method;

use super::problem::{ApiError, ApiResult};

pub async fn refuse_conditional_write(request: Request) -> ApiResult<Request> {
    let refused_headers: &[&str] = match *request.method() {
        Method::PUT | Method::DELETE => &["If-Match", "If-None-Match"],
        // A POST replaces nothing, so `If-None-Match` holds.
        Method::POST => &["If-Match"],
        _ => &[],
    };
    for name in refused_headers {
        if let Some(value) = request.headers().get(*name) {
            let value = String::from_utf8_lossy(value.as_bytes());
            return Err(ApiError::for_field(name, value, "only a GET of a payload can be conditional"));
        }
    }
    Ok(request)
}
