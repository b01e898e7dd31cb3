//! How a subcommand reaches a running node.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use cairn_client::{Client, ClientOptions};
use cairn_node::config::{ApiConfig, Config, DEFAULT_API_ADDRESS, Scope};
use cairn_node::fleet::CONFIG_FILE;

/// Outlasts the two seconds after which `deploy/cairn.service` restarts a node.
const INTERACTIVE_RETRY_TIMEOUT: Duration = Duration::from_secs(4);
/// For the commands that a robot's programs run unattended.
pub const ROBOT_RETRY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Connection {
    /// The node's API address
    #[arg(long, global = true, env = "CAIRN_URL", default_value_t = format!("http://{DEFAULT_API_ADDRESS}"))]
    url: String,
    /// A bearer token from the node's node.toml
    #[arg(long, global = true, env = "CAIRN_TOKEN", hide_env_values = true)]
    token: Option<String>,
    /// Take the address and token from this node.toml or bundle directory, in place of --url and --token
    #[arg(long, global = true, value_name = "PATH")]
    config: Option<PathBuf>,
    /// PEM certificates to trust for an https address, in place of the system's
    #[arg(long, global = true, env = "CAIRN_CA_CERTIFICATE", value_name = "FILE")]
    ca_certificate: Option<PathBuf>,
}

impl Connection {
    /// Runs `send_requests` to completion on a new runtime. With --config, the client gets a token that grants `scope`.
    pub fn run_requests<T>(&self, scope: Scope, send_requests: impl AsyncFnOnce(&Client) -> Result<T>) -> Result<T> {
        // A capture loop must not lose a put, but a person wants to hear soon that the node is down.
        let retry_timeout = if scope == Scope::Write { ROBOT_RETRY_TIMEOUT } else { INTERACTIVE_RETRY_TIMEOUT };
        self.run_with_retry_timeout(scope, retry_timeout, send_requests)
    }

    /// As [`Self::run_requests`], with another `retry_timeout` than that of `scope`.
    pub fn run_with_retry_timeout<T>(
        &self,
        scope: Scope,
        retry_timeout: Duration,
        send_requests: impl AsyncFnOnce(&Client) -> Result<T>,
    ) -> Result<T> {
        let client = self.build_client(scope, retry_timeout)?;
        tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()?
            .block_on(send_requests(&client))
    }

    pub fn has_credentials(&self) -> bool {
        self.token.is_some() || self.config.is_some()
    }

    fn build_client(&self, scope: Scope, retry_timeout: Duration) -> Result<Client> {
        let root_certificates_pem = self.ca_certificate.as_deref().map(read_file).transpose()?;
        let options =
            ClientOptions { retry_count: u32::MAX, retry_timeout, root_certificates_pem, ..ClientOptions::default() };
        let Some(path) = &self.config else {
            let token = self.token.as_deref().context("no token: pass --token or --config, or set CAIRN_TOKEN")?;
            return Ok(Client::with_options(&self.url, token.trim(), options)?);
        };
        let path = if path.is_dir() { path.join(CONFIG_FILE) } else { path.clone() };
        let api = Config::load(&path)?.api;
        let token = api.find_token(scope).with_context(|| format!("{} has no {scope:?} token", path.display()))?;
        Ok(Client::with_options(&format_local_url(&api), token, options)?)
    }
}

fn format_local_url(api: &ApiConfig) -> String {
    let mut address = api.listen;
    match address.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
        _ => {}
    }
    format!("{}://{address}", if api.tls.is_some() { "https" } else { "http" })
}

pub fn read_file(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}
