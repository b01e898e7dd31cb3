//! Where each [`Defect`] acts on a node's inputs and outputs.

use bytes::Bytes;
use cairn_core::driver::Event;
use cairn_model::fleet::Role;
use cairn_model::message::Message;
use cairn_model::record::Record;
use cairn_model::storage::Transaction;

use super::Host;
use super::disk::DiskOperation;
use crate::simulator::Defect;

impl Host<'_> {
    pub(super) fn has_defect(&self, defect: Defect) -> bool {
        self.environment.options.defect == Some(defect)
    }

    /// Acts on a message that is about to reach the node.
    pub(super) fn plant_message_defect(&mut self, bytes: &Bytes) {
        if self.has_defect(Defect::ReleaseAfterOneReceipt)
            && self.role == Role::Robot
            && let Ok(Some(Message::Record(bytes))) = Message::parse(bytes.clone())
            && let Some(to_cache) = Record::parse(bytes).ok().and_then(|record| record.decode_receipted_aliases())
        {
            self.complete_disk_operation(DiskOperation::Commit(Transaction { to_cache, ..Default::default() }.into()));
        }
    }

    /// Returns whether `event` is withheld from the node.
    pub(super) fn drops_event(&self, event: &Event) -> bool {
        let (Some(defect), Event::Message { bytes, peer }) = (self.environment.options.defect, event) else {
            return false;
        };
        let loses_offers =
            defect == Defect::LoseOffers { sender: self.environment.scenario.get_role(*peer), receiver: self.role };
        match Message::parse(bytes.clone()) {
            Ok(Some(Message::Missing(_))) => defect == Defect::IgnoreMissingLists,
            Ok(Some(Message::RelayNeed(_))) => defect == Defect::IgnoreRelayNeeds,
            Ok(Some(Message::Offer(_))) => loses_offers,
            _ => false,
        }
    }

    /// Acts on a disk operation that is about to start.
    pub(super) fn plant_disk_defect(&mut self, operation: &mut DiskOperation) {
        match operation {
            DiskOperation::Receive { item, class, arrival }
                if self.has_defect(Defect::SignBeforeSync)
                    && self.role == Role::Station
                    && arrival.range == (0..item.size_bytes) =>
            {
                let range = arrival.range.clone();
                let sender = Some(arrival.sender);
                self.pass_event(Event::Stored { item: item.clone(), range, is_complete: true, class: *class, sender });
            }
            DiskOperation::Commit(transaction)
                if self.has_defect(Defect::EvictCustody) && !transaction.deletions.is_empty() =>
            {
                transaction.to_cache.insert_all(&self.store.restore_state(false).custody);
            }
            _ => {}
        }
    }
}
