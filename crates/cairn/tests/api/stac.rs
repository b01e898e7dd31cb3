//! STAC searches agree with queries and listings.

use cairn_client::PutParameters;
use cairn_node::config::Scope;
use serde_json::{Value, json};

use crate::fixture::{TestNode, build_parameters, expect_problem};

async fn start_with_captures(longitudes: &[f64]) -> TestNode {
    let node = TestNode::start_robot();
    for &lon in longitudes {
        let parameters = PutParameters { lon, ..build_parameters("hole", 0) };
        node.build_client(Scope::Write).put_observation(&parameters, "text/plain", "payload").await.unwrap();
    }
    node
}

async fn search_items(node: &TestNode, search: &Value) -> Value {
    let response = node.build_request("POST", "/stac/search").json(search).send().await.unwrap();
    response.error_for_status().unwrap().json().await.unwrap()
}

/// Returns the ring of a band from latitude `south` to `north`, with a vertex on each side at each of `longitudes`.
fn build_band(longitudes: &[i32], south: i32, north: i32) -> Vec<[i32; 2]> {
    let (lower, upper) = (longitudes.iter().map(|lon| [*lon, south]), longitudes.iter().rev().map(|lon| [*lon, north]));
    lower.chain(upper).chain([[longitudes[0], south]]).collect()
}

#[tokio::test]
async fn intersects_follows_a_polygon_across_both_meridians() {
    let node = start_with_captures(&[-170.0, -90.0, -10.0, 10.0, 90.0, 170.0]).await;
    let hole = build_band(&[160, -160], 65, 70);
    for (rings, expected) in [
        (vec![build_band(&[-20, 60, 150, -150], 60, 75)], vec![-170, -10, 10, 90, 170]),
        (vec![build_band(&[160, -120, -40, 30], 60, 75)], vec![-170, -90, -10, 10, 170]),
        (vec![build_band(&[-20, 60, 150, -150], 60, 75), hole], vec![-10, 10, 90]),
        (vec![build_band(&[-180, 180], 60, 75)], vec![-170, -90, -10, 10, 90, 170]),
    ] {
        let page = search_items(&node, &json!({"intersects": {"type": "Polygon", "coordinates": rings}})).await;
        let items = page["features"].as_array().unwrap().iter();
        let actual: Vec<_> = items.map(|item| item["geometry"]["coordinates"][0].as_f64().unwrap() as i32).collect();
        assert_eq!(actual, expected, "{rings:?}");
    }
    let around_pole = json!({"type": "Polygon", "coordinates": [[[0, 66], [120, 66], [-120, 66], [0, 66]]]});
    expect_problem(node.build_request("POST", "/stac/search").json(&json!({"intersects": around_pole})), 400).await;
}

#[tokio::test]
async fn a_box_that_ends_at_the_antimeridian_contains_both_of_its_longitudes() {
    let node = start_with_captures(&[-180.0, -170.0, 170.0, 180.0]).await;
    for (west, east, expected) in [
        (-180, -160, &[-180, -170, 180][..]),
        (160, 180, &[-180, 170, 180]),
        (180, 180, &[-180, 180]),
        (-180, -180, &[-180, 180]),
        (-180, 180, &[-180, -170, 170, 180]),
    ] {
        let polygon = json!({"type": "Polygon", "coordinates": [build_band(&[west, east], 60, 75)]});
        let listing = node.build_request("GET", &format!("/v1/observations?bbox={west},60,{east},75")).send().await;
        for page in [
            search_items(&node, &json!({"bbox": [west, 60, east, 75]})).await,
            search_items(&node, &json!({"intersects": polygon})).await,
            listing.unwrap().json().await.unwrap(),
        ] {
            let items = page["features"].as_array().unwrap().iter();
            let actual = items.map(|item| item["geometry"]["coordinates"][0].as_f64().unwrap() as i32);
            assert_eq!(Vec::from_iter(actual), expected, "west {west}, east {east}");
        }
    }
}

#[tokio::test]
async fn a_next_link_works_only_on_the_node_that_issued_it() {
    let (node, other) = (start_with_captures(&[10.0, 11.0]).await, start_with_captures(&[10.0, 11.0]).await);
    let page = search_items(&node, &json!({"limit": 1})).await;
    let get_body =
        |rel: &str| &page["links"].as_array().unwrap().iter().find(|link| link["rel"] == rel).unwrap()["body"];
    assert_eq!(search_items(&node, get_body("self")).await["features"], page["features"]);
    assert_eq!(search_items(&node, get_body("next")).await["features"][0]["geometry"]["coordinates"][0], 11.0);
    expect_problem(other.build_request("POST", "/stac/search").json(get_body("next")), 410).await;
}
