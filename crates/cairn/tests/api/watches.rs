//! Waiting for an answer to change.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use cairn_client::{Answer, Arrivals, PutParameters, QueryRequest, Route, Select, WatchRequest};
use cairn_model::observation::ObservationId;
use cairn_node::config::Scope;
use rand::prelude::*;
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::fixture::{TestNode, build_parameters, expect_problem};

fn list_ids(arrivals: &Arrivals) -> Vec<&str> {
    arrivals.features.iter().chain(&arrivals.pending).map(|feature| feature.id.as_str()).collect()
}

#[tokio::test]
async fn a_watch_waits_for_a_matching_arrival() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    client.put_observation(&build_parameters("hole", 0), "text/plain", "earlier").await.unwrap();
    let query = QueryRequest { kinds: Some(vec!["hole".into()]), ..QueryRequest::for_area("valley") };
    let answer = client.query_area(&query).await.unwrap();
    let request = WatchRequest { timeout_s: Some(50.0), ..WatchRequest::after_answer(&query, &answer) };
    let reader = node.build_client(Scope::Read);
    let watch = tokio::spawn(async move { reader.watch_area(&request).await });

    let elsewhere = PutParameters { lat: 69.0, ..build_parameters("hole", 0) };
    let just_outside = PutParameters { lat: 68.043, ..build_parameters("hole", 0) };
    for parameters in [elsewhere, just_outside, build_parameters("note", 0)] {
        client.put_observation(&parameters, "text/plain", "other").await.unwrap();
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert!(!watch.is_finished());
    let id = client.put_observation(&build_parameters("hole", 100), "text/plain", "old capture").await.unwrap().id;
    let arrivals = tokio::time::timeout(Duration::from_secs(30), watch).await.unwrap().unwrap().unwrap();
    assert_eq!(list_ids(&arrivals), [id]);
}

#[tokio::test]
async fn a_cursor_loses_nothing_between_requests_or_across_a_restart() {
    let mut node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    client.put_observation(&build_parameters("hole", 0), "text/plain", "earlier").await.unwrap();
    let mut request = WatchRequest { area: Some("valley".into()), timeout_s: Some(0.2), ..WatchRequest::default() };
    let started_at = Instant::now();
    let arrivals = client.watch_area(&request).await.unwrap();
    assert!(list_ids(&arrivals).is_empty() && started_at.elapsed() >= Duration::from_millis(200));

    request.cursor = Some(arrivals.cursor);
    let id = client.put_observation(&build_parameters("scan", 0), "text/plain", "between").await.unwrap().id;
    node.restart_daemon();
    let client = node.build_client(Scope::Read);
    let arrivals = client.watch_area(&request).await.unwrap();
    // A crash can also undo changes, so the whole answer follows a restart.
    assert!(arrivals.reset && arrivals.features.len() == 2 && list_ids(&arrivals).contains(&id.as_str()));
    request.cursor = Some(arrivals.cursor);
    assert!(list_ids(&client.watch_area(&request).await.unwrap()).is_empty());

    let other_node = TestNode::start_robot();
    expect_problem(other_node.build_request("POST", "/v1/watch").json(&request), 410).await;
    for (field, value) in [("cursor", json!("x")), ("timeout_s", json!(51)), ("kinds", json!(["holes"]))] {
        let request = node.build_request("POST", "/v1/watch").json(&json!({"area": "valley", field: value}));
        assert_eq!(expect_problem(request, 400).await.field.as_deref(), Some(field));
    }
}

#[tokio::test]
async fn a_watch_of_other_ground_or_kinds_than_its_cursor_gets_the_whole_answer() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let parameters = build_parameters("hole", 0);
    let id = client.put_observation(&parameters, "text/plain", "earlier").await.unwrap().id;
    let PutParameters { lat, lon, .. } = parameters;
    let query_route = |lat, buffer_m| QueryRequest::for_route(Route::new(&[[lon, lat], [lon + 0.01, lat]], buffer_m));
    let query_kinds = |kind: &str| QueryRequest { kinds: Some(vec![kind.into()]), ..QueryRequest::for_area("valley") };
    for (earlier, later) in [
        (query_route(lat + 0.01, 20.0), query_route(lat, 20.0)),
        (query_route(lat + 0.01, 20.0), query_route(lat + 0.01, 2000.0)),
        (query_route(lat + 0.01, 20.0), QueryRequest::for_area("valley")),
        (query_kinds("scan"), query_kinds("hole")),
    ] {
        let mut view = client.query_area(&earlier).await.unwrap();
        for expected_ids in [&[id.as_str()][..], &[]] {
            let request = WatchRequest { timeout_s: Some(0.0), ..WatchRequest::after_answer(&later, &view) };
            let changes = client.watch_area(&request).await.unwrap();
            assert_eq!((changes.reset, &list_ids(&changes)[..]), (!expected_ids.is_empty(), expected_ids), "{later:?}");
            view.apply_changes(changes);
        }
    }
}

#[tokio::test]
async fn a_watch_with_other_route_times_equals_a_new_query() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let parameters = build_parameters("hole", 0);
    client.put_observation(&parameters, "text/plain", "hazard").await.unwrap();
    let PutParameters { lat, lon, captured_at, .. } = parameters;
    let query_route = |delay_s: Option<u64>| {
        let times =
            delay_s.map(|delay_s| [delay_s, delay_s + 600].map(|s| captured_at + Duration::from_secs(s)).into());
        QueryRequest::for_route(Route { times, ..Route::new(&[[lon - 0.01, lat], [lon + 0.01, lat]], 20.0) })
    };
    let mut view = client.query_area(&query_route(None)).await.unwrap();
    for (delay_s, is_changed) in [(Some(3600), true), (Some(60), true), (Some(60), false), (None, true)] {
        let query = query_route(delay_s);
        let request = WatchRequest { timeout_s: Some(0.0), ..WatchRequest::after_answer(&query, &view) };
        let changes = client.watch_area(&request).await.unwrap();
        assert_eq!((changes.has_changes(), changes.reset), (is_changed, false), "delay_s {delay_s:?}");
        view.apply_changes(changes);
        let expected = client.query_area(&query).await.unwrap();
        assert_eq!(view.features[0].properties.passed_at, expected.features[0].properties.passed_at);
    }
}

#[tokio::test]
async fn a_watch_after_a_truncated_query_gets_the_whole_answer() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    for age_hours in 0..3 {
        client.put_observation(&build_parameters("hole", age_hours), "text/plain", "hazard").await.unwrap();
    }
    let unlimited = QueryRequest::for_area("valley");
    let expected = client.query_area(&unlimited).await.unwrap();
    for (limit, max_bytes, is_truncated) in [(Some(2), None, true), (None, Some(6), true), (Some(3), Some(18), false)] {
        let query = QueryRequest { limit, max_bytes, ..unlimited.clone() };
        let mut view = client.query_area(&query).await.unwrap();
        for is_reset in [is_truncated, false] {
            let request = WatchRequest { timeout_s: Some(0.0), ..WatchRequest::after_answer(&query, &view) };
            let changes = client.watch_area(&request).await.unwrap();
            assert_eq!(changes.has_changes(), is_reset, "{query:?}");
            view.apply_changes(changes);
            assert_eq!(summarize_entries(&view), summarize_entries(&expected), "{query:?}");
        }
    }
}

#[tokio::test]
async fn a_watch_with_another_since_or_select_equals_a_new_query() {
    let mut node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let (mut rng, mut ids) = (StdRng::seed_from_u64(2), Vec::new());
    let mut query = QueryRequest::for_area("valley");
    let mut view = client.query_area(&query).await.unwrap();
    let mut unchanged_count = 0;
    for step in 0..150 {
        if step % 15 == 14 {
            let id: String = ids.swap_remove(rng.random_range(0..ids.len()));
            node.retract_observation(&id).await;
        } else if step % 3 == 0 {
            ids.push(client.put_observation(&draw_capture(&mut rng, &ids), "text/plain", "x").await.unwrap().id);
        }
        let earlier_select = query.select;
        match rng.random_range(0..10) {
            0 => query.select = query.select.xor(Some(Select::All)),
            1 => query.since = None,
            2..5 => query.since = Some(build_parameters("hole", rng.random_range(0..1000)).captured_at),
            _ => query.since = query.since.map(|since| since + Duration::from_millis(1)),
        }
        let request = WatchRequest { timeout_s: Some(0.0), ..WatchRequest::after_answer(&query, &view) };
        let changes = client.watch_area(&request).await.unwrap();
        let expected = client.query_area(&query).await.unwrap();
        // A client whose `since` follows its clock must still wait.
        if query.select == earlier_select && summarize_entries(&view) == summarize_entries(&expected) {
            assert!(!changes.has_changes(), "step {step}: {changes:?}");
            unchanged_count += 1;
        }
        view.apply_changes(changes);
        assert_eq!(summarize_entries(&view), summarize_entries(&expected), "step {step}: {query:?}");
    }
    assert!((30..120).contains(&unchanged_count), "unchanged_count {unchanged_count}");
}

/// Returns by id whether the entry is pending, and its successors.
fn summarize_entries(answer: &Answer) -> BTreeMap<&str, (bool, &[String])> {
    let entries = [(false, &answer.features), (true, &answer.pending)].into_iter().flat_map(|(is_pending, list)| {
        list.iter().map(move |feature| (feature.id.as_str(), (is_pending, &feature.properties.superseded_by[..])))
    });
    entries.collect()
}

/// Returns a scan or a hole near the valley's northern edge, which may correct one of `ids`.
fn draw_capture(rng: &mut StdRng, ids: &[String]) -> PutParameters {
    let lat = 68.04 + rng.random_range(-0.004..0.002);
    let lon = -149.95 + rng.random_range(-0.006..0.006);
    let kind = if rng.random_bool(0.7) { "scan" } else { "hole" };
    let mut parameters = PutParameters { lat, lon, ..build_parameters(kind, rng.random_range(0..1000)) };
    parameters.supersedes = ids.choose(rng).filter(|_| rng.random_bool(0.25)).cloned();
    if rng.random_bool(0.3) {
        return parameters.with_line([[lon, lat], [lon + 0.003, lat - 0.001]], 30.0);
    }
    PutParameters { radius_m: Some(rng.random_range(0.0..150.0)), ..parameters }
}

#[tokio::test]
async fn a_query_and_its_watches_equal_a_new_query() {
    let mut node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let queries = [
        QueryRequest::for_area("valley"),
        QueryRequest { select: Some(Select::All), ..QueryRequest::for_area("valley") },
        QueryRequest { kinds: Some(vec!["hole".into()]), ..QueryRequest::for_area("valley") },
        QueryRequest::for_route(Route::new(&[[-149.96, 68.037], [-149.94, 68.041]], 20.0)),
    ];
    let mut views = Vec::new();
    for query in &queries {
        views.push(client.query_area(query).await.unwrap());
    }
    let mut rng = StdRng::seed_from_u64(1);
    let mut ids: Vec<String> = Vec::new();
    let mut retracted_ids = Vec::new();
    let mut removal_count = 0;
    for step in 0..150 {
        if step % 10 == 9 {
            let id: String = retracted_ids.swap_remove(rng.random_range(0..retracted_ids.len()));
            node.operator.undo_id_retractions(&[id.parse::<ObservationId>().unwrap().0]).unwrap();
            node.publish_manifest().await;
            ids.push(id);
        } else if step % 5 == 3 {
            retracted_ids.push(ids.swap_remove(rng.random_range(0..ids.len())));
            node.retract_observation(retracted_ids.last().unwrap()).await;
        } else {
            ids.push(client.put_observation(&draw_capture(&mut rng, &ids), "text/plain", "x").await.unwrap().id);
        }
        // A watch that skips steps gets several changes at once.
        for (query, view) in queries.iter().zip(&mut views).filter(|_| rng.random_bool(0.6)) {
            let request = WatchRequest { timeout_s: Some(0.0), ..WatchRequest::after_answer(query, view) };
            let changes = client.watch_area(&request).await.unwrap();
            let expected = client.query_area(query).await.unwrap();
            let (earlier_entries, entries) = (summarize_entries(view), summarize_entries(&expected));
            let is_changed = |id: &str| earlier_entries.get(id) != entries.get(id);
            let mut reported_ids = list_ids(&changes).into_iter().chain(changes.removed.iter().map(String::as_str));
            assert!(!changes.reset && reported_ids.all(is_changed), "step {step}: {changes:?}");
            removal_count += changes.removed.len();
            drop(reported_ids);
            view.apply_changes(changes);
            assert_eq!(summarize_entries(view), entries, "step {step}: {query:?}");
        }
    }
    assert!(removal_count > 50, "removal_count {removal_count}");
}

#[tokio::test]
async fn a_retraction_ends_a_waiting_watch() {
    let mut node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let id = client.put_observation(&build_parameters("hole", 0), "text/plain", "false alarm").await.unwrap().id;
    let query = QueryRequest::for_area("valley");
    let answer = client.query_area(&query).await.unwrap();
    let request = WatchRequest { timeout_s: Some(50.0), ..WatchRequest::after_answer(&query, &answer) };
    let (changes, ()) = tokio::join!(client.watch_area(&request), node.retract_observation(&id));
    assert_eq!(changes.unwrap().removed, [id]);
}

#[tokio::test]
async fn a_correction_takes_effect_when_its_time_is_no_longer_in_the_future() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Write);
    let id = client.put_observation(&build_parameters("hole", 1), "text/plain", "original").await.unwrap().id;
    let captured_at = cairn_client::Timestamp::now() + Duration::from_secs(122);
    let correction = PutParameters { captured_at, ..build_parameters("hole", 0) }.with_supersedes(&[id]);
    client.put_observation(&correction, "text/plain", "correction").await.unwrap();
    let query = QueryRequest::for_area("valley");
    let mut view = client.query_area(&query).await.unwrap();
    // On a slow machine, the query may already be late enough.
    if view.features.len() == 2 {
        view.apply_changes(client.watch_area(&WatchRequest::after_answer(&query, &view)).await.unwrap());
    }
    let [remaining] = &view.features[..] else { panic!("expected only the correction: {view:?}") };
    assert!(!remaining.properties.captured_in_future);
}

#[tokio::test]
async fn a_watch_ends_when_its_client_goes_away() {
    let node = TestNode::start_robot();
    let client = node.build_client(Scope::Read);
    let body = r#"{"area": "valley", "timeout_s": 50}"#;
    let headers = format!("Authorization: Bearer {}\r\nContent-Length: {}", node.get_token(Scope::Read), body.len());
    let probe = WatchRequest { area: Some("valley".into()), timeout_s: Some(0.0), ..WatchRequest::default() };
    let mut streams = Vec::new();
    while client.watch_area(&probe).await.is_ok() {
        assert!(streams.len() < 200, "the limit on watches was never reached");
        let mut stream = TcpStream::connect(node.address).await.unwrap();
        stream.write_all(format!("POST /v1/watch HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes()).await.unwrap();
        streams.push(stream);
    }
    client.query_area(&QueryRequest::for_area("valley")).await.unwrap();
    drop(streams);
    let closed_at = Instant::now();
    while let Err(error) = client.watch_area(&probe).await {
        assert!(closed_at.elapsed() < Duration::from_secs(20), "{error}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
