//! A real store with an archive in memory or in a directory, under injected faults. tests/test_archive.py uses S3.

mod claims;
mod damage;
mod faulty_objects;
mod fixture;
mod listings;
mod mount_points;
mod outages;
mod recovery;
mod rollbacks;
mod search;
#[path = "../../../cairn-store/tests/store/support.rs"]
mod support;
mod tiering;
mod transfers;
