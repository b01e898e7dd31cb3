//! The states of other stations that list headers which this station has yet to get.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use cairn_model::Timestamp;
use cairn_model::alias::AliasSet;
use cairn_model::fleet::NodeId;

use crate::durability::archive::{CountedStates, HeaderLoss, StateScope};
use crate::station::horizons::{HorizonLimits, StateFacts};
use crate::timer::has_elapsed;

/// Bounds the states of one station that wait for headers.
const MAX_WAITING_STATE_COUNT: usize = 8;

/// A state of another station, less what this one has been found to have.
pub struct WaitingState {
    pub facts: Arc<StateFacts>,
    pub scope: StateScope,
    pub recent: AliasSet,
    pub old: AliasSet,
    /// Whether the author has retired streams that this station may lack. They count as old.
    pub has_unlisted_streams: bool,
}

#[derive(Default)]
struct Queue {
    /// Oldest first.
    states: VecDeque<WaitingState>,
    /// When the oldest state last came closer to being counted.
    progressed_at: Timestamp,
}

#[derive(Default)]
pub struct WaitingStates(BTreeMap<NodeId, Queue>);

impl WaitingStates {
    pub fn is_empty(&self) -> bool {
        self.0.values().all(|queue| queue.states.is_empty())
    }

    pub fn add_state(&mut self, station: NodeId, state: WaitingState, now: Timestamp) {
        let Queue { states, progressed_at } = self.0.entry(station).or_default();
        if states.is_empty() {
            *progressed_at = now;
        }
        states.push_back(state);
        if states.len() > MAX_WAITING_STATE_COUNT {
            // Even spacing lets the horizon advance however long headers take, and past a state that can never count.
            let get_time = |index: usize| states[index].facts.horizon.state_at;
            let densest = (1..states.len() - 1).min_by_key(|index| get_time(index + 1) - get_time(index - 1));
            states.remove(densest.expect("MAX_WAITING_STATE_COUNT is at least 2"));
        }
    }

    /// Notes the retired streams whose headers this station got while they were live. A full one never gets their payloads.
    pub fn excuse_retired(&mut self, counted: &CountedStates, cycle_ms: i64) {
        for (station, queue) in &mut self.0 {
            for state in queue.states.iter_mut().filter(|state| state.has_unlisted_streams) {
                state.has_unlisted_streams = !counted.covers_retired(*station, state.scope, cycle_ms);
            }
        }
    }

    /// Passes to `count_state`, oldest first, each state whose recent headers this station has, with what it still lacks.
    /// `remove_known` removes from a set what this station has, and returns false if it cannot yet tell that of the rest.
    pub fn review_states(
        &mut self,
        mut remove_known: impl FnMut(&mut AliasSet) -> bool,
        mut count_state: impl FnMut(NodeId, &WaitingState, HeaderLoss),
        now: Timestamp,
    ) {
        for (station, queue) in &mut self.0 {
            let mut finished_count = 0;
            for (index, state) in queue.states.iter_mut().enumerate() {
                let previous_count = state.recent.len() + state.old.len();
                let [_, is_history_known] = [&mut state.recent, &mut state.old].map(&mut remove_known);
                if index == 0 && state.recent.len() + state.old.len() < previous_count {
                    queue.progressed_at = now;
                }
                if !state.recent.is_empty() || !is_history_known {
                    continue;
                }
                let lacks_history = state.has_unlisted_streams || !state.old.is_empty();
                count_state(*station, state, if lacks_history { HeaderLoss::History } else { HeaderLoss::None });
                finished_count = if lacks_history { finished_count } else { index + 1 };
            }
            if finished_count > 0 {
                queue.states.drain(..finished_count);
                queue.progressed_at = now;
            }
        }
    }

    /// Returns the running stations whose headers have stopped arriving for `timeout_ms`, and all that this one lacks of them.
    pub fn find_stalled(&self, limits: HorizonLimits, timeout_ms: i64) -> (Vec<NodeId>, AliasSet) {
        let (mut stations, mut lacking) = (Vec::new(), AliasSet::new());
        for (station, queue) in &self.0 {
            let (Some(oldest), Some(newest)) = (queue.states.front(), queue.states.back()) else { continue };
            if newest.facts.horizon.due_at >= limits.now - limits.grace_ms
                && has_elapsed(limits.now, queue.progressed_at, timeout_ms)
            {
                stations.push(*station);
                lacking.insert_all(&oldest.recent);
                lacking.insert_all(&newest.old);
            }
        }
        (stations, lacking)
    }
}
