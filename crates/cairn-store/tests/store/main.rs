//! The store through its public interface, on a real file system.

mod area_scans;
mod crashes;
mod damage;
mod header_table;
mod queries;
mod quota;
mod recovery;
mod retirement;
mod support;
mod writes;
