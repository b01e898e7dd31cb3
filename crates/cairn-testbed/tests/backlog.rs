//! An outage of every station, and the recovery. It has its own binary, because it replaces the allocator.

use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use cairn_testbed::simulator::{SimulationOptions, simulate_scenario};
use clap::Parser;
use peak_alloc::PeakAlloc;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

/// The peak of the heap, as measured. The test allows a fifth more.
const MEASURED_BYTES_PER_OBSERVATION: usize = 1266;

#[test]
fn backlog_of_a_long_outage_is_saved_within_the_promises_and_the_memory_limit() {
    let arguments = "generate --seed 7 --robots 4 --stations 4 --hours 42 --station-outage-hours 36 --satellite-gb 0.4 \
        --feeder-down-mbps 10 --feeder-up-mbps 0.25 --backbone-mbps 5";
    let scenario = generate_scenario(&GenerateOptions::parse_from(arguments.split_whitespace())).unwrap();
    // Each thread adds to the peak, so their number is fixed.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    ALLOCATOR.reset_peak_usage();
    let report = pool.install(|| simulate_scenario(&scenario, &SimulationOptions::default())).unwrap().report;
    let bytes_per_observation = ALLOCATOR.peak_usage() / scenario.observations.len();

    assert!(report.is_valid(), "broken promises {:?}", report.verdicts.list_broken());
    let saved_share = report.get_figure("saved_share").unwrap();
    assert!(saved_share > 0.8, "saved_share is {saved_share}");
    assert!(
        bytes_per_observation <= MEASURED_BYTES_PER_OBSERVATION * 6 / 5,
        "bytes_per_observation has grown from {MEASURED_BYTES_PER_OBSERVATION} to {bytes_per_observation}"
    );
}
