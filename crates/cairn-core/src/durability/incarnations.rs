//! A station's own incarnations record (invariant I2). [`cairn_model::claim`] defines how others read it.
//!
//! The record stays below 9 KB through any number of restarts and losses. Leaving an incarnation out of it voids that
//! incarnation's receipts, which is always safe: their holders ask for new ones.
//!
//! A station picks a new incarnation at every start and every detected loss. The record says which signing rounds its
//! present disk backs.
//!
//! | Event | Receipts that become void |
//! | --- | --- |
//! | A start | Those of rounds that the disk does not have, which exist only after a rollback |
//! | The loss of up to about 400 payloads | Earlier receipts, for those payloads only |
//! | A larger loss, or a start on an empty disk | All |
//!
//! A clock may be wrong, so each incarnations record names the records that it replaces. If neither of two records
//! replaces the other, nodes count only the receipts that both allow, until the station replaces both.
//!
//! A record names the last 1,024 that other nodes may have received. An older one conflicts with it, because it could
//! as well come from a restored backup with a slow clock. The journal (journal/record-order.md) has the alternatives.

use cairn_model::alias::{AliasSet, StreamId};
use cairn_model::claim::{Ancestry, DiskHistory, EarlierIncarnation, Incarnations, Receipt, SigningRound};
use cairn_model::record::Record;
use cairn_model::sequence_set::SequenceSet;
use prost::Message as _;

/// The length of each of the record's three lists of incarnations.
const MAX_INCARNATION_COUNT: usize = 64;
/// The encoded size of the losses that the record names: about 400 scattered payloads. Beyond it, every earlier
/// incarnation is revoked.
const MAX_NAMED_LOSS_BYTES: usize = 1024;

pub struct IncarnationLog {
    /// `history` is always set, and `valid` never empty.
    record: Incarnations,
    /// The decoded form of `history.lost`.
    lost: AliasSet,
    /// The last round of the current incarnation; 0 before the first.
    round: u32,
    /// Whether `loss_id` is already new since the start, so that further signs of the same wipe or rollback add nothing.
    has_new_loss_id: bool,
    /// See [`Self::is_rolled_back`].
    is_rolled_back: bool,
    needs_publication: bool,
}

impl IncarnationLog {
    /// Starts the incarnation `nonce`. `stored` and `stored_round` are the latest record and round on the disk.
    pub fn start(stored: Option<Incarnations>, stored_round: Option<SigningRound>, nonce: u64) -> Self {
        let is_new_disk = stored.is_none();
        let mut record = stored.unwrap_or_default();
        let current = record.get_current();
        let round = stored_round.filter(|stored| Some(stored.incarnation) == current).map_or(0, |stored| stored.round);
        // The first release signed every receipt in round 0.
        let history = record.history.get_or_insert_with(|| DiskHistory {
            earlier: (record.valid.iter())
                .map(|&incarnation| EarlierIncarnation { incarnation, last_round: 0, is_revoked: false })
                .collect(),
            ..DiskHistory::default()
        });
        history.ancestry.assign_disk_id(nonce);
        history.readmission_number.get_or_insert(0);
        if is_new_disk {
            start_recovery(history, nonce);
        }
        let lost = history.lost.to_set().unwrap_or_default();
        let mut log =
            Self { record, lost, round, has_new_loss_id: is_new_disk, is_rolled_back: false, needs_publication: true };
        log.add_incarnation(nonce);
        log
    }

    pub fn get_record(&self) -> &Incarnations {
        &self.record
    }

    /// Returns the losses that the record names.
    pub fn get_lost(&self) -> &AliasSet {
        &self.lost
    }

    pub fn get_round(&self) -> SigningRound {
        SigningRound { incarnation: self.record.get_current().expect("valid is never empty"), round: self.round }
    }

    pub fn start_round(&mut self) -> SigningRound {
        self.round += 1;
        self.get_round()
    }

    /// Names `records`, which are in this station's name, so that the next record replaces them. See
    /// [`Ancestry::add_record`] for `is_shared`.
    pub fn add_ancestors<'a>(&mut self, records: impl Iterator<Item = &'a Record>, is_shared: bool) {
        for record in records.filter(|_| self.needs_publication) {
            get_history(&mut self.record).ancestry.add_record(
                record.version,
                &Ancestry::from_record(record),
                is_shared,
            );
        }
    }

    /// Returns the record if it has changed since the last call.
    pub fn take_changed_record(&mut self) -> Option<&Incarnations> {
        if !std::mem::take(&mut self.needs_publication) {
            return None;
        }
        get_history(&mut self.record).lost = self.lost.to_encoded();
        Some(&self.record)
    }

    /// Notes a record in this station's name that its own does not replace: one from before a wipe or a rollback.
    pub fn record_unknown_ancestor(&mut self, nonce: u64) {
        self.announce_rollback(nonce);
        self.needs_publication = true;
    }

    /// See [`DiskHistory::is_admitted`] and [`DiskHistory::readmission_number`].
    pub fn record_admission(&mut self, readmission_number: u64) {
        let history = get_history(&mut self.record);
        (history.is_admitted, history.readmission_number) = (true, Some(readmission_number));
        self.needs_publication = true;
    }

    /// Returns whether anything since the start has shown that the disk lacks what the station had before.
    pub fn is_rolled_back(&self) -> bool {
        self.is_rolled_back
    }

    /// See [`DiskHistory::has_unheard_station`].
    pub fn set_unheard_station(&mut self, has_unheard_station: bool) {
        let previous = get_history(&mut self.record).has_unheard_station.replace(has_unheard_station);
        self.needs_publication |= previous != Some(has_unheard_station);
    }

    /// Notes that the station is not catching up.
    pub fn finish_recovery(&mut self) {
        self.needs_publication |= std::mem::take(&mut get_history(&mut self.record).is_recovering);
    }

    /// Notes that the station signs for `sequences` of `stream`, so that earlier receipts for them are true again.
    ///
    /// [`Self::record_loss`] depends on this: no receipt of the current incarnation lists a member of `lost`.
    pub fn record_signed(&mut self, stream: StreamId, sequences: &SequenceSet) {
        let lost = self.lost.remove_stream(stream);
        self.needs_publication |= !lost.is_disjoint(sequences);
        self.lost.insert_stream(stream, lost - sequences);
    }

    /// Voids every receipt so far for `aliases`. Returns whether that started the incarnation `nonce`, under which the
    /// caller must sign all live streams again.
    ///
    /// After a revocation, further losses change nothing until the next round. A batch therefore costs one record.
    pub fn record_loss(&mut self, aliases: &AliasSet, nonce: u64) -> bool {
        let has_counted_receipts =
            self.round > 0 || get_history(&mut self.record).earlier.iter().any(|it| !it.is_revoked);
        if !has_counted_receipts || aliases.difference(&self.lost).is_empty() {
            return false;
        }
        let has_new_incarnation = self.end_valid_incarnations(nonce);
        self.lost.insert_all(aliases);
        self.needs_publication = true;
        get_history(&mut self.record).lost = self.lost.to_encoded();
        if get_history(&mut self.record).lost.encoded_len() > MAX_NAMED_LOSS_BYTES {
            self.revoke_earlier(nonce);
        }
        has_new_incarnation
    }

    /// Voids every receipt so far. Returns whether that started the incarnation `nonce`, as [`Self::record_loss`] does.
    pub fn revoke_receipts(&mut self, nonce: u64) -> bool {
        let has_new_incarnation = self.end_valid_incarnations(nonce);
        self.revoke_earlier(nonce);
        has_new_incarnation
    }

    /// Voids every receipt so far, and makes the other stations restore all their retired streams to this one.
    pub fn forget_history(&mut self, nonce: u64) {
        self.revoke_receipts(nonce);
        get_history(&mut self.record).earlier.clear();
    }

    /// Compares a receipt in this station's name with `held`, its present sequences of `stream`. Returns whether that
    /// started the incarnation `nonce`.
    pub fn check_receipt(&mut self, stream: StreamId, receipt: &Receipt, held: &SequenceSet, nonce: u64) -> bool {
        if let Some(counted) = self.record.count_receipt(stream, receipt) {
            let mut missing = AliasSet::new();
            missing.insert_stream(stream, counted - held);
            if !missing.is_empty() {
                self.announce_rollback(nonce);
            }
            return self.record_loss(&missing, nonce);
        }
        if self.record.locate_round(receipt.get_signing_round()).is_some() {
            return false;
        }
        // The receipt is void. Nodes of the first release still count it if its incarnation is in `valid`.
        let is_listed = self.record.valid.contains(&receipt.incarnation);
        if is_listed || receipt.sequences.to_bitmap().is_ok_and(|sequences| !sequences.is_subset(held)) {
            self.announce_rollback(nonce);
        }
        is_listed && self.end_valid_incarnations(nonce)
    }

    /// Compares an incarnations record in this station's name with its own. Returns whether that started the
    /// incarnation `nonce`.
    pub fn check_record(&mut self, claimed: &Incarnations, nonce: u64) -> bool {
        let is_valid = |incarnation: &u64| self.record.valid.contains(incarnation);
        if claimed.revoked.iter().any(is_valid) {
            // No rollback undoes a revocation.
            self.end_valid_incarnations(nonce);
            self.revoke_earlier(nonce);
            return true;
        }
        // Nodes of the first release still count what a valid incarnation signed beyond the state of this disk.
        let is_rolled_back = match &claimed.history {
            Some(history) => history.earlier.iter().any(|&EarlierIncarnation { incarnation, last_round, .. }| {
                is_valid(&incarnation)
                    && self.record.locate_round(SigningRound { incarnation, round: last_round }).is_none()
            }),
            None => claimed.valid.iter().any(is_valid) && !claimed.valid.last().is_some_and(is_valid),
        };
        if is_rolled_back {
            self.announce_rollback(nonce);
        }
        is_rolled_back && self.end_valid_incarnations(nonce)
    }

    /// Starts a recovery, unless this start has already done so. It voids no receipt.
    pub fn announce_rollback(&mut self, nonce: u64) {
        self.is_rolled_back = true;
        if !std::mem::replace(&mut self.has_new_loss_id, true) {
            start_recovery(get_history(&mut self.record), nonce);
            self.needs_publication = true;
        }
    }

    fn revoke_earlier(&mut self, nonce: u64) {
        let history = get_history(&mut self.record);
        history.earlier.iter_mut().for_each(|earlier| earlier.is_revoked = true);
        history.lost = Default::default();
        start_recovery(history, nonce);
        self.lost = AliasSet::new();
        self.has_new_loss_id = true;
        self.needs_publication = true;
    }

    /// Moves `valid` to `revoked` and starts the incarnation `nonce`, unless `valid` has signed nothing. Returns whether
    /// it did.
    fn end_valid_incarnations(&mut self, nonce: u64) -> bool {
        if self.round == 0 && self.record.valid.len() == 1 {
            return false;
        }
        self.add_incarnation(nonce);
        let Incarnations { valid, revoked, .. } = &mut self.record;
        revoked.extend(valid.drain(..valid.len() - 1));
        keep_latest(revoked);
        true
    }

    fn add_incarnation(&mut self, nonce: u64) {
        let last_round = std::mem::take(&mut self.round);
        if let Some(incarnation) = self.record.get_current() {
            let earlier = &mut get_history(&mut self.record).earlier;
            if last_round > 0 {
                earlier.push(EarlierIncarnation { incarnation, last_round, is_revoked: false });
            } else if earlier.last().is_none_or(|last| last.incarnation != incarnation) {
                // It signed nothing, so a loop of crashes displaces no incarnation that has receipts.
                self.record.valid.pop();
            }
        }
        self.record.valid.push(nonce);
        keep_latest(&mut self.record.valid);
        keep_latest(&mut self.record.revoked);
        keep_latest(&mut get_history(&mut self.record).earlier);
        self.needs_publication = true;
    }
}

fn get_history(record: &mut Incarnations) -> &mut DiskHistory {
    record.history.get_or_insert_default()
}

fn start_recovery(history: &mut DiskHistory, loss_id: u64) {
    history.loss_id = loss_id;
    history.is_recovering = true;
}

fn keep_latest<T>(list: &mut Vec<T>) {
    list.drain(..list.len().saturating_sub(MAX_INCARNATION_COUNT));
}

#[cfg(test)]
mod tests {
    use cairn_model::alias::{Alias, EncodedStream};

    use super::*;

    const STREAM: StreamId = StreamId(7);

    fn create_set(sequences: impl IntoIterator<Item = u32>) -> AliasSet {
        sequences.into_iter().map(|sequence| Alias { stream: STREAM, sequence }).collect()
    }

    fn sign_receipt(log: &mut IncarnationLog, sequences: &[u32]) -> Receipt {
        let SigningRound { incarnation, round } = log.start_round();
        Receipt { incarnation, round, sequences: EncodedStream::new(STREAM, &sequences.iter().collect()) }
    }

    fn restart_station(log: &IncarnationLog, nonce: u64) -> IncarnationLog {
        IncarnationLog::start(Some(log.get_record().clone()), Some(log.get_round()), nonce)
    }

    fn list_counted(log: &mut IncarnationLog, receipt: &Receipt) -> Vec<u32> {
        log.take_changed_record();
        log.get_record().count_receipt(STREAM, receipt).unwrap_or_default().iter().collect()
    }

    fn is_counted_by_first_release(log: &IncarnationLog, receipt: &Receipt) -> bool {
        Incarnations { history: None, ..log.get_record().clone() }.count_receipt(STREAM, receipt).is_some()
    }

    #[test]
    fn start_after_a_rollback_voids_exactly_the_later_rounds() {
        let mut log = IncarnationLog::start(None, None, 1);
        let before_backup = sign_receipt(&mut log, &[0]);
        let mut restored = restart_station(&log, 2);
        let after_backup = sign_receipt(&mut log, &[0, 1]);
        assert_eq!(list_counted(&mut restored, &before_backup), [0]);
        assert_eq!(list_counted(&mut restored, &after_backup), [0; 0]);

        assert!(restored.check_receipt(STREAM, &after_backup, &[0, 1].into(), 3));
        assert!(!is_counted_by_first_release(&restored, &after_backup));
        assert!(!restored.check_receipt(STREAM, &after_backup, &[0].into(), 4));
        assert_eq!(list_counted(&mut restored, &before_backup), [0]);
    }

    #[test]
    fn small_loss_voids_only_the_lost_payloads_until_they_are_repaired() {
        let mut log = IncarnationLog::start(None, None, 1);
        let receipt = sign_receipt(&mut log, &[0, 1, 2]);
        assert!(log.record_loss(&create_set([1]), 2));
        assert!(!is_counted_by_first_release(&log, &receipt));
        let mut log = restart_station(&log, 3);
        assert_eq!(list_counted(&mut log, &receipt), [0, 2]);
        log.record_signed(STREAM, &[0, 1, 2].into());
        assert_eq!(list_counted(&mut log, &receipt), [0, 1, 2]);
    }

    #[test]
    fn mass_loss_revokes_once_and_further_losses_publish_nothing() {
        let mut log = IncarnationLog::start(None, None, 1);
        let receipt = sign_receipt(&mut log, &[0, 1]);
        log.record_loss(&create_set((1..5000).step_by(2)), 2);
        assert_eq!(list_counted(&mut log, &receipt), [0; 0]);
        for sequence in 5000..205_000 {
            assert!(!log.record_loss(&create_set([sequence]), 3) && log.take_changed_record().is_none());
        }
        let receipt = sign_receipt(&mut log, &[0]);
        assert_eq!(list_counted(&mut log, &receipt), [0]);
    }

    #[test]
    fn record_is_bounded_through_restarts_and_losses() {
        let mut log = IncarnationLog::start(None, None, 0);
        for index in 1..3000 {
            log.start_round();
            log = restart_station(&log, u64::from(2 * index));
            if index % 70 == 0 || index > 2000 {
                log.record_loss(&create_set([index * 5000]), u64::from(2 * index + 1));
            }
            assert!(log.take_changed_record().unwrap().encoded_len() < 4000, "restart {index}");
        }
    }

    #[test]
    fn loop_of_crashes_voids_no_receipt() {
        let mut log = IncarnationLog::start(None, None, 0);
        let receipt = sign_receipt(&mut log, &[0]);
        (1..500).for_each(|nonce| log = restart_station(&log, nonce));
        assert_eq!(list_counted(&mut log, &receipt), [0]);
        assert!(is_counted_by_first_release(&log, &receipt));
    }

    #[test]
    fn oversized_record_of_the_first_release_shrinks_and_keeps_its_latest_receipts() {
        let stored =
            Incarnations { valid: (0..900).collect(), revoked: (1000..131_000).collect(), ..Incarnations::default() };
        let mut log = IncarnationLog::start(Some(stored), None, 999);
        assert!(log.take_changed_record().unwrap().encoded_len() < 4000);
        let receipt = Receipt { incarnation: 899, round: 0, sequences: EncodedStream::new(STREAM, &[4].into()) };
        assert_eq!(list_counted(&mut log, &receipt), [4]);
        assert!(is_counted_by_first_release(&log, &receipt));
    }

    #[test]
    fn rollback_does_not_undo_a_revocation() {
        let mut log = IncarnationLog::start(None, None, 1);
        let receipt = sign_receipt(&mut log, &[0]);
        let mut restored = restart_station(&log, 2);
        log.record_loss(&create_set([0]), 3);
        assert!(restored.check_record(log.get_record(), 4));
        assert_eq!(list_counted(&mut restored, &receipt), [0; 0]);
        assert!(!restored.check_record(log.get_record(), 5));
    }
}
