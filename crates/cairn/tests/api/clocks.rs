//! Puts with wrong times and positions.

use cairn_client::{Client, Position, PutParameters, QueryRequest};
use cairn_model::record::Record;
use cairn_node::config::Scope;
use jiff::ToSpan;
use serde_json::json;

use crate::fixture::{TestNode, build_parameters};

const YEAR_HOURS: i64 = 365 * 24;

async fn put_and_get_warnings(client: &Client, parameters: PutParameters) -> String {
    client.put_observation(&parameters, "text/plain", "payload").await.unwrap().warnings.join("\n")
}

#[tokio::test]
async fn future_capture_warns_is_flagged_and_hides_no_older_scan() {
    let mut node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let warnings = put_and_get_warnings(&client, build_parameters("scan", -YEAR_HOURS)).await;
    assert!(warnings.contains("is in the future"), "{warnings}");
    let older_id = client.put_observation(&build_parameters("scan", 1), "text/plain", "older").await.unwrap().id;
    for _ in 0..2 {
        let answer = node.build_client(Scope::Read).query_area(&QueryRequest::for_area("valley")).await.unwrap();
        let flags: Vec<_> = answer.features.iter().map(|feature| feature.properties.captured_in_future).collect();
        assert_eq!((&answer.features[0].id, &flags[..]), (&older_id, &[false, true][..]));
        assert!(answer.coverage["scan"].newest_age_s >= Some(3600.0), "{:?}", answer.coverage);
        node.restart_daemon();
    }
}

/// The node's clock is behind the capture's, as after a restart in 1970 or beside a robot whose clock is fast.
#[tokio::test]
async fn since_and_a_retracted_period_take_the_signed_time_of_a_capture_in_the_nodes_future() {
    let mut node = TestNode::start_robot();
    let (client, parameters) = (node.build_client(Scope::Admin), build_parameters("hole", -YEAR_HOURS));
    let id = client.put_observation(&parameters, "text/plain", "payload").await.unwrap().id;
    let query = QueryRequest { since: Some(parameters.captured_at - 1.minute()), ..QueryRequest::for_area("valley") };
    let features = client.query_area(&query).await.unwrap().features;
    assert!(features.iter().map(|feature| &feature.id).eq([&id]));

    let captured_at = parameters.captured_at.as_millisecond();
    node.operator.retract_period(&features[0].properties.header.source, captured_at - 1..captured_at + 1).unwrap();
    client.publish_records(node.operator.list_records().iter().map(Record::as_bytes)).await.unwrap();
    assert!(client.query_area(&query).await.unwrap().features.is_empty());
}

#[tokio::test]
async fn newest_plausible_position_counts() {
    let mut node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let reported = Position { lat: 68.5, lon: -149.0 };
    client.put_position(reported).await.unwrap();
    for (parameters, expected) in [
        (build_parameters("scan", 30 * 24), "before the time of the robot's latest position"),
        (PutParameters { lat: 0.0, lon: 0.0, ..build_parameters("scan", -1) }, "without a fix"),
        (PutParameters { lon: 149.0, ..build_parameters("scan", -1) }, "too far"),
    ] {
        let warnings = put_and_get_warnings(&client, parameters).await;
        assert!(warnings.contains(expected), "{warnings}");
    }
    let response = node.build_request("PUT", "/v1/position").json(&json!({"lat": 0, "lon": 0})).send().await.unwrap();
    assert_eq!(response.status(), 400);
    for _ in 0..2 {
        assert_eq!(node.build_client(Scope::Read).get_status().await.unwrap().position, Some(reported));
        node.restart_daemon();
    }

    let client = node.build_client(Scope::Write);
    let captured = PutParameters { captured_at: cairn_client::Timestamp::now(), ..build_parameters("scan", 0) };
    assert_eq!(put_and_get_warnings(&client, captured).await, "");
    assert_eq!(client.get_status().await.unwrap().position, Some(Position { lat: 68.02, lon: -149.95 }));
}
