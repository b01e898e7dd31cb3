//! Checking uploaded packs. A missing or altered pack is corruption, but only while the claim is readable.

use anyhow::Result;
use cairn_store::{IndexedPack, scan_pack};

use crate::archive::Archive;
use crate::bucket::BucketError;
use crate::objects::{format_index_name, format_pack_name, read_pack};
use crate::pack_index::upload_index;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckDepth {
    /// The pack has its length, and its index exists. This takes two requests, and reads no bytes.
    Presence,
    /// Also, the pack has its hash.
    Content,
}

impl Archive {
    /// Returns whether the pack is intact, and writes its index again if that is missing. If the pack is damaged, the
    /// store packs the payloads that are still local again, and quarantines those of the others that are affected.
    pub(crate) fn check_pack(&self, pack: &IndexedPack, depth: CheckDepth) -> Result<bool> {
        let (bucket, stored) = (&self.reader.bucket, &pack.stored);
        let find_size = |name: String| match bucket.read_size(&name) {
            Err(BucketError::NotFound(_)) => Ok(None),
            result => result.map(Some),
        };
        let name = format_pack_name(&stored.hash);
        if find_size(name.clone())? == Some(stored.size_bytes)
            && find_size(format_index_name(&stored.hash, &stored.index_hash))?.is_some()
            && (depth == CheckDepth::Presence || bucket.hash_object(&name)? == stored.hash)
        {
            return Ok(true);
        }
        self.reader.confirm_claim()?;
        let bytes = read_pack(bucket, &stored.hash)?;
        self.reader.confirm_claim()?;
        if blake3::hash(&bytes) == stored.hash
            && let Some(index_hash) = upload_index(bucket, &stored.hash, &scan_pack(&bytes).entries)?
        {
            tracing::warn!(name, "wrote the index of a pack again");
            self.store.set_pack_index(pack.number, index_hash)?;
            return Ok(true);
        }
        let removed_count = self.store.handle_damaged_pack(pack.number, bytes)?;
        tracing::error!(name, removed_count, "a pack is missing or altered");
        Ok(false)
    }

    /// Reads and verifies the next pack, and returns its size; `None` at the end of a cycle. The position is durable.
    pub fn scrub_next_pack(&self) -> Result<Option<u64>> {
        let pack = self.store.find_pack_after(self.store.read_archive_state()?.scrub_cursor)?;
        if let Some(pack) = &pack {
            self.check_pack(pack, CheckDepth::Content)?;
        }
        self.store.set_pack_scrub_cursor(pack.map_or(0, |pack| pack.number))?;
        Ok(pack.map(|pack| pack.stored.size_bytes))
    }

    /// Checks that the first pack after `number` is present, and returns its number; `None` if there is none.
    pub fn probe_pack_after(&self, number: u32) -> Result<Option<u32>> {
        let Some(pack) = self.store.find_pack_after(number)? else { return Ok(None) };
        self.check_pack(&pack, CheckDepth::Presence).map(|_| Some(pack.number))
    }

    /// Checks the whole of each pack that a read has found missing or truncated.
    pub fn check_suspect_packs(&self) -> Result<()> {
        for hash in self.reader.take_suspects() {
            if let Some(pack) = self.store.find_pack_by_hash(&hash)? {
                self.check_pack(&pack, CheckDepth::Content)?;
            }
        }
        Ok(())
    }
}
