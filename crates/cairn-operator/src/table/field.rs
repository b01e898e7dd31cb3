//! Parsing and formatting of single CSV fields.

use std::fmt::Display;
use std::io::Write;
use std::ops::RangeInclusive;
use std::path::Path;

use super::{Result, TableError, normalize_name};

const MAX_QUOTED_CHARACTER_COUNT: usize = 80;
const UNICODE_MINUS: char = '\u{2212}';
const GROUP_MARKS: [char; 7] = [',', '.', ' ', '\'', '\u{2019}', '\u{a0}', '\u{202f}'];
/// A spreadsheet evaluates text that starts with one of these, unless an apostrophe precedes it.
const FORMULA_PREFIXES: [char; 4] = ['=', '+', '-', '@'];

/// One field of a data row, without surrounding white space. Its errors name the file, line, column and value.
#[derive(Clone, Copy, Debug)]
pub struct Field<'a> {
    pub(super) text: &'a str,
    pub(super) column: &'a str,
    pub(super) has_column: bool,
    pub(super) path: &'a Path,
    pub(super) line: u64,
    pub(super) separator: u8,
}

impl<'a> Field<'a> {
    /// The inverse of [`RowWriter::add_text`].
    pub fn text(self) -> &'a str {
        self.text.strip_prefix('\'').filter(|rest| rest.starts_with(FORMULA_PREFIXES)).unwrap_or(self.text)
    }

    pub fn line(self) -> u64 {
        self.line
    }

    pub fn is_empty(self) -> bool {
        self.text.is_empty()
    }

    /// Returns the error `FILE, line N: COLUMN "VALUE" REASON`.
    #[cold]
    pub fn reject(self, reason: impl Display) -> TableError {
        let value: String = self.text.chars().take(MAX_QUOTED_CHARACTER_COUNT).collect();
        let message = format!("{} {value:?} {reason}", self.column);
        TableError::Content { path: self.path.to_owned(), line: self.line, message }
    }

    /// Fails with `reason` unless `is_valid`.
    pub fn require(self, is_valid: bool, reason: impl Display) -> Result<()> {
        if is_valid { Ok(()) } else { Err(self.reject(reason)) }
    }

    /// Returns `None` for an empty field.
    pub fn parse_optional<T>(self, parse: impl FnOnce(Self) -> Result<T>) -> Result<Option<T>> {
        (!self.is_empty()).then(|| parse(self)).transpose()
    }

    /// Returns `default` if the file lacks the column. An empty field of a column that it has is parsed like any other.
    pub fn parse_or<T>(self, default: T, parse: impl FnOnce(Self) -> Result<T>) -> Result<T> {
        if self.has_column { parse(self) } else { Ok(default) }
    }

    pub fn parse_number(self) -> Result<f64> {
        self.parse_number_in(f64::MIN..=f64::MAX)
    }

    /// Parses a finite number, with a decimal point or comma, and digit groups where they are unambiguous.
    pub fn parse_number_in(self, range: RangeInclusive<f64>) -> Result<f64> {
        let number = self.text.parse().ok().or_else(|| {
            let text = self.text.replace(UNICODE_MINUS, "-");
            text.parse().ok().or_else(|| [',', '.'].into_iter().find_map(|mark| parse_localized_number(&text, mark)))
        });
        let number = number.filter(|number| number.is_finite()).ok_or_else(|| self.reject("is not a finite number"))?;
        // Spreadsheets separate fields with semicolons in the locales that group digits with points.
        let group_mark = if self.separator == b';' { '.' } else { ',' };
        if range.contains(&(number * 1000.0)) && has_ambiguous_mark(self.text, group_mark) {
            return Err(self.reject_ambiguous());
        }
        self.require(range.contains(&number), format_args!("is outside {} to {}", range.start(), range.end()))?;
        Ok(number)
    }

    /// Parses a non-negative whole number, also when it is spelled `2e6` or `2000000.0`.
    pub fn parse_integer<T: TryFrom<u64>>(self) -> Result<T> {
        let integer = match self.text.parse() {
            Ok(integer) => integer,
            Err(_) if has_ambiguous_mark(self.text, '.') || has_ambiguous_mark(self.text, ',') => {
                return Err(self.reject_ambiguous());
            }
            Err(_) => {
                let number = self.parse_number()?;
                self.require(number >= 0.0 && number.fract() == 0.0, "is not a non-negative whole number")?;
                self.require(number < u64::MAX as f64, "is too large")?;
                number as u64
            }
        };
        T::try_from(integer).map_err(|_| self.reject("is too large"))
    }

    /// Parses a zero-based index into the `row_count` rows of another table.
    pub fn parse_index(self, row_count: usize) -> Result<u32> {
        let index: u32 = self.parse_integer()?;
        self.require((index as usize) < row_count, format_args!("is not below the row count {row_count}"))?;
        Ok(index)
    }

    /// Returns the value of the keyword that the field spells, in any letter case.
    pub fn parse_keyword<T: Copy>(self, keywords: &[(&str, T)]) -> Result<T> {
        let found = keywords.iter().find(|(keyword, _)| *keyword == self.text).or_else(|| {
            let name = normalize_name(self.text.as_bytes());
            keywords.iter().find(|(keyword, _)| normalize_name(keyword.as_bytes()) == name)
        });
        found.map(|(_, value)| *value).ok_or_else(|| {
            let names: Vec<_> = keywords.iter().map(|(keyword, _)| *keyword).collect();
            self.reject(format_args!("is not one of {}", names.join(", ")))
        })
    }

    pub(super) fn reject_ambiguous(self) -> TableError {
        let [whole, decimal] = ["", "."].map(|mark| self.text.replace([',', '.'], mark));
        self.reject(format_args!("has either a decimal mark or a thousands separator; write {decimal}0 or {whole}"))
    }
}

/// Returns whether `mark` could be a decimal mark as well as a group separator, as in `12,500`.
pub(super) fn has_ambiguous_mark(text: &str, mark: char) -> bool {
    text.trim_start_matches(['-', '+', UNICODE_MINUS]).split_once(mark).is_some_and(|(whole, fraction)| {
        let has_only_digits = whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
        has_only_digits && (1..=3).contains(&whole.len()) && !whole.starts_with('0') && fraction.len() == 3
    })
}

pub(super) fn parse_localized_number(text: &str, decimal_mark: char) -> Option<f64> {
    let (whole, fraction) = text.split_once(decimal_mark).unwrap_or((text, ""));
    // A number has one kind of group mark, so the point of `1 110.125` is none.
    let group_mark = whole.chars().find(|character| GROUP_MARKS.contains(character));
    let groups: Vec<_> = whole.split(|character| Some(character) == group_mark).collect();
    let has_valid_groups = groups[1..].iter().all(|group| group.len() == 3);
    has_valid_groups.then(|| format!("{}.{fraction}", groups.concat()).parse().ok()).flatten()
}

/// Formats the fields of rows.
#[derive(Default)]
pub struct RowWriter {
    bytes: Vec<u8>,
}

impl RowWriter {
    /// Adds text, quoted where necessary and escaped so that a spreadsheet does not evaluate it.
    pub fn add_text(&mut self, text: &str) -> &mut Self {
        let prefix = if text.starts_with(FORMULA_PREFIXES) { "'" } else { "" };
        if text.contains([',', ';', '\t', '"', '\n', '\r']) {
            self.add_number(format_args!("\"{prefix}{}\"", text.replace('"', "\"\"")))
        } else {
            self.add_number(format_args!("{prefix}{text}"))
        }
    }

    /// Adds `number` as it displays, without quotes.
    pub fn add_number(&mut self, number: impl Display) -> &mut Self {
        write!(self.bytes, "{number},").expect("writing to a Vec cannot fail");
        self
    }

    /// Adds an empty field for `None`.
    pub fn add_optional(&mut self, number: Option<impl Display>) -> &mut Self {
        match number {
            Some(number) => self.add_number(number),
            None => self.add_text(""),
        }
    }

    /// The inverse of [`Field::parse_keyword`].
    pub fn add_keyword<T: PartialEq>(&mut self, keywords: &[(&str, T)], value: T) -> &mut Self {
        let (keyword, _) = keywords.iter().find(|(_, other)| *other == value).expect("keywords has every value");
        self.add_text(keyword)
    }

    pub(super) fn end_row(&mut self) {
        self.bytes.pop_if(|byte| *byte == b',');
        self.bytes.push(b'\n');
    }

    pub(super) fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }
}
