//! The further zones in which a table lists a correction, so that it reaches the robots that have its predecessor.
//!
//! Every table that has the predecessor's header derives that header's zone. A scan has no header, and only the nodes
//! with its payload know where it is. They list a distant correction in [`Zone::GLOBAL`], which travels with the header.

use std::collections::BTreeMap;

use cairn_model::alias::{Alias, StreamId};
use cairn_model::envelope::Envelope;
use cairn_model::grid::{Position, Resolution};
use cairn_model::header_block::{BlockKey, HeaderBlock};
use cairn_model::header_message::AliasWord;
use cairn_model::zone::{Zone, is_correction_near};
use rusqlite::Connection;

use super::corrections::decode_prefixes;
use super::header_blocks::{find_block, write_block};
use crate::error::Result;

/// The arrival number of a correction's header, and the id prefix of one of its predecessors.
type CorrectionPair = (i64, i64);

/// Returns the pairs of which either side has arrived after `arrived_after`.
fn list_new_pairs(connection: &Connection, arrived_after: i64) -> Result<Vec<CorrectionPair>> {
    let mut statement = connection.prepare_cached(
        "SELECT arrival, predecessors FROM successors CROSS JOIN headers USING (arrival) WHERE successors.arrival > ?",
    )?;
    let mut pairs = Vec::new();
    for row in statement.query_map([arrived_after], |row| <(i64, Vec<u8>)>::try_from(row))? {
        let (arrival, predecessors) = row?;
        pairs.extend(decode_prefixes(&predecessors).map(|prefix| (arrival, prefix.cast_signed())));
    }
    if arrived_after > 0 && connection.prepare_cached("SELECT 1 FROM corrections")?.exists([])? {
        let mut statement = connection.prepare_cached(
            "SELECT corrections.arrival, predecessor
             FROM (SELECT id_prefix FROM headers WHERE arrival > ?1
                   UNION ALL SELECT id_prefix FROM payloads WHERE arrival > ?1) arrived
                 CROSS JOIN corrections ON predecessor = arrived.id_prefix
                 CROSS JOIN headers own ON own.arrival = corrections.arrival",
        )?;
        for pair in statement.query_map([arrived_after], |row| row.try_into())? {
            pairs.push(pair?);
        }
    }
    Ok(pairs)
}

/// Returns the correction's alias, and the zones that it needs beside its own.
fn list_further_zones(
    connection: &Connection,
    (arrival, predecessor): CorrectionPair,
    resolution: Resolution,
) -> Result<(Alias, Vec<Zone>)> {
    let mut statement =
        connection.prepare_cached("SELECT stream, sequence, zone, envelope FROM headers WHERE arrival = ?")?;
    let (stream, sequence, own_zone, envelope): (i64, u32, i64, Vec<u8>) =
        statement.query_row([arrival], |row| row.try_into())?;
    let mut statement = connection.prepare_cached("SELECT zone FROM headers WHERE id_prefix = ?")?;
    let zones = statement.query_map([predecessor], |row| Ok(Zone(row.get::<_, i64>(0)?.cast_unsigned())))?;
    let mut zones = zones.collect::<rusqlite::Result<Vec<_>>>()?;
    if zones.is_empty() {
        let own_position = Envelope::parse(envelope.into()).ok().map(|envelope| envelope.header().metadata.position);
        let mut statement = connection.prepare_cached("SELECT lat_e7, lon_e7 FROM payloads WHERE id_prefix = ?")?;
        for row in
            statement.query_map([predecessor], |row| Ok(Position { lat_e7: row.get(0)?, lon_e7: row.get(1)? }))?
        {
            let position = row?;
            zones.extend(
                own_position.filter(|own| !is_correction_near(*own, position, resolution)).map(|_| Zone::GLOBAL),
            );
        }
    }
    zones.retain(|zone| !Zone(own_zone.cast_unsigned()).contains(*zone));
    Ok((Alias { stream: StreamId(stream.cast_unsigned()), sequence }, zones))
}

/// Adds the zones that follow from the headers and payloads that have arrived after `arrived_after`, or from all for 0.
/// Returns the blocks that have changed.
pub fn add_predecessor_zones(
    connection: &Connection,
    arrived_after: i64,
    resolution: Resolution,
) -> Result<BTreeMap<BlockKey, HeaderBlock>> {
    let mut changed = BTreeMap::new();
    for pair in list_new_pairs(connection, arrived_after)? {
        let (alias, zones) = list_further_zones(connection, pair, resolution)?;
        let (key, bit) = (BlockKey::from_alias(alias), AliasWord::from_alias(alias).bits);
        for zone in zones {
            if let Some(mut block) = find_block(connection, key)?.filter(|block| block.get_header_bits() & bit != 0)
                && block.add_to_zone(bit, zone)
            {
                write_block(connection, key, &block)?;
                changed.insert(key, block);
            }
        }
    }
    Ok(changed)
}
