//! Fleet membership: what the operator signs, and how a node reads it.
//!
//! An [`Operator`] signs the manifest and the contact plan as pages, each one operator record, and writes a [`Bundle`]
//! per node. On the node, an [`Assembler`] turns the pages of the bundle and those that arrive over links into the
//! core's `Fleet` and `ContactPlan`, and keeps the [`Keyring`] current.

mod assembler;
mod bundle;
mod certificates;
pub(crate) mod files;
mod keyring;
mod manifest;
mod operator;
mod pages;
mod slices;
#[cfg(test)]
mod tests;

pub use assembler::{Assembler, Changes};
pub use bundle::{Bundle, CONFIG_FILE, Credentials, initialize_data_directory};
pub use certificates::get_server_name;
pub use keyring::Keyring;
pub use manifest::FleetSettings;
pub use operator::{Enrolment, Operator};
pub use pages::split_by_size;
