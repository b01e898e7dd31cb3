//! The fleet's certificate authority, whose key is the operator's key, and the creation of node keys.

use anyhow::Result;
use cairn_model::fleet::NodeId;
use cairn_node::fleet::get_server_name;
use ed25519_dalek::SigningKey;
use ed25519_dalek::pkcs8::{EncodePrivateKey, KeypairBytes};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};

pub fn generate_key() -> SigningKey {
    SigningKey::from_bytes(&rand::random())
}

/// Returns PKCS#8 version 1 PEM, which OpenSSL also reads.
pub fn encode_key(key: &SigningKey) -> Result<String> {
    Ok(KeypairBytes { secret_key: key.to_bytes(), public_key: None }.to_pkcs8_pem(Default::default())?.to_string())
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
