//! The SQLite index. Everything in it except the entries can be rebuilt from the records.

pub mod consistency;
pub mod correction_zones;
pub mod corrections;
pub mod damage;
pub mod file;
pub mod header_blocks;
pub mod headers;
pub mod item_row;
mod mark_retention;
pub mod migrations;
pub mod page_checksum;
pub mod read;
pub mod row;
pub mod runs;
pub mod streams;
pub mod summaries;
pub mod tiles;
pub mod unsynced_writes;
pub mod vfs;
pub mod write;

pub const INDEX_FILE: &str = "index.sqlite";
pub const LOG_FILE: &str = "index.sqlite-wal";
pub const SHARED_MEMORY_FILE: &str = "index.sqlite-shm";
