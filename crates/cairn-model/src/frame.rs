//! The frame that precedes the payload bytes of each transfer on the wire.
//!
//! A receiver reads [`FRAME_PREFIX_BYTES`], then [`Frame::get_body_bytes`] more, then `range.len()` payload bytes.
//!
//! A *chunk* is 65,536 bytes; a payload's last may be shorter.
//!
//! | Bytes | Field | Values |
//! | --- | --- | --- |
//! | 1 | format | `0xF1` |
//! | 3 | length of the fields below | up to 514 KiB |
//! | 1 | class | 0 archive, 1 replication, 2 delivery, 3 spare; any other is read as spare |
//! | 2, 2 | first chunk, end chunk | a non-empty, half-open range |
//! | 2 + n | envelope | up to 1,496 bytes |
//! | rest | chunk table | 32 bytes per chunk of the whole payload; empty if it has one chunk |
//!
//! The table holds each chunk's chaining value in the BLAKE3 tree. The receiver merges them, compares the root with the
//! payload hash, and then verifies each chunk before writing it. A typical frame has 175 bytes, plus 0.05% of the
//! payload.

use bytes::{Buf, BufMut, Bytes, TryGetError};

use crate::chunk::{ChunkHashes, get_chunk_indexes, get_table_bytes};
use crate::envelope::{Envelope, MAX_ENVELOPE_BYTES, get_envelope_bytes};
use crate::item::{ByteRange, CHUNK_BYTES};
use crate::observation::{FieldError, MAX_PAYLOAD_BYTES, check_format};
use crate::transfer::TransferClass;

pub const FRAME_PREFIX_BYTES: usize = 4;
const FRAME_FORMAT: u8 = 0xF1;
/// The class, the chunk range and the length of the envelope.
const FIXED_BODY_BYTES: usize = 7;

/// Returns the exact length of an encoded frame. `header_bytes` is [`crate::observation::get_header_bytes`], and
/// `size_bytes` the size of the whole payload.
pub fn get_frame_bytes(header_bytes: usize, size_bytes: u32) -> usize {
    FRAME_PREFIX_BYTES + FIXED_BODY_BYTES + get_envelope_bytes(header_bytes) + get_table_bytes(size_bytes)
}

#[derive(Clone, Debug, PartialEq)]
pub struct Frame {
    pub envelope: Envelope,
    pub range: ByteRange,
    pub class: TransferClass,
    /// Of the whole payload, so that the holder of any range can forward it.
    pub hashes: ChunkHashes,
}

impl Frame {
    /// Returns the prefix and the body.
    pub fn encode(&self) -> Bytes {
        let (envelope, table, chunks) =
            (self.envelope.as_bytes(), self.hashes.as_table(), get_chunk_indexes(&self.range));
        let body_bytes = FIXED_BODY_BYTES + envelope.len() + table.len();
        let mut bytes = Vec::with_capacity(FRAME_PREFIX_BYTES + body_bytes);
        bytes.put_u8(FRAME_FORMAT);
        bytes.put_uint(body_bytes as u64, 3);
        bytes.put_u8(self.class.to_number());
        bytes.put_u16(chunks.start as u16);
        bytes.put_u16(chunks.end as u16);
        bytes.put_u16(envelope.len() as u16);
        bytes.put_slice(envelope);
        bytes.put_slice(table);
        bytes.into()
    }

    /// Returns the length of the body that follows `prefix`: at most 514 KiB.
    pub fn get_body_bytes(prefix: [u8; FRAME_PREFIX_BYTES]) -> Result<usize, FieldError> {
        check_format("frame_format", prefix[0], FRAME_FORMAT)?;
        let body_bytes = (&prefix[1..]).get_uint(3) as usize;
        let limit = FIXED_BODY_BYTES + MAX_ENVELOPE_BYTES + get_table_bytes(MAX_PAYLOAD_BYTES);
        if body_bytes > limit {
            return Err(FieldError::new("frame_body_bytes", body_bytes, format!("exceeds the limit of {limit}")));
        }
        Ok(body_bytes)
    }

    /// Decodes a body and verifies its range and chunk hashes. The caller then calls [`Envelope::verify`].
    pub fn decode(mut body: &[u8]) -> Result<Self, FieldError> {
        let class = match body.try_get_u8()? {
            0 => TransferClass::Archive,
            1 => TransferClass::Replication,
            2 => TransferClass::Delivery,
            // Includes the classes of later releases, which this one cannot promise anything for.
            _ => TransferClass::Spare,
        };
        let (start_chunk, end_chunk) = (u32::from(body.try_get_u16()?), u32::from(body.try_get_u16()?));
        let requested = usize::from(body.try_get_u16()?);
        let envelope = body.split_off(..requested).ok_or(TryGetError { requested, available: body.len() })?;
        let envelope = Envelope::parse(Bytes::copy_from_slice(envelope))?;
        let size_bytes = envelope.header().size_bytes;
        let end = if end_chunk == size_bytes.div_ceil(CHUNK_BYTES) { size_bytes } else { end_chunk * CHUNK_BYTES };
        let range = start_chunk * CHUNK_BYTES..end;
        validate_range(&range, size_bytes)?;
        Ok(Self { hashes: ChunkHashes::from_table(body, envelope.header())?, envelope, range, class })
    }
}

/// Checks that `range` is one or more whole chunks of a payload of `size_bytes`.
pub fn validate_range(range: &ByteRange, size_bytes: u32) -> Result<(), FieldError> {
    let is_boundary = |offset: u32| offset == size_bytes || offset < size_bytes && offset.is_multiple_of(CHUNK_BYTES);
    if range.is_empty() || !is_boundary(range.start) || !is_boundary(range.end) {
        let reason = format!("is not one or more whole chunks of size_bytes {size_bytes}");
        return Err(FieldError::new("range", format_args!("{range:?}"), reason));
    }
    Ok(())
}
