//! Lets a caller lend its threads to a pure function.

pub trait Executor {
    fn count_threads(&self) -> usize;

    /// Returns the output of `operation` for each of `tasks`, in order. No task may wait for another.
    fn map_tasks<I: Send, O: Send>(&self, tasks: Vec<I>, operation: impl Fn(I) -> O + Send + Sync) -> Vec<O>;

    /// Returns into how many tasks to divide `count` units of work, so that each has at least `min_task_size` of them.
    fn count_tasks(&self, count: usize, min_task_size: usize) -> usize {
        (count / min_task_size).clamp(1, self.count_threads())
    }
}

/// Runs the tasks in turn on the calling thread. The field is the number of threads for which work is divided.
pub struct SerialExecutor(pub usize);

impl SerialExecutor {
    pub const UNDIVIDED: Self = Self(1);
}

impl Executor for SerialExecutor {
    fn count_threads(&self) -> usize {
        self.0
    }

    fn map_tasks<I: Send, O: Send>(&self, tasks: Vec<I>, operation: impl Fn(I) -> O + Send + Sync) -> Vec<O> {
        tasks.into_iter().map(operation).collect()
    }
}
