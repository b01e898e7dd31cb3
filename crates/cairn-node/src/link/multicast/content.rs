//! The content of a transmission, which is a frame and its range, and the repair of the symbols that a receiver lacks.
//!
//! On the payload stream, a repair stands between transfers: [`REPAIR_FORMAT`], the length of the symbols in three bytes, the
//! transmission's first number in eight, and the requested symbols.

use std::ops::Range;
use std::sync::{Arc, Weak};

use anyhow::{Result, ensure};
use bytes::{Buf, BufMut, Bytes};
use cairn_core::driver::Transfer;
use cairn_model::frame::{FRAME_PREFIX_BYTES, Frame};
use cairn_store::{Store, StoreError};

use super::GroupInput;
use crate::handle::NodeHandle;
use crate::link::Link;
use crate::link::connection::{Connection, Stream};

/// Differs from the first byte of any frame.
pub const REPAIR_FORMAT: u8 = 0xF2;
/// A longer range takes several transmissions.
pub const MAX_RANGE_BYTES: u32 = 4 << 20;
/// With the largest frame.
pub const MAX_CONTENT_BYTES: u32 = MAX_RANGE_BYTES + (1 << 20);
const HASH_BYTES: usize = 16;

/// Returns the start of the BLAKE3 hash of `content`.
pub fn hash_content(content: &[u8]) -> Bytes {
    Bytes::copy_from_slice(&blake3::hash(content).as_bytes()[..HASH_BYTES])
}

pub fn read_content(store: &Store, transfer: &Transfer) -> Result<Vec<u8>, StoreError> {
    let mut payload = store.open_payload(transfer.item.alias, transfer.range.clone())?;
    let mut content = Vec::from(payload.to_frame(transfer.priority.class).encode());
    content.reserve_exact(transfer.range.len());
    while let Some(chunk) = payload.read_chunk()? {
        content.extend_from_slice(&chunk);
    }
    Ok(content)
}

/// Returns the frame of `content`, and the bytes of its range.
pub fn parse_content(mut content: Vec<u8>) -> Result<(Frame, Vec<u8>)> {
    let too_short = || anyhow::anyhow!("content_bytes {} is less than the length of the frame", content.len());
    let (prefix, rest) = content.split_first_chunk().ok_or_else(too_short)?;
    let (body, payload) = rest.split_at_checked(Frame::get_body_bytes(*prefix)?).ok_or_else(too_short)?;
    let frame = Frame::decode(body)?;
    ensure!(payload.len() == frame.range.len(), "{} bytes follow a frame of range {:?}", payload.len(), frame.range);
    content.drain(..FRAME_PREFIX_BYTES + body.len());
    Ok((frame, content))
}

/// The symbols that one robot has requested. Until it is sent, it keeps none of them in memory.
pub struct Repair {
    pub transfer: Transfer,
    pub first_number: u64,
    pub content: Weak<Vec<u8>>,
    /// Within the content.
    pub byte_ranges: Vec<Range<usize>>,
}

impl Repair {
    pub fn count_bytes(&self) -> usize {
        self.byte_ranges.iter().map(Range::len).sum()
    }

    /// Queues the repair on the payload stream of `link`. It reads the content again if that has left the sender's cache.
    pub async fn queue_symbols(self, link: &Arc<Link>, handle: &NodeHandle) -> Result<()> {
        let content = match self.content.upgrade() {
            Some(content) => Ok(content),
            None => {
                let transfer = self.transfer.clone();
                handle.run_on_store(move |store| read_content(store, &transfer).map(Arc::new)).await?
            }
        };
        let content = content.inspect_err(|error| tracing::warn!(%error, "skipping an unreadable repair")).ok();
        let select_symbols = |content: Arc<Vec<u8>>| {
            Some(self.byte_ranges.iter().map(|range| content.get(range.clone())).collect::<Option<Vec<_>>>()?.concat())
        };
        if let Some(symbols) = content.and_then(select_symbols) {
            link.outbox.push_payload(self.encode_prefix(symbols.len()), symbols.into());
            return Ok(());
        }
        link.outbox.abort_transfer(self.count_bytes(), Some(self.encode_prefix(0)));
        let link = link.clone();
        Ok(handle.reporter.call_driver(move |driver| driver.report_failed_transfer(&link, self.transfer)).await?)
    }

    fn encode_prefix(&self, length: usize) -> Bytes {
        let mut prefix = vec![REPAIR_FORMAT];
        prefix.put_uint(length as u64, FRAME_PREFIX_BYTES - 1);
        prefix.put_u64(self.first_number);
        prefix.into()
    }
}

/// Reads the rest of the repair that starts with `prefix`.
pub async fn read_repair(connection: &Connection, prefix: [u8; FRAME_PREFIX_BYTES]) -> Result<GroupInput> {
    let length = (&prefix[1..]).get_uint(FRAME_PREFIX_BYTES - 1);
    ensure!(
        length <= MAX_CONTENT_BYTES.into(),
        "repair length {length} exceeds the limit of {MAX_CONTENT_BYTES} bytes"
    );
    let mut symbols = Bytes::from(connection.read_bytes(Stream::Payload, size_of::<u64>() + length as usize).await?);
    Ok(GroupInput::Repair { first_number: symbols.get_u64(), symbols })
}
