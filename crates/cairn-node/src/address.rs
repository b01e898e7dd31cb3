//! The address at which a node's link can be dialed, as the manifest and `node.toml` spell it.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use rustls_pki_types::DnsName;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum LinkAddress {
    /// Such as `192.0.2.1:7701` or `[2001:db8::1]:7701`.
    Ip(SocketAddr),
    /// Such as `north.example.org:7701`. `name` is in lower case.
    Host { name: String, port: u16 },
}

#[derive(Debug, thiserror::Error)]
pub enum InvalidAddress {
    #[error("is not IP:PORT, [IPV6]:PORT or HOST:PORT")]
    Malformed,
    #[error("cannot be dialed, because its IP address is unspecified or its port is 0")]
    Unspecified,
}

impl LinkAddress {
    pub fn get_port(&self) -> u16 {
        match self {
            Self::Ip(address) => address.port(),
            Self::Host { port, .. } => *port,
        }
    }
}

impl From<SocketAddr> for LinkAddress {
    fn from(mut address: SocketAddr) -> Self {
        address.set_ip(address.ip().to_canonical());
        Self::Ip(address)
    }
}

impl FromStr for LinkAddress {
    type Err = InvalidAddress;

    fn from_str(text: &str) -> Result<Self, InvalidAddress> {
        let address = text.parse::<SocketAddr>().map(Self::from).or_else(|_| {
            let (name, port) = text.rsplit_once(':').ok_or(InvalidAddress::Malformed)?;
            // This also refuses a name whose last label is a number, such as the mistyped `192.0.2.256`.
            DnsName::try_from(name).map_err(|_| InvalidAddress::Malformed)?;
            Ok(Self::Host {
                name: name.to_ascii_lowercase(),
                port: port.parse().map_err(|_| InvalidAddress::Malformed)?,
            })
        })?;
        if address.get_port() == 0 || matches!(address, Self::Ip(address) if address.ip().is_unspecified()) {
            return Err(InvalidAddress::Unspecified);
        }
        Ok(address)
    }
}

impl TryFrom<String> for LinkAddress {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse().map_err(|error| format!("address {text:?} {error}"))
    }
}

impl From<LinkAddress> for String {
    fn from(address: LinkAddress) -> Self {
        address.to_string()
    }
}

impl fmt::Display for LinkAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ip(address) => address.fmt(formatter),
            Self::Host { name, port } => write!(formatter, "{name}:{port}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_have_one_spelling() {
        for (text, expected) in [
            ("192.0.2.1:7701", "192.0.2.1:7701"),
            ("[2001:DB8:0::1]:7701", "[2001:db8::1]:7701"),
            ("[::ffff:192.0.2.1]:7701", "192.0.2.1:7701"),
            ("North.Example.org:7701", "north.example.org:7701"),
        ] {
            assert_eq!(text.parse::<LinkAddress>().unwrap().to_string(), expected);
        }
    }

    #[test]
    fn addresses_that_cannot_be_dialed_are_refused() {
        for text in
            ["", "north", "north:0", "north:65536", "0.0.0.0:1", "192.0.2.256:1", "::1:1", "udp://north:1", "a b:1"]
        {
            assert!(text.parse::<LinkAddress>().is_err(), "{text}");
        }
    }
}
