//! Admits the tests of real processes by a budget of cores, because their fleets run against the wall clock.

use std::cell::OnceCell;
use std::sync::{Condvar, Mutex};

static RESERVED_CORE_COUNT: Mutex<usize> = Mutex::new(0);
static CORES_RELEASED: Condvar = Condvar::new();

struct Reservation {
    core_count: usize,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        *RESERVED_CORE_COUNT.lock().unwrap() -= self.core_count;
        CORES_RELEASED.notify_all();
    }
}

/// Blocks until `core_count` cores, or all of the machine's, are unreserved, and reserves them until the test's thread
/// exits. Later calls on that thread do nothing, so a test with several fleets cannot wait for itself.
pub fn reserve_cores(core_count: usize) {
    thread_local!(static RESERVATION: OnceCell<Reservation> = const { OnceCell::new() });
    let wait_for_cores = || {
        let max_reserved_count = std::thread::available_parallelism().unwrap().get().saturating_sub(core_count);
        let reserved_count = RESERVED_CORE_COUNT.lock().unwrap();
        *CORES_RELEASED.wait_while(reserved_count, |count| *count > max_reserved_count).unwrap() += core_count;
        Reservation { core_count }
    };
    RESERVATION.with(|reservation| _ = reservation.get_or_init(wait_for_cores));
}
