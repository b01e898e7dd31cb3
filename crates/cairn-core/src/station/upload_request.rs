//! A station's intents, which it publishes as a record that asks robots to upload the matching observations first.

use cairn_model::Timestamp;
use cairn_model::record::RecordKind;
use prost::Message as _;

use crate::driver::{RequestError, RequestId};
use crate::intents::Intents;
use crate::persistence::EntryKey;
use crate::planner::requests::RequestedPayloads;
use crate::role::Request;
use crate::services::Services;
use crate::timer::Timer;

/// How soon the record follows an intent's expiry.
const REVIEW_PERIOD_MS: i64 = 60_000;

#[derive(Default)]
pub struct UploadRequester {
    intents: Intents,
    review_timer: Timer,
}

impl UploadRequester {
    pub fn intents(&self) -> &Intents {
        &self.intents
    }

    pub fn intents_mut(&mut self) -> &mut Intents {
        &mut self.intents
    }

    pub fn handle_request(&mut self, services: &mut Services, id: RequestId, request: Request) {
        let (name, result) = match request {
            Request::Put { .. } | Request::ChangeBudget(_) => return services.fail_request(id, RequestError::NotRobot),
            Request::DeclareIntent(intent) => (intent.name.clone(), self.intents.declare_intent(intent)),
            Request::WithdrawIntent { name } => (name.clone(), self.intents.withdraw_intent(&name)),
        };
        if let Err(error) = result {
            return services.fail_request(id, error);
        }
        services.persistence.write_for_request(id, [EntryKey::Intent(name)]);
        self.publish_if_changed(services);
    }

    pub fn finish_commit(&mut self, services: &mut Services, is_durable: bool) {
        if self.intents.finish_commit(is_durable) {
            self.publish_if_changed(services);
        }
    }

    pub fn handle_tick(&mut self, services: &mut Services) {
        if self.review_timer.poll(services.context.now, REVIEW_PERIOD_MS) {
            for name in self.intents.remove_expired(services.context.now) {
                services.persistence.write_entry(EntryKey::Intent(name));
            }
            self.publish_if_changed(services);
        }
    }

    /// An empty body withdraws an earlier record, which may be one that a peer has returned after a wipe.
    fn publish_if_changed(&self, services: &mut Services) {
        let body = self.encode_body(services.context.now);
        let current = services.records.get_singleton(RecordKind::UPLOAD_REQUEST, services.context.id());
        if current.map(|received| received.record.body()).unwrap_or_default() != body {
            services.publish_record(RecordKind::UPLOAD_REQUEST, 0, &body);
        }
    }

    fn encode_body(&self, now: Timestamp) -> Vec<u8> {
        let request = RequestedPayloads::from_intents(self.intents.iter_current(now));
        if request.is_empty() { Vec::new() } else { request.encode().encode_to_vec() }
    }
}
