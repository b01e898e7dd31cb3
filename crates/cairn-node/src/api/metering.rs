//! Wrappers of sockets and response bodies that report to their [`Connection`].

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::body::{Body, HttpBody};
use axum::response::Response;
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;
use tokio::io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::server::TlsStream;

use super::connections::{Charge, Connection, RequestGuard, Resource};

/// The limit on connections already bounds the memory of smaller responses.
const MIN_CHARGED_BYTES: usize = 128 << 10;

/// An extension of a response whose body holds this much memory until it ends. The default is the body's length, if known.
#[derive(Clone, Copy)]
pub struct HeldMemory {
    pub size_bytes: usize,
}

/// Returns `bytes`, with `guard` living until their last clone is dropped. The server keeps them after the body has ended.
pub fn attach_guard(bytes: impl AsRef<[u8]> + Send + 'static, guard: impl Send + 'static) -> Bytes {
    struct Guarded<B, G> {
        bytes: B,
        _guard: G,
    }
    impl<B: AsRef<[u8]>, G> AsRef<[u8]> for Guarded<B, G> {
        fn as_ref(&self) -> &[u8] {
            self.bytes.as_ref()
        }
    }
    Bytes::from_owner(Guarded { bytes, _guard: guard })
}

pub struct MeteredBody {
    body: Body,
    charge: Option<Charge>,
    _request: RequestGuard,
}

pub fn meter_response(response: Response, connection: &Connection, request: RequestGuard) -> Response<MeteredBody> {
    let length = response.body().size_hint().exact().unwrap_or(0) as usize;
    let held_bytes = response.extensions().get::<HeldMemory>().map_or(length, |memory| memory.size_bytes);
    let charge = (held_bytes >= MIN_CHARGED_BYTES).then(|| {
        let mut charge = connection.open_charge(Resource::Memory);
        charge.add_bytes(held_bytes);
        charge
    });
    response.map(|body| MeteredBody { body, charge, _request: request })
}

impl HttpBody for MeteredBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let poll = Pin::new(&mut self.body).poll_frame(context);
        let charge = if self.body.is_end_stream() { self.charge.take() } else { None };
        match charge {
            Some(charge) => poll.map_ok(|frame| frame.map_data(|bytes| attach_guard(bytes, charge))),
            None => poll,
        }
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

pub struct MeteredStream {
    /// The connection's [`super::write_order::Writer`] also reads its state.
    pub stream: Arc<Mutex<TcpStream>>,
    pub connection: Connection,
}

impl Drop for MeteredStream {
    fn drop(&mut self) {
        self.connection.close();
    }
}

impl AsyncRead for MeteredStream {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let filled_bytes = buffer.filled().len();
        let poll = Pin::new(&mut *self.stream.lock()).poll_read(context, buffer);
        self.connection.record_read(buffer.filled().len() - filled_bytes);
        poll
    }
}

impl AsyncWrite for MeteredStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(self: Pin<&mut Self>, context: &mut Context, slices: &[IoSlice]) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut *self.stream.lock()).poll_write_vectored(context, slices);
        match poll {
            Poll::Ready(Ok(length)) => self.connection.record_write(Some(length)),
            Poll::Ready(Err(_)) => {}
            Poll::Pending => self.connection.record_write(None),
        }
        poll
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        // The server does not read while a request is being handled, but it flushes each time that its task runs.
        if let Poll::Ready(Ok(0) | Err(_)) = self.stream.lock().poll_peek(context, &mut ReadBuf::new(&mut [0])) {
            self.connection.record_end_of_input();
        }
        Pin::new(&mut *self.stream.lock()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_shutdown(context)
    }
}

/// Reports the end of the input above TLS. To [`MeteredStream`], an unread `close_notify` looks like a further request.
pub struct MeteredTlsStream(pub TlsStream<MeteredStream>);

impl AsyncRead for MeteredTlsStream {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl AsyncWrite for MeteredTlsStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if let Poll::Ready(Ok([]) | Err(_)) = Pin::new(&mut self.0).poll_fill_buf(context) {
            self.0.get_ref().0.connection.record_end_of_input();
        }
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
