//! Times every reading endpoint and command on a station. Each must succeed.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cairn_client::QueryRequest;
use cairn_model::fleet::Area;
use cairn_testbed::cluster::ClusterNode;
use reqwest::Method;

use crate::support::*;

pub async fn measure_commands(station: &ClusterNode, executable: &Path, area: &Area, id: &str) -> Result<()> {
    let (min, max) = (area.bounds.min(), area.bounds.max());
    let bbox = format!("{},{},{},{}", min.x, min.y, max.x, max.y);
    let since = (station.get_client().get_status().await?.time - jiff::SignedDuration::from_hours(2)).to_string();
    let paths = [
        ("status", "/v1/status".into()),
        ("metrics", "/metrics".into()),
        ("fleet", "/v1/fleet".into()),
        ("areas", "/v1/areas".into()),
        ("schedule", "/v1/schedule".into()),
        ("coverage", "/v1/coverage".into()),
        ("openapi", "/openapi.json".into()),
        ("header", format!("/v1/observations/{id}")),
        ("payload", format!("/v1/observations/{id}/payload")),
        ("explanation", format!("/v1/observations/{id}/explanation")),
        ("page", "/v1/observations".into()),
        ("page by time", format!("/v1/observations?datetime={since}/..")),
        ("page by bbox", format!("/v1/observations?bbox={bbox}")),
        ("page by source", "/v1/observations?source=robot-7".into()),
        ("page without match", "/v1/observations?source=satellite-0".into()),
        ("collections", "/stac/collections".into()),
        ("search", format!("/stac/search?bbox={bbox}&datetime={since}/..")),
    ];
    let query = build_request(station, Method::POST, "/v1/query").json(&QueryRequest::for_area(&area.name));
    let requests = paths.map(|(label, path): (_, String)| (label, build_request(station, Method::GET, &path)));
    print!("first/median ms:");
    for (label, request) in requests.into_iter().chain([("query", query)]) {
        let (timing, _) = time_request(&request, 3, Duration::ZERO).await?;
        print!(" {label} {:.1}/{:.1},", timing.first_ms, timing.p50_ms);
    }
    let commands: [&[&str]; 7] = [
        &["status"],
        &["status", "--fleet"],
        &["get", id],
        &["explain", id],
        &["query", "--area", &area.name],
        &["export", "--since", &since],
        &["export", "--source", "robot-7"],
    ];
    print!("\ncommands, ms (lines):");
    for arguments in commands {
        let (mut command, started_at) = (std::process::Command::new(executable), Instant::now());
        let output = command
            .args(arguments)
            .env("CAIRN_URL", station.get_url())
            .env("CAIRN_TOKEN", station.get_token())
            .output()?;
        ensure!(output.status.success(), "{arguments:?} failed: {}", String::from_utf8_lossy(&output.stderr));
        let line_count = output.stdout.iter().filter(|byte| **byte == b'\n').count();
        print!(" {} {} ({line_count}),", arguments[0], started_at.elapsed().as_millis());
    }
    println!();
    Ok(())
}
