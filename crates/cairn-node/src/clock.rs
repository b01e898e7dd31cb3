//! A node's wall clock: the machine's, or an emulated one.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use cairn_model::Timestamp;
use tokio::sync::watch;

use crate::emulation::{ClockSetting, EmulationConfig, get_real_time_us};

const RELOAD_INTERVAL: Duration = Duration::from_millis(100);
const MACHINE_CLOCK: ClockSetting = ClockSetting { scenario_start: 0, real_start_us: Some(0), offset_ms: 0 };

pub struct Clock {
    speed: f64,
    setting: watch::Sender<ClockSetting>,
    file: Option<PathBuf>,
}

impl Clock {
    pub fn new(emulation: Option<&EmulationConfig>) -> anyhow::Result<Self> {
        let Some(EmulationConfig { speed, clock_file, .. }) = emulation else {
            return Ok(Self { speed: 1.0, setting: watch::Sender::new(MACHINE_CLOCK), file: None });
        };
        let setting = ClockSetting::read(clock_file)
            .with_context(|| format!("cannot read emulation.clock_file {}", clock_file.display()))?;
        Ok(Self { speed: *speed, setting: watch::Sender::new(setting), file: Some(clock_file.clone()) })
    }

    pub fn now(&self) -> Timestamp {
        let setting = *self.setting.borrow();
        let elapsed_ms = setting.get_elapsed_s(get_real_time_us(), self.speed) * 1e3;
        setting.scenario_start + elapsed_ms as i64 + setting.offset_ms
    }

    /// Node milliseconds per real millisecond.
    pub fn speed(&self) -> f64 {
        self.speed
    }

    pub fn to_real_duration(&self, node_ms: i64) -> Duration {
        Duration::from_millis(node_ms.max(0) as u64).div_f64(self.speed)
    }

    /// Returns a receiver that is notified when an emulated clock starts or steps.
    pub fn subscribe(&self) -> watch::Receiver<ClockSetting> {
        self.setting.subscribe()
    }

    /// Keeps an emulated clock in step with its file. Returns at once for the machine's clock.
    pub async fn follow_file(&self) {
        let Some(file) = &self.file else { return };
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            if let Ok(setting) = ClockSetting::read(file) {
                self.setting.send_if_modified(|current| std::mem::replace(current, setting) != setting);
            }
        }
    }
}
