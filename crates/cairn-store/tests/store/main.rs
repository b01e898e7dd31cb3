//! The store through its public interface, on a real file system.

mod absent_files;
mod area_scans;
mod background_rebuild;
mod crashes;
mod damage;
mod early_eviction;
mod header_table;
mod index_views;
mod ownership;
mod power_losses;
mod queries;
mod quota;
mod read_errors;
mod recovery;
mod retirement;
mod support;
mod unreadable_headers;
mod writes;
