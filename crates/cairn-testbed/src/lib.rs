//! Scenarios, simulator, link emulator, cluster launcher and promise checker for Cairn.
pub mod emulator;
