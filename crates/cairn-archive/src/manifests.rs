//! Copies of the signed manifest, as `manifests/NUMBER.HASH.COPY.records`.
//!
//! A station that is rebuilt from its archive alone needs them to apply retractions and revocations. `COPY` is 0 unless
//! an earlier copy is damaged.

use std::collections::HashSet;

use anyhow::{Result, bail};
use blake3::Hash;
use bytes::Bytes;

use crate::bucket::{Bucket, BucketError};
use crate::objects::create_and_verify;

const MANIFEST_DIRECTORY: &str = "manifests";
const MAX_COPY_COUNT: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ManifestFile {
    pub number: u64,
    /// In the format of a bundle's `manifest.records`. The reader checks the signatures.
    pub bytes: Bytes,
}

/// Makes sure that the archive has an intact copy of `manifest`.
pub fn upload_manifest(bucket: &Bucket, manifest: &ManifestFile) -> Result<()> {
    let hash = blake3::hash(&manifest.bytes);
    for copy_index in 0..MAX_COPY_COUNT {
        let name = format!("{MANIFEST_DIRECTORY}/{}.{hash}.{copy_index}.records", manifest.number);
        let is_intact = match bucket.hash_object(&name) {
            Err(BucketError::NotFound(_)) => create_and_verify(bucket, &name, manifest.bytes.clone(), &hash)?,
            Err(error) if bucket.read_size(&name).is_err() => return Err(error.into()),
            result => result == Ok(hash),
        };
        if is_intact {
            return Ok(());
        }
    }
    bail!("{MANIFEST_DIRECTORY}/ has {MAX_COPY_COUNT} unreadable copies of manifest {}; delete them", manifest.number)
}

pub struct ManifestSearch {
    /// The different intact files with the highest number. The pages of a manifest can arrive apart, and neither names nor
    /// modification times, which a copy changes, show which file has them all. So the caller merges them.
    pub files: Vec<ManifestFile>,
    /// Set if a file with other pages, and that number or a higher one, may exist and is damaged or could not be read.
    pub error: Option<BucketError>,
}

/// Considers only the manifests whose number is at least `min_number`.
pub fn read_newest_manifest(bucket: &Bucket, min_number: u64) -> Result<ManifestSearch, BucketError> {
    let mut candidates = Vec::new();
    let result = bucket.visit_objects(MANIFEST_DIRECTORY, |object| {
        let parts: Vec<_> = object.location.filename().unwrap_or_default().split('.').collect();
        if let [number, hash, _, "records"] = parts[..]
            && let (Ok(number), Ok(hash)) = (number.parse::<u64>(), Hash::from_hex(hash))
            && number >= min_number
        {
            candidates.push((number, hash, object));
        }
        true
    });
    let listing_error = BucketError::extract_incomplete(result)?;
    candidates.sort_by_key(|(number, ..)| std::cmp::Reverse(*number));
    let (mut files, mut intact_hashes, mut read_errors) = (Vec::<ManifestFile>::new(), HashSet::new(), Vec::new());
    for (number, hash, object) in candidates {
        if files.first().is_some_and(|file| file.number > number) || read_errors.len() == MAX_COPY_COUNT {
            break;
        } else if intact_hashes.contains(&hash) {
            continue;
        }
        match bucket.read_object(object.location.as_ref()) {
            Ok(bytes) if blake3::hash(&bytes) == hash => {
                read_errors.retain(|(other_hash, _)| *other_hash != hash);
                intact_hashes.insert(hash);
                files.push(ManifestFile { number, bytes });
            }
            Ok(_) => read_errors.push((hash, BucketError::Failed(format!("{} is damaged", object.location)))),
            Err(error) => read_errors.push((hash, error)),
        }
    }
    Ok(ManifestSearch { files, error: listing_error.or(read_errors.into_iter().next().map(|(_, error)| error)) })
}
