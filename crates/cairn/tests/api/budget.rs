//! A robot's download budget.

use cairn_client::Timestamp;
use cairn_model::fleet::Role;
use cairn_node::config::Scope;
use serde_json::json;

use crate::fixture::{TestNode, expect_problem};

const PATH: &str = "/v1/download-budget";

#[tokio::test]
async fn client_overrides_the_configured_budget_across_restarts() {
    let day_starts_at = Timestamp::from_second(Timestamp::now().as_second() - 3600).unwrap();
    let mut node = TestNode::start_with(Role::Robot, |config| {
        config.download_bytes_per_day = Some(5_000_000);
        config.download_day_starts_at = Some(day_starts_at);
    });
    let client = node.build_client(Scope::Write);
    let configured = client.get_download_budget().await.unwrap();
    assert_eq!((configured.bytes_per_day, configured.is_overridden), (Some(5_000_000), false));
    assert_eq!(configured.day_ends_at, day_starts_at + jiff::SignedDuration::from_hours(24));
    assert_eq!(client.put_download_budget(None).await.unwrap().bytes_per_day, None);
    client.put_download_budget(Some(70)).await.unwrap();

    node.restart_daemon();
    let client = node.build_client(Scope::Write);
    let overridden = client.get_download_budget().await.unwrap();
    assert_eq!((overridden.bytes_per_day, overridden.is_overridden), (Some(70), true));
    assert_eq!(client.delete_download_budget().await.unwrap(), configured);
}

#[tokio::test]
async fn invalid_budget_requests_change_nothing() {
    let node = TestNode::start_with(Role::Robot, |config| config.download_bytes_per_day = Some(9));
    for body in [json!({}), json!({"bytes_per_day": -1}), json!({"bytes_per_day": "1 GB"}), json!({"bytes": 1})] {
        let problem = expect_problem(node.build_request("PUT", PATH).json(&body), 400).await;
        assert!(problem.detail.contains("bytes_per_day"), "{problem:?}");
    }
    let reader = node.build_client(Scope::Read);
    assert_eq!(reader.put_download_budget(None).await.unwrap_err().get_status(), Some(403));
    assert_eq!(reader.get_download_budget().await.unwrap().bytes_per_day, Some(9));

    let station = TestNode::start_with(Role::Station, |_| {});
    expect_problem(station.build_request("GET", PATH), 409).await;
    expect_problem(station.build_request("DELETE", PATH), 409).await;
}
