//! The one CSV reader and writer.
//!
//! The reader takes files as spreadsheets and editors save them: gzip, a byte order mark, any of four separators, title
//! rows above the header, columns in any order and letter case, extra columns, and empty rows.
//!
//! Numbers may have a decimal comma or digit groups. One that could have either, such as `"3,600"` or `3.600`, is read
//! as a decimal only if its mark is the separator's usual one (a comma between semicolons, and otherwise a point), and
//! the table's other numbers, such as `0.01`, use that mark only for decimals. Otherwise it is refused. Cairn writes
//! 720.125 as `720.1250`.
//!
//! Also refused are a table of contacts of which most last under a second, a title that has the form of a data row, an
//! unclosed quote in any column, a column in percent, and one that resembles a missing optional column, such as
//! `latencyMs`. An error names the file, line, column and value.

mod digit_groups;
mod field;
mod line_ends;

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};

use encoding_rs_io::DecodeReaderBytesBuilder;
use flate2::Compression;
use flate2::read::MultiGzDecoder;
use flate2::write::GzEncoder;
use heck::ToSnakeCase;
use rayon::prelude::*;

pub use digit_groups::{check_digit_groups, format_decimal};
use field::parse_localized_number;
pub use field::{Field, RowWriter};
use line_ends::LineEndReader;

const SEPARATORS: [u8; 4] = *b",;\t|";
const MAX_TITLE_LINE_COUNT: u64 = 50;
const MAX_ROW_BYTES: u64 = 1 << 20;
const BLOCK_BYTES: u64 = 1 << 20;
const BLOCK_ROW_COUNT: usize = 1 << 14;
/// The number of blocks that are parsed or formatted in parallel.
const BATCH_BLOCK_COUNT: usize = 32;
const UNCLOSED_QUOTE: &str = "a quote is not closed in this row, so later rows would be read as part of its field";
/// With fewer columns, the lines of a quoted text too easily look like rows.
const MIN_CHECKED_COLUMN_COUNT: usize = 3;
/// A column with one of these words, such as `Power budget` or `Path loss (dB)`, is no misspelt optional column.
const UNRELATED_WORDS: [&str; 7] = ["db", "power", "energy", "mass", "cost", "usd", "eur"];

#[derive(Debug, thiserror::Error)]
pub enum TableError {
    #[error("{path}: {error}")]
    Io { path: PathBuf, error: io::Error },
    #[error("{path}, line {line}: {message}")]
    Content { path: PathBuf, line: u64, message: String },
}

pub type Result<T> = std::result::Result<T, TableError>;

fn wrap_io_error(path: &Path) -> impl Fn(io::Error) -> TableError {
    |error| TableError::Io { path: path.to_owned(), error }
}

fn is_compressed(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("gz"))
}

/// Returns the path of `name.csv` in `directory`, or of `name.csv.gz` if only that exists.
pub fn find_table(directory: &Path, name: &str) -> PathBuf {
    let [plain, compressed] = ["csv", "csv.gz"].map(|extension| directory.join(format!("{name}.{extension}")));
    if !plain.exists() && compressed.exists() { compressed } else { plain }
}

/// Deletes `name.csv` and `name.csv.gz` from `directory`, where they exist.
pub fn remove_table(directory: &Path, name: &str) -> Result<()> {
    while let Some(path) = Some(find_table(directory, name)).filter(|path| path.exists()) {
        std::fs::remove_file(&path).map_err(wrap_io_error(&path))?;
    }
    Ok(())
}

fn open_text(path: &Path) -> Result<Box<dyn Read + Send>> {
    let file = File::open(path).map_err(wrap_io_error(path))?;
    let bytes: Box<dyn Read + Send> =
        if is_compressed(path) { Box::new(MultiGzDecoder::new(file)) } else { Box::new(file) };
    Ok(Box::new(LineEndReader::new(DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(bytes))))
}

/// Returns the content of a text file of any format: UTF-8, or UTF-16 with a byte order mark. Its lines end in LF.
pub fn read_text(path: &Path) -> Result<String> {
    io::read_to_string(open_text(path)?).map_err(wrap_io_error(path))
}

/// Returns `parse_row` of each data row, in file order. Its fields are in the order of `columns`. A column whose name
/// ends in `?` may be absent from the file, and its fields are then empty. `lat|latitude` is a column with two names.
pub fn read_table<T, const N: usize>(
    path: &Path,
    columns: [&str; N],
    mut parse_row: impl FnMut([Field<'_>; N]) -> Result<T>,
) -> Result<Vec<T>> {
    let (layout, mut blocks) = open_table(path, columns)?;
    let mut rows = Vec::new();
    while let Some(block) = blocks.read_block()? {
        rows.extend(layout.parse_block(&block, &mut parse_row)?);
    }
    Ok(rows)
}

/// The parallel form of [`read_table`], for files of millions of rows.
pub fn read_large_table<T: Send, const N: usize>(
    path: &Path,
    columns: [&str; N],
    parse_row: impl Fn([Field<'_>; N]) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let (layout, mut blocks) = open_table(path, columns)?;
    let mut read_batch =
        || std::iter::from_fn(|| blocks.read_block().transpose()).take(BATCH_BLOCK_COUNT).collect::<Result<Vec<_>>>();
    let (mut rows, mut batch) = (Vec::new(), read_batch()?);
    while !batch.is_empty() {
        let (next_batch, result) = rayon::join(&mut read_batch, || {
            let parsed: Vec<_> = batch.par_iter().map(|block| layout.parse_block(block, &parse_row)).collect();
            parsed.into_iter().try_for_each(|block_rows| block_rows.map(|block_rows| rows.extend(block_rows)))
        });
        result?;
        batch = next_batch?;
    }
    Ok(rows)
}

/// Writes the header `columns` (without any `?`) and one line per row. A path that ends in `.gz` is compressed.
pub fn write_table<T: Sync>(
    path: &Path,
    columns: &[&str],
    rows: &[T],
    format_row: impl Fn(&mut RowWriter, usize, &T) + Sync,
) -> Result<()> {
    let encode_block = |writer: RowWriter| -> io::Result<Vec<u8>> {
        if !is_compressed(path) {
            return Ok(writer.into_bytes());
        }
        let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
        encoder.write_all(&writer.into_bytes())?;
        encoder.finish()
    };
    let format_block = |first_index: usize| {
        let mut writer = RowWriter::default();
        for (index, row) in rows.iter().enumerate().skip(first_index).take(BLOCK_ROW_COUNT) {
            format_row(&mut writer, index, row);
            writer.end_row();
        }
        encode_block(writer)
    };
    let write_file = || -> io::Result<()> {
        let (mut file, mut header) = (File::create(path)?, RowWriter::default());
        for column in columns {
            header.add_text(column.trim_end_matches('?'));
        }
        header.end_row();
        file.write_all(&encode_block(header)?)?;
        let first_indexes: Vec<usize> = (0..rows.len()).step_by(BLOCK_ROW_COUNT).collect();
        for batch in first_indexes.chunks(BATCH_BLOCK_COUNT) {
            let blocks: io::Result<Vec<_>> = batch.par_iter().copied().map(format_block).collect();
            blocks?.iter().try_for_each(|block| file.write_all(block))?;
        }
        Ok(())
    };
    write_file().map_err(wrap_io_error(path))
}

/// Whole rows, and the number of the first one's line.
struct Block {
    bytes: Vec<u8>,
    first_line: u64,
}

struct BlockReader<'a> {
    path: &'a Path,
    input: BufReader<Box<dyn Read + Send>>,
    /// Data rows that were read together with the header.
    buffered: Vec<u8>,
    next_line: u64,
}

impl BlockReader<'_> {
    fn read_block(&mut self) -> Result<Option<Block>> {
        let (mut bytes, first_line) = (std::mem::take(&mut self.buffered), self.next_line);
        bytes.reserve(BLOCK_BYTES as usize + 4096);
        self.input.by_ref().take(BLOCK_BYTES).read_to_end(&mut bytes).map_err(wrap_io_error(self.path))?;
        let mut rest = self.input.by_ref().take(MAX_ROW_BYTES);
        let (mut quote_count, mut counted_bytes) = (0, 0);
        while rest.read_until(b'\n', &mut bytes).map_err(wrap_io_error(self.path))? > 0 {
            quote_count += memchr::memchr_iter(b'"', &bytes[counted_bytes..]).count();
            counted_bytes = bytes.len();
            if quote_count % 2 == 0 {
                break;
            }
        }
        if rest.limit() == 0 {
            let message =
                format!("a row at or after this line has an unclosed quote, or exceeds {MAX_ROW_BYTES} bytes");
            return Err(TableError::Content { path: self.path.to_owned(), line: first_line, message });
        }
        self.next_line += count_lines(&bytes);
        Ok((!bytes.is_empty()).then_some(Block { bytes, first_line }))
    }
}

fn count_lines(bytes: &[u8]) -> u64 {
    memchr::memchr_iter(b'\n', bytes).count() as u64
}

fn create_csv_reader(bytes: &[u8], separator: u8) -> csv::Reader<&[u8]> {
    csv::ReaderBuilder::new().has_headers(false).flexible(true).delimiter(separator).from_reader(bytes)
}

/// Returns whether `record`, which the lenient parser has read from the bytes `row`, spans lines by mistake: a field with
/// a line break is not properly quoted, or two stray quotes enclose lines that are all rows of `column_count` fields.
fn has_unclosed_quote(row: &[u8], record: &csv::ByteRecord, separator: u8, column_count: usize) -> bool {
    let has_line_break = |bytes: &[u8]| memchr::memchr2(b'\n', b'\r', bytes).is_some();
    if !has_line_break(record.as_slice()) {
        return false;
    }
    let text = String::from_utf8_lossy(row);
    let is_quoted = |field: &[u8]| {
        // Padding after the closing quote becomes part of the field.
        let field = String::from_utf8_lossy(field).replace('"', "\"\"");
        [&*field, field.trim_end_matches([' ', '\t'])].iter().any(|field| text.contains(&format!("\"{field}\"")))
    };
    let mut lines = text.split(['\n', '\r']).filter(|line| !line.is_empty());
    record.iter().any(|field| has_line_break(field) && !is_quoted(field))
        || (column_count >= MIN_CHECKED_COLUMN_COUNT
            && lines.all(|line| line.split(char::from(separator)).count() == column_count))
}

/// What the header row says about the data rows.
struct Layout<'a, const N: usize> {
    path: &'a Path,
    columns: [&'a str; N],
    indexes: [Option<usize>; N],
    separator: u8,
    /// The names as the file spells them.
    header: Vec<String>,
    header_line: u64,
}

impl<const N: usize> Layout<'_, N> {
    fn parse_block<T>(&self, block: &Block, mut parse_row: impl FnMut([Field<'_>; N]) -> Result<T>) -> Result<Vec<T>> {
        let (mut reader, mut record) = (create_csv_reader(&block.bytes, self.separator), csv::StringRecord::new());
        let mut rows = Vec::new();
        loop {
            let start = reader.position().byte() as usize;
            let result = reader.read_record(&mut record);
            // The position at the start of a record would precede any empty lines that the parser skipped.
            let is_past_newline = block.bytes[..reader.position().byte() as usize].ends_with(b"\n");
            let line = block.first_line + reader.position().line() - 1 - u64::from(is_past_newline);
            let reject = |message| Err(TableError::Content { path: self.path.to_owned(), line, message });
            match result {
                Ok(true) => {}
                Ok(false) => return Ok(rows),
                Err(_) => return reject("the text is not UTF-8; save the file as CSV UTF-8".to_owned()),
            }
            let row = &block.bytes[start..reader.position().byte() as usize];
            if has_unclosed_quote(row, record.as_byte_record(), self.separator, self.header.len()) {
                let line =
                    block.first_line + count_lines(&block.bytes[..start + row.len() - row.trim_ascii_start().len()]);
                return Err(TableError::Content { path: self.path.to_owned(), line, message: UNCLOSED_QUOTE.into() });
            }
            if record.iter().all(|text| text.trim().is_empty()) {
                continue;
            }
            if let Some(extra) = (self.header.len()..record.len()).find(|index| !record[*index].trim().is_empty()) {
                let (text, count) = (&record[extra], self.header.len());
                return reject(format!("field {text:?} is beyond the header's {count} columns"));
            }
            rows.push(parse_row(std::array::from_fn(|column| Field {
                text: self.indexes[column].and_then(|index| record.get(index)).unwrap_or_default().trim(),
                column: self.columns[column],
                has_column: self.indexes[column].is_some(),
                path: self.path,
                line,
                separator: self.separator,
            }))?);
        }
    }
}

/// Reduces `Start S`, `start-s` and `startS` to the same text as `start_s`.
fn normalize_name(name: &[u8]) -> Vec<u8> {
    name.iter().filter(|byte| byte.is_ascii_alphanumeric()).map(u8::to_ascii_lowercase).collect()
}

/// Finds the header: the first row, under any separator, that has the most of the required columns.
fn open_table<'a, const N: usize>(path: &'a Path, columns: [&'a str; N]) -> Result<(Layout<'a, N>, BlockReader<'a>)> {
    let mut blocks = BlockReader { path, input: BufReader::new(open_text(path)?), buffered: Vec::new(), next_line: 1 };
    let head = blocks.read_block()?.map(|block| block.bytes).unwrap_or_default();

    // Each column's names, in order of preference.
    let expected_names =
        columns.map(|column| Vec::from_iter(column.split('|').map(|name| normalize_name(name.as_bytes()))));
    let find_column = |names: &[Vec<u8>], index: usize| {
        expected_names[index].iter().find_map(|expected| names.iter().position(|name| name == expected))
    };
    let first_names = columns.map(|column| column.trim_end_matches('?').split('|').next().unwrap_or_default());
    let list_missing = |names: &[Vec<u8>]| -> Vec<&str> {
        let missing = (0..N).filter(|index| !columns[*index].ends_with('?') && find_column(names, *index).is_none());
        missing.map(|index| first_names[index]).collect()
    };
    let mut header = csv::ByteRecord::new();
    let (mut names, mut separator, mut header_start, mut header_end) = (Vec::new(), b',', 0, 0);
    for candidate_separator in SEPARATORS {
        let (mut reader, mut record) = (create_csv_reader(&head, candidate_separator), csv::ByteRecord::new());
        while reader.position().line() <= MAX_TITLE_LINE_COUNT && reader.read_byte_record(&mut record).unwrap_or(false)
        {
            let candidate_names: Vec<_> = record.iter().map(normalize_name).collect();
            if list_missing(&candidate_names).len() < list_missing(&names).len() {
                (names, separator) = (candidate_names, candidate_separator);
                header.clone_from(&record);
                header_start = record.position().map_or(0, |position| position.byte() as usize);
                header_end = reader.position().byte() as usize;
            }
        }
    }
    let line = 1 + count_lines(head[..header_end].trim_ascii_end());
    let reject = |message| Err(TableError::Content { path: path.to_owned(), line, message });
    let (missing, required) = (list_missing(&names).join(", "), list_missing(&[]).join(","));
    if head.starts_with(b"PK\x03\x04") {
        return reject("the file is a ZIP archive, such as an .xlsx or .ods workbook; save it as CSV".to_owned());
    }
    if !missing.is_empty() {
        return reject(format!("the header row lacks {missing}; expected the columns {required}"));
    }
    let header_row = head[header_start..header_end].trim_ascii_start();
    if has_unclosed_quote(header_row, &header, separator, header.len()) {
        let line = 1 + count_lines(&head[..header_end - header_row.len()]);
        return Err(TableError::Content { path: path.to_owned(), line, message: UNCLOSED_QUOTE.into() });
    }
    let indexes: [_; N] = std::array::from_fn(|index| find_column(&names, index));
    let is_repeated = |index: usize| names.iter().filter(|name| **name == names[index]).count() > 1;
    if let Some(column) = indexes.iter().position(|index| index.is_some_and(is_repeated)) {
        return reject(format!("the header row has column {} more than once", first_names[column]));
    }
    let percent_column =
        (0..N).find_map(|column| Some((column, indexes[column].filter(|index| header[*index].contains(&b'%'))?)));
    if let Some((column, index)) = percent_column {
        let (name, expected) = (String::from_utf8_lossy(&header[index]), first_names[column]);
        return reject(format!(
            "column {} is {name:?}, but {expected} is not in percent; convert and rename it",
            index + 1
        ));
    }
    let required_indexes: Vec<_> =
        (0..N).filter(|column| !columns[*column].ends_with('?')).filter_map(|column| indexes[column]).collect();
    if let Some(data_line) = find_data_line(&head[..header_start], &head[header_end..], separator, &required_indexes) {
        let message = format!(
            "this data row precedes the header on line {line}; move the header above it, or remove it if it is a title"
        );
        return Err(TableError::Content { path: path.to_owned(), line: data_line, message });
    }
    blocks.next_line = 1 + count_lines(&head[..header_end]);
    blocks.buffered = head[header_end..].to_vec();
    let header = header.iter().map(|name| String::from_utf8_lossy(name).trim().to_owned()).collect();
    Ok((Layout { path, columns: first_names, indexes, separator, header, header_line: line }, blocks))
}

/// Returns the number of the first line of `title` that fills all of `required_indexes`, and has a number in one that is not
/// all text in `rows`. A table that was sorted together with its header has such lines above it.
fn find_data_line(title: &[u8], rows: &[u8], separator: u8, required_indexes: &[usize]) -> Option<u64> {
    let is_number = |text: &str| {
        text.starts_with(|character: char| character.is_ascii_digit() || character == '-')
            && (text.parse::<f64>().is_ok()
                || [',', '.'].into_iter().any(|mark| parse_localized_number(text, mark).is_some()))
    };
    let get_text = |record: &csv::ByteRecord, index: usize| {
        String::from_utf8_lossy(record.get(index).unwrap_or_default().trim_ascii()).into_owned()
    };
    let is_text_column = |index: usize| {
        let texts = create_csv_reader(rows, separator).into_byte_records().flatten().map(|row| get_text(&row, index));
        let mut texts = texts.filter(|text| !text.is_empty()).peekable();
        texts.peek().is_some() && texts.all(|text| text.starts_with(char::is_alphabetic))
    };
    let (mut reader, mut record) = (create_csv_reader(title, separator), csv::ByteRecord::new());
    while reader.read_byte_record(&mut record).unwrap_or(false) {
        if required_indexes.iter().all(|index| !get_text(&record, *index).is_empty())
            && required_indexes.iter().any(|index| is_number(&get_text(&record, *index)) && !is_text_column(*index))
        {
            return Some(1 + count_lines(title[..reader.position().byte() as usize].trim_ascii_end()));
        }
    }
    None
}

/// Fails if a line above the header fills `columns` as a data row does. Every reader checks that for its required columns,
/// which misses rows in which one of those may be empty.
pub fn check_title<const N: usize>(path: &Path, columns: [&str; N]) -> Result<()> {
    open_table(path, columns).map(drop)
}

/// Fails if an optional column is absent, and the header has a column that was probably meant as it. Each entry of
/// `synonyms` is an optional column and the lower-case words that suggest it, such as `("address", &["ip", "host"])`.
pub fn check_column_names<const N: usize>(path: &Path, columns: [&str; N], synonyms: &[(&str, &[&str])]) -> Result<()> {
    let (layout, _) = open_table(path, columns)?;
    let is_absent = |column: &str| {
        layout.columns.iter().zip(layout.indexes).any(|(name, index)| *name == column && index.is_none())
    };
    for (index, name) in layout.header.iter().enumerate().filter(|(index, _)| !layout.indexes.contains(&Some(*index))) {
        // The words of both `IPv4` and `packetLoss`.
        let lower_name = format!("{} {}", name.to_lowercase(), name.to_snake_case());
        let words: Vec<_> = lower_name.split(|character: char| !character.is_alphanumeric()).collect();
        let meant =
            synonyms.iter().find(|(column, hints)| is_absent(column) && hints.iter().any(|hint| words.contains(hint)));
        if let Some((column, _)) = meant.filter(|_| !UNRELATED_WORDS.iter().any(|word| words.contains(word))) {
            let message =
                format!("column {} is {name:?}, which would be ignored; name it {column}, or remove it", index + 1);
            return Err(TableError::Content { path: path.to_owned(), line: layout.header_line, message });
        }
    }
    Ok(())
}
