//! Where an archive is, and how to reach it.

use std::env;
use std::fmt;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use object_store::aws::{AmazonS3Builder, Checksum};
use object_store::list::PaginatedListStore;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{BackoffConfig, ClientOptions, ObjectStore, RetryConfig};
use reqwest::Url;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A firewall or proxy can drop idle connections silently, and more of them than a request has retries.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// The callers repeat whole steps, so retries here only need to hide a short failure.
const RETRY_COUNT: usize = 3;
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);

type Backend = (Arc<dyn ObjectStore>, Option<Arc<dyn PaginatedListStore>>);

/// It has no `Debug`, so that it cannot reach a log.
#[derive(Clone)]
pub struct Credentials {
    pub access_key_id: String,
    pub secret_access_key: String,
    pub session_token: Option<String>,
}

#[derive(Clone)]
pub enum Location {
    /// An absolute path.
    Directory(PathBuf),
    S3 {
        bucket: String,
        /// `None` for Amazon's own.
        endpoint: Option<Url>,
        region: String,
        credentials: Credentials,
    },
}

fn read_variable(name: &str) -> Option<String> {
    env::var(name).ok().map(|value| value.trim().to_owned()).filter(|value| !value.is_empty())
}

fn read_credentials() -> Result<Credentials> {
    let read_required =
        |name| read_variable(name).with_context(|| format!("an s3:// location needs the environment variable {name}"));
    let credentials = Credentials {
        access_key_id: read_required("AWS_ACCESS_KEY_ID")?,
        secret_access_key: read_required("AWS_SECRET_ACCESS_KEY")?,
        session_token: read_variable("AWS_SESSION_TOKEN"),
    };
    let is_printable = credentials.iter_secrets().all(|secret| secret.bytes().all(|byte| byte.is_ascii_graphic()));
    ensure!(is_printable, "an AWS_* credential contains a space or a character outside ASCII");
    Ok(credentials)
}

impl Credentials {
    fn iter_secrets(&self) -> impl Iterator<Item = &String> {
        [&self.access_key_id, &self.secret_access_key].into_iter().chain(&self.session_token)
    }
}

fn parse_endpoint(text: &str) -> Result<Url> {
    // The text is not repeated, because it may contain a password.
    let url = Url::parse(text).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
    let url = url.context("the endpoint is not an http:// or https:// URL")?;
    let is_plain = url.username().is_empty() && url.password().is_none() && url.query().is_none();
    ensure!(is_plain, "the endpoint has a user, a password or a query; credentials go in the environment");
    Ok(url)
}

/// Returns an absolute path without `..`. It keeps the symbolic links after the last `..`, so that the result does not
/// depend on what is mounted.
fn normalize_path(path: &Path) -> Result<PathBuf> {
    let mut normalized = PathBuf::new();
    for component in std::path::absolute(path)?.components() {
        if component == Component::ParentDir {
            normalized = normalized.canonicalize().unwrap_or(normalized);
            normalized.pop();
        } else {
            normalized.push(component);
        }
    }
    Ok(normalized)
}

impl Location {
    /// Parses `s3://BUCKET`, or a directory relative to `base_directory`. Credentials come only from the variables
    /// `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY` and `AWS_SESSION_TOKEN`: no metadata service is ever asked.
    /// `endpoint` and `region` default to `AWS_ENDPOINT_URL` and `AWS_REGION`.
    pub fn parse(text: &str, base_directory: &Path, endpoint: Option<&str>, region: Option<&str>) -> Result<Self> {
        let Some((scheme, rest)) = text.split_once("://") else {
            ensure!(!text.is_empty(), "the location is empty");
            ensure!(endpoint.is_none() && region.is_none(), "an endpoint or a region needs an s3:// location");
            return Ok(Self::Directory(normalize_path(&base_directory.join(text))?));
        };
        ensure!(
            scheme.eq_ignore_ascii_case("s3"),
            "scheme {scheme:?} is not supported; use s3://BUCKET or a directory"
        );
        let bucket = rest.trim_end_matches('/');
        ensure!(!bucket.contains(['@', ':']), "the location has a user or a port; use s3://BUCKET, and an endpoint");
        if let Some((_, prefix)) = bucket.split_once('/') {
            bail!("the location has the prefix {prefix:?}; a station needs a whole bucket of its own");
        }
        let is_valid = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
        ensure!(!bucket.is_empty() && bucket.bytes().all(is_valid), "bucket {bucket:?} is not a valid name");
        let endpoint = endpoint.map(str::to_owned).or_else(|| read_variable("AWS_ENDPOINT_URL"));
        let region = region.map(str::to_owned).or_else(|| read_variable("AWS_REGION")).unwrap_or("us-east-1".into());
        ensure!(!region.is_empty() && region.bytes().all(is_valid), "region {region:?} is not a valid name");
        let endpoint = endpoint.as_deref().map(parse_endpoint).transpose()?;
        Ok(Self::S3 { bucket: bucket.into(), endpoint, region, credentials: read_credentials()? })
    }

    /// Makes no request. Also returns the listing of a bucket; a directory has its own.
    pub(crate) fn build_object_store(&self) -> Result<Backend> {
        match self {
            Self::Directory(path) => {
                let prefix = object_store::path::Path::from_absolute_path(path)?;
                Ok((Arc::new(PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix)), None))
            }
            Self::S3 { bucket, endpoint, region, credentials } => {
                #[allow(deprecated, reason = "the project uses ring, which lacks post-quantum key exchange")]
                let _ = rustls::crypto::ring::default_provider().install_default();
                let is_plain_http = endpoint.as_ref().is_some_and(|url| url.scheme() == "http");
                // `Bucket` sets each request's timeout by its size.
                let options = ClientOptions::new()
                    .with_timeout_disabled()
                    .with_connect_timeout(CONNECT_TIMEOUT)
                    .with_pool_idle_timeout(IDLE_CONNECTION_TIMEOUT);
                let retry = RetryConfig {
                    backoff: BackoffConfig::default(),
                    max_retries: RETRY_COUNT,
                    retry_timeout: RETRY_TIMEOUT,
                };
                let mut builder = AmazonS3Builder::new()
                    .with_bucket_name(bucket)
                    .with_region(region)
                    .with_access_key_id(&credentials.access_key_id)
                    .with_secret_access_key(&credentials.secret_access_key)
                    .with_client_options(options.with_allow_http(is_plain_http))
                    .with_retry(retry)
                    // A bucket with Object Lock refuses a write without a checksum.
                    .with_checksum_algorithm(Checksum::SHA256);
                if let Some(url) = endpoint {
                    builder = builder.with_endpoint(url.as_str().trim_end_matches('/'));
                }
                if let Some(token) = &credentials.session_token {
                    builder = builder.with_token(token);
                }
                let bucket = Arc::new(builder.build()?);
                Ok((bucket.clone(), Some(bucket)))
            }
        }
    }

    /// Returns `text` without credentials. A server's error may quote the key's id.
    pub fn redact_text(&self, text: String) -> String {
        match self {
            Self::Directory(_) => text,
            Self::S3 { credentials, .. } => {
                credentials.iter_secrets().fold(text, |text, secret| text.replace(secret, "***"))
            }
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Directory(path) => write!(formatter, "{}", path.display()),
            Self::S3 { bucket, endpoint: None, .. } => write!(formatter, "s3://{bucket}"),
            Self::S3 { bucket, endpoint: Some(url), .. } => write!(formatter, "s3://{bucket} at {url}"),
        }
    }
}
