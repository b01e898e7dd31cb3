//! Bad requests get a problem document that names the field, and change nothing.

use cairn_model::fleet::Role;
use cairn_node::config::Scope;
use serde_json::json;

use crate::fixture::{TestNode, VALID_PUT, build_polygon, expect_problem};

async fn assert_node_is_empty(node: &TestNode) {
    let client = node.build_client(Scope::Read);
    let status = client.get_status().await.unwrap();
    let used_bytes = status.storage.custody_bytes + status.storage.cache_bytes + status.storage.partial_bytes;
    assert_eq!((status.observation_count, used_bytes, status.position), (0, 0, None));
    assert_eq!(client.list_observations(&Default::default()).await.unwrap().features, []);
    assert_eq!(client.list_intents().await.unwrap().intents, []);
}

#[tokio::test]
async fn invalid_put_parameters_are_named() {
    let node = TestNode::start_robot();
    let long_properties = json!({"text": "x".repeat(1024)}).to_string();
    for (field, value) in [
        ("lat", "90.5"),
        ("lat", "NaN"),
        ("lat", "68,5"),
        ("lon", "inf"),
        ("kind", ""),
        ("captured_at", "2026-07-01T00:00:00"),
        ("captured_at", "1800000000"),
        ("radius_m", "-1"),
        ("radius_m", "1000000"),
        ("importance", "0"),
        ("importance", "1.5"),
        ("properties", "[1]"),
        ("properties", &long_properties),
        ("radius", "5"),
    ] {
        let (path, query) = VALID_PUT.split_once('?').unwrap();
        let others: Vec<_> = query.split('&').filter(|pair| !pair.starts_with(field)).collect();
        let request = node.build_request("POST", &format!("{path}?{}&{field}={value}", others.join("&")));
        let problem = expect_problem(request.body("x"), 400).await;
        assert!(problem.field.as_deref() == Some(field) && problem.detail.contains(field), "{problem:?}");
        assert!(value.len() > 80 || problem.detail.contains(value), "{problem:?}");
    }
    assert_eq!(expect_problem(node.build_request("POST", VALID_PUT), 400).await.field.unwrap(), "size_bytes");
    assert_node_is_empty(&node).await;
}

#[tokio::test]
async fn oversized_and_interrupted_uploads_store_nothing() {
    let node = TestNode::start_with(Role::Robot, |config| config.max_payload_bytes = 1 << 20);
    let build_chunk = |declared_bytes: usize, sent_bytes| {
        [format!("{declared_bytes:x}\r\n").into_bytes(), vec![0; sent_bytes]].concat()
    };
    for (framing_header, body, expected_status) in [
        ("Content-Length: 30000000", vec![0; 30_000_000], 413),
        ("Content-Length: 99999999999\r\nExpect: 100-continue", vec![], 413),
        ("Transfer-Encoding: chunked", build_chunk(30_000_000, 30_000_000), 413),
        ("Content-Length: 900000", vec![0; 600_000], 400),
        ("Transfer-Encoding: chunked", build_chunk(900_000, 600_000), 400),
    ] {
        let response = node.send_raw_put(framing_header, &body).await;
        assert!(response.starts_with(&format!("HTTP/1.1 {expected_status}")), "{framing_header}: {response}");
    }
    assert_node_is_empty(&node).await;
    assert!(node.send_raw_put("Content-Length: 1048576", &vec![0; 1 << 20]).await.starts_with("HTTP/1.1 201"));
}

#[tokio::test]
async fn invalid_json_members_are_named() {
    let node = TestNode::start_robot();
    let (query, intent, position) = (("POST", "/v1/query"), ("PUT", "/v1/intents/a"), ("PUT", "/v1/position"));
    let (world, time) = (build_polygon([-180.0, -90.0, 180.0, 90.0]), "2040-01-01T00:00:00Z");
    for ((method, path), body, field) in [
        (query, json!({}), "area"),
        (query, json!({"area": "valley", "geometry": world}), "area"),
        (query, json!({"area": "nowhere"}), "area"),
        (query, json!({"geometry": world}), "geometry"),
        (query, json!({"geometry": 5}), "geometry"),
        (query, json!({"area": "valley", "kinds": ["hoel"]}), "kinds"),
        (query, json!({"area": "valley", "kinds": []}), "kinds"),
        (query, json!({"area": "valley", "limit": -1}), "limit"),
        (query, json!({"area": "valley", "since": "yesterday"}), "since"),
        (query, json!({"area": "valley", "select": "some"}), "select"),
        (query, json!({"area": "valley", "kind": "scan"}), "kind"),
        (intent, json!({"area": "valley"}), "expected_at"),
        (intent, json!({"geometry": world, "expected_at": time}), "geometry"),
        (intent, json!({"area": "valley", "expected_at": time, "expires_at": "2039-01-01T00:00:00Z"}), "expires_at"),
        (intent, json!({"area": "valley", "expected_at": time, "name": "b"}), "name"),
        (intent, json!({"area": "valley", "expected_at": time, "kinds": ["hoel"]}), "kinds"),
        (intent, json!({"area": "valley", "expected_at": time, "probability": 0}), "probability"),
        (intent, json!({"area": "valley", "expected_at": time, "probability": 80}), "probability"),
        (intent, json!({"expected_at": time}), "area"),
        (intent, json!({"expected_at": time, "ids": []}), "ids"),
        (intent, json!({"expected_at": time, "ids": ["12"]}), "ids"),
        (intent, json!({"expected_at": time, "ids": ["0".repeat(64)]}), "ids"),
        (intent, json!({"expected_at": time, "ids": vec!["0".repeat(64); 257]}), "ids"),
        (("PUT", "/v1/intents/%1B"), json!({"area": "valley", "expected_at": time}), "name"),
        (position, json!({"lat": 68, "lon": 181}), "lon"),
        (position, json!({"lat": null, "lon": 0}), "lat"),
        (("POST", "/v1/admin/records"), json!({"records": ["00"]}), "records[0]"),
    ] {
        let problem = expect_problem(node.build_request(method, path).json(&body), 400).await;
        assert!(problem.field.as_deref() == Some(field) && problem.detail.contains(field), "{body}: {problem:?}");
    }
    let nested = format!("{{\"geometry\":{}", "[".repeat(100_000));
    for (body, expected_status) in [("{".into(), 400), ("[]".into(), 400), (nested, 400), (" ".repeat(3 << 20), 413)] {
        expect_problem(node.build_request("POST", "/v1/query").body(body), expected_status).await;
    }
    assert_node_is_empty(&node).await;
}

#[tokio::test]
async fn invalid_paths_and_filters_get_problem_documents() {
    let node = TestNode::start_robot();
    for (path, expected_status, field) in [
        ("/v1/observations/abc", 400, Some("id")),
        ("/v1/observations/%FF", 400, None),
        (&format!("/v1/observations/{:064}", 0), 404, Some("id")),
        (&format!("/v1/observations/{:064}/payload", 0), 404, Some("id")),
        ("/v1/observations?bbox=1,2,3", 400, Some("bbox")),
        ("/v1/observations?bbox=0,5,1,4", 400, Some("bbox")),
        ("/v1/observations?datetime=2026-07-02T00:00:00Z/2026-07-01T00:00:00Z", 400, Some("datetime")),
        ("/v1/observations?source=nobody", 400, Some("source")),
        ("/v1/observations?cursor=x", 400, Some("cursor")),
        ("/v1/observations?limit=0", 400, Some("limit")),
        ("/v1/observations?kind=a&kind=b", 400, Some("kind")),
        ("/v2/status", 404, None),
        ("/v1/query", 405, None),
    ] {
        assert_eq!(expect_problem(node.build_request("GET", path), expected_status).await.field.as_deref(), field);
    }
}
