//! The HTTP API, the client and the request subcommands, against a node with a real store and real sockets.

mod access;
mod bad_input;
mod budget;
mod clocks;
mod commands;
mod consistency;
mod exactness;
mod fixture;
mod footprints;
mod observations;
mod queries;
mod retries;
mod stac;
mod status;
mod watches;
