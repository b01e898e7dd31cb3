//! Waiting for an answer to change: a request that stays open until it does or its timeout ends.
//!
//! The store's commits wake a watch, which then reads only what has changed since its cursor. The node keeps no state for
//! any one client, so a lost response or a restart loses no change.

mod changes;
mod ground_cache;

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::response::Response;
use cairn_client::{Arrivals, GeoJsonType, MAX_WATCH_TIMEOUT_S, WatchRequest};
use cairn_model::fleet::Fleet;
use cairn_model::ranking::Query;
use tokio::time::{Instant, sleep, sleep_until};

use self::changes::{ChangeFinder, Changes};
pub use self::ground_cache::GroundCache;
use self::ground_cache::WatchedGround;
use super::answer_cursor::{AnswerCursor, RequestHash, hash_request};
use super::archive::CatchUpCheck;
use super::concurrency::WorkMeter;
use super::connections::Connection;
use super::extract::JsonBody;
use super::features::stream_features;
use super::matches::MAX_FEATURE_COUNT;
use super::missing::IncludedMembers;
use super::problem::{ApiError, ApiResult};
use super::target::{convert_selection, parse_kinds};
use super::{Api, Context};

const DEFAULT_TIMEOUT_S: f64 = 25.0;
/// Bounds the rate at which one watch reads the index on a station, which commits hundreds of times a second.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// The time, a manifest and the start of an eviction change an answer without a commit.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// With `include`, each check reads the whole ground, so it pauses for this many times as long as that took.
const INCLUDED_PAUSE_FACTOR: u32 = 9;
const MIN_TIME_STEP_MS: u64 = 500;

/// Wait for the answer of an area or a route to change
///
/// Answers as soon as an entry has been added, changed or removed after `cursor`, and with empty lists after `timeout_s`.
/// Status 410: `cursor` is no longer valid, so query again.
#[utoipa::path(post, path = "/v1/watch", request_body = WatchRequest,
    responses((status = 200, description = "The changes, if any", body = Arrivals)))]
pub async fn watch_area(
    api: Api,
    Extension(connection): Extension<Connection>,
    JsonBody(request): JsonBody<WatchRequest>,
) -> ApiResult<Response> {
    let timeout_s = request.timeout_s.unwrap_or(DEFAULT_TIMEOUT_S);
    if !(0.0..=MAX_WATCH_TIMEOUT_S).contains(&timeout_s) {
        return Err(ApiError::for_field("timeout_s", timeout_s, format!("expected 0 to {MAX_WATCH_TIMEOUT_S}")));
    }
    let deadline = Instant::now() + Duration::from_secs_f64(timeout_s);
    let _permit = api.limits.watches.try_admit()?;
    // It subscribes before the first read, so that no commit after that read goes unnoticed.
    let mut commits = api.node.subscribe_to_commits();
    let mut check = run_check(&api, &connection, move |context| Watch::start(context, request)).await?;
    while check.changes.is_empty() && check.included.is_empty() && Instant::now() < deadline {
        let pause = (INCLUDED_PAUSE_FACTOR * check.included_duration).min(deadline.duration_since(Instant::now()));
        sleep(MIN_CHECK_INTERVAL.max(pause)).await;
        tokio::select! {
            biased;
            () = connection.wait_for_end_of_input() => break,
            Ok(()) = commits.changed() => {}
            () = sleep_until(deadline) => break,
            () = sleep(MAX_CHECK_INTERVAL) => {}
        }
        let watch = check.watch;
        check = run_check(&api, &connection, |_| Ok(watch)).await?;
    }
    let Check { watch, changes, included, cursor_text, is_catching_up, .. } = check;
    let summary = Arrivals {
        r#type: GeoJsonType::FeatureCollection,
        truncated: changes.matches.ranking.is_truncated || included.is_truncated,
        cursor: cursor_text,
        reset: changes.is_reset,
        catching_up: is_catching_up,
        removed: changes.removed_ids.iter().map(ToString::to_string).collect(),
        missing: included.missing,
        cells: included.cells,
        features: Vec::new(),
        pending: Vec::new(),
    };
    Ok(stream_features(&summary, changes.matches, watch.ground.route.clone()))
}

/// Checks the watch that `get_watch` returns, within the limit on running watches.
async fn run_check(
    api: &Api,
    connection: &Connection,
    get_watch: impl FnOnce(&Context) -> ApiResult<Watch> + Send + 'static,
) -> ApiResult<Check> {
    let _permit = api.limits.watches.wait_until_running(connection).await?;
    let context = api.0.clone();
    api.query_threads.run_operation(move || get_watch(&context)?.check_for_changes(&context)).await
}

struct Watch {
    /// Without its `geometry` and `route`.
    request: WatchRequest,
    request_hash: RequestHash,
    ground: Arc<WatchedGround>,
    query: Query,
    /// `None` if the node no longer knows the state of the client's cursor, or that is of a request for other entries.
    cursor: Option<AnswerCursor>,
    /// The manifest from which `ground` was built.
    fleet: Arc<Fleet>,
}

struct Check {
    watch: Watch,
    changes: Changes,
    /// Those that have changed, and the time that their read took.
    included: IncludedMembers,
    included_duration: Duration,
    cursor_text: String,
    is_catching_up: bool,
}

impl Watch {
    fn start(context: &Context, request: WatchRequest) -> ApiResult<Self> {
        let store = context.node.store();
        let fleet = context.node.get_snapshot().fleet.clone();
        let request_hash = hash_request(&request);
        let since = request.since.map(jiff::Timestamp::as_millisecond);
        let query = Query {
            kinds: parse_kinds(&fleet, request.kinds.as_deref())?,
            since,
            limit: Some(MAX_FEATURE_COUNT),
            max_bytes: None,
            selection: convert_selection(request.select),
        };
        let ground = context.watched_grounds.get_ground(&fleet, &request)?;
        let (node, now) = (&context.node, context.node.now());
        let cursor = match &request.cursor {
            Some(text) => context.cursor_history.resolve_cursor(store, text, request_hash)?,
            None => Some(AnswerCursor {
                last_arrival: store.read_last_arrival()?,
                excluded_payloads: node.get_snapshot().pending_deletions.clone(),
                ranked_at: now,
                rules: context.cursor_history.get_rules(&fleet),
                since,
                has_other_times: false,
                included_hashes: IncludedMembers::read(
                    node,
                    &fleet,
                    &ground.watched.area,
                    &query,
                    request.include.as_deref(),
                    now,
                    &WorkMeter::default(),
                )?
                .compute_hashes(),
            }),
        };
        Ok(Self {
            request: WatchRequest { geometry: None, route: None, ..request },
            request_hash,
            ground,
            query,
            cursor,
            fleet,
        })
    }

    /// Finds the changes since the cursor, and advances it.
    fn check_for_changes(mut self, context: &Context) -> ApiResult<Check> {
        let node = &context.node;
        let catch_up_check = CatchUpCheck::start(node);
        let fleet = node.get_snapshot().fleet.clone();
        let rules = context.cursor_history.get_rules(&fleet);
        self.query.kinds = parse_kinds(&fleet, self.request.kinds.as_deref())?;
        if let Some(name) = &self.request.area {
            self.cursor.take_if(|cursor| !cursor.rules.has_same_area(&rules, name));
            if !Arc::ptr_eq(&fleet, &self.fleet) {
                self.ground = context.watched_grounds.get_ground(&fleet, &self.request)?;
                self.fleet = fleet.clone();
            }
        }
        // Each step of the time costs a search under every key of the area.
        let now = node.now();
        let cursor_time = self.cursor.as_ref().map(|cursor| cursor.ranked_at);
        let now = cursor_time.filter(|time| time.abs_diff(now) < MIN_TIME_STEP_MS).unwrap_or(now);
        let finder = ChangeFinder { node, watched: &self.ground.watched, query: &self.query, fleet: &rules.fleet, now };
        let (started_at, include) = (Instant::now(), self.request.include.as_deref());
        let mut included = IncludedMembers::read(
            node,
            &fleet,
            &self.ground.watched.area,
            &self.query,
            include,
            now,
            &WorkMeter::default(),
        )?;
        let included_duration = started_at.elapsed();
        let changes = finder.find_changes(self.cursor.as_ref())?;
        included.remove_listed(&changes.matches);
        let cursor = AnswerCursor::new(&changes.matches, &included, rules, self.query.since);
        if let Some(earlier) = self.cursor.as_ref().filter(|_| !changes.is_reset) {
            included = included.select_changed(earlier.included_hashes);
        }
        let cursor = self.cursor.insert(cursor);
        Ok(Check {
            cursor_text: context.cursor_history.format_cursor(node.store(), cursor, self.request_hash)?,
            watch: self,
            changes,
            included,
            included_duration,
            is_catching_up: catch_up_check.is_read_partial(node) || node.get_snapshot().is_catching_up,
        })
    }
}
