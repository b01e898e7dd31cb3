//! A bounded queue in front of the log's file or pipe, so that a reader which stalls blocks no thread of the node.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

const MAX_QUEUED_BYTES: usize = 1 << 20;

#[derive(Default)]
struct State {
    lines: VecDeque<Vec<u8>>,
    /// Includes the line that is being written.
    queued_bytes: usize,
    /// The lines that found the queue full, and that no line has reported.
    dropped_count: u64,
}

/// Each write to it is one line, which is queued or dropped whole.
#[derive(Default)]
pub struct LogQueue {
    state: Mutex<State>,
    changed: Condvar,
}

impl LogQueue {
    /// Starts the thread that writes the lines to `output`.
    pub fn start_writer(output: impl Write + Send + 'static) -> io::Result<Arc<Self>> {
        let queue = Arc::new(Self::default());
        let drained_queue = queue.clone();
        thread::Builder::new().name("cairn-log".into()).spawn(move || drained_queue.write_lines(output))?;
        Ok(queue)
    }

    fn write_lines(&self, mut output: impl Write) -> ! {
        loop {
            let mut state = self.state.lock();
            self.changed.wait_while(&mut state, |state| state.lines.is_empty());
            let line = state.lines.pop_front().unwrap_or_default();
            let dropped_count = if state.lines.is_empty() { std::mem::take(&mut state.dropped_count) } else { 0 };
            drop(state);
            // A closed pipe or a full disk loses the line, and nothing else.
            let _ = output.write_all(&line);
            if dropped_count > 0 {
                tracing::error!(dropped_count, "dropped log lines, because standard error was not being read");
            }
            self.state.lock().queued_bytes -= line.len();
            self.changed.notify_all();
        }
    }

    pub fn push_line(&self, line: &[u8]) {
        let mut state = self.state.lock();
        if state.queued_bytes >= MAX_QUEUED_BYTES {
            state.dropped_count += 1;
        } else {
            state.queued_bytes += line.len();
            state.lines.push_back(line.to_vec());
            self.changed.notify_all();
        }
    }

    /// Returns whether every line has been written within `timeout`.
    pub fn wait_until_written(&self, timeout: Duration) -> bool {
        let mut state = self.state.lock();
        self.changed.wait_while_for(&mut state, |state| state.queued_bytes > 0, timeout);
        state.queued_bytes == 0
    }
}

impl Write for &LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push_line(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn unread_pipe_costs_the_newest_lines_and_blocks_nothing() {
        const LINE_BYTES: usize = 1024;
        let (mut reader, writer) = io::pipe().unwrap();
        let queue = LogQueue::start_writer(writer).unwrap();
        let line_count = 4 * MAX_QUEUED_BYTES / LINE_BYTES;
        (0..line_count).for_each(|index| queue.push_line(&[index as u8; LINE_BYTES]));
        assert!(!queue.wait_until_written(Duration::from_millis(10)));
        let dropped_count = queue.state.lock().dropped_count as usize;
        assert!(dropped_count >= line_count / 4, "dropped_count {dropped_count}");

        let mut written = vec![0; (line_count - dropped_count) * LINE_BYTES];
        reader.read_exact(&mut written).unwrap();
        let mut first_lines = written[..MAX_QUEUED_BYTES].chunks(LINE_BYTES).enumerate();
        assert!(first_lines.all(|(index, line)| line == [index as u8; LINE_BYTES]));
        assert!(queue.wait_until_written(Duration::from_secs(60)));
    }
}
