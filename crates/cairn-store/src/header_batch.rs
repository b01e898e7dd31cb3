//! Reads headers and summaries from the table, and encodes them as a batch for a peer.

use cairn_model::alias::Alias;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::Fleet;
use cairn_model::header_block::BlockKey;
use cairn_model::header_codec::{CompactBatch, CompactBlock, Part};
use cairn_model::header_message::{AliasWord, EncodedHeaders};
use prost::Message as _;
use rusqlite::Connection;

use crate::error::{Result, StoreError};
use crate::index::header_blocks::{find_block, list_block_summaries, list_groups};
use crate::index::headers::find_header_envelope;
use crate::store::Store;

/// Returns the stored header of `alias`, if it has its own signature.
fn find_signed_envelope(connection: &Connection, alias: Alias) -> Result<Option<Envelope>> {
    let envelope = find_header_envelope(connection, alias)?.and_then(|bytes| Envelope::parse(bytes.into()).ok());
    Ok(envelope.filter(|envelope| envelope.get_signature().is_some()))
}

/// Returns the members of `word` that the table has, and their bits. A group's part may add others.
fn read_compact_block(connection: &Connection, word: AliasWord, fleet: &Fleet) -> Result<(CompactBlock, u64)> {
    let key = BlockKey::from_word(word);
    let stored = find_block(connection, key)?.unwrap_or_default();
    let (mut block, mut read_bits) = (CompactBlock::new(key), 0);
    for mut group in list_groups(connection, key, word.bits)? {
        let needed = key.to_word(word.bits & !read_bits);
        group.set_kinds(&stored).map_err(StoreError::from_index_damage)?;
        let group_bits = group.retain_parts(needed, fleet).map_err(StoreError::from_index_damage)?;
        read_bits |= group_bits;
        block.groups.extend((group_bits != 0).then_some(group));
    }
    block.global_bits = stored.select_global_bits() & (word.bits | read_bits);
    let mut envelopes = Vec::new();
    for alias in key.to_word(word.bits & !read_bits & !stored.summary_bits).iter() {
        envelopes.extend(find_signed_envelope(connection, alias)?);
    }
    block.signed_parts = Part::from_signed_envelopes(&Vec::from_iter(&envelopes), fleet);
    let unknown = envelopes.iter().filter(|envelope| fleet.model.find_kind(&envelope.header().metadata.kind).is_none());
    block.envelopes = unknown.map(|envelope| envelope.as_bytes().clone()).collect();
    let (summary_bits, mut summaries) = (word.bits & stored.summary_bits, Vec::new());
    for (zone, _) in stored.zone_bits.iter().filter(|(_, bits)| bits & summary_bits != 0) {
        summaries.append(&mut list_block_summaries(connection, key, *zone, fleet)?);
    }
    summaries.retain(|summary| AliasWord::from_alias(summary.alias).bits & summary_bits != 0);
    summaries.sort_unstable_by_key(|summary| summary.alias);
    block.summary_parts = Part::from_summaries(&summaries);
    let aliases = envelopes.iter().map(Envelope::alias).chain(summaries.iter().map(|summary| summary.alias));
    Ok((block, aliases.fold(read_bits, |bits, alias| bits | AliasWord::from_alias(alias).bits)))
}

impl Store {
    /// Returns the content of a batch with those of `aliases` that the table has.
    pub fn read_header_batch(&self, aliases: &[AliasWord]) -> Result<EncodedHeaders> {
        let fleet = self.volume().get_fleet();
        self.read_index(|connection| {
            let snapshot = connection.unchecked_transaction()?;
            let (mut batch, mut is_whole) = (CompactBatch::default(), true);
            for word in aliases {
                let (block, read_bits) = read_compact_block(&snapshot, *word, &fleet)?;
                is_whole &= word.bits & !read_bits == 0;
                batch.blocks.push(block);
            }
            Ok(EncodedHeaders { bytes: batch.encode_to_vec().into(), is_whole })
        })
    }
}
