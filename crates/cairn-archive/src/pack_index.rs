//! The GeoParquet index of one pack. Scientists read its header columns, and a rebuild its envelopes and offsets.

use anyhow::{Context, Result, ensure};
use blake3::Hash;
use bytes::Bytes;
use cairn_model::envelope::Envelope;
use cairn_store::PackEntry;
use parquet::column::reader::get_typed_column_reader;
use parquet::data_type::{ByteArrayType, DataType, Int64Type};
use parquet::file::reader::{FileReader, RowGroupReader, SerializedFileReader};

use crate::bucket::{Bucket, BucketError};
use crate::geoparquet::{Column, GeoParquetWriter, ObservationRow};
use crate::objects::{create_and_verify, format_index_name, format_pack_name};

const PACK_SCHEMA: &str = "
    optional binary pack (STRING);
    optional int64 payload_offset;
    optional int64 record_offset;
    optional binary envelope;";

/// A `salt` changes only the file's hash.
fn encode_index(pack_hash: &Hash, entries: &[PackEntry], salt: Option<u64>) -> Result<Bytes> {
    let rows: Vec<_> = entries.iter().map(|entry| ObservationRow::from(&entry.envelope)).collect();
    let pack_name = format_pack_name(pack_hash);
    let columns = vec![
        Column::from_texts(entries.iter().map(|_| Some(&pack_name))),
        Column::Integer(entries.iter().map(|entry| Some(entry.get_payload_offset().cast_signed())).collect()),
        Column::Integer(entries.iter().map(|entry| Some(entry.record_offset.into())).collect()),
        Column::Binary(entries.iter().map(|entry| Some(entry.envelope.as_bytes().clone().into())).collect()),
    ];
    let mut writer = GeoParquetWriter::new(Vec::new(), PACK_SCHEMA)?;
    writer.write_row_group(&rows, columns)?;
    if let Some(salt) = salt {
        writer.add_metadata("salt", salt.to_string());
    }
    Ok(writer.finish()?.into())
}

/// Writes the index of a pack that has been verified, and returns its hash; `None` if it does not read back the same.
pub fn upload_index(bucket: &Bucket, pack_hash: &Hash, entries: &[PackEntry]) -> Result<Option<Hash>> {
    // No object is replaced, so a damaged index keeps the first name.
    for salt in [None, Some(rand::random())] {
        let bytes = encode_index(pack_hash, entries, salt)?;
        let hash = blake3::hash(&bytes);
        match create_and_verify(bucket, &format_index_name(pack_hash, &hash), bytes, &hash) {
            Ok(true) => return Ok(Some(hash)),
            Ok(false) => {}
            Err(BucketError::Failed(_)) if salt.is_none() => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(None)
}

fn read_column<T: DataType>(group: &dyn RowGroupReader, name: &str) -> Result<Vec<T::T>> {
    let columns = group.metadata().columns();
    let is_match = |index: &usize| {
        columns[*index].column_descr().name() == name && columns[*index].column_type() == T::get_physical_type()
    };
    let index = (0..columns.len()).find(is_match).with_context(|| format!("it has no column {name}"))?;
    let (row_count, mut values) = (group.metadata().num_rows() as usize, Vec::new());
    get_typed_column_reader::<T>(group.get_column_reader(index)?).read_records(
        row_count,
        Some(&mut Vec::new()),
        None,
        &mut values,
    )?;
    ensure!(values.len() == row_count, "column {name} has nulls");
    Ok(values)
}

/// The caller has compared `bytes` with the hash in their name.
pub fn decode_index(bytes: Bytes) -> Result<Vec<PackEntry>> {
    let (reader, mut entries) = (SerializedFileReader::new(bytes)?, Vec::new());
    for group_index in 0..reader.num_row_groups() {
        let group = reader.get_row_group(group_index)?;
        let envelopes = read_column::<ByteArrayType>(&*group, "envelope")?;
        for (envelope, offset) in envelopes.into_iter().zip(read_column::<Int64Type>(&*group, "record_offset")?) {
            let envelope = Envelope::parse(Bytes::copy_from_slice(envelope.data()))?;
            entries.push(PackEntry { envelope, record_offset: offset.try_into()? });
        }
    }
    Ok(entries)
}
