//! Which payloads an outage of the object store affects, so that the station's receipts do not count for them.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::storage::Unreadable;
use rusqlite::{Connection, Params};

use super::{FIRST_PACKED_ADDRESS, get_address_parameters, read_archive_state};
use crate::config::Notice;
use crate::error::Result;
use crate::store::Store;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outage {
    /// The numbers of the packs whose last check failed. Empty if there is no outage.
    Packs(Vec<u32>),
    AllPacks,
}

/// Adds the whole payloads that meet the SQL `condition` to `aliases`.
fn collect_aliases(
    connection: &Connection,
    condition: &str,
    parameters: impl Params,
    aliases: &mut AliasSet,
) -> Result<()> {
    let sql = format!("SELECT stream, sequence FROM payloads WHERE +chunks IS NULL AND {condition}");
    for row in connection.prepare_cached(&sql)?.query_map(parameters, |row| row.try_into())? {
        let (stream, sequence): (i64, u32) = row?;
        aliases.insert(Alias { stream: StreamId(stream.cast_unsigned()), sequence });
    }
    Ok(())
}

impl Store {
    pub fn find_outage(&self, is_location_failing: bool) -> Result<Outage> {
        self.read_index(|connection| {
            if is_location_failing && read_archive_state(connection)?.packed_count > 0 {
                return Ok(Outage::AllPacks);
            }
            let sql = "SELECT number FROM packs INDEXED BY failing_packs WHERE failure_count > 0 ORDER BY 1";
            let mut statement = connection.prepare_cached(sql)?;
            Ok(Outage::Packs(statement.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?))
        })
    }

    /// Passes [`Notice::UnindexedPacksChanged`] to the listener.
    pub fn announce_unindexed_packs(&self, has_unindexed_packs: bool) {
        self.volume().has_unindexed_packs.store(has_unindexed_packs, Ordering::SeqCst);
        (self.volume().listener)(Notice::UnindexedPacksChanged { has_unindexed_packs });
    }

    /// Passes [`Notice::ReadabilityChanged`] to the listener. The caller keeps `aliases_by_pack` between calls, so that
    /// the rows of each failing pack are read once.
    pub fn announce_outage(&self, outage: &Outage, aliases_by_pack: &mut BTreeMap<u32, AliasSet>) -> Result<()> {
        if let Outage::Packs(numbers) = outage {
            let (mut previous, mut aliases) = (std::mem::take(aliases_by_pack), AliasSet::new());
            for &number in numbers {
                let read_aliases = |connection: &Connection| {
                    let (mut aliases, parameters) = (AliasSet::new(), get_address_parameters(number));
                    collect_aliases(connection, "address >= ? AND address < ?", parameters, &mut aliases)
                        .map(|()| aliases)
                };
                let pack_aliases = previous.remove(&number).map_or_else(|| self.read_index(read_aliases), Ok)?;
                aliases.insert_all(&pack_aliases);
                aliases_by_pack.insert(number, pack_aliases);
            }
            (self.volume().listener)(Notice::ReadabilityChanged(Unreadable::Only(aliases)));
            return Ok(());
        }
        // The long scan must not delay writes, so only the arrivals since its start are read in order with them.
        let first_packed_address = FIRST_PACKED_ADDRESS.cast_signed();
        let (last_arrival, scanned) = self.read_index(|connection| {
            let last_arrival: i64 = connection.query_row("SELECT generation FROM state", [], |row| row.get(0))?;
            let mut aliases = AliasSet::new();
            collect_aliases(connection, "address < ?", [first_packed_address], &mut aliases)?;
            Ok((last_arrival, aliases))
        })?;
        self.change_packs_and_notify(move |group| {
            let (mut local, parameters) = (scanned.clone(), [last_arrival, first_packed_address]);
            collect_aliases(group.index.connection, "arrival > ? AND +address < ?", parameters, &mut local)?;
            Ok(vec![Notice::ReadabilityChanged(Unreadable::AllExcept(local))])
        })
    }
}
