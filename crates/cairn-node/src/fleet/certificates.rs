//! Ed25519 keys and minimal X.509 certificates. The operator's key is also the key of the fleet's CA.

use std::path::Path;

use anyhow::{Context, Result};
use cairn_model::fleet::NodeId;
use ed25519_dalek::pkcs8::{DecodePrivateKey, DecodePublicKey, EncodePrivateKey, KeypairBytes};
use ed25519_dalek::{SigningKey, VerifyingKey};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use rustls_pki_types::CertificateDer;

pub fn generate_key() -> SigningKey {
    SigningKey::from_bytes(&rand::random())
}

/// Returns PKCS#8 version 1 PEM, which OpenSSL also reads.
pub fn encode_key(key: &SigningKey) -> Result<String> {
    Ok(KeypairBytes { secret_key: key.to_bytes(), public_key: None }.to_pkcs8_pem(Default::default())?.to_string())
}

pub fn read_key(path: &Path) -> Result<SigningKey> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    SigningKey::from_pkcs8_pem(&text).with_context(|| format!("{} is not an Ed25519 private key", path.display()))
}

/// Returns the DNS name in the certificate of `node`. It is never resolved.
pub fn get_server_name(node: NodeId) -> String {
    format!("n{}", node.0)
}

/// Validity spans every clock reading, because a wrong clock must never fail a handshake. The manifest revokes.
fn build_parameters(common_name: &str, dns_names: Vec<String>) -> Result<CertificateParams> {
    let mut parameters = CertificateParams::new(dns_names)?;
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    parameters.not_before = rcgen::date_time_ymd(1970, 1, 1);
    parameters.not_after = rcgen::date_time_ymd(9999, 12, 31);
    Ok(parameters)
}

pub struct CertificateAuthority {
    issuer: Issuer<'static, KeyPair>,
    pub certificate_pem: String,
}

impl CertificateAuthority {
    /// The certificate is a deterministic function of `operator_key`.
    pub fn new(operator_key: &SigningKey) -> Result<Self> {
        let key_pair = KeyPair::from_pem(&encode_key(operator_key)?)?;
        let mut parameters = build_parameters("cairn", Vec::new())?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        Ok(Self {
            certificate_pem: parameters.self_signed(&key_pair)?.pem(),
            issuer: Issuer::new(parameters, key_pair),
        })
    }

    /// Returns PEM.
    pub fn issue_certificate(&self, node: NodeId, key: &SigningKey) -> Result<String> {
        let name = get_server_name(node);
        let parameters = build_parameters(&name, vec![name.clone()])?;
        Ok(parameters.signed_by(&KeyPair::from_pem(&encode_key(key)?)?, &self.issuer)?.pem())
    }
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
