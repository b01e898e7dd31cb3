//! Fleet membership: the format of what the operator signs, and how a node reads it.
//!
//! `cairn-operator` signs the manifest and the contact plan as pages, each one operator record, and writes a [`Bundle`]
//! per node. On the node, an [`Assembler`] turns the pages of the bundle and those that arrive over links into the
//! core's `Fleet` and `ContactPlan`, and keeps the [`Keyring`] current.

mod assembler;
pub mod bundle;
pub mod certificates;
pub mod delegation;
pub mod files;
mod held;
mod keyring;
pub mod manifest;
pub mod pages;
mod received;
pub mod root;
pub mod slices;

pub use assembler::{Assembler, Changes, SUPERSEDED_FILE};
pub use bundle::{Bundle, CONFIG_FILE, Credentials, initialize_data_directory};
pub use certificates::get_server_name;
pub use held::{HeldPages, abbreviate_list};
pub use keyring::{Keyring, authenticate_member};
pub use manifest::FleetSettings;
pub use received::ReceivedManifest;
