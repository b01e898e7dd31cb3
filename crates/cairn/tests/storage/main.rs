//! Data directories and resource limits, through `cairn` processes.

mod clients;
mod downloads;
mod export;
mod full_disk;
mod import;
mod released;
mod repair;
mod support;
mod upgrade;
