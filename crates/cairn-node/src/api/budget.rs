//! A robot's download budget.

use axum::{Extension, Json};
use cairn_client::{DownloadBudget, DownloadLimit};
use cairn_core::driver::{BudgetChange, RequestError};

use super::Api;
use super::convert::convert_time;
use super::extract::JsonBody;
use super::problem::ApiResult;
use super::write_order::{Setting, Writer};
use crate::NodeError;

/// Get the robot's download budget, and what it has received today
#[utoipa::path(get, path = "/v1/download-budget",
    responses((status = 200, description = "The budget in force", body = DownloadBudget)))]
pub async fn get_download_budget(api: Api) -> ApiResult<Json<DownloadBudget>> {
    let status = api.node.get_download_budget().await?.ok_or(NodeError::Refused(RequestError::NotRobot))?;
    Ok(Json(DownloadBudget {
        bytes_per_day: status.bytes_per_day,
        is_overridden: status.is_overridden,
        received_bytes: status.received_bytes,
        day_ends_at: convert_time(status.day_ends_at),
    }))
}

/// Set the robot's download budget
///
/// It applies at once, to the present day too, and replaces `download_bytes_per_day` of the configuration until it is
/// deleted.
#[utoipa::path(put, path = "/v1/download-budget", request_body = DownloadLimit,
    responses((status = 200, description = "Durable", body = DownloadBudget)))]
pub async fn put_download_budget(
    api: Api,
    Extension(writer): Extension<Writer>,
    JsonBody(limit): JsonBody<DownloadLimit>,
) -> ApiResult<Json<DownloadBudget>> {
    let change =
        limit.bytes_per_day.map_or(BudgetChange::NoLimit, |bytes_per_day| BudgetChange::Limit { bytes_per_day });
    commit_change(api, &writer, change).await
}

/// Return to the download budget of the configuration
#[utoipa::path(delete, path = "/v1/download-budget",
    responses((status = 200, description = "Durable", body = DownloadBudget)))]
pub async fn delete_download_budget(api: Api, Extension(writer): Extension<Writer>) -> ApiResult<Json<DownloadBudget>> {
    commit_change(api, &writer, BudgetChange::Reset).await
}

async fn commit_change(api: Api, writer: &Writer, change: BudgetChange) -> ApiResult<Json<DownloadBudget>> {
    writer.lock_setting(Setting::DownloadBudget).await?.commit_write(api.node.change_download_budget(change)).await?;
    get_download_budget(api).await
}
