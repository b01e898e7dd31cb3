//! The operator's commands, on real processes.

mod files;
mod footprints;
mod mistakes;
mod season;
mod tokens;
mod workspace;
