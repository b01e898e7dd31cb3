//! A server whose pages are truncated without a continuation token.

use cairn_archive::{Bucket, Location, list_packs};

use crate::fixture::*;
use crate::support::*;

#[test]
fn a_rebuild_and_a_catch_up_find_the_packs_beyond_a_truncated_page() {
    let (disk, backup, objects) = (Disk::new(STATION), Disk::new(STATION), create_objects());
    drop(Station::open(&disk, &objects));
    copy_directory(disk.path(), backup.path());
    Station::open(&disk, &objects).pack_separately(0..6);
    *objects.page_key_count.lock() = 3;

    let bucket = Bucket::with_object_store(Location::Directory(std::env::temp_dir()), objects.clone()).unwrap();
    assert_eq!(list_packs(&bucket, |_| true).unwrap().packs.len(), 6);
    Station::open(&Disk::new(STATION), &objects).check_samples(0..6);
    let restored = Station::open(&backup, &objects);
    restored.archive.register_packs().unwrap();
    restored.verify_packs().unwrap();
    restored.check_samples(0..6);
}
