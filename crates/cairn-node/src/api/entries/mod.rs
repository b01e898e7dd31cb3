//! Entry recall on a running fleet. A robot's `recorder` measures each entry, its state machine reports them, and a station's
//! `monitor` evaluates them against its archive. See journal/entry-recall-in-the-field.md.

mod assessment;
mod detector;
mod ground;
mod ledger;
mod metrics;
mod monitor;
mod passes;
mod recorder;

use std::cmp::Reverse;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use axum::Json;
use axum::http::StatusCode;
use cairn_client::{EntryList, EntryParameters, PassList, PassParameters};
use cairn_model::Timestamp;
use cairn_model::fleet::{Fleet, NodeId, Role};
use tokio::sync::mpsc;

use self::assessment::{assess_entry, summarize_entries};
pub use self::ground::Ground;
use self::ledger::{EntryLedger, TrackedEntry};
pub use self::metrics::register_entries;
pub use self::monitor::FleetLog;
pub use self::passes::{UnreportedPasses, describe_silent_robots};
pub use self::recorder::{AnsweredQuery, MAX_QUEUED_QUERY_COUNT};
use super::convert::convert_time;
use super::extract::Parameters;
use super::problem::{ApiError, ApiResult};
use super::{Api, Context};

const DAY_MS: i64 = 24 * 3_600_000;
const DEFAULT_LIMIT: usize = 1000;
const MAX_LIMIT: usize = 10_000;

/// Without a readable file, a station starts from the robots' last reports.
pub fn load_log(data_directory: &Path) -> FleetLog {
    let bytes = std::fs::read(data_directory.join(monitor::LEDGER_FILE)).unwrap_or_default();
    FleetLog { ledger: EntryLedger::decode(&bytes), ..FleetLog::default() }
}

/// Runs the task of the node's role.
pub async fn run_task(context: Arc<Context>, queries: mpsc::Receiver<AnsweredQuery>, data_directory: PathBuf) {
    let role = context.node.get_snapshot().fleet.nodes[context.node.id().index()].role;
    if role == Role::Robot {
        return recorder::record_entries(context, queries).await;
    }
    drop(queries);
    if role == Role::Station {
        _ = monitor::monitor_entries(context, data_directory.join(monitor::LEDGER_FILE)).await;
    }
}

/// Returns the manifest of a station, and its robot `name`.
fn check_request(context: &Context, name: Option<&str>) -> ApiResult<(Arc<Fleet>, Option<NodeId>)> {
    let fleet = context.node.get_snapshot().fleet.clone();
    if fleet.nodes[context.node.id().index()].role != Role::Station {
        return Err(ApiError::new(
            StatusCode::CONFLICT,
            "this node is not a station, so it has no reports of entries or passes",
        ));
    }
    let find_robot = |name| {
        let index = fleet.nodes.iter().position(|member| member.name == name && member.role == Role::Robot);
        index
            .map(|index| NodeId(index as u16))
            .ok_or_else(|| ApiError::for_field("robot", name, "the manifest has no such robot"))
    };
    let robot = name.map(find_robot).transpose()?;
    Ok((fleet, robot))
}

/// List the robots' entries, with the recall that this station has computed for each
///
/// Only a station has them; any other node answers with status 409.
#[utoipa::path(get, path = "/v1/entries", params(EntryParameters),
    responses((status = 200, description = "As reported to this station", body = EntryList)))]
pub async fn list_entries(api: Api, Parameters(parameters): Parameters<EntryParameters>) -> ApiResult<Json<EntryList>> {
    let (fleet, robot) = check_request(&api, parameters.robot.as_deref())?;
    let limit = parameters.limit.unwrap_or(DEFAULT_LIMIT);
    if limit > MAX_LIMIT {
        return Err(ApiError::for_field("limit", limit, format!("expected 0 to {MAX_LIMIT}")));
    }
    let (context, now) = (api.0.clone(), api.node.now());
    let until = parameters.until.map_or(Timestamp::MAX, jiff::Timestamp::as_millisecond);
    let since = parameters.since.map_or(until.min(now) - DAY_MS, jiff::Timestamp::as_millisecond);
    if since > until {
        return Err(ApiError::for_field("since", convert_time(since), "expected a time that is not after until"));
    }
    let build_list = move |_: &_| {
        let log = context.fleet_log.lock();
        let is_in_area = |entry: &TrackedEntry| parameters.area.as_ref().is_none_or(|area| *area == entry.report.area);
        if let Some(name) = &parameters.area
            && !(fleet.areas.iter().any(|area| area.name == *name) || log.ledger.iter().any(is_in_area))
        {
            return Err(ApiError::for_field("area", name, "the manifest has no such area; see GET /v1/areas"));
        }
        let matching = log.ledger.iter().filter(|entry| {
            (since..=until).contains(&entry.get_time())
                && robot.is_none_or(|robot| robot == entry.get_robot())
                && is_in_area(entry)
        });
        let mut entries = Vec::from_iter(matching.map(|entry| assess_entry(&fleet, entry)));
        let summary = summarize_entries(entries.iter());
        entries.retain(|entry| parameters.poorly_supplied.is_none_or(|is_poor| is_poor == entry.cause.is_some()));
        entries.sort_by_key(|entry| Reverse(entry.entered_at));
        let truncated = entries.len() > limit;
        entries.truncate(limit);
        Ok(Json(EntryList { answered_at: convert_time(now), since: convert_time(since), summary, entries, truncated }))
    };
    let _permits = api.limits.scans.admit_request().await?;
    api.node.run_on_store(build_list).await?
}

/// List the planned and real bytes of the robots' passes
///
/// Only a station has them; any other node answers with status 409.
#[utoipa::path(get, path = "/v1/passes", params(PassParameters),
    responses((status = 200, description = "As reported to this station", body = PassList)))]
pub async fn list_passes(api: Api, Parameters(parameters): Parameters<PassParameters>) -> ApiResult<Json<PassList>> {
    let ((fleet, robot), context) = (check_request(&api, parameters.robot.as_deref())?, api.0.clone());
    let build_list = move |_: &_| {
        let (log, unreported) = (context.fleet_log.lock(), context.unreported_passes.load());
        let robots = robot.map_or_else(|| fleet.iter_role(Role::Robot).collect(), |robot| vec![robot]).into_iter();
        PassList {
            robots: robots
                .map(|listed| passes::summarize_passes(&fleet, &log, &unreported, listed, robot.is_some()))
                .collect(),
        }
    };
    Ok(Json(api.node.run_on_store(build_list).await?))
}

#[cfg(test)]
mod tests;
