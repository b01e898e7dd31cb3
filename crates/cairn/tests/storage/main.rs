//! Data directories and resource limits, through `cairn` processes.

mod released;
mod repair;
mod support;
