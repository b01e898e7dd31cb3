//! The requests that a scenario's clients make. The simulator and the cluster replay the same lists.

use crate::scenario::Scenario;

/// `observation` and `visit` are row indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientRequest {
    Put { observation: u32 },
    DeclareIntent { visit: u32 },
    Query { visit: u32 },
    WithdrawIntent { visit: u32 },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ClientEvent {
    pub time_s: f64,
    pub request: ClientRequest,
}

/// Returns the name of the intent that `visit` declares.
pub fn format_intent_name(visit: u32) -> String {
    format!("visit-{visit}")
}

/// Returns each node's requests in time order, by node index. A put precedes a query of the same time.
pub fn list_client_events(scenario: &Scenario) -> Vec<Vec<ClientEvent>> {
    let mut events = vec![Vec::new(); scenario.nodes.len()];
    for (observation, row) in (0..).zip(&scenario.observations) {
        events[row.robot.index()].push(ClientEvent { time_s: row.time_s, request: ClientRequest::Put { observation } });
    }
    for (visit, row) in (0..).zip(&scenario.visits) {
        let withdrawn_s = row.notice.map(|notice| row.entry_s.unwrap_or(notice.expected_s).max(notice.declared_s));
        for (time_s, request) in [
            (row.notice.map(|notice| notice.declared_s), ClientRequest::DeclareIntent { visit }),
            (row.entry_s, ClientRequest::Query { visit }),
            (withdrawn_s, ClientRequest::WithdrawIntent { visit }),
        ] {
            events[row.robot.index()].extend(time_s.map(|time_s| ClientEvent { time_s, request }));
        }
    }
    for node_events in &mut events {
        node_events.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    }
    events
}
