//! A copy of the manifest's newest pages outside the data directory.
//!
//! With a new disk or a lost index, a node would otherwise have only the manifest of its enrolment. That may lack every
//! present peer, and list stations that have since been revoked. Areas and plans decide no link, so they are left out.

use std::path::PathBuf;
use std::sync::Arc;

use cairn_model::record::Record;

use super::HeldPages;
use super::files::replace_file;
use super::pages::{FileVersion, encode_record_file};

pub struct ReceivedManifest {
    path: PathBuf,
    /// What that file and the bundle's own manifest have.
    saved_pages: Vec<Record>,
    /// What the node held at the start of the latest transaction.
    committed_pages: Arc<HeldPages>,
    is_outdated: bool,
}

impl ReceivedManifest {
    pub(super) fn new(path: PathBuf, saved_pages: Vec<Record>) -> Self {
        Self { path, saved_pages, committed_pages: Arc::default(), is_outdated: false }
    }

    /// Notes the `pages` that the store has once the transaction which now starts is durable.
    pub fn start_commit(&mut self, pages: Arc<HeldPages>) {
        self.is_outdated |= !Arc::ptr_eq(&pages, &self.committed_pages);
        self.committed_pages = pages;
    }

    /// Updates the file after a durable transaction. It is never ahead of the store, which also has the incarnations
    /// records that arrived with the pages. After a failure, the next manifest or start tries again.
    pub fn finish_commit(&mut self) {
        let iter_pages = || self.committed_pages.iter_mergeable();
        if !std::mem::take(&mut self.is_outdated) || iter_pages().all(|page| self.saved_pages.contains(page)) {
            return;
        }
        match replace_file(&self.path, &encode_record_file(FileVersion::One, iter_pages())) {
            Ok(()) => self.saved_pages = iter_pages().cloned().collect(),
            Err(error) => tracing::error!("a replaced disk will need a current manifest.records: {error:#}"),
        }
    }
}
