//! A bundle: the directory that holds everything one node needs to start.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use cairn_model::fleet::NodeId;
use cairn_model::record::Record;
use cairn_store::{Store, record_new_disk};
use rustls_pki_types::pem::PemObject;
use rustls_pki_types::{CertificateDer, PrivateKeyDer};

use super::certificates::{extract_node, extract_public_key, read_key};
use super::pages::{read_optional_record_file, read_record_file};
use super::{Assembler, Keyring, ReceivedManifest};
use crate::config::Config;

pub const CONFIG_FILE: &str = "node.toml";
pub const KEY_FILE: &str = "node.key";
pub const CERTIFICATE_FILE: &str = "node.crt";
pub const CA_FILE: &str = "ca.crt";
pub const MANIFEST_FILE: &str = "manifest.records";
pub const PLAN_FILE: &str = "plan.records";
/// See [`ReceivedManifest`].
pub const RECEIVED_FILE: &str = "received.records";

/// What mutual TLS needs.
pub struct Credentials {
    pub certificate: CertificateDer<'static>,
    pub ca_certificate: CertificateDer<'static>,
    pub private_key: PrivateKeyDer<'static>,
}

pub struct Bundle {
    pub config: Config,
    pub id: NodeId,
    pub credentials: Credentials,
    pub keyring: Arc<Keyring>,
    /// Holds the bundle's manifest and plan slice, and the pages of `received_manifest`. The store may have newer ones.
    pub assembler: Assembler,
    pub received_manifest: ReceivedManifest,
    /// The driver publishes these to the core at the start, so that peers do not resend them.
    pub manifest_records: Vec<Record>,
}

impl Bundle {
    pub fn load(directory: &Path) -> Result<Self> {
        let config = Config::load(&directory.join(CONFIG_FILE))?;
        let (certificate_path, key_path) = (directory.join(CERTIFICATE_FILE), directory.join(KEY_FILE));
        let credentials = Credentials {
            certificate: read_pem(&certificate_path)?,
            ca_certificate: read_pem(&directory.join(CA_FILE))?,
            private_key: read_pem(&key_path)?,
        };
        let (key, certificate_path) = (read_key(&key_path)?, certificate_path.display());
        let id = extract_node(&credentials.certificate).with_context(|| certificate_path.to_string())?;
        let is_certified = extract_public_key(&credentials.certificate)? == key.verifying_key();
        ensure!(is_certified, "{} is not the key of {certificate_path}", key_path.display());

        let keyring = Arc::new(Keyring::new(key, extract_public_key(&credentials.ca_certificate).context(CA_FILE)?));
        let mut manifest_records: Vec<_> =
            read_record_file(&directory.join(MANIFEST_FILE), &keyring.get_operator_keys())?;
        keyring.update_delegation(&manifest_records);
        let slice_records: Vec<_> = read_record_file(&directory.join(PLAN_FILE), &keyring.get_operator_keys())?;
        let records = [manifest_records.clone(), slice_records].concat();
        let mut assembler = Assembler::new(id, keyring.clone(), records, &config.data_directory)?;
        let (name, owner) = (&config.name, &assembler.get_fleet().nodes[id.index()].name);
        ensure!(name == owner, "{CONFIG_FILE} has name {name:?}, but {certificate_path} belongs to {owner:?}");
        let received_path = directory.join(RECEIVED_FILE);
        manifest_records.extend(read_optional_record_file(&received_path, &keyring.get_operator_keys()));
        manifest_records.iter().try_for_each(|record| assembler.apply_record(record))?;
        assembler.take_changes();
        let received_manifest = ReceivedManifest::new(received_path, manifest_records.clone());
        Ok(Self { config, id, credentials, keyring, assembler, received_manifest, manifest_records })
    }
}

/// Prepares the data directory of the bundle in `bundle_directory`, for a new or replaced disk. It refuses a used one.
pub fn initialize_data_directory(bundle_directory: &Path) -> Result<()> {
    let Bundle { config, id, assembler, .. } = Bundle::load(bundle_directory)?;
    Store::initialize(&config.data_directory, &config.name, assembler.get_fleet().nodes[id.index()].role)?;
    Ok(record_new_disk(bundle_directory, &config.data_directory)?)
}

/// Returns the hash that binds a data directory to the fleet of the bundle in `directory`.
pub fn read_fleet_hash(directory: &Path) -> Result<blake3::Hash> {
    Ok(blake3::hash(&read_pem::<CertificateDer>(&directory.join(CA_FILE))?))
}

fn read_pem<T: PemObject>(path: &Path) -> Result<T> {
    T::from_pem_file(path).with_context(|| format!("cannot read {}", path.display()))
}
