//! Lookups by alias and by id. Like all reads, they see only whole, durable payloads, on read-only connections.

use std::sync::Arc;

use cairn_model::alias::{Alias, AliasSet};
use cairn_model::envelope::Envelope;
use cairn_model::item::Item;
use cairn_model::observation::ObservationId;
use cairn_model::storage::{RetiredSelection, RetiredStream};

use crate::error::{Result, StoreError};
use crate::index::item_row::ItemDecoder;
use crate::index::row::{PayloadRow, find_row, find_whole_rows};
use crate::index::streams::read_retired_streams;
use crate::index::write::locate_bit;
use crate::store::Store;

impl Store {
    /// Returns the items of the whole payloads among `aliases`.
    pub fn load_items(&self, aliases: &AliasSet) -> Result<Vec<Arc<Item>>> {
        let fleet = self.volume().get_fleet();
        self.read_index(|connection| {
            let mut statement = connection.prepare_cached(
                "SELECT item, captured_at FROM payloads CROSS JOIN tiles USING (tile, captured_at, arrival)
                 WHERE stream = ? AND sequence BETWEEN ? AND ? ORDER BY sequence",
            )?;
            let mut decoder = ItemDecoder::new(&fleet.model);
            let mut items = Vec::new();
            for (stream, sequences) in aliases.iter_streams() {
                for run in sequences.list_runs() {
                    let parameters = (stream.0 as i64, run.start, run.end - 1);
                    for item in statement.query_and_then(parameters, |row| decoder.decode_item(row))? {
                        items.push(Arc::new(item?));
                    }
                }
            }
            Ok(items)
        })
    }

    /// Returns the whole payloads among `aliases`.
    pub(crate) fn filter_held(&self, aliases: &AliasSet) -> Result<AliasSet> {
        self.read_index(|connection| {
            let mut statement = connection.prepare_cached(
                "SELECT sequence FROM payloads WHERE stream = ? AND sequence BETWEEN ? AND ? AND chunks IS NULL",
            )?;
            let mut held = AliasSet::new();
            for (stream, sequences) in aliases.iter_streams() {
                for run in sequences.list_runs() {
                    for sequence in statement.query_map((stream.0 as i64, run.start, run.end - 1), |row| row.get(0))? {
                        held.insert(Alias { stream, sequence: sequence? });
                    }
                }
            }
            Ok(held)
        })
    }

    pub fn load_retired_streams(&self, selection: &RetiredSelection) -> Result<Vec<RetiredStream>> {
        self.read_index(|connection| {
            let snapshot = connection.unchecked_transaction()?;
            read_retired_streams(&snapshot, selection)
        })
    }

    /// Returns the envelope of each alias, in order; `None` where the whole payload is not held.
    pub fn read_envelopes(&self, aliases: impl IntoIterator<Item = Alias>) -> Result<Vec<Option<Envelope>>> {
        let whole_rows = self.find_rows(aliases)?.into_iter();
        whole_rows.map(|row| row.map_or(Ok(None), |row| self.read_row_envelope(&row))).collect()
    }

    /// As [`Self::read_envelopes`], but also returns `None` for a sole copy that the disk cannot read.
    pub fn read_available_envelopes(&self, aliases: impl IntoIterator<Item = Alias>) -> Result<Vec<Option<Envelope>>> {
        let read_envelope = |row: Option<PayloadRow>| match row.map_or(Ok(None), |row| self.read_row_envelope(&row)) {
            Err(error) if error.is_unreadable_record() => Ok(None),
            result => result,
        };
        self.find_rows(aliases)?.into_iter().map(read_envelope).collect()
    }

    /// Returns the row of each alias, in order; `None` where the whole payload is not held.
    fn find_rows(&self, aliases: impl IntoIterator<Item = Alias>) -> Result<Vec<Option<PayloadRow>>> {
        self.read_index(|connection| {
            let snapshot = connection.unchecked_transaction()?;
            aliases.into_iter().map(|alias| Ok(find_row(&snapshot, alias)?.filter(PayloadRow::is_whole))).collect()
        })
    }

    /// Returns one envelope per alias under which the whole payload of `id` is held, in arrival order.
    pub fn find_envelopes(&self, id: ObservationId) -> Result<Vec<Envelope>> {
        let mut envelopes = Vec::new();
        for row in self.read_index(|connection| find_whole_rows(connection, id.to_prefix()))? {
            envelopes.extend(self.read_row_envelope(&row)?.filter(|envelope| envelope.id() == id));
        }
        Ok(envelopes)
    }

    /// Returns how many more aliases than ids the whole payloads have.
    pub fn read_repeat_count(&self) -> Result<u64> {
        self.read_index(|connection| {
            let mut statement = connection.prepare_cached("SELECT repeat_count FROM state")?;
            Ok(statement.query_row([], |row| row.get::<_, i64>(0))?.cast_unsigned())
        })
    }

    /// Returns whether `alias` is durably in the custody class.
    pub fn is_in_custody(&self, alias: Alias) -> Result<bool> {
        let sql = "SELECT 1 FROM alias_words WHERE stream = ? AND word = ? AND custody & ?";
        self.read_index(|connection| Ok(connection.prepare_cached(sql)?.exists(locate_bit(alias))?))
    }

    /// Returns `None` if the payload has just been deleted or quarantined.
    pub(crate) fn read_row_envelope(&self, row: &PayloadRow) -> Result<Option<Envelope>> {
        match self.read_row(&mut row.clone(), PayloadRow::read_envelope) {
            Err(StoreError::NotHeld(_) | StoreError::Corrupt(_)) => Ok(None),
            result => result.map(Some),
        }
    }
}
