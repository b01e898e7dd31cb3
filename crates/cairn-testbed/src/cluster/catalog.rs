//! The payload and id of each observation of a scenario, derived from its row alone.

use anyhow::{Context, Result};
use cairn_client::PutParameters;
use cairn_model::observation::{
    DEFAULT_MEDIA_TYPE, Header, Metadata, ObservationId, convert_importance, convert_radius,
};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::run::RunSettings;
use crate::scenario::Scenario;

/// Returns the incompressible payload of row `observation`.
pub fn generate_payload(observation: u32, size_bytes: u32) -> Vec<u8> {
    let mut payload = vec![0; size_bytes as usize];
    blake3::Hasher::new().update(&observation.to_le_bytes()).finalize_xof().fill(&mut payload);
    payload
}

pub(super) fn to_api_time(scenario: &Scenario, time_s: f64) -> Result<jiff::Timestamp> {
    Ok(jiff::Timestamp::from_millisecond(scenario.settings.to_timestamp(time_s))?)
}

pub(super) fn build_put_parameters(scenario: &Scenario, observation: u32) -> Result<PutParameters> {
    let row = &scenario.observations[observation as usize];
    let kind = &scenario.settings.model.kinds[usize::from(row.kind.0)].name;
    let required = PutParameters::new(kind, row.position.lat(), row.position.lon(), to_api_time(scenario, row.time_s)?);
    Ok(PutParameters { radius_m: Some(row.radius_m.into()), importance: Some(row.importance.into()), ..required })
}

/// The ids that the observations must get. Computing them without the nodes checks the nodes' ids, and identifies an
/// observation whose put got no reply.
pub struct Catalog {
    ids: Vec<ObservationId>,
    rows_by_prefix: FxHashMap<u64, u32>,
}

impl Catalog {
    pub(super) fn compute(scenario: &Scenario, settings: &RunSettings) -> Result<Self> {
        let ids = (0..scenario.observations.len() as u32).into_par_iter().map(|observation| {
            compute_id(scenario, settings, observation).with_context(|| format!("observation {observation}"))
        });
        let ids: Vec<_> = ids.collect::<Result<_>>()?;
        Ok(Self { rows_by_prefix: ids.iter().map(|id| id.to_prefix()).zip(0..).collect(), ids })
    }

    pub fn get_id(&self, observation: u32) -> ObservationId {
        self.ids[observation as usize]
    }

    pub fn find_by_prefix(&self, id_prefix: u64) -> Option<u32> {
        self.rows_by_prefix.get(&id_prefix).copied()
    }

    pub fn find_by_id(&self, id: ObservationId) -> Option<u32> {
        self.find_by_prefix(id.to_prefix()).filter(|observation| self.get_id(*observation) == id)
    }
}

pub(super) fn build_metadata(scenario: &Scenario, observation: u32) -> Result<Metadata> {
    let (row, parameters) =
        (&scenario.observations[observation as usize], build_put_parameters(scenario, observation)?);
    Ok(Metadata {
        source: scenario.get_name(row.robot).into(),
        captured_at: parameters.captured_at.as_millisecond(),
        kind: parameters.kind,
        position: row.position,
        radius_mm: convert_radius(row.radius_m.into(), scenario.settings.model.resolution)?,
        importance_e9: convert_importance(row.importance.into())?,
        media_type: DEFAULT_MEDIA_TYPE.into(),
        ..Metadata::default()
    })
}

fn compute_id(scenario: &Scenario, settings: &RunSettings, observation: u32) -> Result<ObservationId> {
    let (row, metadata) = (&scenario.observations[observation as usize], build_metadata(scenario, observation)?);
    Ok(Header::for_payload(metadata, &generate_payload(observation, settings.scale_size(row.size_bytes)))
        .compute_id()?)
}
