//! The datagrams of a group: a number of eight bytes, big-endian, and then a body under ChaCha20-Poly1305 with that nonce.
//!
//! A sender's numbers never repeat while it runs, and its keys are random and never stored.

use bytes::Bytes;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};

pub const SECRET_BYTES: usize = 32;
const NUMBER_BYTES: usize = 8;
/// What a datagram adds to its body.
pub const OVERHEAD_BYTES: usize = NUMBER_BYTES + MAX_TAG_LEN;
pub const PROBE_DATAGRAM_BYTES: usize = OVERHEAD_BYTES + NUMBER_BYTES;
/// Set in the number of a probe. Symbols and probes are counted separately.
const PROBE_FLAG: u64 = 1 << 63;

#[derive(Debug, PartialEq, Eq)]
pub enum Datagram {
    Symbol {
        number: u64,
        symbol: Bytes,
    },
    /// `symbol_count` symbols have preceded it.
    Probe {
        number: u64,
        symbol_count: u64,
    },
}

pub struct GroupKey(LessSafeKey);

fn build_nonce(number: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[NONCE_LEN - NUMBER_BYTES..].copy_from_slice(&number.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl GroupKey {
    pub fn new(secret: &[u8; SECRET_BYTES]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, secret).expect("the key length is SECRET_BYTES")))
    }

    /// Appends the datagram of `symbol` to `buffer`.
    pub fn seal_symbol(&self, number: u64, symbol: &[u8], buffer: &mut Vec<u8>) {
        buffer.extend(number.to_be_bytes());
        let body_offset = buffer.len();
        buffer.extend_from_slice(symbol);
        let tag = self.0.seal_in_place_separate_tag(build_nonce(number), Aad::empty(), &mut buffer[body_offset..]);
        buffer.extend_from_slice(tag.expect("a datagram is below the cipher's length limit").as_ref());
    }

    /// Appends a [`Datagram::Probe`] to `buffer`.
    pub fn seal_probe(&self, number: u64, symbol_count: u64, buffer: &mut Vec<u8>) {
        self.seal_symbol(number | PROBE_FLAG, &symbol_count.to_be_bytes(), buffer);
    }

    /// Returns `None` unless a holder of this key has sealed `datagram`, which it overwrites.
    pub fn open_datagram(&self, datagram: &mut [u8]) -> Option<Datagram> {
        let (number, sealed) = datagram.split_first_chunk_mut()?;
        let number = u64::from_be_bytes(*number);
        let body = &*self.0.open_in_place(build_nonce(number), Aad::empty(), sealed).ok()?;
        if number & PROBE_FLAG == 0 {
            return Some(Datagram::Symbol { number, symbol: Bytes::copy_from_slice(body) });
        }
        Some(Datagram::Probe { number: number - PROBE_FLAG, symbol_count: u64::from_be_bytes(body.try_into().ok()?) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unaltered_datagrams_of_the_same_key_open() {
        let (key, mut symbol, mut probe) = (GroupKey::new(&[1; SECRET_BYTES]), Vec::new(), Vec::new());
        key.seal_symbol(7, b"plain text", &mut symbol);
        key.seal_probe(7, 9, &mut probe);
        assert_eq!([symbol.len(), probe.len()], [OVERHEAD_BYTES + 10, PROBE_DATAGRAM_BYTES]);
        assert!(!symbol.windows(5).any(|window| window == b"plain"));
        for (datagram, expected) in [
            (symbol, Datagram::Symbol { number: 7, symbol: "plain text".into() }),
            (probe, Datagram::Probe { number: 7, symbol_count: 9 }),
        ] {
            assert_eq!(key.open_datagram(&mut datagram.clone()), Some(expected));
            assert_eq!(GroupKey::new(&[2; SECRET_BYTES]).open_datagram(&mut datagram.clone()), None);
            for bit_index in 0..8 * datagram.len() {
                let mut altered = datagram.clone();
                altered[bit_index / 8] ^= 1 << (bit_index % 8);
                assert_eq!(key.open_datagram(&mut altered), None);
                assert_eq!(key.open_datagram(&mut datagram.clone()[..bit_index / 8]), None);
            }
        }
    }
}
