//! The Cairn daemon: QUIC links, store and HTTP API around the core.

pub mod config;
pub mod emulation;
pub mod event_log;
pub mod fleet;
