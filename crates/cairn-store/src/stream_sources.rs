//! Which source has signed each stream of one node index. Two copies of the operator's directory can give an index to two nodes.

use std::collections::BTreeSet;

use cairn_model::alias::StreamId;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::NodeId;
use rusqlite::OptionalExtension;

use crate::error::{Result, StoreError};
use crate::index::row::select_rows;
use crate::store::Store;

impl Store {
    /// Returns the streams with the index `node` that have a payload or a header here.
    pub fn list_streams(&self, node: NodeId) -> Result<BTreeSet<StreamId>> {
        let [first, last] = [0, u64::MAX].map(|nonce| StreamId::new(node, nonce).0.cast_signed());
        self.read_index(|connection| {
            let mut streams = BTreeSet::new();
            for table_name in ["payloads", "headers"] {
                let sql = format!("SELECT min(stream) FROM {table_name} WHERE stream BETWEEN ? AND ?");
                let mut next = Some(first);
                while let Some(start) = next
                    && let Some(stream) =
                        connection.query_row(&sql, [start, last], |row| row.get::<_, Option<i64>>(0))?
                {
                    streams.insert(StreamId(stream.cast_unsigned()));
                    next = stream.checked_add(1);
                }
            }
            Ok(streams)
        })
    }

    /// Returns the `source` in a header or a whole payload of `stream`, or `None` if there is neither.
    ///
    /// `next_sequence` starts at 0. After an error it selects the next record, and then the first again, so that repeats succeed
    /// if any record is readable.
    pub fn read_stream_source(&self, stream: StreamId, next_sequence: &mut u32) -> Result<Option<String>> {
        let (stream, mut is_resumed) = (stream.0.cast_signed(), *next_sequence > 0);
        let mut envelope = self.read_index(|connection| {
            let sql = "SELECT envelope FROM headers WHERE stream = ? LIMIT 1";
            let bytes = connection.query_row(sql, [stream], |row| row.get::<_, Vec<u8>>(0)).optional()?;
            bytes.map(|bytes| Envelope::parse(bytes.into()).map_err(StoreError::from_index_damage)).transpose()
        })?;
        let clauses = "WHERE stream = ? AND sequence >= ? AND chunks IS NULL ORDER BY sequence LIMIT 1";
        while envelope.is_none() {
            let sequence = std::mem::take(next_sequence);
            match self.read_index(|connection| select_rows(connection, clauses, (stream, sequence)))?.pop() {
                Some(row) => {
                    *next_sequence = row.location.alias.sequence + 1;
                    envelope = self.read_row_envelope(&row)?;
                }
                None if is_resumed => is_resumed = false,
                None => break,
            }
        }
        Ok(envelope.map(|envelope| envelope.header().metadata.source.clone()))
    }
}
