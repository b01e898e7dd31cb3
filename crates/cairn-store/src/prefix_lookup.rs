//! Finding observations by the first 64 bits of their ids, which is all that a summary has.

use cairn_model::alias::{Alias, AliasSet, StreamId};
use cairn_model::envelope::Envelope;
use rustc_hash::FxHashMap;

use crate::error::Result;
use crate::index::header_blocks::visit_all_summaries;
use crate::index::headers::find_envelopes_by_prefix;
use crate::store::Store;

impl Store {
    /// Returns the aliases of the headers and whole payloads whose ids start with `id_prefix`.
    pub fn find_aliases_by_prefix(&self, id_prefix: u64) -> Result<AliasSet> {
        self.read_index(|connection| {
            let headers = find_envelopes_by_prefix(connection, id_prefix)?.into_iter();
            let mut aliases: AliasSet =
                headers.filter_map(|bytes| Some(Envelope::parse(bytes.into()).ok()?.alias())).collect();
            let mut statement = connection
                .prepare_cached("SELECT stream, sequence FROM payloads WHERE id_prefix = ? AND chunks IS NULL")?;
            for row in statement.query_map([id_prefix.cast_signed()], |row| <(i64, u32)>::try_from(row))? {
                let (stream, sequence) = row?;
                aliases.insert(Alias { stream: StreamId(stream.cast_unsigned()), sequence });
            }
            Ok(aliases)
        })
    }

    /// Returns the aliases of the summaries of each of `id_prefixes` that has any. Summaries have no index by id, so it reads
    /// all of them.
    pub fn find_summary_aliases(&self, id_prefixes: &[u64]) -> Result<FxHashMap<u64, AliasSet>> {
        let fleet = self.volume().get_fleet();
        self.read_index(|connection| {
            let mut aliases: FxHashMap<_, _> =
                id_prefixes.iter().map(|id_prefix| (*id_prefix, AliasSet::new())).collect();
            visit_all_summaries(connection, &fleet, |summary| {
                aliases.entry(summary.id_prefix).and_modify(|aliases| _ = aliases.insert(summary.alias));
            })?;
            aliases.retain(|_, aliases| !aliases.is_empty());
            Ok(aliases)
        })
    }
}
