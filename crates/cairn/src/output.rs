//! Results on standard output: tables for people, JSON for scripts.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsFd;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use comfy_table::{Table, presets};
use jiff::Timestamp;
use serde::Serialize;
use tempfile::NamedTempFile;

#[derive(clap::Args)]
pub struct Output {
    /// Print JSON in place of text
    #[arg(long, global = true)]
    json: bool,
}

impl Output {
    pub fn print_result<T: Serialize>(&self, result: &T, format_text: impl FnOnce(&T) -> String) -> Result<()> {
        print_line(self.format_result(result, format_text)?)
    }

    pub fn format_result<T: Serialize>(&self, result: &T, format_text: impl FnOnce(&T) -> String) -> Result<String> {
        Ok(if self.json { serde_json::to_string(result)? } else { format_text(result) })
    }
}

pub fn print_line(text: String) -> Result<()> {
    write_stdout((text + "\n").as_bytes())
}

pub fn print_lines(lines: &[String]) -> Result<()> {
    lines.iter().cloned().map(escape_control_characters).try_for_each(print_line)
}

/// A reader that stops early, such as `head`, is not an error.
pub fn write_stdout(bytes: &[u8]) -> Result<()> {
    let mut stdout = std::io::stdout();
    match stdout.write_all(bytes).and_then(|()| stdout.flush()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => Ok(result?),
    }
}

/// Makes standard output durable, if it is a file.
pub fn sync_stdout() -> io::Result<()> {
    io::stdout().flush()?;
    let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    if file.metadata()?.is_file() { file.sync_all() } else { Ok(()) }
}

/// Makes the entries of `directory` durable. An empty path is the working directory.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    match File::open(Path::new(".").join(directory)).and_then(|file| file.sync_all()) {
        // A user may write to a directory without the right to open it, and some network file systems refuse the call.
        Err(error) if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::InvalidInput) => Ok(()),
        result => result,
    }
}

fn escape_control_characters(text: String) -> String {
    let escape_character =
        |character: char| if character.is_control() { character.escape_debug().to_string() } else { character.into() };
    if text.contains(char::is_control) { text.chars().map(escape_character).collect() } else { text }
}

/// Aligns `rows` in columns. Control characters are escaped, so that no cell can send commands to the terminal.
fn format_rows<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING);
    table.add_rows(rows.into_iter().map(|row| row.map(escape_control_characters)));
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

pub fn format_table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    format_rows([header.map(str::to_owned)].into_iter().chain(rows))
}

pub fn format_fields<'a>(fields: impl IntoIterator<Item = (&'a str, String)>) -> String {
    format_rows(fields.into_iter().map(|(name, value)| [name.to_owned(), value]))
}

/// Returns the name that a unit variant has in JSON.
pub fn format_variant(variant: impl Serialize) -> String {
    std::fmt::from_fn(|formatter| variant.serialize(formatter)).to_string()
}

pub fn format_list(names: &[String]) -> String {
    if names.is_empty() { "none".into() } else { names.join(", ") }
}

pub fn format_bytes(size_bytes: u64) -> String {
    indicatif::DecimalBytes(size_bytes).to_string()
}

pub fn format_time(time: impl Into<Option<Timestamp>>) -> String {
    time.into().map_or("none".into(), |time| format!("{time:.0}"))
}

pub fn format_age(age_s: Option<f64>) -> String {
    match age_s {
        None => "-".into(),
        Some(age_s @ ..120.0) => format!("{age_s:.0} s"),
        Some(age_s @ ..7200.0) => format!("{:.0} min", age_s / 60.0),
        Some(age_s @ ..172_800.0) => format!("{:.1} h", age_s / 3600.0),
        Some(age_s) => format!("{:.1} d", age_s / 86_400.0),
    }
}

/// Returns a file to rename to `path` once it is complete, so that a failed or interrupted command leaves no partial one.
pub fn create_temporary_file(path: &Path) -> Result<NamedTempFile> {
    let file = tempfile::Builder::new().make_in(path.with_file_name(""), |path| std::fs::File::create_new(path));
    file.with_context(|| format!("cannot write {}", path.display()))
}

/// Gives the content that `write` produces the name `path` once it is whole and synced. Fails if `path` exists.
pub fn write_new_file<T>(path: &Path, write: impl FnOnce(&mut dyn Write) -> Result<T>) -> Result<T> {
    ensure!(!path.exists(), "cannot write {}, which already exists", path.display());
    let mut file = create_temporary_file(path)?;
    let result = write(&mut file)?;
    let persist_file = || {
        file.as_file().sync_all()?;
        file.persist_noclobber(path)?;
        sync_directory(&path.with_file_name("")).inspect_err(|_| drop(std::fs::remove_file(path)))
    };
    persist_file().with_context(|| format!("cannot write {}", path.display()))?;
    Ok(result)
}
