//! The `coverage` of each named area, in pages whose cost is bounded.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use axum::Json;
use cairn_client::KindCoverage;
use cairn_model::query_area::QueryArea;
use cairn_model::ranking::Query;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Api;
use super::concurrency::WorkMeter;
use super::convert::convert_time;
use super::extract::Parameters;
use super::problem::ApiResult;
use super::query::evaluate_query;
use crate::handle::NodeHandle;

/// A page ends with the first area that finishes after this time.
const PAGE_DURATION: Duration = Duration::from_millis(250);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PageParameters {
    /// The `next_offset` of the previous page. Default 0.
    offset: Option<usize>,
}

#[derive(Serialize, ToSchema)]
pub struct AreaCoveragePage {
    answered_at: Timestamp,
    /// In the order of `/v1/areas`.
    areas: Vec<AreaCoverage>,
    /// Null on the last page.
    next_offset: Option<usize>,
}

/// The members of the answer to a query of the area.
#[derive(Serialize, ToSchema)]
struct AreaCoverage {
    name: String,
    cell_count: usize,
    coverage: BTreeMap<String, KindCoverage>,
    catching_up: bool,
}

/// List how much of each named area is surveyed
///
/// A page has the areas that the node can evaluate in a quarter of a second, and at least one.
#[utoipa::path(get, path = "/v1/coverage/areas", params(PageParameters),
    responses((status = 200, description = "As known here", body = AreaCoveragePage)))]
pub async fn list_area_coverage(
    api: Api,
    Parameters(parameters): Parameters<PageParameters>,
) -> ApiResult<Json<AreaCoveragePage>> {
    let _permits = api.limits.scans.admit_request().await?;
    let context = api.0.clone();
    let compute_page = move || evaluate_areas(&context.node, parameters.offset.unwrap_or(0));
    api.query_threads.run_operation(compute_page).await.map(Json)
}

fn evaluate_areas(node: &NodeHandle, offset: usize) -> ApiResult<AreaCoveragePage> {
    let (snapshot, now, started_at) = (node.get_snapshot(), node.now(), Instant::now());
    let query = Query { limit: Some(0), ..Query::default() };
    let mut page = AreaCoveragePage { answered_at: convert_time(now), areas: Vec::new(), next_offset: None };
    for (index, area) in snapshot.fleet.areas.iter().enumerate().skip(offset) {
        if index > offset && started_at.elapsed() >= PAGE_DURATION {
            page.next_offset = Some(index);
            break;
        }
        let ground = QueryArea::from_area(area, snapshot.fleet.model.resolution);
        let evaluation = evaluate_query(node, &snapshot, &ground, &query, now, &WorkMeter::default())?;
        page.areas.push(AreaCoverage {
            name: area.name.clone(),
            cell_count: ground.region().count_cells(),
            coverage: evaluation.coverage.by_kind,
            catching_up: evaluation.is_catching_up,
        });
    }
    Ok(page)
}
