//! Importing observations that reach a station by disk, with their original signatures.

use std::io;

use axum::extract::Request;
use axum::http::StatusCode;
use cairn_model::alias::AliasSet;
use cairn_model::fleet::Role;
use cairn_model::frame::{FRAME_PREFIX_BYTES, Frame};
use cairn_store::{ReceptionWriter, Store, StoreError, StoredPayload};
use futures_util::TryStreamExt;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::oneshot;
use tokio_util::io::StreamReader;

use super::Api;
use super::openapi::Payload;
use super::problem::{ApiError, ApiResult};
use crate::put::build_stored_event;
use crate::scrub::verify_payloads;
use crate::{NodeError, NodeHandle};

const BLOCK_BYTES: usize = 256 << 10;

/// Import a signed observation into a station
///
/// The body is the frame of the whole payload (`cairn_model::frame`), followed by the payload. The station verifies the
/// origin's signature and every chunk, as on a link. Status 409: this node is not a station, or is revoked. Status 507: it is full.
#[utoipa::path(post, path = "/v1/admin/observations",
    request_body(content = Payload, content_type = "application/octet-stream"),
    responses((status = 201, description = "Durable on this station"), (status = 200, description = "Already held")))]
pub async fn import_observation(api: Api, request: Request) -> ApiResult<StatusCode> {
    let node = &api.node;
    if node.get_snapshot().fleet.get_role(node.id()) != Some(Role::Station) {
        return Err(ApiError::new(
            StatusCode::CONFLICT,
            "only a station imports observations, and this node is not one",
        ));
    }
    if node.get_snapshot().fleet.nodes[node.id().index()].is_revoked {
        return Err(ApiError::new(
            StatusCode::CONFLICT,
            "this station is revoked, so no import would reach another one",
        ));
    }
    let mut body = StreamReader::new(request.into_body().into_data_stream().map_err(io::Error::other));
    let prefix = read_exactly(&mut body, FRAME_PREFIX_BYTES).await?.try_into().expect("the length is exact");
    let frame = Frame::decode(&read_exactly(&mut body, Frame::get_body_bytes(prefix)?).await?)?;
    let size_bytes = frame.envelope.header().size_bytes;
    if frame.range != (0..size_bytes) {
        return Err(ApiError::for_field("range", format!("{:?}", frame.range), "is not the whole payload"));
    }
    let receiver = node.clone();
    let begin_reception = move |store: &Store| {
        // The store discards the bytes of a payload that it lists, so a damaged copy must be found first.
        verify_payloads(store, &AliasSet::from_iter([frame.envelope.alias()]))?;
        receiver.begin_reception(frame)
    };
    let mut writer = node.run_on_store(begin_reception).await??;
    for offset in (0..size_bytes as usize).step_by(BLOCK_BYTES) {
        let block = read_exactly(&mut body, BLOCK_BYTES.min(size_bytes as usize - offset)).await?;
        writer = node.run_on_store(move |_| writer.write_bytes(&block).map(|()| writer)).await??;
    }
    let stored = finish_reception(node, writer).await?;
    Ok(if stored.duplicate_bytes == size_bytes { StatusCode::OK } else { StatusCode::CREATED })
}

async fn read_exactly(body: &mut (impl AsyncRead + Unpin), length: usize) -> Result<Vec<u8>, NodeError> {
    let mut bytes = vec![0; length];
    body.read_exact(&mut bytes).await.map_err(|error| NodeError::Body(error.to_string()))?;
    Ok(bytes)
}

/// The store's callback tells the state machine, so that it learns of the payload even if the client has gone.
async fn finish_reception(node: &NodeHandle, writer: ReceptionWriter) -> Result<StoredPayload, NodeError> {
    let (reporter, (sender, receiver)) = (node.reporter.clone(), oneshot::channel());
    let report_result = move |result: Result<StoredPayload, StoreError>| {
        if let Ok(stored) = &result {
            reporter.report_event(build_stored_event(stored.clone(), None));
        }
        let _ = sender.send(result);
    };
    node.run_on_store(move |_| writer.finish(report_result)).await?;
    Ok(receiver.await.map_err(|_| NodeError::Stopping)??)
}
