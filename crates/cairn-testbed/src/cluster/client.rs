//! One robot's software: it sends the scenario's requests through the HTTP API, and checks what comes back.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use cairn_client::{Error, Header, Intent, QueryRequest};
use cairn_model::fleet::NodeId;
use cairn_model::observation::DEFAULT_MEDIA_TYPE;
use tokio::task::JoinSet;

use super::catalog::{build_put_parameters, generate_payload, to_api_time};
use super::host_log::NodeRecord;
use super::{Cluster, ClusterNode};
use crate::run::{Answer, Mismatch, MismatchKind, PutStatus, StatedCompleteness};
use crate::workload::{ClientEvent, ClientRequest, format_intent_name};

struct RobotClient {
    cluster: Arc<Cluster>,
    robot: NodeId,
}

/// Sends each of `events` at its time, or when the previous one has its reply, so that a query sees earlier puts.
pub(super) async fn run_client(cluster: Arc<Cluster>, robot: NodeId, events: Vec<ClientEvent>) -> Result<()> {
    let client = Arc::new(RobotClient { cluster: cluster.clone(), robot });
    let (mut verifications, mut max_lag_ms) = (JoinSet::new(), 0.0);
    for ClientEvent { time_s, request } in events {
        cluster.sleep_until(time_s).await;
        if !client.get_node().is_running() {
            if let ClientRequest::Put { observation } = request {
                client.get_node().log_record(NodeRecord::Put(observation, PutStatus::Down));
            }
            continue;
        }
        let lag_ms = (cluster.get_time_s() - time_s) / cluster.settings.speed * 1e3;
        if lag_ms > max_lag_ms {
            max_lag_ms = lag_ms;
            client.get_node().log_record(NodeRecord::ClientLag(lag_ms));
        }
        match request {
            ClientRequest::Put { observation } => client.put_observation(observation).await?,
            ClientRequest::DeclareIntent { visit } => client.declare_intent(visit).await?,
            ClientRequest::WithdrawIntent { visit } => {
                let name = format_intent_name(visit);
                drop(client.await_reply("withdrawal", client.get_node().get_client().delete_intent(&name)).await);
            }
            ClientRequest::Query { visit } => {
                // An accelerated clock leaves no time to read an answer's payloads before the next capture.
                if let Some((answer, features)) = client.query_area(visit).await {
                    verifications.spawn(client.clone().verify_answer(answer, features));
                }
            }
        }
    }
    verifications.join_all().await;
    Ok(())
}

impl RobotClient {
    fn get_node(&self) -> &ClusterNode {
        self.cluster.get_node_by_id(self.robot)
    }

    fn generate_payload(&self, observation: u32) -> Vec<u8> {
        let size_bytes = self.cluster.scenario.observations[observation as usize].size_bytes;
        generate_payload(observation, self.cluster.settings.scale_size(size_bytes))
    }

    fn record_mismatch(&self, observation: Option<u32>, kind: MismatchKind) {
        let time_s = self.cluster.get_time_s();
        self.get_node().log_record(NodeRecord::Mismatch(Mismatch { time_s, node: self.robot, observation, kind }));
    }

    /// Returns `None` if a fault stops the node first: the requests that are due during a pause must find it down,
    /// and not queue behind this one.
    async fn await_reply<T>(
        &self,
        name: &str,
        reply: impl Future<Output = Result<T, Error>>,
    ) -> Option<Result<T, Error>> {
        let result = tokio::select! {
            biased;
            result = reply => result,
            () = self.get_node().wait_until_down() => return None,
        };
        if let Err(error) = &result
            && error.get_status() != Some(507)
            && self.get_node().is_running()
        {
            let (robot, time_s) = (self.get_node().get_name(), self.cluster.get_time_s());
            let message = format!("{name} on {robot:?} at {time_s:.0} s: {error}");
            self.get_node().log_record(NodeRecord::RequestFailure(message));
        }
        Some(result)
    }

    async fn put_observation(&self, observation: u32) -> Result<()> {
        let (parameters, payload) =
            (build_put_parameters(&self.cluster.scenario, observation)?, self.generate_payload(observation));
        let reply = self.get_node().get_client().put_observation(&parameters, DEFAULT_MEDIA_TYPE, payload);
        let status = match self.await_reply("put", reply).await {
            Some(Ok(response)) => {
                if response.id != self.cluster.catalog.get_id(observation).to_string() {
                    self.record_mismatch(Some(observation), MismatchKind::UnknownId);
                }
                PutStatus::Accepted
            }
            Some(Err(error)) if matches!(error.get_status(), Some(400..500 | 507)) => PutStatus::Refused,
            _ => PutStatus::Unknown,
        };
        self.get_node().log_record(NodeRecord::Put(observation, status));
        Ok(())
    }

    async fn declare_intent(&self, visit: u32) -> Result<()> {
        let (scenario, name) = (&self.cluster.scenario, format_intent_name(visit));
        let row = &scenario.visits[visit as usize];
        let notice = row.notice.with_context(|| format!("visit {visit} has no declared_s"))?;
        let intent = Intent::for_area(&scenario.areas[row.area].name, to_api_time(scenario, notice.expected_s)?);
        let intent = Intent { probability: notice.probability, ..intent };
        self.await_reply("intent", self.get_node().get_client().put_intent(&name, &intent)).await;
        Ok(())
    }

    /// Returns an answer without observations, and the index and header of each observation in its `features`.
    async fn query_area(&self, visit: u32) -> Option<(Answer, Vec<(u32, Header)>)> {
        let scenario = &self.cluster.scenario;
        let query = QueryRequest::for_area(&scenario.areas[scenario.visits[visit as usize].area].name);
        let (start, sent_s) = (Instant::now(), Some(self.cluster.get_time_s()));
        let reply = self.await_reply("query", self.get_node().get_client().query_area(&query)).await?.ok()?;
        let latency_ms = Some(start.elapsed().as_secs_f64() * 1e3);
        let completeness = reply.coverage.iter().filter_map(|(kind, coverage)| {
            let to_seconds =
                |time: jiff::Timestamp| (time.as_millisecond() - scenario.settings.start_at) as f64 / 1000.0;
            Some(StatedCompleteness {
                kind: kind.clone(),
                station: coverage.complete_station.clone()?,
                since_s: to_seconds(coverage.complete_since?),
                through_s: to_seconds(coverage.complete_through?),
                unheard_stations: coverage.unheard_stations.clone().unwrap_or_default(),
            })
        });
        let mut answer =
            Answer { visit, latency_ms, sent_s, completeness: completeness.collect(), ..Answer::default() };
        answer.estimated_recall = reply.estimated_recall;
        let pending = reply.pending.iter().filter_map(|feature| self.verify_header(&feature.properties.header));
        answer.headers = pending.collect();
        let features = reply.features.iter().map(|feature| &feature.properties.header);
        let features: Vec<_> =
            features.filter_map(|header| Some((self.verify_header(header)?, header.clone()))).collect();
        // Each counts as a header until its payload is verified.
        answer.headers.extend(features.iter().map(|(observation, _)| observation));
        // The host may fail before the payloads are verified.
        self.get_node().log_record(NodeRecord::Answer(answer.clone()));
        // This fails only when there is no subscriber.
        let _ = self.cluster.answer_sender.send((visit, Arc::new(reply)));
        Some((answer, features))
    }

    /// Returns the index of the observation that `header` describes, or else records a mismatch.
    fn verify_header(&self, header: &Header) -> Option<u32> {
        let scenario = &self.cluster.scenario;
        let Some(observation) = header.id.parse().ok().and_then(|id| self.cluster.catalog.find_by_id(id)) else {
            self.record_mismatch(None, MismatchKind::UnknownId);
            return None;
        };
        let row = &scenario.observations[observation as usize];
        let mismatch = if header.captured_at.as_millisecond() != scenario.settings.to_timestamp(row.time_s) {
            MismatchKind::CaptureTime
        } else if header.source != scenario.get_name(row.robot) {
            MismatchKind::Source
        } else {
            return Some(observation);
        };
        self.record_mismatch(Some(observation), mismatch);
        None
    }

    /// Fetches each payload. One for which the node gives a clean error stays a header.
    async fn verify_answer(self: Arc<Self>, mut answer: Answer, features: Vec<(u32, Header)>) {
        answer.headers.truncate(answer.headers.len() - features.len());
        for (observation, header) in features {
            match self.await_reply("payload read", self.get_node().get_client().get_payload(&header)).await {
                Some(Ok(payload)) if payload == self.generate_payload(observation) => {
                    answer.observations.push(observation);
                    continue;
                }
                Some(Ok(_) | Err(Error::PayloadMismatch { .. })) => {
                    self.record_mismatch(Some(observation), MismatchKind::Payload);
                }
                _ => {}
            }
            answer.headers.push(observation);
        }
        self.get_node().log_record(NodeRecord::Answer(answer));
    }
}
