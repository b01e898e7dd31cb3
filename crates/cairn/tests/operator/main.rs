//! The operator's commands, on real processes.

mod files;
mod mistakes;
mod season;
mod tokens;
mod workspace;
