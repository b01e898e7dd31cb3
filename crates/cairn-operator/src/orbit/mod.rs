//! Contact prediction: orbits, the windows in which ground sites see them, and the allocation of antennas to windows.

mod elements;
mod omm;
mod revision;
mod schedule;
#[cfg(test)]
mod tests;
mod visibility;

pub use elements::{MAX_SATELLITE_COUNT, Orbit, build_walker_star, read_orbits};
pub use revision::Continuity;
pub use schedule::{Duplex, LinkOptions, MAX_DURATION_S, MAX_HOURS, Site, predict_contacts, revise_contacts};
