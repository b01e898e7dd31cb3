//! The private keys in the operator's directory, and the delegation from the root key to a signing key.
//!
//! [`cairn_node::fleet::delegation`] has the rules. The root key signs whenever it is present, because nodes of release 0.4.0
//! verify no other key.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use cairn_model::record::{Record, RecordKey};
use cairn_node::fleet::Keyring;
use cairn_node::fleet::bundle::{CA_FILE, MANIFEST_FILE};
use cairn_node::fleet::certificates::{read_key, read_public_key};
use cairn_node::fleet::delegation::{
    GENERATION_SPAN, OperatorKeys, encode_delegation, find_generation, find_signing_key, get_delegation_key,
    get_generation, is_delegable,
};
use cairn_node::fleet::files::replace_file;
use cairn_node::fleet::pages::PageSet;
use ed25519_dalek::SigningKey;

use super::{Operator, PlanDraft, choose_next_number};
use crate::authority::{CertificateAuthority, encode_key, generate_key};

pub const ROOT_KEY_FILE: &str = "operator.key";
pub const SIGNING_KEY_FILE: &str = "signing.key";

pub(super) struct DirectoryKeys {
    directory: PathBuf,
    /// Has the delegation of the directory's manifest.
    pub public_keys: OperatorKeys,
    root: Option<(SigningKey, CertificateAuthority)>,
    /// It may be one that the manifest has replaced.
    signing_key: Option<SigningKey>,
}

impl DirectoryKeys {
    /// Fails unless `directory` has a private key. A symbolic link to an unmounted medium counts as absent.
    pub fn check_presence(directory: &Path) -> Result<()> {
        let root_path = directory.join(ROOT_KEY_FILE);
        let has_key = root_path.exists() || directory.join(SIGNING_KEY_FILE).exists();
        ensure!(
            has_key || !directory.join(MANIFEST_FILE).exists(),
            "{} is missing; restore it from a backup, because no other key can sign for this fleet",
            root_path.display()
        );
        ensure!(has_key, "{} does not exist; `cairn fleet init` creates it", root_path.display());
        Ok(())
    }

    pub fn read_files(directory: &Path) -> Result<Self> {
        let [root_key, signing_key] = [ROOT_KEY_FILE, SIGNING_KEY_FILE]
            .map(|name| directory.join(name))
            .map(|path| path.exists().then(|| read_key(&path)).transpose());
        let (public_key, root) = match root_key? {
            Some(key) => (key.verifying_key(), Some((key.clone(), CertificateAuthority::new(&key)?))),
            None => (read_public_key(&directory.join(CA_FILE))?, None),
        };
        let public_keys = OperatorKeys::new(public_key);
        Ok(Self { directory: directory.into(), public_keys, root, signing_key: signing_key? })
    }

    pub fn has_root_key(&self) -> bool {
        self.root.is_some()
    }

    pub fn require_authority(&self) -> Result<&CertificateAuthority> {
        self.root.as_ref().map(|(_, authority)| authority).with_context(|| {
            format!(
                "this change needs the root key, {}, which is missing; {SIGNING_KEY_FILE} signs only plans, retractions \
                 and areas",
                self.directory.join(ROOT_KEY_FILE).display()
            )
        })
    }

    /// Signs a page of the manifest with `manifest_pages`, or of its plan.
    pub fn sign_page(&self, key: RecordKey, number: u64, body: &[u8], manifest_pages: &PageSet) -> Result<Record> {
        if !is_delegable(key) {
            self.require_authority()?;
        }
        let delegation = manifest_pages.get(get_delegation_key());
        let is_delegated = |signing_key: &SigningKey, generation| {
            delegation.and_then(|page| find_signing_key(page, generation)) == Some(signing_key.verifying_key())
        };
        let private_key = match (&self.root, &self.signing_key) {
            (Some((root_key, _)), _) => root_key,
            (None, Some(signing_key)) if is_delegated(signing_key, find_generation(manifest_pages)) => {
                ensure!(
                    is_delegated(signing_key, get_generation(number)),
                    "number {number} is outside the range of the signing key; replace that with `cairn fleet delegate`"
                );
                signing_key
            }
            _ => bail!(
                "{} is not the fleet's current signing key; copy that here, or run `cairn fleet delegate` with the root key",
                self.directory.join(SIGNING_KEY_FILE).display()
            ),
        };
        Ok(Record::sign(key, number, body, &Keyring::new(private_key.clone(), private_key.verifying_key())))
    }
}

impl Operator {
    pub fn has_root_key(&self) -> bool {
        self.keys.has_root_key()
    }

    /// Returns the generation of the directory's signing key, or 0 if the fleet has none.
    pub fn get_generation(&self) -> u64 {
        find_generation(&self.manifest_pages)
    }

    /// Creates a signing key, which replaces any earlier one, and signs the directory's retractions, areas and plan again in
    /// its generation. After an interruption, call it again.
    pub fn delegate_signing(&mut self) -> Result<()> {
        self.keys.require_authority()?;
        let plan = PlanDraft::from_pages(&self.plan_pages)?;
        let generation = get_generation(self.get_manifest_number().max(self.get_plan_number())) + 1;
        let first_number = generation.checked_mul(GENERATION_SPAN).context("the manifest's numbers are exhausted")?;
        let (signing_key, number) = (generate_key(), choose_next_number(first_number));
        let body =
            encode_delegation(self.manifest_pages.get(get_delegation_key()), generation, &signing_key.verifying_key())?;
        let delegation = self.keys.sign_page(get_delegation_key(), number, &body, &self.manifest_pages)?;
        replace_file(&self.directory.join(SIGNING_KEY_FILE), encode_key(&signing_key)?.as_bytes())?;
        self.keys.signing_key = Some(signing_key);
        self.manifest_pages.insert(delegation);
        let mut manifest = self.manifest.clone();
        // A pull may have brought a thief's number, against which every later undo would lose.
        for retraction in &mut manifest.retractions {
            retraction.change_number = retraction.change_number.min(number);
        }
        self.commit_manifest(manifest, number)?;
        // Also without contacts, because only a plan replaces a plan.
        self.sign_plan(plan)
    }
}
