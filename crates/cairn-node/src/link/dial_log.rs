//! What a socket sees of the dials that it has sent, and quinn does not report.
//!
//! Only the arrival of a dial's answer tells a lossy path from a slow one, and they need opposite treatment: a lost answer calls
//! for another dial at once, and a late one for fewer dials.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quinn_proto::ConnectionId;
use tokio::sync::Notify;
use tokio::time::Instant;

/// A node dials each peer every few seconds at most, and an answer is a minute late at most.
const MAX_DIAL_COUNT: usize = 1024;
/// An answer fills a datagram. An ACK or a close has about a tenth of that.
const MIN_ANSWER_BYTES: usize = 1000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Answer {
    Awaited,
    /// A packet that the peer sends behind its answer has arrived first.
    Lost,
    Timely,
    /// It has arrived at this time, after the dial was abandoned.
    Late(Instant),
}

#[derive(Debug)]
struct Dial {
    /// The destination connection id of its first packet.
    id: ConnectionId,
    address: SocketAddr,
    /// Its source connection id, once it has sent a packet.
    local_id: Option<ConnectionId>,
    is_abandoned: bool,
    answer: Answer,
    loss: Arc<Notify>,
}

/// The latest dials, newest first.
#[derive(Debug, Default)]
pub struct DialLog(VecDeque<Dial>);

impl DialLog {
    /// The result is notified if the first answer to the dial is lost.
    pub fn add_dial(&mut self, id: ConnectionId, address: SocketAddr) -> Arc<Notify> {
        let loss = Arc::new(Notify::new());
        let dial =
            Dial { id, address, local_id: None, is_abandoned: false, answer: Answer::Awaited, loss: loss.clone() };
        self.0.truncate(MAX_DIAL_COUNT - 1);
        self.0.push_front(dial);
        loss
    }

    pub fn abandon_dial(&mut self, id: ConnectionId) {
        self.0.iter_mut().filter(|dial| dial.id == id).for_each(|dial| dial.is_abandoned = true);
    }

    /// Notes an outgoing handshake packet, and returns whether it belongs to an abandoned dial.
    pub fn record_send(&mut self, destination_id: ConnectionId, source_id: ConnectionId) -> bool {
        let dial = self.0.iter_mut().find(|dial| dial.id == destination_id || dial.local_id == Some(source_id));
        dial.is_some_and(|dial| {
            dial.local_id = Some(source_id);
            dial.is_abandoned
        })
    }

    /// Notes an incoming handshake datagram of `size_bytes`.
    pub fn record_reception(&mut self, destination_id: ConnectionId, size_bytes: usize, now: Instant) {
        let dial = self.0.iter_mut().find(|dial| dial.local_id == Some(destination_id));
        let Some(dial) = dial.filter(|dial| dial.answer == Answer::Awaited) else { return };
        dial.answer = if size_bytes < MIN_ANSWER_BYTES {
            dial.loss.notify_one();
            Answer::Lost
        } else if dial.is_abandoned {
            Answer::Late(now)
        } else {
            Answer::Timely
        };
    }

    /// Returns how many dials of `address` have had a late answer within `max_age`, since the last that had a timely one.
    pub fn count_late_answers(&self, address: SocketAddr, now: Instant, max_age: Duration) -> usize {
        let answers = self.0.iter().filter(|dial| dial.address == address).map(|dial| dial.answer);
        let recent = answers.take_while(|answer| *answer != Answer::Timely);
        recent.filter(|answer| matches!(answer, Answer::Late(arrived_at) if now <= *arrived_at + max_age)).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_AGE: Duration = Duration::from_secs(60);

    #[test]
    fn only_an_answer_that_is_the_first_packet_for_an_abandoned_dial_is_late() {
        let (mut log, address, now) = (DialLog::default(), SocketAddr::from(([127, 0, 0, 1], 9)), Instant::now());
        let dials: [(bool, &[usize], usize); 5] = [
            (true, &[], 0),
            (true, &[1200, 1200], 1),
            (true, &[40, 1200], 1),
            (true, &[1200, 40], 2),
            (false, &[1200], 0),
        ];
        for ((is_abandoned, sizes_bytes, expected_count), index) in dials.into_iter().zip(0..) {
            let [id, local_id, peer_id] = [0, 1, 2].map(|part| ConnectionId::new(&[index, part]));
            log.add_dial(id, address);
            assert!(!log.record_send(id, local_id));
            if is_abandoned {
                log.abandon_dial(id);
            }
            sizes_bytes.iter().for_each(|size_bytes| log.record_reception(local_id, *size_bytes, now));
            assert_eq!(log.record_send(peer_id, local_id), is_abandoned);
            assert_eq!(log.count_late_answers(address, now, MAX_AGE), expected_count, "dial {index}");
            assert_eq!(log.count_late_answers(address, now + 2 * MAX_AGE, MAX_AGE), 0);
        }
    }
}
