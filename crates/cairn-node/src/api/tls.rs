//! The API's certificate: loading it, and warning before it expires.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jiff::{SignedDuration, Timestamp};
use rustls_pki_types::pem::PemObject;
use rustls_pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use tokio_rustls::TlsAcceptor;
use webpki::{EndEntityCert, KeyUsage};

use crate::config::TlsFiles;

const EXPIRY_WARNING_PERIOD: SignedDuration = SignedDuration::from_hours(21 * 24);

pub struct ApiCertificate {
    pub(super) acceptor: TlsAcceptor,
    /// The earliest in the chain.
    pub expires_at: Option<Timestamp>,
}

impl ApiCertificate {
    pub fn load(TlsFiles { certificate, key }: &TlsFiles) -> Result<Self> {
        let chain: Vec<_> = read_pem(certificate)
            .and_then(|pem| Ok(CertificateDer::pem_slice_iter(&pem).collect::<Result<_, _>>()?))
            .with_context(|| format!("cannot read api.tls.certificate {}", certificate.display()))?;
        ensure!(!chain.is_empty(), "api.tls.certificate {} has no PEM certificate in UTF-8", certificate.display());
        let key = read_pem(key)
            .and_then(|pem| Ok(PrivateKeyDer::from_pem_slice(&pem)?))
            .with_context(|| format!("cannot read api.tls.key {}", key.display()))?;
        let expires_at = chain.iter().filter_map(find_expiry).min();
        #[allow(deprecated, reason = "the project uses ring, which lacks post-quantum key exchange")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let config = rustls::ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .context("api.tls.certificate and api.tls.key are not a valid pair")?;
        Ok(Self { acceptor: Arc::new(config).into(), expires_at })
    }
}

/// The PEM parser would skip a section that follows a byte order mark. Concatenated files can have several.
fn read_pem(path: &Path) -> Result<Vec<u8>> {
    Ok(String::from_utf8_lossy(&std::fs::read(path)?).replace('\u{feff}', "").into_bytes())
}

/// `webpki` gives the time only in the error of a verification after it.
fn find_expiry(certificate: &CertificateDer) -> Option<Timestamp> {
    let (certificate, time) = (EndEntityCert::try_from(certificate).ok()?, UnixTime::since_unix_epoch(Duration::MAX));
    match certificate.verify_for_usage(&[], &[], &[], time, KeyUsage::server_auth(), None, None).err()? {
        webpki::Error::CertExpired { not_after, .. } => {
            Timestamp::from_second(not_after.as_secs().try_into().ok()?).ok()
        }
        _ => None,
    }
}

/// Returns a warning if `expires_at` is near or past.
pub fn describe_expiry(expires_at: Timestamp) -> Option<String> {
    let remaining = expires_at.duration_since(Timestamp::now());
    let verb = if remaining.is_negative() { "expired" } else { "expires" };
    (remaining < EXPIRY_WARNING_PERIOD)
        .then(|| format!("api.tls.certificate {verb} at {expires_at}; replace it, and restart the node"))
}
