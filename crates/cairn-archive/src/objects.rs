//! The names of packs and their indexes: `packs/HH/HASH.pack` and `packs/HH/HASH.INDEX_HASH.parquet`.
//!
//! Each hash is the BLAKE3 hash of its object in hexadecimal, and `HH` is the start of `HASH`.
//!
//! The archive's other objects:
//!
//! | Object | Content |
//! | --- | --- |
//! | `cairn-archive.json` | `format` (1), the owner's `node` and `fleet`, a random `id`, and the `replaced_ids` of its earlier archives |
//! | `cairn-archive.confirmed` | Empty; the operator has confirmed this directory |
//! | `manifests/NUMBER.HASH.COPY.records` | Each complete manifest that the station has applied. Cairn merges the files of one number. |
//! | `damaged/HASH` | Empty; that pack was found altered |

use std::collections::HashMap;

use blake3::Hash;
use bytes::Bytes;
use object_store::ObjectMeta;

use crate::bucket::{Bucket, BucketError};

pub const PACK_DIRECTORY: &str = "packs";

pub fn format_pack_name(hash: &Hash) -> String {
    format!("{PACK_DIRECTORY}/{}/{hash}.pack", &hash.to_hex()[..2])
}

/// The inverse of [`format_pack_name`].
pub fn parse_pack_name(name: &str) -> Option<Hash> {
    let hash = Hash::from_hex(name.strip_suffix(".pack")?.rsplit('/').next()?).ok()?;
    (name == format_pack_name(&hash)).then_some(hash)
}

pub fn format_index_name(pack_hash: &Hash, index_hash: &Hash) -> String {
    format!("{PACK_DIRECTORY}/{}/{pack_hash}.{index_hash}.parquet", &pack_hash.to_hex()[..2])
}

/// What a listing shows of one pack.
#[derive(Clone, Debug)]
pub struct ListedPack {
    pub hash: Hash,
    /// `None` if only its index exists.
    pub size_bytes: Option<u64>,
    /// Empty if the upload was interrupted, or the index was deleted.
    pub index_hashes: Vec<Hash>,
    modified_at_ms: i64,
}

impl ListedPack {
    pub fn get_name(&self) -> String {
        format_pack_name(&self.hash)
    }
}

pub struct PackListing {
    /// Newest first.
    pub packs: Vec<ListedPack>,
    /// Set if a part of the location could not be listed, so that `packs` may lack some.
    pub error: Option<BucketError>,
}

/// Lists the packs whose hash `is_selected` accepts. Objects with other names are ignored.
pub fn list_packs(bucket: &Bucket, is_selected: impl Fn(&Hash) -> bool) -> Result<PackListing, BucketError> {
    list_and_visit_packs(bucket, is_selected, |_| ())
}

/// As [`list_packs`], and passes every listed object to `visit_object`.
pub fn list_and_visit_packs(
    bucket: &Bucket,
    is_selected: impl Fn(&Hash) -> bool,
    mut visit_object: impl FnMut(&ObjectMeta),
) -> Result<PackListing, BucketError> {
    let mut packs = HashMap::new();
    let result = bucket.visit_objects(PACK_DIRECTORY, |object| {
        visit_object(&object);
        let parts: Vec<_> = object.location.filename().unwrap_or_default().split('.').collect();
        let Some(hash) = Hash::from_hex(parts[0]).ok().filter(&is_selected) else { return true };
        let new_pack = || ListedPack { hash, size_bytes: None, index_hashes: Vec::new(), modified_at_ms: 0 };
        if object.location.as_ref() == format_pack_name(&hash) {
            let pack = packs.entry(hash).or_insert_with(new_pack);
            pack.size_bytes = Some(object.size);
            pack.modified_at_ms = object.last_modified.timestamp_millis();
        } else if let [_, index_hash, "parquet"] = parts[..]
            && let Ok(index_hash) = Hash::from_hex(index_hash)
        {
            packs.entry(hash).or_insert_with(new_pack).index_hashes.push(index_hash);
        }
        true
    });
    let error = BucketError::extract_incomplete(result)?;
    let mut packs: Vec<_> = packs.into_values().collect();
    packs.sort_unstable_by_key(|pack| (std::cmp::Reverse(pack.modified_at_ms), *pack.hash.as_bytes()));
    Ok(PackListing { packs, error })
}

/// Returns the pack's bytes, unverified. They are empty if it does not exist.
pub fn read_pack(bucket: &Bucket, hash: &Hash) -> Result<Bytes, BucketError> {
    match bucket.read_object(&format_pack_name(hash)) {
        Err(BucketError::NotFound(_)) => Ok(Bytes::new()),
        result => result,
    }
}

/// Creates the object unless it exists, and returns whether it then reads back as `bytes`, whose hash is `hash`.
pub fn create_and_verify(bucket: &Bucket, name: &str, bytes: Bytes, hash: &Hash) -> Result<bool, BucketError> {
    match bucket.create_object(name, bytes) {
        Ok(()) | Err(BucketError::AlreadyExists(_)) => Ok(bucket.hash_object(name)? == *hash),
        Err(error) => Err(error),
    }
}
