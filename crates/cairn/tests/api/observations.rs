//! Puts, reads and the listing.

use std::os::unix::fs::FileExt;

use cairn_client::{Client, Error, ListParameters, PutParameters, QueryRequest, State, StorageClass};
use cairn_model::fleet::Role;
use cairn_node::config::Scope;
use cairn_store::Inspector;
use serde_json::{Value, json};

use crate::fixture::{TestNode, VALID_PUT, build_parameters, expect_problem};

async fn read_payload(client: &Client, id: &str) -> Vec<u8> {
    client.get_payload(&client.get_observation(id).await.unwrap().header).await.unwrap().into()
}

#[tokio::test]
async fn put_is_idempotent_and_survives_a_restart() {
    let mut node = TestNode::start_robot();
    let path = format!("{VALID_PUT}&radius_m=40.5&importance=0.3&properties={{\"depth_m\":2}}");
    let mut ids = Vec::new();
    for expected_status in [201, 200] {
        let request = node.build_request("POST", &path).header("content-type", "text/html").body("<script>");
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), expected_status);
        ids.push(response.json::<Value>().await.unwrap()["id"].as_str().unwrap().to_owned());
        node.restart_daemon();
    }
    assert_eq!(ids[0], ids[1]);

    let path = format!("/v1/observations/{}", ids[0]);
    let header: Value = node.build_request("GET", &path).send().await.unwrap().json().await.unwrap();
    let expected = json!({
        "id": ids[0], "source": "local", "captured_at": "2026-07-01T00:00:00Z", "kind": "scan", "lat": 68.02,
        "lon": -149.95, "radius_m": 40.5, "importance": 0.3, "media_type": "text/html", "properties": {"depth_m": 2},
        "size_bytes": 8, "payload_hash": blake3::hash(b"<script>").to_string(), "state": "local",
    });
    assert_eq!(header, expected);

    let response = node.build_request("GET", &format!("{path}/payload")).send().await.unwrap();
    for (name, expected) in [
        ("content-type", "text/html"),
        ("content-disposition", "attachment"),
        ("content-security-policy", "sandbox"),
        ("x-content-type-options", "nosniff"),
    ] {
        assert!(response.headers()[name].to_str().unwrap().starts_with(expected), "{name}");
    }
    assert_eq!(response.text().await.unwrap(), "<script>");
    let explanation = node.build_client(Scope::Read).get_explanation(&ids[0]).await.unwrap();
    assert_eq!((explanation.state, explanation.storage_class), (State::Local, Some(StorageClass::Custody)));
}

#[tokio::test]
async fn chunked_upload_equals_one_with_a_length() {
    let node = TestNode::start_robot();
    let payload: Vec<u8> = (0..9_000_000).map(|index| (index % 251) as u8).collect();
    let encode_chunk = |chunk: &[u8]| [format!("{:x}\r\n", chunk.len()).as_bytes(), chunk, b"\r\n"].concat();
    let body: Vec<u8> = payload.chunks(70_001).chain([&[][..]]).flat_map(encode_chunk).collect();
    let response = node.send_raw_put("Transfer-Encoding: chunked", &body).await;
    assert!(response.starts_with("HTTP/1.1 201"), "{response}");

    let repeat = node.build_request("POST", VALID_PUT).body(payload.clone()).send().await.unwrap();
    assert_eq!(repeat.status(), 200);
    let repeat: Value = repeat.json().await.unwrap();
    assert!(read_payload(&node.build_client(Scope::Read), repeat["id"].as_str().unwrap()).await == payload);
}

#[tokio::test]
async fn full_robot_refuses_puts_and_keeps_everything_unsaved() {
    let node = TestNode::start_with(Role::Robot, |config| config.storage_bytes = 4 << 20);
    let (client, parameters, mut ids) = (node.build_client(Scope::Write), build_parameters("scan", 0), Vec::new());
    let build_payload = |index: usize| vec![index as u8; 300_000];
    let error = loop {
        match client.put_observation(&parameters, "image/png", build_payload(ids.len())).await {
            Ok(response) => ids.push(response.id),
            Err(error) => break error,
        }
        assert!(ids.len() <= 14, "the quota holds at most 14 payloads");
    };
    assert!(error.get_status() == Some(507) && ids.len() >= 5, "{error} after {} puts", ids.len());
    let response = node.send_raw_put("Content-Length: 30000000", &vec![0; 30_000_000]).await;
    assert!(response.starts_with("HTTP/1.1 507"), "{response}");

    let status = client.get_status().await.unwrap();
    assert_eq!((status.full, status.backlog.count, status.removals.evicted), (true, ids.len() as u64, 0));
    assert!(!client.put_observation(&parameters, "image/png", build_payload(0)).await.unwrap().is_new);
    assert_eq!(client.query_area(&QueryRequest::for_area("valley")).await.unwrap().features.len(), 1);
    for (index, id) in ids.iter().enumerate() {
        assert!(read_payload(&client, id).await == build_payload(index));
    }
}

#[tokio::test]
async fn altered_payload_is_an_error() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let id = client.put_observation(&build_parameters("scan", 0), "image/png", vec![7; 200_000]).await.unwrap().id;
    let mut header = client.get_observation(&id).await.unwrap().header;
    header.payload_hash = "0".repeat(64);
    assert!(matches!(client.get_payload(&header).await, Err(Error::PayloadMismatch { .. })));

    let inspector = Inspector::open(&node.operator.get_bundle_directory("local").join("data")).unwrap();
    let (path, offset) = inspector.locate_byte(&inspector.list_payloads().unwrap()[0], 199_999);
    std::fs::File::options().write(true).open(path).unwrap().write_all_at(&[8], offset).unwrap();
    let problem = expect_problem(node.build_request("GET", &format!("/v1/observations/{id}/payload")), 404).await;
    assert!(problem.detail.contains("failed verification"), "{problem:?}");
    assert!(client.query_area(&QueryRequest::for_area("valley")).await.unwrap().features.is_empty());
    assert_eq!(client.get_status().await.unwrap().removals.quarantined, 1);
}

#[tokio::test]
async fn listing_filters_and_pages_in_arrival_order() {
    let node = TestNode::start_robot();
    let (client, mut ids) = (node.build_client(Scope::Write), Vec::new());
    let put_row = async |(kind, lon, day): (&str, f64, u8)| {
        let parameters = PutParameters::new(kind, 68.0, lon, format!("2026-07-0{day}T00:00:00Z").parse().unwrap());
        client.put_observation(&parameters, "text/plain", "x").await.unwrap().id
    };
    for row in [("scan", -150.0, 5), ("hole", 179.5, 3), ("scan", -179.5, 4)] {
        ids.push(put_row(row).await);
    }
    for (filters, expected) in [
        ("bbox=&datetime=&kind=&source=&cursor=", &[0, 1, 2][..]),
        ("kind=scan&source=local", &[0, 2]),
        ("source=remote", &[]),
        ("bbox=-151,67,-149,69", &[0]),
        ("bbox=179,67,-179,69", &[1, 2]),
        ("datetime=2026-07-04T00:00:00Z/..", &[0, 2]),
        ("datetime=2026-07-03T02:00:00%2B02:00", &[1]),
    ] {
        let response = node.build_request("GET", &format!("/v1/observations?{filters}")).send().await.unwrap();
        let page: cairn_client::Page = response.json().await.unwrap();
        assert!(
            page.features.iter().map(|feature| &feature.id).eq(expected.iter().map(|index| &ids[*index])),
            "{filters}"
        );
    }

    let read_page = async |cursor| {
        client.list_observations(&ListParameters { cursor, limit: Some(2), ..ListParameters::default() }).await.unwrap()
    };
    let last_page = read_page(read_page(None).await.next_cursor).await;
    assert_eq!((&last_page.features[0].id, &last_page.next_cursor), (&ids[2], &None));
    let late_id = put_row(("scan", 0.0, 1)).await;
    assert_eq!(read_page(Some(last_page.resume_cursor)).await.features[0].id, late_id);
}

#[tokio::test]
async fn station_without_a_peer_reports_catching_up() {
    let node = TestNode::start_with(Role::Station, |_| {});
    let client = node.build_client(Scope::Read);
    assert!(client.get_status().await.unwrap().catching_up);
    assert!(client.query_area(&QueryRequest::for_area("valley")).await.unwrap().catching_up);
    expect_problem(node.build_request("GET", "/v1/observations"), 503).await;
    let intent = json!({"area": "valley", "expected_at": "2040-01-01T00:00:00Z"});
    let satellite = TestNode::start_with(Role::Satellite, |_| {});
    expect_problem(satellite.build_request("PUT", "/v1/intents/a").json(&intent), 409).await;
}
