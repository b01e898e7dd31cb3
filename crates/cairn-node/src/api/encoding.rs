//! `Content-Encoding` of requests. It describes the transfer, so a compressed put has the id of the plain one.

use async_compression::tokio::bufread::GzipDecoder;
use axum::body::Body;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::header::CONTENT_LENGTH;
use futures_util::TryStreamExt;
use tokio_util::io::{ReaderStream, StreamReader};

use super::problem::{ApiError, ApiResult};

const DECODED_BLOCK_BYTES: usize = 64 << 10;

fn join_values(request: &Request, header_name: &str) -> String {
    let values = request.headers().get_all(header_name).iter();
    values.map(|value| String::from_utf8_lossy(value.as_bytes())).collect::<Vec<_>>().join(", ")
}

/// Replaces a gzip body by its content. The endpoint's size limit then applies to that content, as to a chunked body.
/// Refuses any other body that is not the whole, plain content.
pub async fn decode_body(mut request: Request) -> ApiResult<Request> {
    // The server removes only the chunking.
    let transfer_coding = join_values(&request, "Transfer-Encoding");
    if !matches!(transfer_coding.to_ascii_lowercase().as_str(), "" | "chunked") {
        let reason = "expected chunked alone; send a compressed body with Content-Encoding: gzip";
        return Err(ApiError::for_field("Transfer-Encoding", transfer_coding, reason));
    }
    let range = join_values(&request, "Content-Range");
    if !range.is_empty() {
        return Err(ApiError::for_field("Content-Range", range, "a request cannot have only part of its body"));
    }
    let encoding = join_values(&request, "Content-Encoding");
    match encoding.to_ascii_lowercase().as_str() {
        "" | "identity" => return Ok(request),
        "gzip" | "x-gzip" => {}
        _ => {
            let detail = format!("Content-Encoding {encoding:?} is neither gzip nor identity");
            let error = ApiError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, detail);
            return Err(error.with_field("Content-Encoding", Some(format!("{encoding:.200}"))));
        }
    }
    request.headers_mut().remove(CONTENT_LENGTH);
    Ok(request.map(|body| {
        let mut decoder = GzipDecoder::new(StreamReader::new(body.into_data_stream().map_err(std::io::Error::other)));
        decoder.multiple_members(true);
        Body::from_stream(ReaderStream::with_capacity(decoder, DECODED_BLOCK_BYTES))
    }))
}
