//! The operator's commands, on real processes.

mod mistakes;
mod season;
mod workspace;
