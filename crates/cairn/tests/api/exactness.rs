//! What the node accepts comes back exactly, and what it cannot return exactly is refused.

use cairn_client::{ListParameters, PutParameters, QueryRequest};
use cairn_node::config::Scope;
use serde_json::{Value, json};

use crate::fixture::{AREAS, TestNode, VALID_PUT, build_parameters, build_polygon, expect_problem};

fn nest_arrays(depth: usize) -> String {
    format!(r#"{{"a":{}{}}}"#, "[".repeat(depth), "]".repeat(depth))
}

#[tokio::test]
async fn properties_keep_their_numbers_in_every_response() {
    const EXPECTED: &str =
        r#"{"id":211493553285431101234567890123456789012,"pi":3.14159265358979323846,"text":"a \" b"}"#;
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let parameters = PutParameters { properties: Some(EXPECTED.replace(',', ",\n ")), ..build_parameters("hole", 0) };
    let id = client.put_observation(&parameters, "text/plain", "payload").await.unwrap().id;
    for text in [
        serde_json::to_string(&client.get_observation(&id).await.unwrap()).unwrap(),
        serde_json::to_string(&client.list_observations(&ListParameters::default()).await.unwrap()).unwrap(),
        serde_json::to_string(&client.query_area(&QueryRequest::for_area("valley")).await.unwrap()).unwrap(),
        node.build_request("GET", "/stac/search").send().await.unwrap().text().await.unwrap(),
    ] {
        assert!(text.contains(EXPECTED), "{text}");
    }
}

#[tokio::test]
async fn a_key_that_the_json_parser_reserves_is_refused() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    for properties in
        [r#"{"$serde_json::private::RawValue":1}"#, r#"{"a":{ "\u0024serde_json::private::RawValue":"1"}}"#]
    {
        let parameters = PutParameters { properties: Some(properties.into()), ..build_parameters("hole", 0) };
        let result = client.put_observation(&parameters, "text/plain", "payload").await;
        assert_eq!(result.err().and_then(|error| error.get_status()), Some(400), "{properties}");
    }
    let archived: cairn_client::Properties = r#"{"$serde_json::private::RawValue":1}"#.parse().unwrap();
    assert_eq!(archived.to_string(), r#"{"serde_json::private::RawValue":1}"#);
    let parameters = PutParameters { properties: Some(" {\"price\": \"$1\"}\n".into()), ..build_parameters("hole", 0) };
    client.put_observation(&parameters, "text/plain", "payload").await.unwrap();
    let answer = client.query_area(&QueryRequest::for_area("valley")).await.unwrap();
    assert_eq!(answer.features[0].properties.header.properties["price"], "$1");
}

/// Earlier releases have accepted such properties.
#[tokio::test]
async fn the_client_reads_the_deepest_properties_that_a_header_can_have() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let parameters = PutParameters { properties: Some(nest_arrays(1)), ..build_parameters("hole", 0) };
    client.put_observation(&parameters, "text/plain", "payload").await.unwrap();
    let read_deepened = async |request: reqwest::RequestBuilder| {
        request.send().await.unwrap().text().await.unwrap().replace(&nest_arrays(1), &nest_arrays(126))
    };
    let answer = read_deepened(node.build_request("POST", "/v1/query").json(&json!({"area": "valley"}))).await;
    let answer: cairn_client::Answer = serde_json::from_str(&answer).unwrap();
    let page = read_deepened(node.build_request("GET", "/v1/observations")).await;
    let page: cairn_client::Page = serde_json::from_str(&page).unwrap();
    for header in [&answer.features[0].properties.header, &page.features[0].properties] {
        assert_eq!(serde_json::to_string(&header.properties).unwrap(), nest_arrays(126));
    }
}

#[tokio::test]
async fn the_client_refuses_an_intent_name_that_a_url_would_drop_and_the_node_accepts_it() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let intent = cairn_client::Intent::for_area("valley", "2027-01-01T00:00:00Z".parse().unwrap());
    client.put_intent("progress", &intent).await.unwrap();
    for name in [".", ".."] {
        let errors = [
            client.put_intent(name, &intent).await.err(),
            client.get_intent(name).await.err(),
            client.get_intent_progress(name).await.err(),
            client.delete_intent(name).await.err(),
        ];
        assert!(errors.iter().all(|error| matches!(error, Some(cairn_client::Error::InvalidName(_)))), "{errors:?}");

        let (token, body) = (node.get_token(Scope::Write), serde_json::to_string(&intent).unwrap());
        let request = format!(
            "PUT /v1/intents/{name} HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Type: application/json\r\n\
             Connection: close\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
        let (mut stream, mut response) = (tokio::net::TcpStream::connect(node.address).await.unwrap(), String::new());
        tokio::io::AsyncWriteExt::write_all(&mut stream, request.as_bytes()).await.unwrap();
        tokio::io::AsyncReadExt::read_to_string(&mut stream, &mut response).await.unwrap();
        assert!(
            response.starts_with("HTTP/1.1 200") && response.contains(&format!(r#""name":"{name}""#)),
            "{response}"
        );
    }
    let intents: serde_json::Value =
        node.build_request("GET", "/v1/intents").send().await.unwrap().json().await.unwrap();
    let names = intents["intents"].as_array().unwrap().iter().map(|intent| intent["name"].as_str().unwrap());
    assert_eq!(Vec::from_iter(names), [".", "..", "progress"]);
}

#[tokio::test]
async fn input_that_some_client_could_not_read_back_is_refused() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    for (depth, expected_status) in [(111, None), (112, Some(400))] {
        let parameters = PutParameters { properties: Some(nest_arrays(depth)), ..build_parameters("hole", 0) };
        let result = client.put_observation(&parameters, "text/plain", "payload").await;
        assert_eq!(result.err().and_then(|error| error.get_status()), expected_status);
    }
    let properties: Value = serde_json::from_str(&nest_arrays(123)).unwrap();
    let feature = json!({"type": "Feature", "geometry": build_polygon(AREAS[0].1), "properties": properties});
    let line = json!({"type": "LineString", "coordinates": [[10, 68], [10, 68.1]]});
    let (time, year_zero) = ("2027-01-01T00:00:00Z", "0000-01-01T00:00:00Z");
    for (field, intent) in [
        ("geometry", json!({"geometry": feature, "expected_at": time})),
        ("expected_at", json!({"area": "valley", "expected_at": year_zero})),
        (
            "route.times",
            json!({"route": {"geometry": line, "buffer_m": 1, "times": [year_zero, time]}, "expected_at": time}),
        ),
    ] {
        let problem = expect_problem(node.build_request("PUT", "/v1/intents/next").json(&intent), 400).await;
        assert_eq!(problem.field.as_deref(), Some(field));
    }
}

#[tokio::test]
async fn a_put_whose_bytes_would_be_altered_is_refused() {
    let node = TestNode::start_robot();
    let latin1 = node.build_request("POST", &format!("{VALID_PUT}&properties=%7B%22R%F8ros%22:1%7D")).body("x");
    assert_eq!(expect_problem(latin1, 400).await.field.as_deref(), Some("properties"));
    for (headers, body) in [
        ("Transfer-Encoding: gzip, chunked", "1\r\nx\r\n0\r\n\r\n"),
        ("Transfer-Encoding: deflate\r\nTransfer-Encoding: chunked", "1\r\nx\r\n0\r\n\r\n"),
        ("Content-Range: bytes 0-0/2\r\nContent-Length: 1", "x"),
    ] {
        let response = node.send_raw_put(headers, body.as_bytes()).await;
        assert!(response.starts_with("HTTP/1.1 400"), "{headers}: {response}");
    }
    assert_eq!(node.build_client(Scope::Read).get_status().await.unwrap().observation_count, 0);
}
