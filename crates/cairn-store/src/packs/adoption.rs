//! Indexing the packs that an object store holds, after the local index or the whole local disk was lost.

use cairn_model::alias::AliasSet;
use cairn_model::envelope::Envelope;
use cairn_model::item::Item;
use cairn_model::storage::{StorageClass, get_allocated_bytes};

use super::checks::mark_unverified;
use super::{PackEntry, StoredPack, add_packed_totals, get_pack_addresses};
use crate::change::Group;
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
                aliases.insert_all(&insert_pack(group, &pack.stored, &pack.entries)?);
            }
            mark_unverified(group.index.connection, &aliases)?;
            Ok((!aliases.is_empty()).then_some(Notice::VerificationChanged { aliases, is_verified: false }))
        })
    }
}

/// Returns the payloads that the index lacked.
fn insert_pack(group: &mut Group, stored: &StoredPack, entries: &[(Item, PackEntry)]) -> Result<AliasSet> {
    let (connection, fleet) = (group.index.connection, group.volume.get_fleet());
    let sql = "INSERT OR IGNORE INTO packs (hash, index_hash, size_bytes, due_at) VALUES (?, ?, ?, 0)";
    if connection
        .execute(sql, (stored.hash.as_bytes(), stored.index_hash.as_bytes(), stored.size_bytes.cast_signed()))?
        == 0
    {
        return Ok(AliasSet::new());
    }
    let first_address = get_pack_addresses(connection.last_insert_rowid() as u32).start;
    let mut insert_copy = connection.prepare_cached("INSERT OR IGNORE INTO packed_copies VALUES (?, ?)")?;
    let (mut aliases, mut footprint_bytes) = (AliasSet::new(), 0);
    for (item, PackEntry { envelope, record_offset }) in entries {
        let address = first_address + u64::from(*record_offset);
        match find_row(connection, item.alias)? {
            None => {
                group.index.insert_row(envelope, item, address, None, &fleet.model)?;
                aliases.insert(item.alias);
                footprint_bytes += get_allocated_bytes(item.size_bytes);
            }
            Some(row) if is_local_copy(&row, envelope) => {
                insert_copy.execute([address.cast_signed(), row.arrival])?;
            }
            Some(_) => {}
        }
    }
    group.index.set_class(&aliases, StorageClass::Custody)?;
    add_packed_totals(connection, aliases.len().cast_signed(), footprint_bytes.cast_signed())?;
    Ok(aliases)
}

/// A payload that was fetched again may have an envelope of another length, and its row then cannot describe this record.
fn is_local_copy(row: &PayloadRow, envelope: &Envelope) -> bool {
    row.is_whole()
        && !row.is_packed()
        && row.id_prefix == envelope.id().to_prefix()
        && usize::from(row.location.envelope_bytes) == envelope.as_bytes().len()
}
