//! The real side of [`cairn_model::header_storage`]: writes to the table of headers, and reads for a peer.

use cairn_model::Timestamp;
use cairn_model::alias::{Alias, AliasSet};
use cairn_model::completeness::CompletenessMarks;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::Fleet;
use cairn_model::grid::{CellMask, Region, Tile};
use cairn_model::header_message::{AliasWord, append_envelope, split_envelopes};
use cairn_model::header_storage::{HeaderEntry, HeaderWrite, MAX_TILE_COPY_COUNT, WrittenHeaders};
use cairn_model::observation::{FieldError, ObservationId};

use crate::change::Change;
use crate::error::Result;
use crate::index::headers::{
    HeaderChange, HeaderRows, find_envelopes_by_prefix, find_header_envelope, read_completeness,
};
use crate::store::Store;

type VerifyEnvelope<'a> = dyn Fn(&Envelope) -> Result<(), FieldError> + 'a;

/// Collects the headers of one write.
struct Insertion<'a> {
    fleet: &'a Fleet,
    rows: Vec<HeaderRows>,
    result: WrittenHeaders,
}

impl Insertion<'_> {
    fn add_header(&mut self, envelope: &Envelope, min_captured_at: Timestamp) {
        let entry = HeaderEntry::from_envelope(envelope, self.fleet);
        if entry.captured_at < min_captured_at {
            self.result.omitted_count += 1;
            return;
        }
        self.result.entries.push(entry);
        self.rows.push(HeaderRows::new(entry, envelope, self.fleet));
    }

    fn add_payload_header(&mut self, envelope: &Envelope, min_captured_at: Timestamp) {
        let model = &self.fleet.model;
        if model.is_distinct(model.find_kind(&envelope.header().metadata.kind)) {
            self.add_header(envelope, min_captured_at);
        } else {
            self.result.redundant.push(envelope.alias());
        }
    }
}

impl Store {
    /// Reads and verifies on the calling thread. `callback` runs once, when `write` has taken effect or has failed as a
    /// whole.
    pub fn write_headers(
        &self,
        write: HeaderWrite,
        verify_envelope: &VerifyEnvelope,
        callback: impl FnOnce(Result<WrittenHeaders>) + Send + 'static,
    ) {
        match self.prepare_header_change(write, verify_envelope) {
            Ok((change, written)) => {
                self.submit_change(Change::Headers(change), |result| callback(result.map(|_| written)))
            }
            Err(error) => callback(Err(error)),
        }
    }

    fn prepare_header_change(
        &self,
        write: HeaderWrite,
        verify_envelope: &VerifyEnvelope,
    ) -> Result<(HeaderChange, WrittenHeaders)> {
        let fleet = self.volume().get_fleet();
        let mut insertion = Insertion { fleet: &fleet, rows: Vec::new(), result: WrittenHeaders::default() };
        match write {
            HeaderWrite::Receive { sender, envelopes } => {
                for bytes in split_envelopes(envelopes) {
                    match Envelope::parse(bytes).and_then(|envelope| verify_envelope(&envelope).map(|()| envelope)) {
                        Ok(envelope) => insertion.add_header(&envelope, Timestamp::MIN),
                        Err(error) => {
                            tracing::debug!(peer = sender.0, %error, "cannot accept a header");
                            insertion.result.omitted_count += 1;
                        }
                    }
                }
            }
            HeaderWrite::CopyPayloads { aliases, min_captured_at } => {
                for envelope in self.read_envelopes(aliases.iter())?.into_iter().flatten() {
                    insertion.add_payload_header(&envelope, min_captured_at);
                }
            }
            HeaderWrite::CopyTiles { tiles } => {
                let mut aliases = self.list_distinct_payloads(&tiles, &fleet)?;
                insertion.result.omitted_count = aliases.len().saturating_sub(MAX_TILE_COPY_COUNT);
                aliases.truncate(MAX_TILE_COPY_COUNT);
                aliases.sort_unstable();
                for envelope in self.read_envelopes(aliases)?.into_iter().flatten() {
                    insertion.add_payload_header(&envelope, Timestamp::MIN);
                }
            }
            HeaderWrite::Update { deletions, marks, state } => {
                return Ok((HeaderChange::Update { deletions, marks, state }, WrittenHeaders::default()));
            }
        }
        Ok((HeaderChange::Insert(insertion.rows), insertion.result))
    }

    /// Returns the whole payloads of distinct kinds in `tiles`, newest first.
    fn list_distinct_payloads(&self, tiles: &[Tile], fleet: &Fleet) -> Result<Vec<Alias>> {
        let region = Region { tiles: tiles.iter().map(|tile| (*tile, CellMask::FULL)).collect() };
        let mut items = self.find_items(&region, |item| fleet.model.is_distinct(item.kind))?;
        items.sort_unstable_by_key(|item| std::cmp::Reverse(item.captured_at));
        Ok(items.into_iter().map(|item| item.alias).collect())
    }

    /// Returns the value of [`cairn_model::header_message::HeaderBatch::envelopes`] for those of `aliases` that the
    /// table has.
    pub fn read_header_envelopes(&self, aliases: &[AliasWord]) -> Result<Vec<u8>> {
        self.read_index(|connection| {
            let (snapshot, mut envelopes) = (connection.unchecked_transaction()?, Vec::new());
            for alias in aliases.iter().flat_map(|word| word.iter()) {
                if let Some(envelope) = find_header_envelope(&snapshot, alias)? {
                    append_envelope(&mut envelopes, &envelope);
                }
            }
            Ok(envelopes)
        })
    }

    /// Returns the aliases under which the store has the header or the whole payload of `id`.
    pub fn find_aliases(&self, id: ObservationId) -> Result<AliasSet> {
        let encoded = self.read_index(|connection| find_envelopes_by_prefix(connection, id.to_prefix()))?;
        let headers = encoded.into_iter().filter_map(|bytes| Envelope::parse(bytes.into()).ok());
        let envelopes = headers.filter(|envelope| envelope.id() == id).chain(self.find_envelopes(id)?);
        Ok(envelopes.map(|envelope| envelope.alias()).collect())
    }

    pub fn read_completeness_marks(&self) -> Result<CompletenessMarks> {
        self.read_index(read_completeness)
    }
}
