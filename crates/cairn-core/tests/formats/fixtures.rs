//! A small fleet and generated observations. The store's tests and benchmark and the fuzz targets include this file too.
#![allow(dead_code)]

use std::sync::Arc;

use cairn_core::config::NodeConfig;
use cairn_model::Timestamp;
use cairn_model::alias::{Alias, StreamId};
use cairn_model::chunk::ChunkHashes;
use cairn_model::envelope::Envelope;
use cairn_model::fleet::{Fleet, Member, NodeId, Role};
use cairn_model::frame::Frame;
use cairn_model::grid::{Position, Resolution};
use cairn_model::item::ByteRange;
use cairn_model::observation::{DEFAULT_MEDIA_TYPE, Header, Metadata};
use cairn_model::record::Signer;
use cairn_model::transfer::TransferClass;
use cairn_model::value::{Kind, ValueModel};

pub const ROBOT: NodeId = NodeId(0);
pub const SATELLITE: NodeId = NodeId(1);
pub const STATION: NodeId = NodeId(2);
pub const START: Timestamp = 1_814_400_000_000;

/// Signs with a hash of the author and the message.
pub struct HashSigner(pub NodeId);

impl Signer for HashSigner {
    fn sign(&self, message: &[u8]) -> [u8; 64] {
        let mut signature = [0; 64];
        blake3::Hasher::new().update(&self.0.0.to_be_bytes()).update(message).finalize_xof().fill(&mut signature);
        signature
    }

    fn verify(&self, author: NodeId, message: &[u8], signature: &[u8; 64]) -> bool {
        Self(author).sign(message) == *signature
    }
}

pub fn create_fleet() -> Arc<Fleet> {
    let nodes = [("robot-0", Role::Robot), ("satellite-0", Role::Satellite), ("station-0", Role::Station)];
    let kinds = vec![Kind::new("thaw_hole", 8.0, 3600.0)];
    Arc::new(Fleet {
        created_at: START,
        cycle_ms: 6_000_000,
        nodes: nodes.map(|(name, role)| Member { name: name.into(), role, is_revoked: false }).into(),
        model: ValueModel { resolution: Resolution::Ten, kinds },
        areas: Default::default(),
        retractions: Default::default(),
        header_format: 2,
        max_unheard_stations: 1,
        later_stations: Default::default(),
        manifest_number: 0,
        claim_blocker: None,
    })
}

pub fn create_config(id: NodeId, fleet: Arc<Fleet>) -> NodeConfig {
    NodeConfig {
        id,
        fleet,
        plan: Arc::default(),
        signer: Arc::new(HashSigner(id)),
        policy: Default::default(),
        tuning: Default::default(),
        storage_bytes: 8 << 20,
        download_budget: Default::default(),
        seed: [1; 32],
        speed: 1.0,
        payload_scale: 1.0,
    }
}

pub fn create_alias(sequence: u32) -> Alias {
    Alias { stream: StreamId::new(ROBOT, 0xAB_CDEF), sequence }
}

pub fn create_metadata(sequence: u32) -> Metadata {
    Metadata {
        source: "robot-0".into(),
        captured_at: START + i64::from(sequence),
        kind: "thaw_hole".into(),
        position: Position::from_degrees(68.628, -149.596).unwrap(),
        radius_mm: 150_250,
        importance_e9: 123_456_000,
        media_type: DEFAULT_MEDIA_TYPE.into(),
        ..Metadata::default()
    }
}

/// A signed observation of [`ROBOT`] and its payload.
pub struct Sample {
    pub envelope: Envelope,
    pub payload: Vec<u8>,
}

impl Sample {
    pub fn new(sequence: u32, size_bytes: u32) -> Self {
        Self::with_metadata(sequence, size_bytes, create_metadata(sequence))
    }

    /// The payload derives from the capture time, so equal metadata and sizes give equal ids.
    pub fn with_metadata(sequence: u32, size_bytes: u32, metadata: Metadata) -> Self {
        let mut payload = vec![0; size_bytes as usize];
        blake3::Hasher::new().update(&metadata.captured_at.to_be_bytes()).finalize_xof().fill(&mut payload);
        let header = Header::for_payload(metadata, &payload);
        Self { envelope: Envelope::sign(&header, create_alias(sequence), &HashSigner(ROBOT)).unwrap(), payload }
    }

    pub fn alias(&self) -> Alias {
        self.envelope.alias()
    }

    pub fn get_range(&self) -> ByteRange {
        0..self.payload.len() as u32
    }

    pub fn get_bytes(&self, range: ByteRange) -> &[u8] {
        &self.payload[range.start as usize..range.end as usize]
    }

    pub fn to_frame(&self, range: ByteRange, class: TransferClass) -> Frame {
        Frame { envelope: self.envelope.clone(), range, class, hashes: ChunkHashes::for_payload(&self.payload) }
    }
}

/// Returns `envelope` with an arrival stamp, as releases before 0.3.0 stored and sent it.
pub fn add_stamp(envelope: &Envelope, stamp: cairn_model::Timestamp) -> Envelope {
    let (bytes, header_bytes) = (envelope.as_bytes(), envelope.header().encode().unwrap());
    let signed_bytes = &bytes[..bytes.len() - header_bytes.len() - 1];
    Envelope::parse([signed_bytes, &[1], &stamp.to_be_bytes(), &header_bytes].concat().into()).unwrap()
}
