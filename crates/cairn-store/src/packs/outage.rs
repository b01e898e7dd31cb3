//! Which payloads an outage of the object store affects, so that the station's receipts do not count for them.

use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::storage::Unreadable;
use rusqlite::{Connection, Params};

use super::{FIRST_PACKED_ADDRESS, get_address_parameters, read_archive_state};
use crate::config::Notice;
use crate::error::Result;
use crate::store::Store;

/// With more failing packs than this, every pack counts as unreadable.
const MAX_LISTED_PACK_COUNT: usize = 64;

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
            let sql = "SELECT number FROM packs INDEXED BY failing_packs WHERE failure_count > 0 ORDER BY 1 LIMIT ?";
            let mut statement = connection.prepare_cached(sql)?;
            let numbers = statement.query_map([MAX_LISTED_PACK_COUNT as u32 + 1], |row| row.get(0))?;
            let numbers = numbers.collect::<Result<Vec<u32>, _>>()?;
            let is_total = is_location_failing || numbers.len() > MAX_LISTED_PACK_COUNT;
            let has_packed_payloads = read_archive_state(connection)?.packed_count > 0;
            Ok(if is_total && has_packed_payloads { Outage::AllPacks } else { Outage::Packs(numbers) })
        })
    }

    /// Passes [`Notice::ReadabilityChanged`] to the listener.
    pub fn announce_outage(&self, outage: &Outage) -> Result<()> {
        if let Outage::Packs(numbers) = outage {
            let aliases = self.read_index(|connection| {
                let mut aliases = AliasSet::new();
                for parameters in numbers.iter().copied().map(get_address_parameters) {
                    collect_aliases(connection, "address >= ? AND address < ?", parameters, &mut aliases)?;
                }
                Ok(aliases)
            })?;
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
