//! Decodes the rows that this release writes: known fields, at most once each, in the order of their tags.
//!
//! It takes a third of the time of the general decoder, to which callers pass every row that it refuses.

use cairn_model::grid::Position;

use super::ItemRow;

const VARINT: u8 = 0;
const FIXED_64: u8 = 1;
const LENGTH_DELIMITED: u8 = 2;
const FIXED_32: u8 = 5;

/// The unread bytes of a message. A field that is not the next one has its default value, and `None` is an error.
struct FieldReader<'a>(&'a [u8]);

impl<'a> FieldReader<'a> {
    /// Returns whether the next field has `tag`, which is below 16, and then moves to its value.
    fn take_key(&mut self, tag: u8, wire_type: u8) -> bool {
        self.0.strip_prefix(&[tag << 3 | wire_type]).map(|rest| self.0 = rest).is_some()
    }

    #[inline]
    fn take_varint(&mut self) -> Option<u64> {
        let mut value = 0;
        // Only a negative number needs a tenth byte.
        for shift in (0..63).step_by(7) {
            let byte = *self.0.split_off_first()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    #[inline]
    fn read_varint(&mut self, tag: u8) -> Option<u64> {
        if self.take_key(tag, VARINT) { self.take_varint() } else { Some(0) }
    }

    #[inline]
    fn read_fixed<const N: usize>(&mut self, tag: u8) -> Option<[u8; N]> {
        if !self.take_key(tag, if N == 8 { FIXED_64 } else { FIXED_32 }) {
            return Some([0; N]);
        }
        self.0.split_off(..N)?.try_into().ok()
    }

    #[inline]
    fn read_bytes(&mut self, tag: u8) -> Option<&'a [u8]> {
        let length = if self.take_key(tag, LENGTH_DELIMITED) { self.take_varint()? } else { 0 };
        self.0.split_off(..usize::try_from(length).ok()?)
    }
}

/// Returns `None` if the row does not start with the stream, the sequence and the id prefix.
pub fn decode_id_prefix(bytes: &[u8]) -> Option<u64> {
    let mut reader = FieldReader(bytes);
    reader.read_fixed::<8>(1)?;
    reader.read_varint(2)?;
    Some(u64::from_le_bytes(reader.read_fixed(3)?)).filter(|id_prefix| *id_prefix != 0)
}

fn replace_bytes(buffer: &mut Vec<u8>, bytes: &[u8]) {
    buffer.clear();
    buffer.extend_from_slice(bytes);
}

impl ItemRow {
    /// Replaces this row, and reuses its buffers. After `None`, the fields have arbitrary values.
    pub(super) fn decode_canonical(&mut self, bytes: &[u8]) -> Option<()> {
        let mut reader = FieldReader(bytes);
        self.stream = u64::from_le_bytes(reader.read_fixed(1)?);
        self.sequence = reader.read_varint(2)? as u32;
        self.id_prefix = u64::from_le_bytes(reader.read_fixed(3)?);
        self.captured_at = reader.read_varint(4)?.cast_signed();
        self.kind.clear();
        self.kind.push_str(str::from_utf8(reader.read_bytes(5)?).ok()?);
        self.importance = f32::from_le_bytes(reader.read_fixed(6)?);
        self.size_bytes = reader.read_varint(7)? as u32;
        let mut position = FieldReader(reader.read_bytes(8)?);
        self.position = Position {
            lat_e7: i32::from_le_bytes(position.read_fixed(1)?),
            lon_e7: i32::from_le_bytes(position.read_fixed(2)?),
        };
        self.radius_mm = reader.read_varint(9)? as u32;
        let mut cell_deltas = FieldReader(reader.read_bytes(10)?);
        self.cell_deltas.clear();
        while !cell_deltas.0.is_empty() {
            self.cell_deltas.push(cell_deltas.take_varint()?);
        }
        replace_bytes(&mut self.header, reader.read_bytes(12)?);
        replace_bytes(&mut self.outline, reader.read_bytes(13)?);
        self.is_correction = reader.read_varint(14)? != 0;
        (reader.0.is_empty() && position.0.is_empty()).then_some(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use prost::Message;

    use super::*;

    /// Returns 0, which is not encoded, as often as a number of any other length.
    fn generate_number() -> impl Strategy<Value = u64> {
        prop_oneof![Just(0), (any::<u64>(), 1..64).prop_map(|(bits, shift)| bits >> shift)]
    }

    prop_compose! {
        fn generate_row()(
            numbers in prop::array::uniform10(generate_number()),
            kind in ".{0,3}",
            cell_deltas in prop::collection::vec(generate_number(), 0..3),
            [header, outline] in prop::array::uniform2(prop_oneof![Just(0), 0..300_usize]),
        ) -> ItemRow {
            ItemRow {
                stream: numbers[0],
                sequence: numbers[1] as u32,
                id_prefix: numbers[2],
                captured_at: numbers[3].cast_signed(),
                kind,
                importance: numbers[4] as f32,
                size_bytes: numbers[5] as u32,
                position: Position { lat_e7: numbers[6] as i32, lon_e7: numbers[7] as i32 },
                radius_mm: numbers[8] as u32,
                cell_deltas,
                header: vec![1; header],
                outline: vec![2; outline],
                is_correction: numbers[9] != 0,
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_written_row_is_decoded_over_any_other(expected in generate_row(), mut actual in generate_row()) {
            let bytes = expected.encode_to_vec();
            prop_assert_eq!(decode_id_prefix(&bytes).unwrap_or(0), expected.id_prefix);
            prop_assert_eq!(actual.decode_canonical(&bytes), Some(()));
            prop_assert_eq!(actual, expected);
        }

        #[test]
        fn any_other_row_is_loaded_as_by_the_general_decoder(
            mut row in generate_row(),
            captured_at in any::<i64>(),
            damage in prop::option::of(any::<(prop::sample::Index, u8)>()),
        ) {
            row.captured_at = captured_at;
            let mut bytes = row.encode_to_vec();
            if let Some((index, byte)) = damage {
                *index.get_mut(&mut bytes) = byte;
            }
            let expected = ItemRow::decode(&bytes[..]).ok().map(|row| ItemRow { captured_at, ..row }.encode_to_vec());
            prop_assert_eq!(row.load_bytes(&bytes, captured_at).ok().map(|()| row.encode_to_vec()), expected);
        }
    }
}
