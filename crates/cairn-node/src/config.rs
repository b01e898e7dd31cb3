//! A node's own settings: the `node.toml` of its bundle. Fleet-wide settings are in the manifest.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail};
use cairn_core::config::{Policy, Tuning};
use cairn_model::observation::MAX_PAYLOAD_BYTES;
use serde::de::Unexpected;
use serde::{Deserialize, Serialize};
use toml::de::{DeTable, DeValue};

use crate::address::LinkAddress;
use crate::archive::ArchiveConfig;
use crate::emulation::EmulationConfig;
use crate::fleet::files::replace_file;

pub const DEFAULT_API_ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 7700);
pub const DEFAULT_MAX_PAYLOAD_BYTES: u32 = 64 << 20;
const MIN_STORAGE_BYTES: u64 = 1 << 16;
const MIN_TOKEN_LENGTH: usize = 16;
const MAX_TOKEN_NAME_BYTES: usize = 64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The name under which the bundle's certificate is enrolled.
    pub name: String,
    /// [`Config::load`] resolves this and the other paths against the file's directory.
    pub data_directory: PathBuf,
    /// Bounds payloads, partial transfers and the index together.
    pub storage_bytes: u64,
    /// The most wire bytes that a robot receives in a day, unless a client sets another limit.
    pub download_bytes_per_day: Option<u64>,
    /// Any time at which a day of that budget begins. The default is midnight UTC.
    pub download_day_starts_at: Option<jiff::Timestamp>,
    #[serde(default = "get_default_max_payload_bytes")]
    pub max_payload_bytes: u32,
    #[serde(default)]
    pub policy: Policy,
    #[serde(default)]
    pub log_format: LogFormat,
    /// Where to append the node's [`crate::event_log`].
    pub event_log: Option<PathBuf>,
    /// Makes the event log survive a power loss, at one sync per event. Only a cluster on several hosts needs that:
    /// see journal/multi-host-cluster.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_event_log_synced: bool,
    pub link: LinkConfig,
    pub api: ApiConfig,
    pub archive: Option<ArchiveConfig>,
    /// Omitted when default, so that an upgrade brings its own defaults.
    #[serde(default, skip_serializing_if = "is_default_tuning")]
    pub tuning: Tuning,
    /// Set only by a test cluster.
    pub emulation: Option<EmulationConfig>,
    /// The file that [`Config::load`] has read. The API reads its tokens again from there.
    #[serde(skip)]
    pub path: Option<PathBuf>,
    /// What [`Config::load`] has ignored in the file.
    #[serde(skip)]
    pub warnings: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkConfig {
    /// The UDP address of the QUIC endpoint. An unspecified IP address means both IPv4 and IPv6.
    pub listen: SocketAddr,
    /// Where a satellite sends the multicasts of its beam: a multicast or IPv4 broadcast address. Robots learn it on their
    /// links. By default each satellite has a group of its own.
    pub multicast_address: Option<SocketAddr>,
    #[serde(default, skip_serializing_if = "DiscoveryConfig::is_empty")]
    pub discovery: DiscoveryConfig,
    /// Limits the node to the times and rates of its published contacts. A robot whose provider forwards at all times otherwise sends
    /// several times its booked volume. It is off by default, because early, late and unplanned passes then go unused, and a wrong
    /// clock or plan costs a day. Turn it on where the provider bills by the byte. See journal/planned-contacts-only.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub planned_contacts_only: bool,
}

/// Where to look for peers that no plan announces. Robots that meet then exchange data, and a dock is used at its full
/// rate. It is off by default, because it transmits every 4 s, and only the operator knows which radio may do that. Turn
/// it on for a short-range radio or a dock's network. See journal/discovery.md.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DiscoveryConfig {
    /// Network interfaces, such as `wlan0`, on which to use link-local IPv6 multicast.
    pub interfaces: Vec<String>,
    /// Addresses of single nodes, or IPv4 broadcast addresses.
    pub addresses: Vec<LinkAddress>,
}

impl DiscoveryConfig {
    pub fn is_empty(&self) -> bool {
        self.interfaces.is_empty() && self.addresses.is_empty()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiConfig {
    #[serde(default = "get_default_api_address")]
    pub listen: SocketAddr,
    pub tokens: Vec<Token>,
    /// Required unless `listen` is a loopback address.
    pub tls: Option<TlsFiles>,
}

/// PEM files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Token {
    /// Identifies the token's holder in the log. A new bundle has no names, because the first release refuses the key.
    pub name: Option<String>,
    pub secret: String,
    pub scope: Scope,
}

impl std::fmt::Debug for Token {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Token").field("name", &self.name).field("scope", &self.scope).finish_non_exhaustive()
    }
}

/// Each scope includes the lower ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    Read,
    Write,
    Admin,
}

impl ApiConfig {
    /// Returns the least privileged token that grants `scope`.
    pub fn find_token(&self, scope: Scope) -> Option<&str> {
        let token = self.tokens.iter().filter(|token| token.scope >= scope).min_by_key(|token| token.scope)?;
        Some(&token.secret)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{field} {problem}")]
pub struct InvalidField {
    /// A dotted TOML key.
    field: &'static str,
    problem: String,
}

impl Config {
    /// Returns the defaults, with a random token for each scope and an ephemeral link port.
    pub fn new(name: impl Into<String>, storage_bytes: u64) -> Self {
        let tokens = [Scope::Read, Scope::Write, Scope::Admin].map(|scope| Token {
            name: None,
            secret: hex::encode(rand::random::<[u8; 20]>()),
            scope,
        });
        Self {
            name: name.into(),
            data_directory: "data".into(),
            storage_bytes,
            download_bytes_per_day: None,
            download_day_starts_at: None,
            max_payload_bytes: DEFAULT_MAX_PAYLOAD_BYTES,
            policy: Policy::default(),
            log_format: LogFormat::default(),
            event_log: None,
            is_event_log_synced: false,
            link: LinkConfig {
                planned_contacts_only: false,
                listen: (Ipv4Addr::UNSPECIFIED, 0).into(),
                multicast_address: None,
                discovery: DiscoveryConfig::default(),
            },
            api: ApiConfig { listen: DEFAULT_API_ADDRESS, tokens: tokens.into(), tls: None },
            archive: None,
            tuning: Tuning::default(),
            emulation: None,
            path: None,
            warnings: Vec::new(),
        }
    }

    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut config = Self::parse(&text).with_context(|| path.display().to_string())?;
        config.path = Some(path.into());
        let directory = path.parent().unwrap_or(Path::new(""));
        let tls_paths = config.api.tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]);
        for path in tls_paths.chain(&mut config.event_log).chain([&mut config.data_directory]) {
            *path = directory.join(&*path);
        }
        Ok(config)
    }

    /// Replaces `path` atomically. The file holds tokens, so its mode is 0600.
    pub fn save(&self, path: &Path) -> Result<()> {
        replace_file(path, self.to_toml()?.as_bytes())
    }

    pub fn to_toml(&self) -> Result<String> {
        self.validate().with_context(|| format!("node {:?}", self.name))?;
        Ok(toml::to_string(self)?)
    }

    fn parse(text: &str) -> Result<Self> {
        let mut document = DeTable::parse(text).map_err(|error| describe_toml_error(error, text, &[]))?;
        let mut secrets = Vec::new();
        let tokens = document.get_ref().get("api").and_then(|api| api.get_ref().get("tokens"));
        tokens.inspect(|tokens| collect_secrets(tokens.get_ref(), &mut secrets));
        let warnings = remove_unknown_tuning_keys(document.get_mut());
        let config = Self::deserialize(toml::Deserializer::from(document))
            .map_err(|error| describe_toml_error(error, text, &secrets))?;
        let config = Self { warnings, ..config };
        if let Err(error) = config.validate() {
            let document = DeValue::Table(DeTable::parse(text)?.into_inner());
            let span = error.field.split('.').try_fold((&document, 0), |(table, _), key| {
                table.get(key).map(|value| (value.get_ref(), value.span().start))
            });
            let line_number = text[..span.map_or(0, |(_, offset)| offset)].matches('\n').count() + 1;
            bail!("line {line_number}: {error}");
        }
        Ok(config)
    }

    fn validate(&self) -> Result<(), InvalidField> {
        let reject = |field, problem| Err(InvalidField { field, problem });
        let Self { storage_bytes, max_payload_bytes, api: ApiConfig { listen, tokens, tls }, .. } = self;
        if let Some(archive) = self.archive.as_ref().filter(|archive| !(0.0..=0.9).contains(&archive.local_share)) {
            return reject("archive.local_share", format!("{} is not from 0 to 0.9", archive.local_share));
        }
        if self.archive.as_ref().is_some_and(|archive| archive.scrub_period_s == 0) {
            return reject("archive.scrub_period_s", "0 is not positive".into());
        }
        if *storage_bytes < MIN_STORAGE_BYTES {
            return reject("storage_bytes", format!("{storage_bytes} is below the minimum of {MIN_STORAGE_BYTES}"));
        }
        if !(1..=MAX_PAYLOAD_BYTES).contains(max_payload_bytes) {
            return reject("max_payload_bytes", format!("{max_payload_bytes} is outside 1 to {MAX_PAYLOAD_BYTES}"));
        }
        if !listen.ip().is_loopback() && tls.is_none() {
            return reject("api.listen", format!("{listen} is not a loopback address, so [api.tls] is required"));
        }
        if self.link.planned_contacts_only && !self.link.discovery.is_empty() {
            return reject(
                "link.planned_contacts_only",
                "true excludes link.discovery, whose links no plan has".into(),
            );
        }
        if !self.link.discovery.interfaces.is_empty() && !self.link.listen.ip().is_unspecified() {
            let problem = format!("need an unspecified IP address in link.listen, which is {}", self.link.listen);
            return reject("link.discovery.interfaces", problem);
        }
        // Only the network knows which IPv4 addresses are broadcast addresses, so the satellite checks that at each pass.
        let is_unusable = |address: &SocketAddr| {
            let ip = address.ip();
            address.port() == 0 || ip.is_unspecified() || ip.is_loopback() || (ip.is_ipv6() && !ip.is_multicast())
        };
        if let Some(address) = self.link.multicast_address.filter(is_unusable) {
            let problem = format!("{address} is not a multicast or IPv4 broadcast address with a port");
            return reject("link.multicast_address", problem);
        }
        if let Some(problem) = find_tuning_problem(&self.tuning) {
            return reject("tuning", problem);
        }
        if tokens.is_empty() {
            return reject("api.tokens", "is empty, so no client could connect".into());
        }
        for (index, Token { name, secret, .. }) in tokens.iter().enumerate() {
            if secret.len() < MIN_TOKEN_LENGTH || !secret.bytes().all(|byte| byte.is_ascii_graphic()) {
                let problem = format!("needs a secret of at least {MIN_TOKEN_LENGTH} visible ASCII characters");
                return reject("api.tokens", format!("entry {} {problem}", index + 1));
            }
            if let Some(name) = name {
                if !(1..=MAX_TOKEN_NAME_BYTES).contains(&name.len()) || name.contains(char::is_control) {
                    let problem =
                        format!("needs a name of 1 to {MAX_TOKEN_NAME_BYTES} bytes without control characters");
                    return reject("api.tokens", format!("entry {} {problem}", index + 1));
                }
                if tokens[..index].iter().any(|earlier| earlier.name.as_ref() == Some(name)) {
                    return reject("api.tokens", format!("entry {} repeats the name {name:?}", index + 1));
                }
            }
            if tokens[..index].iter().any(|earlier| earlier.secret == *secret) {
                return reject("api.tokens", format!("entry {} repeats the secret of an earlier entry", index + 1));
            }
        }
        Ok(())
    }
}

/// Appends each key and string in `value` that is long enough to be a secret, wherever a mistake has put it, and each number
/// as an error message would quote it, which is in decimal.
fn collect_secrets(value: &DeValue, secrets: &mut Vec<String>) {
    let mut add_text = |text: &str| secrets.extend((text.len() >= MIN_TOKEN_LENGTH).then(|| text.to_owned()));
    match value {
        DeValue::String(text) => add_text(text),
        DeValue::Integer(integer) => {
            let (digits, radix) = (integer.as_str(), integer.radix());
            secrets.extend(i128::from_str_radix(digits, radix).map(|number| format!("`{number}`")));
            secrets.extend(u128::from_str_radix(digits, radix).map(|number| format!("`{number}`")));
        }
        DeValue::Float(float) => {
            secrets.extend(float.as_str().parse().map(|number| Unexpected::Float(number).to_string()));
        }
        DeValue::Array(entries) => entries.iter().for_each(|entry| collect_secrets(entry.get_ref(), secrets)),
        DeValue::Table(table) => {
            table.keys().for_each(|key| add_text(key.get_ref()));
            table.values().for_each(|entry| collect_secrets(entry.get_ref(), secrets));
        }
        _ => {}
    }
}

/// The parser's own message quotes the line, which may have a secret, and reaches the log.
fn describe_toml_error(mut error: toml::de::Error, text: &str, secrets: &[String]) -> anyhow::Error {
    let line_number = text[..error.span().map_or(0, |span| span.start)].matches('\n').count() + 1;
    error.set_input(None);
    let hide_secret = |message: String, secret: &String| {
        message.replace(&format!("{secret:?}"), "<secret>").replace(secret, "<secret>")
    };
    anyhow!("line {line_number}: {}", secrets.iter().fold(error.to_string(), hide_secret).trim_end().replace('\n', " "))
}

/// Releases add and remove these keys, and none affects custody, so an unknown one must not stop a node in the field.
/// Returns a warning for each.
fn remove_unknown_tuning_keys(document: &mut DeTable) -> Vec<String> {
    let Some(DeValue::Table(tuning)) = document.get_mut("tuning").map(|value| value.get_mut()) else {
        return Vec::new();
    };
    let known = serde_json::to_value(Tuning::default()).expect("every field has a JSON form");
    let unknown_keys: Vec<_> =
        tuning.keys().map(|key| key.get_ref().to_string()).filter(|key| known.get(key).is_none()).collect();
    unknown_keys.iter().for_each(|key| drop(tuning.remove(key.as_str())));
    unknown_keys.iter().map(|key| format!("[tuning] has the unknown key {key:?}, which is ignored")).collect()
}

fn get_default_max_payload_bytes() -> u32 {
    DEFAULT_MAX_PAYLOAD_BYTES
}

fn get_default_api_address() -> SocketAddr {
    DEFAULT_API_ADDRESS
}

/// Every number must be finite and not negative. One whose name ends in a word for a fraction must be at most 1.
pub fn find_tuning_problem(tuning: &Tuning) -> Option<String> {
    let table = toml::Table::try_from(tuning).ok()?;
    table.iter().find_map(|(name, value)| {
        let number = value.as_float()?;
        if ["_share", "_probability", "_confidence"].iter().any(|suffix| name.ends_with(suffix)) {
            (!(0.0..=1.0).contains(&number)).then(|| format!("has {name} {number}, which is not from 0 to 1"))
        } else {
            (!(0.0..f64::INFINITY).contains(&number))
                .then(|| format!("has {name} {number}, which is not a finite number of at least 0"))
        }
    })
}

fn is_default_tuning(tuning: &Tuning) -> bool {
    *tuning == Tuning::default()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINIMAL: &str = r#"name = "robot-1"
data_directory = "data"
storage_bytes = 1_000_000
[link]
listen = "0.0.0.0:7701"
[api]
tokens = [{ secret = "0123456789abcdef", scope = "write" }]
"#;

    #[test]
    fn defaults_are_safe_and_windows_text_is_accepted() {
        let config = Config::parse(MINIMAL).unwrap();
        assert!(config.api.listen.ip().is_loopback());
        assert_eq!(config.max_payload_bytes, 64 << 20);
        assert_eq!(config.api.find_token(Scope::Read), Some("0123456789abcdef"));
        assert_eq!(config.api.find_token(Scope::Admin), None);
        assert!(!format!("{config:?}").contains("0123456789abcdef"));
        assert_eq!(Config::parse(&format!("\u{feff}{}", MINIMAL.replace('\n', "\r\n"))).unwrap(), config);
    }

    #[test]
    fn each_unknown_tuning_key_is_a_warning() {
        let text =
            format!("{MINIMAL}[tuning]\ntransition_weight = 3.0\ntypical_size_bytes = 5\nuse_second_copies = true\n");
        let config = Config::parse(&text).unwrap();
        assert_eq!((config.tuning.typical_size_bytes, config.warnings.len()), (5.0, 2));
        assert!(config.warnings[0].contains("transition_weight") && config.warnings[1].contains("use_second_copies"));
    }

    #[test]
    fn errors_quote_no_secret() {
        for tokens in [
            r#"[{ secret = "SECRET", scope = "Admin" }]"#,
            r#"[{ secret = "SECRET" scope = "admin" }]"#,
            r#"[{ secret = "admin", scope = "SECRET" }]"#,
            r#"[{ SECRET = "admin" }]"#,
            r#"["SECRET"]"#,
            r#""SECRET""#,
        ] {
            let text = format!("{}tokens = {tokens}\n", MINIMAL.split("tokens").next().unwrap());
            let message = format!("{:#}", Config::parse(&text.replace("SECRET", "0123456789abcdef")).unwrap_err());
            assert!(message.contains("line 7") && !message.contains("0123456789abcdef"), "{message}");
        }
    }

    #[test]
    fn error_does_not_quote_a_secret_of_digits_without_quotes() {
        let text = MINIMAL.replace("\"0123456789abcdef\"", "1234567890123456789");
        let message = format!("{:#}", Config::parse(&text).unwrap_err());
        assert!(message.contains("expected a string") && !message.contains("1234567890123456789"), "{message}");
    }

    #[test]
    fn error_does_not_quote_an_unquoted_secret_in_another_notation() {
        for secret in [
            "0x1234567890abcdef",
            "0xf234567890abcdef1234567890abcdef",
            "0o12345670123456701234",
            "0b1011001110001111",
            "-1_234_567_890_123_456",
            "1234567890123456e12",
            "12345678.90123456",
        ] {
            let text = MINIMAL.replace("\"0123456789abcdef\"", secret);
            let message = format!("{:#}", Config::parse(&text).unwrap_err());
            assert!(message.contains("expected a string") && message.contains("<secret>"), "{message}");
        }
    }

    #[test]
    fn errors_name_the_file_line_and_field() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.toml");
        for (original, replacement, expected) in [
            ("1_000_000", "12", ["line 3", "storage_bytes 12"]),
            ("1_000_000", "\"big\"", ["line 3", "storage_bytes"]),
            ("[link]", "polcy = 1\n[link]", ["line 4", "polcy"]),
            ("[link]", "max_payload_bytes = 0\n[link]", ["line 4", "max_payload_bytes 0"]),
            ("[link]", "[link]\nmulticast_address = \"[::2]:1\"", ["line 5", "link.multicast_address [::2]:1"]),
            ("[api]", "[api]\nlisten = \"0.0.0.0:80\"", ["line 7", "api.listen 0.0.0.0:80"]),
            ("0123456789abcdef", "short", ["line 7", "api.tokens entry 1"]),
            (
                "[api]",
                "planned_contacts_only = true\ndiscovery.addresses = [\"dock:1\"]\n[api]",
                ["line 6", "link.discovery"],
            ),
            ("[api]", "discovery.addresses = [\"dock\"]\n[api]", ["line 6", "HOST:PORT"]),
            ("0.0.0.0:7701\"", "127.0.0.1:7701\"\ndiscovery.interfaces = [\"lo\"]", ["line 6", "link.listen"]),
            ("[link]", "[tuning]\narchive_weight = nan\n[link]", ["tuning", "archive_weight NaN"]),
            ("[link]", "[tuning]\narchive_weight = -1\n[link]", ["tuning", "archive_weight -1"]),
            ("[link]", "[tuning]\nneighbor_allowance_share = 1.5\n[link]", ["tuning", "neighbor_allowance_share 1.5"]),
            ("secret =", "name = \"\", secret =", ["line 7", "entry 1 needs a name"]),
            ("write", "root", ["line 7", "root"]),
        ] {
            std::fs::write(&path, MINIMAL.replace(original, replacement)).unwrap();
            let message = format!("{:#}", Config::load(&path).unwrap_err());
            assert!(message.contains("node.toml") && expected.iter().all(|part| message.contains(part)), "{message}");
        }
    }
}
