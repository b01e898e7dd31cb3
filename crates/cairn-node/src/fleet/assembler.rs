//! Turns operator records, in any order, into the fleet and the plan of one node.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use cairn_model::alias::StreamId;
use cairn_model::fleet::{ClaimBlocker, Fleet, NodeId, Retractions};
use cairn_model::plan::ContactPlan;
use cairn_model::record::{Audience, Record, RecordKind};
use cairn_store::{Store, StoreError};

use super::files::replace_file;
use super::manifest::MissingChanges;
use super::pages::{FileVersion, PageSet, Section, decode_record_file, encode_record_file, read_optional_record_file};
use super::slices::{decode_slice, get_plan_audience, is_plan_complete};
use super::{HeldPages, Keyring};

/// The core stores only the newest version of a page, so the superseded pages that are in force have their own file. It is in
/// the data directory, because the rest of a bundle may be read-only.
pub const SUPERSEDED_FILE: &str = "superseded.records";
/// The last complete manifest, written when the pages of the next one start to replace it.
const COMPLETE_FILE: &str = "complete.records";

pub struct Assembler {
    node: NodeId,
    keyring: Arc<Keyring>,
    plan_audience: Audience,
    pages: Arc<HeldPages>,
    fleet: Arc<Fleet>,
    plan: Arc<ContactPlan>,
    is_fleet_stale: bool,
    is_plan_stale: bool,
    /// Whether the store may have a stream whose source the fleet's retractions lack.
    are_sources_stale: bool,
    /// By stream without a known source: the `next_sequence` of [`Store::read_stream_source`].
    source_cursors: HashMap<StreamId, u32>,
    missing_retractions: Option<MissingRetractions>,
    data_directory: PathBuf,
    /// The content of [`SUPERSEDED_FILE`].
    saved_pages: Vec<Record>,
    /// The content of [`COMPLETE_FILE`].
    saved_complete: PageSet,
    /// Whether `pages` has taken `saved_complete` into account, which needs the store's pages.
    is_complete_restored: bool,
}

/// The retractions of the pages that have not arrived, while those add no hazard unless one of these covers a correction.
struct MissingRetractions {
    retractions: Retractions,
    /// See [`Store::has_retracted_correction`].
    cursor: i64,
}

#[derive(Default)]
pub struct Changes {
    pub fleet: Option<Arc<Fleet>>,
    pub plan: Option<Arc<ContactPlan>>,
}

impl Assembler {
    /// `records` are the manifest and the plan slice of the bundle.
    pub(super) fn new(
        node: NodeId,
        keyring: Arc<Keyring>,
        records: Vec<Record>,
        data_directory: &Path,
    ) -> Result<Self> {
        let read_file = |name| read_optional_record_file(&data_directory.join(name), &keyring.get_operator_keys());
        let (saved_pages, saved_complete) = (read_file(SUPERSEDED_FILE), PageSet::from_iter(read_file(COMPLETE_FILE)));
        keyring.update_delegation(&saved_pages);
        let mut pages: HeldPages = records.into_iter().chain(saved_pages.clone()).collect();
        let (fleet, missing_retractions) = apply_manifest(&mut pages, &keyring)?;
        let member = fleet.nodes.get(node.index()).context("the manifest is older than this node's certificate")?;
        let plan_audience = get_plan_audience(node, member.role);
        let plan = decode_slice(pages.get_plan_pages(), plan_audience)?;
        Ok(Self {
            node,
            keyring,
            plan_audience,
            pages: Arc::new(pages),
            fleet: Arc::new(fleet),
            plan: Arc::new(plan),
            is_fleet_stale: false,
            is_plan_stale: false,
            are_sources_stale: true,
            source_cursors: HashMap::new(),
            missing_retractions,
            data_directory: data_directory.into(),
            saved_pages,
            saved_complete,
            is_complete_restored: false,
        })
    }

    /// Takes a record whose signature the caller has verified. Ignores other nodes' slices.
    pub fn apply_record(&mut self, record: &Record) -> Result<()> {
        let key = record.key;
        ensure!(
            key.kind == RecordKind::OPERATOR && key.author == NodeId::OPERATOR,
            "{key:?} is not an operator record"
        );
        self.keyring.update_delegation([record]);
        let is_stale = match (Section::from_key(key), key.split_operator_subject().0) {
            (Some(Section::Plan), audience) if audience == self.plan_audience => &mut self.is_plan_stale,
            (Some(Section::Plan), _) => return Ok(()),
            _ => &mut self.is_fleet_stale,
        };
        *is_stale |= Arc::make_mut(&mut self.pages).insert_page(record.clone());
        Ok(())
    }

    /// Verifies and takes the records in a record file, and returns them.
    pub fn apply_record_file(&mut self, content: Bytes) -> Result<Vec<Record>> {
        let records: Vec<_> = decode_record_file(content, &self.keyring.get_operator_keys())?;
        records.iter().try_for_each(|record| self.apply_record(record))?;
        Ok(records)
    }

    /// Takes this node's operator records among the store's `entries`, and removes those that this fleet's operator has
    /// not signed.
    pub fn restore_records(&mut self, entries: &mut Vec<(Bytes, Bytes)>) {
        let audiences = [Audience::All, self.plan_audience];
        let is_own_page = |record: &Record| {
            (record.key.kind, record.key.author) == (RecordKind::OPERATOR, NodeId::OPERATOR)
                && audiences.contains(&record.key.split_operator_subject().0)
        };
        let parse_page = |value: &Bytes| Record::parse(value.clone()).ok().filter(is_own_page);
        self.keyring.update_delegation(&Vec::from_iter(entries.iter().filter_map(|(_, value)| parse_page(value))));
        let keys = self.keyring.get_operator_keys();
        entries.retain(|(_, value)| {
            parse_page(value).is_none_or(|page| keys.has_signed(&page) && self.apply_record(&page).is_ok())
        });
    }

    /// Makes the superseded pages that stay in force durable. Call it before the commit that stores their successors.
    pub fn save_superseded_pages(&mut self) {
        if self.is_fleet_stale && self.prepare_pages().merge_manifest().is_err() {
            return;
        }
        let complete = self.pages.get_complete_pages();
        if self.pages.find_partial_number().is_some() && *complete != self.saved_complete {
            let content = encode_record_file(FileVersion::One, complete.iter());
            match replace_file(&self.data_directory.join(COMPLETE_FILE), &content) {
                Ok(()) => self.saved_complete = complete.clone(),
                Err(error) => tracing::error!("cannot save the last complete manifest: {error:#}"),
            }
        }
        let mut pages = self.pages.get_superseded_pages().to_vec();
        if !pages.is_empty() {
            // The next start verifies this file before it has the store's delegation.
            pages.extend(self.pages.get_delegation().cloned());
        }
        if pages == self.saved_pages {
            return;
        }
        match replace_file(
            &self.data_directory.join(SUPERSEDED_FILE),
            &encode_record_file(FileVersion::One, pages.iter()),
        ) {
            Ok(()) => self.saved_pages = pages,
            Err(error) => tracing::error!("cannot save the superseded manifest pages: {error:#}"),
        }
    }

    /// Decodes what changed since the last call, and updates the keyring. Malformed pages leave the previous value.
    pub fn take_changes(&mut self) -> Changes {
        let mut changes = Changes::default();
        if std::mem::take(&mut self.is_fleet_stale) {
            match self.decode_fleet() {
                Ok(fleet) => {
                    self.fleet = Arc::new(fleet);
                    changes.fleet = Some(self.get_fleet());
                }
                Err(error) => tracing::error!("keeping the previous manifest: {error:#}"),
            }
        }
        if std::mem::take(&mut self.is_plan_stale) {
            match decode_slice(self.pages.get_plan_pages(), self.plan_audience) {
                Ok(plan) => {
                    self.plan = Arc::new(plan);
                    changes.plan = Some(self.get_plan());
                }
                Err(error) => tracing::error!("keeping the previous plan: {error:#}"),
            }
        }
        changes
    }

    /// Returns the pages for a merge.
    fn prepare_pages(&mut self) -> &mut HeldPages {
        let pages = Arc::make_mut(&mut self.pages);
        self.is_complete_restored = self.is_complete_restored || pages.restore_complete(&self.saved_complete);
        pages
    }

    fn decode_fleet(&mut self) -> Result<Fleet> {
        let keyring = self.keyring.clone();
        let (mut fleet, missing_retractions) = apply_manifest(self.prepare_pages(), &keyring)?;
        // If two copies of the operator's directory have enrolled this index, the other node may have won it.
        let (own, listed) = (&self.fleet.nodes[self.node.index()], fleet.nodes.get_mut(self.node.index()));
        let listed = listed.context("the manifest lacks this node")?;
        (listed.name, listed.role) = (own.name.clone(), own.role);
        // An unchanged area keeps the cells that were already computed for it.
        let previous_areas: HashMap<_, _> = self.fleet.areas.iter().map(|area| (&area.name, area)).collect();
        let areas = fleet.areas.iter().map(|area| {
            previous_areas.get(&area.name).copied().filter(|other| other.geometry == area.geometry).unwrap_or(area)
        });
        fleet.areas = areas.cloned().collect();
        fleet.retractions.stream_sources.clone_from(&self.fleet.retractions.stream_sources);
        (self.are_sources_stale, self.missing_retractions) = (true, missing_retractions);
        Ok(fleet)
    }

    /// Notes that the store has gained a header or a whole payload of `stream`.
    pub fn record_stream(&mut self, stream: StreamId) {
        self.are_sources_stale |= self.fleet.retractions.lacks_source(stream);
    }

    /// Adds to the fleet what depends on the content of `store`, and returns whether it has changed.
    pub fn complete_fleet(&mut self, store: &Store) -> bool {
        self.identify_streams(store) | self.check_missing_retractions(store)
    }

    /// Blocks the claims if a missing page retracts a stored correction, or while the store cannot tell. Returns whether that is a change.
    fn check_missing_retractions(&mut self, store: &Store) -> bool {
        let Some(MissingRetractions { retractions, cursor }) = &mut self.missing_retractions else { return false };
        let result = store.has_retracted_correction(retractions, cursor);
        let is_blocked =
            result.inspect_err(|error| tracing::error!(%error, "cannot read the corrections")).unwrap_or(true);
        let is_changed = is_blocked != self.fleet.claim_blocker.is_some();
        if is_changed {
            Arc::make_mut(&mut self.fleet).claim_blocker = is_blocked.then_some(ClaimBlocker::MissingPages);
        }
        is_changed
    }

    /// Reads the sources that the fleet's retractions lack from `store`, and returns whether the fleet has changed. It reads
    /// nothing unless a period is retracted for an index that two nodes have. After an error, the next call tries again.
    fn identify_streams(&mut self, store: &Store) -> bool {
        let known_count = self.fleet.retractions.stream_sources.len();
        if self.are_sources_stale {
            let result = self.read_stream_sources(store);
            self.are_sources_stale =
                result.inspect_err(|error| tracing::error!(%error, "cannot read the source of a stream")).is_err();
        }
        self.fleet.retractions.stream_sources.len() > known_count
    }

    /// An error on one stream leaves only that stream without a source.
    fn read_stream_sources(&mut self, store: &Store) -> Result<(), StoreError> {
        let mut result = Ok(());
        for node in BTreeSet::from_iter(self.fleet.retractions.contested_periods.iter().map(|(node, ..)| *node)) {
            for stream in store.list_streams(node)? {
                if self.fleet.retractions.lacks_source(stream)
                    && let Ok(Some(source)) = store
                        .read_stream_source(stream, self.source_cursors.entry(stream).or_default())
                        .map_err(|error| result = Err(error))
                {
                    self.source_cursors.remove(&stream);
                    Arc::make_mut(&mut self.fleet).retractions.stream_sources.insert(stream, source);
                }
            }
        }
        result
    }

    pub fn get_fleet(&self) -> Arc<Fleet> {
        self.fleet.clone()
    }

    pub fn get_plan(&self) -> Arc<ContactPlan> {
        self.plan.clone()
    }

    pub fn get_pages(&self) -> Arc<HeldPages> {
        self.pages.clone()
    }

    /// Returns the number of the last manifest of which this node has had every page.
    pub fn get_manifest_number(&self) -> u64 {
        self.fleet.manifest_number
    }

    /// Returns the number of the newest plan of which this node holds a page, less 1 while it lacks another, or 0.
    pub fn get_plan_number(&self) -> u64 {
        let pages = self.pages.get_plan_pages();
        let (number, first_page) = (pages.get_number(), pages.get(Section::Plan.get_key(self.plan_audience, 0)));
        let is_complete = first_page.is_some_and(|page| page.version == number)
            && is_plan_complete(pages, self.plan_audience).unwrap_or(false);
        number.saturating_sub(u64::from(!is_complete))
    }
}

fn apply_manifest(pages: &mut HeldPages, keyring: &Keyring) -> Result<(Fleet, Option<MissingRetractions>)> {
    let manifest = pages.merge_manifest()?;
    let mut fleet = Fleet { manifest_number: pages.get_manifest_number(), ..manifest.to_fleet()? };
    let mut missing_retractions = None;
    match pages.classify_missing_pages(&manifest) {
        _ if fleet.claim_blocker.is_some() => {}
        MissingChanges::Harmless => {}
        MissingChanges::Retractions(retractions) => {
            missing_retractions = Some(MissingRetractions { retractions, cursor: 0 })
        }
        MissingChanges::MayAddHazard => fleet.claim_blocker = Some(ClaimBlocker::MissingPages),
    }
    keyring.set_members(manifest.members);
    Ok((fleet, missing_retractions))
}
