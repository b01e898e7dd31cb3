//! The status of a station's packs, and an operator's requests about them.

use std::sync::Arc;

use axum::http::StatusCode;
use cairn_client::Archive;
use cairn_store::{Capacity, Store, StoreError};

use super::Api;
use super::convert::compute_age_s;
use super::problem::{ApiError, ApiResult};
use crate::NodeHandle;
use crate::archive::ArchiveHandle;

/// Reads the index. Returns `None` without `[archive]`. The caller sets `unrecovered_count`.
pub fn describe_archive(node: &NodeHandle, capacity: &Capacity) -> Result<Option<Archive>, StoreError> {
    let Some(archive) = &node.archive else { return Ok(None) };
    let checks = node.store.summarize_checks()?;
    let pack_error =
        checks.error.map(|error| format!("{} pack(s) cannot be read, such as {error}", checks.failing_count));
    Ok(Some(Archive {
        location: archive.get_location().into(),
        error: archive.get_error().or(pack_error),
        packed_count: capacity.packed_count,
        packed_bytes: capacity.packed_bytes,
        local_bytes: capacity.used_bytes,
        local_capacity_bytes: capacity.capacity_bytes,
        // The scrub follows the system's clock, also in an emulated cluster.
        oldest_check_age_s: compute_age_s(checks.oldest_verified_at, jiff::Timestamp::now().as_millisecond()),
        scrub_period_s: archive.get_scrub_period().as_secs(),
        pending_check_count: checks.due_count.into(),
        damaged_object_count: node.store.count_damaged_objects()?.into(),
        unrecovered_count: 0,
        needs_confirmation: archive.needs_confirmation(),
    }))
}

pub fn describe_archive_problem(archive: &Archive) -> Option<String> {
    match &archive.error {
        Some(error) => Some(format!("the archive's object store is failing: {error}")),
        None if archive.needs_confirmation => Some(format!(
            "nothing is freed on this disk until the archive {} is confirmed; check that its volume is mounted, then \
             run `cairn archive confirm`",
            archive.location
        )),
        None => None,
    }
}

fn get_archive(api: &Api) -> ApiResult<&Arc<dyn ArchiveHandle>> {
    api.node
        .archive
        .as_ref()
        .ok_or_else(|| ApiError::new(StatusCode::CONFLICT, "this node's node.toml has no [archive]"))
}

/// Verify every pack now
///
/// The station reads all packs and their indexes at full speed, also after a restart, until the status's
/// `archive.pending_check_count` is 0. Needs the `admin` scope.
#[utoipa::path(post, path = "/v1/admin/archive/verify", responses((status = 202, description = "Scheduled")))]
pub async fn verify_archive(api: Api) -> ApiResult<StatusCode> {
    get_archive(&api)?;
    if api.node.store().is_rebuilding() {
        let detail = "this station is rebuilding its index, and does not list its packs yet; verify them afterwards";
        return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, detail));
    }
    api.node.run_on_store(Store::request_all_checks).await??;
    Ok(StatusCode::ACCEPTED)
}

/// Confirm the archive's directory
///
/// States that the directory is the archive, and not the empty mount point of its volume. Until then, the station frees
/// no local copy. Needs the `admin` scope. Status 409: the station is not connected to it, or cannot write to it.
#[utoipa::path(post, path = "/v1/admin/archive/confirm", responses((status = 204, description = "Confirmed")))]
pub async fn confirm_archive(api: Api) -> ApiResult<StatusCode> {
    let archive = get_archive(&api)?.clone();
    let result = api.node.run_on_store(move |store| archive.record_confirmation(store)).await?;
    result.map_err(|error| ApiError::new(StatusCode::CONFLICT, format!("cannot confirm the archive: {error:#}")))?;
    Ok(StatusCode::NO_CONTENT)
}

/// Declare the archive's outage a loss
///
/// The station voids its receipts for the packs that it cannot read, and fetches their payloads from its peers. Needs
/// the `admin` scope. Status 409: the archive is not failing.
#[utoipa::path(post, path = "/v1/admin/archive/declare-lost", responses((status = 202, description = "Scheduled")))]
pub async fn declare_archive_lost(api: Api) -> ApiResult<StatusCode> {
    let archive = get_archive(&api)?;
    if archive.get_error().is_none() && api.node.run_on_store(Store::summarize_checks).await??.failing_count == 0 {
        return Err(ApiError::new(StatusCode::CONFLICT, "the archive is not failing, so there is no loss to declare"));
    }
    let archive = archive.clone();
    api.node.run_on_store(move |_| archive.declare_loss()).await?;
    Ok(StatusCode::ACCEPTED)
}
