//! The node's only source of random numbers. Equal seeds give equal runs.

pub struct Entropy(blake3::OutputReader);

impl Entropy {
    pub fn new(seed: &[u8; 32]) -> Self {
        Self(blake3::Hasher::new_keyed(seed).finalize_xof())
    }

    pub fn generate_nonce(&mut self) -> u64 {
        let mut bytes = [0; 8];
        self.0.fill(&mut bytes);
        u64::from_le_bytes(bytes)
    }
}
