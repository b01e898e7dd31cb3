//! Fills a stopped node's table with the headers and summaries of its fleet, to measure its restart and its memory.
//!
//!     cargo run --release --example fill_headers -- fleet/bundles/satellite 8
//!
//! The second argument is the number of days. Each robot of the manifest makes 3,840 observations a day, half of them
//! scans. The signatures are zeros, so no peer accepts these headers: use a fleet that you will discard.

use std::path::PathBuf;
use std::sync::mpsc;

use anyhow::{Context, Result};
use cairn_model::Timestamp;
use cairn_model::alias::StreamId;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::{Fleet, NodeId, Role};
use cairn_model::grid::Position;
use cairn_model::header_block::BlockKey;
use cairn_model::header_codec::{CompactBatch, CompactBlock, Group, Part, Summary};
use cairn_model::header_storage::HeaderWrite;
use cairn_model::observation::{DEFAULT_MEDIA_TYPE, Header, Metadata};
use cairn_model::record::{SIGNATURE_BYTES, Signer};
use cairn_node::fleet::bundle::Bundle;
use cairn_store::{Store, StoreConfig};
use clap::Parser;
use prost::Message as _;

const DAILY_BLOCK_COUNT: u32 = 60;
const CAPTURE_PERIOD_MS: i64 = 22_500;

#[derive(Parser)]
struct Arguments {
    bundle_directory: PathBuf,
    day_count: u32,
}

struct ZeroSigner;

impl Signer for ZeroSigner {
    fn sign(&self, _message: &[u8]) -> [u8; SIGNATURE_BYTES] {
        [0; SIGNATURE_BYTES]
    }

    fn verify(&self, _author: NodeId, message: &[u8], signature: &[u8; SIGNATURE_BYTES]) -> bool {
        *signature == self.sign(message)
    }
}

/// Each robot drives up and down a line of 20 km. Ten robots share a line.
fn build_block(key: BlockKey, start_at: Timestamp, fleet: &Fleet) -> Result<CompactBlock> {
    let (robot, mut headers, mut summaries) = (key.stream.source(), Vec::new(), Vec::new());
    for alias in key.to_word(u64::MAX).iter() {
        let kind = match alias.sequence % 10 {
            0 => "thaw_hole",
            1..5 => "passability_note",
            _ => "terrain_scan",
        };
        let lat = 68.0 + 0.0002 * f64::from((alias.sequence % 1800).abs_diff(900));
        let metadata = Metadata {
            source: fleet.nodes[robot.index()].name.clone(),
            captured_at: start_at + i64::from(alias.sequence) * CAPTURE_PERIOD_MS,
            kind: kind.into(),
            position: Position::from_degrees(lat, f64::from(robot.0 / 10 % 180))?,
            radius_mm: 100_000,
            importance_e9: 500_000_000,
            media_type: DEFAULT_MEDIA_TYPE.into(),
            ..Metadata::default()
        };
        let envelope =
            Envelope::sign(&Header::for_payload(metadata, alias.to_string().as_bytes()), alias, &ZeroSigner)?;
        if fleet.model.is_distinct(fleet.model.find_kind(kind)) {
            headers.push(envelope);
        } else {
            summaries.push(Summary::from_envelope(&envelope, fleet).context("the fleet lacks a default kind")?);
        }
    }
    let mut block = CompactBlock::new(key);
    block.groups =
        headers.chunks(8).map(|members| Group::sign(key, &Vec::from_iter(members), fleet, &ZeroSigner)).collect();
    block.summary_parts = Part::from_summaries(&summaries);
    Ok(block)
}

fn main() -> Result<()> {
    let Arguments { bundle_directory, day_count } = Arguments::parse();
    let Bundle { config, id, assembler, .. } = Bundle::load(&bundle_directory)?;
    let fleet = assembler.get_fleet();
    let (store, _) = Store::open(&StoreConfig::new(&config.data_directory, id, fleet.clone(), config.storage_bytes))?;
    let start_at = jiff::Timestamp::now().as_millisecond() - i64::from(day_count) * 86_400_000;
    // One batch is built while the store writes the previous one.
    let (sender, receiver) = mpsc::channel();
    sender.send(Ok(()))?;
    for index in 0..day_count * DAILY_BLOCK_COUNT {
        let keys = fleet.iter_role(Role::Robot).map(|robot| BlockKey { stream: StreamId::new(robot, 1), index });
        let blocks = keys.map(|key| build_block(key, start_at, &fleet)).collect::<Result<_>>()?;
        let (content, sender) = (CompactBatch { blocks }.encode_to_vec().into(), sender.clone());
        let write = HeaderWrite::Receive { sender: id, content };
        store.write_headers(write, id, &ZeroSigner, move |result| _ = sender.send(result.map(drop)));
        receiver.recv()??;
    }
    Ok(receiver.recv()??)
}
