//! The checksum in the last 16 bytes of each page of the index. SQLite reserves those bytes, and never interprets them.
//!
//! The trailer is four 32-bit words `a, b, c, d`. `a` and `b` are the XXH3 hash of the page's content. `c` and `d` make
//! the trailer contribute as much as 16 zero bytes to the checksum of SQLite's log, which SQLite computes before the
//! page is sealed. Any SQLite program can therefore still read, recover and checkpoint the index.

use xxhash_rust::xxh3::xxh3_64;

pub const PAGE_BYTES: usize = 4096;
pub const TRAILER_BYTES: usize = 16;
const CONTENT_BYTES: usize = PAGE_BYTES - TRAILER_BYTES;

pub type Page = [u8; PAGE_BYTES];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PageState {
    Intact,
    /// One bit was wrong, and the page in memory now has the right one.
    Corrected,
    Damaged,
}

pub fn seal_page(page: &mut Page) {
    let hash = xxh3_64(&page[..CONTENT_BYTES]);
    let a = hash as u32;
    let b = (hash >> 32) as u32;
    // Per pair of words (x, y), the log computes `s0 += x + s1; s1 += y + s0`, in the machine's byte order.
    let c = a.wrapping_mul(2).wrapping_add(b).wrapping_neg();
    let d = a.wrapping_add(b).wrapping_neg();
    page[CONTENT_BYTES..].copy_from_slice([a, b, c, d].map(u32::to_ne_bytes).as_flattened());
}

/// Verifies `page` and zeroes its trailer. Trying each bit of a page that fails takes about 10 ms, and saves a rebuild.
pub fn unseal_page(page: &mut Page) -> PageState {
    let (content, trailer) = page.split_at_mut(CONTENT_BYTES);
    let words = trailer.as_chunks().0;
    let stored_hash = u64::from(u32::from_ne_bytes(words[0])) | u64::from(u32::from_ne_bytes(words[1])) << 32;
    trailer.fill(0);
    match (xxh3_64(content) ^ stored_hash).count_ones() {
        0 => return PageState::Intact,
        1 => return PageState::Corrected,
        _ => {}
    }
    for bit_index in 0..CONTENT_BYTES * 8 {
        let mask = 1 << (bit_index % 8);
        content[bit_index / 8] ^= mask;
        if xxh3_64(content) == stored_hash {
            return PageState::Corrected;
        }
        content[bit_index / 8] ^= mask;
    }
    PageState::Damaged
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_bit_is_corrected_and_more_damage_is_detected() {
        let mut expected: Page = std::array::from_fn(|index| (index % 251) as u8);
        expected[CONTENT_BYTES..].fill(0);
        let mut sealed = expected;
        seal_page(&mut sealed);
        for offset in [0, 2000, CONTENT_BYTES - 1, CONTENT_BYTES + 7] {
            let mut page = sealed;
            page[offset] ^= 16;
            assert_eq!((unseal_page(&mut page), page), (PageState::Corrected, expected));
            let mut page = sealed;
            page[offset] ^= 17;
            assert_eq!(unseal_page(&mut page), PageState::Damaged);
        }
        assert_eq!(unseal_page(&mut [0; PAGE_BYTES]), PageState::Damaged);
        assert_eq!((unseal_page(&mut sealed), sealed), (PageState::Intact, expected));
    }
}
