//! Bearer tokens and their scopes.

use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use axum::middleware::Next;
use axum::response::Response;

use super::Api;
use super::problem::{ApiError, ApiResult};
use crate::config::{Scope, Token};

/// Holds hashes, because `blake3::Hash` compares in constant time and hides a secret's length.
pub struct Tokens(Vec<(blake3::Hash, Scope)>);

impl Tokens {
    pub fn new(tokens: &[Token]) -> Self {
        Self(tokens.iter().map(|token| (blake3::hash(token.secret.as_bytes()), token.scope)).collect())
    }

    fn find_scope(&self, request: &Request) -> Option<Scope> {
        let (scheme, secret) = request.headers().get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
        let hash = scheme.eq_ignore_ascii_case("bearer").then(|| blake3::hash(secret.trim().as_bytes()))?;
        self.0.iter().filter(|(expected, _)| *expected == hash).map(|(_, scope)| *scope).max()
    }
}

/// Covers every route, so that a new one cannot be left open.
pub async fn authorize_request(api: Api, request: Request, next: Next) -> ApiResult<Response> {
    let required = match request.uri().path() {
        path if path.starts_with("/v1/admin/") => Scope::Admin,
        "/v1/query" | "/v1/watch" | "/stac/search" => Scope::Read,
        _ if request.method().is_safe() => Scope::Read,
        _ => Scope::Write,
    };
    match api.tokens.find_scope(&request) {
        Some(scope) if scope >= required => Ok(next.run(request).await),
        Some(scope) => {
            let detail = format!("the token has scope {scope:?}, and this request needs {required:?}");
            Err(ApiError::new(StatusCode::FORBIDDEN, detail.to_lowercase()))
        }
        None => {
            let detail = "header Authorization must be \"Bearer TOKEN\", with one of this node's api.tokens";
            Err(ApiError::new(StatusCode::UNAUTHORIZED, detail))
        }
    }
}
