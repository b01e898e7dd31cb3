//! Values on a logarithmic integer scale, on which the order of two observations of a kind never changes.

use std::sync::LazyLock;

use cairn_model::Timestamp;
use cairn_model::fleet::Fleet;
use cairn_model::value::Kind;

/// One step is 2.9%, and the 255 levels span 10.6 half-lives.
const STEPS_PER_HALF_LIFE: f64 = 24.0;

static LEVEL_VALUES: LazyLock<[f32; 256]> = LazyLock::new(|| {
    std::array::from_fn(
        |level| if level == 0 { 0.0 } else { ((level as f64 - 255.0) / STEPS_PER_HALF_LIFE).exp2() as f32 },
    )
});

/// Returns the value of each level as a share of its kind's weight. Level 0 means that nothing is held.
pub fn get_level_values() -> &'static [f32; 256] {
    &LEVEL_VALUES
}

/// Returns the time-invariant key `log2(importance) + time / half_life`, in steps.
pub fn compute_key(fleet: &Fleet, kind: &Kind, importance: f32, time: Timestamp) -> i32 {
    let half_lives = time.saturating_sub(fleet.created_at) as f64 / 1000.0 / kind.half_life_s;
    ((f64::from(importance.log2()) + half_lives) * STEPS_PER_HALF_LIFE).floor() as i32
}

/// Converts keys to one-byte levels at one moment. Level 255 is a new observation of importance 1.
#[derive(Default)]
pub struct LevelScale {
    top_keys: Vec<i32>,
}

impl LevelScale {
    pub fn new(fleet: &Fleet, now: Timestamp) -> Self {
        Self { top_keys: fleet.model.kinds.iter().map(|kind| compute_key(fleet, kind, 1.0, now)).collect() }
    }

    pub fn to_level(&self, kind_index: usize, key: i32) -> u8 {
        (i64::from(key) - i64::from(self.top_keys[kind_index]) + 255).clamp(1, 255) as u8
    }

    pub fn to_key(&self, kind_index: usize, level: u8) -> i32 {
        self.top_keys[kind_index].saturating_sub(255 - i32::from(level))
    }
}
