//! The scheme and authority by which the client reached this node. STAC clients need absolute links.

use std::sync::Arc;

use axum::extract::FromRequestParts;
use axum::http::HeaderMap;
use axum::http::request::Parts;
use axum::http::uri::Authority;

use crate::api::Context;
use crate::api::problem::{ApiError, ApiResult};

/// Such as `https://north.example:7700`.
pub struct Origin(pub(super) String);

/// Returns the value that the proxy nearest to the client wrote.
fn find_first_value<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    Some(headers.get(name)?.to_str().ok()?.split(',').next()?.trim())
}

/// Returns `parameter` of the header `Forwarded` (RFC 7239), or else the header `X-Forwarded-<parameter>`.
fn find_forwarded<'a>(headers: &'a HeaderMap, parameter: &str) -> Option<&'a str> {
    let pairs = find_first_value(headers, "forwarded").unwrap_or_default().split(';');
    let mut pairs = pairs.filter_map(|pair| pair.trim().split_once('='));
    let value = pairs.find(|(name, _)| name.eq_ignore_ascii_case(parameter)).map(|(_, value)| value.trim_matches('"'));
    value.or_else(|| find_first_value(headers, &format!("x-forwarded-{parameter}")))
}

/// A reverse proxy's headers need no trust, because they change only the links in the response to their own request.
impl FromRequestParts<Arc<Context>> for Origin {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, context: &Arc<Context>) -> ApiResult<Self> {
        let headers = &parts.headers;
        let host = find_forwarded(headers, "host").or_else(|| find_first_value(headers, "host")).unwrap_or_default();
        let authority = Authority::try_from(host).map_err(|reason| ApiError::for_field("Host", host, reason))?;
        let uses_tls =
            find_forwarded(headers, "proto").map_or(context.uses_tls, |scheme| scheme.eq_ignore_ascii_case("https"));
        Ok(Self(format!("{}://{authority}", if uses_tls { "https" } else { "http" })))
    }
}
