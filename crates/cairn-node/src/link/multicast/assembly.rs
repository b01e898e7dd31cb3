//! Turns a robot's notices, symbols and repairs into the contents of its transmissions. It does no I/O.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use super::content::{MAX_CONTENT_BYTES, hash_content};
use super::message::{Notice, RepairRequest};
use super::window::Window;

/// What the transmissions that wait for a repair or for the disk may take. Further ones come as ordinary transfers.
const MAX_TOTAL_BYTES: usize = 32 << 20;
/// What the smallest of them counts against that limit.
const MIN_COUNTED_BYTES: u32 = 4 << 10;
/// Every QUIC path carries more, so this only bounds the symbols of a notice.
const MIN_SYMBOL_BYTES: u32 = 1024;

pub enum Outcome {
    /// `content` has the hash of its notice. It counts against [`MAX_TOTAL_BYTES`] until `permit` is dropped.
    Whole {
        first_number: u64,
        content: Vec<u8>,
        permit: OwnedSemaphorePermit,
    },
    Incomplete(RepairRequest),
    /// A holder of the key has forged a symbol. The request is for an ordinary transfer.
    Forged(RepairRequest),
}

/// A transmission for this robot.
struct Assembly {
    notice: Notice,
    content: Vec<u8>,
    /// Indexes of symbols, sorted.
    missing: Vec<Range<u32>>,
    permit: OwnedSemaphorePermit,
}

impl Assembly {
    /// Copies those of the missing symbols that `symbols` has.
    fn take_symbols(&mut self, symbols: &Window<Bytes>) {
        for index in std::mem::take(&mut self.missing).into_iter().flatten() {
            let target = &mut self.content[self.notice.to_byte_range(&(index..index + 1))];
            match (symbols.get_value(self.notice.first_number + u64::from(index)), self.missing.last_mut()) {
                (Some(symbol), _) if symbol.len() == target.len() => target.copy_from_slice(symbol),
                (_, Some(last)) if last.end == index => last.end += 1,
                _ => self.missing.push(index..index + 1),
            }
        }
    }

    fn count_missing_bytes(&self) -> usize {
        self.missing.iter().map(|symbols| self.notice.to_byte_range(symbols).len()).sum()
    }

    fn verify_content(self) -> Outcome {
        let Self { notice: Notice { first_number, hash, .. }, content, permit, .. } = self;
        if hash_content(&content) == hash {
            Outcome::Whole { first_number, content, permit }
        } else {
            Outcome::Forged(RepairRequest::new(first_number, &[]))
        }
    }
}

pub struct Assembler {
    /// Those whose late symbols may still arrive, each with the time of its request for a repair.
    noticed: VecDeque<(Instant, Assembly)>,
    /// Those that wait for a repair, by first number.
    requested: HashMap<u64, Assembly>,
    memory: Arc<Semaphore>,
}

impl Default for Assembler {
    fn default() -> Self {
        Self { noticed: VecDeque::new(), requested: HashMap::new(), memory: Arc::new(Semaphore::new(MAX_TOTAL_BYTES)) }
    }
}

impl Assembler {
    /// `symbols` is `None` if the robot has left the group. Without an outcome, it waits for further ones until `repair_at`.
    pub fn handle_notice(
        &mut self,
        notice: Notice,
        symbols: Option<&Window<Bytes>>,
        repair_at: Instant,
    ) -> Result<Option<Outcome>> {
        let Notice { first_number, content_bytes, symbol_bytes, .. } = notice;
        ensure!(
            content_bytes <= MAX_CONTENT_BYTES && symbol_bytes >= MIN_SYMBOL_BYTES && first_number < 1 << 63,
            "a notice has content_bytes {content_bytes}, symbol_bytes {symbol_bytes} and first_number {first_number}"
        );
        let permit = self.memory.clone().try_acquire_many_owned(content_bytes.max(MIN_COUNTED_BYTES));
        let (Some(symbols), Ok(permit)) = (symbols, permit) else {
            return Ok(Some(Outcome::Incomplete(RepairRequest::new(first_number, &[]))));
        };
        let missing = Vec::from_iter(std::iter::once(0..notice.count_symbols()));
        let mut assembly = Assembly { notice, content: vec![0; content_bytes as usize], missing, permit };
        assembly.take_symbols(symbols);
        if assembly.missing.is_empty() {
            return Ok(Some(assembly.verify_content()));
        }
        self.noticed.push_back((repair_at, assembly));
        Ok(None)
    }

    /// Returns when [`Self::poll_timeout`] next has a result.
    pub fn get_due_time(&self) -> Option<Instant> {
        self.noticed.front().map(|(time, _)| *time)
    }

    /// Ends the wait of one transmission for its late symbols, if that is due.
    pub fn poll_timeout(&mut self, now: Instant, symbols: Option<&Window<Bytes>>) -> Option<Outcome> {
        let (_, mut assembly) = self.noticed.pop_front_if(|(time, _)| *time <= now)?;
        symbols.into_iter().for_each(|symbols| assembly.take_symbols(symbols));
        let first_number = assembly.notice.first_number;
        Some(match assembly.count_missing_bytes() {
            0 => assembly.verify_content(),
            // An ordinary transfer takes no memory, and keeps its prefix if the pass ends.
            count if count == assembly.content.len() => Outcome::Incomplete(RepairRequest::new(first_number, &[])),
            _ => {
                let request = RepairRequest::new(first_number, &assembly.missing);
                self.requested.insert(first_number, assembly);
                Outcome::Incomplete(request)
            }
        })
    }

    /// Returns `None` for empty `symbols`: the satellite cannot read them, and offers the range again.
    pub fn handle_repair(&mut self, first_number: u64, mut symbols: Bytes) -> Result<Option<Outcome>> {
        let describe = || format!("no repair of first_number {first_number} was requested");
        let mut assembly = self.requested.remove(&first_number).with_context(describe)?;
        if symbols.is_empty() {
            return Ok(None);
        }
        let missing_bytes = assembly.count_missing_bytes();
        ensure!(symbols.len() == missing_bytes, "repair length {} differs from {missing_bytes}", symbols.len());
        for range in &assembly.missing {
            symbols.copy_to_slice(&mut assembly.content[assembly.notice.to_byte_range(range)]);
        }
        Ok(Some(assembly.verify_content()))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, RngExt, SeedableRng};

    use super::*;

    const SYMBOL_BYTES: usize = 1200;

    fn build_notice(first_number: u64, content: &[u8]) -> Notice {
        let (content_bytes, symbol_bytes) = (content.len() as u32, SYMBOL_BYTES as u32);
        Notice { first_number, content_bytes, symbol_bytes, hash: hash_content(content) }
    }

    fn is_whole_requested(outcome: Option<Outcome>) -> bool {
        matches!(outcome, Some(Outcome::Incomplete(request)) if request.list_missing(0).is_ok())
    }

    /// Each symbol is on time, late, lost or, in every third trial, perhaps forged.
    #[test]
    fn content_is_the_senders_or_is_requested_again() {
        let (mut generator, now, mut outcome_counts) = (StdRng::seed_from_u64(1), Instant::now(), [0; 3]);
        for trial_index in 0..300 {
            let mut content = vec![0; generator.random_range(1..10 * SYMBOL_BYTES)];
            generator.fill_bytes(&mut content);
            let (notice, mut assembler) = (build_notice(1000, &content), Assembler::default());
            let (mut symbols, mut late, mut lost_bytes, mut is_forged) = (Window::new(100), Vec::new(), 0, false);
            for (symbol, number) in content.chunks(SYMBOL_BYTES).map(Bytes::copy_from_slice).zip(1000..) {
                match generator.random_range(0..8) {
                    0 => late.push((number, symbol)),
                    1 | 2 => lost_bytes += symbol.len(),
                    3 if trial_index % 3 == 0 => {
                        is_forged |= symbols.insert_value(number, symbol.iter().map(|byte| !byte).collect());
                    }
                    _ => assert!(symbols.insert_value(number, symbol)),
                }
            }
            let mut outcome = assembler.handle_notice(notice.clone(), Some(&symbols), now).unwrap();
            late.into_iter().for_each(|(number, symbol)| assert!(symbols.insert_value(number, symbol)));
            outcome = outcome.or_else(|| assembler.poll_timeout(now, Some(&symbols)));
            if lost_bytes == content.len() {
                assert!(is_whole_requested(outcome));
                outcome_counts[0] += 1;
                continue;
            }
            if let Some(Outcome::Incomplete(request)) = &outcome {
                let missing = request.list_missing(notice.count_symbols()).unwrap();
                let repair: Bytes = missing.iter().flat_map(|it| &content[notice.to_byte_range(it)]).copied().collect();
                assert_eq!(repair.len(), lost_bytes);
                outcome = assembler.handle_repair(1000, repair).unwrap();
            }
            match outcome {
                Some(Outcome::Whole { content: actual, .. }) => assert!(actual == content && !is_forged),
                outcome => assert!(is_forged && matches!(outcome, Some(Outcome::Forged(_)))),
            }
            outcome_counts[1 + usize::from(is_forged)] += 1;
        }
        assert!(outcome_counts.iter().all(|count| *count > 0), "{outcome_counts:?}");
    }

    #[test]
    fn transmissions_beyond_the_memory_limit_are_requested_whole() {
        let (content, now) = (vec![0; 4 << 20], Instant::now());
        let (mut symbols, mut assembler) = (Window::new(100), Assembler::default());
        let mut announce = |assembler: &mut Assembler, first_number| {
            symbols.insert_value(first_number, vec![0; SYMBOL_BYTES].into());
            let outcome = assembler.handle_notice(build_notice(first_number, &content), Some(&symbols), now).unwrap();
            is_whole_requested(outcome.or_else(|| assembler.poll_timeout(now, Some(&symbols))))
        };
        assert_eq!((0..10).position(|index| announce(&mut assembler, index * 10_000)), Some(8));
        assert!(assembler.handle_repair(0, Bytes::new()).unwrap().is_none());
        assert!(!announce(&mut assembler, 100_000));
        assert!(
            assembler.handle_repair(0, Bytes::new()).is_err() && assembler.handle_repair(10_000, "x".into()).is_err()
        );
        let oversized = Notice { content_bytes: MAX_CONTENT_BYTES + 1, ..build_notice(0, b"x") };
        for notice in [oversized, Notice { symbol_bytes: 0, ..build_notice(0, b"x") }, build_notice(u64::MAX, b"x")] {
            assert!(assembler.handle_notice(notice, None, now).is_err());
        }
    }
}
