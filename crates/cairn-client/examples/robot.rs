//! A robot's two jobs: log what it sees, and check an area before entering it.
//!
//!     CAIRN_URL=http://127.0.0.1:7700 CAIRN_TOKEN=... cargo run -p cairn-client --example robot -- AREA

use std::env;
use std::time::Duration;

use cairn_client::{Client, Error, Intent, PutParameters, QueryRequest, Timestamp};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (Ok(url), Ok(token), Some(area)) = (env::var("CAIRN_URL"), env::var("CAIRN_TOKEN"), env::args().nth(1)) else {
        return Err("set CAIRN_URL and CAIRN_TOKEN, and pass the name of an area".into());
    };
    let client = Client::new(&url, &token)?;

    // The earlier the fleet knows, the more passes can bring observations of the area.
    let expected_at = Timestamp::now() + Duration::from_secs(3600);
    client.put_intent("next-leg", &Intent::for_area(&area, expected_at)).await?;
    run_capture_loop(&client).await?;
    check_area(&client, &area).await?;
    client.delete_intent("next-leg").await?;
    Ok(())
}

async fn run_capture_loop(client: &Client) -> Result<(), Error> {
    for step in 0..5 {
        let lat = 68.5 + 0.001 * f64::from(step);
        let parameters = PutParameters {
            radius_m: Some(60.0),
            ..PutParameters::new("passability_note", lat, -149.5, Timestamp::now())
        };
        match client.put_observation(&parameters, "text/plain", format!("firm ground at step {step}")).await {
            Ok(response) => println!("stored {}", response.id),
            // The node is full of unsaved data. The capture was not stored: keep it, or capture less, until a pass.
            Err(error) if error.get_status() == Some(507) => eprintln!("{error}"),
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

async fn check_area(client: &Client, area: &str) -> Result<(), Error> {
    let answer = client.query_area(&QueryRequest::for_area(area)).await?;
    // Ground that no observation covers is unknown, not safe.
    for (kind, coverage) in &answer.coverage {
        println!("{kind}: {:.1}% of {area} covered", 100.0 * coverage.covered_share);
    }
    // The node knows of these, but does not have their payloads yet.
    for header in answer.pending.iter().map(|feature| &feature.properties.header) {
        println!("pending {} at {}, {}", header.kind, header.lat, header.lon);
    }
    for feature in answer.features.iter().take(10) {
        let header = &feature.properties.header;
        let payload = client.get_payload(header).await?;
        println!("{} from {} at {}: {} bytes", header.kind, header.source, header.captured_at, payload.len());
    }
    Ok(())
}
