//! The memory of received datagrams.
//!
//! QUIC decrypts a datagram in place, and the stream's reader keeps views of it until its chunk has been written. The
//! datagrams of one source therefore follow each other in shared buffers: those cost one allocation per dozen packets, are read
//! sequentially, and are freed together.

use std::collections::HashMap;
use std::net::SocketAddr;

use bytes::BytesMut;
use quinn_proto::ConnectionHandle;

const BUFFER_BYTES: usize = 16 << 10;

/// By source address: the newest link that has it, and the unused rest of its latest buffer. Only links have buffers, so a
/// stranger's datagram keeps no memory.
#[derive(Default)]
pub struct Inboxes(HashMap<SocketAddr, (ConnectionHandle, BytesMut)>);

impl Inboxes {
    pub fn copy_datagram(&mut self, source: SocketAddr, datagram: &[u8]) -> BytesMut {
        let Some((_, buffer)) = self.0.get_mut(&source) else { return datagram.into() };
        if buffer.capacity() < datagram.len() {
            *buffer = BytesMut::with_capacity(BUFFER_BYTES.max(datagram.len()));
        }
        buffer.extend_from_slice(datagram);
        buffer.split()
    }

    pub fn add_source(&mut self, source: SocketAddr, handle: ConnectionHandle) {
        self.0.insert(source, (handle, BytesMut::new()));
    }

    pub fn remove_source(&mut self, source: SocketAddr, handle: ConnectionHandle) {
        if self.0.get(&source).is_some_and(|(owner, _)| *owner == handle) {
            self.0.remove(&source);
        }
    }
}
