//! What the table of headers keeps per block of 64 aliases: its index, its signed groups and its summaries.

use std::collections::{BTreeMap, BTreeSet};

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, StreamId};
use cairn_model::fleet::Fleet;
use cairn_model::gap::Bounds;
use cairn_model::grid::{Resolution, Tile};
use cairn_model::header_block::{BlockKey, FALLBACK_KIND, HeaderBlock, HeaderEntry};
use cairn_model::header_codec::{CompactBlock, Group, Part, Summary};
use cairn_model::header_message::AliasWord;
use cairn_model::zone::{Zone, list_zones_of_tiles};
use prost::Message;
use rusqlite::{Connection, Params};

use crate::area_scan::MAX_STEPPED_ROW_COUNT;
use crate::error::{Result, StoreError};

/// The stored form of a [`HeaderBlock`].
#[derive(Message)]
struct BlockRow {
    #[prost(fixed64, tag = "1")]
    summary_bits: u64,
    #[prost(fixed64, repeated, tag = "2")]
    kind_bits: Vec<u64>,
    /// Each zone, followed by its members.
    #[prost(fixed64, repeated, tag = "3")]
    zone_bits: Vec<u64>,
    #[prost(int64, tag = "4")]
    earliest_at: Timestamp,
    #[prost(int64, tag = "5")]
    latest_at: Timestamp,
    #[prost(uint32, tag = "6")]
    encoded_bytes: u32,
    /// Release 0.4.0 leaves out this and `correction_bits`.
    #[prost(message, optional, tag = "7")]
    bounds: Option<Bounds>,
    #[prost(fixed64, tag = "8")]
    correction_bits: u64,
}

impl BlockRow {
    fn from_block(block: &HeaderBlock) -> Self {
        Self {
            summary_bits: block.summary_bits,
            kind_bits: block.kind_bits.to_vec(),
            zone_bits: block.zone_bits.iter().flat_map(|(zone, bits)| [zone.0, *bits]).collect(),
            earliest_at: block.earliest_at,
            latest_at: block.latest_at,
            encoded_bytes: block.encoded_bytes,
            bounds: Some(block.bounds),
            correction_bits: block.correction_bits,
        }
    }

    fn to_block(&self) -> HeaderBlock {
        HeaderBlock {
            summary_bits: self.summary_bits,
            kind_bits: self.kind_bits[..].into(),
            zone_bits: self.zone_bits.as_chunks().0.iter().map(|[zone, bits]| (Zone(*zone), *bits)).collect(),
            earliest_at: self.earliest_at,
            latest_at: self.latest_at,
            encoded_bytes: self.encoded_bytes,
            bounds: self.bounds.unwrap_or(Bounds::WORLD),
            correction_bits: self.bounds.map_or(u64::MAX, |_| self.correction_bits),
        }
    }
}

/// A summary with its keys, which are computed before the write.
pub struct SummaryInsertion {
    entry: HeaderEntry,
    tile_filter: i64,
    summary: Summary,
}

impl SummaryInsertion {
    pub fn new(summary: Summary, resolution: Resolution) -> Self {
        let touched_cells = summary.compute_touched_cells(resolution);
        let tile_filter = build_tile_filter(touched_cells.iter_tiles().map(|(tile, _)| tile));
        Self { entry: HeaderEntry::from_summary(&summary, &touched_cells, resolution), tile_filter, summary }
    }
}

/// What one write adds to a block.
#[derive(Default)]
pub struct BlockInsertion {
    pub headers: Vec<HeaderEntry>,
    /// Each with the members of its present parts.
    pub groups: Vec<(u64, Group)>,
    pub summaries: Vec<SummaryInsertion>,
    /// See [`CompactBlock::global_bits`].
    pub global_bits: u64,
}

fn to_columns(key: BlockKey) -> (i64, u32) {
    (key.stream.0.cast_signed(), key.index)
}

fn decode_column<T: Message + Default>(row: &rusqlite::Row) -> Result<T> {
    T::decode(row.get_ref(0)?.as_blob().map_err(StoreError::from_index_damage)?).map_err(StoreError::from_index_damage)
}

/// Decodes the first column of each row.
fn select_messages<T: Message + Default>(connection: &Connection, sql: &str, values: impl Params) -> Result<Vec<T>> {
    connection.prepare_cached(sql)?.query_and_then(values, decode_column)?.collect()
}

pub fn find_block(connection: &Connection, key: BlockKey) -> Result<Option<HeaderBlock>> {
    let sql = "SELECT content FROM header_blocks WHERE stream = ? AND block = ?";
    Ok(select_messages(connection, sql, to_columns(key))?.first().map(BlockRow::to_block))
}

pub fn write_block(connection: &Connection, key: BlockKey, block: &HeaderBlock) -> Result<()> {
    let ((stream, index), content) = (to_columns(key), BlockRow::from_block(block).encode_to_vec());
    connection
        .prepare_cached("INSERT OR REPLACE INTO header_blocks VALUES (?, ?, ?)")?
        .execute((stream, index, content))?;
    Ok(())
}

pub fn list_blocks(connection: &Connection) -> Result<Vec<(BlockKey, HeaderBlock)>> {
    let decode_row = |row: &rusqlite::Row| {
        let key = BlockKey { stream: StreamId(row.get::<_, i64>(1)?.cast_unsigned()), index: row.get(2)? };
        Ok((key, decode_column::<BlockRow>(row)?.to_block()))
    };
    connection.prepare("SELECT content, stream, block FROM header_blocks")?.query_and_then([], decode_row)?.collect()
}

/// Returns the groups of the block `key` that have a member in `bits`.
pub fn list_groups(connection: &Connection, key: BlockKey, bits: u64) -> Result<Vec<Group>> {
    let (stream, index) = to_columns(key);
    let sql = "SELECT content FROM header_groups WHERE stream = ? AND block = ? AND bits & ? != 0";
    select_messages(connection, sql, (stream, index, bits.cast_signed()))
}

fn visit_summaries(block: &CompactBlock, fleet: &Fleet, visit: &mut impl FnMut(Summary)) -> Result<()> {
    let key = block.get_key().map_err(StoreError::from_index_damage)?;
    let mut visit_part = |part: &Part| part.decode_summaries(key, fleet)?.try_for_each(|row| row.map(&mut *visit));
    block.summary_parts.iter().try_for_each(&mut visit_part).map_err(StoreError::from_index_damage)
}

pub fn visit_all_summaries(connection: &Connection, fleet: &Fleet, mut visit: impl FnMut(Summary)) -> Result<()> {
    let mut statement = connection.prepare_cached("SELECT content FROM header_summaries")?;
    let mut blocks = statement.query_and_then([], decode_column)?;
    blocks.try_for_each(|block| visit_summaries(&block?, fleet, &mut visit))
}

pub fn list_block_summaries(connection: &Connection, key: BlockKey, zone: Zone, fleet: &Fleet) -> Result<Vec<Summary>> {
    let ((stream, index), mut summaries) = (to_columns(key), Vec::new());
    let sql = "SELECT content FROM header_summaries WHERE zone = ? AND stream = ? AND block = ?";
    for block in select_messages(connection, sql, (zone.0.cast_signed(), stream, index))? {
        visit_summaries(&block, fleet, &mut |summary| summaries.push(summary))?;
    }
    Ok(summaries)
}

/// Returns the value of the column `tile_filter`: one bit per tile, chosen by Fibonacci hashing.
fn build_tile_filter(tiles: impl Iterator<Item = Tile>) -> i64 {
    tiles.fold(0, |filter, tile| filter | 1 << (tile.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 58))
}

/// Passes to `visit` every summary that touches a cell of `tiles`, and some others, unless `is_needed` refuses its block.
pub fn visit_tile_summaries(
    connection: &Connection,
    tiles: &[Tile],
    fleet: &Fleet,
    mut is_needed: impl FnMut(BlockKey) -> Result<bool>,
    mut visit: impl FnMut(Summary),
) -> Result<()> {
    let mut statement =
        connection.prepare_cached("SELECT rowid FROM header_summaries WHERE zone = ? AND tile_filter & ? != 0")?;
    let (tile_filter, mut row_ids) = (build_tile_filter(tiles.iter().copied()), Vec::<i64>::new());
    for zone in list_zones_of_tiles(tiles, fleet.model.resolution) {
        for row_id in statement.query_map([zone.0.cast_signed(), tile_filter], |row| row.get(0))? {
            row_ids.push(row_id?);
        }
    }
    // In this order, each page of the table is read once.
    row_ids.sort_unstable();
    let mut statement =
        connection.prepare_cached("SELECT content, rowid, stream, block FROM header_summaries WHERE rowid >= ?")?;
    for run in row_ids.chunk_by(|left, right| right - left <= MAX_STEPPED_ROW_COUNT) {
        let mut rows = statement.query([run[0]])?;
        let mut row_ids = run.iter().peekable();
        while row_ids.peek().is_some()
            && let Some(row) = rows.next()?
        {
            if row_ids.next_if_eq(&&row.get::<_, i64>(1)?).is_some()
                && is_needed(BlockKey { stream: StreamId(row.get::<_, i64>(2)?.cast_unsigned()), index: row.get(3)? })?
            {
                visit_summaries(&decode_column(row)?, fleet, &mut visit)?;
            }
        }
    }
    Ok(())
}

/// `bits` are the members of the parts that `group` has.
fn insert_group(connection: &Connection, key: BlockKey, bits: u64, group: &Group) -> Result<()> {
    // An origin may sign the same headers again after a crash. Keeping only groups that add a member bounds them.
    let (stream, index) = to_columns(key);
    let mut statement = connection.prepare_cached("SELECT bits FROM header_groups WHERE stream = ? AND block = ?")?;
    let mut stored = statement.query_map((stream, index), |row| row.get::<_, i64>(0))?;
    if stored.try_fold(bits.cast_signed(), |new_bits, stored_bits| stored_bits.map(|stored| new_bits & !stored))? != 0 {
        let mut statement = connection.prepare_cached("INSERT INTO header_groups VALUES (?, ?, ?, ?)")?;
        statement.execute((stream, index, bits.cast_signed(), group.encode_to_vec()))?;
    }
    Ok(())
}

/// Returns all that the table then has of the block. The caller inserts the rows of the headers themselves.
pub fn insert_block(
    connection: &Connection,
    key: BlockKey,
    insertion: &BlockInsertion,
    fleet: &Fleet,
) -> Result<HeaderBlock> {
    let (stream, index) = to_columns(key);
    let mut block = find_block(connection, key)?.unwrap_or_default();
    insertion.headers.iter().for_each(|entry| _ = block.insert_entry(entry));
    if insertion.global_bits != 0 {
        block.add_to_zone(insertion.global_bits & block.get_header_bits(), Zone::GLOBAL);
    }
    insertion.groups.iter().try_for_each(|(bits, group)| insert_group(connection, key, *bits, group))?;
    let mut added: BTreeMap<Zone, (i64, Vec<&Summary>)> = BTreeMap::new();
    for new in insertion.summaries.iter().filter(|new| block.insert_entry(&new.entry)) {
        let (tile_filter, summaries) = added.entry(new.entry.zone).or_default();
        *tile_filter |= new.tile_filter;
        summaries.push(&new.summary);
    }
    for (zone, (tile_filter, summaries)) in added {
        let (stored, mut content) = (list_block_summaries(connection, key, zone, fleet)?, CompactBlock::new(key));
        content.summary_parts = Part::from_summaries(stored.iter().chain(summaries));
        let mut statement = connection.prepare_cached(
            "INSERT OR REPLACE INTO header_summaries VALUES (?1, ?2, ?3, ?4 | ifnull(
                 (SELECT tile_filter FROM header_summaries WHERE zone = ?1 AND stream = ?2 AND block = ?3), 0), ?5)",
        )?;
        statement.execute((zone.0.cast_signed(), stream, index, tile_filter, content.encode_to_vec()))?;
    }
    write_block(connection, key, &block)?;
    Ok(block)
}

/// The caller deletes the rows of the headers themselves.
pub fn delete_block(connection: &Connection, key: BlockKey) -> Result<()> {
    let (stream, index) = to_columns(key);
    for (zone, _) in find_block(connection, key)?.unwrap_or_default().zone_bits {
        let sql = "DELETE FROM header_summaries WHERE zone = ? AND stream = ? AND block = ?";
        connection.prepare_cached(sql)?.execute((zone.0.cast_signed(), stream, index))?;
    }
    connection.prepare_cached("DELETE FROM header_groups WHERE stream = ? AND block = ?")?.execute((stream, index))?;
    connection.prepare_cached("DELETE FROM header_blocks WHERE stream = ? AND block = ?")?.execute((stream, index))?;
    Ok(())
}

/// Removes the headers of `word` from their block and its groups, and returns the rest of the block. The caller deletes
/// the rows of the headers themselves, whose envelopes take `encoded_bytes`.
pub fn prune_block(
    connection: &Connection,
    word: AliasWord,
    encoded_bytes: u32,
    fleet: &Fleet,
) -> Result<Option<HeaderBlock>> {
    let key = BlockKey::from_word(word);
    let Some(mut block) = find_block(connection, key)? else { return Ok(None) };
    let (groups, (stream, index)) = (list_groups(connection, key, word.bits)?, to_columns(key));
    let sql = "DELETE FROM header_groups WHERE stream = ? AND block = ? AND bits & ? != 0";
    connection.prepare_cached(sql)?.execute((stream, index, word.bits.cast_signed()))?;
    for mut group in groups {
        group.set_kinds(&block).map_err(StoreError::from_index_damage)?;
        let bits = group.retain_parts(key.to_word(!word.bits), fleet).map_err(StoreError::from_index_damage)?;
        insert_group(connection, key, bits, &group)?;
    }
    block.remove_headers(word.bits & block.get_header_bits(), encoded_bytes);
    write_block(connection, key, &block)?;
    Ok(Some(block))
}

/// Makes `header_blocks` list every stored header under the index of its kind, and notes whether `fleet` lacks any.
pub fn derive_blocks(connection: &Connection, fleet: &Fleet) -> Result<()> {
    let mut indexed_kind_count = None;
    let mut statement =
        connection.prepare("SELECT stream, sequence, zone, captured_at, kind, length(envelope) FROM headers")?;
    let stored: BTreeMap<_, _> = list_blocks(connection)?.into_iter().collect();
    let mut blocks = stored.clone();
    for row in statement.query_map([], |row| <(i64, u32, i64, Timestamp, String, u16)>::try_from(row))? {
        let (stream, sequence, zone, captured_at, kind, encoded_bytes) = row?;
        let (alias, zone) = (Alias { stream: StreamId(stream.cast_unsigned()), sequence }, Zone(zone.cast_unsigned()));
        let Some(kind) = fleet.model.find_kind(&kind) else {
            indexed_kind_count = Some(fleet.model.kinds.len() as u32);
            continue;
        };
        let block = blocks.entry(BlockKey::from_alias(alias)).or_default();
        // The row does not say either, so the entry counts for all the ground of its zone.
        let (bounds, is_correction, is_summary) = (Bounds::WORLD, true, false);
        block.insert_entry(&HeaderEntry {
            alias,
            zone,
            kind,
            captured_at,
            bounds,
            is_correction,
            is_summary,
            encoded_bytes,
        });
        block.set_kind(AliasWord::from_alias(alias).bits, kind);
    }
    connection.execute("UPDATE header_state SET indexed_kind_count = ?", [indexed_kind_count])?;
    let mut changed = blocks.iter().filter(|(key, block)| stored.get(key) != Some(block));
    changed.try_for_each(|(key, block)| write_block(connection, *key, block))
}

/// Deletes the summaries of each block that has one of release 0.3.0, and withdraws the marks that covered them. The
/// node then copies them from its payloads, or requests them again.
pub fn delete_incomplete_summaries(connection: &Connection, fleet: &Fleet) -> Result<()> {
    let mut keys = BTreeSet::new();
    for block in connection.prepare("SELECT content FROM header_summaries")?.query_and_then([], decode_column)? {
        let block: CompactBlock = block?;
        if block.summary_parts.iter().any(Part::lacks_footprints) {
            keys.insert(block.get_key().map_err(StoreError::from_index_damage)?);
        }
    }
    if keys.is_empty() {
        return Ok(());
    }
    for key in keys.into_iter().map(to_columns) {
        connection.prepare_cached("DELETE FROM header_summaries WHERE stream = ? AND block = ?")?.execute(key)?;
        connection.prepare_cached("DELETE FROM header_blocks WHERE stream = ? AND block = ?")?.execute(key)?;
    }
    connection.execute("UPDATE header_state SET marks = x''", [])?;
    derive_blocks(connection, fleet)
}

/// Moves each correction from [`FALLBACK_KIND`] to its own kind, if `fleet` has that. Returns the blocks that have changed.
pub fn update_correction_kinds(connection: &Connection, fleet: &Fleet) -> Result<BTreeMap<BlockKey, HeaderBlock>> {
    let mut statement = connection.prepare_cached(
        "SELECT headers.stream, headers.sequence, kind FROM successors CROSS JOIN headers USING (arrival)",
    )?;
    let mut changed = BTreeMap::new();
    for row in statement.query_map([], |row| <(i64, u32, String)>::try_from(row))? {
        let (stream, sequence, kind) = row?;
        let alias = Alias { stream: StreamId(stream.cast_unsigned()), sequence };
        let (key, bit) = (BlockKey::from_alias(alias), AliasWord::from_alias(alias).bits);
        if let Some(kind) = fleet.model.find_kind(&kind).filter(|kind| *kind != FALLBACK_KIND)
            && let Some(mut block) = find_block(connection, key)?
            && block.collect_kinds(bit).contains(Some(FALLBACK_KIND))
        {
            block.set_kind(bit, kind);
            write_block(connection, key, &block)?;
            changed.insert(key, block);
        }
    }
    Ok(changed)
}

/// Repeats [`derive_blocks`] if that left headers out, and `fleet` has gained kinds since.
pub fn index_known_kinds(connection: &Connection, fleet: &Fleet) -> Result<()> {
    let count: Option<u32> =
        connection.query_row("SELECT indexed_kind_count FROM header_state", [], |row| row.get(0))?;
    if count.is_some_and(|count| fleet.model.kinds.len() > count as usize) {
        let transaction = connection.unchecked_transaction()?;
        derive_blocks(&transaction, fleet)?;
        transaction.commit()?;
    }
    Ok(())
}
