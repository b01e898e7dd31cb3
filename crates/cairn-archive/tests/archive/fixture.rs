//! A station's store and archive, driven step by step.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cairn_archive::{Archive, ArchiveSettings, Bucket, Location, Owner};
use cairn_model::observation::Metadata;
use cairn_model::storage::RestoredState;
use cairn_store::{Notice, Planning, Store};
use futures_util::{FutureExt, StreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};

use crate::faulty_objects::FaultyObjects;
use crate::support::*;

pub const STORAGE_BYTES: u64 = 4 << 20;

/// Frees every local copy as soon as it is in a pack.
pub fn create_settings(node: &str) -> ArchiveSettings {
    let owner = Owner { node: node.into(), fleet: "fleet".into() };
    ArchiveSettings {
        owner,
        local_share: 0.0,
        pack_delay: Duration::ZERO,
        scrub_bytes_per_day: 0,
        scrub_period: Duration::from_secs(86_400),
        binding_directories: Vec::new(),
    }
}

/// Samples have one to three chunks, and every third has an envelope that is too long for a local row.
pub fn create_sample(sequence: u32) -> Sample {
    let properties = if sequence.is_multiple_of(3) { format!("{{{:600}}}", "") } else { String::new() };
    Sample::with_metadata(
        sequence,
        1 + sequence * 40_013 % 150_000,
        Metadata { properties, ..create_metadata(sequence) },
    )
}

pub fn create_objects() -> Arc<FaultyObjects> {
    FaultyObjects::new(Arc::default())
}

pub struct Station {
    pub archive: Archive,
    pub store: Store,
    pub restored: RestoredState,
}

impl Station {
    pub fn open_unconnected(disk: &Disk, objects: &Arc<FaultyObjects>, settings: ArchiveSettings) -> Self {
        let (store, restored) = disk.restore_store();
        // The objects are in memory, but a station also examines the directory before it claims it.
        let path = std::path::Path::new(env!("CARGO_TARGET_TMPDIR")).join("memory-archive");
        std::fs::create_dir_all(path.join("packs")).unwrap();
        let location = Location::Directory(path);
        let archive =
            Archive::new(store.clone(), Bucket::with_object_store(location, objects.clone()).unwrap(), settings);
        Self { archive, store, restored }
    }

    /// Opens and connects as a node does, so that `restored` includes the adopted packs.
    pub fn open(disk: &Disk, objects: &Arc<FaultyObjects>) -> Self {
        loop {
            let station = Self::open_unconnected(disk, objects, create_settings("station"));
            let was_synchronized = station.store.read_archive_state().unwrap().is_synchronized;
            station.connect_archive().unwrap();
            if was_synchronized {
                return station;
            }
        }
    }

    pub fn connect_archive(&self) -> anyhow::Result<()> {
        self.archive.connect_location()?;
        self.archive.synchronize_index()
    }

    /// Returns [`Planning::Advanced`] if another call may do more.
    pub fn upload_packs(&self, accepts_small: bool) -> anyhow::Result<Planning> {
        let planning = self.archive.plan_packs(accepts_small)?;
        Ok(if self.archive.upload_packs()? { Planning::Advanced } else { planning })
    }

    /// Checks every pack once.
    pub fn verify_packs(&self) -> anyhow::Result<()> {
        self.store.request_all_checks()?;
        while !self.store.list_due_packs(1..=i64::MAX, 1)?.is_empty() {
            self.archive.check_due_packs()?;
        }
        Ok(())
    }

    /// Puts each sample in a pack of its own, and returns the names of those.
    pub fn pack_separately(&self, sequences: impl IntoIterator<Item = u32>) -> Vec<Path> {
        let pack_sample = |sequence| {
            self.receive_samples([sequence]);
            self.pack_everything();
            let hash = self.store.find_last_pack().unwrap().unwrap().stored.hash.to_hex();
            format!("packs/{}/{hash}.pack", &hash[..2]).into()
        };
        sequences.into_iter().map(pack_sample).collect()
    }

    pub fn receive_samples(&self, sequences: impl IntoIterator<Item = u32>) {
        sequences.into_iter().for_each(|sequence| drop(receive_sample(&self.store, &create_sample(sequence)).unwrap()));
    }

    pub fn pack_everything(&self) {
        while self.upload_packs(true).unwrap() == Planning::Advanced {}
        self.archive.release_packs().unwrap();
    }

    pub fn check_samples(&self, sequences: impl IntoIterator<Item = u32>) {
        sequences.into_iter().for_each(|sequence| check_sample(&self.store, &create_sample(sequence)).unwrap());
    }
}

/// Returns the sorted sequences that the store has quarantined since the last call.
pub fn list_corrupted(disk: &Disk) -> Vec<u32> {
    let get_sequence = |notice| match notice {
        Notice::Corrupted { alias, .. } => Some(alias.sequence),
        Notice::IndexDamaged => panic!("the index is damaged"),
        _ => None,
    };
    let mut sequences: Vec<_> = disk.notices.try_iter().filter_map(get_sequence).collect();
    sequences.sort_unstable();
    sequences
}

/// Returns the sorted names that end in `suffix`.
pub fn list_names(objects: &InMemory, suffix: &str) -> Vec<Path> {
    let names = objects.list(None).map(|object| object.unwrap().location).collect::<Vec<_>>().now_or_never().unwrap();
    names.into_iter().filter(|name| name.as_ref().ends_with(suffix)).collect()
}

pub fn delete_object(objects: &InMemory, name: &Path) {
    objects.delete(name).now_or_never().unwrap().unwrap();
}

pub fn edit_object(objects: &InMemory, name: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes: Vec<u8> =
        objects.get(name).now_or_never().unwrap().unwrap().bytes().now_or_never().unwrap().unwrap().into();
    edit(&mut bytes);
    objects.put(name, Bytes::from(bytes).into()).now_or_never().unwrap().unwrap();
}
