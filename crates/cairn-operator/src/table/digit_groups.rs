//! Decides from a table's other numbers whether the mark of `604.800` is a decimal mark or groups digits.

use std::fmt::Display;
use std::path::Path;

use super::field::{has_ambiguous_mark, parse_localized_number};
use super::{Result, open_table};

/// Fails if a number in one of `checked_columns` could have digit groups, unless other numbers in `columns` use its mark
/// only as a decimal mark. It covers the separator's usual decimal mark; [`super::Field::parse_number`] refuses the other.
pub fn check_digit_groups<const N: usize>(path: &Path, columns: [&str; N], checked_columns: &[&str]) -> Result<()> {
    let (layout, mut blocks) = open_table(path, columns)?;
    let (mark, other_mark) = if layout.separator == b';' { (',', '.') } else { ('.', ',') };
    let (mut first_error, mut has_decimals, mut has_groups) = (None, false, false);
    // A large table is read only until it has shown a decimal mark.
    while (has_groups || !has_decimals)
        && let Some(block) = blocks.read_block()?
    {
        layout.parse_block(&block, |fields| {
            for field in fields.into_iter().filter(|field| field.text.contains(mark)) {
                if !has_ambiguous_mark(field.text, mark) {
                    let is_decimal = parse_localized_number(field.text, mark).is_some();
                    has_decimals |= is_decimal;
                    has_groups |= !is_decimal && parse_localized_number(field.text, other_mark).is_some();
                } else if checked_columns.contains(&field.column) {
                    first_error.get_or_insert_with(|| field.reject_ambiguous());
                }
            }
            Ok(())
        })?;
    }
    first_error.filter(|_| has_groups || !has_decimals).map_or(Ok(()), Err)
}

/// Formats `number` so that [`check_digit_groups`] accepts it in any table: 720.125 is `720.1250`.
pub fn format_decimal(number: impl Display) -> String {
    let text = number.to_string();
    if has_ambiguous_mark(&text, '.') { text + "0" } else { text }
}
