//! A parallel loop for work that lasts under a millisecond and repeats on the same data.
//!
//! Rayon's own loops wake every thread at once, and move each task to any core, away from its cached data. Here a
//! thread wakes one more only while tasks are unclaimed, and idle threads sleep. See journal/simulator-scheduling.md.

use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use rayon::Scope;

/// Replaces the preferred thread index of a task that a thread has taken.
const CLAIMED: usize = usize::MAX;

/// Calls `run_task(task, thread_index)` on the current Rayon pool for each of `tasks`, which are longest first and
/// come with the index of their preferred thread. The calling thread takes the first, which then waits for no wake-up. A
/// thread that has finished its own takes the longest of the others.
pub fn run_with_affinity<T: Send>(tasks: Vec<(usize, &mut T)>, run_task: impl Fn(&mut T, usize) + Sync) {
    let thread_count = rayon::current_num_threads().min(tasks.len());
    if thread_count <= 1 {
        return tasks.into_iter().for_each(|(_, task)| run_task(task, get_thread_index()));
    }
    let (owners, tasks) = tasks.into_iter().map(|(owner, task)| (AtomicUsize::new(owner), Mutex::new(task))).unzip();
    let batch = Batch { owners, tasks, run_task };
    batch.owners[0].store(get_thread_index(), Ordering::Relaxed);
    rayon::in_place_scope(|scope| batch.run_tasks(scope, thread_count - 1));
}

fn get_thread_index() -> usize {
    rayon::current_thread_index().unwrap_or(0)
}

struct Batch<'t, T, F> {
    /// By task index: the preferred thread's index, or [`CLAIMED`].
    owners: Vec<AtomicUsize>,
    tasks: Vec<Mutex<&'t mut T>>,
    run_task: F,
}

impl<T: Send, F: Fn(&mut T, usize) + Sync> Batch<'_, T, F> {
    /// Runs tasks until all are claimed, and offers the rest to a chain of at most `helper_count` other threads.
    fn run_tasks<'s>(&'s self, scope: &Scope<'s>, mut helper_count: usize) {
        let thread_index = get_thread_index();
        let get_owner = |index: usize| self.owners[index].load(Ordering::Relaxed);
        let indexes = 0..self.tasks.len();
        let own_indexes = indexes.clone().filter(|index| get_owner(*index) == thread_index);
        for index in own_indexes.chain(indexes.clone()) {
            if get_owner(index) == CLAIMED || self.owners[index].swap(CLAIMED, Ordering::Relaxed) == CLAIMED {
                continue;
            }
            if helper_count > 0 && indexes.clone().any(|index| get_owner(index) != CLAIMED) {
                let remaining_count = std::mem::take(&mut helper_count) - 1;
                scope.spawn(move |scope| self.run_tasks(scope, remaining_count));
            }
            (self.run_task)(&mut self.tasks[index].lock(), thread_index);
        }
    }
}
