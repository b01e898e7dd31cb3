//! A station's second storage tier: packs in an S3 bucket or a directory, each with a GeoParquet index beside it.
//!
//! `cairn-store` decides what a pack holds and where each payload is. This crate moves the bytes: it claims the
//! location, uploads and verifies packs, frees local space, scrubs the packs, and indexes them again after a disk is
//! lost. docs/object-storage.md is the manual. All calls block, so none may be made from an asynchronous task.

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
