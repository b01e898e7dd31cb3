//! A payload that is read while its client takes it.
//!
//! A put may evict it meanwhile, and must not wait for a slow client. So the download keeps the deletion delayed by the
//! few seconds of a pin, and in that time copies what is left to a temporary file.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::sync::{Arc, Weak};
use std::time::Duration;

use cairn_model::alias::{Alias, AliasSet};
use cairn_model::item::CHUNK_BYTES;
use cairn_store::{PayloadReader, StoreError};
use parking_lot::Mutex;

use super::STREAMED_BLOCK_BYTES;
use crate::NodeHandle;
use crate::api::connections::{Charge, Connection, Resource};

/// A small part of the time for which a pin delays a deletion.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);

enum Source {
    Store(Box<PayloadReader>),
    Copy {
        file: File,
        _charge: Charge,
    },
    /// A copy has failed after it had taken bytes from the reader.
    Lost,
}

/// Its methods block.
pub struct StreamedPayload(Mutex<Source>);

impl StreamedPayload {
    pub fn new(reader: PayloadReader, node: &NodeHandle, connection: &Connection) -> Arc<Self> {
        let alias = reader.envelope().alias();
        let payload = Arc::new(Self(Mutex::new(Source::Store(reader.into()))));
        tokio::spawn(copy_before_deletion(Arc::downgrade(&payload), alias, node.clone(), connection.clone()));
        payload
    }

    /// Reads at least `min_bytes`, or all that remain.
    pub fn read_block(&self, min_bytes: usize) -> Result<Vec<u8>, StoreError> {
        match &mut *self.0.lock() {
            Source::Store(reader) => reader.read_block(min_bytes),
            Source::Copy { file, .. } => {
                let block_bytes = min_bytes.max(CHUNK_BYTES as usize);
                let mut block = Vec::with_capacity(block_bytes);
                file.take(block_bytes as u64).read_to_end(&mut block)?;
                Ok(block)
            }
            Source::Lost => Err(io::Error::other("the payload was evicted, and could not be copied").into()),
        }
    }

    fn copy_remainder(&self, connection: &Connection) -> Result<(), StoreError> {
        let (mut file, mut charge) = (tempfile::tempfile()?, connection.open_charge(Resource::TemporaryFile));
        let mut source = self.0.lock();
        let Source::Store(mut reader) = std::mem::replace(&mut *source, Source::Lost) else { return Ok(()) };
        loop {
            let block = reader.read_block(STREAMED_BLOCK_BYTES as usize)?;
            if block.is_empty() {
                break;
            }
            charge.add_bytes(block.len());
            file.write_all(&block)?;
        }
        file.rewind()?;
        *source = Source::Copy { file, _charge: charge };
        Ok(())
    }
}

/// Ends with the download.
async fn copy_before_deletion(payload: Weak<StreamedPayload>, alias: Alias, node: NodeHandle, connection: Connection) {
    let aliases = AliasSet::from_iter([alias]);
    while let Some(payload) = payload.upgrade() {
        node.delay_deletions(&aliases);
        if node.get_snapshot().pending_deletions.contains(alias) {
            if let Ok(Err(error)) = node.run_on_store(move |_| payload.copy_remainder(&connection)).await {
                tracing::warn!(%error, %alias, "cannot copy an evicted payload for its download");
            }
            return;
        }
        drop(payload);
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}
