//! The object `cairn-archive.json`, by which one station owns a whole bucket or directory.
//!
//! Two stations in one location would be one copy with two receipts. The claim also tells an unmounted directory or a
//! wrong bucket from an archive that has lost objects: a pack counts as missing only while the claim is readable.

use cairn_store::{ArchiveBinding, Store, StoreError};
use serde::{Deserialize, Serialize};

use crate::bucket::{Bucket, BucketError};
use crate::location::Location;
use crate::objects::{PACK_DIRECTORY, format_pack_name};

const CLAIM_OBJECT: &str = "cairn-archive.json";
const ARCHIVE_FORMAT: u32 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub node: String,
    /// The hash of the fleet's certificate, in hexadecimal.
    pub fleet: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Claim {
    format: u32,
    #[serde(flatten)]
    owner: Owner,
    id: String,
}

#[derive(Debug, thiserror::Error)]
pub enum ClaimError {
    /// The station's settings are wrong, so it must not start.
    #[error("{0}")]
    Misconfigured(String),
    /// The station carries on, and tries again.
    #[error("{0}")]
    Outage(String),
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl From<BucketError> for ClaimError {
    fn from(error: BucketError) -> Self {
        match error {
            BucketError::Unreachable(cause) => Self::Outage(cause),
            BucketError::NotFound(cause) => Self::Misconfigured(format!("the bucket does not exist: {cause}")),
            error => Self::Misconfigured(format!("check the credentials, their permissions and the region: {error}")),
        }
    }
}

fn read_claim(bucket: &Bucket) -> Result<Option<Claim>, ClaimError> {
    match bucket.read_object(CLAIM_OBJECT) {
        Err(BucketError::NotFound(_)) => Ok(None),
        result => serde_json::from_slice(&result?).map(Some).map_err(|error| {
            ClaimError::Outage(format!(
                "{CLAIM_OBJECT} is damaged ({error}); delete it if the location is this station's"
            ))
        }),
    }
}

/// Succeeds only if the location is reachable now, and has the claim with `claim_id`.
pub fn confirm_claim(bucket: &Bucket, claim_id: &str) -> Result<(), ClaimError> {
    match read_claim(bucket)? {
        Some(claim) if claim.id == claim_id => Ok(()),
        Some(claim) => Err(ClaimError::Outage(format!("{CLAIM_OBJECT} is now that of node {:?}", claim.owner.node))),
        None => Err(ClaimError::Outage(format!("{CLAIM_OBJECT} is missing; check that the location is mounted"))),
    }
}

/// Claims the location, or checks that it is `owner`'s and has the store's packs. Also checks the permissions to read,
/// list and write. Returns the claim's id.
pub fn connect_location(bucket: &Bucket, store: &Store, owner: &Owner) -> Result<String, ClaimError> {
    let (state, location) = (store.read_archive_state()?, bucket.get_location().to_string());
    let is_same_location = state.binding.as_ref().is_some_and(|binding| binding.location == location);
    // A store whose payloads are all local can move to an empty location.
    let required_id =
        state.binding.as_ref().filter(|_| is_same_location || state.packed_count > 0).map(|binding| &binding.claim_id);
    let claim = match (read_claim(bucket)?, required_id) {
        (Some(claim), _) => claim,
        (None, None) => {
            check_unclaimed(bucket)?;
            Claim { format: ARCHIVE_FORMAT, owner: owner.clone(), id: format!("{:032x}", rand::random::<u128>()) }
        }
        (None, Some(id)) if has_first_pack(bucket, store)? => {
            Claim { format: ARCHIVE_FORMAT, owner: owner.clone(), id: id.clone() }
        }
        (None, Some(_)) if is_same_location => {
            return Err(ClaimError::Outage(format!(
                "{CLAIM_OBJECT} is missing; check that the location exists and is mounted"
            )));
        }
        (None, Some(_)) => return Err(describe_wrong_archive(&state.binding)),
    };
    check_claim(&claim, owner)?;
    if required_id.is_some_and(|id| *id != claim.id) {
        return Err(describe_wrong_archive(&state.binding));
    }
    // The write is conditional, so of two stations that claim at once, only one reads its own claim back.
    match bucket.create_object(CLAIM_OBJECT, serde_json::to_vec(&claim).expect("a claim is valid JSON").into()) {
        Ok(()) | Err(BucketError::AlreadyExists(_)) => {}
        Err(error) => return Err(error.into()),
    }
    confirm_claim(bucket, &claim.id)?;
    bucket.visit_objects(&format!("{PACK_DIRECTORY}/00"), |_| false)?;
    let binding = ArchiveBinding { location, claim_id: claim.id.clone() };
    if state.binding.as_ref() != Some(&binding) {
        store.set_archive_synchronized(false)?;
        store.bind_archive(binding)?;
    }
    Ok(claim.id)
}

fn check_claim(claim: &Claim, owner: &Owner) -> Result<(), ClaimError> {
    let reason = if claim.format > ARCHIVE_FORMAT {
        format!("its format {} is above this release's {ARCHIVE_FORMAT}; install a newer release", claim.format)
    } else if claim.owner.fleet != owner.fleet {
        format!("it belongs to node {:?} of another fleet", claim.owner.node)
    } else if claim.owner.node != owner.node {
        format!("it belongs to station {:?}; each station needs a bucket or directory of its own", claim.owner.node)
    } else {
        return Ok(());
    };
    Err(ClaimError::Misconfigured(reason))
}

fn describe_wrong_archive(binding: &Option<ArchiveBinding>) -> ClaimError {
    let location = binding.as_ref().map_or("", |binding| &binding.location);
    ClaimError::Misconfigured(format!(
        "it is not the archive that this station had at {location}, or a whole copy of it"
    ))
}

/// Returns whether the oldest pack that the store lists is there, which shows that only the claim was deleted.
fn has_first_pack(bucket: &Bucket, store: &Store) -> Result<bool, ClaimError> {
    let Some(pack) = store.find_pack_after(0)? else { return Ok(false) };
    match bucket.read_size(&format_pack_name(&pack.stored.hash)) {
        Err(BucketError::NotFound(_)) => Ok(false),
        result => Ok(result.map(|_| true)?),
    }
}

fn check_unclaimed(bucket: &Bucket) -> Result<(), ClaimError> {
    if let Location::Directory(path) = bucket.get_location() {
        if !path.is_dir() {
            return Err(ClaimError::Misconfigured("it is not an existing directory".into()));
        }
        if let Some(ancestor) = path.ancestors().find(|ancestor| ancestor.join(CLAIM_OBJECT).exists()) {
            return Err(ClaimError::Misconfigured(format!("it is inside the archive {}", ancestor.display())));
        }
    }
    let mut has_packs = false;
    let result = bucket.visit_objects(PACK_DIRECTORY, |_| {
        has_packs = true;
        false
    });
    match result {
        Err(BucketError::Refused(cause)) if cause.contains("NoSuchBucket") => {
            return Err(BucketError::NotFound(cause).into());
        }
        result => result?,
    }
    if has_packs {
        let reason = format!("it holds packs but no {CLAIM_OBJECT}; use an empty location, and `cairn import` these");
        return Err(ClaimError::Misconfigured(reason));
    }
    Ok(())
}
