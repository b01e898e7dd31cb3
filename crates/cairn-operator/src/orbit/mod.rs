//! Orbits, and the windows in which ground sites see them.

mod elements;
mod links;
mod omm;
#[cfg(test)]
mod tests;
mod visibility;

pub use elements::{MAX_SATELLITE_COUNT, Orbit, build_walker_star, count_walker_planes, read_orbits};
pub use links::{Duplex, LinkOptions, MAX_HOURS, predict_windows};

pub use crate::choice::MAX_DURATION_S;
