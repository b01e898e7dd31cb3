//! Child processes that cannot outlive the launcher.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus};

use rustix::process::{
    Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions, getpid, getppid, getrlimit, kill_process,
    set_parent_process_death_signal, setrlimit, waitid,
};

/// Starts processes that the kernel kills, even if they are stopped, when the spawner is dropped or its process dies.
///
/// The parent-death signal fires when the *thread* that forked exits, and runtimes retire their threads, so every
/// fork happens on one thread that the spawner owns.
pub(super) struct Spawner(rayon::ThreadPool);

impl Spawner {
    pub fn new() -> anyhow::Result<Self> {
        Ok(Self(rayon::ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "spawner".into()).build()?))
    }

    pub fn spawn_process(&self, command: &mut Command) -> io::Result<Process> {
        let parent = getpid();
        let set_death_signal = move || {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            // The parent may have died before the signal was set.
            if getppid() == Some(parent) { Ok(()) } else { Err(io::ErrorKind::NotFound.into()) }
        };
        // SAFETY: `set_death_signal` makes two async-signal-safe system calls and does not allocate.
        unsafe { command.pre_exec(set_death_signal) };
        // With a process group per child, Ctrl-C reaches only the launcher, which then stops the children in order.
        self.0.install(|| command.process_group(0).spawn()).map(Process)
    }
}

/// A child that is killed and reaped when dropped.
pub(super) struct Process(Child);

impl Process {
    pub fn get_pid(&self) -> u32 {
        self.0.id()
    }

    /// Reaps the process if it has exited.
    pub fn poll_exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    /// Does nothing after the exit, when the pid may belong to another process.
    pub fn send_signal(&mut self, signal: Signal) -> io::Result<()> {
        if self.poll_exit_status().is_some() {
            return Ok(());
        }
        let pid = Pid::from_child(&self.0);
        kill_process(pid, signal)?;
        if signal == Signal::STOP {
            // Threads finish their system calls first, so files may change until the stop is reported.
            waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)?;
        }
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Neither call can fail for a child of this process.
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Raises the soft limit of open files to the hard limit, and fails if that is below `required_count`.
pub(super) fn raise_open_file_limit(required_count: u64) -> anyhow::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Some(limit) = maximum.filter(|limit| *limit < required_count) {
        anyhow::bail!("the cluster needs {required_count} open files, but the hard limit (ulimit -Hn) is {limit}");
    }
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}
