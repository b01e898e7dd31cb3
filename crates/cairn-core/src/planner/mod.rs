//! Pure functions that decide what is worth keeping and sending.

mod bits;
pub mod bookings;
pub mod catalog;
pub mod demand;
pub mod fitting;
pub mod flood;
pub mod greedy;
pub mod holdings;
pub mod index;
pub mod joint;
pub mod level;
pub mod need;
pub mod neighbors;
pub mod placement;
pub mod prediction;
pub mod requests;
pub mod retention;
pub mod score;
pub mod selection;
pub mod strategy;
pub mod timing;
pub mod track;
