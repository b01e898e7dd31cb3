//! Area queries, intents and position.

use cairn_client::{Intent, Position, PutParameters, QueryRequest, Timestamp};
use cairn_node::config::Scope;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::{AREAS, TestNode, VALID_PUT, build_parameters, build_polygon};

#[tokio::test]
async fn answer_is_ranked_by_marginal_value() {
    let node = TestNode::start_robot();
    let (client, mut responses) = (node.build_client(Scope::Write), Vec::new());
    let captures = [
        build_parameters("scan", 24),
        build_parameters("scan", 0),
        build_parameters("hole", 48),
        build_parameters("unlisted", 0),
        PutParameters { lat: 69.0, ..build_parameters("hole", 0) },
    ];
    for parameters in &captures {
        let response = client.put_observation(parameters, "text/plain", "0123456789").await.unwrap();
        // The position of the first hole is two days older than that of the scan before it.
        assert_eq!(response.warnings.len(), usize::from(parameters.kind == "unlisted" || responses.len() == 2));
        responses.push(response);
    }
    for (request, expected, is_truncated) in [
        (json!({"area": "valley"}), &[(2, 2.0), (1, 1.0)][..], false),
        (json!({"geometry": build_polygon(AREAS[0].1), "select": "best"}), &[(2, 2.0), (1, 1.0)], false),
        (json!({"area": "valley", "select": "all"}), &[(2, 2.0), (1, 1.0), (0, 0.0), (3, 0.0)], false),
        (json!({"area": "valley", "kinds": ["scan"]}), &[(1, 1.0)], false),
        (json!({"area": "valley", "since": captures[0].captured_at}), &[(1, 1.0)], false),
        (json!({"area": "valley", "limit": 1}), &[(2, 2.0)], true),
        (json!({"area": "valley", "max_bytes": 19}), &[(2, 2.0)], true),
        (json!({"area": "watershed"}), &[], false),
    ] {
        let response = node.build_request("POST", "/v1/query").body(request.to_string()).send().await.unwrap();
        let answer: Value = response.json().await.unwrap();
        let features = answer["features"].as_array().unwrap();
        assert_eq!(answer["type"], "FeatureCollection");
        assert_eq!((features.len(), &answer["truncated"]), (expected.len(), &json!(is_truncated)), "{request}");
        for (feature, (index, value)) in features.iter().zip(expected) {
            let properties = &feature["properties"];
            assert_eq!(feature["id"], responses[*index].id, "{request}");
            assert_eq!(feature["geometry"], json!({"type": "Point", "coordinates": [-149.95, 68.02]}));
            assert_eq!(properties["captured_at"], captures[*index].captured_at.to_string());
            assert_eq!(properties["source"], "local");
            assert!((properties["value"].as_f64().unwrap() - value).abs() < 0.01, "{request}: {properties}");
        }
    }

    let answer = client.query_area(&QueryRequest::for_area("valley")).await.unwrap();
    let (holes, notes) = (&answer.coverage["hole"], &answer.coverage["note"]);
    // A point covers its cell, but no ground.
    assert_eq!((holes.covered_cell_count, holes.covered_share), (1, 0.0));
    assert_eq!((holes.newest_age_s.unwrap() / 3600.0).round(), 48.0);
    assert_eq!((notes.covered_share, notes.newest_age_s), (0.0, None));
    assert_eq!((answer.catching_up, answer.last_contact_at), (false, None));
}

#[tokio::test]
async fn stalled_puts_delay_no_put_or_query_and_still_finish() {
    let node = TestNode::start_robot();
    let (client, token) = (node.build_client(Scope::Read), node.get_token(Scope::Write));
    let mut stalled_uploads = Vec::new();
    for _ in 0..200 {
        let mut stream = TcpStream::connect(node.address).await.unwrap();
        let headers = format!("Authorization: Bearer {token}\r\nExpect: 100-continue\r\nContent-Length: 1");
        stream.write_all(format!("POST {VALID_PUT} HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes()).await.unwrap();
        let mut interim_response = [0; 25];
        stream.read_exact(&mut interim_response).await.unwrap();
        assert_eq!(&interim_response, b"HTTP/1.1 100 Continue\r\n\r\n");
        stalled_uploads.push(stream);
    }
    assert_eq!(client.query_area(&QueryRequest::for_area("valley")).await.unwrap().features, []);
    assert_eq!(node.build_request("POST", VALID_PUT).body("y").send().await.unwrap().status(), 201);

    for (stream, byte) in stalled_uploads.iter_mut().zip(0..) {
        stream.write_u8(byte).await.unwrap();
    }
    for stream in &mut stalled_uploads {
        let mut status_line = [0; 11];
        stream.read_exact(&mut status_line).await.unwrap();
        assert_eq!(&status_line, b"HTTP/1.1 20");
    }
}

#[tokio::test]
async fn intents_and_position_survive_a_restart() {
    let mut node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let (expected_at, position) =
        (Timestamp::now() + jiff::SignedDuration::from_hours(1), Position { lat: 68.5, lon: -149.5 });
    let named = client.put_intent("leg 1/2?", &Intent::for_area("valley", expected_at)).await.unwrap();
    client.put_intent("survey", &Intent::for_area("valley", expected_at)).await.unwrap();
    let replaced =
        client.put_intent("survey", &Intent::for_geometry(build_polygon(AREAS[1].1), expected_at)).await.unwrap();
    client.put_intent("withdrawn", &Intent::for_area("valley", expected_at)).await.unwrap();
    assert!(client.delete_intent("withdrawn").await.unwrap());
    client.put_position(position).await.unwrap();

    node.restart_daemon();
    let client = node.build_client(Scope::Write);
    assert_eq!(client.get_intent("leg 1/2?").await.unwrap().area.as_deref(), Some("valley"));
    assert_eq!(client.list_intents().await.unwrap().intents, [named, replaced]);
    assert_eq!(client.get_intent("withdrawn").await.unwrap_err().get_status(), Some(404));
    assert!(!client.delete_intent("withdrawn").await.unwrap());
    assert_eq!(client.get_status().await.unwrap().position, Some(position));
}

#[tokio::test]
async fn a_listing_of_an_area_has_every_footprint_that_touches_it() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let mut expected_ids = Vec::new();
    // The valley ends at latitude 68.04, which is 8.9 km south of 68.12.
    for (lat, radius_m, is_match) in
        [(68.12, 8000.0, false), (68.02, 0.0, true), (68.05, 0.0, false), (68.12, 9500.0, true)]
    {
        let parameters = cairn_client::PutParameters { lat, radius_m: Some(radius_m), ..build_parameters("hole", 1) };
        let id = client.put_observation(&parameters, "text/plain", "x").await.unwrap().id;
        if is_match {
            expected_ids.push(id);
        }
    }
    let mut parameters =
        cairn_client::ListParameters { area: Some("valley".into()), limit: Some(1), ..Default::default() };
    for expected_id in expected_ids {
        let page = client.list_observations(&parameters).await.unwrap();
        assert_eq!(page.features[0].id, expected_id);
        parameters.cursor = page.next_cursor;
    }
    assert_eq!(parameters.cursor, None);
}
