//! Footprints, routes and corrections.

use cairn_client::{Answer, Client, Footprint, ListParameters, PutParameters, QueryRequest, Route, Select, Timestamp};
use cairn_node::config::Scope;
use serde_json::{Value, json};

use crate::fixture::{TestNode, VALID_PUT, build_parameters, build_polygon, expect_problem};

/// One metre in degrees of latitude, and of longitude in the valley.
const NORTH_M: f64 = 1.0 / 111_195.0;
const EAST_M: f64 = NORTH_M / 0.374_28;

/// Returns the longitude and latitude of a point at these distances from the middle of the valley.
fn locate_point(east_m: f64, north_m: f64) -> [f64; 2] {
    [-149.95 + east_m * EAST_M, 68.02 + north_m * NORTH_M].map(|degrees| (degrees * 1e7).round() / 1e7)
}

fn build_capture(kind: &str, [lon, lat]: [f64; 2]) -> PutParameters {
    PutParameters { lat, lon, ..build_parameters(kind, 1) }
}

async fn put_capture(client: &Client, parameters: &PutParameters) -> String {
    client.put_observation(parameters, "text/plain", "payload").await.unwrap().id
}

fn list_ids(answer: &Answer) -> Vec<&str> {
    let mut ids: Vec<_> = answer.features.iter().map(|feature| feature.id.as_str()).collect();
    ids.sort_unstable();
    ids
}

#[track_caller]
fn check_ids<'a>(answer: &Answer, expected: impl IntoIterator<Item = &'a String>) {
    let mut expected: Vec<_> = expected.into_iter().collect();
    expected.sort_unstable();
    assert_eq!(list_ids(answer), expected);
}

#[tokio::test]
async fn a_corridor_and_a_route_list_every_hole_that_they_touch() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let mut ids = Vec::new();
    for index in 0..40 {
        let position = locate_point(f64::from(index % 2) * 11.0, f64::from(index) * 45.0 - 900.0);
        ids.push(put_capture(&client, &PutParameters { radius_m: Some(2.0), ..build_capture("hole", position) }).await);
    }
    put_capture(&client, &build_capture("hole", locate_point(200.0, 0.0))).await;
    let ([west, south], [east, north]) = (locate_point(-10.0, -1000.0), locate_point(10.0, 1000.0));
    let corridor = QueryRequest::for_geometry(build_polygon([west, south, east, north]));
    check_ids(&client.query_area(&corridor).await.unwrap(), &ids);

    let start_at = Timestamp::from_second(1_800_000_000).unwrap();
    let times = Some(vec![start_at, Timestamp::from_second(1_800_002_000).unwrap()]);
    let route = Route { times, ..Route::new(&[locate_point(0.0, -1000.0), locate_point(0.0, 1000.0)], 10.0) };
    let answer = client.query_area(&QueryRequest::for_route(route.clone())).await.unwrap();
    check_ids(&answer, &ids);
    assert!((15..22).contains(&answer.cell_count), "2 km cross {} cells", answer.cell_count);
    let tenth = &answer.features.iter().find(|feature| feature.id == ids[10]).unwrap().properties;
    // Its centre is at 550 m. The buffer reaches 10 m ahead, and its radius is 2 m.
    assert_eq!(tenth.route_offset_m.unwrap().round(), 538.0);
    assert_eq!(tenth.passed_at.unwrap().duration_since(start_at).as_secs_f64().round(), 538.0);

    let limited = client.query_area(&QueryRequest { limit: Some(1), ..QueryRequest::for_route(route) }).await.unwrap();
    assert_eq!((limited.features.len(), limited.truncated, limited.coverage["hole"].observation_count), (1, true, 40));
}

#[tokio::test]
async fn a_thin_scan_claims_only_its_ground_and_hides_nothing_beside_it() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let beside = put_capture(&client, &PutParameters { lat: 68.022, ..build_parameters("scan", 5) }).await;
    let ends = [locate_point(-500.0, 0.0), locate_point(500.0, 0.0)];
    let strip = put_capture(&client, &build_parameters("scan", 0).with_line(ends, 20.0)).await;
    let answer = client.query_area(&QueryRequest::for_area("valley")).await.unwrap();
    check_ids(&answer, [&beside, &strip]);
    assert!((2..=6).contains(&answer.coverage["scan"].covered_cell_count), "{:?}", answer.coverage);

    let header = client.get_observation(&strip).await.unwrap().header;
    assert_eq!((&header.footprint, header.width_m), (&Some(Footprint::LineString(ends.into())), Some(20.0)));
    assert!((510.0..512.0).contains(&header.radius_m), "{header:?}");
    assert!(answer.features.iter().any(|feature| feature.properties.header == header));
}

/// The shapes get each kind of key of the index, and each way of storing the outline.
#[tokio::test]
async fn outlines_of_every_size_match_only_where_they_lie() {
    let mut node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let mut cases = Vec::new();
    for (radius_m, vertex_count, padding_bytes) in [(400.0, 8, 0), (3000.0, 8, 0), (9000.0, 64, 0), (6000.0, 64, 700)] {
        let locate_vertex = |index: i32| {
            let angle = std::f64::consts::TAU * f64::from(index % vertex_count) / f64::from(vertex_count);
            locate_point(radius_m * angle.cos(), radius_m * angle.sin())
        };
        let vertices: Vec<_> = (0..=vertex_count).map(locate_vertex).collect();
        let properties = Some(json!({"padding": "x".repeat(padding_bytes)}).to_string());
        let capture = PutParameters { properties, ..build_parameters("hole", 1) };
        let line = put_capture(&client, &capture.clone().with_line(&vertices[1..], 1.0)).await;
        let polygon = put_capture(&client, &capture.with_polygon(vertices)).await;
        cases.push((radius_m, line, polygon));
    }
    for _ in 0..2 {
        let client = node.build_client(Scope::Read);
        let query_westwards = async |from_m: f64, to_m: f64| {
            let route = Route::new(&[locate_point(-from_m, 0.0), locate_point(-to_m, 0.0)], 0.0);
            client.query_area(&QueryRequest::for_route(route)).await.unwrap()
        };
        for (radius_m, line, polygon) in &cases {
            let wider = || cases.iter().filter(|case| case.0 > *radius_m).map(|case| &case.2);
            check_ids(&query_westwards(radius_m - 2.0, radius_m + 2.0).await, wider().chain([line, polygon]));
            check_ids(&query_westwards(radius_m - 6.0, radius_m - 2.0).await, wider().chain([polygon]));
            check_ids(&query_westwards(radius_m + 2.0, radius_m + 6.0).await, wider());
        }
        node.restart_daemon();
    }
}

#[tokio::test]
async fn a_correction_replaces_its_predecessor_only_where_it_is_listed() {
    let mut node = TestNode::start_robot();
    let client = node.build_client(Scope::Admin);
    let passable = put_capture(&client, &build_parameters("note", 2)).await;
    let misplaced = put_capture(&client, &build_parameters("hole", 2)).await;
    let correction = PutParameters { importance: Some(0.1), ..build_parameters("note", 1) };
    let impassable = put_capture(&client, &correction.with_supersedes(&[&*passable])).await;
    let elsewhere = PutParameters { lat: 69.0, ..build_parameters("hole", 1) };
    let moved = put_capture(&client, &elsewhere.with_supersedes(&[&*misplaced])).await;

    let valley = QueryRequest::for_area("valley");
    let answer = client.query_area(&valley).await.unwrap();
    check_ids(&answer, [&impassable, &misplaced]);
    assert_eq!(answer.features[0].properties.superseded_by, [&*moved]);
    assert_eq!(answer.features[1].properties.header.supersedes, [&*passable]);
    let all = client.query_area(&QueryRequest { select: Some(Select::All), ..valley.clone() }).await.unwrap();
    check_ids(&all, [&impassable, &misplaced, &passable]);
    assert_eq!(client.get_observation(&passable).await.unwrap().superseded_by, [&*impassable]);
    let page = client.list_observations(&ListParameters::default()).await.unwrap();
    assert_eq!((page.features.len(), page.superseded_by.len(), &page.superseded_by[&misplaced][0]), (4, 2, &moved));
    let response = node.build_request("GET", &format!("/stac/search?ids={passable}")).send().await.unwrap();
    assert_eq!(
        response.json::<Value>().await.unwrap()["features"][0]["properties"]["cairn:superseded_by"][0],
        impassable
    );

    node.retract_observation(&impassable).await;
    let answer = client.query_area(&valley).await.unwrap();
    check_ids(&answer, [&passable, &misplaced]);
    assert!(answer.features[1].properties.superseded_by.is_empty());
}

#[tokio::test]
async fn invalid_footprints_and_corrections_name_their_field_and_store_nothing() {
    let node = TestNode::start_robot();
    let build_line = |positions: Vec<[f64; 2]>| Footprint::LineString(positions).to_string();
    let build_zigzag =
        |count| build_line((0..count).map(|index| locate_point(f64::from(index), f64::from(index % 2))).collect());
    let build_ids = |count: u32| (0..count).map(|index| format!("{index:064x}")).collect::<Vec<_>>().join(",");
    let square = build_polygon([-149.95, 68.02, -149.94, 68.03]).to_string();
    let bow_tie = [(0.0, 0.0), (9.0, 9.0), (9.0, 0.0), (0.0, 9.0), (0.0, 0.0)].map(|(x, y)| locate_point(x, y));
    let long_properties = json!({"padding": "x".repeat(1000)}).to_string();
    let cases = [
        (vec![("footprint", "LINESTRING (0 0, 1 1)".into())], "footprint", "not valid GeoJSON"),
        (vec![("footprint", json!({"type": "Point", "coordinates": [1, 2]}).to_string())], "footprint", "\"Point\""),
        (vec![("footprint", build_zigzag(1))], "footprint", "at least 2"),
        (vec![("footprint", build_zigzag(65))], "footprint", "limit of 64"),
        (vec![("footprint", build_line(vec![[68.02, -49.95], [68.03, -49.95]]))], "footprint", "[longitude, latitude]"),
        (vec![("footprint", Footprint::Polygon(vec![bow_tie.into()]).to_string())], "footprint", "self-intersection"),
        (vec![("footprint", build_zigzag(64)), ("properties", long_properties)], "footprint", "shorten properties"),
        (vec![("footprint", square.clone()), ("radius_m", "5".into())], "radius_m", "footprint is also set"),
        (vec![("footprint", square), ("width_m", "5".into())], "width_m", "Polygon"),
        (vec![("footprint", build_zigzag(2)), ("width_m", "NaN".into())], "width_m", "expected 0 to"),
        (vec![("width_m", "5".into())], "width_m", "LineString"),
        (vec![("supersedes", "abc".into())], "supersedes", "64 hexadecimal digits"),
        (vec![("supersedes", build_ids(17))], "supersedes", "limit of 16"),
    ];
    for (parameters, field, cause) in cases {
        let problem = expect_problem(node.build_request("POST", VALID_PUT).query(&parameters).body("x"), 400).await;
        assert!(problem.field.as_deref() == Some(field) && problem.detail.contains(cause), "{problem:?}");
    }
    assert_eq!(node.build_client(Scope::Read).get_status().await.unwrap().observation_count, 0);
    let largest = [("footprint", build_zigzag(64)), ("supersedes", build_ids(16))];
    assert_eq!(node.build_request("POST", VALID_PUT).query(&largest).body("x").send().await.unwrap().status(), 201);
}

#[tokio::test]
async fn invalid_routes_name_their_field_in_queries_watches_and_intents() {
    let node = TestNode::start_robot();
    let build_line = |coordinates: Value| json!({"type": "LineString", "coordinates": coordinates});
    let line = build_line(json!([[-150, 68], [-150, 68.1]]));
    let (earlier, later) = ("2027-07-01T00:00:00Z", "2027-07-01T01:00:00Z");
    let cases = [
        (json!({"geometry": line}), "route", "buffer_m"),
        (json!({"geometry": line, "buffer_m": -1}), "route.buffer_m", "from 0 to 9787"),
        (json!({"geometry": line, "buffer_m": 1, "times": [earlier]}), "route.times", "each of the 2"),
        (json!({"geometry": line, "buffer_m": 1, "times": [later, earlier]}), "route.times", "index 1"),
        (json!({"geometry": build_polygon([0.0, 0.0, 1.0, 1.0]), "buffer_m": 1}), "route.geometry", "LineString"),
        (json!({"geometry": build_line(json!([[68, -150], [68, -151]])), "buffer_m": 1}), "route.geometry", "lat -150"),
        (json!({"geometry": build_line(json!([[0, 0], [0, 30]])), "buffer_m": 1}), "route.geometry", "limit of"),
        (json!({"geometry": build_line(json!([[0, 0], [0, 20]])), "buffer_m": 9000}), "route.geometry", "cells"),
        (json!({"geometry": build_line(json!(vec![[0, 0]; 20_001])), "buffer_m": 1}), "route.geometry", "20000"),
    ];
    for (route, field, cause) in cases {
        for (method, path, body) in [
            ("POST", "/v1/query", json!({"route": route})),
            ("POST", "/v1/watch", json!({"route": route})),
            ("PUT", "/v1/intents/next", json!({"route": route, "expected_at": earlier})),
        ] {
            let problem = expect_problem(node.build_request(method, path).json(&body), 400).await;
            assert!(problem.field.as_deref() == Some(field) && problem.detail.contains(cause), "{problem:?}");
        }
    }
    assert_eq!(node.build_client(Scope::Read).list_intents().await.unwrap().intents, []);
}
