//! The subcommands that send requests to a running node.

pub mod archive;
mod arguments;
pub mod entries;
pub mod explain;
pub mod export;
mod export_cursor;
#[cfg(feature = "archive")]
mod export_parquet;
pub mod get;
pub mod import;
mod import_manifests;
mod import_sources;
pub mod intent;
mod payload_file;
pub mod put;
pub mod query;
pub mod status;
pub mod watch;
