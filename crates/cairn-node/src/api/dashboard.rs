//! The embedded dashboard, and the summaries that it draws.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use axum::http::header;
use axum::routing::get;
use axum::{Json, Router};
use cairn_model::clock::CLOCK_TOLERANCE_MS;
use cairn_model::fleet::{Area, Role};
use cairn_model::plan::Contact;
use cairn_model::query_area::QueryArea;
use cairn_store::Store;
use geo::CoordsIter;
use jiff::Timestamp;
use serde::Serialize;
use utoipa::ToSchema;

use super::Api;
use super::convert::{convert_time, get_node_name};
use super::problem::ApiResult;

/// Trusted Types make the browser refuse every assignment of markup, so text cannot become an element.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

macro_rules! embed_file {
    ($name:literal, $media_type:expr) => {
        (concat!("/dashboard/", $name), $media_type, include_str!(concat!("../../dashboard/", $name)))
    };
}

const SCRIPT: &str = "text/javascript; charset=utf-8";
/// Path, media type and content.
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../../dashboard/index.html")),
    embed_file!("style.css", "text/css; charset=utf-8"),
    embed_file!("icon.svg", "image/svg+xml"),
    embed_file!("main.js", SCRIPT),
    embed_file!("answer.js", SCRIPT),
    embed_file!("api.js", SCRIPT),
    embed_file!("areas.js", SCRIPT),
    embed_file!("coverage.js", SCRIPT),
    embed_file!("dom.js", SCRIPT),
    embed_file!("download.js", SCRIPT),
    embed_file!("entries.js", SCRIPT),
    embed_file!("footprints.js", SCRIPT),
    embed_file!("format.js", SCRIPT),
    embed_file!("health.js", SCRIPT),
    embed_file!("intents.js", SCRIPT),
    embed_file!("map.js", SCRIPT),
    embed_file!("nodes.js", SCRIPT),
    embed_file!("passes.js", SCRIPT),
    embed_file!("patch.js", SCRIPT),
    embed_file!("poll.js", SCRIPT),
    embed_file!("properties.js", SCRIPT),
    embed_file!("session.js", SCRIPT),
    embed_file!("sorting.js", SCRIPT),
    embed_file!("summary.js", SCRIPT),
    embed_file!("timeline.js", SCRIPT),
];

/// These routes need no token: the files are the same on every node, and hold no data.
pub fn build_file_router() -> Router {
    FILES.iter().fold(Router::new(), |router, &(path, media_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::REFERRER_POLICY, "no-referrer"),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, content)))
    })
}

#[derive(Serialize, ToSchema)]
pub struct Schedule {
    start_at: Timestamp,
    end_at: Timestamp,
    /// The contacts that overlap the period, by start time.
    contacts: Vec<ScheduledContact>,
    /// Each node's first contact after the period with an unrevoked node of another role, by start time.
    later_passes: Vec<ScheduledContact>,
}

#[derive(Serialize, ToSchema)]
struct ScheduledContact {
    nodes: [String; 2],
    start_at: Timestamp,
    end_at: Timestamp,
}

/// Get the scheduled contacts from half a contact cycle ago until one and a half from now
///
/// A station knows those of the whole fleet, and another node only its own.
#[utoipa::path(get, path = "/v1/schedule", responses((status = 200, description = "As published", body = Schedule)))]
pub async fn get_schedule(api: Api) -> Json<Schedule> {
    let (snapshot, now) = (api.node.get_snapshot(), api.node.now());
    let (start_at, end_at) = (now - snapshot.fleet.cycle_ms / 2, now + snapshot.fleet.cycle_ms * 3 / 2);
    let contacts = snapshot.plan.contacts().iter().take_while(|contact| contact.start_at < end_at);
    let fleet = &snapshot.fleet;
    let find_later_pass = |node| {
        let role = fleet.get_role(node)?;
        snapshot.plan.iter_contacts(node, end_at, i64::MAX).find(|contact| {
            contact.start_at >= end_at && fleet.get_role(contact.get_peer(node)).is_some_and(|other| other != role)
        })
    };
    let nodes = [Role::Robot, Role::Satellite, Role::Station].into_iter().flat_map(|role| fleet.iter_role(role));
    let mut later_passes: Vec<_> = nodes.filter_map(find_later_pass).collect();
    later_passes.sort_by_key(|contact| (contact.start_at, contact.node_a, contact.node_b));
    later_passes.dedup();
    let convert_contact = |contact: &Contact| ScheduledContact {
        nodes: [contact.node_a, contact.node_b].map(|node| get_node_name(fleet, node)),
        start_at: convert_time(contact.start_at),
        end_at: convert_time(contact.end_at),
    };
    Json(Schedule {
        start_at: convert_time(start_at),
        end_at: convert_time(end_at),
        contacts: contacts.filter(|contact| contact.end_at > start_at).map(convert_contact).collect(),
        later_passes: later_passes.into_iter().map(convert_contact).collect(),
    })
}

#[derive(Serialize, ToSchema)]
pub struct Coverage {
    /// By area name. Captures that are dated in the future do not count, and an area without any other is absent.
    newest_captured_at: BTreeMap<String, Timestamp>,
    /// The areas whose observations are all dated in the future.
    only_future_captures: Vec<String>,
    /// Changes when `/v1/areas` does, which can be later than the status's `manifest_number`.
    area_digest: String,
}

/// Get the time of the newest observation of each area
///
/// It counts what a query of the area matches, on board or pending.
#[utoipa::path(get, path = "/v1/coverage", responses((status = 200, description = "As held here", body = Coverage)))]
pub async fn get_coverage(api: Api) -> ApiResult<Json<Coverage>> {
    let fleet = api.node.get_snapshot().fleet.clone();
    let latest_at = api.node.now() + CLOCK_TOLERANCE_MS;
    let compute_coverage = move |store: &Store| {
        let mut coverage = Coverage {
            newest_captured_at: BTreeMap::new(),
            only_future_captures: Vec::new(),
            area_digest: compute_area_digest(&fleet.areas),
        };
        for area in fleet.areas.iter() {
            let ground = QueryArea::from_area(area, fleet.model.resolution);
            if let Some(time) = store.find_newest_capture(&ground, &fleet, i64::MIN..=latest_at)? {
                coverage.newest_captured_at.insert(area.name.clone(), convert_time(time));
            } else if store.find_newest_capture(&ground, &fleet, latest_at + 1..=i64::MAX)?.is_some() {
                coverage.only_future_captures.push(area.name.clone());
            }
        }
        Ok(Json(coverage))
    };
    let _permits = api.limits.scans.admit_request().await?;
    api.node.run_on_store(compute_coverage).await?
}

fn compute_area_digest(areas: &[Area]) -> String {
    let mut hasher = DefaultHasher::new();
    for area in areas {
        area.name.hash(&mut hasher);
        area.geometry.coords_iter().for_each(|vertex| [vertex.x, vertex.y].map(f64::to_bits).hash(&mut hasher));
    }
    format!("{:016x}", hasher.finish())
}
