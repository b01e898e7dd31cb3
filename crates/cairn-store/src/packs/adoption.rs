//! Indexing the records of packs: unread after the local index or disk was lost, and whenever a check has read a pack.

use std::collections::HashSet;
use std::sync::Arc;

use cairn_model::alias::AliasSet;
use cairn_model::envelope::Envelope;
use cairn_model::item::Item;
use cairn_model::storage::{StorageClass, get_allocated_bytes};
use rusqlite::Connection;

use super::checks::mark_unverified;
use super::{
    PackEntry, StoredPack, add_packed_totals, find_pack, get_address_parameters, get_pack_addresses, get_pack_number,
};
use crate::change::{Effect, Group};
use crate::config::Notice;
use crate::error::Result;
use crate::index::row::{PayloadRow, find_row};
use crate::store::Store;

/// A pack whose cells have been computed. That takes longer than inserting its rows, and any thread can do it.
pub struct PreparedPack {
    stored: StoredPack,
    entries: Vec<(Item, PackEntry)>,
}

impl PreparedPack {
    pub fn count_entries(&self) -> usize {
        self.entries.len()
    }
}

impl Store {
    pub fn prepare_pack(&self, stored: StoredPack, entries: Vec<PackEntry>) -> PreparedPack {
        let fleet = self.volume().get_fleet();
        PreparedPack {
            stored,
            entries: entries.into_iter().map(|entry| (entry.envelope.to_item(&fleet), entry)).collect(),
        }
    }

    /// Lists the payloads of packs of this node's own archive without reading them, in one transaction. A known pack is
    /// skipped. Where an alias is in several packs, the first counts. The state machine learns of them at the next opening.
    pub fn adopt_packs(&self, packs: Vec<PreparedPack>) -> Result<()> {
        self.change_packs_and_notify(move |group| {
            let mut aliases = AliasSet::new();
            for pack in &packs {
                if let Some(number) = insert_pack(group.index.connection, &pack.stored)? {
                    aliases.extend(insert_entries(group, number, &pack.entries)?.iter().map(|item| item.alias));
                }
            }
            mark_unverified(group.index.connection, &aliases)?;
            let has_aliases = !aliases.is_empty();
            Ok(Vec::from_iter(has_aliases.then_some(Notice::VerificationChanged { aliases, is_verified: false })))
        })
    }

    /// Makes the pack known and due, so that its check indexes its records.
    pub fn register_pack(&self, stored: StoredPack) -> Result<()> {
        self.change_packs(move |group| insert_pack(group.index.connection, &stored).map(drop))
    }

    /// Indexes those of `entries`, which were verified in the damaged pack `number`, that the store lacks.
    pub fn recover_entries(&self, number: u32, entries: Vec<PackEntry>) -> Result<()> {
        self.change_packs_and_notify(move |group| recover_entries(group, number, &entries))
    }
}

/// Returns the pack's number, unless it was known.
pub fn insert_pack(connection: &Connection, stored: &StoredPack) -> Result<Option<u32>> {
    let sql = "INSERT OR IGNORE INTO packs (hash, index_hash, size_bytes, due_at) VALUES (?, ?, ?, 0)";
    let parameters = (stored.hash.as_bytes(), stored.index_hash.as_bytes(), stored.size_bytes.cast_signed());
    Ok((connection.execute(sql, parameters)? > 0).then(|| connection.last_insert_rowid() as u32))
}

/// Indexes those of the verified `entries` of pack `number` to which the index does not refer.
pub fn recover_entries(group: &mut Group, number: u32, entries: &[PackEntry]) -> Result<Vec<Notice>> {
    let (connection, fleet) = (group.index.connection, group.volume.get_fleet());
    if find_pack(connection, "number = ?", [number])?.is_none() {
        return Ok(Vec::new());
    }
    let mut statement = connection.prepare_cached(
        "SELECT address - ?1 FROM packed_copies WHERE address >= ?1 AND address < ?2
         UNION ALL SELECT address - ?1 FROM payloads WHERE address >= ?1 AND address < ?2",
    )?;
    let offsets = statement.query_map(get_address_parameters(number), |row| row.get(0))?;
    let offsets = offsets.collect::<Result<HashSet<u32>, _>>()?;
    let unlisted = entries.iter().filter(|entry| !offsets.contains(&entry.record_offset));
    let unlisted: Vec<_> = unlisted.map(|entry| (entry.envelope.to_item(&fleet), entry.clone())).collect();
    let items = insert_entries(group, number, &unlisted)?;
    Ok(items.into_iter().map(|item| Notice::Recovered(Arc::new(item.clone()))).collect())
}

/// Returns the payloads that the index lacked, or had only in part.
fn insert_entries<'a>(group: &mut Group, number: u32, entries: &'a [(Item, PackEntry)]) -> Result<Vec<&'a Item>> {
    let (connection, fleet) = (group.index.connection, group.volume.get_fleet());
    let (mut items, mut footprint_bytes) = (Vec::new(), 0);
    for (item, PackEntry { envelope, record_offset }) in entries {
        let address = get_pack_addresses(number).start + u64::from(*record_offset);
        match find_row(connection, item.alias)? {
            Some(row) if row.is_whole() => {
                insert_further_copy(connection, &row, envelope, address)?;
                continue;
            }
            Some(partial) => {
                group.index.remove_row(&partial)?;
                group.index.insert_tombstone(&partial.location)?;
                group.effects.push(Effect::Deleted(partial));
            }
            None => {}
        }
        group.index.insert_row(envelope, item, address, None, &fleet.model)?;
        items.push(item);
        footprint_bytes += get_allocated_bytes(item.size_bytes);
    }
    group.index.set_class(&items.iter().map(|item| item.alias).collect(), StorageClass::Custody)?;
    add_packed_totals(connection, items.len() as i64, footprint_bytes.cast_signed())?;
    Ok(items)
}

/// Notes that the payload of the whole `row` is also at the packed `address`, with `envelope`.
pub fn insert_further_copy(connection: &Connection, row: &PayloadRow, envelope: &Envelope, address: u64) -> Result<()> {
    let mut insert_copy = connection.prepare_cached("INSERT OR IGNORE INTO packed_copies VALUES (?, ?)")?;
    if !is_local_copy(row, envelope) || insert_copy.execute([address.cast_signed(), row.arrival])? == 0 {
        let mut insert_spare = connection.prepare_cached("INSERT OR IGNORE INTO spare_copies VALUES (?, ?)")?;
        insert_spare.execute((row.arrival, get_pack_number(address)))?;
    }
    Ok(())
}

/// A payload that was fetched again may have an envelope of another length, and its row then cannot describe this record.
fn is_local_copy(row: &PayloadRow, envelope: &Envelope) -> bool {
    !row.is_packed()
        && row.id_prefix == envelope.id().to_prefix()
        && usize::from(row.location.envelope_bytes) == envelope.as_bytes().len()
}
