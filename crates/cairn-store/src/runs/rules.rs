//! Which retractions a run depends on. It leaves retracted observations out, so it is valid only while those stay the same.

use bytes::BufMut;
use cairn_model::fleet::{NodeId, Retractions};
use cairn_model::grid::Tile;
use cairn_model::item_run::{RUN_FORMAT, RunHeader};
use rusqlite::Connection;
use rustc_hash::FxHashMap;

use crate::error::Result;
use crate::index::runs::{Period, RowKey, StoredRun, list_payload_rows};

pub struct RunRules<'a> {
    retractions: &'a Retractions,
    /// By key: the rows of the retracted ids, by ascending id.
    retracted_rows: FxHashMap<Tile, Vec<(u64, RowKey)>>,
}

impl<'a> RunRules<'a> {
    pub fn read(snapshot: &Connection, retractions: &'a Retractions) -> Result<Self> {
        let mut retracted_rows = FxHashMap::<_, Vec<_>>::default();
        for id_prefix in &retractions.id_prefixes {
            for (key, row) in list_payload_rows(snapshot, *id_prefix)? {
                retracted_rows.entry(key).or_default().push((*id_prefix, row));
            }
        }
        Ok(Self { retractions, retracted_rows })
    }

    /// Returns a hash of the format, and of the retractions that can apply to the rows of a run, which arrived up to `last_arrival`.
    pub fn compute_hash(&self, key: Tile, period: &Period, last_arrival: i64, header: &RunHeader) -> i64 {
        let Retractions { periods, contested_periods, stream_sources, .. } = self.retractions;
        let mut bytes = RUN_FORMAT.to_be_bytes().to_vec();
        let mut append_field = |tag: u8, numbers: &[i64], name: &str| {
            bytes.put_u8(tag);
            numbers.iter().chain([&(name.len() as i64)]).for_each(|number| bytes.put_i64(*number));
            bytes.put_slice(name.as_bytes());
        };
        let rows = self.retracted_rows.get(&key).into_iter().flatten();
        rows.filter(|(_, row)| period.contains(&row.captured_at) && row.arrival <= last_arrival)
            .for_each(|(id_prefix, _)| append_field(0, &[id_prefix.cast_signed()], ""));
        let applies = |node: NodeId, retracted: &std::ops::Range<i64>| {
            header.has_source(node) && retracted.start <= *period.end() && *period.start() < retracted.end
        };
        for (node, retracted) in periods.iter().filter(|(node, retracted)| applies(*node, retracted)) {
            append_field(1, &[node.0.into(), retracted.start, retracted.end], "");
        }
        for (node, name, retracted) in contested_periods.iter().filter(|(node, _, retracted)| applies(*node, retracted))
        {
            append_field(2, &[node.0.into(), retracted.start, retracted.end], name);
            for (stream, source_name) in stream_sources.iter().filter(|(stream, _)| stream.source() == *node) {
                append_field(3, &[stream.0.cast_signed()], source_name);
            }
        }
        xxhash_rust::xxh3::xxh3_64(&bytes).cast_signed()
    }

    pub fn is_valid(&self, key: Tile, run: &StoredRun) -> bool {
        !run.is_stale && self.compute_hash(key, &run.period, run.last_arrival, &run.header) == run.retraction_hash
    }
}
