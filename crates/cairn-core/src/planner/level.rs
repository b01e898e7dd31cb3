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

/// Returns the time-invariant key `log2(importance) + time / half_life`, in steps. Time counts from `origin`, which is
/// [`Fleet::created_at`].
pub fn compute_key(origin: Timestamp, kind: &Kind, importance: f32, time: Timestamp) -> i32 {
    let half_lives = time.saturating_sub(origin) as f64 / 1000.0 / kind.half_life_s;
    ((f64::from(importance.log2()) + half_lives) * STEPS_PER_HALF_LIFE).floor() as i32
}

/// Converts keys to one-byte levels at one moment. Level 255 is a new observation of importance 1.
#[derive(Default)]
pub struct LevelScale {
    top_keys: Vec<i32>,
}

impl LevelScale {
    pub fn new(fleet: &Fleet, now: Timestamp) -> Self {
        Self { top_keys: fleet.model.kinds.iter().map(|kind| compute_key(fleet.created_at, kind, 1.0, now)).collect() }
    }

    pub fn to_level(&self, kind_index: usize, key: i32) -> u8 {
        (i64::from(key) - i64::from(self.top_keys[kind_index]) + 255).clamp(1, 255) as u8
    }

    /// Returns by how many levels a value of one kind is lower on `other`, or `None` if a scale lacks the kind.
    pub fn count_steps_to(&self, other: &Self, kind_index: usize) -> Option<i32> {
        Some(other.top_keys.get(kind_index)?.saturating_sub(*self.top_keys.get(kind_index)?).clamp(-255, 255))
    }
}
