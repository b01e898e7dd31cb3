//! Tests of scenario files, run directories and the promise validators, on histories that no node produced.

mod analysis;
mod assessment;
mod beams;
mod claims;
mod figures;
mod fixture;
mod headers;
mod promises;
mod ready_times;
mod residual_routes;
mod run_files;
mod saving_bound;
mod scenario_files;
