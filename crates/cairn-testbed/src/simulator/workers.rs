//! A parallel loop for work that lasts under a millisecond and repeats on the same data.
//!
//! Rayon's own loops put a waiting thread to sleep, and move each task to any core, away from its cached data.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Barrier};

use parking_lot::Mutex;

const CLAIMED: usize = usize::MAX;

/// Calls `run_task(task, thread_index)` on the current Rayon pool for each of `tasks`, which are longest first and
/// come with the index of their preferred thread. A thread that has finished its own takes the others' shortest.
pub fn run_with_affinity<T: Send>(tasks: Vec<(usize, &mut T)>, run_task: impl Fn(&mut T, usize) + Sync) {
    let get_thread_index = || rayon::current_thread_index().unwrap_or(0);
    let thread_count = rayon::current_num_threads().min(tasks.len());
    if thread_count <= 1 {
        return tasks.into_iter().for_each(|(_, task)| run_task(task, get_thread_index()));
    }
    let (owners, tasks): (Vec<_>, Vec<_>) =
        tasks.into_iter().map(|(owner, task)| (AtomicUsize::new(owner), Mutex::new(task))).unzip();
    let run_tasks = || {
        let thread_index = get_thread_index();
        let is_own = |index: &usize| owners[*index].load(Ordering::Relaxed) == thread_index;
        for index in (0..tasks.len()).filter(is_own).chain((0..tasks.len()).rev()) {
            let owner = &owners[index];
            if owner.load(Ordering::Relaxed) != CLAIMED && owner.swap(CLAIMED, Ordering::Relaxed) != CLAIMED {
                run_task(&mut tasks[index].lock(), thread_index);
            }
        }
    };
    // Each job holds a reference until it returns or panics.
    let job = Arc::new(run_tasks);
    rayon::in_place_scope(|scope| {
        for job in std::iter::repeat_n(job.clone(), thread_count - 1) {
            scope.spawn(move |_| job());
        }
        job();
        poll_while(|| Arc::strong_count(&job) > 1);
    });
}

/// Runs `operation` in the current Rayon pool, whose other threads poll for work meanwhile. Waking a thread for each
/// step of a simulation costs more than the thread gains.
pub fn run_with_polling_workers<T: Send>(operation: impl FnOnce() -> T + Send) -> T {
    rayon::scope(|scope| {
        let (own_index, running) = (rayon::current_thread_index(), Arc::new(()));
        let observer = Arc::downgrade(&running);
        // A worker that stole work first could start polling inside it, and would then never finish that work.
        let barrier = Arc::new(Barrier::new(rayon::current_num_threads()));
        let worker_barrier = barrier.clone();
        scope.spawn_broadcast(move |_, context| {
            if Some(context.index()) != own_index {
                worker_barrier.wait();
                poll_while(|| observer.strong_count() > 0);
            }
        });
        barrier.wait();
        operation()
    })
}

fn poll_while(condition: impl Fn() -> bool) {
    while condition() {
        if rayon::yield_now() != Some(rayon::Yield::Executed) {
            std::thread::yield_now();
        }
    }
}
