//! A robot's two jobs: log what it sees, and check an area before entering it.
//!
//!     CAIRN_URL=http://127.0.0.1:7700 CAIRN_TOKEN=... cargo run -p cairn-client --example robot -- AREA

use std::env;
use std::time::Duration;

use cairn_client::{AnswerLimits, Client, Error, Intent, PutParameters, QueryRequest, Timestamp};

/// Hazard headers may be this old: about two contact cycles.
const MAX_AGE: Duration = Duration::from_secs(3 * 3600);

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
    // These include the hazards whose payloads are not on board, and exclude those that have been corrected.
    for header in answer.iter_current().map(|entry| &entry.header).filter(|header| header.kind == "thaw_hole") {
        if header.supersedes.is_empty() || header.properties.get("withdrawn") != Some(&true.into()) {
            println!("avoid {} m around {}, {}", header.radius_m, header.lat, header.lon);
        }
    }
    // An empty answer can also mean that nothing has been delivered yet.
    match answer.check_limits(&AnswerLimits::new(MAX_AGE)) {
        Ok(()) => println!("enter {area}, around its hazards"),
        Err(shortfalls) => println!("do not enter {area} yet: {shortfalls}"),
    }
    for pass in client.get_intent_progress("next-leg").await?.passes {
        if let Some(gain) = pass.expected_gain.filter(|gain| *gain > 0.0) {
            println!("waiting until {} should add {gain:.2} to the recall", pass.end_at);
        }
    }
    for header in answer.iter_current().map(|entry| &entry.header) {
        match client.get_payload(header).await {
            Ok(payload) => {
                println!("{} from {} at {}: {} bytes", header.kind, header.source, header.captured_at, payload.len());
            }
            // The payload is pending, or has been evicted or found damaged since the query.
            Err(error) if error.get_status() == Some(404) => {
                println!("unread {} at {}, {}", header.kind, header.lat, header.lon);
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
