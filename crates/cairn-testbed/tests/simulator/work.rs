//! Ceilings for the work per transfer. Counts stand for CPU time, which varies by a factor of two on a shared machine.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

use cairn_testbed::generate::{GenerateOptions, generate_scenario};
use cairn_testbed::simulator::{NodeSummary, SimulationOptions, simulate_scenario};

/// A count may exceed its measured value by this factor.
const MAX_GROWTH: f64 = 1.2;

thread_local! {
    static ALLOCATION_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Counts by thread, because other tests run in the same process.
struct CountingAllocator;

// SAFETY: each method passes its arguments to `System` unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATION_COUNT.set(ALLOCATION_COUNT.get() + 1);
        // SAFETY: the caller's contract is that of `System`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size_bytes: usize) -> *mut u8 {
        ALLOCATION_COUNT.set(ALLOCATION_COUNT.get() + 1);
        // SAFETY: as in `alloc`.
        unsafe { System.realloc(pointer, layout, size_bytes) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: as in `alloc`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

/// As in the mission's fleet, most transfers are between twelve stations.
#[test]
fn events_and_allocations_per_transfer_stay_below_their_ceilings() {
    let scenario = generate_scenario(&GenerateOptions { robots: 60, hours: 2.0, ..Default::default() }).unwrap();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let (simulation, allocation_count) =
        pool.install(|| (simulate_scenario(&scenario, &SimulationOptions::default()).unwrap(), ALLOCATION_COUNT.get()));
    let sum_nodes = |get_count: fn(&NodeSummary) -> u64| simulation.nodes.iter().map(get_count).sum::<u64>();
    let transfer_count = sum_nodes(|node| node.traffic.iter().map(|traffic| traffic.transfer_count).sum());
    assert!(simulation.report.is_valid() && transfer_count > 100_000, "transfer_count {transfer_count}");
    let counts = [("events", sum_nodes(|node| node.event_count), 3.85), ("allocations", allocation_count, 23.1)];
    let per_transfer = counts.map(|(name, count, measured)| (name, count as f64 / transfer_count as f64, measured));
    println!("{per_transfer:.2?}");
    assert!(
        per_transfer.iter().all(|(_, actual, measured)| *actual <= MAX_GROWTH * measured),
        "a count per transfer has grown by over a fifth; (name, actual, measured): {per_transfer:.2?}"
    );
}
