//! Signed control records: the rules of each kind, and the newest version of each record that this node has.

pub mod spec;
pub mod table;
pub mod unverified;
