//! The memory of received datagrams.
//!
//! QUIC decrypts a datagram in place, and the stream's reader keeps views of it until its chunk has been written. The
//! datagrams of one source therefore follow each other in shared buffers: those cost no allocation per packet, are read
//! sequentially, and are freed together.

use std::collections::HashMap;
use std::net::SocketAddr;

use bytes::BytesMut;
use quinn_proto::ConnectionHandle;

use super::buffer_pool::{BUFFER_BYTES, BUFFER_POOL};

/// By source address: the newest link that has it, and the unused rest of its latest buffer. Only links have buffers, so a
/// stranger's datagram keeps no memory.
#[derive(Default)]
pub struct Inboxes(HashMap<SocketAddr, (ConnectionHandle, BytesMut)>);

impl Inboxes {
    pub fn copy_datagram(&mut self, source: SocketAddr, datagram: &[u8]) -> BytesMut {
        let inbox = self.0.get_mut(&source).filter(|_| datagram.len() <= BUFFER_BYTES);
        let Some((_, buffer)) = inbox else { return datagram.into() };
        if buffer.capacity() < datagram.len() {
            BUFFER_POOL.recycle_buffer(std::mem::replace(buffer, BUFFER_POOL.take_buffer()));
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
