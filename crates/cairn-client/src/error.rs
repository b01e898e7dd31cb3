//! Failures of a request.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// RFC 9457 problem details: the body of every error response.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// Always `about:blank`: `status` identifies the type of problem.
    pub r#type: String,
    pub title: String,
    pub status: u16,
    pub detail: String,
    /// The parameter or member that was refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
    /// Its value, cut to 200 characters.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub value: Option<String>,
}

impl Problem {
    pub fn new(status: reqwest::StatusCode, detail: String) -> Self {
        let title = status.canonical_reason().unwrap_or("Error").to_owned();
        Self { r#type: "about:blank".into(), title, status: status.as_u16(), detail, field: None, value: None }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("url {0:?} is not an http:// or https:// address, such as http://127.0.0.1:7700")]
    InvalidUrl(String),
    #[error("name {0:?} is not valid for an intent, because a URL cannot have it as a path segment")]
    InvalidName(String),
    /// The node answered with an error status.
    #[error("{} (HTTP {} {})", .0.detail, .0.status, .0.title)]
    Api(Box<Problem>),
    /// No complete response arrived, so the outcome of a write is unknown. Repeating the request is safe.
    #[error(transparent)]
    Transport(#[from] reqwest::Error),
    /// As [`Self::Transport`], after no progress for [`crate::ClientOptions::timeout`].
    #[error("the request made no progress for {0:?}")]
    Timeout(std::time::Duration),
    #[error("the response is not that of a Cairn node")]
    InvalidResponse(#[from] serde_json::Error),
    #[error("the payload of observation {id} has hash {actual}, expected payload_hash {expected}")]
    PayloadMismatch { id: String, expected: String, actual: String },
}

impl Error {
    /// Returns the HTTP status, if the node answered with an error.
    pub fn get_status(&self) -> Option<u16> {
        match self {
            Self::Api(problem) => Some(problem.status),
            _ => None,
        }
    }

    /// A full node (507) is not transient: space returns only after passes.
    pub(crate) fn is_transient(&self) -> bool {
        matches!(self, Self::Transport(error) if !error.is_builder())
            || matches!(self, Self::Timeout(_))
            || matches!(self.get_status(), Some(429 | 502..=504))
    }
}
