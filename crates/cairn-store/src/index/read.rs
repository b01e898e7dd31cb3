//! Read-only connections, and the reads that recovery and inspection share.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use cairn_model::alias::{AliasSet, EncodedAliasSet, SEQUENCE_LIMIT, StreamId};
use cairn_model::sequence_set::SequenceSet;
use parking_lot::Mutex;
use rusqlite::{Connection, OptionalExtension};

use super::file::IndexFile;
use crate::error::{Result, StoreError};

/// The store's own entries start with a zero byte and a small letter. The state machine's start with a letter.
pub const UNMARKED_ENTRY_KEY: &[u8] = b"\0unmarked";
/// Each connection takes two file descriptors, and has its own page cache.
const MAX_CONNECTION_COUNT: usize = 16;
/// A query of runs uses more statements than the default of 16.
const MAX_CACHED_STATEMENT_COUNT: usize = 48;
const MAX_CACHE_BYTES: u64 = 2 << 20;
/// A read that finds no free connection then tries the others again: this one may be a long read's, or its own query's.
const SLOT_TIMEOUT: Duration = Duration::from_millis(2);
/// A nested read would wait for its own thread.
const FIRST_CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);

/// Connections that open on demand. In WAL mode they never wait for the writer.
pub struct ConnectionPool {
    file: IndexFile,
    /// That of the file which the writer has open.
    file_id: (u64, u64),
    cache_bytes: u64,
    slots: [Mutex<Option<Connection>>; MAX_CONNECTION_COUNT],
}

impl ConnectionPool {
    /// Opens the first connection, so that reads go on even if no other one can be opened.
    pub fn new(file: IndexFile, cache_bytes: u64) -> Result<Self> {
        let (file_id, cache_bytes) = (file.read_file_id()?, cache_bytes.min(MAX_CACHE_BYTES));
        let pool = Self { file, file_id, cache_bytes, slots: Default::default() };
        *pool.slots[0].lock() = Some(pool.open_connection()?);
        Ok(pool)
    }

    fn open_connection(&self) -> Result<Connection> {
        if self.file.read_file_id()? != self.file_id {
            return Err(io::Error::other("the path of the index leads to another file").into());
        }
        let connection = self.file.open_reader()?;
        connection.execute_batch(&format!("PRAGMA cache_size = -{}", self.cache_bytes >> 10))?;
        connection.set_prepared_statement_cache_capacity(MAX_CACHED_STATEMENT_COUNT);
        // SQLite opens the log at the first read.
        connection.prepare("SELECT 1 FROM state")?.exists([])?;
        Ok(connection)
    }

    /// A failure to open a connection says nothing about the index, so the read then waits for the first one.
    pub fn run_read<T>(&self, read: impl FnOnce(&mut Connection) -> Result<T>) -> Result<T> {
        let wait_for_slot = || self.slots[rand::random_range(0..MAX_CONNECTION_COUNT)].try_lock_for(SLOT_TIMEOUT);
        let mut slot = loop {
            if let Some(slot) = self.slots.iter().find_map(Mutex::try_lock).or_else(wait_for_slot) {
                break slot;
            }
        };
        if slot.is_none() {
            match self.open_connection() {
                Ok(connection) => *slot = Some(connection),
                Err(error) => {
                    tracing::debug!(%error, "cannot open another reader of the index");
                    drop(slot);
                    slot =
                        self.slots[0].try_lock_for(FIRST_CONNECTION_TIMEOUT).ok_or_else(|| io::Error::other(error))?;
                }
            }
        }
        read(slot.as_mut().expect("the first slot always has a connection"))
    }
}

/// Returns the aliases whose bits are set in `column` of `alias_words`.
pub fn read_alias_set(connection: &Connection, column: &str) -> Result<AliasSet> {
    select_alias_set(connection, &format!("SELECT stream, word, {column} FROM alias_words"), [])
}

/// Returns the aliases in the rows of `sql`, which selects a stream, a word index and that word's bits.
pub fn select_alias_set(connection: &Connection, sql: &str, parameters: impl rusqlite::Params) -> Result<AliasSet> {
    let mut statement = connection.prepare_cached(sql)?;
    let mut rows = statement.query(parameters)?;
    let (mut set, mut stream, mut sequences) = (AliasSet::new(), StreamId(0), SequenceSet::new());
    while let Some(row) = rows.next()? {
        let (row_stream, word, bits): (i64, u32, i64) = row.try_into()?;
        if word >= SEQUENCE_LIMIT / 64 {
            return Err(StoreError::IndexDamaged(format!("alias word {word} is out of range")));
        }
        if row_stream as u64 != stream.0 {
            set.insert_stream(stream, std::mem::take(&mut sequences));
            stream = StreamId(row_stream as u64);
        }
        sequences.insert_word(word, bits.cast_unsigned());
    }
    set.insert_stream(stream, sequences);
    Ok(set)
}

/// Returns the state machine's entries, sorted by key.
pub fn read_entries(connection: &Connection) -> Result<Vec<(Bytes, Bytes)>> {
    let mut statement =
        connection.prepare("SELECT key, value FROM entries WHERE key NOT BETWEEN x'0061' AND x'007b' ORDER BY key")?;
    let decode = |row: &rusqlite::Row| Ok((row.get::<_, Vec<u8>>(0)?.into(), row.get::<_, Vec<u8>>(1)?.into()));
    statement.query_and_then([], decode)?.collect()
}

/// Decodes the entry of `key`, or returns the default if there is none.
pub fn read_entry<Value: prost::Message + Default>(connection: &Connection, key: &[u8]) -> Result<Value> {
    find_entry(connection, key).map(Option::unwrap_or_default)
}

pub fn find_entry<Value: prost::Message + Default>(connection: &Connection, key: &[u8]) -> Result<Option<Value>> {
    let sql = "SELECT value FROM entries WHERE key = ?";
    let value: Option<Vec<u8>> = connection.query_row(sql, [key], |row| row.get(0)).optional()?;
    value.map(|value| Value::decode(&value[..]).map_err(StoreError::from_index_damage)).transpose()
}

/// See [`crate::committer::Committer::unmarked`].
pub fn read_unmarked_aliases(connection: &Connection) -> Result<AliasSet> {
    let encoded: EncodedAliasSet = read_entry(connection, UNMARKED_ENTRY_KEY)?;
    encoded.to_set().map_err(StoreError::from_index_damage)
}
