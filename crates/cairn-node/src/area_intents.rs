//! Intents that name an area follow that area's polygon through changes of the manifest.

use cairn_core::driver::Intent;
use cairn_model::fleet::Fleet;
use cairn_model::query_area::QueryArea;

/// Returns those of `intents` whose area has other cells in `fleet`, with those cells. An intent whose area the
/// manifest no longer has keeps its ground.
pub(crate) fn list_moved_intents(intents: Vec<Intent>, fleet: &Fleet) -> Vec<Intent> {
    let update_region = |intent: Intent| {
        let area_name = serde_json::from_slice::<cairn_client::Intent>(&intent.document).ok()?.area?;
        let area = fleet.areas.iter().find(|area| area.name == area_name)?;
        let region = QueryArea::from_area(area, fleet.model.resolution).get_intent_region(true).clone();
        (region != intent.region).then_some(Intent { region, ..intent })
    };
    intents.into_iter().filter_map(update_region).collect()
}
