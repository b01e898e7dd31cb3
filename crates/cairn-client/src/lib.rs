//! Typed client of the Cairn HTTP API.
