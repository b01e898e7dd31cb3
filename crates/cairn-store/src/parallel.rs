//! A parallel map whose results are consumed in order.

use std::sync::mpsc;
use std::thread;

/// Runs `map` on up to `thread_count` threads, and passes its results to `consume` in the order of `inputs`, until that
/// fails. Each thread holds at most one result that has not been consumed.
pub fn map_in_parallel<Input: Sync, Output: Send, Error>(
    inputs: &[Input],
    thread_count: usize,
    map: impl Fn(&Input) -> Output + Sync,
    consume: impl FnMut(Output) -> Result<(), Error>,
) -> Result<(), Error> {
    thread::scope(|scope| {
        let spawn_worker = |first_index| {
            let ((sender, receiver), map) = (mpsc::sync_channel(0), &map);
            let mut own_inputs = inputs.iter().skip(first_index).step_by(thread_count);
            scope.spawn(move || own_inputs.try_for_each(|input| sender.send(map(input)).ok()));
            receiver
        };
        let receivers: Vec<_> = (0..thread_count.min(inputs.len())).map(spawn_worker).collect();
        // A worker that has panicked ends the iteration, and the scope then panics.
        receivers.iter().cycle().take(inputs.len()).map_while(|receiver| receiver.recv().ok()).try_for_each(consume)
    })
}
