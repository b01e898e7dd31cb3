//! Intents that name an area follow that area's polygon, and those that name kinds their indexes, through changes of the manifest.

use cairn_core::driver::Intent;
use cairn_model::fleet::{Area, Fleet};
use cairn_model::value::KindSet;

/// Returns those of `intents` whose area has other cells in `fleet`, or whose kinds have other indexes, with those. An
/// intent whose area the manifest no longer has keeps its ground.
pub(crate) fn list_moved_intents(intents: Vec<Intent>, fleet: &Fleet) -> Vec<Intent> {
    let update_intent = |intent: Intent| {
        let document = serde_json::from_slice::<cairn_client::Intent>(&intent.document).ok()?;
        let area = fleet.areas.iter().find(|area| Some(&area.name) == document.area.as_ref());
        let region = area.map_or(&intent.region, Area::get_search_region).clone();
        let find_kinds =
            |names: Vec<String>| names.iter().map(|name| fleet.model.find_kind(name)).collect::<Option<KindSet>>();
        let kinds = document.kinds.and_then(find_kinds).unwrap_or(intent.kinds);
        (region != intent.region || kinds != intent.kinds).then_some(Intent { region, kinds, ..intent })
    };
    intents.into_iter().filter_map(update_intent).collect()
}

#[cfg(test)]
mod tests {
    use cairn_model::grid::Resolution;
    use cairn_model::value::{Kind, ValueModel};

    use super::*;
    use crate::fleet::manifest::{FleetSettings, Manifest};

    #[test]
    fn intent_follows_its_kind_to_another_index() {
        let kinds = ["crevasse", "rockfall"].map(|name| Kind::new(name, 1.0, 3600.0)).into();
        let model = ValueModel { resolution: Resolution::Ten, kinds };
        let manifest = Manifest::new(FleetSettings { created_at: 0, cycle_ms: 1, model, areas: Vec::new() });
        let intent = Intent {
            name: "next".into(),
            region: Default::default(),
            legs: Vec::new(),
            kinds: KindSet(0b01),
            named: Default::default(),
            probability: None,
            declared_at: 0,
            expected_at: 0,
            expires_at: None,
            document: r#"{"expected_at": "2027-07-01T00:00:00Z", "kinds": ["rockfall"]}"#.into(),
        };
        let moved = list_moved_intents(vec![intent], &manifest.unwrap().to_fleet().unwrap());
        assert!(moved.iter().map(|intent| intent.kinds.0).eq([0b10]));
    }
}
