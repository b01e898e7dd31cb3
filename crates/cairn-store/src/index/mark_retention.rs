//! Which deleted corrections keep their rows, and so still mark their predecessors.
//!
//! Any one of them can turn out to be the only one that is not retracted, so all stay until they exceed a limit. Without
//! one, a robot that puts corrections in a loop would fill every disk. The others leave only a range of capture times.

use std::cmp::Reverse;

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;
use rustc_hash::FxHashSet;

/// Of one source's marks on one observation, this many of the earliest and of the latest always stay. One period that is
/// retracted later, or dated in the future, then voids them all only if it voids the others too.
const RETAINED_COUNT_PER_END: usize = 8;
/// This many further corrections stay, over all observations. Their rows take about 250 KB.
const MAX_FURTHER_COUNT: usize = 2048;

/// A deleted correction of a held observation. Marks sort by `predecessor` and `source`, and then by time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    pub predecessor: u64,
    pub source: NodeId,
    pub captured_at: Timestamp,
    pub arrival: i64,
    pub is_retracted: bool,
}

/// Returns the arrival numbers of the corrections that stay. Beyond the limit, retracted ones go first, and then those
/// with the least time between their neighbours, which a retracted period is least likely to tell apart from them.
pub fn select_retained_arrivals(marks: &mut [Mark]) -> FxHashSet<i64> {
    marks.sort_unstable();
    let (mut retained, mut further) = (FxHashSet::default(), Vec::new());
    for run in marks.chunk_by(|left, right| (left.predecessor, left.source) == (right.predecessor, right.source)) {
        for (index, mark) in run.iter().enumerate() {
            if index < RETAINED_COUNT_PER_END || index + RETAINED_COUNT_PER_END >= run.len() {
                retained.insert(mark.arrival);
            } else {
                let span_ms = run[index + 1].captured_at.abs_diff(run[index - 1].captured_at);
                further.push((mark.is_retracted, Reverse(span_ms), mark.arrival));
            }
        }
    }
    further.sort_unstable();
    let max_count = retained.len() + MAX_FURTHER_COUNT;
    for (.., arrival) in further {
        if retained.len() < max_count {
            retained.insert(arrival);
        }
    }
    retained
}
