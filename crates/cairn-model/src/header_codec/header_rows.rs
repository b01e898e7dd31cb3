//! Headers as rows of about 48 bytes: the payload hash, and what differs from the previous row. Decoding restores the
//! exact bytes of the header, and therefore its id.

use bytes::{Buf, BufMut, TryGetError};
use prost::encoding::encode_varint;

use super::{append_delta, insert_offset, read_delta, read_number};
use crate::alias::Alias;
use crate::header_message::WORD_BITS;
use crate::observation::{BASIC_HEADER_FORMAT, FieldError, MAX_HEADER_BYTES};
use crate::record::SIGNATURE_BYTES;

/// The flags in a row's first byte, above the offset of its alias in the block.
const HAS_NEW_TAIL: u8 = 0x40;
const HAS_SIGNATURE: u8 = 0x80;
/// The tail of a disc with the default media type and no properties.
const DEFAULT_TAIL: [u8; 4] = [BASIC_HEADER_FORMAT, 0, 0, 0];

/// A header without the names of its source and its kind, which all rows of a part share.
#[derive(Clone)]
pub(super) struct HeaderRow {
    pub offset: u8,
    pub signature: Option<[u8; SIGNATURE_BYTES]>,
    captured_at: i64,
    lat_e7: i64,
    lon_e7: i64,
    radius_mm: u32,
    importance_e9: u32,
    size_bytes: u32,
    payload_hash: [u8; 32],
    /// The header's format, and then its bytes from the media type on.
    tail: Vec<u8>,
}

impl Default for HeaderRow {
    fn default() -> Self {
        Self {
            offset: 0,
            signature: None,
            captured_at: 0,
            lat_e7: 0,
            lon_e7: 0,
            radius_mm: 0,
            importance_e9: 0,
            size_bytes: 0,
            payload_hash: [0; 32],
            tail: DEFAULT_TAIL.into(),
        }
    }
}

impl HeaderRow {
    /// Returns the encoded header, unvalidated.
    pub fn to_header_bytes(&self, source: &str, kind: &str) -> Vec<u8> {
        let (format, rest) = self.tail.split_first().unwrap_or((&0, &[]));
        let mut bytes = vec![*format];
        bytes.put_i64(self.captured_at);
        bytes.put_i32(self.lat_e7 as i32);
        bytes.put_i32(self.lon_e7 as i32);
        [self.radius_mm, self.importance_e9, self.size_bytes].into_iter().for_each(|number| bytes.put_u32(number));
        bytes.put_slice(&self.payload_hash);
        for name in [source, kind] {
            bytes.put_u8(name.len() as u8);
            bytes.put_slice(name.as_bytes());
        }
        bytes.put_slice(rest);
        bytes
    }
}

/// Appends `value` without its trailing groups of three decimal zeros: a radius of 25 m, in millimetres, takes one byte.
pub(super) fn append_decimal(rows: &mut Vec<u8>, value: u32) {
    let exponent = (0..=3).rfind(|exponent| value.is_multiple_of(1000_u32.pow(*exponent))).unwrap_or(0);
    encode_varint(u64::from(value / 1000_u32.pow(exponent)) << 2 | u64::from(exponent), rows);
}

pub(super) fn read_decimal(rows: &mut &[u8]) -> Result<u32, FieldError> {
    read_number(rows).map(|code| ((code >> 2) as u32).wrapping_mul(1000_u32.pow(code as u32 & 3)))
}

#[derive(Clone, Default)]
pub struct HeaderEncoder {
    previous: HeaderRow,
    rows: Vec<u8>,
}

impl HeaderEncoder {
    /// Appends the row of a valid encoded `header`, and returns its length.
    pub fn append_header(
        &mut self,
        alias: Alias,
        mut header: &[u8],
        signature: Option<&[u8; SIGNATURE_BYTES]>,
    ) -> usize {
        let Self { previous, rows } = self;
        let (start, format) = (rows.len(), header.get_u8());
        rows.put_u8((alias.sequence % WORD_BITS) as u8);
        append_delta(rows, &mut previous.captured_at, header.get_i64());
        append_delta(rows, &mut previous.lat_e7, header.get_i32().into());
        append_delta(rows, &mut previous.lon_e7, header.get_i32().into());
        append_decimal(rows, header.get_u32());
        append_decimal(rows, header.get_u32());
        encode_varint(header.get_u32().into(), rows);
        rows.put((&mut header).take(previous.payload_hash.len()));
        for _name in ["source", "kind"] {
            let name_bytes = header.get_u8();
            header.advance(name_bytes.into());
        }
        if previous.tail.split_first() != Some((&format, header)) {
            let tail = [&[format], header].concat();
            let shared_bytes = tail.iter().zip(&previous.tail).take_while(|(left, right)| left == right).count();
            rows[start] |= HAS_NEW_TAIL;
            encode_varint(shared_bytes as u64, rows);
            encode_varint((tail.len() - shared_bytes) as u64, rows);
            rows.put_slice(&tail[shared_bytes..]);
            previous.tail = tail;
        }
        if let Some(signature) = signature {
            rows[start] |= HAS_SIGNATURE;
            rows.put_slice(signature);
        }
        rows.len() - start
    }

    pub(super) fn into_rows(self) -> Vec<u8> {
        self.rows
    }
}

pub(super) struct HeaderDecoder<'a> {
    rows: &'a [u8],
    row: HeaderRow,
    /// The offsets of the rows so far.
    bits: u64,
}

impl<'a> HeaderDecoder<'a> {
    pub fn new(rows: &'a [u8]) -> Self {
        Self { rows, row: HeaderRow::default(), bits: 0 }
    }

    pub fn read_row(&mut self) -> Result<Option<&HeaderRow>, FieldError> {
        let Self { rows, row, bits } = self;
        let Ok(first_byte) = rows.try_get_u8() else { return Ok(None) };
        row.offset = insert_offset(bits, first_byte)?;
        for field in [&mut row.captured_at, &mut row.lat_e7, &mut row.lon_e7] {
            read_delta(rows, field)?;
        }
        row.radius_mm = read_decimal(rows)?;
        row.importance_e9 = read_decimal(rows)?;
        row.size_bytes = read_number(rows)? as u32;
        rows.try_copy_to_slice(&mut row.payload_hash)?;
        if first_byte & HAS_NEW_TAIL != 0 {
            row.tail.truncate((read_number(rows)? as usize).min(MAX_HEADER_BYTES));
            let requested = read_number(rows)? as usize;
            row.tail.extend(rows.split_off(..requested).ok_or(TryGetError { requested, available: rows.len() })?);
        }
        row.signature = None;
        if first_byte & HAS_SIGNATURE != 0 {
            rows.try_copy_to_slice(row.signature.insert([0; SIGNATURE_BYTES]))?;
        }
        Ok(Some(row))
    }

    /// Returns the offsets of all rows.
    pub fn collect_bits(mut self) -> Result<u64, FieldError> {
        while self.read_row()?.is_some() {}
        Ok(self.bits)
    }
}
