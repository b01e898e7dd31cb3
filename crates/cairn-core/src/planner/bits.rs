//! Strings of bits, lowest first, with exponential Golomb codes: a code of order `k` takes `k + 1` bits for a value
//! below 2 to the power of `k`, and two more for each doubling.

/// A code starts with at most this many zero bits, so values of order 0 are below 511.
const MAX_ZERO_COUNT: u32 = 8;

#[derive(Default)]
pub struct BitWriter {
    bytes: Vec<u8>,
    pending_bits: u64,
    /// Below 32.
    pending_count: u32,
}

impl BitWriter {
    pub fn reserve_bytes(&mut self, byte_count: usize) {
        self.bytes.reserve(byte_count);
    }

    /// `bits` is below 2 to the power of `count`, and `count` at most 32.
    #[inline]
    pub fn write_bits(&mut self, bits: u32, count: u32) {
        self.pending_bits |= u64::from(bits) << self.pending_count;
        self.pending_count += count;
        if self.pending_count >= u32::BITS {
            self.bytes.extend((self.pending_bits as u32).to_le_bytes());
            (self.pending_bits, self.pending_count) = (self.pending_bits >> u32::BITS, self.pending_count - u32::BITS);
        }
    }

    /// `order` is at most 7.
    #[inline]
    pub fn write_code(&mut self, value: u32, order: u32) {
        let biased = value + (1 << order);
        let (width, zero_count) = (biased.ilog2(), biased.ilog2() - order);
        self.write_bits(((biased ^ 1 << width) << 1 | 1) << zero_count, zero_count + 1 + width);
    }

    pub fn into_bytes(mut self) -> Vec<u8> {
        self.bytes.extend(&self.pending_bits.to_le_bytes()[..self.pending_count.div_ceil(8) as usize]);
        self.bytes
    }
}

/// Each read returns `None` at the end of the bytes, or for an invalid code.
pub struct BitReader<'a> {
    bytes: &'a [u8],
    pending_bits: u64,
    pending_count: u32,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, pending_bits: 0, pending_count: 0 }
    }

    /// Leaves at least 32 bits pending, or all that are left.
    #[inline]
    fn refill_bits(&mut self) {
        if self.pending_count < u32::BITS {
            let (word, byte_count) = match self.bytes.first_chunk() {
                Some(chunk) => (u32::from_le_bytes(*chunk), chunk.len()),
                None => (self.bytes.iter().rfold(0, |word, byte| word << 8 | u32::from(*byte)), self.bytes.len()),
            };
            self.pending_bits |= u64::from(word) << self.pending_count;
            self.pending_count += 8 * byte_count as u32;
            self.bytes = &self.bytes[byte_count..];
        }
    }

    #[inline]
    fn take_bits(&mut self, count: u32) -> Option<u32> {
        self.pending_count = self.pending_count.checked_sub(count)?;
        let bits = self.pending_bits & ((1 << count) - 1);
        self.pending_bits >>= count;
        Some(bits as u32)
    }

    /// `count` is at most 32.
    pub fn read_bits(&mut self, count: u32) -> Option<u32> {
        self.refill_bits();
        self.take_bits(count)
    }

    /// `order` is at most 7.
    #[inline]
    pub fn read_code(&mut self, order: u32) -> Option<u32> {
        self.refill_bits();
        let zero_count = Some(self.pending_bits.trailing_zeros()).filter(|count| *count <= MAX_ZERO_COUNT)?;
        let width = zero_count + order;
        Some((self.take_bits(zero_count + 1 + width)? >> (zero_count + 1) | 1 << width) - (1 << order))
    }
}
