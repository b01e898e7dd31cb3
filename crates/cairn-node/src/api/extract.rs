//! Extractors whose rejections are problem details that name the field and its value.

use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use percent_encoding::percent_decode_str;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

use super::body::BodyLimit;
use super::problem::{ApiError, ApiResult};

/// Common parsers stop at 128 levels, and a response embeds what a client has stored some levels down.
const MAX_STORED_DEPTH: usize = 112;

fn measure_depth(value: &Value) -> usize {
    match value {
        Value::Array(values) => 1 + values.iter().map(measure_depth).max().unwrap_or(0),
        Value::Object(members) => 1 + members.values().map(measure_depth).max().unwrap_or(0),
        _ => 0,
    }
}

/// Refuses a value for later responses that would make them too deep for their clients.
pub fn check_depth(field: &str, value: &Value) -> ApiResult<()> {
    match measure_depth(value) {
        ..=MAX_STORED_DEPTH => Ok(()),
        depth => Err(ApiError::for_field(
            field,
            value,
            format!("it has {depth} levels, above the limit of {MAX_STORED_DEPTH}"),
        )),
    }
}

/// A JSON object of at most `MAX_BYTES`, whatever its `Content-Type`.
pub struct JsonBody<T, const MAX_BYTES: u32 = { 2 << 20 }>(pub T);

impl<S: Sync, T: DeserializeOwned, const MAX_BYTES: u32> FromRequest<S> for JsonBody<T, MAX_BYTES> {
    type Rejection = ApiError;

    async fn from_request(request: Request, _: &S) -> ApiResult<Self> {
        let bytes = BodyLimit { name: "the JSON body limit", max_bytes: MAX_BYTES }.read_bytes(request).await?;
        let object: Map<String, Value> = serde_json::from_slice(&bytes).map_err(|error| {
            ApiError::new(StatusCode::BAD_REQUEST, format!("the body is not a JSON object: {error}"))
        })?;
        let find_value =
            |field: &str| object.get(field).map(|value| value.as_str().map_or(value.to_string(), Into::into));
        serde_path_to_error::deserialize(&object).map(Self).map_err(|error| describe_error(&error, find_value))
    }
}

/// The query string. A parameter with an empty value counts as absent.
pub struct Parameters<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Parameters<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> ApiResult<Self> {
        let pairs = parts.uri.query().unwrap_or_default().split('&');
        // The parser below would replace such bytes by U+FFFD.
        if let Some(pair) = pairs.clone().find(|pair| percent_decode_str(pair).decode_utf8().is_err()) {
            let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
            return Err(ApiError::for_field(name, value, "it is not percent-encoded UTF-8"));
        }
        let text = pairs.filter(|pair| !matches!(pair.split_once('='), Some((_, "")))).collect::<Vec<_>>().join("&");
        let mut pairs = form_urlencoded::parse(text.as_bytes());
        serde_path_to_error::deserialize(serde_urlencoded::Deserializer::new(pairs)).map(Self).map_err(|error| {
            describe_error(&error, |field| pairs.find(|(name, _)| name == field).map(|(_, value)| value.into()))
        })
    }
}

/// The route's one path parameter, or a tuple of several.
pub struct Segment<T = String>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Segment<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(|rejection| ApiError::new(rejection.status(), rejection.body_text()))
    }
}

fn describe_error(
    error: &serde_path_to_error::Error<impl std::fmt::Display>,
    find_value: impl FnOnce(&str) -> Option<String>,
) -> ApiError {
    let reason = error.inner().to_string();
    // serde reports a missing or repeated field at the root, with its name in backticks.
    match (error.path().iter().next().map(ToString::to_string), reason.split('`').nth(1)) {
        (Some(field), _) => ApiError::for_field(&field, find_value(&field).unwrap_or_default(), reason),
        (None, Some(field)) => ApiError::new(StatusCode::BAD_REQUEST, &reason).with_field(field, None),
        (None, None) => ApiError::new(StatusCode::BAD_REQUEST, reason),
    }
}
