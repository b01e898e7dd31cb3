//! The value of an observation over time, and what it adds to the observations that a receiver already has.

use num_traits::Float;

use crate::Timestamp;
use crate::clock::is_in_future;
use crate::grid::Resolution;
use crate::item::Item;

pub const MAX_KIND_COUNT: usize = 64;
/// The only kind that is not distinct by default.
const DEFAULT_REDUNDANT_KIND: &str = "terrain_scan";
const DEFAULT_MAX_AGE_HALF_LIVES: f64 = 4.0;
/// The share of its value that an observation of a distinct kind keeps in a cell that has a more valuable one. With the
/// default weights, a second thaw hole in a cell then ranks like a terrain scan of one new cell.
const DISTINCT_MIN_SHARE: f64 = 0.125;

/// An index into [`ValueModel::kinds`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KindId(pub u8);

/// A set of kinds: bit `i` stands for [`KindId`] `i`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KindSet(pub u64);

impl KindSet {
    /// Includes the kinds that later manifests add.
    pub const ALL: Self = Self(u64::MAX);

    pub fn contains_index(self, kind_index: usize) -> bool {
        self.0.unbounded_shr(kind_index as u32) & 1 == 1
    }

    /// Returns false for an unknown kind.
    pub fn contains(self, kind: Option<KindId>) -> bool {
        kind.is_some_and(|kind| self.contains_index(kind.0.into()))
    }
}

impl FromIterator<KindId> for KindSet {
    fn from_iter<I: IntoIterator<Item = KindId>>(kinds: I) -> Self {
        Self(kinds.into_iter().fold(0, |bits, kind| bits | 1 << kind.0))
    }
}

/// What an observation adds in one cell. Query ranking and the planner both use it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct GainRule {
    /// The share of its value that an observation adds whatever else covers the cell; 0 unless its kind is distinct.
    pub min_share: f64,
}

impl GainRule {
    pub const DISTINCT: Self = Self { min_share: DISTINCT_MIN_SHARE };
    /// Only the most valuable observation of a cell counts.
    pub const REDUNDANT: Self = Self { min_share: 0.0 };

    /// `value` is the observation's value per cell, and `held_value` the largest of its kind that already covers the
    /// cell, or 0. The result never grows with `held_value`, which lazy greedy selection relies on.
    #[inline]
    pub fn compute_gain<T: Float>(self, value: T, held_value: T) -> T {
        let min_share = T::from(self.min_share).expect("a share fits every float type");
        (value - held_value).max(min_share * value)
    }
}

/// Sums of values over an area stay finite, also in single precision.
pub const MAX_WEIGHT: f64 = 1e12;
/// About 32,000 years, which stands for "never ages". Unlike infinity, it fits JSON and a count of milliseconds.
const MAX_HALF_LIFE_S: f64 = 1e12;

#[derive(Clone, Debug, PartialEq)]
pub struct Kind {
    pub name: String,
    pub weight: f64,
    pub half_life_s: f64,
    /// An observation of a distinct kind is never hidden by another: two thaw holes in one cell are two holes. For
    /// other kinds, only the most valuable observation of each cell counts.
    pub is_distinct: bool,
    /// Headers older than this are not sent speculatively. A declared or occupied area still gets them.
    pub max_age_s: f64,
    /// An answer counts as complete without observations that are older than this. `None` is unlimited.
    pub max_history_s: Option<f64>,
}

impl Kind {
    /// Returns a kind with the defaults: distinct unless `name` is `terrain_scan`, and `max_age_s` of four half-lives.
    /// It limits the numbers, which a manifest of an earlier release may have as infinity.
    pub fn new(name: impl Into<String>, weight: f64, half_life_s: f64) -> Self {
        let name = name.into();
        let is_distinct = name != DEFAULT_REDUNDANT_KIND;
        let (weight, half_life_s) = (weight.min(MAX_WEIGHT), half_life_s.min(MAX_HALF_LIFE_S));
        let max_age_s = DEFAULT_MAX_AGE_HALF_LIVES * half_life_s;
        Self { name, weight, half_life_s, is_distinct, max_age_s, max_history_s: None }
    }

    /// Replaces the defaults with the values that a file or the manifest gives.
    #[must_use]
    pub fn with_overrides(self, is_distinct: Option<bool>, max_age_s: Option<f64>) -> Self {
        Self {
            is_distinct: is_distinct.unwrap_or(self.is_distinct),
            max_age_s: max_age_s.unwrap_or(self.max_age_s).min(DEFAULT_MAX_AGE_HALF_LIVES * MAX_HALF_LIFE_S),
            ..self
        }
    }

    /// A value that is not positive, or as long as the longest half-life, is unlimited.
    #[must_use]
    pub fn with_max_history(self, max_history_s: Option<f64>) -> Self {
        Self { max_history_s: max_history_s.filter(|value| *value > 0.0 && *value < MAX_HALF_LIFE_S), ..self }
    }

    pub fn get_max_history_ms(&self) -> Option<i64> {
        self.max_history_s.map(|max_history_s| (max_history_s * 1000.0).ceil() as i64)
    }

    /// Returns the earliest capture time that a query with `query_since` needs at `now`. `None` is unlimited.
    /// `max_history_s` applies only without `query_since`, which may ask for more.
    pub fn find_needed_since(&self, query_since: Option<Timestamp>, now: Timestamp) -> Option<Timestamp> {
        query_since.or(self.get_max_history_ms().map(|max_history_ms| now.saturating_sub(max_history_ms)))
    }

    pub fn get_gain_rule(&self) -> GainRule {
        if self.is_distinct { GainRule::DISTINCT } else { GainRule::REDUNDANT }
    }

    /// Returns the value per covered cell of an observation. A negative `age_s` counts as zero.
    pub fn compute_value(&self, importance: f64, age_s: f64) -> f64 {
        self.weight * importance * (-age_s.max(0.0) / self.half_life_s).exp2()
    }

    /// Returns the logarithm of an observation's value, up to a term that all of this kind share. It orders them without
    /// a clock, and also where their values are equal through an underflow, an age of zero or a weight of zero.
    pub fn compute_precedence(&self, importance: f64, captured_at: Timestamp) -> f64 {
        importance.log2() + self.compute_time_precedence(captured_at)
    }

    /// Returns the precedence at an importance of 1.
    #[inline]
    pub fn compute_time_precedence(&self, captured_at: Timestamp) -> f64 {
        captured_at as f64 / 1000.0 / self.half_life_s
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

    pub fn get_distinct_kinds(&self) -> KindSet {
        (0..self.kinds.len() as u8).map(KindId).filter(|kind| self.is_distinct(Some(*kind))).collect()
    }

    /// Returns false for an unknown kind.
    pub fn is_distinct(&self, kind: Option<KindId>) -> bool {
        self.get_kind(kind).is_some_and(|kind| kind.is_distinct)
    }

    /// Returns the rule for `item`; `None` for an unknown kind. A correction is distinct whatever its kind, because the
    /// observation that it corrects would otherwise make it redundant.
    pub fn get_gain_rule(&self, item: &Item) -> Option<GainRule> {
        let kind = self.get_kind(item.kind)?;
        Some(if item.is_correction { GainRule::DISTINCT } else { kind.get_gain_rule() })
    }

    /// Returns the value per covered cell of `item` at `now`; zero for an unknown kind.
    ///
    /// An item that is dated an hour in the future counts as an hour old, and so on up to one half-life.
    pub fn compute_value(&self, item: &Item, now: Timestamp) -> f64 {
        let Some(kind) = self.get_kind(item.kind) else { return 0.0 };
        let age_s = now.saturating_sub(item.captured_at) as f64 / 1000.0;
        let age_s = if is_in_future(item.captured_at, now) { kind.half_life_s.min(-age_s) } else { age_s };
        kind.compute_value(f64::from(item.importance), age_s)
    }
}
