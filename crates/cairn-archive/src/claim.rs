//! The object `cairn-archive.json`, by which one station owns a whole bucket or directory.
//!
//! Two stations in one location would be one copy with two receipts. The claim also tells an unmounted directory or a
//! wrong bucket from an archive that has lost objects: a pack counts as missing only while the claim is readable. If
//! the claim itself is missing or unreadable, a pack that the index lists takes that role.

use std::collections::BTreeSet;
use std::path::PathBuf;

use cairn_store::{ArchiveBinding, ArchiveState, Store, StoreError};
use rustix::fs::Access;
use serde::{Deserialize, Serialize};

use crate::binding::{read_bindings, read_former_claims};
use crate::bucket::{Bucket, BucketError};
use crate::confirmation::{has_confirmation, write_confirmation};
use crate::location::Location;
use crate::loss_declaration::has_declaration;
use crate::objects::{PACK_DIRECTORY, format_pack_name, parse_pack_name};

/// Bounds the requests of one search for a readable pack.
const MAX_TRIED_PACK_COUNT: usize = 16;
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
    /// The claims that the station had left when it wrote this one.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    replaced_ids: BTreeSet<String>,
}

impl Claim {
    /// Returns whether this is the archive of `bound_id`, or has replaced it after the backup from which the station's disk
    /// was restored. A claim among the station's `former_ids` is no such successor: it may be that of a mount point.
    fn continues_archive(&self, bound_id: &str, former_ids: &BTreeSet<String>) -> bool {
        self.id == bound_id || (self.replaced_ids.contains(bound_id) && !former_ids.contains(&self.id))
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ClaimError {
    /// The station's settings are wrong. It must not start, unless the location has worked before.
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
            BucketError::Unavailable(cause) | BucketError::Failed(cause) | BucketError::Incomplete(cause) => {
                Self::Outage(cause)
            }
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

/// Returns the station that has claimed the location, and the id of its claim.
pub fn read_claim_identity(bucket: &Bucket) -> Result<Option<(Owner, String)>, ClaimError> {
    Ok(read_claim(bucket)?.map(|claim| (claim.owner, claim.id)))
}

/// How to recognize a location that has been found to be this station's.
#[derive(Clone, Debug)]
pub struct Connection {
    pub claim_id: String,
    /// Whether the location had the operator's confirmation when the station connected.
    pub is_confirmed: bool,
    /// Set while the claim can be neither read nor restored.
    pub substitute: Option<ClaimSubstitute>,
}

#[derive(Clone, Debug)]
pub struct ClaimSubstitute {
    /// A readable pack that the index lists.
    pack_name: String,
    pub claim_error: String,
}

impl Connection {
    fn new(bucket: &Bucket, claim_id: &str) -> Self {
        Self { claim_id: claim_id.into(), is_confirmed: has_confirmation(bucket) == Ok(true), substitute: None }
    }

    pub fn confirm_location(&self, bucket: &Bucket) -> Result<(), ClaimError> {
        if let Some(substitute) = &self.substitute {
            return Ok(bucket.read_range(&substitute.pack_name, 0..1).map(drop)?);
        }
        match read_claim(bucket)? {
            Some(claim) if claim.id == self.claim_id => Ok(()),
            Some(claim) => {
                Err(ClaimError::Outage(format!("{CLAIM_OBJECT} is now that of node {:?}", claim.owner.node)))
            }
            None => Err(describe_missing_claim()),
        }
    }
}

fn describe_missing_claim() -> ClaimError {
    ClaimError::Outage(format!("{CLAIM_OBJECT} is missing; check that the location exists and is mounted"))
}

fn convert_write_error(bucket: &Bucket, error: BucketError) -> ClaimError {
    match (error, bucket.get_location()) {
        (BucketError::Refused(cause) | BucketError::Failed(cause), Location::Directory(_)) => {
            ClaimError::Misconfigured(format!("the directory is not writable: {cause}"))
        }
        (error, _) => error.into(),
    }
}

/// Creates the claim unless there is one, and checks that the location then has this one. Of two stations that claim
/// at once, only one reads its own claim back.
fn write_claim(
    bucket: &Bucket,
    owner: &Owner,
    claim_id: &str,
    replaced_ids: &BTreeSet<String>,
) -> Result<Connection, ClaimError> {
    let claim =
        Claim { format: ARCHIVE_FORMAT, owner: owner.clone(), id: claim_id.into(), replaced_ids: replaced_ids.clone() };
    match bucket.create_object(CLAIM_OBJECT, serde_json::to_vec(&claim).expect("a claim is valid JSON").into()) {
        Ok(()) | Err(BucketError::AlreadyExists(_)) => {}
        Err(error) => return Err(convert_write_error(bucket, error)),
    }
    read_claim(bucket)?.map_or(Ok(()), |stored| check_claim(&stored, owner))?;
    let connection = Connection::new(bucket, claim_id);
    connection.confirm_location(bucket).map(|()| connection)
}

/// Returns whether the station has indexed all of its archive, and has a local copy of every payload in it.
fn can_change_archive(state: &ArchiveState) -> bool {
    state.is_synchronized && state.packed_count == 0
}

/// Returns whether `bucket` is an unused directory, which the station claims in place of its archive once it is confirmed.
pub fn is_new_volume(bucket: &Bucket, store: &Store) -> Result<bool, ClaimError> {
    Ok(matches!(bucket.get_location(), Location::Directory(_))
        && can_change_archive(&store.read_archive_state()?)
        && read_claim(bucket)?.is_none()
        && !has_packs(bucket)?)
}

fn claim_new_archive(
    bucket: &Bucket,
    owner: &Owner,
    is_known: bool,
    replaced_ids: &BTreeSet<String>,
) -> Result<Connection, ClaimError> {
    check_unclaimed(bucket, is_known)?;
    // A station creates that directory only after its claim, so this one is the operator's.
    if bucket.has_subdirectory(PACK_DIRECTORY)? && !has_packs(bucket)? {
        write_confirmation(bucket).map_err(|error| convert_write_error(bucket, error))?;
    }
    write_claim(bucket, owner, &format!("{:032x}", rand::random::<u128>()), replaced_ids)
}

/// Claims the location, or checks that it is `owner`'s and is the archive of `binding`, the station's previous one. At
/// a new location, it also checks the permissions to list and write.
pub fn connect_location(
    bucket: &Bucket,
    store: &Store,
    owner: &Owner,
    binding: Option<&ArchiveBinding>,
    former_ids: &BTreeSet<String>,
) -> Result<Connection, ClaimError> {
    let replaced_ids = &former_ids.iter().chain(binding.and_then(|it| it.claim_id.as_ref())).cloned().collect();
    let state = store.read_archive_state()?;
    let is_known = binding.is_some_and(|binding| binding.location == bucket.get_location().to_string());
    // A store whose payloads are all local can move to an empty location.
    let expected_id =
        binding.filter(|_| is_known || state.packed_count > 0).and_then(|binding| binding.claim_id.as_deref());
    let connection = match (read_claim(bucket), expected_id) {
        (Ok(Some(claim)), _) => {
            check_claim(&claim, owner)?;
            // A station that has claimed an empty mount point has freed nothing, and changes to the volume on top of it.
            if expected_id.is_some_and(|id| !claim.continues_archive(id, former_ids)) && !can_change_archive(&state) {
                return Err(describe_wrong_archive(binding));
            }
            if is_known {
                Connection::new(bucket, &claim.id)
            } else {
                write_claim(bucket, owner, &claim.id, former_ids)?
            }
        }
        (Ok(None), None) => claim_new_archive(bucket, owner, is_known, replaced_ids)?,
        (Ok(None), Some(id)) => match find_listed_pack(bucket, store)? {
            Some(pack_name) => write_claim(bucket, owner, id, former_ids)
                .unwrap_or_else(|error| substitute_claim(bucket, id, pack_name, &error)),
            None if !is_known => return Err(describe_wrong_archive(binding)),
            // A location with other packs is no empty mount point, and an index without packs can lose none.
            None if has_packs(bucket)?
                || (matches!(bucket.get_location(), Location::S3 { .. }) && store.find_pack_after(0)?.is_none()) =>
            {
                write_claim(bucket, owner, id, former_ids)?
            }
            None if !can_change_archive(&state) || matches!(bucket.get_location(), Location::S3 { .. }) => {
                return Err(describe_missing_claim());
            }
            // Only the operator can tell a new volume from the mount point of the previous one. An empty `packs` does not
            // suffice here, because a script may create it at each boot.
            None if has_confirmation(bucket)? => claim_new_archive(bucket, owner, is_known, replaced_ids)?,
            None => {
                let advice = "if a new volume is mounted there, run `cairn archive confirm`";
                return Err(ClaimError::Outage(format!("{}; {advice}", describe_missing_claim())));
            }
        },
        (Err(error), Some(id)) if is_known => match find_listed_pack(bucket, store) {
            Ok(Some(pack_name)) => substitute_claim(bucket, id, pack_name, &error),
            _ => return Err(error),
        },
        (Err(error), _) => return Err(error),
    };
    if !is_known {
        bucket.visit_objects(&format!("{PACK_DIRECTORY}/00"), |_| false)?;
    }
    Ok(connection)
}

/// Makes the checks of a start that need no write and no open store. `binding_directories` are those of the station's
/// settings. A location that the station has used before passes without a request, because it never prevents a start.
pub fn check_location(
    bucket: &Bucket,
    owner: &Owner,
    state: &ArchiveState,
    binding_directories: &[PathBuf],
) -> Result<(), ClaimError> {
    let bindings = Vec::from_iter(state.binding.iter().cloned().chain(read_bindings(binding_directories)));
    let binding = bindings.first();
    if binding.is_some_and(|binding| binding.location == bucket.get_location().to_string())
        || find_bound_claim(bucket, owner, &bindings).is_some()
    {
        return Ok(());
    }
    let needs_packs = state.packed_count > 0 && !has_declaration(binding_directories);
    let expected_id = binding.filter(|_| needs_packs).and_then(|binding| binding.claim_id.as_ref());
    let former_ids = read_former_claims(binding_directories);
    let is_own_archive = match (read_claim(bucket)?, expected_id) {
        (Some(claim), id) => {
            check_claim(&claim, owner).map(|()| id.is_none_or(|id| claim.continues_archive(id, &former_ids)))?
        }
        (None, Some(_)) => has_packs(bucket)?,
        (None, None) => check_unclaimed(bucket, false).map(|()| true)?,
    };
    if !is_own_archive {
        return Err(describe_wrong_archive(binding));
    }
    if let (Location::Directory(path), None) = (bucket.get_location().clone(), expected_id) {
        let access = bucket.run_blocking(move || Ok(rustix::fs::access(&path, Access::WRITE_OK)))?;
        access.map_err(|error| ClaimError::Misconfigured(format!("the directory is not writable: {error}")))?;
    }
    Ok(())
}

/// Returns the connection to the location if that has the claim which one of `bindings` names for it.
pub fn find_bound_claim(bucket: &Bucket, owner: &Owner, bindings: &[ArchiveBinding]) -> Option<Connection> {
    let location = bucket.get_location().to_string();
    let mut ids = bindings.iter().filter(|it| it.location == location).filter_map(|it| it.claim_id.as_ref());
    let claim = read_claim(bucket).ok()??;
    let is_bound = check_claim(&claim, owner).is_ok() && ids.any(|id| *id == claim.id);
    is_bound.then(|| Connection::new(bucket, &claim.id))
}

fn substitute_claim(bucket: &Bucket, claim_id: &str, pack_name: String, error: &ClaimError) -> Connection {
    let substitute = Some(ClaimSubstitute { pack_name, claim_error: error.to_string() });
    Connection { substitute, ..Connection::new(bucket, claim_id) }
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

fn describe_wrong_archive(binding: Option<&ArchiveBinding>) -> ClaimError {
    let location = binding.map_or("", |binding| &binding.location);
    ClaimError::Misconfigured(format!(
        "it is not the archive that this station had at {location}, or a whole copy of it; if that is gone, run \
         `cairn archive declare-lost` with that location set"
    ))
}

/// Returns the name of a readable pack that the store lists. No other station has a pack of that name.
fn find_listed_pack(bucket: &Bucket, store: &Store) -> Result<Option<String>, ClaimError> {
    // Lifecycle rules delete or archive the oldest objects first.
    let mut hashes = Vec::from_iter(store.find_last_pack()?.map(|pack| pack.stored.hash));
    let result = bucket.visit_objects(PACK_DIRECTORY, |object| {
        let hash = parse_pack_name(object.location.as_ref());
        hashes.extend(hash.filter(|hash| matches!(store.find_pack_by_hash(hash), Ok(Some(_)))));
        hashes.len() < MAX_TRIED_PACK_COUNT
    });
    let listing_error = BucketError::extract_incomplete(result)?;
    match (hashes.iter().map(format_pack_name).find(|name| bucket.read_range(name, 0..1).is_ok()), listing_error) {
        (None, Some(error)) => Err(error.into()),
        (name, _) => Ok(name),
    }
}

fn has_packs(bucket: &Bucket) -> Result<bool, ClaimError> {
    let mut has_pack = false;
    let result = bucket.visit_objects(PACK_DIRECTORY, |object| {
        has_pack = parse_pack_name(object.location.as_ref()).is_some();
        !has_pack
    });
    match result {
        Err(BucketError::Refused(cause)) if cause.contains("NoSuchBucket") => Err(BucketError::NotFound(cause).into()),
        result => Ok(result.map(|()| has_pack)?),
    }
}

/// `is_known`: the station has used this location before, so packs in it are its own.
fn check_unclaimed(bucket: &Bucket, is_known: bool) -> Result<(), ClaimError> {
    if let Location::Directory(path) = bucket.get_location().clone() {
        let find_refusal = move || {
            let Some(path) = path.canonicalize().ok().filter(|path| path.is_dir()) else {
                return Some("it is not an existing directory".into());
            };
            let ancestor = path.ancestors().skip(1).find(|ancestor| ancestor.join(CLAIM_OBJECT).exists())?;
            Some(format!("it is inside the archive {}", ancestor.display()))
        };
        if let Some(reason) = bucket.run_blocking(move || Ok(find_refusal()))? {
            return Err(ClaimError::Misconfigured(reason));
        }
    }
    if !is_known && has_packs(bucket)? {
        let reason = format!("it holds packs but no {CLAIM_OBJECT}; use an empty location, and `cairn import` these");
        return Err(ClaimError::Misconfigured(reason));
    }
    Ok(())
}
