//! The cells of recently watched polygons and routes. A client repeats the same ground after every change, and the cells
//! of a long route take far longer to compute than the change.

use std::collections::VecDeque;
use std::sync::Arc;

use cairn_client::WatchRequest;
use cairn_model::fleet::Fleet;
use cairn_model::route::Route;
use cairn_store::WatchedArea;
use parking_lot::Mutex;

use crate::api::problem::ApiResult;
use crate::api::target::Target;

const MAX_CACHE_BYTES: usize = 8 << 20;
/// Bounds the time of a lookup.
const MIN_ENTRY_BYTES: usize = MAX_CACHE_BYTES / 128;

pub struct WatchedGround {
    pub watched: WatchedArea,
    pub route: Option<Arc<Route>>,
}

impl WatchedGround {
    fn estimate_memory_bytes(&self) -> usize {
        // A route and the index's keys repeat the area's edges and tiles.
        (3 * self.watched.area.estimate_memory_bytes()).max(MIN_ENTRY_BYTES)
    }
}

/// By the hash of the request's ground; the least recently used first.
#[derive(Default)]
pub struct GroundCache(Mutex<VecDeque<(blake3::Hash, Arc<WatchedGround>)>>);

impl GroundCache {
    /// It may take long enough to need a blocking thread.
    pub fn get_ground(&self, fleet: &Fleet, request: &WatchRequest) -> ApiResult<Arc<WatchedGround>> {
        let WatchRequest { area, geometry, route, .. } = request;
        let build_ground = || {
            let target = Target::parse(fleet, area.as_deref(), geometry.as_ref(), route.as_ref())?;
            let watched = WatchedArea::new(target.to_query_area(fleet));
            Ok(Arc::new(WatchedGround { watched, route: target.into_route() }))
        };
        // The manifest keeps the cells of a named area.
        if area.is_some() {
            return build_ground();
        }
        let key = blake3::hash(&serde_json::to_vec(&(geometry, route)).expect("a request is valid JSON"));
        let cached = self.0.lock().iter().find(|(other, _)| *other == key).map(|(_, ground)| ground.clone());
        let ground = cached.map_or_else(build_ground, Ok)?;
        let mut entries = self.0.lock();
        entries.retain(|(other, _)| *other != key);
        entries.push_back((key, ground.clone()));
        while entries.len() > 1
            && entries.iter().map(|(_, ground)| ground.estimate_memory_bytes()).sum::<usize>() > MAX_CACHE_BYTES
        {
            entries.pop_front();
        }
        Ok(ground)
    }
}
