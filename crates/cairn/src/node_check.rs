//! `cairn node --check`: whether this executable can run a bundle. It changes nothing, and the node may be running.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};
use cairn_model::envelope::RetractionChange;
use cairn_node::api::{ApiCertificate, describe_expiry};
use cairn_node::fleet::Bundle;
use cairn_store::{IndexView, MigrationSpace, OwnerFleet, StoreConfig};

use crate::output::format_bytes;

pub fn check_bundle(directory: &Path) -> Result<()> {
    let mut bundle = Bundle::load(directory)?;
    let config = bundle.config.clone();
    let certificate = config.api.tls.as_ref().map(ApiCertificate::load).transpose()?;
    for warning in
        config.warnings.iter().chain(&certificate.and_then(|certificate| describe_expiry(certificate.expires_at?)))
    {
        println!("warning: {warning}");
    }
    let mut store_config =
        StoreConfig::new(&config.data_directory, bundle.id, bundle.assembler.get_fleet(), config.storage_bytes);
    let hash = blake3::hash(&bundle.credentials.ca_certificate);
    store_config.bundle_directory = Some(directory.into());
    store_config.owner_fleet = Some(OwnerFleet { hash, signer: bundle.keyring.clone() });
    let index = IndexView::open_own(&store_config)?;
    let archive_state = index.as_ref().map(IndexView::read_archive_state).transpose()?;
    let archive_state = archive_state.unwrap_or_default();
    config.check_archive(&store_config, &archive_state)?;
    #[cfg(feature = "archive")]
    if let Some(warning) =
        config.check_archive_location(blake3::hash(&bundle.credentials.ca_certificate), &archive_state)?
    {
        println!("warning: {warning}");
    }
    if let Some(index) = index {
        let migration = index.estimate_migration(&store_config)?;
        print_retraction_changes(&mut bundle, &index)?;
        migration.map_or(Ok(()), check_space)?;
    }
    println!("cairn {} can run node {:?}.", env!("CARGO_PKG_VERSION"), config.name);
    Ok(())
}

fn check_space(MigrationSpace { required_bytes, available_bytes, cache_bytes }: MigrationSpace) -> Result<()> {
    let [required, available, cache] = [required_bytes, available_bytes, cache_bytes].map(format_bytes);
    ensure!(
        required_bytes <= available_bytes.saturating_add(cache_bytes),
        "migrating the index needs up to {required}, but {available} is free and {cache} is cache; free some space"
    );
    println!("The first start migrates the index, which needs up to {required}; {available} is free.");
    if required_bytes > available_bytes {
        println!("warning: the migration may evict cached payloads");
    }
    Ok(())
}

/// Lists the observations that earlier releases dated by a relay's time stamp, on the other side of a retracted period's
/// or a revocation's bound than their `captured_at`.
fn print_retraction_changes(bundle: &mut Bundle, index: &IndexView) -> Result<()> {
    bundle.assembler.restore_records(&mut index.read_entries()?);
    bundle.assembler.take_changes();
    let (fleet, mut listed_ids) = (bundle.assembler.get_fleet(), BTreeSet::new());
    for source in fleet.retractions.periods.iter().map(|(source, _)| *source).collect::<BTreeSet<_>>() {
        index.visit_envelopes(source, |envelope| {
            let change = match envelope.find_retraction_change(&fleet) {
                Some(RetractionChange::NowRetracted) => "becomes retracted",
                Some(RetractionChange::NoLongerRetracted) => "is no longer retracted",
                None => return,
            };
            if listed_ids.insert(envelope.id().0) {
                println!(
                    "{} of {:?} {change}: only its captured_at counts",
                    envelope.id(),
                    envelope.header().metadata.source
                );
            }
        })?;
    }
    Ok(())
}
