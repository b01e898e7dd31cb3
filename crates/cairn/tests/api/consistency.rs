//! The parts of an answer, its watches and the other endpoints agree on what is listed and what is current.

use std::collections::BTreeSet;
use std::time::Duration;

use cairn_client::{
    Answer, Client, ListParameters, PutParameters, QueryRequest, Route, Select, Timestamp, WatchRequest,
};
use cairn_model::value::Kind;
use cairn_node::config::Scope;
use serde_json::{Value, json};

use crate::fixture::{TestNode, build_parameters, build_polygon};

async fn put_observation(client: &Client, parameters: PutParameters) -> String {
    client.put_observation(&parameters, "text/plain", "payload").await.unwrap().id
}

async fn query_valley(client: &Client) -> Answer {
    client.query_area(&QueryRequest::for_area("valley")).await.unwrap()
}

fn list_current_ids(answer: &Answer) -> BTreeSet<&String> {
    answer.iter_current().map(|entry| &entry.header.id).collect()
}

/// Replaces the kind with the name of `kind`, or adds it.
async fn publish_kind(node: &mut TestNode, kind: Kind) {
    let mut kinds = node.operator.get_fleet().unwrap().model.kinds;
    match kinds.iter_mut().find(|known| known.name == kind.name) {
        Some(known) => *known = kind,
        None => kinds.push(kind),
    }
    node.operator.update_settings(&kinds, None).unwrap();
    node.publish_manifest().await;
}

fn build_scan_kind(name: &str, weight: f64) -> Kind {
    Kind::new(name, weight, 86_400.0).with_overrides(Some(false), None)
}

#[tokio::test]
async fn a_future_correction_marks_nothing_in_any_response() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let id = put_observation(&client, build_parameters("hole", 1)).await;
    let outside = PutParameters { lat: 68.1, ..build_parameters("hole", -24) };
    for correction in [outside, build_parameters("note", -24)] {
        put_observation(&client, correction.with_supersedes(&[&*id])).await;
    }
    let query = QueryRequest { kinds: Some(vec!["hole".into()]), ..QueryRequest::for_area("valley") };
    assert_eq!(list_current_ids(&client.query_area(&query).await.unwrap()), [&id].into());
    assert!(client.get_observation(&id).await.unwrap().superseded_by.is_empty());
    assert!(client.list_observations(&ListParameters::default()).await.unwrap().superseded_by.is_empty());
    let response = node.build_request("GET", &format!("/stac/collections/hole/items/{id}")).send().await.unwrap();
    let item: Value = response.json().await.unwrap();
    assert_eq!((&item["id"], &item["properties"]["cairn:superseded_by"]), (&json!(id), &Value::Null));
}

#[tokio::test]
async fn a_watch_reports_the_mark_of_a_distant_correction_whose_time_has_come() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let id = put_observation(&client, build_parameters("hole", 1)).await;
    let captured_at = Timestamp::now() + Duration::from_secs(123);
    let correction = PutParameters { captured_at, lat: 69.0, ..build_parameters("hole", 0) };
    put_observation(&client, correction.with_supersedes(&[id])).await;
    let mut view = query_valley(&client).await;
    // On a slow machine, the query may already be late enough.
    if view.answered_at + Duration::from_secs(121) < captured_at {
        assert_eq!(view.iter_current().count(), 1);
    }
    if view.iter_current().count() == 1 {
        let request = WatchRequest::after_answer(&QueryRequest::for_area("valley"), &view);
        view.apply_changes(client.watch_area(&request).await.unwrap());
    }
    assert_eq!((view.features.len(), view.iter_current().count()), (1, 0));
}

#[tokio::test]
async fn a_scan_of_one_kind_hides_none_of_another() {
    let mut node = TestNode::start_robot();
    publish_kind(&mut node, build_scan_kind("thermal", 5.0)).await;
    let client = node.build_client(Scope::Write);
    for (kind, lat, radius_m) in [("scan", 68.02, 4.0), ("scan", 68.0201, 4.0), ("thermal", 68.02, 50.0)] {
        put_observation(&client, PutParameters { lat, radius_m: Some(radius_m), ..build_parameters(kind, 1) }).await;
    }
    assert_eq!(query_valley(&client).await.features.len(), 3);
}

#[tokio::test]
async fn the_newest_scan_is_listed_at_any_age_and_weight() {
    for (weight, ages_s) in [(1.0, [-60, -90]), (1.0, [1_000_000_000, 999_999_000]), (0.0, [7200, 3600])] {
        let mut node = TestNode::start_robot();
        publish_kind(&mut node, build_scan_kind("scan", weight)).await;
        let client = node.build_client(Scope::Write);
        let build_scan = |age_s: i64, radius_m| PutParameters {
            captured_at: Timestamp::from_second(Timestamp::now().as_second() - age_s).unwrap(),
            radius_m: Some(radius_m),
            ..build_parameters("scan", 0)
        };
        let wide_id = put_observation(&client, build_scan(ages_s[0], 500.0)).await;
        let newest_id = put_observation(&client, build_scan(ages_s[1], 50.0)).await;
        put_observation(&client, build_scan(ages_s[0] + 10, 100.0)).await;
        let answer = query_valley(&client).await;
        assert_eq!(list_current_ids(&answer), [&wide_id, &newest_id].into(), "weight {weight}, ages_s {ages_s:?}");
    }
}

#[tokio::test]
async fn coverage_counts_a_hazard_whose_correction_is_of_an_unknown_kind() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let id = put_observation(&client, build_parameters("hole", 1)).await;
    put_observation(&client, build_parameters("unknown", 0).with_supersedes(&[id])).await;
    let answer = query_valley(&client).await;
    assert_eq!((answer.features.len(), answer.coverage["hole"].observation_count), (1, 1));
}

#[tokio::test]
async fn a_polygon_without_a_cell_centre_has_cells_and_value() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    put_observation(&client, PutParameters { radius_m: Some(300.0), ..build_parameters("scan", 1) }).await;
    let small = build_polygon([-149.950_01, 68.019_99, -149.949_99, 68.020_01]);
    let distant = build_polygon([-149.0, 68.0, -148.99, 68.01]);
    let both = json!({"type": "MultiPolygon", "coordinates": [small["coordinates"], distant["coordinates"]]});
    for geometry in [small, both] {
        let answer = client.query_area(&QueryRequest::for_geometry(geometry)).await.unwrap();
        let scans = &answer.coverage["scan"];
        assert!(answer.cell_count > 0 && scans.covered_cell_count > 0 && scans.known.value > 0.0, "{scans:?}");
    }
}

#[tokio::test]
async fn an_offset_on_a_long_edge_equals_that_on_its_parts() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    put_observation(&client, build_parameters("hole", 1)).await;
    let mut offsets_m = Vec::new();
    for step_count in [1, 100] {
        let get_vertex = |step| {
            let share = f64::from(step) / f64::from(step_count) - 0.5;
            [-149.95 + 2.0 * share, 68.02 + 0.6 * share]
        };
        let route = Route::new(&Vec::from_iter((0..=step_count).map(get_vertex)), 10.0);
        let answer = client.query_area(&QueryRequest::for_route(route)).await.unwrap();
        offsets_m.push(answer.features[0].properties.route_offset_m.unwrap());
    }
    assert!((offsets_m[0] - offsets_m[1]).abs() < 0.5, "{offsets_m:?}");
}

#[tokio::test]
async fn coverage_counts_equal_the_lists_for_chains_of_corrections() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let mut ids = Vec::new();
    for (kind, age_hours) in [("hole", 3), ("hole", -24), ("unknown", 2), ("note", 1), ("unknown", 0)] {
        let parameters = PutParameters { supersedes: ids.last().cloned(), ..build_parameters(kind, age_hours) };
        ids.push(put_observation(&client, parameters).await);
        for select in [Select::Best, Select::All] {
            let query = QueryRequest { select: Some(select), ..QueryRequest::for_area("valley") };
            let answer = client.query_area(&query).await.unwrap();
            for (kind, coverage) in &answer.coverage {
                let entries = answer.features.iter().filter(|entry| entry.properties.header.kind == *kind);
                assert_eq!(entries.count(), coverage.observation_count, "{kind} after {} puts", ids.len());
            }
            assert!(list_current_ids(&answer).contains(&ids[0]));
        }
    }
}
