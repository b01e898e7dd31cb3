//! Status, metrics, the OpenAPI document and operator records.

use cairn_client::{QueryRequest, Timestamp};
use cairn_model::fleet::{NodeId, Role};
use cairn_model::observation::ObservationId;
use cairn_model::plan::Contact;
use cairn_model::record::Record;
use cairn_node::config::Scope;
use serde_json::Value;

use crate::fixture::{TestNode, build_parameters};

#[tokio::test]
async fn status_and_metrics_report_the_backlog() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    client.put_observation(&build_parameters("scan", 2), "text/plain", "12345").await.unwrap();
    let backlog = client.get_status().await.unwrap().backlog;
    assert_eq!((backlog.count, backlog.bytes, (backlog.oldest_unsaved_age_s.unwrap() / 3600.0).round()), (1, 5, 2.0));

    let metrics = node.build_request("GET", "/metrics").send().await.unwrap().text().await.unwrap();
    for expected in [
        "\ncairn_backlog_bytes 5",
        "\ncairn_refused_puts_total 0",
        "\ncairn_quarantine_files 0",
        "\ncairn_http_request_duration_seconds_count{method=\"POST\",route=\"/v1/observations\",status=\"201\"} 1",
    ] {
        assert!(metrics.contains(expected), "{metrics}");
    }
    assert!(client.get_fleet().await.unwrap().nodes.iter().map(|member| &member.name).eq(["local", "remote"]));
    let areas = client.list_areas().await.unwrap().features;
    assert!(areas.iter().map(|area| &area.properties.name).eq(["valley", "watershed"]));
}

#[tokio::test]
async fn published_plan_and_retraction_take_effect() {
    let (mut node, foreign_node) = (TestNode::start_robot(), TestNode::start_robot());
    let client = node.build_client(Scope::Admin);
    let older = client.put_observation(&build_parameters("scan", 5), "text/plain", "a").await.unwrap();
    let newer = client.put_observation(&build_parameters("scan", 0), "text/plain", "b").await.unwrap();
    let start_at = Timestamp::now().as_millisecond() + 3_600_000;
    let contact = Contact {
        start_at,
        end_at: start_at + 60_000,
        node_a: NodeId(0),
        node_b: NodeId(1),
        rate_ab_bps: 2_000_000,
        rate_ba_bps: 2_000_000,
        is_half_duplex: false,
        delay_ms: 10.0,
        loss: 0.0,
    };
    node.operator.set_plan(&[contact]).unwrap();
    node.operator.retract_ids(&[newer.id.parse::<ObservationId>().unwrap().0]).unwrap();

    let result = client.publish_records(foreign_node.operator.list_records().iter().map(Record::as_bytes)).await;
    assert_eq!(result.unwrap_err().get_status(), Some(400));
    client.publish_records(node.operator.list_records().iter().map(Record::as_bytes)).await.unwrap();

    let answer = client.query_area(&QueryRequest::for_area("valley")).await.unwrap();
    assert!(answer.features.iter().map(|feature| &feature.id).eq([&older.id]));
    assert_eq!(answer.next_contact_at.map(Timestamp::as_millisecond), Some(start_at));
    let status = client.get_status().await.unwrap();
    assert_eq!(
        (status.plan_number, status.coming_passes[0].peer.as_str()),
        (node.operator.get_plan_number(), "remote")
    );
    assert_eq!(status.warnings, ["the contact plan ends within 48 hours"]);
}

#[tokio::test]
async fn manifest_number_changes_with_the_last_page_and_the_version_sum_with_each() {
    let mut node = TestNode::start_with(Role::Station, |_| {});
    let (client, previous_pages) = (node.build_client(Scope::Admin), node.operator.list_records());
    let previous_number = node.operator.get_manifest_number();
    node.operator.retract_ids(&[[1; 32]]).unwrap();
    node.operator.set_address("remote", "127.0.0.1:10".parse().unwrap()).unwrap();
    let (mut numbers, mut sums) = (Vec::new(), Vec::new());
    // The root, then the page of members, which has the same version, and then the retractions.
    for page in node.operator.list_records().iter().filter(|page| !previous_pages.contains(page)) {
        client.publish_records([page.as_bytes()]).await.unwrap();
        numbers.push(client.get_status().await.unwrap().manifest_number);
        let metrics = node.build_request("GET", "/metrics").send().await.unwrap().text().await.unwrap();
        let line = metrics.lines().find(|line| line.starts_with("cairn_fleet_manifest_version_sum{node=\"local\""));
        sums.push(line.expect("the metric of the pages").rsplit_once(' ').unwrap().1.parse::<f64>().unwrap() as u64);
    }
    assert_eq!(numbers, [previous_number, previous_number, node.operator.get_manifest_number()]);
    let expected_sum: u64 = node.operator.list_manifest_records().iter().map(|page| page.version).sum();
    assert!(sums.is_sorted_by(|left, right| left < right) && sums[2] == expected_sum, "{sums:?} of {expected_sum}");
}

#[tokio::test]
async fn openapi_references_resolve() {
    let node = TestNode::start_robot();
    let text = node.build_request("GET", "/openapi.json").send().await.unwrap().text().await.unwrap();
    let document: Value = serde_json::from_str(&text).unwrap();
    let pointers: Vec<_> = text.split("\"$ref\":\"#").skip(1).filter_map(|rest| rest.split('"').next()).collect();
    assert!(pointers.contains(&"/components/schemas/Answer"));
    for pointer in pointers {
        assert!(document.pointer(pointer).is_some(), "{pointer}");
    }
}
