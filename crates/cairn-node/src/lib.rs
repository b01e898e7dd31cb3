//! The Cairn daemon: QUIC links, store and HTTP API around the core.
