//! What the manifests of the sources of `cairn import` mean for the station.
//!
//! **No observation is imported while the station lacks a revocation, a retraction or a confirmation of any source,** unless the
//! operator discards those. A stolen robot's withdrawals would otherwise return to force. The station cannot simply take them from
//! a previous fleet, because the holder of the leaked root key may have signed them.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use cairn_client::Client;
use cairn_model::fleet::{NodeId, Role};
use cairn_model::record::{Record, RecordKind};
use cairn_node::fleet::bundle::{MANIFEST_FILE, RECEIVED_FILE};
use cairn_node::fleet::manifest::{Manifest, MemberEntry};
use cairn_node::fleet::pages::{Section, split_record_file};
use cairn_node::fleet::{HeldPages, SUPERSEDED_FILE, abbreviate_list};
use cairn_operator::Operator;
use cairn_store::{Extraction, IndexView};

use super::import_sources::find_bundle;
use crate::fleet::station::require_records;
use crate::fleet::succession::{finish_import, publish_change};

/// The manifests of the sources that belong to the station's fleet, or to the one that it succeeds. They are not verified.
#[derive(Default)]
pub struct SourceManifests {
    /// Each with the pages that it is decoded from.
    manifests: Vec<(Manifest, Vec<Record>)>,
    /// The nodes whose data directories are among the sources, with a readable manifest.
    node_names: BTreeSet<String>,
}

pub fn decode_pages(files: impl IntoIterator<Item = Bytes>) -> Result<Vec<Record>> {
    let files = files.into_iter().map(split_record_file).collect::<Result<Vec<_>>>()?;
    Ok(files.into_iter().flatten().map(Record::parse).collect::<Result<_, _>>()?)
}

/// Returns the manifest in whichever of the index and the files of a data directory are readable. `path` is the source that
/// stands for `directory`.
fn read_node_manifest(path: &Path, directory: &Path) -> Option<(Manifest, Vec<Record>)> {
    let entries = IndexView::open(directory).ok().flatten().and_then(|index| index.read_entries().ok());
    let mut records = Vec::from_iter(entries.into_iter().flatten().filter_map(|(_, value)| Record::parse(value).ok()));
    let bundles = [path].into_iter().chain(find_bundle(directory));
    let files = bundles.flat_map(|bundle| [MANIFEST_FILE, RECEIVED_FILE].map(|name| bundle.join(name)));
    for content in files.chain([directory.join(SUPERSEDED_FILE)]).filter_map(|file| std::fs::read(file).ok()) {
        records.extend(decode_pages([content.into()]).unwrap_or_default());
    }
    records.retain(|Record { key, .. }| {
        (key.kind, key.author) == (RecordKind::OPERATOR, NodeId::OPERATOR)
            && Section::from_key(*key) != Some(Section::Plan)
    });
    let mut pages = HeldPages::from_iter(records);
    Some((pages.merge_manifest().ok()?, pages.list_applied_records()))
}

async fn fetch_manifest(client: &Client) -> Result<Manifest> {
    HeldPages::from_iter(require_records(client).await?).merge_manifest()
}

/// Returns the station's refusal if another root key has signed `records`, its own manifest is newer, or the two have diverged.
async fn offer_records(client: &Client, records: &[Record]) -> Result<Option<cairn_client::Error>> {
    match client.publish_records(records.iter().map(Record::as_bytes)).await {
        Err(error) if matches!(error.get_status(), Some(400 | 409)) => Ok(Some(error)),
        result => Ok(result.map(|()| None)?),
    }
}

impl SourceManifests {
    pub fn add_data_directory(&mut self, path: &Path, directory: &Path) {
        let Some(manifest) = read_node_manifest(path, directory) else {
            return eprintln!(
                "warning: {} has no readable manifest; repeat any revocation or retraction that the station lacks",
                directory.display()
            );
        };
        self.manifests.push(manifest);
        self.node_names.extend(Extraction::new(directory).read_node_name());
    }

    /// Offers the station an archive's manifest. Fails unless it afterwards has every change, or belongs to a successor.
    #[cfg_attr(not(feature = "archive"), expect(dead_code))]
    pub async fn add_archive(&mut self, client: &Client, mut pages: HeldPages) -> Result<()> {
        let manifest = pages.merge_manifest()?;
        let records = pages.list_applied_records();
        let Some(error) = offer_records(client, &records).await? else { return Ok(()) };
        let in_force = HeldPages::from_iter(require_records(client).await?);
        let current = in_force.to_manifest()?;
        self.manifests.push((manifest.clone(), records.clone()));
        if error.get_status() == Some(400) {
            return current.has_same_origin(&manifest).then_some(()).ok_or(error.into());
        }
        let merged: HeldPages = in_force.iter().chain(&records).cloned().collect();
        let changes = current.list_changes(&merged.to_manifest()?);
        ensure!(
            changes.is_empty(),
            "that of the station has diverged from it, and lacks these changes: {}; repeat them, and publish",
            abbreviate_list(&changes)
        );
        Ok(())
    }

    fn iter_related<'a>(&'a self, current: &'a Manifest) -> impl Iterator<Item = &'a Manifest> {
        self.manifests.iter().map(|(manifest, _)| manifest).filter(|manifest| current.has_same_origin(manifest))
    }

    /// Returns `current` with the changes of all sources.
    fn merge_sources(&self, current: &Manifest) -> Manifest {
        self.iter_related(current).fold(current.clone(), |merged, manifest| merged.merge_imported(manifest))
    }

    /// Signs and publishes the keys that the robots `names` have in the sources.
    pub async fn adopt_robots(&self, client: &Client, fleet_directory: &Path, names: &[String]) -> Result<()> {
        let current = fetch_manifest(client).await?;
        let first = self.iter_related(&current).next();
        let previous = self.merge_sources(first.context("no source has a manifest of the previous fleet")?);
        publish_change(client, &mut Operator::open(fleet_directory)?, |operator| {
            operator.adopt_robots(&previous, names)
        })
        .await
    }

    /// Lists the changes of the sources that the station lacks. Unless the caller `may_discard` those that decide whether an
    /// observation counts, it offers the station their manifests, and fails if any remain.
    pub async fn check_changes(&self, client: &Client, may_discard: bool) -> Result<()> {
        let mut current = fetch_manifest(client).await?;
        for (manifest, records) in &self.manifests {
            if !may_discard
                && !current.list_trust_changes(&current.merge_imported(manifest)).is_empty()
                && offer_records(client, records).await?.is_none()
            {
                current = fetch_manifest(client).await?;
            }
        }
        let merged = self.merge_sources(&current);
        let trust_changes = current.list_trust_changes(&merged);
        let mut other_changes = current.list_changes(&merged);
        other_changes.retain(|change| current.is_import_unfinished() && !trust_changes.contains(change));
        if !other_changes.is_empty() {
            eprintln!(
                "warning: the previous fleet's manifest has these changes; repeat any that are yours, and pass --adopt for each \
                 of your robots that has a later enrolment or key:\n{}",
                other_changes.join("\n")
            );
        }
        match (trust_changes.join("\n"), may_discard) {
            (changes, _) if changes.is_empty() => {}
            (changes, true) => eprintln!("warning: importing without these changes:\n{changes}"),
            (changes, false) => bail!(
                "nothing was imported, because the station lacks these changes of the sources' manifests; repeat and publish \
                 those that are yours, and pass --discard if others remain:\n{changes}"
            ),
        }
        Ok(())
    }

    /// Call it once the station has all of the sources. Ends a successor's import if they include the disk of every station: with one
    /// left out, a saved observation could be on that one and on a wiped one.
    pub async fn finish_succession(&self, client: &Client, fleet_directory: &Path) -> Result<()> {
        let current = fetch_manifest(client).await?;
        if !current.is_import_unfinished() {
            return Ok(());
        }
        let list_stations = |manifest: &Manifest, is_revoked| {
            let members = manifest.members.iter().map(MemberEntry::to_member);
            let stations = members.filter(|member| member.role == Role::Station && member.is_revoked == is_revoked);
            Vec::from_iter(stations.map(|member| member.name))
        };
        let manifests = self.iter_related(&current).chain([&current]);
        let mut missing = BTreeSet::from_iter(manifests.flat_map(|manifest| list_stations(manifest, false)));
        let revoked = list_stations(&current, true);
        missing.retain(|name| !self.node_names.contains(name) && !revoked.contains(name));
        let finish = async {
            ensure!(missing.is_empty(), "the sources lack the disks of {}", abbreviate_list(&Vec::from_iter(missing)));
            finish_import(client, &mut Operator::open(fleet_directory)?, false).await
        };
        if let Err(error) = finish.await {
            eprintln!(
                "note: checks fail until you run `cairn fleet finish-import`, once the stations have every saved observation of \
                 the previous fleet. This command has not done so: {error:#}"
            );
        }
        Ok(())
    }
}
