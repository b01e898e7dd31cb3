//! Every failure as RFC 9457 problem details.

use std::fmt::Display;

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::response::{AppendHeaders, IntoResponse, Response};
use cairn_client::Problem;
use cairn_core::driver::RequestError;
use cairn_model::observation::FieldError;
use cairn_store::StoreError;

use crate::NodeError;

pub type ApiResult<T> = Result<T, ApiError>;

pub struct ApiError {
    status: StatusCode,
    detail: String,
    field: Option<String>,
    value: Option<String>,
}

impl ApiError {
    pub fn new(status: StatusCode, detail: impl Display) -> Self {
        Self { status, detail: truncate_text(detail, 1000), field: None, value: None }
    }

    /// Returns status 400 with the detail `field value: reason`.
    pub fn for_field(field: &str, value: impl Display, reason: impl Display) -> Self {
        let value = truncate_text(value, 200);
        Self::new(StatusCode::BAD_REQUEST, format!("{field} {value:?}: {reason}")).with_field(field, Some(value))
    }

    pub fn with_field(self, field: &str, value: Option<String>) -> Self {
        Self { field: Some(truncate_text(field, 200)), value, ..self }
    }
}

impl Display for ApiError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.detail.fmt(formatter)
    }
}

fn truncate_text(text: impl Display, character_count: usize) -> String {
    text.to_string().chars().take(character_count).collect()
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let Self { status, detail, field, value } = self;
        if status == StatusCode::INTERNAL_SERVER_ERROR {
            tracing::error!(detail, "an API request failed");
        }
        let extra_header = match status {
            StatusCode::UNAUTHORIZED => Some((WWW_AUTHENTICATE, "Bearer")),
            StatusCode::SERVICE_UNAVAILABLE => Some((RETRY_AFTER, "5")),
            StatusCode::TOO_MANY_REQUESTS => Some((RETRY_AFTER, "1")),
            _ => None,
        };
        let problem = Json(Problem { field, value, ..Problem::new(status, detail) });
        (status, [(CONTENT_TYPE, "application/problem+json")], AppendHeaders(extra_header), problem).into_response()
    }
}

impl From<FieldError> for ApiError {
    fn from(error: FieldError) -> Self {
        Self::new(StatusCode::BAD_REQUEST, &error).with_field(error.field, Some(error.value))
    }
}

impl From<StoreError> for ApiError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::InvalidField(error) => error.into(),
            StoreError::ArchiveUnavailable(_) => Self::new(StatusCode::SERVICE_UNAVAILABLE, error),
            StoreError::LengthMismatch { .. } | StoreError::InvalidChunk { .. } | StoreError::AliasConflict(_) => {
                Self::new(StatusCode::BAD_REQUEST, error)
            }
            // A corrupt copy has been quarantined, so this node no longer holds it either.
            StoreError::NotHeld(_) | StoreError::Corrupt(_) => Self::new(StatusCode::NOT_FOUND, error),
            error if error.is_storage_full() => Self::new(StatusCode::INSUFFICIENT_STORAGE, error),
            error => Self::new(StatusCode::INTERNAL_SERVER_ERROR, error),
        }
    }
}

impl From<NodeError> for ApiError {
    fn from(error: NodeError) -> Self {
        let status = match error {
            NodeError::Store(error) => return error.into(),
            NodeError::Body(_) | NodeError::Refused(RequestError::InvalidOperatorRecord(_)) => StatusCode::BAD_REQUEST,
            NodeError::Refused(RequestError::UnknownIntent(_)) => StatusCode::NOT_FOUND,
            NodeError::Refused(RequestError::TooManyIntents | RequestError::NotRobot) => StatusCode::CONFLICT,
            NodeError::Preempted => StatusCode::TOO_MANY_REQUESTS,
            NodeError::Stopping | NodeError::Refused(RequestError::SyncFailed) => StatusCode::SERVICE_UNAVAILABLE,
            NodeError::Refused(RequestError::StorageFull { .. }) => StatusCode::INSUFFICIENT_STORAGE,
        };
        Self::new(status, error)
    }
}
