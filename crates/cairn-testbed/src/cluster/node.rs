//! One node of a cluster: its process, its logs and its clock.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use cairn_client::Client;
use cairn_model::fleet::NodeId;
use cairn_node::emulation::ClockSetting;
use cairn_node::event_log::{LoggedEvent, read_events};
use parking_lot::Mutex;
use rustix::process::Signal;

use super::host_log::{HostLog, HostRecord, NodeRecord, get_event_log_path};
use super::process::{Process, Spawner};

pub(super) const CLOCK_FILE: &str = "clock.json";
const LOG_FILE: &str = "node.log";
const START_TIMEOUT: Duration = Duration::from_secs(120);
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_PERIOD: Duration = Duration::from_millis(10);
const LOG_EXCERPT_LINE_COUNT: usize = 15;

/// What stays the same across a node's restarts.
pub(super) struct NodeSetup {
    pub id: NodeId,
    pub name: String,
    pub bundle_directory: PathBuf,
    pub data_directory: PathBuf,
    pub url: String,
    pub token: String,
    pub client: Client,
    /// Bound to the API's port with `SO_REUSEADDR`, and not listening: the node can bind the port, and the kernel
    /// assigns it to no other socket.
    pub _api_reservation: tokio::net::TcpSocket,
}

#[derive(Default)]
struct Lifecycle {
    process: Option<Process>,
    is_running: bool,
}

/// A handle of one `cairn node` process, valid across its restarts.
pub struct ClusterNode {
    setup: NodeSetup,
    executable: PathBuf,
    spawner: Arc<Spawner>,
    log: Arc<HostLog>,
    lifecycle: Mutex<Lifecycle>,
}

impl ClusterNode {
    pub(super) fn new(setup: NodeSetup, executable: PathBuf, spawner: Arc<Spawner>, log: Arc<HostLog>) -> Self {
        Self { setup, executable, spawner, log, lifecycle: Mutex::default() }
    }

    pub(super) fn log_record(&self, record: NodeRecord) {
        self.log.append(HostRecord::Node(self.setup.id, record));
    }

    fn set_running(&self, is_running: bool) {
        if std::mem::replace(&mut self.lifecycle.lock().is_running, is_running) != is_running {
            self.log_record(if is_running { NodeRecord::Up } else { NodeRecord::Down });
        }
    }

    pub fn get_id(&self) -> NodeId {
        self.setup.id
    }

    pub fn get_name(&self) -> &str {
        &self.setup.name
    }

    pub fn get_url(&self) -> &str {
        &self.setup.url
    }

    /// Returns the token with the `admin` scope.
    pub fn get_token(&self) -> &str {
        &self.setup.token
    }

    /// Returns a client with the `admin` scope that does not retry.
    pub fn get_client(&self) -> &Client {
        &self.setup.client
    }

    pub fn get_bundle_directory(&self) -> &Path {
        &self.setup.bundle_directory
    }

    pub fn get_data_directory(&self) -> &Path {
        &self.setup.data_directory
    }

    pub fn get_pid(&self) -> Option<u32> {
        self.lifecycle.lock().process.as_ref().map(Process::get_pid)
    }

    /// Returns whether the node is expected to answer: it has become ready, and was not stopped or paused since.
    pub fn is_running(&self) -> bool {
        self.lifecycle.lock().is_running
    }

    pub(super) async fn wait_until_down(&self) {
        while self.is_running() {
            tokio::time::sleep(POLL_PERIOD).await;
        }
    }

    /// Returns the standard output and standard error of all the node's processes.
    pub fn read_log(&self) -> io::Result<String> {
        fs::read_to_string(self.setup.bundle_directory.join(LOG_FILE))
    }

    pub fn read_events(&self) -> Result<Vec<LoggedEvent>> {
        let path = get_event_log_path(&self.log.directory, &self.setup.name);
        read_events(&path).with_context(|| format!("cannot read {}", path.display()))
    }

    /// Starts the process, and returns once its API answers.
    pub async fn start(&self) -> Result<()> {
        self.start_with(|_| {}).await
    }

    /// As [`Self::start`]; `configure_command` may add environment variables or resource limits.
    pub async fn start_with(&self, configure_command: impl FnOnce(&mut Command)) -> Result<()> {
        let NodeSetup { name, bundle_directory, client, .. } = &self.setup;
        ensure!(self.get_pid().is_none(), "node {name:?} already has a process");
        let log = File::options().create(true).append(true).open(bundle_directory.join(LOG_FILE))?;
        let mut command = Command::new(&self.executable);
        command.arg("node").arg(bundle_directory).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        configure_command(&mut command);
        let process = self.spawner.spawn_process(&mut command);
        self.lifecycle.lock().process =
            Some(process.with_context(|| format!("cannot start {} for node {name:?}", self.executable.display()))?);
        let deadline = Instant::now() + START_TIMEOUT;
        while let Err(error) = client.get_status().await {
            self.check_process()?;
            ensure!(Instant::now() < deadline, "node {name:?} is not ready after {START_TIMEOUT:?}: {error}");
            tokio::time::sleep(POLL_PERIOD).await;
        }
        self.set_running(true);
        Ok(())
    }

    /// Fails, once, with the end of the node's log if its process has exited without the launcher's doing.
    pub fn check_process(&self) -> Result<()> {
        let Some(status) = self.poll_exit_status() else { return Ok(()) };
        self.kill();
        let log = self.read_log()?;
        let lines: Vec<_> = log.lines().collect();
        let excerpt = lines[lines.len().saturating_sub(LOG_EXCERPT_LINE_COUNT)..].join("\n  ");
        Err(anyhow!("node {:?} exited unexpectedly ({status}). Its log ends with:\n  {excerpt}", self.setup.name))
    }

    fn poll_exit_status(&self) -> Option<std::process::ExitStatus> {
        self.lifecycle.lock().process.as_mut()?.poll_exit_status()
    }

    /// Sends SIGKILL, and returns once the process is gone.
    pub fn kill(&self) {
        self.set_running(false);
        let process = self.lifecycle.lock().process.take();
        if let Some(process) = process {
            drop(process);
            self.log_record(NodeRecord::Exited);
        }
    }

    /// Sends SIGTERM, and SIGKILL if the process is still there after five seconds.
    pub async fn stop(&self) -> Result<()> {
        self.set_running(false);
        self.send_signal(Signal::TERM)?;
        self.send_signal(Signal::CONT)?;
        let deadline = Instant::now() + STOP_TIMEOUT;
        while self.get_pid().is_some() && self.poll_exit_status().is_none() && Instant::now() < deadline {
            tokio::time::sleep(POLL_PERIOD).await;
        }
        self.kill();
        Ok(())
    }

    /// Sends SIGSTOP, and returns once every thread has stopped.
    pub fn pause(&self) -> Result<()> {
        self.set_running(false);
        self.send_signal(Signal::STOP)
    }

    pub fn resume(&self) -> Result<()> {
        ensure!(self.get_pid().is_some(), "node {:?} has no process to resume", self.setup.name);
        self.send_signal(Signal::CONT)?;
        self.set_running(true);
        Ok(())
    }

    pub(super) fn send_signal(&self, signal: Signal) -> Result<()> {
        Ok(self.lifecycle.lock().process.as_mut().map_or(Ok(()), |process| process.send_signal(signal))?)
    }

    /// Sets the error of the node's clock, which the node notices within 100 ms of real time.
    pub fn set_clock_offset(&self, offset_s: f64) -> Result<()> {
        let setting = ClockSetting::read(&self.setup.bundle_directory.join(CLOCK_FILE))?;
        self.write_clock(ClockSetting { offset_ms: (offset_s * 1e3) as i64, ..setting })
    }

    pub(super) fn write_clock(&self, setting: ClockSetting) -> Result<()> {
        Ok(setting.write(&self.setup.bundle_directory.join(CLOCK_FILE))?)
    }
}
