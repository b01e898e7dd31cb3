//! A station's second storage tier: packs in an S3 bucket or a directory, each with a GeoParquet index beside it.
//!
//! `cairn-store` decides what a pack holds and where each payload is. This crate moves the bytes: it claims the
//! location, uploads and verifies packs, frees local space, scrubs the packs, and indexes them again after a disk is
//! lost. docs/object-storage.md is the manual. All calls block, so none may be made from an asynchronous task.
//!
//! | Event | Result |
//! | --- | --- |
//! | An error of authorization, clock, quota, rate or storage class | An outage of those objects; the others keep working. A pack whose upload keeps failing gets another name. |
//! | A pack is missing or altered, or is unreadable for 30 s while others are readable | A loss of its damaged payloads. Those that are still local get a new pack. If the pack returns, so does each record that is intact in it. |
//! | The local copy of a packed payload is damaged | The packed copy takes its place, once its pack has been checked. Requests for its id wait for that, until 20 s after the damage was found. |
//! | The location has foreign entries, such as `.snapshot` | They are not read. |
//! | `cairn-archive.json` is missing, or an index or the manifest is missing or damaged | It is written again. The log names a damaged index, which you can delete. |
//! | The local disk or index is lost | A new disk needs `cairn fleet init-disk`; a lost index needs nothing. The start reads the packs' indexes and the manifest. Only the rest comes from peers. The station receipts each pack's payloads once it has read the pack, and may report `catching_up` until then. |
//!
//! A loss is unrepaired while `archive.unrecovered_count` of the status is above 0. That is the part of `missing_count`
//! that the station has lost or refused. After a new or restored disk, it is all that the station lacked.

mod adoption;
mod archive;
mod binding;
mod bucket;
mod checked_contents;
mod claim;
mod confirmation;
mod damage_markers;
mod directory;
pub mod geoparquet;
mod location;
mod loss_declaration;
mod manifests;
mod objects;
mod pack_index;
mod pack_links;
mod paged_listing;
mod reader;
mod scrub;
mod tiering;
mod verification;
mod worker;

pub use archive::{Archive, ArchiveSettings};
pub use bucket::{Bucket, BucketError};
pub use claim::{ClaimError, Owner, check_location, read_claim_identity};
pub use location::{Credentials, Location};
pub use manifests::{ManifestFile, ManifestSearch, read_newest_manifest};
pub use objects::{ListedPack, PackListing, list_packs, read_pack};
pub use tiering::write_pack;
pub use verification::{PackReport, check_packs};
pub use worker::{ArchiveControl, ArchiveWorker, NodeCallbacks};
