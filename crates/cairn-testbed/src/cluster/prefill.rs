//! Fills the stores of a cluster's nodes before it starts, with signed observations written through the real store.

use std::path::Path;
use std::sync::{Arc, mpsc};

use anyhow::{Result, ensure};
use cairn_model::alias::{Alias, StreamId};
use cairn_model::chunk::ChunkHashes;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::NodeId;
use cairn_model::frame::Frame;
use cairn_model::observation::{Header, Metadata};
use cairn_model::transfer::TransferClass;
use cairn_node::fleet::{Bundle, Keyring};
use cairn_store::{Store, StoreConfig, StoreError};
use indicatif::ProgressBar;
use rayon::prelude::*;

use super::catalog::{build_metadata, generate_payload};
use super::provision::open_fleet;
use crate::scenario::Scenario;

/// Observations are signed in parallel within a batch, so arrival order follows row order only to this precision.
const BATCH_ROW_COUNT: usize = 4096;
/// Large commits, whose pages all fit the cache, make the index several times faster.
const MAX_PENDING_COUNT: usize = 1 << 19;
const INDEX_CACHE_BYTES: u64 = 2 << 30;

/// The name of a node, and per row of the history the class in which that node received it, if it holds it.
/// An origin holds its own observations in custody, whatever the class.
pub type PrefillTarget<'a> = (&'a str, &'a (dyn Fn(usize) -> Option<TransferClass> + Sync));

/// Changes the metadata of a row, for what a scenario cannot say.
type MetadataEditor = Box<dyn Fn(&CaptureHistory, usize, &mut Metadata) -> Result<()> + Send + Sync>;

/// Observations that were captured before a cluster starts, by default in one stream per robot.
pub struct CaptureHistory {
    pub scenario: Scenario,
    sequences: Vec<u32>,
    has_restart_per_capture: bool,
    /// How often the history has been repeated.
    repetition_count: u64,
    pub edit_metadata: Option<MetadataEditor>,
}

impl CaptureHistory {
    /// Moves the observations out of `scenario`, and back in time by its duration.
    pub fn split_from(scenario: &mut Scenario) -> Self {
        let observations = std::mem::take(&mut scenario.observations);
        scenario.visits.clear();
        let mut counters = vec![0..; scenario.nodes.len()];
        let sequences = observations.iter().filter_map(|row| counters[row.robot.index()].next()).collect();
        let mut earlier = Scenario { observations, ..scenario.clone() };
        earlier.settings.start_at = scenario.settings.to_timestamp(-scenario.settings.duration_s);
        Self { scenario: earlier, sequences, has_restart_per_capture: false, repetition_count: 0, edit_metadata: None }
    }

    /// Gives each observation a stream of its own.
    #[must_use]
    pub fn with_restart_per_capture(self) -> Self {
        Self { has_restart_per_capture: true, ..self }
    }

    /// Moves the history forward by its duration, into new streams.
    pub fn advance_period(&mut self) {
        let settings = &mut self.scenario.settings;
        settings.start_at = settings.to_timestamp(settings.duration_s);
        self.repetition_count += 1;
    }

    pub fn get_alias(&self, row: usize) -> Alias {
        let robot = self.scenario.observations[row].robot;
        let (seed, sequence) =
            if self.has_restart_per_capture { (row as u64, 0) } else { (robot.0.into(), self.sequences[row]) };
        let seed = seed | self.repetition_count << 32;
        Alias { stream: StreamId::new(robot, seed.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 16), sequence }
    }

    /// Returns the header and the payload of `row`.
    pub fn build_observation(&self, row: usize) -> Result<(Header, Vec<u8>)> {
        let payload = generate_payload(row as u32, self.scenario.observations[row].size_bytes);
        let mut metadata = build_metadata(&self.scenario, row as u32)?;
        self.edit_metadata.iter().try_for_each(|edit| edit(self, row, &mut metadata))?;
        Ok((Header::for_payload(metadata, &payload), payload))
    }

    /// Creates the fleet of `scenario` in `state_directory`, unless it is there, and adds to the stores of `targets`.
    /// [`super::StateLocation::Persistent`] then starts a cluster on them.
    pub fn prefill_stores(&self, state_directory: &Path, scenario: &Scenario, targets: &[PrefillTarget]) -> Result<()> {
        ensure!(scenario.nodes == self.scenario.nodes, "the scenario's nodes differ from those of the history");
        std::fs::create_dir_all(state_directory)?;
        let operator = open_fleet(&state_directory.join("fleet"), scenario)?;
        let load_bundle = |name: &str| Bundle::load(&operator.get_bundle_directory(name));
        let keyrings = scenario.nodes.par_iter().map(|node| Ok(load_bundle(&node.name)?.keyring));
        let keyrings: Vec<Arc<Keyring>> = keyrings.collect::<Result<_>>()?;
        let stores: Vec<_> = targets.iter().map(|(name, _)| open_store(load_bundle(name)?)).collect::<Result<_>>()?;

        let (row_count, (sender, results), mut pending_count) = (self.sequences.len(), mpsc::channel(), 0);
        let progress = ProgressBar::new(row_count as u64);
        for start in (0..row_count).step_by(BATCH_ROW_COUNT) {
            let write_counts = (start..row_count.min(start + BATCH_ROW_COUNT)).into_par_iter().map(|row| {
                let holders = stores.iter().zip(targets).filter_map(|(store, (_, select))| Some((store, select(row)?)));
                self.write_row(row, &keyrings, &holders.collect::<Vec<_>>(), &sender)
            });
            pending_count += write_counts.sum::<Result<usize>>()?;
            while pending_count > MAX_PENDING_COUNT {
                results.recv()??;
                pending_count -= 1;
            }
            progress.inc(BATCH_ROW_COUNT as u64);
        }
        Ok(results.iter().take(pending_count).collect::<Result<_, _>>()?)
    }

    /// Returns how many results it will send.
    fn write_row(
        &self,
        row: usize,
        keyrings: &[Arc<Keyring>],
        holders: &[(&(NodeId, Store), TransferClass)],
        sender: &mpsc::Sender<Result<(), StoreError>>,
    ) -> Result<usize> {
        if holders.is_empty() {
            return Ok(0);
        }
        let ((header, payload), alias) = (self.build_observation(row)?, self.get_alias(row));
        let keyring = &*keyrings[alias.stream.source().index()];
        let envelope = Envelope::sign(&header, alias, keyring)?;
        for &((node, store), class) in holders {
            let sender = sender.clone();
            let report_result = move |result: Result<_, _>| drop(sender.send(result.map(drop)));
            if *node == alias.stream.source() {
                let mut writer = store.begin_put(header.metadata.clone(), header.size_bytes)?;
                writer.write_bytes(&payload)?;
                writer.finish(alias, keyring, report_result);
            } else {
                let (range, hashes) = (0..header.size_bytes, ChunkHashes::for_payload(&payload));
                let mut writer = store.begin_reception(Frame { envelope: envelope.clone(), range, class, hashes })?;
                writer.write_bytes(&payload)?;
                writer.finish(report_result);
            }
        }
        Ok(holders.len())
    }
}

fn open_store(Bundle { config, id, assembler, .. }: Bundle) -> Result<(NodeId, Store)> {
    let config = StoreConfig::new(config.data_directory, id, assembler.get_fleet(), config.storage_bytes);
    Ok((id, Store::open(&StoreConfig { index_cache_bytes: INDEX_CACHE_BYTES, ..config })?.0))
}
