//! `Content-Encoding` of requests. It describes the transfer, so a compressed put has the id of the plain one.

use async_compression::tokio::bufread::GzipDecoder;
use axum::body::Body;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::http::header::{CONTENT_ENCODING, CONTENT_LENGTH};
use futures_util::TryStreamExt;
use tokio_util::io::{ReaderStream, StreamReader};

use super::problem::{ApiError, ApiResult};

const DECODED_BLOCK_BYTES: usize = 64 << 10;

/// Replaces a gzip body by its content. The endpoint's size limit then applies to that content, as to a chunked body.
pub async fn decode_body(mut request: Request) -> ApiResult<Request> {
    let values = request.headers().get_all(CONTENT_ENCODING).iter();
    let encoding = values.map(|value| String::from_utf8_lossy(value.as_bytes())).collect::<Vec<_>>().join(", ");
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
