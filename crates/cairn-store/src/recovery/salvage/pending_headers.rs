//! The pending headers that a station's rebuild takes from the old index. No record has them, and if every station
//! rebuilds its index at once, no peer need have them either.

use std::cmp::Reverse;
use std::path::Path;

use cairn_model::alias::AliasSet;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::Fleet;
use cairn_model::header_block::BlockKey;
use cairn_model::header_message::WORD_BITS;
use cairn_model::zone::Zone;
use prost::Message;
use rusqlite::Connection;

use crate::error::{Result, StoreError};
use crate::index::header_blocks::{derive_blocks, list_blocks};
use crate::index::headers::{HeaderRows, insert_header};
use crate::index::read::read_alias_set;
use crate::index::row::{find_row, visit_rows};
use crate::index::write::IndexChange;
use crate::upgrade::measure_available_bytes;

/// Bounds the memory and the file of a salvage. It holds about a million headers.
const MAX_SALVAGED_BYTES: u64 = 256 << 20;
/// The salvage takes at most this fraction of the free space, because it is written while the old index exists.
const FREE_SPACE_DIVISOR: u64 = 4;

/// The columns of a row of `headers` from which the others follow.
#[derive(Message)]
struct HeaderRow {
    #[prost(sfixed64, tag = "1")]
    zone: i64,
    #[prost(bytes = "vec", tag = "2")]
    envelope: Vec<u8>,
}

/// A row of `header_groups`.
#[derive(Message)]
struct GroupRow {
    #[prost(sfixed64, tag = "1")]
    bits: i64,
    #[prost(bytes = "vec", tag = "2")]
    content: Vec<u8>,
}

/// All headers of one block, and the groups that have their signatures.
#[derive(Message)]
pub struct SalvagedBlock {
    #[prost(sfixed64, tag = "1")]
    stream: i64,
    #[prost(uint32, tag = "2")]
    index: u32,
    #[prost(message, repeated, tag = "3")]
    headers: Vec<HeaderRow>,
    #[prost(message, repeated, tag = "4")]
    groups: Vec<GroupRow>,
}

/// Reads far fewer pages than a lookup of each header's payload would.
fn read_whole_aliases(connection: &Connection) -> Result<AliasSet> {
    let mut aliases = read_alias_set(connection, "stored")?;
    let partial_clauses = "INDEXED BY partial_payloads WHERE chunks IS NOT NULL";
    visit_rows(connection, partial_clauses, [], |row| _ = aliases.remove(row.location.alias))?;
    Ok(aliases)
}

/// Returns whether the index has the whole payload of each header in `header_bits`.
fn has_payloads(connection: &Connection, whole: Option<&AliasSet>, key: BlockKey, header_bits: u64) -> bool {
    // An unreadable row may be that of a lost payload.
    let has_whole_row = |alias| find_row(connection, alias).is_ok_and(|row| row.is_some_and(|row| row.is_whole()));
    match whole {
        Some(whole) => header_bits & !whole.get_word(key.stream, key.index) == 0,
        None => key.to_word(header_bits).iter().all(has_whole_row),
    }
}

fn read_block(connection: &Connection, key: BlockKey) -> Result<SalvagedBlock> {
    let (stream, index) = (key.stream.0.cast_signed(), key.index);
    let headers = connection
        .prepare_cached("SELECT zone, envelope FROM headers WHERE stream = ? AND sequence BETWEEN ? AND ?")?
        .query_map((stream, index * WORD_BITS, index * WORD_BITS + (WORD_BITS - 1)), |row| {
            Ok(HeaderRow { zone: row.get(0)?, envelope: row.get(1)? })
        })?
        .collect::<rusqlite::Result<_>>()?;
    let groups = connection
        .prepare_cached("SELECT bits, content FROM header_groups WHERE stream = ? AND block = ?")?
        .query_map((stream, index), |row| Ok(GroupRow { bits: row.get(0)?, content: row.get(1)? }))?
        .collect::<rusqlite::Result<_>>()?;
    Ok(SalvagedBlock { stream, index, headers, groups })
}

/// Returns the readable blocks that have a pending header, within the limits. The newest go first, because the
/// station's summary, which is a control record, lists the old ones.
pub fn read_pending_blocks(connection: &Connection, directory: &Path) -> Vec<SalvagedBlock> {
    let log_error = |error: &StoreError| tracing::warn!(%error, "cannot read pending headers from the old index");
    let mut blocks = list_blocks(connection).inspect_err(log_error).unwrap_or_default();
    blocks.sort_by_key(|(_, block)| Reverse(block.latest_at));
    let max_bytes = MAX_SALVAGED_BYTES.min(measure_available_bytes(directory) / FREE_SPACE_DIVISOR);
    let mut total_bytes = 0;
    let whole = read_whole_aliases(connection).inspect_err(log_error).ok();
    let pending = (blocks.iter())
        .filter(|(key, block)| !has_payloads(connection, whole.as_ref(), *key, block.get_header_bits()))
        .filter_map(|(key, _)| read_block(connection, *key).inspect_err(log_error).ok());
    let salvaged = Vec::from_iter(pending.take_while(|block| {
        total_bytes += block.encoded_len() as u64;
        total_bytes <= max_bytes
    }));
    if total_bytes > max_bytes {
        tracing::warn!(max_bytes, "the rebuild omits the oldest pending headers");
    }
    salvaged
}

/// Fills the empty tables of headers.
pub fn restore_pending_blocks(blocks: &[SalvagedBlock], change: &mut IndexChange, fleet: &Fleet) -> Result<()> {
    for block in blocks {
        for HeaderRow { zone, envelope } in &block.headers {
            // An error would fail every later start too, because the salvage stays until a rebuild succeeds.
            let Ok(envelope) = Envelope::parse(envelope.clone().into()) else { continue };
            insert_header(change, &HeaderRows::new(Zone(zone.cast_unsigned()), &envelope, fleet))?;
        }
        let mut statement =
            change.connection.prepare_cached("INSERT OR IGNORE INTO header_groups VALUES (?, ?, ?, ?)")?;
        for group in &block.groups {
            statement.execute((block.stream, block.index, group.bits, &group.content))?;
        }
    }
    derive_blocks(change.connection, fleet)
}
