//! One method per endpoint.

use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use reqwest::header::{CACHE_CONTROL, CONTENT_TYPE};
use reqwest::{Certificate, Method, RequestBuilder, StatusCode, Url};
use serde::de::DeserializeOwned;

use crate::transport::Transport;
use crate::*;

#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// How often to repeat a request after a transport error or status 429 or 502 to 504; 0 turns retries off.
    /// Every request of the API is idempotent.
    pub retry_count: u32,
    /// No retry starts later than this after the first failure. Each waits for as long as `Retry-After` asks.
    pub retry_timeout: Duration,
    /// The longest time in which no part of a request leaves, and no part of its response arrives. Socket buffers hide
    /// the progress of an upload, and a node verifies a payload before it sends it. So while the node answers other
    /// requests, either transfer gets one more for each 256 KiB, up to 32.
    pub timeout: Duration,
    /// PEM certificates to trust for an `https` URL, in place of the system's.
    pub root_certificates_pem: Option<Vec<u8>>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            retry_count: 10,
            retry_timeout: Duration::from_secs(30),
            timeout: Duration::from_secs(60),
            root_certificates_pem: None,
        }
    }
}

/// A client of one node. Clones share a connection pool.
#[derive(Clone)]
pub struct Client {
    transport: Transport,
    base_url: Url,
    token: String,
}

/// Refuses the names that a URL drops from its path, so that the request would go to another resource.
fn check_name(name: &str) -> Result<&str, Error> {
    if matches!(name, "" | "." | "..") { Err(Error::InvalidName(name.into())) } else { Ok(name) }
}

impl Client {
    pub fn new(url: &str, token: &str) -> Result<Self, Error> {
        Self::with_options(url, token, ClientOptions::default())
    }

    pub fn with_options(url: &str, token: &str, options: ClientOptions) -> Result<Self, Error> {
        let base_url = Url::parse(url).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        let base_url = base_url.ok_or_else(|| Error::InvalidUrl(url.to_owned()))?;
        // This fails only if the program has already chosen a provider, which is then used.
        #[allow(deprecated, reason = "the project uses ring, which lacks post-quantum key exchange")]
        rustls::crypto::ring::default_provider().install_default().ok();
        let mut builder = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none());
        // By default, the kernel would end an upload to a stalled node after 30 s, whatever `options.timeout` is.
        #[cfg(target_os = "linux")]
        {
            builder = builder.tcp_user_timeout(None);
        }
        // Plain HTTP must not depend on, or spend time loading, the system's certificate store.
        if base_url.scheme() == "http" || options.root_certificates_pem.is_some() {
            let pem = options.root_certificates_pem.unwrap_or_default();
            // The PEM parser would skip a section that follows a byte order mark.
            let pem = String::from_utf8_lossy(&pem).replace('\u{feff}', "");
            builder = builder.tls_certs_only(Certificate::from_pem_bundle(pem.as_bytes())?);
        }
        let host = base_url.host_str().unwrap_or_default().trim_matches(['[', ']']);
        if host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback()) {
            builder = builder.no_proxy();
        }
        let ClientOptions { retry_count, retry_timeout, timeout, .. } = options;
        let transport = Transport { http: builder.build()?, retry_count, retry_timeout, timeout };
        Ok(Self { transport, base_url, token: token.to_owned() })
    }

    /// Returns once the observation is durable on the node. A full node answers with status 507.
    pub async fn put_observation(
        &self,
        parameters: &PutParameters,
        media_type: &str,
        payload: impl Into<Bytes>,
    ) -> Result<PutResponse, Error> {
        let request = self.build_request(Method::POST, &["observations"]).query(parameters);
        let request = request.header(CONTENT_TYPE, media_type).build()?;
        let (status, body) = self.transport.send_request(request, Some(payload.into())).await?;
        Ok(PutResponse { is_new: status == StatusCode::CREATED, ..serde_json::from_slice(&body)? })
    }

    /// Status 404 means that this node does not hold the observation, not that it does not exist.
    pub async fn get_observation(&self, id: &str) -> Result<Observation, Error> {
        self.get_json(&["observations", id]).await
    }

    /// Returns the payload after verifying it against `header.payload_hash`.
    pub async fn get_payload(&self, header: &Header) -> Result<Bytes, Error> {
        self.download_payload(self.build_payload_request(header), header).await
    }

    /// As [`Self::get_payload`], but the node verifies its disk's copy, and not only that in its page cache.
    pub async fn get_uncached_payload(&self, header: &Header) -> Result<Bytes, Error> {
        self.download_payload(self.build_payload_request(header).header(CACHE_CONTROL, "no-cache"), header).await
    }

    fn build_payload_request(&self, header: &Header) -> RequestBuilder {
        self.build_request(Method::GET, &["observations", &header.id, "payload"])
    }

    async fn download_payload(&self, request: RequestBuilder, header: &Header) -> Result<Bytes, Error> {
        let size_bytes = header.size_bytes.try_into().unwrap_or(usize::MAX);
        let (_, payload) = self.transport.send_transfer(request.build()?, None, size_bytes).await?;
        let actual = blake3::hash(&payload).to_string();
        if actual != header.payload_hash {
            return Err(Error::PayloadMismatch {
                id: header.id.clone(),
                expected: header.payload_hash.clone(),
                actual,
            });
        }
        Ok(payload)
    }

    pub async fn get_explanation(&self, id: &str) -> Result<Explanation, Error> {
        self.get_json(&["observations", id, "explanation"]).await
    }

    pub async fn list_observations(&self, parameters: &ListParameters) -> Result<Page, Error> {
        self.fetch_json(self.build_request(Method::GET, &["observations"]).query(parameters)).await
    }

    pub async fn query_area(&self, query: &QueryRequest) -> Result<Answer, Error> {
        self.fetch_json(self.build_request(Method::POST, &["query"]).json(query)).await
    }

    /// Returns as soon as something has arrived after `request.cursor`, and with empty lists after `request.timeout_s`,
    /// which must be below [`ClientOptions::timeout`]. Pass the result's `cursor` to the next call.
    pub async fn watch_area(&self, request: &WatchRequest) -> Result<Arrivals, Error> {
        let send_watch = async |request: &WatchRequest| -> Result<Arrivals, Error> {
            self.fetch_json(self.build_request(Method::POST, &["watch"]).json(request)).await
        };
        // A retry without a cursor would start later, and skip the changes in between. The node refuses other timeouts.
        let may_wait = request.timeout_s.is_none_or(|timeout_s| timeout_s > 0.0 && timeout_s <= MAX_WATCH_TIMEOUT_S);
        if request.cursor.is_some() || !may_wait {
            return send_watch(request).await;
        }
        let start = send_watch(&WatchRequest { timeout_s: Some(0.0), ..request.clone() }).await?;
        if start.has_changes() {
            return Ok(start);
        }
        send_watch(&WatchRequest { cursor: Some(start.cursor), ..request.clone() }).await
    }

    pub async fn list_areas(&self) -> Result<AreaCollection, Error> {
        self.get_json(&["areas"]).await
    }

    /// Creates or replaces the intent `name`, and returns it once it is durable.
    pub async fn put_intent(&self, name: &str, intent: &Intent) -> Result<Intent, Error> {
        self.fetch_json(self.build_request(Method::PUT, &["intents", check_name(name)?]).json(intent)).await
    }

    pub async fn get_intent(&self, name: &str) -> Result<Intent, Error> {
        self.get_json(&["intents", check_name(name)?]).await
    }

    /// Tells a robot how much of the intent's ground is on board, and what its next passes are expected to add.
    pub async fn get_intent_progress(&self, name: &str) -> Result<IntentProgress, Error> {
        self.get_json(&["intents", check_name(name)?, "progress"]).await
    }

    pub async fn list_intents(&self) -> Result<IntentList, Error> {
        self.get_json(&["intents"]).await
    }

    /// Returns false if the intent did not exist, which includes a retry after a lost response.
    pub async fn delete_intent(&self, name: &str) -> Result<bool, Error> {
        match self.send_request(self.build_request(Method::DELETE, &["intents", check_name(name)?])).await {
            Err(error) if error.get_status() == Some(404) => Ok(false),
            result => result.map(|_| true),
        }
    }

    pub async fn put_position(&self, position: Position) -> Result<(), Error> {
        self.send_request(self.build_request(Method::PUT, &["position"]).json(&position)).await.map(drop)
    }

    pub async fn get_download_budget(&self) -> Result<DownloadBudget, Error> {
        self.get_json(&["download-budget"]).await
    }

    /// Replaces the limit of the robot's configuration, and returns once that is durable. `None` means no limit.
    pub async fn put_download_budget(&self, bytes_per_day: Option<u64>) -> Result<DownloadBudget, Error> {
        let limit = DownloadLimit { bytes_per_day };
        self.fetch_json(self.build_request(Method::PUT, &["download-budget"]).json(&limit)).await
    }

    /// Returns to the limit of the robot's configuration.
    pub async fn delete_download_budget(&self) -> Result<DownloadBudget, Error> {
        self.fetch_json(self.build_request(Method::DELETE, &["download-budget"])).await
    }

    pub async fn get_status(&self) -> Result<Status, Error> {
        self.get_json(&["status"]).await
    }

    /// Returns the node's metrics in the OpenMetrics text format.
    pub async fn get_metrics(&self) -> Result<Bytes, Error> {
        let mut url = self.base_url.clone();
        url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().push("metrics");
        Ok(self.send_request(self.transport.http.get(url).bearer_auth(&self.token)).await?.1)
    }

    pub async fn get_fleet(&self) -> Result<Fleet, Error> {
        self.get_json(&["fleet"]).await
    }

    /// Returns the robots' entries with their recall. Only a station has them.
    pub async fn list_entries(&self, parameters: &EntryParameters) -> Result<EntryList, Error> {
        self.fetch_json(self.build_request(Method::GET, &["entries"]).query(parameters)).await
    }

    /// Returns the planned and real bytes of the robots' passes. Only a station has them.
    pub async fn list_passes(&self, parameters: &PassParameters) -> Result<PassList, Error> {
        self.fetch_json(self.build_request(Method::GET, &["passes"]).query(parameters)).await
    }

    /// Returns the signed operator records that the node applies. Needs the `admin` scope.
    pub async fn list_records(&self) -> Result<OperatorRecords, Error> {
        self.get_json(&["admin", "records"]).await
    }

    /// Hands signed operator records to the node, which spreads them over its links. Needs the `admin` scope.
    pub async fn publish_records(&self, records: impl IntoIterator<Item: AsRef<[u8]>>) -> Result<(), Error> {
        let body = OperatorRecords { records: records.into_iter().map(hex::encode).collect() };
        self.send_request(self.build_request(Method::POST, &["admin", "records"]).json(&body)).await.map(drop)
    }

    /// Hands a station one signed observation: the frame of its whole payload, then the payload. Returns false if the
    /// station already held it. Needs the scope `admin`.
    pub async fn import_observation(&self, frame_and_payload: impl Into<Bytes>) -> Result<bool, Error> {
        let request = self.build_request(Method::POST, &["admin", "observations"]).build()?;
        Ok(self.transport.send_request(request, Some(frame_and_payload.into())).await?.0 == StatusCode::CREATED)
    }

    /// Confirms that a station's directory is its archive, so that it may free local copies. Needs the scope `admin`.
    pub async fn confirm_archive(&self) -> Result<(), Error> {
        self.send_request(self.build_request(Method::POST, &["admin", "archive", "confirm"])).await.map(drop)
    }

    /// Makes a station verify all its packs; its status shows the progress. Needs the scope `admin`.
    pub async fn verify_archive(&self) -> Result<(), Error> {
        self.send_request(self.build_request(Method::POST, &["admin", "archive", "verify"])).await.map(drop)
    }

    /// Makes a station treat the packs that it cannot read as lost. Needs the scope `admin`.
    pub async fn declare_archive_lost(&self) -> Result<(), Error> {
        self.send_request(self.build_request(Method::POST, &["admin", "archive", "declare-lost"])).await.map(drop)
    }

    fn build_request(&self, method: Method, path_segments: &[&str]) -> RequestBuilder {
        let mut url = self.base_url.clone();
        url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().push("v1").extend(path_segments);
        self.transport.http.request(method, url).bearer_auth(&self.token)
    }

    async fn get_json<T: DeserializeOwned>(&self, path_segments: &[&str]) -> Result<T, Error> {
        self.fetch_json(self.build_request(Method::GET, path_segments)).await
    }

    async fn fetch_json<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T, Error> {
        Ok(serde_json::from_slice(&self.send_request(request).await?.1)?)
    }

    async fn send_request(&self, request: RequestBuilder) -> Result<(StatusCode, Bytes), Error> {
        self.transport.send_request(request.build()?, None).await
    }
}
