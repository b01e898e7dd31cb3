//! Waiting for arrivals.

use std::time::{Duration, Instant};

use cairn_client::{Arrivals, PutParameters, QueryRequest, WatchRequest};
use cairn_node::config::Scope;
use serde_json::json;

use crate::fixture::{TestNode, build_parameters, expect_problem};

fn list_ids(arrivals: &Arrivals) -> Vec<&str> {
    arrivals.features.iter().chain(&arrivals.pending).map(|feature| feature.id.as_str()).collect()
}

#[tokio::test]
async fn a_watch_waits_for_a_matching_arrival() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    client.put_observation(&build_parameters("hole", 0), "text/plain", "earlier").await.unwrap();
    let query = QueryRequest { kinds: Some(vec!["hole".into()]), ..QueryRequest::for_area("valley") };
    let answer = client.query_area(&query).await.unwrap();
    let request = WatchRequest { timeout_s: Some(50.0), ..WatchRequest::after_answer(&query, &answer) };
    let reader = node.build_client(Scope::Read);
    let watch = tokio::spawn(async move { reader.watch_area(&request).await });

    let elsewhere = PutParameters { lat: 69.0, ..build_parameters("hole", 0) };
    let just_outside = PutParameters { lat: 68.043, ..build_parameters("hole", 0) };
    for parameters in [elsewhere, just_outside, build_parameters("note", 0)] {
        client.put_observation(&parameters, "text/plain", "other").await.unwrap();
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert!(!watch.is_finished());
    let id = client.put_observation(&build_parameters("hole", 100), "text/plain", "old capture").await.unwrap().id;
    let arrivals = tokio::time::timeout(Duration::from_secs(30), watch).await.unwrap().unwrap().unwrap();
    assert_eq!(list_ids(&arrivals), [id]);
}

#[tokio::test]
async fn a_cursor_loses_nothing_between_requests_or_across_a_restart() {
    let mut node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    client.put_observation(&build_parameters("hole", 0), "text/plain", "earlier").await.unwrap();
    let mut request = WatchRequest { area: Some("valley".into()), timeout_s: Some(0.2), ..WatchRequest::default() };
    let started_at = Instant::now();
    let arrivals = client.watch_area(&request).await.unwrap();
    assert!(list_ids(&arrivals).is_empty() && started_at.elapsed() >= Duration::from_millis(200));

    request.cursor = Some(arrivals.cursor);
    let id = client.put_observation(&build_parameters("scan", 0), "text/plain", "between").await.unwrap().id;
    node.restart_daemon();
    let client = node.build_client(Scope::Read);
    let arrivals = client.watch_area(&request).await.unwrap();
    assert_eq!(list_ids(&arrivals), [id]);
    request.cursor = Some(arrivals.cursor);
    assert!(list_ids(&client.watch_area(&request).await.unwrap()).is_empty());

    let other_node = TestNode::start_robot();
    expect_problem(other_node.build_request("POST", "/v1/watch").json(&request), 410).await;
    for (field, value) in [("cursor", json!("x")), ("timeout_s", json!(51)), ("kinds", json!(["holes"]))] {
        let request = node.build_request("POST", "/v1/watch").json(&json!({"area": "valley", field: value}));
        assert_eq!(expect_problem(request, 400).await.field.as_deref(), Some(field));
    }
}
