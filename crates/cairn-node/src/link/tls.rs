//! Mutual TLS between the nodes of one fleet.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use cairn_model::fleet::NodeId;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use ring::hmac;
use rustls::RootCertStore;
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::kx_group::X25519;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::time_provider::TimeProvider;

use super::connection::Connection;
use crate::fleet::{Credentials, Keyring};

/// The ALPN name of the link protocol. A handshake with a peer that does not offer it fails.
const PROTOCOL_VERSION: &[u8] = b"cairn/2";

/// Checks certificates at 2030-01-01, so that no clock can fail a handshake. The manifest revokes certificates.
#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(Duration::from_secs(1_893_456_000)))
    }
}

pub struct TlsConfigs {
    pub client: quinn_proto::ClientConfig,
    pub server: quinn_proto::ServerConfig,
    /// The same at every start, so that a restarted node resets its peers' old connections before they time out.
    pub reset_key: Arc<hmac::Key>,
}

impl TlsConfigs {
    /// Session tickets and address tokens are off: they would cost bytes on every pass, and a pair rarely meets twice.
    pub fn new(Credentials { certificate, ca_certificate, private_key }: Credentials) -> Result<Self> {
        #[expect(deprecated, reason = "post-quantum key shares would add over 2 KB to the handshake of every pass")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        // A rustls server insists on P-384 if the dialer lists it. That takes ten times the CPU, and quinn answers dials
        // one at a time.
        let dialer_provider = Arc::new(CryptoProvider { kx_groups: vec![X25519], ..CryptoProvider::clone(&provider) });
        let mut roots = RootCertStore::empty();
        roots.add(ca_certificate)?;
        let roots = Arc::new(roots);
        let reset_secret = blake3::derive_key("cairn QUIC stateless reset", private_key.secret_der());
        let reset_key = Arc::new(hmac::Key::new(hmac::HMAC_SHA256, &reset_secret));

        let mut client = rustls::ClientConfig::builder_with_details(dialer_provider, Arc::new(FixedTime))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(vec![certificate.clone()], private_key.clone_key())?;
        client.alpn_protocols = vec![PROTOCOL_VERSION.into()];
        client.resumption = Resumption::disabled();

        let mut server = rustls::ServerConfig::builder_with_details(provider.clone(), Arc::new(FixedTime))
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(WebPkiClientVerifier::builder_with_provider(roots, provider).build()?)
            .with_single_cert(vec![certificate], private_key)?;
        server.alpn_protocols.clone_from(&client.alpn_protocols);
        server.send_tls13_tickets = 0;

        let mut server = quinn_proto::ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(server)?));
        // Migration keeps a link open when a NAT gives the dialer a new address.
        server.migration(true).validation_token.sent(0);
        server.max_incoming(4096).incoming_buffer_size_total(8 << 20);
        Ok(Self {
            client: quinn_proto::ClientConfig::new(Arc::new(QuicClientConfig::try_from(client)?)),
            server,
            reset_key,
        })
    }
}

/// Returns the node at the other end of an established `connection`, if the current manifest allows it a link.
pub fn authenticate_connection(connection: &Connection, keyring: &Keyring) -> Result<NodeId> {
    keyring.authenticate_peer(&get_peer_certificate(connection)?)
}

/// Returns the certificate that the fleet's CA has issued to the other end of an established `connection`.
pub fn get_peer_certificate(connection: &Connection) -> Result<CertificateDer<'static>> {
    let identity = connection.inspect_quic(|quic| quic.crypto_session().peer_identity());
    let chain = identity.and_then(|identity| identity.downcast::<Vec<CertificateDer<'static>>>().ok());
    chain.and_then(|chain| chain.into_iter().next()).context("the peer presented no certificate")
}
