//! Reading the index of a killed node from outside it.

use std::fs;

use cairn_store::IndexView;

use crate::recovery::*;
use crate::support::*;

#[test]
fn a_log_that_has_only_a_header_or_an_invalid_one_prevents_no_read_and_stays_unchanged() {
    let edits: [fn(&mut Vec<u8>); 4] =
        [|log| log.truncate(32), |log| log[0] ^= 0xFF, |log| log[11] ^= 0xFF, |log| log.truncate(100)];
    for (edit_log, has_shared_memory) in edits.into_iter().flat_map(|edit| [(edit, true), (edit, false)]) {
        let (original, disk) = (fill_disk(ROBOT), Disk::new(ROBOT));
        let _store = original.open_store();
        copy_directory(original.path(), disk.path());
        if !has_shared_memory {
            fs::remove_file(disk.path().join("index.sqlite-shm")).unwrap();
        }
        let path = disk.path().join("index.sqlite-wal");
        let mut log = fs::read(&path).unwrap();
        edit_log(&mut log);
        fs::write(&path, &log).unwrap();
        let entries = IndexView::open(disk.path()).unwrap().unwrap().read_entries().unwrap();
        assert_eq!(entries, [("key".into(), "value".into())]);
        assert_eq!(fs::read(path).unwrap(), log);
    }
}
