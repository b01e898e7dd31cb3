//! The value of an observation over time.

use crate::Timestamp;
use crate::grid::Resolution;
use crate::item::Item;

pub const MAX_KIND_COUNT: usize = 64;

/// An index into [`ValueModel::kinds`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KindId(pub u8);

#[derive(Clone, Debug, PartialEq)]
pub struct Kind {
    pub name: String,
    pub weight: f64,
    pub half_life_s: f64,
}

impl Kind {
    /// Returns the value per covered cell of an observation. A negative `age_s` counts as zero.
    pub fn compute_value(&self, importance: f64, age_s: f64) -> f64 {
        self.weight * importance * (-age_s.max(0.0) / self.half_life_s).exp2()
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct ValueModel {
    /// Fixed for the life of a fleet.
    pub resolution: Resolution,
    /// At most [`MAX_KIND_COUNT`]. Later manifests only append, so that a [`KindId`] is stable.
    pub kinds: Vec<Kind>,
}

impl ValueModel {
    pub fn find_kind(&self, name: &str) -> Option<KindId> {
        self.kinds.iter().position(|kind| kind.name == name).map(|index| KindId(index as u8))
    }

    pub fn get_kind(&self, kind: Option<KindId>) -> Option<&Kind> {
        self.kinds.get(usize::from(kind?.0))
    }

    /// Returns the value per covered cell of `item` at `now`; zero for an unknown kind.
    pub fn compute_value(&self, item: &Item, now: Timestamp) -> f64 {
        let age_s = now.saturating_sub(item.effective_at) as f64 / 1000.0;
        self.get_kind(item.kind).map_or(0.0, |kind| kind.compute_value(f64::from(item.importance), age_s))
    }
}
