//! Verifying and repairing the data directory of a stopped node. Both read the whole index and every local payload.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use cairn_model::storage::{LostPayload, RESTORED_KEY};
use parking_lot::Mutex;
use rusqlite::Connection;

use crate::binding::Binding;
use crate::config::{Notice, StoreConfig};
use crate::directory::{check_owner, read_generation};
use crate::disk_record::check_earlier_use;
use crate::error::{Result, StoreError};
use crate::identity::{DirectoryLock, Identity};
use crate::index::consistency::check_consistency;
use crate::index::damage::read_losses;
use crate::index::file::{IndexFile, reload_index_files};
use crate::index::row::visit_rows;
use crate::packs::{FIRST_PACKED_ADDRESS, StoredPack, count_damaged_payloads, read_archive_state, visit_packs};
use crate::rebuild::is_index_incomplete;
use crate::record::Records;
use crate::recovery::{Thoroughness, is_rebuild_unfinished, recover_store};
use crate::scrub::DamageReport;
use crate::store::Store;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RepairReport {
    /// One sentence per damaged file or payload.
    pub problems: Vec<String>,
    /// The payloads, whole or partial, whose every held byte matches their id.
    pub verified_count: u64,
    /// The sole copies that are lost, and that the node has not yet reported. A check leaves this and `damage` empty.
    pub lost: Vec<LostPayload>,
    pub damage: DamageReport,
}

/// Adds a problem for each identity file that is damaged, and refuses the directory of another node. Returns the identity
/// if one of them is intact.
fn check_identity(config: &StoreConfig, problems: &mut Vec<String>) -> Result<Option<Identity>> {
    match Identity::read(&config.directory) {
        Ok(identity) => {
            check_owner(config, &identity)?;
            let identity = Binding::read_checked(config)?.unwrap_or(identity);
            if identity.is_verified() {
                let names = identity.list_differing_files(&config.directory);
                problems.extend(names.into_iter().map(|name| format!("{name} is missing or damaged")));
            }
            Ok(Some(identity))
        }
        Err(StoreError::IdentityDamaged { cause, .. }) => {
            problems.push(format!("store.json is damaged ({cause}), and has no intact copy"));
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

/// Reports the damage in a data directory, and changes no payload, index row or identity.
pub fn check_directory(config: &StoreConfig) -> Result<RepairReport> {
    let _lock = DirectoryLock::acquire(&config.directory)?;
    let mut report = RepairReport::default();
    let identity = check_identity(config, &mut report.problems)?;
    let records = Records::open_for_lookup(&config.directory).bypass_cache(u64::MAX);
    reload_index_files(&config.directory)?;
    let index_file = IndexFile::detect_format(&config.directory)?;
    if index_file.is_empty()? {
        if check_earlier_use(config, identity.as_ref(), false)? {
            report.problems.push("the index is missing".into());
        }
        return Ok(report);
    }
    report.problems.extend(describe_corrected_pages(index_file.correct_pages(false)?));
    let result = index_file.open_reader().and_then(|connection| {
        check_index(config, &connection)?;
        visit_rows(&connection, "WHERE address < ? ORDER BY address", [FIRST_PACKED_ADDRESS.cast_signed()], |row| {
            match row.verify_record(&records) {
                Ok(()) => report.verified_count += 1,
                Err(error) => report.problems.push(format!("the payload of id {:016x}: {error}", row.id_prefix)),
            }
        })
    });
    match result {
        Err(StoreError::IndexDamaged(cause)) => report.problems.push(format!("the index is damaged: {cause}")),
        Err(error @ StoreError::IndexUnreadable(_)) => report.problems.push(error.to_string()),
        result => result?,
    }
    Ok(report)
}

/// Counts the payloads that the index lists in one pack, and that are not intact in the given bytes of it.
pub type DamageCounter<'a> = &'a dyn Fn(Bytes) -> Result<u64>;

/// What a stopped station's index knows of its archive.
#[derive(Default)]
pub struct KnownPacks {
    /// The indexed packs, and the damaged ones that the station has dropped.
    pub hashes: HashSet<blake3::Hash>,
    /// See [`crate::ArchiveState::is_synchronized`].
    pub is_synchronized: bool,
}

/// Passes each pack in a stopped station's index to `visit`, and changes nothing.
pub fn visit_indexed_packs(
    config: &StoreConfig,
    mut visit: impl FnMut(&StoredPack, DamageCounter) -> Result<()>,
) -> Result<KnownPacks> {
    let _lock = DirectoryLock::acquire(&config.directory)?;
    let index_file = IndexFile::detect_format(&config.directory)?;
    if index_file.is_empty()? {
        return Ok(KnownPacks::default());
    }
    let (connection, mut known) = (index_file.open_reader()?, KnownPacks::default());
    visit_packs(&connection, |pack| {
        known.hashes.insert(pack.stored.hash);
        visit(&pack.stored, &|bytes| count_damaged_payloads(&connection, pack.number, bytes))
    })?;
    // The index of an earlier release may lack these tables.
    if connection.table_exists(None, "damaged_packs")? {
        for hash in
            connection.prepare("SELECT hash FROM damaged_packs")?.query_map([], |row| row.get::<_, [u8; 32]>(0))?
        {
            known.hashes.insert(hash?.into());
        }
        known.is_synchronized = read_archive_state(&connection)?.is_synchronized;
    }
    Ok(known)
}

fn describe_corrected_pages(page_count: u64) -> Option<String> {
    (page_count > 0).then(|| format!("{page_count} page(s) of the index have one wrong bit"))
}

fn check_index(config: &StoreConfig, connection: &Connection) -> Result<()> {
    check_consistency(connection)?;
    let generation: i64 = connection.query_row("SELECT generation FROM state", [], |row| row.get(0))?;
    if is_rebuild_unfinished(&config.directory)?
        || is_index_incomplete(connection)?
        || Some(generation) < read_generation(&config.directory)
    {
        return Err(StoreError::from_index_damage("it lacks commits, or is marked for a rebuild"));
    }
    Ok(())
}

/// Makes a data directory usable, with every payload that is still intact. Damaged payloads go to the quarantine. If
/// both identity files are damaged, the node in `config` becomes the owner.
pub fn repair_directory(config: &StoreConfig, forces_rebuild: bool) -> Result<RepairReport> {
    let mut problems = Vec::new();
    {
        let _lock = DirectoryLock::acquire(&config.directory)?;
        check_identity(config, &mut problems)?;
        reload_index_files(&config.directory)?;
        match IndexFile::detect_format(&config.directory).and_then(|file| file.correct_pages(true)) {
            // The recovery decides whether to wait for the disk.
            Err(StoreError::IndexUnreadable(_)) => {}
            result => problems.extend(describe_corrected_pages(result?)),
        }
    }
    let corrupt_aliases = Arc::new(Mutex::new(Vec::new()));
    let listener_aliases = corrupt_aliases.clone();
    let listener = Arc::new(move |notice| {
        if let Notice::Corrupted { alias, .. } = notice {
            listener_aliases.lock().push(alias);
        }
    });
    let config = StoreConfig { listener, ..config.clone() };
    let recovered = recover_store(&config, if forces_rebuild { Thoroughness::Rebuild } else { Thoroughness::Repair })?;
    problems.extend(recovered.rebuild_cause.map(|cause| format!("the index needed a rebuild: {cause}")));
    if recovered.missing_count > 0 {
        problems.push(format!("{} indexed payload(s) had no intact record", recovered.missing_count));
    }
    let store = Store::start_thread(&config, recovered.committer, recovered.index_file)?;
    // The object store may have packs that an index from a backup lacks, and damage that it does not know of.
    store.set_archive_synchronized(false)?;
    store.request_all_checks()?;
    if config.get_profile().is_archive && !forces_rebuild {
        store.write_entry(RESTORED_KEY, Vec::new())?;
    }
    store.volume().scrub_cursor.store(0, Ordering::Relaxed);
    let verified_count = store.scrub_payloads(u64::MAX)?.verified_count;
    problems.extend(
        corrupt_aliases.lock().iter().map(|alias| format!("the payload of alias {alias} was corrupt or unreadable")),
    );
    Ok(RepairReport {
        problems,
        verified_count,
        lost: store.read_index(read_losses)?,
        damage: store.read_damage_report()?,
    })
}
