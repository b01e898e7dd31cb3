//! Ed25519 keys and minimal X.509 certificates. The operator's root key is also the key of the fleet's CA.

use std::path::Path;

use anyhow::{Context, Result};
use cairn_model::fleet::NodeId;
use ed25519_dalek::pkcs8::{DecodePrivateKey, DecodePublicKey};
use ed25519_dalek::{SigningKey, VerifyingKey};
use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;

pub fn read_key(path: &Path) -> Result<SigningKey> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    SigningKey::from_pkcs8_pem(&text).with_context(|| format!("{} is not an Ed25519 private key", path.display()))
}

/// Reads the subject's key from the PEM certificate at `path`.
pub fn read_public_key(path: &Path) -> Result<VerifyingKey> {
    let certificate = CertificateDer::from_pem_file(path).map_err(anyhow::Error::from);
    certificate.and_then(|it| extract_public_key(&it)).with_context(|| format!("cannot read {}", path.display()))
}

/// Returns the DNS name in the certificate of `node`. It is never resolved.
pub fn get_server_name(node: NodeId) -> String {
    format!("n{}", node.0)
}

/// Reads the subject's key without verifying the certificate.
pub fn extract_public_key(certificate: &CertificateDer<'_>) -> Result<VerifyingKey> {
    Ok(VerifyingKey::from_public_key_der(&webpki::EndEntityCert::try_from(certificate)?.subject_public_key_info())?)
}

/// The inverse of [`get_server_name`]. It does not verify the certificate.
pub fn extract_node(certificate: &CertificateDer<'_>) -> Result<NodeId> {
    let certificate = webpki::EndEntityCert::try_from(certificate)?;
    let index = certificate.valid_dns_names().find_map(|name| name.strip_prefix('n')?.parse().ok());
    index.map(NodeId).context("the certificate names no node")
}
