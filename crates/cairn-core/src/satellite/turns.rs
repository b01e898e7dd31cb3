//! The order in which a nearly full satellite gives space to the robots above which it passes.
//!
//! A sender that is refused tries again after some seconds, while one that is sending offers all the time. Without turns,
//! the latter would take each byte as it becomes free, and a robot whose pass starts later would get none.

use cairn_model::Timestamp;
use cairn_model::fleet::NodeId;

use crate::link::scheduler::OFFER_RETRY_MS;
use crate::timer::has_elapsed;

/// A sender that has missed its retry no longer waits.
const EXPIRY_MS: i64 = OFFER_RETRY_MS * 3 / 2;
/// At most this fraction of the capacity is held back for the waiting senders.
const HELD_BACK_DIVISOR: u64 = 16;
/// A payload above this fraction of the capacity gets no turn, because it could keep many smaller ones waiting.
const PAYLOAD_DIVISOR: u64 = 64;

struct Turn {
    peer: NodeId,
    needed_bytes: u64,
    refused_at: Timestamp,
}

/// The senders that were refused custody and have no grant, longest waiting first.
#[derive(Default)]
pub struct Turns(Vec<Turn>);

impl Turns {
    /// Notes that `peer`, which has no grant, was refused a payload that takes `needed_bytes`.
    pub fn record_refusal(&mut self, peer: NodeId, needed_bytes: u64, capacity_bytes: u64, now: Timestamp) {
        self.0.retain(|turn| !has_elapsed(now, turn.refused_at, EXPIRY_MS));
        if needed_bytes > capacity_bytes / PAYLOAD_DIVISOR {
            return;
        }
        let turn = Turn { peer, needed_bytes, refused_at: now };
        match self.0.iter_mut().find(|turn| turn.peer == peer) {
            Some(previous) => *previous = turn,
            None => self.0.push(turn),
        }
    }

    /// Ends the wait of `peer`, which has got a grant or lost its link.
    pub fn remove_peer(&mut self, peer: NodeId) {
        self.0.retain(|turn| turn.peer != peer);
    }

    /// Returns the free space that the payloads of `peer` must leave for the senders that have waited longer.
    pub fn get_held_back_bytes(&self, peer: NodeId, capacity_bytes: u64, now: Timestamp) -> u64 {
        let ahead = self.0.iter().take_while(|turn| turn.peer != peer);
        let waiting = ahead.filter(|turn| !has_elapsed(now, turn.refused_at, EXPIRY_MS));
        waiting.map(|turn| turn.needed_bytes).sum::<u64>().min(capacity_bytes / HELD_BACK_DIVISOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn senders_leave_space_for_those_refused_earlier() {
        let list_held_back =
            |turns: &Turns, now| [0, 1, 2].map(|peer| turns.get_held_back_bytes(NodeId(peer), 6400, now));
        let mut turns = Turns::default();
        for (peer, needed_bytes, now) in [(0, 30, 0), (1, 50, 1000), (2, 101, 2000), (0, 20, 8000)] {
            turns.record_refusal(NodeId(peer), needed_bytes, 6400, now);
        }
        assert_eq!(list_held_back(&turns, 8000), [0, 20, 70]);
        assert_eq!(list_held_back(&turns, 13_000), [0, 20, 20]);
        turns.remove_peer(NodeId(0));
        assert_eq!(list_held_back(&turns, 8000), [50, 0, 50]);
    }
}
