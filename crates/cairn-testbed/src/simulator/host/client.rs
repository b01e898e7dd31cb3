//! The requests of a robot's client.

use anyhow::{Context, Result};
use cairn_core::driver::{Event, Intent, RequestId};
use cairn_model::alias::Alias;
use cairn_model::field_report::{EntryReport, EntryValues};
use cairn_model::ranking::{Query, rank_items};

use super::Host;
use super::disk::DiskOperation;
use crate::run::{Answer, Mismatch, MismatchKind, PutStatus};
use crate::scenario::Notice;
use crate::simulator::catalog::get_observation_index;
use crate::workload::{ClientRequest, format_intent_name};

/// The request id of a put is its observation index. Those of intents start here.
const FIRST_INTENT_REQUEST: RequestId = 1 << 32;

impl Host<'_> {
    pub(super) fn handle_request(&mut self, request: ClientRequest) {
        let scenario = self.environment.scenario;
        match request {
            ClientRequest::Put { observation } if !self.is_running() => {
                self.recorder.record_put(observation, PutStatus::Down);
            }
            _ if !self.is_running() => {}
            ClientRequest::Put { observation } => {
                let size_bytes = scenario.observations[observation as usize].size_bytes;
                self.pending_puts.insert(observation);
                self.pass_event(Event::PutRequested { request: observation.into(), size_bytes });
            }
            ClientRequest::DeclareIntent { visit } => {
                let row = &scenario.visits[visit as usize];
                // A robot that waits at an entry without notice declares its intent then.
                let notice =
                    row.notice.unwrap_or(Notice { declared_s: self.now_s, expected_s: self.now_s, probability: None });
                let region = scenario.areas[row.area].get_region().clone();
                let intent = Intent {
                    probability: notice.probability.map(|probability| probability as f32),
                    declared_at: scenario.settings.to_timestamp(notice.declared_s),
                    ..Intent::new(format_intent_name(visit), region, scenario.settings.to_timestamp(notice.expected_s))
                };
                self.pass_event(Event::IntentDeclared { request: FIRST_INTENT_REQUEST + 2 * u64::from(visit), intent });
            }
            ClientRequest::WithdrawIntent { visit } => {
                let request = FIRST_INTENT_REQUEST + 2 * u64::from(visit) + 1;
                self.pass_event(Event::IntentWithdrawn { request, name: format_intent_name(visit) });
            }
            ClientRequest::Query { visit } => self.answer_query(visit),
        }
    }

    pub(super) fn write_put(&mut self, request: RequestId, alias: Alias) -> Result<()> {
        let row = &self.environment.scenario.observations[request as usize];
        let captured_at = self.environment.scenario.settings.to_timestamp(row.time_s);
        let item = (self.environment.catalog.register_item(request as u32, row, alias, captured_at))
            .with_context(|| format!("alias {alias} or request {request} was admitted twice"))?;
        self.environment.header_catalog.register_item(self.environment.scenario, &item)?;
        self.start_disk_operation(DiskOperation::Put(item));
        Ok(())
    }

    /// Records the reply to `request`, if it is a pending put.
    pub(super) fn finish_put(&mut self, request: RequestId, status: PutStatus) {
        if request < FIRST_INTENT_REQUEST && self.pending_puts.remove(request as u32) {
            self.recorder.record_put(request as u32, status);
        }
    }

    pub(super) fn abandon_puts(&mut self) {
        for observation in std::mem::take(&mut self.pending_puts) {
            self.recorder.record_put(observation, PutStatus::Unknown);
        }
    }

    /// Ranks as the HTTP API does, then reads each listed payload as the client does.
    fn answer_query(&mut self, visit: u32) {
        let scenario = self.environment.scenario;
        let region = scenario.areas[scenario.visits[visit as usize].area].get_region();
        let candidates = self.store.find_items(region);
        if self.environment.options.is_traced {
            let indexes = candidates.iter().map(|item| get_observation_index(item));
            let unreadable = indexes.filter(|index| self.faults.has_read_errors || self.store.is_corrupt(*index));
            self.summary.intact_at_entries.push((visit, self.store.list_intact(), unreadable.collect()));
        }
        let ranking = rank_items(&candidates, region, self.view.get_fleet(), &Query::default(), self.clock);
        let listed = ranking.items.iter().map(|ranked| &candidates[ranked.index]);
        self.pass_event(Event::Pinned { aliases: listed.clone().map(|item| item.alias).collect() });
        let mut observations: Vec<_> =
            listed.filter(|item| self.verify_payload(item)).map(|item| get_observation_index(item)).collect();
        for observation in observations.extract_if(.., |index| self.store.is_corrupt(*index)).map(Some) {
            let (time_s, node) = (self.now_s, self.id);
            self.recorder.record_mismatch(Mismatch { time_s, node, observation, kind: MismatchKind::Payload });
        }
        let headers = self.list_pending_headers(region, &observations);
        let completeness = self.list_completeness(region);
        if self.lacks_claimed_history(region, &completeness) {
            let (time_s, node) = (self.now_s, self.id);
            self.recorder.record_mismatch(Mismatch {
                time_s,
                node,
                observation: None,
                kind: MismatchKind::FalseCompleteness,
            });
        }
        let estimated_recall = self.estimate_recall(region, &candidates);
        self.report_entry(visit, estimated_recall);
        let answer = Answer { visit, observations, headers, completeness, estimated_recall, ..Answer::default() };
        self.recorder.record_answer(answer);
    }

    /// Makes the links carry the entry. No simulated station evaluates it, so its values only have their real size.
    fn report_entry(&mut self, visit: u32, estimated_recall: Option<f64>) {
        let scenario = self.environment.scenario;
        let area = &scenario.areas[scenario.visits[visit as usize].area];
        let entry = EntryReport {
            id: visit,
            entered_at: self.clock,
            area: area.name.clone(),
            fingerprint: u32::MAX,
            values: EntryValues { known_value: 1.0, selected_value: 1.0, own_value: 1.0, hazard_count: 1000 },
            estimated_recall: estimated_recall.map(|recall| recall as f32),
            claim_age_s: Some(3600),
            ..EntryReport::default()
        };
        self.pass_event(Event::GroundEntered { entry: entry.into(), region: area.get_region().clone() });
    }
}
