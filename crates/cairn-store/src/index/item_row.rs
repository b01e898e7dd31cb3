//! The value of a row of `tiles` or `header_tiles`: what a query needs to match and rank one observation.
//!
//! The cells and the header are optional, because an observation's rows must fit the index's share of its quota.

mod canonical;

use bytes::Buf;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, StreamId};
use cairn_model::envelope::{Envelope, find_header_bytes};
use cairn_model::fleet::Retractions;
use cairn_model::footprint::{Footprint, Outline};
use cairn_model::grid::{Cell, Coverage, Position, Resolution};
use cairn_model::item::Item;
use cairn_model::item_run::{EntryCells, RunBuilder, RunEntry};
use cairn_model::observation::{BASIC_HEADER_FORMAT, HeaderFields, convert_radius};
use cairn_model::query_area::{Clipper, Matcher};
use cairn_model::shape::Rasterizer;
use cairn_model::value::{KindId, ValueModel};
use prost::Message;
use prost::encoding::{DecodeContext, decode_key, skip_field};

use crate::error::{Result, StoreError};

/// A longer header would move its row to an overflow page of 4 KB.
const MAX_OUTLINE_HEADER_BYTES: usize = 800;

/// Tag 11 held the cells of wide observations in the first release. Such rows now count as having no cells.
#[derive(Message, PartialEq)]
pub struct ItemRow {
    #[prost(fixed64, tag = "1")]
    stream: u64,
    #[prost(uint32, tag = "2")]
    sequence: u32,
    #[prost(fixed64, tag = "3")]
    id_prefix: u64,
    #[prost(int64, tag = "4")]
    captured_at: i64,
    /// The name, because a later manifest may add a kind that is unknown now.
    #[prost(string, tag = "5")]
    kind: String,
    #[prost(float, tag = "6")]
    importance: f32,
    #[prost(uint32, tag = "7")]
    size_bytes: u32,
    #[prost(message, required, tag = "8")]
    position: Position,
    #[prost(uint32, tag = "9")]
    radius_mm: u32,
    /// The covered cells: the differences between successive indexes, from 0, without the digits that the resolution
    /// does not use. If it is empty, readers compute the cells.
    #[prost(uint64, repeated, tag = "10")]
    cell_deltas: Vec<u64>,
    /// A copy of the header, or empty. It saves a query one page read per listed item.
    #[prost(bytes = "vec", tag = "12")]
    header: Vec<u8>,
    /// The result of [`Outline::encode`], if the observation has an outline and `header` is empty.
    #[prost(bytes = "vec", tag = "13")]
    outline: Vec<u8>,
    #[prost(bool, tag = "14")]
    is_correction: bool,
}

/// Returns the bits at the end of a cell index that are set in every cell of `resolution`.
pub fn count_unused_bits(resolution: Resolution) -> u8 {
    3 * (15 - u8::from(resolution))
}

/// Decodes an [`ItemRow`] only up to the one field that tells whether the rest is needed.
pub fn decode_id_prefix(mut bytes: &[u8]) -> Result<u64> {
    const ID_PREFIX_TAG: u32 = 3;
    if let Some(id_prefix) = canonical::decode_id_prefix(bytes) {
        return Ok(id_prefix);
    }
    while !bytes.is_empty() {
        let (tag, wire_type) = decode_key(&mut bytes).map_err(StoreError::from_index_damage)?;
        if tag == ID_PREFIX_TAG {
            return bytes.try_get_u64_le().map_err(StoreError::from_index_damage);
        }
        skip_field(wire_type, tag, &mut bytes, DecodeContext::default()).map_err(StoreError::from_index_damage)?;
    }
    Ok(0)
}

impl ItemRow {
    /// Returns a row without cells. It has a copy of the header only if that holds its outline.
    pub fn new(envelope: &Envelope) -> Self {
        let metadata = &envelope.header().metadata;
        let mut row = Self {
            stream: envelope.alias().stream.0,
            sequence: envelope.alias().sequence,
            id_prefix: envelope.id().to_prefix(),
            captured_at: metadata.captured_at,
            kind: metadata.kind.clone(),
            is_correction: !metadata.supersedes.is_empty(),
            importance: metadata.importance() as f32,
            size_bytes: envelope.header().size_bytes,
            position: metadata.position,
            radius_mm: metadata.radius_mm,
            ..Self::default()
        };
        if metadata.outline.is_some() && metadata.get_header_bytes() <= MAX_OUTLINE_HEADER_BYTES {
            row.header = get_header_bytes(envelope).into();
        } else if metadata.outline.is_some() {
            Outline::encode(metadata.outline.as_ref(), &mut row.outline);
        }
        row
    }

    /// Adds the covered `cells`, and returns true, if the row then has at most `max_bytes`.
    pub fn try_add_cells(&mut self, cells: &Coverage, resolution: Resolution, max_bytes: usize) -> bool {
        let digits = cells.iter().map(|cell| cell.0 >> count_unused_bits(resolution));
        self.cell_deltas.extend(digits.scan(0, |previous, cell| Some(cell - std::mem::replace(previous, cell))));
        if self.encoded_len() > max_bytes {
            self.cell_deltas.clear();
        }
        !self.cell_deltas.is_empty()
    }

    /// Adds a copy of the header if the row then has at most `max_bytes`.
    pub fn try_add_header(&mut self, envelope: &Envelope, max_bytes: usize) {
        if self.header.is_empty() && self.outline.is_empty() {
            self.header = get_header_bytes(envelope).into();
            if self.encoded_len() > max_bytes {
                self.header.clear();
            }
        }
    }

    /// Replaces this row, and reuses its buffers. The first two columns of `row` must be `item` and `captured_at`.
    pub fn load(&mut self, row: &rusqlite::Row) -> Result<()> {
        self.load_bytes(get_item_bytes(row)?, row.get(1)?)
    }

    /// As [`Self::load`], with the values of those columns.
    pub fn load_bytes(&mut self, bytes: &[u8], captured_at: Timestamp) -> Result<()> {
        if self.decode_canonical(bytes).is_none() {
            self.clear();
            self.merge(bytes).map_err(StoreError::from_index_damage)?;
        }
        // Releases before 0.3.0 encoded an arrival time in this field, where it preceded the capture time.
        self.captured_at = captured_at;
        Ok(())
    }

    pub fn id_prefix(&self) -> u64 {
        self.id_prefix
    }

    pub fn position(&self) -> Position {
        self.position
    }

    pub fn get_radius_m(&self) -> f64 {
        f64::from(self.radius_mm) / 1000.0
    }

    pub fn find_kind(&self, model: &ValueModel) -> Option<KindId> {
        model.find_kind(&self.kind)
    }

    pub fn is_retracted(&self, retractions: &Retractions) -> bool {
        retractions.matches_capture(self.id_prefix, self.alias(), self.captured_at)
    }

    pub fn alias(&self) -> Alias {
        Alias { stream: StreamId(self.stream), sequence: self.sequence }
    }

    /// Unverified, and empty if the row has no copy.
    pub fn header(&self) -> &[u8] {
        &self.header
    }

    /// Returns the item as [`Envelope::to_item`] does.
    pub fn to_item(&self, model: &ValueModel, rasterizer: &mut Rasterizer) -> Result<Item> {
        let outline = self.decode_outline()?;
        let is_distinct = model.is_distinct(model.find_kind(&self.kind));
        let cells = match self.decode_cells(model.resolution) {
            Some(cells) if outline.is_none() || !is_distinct => cells,
            _ => self.get_footprint(outline.as_ref(), model)?.compute_item_cells(is_distinct, rasterizer),
        };
        let outline = self.get_footprint(outline.as_ref(), model)?.to_scan_outline(is_distinct, rasterizer);
        Ok(Item { outline, ..self.build_item(model, cells) })
    }

    /// Returns the item with at least those of its touched cells that are in the region of `clipper`.
    pub fn to_clipped_item(&self, model: &ValueModel, clipper: &mut Clipper) -> Result<Item> {
        let outline = self.decode_outline()?;
        let footprint = self.get_footprint(outline.as_ref(), model)?;
        let stored_cells = self.decode_cells(model.resolution).filter(|_| outline.is_none());
        let compute_cells = || clipper.compute_cells(&footprint.to_touched_shape(model.resolution), self.position);
        Ok(self.build_item(model, stored_cells.unwrap_or_else(compute_cells)))
    }

    /// Returns the item and its outline if it matches. Its cells are then those of [`Matcher::match_footprint`].
    pub fn to_matching_item(
        &self,
        model: &ValueModel,
        matcher: &mut Matcher,
    ) -> Result<Option<(Item, Option<Outline>)>> {
        let outline = self.decode_outline()?;
        let footprint = self.get_footprint(outline.as_ref(), model)?;
        let cells = matcher.match_footprint(footprint, self.decode_cells(model.resolution));
        Ok(cells.map(|cells| (self.build_item(model, cells), outline)))
    }

    pub fn is_correction(&self) -> bool {
        self.is_correction
    }

    /// Returns `None` if no run can hold the observation.
    pub fn encode_run_cells(
        &self,
        builder: &mut RunBuilder,
        model: &ValueModel,
        rasterizer: &mut Rasterizer,
    ) -> Result<Option<EntryCells>> {
        let radius_m = self.get_footprint(None, model)?.radius_m;
        let covered = match (!builder.is_wide(radius_m)).then(|| self.decode_cells(model.resolution)) {
            Some(None) => {
                Some(self.get_footprint(self.decode_outline()?.as_ref(), model)?.compute_covered_cells(rasterizer))
            }
            stored => stored.flatten(),
        };
        Ok(builder.encode_cells(self.position, radius_m, covered.as_ref()))
    }

    /// The last two arguments are those of [`RunEntry`].
    pub fn add_to_run(
        &self,
        builder: &mut RunBuilder,
        (arrival, cells): (i64, EntryCells),
        predecessors: &[u64],
        is_predecessor: bool,
    ) -> Result<()> {
        let (&Self { id_prefix, captured_at, importance, size_bytes, position, radius_mm, .. }, outline) =
            (self, self.decode_outline()?);
        let (alias, kind_name, outline) = (self.alias(), &*self.kind, outline.as_ref());
        let entry = RunEntry {
            alias,
            id_prefix,
            arrival,
            captured_at,
            kind_name,
            importance,
            size_bytes,
            position,
            radius_mm,
            outline,
            predecessors,
            is_predecessor,
        };
        builder.add_entry(&entry, cells);
        Ok(())
    }

    fn build_item(&self, model: &ValueModel, cells: Coverage) -> Item {
        Item {
            alias: self.alias(),
            id_prefix: self.id_prefix,
            captured_at: self.captured_at,
            kind: self.find_kind(model),
            is_correction: self.is_correction,
            importance: self.importance,
            size_bytes: self.size_bytes,
            position: self.position,
            cells,
            radius_m: self.get_radius_m() as f32,
            outline: None,
        }
    }

    fn get_footprint<'a>(&self, outline: Option<&'a Outline>, model: &ValueModel) -> Result<Footprint<'a>> {
        let radius_m = self.get_radius_m();
        // A damaged radius would make the cells take unbounded time and memory.
        convert_radius(radius_m, model.resolution).map_err(StoreError::from_index_damage)?;
        Ok(Footprint { position: self.position, radius_m, outline })
    }

    pub fn decode_outline(&self) -> Result<Option<Outline>> {
        let outline = match (&self.header[..], &self.outline[..]) {
            ([] | [BASIC_HEADER_FORMAT, ..], []) => Ok(None),
            (header, []) => HeaderFields::parse(header).map(|fields| fields.outline),
            (_, mut outline) => Outline::decode(&mut outline),
        };
        outline.map_err(StoreError::from_index_damage)
    }

    fn decode_cells(&self, resolution: Resolution) -> Option<Coverage> {
        let shift = count_unused_bits(resolution);
        let cells = self.cell_deltas.iter().scan(0_u64, |digits, delta| {
            *digits = digits.wrapping_add(*delta);
            Some(Cell(*digits << shift | ((1 << shift) - 1)))
        });
        (!self.cell_deltas.is_empty()).then(|| Coverage::from_ascending_cells(cells))
    }
}

fn get_header_bytes(envelope: &Envelope) -> &[u8] {
    find_header_bytes(envelope.as_bytes()).expect("an envelope has a header")
}

/// Decodes whole items from successive rows.
pub struct ItemDecoder<'a> {
    model: &'a ValueModel,
    row: ItemRow,
    rasterizer: Rasterizer,
}

impl<'a> ItemDecoder<'a> {
    pub fn new(model: &'a ValueModel) -> Self {
        Self { model, row: ItemRow::default(), rasterizer: Rasterizer::new(model.resolution) }
    }

    /// Decodes `row` as [`ItemRow::load`] does.
    pub fn decode_item(&mut self, row: &rusqlite::Row) -> Result<Item> {
        self.row.load(row)?;
        self.row.to_item(self.model, &mut self.rasterizer)
    }
}

/// Returns the first column of `row`, which must be an encoded [`ItemRow`].
pub fn get_item_bytes<'a>(row: &'a rusqlite::Row) -> Result<&'a [u8]> {
    row.get_ref(0)?.as_blob().map_err(StoreError::from_index_damage)
}
